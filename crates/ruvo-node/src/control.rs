//! The node's part in the control plane: the controller's Raft group, reports to its leader, and gossip of the map.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use prost::Message as _;
use rand::RngExt;
use ruvo_controller::{
    CONTROLLER_SHARD_ID, ClusterMap, Command, CommandError, ConfigurationReport, Controller, ControllerMembers,
    MapGossip, Message, NodeReport, Outbox, Reporter, ShardReport, decode_json, encode_json,
};
use ruvo_protocol::{FEATURE_VERSION, HashRange, NodeId, Now, ShardId};
use ruvo_replication::{Configuration, Event, Replication};
use ruvo_storage::StorageError;

use crate::build_configuration;
use crate::map_store::decode_stored_delta;
use crate::node::Node;
use crate::peer_wire::{DiskLevel, peer_message};

const CONTROL_INTERVAL: Duration = Duration::from_millis(200);
/// A follower that has been silent for this long is reported, and the controller probes it.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// The key of the map in the state of the controller's group.
const CHECKPOINT_KEY: &[u8] = b"map";

/// The state of the control plane on one node.
pub struct Control {
    gossip: MapGossip,
    pub reporter: Reporter,
    pub outbox: Outbox,
    /// `None` unless the node has a replica of the controller's group.
    pub replica: Option<ControllerReplica>,
    next_run_at: Instant,
    last_read_id: u64,
    /// The size of the node's store.
    stored_bytes: u64,
}

/// A replica of the controller's group. Its state is the node's own map: applying a delta twice changes nothing.
pub struct ControllerReplica {
    pub epoch: u64,
    role: Role,
    /// The source and the nonce of each [`Message::ReadMap`] that waits for a read index, by its request ID.
    map_reads: BTreeMap<u64, (NodeId, u64)>,
    pub is_checkpoint_required: bool,
    is_writing_checkpoint: bool,
}

enum Role {
    Follower,
    /// It has yet to apply the entries of earlier terms.
    Elected {
        term: u64,
        read_id: u64,
    },
    Starting {
        term: u64,
    },
    Leader {
        term: u64,
        controller: Box<Controller>,
    },
}

impl Control {
    pub fn new(node_id: NodeId, now: Instant, random_value: u32) -> Self {
        Self {
            gossip: MapGossip::new(node_id, now),
            reporter: Reporter::new(node_id, random_value),
            outbox: Outbox::new(),
            replica: None,
            next_run_at: now,
            last_read_id: 0,
            stored_bytes: 0,
        }
    }

    fn get_controller(&mut self) -> Option<&mut Controller> {
        self.replica.as_mut()?.get_controller()
    }
}

impl ControllerReplica {
    fn get_controller(&mut self) -> Option<&mut Controller> {
        match &mut self.role {
            Role::Leader { controller, .. } => Some(controller),
            _ => None,
        }
    }

    pub fn is_leader(&self) -> bool {
        self.get_term().is_some()
    }

    /// Drops the controller, if there is one. Earlier proposals may still commit, so the next one starts after them.
    fn restart_controller(&mut self, last_read_id: &mut u64, replication: &mut Replication) {
        if let Role::Leader { term, .. } = self.role {
            self.role = Role::Elected { term, read_id: request_read(last_read_id, replication) };
        }
    }

    fn get_term(&self) -> Option<u64> {
        match self.role {
            Role::Follower => None,
            Role::Elected { term, .. } | Role::Starting { term } | Role::Leader { term, .. } => Some(term),
        }
    }
}

impl Node {
    /// Proposes an operator's `command`, and returns false if this node is not the controller's leader.
    ///
    /// The proposal can be lost, so repeat the command until a map shows its result.
    pub fn change_cluster(&mut self, command: &Command, now: Now) -> Result<bool, CommandError> {
        self.now = now;
        self.control.get_controller().map_or(Ok(false), |controller| controller.handle_command(command).map(|()| true))
    }

    /// Reports the size of the node's store, from which the size of each shard is estimated.
    pub fn handle_store_size(&mut self, stored_bytes: u64) {
        self.control.stored_bytes = stored_bytes;
    }

