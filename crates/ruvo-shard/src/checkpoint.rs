//! Checkpoints, which move the shard's recent changes from memory to the store.
//!
//! A checkpoint captures the state when it begins, and is written later. Connected devices acknowledge their envelopes
//! in between, so those are never written to the store.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use prost::Message;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, HashRange};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::StorageError;

use crate::account::AccountCapture;
use crate::archived_watermarks::copy_archive;
use crate::backlog::split_backlogs;
use crate::chunk::{ChunkChanges, delete_chunks, write_chunk_changes};
use crate::chunk_sweep::{MAX_STEP_COST, sweep_chunks};
use crate::compact_checkpoint::EnvelopeRun;
use crate::envelope_log::{EnvelopeLog, UnstoredBytes};
use crate::format::{AccountRecord, EnvelopeLogRecord, RetentionRecord, ShardRecord};
use crate::keys::Table;
use crate::record_expiry::reclaim_records;
use crate::record_overlay::RecordChanges;
use crate::shard::Shard;
use crate::{CHUNKED_FORMAT_VERSION, FORMAT_VERSION, UNBRANCHED_FORMAT_VERSION};

/// In a step of a checkpoint, this many pending sends count as one more account.
const PENDING_SENDS_PER_ACCOUNT: usize = 256;

/// The state of a shard's checkpoint.
#[derive(Default)]
pub struct CheckpointProgress {
    pub captured: Option<CheckpointWrite>,
    /// The modified accounts that the write does not have yet.
    pub account_ids: Vec<AccountId>,
    /// The period of the last captured envelope, or a later one.
    last_period: u64,
    /// The blocks of the envelope log that the checkpoint covers.
    block_count: usize,
    /// The memory that completing the checkpoint frees.
    bytes: usize,
    /// The memory of the envelopes and accounts that the last checkpoint kept; 0 only if it was not compact.
    pub retained_bytes: usize,
    /// The size of the envelopes in the checkpoint in progress, if it is compact.
    compact_bytes: Option<u64>,
    /// The accounts whose envelopes that checkpoint keeps in the log.
    retained_account_ids: Vec<AccountId>,
    /// Set by the write if it left expired data in the store.
    has_reclamation_backlog: Arc<AtomicBool>,
}

/// The blocking part of a checkpoint, which runs outside the event loop.
pub struct CheckpointWrite {
    range: HashRange,
    /// The hashes that the checkpoint gives to a child.
    pub(crate) child_range: Option<HashRange>,
    shard: ShardRecord,
    /// Decides which envelopes are deleted. It may be later than the one in `shard`.
    latest_retention: RetentionRecord,
    accounts: Vec<(AccountId, AccountRecord)>,
    chunks: Vec<(DeviceAddress, ChunkChanges)>,
    /// The new envelopes if the checkpoint is compact. `chunks` then has only deletions.
    logged_runs: Option<Vec<(DeviceAddress, EnvelopeRun)>>,
    is_previous_compact: bool,
    envelope_log: EnvelopeLog,
    /// Whether every envelope in `chunks` expired before the write, which then omits their contents.
    has_expired: bool,
    revoked_devices: Vec<DeviceAddress>,
    records: Arc<RecordChanges>,
    /// The changes of the outbox and, in a split, the child's shard-wide records.
    pub(crate) shard_keys: RecordChanges,
    has_reclamation_backlog: Arc<AtomicBool>,
}

impl Shard {
    /// An estimate of the memory that the next checkpoint would free; 0 only if there is nothing to write.
    pub fn modified_bytes(&self) -> usize {
        let bytes = self.envelope_log.count_bytes(self.checkpoint.block_count) + self.accounts.modified_bytes();
        let is_idle = self.checkpoint.bytes == 0;
        usize::from(self.is_modified)
            + bytes.saturating_sub(if is_idle { self.checkpoint.retained_bytes } else { 0 })
            + self.records.written_bytes()
            + self.edited_account_logs.bytes()
    }

    /// An estimate of the memory that only a checkpoint which is not compact frees. The other two estimates exclude it.
    pub fn get_retained_bytes(&self) -> usize {
        self.checkpoint.retained_bytes
    }

    /// An estimate of the memory that the checkpoint in progress will free.
    pub fn checkpoint_bytes(&self) -> usize {
        self.checkpoint.bytes
    }

