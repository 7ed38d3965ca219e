//! The files that `init` and `add-node` write survive a power loss of the workstation.

use std::path::{Path, PathBuf};
use std::process::Command;

use crate::fixture::{PROGRAM, TestCluster, build_preload_library};

/// Runs `ruvo admin` in `directory`, and returns the paths that it synced, in order.
fn list_synced_paths(directory: &Path, arguments: &[&str]) -> Vec<PathBuf> {
    let library = build_preload_library(directory, "cluster/logged_sync.c");
    let mut command = Command::new(PROGRAM);
    let output =
        command.arg("admin").args(arguments).current_dir(directory).env("LD_PRELOAD", library).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr)
        .unwrap()
        .lines()
        .filter_map(|line| Some(line.strip_prefix("synced ")?.into()))
        .collect()
}

/// Asserts that each path below `root` precedes a sync of its parent, without which its name can be lost.
fn assert_parents_synced(paths: &[PathBuf], root: &Path) {
    let root = root.canonicalize().unwrap();
    for (index, path) in paths.iter().enumerate().filter(|(_, path)| **path != root) {
        assert!(
            paths[index..].iter().any(|it| Some(&**it) == path.parent()),
            "no parent follows {path:?} in {paths:?}"
        );
    }
}

#[test]
fn init_syncs_its_directories() {
    let directory = tempfile::tempdir().unwrap();
    let nodes = ["a", "b", "c"].map(|name| format!("[[nodes]]\nhost = '{name}.test'\nzone = '{name}'\n"));
    std::fs::write(directory.path().join("spec.toml"), nodes.concat()).unwrap();
    let paths = list_synced_paths(directory.path(), &["init", "--spec", "spec.toml", "--dir", "cluster"]);
    assert!(paths.iter().any(|path| path.ends_with("cluster/node-2/node.key")), "{paths:?}");
    assert_parents_synced(&paths, directory.path());
}

#[test]
fn add_node_syncs_its_directory() {
    let cluster = TestCluster::start();
    let config_path = cluster.admin_config_path();
    let add_node = ["add-node", "--host", "127.0.0.1", "--zone", "zone-0", "--ports", "1", "2", "3"];
    let paths =
        list_synced_paths(cluster.directory(), &[&["--config", config_path.to_str().unwrap()], &add_node[..]].concat());
    assert!(paths.iter().any(|path| path.ends_with("node.key")), "{paths:?}");
    assert_parents_synced(&paths, cluster.directory());
}
