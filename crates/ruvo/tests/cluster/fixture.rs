//! A temporary cluster, and accounts on chosen shards.

use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use ruvo_cluster::{ClusterOptions, LocalCluster, LocalNode};
use ruvo_controller::{ClusterMap, VOTER_COUNT_FEATURE_VERSION};
use ruvo_protocol::ShardId;
use ruvo_relay::admin::NodeStatus;
use ruvo_session::test_identity::TestAccount;
use serde_json::Value;

use crate::device::Device;

/// Bounds every wait. It is far above any expected duration, so that a loaded machine passes.
pub const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
pub const PROGRAM: &str = env!("CARGO_BIN_EXE_ruvo");
const LOG_TAIL_LINE_COUNT: usize = 30;

/// A cluster that prints its state and logs if the test fails.
pub struct TestCluster {
    cluster: LocalCluster,
    next_account_seed: AtomicU64,
}

impl TestCluster {
    /// Starts 3 nodes with default settings.
    pub fn start() -> Self {
        Self::start_with(|_| ())
    }

    pub fn start_with(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let mut options = create_options();
        configure(&mut options);
        Self::start_cluster(LocalCluster::create_temporary(options).unwrap())
    }

    pub fn start_cluster(cluster: LocalCluster) -> Self {
        let cluster = Self { cluster, next_account_seed: AtomicU64::new(1) };
        cluster.start_stopped_nodes();
        cluster
    }

    /// Returns when the whole cluster is ready.
    pub fn start_stopped_nodes(&self) {
        self.cluster.start().unwrap();
        self.wait_until_ready(TIMEOUT).unwrap();
    }

    /// Waits until `ruvo admin status` reports a problem that contains `text`.
    pub fn wait_for_advice(&self, text: &str) {
        let mut previous_health = String::new();
        wait_until(&format!("status to say {text}"), || {
            let health = self.run_admin(&["status"])["health"].to_string();
            if health != previous_health {
                println!("{health}");
            }
            previous_health = health;
            previous_health.contains(text)
        });
    }

