use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ruvo_protocol::{HashRange, ShardId};

use super::*;

impl Model {
    pub(super) fn add_nodes(&mut self, node_count: u32, nodes_per_machine: u32) {
        let first_index = self.map.nodes.len() as u32;
        let nodes = (first_index..node_count).map(|index| build_node(index, 3, nodes_per_machine)).collect();
        self.run_command(Command::AddNodes { nodes }).unwrap();
        self.run_until_settled();
    }

    fn set_state(&mut self, index: u32, state: NodeState) -> Result<(), CommandError> {
        self.run_command(Command::SetNodeState { node_ids: vec![NodeId(index)], state })
    }

    fn count_replicas(&self, index: u32) -> usize {
        self.map.list_node_groups(NodeId(index)).count()
    }

    /// Returns the heaviest node's share of the hash space relative to the mean, counting `replica_count` of each shard.
    pub(super) fn measure_imbalance(&self, replica_count: usize) -> f64 {
        let mut shares = BTreeMap::<NodeId, f64>::new();
        for shard in &self.map.shards {
            let HashRange { first, last } = self.map.find_range(shard.first_hash);
            for &node_id in &shard.replicas[..replica_count] {
                *shares.entry(node_id).or_default() += (last - first) as f64 / u64::MAX as f64;
            }
        }
        let active_count = self.map.nodes.iter().filter(|node| node.is_active()).count();
        shares.into_values().fold(0.0, f64::max) * active_count as f64 / replica_count as f64
    }

    fn find_max_peer_count(&self) -> usize {
        let pairs = self.map.list_groups().flat_map(|group| group.list_full_nodes().permutations(2));
        BTreeSet::from_iter(pairs).into_iter().map(|pair| pair[0]).counts().into_values().max().unwrap()
    }

    pub(super) fn assert_separated(&self, zone_count: usize) {
        self.map.list_groups().for_each(|group| self.assert_group_separated(group, zone_count));
    }

    pub(super) fn assert_group_separated(&self, group: &ShardInfo, zone_count: usize) {
        let nodes = || group.replicas.iter().map(|&node_id| self.map.find_node(node_id).unwrap());
        assert!(group.is_settled() && nodes().all(NodeInfo::is_active), "{group:?}");
        let full_nodes = || nodes().filter(|node| !group.is_log_only(node.node_id));
        if group.list_full_nodes().count() == REPLICA_COUNT {
            assert_eq!(full_nodes().map(|node| &node.zone).unique().count(), zone_count, "{group:?}");
            assert!(full_nodes().map(NodeInfo::get_machine).all_unique(), "{group:?}");
        }
        if group.replicas.len() > REPLICA_COUNT {
            let active_nodes = self.map.nodes.iter().filter(|node| node.is_active()).collect_vec();
            for domain in FailureDomain::ALL {
                let is_tolerated = domain.is_loss_tolerable(group.replicas.len(), &nodes().collect_vec());
                assert_eq!(is_tolerated, domain.is_loss_tolerable(REPLICA_COUNT, &active_nodes), "{group:?}");
            }
        }
    }
}

#[test]
fn new_cluster_is_separated_and_needs_no_change() {
    for (node_count, zone_count, nodes_per_machine) in
        [(3, 3, 1), (6, 3, 1), (5, 1, 1), (6, 2, 1), (30, 5, 1), (90, 3, 10), (12, 1, 3)]
    {
        let mut model = Model::new(build_map(node_count, zone_count, nodes_per_machine));
        let mut initial_shards = model.map.shards.clone();
        initial_shards.iter_mut().for_each(|shard| (shard.has_started, shard.version) = (true, 2));
        model.run_until_settled();
        model.assert_separated(zone_count.min(3) as usize);
        assert_eq!(model.map.shards, initial_shards, "{node_count} nodes in {zone_count} zones");
        assert!((model.measure_imbalance(1) - 1.0).abs() < 1e-6);
    }
}

