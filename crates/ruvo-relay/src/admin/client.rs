//! The `admin.toml` file and the blocking client of the admin API.

use std::collections::BTreeSet;
use std::io::{self, BufReader, Read};
use std::net::{SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::ServerName;
use ruvo_controller::{Command, MapDelta, NodeInfo};
use ruvo_node::{AccountStateChange, AccountStatus, BranchPosition, HistoryStatus, ShardStatus};
use ruvo_protocol::{AccountId, NodeId, ShardId};
use ruvo_replication::{RecoveryPlan, RecoveryScope};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use socket2::SockRef;

use super::{AdminRequest, CertificateStatus, NodeUsage, RelayStatus, read_line, write_line};
use crate::certificates::build_node_name;
use crate::config::{read_toml_file, resolve_path};
use crate::tls_config::{TlsIdentity, parse_name};
use crate::{ConfigError, TlsConfigError, TlsFiles};

const MAX_RESPONSE_BYTES: u64 = 64 << 20;

type AdminStream = BufReader<rustls::StreamOwned<rustls::ClientConnection, TcpStream>>;

/// What an operator needs to administer a cluster. In the file, a relative path is relative to the file's directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdminConfig {
    /// The `server_name` of the nodes.
    pub server_name: String,
    /// The TOML file with a cluster map, however old. Its nodes are asked for the current one.
    pub cluster_map: PathBuf,
    /// The private key of `tls.ca_certificate`, for issuing certificates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_private_key: Option<PathBuf>,
    /// The private key that signs sign-up tokens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_private_key: Option<PathBuf>,
    /// The admin certificate.
    pub tls: TlsFiles,
}

/// The admin listener of one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AdminNode {
    /// The node whose certificate the client expects.
    pub node_id: NodeId,
    /// Its `host:port`.
    pub address: String,
}

impl From<&NodeInfo> for AdminNode {
    fn from(node: &NodeInfo) -> Self {
        Self { node_id: node.node_id, address: node.admin_address.clone() }
    }
}

impl AdminConfig {
    /// Reads the file at `path` and resolves its relative paths.
    pub fn read(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml_file(path)?;
        let named_paths = [&mut config.ca_private_key, &mut config.token_private_key];
        for named_path in named_paths.into_iter().flatten().chain([&mut config.cluster_map]) {
            resolve_path(named_path, path);
        }
        config.tls.resolve_paths(path);
        Ok(config)
    }
}

/// Sends requests to nodes, each on a new connection.
#[derive(Clone)]
pub struct AdminClient {
    tls_config: Arc<rustls::ClientConfig>,
    server_name: String,
    timeout: Duration,
}

/// Why an admin request failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum AdminError {
    #[error(transparent)]
    Tls(#[from] TlsConfigError),
    #[error("the request to node {node_id} at {address} failed")]
    Connection { node_id: NodeId, address: String, source: io::Error },
    #[error("node {node_id} answers neither this command nor its peers")]
    Silent { node_id: NodeId },
    #[error("node {node_id} refused the request: {message}")]
    Refused { node_id: NodeId, message: String },
    #[error("node {node_id} runs release 0.1.0, but this command needs 0.2.0 or later; upgrade node {node_id}")]
    UnsupportedRelease { node_id: NodeId },
}

impl AdminClient {
    /// Reads the certificates. `timeout` applies to connecting, and to each read and write.
    pub fn new(config: &AdminConfig, timeout: Duration) -> Result<Self, AdminError> {
        let tls_config = TlsIdentity::read(&config.tls)?.build_client_config()?;
        Ok(Self { tls_config, server_name: config.server_name.clone(), timeout })
    }

    /// Returns the status of `node`.
    pub fn get_status(&self, node: &AdminNode) -> Result<RelayStatus, AdminError> {
        let status: RelayStatus = self.send_request(node, &AdminRequest::GetStatus)?;
        (status.version != "0.1.0").then_some(status).ok_or(AdminError::UnsupportedRelease { node_id: node.node_id })
    }

    /// Returns where the time of `node` has gone since its start.
    pub fn get_usage(&self, node: &AdminNode) -> Result<NodeUsage, AdminError> {
        self.send_request(node, &AdminRequest::GetUsage)
    }

