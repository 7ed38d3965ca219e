//! Which configuration a replica follows, how a leader changes it, and when a replica is removed.
//!
//! A configuration takes effect when it is appended. A leader appends one only after it has committed an entry of its
//! term and the previous configuration, and it never removes itself.

use std::sync::Arc;

use ruvo_protocol::NodeId;

use super::Replica;
use super::raft_core::Transition;
use super::removal::Removal;
use crate::configuration::Target;
use crate::context::Context;
use crate::message::{Body, Control};
use crate::position::extract_generation;
use crate::record::ReplicaRecord;
use crate::wal_record::ReplicaUpdate;
use crate::{Configuration, Event, LogPosition, ReplicaCondition, is_recovered_epoch};

/// How long a leader stays in a joint configuration whose next voters are unhealthy, before it reverts the change.
const JOINT_TIMEOUT_TICKS: u32 = 10;

pub(super) struct Membership {
    /// The configuration that decides elections and commits: the newer of the last logged one and `observed`.
    pub active: Arc<Configuration>,
    /// The configuration as of the durable checkpoint.
    pub checkpointed: Arc<Configuration>,
    /// The newest configuration with this member that the node or a peer knew to be committed. A log that lacks it
    /// wins an election only after a loss, and then the shard continues with the members that it last had.
    observed: Option<Arc<Configuration>>,
    /// The newest configuration in `observed` that had a log position. That of a forced recovery has none yet.
    last_positioned: Option<Arc<Configuration>>,
    pub removal: Option<Removal>,
    /// The version of the latest removal that an operator has overridden by a forced recovery, or 0.
    pub overridden_version: u64,
    target: Target,
    /// The last configuration that a flush found committed in the log.
    committed: Arc<Configuration>,
    /// The version of the last [`Event::ConfigurationChanged`].
    reported_version: Option<u64>,
}

impl Membership {
    pub fn new(record: &ReplicaRecord, hard_state: &ReplicaUpdate) -> Self {
        let observed = record.observed_configuration.iter().chain(hard_state.observed_configuration.as_deref());
        let configuration = Arc::new(record.configuration.clone());
        Self {
            active: Arc::clone(&configuration),
            checkpointed: Arc::clone(&configuration),
            observed: observed.max_by_key(|it| it.version()).cloned().map(Arc::new),
            last_positioned: None,
            removal: None,
            overridden_version: 0,
            target: Target::default(),
            committed: configuration,
            reported_version: None,
        }
    }
}

impl Replica {
    /// The configuration of the state that the node has once it has polled every event.
    pub fn applied_configuration(&self) -> &Arc<Configuration> {
        self.find_configuration(self.applied.position.index - u64::from(self.is_splitting()))
    }

    pub fn has_member(&self, node: NodeId) -> bool {
        self.membership.active.has_member(node)
    }

    pub(super) fn is_voter(&self) -> bool {
        self.membership.active.has_voter(self.node_id())
    }

    pub fn list_other_members(&self) -> impl Iterator<Item = NodeId> {
        self.membership.active.list_members().filter(|&node| node != self.node_id())
    }

    pub fn set_target(&mut self, target: Target) {
        if target.version > self.membership.target.version {
            self.membership.target = target;
        }
    }

    /// Handles a `configuration` that was committed at some time. It ignores an invalid or refuted one.
    pub fn observe_configuration(&mut self, configuration: &Configuration, context: &mut Context) {
        let Membership { removal, overridden_version, .. } = &self.membership;
        let removal_version = removal.as_ref().map_or(*overridden_version, |removal| removal.configuration.version());
        if configuration.version() <= self.newest_committed_configuration().version().max(removal_version)
            || !(configuration.is_valid() || *configuration == Configuration::new_retired())
            || self.newest_committed_configuration().refutes(configuration)
        {
            return;
        }
        if !configuration.has_member(self.node_id()) {
            self.record_removal(configuration.clone(), context);
        } else if !self.is_leader() || configuration.version() > self.membership.active.version() {
            if self.is_leader() {
                // It was deposed, or its history replaced a lost one without a recovery and may overlap another shard.
                self.step_down(self.raft.term(), context);
            }
            let previous = self.membership.observed.take().filter(|it| it.entry_position().is_some());
            self.membership.last_positioned = previous.or(self.membership.last_positioned.take());
            (self.membership.observed, self.membership.removal) = (Some(Arc::new(configuration.clone())), None);
            self.update_active_configuration(context);
            // If another history has added this node again, its leader now gets the proof of the conflict.
            self.recovery.fences.has_conflict = false;
            self.require_write(context);
            if configuration.entry_position().is_some() && self.find_missed_entry().is_some() {
                tracing::error!(shard = %self.shard, "the log has forked before a committed configuration");
                self.start_recovery(ReplicaCondition::Lost, context);
            } else {
                self.restart_survey(context);
            }
        }
    }

