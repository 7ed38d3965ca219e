//! When a replica campaigns, and whom it may vote for.
//!
//! The timer replaces that of raft-rs, which is unseeded and equally long whether or not the leader is known to be gone.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use rand::RngExt;
use ruvo_protocol::NodeId;

use super::Replica;
use super::raft_core::{Transition, build_raft_message};
use crate::context::Context;
use crate::message::{Body, VoteRequest, VoteResponse};
use crate::position::extract_generation;

/// For this long after it hears from its leader, a follower ignores candidates. A leader that has not heard from a
/// quorum for this long steps down.
pub const LEASE_TICKS: usize = 10;
/// The random part of the wait before a campaign is below this.
const JITTER_TICKS: usize = 2;
/// Of three voters in one region, both followers campaign within this time after their leader's last message.
pub const MAX_CAMPAIGN_DELAY_TICKS: usize = LEASE_TICKS + 1 + JITTER_TICKS;
/// The wait between campaigns without a leader, before backoff.
const RETRY_TICKS: usize = 2;
/// The wait doubles with each term that has no leader, up to this many times, so that slow disks still elect one.
const MAX_BACKOFF_EXPONENT: u32 = 4;

#[derive(Default)]
pub(super) struct ElectionTimer {
    /// The leader is gone, or a campaign has started. Otherwise one may exist that this replica has not heard yet.
    is_leader_missing: bool,
    /// The terms since the last one with a known leader.
    leaderless_term_count: u32,
    /// The last generation in which this learner or log-only voter may campaign, until the shard has a leader.
    nominated_generation: Option<u64>,
}

impl ElectionTimer {
    pub fn record_change(&mut self, is_new_term: bool, has_leader: bool) {
        self.is_leader_missing = !has_leader;
        self.nominated_generation.take_if(|_| has_leader);
        self.leaderless_term_count = if has_leader { 0 } else { self.leaderless_term_count + u32::from(is_new_term) };
    }
}

impl Replica {
    pub(super) fn tick_election_timer(&mut self, context: &mut Context) {
        // The election that is under way waits for this disk.
        if self.leader().is_none() && !self.is_durable(context) {
            return;
        }
        self.raft.increment_election_ticks();
        // Candidates start in order of preference, and each after the vote request of the previous one has arrived.
        let delay_ticks = self.count_delay_ticks(context) as usize;
        let stagger_ticks =
            self.find_rank(self.leader(), context) * (1 + delay_ticks) + context.random.random_range(0..JITTER_TICKS);
        let timeout_ticks = if self.election_timer.is_leader_missing {
            let exponent = self.election_timer.leaderless_term_count.saturating_sub(1).min(MAX_BACKOFF_EXPONENT);
            ((RETRY_TICKS + stagger_ticks) << exponent) + delay_ticks
        } else {
            LEASE_TICKS + 1 + stagger_ticks
        };
        if self.raft.election_ticks() >= timeout_ticks {
            self.forget_silent_leader(context);
            self.campaign(raft::CAMPAIGN_PRE_ELECTION, context);
            if !self.can_campaign() && self.raft.election_ticks() >= LEASE_TICKS {
                // A vote request would tell it whether it has been removed.
                self.raft.reset_election_ticks();
                self.list_other_members().for_each(|node| self.send_now(node, Body::ConfigurationRequest(()), context));
            }
        }
    }

    pub fn estimate_max_round_trip(&self, context: &Context) -> Duration {
        self.list_other_voters().filter_map(|node| context.peers.estimate_round_trip(node)).max().unwrap_or_default()
    }

    /// Returns the ticks that the distance to the voters adds to a timeout.
    pub(super) fn count_delay_ticks(&self, context: &Context) -> u32 {
        context.count_delay_ticks(self.estimate_max_round_trip(context))
    }

    pub(super) fn handle_unreachable_leader(&mut self, leader: NodeId, context: &mut Context) {
        self.forget_silent_leader(context);
        self.raft.reset_election_ticks();
        self.campaign_if_first_candidate(Some(leader), context);
    }

    /// Campaigns without a timeout if this is the most preferred replica other than `excluded_node`.
    pub fn campaign_if_first_candidate(&mut self, excluded_node: Option<NodeId>, context: &mut Context) {
        if self.find_rank(excluded_node, context) == 0 {
            self.campaign(raft::CAMPAIGN_PRE_ELECTION, context);
        }
    }

    /// Handles a voter whose recovery needs the log of this learner or log-only voter.
    pub(super) fn handle_nomination(&mut self, term: u64, context: &mut Context) {
        if extract_generation(term) >= extract_generation(self.raft.term())
            && self.leader().is_none()
            && self.election_timer.nominated_generation.replace(extract_generation(term))
                != Some(extract_generation(term))
        {
            self.campaign(raft::CAMPAIGN_PRE_ELECTION, context);
        }
    }

    pub(super) fn handle_timeout_now(&mut self, context: &mut Context) {
        self.campaign(raft::CAMPAIGN_TRANSFER, context);
    }

