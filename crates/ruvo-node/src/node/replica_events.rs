//! Dispatches the events of replication, and those of the entries that the shards apply.

use bytes::Bytes;
use ruvo_controller::CONTROLLER_SHARD_ID;
use ruvo_protocol::{HashRange, ShardId};
use ruvo_replication::{Event, StateReader};
use ruvo_shard::ShardEvent;
use ruvo_storage::StorageError;

use super::Node;
use crate::effect::{Effect, JobOutput, JobResult};
use crate::peer_wire::peer_message;
use crate::shards::{ReadWaiter, StepResults, concerns_idle_follower};

impl Node {
    pub(super) fn handle_replication_events(&mut self) -> Result<(), StorageError> {
        self.end_loans(false)?;
        loop {
            while let Some(event) = self.context.replication.poll_event() {
                let is_output = matches!(event, Event::SendToPeer { .. } | Event::RunJob(_));
                if !is_output {
                    self.needs_full_round = true;
                    self.activity.record_event();
                }
                if let Event::Committed { shard, index, ref data } = event
                    && self.shards.queue_committed_entry(shard, index, data)
                {
                    self.context.stages.record_commit(shard, index, self.context.now.instant);
                    continue;
                }
                if !is_output {
                    self.end_awaited_loans()?;
                    event.get_shard().map_or(Ok(()), |shard_id| self.end_loan(shard_id))?;
                }
                self.handle_replication_event(event)?;
            }
            if !self.end_awaited_loans()? {
                break;
            }
        }
        self.devices().abandon_handovers();
        Ok(())
    }

    fn handle_replication_event(&mut self, event: Event) -> Result<(), StorageError> {
        if matches!(
            event,
            Event::StateLoaded { .. } | Event::ConfigurationChanged { .. } | Event::ReplicaRemoved { .. }
        ) {
            self.control.request_reconciliation();
        }
        match event {
            _ if event.get_shard() == Some(CONTROLLER_SHARD_ID) => self.control().handle_controller_event(event)?,
            Event::SendToPeer { node, message } => {
                self.context.output.send_to_peer(node, peer_message::Kind::Replication(message));
            }
            Event::RunJob(job) => {
                let job = job.map(|result| JobResult(JobOutput::Replication(result)));
                self.context.output.effects.push_back(Effect::RunJob(job));
            }
            Event::StateLoaded { shard, state, epoch, range } => {
                self.load_replica(shard, range.expect("a shard has a range"), state, epoch)?;
            }
            Event::Committed { shard, index, data } => {
                self.context.stages.record_commit(shard, index, self.context.now.instant);
                self.apply_entry(shard, index, &data)?;
            }
            Event::EpochChanged { shard, epoch } => {
                self.shards.apply_epoch(shard, epoch);
                self.handle_new_epoch(shard);
            }
            Event::StatusChanged { shard } => self.update_replica_status(shard),
            Event::ReadIndexReached { shard, request_id } => self.resume_read_waiters(shard, request_id)?,
            Event::CheckpointRequired { shard } => self.shards.request_checkpoint(shard),
            Event::CheckpointCompleted { shard } => self.shards().complete_checkpoint(shard),
            Event::ConfigurationChanged { shard } => self.shards().update_replica_nodes(shard),
            Event::SplitCommitted { shard, child, child_range } => {
                self.shards().handle_split_committed(shard, child, child_range)
            }
            Event::ReplicaRemoved { shard } => {
                self.devices().detach_replica(shard);
                self.shards().remove_replica(shard);
            }
            Event::LogOnlyReplicaChanged { .. } => self.control.request_reconciliation(),
            Event::ReplicaRequested { shard, requester } => self.control().handle_replica_request(shard, requester),
            Event::ProcessReplaced => self.control().stop_replaced_process(),
            Event::PeersChanged => self.context.output.effects.push_back(Effect::UpdatePeers),
        }
        Ok(())
    }

    fn handle_new_epoch(&mut self, shard_id: ShardId) {
        self.devices().redirect_shard_connections(shard_id);
        self.shards().reset_streams(shard_id);
    }

    fn apply_entry(&mut self, shard_id: ShardId, index: u64, entry: &Bytes) -> Result<(), StorageError> {
        let mut events = std::mem::take(&mut self.shard_events);
        self.shards.apply_entry(shard_id, index, entry, &mut events)?;
        if self.shards.get_replica(shard_id).is_idle_follower() {
            events.retain(concerns_idle_follower);
        }
        self.handle_shard_events(shard_id, &mut events)?;
        self.shard_events = events;
        self.shards().forward_new_items(shard_id);
        Ok(())
    }

    /// Handles the results of the shards that are back from their tasks, or with `includes_lent`, takes all of them back.
    pub(super) fn end_loans(&mut self, includes_lent: bool) -> Result<(), StorageError> {
        while let Some(shard_id) = self.shards.find_loan(includes_lent) {
            self.end_loan(shard_id)?;
        }
        Ok(())
    }

    /// Returns whether there were any.
    fn end_awaited_loans(&mut self) -> Result<bool, StorageError> {
        let shard_ids = self.shards().start_awaited_tasks();
        for &shard_id in &shard_ids {
            self.end_loan(shard_id)?;
            self.shards().forward_new_items(shard_id);
        }
        Ok(!shard_ids.is_empty())
    }

    pub(super) fn end_loan(&mut self, shard_id: ShardId) -> Result<(), StorageError> {
        let Some(StepResults { mut events, error, .. }) = self.shards.end_loan(shard_id) else { return Ok(()) };
        self.needs_full_round |= !events.is_empty();
        error.map_or_else(|| self.handle_shard_events(shard_id, &mut events), Err)
    }

