//! The value log of earlier releases: append-only files with the large values, to which the engine has only references.
//!
//! A value is synced before the commit of its reference, and [`collection`] frees the files. Once the log is disabled, it
//! takes only values with a [header](header), which are chunks that a shard has yet to migrate. The collector then moves
//! all other values to the engine, and does nothing after the last file is gone.

mod collection;
mod files;
mod header;
mod readahead;

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::{Bytes, BytesMut};
use parking_lot::{FairMutex, Mutex};

use self::collection::Collector;
pub(crate) use self::files::parse_value_file_name;
use self::files::{REFERENCE_BYTES, StoredValue, ValueReader, ValueWriter, encode_inline_value, list_file_ids};
use self::header::locate_header;
pub use self::header::{split_value_header, write_value_header};
use self::readahead::Readahead;
use super::{KeyVisitor, ScanVisitor, Store, StoreView, WriteBatch};
use crate::background::BackgroundThread;
use crate::disk_state::DiskState;
use crate::error::{Result, StorageError};
use crate::file_system::Directory;
use crate::options::StorageOptions;

/// A commit keeps its large values inline unless they total this many times the minimum, which saves a sync.
const MIN_LARGE_VALUES_FACTOR: usize = 16;
/// Without a thread, a collection follows each commit whose number is a multiple of this.
const INLINE_COLLECTION_INTERVAL: u64 = 4;

/// Moves the large values of each commit out of the engine.
pub(crate) struct ValueLogStore {
    collection: Collection,
    log: Arc<ValueLog>,
}

enum Collection {
    Background(BackgroundThread),
    /// During commits, which is deterministic.
    Inline(Mutex<Collector>),
}

/// What commits, views and the collector share.
struct ValueLog {
    engine: Arc<dyn Store>,
    state: Arc<DiskState>,
    reader: Arc<ValueReader>,
    /// The length from which a value goes to a file.
    min_value_bytes: usize,
    is_enabled: AtomicBool,
    /// False only if no file has a live value. It changes while `writer` is locked.
    has_files: AtomicBool,
    /// Held from the first value of a commit until its references are committed. A failure leaves `None`.
    writer: FairMutex<Option<ValueWriter>>,
    /// Each view holds the token from its creation. The collector replaces it to learn when older views have ended.
    view_token: Mutex<Arc<()>>,
    commit_count: AtomicU64,
}

struct ValueLogView {
    engine: Arc<dyn StoreView>,
    /// `None` if the disk must not be changed.
    state: Option<Arc<DiskState>>,
    reader: Arc<ValueReader>,
    _token: Arc<()>,
}

/// Returns a view of `engine` and the value files in `directory` that writes nothing, even if it finds corruption.
pub(crate) fn create_read_only_view(engine: Arc<dyn StoreView>, directory: Arc<dyn Directory>) -> Arc<dyn StoreView> {
    Arc::new(ValueLogView {
        engine,
        state: None,
        reader: Arc::new(ValueReader::new(directory)),
        _token: Arc::default(),
    })
}

impl ValueLogStore {
    pub fn open(
        engine: Arc<dyn Store>,
        state: Arc<DiskState>,
        options: &StorageOptions,
        uses_threads: bool,
    ) -> Result<Self> {
        let has_files = !list_file_ids(&*state.data_directory)?.is_empty();
        let writer = ValueWriter::open(Arc::clone(&state.data_directory), options.value_file_bytes)?;
        let log = Arc::new(ValueLog {
            engine,
            reader: Arc::new(ValueReader::new(Arc::clone(&state.data_directory))),
            state,
            min_value_bytes: options.large_value_bytes.max(1),
            is_enabled: has_files.into(),
            has_files: has_files.into(),
            writer: FairMutex::new(Some(writer)),
            view_token: Mutex::default(),
            commit_count: AtomicU64::new(0),
        });
        let mut collector = Collector::new(Arc::clone(&log));
        let collection = if uses_threads {
            Collection::Background(BackgroundThread::spawn("store-collect", move || collector.collect_if_due())?)
        } else {
            Collection::Inline(Mutex::new(collector))
        };
        Ok(Self { collection, log })
    }
}

impl StoreView for ValueLogStore {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.log.create_view().get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        self.log.create_view().scan(start, end, visit)
    }

    fn scan_keys(&self, start: &[u8], end: &[u8], visit: &mut KeyVisitor<'_>) -> Result<()> {
        self.log.engine.scan_keys(start, end, visit)
    }

    fn scan_headers(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        self.log.create_view().scan_headers(start, end, visit)
    }
}

impl Store for ValueLogStore {
    fn snapshot(&self) -> Arc<dyn StoreView> {
        Arc::new(self.log.create_view())
    }

    fn create_unrecorded_snapshot(&self) -> Arc<dyn StoreView> {
        let view = self.log.create_view();
        Arc::new(ValueLogView { engine: self.log.engine.create_unrecorded_snapshot(), state: None, ..view })
    }

    fn set_value_log_enabled(&self, is_enabled: bool) {
        self.log.is_enabled.store(is_enabled, Ordering::Relaxed);
    }

