//! Peer connections between transports that one thread drives in turn.

use std::time::{Duration, Instant};

use bytes::Bytes;
use ruvo_protocol::{ClusterId, NodeId};

use super::link::MAX_QUEUED_BYTES;
use super::{PeerEvent, PeerSettings, Peers};
use crate::testing::{SERVER_NAME, TEST_TIMEOUT, TestCluster, bind_loopback_listener};
use crate::tls_config::TlsIdentity;
use crate::transport::{Transport, TransportEvents};
use crate::{CertificateAuthority, TlsFiles};

struct TestNode {
    transport: Transport,
    events: TransportEvents,
}

impl TestNode {
    fn start(cluster: &TestCluster, node_index: u32, configure: impl FnOnce(&mut PeerSettings)) -> Self {
        let mut settings = cluster.build_settings(node_index);
        configure(&mut settings.peers);
        settings.peer_thread_count = 1;
        Self { transport: cluster.start_transport(settings).0, events: TransportEvents::default() }
    }

    fn send(&mut self, node_index: u32, frame: impl Into<Bytes>) {
        self.transport.peers.send(NodeId(node_index), frame.into());
    }

    fn get_peers(&self) -> &Peers {
        self.transport.peers.find_peers().expect("the links are not lent")
    }

    fn add_persistent_peer(&mut self, node_index: u32) {
        let addresses = self.get_peers().settings.addresses.clone();
        self.transport.peers.update_peers(addresses, Default::default(), vec![NodeId(node_index)]);
    }

    /// Lends the links, unless they are lent.
    fn lend_links(&mut self) {
        self.transport.peers.record_busy_share(1.0);
        assert!(self.transport.peers.find_peers().is_none());
    }

    fn run_round(&mut self, timeout: Duration) {
        self.transport.receive(Some(Instant::now() + timeout), &mut self.events).unwrap();
        self.transport.flush();
    }

    fn has_event(&self, expected_event: &PeerEvent) -> bool {
        self.events.peers.iter().any(|(_, event)| event == expected_event)
    }

    fn has_frame(&self, frame: &'static str) -> bool {
        self.has_event(&PeerEvent::Frame(frame.into()))
    }

    fn take_events(&mut self) -> Vec<PeerEvent> {
        self.events.peers.drain(..).map(|(_, event)| event).collect()
    }
}

fn start_pair(cluster: &TestCluster, configure: impl Fn(&mut PeerSettings)) -> [TestNode; 2] {
    [0, 1].map(|node_index| TestNode::start(cluster, node_index, &configure))
}

fn run_until(nodes: &mut [TestNode], mut is_done: impl FnMut(&mut [TestNode]) -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !is_done(nodes) {
        assert!(Instant::now() < deadline, "the condition is still false after {TEST_TIMEOUT:?}");
        nodes.iter_mut().for_each(|node| node.run_round(Duration::from_millis(1)));
    }
}

#[test]
fn frames_arrive_in_order_over_one_connection_on_demand() {
    let cluster = TestCluster::new(2);
    // Only the system's resolver understands this short form of 127.0.0.1.
    let mut nodes = start_pair(&cluster, |settings| {
        settings.addresses.values_mut().for_each(|address| *address = address.replace("127.0.0.1", "127.1"));
    });
    let frames =
        [1, 300, 10 << 20, 16_384, 2].map(|length| (0..length).map(|index| (index % 251) as u8).collect::<Bytes>());
    frames.iter().for_each(|frame| nodes[1].send(0, frame.clone()));
    run_until(&mut nodes, |nodes| nodes[0].events.peers.len() > frames.len());
    assert!(nodes[0].events.peers.iter().all(|&(node_id, _)| node_id == NodeId(1)));
    assert!(
        nodes[0].take_events().into_iter().eq([PeerEvent::Connected].into_iter().chain(frames.map(PeerEvent::Frame)))
    );

    nodes[0].send(1, "reply");
    run_until(&mut nodes, |nodes| nodes[1].has_frame("reply"));
    assert_eq!(nodes[0].transport.load_counters().peer_connection_count, 1);
}

