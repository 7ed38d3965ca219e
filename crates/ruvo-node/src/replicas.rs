//! The node's replicas: applies what replication commits, and passes the consequences to connections and peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use ruvo_controller::{CONTROLLER_SHARD_ID, LoadMeter};
use ruvo_protocol::wire::{DeviceListChanged, server_message};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, HashRange, NodeId, ShardId};
use ruvo_replication::{Event, StateReader};
use ruvo_shard::{Shard, ShardEvent, ShardOptions, build_revoked_error, build_superseded_error};
use ruvo_storage::StorageError;
use smallvec::SmallVec;

use crate::admission::SendLoad;
use crate::checkpoints::CheckpointState;
use crate::effect::{ConnectionId, Effect, JobOutput, JobResult};
use crate::forwarding::Streams;
use crate::log_writer::LogWriter;
use crate::migration::Migration;
use crate::node::Node;
use crate::peer_wire::peer_message;
use crate::read_checks::ReadChecks;
use crate::router::RouteKey;
use crate::splits::SplitState;

/// One shard's replica on this node.
pub struct Replica {
    pub shard: Shard,
    /// The shard's voters, in order of preference for leadership.
    pub nodes: Vec<NodeId>,
    pub term: u64,
    pub leader: Option<NodeId>,
    pub is_leader: bool,
    /// Since when the replica has lacked a leader or been behind.
    /// After a split, it is in the future for a while.
    pub unavailable_since: Option<Instant>,
    /// The nodes that were told that it has no leader, each with the key that it asked for.
    pub hint_waiters: BTreeMap<NodeId, RouteKey>,
    /// The logged-in devices, without recovery logins.
    pub devices: HashMap<AccountId, SmallVec<[(DeviceIndex, ConnectionId); 2]>>,
    pub migration: Option<Migration>,
    pub split: SplitState,
    pub load_meter: LoadMeter,
    pub send_load: SendLoad,
    pub streams: Streams,
    pub read_checks: ReadChecks,
    pub checkpoint: CheckpointState,
    pub is_checkpoint_required: bool,
    pub log_writer: LogWriter,
}

impl Replica {
    pub fn get_route_key(&self) -> RouteKey {
        RouteKey(self.shard.range().first)
    }

    pub fn is_forwarding(&self) -> bool {
        self.is_leader && self.unavailable_since.is_none()
    }

    /// Whether the replica has lacked a leader or been behind for at least `duration`.
    pub fn is_unavailable_for(&self, duration: Duration, now: Instant) -> bool {
        self.unavailable_since.is_some_and(|since| now >= since + duration)
    }

    pub fn find_connection(&self, device: DeviceAddress) -> Option<ConnectionId> {
        let connections = self.devices.get(&device.account_id)?;
        connections.iter().find(|(index, _)| *index == device.device_index).map(|&(_, connection_id)| connection_id)
    }

    pub fn list_connections(&self) -> Vec<ConnectionId> {
        let mut connection_ids: Vec<_> = self.devices.values().flatten().map(|&(_, id)| id).collect();
        connection_ids.sort_unstable();
        connection_ids
    }
}

impl Node {
    pub(crate) fn get_replica(&mut self, shard_id: ShardId) -> &mut Replica {
        self.replicas.get_mut(&shard_id).unwrap_or_else(|| panic!("shard {shard_id} has no replica on this node"))
    }

    /// Returns the local replica that owns `hash`. The range of an empty replica is only a guess, so others go first.
    pub(crate) fn find_local_shard(&self, hash: u64) -> Option<ShardId> {
        let owners = self.replicas.iter().filter(|(_, replica)| replica.shard.range().contains(hash));
        let best = owners.max_by_key(|(_, replica)| (replica.unavailable_since.is_none(), replica.get_route_key()));
        best.map(|(&shard_id, _)| shard_id)
    }

    /// Returns the local replica that owns `hash`, if it leads.
    pub(crate) fn find_led_shard(&self, hash: u64) -> Option<ShardId> {
        self.find_local_shard(hash).filter(|shard_id| self.replicas[shard_id].is_leader)
    }

