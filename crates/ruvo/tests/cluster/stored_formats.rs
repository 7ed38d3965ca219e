//! Every later version must open the files that an earlier one wrote: the disks, a backup and the configuration.
//!
//! Before a release that changes a format, raise `NEXT_FIXTURE_NAME`, write its archive with
//! `cargo test -p ruvo --test cluster write_fixture -- --ignored`, and keep the earlier archives. Archive 1 is from
//! release 0.1.0, 2 from a development build of 0.3.0, 3 from release 0.2.0, and 4 from commit 3954f13c of 0.3.0.

use std::fs::{self, File};

use futures_util::future::join_all;
use ruvo_cluster::{LocalCluster, LocalNode};
use ruvo_controller::ClusterMap;
use ruvo_protocol::{AccountId, ClientConfig, MIN_FEATURE_VERSION};
use ruvo_relay::admin::AdminConfig;
use ruvo_relay::{RelayConfig, read_toml_file};
use ruvo_session::test_identity::TestAccount;
use tempfile::TempDir;

use crate::archives::{create_cluster, get_fixture_directory, install_disks, unpack_fixture};
use crate::device::Device;
use crate::fixture::{TestCluster, run_command, wait_until, write_feature_version};

const NEXT_FIXTURE_NAME: &str = "relay-5.tar.gz";
const SENDER_SEED: u128 = 100;
const RECIPIENT_COUNT: u128 = 8;
/// The backup and the stores have these messages. Only the WALs have the rest.
const STORED_MESSAGE_COUNT: u64 = 6;
const MESSAGE_COUNT: u64 = 9;

async fn connect_recipients(cluster: &LocalCluster, allows_epoch_change: bool) -> Vec<Device> {
    let mut devices: Vec<_> =
        (0..RECIPIENT_COUNT).map(|seed| Device::prepare(cluster.client_config(), TestAccount::new(seed))).collect();
    devices.iter_mut().for_each(|device| device.allows_epoch_change = allows_epoch_change);
    join_all(devices.iter_mut().map(Device::catch_up)).await;
    devices
}

/// Returns the result of [`unpack_fixture`] for each archive of a relay.
fn unpack_fixtures() -> Vec<(TempDir, LocalCluster, LocalCluster)> {
    let paths = fs::read_dir(get_fixture_directory()).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("relay-"));
    let fixtures: Vec<_> = paths.map(|path| unpack_fixture(&path)).collect();
    assert!(!fixtures.is_empty());
    fixtures
}

#[tokio::test]
#[ignore = "writes a fixture"]
async fn write_fixture() {
    let cluster = TestCluster::start_cluster(create_cluster());
    let mut recipients = connect_recipients(&cluster, false).await;
    join_all(recipients.iter_mut().map(Device::disconnect)).await;
    let account_ids: Vec<AccountId> = recipients.iter().map(Device::account_id).collect();
    let mut sender = Device::sign_up(cluster.client_config(), TestAccount::new(SENDER_SEED)).await;
    sender.send_messages(&account_ids, 0..STORED_MESSAGE_COUNT).await;
    cluster.run_admin(&["split-shard", "0"]);
    cluster.run_admin(&["backup", "--output", cluster.directory().join("backup").to_str().unwrap()]);
    sender.send_messages(&account_ids, STORED_MESSAGE_COUNT..MESSAGE_COUNT).await;
    cluster.apply_to_nodes(LocalNode::kill).unwrap();

    let file = File::create(get_fixture_directory().join(NEXT_FIXTURE_NAME)).unwrap();
    let mut archive = tar::Builder::new(flate2::write::GzEncoder::new(file, flate2::Compression::best()));
    archive.mode(tar::HeaderMode::Deterministic);
    for name in ["cluster.toml", "client.toml", "admin.toml", "settings.toml", "node-0/relay.toml"] {
        archive.append_path_with_name(cluster.directory().join(name), name).unwrap();
    }
    for name in ["backup", "node-0/data", "node-1/data", "node-2/data"] {
        archive.append_dir_all(name, cluster.directory().join(name)).unwrap();
    }
    archive.into_inner().unwrap().finish().unwrap();
}

