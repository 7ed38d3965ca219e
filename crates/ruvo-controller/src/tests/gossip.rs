use super::*;

/// The gossip of every node, over a network that delivers at once.
struct Network {
    nodes: Vec<(MapGossip, ClusterMap)>,
    now: Instant,
    stopped_nodes: BTreeSet<NodeId>,
    /// Each is a source and a destination.
    cut_links: BTreeSet<(NodeId, NodeId)>,
    received_counts: Vec<usize>,
}

impl Network {
    fn new(node_count: u32) -> Self {
        let (map, now) = (build_map(node_count, 3, 1), Instant::now());
        let nodes = (0..node_count).map(|index| (MapGossip::new(NodeId(index), now), map.clone())).collect();
        Self {
            nodes,
            now,
            stopped_nodes: BTreeSet::new(),
            cut_links: BTreeSet::new(),
            received_counts: vec![0; node_count as usize],
        }
    }

    fn run_seconds(&mut self, second_count: usize) {
        for _ in 0..second_count {
            self.now += Duration::from_secs(1);
            for index in 0..self.nodes.len() {
                let ((gossip, map), mut outbox) = (&mut self.nodes[index], Vec::new());
                gossip.handle_timeout(map, self.now, &mut outbox);
                self.deliver(NodeId(index as u32), outbox);
            }
        }
    }

    fn change_map(&mut self, index: usize) {
        let ((gossip, map), mut outbox) = (&mut self.nodes[index], Vec::new());
        let command = Command::AddNodes { nodes: vec![build_node(map.nodes.len() as u32, 3, 1)] };
        map.apply_delta(command.build_delta(map).unwrap().unwrap());
        gossip.publish(map, &mut outbox);
        self.deliver(NodeId(index as u32), outbox);
    }

    fn deliver(&mut self, source: NodeId, messages: Outbox) {
        for (destination, message) in messages {
            if !self.stopped_nodes.contains(&source)
                && !self.stopped_nodes.contains(&destination)
                && !self.cut_links.contains(&(source, destination))
            {
                self.received_counts[destination.0 as usize] += 1;
                let ((gossip, map), mut outbox) = (&mut self.nodes[destination.0 as usize], Vec::new());
                let message = decode_json(&encode_json(&message)).unwrap();
                if gossip.handle_message(source, message, map, self.now, &mut outbox) {
                    gossip.publish(map, &mut outbox);
                }
                self.deliver(destination, outbox);
            }
        }
    }

    fn count_stale_nodes(&self, index: usize) -> usize {
        let running_nodes = (0..).map(NodeId).zip(&self.nodes).filter(|(id, _)| !self.stopped_nodes.contains(id));
        running_nodes.filter(|(_, (_, map))| *map != self.nodes[index].1).count()
    }
}

#[test]
fn change_on_any_node_reaches_all_without_a_timeout() {
    let mut network = Network::new(300);
    network.run_seconds(3);
    for index in [0, 1, 2, 299] {
        network.change_map(index);
        assert_eq!(network.count_stale_nodes(index), 0);
    }
}

#[test]
fn idle_traffic_of_a_node_is_bounded() {
    let mut network = Network::new(600);
    network.run_seconds(20);
    assert!(
        network.received_counts.iter().all(|&count| count <= 10 * 13),
        "{:?}",
        network.received_counts.iter().max()
    );
}

#[test]
fn change_passes_a_lost_zone_and_reaches_it_on_return() {
    let mut network = Network::new(300);
    network.run_seconds(3);
    network.stopped_nodes = (0..300).step_by(3).map(NodeId).collect();
    network.change_map(1);
    network.run_seconds(10);
    assert_eq!(network.count_stale_nodes(1), 0);
    network.stopped_nodes.clear();
    network.run_seconds(4);
    assert_eq!(network.count_stale_nodes(1), 0);
}

#[test]
fn change_reaches_the_subtree_of_a_removed_node_that_still_answers() {
    let mut network = Network::new(300);
    network.run_seconds(3);
    let removed_id = NodeId(3);
    network.cut_links = (0..3).map(|index| (NodeId(index), removed_id)).collect();
    let map = &mut network.nodes[0].1;
    let mut delta = MapDelta::start(map);
    delta.add_node(NodeInfo { state: NodeState::Removed, ..map.nodes[3].clone() });
    for group in map.list_node_groups(removed_id) {
        delta.add_group(ShardInfo { replicas: [0, 1, 2].map(NodeId).into(), ..group.clone() });
    }
    map.apply_delta(delta);
    assert!(!map.has_member(removed_id));
    network.run_seconds(6);
    network.stopped_nodes.insert(removed_id);
    assert_eq!(network.count_stale_nodes(0), 0);
}

#[test]
fn removed_node_drains_again_if_another_fork_has_moved_a_shard_to_it() {
    let mut base_map = build_map(3, 3, 1);
    let mut delta = MapDelta::start(&base_map);
    (3..5).for_each(|index| delta.add_node(build_node(index, 3, 1)));
    base_map.apply_delta(delta);
    let (mut removal, mut relocation) = (MapDelta::start(&base_map), MapDelta::start(&base_map));
    for node in &base_map.nodes[3..] {
        removal.add_node(NodeInfo { state: NodeState::Removed, ..node.clone() });
    }
    relocation.set_target(&base_map.shards[0], [3, 1, 2].map(NodeId).into());
    for deltas in [[&removal, &relocation], [&relocation, &removal]] {
        let mut map = base_map.clone();
        deltas.into_iter().for_each(|delta| _ = map.apply_delta(delta.clone()));
        assert_eq!((map.nodes[3].state, map.nodes[4].state), (NodeState::Draining, NodeState::Removed));
    }
}

#[test]
fn announced_version_of_a_fork_gives_each_node_the_rows_of_the_other() {
    let mut network = Network::new(4);
    for (index, node_id) in [(0, NodeId(2)), (1, NodeId(3))] {
        let (_, map) = &mut network.nodes[index];
        let command = Command::SetNodeState { node_ids: vec![node_id], state: NodeState::Draining };
        map.apply_delta(command.build_delta(map).unwrap().unwrap());
    }
    let ((gossip, map), mut outbox) = (&mut network.nodes[0], Vec::new());
    gossip.announce_version(NodeId(1), map, &mut outbox);
    network.deliver(NodeId(0), outbox);
    assert_eq!(network.nodes[0].1, network.nodes[1].1);
}
