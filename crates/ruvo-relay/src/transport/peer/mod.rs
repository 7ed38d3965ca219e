//! The connections to other nodes: one per pair, used in both directions so that TCP acknowledgements ride on data.

mod connect;
mod driver;
mod framing;
mod hello;
mod link;
mod resolver;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::Interest;
use mio::event::Event;
use rustls::server::danger::ClientCertVerifier;
use ruvo_protocol::{ClusterId, NodeId};
use slab::Slab;

pub use self::connect::MAX_UNIDENTIFIED_LINK_COUNT;
pub use self::driver::PeerDriver;
use self::framing::FrameQueue;
use self::hello::Hello;
use self::link::{Link, LinkError, MAX_QUEUED_BYTES, Phase};
use self::resolver::Resolver;
use super::counters::SharedCounters;
use super::listener::Listener;
use super::poller::{Poller, Registries, find_earliest};
use super::tls_stream::{MAX_READ_BYTES, ReadBuffers, WriteBuffers};
use super::{FIRST_PEER_TOKEN, PEER_LISTENER_TOKEN};
use crate::reloadable::Reloadable;

/// The reads that one established link makes per round.
const MAX_ROUND_READ_COUNT: usize = 8;
/// The time without frames after which a connection that was opened on demand is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// A suspended link is closed after this multiple of `peer_timeout`.
const SUSPENSION_TIMEOUT_FACTOR: u32 = 15;
/// The least time between two scans of the links for expired deadlines.
const TIMER_RESOLUTION: Duration = Duration::from_millis(10);
/// How long the TCP acknowledgement of an answer waits for the next request to carry it. Linux waits for at least 40 ms.
const TCP_ACK_DELAY: Duration = Duration::from_millis(25);

/// What happened with a peer.
#[derive(Debug, PartialEq, Eq)]
pub enum PeerEvent {
    Connected,
    Frame(Bytes),
    /// The connection ended or fell silent, or none could be opened. So it may repeat without `Connected`.
    /// The end of an idle connection that was opened on demand loses nothing, and is not reported.
    Disconnected,
}

pub type PeerEvents = Vec<(NodeId, PeerEvent)>;

/// Who this node is, and how it reaches the others.
pub struct PeerSettings {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    pub server_name: String,
    /// The `host:port` of every other node.
    pub addresses: BTreeMap<NodeId, String>,
    /// The nodes that may not connect. Any other with a certificate may: it can have joined after this node's map.
    pub refused_nodes: BTreeSet<NodeId>,
    pub server_config: Reloadable<rustls::ServerConfig>,
    pub client_config: Reloadable<rustls::ClientConfig>,
    /// When it is replaced, the links whose certificates it rejects are closed.
    pub verifier: Reloadable<dyn ClientCertVerifier>,
    pub handshake_timeout: Duration,
    pub peer_timeout: Duration,
    pub counters: SharedCounters,
}

/// All peer sockets of a node. One round is [`Self::record_event`] for each event, [`Self::read`], any number of
/// [`Self::send`], and [`Self::flush`]. Between `Connected` and `Disconnected`, frames arrive in order and without gaps.
pub struct Peers {
    settings: PeerSettings,
    hello: Hello,
    /// The version of `settings.verifier` that accepts all links.
    applied_verifier: Arc<dyn ClientCertVerifier>,
    /// The urgent links are those to persistent peers, whose frames a commit waits for.
    registries: Registries,
    listener: Listener,
    resolver: Resolver,
    /// The peers that are persistent, connected or being dialed.
    peers: BTreeMap<NodeId, Peer>,
    /// A hello of each process that must be upgraded.
    refused_hellos: BTreeMap<NodeId, Hello>,
    links: Slab<Link>,
    /// The accepted links that have no verified hello, oldest first.
    unidentified_links: VecDeque<usize>,
    /// The links that may have something to read or write, each with `is_active` set.
    active_links: Vec<usize>,
    /// The links that were opened on demand and have received an answer, each with its time, oldest first.
    answered_links: VecDeque<(Instant, usize)>,
    /// No deadline of a link or a peer precedes it.
    scan_time: Option<Instant>,
    now: Instant,
    buffers: ReadBuffers,
    write_buffers: WriteBuffers,
    events: PeerEvents,
    progressing_peers: BTreeSet<NodeId>,
}

