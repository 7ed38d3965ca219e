//! What an operator does to a serving cluster: health checks, restarts, certificate rotation and tokens.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use ruvo_cluster::LocalNode;
use ruvo_protocol::{ClientConfig, ShardId};
use ruvo_relay::{LogFormat, RelayConfig};
use ruvo_session::test_identity::TestAccount;
use serde_json::{Value, json};

use crate::device::Device;
use crate::disks::compile_library;
use crate::fixture::{PROGRAM, TestCluster, run_command, wait_for_value, wait_until};

/// Returns the status code and the body of `path` on the node's monitoring listener.
fn request_path(node: &LocalNode, path: &str) -> (u16, String) {
    let address = RelayConfig::read(&node.config_path()).unwrap().listen.monitoring.unwrap();
    let (mut socket, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(socket, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    socket.read_to_string(&mut response).unwrap();
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.to_owned())
}

pub fn try_admin(cluster: &TestCluster, arguments: &[&str]) -> (i32, Value) {
    run_command(&[&["admin", "--config", cluster.admin_config_path().to_str().unwrap()], arguments].concat())
}

/// Runs a command that writes a certificate and a key, and moves them to `<stem>.pem` and `<stem>.key`.
fn replace_credential(cluster: &TestCluster, command: &[&str], stem: &Path) {
    let [certificate, key] = ["new.pem", "new.key"].map(|extension| stem.with_extension(extension));
    let files = ["--certificate", certificate.to_str().unwrap(), "--private-key", key.to_str().unwrap()];
    cluster.run_admin(&[command, &files].concat());
    fs::rename(certificate, stem.with_extension("pem")).unwrap();
    fs::rename(key, stem.with_extension("key")).unwrap();
}

/// Returns a healthy cluster, and a path whose existence blocks the syncs of node 0.
pub fn start_with_stallable_node() -> (TestCluster, std::path::PathBuf) {
    let cluster = TestCluster::start();
    let (node, stall_path) = (&cluster.nodes()[0], cluster.directory().join("stall"));
    node.stop().unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["cluster", "start", "--node", "0", "--dir"]).arg(cluster.directory()).env("STALL_PATH", &stall_path);
    command.env("LD_PRELOAD", compile_library("cluster/stalled_sync.c", cluster.directory()));
    assert!(command.output().unwrap().status.success());
    cluster.run_admin(&["status", "--wait", "2m"]);
    (cluster, stall_path)
}

#[test]
fn stalled_disk_of_an_idle_node_does_not_count() {
    let (cluster, stall_path) = start_with_stallable_node();
    let node = &cluster.nodes()[0];
    fs::write(&stall_path, "").unwrap();
    wait_until("the refusal", || try_admin(&cluster, &["check-restart", "1"]).1.to_string().contains("stalled disk"));
    assert_ne!(cluster.run_admin(&["status"])["health"]["state"], "healthy");
    assert_eq!(request_path(node, "/readyz"), (503, "the disk does not complete the WAL's syncs\n".to_owned()));
    assert!(request_path(node, "/metrics").1.contains("ruvo_disk_stalled 1"));
    assert!(!cluster.get_node_status(0).unwrap().ready);
    cluster.run_admin(&["check-restart", "0", "--wait", "2m"]);

    fs::remove_file(stall_path).unwrap();
    cluster.run_admin(&["status", "--wait", "2m"]);
}

#[test]
fn deposed_leader_is_no_critical_fault() {
    let cluster = TestCluster::start_with(|options| options.has_partition_proxies = true);
    let shard_id = cluster.list_shard_ids()[0];
    for _ in 0..2 {
        let leader = cluster.find_leader(shard_id);
        leader.pause().unwrap();
        cluster.partition(&[leader.index()]);
        wait_until("new leaders", || cluster.run_admin(&["status"])["health"]["state"] == "degraded");
        // It missed its ticks, so it leads for another second.
        leader.resume().unwrap();
        assert_ne!(cluster.run_admin(&["status"])["health"]["state"], "critical");
        cluster.heal_partition();
        cluster.run_admin(&["status", "--wait", "2m"]);
    }
}