#[test]
fn ranges_cover_the_hash_space() {
    let map = build_map(4, 3, 1);
    assert_eq!(map.find_range(0), HashRange { first: 0, last: (1 << 61) - 1 });
    assert_eq!(map.find_range(1 << 61).first, 1 << 61);
    assert_eq!(map.find_range(u64::MAX), HashRange { first: 7 << 61, last: u64::MAX });
}

#[test]
fn cluster_grows_from_3_to_3000_nodes_in_balance() {
    // Only the last, tenfold step has imbalances for which moves may exceed the peer limit.
    check_growth([3, 3], &[6, 9, 30, 33, 300, 3000], |node_count| if node_count < 3000 { 10 } else { 14 });
}

#[test]
fn cluster_grows_in_balance_although_seven_controller_nodes_are_each_others_peers() {
    check_growth([3, 7], &[6, 9, 30, 33, 300], |_| 10 + 6);
}

#[test]
fn cluster_with_log_only_voters_grows_in_balance() {
    check_growth([5, 7], &[6, 9, 30, 33, 90], |_| 10 + 6);
}

fn check_growth(replica_counts: [usize; 2], node_counts: &[u32], get_max_peer_count: fn(u32) -> usize) {
    let mut map = build_map(3, 3, 1);
    [map.policy.shard_replica_count, map.policy.controller_replica_count] = replica_counts;
    let mut model = Model::new(map);
    for &node_count in node_counts {
        model.moved_replica_count = 0;
        model.add_nodes(node_count, 1);
        model.assert_separated(3);
        let (replica_imbalance, leader_imbalance) = (model.measure_imbalance(3), model.measure_imbalance(1));
        let (peer_count, moved_count) = (model.find_max_peer_count(), model.moved_replica_count);
        println!(
            "{node_count} nodes: {replica_imbalance:.2} {leader_imbalance:.2} {peer_count} peers, {moved_count} moves"
        );
        assert_eq!(model.map.shards.len(), 2 * node_count as usize);
        assert!(replica_imbalance < 1.4 && leader_imbalance < 2.1);
        assert!(peer_count <= get_max_peer_count(node_count));
    }
}

#[test]
fn drained_node_can_be_removed_and_never_returns() {
    let mut model = Model::new(build_map(3, 3, 1));
    assert_eq!(model.set_state(0, NodeState::Draining), Err(CommandError::TooFewNodes { active_count: 2 }));
    model.add_nodes(4, 1);
    assert!(matches!(model.set_state(0, NodeState::Removed), Err(CommandError::NodeNotEmpty { .. })));
    model.set_state(0, NodeState::Draining).unwrap();
    model.run_until_settled();
    model.set_state(0, NodeState::Removed).unwrap();
    model.assert_separated(3);
    assert_eq!(model.set_state(0, NodeState::Active), Err(CommandError::RemovedNode { node_id: NodeId(0) }));
}

#[test]
fn added_node_must_have_its_own_id_and_addresses() {
    let mut model = Model::new(build_map(3, 3, 1));
    let mut add_node = |node| model.run_command(Command::AddNodes { nodes: vec![node] });
    assert_eq!(add_node(build_node(2, 3, 1)), Ok(()));
    let (node_id, address) = (NodeId(2), "machine-2:6".to_owned());
    assert_eq!(add_node(NodeInfo { node_id, ..build_node(3, 3, 1) }), Err(CommandError::NodeIdInUse { node_id }));
    let copy = NodeInfo { node_id: NodeId(3), ..build_node(2, 3, 1) };
    assert_eq!(add_node(copy), Err(CommandError::AddressInUse { address }));
}

#[test]
fn dead_node_is_replaced_after_the_timeout_and_refilled_on_return() {
    let mut model = Model::new(build_map(9, 3, 1));
    model.run_until_settled();
    model.stopped_nodes.insert(NodeId(1));
    assert!(!(0..9).any(|_| model.run_round()), "the map changed before dead_node_timeout");
    model.run_until_settled();
    assert_eq!(model.count_replicas(1), 0);
    model.assert_separated(3);

    model.stopped_nodes.clear();
    model.run_until_settled();
    assert!(model.count_replicas(1) >= 5);
    model.assert_separated(3);
}

