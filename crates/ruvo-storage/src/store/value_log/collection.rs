//! Frees value files by mark and sweep.
//!
//! Counting a file's live bytes at each deletion would need a lookup of the old reference, which costs more than the
//! deletion. A scan of all references is sequential, and leaves no counts to keep consistent.
//! A sealed file never gains references, so a scan that runs beside commits can only overestimate what is live.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use super::files::{FileId, Reference, StoredValue, format_file_name, list_file_ids};
use super::readahead::Readahead;
use super::{ValueLog, try_scan};
use crate::error::{Result, StorageError};
use crate::store::{RESERVED_KEY_PREFIX, WriteBatch};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a collection is this multiple of the CPU time of its marking, which bounds its share of a core. On a
/// busy core the elapsed time is many times longer, and would delay collections most when files fill fastest.
const PAUSE_FACTOR: u32 = 200;
const NEARLY_FULL_PAUSE_FACTOR: u32 = 20;
/// While the files together are less live than this, those that are less live than this are rewritten.
const MIN_LIVE_PERCENT: u64 = 50;
const NEARLY_FULL_MIN_LIVE_PERCENT: u64 = 80;
/// One collection moves at most this fraction of the free space to the engine, whose journal and compactions copy it.
const ENGINE_SPACE_DIVISOR: u64 = 8;
/// One step of a scan holds a snapshot of the engine and, if it relocates values, delays commits.
const MAX_STEP_KEY_COUNT: usize = 20_000;
const MAX_STEP_BYTES: u64 = 2 << 20;

pub(super) struct Collector {
    log: Arc<ValueLog>,
    /// Files without references, each set with the token of the last views that may still read it.
    retired_files: VecDeque<(Weak<()>, BTreeSet<FileId>)>,
    /// At the last collection: the commit count, and whether the disk was nearly full and the log enabled.
    collected_state: Option<(u64, bool, bool)>,
    collected_at: Option<Instant>,
    marking_cpu_time: Duration,
    /// The length of all files at the last collection.
    stored_bytes: u64,
}

#[derive(Clone, Copy, Default)]
struct FileUsage {
    length: u64,
    live_bytes: u64,
    /// The part of `live_bytes` in values without a header.
    headerless_bytes: u64,
}

impl Collector {
    pub fn new(log: Arc<ValueLog>) -> Self {
        Self {
            log,
            retired_files: VecDeque::new(),
            collected_state: None,
            collected_at: None,
            marking_cpu_time: Duration::ZERO,
            stored_bytes: 0,
        }
    }

    /// Collects if anything has changed and the pause has ended. Returns the delay until the next call.
    pub fn collect_if_due(&mut self) -> Result<Duration> {
        let is_nearly_full = self.log.state.data_directory.read_space()?.is_nearly_filled_by(self.stored_bytes);
        let is_enabled = self.log.is_enabled.load(Ordering::Relaxed);
        let state = Some((self.log.commit_count.load(Ordering::Relaxed), is_nearly_full, is_enabled));
        let pause = self.marking_cpu_time * if is_nearly_full { NEARLY_FULL_PAUSE_FACTOR } else { PAUSE_FACTOR };
        if state != self.collected_state && self.collected_at.is_none_or(|instant| instant.elapsed() >= pause) {
            self.collected_state = state;
            self.collect()?;
            self.collected_at = Some(Instant::now());
        }
        self.remove_retired_files().map(|()| CHECK_INTERVAL)
    }

