//! Shards continue without one full disk. With more, they refuse sends, keep delivering and trimming, and recover with the space.

use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use ruvo_cluster::{LocalCluster, LocalNode};
use ruvo_controller::CONTROLLER_SHARD_ID;
use ruvo_protocol::wire::ErrorCode;
use ruvo_protocol::{FEATURE_VERSION, ShardId};
use ruvo_relay::RelayConfig;
use ruvo_session::test_identity::TestAccount;

use crate::device::Device;
use crate::fixture::{TestCluster, create_options, wait_until, write_feature_version};
use crate::membership::{count_replicas, send_until};
use crate::operations::try_admin;
use crate::restarts::Conversation;

/// The last feature version whose checkpoints copy a body for each device, or are compact.
const CHUNK_FEATURE_VERSION: u32 = 3;
/// Names the tmpfs, in the process that runs in the mount namespace.
const MOUNT_PATH_VARIABLE: &str = "RUVO_TEST_MOUNT_PATH";

/// Returns a cluster on a small tmpfs. Outside of its mount namespace, runs the calling test inside and returns `None`.
fn start_cluster_on_tmpfs(size: &str, node_count: usize) -> Option<TestCluster> {
    start_cluster_with_checkpoints(size, node_count, 4 << 20, Duration::from_secs(1), FEATURE_VERSION)
}

/// Like [`start_cluster_on_tmpfs`] with three nodes, before their upgrade is finalized.
fn start_cluster_with_chunks(size: &str) -> Option<TestCluster> {
    start_cluster_with_checkpoints(size, 3, 4 << 20, Duration::from_secs(1), CHUNK_FEATURE_VERSION)
}

fn start_cluster_with_checkpoints(
    size: &str,
    node_count: usize,
    checkpoint_bytes: usize,
    max_checkpoint_interval: Duration,
    feature_version: u32,
) -> Option<TestCluster> {
    if let Some(mount_path) = std::env::var_os(MOUNT_PATH_VARIABLE) {
        let mut options = create_options();
        options.node_count = node_count;
        options.spec.node.checkpoint_bytes = checkpoint_bytes;
        options.spec.node.max_checkpoint_interval = max_checkpoint_interval;
        // Other processes see no subdirectory of the tmpfs, and would end the port reservations of a cluster in one.
        let open_cluster = || LocalCluster::create_or_open(Path::new(&mount_path), options.clone()).unwrap();
        write_feature_version(&open_cluster(), feature_version);
        return Some(TestCluster::start_cluster(open_cluster()));
    }
    let directory = tempfile::tempdir().unwrap();
    let create_command = || {
        let script = format!(r#"mount -t tmpfs -o size={size} tmpfs "${MOUNT_PATH_VARIABLE}" && exec "$@""#);
        let mut command = Command::new("unshare");
        command.args(["--map-current-user", "--keep-caps", "--mount", "sh", "-c", &script, "sh"]);
        command.env(MOUNT_PATH_VARIABLE, directory.path());
        command
    };
    if !create_command().arg("true").output().is_ok_and(|output| output.status.success()) {
        writeln!(std::io::stderr(), "skipped: this user cannot mount a tmpfs in a mount namespace").unwrap();
        return None;
    }
    let test_name = std::thread::current().name().unwrap().to_owned();
    let output = create_command().arg(std::env::current_exe().unwrap()).args(["--exact", &test_name]).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains("1 passed"), "{report}");
    None
}

/// Asserts that no node has exited, and removes the sync counters, which are not on the tmpfs.
fn check_and_remove_nodes(cluster: &TestCluster) {
    cluster.apply_to_nodes(|node| node.check_running().and_then(|()| node.kill())).unwrap();
    let runtime_directory = RelayConfig::read(&cluster.nodes()[0].config_path()).unwrap().runtime_directory;
    std::fs::remove_dir_all(runtime_directory.parent().unwrap()).unwrap();
}

fn is_refused_for_disk_space(device: &Device) -> bool {
    device.deferrals.iter().any(|error| error.code() == ErrorCode::DiskFull)
}

