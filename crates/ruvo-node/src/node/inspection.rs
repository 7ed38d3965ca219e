//! Collects the status of the node and of an account from the components.

use ruvo_controller::{CONTROLLER_SHARD_ID, ShardInfo};
use ruvo_protocol::{AccountId, DeviceAddress, ShardId};
use ruvo_storage::{Job, JobQueue};

use super::Node;
use crate::error::NodeError;
use crate::peer_wire::DiskLevel;
use crate::status::{AccountStatus, MailboxStatus, NodeStatus, ShardStatus};
use crate::timing::FOLLOWER_SILENCE_TIMEOUT;

impl Node {
    /// Returns the node's status.
    pub fn status(&self) -> NodeStatus {
        let describe_group = |shard_id, epoch| ShardStatus {
            shard_id,
            replica: self.context.replication.replica_status(shard_id),
            voters: self.context.replication.configuration(shard_id).list_voters().collect(),
            log_only_voter_count: self.context.replication.configuration(shard_id).count_log_only_voters(),
            range: self.context.replication.configuration(shard_id).range(),
            state_range: None,
            configuration_version: self.context.replication.configuration(shard_id).version(),
            is_unlisted: self.control.is_replica_unlisted(shard_id, &self.context),
            is_withdrawn: self.context.replication.is_withdrawn(shard_id, self.context.node_id),
            is_splitting: false,
            epoch,
            outbox_operation_count: 0,
            oldest_outbox_position: None,
            backlog_bytes: 0,
            connected_account_count: 0,
            unstored_bytes: 0,
        };
        let shards = self.shards.list_replicas().map(|(shard_id, replica)| ShardStatus {
            outbox_operation_count: replica.shard().outbox().operation_count()
                + replica.shard().outbox().backlogs().count_operations() as usize,
            state_range: Some(replica.shard().range()),
            backlog_bytes: replica.shard().outbox().backlogs().count_bytes(),
            oldest_outbox_position: replica.shard().outbox().oldest_position(),
            is_splitting: replica.is_splitting() || self.context.replication.has_unapplied_split(shard_id),
            connected_account_count: self.devices.count_connected_accounts(shard_id),
            unstored_bytes: replica.shard().modified_bytes() + replica.shard().checkpoint_bytes(),
            ..describe_group(shard_id, replica.shard().epoch())
        });
        let controller = self.control.find_controller_epoch().map(|epoch| describe_group(CONTROLLER_SHARD_ID, epoch));
        let shards: Vec<ShardStatus> = shards.chain(controller).collect();
        let log_only_ids =
            self.context.replication.list_shards().filter(|&id| self.context.replication.is_log_only(id));
        let log_only_shards = Vec::from_iter(log_only_ids.map(|shard_id| describe_group(shard_id, 0)));
        let is_ready = |shard: &ShardStatus| shard.is_available() && shard.voters.contains(&self.context.node_id);
        let has_group = |group: &ShardInfo| match group.parent_version {
            Some(_) => {
                self.shards.find_local_shard(group.first_hash).is_some() || group.is_log_only(self.context.node_id)
            }
            None => shards.iter().chain(&log_only_shards).any(|shard| shard.shard_id == group.shard_id),
        };
        let groups = self.context.cluster_map.list_node_groups(self.context.node_id);
        let missing_replica_count = groups.filter(|group| !has_group(group)).count();
        let is_complete = self.control.is_stored_map_confirmed() && missing_replica_count == 0;
        let list_followers = |is_silent| {
            let silences = self.context.replication.list_follower_silences();
            silences
                .filter(|&(_, silence)| (silence >= FOLLOWER_SILENCE_TIMEOUT) == is_silent)
                .map(|(id, _)| id)
                .collect()
        };
        NodeStatus {
            node_id: self.context.node_id,
            ready: is_complete
                && !self.control.is_stopped()
                && !self.control.has_just_rebooted(self.context.now.instant)
                && shards.iter().chain(&log_only_shards).all(is_ready)
                && !shards.iter().any(|shard| shard.replica.is_commit_stalled),
            map_version: self.context.cluster_map.version,
            is_map_unconfirmed: !self.control.is_stored_map_confirmed(),
            missing_replica_count,
            has_restored_changes: self.shards.has_restored_changes(),
            unconfirmed_deletions: self.shards.list_unconfirmed_deletions(),
            history_id: self.context.cluster_map.find_history_id().or(self.context.output.bootstrap_id),
            bootstrap_conflict: self.control.describe_conflict(&self.context.cluster_map),
            awaited_node: self.control.find_awaited_node(&self.context),
            is_replaced: self.context.output.is_replaced,
            is_controller_silent: self.control.is_controller_silent(),
            stalled_shards: self.control.list_stalled_shards(self.context.now.instant),
            leader_count: self.shards.count_led_shards(),
            connection_count: self.devices.connection_count(),
            standby_connection_count: self.devices.standby_connection_count(),
            is_disk_low: self.shards.get_node_disk_level(self.context.node_id) != DiskLevel::Normal,
            degradation_reason: self.context.replication.load().degradation_reason,
            shed_percent: (100.0 * (1.0 - self.context.replication.load().share)).ceil() as u32,
            queueing_delay_us: self.context.replication.load().delay.as_micros() as u64,
            withdrawal_reason: self.context.replication.get_withdrawal_reason(self.context.node_id),
            silent_followers: list_followers(true),
            responsive_followers: list_followers(false),
            counters: self.context.counters,
            stage_durations: self.context.stages.durations.clone(),
            replication: self.context.replication.counters(),
            shards,
            log_only_shards,
        }
    }

