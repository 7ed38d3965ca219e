//! The return of a replica that may have forgotten votes and acknowledgements (P7).
//!
//! 1. It takes no part in Raft, and asks the voters for their terms, the ends of their logs and their configurations.
//! 2. It moves to a term above all of theirs, the fence. Whatever it promised before the restart belongs to an earlier
//!    term, so Raft itself discards those promises, including the leader's match index and messages in flight.
//! 3. The best log is its target. It follows a leader, but does not campaign and votes for no log below the target.
//! 4. Once its durable log reaches the target, it is intact.
//!
//! With five or more voters, the survey may [lack an answer](super::partial_survey).
//!
//! If a whole quorum may have forgotten an entry, the fence starts a new generation, whose leader starts a new epoch.
//! That needs a [`Confirmation`] or an operator. If a learner then has the best log, it leads until a voter has that.
//! `docs/replication.md` has the decision table and the safety argument.

use std::time::Duration;

use rand::RngExt;
use ruvo_protocol::NodeId;

use super::Replica;
use super::survey::{Decision, Report, Survey, SurveyResult};
use crate::context::Context;
use crate::message::{Body, RecoveryResponse, Redemption};
use crate::position::{BOOTSTRAP_POSITION, draw_first_term, start_generation};
use crate::wal_record::{Fences, Resumption, ShutdownProof};
use crate::{Configuration, Confirmation, ConfirmationRequest, LogPosition, RecoveryWaitReason, ReplicaCondition};

/// After this long without a leader, the replica asks again: the disk that held its target may be gone.
const SURVEY_INTERVAL_TICKS: u32 = 20;

pub(super) struct Recovery {
    pub condition: ReplicaCondition,
    /// Bounds what the replica may have acknowledged and forgotten. `None` if it is intact or does not know yet.
    target: Option<LogPosition>,
    /// The learner or log-only voter whose log is the target, if no full voter's reaches it.
    nominee: Option<NodeId>,
    pub survey: Option<Survey>,
    /// The ticks for which its surveys could have ended without a silent voter.
    partial_ticks: u32,
    leaderless_ticks: u32,
    /// Whether a report has shown this bootstrapped replica that the shard has had a leader.
    has_seen_entries: bool,
    /// The term in which this replica led without a committed entry. After a restart, the next leader gets that proof.
    loss_term: Option<u64>,
    pub fences: Fences,
}

impl Recovery {
    pub fn new(condition: ReplicaCondition, fences: Fences) -> Self {
        Self {
            condition,
            target: None,
            nominee: None,
            survey: None,
            partial_ticks: 0,
            leaderless_ticks: 0,
            has_seen_entries: false,
            loss_term: None,
            fences,
        }
    }

    pub fn is_intact(&self) -> bool {
        self.condition == ReplicaCondition::Intact
    }

    pub fn has_conflict(&self) -> bool {
        self.fences.has_conflict
    }

    /// Whether the replica must ignore everything but surveys.
    pub fn is_isolated(&self) -> bool {
        !self.is_intact() && self.target.is_none()
    }

    pub fn find_recovery_id(&self) -> Option<u64> {
        self.survey.as_ref().map(|survey| survey.recovery_id)
    }

    pub fn remove_expired_reports(&mut self) {
        self.survey.iter_mut().for_each(Survey::remove_expired_reports);
    }

    pub fn permits_vote(&self, candidate_position: LogPosition) -> bool {
        self.target.is_none_or(|target| candidate_position >= target)
    }
}

impl Replica {
    pub fn find_confirmation_request(&self) -> Option<ConfirmationRequest> {
        let survey = self.recovery.survey.as_ref()?;
        match survey.wait_reason? {
            RecoveryWaitReason::LostSplit { .. }
            | RecoveryWaitReason::UnmergedSalvage
            | RecoveryWaitReason::Conflict => None,
            reason => {
                let starts_generation = self.collect_reports()?.starts_generation();
                let is_reboot = reason == RecoveryWaitReason::UnconfirmedReboot && !starts_generation;
                Some(ConfirmationRequest { shard: self.shard, starts_generation, is_reboot, nonce: survey.nonce })
            }
        }
    }

