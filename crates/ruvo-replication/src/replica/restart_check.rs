//! An intact replica that restarts compares the voters' logs before it helps to elect a leader.
//!
//! Its disk may have been reverted together with its sync counter, and would then elect a log without its forgotten
//! acknowledgements. Unlike a survey, the check ends after a timeout, so a crash with one dead voter stops no shard.

use std::collections::BTreeMap;

use ruvo_protocol::NodeId;

use super::{LEASE_TICKS, Replica};
use crate::LogPosition;
use crate::context::Context;
use crate::message::Body;
use rand::RngExt;

pub(super) struct RestartCheck {
    nonce: u64,
    /// The end of each log that was reported.
    positions: BTreeMap<NodeId, LogPosition>,
    elapsed_ticks: usize,
}

impl RestartCheck {
    pub fn new(context: &mut Context) -> Self {
        Self { nonce: context.random.random(), positions: BTreeMap::new(), elapsed_ticks: 0 }
    }
}

impl Replica {
    /// Call it after the node has opened the replica from its disk.
    pub fn start_restart_check(&mut self, context: &mut Context) {
        self.opened_term = self.log().last_position().term;
        if self.recovery.is_intact() && self.is_voter() {
            self.restart_check = Some(RestartCheck::new(context));
        }
        // An only voter has nobody to ask.
        self.campaign_if_first_candidate(None, context);
    }

    pub(super) fn tick_restart_check(&mut self, context: &mut Context) {
        let has_leader = self.leader().is_some();
        self.restart_check.take_if(|check| {
            check.elapsed_ticks += 1;
            has_leader || check.elapsed_ticks > LEASE_TICKS
        });
        self.request_log_positions(context);
    }

    pub(super) fn request_log_positions(&self, context: &mut Context) {
        let Some(check) = &self.restart_check else { return };
        for node in self.list_other_voters().filter(|node| !check.positions.contains_key(node)) {
            self.send_now(node, Body::RecoveryRequest(check.nonce), context);
        }
    }

    /// Handles the answer of `node`, and campaigns if it is the last one and this is the most preferred of the best logs.
    pub(super) fn record_log_position(
        &mut self,
        node: NodeId,
        nonce: u64,
        position: LogPosition,
        context: &mut Context,
    ) {
        let Some(check) = self.restart_check.as_mut().filter(|check| check.nonce == nonce) else { return };
        check.positions.insert(node, position);
        let (positions, own_position) = (check.positions.clone(), self.log().last_position());
        let is_outranked = positions.iter().any(|(&node, &it)| it >= own_position && self.is_preferred_to_self(node));
        if self.leader().is_none() && !is_outranked {
            self.campaign(raft::CAMPAIGN_PRE_ELECTION, context);
        }
    }

    /// Whether this replica may help to elect the log that ends at `position`.
    pub(super) fn passes_restart_check(&self, position: LogPosition) -> bool {
        self.restart_check.as_ref().is_none_or(|RestartCheck { positions, .. }| {
            self.list_other_voters().all(|node| positions.get(&node).is_some_and(|&reported| reported <= position))
        })
    }

    pub(super) fn list_other_voters(&self) -> impl Iterator<Item = NodeId> {
        self.membership.active.list_voters().filter(|&node| node != self.node_id())
    }
}