    /// Removes the files without live values, and rewrites those with few, or with values that belong in the engine.
    pub fn collect(&mut self) -> Result<()> {
        if !self.log.has_files.load(Ordering::Relaxed) {
            return self.remove_retired_files();
        }
        let is_enabled = self.log.is_enabled.load(Ordering::Relaxed);
        let space = self.log.state.data_directory.read_space()?;
        let is_nearly_full = space.is_nearly_filled_by(self.stored_bytes);
        let start_cpu_time = read_thread_cpu_time();
        let files =
            self.mark_files(is_nearly_full || !is_enabled).inspect_err(|error| self.log.state.record_failure(error))?;
        self.marking_cpu_time = read_thread_cpu_time() - start_cpu_time;
        self.retire_files(files.iter().filter(|(_, usage)| usage.live_bytes == 0).map(|(&id, _)| id).collect())?;

        let min_live_percent = if is_nearly_full { NEARLY_FULL_MIN_LIVE_PERCENT } else { MIN_LIVE_PERCENT };
        let max_engine_bytes = space.available_bytes / ENGINE_SPACE_DIVISOR;
        let mixed_ids =
            if is_enabled { BTreeSet::new() } else { select_files_with_headerless_values(&files, max_engine_bytes) };
        if !mixed_ids.is_empty() {
            self.relocate_values(&mixed_ids, |header| header.is_empty())?;
            self.collected_state = None;
            return Ok(());
        }
        // Most of the free space is left to commits, and to other nodes on this disk.
        let uses_engine = !is_enabled && files.values().any(|usage| usage.headerless_bytes > max_engine_bytes);
        let max_bytes = if uses_engine { max_engine_bytes } else { space.available_bytes / 4 };
        let file_ids = select_sparse_files(files, min_live_percent, max_bytes);
        if !file_ids.is_empty() {
            self.relocate_values(&file_ids, |_| true)?;
            self.retire_files(file_ids)?;
            // The freed space may allow more.
            self.collected_state = None;
        }
        Ok(())
    }

    /// Returns the usage of each sealed file, and verifies that every reference to one lies within it.
    fn mark_files(&mut self, seals_active_file: bool) -> Result<BTreeMap<FileId, FileUsage>> {
        let directory = &*self.log.state.data_directory;
        let active_file_id = self.log.use_writer(|writer| {
            if seals_active_file {
                writer.seal_file();
            }
            if list_file_ids(directory)?.is_empty() && self.log.has_files.swap(false, Ordering::Relaxed) {
                tracing::info!("the value log has no file left");
            }
            Ok(writer.file_id)
        })?;
        let is_retired = |file_id| self.retired_files.iter().any(|(_, file_ids)| file_ids.contains(&file_id));
        let mut files = BTreeMap::new();
        for file_id in list_file_ids(directory)?.into_iter().filter(|&id| !is_retired(id)) {
            if let Some(file) = directory.open_file_for_reading(&format_file_name(file_id))? {
                files.insert(file_id, FileUsage { length: file.read_length()?, ..FileUsage::default() });
            }
        }
        self.stored_bytes = files.values().map(|usage| usage.length).sum();
        files.retain(|&file_id, _| file_id < active_file_id);
        let mut next_key = (!files.is_empty()).then(Vec::new);
        while let Some(start_key) = next_key {
            next_key = self.scan_step(&start_key, |_, reference, header| {
                match files.get_mut(&reference.file_id) {
                    Some(usage) if u64::from(reference.offset) + u64::from(reference.length) <= usage.length => {
                        usage.live_bytes += u64::from(reference.length);
                        usage.headerless_bytes += if header.is_empty() { reference.length.into() } else { 0 };
                    }
                    None if reference.file_id >= active_file_id => {}
                    _ => return Err(StorageError::corrupt(format!("the value at {reference:?} is missing"))),
                }
                Ok(0)
            })?;
        }
        Ok(files)
    }

    /// Commits the live values of `file_ids` whose header `is_selected` again. Each step excludes other commits, so none is
    /// overwritten.
    fn relocate_values(&self, file_ids: &BTreeSet<FileId>, is_selected: fn(&[u8]) -> bool) -> Result<()> {
        let mut readahead = Readahead::default();
        let mut next_key = Some(Vec::new());
        while let Some(start_key) = next_key {
            next_key = self.log.use_writer(|writer| {
                let mut batch = WriteBatch::new();
                let next_key = self.scan_step(&start_key, |key, reference, header| {
                    if !file_ids.contains(&reference.file_id) || !is_selected(header) {
                        return Ok(0);
                    }
                    batch.put(key, self.log.reader.read_value(reference, &mut readahead)?);
                    Ok(reference.length.into())
                })?;
                if !batch.is_empty() {
                    self.log.write_batch(writer, batch, 1)?;
                }
                Ok(next_key)
            })?;
        }
        Ok(())
    }

