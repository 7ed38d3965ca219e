//! Opens connections to relay nodes.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use ruvo_protocol::limits::MAX_FRAME_BYTES;
use ruvo_protocol::{ClientConfig, WEBSOCKET_PATH, build_node_name, parse_device_address};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{WebSocketStream, tungstenite};

use super::{QueueNotice, Socket};

/// tungstenite zeroes its whole read buffer before each read, and its default of 128 KiB would dominate the memory of a
/// load generator.
const READ_BUFFER_BYTES: usize = 2 << 10;

/// A connection after the WebSocket upgrade.
pub type Connection = WebSocketStream<TlsStream<Socket>>;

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

/// Opens connections to the nodes of one cluster. Clones share their TLS configuration.
#[derive(Clone)]
pub struct Connector {
    tls: TlsConnector,
    server_name: Arc<ServerName<'static>>,
    local_address: Option<IpAddr>,
}

impl Connector {
    /// Creates a connector that trusts only the certificate authority in `config`.
    pub fn new(config: &ClientConfig) -> Result<Self, TransportError> {
        let server_name = ServerName::try_from(config.server_name.clone())
            .map_err(|_| TransportError::InvalidServerName { server_name: config.server_name.clone() })?;
        let roots = parse_roots(&config.ca_certificate)
            .map_err(|cause| TransportError::InvalidCertificate { cause: cause.to_string() })?;
        let tls = rustls::ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("aws-lc-rs supports TLS 1.3")
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self { tls: Arc::new(tls).into(), server_name: Arc::new(server_name), local_address: None })
    }

    /// The TLS configuration, for a caller with its own event loop.
    pub fn tls_config(&self) -> &Arc<rustls::ClientConfig> {
        self.tls.config()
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

    /// Connects to the node at `address`, which is `host:port` or `node-<node_id>@host:port`. It has no timeout of its
    /// own.
    pub async fn connect(&self, address: &str) -> Result<Connection, TransportError> {
        self.connect_with_notice(address, QueueNotice::default()).await
    }

    /// Like [`Self::connect`], and sets `notice` if the node queues the handshake.
    pub async fn connect_with_notice(&self, address: &str, notice: QueueNotice) -> Result<Connection, TransportError> {
        let (node_id, endpoint) = parse_device_address(address);
        let name = match node_id.map(|node_id| build_node_name(node_id, &self.server_name.to_str())) {
            Some(name) => ServerName::try_from(name.clone())
                .map_err(|_| TransportError::InvalidServerName { server_name: name })?,
            None => ServerName::clone(&self.server_name),
        };
        let stream = self
            .connect_tls(endpoint, name, notice)
            .await
            .map_err(|cause| TransportError::Connect { address: address.to_owned(), cause })?;
        let config = build_websocket_config();
        tokio_tungstenite::client_async_with_config(format!("wss://{endpoint}{WEBSOCKET_PATH}"), stream, Some(config))
            .await
            .map(|(connection, _)| connection)
            .map_err(|cause| TransportError::Upgrade { address: address.to_owned(), cause: Box::new(cause) })
    }

    async fn connect_tls(
        &self,
        address: &str,
        name: ServerName<'static>,
        notice: QueueNotice,
    ) -> io::Result<TlsStream<Socket>> {
        let socket = Socket::connect(tokio::net::lookup_host(address).await?, self.local_address, notice).await?;
        self.tls.connect(name, socket).await
    }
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

fn parse_roots(pem: &str) -> Result<rustls::RootCertStore, Box<dyn std::error::Error>> {
    let mut roots = rustls::RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() { Err("it has no CERTIFICATE section".into()) } else { Ok(roots) }
}