    /// Returns a job that describes the account as it is now, unless it does not exist or its home shard has no replica on
    /// this node.
    pub fn inspect_account(&mut self, account_id: AccountId) -> Result<Job<Option<AccountStatus>>, NodeError> {
        let Some(shard_id) = self.shards.find_local_shard(account_id.shard_hash()) else {
            return Ok(Job::new(JobQueue::StoreRead, || Ok(None)));
        };
        let mut status = self.describe_account(shard_id, account_id)?;
        let mut snapshot = self.shards.get_shard_mut(shard_id).snapshot_accounts([account_id])?;
        Ok(Job::new(JobQueue::StoreRead, move || {
            for mailbox in status.iter_mut().flat_map(|status| &mut status.mailboxes) {
                let device = DeviceAddress { account_id, device_index: mailbox.device_index };
                mailbox.device_id = snapshot.find_device_id(device)?;
                mailbox.expired_count = snapshot.count_expired_envelopes(device)?;
                mailbox.waiting_count -= mailbox.expired_count;
            }
            Ok(status)
        }))
    }

    /// Omits what only the store has.
    fn describe_account(
        &mut self,
        shard_id: ShardId,
        account_id: AccountId,
    ) -> Result<Option<AccountStatus>, NodeError> {
        let reverted_state = self.shards.find_reverted_state(shard_id, account_id)?;
        let shard = self.shards.get_shard_mut(shard_id);
        let Some(account) = shard.load_account(account_id)? else {
            let change = shard.read_unknown_account_state(account_id)?;
            let state = reverted_state.or(change.as_ref().map(|it| it.state()));
            let change_id = change.map_or(0, |it| it.change_id);
            return Ok(state.map(|state| AccountStatus::new_unknown(shard_id, state, change_id)));
        };
        let mailboxes = account.devices().iter().map(|device| MailboxStatus {
            device_index: device.index,
            device_id: None,
            trimmed_sequence: device.mailbox.trimmed_sequence(),
            last_sequence: device.mailbox.last_sequence(),
            expired_count: 0,
            waiting_count: device.mailbox.last_sequence() - device.mailbox.trimmed_sequence(),
            accepted_send_sequence: device.sends.accepted_sequence,
            pending_send_count: device.sends.count_pending_sends(),
            has_push_token: device.push_token.is_some(),
        });
        Ok(Some(AccountStatus {
            shard_id,
            state: reverted_state.unwrap_or(account.state()),
            state_change_id: account.state_change_id(),
            device_list_version: account.device_list_version(),
            blocked_account_count: account.blocked_account_count(),
            mailboxes: mailboxes.collect(),
        }))
    }
}
