//! The answers of a shard's replicas to one that recovers, and what follows from them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ruvo_protocol::{NodeId, ShardId};

use crate::position::{BOOTSTRAP_POSITION, extract_generation};
use crate::wal_record::ShutdownProof;
use crate::{Configuration, Confirmation, ConfirmationRequest, LogPosition, RecoveryWaitReason, ReplicaCondition};

/// A confirmation authorizes a fence for this long. Afterwards the replica requests another one.
const CONFIRMATION_LIFETIME_TICKS: u32 = 20;

/// A survey asks every member at each tick. One that has not answered for this long no longer runs.
const REPORT_LIFETIME_TICKS: u32 = 20;

/// From this version on, votes carry incarnations, and voters store the fence of a survey that lacks an answer.
const PARTIAL_SURVEY_FEATURE_VERSION: u32 = 4;

/// How long a survey waits for a silent voter although a majority is covered. A complete survey is a round trip shorter.
const COVERED_GRACE_TICKS: u32 = 3;
/// The same without such a majority. A further answer makes up for a further old disk.
const UNCOVERED_GRACE_TICKS: u32 = 20;

/// One round of questions to the other replicas.
pub(super) struct Survey {
    pub nonce: u64,
    /// The first nonce since the replica last had a leader or a fence.
    pub recovery_id: u64,
    /// The newest committed configuration. The survey starts again with a newer one, whose added voters may have
    /// answered before they had the log.
    configuration: Configuration,
    pub reports: BTreeMap<NodeId, Report>,
    /// The `elapsed_ticks` at the arrival of each report.
    report_ticks: BTreeMap<NodeId, u32>,
    /// The nodes that have answered that they have no replica.
    pub vacant_nodes: BTreeSet<NodeId>,
    /// It precedes every answer.
    confirmation: Option<Confirmation>,
    /// Whether `confirmation` was requested for a new generation.
    may_start_generation: bool,
    /// Whether it was requested for a reboot only.
    is_reboot_confirmation: bool,
    /// Whether the cluster has [`PARTIAL_SURVEY_FEATURE_VERSION`].
    may_be_partial: bool,
    /// The term that each voter must have stored before its report counts, if the survey lacks an answer.
    pub fence_term: Option<u64>,
    /// The `log_only_base` of each node in the survey that has requested `confirmation`.
    earlier_log_bases: BTreeMap<NodeId, LogPosition>,
    elapsed_ticks: u32,
    pub wait_reason: Option<RecoveryWaitReason>,
}

/// The state of one replica, at some time after the survey started.
#[derive(Clone)]
pub(super) struct Report {
    pub term: u64,
    pub condition: ReplicaCondition,
    pub last_position: LogPosition,
    pub target: Option<LogPosition>,
    /// The [`Survey::recovery_id`], if the replica is surveying.
    pub recovery_id: Option<u64>,
    pub active_configuration: Configuration,
    /// The incarnation of the surveying node that the reporting one has stored, if its release has incarnations.
    pub requester_incarnation: Option<u64>,
    /// Whether the reporting node has confirmed its ticket in the surveying replica's [`ShutdownProof`].
    pub is_ticket_valid: bool,
    /// For how long a copy of the reporting node's disk may still use its own proof.
    pub proof_validity: Duration,
    /// The entry after which its log starts, if it is log-only. A full replica must have that entry to continue from it.
    pub log_only_base: Option<LogPosition>,
}

/// The part of a survey that counts.
pub(super) struct SurveyResult<'a> {
    survey: &'a Survey,
    /// The node that asks.
    node_id: NodeId,
    /// The committed configuration, and every later one in a report.
    configurations: Vec<Configuration>,
    /// The present and next voters of those configurations.
    pub voters: BTreeSet<NodeId>,
    /// From this replica and from those of `voters` that have answered.
    pub reports: BTreeMap<NodeId, Report>,
    /// From the members of the committed configuration that are learners in it or in their own.
    pub learner_reports: BTreeMap<NodeId, Report>,
    /// The term in which a peer proved that committed entries are missing.
    loss_term: Option<u64>,
}

