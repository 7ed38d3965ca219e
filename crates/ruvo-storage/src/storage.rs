//! Opening a disk: verification, its condition, and the reset of a corrupt disk.

use std::sync::Arc;

use crate::aligned_buffer::DIRECT_ALIGNMENT_BYTES;
use crate::disk_state::{CORRUPTION_MARKER_NAME, DiskState};
use crate::error::{Result, StorageError};
use crate::file_system::Directory;
use crate::metadata::{self, MANIFEST_NAME, Manifest, SYNC_COUNTER_NAME, SyncCounter, WriteCounts};
use crate::options::StorageOptions;
use crate::space_reservation::SpaceReservation;
use crate::store::{
    CountedStore, FileList, FileStore, Store, StoreView, ValueLogStore, create_read_only_view, is_store_file_name,
};
use crate::wal::{self, RecoveredLog, Wal};

/// The name of the store in the data directory.
pub(crate) const STORE_NAME: &str = "store";

/// What opening a disk found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskCondition {
    /// The sync counter proves that the disk has every write that it confirmed.
    Current,
    /// The disk is consistent but may be old: there is no sync counter on tmpfs, as after a reboot.
    Rebooted,
    /// The disk has no data, or was never activated.
    Empty,
    /// The disk is consistent, but lacks confirmed writes or is not the disk that the node last used.
    Behind,
    /// The disk was damaged. Its files were moved to a quarantine directory, so it is now empty.
    Corrupt,
}

impl DiskCondition {
    /// Whether the node may have lost writes that it confirmed, as far as it can tell.
    pub fn is_data_lost(self) -> bool {
        matches!(self, Self::Empty | Self::Behind | Self::Corrupt)
    }
}

/// An open disk. Clones share it, and it closes when the last clone and the last WAL or store handle are dropped.
///
/// Each WAL append and store commit updates the sync counter before it returns. Corruption that a read of the WAL
/// or the store finds makes the next start report [`DiskCondition::Corrupt`].
#[derive(Clone)]
pub struct Storage {
    /// The write-ahead log.
    pub wal: Arc<Wal>,
    /// The key-value store.
    pub store: Arc<dyn Store>,
    state: Arc<DiskState>,
    initial_condition: DiskCondition,
    next_disk_id: u64,
}

/// What differs between a real and a simulated disk.
pub(crate) trait Disk {
    fn data_directory(&self) -> Arc<dyn Directory>;
    /// The directory of the sync counter, which a reboot empties.
    fn runtime_directory(&self) -> Arc<dyn Directory>;
    /// Whether a reboot is certain to empty that directory, so that it cannot have been restored along with the data.
    fn is_runtime_directory_volatile(&self) -> bool;
    /// Opens the store engine, or creates an empty one. It discards no damaged data that has one of the first
    /// `required_commit_count` commits, but fails.
    fn open_store(&self, required_commit_count: u64) -> Result<Arc<dyn Store>>;
    /// Opens the store engine for reading, without changing any of its files. Returns `None` if there is none.
    fn open_store_copy(&self) -> Result<Option<Arc<dyn StoreView>>>;
    /// Moves the entries `names` out of the data directory, durably and in order.
    fn quarantine_entries(&self, names: &[String]) -> Result<()>;
    /// Whether background work has threads of its own. Otherwise it is part of appends and commits.
    fn uses_threads(&self) -> bool;
    fn generate_random_number(&self) -> u64;
}

/// The contents of a disk whose WAL and store are consistent with each other.
struct VerifiedContents {
    manifest: Manifest,
    log: RecoveredLog,
    engine: Arc<dyn Store>,
    files: FileList,
    counts: WriteCounts,
}

impl Storage {
    /// The condition that opening found, or [`DiskCondition::Current`] after [`Storage::activate`].
    pub fn condition(&self) -> DiskCondition {
        if self.state.has_sync_counter() { DiskCondition::Current } else { self.initial_condition }
    }