/// Restarts node 0 with its data on a tmpfs of its own.
fn separate_first_disk(cluster: &TestCluster) -> &LocalNode {
    let node = &cluster.nodes()[0];
    separate_disk(cluster, node);
    node
}

fn separate_disk(cluster: &TestCluster, node: &LocalNode) {
    node.kill().unwrap();
    let script = r#"mv "$1" "$1.old" && mkdir "$1" && mount -t tmpfs -o size=256m tmpfs "$1" &&
        cp -a --sparse=never "$1.old/." "$1""#;
    assert!(Command::new("sh").args(["-c", script, "sh"]).arg(node.data_directory()).status().unwrap().success());
    cluster.start_stopped_nodes();
}

/// Returns the suspended replicas of node 0, if it answers.
fn count_suspended_replicas(cluster: &TestCluster) -> Option<usize> {
    cluster.get_node_state(0).map(|node| node.shards.iter().filter(|shard| shard.replica.is_suspended).count())
}

/// Measures the longest interval between answers of nodes 1 and 2, as evidence of a stall that does not rely on their own verdict.
struct StallMonitor {
    stop_sender: Option<mpsc::Sender<()>>,
    thread: Option<JoinHandle<Duration>>,
}

impl StallMonitor {
    fn start(cluster: Arc<TestCluster>) -> Self {
        let (stop_sender, receiver) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            let (mut longest_stall, mut answered_at) = (Duration::ZERO, Instant::now());
            while receiver.recv_timeout(Duration::from_millis(50)) == Err(mpsc::RecvTimeoutError::Timeout) {
                (1..3).for_each(|index| drop(cluster.get_node_status(index)));
                longest_stall = longest_stall.max(std::mem::replace(&mut answered_at, Instant::now()).elapsed());
            }
            longest_stall.max(answered_at.elapsed())
        });
        Self { stop_sender: Some(stop_sender), thread: Some(thread) }
    }

    fn stop(&mut self) -> Option<Duration> {
        self.stop_sender = None;
        self.thread.take()?.join().ok()
    }
}

/// The test's thread must drop the cluster, which prints the logs of a failure.
impl Drop for StallMonitor {
    fn drop(&mut self) {
        self.stop();
    }
}

fn fill_disk(filler_path: &Path) {
    let mut filler = std::fs::File::options().create(true).append(true).open(filler_path).unwrap();
    while filler.write_all(&[1; 4096]).is_ok() {}
}

#[tokio::test]
async fn shards_continue_without_one_full_disk_which_restarts_and_catches_up() {
    let Some(cluster) = start_cluster_on_tmpfs("1500m", 3).map(Arc::new) else { return };
    let mut conversation = Conversation::create(&cluster).await;
    let node = separate_first_disk(&cluster);
    conversation.send_messages(100).await;

    let filler_path = node.data_directory().join("filler");
    let shard_count = cluster.list_shard_ids().len();
    conversation.sender.body_bytes = 50_000;
    // Without the reserve, the sends before the suspension exhaust the WAL.
    std::fs::remove_file(node.data_directory().join("reserve")).unwrap();
    let mut stall_monitor = StallMonitor::start(Arc::clone(&cluster));
    for restarts in [false, true] {
        fill_disk(&filler_path);
        if restarts {
            node.kill().unwrap();
            node.start().unwrap();
        }
        conversation.send_messages(100).await;
        wait_until("the suspension", || count_suspended_replicas(&cluster) == Some(shard_count));
        conversation.send_messages(100).await;
        conversation.assert_delivered().await;
    }
    // If a busy machine stalls another node for over a second, the quorum needs the full disk.
    let longest_stall = stall_monitor.stop().unwrap();
    let logs = [1, 2].map(|index| std::fs::read_to_string(cluster.nodes()[index].log_path()).unwrap()).concat();
    for error in conversation.sender.deferrals.iter().filter(|error| error.code() == ErrorCode::DiskFull) {
        let shard_id = error.message.split(' ').nth(1).unwrap();
        assert!(logs.contains(&format!("shard={shard_id} quorum_space=NoQuorum")), "{error:?}");
        assert!(longest_stall >= Duration::from_millis(200), "no node stalled beyond {longest_stall:?}: {error:?}");
    }

    std::fs::remove_file(filler_path).unwrap();
    assert_first_node_rejoins_quorum(&cluster, &mut conversation, "the catch-up").await;
    check_and_remove_nodes(&cluster);
}

