//! Forwards, mailboxes and reclamation across a split.

use ruvo_protocol::NodeId;

use super::*;
use crate::format::ForwardBatch;

const QUARTER: u64 = 1 << 62;
const OTHER_RANGE: HashRange = HashRange { first: 0, last: 2 * QUARTER - 1 };
const PARENT_RANGE: HashRange = HashRange { first: 2 * QUARTER, last: u64::MAX };
const HALVES: [HashRange; 2] =
    [HashRange { first: 2 * QUARTER, last: 3 * QUARTER - 1 }, HashRange { first: 3 * QUARTER, last: u64::MAX }];

impl TestShard {
    fn split(mut self) -> [Self; 2] {
        self.shard.begin_split_checkpoint(HALVES[1]);
        let write = self.shard.prepare_checkpoint_write(usize::MAX).unwrap();
        self.commit(write);
        HALVES.map(|range| Self::load_with_layout(range, self.store.clone(), self.uses_runs))
    }

    fn build_batch(&mut self, destination: HashRange) -> ForwardBatch {
        let boundaries = [Some(0), Some(destination.first), destination.last.checked_add(1)];
        let first_hashes: std::collections::BTreeSet<u64> = boundaries.into_iter().flatten().collect();
        self.shard.outbox_mut().set_destinations(first_hashes.into_iter().collect());
        self.shard.build_forward_batch(destination.first, 0, usize::MAX, NodeId(0)).unwrap()
    }

    fn apply_batch(&mut self, batch: &ForwardBatch) -> Vec<ShardEvent> {
        self.apply(command::Kind::ApplyForward(batch.clone()))
    }
}

#[test]
fn batches_for_one_half_and_for_both_deliver_once_before_and_after_the_split() {
    let (sender, recipients) =
        (TestAccount::find_in_range(OTHER_RANGE, 0), HALVES.map(|it| TestAccount::find_in_range(it, 0)));
    let mut source = TestShard::new(OTHER_RANGE, &[&sender]);
    let mut parent = TestShard::new(PARENT_RANGE, &recipients.each_ref());
    source.apply(sender.build_send(1, &recipients.each_ref(), "a"));
    let wide_batch = source.build_batch(PARENT_RANGE);
    source.apply(sender.build_send(2, &recipients.each_ref(), "b"));
    let narrow_batches = HALVES.map(|range| source.build_batch(range));

    parent.apply_batch(&narrow_batches[0]);
    parent.apply_batch(&wide_batch);
    for ((mut half, batch), recipient) in parent.split().into_iter().zip(&narrow_batches).zip(&recipients) {
        assert_eq!(half.apply_batch(&wide_batch), []);
        half.apply_batch(batch);
        assert_eq!(half.read_bodies(recipient, 0).unwrap(), ["a", "b"]);
    }
}

#[test]
fn each_half_forwards_the_pending_sends_of_its_own_accounts() {
    let (recipient, senders) =
        (TestAccount::find_in_range(OTHER_RANGE, 0), HALVES.map(|it| TestAccount::find_in_range(it, 0)));
    let mut destination = TestShard::new(OTHER_RANGE, &[&recipient]);
    let mut parent = TestShard::new(PARENT_RANGE, &senders.each_ref());
    parent.apply(senders[1].build_send(1, &[&recipient], "a"));
    parent.write_checkpoint();
    destination.apply_batch(&parent.build_batch(OTHER_RANGE));
    parent.apply(senders[1].build_send(2, &[&recipient], "b"));
    parent.apply(senders[0].build_send(1, &[&recipient], "c"));

    for (mut half, sender) in parent.split().into_iter().zip(&senders) {
        let Some(ShardEvent::ForwardApplied(ack)) = destination.apply_batch(&half.build_batch(OTHER_RANGE)).pop()
        else {
            panic!("the batch was not acknowledged");
        };
        half.apply(command::Kind::RecordProgress(*ack));
        assert_eq!((half.build_ack(sender).pending_sequences, half.shard.outbox().operation_count()), (vec![], 0));
    }
    assert_eq!(destination.read_bodies(&recipient, 0).unwrap(), ["a", "c", "b"]);
}

#[test]
fn child_reclaims_the_envelopes_that_it_inherited() {
    [false, true].into_iter().for_each(check_inherited_envelopes);
}

fn check_inherited_envelopes(uses_runs: bool) {
    let (sender, recipient) = (TestAccount::find_in_range(HALVES[0], 0), TestAccount::find_in_range(HALVES[1], 0));
    let mut parent = TestShard::new_with_layout(PARENT_RANGE, &[&sender, &recipient], uses_runs);
    parent.apply(sender.build_send(1, &[&recipient], vec![7; 10_000]));
    parent.apply(build_time(1_000));
    let [_, mut child] = parent.split();
    let count_stored_bytes = |shard: &mut TestShard| {
        (0..3).for_each(|_| shard.write_checkpoint());
        shard.merge_and_count_envelope_bytes()
    };
    assert!(count_stored_bytes(&mut child) > 10_000);
    child.apply(build_time(1_000 + RETENTION_MS + 1));
    assert!(count_stored_bytes(&mut child) < if uses_runs { 300 } else { 100 }, "a run also has an index");
    assert_eq!(child.read_bodies(&recipient, 0).unwrap_err().sender_account_ids, [sender.id().to_bytes()]);
}
