//! The part of a checkpoint that writes or deletes chunks, or is compact.

use prost::Message;
use ruvo_protocol::{DeviceAddress, HashRange};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use super::migration::{has_chunks, split_migration, start_migration};
use super::sweep::{MAX_STEP_COST, sweep_chunks};
use super::{MailboxChanges, delete_chunks, write_chunk_changes};
use crate::checkpoint::{CheckpointWrite, EnvelopeLayout};
use crate::format::EnvelopeLogRecord;
use crate::keys::Table;
use crate::runs::FIRST_CHECKPOINT_RUN_NUMBER;

/// What a checkpoint changes in a shard that has chunks.
#[derive(Default)]
pub struct ChunkWrite {
    pub changes: Vec<(DeviceAddress, MailboxChanges)>,
    pub revoked_devices: Vec<DeviceAddress>,
    pub is_previous_compact: bool,
}

impl CheckpointWrite {
    /// Does nothing once the shard's migration is complete. Returns whether another checkpoint would sweep more chunks.
    pub(crate) fn write_chunks(&mut self, state: &StateReader, writer: &mut StateWriter) -> Result<bool, StorageError> {
        let ChunkWrite { changes, revoked_devices, is_previous_compact } = std::mem::take(&mut self.chunks);
        if self.layout == Some(EnvelopeLayout::Compact) {
            self.write_envelope_log(writer);
        } else if is_previous_compact {
            writer.delete(&Table::EnvelopeLog.build_shard_key(self.range, &[]));
        }
        let run_number = self.shard.last_run_number;
        let is_first_run = run_number == FIRST_CHECKPOINT_RUN_NUMBER;
        let migration = is_first_run.then(|| start_migration(state, self.range)).transpose()?.flatten();
        if run_number > 0 && migration.is_none() && !has_chunks(state, self.range)? {
            return Ok(false);
        }
        split_migration(migration, self.range, self.child_range, state, writer)?;
        // The sweep sees only the previous checkpoint, so it comes first and the changes override it.
        let has_backlog = self.shard.retention.is_some()
            && sweep_chunks(state, writer, self.range, &self.latest_retention, MAX_STEP_COST)?;
        write_chunk_changes(state, writer, &self.envelope_log, changes, self.has_expired)?;
        revoked_devices.into_iter().try_for_each(|device| delete_chunks(state, writer, device, 0..=u64::MAX))?;
        Ok(has_backlog)
    }

    fn write_envelope_log(&self, writer: &mut StateWriter) {
        let last = self.child_range.map_or(self.range.last, |child_range| child_range.first - 1);
        for range in [HashRange { last, ..self.range }].into_iter().chain(self.child_range) {
            let runs =
                self.new_envelopes.iter().copied().filter(|(device, _)| range.contains(device.account_id.shard_hash()));
            let record = EnvelopeLogRecord::build(&self.envelope_log, self.latest_retention.expired_period, runs);
            writer.put(&Table::EnvelopeLog.build_shard_key(range, &[]), record.encode_to_vec());
        }
    }
}
