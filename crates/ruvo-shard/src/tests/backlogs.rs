//! Operations that wait in the store for their destination.

use std::ops::ControlFlow;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_protocol::NodeId;
use ruvo_storage::StoredFile;

use super::*;
use crate::format::{CompleteBacklogPage, ForwardAck, ForwardBatch, SpillOutbox};
use crate::keys::{Table, build_backlog_key};
use crate::repair_state;

const QUARTER: u64 = 1 << 62;
const SOURCE_RANGE: HashRange = HashRange { first: 0, last: 2 * QUARTER - 1 };
const DESTINATION_RANGE: HashRange = HashRange { first: 2 * QUARTER, last: u64::MAX };

fn halve_range(HashRange { first, last }: HashRange) -> [HashRange; 2] {
    [HashRange { first, last: first + QUARTER - 1 }, HashRange { first: first + QUARTER, last }]
}

/// A sender in each half of the source, and a recipient in each half of the destination.
struct Fixture {
    senders: [TestAccount; 2],
    recipients: [TestAccount; 2],
    source: TestShard,
    destination: TestShard,
    send_sequences: [u64; 2],
    expected_bodies: [Vec<Bytes>; 2],
    is_destination_split: bool,
    /// The length to which bodies are padded.
    min_body_bytes: usize,
}

impl Fixture {
    fn new() -> Self {
        let find_accounts = |range| halve_range(range).map(|half| TestAccount::find_in_range(half, 0));
        let (senders, recipients) = (find_accounts(SOURCE_RANGE), find_accounts(DESTINATION_RANGE));
        let mut fixture = Self {
            source: TestShard::new(SOURCE_RANGE, &senders.each_ref()),
            destination: TestShard::new(DESTINATION_RANGE, &recipients.each_ref()),
            senders,
            recipients,
            send_sequences: [0; 2],
            expected_bodies: Default::default(),
            is_destination_split: false,
            min_body_bytes: 0,
        };
        fixture.source.apply(command::Kind::StartBranch(1));
        fixture.update_destinations();
        fixture
    }

    fn list_parts(&self) -> Vec<HashRange> {
        if self.is_destination_split { halve_range(DESTINATION_RANGE).into() } else { vec![DESTINATION_RANGE] }
    }

    fn update_destinations(&mut self) {
        let first_hashes = [0].into_iter().chain(self.list_parts().iter().map(|part| part.first)).collect();
        self.source.shard.outbox_mut().set_destinations(first_hashes);
    }

    fn restart_source(&mut self) {
        self.source.restart();
        self.update_destinations();
    }

    fn send_operation(&mut self, sender_index: usize, recipient_indexes: &[usize]) {
        self.send_sequences[sender_index] += 1;
        let sequence = self.send_sequences[sender_index];
        let mut body = format!("{sender_index}:{sequence}").into_bytes();
        body.resize(body.len().max(self.min_body_bytes), 0);
        let body = Bytes::from(body);
        recipient_indexes.iter().for_each(|&index| self.expected_bodies[index].push(body.clone()));
        let recipients: Vec<_> = recipient_indexes.iter().map(|&index| &self.recipients[index]).collect();
        self.source.apply(self.senders[sender_index].build_send(sequence, &recipients, body));
    }

    /// A page then has up to two operations.
    fn spill_range(&mut self, range: HashRange) {
        self.source.apply(command::Kind::SpillOutbox(SpillOutbox { range: Some(range.into()), max_page_bytes: 1_024 }));
    }

    fn load_pages(&mut self, hash: u64, page_count: u64) {
        let shard = &mut self.source.shard;
        let backlog = shard.outbox().backlogs().find_backlog(hash);
        if let Some(read) = backlog.and_then(|backlog| shard.prepare_backlog_read(backlog, page_count, u64::MAX)) {
            shard.add_backlog_pages(read.run().unwrap(), true);
        }
    }

    fn build_batches(&self, first_hash: u64) -> Vec<ForwardBatch> {
        let build_batch = |position| self.source.shard.build_forward_batch(first_hash, position, 100, NodeId(0));
        std::iter::successors(build_batch(0), |batch| build_batch(batch.header.unwrap().last_position)).collect()
    }