    fn erase_deleted_values(&self) {
        self.log.engine.erase_deleted_values();
    }

    fn commit(&self, mut batch: WriteBatch) -> Result<()> {
        // In key order, the values that one scan reads are adjacent in the file.
        batch.sort();
        let result = self.log.use_writer(|writer| {
            let min_value_bytes = self.log.select_min_value_bytes(&batch);
            self.log.write_batch(writer, batch, min_value_bytes)
        });
        result.inspect_err(|_| self.log.state.has_failed_commit.store(true, Ordering::Relaxed))?;

        let commit_count = self.log.commit_count.fetch_add(1, Ordering::Relaxed) + 1;
        match &self.collection {
            Collection::Background(thread) => thread.take_failure(),
            Collection::Inline(collector) if commit_count.is_multiple_of(INLINE_COLLECTION_INTERVAL) => {
                collector.lock().collect()
            }
            Collection::Inline(_) => Ok(()),
        }
    }
}

impl ValueLog {
    fn create_view(&self) -> ValueLogView {
        // The token comes first: a view with a newer token must not see a reference to a file retired before it.
        let token = Arc::clone(&self.view_token.lock());
        let (state, reader) = (Some(Arc::clone(&self.state)), Arc::clone(&self.reader));
        ValueLogView { engine: self.engine.snapshot(), state, reader, _token: token }
    }

    /// Returns the length from which the values of `batch` may go to a file.
    fn select_min_value_bytes(&self, batch: &WriteBatch) -> usize {
        let large_bytes: usize = batch.list_value_lengths().filter(|&length| length >= self.min_value_bytes).sum();
        if large_bytes / MIN_LARGE_VALUES_FACTOR >= self.min_value_bytes { self.min_value_bytes } else { usize::MAX }
    }

    /// Calls `write` while no other commit runs. After an error, every later call fails.
    fn use_writer<T>(&self, write: impl FnOnce(&mut ValueWriter) -> Result<T>) -> Result<T> {
        let mut slot = self.writer.lock();
        let mut writer = slot.take().ok_or(StorageError::Poisoned { component: "store" })?;
        let result = write(&mut writer).inspect_err(|error| self.state.record_failure(error))?;
        *slot = Some(writer);
        Ok(result)
    }

    /// Commits `batch`, with the values that have at least `min_value_bytes` after their header in the active file.
    fn write_batch(&self, writer: &mut ValueWriter, mut batch: WriteBatch, min_value_bytes: usize) -> Result<()> {
        let measure = |length| if length < min_value_bytes { 1 + length } else { REFERENCE_BYTES };
        let mut arena = BytesMut::with_capacity(batch.list_value_lengths().map(measure).sum());
        let (is_enabled, mut has_references) = (self.is_enabled.load(Ordering::Relaxed), false);
        batch.convert_values(|value| {
            let (header, rest) = locate_header(value);
            if rest.len() < min_value_bytes || (header.is_empty() && !is_enabled) {
                encode_inline_value(value, &mut arena);
            } else {
                has_references = true;
                writer.append(value)?.encode(header, &mut arena);
            }
            Ok(arena.split().freeze())
        })?;
        if has_references {
            self.has_files.store(true, Ordering::Relaxed);
            writer.sync()?;
        }
        self.engine.commit(batch)
    }
}

impl ValueLogView {
    fn record_failure(&self, error: &StorageError) {
        self.state.iter().for_each(|state| state.record_failure(error));
    }
}

impl StoreView for ValueLogView {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let resolve = |stored_bytes| self.reader.resolve_value(stored_bytes, &mut Readahead::default());
        self.engine.get(key)?.map(resolve).transpose().inspect_err(|error| self.record_failure(error))
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        let mut readahead = Readahead::default();
        try_scan(&*self.engine, start, end, |key, stored_bytes| {
            let value = self
                .reader
                .resolve_value(stored_bytes, &mut readahead)
                .inspect_err(|error| self.record_failure(error))?;
            Ok(visit(key, value))
        })
    }

    fn scan_keys(&self, start: &[u8], end: &[u8], visit: &mut KeyVisitor<'_>) -> Result<()> {
        self.engine.scan_keys(start, end, visit)
    }

    fn scan_headers(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> Result<()> {
        try_scan(&*self.engine, start, end, |key, stored_bytes| {
            let value = StoredValue::decode(stored_bytes).inspect_err(|error| self.record_failure(error))?;
            Ok(visit(key, value.into_header()))
        })
    }
}

/// Scans with a visitor that can fail.
fn try_scan(
    view: &dyn StoreView,
    start: &[u8],
    end: &[u8],
    mut visit: impl FnMut(&[u8], Bytes) -> Result<ControlFlow<()>>,
) -> Result<()> {
    let mut result = Ok(());
    view.scan(start, end, &mut |key, value| {
        visit(key, value).unwrap_or_else(|error| {
            result = Err(error);
            ControlFlow::Break(())
        })
    })?;
    result
}