    /// Asks every node again: their earlier answers may describe a shard that has started or moved since.
    pub fn confirm_recovery(
        &mut self,
        request: ConfirmationRequest,
        confirmation: Confirmation,
        context: &mut Context,
    ) {
        if self.find_confirmation_request() == Some(request) {
            self.start_survey(Some((request, confirmation)), context);
        }
    }

    /// Makes a running replica leave Raft, and recover as if it had been opened in `condition`.
    pub fn start_recovery(&mut self, condition: ReplicaCondition, context: &mut Context) {
        self.shutdown.proof.iter_mut().for_each(ShutdownProof::invalidate);
        self.leave_raft(condition, context);
        self.start_recovery_if_needed(context);
    }

    /// Stores `condition`, and ignores Raft until a survey ends.
    pub(super) fn leave_raft(&mut self, condition: ReplicaCondition, context: &mut Context) {
        (self.recovery.condition, self.recovery.target) = (self.recovery.condition.max(condition), None);
        self.forgotten_claim = context.incarnations.find_claim();
        self.reads.verify_state();
        self.step_down(self.raft.term(), context);
        self.require_write(context);
    }

    /// Keeps the replica out of Raft while `is_range_recovered`. Afterwards it recovers as after a reboot.
    pub fn set_range_recovered(&mut self, is_range_recovered: bool, context: &mut Context) {
        let was_recovered = std::mem::replace(&mut self.is_range_recovered, is_range_recovered);
        if is_range_recovered && !self.recovery.is_isolated() {
            tracing::warn!(shard = %self.shard, "the parent has recovered this shard's range, so the replica stops");
            self.start_recovery(ReplicaCondition::Recovering, context);
        } else if was_recovered && !is_range_recovered {
            self.restart_survey(context);
        }
    }

    /// Handles a leader's proof that its log lacks an entry which was committed in its generation.
    pub(super) fn handle_lost_entries(&mut self, context: &mut Context) {
        tracing::error!(shard = %self.shard, "a majority has lost committed entries, so the shard needs a new epoch");
        self.recovery.loss_term = Some(self.raft.term());
        self.start_recovery(ReplicaCondition::Recovering, context);
    }

    /// Gives a bootstrapped replica a random term. The shard's first fence is above those of all of its replicas.
    pub(super) fn draw_term_if_bootstrapped(&mut self, context: &mut Context) {
        if self.recovery.condition == ReplicaCondition::Bootstrapped && self.raft.term() == BOOTSTRAP_POSITION.term {
            self.step_down(draw_first_term(&mut context.random), context);
        }
    }

    pub(super) fn start_recovery_if_needed(&mut self, context: &mut Context) {
        if !self.recovery.is_intact() {
            self.start_survey(None, context);
        }
    }

    /// Starts the running survey again, if there is one.
    pub fn restart_survey(&mut self, context: &mut Context) {
        if self.recovery.survey.is_some() {
            self.start_survey(None, context);
        }
    }

    /// Continues the running survey, if there is one, under the node's new claim.
    pub fn handle_durable_claim(&mut self, context: &mut Context) {
        self.evaluate_survey(context);
        self.send_recovery_requests(context);
    }

    /// Asks `node` again if the survey has its report, which may be from a disk that has been replaced.
    pub fn repeat_recovery_request(&mut self, node: NodeId, context: &mut Context) {
        if self.recovery.survey.as_mut().is_some_and(|survey| survey.reports.remove(&node).is_some()) {
            self.send_recovery_requests(context);
        }
    }

