//! Disks that belong to another node, and the salvage of damaged ones.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Barrier;
use std::time::Duration;

use ruvo_cluster::{BackupManifest, LocalNode};
use ruvo_controller::ShardInfo;
use ruvo_protocol::wire::ResyncReason;
use ruvo_protocol::{NodeId, ShardId};
use ruvo_relay::admin::{AdminClient, AdminConfig, AdminNode};
use ruvo_replication::verify_backup;
use ruvo_session::test_identity::TestAccount;
use serde_json::Value;

use crate::conflicts::restore_backup;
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

pub fn read_files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match path.is_dir() {
        true => fs::read_dir(path).unwrap().flat_map(|entry| read_files(&entry.unwrap().path())).collect(),
        false => [(path.to_owned(), fs::read(path).unwrap())].into(),
    }
}

/// Returns the file that has the backlog of [`create_backlog`].
pub fn find_largest_run(node: &LocalNode) -> PathBuf {
    let paths = fs::read_dir(node.data_directory()).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.file_name().unwrap().to_str().unwrap().starts_with("run-"));
    paths.max_by_key(|path| fs::metadata(path).unwrap().len()).unwrap()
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
pub const MESSAGE_COUNT: u64 = STORED_MESSAGE_COUNT + LOGGED_MESSAGE_COUNT;

/// Returns a stopped cluster in which a recipient on shard 0 has a backlog, and its sender. The shard has split. Only
/// commands rebuild a replica.
async fn create_backlog() -> (TestCluster, Device, Device) {
    create_backlog_with(false).await
}

/// Like [`create_backlog`], with the nodes' setting `rebuilds_damaged_replicas`.
pub async fn create_backlog_with(rebuilds_damaged_replicas: bool) -> (TestCluster, Device, Device) {
    let cluster = TestCluster::start_with(|options| {
        options.spec.node.max_checkpoint_interval = Duration::from_secs(3600);
        options.spec.node.rebuilds_damaged_replicas = rebuilds_damaged_replicas;
    });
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
    salvage_directory(node, &node.data_directory().join("quarantine-1"), arguments)[&ShardId(0)].clone()
}

/// Returns the outcome for each shard.
pub fn salvage_directory(node: &LocalNode, source_path: &Path, arguments: &[&str]) -> BTreeMap<ShardId, Value> {
    let (config_path, original_files) = (node.config_path(), read_files(source_path));
    let command =
        ["admin", "salvage", "--relay-config", config_path.to_str().unwrap(), "--from", source_path.to_str().unwrap()];
    let result = run_successfully(&[&command, arguments].concat());
    assert!(read_files(source_path) == original_files, "the salvage changed its source");
    let replicas = result["replicas"].as_array().unwrap().iter();
    replicas.map(|it| (ShardId(it["shard"].as_u64().unwrap() as u32), it["outcome"].clone())).collect()
}

pub fn flip_bit(path: &Path, offset: usize) {
    let byte = fs::read(path).unwrap()[offset];
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[byte ^ 1], offset as u64).unwrap();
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

/// Returns a stopped cluster whose nodes have quarantined their disks, the sender of its backlog, and the recipient.
/// Each node's run has a flipped bit at its `offsets`.
async fn quarantine_damaged_disks(offsets: [&[usize]; 3]) -> (TestCluster, Device, Device) {
    let (cluster, sender, recipient) = create_backlog().await;
    for (node, offsets) in cluster.nodes().iter().zip(offsets) {
        offsets.iter().for_each(|&offset| flip_bit(&find_largest_run(node), offset));
        fs::write(node.data_directory().join("corrupt"), "a read found the damage").unwrap();
    }
    wait_for_quarantines(&cluster);
    cluster.nodes().iter().for_each(|node| assert_eq!(salvage_node(node, &[]), "damaged"));
    cluster.nodes().iter().for_each(|node| assert_eq!(salvage_node(node, &["--incomplete", "0"]), "incomplete"));
    (cluster, sender, recipient)
}

