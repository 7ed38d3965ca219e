//! Answers that complete a send before they are logged.

use ruvo_protocol::NodeId;

use super::*;
use crate::format::{ForwardAck, SpillOutbox};

const RANGES: [HashRange; 3] = [
    HashRange { first: 0, last: (1 << 62) - 1 },
    HashRange { first: 1 << 62, last: (1 << 63) - 1 },
    HashRange { first: 1 << 63, last: u64::MAX },
];

/// The account of the first shard has made two sends to those of the other two.
struct Fixture {
    accounts: [TestAccount; 3],
    shards: [TestShard; 3],
}

impl Fixture {
    fn new() -> Self {
        let accounts = RANGES.map(|range| TestAccount::find_in_range(range, 0));
        let mut shards = [0, 1, 2].map(|index| TestShard::new(RANGES[index], &[&accounts[index]]));
        shards[0].shard.outbox_mut().set_destinations(RANGES.map(|range| range.first).into());
        shards[0].apply(command::Kind::StartBranch(1));
        for send_sequence in [1, 2] {
            shards[0].apply(accounts[0].build_send(send_sequence, &[&accounts[1], &accounts[2]], "body"));
        }
        Self { accounts, shards }
    }

    /// Forwards the send with `send_sequence` to the shard with `index`.
    fn forward_send(&mut self, send_sequence: u64, index: usize) -> ForwardAck {
        let batch = self.shards[0].shard.build_forward_batch(RANGES[index].first, send_sequence - 1, 1, NodeId(0));
        match self.shards[index].apply(command::Kind::ApplyForward(batch.unwrap())).pop() {
            Some(ShardEvent::ForwardApplied(ack)) => *ack,
            other => panic!("expected an acknowledgement, got {other:?}"),
        }
    }

    /// Returns the sequences of the sends that `ack` completes ahead of the log.
    fn preview_answer(&mut self, ack: &ForwardAck) -> Vec<u64> {
        let shard = &mut self.shards[0].shard;
        let answered_sends = shard.preview_answer(ack).unwrap_or_default();
        let sends = &shard.load_account(self.accounts[0].id()).unwrap().unwrap().devices[0].sends;
        answered_sends.iter().filter(|send| send.is_complete(sends)).map(|send| send.send_sequence).collect()
    }
}

#[test]
fn send_completes_once_at_the_last_answer_of_its_destinations() {
    let mut fixture = Fixture::new();
    let acks = [(1, 1), (2, 1), (1, 2), (2, 2)].map(|(sequence, index)| fixture.forward_send(sequence, index));
    let completions = [0, 0, 1, 3, 3, 2].map(|index| fixture.preview_answer(&acks[index]));
    assert_eq!(completions, [vec![], vec![], vec![], vec![2], vec![], vec![1]]);
    assert_eq!(fixture.shards[0].build_ack(&fixture.accounts[0]).pending_sequences, [1, 2]);
}

#[test]
fn logged_answer_counts_like_a_previewed_one() {
    let mut fixture = Fixture::new();
    let [first_ack, second_ack] = [1, 2].map(|index| fixture.forward_send(1, index));
    fixture.shards[0].apply(command::Kind::RecordProgress(first_ack));
    assert_eq!(fixture.preview_answer(&second_ack), [1]);
}

#[test]
fn send_with_a_result_waits_for_the_log() {
    for is_result_logged in [false, true] {
        let mut fixture = Fixture::new();
        fixture.shards[1] = TestShard::new(RANGES[1], &[]);
        let [first_ack, second_ack] = [1, 2].map(|index| fixture.forward_send(1, index));
        assert_eq!((first_ack.results.len(), fixture.preview_answer(&first_ack)), (1, vec![]));
        if is_result_logged {
            fixture.shards[0].apply(command::Kind::RecordProgress(first_ack));
        }
        assert_eq!(fixture.preview_answer(&second_ack), []);
    }
}

#[test]
fn send_with_a_part_in_a_backlog_waits_for_it() {
    let mut fixture = Fixture::new();
    let spill = SpillOutbox { range: Some(RANGES[1].into()), max_page_bytes: 1 << 20 };
    fixture.shards[0].apply(command::Kind::SpillOutbox(spill));
    let ack = fixture.forward_send(1, 2);
    assert_eq!(fixture.preview_answer(&ack), []);
}
