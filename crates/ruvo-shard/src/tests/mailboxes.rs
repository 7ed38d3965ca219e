//! Sends within a shard, trimming, retention and checkpoints.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_protocol::limits::MAX_BODY_BYTES;
use ruvo_protocol::wire::{ErrorCode, ResyncReason};

use super::*;
use crate::chunks::scan_chunks;
use crate::chunks::sweep::{MAX_STEP_COST, sweep_chunks};
use crate::keys::Table;

fn count_stored_bytes(shard: &TestShard, table: Table) -> usize {
    let mut total_bytes = 0;
    let mut add_value = |_: &[u8], value: Bytes| {
        total_bytes += value.len();
        ControlFlow::Continue(())
    };
    shard.shard.state.scan(&[table as u8], &[table as u8 + 1], &mut add_value).unwrap();
    total_bytes
}

#[test]
fn only_the_next_send_is_accepted_and_a_permanent_refusal_consumes_its_sequence() {
    let (sender, recipient) = (TestAccount::new(1), TestAccount::new(2));
    let mut shard = TestShard::new(HashRange::FULL, &[&sender, &recipient]);
    shard.apply(sender.build_send(2, &[&recipient], "early"));
    shard.apply(sender.build_send(1, &[&recipient, &sender], "first"));
    let events = shard.apply(sender.build_send(1, &[&recipient], "retry"));
    assert_eq!(events, [ShardEvent::SendMismatched { device: sender.device }]);
    shard.apply(sender.build_send(2, &[&recipient], vec![0; MAX_BODY_BYTES + 1]));
    shard.apply(sender.build_send(3, &[&recipient], "third"));

    assert_eq!(shard.read_bodies(&recipient, 0).unwrap(), ["first", "third"]);
    assert!(shard.read_bodies(&sender, 0).unwrap().is_empty());
    let ack = shard.build_ack(&sender);
    assert_eq!((ack.accepted_sequence, ack.results.len(), ack.results[0].send_sequence), (3, 1, 2));
    assert_eq!(ack.results[0].refusal.as_ref().unwrap().code(), ErrorCode::LimitExceeded);
}

#[test]
fn page_for_a_reader_that_needs_none_is_no_corruption() {
    let (sender, recipient) = (TestAccount::new(1), TestAccount::new(2));
    let mut fixture = TestShard::new(HashRange::FULL, &[&sender, &recipient]);
    fixture.apply(sender.build_send(1, &[&recipient], "stored"));
    fixture.write_checkpoint();
    fixture.apply(recipient.build_trim(1));
    let cursor = fixture.shard.build_cursor(CLUSTER_ID, 1);
    let mut reader = fixture.shard.open_reader(recipient.device, CLUSTER_ID, Some(&cursor)).unwrap().unwrap();
    let page = fixture.shard.prepare_page_read(&reader, 1).run().unwrap();

    // The envelope reaches the store only after the page was read.
    fixture.apply(sender.build_send(2, &[&recipient], "later"));
    fixture.write_checkpoint();
    let status = fixture.shard.read_mailbox(&mut reader, Some(page), |_| true).unwrap();
    assert!(matches!(status, ReadStatus::PageRequired { last_sequence: 2 }));
}

#[test]
fn an_envelope_that_is_trimmed_during_the_checkpoint_delay_is_never_stored() {
    let (sender, recipient) = (TestAccount::new(1), TestAccount::new(2));
    let mut shard = TestShard::new(HashRange::FULL, &[&sender, &recipient]);
    shard.apply(sender.build_send(1, &[&recipient], "message"));
    shard.shard.begin_checkpoint();
    shard.apply(recipient.build_trim(1));
    let write = shard.shard.prepare_checkpoint_write(usize::MAX).unwrap();
    shard.commit(write);
    assert_eq!(count_stored_bytes(&shard, Table::Run), 0);
}

