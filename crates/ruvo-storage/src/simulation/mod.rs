//! A deterministic disk in memory, with faults, under the production WAL and verification code.

mod files;
mod handles;

use std::ops::ControlFlow;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::files::{FileTable, Inode};
use self::handles::Process;
use crate::error::Result;
use crate::options::StorageOptions;
use crate::owner::DiskClaim;
use crate::storage::Storage;
use crate::store::{MemoryStore, StoreView};

/// One machine's disk and tmpfs. Clones refer to the same machine, and equal seeds give equal faults.
///
/// [`SimulatedDisk::open`] starts a process. Every method that says so ends it: each later operation of its
/// [`Storage`] fails, so that a job that is still queued cannot change the disk.
#[derive(Clone)]
pub struct SimulatedDisk {
    machine: Arc<Mutex<Machine>>,
    options: StorageOptions,
}

/// A copy of a [`SimulatedDisk`]'s data directory, without the sync counter.
#[derive(Clone, Default, PartialEq)]
pub struct DiskImage {
    files: FileTable,
    store: StoreImage,
}

/// A copy of a [`SimulatedDisk`]'s data directory and tmpfs, like a virtual machine's snapshot with memory.
#[derive(Clone)]
pub struct MachineImage {
    disk: DiskImage,
    runtime_files: FileTable,
}

#[derive(Clone, Default, PartialEq)]
struct StoreImage {
    entries: MemoryStore,
    /// Reading this key fails its checksum.
    damaged_key: Option<Vec<u8>>,
}

struct Machine {
    image: DiskImage,
    runtime_files: FileTable,
    random: ChaCha8Rng,
    /// Identifies the running process.
    generation: u64,
    /// The modifications that succeed before the injected failure.
    remaining_operation_count: Option<u64>,
    has_failed: bool,
    /// The syncs of data files that succeed before one fails.
    remaining_sync_count: Option<u64>,
    capacity_bytes: Option<usize>,
    read_count: u64,
}

impl SimulatedDisk {
    /// Creates an empty disk with files of 4 to 16 KiB, so that short runs recycle WAL segments and collect values.
    pub fn new(seed: u64) -> Self {
        let options = StorageOptions {
            min_segment_bytes: 4 << 10,
            max_segment_bytes: 16 << 10,
            wal_reserve_bytes: 0,
            large_value_bytes: 48,
            value_file_bytes: 16 << 10,
            ..StorageOptions::default()
        };
        Self::with_options(seed, options)
    }

    /// Creates an empty disk with the sizes of `options`.
    pub fn with_options(seed: u64, options: StorageOptions) -> Self {
        let machine = Machine {
            image: DiskImage::default(),
            runtime_files: FileTable::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
            generation: 0,
            remaining_operation_count: None,
            has_failed: false,
            remaining_sync_count: None,
            capacity_bytes: None,
            read_count: 0,
        };
        Self { machine: Arc::new(Mutex::new(machine)), options }
    }

    /// Starts a process, like [`Storage::open`]. It replaces the previous process, and keeps an injected failure.
    pub fn open_as(&self, claim: DiskClaim) -> Result<Storage> {
        let process = self.start_process();
        claim.apply(&process)?;
        Storage::open_disk(&process, &self.options)
    }

    /// Like [`SimulatedDisk::open_as`], without checking or recording an owner.
    pub fn open(&self) -> Result<Storage> {
        Storage::open_disk(&self.start_process(), &self.options)
    }

    /// Ends the process and cancels an injected failure. Unsynced writes stay in the page cache.
    pub fn crash_process(&self) {
        let mut machine = self.machine.lock();
        machine.generation += 1;
        machine.remaining_operation_count = None;
        machine.remaining_sync_count = None;
        machine.has_failed = false;
    }

    /// Ends the process and deletes the sync counter, keeping all writes that did not fail, like an orderly reboot.
    pub fn reboot(&self) {
        self.crash_process();
        let mut machine = self.machine.lock();
        machine.runtime_files = FileTable::default();
        machine.image.files.inodes.values_mut().for_each(Inode::evict);
    }

    /// Reboots, and loses or tears unsynced writes and directory changes at random.
    pub fn lose_power(&self) {
        self.reboot();
        let machine = &mut *self.machine.lock();
        machine.image.files.lose_power(&mut machine.random);
    }