    /// Returns how up-to-date the log is as of `index`. A forked log ranks below the committed entry that it lacks,
    /// however high its terms are, so that it supersedes no log with that entry.
    pub(super) fn rank_log(&self, index: u64) -> LogPosition {
        let position = self.demote_lost_position(self.log().get_position(index));
        self.find_missed_entry().map_or(position, |entry| position.min(LogPosition { index: entry.index - 1, ..entry }))
    }

    /// Returns the entry of a committed configuration that the log has passed without containing it. Only a quorum of
    /// old disks, in an earlier configuration, creates such a log.
    pub(super) fn find_missed_entry(&self) -> Option<LogPosition> {
        let (committed, last_position) = (self.newest_committed_configuration(), self.log().last_position());
        let fallback = self.membership.last_positioned.as_ref().filter(|_| committed.entry_position().is_none());
        let committed = fallback.unwrap_or(committed);
        committed.entry_position().filter(|&entry| {
            self.find_configuration(last_position.index).version() < committed.version()
                && entry <= last_position
                && extract_generation(entry.term) == extract_generation(last_position.term)
        })
    }

    /// Returns the configuration as of `index`, which must not precede the checkpoint.
    pub(super) fn find_configuration(&self, index: u64) -> &Arc<Configuration> {
        let logged = self.log().find_configuration(self.checkpoint.position.index, index);
        logged.unwrap_or(&self.membership.checkpointed)
    }

    pub fn newest_committed_configuration(&self) -> &Arc<Configuration> {
        self.select_newer_configuration(self.find_configuration(self.commit_index()))
    }

    pub fn is_newest_configuration_logged(&self) -> bool {
        Arc::ptr_eq(self.newest_committed_configuration(), self.find_configuration(self.commit_index()))
    }

    /// Keeps the newest committed configuration when a snapshot, which may be older, replaces the state.
    pub(super) fn retain_committed_configuration(&mut self) {
        self.membership.observed = Some(Arc::clone(self.newest_committed_configuration()));
    }

    /// Call it after the log or the observed configuration has changed.
    pub(super) fn update_active_configuration(&mut self, context: &mut Context) {
        let active = self.select_newer_configuration(self.find_configuration(self.log().last_index()));
        if Arc::ptr_eq(active, &self.membership.active) {
            return;
        }
        let active = Arc::clone(active);
        let previous = std::mem::replace(&mut self.membership.active, active);
        if !self.membership.active.keeps_voters(&previous) {
            self.shutdown.revoke_all_tickets();
        }
        context.have_members_changed = true;
        self.update_followers();
        self.run_transition(Transition::SetMembers(Arc::clone(&self.membership.active)), context);
    }

    /// Whether the log lacks a committed configuration, although no recovery has started an epoch since.
    pub(super) fn has_lost_configuration(&self) -> bool {
        let logged = self.find_configuration(self.log().last_index());
        !Arc::ptr_eq(&self.membership.active, logged)
            && extract_generation(logged.version()) == extract_generation(self.raft.term())
    }

    /// Whether a log that ends at `position` is behind this one, or lacks a committed configuration of its generation.
    pub(super) fn is_outdated_log(&self, position: LogPosition) -> bool {
        position < self.log().last_position() || self.newest_committed_configuration().follows(position)
    }

    /// Whether `node` claims to lead `term` although it is no member. It has either joined since, which its configuration
    /// shows, or former voters have elected it from old disks. A later generation is a recovery, which may choose any nodes.
    pub(super) fn is_unknown_leader(&self, node: NodeId, term: u64) -> bool {
        let committed = self.newest_committed_configuration();
        !self.has_member(node)
            && !committed.has_member(node)
            && term >= self.raft.term()
            && extract_generation(term) <= extract_generation(committed.version())
    }

    /// Makes a new leader log an epoch if its generation has none, and the members if its log has older ones.
    pub(super) fn append_recovery_entry(&mut self, epoch: u64, context: &mut Context) {
        let (active, logged) = (&self.membership.active, self.find_configuration(self.log().last_index()));
        let configuration = if is_recovered_epoch(epoch) {
            let position = LogPosition { term: self.raft.term(), index: self.log().last_index() + 1 };
            active.build_recovered_with_splits(logged, position)
        } else if !Arc::ptr_eq(active, logged) {
            active.build_recovered(logged, self.raft.term())
        } else if epoch != 0 {
            Configuration::clone(logged)
        } else {
            return;
        };
        self.append_control_entry(Control { epoch, configuration }, context);
    }