    /// Returns the route to the shard that owns `hash`. A local replica may know of a split before the map does.
    pub(crate) fn find_route_key(&self, hash: u64) -> RouteKey {
        let local_key = self.find_local_shard(hash).map(|shard_id| self.replicas[&shard_id].get_route_key());
        RouteKey(self.cluster_map.find_shard(hash).first_hash).max(local_key.unwrap_or(RouteKey(0)))
    }

    pub(crate) fn handle_replication_events(&mut self) -> Result<(), StorageError> {
        while let Some(event) = self.replication.poll_event() {
            self.needs_reconciliation |= matches!(
                event,
                Event::StateLoaded { .. } | Event::ConfigurationChanged { .. } | Event::ReplicaRemoved { .. }
            );
            match event {
                _ if event.get_shard() == Some(CONTROLLER_SHARD_ID) => self.handle_controller_event(event)?,
                Event::SendToPeer { node, message } => {
                    self.output.send_to_peer(node, peer_message::Kind::Replication(message));
                }
                Event::RunJob(job) => {
                    let job = job.map(|result| JobResult(JobOutput::Replication(result)));
                    self.output.effects.push_back(Effect::RunJob(job));
                }
                Event::StateLoaded { shard, state, epoch, range } => {
                    self.load_replica(shard, range.expect("a shard has a range"), state, epoch)?;
                }
                Event::Committed { shard, data, .. } => {
                    self.get_replica(shard).shard.apply_entry(data)?;
                    self.handle_shard_events(shard)?;
                    self.forward_new_items(shard);
                }
                Event::EpochChanged { shard, epoch } => {
                    if ruvo_replication::is_recovered_epoch(epoch) {
                        tracing::warn!(%shard, epoch, "the shard may have lost data, and its devices will resync");
                    }
                    self.get_replica(shard).shard.apply_epoch(epoch);
                    self.handle_new_epoch(shard);
                }
                Event::StatusChanged { shard } => self.update_replica_status(shard),
                Event::ReadIndexReached { shard, request_id } => self.complete_read_check(shard, request_id)?,
                Event::CheckpointRequired { shard } => self.get_replica(shard).is_checkpoint_required = true,
                Event::CheckpointCompleted { shard } => self.complete_checkpoint(shard),
                Event::ConfigurationChanged { shard } => self.update_replica_nodes(shard),
                Event::SplitCommitted { shard, child, child_range } => {
                    self.handle_split_committed(shard, child, child_range)
                }
                Event::ReplicaRemoved { shard } => self.remove_replica(shard),
                Event::ReplicaRequested { shard, requester } => self.handle_replica_request(shard, requester),
                Event::PeersChanged => self.output.effects.push_back(Effect::UpdatePeers),
            }
        }
        self.abandon_handovers();
        Ok(())
    }

    fn handle_new_epoch(&mut self, shard_id: ShardId) {
        self.redirect_shard_connections(shard_id);
        self.reset_streams(shard_id);
    }

    fn load_replica(
        &mut self,
        shard_id: ShardId,
        range: HashRange,
        state: StateReader,
        epoch: u64,
    ) -> Result<(), StorageError> {
        let now = self.now.instant;
        let mut shard = Shard::load(range, state, ShardOptions { account_cache_capacity: 0 })?;
        shard.apply_epoch(epoch);
        let continues_split = self.is_split_complete(shard_id);
        if self.replicas.contains_key(&shard_id) && !continues_split {
            self.redirect_shard_connections(shard_id);
        }
        let read_checks = self.replicas.get_mut(&shard_id).map(|replica| std::mem::take(&mut replica.read_checks));
        let replica = Replica {
            shard,
            nodes: Vec::new(),
            term: 0,
            leader: None,
            is_leader: false,
            unavailable_since: Some(now),
            hint_waiters: BTreeMap::new(),
            devices: HashMap::default(),
            migration: None,
            split: SplitState::None,
            load_meter: LoadMeter::new(now),
            send_load: SendLoad::new(self.options.send_burst_count, now),
            streams: Streams::new(),
            read_checks: read_checks.unwrap_or_default(),
            checkpoint: CheckpointState::Idle { began_at: now },
            is_checkpoint_required: false,
            log_writer: LogWriter::new(now),
        };
        let previous = self.replicas.insert(shard_id, replica);
        self.replication.set_apply_paused(shard_id, self.is_apply_paused);
        self.divide_account_cache();
        let first_hashes = Arc::clone(&self.first_hashes);
        self.get_replica(shard_id).shard.outbox_mut().set_destinations(first_hashes);
        self.update_replica_nodes(shard_id);
        match previous.filter(|_| continues_split) {
            Some(previous) => self.divide_connections(shard_id, previous.split),
            None => self.complete_handover(shard_id),
        }
        self.update_replica_status(shard_id);
        Ok(())
    }

