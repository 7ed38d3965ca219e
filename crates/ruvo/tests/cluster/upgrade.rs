//! States that version 0.1.0 leaves behind.

use crate::conflicts::restore_backup;
use crate::fixture::{TestCluster, create_options, start_with_feature_version, wait_until};

#[test]
fn disk_without_an_owner_file_that_was_restored_from_before_a_move_is_accepted() {
    let cluster = TestCluster::start_with(|options| options.node_count = 4);
    let backup_path = cluster.directory().join("backup");
    let backup_directory = backup_path.to_str().unwrap();
    cluster.run_admin(&["backup", "--output", backup_directory]);
    cluster.run_admin(&["drain-node", "0", "--wait", "2m"]);
    let node = &cluster.nodes()[3];
    let map_path = node.config_path().with_file_name("cluster.toml");
    std::fs::remove_file(&map_path).unwrap();
    std::fs::write(map_path, toml::to_string(&cluster.administrator().fetch_current_map().unwrap()).unwrap()).unwrap();
    restore_backup(&cluster, std::slice::from_ref(node), backup_directory);

    std::fs::remove_file(node.data_directory().join("owner")).unwrap();
    node.simulate_reboot().unwrap();
    cluster.start_stopped_nodes();
}

#[test]
fn status_shows_an_upgrade_that_is_not_finalized() {
    let (cluster, _owner) = start_with_feature_version(1, create_options);
    let is_finalized = || cluster.run_admin(&["status"])["health"]["is_upgrade_finalized"].as_bool().unwrap();
    assert!(!is_finalized());
    cluster.run_admin(&["finalize-upgrade"]);
    wait_until("status to show the feature version", is_finalized);
}
