//! The moments at which a fault can be targeted.

use prost::Message;
use ruvo_node::peer_wire::{PeerFrame, peer_message};
use ruvo_node::{Effect, JobResult};
use ruvo_protocol::NodeId;
use ruvo_protocol::wire::ServerFrame;
use ruvo_protocol::wire::server_message::Kind;
use ruvo_shard::format::{LogEntry, command};
use ruvo_storage::{Job, JobQueue, StorageError};

use super::{Cluster, Damage, Interruption, ReplicaView};
use crate::scheduler::Scheduler;
use crate::{CheckResult, ensure};

/// A step of the protocol. A crash at a frame falls just before or just after it, and loses the rest of the round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultPoint {
    /// Between the steps of opening the disk.
    DuringStart,
    /// Between the write, the sync and the counter update of an append, or before the node learns of its end.
    DuringWalAppend,
    /// The same for a checkpoint, a snapshot chunk or a release of WAL segments.
    DuringStoreWrite,
    /// During a read for a catch-up, a lagging replica or a snapshot.
    DuringStoreRead,
    /// After a send has committed everywhere.
    AtSendAck,
    /// After an envelope has committed, and before it is acknowledged and trimmed.
    AtDeliver,
    AtWelcome,
    AtResyncRequired,
    AtResponse,
    /// After the source has committed an operation, and before the destination does.
    AtForward,
    /// After the destination has committed it, and before the source records that.
    AtForwardAck,
    /// While a follower passes its devices' sends and trims to the leader.
    AtSubmission,
    /// On a replica without a leader, typically just after its vote.
    DuringElection,
    AfterElection,
    /// On a leader, before the followers learn of the commit.
    AfterCommit,
    /// Before the log is compacted.
    AfterCheckpoint,
    DuringSnapshot,
    AfterSnapshot,
    /// After a replica that may have forgotten something has adopted a new term.
    DuringRecovery,
    AfterRecovery,
    /// Of a learner, or of the child of a split.
    AfterReplicaCreation,
    /// When a replica enters or leaves a joint configuration.
    AfterVoterChange,
    /// Between the commit of a split and its checkpoint.
    DuringSplit,
}

impl FaultPoint {
    pub const ALL: [Self; 23] = [
        Self::DuringStart,
        Self::DuringWalAppend,
        Self::DuringStoreWrite,
        Self::DuringStoreRead,
        Self::AtSendAck,
        Self::AtDeliver,
        Self::AtWelcome,
        Self::AtResyncRequired,
        Self::AtResponse,
        Self::AtForward,
        Self::AtForwardAck,
        Self::AtSubmission,
        Self::DuringElection,
        Self::AfterElection,
        Self::AfterCommit,
        Self::AfterCheckpoint,
        Self::DuringSnapshot,
        Self::AfterSnapshot,
        Self::DuringRecovery,
        Self::AfterRecovery,
        Self::AfterReplicaCreation,
        Self::AfterVoterChange,
        Self::DuringSplit,
    ];

    fn matches_effect(self, effect: &Effect) -> bool {
        match effect {
            Effect::SendToDevice { frame, .. } => {
                let messages = ServerFrame::decode(frame.clone()).unwrap_or_default().messages;
                messages.into_iter().flat_map(|message| message.kind).any(|kind| {
                    matches!(
                        (self, kind),
                        (Self::AtSendAck, Kind::SendAck(_))
                            | (Self::AtDeliver, Kind::Deliver(_))
                            | (Self::AtWelcome, Kind::Welcome(_))
                            | (Self::AtResyncRequired, Kind::ResyncRequired(_))
                            | (Self::AtResponse, Kind::Response(_))
                    )
                })
            }
            Effect::SendToPeer { frame, .. } => {
                let messages = PeerFrame::decode(frame.clone()).unwrap_or_default().messages;
                messages.into_iter().flat_map(|message| message.kind).any(|kind| match kind {
                    peer_message::Kind::ForwardAck(_) => self == Self::AtForwardAck,
                    peer_message::Kind::Submit(submit) => {
                        let commands = LogEntry::decode(submit.commands).unwrap_or_default().commands;
                        commands.into_iter().flat_map(|command| command.kind).any(|kind| {
                            matches!(
                                (self, kind),
                                (Self::AtForward, command::Kind::ApplyForward(_))
                                    | (Self::AtSubmission, command::Kind::AcceptSend(_) | command::Kind::Trim(_))
                            )
                        })
                    }
                    _ => false,
                })
            }
            _ => false,
        }
    }
}

