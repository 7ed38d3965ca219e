//! A shard has split in one history, and has acknowledged sends for the same accounts in another.

use std::ops::Range;
use std::time::Duration;

use ruvo_cluster::LocalNode;
use ruvo_protocol::{AccountId, ShardId};
use ruvo_session::test_identity::TestAccount;

use crate::conflicts::restore_backup;
use crate::device::Device;
use crate::disks::{copy_data_directory, restore_without_shards, salvage_directory};
use crate::fixture::{TIMEOUT, TestCluster, run_command, wait_until};
use crate::operations::try_admin;

const MESSAGE_COUNT: u64 = 50;

#[tokio::test]
async fn forced_recovery_is_refused_until_the_operator_selects_a_history() {
    assert_fork_needs_a_selection(0, false).await;
}

#[tokio::test]
async fn fork_that_ends_before_the_index_of_the_split_is_no_ancestor() {
    assert_fork_needs_a_selection(3 * MESSAGE_COUNT, false).await;
}

#[tokio::test]
async fn fork_that_only_a_salvaged_log_has_is_no_ancestor() {
    assert_fork_needs_a_selection(3 * MESSAGE_COUNT, true).await;
}

/// Returns a cluster whose shard 0 waits for the operator's choice, its child, and a device for which only the parent has envelopes,
/// with their sender.
///
/// The history with the split has `padding_count` sends before it. The other one returns from a backup, or if `is_salvaged`
/// from a disk that has its sends only in the WAL.
async fn create_fork(padding_count: u64, is_salvaged: bool) -> (TestCluster, ShardId, Device, AccountId) {
    let cluster = TestCluster::start_with(|options| {
        options.spec.policy.is_balancing_enabled = false;
        options.spec.node.max_checkpoint_interval = Duration::from_secs(3600);
    });
    let disk_copy = cluster.directory().join("disk-copy");
    let [early_backup, late_backup] = ["early", "late"].map(|name| cluster.directory().join(name));
    let [early_backup, late_backup] = [&early_backup, &late_backup].map(|path| path.to_str().unwrap());
    let mut recipient = create_device_in_upper_half(&cluster).await;
    let mut sender = cluster.create_device(ShardId(0)).await;
    recipient.disconnect().await;
    cluster.run_admin(&["backup", "--output", early_backup]);
    for number in 0..MESSAGE_COUNT {
        sender.send_messages(&[recipient.account_id()], number..number + 1).await;
    }
    sender.disconnect().await;
    // A node that is ready after a restart has every committed entry on its disk.
    cluster.nodes()[0].kill().unwrap();
    cluster.start_stopped_nodes();
    copy_data_directory(&cluster, &cluster.nodes()[0], &disk_copy);
    cluster.run_admin(&["backup", "--output", late_backup]);

    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    restore_backup(&cluster, cluster.nodes(), early_backup);
    cluster.start_stopped_nodes();
    let mut other_sender = cluster.create_device(ShardId(0)).await;
    for number in 0..padding_count {
        other_sender.send_messages(&[sender.account_id()], number..number + 1).await;
    }
    other_sender.disconnect().await;
    let child_id = ShardId(cluster.run_admin(&["split-shard", "0"])["child_shard_id"].as_u64().unwrap() as u32);
    cluster.run_admin(&["status", "--wait", "2m"]);
    // The child and the map stay those of the second history, and only the parent returns to the first.
    let split_backup = cluster.directory().join("split");
    cluster.run_admin(&["backup", "--output", split_backup.to_str().unwrap()]);
    std::fs::copy(format!("{late_backup}/shard-0"), split_backup.join("shard-0")).unwrap();
    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    let omitted_ids = Vec::from_iter(is_salvaged.then_some(ShardId(0)));
    cluster.nodes().iter().for_each(|node| restore_without_shards(&cluster, node, &split_backup, &omitted_ids));
    if is_salvaged {
        assert_eq!(salvage_directory(&cluster.nodes()[0], &disk_copy, &[])[&ShardId(0)], "complete");
    }
    cluster.start().unwrap();
    cluster.wait_for_advice("recover-shard 0");
    (cluster, child_id, recipient, sender.account_id())
}

