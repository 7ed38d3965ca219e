//! What a replica does about a committed configuration that excludes it.
//!
//! | Evidence | Result |
//! |---|---|
//! | The configuration follows a recovery that the replica missed | It is superseded: it stops, preserves its state, and goes |
//! | The replica has committed another entry at that index or one in a later term, or completes a read that starts afterwards | A conflict |
//! | Its leader sent the configuration | The change is in its own history: it goes |
//! | It loses its leader instead, or has resumed with a majority of rebooted disks | It preserves its state, and goes |
//! | Otherwise: it has no leader, and its group cannot have continued without the one that changed | It goes |
//!
//! A conflict means that two groups have continued one log. The replica stops and keeps its state, until an operator
//! discards it or forces a recovery from it.

use ruvo_protocol::NodeId;
use ruvo_storage::WriteBatch;

use super::Replica;
use super::raft_core::Transition;
use crate::context::{Context, ShardClaim};
use crate::message::Body;
use crate::position::extract_generation;
use crate::record::ReplicaRecord;
use crate::{Configuration, ReplicaCondition};

/// A committed configuration without this member, which is newer than those of the replica.
pub(super) struct Removal {
    pub configuration: Configuration,
    evidence: Evidence,
}

/// What is known of the relation between a removal and the replica's history.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Evidence {
    OwnHistory,
    /// The replica may have committed entries in a group that has run beside the one which removed it.
    Unverified,
    /// An operator has resolved a conflict in favor of the removal.
    Discarded,
    /// The node or an operator has discarded a replica that no configuration removes. The removal has version 0.
    Unlisted,
}

impl Removal {
    fn new_unlisted() -> Self {
        Self { configuration: Configuration::default(), evidence: Evidence::Unlisted }
    }
}

impl Replica {
    /// Returns whether the replica has been removed, and can be destroyed now. Otherwise a later tick tries again.
    pub fn prepare_removal(&mut self, context: &mut Context) -> bool {
        let Some(Removal { configuration, evidence }) = self.find_removal() else { return false };
        let is_superseded = matches!(evidence, Evidence::Discarded | Evidence::Unlisted)
            || self.is_superseded_by(configuration.version());
        let needs_copy = is_superseded
            || *evidence == Evidence::Unverified
            || extract_generation(configuration.version()) < extract_generation(self.raft.term());
        let removal = configuration.clone();
        (is_superseded || (self.leader().is_none() && !self.recovery.has_conflict()))
            && !self.snapshot_receiver.is_installing()
            && self.apply_splits_before(&removal)
            && (!needs_copy || self.preserve_state(context))
    }

    /// Replaces the record with a tombstone, and deletes the state. Call [`Self::prepare_removal`] first.
    pub fn destroy(mut self, context: &mut Context) {
        let removal = self.find_removal().expect("the replica has been removed").configuration.clone();
        tracing::info!(shard = %self.shard, version = removal.version(), "destroying a removed replica");
        let children = self.claim_skipped_children(&removal, context);
        let mut batch = WriteBatch::new();
        ReplicaRecord::new_tombstone(removal.clone()).write(self.shard, &mut batch);
        // Deletions and WAL releases use the same queue, so they follow the tombstone.
        context.commit_records(batch, children);
        context.claims.insert(self.shard, ShardClaim::Removed(removal));
        context.garbage.add_region(self.region());
        context.wal_writer.remove_dirty_shard(self.shard);
        context.budgets.cached_bytes -= self.accounted_cache_bytes;
        self.cancel_incoming_snapshot(context);
    }

    /// Whether the replica knows of its removal. It then goes or reports a conflict, however long its disk takes.
    pub fn has_removal(&self) -> bool {
        self.find_removal().is_some()
    }

    /// Removes the replica if it has a conflict, and returns whether it has.
    pub fn discard_conflicting_history(&mut self) -> bool {
        if self.recovery.has_conflict() {
            self.membership.removal = Some(match self.find_removal().filter(|it| it.evidence != Evidence::Unlisted) {
                Some(removal) => {
                    Removal { configuration: removal.configuration.clone(), evidence: Evidence::Discarded }
                }
                // The conflict is durable. Its configuration is not, and every other node may have lost that too.
                None => Removal::new_unlisted(),
            });
        }
        self.recovery.has_conflict()
    }