    /// An upper bound of the disk space for the envelopes that the store lacks. It can be thousands of times their memory.
    pub fn get_unstored_bytes(&self) -> UnstoredBytes {
        let bytes = self.envelope_log.unstored_bytes;
        match self.checkpoint.compact_bytes {
            Some(compact_bytes) => UnstoredBytes { captured: compact_bytes, recent: bytes.captured + bytes.recent },
            None if self.has_capture_expired() => UnstoredBytes { captured: 0, ..bytes },
            None => bytes,
        }
    }

    fn has_capture_expired(&self) -> bool {
        self.checkpoint.captured.is_some() && self.checkpoint.last_period <= self.get_latest_retention().expired_period
    }

    /// Whether another checkpoint would free more of the store.
    pub fn has_reclamation_backlog(&self) -> bool {
        self.checkpoint.has_reclamation_backlog.load(Ordering::Relaxed)
    }

    /// Captures the state after the last applied entry.
    pub fn begin_checkpoint(&mut self) {
        self.encode_account_logs();
        self.checkpoint.bytes = self.modified_bytes();
        self.is_modified = false;
        let envelope_log;
        (envelope_log, self.checkpoint.block_count) = self.envelope_log.seal();
        self.envelope_log.unstored_bytes = UnstoredBytes { captured: self.get_unstored_bytes().recent, recent: 0 };
        self.checkpoint.account_ids = self.accounts.begin_checkpoint();
        self.checkpoint.last_period = self.retention.period - u64::from(!self.retention.period_has_envelopes);
        let (progress, shard_keys) = self.outbox.begin_checkpoint(self.range);
        let history = self.history_position().map(|_| self.history.clone());
        let (backlogs, last_backlog_id) = self.outbox.backlogs.to_records();
        let shard = ShardRecord {
            format_version: if history.is_some() { CHUNKED_FORMAT_VERSION } else { UNBRANCHED_FORMAT_VERSION },
            epoch: self.epoch,
            replaced_epoch: self.replaced_epoch,
            history,
            destination_positions: self.destination_positions.clone(),
            last_position: self.outbox.last_position(),
            progress,
            backlogs,
            last_backlog_id,
            feature_version: self.feature_version,
            destination_parts: self.destination_parts.to_records(),
            retention: Some(self.retention.clone()),
        };
        self.checkpoint.captured = Some(CheckpointWrite {
            range: self.range,
            child_range: None,
            shard,
            latest_retention: self.get_latest_retention().clone(),
            accounts: Vec::with_capacity(self.checkpoint.account_ids.len()),
            chunks: Vec::new(),
            logged_runs: None,
            is_previous_compact: self.checkpoint.retained_bytes > 0,
            envelope_log,
            has_expired: false,
            revoked_devices: self.revoked_mailboxes.drain(..).map(|(device, _)| device).collect(),
            records: self.records.begin_checkpoint(),
            shard_keys,
            has_reclamation_backlog: Arc::clone(&self.checkpoint.has_reclamation_backlog),
        });
    }

    /// Makes the checkpoint that has begun compact. Call it before [`Self::prepare_checkpoint_write`], with the result of
    /// [`Self::measure_compact_checkpoint`].
    pub fn make_checkpoint_compact(&mut self, compact_bytes: u64) {
        let write = self.checkpoint.captured.as_mut().expect("begin_checkpoint precedes make_checkpoint_compact");
        assert!(write.accounts.is_empty(), "the write already has {} accounts", write.accounts.len());
        (write.logged_runs, write.shard.format_version) = (Some(Vec::new()), FORMAT_VERSION);
        self.checkpoint.compact_bytes = Some(compact_bytes);
    }

    /// Adds up to `max_account_count` accounts to the write, with their captured envelopes that are still not trimmed.
    /// Returns the write once it has them all.
    pub fn prepare_checkpoint_write(&mut self, max_account_count: usize) -> Option<CheckpointWrite> {
        let is_compact = self.checkpoint.compact_bytes.is_some();
        let has_expired = self.has_capture_expired() && !is_compact;
        let write = self.checkpoint.captured.as_mut().expect("begin_checkpoint precedes prepare_checkpoint_write");
        let mut account_count = 0;
        while account_count < max_account_count
            && let Some(account_id) = self.checkpoint.account_ids.pop()
        {
            let (AccountCapture { mut record, tails }, account) = self.accounts.take_capture(account_id);
            let sends = record.devices.iter().flat_map(|device| &device.sends);
            account_count += 1 + sends.map(|it| it.pending_sequences.len()).sum::<usize>() / PENDING_SENDS_PER_ACCOUNT;
            for (device_record, tail) in record.devices.iter_mut().zip(tails) {
                let address = DeviceAddress { account_id, device_index: DeviceIndex(device_record.device_index) };
                let mailbox = match account.find_device_mut(address.device_index) {
                    Some(device) => &mut device.mailbox,
                    None => {
                        let revoked = self.revoked_mailboxes.iter_mut().find(|(device, _)| *device == address);
                        &mut revoked.expect("a captured device is active or was revoked since").1
                    }
                };
                let (mailbox_record, mut changes) = mailbox.plan_checkpoint(tail, is_compact);
                device_record.mailbox = Some(mailbox_record);
                if let Some(runs) = write.logged_runs.as_mut().filter(|_| changes.new_envelopes.envelope_count > 0) {
                    runs.push((address, changes.new_envelopes));
                    self.checkpoint.retained_account_ids.push(account_id);
                    changes.new_envelopes.envelope_count = 0;
                }
                if changes.trimmed_ends.is_some() || changes.new_envelopes.envelope_count > 0 {
                    write.chunks.push((address, changes));
                }
            }
            write.accounts.push((account_id, record));
        }
        if has_expired && self.checkpoint.account_ids.is_empty() {
            (write.has_expired, self.envelope_log.unstored_bytes.captured) = (true, 0);
        }
        self.checkpoint.captured.take_if(|_| self.checkpoint.account_ids.is_empty())
    }

