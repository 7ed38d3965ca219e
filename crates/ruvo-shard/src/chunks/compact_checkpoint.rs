//! Compact checkpoints, for a disk that lacks the space for a copy of each body in each mailbox.
//!
//! Such a checkpoint stores the untrimmed envelopes of the envelope log as one record, with each body once, and writes no
//! chunk. They also stay in memory, so every later checkpoint has them again, until one writes them as chunks.

use std::collections::hash_map::Entry;

use bytes::Bytes;
use foldhash::HashMap;
use prost::Message;
use ruvo_protocol::wire::Envelope;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, HashRange};
use ruvo_replication::StateReader;
use ruvo_storage::StorageError;

use crate::COMPACT_FORMAT_VERSION;
use crate::checkpoint::EnvelopeLayout;
use crate::chunks::read_stored_envelope;
use crate::envelope_log::{EnvelopeLog, EnvelopeView, LoggedEnvelopes};
use crate::format::{EnvelopeLogRecord, LoggedMailboxRecord, LoggedOperationRecord};
use crate::keys::{Table, decode_value};
use crate::mailbox::LoggedOperation;
use crate::shard::Shard;

/// What a shard's compact checkpoints keep in memory.
#[derive(Default)]
pub struct CompactProgress {
    /// The memory of the envelopes and accounts that the last checkpoint kept; 0 only if it was not compact.
    pub retained_bytes: usize,
    /// The size of the envelopes in the checkpoint in progress, if it is compact.
    pub envelope_bytes: Option<u64>,
    /// The accounts whose envelopes that checkpoint keeps in the log.
    pub account_ids: Vec<AccountId>,
}

impl Shard {
    /// Whether a checkpoint may be compact. With runs that holds only while the previous one is, since the bound of a run's
    /// size is then too high.
    pub fn permits_compact_checkpoint(&self) -> bool {
        !self.checkpoint.uses_runs
            || (self.checkpoint.last_run_number == 0 && self.checkpoint.compact.retained_bytes > 0)
    }

    /// An estimate of the memory that only a checkpoint which is not compact frees. The other two estimates exclude it.
    pub fn get_retained_bytes(&self) -> usize {
        self.checkpoint.compact.retained_bytes
    }

    /// Makes the checkpoint that has begun compact. Call it before [`Self::prepare_checkpoint_write`], with the result of
    /// [`Self::measure_compact_checkpoint`].
    pub fn make_checkpoint_compact(&mut self, compact_bytes: u64) {
        let write = self.checkpoint.captured.as_mut().expect("begin_checkpoint precedes make_checkpoint_compact");
        assert!(write.layout.is_none(), "the write already has accounts");
        assert_eq!(self.checkpoint.last_run_number, 0, "a shard with runs writes no compact checkpoint");
        (write.layout, write.shard.format_version) = (Some(EnvelopeLayout::Compact), COMPACT_FORMAT_VERSION);
        self.checkpoint.compact.envelope_bytes = Some(compact_bytes);
    }

    /// Returns about the size of the envelopes in the checkpoint that has begun, if it were compact. It reads all of them.
    pub fn measure_compact_checkpoint(&self) -> u64 {
        let mut account_ids = [&self.checkpoint.account_ids, self.accounts.get_modified_ids()].concat();
        account_ids.sort_unstable();
        account_ids.dedup();
        // A device that was revoked after the capture is still in the checkpoint.
        let revoked_runs =
            self.revoked_mailboxes.iter().map(|(device, mailbox)| (*device, mailbox.find_unstored_run()));
        let runs = self.list_unstored_runs(&account_ids).chain(revoked_runs);
        EnvelopeLogRecord::build(&self.envelope_log, self.get_latest_retention().expired_period, runs).encoded_len()
            as u64
    }

    /// Keeps only the untrimmed envelopes that no chunk has, and the bodies of those that have not expired. Each belongs
    /// to a modified account or to `account_ids`, and no checkpoint is in progress.
    pub(crate) fn compact_envelope_log(&mut self, account_ids: Vec<AccountId>) {
        for account_id in account_ids {
            self.accounts.modify(account_id).expect("an account stays cached until its checkpoint completes");
        }
        let runs = self.list_unstored_runs(self.accounts.get_modified_ids());
        let record = EnvelopeLogRecord::build(&self.envelope_log, self.get_latest_retention().expired_period, runs);
        self.envelope_log.clear();
        self.restore_envelope_log(&record).expect("the record was built from these cached mailboxes");
    }

