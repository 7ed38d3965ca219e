//! The in-memory state of an account and its devices.

use std::sync::Arc;

use bytes::Bytes;
use ruvo_protocol::wire::{RecipientResult, SendAck, SendResult};
use ruvo_protocol::{AccountId, DeviceIndex};
use ruvo_storage::StorageError;
use smallvec::SmallVec;

use crate::envelope_log::EnvelopeLog;
use crate::format::{AccountRecord, AccountState, DeviceRecord, MailboxRecord, SendState};
use crate::mailbox::{LoggedOperation, Mailbox, Tail};
use crate::mutes::Mutes;
use crate::recipients::RecipientView;

/// The capacity that a device's list of pending sends keeps when it becomes empty.
const KEPT_PENDING_CAPACITY: usize = 32;

/// What sends and deliveries need to know of an account.
#[derive(Clone, Default)]
pub struct Account {
    pub(crate) device_list_version: u32,
    pub(crate) is_suspended: bool,
    pub(crate) outbox_bytes: u64,
    /// The active devices, in index order. They are inline, which saves a cache miss per append.
    pub(crate) devices: SmallVec<[Device; 3]>,
    /// Ascending.
    pub(crate) blocked_account_ids: Vec<AccountId>,
    pub(crate) mutes: Mutes,
    pub(crate) state_change_id: u64,
    pub(crate) backlog_bytes: u64,
    pub(crate) group_sequence: u64,
}

/// An active device.
#[derive(Clone)]
pub struct Device {
    /// The device within its account.
    pub index: DeviceIndex,
    /// Its current incarnation and that incarnation's sends.
    pub sends: Box<SendState>,
    /// Its envelopes.
    pub mailbox: Mailbox,
    /// It is kept with the account, so that a wake-up needs no read of the store.
    pub push_token: Option<Arc<String>>,
}

/// An account as it was when a checkpoint began.
pub struct AccountCapture {
    /// Without the mailboxes.
    pub record: AccountRecord,
    /// One per device.
    pub tails: SmallVec<[Tail; 4]>,
}

impl Account {
    /// The number of entries in the device list.
    pub fn device_list_version(&self) -> u32 {
        self.device_list_version
    }

    /// The active devices, in index order.
    pub fn devices(&self) -> &[Device] {
        &self.devices
    }

    /// Whether the account was deleted. Any other account has an active device.
    pub fn is_deleted(&self) -> bool {
        self.devices.is_empty()
    }

    /// Whether its devices may log in.
    pub fn state(&self) -> AccountState {
        match (self.is_deleted(), self.is_suspended) {
            (true, _) => AccountState::Deleted,
            (false, true) => AccountState::Suspended,
            (false, false) => AccountState::Active,
        }
    }

    /// The ID of the operator's last change of [`Self::state`], or 0.
    pub fn state_change_id(&self) -> u64 {
        self.state_change_id
    }

    /// The size of its operations in the shard's backlogs.
    pub fn backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    /// The number of changes of its heads of groups.
    pub fn group_sequence(&self) -> u64 {
        self.group_sequence
    }

    /// The number of accounts that it blocks.
    pub fn blocked_account_count(&self) -> usize {
        self.blocked_account_ids.len()
    }

    /// Whether it mutes the group `group_id` or, if that is empty, the direct conversation with `sender_account_id`.
    pub fn mutes(&self, sender_account_id: &[u8], group_id: &[u8]) -> bool {
        self.mutes.contains(sender_account_id, group_id)
    }

    /// Whether it blocks `sender_account_id`.
    pub fn blocks(&self, sender_account_id: &[u8]) -> bool {
        self.blocked_account_ids.binary_search_by(|account_id| account_id.0[..].cmp(sender_account_id)).is_ok()
    }

    /// Returns the device with `index`, unless it is revoked or unknown.
    pub fn find_device(&self, index: DeviceIndex) -> Option<&Device> {
        self.devices.iter().find(|device| device.index == index)
    }

    pub(crate) fn find_device_mut(&mut self, index: DeviceIndex) -> Option<&mut Device> {
        self.devices.iter_mut().find(|device| device.index == index)
    }

    /// Appends `operation` to the mailboxes that `recipient` addresses, except that of `sender_device_index`, and
    /// returns whether there are any. It calls `on_append` with each of their devices.
    pub(crate) fn append_operation(
        &mut self,
        log: &mut EnvelopeLog,
        operation: LoggedOperation,
        recipient: &RecipientView<'_>,
        sender_device_index: Option<u32>,
        mut on_append: impl FnMut(&Device),
    ) -> bool {
        let mut is_extended = false;
        for device in self.devices.iter_mut().filter(|device| Some(device.index.0) != sender_device_index) {
            let header = recipient.find_header(device.index.0);
            if header.is_some() || !recipient.explicit_devices {
                device.mailbox.append(log, operation, header.unwrap_or_default());
                on_append(device);
                is_extended = true;
            }
        }
        is_extended
    }

    pub(crate) fn from_record(account_id: AccountId, record: AccountRecord) -> Result<Self, StorageError> {
        let parse_device = |record: DeviceRecord| {
            let mut sends = Box::new(record.sends?);
            sends.results = sends.results.iter().map(copy_result).collect();
            let mailbox = Mailbox::new(record.mailbox.filter(is_valid_mailbox)?);
            let push_token = (!record.push_token.is_empty()).then(|| Arc::new(record.push_token));
            Some(Device { index: DeviceIndex(record.device_index), sends, mailbox, push_token })
        };
        let devices: Option<_> = record.devices.into_iter().map(parse_device).collect();
        let blocked_account_ids: Option<_> =
            record.blocked_account_ids.iter().map(|id| id[..].try_into().ok()).collect();
        let ((devices, blocked_account_ids), mutes) = devices
            .zip(blocked_account_ids)
            .zip(Mutes::default().merge(&record.mutes).ok())
            .ok_or_else(|| StorageError::corrupt(format!("account {account_id} is malformed")))?;
        Ok(Self {
            device_list_version: record.device_list_version,
            outbox_bytes: record.outbox_bytes,
            backlog_bytes: record.backlog_bytes,
            group_sequence: record.group_sequence,
            devices,
            blocked_account_ids,
            mutes,
            is_suspended: record.is_suspended,
            state_change_id: record.state_change_id,
        })
    }

