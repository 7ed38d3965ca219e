//! The configuration file of a node.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ruvo_controller::{ClusterMap, ClusterMapError};
use ruvo_node::{NodeOptions, RateLimits};
use ruvo_protocol::{ClusterId, NodeId};
use ruvo_push::PushConfig;
use ruvo_storage::{Storage, StorageError, StorageOptions, is_on_tmpfs};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::ObjectStoreConfig;
use crate::transport::{MAX_SERVER_COUNT, MIN_BUFFERED_BYTES};

/// The settings of one node. In the file, a relative path is relative to the file's directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    /// This node's entry in the cluster map.
    pub node_id: NodeId,
    /// The TOML file with the [`ClusterMap`] that all nodes share.
    pub cluster_map: PathBuf,
    /// The DNS name that every node's certificate carries and that devices verify.
    pub server_name: String,
    /// The directory of all replicated data.
    pub data_directory: PathBuf,
    /// A directory on tmpfs, for the sync counter. It must survive a restart of the process and must not survive a
    /// reboot.
    pub runtime_directory: PathBuf,
    /// The addresses to bind.
    pub listen: ListenAddresses,
    /// This node's certificate.
    pub tls: TlsFiles,
    /// The format and the levels of the log.
    #[serde(default)]
    pub log: LogOptions,
    /// What stands between devices and the nodes.
    #[serde(default)]
    pub load_balancer: LoadBalancerOptions,
    /// How the device listener serves browsers.
    #[serde(default, skip_serializing_if = "BrowserOptions::is_default")]
    pub browsers: BrowserOptions,
    /// The `host:port` at which this node reaches a peer, if that is not the peer's `peer_address` in the cluster map,
    /// as behind a proxy or NAT.
    #[serde(default)]
    pub peer_address_overrides: BTreeMap<NodeId, String>,
    /// The tuning of the sockets and threads.
    #[serde(default)]
    pub transport: TransportOptions,
    /// The tuning of the WAL and the store.
    #[serde(default)]
    pub storage: StorageOptions,
    /// The limits and intervals of the node's state machine.
    #[serde(default)]
    pub node: NodeOptions,
    /// What one account may submit to this node.
    #[serde(default)]
    pub rate_limits: RateLimits,
    /// The gateway that wakes offline devices. Without it, the node wakes none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub push: Option<PushConfig>,
    /// The store of attachments and backups. Without it, the node refuses both.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub object_store: Option<ObjectStoreConfig>,
}

/// The addresses that a node binds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListenAddresses {
    /// For devices.
    pub device: SocketAddr,
    /// For other nodes.
    pub peer: SocketAddr,
    /// For `ruvo admin`.
    pub admin: SocketAddr,
    /// For `/metrics`, `/healthz` and `/readyz`.
    pub monitoring: Option<SocketAddr>,
}

/// The format and the levels of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogOptions {
    /// How each event is written.
    pub format: LogFormat,
    /// Levels by module, in the syntax of `tracing_subscriber::EnvFilter`.
    pub filter: String,
}

/// How a log event is written. Either takes one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum LogFormat {
    Text,
    Json,
}

impl Default for LogOptions {
    fn default() -> Self {
        // The libraries' own information is only useful for debugging them.
        Self { format: LogFormat::Text, filter: "warn,lsm_tree=error,ruvo=info".to_owned() }
    }
}

/// A TCP load balancer in front of the device listeners. Both settings must be equal on all nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LoadBalancerOptions {
    /// Proxy mode: the only `host:port` that devices reach. A node then proxies the devices of other nodes. It is off
    /// by default because each proxied write costs a second node a read and a write; see `journal/load-balancer.md`.
    pub address: Option<String>,
    /// Whether each device connection must start with a PROXY protocol header.
    pub proxy_protocol: bool,
}