#[derive(Default)]
struct Peer {
    link_index: Option<usize>,
    queue: FrameQueue,
    /// Whether to stay connected while there is nothing to send.
    is_persistent: bool,
    is_resolving: bool,
    /// The end of the backoff. A peer with neither a link nor a resolution in progress has one.
    dial_time: Option<Instant>,
    /// The failures since a connection last worked.
    failure_count: u32,
    /// The last failure that was logged, so that a dead peer does not fill the log.
    logged_failure: String,
}

impl Peers {
    pub fn new(socket: std::net::TcpListener, settings: PeerSettings, poller: &Poller) -> io::Result<Self> {
        Ok(Self {
            hello: Hello::new(settings.cluster_id, settings.node_id),
            applied_verifier: settings.verifier.load(),
            settings,
            registries: poller.clone_registries()?,
            listener: Listener::new(socket, poller.registry(), PEER_LISTENER_TOKEN)?,
            resolver: Resolver::spawn(poller)?,
            peers: BTreeMap::new(),
            refused_hellos: BTreeMap::new(),
            links: Slab::new(),
            unidentified_links: VecDeque::new(),
            active_links: Vec::new(),
            answered_links: VecDeque::new(),
            scan_time: None,
            now: Instant::now(),
            buffers: ReadBuffers::default(),
            write_buffers: WriteBuffers::default(),
            events: Vec::new(),
            progressing_peers: BTreeSet::new(),
        })
    }

    /// Connects to `node_id` now, and again whenever the connection ends.
    fn add_persistent_peer(&mut self, node_id: NodeId) {
        self.peers.entry(node_id).or_default().is_persistent = true;
        self.dial_if_due(node_id);
    }

    fn is_persistent(&self, node_id: NodeId) -> bool {
        self.peers.get(&node_id).is_some_and(|peer| peer.is_persistent)
    }

    /// Replaces the known nodes and the persistent ones among them. A removed node keeps any link that it has, over
    /// which it learns of its removal.
    pub fn update_peers(
        &mut self,
        addresses: BTreeMap<NodeId, String>,
        refused_nodes: BTreeSet<NodeId>,
        persistent_peers: &[NodeId],
    ) {
        (self.settings.addresses, self.settings.refused_nodes) = (addresses, refused_nodes);
        self.peers.values_mut().for_each(|peer| peer.is_persistent = false);
        persistent_peers.iter().for_each(|&node_id| self.add_persistent_peer(node_id));
    }

    /// When the next round must start, without a further event.
    pub fn deadline(&self) -> Option<Instant> {
        if !self.active_links.is_empty() || !self.events.is_empty() {
            return Some(self.now);
        }
        find_earliest([self.scan_time, self.listener.deadline()])
    }

    pub fn record_event(&mut self, event: &Event, now: Instant) {
        if event.token() == PEER_LISTENER_TOKEN {
            return self.listener.record_event(now);
        }
        let link_index = event.token().0 - FIRST_PEER_TOKEN.0;
        if let Some(link) = self.links.get_mut(link_index) {
            link.stream.record_event(event);
            self.activate_link(link_index);
        }
    }

    /// Reads, connects, applies the timeouts, and appends the events to `events`.
    pub fn read(&mut self, now: Instant, events: &mut PeerEvents) {
        self.now = now;
        self.close_untrusted_links();
        // Reading one link may close or activate another.
        for link_index in self.active_links.clone() {
            if self.links.contains(link_index)
                && let Err(error) = self.read_link(link_index)
            {
                self.close_link(link_index, &error);
            }
        }
        self.open_links();
        self.prepare_idle_links();
        if self.scan_time.take_if(|scan_time| *scan_time <= now).is_some() {
            self.scan_deadlines();
        }
        events.append(&mut self.events);
    }

