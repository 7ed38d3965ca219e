//! The connections between devices and nodes. Like TCP, each delivers a prefix of its frames, in order.

use std::time::Duration;

use bytes::Bytes;
use ruvo_node::ConnectionId;
use ruvo_protocol::NodeId;

use super::host::Input;
use super::{Cluster, ClusterTask};
use crate::channel::Channel;
use crate::scheduler::Scheduler;
use crate::simulation::Task;

/// What travels on a device's connection.
pub enum Segment {
    Open,
    Frame(Bytes),
    Close,
}

/// Which of a device's two connections.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Primary,
    Standby,
}

pub struct DeviceLink {
    device_index: usize,
    node_id: NodeId,
    latency: Duration,
    to_node: Channel<Segment>,
    to_device: Channel<Segment>,
    is_open_at_node: bool,
    /// Nothing arrives any more, and neither end is told.
    is_silent: bool,
    /// The bytes in `to_device`. Above the socket buffer, the node is told that the connection is blocked.
    buffered_bytes: usize,
    is_blocked: bool,
    /// Whether the node wrote a frame before its process had heard from two peers.
    has_only_two_clocks: bool,
}

impl Cluster {
    pub fn open_device_connection(
        &mut self,
        device_index: usize,
        role: Role,
        address: &str,
        scheduler: &mut Scheduler,
    ) {
        let node = self.scenario.nodes.iter().find(|node| node.device_address == address);
        self.device_connections.insert((device_index, role), ConnectionId(self.device_links.len() as u64));
        self.device_links.push(DeviceLink {
            device_index,
            node_id: node.expect("nodes name only each other's addresses").node_id,
            latency: scheduler.random.draw_around(self.scenario.device_latency),
            to_node: Channel::default(),
            to_device: Channel::default(),
            is_open_at_node: false,
            is_silent: false,
            buffered_bytes: 0,
            is_blocked: false,
            has_only_two_clocks: false,
        });
        self.send_segment_to_node(device_index, role, Segment::Open, scheduler);
    }

    /// Whether the node of the device's new connection answers its TLS handshake, which takes no simulated time. If the
    /// node answers only later, the device waits for the `Challenge` and signs it.
    pub fn completes_handshake(&self, device_index: usize) -> bool {
        self.find_device_node(device_index).is_some_and(|NodeId(node_index)| {
            let process = &self.hosts[node_index as usize].process;
            process.as_ref().is_some_and(|process| !process.is_paused)
                && self.device_partition_counts[node_index as usize] == 0
        })
    }

    pub fn send_from_device(&mut self, device_index: usize, role: Role, frame: Bytes, scheduler: &mut Scheduler) {
        scheduler.record_trace((device_index, &frame));
        self.send_segment_to_node(device_index, role, Segment::Frame(frame), scheduler);
    }

    /// Whether the node of the device's connection has answered without knowing a third clock.
    pub fn has_only_two_clocks(&self, device_index: usize) -> bool {
        let connection_id = self.device_connections.get(&(device_index, Role::Primary));
        connection_id.is_some_and(|id| self.device_links[id.0 as usize].has_only_two_clocks)
    }

    /// Returns the node of the device's connection.
    pub fn find_device_node(&self, device_index: usize) -> Option<NodeId> {
        self.device_connections.get(&(device_index, Role::Primary)).map(|id| self.device_links[id.0 as usize].node_id)
    }

    /// Ends the device's connection. What it has written may still arrive, possibly after its next login.
    pub fn close_device_connection(&mut self, device_index: usize, role: Role, scheduler: &mut Scheduler) {
        self.send_segment_to_node(device_index, role, Segment::Close, scheduler);
        self.device_connections.remove(&(device_index, role));
    }

    pub fn close_device_connections(&mut self, device_index: usize, scheduler: &mut Scheduler) {
        self.close_device_connection(device_index, Role::Primary, scheduler);
        self.close_device_connection(device_index, Role::Standby, scheduler);
    }

    pub fn promote_standby_connection(&mut self, device_index: usize, scheduler: &mut Scheduler) {
        let connection_id = self.device_connections.remove(&(device_index, Role::Standby));
        let connection_id = connection_id.expect("a session promotes only an open connection");
        let previous_id = self.device_connections.insert((device_index, Role::Primary), connection_id);
        assert_eq!(previous_id, None, "a session closes its primary connection before a takeover");
        // Segments that have arrived are now read in the other role.
        scheduler.schedule_after(Duration::ZERO, Task::ReceiveAtDevice(device_index));
    }

    pub fn swap_device_connections(&mut self, device_index: usize, scheduler: &mut Scheduler) {
        let primary_id = self.device_connections.remove(&(device_index, Role::Primary));
        self.promote_standby_connection(device_index, scheduler);
        let primary_id = primary_id.expect("a session swaps only open connections");
        self.device_connections.insert((device_index, Role::Standby), primary_id);
    }

    /// Resets the device's connection, or makes it silent.
    pub fn break_device_connection(&mut self, device_index: usize, role: Role, scheduler: &mut Scheduler) {
        let Some(&connection_id) = self.device_connections.get(&(device_index, role)) else { return };
        let link = &mut self.device_links[connection_id.0 as usize];
        if scheduler.random.draw_bool(0.3) {
            link.is_silent = true;
        } else {
            link.to_node.clear();
            link.to_device.clear();
            self.send_segment_to_node(device_index, role, Segment::Close, scheduler);
            self.send_segment_to_device(connection_id, Segment::Close, scheduler);
        }
    }

