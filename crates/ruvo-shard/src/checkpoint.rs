//! Checkpoints, which move the shard's recent changes from memory to the store.
//!
//! A checkpoint captures the state when it begins, and is written later. Connected devices acknowledge their envelopes
//! in between, so those are never written to the store.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use prost::Message;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, HashRange};
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::{FullDiskAction, StorageError};

use crate::account::AccountCapture;
use crate::archived_watermarks::copy_archive;
use crate::backlog::{delete_page_files, split_backlogs, write_page_files};
use crate::chunks::checkpoint::ChunkWrite;
use crate::chunks::compact_checkpoint::CompactProgress;
use crate::envelope_log::{EnvelopeLog, LoggedEnvelopes, UnstoredBytes};
use crate::format::{RetentionRecord, ShardRecord};
use crate::keys::{Table, parse_run_number};
use crate::mailbox::Mailbox;
use crate::record_expiry::reclaim_records;
use crate::record_overlay::RecordChanges;
use crate::runs::{FIRST_CHECKPOINT_RUN_NUMBER, MergeSchedule, list_run_files, write_checkpoint_run};
use crate::shard::Shard;
use crate::stored_accounts::{EncodedAccounts, MIN_FILE_ACCOUNT_COUNT, write_accounts};
use crate::{CHUNKED_FORMAT_VERSION, FORMAT_VERSION};

/// In a step of a checkpoint, this many pending sends count as one more account.
const PENDING_SENDS_PER_ACCOUNT: usize = 256;
/// The accounts whose misses of the CPU's caches overlap.
const PREFETCHED_ACCOUNT_COUNT: usize = 32;
/// A write reserves memory for the new envelopes of this many mailboxes per modified account.
const RESERVED_MAILBOXES_PER_ACCOUNT: usize = 4;

/// How a checkpoint stores its envelopes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EnvelopeLayout {
    Run {
        number: u64,
    },
    /// For a cluster that lacks [`crate::RUN_FEATURE_VERSION`].
    Chunks,
    /// The same, if the chunks would not fit.
    Compact,
}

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
    pub compact: CompactProgress,
    /// Set by the write if it left expired data in the store.
    has_reclamation_backlog: Arc<AtomicBool>,
    /// Whether checkpoints write runs. It never changes back.
    pub uses_runs: bool,
    /// The number of the last checkpoint's run, or 0 if none has written runs.
    pub last_run_number: u64,
    /// The stored sequences that the checkpoint in progress trims.
    trim_count: u64,
    pub merge_schedule: MergeSchedule,
}

/// The blocking part of a checkpoint, which runs outside the event loop.
pub struct CheckpointWrite {
    pub(crate) range: HashRange,
    /// The hashes that the checkpoint gives to a child.
    pub(crate) child_range: Option<HashRange>,
    pub(crate) shard: ShardRecord,
    /// Decides which envelopes are deleted. It may be later than the one in `shard`.
    pub(crate) latest_retention: RetentionRecord,
    accounts: EncodedAccounts,
    min_file_account_count: usize,
    /// `None` until the first account is prepared, unless the checkpoint is compact.
    pub(crate) layout: Option<EnvelopeLayout>,
    pub(crate) chunks: ChunkWrite,
    /// The new envelopes, unless they become chunks. `chunks` then has only deletions.
    pub(crate) new_envelopes: Vec<(DeviceAddress, LoggedEnvelopes)>,
    pub(crate) envelope_log: Arc<EnvelopeLog>,
    /// Whether every new envelope expired before the write, which then omits their contents.
    pub(crate) has_expired: bool,
    records: Arc<RecordChanges>,
    /// The changes of the outbox and, in a split, the child's shard-wide records.
    pub(crate) shard_keys: RecordChanges,
    has_reclamation_backlog: Arc<AtomicBool>,
}

impl CheckpointProgress {
    pub fn new(last_run_number: u64) -> Self {
        Self { uses_runs: last_run_number > 0, last_run_number, ..Self::default() }
    }
}

impl Shard {
    /// Makes all later checkpoints write runs, and merges then migrate the chunks. The cluster must have
    /// [`crate::RUN_FEATURE_VERSION`].
    pub fn enable_runs(&mut self) {
        self.checkpoint.uses_runs = true;
    }

    /// An estimate of the memory that the next checkpoint would free; 0 only if there is nothing to write.
    pub fn modified_bytes(&self) -> usize {
        let bytes = self.envelope_log.count_bytes(self.checkpoint.block_count) + self.accounts.modified_bytes();
        let is_idle = self.checkpoint.bytes == 0;
        usize::from(self.is_modified)
            + bytes.saturating_sub(if is_idle { self.checkpoint.compact.retained_bytes } else { 0 })
            + self.records.written_bytes()
            + self.edited_account_logs.bytes()
    }

    /// An estimate of the memory that the checkpoint in progress will free.
    pub fn checkpoint_bytes(&self) -> usize {
        self.checkpoint.bytes
    }

