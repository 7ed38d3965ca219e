//! A state as a sequence of pages, for snapshots and backups. A key's file is sent in parts.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::limits::MAX_BODY_BYTES;
use ruvo_storage::{FileWriter, FullDiskAction, StorageError, Store, StoreView, StoredFile, WriteBatch};

use crate::state::{StateRegion, StateWriter, ValuePart};

/// A page has at least one value, which may have a whole body. A file that starts a page gets as much, so that a state with
/// files takes no more round trips under a small limit.
const MIN_FIRST_PART_BYTES: u64 = MAX_BODY_BYTES as u64;

/// One key of a state, without its prefix.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct KeyValue {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub value: Bytes,
    /// If the key has a file, its length. `value` is then the part of it from `file_offset` on.
    #[prost(uint64, optional, tag = "3")]
    pub file_length: Option<u64>,
    #[prost(uint64, tag = "4")]
    pub file_offset: u64,
    /// The file's ID in the sender's store.
    #[prost(fixed64, tag = "5")]
    pub file_id: u64,
    /// The receiver has that file already, so the pair has no part of it and no `file_length`.
    #[prost(bool, tag = "6")]
    pub is_file_known: bool,
}

/// Consecutive keys of a state.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct StatePage {
    #[prost(message, repeated, tag = "1")]
    pub pairs: Vec<KeyValue>,
    /// The first key of the next page, or `None` after the last page. If that page starts within a file, the big-endian
    /// offset follows the key.
    #[prost(bytes = "bytes", optional, tag = "2")]
    pub next_key: Option<Bytes>,
}

/// The start of a sender's file.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct PartialFile {
    #[prost(fixed64, tag = "1")]
    pub file_id: u64,
    #[prost(uint64, tag = "2")]
    pub length: u64,
}

/// What a receiver has of a sender's files before a transfer.
#[derive(Clone, Copy, Default)]
pub(crate) struct KnownFiles<'a> {
    /// The complete ones, in ascending order.
    pub ids: &'a [u64],
    pub partial_file: Option<PartialFile>,
}

/// The key, the length and the next offset of the file within which the last page ended.
#[derive(Default)]
pub(crate) struct FileProgress(Option<(Bytes, u64, u64)>);

/// Stores the pages of one sender in order. Clones share its files, which stay on the disk while one exists.
#[derive(Clone, Default)]
pub(crate) struct PageWriter(Arc<Mutex<WrittenFiles>>);

/// By the sender's IDs.
#[derive(Default)]
struct WrittenFiles {
    complete: BTreeMap<u64, StoredFile>,
    incomplete: BTreeMap<u64, FileWriter>,
    /// Whether a page has failed. The jobs of later pages may already be queued, and must not complete the state without it.
    is_poisoned: bool,
}

/// The parts of one sender's files that `writer` has, once it has written the pages so far.
#[derive(Default)]
pub(crate) struct ReceivedFiles {
    pub writer: PageWriter,
    /// The received bytes of each file, and whether they are all.
    lengths: BTreeMap<u64, (u64, bool)>,
}

struct PageBuilder {
    page: StatePage,
    remaining_bytes: u64,
}

impl StateRegion {
    /// Reads about `max_bytes` from `start_key` on, and at least one key or part of a file if there is one. It omits
    /// what is in `known_files`.
    pub fn read_page(
        self,
        view: &dyn StoreView,
        start_key: &[u8],
        max_bytes: u64,
        known_files: KnownFiles<'_>,
    ) -> Result<StatePage, StorageError> {
        let files = BTreeMap::from_iter(self.list_files(view, &[], None)?);
        let (start_key, mut offset) = match start_key.split_last_chunk() {
            Some((key, &offset)) if files.contains_key(key) => (key, u64::from_be_bytes(offset)),
            _ => (start_key, 0),
        };
        let (mut builder, mut result) = (PageBuilder::new(max_bytes), Ok(()));
        self.scan(view, start_key, None, ValuePart::Whole, &mut |key, value| {
            let Some(file) = files.get(key) else { return builder.add_pair(key, value) };
            if offset == 0 && known_files.ids.binary_search(&file.id()).is_ok() {
                builder.add_pair(key, Bytes::new())?;
                builder
                    .page
                    .pairs
                    .last_mut()
                    .into_iter()
                    .for_each(|pair| (pair.file_id, pair.is_file_known) = (file.id(), true));
                return ControlFlow::Continue(());
            }
            let known_length = known_files.partial_file.filter(|it| it.file_id == file.id()).map_or(0, |it| it.length);
            builder
                .add_file_part(key, &file.to_unrecorded(), known_length.max(std::mem::take(&mut offset)))
                .unwrap_or_else(|error| {
                    result = Err(error);
                    ControlFlow::Break(())
                })
        })?;
        result.map(|()| builder.page)
    }