    pub(crate) fn handle_control_message(&mut self, source: NodeId, message: &[u8]) {
        let (control, now) = (&mut self.control, self.now.instant);
        match decode_json(message) {
            Ok(Message::Report { sequence, report }) => {
                if let Some(controller) = control.replica.as_mut().and_then(ControllerReplica::get_controller) {
                    controller.handle_report(source, sequence, report, &mut control.outbox);
                }
            }
            Ok(Message::ReportReceived { sequence, map_version }) => {
                let was_confirmed = control.reporter.is_map_confirmed(&self.cluster_map);
                control.reporter.handle_receipt(sequence, map_version);
                self.needs_reconciliation |= !was_confirmed;
            }
            Ok(Message::Probe) => {
                control.reporter.handle_probe(now);
                // The report would otherwise go to an earlier leader.
                if self.cluster_map.controller_leader != Some(source) {
                    self.announce_map_version(source);
                }
            }
            Ok(Message::ReadMap { nonce, is_recovery }) => self.handle_map_read(source, nonce, is_recovery),
            Ok(Message::QueryVersion { nonce }) => {
                control.outbox.push((source, Message::VersionAnswer { nonce, version: self.cluster_map.version }));
            }
            Ok(Message::VersionAnswer { nonce, version }) => {
                self.confirmations.handle_answer(source, nonce, version);
                self.needs_reconciliation = true;
                if version > self.cluster_map.version {
                    self.announce_map_version(source);
                }
            }
            Ok(message) => {
                if control.gossip.handle_message(source, message, &mut self.cluster_map, now, &mut control.outbox) {
                    self.handle_received_map();
                }
            }
            Err(error) => tracing::warn!(%source, %error, "ignoring a malformed message about the cluster map"),
        }
    }

    /// Starts a linearizable read. `source` repeats its request until the nodes have answered the leader's poll and,
    /// if `is_recovery`, the map has the recovery's record.
    fn handle_map_read(&mut self, source: NodeId, nonce: u64, is_recovery: bool) {
        if self.control.get_controller().is_some() && !self.advance_leader_poll() {
            return;
        }
        let Some(replica) = &mut self.control.replica else { return };
        let Some(controller) = replica.get_controller() else { return };
        if is_recovery {
            let members = describe_members(&self.replication, &self.cluster_map);
            let recovery_id = controller.record_shard_recovery(members, self.rng.random());
            if self.cluster_map.find_recoveries_through(recovery_id).is_none() {
                return;
            }
        }
        let read_id = request_read(&mut self.control.last_read_id, &mut self.replication);
        replica.map_reads.insert(read_id, (source, nonce));
    }

    /// Handles only what can give this node a map that lists `source`.
    pub(crate) fn handle_gossip_of_unlisted_node(&mut self, source: NodeId, message: &[u8]) {
        match decode_json(message) {
            Ok(Message::Delta(delta)) => {
                if self.cluster_map.apply_delta(delta) {
                    self.handle_received_map();
                }
            }
            // Only a fork of the map lists a node without being newer. Version 0 requests all of its rows.
            Ok(Message::Subscribe { version, .. } | Message::Version { version, .. })
                if (1..=self.cluster_map.version).contains(&version) =>
            {
                self.control.outbox.push((source, Message::Version { version: 0, checksum: None }));
            }
            _ => self.announce_map_version(source),
        }
    }

    /// If the changes are from a fork of the map, its version may be the same.
    fn handle_changed_map(&mut self) {
        self.reconciled_version = None;
        self.map_store.forget_stored_version();
    }

    /// Acts on changes that another node has sent.
    fn handle_received_map(&mut self) {
        self.handle_changed_map();
        if let Some(replica) = &mut self.control.replica {
            replica.restart_controller(&mut self.control.last_read_id, &mut self.replication);
        }
    }

    /// A node whose map is very old may know no living ancestor, and learns the map from whoever connects to it.
    pub(crate) fn announce_map_version(&mut self, node_id: NodeId) {
        self.control.gossip.announce_version(node_id, &self.cluster_map, &mut self.control.outbox);
    }

    /// A peer whose map is from a backup must have the retention before it has the envelopes.
    pub(crate) fn announce_retention(&mut self, node_id: NodeId) {
        if self.cluster_map.retention_version > 0 {
            self.control.outbox.push((node_id, Message::Delta(self.cluster_map.build_delta(self.cluster_map.version))));
        }
    }

    pub(crate) fn publish_map(&mut self) {
        self.control.gossip.publish(&self.cluster_map, &mut self.control.outbox);
    }

