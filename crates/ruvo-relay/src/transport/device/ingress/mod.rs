//! Device sockets that arrive through a load balancer.
//!
//! A thread reads each socket's PROXY header and TLS server name. If the name is that of another node, it copies the
//! encrypted bytes to and from that node's device listener. Otherwise it returns the socket to this node.

mod preamble;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use ruvo_controller::ClusterMap;
use ruvo_protocol::{NodeId, parse_node_name};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::preamble::{Preamble, PreambleError, encode_relay_header, read_preamble};
use super::AcceptedSocket;
use crate::LoadBalancerOptions;
use crate::threads::spawn_async_thread;
use crate::transport::counters::SharedCounters;
use crate::transport::listener::set_stream_options;
use crate::transport::poller::{Poller, WakingSender};

/// The buffers of a proxied connection, which with its task stay within 8 KiB. Devices receive more than they send.
const UPLOAD_BUFFER_BYTES: usize = 2 << 10;
const DOWNLOAD_BUFFER_BYTES: usize = 4 << 10;
/// How long one direction of a proxied connection may outlast the other.
const HALF_CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// A drain takes this long per proxied connection, up to its maximum duration.
const DRAIN_TIME_PER_CONNECTION: Duration = Duration::from_millis(1);

/// What an [`Ingress`] is created with.
pub struct IngressSettings {
    pub options: LoadBalancerOptions,
    pub node_id: NodeId,
    pub server_name: String,
    pub handshake_timeout: Duration,
    pub counters: SharedCounters,
}

/// The node thread's handle to the ingress thread.
pub struct Ingress {
    runtime: tokio::runtime::Handle,
    router: Arc<Router>,
    local_receiver: mpsc::Receiver<AcceptedSocket>,
}

struct Router {
    settings: IngressSettings,
    /// The `host:port` of every node's device listener.
    device_addresses: Mutex<BTreeMap<NodeId, String>>,
    local_sender: WakingSender<AcceptedSocket>,
    /// Once the node shuts down, the time within which proxied connections close. Each holds one receiver.
    drain_duration: watch::Sender<Option<Duration>>,
}

