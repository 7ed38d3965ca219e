//! Generates the keys, certificates and configuration files of a new cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use itertools::Itertools;
use rustls::pki_types::ServerName;
use ruvo_controller::{ClusterMap, NodeInfo, Policy, REPLICA_COUNT};
use ruvo_protocol::{ClientConfig, ClusterId, NodeId};
use ruvo_relay::admin::AdminConfig;
use ruvo_relay::{
    BrowserOptions, CertificateAuthority, Credential, ListenAddresses, LoadBalancerOptions, LogOptions, NodeOptions,
    ObjectStoreConfig, PushConfig, RateLimits, RelayConfig, TlsFiles, TransportOptions, read_toml_file,
};
use ruvo_storage::StorageOptions;
use serde::{Deserialize, Serialize};

use crate::error::{ClusterError, IoContext, Result};
use crate::files::{create_directory, create_toml_file, remove_directory, replace_toml_file, sync_directory};
use crate::status::query_nodes;
use crate::tokens::TokenIssuer;

/// How long an unacknowledged envelope is kept unless the operator chooses otherwise.
pub const DEFAULT_RETENTION: Duration = Duration::from_secs(30 * 24 * 3600);

pub(crate) const ADMIN_CONFIG_NAME: &str = "admin.toml";
pub(crate) const CLIENT_CONFIG_NAME: &str = "client.toml";
pub(crate) const CLUSTER_MAP_NAME: &str = "cluster.toml";
pub(crate) const RELAY_CONFIG_NAME: &str = "relay.toml";
/// The spec without its nodes, for the nodes that are added later.
const SETTINGS_NAME: &str = "settings.toml";
const CA_CERTIFICATE_NAME: &str = "ca.pem";
const CA_KEY_NAME: &str = "ca.key";
const TOKEN_KEY_NAME: &str = "token.key";
/// Any node redirects a device, so a few addresses suffice.
const MAX_CLIENT_ADDRESS_COUNT: usize = 16;
const DEFAULT_MONITORING_PORT: u16 = 7403;

/// The operator's description of a new cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterSpec {
    /// The name in every node's certificate. It need not resolve.
    pub server_name: String,
    /// How long an unacknowledged envelope is kept.
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
    /// The controller's settings.
    pub policy: Policy,
    /// A directory on tmpfs. Node N keeps its sync counter in the subdirectory `node-N`.
    pub runtime_directory: PathBuf,
    /// If set, `client.toml` includes a reusable sign-up token with this lifetime.
    #[serde(with = "humantime_serde")]
    pub reusable_token_lifetime: Option<Duration>,
    /// Copied to each node's configuration.
    pub log: LogOptions,
    /// Copied to each node's configuration. Its `address` also goes into `client.toml`.
    pub load_balancer: LoadBalancerOptions,
    /// Copied to each node's configuration. The operator puts its files on each node.
    #[serde(skip_serializing_if = "BrowserOptions::is_default")]
    pub browsers: BrowserOptions,
    /// Copied to each node's configuration.
    pub transport: TransportOptions,
    /// Copied to each node's configuration.
    pub storage: StorageOptions,
    /// Copied to each node's configuration.
    pub node: NodeOptions,
    /// Copied to each node's configuration.
    pub rate_limits: RateLimits,
    /// Copied to each node's configuration. The operator puts its files on each node.
    pub push: Option<PushConfig>,
    /// Copied to each node's configuration. The operator puts its files on each node.
    pub object_store: Option<ObjectStoreConfig>,
    /// The node with index N gets the node ID N.
    pub nodes: Vec<NodeSpec>,
}

/// The location of one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSpec {
    /// The name or IP address at which devices, peers and operators reach the node.
    pub host: String,
    /// The failure domain.
    pub zone: String,
    /// The set of zones that may fail together, or empty.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub region: String,
    /// The ports for devices, peers and operators.
    #[serde(default = "get_default_ports")]
    pub ports: [u16; 3],
    /// The port for metrics and health checks. Without it, only a node with the default `ports` has one.
    pub monitoring_port: Option<u16>,
}