/// Salvages the three quarantined disks on node 0, which is stopped, and starts the cluster.
fn merge_all_disks(cluster: &TestCluster) {
    let paths = Vec::from_iter(cluster.nodes().iter().map(|node| node.data_directory().join("quarantine-1")));
    let arguments = [paths[1].to_str().unwrap(), paths[2].to_str().unwrap(), "--incomplete", "0"];
    assert_eq!(salvage_node(&cluster.nodes()[0], &arguments), "incomplete");
    cluster.start_stopped_nodes();
}

fn start_with_unmerged_copies(cluster: &TestCluster) {
    cluster.apply_to_nodes(LocalNode::start).unwrap();
    cluster.wait_for_advice("its nodes have salvaged different incomplete copies");
}

fn keep_least_damaged_copy(cluster: &TestCluster) {
    start_with_unmerged_copies(cluster);
    force_complete_recovery(cluster);
}

/// Recovers shard 0 with the answers of all of its replicas, and waits until the cluster is healthy.
fn force_complete_recovery(cluster: &TestCluster) {
    wait_until("the answers of all replicas", || {
        let plans = cluster.administrator().recover_shard(ShardId(0), &[], true);
        plans.is_ok_and(|plans| plans.iter().all(|(_, plan)| plan.abandoned_nodes.is_empty()))
    });
    cluster.run_admin(&["recover-shard", "0"]);
    cluster.run_admin(&["status", "--wait", "2m"]);
}

#[tokio::test]
async fn salvage_keeps_every_envelope_that_any_disk_has() {
    let (cluster, sender, mut recipient) =
        quarantine_damaged_disks([&[100_000], &[100_000, 200_000], &[300_000]]).await;
    merge_all_disks(&cluster);
    recipient.catch_up().await;
    assert_eq!(recipient.received[&sender.account_id()], Vec::from_iter(0..MESSAGE_COUNT));
}

#[tokio::test]
async fn salvage_on_each_node_keeps_every_envelope_that_any_disk_has() {
    let (cluster, sender, mut recipient) = quarantine_damaged_disks([&[100_000], &[200_000], &[300_000]]).await;
    start_with_unmerged_copies(&cluster);
    cluster.nodes()[0].stop().unwrap();
    merge_all_disks(&cluster);
    recipient.catch_up().await;
    assert_eq!(recipient.received[&sender.account_id()], Vec::from_iter(0..MESSAGE_COUNT));
}

#[tokio::test]
async fn merge_without_a_lost_disk_resumes_after_the_advised_recovery() {
    let (cluster, sender, mut recipient) = quarantine_damaged_disks([&[100_000], &[200_000], &[300_000]]).await;
    let nodes = cluster.nodes();
    nodes[2].wipe_disk().unwrap();
    let other_path = nodes[1].data_directory().join("quarantine-1");
    assert_eq!(salvage_node(&nodes[0], &[other_path.to_str().unwrap(), "--incomplete", "0"]), "incomplete");
    start_with_unmerged_copies(&cluster);
    cluster.wait_for_advice("If a disk is gone or this remains, then run `ruvo admin recover-shard 0`");
    force_complete_recovery(&cluster);
    recipient.catch_up().await;
    assert_eq!(recipient.received[&sender.account_id()], Vec::from_iter(0..MESSAGE_COUNT));
}

#[tokio::test]
async fn salvage_resumes_from_the_least_damaged_copy() {
    let offsets = [30_000, 100_000, 200_000, 300_000];
    let (cluster, sender, mut recipient) = quarantine_damaged_disks([&offsets[..1], &offsets, &offsets]).await;
    keep_least_damaged_copy(&cluster);
    recipient.catch_up().await;
    let missing_count = MESSAGE_COUNT - recipient.received[&sender.account_id()].len() as u64;
    assert!(missing_count < 40, "{missing_count} missing envelopes exceed one chunk");
}