    /// Removes the next segment that has arrived on the device's current connection.
    pub fn receive_at_device(&mut self, device_index: usize, role: Role, scheduler: &mut Scheduler) -> Option<Segment> {
        let connection_id = *self.device_connections.get(&(device_index, role))?;
        let link = &mut self.device_links[connection_id.0 as usize];
        let node_index = link.node_id.0 as usize;
        if link.is_silent || self.device_partition_counts[node_index] > 0 {
            return None;
        }
        let segment = link.to_device.receive(scheduler.now)?;
        match &segment {
            Segment::Frame(frame) => link.buffered_bytes -= frame.len(),
            Segment::Open | Segment::Close => drop(self.device_connections.remove(&(device_index, role))),
        }
        if link.to_device.is_empty() && std::mem::take(&mut link.is_blocked) && link.is_open_at_node {
            self.hosts[node_index].push_input(Input::DeviceDrained(connection_id), scheduler);
        }
        Some(segment)
    }

    /// Delivers what a partition between the node and the devices has held.
    pub fn resume_device_connections(&mut self, node_id: NodeId, scheduler: &mut Scheduler) {
        for (id, link) in (0..).zip(&self.device_links).filter(|(_, link)| link.node_id == node_id) {
            if !link.to_node.is_empty() || !link.to_device.is_empty() {
                let delay = scheduler.random.draw_millis(1..=300);
                scheduler.schedule_after(delay, ClusterTask::ReceiveFromDevice(ConnectionId(id)));
                scheduler.schedule_after(delay, Task::ReceiveAtDevice(link.device_index));
            }
        }
    }

    pub(super) fn receive_from_device(&mut self, connection_id: ConnectionId, scheduler: &mut Scheduler) {
        let link = &mut self.device_links[connection_id.0 as usize];
        let host = &mut self.hosts[link.node_id.0 as usize];
        if link.is_silent || self.device_partition_counts[link.node_id.0 as usize] > 0 {
            return;
        }
        while let Some(segment) = link.to_node.receive(scheduler.now) {
            let input = match segment {
                Segment::Open if host.process.is_none() => {
                    return self.send_segment_to_device(connection_id, Segment::Close, scheduler);
                }
                Segment::Open => Input::DeviceConnected(connection_id),
                // A rebooted machine resets the connections that it has lost. Other seeds also cover the loss of that reset.
                Segment::Frame(_) if !link.is_open_at_node && self.scenario.outage.is_some() => {
                    return self.send_segment_to_device(connection_id, Segment::Close, scheduler);
                }
                _ if !link.is_open_at_node => continue,
                Segment::Frame(frame) => Input::DeviceFrame(connection_id, frame),
                Segment::Close => Input::DeviceClosed(connection_id),
            };
            link.is_open_at_node = !matches!(input, Input::DeviceClosed(_));
            host.push_input(input, scheduler);
        }
    }

    pub(super) fn send_to_device(&mut self, connection_id: ConnectionId, frame: Bytes, scheduler: &mut Scheduler) {
        let link = &mut self.device_links[connection_id.0 as usize];
        link.has_only_two_clocks |= self.hosts[link.node_id.0 as usize].heard_node_ids.len() < 2;
        scheduler.record_trace((connection_id.0, &frame));
        let link = &mut self.device_links[connection_id.0 as usize];
        if link.is_open_at_node {
            link.buffered_bytes += frame.len();
            if link.buffered_bytes > self.scenario.socket_buffer_bytes && !std::mem::replace(&mut link.is_blocked, true)
            {
                self.hosts[link.node_id.0 as usize].push_input(Input::DeviceBlocked(connection_id), scheduler);
            }
            self.send_segment_to_device(connection_id, Segment::Frame(frame), scheduler);
        }
    }

    pub(super) fn close_connection_at_node(&mut self, connection_id: ConnectionId, scheduler: &mut Scheduler) {
        if std::mem::take(&mut self.device_links[connection_id.0 as usize].is_open_at_node) {
            self.send_segment_to_device(connection_id, Segment::Close, scheduler);
        }
    }

    /// Ends the connections of a process. After a power loss, the devices are not told.
    pub(super) fn drop_device_connections(&mut self, node_id: NodeId, is_silent: bool, scheduler: &mut Scheduler) {
        for index in 0..self.device_links.len() {
            let link = &mut self.device_links[index];
            if link.node_id == node_id && link.is_open_at_node {
                link.is_open_at_node = !is_silent;
                self.close_connection_at_node(ConnectionId(index as u64), scheduler);
            }
        }
    }

    fn send_segment_to_node(&mut self, device_index: usize, role: Role, segment: Segment, scheduler: &mut Scheduler) {
        let Some(&connection_id) = self.device_connections.get(&(device_index, role)) else { return };
        let link = &mut self.device_links[connection_id.0 as usize];
        // Rarely, a segment waits for retransmissions.
        let is_delayed = scheduler.random.draw_bool(self.frame_fault_probability / 4.0);
        let latency = if is_delayed { scheduler.random.draw_millis(50..=3_000) } else { link.latency };
        link.to_node.send_in_order(segment, latency, ClusterTask::ReceiveFromDevice(connection_id), scheduler);
    }

    fn send_segment_to_device(&mut self, connection_id: ConnectionId, segment: Segment, scheduler: &mut Scheduler) {
        let link = &mut self.device_links[connection_id.0 as usize];
        link.to_device.send_in_order(segment, link.latency, Task::ReceiveAtDevice(link.device_index), scheduler);
    }
}