    fn apply_batch(&mut self, batch: ForwardBatch) -> Option<ForwardAck> {
        let event = self.destination.apply(command::Kind::ApplyForward(batch)).pop()?;
        let ShardEvent::ForwardApplied(ack) = event else { panic!("expected an acknowledgement, got {event:?}") };
        Some(*ack)
    }

    /// Returns the completions that are then possible.
    fn handle_answer(&mut self, ack: Option<ForwardAck>) -> Vec<CompleteBacklogPage> {
        if let Some(ack) = ack {
            self.source.shard.record_backlog_answer(&ack);
            self.source.apply(command::Kind::RecordProgress(ack));
        }
        let shard = &self.source.shard;
        let backlogs = shard.outbox().backlogs().iter();
        backlogs.flat_map(|it| it.page_numbers().map_while(|number| shard.build_page_completion(it, number))).collect()
    }

    /// Forwards what each part has, and returns the completions without applying them.
    fn forward_all(&mut self) -> Vec<CompleteBacklogPage> {
        for HashRange { first, .. } in halve_range(DESTINATION_RANGE) {
            self.load_pages(first, u64::MAX);
            for batch in self.build_batches(first) {
                let ack = self.apply_batch(batch);
                self.handle_answer(ack);
            }
        }
        self.handle_answer(None)
    }

    fn complete_pages(&mut self, completions: &[CompleteBacklogPage]) -> Vec<ShardEvent> {
        completions.iter().flat_map(|it| self.source.apply(command::Kind::CompleteBacklogPage(it.clone()))).collect()
    }

    fn list_page_files(&self) -> Vec<(Bytes, StoredFile)> {
        self.source.shard.state.list_files(&[Table::BacklogFile as u8], &[Table::BacklogFile as u8 + 1]).unwrap()
    }

    /// Stores `operation_count` pages of 128 KiB, from alternating senders, in one checkpoint.
    fn store_large_pages(&mut self, operation_count: usize) {
        self.min_body_bytes = 128 << 10;
        (0..operation_count).for_each(|index| self.send_operation(index % 2, &[0]));
        self.spill_range(DESTINATION_RANGE);
        self.source.write_checkpoint();
    }

    /// Forwards everything, and checks that the source keeps nothing of it.
    fn drain_source(&mut self) {
        for _ in 0..2 {
            let completions = self.forward_all();
            self.complete_pages(&completions);
        }
        self.source.write_checkpoint();
        self.restart_source();
        assert_eq!(self.source.shard.outbox().oldest_position(), None);
        let range = self.source.shard.range;
        for sender in self.senders.iter().filter(|sender| range.contains(sender.id().shard_hash())) {
            let account = self.source.shard.load_account(sender.id()).unwrap().unwrap();
            let pending_count = account.devices[0].sends.pending_sequences.len();
            assert_eq!((account.outbox_bytes, account.backlog_bytes, pending_count), (0, 0, 0));
        }
        let [start, end] = [0, u64::MAX].map(|id| Table::Backlog.build_number_key(range, id));
        let reject_key = &mut |key: &[u8]| -> ControlFlow<()> { panic!("the store has the page {key:x?}") };
        self.source.shard.state.scan_keys(&start, &end, reject_key).unwrap();
    }

    /// Checks that each recipient has each sender's operations once and in order.
    fn assert_delivered(&mut self) {
        for (recipient, expected) in self.recipients.iter().zip(&mut self.expected_bodies) {
            let mut bodies = self.destination.read_bodies(recipient, 0).unwrap();
            [&mut bodies, &mut *expected].into_iter().for_each(|bodies| bodies.sort_by_key(|body| body[0]));
            assert_eq!(bodies, *expected);
        }
    }
}