fn get_default_ports() -> [u16; 3] {
    [7400, 7401, 7402]
}

impl Default for ClusterSpec {
    fn default() -> Self {
        Self {
            server_name: "relay.ruvo.internal".to_owned(),
            retention: DEFAULT_RETENTION,
            policy: Policy::default(),
            runtime_directory: "/dev/shm/ruvo".into(),
            reusable_token_lifetime: None,
            log: LogOptions::default(),
            load_balancer: LoadBalancerOptions::default(),
            browsers: BrowserOptions::default(),
            transport: TransportOptions::default(),
            storage: StorageOptions::default(),
            node: NodeOptions::default(),
            rate_limits: RateLimits::default(),
            push: None,
            object_store: None,
            nodes: Vec::new(),
        }
    }
}

impl ClusterSpec {
    fn validate(&self) -> Result<()> {
        let reject = |name, expectation, value| Err(ClusterError::InvalidSetting { name, expectation, value });
        if self.nodes.len() < REPLICA_COUNT {
            return reject("the node count", format!("at least {REPLICA_COUNT}"), self.nodes.len().to_string());
        }
        self.policy.validate()?;
        let (mut addresses, mut regions) = (BTreeSet::new(), BTreeMap::new());
        for node in &self.nodes {
            node.validate()?;
            if let Some(region) = regions.insert(&node.zone, &node.region).filter(|&region| *region != node.region) {
                let value = format!("{region:?} and {:?} in zone {:?}", node.region, node.zone);
                return reject("region", "the same for all nodes of a zone".to_owned(), value);
            }
            let mut ports = node.ports.into_iter().chain(node.find_monitoring_port());
            if let Some(port) = ports.find(|&port| !addresses.insert(node.format_address(port))) {
                let address = node.format_address(port);
                return reject("each address", "distinct".to_owned(), format!("{address} twice"));
            }
        }
        Ok(self.build_relay_config(NodeId(0), &self.nodes[0]).validate()?)
    }

    fn build_cluster_map(&self, cluster_id: ClusterId) -> Result<ClusterMap> {
        let nodes = self.enumerate_nodes().map(|(node_id, node)| node.describe(node_id)).collect();
        let cluster_map = ClusterMap::new(cluster_id, self.retention, [0; 32], nodes, self.policy.clone());
        cluster_map.validate()?;
        Ok(cluster_map)
    }

    fn build_relay_config(&self, node_id: NodeId, node: &NodeSpec) -> RelayConfig {
        RelayConfig {
            node_id,
            cluster_map: CLUSTER_MAP_NAME.into(),
            server_name: self.server_name.clone(),
            data_directory: "data".into(),
            runtime_directory: self.runtime_directory.join(format_node_directory_name(node_id)),
            listen: node.build_listen_addresses(),
            tls: build_tls_files("node"),
            log: self.log.clone(),
            load_balancer: self.load_balancer.clone(),
            browsers: self.browsers.clone(),
            peer_address_overrides: Default::default(),
            transport: self.transport.clone(),
            storage: self.storage.clone(),
            node: self.node.clone(),
            rate_limits: self.rate_limits,
            push: self.push.clone(),
            object_store: self.object_store.clone(),
        }
    }

    fn enumerate_nodes(&self) -> impl Iterator<Item = (NodeId, &NodeSpec)> {
        (0..).map(NodeId).zip(&self.nodes)
    }
}

