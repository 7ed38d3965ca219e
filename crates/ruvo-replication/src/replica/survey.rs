//! The answers of a shard's replicas to one that recovers, and what follows from them.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_protocol::{NodeId, ShardId};

use crate::position::{BOOTSTRAP_POSITION, extract_generation};
use crate::{Configuration, Confirmation, LogPosition, RecoveryScope, RecoveryWaitReason, ReplicaCondition};

/// A confirmation authorizes a fence for this long. Afterwards the replica requests another one.
const CONFIRMATION_LIFETIME_TICKS: u32 = 20;

/// One round of questions to the other replicas.
pub(super) struct Survey {
    pub nonce: u64,
    /// The newest committed configuration. The survey starts again with a newer one, whose added voters may have
    /// answered before they had the log.
    configuration: Configuration,
    pub reports: BTreeMap<NodeId, Report>,
    /// The nodes that have answered that they have no replica.
    pub vacant_nodes: BTreeSet<NodeId>,
    /// It precedes every answer.
    confirmation: Option<Confirmation>,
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
    pub active_configuration: Configuration,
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
}

/// What a replica does about a survey. `docs/replication.md` has the table.
pub(super) enum Decision {
    AwaitAnswers,
    /// Only an operator may start a shard from nothing: the disks may just not be mounted.
    AwaitData,
    Wait(RecoveryWaitReason),
    /// The replica's present target is still reachable.
    KeepTarget,
    /// The replica's disk was bootstrapped, although its shard has had a leader.
    RepeatedBootstrap,
    CatchUp {
        target: LogPosition,
        starts_generation: bool,
    },
}

impl Survey {
    pub fn new(nonce: u64, configuration: Configuration, confirmation: Option<Confirmation>) -> Self {
        let (reports, vacant_nodes, elapsed_ticks, wait_reason) = Default::default();
        Self { nonce, configuration, reports, vacant_nodes, confirmation, elapsed_ticks, wait_reason }
    }

    pub fn tick(&mut self) {
        self.elapsed_ticks = self.elapsed_ticks.saturating_add(1);
    }

    pub fn collect_reports(&self, node_id: NodeId, own_report: Report) -> SurveyResult<'_> {
        let mut reports = self.reports.clone();
        reports.insert(node_id, own_report);
        let mut configurations = vec![self.configuration.clone()];
        let reported = reports.values().map(|report| &report.active_configuration);
        configurations.extend(reported.filter(|active| active.version() > self.configuration.version()).cloned());
        let voters = BTreeSet::from_iter(configurations.iter().flat_map(|configuration| {
            configuration.list_members().filter(|&node| configuration.has_present_or_next_voter(node))
        }));
        reports.retain(|&node, _| node == node_id || voters.contains(&node));
        SurveyResult { survey: self, node_id, configurations, voters, reports }
    }
}

impl Report {
    /// Whether the log that ends at `best_position` has every committed entry that this replica acknowledged.
    fn is_covered_by(&self, best_position: LogPosition) -> bool {
        self.condition == ReplicaCondition::Intact || self.target.is_some_and(|target| target <= best_position)
    }

    fn has_kept_disk(&self) -> bool {
        self.condition <= ReplicaCondition::Recovering
    }
}