    /// Like [`Self::read_page`], with only `part` of each value, and without reading a file.
    pub fn read_pairs(
        self,
        view: &dyn StoreView,
        start_key: &[u8],
        max_bytes: u64,
        part: ValuePart,
    ) -> Result<StatePage, StorageError> {
        let mut builder = PageBuilder::new(max_bytes);
        self.scan(view, start_key, None, part, &mut |key, value| builder.add_pair(key, value))?;
        Ok(builder.page)
    }
}

impl StatePage {
    /// The number of keys that start in this page.
    pub fn count_keys(&self) -> u64 {
        self.pairs.iter().filter(|pair| pair.file_offset == 0).count() as u64
    }
}

impl PageBuilder {
    fn new(max_bytes: u64) -> Self {
        Self { page: StatePage::default(), remaining_bytes: max_bytes }
    }

    fn add_pair(&mut self, key: &[u8], value: Bytes) -> ControlFlow<()> {
        let pair_bytes = (size_of::<KeyValue>() + key.len() + value.len()) as u64;
        let key = Bytes::copy_from_slice(key);
        if pair_bytes > self.remaining_bytes && !self.page.pairs.is_empty() {
            self.page.next_key = Some(key);
            return ControlFlow::Break(());
        }
        self.remaining_bytes = self.remaining_bytes.saturating_sub(pair_bytes);
        self.page.pairs.push(KeyValue { key, value, ..KeyValue::default() });
        ControlFlow::Continue(())
    }

    fn add_file_part(&mut self, key: &[u8], file: &StoredFile, offset: u64) -> Result<ControlFlow<()>, StorageError> {
        if self.add_pair(key, Bytes::new()).is_break() {
            return Ok(ControlFlow::Break(()));
        }
        let start = offset.min(file.length());
        let min_bytes = if self.page.pairs.len() == 1 { MIN_FIRST_PART_BYTES } else { 1 };
        let end = file.length().min(start.saturating_add(self.remaining_bytes.max(min_bytes)));
        let pair = self.page.pairs.last_mut().expect("the pair was just added");
        pair.file_id = file.id();
        // The disk reads the next part while this one is on its way.
        file.prefetch(start..file.length().min(end + 2 * (end - start)))?;
        (pair.value, pair.file_length, pair.file_offset) = (file.read(start..end)?.into(), Some(file.length()), start);
        self.remaining_bytes = self.remaining_bytes.saturating_sub(end - start);
        if end == file.length() {
            return Ok(ControlFlow::Continue(()));
        }
        self.page.next_key = Some([key, &end.to_be_bytes()].concat().into());
        Ok(ControlFlow::Break(()))
    }
}

impl FileProgress {
    /// Returns whether the parts of files in `page` continue those of the earlier pages, and it omits only what is in
    /// `known_files`. If not, nothing changes.
    pub fn advance(&mut self, page: &StatePage, known_files: KnownFiles<'_>) -> bool {
        if page.pairs.iter().any(|pair| {
            pair.is_file_known && (pair.file_length.is_some() || known_files.ids.binary_search(&pair.file_id).is_err())
        }) {
            return false;
        }
        let mut position = self.0.clone();
        for &KeyValue { ref key, ref value, file_length, file_offset, file_id, .. } in &page.pairs {
            let is_resumed =
                position.is_none() && known_files.partial_file == Some(PartialFile { file_id, length: file_offset });
            let start = file_length.filter(|_| file_offset > 0 && !is_resumed).map(|it| (key.clone(), it, file_offset));
            let end = file_offset.saturating_add(value.len() as u64);
            if position != start || file_length.is_some_and(|length| end > length || (end == 0 && length > 0)) {
                return false;
            }
            position = file_length.filter(|&length| end < length).map(|length| (key.clone(), length, end));
        }
        let is_valid = position.is_none() || page.next_key.is_some();
        if is_valid {
            self.0 = position.map(|(key, length, offset)| (Bytes::copy_from_slice(&key), length, offset));
        }
        is_valid
    }
}

impl ReceivedFiles {
    /// Counts a `page` that [`FileProgress`] has accepted, and that `writer` gets next.
    pub fn record_page(&mut self, page: &StatePage) {
        for pair in &page.pairs {
            let end = pair.file_offset + pair.value.len() as u64;
            self.lengths.extend(pair.file_length.map(|length| (pair.file_id, (end, end == length))));
        }
    }

    pub fn count_bytes(&self) -> u64 {
        self.lengths.values().map(|(length, _)| length).sum()
    }

    /// Returns the IDs of the complete files in ascending order.
    pub fn list_complete_ids(&self) -> Vec<u64> {
        self.lengths.iter().filter(|(_, (_, is_complete))| *is_complete).map(|(&file_id, _)| file_id).collect()
    }

    /// Returns the longest start of an incomplete file.
    pub fn find_partial_file(&self) -> Option<PartialFile> {
        let files = self.lengths.iter().filter(|(_, (_, is_complete))| !is_complete);
        files.map(|(&file_id, &(length, _))| PartialFile { file_id, length }).max_by_key(|file| file.length)
    }
}

