//! Compares the stored accounts with a map.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_storage::{MemoryStore, PAGE_CONTENT_BYTES, SimulatedDisk, Store, StoreView, WriteBatch};

use super::*;

type Model = BTreeMap<AccountId, AccountRecord>;

const HALVES: [HashRange; 2] =
    [HashRange { first: 0, last: u64::MAX / 2 }, HashRange { first: u64::MAX / 2 + 1, last: u64::MAX }];

/// Draws up to `max_count` of 512 accounts. Some span several pages.
fn draw_accounts(max_count: usize, random: &mut ChaCha8Rng) -> Model {
    let draw_account = |random: &mut ChaCha8Rng| {
        let length =
            if random.random_bool(0.02) { random.random_range(0..12_000) } else { random.random_range(0..200) };
        let blocked_account_ids = vec![vec![random.random(); length].into()];
        let record =
            AccountRecord { state_change_id: random.random(), blocked_account_ids, ..AccountRecord::default() };
        (AccountId((random.random_range(0..512_u128) << 119).to_be_bytes()), record)
    };
    (0..random.random_range(1..=max_count)).map(|_| draw_account(random)).collect()
}

fn encode_accounts(accounts: &Model) -> EncodedAccounts {
    let mut encoded = EncodedAccounts::with_capacity(accounts.len());
    accounts.iter().for_each(|(&account_id, record)| encoded.add_account(account_id, record));
    encoded
}

fn commit_accounts(state: &StateReader, accounts: &Model, uses_file: bool, range: HashRange) {
    let accounts = encode_accounts(accounts);
    let write = move |state: &_, writer: &mut _| write_accounts(&accounts, uses_file, (range, None), state, writer);
    state.commit_rewrite(Box::new(write)).unwrap();
}

