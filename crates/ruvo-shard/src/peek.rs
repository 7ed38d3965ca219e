//! Reads one envelope for a notification, with the earlier headers that may hold its key, or the whole earlier envelopes.

use ruvo_protocol::limits::ENVELOPE_OVERHEAD_BYTES;
use ruvo_protocol::wire::{Envelope, Error, ErrorCode, PeekEnvelope, PeekedEnvelopes};
use ruvo_protocol::{ClusterId, DeviceAddress, DeviceIndex};
use ruvo_storage::StorageError;

use crate::envelope_log::EnvelopeView;
use crate::{MailboxReader, Page, PageRead, ReadStatus, Shard, build_revoked_error};

const LOOK_BACK_COUNT: u64 = 256;
/// The envelopes that one check of another mailbox examines.
const MAX_CHECKED_COUNT: u64 = 4_096;
const MAX_PRECEDING_BYTES: usize = 256 << 10;
const PAGE_BYTES: usize = 256 << 10;

/// A `PeekEnvelope` in progress.
pub struct Peek {
    device: DeviceAddress,
    sequence: u64,
    preceding_count: u64,
    epoch: u64,
    reader: MailboxReader,
    /// The size of `earlier_envelopes`, if the request has a `preceding_count`.
    preceding_bytes: usize,
    /// The envelopes so far. Without a `preceding_count`, only those that have a header, without their bodies.
    earlier_envelopes: Vec<Envelope>,
    later_envelope_count: u64,
    /// The request's `checked_device_index`, unless that is 0.
    checked_index: Option<DeviceIndex>,
}

/// The result of [`Shard::advance_peek`].
pub enum PeekStatus {
    /// The response.
    Completed(Result<PeekedEnvelopes, Error>),
    /// Advance again with the page that this reads.
    PageRequired(PageRead),
}

impl Peek {
    /// The mailbox.
    pub fn device(&self) -> DeviceAddress {
        self.device
    }

    /// The envelopes in memory that the last [`Shard::advance_peek`] may have skipped, since each links only to its predecessor.
    pub fn later_envelope_count(&self) -> u64 {
        self.later_envelope_count
    }
}

impl Shard {
    /// Starts to look for the requested envelope of `device`. A read-index check must have preceded it.
    pub fn start_peek(&self, device: DeviceAddress, request: PeekEnvelope) -> Peek {
        let PeekEnvelope { sequence, preceding_count, checked_device_index } = request;
        let look_back_count = if preceding_count == 0 { LOOK_BACK_COUNT } else { preceding_count };
        let reader = open_reader(device, sequence.saturating_sub(look_back_count).saturating_sub(1));
        Peek {
            device,
            sequence,
            epoch: self.epoch,
            reader,
            preceding_count,
            preceding_bytes: 0,
            earlier_envelopes: Vec::new(),
            later_envelope_count: 0,
            checked_index: (checked_device_index != 0).then_some(DeviceIndex(checked_device_index)),
        }
    }

    /// Continues `peek`. The shard may have changed in any way since the last call.
    pub fn advance_peek(&mut self, peek: &mut Peek, mut page: Option<Page>) -> Result<PeekStatus, StorageError> {
        let account = self.accounts.get(peek.device.account_id)?;
        if let Some(Err(error)) = account.map(|account| account.require_active(peek.device.account_id)) {
            return Ok(PeekStatus::Completed(Err(error)));
        }
        let Some(device) = account.and_then(|account| account.find_device(peek.device.device_index)) else {
            return Ok(PeekStatus::Completed(Err(build_revoked_error(peek.device))));
        };
        if let Some(device_index) = peek.checked_index {
            return self.check_mailbox(peek, DeviceAddress { device_index, ..peek.device }, page);
        }
        if peek.preceding_count > LOOK_BACK_COUNT {
            return Ok(build_limit_error(format!(
                "preceding_count {} exceeds {LOOK_BACK_COUNT}",
                peek.preceding_count
            )));
        }
        let exists = peek.epoch == self.epoch && peek.sequence <= device.mailbox.last_sequence();
        let released_sequence = device.mailbox.find_released_sequence(&self.envelope_log);
        peek.later_envelope_count = if peek.sequence > released_sequence {
            device.mailbox.last_sequence().saturating_sub(peek.sequence)
        } else {
            0
        };
        peek.reader.forget_log_addresses();
        while exists && peek.reader.next_sequence() <= peek.sequence {
            let (mut sequence, mut requested_envelope) = (peek.reader.delivered_sequence(), None);
            let status = self.read_mailbox(&mut peek.reader, page.take(), |envelope| {
                sequence += 1;
                if sequence == peek.sequence {
                    requested_envelope = Some(Envelope::from(envelope));
                } else if peek.preceding_count > 0 {
                    peek.preceding_bytes += envelope.header.len() + envelope.body.len();
                    peek.earlier_envelopes.push(Envelope::from(envelope));
                } else if !envelope.header.is_empty() {
                    peek.earlier_envelopes.push(Envelope::from(EnvelopeView { body: &[], ..envelope }));
                }
                sequence < peek.sequence && peek.preceding_bytes <= MAX_PRECEDING_BYTES
            })?;
            if peek.preceding_bytes > MAX_PRECEDING_BYTES {
                return Ok(build_limit_error(format!("the preceding envelopes exceed {MAX_PRECEDING_BYTES} bytes")));
            }
            match (requested_envelope, status) {
                (Some(envelope), _) => {
                    let (mut envelopes, has_preceding_envelopes) =
                        (std::mem::take(&mut peek.earlier_envelopes), peek.preceding_count > 0);
                    if !has_preceding_envelopes {
                        retain_key_headers(&mut envelopes, &envelope);
                    }
                    envelopes.push(envelope);
                    return Ok(PeekStatus::Completed(Ok(PeekedEnvelopes {
                        envelopes,
                        has_preceding_envelopes,
                        ..PeekedEnvelopes::default()
                    })));
                }
                (None, ReadStatus::PageRequired { .. }) if peek.reader.next_sequence() <= peek.sequence => {
                    return Ok(PeekStatus::PageRequired(self.prepare_page_read(&peek.reader, PAGE_BYTES)));
                }
                (None, ReadStatus::Resync(resync)) => {
                    let cursor = resync.resume_cursor.expect("a resync has a cursor");
                    peek.reader = open_reader(peek.device, cursor.sequence);
                }
                (None, _) => break,
            }
        }
        let message = format!("the mailbox has no envelope with sequence {}", peek.sequence);
        Ok(PeekStatus::Completed(Err(Error::new(ErrorCode::NotFound, message))))
    }

