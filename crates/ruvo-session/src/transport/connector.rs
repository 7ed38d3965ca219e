//! Opens connections to relay nodes.

use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::SystemTime;

use rustls::HandshakeKind;
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{default_provider, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use ruvo_protocol::limits::MAX_FRAME_BYTES;
use ruvo_protocol::{ClientConfig, build_node_name, parse_device_address};
use tokio::io::AsyncWriteExt;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};
use tokio_tungstenite::{WebSocketStream, tungstenite};

use super::tickets::TicketSlot;
use super::{QueueNotice, Socket, TicketCache, UpgradeStream};

/// tungstenite zeroes its whole read buffer before each read, and its default of 128 KiB would dominate the memory of a
/// load generator.
const READ_BUFFER_BYTES: usize = 2 << 10;

/// A connection after the TLS handshake.
pub type Connection = WebSocketStream<UpgradeStream>;

/// Why a connector or a connection cannot be created.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum TransportError {
    #[error("ca_certificate is not a valid PEM certificate: {cause}")]
    InvalidCertificate { cause: String },
    #[error("server_name {server_name:?} is not a DNS name or an IP address")]
    InvalidServerName { server_name: String },
    #[error("cannot connect to {address:?}: {cause}")]
    Connect { address: String, cause: io::Error },
    #[error("the WebSocket upgrade at {address:?} failed: {}", describe_websocket_error(cause))]
    Upgrade { address: String, cause: Box<tungstenite::Error> },
}

/// Opens connections to the nodes of one cluster. Clones share their TLS configuration and tickets.
#[derive(Clone)]
pub struct Connector {
    full_config: Arc<rustls::ClientConfig>,
    /// It has only X25519, since a ticket's secret derives from the ML-KEM exchange of a full handshake.
    resumption_config: Arc<rustls::ClientConfig>,
    tickets: TicketCache,
    server_name: Arc<ServerName<'static>>,
    local_address: Option<IpAddr>,
}

impl Connector {
    /// Creates a connector that trusts only the certificate authority in `config`.
    pub fn new(config: &ClientConfig) -> Result<Self, TransportError> {
        let server_name = ServerName::try_from(config.server_name.clone())
            .map_err(|_| TransportError::InvalidServerName { server_name: config.server_name.clone() })?;
        let verifier = build_verifier(&config.ca_certificate)
            .map_err(|cause| TransportError::InvalidCertificate { cause: cause.to_string() })?;
        let build_config = |provider| {
            let builder = rustls::ClientConfig::builder_with_provider(Arc::new(provider))
                .with_protocol_versions(&[&rustls::version::TLS13])
                .expect("aws-lc-rs supports TLS 1.3");
            builder.with_webpki_verifier(Arc::clone(&verifier)).with_no_client_auth()
        };
        let full_config = build_config(default_provider());
        let mut resumption_config =
            build_config(CryptoProvider { kx_groups: vec![kx_group::X25519], ..default_provider() });
        // rustls offers a ticket only with the verifier and the resolver under which it was received.
        resumption_config.client_auth_cert_resolver = Arc::clone(&full_config.client_auth_cert_resolver);
        Ok(Self {
            full_config: Arc::new(full_config),
            resumption_config: Arc::new(resumption_config),
            tickets: TicketCache::default(),
            server_name: Arc::new(server_name),
            local_address: None,
        })
    }

    /// The TLS configuration of a full handshake, for a caller with its own event loop.
    pub fn tls_config(&self) -> &Arc<rustls::ClientConfig> {
        &self.full_config
    }

