//! Divides a shard's state between itself and a child.
//!
//! Most keys start with an account's hash, so they belong to the right half without being touched. Only the shard-wide
//! records are copied: the child continues the positions and inherits the watermarks, the epoch and the time.

use bytes::Bytes;
use ruvo_protocol::HashRange;
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use crate::keys::Table;
use crate::record_expiry::build_reindex_record;
use crate::shard::{Shard, ShardOptions};

/// Applies `entries`, each in its epoch, to the stored state of the shard with `range`, and splits off `child_range`.
pub fn split_state(
    range: HashRange,
    entries: Vec<(u64, Bytes)>,
    child_range: HashRange,
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<(), StorageError> {
    let mut shard = Shard::load(range, state.clone(), ShardOptions { account_cache_capacity: 0 })?;
    for (epoch, entry) in entries {
        shard.apply_epoch(epoch);
        shard.apply_entry(entry)?;
        shard.events.clear();
    }
    shard.begin_split_checkpoint(child_range);
    if shard.get_retained_bytes() > 0 && shard.permits_compact_checkpoint() {
        shard.make_checkpoint_compact(shard.measure_compact_checkpoint());
    }
    shard.prepare_checkpoint_write(usize::MAX).expect("the write has every account").write(state, writer)
}

impl Shard {
    /// Like [`Self::begin_checkpoint`], for a checkpoint that also gives `child_range`, the upper part of the shard's
    /// range, to a child. Apply nothing more, and load both shards once it is written.
    pub fn begin_split_checkpoint(&mut self, child_range: HashRange) {
        self.begin_checkpoint();
        let write = self.checkpoint.captured.as_mut().expect("the checkpoint has begun");
        (write.child_range, self.is_splitting) = (Some(child_range), true);
        let (reindex_key, reindex_value) = build_reindex_record(child_range);
        write.shard_keys.insert(reindex_key, Some(reindex_value));
        for (position, record) in self.outbox.encode_operations_of_senders(child_range) {
            write.shard_keys.insert(Table::Outbox.build_number_key(self.range, position), None);
            write.shard_keys.insert(Table::Outbox.build_number_key(child_range, position), Some(record));
        }
    }
}
