//! Reads a mailbox in order for one subscription, from memory or from the store, and detects every gap.

use std::ops::ControlFlow;

use ruvo_protocol::wire::{Cursor, ResyncReason, ResyncRequired};
use ruvo_protocol::{ClusterId, DeviceAddress, HashRange};
use ruvo_replication::StateReader;
use ruvo_storage::StorageError;
use smallvec::SmallVec;

use crate::account_cache::AccountCache;
use crate::chunks::read_chunks;
use crate::envelope_log::{EnvelopeLog, EnvelopeView, LogAddress};
use crate::history::PositionStatus;
use crate::mailbox::Mailbox;
use crate::page::{PageContents, PageItem};
use crate::runs::read_runs;
use crate::sender_set::SenderSet;
use crate::shard::Shard;

/// A position in a mailbox. It holds no envelopes, so a slow device costs no memory.
pub struct MailboxReader {
    device: DeviceAddress,
    cluster_id: ClusterId,
    /// The last sequence that was passed to the caller, or at which the reader started.
    delivered_sequence: u64,
    /// The expired envelopes after `delivered_sequence` that have been skipped so far.
    gap: Option<Box<Gap>>,
    /// Addresses in the envelope log from `newest_listed_sequence` downward. The log links backward, so without them a
    /// reader that is far behind would walk all of it for each frame.
    listed_addresses: SmallVec<[LogAddress; 2]>,
    newest_listed_sequence: u64,
    /// The last sequence that a read has found to be in the store, or 0.
    stored_sequence: u64,
    first_run: RunHint,
}

/// In the state with `state_id`, no run with a lower `number` has a reader's next envelope.
#[derive(Clone, Copy, Default)]
struct RunHint {
    state_id: u64,
    number: u64,
}

#[derive(Default)]
struct Gap {
    last_sequence: u64,
    senders: SenderSet,
}

/// Why a read stopped.
pub enum ReadStatus {
    /// Every envelope was read.
    Drained,
    /// The caller declined the next envelope.
    Declined,
    /// The next envelope is in the store. Read again with the result of [`Shard::prepare_page_read`].
    PageRequired {
        /// The end of the mailbox.
        last_sequence: u64,
    },
    /// Envelopes are missing. The reader must not be used again.
    Resync(ResyncRequired),
}

/// A blocking read of the store, which runs outside the event loop.
pub struct PageRead {
    /// A snapshot, in which `first_run_number` is valid.
    state: StateReader,
    range: HashRange,
    device: DeviceAddress,
    first_sequence: u64,
    first_run_number: u64,
    is_required: bool,
    max_bytes: usize,
}

/// The result of a [`PageRead`].
pub struct Page {
    first_sequence: u64,
    /// Whether `first_sequence` was known to be in the store, so that its absence proves corruption. It is false if the
    /// connection has replaced the reader that asked for the page.
    is_required: bool,
    state_id: u64,
    contents: PageContents,
}

impl Shard {
    /// Opens a reader after `cursor`, which a read-index check must have preceded. `device` must be active.
    pub fn open_reader(
        &mut self,
        device: DeviceAddress,
        cluster_id: ClusterId,
        cursor: Option<&Cursor>,
    ) -> Result<Result<MailboxReader, ResyncRequired>, StorageError> {
        let epoch = self.epoch;
        let position_status = cursor.and_then(|cursor| cursor.position).map(|position| self.check_position(position));
        let mailbox = load_mailbox(&mut self.accounts, device)?;
        let is_current_epoch = match cursor {
            Some(cursor) => cursor.epoch == epoch && cursor.cluster_id == cluster_id.0[..],
            None => mailbox.created_epoch() == epoch,
        };
        let delivered_sequence = cursor.map_or(0, |cursor| cursor.sequence);
        let reader = MailboxReader::new(device, cluster_id, delivered_sequence);
        // Only a cursor that was verified in this history, or envelopes that were delivered in it, cause a trim.
        let verified_sequence = match position_status {
            None | Some(PositionStatus::Included) => Some(mailbox.last_sequence()),
            Some(PositionStatus::Unknown) => Some(mailbox.trimmed_sequence()),
            Some(PositionStatus::Lost) => None,
        };
        // Every committed trim is applied, so the log has lost this one. Another replica may have kept those envelopes and
        // issued the cursor, which then proves no other copy of the device.
        let trimmed_sequence = mailbox.trimmed_sequence();
        let precedes_lost_trim = (mailbox.applied_trim_sequence()..trimmed_sequence).contains(&delivered_sequence);
        let reason = if !is_current_epoch {
            ResyncReason::EpochChanged
        } else if Some(delivered_sequence) > verified_sequence || precedes_lost_trim {
            ResyncReason::CursorAhead
        } else {
            return Ok(Ok(reader));
        };
        Ok(Err(ResyncRequired {
            first_missing_sequence: 0,
            ..reader.build_resync(reason, self.build_cursor(cluster_id, trimmed_sequence))
        }))
    }