#[test]
fn lost_zone_is_rebuilt_only_on_request_and_separated_again_later() {
    let mut model = Model::new(build_map(12, 3, 1));
    let zone: Vec<_> = [2, 5, 8, 11].map(NodeId).into();
    model.stopped_nodes.extend(&zone);
    model.run_until_settled();
    assert_eq!(model.moved_replica_count, 0);

    model.run_command(Command::SetNodeState { node_ids: zone.clone(), state: NodeState::Draining }).unwrap();
    model.run_until_settled();
    model.assert_separated(2);

    model.stopped_nodes.clear();
    model.run_command(Command::SetNodeState { node_ids: zone, state: NodeState::Active }).unwrap();
    model.run_until_settled();
    model.assert_separated(3);
}

#[test]
fn move_to_a_node_that_dies_goes_elsewhere() {
    let mut model = Model::new(build_map(9, 3, 1));
    model.run_until_settled();
    model.set_state(0, NodeState::Draining).unwrap();
    model.run_round();
    let moving_group = model.map.list_groups().find(|group| group.target.is_some()).unwrap();
    model.stopped_nodes.extend(moving_group.list_nodes().last());
    model.run_until_settled();
    assert_eq!(model.count_replicas(0), 0);
    model.assert_separated(3);
}

#[test]
fn node_that_never_starts_gets_no_replica() {
    let mut model = Model::new(build_map(3, 3, 1));
    model.stopped_nodes.insert(NodeId(3));
    model.add_nodes(4, 1);
    assert_eq!((model.count_replicas(3), model.map.nodes[3].is_dead), (0, true));
}

#[test]
fn large_shards_are_split() {
    let mut model = Model::new(build_map(3, 3, 1));
    model.stored_bytes = 6 * 3 * model.map.policy.max_shard_bytes;
    model.run_until_settled();
    assert_eq!(model.map.shards.len(), 6 * 4);
}

#[test]
fn shard_with_a_large_backlog_is_split_once_that_has_drained() {
    let mut model = Model::new(build_map(3, 3, 1));
    (model.stored_bytes, model.has_large_backlogs) = (6 * 3 * model.map.policy.max_shard_bytes, true);
    model.run_until_settled();
    let command = Command::SplitShard { shard_id: ShardId(0), last_hash: model.map.find_range(0).last };
    assert_eq!(model.run_command(command), Err(CommandError::LargeBacklog { shard_id: ShardId(0) }));
    assert_eq!(model.map.shards.len(), 6);
    model.has_large_backlogs = false;
    model.run_until_settled();
    assert_eq!(model.map.shards.len(), 6 * 4);
}

#[test]
fn hot_accounts_are_separated_and_splitting_ends() {
    let mut model = Model::new(build_map(9, 3, 1));
    let hot_hashes = [1, u64::MAX / 30];
    model.loads =
        (0..900).map(|index| (index * (u64::MAX / 900), 20)).chain(hot_hashes.map(|hash| (hash, 20_000))).collect();
    model.run_until_settled();
    let [first, second] = hot_hashes.map(|hash| model.map.find_shard(hash));
    assert_ne!(first.replicas[0], second.replicas[0]);
    assert!((19..=18 + 8).contains(&model.map.shards.len()), "{} shards", model.map.shards.len());
}