    /// Returns the record of an account that has not changed since its last completed checkpoint.
    pub(crate) fn into_stored_record(self) -> AccountRecord {
        let record = self.build_record(Vec::new());
        let build_device_record = |device: Device| DeviceRecord {
            device_index: device.index.0,
            sends: Some(*device.sends),
            mailbox: Some(device.mailbox.get_stored_record()),
            push_token: device.push_token.map(Arc::unwrap_or_clone).unwrap_or_default(),
        };
        AccountRecord { devices: self.devices.into_iter().map(build_device_record).collect(), ..record }
    }

    pub(crate) fn capture(&mut self) -> AccountCapture {
        let build_device_record = |device: &Device| DeviceRecord {
            device_index: device.index.0,
            sends: Some(SendState::clone(&device.sends)),
            mailbox: None,
            push_token: device.push_token.as_deref().cloned().unwrap_or_default(),
        };
        let record = self.build_record(self.devices.iter().map(build_device_record).collect());
        AccountCapture { record, tails: self.devices.iter_mut().map(|device| device.mailbox.capture_tail()).collect() }
    }

    fn build_record(&self, devices: Vec<DeviceRecord>) -> AccountRecord {
        AccountRecord {
            device_list_version: self.device_list_version,
            outbox_bytes: self.outbox_bytes,
            backlog_bytes: self.backlog_bytes,
            group_sequence: self.group_sequence,
            devices,
            blocked_account_ids: self.blocked_account_ids.iter().map(|account_id| account_id.to_bytes()).collect(),
            mutes: self.mutes.to_wire(),
            is_suspended: self.is_suspended,
            state_change_id: self.state_change_id,
        }
    }
}

impl SendState {
    /// Builds a `SendAck` with the pending sends above `omitted_sequence`, and with the results of the complete sends
    /// that `includes_result` selects. It is called in ascending order of sequence.
    pub fn build_ack(&self, omitted_sequence: u64, mut includes_result: impl FnMut(&SendResult) -> bool) -> SendAck {
        let is_reported = |it: &&SendResult| !self.is_pending(it.send_sequence) && includes_result(it);
        let omitted_count = self.pending_sequences.partition_point(|&sequence| sequence <= omitted_sequence);
        let mut pending_sequences = self.pending_sequences[omitted_count..].to_vec();
        pending_sequences.dedup();
        SendAck {
            accepted_sequence: self.accepted_sequence,
            accepted_send_id: self.accepted_send_id,
            pending_sequences,
            results: self.results.iter().filter(is_reported).cloned().collect(),
            omitted_sequence,
            completed_sequences: Vec::new(),
        }
    }

    /// Whether the send with `send_sequence` is accepted, and waits for another shard.
    pub fn is_pending(&self, send_sequence: u64) -> bool {
        self.pending_sequences.binary_search(&send_sequence).is_ok()
    }

    /// Returns the number of sends that are accepted, and wait for another shard.
    pub fn count_pending_sends(&self) -> usize {
        self.pending_sequences.chunk_by(u64::eq).count()
    }

    /// Records that a pending send has one more part, which completes by itself.
    pub(crate) fn add_pending_part(&mut self, send_sequence: u64) {
        if let Ok(index) = self.pending_sequences.binary_search(&send_sequence) {
            self.pending_sequences.insert(index, send_sequence);
        }
    }

    /// Records that one part of a pending send is complete, and returns whether it was the last.
    pub(crate) fn complete_pending_part(&mut self, send_sequence: u64) -> bool {
        let Ok(index) = self.pending_sequences.binary_search(&send_sequence) else { return false };
        self.pending_sequences.remove(index);
        if self.pending_sequences.is_empty() {
            self.pending_sequences.shrink_to(KEPT_PENDING_CAPACITY);
        }
        !self.is_pending(send_sequence)
    }

    /// Returns the result of the send with `send_sequence`, which is created if there is none.
    pub(crate) fn ensure_result(&mut self, send_sequence: u64) -> &mut SendResult {
        let index = self.find_result(send_sequence).unwrap_or_else(|index| {
            self.results.insert(index, SendResult { send_sequence, ..SendResult::default() });
            index
        });
        &mut self.results[index]
    }

    pub(crate) fn find_result(&self, send_sequence: u64) -> Result<usize, usize> {
        self.results.binary_search_by_key(&send_sequence, |result| result.send_sequence)
    }
}

/// Copies a recipient's result, since a slice would keep its whole log entry or store block in memory.
pub fn copy_recipient_result(result: &RecipientResult) -> RecipientResult {
    RecipientResult { account_id: Bytes::copy_from_slice(&result.account_id), ..*result }
}

/// No mailbox reaches the sequence `i64::MAX`, so appends cannot overflow.
fn is_valid_mailbox(record: &MailboxRecord) -> bool {
    (record.early_trim_count..=record.last_sequence).contains(&record.trimmed_sequence)
        && record.last_sequence < i64::MAX as u64
}

fn copy_result(result: &SendResult) -> SendResult {
    let recipients = result.recipients.iter().map(copy_recipient_result).collect();
    SendResult { recipients, refusal: result.refusal.clone(), ..*result }
}
