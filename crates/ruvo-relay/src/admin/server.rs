//! The admin listener: blocking sockets on threads of their own, so that they never delay the event loop.

use std::collections::VecDeque;
use std::io::{self, BufReader, BufWriter, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rustls::{ServerConfig, ServerConnection, StreamOwned};
use ruvo_protocol::ShardId;
use ruvo_replication::{BackupError, LogSuffix, write_backup_with_log};
use ruvo_storage::Store;

use super::{AdminRequest, read_line, write_line};
use crate::certificates::build_admin_name;
use crate::reloadable::Reloadable;
use crate::tls_config::verify_peer_name;

/// The requests that are served at a time. Further connections are closed.
const MAX_ADMIN_CONNECTION_COUNT: usize = 32;
/// The connections that have not sent a request with the operator's certificate yet. A further one closes the oldest.
const MAX_UNAUTHENTICATED_CONNECTION_COUNT: usize = 64;
const MAX_REQUEST_BYTES: u64 = 64 << 10;
/// The time that a client has for its handshake and its request together, and for each write of the answer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause after a failed `accept`, which would otherwise repeat at once while no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The answer to an [`AdminRequest`], or the reason for its failure.
pub(crate) type AdminResponse = Result<serde_json::Value, String>;

/// Returns a shard's entries after its checkpoint, if the node has them in memory.
pub(crate) type LogSuffixSource = Box<dyn Fn(ShardId) -> Option<LogSuffix> + Send + Sync>;

/// Receives whether the backup of a shard has found corruption.
pub(crate) type DamageReporter = Box<dyn Fn(ShardId, bool) + Send + Sync>;

/// Authenticates admin connections and passes their requests to `handle_request`.
pub(crate) struct AdminServer<F> {
    tls_config: Reloadable<ServerConfig>,
    admin_name: String,
    /// The name in every node's certificate.
    server_name: String,
    /// The source of backups.
    store: Arc<dyn Store>,
    copy_log_suffix: LogSuffixSource,
    report_damage: DamageReporter,
    handle_request: F,
    /// Oldest first, each with its thread.
    unauthenticated_connections: Mutex<VecDeque<(Arc<TcpStream>, JoinHandle<()>)>>,
    /// Each request that is being served holds a reference.
    request_permit: Arc<()>,
}

impl<F: Fn(AdminRequest) -> AdminResponse + Send + Sync + 'static> AdminServer<F> {
    pub fn new(
        tls_config: Reloadable<ServerConfig>,
        server_name: &str,
        store: Arc<dyn Store>,
        copy_log_suffix: LogSuffixSource,
        report_damage: DamageReporter,
        handle_request: F,
    ) -> Self {
        Self {
            tls_config,
            admin_name: build_admin_name(server_name),
            server_name: server_name.to_owned(),
            store,
            copy_log_suffix,
            report_damage,
            handle_request,
            unauthenticated_connections: Mutex::default(),
            request_permit: Arc::default(),
        }
    }

    /// Serves `listener` until the process ends.
    pub fn serve(self, listener: &TcpListener) -> ! {
        let server = Arc::new(self);
        loop {
            if let Err(error) = listener.accept().and_then(|(socket, _)| server.spawn_connection_thread(socket)) {
                tracing::warn!(%error, "cannot accept an admin connection");
                std::thread::sleep(ACCEPT_RETRY_DELAY);
            }
        }
    }

    fn spawn_connection_thread(self: &Arc<Self>, socket: TcpStream) -> io::Result<()> {
        let (server, socket) = (self.clone(), Arc::new(socket));
        let thread_socket = socket.clone();
        let mut connections = self.unauthenticated_connections.lock().expect("no holder of the lock panics");
        let thread = std::thread::Builder::new().name("admin".to_owned()).spawn(move || {
            if let Err(error) = server.serve_connection(&thread_socket) {
                tracing::info!(%error, "admin connection failed");
            }
            server.remove_unauthenticated_connection(&thread_socket);
        })?;
        connections.push_back((socket, thread));
        let is_full = connections.len() > MAX_UNAUTHENTICATED_CONNECTION_COUNT;
        if let Some((oldest_socket, oldest_thread)) = connections.pop_front_if(|_| is_full) {
            drop(connections);
            // It fails only for a socket that has already ended. Joining bounds the number of threads.
            let _ = oldest_socket.shutdown(Shutdown::Both);
            let _ = oldest_thread.join();
        }
        Ok(())
    }

    /// Returns false if the connection of `socket` was already removed.
    fn remove_unauthenticated_connection(&self, socket: &Arc<TcpStream>) -> bool {
        let mut connections = self.unauthenticated_connections.lock().expect("no holder of the lock panics");
        let index = connections.iter().position(|(other_socket, _)| Arc::ptr_eq(socket, other_socket));
        index.and_then(|index| connections.remove(index)).is_some()
    }

    fn serve_connection(&self, socket: &Arc<TcpStream>) -> io::Result<()> {
        socket.set_nodelay(true)?;
        socket.set_write_timeout(Some(REQUEST_TIMEOUT))?;
        let connection = ServerConnection::new(self.tls_config.load()).map_err(io::Error::other)?;
        let read_deadline = Instant::now() + REQUEST_TIMEOUT;
        let mut stream = StreamOwned::new(connection, DeadlineSocket { socket, read_deadline });
        stream.conn.complete_io(&mut stream.sock)?;
        let request = read_line::<AdminRequest>(&mut BufReader::new(&mut stream), MAX_REQUEST_BYTES);
        let verify_name = |name| verify_peer_name(Some(&stream.conn), name);
        let permission = verify_name(&self.admin_name).or_else(|error| match request {
            // `restore` has only its node's certificate, which also gets the map from the peer port.
            Ok(AdminRequest::GetMapDelta { .. }) => verify_name(&self.server_name),
            _ => Err(error),
        });
        if let Err(error) = permission {
            return write_line(&mut stream, &AdminResponse::Err(format!("permission denied: {error}")));
        }
        if !self.remove_unauthenticated_connection(socket) {
            return Err(io::Error::other("a newer connection has closed this one"));
        }
        let permit = self.request_permit.clone();
        let response = match &request {
            _ if Arc::strong_count(&permit) > MAX_ADMIN_CONNECTION_COUNT + 1 => {
                return Err(io::Error::other(format!(
                    "{MAX_ADMIN_CONNECTION_COUNT} requests are already being served"
                )));
            }
            Err(error) => Err(format!("invalid request: {error}")),
            Ok(request) => (self.handle_request)(request.clone()),
        };
        write_line(&mut stream, &response)?;
        if let (Ok(AdminRequest::Backup { shard_id, includes_log }), Ok(_)) = (request, response) {
            let suffix = includes_log.then(|| (self.copy_log_suffix)(shard_id)).flatten().unwrap_or_default();
            self.stream_backup(shard_id, suffix, &mut BufWriter::new(&mut stream)).map_err(io::Error::other)?;
            stream.conn.send_close_notify();
            stream.flush()?;
        }
        Ok(())
    }

    /// A backup reads all data of the cluster. If its findings discarded disks, it could discard every one at once.
    fn stream_backup(&self, shard_id: ShardId, suffix: LogSuffix, output: &mut dyn Write) -> Result<(), BackupError> {
        let result = write_backup_with_log(&*self.store.create_unrecorded_snapshot(), [(shard_id, suffix)], output);
        if let Err(BackupError::Storage(error)) = &result
            && error.is_damage()
        {
            tracing::error!(%shard_id, %error, "a backup found a damaged replica");
            (self.report_damage)(shard_id, true);
        } else if result.is_ok() {
            (self.report_damage)(shard_id, false);
        }
        result.map(drop)
    }
}

/// A socket whose reads share one deadline, so that a client cannot hold a thread by sending a byte at a time.
struct DeadlineSocket<'a> {
    socket: &'a TcpStream,
    read_deadline: Instant,
}

impl io::Read for DeadlineSocket<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let timeout = self.read_deadline.saturating_duration_since(Instant::now());
        if timeout.is_zero() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        self.socket.set_read_timeout(Some(timeout))?;
        self.socket.read(buffer)
    }
}

impl io::Write for DeadlineSocket<'_> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.socket.write(buffer)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
