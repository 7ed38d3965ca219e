//! Tests the SQLite history store against the in-memory one, and its files after an erasure.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use ruvo_client::history_store::SqliteHistoryStore;
use ruvo_client::store::{Durability, Store};
use ruvo_history::testing::{Simulation, TestDevice};
use ruvo_history::{Change, Content, Direction, Draft, MemoryStore, Message};
use tempfile::TempDir;

/// Returns an empty store, and the directory that must outlive it.
fn create_store() -> (Store, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    (Store::create_or_open(directory.path(), Duration::ZERO).unwrap(), directory)
}

#[test]
fn both_stores_give_equal_results() {
    for seed in 0..20 {
        let stores: Vec<_> = (0..8).map(|_| create_store()).collect();
        stores.iter().for_each(|(store, _)| store.begin(Durability::Deferred).unwrap());
        let mut stores = stores.iter().map(|(store, _)| SqliteHistoryStore::new(store));
        let mut in_sqlite = Simulation::new(seed, || stores.next().unwrap());
        let mut in_memory = Simulation::new(seed, MemoryStore::default);
        (in_sqlite.has_equivocation, in_memory.has_equivocation) = (seed % 2 == 0, seed % 2 == 0);
        for _ in 0..4 {
            for _ in 0..100 {
                in_sqlite.step();
                in_memory.step();
            }
            assert_eq!(in_sqlite.uploads, in_memory.uploads, "seed {seed}");
            for (actual, expected) in in_sqlite.devices.iter_mut().zip(&mut in_memory.devices) {
                assert_eq!(actual.take_snapshots(), expected.take_snapshots(), "seed {seed}");
            }
        }
    }
}

#[test]
fn pages_cover_messages_with_equal_timestamps_once() {
    let (store, _directory) = create_store();
    let mut reader = TestDevice::with_store(1, 1, SqliteHistoryStore::new(&store));
    let mut senders = [3, 1, 2].map(|device_index| TestDevice::new(2, device_index));
    let [id, ..] = senders.each_mut().map(|sender| sender.open_direct(reader.account_id()));
    for sender in &mut senders {
        reader.receive(&[(); 5].map(|()| sender.send_text(id, "m", 10)));
    }
    let mut expected = reader.read_messages(id);
    assert!(expected.len() == 15 && expected.is_sorted_by_key(|message| message.position));

    for direction in [Direction::Forward, Direction::Backward] {
        let mut pages = Vec::<Message>::new();
        for _ in 0..9 {
            let after = pages.last().map(|message| message.position);
            pages.extend(reader.open_history().read_messages(id, direction, after, 2).unwrap());
        }
        assert_eq!(pages, expected);
        expected.reverse();
    }
}

#[test]
fn membership_cache_survives_a_rollback() {
    let (store, _directory) = create_store();
    let mut admin = TestDevice::new(1, 1);
    let local_device = TestDevice::new(2, 1).local_device;
    let account_id = local_device.address.account_id;
    let (id, creation) = admin.publish_draft(Draft::CreateGroup { members: vec![account_id] }, 10);
    let removal = admin.publish(id, Change::RemoveMembers(vec![account_id]), 20);

    let mut cache = ruvo_history::MembershipCache::default();
    for (operations, is_committed, expected_member_count) in
        [(creation, true, 2), (removal, false, 1), (vec![], true, 2)]
    {
        store.begin(Durability::Deferred).unwrap();
        let mut history_store = SqliteHistoryStore::new(&store);
        let mut history = ruvo_history::History::new(&mut history_store, &mut cache, local_device);
        let operations =
            operations.into_iter().map(|operation| operation.authenticate(account_id, account_id, |_| None).unwrap());
        history.apply(&operations.collect::<Vec<_>>()).unwrap();
        assert_eq!(history.list_members(id).unwrap().len(), expected_member_count);
        if is_committed { store.commit() } else { store.roll_back() }.unwrap();
    }
}

#[test]
fn files_contain_no_revision_of_a_deleted_message() {
    const MESSAGE_COUNT: usize = 4_000;
    let (store, directory) = create_store();
    let mut receiver = TestDevice::with_store(1, 1, SqliteHistoryStore::new(&store));
    let mut sender = TestDevice::new(2, 1);
    let id = sender.open_direct(receiver.account_id());
    let mut rng = StdRng::seed_from_u64(1);
    let mut operations = Vec::new();
    for number in 0..MESSAGE_COUNT {
        let max_repeat_count = if number % 50 == 1 { 2_000 } else { 40 };
        let mut build_text = || format!("<text {number:04}>").repeat(rng.random_range(1..max_repeat_count));
        let message = sender.send_text(id, &build_text(), 10);
        let message_id = message.header.payload.identity.id;
        operations.push(message);
        operations.extend(sender.publish(
            id,
            Change::Edit { message_id, content: Content::from_text(build_text()) },
            10,
        ));
        if number % 4 != 0 {
            operations.extend(sender.publish(id, Change::Delete { message_id }, 10));
        }
    }
    operations.shuffle(&mut rng);
    for batch in operations.chunks(50) {
        store.begin(Durability::Deferred).unwrap();
        receiver.receive(batch);
        store.commit().unwrap();
    }
    assert!(store.complete_erasures().unwrap());

    let mut found_numbers = BTreeSet::new();
    for entry in std::fs::read_dir(directory.path()).unwrap() {
        let bytes = std::fs::read(entry.unwrap().path()).unwrap();
        let numbers = bytes.windows(11).filter_map(|window| window.strip_prefix(b"<text ")?.strip_suffix(b">"));
        found_numbers.extend(numbers.filter_map(|number| str::from_utf8(number).ok()?.parse::<usize>().ok()));
    }
    assert_eq!(found_numbers, (0..MESSAGE_COUNT).step_by(4).collect());
}