#[test]
fn a_checkpointed_trim_whose_entry_is_lost_is_not_applied_and_proves_no_other_copy() {
    let (sender, recipient) = (TestAccount::new(1), TestAccount::new(2));
    let mut shard = TestShard::new(HashRange::FULL, &[&sender, &recipient]);
    for (send_sequence, body) in (1..).zip(["first", "second", "third", "fourth"]) {
        shard.apply(sender.build_send(send_sequence, &[&recipient], body));
    }
    shard.apply(recipient.build_trim(1));
    shard.shard.begin_checkpoint();
    shard.apply(recipient.build_trim(3));
    let write = shard.shard.prepare_checkpoint_write(usize::MAX).unwrap();
    shard.commit(write);

    // A later checkpoint keeps the distinction, until the log has the trim again.
    for (trim_sequence, expected_reason) in [(1, ResyncReason::CursorAhead), (3, ResyncReason::Trimmed)] {
        shard.restart();
        shard.apply(recipient.build_trim(trim_sequence));
        shard.write_checkpoint();
        shard.restart();
        let mailbox = &shard.shard.load_account(recipient.id()).unwrap().unwrap().devices[0].mailbox;
        assert_eq!((mailbox.applied_trim_sequence(), mailbox.trimmed_sequence()), (trim_sequence, 3));
        for (cursor, expected_reason) in [(0, ResyncReason::Trimmed), (1, expected_reason), (2, expected_reason)] {
            let resync = shard.read_bodies(&recipient, cursor).unwrap_err();
            assert_eq!((resync.reason(), resync.resume_cursor.unwrap().sequence), (expected_reason, 3));
        }
        assert_eq!(shard.read_bodies(&recipient, 3).unwrap(), ["fourth"]);
    }
}

#[test]
fn logged_unix_time_that_was_ahead_neither_expires_nor_keeps_envelopes() {
    let (sender, recipient) = (TestAccount::new(1), TestAccount::new(2));
    let mut shard = TestShard::new(HashRange::FULL, &[&sender, &recipient]);
    shard.apply(sender.build_send(1, &[&recipient], "message"));
    shard.apply(command::Kind::AdvanceTime(AdvanceTime {
        earliest_ms: 100,
        latest_ms: 9_000,
        retention_ms: RETENTION_MS,
    }));
    shard.apply(build_time(200));
    shard.apply(build_time(1_199));
    assert_eq!(shard.read_bodies(&recipient, 0).unwrap(), ["message"]);
    shard.apply(build_time(1_200));
    assert_eq!(shard.read_bodies(&recipient, 0).unwrap_err().reason(), ResyncReason::Expired);
}

#[test]
fn sweep_frees_each_mailbox_within_a_pass_and_keeps_few_markers() {
    [1, 20, MAX_STEP_COST].into_iter().for_each(check_sweep);
}

/// Expires envelopes steadily, and sweeps in steps of `max_cost`.
fn check_sweep(max_cost: usize) {
    let accounts: Vec<_> = (0..40).map(TestAccount::new).collect();
    let accounts: Vec<_> = accounts.iter().collect();
    let (recipients, senders) = accounts.split_at(10);
    let mut shard = TestShard::new_chunked(HashRange::FULL, &accounts);
    let (step_ms, step_count) = (RETENTION_MS / 20, 200);
    for step in 0..step_count {
        let (send_count, sender_index) = (step / senders.len(), step % senders.len());
        shard.apply(senders[sender_index].build_send(send_count as u64 + 1, recipients, vec![0; 1_000]));
        shard.apply(build_time(step as u64 * step_ms));
        let is_behind = Arc::new(AtomicBool::new(true));
        while is_behind.load(Ordering::Relaxed) {
            let (is_behind, retention) = (Arc::clone(&is_behind), shard.shard.retention.clone());
            let batch = shard.shard.state.build_batch(Box::new(move |state, writer| {
                is_behind.store(sweep_chunks(state, writer, HashRange::FULL, &retention, max_cost)?, Ordering::Relaxed);
                Ok(())
            }));
            shard.store.commit(batch.unwrap()).unwrap();
        }
        shard.write_checkpoint();
        for recipient in recipients {
            let (mut chunk_count, mut marker_count) = (0, 0);
            let result = scan_chunks(&shard.shard.state, recipient.device, 0, |_, chunk| {
                *if chunk.header.periods.is_empty() { &mut marker_count } else { &mut chunk_count } += 1;
                ControlFlow::Continue(())
            });
            result.unwrap();
            // A retention period has 20 steps, and a pass 4. Five markers would need 31 senders.
            assert!(
                chunk_count <= 24 && marker_count <= 4,
                "step {step}: {chunk_count} chunks, {marker_count} markers"
            );
            let expected_ids = senders.iter().take((step + 1).saturating_sub(20)).map(|sender| sender.id().to_bytes());
            let resync = shard.read_bodies(recipient, 0).err().unwrap_or_default();
            assert_eq!(resync.sender_account_ids, Vec::from_iter(BTreeSet::from_iter(expected_ids)), "step {step}");
            assert!(!resync.senders_incomplete);
        }
    }
}

