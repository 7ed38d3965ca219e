//! `check-restart` approves no restart after which a shard has no majority.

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

#[test]
fn check_restart_refuses_a_leader_whose_followers_cannot_reach_each_other() {
    let cluster = TestCluster::start_with(|options| options.has_partition_proxies = true);
    cluster.block_links(|source, destination| source + destination == 3);
    // Only node 0 reaches both other nodes, so it leads every group until the leaderships return.
    for index in [1, 2] {
        cluster.nodes()[index].stop().unwrap();
        cluster.nodes()[index].start().unwrap();
        wait_until("the restart", || cluster.get_node_state(index).is_some());
    }
    // The second timeout ends before the probes do.
    for timeout in ["5s", "1s"] {
        wait_until("a refusal that names the link", || {
            let (exit_code, result) =
                try_admin(&cluster, &["check-restart", "0", "--reserve", "0s", "--timeout", timeout]);
            assert_eq!(exit_code, 1, "{result}");
            result.to_string().contains("nodes 1, 2 cannot reach each other")
        });
    }
    cluster.heal_partition();
    cluster.run_admin(&["check-restart", "0", "--wait", "2m"]);
}

/// An open bug. See `journal/open-relay-bugs.md`.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "two of three nodes may restart at once")]
    fn approval_of_a_silent_node_outlasts_its_return() {
        let cluster = TestCluster::start();
        cluster.nodes()[0].pause().unwrap();
        cluster.run_admin(&["check-restart", "0", "--reserve", "1h", "--wait", "2m"]);
        cluster.nodes()[0].resume().unwrap();
        cluster.run_admin(&["status", "--wait", "2m"]);
        let (exit_code, _) = try_admin(&cluster, &["check-restart", "1", "--wait", "1m"]);
        assert_ne!(exit_code, 0, "two of three nodes may restart at once");
    }
}
