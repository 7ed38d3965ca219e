//! Relay nodes with wrong clocks, and the cluster's retention.

use std::process::Command;
use std::time::Duration;

use ruvo_cluster::LocalNode;
use ruvo_protocol::Now;
use ruvo_session::test_identity::TestAccount;

use crate::device::Device;
use crate::fixture::{PROGRAM, TIMEOUT, TestCluster, build_preload_library, run_command, wait_until};
use crate::sdk_device::{SdkDevice, assert_converged, run_sync_rounds, wait_for_expiry};

const DAY_S: i64 = 86_400;

/// Restarts `nodes` with clocks that are wrong by `offset_s`.
pub fn restart_nodes(cluster: &TestCluster, nodes: &[LocalNode], offset_s: i64) {
    nodes.iter().for_each(|node| node.stop().unwrap());
    let mut command = Command::new(PROGRAM);
    command.args(["cluster", "start", "--dir"]).arg(cluster.directory()).env("CLOCK_OFFSET_S", offset_s.to_string());
    command.env("LD_PRELOAD", build_preload_library(cluster.directory(), "convergence/wrong_clock.c"));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

fn enroll_devices(cluster: &TestCluster, approver: &SdkDevice) {
    approver.link_device(cluster);
    let token = cluster.run_admin(&["issue-token"])["tokens"][0].as_str().unwrap().to_owned();
    let (directory, config_path) = (tempfile::tempdir().unwrap(), cluster.client_config_path());
    let arguments = ["device", "--dir", directory.path().to_str().unwrap(), "create-account", "--token", &token];
    let (exit_code, result) = run_command(&[&arguments[..], &["--relay", config_path.to_str().unwrap()]].concat());
    assert_eq!(exit_code, 0, "{result}");
}

#[tokio::test]
async fn one_wrong_clock_does_not_reach_devices() {
    let cluster = TestCluster::start();
    let shard_id = cluster.list_shard_ids()[0];
    let index = cluster.list_replicas(shard_id)[0];
    for offset_s in [365 * DAY_S, -DAY_S] {
        restart_nodes(&cluster, &cluster.nodes()[index..=index], offset_s);
        wait_until("the preferred leader", || cluster.find_leader(shard_id).index() == index);
        let account = TestAccount::new(cluster.allocate_account_seed(shard_id));
        let device = Device::sign_up(cluster.client_config(), account).await;
        let now = Now::read_system_clocks();
        let error_ms = device.session.estimate_relay_time_ms(now.instant).unwrap().abs_diff(now.wall_time_ms);
        assert!(Duration::from_millis(error_ms) < TIMEOUT, "the relay's time is wrong by {error_ms} ms");
    }
}

#[test]
fn a_jump_of_all_clocks_expires_nothing_and_leaves_no_fault() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    friend.send(conversation_id, "queued");
    for offset_s in [365 * DAY_S, 0] {
        restart_nodes(&cluster, cluster.nodes(), offset_s);
    }
    assert!(!laptop.sync_once().resync_required);
    assert_eq!(laptop.read_texts(conversation_id), ["queued"]);
    enroll_devices(&cluster, &friend);

    friend.send(conversation_id, "expired");
    assert_eq!(cluster.run_admin(&["set-retention", "2s"])["retention"], "2s");
    wait_for_expiry();
    cluster.run_admin(&["set-retention", "30d"]);
    assert!(laptop.sync_once().resync_required);
}

#[test]
fn a_conversation_during_a_jump_of_all_clocks_continues_in_order() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    friend.send(conversation_id, "before");
    run_sync_rounds(&[&laptop, &friend]);
    restart_nodes(&cluster, cluster.nodes(), 365 * DAY_S);
    run_sync_rounds(&[&laptop]);
    laptop.send(conversation_id, "during");
    restart_nodes(&cluster, cluster.nodes(), 0);
    let texts = ["first answer", "question", "second answer"];
    for (device, text) in [&friend, &laptop, &friend].into_iter().zip(texts) {
        device.sync_once();
        device.send(conversation_id, text);
        run_sync_rounds(&[&laptop, &friend]);
    }
    assert_converged(&[&laptop, &friend], conversation_id, &[&["before", "during"], &texts[..]].concat());
}