    /// Copies the data directory.
    pub fn save_image(&self) -> DiskImage {
        self.machine.lock().image.clone()
    }

    /// Ends the process and replaces the data directory with `image`. The sync counter stays.
    pub fn restore_image(&self, image: &DiskImage) {
        self.crash_process();
        self.machine.lock().image = image.clone();
    }

    /// Copies the data directory and the sync counter.
    pub fn save_machine_image(&self) -> MachineImage {
        let machine = self.machine.lock();
        MachineImage { disk: machine.image.clone(), runtime_files: machine.runtime_files.clone() }
    }

    /// Ends the process and replaces the data directory and the sync counter with `image`.
    pub fn restore_machine_image(&self, image: &MachineImage) {
        self.restore_image(&image.disk);
        self.machine.lock().runtime_files = image.runtime_files.clone();
    }

    /// Ends the process and empties the data directory. The sync counter stays.
    pub fn wipe(&self) {
        self.restore_image(&DiskImage::default());
    }

    /// Flips a bit in a random file or store value. The process continues. Unused space may absorb the damage.
    pub fn flip_random_bit(&self) {
        let Machine { image, random, .. } = &mut *self.machine.lock();
        let Some(inode) = image.files.inodes.values_mut().choose(random) else { return };
        if inode.contents.is_empty() {
            // The empty file stands for the store.
            let mut keys = Vec::new();
            let scan_result = image.store.entries.scan(&[], &[u8::MAX; 2], &mut |key, _| {
                keys.push(key.to_vec());
                ControlFlow::Continue(())
            });
            scan_result.expect("a MemoryStore never fails");
            image.store.damaged_key = keys.into_iter().choose(random);
        } else {
            let used_length = inode.contents.iter().rposition(|&byte| byte != 0).map_or(1, |index| index + 1);
            inode.contents[random.random_range(0..used_length)] ^= 1 << random.random_range(0..8);
        }
    }

    /// Ends the process and truncates a random file at a random length.
    pub fn truncate_random_file(&self) {
        self.crash_process();
        let Machine { image, random, .. } = &mut *self.machine.lock();
        if let Some(inode) = image.files.inodes.values_mut().filter(|inode| !inode.contents.is_empty()).choose(random) {
            inode.contents.truncate(random.random_range(0..inode.contents.len()));
            inode.sync();
        }
    }

    /// Lets `operation_count` more modifications succeed, and fails all later ones until the process is ended.
    ///
    /// The first one that fails may still take effect, and a sync fails as in [`SimulatedDisk::fail_sync_after`]. A WAL
    /// append is three modifications (write, sync, counter) and a store commit at least two, so this followed by
    /// [`SimulatedDisk::lose_power`] interrupts a job at any step.
    pub fn fail_after(&self, operation_count: u64) {
        self.machine.lock().remaining_operation_count = Some(operation_count);
    }

    /// Lets `sync_count` more syncs of data files succeed, and fails only the next one, unless the process is ended.
    ///
    /// As in Linux, the sectors that were not written stay readable until a reboot, and no later sync writes them.
    pub fn fail_sync_after(&self, sync_count: u64) {
        self.machine.lock().remaining_sync_count = Some(sync_count);
    }

    /// Returns the total length of the files, which do not include small values.
    pub fn count_used_bytes(&self) -> usize {
        self.machine.lock().image.files.count_used_bytes()
    }

    /// Returns the number of reads of files and of the store so far. A scan counts once.
    pub fn read_count(&self) -> u64 {
        self.machine.lock().read_count
    }

    /// Lists the files of the data directory.
    pub fn list_file_names(&self) -> Vec<String> {
        self.machine.lock().image.files.names.keys().cloned().collect()
    }

    /// Limits the growth of the files to `available_bytes` from now on, or removes the limit. Small values are exempt.
    pub fn set_available_bytes(&self, available_bytes: Option<usize>) {
        let mut machine = self.machine.lock();
        machine.capacity_bytes = available_bytes.map(|bytes| machine.image.files.count_used_bytes() + bytes);
    }

    fn start_process(&self) -> Process {
        let mut machine = self.machine.lock();
        machine.generation += 1;
        Process { machine: Arc::clone(&self.machine), generation: machine.generation }
    }
}