#[test]
fn uneven_load_is_balanced_although_new_replicas_report_none() {
    let mut model = Model::new(build_map(90, 3, 1));
    let get_load = |index: u64| if (index * index * 7_919 + index / 7) % 1_000 < 300 { 1_500 } else { 100 };
    model.loads = (0..180).map(|index| (index * (u64::MAX / 180) + 1_000, get_load(index))).collect();
    model.run_until_settled();
    assert!((1..90).contains(&model.moved_replica_count), "{} moves", model.moved_replica_count);
    let mut node_loads = [0; 90];
    for &(hash, load) in &model.loads {
        model.map.find_shard(hash).list_full_nodes().for_each(|node_id| node_loads[node_id.0 as usize] += load);
    }
    assert!(node_loads.iter().all(|&load| load < 4 * 1_500), "a node has four hot shards: {node_loads:?}");
}

#[test]
fn feature_version_rises_only_when_every_node_understands_it() {
    let mut model = Model::new(ClusterMap { feature_version: 1, ..build_map(3, 3, 1) });
    let set_retention = Command::SetRetention { retention: Duration::from_secs(5) };
    assert_eq!(model.run_command(set_retention.clone()), Err(CommandError::RetentionNotShared));
    let longest_retention = 2 * model.map.retention;
    for (node_id, retention) in
        [0, 1, 2].map(NodeId).into_iter().zip([Duration::ZERO, longest_retention, Duration::ZERO])
    {
        let result = model.run_command(Command::RaiseFeatureVersion { feature_version: 2 });
        assert_eq!(result, Err(CommandError::OldNode { node_id, feature_version: 2 }));
        let report = NodeReport { feature_version: 2, retention, ..NodeReport::default() };
        model.controller.handle_report(node_id, 0, report, &mut Vec::new());
    }
    for feature_version in [2, 1] {
        model.run_command(Command::RaiseFeatureVersion { feature_version }).unwrap();
        assert_eq!((model.map.feature_version, model.map.retention), (2, longest_retention));
    }
    model.run_command(set_retention).unwrap();
    let mut edited_map = ClusterMap { retention: longest_retention, ..model.map.clone() };
    edited_map.apply_delta(model.map.build_delta(0));
    assert_eq!(edited_map.retention, Duration::from_secs(5));
}

#[test]
fn overtaken_report_is_ignored_but_not_that_of_a_restarted_node() {
    let mut model = Model::new(ClusterMap { feature_version: 1, ..build_map(3, 3, 1) });
    let mut raise_after_reports = |reports: &[(u64, u32)], feature_version| {
        for (&(sequence, feature_version), node_id) in reports.iter().flat_map(|it| [0, 1, 2].map(|id| (it, id))) {
            let report = NodeReport { feature_version, ..NodeReport::default() };
            model.controller.handle_report(NodeId(node_id), sequence, report, &mut Vec::new());
        }
        model.run_command(Command::RaiseFeatureVersion { feature_version })
    };
    let first_sequence = 1 << 40;
    assert_eq!(
        raise_after_reports(&[(first_sequence + 3, 2), (first_sequence + 1, 1), (first_sequence + 2, 1)], 2),
        Ok(())
    );
    assert_eq!(raise_after_reports(&[(1, 3)], 3), Ok(()));
}

#[test]
fn split_command_takes_effect_once() {
    let mut model = Model::new(build_map(3, 3, 1));
    let command = Command::SplitShard { shard_id: ShardId(0), last_hash: model.map.find_range(0).last };
    for _ in 0..2 {
        model.run_command(command.clone()).unwrap();
        model.run_until_settled();
    }
    assert_eq!(model.map.shards.iter().map(|shard| shard.shard_id.0).collect_vec(), [0, 9_710_429, 1, 2, 3, 4, 5]);
}

#[test]
fn controller_group_shrinks_to_five() {
    let mut model = Model::new(build_map(9, 3, 1));
    let policy = Policy { controller_replica_count: 5, ..model.map.policy.clone() };
    model.run_command(Command::SetPolicy { policy }).unwrap();
    model.run_until_settled();
    let zone_sizes = model.map.controller.replicas.iter().map(|node_id| node_id.0 % 3).counts();
    assert_eq!(zone_sizes.into_values().sorted().collect_vec(), [1, 2, 2]);
}