    /// The name that every node's certificate must have.
    pub fn server_name(&self) -> &ServerName<'static> {
        &self.server_name
    }

    /// Binds connections to `local_address`. Each local address has its own ephemeral ports.
    #[must_use]
    pub fn with_local_address(self, local_address: IpAddr) -> Self {
        Self { local_address: Some(local_address), ..self }
    }

    /// Uses the tickets of another device, in a process that has several.
    #[must_use]
    pub fn with_tickets(self, tickets: TicketCache) -> Self {
        Self { tickets, ..self }
    }

    /// Connects to the node at `address`, which is `host:port` or `node-<node_id>@host:port`, and waits until that has
    /// accepted the upgrade. It has no timeout of its own.
    pub async fn connect(&self, address: &str) -> Result<Connection, TransportError> {
        let mut connection = self.connect_with_notice(address, QueueNotice::default()).await?;
        let result = poll_fn(|context| connection.get_mut().poll_response(context)).await;
        result.map(|()| connection).map_err(|cause| build_upgrade_error(address, cause))
    }

    /// Like [`Self::connect`], but returns once the node has authenticated itself, so that a first frame can share a
    /// packet with the upgrade request. Sets `notice` if the node queues the handshake.
    pub async fn connect_with_notice(&self, address: &str, notice: QueueNotice) -> Result<Connection, TransportError> {
        let (node_id, endpoint) = parse_device_address(address);
        let name = match node_id.map(|node_id| build_node_name(node_id, &self.server_name.to_str())) {
            Some(name) => ServerName::try_from(name.clone())
                .map_err(|_| TransportError::InvalidServerName { server_name: name })?,
            None => ServerName::clone(&self.server_name),
        };
        let stream = self
            .connect_tls(address, name, notice)
            .await
            .map_err(|cause| TransportError::Connect { address: address.to_owned(), cause })?;
        let stream =
            UpgradeStream::start(stream, endpoint).await.map_err(|cause| build_upgrade_error(address, cause))?;
        Ok(WebSocketStream::from_raw_socket(stream, Role::Client, Some(build_websocket_config())).await)
    }

    async fn connect_tls(
        &self,
        address: &str,
        name: ServerName<'static>,
        notice: QueueNotice,
    ) -> io::Result<TlsStream<Socket>> {
        let mut socket = self.connect_socket(address, &notice).await?;
        if let Some(slot) = self.tickets.find_resumable_slot(address, SystemTime::now()) {
            let stream = perform_handshake(&self.resumption_config, slot, name.clone(), socket).await?;
            if stream.get_ref().1.handshake_kind() == Some(HandshakeKind::Resumed) {
                return Ok(stream);
            }
            // The node has refused the ticket, so this connection has no post-quantum secret. It has carried no data.
            drop(stream);
            socket = self.connect_socket(address, &notice).await?;
        }
        perform_handshake(&self.full_config, self.tickets.create_slot(address, SystemTime::now()), name, socket).await
    }

    async fn connect_socket(&self, address: &str, notice: &QueueNotice) -> io::Result<Socket> {
        let remote_addresses = tokio::net::lookup_host(parse_device_address(address).1).await?;
        Socket::connect(remote_addresses, self.local_address, notice.clone()).await.inspect_err(|error| {
            // The node's process has ended, and with it the ticket key.
            if error.kind() == io::ErrorKind::ConnectionRefused {
                self.tickets.remove_slot(address);
            }
        })
    }
}

/// Returns a stream whose last handshake message is not sent yet.
async fn perform_handshake(
    config: &rustls::ClientConfig,
    slot: Arc<TicketSlot>,
    name: ServerName<'static>,
    socket: Socket,
) -> io::Result<TlsStream<Socket>> {
    let mut config = config.clone();
    config.resumption = Resumption::store(slot);
    match TlsConnector::from(Arc::new(config)).connect(name, socket).into_fallible().await {
        Ok(stream) => Ok(stream),
        Err((error, mut socket)) => {
            // The alert only serves the node's log.
            let _ = socket.shutdown().await;
            Err(error)
        }
    }
}

fn build_upgrade_error(address: &str, cause: tungstenite::Error) -> TransportError {
    TransportError::Upgrade { address: address.to_owned(), cause: Box::new(cause) }
}

/// Returns the WebSocket settings of a device.
pub fn build_websocket_config() -> WebSocketConfig {
    WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_frame_size(Some(MAX_FRAME_BYTES))
        .max_message_size(Some(MAX_FRAME_BYTES))
}

pub(super) fn describe_websocket_error(error: &tungstenite::Error) -> String {
    match error {
        // A node that was killed sends no TLS close_notify.
        tungstenite::Error::Io(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
            "the connection to the relay ended unexpectedly".to_owned()
        }
        error => error.to_string(),
    }
}

fn build_verifier(pem: &str) -> Result<Arc<WebPkiServerVerifier>, Box<dyn std::error::Error>> {
    let mut roots = rustls::RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() {
        return Err("it has no CERTIFICATE section".into());
    }
    Ok(WebPkiServerVerifier::builder_with_provider(Arc::new(roots), Arc::new(default_provider())).build()?)
}
