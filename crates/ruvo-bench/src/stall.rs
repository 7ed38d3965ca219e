//! Finds the times at which a shard had sends waiting and acknowledged none.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

/// Per home shard of the sender, the milliseconds in which a send waited and those in which one was acknowledged.
///
/// A worker sees only its own devices, so a stall can be found only after the timelines of all workers are merged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StallTimelines {
    timelines: BTreeMap<u32, Timeline>,
    max_waits: MaxWaits,
}

/// Per second, the longest wait of a send that was scheduled in it, in milliseconds.
type MaxWaits = BTreeMap<u32, u32>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Timeline {
    waiting: RangeSet<u32>,
    acknowledged: RangeSet<u32>,
}

/// The stalls of all shards, in milliseconds.
pub struct Stalls {
    intervals: Vec<Range<u32>>,
    max_waits: MaxWaits,
}

impl StallTimelines {
    /// Records a send that waited during `wait_ms` and, if `is_acknowledged`, was acknowledged at its end.
    pub fn record_send(&mut self, shard_index: u32, wait_ms: Range<u32>, is_acknowledged: bool) {
        self.record_wait(wait_ms.start / 1_000, wait_ms.len() as u32);
        let timeline = self.timelines.entry(shard_index).or_default();
        if is_acknowledged {
            timeline.acknowledged.insert(wait_ms.end..wait_ms.end + 1);
        }
        if !wait_ms.is_empty() {
            timeline.waiting.insert(wait_ms);
        }
    }

    /// Keeps only the acknowledgements, for a worker whose sends also waited for its own machine or network.
    pub fn discard_waits(&mut self) {
        self.timelines.values_mut().for_each(|timeline| timeline.waiting.clear());
        self.max_waits.clear();
    }

    /// Adds the sends of another worker.
    pub fn merge(&mut self, other: &Self) {
        other.max_waits.iter().for_each(|(&second, &wait_ms)| self.record_wait(second, wait_ms));
        for (&shard_index, other_timeline) in &other.timelines {
            let timeline = self.timelines.entry(shard_index).or_default();
            timeline.waiting.extend(other_timeline.waiting.iter().cloned());
            timeline.acknowledged.extend(other_timeline.acknowledged.iter().cloned());
        }
    }

    /// Returns the stalls.
    pub fn find_stalls(&self) -> Stalls {
        let mut stalls = Vec::new();
        for timeline in self.timelines.values() {
            timeline.waiting.iter().for_each(|wait_ms| stalls.extend(timeline.acknowledged.gaps(wait_ms)));
        }
        Stalls { intervals: stalls, max_waits: self.max_waits.clone() }
    }

    fn record_wait(&mut self, second: u32, wait_ms: u32) {
        let max_wait_ms = self.max_waits.entry(second).or_default();
        *max_wait_ms = wait_ms.max(*max_wait_ms);
    }
}

impl Stalls {
    /// Returns the length of the longest stall that overlaps `interval_s`.
    pub fn find_max_ms(&self, interval_s: Range<f64>) -> u64 {
        let (start_ms, end_ms) = ((interval_s.start * 1e3) as u32, (interval_s.end * 1e3) as u32);
        let stalls = self.intervals.iter().filter(|stall| stall.start < end_ms && stall.end > start_ms);
        stalls.map(|stall| stall.len() as u64).max().unwrap_or(0)
    }

    /// Returns the longest wait of a send that was scheduled in a second that starts in `interval_s`.
    pub fn find_max_wait_ms(&self, interval_s: Range<f64>) -> u64 {
        let max_waits = self.max_waits.iter().filter(|&(&second, _)| interval_s.contains(&second.into()));
        max_waits.map(|(_, &wait_ms)| wait_ms.into()).max().unwrap_or(0)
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

    #[test]
    fn max_wait_ignores_other_acknowledgements_and_interrupted_workers() {
        let (mut worker, mut interrupted_worker) = (StallTimelines::default(), StallTimelines::default());
        worker.record_send(0, 1_100..5_100, true);
        worker.record_send(0, 3_000..3_010, true);
        interrupted_worker.record_send(0, 1_000..9_000, true);
        interrupted_worker.discard_waits();
        interrupted_worker.merge(&worker);
        let stalls = interrupted_worker.find_stalls();
        assert_eq!([0.0..2.0, 2.0..4.0].map(|interval_s| stalls.find_max_wait_ms(interval_s)), [4_000, 10]);
    }
}
