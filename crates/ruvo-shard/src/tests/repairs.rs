//! States that have lost keys and commits.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_storage::{StoreView, WriteBatch};

use super::forwarding::Fixture;
use super::*;
use crate::repair_state;

const ROUND_COUNT: u64 = 6;

fn read_pairs(store: &MemoryStore) -> BTreeMap<Vec<u8>, Bytes> {
    let mut pairs = BTreeMap::new();
    let mut add_pair = |key: &[u8], value| {
        pairs.insert(key.to_vec(), value);
        ControlFlow::Continue(())
    };
    store.scan(&[], &[0xff], &mut add_pair).unwrap();
    pairs
}

/// Returns the bodies, and counts the envelopes that were reported as missing.
fn drain_mailbox(shard: &mut TestShard, account: &TestAccount, mut sequence: u64) -> (Vec<(u64, Bytes)>, u64) {
    let (mut bodies, mut missing_count) = (Vec::new(), 0);
    let (mut reader, mut page) = (crate::MailboxReader::new(account.device, CLUSTER_ID, sequence), None);
    loop {
        let status = shard.shard.read_mailbox(&mut reader, page.take(), |envelope| {
            sequence += 1;
            bodies.push((sequence, Bytes::copy_from_slice(envelope.body)));
            true
        });
        match status.unwrap() {
            ReadStatus::Drained | ReadStatus::Declined => return (bodies, missing_count),
            ReadStatus::PageRequired { .. } => page = Some(shard.shard.prepare_page_read(&reader, 1).run().unwrap()),
            ReadStatus::Resync(resync) => {
                let resume_sequence = resync.resume_cursor.unwrap().sequence;
                missing_count += resume_sequence - std::mem::replace(&mut sequence, resume_sequence);
                reader = crate::MailboxReader::new(account.device, CLUSTER_ID, sequence);
            }
        }
    }
}

#[test]
fn repaired_state_delivers_or_reports_each_envelope_and_completes_its_sends() {
    let Fixture { sender, recipient: remote_recipient, source, .. } = Fixture::new(&[]);
    let range = source.shard.range;
    let recipient = TestAccount::find_in_range(range, 1);
    let mut shard = TestShard::new_chunked(range, &[&sender, &recipient]);
    let mut checkpoints = Vec::new();
    for send_sequence in 1..=ROUND_COUNT {
        shard.apply(sender.build_send(send_sequence, &[&recipient, &remote_recipient], send_sequence.to_string()));
        if send_sequence == 3 {
            shard.apply(recipient.build_trim(1));
        }
        shard.write_checkpoint();
        checkpoints.push(read_pairs(&shard.store));
    }
    let all_pairs = BTreeMap::from_iter(checkpoints.iter().flatten());

    let (mut total_missing_count, mut total_body_count) = (0, 0);
    for seed in 0..300 {
        let (mut random, mut batch) = (ChaCha8Rng::seed_from_u64(seed), WriteBatch::new());
        for &key in all_pairs.keys() {
            let checkpoint = if random.random_bool(0.7) { checkpoints.last() } else { checkpoints.choose(&mut random) };
            let value = checkpoint.unwrap().get(key).filter(|_| random.random_bool(0.9));
            value.into_iter().for_each(|value| batch.put(key, value.clone()));
        }
        let store = Arc::new(MemoryStore::default());
        store.commit(batch).unwrap();
        let repair = Box::new(move |state: &_, writer: &mut _| repair_state(range, state, writer));
        store.commit(StateReader::new_standalone(store.clone()).build_batch(repair).unwrap()).unwrap();

        let mut fixture = Fixture { source: TestShard::load_with_layout(range, store, false), ..Fixture::new(&[]) };
        if let Some(account) = fixture.source.shard.load_account(recipient.id()).unwrap() {
            let mailbox = &account.devices[0].mailbox;
            let (trimmed_sequence, last_sequence) = (mailbox.trimmed_sequence(), mailbox.last_sequence());
            let (bodies, missing_count) = drain_mailbox(&mut fixture.source, &recipient, trimmed_sequence);
            assert!(bodies.iter().all(|(sequence, body)| *body == sequence.to_string()), "seed {seed}: {bodies:?}");
            assert_eq!(bodies.len() as u64 + missing_count, last_sequence - trimmed_sequence, "seed {seed}");
            fixture.source.shard.read_login_keys(recipient.device, INCARNATION).unwrap();
            total_missing_count += missing_count;
            total_body_count += bodies.len();
        }
        let mut sent_position = 0;
        while let Some(position) = fixture.source.shard.outbox().oldest_position() {
            assert!(position > sent_position, "seed {seed}: the outbox is stuck at {position}");
            let ack = fixture.forward(sent_position);
            fixture.record_progress(ack);
            sent_position = position;
        }
        if let Some(account) = fixture.source.shard.load_account(sender.id()).unwrap() {
            assert_eq!((account.outbox_bytes, account.devices[0].sends.pending_sequences.len()), (0, 0), "seed {seed}");
        }
        fixture.source.write_checkpoint();
        fixture.source.restart();
    }
    assert!(total_missing_count > 100 && total_body_count > 300, "{total_missing_count}, {total_body_count}");
}
