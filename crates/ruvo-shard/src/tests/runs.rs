//! Runs, compared with a list of all envelopes while they are merged, migrated, split, damaged and repaired.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_protocol::wire::{DeviceHeader, Envelope, ResyncReason};
use ruvo_storage::{FullDiskAction, StoreView, WriteBatch};

use super::*;
use crate::format::MailboxRecord;
use crate::keys::Table;
use crate::runs::list_run_files;
use crate::{Device, Mailbox, MailboxReader, MergeCommit, MergeLimits, merge_salvaged_files, repair_state};

const LIMITS: MergeLimits = MergeLimits::new_unlimited(3);
const SENDER_COUNT: usize = 3;

/// One envelope, and the first time entry after it.
type ModelEnvelope = (Envelope, Option<u64>);

/// What a shard must answer, and the entries that it has applied since its setup.
struct Model {
    accounts: Vec<TestAccount>,
    /// Each with its trimmed sequence.
    mailboxes: BTreeMap<DeviceAddress, (u64, Vec<ModelEnvelope>)>,
    send_counts: [u64; SENDER_COUNT],
    time_ms: u64,
    log: Vec<command::Kind>,
}

impl TestShard {
    /// Runs merges until none is due.
    pub(super) fn merge_runs(&mut self, limits: MergeLimits) {
        while let Some(commit) = self.prepare_merge_commit(limits) {
            commit.run().unwrap();
        }
    }

    /// Returns the size of the chunks and runs once no merge is due.
    pub(super) fn merge_and_count_envelope_bytes(&mut self) -> u64 {
        self.merge_runs(LIMITS);
        let mut total_bytes = self.list_run_lengths().iter().sum();
        let mut add_chunk = |_: &[u8], value: Bytes| {
            total_bytes += value.len() as u64;
            ControlFlow::Continue(())
        };
        self.shard.state.scan(&[Table::Chunk as u8], &[Table::Chunk as u8 + 1], &mut add_chunk).unwrap();
        total_bytes
    }

    fn prepare_merge_commit(&mut self, limits: MergeLimits) -> Option<MergeCommit> {
        let outcome = self.shard.prepare_merge(limits)?.run().unwrap();
        self.shard.complete_merge(&outcome);
        outcome.commit
    }

    pub(super) fn list_run_lengths(&self) -> Vec<u64> {
        list_run_files(&self.shard.state, self.shard.range, 0).unwrap().iter().map(|(_, file)| file.length()).collect()
    }

    fn count_keys(&self, table: Table) -> usize {
        let mut key_count = 0;
        let mut count_key = |_: &[u8]| {
            key_count += 1;
            ControlFlow::Continue(())
        };
        self.shard.state.scan_keys(&[table as u8], &[table as u8 + 1], &mut count_key).unwrap();
        key_count
    }

    /// Returns the envelopes after `sequence`, and the gap at which they end if there is one.
    fn read_envelopes(
        &mut self,
        device: DeviceAddress,
        sequence: u64,
        page_bytes: usize,
    ) -> (Vec<Envelope>, Option<ResyncRequired>) {
        let (mut reader, mut page, mut envelopes) =
            (MailboxReader::new(device, CLUSTER_ID, sequence), None, Vec::new());
        loop {
            let mut remaining_count = 1 + page_bytes / 50;
            let status = self.shard.read_mailbox(&mut reader, page.take(), |envelope| {
                envelopes.extend((remaining_count > 0).then(|| Envelope::from(envelope)));
                remaining_count.checked_sub(1).map(|count| remaining_count = count).is_some()
            });
            match status.unwrap() {
                ReadStatus::Drained => return (envelopes, None),
                ReadStatus::Resync(resync) => return (envelopes, Some(resync)),
                ReadStatus::Declined => {}
                ReadStatus::PageRequired { .. } => {
                    page = Some(self.shard.prepare_page_read(&reader, page_bytes).run().unwrap())
                }
            }
        }
    }
}