    pub(crate) fn handle_controller_event(&mut self, event: Event) -> Result<(), StorageError> {
        let encoded_delta = match &event {
            Event::StateLoaded { state, .. } => state.get(CHECKPOINT_KEY)?,
            Event::Committed { data, .. } => Some(data.clone()),
            _ => None,
        };
        if let Some(encoded_delta) = encoded_delta
            && self.cluster_map.apply_delta(decode_stored_delta(&encoded_delta)?)
        {
            self.handle_changed_map();
        }
        if let Event::StateLoaded { epoch, .. } = &event {
            let (epoch, role, map_reads) = (*epoch, Role::Follower, BTreeMap::new());
            self.control.replica = Some(ControllerReplica {
                epoch,
                role,
                map_reads,
                is_checkpoint_required: false,
                is_writing_checkpoint: false,
            });
            self.replication.set_commit_notification(CONTROLLER_SHARD_ID, true);
        }
        let replica = self.control.replica.as_mut().expect("StateLoaded is the first event of a replica");
        match event {
            Event::EpochChanged { epoch, .. } => replica.epoch = epoch,
            Event::StatusChanged { .. } | Event::StateLoaded { .. } => {
                let status = self.replication.replica_status(CONTROLLER_SHARD_ID);
                if !status.is_leader {
                    replica.role = Role::Follower;
                    replica.map_reads.clear();
                } else if replica.get_term() != Some(status.term) {
                    let read_id = request_read(&mut self.control.last_read_id, &mut self.replication);
                    replica.role = Role::Elected { term: status.term, read_id };
                }
            }
            Event::ReadIndexReached { request_id, .. } => {
                let has_epoch = self.cluster_map.has_controller_epoch(replica.epoch);
                if let Role::Elected { term, read_id } = replica.role
                    && read_id == request_id
                {
                    replica.role = Role::Starting { term };
                } else if let Some((node_id, nonce)) = replica.map_reads.remove(&request_id).filter(|_| has_epoch) {
                    let answer = Message::VersionAnswer { nonce, version: self.cluster_map.version };
                    self.control.outbox.push((node_id, answer));
                }
            }
            Event::CheckpointRequired { .. } => replica.is_checkpoint_required = true,
            Event::CheckpointCompleted { .. } => replica.is_writing_checkpoint = false,
            Event::ReplicaRemoved { .. } => self.control.replica = None,
            _ => {}
        }
        Ok(())
    }

    pub(crate) fn run_control_timers(&mut self) {
        let now = self.now.instant;
        if now < self.control.next_run_at {
            return;
        }
        self.control.next_run_at = now + CONTROL_INTERVAL;
        let report = self.build_report();
        let Control { gossip, reporter, outbox, replica, .. } = &mut self.control;
        gossip.handle_timeout(&self.cluster_map, now, outbox);
        reporter.update(report, &self.cluster_map, now, outbox);
        if let Some(controller) = replica.as_mut().and_then(ControllerReplica::get_controller) {
            controller.handle_timeout(now, outbox);
        }
        self.needs_reconciliation |= self.replication.list_confirmation_requests().next().is_some();
        self.send_conflict_notices();
        self.contact_former_nodes();
        self.propose_splits();
        self.store_map();
    }

