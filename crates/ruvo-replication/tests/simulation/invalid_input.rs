//! Input that no correct peer or operator produces.

use bytes::Bytes;
use rand::RngExt;
use rand::seq::IndexedRandom;
use ruvo_protocol::{ClusterId, NodeId};
use ruvo_replication::{Configuration, OpenError, Options, PeerMessageError, Replication};
use ruvo_storage::SimulatedDisk;

use crate::cluster::CLUSTER_ID;
use crate::scenarios::{SHARD, start_cluster};

#[test]
fn bootstrap_refuses_invalid_groups_and_used_disks() {
    let storage = SimulatedDisk::new(1).open().unwrap();
    let bootstrap = |members: &[u32]| {
        Replication::bootstrap(
            &storage,
            CLUSTER_ID,
            NodeId(0),
            [(SHARD, Configuration::new(None, &Vec::from_iter(members.iter().copied().map(NodeId))))],
        )
    };
    assert!(matches!(bootstrap(&[1, 2]), Err(OpenError::InvalidGroup { .. })));
    assert!(matches!(bootstrap(&[0, 0]), Err(OpenError::InvalidGroup { .. })));
    assert!(bootstrap(&[0]).is_ok());
    assert!(matches!(bootstrap(&[0]), Err(OpenError::AlreadyBootstrapped)));
}

#[test]
fn the_disk_of_another_cluster_is_refused() {
    let cluster = start_cluster(1, Options::default());
    let storage = cluster.machines[0].disk.open().unwrap();
    let result = Replication::open(ClusterId([2; 16]), NodeId(0), storage, Options::default(), cluster.now(), [0; 32]);
    assert!(matches!(result, Err(OpenError::WrongCluster { .. })));
}

#[test]
fn a_message_from_the_node_itself_is_refused() {
    let mut cluster = start_cluster(1, Options::default());
    let result =
        cluster.update_node(0, |process, now| process.replication.handle_peer_message(NodeId(0), Bytes::new(), now));
    assert!(matches!(result, Some(Err(PeerMessageError::OwnMessage { .. }))));
}

/// The state machine is not checked, since an authenticated peer can make it apply anything.
#[test]
fn mutated_messages_cause_no_panic() {
    for seed in 0..50 {
        let mut cluster = start_cluster(seed, Options::default());
        cluster.recorded_messages = Some(Vec::new());
        cluster.stop_node(0, true);
        cluster.machines[0].disk.wipe();
        cluster.run_for(300);
        cluster.start_node(0);
        cluster.run_until(5000, |cluster| {
            cluster.propose(SHARD, 0);
            cluster.list_leaders(SHARD) == [0]
        });
        let (messages, now) = (cluster.recorded_messages.take().unwrap(), cluster.now());
        for _ in 0..5000 {
            let (from, to, message) = messages.choose(&mut cluster.random).unwrap();
            let mut message = message.to_vec();
            for _ in 0..cluster.random.random_range(1..4) {
                let offset = cluster.random.random_range(0..message.len());
                message[offset] = message[offset].wrapping_add_signed(cluster.random.random_range(-3..=3));
            }
            let replication = &mut cluster.machines[*to].process.as_mut().unwrap().replication;
            let _ = replication.handle_peer_message(*from, message.into(), now);
            replication.flush(now);
            while replication.poll_event().is_some() {}
        }
    }
}