    pub(super) fn tick_recovery(&mut self, context: &mut Context) {
        if self.leader().is_some() {
            (self.recovery.leaderless_ticks, self.recovery.survey) = (0, None);
            // Only another survey shows whether a full replica can still continue that log.
            self.recovery.nominee.take_if(|nominee| self.membership.active.is_log_only(*nominee));
            return;
        }
        self.recovery.leaderless_ticks = self.recovery.leaderless_ticks.saturating_add(1);
        self.recovery.survey.iter_mut().for_each(Survey::tick);
        let is_partial = self.collect_reports().is_some_and(|result| result.find_grace_ticks().is_some());
        self.recovery.partial_ticks = self.recovery.partial_ticks.saturating_add(is_partial.into());
        if let Some(learner) = self.recovery.nominee.filter(|_| !self.recovery.is_isolated()) {
            self.send_configuration(learner, context);
            self.send_when_durable(learner, Body::Nomination(()), context);
        }
        if self.recovery.leaderless_ticks >= SURVEY_INTERVAL_TICKS
            && self.newest_committed_configuration().refutes(&self.membership.active)
        {
            // Only the former voters that started this log's epoch can elect it, and it outranks the present voters' logs.
            self.discard(context);
        } else if self.recovery.leaderless_ticks < SURVEY_INTERVAL_TICKS || self.recovery.survey.is_some() {
            self.send_recovery_requests(context);
        } else if !self.recovery.is_intact() || self.is_empty() {
            // If all replicas have skipped their split, only a forced recovery starts them, and that needs a survey.
            self.start_survey(None, context);
        }
    }

    /// Asks every member, including those that have answered: a later report is as safe and more accurate.
    pub(super) fn send_recovery_requests(&self, context: &mut Context) {
        let (Some(survey), Some(result)) = (&self.recovery.survey, self.collect_reports()) else { return };
        for node in result.list_surveyed_nodes().filter(|&node| node != self.node_id()) {
            // The only log that is left may be older than the configuration, and must campaign in it.
            self.send_configuration(node, context);
            self.send_resumption(node, context);
            if survey.fence_term.is_some() {
                self.send_now(node, Body::SurveyFence(()), context);
            }
            self.send_now(node, self.shutdown.build_request(node, survey.nonce, survey.recovery_id), context);
        }
    }

    pub(super) fn handle_recovery_request(
        &mut self,
        from: NodeId,
        nonce: u64,
        redemption: Option<Redemption>,
        context: &mut Context,
    ) {
        let Report { condition, last_position, target, recovery_id, active_configuration, .. } = self.build_report();
        let condition = if self.shutdown.is_disk_current() { ReplicaCondition::Intact } else { condition };
        let response = RecoveryResponse {
            nonce,
            condition: condition.into(),
            last_position,
            target,
            committed_configuration: Configuration::clone(self.newest_committed_configuration()),
            active_configuration,
            recovery_id,
            requester_incarnation: Some(context.incarnations.get_peer_number(from)),
            log_only_base: self.find_log_only_base(),
            is_ticket_valid: self.shutdown.redeem_ticket(from, redemption, context),
            proof_validity_ms: self.shutdown.compute_remaining_validity(context).as_millis() as u32,
        };
        if !context.incarnations.is_peer_number_durable(from) {
            self.require_write(context);
        }
        self.send_resumption(from, context);
        self.send_when_durable(from, Body::RecoveryResponse(Box::new(response)), context);
    }

    pub(super) fn handle_recovery_response(
        &mut self,
        from: NodeId,
        term: u64,
        response: RecoveryResponse,
        context: &mut Context,
    ) {
        let RecoveryResponse { nonce, condition, last_position, target, active_configuration, recovery_id, .. } =
            response;
        let RecoveryResponse { requester_incarnation, is_ticket_valid, log_only_base, proof_validity_ms, .. } =
            response;
        context.incarnations.record_reported_number(requester_incarnation.unwrap_or(0));
        self.observe_configuration(&response.committed_configuration, context);
        self.record_log_position(from, nonce, last_position, context);
        if let Some(survey) = self.recovery.survey.as_mut().filter(|survey| survey.nonce == nonce) {
            let condition = condition.try_into().unwrap_or(ReplicaCondition::Lost);
            self.shutdown.record_answer(from);
            survey.record_report(
                from,
                Report {
                    term,
                    condition,
                    last_position,
                    target,
                    recovery_id,
                    active_configuration,
                    requester_incarnation,
                    is_ticket_valid,
                    proof_validity: Duration::from_millis(proof_validity_ms.into()),
                    log_only_base,
                },
            );
            self.evaluate_survey(context);
        }
    }