    /// The size of the records that the checkpoint in progress writes, beside accounts and envelopes. It visits each.
    pub fn count_checkpoint_record_bytes(&self) -> u64 {
        let records = self.share_checkpoint_records();
        let outbox_changes = self.checkpoint.captured.iter().flat_map(|write| &write.shard_keys);
        records
            .iter()
            .chain(outbox_changes)
            .map(|(key, value)| (key.len() + value.as_ref().map_or(0, |value| value.len())) as u64)
            .sum()
    }

    /// An upper bound of the disk space for the envelopes that the store lacks. With chunks, it can be thousands of times
    /// their memory.
    pub fn get_unstored_bytes(&self) -> UnstoredBytes {
        let (copies, bound) = (self.envelope_log.unstored_bytes, self.envelope_log.run_size_bound.bytes);
        self.adjust_unstored_bytes(match self.checkpoint.uses_runs {
            true => {
                UnstoredBytes { captured: copies.captured.min(bound.captured), recent: copies.recent.min(bound.recent) }
            }
            false => copies,
        })
    }

    fn adjust_unstored_bytes(&self, bytes: UnstoredBytes) -> UnstoredBytes {
        match self.checkpoint.compact.envelope_bytes {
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
        for bytes in [&mut self.envelope_log.unstored_bytes, &mut self.envelope_log.run_size_bound.bytes] {
            *bytes = UnstoredBytes { captured: bytes.recent, recent: 0 };
        }
        let revoked_mailboxes = self.revoked_mailboxes.iter().map(|(_, mailbox)| mailbox);
        self.checkpoint.trim_count = revoked_mailboxes.map(Mailbox::count_stored_sequences).sum();
        self.checkpoint.account_ids = self.accounts.begin_checkpoint();
        self.checkpoint.last_period = self.retention.period - u64::from(!self.retention.period_has_envelopes);
        let (progress, shard_keys) = self.outbox.begin_checkpoint(self.range);
        let history = self.history_position().map(|_| self.history.clone());
        let (backlogs, last_backlog_id) = self.outbox.backlogs.to_records();
        let shard = ShardRecord {
            format_version: CHUNKED_FORMAT_VERSION,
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
            last_run_number: 0,
        };
        self.checkpoint.captured = Some(CheckpointWrite {
            range: self.range,
            child_range: None,
            shard,
            latest_retention: self.get_latest_retention().clone(),
            accounts: EncodedAccounts::with_capacity(self.checkpoint.account_ids.len()),
            // The small caches of simulations make their few accounts use files too.
            min_file_account_count: self.accounts.capacity.clamp(1, MIN_FILE_ACCOUNT_COUNT),
            layout: None,
            chunks: ChunkWrite {
                changes: Vec::new(),
                revoked_devices: self.revoked_mailboxes.drain(..).map(|(device, _)| device).collect(),
                is_previous_compact: self.checkpoint.compact.retained_bytes > 0,
            },
            // Its growth would cause hundreds of page faults in one round.
            new_envelopes: Vec::with_capacity(self.checkpoint.account_ids.len() * RESERVED_MAILBOXES_PER_ACCOUNT),
            envelope_log: Arc::new(envelope_log),
            has_expired: false,
            records: self.records.begin_checkpoint(),
            shard_keys,
            has_reclamation_backlog: Arc::clone(&self.checkpoint.has_reclamation_backlog),
        });
    }

    /// Returns how many accounts [`Self::prepare_checkpoint_write`] has yet to add.
    pub fn count_unprepared_accounts(&self) -> usize {
        self.checkpoint.account_ids.len()
    }

    /// Adds up to `max_account_count` accounts to the write, with their captured envelopes that are still not trimmed.
    /// Returns the write once it has them all.
    pub fn prepare_checkpoint_write(&mut self, max_account_count: usize) -> Option<CheckpointWrite> {
        let is_compact = self.checkpoint.compact.envelope_bytes.is_some();
        let has_expired = self.has_capture_expired() && !is_compact;
        let write = self.checkpoint.captured.as_mut().expect("begin_checkpoint precedes prepare_checkpoint_write");
        let layout = *write.layout.get_or_insert_with(|| {
            if !self.checkpoint.uses_runs {
                return EnvelopeLayout::Chunks;
            }
            let number = self.checkpoint.last_run_number.saturating_add(1).max(FIRST_CHECKPOINT_RUN_NUMBER);
            (write.shard.format_version, write.shard.last_run_number) = (FORMAT_VERSION, number);
            self.checkpoint.last_run_number = number;
            EnvelopeLayout::Run { number }
        });
        let (mut account_count, mut prefetched_count) = (0, 0);
        while account_count < max_account_count && !self.checkpoint.account_ids.is_empty() {
            if prefetched_count == 0 {
                let account_ids = self.checkpoint.account_ids.rchunks(PREFETCHED_ACCOUNT_COUNT).next().unwrap_or(&[]);
                self.accounts.prefetch_captures(account_ids);
                prefetched_count = account_ids.len();
            }
            prefetched_count -= 1;
            let account_id = self.checkpoint.account_ids.pop().expect("account_ids is not empty");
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
                let (mailbox_record, mut changes) = mailbox.plan_checkpoint(tail, layout);
                device_record.mailbox = Some(mailbox_record);
                self.checkpoint.trim_count += changes.trim_count;
                if layout != EnvelopeLayout::Chunks && changes.new_envelopes.envelope_count > 0 {
                    write.new_envelopes.push((address, changes.new_envelopes));
                    self.checkpoint.compact.account_ids.extend(is_compact.then_some(account_id));
                    changes.new_envelopes.envelope_count = 0;
                }
                if changes.trimmed_ends.is_some() || changes.new_envelopes.envelope_count > 0 {
                    write.chunks.changes.push((address, changes));
                }
            }
            write.accounts.add_account(account_id, &record);
        }
        if has_expired && self.checkpoint.account_ids.is_empty() {
            (write.has_expired, self.envelope_log.unstored_bytes.captured) = (true, 0);
        }
        self.checkpoint.captured.take_if(|_| self.checkpoint.account_ids.is_empty())
    }

