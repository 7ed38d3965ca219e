//! What this crate's tests share: certificates, settings and encoders for the client's side.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use proptest::test_runner::{Config, RngSeed};
use ruvo_controller::{ClusterMap, NodeInfo};
use ruvo_protocol::{ClusterId, NodeId};
use tungstenite::protocol::frame::FrameHeader;

use crate::node_tls::NodeTls;
use crate::tls_config::{TlsIdentity, parse_name};
use crate::transport::{Transport, TransportSettings, bind_listener};
use crate::{CertificateAuthority, Credential, ListenAddresses, RelayConfig, TlsFiles, TransportOptions};

pub const SERVER_NAME: &str = "relay.test";
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);
pub const UPGRADE_REQUEST: &str = "GET /v1 HTTP/1.1\r\nHost: relay.test\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
    Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n";

pub type ClientStream = rustls::StreamOwned<rustls::ClientConnection, TcpStream>;

/// Returns a configuration with a fixed seed, which `PROPTEST_RNG_SEED` replaces.
pub fn build_proptest_config(case_count: u32) -> Config {
    let mut config = Config { cases: case_count, failure_persistence: None, ..Config::default() };
    if config.rng_seed == RngSeed::Random {
        config.rng_seed = RngSeed::Fixed(1);
    }
    config
}

/// Returns a masked WebSocket frame. `first_byte` holds the final bit, the reserved bits and the opcode.
pub fn encode_client_frame(first_byte: u8, payload: &[u8]) -> Vec<u8> {
    let mask = [0x37, 0xfa, 0x21, payload.len() as u8];
    let mut frame = Vec::new();
    FrameHeader { mask: Some(mask), ..FrameHeader::default() }.format(payload.len() as u64, &mut frame).unwrap();
    frame[0] = first_byte;
    frame.extend(payload.iter().zip(mask.iter().cycle()).map(|(byte, mask_byte)| byte ^ mask_byte));
    frame
}

pub fn bind_loopback_listener() -> (TcpListener, SocketAddr) {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

/// A certificate authority and the peer listeners of a cluster's nodes.
pub struct TestCluster {
    pub authority: CertificateAuthority,
    pub cluster_map: ClusterMap,
    peer_listeners: Vec<TcpListener>,
    directory: tempfile::TempDir,
}

impl TestCluster {
    pub fn new(node_count: u32) -> Self {
        let (peer_listeners, addresses): (Vec<_>, Vec<_>) = (0..node_count).map(|_| bind_loopback_listener()).unzip();
        let nodes = (0..).zip(addresses).map(|(index, address)| {
            NodeInfo::new(NodeId(index), String::new(), [String::new(), address.to_string(), String::new()])
        });
        let cluster_map =
            ClusterMap::new(ClusterId([1; 16]), Duration::ZERO, [0; 32], nodes.collect(), Default::default());
        let authority = CertificateAuthority::generate().unwrap();
        Self { authority, cluster_map, peer_listeners, directory: tempfile::tempdir().unwrap() }
    }

    /// Writes `credential` beside the certificate of this cluster's authority.
    pub fn write_tls_files(&self, credential: &Credential) -> TlsFiles {
        let directory = tempfile::tempdir_in(&self.directory).unwrap().keep();
        let [ca_certificate, certificate, private_key] =
            ["ca.pem", "own.pem", "own.key"].map(|name| directory.join(name));
        std::fs::write(&ca_certificate, &self.authority.credential().certificate).unwrap();
        credential.write(&certificate, &private_key).unwrap();
        TlsFiles { ca_certificate, certificate, private_key }
    }

    pub fn issue_node_files(&self, node_index: u32) -> TlsFiles {
        self.write_tls_files(&self.authority.issue_node_credential(NodeId(node_index), SERVER_NAME).unwrap())
    }

    /// Returns the settings of a node without I/O threads.
    pub fn build_settings(&self, node_index: u32) -> TransportSettings {
        let address = ([127, 0, 0, 1], 0).into();
        let config = RelayConfig {
            storage: Default::default(),
            node_id: NodeId(node_index),
            cluster_map: Default::default(),
            server_name: SERVER_NAME.to_owned(),
            data_directory: Default::default(),
            runtime_directory: Default::default(),
            listen: ListenAddresses { device: address, peer: address, admin: address, monitoring: None },
            tls: self.issue_node_files(node_index),
            peer_address_overrides: Default::default(),
            node: Default::default(),
            rate_limits: Default::default(),
            push: None,
            object_store: None,
            log: Default::default(),
            load_balancer: Default::default(),
            browsers: Default::default(),
            transport: TransportOptions {
                io_thread_count: Some(0),
                handshake_timeout: TEST_TIMEOUT,
                peer_timeout: TEST_TIMEOUT,
                ..TransportOptions::default()
            },
        };
        TransportSettings::new(&config, &self.cluster_map, &NodeTls::read(&config).unwrap())
    }

    /// Returns a transport and the address of its device listener.
    pub fn start_transport(&self, settings: TransportSettings) -> (Transport, SocketAddr) {
        let (device_listener, device_address) = bind_loopback_listener();
        let peer_listener = self.peer_listeners[settings.peers.node_id.0 as usize].try_clone().unwrap();
        (Transport::new(settings, device_listener, peer_listener).unwrap(), device_address)
    }
}

/// Returns a blocking stream whose handshake runs with its first read or write.
pub fn connect_tls(address: SocketAddr, files: &TlsFiles) -> ClientStream {
    let config = TlsIdentity::read(files).unwrap().build_client_config().unwrap();
    let socket = TcpStream::connect(address).unwrap();
    socket.set_nodelay(true).unwrap();
    socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    ClientStream::new(rustls::ClientConnection::new(config, parse_name(SERVER_NAME).unwrap()).unwrap(), socket)
}