    pub(super) fn handle_vacancy(&mut self, from: NodeId, nonce: u64, context: &mut Context) {
        self.record_log_position(from, nonce, LogPosition::default(), context);
        if let Some(survey) = self.recovery.survey.as_mut().filter(|survey| survey.nonce == nonce) {
            self.shutdown.record_answer(from);
            survey.vacant_nodes.insert(from);
            self.evaluate_survey(context);
        }
    }

    /// Returns the condition in which the child of the split at `position` starts.
    pub(super) fn find_inherited_condition(&self, position: LogPosition) -> ReplicaCondition {
        let Recovery { condition, fences, .. } = self.recovery;
        let has_only_proof = condition == ReplicaCondition::Recovering && self.shutdown.is_disk_current();
        let condition = if has_only_proof { ReplicaCondition::Intact } else { condition };
        condition.max(match position.term {
            term if term < fences.loss_term => ReplicaCondition::Lost,
            term if term < fences.bootstrap_term => ReplicaCondition::Bootstrapped,
            term if term < fences.previous_recovery_term.unwrap_or(fences.recovery_term) => {
                ReplicaCondition::Recovering
            }
            _ => ReplicaCondition::Intact,
        })
    }

    pub(super) fn finish_recovery_if_caught_up(&mut self, context: &mut Context) {
        let Some(target) = self.recovery.target else { return };
        // An old disk with another role is about to be discarded.
        if self.rank_log(self.raft.persisted_index()) >= target && !self.has_other_role() {
            tracing::info!(shard = %self.shard, condition = ?self.recovery.condition, "the replica has recovered");
            self.recovery = Recovery::new(ReplicaCondition::Intact, self.recovery.fences);
            self.require_write(context);
        }
    }

    /// Whether `term` precedes a fence after which no leader has been elected yet.
    pub(super) fn is_fenced(&self, term: u64) -> bool {
        term < self.raft.term() && self.raft.term() == self.recovery.fences.recovery_term && self.leader().is_none()
    }

    /// Moves to the fence. A leader is elected again at once, without waiting for its followers' leases.
    pub(super) fn handle_term_fence(&mut self, term: u64, context: &mut Context) {
        if term > self.raft.term() && (self.is_leader() || self.leader().is_none()) {
            // Several replicas may recover at once, so the next fence can interrupt that election.
            let was_leader = self.is_leader() || self.raft.role() == raft::StateRole::Candidate;
            let was_pre_candidate = self.raft.role() == raft::StateRole::PreCandidate;
            self.step_down(term, context);
            if was_leader {
                self.campaign(raft::CAMPAIGN_TRANSFER, context);
            } else if was_pre_candidate {
                self.campaign(raft::CAMPAIGN_PRE_ELECTION, context);
            }
        } else if self.raft.role() == raft::StateRole::PreCandidate {
            // The sender ignored candidates until now.
            self.campaign(raft::CAMPAIGN_PRE_ELECTION, context);
        }
    }

    pub(super) fn find_awaited_node(&self) -> Option<NodeId> {
        self.collect_reports()?.list_missing_nodes().next()
    }

    pub(super) fn find_recovery_wait_reason(&self) -> Option<RecoveryWaitReason> {
        let conflict = (self.recovery.has_conflict() && self.persistence.has_durable_conflict)
            .then_some(RecoveryWaitReason::Conflict);
        conflict.or_else(|| self.recovery.survey.as_ref()?.wait_reason)
    }

    fn start_survey(&mut self, confirmation: Option<(ConfirmationRequest, Confirmation)>, context: &mut Context) {
        if self.shutdown.has_written_proof {
            return;
        }
        let configuration = Configuration::clone(self.newest_committed_configuration());
        self.recovery.leaderless_ticks = 0;
        let nonce = context.random.random();
        let recovery_id = self.recovery.find_recovery_id().unwrap_or(nonce);
        let mut survey = Survey::new(nonce, recovery_id, configuration, confirmation, context.feature_version);
        self.recovery.survey.iter().for_each(|previous| survey.inherit_log_bases(previous));
        self.recovery.survey = Some(survey);
        self.send_recovery_requests(context);
        self.evaluate_survey(context);
    }

