//! An append-only file of byte strings, to which the database refers by location.
//!
//! In the database they would be written twice, to the log and at a checkpoint, and would displace the indexes from the
//! page cache. The database holds the file's committed length, so both change atomically: the file is synced before a
//! commit, and whatever lies beyond that length belongs to no transaction.

use std::collections::BTreeSet;
use std::io::{self, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
#[cfg(not(target_family = "wasm"))]
use aws_lc_rs::aead;
use bytes::Bytes;
#[cfg(target_family = "wasm")]
use ring::aead;

use super::background::BackgroundTask;
use super::files::{self, File, read_length};
use crate::{Error, Result};

const LENGTH_BITS: u32 = 20;
/// The buffered bytes from which another thread writes them.
const MIN_BACKGROUND_BYTES: usize = 256 << 10;
/// The buffered bytes at which an append waits for the disk.
const MAX_BUFFER_BYTES: usize = 4 << 20;
/// The unit in which an erasure rewrites the file and frees disk space.
const BLOCK_BYTES: u64 = 4_096;
/// The most that an erasure reads and writes at once.
const MAX_ERASURE_SPAN_BYTES: u64 = 1 << 20;
/// The reads of a range that must fail before it counts as damaged.
const READ_ATTEMPT_COUNT: usize = 3;
/// The blocks, spread over the file, whose reads tell an unreadable block from an unavailable disk.
const PROBED_BLOCK_COUNT: u64 = 16;

/// Where an item is: its offset in the upper bits, and its length in the lower [`LENGTH_BITS`].
#[derive(Clone, Copy)]
pub struct Location(pub i64);

impl Location {
    fn range(self) -> Range<u64> {
        let offset = self.0.cast_unsigned() >> LENGTH_BITS;
        offset..offset + self.0.cast_unsigned() % (1 << LENGTH_BITS)
    }
}

/// The items that a task writes, and the task.
type BackgroundWrite = (Arc<Vec<u8>>, BackgroundTask<io::Result<()>>);

/// An open file, with the items that it does not contain yet.
pub struct PayloadFile {
    path: PathBuf,
    file: File,
    /// A second handle, whose position only [`write_durably`] moves.
    writer: Arc<File>,
    /// With a key, an item is stored as a random nonce, its ciphertext and a tag that also covers its offset.
    key: Option<LessSafeKey>,
    committed_length: u64,
    /// The items directly before `buffer`, while another thread writes them.
    background_write: Option<BackgroundWrite>,
    buffer_offset: u64,
    buffer: Vec<u8>,
}

impl PayloadFile {
    /// Opens an existing file, of which the database refers to `committed_length` bytes. A writable file that is shorter
    /// is extended with zeros, so that its lost items are damaged ones.
    pub fn open(path: PathBuf, is_writable: bool, committed_length: u64, key: Option<[u8; 32]>) -> Result<Self> {
        let open_file = || files::open_file(&path, is_writable).map_err(Error::build_io(&path));
        let (file, writer) = (open_file()?, Arc::new(open_file()?));
        let length = read_length(&file).map_err(Error::build_io(&path))?;
        if length < committed_length && is_writable {
            tracing::warn!(path = %path.display(), length, committed_length, "a file of the store is truncated");
            file.set_len(committed_length).map_err(Error::build_io(&path))?;
        }
        let build_key = |key: [u8; 32]| UnboundKey::new(&AES_256_GCM, &key).expect("AES-256 takes 32 bytes");
        let (key, buffer_offset) = (key.map(build_key).map(LessSafeKey::new), committed_length);
        Ok(Self {
            path,
            file,
            writer,
            key,
            committed_length,
            background_write: None,
            buffer_offset,
            buffer: Vec::new(),
        })
    }

    /// Appends the concatenation of `parts`.
    pub fn append(&mut self, parts: &[&[u8]]) -> Result<Location> {
        if self.buffer.len() >= MAX_BUFFER_BYTES
            || (self.buffer.len() >= MIN_BACKGROUND_BYTES
                && self.background_write.as_ref().is_none_or(|(_, task)| task.is_finished()))
        {
            self.start_write()?;
        }
        let (start, offset) = (self.buffer.len(), self.compute_length());
        if let Some(key) = &self.key {
            let nonce: [u8; NONCE_LEN] = rand::random();
            self.buffer.extend_from_slice(&nonce);
            parts.iter().for_each(|part| self.buffer.extend_from_slice(part));
            let (nonce, text) = (Nonce::assume_unique_for_key(nonce), &mut self.buffer[start + NONCE_LEN..]);
            let tag = key.seal_in_place_separate_tag(nonce, Aad::from(offset.to_be_bytes()), text);
            self.buffer.extend_from_slice(tag.expect("an item is below AES-GCM's limit on length").as_ref());
        } else {
            parts.iter().for_each(|part| self.buffer.extend_from_slice(part));
        }
        let length = self.compute_length() - offset;
        assert!(length < 1 << LENGTH_BITS, "an item of {length} bytes exceeds every operation");
        Ok(Location(((offset << LENGTH_BITS) | length).cast_signed()))
    }

    pub fn read(&self, location: Location) -> Result<Bytes> {
        let Range { start, end } = location.range();
        let build_error = || {
            Error::build_corruption("history", format!("bytes {start}..{end} of {} are invalid", self.path.display()))
        };
        let written_items = self.background_write.as_ref().map_or(&[][..], |(items, _)| items);
        let buffers =
            [(self.buffer_offset, &self.buffer[..]), (self.buffer_offset - written_items.len() as u64, written_items)];
        let mut item = match buffers.into_iter().find(|(offset, _)| *offset <= start) {
            Some((offset, items)) => {
                items.get((start - offset) as usize..(end - offset) as usize).ok_or_else(build_error)?.to_vec()
            }
            None => {
                self.read_undamaged_range(start..end).map_err(Error::build_io(&self.path))?.ok_or_else(build_error)?
            }
        };
        let Some(key) = &self.key else { return Ok(item.into()) };
        let (nonce, text) = item.split_first_chunk_mut::<NONCE_LEN>().ok_or_else(build_error)?;
        let text = key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(start.to_be_bytes()), text);
        let length = text.map_err(|_| build_error())?.len();
        Ok(Bytes::from(item).slice(NONCE_LEN..NONCE_LEN + length))
    }

    /// Starts to write the buffer on another thread, after the previous write.
    pub fn start_write(&mut self) -> Result<()> {
        self.finish_write()?;
        if !self.buffer.is_empty() {
            let (items, writer, offset) =
                (Arc::new(std::mem::take(&mut self.buffer)), Arc::clone(&self.writer), self.buffer_offset);
            self.buffer_offset += items.len() as u64;
            self.buffer.reserve(items.len());
            let task_items = Arc::clone(&items);
            let task = BackgroundTask::start("ruvo-write", move || write_durably(&writer, offset, &task_items))?;
            self.background_write = Some((items, task));
        }
        Ok(())
    }

    /// Makes all items durable. Returns the length that the transaction must store, unless it is unchanged.
    pub fn sync(&mut self) -> Result<Option<u64>> {
        self.finish_write()?;
        if !self.buffer.is_empty() {
            write_durably(&self.writer, self.buffer_offset, &self.buffer).map_err(Error::build_io(&self.path))?;
            self.buffer_offset += std::mem::take(&mut self.buffer).len() as u64;
        }
        Ok(Some(self.buffer_offset).filter(|length| *length != self.committed_length))
    }

    /// Records that the result of [`Self::sync`] is committed.
    pub fn confirm_commit(&mut self) {
        self.committed_length = self.buffer_offset;
    }

    /// Forgets the items since the last commit.
    pub fn roll_back(&mut self) {
        (self.background_write, self.buffer_offset, self.buffer) = (None, self.committed_length, Vec::new());
    }

    /// Durably overwrites `locations`, which ascend, with zeros, and removes what uncommitted transactions have left.
    /// No transaction may be open.
    pub fn erase(&self, locations: &[Location]) -> Result<()> {
        self.write_erasures(locations).map_err(Error::build_io(&self.path))
    }

    fn write_erasures(&self, locations: &[Location]) -> io::Result<()> {
        // The next append changes a part of the last block, which fails if the block is unreadable.
        let last_block = self.committed_length - self.committed_length % BLOCK_BYTES..self.committed_length;
        self.replace_damaged_block(last_block)?;
        let has_uncommitted_items = read_length(&self.file)? > self.committed_length;
        if has_uncommitted_items {
            self.file.set_len(self.committed_length)?;
        }
        let find_blocks = |location: &Location| {
            let Range { start, end } = location.range();
            start - start % BLOCK_BYTES..end.next_multiple_of(BLOCK_BYTES).min(self.committed_length)
        };
        let is_same_span = |first: &Location, second: &Location| {
            let (first, second) = (find_blocks(first), find_blocks(second));
            second.start <= first.end && first.start / MAX_ERASURE_SPAN_BYTES == second.start / MAX_ERASURE_SPAN_BYTES
        };
        for locations in locations.chunk_by(is_same_span) {
            let span = find_blocks(&locations[0]).start..find_blocks(&locations[locations.len() - 1]).end;
            let mut bytes = self.read_range(span.clone()).or_else(|_| {
                for offset in span.clone().step_by(BLOCK_BYTES as usize) {
                    self.replace_damaged_block(offset..span.end.min(offset + BLOCK_BYTES))?;
                }
                self.read_range(span.clone())
            })?;
            for Range { start, end } in locations.iter().map(|location| location.range()) {
                let item = bytes.get_mut((start - span.start) as usize..(end - span.start) as usize);
                item.ok_or(io::ErrorKind::UnexpectedEof)?.fill(0);
            }
            // The other items keep their bytes, so a torn write cannot damage them.
            (&self.file).seek(SeekFrom::Start(span.start))?;
            (&self.file).write_all(&bytes)?;
            self.free_empty_blocks(span.start, &bytes);
        }
        if has_uncommitted_items || !locations.is_empty() { self.file.sync_data() } else { Ok(()) }
    }

    /// If `block` is unreadable, overwrites it with zeros, so that its items stay damaged. The write covers a whole
    /// block also at the end of the file, because the system would first have to read the rest.
    fn replace_damaged_block(&self, block: Range<u64>) -> io::Result<()> {
        if self.read_undamaged_range(block.clone())?.is_some() {
            return Ok(());
        }
        tracing::warn!(path = %self.path.display(), offset = block.start, "replacing an unreadable block");
        write_durably(&self.file, block.start, &[0; BLOCK_BYTES as usize])
    }

    /// Returns the disk space of the blocks of zeros among `bytes`, which are at `offset`, where the system can.
    #[allow(unused_variables, unused_assignments)]
    fn free_empty_blocks(&self, mut offset: u64, bytes: &[u8]) {
        let (blocks, _) = bytes.as_chunks::<{ BLOCK_BYTES as usize }>();
        let are_empty: Vec<bool> = blocks.iter().map(|block| *block == [0; _]).collect();
        for run in are_empty.chunk_by(|first, second| first == second) {
            let length = run.len() as u64 * BLOCK_BYTES;
            #[cfg(any(target_os = "linux", target_os = "android"))]
            if run[0] {
                use rustix::fs::{FallocateFlags, fallocate};
                // Some file systems have no holes. The blocks then keep their zeros.
                let _ = fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length);
            }
            offset += length;
        }
    }

    fn compute_length(&self) -> u64 {
        self.buffer_offset + self.buffer.len() as u64
    }

    fn finish_write(&mut self) -> Result<()> {
        self.background_write.take().map_or(Ok(()), |(_, task)| task.join().map_err(Error::build_io(&self.path)))
    }

    /// Returns `None` if the file ends before `range` does, or if the disk has lost a block of it. Each failed read of
    /// `range` must then be followed by a successful one of another block, so that no outage counts as damage.
    fn read_undamaged_range(&self, range: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        for _ in 0..READ_ATTEMPT_COUNT {
            match self.read_range(range.clone()) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
                Err(error) if is_medium_error(&error) && self.is_disk_readable() => {}
                result => return result.map(Some),
            }
        }
        Ok(None)
    }

    /// Whether the disk returns a block of the file. Zeros prove nothing, because a hole is read without the disk.
    fn is_disk_readable(&self) -> bool {
        if self.evict_cached_blocks().is_err() {
            return false;
        }
        let last_index = self.committed_length.saturating_sub(1) / BLOCK_BYTES;
        let spread_indexes = (0..PROBED_BLOCK_COUNT).map(|index| index * last_index / PROBED_BLOCK_COUNT);
        // After pruning, those may all be holes, and the remaining items are mostly at the end.
        let offsets = spread_indexes.chain((0..=last_index).rev()).map(|index| index * BLOCK_BYTES);
        let blocks =
            offsets.map(|offset| (offset, self.read_range(offset..self.committed_length.min(offset + BLOCK_BYTES))));
        let data_blocks =
            blocks.filter(|(_, block)| !block.as_ref().is_ok_and(|bytes| bytes.iter().all(|&byte| byte == 0)));
        let mut failed_offsets = BTreeSet::new();
        for (offset, block) in data_blocks.take(2 * PROBED_BLOCK_COUNT as usize) {
            if block.is_ok() {
                return true;
            }
            failed_offsets.insert(offset);
        }
        // A cache returns a new block during an outage of the disk behind it, which is likelier than the loss of several.
        failed_offsets.len() == 1 && self.can_read_new_block()
    }

    /// Whether the disk returns a block that is written beyond the items, for a file that has no other one with data.
    fn can_read_new_block(&self) -> bool {
        let (offset, block) = (self.compute_length().next_multiple_of(BLOCK_BYTES), [u8::MAX; BLOCK_BYTES as usize]);
        write_durably(&self.file, offset, &block)
            .and_then(|()| self.evict_cached_blocks())
            .and_then(|()| self.read_range(offset..offset + BLOCK_BYTES))
            .is_ok_and(|bytes| bytes == block)
    }

    /// A cached block stays readable during an outage.
    fn evict_cached_blocks(&self) -> io::Result<()> {
        #[cfg(any(target_os = "linux", target_os = "android"))]
        rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed)?;
        Ok(())
    }

    fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; range.end.saturating_sub(range.start) as usize];
        cfg_select! {
            unix => std::os::unix::fs::FileExt::read_exact_at(&self.file, &mut bytes, range.start)?,
            _ => {
                (&self.file).seek(SeekFrom::Start(range.start))?;
                io::Read::read_exact(&mut &self.file, &mut bytes)?;
            }
        }
        Ok(bytes)
    }
}

fn write_durably(mut file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    file.seek(SeekFrom::Start(offset))?;
    file.write_all(bytes)?;
    file.sync_data()
}

/// Whether `error` is how the system reports a bad sector or a wrong checksum.
fn is_medium_error(error: &io::Error) -> bool {
    cfg_select! {
        unix => rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO),
        // ERROR_CRC and ERROR_DATA_CHECKSUM_ERROR.
        _ => matches!(error.raw_os_error(), Some(23 | 323)),
    }
}