#[test]
fn status_check_restart_and_readyz_name_the_awaited_node() {
    let cluster = TestCluster::start();
    let nodes = cluster.nodes();
    assert_eq!(cluster.run_admin(&["status", "--wait", "2m"])["health"]["state"], "healthy");
    assert_eq!(cluster.run_admin(&["check-restart", "0"])["may_stop"], true);
    assert_eq!(try_admin(&cluster, &["check-restart", "0", "1"]).1["error"]["code"], "unsafe_restart");
    assert_eq!(try_admin(&cluster, &["check-restart", "9"]).0, 2);
    assert_eq!(["/healthz", "/readyz", "/"].map(|path| request_path(&nodes[0], path).0), [200, 200, 404]);

    nodes[2].kill().unwrap();
    wait_until("new leaders", || cluster.run_admin(&["status"])["health"]["state"] == "degraded");
    let (exit_code, result) = try_admin(&cluster, &["check-restart", "0", "--wait", "300ms"]);
    assert!(exit_code == 3 && result.to_string().contains("node 2 is unreachable"), "{result}");

    nodes[1].simulate_reboot().unwrap();
    nodes[1].start().unwrap();
    let health = wait_for_value("the wait for node 2", || {
        let health = cluster.run_admin(&["status"])["health"].take();
        let problems = health["shard_problems"].as_array().unwrap();
        (problems.len() == 1 && problems[0].to_string().contains("waiting for node 2")).then(|| health.clone())
    });
    assert_eq!((&health["state"], &health["serving_shard_count"]), (&json!("unavailable"), &json!(0)));
    let (status_code, body) = request_path(&nodes[1], "/readyz");
    assert!(status_code == 503 && body.contains("waits for node 2"), "{body}");
    assert_eq!(request_path(&nodes[1], "/healthz").0, 200);

    nodes[2].start().unwrap();
    assert_eq!(cluster.run_admin(&["status", "--wait", "2m"])["health"]["state"], "healthy");
}