impl PageWriter {
    /// Writes the files in `pairs`, and returns a batch that stores the complete keys in `region`. [`FileProgress`] must
    /// have accepted their page.
    pub fn build_batch(
        &self,
        region: StateRegion,
        pairs: Vec<KeyValue>,
        store: &dyn Store,
    ) -> Result<WriteBatch, StorageError> {
        let mut files = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if std::mem::replace(&mut files.is_poisoned, true) {
            return Err(StorageError::Poisoned { component: "store" });
        }
        let mut writer = StateWriter::new(region);
        for KeyValue { key, value, file_length, file_offset, file_id, is_file_known } in pairs {
            if is_file_known {
                writer.put_file(&key, files.complete[&file_id].clone());
                continue;
            }
            let Some(length) = file_length else {
                writer.put(&key, value);
                continue;
            };
            let file = files.incomplete.remove(&file_id).filter(|_| file_offset > 0);
            let mut file = file.unwrap_or_else(|| store.create_file(FullDiskAction::Wait));
            assert_eq!(file.length(), file_offset, "a part of file {file_id:x} does not continue the earlier ones");
            file.append(&value)?;
            if file.length() == length {
                let file = file.finish()?;
                files.complete.insert(file_id, file.clone());
                writer.put_file(&key, file);
            } else {
                files.incomplete.insert(file_id, file);
            }
        }
        files.is_poisoned = false;
        Ok(writer.batch)
    }

    /// Like [`Self::build_batch`], and commits the batch unless it is empty.
    pub fn commit_pairs(
        &self,
        region: StateRegion,
        pairs: Vec<KeyValue>,
        store: &dyn Store,
    ) -> Result<(), StorageError> {
        let batch = self.build_batch(region, pairs, store)?;
        if batch.is_empty() { Ok(()) } else { store.commit(batch) }
    }
}

#[cfg(test)]
mod tests {
    use ruvo_storage::{MemoryStore, SimulatedDisk};

    use super::*;

    fn create_state() -> MemoryStore {
        let (store, mut writer) = (MemoryStore::default(), StateWriter::new(StateRegion::new_full(1)));
        for (index, length) in [10, 0, 500_000, 1, 300, 5_000].into_iter().enumerate() {
            let mut file = store.create_file(FullDiskAction::Fail);
            file.append(&Vec::from_iter((0..length).map(|offset| (offset % 251 + index) as u8))).unwrap();
            writer.put_file(&[index as u8, 0], file.finish().unwrap());
            writer.put(&[index as u8 / 2, 1], vec![index as u8; 100]);
        }
        store.commit(writer.batch).map(|()| store).unwrap()
    }

    fn read_pages(store: &MemoryStore, max_bytes: u64) -> Vec<StatePage> {
        let read_page =
            |key: &[u8]| StateRegion::new_full(1).read_page(store, key, max_bytes, KnownFiles::default()).unwrap();
        std::iter::successors(Some(read_page(&[])), |page| page.next_key.as_deref().map(read_page)).collect()
    }

    #[test]
    fn pages_of_any_size_copy_values_and_files() {
        let source = create_state();
        for max_bytes in [1, 100, 256, 4_092, 1 << 20] {
            let (copy, writer, mut progress) = (MemoryStore::default(), PageWriter::default(), FileProgress::default());
            let pages = read_pages(&source, max_bytes);
            assert!(pages.len() <= 13, "{} pages of {max_bytes} bytes", pages.len());
            assert_eq!(pages.iter().map(StatePage::count_keys).sum::<u64>(), 9);
            for page in pages {
                assert!(progress.advance(&page, KnownFiles::default()));
                writer.commit_pairs(StateRegion::new_full(1), page.pairs, &copy).unwrap();
            }
            assert!(read_pages(&copy, u64::MAX) == read_pages(&source, u64::MAX), "max_bytes {max_bytes}");
        }
    }

    #[test]
    fn no_page_is_stored_after_a_file_of_an_earlier_one_has_failed() {
        let (disk, writer, region) = (SimulatedDisk::new(1), PageWriter::default(), StateRegion::new_full(1));
        let storage = disk.open().unwrap();
        disk.fail_after(0);
        let pairs = read_pages(&create_state(), u64::MAX).remove(0).pairs;
        assert!(writer.build_batch(region, pairs, &*storage.store).is_err());
        let result = writer.build_batch(region, Vec::new(), &*storage.store);
        assert!(matches!(result, Err(StorageError::Poisoned { .. })));
    }

    #[test]
    fn skipped_repeated_or_final_part_of_a_file_is_refused() {
        let pages = read_pages(&create_state(), 2_000);
        let last_page = StatePage { next_key: None, ..pages[1].clone() };
        let mut progress = FileProgress::default();
        let results = [&pages[1], &pages[0], &pages[0], &pages[2], &last_page, &pages[1]]
            .map(|it| progress.advance(it, KnownFiles::default()));
        assert_eq!(results, [false, true, false, false, false, true]);
    }
}
