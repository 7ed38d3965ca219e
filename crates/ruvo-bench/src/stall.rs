//! Finds the times at which a shard had sends waiting and acknowledged none.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

/// Per home shard of the sender, the milliseconds in which a send waited and those in which one was acknowledged.
///
/// A worker sees only its own devices, so a stall can be found only after the timelines of all workers are merged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StallTimelines(BTreeMap<u32, Timeline>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Timeline {
    waiting: RangeSet<u32>,
    acknowledged: RangeSet<u32>,
}

/// The stalls of all shards, in milliseconds.
pub struct Stalls(Vec<Range<u32>>);

impl StallTimelines {
    /// Records a send that waited during `wait_ms` and, if `is_acknowledged`, was acknowledged at its end.
    pub fn record_send(&mut self, shard_index: u32, wait_ms: Range<u32>, is_acknowledged: bool) {
        let timeline = self.0.entry(shard_index).or_default();
        if is_acknowledged {
            timeline.acknowledged.insert(wait_ms.end..wait_ms.end + 1);
        }
        if !wait_ms.is_empty() {
            timeline.waiting.insert(wait_ms);
        }
    }

    /// Keeps only the acknowledgements, for a worker whose sends also waited for its own machine or network.
    pub fn discard_waits(&mut self) {
        self.0.values_mut().for_each(|timeline| timeline.waiting.clear());
    }

    /// Adds the sends of another worker.
    pub fn merge(&mut self, other: &Self) {
        for (&shard_index, other_timeline) in &other.0 {
            let timeline = self.0.entry(shard_index).or_default();
            timeline.waiting.extend(other_timeline.waiting.iter().cloned());
            timeline.acknowledged.extend(other_timeline.acknowledged.iter().cloned());
        }
    }

    /// Returns the stalls.
    pub fn find_stalls(&self) -> Stalls {
        let mut stalls = Vec::new();
        for timeline in self.0.values() {
            timeline.waiting.iter().for_each(|wait_ms| stalls.extend(timeline.acknowledged.gaps(wait_ms)));
        }
        Stalls(stalls)
    }
}

impl Stalls {
    /// Returns the length of the longest stall that overlaps `interval_s`.
    pub fn find_max_ms(&self, interval_s: Range<f64>) -> u64 {
        let (start_ms, end_ms) = ((interval_s.start * 1e3) as u32, (interval_s.end * 1e3) as u32);
        let stalls = self.0.iter().filter(|stall| stall.start < end_ms && stall.end > start_ms);
        stalls.map(|stall| stall.len() as u64).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_acknowledgement_of_the_same_shard_ends_a_stall() {
        let (mut first_worker, mut second_worker) = (StallTimelines::default(), StallTimelines::default());
        first_worker.record_send(0, 100..1_100, true);
        first_worker.record_send(0, 5_000..5_020, false);
        second_worker.record_send(1, 590..600, true);
        first_worker.merge(&second_worker);
        assert_eq!(first_worker.find_stalls().find_max_ms(0.0..f64::MAX), 1_000);

        second_worker.record_send(0, 390..400, true);
        first_worker.merge(&second_worker);
        assert_eq!(first_worker.find_stalls().find_max_ms(0.0..f64::MAX), 699);
        assert_eq!(first_worker.find_stalls().find_max_ms(2.0..f64::MAX), 20);
    }
}