    /// Frees what the store now holds. Call it once the write is durable.
    pub fn complete_checkpoint(&mut self) {
        let block_count = std::mem::take(&mut self.checkpoint.block_count);
        (self.checkpoint.bytes, self.envelope_log.unstored_bytes.captured) = (0, 0);
        if let CompactProgress { envelope_bytes: Some(_), account_ids, .. } =
            std::mem::take(&mut self.checkpoint.compact)
        {
            self.compact_envelope_log(account_ids);
        } else {
            self.envelope_log.release_blocks(block_count);
        }
        self.checkpoint.merge_schedule.record_write(self.checkpoint.trim_count);
        self.accounts.complete_checkpoint();
        self.records.complete_checkpoint();
    }
}

impl CheckpointWrite {
    /// Writes the checkpoint on top of `state`. The caller commits `writer` atomically with the applied index.
    pub fn write(mut self, state: &StateReader, writer: &mut StateWriter) -> Result<(), StorageError> {
        let run_number = self.shard.last_run_number;
        // Reclamation sees only the previous checkpoint, so it comes first and the changes below override it.
        let has_record_backlog = match &self.shard.retention {
            Some(retention) => reclaim_records(state, writer, self.range, retention.get_earliest_time_ms())?,
            None => false,
        };
        let has_chunk_backlog = self.write_chunks(state, writer)?;
        self.has_reclamation_backlog.store(has_record_backlog || has_chunk_backlog, Ordering::Relaxed);
        if let Some(child_range) = self.child_range {
            let ranges = [self.range, child_range];
            let backlogs =
                split_backlogs(&mut self.shard.backlogs, ranges, state, &self.records, &mut self.shard_keys)?;
            copy_archive(ranges, state, &self.records, writer)?;
            let child = ShardRecord { backlogs, ..self.shard.clone() };
            writer.put(&Table::Shard.build_shard_key(child_range, &[]), child.encode_to_vec());
        }
        writer.put(&Table::Shard.build_shard_key(self.range, &[]), self.shard.encode_to_vec());
        if run_number > 0 {
            self.write_run(run_number, state, writer)?;
        }
        let uses_file = run_number > 0 && self.accounts.count_accounts() >= self.min_file_account_count;
        write_accounts(&self.accounts, uses_file, (self.range, self.child_range), state, writer)?;
        for (key, value) in self.records.iter().chain(&self.shard_keys) {
            match value {
                Some(value) => writer.put(key, value.clone()),
                None => writer.delete(key),
            }
        }
        if run_number == 0 {
            return Ok(());
        }
        // A split has rewritten every page.
        let (records, changes) = match self.child_range {
            Some(_) => (&[][..], &self.shard_keys),
            None => (&self.shard.backlogs[..], &*self.records),
        };
        delete_page_files(records, self.range, state, writer)?;
        write_page_files(changes, state, writer)
    }

    /// Writes the new envelopes as the run with `number`. In a split, the child shares all runs.
    fn write_run(&mut self, number: u64, state: &StateReader, writer: &mut StateWriter) -> Result<(), StorageError> {
        let expired_period = if self.has_expired { u64::MAX } else { self.latest_retention.expired_period };
        let (time_ms, mailboxes) =
            (self.latest_retention.get_latest_time_ms(), std::mem::take(&mut self.new_envelopes));
        let file = state.create_file(FullDiskAction::Wait);
        if let Some(file) = write_checkpoint_run(&self.envelope_log, mailboxes, expired_period, time_ms, file)? {
            for range in [self.range].into_iter().chain(self.child_range) {
                writer.put_file(&Table::Run.build_number_key(range, number), file.clone());
            }
        }
        if let Some(child_range) = self.child_range {
            for (key, file) in list_run_files(state, self.range, 0)? {
                writer.put_file(&Table::Run.build_number_key(child_range, parse_run_number(&key)), file);
            }
        }
        Ok(())
    }
}
