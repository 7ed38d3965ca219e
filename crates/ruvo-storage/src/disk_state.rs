//! The state that the WAL and the store share: the manifest, the write counts and the corruption marker.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::error::{Result, StorageError};
use crate::file_system::{Directory, File};
use crate::metadata::{self, Manifest, SyncCounter, WriteCounts};
use crate::space_reservation::SpaceReservation;

/// The file whose presence makes the next start treat the disk as corrupt. It contains the cause.
pub(crate) const CORRUPTION_MARKER_NAME: &str = "corrupt";

/// Keeps the manifest and the sync counter of an open disk up to date.
pub(crate) struct DiskState {
    pub data_directory: Arc<dyn Directory>,
    /// Whether a store commit has failed. A release that was queued behind it would discard records that nothing replaces.
    pub has_failed_commit: AtomicBool,
    /// The end and the duration of the last WAL append.
    pub last_append: Mutex<Option<(Instant, Duration)>>,
    pub reservation: Arc<SpaceReservation>,
    runtime_directory: Arc<dyn Directory>,
    manifest: Mutex<Manifest>,
    counter: Mutex<CounterState>,
}

struct CounterState {
    value: SyncCounter,
    /// `None` until the disk is known to be current or is activated.
    file: Option<Arc<dyn File>>,
}

impl DiskState {
    pub fn new(
        data_directory: Arc<dyn Directory>,
        runtime_directory: Arc<dyn Directory>,
        manifest: Manifest,
        counts: WriteCounts,
        reservation: SpaceReservation,
    ) -> Self {
        let counter = CounterState { value: SyncCounter { disk_id: manifest.disk_id, counts }, file: None };
        Self {
            data_directory,
            has_failed_commit: AtomicBool::new(false),
            last_append: Mutex::default(),
            reservation: Arc::new(reservation),
            runtime_directory,
            manifest: Mutex::new(manifest),
            counter: Mutex::new(counter),
        }
    }

    pub fn manifest(&self) -> Manifest {
        *self.manifest.lock()
    }

    pub fn counts(&self) -> WriteCounts {
        self.counter.lock().value.counts
    }

    pub fn has_sync_counter(&self) -> bool {
        self.counter.lock().file.is_some()
    }

    /// Changes the manifest durably.
    pub fn update_manifest(&self, update: impl FnOnce(&mut Manifest)) -> Result<()> {
        let mut manifest = self.manifest.lock();
        let mut new_manifest = *manifest;
        update(&mut new_manifest);
        new_manifest.write(&*self.data_directory)?;
        *manifest = new_manifest;
        Ok(())
    }

    /// Writes the sync counter for the manifest's disk ID, and keeps it up to date from now on.
    pub fn create_sync_counter(&self) -> Result<()> {
        let disk_id = self.manifest().disk_id;
        let mut counter = self.counter.lock();
        counter.value.disk_id = disk_id;
        counter.file = Some(counter.value.create(&*self.runtime_directory)?);
        Ok(())
    }

    /// Counts a write. Call it after the sync, and before reporting the write as durable.
    pub fn count_write(&self, increment: impl FnOnce(&mut WriteCounts)) -> Result<()> {
        let mut counter = self.counter.lock();
        increment(&mut counter.value.counts);
        counter.file.as_deref().map_or(Ok(()), |file| counter.value.overwrite(file))
    }

    /// Makes the next start reset the disk if `error` is [`StorageError::Corrupt`].
    pub fn record_failure(&self, error: &StorageError) {
        let StorageError::Corrupt { detail } = error else { return };
        let marker_result = metadata::replace_file(&*self.data_directory, CORRUPTION_MARKER_NAME, detail.as_bytes());
        // A damaged disk may refuse the marker. A counter with another disk ID at least makes it count as behind.
        let counter_result = marker_result.map(drop).or_else(|_| {
            let mut counter = self.counter.lock();
            counter.value.disk_id = 0;
            counter.file.as_deref().map_or(Ok(()), |file| counter.value.overwrite(file))
        });
        if let Err(marker_error) = counter_result {
            tracing::error!(%error, %marker_error, "cannot mark the disk as corrupt");
        }
    }
}