/// What a replica does about a survey. `docs/replication.md` has the table.
pub(super) enum Decision {
    AwaitAnswers,
    /// Only an operator may start a shard from nothing: the disks may just not be mounted.
    AwaitData,
    Wait(RecoveryWaitReason),
    /// The replica's present target is still reachable, from the log of `source`.
    KeepTarget {
        source: NodeId,
    },
    /// The replica's disk was bootstrapped, although its shard has had a leader.
    RepeatedBootstrap,
    CatchUp {
        /// The node whose log ends at `target`.
        source: NodeId,
        target: LogPosition,
        starts_generation: bool,
    },
}

impl Survey {
    pub fn new(
        nonce: u64,
        recovery_id: u64,
        configuration: Configuration,
        confirmation: Option<(ConfirmationRequest, Confirmation)>,
        feature_version: u32,
    ) -> Self {
        let (reports, report_ticks, vacant_nodes, elapsed_ticks, wait_reason) = Default::default();
        let (request, confirmation) = confirmation.unzip();
        let may_start_generation = request.is_some_and(|request| request.starts_generation);
        Self {
            nonce,
            may_be_partial: feature_version >= PARTIAL_SURVEY_FEATURE_VERSION,
            fence_term: None,
            earlier_log_bases: BTreeMap::new(),
            may_start_generation,
            is_reboot_confirmation: request.is_some_and(|request| request.is_reboot),
            recovery_id,
            configuration,
            reports,
            report_ticks,
            vacant_nodes,
            confirmation,
            elapsed_ticks,
            wait_reason,
        }
    }

    pub fn inherit_log_bases(&mut self, previous: &Self) {
        let bases = previous.reports.iter().filter_map(|(&node, report)| Some((node, report.log_only_base?)));
        self.earlier_log_bases = bases.collect();
    }

    pub fn tick(&mut self) {
        self.elapsed_ticks = self.elapsed_ticks.saturating_add(1);
    }

    pub fn record_report(&mut self, node: NodeId, report: Report) {
        self.reports.insert(node, report);
        self.report_ticks.insert(node, self.elapsed_ticks);
    }

    /// Forgets the reports of the nodes that have stopped answering.
    pub fn remove_expired_reports(&mut self) {
        let is_recent = |&tick: &u32| self.elapsed_ticks - tick < REPORT_LIFETIME_TICKS;
        self.reports.retain(|node, _| self.report_ticks.get(node).is_some_and(is_recent));
    }

    /// Forgets the reports of the nodes that have not stored `claim`, and returns whether there were any.
    pub fn remove_reports_without_claim(&mut self, claim: u64) -> bool {
        self.remove_reports(|report| report.requester_incarnation.is_some_and(|number| number != claim))
    }

    /// Forgets the reports that satisfy `is_outdated`, and returns whether there were any.
    pub fn remove_reports(&mut self, is_outdated: impl Fn(&Report) -> bool) -> bool {
        let report_count = self.reports.len();
        self.reports.retain(|_, report| !is_outdated(report));
        self.reports.len() < report_count
    }

    pub fn collect_reports(&self, node_id: NodeId, own_report: Report, loss_term: Option<u64>) -> SurveyResult<'_> {
        let mut reports = self.reports.clone();
        reports.insert(node_id, own_report);
        let mut configurations = vec![self.configuration.clone()];
        let reported = reports.values().map(|report| &report.active_configuration);
        configurations.extend(reported.filter(|active| active.version() > self.configuration.version()).cloned());
        let voters = BTreeSet::from_iter(configurations.iter().flat_map(|configuration| {
            configuration.list_members().filter(|&node| configuration.has_present_or_next_voter(node))
        }));
        let mut learner_reports = reports.clone();
        // A voter is a learner again if its log has a recovery from before its promotion.
        learner_reports.retain(|&node, report| {
            let own_learners = report.select_configuration(&self.configuration).list_learners();
            self.configuration.has_member(node)
                && self.configuration.list_learners().chain(own_learners).any(|it| it == node)
        });
        // Only a committed configuration makes a node create a replica.
        for &node in self.vacant_nodes.iter().filter(|&&node| !self.configuration.has_member(node)) {
            reports.entry(node).or_insert_with(|| Report::new_empty(self.configuration.clone()));
        }
        reports.retain(|&node, _| node == node_id || voters.contains(&node));
        SurveyResult { survey: self, node_id, configurations, voters, reports, learner_reports, loss_term }
    }
}

