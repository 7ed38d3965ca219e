//! What a source remembers of its destinations' answers, by which it proves to them that they were rolled back.
//!
//! It is kept by range of hashes, so that each half of a destination that splits gets the proof.

use ruvo_protocol::HashRange;
use ruvo_protocol::wire::HistoryPosition;

use crate::Shard;
use crate::format::{AnsweredRange, BatchHeader, DestinationPosition};

/// The epochs of one range to which a return is detected.
pub(crate) const MAX_FORMER_EPOCH_COUNT: usize = 8;

impl Shard {
    /// Lists what the owner of `hash` must have if it is in the same epoch: first the position of its last answer, and
    /// then, for each epoch that it has left, a position from after that.
    pub fn list_destination_positions(&self, hash: u64) -> impl Iterator<Item = DestinationPosition> {
        self.find_answered_range(hash)
            .into_iter()
            .flat_map(|answered| [answered.get_last_answer()].into_iter().chain(answered.former_epochs.iter().copied()))
    }

    /// Returns the lowest hash from `start_hash` on that begins an answered range, or that is the answered `split_hash`.
    pub fn find_next_destination(&self, start_hash: u64, split_hash: Option<u64>) -> Option<u64> {
        let first_hash = self.destination_positions.range(start_hash..).next().map(|(&first_hash, _)| first_hash);
        split_hash.filter(|&hash| self.find_answered_range(hash).is_some()).into_iter().chain(first_hash).min()
    }

    /// Records `answer` for the parts of `range` in which it is not late. Call it before the outbox's progress advances.
    pub(crate) fn record_destination_position(
        &mut self,
        header: &BatchHeader,
        range: HashRange,
        answer: DestinationPosition,
        former_epochs: &[u64],
    ) {
        // Nearly every answer is for the same range as its destination's previous one.
        if header.backlog_cost.is_none()
            && let Some(stored) = self.destination_positions.get_mut(&range.first)
            && stored.last_hash == Some(range.last)
        {
            if self.outbox.has_pending_through(range, header.last_position) {
                stored.replace_answer(answer, former_epochs, range.last);
            }
            return;
        }
        [Some(range.first), range.last.checked_add(1)]
            .into_iter()
            .flatten()
            .for_each(|it| self.divide_answered_range(it));
        let mut next_hash = Some(range.first);
        while let Some(first) = next_hash.filter(|&hash| hash <= range.last) {
            let stored = self.destination_positions.get(&first);
            let mut later_hashes = self.destination_positions.range(first..=range.last).map(|(&hash, _)| hash);
            let gap_last = later_hashes.find(|&hash| hash > first).map_or(range.last, |hash| hash - 1);
            let last = stored.and_then(|stored| stored.last_hash).unwrap_or(gap_last);
            next_hash = last.checked_add(1);
            // A page of a backlog is completed by a command of its own, which may precede this one.
            let is_late = if header.backlog_cost.is_some() {
                let get_index = |position: Option<_>| position.map(|it: HistoryPosition| it.index);
                stored.is_some_and(|it| it.epoch == answer.epoch && get_index(it.position) > get_index(answer.position))
            } else {
                !self.outbox.has_pending_through(HashRange { first, last }, header.last_position)
            };
            if !is_late {
                self.destination_positions.entry(first).or_default().replace_answer(answer, former_epochs, last);
            }
        }
    }

    fn find_answered_range(&self, hash: u64) -> Option<&AnsweredRange> {
        let (&first_hash, answered) = self.destination_positions.range(..=hash).next_back()?;
        (hash <= answered.last_hash.unwrap_or(first_hash)).then_some(answered)
    }

    /// Makes `hash` the first of its answered range, if it has one.
    fn divide_answered_range(&mut self, hash: u64) {
        if let Some((_, lower)) = self.destination_positions.range_mut(..hash).next_back()
            && lower.last_hash >= Some(hash)
        {
            let upper = lower.clone();
            lower.last_hash = Some(hash - 1);
            self.destination_positions.insert(hash, upper);
        }
    }
}

impl AnsweredRange {
    fn get_last_answer(&self) -> DestinationPosition {
        DestinationPosition { epoch: self.epoch, position: self.position, answered_at_s: self.answered_at_s }
    }

    fn replace_answer(&mut self, answer: DestinationPosition, former_epochs: &[u64], last_hash: u64) {
        let DestinationPosition { epoch, position, answered_at_s } = answer;
        // This source may have had no answer in the epochs that the destination has left.
        for &former_epoch in former_epochs.iter().filter(|&&it| it != self.epoch) {
            if self.former_epochs.iter().all(|it| it.epoch != former_epoch) {
                self.former_epochs.push(DestinationPosition { epoch: former_epoch, position, answered_at_s: 0 });
            }
        }
        if self.position.is_some() && self.epoch != epoch {
            self.former_epochs.push(DestinationPosition { position, ..self.get_last_answer() });
        }
        self.former_epochs.drain(..self.former_epochs.len().saturating_sub(MAX_FORMER_EPOCH_COUNT));
        (self.epoch, self.position, self.last_hash) = (epoch, position, Some(last_hash));
        self.answered_at_s = answered_at_s;
    }
}
