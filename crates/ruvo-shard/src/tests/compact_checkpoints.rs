//! Checkpoints that store each body once.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_protocol::limits::compute_credit_bytes;
use ruvo_protocol::wire::ResyncReason;

use super::account_settings::build_state_change;
use super::reclamations::build_body;
use super::*;
use crate::format::AccountState;
use crate::keys::Table;
use crate::{MailboxReader, repair_state};

const HALVES: [HashRange; 2] =
    [HashRange { first: 0, last: u64::MAX / 2 }, HashRange { first: u64::MAX / 2 + 1, last: u64::MAX }];

impl TestShard {
    fn make_checkpoint_compact(&mut self) {
        self.shard.make_checkpoint_compact(self.shard.measure_compact_checkpoint());
    }

    fn write_compact_checkpoint(&mut self) {
        self.shard.begin_checkpoint();
        self.make_checkpoint_compact();
        self.finish_checkpoint();
    }

    fn commit_changes(&self, build: ruvo_replication::CheckpointBuilder) {
        self.store.commit(self.shard.state.build_batch(build).unwrap()).unwrap();
    }
}

/// Returns a shard with a compact checkpoint of one send, the sender, and a recipient in each half.
fn create_compact_shard() -> (TestShard, TestAccount, [TestAccount; 2]) {
    let (sender, recipients) = (TestAccount::new(200), HALVES.map(|range| TestAccount::find_in_range(range, 0)));
    let mut fixture = TestShard::new_chunked(HashRange::FULL, &[&sender, &recipients[0], &recipients[1]]);
    fixture.apply(sender.build_send(1, &recipients.each_ref(), build_body(1)));
    fixture.write_compact_checkpoint();
    assert_eq!(fixture.count_stored_bodies(), 1);
    (fixture, sender, recipients)
}

#[test]
fn mailboxes_are_intact_under_any_order_of_compact_checkpoints_and_restarts() {
    let accounts = [1, 2, 3].map(TestAccount::new);
    let [sender, recipients @ ..] = accounts.each_ref();
    let build_body = |sequence: u64| Bytes::from(vec![sequence as u8; sequence as usize * 7_919 % 50_000]);
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut fixture = TestShard::new_chunked(HashRange::FULL, &accounts.each_ref());
        fixture.write_checkpoint();
        // `entries` follow the stored checkpoint, and the one in progress has `captured_count` of them.
        let (mut entries, mut captured_count, mut write) = (Vec::new(), None, None);
        let (mut send_count, mut trimmed_counts, mut is_preparing) = (0, [0; 2], false);
        for _ in 0..80 {
            let index = random.random_range(0..2);
            match (random.random_range(0..12), captured_count) {
                (0..3, _) => {
                    send_count += 1;
                    entries.push(sender.build_send(send_count, &recipients, build_body(send_count)));
                    fixture.apply(entries.last().unwrap().clone());
                }
                (3, _) => {
                    trimmed_counts[index] = random.random_range(trimmed_counts[index]..=send_count);
                    entries.push(recipients[index].build_trim(trimmed_counts[index]));
                    fixture.apply(entries.last().unwrap().clone());
                }
                (4, _) => {
                    (captured_count, write, is_preparing) = (None, None, false);
                    fixture.restart();
                    entries.iter().for_each(|entry| drop(fixture.apply(entry.clone())));
                }
                (_, None) => {
                    captured_count = Some(entries.len());
                    fixture.shard.begin_checkpoint();
                }
                (5, Some(_)) if !is_preparing => fixture.reclaim_chunks(),
                (_, Some(_)) if write.is_none() => {
                    if !std::mem::replace(&mut is_preparing, true) && random.random_bool(0.7) {
                        fixture.make_checkpoint_compact();
                    }
                    write = fixture.shard.prepare_checkpoint_write(2);
                }
                (_, Some(entry_count)) => {
                    fixture.commit(write.take().unwrap());
                    fixture.shard.complete_checkpoint();
                    entries.drain(..entry_count);
                    (captured_count, is_preparing) = (None, false);
                }
            }
            for (recipient, trimmed_count) in recipients.iter().zip(trimmed_counts) {
                let expected_bodies = Vec::from_iter((trimmed_count + 1..=send_count).map(build_body));
                assert!(fixture.read_bodies(recipient, trimmed_count).unwrap() == expected_bodies, "seed {seed}");
            }
        }
        fixture.restart();
        entries.into_iter().for_each(|entry| drop(fixture.apply(entry)));
        recipients.iter().for_each(|recipient| drop(fixture.apply(recipient.build_trim(send_count))));
        fixture.write_checkpoint();
        fixture.restart();
        assert_eq!((fixture.count_stored_bodies(), fixture.shard.get_retained_bytes()), (0, 0), "seed {seed}");
    }
}

