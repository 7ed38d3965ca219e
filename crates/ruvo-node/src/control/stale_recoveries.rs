//! Keeps apart the nodes that have recovered from a stale state, and the nodes whose map proves that.
//!
//! Every frame names the recoveries in its sender's map. A node that refutes one ignores the frame, so neither its map nor
//! its replicas are superseded, and it tells every node. A node whose map descends from that recovery stops serving.
//!
//! A node that a restore did not know may have the only copy of its shards' last sends, so it ignores the restored nodes too.
//! But it proves no second cluster, so those only report it, for as long as it runs. If they have given its ID to another machine,
//! it stops, since the two would replace each other's connections.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use ruvo_controller::{CONTROLLER_SHARD_ID, ControllerRecovery, decode_json};
use ruvo_protocol::NodeId;
use ruvo_replication::ReplicaCondition;

use super::ControlView;
use crate::context::Context;
use crate::peer_wire::peer_message::Kind;
use crate::peer_wire::{PeerFrame, Probe};
use crate::timing::CONFLICT_REPORT_LIFETIME;

#[derive(Default)]
pub struct StaleRecoveries {
    /// The nodes that this one refutes, each with the reason and the time of its last frame.
    stale_nodes: BTreeMap<NodeId, (Refutation, Instant)>,
    /// The nodes that refute this one, each with the ID of the stale recovery.
    refuting_nodes: BTreeMap<NodeId, u64>,
    /// The nodes that this map's restore did not know, each with the ID of that restore and the time of its last notice.
    unasked_nodes: BTreeMap<NodeId, (u64, Instant)>,
    /// When a process that descends from that restore last sent a frame with the ID of one of `unasked_nodes`.
    successor_times: BTreeMap<NodeId, Instant>,
}

/// Why a node ignores another. Each variant has the ID of a recovery.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Refutation {
    StaleRecovery(u64),
    UnawareRestore(u64),
}

impl Refutation {
    fn find(recoveries: &[ControllerRecovery], context: &Context) -> Option<Self> {
        let Context { cluster_map: map, replication, node_id, .. } = context;
        if let Some(recovery) = map.find_stale_recovery(recoveries) {
            return Some(Self::StaleRecovery(recovery.recovery_id));
        }
        let restore = map.find_restore_without(*node_id, recoveries)?;
        let shard_ids = replication.list_shards().filter(|&shard_id| shard_id != CONTROLLER_SHARD_ID);
        let mut replicas = shard_ids.map(|shard_id| replication.replica_status(shard_id));
        // A lost replica is empty or outdated, or is from a backup itself.
        let has_entries = replicas.any(|it| it.condition <= ReplicaCondition::Recovering && it.last_index > 1);
        has_entries.then_some(Self::UnawareRestore(restore.recovery_id))
    }

    fn build_notice(self) -> Kind {
        match self {
            Self::StaleRecovery(recovery_id) => Kind::StaleRecovery(recovery_id),
            Self::UnawareRestore(recovery_id) => Kind::UnawareRestore(recovery_id),
        }
    }
}

impl StaleRecoveries {
    pub fn is_refuted(&self) -> bool {
        !self.refuting_nodes.is_empty()
    }

    pub fn list_conflicting_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.stale_nodes.keys().chain(self.refuting_nodes.keys()).chain(self.unasked_nodes.keys()).copied()
    }
}

