//! Log entries and stored values, into a shard.

use std::sync::Arc;

use bytes::Bytes;
use ruvo_protocol::wire::{Cursor, GetDeviceList};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, NodeId};
use ruvo_replication::StateReader;
use ruvo_shard::format::{Origin, ShardRequest, shard_request};
use ruvo_shard::{MergeLimits, ReadStatus, Shard, ShardEvent, ShardOptions};
use ruvo_storage::{FullDiskAction, MemoryStore, StorageError, Store};

use crate::Step;
use crate::cluster::{CLUSTER_ID, SHARD_RANGES};
use crate::device::ACCOUNTS;

/// The channel that writes a checkpoint and restarts. Lower channels are entries, and higher ones are epochs.
pub const RESTART_CHANNEL: u32 = 1;

/// The first byte of a run's key.
pub const RUN_TABLE: u8 = 20;

/// A mailbox record that contradicts its chunks can require resyncs without end.
const MAX_RESYNC_COUNT: usize = 100;

/// A replica of shard 0.
pub struct Replica {
    shard: Shard,
    store: Arc<MemoryStore>,
}

/// Applies the entries to two replicas, of which one also restarts, and checks that they agree.
pub fn check_log_entries(steps: &[Step]) {
    let [mut restarted, mut uninterrupted] = [(); 2].map(|()| Replica::load(Arc::default()).unwrap());
    for step in steps {
        match step.channel {
            0 => assert_eq!(restarted.apply_entry(&step.data), uninterrupted.apply_entry(&step.data)),
            RESTART_CHANNEL => {
                restarted = Replica::load(restarted.write_checkpoint()).unwrap();
                restarted.merge_runs().unwrap();
                // The first checkpoint has chunks, which the later ones migrate.
                restarted.enable_runs();
            }
            epoch => [&mut restarted, &mut uninterrupted]
                .iter_mut()
                .for_each(|replica| replica.shard.apply_epoch(epoch.into())),
        }
    }
    restarted = Replica::load(restarted.write_checkpoint()).unwrap();
    assert_eq!(restarted.read_state().unwrap(), uninterrupted.read_state().unwrap());
}

/// Loads and reads a store whose keys and values are alternate steps. A run's value is its file. Any error is acceptable.
pub fn check_stored_values(steps: &[Step]) {
    let store = Arc::<MemoryStore>::default();
    let pairs: Vec<[Bytes; 2]> =
        steps.chunks_exact(2).map(|pair| [pair[0].data.clone(), pair[1].data.clone()]).collect();
    let batch = StateReader::new_standalone(store.clone()).build_batch(Box::new(move |state, writer| {
        for [key, value] in pairs.into_iter().filter(|[key, _]| is_valid_key(key)) {
            if key[0] == RUN_TABLE {
                let mut file = state.create_file(FullDiskAction::Fail);
                file.append(&value)?;
                writer.put_file(&key, file.finish()?);
            } else {
                writer.put(&key, value);
            }
        }
        Ok(())
    }));
    store.commit(batch.unwrap()).unwrap();
    let Ok(mut replica) = Replica::load(store) else { return };
    let _ = replica.read_state();
    let _ = replica.merge_runs().and_then(|()| replica.read_state());
}

/// Whether `key` has the length of a key of its table: the shard, an account, a chunk, a run, the outbox or a device list.
fn is_valid_key(key: &[u8]) -> bool {
    matches!((key.first(), key.len()), (Some(1), 9) | (Some(2 | 5 | &RUN_TABLE), 17) | (Some(3), 29) | (Some(4), 9))
}

impl Replica {
    pub fn load(store: Arc<MemoryStore>) -> Result<Self, StorageError> {
        let state = StateReader::new_standalone(store.clone());
        Ok(Self { shard: Shard::load(SHARD_RANGES[0], state, ShardOptions { account_cache_capacity: 0 })?, store })
    }

    pub fn apply_entry(&mut self, entry: &Bytes) -> Vec<ShardEvent> {
        self.shard.apply_entry(entry.clone()).expect("no entry ends a replica");
        let mut events = Vec::new();
        self.shard.take_events(&mut events);
        self.shard.evict_accounts(usize::MAX);
        events
    }

    pub fn enable_runs(&mut self) {
        self.shard.enable_runs();
    }

    /// Runs merges until none is due.
    pub fn merge_runs(&mut self) -> Result<(), StorageError> {
        while let Some(job) = self.shard.prepare_merge(MergeLimits::new_unlimited(2)) {
            let outcome = job.run()?;
            self.shard.complete_merge(&outcome);
            outcome.commit.map(|commit| commit.run()).transpose()?;
        }
        Ok(())
    }

    /// Writes a checkpoint, and returns the store.
    pub fn write_checkpoint(mut self) -> Arc<MemoryStore> {
        self.shard.begin_checkpoint();
        let write = self.shard.prepare_checkpoint_write(usize::MAX).unwrap();
        let state = StateReader::new_standalone(self.store.clone());
        self.store.commit(state.build_batch(Box::new(|state, writer| write.write(state, writer))).unwrap()).unwrap();
        self.store
    }

    /// Builds the forward batches, and returns the test accounts' device lists and envelopes as text.
    fn read_state(&mut self) -> Result<Vec<String>, StorageError> {
        for first_hash in self.shard.outbox().list_waiting_queues() {
            self.shard.build_forward_batch(first_hash, 0, usize::MAX, NodeId(0));
        }
        let mut lines = Vec::new();
        for account_id in ACCOUNTS.iter().map(|account| account.account_id()) {
            lines.push(format!("{:?}", self.shard.answer_query(build_device_list_query(account_id))?));
            let Some(account) = self.shard.load_account(account_id)? else { continue };
            let device_indexes: Vec<DeviceIndex> = account.devices().iter().map(|device| device.index).collect();
            for device_index in device_indexes {
                self.read_mailbox(DeviceAddress { account_id, device_index }, &mut lines)?;
            }
        }
        Ok(lines)
    }

    fn read_mailbox(&mut self, device: DeviceAddress, lines: &mut Vec<String>) -> Result<(), StorageError> {
        let mut cursor: Option<Cursor> = None;
        for _ in 0..MAX_RESYNC_COUNT {
            let resync = match self.shard.open_reader(device, CLUSTER_ID, cursor.as_ref())? {
                Err(resync) => resync,
                Ok(mut reader) => {
                    let mut page = None;
                    loop {
                        let status = self.shard.read_mailbox(&mut reader, page.take(), |envelope| {
                            lines.push(format!("{device:?} {:?} {:?}", envelope.body, envelope.header));
                            true
                        });
                        match status? {
                            ReadStatus::Drained | ReadStatus::Declined => return Ok(()),
                            ReadStatus::PageRequired { .. } => {
                                page = Some(self.shard.prepare_page_read(&reader, 1).run()?)
                            }
                            ReadStatus::Resync(resync) => break resync,
                        }
                    }
                }
            };
            cursor = resync.resume_cursor;
        }
        Err(StorageError::corrupt(format!("{device:?} is not drained after {MAX_RESYNC_COUNT} resyncs")))
    }
}

fn build_device_list_query(account_id: AccountId) -> ShardRequest {
    let account_id = account_id.to_bytes();
    let origin = Origin { account_id: account_id.clone(), ..Origin::default() };
    let kind = shard_request::Kind::GetDeviceList(GetDeviceList { account_id, known_version: 0 });
    ShardRequest { origin: Some(origin), kind: Some(kind), ..ShardRequest::default() }
}