    /// Frees what the store now holds. Call it once the write is durable.
    pub fn complete_checkpoint(&mut self) {
        let block_count = std::mem::take(&mut self.checkpoint.block_count);
        (self.checkpoint.bytes, self.checkpoint.retained_bytes, self.envelope_log.unstored_bytes.captured) = (0, 0, 0);
        if self.checkpoint.compact_bytes.take().is_some() {
            let account_ids = std::mem::take(&mut self.checkpoint.retained_account_ids);
            self.compact_envelope_log(account_ids);
        } else {
            self.envelope_log.release_blocks(block_count);
        }
        self.accounts.complete_checkpoint();
        self.records.complete_checkpoint();
    }
}

impl CheckpointWrite {
    /// Writes the checkpoint on top of `state`. The caller commits `writer` atomically with the applied index.
    pub fn write(mut self, state: &StateReader, writer: &mut StateWriter) -> Result<(), StorageError> {
        // Reclamation sees only the previous checkpoint, so it comes first and the changes below override it.
        if let Some(retention) = &self.shard.retention {
            let has_record_backlog = reclaim_records(state, writer, self.range, retention.get_earliest_time_ms())?;
            let has_chunk_backlog = sweep_chunks(state, writer, self.range, &self.latest_retention, MAX_STEP_COST)?;
            self.has_reclamation_backlog.store(has_record_backlog || has_chunk_backlog, Ordering::Relaxed);
        }
        if let Some(child_range) = self.child_range {
            let ranges = [self.range, child_range];
            let backlogs =
                split_backlogs(&mut self.shard.backlogs, ranges, state, &self.records, &mut self.shard_keys)?;
            copy_archive(ranges, state, &self.records, writer)?;
            let child = ShardRecord { backlogs, ..self.shard.clone() };
            writer.put(&Table::Shard.build_shard_key(child_range, &[]), child.encode_to_vec());
        }
        writer.put(&Table::Shard.build_shard_key(self.range, &[]), self.shard.encode_to_vec());
        self.write_envelope_log(writer);
        for (account_id, record) in self.accounts {
            writer.put(&Table::Account.build_account_key(account_id), record.encode_to_vec());
        }
        write_chunk_changes(state, writer, &Arc::new(self.envelope_log), self.chunks, self.has_expired)?;
        for device in self.revoked_devices {
            delete_chunks(state, writer, device, 0..=u64::MAX)?;
        }
        for (key, value) in self.records.iter().chain(&self.shard_keys) {
            match value {
                Some(value) => writer.put(key, value.clone()),
                None => writer.delete(key),
            }
        }
        Ok(())
    }

    fn write_envelope_log(&self, writer: &mut StateWriter) {
        let build_key = |range| Table::EnvelopeLog.build_shard_key(range, &[]);
        let Some(runs) = &self.logged_runs else {
            if self.is_previous_compact {
                writer.delete(&build_key(self.range));
            }
            return;
        };
        let last = self.child_range.map_or(self.range.last, |child_range| child_range.first - 1);
        for range in [HashRange { last, ..self.range }].into_iter().chain(self.child_range) {
            let runs = runs.iter().copied().filter(|(device, _)| range.contains(device.account_id.shard_hash()));
            let record = EnvelopeLogRecord::build(&self.envelope_log, self.latest_retention.expired_period, runs);
            writer.put(&build_key(range), record.encode_to_vec());
        }
    }
}
