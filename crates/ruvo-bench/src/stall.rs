//! Finds the times at which a shard had sends waiting and acknowledged none.

use std::collections::BTreeMap;
use std::ops::Range;

use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};

/// Per home shard of the sender, the milliseconds in which a send waited and those in which one was acknowledged.
///
/// A worker sees only its own devices, so a stall can be found only after the timelines of all workers are merged.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StallTimelines(BTreeMap<u32, Timeline>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Timeline {
    waiting: FixedBitSet,
    acknowledged: FixedBitSet,
}

impl StallTimelines {
    /// Records a send that waited during `wait_ms` and, if `is_acknowledged`, was acknowledged at its end.
    pub fn record_send(&mut self, shard_index: u32, wait_ms: Range<usize>, is_acknowledged: bool) {
        let timeline = self.0.entry(shard_index).or_default();
        // Growing by whole seconds bounds the number of reallocations.
        timeline.waiting.grow((wait_ms.end + 1).next_multiple_of(1_000));
        timeline.acknowledged.grow(timeline.waiting.len());
        if is_acknowledged {
            timeline.acknowledged.insert(wait_ms.end);
        }
        timeline.waiting.insert_range(wait_ms);
    }

    /// Adds the sends of another worker.
    pub fn merge(&mut self, other: &Self) {
        for (&shard_index, other_timeline) in &other.0 {
            let timeline = self.0.entry(shard_index).or_default();
            timeline.waiting.union_with(&other_timeline.waiting);
            timeline.acknowledged.union_with(&other_timeline.acknowledged);
        }
    }

    /// Returns the length of the longest stall that overlaps `interval_ms`.
    pub fn find_max_stall_ms(&self, interval_ms: Range<usize>) -> u64 {
        let mut max_stall_ms = 0;
        for timeline in self.0.values() {
            let mut stall = 0..0;
            for millisecond in timeline.waiting.difference(&timeline.acknowledged) {
                stall = if millisecond == stall.end { stall.start } else { millisecond }..millisecond + 1;
                if stall.start < interval_ms.end && stall.end > interval_ms.start {
                    max_stall_ms = max_stall_ms.max(stall.len() as u64);
                }
            }
        }
        max_stall_ms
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
        assert_eq!(first_worker.find_max_stall_ms(0..usize::MAX), 1_000);

        second_worker.record_send(0, 390..400, true);
        first_worker.merge(&second_worker);
        assert_eq!(first_worker.find_max_stall_ms(0..usize::MAX), 699);
        assert_eq!(first_worker.find_max_stall_ms(2_000..usize::MAX), 20);
    }
}