    /// Returns the changes after `base_version` that the map of `node` has.
    pub fn get_map_delta(&self, node: &AdminNode, base_version: u64) -> Result<MapDelta, AdminError> {
        let delta: MapDelta = self.send_request(node, &AdminRequest::GetMapDelta { base_version })?;
        let is_complete = base_version > 0 || delta.has_initial_rows;
        is_complete.then_some(delta).ok_or(AdminError::UnsupportedRelease { node_id: node.node_id })
    }

    /// Asks `node` to propose `command`, and returns false if it does not lead the controller.
    pub fn change_cluster(&self, node: &AdminNode, command: &Command) -> Result<bool, AdminError> {
        self.send_request(node, &AdminRequest::ChangeCluster { command: command.clone() })
    }

    /// Whether `node` is on this machine, and no process has its admin port. Nothing that arrives over a network proves
    /// that a node is stopped: a firewall can refuse connections to a running one.
    pub fn is_node_stopped(&self, node: &AdminNode) -> bool {
        node.address
            .to_socket_addrs()
            .is_ok_and(|mut addresses| addresses.all(|it| is_address_vacant(it, self.timeout)))
    }

    /// Makes `node` use its current certificate files for new connections.
    pub fn reload_certificates(&self, node: &AdminNode) -> Result<CertificateStatus, AdminError> {
        self.send_request(node, &AdminRequest::ReloadCertificates)
    }

    /// Makes `node` report for `duration` that it is about to restart. A zero `duration` ends the reservation.
    pub fn reserve_restart(&self, node: &AdminNode, reservation_id: u64, duration: Duration) -> Result<(), AdminError> {
        self.send_request(node, &AdminRequest::ReserveRestart { reservation_id, duration })
    }

    /// Returns those of `node_ids` whose peer port `node` cannot reach.
    pub fn probe_peers(&self, node: &AdminNode, node_ids: Vec<NodeId>) -> Result<Vec<NodeId>, AdminError> {
        self.send_request(node, &AdminRequest::ProbePeers { node_ids })
    }

    /// Returns the status of the replica of `shard_id` on `node`.
    pub fn inspect_shard(&self, node: &AdminNode, shard_id: ShardId) -> Result<ShardStatus, AdminError> {
        self.send_request(node, &AdminRequest::InspectShard { shard_id })
    }

    /// Returns the history of the replica of `shard_id` on `node`, and looks up `position` in it.
    pub fn inspect_history(
        &self,
        node: &AdminNode,
        shard_id: ShardId,
        position: Option<BranchPosition>,
    ) -> Result<HistoryStatus, AdminError> {
        self.send_request(node, &AdminRequest::InspectHistory { shard_id, position })
    }

    /// Returns what `node` remembers of the sends with `trace_id`.
    pub fn trace_sends(&self, node: &AdminNode, trace_id: u64) -> Result<Vec<ruvo_node::TraceEntry>, AdminError> {
        self.send_request(node, &AdminRequest::TraceSends { trace_id })
    }

    /// Returns the account, unless it does not exist or its home shard has no replica on `node`.
    pub fn inspect_account(
        &self,
        node: &AdminNode,
        account_id: AccountId,
    ) -> Result<Option<AccountStatus>, AdminError> {
        self.send_request(node, &AdminRequest::InspectAccount { account_id })
    }

    /// Asks `node` to submit `change`, and returns false if it runs release 0.2.0, and its map does not permit that yet.
    pub fn submit_account_state(&self, node: &AdminNode, change: AccountStateChange) -> Result<bool, AdminError> {
        self.send_request(node, &AdminRequest::SetAccountState { change })
    }

    /// Ends the wait of the recovering replica of `shard_id` on `node`, or with `dry_run` only returns the plan.
    pub fn recover_shard(
        &self,
        node: &AdminNode,
        shard_id: ShardId,
        scope: Option<RecoveryScope>,
        dry_run: bool,
    ) -> Result<RecoveryPlan, AdminError> {
        self.send_request(node, &AdminRequest::RecoverShard { shard_id, scope, dry_run })
    }

