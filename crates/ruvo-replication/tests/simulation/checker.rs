//! The record of what any replica has applied, kept outside the simulated nodes.
//!
//! The top byte of a value is its bucket, and the top byte of its hash. A bucket has one history across splits.

use std::collections::BTreeMap;

use ruvo_protocol::{HashRange, NodeId, ShardId};
use ruvo_replication::{Configuration, is_recovered_epoch};

pub const BUCKET_SHIFT: u32 = 56;
/// The buckets of each bootstrapped shard.
const BUCKET_COUNT: u64 = 8;

/// The toy state machine: the first eight bytes of every entry for its hashes, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// 0 stands for the first epoch; see [`Checker::normalize_epoch`].
    pub epoch: u64,
    pub values: Vec<u64>,
}

/// The number of values for each bucket's hash and epoch.
pub type ValueCounts = BTreeMap<(u64, u64), usize>;

#[derive(Default)]
pub struct Checker {
    /// The longest history for each bucket's hash and epoch.
    histories: BTreeMap<(u64, u64), Vec<u64>>,
    /// The newest configuration of each shard that any replica has applied.
    pub configurations: BTreeMap<ShardId, Configuration>,
    /// The first epoch that a replica had, by the bootstrapped shard from which it descends.
    first_epochs: BTreeMap<u64, u64>,
    /// By shard and term.
    leaders: BTreeMap<(ShardId, u64), NodeId>,
    /// Whether the faults may exceed a minority of the disks.
    pub permits_epoch_change: bool,
}

impl Checker {
    /// Returns 0 if `epoch` is the first one of the hashes in `range`, and otherwise `epoch`, which counts as a change.
    pub fn normalize_epoch(&mut self, range: HashRange, epoch: u64) -> u64 {
        let ancestor = (range.first >> BUCKET_SHIFT) / BUCKET_COUNT;
        let is_first =
            epoch == 0 || !is_recovered_epoch(epoch) && *self.first_epochs.entry(ancestor).or_insert(epoch) == epoch;
        if is_first { 0 } else { epoch }
    }

    /// Checks that `values` continue the histories of `epoch` after `checked_counts`, and adds them to those.
    pub fn check_values(&mut self, shard: ShardId, epoch: u64, values: &[u64], checked_counts: &mut ValueCounts) {
        assert!(epoch == 0 || self.permits_epoch_change, "shard {shard} changed its epoch without a cause");
        for &value in values {
            let key = (extract_hash(value), epoch);
            let (expected_values, count) =
                (self.histories.entry(key).or_default(), checked_counts.entry(key).or_default());
            if *count == expected_values.len() {
                expected_values.push(value);
            }
            assert_eq!(value, expected_values[*count], "shard {shard} diverges at entry {count} of {key:x?}");
            *count += 1;
        }
    }

    pub fn check_leader(&mut self, shard: ShardId, term: u64, leader: NodeId) {
        let expected_leader = *self.leaders.entry((shard, term)).or_insert(leader);
        assert!(leader == expected_leader || self.permits_epoch_change, "shard {shard} has two leaders in term {term}");
    }

    pub fn check_configuration(&mut self, shard: ShardId, configuration: &Configuration) {
        for (shard, configuration) in configuration.list_children().chain([(shard, configuration.clone())]) {
            let newest = self.configurations.entry(shard).or_default();
            if configuration.version() > newest.version() {
                *newest = configuration;
            } else if configuration.version() == newest.version() && !self.permits_epoch_change {
                assert_eq!(configuration, *newest, "shard {shard} has two configurations with one version");
            }
        }
    }

    /// The number of values that some replica has applied.
    pub fn count_values(&self) -> ValueCounts {
        self.histories.iter().map(|(&key, values)| (key, values.len())).collect()
    }
}

pub fn sum_counts(counts: &ValueCounts, range: HashRange, epoch: u64) -> usize {
    counts
        .iter()
        .filter(|((hash, count_epoch), _)| range.contains(*hash) && *count_epoch == epoch)
        .map(|(_, count)| count)
        .sum()
}

pub fn extract_hash(value: u64) -> u64 {
    value >> BUCKET_SHIFT << BUCKET_SHIFT
}

pub fn build_initial_range(shard: ShardId) -> HashRange {
    let first_bucket = u64::from(shard.0) * BUCKET_COUNT;
    HashRange { first: first_bucket << BUCKET_SHIFT, last: ((first_bucket + BUCKET_COUNT) << BUCKET_SHIFT) - 1 }
}