impl Report {
    fn new_empty(active_configuration: Configuration) -> Self {
        let (condition, last_position) = (ReplicaCondition::Lost, LogPosition::default());
        Self {
            term: 0,
            condition,
            last_position,
            target: None,
            active_configuration,
            recovery_id: None,
            requester_incarnation: None,
            is_ticket_valid: false,
            proof_validity: Duration::ZERO,
            log_only_base: None,
        }
    }

    /// Whether the log that ends at `best_position` has every committed entry that this replica acknowledged.
    fn is_covered_by(&self, best_position: LogPosition) -> bool {
        self.condition == ReplicaCondition::Intact || self.target.is_some_and(|target| target <= best_position)
    }

    /// Returns the configuration that decides whether the replica is a voter.
    fn select_configuration<'a>(&'a self, committed: &'a Configuration) -> &'a Configuration {
        let active = &self.active_configuration;
        // The voters refuse a node that only a configuration from a forked log names.
        if active.version() > committed.version() && !committed.follows(self.last_position) {
            active
        } else {
            committed
        }
    }

    fn has_kept_disk(&self) -> bool {
        self.condition <= ReplicaCondition::Recovering
    }
}

impl SurveyResult<'_> {
    /// `partial_ticks` is the time for which [`Self::find_grace_ticks`] has had a result.
    pub fn decide(&self, partial_ticks: u32) -> Decision {
        let Some((source, best_position)) = self.find_source() else {
            return Decision::AwaitAnswers;
        };
        let catch_up = |starts_generation| Decision::CatchUp { source, target: best_position, starts_generation };
        let (configuration, own_report) = (&self.configurations[0], &self.reports[&self.node_id]);
        let is_covered = |report: &Report| report.is_covered_by(best_position);
        let is_voter = self.voters.contains(&self.node_id);
        let is_complete = if is_voter {
            self.list_missing_nodes().next().is_none() || self.find_grace_ticks().is_some_and(|it| partial_ticks >= it)
        } else {
            // No candidate can count a learner's promises, so it need not wait for the dead voter that it replaces.
            configuration.has_member(self.node_id) && self.has_quorums(is_covered)
        };
        if !is_complete {
            return Decision::AwaitAnswers;
        } else if best_position == LogPosition::default() {
            return Decision::AwaitData;
        } else if is_covered(own_report) {
            return Decision::KeepTarget { source };
        } else if !is_voter {
            return catch_up(false);
        }

        let confirmation = self.survey.confirmation.as_ref();
        let has_started = best_position > BOOTSTRAP_POSITION
            || !configuration.is_initial()
            || confirmation.is_some_and(|confirmation| confirmation.has_started);
        let is_bootstrapped = own_report.condition == ReplicaCondition::Bootstrapped;
        let has_uncovered_majority = self.could_commit_with_silent_voters(|report| !is_covered(report));
        // No entry or split is committed without one of that majority, so they were bootstrapped a second time.
        let has_bootstrapped_majority =
            self.could_commit_alone(|report| report.condition == ReplicaCondition::Bootstrapped && !is_covered(report));
        if is_bootstrapped && has_bootstrapped_majority && has_started {
            return Decision::RepeatedBootstrap;
        }
        let has_lost_majority = self.could_commit_alone(|report| !is_covered(report) && !report.has_kept_disk());
        let generation = extract_generation(self.find_highest_term());
        let starts_generation = self.may_lack_entries(best_position);

        // A state from before a split has the child's range too, and would replace a child that may have lost nothing.
        let lost_split = configuration.splits().iter().find(|split| !best_position.includes(split.position));
        let overlapping_shard = confirmation.and_then(|it| it.next_shard).filter(|&(_, first_hash)| {
            // A generation without an entry is an operator's, who has chosen the range on another replica.
            starts_generation
                && generation == extract_generation(best_position.term)
                && configuration.range().is_some_and(|range| range.contains(first_hash))
        });
        if let Some(child) = lost_split.map(|split| ShardId(split.child)).or(overlapping_shard.map(|(shard, _)| shard))
        {
            return Decision::Wait(RecoveryWaitReason::LostSplit { child });
        } else if self.has_unmerged_states(best_position) {
            return Decision::Wait(RecoveryWaitReason::UnmergedSalvage);
        }

        let is_controller = configuration.range().is_none();
        // One bootstrapped disk beside empty ones is more likely a forgotten flag than a new cluster.
        let is_new_cluster = has_bootstrapped_majority && !has_started;
        let is_confirmed = confirmation.is_some() && self.survey.elapsed_ticks < CONFIRMATION_LIFETIME_TICKS;
        // A bootstrapped disk may replace one that knew of a move, and the rest of its majority may be old.
        let may_have_moved =
            has_uncovered_majority && self.reports.values().any(|it| !is_covered(it) && !it.has_kept_disk());
        if !is_controller
            && (starts_generation || may_have_moved)
            && (!is_confirmed || self.survey.is_reboot_confirmation)
        {
            Decision::Wait(RecoveryWaitReason::UnconfirmedMap)
        } else if !is_controller && has_uncovered_majority && !is_confirmed {
            Decision::Wait(RecoveryWaitReason::UnconfirmedReboot)
        } else if is_controller && has_lost_majority && generation > extract_generation(best_position.term) {
            // An operator has started this generation on another replica, and it has no entry yet.
            catch_up(false)
        } else if is_controller && has_lost_majority && is_bootstrapped && is_new_cluster && !is_confirmed {
            Decision::Wait(RecoveryWaitReason::UnconfirmedMap)
        } else if is_controller && has_lost_majority && (!is_confirmed || (is_bootstrapped && !is_new_cluster)) {
            Decision::Wait(RecoveryWaitReason::LostController)
        } else if starts_generation && !(is_confirmed && self.survey.may_start_generation) {
            Decision::Wait(RecoveryWaitReason::UnconfirmedMap)
        } else {
            catch_up(starts_generation)
        }
    }

    /// Whether the replica may resume with its own log: its disk is current, and no copy of it can use `proof` later.
    pub fn accepts_shutdown_proof(&self, proof: &ShutdownProof, is_revoked: bool) -> bool {
        self.loss_term.is_none() && (self.confirms_shutdown_proof(proof) || (is_revoked && !proof.has_rebooted))
    }

    /// Whether every holder has confirmed `proof`, and every other survey of this node would have asked one of them.
    pub fn confirms_shutdown_proof(&self, proof: &ShutdownProof) -> bool {
        let is_included = |node: NodeId| node == self.node_id || proof.tickets.contains_key(&node.0);
        proof.tickets.keys().all(|&holder| self.reports.get(&NodeId(holder)).is_some_and(|it| it.is_ticket_valid))
            && self.configurations.iter().all(|it| !it.has_next_voters() && it.is_quorum(is_included))
    }

    /// Whether the log from which the shard would continue may lack a committed entry.
    pub fn starts_generation(&self) -> bool {
        self.find_source().is_some_and(|(_, position)| self.may_lack_entries(position))
    }

    /// Whether a majority has rebooted, and nothing shows that its disks are the latest.
    pub fn has_unverified_majority(&self) -> bool {
        let has_rebooted = |report: &Report| report.condition == ReplicaCondition::Recovering;
        match self.has_silent_voter() {
            true => self.could_commit_with_silent_voters(has_rebooted),
            false => self.could_commit_alone(has_rebooted),
        }
    }

    /// Whether this replica is a voter, and another one has not answered.
    pub fn has_silent_voter(&self) -> bool {
        self.voters.contains(&self.node_id) && self.voters.iter().any(|node| !self.reports.contains_key(node))
    }

    /// If the survey can end without its silent voters, returns how long it first waits for them.
    pub fn find_grace_ticks(&self) -> Option<u32> {
        let (_, best_position) = self.find_source()?;
        let can_end = self.has_silent_voter()
            && self.list_missing_nodes().all(|node| self.voters.contains(&node))
            && self.tolerates_unknown_voters(best_position)
            && !self.may_lack_entries(best_position);
        let is_covered = self.has_quorums(|report| report.is_covered_by(best_position));
        can_end.then_some(if is_covered { COVERED_GRACE_TICKS } else { UNCOVERED_GRACE_TICKS })
    }

    /// Lists the nodes that the survey asks.
    pub fn list_surveyed_nodes(&self) -> impl Iterator<Item = NodeId> {
        let learners = self.configurations[0].list_learners();
        BTreeSet::from_iter(self.voters.iter().copied().chain(learners).chain(self.list_possible_members())).into_iter()
    }

    pub fn list_missing_nodes(&self) -> impl Iterator<Item = NodeId> {
        let Survey { reports, vacant_nodes, .. } = self.survey;
        let silent_members =
            self.list_possible_members().filter(|node| !reports.contains_key(node) && !vacant_nodes.contains(node));
        self.voters.iter().copied().filter(|node| !self.reports.contains_key(node)).chain(silent_members)
    }

    /// Whether the nodes whose reports satisfy `is_included` are a quorum in every configuration.
    pub fn has_quorums(&self, is_included: impl Fn(&Report) -> bool) -> bool {
        let is_included = |node| self.reports.get(&node).is_some_and(&is_included);
        self.configurations.iter().all(|configuration| configuration.is_quorum(is_included))
    }

    /// Whether the nodes that have answered can commit in every configuration, which also takes two full replicas.
    pub fn can_commit(&self) -> bool {
        self.configurations
            .iter()
            .all(|configuration| configuration.can_commit(|node| self.reports.contains_key(&node)))
    }

    /// Returns the most up-to-date log from which the nodes that have answered can continue, and its node.
    pub fn find_best_usable_log(&self) -> Option<(NodeId, LogPosition)> {
        self.select_best_log(true, |node| self.can_lead(node))
    }

    /// Whether `node` has a state, or a full replica that has answered can continue from its log.
    pub fn can_lead(&self, node: NodeId) -> bool {
        let report = self.reports.get(&node).or(self.learner_reports.get(&node));
        report.and_then(|it| it.log_only_base).is_none_or(|base| self.has_full_replica_with(base))
    }

    /// Returns the most up-to-date log that is not stranded, and its node.
    fn find_best_log(&self, includes_learners: bool) -> Option<(NodeId, LogPosition)> {
        self.select_best_log(includes_learners, |node| !self.is_stranded(node))
    }

    fn has_full_replica_with(&self, position: LogPosition) -> bool {
        self.reports
            .values()
            .any(|report| report.log_only_base.is_none() && report.last_position.may_have_entry(position))
    }

    /// Whether every full voter has answered without the committed entry after which the log of `node` starts.
    ///
    /// A running shard compacts that log, so after a confirmation only a base that precedes every answer counts.
    fn is_stranded(&self, node: NodeId) -> bool {
        let report = self.reports.get(&node).or(self.learner_reports.get(&node));
        let Some(mut base) = report.and_then(|it| it.log_only_base) else { return false };
        if self.survey.confirmation.is_some() && node != self.node_id {
            base = base.min(self.survey.earlier_log_bases.get(&node).copied().unwrap_or_default());
        }
        let is_log_only = |node: NodeId| self.configurations.iter().any(|it| it.is_log_only(node));
        !self.has_full_replica_with(base)
            && self.voters.iter().all(|&it| self.reports.contains_key(&it) || is_log_only(it))
    }

    fn select_best_log(
        &self,
        includes_learners: bool,
        is_included: impl Fn(NodeId) -> bool,
    ) -> Option<(NodeId, LogPosition)> {
        let candidates = self.reports.iter().filter(|&(&node, _)| self.is_candidate(node));
        // Of equal logs, the last one of a full replica wins.
        let learners = self.learner_reports.iter().filter(|_| includes_learners);
        learners
            .chain(candidates)
            .filter(|&(&node, _)| is_included(node))
            .max_by_key(|(_, report)| (report.last_position, report.log_only_base.is_none()))
            .map(|(&node, report)| (node, report.last_position))
    }

    /// Whether `node` has answered, and can campaign without a nomination.
    pub fn is_candidate(&self, node: NodeId) -> bool {
        self.reports.get(&node).is_some_and(|it| it.select_configuration(&self.configurations[0]).has_voter(node))
    }

    pub fn find_highest_term(&self) -> u64 {
        self.reports.values().chain(self.learner_reports.values()).map(|report| report.term).fold(0, u64::max)
    }

    /// Whether the log that ends at `best_position` may lack a committed entry.
    fn may_lack_entries(&self, best_position: LogPosition) -> bool {
        let is_uncovered = |report: &Report| !report.is_covered_by(best_position);
        let has_lost_disk = self.reports.values().any(|it| is_uncovered(it) && it.condition == ReplicaCondition::Lost);
        let generation = extract_generation(self.find_highest_term());
        (has_lost_disk && self.could_commit_alone(is_uncovered) && !self.tolerates_unknown_voters(best_position))
            || self.loss_term.is_some_and(|term| extract_generation(term) == generation)
            || self.reports.iter().any(|(&node, it)| it.last_position > best_position && self.is_stranded(node))
    }

    /// Whether each quorum has a voter whose entries reach `best_position`, even if one more disk is old than is known.
    ///
    /// A voter is unknown if it is silent, or has lost its disk and is not covered.
    fn tolerates_unknown_voters(&self, best_position: LogPosition) -> bool {
        let mut voter_sets = self.configurations.iter().flat_map(Configuration::list_voter_sets);
        self.survey.may_be_partial
            && voter_sets.all(|voters| {
                let reports = || voters.iter().filter_map(|node| self.reports.get(node));
                let covered_count = reports().filter(|it| it.is_covered_by(best_position)).count();
                let known_count = reports().filter(|it| it.is_covered_by(best_position) || it.has_kept_disk()).count();
                let quorum = raft::majority(voters.len());
                covered_count >= quorum || known_count > quorum || known_count == voters.len()
            })
    }

    /// Whether another incomplete state may have what that at `best_position` lacks, and no operator has chosen that one.
    fn has_unmerged_states(&self, best_position: LogPosition) -> bool {
        let reports = || self.reports.values().chain(self.learner_reports.values());
        best_position.find_incomplete_rank().is_some_and(|rank| !rank.has_all_disks())
            && reports().all(|it| it.target != Some(best_position))
            && reports()
                .any(|it| it.last_position != best_position && it.last_position.find_incomplete_rank().is_some())
    }

    /// Returns the log to continue from. No commit has counted a learner's, so it matters only if the voters lost entries.
    fn find_source(&self) -> Option<(NodeId, LogPosition)> {
        let (_, voter_position) = self.find_best_log(false)?;
        // A forced recovery may have chosen a learner's log, although the voters have only rebooted.
        let awaits_learner = self.could_commit_alone(|report| report.target.is_some_and(|it| it > voter_position));
        self.find_best_log(awaits_learner || self.may_lack_entries(voter_position))
    }

    /// Lists the other nodes to which the group may have moved in forgotten entries. A majority that has only rebooted,
    /// and has the controller's latest target, waits for none: one of its learners may be dead.
    fn list_possible_members(&self) -> impl Iterator<Item = NodeId> {
        let confirmation = self.survey.confirmation.iter().filter(|confirmation| {
            self.survey.may_start_generation
                || self.reports.values().any(|report| !report.has_kept_disk())
                || confirmation.target_version > self.configurations[0].target_version()
        });
        let nodes = confirmation.flat_map(|confirmation| {
            confirmation.nodes.iter().copied().chain(self.configurations.iter().flat_map(Configuration::list_members))
        });
        let nodes = BTreeSet::from_iter(nodes).into_iter();
        nodes.filter(|&node| node != self.node_id && !self.voters.contains(&node))
    }

    /// Whether the nodes whose reports satisfy `is_included` could have committed entries without any other.
    fn could_commit_alone(&self, is_included: impl Fn(&Report) -> bool) -> bool {
        let is_included = |node| self.reports.get(&node).is_some_and(&is_included);
        self.configurations.iter().any(|configuration| configuration.could_commit_alone(is_included))
    }

    /// Like [`Self::could_commit_alone`], but includes the voters that have not answered.
    fn could_commit_with_silent_voters(&self, is_included: impl Fn(&Report) -> bool) -> bool {
        let is_included = |node| self.reports.get(&node).is_none_or(&is_included);
        self.configurations.iter().any(|configuration| configuration.could_commit_alone(is_included))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn voter_whose_own_log_makes_it_a_learner_is_a_source_that_needs_a_nomination() {
        let (voters, learner) = ([0, 1, 3].map(NodeId), NodeId(3));
        let committed = Configuration::new(None, &voters);
        let target = crate::configuration::Target::new(1, &voters, &[]);
        let active = Configuration::new(None, &[0, 1, 2].map(NodeId)).plan_step(&target, |_| true).unwrap();
        let last_position = LogPosition { term: 5, index: 9 };
        let mut survey = Survey::new(1, 1, committed.clone(), None, ruvo_protocol::MIN_FEATURE_VERSION);
        survey.reports.insert(NodeId(1), Report::new_empty(committed.clone()));
        survey.reports.insert(learner, Report { last_position, ..Report::new_empty(active) });
        let result = survey.collect_reports(NodeId(0), Report::new_empty(committed), None);
        assert_eq!(result.find_source(), Some((learner, last_position)));
        assert!(!result.is_candidate(learner));
    }
}
