//! The connections between devices and nodes. Like TCP, each delivers a prefix of its frames, in order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use prost::Message;
use ruvo_client::runtime::{BoxFuture, Transport};
use ruvo_node::ConnectionId;
use ruvo_protocol::wire::{ClientFrame, Request, client_message, request};
use ruvo_protocol::{GroupId, NodeId};
use ruvo_session::{Action, Event, Session};

use super::relay::Input;
use super::scheduler::{Scheduler, Task};
use super::{World, access};
use crate::record::DeviceNumber;
use crate::system::{self, Time};

/// The bounds of a connection's latency, in microseconds.
const MIN_LATENCY_US: u64 = 1_000;
const MAX_LATENCY_US: u64 = 40_000;

#[derive(Default)]
pub struct Network {
    /// By connection ID.
    links: Vec<Link>,
    /// The latest primary connection of each device.
    device_links: BTreeMap<DeviceNumber, ConnectionId>,
    /// When a device last transmitted a send or a request, and which.
    pub last_activity: (Time, DeviceNumber),
    /// The logs that each device has fetched or appended to.
    pub requested_log_ids: BTreeMap<DeviceNumber, BTreeSet<GroupId>>,
}

struct Link {
    node_id: NodeId,
    latency: Duration,
    opened_at: Time,
    has_received: bool,
    is_open_at_device: bool,
    is_open_at_node: bool,
    /// The frames in flight are lost.
    is_reset: bool,
    received_frames: VecDeque<Option<Bytes>>,
    waker: Waker,
}

impl Network {
    /// Returns when the device began its current connection, if a node has answered on it.
    pub fn find_connection_time(&self, device: DeviceNumber) -> Option<Time> {
        let link = &self.links[self.device_links.get(&device)?.0 as usize];
        (link.has_received && link.is_open_at_device).then_some(link.opened_at)
    }

    pub fn reset_connection(&mut self, device: DeviceNumber, scheduler: &mut Scheduler) {
        let Some(&connection_id) = self.device_links.get(&device) else { return };
        self.get_link(connection_id).is_reset = true;
        self.send_to_node(connection_id, Input::DeviceClosed(connection_id), scheduler);
        self.send_to_device(connection_id, None, scheduler);
    }

    /// `None` closes the connection.
    pub(super) fn send_to_device(&mut self, id: ConnectionId, frame: Option<Bytes>, scheduler: &mut Scheduler) {
        scheduler.record_trace((id.0, &frame));
        let link = self.get_link(id);
        link.is_open_at_node &= frame.is_some() || link.is_reset;
        scheduler.schedule_after(link.latency, Task::ReceiveAtDevice(id, frame));
    }

    pub(super) fn receive_at_device(&mut self, connection_id: ConnectionId, frame: Option<Bytes>) {
        let link = self.get_link(connection_id);
        if link.is_open_at_device && (frame.is_none() || !link.is_reset) {
            link.has_received |= frame.is_some();
            link.received_frames.push_back(frame);
            link.waker.wake_by_ref();
        }
    }

    /// Returns whether the node gets `input`.
    pub(super) fn admit_input(&mut self, input: &Input) -> bool {
        match *input {
            Input::DeviceConnected(id) => {
                self.get_link(id).is_open_at_node = true;
                true
            }
            Input::DeviceFrame(id, _) => self.get_link(id).is_open_at_node && !self.get_link(id).is_reset,
            Input::DeviceClosed(id) => std::mem::take(&mut self.get_link(id).is_open_at_node),
            _ => true,
        }
    }

    pub(super) fn close_node_connections(&mut self, node_id: NodeId, scheduler: &mut Scheduler) {
        for connection_id in (0..self.links.len() as u64).map(ConnectionId) {
            let link = self.get_link(connection_id);
            if link.node_id == node_id && std::mem::take(&mut link.is_open_at_node) {
                self.send_to_device(connection_id, None, scheduler);
            }
        }
    }

    fn send_to_node(&mut self, connection_id: ConnectionId, input: Input, scheduler: &mut Scheduler) {
        let link = self.get_link(connection_id);
        scheduler.schedule_after(link.latency, Task::ReceiveAtNode(link.node_id, input));
    }

    fn get_link(&mut self, connection_id: ConnectionId) -> &mut Link {
        &mut self.links[connection_id.0 as usize]
    }
}

/// A session's connections and timer.
#[derive(Default)]
pub struct SimulatedTransport {
    connection_id: Option<ConnectionId>,
    standby_connection_id: Option<ConnectionId>,
    timer: Time,
}

impl SimulatedTransport {
    fn execute_actions(&mut self, session: &mut Session) {
        while let Some(action) = session.poll_action(Instant::now()) {
            // The TLS handshake takes no simulated time, so a login with a token directly follows the new connection.
            if matches!(action, Action::Connect(_)) {
                session.handle_connection_opened(Instant::now());
            }
            access(|world| match action {
                Action::Connect(address) => self.set_primary_connection(Self::connect(&address, world), world),
                Action::Transmit(frame) => Self::transmit(self.connection_id, frame, world),
                Action::Close => Self::disconnect(&mut self.connection_id, world),
                Action::ConnectStandby(address) => self.standby_connection_id = Some(Self::connect(&address, world)),
                Action::TransmitStandby(frame) => Self::transmit(self.standby_connection_id, frame, world),
                Action::CloseStandby => Self::disconnect(&mut self.standby_connection_id, world),
                Action::PromoteStandby => {
                    let connection_id = self.standby_connection_id.take().expect("the standby connection is open");
                    self.set_primary_connection(connection_id, world);
                }
                Action::SwapConnections => {
                    let connection_id = std::mem::replace(&mut self.standby_connection_id, self.connection_id);
                    self.set_primary_connection(connection_id.expect("the standby connection is open"), world);
                }
            });
        }
    }