#[tokio::test]
async fn salvage_of_damaged_envelopes_reports_exactly_those() {
    // Each node loses another chunk, so replicas that kept their own would differ.
    let (cluster, sender, mut recipient) = quarantine_damaged_disks([&[100_000], &[200_000], &[300_000]]).await;
    keep_least_damaged_copy(&cluster);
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

/// Copies the data directory of `node` to `output_directory`, while the node is killed.
pub fn copy_data_directory(cluster: &TestCluster, node: &LocalNode, output_directory: &Path) {
    node.kill().unwrap();
    assert!(Command::new("cp").arg("-a").args([node.data_directory(), output_directory]).status().unwrap().success());
    cluster.start_stopped_nodes();
}

/// Gives `node` the backup without the shards in `omitted_ids`, which stay omitted from it.
pub fn restore_without_shards(cluster: &TestCluster, node: &LocalNode, backup_path: &Path, omitted_ids: &[ShardId]) {
    let manifest_path = backup_path.join("backup.toml");
    let mut manifest: BackupManifest = toml::from_str(&fs::read_to_string(&manifest_path).unwrap()).unwrap();
    manifest.shards.retain(|shard| !omitted_ids.contains(&shard.shard));
    manifest.leaderless_shards.extend(omitted_ids);
    fs::write(manifest_path, toml::to_string(&manifest).unwrap()).unwrap();
    restore_backup(cluster, std::slice::from_ref(node), backup_path.to_str().unwrap());
}

/// Returns an offline device in each quarter of the range of shard 0.
async fn create_recipient_per_quarter(cluster: &TestCluster) -> Vec<Device> {
    let quarter_width = cluster.cluster_map().shards[1].first_hash / 4;
    let mut recipients = Vec::new();
    for quarter in 0..4 {
        let seed = (1_000..).find(|&seed| TestAccount::derive_account_id(seed).shard_hash() / quarter_width == quarter);
        let mut recipient = Device::sign_up(cluster.client_config(), TestAccount::new(seed.unwrap())).await;
        recipient.disconnect().await;
        recipient.allows_epoch_change = true;
        recipients.push(recipient);
    }
    recipients
}

/// Splits shard 0 into four, and returns the IDs of all shards in order of their hashes.
fn split_into_quarters(cluster: &TestCluster) -> Vec<ShardId> {
    let child_id = cluster.run_admin(&["split-shard", "0"])["child_shard_id"].to_string();
    cluster.run_admin(&["split-shard", "0"]);
    cluster.run_admin(&["split-shard", &child_id]);
    wait_until("the splits", || cluster.administrator().fetch_cluster_map().list_groups().all(ShardInfo::is_settled));
    Vec::from_iter(cluster.administrator().fetch_cluster_map().shards.iter().map(|it| it.shard_id))
}

fn recover_first_quarter(cluster: &TestCluster) {
    cluster.wait_for_advice("`ruvo admin recover-shard 0`, which resumes only this shard");
    force_complete_recovery(cluster);
}

/// Checks that every recipient has messages 0 to 9 and a new one, and that the third also has 10 to 14.
async fn assert_only_third_quarter_is_current(mut sender: Device, mut recipients: Vec<Device>) {
    let account_ids = Vec::from_iter(recipients.iter().map(Device::account_id));
    sender.allows_epoch_change = true;
    sender.send_messages(&account_ids, 15..16).await;
    for (quarter, recipient) in recipients.iter_mut().enumerate() {
        recipient.catch_up().await;
        let kept_count = if quarter == 2 { 15 } else { 10 };
        assert_eq!(
            recipient.received[&sender.account_id()],
            Vec::from_iter((0..kept_count).chain([15])),
            "quarter {quarter}"
        );
        // That of the serving child is from the restore.
        assert_eq!(Vec::from_iter(recipient.resyncs.iter().map(|it| it.reason())), [ResyncReason::EpochChanged]);
    }
}

/// A send stays in its outbox for a moment after its acknowledgement. A backup with it would deliver it to an older copy.
fn wait_for_empty_outboxes(cluster: &TestCluster) {
    wait_until("the logged progress of the sends", || {
        let mut shards = (0..3).flat_map(|index| cluster.get_node_state(index).unwrap().shards);
        shards.all(|shard| shard.outbox_operation_count == 0)
    });
}

#[tokio::test]
async fn restore_from_before_a_split_fills_the_empty_children_and_keeps_the_newer_one() {
    let cluster = TestCluster::start();
    let [older_path, newer_path] = ["older", "newer"].map(|name| cluster.directory().join(name));
    let recipients = create_recipient_per_quarter(&cluster).await;
    let account_ids = Vec::from_iter(recipients.iter().map(Device::account_id));
    let mut sender = cluster.create_device(ShardId(1)).await;
    sender.send_messages(&account_ids, 0..10).await;
    cluster.run_admin(&["backup", "--output", older_path.to_str().unwrap()]);
    let shard_ids = split_into_quarters(&cluster);
    sender.send_messages(&account_ids, 10..15).await;
    sender.disconnect().await;
    wait_for_empty_outboxes(&cluster);
    cluster.run_admin(&["backup", "--output", newer_path.to_str().unwrap()]);

    // Only the third quarter has a later copy, on node 0.
    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    fs::copy(newer_path.join("cluster.toml"), cluster.directory().join("cluster.toml")).unwrap();
    restore_without_shards(&cluster, &cluster.nodes()[0], &newer_path, &[0, 1, 3].map(|index| shard_ids[index]));
    restore_backup(&cluster, &cluster.nodes()[1..], older_path.to_str().unwrap());
    cluster.apply_to_nodes(LocalNode::start).unwrap();
    recover_first_quarter(&cluster);
    assert_only_third_quarter_is_current(sender, recipients).await;
}

#[tokio::test]
async fn salvage_from_before_a_split_fills_the_empty_children_and_keeps_the_serving_one() {
    let cluster =
        TestCluster::start_with(|options| options.spec.node.max_checkpoint_interval = Duration::from_secs(3600));
    let directory = tempfile::tempdir().unwrap();
    let [older_path, newer_path, backup_path] = ["older", "newer", "backup"].map(|name| directory.path().join(name));
    let mut recipients = create_recipient_per_quarter(&cluster).await;
    let account_ids = Vec::from_iter(recipients.iter().map(Device::account_id));
    let mut sender = cluster.create_device(ShardId(1)).await;
    for (numbers, path) in [(0..5, &older_path), (5..10, &newer_path)] {
        sender.send_messages(&account_ids, numbers).await;
        // A node that is ready after a restart has every committed entry on its disk.
        cluster.nodes()[0].kill().unwrap();
        cluster.start_stopped_nodes();
        copy_data_directory(&cluster, &cluster.nodes()[0], path);
    }
    let shard_ids = split_into_quarters(&cluster);
    sender.send_messages(&account_ids, 10..15).await;
    sender.disconnect().await;
    wait_for_empty_outboxes(&cluster);
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);

    // Only the third quarter keeps its data, so one empty child precedes it and one follows it.
    let nodes = cluster.nodes();
    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    for node in nodes {
        restore_without_shards(&cluster, node, &backup_path, &[0, 1, 3].map(|index| shard_ids[index]));
    }
    cluster.apply_to_nodes(LocalNode::start).unwrap();
    cluster.wait_for_advice("ruvo admin salvage");
    recipients[2].catch_up().await;
    recipients[2].disconnect().await;
    wait_until("three current replicas of each group with data", || {
        let shards = (0..3).filter_map(|index| cluster.get_node_state(index)).flat_map(|node| node.shards);
        shards.filter(|it| it.replica.is_current).count() == 3 * 7
    });

    // Node 2 also lacks the serving child, and gets the older copy, which is from another node.
    nodes[0].stop().unwrap();
    restore_without_shards(&cluster, &nodes[2], &backup_path, &[shard_ids[2]]);
    for (index, path, expected) in
        [(0, &newer_path, [true, true, false, true]), (0, &older_path, [false; 4]), (2, &older_path, [true; 4])]
    {
        let outcomes = salvage_directory(&nodes[index], path, &[]);
        let is_loaded = |index: usize| outcomes.get(&shard_ids[index]).is_some_and(|outcome| outcome == "complete");
        assert_eq!([0, 1, 2, 3].map(is_loaded), expected, "{outcomes:?}");
    }
    [0, 2].into_iter().for_each(|index| nodes[index].start().unwrap());
    recover_first_quarter(&cluster);

    assert_only_third_quarter_is_current(sender, recipients).await;
    assert_eq!(
        Vec::from_iter(cluster.administrator().fetch_cluster_map().shards.iter().map(|it| it.shard_id)),
        shard_ids
    );
}

