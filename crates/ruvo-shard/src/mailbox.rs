//! One device's queue of envelopes.

use ruvo_protocol::limits::ENVELOPE_OVERHEAD_BYTES;

use crate::checkpoint::EnvelopeLayout;
use crate::chunks::{CHUNK_BYTES, MailboxChanges};
use crate::envelope_log::{EnvelopeLog, LogAddress, LoggedEnvelopes, UnstoredBytes};
use crate::format::MailboxRecord;

/// The envelopes above `trimmed_sequence` through `last_sequence`. The latest are in the shard's envelope log, and the
/// others in the store.
#[derive(Clone)]
pub struct Mailbox {
    tail: Tail,
    /// The highest sequence that an applied entry, the loaded checkpoint or another replica has trimmed.
    trimmed_sequence: u64,
    /// What the store holds once the checkpoint being written, if any, completes.
    stored: MailboxRecord,
    /// The address of the last envelope in `stored`. It leaves the log when that checkpoint completes.
    stored_address: LogAddress,
    /// The last sequence of the checkpoint before `stored`.
    previous_stored_sequence: u64,
    /// The sequence and the address of the last envelope that a checkpoint has captured.
    captured_end: (u64, LogAddress),
    /// This mailbox's part of the log's count. It may include trimmed envelopes, as long as others remain.
    unstored_bytes: UnstoredBytes,
}

/// The part of a mailbox that log entries change.
#[derive(Clone, Copy, Default)]
pub struct Tail {
    sequence: u64,
    applied_trim_sequence: u64,
    address: LogAddress,
    /// The size of the envelopes since the last checkpoint began.
    recent_bytes: u64,
}

/// An operation in the envelope log.
#[derive(Clone, Copy)]
pub struct LoggedOperation {
    pub address: LogAddress,
    /// The credit of an envelope without a header.
    pub credit_bytes: u64,
}

impl Mailbox {
    pub(crate) fn new(stored: MailboxRecord) -> Self {
        let applied_trim_sequence = stored.trimmed_sequence - stored.early_trim_count;
        let tail = Tail { sequence: stored.last_sequence, applied_trim_sequence, ..Tail::default() };
        Self {
            tail,
            trimmed_sequence: stored.trimmed_sequence,
            stored,
            stored_address: tail.address,
            previous_stored_sequence: stored.last_sequence,
            captured_end: (tail.sequence, tail.address),
            unstored_bytes: UnstoredBytes::default(),
        }
    }

    /// The highest sequence that this replica knows to be acknowledged. It has no envelopes through it.
    pub fn trimmed_sequence(&self) -> u64 {
        self.trimmed_sequence
    }

    /// The highest sequence that the applied entries have trimmed, which is the same on every replica. It is below
    /// [`Self::trimmed_sequence`] if this replica knows of a trim that is not applied yet, or that the log has lost.
    pub fn applied_trim_sequence(&self) -> u64 {
        self.tail.applied_trim_sequence
    }

    /// The sequence of the last envelope ever appended.
    pub fn last_sequence(&self) -> u64 {
        self.tail.sequence
    }

    /// Returns the highest sequence that is not in `log`.
    pub(crate) fn find_released_sequence(&self, log: &EnvelopeLog) -> u64 {
        if log.contains(self.stored_address) { self.previous_stored_sequence } else { self.stored.last_sequence }
    }

    /// Returns the highest trimmed sequence that the store has, if the last planned checkpoint lacks that trim.
    pub(crate) fn find_unstored_trim(&self) -> Option<u64> {
        Some(self.trimmed_sequence().min(self.stored.last_sequence)).filter(|&it| it > self.stored.trimmed_sequence)
    }

    /// Returns the untrimmed envelopes that no planned checkpoint has put into chunks.
    pub(crate) fn find_unstored_run(&self) -> LoggedEnvelopes {
        let envelope_count = self.tail.sequence - self.trimmed_sequence().max(self.stored.last_sequence);
        LoggedEnvelopes { envelope_count, last_address: self.tail.address, last_sequence: self.tail.sequence }
    }