    fn set_primary_connection(
        &mut self,
        connection_id: ConnectionId,
        World { network, current_device, .. }: &mut World,
    ) {
        self.connection_id = Some(connection_id);
        network.device_links.insert(*current_device, connection_id);
        let link = network.get_link(connection_id);
        (link.opened_at, link.has_received) = (system::get_time(), false);
    }

    fn connect(address: &str, World { network, scheduler, relay, .. }: &mut World) -> ConnectionId {
        let connection_id = ConnectionId(network.links.len() as u64);
        network.links.push(Link {
            node_id: relay.resolve_address(address),
            latency: scheduler.draw_duration(MIN_LATENCY_US..=MAX_LATENCY_US),
            opened_at: system::get_time(),
            has_received: false,
            is_open_at_device: true,
            is_open_at_node: false,
            is_reset: false,
            received_frames: VecDeque::new(),
            waker: Waker::noop().clone(),
        });
        network.send_to_node(connection_id, Input::DeviceConnected(connection_id), scheduler);
        connection_id
    }

    fn transmit(
        connection_id: Option<ConnectionId>,
        frame: Bytes,
        World { network, scheduler, current_device, .. }: &mut World,
    ) {
        let connection_id = connection_id.expect("a session transmits only on a connection");
        scheduler.record_trace((connection_id.0, &frame));
        let messages = ClientFrame::decode(frame.clone()).expect("a session's frame is valid").messages;
        for message in messages {
            let counter_name = match message.kind {
                Some(client_message::Kind::Send(_)) => "frames.sends",
                Some(client_message::Kind::Request(request)) => {
                    network.requested_log_ids.entry(*current_device).or_default().extend(find_log_id(request));
                    "frames.requests"
                }
                _ => continue,
            };
            *scheduler.counters.entry(counter_name.to_owned()).or_default() += 1;
            network.last_activity = (system::get_time(), *current_device);
        }
        network.send_to_node(connection_id, Input::DeviceFrame(connection_id, frame), scheduler);
    }

    fn close_connections(&mut self, world: &mut World) {
        Self::disconnect(&mut self.connection_id, world);
        Self::disconnect(&mut self.standby_connection_id, world);
    }

    fn disconnect(connection_id: &mut Option<ConnectionId>, World { network, scheduler, .. }: &mut World) {
        if let Some(connection_id) = connection_id.take() {
            network.get_link(connection_id).is_open_at_device = false;
            network.send_to_node(connection_id, Input::DeviceClosed(connection_id), scheduler);
        }
    }

    fn poll_frame(
        connection_id: Option<ConnectionId>,
        context: &Context<'_>,
        world: &mut World,
    ) -> Option<Option<Bytes>> {
        let link = world.network.get_link(connection_id?);
        link.waker.clone_from(context.waker());
        link.received_frames.pop_front()
    }
}

fn find_log_id(request: Request) -> Option<GroupId> {
    let group_id = match request.kind? {
        request::Kind::GetGroupLog(request) => request.group_id,
        request::Kind::AppendGroupLog(request) => request.group_id,
        _ => return None,
    };
    group_id[..].try_into().ok()
}

impl Transport for SimulatedTransport {
    fn poll_event(&mut self, session: &mut Session, context: &mut Context<'_>) -> Poll<Event> {
        loop {
            let event = session.poll_event().or_else(|| {
                self.execute_actions(session);
                session.poll_event()
            });
            if let Some(event) = event {
                return Poll::Ready(event);
            }
            let now = Instant::now();
            if let Some(frame) = access(|world| Self::poll_frame(self.standby_connection_id, context, world)) {
                match frame {
                    Some(frame) => session.handle_standby_frame(frame, now),
                    None => session.handle_standby_lost(now),
                }
                continue;
            }
            match (access(|world| Self::poll_frame(self.connection_id, context, world)), session.poll_timeout()) {
                (Some(Some(frame)), _) => session.handle_frame(frame, now),
                (Some(None), _) => {
                    access(|world| Self::disconnect(&mut self.connection_id, world));
                    session.handle_connection_lost("the connection ended".to_owned(), now);
                }
                (None, Some(deadline)) if deadline <= now => session.handle_timeout(now),
                (None, Some(deadline)) => {
                    let task = Task::Wake(context.waker().clone());
                    access(|world| world.scheduler.set_timer(&mut self.timer, deadline, task));
                    return Poll::Pending;
                }
                (None, None) => return Poll::Pending,
            }
        }
    }

    fn close(&mut self, session: &mut Session) -> BoxFuture {
        if session.is_established() {
            session.flush_ack(Instant::now());
            self.execute_actions(session);
        }
        session.disconnect();
        access(|world| self.close_connections(world));
        Box::pin(async {})
    }
}

impl Drop for SimulatedTransport {
    fn drop(&mut self) {
        access(|world| self.close_connections(world));
    }
}
