//! Fences a machine that returns after its node was started elsewhere. Its disk looks current, but lacks what the
//! replacement has acknowledged.
//!
//! A node takes a higher incarnation at each start from a disk that may lack its writes. Its replicas then survey all of
//! their voters, so each of those stores the number, and from then on ignores a lower one. The replaced process stops if
//! its replacement runs. Otherwise it recovers as from an old disk, and takes a higher incarnation itself.
//!
//! A new disk takes the wall time, in units of [`DISK_STEP`]. A reboot adds far less than one, so an original does not
//! overtake its replacement by rebooting.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ruvo_controller::{decode_json, encode_json};
use ruvo_protocol::{NodeId, Now};
use ruvo_replication::ReplicaCondition;
use ruvo_storage::{DiskCondition, Job, JobQueue, StorageError, Store, WriteBatch};
use serde::{Deserialize, Serialize};

use super::{Control, ControlView};
use crate::context::Context;
use crate::effect::{Effect, JobOutput, JobResult};
use crate::peer_wire::peer_message::Kind;
use crate::peer_wire::{PeerFrame, Replacement};

/// The keys of replication start with other bytes.
const INCARNATIONS_KEY: &[u8] = b"map-incarnations";
/// A new disk, or a recovery that replaces one, raises the incarnation by at least this.
const DISK_STEP: u64 = 1 << 20;
/// A reboot raises it by at most this.
const MAX_REBOOT_STEP: u64 = 1 << 12;
/// Two incarnations both run if their frames alternate for this long.
const OVERLAP_DURATION: Duration = Duration::from_secs(1);
/// A replication peer that is silent for this long does not run.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// The votes and acknowledgements from before a recovery leave within this time, with the fenced incarnation.
const TAKEOVER_DELAY: Duration = Duration::from_secs(1);

pub struct Incarnations {
    store: Arc<dyn Store>,
    /// The node's frames have it once it is stored.
    own_incarnation: u64,
    /// The next one, and when to store it.
    next_incarnation: Option<(u64, Instant)>,
    peers: BTreeMap<NodeId, PeerIncarnation>,
    /// What the last write has.
    written: StoredIncarnations,
    /// The peers' numbers in the last write that has completed.
    durable_peers: BTreeMap<NodeId, u64>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct StoredIncarnations {
    own: u64,
    /// Only the replication peers.
    peers: BTreeMap<NodeId, u64>,
}

/// The highest incarnation of another node.
struct PeerIncarnation {
    incarnation: u64,
    last_frame_at: Instant,
    /// The arrival of the first and the last frame with a lower one, without a silence between them.
    fenced_frames_at: Option<(Instant, Instant)>,
    /// The arrival of a frame of this one that followed the first of those.
    overlap_started_at: Option<Instant>,
}

impl PeerIncarnation {
    fn new(incarnation: u64, now: Instant) -> Self {
        Self { incarnation, last_frame_at: now, fenced_frames_at: None, overlap_started_at: None }
    }