    pub(super) fn evaluate_survey(&mut self, context: &mut Context) {
        let is_member = self.find_removal().is_none() && !self.recovery.has_conflict() && !self.is_range_recovered;
        let Some(result) = self.collect_reports().filter(|_| is_member) else { return };
        let is_revoked = self.shutdown.compute_remaining_validity(context).is_zero();
        if let Some(proof) = self.shutdown.proof.as_ref().filter(|it| result.accepts_shutdown_proof(it, is_revoked)) {
            let (highest_term, is_confirmed) = (result.find_highest_term(), result.confirms_shutdown_proof(proof));
            if self.require_stored_claim(context).is_some() {
                self.resume_after_shutdown(highest_term, is_confirmed, context);
            }
            return;
        }
        let (decision, is_partial) = (result.decide(self.recovery.partial_ticks), result.has_silent_voter());
        match decision {
            Decision::AwaitAnswers => self.set_wait_reason(None),
            Decision::AwaitData if self.recovery.leaderless_ticks == SURVEY_INTERVAL_TICKS => {
                tracing::error!(shard = %self.shard, "every replica is empty: restore a backup or force a recovery");
            }
            Decision::AwaitData => {}
            Decision::Wait(reason) => self.set_wait_reason(Some(reason)),
            Decision::KeepTarget { source } => {
                // The full replica that can continue from a log-only one may have answered only now.
                if self.membership.active.is_log_only(source) {
                    self.nominate_source(source, true, result.can_lead(source));
                }
                self.recovery.survey = None;
            }
            Decision::RepeatedBootstrap => {
                // The first time, the reports may precede the shard's first election.
                if std::mem::replace(&mut self.recovery.has_seen_entries, true) {
                    self.recovery.condition = ReplicaCondition::Lost;
                }
                self.restart_survey(context);
            }
            Decision::CatchUp { source, target, starts_generation } => {
                let (highest_term, is_candidate) = (result.find_highest_term(), result.is_candidate(source));
                let can_lead = result.can_lead(source);
                let has_unverified_majority = result.has_unverified_majority();
                let has_target = |node: &NodeId| result.reports.get(node).is_some_and(|it| it.last_position == target);
                let is_first_candidate = self.membership.active.list_voters().find(has_target) == Some(self.node_id());
                if is_partial && !self.require_new_claim(context) {
                    return;
                }
                let Some(claim) = self.require_stored_claim(context) else { return };
                if is_partial && !self.require_stored_fence(highest_term, context) {
                    return;
                }
                // The voters have stored the replica's present term, so it needs no higher fence and no further election.
                let highest_term = if is_partial { self.raft.term() - 1 } else { highest_term };
                self.recovery.fences.has_unverified_majority |= has_unverified_majority;
                self.adopt_fence(highest_term, target, starts_generation, context);
                // A silent voter lacks the claim, although its later entries are from this history.
                if has_unverified_majority && !is_partial {
                    // The fence's write has not started yet.
                    let fences = &mut self.recovery.fences;
                    fences.resumption = Some(Resumption { claim, fence_term: fences.recovery_term });
                }
                self.nominate_source(source, is_candidate, can_lead);
                // The election timer would leave the first turns to the silent voters.
                if is_partial && is_first_candidate {
                    self.campaign(raft::CAMPAIGN_PRE_ELECTION, context);
                }
            }
        }
    }

    /// Returns the node's claim if every report has it. Otherwise it starts the claim, or evaluates the other reports.
    ///
    /// Until a node has stored the claim, another disk of this node can add to the log that it has reported.
    fn require_stored_claim(&mut self, context: &mut Context) -> Option<u64> {
        let Some(claim) = context.incarnations.find_claim() else {
            context.start_claim();
            return None;
        };
        if self.recovery.survey.as_mut()?.remove_reports_without_claim(claim) {
            self.evaluate_survey(context);
            return None;
        }
        Some(claim)
    }