impl Model {
    /// The first accounts only send. The others have one to three devices.
    fn create(account_count: u8, uses_runs: bool) -> (Self, TestShard) {
        let accounts = Vec::from_iter((0..account_count).map(TestAccount::new));
        let mut shard = TestShard::new_with_layout(HashRange::FULL, &Vec::from_iter(&accounts), uses_runs);
        let mut mailboxes = BTreeMap::new();
        for (index, account) in accounts.iter().enumerate().skip(SENDER_COUNT) {
            let devices = &mut shard.shard.accounts.modify(account.id()).unwrap().unwrap().devices;
            for index in (2..2 + index as u32 % 3).map(DeviceIndex) {
                let (sends, mailbox) = (devices[0].sends.clone(), Mailbox::new(MailboxRecord::default()));
                devices.push(Device { index, sends, mailbox, push_token: None });
            }
            for device_index in Vec::from_iter(devices.iter().map(|device| device.index)) {
                let device = DeviceAddress { device_index, ..account.device };
                let key_record = shard.shard.records.get_bytes(&Table::Keys.build_device_key(account.device)).unwrap();
                shard.shard.records.put_bytes(Table::Keys.build_device_key(device), key_record.unwrap());
                mailboxes.insert(device, Default::default());
            }
        }
        shard.write_checkpoint();
        (Self { accounts, mailboxes, send_counts: [0; SENDER_COUNT], time_ms: 0, log: Vec::new() }, shard)
    }

    fn apply(&mut self, shard: &mut TestShard, command: command::Kind) {
        shard.apply(command.clone());
        self.log.push(command);
    }

    /// Sends to each device with probability `device_share`.
    fn send(&mut self, shard: &mut TestShard, body_bytes: usize, device_share: f64, random: &mut ChaCha8Rng) {
        let sender_index = self.log.len() % SENDER_COUNT;
        let (sender, mut recipients) = (&self.accounts[sender_index], Vec::<Recipient>::new());
        let body = Bytes::from_iter((0..body_bytes).map(|index| (index % 251 + self.log.len()) as u8));
        for (device, (_, envelopes)) in self.mailboxes.iter_mut().filter(|_| random.random_bool(device_share)) {
            let account_id = device.account_id.to_bytes();
            if recipients.last().is_none_or(|recipient| recipient.account_id != account_id) {
                recipients.push(Recipient {
                    account_id,
                    device_list_version: 1,
                    explicit_devices: true,
                    ..Recipient::default()
                });
            }
            let header = Bytes::from(format!("{device} {}", envelopes.len()));
            let device_header = DeviceHeader { device_index: device.device_index.0, header: header.clone() };
            recipients.last_mut().unwrap().headers.push(device_header);
            let (sender_account_id, body) = (sender.id().to_bytes(), body.clone());
            envelopes.push((
                Envelope { sender_account_id, sender_device_index: 1, body, header, ..Envelope::default() },
                None,
            ));
        }
        self.send_counts[sender_index] += 1;
        let send_sequence = self.send_counts[sender_index];
        let send = Send {
            send_sequence,
            send_id: send_sequence,
            previous_send_id: send_sequence - 1,
            recipients,
            body,
            ..Send::default()
        };
        let command = command::Kind::AcceptSend(prepare_send(sender.build_origin(), send));
        self.apply(shard, command);
    }

    fn send_random_body(&mut self, shard: &mut TestShard, random: &mut ChaCha8Rng) {
        let (body_bytes, device_share) = (*[0, 10, 300, 5_000, 30_000].choose(random).unwrap(), random.random());
        self.send(shard, body_bytes, device_share, random);
    }

    fn trim(&mut self, shard: &mut TestShard, device: DeviceAddress, sequence: u64) {
        self.mailboxes.get_mut(&device).unwrap().0 = sequence;
        let origin = Origin {
            account_id: device.account_id.to_bytes(),
            device_index: device.device_index.0,
            incarnation: INCARNATION,
        };
        self.apply(shard, command::Kind::Trim(Trim { origin: Some(origin), epoch: 0, sequence, position: None }));
    }

    fn trim_all(&mut self, shard: &mut TestShard) {
        for (device, last_sequence) in
            Vec::from_iter(self.mailboxes.iter().map(|(&device, it)| (device, it.1.len() as u64)))
        {
            self.trim(shard, device, last_sequence);
        }
    }