    /// Passes the next envelopes to `deliver` until it returns false, first from `page` and then from memory.
    /// The reader's device must be active.
    pub fn read_mailbox(
        &mut self,
        reader: &mut MailboxReader,
        page: Option<Page>,
        mut deliver: impl FnMut(EnvelopeView<'_>) -> bool,
    ) -> Result<ReadStatus, StorageError> {
        let expired_period = self.retention.expired_period;
        let mailbox = load_mailbox(&mut self.accounts, reader.device)?;
        // A page was read earlier, so trimming and expiry are checked now.
        if reader.delivered_sequence < mailbox.trimmed_sequence() {
            let trimmed_sequence = mailbox.trimmed_sequence();
            let resume_cursor = self.build_cursor(reader.cluster_id, trimmed_sequence);
            return Ok(ReadStatus::Resync(reader.build_resync(ResyncReason::Trimmed, resume_cursor)));
        }
        let mut flow = ControlFlow::Continue(());
        if let Some(page) = page.filter(|page| page.is_required && page.first_sequence == reader.next_sequence()) {
            flow = reader.visit_page(&page, mailbox.last_sequence(), expired_period, &mut deliver)?;
        }
        if flow.is_continue() {
            if reader.next_sequence() <= mailbox.find_released_sequence(&self.envelope_log) {
                reader.stored_sequence = reader.next_sequence();
                let (state_id, number) = (self.state.state_id(), mailbox.first_run_number());
                reader.first_run = RunHint { state_id, number: number.max(reader.first_run.get_number(state_id)) };
                return Ok(ReadStatus::PageRequired { last_sequence: mailbox.last_sequence() });
            }
            flow = reader.visit_log(mailbox, &self.envelope_log, expired_period, &mut deliver);
        }
        Ok(match reader.gap.take() {
            Some(gap) => {
                let header = gap.senders.into_header(Vec::new());
                ReadStatus::Resync(ResyncRequired {
                    sender_account_ids: header.list_senders(),
                    senders_incomplete: header.senders_incomplete,
                    ..reader
                        .build_resync(ResyncReason::Expired, self.build_cursor(reader.cluster_id, gap.last_sequence))
                })
            }
            None if flow.is_break() => ReadStatus::Declined,
            None => ReadStatus::Drained,
        })
    }

    /// Returns the number of unacknowledged envelopes of the active `device` that have expired. It blocks to read the
    /// store through the first retained envelope.
    pub fn count_expired_envelopes(&mut self, device: DeviceAddress) -> Result<u64, StorageError> {
        let trimmed_sequence = load_mailbox(&mut self.accounts, device)?.trimmed_sequence();
        let mut reader = MailboxReader::new(device, ClusterId([0; 16]), trimmed_sequence);
        let mut page = None;
        loop {
            match self.read_mailbox(&mut reader, page.take(), |_| false)? {
                ReadStatus::PageRequired { .. } => page = Some(self.prepare_page_read(&reader, 1).run()?),
                ReadStatus::Resync(resync) => {
                    return Ok(resync.resume_cursor.map_or(0, |cursor| cursor.sequence - trimmed_sequence));
                }
                ReadStatus::Drained | ReadStatus::Declined => return Ok(0),
            }
        }
    }

    /// Prepares to read about `max_bytes` after the reader's position, and at least one envelope.
    pub fn prepare_page_read(&self, reader: &MailboxReader, max_bytes: usize) -> PageRead {
        let (state, first_sequence) = (self.state.snapshot(), reader.next_sequence());
        let is_required = first_sequence == reader.stored_sequence;
        let (device, first_run_number) = (reader.device, reader.first_run.get_number(state.state_id()));
        PageRead { state, range: self.range, device, first_sequence, first_run_number, is_required, max_bytes }
    }

    pub(crate) fn build_cursor(&self, cluster_id: ClusterId, sequence: u64) -> Cursor {
        Cursor { cluster_id: cluster_id.to_bytes(), epoch: self.epoch, sequence, position: self.history_position() }
    }
}

pub fn load_mailbox(accounts: &mut AccountCache, address: DeviceAddress) -> Result<&Mailbox, StorageError> {
    let device = accounts.get(address.account_id)?.and_then(|account| account.find_device(address.device_index));
    Ok(&device.unwrap_or_else(|| panic!("device {address} is read but not active")).mailbox)
}

impl MailboxReader {
    /// Lets the reader continue on a shard that was loaded anew with the same mailbox.
    pub fn forget_log_addresses(&mut self) {
        (self.listed_addresses, self.newest_listed_sequence) = Default::default();
    }

    pub(crate) fn new(device: DeviceAddress, cluster_id: ClusterId, delivered_sequence: u64) -> Self {
        let listed_addresses = SmallVec::new();
        let (newest_listed_sequence, stored_sequence) = (0, 0);
        Self {
            device,
            cluster_id,
            delivered_sequence,
            gap: None,
            listed_addresses,
            newest_listed_sequence,
            stored_sequence,
            first_run: RunHint::default(),
        }
    }