#[test]
fn backlog_survives_a_restart_without_memory_and_precedes_later_operations() {
    let mut fixture = Fixture::new();
    (0..5).for_each(|_| fixture.send_operation(0, &[0]));
    fixture.spill_range(DESTINATION_RANGE);
    fixture.source.write_checkpoint();
    fixture.restart_source();
    let outbox = fixture.source.shard.outbox();
    assert_eq!((outbox.total_bytes(), outbox.backlogs().count_operations(), outbox.oldest_position()), (0, 5, Some(1)));

    fixture.send_operation(0, &[0]);
    assert_eq!(fixture.build_batches(DESTINATION_RANGE.first), []);
    assert_eq!(fixture.source.build_ack(&fixture.senders[0]).pending_sequences, [1, 2, 3, 4, 5, 6]);
    fixture.drain_source();
    fixture.assert_delivered();
}

#[test]
fn send_in_two_backlogs_completes_with_the_last_and_reports_each_result_once() {
    let mut fixture = Fixture { destination: TestShard::new(DESTINATION_RANGE, &[]), ..Fixture::new() };
    fixture.send_operation(0, &[0, 1]);
    halve_range(DESTINATION_RANGE).into_iter().for_each(|half| fixture.spill_range(half));
    assert_eq!(fixture.source.build_ack(&fixture.senders[0]).pending_sequences, [1]);
    fixture.forward_all();
    let [first, second] = fixture.forward_all().try_into().unwrap();

    assert_eq!(fixture.complete_pages(&[first.clone(), first]), []);
    let expected_event = ShardEvent::SendCompleted { device: fixture.senders[0].device, send_sequence: 1 };
    assert_eq!(fixture.complete_pages(&[second]), [expected_event]);
    assert_eq!(fixture.source.build_ack(&fixture.senders[0]).results[0].recipients.len(), 2);
}

#[test]
fn checkpoint_step_counts_pending_sends() {
    let mut fixture = Fixture::new();
    (0..600).for_each(|index| fixture.send_operation(index % 2, &[0]));
    fixture.source.shard.begin_checkpoint();
    assert!(fixture.source.shard.prepare_checkpoint_write(2).is_none());
    assert!(fixture.source.shard.prepare_checkpoint_write(2).is_some());
}

#[test]
fn shard_without_a_branch_has_no_backlog() {
    let mut fixture = Fixture::new();
    fixture.source = TestShard::new(SOURCE_RANGE, &fixture.senders.each_ref());
    fixture.send_operation(0, &[0]);
    fixture.spill_range(DESTINATION_RANGE);
    assert!(fixture.source.shard.outbox().backlogs().is_empty());
    assert_eq!(fixture.source.shard.outbox().operation_count(), 1);
}

#[test]
fn completion_from_a_lost_history_deletes_no_page() {
    let mut fixture = Fixture::new();
    fixture.send_operation(0, &[0]);
    fixture.send_operation(0, &[1]);
    fixture.source.write_checkpoint();
    fixture.spill_range(halve_range(DESTINATION_RANGE)[0]);
    let lost_completions = fixture.forward_all();
    assert_eq!(lost_completions.len(), 1);

    fixture.restart_source();
    fixture.source.apply(command::Kind::StartBranch(2));
    fixture.spill_range(DESTINATION_RANGE);
    assert_eq!(fixture.complete_pages(&lost_completions), []);
    fixture.drain_source();
    fixture.assert_delivered();
}

#[test]
fn backlog_with_a_reused_position_proves_a_rollback() {
    let mut fixture = Fixture::new();
    fixture.source.write_checkpoint();
    for _ in 0..2 {
        fixture.send_operation(0, &[0]);
        fixture.forward_all();
    }
    fixture.restart_source();
    fixture.source.apply(command::Kind::StartBranch(2));
    fixture.send_operation(1, &[0]);
    fixture.spill_range(DESTINATION_RANGE);
    assert_eq!(fixture.forward_all(), []);
    assert_ne!(fixture.source.shard.epoch(), 0);
    fixture.drain_source();
    fixture.assert_delivered();
}