impl Cluster {
    /// Interrupts the node if `effect` is at the armed point. Returns whether its process ends.
    pub(super) fn intercept_effect(&mut self, node_id: NodeId, effect: &Effect) -> bool {
        self.reach_point(node_id, |point| point.matches_effect(effect))
    }

    /// Checks the node's replicas after a round, and interrupts it if one of them is at the armed point.
    pub(super) fn monitor_replicas(&mut self, node_id: NodeId) -> CheckResult {
        let Some(process) = &self.hosts[node_id.0 as usize].process else { return Ok(()) };
        let (status, point) = (process.node.status(), self.armed_point.map(|(point, _)| point));
        let mut shards = status.shards;
        for mut shard in status.log_only_shards {
            // Only a state has an epoch.
            shard.epoch = self.oracle.get_epoch(shard.range.expect("the controller has only full replicas").first);
            shards.push(shard);
        }
        let damaged_ids = process.node.list_damaged_replicas();
        let has_hidden_damage = self.hosts[node_id.0 as usize].has_hidden_damage;
        ensure!(damaged_ids.is_empty() || has_hidden_damage, "node {node_id} finds its intact {damaged_ids:?} damaged");
        let previous_ids = self.monitor.damaged_shard_ids.insert(node_id, damaged_ids.clone()).unwrap_or_default();
        let has_deleted_damage = previous_ids.iter().any(|id| !damaged_ids.contains(id));
        let map = process.node.cluster_map();
        let (bootstrap_id, last_node_id) = (map.find_bootstrap_id(), map.nodes.last().map_or(node_id, |it| it.node_id));
        let is_confirmed = !map.recoveries.is_empty() && bootstrap_id == self.first_bootstrap_id;
        let (mut views, mut is_reached) = (Vec::with_capacity(shards.len()), false);
        for status in shards {
            // A majority that goes back in time may repeat a term.
            if !self.scenario.severity.may_lose_data() {
                self.monitor.check_leader(node_id, &status)?;
            }
            is_reached |= self.monitor.record_status(node_id, &status, point);
            let confirming_ids = if is_confirmed { map.controller.replicas.clone() } else { Vec::new() };
            let configuration = process.node.configuration(status.shard_id);
            views.extend(status.range.map(|range| ReplicaView {
                voter_sets: configuration.list_quorum_sets().collect(),
                log_only_ids: configuration.list_members().filter(|&id| configuration.is_log_only(id)).collect(),
                status,
                range,
                bootstrap_id,
                last_node_id,
                mapped_ids: map.find_shard(range.first).list_nodes().collect(),
                confirming_ids,
            }));
        }
        let count_hashes = |view: &ReplicaView| (view.range.last - view.range.first) as f64;
        let hash_share = views.iter().map(count_hashes).sum::<f64>() / u64::MAX as f64;
        self.get_host(node_id).store_bytes = (hash_share * self.scenario.total_store_bytes as f64) as u64;
        self.reach_point(node_id, |_| is_reached);
        if has_deleted_damage {
            // The flipped bit takes effect now, as it does at a start that quarantines the disk.
            self.oracle.record_damage(node_id, Damage::Empty, Vec::new());
        }
        self.oracle.record_views(node_id, views)
    }

    pub(super) fn run_job(
        &mut self,
        node_id: NodeId,
        job: Job<JobResult>,
        scheduler: &mut Scheduler,
    ) -> Result<JobResult, StorageError> {
        let point = match job.queue {
            JobQueue::Wal => FaultPoint::DuringWalAppend,
            JobQueue::StoreWrite => FaultPoint::DuringStoreWrite,
            JobQueue::StoreRead | JobQueue::BackgroundRead | JobQueue::Merge => FaultPoint::DuringStoreRead,
        };
        self.prepare_disk_interruption(node_id, point, 5, scheduler);
        job.run()
    }

    /// If the node's process ends at `point`, lets fewer than `max_step_count` further disk modifications succeed.
    pub(super) fn prepare_disk_interruption(
        &mut self,
        node_id: NodeId,
        point: FaultPoint,
        max_step_count: usize,
        scheduler: &mut Scheduler,
    ) {
        if self.reach_point(node_id, |armed_point| armed_point == point) {
            let host = self.get_host(node_id);
            host.may_fail = true;
            host.disk.fail_after(scheduler.random.draw_index(max_step_count) as u64);
        }
    }

    fn reach_point(&mut self, node_id: NodeId, is_reached: impl FnOnce(FaultPoint) -> bool) -> bool {
        let Some((_, ends_process)) = self.armed_point.take_if(|(point, _)| is_reached(*point)) else { return false };
        self.interruptions.push_back(Interruption::PointReached(node_id));
        ends_process
    }
}
