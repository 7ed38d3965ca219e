//! The node's replica of the controller's Raft group, and the controller itself while the node leads that.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::RngExt;
use ruvo_controller::{
    CONTROLLER_SHARD_ID, Command, CommandError, Controller, ControllerMembers, Message, encode_json,
};
use ruvo_protocol::{NodeId, ShardId};
use ruvo_replication::{Event, Replication, StateReader};
use ruvo_storage::StorageError;

use super::map_store::decode_stored_delta;
use super::reconciliation::build_configuration;
use super::{Control, ControlView};
use crate::context::Context;

/// The key of the map in the state of the controller's group.
const CHECKPOINT_KEY: &[u8] = b"map";

/// A replica of the controller's group. Its state is the node's own map: applying a delta twice changes nothing.
pub struct ControllerReplica {
    pub epoch: u64,
    role: Role,
    /// The reads that wait for a read index, by its request ID.
    map_reads: BTreeMap<u64, MapRead>,
    is_checkpoint_required: bool,
    is_writing_checkpoint: bool,
}

/// A [`Message::ReadMap`].
pub(super) struct MapRead {
    pub source: NodeId,
    pub nonce: u64,
    pub shard_ids: Vec<ShardId>,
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

/// Returns the encoded delta in the checkpoint of the controller's group.
pub fn read_stored_delta(state: &StateReader) -> Result<Option<Bytes>, StorageError> {
    state.get_initial_view().get(CHECKPOINT_KEY)
}

impl ControllerReplica {
    pub fn get_controller(&mut self) -> Option<&mut Controller> {
        match &mut self.role {
            Role::Leader { controller, .. } => Some(controller),
            _ => None,
        }
    }