    /// It needs no timer: if no round comes in time, the kernel sends the acknowledgement, and a tick follows.
    fn prepare_idle_links(&mut self) {
        while let Some((answered_at, link_index)) =
            self.answered_links.pop_front_if(|&mut (answered_at, _)| answered_at + TCP_ACK_DELAY <= self.now)
        {
            if let Some(link) = self.links.get(link_index).filter(|link| link.last_use_time <= answered_at) {
                // A socket that cannot take the options has failed, which its next event reports.
                _ = link.prepare_next_request();
            }
        }
    }

    /// Returns the peers from which a large frame is arriving slowly, and has made progress since the last call.
    pub fn take_progressing_peers(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.progressing_peers)
    }

    fn read_link(&mut self, link_index: usize) -> Result<(), LinkError> {
        let max_read_count = if self.links[link_index].is_established() { MAX_ROUND_READ_COUNT } else { 1 };
        for _ in 0..max_read_count {
            let stream = &mut self.links[link_index].stream;
            if !stream.is_readable() {
                break;
            }
            self.settings.counters.peer_read_count.add(1);
            let result = stream.read(&mut self.buffers, MAX_READ_BYTES);
            if !matches!(result, Ok(0)) {
                let plaintext = std::mem::take(&mut self.buffers.plaintext);
                let frame_result = self.handle_plaintext(link_index, &plaintext, result.is_ok());
                self.buffers.plaintext = plaintext;
                frame_result?;
            }
            result?;
        }
        self.advance_dial(link_index)
    }

    /// Handles the frames of `input`. `is_stream_usable` is false if the stream failed after it.
    fn handle_plaintext(
        &mut self,
        link_index: usize,
        mut input: &[u8],
        is_stream_usable: bool,
    ) -> Result<(), LinkError> {
        if let link @ &mut Link { phase: Phase::Established(_), node_id: Some(node_id), .. } =
            &mut self.links[link_index]
            && std::mem::take(&mut link.is_suspended)
        {
            self.events.push((node_id, PeerEvent::Connected));
        }
        while let Some(frame) = self.links[link_index].decode_frame(&mut input, self.settings.peer_timeout, self.now)? {
            match &self.links[link_index] {
                &Link { phase: Phase::Established(_), node_id: Some(node_id), .. } => {
                    self.events.push((node_id, PeerEvent::Frame(frame)));
                }
                Link { phase: Phase::AwaitingAnswer, .. } => self.handle_answer(link_index, frame)?,
                Link { phase: Phase::AwaitingHello, .. } if is_stream_usable => self.handle_hello(link_index, frame)?,
                _ => {}
            }
        }
        let link = &mut self.links[link_index];
        if link.take_progress(self.now) {
            self.progressing_peers.extend(link.node_id);
        }
        Ok(())
    }

    /// Queues `frame`, which must not be empty, and connects to `node_id` if necessary.
    pub fn send(&mut self, node_id: NodeId, frame: Bytes) {
        debug_assert!(!frame.is_empty(), "an empty frame would be taken for a keepalive");
        let peer = self.peers.entry(node_id).or_default();
        peer.queue.push(frame);
        match peer.link_index {
            Some(link_index) if peer.queue.queued_bytes() > MAX_QUEUED_BYTES => {
                self.close_link(link_index, &LinkError::QueueFull);
            }
            None if peer.queue.queued_bytes() > MAX_QUEUED_BYTES => {
                self.record_failure(node_id, false, &LinkError::QueueFull);
            }
            Some(link_index) if self.links[link_index].is_established() => {
                let link = &mut self.links[link_index];
                let needs_answer = peer.is_persistent || !link.is_answering();
                if !needs_answer {
                    peer.queue.push(Bytes::new());
                }
                link.record_send(needs_answer.then_some(self.settings.peer_timeout), self.now);
                self.activate_link(link_index);
            }
            Some(_) => {}
            None => self.dial_if_due(node_id),
        }
    }

    /// Writes to each link that has output.
    pub fn flush(&mut self) {
        for link_index in std::mem::take(&mut self.active_links) {
            let link = &mut self.links[link_index];
            link.is_active = false;
            let peer = link.node_id.filter(|_| link.is_established()).and_then(|node_id| self.peers.get_mut(&node_id));
            let is_on_demand = peer.as_ref().is_some_and(|peer| !peer.is_persistent);
            let is_urgent = peer.is_some() && !is_on_demand;
            let mut empty_queue = FrameQueue::default();
            let queue = peer.map_or(&mut empty_queue, |peer| &mut peer.queue);
            let has_only_read = queue.is_empty();
            let result = link.flush(queue, &mut self.write_buffers, &self.settings.counters.peer_write_count);
            // A socket that is writable would be reported again for input that the other epoll instance has reported.
            let interest = match link.stream.is_writable() {
                true => is_urgent.then_some(Interest::READABLE),
                false => is_urgent.then_some(Interest::READABLE | Interest::WRITABLE),
            };
            let previous = link.urgent_interest;
            if interest != previous
                && link.stream.set_urgent_interest(&self.registries.urgent, previous, interest).is_ok()
            {
                link.urgent_interest = interest;
            }
            self.scan_time = find_earliest([self.scan_time, link.deadline()]);
            match result {
                Ok(has_more_output) if has_more_output || link.stream.is_readable() => self.activate_link(link_index),
                Ok(_) if is_on_demand && has_only_read && link.deadline().is_none() => {
                    self.answered_links.push_back((self.now, link_index));
                }
                Ok(_) => {}
                Err(error) => self.close_link(link_index, &error.into()),
            }
        }
    }

    fn activate_link(&mut self, link_index: usize) {
        if !std::mem::replace(&mut self.links[link_index].is_active, true) {
            self.active_links.push(link_index);
        }
    }

    fn scan_deadlines(&mut self) {
        let mut scan_time = None;
        for link_index in self.links.iter().map(|(link_index, _)| link_index).collect::<Vec<_>>() {
            let link = &mut self.links[link_index];
            let peer = link.node_id.and_then(|node_id| self.peers.get_mut(&node_id));
            let idle_deadline =
                peer.as_ref().filter(|peer| !peer.is_persistent).map(|_| link.last_use_time + IDLE_TIMEOUT);
            let is_silent = link.receive_deadline.is_some_and(|deadline| deadline <= self.now);
            let can_suspend = idle_deadline.is_some() && link.phase != Phase::Connecting && !link.is_suspended;
            if let Some(node_id) = link.node_id.filter(|_| is_silent && can_suspend) {
                link.is_suspended = true;
                link.receive_deadline = Some(self.now + self.settings.peer_timeout * SUSPENSION_TIMEOUT_FACTOR);
                self.events.push((node_id, PeerEvent::Disconnected));
                scan_time = find_earliest([scan_time, link.deadline()]);
            } else if is_silent {
                self.close_link(link_index, &LinkError::Timeout);
            } else if idle_deadline.is_some_and(|deadline| deadline <= self.now) {
                self.close_link(link_index, &LinkError::Idle);
            } else if let Some(peer) = peer.filter(|_| link.take_due_keepalive(self.now)) {
                peer.queue.push(Bytes::new());
                self.activate_link(link_index);
                scan_time = find_earliest([scan_time, idle_deadline]);
            } else {
                scan_time = find_earliest([scan_time, idle_deadline, link.deadline()]);
            }
        }
        let waiting_peers = self.peers.iter().filter(|(_, peer)| peer.dial_time.is_some());
        for node_id in waiting_peers.map(|(&node_id, _)| node_id).collect::<Vec<_>>() {
            self.dial_if_due(node_id);
        }
        let dial_time = find_earliest(self.peers.values().map(|peer| peer.dial_time));
        self.scan_time =
            find_earliest([self.scan_time, scan_time, dial_time]).map(|time| time.max(self.now + TIMER_RESOLUTION));
    }
}