#[tokio::test]
async fn salvage_replaces_an_earlier_copy_from_a_restore() {
    let cluster = TestCluster::start();
    let directory = tempfile::tempdir().unwrap();
    let [backup_path, copy_path] = ["backup", "copy"].map(|name| directory.path().join(name));
    let (mut sender, mut recipient) =
        (cluster.create_device(ShardId(0)).await, cluster.create_device(ShardId(0)).await);
    recipient.disconnect().await;
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    sender.send_messages(&[recipient.account_id()], 0..10).await;
    sender.disconnect().await;
    // A node that is ready after a restart has every committed entry on its disk.
    cluster.nodes()[0].kill().unwrap();
    cluster.start_stopped_nodes();
    copy_data_directory(&cluster, &cluster.nodes()[0], &copy_path);

    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    restore_backup(&cluster, cluster.nodes(), backup_path.to_str().unwrap());
    for expected_outcome in ["complete", "unneeded"] {
        assert_eq!(salvage_directory(&cluster.nodes()[0], &copy_path, &[])[&ShardId(0)], expected_outcome);
    }
    cluster.start_stopped_nodes();
    recipient.allows_epoch_change = true;
    recipient.catch_up().await;
    assert_eq!(recipient.received[&sender.account_id()], Vec::from_iter(0..10));
}