    fn remove_replica(&mut self, shard_id: ShardId) {
        tracing::info!(%shard_id, "the shard no longer has a replica on this node");
        self.redirect_shard_connections(shard_id);
        self.replicas.remove(&shard_id);
        self.divide_account_cache();
    }

    fn divide_account_cache(&mut self) {
        let capacity = self.options.account_cache_capacity / self.replicas.len().max(1);
        self.replicas.values_mut().for_each(|replica| replica.shard.set_account_cache_capacity(capacity));
    }

    fn update_replica_nodes(&mut self, shard_id: ShardId) {
        let replica = self.replicas.get_mut(&shard_id).expect("the shard is local");
        replica.nodes = self.replication.configuration(shard_id).list_voters().collect();
    }

    pub(crate) fn update_replica_status(&mut self, shard_id: ShardId) {
        let now = self.now.instant;
        let status = self.replication.replica_status(shard_id);
        let replica = self.get_replica(shard_id);
        if status.is_leader && !replica.is_leader {
            tracing::info!(%shard_id, status.term, "this node leads the shard");
            replica.log_writer.next_time_entry_at = now;
        }
        (replica.term, replica.leader, replica.is_leader) = (status.term, status.leader, status.is_leader);
        replica.schedule_migration(now);
        let is_available = status.is_current && status.leader.is_some();
        replica.unavailable_since = (!is_available).then(|| replica.unavailable_since.unwrap_or(now));
        // Until it splits, the replica also serves the later rows in its range.
        let (range, map) = (replica.shard.range(), &self.cluster_map);
        let later_rows = &map.shards[map.find_shard_index(range.first) + 1..map.find_shard_index(range.last) + 1];
        for first_hash in later_rows.iter().map(|row| row.first_hash).chain([range.first]) {
            self.router.select_leader(RouteKey(first_hash), map, now);
            self.router.handle_hint(RouteKey(first_hash), self.node_id, status.term, status.leader, now);
        }
        if status.leader.is_some() {
            for (node_id, key) in std::mem::take(&mut self.get_replica(shard_id).hint_waiters) {
                self.send_leader_hint(node_id, key);
            }
        }
        self.reset_streams(shard_id);
    }

