//! The admin server and client against each other.

use std::io::Write;
use std::net::SocketAddr;

use ruvo_protocol::NodeId;

use super::*;
use crate::testing::{SERVER_NAME, TEST_TIMEOUT, TestCluster, bind_loopback_listener, connect_tls};
use crate::tls_config::TlsIdentity;
use crate::{CertificateAuthority, TlsFiles};

/// Starts a server as node 0, which answers every authenticated request with the message "handled".
fn start_server(cluster: &TestCluster) -> SocketAddr {
    let tls_config = TlsIdentity::read(&cluster.issue_node_files(0)).unwrap().build_mutual_server_config().unwrap();
    let server = AdminServer::new(
        tls_config.into(),
        SERVER_NAME,
        std::sync::Arc::new(ruvo_storage::MemoryStore::default()),
        Box::new(|_| None),
        Box::new(|_, _| ()),
        |_| Err("handled".to_owned()),
    );
    let (listener, address) = bind_loopback_listener();
    std::thread::spawn(move || server.serve(&listener));
    address
}

fn request_status(address: SocketAddr, node_id: NodeId, tls: TlsFiles) -> AdminError {
    create_client(tls).get_status(&AdminNode { node_id, address: address.to_string() }).unwrap_err()
}

fn create_client(tls: TlsFiles) -> AdminClient {
    let config = AdminConfig {
        server_name: SERVER_NAME.to_owned(),
        ca_private_key: None,
        token_private_key: None,
        cluster_map: Default::default(),
        tls,
    };
    AdminClient::new(&config, TEST_TIMEOUT).unwrap()
}

#[test]
fn only_an_admin_certificate_of_the_cluster_reaches_the_handler() {
    let cluster = TestCluster::new(1);
    let address = start_server(&cluster);
    let issue_files = |authority: &CertificateAuthority| {
        cluster.write_tls_files(&authority.issue_admin_credential(SERVER_NAME).unwrap())
    };

    let error = request_status(address, NodeId(0), issue_files(&cluster.authority));
    assert!(error.to_string().ends_with("handled"), "{error:?}");
    let error = request_status(address, NodeId(0), cluster.issue_node_files(0));
    assert!(error.to_string().contains("permission denied"), "{error:?}");
    let error = request_status(address, NodeId(0), issue_files(&CertificateAuthority::generate().unwrap()));
    assert!(matches!(error, AdminError::Connection { .. }), "{error:?}");
    let error = request_status(address, NodeId(1), issue_files(&cluster.authority));
    assert!(format!("{error:?}").contains("NotValidForName"), "{error:?}");
}

#[test]
fn invalid_request_gets_its_cause() {
    let cluster = TestCluster::new(1);
    let address = start_server(&cluster);
    let files = cluster.write_tls_files(&cluster.authority.issue_admin_credential(SERVER_NAME).unwrap());
    let cases = [
        ("{\"request\": \"reboot\"}\n".to_owned(), "unknown variant `reboot`"),
        (format!("{}\n", "[".repeat(10_000)), "invalid request"),
        ("x".repeat(64 << 10), "at most 65536 bytes"),
    ];
    for (request, expected_text) in cases {
        let mut stream = connect_tls(address, &files);
        stream.write_all(request.as_bytes()).unwrap();
        let message = read_line::<AdminResponse>(&mut io::BufReader::new(stream), 1 << 10).unwrap().unwrap_err();
        assert!(message.contains(expected_text), "{message}");
    }
}

#[test]
fn connections_without_a_certificate_do_not_occupy_the_admin_port() {
    let cluster = TestCluster::new(1);
    let address = start_server(&cluster);
    let files = cluster.write_tls_files(&cluster.authority.issue_admin_credential(SERVER_NAME).unwrap());
    let _sockets = [(); 100].map(|()| std::net::TcpStream::connect(address).unwrap());
    let error = request_status(address, NodeId(0), files);
    assert!(error.to_string().ends_with("handled"), "idle connections locked the operator out: {error:?}");
}

#[test]
fn node_certificate_reads_the_map_and_changes_nothing() {
    let cluster = TestCluster::new(2);
    let node = AdminNode { node_id: NodeId(0), address: start_server(&cluster).to_string() };
    let client = create_client(cluster.issue_node_files(1));
    let error = client.get_map_delta(&node, 0).unwrap_err();
    assert!(error.to_string().ends_with("handled"), "{error:?}");
    let error = client.discard_history(&node, &[], BTreeSet::new()).unwrap_err();
    assert!(error.to_string().contains("permission denied"), "{error:?}");
}

#[test]
fn node_whose_address_refuses_connections_counts_as_stopped_only_if_that_address_is_vacant() {
    let cluster = TestCluster::new(1);
    let client = create_client(cluster.issue_node_files(0));
    // Like a firewall that rejects connections, this socket answers each with a reset.
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    let address = socket.local_addr().unwrap().as_socket().unwrap();
    assert_eq!(std::net::TcpStream::connect(address).unwrap_err().kind(), std::io::ErrorKind::ConnectionRefused);
    let node = AdminNode { node_id: NodeId(0), address: address.to_string() };
    assert!(!client.is_node_stopped(&node));

    socket.set_reuse_address(true).unwrap();
    assert!(client.is_node_stopped(&node));
}