    /// Appends the envelopes of `record` to the empty log, as the last ones of their mailboxes.
    pub(crate) fn restore_envelope_log(&mut self, record: &EnvelopeLogRecord) -> Result<(), StorageError> {
        let log = &mut self.envelope_log;
        let operations = Vec::from_iter(record.operations.iter().map(|operation| {
            let envelope = operation.envelope.clone().unwrap_or_default();
            let view = EnvelopeView::from(&envelope);
            LoggedOperation { address: log.append_operation(view, operation.period), credit_bytes: view.credit_bytes() }
        }));
        let build_error = EnvelopeLogRecord::build_error;
        for logged in &record.mailboxes {
            let device = logged.parse_device().ok_or_else(build_error)?;
            let account = self.accounts.modify(device.account_id)?;
            let mailbox =
                &mut account.and_then(|it| it.find_device_mut(device.device_index)).ok_or_else(build_error)?.mailbox;
            let sequence = logged.find_preceding_sequence(mailbox.trimmed_sequence(), mailbox.last_sequence());
            mailbox.rewind(sequence.ok_or_else(build_error)?);
            for entry in logged.list_entries() {
                let (index, header) = entry?;
                mailbox.append(log, *operations.get(index).ok_or_else(build_error)?, header);
            }
        }
        self.checkpoint.compact.retained_bytes = 1 + log.count_bytes(0) + self.accounts.modified_bytes();
        self.is_modified = true;
        Ok(())
    }

    fn list_unstored_runs(&self, account_ids: &[AccountId]) -> impl Iterator<Item = (DeviceAddress, LoggedEnvelopes)> {
        account_ids.iter().flat_map(|&account_id| {
            let account = self.accounts.find_cached(account_id).expect("a modified account is cached");
            account.devices.iter().map(move |device| {
                (DeviceAddress { account_id, device_index: device.index }, device.mailbox.find_unstored_run())
            })
        })
    }
}

impl EnvelopeLogRecord {
    /// Returns the record of the shard with `range`, if its checkpoint is compact.
    pub(crate) fn read(state: &StateReader, range: HashRange) -> Result<Option<Self>, StorageError> {
        state.get(&Table::EnvelopeLog.build_shard_key(range, &[]))?.map(decode_value).transpose()
    }

    pub(crate) fn build_error() -> StorageError {
        StorageError::corrupt("the stored envelope log contradicts itself or a mailbox")
    }

    /// Copies `runs` from `log`. An envelope whose period is at most `expired_period` keeps only its sender.
    pub(crate) fn build(
        log: &EnvelopeLog,
        expired_period: u64,
        runs: impl Iterator<Item = (DeviceAddress, LoggedEnvelopes)>,
    ) -> Self {
        let (mut record, mut operation_indexes) = (Self::default(), HashMap::default());
        for (device, run) in runs.filter(|(_, run)| run.envelope_count > 0) {
            let mut mailbox = LoggedMailboxRecord {
                account_id: device.account_id.to_bytes(),
                device_index: device.device_index.0,
                last_sequence: run.last_sequence,
                ..LoggedMailboxRecord::default()
            };
            let mut headers = Vec::new();
            for address in Vec::from_iter(log.walk_back(run.last_address, run.envelope_count)).into_iter().rev() {
                let (envelope, period) =
                    read_stored_envelope(log, address, log.read_envelope(address).1 <= expired_period);
                mailbox.operation_indexes.push(match operation_indexes.entry(log.locate_operation(address)) {
                    Entry::Occupied(entry) => *entry.get(),
                    Entry::Vacant(entry) => {
                        let envelope = Some(Envelope::from(EnvelopeView { header: &[], ..envelope }));
                        record.operations.push(LoggedOperationRecord { envelope, period });
                        *entry.insert(record.operations.len() as u32 - 1)
                    }
                });
                mailbox.header_lengths.push(envelope.header.len() as u32);
                headers.extend_from_slice(envelope.header);
            }
            record.mailboxes.push(LoggedMailboxRecord { headers: Bytes::from(headers), ..mailbox });
        }
        record
    }
}

impl LoggedMailboxRecord {
    pub(crate) fn parse_device(&self) -> Option<DeviceAddress> {
        let account_id = self.account_id[..].try_into().ok()?;
        Some(DeviceAddress { account_id, device_index: DeviceIndex(self.device_index) })
    }

    /// Lists the index of each envelope's operation, and its header.
    pub(crate) fn list_entries(&self) -> impl Iterator<Item = Result<(usize, &[u8]), StorageError>> {
        let mut headers = &self.headers[..];
        self.operation_indexes.iter().zip(&self.header_lengths).map(move |(&index, &length)| {
            Ok((index as usize, headers.split_off(..length as usize).ok_or_else(EnvelopeLogRecord::build_error)?))
        })
    }

    /// Returns the sequence before its envelopes, if they are the last ones of a mailbox with these sequences.
    pub(crate) fn find_preceding_sequence(&self, trimmed_sequence: u64, last_sequence: u64) -> Option<u64> {
        let sequence = last_sequence.checked_sub(self.operation_indexes.len() as u64)?;
        let is_consistent = self.operation_indexes.len() == self.header_lengths.len();
        (is_consistent && self.last_sequence == last_sequence && sequence >= trimmed_sequence).then_some(sequence)
    }
}