#[test]
fn split_gives_each_half_the_backlog_of_its_senders() {
    let mut fixture = Fixture::new();
    [0, 0, 0, 1].into_iter().for_each(|index| fixture.send_operation(index, &[0]));
    fixture.spill_range(DESTINATION_RANGE);
    let parent_completions = fixture.forward_all();
    fixture.source.write_checkpoint();
    [1, 1, 0].into_iter().for_each(|index| fixture.send_operation(index, &[0, 1]));
    fixture.spill_range(DESTINATION_RANGE);

    let (halves, shard) = (halve_range(SOURCE_RANGE), &mut fixture.source.shard);
    shard.begin_split_checkpoint(halves[1]);
    assert!(shard.prepare_backlog_read(shard.outbox().backlogs().iter().next().unwrap(), 1, 1).is_none());
    let write = shard.prepare_checkpoint_write(usize::MAX).unwrap();
    fixture.source.commit(write);
    for (half, expected_count) in halves.into_iter().zip([4, 3]) {
        fixture.source = TestShard::load(half, fixture.source.store.clone());
        fixture.update_destinations();
        fixture.complete_pages(&parent_completions);
        assert_eq!(fixture.source.shard.outbox().backlogs().count_operations(), expected_count);
        fixture.drain_source();
    }
    fixture.assert_delivered();
}

#[test]
fn large_pages_are_in_files_that_end_with_their_last_page() {
    let mut fixture = Fixture::new();
    [5, 1, 4].into_iter().for_each(|operation_count| fixture.store_large_pages(operation_count));
    fixture.restart_source();
    let completions = fixture.forward_all();
    for (page_numbers, expected_file_count) in [(0..4, 2), (4..5, 1), (5..9, 1), (9..10, 0)] {
        fixture.complete_pages(&completions[page_numbers]);
        fixture.source.write_checkpoint();
        assert_eq!(fixture.list_page_files().len(), expected_file_count);
    }
    fixture.drain_source();
    fixture.assert_delivered();
}

#[test]
fn split_divides_the_pages_of_a_file() {
    let mut fixture = Fixture::new();
    fixture.store_large_pages(10);
    let [parent_range, child_range] = halve_range(SOURCE_RANGE);
    fixture.source.shard.begin_split_checkpoint(child_range);
    let write = fixture.source.shard.prepare_checkpoint_write(usize::MAX).unwrap();
    fixture.source.commit(write);
    assert_eq!(Vec::from_iter(fixture.list_page_files().iter().map(|(_, file)| file.length() >> 17)), [5, 5]);
    for range in [parent_range, child_range] {
        fixture.source = TestShard::load(range, fixture.source.store.clone());
        fixture.update_destinations();
        fixture.drain_source();
    }
    assert!(fixture.list_page_files().is_empty());
    fixture.assert_delivered();
}

#[test]
fn repair_keeps_the_readable_pages_of_a_damaged_file() {
    let mut fixture = Fixture::new();
    [4, 4].into_iter().for_each(|operation_count| fixture.store_large_pages(operation_count));
    fixture.source.unpack_accounts();
    let (key, file) = fixture.list_page_files().remove(1);
    let damage_page = move |_: &_, writer: &mut ruvo_replication::StateWriter| {
        file.copy_with_damage(200_000).map(|file| writer.put_file(&key, file))
    };
    fixture.source.shard.state.commit_rewrite(Box::new(damage_page)).unwrap();
    let repair = |state: &_, writer: &mut _| repair_state(SOURCE_RANGE, state, writer);
    fixture.source.shard.state.commit_rewrite(Box::new(repair)).unwrap();
    assert_eq!(fixture.list_page_files().len(), 1);

    fixture.restart_source();
    fixture.expected_bodies[0].remove(5);
    fixture.drain_source();
    fixture.assert_delivered();
}

#[test]
fn repair_skips_a_lost_page() {
    let mut fixture = Fixture::new();
    (0..6).for_each(|_| fixture.send_operation(0, &[0]));
    fixture.spill_range(DESTINATION_RANGE);
    fixture.source.write_checkpoint();
    fixture.source.unpack_accounts();
    let TestShard { shard, store, .. } = &fixture.source;
    let delete_page = |_: &_, writer: &mut ruvo_replication::StateWriter| {
        writer.delete(&build_backlog_key(SOURCE_RANGE, 1, 1));
        Ok(())
    };
    store.commit(shard.state.build_batch(Box::new(delete_page)).unwrap()).unwrap();
    let repair = |state: &_, writer: &mut _| repair_state(SOURCE_RANGE, state, writer);
    store.commit(shard.state.build_batch(Box::new(repair)).unwrap()).unwrap();

    fixture.restart_source();
    assert_eq!(fixture.source.build_ack(&fixture.senders[0]).pending_sequences, [1, 2, 5, 6]);
    fixture.expected_bodies[0].drain(2..4);
    fixture.drain_source();
    fixture.assert_delivered();
}