    /// Stops the replica, and removes it without a configuration.
    pub fn discard(&mut self, context: &mut Context) {
        if self.membership.removal.as_ref().is_some_and(|removal| removal.evidence == Evidence::Unlisted) {
            return;
        }
        self.membership.removal = Some(Removal::new_unlisted());
        self.start_recovery(ReplicaCondition::Recovering, context);
        context.removable_shards.insert(self.shard);
    }

    /// Makes the replica ignore the configurations through `version`.
    pub fn override_removals(&mut self, version: u64) {
        self.membership.overridden_version = version;
    }

    /// Makes the replica ignore the configuration that conflicts with it, if there is one.
    pub(super) fn override_conflicting_removal(&mut self) {
        let has_conflict = self.recovery.has_conflict();
        if let Some(removal) =
            self.membership.removal.take_if(|removal| has_conflict && removal.configuration.is_valid())
        {
            self.membership.overridden_version = removal.configuration.version();
        }
    }

    /// Returns the removal of this replica, unless the replica knows a later configuration.
    pub(super) fn find_removal(&self) -> Option<&Removal> {
        // An uncommitted configuration with the same version lost against it.
        self.membership.removal.as_ref().filter(|Removal { configuration, evidence }| {
            *evidence == Evidence::Unlisted
                || (configuration.version() >= self.membership.active.version()
                    && configuration.version() > self.newest_committed_configuration().version())
        })
    }

    pub(super) fn record_removal(&mut self, configuration: Configuration, context: &mut Context) {
        let is_unverified = self.leader().is_some() || self.recovery.fences.has_unverified_majority;
        let evidence = if is_unverified { Evidence::Unverified } else { Evidence::OwnHistory };
        let evidence = self.find_removal().map_or(evidence, |removal| removal.evidence);
        self.membership.removal = Some(Removal { configuration, evidence });
        if self.find_removal().is_some() {
            self.reads.verify_state();
            self.check_removal(context);
        }
    }

    /// Handles a configuration from the replica's leader, whose history is the replica's own.
    pub(super) fn handle_leader_configuration(&mut self, configuration: &Configuration, context: &mut Context) {
        if self.find_removal().is_some_and(|removal| removal.configuration.version() >= configuration.version())
            && configuration.version() > self.newest_committed_configuration().version()
            && !configuration.has_member(self.node_id())
        {
            self.membership.removal.iter_mut().for_each(|removal| removal.evidence = Evidence::OwnHistory);
            self.run_transition(Transition::ForgetLeader, context);
            context.removable_shards.insert(self.shard);
        }
    }

    /// Stops the replica if its history contradicts its removal, and otherwise has [`Self::prepare_removal`] called.
    pub(super) fn check_removal(&mut self, context: &mut Context) {
        let Some(Removal { configuration, .. }) = self.find_removal() else { return };
        // In one history, the replica would have found the configuration in its log by now.
        let has_passed_entry = configuration.precedes(self.committed_position());
        if (has_passed_entry || self.reads.is_state_verified) && !self.is_superseded_by(configuration.version()) {
            self.stop_for_conflict(context);
        } else if self.leader().is_some()
            && extract_generation(self.raft.term()) < extract_generation(configuration.version())
        {
            // Each further commit of the superseded group would outdate the copy of its state.
            self.start_recovery(ReplicaCondition::Recovering, context);
        }
        context.removable_shards.insert(self.shard);
    }

    /// Handles the notice of the member `from` that its history conflicts with `configuration`.
    pub(super) fn handle_conflict(&mut self, from: NodeId, configuration: &Configuration, context: &mut Context) {
        // The active configuration may already be one from the other history.
        if self.find_configuration(self.log().last_index()).has_member(from) {
            self.observe_configuration(configuration, context);
            if self.find_removal().is_some_and(|removal| !self.is_superseded_by(removal.configuration.version())) {
                self.stop_for_conflict(context);
            }
        }
    }

    /// Tells the other members of a conflict. They would otherwise lose their leader, and take the removal for their own.
    pub(super) fn announce_conflict(&self, context: &mut Context) {
        if let Some(removal) = self.find_removal().filter(|_| self.recovery.has_conflict()) {
            for node in self.list_other_members() {
                self.send_now(node, Body::Conflict(Box::new(removal.configuration.clone())), context);
            }
        }
    }

    fn stop_for_conflict(&mut self, context: &mut Context) {
        if !self.recovery.has_conflict() {
            tracing::error!(shard = %self.shard, "another group has continued this shard; see `ruvo admin status`");
            self.recovery.fences.has_conflict = true;
            self.announce_conflict(context);
            self.start_recovery(ReplicaCondition::Recovering, context);
        }
    }
}