async fn assert_fork_needs_a_selection(padding_count: u64, is_salvaged: bool) {
    let (cluster, child_id, mut recipient, sender_id) = create_fork(padding_count, is_salvaged).await;
    let config_path = cluster.admin_config_path();
    let (exit_code, result) = run_command(&["admin", "--config", config_path.to_str().unwrap(), "recover-shard", "0"]);
    assert!(exit_code == 1 && result.to_string().contains("--keep parent"), "{result}");
    cluster.run_admin(&["recover-shard", "0", "--keep", "parent"]);
    let mut replicas = (0..3).flat_map(|index| cluster.get_node_state(index).unwrap().shards);
    assert!(replicas.all(|replica| replica.shard_id != child_id), "the superseded child can still serve");
    wait_until("the parent's envelopes", || {
        let account = cluster.administrator().inspect_account(recipient.account_id());
        account.is_ok_and(|account| account.mailboxes[0].waiting_count == MESSAGE_COUNT)
    });
    recipient.allows_epoch_change = true;
    recipient.catch_up().await;
    assert_eq!(recipient.received[&sender_id], Vec::from_iter(0..MESSAGE_COUNT));
}

mod known_issues {
    use super::*;

    #[tokio::test]
    #[should_panic(expected = "the envelopes of the other history are not delivered")]
    async fn envelopes_of_the_history_that_is_not_kept_are_delivered() {
        let (cluster, _, mut recipient, sender_id) = create_fork(0, false).await;
        cluster.run_admin(&["recover-shard", "0", "--keep", "child"]);
        cluster.wait_until_ready(TIMEOUT).unwrap();
        recipient.allows_epoch_change = true;
        recipient.catch_up().await;
        assert!(!recipient.resyncs.is_empty(), "the loss is silent");
        assert!(recipient.received.contains_key(&sender_id), "the envelopes of the other history are not delivered");
    }
}

#[tokio::test]
async fn parent_that_has_split_too_is_not_offered_for_the_accounts_of_the_other_child() {
    let cluster = TestCluster::start_with(|options| options.spec.policy.is_balancing_enabled = false);
    let backup_paths = ["early", "first-split", "second-split"].map(|name| cluster.directory().join(name));
    let [early_backup, first_backup, second_backup] = backup_paths.each_ref().map(|path| path.to_str().unwrap());
    let mut recipient = create_device_in_upper_half(&cluster).await;
    let mut sender = cluster.create_device(ShardId(0)).await;
    recipient.disconnect().await;
    cluster.run_admin(&["backup", "--output", early_backup]);
    for number in 0..MESSAGE_COUNT {
        sender.send_messages(&[recipient.account_id()], number..number + 1).await;
    }
    sender.disconnect().await;
    let split_and_back_up = |backup_path| {
        cluster.run_admin(&["split-shard", "0"]);
        cluster.run_admin(&["status", "--wait", "2m"]);
        cluster.run_admin(&["backup", "--output", backup_path]);
        cluster.apply_to_nodes(LocalNode::kill).unwrap();
    };
    split_and_back_up(first_backup);
    restore_backup(&cluster, cluster.nodes(), early_backup);
    cluster.start_stopped_nodes();
    split_and_back_up(second_backup);
    std::fs::copy(format!("{first_backup}/shard-0"), format!("{second_backup}/shard-0")).unwrap();
    restore_backup(&cluster, cluster.nodes(), second_backup);
    cluster.start().unwrap();
    cluster.wait_for_advice("recover-shard 0 --keep child");

    for arguments in [&["recover-shard", "0"][..], &["recover-shard", "0", "--keep", "parent"]] {
        let (exit_code, result) = try_admin(&cluster, arguments);
        assert!(exit_code == 1 && result.to_string().contains("cannot serve those accounts"), "{result}");
    }
    cluster.run_admin(&["recover-shard", "0", "--keep", "child"]);
    cluster.wait_until_ready(TIMEOUT).unwrap();
}