    fn handle_shard_events(&mut self, shard_id: ShardId) -> Result<(), StorageError> {
        let mut events = std::mem::take(&mut self.shard_events);
        let replica = self.get_replica(shard_id);
        replica.shard.take_events(&mut events);
        replica.load_meter.add_events(events.len());
        // Most followers have no connections, and only the leader answers other nodes.
        let is_leader = replica.is_leader;
        if !is_leader && replica.devices.is_empty() {
            events.retain(|event| matches!(event, ShardEvent::RollbackProved | ShardEvent::Diverged));
        }
        self.prefetch_event_connections(shard_id, &events);
        for event in events.drain(..) {
            match event {
                ShardEvent::MailboxesExtended { account_id, is_bulk } => {
                    for &(_, connection_id) in self.replicas[&shard_id].devices.get(&account_id).into_iter().flatten() {
                        if is_bulk {
                            self.connections.schedule_bulk_write(connection_id);
                        } else {
                            self.connections.schedule_write(connection_id);
                        }
                    }
                }
                ShardEvent::DevicesChanged { account_id } => self.check_account_connections(shard_id, account_id)?,
                ShardEvent::AccountStateSet { account_id } => self.handle_account_state(shard_id, account_id)?,
                ShardEvent::BlocksChanged { account_id } => self.report_changed_blocks(shard_id, account_id),
                ShardEvent::SendAccepted { device, send_sequence } => {
                    self.handle_send_accepted(shard_id, device, send_sequence);
                }
                ShardEvent::SendCompleted { device, send_sequence, has_result } => {
                    self.schedule_send_ack(shard_id, device, has_result.then_some(send_sequence));
                }
                ShardEvent::SendMismatched { device } => self.schedule_send_ack(shard_id, device, None),
                ShardEvent::SendDeferred { device, reason } => self.handle_send_deferred(shard_id, device, reason),
                ShardEvent::Diverged => self.handle_divergence(shard_id),
                ShardEvent::RollbackProved => {
                    tracing::warn!(%shard_id, "another shard proved that this one was rolled back; its devices will resync");
                    self.handle_new_epoch(shard_id);
                }
                ShardEvent::ForwardApplied(ack) if is_leader => {
                    let node_id = NodeId(ack.header.map_or(0, |header| header.source_node_id));
                    self.send_to_node(node_id, peer_message::Kind::ForwardAck(ack));
                }
                ShardEvent::RequestCompleted { node_id, response } if is_leader => {
                    self.send_to_node(node_id, peer_message::Kind::Response(response));
                }
                ShardEvent::WakeUpRequested(wake_up) if is_leader => self.request_wake_up(shard_id, wake_up),
                ShardEvent::Traced { trace_id, step } if is_leader => self.record_trace_step(trace_id, step),
                ShardEvent::ForwardApplied(_)
                | ShardEvent::RequestCompleted { .. }
                | ShardEvent::WakeUpRequested(_)
                | ShardEvent::Traced { .. } => {}
            }
        }
        self.shard_events = events;
        Ok(())
    }

    /// Each pass makes one step from an account to its connections, so that the cache misses of a step overlap.
    fn prefetch_event_connections(&self, shard_id: ShardId, events: &[ShardEvent]) {
        let devices = &self.replicas[&shard_id].devices;
        let accounts = events.iter().filter_map(|event| match event {
            ShardEvent::MailboxesExtended { account_id, .. } => devices.get(account_id),
            ShardEvent::SendAccepted { device, .. } | ShardEvent::SendCompleted { device, .. } => {
                devices.get(&device.account_id)
            }
            _ => None,
        });
        let accounts: SmallVec<[_; 128]> = accounts.collect();
        self.connections.prefetch(accounts.into_iter().flatten().map(|&(_, connection_id)| connection_id));
    }

    fn report_changed_blocks(&mut self, shard_id: ShardId, account_id: AccountId) {
        for (_, connection_id) in self.replicas[&shard_id].devices.get(&account_id).cloned().unwrap_or_default() {
            let session = self.connections.get_session(connection_id).expect("a registered connection has a session");
            let message = DeviceListChanged { version: session.device_list_version };
            self.connections.queue_message(connection_id, server_message::Kind::DeviceListChanged(message));
        }
    }

    /// Closes the connections of revoked and superseded devices, and tells the others of a new device list.
    fn check_account_connections(&mut self, shard_id: ShardId, account_id: AccountId) -> Result<(), StorageError> {
        for (device_index, connection_id) in
            self.replicas[&shard_id].devices.get(&account_id).cloned().unwrap_or_default()
        {
            let replica = self.replicas.get_mut(&shard_id).expect("the shard is local");
            let account = replica.shard.load_account(account_id)?.expect("a connected account exists");
            let session = self.connections.get_session(connection_id).expect("a registered connection has a session");
            match account.find_device(device_index) {
                None => {
                    let error = account.require_active(account_id).err();
                    let error =
                        error.unwrap_or_else(|| build_revoked_error(DeviceAddress { account_id, device_index }));
                    self.close_with_error(connection_id, error);
                }
                Some(device) if device.sends.incarnation != session.incarnation => {
                    let error = build_superseded_error(device.sends.incarnation);
                    self.close_with_error(connection_id, error);
                }
                Some(_) => {
                    let version = account.device_list_version();
                    if std::mem::replace(&mut session.device_list_version, version) != version {
                        let message = server_message::Kind::DeviceListChanged(DeviceListChanged { version });
                        self.connections.queue_message(connection_id, message);
                    }
                }
            }
        }
        Ok(())
    }
}
