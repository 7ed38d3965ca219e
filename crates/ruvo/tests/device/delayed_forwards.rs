//! A sync answer overtakes operations that wait in their sender's shard.

use ruvo_client::ConversationId;

use crate::fixture::{TestCluster, wait_until};
use crate::group_helpers::set_blocked;
use crate::outbox::create_account_by_availability;
use crate::sdk_device::{SdkDevice, run_sync_rounds};

/// A group of accounts on three shards that can fail independently.
struct Fixture {
    sender: SdkDevice,
    /// Their shard gets the delayed operations at once. Only the first is a member.
    early: [SdkDevice; 2],
    /// Their shard gets them only when that of `sender` returns.
    late: [SdkDevice; 2],
    group_id: ConversationId,
    cluster: TestCluster,
}

/// Returns the indexes of the nodes that store the account of `device`.
fn list_nodes(cluster: &TestCluster, device: &SdkDevice) -> Vec<usize> {
    cluster.list_replicas(cluster.cluster_map().find_shard(device.account_id().shard_hash()).shard_id)
}

/// Returns the nodes of three shards, of which no two share more than one.
fn select_independent_shards(cluster: &TestCluster) -> [Vec<usize>; 3] {
    let mut selected: Vec<Vec<usize>> = Vec::new();
    for nodes in cluster.list_shard_ids().into_iter().map(|shard_id| cluster.list_replicas(shard_id)) {
        if selected.len() < 3 && selected.iter().all(|it| it.iter().filter(|node| nodes.contains(node)).count() < 2) {
            selected.push(nodes);
        }
    }
    selected.try_into().unwrap()
}

impl Fixture {
    fn new() -> Self {
        // Three shards with five voters would share too many of 9 nodes to fail one at a time.
        let cluster =
            TestCluster::start_with(|options| (options.node_count, options.spec.policy.shard_replica_count) = (9, 3));
        let [sender_nodes, early_nodes, late_nodes] = select_independent_shards(&cluster);
        let create_account = |nodes: &[usize]| create_account_by_availability(&cluster, nodes, true);
        let sender = create_account(&sender_nodes);
        let [early, late] = [early_nodes, late_nodes].map(|nodes| [(); 2].map(|()| create_account(&nodes)));
        let member_ids = [&early[0], &late[0], &late[1]].map(|device| device.account_id());
        let group_id = sender.upload(sender.create_group(&member_ids)).conversation_id;
        run_sync_rounds(&[&early[0], &late[0], &late[1], &sender]);
        Self { sender, early, late, group_id, cluster }
    }

    /// Uploads the outbox of `sender` while the shard of `late` is down, until `has_arrived`. Then the shard of `sender`
    /// is down instead.
    fn delay_forwards(&self, has_arrived: impl Fn() -> bool) {
        let [sender_nodes, late_nodes] = [&self.sender, &self.late[0]].map(|device| list_nodes(&self.cluster, device));
        let nodes = self.cluster.nodes();
        late_nodes.iter().for_each(|&index| nodes[index].kill().unwrap());
        self.sender.connect().unwrap();
        wait_until("the operations to reach the available shard", has_arrived);
        self.sender.disconnect();
        sender_nodes.iter().filter(|it| !late_nodes.contains(it)).for_each(|&index| nodes[index].kill().unwrap());
        late_nodes.iter().filter(|it| !sender_nodes.contains(it)).for_each(|&index| nodes[index].start().unwrap());
    }
}

#[test]
fn sync_answer_keeps_the_order_of_a_third_device_across_conversations() {
    let fixture = Fixture::new();
    let Fixture { sender, early: [member, _], late: [recipient, _], group_id, cluster } = &fixture;
    let direct_id = sender.open_conversation(recipient);
    let member_direct_id = member.open_conversation(recipient);
    run_sync_rounds(&[recipient, sender]);
    sender.send_text(direct_id, "first").unwrap();
    sender.send_text(*group_id, "second").unwrap();
    member.connect().unwrap();
    fixture.delay_forwards(|| member.read_texts(*group_id) == ["second"]);

    // An unblock starts an exchange. A call of `sync` would wait for the shard of `sender`.
    [true, false].into_iter().for_each(|is_blocked| set_blocked(member, recipient, is_blocked));
    [member, recipient].into_iter().for_each(|device| device.connect().unwrap());
    // The recipient's request precedes the answer that closes this gap, so the member's answer precedes its message.
    wait_until("the answer of the recipient", || member.list_gaps().unwrap().is_empty());
    member.send_text(member_direct_id, "follows the answer").unwrap();
    wait_until("the answer of the member", || !recipient.read_texts(member_direct_id).is_empty());
    assert!(recipient.read_texts(*group_id).is_empty(), "the later message has arrived first");

    cluster.start_stopped_nodes();
    wait_until("the later message", || recipient.read_texts(*group_id) == ["second"]);
    assert_eq!(recipient.read_texts(direct_id), ["first"]);
}