#[test]
fn groups_have_as_many_replicas_as_the_nodes_permit() {
    let mut model = Model::new(build_map(3, 3, 1));
    let policy = Policy { has_log_only_voters: false, ..model.map.policy.clone() };
    model.run_command(Command::SetPolicy { policy }).unwrap();
    let assert_counts = |model: &Model, shard_count: usize, controller_count: usize| {
        assert!(model.map.shards.iter().all(|shard| shard.replicas.len() == shard_count));
        assert_eq!(model.map.controller.replicas.len(), controller_count);
        model.assert_separated(3);
    };
    for (node_count, shard_count, controller_count) in [(4, 3, 3), (5, 5, 5), (6, 5, 5), (7, 5, 7), (30, 5, 7)] {
        model.add_nodes(node_count, 1);
        assert_counts(&model, shard_count, controller_count);
    }
    assert!(model.measure_imbalance(5) < 1.3);
    for (first_index, shard_count, controller_count) in [(6, 5, 5), (4, 3, 3)] {
        let node_ids = (first_index..30).map(NodeId).collect();
        model.run_command(Command::SetNodeState { node_ids, state: NodeState::Draining }).unwrap();
        model.run_until_settled();
        assert_counts(&model, shard_count, controller_count);
    }
}

#[test]
fn five_replicas_never_put_a_majority_into_a_zone_that_three_would_survive() {
    let mut map = build_map(5, 3, 1);
    map.nodes[4].zone = map.nodes[0].zone.clone();
    let policy = Policy { shard_replica_count: 5, ..map.policy };
    let mut model = Model::new(ClusterMap::new(map.cluster_id, map.retention, [0; 32], map.nodes, policy));
    model.run_until_settled();
    assert!(model.map.list_groups().all(|group| group.replicas.len() == 3));
    model.assert_separated(3);
}

#[test]
fn dead_node_of_five_costs_no_further_replica() {
    let mut model = Model::new(build_map(5, 3, 1));
    model.stopped_nodes.insert(NodeId(4));
    model.run_until_settled();
    assert_eq!(model.map.controller.replicas.len(), 5);
}

#[test]
fn finalized_upgrade_gives_the_controller_seven_replicas() {
    let map = build_map(9, 3, 1);
    let policy = Policy { controller_replica_count: 3, ..map.policy };
    let map = ClusterMap::new(map.cluster_id, map.retention, [0; 32], map.nodes, policy);
    let mut map = ClusterMap { feature_version: 3, ..map };
    let command = Command::SetPolicy { policy: Policy { shard_replica_count: 3, ..map.policy.clone() } };
    assert!(matches!(command.build_delta(&map), Err(CommandError::UpgradeNotFinalized { .. })));
    assert!(!String::from_utf8(encode_json(&map.policy)).unwrap().contains("shard_replica_count"));
    assert!(!String::from_utf8(encode_json(&map.policy)).unwrap().contains("has_log_only_voters"));

    map.apply_delta(Command::RaiseFeatureVersion { feature_version: 4 }.build_delta(&map).unwrap().unwrap());
    let mut model = Model::new(map);
    model.run_until_settled();
    assert_eq!(model.map.controller.replicas.len(), 7);
    model.assert_separated(3);
}

#[test]
fn controller_that_lost_entries_overrides_them() {
    let mut model = Model::new(build_map(6, 3, 1));
    let restored_map = model.map.clone();
    model.set_state(0, NodeState::Draining).unwrap();
    let now = Now { instant: model.now, wall_time_ms: 1_000_000 };
    let members = ControllerMembers {
        voters: restored_map.controller.replicas.clone(),
        move_version: 0,
        row_move_version: 0,
        is_restored: false,
    };
    let delta = Controller::new(NodeId(1), restored_map, u64::MAX, members, 0, now).poll_delta().unwrap();
    assert!(model.map.apply_delta(delta));
    assert_eq!(model.map.nodes[0].state, NodeState::Active);
}