/// How the device listener serves browsers, which do not trust the cluster's authority. By default it serves none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BrowserOptions {
    /// A publicly trusted certificate in PEM, followed by its intermediate certificates.
    pub certificate: Option<PathBuf>,
    /// The private key of `certificate`.
    pub private_key: Option<PathBuf>,
    /// Whether the listener also accepts WebSocket without TLS. It must then have a loopback address.
    pub allows_plaintext: bool,
}

impl BrowserOptions {
    /// Whether a file can omit the table, as it must for version 0.2.0.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// The PEM files of one party to mutual TLS.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The certificate of the cluster's certificate authority.
    pub ca_certificate: PathBuf,
    /// The party's certificate, followed by any intermediate certificates.
    pub certificate: PathBuf,
    /// The private key of `certificate`.
    pub private_key: PathBuf,
}

/// The tuning of the sockets and threads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TransportOptions {
    /// The threads that serve device sockets. With 0, the node's thread serves them. The default depends on the
    /// available cores and on the nodes that share them.
    pub io_thread_count: Option<usize>,
    /// The threads that decode and apply the log entries of followers under load. With 0, the node's thread does. The default
    /// is one for every four of those cores, up to two.
    pub apply_thread_count: Option<usize>,
    /// With 1, a thread serves the sockets of the peers while the node's thread is busy. The default is 1 from six of those
    /// cores, and otherwise 0.
    pub peer_thread_count: Option<usize>,
    /// The least time between the starts of two rounds of a saturated event loop. A less busy loop waits less. With 0,
    /// each input is flushed at once, which saves 1 ms of delivery latency and costs up to a fifth more CPU.
    #[serde(with = "humantime_serde")]
    pub max_flush_interval: Duration,
    /// The time that a connection has for its TLS handshake and its WebSocket upgrade or peer hello.
    #[serde(with = "humantime_serde")]
    pub handshake_timeout: Duration,
    /// The time after which a peer that answers nothing is dialed again. It must exceed four round trips.
    #[serde(with = "humantime_serde")]
    pub peer_timeout: Duration,
    /// The limit for the incomplete input and unwritten output of all device connections. Above it, the connections
    /// that hold the most are closed.
    pub max_buffered_bytes: usize,
}

impl Default for TransportOptions {
    fn default() -> Self {
        Self {
            io_thread_count: None,
            apply_thread_count: None,
            peer_thread_count: None,
            max_flush_interval: Duration::from_millis(5),
            handshake_timeout: Duration::from_secs(10),
            peer_timeout: Duration::from_secs(2),
            max_buffered_bytes: 96 << 20,
        }
    }
}

impl RelayConfig {
    /// Opens the node's disk, unless it belongs to another node or to another cluster than `cluster_id`.
    pub fn open_storage(&self, cluster_id: ClusterId) -> Result<Storage, StorageError> {
        let claim = ruvo_node::build_disk_claim(cluster_id, self.node_id);
        Storage::open(&self.data_directory, &self.runtime_directory, &self.storage, claim)
    }