#[test]
fn trimmed_envelopes_leave_the_memory_and_a_reader_continues() {
    let (mut fixture, sender, recipients) = create_compact_shard();
    let retained_bytes = fixture.shard.get_retained_bytes();
    fixture.apply(sender.build_send(2, &[&recipients[0]], "second"));
    let (mut reader, mut bodies) = (MailboxReader::new(recipients[0].device, CLUSTER_ID, 0), Vec::new());
    for (max_count, sequences) in [(1, 3..50), (2, 50..100)] {
        let deliver = |envelope: crate::EnvelopeView<'_>| {
            (bodies.len() < max_count).then(|| bodies.push(Bytes::copy_from_slice(envelope.body))).is_some()
        };
        fixture.shard.read_mailbox(&mut reader, None, deliver).unwrap();
        for sequence in sequences {
            fixture.apply(sender.build_send(sequence, &[&recipients[1]], build_body(sequence)));
            fixture.apply(recipients[1].build_trim(sequence - 1));
        }
        fixture.write_compact_checkpoint();
        assert!(fixture.shard.get_retained_bytes() < retained_bytes + 1_000);
        assert_eq!(fixture.shard.modified_bytes(), 1);
    }
    assert!(bodies == [build_body(1), "second".into()]);
}

#[test]
fn deletion_and_expiry_end_the_count_of_retained_copies() {
    let (mut fixture, sender, recipients) = create_compact_shard();
    let copy_bytes = compute_credit_bytes(&build_body(1), &[]);
    assert_eq!(fixture.shard.get_unstored_bytes().recent, 2 * copy_bytes);
    fixture.shard.begin_checkpoint();
    fixture.apply(build_state_change(&recipients[0], AccountState::Deleted, 0));
    fixture.make_checkpoint_compact();
    fixture.finish_checkpoint();
    assert_eq!(fixture.shard.get_unstored_bytes().recent, copy_bytes);
    // The stored checkpoint precedes the deletion.
    let mut stored = TestShard::load_with_layout(HashRange::FULL, fixture.store.clone(), false);
    assert!(stored.read_bodies(&recipients[0], 0).unwrap() == [build_body(1)]);

    fixture.apply(build_time(100));
    fixture.apply(sender.build_send(2, &[&recipients[1]], "retained"));
    fixture.apply(build_time(100 + RETENTION_MS));
    fixture.write_compact_checkpoint();
    assert!(fixture.shard.get_unstored_bytes().recent < 1_000);
    fixture.restart();
    let resync = fixture.read_bodies(&recipients[1], 0).unwrap_err();
    assert_eq!((resync.reason(), resync.sender_account_ids), (ResyncReason::Expired, vec![sender.id().to_bytes()]));
    assert_eq!(fixture.read_bodies(&recipients[1], 1).unwrap(), ["retained"]);
}