    /// Renews the disk ID and creates the sync counter, unless the disk is already current. It waits on a full disk.
    ///
    /// Call it once the consequences of [`Storage::condition`] are durable (the bootstrap, or the marks of
    /// recovering replicas), and before any reply that depends on the disk. If the process ends before this call, the
    /// next start finds a disk rebooted or behind again, and discards what was written to one that had no data.
    pub fn activate(&self) -> Result<()> {
        if self.state.has_sync_counter() {
            return Ok(());
        }
        while let Err(error) = self.state.update_manifest(|manifest| manifest.disk_id = self.next_disk_id) {
            if !error.is_disk_full() {
                return Err(error);
            }
            self.state.data_directory.wait_for_space(DIRECT_ALIGNMENT_BYTES as u64, &|| false)?;
        }
        self.state.create_sync_counter()
    }

    /// Makes the next start treat the disk as corrupt if `error` is [`StorageError::Corrupt`].
    ///
    /// Call it for corruption that the caller detects itself, such as a value that does not decode.
    pub fn record_failure(&self, error: &StorageError) {
        self.state.record_failure(error);
    }

    /// Makes new WAL segments, and files with [`crate::FullDiskAction::Fail`], leave `commit_bytes` of free space to the
    /// commits in progress, and up to `margin_bytes` to later ones.
    pub fn reserve_space(&self, commit_bytes: u64, margin_bytes: u64) {
        self.state.reservation.set_bytes(commit_bytes, margin_bytes);
    }

    /// The free space without which even a small commit may wait, since it can cause a flush.
    pub fn flush_bytes(&self) -> u64 {
        self.state.reservation.flush_bytes
    }

    /// Reads the free space, which the file system has in memory.
    pub fn read_available_bytes(&self) -> Result<u64> {
        Ok(self.state.data_directory.read_space()?.available_bytes)
    }

    /// Durably creates the file `name` in the data directory, with the output of `write`. It blocks. A reset of the
    /// disk leaves the file.
    pub fn write_auxiliary_file<E: From<StorageError> + From<std::io::Error>>(
        &self,
        name: &str,
        write: impl FnOnce(&mut dyn std::io::Write) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        crate::auxiliary_file::write_file(&*self.state.data_directory, name, write)
    }

    pub(crate) fn open_disk(disk: &dyn Disk, options: &StorageOptions) -> Result<Self> {
        let counter = SyncCounter::read(&*disk.runtime_directory())?;
        let (condition, contents) = match verify_contents(disk) {
            Ok(Some(contents)) => match counter {
                None => (DiskCondition::Rebooted, Some(contents)),
                Some(counter) if contents.satisfies(counter) && disk.is_runtime_directory_volatile() => {
                    (DiskCondition::Current, Some(contents))
                }
                Some(counter) if contents.satisfies(counter) => {
                    // An interrupted activation must not leave it with the previous disk ID.
                    disk.runtime_directory().remove_file(SYNC_COUNTER_NAME)?;
                    disk.runtime_directory().sync()?;
                    (DiskCondition::Rebooted, Some(contents))
                }
                Some(counter) => {
                    let (disk_id, counts) = (contents.manifest.disk_id, contents.counts);
                    tracing::error!(?counter, disk_id, ?counts, "the disk is behind its sync counter");
                    // Writes before the activation must not let the disk catch up with the counter.
                    SyncCounter { disk_id: 0, ..counter }.create(&*disk.runtime_directory())?;
                    (DiskCondition::Behind, Some(contents))
                }
            },
            Ok(None) => (DiskCondition::Empty, None),
            Err(StorageError::Corrupt { detail }) => {
                tracing::error!(detail, "the disk is corrupt");
                (DiskCondition::Corrupt, None)
            }
            Err(error) => return Err(error),
        };
        let VerifiedContents { manifest, log, engine, files, counts } =
            contents.map_or_else(|| reset_disk(disk), Ok)?;

        let state = Arc::new(DiskState::new(
            disk.data_directory(),
            disk.runtime_directory(),
            manifest,
            counts,
            SpaceReservation::new(options),
        ));
        let wal = Arc::new(Wal::open(Arc::clone(&state), log, options, disk.uses_threads())?);
        if condition == DiskCondition::Current {
            state.create_sync_counter()?;
        }
        let engine = Arc::new(CountedStore::new(engine, Arc::clone(&state)));
        let store = Arc::new(ValueLogStore::open(engine, Arc::clone(&state), options, disk.uses_threads())?);
        let next_disk_id = disk.generate_random_number() | 1;
        let store = Arc::new(FileStore::open(store, files, Arc::clone(&state), next_disk_id, disk.uses_threads())?);
        Ok(Self { wal, store, state, initial_condition: condition, next_disk_id })
    }
}

