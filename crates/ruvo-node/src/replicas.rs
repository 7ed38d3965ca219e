//! The node's replicas: applies what replication commits, and passes the consequences to connections and peers.

use std::time::Instant;

use foldhash::HashMap;
use ruvo_controller::ShardInfo;
use ruvo_protocol::wire::{DeviceListChanged, server_message};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, NodeId, ShardId};
use ruvo_replication::{Event, StateReader};
use ruvo_shard::{Shard, ShardEvent, ShardOptions, build_revoked_error, build_superseded_error};
use ruvo_storage::StorageError;
use smallvec::SmallVec;

use crate::admission::SendLoad;
use crate::checkpoints::CheckpointState;
use crate::effect::{ConnectionId, Effect, JobOutput, JobResult};
use crate::forwarding::Streams;
use crate::migration::Migration;
use crate::node::Node;
use crate::peer_wire::peer_message;
use crate::read_checks::ReadChecks;

/// One shard's replica on this node.
pub struct Replica {
    pub shard: Shard,
    /// The nodes of all of the shard's replicas.
    pub nodes: Vec<NodeId>,
    pub term: u64,
    pub leader: Option<NodeId>,
    pub is_leader: bool,
    /// Since when the replica has lacked a leader or been behind.
    pub unavailable_since: Option<Instant>,
    /// The logged-in devices, without recovery logins.
    pub devices: HashMap<AccountId, SmallVec<[(DeviceIndex, ConnectionId); 2]>>,
    pub migration: Option<Migration>,
    pub send_load: SendLoad,
    pub streams: Streams,
    pub read_checks: ReadChecks,
    pub checkpoint: CheckpointState,
    pub is_checkpoint_required: bool,
    pub next_time_entry_at: Instant,
}

