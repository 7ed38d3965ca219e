//! The branches of a shard's history, which reveal a rollback that replication cannot see.
//!
//! A majority that returns with old disks looks as it does after a power loss, and reuses terms, sequences and outbox
//! positions. But its next leader draws a new branch ID, so whoever saw a lost entry can prove it, and nobody else is
//! affected. `journal/rollback-detection.md` has the alternatives.

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::wire::HistoryPosition;

use crate::destination_positions::MAX_FORMER_EPOCH_COUNT;
use crate::format::command::Kind;
use crate::format::{Branch, CheckPosition, DestinationPosition, HistoryRecord, LogEntry};
use crate::shard::{Shard, ShardEvent};

/// Older branches are forgotten, once the outbox has nothing of them.
pub const MAX_BRANCH_COUNT: usize = 1_024;
/// Set in the epoch of a shard that may have lost data.
const RECOVERED_EPOCH_BIT: u64 = 1 << 63;

/// Whether the shard's history includes a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PositionStatus {
    /// It does.
    Included,
    /// It does not, so the shard was rolled back.
    Lost,
    /// The position precedes the oldest branch that the shard remembers.
    Unknown,
}

impl HistoryRecord {
    /// Counts the entry that is applied next. Replicas of feature version 1 keep no count.
    pub(crate) fn count_entry(&mut self) {
        self.index += u64::from(!self.branches.is_empty());
    }

    /// Returns the ID of the branch that assigned the outbox's `position`, or 0, and that branch's last position.
    pub(crate) fn find_outbox_branch(&self, position: u64) -> (u64, u64) {
        let (earlier, later) =
            self.branches.split_at(self.branches.partition_point(|it| it.previous_position < position));
        (earlier.last().map_or(0, |branch| branch.id), later.first().map_or(u64::MAX, |next| next.previous_position))
    }
}

impl Shard {
    /// The position of the last applied entry; `None` before the first branch.
    pub fn history_position(&self) -> Option<HistoryPosition> {
        self.history.branches.last().map(|branch| HistoryPosition { branch_id: branch.id, index: self.history.index })
    }

    /// Returns what [`Self::history_position`] would be after the next `entries`, without applying them.
    pub fn predict_history_position(&self, entries: Vec<Bytes>) -> Option<HistoryPosition> {
        let (mut branch_id, mut index) = (self.history.branches.last().map(|branch| branch.id), self.history.index);
        for data in entries {
            index += u64::from(branch_id.is_some());
            for command in LogEntry::decode(data).unwrap_or_default().commands {
                if let Some(Kind::StartBranch(id)) = command.kind {
                    branch_id = Some(id);
                }
            }
        }
        Some(HistoryPosition { branch_id: branch_id?, index })
    }

    /// Lists the IDs of the remembered branches, newest first.
    pub fn list_branch_ids(&self) -> impl Iterator<Item = u64> {
        self.history.branches.iter().rev().map(|branch| branch.id)
    }

    /// Returns whether an entry with `branch_ids` continues this history. Raft compares only terms and indexes, which
    /// a majority on machine snapshots can repeat.
    pub(crate) fn check_branches(&mut self, branch_ids: &[u64]) -> bool {
        if !self.has_diverged && self.list_branch_ids().zip(branch_ids).any(|(own_id, &id)| own_id != id) {
            self.has_diverged = true;
            self.events.push(ShardEvent::Diverged);
        }
        !self.has_diverged
    }

    /// Looks up a position that this shard or its parent reported. Call it after a read-index check.
    pub fn check_position(&self, position: HistoryPosition) -> PositionStatus {
        let branches = &self.history.branches;
        match branches[..branches.partition_point(|branch| branch.first_index <= position.index)].last() {
            Some(branch) if branch.id == position.branch_id && position.index <= self.history.index => {
                PositionStatus::Included
            }
            None if !branches.is_empty() => PositionStatus::Unknown,
            _ => PositionStatus::Lost,
        }
    }

    /// Whether this shard answered a batch at `answer` in its present epoch, and has lost that entry.
    pub fn has_lost_answer(&self, answer: DestinationPosition) -> bool {
        answer.epoch == self.epoch && answer.position.is_some_and(|it| self.check_position(it) == PositionStatus::Lost)
    }

    /// Whether `answer` is from an epoch that this state does not descend from, and that ran after `recovered_at_s` and
    /// after the last proof. The shard has then returned to a history that it had already lost.
    pub fn has_missed_epoch(&self, answer: DestinationPosition, recovered_at_s: u64) -> bool {
        answer.answered_at_s > recovered_at_s.max(self.history.covered_until_s)
            && answer.epoch != self.epoch
            && !self.history.former_epochs.contains(&answer.epoch)
    }

    pub(crate) fn apply_position_check(&mut self, check: CheckPosition) {
        if self.range.contains(check.shard_hash) && check.answer.is_some_and(|answer| self.has_lost_answer(answer)) {
            self.history.covered_until_s = self.history.covered_until_s.max(check.covered_until_s);
            self.start_epoch_after_rollback();
        }
    }

    pub(crate) fn start_epoch_if_lost(&mut self, answer: DestinationPosition) {
        if self.has_lost_answer(answer) {
            self.start_epoch_after_rollback();
        }
    }

    pub(crate) fn start_branch(&mut self, id: u64) {
        let HistoryRecord { index, branches, .. } = &mut self.history;
        branches.push(Branch { id, first_index: *index, previous_position: self.outbox.last_position() });
        let oldest_position = self.outbox.oldest_position().unwrap_or(u64::MAX);
        let complete_count = branches[1..].partition_point(|next| next.previous_position < oldest_position);
        branches.drain(..complete_count.min(branches.len().saturating_sub(MAX_BRANCH_COUNT)));
    }

    /// Starts an epoch, because another shard has proved that this one lost committed entries. All devices then resync,
    /// also those that saw none of the lost entries. Unlike a device, a shard is trusted.
    pub(crate) fn start_epoch_after_rollback(&mut self) {
        let Some(HistoryPosition { branch_id, index }) = self.history_position() else { return };
        self.replaced_epoch.get_or_insert(self.epoch);
        self.replace_epoch(branch_id.wrapping_add(index) | RECOVERED_EPOCH_BIT);
        self.events.push(ShardEvent::RollbackProved);
    }

    /// Starts `epoch`, and remembers the previous one for the sources. A first epoch needs no record: it precedes all others.
    pub(crate) fn replace_epoch(&mut self, epoch: u64) {
        let previous_epoch = std::mem::replace(&mut self.epoch, epoch);
        if previous_epoch & RECOVERED_EPOCH_BIT != 0 && previous_epoch != epoch && !self.history.branches.is_empty() {
            let former_epochs = &mut self.history.former_epochs;
            former_epochs.push(previous_epoch);
            former_epochs.drain(..former_epochs.len().saturating_sub(MAX_FORMER_EPOCH_COUNT));
        }
    }
}