#[tokio::test]
async fn parent_that_is_kept_supersedes_only_its_forked_child() {
    let cluster = TestCluster::start_with(|options| options.spec.policy.is_balancing_enabled = false);
    let backup_paths = ["early", "late", "first-split", "second-split"].map(|name| cluster.directory().join(name));
    let [early_backup, late_backup, first_backup, second_backup] =
        backup_paths.each_ref().map(|it| it.to_str().unwrap());
    let last_hash = cluster.cluster_map().find_range(0).last;
    let mut forked_recipient = create_device_in_range(&cluster, last_hash / 4 + 2..last_hash / 2).await;
    let mut intact_recipient = create_device_in_upper_half(&cluster).await;
    let mut sender = cluster.create_device(ShardId(1)).await;
    forked_recipient.disconnect().await;
    intact_recipient.disconnect().await;
    let back_up = |backup_path| cluster.run_admin(&["backup", "--output", backup_path]);
    let split_parent = || {
        let child_id = ShardId(cluster.run_admin(&["split-shard", "0"])["child_shard_id"].as_u64().unwrap() as u32);
        cluster.run_admin(&["status", "--wait", "2m"]);
        child_id
    };
    let restore_with_parent = |backup_path, parent_backup_path| {
        std::fs::copy(format!("{parent_backup_path}/shard-0"), format!("{backup_path}/shard-0")).unwrap();
        cluster.apply_to_nodes(LocalNode::kill).unwrap();
        restore_backup(&cluster, cluster.nodes(), backup_path);
        cluster.start().unwrap();
        cluster.wait_for_advice("recover-shard 0");
    };
    back_up(early_backup);
    sender.send_messages(&[forked_recipient.account_id()], 0..MESSAGE_COUNT).await;
    back_up(late_backup);
    let intact_id = split_parent();
    sender.send_messages(&[intact_recipient.account_id()], 0..MESSAGE_COUNT).await;
    back_up(first_backup);

    restore_with_parent(first_backup, early_backup);
    cluster.run_admin(&["recover-shard", "0"]);
    cluster.run_admin(&["status", "--wait", "2m"]);
    let forked_id = split_parent();
    back_up(second_backup);
    restore_with_parent(second_backup, late_backup);
    let (exit_code, result) = try_admin(&cluster, &["recover-shard", "0"]);
    assert!(exit_code == 1 && result.to_string().contains(&format!("shard {forked_id} may have split")), "{result}");
    cluster.run_admin(&["recover-shard", "0", "--keep", "parent"]);
    cluster.run_admin(&["status", "--wait", "2m"]);

    let cluster_map = cluster.administrator().fetch_cluster_map();
    assert_eq!([forked_id, intact_id].map(|shard_id| cluster_map.find_group(shard_id).is_some()), [false, true]);
    for recipient in [&mut forked_recipient, &mut intact_recipient] {
        recipient.allows_epoch_change = true;
        recipient.catch_up().await;
        assert_eq!(recipient.received[&sender.account_id()], Vec::from_iter(0..MESSAGE_COUNT));
    }
}

/// Returns a device whose account a split of shard 0 gives to the child.
async fn create_device_in_upper_half(cluster: &TestCluster) -> Device {
    let range = cluster.cluster_map().find_range(0);
    create_device_in_range(cluster, range.last / 2 + 1..range.last).await
}

async fn create_device_in_range(cluster: &TestCluster, hashes: Range<u64>) -> Device {
    let is_in_range = |seed: &u128| hashes.contains(&TestAccount::derive_account_id(*seed).shard_hash());
    let account = TestAccount::new((1_000..).find(is_in_range).unwrap());
    Device::sign_up(cluster.client_config(), account).await
}

#[tokio::test]
async fn restore_does_not_override_a_survivor_that_missed_a_split() {
    let cluster = TestCluster::start_with(|options| {
        (options.node_count, options.spec.policy.is_balancing_enabled) = (6, false);
        // Log-only voters would still have the split, and pass it on.
        options.spec.policy.shard_replica_count = 3;
    });
    let (shard_nodes, backup_path) = (cluster.list_replicas(ShardId(0)), cluster.directory().join("backup"));
    let survivor = &cluster.nodes()[shard_nodes[0]];
    let mut recipient = create_device_in_upper_half(&cluster).await;
    let mut sender = cluster.create_device(ShardId(0)).await;
    recipient.disconnect().await;
    cluster.run_admin(&["backup", "--output", backup_path.to_str().unwrap()]);
    sender.send_messages(&[recipient.account_id()], 0..MESSAGE_COUNT).await;
    sender.disconnect().await;
    // A node that is ready after a restart has every committed entry on its disk.
    survivor.kill().unwrap();
    cluster.start_stopped_nodes();
    survivor.stop().unwrap();
    let child_id = ShardId(cluster.run_admin(&["split-shard", "0"])["child_shard_id"].as_u64().unwrap() as u32);
    wait_until("the other nodes to know the child", || {
        let map_version = cluster.administrator().fetch_cluster_map().version;
        let mut indexes = (0..6).filter(|index| !shard_nodes.contains(index));
        indexes.all(|index| cluster.get_node_state(index).is_some_and(|it| it.map_version >= map_version))
    });

    shard_nodes[1..].iter().for_each(|&index| cluster.nodes()[index].wipe_disk().unwrap());
    for &index in &shard_nodes[1..] {
        restore_backup(&cluster, &cluster.nodes()[index..=index], backup_path.to_str().unwrap());
    }
    cluster.start().unwrap();
    cluster.wait_for_advice("`ruvo admin recover-shard 0`, which returns the whole former range");
    assert!(cluster.administrator().inspect_shard(child_id).unwrap().iter().any(|(_, it)| it.is_ok()));
    cluster.run_admin(&["recover-shard", "0"]);
    recipient.allows_epoch_change = true;
    recipient.catch_up().await;
    assert_eq!(recipient.received[&sender.account_id()], Vec::from_iter(0..MESSAGE_COUNT));
}
