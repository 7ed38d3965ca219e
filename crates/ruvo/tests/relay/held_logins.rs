//! A login may wait on a replica whose shard has no leader.

use std::time::{Duration, Instant};

use ruvo_protocol::wire;
use ruvo_protocol::wire::client_message::Kind as ClientKind;
use ruvo_protocol::wire::server_message::Kind as ServerKind;
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};

use crate::raw_device::{RawDevice, build_cluster_options, start_cluster, wait_until};

#[test]
fn held_login_ends_at_its_deadline_or_with_the_election() {
    let cluster = start_cluster(build_cluster_options());
    RawDevice::sign_up(&cluster, 1);
    let submit_login = |leader_wait_ms, seed| {
        let mut device = RawDevice::connect(&cluster);
        let [identity, signer] = [1, seed].map(|seed| TestAccount::new(seed).build_identity(FIRST_DEVICE_INDEX));
        let login = device.build_login(&ruvo_session::Identity { signer: signer.signer, ..identity });
        device.send(ClientKind::Login(wire::Login { leader_wait_ms, ..login }));
        device
    };
    let is_leader_missing =
        |answer| matches!(answer, Some(ServerKind::Redirect(redirect)) if redirect.is_leader_missing);
    cluster.nodes()[1..].iter().for_each(|node| node.kill().unwrap());
    wait_until(|| is_leader_missing(submit_login(0, 1).receive()).then_some(()));

    // This is longer than the 1.5 s after which a replica without a leader redirects its other connections.
    let start = Instant::now();
    assert!(is_leader_missing(submit_login(2_000, 1).receive()));
    assert!(start.elapsed() >= Duration::from_secs(2));

    let mut repeating_device = submit_login(10_000, 1);
    repeating_device.send(ClientKind::Login(wire::Login::default()));
    assert_eq!(repeating_device.receive_fatal_error(), wire::ErrorCode::Malformed);

    let [mut device, mut forging_device] = [1, 2].map(|seed| submit_login(10_000, seed));
    cluster.nodes()[1].start().unwrap();
    assert!(matches!(device.receive(), Some(ServerKind::Welcome(_))));
    assert_eq!(forging_device.receive_fatal_error(), wire::ErrorCode::Unauthenticated);
}
