//! Keeps a leader and its followers from timing out while their messages wait behind a large one that is arriving.
//!
//! That excuses only a replica that was active when its node sent the last complete message. So a node that sends large
//! messages without end does not conceal that it has stopped leading or following one shard.

use ruvo_protocol::NodeId;

use super::{LEASE_TICKS, Replica};
use crate::context::Context;
use crate::message::Body;

impl Replica {
    /// Handles the arrival of another part of a large message from `node`.
    pub fn handle_peer_progress(&mut self, node: NodeId, context: &mut Context) {
        self.snapshot_receiver.postpone_retry(node);
        let lease_ms = context.options.tick_interval.as_millis() as u64 * LEASE_TICKS as u64;
        let sent_at_ms = context.peers.get_send_time_ms(node);
        let was_active = |active_at_ms: u64| active_at_ms.abs_diff(sent_at_ms) <= lease_ms;
        if self.find_follower(node).is_some_and(|follower| was_active(follower.response_sent_at_ms)) {
            self.excuse_follower(node);
        } else if self.leader() == Some(node) && was_active(self.leader_sent_at_ms) {
            self.raft.reset_election_ticks();
            self.send_now(node, Body::HeartbeatDelayed(()), context);
        }
    }

    /// Unlike a heartbeat's response, this makes raft-rs repeat no append.
    pub(super) fn handle_delayed_heartbeat(&mut self, from: NodeId, context: &mut Context) {
        context.peers.record_congestion();
        if let Some(follower) = self.find_follower(from) {
            follower.response_sent_at_ms = context.peers.get_send_time_ms(from);
            self.excuse_follower(from);
        }
    }

    fn excuse_follower(&mut self, node: NodeId) {
        self.find_follower(node).into_iter().for_each(|follower| follower.silent_ticks = 0);
        self.raft.mark_active(node);
    }
}