    /// Continues `peek`, which asks whether the mailbox of `address` has lost an unacknowledged envelope, and for a page of
    /// the unacknowledged ones that its own account has sent.
    fn check_mailbox(
        &mut self,
        peek: &mut Peek,
        address: DeviceAddress,
        page: Option<Page>,
    ) -> Result<PeekStatus, StorageError> {
        let (epoch, account) = (self.epoch, self.accounts.get(address.account_id)?);
        let device = account.and_then(|account| account.find_device(address.device_index));
        let device = device.filter(|device| [device.mailbox.created_epoch(), device.sends.epoch].contains(&epoch));
        let mut response = PeekedEnvelopes { has_lost_envelopes: true, ..PeekedEnvelopes::default() };
        let Some(device) = device else { return Ok(PeekStatus::Completed(Ok(response))) };
        let start_sequence = device.mailbox.trimmed_sequence().max(peek.sequence.min(device.mailbox.last_sequence()));
        if page.is_none() || peek.reader.delivered_sequence() < start_sequence {
            (peek.reader, peek.earlier_envelopes, peek.preceding_bytes) =
                (open_reader(address, start_sequence), Vec::new(), 0);
        }
        peek.reader.forget_log_addresses();
        let mut examined_count = peek.reader.delivered_sequence() - start_sequence;
        let status = self.read_mailbox(&mut peek.reader, page, |envelope| {
            let is_full = examined_count >= MAX_CHECKED_COUNT || peek.preceding_bytes >= MAX_PRECEDING_BYTES;
            if !is_full && *envelope.sender_account_id == address.account_id.0[..] {
                peek.preceding_bytes += envelope.body.len() + ENVELOPE_OVERHEAD_BYTES as usize;
                peek.earlier_envelopes.push(Envelope::from(EnvelopeView { header: &[], ..envelope }));
            }
            examined_count += 1;
            !is_full
        })?;
        match status {
            ReadStatus::PageRequired { .. } => {
                return Ok(PeekStatus::PageRequired(self.prepare_page_read(&peek.reader, PAGE_BYTES)));
            }
            ReadStatus::Resync(_) => return Ok(PeekStatus::Completed(Ok(response))),
            ReadStatus::Declined => response.next_sequence = peek.reader.delivered_sequence(),
            ReadStatus::Drained => {}
        }
        let envelopes = std::mem::take(&mut peek.earlier_envelopes);
        Ok(PeekStatus::Completed(Ok(PeekedEnvelopes { envelopes, has_lost_envelopes: false, ..response })))
    }
}

/// No cursor of the reader leaves this module, so it needs no cluster ID.
fn open_reader(device: DeviceAddress, after_sequence: u64) -> MailboxReader {
    MailboxReader::new(device, ClusterId([0; 16]), after_sequence)
}

fn build_limit_error(message: String) -> PeekStatus {
    PeekStatus::Completed(Err(Error::new(ErrorCode::LimitExceeded, message)))
}

fn retain_key_headers(envelopes: &mut Vec<Envelope>, requested: &Envelope) {
    envelopes.retain(|envelope| {
        envelope.sender_account_id == requested.sender_account_id
            && envelope.sender_device_index == requested.sender_device_index
    });
    let mut byte_count = 0;
    let last_excess_index = envelopes.iter().rposition(|envelope| {
        byte_count += envelope.header.len();
        byte_count > MAX_PRECEDING_BYTES
    });
    envelopes.drain(..last_excess_index.map_or(0, |index| index + 1));
}
