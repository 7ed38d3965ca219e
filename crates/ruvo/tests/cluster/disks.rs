//! Disks that belong to another node, and the salvage of damaged ones.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use ruvo_cluster::LocalNode;
use ruvo_protocol::ShardId;
use ruvo_protocol::wire::ResyncReason;
use ruvo_relay::admin::{AdminClient, AdminConfig, AdminNode};
use ruvo_session::test_identity::TestAccount;
use serde_json::Value;

use crate::device::Device;
use crate::fixture::{TIMEOUT, TestCluster, run_command, run_successfully, wait_until};

/// Compiles `source_name`, a path in the tests' directory, for `LD_PRELOAD`. The build needs the compiler anyway.
pub fn compile_library(source_name: &str, output_directory: &Path) -> PathBuf {
    let source_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(source_name);
    let path = output_directory.join(source_path.with_extension("so").file_name().unwrap());
    let mut command = Command::new("cc");
    command.args(["-shared", "-fPIC", "-Wall", "-Wextra", "-Werror"]).arg(source_path).arg("-o").arg(&path);
    assert!(command.status().unwrap().success());
    path
}

fn read_files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match path.is_dir() {
        true => fs::read_dir(path).unwrap().flat_map(|entry| read_files(&entry.unwrap().path())).collect(),
        false => [(path.to_owned(), fs::read(path).unwrap())].into(),
    }
}

fn swap_disks(first_node: &LocalNode, second_node: &LocalNode) {
    let temporary_path = first_node.data_directory().with_extension("swapped");
    fs::rename(first_node.data_directory(), &temporary_path).unwrap();
    fs::rename(second_node.data_directory(), first_node.data_directory()).unwrap();
    fs::rename(temporary_path, second_node.data_directory()).unwrap();
}

#[tokio::test]
async fn disk_of_another_node_is_refused_unchanged_also_without_its_owner_file() {
    let cluster = TestCluster::start_with(|options| options.node_count = 6);
    let shard_id = cluster.list_shard_ids()[0];
    let (mut sender, mut recipient) = (cluster.create_device(shard_id).await, cluster.create_device(shard_id).await);
    recipient.disconnect().await;
    sender.send_messages(&[recipient.account_id()], 0..10).await;
    let backup_path = cluster.directory().join("backup");
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    cluster.apply_to_nodes(LocalNode::simulate_reboot).unwrap();

    let (node, other_node) = (&cluster.nodes()[0], &cluster.nodes()[3]);
    let config_path = node.config_path();
    let (config, backup) = (config_path.to_str().unwrap(), backup_path.to_str().unwrap());
    let assert_refused = |disk_owner: &str| {
        let original_files = read_files(node.data_directory());
        for (arguments, expected_text) in [
            (&["relay", "--config", config][..], disk_owner),
            (&["relay", "--config", config, "--bootstrap"], "only a new node can be bootstrapped"),
            (&["admin", "restore", "--backup", backup, "--relay-config", config], disk_owner),
        ] {
            let (exit_code, result) = run_command(arguments);
            assert!(exit_code == 1 && result.to_string().contains(expected_text), "{arguments:?}: {result}");
            assert!(read_files(node.data_directory()) == original_files, "{arguments:?} changed the disk");
        }
    };
    swap_disks(node, other_node);
    assert_refused("is the disk of node 3 of cluster");
    cluster.nodes().iter().for_each(|node| fs::remove_file(node.data_directory().join("owner")).unwrap());
    assert_refused("which node 0 does not have");

    swap_disks(node, other_node);
    cluster.start_stopped_nodes();
    recipient.assert_received(sender.account_id(), 0..10).await;
    assert!(recipient.resyncs.is_empty());
    assert!(cluster.nodes().iter().all(|node| node.data_directory().join("owner").exists()));
}

/// The backlog that each store has. The WALs have `LOGGED_MESSAGE_COUNT` more.
const STORED_MESSAGE_COUNT: u64 = 200;
const LOGGED_MESSAGE_COUNT: u64 = 5;

/// Returns a stopped cluster in which a recipient on shard 0 has a backlog, and its sender. The shard has split.
async fn create_backlog() -> (TestCluster, Device, Device) {
    let cluster =
        TestCluster::start_with(|options| options.spec.node.max_checkpoint_interval = Duration::from_secs(3600));
    cluster.run_admin(&["split-shard", "0"]);
    let cluster_map = cluster.administrator().fetch_cluster_map();
    let is_on_shard_0 =
        |seed: &u128| cluster_map.find_shard(TestAccount::derive_account_id(*seed).shard_hash()).shard_id.0 == 0;
    let account = TestAccount::new((1_000..).find(is_on_shard_0).unwrap());
    let mut recipient = Device::sign_up(cluster.client_config(), account).await;
    let mut sender = cluster.create_device(cluster.list_shard_ids()[1]).await;
    recipient.disconnect().await;
    sender.body_bytes = 2_000;
    sender.send_messages(&[recipient.account_id()], 0..STORED_MESSAGE_COUNT).await;
    let committed_index = |node: &Value| node["replica"]["commit_index"].as_u64();
    let index = cluster.run_admin(&["inspect-shard", "0"])["replicas"]
        .as_array()
        .unwrap()
        .iter()
        .filter_map(committed_index)
        .max();
    let client = AdminClient::new(&AdminConfig::read(&cluster.admin_config_path()).unwrap(), TIMEOUT).unwrap();
    for node in cluster_map.list_members().map(AdminNode::from) {
        wait_until("a checkpoint", || {
            client.request_checkpoint(&node, ShardId(0)).unwrap();
            Some(client.inspect_shard(&node, ShardId(0)).unwrap().replica.checkpoint_index) >= index
        });
    }
    sender
        .send_messages(&[recipient.account_id()], STORED_MESSAGE_COUNT..STORED_MESSAGE_COUNT + LOGGED_MESSAGE_COUNT)
        .await;
    sender.disconnect().await;
    cluster.apply_to_nodes(LocalNode::stop).unwrap();
    (sender.allows_epoch_change, recipient.allows_epoch_change) = (true, true);
    (cluster, sender, recipient)
}