impl Replica {
    pub fn is_forwarding(&self) -> bool {
        self.is_leader && self.unavailable_since.is_none()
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

    pub(crate) fn handle_replication_events(&mut self) -> Result<(), StorageError> {
        while let Some(event) = self.replication.poll_event() {
            match event {
                Event::SendToPeer { node, message } => {
                    self.output.send_to_peer(node, peer_message::Kind::Replication(message));
                }
                Event::RunJob(job) => {
                    let job = job.map(|result| JobResult(JobOutput::Replication(result)));
                    self.output.effects.push_back(Effect::RunJob(job));
                }
                Event::StateLoaded { shard, state, epoch, .. } => self.load_replica(shard, state, epoch)?,
                Event::Committed { shard, data, .. } => {
                    self.get_replica(shard).shard.apply_entry(data)?;
                    self.handle_shard_events(shard)?;
                    self.forward_new_items(shard);
                }
                Event::EpochChanged { shard, epoch } => {
                    tracing::warn!(%shard, epoch, "the shard may have lost data, and its devices will resync");
                    self.get_replica(shard).shard.apply_epoch(epoch);
                    self.redirect_shard_connections(shard);
                    self.reset_streams(shard);
                }
                Event::StatusChanged { shard } => self.update_replica_status(shard),
                Event::ReadIndexReached { shard, request_id } => self.complete_read_check(shard, request_id)?,
                Event::CheckpointRequired { shard } => self.get_replica(shard).is_checkpoint_required = true,
                Event::CheckpointCompleted { shard } => self.complete_checkpoint(shard),
                // The node proposes no move and no split.
                Event::ConfigurationChanged { .. }
                | Event::SplitCommitted { .. }
                | Event::ReplicaRemoved { .. }
                | Event::PeersChanged => {}
            }
        }
        Ok(())
    }

    fn load_replica(&mut self, shard_id: ShardId, state: StateReader, epoch: u64) -> Result<(), StorageError> {
        let now = self.now.instant;
        let local_shards: Vec<&ShardInfo> = self.cluster_map.list_node_shards(self.node_id).collect();
        let info =
            local_shards.iter().find(|info| info.shard_id == shard_id).expect("replication has only local shards");
        let options = ShardOptions { account_cache_capacity: self.options.account_cache_capacity / local_shards.len() };
        let mut shard = Shard::load(self.cluster_map.find_range(info.first_hash), state, options)?;
        if shard.epoch() != epoch {
            shard.apply_epoch(epoch);
        }
        for destination in &self.cluster_map.shards {
            shard.outbox_mut().align_queues(self.cluster_map.find_range(destination.first_hash));
        }
        let nodes = info.replicas.clone();

        let mut read_checks = ReadChecks::default();
        if self.replicas.contains_key(&shard_id) {
            self.redirect_shard_connections(shard_id);
            read_checks = std::mem::take(&mut self.get_replica(shard_id).read_checks);
        }
        let replica = Replica {
            shard,
            nodes,
            term: 0,
            leader: None,
            is_leader: false,
            unavailable_since: Some(now),
            devices: HashMap::default(),
            migration: None,
            send_load: SendLoad::new(self.options.send_burst_count, now),
            streams: Streams::new(),
            read_checks,
            checkpoint: CheckpointState::Idle { began_at: now },
            is_checkpoint_required: false,
            next_time_entry_at: now,
        };
        self.replicas.insert(shard_id, replica);
        self.replication.set_apply_paused(shard_id, self.is_apply_paused);
        self.update_replica_status(shard_id);
        Ok(())
    }

    fn update_replica_status(&mut self, shard_id: ShardId) {
        let now = self.now.instant;
        let status = self.replication.replica_status(shard_id);
        let replica = self.get_replica(shard_id);
        if status.is_leader && !replica.is_leader {
            tracing::info!(%shard_id, status.term, "this node leads the shard");
            replica.next_time_entry_at = now;
        }
        (replica.term, replica.leader, replica.is_leader) = (status.term, status.leader, status.is_leader);
        replica.schedule_migration(now);
        let is_available = status.is_current && status.leader.is_some();
        replica.unavailable_since = (!is_available).then(|| replica.unavailable_since.unwrap_or(now));
        self.router.handle_hint(shard_id, self.node_id, status.term, status.leader, now);
        self.reset_streams(shard_id);
    }

    fn handle_shard_events(&mut self, shard_id: ShardId) -> Result<(), StorageError> {
        let mut events = std::mem::take(&mut self.shard_events);
        let replica = self.get_replica(shard_id);
        replica.shard.take_events(&mut events);
        // Most followers have no connections, and only the leader answers other nodes.
        let is_leader = replica.is_leader;
        if !is_leader && replica.devices.is_empty() {
            events.clear();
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
                ShardEvent::SendAccepted { device, send_sequence } => {
                    self.handle_send_accepted(shard_id, device, send_sequence);
                }
                ShardEvent::SendCompleted { device, send_sequence, has_result } => {
                    self.schedule_send_ack(shard_id, device, has_result.then_some(send_sequence));
                }
                ShardEvent::SendMismatched { device } => self.schedule_send_ack(shard_id, device, None),
                ShardEvent::SendDeferred { device, reason } => self.handle_send_deferred(shard_id, device, reason),
                ShardEvent::ForwardApplied(ack) if is_leader => {
                    let node_id = NodeId(ack.header.map_or(0, |header| header.source_node_id));
                    self.output.send_to_peer(node_id, peer_message::Kind::ForwardAck(ack));
                }
                ShardEvent::RequestCompleted { node_id, response } if is_leader => {
                    self.output.send_to_peer(node_id, peer_message::Kind::Response(response));
                }
                ShardEvent::ForwardApplied(_) | ShardEvent::RequestCompleted { .. } => {}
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

    /// Closes the connections of revoked and superseded devices, and tells the others of a new device list.
    fn check_account_connections(&mut self, shard_id: ShardId, account_id: AccountId) -> Result<(), StorageError> {
        for (device_index, connection_id) in
            self.replicas[&shard_id].devices.get(&account_id).cloned().unwrap_or_default()
        {
            let replica = self.replicas.get_mut(&shard_id).expect("the shard is local");
            let account = replica.shard.load_account(account_id)?.expect("a connected account exists");
            let session = self.connections.get_session(connection_id).expect("a registered connection has a session");
            match account.find_device(device_index) {
                None => self
                    .close_with_error(connection_id, build_revoked_error(DeviceAddress { account_id, device_index })),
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
