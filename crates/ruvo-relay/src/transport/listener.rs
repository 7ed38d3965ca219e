//! Listening sockets that survive a lack of file descriptors.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use socket2::{Domain, Socket, Type};

/// The pause after `accept` fails or the caller has no capacity. Connections wait in the kernel's backlog meanwhile.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The unsent bytes that the kernel holds per socket. Without this limit, it would hold 4 MiB for each slow reader.
const MAX_UNSENT_SOCKET_BYTES: u32 = 256 << 10;

/// A nonblocking listener and the time at which to accept from it.
pub struct Listener {
    socket: TcpListener,
    /// `None` while the backlog is empty.
    accept_time: Option<Instant>,
    /// Whether a failure was logged since the backlog was last empty.
    has_logged_failure: bool,
}

/// Returns a blocking listener with the largest backlog that the kernel permits.
pub fn bind_listener(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    // Accepted sockets inherit the options, which saves two system calls for each.
    set_stream_options(&socket)?;
    socket.bind(&address.into())?;
    socket.listen(i32::MAX)?;
    // Linux acknowledges each of a connection's first segments at once, although an answer follows. `listen` resets this.
    socket.set_tcp_quickack(false)?;
    Ok(socket.into())
}

/// Starts to connect a nonblocking socket that has the same options as an accepted one.
pub fn start_connection(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address)?;
    set_stream_options(&socket2::SockRef::from(&stream))?;
    Ok(stream)
}

pub fn set_stream_options(socket: &Socket) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES)
}

impl Listener {
    pub fn new(socket: std::net::TcpListener, registry: &Registry, token: Token) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let mut socket = TcpListener::from_std(socket);
        registry.register(&mut socket, token, Interest::READABLE)?;
        Ok(Self { socket, accept_time: None, has_logged_failure: false })
    }

    /// Moves its registration from `previous` to `registry`.
    pub fn move_registration(&mut self, previous: &Registry, registry: &Registry, token: Token) -> io::Result<()> {
        previous.deregister(&mut self.socket)?;
        registry.register(&mut self.socket, token, Interest::READABLE)
    }

    /// Records that the backlog has a connection.
    pub fn record_event(&mut self, now: Instant) {
        self.accept_time.get_or_insert(now);
    }

    /// When [`Self::accept`] may next return a socket, without a further event.
    pub fn deadline(&self) -> Option<Instant> {
        self.accept_time
    }

    /// Returns the next connection and its remote address. If `has_capacity` is false, leaves the backlog alone for a short time.
    pub fn accept(&mut self, has_capacity: bool, now: Instant) -> Option<(TcpStream, SocketAddr)> {
        self.accept_time.filter(|&accept_time| accept_time <= now)?;
        match has_capacity.then(|| self.socket.accept()) {
            Some(Ok(accepted)) => return Some(accepted),
            Some(Err(error)) if error.kind() == io::ErrorKind::WouldBlock => {
                (self.accept_time, self.has_logged_failure) = (None, false)
            }
            Some(Err(error)) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Some(Err(error)) => {
                if !std::mem::replace(&mut self.has_logged_failure, true) {
                    tracing::warn!(%error, "cannot accept a connection");
                }
                self.accept_time = Some(now + ACCEPT_RETRY_DELAY);
            }
            None => self.accept_time = Some(now + ACCEPT_RETRY_DELAY),
        }
        None
    }
}
