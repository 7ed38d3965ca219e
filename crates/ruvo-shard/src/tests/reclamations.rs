//! What frees disk space while a checkpoint waits for it.

use std::ops::ControlFlow;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_protocol::wire::ResyncReason;
use ruvo_storage::StoreView;

use super::*;
use crate::MergeLimits;

const BODY_BYTES: usize = 70_000;

impl TestShard {
    pub(super) fn reclaim_chunks(&mut self) {
        let write = self.shard.prepare_reclamation();
        let batch = self.shard.state.build_batch(Box::new(|state, writer| write.write(state, writer))).unwrap();
        self.store.commit(batch).unwrap();
        self.shard.complete_reclamation();
    }

    pub(super) fn finish_checkpoint(&mut self) {
        let write = self.shard.prepare_checkpoint_write(usize::MAX).unwrap();
        self.commit(write);
        self.shard.complete_checkpoint();
    }

    /// Counts after the merges of a low disk.
    pub(super) fn count_stored_bodies(&mut self) -> usize {
        self.merge_runs(MergeLimits { is_disk_low: true, ..MergeLimits::new_unlimited(32) });
        let mut stored_bytes = self.list_run_lengths().iter().sum::<u64>() as usize;
        let mut add_value = |_: &[u8], value: Bytes| {
            stored_bytes += value.len();
            ControlFlow::Continue(())
        };
        self.store.scan(&[], &[0xff], &mut add_value).unwrap();
        stored_bytes / BODY_BYTES
    }
}

pub(super) fn build_body(sequence: u64) -> Bytes {
    vec![sequence as u8; BODY_BYTES].into()
}

#[test]
fn reclamation_frees_the_trimmed_envelopes_and_survives_restarts() {
    let (sender, recipient) = (TestAccount::new(1), TestAccount::new(2));
    for (seed, uses_runs) in (0..50).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut fixture = TestShard::new_with_layout(HashRange::FULL, &[&sender, &recipient], uses_runs);
        fixture.write_checkpoint();
        // The entries after the stored checkpoint, of which it has `stored_count` sends.
        let (mut entries, mut stored_count, mut send_count, mut trimmed_count) = (Vec::new(), 0, 0, 0);
        let mut capture = None;
        for _ in 0..60 {
            match (random.random_range(0..8), capture) {
                (0..3, _) => {
                    send_count += 1;
                    entries.push(sender.build_send(send_count, &[&recipient], build_body(send_count)));
                    fixture.apply(entries.last().unwrap().clone());
                }
                (3, _) => {
                    trimmed_count = random.random_range(trimmed_count..=send_count);
                    entries.push(recipient.build_trim(trimmed_count));
                    fixture.apply(entries.last().unwrap().clone());
                }
                (4, _) => {
                    capture = None;
                    fixture.restart();
                    entries.iter().for_each(|entry| drop(fixture.apply(entry.clone())));
                }
                (_, None) => {
                    capture = Some((entries.len(), send_count));
                    fixture.shard.begin_checkpoint();
                }
                (5, Some((entry_count, captured_count))) => {
                    fixture.finish_checkpoint();
                    entries.drain(..entry_count);
                    (stored_count, capture) = (captured_count, None);
                }
                (_, Some(_)) => {
                    fixture.reclaim_chunks();
                    let expected_count = stored_count.saturating_sub(trimmed_count);
                    // Runs are rewritten below 90% of live bytes, which is an estimate.
                    let max_count = expected_count + if uses_runs { expected_count / 8 } else { 0 };
                    assert!(
                        (expected_count..=max_count).contains(&(fixture.count_stored_bodies() as u64)),
                        "seed {seed}"
                    );
                }
            }
            let expected_bodies = Vec::from_iter((trimmed_count + 1..=send_count).map(build_body));
            assert!(fixture.read_bodies(&recipient, trimmed_count).unwrap() == expected_bodies, "seed {seed}");
        }
    }
}

#[test]
fn expiry_frees_the_stored_envelopes_and_empties_the_waiting_checkpoint() {
    [false, true].into_iter().for_each(check_expiry_of_a_waiting_checkpoint);
}

fn check_expiry_of_a_waiting_checkpoint(uses_runs: bool) {
    let (sender, recipient) = (TestAccount::new(1), TestAccount::new(2));
    let mut fixture = TestShard::new_with_layout(HashRange::FULL, &[&sender, &recipient], uses_runs);
    fixture.apply(sender.build_send(1, &[&recipient], build_body(1)));
    fixture.apply(build_time(100));
    fixture.write_checkpoint();
    fixture.apply(sender.build_send(2, &[&recipient], build_body(2)));
    fixture.shard.begin_checkpoint();
    fixture.apply(build_time(200));

    fixture.apply(build_time(199 + RETENTION_MS));
    fixture.reclaim_chunks();
    assert_eq!(fixture.count_stored_bodies(), 0);
    assert!(fixture.shard.get_unstored_bytes().captured > BODY_BYTES as u64);
    assert_eq!(fixture.read_bodies(&recipient, 1).unwrap(), [build_body(2)]);

    fixture.apply(build_time(200 + RETENTION_MS));
    assert_eq!(fixture.shard.get_unstored_bytes().captured, 0);
    fixture.finish_checkpoint();
    assert_eq!(fixture.count_stored_bodies(), 0);
    // The stored clock precedes the expiry, and no empty envelope may be delivered under it.
    fixture.restart();
    let resync = fixture.read_bodies(&recipient, 1).unwrap_err();
    assert_eq!((resync.reason(), resync.resume_cursor.unwrap().sequence), (ResyncReason::Expired, 2));
    assert_eq!(resync.sender_account_ids, [sender.id().to_bytes()]);
}

#[test]
fn sweep_keeps_a_repaired_gap_after_an_expired_chunk() {
    let (sender, recipient) = (TestAccount::new(1), TestAccount::new(2));
    let mut fixture = TestShard::new_chunked(HashRange::FULL, &[&sender, &recipient]);
    for sequence in 1..=3 {
        fixture.apply(sender.build_send(sequence, &[&recipient], build_body(sequence)));
        fixture.apply(build_time(sequence * 100));
        fixture.write_checkpoint();
    }
    let lost_key = crate::chunks::build_chunk_key(recipient.device, 2);
    let lose_chunk: ruvo_replication::CheckpointBuilder = Box::new(move |_, writer| {
        writer.delete(&lost_key);
        Ok(())
    });
    for build in [lose_chunk, Box::new(|state, writer| crate::repair_state(HashRange::FULL, state, writer))] {
        fixture.store.commit(fixture.shard.state.build_batch(build).unwrap()).unwrap();
    }
    fixture.restart();
    fixture.apply(build_time(100 + RETENTION_MS));
    fixture.write_checkpoint();
    assert_eq!(fixture.read_bodies(&recipient, 0).unwrap_err().resume_cursor.unwrap().sequence, 2);
    assert_eq!(fixture.read_bodies(&recipient, 2).unwrap(), [build_body(3)]);
}
