//! The record of what any replica has applied, kept outside the simulated nodes.

use std::collections::BTreeMap;

use ruvo_protocol::ShardId;

/// The toy state machine: every entry's first eight bytes, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    pub epoch: u64,
    pub values: Vec<u64>,
}

#[derive(Default)]
pub struct Checker {
    /// The longest history of each shard in each epoch.
    histories: BTreeMap<(ShardId, u64), Vec<u64>>,
    /// Whether the faults may exceed a minority of the disks.
    pub permits_epoch_change: bool,
}

impl Checker {
    /// Checks that `history` agrees with every other of its epoch. Its first `checked_count` values are known to.
    pub fn check_history(&mut self, shard: ShardId, history: &History, checked_count: usize) {
        assert!(history.epoch == 0 || self.permits_epoch_change, "shard {shard} changed its epoch without a cause");
        let expected_values = self.histories.entry((shard, history.epoch)).or_default();
        for (ordinal, &value) in history.values.iter().enumerate().skip(checked_count) {
            if ordinal == expected_values.len() {
                expected_values.push(value);
            }
            assert_eq!(value, expected_values[ordinal], "shard {shard} diverges at entry {ordinal}");
        }
    }

    /// The number of values that some replica has applied, for each epoch of `shard`.
    pub fn count_values(&self, shard: ShardId) -> BTreeMap<u64, usize> {
        let histories = self.histories.range((shard, 0)..=(shard, u64::MAX));
        histories.map(|(&(_, epoch), values)| (epoch, values.len())).collect()
    }
}