    /// Starts the controller if this node leads it, proposes its changes, and sends the round's messages.
    pub(crate) fn flush_control(&mut self) {
        for (node_id, message) in std::mem::take(&mut self.control.outbox) {
            let kind = peer_message::Kind::Control(encode_json(&message).into());
            match message {
                // The tree has few links per node. They do not depend on the map, so a removed node still has its own.
                Message::Subscribe { .. } | Message::Version { .. } | Message::Delta(_) => {
                    self.output.send_to_peer(node_id, kind);
                }
                _ => self.send_to_node(node_id, kind),
            }
        }
        let Some(replica) = &mut self.control.replica else { return };
        if let Role::Starting { term } = replica.role
            // A read index does not cover the proposals of an earlier controller of this term that have yet to commit.
            && self.replication.begin_checkpoint(CONTROLLER_SHARD_ID).index() == self.replication.replica_status(CONTROLLER_SHARD_ID).last_index
        {
            tracing::info!(term, "this node leads the controller");
            // The leaders of two groups would restart each other forever, before either could record its members in the map.
            if let Some(leader_id) = self.cluster_map.controller_leader.filter(|&id| id != self.node_id) {
                self.replication.notify_non_member(CONTROLLER_SHARD_ID, leader_id);
            }
            let members = describe_members(&self.replication, &self.cluster_map);
            // A node without a map may have adopted an ID from its peers, which would take any other for a conflict.
            let bootstrap_id = self.output.bootstrap_id.unwrap_or_else(|| self.rng.random());
            let controller =
                Controller::new(self.node_id, self.cluster_map.clone(), replica.epoch, members, bootstrap_id, self.now);
            replica.role = Role::Leader { term, controller: Box::new(controller) };
        }
        if let Some(controller) = replica.get_controller() {
            let delta = controller.poll_delta();
            let is_proposed = delta
                .is_none_or(|delta| self.replication.propose(CONTROLLER_SHARD_ID, encode_json(&delta).into()).is_ok());
            if !is_proposed || controller.get_version() < self.cluster_map.version {
                replica.restart_controller(&mut self.control.last_read_id, &mut self.replication);
            }
        }
        if replica.is_checkpoint_required && !replica.is_writing_checkpoint {
            (replica.is_checkpoint_required, replica.is_writing_checkpoint) = (false, true);
            let (position, delta) =
                (self.replication.begin_checkpoint(CONTROLLER_SHARD_ID), self.cluster_map.build_delta(0));
            let write = Box::new(move |_: &_, writer: &mut ruvo_replication::StateWriter| {
                writer.put(CHECKPOINT_KEY, Bytes::from(encode_json(&delta)));
                Ok(())
            });
            self.replication.write_checkpoint(CONTROLLER_SHARD_ID, position, write);
        }
    }

    fn build_report(&mut self) -> NodeReport {
        let count_hashes = |range: HashRange| (range.last - range.first) as f64 + 1.0;
        let local_hash_count: f64 = self.replicas.values().map(|replica| count_hashes(replica.shard.range())).sum();
        let bytes_per_hash = self.control.stored_bytes as f64 / local_hash_count;
        let mut shards = Vec::new();
        for (&shard_id, replica) in &mut self.replicas {
            let load = replica.load_meter.update(self.cluster_map.policy.load_interval, self.now.instant);
            // The range of a configuration from a lost history would retire the children that the log has.
            if replica.is_leader && self.replication.is_configuration_logged(shard_id) {
                let stored_bytes = (bytes_per_hash * count_hashes(replica.shard.range())) as u64;
                shards.push(build_shard_report(shard_id, self.replication.configuration(shard_id), load, stored_bytes));
            }
        }
        if self.control.replica.as_ref().is_some_and(ControllerReplica::is_leader) {
            shards.push(build_shard_report(
                CONTROLLER_SHARD_ID,
                self.replication.configuration(CONTROLLER_SHARD_ID),
                None,
                0,
            ));
        }
        let silences = self.replication.list_follower_silences();
        NodeReport {
            feature_version: FEATURE_VERSION,
            retention: self.cluster_map.retention,
            shards,
            silent_peers: silences.filter(|&(_, silence)| silence >= SILENCE_TIMEOUT).map(|(id, _)| id).collect(),
            is_disk_low: self.get_node_disk_level(self.node_id) != DiskLevel::Normal,
        }
    }
}

/// Requests a read index of the controller's group, and returns its request ID.
fn request_read(last_read_id: &mut u64, replication: &mut Replication) -> u64 {
    *last_read_id += 1;
    replication.request_read_index(CONTROLLER_SHARD_ID, *last_read_id);
    *last_read_id
}

fn describe_members(replication: &Replication, map: &ClusterMap) -> ControllerMembers {
    let configuration = replication.configuration(CONTROLLER_SHARD_ID);
    ControllerMembers {
        voters: configuration.list_voters().collect(),
        move_version: configuration.move_version(),
        row_move_version: build_configuration(map, &map.controller).map_or(0, |it| it.move_version()),
    }
}

fn build_shard_report(
    shard_id: ShardId,
    configuration: &Configuration,
    load: Option<u64>,
    stored_bytes: u64,
) -> ShardReport {
    let describe = |configuration: &Configuration| {
        let range = configuration.range().unwrap_or(HashRange::FULL);
        ConfigurationReport {
            version: configuration.version(),
            first_hash: range.first,
            last_hash: range.last,
            voters: configuration.list_voters().collect(),
            met_target_version: configuration.is_settled().then(|| configuration.target_version()),
            encoded: configuration.encode_to_vec(),
        }
    };
    let children = configuration.list_children().map(|(child_id, child)| (child_id, describe(&child))).collect();
    ShardReport { shard_id, configuration: describe(configuration), children, load, stored_bytes }
}
