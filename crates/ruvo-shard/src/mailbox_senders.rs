//! Lists who sent what an account's mailboxes hold, for a device that will never get those envelopes.

use std::ops::RangeInclusive;

use ruvo_protocol::wire::{Error, ErrorCode, MailboxSenders};
use ruvo_protocol::{DeviceAddress, HashRange};
use ruvo_replication::StateReader;
use ruvo_storage::StorageError;

use crate::Shard;
use crate::envelope_log::{EnvelopeLog, LogAddress};
use crate::format::Origin;
use crate::identity::RequestError;
use crate::mailbox_reader::read_stored_envelopes;
use crate::page::{PageContents, PageItem};
use crate::sender_set::SenderSet;

/// The stored envelopes that one scan reads. Beyond them, its result is incomplete.
const MAX_READ_BYTES: usize = 256 << 20;
const PAGE_BYTES: usize = 512 << 10;

/// A blocking read of the store and of the envelope log, which runs outside the event loop.
pub struct SenderScan {
    state: StateReader,
    range: HashRange,
    /// The mailboxes with unacknowledged envelopes in the store, each with those sequences and its first run's number.
    stored_sequences: Vec<(DeviceAddress, RangeInclusive<u64>, u64)>,
    log: EnvelopeLog,
    /// The mailboxes with unacknowledged envelopes in `log`, each with the last of those and their number.
    log_tails: Vec<(LogAddress, u64)>,
    is_incomplete: bool,
}

impl Shard {
    /// Prepares the answer to `ListMailboxSenders`. A read-index check must have preceded it.
    pub fn prepare_sender_scan(&mut self, origin: &Origin) -> Result<Result<SenderScan, Error>, StorageError> {
        let Some(requester) = origin.parse_device() else {
            return Ok(Err(Error::new(ErrorCode::Malformed, "the request has no valid origin")));
        };
        let account_id = requester.account_id;
        match self
            .refuse_inactive_account(account_id)
            .and_then(|()| self.authorize_origin(requester, origin.incarnation))
        {
            Ok(()) => {}
            Err(RequestError::Refused(error)) => return Ok(Err(error)),
            Err(RequestError::Storage(error)) => return Err(error),
        }
        let (state, log) = (self.state.snapshot(), &self.envelope_log);
        let mut scan = SenderScan {
            state,
            range: self.range,
            stored_sequences: Vec::new(),
            log: log.snapshot(),
            log_tails: Vec::new(),
            is_incomplete: false,
        };
        for device in self.accounts.get(account_id)?.iter().flat_map(|account| &account.devices) {
            let mailbox = &device.mailbox;
            let (trimmed_sequence, released_sequence) =
                (mailbox.trimmed_sequence(), mailbox.find_released_sequence(log));
            let skipped_sequence = trimmed_sequence.max(released_sequence);
            let last_address = mailbox.walk_back(log, skipped_sequence).next();
            scan.log_tails.extend(last_address.map(|address| (address, mailbox.last_sequence() - skipped_sequence)));
            if trimmed_sequence < released_sequence {
                let address = DeviceAddress { account_id, device_index: device.index };
                scan.stored_sequences.push((
                    address,
                    trimmed_sequence + 1..=released_sequence,
                    mailbox.first_run_number(),
                ));
            }
            scan.is_incomplete |= ![mailbox.created_epoch(), device.sends.epoch].contains(&self.epoch);
        }
        Ok(Ok(scan))
    }
}

impl SenderScan {
    /// Reads the envelopes of the log and of the store.
    pub fn run(self) -> Result<MailboxSenders, StorageError> {
        let mut senders = SenderSet::default();
        for address in self.log_tails.into_iter().flat_map(|(last, count)| self.log.walk_back(last, count)) {
            senders.add_sender(self.log.read_envelope(address).0.sender_account_id);
        }
        drop(self.log);
        let mut read_bytes = 0;
        for (device, sequences, mut first_run_number) in self.stored_sequences {
            let mut next_sequence = *sequences.start();
            while sequences.contains(&next_sequence) && read_bytes < MAX_READ_BYTES {
                let mut page = PageContents::new(next_sequence, false);
                read_stored_envelopes(&self.state, self.range, device, first_run_number, PAGE_BYTES, &mut page)?;
                if page.is_empty() {
                    return Err(StorageError::corrupt(format!("the store lacks sequence {next_sequence} of {device}")));
                }
                page.iterate_items().for_each(|item| match item {
                    PageItem::Envelope { envelope, .. } => senders.add_sender(envelope.sender_account_id),
                    PageItem::Gap { senders: gap_senders, .. } => senders.add_set(gap_senders),
                });
                (next_sequence, first_run_number) = (page.next_sequence(), page.last_run_number);
                read_bytes += page.size_bytes();
            }
            senders.is_incomplete |= sequences.contains(&next_sequence);
        }
        let header = senders.into_header(Vec::new());
        Ok(MailboxSenders {
            account_ids: header.list_senders(),
            is_incomplete: self.is_incomplete || header.senders_incomplete,
        })
    }
}