impl NodeSpec {
    /// Returns a node with the default ports.
    pub fn new(host: String, zone: String) -> Self {
        Self { host, zone, region: String::new(), ports: get_default_ports(), monitoring_port: None }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let reject = |name, expectation: &str, value| {
            Err(ClusterError::InvalidSetting { name, expectation: expectation.to_owned(), value: format!("{value:?}") })
        };
        let is_unspecified = self.host.parse().is_ok_and(|address: IpAddr| address.is_unspecified());
        if is_unspecified || ServerName::try_from(self.host.as_str()).is_err() {
            return reject("host", "a DNS name or the machine's IP address, without a port", &self.host);
        }
        // "a " would be another zone than "a", and two replicas could share one.
        if self.zone.is_empty() || self.zone.trim() != self.zone {
            return reject("zone", "a name without surrounding whitespace", &self.zone);
        }
        validate_region(&self.region)?;
        let ports = Vec::from_iter(self.ports.into_iter().chain(self.find_monitoring_port()));
        if ports.contains(&0) || !ports.iter().all_unique() {
            return reject("the ports", "distinct numbers from 1 to 65535", &ports.iter().join(" "));
        }
        Ok(())
    }

    pub(crate) fn describe(&self, node_id: NodeId) -> NodeInfo {
        NodeInfo { region: self.region.clone(), ..NodeInfo::new(node_id, self.zone.clone(), self.format_addresses()) }
    }

    fn find_monitoring_port(&self) -> Option<u16> {
        self.monitoring_port.or((self.ports == get_default_ports()).then_some(DEFAULT_MONITORING_PORT))
    }

    fn format_addresses(&self) -> [String; 3] {
        self.ports.map(|port| self.format_address(port))
    }

    fn format_address(&self, port: u16) -> String {
        match self.host.parse::<IpAddr>() {
            Ok(address) => SocketAddr::new(address, port).to_string(),
            Err(_) => format!("{}:{port}", self.host),
        }
    }

