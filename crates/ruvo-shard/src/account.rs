//! The in-memory state of an account and its devices.

use bytes::Bytes;
use ruvo_protocol::wire::{Envelope, Recipient, RecipientResult, SendAck, SendResult};
use ruvo_protocol::{AccountId, DeviceIndex};
use ruvo_storage::StorageError;

use crate::format::{AccountRecord, DeviceRecord, MailboxRecord, SendState};
use crate::mailbox::{DatedEnvelope, Mailbox};

/// What sends and deliveries need to know of an account.
pub struct Account {
    pub(crate) device_list_version: u32,
    pub(crate) outbox_bytes: u64,
    /// The active devices, in index order.
    pub(crate) devices: Vec<Device>,
}

/// An active device.
pub struct Device {
    /// The device within its account.
    pub index: DeviceIndex,
    /// The Ed25519 key that verifies its logins.
    pub signing_key: [u8; 32],
    /// Its current incarnation and that incarnation's sends.
    pub sends: SendState,
    /// Its envelopes.
    pub mailbox: Mailbox,
}

/// An operation that is being appended to mailboxes.
pub struct Operation<'a> {
    pub sender_account_id: &'a Bytes,
    pub sender_device_index: u32,
    pub body: &'a Bytes,
    pub period: u64,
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

    /// Returns the device with `index`, unless it is revoked or unknown.
    pub fn find_device(&self, index: DeviceIndex) -> Option<&Device> {
        self.devices.iter().find(|device| device.index == index)
    }

    pub(crate) fn find_device_mut(&mut self, index: DeviceIndex) -> Option<&mut Device> {
        self.devices.iter_mut().find(|device| device.index == index)
    }

    /// Appends `operation` to the mailboxes that `recipient` addresses, and returns their number.
    pub(crate) fn append_operation(&mut self, operation: &Operation<'_>, recipient: &Recipient) -> usize {
        let is_sender_account = recipient.account_id == operation.sender_account_id;
        let mut envelope_count = 0;
        for device in &mut self.devices {
            let header = recipient.headers.iter().find(|header| header.device_index == device.index.0);
            if (is_sender_account && device.index.0 == operation.sender_device_index)
                || (recipient.explicit_devices && header.is_none())
            {
                continue;
            }
            let envelope = Envelope {
                sender_account_id: operation.sender_account_id.clone(),
                sender_device_index: operation.sender_device_index,
                body: operation.body.clone(),
                header: header.map_or_else(Bytes::new, |header| header.header.clone()),
            };
            device.mailbox.append(DatedEnvelope { envelope, period: operation.period });
            envelope_count += 1;
        }
        envelope_count
    }

    pub(crate) fn from_record(account_id: AccountId, record: AccountRecord) -> Result<Self, StorageError> {
        let parse_device = |record: DeviceRecord| {
            let mut sends = record.sends?;
            sends.results = sends.results.iter().map(copy_result).collect();
            let signing_key = record.signing_key[..].try_into().ok()?;
            let mailbox = Mailbox::new(record.mailbox?);
            Some(Device { index: DeviceIndex(record.device_index), signing_key, sends, mailbox })
        };
        let devices: Option<_> = record.devices.into_iter().map(parse_device).collect();
        let devices = devices.ok_or_else(|| StorageError::corrupt(format!("account {account_id} is malformed")))?;
        Ok(Self { device_list_version: record.device_list_version, outbox_bytes: record.outbox_bytes, devices })
    }

    /// Returns the record, in which each mailbox has only its `last_sequence` so far.
    pub(crate) fn to_record(&self) -> AccountRecord {
        let build_device_record = |device: &Device| DeviceRecord {
            device_index: device.index.0,
            signing_key: Bytes::copy_from_slice(&device.signing_key),
            sends: Some(device.sends.clone()),
            mailbox: Some(MailboxRecord { last_sequence: device.mailbox.last_sequence(), ..MailboxRecord::default() }),
        };
        let devices = self.devices.iter().map(build_device_record).collect();
        AccountRecord { device_list_version: self.device_list_version, outbox_bytes: self.outbox_bytes, devices }
    }
}

impl SendState {
    /// Builds a `SendAck` with the results of the complete sends that `includes_result` selects by sequence.
    pub fn build_ack(&self, includes_result: impl Fn(u64) -> bool) -> SendAck {
        let is_reported = |result: &&SendResult| {
            includes_result(result.send_sequence)
                && self.pending_sequences.binary_search(&result.send_sequence).is_err()
        };
        SendAck {
            accepted_sequence: self.accepted_sequence,
            accepted_send_id: self.accepted_send_id,
            pending_sequences: self.pending_sequences.clone(),
            results: self.results.iter().filter(is_reported).cloned().collect(),
        }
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

fn copy_result(result: &SendResult) -> SendResult {
    let recipients = result.recipients.iter().map(copy_recipient_result).collect();
    SendResult { recipients, refusal: result.refusal.clone(), ..*result }
}