impl VerifiedContents {
    fn satisfies(&self, counter: SyncCounter) -> bool {
        self.manifest.disk_id == counter.disk_id
            && self.counts.wal_record_count >= counter.counts.wal_record_count
            && self.counts.store_commit_count >= counter.counts.store_commit_count
    }
}

/// Reads the disk without changing its WAL or a damaged store. Returns `None` if it has no data or was never activated.
fn verify_contents(disk: &dyn Disk) -> Result<Option<VerifiedContents>> {
    let directory = disk.data_directory();
    // The previous process may have ended between a rename and its sync, and this one acts on the names that it sees.
    directory.sync()?;
    if let Some(detail) = metadata::read_small_file(&*directory, CORRUPTION_MARKER_NAME)? {
        return Err(StorageError::corrupt(String::from_utf8_lossy(&detail)));
    }
    let Some(manifest) = Manifest::read(&*directory)? else {
        return match list_data_names(&*directory)?.first() {
            Some(name) => Err(StorageError::corrupt(format!("{name} exists, but {MANIFEST_NAME} does not"))),
            None => Ok(None),
        };
    };
    if manifest.disk_id == 0 {
        return Ok(None);
    }

    let log = RecoveredLog::scan(&*directory, &manifest)?;
    let engine = disk.open_store(log.counts.store_commit_count)?;
    let store_counts = CountedStore::read_counts(&*engine)?;
    // Each side records how far the other had come, so neither can lose its end unnoticed while the other continues.
    if store_counts.store_commit_count < log.counts.store_commit_count
        || log.counts.wal_record_count < store_counts.wal_record_count
    {
        let detail = format!("the WAL ends at {:?}, but the store at {store_counts:?}", log.counts);
        return Err(StorageError::corrupt(detail));
    }
    let counts = WriteCounts { store_commit_count: store_counts.store_commit_count, ..log.counts };
    let files = FileList::read(&*create_read_only_view(engine.clone(), directory))?;
    Ok(Some(VerifiedContents { manifest, log, engine, files, counts }))
}

/// Moves any data aside and creates an empty disk that is not yet activated.
fn reset_disk(disk: &dyn Disk) -> Result<VerifiedContents> {
    let directory = disk.data_directory();
    let names = list_data_names(&*directory)?;
    if !names.is_empty() {
        disk.quarantine_entries(&names)?;
    }
    let counts = WriteCounts::default();
    let wal_salt = disk.generate_random_number();
    let manifest = Manifest { disk_id: 0, wal_salt, first_segment: 1, released_counts: counts };
    manifest.write(&*directory)?;
    let log = RecoveredLog::scan(&*directory, &manifest)?;
    Ok(VerifiedContents { manifest, log, engine: disk.open_store(0)?, files: FileList::default(), counts })
}

/// Lists the entries that hold data. The manifest is first, so that an interrupted quarantine leaves a corrupt disk.
fn list_data_names(directory: &dyn Directory) -> Result<Vec<String>> {
    let mut names = directory.list_names()?;
    names.retain(|name| {
        [MANIFEST_NAME, STORE_NAME, CORRUPTION_MARKER_NAME].contains(&name.as_str())
            || wal::parse_segment_name(name).is_some()
            || is_store_file_name(name)
    });
    names.sort_by_key(|name| name != MANIFEST_NAME);
    Ok(names)
}