#[test]
fn offline_split_gives_each_half_a_compact_checkpoint() {
    let (fixture, _, recipients) = create_compact_shard();
    fixture.commit_changes(Box::new(|state, writer| {
        crate::split_state(HashRange::FULL, Vec::new(), HALVES[1], state, writer)
    }));
    for (range, recipient) in HALVES.into_iter().zip(&recipients) {
        let mut half = TestShard::load_with_layout(range, fixture.store.clone(), false);
        assert_eq!(half.shard.get_unstored_bytes().recent, compute_credit_bytes(&build_body(1), &[]));
        assert!(half.read_bodies(recipient, 0).unwrap() == [build_body(1)]);
    }
}

#[test]
fn repair_keeps_the_stored_log_or_reports_its_loss() {
    for loses_log in [false, true] {
        let (mut fixture, _, recipients) = create_compact_shard();
        let lost_key = match loses_log {
            true => Table::EnvelopeLog.build_shard_key(HashRange::FULL, &[]),
            false => Table::Account.build_account_key(recipients[0].id()),
        };
        fixture.commit_changes(Box::new(move |_, writer| {
            writer.delete(&lost_key);
            Ok(())
        }));
        fixture.commit_changes(Box::new(|state, writer| repair_state(HashRange::FULL, state, writer)));
        fixture.restart();
        let result = fixture.read_bodies(&recipients[1], 0).map_err(|resync| resync.resume_cursor.unwrap().sequence);
        assert!(result == if loses_log { Err(1) } else { Ok(vec![build_body(1)]) });
    }
}

#[test]
fn salvage_merges_and_ranks_any_mix_of_compact_checkpoints_and_chunks() {
    let accounts = [1, 2, 3].map(TestAccount::new);
    let [sender, recipients @ ..] = accounts.each_ref();
    let list_pairs = |fixture: &TestShard| {
        let mut pairs = Vec::new();
        let result = fixture.shard.state.scan(&[], &[0xff], &mut |key, value| {
            pairs.push((key.to_vec(), value));
            std::ops::ControlFlow::Continue(())
        });
        result.map(|()| pairs).unwrap()
    };
    let count_lost = |fixture: &TestShard| Shard::measure_damage(&fixture.shard.state).unwrap().lost_count;
    // Each copy has its first envelopes in chunks, and the others in its log.
    for (chunked_counts, loses_log) in (0..25).flat_map(|it| [false, true].map(|loses| ([it / 5, it % 5], loses))) {
        let [mut base, other] = chunked_counts.map(|chunked_count| {
            let mut fixture = TestShard::new_chunked(HashRange::FULL, &accounts.each_ref());
            for sequence in 1..=4 {
                fixture.apply(sender.build_send(sequence, &recipients, sequence.to_string()));
                if sequence == chunked_count {
                    fixture.write_checkpoint();
                }
            }
            fixture.write_compact_checkpoint();
            fixture
        });
        assert_eq!(count_lost(&base), 0);
        let lost_table = if loses_log { Table::EnvelopeLog } else { Table::Chunk };
        let lost_pairs = list_pairs(&base).into_iter().filter(move |(key, _)| key[0] == lost_table as u8);
        base.commit_changes(Box::new(|_, writer| {
            lost_pairs.for_each(|(key, _)| writer.delete(&key));
            Ok(())
        }));
        assert_eq!(count_lost(&base), 2 * if loses_log { 4 - chunked_counts[0] } else { chunked_counts[0] });

        for (key, value) in list_pairs(&other) {
            base.commit_changes(Box::new(move |state, writer| Shard::merge_stored_pair(&key, value, state, writer)));
        }
        assert_eq!(count_lost(&base), 0, "{chunked_counts:?}");
        base.commit_changes(Box::new(|state, writer| repair_state(HashRange::FULL, state, writer)));
        base.restart();
        for recipient in recipients {
            assert_eq!(base.read_bodies(recipient, 0).unwrap(), ["1", "2", "3", "4"], "{chunked_counts:?}");
        }
    }
}
