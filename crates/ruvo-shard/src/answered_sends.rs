//! Sends that every destination has committed, before the source's log has recorded that.
//!
//! A `ForwardAck` proves that its batch is durable at the destination, whether or not the source ever logs it. A leader
//! that loses it only forwards the batch again, and the destination's watermark drops the copy. So the sender need not
//! wait for that entry. It does wait if the send has results, which must survive a failover until it confirms them.

use ruvo_protocol::DeviceAddress;

use crate::format::{ForwardAck, SendState};
use crate::forwards::parse_sender;
use crate::shard::Shard;

/// A send whose parts in the outbox's queues are all committed at their destinations. It may have others in backlogs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct AnsweredSend {
    pub device: DeviceAddress,
    pub incarnation: u64,
    pub send_sequence: u64,
}

impl AnsweredSend {
    /// Whether the send has no result and no part in a backlog, according to its incarnation's `sends`.
    pub fn is_complete(&self, sends: &SendState) -> bool {
        let first_index = sends.pending_sequences.partition_point(|&sequence| sequence < self.send_sequence);
        let parts = sends.pending_sequences[first_index..].iter().take_while(|&&it| it == self.send_sequence);
        parts.count() == 1 && sends.results.iter().all(|result| result.send_sequence != self.send_sequence)
    }
}

impl Shard {
    /// Notes `ack` outside the log, and returns the sends for which it was the last answer. Returns `None` if `ack` has an
    /// effect that only the log can give it. The replicated state does not change, so `ack` must still be logged.
    pub fn preview_answer(&mut self, ack: &ForwardAck) -> Option<Vec<AnsweredSend>> {
        // Without a branch, the watermarks hold only within an epoch, so a new one would repeat an acknowledged send.
        let (header, range) = self.validate_answer(ack).filter(|(header, _)| header.branch_id != 0)?;
        if ack.reused_position.is_some() || header.backlog_cost.is_some() || !ack.results.is_empty() {
            return None;
        }
        let mut sends = Vec::new();
        let positions = header.previous_position.saturating_add(1)..=header.last_position;
        self.outbox.mark_answered(range, positions, |operation| {
            let (incarnation, send_sequence) = (operation.incarnation, operation.send_sequence);
            sends.push(AnsweredSend { device: parse_sender(operation), incarnation, send_sequence });
        });
        Some(sends)
    }
}
