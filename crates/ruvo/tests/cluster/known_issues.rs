//! Open bugs. Each test asserts the promise, and is expected to fail. See `journal/open-relay-bugs.md`.
//!
//! A test repeats its trigger if a stall of the machine can hide the bug once.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use ruvo_protocol::ShardId;

use crate::conflicts::{kill_nodes, replace_first_nodes, start_nodes};
use crate::fixture::{TestCluster, bootstrap_node_again, wait_for_value, wait_until};
use crate::operations::try_admin;

const SHARD_ID: ShardId = ShardId(0);
const ATTEMPT_COUNT: usize = 5;

#[tokio::test]
#[should_panic(expected = "only the second cluster has the acknowledged send")]
async fn nodes_that_are_bootstrapped_again_acknowledge_nothing_that_the_cluster_lacks() {
    let mut cluster = TestCluster::start();
    replace_first_nodes(&mut cluster).await;
    let (first_nodes, current_nodes) = cluster.nodes().split_at(3);
    kill_nodes(current_nodes);
    first_nodes.iter().for_each(bootstrap_node_again);
    start_nodes(first_nodes);
    let (mut sender, recipient) = (cluster.create_device(SHARD_ID).await, cluster.create_device(SHARD_ID).await);
    sender.send_messages(&[recipient.account_id()], 0..1).await;

    start_nodes(current_nodes);
    let is_ready = |index| cluster.get_node_state(index).is_some_and(|node| node.ready);
    wait_until("only the first cluster to serve", || (0..6).all(|index| is_ready(index) == (index >= 3)));
    kill_nodes(first_nodes);
    let has_account = wait_for_value("an answer", || {
        let (exit_code, result) = try_admin(&cluster, &["inspect-mailbox", &recipient.account_id().to_string()]);
        (exit_code == 0 || result.to_string().contains("does not exist")).then_some(exit_code == 0)
    });
    assert!(has_account, "only the second cluster has the acknowledged send");
}

#[tokio::test]
#[should_panic(expected = "the recovery has reverted the deletion")]
async fn deletion_outlasts_a_recovery_from_a_replica_that_lacks_it() {
    let cluster = TestCluster::start();
    let account_id = cluster.create_device(SHARD_ID).await.account_id().to_string();
    // A node that is ready after a restart has every committed entry on its disk.
    kill_nodes(&cluster.nodes()[2..]);
    cluster.start_stopped_nodes();
    kill_nodes(&cluster.nodes()[2..]);
    cluster.run_admin(&["delete-account", &account_id]);
    kill_nodes(cluster.nodes());
    cluster.nodes()[..2].iter().for_each(|node| node.wipe_disk().unwrap());
    start_nodes(cluster.nodes());
    let account = wait_for_value("the recovery", || {
        _ = try_admin(&cluster, &["recover-shard", "controller"]);
        Some(try_admin(&cluster, &["inspect-mailbox", &account_id])).filter(|(exit_code, _)| *exit_code == 0)
    });
    assert_eq!(account.1["state"], "deleted", "the recovery has reverted the deletion");
}

/// Forwards each connection of `listener` to the address that `node_index` selects at that time.
fn start_load_balancer(listener: TcpListener, addresses: Vec<String>, node_index: Arc<AtomicUsize>) {
    listener.set_nonblocking(true).unwrap();
    let listener = tokio::net::TcpListener::from_std(listener).unwrap();
    tokio::spawn(async move {
        while let Ok((mut device_socket, _)) = listener.accept().await {
            let address = addresses[node_index.load(Ordering::Relaxed)].clone();
            tokio::spawn(async move {
                let mut node_socket = tokio::net::TcpStream::connect(address).await?;
                tokio::io::copy_bidirectional(&mut device_socket, &mut node_socket).await
            });
        }
    });
}

#[tokio::test]
#[should_panic(expected = "the device stays behind the silent node")]
async fn standby_takes_over_from_a_silent_node_that_proxies_the_connection() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = Some(listener.local_addr().unwrap().to_string());
    let cluster = TestCluster::start_with(|options| options.spec.load_balancer.address = address);
    let node_index = Arc::new(AtomicUsize::new(0));
    let addresses = cluster.cluster_map().nodes.iter().map(|node| node.device_address.clone());
    start_load_balancer(listener, addresses.collect(), node_index.clone());
    for _ in 0..ATTEMPT_COUNT {
        let leader_index = cluster.find_leader(SHARD_ID).index();
        let proxy_node = &cluster.nodes()[(leader_index + 2) % 3];
        node_index.store(proxy_node.index(), Ordering::Relaxed);
        let mut recipient = cluster.create_device(SHARD_ID).await;
        node_index.store(leader_index, Ordering::Relaxed);
        recipient.run_until(|device| device.session.standby_address().is_some()).await;
        proxy_node.pause().unwrap();
        cluster.create_device(SHARD_ID).await.send_messages(&[recipient.account_id()], 0..1).await;
        let has_message = recipient.run_for(Duration::from_secs(8), |device| !device.received.is_empty()).await;
        proxy_node.resume().unwrap();
        assert!(has_message, "the device stays behind the silent node");
    }
}
