//! The figures for a progress bar.

use std::collections::BTreeMap;
use std::ops::Range;

use ruvo_protocol::DeviceAddress;

use super::Device;
use crate::Result;
use crate::wire::AnswerProgress;
use crate::wire::device_message::Kind;

/// How far the connection's work has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct SyncProgress {
    /// The envelopes that the mailbox held for the device at its last login.
    pub backlog_count: u64,
    /// How many of them are stored, or have expired.
    pub downloaded_count: u64,
    /// About how many operations the account's last answer to a gap has, as after a link. It is 0 until one arrives.
    pub history_count: u64,
    /// How many of them have arrived.
    pub copied_count: u64,
    /// The operations that were applied since the client was opened.
    pub applied_count: u64,
    /// The own operations from the first that is not acknowledged on.
    pub pending_count: u64,
}

/// The mailbox sequences between the cursor and the mailbox's end, as of the last login.
pub type Backlog = Range<u64>;

/// The sync answers between this device and the account's others. An answer that outlasts its sender's process
/// reports no further progress.
#[derive(Default)]
pub struct AnswerCounts {
    outgoing: BTreeMap<DeviceAddress, AnswerProgress>,
    incoming: BTreeMap<DeviceAddress, AnswerProgress>,
}

impl AnswerCounts {
    /// Adds `operation_count` to the total of the answer to `peer`.
    pub fn plan_operations(&mut self, peer: DeviceAddress, operation_count: u64) {
        let progress = self.outgoing.entry(peer).or_default();
        progress.total_count = progress.total_count.saturating_add(operation_count);
    }

    pub fn end_answer(&mut self, peer: DeviceAddress) {
        self.outgoing.remove(&peer);
    }

    /// Returns the progress of the answer to `peer`, including a batch of `operation_count` operations.
    pub fn count_sent_batch(&mut self, peer: DeviceAddress, operation_count: usize) -> Option<AnswerProgress> {
        let progress = self.outgoing.get_mut(&peer)?;
        progress.sent_count += operation_count as u64;
        Some(*progress)
    }

    /// Follows the answer of `peer`, which has sent `message`.
    pub fn observe_message(&mut self, peer: DeviceAddress, message: Option<&Kind>) {
        match message {
            Some(Kind::Operations(batch)) if let Some(progress) = batch.answer_progress => {
                self.incoming.retain(|_, answer| answer.sent_count < answer.total_count);
                self.incoming.insert(peer, progress);
            }
            Some(Kind::SyncComplete(_)) if let Some(answer) = self.incoming.get_mut(&peer) => {
                answer.total_count = answer.total_count.min(answer.sent_count)
            }
            _ => {}
        }
    }
}

impl Device {
    pub fn measure_progress(&self) -> Result<SyncProgress> {
        let backlog = &self.backlog;
        let backlog_count = backlog.end.saturating_sub(backlog.start);
        let answers = self.context.answer_counts.incoming.values();
        let answer = answers.max_by_key(|answer| answer.sent_count).copied().unwrap_or_default();
        Ok(SyncProgress {
            history_count: answer.total_count,
            copied_count: answer.sent_count.min(answer.total_count),
            backlog_count,
            downloaded_count: self.context.progress.stored_sequence().saturating_sub(backlog.start).min(backlog_count),
            applied_count: self.context.counters.applied_count,
            pending_count: self
                .context
                .store
                .outbox()
                .find_bounds()?
                .map_or(0, |(first, last)| last.abs_diff(first) + 1)
                + self.count_unsent_uploads()?,
        })
    }
}