#[tokio::test]
async fn earlier_disks_open_with_every_envelope() {
    for (files, cluster, _owner) in unpack_fixtures() {
        install_disks(&files, &cluster);
        let cluster = TestCluster::start_cluster(cluster);
        for mut device in connect_recipients(&cluster, false).await {
            device.assert_received(TestAccount::derive_account_id(SENDER_SEED), 0..MESSAGE_COUNT).await;
        }
    }
}

#[tokio::test]
async fn envelopes_of_earlier_disks_move_to_runs_once_the_upgrade_is_finalized() {
    for (files, cluster, _owner) in unpack_fixtures() {
        let feature_version = read_toml_file::<ClusterMap>(&files.path().join("cluster.toml")).unwrap().feature_version;
        write_feature_version(&cluster, feature_version);
        install_disks(&files, &cluster);
        let cluster = TestCluster::start_cluster(cluster);
        let has_runs = |node: &LocalNode| {
            let mut entries = fs::read_dir(node.data_directory()).unwrap();
            entries.any(|entry| entry.unwrap().file_name().to_string_lossy().starts_with("run-"))
        };
        let write_checkpoints =
            |name| cluster.run_admin(&["backup", "--output", cluster.directory().join(name).to_str().unwrap()]);
        wait_until("the migration of the map", || {
            cluster.administrator().fetch_cluster_map().feature_version == feature_version.max(MIN_FEATURE_VERSION)
        });
        write_checkpoints("before");
        assert_eq!(cluster.nodes().iter().any(has_runs), feature_version >= 4, "0.2.0 cannot open a disk with runs");
        cluster.run_admin(&["finalize-upgrade"]);
        write_checkpoints("after");
        wait_until("the runs", || cluster.nodes().iter().all(has_runs));
        cluster.apply_to_nodes(LocalNode::kill).unwrap();
        cluster.start_stopped_nodes();
        for mut device in connect_recipients(&cluster, false).await {
            device.assert_received(TestAccount::derive_account_id(SENDER_SEED), 0..MESSAGE_COUNT).await;
        }
    }
}

#[tokio::test]
async fn earlier_backups_restore() {
    for (files, cluster, _owner) in unpack_fixtures() {
        for node in cluster.nodes() {
            ruvo_cluster::restore_node(
                &files.path().join("backup"),
                &RelayConfig::read(&node.config_path()).unwrap(),
                crate::fixture::TIMEOUT,
            )
            .unwrap();
        }
        let cluster = TestCluster::start_cluster(cluster);
        for device in connect_recipients(&cluster, true).await {
            let numbers = &device.received[&TestAccount::derive_account_id(SENDER_SEED)];
            assert_eq!(*numbers, Vec::from_iter(0..STORED_MESSAGE_COUNT));
        }
    }
}

#[test]
fn earlier_configuration_files_parse() {
    for (files, ..) in unpack_fixtures() {
        read_toml_file::<ClusterMap>(&files.path().join("cluster.toml")).unwrap().validate().unwrap();
        read_toml_file::<ClientConfig>(&files.path().join("client.toml")).unwrap();
        read_toml_file::<ruvo_cluster::ClusterSpec>(&files.path().join("settings.toml")).unwrap();
        AdminConfig::read(&files.path().join("admin.toml")).unwrap();
        RelayConfig::read(&files.path().join("node-0/relay.toml")).unwrap();
    }
}

#[test]
fn node_refuses_a_cluster_with_a_later_feature_version() {
    let cluster = TestCluster::start();
    assert_eq!(cluster.run_admin(&["finalize-upgrade"])["feature_version"], ruvo_protocol::FEATURE_VERSION);
    cluster.nodes()[0].stop().unwrap();
    let path = cluster.directory().join("cluster.toml");
    let later_map = ClusterMap { feature_version: 99, version: u64::from(u32::MAX), ..cluster.cluster_map().clone() };
    fs::write(path, toml::to_string(&later_map).unwrap()).unwrap();
    let (_, result) = run_command(&["relay", "--config", cluster.nodes()[0].config_path().to_str().unwrap()]);
    assert!(result["error"]["message"].as_str().unwrap().contains("uses feature version 99"), "{result}");
}
