//! The connections between nodes.

use std::time::Duration;

use bytes::Bytes;
use ruvo_protocol::NodeId;

use super::host::Input;
use super::{Cluster, ClusterTask};
use crate::channel::Channel;
use crate::scheduler::Scheduler;

/// The relay's default `peer_timeout`, after which a connection to a silent machine fails. A dial has a quarter of it.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// The one-way trips of the TCP and TLS handshakes and of the nodes' greetings.
const CONNECT_TRIP_COUNT: u32 = 6;

/// One direction of the connection between two nodes. Both directions open and close together.
#[derive(Default)]
pub struct PeerLink {
    channel: Channel<Bytes>,
    /// The frames that wait for the connection to open.
    unsent_frames: Vec<Bytes>,
    is_open: bool,
    is_connecting: bool,
    is_timeout_scheduled: bool,
    /// The partitions that hold this direction's frames.
    pub partition_count: u32,
}

impl Cluster {
    pub fn get_peer_link(&mut self, from: NodeId, to: NodeId) -> &mut PeerLink {
        self.peer_links.entry((to, from)).or_default();
        self.peer_links.entry((from, to)).or_default()
    }

    /// Closes the connection, loses its frames, and tells both nodes.
    pub fn reset_peer_connection(&mut self, first: NodeId, second: NodeId, scheduler: &mut Scheduler) {
        for (from, to) in [(first, second), (second, first)] {
            let link = self.get_peer_link(from, to);
            link.channel.clear();
            let had_frames = !std::mem::take(&mut link.unsent_frames).is_empty();
            if std::mem::take(&mut link.is_open) || had_frames {
                self.get_host(from).push_input(Input::PeerDisconnected(to), scheduler);
            }
        }
        for (from, to) in [(first, second), (second, first)] {
            if self.is_persistent_peer(from, to) {
                let delay = scheduler.random.draw_millis(10..=200);
                self.begin_peer_connect(from, to, delay, scheduler);
            }
        }
    }

    pub(super) fn send_to_peer(&mut self, from: NodeId, to: NodeId, frame: Bytes, scheduler: &mut Scheduler) {
        scheduler.record_trace((from, to, &frame));
        if !self.get_peer_link(from, to).is_open {
            self.get_peer_link(from, to).unsent_frames.push(frame);
            return self.begin_peer_connect(from, to, self.scenario.peer_latency * 4, scheduler);
        }
        if scheduler.random.draw_bool(self.frame_fault_probability) {
            // TCP does none of this. The protocols must not depend on that, since a frame can outlive its connection.
            let (name, is_sent_now, is_sent_later) = scheduler.random.choose(&[
                ("peer_frames.lost", false, false),
                ("peer_frames.duplicated", true, true),
                ("peer_frames.reordered", false, true),
            ]);
            scheduler.add_count(name, 1);
            if is_sent_later {
                let delay = scheduler.random.draw_micros(500..=3_000_000);
                scheduler.schedule_after(delay, ClusterTask::ReceiveLateFrame { from, to, frame: frame.clone() });
            }
            if !is_sent_now {
                return;
            }
        }
        let latency = scheduler.random.draw_around(self.scenario.peer_latency) + self.find_zone_delay(from, to);
        self.get_peer_link(from, to).channel.send_in_order(
            frame,
            latency,
            ClusterTask::ReceiveFromPeer { from, to },
            scheduler,
        );
    }

    pub(super) fn receive_from_peer(&mut self, from: NodeId, to: NodeId, scheduler: &mut Scheduler) {
        if self.is_link_silent(from, to)
            && !std::mem::replace(&mut self.get_peer_link(from, to).is_timeout_scheduled, true)
        {
            scheduler.schedule_after(PEER_TIMEOUT, ClusterTask::TimeOutPeer(from, to));
        }
        while self.get_peer_link(from, to).partition_count == 0
            && let Some(frame) = self.get_peer_link(from, to).channel.receive(scheduler.now)
        {
            self.get_host(to).push_input(Input::PeerFrame(from, frame), scheduler);
        }
    }