#[test]
fn text_status_names_a_drained_node_and_a_stopped_cluster() {
    let cluster = TestCluster::start();
    let read_text = |arguments: &[&str], path: &Path| {
        let output = Command::new(env!("CARGO_BIN_EXE_ruvo")).args(arguments).arg(path).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    let read_status = || read_text(&["admin", "status", "--config"], &cluster.admin_config_path());
    let find_state = |node_id: &str| {
        let status = read_status();
        status.lines().find(|line| line.starts_with(node_id))?.split_whitespace().nth(2).map(str::to_owned)
    };
    run_command(&["cluster", "add-node", "--dir", cluster.directory().to_str().unwrap()]);
    cluster.run_admin(&["drain-node", "0", "--wait", "2m"]);
    wait_until("the state drained", || find_state("0 ").as_deref() == Some("drained"));

    let text = read_text(&["cluster", "stop", "--dir"], cluster.directory());
    assert!(text.contains("The cluster is stopped"), "{text}");
    assert!(read_status().contains("ready (none answered)"));
}

#[test]
fn status_names_the_causes_of_a_cluster_without_data() {
    let cluster = TestCluster::start();
    cluster.apply_to_nodes(LocalNode::wipe_disk).unwrap();
    cluster.apply_to_nodes(LocalNode::start).unwrap();
    wait_until("a problem that names --bootstrap", || {
        let health = cluster.run_admin(&["status"])["health"].take();
        ["shard_problems", "controller_problem"].iter().all(|key| health[key].to_string().contains("--bootstrap"))
    });
}

#[tokio::test]
async fn the_authority_is_replaced_without_a_restart() {
    let cluster = TestCluster::start_with(|options| options.spec.log.format = LogFormat::Json);
    let (directory, nodes) = (cluster.directory(), cluster.nodes());
    let get_node_directory = |index: usize| directory.join(format!("node-{index}"));
    let write_authorities = |text: &str| {
        for directory in (0..3).map(get_node_directory).chain([directory.to_owned()]) {
            fs::write(directory.join("ca.pem"), text).unwrap();
        }
    };
    let list_pids = || nodes.iter().map(|node| node.find_pid().unwrap()).collect::<Vec<_>>();
    let get_certificate = |index: usize| cluster.run_admin(&["status"])["nodes"][index]["certificate"].take();
    let (pids, old_serial_number) = (list_pids(), get_certificate(0)["serial_number"].take());
    let mut old_device = cluster.create_device(ShardId(0)).await;

    let old_authority = fs::read_to_string(directory.join("ca.pem")).unwrap();
    replace_credential(&cluster, &["issue-authority"], &directory.join("next"));
    let new_authority = fs::read_to_string(directory.join("next.pem")).unwrap();
    write_authorities(&format!("{new_authority}{old_authority}"));
    assert_eq!(cluster.run_admin(&["reload-certificates"])["nodes"][2]["authority_count"], 2);

    let ca_certificate = format!("{new_authority}{old_authority}");
    Device::sign_up(&ClientConfig { ca_certificate, ..cluster.client_config().clone() }, TestAccount::new(1 << 20))
        .await;

    // The old key must not sign certificates that name the new authority.
    fs::write(directory.join("ca.pem"), &new_authority).unwrap();
    let (exit_code, result) = try_admin(&cluster, &["issue-certificate", "--certificate", "x", "--private-key", "y"]);
    assert!(exit_code == 1 && result.to_string().contains("belongs to no certificate"), "{result}");
    write_authorities(&format!("{new_authority}{old_authority}"));
    replace_credential(&cluster, &["issue-certificate"], &directory.join("admin"));
    assert_eq!(get_certificate(0)["serial_number"], old_serial_number);
    fs::rename(directory.join("next.key"), directory.join("ca.key")).unwrap();
    let admin_paths = ["admin.pem", "admin.key"].map(|name| directory.join(name));
    let read_admin_credential = || admin_paths.each_ref().map(|path| fs::read(path).unwrap());
    let old_admin_credential = read_admin_credential();
    replace_credential(&cluster, &["issue-certificate"], &directory.join("admin"));
    for index in 0..3 {
        let command = ["issue-certificate", "--node", &index.to_string()];
        replace_credential(&cluster, &command, &get_node_directory(index).join("node"));
    }
    kill_process(Pid::from_raw(pids[0].unwrap() as i32).unwrap(), Signal::HUP).unwrap();
    wait_until("the reload by SIGHUP", || get_certificate(0)["serial_number"] != old_serial_number);
    cluster.run_admin(&["reload-certificates"]);

    // A node keeps its certificates if the new files would lock it out.
    fs::write(get_node_directory(1).join("ca.new"), &old_authority).unwrap();
    fs::rename(get_node_directory(1).join("ca.new"), get_node_directory(1).join("ca.pem")).unwrap();
    let (exit_code, result) = try_admin(&cluster, &["reload-certificates"]);
    assert!(exit_code == 1 && result.to_string().contains("tls.ca_certificate"), "{result}");
    assert_eq!(get_certificate(1)["authority_count"], 2);
    write_authorities(&new_authority);
    assert_eq!(cluster.run_admin(&["reload-certificates"])["nodes"][1]["authority_count"], 1);
    assert_eq!(list_pids(), pids);

    // Every node now refuses the old authority, and the nodes connect to each other with their new certificates.
    for (credential, expected_count) in [(old_admin_credential, 0), (read_admin_credential(), 3)] {
        admin_paths.iter().zip(credential).for_each(|(path, contents)| fs::write(path, contents).unwrap());
        let status = cluster.run_admin(&["status"]);
        let answered_count = (0..3).filter(|&index| status["nodes"][index]["certificate"].is_object()).count();
        assert_eq!(answered_count, expected_count, "{status}");
    }
    assert_eq!(cluster.run_admin(&["status", "--wait", "2m"])["health"]["state"], "healthy");

    let client_config = ClientConfig { ca_certificate: new_authority, ..cluster.client_config().clone() };
    let mut new_device = Device::sign_up(&client_config, TestAccount::new(0)).await;
    new_device.send_messages(&[old_device.account_id()], 0..3).await;
    assert!(
        cluster
            .run_admin(&["inspect-mailbox", &old_device.account_id().to_string()])
            .to_string()
            .contains("\"waiting_count\":3")
    );
    old_device.disconnect().await;
    // The peers of a restarted node accept its new certificate.
    nodes[0].stop().unwrap();
    nodes[0].start().unwrap();
    assert_eq!(cluster.run_admin(&["status", "--wait", "2m"])["health"]["state"], "healthy");

    let log = fs::read_to_string(nodes[1].log_path()).unwrap();
    let events: Vec<Value> = log.lines().filter_map(|line| serde_json::from_str(line).ok()).collect();
    assert!(
        events.iter().any(|event| event["message"] == "reloaded the certificates" && event["authority_count"] == 1)
    );
}

#[test]
fn inspect_token_names_why_a_token_is_refused() {
    let create_cluster = || ruvo_cluster::LocalCluster::create_temporary(crate::fixture::create_options()).unwrap();
    let (cluster, other_cluster) = (create_cluster(), create_cluster());
    let config_path = cluster.admin_config_path();
    let run =
        |arguments: &[&str]| run_command(&[&["admin", "--config", config_path.to_str().unwrap()], arguments].concat());
    let issue = |lifetime| run(&["issue-token", "--lifetime", lifetime]).1["tokens"][0].as_str().unwrap().to_owned();

    let (exit_code, result) = run(&["inspect-token", &issue("1h")]);
    assert_eq!((exit_code, &result["reusable"]), (0, &json!(false)));
    let foreign_token = other_cluster.client_config().sign_up_token.clone().unwrap();
    for (token, cause) in
        [(issue("0s"), "expired at 20"), (foreign_token, "this cluster"), ("?".to_owned(), "malformed")]
    {
        let (exit_code, result) = run(&["inspect-token", &token]);
        assert!(exit_code == 1 && result.to_string().contains(cause), "{result}");
    }
}

#[test]
fn status_waits_for_a_distant_node_that_answers_its_peers() {
    let cluster = TestCluster::start();
    let node_address = cluster.cluster_map().nodes[2].admin_address.clone();
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let map_path = cluster.admin_config_path().with_file_name("cluster.toml");
    let mut cluster_map = cluster.administrator().fetch_cluster_map();
    cluster_map.nodes[2].admin_address = proxy.local_addr().unwrap().to_string();
    fs::write(map_path, toml::to_string(&cluster_map).unwrap()).unwrap();
    let connection_count = std::sync::Arc::new(std::sync::atomic::AtomicUsize::new(0));
    let proxy_count = connection_count.clone();
    std::thread::spawn(move || {
        for mut client in proxy.incoming().flatten() {
            proxy_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            let node_address = node_address.clone();
            std::thread::spawn(move || {
                std::thread::sleep(std::time::Duration::from_secs(3));
                let mut node = std::net::TcpStream::connect(node_address)?;
                let (mut client_reader, mut node_writer) = (client.try_clone()?, node.try_clone()?);
                std::thread::spawn(move || std::io::copy(&mut client_reader, &mut node_writer));
                std::io::copy(&mut node, &mut client)
            });
        }
    });
    let status = cluster.run_admin(&["--timeout", "1m", "status"]);
    assert_eq!(status["nodes"][2]["node"]["node_id"], 2, "{status}");
    // One for the map, and one for the status.
    assert_eq!(connection_count.load(std::sync::atomic::Ordering::Relaxed), 2);
}
