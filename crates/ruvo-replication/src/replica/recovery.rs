//! The return of a replica that may have forgotten votes and acknowledgements (P7).
//!
//! 1. It takes no part in Raft, and asks the voters for their terms, the ends of their logs and their configurations.
//! 2. It moves to a term above all of theirs, the fence. Whatever it promised before the restart belongs to an earlier
//!    term, so Raft itself discards those promises, including the leader's match index and messages in flight.
//! 3. The best log is its target. It follows a leader, but does not campaign and votes for no log below the target.
//! 4. Once its durable log reaches the target, it is intact.
//!
//! If a whole quorum may have forgotten an entry, the fence starts a new generation, whose leader starts a new epoch.
//! `docs/replication.md` has the decision table and the safety argument.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use ruvo_protocol::{NodeId, ShardId};

use super::Replica;
use crate::context::Context;
use crate::message::{Body, RecoveryResponse};
use crate::position::{BOOTSTRAP_POSITION, compute_first_term, start_generation};
use crate::wal_record::Fences;
use crate::{Configuration, ForceRecoveryError, LogPosition, RecoveryObstacle, RecoveryPlan, ReplicaCondition};

/// After this long without a leader, the replica asks again: the disk that held its target may be gone.
const SURVEY_INTERVAL_TICKS: u32 = 20;

pub(super) struct Recovery {
    pub condition: ReplicaCondition,
    /// Bounds what the replica may have acknowledged and forgotten. `None` if it is intact or does not know yet.
    target: Option<LogPosition>,
    survey: Option<Survey>,
    leaderless_ticks: u32,
    /// Whether a report has shown this bootstrapped replica that the shard has had a leader.
    has_seen_entries: bool,
    pub fences: Fences,
}

/// One round of questions to the other replicas.
struct Survey {
    nonce: u64,
    /// The newest committed configuration. The survey starts again with a newer one, whose added voters may have
    /// answered before they had the log.
    configuration: Configuration,
    reports: BTreeMap<NodeId, Report>,
    obstacle: Option<RecoveryObstacle>,
}

/// The state of one replica, at some time after the survey started.
#[derive(Clone)]
struct Report {
    term: u64,
    condition: ReplicaCondition,
    last_position: LogPosition,
    target: Option<LogPosition>,
    active_configuration: Configuration,
}

/// The part of a survey that counts.
struct SurveyResult {
    /// The committed configuration, and every later one in a report.
    configurations: Vec<Configuration>,
    /// The present and next voters of those configurations.
    voters: BTreeSet<NodeId>,
    /// From this replica and from those of `voters` that have answered.
    reports: BTreeMap<NodeId, Report>,
}

impl Recovery {
    pub fn new(condition: ReplicaCondition, fences: Fences) -> Self {
        Self { condition, target: None, survey: None, leaderless_ticks: 0, has_seen_entries: false, fences }
    }