    /// Checks the values that the types do not.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let Self { transport, node, storage, .. } = self;
        let (millis, seconds) = (Duration::from_millis, Duration::from_secs);
        check_range("transport.io_thread_count", transport.io_thread_count.unwrap_or(0), 0..=MAX_SERVER_COUNT)?;
        check_range("transport.apply_thread_count", transport.apply_thread_count.unwrap_or(0), 0..=64)?;
        check_range("transport.peer_thread_count", transport.peer_thread_count.unwrap_or(0), 0..=1)?;
        check_range("transport.max_flush_interval", transport.max_flush_interval, millis(0)..=millis(20))?;
        check_range("transport.handshake_timeout", transport.handshake_timeout, millis(100)..=seconds(600))?;
        check_range("transport.peer_timeout", transport.peer_timeout, millis(100)..=seconds(600))?;
        check_range("transport.max_buffered_bytes", transport.max_buffered_bytes, MIN_BUFFERED_BYTES..=1 << 40)?;
        check_range("node.max_connection_count", node.max_connection_count, 1..=1 << 32)?;
        check_range("node.max_drain_duration", node.max_drain_duration, millis(0)..=seconds(3_600))?;
        check_range("node.checkpoint_bytes", node.checkpoint_bytes, 4 << 10..=1 << 40)?;
        check_range("node.checkpoint_delay", node.checkpoint_delay, millis(0)..=seconds(60))?;
        check_range("node.max_checkpoint_interval", node.max_checkpoint_interval, millis(10)..=seconds(86_400))?;
        check_range("node.peer_batch_delay", node.peer_batch_delay, millis(0)..=seconds(1))?;
        check_range("node.erasure_interval", node.erasure_interval, seconds(1)..=seconds(365 * 86_400))?;
        check_range("node.merge_fan_in", node.merge_fan_in, 2..=128)?;
        check_range("node.page_bytes", node.page_bytes, 1..=1 << 20)?;
        check_range("node.backlog_start_bytes", node.backlog_start_bytes, 1..=4 << 20)?;
        check_range("node.backlog_page_bytes", node.backlog_page_bytes, 1..=512 << 10)?;
        check_range("node.send_burst_count", node.send_burst_count, 1..=1 << 24)?;
        check_range("storage.block_cache_bytes", storage.block_cache_bytes, 64 << 10..=1 << 40)?;
        check_range("storage.memtable_bytes", storage.memtable_bytes, 4 << 10..=1 << 30)?;
        check_range("storage.wal_reserve_bytes", storage.wal_reserve_bytes, 0..=1 << 30)?;

        let overrides = self.peer_address_overrides.values().map(|address| ("peer_address_overrides", address));
        let balancer = self.load_balancer.address.iter().map(|address| ("load_balancer.address", address));
        if let Some((key, address)) = overrides.chain(balancer).find(|(_, address)| !is_host_and_port(address)) {
            return Err(build_value_error(key, address, "host:port"));
        }
        if self.runtime_directory.starts_with(&self.data_directory) {
            let expectation = "a directory on tmpfs, outside data_directory";
            return Err(build_value_error("runtime_directory", &self.runtime_directory, expectation));
        }
        self.check_browser_options()?;
        self.object_store.iter().try_for_each(|store| store.validate(self))?;
        self.listen.check_distinct_ports()
    }

    fn check_browser_options(&self) -> Result<(), ConfigError> {
        let BrowserOptions { certificate, private_key, allows_plaintext } = &self.browsers;
        let is_local_only =
            self.listen.device.ip().is_loopback() && self.load_balancer == LoadBalancerOptions::default();
        match (certificate, private_key) {
            _ if *allows_plaintext && !is_local_only => {
                let expectation = "false, unless listen.device is a loopback address and there is no load balancer";
                Err(build_value_error("browsers.allows_plaintext", true, expectation))
            }
            (Some(path), None) => Err(build_value_error("browsers.certificate", path, "set with browsers.private_key")),
            (None, Some(path)) => Err(build_value_error("browsers.private_key", path, "set with browsers.certificate")),
            _ => Ok(()),
        }
    }

    /// A sync counter on a disk survives a reboot, and can be restored with the data. The node would then take an old
    /// disk for a current one, and vote without entries that it had confirmed.
    pub fn check_runtime_directory(&self) -> Result<(), ConfigError> {
        if is_on_tmpfs(&self.runtime_directory) {
            return Ok(());
        }
        let expectation =
            "a directory on tmpfs, such as in /dev/shm: the node could not recognize an old disk otherwise";
        Err(build_value_error("runtime_directory", &self.runtime_directory, expectation))
    }

    /// Fails if peers dial an address that `listen.peer` cannot have. With overrides, a local proxy may forward it.
    pub(crate) fn check_peer_listener(&self, cluster_map: &ClusterMap) -> Result<(), ConfigError> {
        let is_local_only = self.listen.peer.ip().is_loopback() && self.peer_address_overrides.is_empty();
        match cluster_map.find_node(self.node_id).map(|node| &node.peer_address) {
            Some(address) if is_local_only && !has_loopback_host(address) => {
                let expectation =
                    format!("an interface that peers reach at {address}, its peer_address in the cluster map");
                Err(build_value_error("listen.peer", self.listen.peer, &expectation))
            }
            _ => Ok(()),
        }
    }
}