/// Starts `cluster`, and returns the leader of shard 0 and the path of a backup that has found damage there.
fn back_up_damaged_leader(cluster: &TestCluster) -> (&LocalNode, PathBuf) {
    cluster.start_stopped_nodes();
    let node_ids = cluster.administrator().fetch_cluster_map().shards[0].replicas.clone();
    // It is the preferred leader.
    let damaged_node = &cluster.nodes()[node_ids[0].0 as usize];
    flip_bit(&find_largest_run(damaged_node), 100_000);

    let backup_path = cluster.directory().join("backup");
    wait_until("a backup from the damaged node", || {
        drop(fs::remove_dir_all(&backup_path));
        cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
        cluster.run_admin(&["status"]).to_string().contains("it has a damaged replica")
    });
    (damaged_node, backup_path)
}

#[tokio::test]
async fn damaged_replica_is_rebuilt_alone() {
    let (cluster, sender, mut recipient) = create_backlog().await;
    let (node, _) = back_up_damaged_leader(&cluster);
    let (pid, node_id) = (node.find_pid().unwrap(), NodeId(node.index() as u32));
    let error = cluster.administrator().rebuild_replica(ShardId(1), node_id).unwrap_err();
    assert!(error.to_string().contains("no read has found damage"), "{error}");
    cluster.wait_for_advice(&format!("`ruvo admin rebuild-replica 0 --node {node_id}`"));
    cluster.run_admin(&["rebuild-replica", "0", "--node", &node_id.to_string()]);
    wait_until("a snapshot", || {
        cluster.get_node_state(node.index()).unwrap().replication.installed_snapshot_count == 1
    });
    wait_until("the rebuilt replica to lead", || cluster.find_leader(ShardId(0)).index() == node.index());
    recipient.assert_received(sender.account_id(), 0..MESSAGE_COUNT).await;
    assert_eq!(node.find_pid().unwrap(), pid);
}