    /// Visits a bounded number of references from `start_key` on, and returns the key at which to continue.
    ///
    /// `visit` gets the key, the reference and the header, and returns the number of bytes that it read.
    fn scan_step(
        &self,
        start_key: &[u8],
        mut visit: impl FnMut(&[u8], Reference, &[u8]) -> Result<u64>,
    ) -> Result<Option<Vec<u8>>> {
        let (mut key_count, mut read_bytes, mut next_key) = (0, 0, None);
        try_scan(&*self.log.engine, start_key, &[RESERVED_KEY_PREFIX], |key, stored_bytes| {
            if key_count >= MAX_STEP_KEY_COUNT || read_bytes >= MAX_STEP_BYTES {
                next_key = Some(key.to_vec());
                return Ok(ControlFlow::Break(()));
            }
            key_count += 1;
            if let StoredValue::Referenced(reference, header) = StoredValue::decode(stored_bytes)? {
                read_bytes += visit(key, reference, &header)?;
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(next_key)
    }

    fn retire_files(&mut self, file_ids: BTreeSet<FileId>) -> Result<()> {
        if !file_ids.is_empty() {
            let token = Arc::downgrade(&std::mem::take(&mut *self.log.view_token.lock()));
            self.retired_files.push_back((token, file_ids));
        }
        self.remove_retired_files()
    }

    /// Removes files in the order of their retirement, since an older view may also read the files retired later.
    fn remove_retired_files(&mut self) -> Result<()> {
        while let Some((_, file_ids)) = self.retired_files.pop_front_if(|(token, _)| token.strong_count() == 0) {
            file_ids.into_iter().try_for_each(|file_id| self.log.reader.remove_file(file_id))?;
        }
        Ok(())
    }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// Selects the first files whose values without a header have at most `max_bytes` together.
fn select_files_with_headerless_values(files: &BTreeMap<FileId, FileUsage>, mut max_bytes: u64) -> BTreeSet<FileId> {
    let files = files.iter().filter(|(_, usage)| usage.headerless_bytes > 0);
    let selected_ids = files.map_while(|(&file_id, usage)| {
        max_bytes = max_bytes.checked_sub(usage.headerless_bytes)?;
        Some(file_id)
    });
    selected_ids.collect()
}

/// Selects partly live files for rewriting, the sparsest first, unless all of them together are live enough.
fn select_sparse_files(
    files: BTreeMap<FileId, FileUsage>,
    min_live_percent: u64,
    max_live_bytes: u64,
) -> BTreeSet<FileId> {
    let is_sparse = |usage: FileUsage| usage.live_bytes * 100 < usage.length * min_live_percent;
    let mut files: Vec<_> = files.into_iter().filter(|(_, usage)| usage.live_bytes > 0).collect();
    let total_usage = FileUsage {
        length: files.iter().map(|(_, usage)| usage.length).sum(),
        live_bytes: files.iter().map(|(_, usage)| usage.live_bytes).sum(),
        ..FileUsage::default()
    };
    files.retain(|&(_, usage)| is_sparse(total_usage) && is_sparse(usage));
    files.sort_by_key(|(_, usage)| usage.live_bytes * 1000 / usage.length);
    let mut live_bytes = 0;
    let selected_files = files.into_iter().take_while(|(_, usage)| {
        live_bytes += usage.live_bytes;
        live_bytes <= max_live_bytes
    });
    selected_files.map(|(file_id, _)| file_id).collect()
}