    fn set_wait_reason(&mut self, reason: Option<RecoveryWaitReason>) {
        let Some(survey) = &mut self.recovery.survey else { return };
        let is_new = std::mem::replace(&mut survey.wait_reason, reason) != reason;
        // Every shard of a new cluster waits for its confirmation.
        if let Some(reason) = reason.filter(|_| is_new && self.recovery.condition != ReplicaCondition::Bootstrapped) {
            tracing::warn!(shard = %self.shard, ?reason, "the recovery waits");
        }
    }

    /// Call it after a fence whose target is the log of `source`, with [`SurveyResult::is_candidate`] and
    /// [`SurveyResult::can_lead`].
    pub(super) fn nominate_source(&mut self, source: NodeId, is_candidate: bool, can_lead: bool) {
        let active = &self.membership.active;
        let needs_nomination = !is_candidate || !active.has_voter(source) || active.is_log_only(source);
        let needs_source = !self.recovery.is_intact() && self.is_voter();
        self.recovery.nominee = (needs_source && needs_nomination && can_lead).then_some(source);
    }

    /// Returns `target`, or the position of a new, empty state if every log is empty.
    pub(super) fn adopt_fence(
        &mut self,
        highest_term: u64,
        target: LogPosition,
        starts_generation: bool,
        context: &mut Context,
    ) -> LogPosition {
        // Only a forced recovery gets here without one. Its votes wait for the same append as the claim.
        context.start_claim();
        let fence_term = if starts_generation {
            // A configuration's version has the generation that wrote it, which every surviving disk may have forgotten.
            let version = self.newest_committed_configuration().version().max(self.membership.overridden_version);
            start_generation(highest_term.max(version), context.wall_time_ms, &mut context.random)
        } else {
            highest_term + 1
        };
        let starts_empty = target == LogPosition::default();
        let target = if starts_empty { LogPosition { term: fence_term, index: 1 } } else { target };
        tracing::info!(shard = %self.shard, ?target, fence_term, starts_generation, "the replica catches up");
        let Recovery { condition, mut fences, .. } = self.recovery;
        let previous_recovery_term = fences.previous_recovery_term.unwrap_or(fences.recovery_term);
        fences.previous_recovery_term = self.shutdown.is_disk_current().then_some(previous_recovery_term);
        (fences.recovery_term, fences.has_conflict) = (fence_term, false);
        match condition {
            ReplicaCondition::Lost => fences.loss_term = fence_term,
            ReplicaCondition::Bootstrapped => fences.bootstrap_term = fence_term,
            ReplicaCondition::Intact | ReplicaCondition::Recovering => {}
        }
        self.recovery = Recovery { target: Some(target), ..Recovery::new(condition, fences) };
        self.shutdown.proof = None;
        self.step_down(fence_term, context);
        if starts_empty && !self.snapshot_receiver.is_installing() {
            self.install_empty_state(target, context);
        }
        self.finish_recovery_if_caught_up(context);
        for node in self.list_other_members().collect::<Vec<_>>() {
            self.send_when_durable(node, Body::TermFence(()), context);
        }
        self.campaign_if_first_candidate(None, context);
        target
    }

    pub(super) fn collect_reports(&self) -> Option<SurveyResult<'_>> {
        Some(self.recovery.survey.as_ref()?.collect_reports(
            self.node_id(),
            self.build_report(),
            self.recovery.loss_term.or_else(|| self.find_lost_history_term()),
        ))
    }

    fn build_report(&self) -> Report {
        let Recovery { condition, target, .. } = self.recovery;
        let active_configuration = Configuration::clone(&self.membership.active);
        Report {
            term: self.raft.term(),
            condition,
            last_position: self.rank_log(self.log().last_index()),
            target,
            recovery_id: self.recovery.find_recovery_id(),
            active_configuration,
            requester_incarnation: None,
            is_ticket_valid: false,
            proof_validity: Duration::ZERO,
            log_only_base: self.find_log_only_base(),
        }
    }
}