impl SurveyResult<'_> {
    /// `loss_term` is the term in which a peer proved that committed entries are missing.
    pub fn decide(&self, loss_term: Option<u64>) -> Decision {
        let Some((_, best_position)) = self.find_best_log() else { return Decision::AwaitAnswers };
        let (configuration, own_report) = (&self.configurations[0], &self.reports[&self.node_id]);
        let is_covered = |report: &Report| report.is_covered_by(best_position);
        let is_voter = self.voters.contains(&self.node_id);
        let is_complete = if is_voter {
            self.list_missing_nodes().next().is_none()
        } else {
            // No candidate can count a learner's promises, so it need not wait for the dead voter that it replaces.
            configuration.has_member(self.node_id) && self.has_quorums(is_covered)
        };
        if !is_complete {
            return Decision::AwaitAnswers;
        } else if best_position == LogPosition::default() {
            return Decision::AwaitData;
        } else if is_covered(own_report) {
            return Decision::KeepTarget;
        } else if !is_voter {
            return Decision::CatchUp { target: best_position, starts_generation: false };
        }

        let confirmation = self.survey.confirmation.as_ref();
        let has_started = best_position > BOOTSTRAP_POSITION
            || !configuration.is_initial()
            || confirmation.is_some_and(|confirmation| confirmation.has_started);
        let is_bootstrapped = own_report.condition == ReplicaCondition::Bootstrapped;
        let has_uncovered_majority = self.could_commit_alone(|report| !is_covered(report));
        // No entry or split is committed without one of that majority, so they were bootstrapped a second time.
        let has_bootstrapped_majority =
            self.could_commit_alone(|report| report.condition == ReplicaCondition::Bootstrapped && !is_covered(report));
        if is_bootstrapped && has_bootstrapped_majority && has_started {
            return Decision::RepeatedBootstrap;
        }
        let has_lost_majority = self.could_commit_alone(|report| !is_covered(report) && !report.has_kept_disk());
        let has_lost_disk =
            self.reports.values().any(|report| !is_covered(report) && report.condition == ReplicaCondition::Lost);
        let generation = extract_generation(self.find_highest_term());
        let starts_generation = (has_uncovered_majority && has_lost_disk)
            || loss_term.is_some_and(|term| extract_generation(term) == generation);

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
        }

        let is_controller = configuration.range().is_none();
        let is_confirmed = confirmation.is_some() && self.survey.elapsed_ticks < CONFIRMATION_LIFETIME_TICKS;
        // A bootstrapped disk may replace one that knew of a move, and the rest of its majority may be old.
        let may_have_moved =
            has_uncovered_majority && self.reports.values().any(|it| !is_covered(it) && !it.has_kept_disk());
        if !is_controller && (starts_generation || may_have_moved) && !is_confirmed {
            Decision::Wait(RecoveryWaitReason::UnconfirmedMap)
        } else if is_controller && has_lost_majority && generation > extract_generation(best_position.term) {
            // An operator has started this generation on another replica, and it has no entry yet.
            Decision::CatchUp { target: best_position, starts_generation: false }
        } else if is_controller && has_lost_majority && is_bootstrapped && !has_started && !is_confirmed {
            Decision::Wait(RecoveryWaitReason::UnconfirmedMap)
        } else if is_controller && has_lost_majority && (!is_confirmed || (is_bootstrapped && has_started)) {
            Decision::Wait(RecoveryWaitReason::LostController)
        } else if is_controller && starts_generation && !is_confirmed {
            Decision::Wait(RecoveryWaitReason::UnconfirmedMap)
        } else {
            Decision::CatchUp { target: best_position, starts_generation }
        }
    }

    /// Returns the configuration that gives the shard the hashes of `scope`, unless the committed one does.
    pub fn build_scoped_configuration(
        &self,
        scope: RecoveryScope,
        best_position: LogPosition,
    ) -> Option<Configuration> {
        let configuration = &self.configurations[0];
        match scope {
            _ if best_position == LogPosition::default() => None,
            RecoveryScope::FormerRange => configuration.build_without_splits_after(best_position),
            RecoveryScope::OwnRange => {
                // Only the controller knows of this split.
                let (child, first_hash) = self.survey.confirmation.as_ref()?.next_shard?;
                configuration.build_split(child, first_hash, best_position)
            }
        }
    }

    /// Whether a majority has rebooted, and nothing shows that its disks are the latest.
    pub fn has_unverified_majority(&self) -> bool {
        self.could_commit_alone(|report| report.condition == ReplicaCondition::Recovering)
    }

    /// Lists the nodes whose answers the survey needs.
    pub fn list_surveyed_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().copied().chain(self.list_possible_members())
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

    /// Returns the most up-to-date log of a replica that can campaign. No commit has counted any other.
    pub fn find_best_log(&self) -> Option<(NodeId, LogPosition)> {
        let committed = &self.configurations[0];
        let candidates = self.reports.iter().filter(|&(&node, Report { active_configuration: active, .. })| {
            if active.version() > committed.version() { active } else { committed }.has_voter(node)
        });
        candidates.map(|(&node, report)| (node, report.last_position)).max_by_key(|&(_, position)| position)
    }

    pub fn find_highest_term(&self) -> u64 {
        self.reports.values().map(|report| report.term).fold(0, u64::max)
    }

    /// Lists the other nodes to which the group may have moved in forgotten entries, once it is about to start an epoch.
    fn list_possible_members(&self) -> impl Iterator<Item = NodeId> {
        let nodes = self.survey.confirmation.iter().flat_map(|confirmation| {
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
}