    fn advance_time(&mut self, shard: &mut TestShard, duration_ms: u64) {
        self.time_ms += duration_ms;
        let envelopes = self.mailboxes.values_mut().flat_map(|(_, envelopes)| envelopes);
        envelopes.for_each(|envelope| envelope.1 = envelope.1.or(Some(self.time_ms)));
        self.apply(shard, build_time(self.time_ms));
    }

    fn choose_device(&self, random: &mut ChaCha8Rng) -> DeviceAddress {
        *self.mailboxes.keys().nth(random.random_range(0..self.mailboxes.len())).unwrap()
    }

    /// Reads `device` from its trimmed sequence and from a later one.
    fn check_mailbox(&self, shard: &mut TestShard, device: DeviceAddress, random: &mut ChaCha8Rng, seed: u64) {
        let (trimmed_sequence, envelopes) = &self.mailboxes[&device];
        let expired_count =
            envelopes.partition_point(|it| it.1.is_some_and(|at| at + RETENTION_MS <= self.time_ms)) as u64;
        let page_bytes = *[1, 1_000, 100_000].choose(random).unwrap();
        if *trimmed_sequence < expired_count {
            let (delivered, Some(resync)) = shard.read_envelopes(device, *trimmed_sequence, page_bytes) else {
                panic!("seed {seed}: {device} has a silent gap")
            };
            let resume_sequence = resync.resume_cursor.as_ref().unwrap().sequence;
            assert_eq!(
                (delivered.len(), resync.reason(), resume_sequence),
                (0, ResyncReason::Expired, expired_count),
                "seed {seed}"
            );
            let list_senders = |start: u64| {
                BTreeSet::from_iter(
                    envelopes[start as usize..expired_count as usize].iter().map(|it| &it.0.sender_account_id),
                )
            };
            // A gap keeps the senders of its sequences that are trimmed later.
            let senders = BTreeSet::from_iter(&resync.sender_account_ids);
            assert!(
                senders.is_superset(&list_senders(*trimmed_sequence)) && senders.is_subset(&list_senders(0)),
                "seed {seed}"
            );
            assert!(!resync.senders_incomplete, "seed {seed}");
        }
        let sequence = random.random_range(expired_count.max(*trimmed_sequence)..=envelopes.len() as u64);
        let (delivered, resync) = shard.read_envelopes(device, sequence, page_bytes);
        assert_eq!(resync, None, "seed {seed}");
        assert!(
            delivered.iter().eq(envelopes[sequence as usize..].iter().map(|it| &it.0)),
            "seed {seed}: {device} after {sequence}"
        );
    }
}