    /// Empties `events`. Only the leader answers other nodes.
    fn handle_shard_events(&mut self, shard_id: ShardId, events: &mut Vec<ShardEvent>) -> Result<(), StorageError> {
        let is_leader = self.shards.get_replica(shard_id).is_leader();
        self.devices().prefetch_event_connections(shard_id, events);
        for event in events.drain(..) {
            match event {
                ShardEvent::MailboxesExtended { account_id, is_bulk } => {
                    self.devices().schedule_deliveries(shard_id, account_id, is_bulk);
                }
                ShardEvent::DevicesChanged { account_id } => {
                    self.devices().check_account_connections(shard_id, account_id)?
                }
                ShardEvent::AccountStateSet { account_id } => {
                    self.devices().handle_account_state(shard_id, account_id)?
                }
                ShardEvent::BlocksChanged { account_id } => self.devices().report_changed_blocks(shard_id, account_id),
                ShardEvent::GroupHeadChanged { account_id, change } => {
                    self.devices().report_group_head(shard_id, account_id, &change)
                }
                ShardEvent::GroupEntryDelivered { group_id } => self.shards().resume_group_waits(shard_id, group_id)?,
                ShardEvent::PushTokenChanged { device, token } => {
                    self.devices().handle_push_token_change(device, token)
                }
                ShardEvent::SendAccepted { device, send_sequence } => {
                    if is_leader {
                        self.shards.record_accepted_send(device.account_id);
                    }
                    self.devices().handle_send_accepted(shard_id, device, send_sequence);
                }
                ShardEvent::SendCompleted { device, send_sequence } => {
                    self.devices().handle_send_completed(shard_id, device, send_sequence);
                }
                ShardEvent::SendMismatched { device } => self.devices().schedule_send_ack(shard_id, device, None),
                ShardEvent::SendDeferred { device, reason } => {
                    self.devices().handle_send_deferred(shard_id, device, reason)
                }
                ShardEvent::Diverged => {
                    self.shards().discard_diverged_replica(shard_id);
                    self.update_replica_status(shard_id);
                    self.devices().redirect_shard_connections(shard_id);
                }
                ShardEvent::RollbackProved => {
                    tracing::warn!(%shard_id, "another shard proved that this one was rolled back; its devices will resync");
                    self.handle_new_epoch(shard_id);
                }
                ShardEvent::ForwardApplied(ack) if is_leader => self.shards().send_forward_ack(*ack),
                ShardEvent::StreamProbed(probe) if is_leader => self.shards().handle_stream_probe(shard_id, probe),
                ShardEvent::RequestCompleted { node_id, response } if is_leader => {
                    self.routing().send_to_node(node_id, peer_message::Kind::Response(*response));
                }
                ShardEvent::WakeUpRequested(wake_up) if is_leader => self.devices().request_wake_up(shard_id, wake_up),
                ShardEvent::Traced { trace_id, step } if is_leader => {
                    self.devices().record_trace_step(shard_id, trace_id, step)
                }
                ShardEvent::ForwardApplied(_)
                | ShardEvent::StreamProbed(_)
                | ShardEvent::RequestCompleted { .. }
                | ShardEvent::WakeUpRequested(_)
                | ShardEvent::Traced { .. } => {}
            }
        }
        Ok(())
    }

    fn load_replica(
        &mut self,
        shard_id: ShardId,
        range: HashRange,
        state: StateReader,
        epoch: u64,
    ) -> Result<(), StorageError> {
        let split = self.shards().find_completed_split(shard_id);
        if split.is_none() && self.shards.find_replica(shard_id).is_some() {
            self.devices().detach_replica(shard_id);
        }
        self.shards().load_replica(shard_id, range, state, epoch)?;
        self.devices().attach_replica(shard_id, split);
        self.update_replica_status(shard_id);
        Ok(())
    }

    pub(super) fn update_replica_status(&mut self, shard_id: ShardId) {
        let previous_leader = self.shards.get_replica(shard_id).leader();
        self.shards().update_replica_status(shard_id);
        if self.shards.get_replica(shard_id).leader().is_some_and(|leader| Some(leader) != previous_leader) {
            let result = self.shards().submit_restored_changes(shard_id);
            self.record_failure(result);
        }
    }

    fn resume_read_waiters(&mut self, shard_id: ShardId, check_id: u64) -> Result<(), StorageError> {
        let waiters = self.shards.complete_read_check(shard_id, check_id);
        waiters.into_iter().try_for_each(|waiter| self.resume_waiter(shard_id, waiter))
    }

    pub(super) fn resume_loaded_waiters(&mut self) -> Result<(), StorageError> {
        while let Some((shard_id, waiter, _pins)) = self.shards.poll_loaded_waiter() {
            self.resume_waiter(shard_id, waiter)?;
        }
        Ok(())
    }

    fn resume_waiter(&mut self, shard_id: ShardId, waiter: ReadWaiter) -> Result<(), StorageError> {
        match waiter {
            ReadWaiter::Login(connection_id) => self.devices.complete_login_check(connection_id),
            ReadWaiter::Mailbox(connection_id) => self.devices().complete_mailbox_check(connection_id)?,
            ReadWaiter::RecipientList(connection_id) => self.devices().resume_sends(connection_id),
            ReadWaiter::Query(node_id, request) => self.shards().answer_query(shard_id, node_id, request)?,
        }
        Ok(())
    }
}
