use super::*;

const SHARD_BYTES: u64 = 1 << 30;

impl Model {
    /// Returns 12 nodes in 3 zones, each with 6 full replicas and disk space for `capacity_shard_count`.
    fn with_disks(capacity_shard_count: u64) -> Self {
        let mut model = Self::new(build_map(12, 3, 1));
        model.stored_bytes = 24 * SHARD_BYTES;
        (0..12).for_each(|index| model.set_capacity(index, capacity_shard_count));
        model.run_until_settled();
        model
    }

    fn set_capacity(&mut self, index: u32, shard_count: u64) {
        self.disk_capacities.insert(NodeId(index), shard_count * SHARD_BYTES + SHARD_BYTES / 100);
    }

    fn count_shards(&self, index: u32) -> usize {
        self.map.shards.iter().filter(|shard| shard.replicas[..REPLICA_COUNT].contains(&NodeId(index))).count()
    }

    fn count_rounds_until(&mut self, is_done: impl Fn(&Self) -> bool) -> usize {
        let mut run_and_check = || {
            self.run_round();
            is_done(self)
        };
        (1..1_000).find(|_| run_and_check()).expect("the condition is met within 1,000 rounds")
    }
}

#[test]
fn slow_node_is_emptied_after_the_timeout_and_tried_again_ever_later() {
    let mut model = Model::with_disks(100);
    model.slow_nodes.insert(NodeId(1));
    assert!(!(0..9).any(|_| model.run_round()), "the map changed before dead_node_timeout");
    for min_round_count in [20, 40, 80] {
        assert!(model.count_rounds_until(|model| model.count_shards(1) == 0) < 20);
        assert!(model.count_rounds_until(|model| model.count_shards(1) > 0) >= min_round_count);
    }
    model.slow_nodes.clear();
    model.run_until_settled();
    assert!(model.count_shards(1) >= 5);
    model.assert_separated(3);
}

#[test]
fn node_is_emptied_only_if_it_is_unfit_most_of_the_time() {
    for (slow_round_count, expects_moves) in [(3, false), (8, true)] {
        let mut model = Model::with_disks(100);
        for round in 0..100 {
            model.slow_nodes = BTreeSet::from_iter((round % 10 < slow_round_count).then_some(NodeId(1)));
            model.run_round();
        }
        assert_eq!(model.moved_replica_count > 0, expects_moves);
    }
}

#[test]
fn many_slow_nodes_move_nothing() {
    let mut model = Model::with_disks(100);
    model.slow_nodes.extend([0, 4, 8].map(NodeId));
    model.run_until_settled();
    assert_eq!(model.moved_replica_count, 0);
}

#[test]
fn eviction_puts_no_two_replicas_in_one_zone() {
    let mut model = Model::with_disks(100);
    [1, 4, 7, 10].into_iter().for_each(|index| model.set_capacity(index, 5));
    model.run_until_settled();
    assert_eq!(model.moved_replica_count, 0);
}

#[test]
fn full_node_loses_replicas_only_to_nodes_with_space_and_is_not_refilled() {
    let mut model = Model::with_disks(7);
    model.set_capacity(1, 3);
    model.set_capacity(7, 100);
    model.run_until_settled();
    assert!(model.count_shards(1) <= 3);
    assert!([4, 10].iter().all(|&index| model.count_shards(index) <= 6));
    model.run_until_settled();
    assert!(!(0..1_000).any(|_| model.run_round()), "the controller keeps changing the map");
    model.assert_separated(3);
}

#[test]
fn nearly_full_cluster_moves_nothing_until_nodes_are_added() {
    let mut model = Model::with_disks(7);
    (0..6).for_each(|index| model.set_capacity(index, 5));
    model.run_until_settled();
    assert!((0..12).all(|index| model.count_shards(index) == 6));
    model.add_nodes(15, 1);
    assert!((0..15).all(|index| !model.build_node_report(NodeId(index)).is_disk_low));
    model.assert_separated(3);
}

#[test]
fn concurrent_moves_share_the_space_of_their_receiver() {
    let mut model = Model::with_disks(7);
    model.set_capacity(4, 8);
    model.stopped_nodes.insert(NodeId(1));
    model.run_until_settled();
    assert_eq!([1, 4].map(|index| model.count_shards(index)), [5, 7]);
}

#[test]
fn move_to_a_disk_that_fills_is_cancelled() {
    let mut model = Model::with_disks(100);
    model.slow_nodes.insert(NodeId(1));
    model.count_rounds_until(|model| model.map.shards.iter().any(|shard| shard.target.is_some()));
    let index = model.map.shards.iter().position(|shard| shard.target.is_some()).unwrap();
    let receiver = model.map.shards[index].list_nodes().last().unwrap();
    let report = NodeReport { is_disk_low: true, ..NodeReport::default() };
    model.controller.handle_report(receiver, 0, report, &mut Vec::new());
    model.controller.handle_timeout(model.now + ROUND_DURATION, &mut Vec::new());
    model.commit_changes();
    assert!(!model.map.shards[index].get_desired_replicas().contains(&receiver));
}