/// Even seeds start with chunks. Each job's commit follows at any later step, also after a restart or the split.
fn check_random_history(seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (mut model, mut shard) = Model::create(12, seed % 2 == 1);
    let (mut stored_length, mut captured_length, mut phase, mut commit) = (0, 0, 0, None::<MergeCommit>);
    let (upgrade_step, max_time_step_ms) = (random.random_range(0..390), *[10, 100, 500].choose(&mut random).unwrap());
    let limits = MergeLimits { max_run_bytes: *[20_000, u64::MAX].choose(&mut random).unwrap(), ..LIMITS };
    for step in 0..400 {
        if step == upgrade_step {
            shard.uses_runs = true;
            shard.shard.enable_runs();
        }
        match random.random_range(0..24) {
            0..8 => model.send_random_body(&mut shard, &mut random),
            8..10 => {
                let device = model.choose_device(&mut random);
                let (trimmed_sequence, envelopes) = &model.mailboxes[&device];
                let sequence =
                    random.random_range(*trimmed_sequence..envelopes.len() as u64 + 9).min(envelopes.len() as u64);
                model.trim(&mut shard, device, sequence);
            }
            10..12 => model.advance_time(&mut shard, random.random_range(0..max_time_step_ms)),
            12 => {
                shard.restart();
                model.log[stored_length..].iter().for_each(|command| drop(shard.apply(command.clone())));
                phase = 0;
            }
            13 if phase == 1 => shard.reclaim_chunks(),
            13..17 => match commit.take() {
                Some(commit) => commit.run().unwrap(),
                None => {
                    commit =
                        shard.prepare_merge_commit(MergeLimits { is_disk_low: random.random_ratio(1, 5), ..limits })
                }
            },
            _ => {
                match phase {
                    0 => {
                        shard.shard.begin_checkpoint();
                        captured_length = model.log.len();
                        if shard.shard.permits_compact_checkpoint() && random.random_ratio(1, 4) {
                            shard.shard.make_checkpoint_compact(0);
                            phase = 1;
                        }
                    }
                    1 | 2 => {
                        phase = 2;
                        let Some(write) = shard.shard.prepare_checkpoint_write(5) else { continue };
                        shard.commit(write);
                        stored_length = captured_length;
                    }
                    _ => shard.shard.complete_checkpoint(),
                }
                phase = (phase + 1) % 4;
            }
        }
        model.check_mailbox(&mut shard, model.choose_device(&mut random), &mut random, seed);
    }

    shard.restart();
    model.log[stored_length..].iter().for_each(|command| drop(shard.apply(command.clone())));
    let child_range = HashRange { first: random.random(), last: u64::MAX };
    let commit = commit.or_else(|| shard.prepare_merge_commit(limits));
    shard.shard.begin_split_checkpoint(child_range);
    shard.finish_checkpoint();
    commit.into_iter().for_each(|commit| commit.run().unwrap());
    let halves = [HashRange { first: 0, last: child_range.first - 1 }, child_range];
    for range in halves {
        let mut half = TestShard::load(range, shard.store.clone());
        for _ in 0..2 {
            for &device in model.mailboxes.keys().filter(|device| range.contains(device.account_id.shard_hash())) {
                model.check_mailbox(&mut half, device, &mut random, seed);
            }
            half.merge_runs(limits);
        }
    }
    assert_eq!(
        [Table::Chunk, Table::ChunkMigration, Table::EnvelopeLog].map(|it| shard.count_keys(it)),
        [0; 3],
        "seed {seed}"
    );
}

#[test]
fn reads_match_a_model_across_merges_restarts_expiry_the_migration_and_a_split() {
    (0..60).for_each(check_random_history);
}

#[test]
fn body_is_stored_once_per_account_and_a_large_one_once_per_shard() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    // The 30 accounts have 60 devices.
    for (body_bytes, expected_copy_count) in [(1_000, 30), (100_000, 1)] {
        let (mut model, mut shard) = Model::create(33, true);
        (0..10).for_each(|_| model.send(&mut shard, body_bytes, 1.0, &mut random));
        let bound_bytes = shard.shard.get_unstored_bytes().recent;
        shard.write_checkpoint();
        let (stored_bytes, body_bytes) = (shard.list_run_lengths()[0], 10 * expected_copy_count * body_bytes as u64);
        assert!((body_bytes..body_bytes + 50_000).contains(&stored_bytes), "{stored_bytes} bytes");
        assert!((stored_bytes..body_bytes + 150_000).contains(&bound_bytes), "the bound is {bound_bytes}");
    }
}

#[test]
fn estimate_of_a_checkpoint_covers_its_run() {
    for seed in 0..40 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut model, mut shard) = Model::create(12, true);
        (0..random.random_range(10..40)).for_each(|_| model.send_random_body(&mut shard, &mut random));
        shard.shard.begin_checkpoint();
        for device in Vec::from_iter((0..seed).map(|_| model.choose_device(&mut random))) {
            model.trim(&mut shard, device, model.mailboxes[&device].1.len() as u64);
        }
        let estimated_bytes = shard.shard.get_unstored_bytes().captured;
        shard.finish_checkpoint();
        // The index has up to 128 samples.
        let stored_bytes = shard.list_run_lengths().iter().sum::<u64>();
        assert!(stored_bytes <= estimated_bytes + 8_192, "seed {seed}: {stored_bytes} exceeds {estimated_bytes}");
    }
}