#[test]
fn large_frame_that_arrives_slowly_is_reported_as_progress() {
    let cluster = TestCluster::new(2);
    let mut nodes = start_pair(&cluster, |settings| settings.peer_timeout = TEST_TIMEOUT);
    nodes[0].send(1, "small");
    run_until(&mut nodes, |nodes| nodes[1].has_frame("small"));
    assert!(nodes[1].transport.peers.take_progressing_peers().is_empty());
    nodes[0].send(1, vec![1; MAX_QUEUED_BYTES / 2]);
    run_until(&mut nodes, |nodes| {
        std::thread::sleep(Duration::from_millis(100));
        nodes[1].transport.peers.take_progressing_peers().contains(&NodeId(0))
    });
    assert_eq!(nodes[1].take_events(), [PeerEvent::Connected, PeerEvent::Frame("small".into())]);
}

#[test]
fn simultaneous_dials_agree_on_one_connection_and_lose_no_frame() {
    let cluster = TestCluster::new(2);
    for seed in 0..100u64 {
        let mut nodes = start_pair(&cluster, |_| {});
        nodes[0].send(1, "frame");
        nodes[1].send(0, "frame");
        let schedule = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (0..64).for_each(|bit| nodes[(schedule >> bit) as usize & 1].run_round(Duration::ZERO));
        run_until(&mut nodes, |nodes| {
            nodes.iter().all(|node| node.events.peers.len() > 1 && node.get_peers().links.len() == 1)
        });
        for node in &mut nodes {
            assert_eq!(node.take_events(), [PeerEvent::Connected, PeerEvent::Frame("frame".into())], "seed {seed}");
        }
    }
}

#[test]
fn answer_on_demand_needs_no_keepalive_and_the_idle_link_ends_silently() {
    let cluster = TestCluster::new(2);
    let peer_timeout = Duration::from_secs(1);
    let mut nodes = start_pair(&cluster, |settings| settings.peer_timeout = peer_timeout);
    nodes[0].send(1, "request");
    run_until(&mut nodes, |nodes| nodes[1].has_frame("request"));
    nodes[1].send(0, "response");
    run_until(&mut nodes, |nodes| nodes[0].has_frame("response"));
    let write_count = nodes[0].transport.load_counters().peer_write_count;
    let end = Instant::now() + peer_timeout * 3 / 2;
    run_until(&mut nodes, |_| Instant::now() >= end);
    assert_eq!(nodes[0].transport.load_counters().peer_write_count, write_count);

    let [node, other_node] = nodes;
    drop(other_node);
    let mut nodes = [node];
    run_until(&mut nodes, |nodes| nodes[0].get_peers().links.is_empty());
    assert!(!nodes[0].has_event(&PeerEvent::Disconnected) && nodes[0].get_peers().peers.is_empty());
}

#[test]
fn persistent_peer_is_dialed_again_after_its_restart() {
    let cluster = TestCluster::new(2);
    let mut nodes = start_pair(&cluster, |_| {});
    nodes[0].add_persistent_peer(1);
    run_until(&mut nodes, |nodes| nodes[0].has_event(&PeerEvent::Connected));
    nodes[1] = TestNode::start(&cluster, 1, |_| {});
    run_until(&mut nodes, |nodes| nodes[0].events.peers.len() == 3);
    assert_eq!(nodes[0].take_events(), [PeerEvent::Connected, PeerEvent::Disconnected, PeerEvent::Connected]);
}

#[test]
fn silent_peer_is_disconnected_but_one_that_only_listens_is_not() {
    let peer_timeout = Duration::from_secs(2);
    let cluster = TestCluster::new(2);
    let mut nodes = start_pair(&cluster, |settings| settings.peer_timeout = peer_timeout);
    nodes[0].send(1, "unanswered");
    let end = Instant::now() + 2 * peer_timeout;
    run_until(&mut nodes, |_| Instant::now() > end);
    assert_eq!(nodes[0].take_events(), [PeerEvent::Connected]);
    // The TLS flight, the hello and one keepalive: an idle link is silent.
    assert_eq!(nodes[1].transport.load_counters().peer_write_count, 3);

    nodes[0].send(1, "during the pause");
    run_until(&mut nodes[..1], |nodes| nodes[0].has_event(&PeerEvent::Disconnected));
    nodes[0].send(1, "after the pause");
    run_until(&mut nodes, |nodes| nodes[1].has_frame("after the pause") && nodes[0].events.peers.len() == 2);
    assert_eq!(nodes[0].take_events(), [PeerEvent::Disconnected, PeerEvent::Connected]);
    assert_eq!(nodes[0].transport.load_counters().peer_connection_count, 1, "the paused peer had to shake hands again");
}