    /// Records a frame with a lower incarnation, and returns the answer once it is known whether this one runs.
    fn handle_fenced_frame(&mut self, now: Instant) -> Option<Replacement> {
        let frames_at = self.fenced_frames_at.filter(|&(_, last_at)| now < last_at + SILENCE_TIMEOUT);
        let first_at = frames_at.map_or(now, |(first_at, _)| first_at);
        self.fenced_frames_at = Some((first_at, now));
        // One burst of late frames may be from a process that has ended, whose node has since started from an old disk.
        let mut arrivals = self.overlap_started_at.into_iter().chain([self.last_frame_at]);
        self.overlap_started_at = arrivals.find(|&arrived_at| arrived_at >= first_at);
        let is_running = self.overlap_started_at.is_some_and(|it| self.last_frame_at >= it + OVERLAP_DURATION);
        // Counted from `first_at`, since this node may itself have been paused or cut off before.
        let is_silent = now >= self.last_frame_at.max(first_at) + SILENCE_TIMEOUT;
        (is_running || is_silent).then_some(Replacement { incarnation: self.incarnation, is_running: !is_silent })
    }
}

impl Incarnations {
    /// `condition` is that of the disk at the node's start.
    pub fn open(store: Arc<dyn Store>, condition: DiskCondition, context: &mut Context) -> Result<Self, StorageError> {
        let stored = store.get(INCARNATIONS_KEY)?.map(|value| decode_json(&value)).transpose();
        let written: StoredIncarnations = stored
            .map_err(|error| StorageError::corrupt(format!("the stored incarnations cannot be decoded: {error}")))?
            .unwrap_or_default();
        let (now, own) = (context.now, written.own);
        let peers =
            written.peers.iter().map(|(&id, &number)| (id, PeerIncarnation::new(number, now.instant))).collect();
        let durable_peers = written.peers.clone();
        let mut incarnations =
            Self { store, own_incarnation: own, next_incarnation: None, peers, written, durable_peers };
        if condition == DiskCondition::Current && own > 0 {
            context.output.incarnation = own;
            return Ok(incarnations);
        }
        // A disk of an earlier version has no number. Unlike a bootstrapped or restored one, its replicas have voted.
        let has_voted = |shard_id| {
            let condition = context.replication.replica_status(shard_id).condition;
            matches!(condition, ReplicaCondition::Intact | ReplicaCondition::Recovering)
        };
        let is_new_disk = condition.is_data_lost() || (own == 0 && !context.replication.list_shards().any(has_voted));
        // An empty disk has no earlier number. If the clock is behind that, the peers correct it.
        let base = if is_new_disk { now.wall_time_ms.saturating_mul(DISK_STEP).max(own + DISK_STEP) } else { own };
        incarnations.own_incarnation = add_reboot_step(base, now);
        // Frames without a number pass the fence, so these replicas must send none while the new one is stored.
        context.output.incarnation = if is_new_disk { 0 } else { own.max(1) };
        incarnations.store_changes(context);
        Ok(incarnations)
    }

    fn store_changes(&mut self, context: &mut Context) {
        let peers = context.replication.list_peers().filter_map(|id| Some((id, self.peers.get(&id)?.incarnation)));
        let stored = StoredIncarnations { own: self.own_incarnation, peers: peers.collect() };
        if stored == self.written {
            return;
        }
        self.written = stored.clone();
        let store = Arc::clone(&self.store);
        context.output.effects.push_back(Effect::RunJob(Job::new(JobQueue::StoreWrite, move || {
            let mut batch = WriteBatch::new();
            batch.put(INCARNATIONS_KEY, encode_json(&stored));
            store
                .commit(batch)
                .map(|()| JobResult(JobOutput::IncarnationsStored { own: stored.own, peers: stored.peers }))
        })));
    }
}

/// The step depends on the time, so that two machines that start from one number get different ones.
fn add_reboot_step(incarnation: u64, now: Now) -> u64 {
    incarnation.saturating_add(1 + now.wall_time_ms % MAX_REBOOT_STEP)
}

impl Control {
    /// Whether `node_id` has a new disk that this node would forget in a crash. Its survey must wait, or the original
    /// could pass the fence afterwards. A reboot needs no fence, so it does not wait for a full or stalled store.
    pub fn is_storing_replacement(&self, node_id: NodeId) -> bool {
        let Incarnations { written, durable_peers, .. } = &self.incarnations;
        let durable = durable_peers.get(&node_id).copied().unwrap_or(0);
        written.peers.get(&node_id).is_some_and(|number| number.saturating_sub(durable) >= DISK_STEP / 2)
    }
}

impl ControlView<'_> {
    pub fn handle_incarnations_stored(&mut self, own: u64, peers: BTreeMap<NodeId, u64>) {
        (self.context.output.incarnation, self.state.incarnations.durable_peers) = (own, peers);
    }