#[test]
fn account_whose_chunks_exceed_the_free_space_stays_readable_until_it_fits() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut model, mut shard) = Model::create(4, false);
    (0..20).for_each(|_| model.send(&mut shard, 50_000, 1.0, &mut random));
    shard.write_checkpoint();
    shard.shard.enable_runs();
    // The second limit would suffice, but is not worth another attempt.
    for (max_output_bytes, has_chunks) in [(700_000, true), (1_200_000, true), (1_400_000, false)] {
        shard.write_checkpoint();
        shard.merge_runs(MergeLimits { max_output_bytes, ..LIMITS });
        assert_eq!(shard.count_keys(Table::Chunk) > 0, has_chunks, "max_output_bytes {max_output_bytes}");
        model.check_mailbox(&mut shard, model.choose_device(&mut random), &mut random, 0);
    }
}

#[test]
fn trims_and_expiry_free_the_runs() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut model, mut shard) = Model::create(20, true);
    let mut fill_mailboxes = |model: &mut Model, shard: &mut TestShard| {
        for _ in 0..50 {
            (0..4).for_each(|_| model.send(shard, 1_000, 1.0, &mut random));
            shard.write_checkpoint();
            shard.merge_runs(LIMITS);
        }
        shard.list_run_lengths().iter().sum::<u64>()
    };
    let full_bytes = fill_mailboxes(&mut model, &mut shard);
    assert!(shard.list_run_lengths().len() <= 8, "{:?}", shard.list_run_lengths());
    let first_account_id = model.mailboxes.keys().next().unwrap().account_id;
    for device in Vec::from_iter(model.mailboxes.keys().copied().filter(|device| device.account_id != first_account_id))
    {
        model.trim(&mut shard, device, 200);
    }
    shard.write_checkpoint();
    shard.merge_runs(LIMITS);
    assert!(shard.list_run_lengths().iter().sum::<u64>() < full_bytes / 10, "{:?}", shard.list_run_lengths());

    fill_mailboxes(&mut model, &mut shard);
    [1, RETENTION_MS].into_iter().for_each(|duration_ms| model.advance_time(&mut shard, duration_ms));
    shard.merge_runs(LIMITS);
    assert!(
        matches!(shard.list_run_lengths()[..], [bytes] if bytes < full_bytes / 500),
        "{:?}",
        shard.list_run_lengths()
    );
    for &device in model.mailboxes.keys() {
        model.check_mailbox(&mut shard, device, &mut ChaCha8Rng::seed_from_u64(0), 0);
    }

    model.trim_all(&mut shard);
    shard.write_checkpoint();
    shard.merge_runs(MergeLimits { max_output_bytes: 0, ..LIMITS });
    assert_eq!((shard.list_run_lengths(), shard.count_keys(Table::Run)), (Vec::new(), 0));
}

#[test]
fn pinned_run_is_rewritten_only_within_its_own_limit() {
    let (mut model, mut shard) = Model::create(20, true);
    (0..50).for_each(|seed| model.send(&mut shard, 1_000, 1.0, &mut ChaCha8Rng::seed_from_u64(seed)));
    shard.write_checkpoint();
    for device in Vec::from_iter(model.mailboxes.keys().copied()) {
        model.trim(&mut shard, device, 40);
    }
    shard.write_checkpoint();
    let (lengths, limits) = (shard.list_run_lengths(), MergeLimits { max_pinned_output_bytes: 0, ..LIMITS });
    let pin = list_run_files(&shard.shard.state, shard.shard.range, 0).unwrap()[0].1.pin();
    let outcome = shard.shard.prepare_merge(limits).unwrap().run().unwrap();
    assert!(outcome.lacks_space && outcome.commit.is_none());

    drop(pin);
    shard.shard.retry_merge();
    shard.merge_runs(limits);
    assert!(shard.list_run_lengths()[0] < lengths[0] / 2);
}