    /// The last sequence that was delivered, or at which the reader started.
    pub fn delivered_sequence(&self) -> u64 {
        self.delivered_sequence
    }

    pub(crate) fn next_sequence(&self) -> u64 {
        self.gap.as_ref().map_or(self.delivered_sequence, |gap| gap.last_sequence) + 1
    }

    fn visit_page(
        &mut self,
        page: &Page,
        mailbox_sequence: u64,
        expired_period: u64,
        deliver: &mut impl FnMut(EnvelopeView<'_>) -> bool,
    ) -> Result<ControlFlow<()>, StorageError> {
        let (device, contents) = (self.device, &page.contents);
        if contents.is_empty() {
            return Err(StorageError::corrupt(format!("the store lacks sequence {} of {device}", page.first_sequence)));
        } else if contents.next_sequence() - 1 > mailbox_sequence {
            let sequence = contents.next_sequence() - 1;
            let detail =
                format!("the store has sequence {sequence} of {device}, after last_sequence {mailbox_sequence}");
            return Err(StorageError::corrupt(detail));
        }
        for item in contents.iterate_items() {
            match item {
                PageItem::Envelope { envelope, period } => {
                    if self.visit_envelope(envelope, period <= expired_period, deliver).is_break() {
                        return Ok(ControlFlow::Break(()));
                    }
                }
                PageItem::Gap { last_sequence, senders } => {
                    let gap = self.gap.get_or_insert_default();
                    gap.last_sequence = last_sequence;
                    gap.senders.add_set(senders);
                }
            }
        }
        self.first_run = RunHint { state_id: page.state_id, number: contents.last_run_number };
        Ok(ControlFlow::Continue(()))
    }

    fn visit_log(
        &mut self,
        mailbox: &Mailbox,
        log: &EnvelopeLog,
        expired_period: u64,
        deliver: &mut impl FnMut(EnvelopeView<'_>) -> bool,
    ) -> ControlFlow<()> {
        while self.next_sequence() <= mailbox.last_sequence() {
            let sequence = self.next_sequence();
            // A compact checkpoint moves the envelopes.
            if sequence > self.newest_listed_sequence
                || self.listed_addresses.first().is_none_or(|&it| !log.contains(it))
            {
                self.listed_addresses = mailbox.walk_back(log, sequence - 1).collect();
                self.newest_listed_sequence = mailbox.last_sequence();
            }
            let address = self.listed_addresses[(self.newest_listed_sequence - sequence) as usize];
            let (envelope, period) = log.read_envelope(address);
            self.visit_envelope(envelope, period <= expired_period, deliver)?;
        }
        self.listed_addresses = SmallVec::new();
        ControlFlow::Continue(())
    }

    /// Skips an expired envelope, stops at the end of a gap, and otherwise offers the envelope to `deliver`.
    fn visit_envelope(
        &mut self,
        envelope: EnvelopeView<'_>,
        is_expired: bool,
        deliver: &mut impl FnMut(EnvelopeView<'_>) -> bool,
    ) -> ControlFlow<()> {
        if is_expired {
            let sequence = self.next_sequence();
            let gap = self.gap.get_or_insert_default();
            gap.last_sequence = sequence;
            gap.senders.add_sender(envelope.sender_account_id);
        } else if self.gap.is_none() && deliver(envelope) {
            self.delivered_sequence += 1;
        } else {
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    }

    fn build_resync(&self, reason: ResyncReason, resume_cursor: Cursor) -> ResyncRequired {
        ResyncRequired {
            reason: reason.into(),
            first_missing_sequence: self.delivered_sequence.saturating_add(1),
            resume_cursor: Some(resume_cursor),
            sender_account_ids: Vec::new(),
            senders_incomplete: true,
        }
    }
}

impl RunHint {
    fn get_number(self, state_id: u64) -> u64 {
        if self.state_id == state_id { self.number } else { 0 }
    }
}

impl Page {
    /// About its size in memory.
    pub fn size_bytes(&self) -> usize {
        self.contents.size_bytes()
    }
}

impl PageRead {
    /// Reads the page.
    pub fn run(self) -> Result<Page, StorageError> {
        let Self { state, range, device, first_sequence, first_run_number, is_required, max_bytes } = self;
        let mut contents = PageContents::new(first_sequence, true);
        if is_required {
            read_stored_envelopes(&state, range, device, first_run_number, max_bytes, &mut contents)?;
        }
        Ok(Page { first_sequence, is_required, state_id: state.state_id(), contents })
    }
}

/// Fills the empty `page` with about `max_bytes` of `device`. It stays empty if the store lacks its first sequence.
pub(crate) fn read_stored_envelopes(
    state: &StateReader,
    range: HashRange,
    device: DeviceAddress,
    first_run_number: u64,
    max_bytes: usize,
    page: &mut PageContents,
) -> Result<(), StorageError> {
    read_runs(state, range, device, first_run_number, max_bytes, page)?;
    if page.is_empty() { read_chunks(state, device, max_bytes, page) } else { Ok(()) }
}
