//! Immutable files with a checksum in each page.

use std::any::Any;
use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use super::directory::{FileDirectory, FileId, format_file_name};
use super::write_pool::PendingWrite;
use crate::aligned_buffer::{AlignedBuffer, DIRECT_ALIGNMENT_BYTES};
use crate::damaged_disk::check_damage;
use crate::error::{Result, StorageError};
use crate::file_system::File;

const PAGE_BYTES: usize = DIRECT_ALIGNMENT_BYTES;
/// The contents of one page of a [`StoredFile`]. Its checksum follows them, so damage affects whole pages.
pub const PAGE_CONTENT_BYTES: usize = PAGE_BYTES - size_of::<u32>();
/// A file is written in pieces of this size. A sync of the WAL may wait behind one.
const WRITE_BYTES: usize = 1 << 20;

/// An immutable file of a store. Clones share it, and it is removed once no key, view or clone refers to it.
#[derive(Clone)]
pub struct StoredFile {
    contents: Arc<FileContents>,
    /// Whether a failed checksum makes the next start discard the disk.
    records_corruption: bool,
}

struct FileContents {
    id: FileId,
    length: u64,
    location: Location,
    decoded_value: OnceLock<Arc<dyn Any + Send + Sync>>,
    pin_count: AtomicUsize,
}

/// Makes [`StoredFile::is_pinned`] true while it exists.
pub struct FilePin(StoredFile);

enum Location {
    Disk(Arc<FileDirectory>),
    /// The pages.
    Memory(Vec<u8>),
}

/// What a [`FileWriter`] does when the disk is full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FullDiskAction {
    /// Waits for space, as a commit does.
    Wait,
    /// Returns an error for which [`StorageError::is_disk_full`] is true. It also leaves the
    /// [reserved](crate::Storage::reserve_space) space.
    Fail,
}

/// Creates a [`StoredFile`]. Dropping it removes what it has written.
pub struct FileWriter {
    /// With its offset. It is dropped before the file is released.
    pending_write: Option<(u64, PendingWrite)>,
    /// Its length counts the appended bytes.
    contents: FileContents,
    full_disk_action: FullDiskAction,
    /// `None` until the first write.
    file: Option<Arc<dyn File>>,
    /// The pages after `written_page_count`. Only the last one may lack its checksum.
    buffer: AlignedBuffer,
    written_page_count: u64,
}