#[test]
fn body_leaves_the_runs_within_1_2_retention_periods_although_later_ones_keep_them_live() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut model, mut shard) = Model::create(8, true);
    let mut bodies = Vec::<(u64, Bytes)>::new();
    while model.time_ms < 3 * RETENTION_MS {
        let body = Bytes::from(random.random::<[u8; 16]>().to_vec());
        let send = model.accounts[0].build_send(bodies.len() as u64 + 1, &[&model.accounts[7]], body.clone());
        shard.apply(send);
        bodies.push((model.time_ms, body));
        model.advance_time(&mut shard, RETENTION_MS / 100);
        shard.write_checkpoint();
        shard.merge_runs(MergeLimits::new_unlimited(2));
        let files = list_run_files(&shard.shard.state, shard.shard.range, 0).unwrap();
        let bytes = Vec::from_iter(files.iter().flat_map(|(_, file)| file.read(0..file.length()).unwrap()));
        for (time_ms, body) in &bodies {
            let (age_ms, is_stored) = (model.time_ms - time_ms, bytes.windows(body.len()).any(|it| it == body));
            assert!(if is_stored { age_ms <= RETENTION_MS * 6 / 5 } else { age_ms >= RETENTION_MS }, "age_ms {age_ms}");
        }
    }
}

#[test]
fn scrub_finds_a_damaged_page_within_a_week() {
    const HOUR_MS: u64 = 3_600_000;
    let (mut model, mut shard) = Model::create(8, true);
    (0..100).for_each(|seed| model.send(&mut shard, 1_000, 1.0, &mut ChaCha8Rng::seed_from_u64(seed)));
    shard.write_checkpoint();
    let (key, file) = shard.store.list_files(&[], &[0xff]).unwrap().remove(0);
    let mut batch = WriteBatch::new();
    batch.put_file(key, file.copy_with_damage(file.length() / 2).unwrap());
    shard.store.commit(batch).unwrap();
    let mut run_job = |hour: u64| {
        let (time_ms, retention_ms) = (hour * HOUR_MS, 720 * HOUR_MS);
        shard.apply(command::Kind::AdvanceTime(AdvanceTime { earliest_ms: time_ms, latest_ms: time_ms, retention_ms }));
        shard.shard.prepare_merge(LIMITS).unwrap().run().unwrap().damage.is_some()
    };
    // The steps of the week's middle read that page.
    let hour = (1..=168).find(|&hour| run_job(hour));
    assert!(hour.is_some_and(|hour| (80..=86).contains(&hour)), "{hour:?}");
}

#[test]
fn changed_byte_of_a_run_causes_an_error_or_other_envelopes_but_no_panic() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut model, mut shard) = Model::create(8, true);
    for body_bytes in [10, 7_000, 0, 20, 10] {
        model.send(&mut shard, body_bytes, 1.0, &mut random);
        model.advance_time(&mut shard, RETENTION_MS / 4);
    }
    shard.write_checkpoint();
    let (key, file) = shard.store.list_files(&[], &[0xff]).unwrap().remove(0);
    let (bytes, mut error_count) = (file.read(0..file.length()).unwrap(), 0);
    for offset in (0..bytes.len()).filter(|&offset| offset < 2_000 || offset + 800 > bytes.len()) {
        let (store, mut bytes, mut batch) =
            (Arc::new(MemoryStore::clone(&shard.store)), bytes.clone(), WriteBatch::new());
        bytes[offset] ^= 1 << random.random_range(0..8);
        let mut file = store.create_file(FullDiskAction::Fail);
        file.append(&bytes).unwrap();
        batch.put_file(&key, file.finish().unwrap());
        store.commit(batch).unwrap();
        let mut shard = TestShard::load(HashRange::FULL, store);
        let results = model.mailboxes.keys().map(|&device| shard.shard.count_expired_envelopes(device));
        error_count += results.filter(Result::is_err).count().min(1);
        model.time_ms += RETENTION_MS;
        shard.apply(build_time(model.time_ms * u64::from(offset % 2 == 0)));
        _ = shard.shard.prepare_merge(MergeLimits { is_disk_low: true, ..LIMITS }).unwrap().run();
        _ = Shard::measure_damage(&shard.shard.state);
    }
    assert!(error_count > 200, "{error_count} errors");
}

