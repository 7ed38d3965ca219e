//! What the node and the operator contribute to the recovery of replicas.

use ruvo_protocol::{GENERATION_SHIFT, Now, ShardId};

use super::Replication;
use crate::replica::Replica;
use crate::{
    Configuration, Confirmation, ConfirmationRequest, ForceRecoveryError, LogSuffix, RecoveryPlan, RecoveryScope,
};

impl Replication {
    /// Lists the replicas that may start an epoch, even their first, only after [`Self::confirm_recovery`].
    pub fn list_confirmation_requests(&self) -> impl Iterator<Item = ConfirmationRequest> {
        self.replicas.values().filter_map(Replica::find_confirmation_request)
    }

    /// Answers `request` with what a linearizable read of the controller, started after it was listed, has shown. Pass
    /// the shard's configuration from that read to [`Self::observe_configuration`] first.
    ///
    /// For the group without a range, which is the controller, it needs an operator's authority instead.
    pub fn confirm_recovery(&mut self, request: ConfirmationRequest, confirmation: Confirmation) {
        self.update_replica(request.shard, |replica, context| replica.confirm_recovery(request, confirmation, context));
    }

    /// Ends the wait of a recovering replica without the nodes that have not answered, and starts a new epoch.
    ///
    /// Committed entries may be lost. The waiting replicas that have answered follow. `dry_run` only returns the plan.
    /// `next_shard` is as in [`Confirmation`], from the node's map.
    pub fn force_recovery(
        &mut self,
        shard: ShardId,
        scope: RecoveryScope,
        next_shard: Option<(ShardId, u64)>,
        dry_run: bool,
        now: Now,
    ) -> Result<RecoveryPlan, ForceRecoveryError> {
        self.context.wall_time_ms = now.wall_time_ms;
        self.update_replica(shard, |replica, context| replica.force_recovery(scope, next_shard, dry_run, context))
            .unwrap_or(Err(ForceRecoveryError::UnknownShard { shard }))
    }

    /// Creates an empty replica that ignores the removal of this node's last one, for a forced recovery of a group whose
    /// later members are lost. Does nothing without such a removal.
    pub fn override_removal(&mut self, shard: ShardId, configuration: &Configuration) {
        let removal = self.find_removal(shard).filter(|removal| removal.is_valid());
        // The other nodes' removals may be later ones.
        let Some(version) = removal.map(|removal| removal.version() | ((1 << GENERATION_SHIFT) - 1)) else { return };
        if configuration.has_member(self.context.node_id) && configuration.version() < version {
            self.context.claims.remove(&shard);
            self.create_replica(shard, configuration);
            self.update_replica(shard, |replica, _| replica.override_removals(version));
        }
    }

    /// Returns whether the replica of `shard` has a [`crate::RecoveryWaitReason::Conflict`], and if so removes it, once a
    /// file has its state.
    pub fn discard_conflicting_replica(&mut self, shard: ShardId) -> bool {
        self.replicas.get_mut(&shard).is_some_and(Replica::discard_conflicting_history)
    }

    /// Removes the replica of `shard`, once a file has its state. Any configuration may add this node again.
    pub fn discard_replica(&mut self, shard: ShardId) {
        self.update_replica(shard, Replica::discard);
    }

    /// Removes the replica of `shard`, whose state is unreadable. Its leader then invites an empty, lost one.
    pub fn discard_damaged_replica(&mut self, shard: ShardId) {
        self.update_replica(shard, Replica::discard_damaged_state);
    }

    /// Returns the data of the entries of `shard` that no polled event has had, up to its next split, unless some of them
    /// are no longer in memory. They may be uncommitted.
    pub fn copy_unapplied_entries(&self, shard: ShardId) -> Option<Vec<bytes::Bytes>> {
        self.replicas.get(&shard)?.copy_unapplied_entries()
    }

    /// Returns the entries of `shard` after its checkpoint, for a backup, unless some of them are no longer in memory.
    pub fn copy_log_suffix(&self, shard: ShardId) -> Option<LogSuffix> {
        self.replicas.get(&shard)?.copy_log_suffix()
    }
}