    /// Returns whether the messages of `frame` may be handled.
    pub fn check_incarnation(&mut self, source: NodeId, frame: &PeerFrame) -> bool {
        let incarnation = frame.incarnation;
        // A node acknowledges no entry of this cluster before it has the `bootstrap_id`.
        if incarnation == 0 || frame.bootstrap_id.is_none() {
            return true;
        }
        let (state, now) = (&mut self.state.incarnations, self.context.now.instant);
        let peer = state.peers.entry(source).or_insert_with(|| PeerIncarnation::new(0, now));
        if incarnation == peer.incarnation {
            peer.last_frame_at = now;
            return true;
        }
        if incarnation > peer.incarnation {
            *peer = PeerIncarnation::new(incarnation, now);
            state.store_changes(self.context);
        } else if self.context.replication.list_peers().any(|node_id| node_id == source) {
            // Other nodes count no votes of `source`, and its silence tells them nothing.
            if let Some(replacement) = peer.handle_fenced_frame(now) {
                self.context.output.send_to_peer(source, Kind::Replacement(replacement));
            }
            // Two nodes with old disks can fence each other, and neither would otherwise hear that it must recover.
            for message in &frame.messages {
                if let Some(Kind::Replacement(replacement)) = message.kind {
                    self.handle_replacement(replacement);
                }
            }
            return false;
        }
        true
    }

    pub fn handle_replacement(&mut self, replacement: Replacement) {
        let state = &mut self.state.incarnations;
        let incarnation = state.next_incarnation.map_or(state.own_incarnation, |(incarnation, _)| incarnation);
        if replacement.incarnation <= incarnation || self.context.output.is_replaced {
            return;
        }
        if replacement.is_running {
            tracing::error!("another process runs as this node, so this one has stopped serving; shut it down");
            (self.context.output.is_replaced, self.state.conflicts.is_replaced) = (true, true);
            self.context.output.effects.push_back(Effect::UpdatePeers);
        } else {
            tracing::error!("this node has run with another disk, so its replicas recover");
            self.context.replication.recover_all_replicas();
            let incarnation = add_reboot_step(replacement.incarnation.saturating_add(DISK_STEP), self.context.now);
            state.next_incarnation = Some((incarnation, self.context.now.instant + TAKEOVER_DELAY));
        }
    }