    /// Returns the condition in which the child of the split at `position` starts.
    pub fn find_inherited_condition(&self, position: LogPosition) -> ReplicaCondition {
        self.condition.max(match position.term {
            term if term < self.fences.loss_term => ReplicaCondition::Lost,
            term if term < self.fences.bootstrap_term => ReplicaCondition::Bootstrapped,
            term if term < self.fences.recovery_term => ReplicaCondition::Recovering,
            _ => ReplicaCondition::Intact,
        })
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

impl SurveyResult {
    fn list_missing_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().copied().filter(|node| !self.reports.contains_key(node))
    }

    /// Whether the nodes whose reports satisfy `is_included` are a quorum in every configuration.
    fn has_quorums(&self, is_included: impl Fn(&Report) -> bool) -> bool {
        let is_included = |node| self.reports.get(&node).is_some_and(&is_included);
        self.configurations.iter().all(|configuration| configuration.is_quorum(is_included))
    }

    /// Whether the nodes whose reports satisfy `is_included` could have committed entries without any other.
    fn could_commit_alone(&self, is_included: impl Fn(&Report) -> bool) -> bool {
        let is_included = |node| self.reports.get(&node).is_some_and(&is_included);
        self.configurations.iter().any(|configuration| configuration.could_commit_alone(is_included))
    }

    /// Returns the most up-to-date log of a replica that can campaign. No commit has counted any other.
    fn find_best_log(&self) -> Option<(NodeId, LogPosition)> {
        let committed = &self.configurations[0];
        let candidates = self.reports.iter().filter(|&(&node, Report { active_configuration: active, .. })| {
            if active.version() > committed.version() { active } else { committed }.has_voter(node)
        });
        candidates.map(|(&node, report)| (node, report.last_position)).max_by_key(|&(_, position)| position)
    }
}

impl Replica {
    pub fn force_recovery(&mut self, dry_run: bool, context: &mut Context) -> Result<RecoveryPlan, ForceRecoveryError> {
        let shard = self.shard;
        let result = self.collect_reports().filter(|result| result.voters.contains(&self.node_id()));
        let result = result.ok_or(ForceRecoveryError::NotWaiting { shard })?;
        let has_quorums = result.has_quorums(|_| true);
        let (source, last_position) = result.find_best_log().filter(|_| has_quorums).ok_or({
            let (running_count, quorum) = (result.reports.len(), raft::majority(result.voters.len()));
            ForceRecoveryError::NoQuorum { shard, running_count, quorum: quorum.max(running_count + 1) }
        })?;
        let abandoned_nodes = result.list_missing_nodes().collect();
        if !dry_run {
            tracing::warn!(%shard, ?abandoned_nodes, "forcing a recovery");
            self.adopt_fence(&result, last_position, true, context);
        }
        Ok(RecoveryPlan { shard, source, last_position, abandoned_nodes })
    }

    pub(super) fn start_recovery_if_needed(&mut self, context: &mut Context) {
        if !self.recovery.is_intact() {
            let configuration = Configuration::clone(self.newest_committed_configuration());
            self.recovery.leaderless_ticks = 0;
            self.recovery.survey = Some(Survey {
                nonce: context.random.random(),
                configuration,
                reports: BTreeMap::new(),
                obstacle: None,
            });
            self.send_recovery_requests(context);
            self.evaluate_survey(context);
        }
    }

