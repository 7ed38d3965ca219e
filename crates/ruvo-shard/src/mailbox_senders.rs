//! Lists who sent what an account's mailboxes hold, for a device that will never get those envelopes.

use std::ops::ControlFlow;

use ruvo_protocol::DeviceAddress;
use ruvo_protocol::wire::{Error, ErrorCode, MailboxSenders};
use ruvo_replication::StateReader;
use ruvo_storage::StorageError;

use crate::Shard;
use crate::envelope_log::{EnvelopeLog, LogAddress};
use crate::format::{ChunkHeader, Origin};
use crate::identity::RequestError;
use crate::keys::{build_chunk_key, decode_value};
use crate::sender_set::SenderSet;

/// The chunk headers that one scan reads. Beyond them, its result is incomplete.
const MAX_CHUNK_COUNT: usize = 100_000;

/// A blocking read of the store and of the envelope log, which runs outside the event loop.
pub struct SenderScan {
    state: StateReader,
    /// The mailboxes with unacknowledged envelopes in the store, each with the first of those.
    first_sequences: Vec<(DeviceAddress, u64)>,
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
            first_sequences: Vec::new(),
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
                scan.first_sequences
                    .push((DeviceAddress { account_id, device_index: device.index }, trimmed_sequence + 1));
            }
            scan.is_incomplete |= ![mailbox.created_epoch(), device.sends.epoch].contains(&self.epoch);
        }
        Ok(Ok(scan))
    }
}

impl SenderScan {
    /// Reads the envelopes of the log and the headers of the chunks.
    pub fn run(self) -> Result<MailboxSenders, StorageError> {
        let mut senders = SenderSet::default();
        for address in self.log_tails.into_iter().flat_map(|(last, count)| self.log.walk_back(last, count)) {
            senders.add_sender(self.log.read_envelope(address).0.sender_account_id);
        }
        drop(self.log);
        let (mut chunk_count, mut result) = (0, Ok(()));
        for (device, first_sequence) in self.first_sequences {
            let (start_key, end_key) = (build_chunk_key(device, first_sequence), build_chunk_key(device, u64::MAX));
            self.state.scan_headers(&start_key, &end_key, &mut |_, header| {
                chunk_count += 1;
                result = decode_value(header).map(|header: ChunkHeader| senders.add_header(&header));
                if result.is_ok() && chunk_count <= MAX_CHUNK_COUNT {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                }
            })?;
            std::mem::replace(&mut result, Ok(()))?;
        }
        let header = senders.into_header(Vec::new());
        let is_incomplete = self.is_incomplete || header.senders_incomplete || chunk_count > MAX_CHUNK_COUNT;
        Ok(MailboxSenders { account_ids: header.list_senders(), is_incomplete })
    }
}