#[test]
fn full_queue_drops_the_frames_with_a_disconnect() {
    let cluster = TestCluster::new(2);
    let mut nodes = start_pair(&cluster, |_| {});
    nodes[0].send(1, "first");
    run_until(&mut nodes, |nodes| nodes[1].has_frame("first"));
    let frame = Bytes::from(vec![1; 1 << 20]);
    (0..MAX_QUEUED_BYTES >> 20).for_each(|_| nodes[0].send(1, frame.clone()));
    nodes[0].send(1, "last");
    run_until(&mut nodes, |nodes| nodes[1].has_frame("last"));
    assert_eq!(nodes[0].take_events(), [PeerEvent::Connected, PeerEvent::Disconnected, PeerEvent::Connected]);
    assert!(!nodes[1].has_event(&PeerEvent::Frame(frame)));
}

#[test]
fn reload_closes_only_the_links_of_a_withdrawn_authority() {
    let build_verifier = |cluster: &TestCluster| {
        TlsIdentity::read(&cluster.issue_node_files(0)).unwrap().build_client_verifier().unwrap()
    };
    let cluster = TestCluster::new(2);
    // First the acceptor reloads, then the dialer.
    for reloading_index in 0..2 {
        let mut nodes = start_pair(&cluster, |_| {});
        nodes[1].send(0, "first");
        run_until(&mut nodes, |nodes| nodes[0].has_frame("first"));
        let verifier = nodes[reloading_index].get_peers().settings.verifier.clone();
        verifier.store(build_verifier(&cluster));
        nodes[1].send(0, "second");
        run_until(&mut nodes, |nodes| nodes[0].has_frame("second"));
        assert!(!nodes.iter().any(|node| node.has_event(&PeerEvent::Disconnected)));

        verifier.store(build_verifier(&TestCluster::new(1)));
        run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.has_event(&PeerEvent::Disconnected)));
    }
}

/// Checks that node 1, changed by `configure`, gets no frame to node 0 and learns a reason with `expected_text`.
fn assert_refusal(cluster: &TestCluster, configure: impl FnOnce(&mut PeerSettings), expected_text: &str) {
    let mut nodes = [TestNode::start(cluster, 0, |_| {}), TestNode::start(cluster, 1, configure)];
    nodes[1].send(0, "frame");
    run_until(&mut nodes, |nodes| !nodes[1].events.peers.is_empty());
    assert_eq!(nodes.each_mut().map(TestNode::take_events), [vec![], vec![PeerEvent::Disconnected]]);
    let reason = &nodes[1].get_peers().peers[&NodeId(0)].logged_failure;
    assert!(reason.contains(expected_text), "expected {expected_text:?} in {reason:?}");
}

#[test]
fn dialer_needs_its_own_certificate_and_the_same_cluster() {
    let cluster = TestCluster::new(3);
    let use_files = |files: TlsFiles| {
        move |settings: &mut PeerSettings| {
            settings.client_config = TlsIdentity::read(&files).unwrap().build_client_config().unwrap().into()
        }
    };
    let foreign_credential = CertificateAuthority::generate().unwrap().issue_node_credential(NodeId(1), SERVER_NAME);
    assert_refusal(&cluster, use_files(cluster.write_tls_files(&foreign_credential.unwrap())), "fatal alert");
    let admin_credential = cluster.authority.issue_admin_credential(SERVER_NAME).unwrap();
    assert_refusal(&cluster, use_files(cluster.write_tls_files(&admin_credential)), "name node-1.relay.test");
    assert_refusal(&cluster, use_files(cluster.issue_node_files(2)), "name node-1.relay.test");
    assert_refusal(&cluster, |settings| settings.cluster_id = ClusterId([2; 16]), "different cluster IDs");
}