impl Drop for FilePin {
    fn drop(&mut self) {
        self.0.contents.pin_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl FileContents {
    fn new(id: FileId, length: u64, location: Location) -> Self {
        Self { id, length, location, decoded_value: OnceLock::new(), pin_count: AtomicUsize::new(0) }
    }
}

impl Drop for FileContents {
    fn drop(&mut self) {
        if let Location::Disk(directory) = &self.location {
            directory.release_file(self.id);
        }
    }
}

impl StoredFile {
    pub(super) fn new(id: FileId, length: u64, directory: Arc<FileDirectory>) -> Self {
        let contents = FileContents::new(id, length, Location::Disk(directory));
        Self { contents: Arc::new(contents), records_corruption: true }
    }

    /// Identifies the file among all that any store on a disk has created.
    pub fn id(&self) -> u64 {
        self.contents.id
    }

    /// The number of bytes that were appended to it.
    pub fn length(&self) -> u64 {
        self.contents.length
    }

    /// Keeps the file for a long-lived reader.
    pub fn pin(&self) -> FilePin {
        self.contents.pin_count.fetch_add(1, Ordering::Relaxed);
        FilePin(self.clone())
    }

    /// Whether a [long-lived view](crate::StoreView::pin_files) has it, so that replacing it frees no space for now.
    pub fn is_pinned(&self) -> bool {
        self.contents.pin_count.load(Ordering::Relaxed) > 0
    }

    /// Reads and verifies `range`. A range beyond the file's end counts as corruption.
    pub fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        self.read_and_verify(range).map_err(|error| match &self.contents.location {
            _ if !self.records_corruption => match check_damage(error) {
                Ok(StorageError::Corrupt { detail }) => StorageError::DamagedFile { detail },
                Ok(error) => StorageError::DamagedFile { detail: error.to_string() },
                Err(error) => error,
            },
            Location::Disk(directory) => {
                directory.record_failure(&error);
                error
            }
            Location::Memory(_) => error,
        })
    }

    /// Like [`Self::read`], in bounded memory and without a result. It pauses while the WAL is slow.
    pub fn verify(&self, range: Range<u64>) -> Result<()> {
        range.clone().step_by(WRITE_BYTES).try_for_each(|start| {
            self.yield_to_wal();
            self.read(start..range.end.min(start + WRITE_BYTES as u64)).map(drop)
        })
    }

    /// Starts to read `range` into the page cache, so that the reads of several ranges overlap.
    pub fn prefetch(&self, range: Range<u64>) -> Result<()> {
        if let Location::Disk(directory) = &self.contents.location
            && !range.is_empty()
            && let Some(file) = directory.open_file(self.contents.id)?
        {
            let pages = find_pages(&range);
            file.prefetch_range(pages.start * PAGE_BYTES as u64..pages.end * PAGE_BYTES as u64);
        }
        Ok(())
    }

    /// Sleeps for up to 50 ms if the WAL's appends on this file's disk are slow. Background work that could use all of the
    /// disk's bandwidth calls it after each MiB.
    pub fn yield_to_wal(&self) {
        if let Location::Disk(directory) = &self.contents.location {
            directory.yield_to_wal();
        }
    }

    /// Returns a clone whose damage is [`StorageError::DamagedFile`], and does not make the next start discard the disk.
    pub fn to_unrecorded(&self) -> Self {
        Self { records_corruption: false, ..self.clone() }
    }

    /// Returns the result of `decode`, which all clones share after its first success. All calls must have the same `T`.
    pub fn get_or_decode<T: Any + Send + Sync>(&self, decode: impl FnOnce(&Self) -> Result<T>) -> Result<Arc<T>> {
        if self.contents.decoded_value.get().is_none() {
            _ = self.contents.decoded_value.set(Arc::new(decode(self)?));
        }
        let value = self.contents.decoded_value.get().cloned().and_then(|value| value.downcast().ok());
        Ok(value.expect("a file is decoded as one type"))
    }

    /// Returns a copy in memory whose page with `offset` fails its checksum, to test a salvage.
    pub fn copy_with_damage(&self, offset: u64) -> Result<Self> {
        let mut writer = FileWriter::new(None, FullDiskAction::Fail);
        let start = offset - offset % PAGE_CONTENT_BYTES as u64;
        writer.append(&self.read(0..start)?)?;
        writer.append_damaged_page((self.length() - start).min(PAGE_CONTENT_BYTES as u64))?;
        writer.append(&self.read(writer.length()..self.length())?)?;
        writer.finish()
    }

    /// Returns the file's ID and length, as the value of its key.
    pub(crate) fn encode_reference(&self) -> Vec<u8> {
        [self.contents.id.to_le_bytes(), self.contents.length.to_le_bytes()].concat()
    }

    fn read_and_verify(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let FileContents { id, length, location, .. } = &*self.contents;
        let create_error =
            || StorageError::corrupt(format!("bytes {range:?} of {} are damaged or missing", format_file_name(*id)));
        if range.start > range.end || range.end > *length {
            return Err(create_error());
        } else if range.is_empty() {
            return Ok(Vec::new());
        }
        let pages = find_pages(&range);
        let (offset, page_bytes) = (pages.start * PAGE_BYTES as u64, (pages.end - pages.start) as usize * PAGE_BYTES);
        let bytes = match location {
            Location::Disk(directory) => {
                directory.open_file(*id)?.ok_or_else(create_error)?.read_at(offset, page_bytes)?
            }
            Location::Memory(bytes) => Some(bytes[offset as usize..][..page_bytes].to_vec()),
        };
        let (mut bytes, mut output_length) = (bytes.ok_or_else(create_error)?, 0);
        let mut skipped_bytes = (range.start % PAGE_CONTENT_BYTES as u64) as usize;
        for (page_number, start) in pages.zip((0..).step_by(PAGE_BYTES)) {
            let (content, checksum) = bytes[start..][..PAGE_BYTES].split_at(PAGE_CONTENT_BYTES);
            if checksum != compute_checksum(*id, page_number, content).to_le_bytes() {
                return Err(create_error());
            }
            bytes.copy_within(start + skipped_bytes..start + PAGE_CONTENT_BYTES, output_length);
            output_length += PAGE_CONTENT_BYTES - std::mem::take(&mut skipped_bytes);
        }
        bytes.truncate((range.end - range.start) as usize);
        Ok(bytes)
    }
}

/// Clones are equal, and copies are not.
impl PartialEq for StoredFile {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.contents, &other.contents)
    }
}

impl fmt::Debug for StoredFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of {} bytes", format_file_name(self.contents.id), self.contents.length)
    }
}

impl FileWriter {
    /// Creates a file in `directory`, or without one in memory.
    pub(crate) fn new(directory: Option<Arc<FileDirectory>>, full_disk_action: FullDiskAction) -> Self {
        let id = directory.as_deref().map_or(0, FileDirectory::allocate_id);
        let location = directory.map_or(Location::Memory(Vec::new()), Location::Disk);
        let contents = FileContents::new(id, 0, location);
        Self {
            pending_write: None,
            contents,
            full_disk_action,
            file: None,
            buffer: AlignedBuffer::default(),
            written_page_count: 0,
        }
    }

    /// The number of bytes so far.
    pub fn length(&self) -> u64 {
        self.contents.length
    }

