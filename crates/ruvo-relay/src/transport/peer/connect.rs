//! Opening, identifying and closing the links of [`Peers`].
//!
//! Either node of a pair may dial. If both have sent a hello at once, the link that the lower node ID dialed wins.
//! Otherwise a new link replaces an existing one, because the dialer has evidently lost that.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mio::Token;
use ruvo_protocol::NodeId;

use super::framing::FrameQueue;
use super::hello::{Hello, HelloError};
use super::link::{Link, LinkError, Phase};
use super::{Peer, PeerEvent, Peers};
use crate::certificates::build_node_name;
use crate::tls_config::{parse_name, verify_peer_name};
use crate::transport::listener::start_connection;
use crate::transport::poller::{Registries, find_earliest};
use crate::transport::tls_stream::TlsStream;
use crate::transport::{FIRST_PEER_TOKEN, PEER_LISTENER_TOKEN};

/// The accepted links without a verified hello. A further one replaces the oldest.
pub const MAX_UNIDENTIFIED_LINK_COUNT: usize = 128;
/// The links that one round accepts, each of which costs a key exchange in the next.
const MAX_ROUND_ACCEPT_COUNT: usize = 8;
/// The delay before a dial doubles with each failure, between these bounds. A restarted node dials at once, so the
/// upper bound matters only after a partition.
const MIN_DIAL_DELAY: Duration = Duration::from_millis(10);
const MAX_DIAL_DELAY: Duration = Duration::from_millis(250);

impl Peers {
    /// Dials `node_id`, unless it has a link, a dial or a backoff in progress. Forgets a peer that needs no link.
    pub(super) fn dial_if_due(&mut self, node_id: NodeId) {
        let Some(peer) = self.peers.get_mut(&node_id) else { return };
        if peer.link_index.is_some() || peer.is_resolving || peer.dial_time.is_some_and(|time| time > self.now) {
            return;
        }
        peer.dial_time = None;
        if !peer.is_persistent && peer.queue.is_empty() {
            self.peers.remove(&node_id);
            return;
        }
        let result = match self.settings.addresses.get(&node_id).map(|address| (address, address.parse())) {
            Some((_, Ok(socket_address))) => self.dial_address(node_id, socket_address),
            Some((address, Err(_))) => {
                peer.is_resolving = true;
                return self.resolver.request_address(node_id, address.clone(), peer.failure_count as usize);
            }
            None => Err(HelloError::UnknownNode(node_id).into()),
        };
        if let Err(error) = result {
            self.record_failure(node_id, false, &error);
        }
    }

    /// Opens links for accepted sockets and for resolved addresses.
    pub(super) fn open_links(&mut self) {
        for _ in 0..MAX_ROUND_ACCEPT_COUNT {
            let Some((socket, _)) = self.listener.accept(true, self.now) else { break };
            if self.unidentified_links.len() == MAX_UNIDENTIFIED_LINK_COUNT {
                self.close_link(self.unidentified_links[0], &LinkError::Replaced);
            }
            let stream = TlsStream::new_server(socket, self.settings.server_config.load()).map_err(LinkError::from);
            match stream.and_then(|stream| self.insert_link(stream, None, self.settings.handshake_timeout)) {
                Ok(link_index) => self.unidentified_links.push_back(link_index),
                Err(error) => tracing::warn!(%error, "cannot serve a peer socket"),
            }
        }
        while let Some((node_id, result)) = self.resolver.poll_result() {
            let peer = self.peers.entry(node_id).or_default();
            peer.is_resolving = false;
            if peer.link_index.is_none()
                && let Err(error) =
                    result.map_err(LinkError::from).and_then(|address| self.dial_address(node_id, address))
            {
                self.record_failure(node_id, false, &error);
            }
        }
    }

    fn dial_address(&mut self, node_id: NodeId, address: SocketAddr) -> Result<(), LinkError> {
        let name = parse_name(&build_node_name(node_id, &self.settings.server_name))?;
        let stream = TlsStream::new_client(start_connection(address)?, self.settings.client_config.load(), name)?;
        // A new socket sends a new SYN sooner than the kernel's backoff would.
        let link_index = self.insert_link(stream, Some(node_id), self.settings.peer_timeout / 4)?;
        let peer = self.peers.entry(node_id).or_default();
        (peer.link_index, peer.dial_time) = (Some(link_index), None);
        Ok(())
    }

