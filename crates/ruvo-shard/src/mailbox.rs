//! One device's queue of envelopes.

use std::collections::VecDeque;

use ruvo_protocol::wire::Envelope;

use crate::format::MailboxRecord;

/// An envelope and the period with which it expires.
#[derive(Clone)]
pub struct DatedEnvelope {
    pub envelope: Envelope,
    pub period: u64,
}

/// The envelopes above `trimmed_sequence` through `last_sequence`. The latest are in memory, the others in chunks.
pub struct Mailbox {
    trimmed_sequence: u64,
    last_sequence: u64,
    /// Ends at `last_sequence`.
    recent_envelopes: VecDeque<DatedEnvelope>,
    /// What the store holds once the checkpoint being written, if any, completes.
    stored: MailboxRecord,
}

/// What a checkpoint changes in the chunks of one mailbox.
pub struct ChunkChanges {
    /// The chunks that end in this range are trimmed.
    pub trimmed_ends: Option<std::ops::RangeInclusive<u64>>,
    /// New envelopes, which end at `last_sequence`.
    pub envelopes: Vec<DatedEnvelope>,
    pub last_sequence: u64,
    /// Whether the mailbox needs an entry in the expiry index, as no remaining chunk is sure to have one.
    pub needs_expiry_entry: bool,
}

impl Mailbox {
    pub(crate) fn new(stored: MailboxRecord) -> Self {
        let MailboxRecord { trimmed_sequence, last_sequence, .. } = stored;
        Self { trimmed_sequence, last_sequence, recent_envelopes: VecDeque::new(), stored }
    }

    /// The highest acknowledged sequence.
    pub fn trimmed_sequence(&self) -> u64 {
        self.trimmed_sequence
    }

    /// The sequence of the last envelope ever appended.
    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    pub(crate) fn created_epoch(&self) -> u64 {
        self.stored.created_epoch
    }

    pub(crate) fn append(&mut self, envelope: DatedEnvelope) {
        self.last_sequence += 1;
        self.recent_envelopes.push_back(envelope);
    }

    pub(crate) fn trim(&mut self, sequence: u64) {
        assert!(
            sequence <= self.last_sequence,
            "trim sequence {sequence} exceeds last_sequence {}",
            self.last_sequence
        );
        self.trimmed_sequence = self.trimmed_sequence.max(sequence);
        self.release_through(sequence);
    }

    /// Returns the envelopes after `sequence`, or `None` if the next one is not in memory.
    pub(crate) fn iterate_after(&self, sequence: u64) -> Option<impl Iterator<Item = &DatedEnvelope>> {
        let skipped_count = sequence.checked_sub(self.released_sequence())?;
        Some(self.recent_envelopes.range(skipped_count as usize..))
    }

    /// Plans a checkpoint of the mailbox as it was when it ended at `last_sequence`, but with all trims up to now, and
    /// returns its record. Replaying those trims later has no effect, so the store may have them early.
    pub(crate) fn plan_checkpoint(&mut self, last_sequence: u64, expired_period: u64) -> (MailboxRecord, ChunkChanges) {
        let previous = self.stored;
        let trimmed_sequence = self.trimmed_sequence.min(last_sequence);
        let had_chunks = previous.trimmed_sequence < previous.last_sequence;
        let keeps_chunks = trimmed_sequence < previous.last_sequence;
        let trimmed_ends = if !had_chunks || trimmed_sequence == previous.trimmed_sequence {
            None
        } else if previous.has_single_chunk {
            (!keeps_chunks).then_some(previous.last_sequence..=previous.last_sequence)
        } else {
            Some(previous.trimmed_sequence + 1..=trimmed_sequence.min(previous.last_sequence))
        };

        let envelope_count = (last_sequence - trimmed_sequence.max(previous.last_sequence)) as usize;
        let envelopes: Vec<_> = self.recent_envelopes.range(..envelope_count).cloned().collect();
        self.stored = MailboxRecord { trimmed_sequence, last_sequence, ..previous };
        if let Some(last) = envelopes.last() {
            self.stored.last_period = last.period;
            self.stored.has_single_chunk =
                !keeps_chunks && crate::chunk::count_first_chunk(&envelopes) == envelope_count;
        }
        let needs_expiry_entry = !keeps_chunks || previous.last_period <= expired_period;
        (self.stored, ChunkChanges { trimmed_ends, envelopes, last_sequence, needs_expiry_entry })
    }

    /// Frees the envelopes that the completed checkpoint wrote.
    pub(crate) fn complete_checkpoint(&mut self) {
        self.release_through(self.stored.last_sequence);
    }

    /// The highest sequence that is not in memory.
    fn released_sequence(&self) -> u64 {
        self.last_sequence - self.recent_envelopes.len() as u64
    }

    fn release_through(&mut self, sequence: u64) {
        if sequence == self.last_sequence {
            self.recent_envelopes = VecDeque::new();
        } else {
            self.recent_envelopes.drain(..sequence.saturating_sub(self.released_sequence()) as usize);
        }
    }
}
