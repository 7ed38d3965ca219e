//! The device listener, and its connections on the node's thread or on I/O threads.

mod connection;
mod ingress;
mod io_thread;
mod server;
#[cfg(test)]
mod tests;
mod upgrade;
mod websocket;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::event::Event;
use ruvo_node::{ConnectionId, DecodedFrame};
use ruvo_protocol::limits::MAX_FRAME_BYTES;

pub use self::ingress::{Ingress, IngressSettings};
use self::io_thread::IoThread;
use self::server::{DeviceServer, get_server_index};
pub use self::server::{MAX_SERVER_COUNT, MAX_SOCKET_COUNT, ServerSettings};
use super::DEVICE_LISTENER_TOKEN;
use super::counters::SharedCounters;
use super::listener::Listener;
use super::poller::{Poller, find_earliest};

/// The sockets that one round accepts. An accept is cheap; its handshake waits for the server's admission.
const MAX_ROUND_ACCEPT_COUNT: usize = 128;
/// The least `max_buffered_bytes` of one thread: a message of the largest size in each direction.
pub const MIN_BUFFERED_BYTES: usize = 2 * MAX_FRAME_BYTES;

/// What happened on a connection. `Connected` is its first event and `Closed` its last, whichever side closed it.
#[derive(Debug, PartialEq)]
pub enum DeviceEvent {
    /// The TLS handshake and the WebSocket upgrade are complete.
    Connected,
    /// A binary message arrived.
    Frame(Bytes),
    /// Replaces `Frame` if an I/O thread could decode it.
    Decoded(DecodedFrame),
    /// The socket did not take all of the output.
    Blocked,
    /// The socket has taken all of the output, after `Blocked`.
    Drained,
    Closed,
}

pub type DeviceEvents = Vec<(ConnectionId, DeviceEvent)>;

/// What the node wants done on a connection.
pub enum DeviceCommand {
    /// Sends a binary message.
    Send(Bytes),
    /// Raises the size limit of messages from the device.
    LiftLoginLimit,
    /// Closes the connection after the messages sent so far.
    Close,
}

/// Held by each device socket, so that the reference count limits their number across threads. Its value is the limit.
#[derive(Clone)]
pub struct SocketPermit(Arc<usize>);

impl SocketPermit {
    /// The listener holds one reference too.
    fn has_capacity(&self) -> bool {
        Arc::strong_count(&self.0) <= *self.0
    }
}

/// A socket that no server has yet.
pub struct AcceptedSocket {
    socket: mio::net::TcpStream,
    permit: SocketPermit,
    /// The device's address: the socket's remote one, or that of its PROXY header.
    client_address: std::net::SocketAddr,
    /// The start of the TLS handshake, if it has been read.
    input: Vec<u8>,
}

/// How the device listener runs.
pub struct DeviceSettings {
    pub server: ServerSettings,
    /// Only behind a load balancer.
    pub ingress: Option<IngressSettings>,
    /// With 0, the sockets run on the caller's thread.
    pub io_thread_count: usize,
    /// The sockets in any phase. Further connections wait in the kernel's backlog.
    pub max_socket_count: usize,
}

/// All device sockets of a node. One round is [`Self::record_event`] for each event, [`Self::read`], any number of
/// [`Self::apply_command`], and [`Self::flush`].
pub struct Devices {
    listener: Listener,
    pub ingress: Option<Ingress>,
    permit: SocketPermit,
    servers: Servers,
    counters: SharedCounters,
}

enum Servers {
    Inline(Box<DeviceServer>),
    Threads { threads: Vec<IoThread>, next_index: usize },
}

impl Devices {
    pub fn new(
        socket: std::net::TcpListener,
        settings: DeviceSettings,
        max_flush_interval: Duration,
        poller: &Poller,
    ) -> io::Result<Self> {
        let DeviceSettings { mut server, ingress, io_thread_count, max_socket_count } = settings;
        let counters = server.counters.clone();
        let servers = if io_thread_count == 0 {
            Servers::Inline(Box::new(DeviceServer::new(server, 0, poller.registry())?))
        } else {
            server.max_buffered_bytes = MIN_BUFFERED_BYTES.max(server.max_buffered_bytes.div_ceil(io_thread_count));
            let threads =
                (0..io_thread_count).map(|index| IoThread::spawn(server.clone(), index, max_flush_interval, poller));
            Servers::Threads { threads: threads.collect::<io::Result<_>>()?, next_index: 0 }
        };
        let listener = Listener::new(socket, poller.registry(), DEVICE_LISTENER_TOKEN)?;
        let ingress = ingress.map(|settings| Ingress::spawn(settings, poller)).transpose()?;
        Ok(Self { listener, ingress, permit: SocketPermit(Arc::new(max_socket_count)), servers, counters })
    }

