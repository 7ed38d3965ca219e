//! The return of a replica that may have forgotten votes and acknowledgements (P7).
//!
//! 1. It takes no part in Raft, and asks every other replica for its term and the end of its log.
//! 2. It moves to a term above all of theirs, the fence. Whatever it promised before the restart belongs to an earlier
//!    term, so Raft itself discards those promises, including the leader's match index and messages in flight.
//! 3. The best log is its target. It follows a leader, but does not campaign and votes for no log below the target.
//! 4. Once its durable log reaches the target, it is intact.
//!
//! If a whole quorum may have forgotten an entry, the fence starts a new generation, whose leader starts a new epoch.
//! `docs/replication.md` has the decision table and the safety argument.

use std::collections::BTreeMap;

use rand::RngExt;
use ruvo_protocol::NodeId;

use super::Replica;
use crate::context::Context;
use crate::message::{Body, RecoveryResponse};
use crate::position::start_generation;
use crate::{ForceRecoveryError, LogPosition, RecoveryPlan, ReplicaCondition};

/// After this long without a leader, the replica asks again: the disk that held its target may be gone.
const SURVEY_INTERVAL_TICKS: u32 = 20;

pub(super) struct Recovery {
    pub condition: ReplicaCondition,
    /// Bounds what the replica may have acknowledged and forgotten. `None` if it is intact or does not know yet.
    target: Option<LogPosition>,
    survey: Option<Survey>,
    /// The term that the last recovery adopted.
    fence_term: u64,
    leaderless_ticks: u32,
}

/// One round of questions to the other replicas.
struct Survey {
    nonce: u64,
    reports: BTreeMap<NodeId, Report>,
}

/// The state of one replica, at some time after the survey started.
#[derive(Clone, Copy)]
struct Report {
    term: u64,
    condition: ReplicaCondition,
    last_position: LogPosition,
    target: Option<LogPosition>,
}

impl Recovery {
    pub fn new(condition: ReplicaCondition) -> Self {
        Self { condition, target: None, survey: None, fence_term: 0, leaderless_ticks: 0 }
    }

    pub fn is_intact(&self) -> bool {
        self.condition == ReplicaCondition::Intact
    }

    /// Whether the replica must ignore everything but surveys.
    pub fn is_isolated(&self) -> bool {
        !self.is_intact() && self.target.is_none()
    }

    pub fn permits_vote(&self, candidate_position: LogPosition) -> bool {
        self.target.is_none_or(|target| candidate_position >= target)
    }
}

impl Report {
    /// Whether the log that ends at `best_position` has every committed entry that this replica acknowledged.
    fn is_covered_by(&self, best_position: LogPosition) -> bool {
        self.condition == ReplicaCondition::Intact || self.target.is_some_and(|target| target <= best_position)
    }
}

impl Replica {
    pub fn force_recovery(&mut self, dry_run: bool, context: &mut Context) -> Result<RecoveryPlan, ForceRecoveryError> {
        let shard = self.shard;
        let reports = self.collect_reports().ok_or(ForceRecoveryError::NotWaiting { shard })?;
        let quorum = raft::majority(self.members.len());
        if reports.len() < quorum {
            return Err(ForceRecoveryError::NoQuorum { shard, running_count: reports.len(), quorum });
        }
        let (source, last_position) = find_best_log(&reports);
        let abandoned_nodes = self.list_other_members().filter(|node| !reports.contains_key(node)).collect();
        if !dry_run {
            tracing::warn!(%shard, ?abandoned_nodes, "forcing a recovery");
            self.adopt_fence(&reports, true, context);
        }
        Ok(RecoveryPlan { shard, source, last_position, abandoned_nodes })
    }

    pub(super) fn start_recovery_if_needed(&mut self, context: &mut Context) {
        if !self.recovery.is_intact() {
            self.recovery.leaderless_ticks = 0;
            self.recovery.survey = Some(Survey { nonce: context.random.random(), reports: BTreeMap::new() });
            self.send_recovery_requests(context);
            self.evaluate_survey(context);
        }
    }

    pub(super) fn tick_recovery(&mut self, context: &mut Context) {
        if self.leader().is_some() {
            (self.recovery.leaderless_ticks, self.recovery.survey) = (0, None);
            return;
        }
        self.recovery.leaderless_ticks = self.recovery.leaderless_ticks.saturating_add(1);
        if self.recovery.leaderless_ticks >= SURVEY_INTERVAL_TICKS && self.recovery.survey.is_none() {
            self.start_recovery_if_needed(context);
        } else {
            self.send_recovery_requests(context);
        }
    }

    /// Asks every other replica, including those that have answered: a later report is as safe and more accurate.
    pub(super) fn send_recovery_requests(&self, context: &mut Context) {
        if let Some(survey) = &self.recovery.survey {
            self.list_other_members()
                .for_each(|node| self.send_now(node, Body::RecoveryRequest(survey.nonce), context));
        }
    }