#[test]
fn refused_process_is_told_to_upgrade_and_its_successor_connects() {
    let cluster = TestCluster::new(2);
    let mut nodes = start_pair(&cluster, |settings| settings.peer_timeout = TEST_TIMEOUT);
    nodes[1].add_persistent_peer(0);
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.has_event(&PeerEvent::Connected)));
    nodes[0].transport.peers.refuse_process(NodeId(1));
    run_until(&mut nodes, |nodes| nodes[1].get_peers().peers[&NodeId(0)].logged_failure.contains("upgrade node 1"));
    nodes[0].take_events();
    nodes[0].send(1, "refused");
    run_until(&mut nodes, |nodes| !nodes[0].events.peers.is_empty());
    assert_eq!(nodes[0].take_events(), [PeerEvent::Disconnected]);
    assert!(!nodes[1].has_frame("refused"));

    nodes[1].transport.peers.find_peers_mut().unwrap().hello =
        super::Hello::new(cluster.cluster_map.cluster_id, NodeId(1));
    run_until(&mut nodes, |nodes| nodes[0].has_event(&PeerEvent::Connected));
}

#[test]
fn dialer_refuses_another_node_at_the_address() {
    let cluster = TestCluster::new(3);
    let mut nodes = start_pair(&cluster, |settings| {
        settings.addresses.insert(NodeId(2), cluster.cluster_map.nodes[0].peer_address.clone());
    });
    nodes[1].send(2, "frame");
    run_until(&mut nodes, |nodes| !nodes[1].events.peers.is_empty());
    assert_eq!(nodes.each_mut().map(TestNode::take_events), [vec![], vec![PeerEvent::Disconnected]]);
}

#[test]
fn every_unanswered_dial_times_out() {
    // The kernel drops the SYNs of a listener whose backlog is full, as a partition would.
    let (listener, address) = bind_loopback_listener();
    socket2::SockRef::from(&listener).listen(0).unwrap();
    let _backlog_entry = std::net::TcpStream::connect(address).unwrap();
    let mut nodes = [TestNode::start(&TestCluster::new(2), 0, |settings| {
        settings.addresses.insert(NodeId(1), address.to_string());
        settings.peer_timeout = Duration::from_millis(200);
    })];
    nodes[0].add_persistent_peer(1);
    run_until(&mut nodes, |nodes| nodes[0].get_peers().peers[&NodeId(1)].failure_count >= 3);
}

#[test]
fn frames_arrive_in_order_while_the_links_move_between_threads() {
    let cluster = TestCluster::new(2);
    let mut nodes = start_pair(&cluster, |_| {});
    nodes[0].add_persistent_peer(1);
    let build_frame =
        |number: usize| Bytes::from(vec![number as u8; if number.is_multiple_of(50) { 3 << 20 } else { 100 }]);
    for number in 0..300 {
        for (node_index, node) in nodes.iter_mut().enumerate() {
            node.send(1 - node_index as u32, build_frame(number));
            match (number + node_index) % 7 {
                0 | 3 => node.lend_links(),
                2 | 6 => node.transport.peers.recall_links(),
                _ => node.run_round(Duration::ZERO),
            }
        }
    }
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.events.peers.len() > 300));
    for node in &mut nodes {
        let frames = (0..300).map(build_frame).map(PeerEvent::Frame);
        assert!(node.take_events().into_iter().eq([PeerEvent::Connected].into_iter().chain(frames)));
    }
}

#[test]
fn peer_thread_sends_no_keepalive_for_a_stalled_node() {
    let cluster = TestCluster::new(2);
    let mut nodes = start_pair(&cluster, |settings| settings.peer_timeout = Duration::from_secs(2));
    nodes[0].add_persistent_peer(1);
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.has_event(&PeerEvent::Connected)));
    nodes[1].lend_links();
    nodes[0].take_events();
    run_until(&mut nodes[..1], |nodes| {
        // One iteration already counts as a stall.
        std::thread::sleep(Duration::from_millis(110));
        nodes[0].send(1, "during the stall");
        nodes[0].has_event(&PeerEvent::Disconnected)
    });
    nodes[1].run_round(Duration::ZERO);
    assert!(nodes[1].transport.peers.find_peers().is_some(), "the round after a stall has not recalled the links");
}