#[test]
fn random_spills_restarts_and_repeated_messages_deliver_once_and_in_order() {
    let ranges = [&[DESTINATION_RANGE][..], &halve_range(DESTINATION_RANGE)].concat();
    for seed in 0..100 {
        println!("seed {seed}");
        let (mut fixture, mut random) = (Fixture::new(), ChaCha8Rng::seed_from_u64(seed));
        let (mut batches, mut acks, mut completions) = (Vec::new(), Vec::new(), Vec::new());
        for step in 0..400 {
            let range = *ranges.choose(&mut random).unwrap();
            // Most messages are recent ones.
            let age = if random.random_bool(0.9) { random.random_range(0..3) } else { random.random_range(0..50) };
            match random.random_range(0..100) {
                0..20 => fixture.send_operation(step % 2, [&[0][..], &[1], &[0, 1]].choose(&mut random).unwrap()),
                20..24 => fixture.spill_range(range),
                24..34 => fixture.load_pages(range.first, 2),
                34..48 => batches.extend(fixture.build_batches(range.first).into_iter().take(3).rev()),
                48..66 => acks.extend(batches.iter().nth_back(age).cloned().and_then(|it| fixture.apply_batch(it))),
                66..82 => completions.extend(fixture.handle_answer(acks.iter().nth_back(age).cloned())),
                82..94 => _ = fixture.complete_pages(completions.iter().nth_back(age).cloned().as_slice()),
                94..96 => _ = fixture.source.apply(command::Kind::StartBranch(random.random())),
                96..98 => fixture.source.write_checkpoint(),
                98 => {
                    fixture.source.write_checkpoint();
                    fixture.restart_source();
                }
                _ => {
                    fixture.is_destination_split = !fixture.is_destination_split;
                    fixture.update_destinations();
                }
            }
        }
        for (sender_index, sender) in fixture.senders.iter().enumerate() {
            let pending_sequences = fixture.source.build_ack(sender).pending_sequences;
            let is_complete = |body: &&Bytes| {
                let sequence = std::str::from_utf8(&body[2..]).unwrap().parse().unwrap();
                body[0] == b'0' + sender_index as u8 && !pending_sequences.contains(&sequence)
            };
            for (recipient, expected) in fixture.recipients.iter().zip(&fixture.expected_bodies) {
                let bodies = fixture.destination.read_bodies(recipient, 0).unwrap();
                assert!(expected.iter().filter(is_complete).all(|body| bodies.contains(body)));
            }
        }
        fixture.drain_source();
        fixture.assert_delivered();
        assert_eq!(fixture.source.shard.epoch(), 0);
    }
}

#[test]
fn queue_resumes_although_a_narrower_backlog_replaces_the_one_that_held_it() {
    let (mut fixture, halves) = (Fixture::new(), halve_range(DESTINATION_RANGE));
    fixture.send_operation(0, &[0, 1]);
    fixture.spill_range(DESTINATION_RANGE);
    fixture.load_pages(DESTINATION_RANGE.first, 1);
    let ack = fixture.apply_batch(fixture.build_batches(DESTINATION_RANGE.first).remove(0));
    let completion = fixture.handle_answer(ack).remove(0);
    fixture.is_destination_split = true;
    fixture.update_destinations();
    fixture.send_operation(0, &[0, 1]);
    fixture.source.shard.outbox_mut().take_extended_queues(&mut Vec::new());

    // One entry can have both commands.
    fixture.source.apply(command::Kind::CompleteBacklogPage(completion));
    fixture.spill_range(halves[0]);
    let mut first_hashes = Vec::new();
    fixture.source.shard.outbox_mut().take_extended_queues(&mut first_hashes);
    assert_eq!(first_hashes, halves.map(|half| half.first));
}