/// The file has gaps, entries, a shared body and a directory. Every later version must read it.
#[test]
fn run_of_format_version_1_is_readable() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut model, mut shard) = Model::create(8, true);
    for body_bytes in [10, 20, 7_000, 0, 4_100] {
        model.send(&mut shard, body_bytes, 1.0, &mut random);
        model.advance_time(&mut shard, RETENTION_MS / 4);
    }
    shard.write_checkpoint();
    let (key, _) = shard.store.list_files(&[], &[0xff]).unwrap().remove(0);
    let (mut file, mut batch) = (shard.store.create_file(FullDiskAction::Fail), WriteBatch::new());
    file.append(include_bytes!("run-1.bin")).unwrap();
    batch.put_file(key, file.finish().unwrap());
    shard.store.commit(batch).unwrap();
    for &device in model.mailboxes.keys() {
        assert_eq!(shard.shard.count_expired_envelopes(device).unwrap(), 1);
        let (envelopes, _) = shard.read_envelopes(device, 1, 1_000);
        assert!(envelopes.iter().eq(model.mailboxes[&device].1[1..].iter().map(|it| &it.0)), "{device}");
    }
}

/// Returns a copy of `store` in which some runs are missing, and some have damaged pages.
fn damage_runs(store: &MemoryStore, random: &mut ChaCha8Rng) -> Arc<MemoryStore> {
    let (store, mut batch) = (store.clone(), WriteBatch::new());
    for (key, file) in store.list_files(&[], &[0xff]).unwrap().into_iter().filter(|(key, _)| key[9] == Table::Run as u8)
    {
        match random.random_range(0..4) {
            0 => batch.put(key, "the reference to a lost file"),
            1 => {}
            _ => batch.put_file(key, file.copy_with_damage(random.random_range(0..file.length())).unwrap()),
        }
    }
    store.commit(batch).map(|()| Arc::new(store)).unwrap()
}

/// Repairs `store` with the keys and files of `others`. Returns the envelopes that the devices then get as gaps.
fn repair_and_count_losses(model: &Model, store: Arc<MemoryStore>, others: &[&MemoryStore], seed: u64) -> u64 {
    let open_unpacked = |store| {
        let state = StateReader::new_standalone(store);
        state
            .commit_rewrite(Box::new(|state, writer| crate::unpack_accounts(HashRange::FULL, &[], state, writer)))
            .unwrap();
        state
    };
    let state = open_unpacked(store.clone());
    let (mut pairs, mut files) = (Vec::new(), Vec::new());
    for other in others.iter().map(|&other| open_unpacked(Arc::new(other.clone()))) {
        let mut add_pair = |key: &[u8], value| {
            pairs.push((key.to_vec(), value));
            ControlFlow::Continue(())
        };
        other.scan(&[], &[0xff], &mut add_pair).unwrap();
        files.extend(other.list_files(&[], &[0xff]).unwrap());
    }
    let merge_copies: ruvo_replication::CheckpointBuilder = Box::new(move |state, writer| {
        merge_salvaged_files(HashRange::FULL, files, writer);
        pairs.into_iter().try_for_each(|(key, value)| Shard::merge_stored_pair(&key, value, state, writer))
    });
    state.commit_rewrite(merge_copies).unwrap();
    let damage = Shard::measure_damage(&state).unwrap();
    state.commit_rewrite(Box::new(|state, writer| repair_state(HashRange::FULL, state, writer))).unwrap();

    let (mut shard, mut lost_count) = (TestShard::load(HashRange::FULL, store), 0);
    shard.write_checkpoint();
    shard.merge_runs(LIMITS);
    for (&device, &(mut sequence, ref envelopes)) in &model.mailboxes {
        loop {
            let (delivered, resync) = shard.read_envelopes(device, sequence, 50_000);
            let expected = envelopes[sequence as usize..][..delivered.len()].iter().map(|it| &it.0);
            assert!(delivered.iter().eq(expected), "seed {seed}: {device} after {sequence}");
            sequence += delivered.len() as u64;
            let Some(resync) = resync else { break };
            assert!(resync.senders_incomplete, "seed {seed}");
            let resume_sequence = resync.resume_cursor.unwrap().sequence;
            lost_count += resume_sequence - std::mem::replace(&mut sequence, resume_sequence);
        }
        assert_eq!(sequence, envelopes.len() as u64, "seed {seed}");
    }
    assert_eq!(damage.lost_count, lost_count, "seed {seed}");
    assert_eq!([Table::Chunk, Table::SalvagedRun].map(|table| shard.count_keys(table)), [0; 2], "seed {seed}");
    lost_count
}

