//! Frames from devices and peers, into live nodes.

use prost::Message;
use ruvo_node::ConnectionId;
use ruvo_node::peer_wire::{PeerFrame, peer_message};
use ruvo_protocol::NodeId;

use crate::Step;
use crate::cluster::Cluster;

/// Lower channels are device connections.
pub const CONNECTION_COUNT: u32 = 6;
pub const PEER_NODE_COUNT: u32 = 3;

/// Returns the channel of the frames from `source` to `destination`.
pub fn build_peer_channel(source: NodeId, destination: NodeId) -> u32 {
    CONNECTION_COUNT + source.0 * PEER_NODE_COUNT + destination.0
}

/// Starts a cluster with open device connections. Their challenges are constant, so recorded logins are valid.
pub fn start_connected_cluster(node_count: u32) -> Cluster {
    let mut cluster = Cluster::start(node_count);
    (0..CONNECTION_COUNT).for_each(|channel| cluster.connect_device(ConnectionId(channel.into())));
    cluster
}

/// One node. A channel that is not a device connection advances the time.
pub fn check_device_frames(steps: &[Step]) {
    run_steps(1, steps, |cluster, _| cluster.advance_time(3, 250));
}

/// Three nodes. A channel that is not a device connection is a pair of nodes.
pub fn check_peer_frames(steps: &[Step]) {
    run_steps(PEER_NODE_COUNT, steps, |cluster, step| {
        let pair = step.channel - CONNECTION_COUNT;
        let (source, destination) = (pair / PEER_NODE_COUNT, pair % PEER_NODE_COUNT);
        // Raft trusts what an authenticated peer says about the log.
        if source != destination && !has_replication_message(&step.data) {
            cluster.nodes[destination as usize].handle_peer_frame(NodeId(source), step.data.clone(), cluster.now);
            cluster.run_rounds();
        }
    });
}

fn has_replication_message(frame: &[u8]) -> bool {
    let messages = PeerFrame::decode(frame).unwrap_or_default().messages;
    messages.iter().any(|message| matches!(message.kind, Some(peer_message::Kind::Replication(_))))
}

fn run_steps(node_count: u32, steps: &[Step], run_other_step: impl Fn(&mut Cluster, &Step)) {
    let mut cluster = start_connected_cluster(node_count);
    for step in steps {
        if step.channel < CONNECTION_COUNT {
            cluster.receive_device_frame(ConnectionId(step.channel.into()), step.data.clone());
        } else {
            run_other_step(&mut cluster, step);
        }
    }
    // Long enough for a checkpoint.
    cluster.advance_time(4, 250);
}