#[test]
fn shards_of_one_leader_use_all_of_its_peers_as_followers() {
    let map = build_map(30, 3, 1);
    let list_peers = |is_selected: fn(&&ShardInfo) -> bool| -> BTreeSet<u32> {
        map.shards.iter().filter(is_selected).flat_map(ShardInfo::list_full_nodes).map(|id| id.0).collect()
    };
    assert_eq!(list_peers(|shard| shard.replicas[0] == NodeId(9)), (7..=11).collect());
    assert_eq!(list_peers(|shard| shard.replicas[..REPLICA_COUNT].contains(&NodeId(9))), (7..=11).collect());
}

#[test]
fn map_does_not_refute_a_recovery_by_voters_whose_move_it_lacks() {
    let map = build_map(6, 3, 1);
    let voters = Vec::from_iter((0..6).map(NodeId).filter(|&node_id| !map.controller.has_node(node_id)));
    let is_refuted = |move_version| {
        let recovery = map.describe_recovery(
            1,
            ControllerMembers { voters: voters.clone(), move_version, row_move_version: 0, is_restored: false },
        );
        map.find_stale_recovery(&[recovery]).is_some()
    };
    assert_eq!([0, 5].map(is_refuted), [true, false]);
}

#[test]
fn recovered_row_refutes_no_recovery_by_the_voters_of_a_later_move() {
    let mut map = build_map(6, 3, 1);
    map.controller.replicas = [4, 1, 2].map(NodeId).into();
    let recovered_version = 1 << ruvo_protocol::GENERATION_SHIFT;
    // A leader of version 0.1.0 records no `move_version`.
    for (row_version, row_move_version, is_refuted) in
        [(recovered_version, 5, false), (recovered_version, 20, true), (20, 0, true)]
    {
        map.controller.configuration_version = row_version;
        let members = ControllerMembers {
            voters: [4, 3, 5].map(NodeId).into(),
            move_version: 13,
            row_move_version,
            is_restored: false,
        };
        assert_eq!(map.find_stale_recovery(&[map.describe_recovery(1, members)]).is_some(), is_refuted);
    }
}

#[test]
fn target_with_a_majority_of_unknown_nodes_refutes_a_recovery() {
    let mut map = build_map(3, 3, 1);
    let recovery = map.describe_recovery(
        1,
        ControllerMembers {
            voters: map.controller.replicas.clone(),
            move_version: 0,
            row_move_version: 0,
            is_restored: false,
        },
    );
    for (target, is_refuted) in [([0, 1, 3], false), ([0, 4, 3], true)] {
        map.shards[0].set_replicas([0, 2, 3].map(NodeId).into(), target.map(NodeId).into());
        assert_eq!(map.find_stale_recovery(std::slice::from_ref(&recovery)).is_some(), is_refuted);
    }
}

#[test]
fn shard_whose_split_a_backlog_postpones_leaves_a_drained_or_dead_node() {
    for is_dead in [false, true] {
        let mut model = Model::new(build_map(6, 3, 1));
        model.run_until_settled();
        let (shard_id, node_id, shard_count) = (ShardId(0), model.map.shards[0].replicas[0], model.map.shards.len());
        model.run_command(Command::SplitShard { shard_id, last_hash: model.map.find_range(0).last }).unwrap();
        model.has_large_backlogs = true;
        if is_dead {
            model.stopped_nodes.insert(node_id);
        } else {
            model.run_command(Command::SetNodeState { node_ids: vec![node_id], state: NodeState::Draining }).unwrap();
        }
        model.run_until_settled();
        assert_eq!(model.map.list_node_groups(node_id).count(), 0, "the shard stays on the node");
        assert_eq!(model.map.shards[1].parent_version, Some(model.map.shards[0].configuration_version));

        model.has_large_backlogs = false;
        model.run_until_settled();
        assert!(model.map.shards.len() > shard_count && model.map.shards.iter().all(ShardInfo::is_settled));
    }
}