    pub(super) fn handle_recovery_request(&mut self, from: NodeId, nonce: u64, context: &mut Context) {
        let Report { condition, last_position, target, .. } = self.build_report();
        let response = RecoveryResponse { nonce, condition: condition.into(), last_position, target };
        self.send_when_durable(from, Body::RecoveryResponse(response), context);
    }

    pub(super) fn handle_recovery_response(
        &mut self,
        from: NodeId,
        term: u64,
        response: RecoveryResponse,
        context: &mut Context,
    ) {
        let RecoveryResponse { nonce, condition, last_position, target } = response;
        if let Some(survey) = self.recovery.survey.as_mut().filter(|survey| survey.nonce == nonce) {
            let condition = condition.try_into().unwrap_or(ReplicaCondition::Lost);
            survey.reports.insert(from, Report { term, condition, last_position, target });
            self.evaluate_survey(context);
        }
    }

    pub(super) fn finish_recovery_if_caught_up(&mut self, context: &mut Context) {
        let Some(target) = self.recovery.target else { return };
        if self.log().get_position(self.raft.raft_log.persisted) >= target {
            tracing::info!(shard = %self.shard, condition = ?self.recovery.condition, "the replica has recovered");
            self.recovery =
                Recovery { fence_term: self.recovery.fence_term, ..Recovery::new(ReplicaCondition::Intact) };
            self.require_write(context);
        }
    }

    /// Whether `term` precedes a fence after which no leader has been elected yet.
    pub(super) fn is_fenced(&self, term: u64) -> bool {
        term < self.raft.term && self.raft.term == self.recovery.fence_term && self.leader().is_none()
    }

    /// Moves to the fence. A leader is elected again at once, without waiting for its followers' leases.
    pub(super) fn handle_term_fence(&mut self, term: u64, context: &mut Context) {
        if term > self.raft.term && (self.is_leader() || self.leader().is_none()) {
            let was_leader = self.is_leader();
            self.raft.become_follower(term, raft::INVALID_ID);
            self.collect_raft_output(context);
            if was_leader {
                self.campaign(raft::CAMPAIGN_TRANSFER, context);
            }
        }
    }

    pub(super) fn find_awaited_node(&self) -> Option<NodeId> {
        let survey = self.recovery.survey.as_ref()?;
        self.list_other_members().find(|node| !survey.reports.contains_key(node))
    }

    fn evaluate_survey(&mut self, context: &mut Context) {
        let Some(reports) = self.collect_reports().filter(|reports| reports.len() == self.members.len()) else {
            return;
        };
        let (_, best_position) = find_best_log(&reports);
        if best_position == LogPosition::default() {
            // Only an operator may start a shard from nothing: the disks may just not be mounted.
            if self.recovery.leaderless_ticks == SURVEY_INTERVAL_TICKS {
                tracing::error!(shard = %self.shard, "every replica is empty: restore a backup or force a recovery");
            }
            return;
        }
        if reports[&self.node_id()].is_covered_by(best_position) {
            self.recovery.survey = None;
            return;
        }
        let uncovered: Vec<_> = reports.values().filter(|report| !report.is_covered_by(best_position)).collect();
        let may_have_lost_entries = uncovered.len() >= raft::majority(self.members.len())
            && uncovered.iter().any(|report| report.condition == ReplicaCondition::Lost);
        self.adopt_fence(&reports, may_have_lost_entries, context);
    }

    fn adopt_fence(&mut self, reports: &BTreeMap<NodeId, Report>, starts_generation: bool, context: &mut Context) {
        let highest_term = reports.values().map(|report| report.term).fold(0, u64::max);
        let fence_term =
            if starts_generation { start_generation(highest_term, context.wall_time_ms) } else { highest_term + 1 };
        let (source, target) = find_best_log(reports);
        tracing::info!(shard = %self.shard, %source, ?target, fence_term, starts_generation, "the replica catches up");
        self.recovery = Recovery { target: Some(target), fence_term, ..Recovery::new(self.recovery.condition) };
        self.raft.become_follower(fence_term, raft::INVALID_ID);
        self.collect_raft_output(context);
        self.finish_recovery_if_caught_up(context);
        for node in self.list_other_members().collect::<Vec<_>>() {
            self.send_when_durable(node, Body::TermFence(()), context);
        }
        if self.members.len() == 1 {
            self.campaign(raft::CAMPAIGN_PRE_ELECTION, context);
        }
    }

    /// Returns the reports of the running survey, with this replica's own.
    fn collect_reports(&self) -> Option<BTreeMap<NodeId, Report>> {
        let mut reports = self.recovery.survey.as_ref()?.reports.clone();
        reports.insert(self.node_id(), self.build_report());
        Some(reports)
    }

    fn build_report(&self) -> Report {
        let Recovery { condition, target, .. } = self.recovery;
        Report { term: self.raft.term, condition, last_position: self.log().last_position(), target }
    }
}

fn find_best_log(reports: &BTreeMap<NodeId, Report>) -> (NodeId, LogPosition) {
    let logs = reports.iter().map(|(&node, report)| (node, report.last_position));
    logs.max_by_key(|&(_, position)| position).expect("the reports include this replica's")
}