    /// Disconnects `device`, and waits until its mailbox is trimmed to `sequence`. A change of leader can discard the last `Ack` of a
    /// closed connection, so the device then logs in again.
    pub async fn trim_mailbox(&self, device: &mut Device, sequence: u64) {
        let read_terms = || {
            let shards = (0..self.nodes().len()).flat_map(|index| self.get_node_state(index)).flat_map(|it| it.shards);
            Vec::from_iter(shards.map(|shard| (shard.replica.term, shard.replica.is_leader)))
        };
        let (account_id, deadline) = (device.account_id().to_string(), Instant::now() + TIMEOUT);
        let mut terms = read_terms();
        device.disconnect().await;
        while self.run_admin(&["inspect-mailbox", &account_id])["mailboxes"][0]["trimmed_sequence"] != sequence {
            assert!(Instant::now() < deadline, "timed out waiting for the trim");
            if std::mem::replace(&mut terms, read_terms()) != terms {
                device.catch_up().await;
                device.disconnect().await;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub fn list_shard_ids(&self) -> Vec<ShardId> {
        self.cluster_map().shards.iter().map(|shard| shard.shard_id).collect()
    }

    /// Returns the indexes of the nodes with a full replica of `shard_id`.
    pub fn list_replicas(&self, shard_id: ShardId) -> Vec<usize> {
        let shard = self.cluster_map().shards.iter().find(|shard| shard.shard_id == shard_id).unwrap();
        shard.list_full_nodes().map(|node_id| node_id.0 as usize).collect()
    }

    pub fn get_node_state(&self, index: usize) -> Option<NodeStatus> {
        self.get_node_status(index).unwrap().relay.map(|relay| relay.node)
    }

    pub fn find_leader(&self, shard_id: ShardId) -> &LocalNode {
        let is_leader = |&index: &usize| {
            let shards = self.get_node_state(index).map(|node| node.shards).unwrap_or_default();
            shards.iter().any(|shard| shard.shard_id == shard_id && shard.replica.is_leader)
        };
        &self.nodes()[wait_for_value("a leader", || self.list_replicas(shard_id).into_iter().find(is_leader))]
    }

    /// Creates an account whose home shard is `shard_id`, and returns its device, logged in.
    pub async fn create_device(&self, shard_id: ShardId) -> Device {
        Device::sign_up(self.client_config(), TestAccount::new(self.allocate_account_seed(shard_id))).await
    }

    /// Returns the seed of an unused account whose home shard is `shard_id`.
    pub fn allocate_account_seed(&self, shard_id: ShardId) -> u128 {
        let mut seeds = std::iter::repeat_with(|| self.next_account_seed.fetch_add(1, Ordering::Relaxed).into());
        let is_on_shard = |&seed: &u128| {
            self.cluster_map().find_shard(TestAccount::derive_account_id(seed).shard_hash()).shard_id == shard_id
        };
        seeds.find(is_on_shard).unwrap()
    }

    /// Runs `ruvo admin` and returns its result.
    pub fn run_admin(&self, arguments: &[&str]) -> Value {
        let config_path = self.admin_config_path();
        run_successfully(&[&["admin", "--config", config_path.to_str().unwrap()], arguments].concat())
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        for node in self.nodes().iter().filter(|_| std::thread::panicking()) {
            let log = std::fs::read_to_string(node.log_path()).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let log_tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
            eprintln!("{:?}\n{log_tail}\n", self.get_node_status(node.index()));
        }
    }
}

/// Compiles `source`, a path below `tests`, into `directory`, with the compiler that the build needs anyway.
pub fn build_preload_library(directory: &Path, source: &str) -> PathBuf {
    let (source, path) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(source), directory.join("preload.so"));
    let mut command = Command::new("cc");
    command.args(["-shared", "-fPIC", "-Wall", "-Wextra", "-Werror"]).arg(source).arg("-o").arg(&path);
    assert!(command.status().unwrap().success());
    path
}

/// Returns a cluster of an earlier release with `feature_version`, and the owner of its directory.
pub fn start_with_feature_version(
    feature_version: u32,
    create_options: impl Fn() -> ClusterOptions,
) -> (TestCluster, LocalCluster) {
    let owner = LocalCluster::create_temporary(create_options()).unwrap();
    write_feature_version(&owner, feature_version);
    (TestCluster::start_cluster(LocalCluster::open(owner.directory(), create_options()).unwrap()), owner)
}

/// Changes the map from which `cluster` is bootstrapped. Open it again before its first start.
pub fn write_feature_version(cluster: &LocalCluster, feature_version: u32) {
    let mut cluster_map = ClusterMap { feature_version, ..cluster.cluster_map().clone() };
    for shard in cluster_map.shards.iter_mut().filter(|_| feature_version < VOTER_COUNT_FEATURE_VERSION) {
        (shard.replicas, shard.log_only_nodes) = (shard.list_full_nodes().collect(), Vec::new());
    }
    std::fs::write(cluster.directory().join("cluster.toml"), toml::to_string(&cluster_map).unwrap()).unwrap();
}

/// Keeps the controller and each shard on three of `node_count` nodes, so that some groups and some pairs of nodes share none.
pub fn set_small_controller(options: &mut ClusterOptions, node_count: usize) {
    (options.node_count, options.spec.policy.controller_replica_count) = (node_count, 3);
    options.spec.policy.shard_replica_count = 3;
}

pub fn create_options() -> ClusterOptions {
    ClusterOptions::new(PROGRAM)
}

/// Replaces the machine of `node` with an empty one, and repeats the installation's `--bootstrap`.
pub fn bootstrap_node_again(node: &LocalNode) {
    node.simulate_reboot().and_then(|()| node.wipe_disk()).unwrap();
    run_successfully(&["relay", "--config", node.config_path().to_str().unwrap(), "--bootstrap"]);
}

/// Polls until `read_value` returns a value.
pub fn wait_for_value<T>(description: &str, mut read_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = read_value() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    wait_for_value(description, || is_done().then_some(()));
}

/// Runs `ruvo --json` and returns its exit code and output.
pub fn run_command(arguments: &[&str]) -> (i32, Value) {
    let output = Command::new(PROGRAM).arg("--json").args(arguments).output().unwrap();
    let value = serde_json::from_slice(&output.stdout).unwrap_or_else(|error| panic!("{error}: {output:?}"));
    (output.status.code().unwrap(), value)
}

pub fn run_successfully(arguments: &[&str]) -> Value {
    let (exit_code, value) = run_command(arguments);
    assert_eq!(exit_code, 0, "{arguments:?}: {value}");
    value
}
