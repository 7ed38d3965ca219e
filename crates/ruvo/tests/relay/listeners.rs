//! The peer and admin listeners refuse a connection without a certificate for their role.

use std::io::{Read, Write};

use ruvo_protocol::NodeId;
use ruvo_relay::admin::{AdminClient, AdminConfig};
use ruvo_relay::{CertificateAuthority, RelayConfig, TlsFiles};

use crate::raw_device::{Bystanders, TIMEOUT, build_cluster_options, connect_tls, start_cluster, wait_until};

#[test]
fn connection_without_a_certificate_gets_an_alert() {
    let cluster = start_cluster(build_cluster_options());
    let mut bystanders = Bystanders::connect(&cluster);
    let listen = RelayConfig::read(&cluster.nodes()[0].config_path()).unwrap().listen;
    for address in [listen.peer, listen.admin] {
        let mut stream = connect_tls(&cluster, &address.to_string());
        stream.flush().unwrap();
        let error = stream.read(&mut [0]).unwrap_err();
        assert!(error.to_string().contains("CertificateRequired"), "{error}");
    }
    bystanders.assert_delivery();
}

#[test]
fn admin_api_refuses_node_certificates_and_other_authorities() {
    let cluster = start_cluster(build_cluster_options());
    let config = AdminConfig::read(&cluster.admin_config_path()).unwrap();
    let request_status = |tls| {
        AdminClient::new(&AdminConfig { tls, ..config.clone() }, TIMEOUT)
            .unwrap()
            .get_status(&(&cluster.cluster_map().nodes[0]).into())
    };
    assert_eq!(request_status(config.tls.clone()).unwrap().node_id, NodeId(0));

    let error = request_status(RelayConfig::read(&cluster.nodes()[1].config_path()).unwrap().tls).unwrap_err();
    assert!(error.to_string().contains("permission denied"), "{error}");

    let [certificate, private_key] = ["foreign.pem", "foreign.key"].map(|name| cluster.directory().join(name));
    let credential = CertificateAuthority::generate().unwrap().issue_admin_credential(&config.server_name).unwrap();
    credential.write(&certificate, &private_key).unwrap();
    request_status(TlsFiles { certificate, private_key, ..config.tls.clone() }).unwrap_err();
}

#[test]
fn node_with_a_certificate_of_another_authority_is_refused() {
    let cluster = start_cluster(build_cluster_options());
    let node = &cluster.nodes()[2];
    node.kill().unwrap();
    let count_peer_connections =
        || cluster.get_node_status(0).unwrap().relay.map(|status| status.transport.peer_connection_count);
    let initial_count = wait_until(count_peer_connections);
    let config = RelayConfig::read(&node.config_path()).unwrap();
    let authority = CertificateAuthority::generate().unwrap();
    let credential = authority.issue_node_credential(config.node_id, &config.server_name).unwrap();
    // A node starts only if it trusts its own certificate. Its file is a hard link, which the others must not see change.
    let authorities =
        std::fs::read_to_string(&config.tls.ca_certificate).unwrap() + &authority.credential().certificate;
    std::fs::remove_file(&config.tls.ca_certificate).unwrap();
    std::fs::write(&config.tls.ca_certificate, authorities).unwrap();
    std::fs::write(&config.tls.certificate, credential.certificate).unwrap();
    std::fs::write(&config.tls.private_key, credential.private_key).unwrap();
    node.start().unwrap();

    let wait_for_log = |node_index: usize, text| {
        wait_until(|| {
            std::fs::read_to_string(cluster.nodes()[node_index].log_path()).unwrap().contains(text).then_some(())
        });
    };
    wait_for_log(0, "invalid peer certificate");
    wait_for_log(2, "received fatal alert");
    assert_eq!(wait_until(count_peer_connections), initial_count);
    Bystanders::connect(&cluster).assert_delivery();
}
