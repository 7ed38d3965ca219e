//! An operator's commands, and the runtime's reports about the machine.

use ruvo_controller::{CONTROLLER_SHARD_ID, Command, CommandError};
use ruvo_protocol::wire::HistoryPosition;
use ruvo_protocol::{Now, ShardId};
use ruvo_replication::{ForceRecoveryError, LogSuffix, RecoveryPlan, RecoveryScope};
use ruvo_shard::PositionStatus;
use ruvo_storage::Job;

use super::Node;
use crate::control::DiscardedHistory;
use crate::devices::TraceEntry;
use crate::error::NodeError;
use crate::shards::AccountStateChange;
use crate::status::{BranchPosition, HistoryStatus};

impl Node {
    /// Reports the space of the data directory's file system. Call it about once per second, and when it falls quickly.
    pub fn handle_disk_space(&mut self, available_bytes: u64, total_bytes: u64) {
        self.shards().handle_disk_space(available_bytes, total_bytes);
    }

    /// Submits `change` to the account's shard. The submission may be lost.
    pub fn submit_account_state(&mut self, change: AccountStateChange, now: Now) {
        self.context.now = now;
        self.shards().submit_account_state(change);
    }

    /// Hands over leadership, and redirects new logins and then the connected devices.
    pub fn begin_shutdown(&mut self) {
        self.devices.begin_shutdown();
        self.context.replication.begin_shutdown();
    }

    /// Returns whether the process may exit. Call it in each round once the node is drained, or has failed to hand over.
    ///
    /// It takes one round trip, or up to 1 s if replicas must leave proofs that the disk is current.
    pub fn finish_shutdown(&mut self) -> bool {
        self.context.replication.finish_shutdown()
    }

    /// Whether the node has handed over its leaderships, and is redirecting its devices or has done so.
    pub fn is_draining(&self) -> bool {
        self.devices.is_draining()
    }

    /// Whether the process can exit without any device noticing.
    pub fn is_drained(&self) -> bool {
        self.devices.is_drained()
    }

    /// Returns a job that lists the remembered steps of the sends with `trace_id`, oldest first.
    pub fn trace_sends(&mut self, trace_id: u64) -> Result<Job<Vec<TraceEntry>>, NodeError> {
        self.devices().trace_sends(trace_id)
    }

    /// Proposes an operator's `command`, and returns false if this node is not the controller's leader.
    ///
    /// The proposal can be lost, so repeat the command until a map shows its result.
    pub fn change_cluster(&mut self, command: &Command, now: Now) -> Result<bool, CommandError> {
        self.context.now = now;
        self.control().change_cluster(command)
    }

    /// Reports the size of the node's store, from which the size of each shard is estimated.
    pub fn handle_store_size(&mut self, stored_bytes: u64) {
        self.control.handle_store_size(stored_bytes);
    }

    /// Gives up those replicas of `shard_ids` that have a conflict or that the map does not list. Without `shard_ids`,
    /// gives up the whole disk if it conflicts with another bootstrap. The node can then rejoin the others.
    pub fn discard_conflicting_history(&mut self, shard_ids: &[ShardId]) -> DiscardedHistory {
        self.control().discard_conflicting_history(shard_ids)
    }

    /// Records whether a read of the whole replica of `shard_id` has found damage.
    pub fn set_replica_damaged(&mut self, shard_id: ShardId, is_damaged: bool) {
        self.context.replication.set_replica_damaged(shard_id, is_damaged);
    }

    /// Lists the shards whose replicas are [damaged](Self::set_replica_damaged).
    pub fn list_damaged_replicas(&self) -> Vec<ShardId> {
        self.context.replication.list_damaged_replicas()
    }

    /// Deletes the replica of `shard_id`, whose state is unreadable. It is then copied from the others.
    pub fn rebuild_replica(&mut self, shard_id: ShardId) {
        self.context.replication.discard_damaged_replica(shard_id);
    }

    /// Ends the wait of a shard that cannot recover safely, at the risk of losing acknowledged operations.
    pub fn force_recovery(
        &mut self,
        shard_id: ShardId,
        scope: RecoveryScope,
        dry_run: bool,
        now: Now,
    ) -> Result<RecoveryPlan, ForceRecoveryError> {
        self.control().force_recovery(shard_id, scope, dry_run, now)
    }

    /// Returns the end of the history of the replica of `shard_id`, and looks up `requested` in its applied part.
    /// The controller has none.
    pub fn inspect_history(&self, shard_id: ShardId, requested: Option<BranchPosition>) -> Option<HistoryStatus> {
        let shard = self.shards.list_replicas().find(|&(id, _)| id == shard_id)?.1.shard();
        let entries = self.context.replication.copy_unapplied_entries(shard_id);
        let position = entries.and_then(|entries| shard.predict_history_position(entries));
        let position = position.map(|it| BranchPosition { branch_id: it.branch_id, index: it.index });
        let has_requested_position =
            shard.history_position().and(requested).and_then(|BranchPosition { branch_id, index }| {
                let status = shard.check_position(HistoryPosition { branch_id, index });
                (status != PositionStatus::Unknown).then_some(status == PositionStatus::Included)
            });
        Some(HistoryStatus { range: shard.range(), position, has_requested_position })
    }

    /// Returns the entries of `shard_id` after its checkpoint, for a backup, unless some of them are no longer in memory.
    pub fn copy_log_suffix(&self, shard_id: ShardId) -> Option<LogSuffix> {
        self.context.replication.copy_log_suffix(shard_id)
    }

    /// Whether the map or a peer says that this node was removed from the cluster. Its process should then exit.
    pub fn is_removed(&self) -> bool {
        self.control.is_removed(&self.context)
    }

    /// Begins a checkpoint of `shard_id` as soon as none is in progress. Panics if the node has no such replica.
    pub fn request_checkpoint(&mut self, shard_id: ShardId) {
        if shard_id == CONTROLLER_SHARD_ID {
            self.control.request_checkpoint();
        } else {
            self.shards.request_checkpoint(shard_id);
        }
    }
}