    /// Starts the running survey again, if there is one.
    pub(super) fn restart_survey(&mut self, context: &mut Context) {
        if self.recovery.survey.is_some() {
            self.start_recovery_if_needed(context);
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

    /// Asks every voter, including those that have answered: a later report is as safe and more accurate.
    pub(super) fn send_recovery_requests(&self, context: &mut Context) {
        let (Some(survey), Some(result)) = (&self.recovery.survey, self.collect_reports()) else { return };
        for node in result.voters.into_iter().filter(|&node| node != self.node_id()) {
            // The only log that is left may be older than the configuration, and must campaign in it.
            self.send_configuration(node, context);
            self.send_now(node, Body::RecoveryRequest(survey.nonce), context);
        }
    }

    pub(super) fn handle_recovery_request(&mut self, from: NodeId, nonce: u64, context: &mut Context) {
        let Report { condition, last_position, target, active_configuration, .. } = self.build_report();
        let response = RecoveryResponse {
            nonce,
            condition: condition.into(),
            last_position,
            target,
            committed_configuration: Configuration::clone(self.newest_committed_configuration()),
            active_configuration,
        };
        self.send_when_durable(from, Body::RecoveryResponse(Box::new(response)), context);
    }

    pub(super) fn handle_recovery_response(
        &mut self,
        from: NodeId,
        term: u64,
        response: RecoveryResponse,
        context: &mut Context,
    ) {
        let RecoveryResponse { nonce, condition, last_position, target, active_configuration, .. } = response;
        self.observe_configuration(&response.committed_configuration, context);
        if let Some(survey) = self.recovery.survey.as_mut().filter(|survey| survey.nonce == nonce) {
            let condition = condition.try_into().unwrap_or(ReplicaCondition::Lost);
            survey.reports.insert(from, Report { term, condition, last_position, target, active_configuration });
            self.evaluate_survey(context);
        }
    }

    pub(super) fn finish_recovery_if_caught_up(&mut self, context: &mut Context) {
        let Some(target) = self.recovery.target else { return };
        if self.log().get_position(self.raft.raft_log.persisted) >= target {
            tracing::info!(shard = %self.shard, condition = ?self.recovery.condition, "the replica has recovered");
            self.recovery = Recovery::new(ReplicaCondition::Intact, self.recovery.fences);
            self.require_write(context);
        }
    }

    /// Whether `term` precedes a fence after which no leader has been elected yet.
    pub(super) fn is_fenced(&self, term: u64) -> bool {
        term < self.raft.term && self.raft.term == self.recovery.fences.recovery_term && self.leader().is_none()
    }

    /// Moves to the fence. A leader is elected again at once, without waiting for its followers' leases.
    pub(super) fn handle_term_fence(&mut self, term: u64, context: &mut Context) {
        if term > self.raft.term && (self.is_leader() || self.leader().is_none()) {
            // Several replicas may recover at once, so the next fence can interrupt that election.
            let was_leader = self.is_leader() || self.raft.state == raft::StateRole::Candidate;
            let was_pre_candidate = self.raft.state == raft::StateRole::PreCandidate;
            self.raft.become_follower(term, raft::INVALID_ID);
            self.collect_raft_output(context);
            if was_leader {
                self.campaign(raft::CAMPAIGN_TRANSFER, context);
            } else if was_pre_candidate {
                self.campaign(raft::CAMPAIGN_PRE_ELECTION, context);
            }
        }
    }

    pub(super) fn find_awaited_node(&self) -> Option<NodeId> {
        self.collect_reports()?.list_missing_nodes().next()
    }

    pub(super) fn get_recovery_obstacle(&self) -> Option<RecoveryObstacle> {
        self.recovery.survey.as_ref()?.obstacle
    }

    pub fn evaluate_survey(&mut self, context: &mut Context) {
        let Some(result) = self.collect_reports().filter(|_| self.find_removal().is_none()) else { return };
        let Some((_, best_position)) = result.find_best_log() else { return };
        let is_covered = |report: &Report| report.is_covered_by(best_position);
        let is_voter = result.voters.contains(&self.node_id());
        let is_complete = if is_voter {
            result.list_missing_nodes().next().is_none()
        } else {
            // No candidate can count a learner's promises, so it need not wait for the dead voter that it replaces.
            result.configurations[0].has_member(self.node_id()) && result.has_quorums(is_covered)
        };
        if !is_complete {
            return;
        }
        if best_position == LogPosition::default() {
            // Only an operator may start a shard from nothing: the disks may just not be mounted.
            if self.recovery.leaderless_ticks == SURVEY_INTERVAL_TICKS {
                tracing::error!(shard = %self.shard, "every replica is empty: restore a backup or force a recovery");
            }
            return;
        }
        if is_covered(&result.reports[&self.node_id()]) {
            self.recovery.survey = None;
            return;
        }
        let configuration = &result.configurations[0];
        let has_bootstrapped_majority = self.recovery.condition == ReplicaCondition::Bootstrapped
            && result
                .could_commit_alone(|report| report.condition == ReplicaCondition::Bootstrapped && !is_covered(report));
        // No entry or split is committed without one of that majority, so they were bootstrapped a second time.
        if has_bootstrapped_majority && (best_position > BOOTSTRAP_POSITION || !configuration.is_initial()) {
            // The first time, their reports may precede that election.
            if std::mem::replace(&mut self.recovery.has_seen_entries, true) {
                self.recovery.condition = ReplicaCondition::Lost;
            }
            return self.restart_survey(context);
        }
        let may_have_lost_entries = is_voter
            && result.could_commit_alone(|report| !is_covered(report))
            && result.reports.values().any(|report| !is_covered(report) && report.condition == ReplicaCondition::Lost);
        // A state from before a split has the child's range too, and would replace a child that may have lost nothing.
        // A bootstrapped shard may have split or moved, too.
        let needs_map = (may_have_lost_entries || has_bootstrapped_majority) && configuration.range().is_some();
        let obstacle = match configuration.splits().iter().find(|split| is_voter && best_position < split.position) {
            Some(split) => RecoveryObstacle::LostSplit { child: ShardId(split.child) },
            None if needs_map && !context.is_map_confirmed => RecoveryObstacle::UnconfirmedMap,
            None => return self.adopt_fence(&result, best_position, may_have_lost_entries, context),
        };
        let is_new =
            self.recovery.survey.as_mut().is_some_and(|survey| survey.obstacle.replace(obstacle) != Some(obstacle));
        // Every shard of a new cluster waits for the map.
        if is_new && (may_have_lost_entries || obstacle != RecoveryObstacle::UnconfirmedMap) {
            tracing::warn!(shard = %self.shard, ?obstacle, "the recovery waits");
        }
    }

    fn adopt_fence(
        &mut self,
        result: &SurveyResult,
        target: LogPosition,
        starts_generation: bool,
        context: &mut Context,
    ) {
        let highest_term = result.reports.values().map(|report| report.term).fold(0, u64::max);
        // A configuration's version has the generation that wrote it, which every surviving disk may have forgotten.
        let fence_term = if starts_generation {
            start_generation(
                highest_term.max(result.configurations[0].version()),
                context.wall_time_ms,
                &mut context.random,
            )
        } else if highest_term == BOOTSTRAP_POSITION.term {
            compute_first_term(context.wall_time_ms).max(highest_term + 1)
        } else {
            highest_term + 1
        };
        let starts_empty = target == LogPosition::default();
        let target = if starts_empty { LogPosition { term: fence_term, index: 1 } } else { target };
        tracing::info!(shard = %self.shard, ?target, fence_term, starts_generation, "the replica catches up");
        let Recovery { condition, mut fences, .. } = self.recovery;
        fences.recovery_term = fence_term;
        match condition {
            ReplicaCondition::Lost => fences.loss_term = fence_term,
            ReplicaCondition::Bootstrapped => fences.bootstrap_term = fence_term,
            ReplicaCondition::Intact | ReplicaCondition::Recovering => {}
        }
        self.recovery = Recovery { target: Some(target), ..Recovery::new(condition, fences) };
        self.raft.become_follower(fence_term, raft::INVALID_ID);
        self.collect_raft_output(context);
        if starts_empty && !self.snapshot_receiver.is_installing() {
            self.install_empty_state(target, context);
        }
        self.finish_recovery_if_caught_up(context);
        for node in self.list_other_members().collect::<Vec<_>>() {
            self.send_when_durable(node, Body::TermFence(()), context);
        }
        self.campaign_if_first_candidate(None, context);
    }

    fn collect_reports(&self) -> Option<SurveyResult> {
        let survey = self.recovery.survey.as_ref()?;
        let mut reports = survey.reports.clone();
        reports.insert(self.node_id(), self.build_report());
        let mut configurations = vec![survey.configuration.clone()];
        let reported = reports.values().map(|report| &report.active_configuration);
        configurations.extend(reported.filter(|active| active.version() > survey.configuration.version()).cloned());
        let voters = BTreeSet::from_iter(configurations.iter().flat_map(|configuration| {
            configuration.list_members().filter(|&node| configuration.has_present_or_next_voter(node))
        }));
        reports.retain(|&node, _| node == self.node_id() || voters.contains(&node));
        Some(SurveyResult { configurations, voters, reports })
    }

    fn build_report(&self) -> Report {
        let Recovery { condition, target, .. } = self.recovery;
        let active_configuration = Configuration::clone(&self.membership.active);
        Report {
            term: self.raft.term,
            condition,
            last_position: self.log().last_position(),
            target,
            active_configuration,
        }
    }
}