    /// Drops the controller, if there is one. Earlier proposals may still commit, so the next one starts after them.
    pub fn restart_controller(&mut self, last_read_id: &mut u64, replication: &mut Replication) {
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

impl Control {
    pub fn leads_controller(&self) -> bool {
        self.replica.as_ref().is_some_and(|replica| replica.get_term().is_some())
    }

    /// Returns the epoch of the controller's replica, if the node has one.
    pub fn find_controller_epoch(&self) -> Option<u64> {
        self.replica.as_ref().map(|replica| replica.epoch)
    }

    /// Begins a checkpoint as soon as none is in progress. Panics if the node has no replica of the controller.
    pub fn request_checkpoint(&mut self) {
        self.replica.as_mut().expect("the node has a replica of the controller").is_checkpoint_required = true;
    }

    fn find_controller(&mut self) -> Option<&mut Controller> {
        self.replica.as_mut()?.get_controller()
    }
}

impl ControlView<'_> {
    pub fn change_cluster(&mut self, command: &Command) -> Result<bool, CommandError> {
        self.state.find_controller().map_or(Ok(false), |controller| controller.handle_command(command).map(|()| true))
    }

    /// Starts a linearizable read. Its source repeats its request until the nodes have answered the leader's poll and,
    /// if `is_recovery`, the map has the recovery's record.
    pub(super) fn handle_map_read(&mut self, read: MapRead, is_recovery: bool, is_reboot: bool) {
        if self.state.find_controller().is_some() && !self.advance_leader_poll(is_reboot) {
            return;
        }
        let Some(replica) = &mut self.state.replica else { return };
        let Some(controller) = replica.get_controller() else { return };
        if is_recovery {
            let members = describe_members(self.context, self.state.map_store.is_restored);
            let recovery_id = controller.record_shard_recovery(members, self.context.rng.random());
            if self.context.cluster_map.find_recoveries_through(recovery_id).is_none() {
                return;
            }
        }
        let read_id = request_read(&mut self.state.last_read_id, &mut self.context.replication);
        replica.map_reads.insert(read_id, read);
    }

    pub fn handle_controller_event(&mut self, event: Event) -> Result<(), StorageError> {
        let encoded_delta = match &event {
            Event::StateLoaded { shard, state, .. } => match self.context.replication.take_preloaded_state(*shard) {
                Some(delta) => *delta.downcast().expect("preload_state returns the result of read_stored_delta"),
                None => read_stored_delta(state)?,
            },
            Event::Committed { data, .. } => Some(data.clone()),
            _ => None,
        };
        if let Some(encoded_delta) = encoded_delta
            && self.context.cluster_map.apply_delta(decode_stored_delta(&encoded_delta)?)
        {
            self.handle_changed_map();
        }
        if let Event::StateLoaded { epoch, .. } = &event {
            let (epoch, role, map_reads) = (*epoch, Role::Follower, BTreeMap::new());
            self.state.replica = Some(ControllerReplica {
                epoch,
                role,
                map_reads,
                is_checkpoint_required: false,
                is_writing_checkpoint: false,
            });
            self.context.replication.set_commit_notification(CONTROLLER_SHARD_ID, true);
        }
        let replica = self.state.replica.as_mut().expect("StateLoaded is the first event of a replica");
        match event {
            Event::EpochChanged { epoch, .. } => replica.epoch = epoch,
            Event::StatusChanged { .. } | Event::StateLoaded { .. } => {
                let status = self.context.replication.replica_status(CONTROLLER_SHARD_ID);
                if !status.is_leader {
                    replica.role = Role::Follower;
                    replica.map_reads.clear();
                } else if replica.get_term() != Some(status.term) {
                    let read_id = request_read(&mut self.state.last_read_id, &mut self.context.replication);
                    replica.role = Role::Elected { term: status.term, read_id };
                }
            }
            Event::ReadIndexReached { request_id, .. } => {
                let has_epoch = self.context.cluster_map.has_controller_epoch(replica.epoch);
                if let Role::Elected { term, read_id } = replica.role
                    && read_id == request_id
                {
                    replica.role = Role::Starting { term };
                } else if let Some(read) = replica.map_reads.remove(&request_id).filter(|_| has_epoch) {
                    let map = &self.context.cluster_map;
                    let placements = read.shard_ids.iter().filter_map(|&id| Some(map.find_group(id)?.into())).collect();
                    let answer = Message::VersionAnswer { nonce: read.nonce, version: map.version, placements };
                    self.state.outbox.push((read.source, answer));
                }
            }
            Event::CheckpointRequired { .. } => replica.is_checkpoint_required = true,
            Event::CheckpointCompleted { .. } => replica.is_writing_checkpoint = false,
            Event::ReplicaRemoved { .. } => self.state.replica = None,
            _ => {}
        }
        Ok(())
    }

    /// Starts the controller if this node leads it, proposes its changes, and writes a required checkpoint.
    pub fn advance_controller(&mut self) {
        let Some(replica) = &mut self.state.replica else { return };
        if let Role::Starting { term } = replica.role
            // A read index does not cover the proposals of an earlier controller of this term that have yet to commit.
            && self.context.replication.begin_checkpoint(CONTROLLER_SHARD_ID).index()
                == self.context.replication.replica_status(CONTROLLER_SHARD_ID).last_index
        {
            tracing::info!(term, "this node leads the controller");
            // The leaders of two groups would restart each other forever, before either could record its members in the map.
            if let Some(leader_id) = self.context.cluster_map.controller_leader.filter(|&id| id != self.context.node_id)
            {
                self.context.replication.notify_non_member(CONTROLLER_SHARD_ID, leader_id);
            }
            let members = describe_members(self.context, self.state.map_store.is_restored);
            // A node without a map may have adopted an ID from its peers, which would take any other for a conflict.
            let bootstrap_id = self.context.output.bootstrap_id.unwrap_or_else(|| self.context.rng.random());
            let controller = Controller::new(
                self.context.node_id,
                self.context.cluster_map.clone(),
                replica.epoch,
                members,
                bootstrap_id,
                self.context.now,
            );
            replica.role = Role::Leader { term, controller: Box::new(controller) };
        }
        if let Some(controller) = replica.get_controller() {
            let delta = controller.poll_delta();
            let is_proposed = delta.is_none_or(|delta| {
                self.context.replication.propose(CONTROLLER_SHARD_ID, encode_json(&delta).into()).is_ok()
            });
            if !is_proposed || controller.get_version() < self.context.cluster_map.version {
                replica.restart_controller(&mut self.state.last_read_id, &mut self.context.replication);
            }
        }
        if replica.is_checkpoint_required && !replica.is_writing_checkpoint {
            (replica.is_checkpoint_required, replica.is_writing_checkpoint) = (false, true);
            let (position, delta) = (
                self.context.replication.begin_checkpoint(CONTROLLER_SHARD_ID),
                self.context.cluster_map.build_delta(0),
            );
            let write = Box::new(move |_: &_, writer: &mut ruvo_replication::StateWriter| {
                writer.put(CHECKPOINT_KEY, Bytes::from(encode_json(&delta)));
                Ok(())
            });
            self.context.replication.write_checkpoint(CONTROLLER_SHARD_ID, position, write);
        }
    }
}

/// Requests a read index of the controller's group, and returns its request ID.
fn request_read(last_read_id: &mut u64, replication: &mut Replication) -> u64 {
    *last_read_id += 1;
    replication.request_read_index(CONTROLLER_SHARD_ID, *last_read_id);
    *last_read_id
}

fn describe_members(context: &Context, is_restored: bool) -> ControllerMembers {
    let (map, configuration) = (&context.cluster_map, context.replication.configuration(CONTROLLER_SHARD_ID));
    ControllerMembers {
        voters: configuration.list_voters().collect(),
        move_version: configuration.move_version(),
        row_move_version: build_configuration(map, &map.controller).map_or(0, |it| it.move_version()),
        is_restored,
    }
}