#[test]
fn repair_reports_each_lost_envelope_and_takes_it_from_any_copy_that_has_it() {
    let (mut single_loss_count, mut double_loss_count, mut envelope_count) = (0, 0, 0);
    for seed in 0..30 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        // The replicas write checkpoints at different entries, and the third has chunks.
        let (mut model, mut shard) = Model::create(12, true);
        let mut others = [true, false].map(|uses_runs| Model::create(12, uses_runs).1);
        for step in 1..=60 {
            model.send_random_body(&mut shard, &mut random);
            others.iter_mut().for_each(|other| drop(other.apply(model.log[step - 1].clone())));
            for replica in others.iter_mut().chain([&mut shard]).filter(|_| step == 60 || random.random_ratio(1, 5)) {
                replica.write_checkpoint();
                replica.merge_runs(LIMITS);
            }
        }
        envelope_count += model.mailboxes.values().map(|(_, envelopes)| envelopes.len() as u64).sum::<u64>();
        let [damaged, other_damaged] = [&shard, &others[0]].map(|it| damage_runs(&it.store, &mut random));
        let repair = |others: &[&MemoryStore]| {
            repair_and_count_losses(&model, Arc::new(MemoryStore::clone(&damaged)), others, seed)
        };
        single_loss_count += repair(&[]);
        double_loss_count += repair(&[&other_damaged]);
        assert_eq!([repair(&[&others[0].store]), repair(&[&others[1].store])], [0; 2], "seed {seed}");
    }
    let counts = [envelope_count, single_loss_count, double_loss_count];
    assert!(counts.is_sorted_by(|left, right| *left > right * 2) && double_loss_count > 0, "{counts:?}");
}

#[test]
fn salvage_takes_the_latest_record_of_an_account_from_another_copy() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut model, mut shard) = Model::create(60, true);
    model.send(&mut shard, 100, 0.05, &mut random);
    shard.write_checkpoint();
    let files = shard.store.list_files(&[], &[0xff]).unwrap();
    let account_files = Vec::from_iter(files.iter().filter(|(key, _)| key[9] == Table::AccountFile as u8));
    let [_, (key, latest_file)] = account_files[..] else { panic!("account_files {account_files:?}") };
    let (store, mut batch) = (MemoryStore::clone(&shard.store), WriteBatch::new());
    batch.put_file(key, latest_file.copy_with_damage(0).unwrap());
    store.commit(batch).unwrap();
    assert_eq!(repair_and_count_losses(&model, Arc::new(store), &[&shard.store], 0), 0);
}

#[test]
fn salvage_takes_the_lost_key_of_an_account_from_another_copy() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let (mut model, mut shard) = Model::create(60, true);
    // The next checkpoint has too few accounts for a file.
    shard.shard.set_cache_capacities(1_000, 0);
    model.send(&mut shard, 100, 0.05, &mut random);
    shard.write_checkpoint();
    let (store, mut batch) = (MemoryStore::clone(&shard.store), WriteBatch::new());
    let mut delete_account_key = |key: &[u8]| {
        if key[9] == Table::Account as u8 {
            batch.delete(key);
        }
        ControlFlow::Continue(())
    };
    store.scan_keys(&[], &[0xff], &mut delete_account_key).unwrap();
    assert!(!batch.is_empty());
    store.commit(batch).unwrap();
    let store = Arc::new(store);
    let unpack =
        |state: &_, writer: &mut _| crate::unpack_accounts(HashRange::FULL, &[Table::Account as u8], state, writer);
    StateReader::new_standalone(store.clone()).commit_rewrite(Box::new(unpack)).unwrap();
    assert_eq!(repair_and_count_losses(&model, store, &[&shard.store], 0), 0);
}
