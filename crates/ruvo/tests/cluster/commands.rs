//! `ruvo cluster` and `ruvo admin`, as an operator runs them.

use std::os::unix::fs::PermissionsExt;

use ruvo_cluster::LocalCluster;
use ruvo_session::test_identity::TestAccount;
use serde_json::{Value, json};

use crate::device::Device;
use crate::fixture::{TestCluster, create_options, run_command, run_successfully};

fn list_node_fields(status: &Value, name: &str) -> Value {
    status["nodes"].as_array().unwrap().iter().map(|node| node[name].clone()).collect()
}

#[test]
fn cluster_commands_start_stop_and_keep_settings() {
    // The commands open this cluster, and dropping it cleans up after them.
    let cluster = LocalCluster::create_temporary(create_options()).unwrap();
    let directory = cluster.directory().to_str().unwrap();
    let run_cluster = |arguments: &[&str]| run_command(&[&["cluster"], arguments, &["--dir", directory]].concat());

    let (exit_code, started) = run_cluster(&["start", "--nodes", "3", "--retention", "30d"]);
    assert_eq!((exit_code, list_node_fields(&started, "ready")), (0, json!([true, true, true])));
    assert_eq!(list_node_fields(&started, "index"), json!([0, 1, 2]));
    assert_eq!(list_node_fields(&run_cluster(&["start"]).1, "pid"), list_node_fields(&started, "pid"));
    for arguments in [["start", "--nodes", "4"], ["start", "--retention", "5s"], ["stop", "--node", "3"]] {
        assert_eq!(run_cluster(&arguments).0, 2, "{arguments:?}");
    }

    run_cluster(&["stop", "--node", "1", "--simulate-reboot"]);
    assert_eq!(list_node_fields(&run_cluster(&["status"]).1, "running"), json!([true, false, true]));
    cluster.nodes()[0].pause().unwrap();
    assert_eq!(list_node_fields(&run_cluster(&["stop"]).1, "pid"), json!([null, null, null]));
    assert_eq!(list_node_fields(&run_cluster(&["start", "--node", "2"]).1, "running"), json!([false, false, true]));
    assert_eq!(list_node_fields(&run_cluster(&["start"]).1, "ready"), json!([true, true, true]));
}

#[test]
fn cluster_commands_name_the_cause_of_a_failure() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().to_str().unwrap();
    assert_eq!(run_command(&["cluster", "status", "--dir", path]).1["error"]["code"], "not_a_cluster");
    for arguments in [["--nodes", "2"], ["--retention", "10ms"], ["--retention", "soon"]] {
        assert_eq!(run_command(&[&["cluster", "start", "--dir", path], &arguments[..]].concat()).0, 2, "{arguments:?}");
    }
    assert_eq!(std::fs::read_dir(path).unwrap().count(), 0);

    let cluster = LocalCluster::create_temporary(create_options()).unwrap();
    let address = &cluster.cluster_map().nodes[1].device_address;
    let _listener = std::net::TcpListener::bind(address).unwrap();
    let (exit_code, result) = run_command(&["cluster", "start", "--dir", cluster.directory().to_str().unwrap()]);
    assert!(exit_code == 1 && result["error"]["message"].as_str().unwrap().contains(address), "{result}");
}

#[tokio::test]
async fn issued_tokens_and_certificates_work() {
    let cluster = TestCluster::start();
    let node_directory = cluster.directory().join("node-0");
    for (stem, node_arguments) in
        [(node_directory.join("node"), &["--node", "0"][..]), (cluster.directory().join("admin"), &[])]
    {
        let [certificate, key, new_certificate, new_key] =
            ["pem", "key", "new.pem", "new.key"].map(|extension| stem.with_extension(extension).display().to_string());
        cluster.run_admin(
            &[&["issue-certificate", "--certificate", &new_certificate, "--private-key", &new_key], node_arguments]
                .concat(),
        );
        std::fs::rename(new_certificate, certificate).and_then(|()| std::fs::rename(new_key, key)).unwrap();
    }
    cluster.nodes()[0].stop().unwrap();
    assert!(cluster.run_admin(&["status"])["nodes"][0]["error"].is_string());
    cluster.start_stopped_nodes();
    assert_eq!(cluster.run_admin(&["status"])["nodes"][0]["node"]["ready"], true);

    let mut client_config = cluster.client_config().clone();
    let (key_path, cluster_id) = (cluster.directory().join("token.key"), cluster.cluster_map().cluster_id.to_string());
    let (_, result) =
        run_command(&["admin", "issue-token", "--token-key", key_path.to_str().unwrap(), "--cluster-id", &cluster_id]);
    assert_eq!(cluster.run_admin(&["inspect-token", result["tokens"][0].as_str().unwrap()])["reusable"], false);
    client_config.sign_up_token = cluster.run_admin(&["issue-token"])["tokens"][0].as_str().map(str::to_owned);
    let device = Device::sign_up(&client_config, TestAccount::new(0)).await;
    let result = cluster.run_admin(&["inspect-mailbox", &device.account_id().to_string()]);
    assert_eq!(result["mailboxes"][0]["last_sequence"], 0);
}

#[test]
fn init_writes_one_directory_per_node_and_replaces_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let [spec_path, output_path] = ["spec.toml", "cluster"].map(|name| directory.path().join(name));
    let arguments = ["admin", "init", "--spec", spec_path.to_str().unwrap(), "--dir", output_path.to_str().unwrap()];
    let write_spec = |hosts: [&str; 3]| {
        let nodes = hosts.map(|host| format!("[[nodes]]\r\nhost = '{host}'\r\nzone = '{host}'\r\n"));
        std::fs::write(&spec_path, format!("\u{feff}{}", nodes.concat())).unwrap();
    };
    for hosts in [["a.test", "b.test", "a.test"], ["a.test", "b.test", "c.test:443"]] {
        write_spec(hosts);
        assert_eq!(run_command(&arguments).0, 2, "{hosts:?}");
    }

    write_spec(["a.test", "192.0.2.1", "2001:db8::1"]);
    assert_eq!(run_successfully(&arguments)["node_count"], 3);
    let config = ruvo_relay::RelayConfig::read(&output_path.join("node-2/relay.toml")).unwrap();
    assert_eq!(config.read_cluster_map().unwrap().nodes[2].peer_address, "[2001:db8::1]:7401");
    assert_eq!(std::fs::metadata(&config.tls.private_key).unwrap().permissions().mode() & 0o077, 0);
    assert!(!std::fs::read_to_string(output_path.join("client.toml")).unwrap().contains("sign_up_token"));

    let ca_key = std::fs::read(output_path.join("ca.key")).unwrap();
    assert_eq!(run_command(&arguments).0, 1);
    assert_eq!(std::fs::read(output_path.join("ca.key")).unwrap(), ca_key);
}

#[test]
fn port_of_a_stopped_node_is_not_free_for_another_program() {
    let cluster = crate::fixture::TestCluster::start();
    cluster.nodes()[0].kill().unwrap();
    // Nothing has connected to it, so no closed connection keeps it taken.
    let address = cluster.cluster_map().nodes[0].device_address.parse().unwrap();
    assert!(tokio::net::TcpSocket::new_v4().unwrap().bind(address).is_err());
    cluster.start_stopped_nodes();
}
