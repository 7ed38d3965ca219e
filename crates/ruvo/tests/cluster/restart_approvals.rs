//! `check-restart` approves no two restarts that together stop a majority.

use crate::fixture::{TestCluster, wait_until};
use crate::operations::try_admin;

#[test]
fn check_restart_approves_one_of_two_operators() {
    let cluster = TestCluster::start();
    let check_restart = |node_id, duration| try_admin(&cluster, &["check-restart", node_id, "--reserve", duration]);
    wait_until("the approval of node 0", || try_admin(&cluster, &["check-restart", "0"]).0 == 0);
    let (exit_code, result) = check_restart("1", "1h");
    assert!(exit_code == 1 && result.to_string().contains("node 0 is reserved"), "{result}");

    // The refusal has reserved nothing, and the restart ends the reservation.
    wait_until("a second approval of node 0", || check_restart("0", "1h").0 == 0);
    cluster.nodes()[0].stop().unwrap();
    cluster.start_stopped_nodes();
    wait_until("the approval of node 1", || check_restart("1", "1s").0 == 0);
    wait_until("that reservation to expire", || check_restart("2", "0s").0 == 0);

    let approved_count = std::thread::scope(|scope| {
        let calls = ["0", "1", "2"].map(|node_id| scope.spawn(move || check_restart(node_id, "1h").0));
        calls.into_iter().map(|call| call.join().unwrap()).filter(|&exit_code| exit_code == 0).count()
    });
    assert!(approved_count <= 1, "{approved_count} of three nodes may restart at once");
}