/// Starts the nodes, which quarantine their disks, and stops them once `status` names the command.
fn wait_for_quarantines(cluster: &TestCluster) {
    cluster.apply_to_nodes(LocalNode::start).unwrap();
    wait_until("empty replicas", || cluster.run_admin(&["status"]).to_string().contains("ruvo admin salvage"));
    cluster.apply_to_nodes(LocalNode::stop).unwrap();
}

/// Returns the outcome for shard 0.
fn salvage_node(node: &LocalNode, arguments: &[&str]) -> Value {
    let (config_path, source_path) = (node.config_path(), node.data_directory().join("quarantine-1"));
    let original_files = read_files(&source_path);
    let command =
        ["admin", "salvage", "--relay-config", config_path.to_str().unwrap(), "--from", source_path.to_str().unwrap()];
    let mut result = run_successfully(&[&command, arguments].concat());
    assert!(read_files(&source_path) == original_files, "the salvage changed its source");
    result["replicas"][0]["outcome"].take()
}

fn flip_bit(path: &Path, offset: usize) {
    let mut contents = fs::read(path).unwrap();
    contents[offset] ^= 1;
    fs::write(path, contents).unwrap();
}

#[tokio::test]
async fn salvage_of_disks_with_damaged_wals_loses_no_envelope() {
    let (cluster, mut sender, mut recipient) = create_backlog().await;
    for node in cluster.nodes() {
        let is_segment = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with("wal-");
        flip_bit(&read_files(node.data_directory()).into_keys().find(is_segment).unwrap(), 40);
    }
    wait_for_quarantines(&cluster);
    cluster.nodes().iter().for_each(|node| assert_eq!(salvage_node(node, &[]), "complete"));
    assert_eq!(salvage_node(&cluster.nodes()[0], &[]), "unneeded");
    cluster.start_stopped_nodes();

    let message_count = STORED_MESSAGE_COUNT + LOGGED_MESSAGE_COUNT;
    sender.send_messages(&[recipient.account_id()], message_count..message_count + 1).await;
    recipient.catch_up().await;
    assert_eq!(recipient.received[&sender.account_id()], Vec::from_iter(0..=message_count));
    assert_eq!(Vec::from_iter(recipient.resyncs.iter().map(|resync| resync.reason())), [ResyncReason::EpochChanged]);
}

#[tokio::test]
async fn salvage_of_damaged_envelopes_reports_exactly_those() {
    let (cluster, sender, mut recipient) = create_backlog().await;
    for node in cluster.nodes() {
        // Each node loses another chunk, so replicas that kept their own would differ.
        flip_bit(&node.data_directory().join("values-0000000000000000"), 100_000 * (node.index() + 1));
        fs::write(node.data_directory().join("corrupt"), "a read found the damage").unwrap();
    }
    wait_for_quarantines(&cluster);
    cluster.nodes().iter().for_each(|node| assert_eq!(salvage_node(node, &[]), "damaged"));
    cluster.nodes().iter().for_each(|node| assert_eq!(salvage_node(node, &["--incomplete", "0"]), "incomplete"));
    cluster.start_stopped_nodes();

    recipient.catch_up().await;
    let [epoch_change, gap] = &recipient.resyncs[..] else { panic!("{:?}", recipient.resyncs) };
    assert_eq!((epoch_change.reason(), gap.senders_incomplete), (ResyncReason::EpochChanged, true));
    let missing_numbers = gap.first_missing_sequence - 1..gap.resume_cursor.as_ref().unwrap().sequence;
    assert!((1..40).contains(&missing_numbers.clone().count()), "{missing_numbers:?} exceeds one chunk");
    let expected_numbers =
        (0..STORED_MESSAGE_COUNT + LOGGED_MESSAGE_COUNT).filter(|number| !missing_numbers.contains(number));
    assert_eq!(recipient.received[&sender.account_id()], Vec::from_iter(expected_numbers));
    let count_snapshots = |index| cluster.get_node_state(index).unwrap().replication.installed_snapshot_count;
    assert!((0..3).map(count_snapshots).sum::<u64>() >= 2, "two replicas must have taken the state of the third");
}
