//! Seeded properties of random histories.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use ruvo_history::testing::Simulation;
use ruvo_history::{Lane, MemoryStore, SyncFilter, SyncRequest, VersionVector};

use super::*;

const STEP_COUNT: usize = 400;

/// The seeds of each test: 100, or the value of `RUVO_SEED_COUNT`.
fn list_seeds() -> std::ops::Range<u64> {
    0..std::env::var("RUVO_SEED_COUNT").map_or(100, |count| count.parse().unwrap())
}

fn run_simulation(seed: u64, has_equivocation: bool) -> Simulation<MemoryStore> {
    let mut simulation = Simulation::new(seed, MemoryStore::default);
    simulation.has_equivocation = has_equivocation;
    (0..STEP_COUNT).for_each(|_| simulation.step());
    simulation.deliver_everything();
    simulation
}

#[test]
fn history_ignores_order_duplicates_batches_and_restarts() {
    for seed in list_seeds() {
        let simulation = run_simulation(seed, seed % 2 == 0);
        let mut rng = StdRng::seed_from_u64(seed);
        let account_number = rng.random_range(0..4);
        let account_id = TestDevice::derive_account_id(account_number);
        let loss_percent = [0, 0, 3][seed as usize % 3];
        let uploads = simulation.uploads.iter().filter(|(operation, recipients)| {
            let payload = &operation.header.payload;
            recipients.contains(&account_id) || (payload.lane == Lane::Control && payload.direct_peer.is_none())
        });
        let mut operations: Vec<_> =
            uploads.map(|upload| &upload.0).filter(|_| !rng.random_ratio(loss_percent, 100)).collect();
        let mut reference = TestDevice::new(account_number, 9);
        reference.receive(operations.iter().copied());
        let expected = reference.take_snapshots();

        for max_batch_size in [1, 1, 5, 50] {
            let mut device = TestDevice::new(account_number, 9);
            let mut remaining = &operations[..];
            while !remaining.is_empty() {
                let batch_size = rng.random_range(1..=max_batch_size.min(remaining.len()));
                device.receive(remaining.split_off(..batch_size).unwrap().iter().copied());
                if rng.random_ratio(1, 10) {
                    device.restart();
                }
            }
            assert_eq!(device.take_snapshots(), expected, "seed {seed}");
            operations.extend_from_within(..operations.len() / 4);
            operations.shuffle(&mut rng);
        }
    }
}

#[test]
fn devices_of_an_account_converge_through_sync() {
    for seed in list_seeds() {
        let mut simulation = run_simulation(seed, false);
        let device_count = simulation.devices.len();
        for pair_number in 0..3 * device_count * device_count {
            simulation.sync(pair_number / device_count % device_count, pair_number % device_count);
        }
        for (account_number, devices) in simulation.devices.chunks_mut(2).enumerate() {
            let mut linked = TestDevice::new(account_number as u32, 9);
            linked.sync_from(&mut devices[0]);
            let expected = linked.take_snapshots();
            for device in devices {
                assert_eq!(linked.sync_from(device), 0, "seed {seed}");
                assert_eq!(device.take_snapshots(), expected, "seed {seed}");
            }
            for snapshot in expected {
                assert!(!snapshot.summary.has_gap, "seed {seed}: {snapshot:#?}");
            }
        }
    }
}

#[test]
fn sync_serves_messages_and_private_operations_only_to_their_recipients() {
    for seed in list_seeds() {
        let mut simulation = run_simulation(seed, false);
        let account_id = TestDevice::derive_account_id(seed as u32 % 4);
        for device in &mut simulation.devices {
            for conversation in device.open_history().list_conversations().unwrap() {
                let known = &VersionVector::default();
                let request =
                    SyncRequest { conversation_id: conversation.id, account_id, known, filter: SyncFilter::All };
                for operation in device.read_missing(&request) {
                    let was_sent = simulation.uploads.iter().any(|(upload, recipients)| {
                        upload.header == operation.header
                            && recipients.contains(&account_id)
                            && (upload.content.is_some() || operation.content.is_none())
                    });
                    assert!(was_sent || operation.header.payload.lane == Lane::Control, "seed {seed}");
                }
            }
        }
    }
}