    fn insert_link(
        &mut self,
        mut stream: TlsStream,
        node_id: Option<NodeId>,
        timeout: Duration,
    ) -> Result<usize, LinkError> {
        stream.socket().set_tcp_user_timeout(Some(self.settings.peer_timeout))?;
        stream.register(&self.registries.all, Token(FIRST_PEER_TOKEN.0 + self.links.vacant_key()))?;
        self.scan_time = find_earliest([self.scan_time, Some(self.now + timeout)]);
        Ok(self.links.insert(Link::new(stream, node_id, self.now + timeout, self.now)))
    }

    /// Moves all sockets to the epoll instances of `registries`, which then has the previous ones. A new registration reports
    /// a socket that is ready, so no event is lost.
    pub(super) fn swap_registries(&mut self, registries: &mut Registries) {
        std::mem::swap(&mut self.registries, registries);
        let result = self.listener.move_registration(&registries.all, &self.registries.all, PEER_LISTENER_TOKEN);
        result.expect("the kernel has memory for the registration that it has just freed");
        for link_index in Vec::from_iter(self.links.iter().map(|(link_index, _)| link_index)) {
            let Link { stream, urgent_interest, .. } = &mut self.links[link_index];
            let result = (urgent_interest.take())
                .map_or(Ok(()), |interest| stream.set_urgent_interest(&registries.urgent, Some(interest), None))
                .and_then(|()| stream.deregister(&registries.all))
                .and_then(|()| stream.register(&self.registries.all, Token(FIRST_PEER_TOKEN.0 + link_index)));
            match result {
                // Its flush restores the urgent registration.
                Ok(()) => self.activate_link(link_index),
                Err(error) => self.close_link(link_index, &error.into()),
            }
        }
    }

    /// Moves a dialed link on, once TCP has connected and once TLS has verified the peer's certificate.
    pub(super) fn advance_dial(&mut self, link_index: usize) -> Result<(), LinkError> {
        let link = &mut self.links[link_index];
        match link.phase {
            Phase::Connecting if link.stream.is_writable() => link.phase = Phase::Securing,
            Phase::Securing if link.stream.handshake_state().is_some_and(|state| !state.is_handshaking()) => {
                link.send_hello(&self.hello.encode_next())?;
                link.phase = Phase::AwaitingAnswer;
            }
            _ => return Ok(()),
        }
        link.receive_deadline = Some(self.now + self.settings.peer_timeout);
        Ok(())
    }

    /// Handles the acceptor's hello on a dialed link.
    pub(super) fn handle_answer(&mut self, link_index: usize, frame: Bytes) -> Result<(), LinkError> {
        let hello = self.decode_hello(frame)?;
        let node_id = self.links[link_index].node_id.expect("a dialed link has a node_id");
        self.establish_link(link_index, node_id, hello);
        Ok(())
    }

    /// Handles the dialer's hello on an accepted link.
    pub(super) fn handle_hello(&mut self, link_index: usize, frame: Bytes) -> Result<(), LinkError> {
        let hello = self.verify_hello(link_index, frame).or_else(|error| {
            self.links[link_index].send_hello(&Hello::encode_refusal(error.to_string()))?;
            Err(error)
        })?;
        let node_id = hello.node_id();
        if let Some(existing_index) = self.peers.get(&node_id).and_then(|peer| peer.link_index) {
            match &self.links[existing_index].phase {
                Phase::AwaitingAnswer if self.settings.node_id < node_id => return self.supersede_link(link_index),
                // The dialer gave this link up when it answered ours, but its hello arrived later.
                Phase::Established(current_hello) if hello.precedes(current_hello) => {
                    return self.supersede_link(link_index);
                }
                Phase::Established(_) => self.close_link(existing_index, &LinkError::Replaced),
                // Nothing was sent on an unfinished dial, so the queued frames move to the new link.
                _ => drop(self.remove_link(existing_index)),
            }
        }
        self.links[link_index].send_hello(&self.hello.encode_next())?;
        self.unidentified_links.retain(|&index| index != link_index);
        self.establish_link(link_index, node_id, hello);
        Ok(())
    }

    /// Closes the link to `node_id`, whose release is not supported, and refuses the later links of the same process.
    pub fn refuse_process(&mut self, node_id: NodeId) {
        if let Some(link_index) = self.peers.get(&node_id).and_then(|peer| peer.link_index)
            && let Phase::Established(hello) = &self.links[link_index].phase
        {
            let error = HelloError::UnsupportedRelease(node_id);
            tracing::error!(%error, "refusing a peer");
            self.refused_hellos.insert(node_id, hello.clone());
            self.close_link(link_index, &error.into());
        }
    }

    fn decode_hello(&self, frame: Bytes) -> Result<Hello, HelloError> {
        let hello = self.hello.decode_compatible(frame)?;
        match self.refused_hellos.get(&hello.node_id()) {
            Some(refused) if refused.has_same_process(&hello) => Err(HelloError::UnsupportedRelease(hello.node_id())),
            _ => Ok(hello),
        }
    }