    /// Makes `node` give up its conflicting replicas of `shard_ids`, or without any its conflicting disk, except
    /// for the replicas of `kept_ids`.
    pub fn discard_history(
        &self,
        node: &AdminNode,
        shard_ids: &[ShardId],
        kept_ids: BTreeSet<ShardId>,
    ) -> Result<super::DiscardedHistory, AdminError> {
        self.send_request(node, &AdminRequest::DiscardHistory { shard_ids: shard_ids.to_vec(), kept_ids })
    }

    /// Makes `node` delete its damaged replica of `shard_id`, and copy it from the others.
    pub fn rebuild_replica(&self, node: &AdminNode, shard_id: ShardId) -> Result<(), AdminError> {
        self.send_request(node, &AdminRequest::RebuildReplica { shard_id })
    }

    /// Asks `node` to write a checkpoint of `shard_id` soon.
    pub fn request_checkpoint(&self, node: &AdminNode, shard_id: ShardId) -> Result<(), AdminError> {
        self.send_request(node, &AdminRequest::RequestCheckpoint { shard_id })
    }

    /// Returns the last checkpoint of `shard_id` on `node` as a backup stream, with the later entries if `includes_log`.
    pub fn open_backup(
        &self,
        node: &AdminNode,
        shard_id: ShardId,
        includes_log: bool,
    ) -> Result<impl Read + use<>, AdminError> {
        self.open_request(node, &AdminRequest::Backup { shard_id, includes_log }).map(|((), stream)| stream)
    }

    fn send_request<T: DeserializeOwned>(&self, node: &AdminNode, request: &AdminRequest) -> Result<T, AdminError> {
        self.open_request(node, request).map(|(answer, _)| answer)
    }

    /// Returns the answer, and the connection for whatever follows it.
    fn open_request<T: DeserializeOwned>(
        &self,
        node: &AdminNode,
        request: &AdminRequest,
    ) -> Result<(T, AdminStream), AdminError> {
        let &AdminNode { node_id, ref address } = node;
        let name = parse_name(&build_node_name(node_id, &self.server_name))?;
        let (answer, stream) = self
            .exchange_lines::<Result<T, String>>(address, name, request)
            .map_err(|source| AdminError::Connection { node_id, address: address.clone(), source })?;
        Ok((answer.map_err(|message| AdminError::Refused { node_id, message })?, stream))
    }

    fn exchange_lines<T: DeserializeOwned>(
        &self,
        address: &str,
        name: ServerName<'static>,
        request: &AdminRequest,
    ) -> io::Result<(T, AdminStream)> {
        let socket = connect_socket(address, self.timeout)?;
        let connection = rustls::ClientConnection::new(self.tls_config.clone(), name).map_err(io::Error::other)?;
        let mut stream = BufReader::new(rustls::StreamOwned::new(connection, socket));
        let answer = write_line(stream.get_mut(), request).and_then(|()| read_line(&mut stream, MAX_RESPONSE_BYTES));
        answer.map(|answer| (answer, stream)).map_err(|error| {
            // Linux reports an expired socket timeout as EAGAIN.
            if error.kind() == io::ErrorKind::WouldBlock { io::ErrorKind::TimedOut.into() } else { error }
        })
    }
}

/// Whether this process can listen at `address`, and then gets a connection to it. A successful `bind` alone may be of a
/// nonlocal or a forwarded address.
fn is_address_vacant(address: SocketAddr, timeout: Duration) -> bool {
    let connect_to_self = || -> io::Result<bool> {
        let listener = TcpListener::bind(address)?;
        SockRef::from(&listener).set_read_timeout(Some(timeout))?;
        let socket = TcpStream::connect_timeout(&address, timeout)?;
        Ok(listener.accept()?.1 == socket.local_addr()?)
    };
    connect_to_self().unwrap_or(false)
}

/// Connects to `address`. `timeout` applies to that, and to each read and write.
pub(super) fn connect_socket(address: &str, timeout: Duration) -> io::Result<TcpStream> {
    let mut socket = Err(io::Error::other("the host has no address"));
    for socket_address in address.to_socket_addrs()? {
        socket = socket.or_else(|_| TcpStream::connect_timeout(&socket_address, timeout));
    }
    let socket = socket?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_write_timeout(Some(timeout))?;
    Ok(socket)
}
