//! Whether a shard continues without its replica on an unfit node.

use ruvo_protocol::{NodeId, WithdrawalReason};

use super::Replica;
use crate::context::Context;
use crate::peers::HEARTBEAT_TICKS;

/// How long the leader on an unfit node tries to transfer its leadership.
const MAX_TRANSFER_WAIT_TICKS: u32 = 5;

impl Replica {
    /// Whether `node` is unfit, and the voters on fit nodes form a quorum. Only a leader judges silence, since a
    /// follower may itself be cut off.
    pub fn is_withdrawn(&self, node: NodeId, context: &Context) -> bool {
        let is_fit = |node: NodeId| !context.reports_unfitness(node) && !self.unresponsive_nodes.contains(&node.0);
        !is_fit(node) && !self.lacks_fit_quorum && self.membership.active.can_commit(is_fit)
    }

    /// Whether the devices of `node` must leave it. A silent node serves nobody, however unfit the others are.
    pub fn must_lose_devices(&self, node: NodeId, context: &Context) -> bool {
        let is_responsive = |node: NodeId| !self.unresponsive_nodes.contains(&node.0);
        self.is_withdrawn(node, context) || (!is_responsive(node) && self.membership.active.is_quorum(is_responsive))
    }

    pub fn has_overloaded_replica(&self, context: &Context) -> bool {
        let active = &self.membership.active;
        context.peers.has_recent_own_overload()
            || active.list_voters().any(|node| !active.is_log_only(node) && context.peers.has_recent_overload(node))
    }

    /// Whether the leader's heartbeats arrive, and say that this node's answers do not.
    pub fn is_unresponsive_to_leader(&self) -> bool {
        self.unresponsive_term == Some(self.raft.term()) && self.leader().is_some()
    }

    /// Updates the verdicts in this leader's heartbeats. If they have changed, this tick's heartbeats do not wait.
    pub(super) fn update_withdrawals(&mut self, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else { return };
        let has_fit_quorum = self.membership.active.can_commit(|node| {
            context.is_fit(node) && leadership.followers.get(&node).is_none_or(|follower| follower.can_take_over())
        });
        leadership.unfit_quorum_ticks =
            if has_fit_quorum { 0 } else { leadership.unfit_quorum_ticks.saturating_add(1) };
        // The followers of a new leader take that long to answer its first heartbeat.
        let lacks_fit_quorum =
            !has_fit_quorum && (self.lacks_fit_quorum || leadership.unfit_quorum_ticks > HEARTBEAT_TICKS);
        let is_unresponsive =
            |node: &&NodeId| context.get_withdrawal_reason(**node) == Some(WithdrawalReason::Unresponsive);
        let unresponsive_nodes = Vec::from_iter(leadership.followers.keys().filter(is_unresponsive).map(|node| node.0));
        if lacks_fit_quorum != self.lacks_fit_quorum || unresponsive_nodes != self.unresponsive_nodes {
            (self.lacks_fit_quorum, self.unresponsive_nodes) = (lacks_fit_quorum, unresponsive_nodes);
            leadership.followers.keys().for_each(|&node| context.peers.mark_due(node));
        }
    }

    /// Whether this leader must step down, because its node has become unfit and no transfer has succeeded. A transfer needs
    /// timely answers, which a full link never delivers. A leader that was elected on an unfit node was the only choice.
    pub(super) fn tick_resignation(&mut self, context: &Context) -> bool {
        let (node_id, Some(leadership)) = (self.node_id(), &mut self.leadership) else { return false };
        if context.get_withdrawal_reason(node_id) != Some(WithdrawalReason::SlowNetwork) {
            leadership.unfit_ticks = Some(0);
            return false;
        }
        leadership.unfit_ticks = leadership.unfit_ticks.map(|ticks| ticks.saturating_add(1));
        let can_succeed = |node| leadership.followers.get(&node).is_some_and(|it| it.can_lead) && context.is_fit(node);
        leadership.unfit_ticks > Some(MAX_TRANSFER_WAIT_TICKS) && self.membership.active.can_commit(can_succeed)
    }

    /// Whether another node leads, and is withdrawn because its messages are late.
    pub(super) fn has_stalling_leader(&self, context: &Context) -> bool {
        self.leader().filter(|_| !self.is_leader()).is_some_and(|leader| {
            let reason = context.get_withdrawal_reason(leader);
            matches!(reason, Some(WithdrawalReason::SlowCpu | WithdrawalReason::SlowNetwork))
                && self.is_withdrawn(leader, context)
        })
    }

    /// Elects another leader if `node` leads, since each step of a transfer can take that node seconds.
    pub fn handle_stalling_peer(&mut self, node: NodeId, context: &mut Context) {
        if self.leader() == Some(node) && self.has_stalling_leader(context) {
            self.handle_unreachable_leader(node, context);
        }
    }
}