    /// Appends `bytes`. After an error, the writer must be dropped.
    pub fn append(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let free_bytes = PAGE_CONTENT_BYTES - self.buffer.len() % PAGE_BYTES;
            let piece = bytes.split_off(..free_bytes.min(bytes.len())).expect("the piece is within bytes");
            self.buffer.extend(piece);
            self.contents.length += piece.len() as u64;
            if piece.len() == free_bytes {
                self.finish_page(true)?;
            }
        }
        Ok(())
    }

    /// Makes the file durable. The next start removes it, unless a commit has given it a key.
    pub fn finish(mut self) -> Result<StoredFile> {
        if !self.buffer.len().is_multiple_of(PAGE_BYTES) {
            self.finish_page(true)?;
        }
        self.write_pages(true)?;
        if let (Some(file), Location::Disk(directory)) = (&self.file, &self.contents.location) {
            file.sync()?;
            directory.directory.sync()?;
        }
        Ok(StoredFile { contents: Arc::new(self.contents), records_corruption: true })
    }

    /// Appends a page of `length` bytes that fails its checksum. It must start a page, and only the last one is shorter.
    pub(super) fn append_damaged_page(&mut self, length: u64) -> Result<()> {
        assert!(self.buffer.len().is_multiple_of(PAGE_BYTES), "length {} ends no page", self.contents.length);
        self.contents.length += length;
        self.finish_page(false)
    }

    fn finish_page(&mut self, is_valid: bool) -> Result<()> {
        let page_index = self.buffer.len() / PAGE_BYTES;
        self.buffer.resize(page_index * PAGE_BYTES + PAGE_CONTENT_BYTES);
        let content = &self.buffer.as_slice()[page_index * PAGE_BYTES..];
        let checksum = compute_checksum(self.contents.id, self.written_page_count + page_index as u64, content);
        self.buffer.extend(&if is_valid { checksum } else { !checksum }.to_le_bytes());
        if self.buffer.len() >= WRITE_BYTES { self.write_pages(false) } else { Ok(()) }
    }

    /// Writes the buffer. Unless it `is_last`, that continues in the background.
    fn write_pages(&mut self, is_last: bool) -> Result<()> {
        let (offset, page_count) = (self.written_page_count * PAGE_BYTES as u64, self.buffer.len() / PAGE_BYTES);
        let mut spare_buffer = AlignedBuffer::default();
        if let Some((offset, write)) = self.pending_write.take() {
            let result;
            (spare_buffer, result) = write.wait();
            match result {
                Err(error) if error.is_disk_full() => self.write_at(offset, spare_buffer.as_slice())?,
                result => result?,
            }
        }
        if let (Location::Disk(directory), FullDiskAction::Fail) = (&self.contents.location, self.full_disk_action) {
            directory.check_reservation(self.contents.id, self.buffer.len() as u64, self.contents.length)?;
        }
        let pages = std::mem::replace(&mut self.buffer, spare_buffer);
        match (&mut self.contents.location, &self.file) {
            (Location::Memory(bytes), _) => bytes.extend_from_slice(pages.as_slice()),
            (Location::Disk(directory), Some(file)) if !is_last && directory.write_pool.is_some() => {
                let write = directory.write_pool.as_ref().map(|pool| pool.start_write(Arc::clone(file), offset, pages));
                self.pending_write = write.map(|write| (offset, write));
            }
            (Location::Disk(_), _) => {
                self.write_at(offset, pages.as_slice())?;
                self.buffer = pages;
            }
        }
        self.written_page_count += page_count as u64;
        self.buffer.resize(0);
        Ok(())
    }

    fn write_at(&mut self, offset: u64, pages: &[u8]) -> Result<()> {
        let Location::Disk(directory) = &self.contents.location else { return Ok(()) };
        let mut write = || -> Result<()> {
            let file = match self.file.take() {
                Some(file) => file,
                None => directory.directory.create_file(&format_file_name(self.contents.id))?,
            };
            self.file.insert(file).write_direct(offset, pages)
        };
        // Nothing refers to these pages yet, so the write can be repeated.
        while let Err(error) = write() {
            if !error.is_disk_full() || self.full_disk_action == FullDiskAction::Fail {
                return Err(error);
            }
            directory.directory.wait_for_space(pages.len() as u64, &|| false)?;
        }
        Ok(())
    }
}

fn find_pages(range: &Range<u64>) -> Range<u64> {
    range.start / PAGE_CONTENT_BYTES as u64..range.end.div_ceil(PAGE_CONTENT_BYTES as u64)
}

/// Covers the page's position too, so that a page of another file or from another offset fails.
fn compute_checksum(id: FileId, page_number: u64, content: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update([id.to_le_bytes(), page_number.to_le_bytes()].as_flattened());
    hasher.update(content);
    hasher.finalize()
}