fn read_accounts(state: &StateReader, range: HashRange, first_id: &[u8]) -> Result<Model, StorageError> {
    let mut accounts = Model::new();
    scan_accounts(state, range, first_id, |account_id, value| {
        assert!(accounts.keys().next_back() < Some(&account_id), "account {account_id} is out of order");
        accounts.insert(account_id, crate::keys::decode_value(value)?);
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(accounts)
}

#[test]
fn scan_from_any_id_has_the_latest_records_of_keys_and_files() {
    for seed in 0..20 {
        let (mut random, mut model) = (ChaCha8Rng::seed_from_u64(seed), Model::new());
        let state = StateReader::new_standalone(Arc::new(MemoryStore::default()));
        for _ in 0..30 {
            let accounts = draw_accounts(1 << random.random_range(0..10), &mut random);
            commit_accounts(&state, &accounts, random.random_bool(0.7), HashRange::FULL);
            model.extend(accounts);
            let first_id = &[random.random(), random.random::<u8>() & 0x80][..random.random_range(0..=2)];
            let expected = Model::from_iter(model.clone().into_iter().filter(|(id, _)| id.0[..] >= *first_id));
            assert!(read_accounts(&state, HashRange::FULL, first_id).unwrap() == expected, "seed {seed}");
            let lengths = Vec::from_iter(
                list_account_files(&state, HashRange::FULL).unwrap().iter().map(|(_, file)| file.length()),
            );
            assert!(lengths.is_sorted_by(|earlier, later| earlier > later), "seed {seed}: {lengths:?}");
        }
    }
}

#[test]
fn half_of_a_split_ignores_the_other_accounts_and_drops_them_at_a_merge() {
    for half in HALVES {
        let (mut random, state) =
            (ChaCha8Rng::seed_from_u64(1), StateReader::new_standalone(Arc::new(MemoryStore::default())));
        let mut model = Model::from_iter((0..8).flat_map(|_| draw_accounts(500, &mut random)));
        let (accounts, ranges) = (encode_accounts(&model), (HashRange::FULL, Some(HALVES[1])));
        state
            .commit_rewrite(Box::new(move |state, writer| write_accounts(&accounts, true, ranges, state, writer)))
            .unwrap();
        model.retain(|account_id, _| half.contains(account_id.shard_hash()));
        assert!(read_accounts(&state, half, &[]).unwrap() == model);
        (0..2).for_each(|_| commit_accounts(&state, &model, true, half));
        let (_, file) = list_account_files(&state, half).unwrap().remove(0);
        let mut reader = AccountFileReader::open(file, AccountId([0; 16])).unwrap();
        let account_ids = std::iter::from_fn(|| reader.read_account().unwrap()).map(|(account_id, _)| account_id);
        assert!(account_ids.eq(model.into_keys()));
    }
}

#[test]
fn full_disk_gets_keys_instead_of_a_file() {
    let (disk, mut random) = (SimulatedDisk::new(1), ChaCha8Rng::seed_from_u64(1));
    let storage = disk.open().unwrap();
    storage.activate().unwrap();
    let state = StateReader::new_standalone(storage.store);
    let mut model = draw_accounts(100, &mut random);
    commit_accounts(&state, &model, true, HashRange::FULL);
    disk.set_available_bytes(Some(0));
    let accounts = Model::from_iter(model.keys().map(|&account_id| (account_id, AccountRecord::default())));
    commit_accounts(&state, &accounts, true, HashRange::FULL);
    model.extend(accounts);
    assert_eq!(list_account_files(&state, HashRange::FULL).unwrap().len(), 1);
    assert_eq!(read_accounts(&state, HashRange::FULL, &[]).unwrap(), model);
}

#[test]
fn other_copy_replaces_only_the_records_that_damage_may_have_outdated_and_only_by_later_ones() {
    let build_account = |index: u8, device_list_version| {
        (AccountId([index; 16]), AccountRecord { device_list_version, ..AccountRecord::default() })
    };
    for is_file_lost in [false, true] {
        let store = Arc::new(MemoryStore::default());
        let state = StateReader::new_standalone(store.clone());
        commit_accounts(&state, &(0..=255).map(|index| build_account(index, 2)).collect(), true, HashRange::FULL);
        commit_accounts(&state, &(0..4).map(|index| build_account(index, 3)).collect(), true, HashRange::FULL);
        commit_accounts(&state, &[build_account(3, 4)].into(), false, HashRange::FULL);
        let ((key, file), mut batch) = (store.list_files(&[], &[0xff]).unwrap().remove(1), WriteBatch::new());
        match is_file_lost {
            true => batch.put(key, "the reference to a lost file"),
            false => batch.put_file(key, file.copy_with_damage(0).unwrap()),
        }
        store.commit(batch).unwrap();
        state.commit_rewrite(Box::new(|state, writer| unpack_accounts(HashRange::FULL, &[], state, writer))).unwrap();
        assert_eq!(count_outdated_accounts(&state).unwrap(), 255);

        for (account_id, record) in [(0, 3), (1, 1), (2, 2), (3, 5)].map(|(index, it)| build_account(index, it)) {
            let (key, value) = (Table::Account.build_account_key(account_id), record.encode_to_vec().into());
            let merge = move |state: &_, writer: &mut _| merge_account_pair(&key, &value, state, writer).map(drop);
            state.commit_rewrite(Box::new(merge)).unwrap();
        }
        let accounts = read_accounts(&state, HashRange::FULL, &[]).unwrap();
        assert_eq!(Vec::from_iter(accounts.values().take(4).map(|it| it.device_list_version)), [3, 2, 2, 4]);
        assert_eq!(count_outdated_accounts(&state).unwrap(), 253);
    }
}

#[test]
fn damaged_page_fails_a_scan_and_costs_a_salvage_only_its_own_accounts() {
    let (mut random, store) = (ChaCha8Rng::seed_from_u64(2), MemoryStore::default());
    let model = Model::from_iter((0..4).flat_map(|_| draw_accounts(500, &mut random)));
    let store = Arc::new(store);
    commit_accounts(&StateReader::new_standalone(store.clone()), &model, true, HashRange::FULL);
    let (key, file) = store.list_files(&[], &[0xff]).unwrap().remove(0);
    for offset in (0..file.length()).step_by(PAGE_CONTENT_BYTES) {
        let (store, mut batch) = (Arc::new(MemoryStore::clone(&store)), WriteBatch::new());
        batch.put_file(&key, file.copy_with_damage(offset).unwrap());
        store.commit(batch).unwrap();
        let state = StateReader::new_standalone(store);
        assert!(matches!(read_accounts(&state, HashRange::FULL, &[]), Err(StorageError::Corrupt { .. })));

        state.commit_rewrite(Box::new(|state, writer| unpack_accounts(HashRange::FULL, &[], state, writer))).unwrap();
        let (salvaged, mut start) = (read_accounts(&state, HashRange::FULL, &[]).unwrap(), 0);
        let page_number = offset as usize / PAGE_CONTENT_BYTES;
        let is_intact = |(_, record): &(AccountId, AccountRecord)| {
            let first_page = start / (PAGE_CONTENT_BYTES - 2);
            start += 20 + record.encoded_len();
            !(first_page..=(start - 1) / (PAGE_CONTENT_BYTES - 2)).contains(&page_number)
        };
        assert!(salvaged == Model::from_iter(model.clone().into_iter().filter(is_intact)), "page {page_number}");
    }
}