    pub(super) fn time_out_peer(&mut self, from: NodeId, to: NodeId, scheduler: &mut Scheduler) {
        self.get_peer_link(from, to).is_timeout_scheduled = false;
        if self.is_link_silent(from, to) {
            self.reset_peer_connection(from, to, scheduler);
        }
    }

    pub(super) fn receive_late_frame(&mut self, from: NodeId, to: NodeId, frame: Bytes, scheduler: &mut Scheduler) {
        let link = self.get_peer_link(from, to);
        if link.is_open && link.partition_count == 0 {
            self.get_host(to).push_input(Input::PeerFrame(from, frame), scheduler);
        }
    }

    pub(super) fn finish_peer_connect(&mut self, first: NodeId, second: NodeId, scheduler: &mut Scheduler) {
        let link = self.get_peer_link(first, second);
        link.is_connecting = false;
        if link.is_open {
            return;
        }
        let directions = [(first, second), (second, first)];
        // `first` needs the address of `second`, which may be removed. `second` refuses only a removed node.
        let is_possible = directions.iter().all(|&(from, to)| {
            self.get_peer_link(from, to).partition_count == 0
                && self.get_host(from).process.as_ref().is_some_and(|process| {
                    let map = process.node.cluster_map();
                    let is_listed = map.find_node(to).is_some();
                    !process.is_paused && if from == first { is_listed } else { map.has_member(to) || !is_listed }
                })
        });
        if !is_possible {
            return self.reset_peer_connection(first, second, scheduler);
        }
        for (from, to) in directions {
            self.get_peer_link(from, to).is_open = true;
            self.get_host(from).push_input(Input::PeerConnected(to), scheduler);
            for frame in std::mem::take(&mut self.get_peer_link(from, to).unsent_frames) {
                self.send_to_peer(from, to, frame, scheduler);
            }
        }
    }

    /// Connects to the node's replication peers, as its runtime does.
    pub(super) fn update_persistent_peers(&mut self, node_id: NodeId, scheduler: &mut Scheduler) {
        let peer_ids = self.get_host(node_id).process.iter().flat_map(|process| process.node.list_replication_peers());
        for peer_id in peer_ids.collect::<Vec<_>>() {
            if !self.get_peer_link(node_id, peer_id).is_open {
                self.begin_peer_connect(node_id, peer_id, self.scenario.peer_latency * 4, scheduler);
            }
        }
    }

    /// Whether the transport times out. Other partitions hold frames without limit, except where latencies are checked.
    fn is_link_silent(&mut self, first: NodeId, second: NodeId) -> bool {
        if self.scenario.outage.is_some() {
            return self.get_peer_link(first, second).partition_count
                + self.get_peer_link(second, first).partition_count
                > 0;
        }
        self.get_host(first).silence_count + self.get_host(second).silence_count > 0
    }

    fn find_zone_delay(&self, first: NodeId, second: NodeId) -> Duration {
        let [first, second] = [first, second].map(|node_id| &self.scenario.nodes[node_id.0 as usize].zone);
        let mut delays = self.zone_delays.iter();
        delays
            .find(|(zones, _)| zones.each_ref() == [first.min(second), first.max(second)])
            .map_or(Duration::ZERO, |it| *it.1)
    }

    fn is_persistent_peer(&mut self, node_id: NodeId, peer_id: NodeId) -> bool {
        let process = self.get_host(node_id).process.as_ref();
        process.is_some_and(|process| process.node.list_replication_peers().contains(&peer_id))
    }

    fn begin_peer_connect(&mut self, from: NodeId, to: NodeId, delay: Duration, scheduler: &mut Scheduler) {
        if !std::mem::replace(&mut self.get_peer_link(from, to).is_connecting, true) {
            let delay = if self.is_link_silent(from, to) {
                PEER_TIMEOUT / 4
            } else {
                delay + self.find_zone_delay(from, to) * CONNECT_TRIP_COUNT
            };
            scheduler.schedule_after(delay, ClusterTask::ConnectPeers(from, to));
        }
    }
}