impl ListenAddresses {
    fn check_distinct_ports(&self) -> Result<(), ConfigError> {
        let mut listeners =
            vec![("listen.device", self.device), ("listen.peer", self.peer), ("listen.admin", self.admin)];
        listeners.extend(self.monitoring.map(|address| ("listen.monitoring", address)));
        while let Some((key, address)) = listeners.pop() {
            let overlaps = |other: SocketAddr| {
                other.port() == address.port()
                    && (other.ip() == address.ip() || other.ip().is_unspecified() || address.ip().is_unspecified())
            };
            if let Some((other_key, _)) = listeners.iter().find(|&&(_, other)| overlaps(other)) {
                return Err(build_value_error(key, address, &format!("another port than {other_key}")));
            }
        }
        Ok(())
    }
}

fn is_host_and_port(address: &str) -> bool {
    address
        .parse::<hyper::http::uri::Authority>()
        .is_ok_and(|authority| !authority.host().is_empty() && authority.port_u16().is_some() && !address.contains('@'))
}

pub(crate) fn has_loopback_host(address: &str) -> bool {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    host.parse::<IpAddr>().map_or(host == "localhost", |address| address.is_loopback())
}

pub(crate) fn build_value_error(key: &'static str, value: impl Debug, expectation: &str) -> ConfigError {
    ConfigError::InvalidValue { key, value: format!("{value:?}"), expectation: expectation.to_owned() }
}

pub(crate) fn check_range<T: PartialOrd + Debug>(
    key: &'static str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), ConfigError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(build_value_error(key, value, &format!("{:?} to {:?}", range.start(), range.end())))
}

/// Why a configuration cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ConfigError {
    #[error("cannot read {}", path.display())]
    Read { path: PathBuf, source: std::io::Error },
    #[error("{} is invalid", path.display())]
    Parse { path: PathBuf, source: Box<toml::de::Error> },
    #[error("{key} is {value}, expected {expectation}")]
    InvalidValue { key: &'static str, value: String, expectation: String },
    #[error("the cluster map {} is invalid", path.display())]
    ClusterMap { path: PathBuf, source: ClusterMapError },
    #[error("{key} names node {node_id}, which is not in the cluster map {}", path.display())]
    UnknownNode { key: &'static str, node_id: NodeId, path: PathBuf },
}

impl RelayConfig {
    /// Reads the file at `path` and resolves its relative paths.
    pub fn read(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml_file(path)?;
        for named_path in [&mut config.cluster_map, &mut config.data_directory, &mut config.runtime_directory] {
            resolve_path(named_path, path);
        }
        config.tls.resolve_paths(path);
        for named_path in config.browsers.certificate.iter_mut().chain(&mut config.browsers.private_key) {
            resolve_path(named_path, path);
        }
        for push in config.push.iter_mut() {
            push.ca_certificate
                .iter_mut()
                .chain([&mut push.secret_file])
                .for_each(|named_path| resolve_path(named_path, path));
        }
        config.object_store.iter_mut().for_each(|store| store.resolve_paths(path));
        config.validate()?;
        Ok(config)
    }

    /// Reads and validates the cluster map.
    pub fn read_cluster_map(&self) -> Result<ClusterMap, ConfigError> {
        let path = self.cluster_map.clone();
        let cluster_map: ClusterMap = read_toml_file(&path)?;
        if let Err(source) = cluster_map.validate() {
            return Err(ConfigError::ClusterMap { path, source });
        }
        let overridden_nodes = self.peer_address_overrides.keys().map(|&node_id| ("peer_address_overrides", node_id));
        for (key, node_id) in overridden_nodes.chain([("node_id", self.node_id)]) {
            if cluster_map.find_node(node_id).is_none() {
                return Err(ConfigError::UnknownNode { key, node_id, path });
            }
        }
        Ok(cluster_map)
    }
}

impl TlsFiles {
    pub(crate) fn resolve_paths(&mut self, config_path: &Path) {
        for named_path in [&mut self.ca_certificate, &mut self.certificate, &mut self.private_key] {
            resolve_path(named_path, config_path);
        }
    }
}

/// Reads and parses the TOML file at `path`.
pub fn read_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = std::fs::read_to_string(path).map_err(|source| ConfigError::Read { path: path.to_owned(), source })?;
    toml::from_str(&text).map_err(|source| ConfigError::Parse { path: path.to_owned(), source: Box::new(source) })
}

