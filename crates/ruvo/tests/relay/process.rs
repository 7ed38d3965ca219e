//! The `ruvo relay` command, and what its crates may depend on.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use ruvo_cluster::{LocalCluster, LocalNode};
use ruvo_protocol::wire::server_message::Kind as ServerKind;
use ruvo_relay::RelayConfig;

use crate::raw_device::{RawDevice, TIMEOUT, build_cluster_options, start_cluster};

/// Runs `ruvo relay` with the configuration of `node`, and returns standard error if it fails.
fn run_relay(node: &LocalNode, arguments: &[&str]) -> Result<(), String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ruvo"));
    let output = command.args(["relay", "--config"]).arg(node.config_path()).args(arguments).output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

#[test]
fn bootstrap_refuses_a_used_or_wiped_disk() {
    let cluster = LocalCluster::create_temporary(build_cluster_options()).unwrap();
    let node = &cluster.nodes()[0];
    assert!(run_relay(node, &["--bootstrap"]).unwrap_err().contains("has been used"));
    std::fs::remove_dir_all(node.data_directory()).unwrap();
    assert!(run_relay(node, &["--bootstrap"]).unwrap_err().contains("has been used"));
}

#[test]
fn check_config_names_the_cause() {
    let cluster = LocalCluster::create_temporary(build_cluster_options()).unwrap();
    let node = &cluster.nodes()[0];
    run_relay(node, &["--check-config"]).unwrap();
    let private_key = RelayConfig::read(&node.config_path()).unwrap().tls.private_key;
    assert_eq!(private_key.metadata().unwrap().permissions().mode() & 0o777, 0o600);

    let text = std::fs::read_to_string(node.config_path()).unwrap();
    let cases = [
        ("node_id = 0", "node_id = 0\nthreads = 2", "unknown field `threads`"),
        ("node_id = 0", "node_id = 7", "node 7, which is not in the cluster map"),
        ("node_id = 0", "node_id = 1", "does not carry the name node-1."),
        ("private_key = \"", "private_key = \"missing/", "missing/"),
        ("runtime_directory = \"", "runtime_directory = \"/proc", "expected a directory on tmpfs"),
    ];
    for (original, replacement, expected_text) in cases {
        std::fs::write(node.config_path(), text.replace(original, replacement)).unwrap();
        let error = run_relay(node, &["--check-config"]).unwrap_err();
        assert!(error.contains(expected_text), "expected {expected_text:?} in {error:?}");
    }

    std::fs::write(node.config_path(), text).unwrap();
    let RelayConfig { cluster_map, listen, .. } = RelayConfig::read(&node.config_path()).unwrap();
    let map_text = std::fs::read_to_string(&cluster_map).unwrap();
    std::fs::write(cluster_map, map_text.replace(&listen.peer.to_string(), "relay-0.invalid:7401")).unwrap();
    let error = run_relay(node, &["--check-config"]).unwrap_err();
    assert!(error.contains("listen.peer is 127.0.0.1:") && error.contains("relay-0.invalid:7401"), "{error}");
}

#[test]
fn node_does_not_start_with_a_runtime_directory_outside_tmpfs() {
    let cluster = LocalCluster::create_temporary(build_cluster_options()).unwrap();
    let node = &cluster.nodes()[0];
    let text = std::fs::read_to_string(node.config_path()).unwrap();
    std::fs::write(node.config_path(), text.replace("runtime_directory = \"", "runtime_directory = \"/proc")).unwrap();
    assert!(run_relay(node, &[]).unwrap_err().contains("expected a directory on tmpfs"));
}

#[test]
fn second_process_is_refused_and_sigterm_stops_the_first() {
    let cluster = start_cluster(build_cluster_options());
    let node = &cluster.nodes()[0];
    assert!(run_relay(node, &[]).unwrap_err().contains(node.data_directory().file_name().unwrap().to_str().unwrap()));
    node.stop().unwrap();
    assert!(std::fs::read_to_string(node.log_path()).unwrap().ends_with("node 0 is stopped\n"));
}

#[test]
fn sigterm_redirects_every_device_before_the_exit() {
    let mut options = build_cluster_options();
    options.spec.transport.io_thread_count = Some(1);
    let cluster = start_cluster(options);
    for _ in 0..3 {
        let mut devices: Vec<_> = (0..40).map(|seed| RawDevice::sign_up(&cluster, seed)).collect();
        cluster.nodes()[0].stop().unwrap();
        devices.iter_mut().for_each(|device| assert!(matches!(device.receive(), Some(ServerKind::Redirect(_)))));
        cluster.start().unwrap();
        cluster.wait_until_ready(TIMEOUT).unwrap();
    }
}

#[test]
fn no_relay_crate_depends_on_decryption_code() {
    let mut command = Command::new(env!("CARGO"));
    let output = command
        .args(["tree", "--offline", "--package=ruvo-relay", "--edges=normal", "--prefix=none"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let tree = String::from_utf8(output.stdout).unwrap();
    let has_dependency = |name| tree.lines().any(|line| line.split(' ').next() == Some(name));
    for name in ["ruvo-node", "ruvo-shard", "ruvo-controller", "ruvo-replication", "ruvo-storage"] {
        assert!(has_dependency(name), "the tree does not cover {name}");
    }
    for name in ["vodozemac", "ruvo-client", "ruvo-history"] {
        assert!(!has_dependency(name), "a relay crate depends on {name}");
    }
}