    pub(super) fn store_incarnations(&mut self) {
        let state = &mut self.state.incarnations;
        if let Some((incarnation, _)) =
            state.next_incarnation.take_if(|(_, due_at)| *due_at <= self.context.now.instant)
        {
            state.own_incarnation = incarnation;
        }
        state.store_changes(self.context);
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use ruvo_controller::{ClusterMap, Policy};
    use ruvo_protocol::ClusterId;
    use ruvo_storage::SimulatedDisk;

    use super::*;
    use crate::routing::build_nodes;
    use crate::{Node, NodeConfig, NodeOptions};

    #[test]
    fn one_burst_of_late_frames_does_not_show_that_their_process_runs() {
        let start = Instant::now();
        let mut peer = PeerIncarnation::new(9, start);
        assert_eq!(peer.handle_fenced_frame(start + Duration::from_millis(100)), None);
        peer.last_frame_at = start + 2 * OVERLAP_DURATION;
        assert_eq!(peer.handle_fenced_frame(peer.last_frame_at), None);
        assert_eq!(peer.handle_fenced_frame(peer.last_frame_at + OVERLAP_DURATION), None);
        let answer = peer.handle_fenced_frame(peer.last_frame_at + SILENCE_TIMEOUT);
        assert_eq!(answer, Some(Replacement { incarnation: 9, is_running: false }));
    }

    #[test]
    fn replacement_is_answered_only_once_its_incarnation_is_stored() {
        let (nodes, retention) = (build_nodes(3, |index| index), Duration::from_secs(1));
        let cluster_map = ClusterMap::new(ClusterId([0; 16]), retention, [0; 32], nodes, Policy::default());
        let now = Now { instant: Instant::now(), wall_time_ms: 5 };
        let [mut replacement, mut peer] = [0, 1].map(|id| {
            let options = NodeOptions { peer_batch_delay: Duration::ZERO, ..NodeOptions::default() };
            let config = NodeConfig { node_id: NodeId(id), cluster_map: cluster_map.clone(), options };
            let disk = SimulatedDisk::new(id.into());
            Node::bootstrap(&config, &disk.open().unwrap()).unwrap();
            Node::open(config, disk.open().unwrap(), now, [0; 32]).unwrap()
        });
        let run_jobs = |node: &mut Node| {
            node.flush(now).unwrap();
            let mut frames = Vec::new();
            while let Some(effect) = node.poll_effect() {
                match effect {
                    Effect::RunJob(job) => node.handle_job_result(job.run(), now),
                    Effect::SendToPeer { node_id: NodeId(1), frame } => frames.push(frame),
                    _ => {}
                }
            }
            frames
        };
        replacement.control().adopt_bootstrap_id(Some(1));
        peer.control().adopt_bootstrap_id(Some(1));
        run_jobs(&mut peer);
        replacement.handle_peer_connected(NodeId(1), now);
        let frames = run_jobs(&mut replacement);
        for is_stored in [false, true] {
            let sent_count = peer.status().replication.peer_message_count;
            for frame in &frames {
                let frame = PeerFrame { incarnation: 9 * DISK_STEP, ..PeerFrame::decode(frame.clone()).unwrap() };
                peer.handle_peer_frame(NodeId(0), frame.encode_to_vec().into(), now);
            }
            run_jobs(&mut peer);
            assert_eq!(peer.status().replication.peer_message_count > sent_count, is_stored);
        }
    }

    #[test]
    fn node_hears_its_own_fence_from_a_peer_that_it_fences() {
        let (nodes, retention) = (build_nodes(3, |index| index), Duration::from_secs(1));
        let cluster_map = ClusterMap::new(ClusterId([0; 16]), retention, [0; 32], nodes, Policy::default());
        let (now, disk) = (Now { instant: Instant::now(), wall_time_ms: 5 }, SimulatedDisk::new(0));
        let config = NodeConfig { node_id: NodeId(0), cluster_map, options: Default::default() };
        Node::bootstrap(&config, &disk.open().unwrap()).unwrap();
        let mut node = Node::open(config, disk.open().unwrap(), now, [0; 32]).unwrap();
        let mut frame = PeerFrame { incarnation: 9 * DISK_STEP, bootstrap_id: Some(1), ..PeerFrame::default() };
        node.handle_peer_frame(NodeId(1), frame.encode_to_vec().into(), now);

        let kind = Some(Kind::Replacement(Replacement { incarnation: 9 * DISK_STEP, is_running: false }));
        (frame.incarnation, frame.messages) = (5 * DISK_STEP, vec![crate::peer_wire::PeerMessage { kind }]);
        node.handle_peer_frame(NodeId(1), frame.encode_to_vec().into(), now);
        assert!(node.control().state.incarnations.next_incarnation.is_some_and(|(next, _)| next > 9 * DISK_STEP));
    }

    #[test]
    fn process_stops_if_its_frames_alternate_with_those_of_a_later_incarnation() {
        let (nodes, retention) = (build_nodes(3, |index| index), Duration::from_secs(1));
        let cluster_map = ClusterMap::new(ClusterId([0; 16]), retention, [0; 32], nodes, Policy::default());
        let start = Now { instant: Instant::now(), wall_time_ms: 5 };
        let [mut original, mut peer] = [0, 1].map(|id| {
            let config =
                NodeConfig { node_id: NodeId(id), cluster_map: cluster_map.clone(), options: Default::default() };
            let disk = SimulatedDisk::new(id.into());
            Node::bootstrap(&config, &disk.open().unwrap()).unwrap();
            Node::open(config, disk.open().unwrap(), start, [0; 32]).unwrap()
        });
        for (delay, is_replaced) in [(Duration::ZERO, false), (OVERLAP_DURATION, true)] {
            let now = Now { instant: start.instant + delay, ..start };
            for incarnation in [9 * DISK_STEP, 5 * DISK_STEP] {
                let frame = PeerFrame { incarnation, bootstrap_id: Some(1), ..PeerFrame::default() };
                peer.handle_peer_frame(NodeId(0), frame.encode_to_vec().into(), now);
            }
            peer.flush(now).unwrap();
            while let Some(effect) = peer.poll_effect() {
                if let Effect::SendToPeer { node_id: NodeId(0), frame } = effect {
                    original.handle_peer_frame(NodeId(1), frame, now);
                }
            }
            assert_eq!(original.status().is_replaced, is_replaced);
            assert_eq!(original.list_replication_peers().is_empty(), is_replaced);
        }
    }
}