    /// A loopback host is bound itself. Any other may be behind NAT, so the node binds all interfaces.
    fn build_listen_addresses(&self) -> ListenAddresses {
        let address = match self.host.parse::<IpAddr>() {
            Ok(address) if address.is_loopback() => address,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        let [device, peer, admin] = self.ports.map(|port| SocketAddr::new(address, port));
        ListenAddresses {
            device,
            peer,
            admin,
            monitoring: self.find_monitoring_port().map(|port| (address, port).into()),
        }
    }
}

pub(crate) fn validate_region(region: &str) -> Result<()> {
    if region.trim() == region {
        return Ok(());
    }
    let expectation = "a name without surrounding whitespace".to_owned();
    Err(ClusterError::InvalidSetting { name: "region", expectation, value: format!("{region:?}") })
}

/// Writes a new cluster's files to `directory`, and never replaces a file.
///
/// `admin.toml` and the keys beside it are for the operator, `client.toml` is for devices, and each `node-N` is the
/// complete working directory of one node. No node is bootstrapped or started.
pub fn provision_cluster(directory: &Path, spec: &ClusterSpec) -> Result<ClusterMap> {
    spec.validate()?;
    let cluster_id = ClusterId(rand::random());
    let mut cluster_map = spec.build_cluster_map(cluster_id)?;
    let authority = CertificateAuthority::generate()?;
    let admin_credential = authority.issue_admin_credential(&spec.server_name)?;

    let is_directory_new = !directory.exists();
    create_directory(directory)?;
    authority.credential().write(&directory.join(CA_CERTIFICATE_NAME), &directory.join(CA_KEY_NAME))?;
    let token_issuer = TokenIssuer::create(cluster_id, &directory.join(TOKEN_KEY_NAME))?;
    cluster_map.token_public_key = token_issuer.public_key();
    create_toml_file(&directory.join(CLUSTER_MAP_NAME), &cluster_map)?;
    // Each file is synced, so thousands of nodes would take a minute in sequence.
    let write_node = |&(node_id, node): &(_, _)| {
        write_node_directory(&directory.join(format_node_directory_name(node_id)), spec, &authority, node_id, node)
    };
    query_nodes(&spec.enumerate_nodes().collect::<Vec<_>>(), write_node).into_iter().collect::<Result<()>>()?;
    create_toml_file(&directory.join(SETTINGS_NAME), &ClusterSpec { nodes: Vec::new(), ..spec.clone() })?;

    let admin_config = AdminConfig {
        server_name: spec.server_name.clone(),
        cluster_map: CLUSTER_MAP_NAME.into(),
        ca_private_key: Some(CA_KEY_NAME.into()),
        token_private_key: Some(TOKEN_KEY_NAME.into()),
        tls: write_credential(directory, "admin", &admin_credential)?,
    };
    create_toml_file(&directory.join(ADMIN_CONFIG_NAME), &admin_config)?;

    let client_config = ClientConfig {
        cluster_id,
        addresses: spec
            .load_balancer
            .address
            .clone()
            .map_or_else(|| list_client_addresses(&cluster_map), |it| vec![it]),
        server_name: spec.server_name.clone(),
        ca_certificate: authority.credential().certificate.clone(),
        sign_up_token: spec.reusable_token_lifetime.map(|lifetime| token_issuer.issue_token(lifetime, true)),
    };
    create_toml_file(&directory.join(CLIENT_CONFIG_NAME), &client_config)?;
    sync_directory(directory)?;
    if is_directory_new {
        sync_directory(&directory.join(".."))?;
    }
    Ok(cluster_map)
}

/// Stores `cluster_map` at `cluster_map_path`, and its addresses in the `client.toml` beside it unless the operator has
/// replaced those, for example by a load balancer's.
pub(crate) fn update_operator_files(cluster_map_path: &Path, cluster_map: &ClusterMap) -> Result<()> {
    replace_toml_file(cluster_map_path, cluster_map)?;
    let client_path = cluster_map_path.with_file_name(CLIENT_CONFIG_NAME);
    if client_path.exists() {
        let config: ClientConfig = read_toml_file(&client_path)?;
        if config.addresses.iter().all(|address| cluster_map.nodes.iter().any(|node| node.device_address == *address)) {
            replace_toml_file(&client_path, &ClientConfig { addresses: list_client_addresses(cluster_map), ..config })?;
        }
    }
    Ok(())
}

/// Renames the directory of `node_id` beside `cluster_map_path`, if there is one. Call it before the cluster gets that ID:
/// the directory is then from a history that a restore has abandoned, and its map could stop the restored cluster.
pub(crate) fn rename_abandoned_directory(cluster_map_path: &Path, node_id: NodeId) -> Result<()> {
    let path = cluster_map_path.with_file_name(format_node_directory_name(node_id));
    if !path.try_exists().context("inspect", &path)? {
        return Ok(());
    }
    let new_path = path.with_file_name(format!("abandoned-node-{node_id}-{:08x}", rand::random::<u32>()));
    std::fs::rename(&path, new_path).context("rename", &path)
}

/// Writes the directory of each of `nodes` that has none beside `cluster_map_path`. Each appears complete or not at all.
pub(crate) fn provision_added_nodes<'a>(
    cluster_map_path: &Path,
    authority: &CertificateAuthority,
    nodes: impl Iterator<Item = (NodeId, &'a NodeSpec)>,
) -> Result<()> {
    let directory = cluster_map_path.with_file_name("");
    let spec: ClusterSpec = read_toml_file(&directory.join(SETTINGS_NAME))?;
    let mut new_nodes = nodes.filter(|&(node_id, _)| !directory.join(format_node_directory_name(node_id)).exists());
    new_nodes.try_for_each(|(node_id, node)| {
        let path = directory.join(format_node_directory_name(node_id));
        let new_path = path.with_extension("new");
        remove_directory(&new_path)?;
        write_node_directory(&new_path, &spec, authority, node_id, node)?;
        std::fs::rename(new_path, &path).context("create", &path)?;
        sync_directory(&path.with_file_name("."))
    })
}

fn list_client_addresses(cluster_map: &ClusterMap) -> Vec<String> {
    cluster_map.list_members().take(MAX_CLIENT_ADDRESS_COUNT).map(|node| node.device_address.clone()).collect()
}

pub(crate) fn format_node_directory_name(node_id: NodeId) -> String {
    format!("node-{node_id}")
}

/// Writes the files of a node to `directory`, whose parent has the cluster's.
fn write_node_directory(
    directory: &Path,
    spec: &ClusterSpec,
    authority: &CertificateAuthority,
    node_id: NodeId,
    node: &NodeSpec,
) -> Result<()> {
    create_directory(directory)?;
    // The cluster map grows with the node count, so copies would take quadratic space.
    for name in [CA_CERTIFICATE_NAME, CLUSTER_MAP_NAME] {
        let path = directory.join(name);
        std::fs::hard_link(directory.with_file_name(name), &path).context("create", &path)?;
    }
    write_credential(directory, "node", &authority.issue_node_credential(node_id, &spec.server_name)?)?;
    let text = spec.build_relay_config(node_id, node).format_commented();
    ruvo_relay::write_private_file(&directory.join(RELAY_CONFIG_NAME), &text)?;
    sync_directory(directory)
}

/// Writes `<stem>.pem` and `<stem>.key`, and returns their paths relative to `directory`.
fn write_credential(directory: &Path, stem: &str, credential: &Credential) -> Result<TlsFiles> {
    let files = build_tls_files(stem);
    credential.write(&directory.join(&files.certificate), &directory.join(&files.private_key))?;
    Ok(files)
}

fn build_tls_files(stem: &str) -> TlsFiles {
    TlsFiles {
        ca_certificate: CA_CERTIFICATE_NAME.into(),
        certificate: format!("{stem}.pem").into(),
        private_key: format!("{stem}.key").into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validate_refuses_port_0_and_a_repeated_port() {
        for (ports, monitoring_port) in [([0, 2, 3], None), ([1, 2, 3], Some(0)), ([1, 2, 3], Some(3))] {
            let node = NodeSpec { ports, monitoring_port, ..NodeSpec::new("relay".to_owned(), "a".to_owned()) };
            assert!(node.validate().unwrap_err().to_string().starts_with("the ports must be"), "{node:?}");
        }
    }

    #[test]
    fn added_node_gets_a_complete_directory_after_a_failed_attempt() {
        let directory = tempfile::tempdir().unwrap();
        let nodes = Vec::from_iter((0..4).map(|index| NodeSpec::new(format!("relay-{index}"), "a".to_owned())));
        provision_cluster(directory.path(), &ClusterSpec { nodes: nodes[..3].into(), ..Default::default() }).unwrap();
        let (authority, map_path) =
            (CertificateAuthority::generate().unwrap(), directory.path().join(CLUSTER_MAP_NAME));
        let provision_node = || provision_added_nodes(&map_path, &authority, [(NodeId(3), &nodes[3])].into_iter());
        let moved_path = map_path.with_extension("moved");
        std::fs::rename(&map_path, &moved_path).unwrap();
        provision_node().unwrap_err();
        std::fs::rename(&moved_path, &map_path).unwrap();
        provision_node().unwrap();
        assert!(directory.path().join("node-3").join(RELAY_CONFIG_NAME).exists());
    }

    #[test]
    fn validate_names_a_mistyped_host_or_zone() {
        let validate_node = |host: &str, zone: &str| NodeSpec::new(host.to_owned(), zone.to_owned()).validate();
        for host in ["10.0.0.1", "fd00::1", "relay-0", "Relay_0.example.com."] {
            validate_node(host, "eu west").unwrap();
        }
        for host in ["", "10.0.0.1 ", "10.0.0.1/24", "10.0.0.256", "0.0.0.0", "relay:7400", "root@relay"] {
            assert!(validate_node(host, "a").unwrap_err().to_string().starts_with("host must be"), "{host}");
        }
        for zone in ["", "a ", "\u{a0}a"] {
            assert!(validate_node("relay", zone).unwrap_err().to_string().starts_with("zone must be"), "{zone}");
        }
    }
}