impl ControlView<'_> {
    /// Returns whether the recoveries of both nodes permit handling the messages of `frame`.
    pub fn check_recoveries(&mut self, source: NodeId, frame: &PeerFrame) -> bool {
        self.context.output.recovery_header.record_frame(source, frame);
        let StaleRecoveries { stale_nodes, refuting_nodes, unasked_nodes, successor_times } =
            &mut self.state.conflicts.stale_recoveries;
        let map = &self.context.cluster_map;
        let decoded_recoveries: Vec<ControllerRecovery>;
        let recoveries = if frame.recovery_id == 0 || frame.bootstrap_id != map.find_bootstrap_id() {
            &[]
        } else if let Some(recoveries) = map.find_recoveries_through(frame.recovery_id) {
            recoveries
        } else if let Ok(recoveries) = decode_json(&frame.recoveries) {
            decoded_recoveries = recoveries;
            &decoded_recoveries[..]
        } else {
            // This node has forgotten the list since its last frame. The next one shows that to the sender.
            self.context.output.send_to_peer(source, Kind::Probe(Probe {}));
            return false;
        };
        // A node that was discarded, or that has accepted the recovery, is no evidence any longer.
        if let Some(&recovery_id) = refuting_nodes.get(&source)
            && (frame.bootstrap_id.is_none() || recoveries.iter().any(|it| it.recovery_id == recovery_id))
        {
            refuting_nodes.remove(&source);
        }
        let (now, has_recovery) = (self.context.now.instant, |id| recoveries.iter().any(|it| it.recovery_id == id));
        if unasked_nodes.get(&source).is_some_and(|&(restore_id, _)| has_recovery(restore_id)) {
            successor_times.insert(source, now);
        }
        let mut is_query = false;
        for message in &frame.messages {
            match message.kind {
                Some(Kind::StaleRecovery(0)) => _ = (refuting_nodes.remove(&source), unasked_nodes.remove(&source)),
                Some(Kind::UnawareRestore(recovery_id)) if map.find_recoveries_through(recovery_id).is_some() => {
                    unasked_nodes.insert(source, (recovery_id, now));
                }
                Some(Kind::StaleRecovery(recovery_id)) if map.find_recoveries_through(recovery_id).is_some() => {
                    refuting_nodes.insert(source, recovery_id);
                }
                Some(Kind::QueryStaleRecovery(_)) => is_query = true,
                _ => {}
            }
        }
        let Some(refutation) = Refutation::find(recoveries, self.context) else {
            stale_nodes.remove(&source);
            if is_query {
                self.context.output.send_to_peer(source, Kind::StaleRecovery(0));
            }
            if let Some(&(restore_id, _)) = unasked_nodes.get(&source).filter(|&&(id, _)| !has_recovery(id)) {
                if successor_times.get(&source).is_some_and(|&time| now < time + CONFLICT_REPORT_LIFETIME) {
                    self.context.output.send_to_peer(source, Kind::ReassigningRestore(restore_id));
                }
                return false;
            }
            // The frame may give replicas the epochs of those recoveries, long before the sender's map arrives.
            if recoveries.len() > map.recoveries.len() && recoveries.starts_with(&map.recoveries) {
                self.context.cluster_map.recoveries = recoveries.to_vec();
                self.context.output.recovery_header.update(&self.context.cluster_map.recoveries);
                // A controller on this node must not replace the list, or finalize the upgrade, without them.
                self.handle_received_map();
            }
            return true;
        };
        if stale_nodes.insert(source, (refutation, self.context.now.instant)).is_none() {
            tracing::error!(%source, "that node has recovered from a stale state; see `ruvo admin status`");
        }
        if let Refutation::UnawareRestore(restore_id) = refutation
            && frame.messages.iter().any(|message| message.kind == Some(Kind::ReassigningRestore(restore_id)))
        {
            self.stop_replaced_process();
        }
        // An answer to a notice could cause an endless exchange.
        if frame
            .messages
            .iter()
            .any(|message| !matches!(message.kind, Some(Kind::StaleRecovery(_) | Kind::UnawareRestore(_))))
        {
            self.context.output.send_to_peer(source, refutation.build_notice());
        }
        false
    }

    /// Tells every node of the stale recoveries, and asks each node of the other side whether the conflict persists.
    pub(super) fn announce_stale_recoveries(&mut self) {
        let (state, map) = (&mut self.state.conflicts.stale_recoveries, &self.context.cluster_map);
        state.stale_nodes.retain(|&node_id, (_, last_frame_at)| {
            map.has_member(node_id)
                || (map.find_node(node_id).is_none()
                    && self.context.now.instant < *last_frame_at + CONFLICT_REPORT_LIFETIME)
        });
        state
            .unasked_nodes
            .retain(|_, (_, noticed_at)| self.context.now.instant < *noticed_at + CONFLICT_REPORT_LIFETIME);
        for refutation in BTreeSet::from_iter(state.stale_nodes.values().map(|&(refutation, _)| refutation)) {
            map.list_members()
                .for_each(|node| self.context.output.send_to_peer(node.node_id, refutation.build_notice()));
        }
        for node_id in state.list_conflicting_nodes() {
            self.context.output.send_to_peer(node_id, Kind::QueryStaleRecovery(Probe {}));
        }
    }
}