    pub(super) fn campaign(&mut self, campaign_type: &'static [u8], context: &mut Context) {
        if !self.can_campaign()
            || !self.passes_restart_check(self.log().last_position())
            || self.is_leader()
            || self.snapshot_receiver.is_installing()
            || context.is_shutting_down
        {
            return;
        }
        self.election_timer.is_leader_missing = true;
        self.raft.reset_election_ticks();
        if self.is_only_voter() {
            // raft-rs would win at once, and send entries to learners in a term that a crash can forget.
            self.run_transition(Transition::BecomeCandidate, context);
        } else {
            self.run_transition(Transition::Campaign(campaign_type), context);
        }
    }

    /// Makes the only voter the leader, once its term is durable.
    pub(super) fn finish_uncontested_election(&mut self, context: &mut Context) {
        if self.raft.role() == StateRole::Candidate && self.is_only_voter() && self.is_durable(context) {
            self.run_transition(Transition::BecomeLeader, context);
        }
    }

    pub(super) fn handle_vote_request(&mut self, from: NodeId, term: u64, request: VoteRequest, context: &mut Context) {
        let VoteRequest { last_position, is_pre_vote, is_transfer } = request;
        if !self.recovery.permits_vote(last_position)
            || !self.passes_restart_check(last_position)
            || self.snapshot_receiver.is_installing()
        {
            return;
        }
        // raft-rs compares the real ends of the logs.
        let is_sufficient = last_position >= self.rank_log(self.log().last_index());
        let last_position = if is_sufficient { last_position.max(self.log().last_position()) } else { last_position };
        if is_pre_vote && self.leader().is_some() && !self.is_leader() && self.raft.election_ticks() >= LEASE_TICKS {
            // Both have lost the leader. This replica campaigns at once if its log is better, and otherwise waits its turn.
            self.forget_silent_leader(context);
            self.raft.reset_election_ticks();
        }
        if !is_pre_vote && term > self.raft.term() && self.has_stalling_leader(context) {
            // The leader's late messages have renewed the lease since the pre-vote.
            self.forget_silent_leader(context);
        }
        if is_pre_vote && term > self.raft.term() && self.leader().is_none() {
            if last_position < self.log().last_position() {
                // That candidate cannot get this vote, and this replica can get the candidate's.
                if self.raft.role() == StateRole::Follower {
                    self.handle_outdated_candidate(from, term, last_position, context);
                }
            } else if self.raft.role() == StateRole::PreCandidate && self.is_preferred_to_self(from) {
                self.step_down(self.raft.term(), context);
            }
        }
        let message_type = if is_pre_vote { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote };
        let message = Message {
            index: last_position.index,
            log_term: last_position.term,
            context: if is_transfer { raft::CAMPAIGN_TRANSFER.into() } else { Default::default() },
            ..build_raft_message(message_type, from, term)
        };
        self.step_raft(message, context);
    }

    pub(super) fn handle_vote_response(
        &mut self,
        from: NodeId,
        term: u64,
        response: VoteResponse,
        context: &mut Context,
    ) {
        let VoteResponse { is_granted, is_pre_vote } = response;
        // A vote that arrives before this replica's own is durable answers a request from before a restart.
        let expected_term = self.raft.term() + u64::from(is_pre_vote);
        if is_granted && (term != expected_term || !(is_pre_vote || self.is_durable(context))) {
            return;
        }
        let message_type =
            if is_pre_vote { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse };
        self.step_raft(Message { reject: !is_granted, ..build_raft_message(message_type, from, term) }, context);
    }

    /// Starts this replica's campaign again if it counts a vote of `node`, whose later incarnation may have forgotten that.
    pub fn discard_vote(&mut self, node: NodeId, context: &mut Context) {
        if node != self.node_id() && self.raft.has_vote_of(node) {
            self.step_down(self.raft.term(), context);
            self.campaign(raft::CAMPAIGN_PRE_ELECTION, context);
        }
    }

    pub(super) fn is_preferred_to_self(&self, node: NodeId) -> bool {
        self.list_preferred_voters().any(|voter| voter == node)
    }

    fn forget_silent_leader(&mut self, context: &mut Context) {
        self.leader().into_iter().for_each(|leader| context.peers.record_silent_leader(leader));
        self.run_transition(Transition::ForgetLeader, context);
    }

    /// A replica that skipped its shard's split is intact and empty.
    fn can_campaign(&self) -> bool {
        let is_nominated = self.election_timer.nominated_generation >= Some(extract_generation(self.raft.term()));
        let is_eligible = self.is_full_voter() || (is_nominated && self.find_removal().is_none());
        self.recovery.is_intact() && is_eligible && !self.is_empty()
    }

    pub(super) fn is_only_voter(&self) -> bool {
        self.membership.active.is_quorum(|node| node == self.node_id())
    }

    fn list_preferred_voters(&self) -> impl Iterator<Item = NodeId> {
        self.membership.active.list_voters().take_while(|&node| node != self.node_id())
    }

    /// The number of replicas, other than `excluded_node`, that are preferred to this one. Fit nodes precede unfit ones.
    fn find_rank(&self, excluded_node: Option<NodeId>, context: &Context) -> usize {
        let voters = self.membership.active.list_voters().filter(|&node| !context.reports_unfitness(node));
        voters.take_while(|&node| node != self.node_id()).filter(|&node| Some(node) != excluded_node).count()
    }
}