/// Makes a relative `named_path` relative to the directory of `config_path`.
pub(crate) fn resolve_path(named_path: &mut PathBuf, config_path: &Path) {
    *named_path = config_path.with_file_name("").join(&named_path);
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = r#"
node_id = 1
cluster_map = "../cluster.toml"
server_name = "relay.example"
data_directory = "data"
runtime_directory = "/run/ruvo"
listen = { device = "127.0.0.1:1", peer = "127.0.0.1:2", admin = "[::1]:3" }
tls = { ca_certificate = "ca.pem", certificate = "node.pem", private_key = "node.key" }
peer_address_overrides = { 2 = "127.0.0.1:4" }
"#;

    fn read_text(text: &str) -> (tempfile::TempDir, Result<RelayConfig, ConfigError>) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("relay.toml");
        std::fs::write(&path, text).unwrap();
        (directory, RelayConfig::read(&path))
    }

    #[test]
    fn read_resolves_relative_paths_and_round_trips() {
        let (directory, config) = read_text(EXAMPLE);
        let config = config.unwrap();
        assert_eq!(config.data_directory, directory.path().join("data"));
        assert_eq!(config.tls.private_key, directory.path().join("node.key"));
        assert_eq!(config.runtime_directory, Path::new("/run/ruvo"));
        assert_eq!(config.peer_address_overrides[&NodeId(2)], "127.0.0.1:4");
        assert_eq!(read_text(&toml::to_string(&config).unwrap()).1.unwrap(), config);
    }

    #[test]
    fn read_accepts_byte_order_mark_and_crlf() {
        read_text(&format!("\u{feff}{}", EXAMPLE.replace('\n', "\r\n"))).1.unwrap();
    }

    #[test]
    fn read_names_value_out_of_range() {
        let error = read_text(&format!("{EXAMPLE}[transport]\npeer_timeout = '0s'")).1.unwrap_err();
        assert_eq!(error.to_string(), "transport.peer_timeout is 0ns, expected 100ms to 600s");
        for (text, expected_start) in [
            (format!("{EXAMPLE}[node]\npage_bytes = 0"), "node.page_bytes is 0"),
            (format!("{EXAMPLE}[load_balancer]\naddress = 'https://chat.test'"), "load_balancer.address is"),
            (EXAMPLE.replace("127.0.0.1:2", "0.0.0.0:1"), "listen.peer is 0.0.0.0:1, expected another port"),
            (EXAMPLE.replace("/run/ruvo", "data/run"), "runtime_directory is"),
        ] {
            let message = read_text(&text).1.unwrap_err().to_string();
            assert!(message.starts_with(expected_start), "{message}");
        }
    }

    #[test]
    fn read_names_unknown_key() {
        let Err(ConfigError::Parse { source, .. }) = read_text(&format!("{EXAMPLE}[transport]\nthreads = 2")).1 else {
            panic!("expected a parse error");
        };
        assert!(source.to_string().contains("unknown field `threads`"), "{source}");
    }
}