    /// Removes the envelopes after `sequence`, which no chunk has, so that they can be appended to an emptied log.
    pub(crate) fn rewind(&mut self, sequence: u64) {
        self.exclude_from_chunks(sequence);
        self.tail = Tail { sequence, recent_bytes: 0, ..self.tail };
        (self.captured_end.0, self.unstored_bytes) = (sequence, UnstoredBytes::default());
    }

    /// Records that the envelopes after `sequence` are read from the log, whatever the store has.
    fn exclude_from_chunks(&mut self, sequence: u64) {
        self.stored.last_sequence = self.stored.last_sequence.min(sequence);
        self.previous_stored_sequence = self.stored.last_sequence;
    }

    /// What the store has, unless the mailbox has changed since its last completed checkpoint.
    pub(crate) fn get_stored_record(&self) -> MailboxRecord {
        self.stored
    }

    /// The untrimmed sequences that the last planned checkpoint has.
    pub(crate) fn count_stored_sequences(&self) -> u64 {
        self.stored.last_sequence.saturating_sub(self.stored.trimmed_sequence)
    }

    /// No run with a lower number has an untrimmed envelope.
    pub(crate) fn first_run_number(&self) -> u64 {
        self.stored.first_run_number
    }

    pub(crate) fn created_epoch(&self) -> u64 {
        self.stored.created_epoch
    }

    pub(crate) fn append(&mut self, log: &mut EnvelopeLog, operation: LoggedOperation, header: &[u8]) {
        let credit_bytes = operation.credit_bytes + header.len() as u64;
        self.unstored_bytes.recent += credit_bytes;
        log.unstored_bytes.recent += credit_bytes;
        let body_bytes = operation.credit_bytes - ENVELOPE_OVERHEAD_BYTES;
        log.run_size_bound.add_envelope(operation.address, body_bytes, header.len() as u64);
        self.tail = Tail {
            sequence: self.tail.sequence + 1,
            address: log.append_envelope(self.tail.address, operation.address, header),
            recent_bytes: self.tail.recent_bytes + credit_bytes,
            ..self.tail
        };
    }

    pub(crate) fn trim(&mut self, log: &mut EnvelopeLog, sequence: u64) {
        self.trim_early(log, sequence);
        self.tail.applied_trim_sequence = self.tail.applied_trim_sequence.max(sequence);
    }

    /// Like [`Self::trim`], for a trim whose entry this replica has not applied.
    pub(crate) fn trim_early(&mut self, log: &mut EnvelopeLog, sequence: u64) {
        assert!(
            sequence <= self.tail.sequence,
            "trim sequence {sequence} exceeds last_sequence {}",
            self.tail.sequence
        );
        let trimmed_count = sequence.saturating_sub(self.trimmed_sequence());
        self.trimmed_sequence += trimmed_count;

        // The remaining envelopes are measured only if that reads no more than were trimmed, so trims take linear time.
        let count_trimmed_bytes = |start_sequence: u64, (end_sequence, end_address): (u64, LogAddress), bytes: u64| {
            let remaining_count = end_sequence.saturating_sub(sequence);
            if bytes == 0 || sequence <= start_sequence || trimmed_count == 0 || remaining_count > trimmed_count {
                return 0;
            }
            let addresses = log.walk_back(end_address, remaining_count);
            bytes - addresses.map(|address| log.read_envelope(address).0.credit_bytes()).sum::<u64>()
        };
        let UnstoredBytes { captured, recent } = self.unstored_bytes;
        let captured = count_trimmed_bytes(self.stored.last_sequence, self.captured_end, captured);
        let recent = count_trimmed_bytes(self.captured_end.0, (self.tail.sequence, self.tail.address), recent);
        for unstored_bytes in [&mut self.unstored_bytes, &mut log.unstored_bytes] {
            unstored_bytes.captured -= captured;
            unstored_bytes.recent -= recent;
        }
    }