/// Gives node 0 a small disk, fills it with envelopes until its replicas are suspended, and then trims those.
async fn fill_first_disk_and_trim(cluster: &TestCluster) -> Conversation {
    let mut conversation = Conversation::create(cluster).await;
    fill_first_disk(cluster, &mut conversation).await;
    trim_mailboxes(cluster, &mut conversation).await;
    conversation
}

async fn fill_first_disk(cluster: &TestCluster, conversation: &mut Conversation) {
    separate_first_disk(cluster);
    conversation.sender.body_bytes = 50_000;
    let shard_count = cluster.list_shard_ids().len();
    while count_suspended_replicas(cluster) != Some(shard_count) {
        if cluster.get_node_state(0).is_some_and(|node| node.is_disk_low) {
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
        conversation.send_messages(10).await;
    }
}

async fn trim_mailboxes(cluster: &TestCluster, conversation: &mut Conversation) {
    conversation.assert_delivered().await;
    for recipient in &mut conversation.recipients {
        cluster.trim_mailbox(recipient, conversation.sender.session.completed_sequence()).await;
    }
}

#[tokio::test]
async fn suspended_replica_that_misses_a_split_gets_the_trims_of_the_child() {
    let Some(cluster) = start_cluster_on_tmpfs("3000m", 3) else { return };
    let mut conversation = Conversation::create(&cluster).await;
    let range = cluster.cluster_map().find_range(0);
    let is_in_upper_half =
        |&seed: &u128| (range.last / 2 + 1..=range.last).contains(&TestAccount::derive_account_id(seed).shard_hash());
    let mut recipient =
        Device::sign_up(cluster.client_config(), TestAccount::new((1_000..).find(is_in_upper_half).unwrap())).await;
    recipient.disconnect().await;
    conversation.recipients = vec![recipient];
    fill_first_disk(&cluster, &mut conversation).await;
    cluster.run_admin(&["split-shard", "0"]);
    trim_mailboxes(&cluster, &mut conversation).await;
    assert_first_node_rejoins_quorum(&cluster, &mut conversation, "the trims").await;
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn disk_without_a_free_block_deletes_trimmed_envelopes() {
    let Some(cluster) = start_cluster_on_tmpfs("3000m", 3) else { return };
    let mut conversation = Conversation::create(&cluster).await;
    let node = separate_first_disk(&cluster);
    // These have 90 MB, so their deletion makes the disk normal. Each checkpoint keeps the WAL from growing.
    conversation.sender.body_bytes = 50_000;
    for _ in 0..6 {
        conversation.send_messages(300 / conversation.recipients.len() as u64).await;
        wait_until("the checkpoints", || {
            let shards = cluster.get_node_state(0).unwrap().shards;
            let mut shards = shards.iter().filter(|it| it.shard_id != CONTROLLER_SHARD_ID);
            shards.all(|it| it.replica.checkpoint_index == it.replica.last_index)
        });
    }
    fill_disk(&node.data_directory().join("filler"));
    let shard_count = cluster.list_shard_ids().len();
    wait_until("the disk level", || cluster.get_node_state(0).is_some_and(|node| node.is_disk_low));
    conversation.sender.body_bytes = 100;
    while count_suspended_replicas(&cluster) != Some(shard_count) {
        conversation.send_messages(1).await;
    }
    trim_mailboxes(&cluster, &mut conversation).await;
    assert_first_node_rejoins_quorum(&cluster, &mut conversation, "the trims").await;
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn disk_that_its_own_backlog_fills_recovers_when_the_other_replicas_trim_it() {
    let Some(cluster) = start_cluster_on_tmpfs("3000m", 3) else { return };
    let mut conversation = fill_first_disk_and_trim(&cluster).await;
    assert_first_node_rejoins_quorum(&cluster, &mut conversation, "the trims").await;
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn disk_that_its_own_backlog_fills_is_rebuilt_after_an_operator_empties_it() {
    let Some(cluster) = start_cluster_on_tmpfs("3000m", 3) else { return };
    let mut conversation = fill_first_disk_and_trim(&cluster).await;
    let node = &cluster.nodes()[0];
    node.kill().unwrap();
    let mut deletion = Command::new("find");
    assert!(deletion.arg(node.data_directory()).args(["-mindepth", "1", "-delete"]).status().unwrap().success());
    cluster.start_stopped_nodes();
    assert_first_node_rejoins_quorum(&cluster, &mut conversation, "the rebuild").await;
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn node_that_stays_full_is_emptied_survives_a_reboot_and_is_refilled() {
    let Some(cluster) = start_cluster_on_tmpfs("1500m", 4) else { return };
    let mut conversation = Conversation::create(&cluster).await;
    let node = separate_first_disk(&cluster);
    cluster.run_admin(&["set-policy", "dead_node_timeout=4s"]);
    let filler_path = node.data_directory().join("filler");
    fill_disk(&filler_path);
    send_until(&cluster, &mut conversation, |map| count_replicas(map, 0) == 0).await;
    node.check_running().unwrap();

    node.simulate_reboot().unwrap();
    fill_disk(&filler_path);
    let read_log = || std::fs::read_to_string(node.log_path()).unwrap();
    let log_length = read_log().len();
    std::thread::scope(|scope| {
        scope.spawn(|| node.start().unwrap());
        wait_until("the start to wait for space", || read_log()[log_length..].contains("the disk is full"));
        std::fs::remove_file(filler_path).unwrap();
    });
    send_until(&cluster, &mut conversation, |map| count_replicas(map, 0) > 0).await;
    conversation.assert_delivered().await;
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn disk_that_another_program_fills_delivers_and_then_recovers() {
    let Some(cluster) = start_cluster_on_tmpfs("256m", 3) else { return };
    let mut conversation = Conversation::create(&cluster).await;
    conversation.send_messages(2000).await;

    let filler_path = cluster.directory().join("filler");
    fill_disk(&filler_path);
    wait_until("the disk level", || {
        (0..3).all(|index| cluster.get_node_state(index).is_some_and(|node| node.is_disk_low))
    });
    conversation.assert_delivered().await;
    conversation.queue_messages(10);
    conversation.sender.run_until(is_refused_for_disk_space).await;
    let recipient = &mut conversation.recipients[0];
    recipient.disconnect().await;
    wait_until("the trim", || {
        let result = cluster.run_admin(&["inspect-mailbox", &recipient.account_id().to_string()]);
        result["mailboxes"][0]["trimmed_sequence"] == 2000
    });
    assert!(
        !conversation.sender.run_for(Duration::from_secs(3), |device| device.session.completed_sequence() > 2000).await
    );
    let (device_directory, config_path) =
        (tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), cluster.client_config_path());
    let (directory, config) = (device_directory.path().to_str().unwrap(), config_path.to_str().unwrap());
    let (_, result) = crate::fixture::run_command(&[
        "device",
        "--dir",
        directory,
        "--timeout",
        "20s",
        "create-account",
        "--relay",
        config,
    ]);
    assert!(result.to_string().contains("disk_full: shard"), "{result}");

    std::fs::remove_file(filler_path).unwrap();
    conversation.sender.complete_sends().await;
    conversation.assert_delivered().await;
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn disk_without_inodes_refuses_sends_and_then_recovers() {
    let Some(cluster) = start_cluster_on_tmpfs("500m,nr_inodes=2000", 3) else { return };
    let mut conversation = Conversation::create(&cluster).await;
    conversation.send_messages(100).await;

    let filler_directory = cluster.directory().join("filler");
    std::fs::create_dir(&filler_directory).unwrap();
    (0..).find(|index: &u32| std::fs::write(filler_directory.join(index.to_string()), "").is_err());
    wait_until("the disk level", || {
        (0..3).all(|index| cluster.get_node_state(index).is_some_and(|node| node.is_disk_low))
    });
    conversation.assert_delivered().await;
    conversation.queue_messages(10);
    conversation.sender.run_until(is_refused_for_disk_space).await;

    std::fs::remove_dir_all(filler_directory).unwrap();
    conversation.sender.complete_sends().await;
    conversation.assert_delivered().await;
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn disk_that_a_backlog_fills_recovers_when_the_backlog_is_trimmed() {
    let Some(cluster) = start_cluster_on_tmpfs("1500m", 3) else { return };
    let shard_id = cluster.list_shard_ids()[0];
    let (mut sender, mut recipient) = (cluster.create_device(shard_id).await, cluster.create_device(shard_id).await);
    recipient.disconnect().await;
    sender.body_bytes = 100_000;
    let mut message_count = 0;
    while !is_refused_for_disk_space(&sender) {
        sender.queue_messages(&[recipient.account_id()], message_count..message_count + 10);
        message_count += 10;
        sender
            .run_until(|device| {
                device.session.completed_sequence() == message_count || is_refused_for_disk_space(device)
            })
            .await;
    }

    recipient.catch_up().await;
    recipient.disconnect().await;
    sender.send_messages(&[recipient.account_id()], message_count..message_count + 10).await;
    recipient.assert_received(sender.account_id(), 0..message_count + 10).await;
    // On a disk without any space, the checkpoint that frees the trimmed envelopes could not be written.
    for node in cluster.nodes() {
        assert!(!std::fs::read_to_string(node.log_path()).unwrap().contains("a write waits for space"));
    }
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn group_messages_whose_copies_exceed_the_disks_are_refused_until_the_trims() {
    let Some(cluster) = start_cluster_with_chunks("500m") else { return };
    cluster.nodes().iter().for_each(|node| separate_disk(&cluster, node));
    let mut sender = cluster.create_device(cluster.list_shard_ids()[0]).await;
    let mut recipients = create_offline_devices(&cluster, &cluster.list_shard_ids(), 120).await;
    // The copies have 360 MB, and each disk has 256 MiB.
    let (account_ids, message_count) = (Vec::from_iter(recipients.iter().map(Device::account_id)), 25);
    sender.body_bytes = 120_000;
    sender.queue_messages(&account_ids, 0..message_count);
    sender.run_until(is_refused_for_disk_space).await;

    while sender.session.completed_sequence() < message_count {
        acknowledge_envelopes(&mut recipients).await;
        sender.run_for(Duration::from_secs(5), |device| device.session.completed_sequence() == message_count).await;
    }
    recipients[0].assert_received(sender.account_id(), 0..message_count).await;
    for node in cluster.nodes() {
        assert!(!std::fs::read_to_string(node.log_path()).unwrap().contains("a write waits for space"));
    }
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn copies_that_exceed_one_disk_suspend_no_replica_before_their_trims() {
    let Some(cluster) =
        start_cluster_with_checkpoints("3000m", 3, 48 << 20, Duration::from_secs(3_600), CHUNK_FEATURE_VERSION)
    else {
        return;
    };
    let node = separate_first_disk(&cluster);
    let (_sender, mut recipients) = send_excess_copies(&cluster).await;
    // Exceeds the delay of a suspension.
    tokio::time::sleep(Duration::from_secs(4)).await;

    // The restarted replica is not current, so its catch-up must not be throttled either.
    node.kill().unwrap();
    node.start().unwrap();
    acknowledge_envelopes(&mut recipients).await;
    wait_until("the trims", || cluster.get_node_state(0).is_some_and(|node| node.ready && !node.is_disk_low));
    assert!(!std::fs::read_to_string(node.log_path()).unwrap().contains("the replica is suspended"));
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn disks_that_copies_exceed_get_space_from_the_trims_of_stored_envelopes() {
    let Some(cluster) = start_cluster_with_chunks("500m") else { return };
    let (mut sender, mut recipients) = block_checkpoints(&cluster).await;
    let account_ids = Vec::from_iter(recipients.iter().map(Device::account_id));
    acknowledge_envelopes(&mut recipients[..20]).await;
    sender.send_messages(&account_ids[..1], 61..62).await;
    recipients[20].assert_received(sender.account_id(), 60..61).await;
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn split_on_disks_that_copies_exceed_completes_after_the_trims() {
    let Some(cluster) = start_cluster_with_chunks("500m") else { return };
    let (sender, mut recipients) = block_checkpoints(&cluster).await;
    let (shard_ids, replica_count) = (cluster.list_shard_ids(), cluster.get_node_state(0).unwrap().shards.len());
    // The wait may time out, and exceeds the delay of a split's proposal.
    try_admin(&cluster, &["split-shard", &shard_ids[0].to_string(), "--wait", "5s"]);

    recipients[20].assert_received(sender.account_id(), 60..61).await;
    acknowledge_envelopes(&mut recipients[..20]).await;
    wait_until("the split", || cluster.get_node_state(0).is_some_and(|node| node.shards.len() > replica_count));
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn copies_that_exceed_the_disks_prevent_no_backup_and_outlast_a_restart() {
    let Some(cluster) = start_cluster_with_chunks("500m") else { return };
    let (sender, mut recipients) = block_checkpoints(&cluster).await;
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    cluster.run_admin(&["backup", "--output", directory.path().to_str().unwrap()]);

    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    cluster.apply_to_nodes(LocalNode::start).unwrap();
    recipients[999].assert_received(sender.account_id(), 60..61).await;
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn follower_whose_copies_exceed_its_disk_applies_traffic_a_split_and_gradual_trims() {
    let Some(cluster) = start_cluster_with_chunks("3000m") else { return };
    let node = separate_first_disk(&cluster);
    let (mut sender, mut recipients) = send_excess_copies(&cluster).await;
    let (shard_id, replica_count) = (cluster.list_shard_ids()[0], cluster.get_node_state(0).unwrap().shards.len());
    // These acknowledged envelopes exceed the memory limit of 12 MiB.
    let mut online_recipient = cluster.create_device(shard_id).await;
    for first_number in (20..170).step_by(10) {
        sender.send_messages(&[online_recipient.account_id()], first_number..first_number + 10).await;
        online_recipient.catch_up().await;
    }
    cluster.run_admin(&["split-shard", &shard_id.to_string()]);
    wait_until("the split", || cluster.get_node_state(0).is_some_and(|node| node.shards.len() > replica_count));

    for recipients in recipients.chunks_mut(12) {
        acknowledge_envelopes(recipients).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    wait_until("the trims", || cluster.get_node_state(0).is_some_and(|node| node.ready && !node.is_disk_low));
    assert!(!std::fs::read_to_string(node.log_path()).unwrap().contains("the replica is suspended"));
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn group_messages_whose_copies_would_exceed_the_disks_are_stored_once() {
    let Some(cluster) = start_cluster_on_tmpfs("500m", 3) else { return };
    cluster.nodes().iter().for_each(|node| separate_disk(&cluster, node));
    let mut sender = cluster.create_device(cluster.list_shard_ids()[0]).await;
    let mut recipients = create_offline_devices(&cluster, &cluster.list_shard_ids(), 120).await;
    // The copies would have 360 MB, and each disk has 256 MiB.
    sender.body_bytes = 120_000;
    sender.send_messages(&Vec::from_iter(recipients.iter().map(Device::account_id)), 0..25).await;
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    cluster.run_admin(&["backup", "--output", directory.path().to_str().unwrap()]);

    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    cluster.apply_to_nodes(LocalNode::start).unwrap();
    recipients[119].assert_received(sender.account_id(), 0..25).await;
    assert!(!is_refused_for_disk_space(&sender));
    for node in cluster.nodes() {
        assert!(!std::fs::read_to_string(node.log_path()).unwrap().contains("the disk level changed"));
    }
    check_and_remove_nodes(&cluster);
}

#[tokio::test]
async fn finalized_upgrade_keeps_the_envelopes_of_a_low_disk_and_moves_them_to_runs() {
    let Some(cluster) = start_cluster_with_chunks("500m") else { return };
    let (sender, mut recipients) = block_checkpoints(&cluster).await;
    cluster.run_admin(&["finalize-upgrade"]);
    acknowledge_envelopes(&mut recipients[..10]).await;
    wait_until("the migration", || {
        let mut logs = cluster.nodes().iter().map(|node| std::fs::read_to_string(node.log_path()).unwrap());
        logs.all(|log| log.contains("moved the shard's last chunks to runs"))
    });
    wait_until("the end of the value logs", || {
        let mut entries = cluster.nodes().iter().flat_map(|node| std::fs::read_dir(node.data_directory()).unwrap());
        entries.all(|entry| !entry.unwrap().file_name().to_string_lossy().starts_with("values-"))
    });
    cluster.apply_to_nodes(LocalNode::kill).unwrap();
    cluster.apply_to_nodes(LocalNode::start).unwrap();
    recipients[19].assert_received(sender.account_id(), 0..60).await;
    recipients[999].assert_received(sender.account_id(), 60..61).await;
    check_and_remove_nodes(&cluster);
}

/// Returns the sender and the offline recipients of 288 MB of copies in the first shard. The disk of node 0 has 256 MiB.
async fn send_excess_copies(cluster: &TestCluster) -> (Device, Vec<Device>) {
    let shard_id = cluster.list_shard_ids()[0];
    let mut sender = cluster.create_device(shard_id).await;
    let recipients = create_offline_devices(cluster, &[shard_id], 120).await;
    sender.body_bytes = 120_000;
    sender.send_messages(&Vec::from_iter(recipients.iter().map(Device::account_id)), 0..20).await;
    wait_until("the disk level", || cluster.get_node_state(0).is_some_and(|node| node.is_disk_low));
    (sender, recipients)
}

/// Makes the copies of the first shard's checkpoint exceed every disk. Returns the sender and its recipients, of which the first 20
/// have the stored envelopes.
async fn block_checkpoints(cluster: &TestCluster) -> (Device, Vec<Device>) {
    cluster.nodes().iter().for_each(|node| separate_disk(cluster, node));
    let shard_id = cluster.list_shard_ids()[0];
    let mut sender = cluster.create_device(shard_id).await;
    let recipients = create_offline_devices(cluster, &[shard_id], 1_000).await;
    let account_ids = Vec::from_iter(recipients.iter().map(Device::account_id));
    // Of 256 MiB, these copies take 144 MB, and those of the next send have 118 MB.
    sender.body_bytes = 120_000;
    sender.send_messages(&account_ids[..20], 0..60).await;
    wait_until("the checkpoints", || {
        let mut spaces = cluster.nodes().iter().map(|node| rustix::fs::statvfs(node.data_directory()).unwrap());
        spaces.all(|space| space.f_bavail * space.f_frsize < 118_000_000)
    });
    sender.send_messages(&account_ids[20..], 60..61).await;
    wait_until("the disk level", || {
        (0..3).all(|index| cluster.get_node_state(index).is_some_and(|node| node.is_disk_low))
    });
    (sender, recipients)
}

/// Creates `device_count` accounts with one device each, in `shard_ids` in turn.
async fn create_offline_devices(cluster: &TestCluster, shard_ids: &[ShardId], device_count: usize) -> Vec<Device> {
    let mut devices = Vec::new();
    for &shard_id in shard_ids.iter().cycle().take(device_count) {
        let mut device = cluster.create_device(shard_id).await;
        device.disconnect().await;
        devices.push(device);
    }
    devices
}

async fn acknowledge_envelopes(devices: &mut [Device]) {
    for device in devices {
        device.catch_up().await;
        device.disconnect().await;
    }
}

async fn assert_first_node_rejoins_quorum(cluster: &TestCluster, conversation: &mut Conversation, description: &str) {
    wait_until(description, || cluster.get_node_state(0).is_some_and(|node| node.ready && !node.is_disk_low));
    cluster.nodes()[1].kill().unwrap();
    conversation.send_messages(10).await;
    conversation.assert_delivered().await;
    cluster.start_stopped_nodes();
}
