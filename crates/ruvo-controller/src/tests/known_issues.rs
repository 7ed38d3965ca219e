//! Open bugs. Each test asserts the promise, and is expected to fail. See `journal/open-relay-bugs.md`.

use super::*;

#[test]
#[should_panic(expected = "the shard stays on the drained node")]
fn shard_whose_split_a_backlog_postpones_leaves_a_drained_node() {
    let mut model = Model::new(build_map(6, 3, 1));
    model.run_until_settled();
    let (shard_id, node_id) = (ShardId(0), model.map.shards[0].replicas[0]);
    model.run_command(Command::SplitShard { shard_id, last_hash: model.map.find_range(0).last }).unwrap();
    model.has_large_backlogs = true;
    model.run_command(Command::SetNodeState { node_ids: vec![node_id], state: NodeState::Draining }).unwrap();
    model.run_until_settled();
    assert!(model.map.list_node_groups(node_id).all(|group| group.is_splitting));
    assert_eq!(model.map.list_node_groups(node_id).count(), 0, "the shard stays on the drained node");
}