    /// Stops counting the envelopes that no checkpoint has captured, since none will. Call it when the device is revoked.
    pub(crate) fn discard_recent_envelopes(&mut self, log: &mut EnvelopeLog) {
        log.unstored_bytes.recent -= std::mem::take(&mut self.unstored_bytes.recent);
    }

    /// Returns the addresses of the envelopes after `sequence`, newest first. They must all be in `log`.
    pub(crate) fn walk_back(&self, log: &EnvelopeLog, sequence: u64) -> impl Iterator<Item = LogAddress> {
        assert!(sequence >= self.find_released_sequence(log), "sequence {sequence} precedes the envelope log");
        log.walk_back(self.tail.address, self.tail.sequence - sequence)
    }

    pub(crate) fn capture_tail(&mut self) -> Tail {
        let tail = self.tail;
        self.tail.recent_bytes = 0;
        self.captured_end = (tail.sequence, tail.address);
        self.unstored_bytes = UnstoredBytes { captured: self.unstored_bytes.recent, recent: 0 };
        tail
    }

    /// Plans a checkpoint of the mailbox as it was at `tail`, but with all trims up to now, and returns its record.
    /// The record counts the trims after `tail` separately, because a recovery may lose their entries.
    pub(crate) fn plan_checkpoint(&mut self, tail: Tail, layout: EnvelopeLayout) -> (MailboxRecord, MailboxChanges) {
        // Later trims no longer shrink the write.
        self.unstored_bytes.captured = 0;
        let previous = self.stored;
        let trimmed_sequence = self.trimmed_sequence().min(tail.sequence);
        let had_chunks = previous.trimmed_sequence < previous.last_sequence;
        let keeps_chunks = trimmed_sequence < previous.last_sequence;
        let trimmed_ends = if !had_chunks || trimmed_sequence == previous.trimmed_sequence {
            None
        } else if previous.has_single_chunk {
            (!keeps_chunks).then_some(previous.last_sequence..=previous.last_sequence)
        } else {
            Some(previous.trimmed_sequence + 1..=trimmed_sequence.min(previous.last_sequence))
        };

        let envelope_count = tail.sequence - trimmed_sequence.max(previous.last_sequence);
        let early_trim_count = trimmed_sequence - tail.applied_trim_sequence;
        self.stored = MailboxRecord { trimmed_sequence, early_trim_count, last_sequence: tail.sequence, ..previous };
        (self.stored_address, self.previous_stored_sequence) = (tail.address, previous.last_sequence);
        match layout {
            EnvelopeLayout::Run { .. } if envelope_count == 0 && !keeps_chunks => {
                (self.stored.has_single_chunk, self.stored.first_run_number) = (false, 0);
            }
            EnvelopeLayout::Run { number } if envelope_count > 0 => {
                self.stored.has_single_chunk = false;
                self.stored.first_run_number = if keeps_chunks { previous.first_run_number } else { number };
            }
            EnvelopeLayout::Chunks if envelope_count > 0 => {
                self.stored.has_single_chunk = !keeps_chunks && tail.recent_bytes < CHUNK_BYTES;
            }
            _ => {}
        }
        let is_compact = layout == EnvelopeLayout::Compact;
        let record = MailboxRecord { logged_count: if is_compact { envelope_count } else { 0 }, ..self.stored };
        if is_compact {
            self.exclude_from_chunks(tail.sequence - envelope_count);
        }
        let new_envelopes =
            LoggedEnvelopes { envelope_count, last_address: tail.address, last_sequence: tail.sequence };
        let trim_count = trimmed_sequence.min(previous.last_sequence).saturating_sub(previous.trimmed_sequence);
        (record, MailboxChanges { trim_count, trimmed_ends, new_envelopes })
    }
}