#[tokio::test]
async fn rebuild_reserves_its_node_while_it_checks_the_others() {
    let (cluster, ..) = create_backlog().await;
    let (node, _) = back_up_damaged_leader(&cluster);
    // Each command then waits for this node, and is refused.
    cluster.nodes()[(node.index() + 1) % 3].pause().unwrap();
    let is_reserved = || cluster.get_node_status(node.index()).unwrap().relay.is_some_and(|it| it.is_restart_reserved);
    wait_until("a reservation", || {
        std::thread::scope(|scope| {
            let command =
                scope.spawn(|| cluster.administrator().rebuild_replica(ShardId(0), NodeId(node.index() as u32)));
            let was_reserved = std::iter::repeat_with(is_reserved).find(|&it| it || command.is_finished());
            assert!(command.join().unwrap().is_err());
            was_reserved == Some(true)
        })
    });
    assert!(!is_reserved());
}

#[tokio::test]
async fn two_damaged_replicas_are_rebuilt_from_the_third() {
    let (cluster, sender, mut recipient) = create_backlog().await;
    cluster.start_stopped_nodes();
    let list_pids = || Vec::from_iter(cluster.nodes().iter().map(|node| node.find_pid().unwrap()));
    let (pids, indexes) = (list_pids(), cluster.list_replicas(ShardId(0)));
    let client = AdminClient::new(&AdminConfig::read(&cluster.admin_config_path()).unwrap(), TIMEOUT).unwrap();
    // Both are preferred to the third as leaders.
    for &index in &indexes[..2] {
        flip_bit(&find_largest_run(&cluster.nodes()[index]), 100_000);
        let node = AdminNode::from(&cluster.cluster_map().nodes[index]);
        assert!(verify_backup(&mut client.open_backup(&node, ShardId(0), false).unwrap()).is_err());
    }
    wait_until("the undamaged replica to lead", || cluster.find_leader(ShardId(0)).index() == indexes[2]);
    let barrier = Barrier::new(2);
    let rebuild_replica = |index: usize| {
        cluster.wait_for_advice(&format!("`ruvo admin rebuild-replica 0 --node {index}`"));
        // If both were deleted at once, the shard would start an epoch.
        barrier.wait();
        wait_until("the rebuild", || cluster.administrator().rebuild_replica(ShardId(0), NodeId(index as u32)).is_ok());
        wait_until("a snapshot", || cluster.get_node_state(index).unwrap().replication.installed_snapshot_count == 1);
    };
    std::thread::scope(|scope| {
        scope.spawn(|| rebuild_replica(indexes[0]));
        rebuild_replica(indexes[1]);
    });
    cluster.run_admin(&["status", "--wait", "2m"]);
    recipient.assert_received(sender.account_id(), 0..MESSAGE_COUNT).await;
    assert_eq!(list_pids(), pids);
}

#[tokio::test]
async fn backup_reports_a_damaged_leader_and_copies_another_replica() {
    let (cluster, sender, mut recipient) = create_backlog().await;
    let (damaged_node, backup_path) = back_up_damaged_leader(&cluster);
    let (config_path, other_id) = (cluster.admin_config_path(), ((damaged_node.index() + 1) % 3).to_string());
    let (exit_code, result) =
        run_command(&["admin", "--config", config_path.to_str().unwrap(), "check-restart", &other_id]);
    assert!(exit_code != 0 && result.to_string().contains("has a damaged replica"), "{result}");
    assert!(!damaged_node.data_directory().join("corrupt").exists());

    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    restore_backup(&cluster, cluster.nodes(), backup_path.to_str().unwrap());
    cluster.start_stopped_nodes();
    recipient.catch_up().await;
    assert_eq!(
        recipient.received[&sender.account_id()],
        Vec::from_iter(0..STORED_MESSAGE_COUNT + LOGGED_MESSAGE_COUNT)
    );
}