    fn verify_hello(&self, link_index: usize, frame: Bytes) -> Result<Hello, LinkError> {
        let hello = self.decode_hello(frame)?;
        let node_id = hello.node_id();
        verify_peer_name(
            self.links[link_index].stream.handshake_state(),
            &build_node_name(node_id, &self.settings.server_name),
        )?;
        if self.settings.refused_nodes.contains(&node_id) {
            return Err(HelloError::UnknownNode(node_id).into());
        }
        Ok(hello)
    }

    fn supersede_link(&mut self, link_index: usize) -> Result<(), LinkError> {
        self.links[link_index].phase = Phase::Superseded;
        Ok(())
    }

    fn establish_link(&mut self, link_index: usize, node_id: NodeId, hello: Hello) {
        let peer = self.peers.entry(node_id).or_default();
        (peer.link_index, peer.dial_time, peer.failure_count) = (Some(link_index), None, 0);
        peer.logged_failure.clear();
        let link = &mut self.links[link_index];
        (link.phase, link.node_id, link.receive_deadline) = (Phase::Established(hello), Some(node_id), None);
        link.is_suspended = false;
        if !peer.queue.is_empty() {
            link.record_send(Some(self.settings.peer_timeout), self.now);
        }
        tracing::info!(peer = node_id.0, "connected to a peer");
        self.settings.counters.peer_connection_count.add(1);
        self.events.push((node_id, PeerEvent::Connected));
    }

    /// After a reload of the certificates, closes the links of withdrawn authorities, and the unfinished handshakes, which
    /// still use the previous ones. A node with a new certificate connects again.
    pub(super) fn close_untrusted_links(&mut self) {
        let verifier = self.settings.verifier.load();
        if Arc::ptr_eq(&verifier, &self.applied_verifier) {
            return;
        }
        let is_trusted = |link: &Link| link.peer_chain.as_ref().is_some_and(|chain| chain.verify(&*verifier).is_ok());
        let untrusted_links = self.links.iter().filter(|(_, link)| !is_trusted(link));
        for link_index in untrusted_links.map(|(link_index, _)| link_index).collect::<Vec<_>>() {
            self.close_link(link_index, &LinkError::Untrusted);
        }
        self.applied_verifier = verifier;
    }

    pub(super) fn close_link(&mut self, link_index: usize, error: &LinkError) {
        let mut link = self.remove_link(link_index);
        // The output may end with an alert or a refusal that tells the other side why. It is closed either way.
        let _ = link.stream.flush();
        let is_idle = link.is_established()
            && link.receive_deadline.is_none()
            && self.now >= link.last_use_time + self.settings.peer_timeout;
        let needs_no_link = |peer: &Peer| !peer.is_persistent && peer.queue.is_empty();
        match link.node_id {
            Some(node_id) if is_idle && self.peers.get(&node_id).is_some_and(needs_no_link) => {
                tracing::debug!(peer = node_id.0, %error, "an idle peer connection ended");
                self.peers.remove(&node_id);
            }
            Some(node_id) => self.record_failure(node_id, link.is_established(), error),
            None => tracing::debug!(%error, "closed an unidentified peer connection"),
        }
    }

    fn remove_link(&mut self, link_index: usize) -> Link {
        self.active_links.retain(|&index| index != link_index);
        self.unidentified_links.retain(|&index| index != link_index);
        self.links.remove(link_index)
    }

    /// Drops the queued frames of `node_id`, which has no link now, and starts its backoff.
    pub(super) fn record_failure(&mut self, node_id: NodeId, was_connected: bool, error: &LinkError) {
        let peer = self.peers.entry(node_id).or_default();
        if was_connected || !peer.queue.is_empty() {
            self.events.push((node_id, PeerEvent::Disconnected));
        }
        let delay = MIN_DIAL_DELAY.saturating_mul(2u32.saturating_pow(peer.failure_count)).min(MAX_DIAL_DELAY);
        peer.dial_time = Some(self.now + delay.mul_f64(rand::random_range(0.5..1.0)));
        self.scan_time = find_earliest([self.scan_time, peer.dial_time]);
        (peer.link_index, peer.queue, peer.failure_count) =
            (None, FrameQueue::default(), peer.failure_count.wrapping_add(1));
        let reason = error.to_string();
        if peer.logged_failure != reason {
            tracing::info!(peer = node_id.0, reason, "not connected to a peer");
            peer.logged_failure = reason;
        }
    }
}
