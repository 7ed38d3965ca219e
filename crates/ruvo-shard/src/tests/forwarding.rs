//! Exactly-once, ordered forwarding between shards.

use ruvo_protocol::NodeId;
use ruvo_protocol::wire::RecipientResult;

use super::*;
use crate::format::{ForwardAck, ForwardBatch};

const SOURCE_RANGE: HashRange = HashRange { first: 0, last: u64::MAX / 2 };
const DESTINATION_RANGE: HashRange = HashRange { first: u64::MAX / 2 + 1, last: u64::MAX };

pub struct Fixture {
    pub(super) sender: TestAccount,
    pub(super) recipient: TestAccount,
    pub(super) source: TestShard,
    pub(super) destination: TestShard,
}

impl Fixture {
    /// Accepts one send per body.
    pub fn new(bodies: &[&'static str]) -> Self {
        let sender = TestAccount::find_in_range(SOURCE_RANGE, 0);
        let recipient = TestAccount::find_in_range(DESTINATION_RANGE, 0);
        let mut source = TestShard::new(SOURCE_RANGE, &[&sender]);
        for (send_sequence, &body) in (1..).zip(bodies) {
            source.apply(sender.build_send(send_sequence, &[&recipient], body));
        }
        Self { destination: TestShard::new(DESTINATION_RANGE, &[&recipient]), sender, recipient, source }
    }

    /// Builds a batch with the one item after `sent_position`.
    pub fn build_batch(&mut self, sent_position: u64) -> ForwardBatch {
        self.source.shard.outbox_mut().set_destinations([0, DESTINATION_RANGE.first].into());
        self.source.shard.build_forward_batch(DESTINATION_RANGE.first, sent_position, 1, NodeId(0)).unwrap()
    }

    pub fn apply_batch(&mut self, batch: &ForwardBatch) -> Option<ForwardAck> {
        match self.destination.apply(command::Kind::ApplyForward(batch.clone())).pop()? {
            ShardEvent::ForwardApplied(ack) => Some(*ack),
            other => panic!("expected an acknowledgement, got {other:?}"),
        }
    }

    pub fn forward(&mut self, sent_position: u64) -> Option<ForwardAck> {
        let batch = self.build_batch(sent_position);
        self.apply_batch(&batch)
    }

    pub fn record_progress(&mut self, ack: Option<ForwardAck>) -> Vec<u64> {
        self.source.apply(command::Kind::RecordProgress(ack.unwrap()));
        self.source.build_ack(&self.sender).pending_sequences
    }

    pub fn read_bodies(&mut self) -> Vec<Bytes> {
        self.destination.read_bodies(&self.recipient, 0).unwrap()
    }
}

#[test]
fn holes_are_rejected_and_duplicates_dropped_across_restarts() {
    let mut fixture = Fixture::new(&["one", "two"]);
    assert_eq!(fixture.forward(1), None);
    fixture.forward(0).unwrap();
    for shard in [&mut fixture.source, &mut fixture.destination] {
        shard.write_checkpoint();
        shard.restart();
    }
    let (first_ack, second_ack) = (fixture.forward(0), fixture.forward(1));
    assert_eq!(fixture.read_bodies(), ["one", "two"]);

    // Without the first batch's results, the second acknowledgement completes nothing.
    assert_eq!(fixture.record_progress(second_ack.clone()), [1, 2]);
    assert_eq!(fixture.record_progress(first_ack), [2]);
    assert_eq!(fixture.record_progress(second_ack), []);
    fixture.source.write_checkpoint();
    fixture.source.restart();
    assert_eq!(fixture.source.shard.outbox().total_bytes(), 0);
}

#[test]
fn a_send_completes_after_every_destination_and_reports_unknown_accounts_once() {
    let lower_range = HashRange { last: u64::MAX / 4 * 3, ..DESTINATION_RANGE };
    let ranges = [lower_range, HashRange { first: lower_range.last + 1, ..DESTINATION_RANGE }];
    let recipients = ranges.map(|range| TestAccount::find_in_range(range, 0));
    let mut fixture = Fixture::new(&[]);
    fixture.source.apply(fixture.sender.build_send(1, &[&recipients[1], &recipients[0]], "message"));

    for (range, expected_pending) in ranges.into_iter().zip([vec![1], vec![]]) {
        fixture.source.shard.outbox_mut().set_destinations([0, ranges[0].first, ranges[1].first].into());
        let batch = fixture.source.shard.build_forward_batch(range.first, 0, 1, NodeId(0)).unwrap();
        assert_eq!(crate::Recipients::new(&batch.items[0].recipients).count(), 1);
        fixture.destination = TestShard::new(range, &[]);
        let ack = fixture.apply_batch(&batch);
        fixture.record_progress(ack.clone());
        assert_eq!(fixture.record_progress(ack), expected_pending);
    }
    let expected =
        recipients.map(|account| RecipientResult { account_id: account.id().to_bytes(), ..RecipientResult::default() });
    assert_eq!(fixture.source.build_ack(&fixture.sender).results[0].recipients, expected);
}

/// Accepts a send to the upper half of the destination, one to the lower half and one to both.
fn build_split_fixture() -> (Fixture, [HashRange; 2], [TestAccount; 2]) {
    let lower_range = HashRange { last: u64::MAX / 4 * 3, ..DESTINATION_RANGE };
    let ranges = [lower_range, HashRange { first: lower_range.last + 1, ..DESTINATION_RANGE }];
    let [lower, upper] = ranges.map(|range| TestAccount::find_in_range(range, 0));
    let mut fixture = Fixture::new(&[]);
    fixture.destination = TestShard::new(DESTINATION_RANGE, &[&lower, &upper]);
    fixture.source.shard.outbox_mut().set_destinations([0, DESTINATION_RANGE.first].into());
    fixture.source.apply(fixture.sender.build_send(1, &[&upper], "upper"));
    fixture.source.apply(fixture.sender.build_send(2, &[&lower], "lower"));
    fixture.source.apply(fixture.sender.build_send(3, &[&lower, &upper], "both"));
    (fixture, ranges, [lower, upper])
}

#[test]
fn batches_for_the_children_of_a_pending_split_mix_with_one_for_the_parent() {
    let (mut fixture, ranges, [lower, upper]) = build_split_fixture();
    let build_batch = |fixture: &Fixture, range: HashRange| {
        fixture.source.shard.build_forward_batch(range.first, 0, usize::MAX, NodeId(0)).unwrap()
    };
    let parent_batch = build_batch(&fixture, DESTINATION_RANGE);
    fixture.source.shard.outbox_mut().set_destinations([0, ranges[0].first, ranges[1].first].into());
    let child_batches = ranges.map(|range| build_batch(&fixture, range));

    for batch in [&child_batches[0], &parent_batch, &child_batches[1]] {
        fixture.apply_batch(batch).unwrap();
        fixture.destination.write_checkpoint();
        fixture.destination.restart();
    }
    assert_eq!(fixture.destination.read_bodies(&lower, 0).unwrap(), ["lower", "both"]);
    assert_eq!(fixture.destination.read_bodies(&upper, 0).unwrap(), ["upper", "both"]);
}

#[test]
fn replica_with_an_older_map_records_the_progress_of_a_child() {
    let (mut leader, ranges, _) = build_split_fixture();
    let (mut follower, ..) = build_split_fixture();
    leader.source.shard.outbox_mut().set_destinations([0, ranges[0].first, ranges[1].first].into());
    for (range, expected_pending) in ranges.into_iter().zip([vec![1, 3], vec![]]) {
        let batch = leader.source.shard.build_forward_batch(range.first, 0, usize::MAX, NodeId(0)).unwrap();
        let ack = leader.apply_batch(&batch);
        for fixture in [&mut leader, &mut follower] {
            assert_eq!(fixture.record_progress(ack.clone()), expected_pending);
            fixture.source.write_checkpoint();
            fixture.source.restart();
        }
    }
    assert_eq!(follower.source.shard.outbox().list_waiting_queues(), []);
}

#[test]
fn a_restored_source_reuses_positions_without_loss() {
    let mut fixture = Fixture::new(&["acknowledged"]);
    let ack = fixture.forward(0);
    fixture.record_progress(ack);
    fixture.source.write_checkpoint();
    fixture.source.apply(fixture.sender.build_send(2, &[&fixture.recipient], "lost by the source"));
    let stale_ack = fixture.forward(1);

    fixture.source.restart();
    fixture.source.shard.apply_epoch(99);
    fixture.source.apply(fixture.sender.build_send(2, &[&fixture.recipient], "new"));
    assert_eq!(fixture.record_progress(stale_ack), [2]);
    fixture.forward(0).unwrap();
    assert_eq!(fixture.read_bodies(), ["acknowledged", "lost by the source", "new"]);
}

#[test]
fn a_restored_destination_adopts_the_progress_of_the_source() {
    let mut fixture = Fixture::new(&["lost by the destination", "later"]);
    fixture.destination.write_checkpoint();
    let ack = fixture.forward(0);
    fixture.record_progress(ack);
    fixture.destination.restart();
    fixture.destination.shard.apply_epoch(99);

    fixture.forward(0).unwrap();
    assert_eq!(fixture.read_bodies(), ["later"]);
    let old_cursor = Cursor { cluster_id: CLUSTER_ID.to_bytes(), epoch: 0, sequence: 1, position: None };
    let result = fixture.destination.shard.open_reader(fixture.recipient.device, CLUSTER_ID, Some(&old_cursor));
    assert_eq!(result.unwrap().err().unwrap().resume_cursor, Some(Cursor { epoch: 99, sequence: 0, ..old_cursor }));
}

#[test]
fn send_with_unsorted_recipients_is_ignored() {
    let Fixture { sender, recipient, mut source, .. } = Fixture::new(&[]);
    let command::Kind::AcceptSend(mut command) = sender.build_send(1, &[&sender, &recipient], "body") else {
        panic!("expected AcceptSend")
    };
    let (first, second) = command.recipients.split_at(command.recipients.len() / 2);
    command.recipients = [second, first].concat().into();
    let events = source.apply(command::Kind::AcceptSend(command));
    source.shard.outbox_mut().set_destinations([0, DESTINATION_RANGE.first].into());
    source.write_checkpoint();
    source.restart();
    assert_eq!((events, source.shard.outbox().operation_count()), (vec![], 0));
}