/// Why a socket was closed before it reached a node.
#[derive(Debug, thiserror::Error)]
enum RouteError {
    #[error(transparent)]
    Preamble(#[from] PreambleError),
    #[error("the PROXY header and the ClientHello exceeded handshake_timeout")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("node {0} is not in the cluster map")]
    UnknownNode(NodeId),
    #[error("another node proxied a connection for node {0} to this one; check that node's device_address")]
    Loop(NodeId),
    #[error("this node is shutting down")]
    ShuttingDown,
    #[error("cannot proxy the connection: {0}")]
    Socket(#[from] io::Error),
}

impl Ingress {
    pub fn spawn(settings: IngressSettings, poller: &Poller) -> io::Result<Self> {
        let (local_sender, local_receiver) = poller.create_channel();
        let router = Arc::new(Router {
            settings,
            device_addresses: Mutex::default(),
            local_sender,
            drain_duration: watch::Sender::new(None),
        });
        Ok(Self { runtime: spawn_async_thread("ingress")?, router, local_receiver })
    }

    /// Proxies `accepted`, or returns it from a later [`Self::poll_local_socket`].
    pub fn route_socket(&self, accepted: AcceptedSocket) {
        let (router, peer_address) = (self.router.clone(), accepted.client_address);
        self.runtime.spawn(async move {
            match router.route_socket(accepted).await {
                // A load balancer's health check closes the socket without a handshake.
                Ok(()) | Err(RouteError::Preamble(PreambleError::Closed)) => {}
                Err(error) => {
                    tracing::debug!(%peer_address, reason = %error, "rejected a device connection");
                    router.settings.counters.device_rejection_count.add(1);
                }
            }
        });
    }

    pub fn poll_local_socket(&self) -> Option<AcceptedSocket> {
        self.local_receiver.try_recv().ok()
    }

    pub fn proxied_connection_count(&self) -> usize {
        self.router.drain_duration.receiver_count()
    }

    /// Sets the nodes to which connections are proxied.
    pub fn update_addresses(&self, cluster_map: &ClusterMap) {
        let addresses = cluster_map.list_members().map(|node| (node.node_id, node.device_address.clone())).collect();
        *self.router.device_addresses.lock() = addresses;
    }

    /// Refuses to proxy further connections, and closes each existing one at a random time within `max_duration`.
    pub fn begin_drain(&self, max_duration: Duration) {
        let duration = DRAIN_TIME_PER_CONNECTION * self.proxied_connection_count() as u32;
        self.router.drain_duration.send_replace(Some(duration.min(max_duration)));
    }
}

impl Router {
    async fn route_socket(&self, accepted: AcceptedSocket) -> Result<(), RouteError> {
        let IngressSettings { options, node_id, server_name, handshake_timeout, .. } = &self.settings;
        let mut socket = TcpStream::from_std(accepted.socket.into())?;
        // Boxed, so that a proxied connection's task does not keep the parser's memory.
        let preamble = Box::pin(timeout(*handshake_timeout, read_preamble(&mut socket, options))).await??;
        let client_address = preamble.client_address.unwrap_or(accepted.client_address);
        // A browser names a node as a subdomain of the load balancer.
        let public_name = options.address.as_deref().and_then(|address| Some(address.rsplit_once(':')?.0));
        let find_node =
            |name| [Some(&server_name[..]), public_name].into_iter().find_map(|it| parse_node_name(name, it?));
        let target_id = preamble.server_name.as_deref().and_then(find_node);
        let Some(target_id) = target_id.filter(|target_id| target_id != node_id) else {
            let socket = mio::net::TcpStream::from_std(socket.into_std()?);
            self.local_sender.send(AcceptedSocket { socket, client_address, input: preamble.tls_input, ..accepted });
            return Ok(());
        };

        let mut drain_receiver = self.drain_duration.subscribe();
        if drain_receiver.borrow().is_some() {
            return Err(RouteError::ShuttingDown);
        }
        let _upstream_permit = accepted.permit.clone();
        let header = encode_relay_header(client_address);
        let proxy = async {
            let connect = self.connect_node(target_id, header, preamble);
            let upstream = Box::pin(timeout(*handshake_timeout, connect)).await;
            copy_both_directions(socket, upstream.unwrap_or(Err(io::Error::from(io::ErrorKind::TimedOut).into()))?)
                .await;
            Ok(())
        };
        let drain = async {
            let duration = drain_receiver.wait_for(Option::is_some).await.ok().and_then(|duration| *duration);
            sleep(duration.unwrap_or_default().mul_f64(rand::random())).await;
        };
        tokio::select! {
            result = proxy => result,
            () = drain => Ok(()),
        }
    }

    async fn connect_node(
        &self,
        node_id: NodeId,
        header: Vec<u8>,
        preamble: Preamble,
    ) -> Result<TcpStream, RouteError> {
        if preamble.is_from_node {
            return Err(RouteError::Loop(node_id));
        }
        let address = self.device_addresses.lock().get(&node_id).cloned();
        let mut upstream = TcpStream::connect(address.ok_or(RouteError::UnknownNode(node_id))?).await?;
        let options = socket2::SockRef::from(&upstream);
        set_stream_options(&options)?;
        // If both the device and the other node vanish, nothing else would end the connection.
        options.set_keepalive(true)?;
        upstream.write_all(&[header, preamble.tls_input].concat()).await?;
        Ok(upstream)
    }
}

async fn copy_both_directions(mut device: TcpStream, mut upstream: TcpStream) {
    let ((device_reader, device_writer), (upstream_reader, upstream_writer)) = (device.split(), upstream.split());
    let mut upload = std::pin::pin!(copy_direction(device_reader, upstream_writer, UPLOAD_BUFFER_BYTES));
    let mut download = std::pin::pin!(copy_direction(upstream_reader, device_writer, DOWNLOAD_BUFFER_BYTES));
    tokio::select! {
        () = &mut upload => drop(timeout(HALF_CLOSE_TIMEOUT, download).await),
        () = &mut download => drop(timeout(HALF_CLOSE_TIMEOUT, upload).await),
    }
}

/// An error ends the direction like a close does: the TLS session's two ends detect the truncation.
async fn copy_direction(reader: impl AsyncRead + Unpin, mut writer: impl AsyncWrite + Unpin, buffer_bytes: usize) {
    let _ = tokio::io::copy_buf(&mut BufReader::with_capacity(buffer_bytes, reader), &mut writer).await;
    let _ = writer.shutdown().await;
}
