//! Disks that belong to another node.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use ruvo_cluster::LocalNode;

use crate::fixture::{TestCluster, run_command};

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