    /// When the next round must start, without a further event.
    pub fn deadline(&self) -> Option<Instant> {
        match &self.servers {
            Servers::Inline(server) => find_earliest([self.listener.deadline(), server.deadline()]),
            Servers::Threads { .. } => self.listener.deadline(),
        }
    }

    /// Prepares for [`Self::record_event`]. Call it for all events first, so that their cache misses overlap.
    pub fn prefetch_connection(&self, event: &Event) {
        if let Servers::Inline(server) = &self.servers {
            server.prefetch_connection(event.token());
        }
    }

    pub fn record_event(&mut self, event: &Event, now: Instant) {
        if event.token() == DEVICE_LISTENER_TOKEN {
            self.listener.record_event(now);
        } else if let Servers::Inline(server) = &mut self.servers {
            server.record_event(event);
        }
    }

    /// Reads, accepts, and appends the events to `events`.
    pub fn read(&mut self, now: Instant, events: &mut DeviceEvents) {
        match &mut self.servers {
            Servers::Inline(server) => {
                server.read(now);
                events.append(&mut server.events);
            }
            Servers::Threads { threads, .. } => threads.iter_mut().for_each(|thread| thread.receive_events(events)),
        }
        for _ in 0..MAX_ROUND_ACCEPT_COUNT {
            let has_capacity = self.permit.has_capacity();
            let Some((socket, client_address)) = self.listener.accept(has_capacity, now) else { break };
            self.counters.device_accept_count.add(1);
            let accepted = AcceptedSocket { socket, permit: self.permit.clone(), client_address, input: Vec::new() };
            match &self.ingress {
                Some(ingress) => ingress.route_socket(accepted),
                None => self.add_socket(accepted),
            }
        }
        while let Some(accepted) = self.ingress.as_ref().and_then(Ingress::poll_local_socket) {
            self.add_socket(accepted);
        }
    }

    fn add_socket(&mut self, accepted: AcceptedSocket) {
        match &mut self.servers {
            Servers::Inline(server) => server.add_socket(accepted),
            Servers::Threads { threads, next_index } => {
                threads[*next_index].add_socket(accepted);
                *next_index = (*next_index + 1) % threads.len();
            }
        }
    }

    /// Applies `command` by the next [`Self::flush`], unless its connection has ended.
    pub fn apply_command(&mut self, connection_id: ConnectionId, command: DeviceCommand) {
        match &mut self.servers {
            Servers::Inline(server) => server.apply_command(connection_id, command),
            Servers::Threads { threads, .. } => {
                threads[get_server_index(connection_id)].queue_command(connection_id, command)
            }
        }
    }

    /// Does a part of [`Self::flush`]: a few writes on this thread. Returns whether it made any.
    pub fn write_connections(&mut self) -> bool {
        match &mut self.servers {
            Servers::Inline(server) => server.write_connections(),
            Servers::Threads { .. } => false,
        }
    }

    pub fn flush(&mut self) {
        match &mut self.servers {
            Servers::Inline(server) => server.flush(),
            Servers::Threads { threads, .. } => threads.iter_mut().for_each(IoThread::flush),
        }
    }

    /// Passes [`Poller::input_deadline`] on to the I/O threads.
    pub fn set_input_deadline(&self, deadline: Instant) {
        if let Servers::Threads { threads, .. } = &self.servers {
            threads.iter().for_each(|thread| thread.set_input_deadline(deadline));
        }
    }

    /// Returns for how long the oldest unwritten output of a [`Self::flush`] has waited for its I/O thread.
    pub fn measure_write_lag(&self) -> Duration {
        let Servers::Threads { threads, .. } = &self.servers else { return Duration::ZERO };
        threads.iter().filter_map(IoThread::find_oldest_flush_time).min().map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Blocks until the output of every [`Self::flush`] has been offered to its socket.
    pub fn wait_for_writes(&self) {
        if let Servers::Threads { threads, .. } = &self.servers {
            threads.iter().for_each(|thread| thread.wait_for_commands(0));
        }
    }
}