    /// Whether this is a leader that may append a configuration.
    pub(super) fn can_change_configuration(&self) -> bool {
        self.is_leader()
            && self.is_full_voter()
            && !self.raft.is_transferring_leadership()
            && self.raft.has_committed_in_current_term()
            && self.is_configuration_committed()
            && self.find_removal().is_none()
    }

    /// Whether the log has the active configuration in a committed entry, or in the checkpoint.
    pub(super) fn is_configuration_committed(&self) -> bool {
        Arc::ptr_eq(self.find_configuration(self.commit_index()), &self.membership.active)
    }

    /// Whether the members differ from a target that this replica knows.
    pub(super) fn is_changing_members(&self) -> bool {
        let Membership { active, target, .. } = &self.membership;
        !active.is_settled() || target.version > active.target_version()
    }

    /// Reacts to a newly committed configuration, and on a leader starts the next step toward the target.
    pub(super) fn advance_membership(&mut self, context: &mut Context) {
        let committed = self.find_configuration(self.commit_index());
        if committed.version() != self.membership.committed.version() {
            let committed = Arc::clone(committed);
            let previous = std::mem::replace(&mut self.membership.committed, committed);
            self.announce_committed_configuration(&previous, context);
        }
        if self.is_changing_members() && self.can_change_configuration() {
            let successor = if self.membership.active.is_joint() {
                self.plan_joint_step(context)
            } else {
                self.membership.active.plan_step(&self.membership.target, |node| self.is_healthy(node))
            };
            if let Some(configuration) = successor {
                tracing::info!(shard = %self.shard, ?configuration, "changing the members");
                self.append_control_entry(Control { epoch: 0, configuration }, context);
            }
        }
    }

    pub(super) fn report_configuration(&mut self, context: &mut Context) {
        let version = Some(self.newest_committed_configuration().version());
        if std::mem::replace(&mut self.membership.reported_version, version) != version {
            context.emit(Event::ConfigurationChanged { shard: self.shard });
        }
    }

    /// Tells `node` the newest committed configuration, which may have removed it.
    pub fn send_configuration(&self, node: NodeId, context: &mut Context) {
        let configuration = Box::new(Configuration::clone(self.newest_committed_configuration()));
        self.send_now(node, Body::CommittedConfiguration(configuration), context);
    }

    /// Makes both this replica and that of `node` learn the newer of their committed configurations.
    pub(super) fn exchange_configurations(&self, node: NodeId, context: &mut Context) {
        self.send_configuration(node, context);
        self.send_now(node, Body::ConfigurationRequest(()), context);
    }

    /// Only a leader invites: a replica that was removed without knowing it cannot be elected.
    pub(super) fn handle_missing_replica(&self, node: NodeId, context: &mut Context) {
        let configuration = self.newest_committed_configuration();
        if self.is_leader() && self.raft.has_committed_in_current_term() && configuration.has_member(node) {
            self.send_now(node, Body::Invitation(Box::new(Configuration::clone(configuration))), context);
        }
    }

    fn announce_committed_configuration(&mut self, previous: &Configuration, context: &mut Context) {
        // After a reboot, the commit index decides which nodes a survey waits for.
        self.schedule_write(context);
        if self.is_leader() {
            for node in previous.list_members().filter(|&node| !self.membership.committed.has_member(node)) {
                self.send_configuration(node, context);
            }
            self.run_transition(Transition::BroadcastAppend, context);
        }
    }

    /// Leaves the joint configuration, or first transfers the leadership to one of the next voters.
    fn plan_joint_step(&mut self, context: &mut Context) -> Option<Configuration> {
        let active = Arc::clone(&self.membership.active);
        if !active.can_complete_change(|node| self.is_healthy(node)) {
            if self.count_joint_ticks() < JOINT_TIMEOUT_TICKS {
                return None;
            }
            if active.list_previous_voters().any(|node| node == self.node_id()) {
                return Some(active.leave_joint(false));
            }
        }
        if active.list_next_voters().any(|node| node == self.node_id()) {
            return Some(active.leave_joint(true));
        }
        let successor = active.list_next_voters().find(|&node| self.is_healthy(node) && !active.is_log_only(node))?;
        self.transfer_leadership(successor, context);
        None
    }

    fn select_newer_configuration<'a>(&'a self, logged: &'a Arc<Configuration>) -> &'a Arc<Configuration> {
        self.membership.observed.as_ref().filter(|observed| observed.version() > logged.version()).unwrap_or(logged)
    }
}
