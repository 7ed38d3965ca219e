//! Starts clusters from the archives of disks that earlier versions have written.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use ruvo_cluster::LocalCluster;
use ruvo_controller::ClusterMap;
use ruvo_relay::read_toml_file;
use tempfile::TempDir;

use crate::fixture::create_options;

const RETENTION: Duration = Duration::from_secs(1_000 * 365 * 24 * 3600);

pub fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

/// Returns a stopped cluster in which no envelope of an archive expires.
pub fn create_cluster() -> LocalCluster {
    let mut options = create_options();
    options.spec.retention = RETENTION;
    LocalCluster::create_temporary(options).unwrap()
}

/// Returns the files of the archive `path`, a stopped cluster with their cluster ID and new ports and certificates, and the
/// owner of its directory.
pub fn unpack_fixture(path: &Path) -> (TempDir, LocalCluster, LocalCluster) {
    let files = tempfile::tempdir().unwrap();
    tar::Archive::new(flate2::read::GzDecoder::new(File::open(path).unwrap())).unpack(&files).unwrap();
    let stored_map: ClusterMap = read_toml_file(&files.path().join("cluster.toml")).unwrap();
    let owner = create_cluster();
    for name in ["cluster.toml", "client.toml"] {
        let (path, cluster_id) = (owner.directory().join(name), owner.cluster_map().cluster_id.to_string());
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace(&cluster_id, &stored_map.cluster_id.to_string())).unwrap();
    }
    owner.apply_to_nodes(|node| node.simulate_reboot().and_then(|()| node.wipe_disk())).unwrap();
    let cluster = LocalCluster::open(owner.directory(), create_options()).unwrap();
    (files, cluster, owner)
}

/// Gives each node of the stopped `cluster` its disk from `files`.
pub fn install_disks(files: &TempDir, cluster: &LocalCluster) {
    for node in cluster.nodes() {
        _ = fs::remove_dir_all(node.data_directory());
        fs::rename(files.path().join(format!("node-{}/data", node.index())), node.data_directory()).unwrap();
    }
}