/// One envelope of the model: its sender, its body, and the first time entry after it.
struct ModelEnvelope(AccountId, Bytes, Option<u64>);

/// Compares every read with a list of all envelopes, while checkpoints, restarts and evictions happen at any step.
fn check_random_history(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (senders, recipient) = ([TestAccount::new(1), TestAccount::new(2)], TestAccount::new(3));
    let mut shard = TestShard::new_chunked(HashRange::FULL, &[&senders[0], &senders[1], &recipient]);
    shard.write_checkpoint();
    let mut model: Vec<ModelEnvelope> = Vec::new();
    let (mut send_counts, mut trimmed_sequence, mut time_ms) = ([0, 0], 0, 0);
    let (mut log, mut stored_length, mut captured_length, mut phase) = (Vec::new(), 0, 0, 0);

    for _ in 0..300 {
        let command = match rng.random_range(0..20) {
            0..10 => {
                let index = rng.random_range(0..2);
                send_counts[index] += 1;
                let body = Bytes::from(vec![model.len() as u8; [10, 40_000][usize::from(rng.random_ratio(1, 5))]]);
                model.push(ModelEnvelope(senders[index].id(), body.clone(), None));
                Some(senders[index].build_send(send_counts[index], &[&recipient], body))
            }
            10 => {
                let last_sequence = model.len() as u64;
                trimmed_sequence = rng.random_range(trimmed_sequence..=last_sequence + 5).min(last_sequence);
                Some(recipient.build_trim(trimmed_sequence))
            }
            11..14 => {
                time_ms += rng.random_range(0..RETENTION_MS / 2);
                model.iter_mut().for_each(|envelope| envelope.2 = envelope.2.or(Some(time_ms)));
                Some(build_time(time_ms))
            }
            14 => {
                shard.restart();
                log[stored_length..].iter().cloned().for_each(|command| drop(shard.apply(command)));
                phase = 0;
                None
            }
            _ => {
                match phase {
                    0 => {
                        shard.shard.begin_checkpoint();
                        captured_length = log.len();
                    }
                    1 => {
                        let Some(write) = shard.shard.prepare_checkpoint_write(2) else { continue };
                        shard.commit(write);
                        stored_length = captured_length;
                    }
                    _ => shard.shard.complete_checkpoint(),
                }
                phase = (phase + 1) % 3;
                None
            }
        };
        log.extend(command.inspect(|command| drop(shard.apply(command.clone()))));

        let cursor = rng.random_range(trimmed_sequence.saturating_sub(1)..=model.len() as u64);
        let expired_count = model.partition_point(|envelope| envelope.2.is_some_and(|at| at + RETENTION_MS <= time_ms));
        let expected_count = (expired_count as u64).saturating_sub(trimmed_sequence);
        assert_eq!(shard.shard.count_expired_envelopes(recipient.device).unwrap(), expected_count, "seed {seed}");
        match shard.read_bodies(&recipient, cursor) {
            Ok(bodies) => {
                assert!(cursor >= trimmed_sequence.max(expired_count as u64), "seed {seed}: a silent gap");
                assert!(bodies.iter().eq(model[cursor as usize..].iter().map(|envelope| &envelope.1)), "seed {seed}");
            }
            Err(resync) if cursor < trimmed_sequence => assert_eq!(resync.reason(), ResyncReason::Trimmed),
            Err(resync) => {
                assert_eq!((resync.reason(), resync.first_missing_sequence), (ResyncReason::Expired, cursor + 1));
                assert_eq!(resync.resume_cursor.unwrap().sequence, expired_count as u64, "seed {seed}");
                for envelope in &model[cursor as usize..expired_count] {
                    assert!(resync.sender_account_ids.contains(&envelope.0.to_bytes()), "seed {seed}");
                }
            }
        }
    }

    shard.restart();
    log[stored_length..].iter().cloned().for_each(|command| drop(shard.apply(command)));
    for step in 1..=2 {
        shard.apply(build_time(time_ms + step * RETENTION_MS));
        shard.write_checkpoint();
    }
    assert!(count_stored_bytes(&shard, Table::Chunk) <= 40, "seed {seed}: expired envelopes remain in the store");
    shard.apply(recipient.build_trim(model.len() as u64));
    shard.write_checkpoint();
    assert_eq!(count_stored_bytes(&shard, Table::Chunk), 0, "seed {seed}");
}

#[test]
fn reads_match_a_model_across_checkpoints_restarts_and_expiry() {
    (0..300).for_each(check_random_history);
}
