//! The files of the value log, and the tagged form in which the engine holds a value or a reference to it.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use parking_lot::Mutex;

use super::readahead::Readahead;
use crate::aligned_buffer::{AlignedBuffer, DIRECT_ALIGNMENT_BYTES};
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, File, limit_open_file_count};
use crate::store::split_value_header;

const FILE_PREFIX: &str = "values-";
const INLINE_TAG: u8 = 0;
const REFERENCE_TAG: u8 = 1;
/// The length of a tagged [`Reference`], without the header.
pub(super) const REFERENCE_BYTES: usize = 21;
/// Values are written in pieces of about this size.
const WRITE_BYTES: usize = 1 << 20;
const MAX_OPEN_FILE_COUNT: usize = 192;

pub(super) type FileId = u64;

/// The location of a value. Its checksum is here and not in the file, so stale file contents never verify.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reference {
    pub file_id: FileId,
    pub offset: u32,
    pub length: u32,
    checksum: u32,
}

/// A value as the engine holds it.
pub(super) enum StoredValue {
    Inline(Bytes),
    /// With a copy of the value's header.
    Referenced(Reference, Bytes),
}

/// Appends values to the active file. Each start of the process begins a new one.
pub(super) struct ValueWriter {
    directory: Arc<dyn Directory>,
    max_file_bytes: u64,
    /// The ID of the active file. All files with lower IDs are sealed.
    pub file_id: FileId,
    /// `None` until the first value.
    file: Option<Arc<dyn File>>,
    /// The offset of `buffer` in the file.
    offset: u64,
    buffer: AlignedBuffer,
}

/// Reads values, and keeps their files open: opening and closing one costs more than a read from the page cache.
pub(super) struct ValueReader {
    directory: Arc<dyn Directory>,
    open_files: Mutex<VecDeque<(FileId, Arc<dyn File>)>>,
}

/// Returns the ID of the value file `name`.
pub(crate) fn parse_value_file_name(name: &str) -> Option<FileId> {
    let file_id = FileId::from_str_radix(name.strip_prefix(FILE_PREFIX)?, 16).ok()?;
    (format_file_name(file_id) == name).then_some(file_id)
}

pub(super) fn format_file_name(file_id: FileId) -> String {
    format!("{FILE_PREFIX}{file_id:016x}")
}

pub(super) fn list_file_ids(directory: &dyn Directory) -> Result<Vec<FileId>> {
    Ok(directory.list_names()?.iter().filter_map(|name| parse_value_file_name(name)).collect())
}

impl StoredValue {
    pub fn decode(mut bytes: Bytes) -> Result<Self> {
        match (bytes.len(), bytes.try_get_u8()) {
            (_, Ok(INLINE_TAG)) => Ok(Self::Inline(bytes)),
            (REFERENCE_BYTES.., Ok(REFERENCE_TAG)) => {
                let reference = Reference {
                    file_id: bytes.get_u64_le(),
                    offset: bytes.get_u32_le(),
                    length: bytes.get_u32_le(),
                    checksum: bytes.get_u32_le(),
                };
                Ok(Self::Referenced(reference, bytes))
            }
            (length, tag) => Err(StorageError::corrupt(format!("a stored value has tag {tag:?} and length {length}"))),
        }
    }

    pub fn into_header(self) -> Bytes {
        match self {
            Self::Inline(value) => split_value_header(value).0,
            Self::Referenced(_, header) => header,
        }
    }
}

pub(super) fn encode_inline_value(value: &[u8], output: &mut BytesMut) {
    output.put_u8(INLINE_TAG);
    output.put_slice(value);
}

impl Reference {
    pub fn encode(self, header: &[u8], output: &mut BytesMut) {
        output.put_u8(REFERENCE_TAG);
        output.put_u64_le(self.file_id);
        [self.offset, self.length, self.checksum].into_iter().for_each(|field| output.put_u32_le(field));
        output.put_slice(header);
    }
}

impl ValueWriter {
    pub fn open(directory: Arc<dyn Directory>, max_file_bytes: u64) -> Result<Self> {
        let file_id = list_file_ids(&*directory)?.last().map_or(0, |file_id| file_id + 1);
        Ok(Self { directory, max_file_bytes, file_id, file: None, offset: 0, buffer: AlignedBuffer::default() })
    }

    /// Adds `value`, which is durable after the next [`ValueWriter::sync`].
    pub fn append(&mut self, value: &[u8]) -> Result<Reference> {
        if self.offset + self.buffer.len() as u64 >= self.max_file_bytes {
            self.sync()?;
        }
        let reference = Reference {
            file_id: self.file_id,
            offset: u32::try_from(self.offset + self.buffer.len() as u64).expect("a file is sealed before 4 GiB"),
            length: u32::try_from(value.len()).expect("a value is shorter than 4 GiB"),
            checksum: crc32fast::hash(value),
        };
        for piece in value.chunks(WRITE_BYTES) {
            self.buffer.extend(piece);
            if self.buffer.len() >= WRITE_BYTES {
                self.write_blocks()?;
            }
        }
        Ok(reference)
    }

    /// Makes the appended values durable. Later ones start in a new block, so no write can tear these.
    pub fn sync(&mut self) -> Result<()> {
        self.buffer.pad();
        self.write_blocks()?.sync()?;
        if self.offset >= self.max_file_bytes {
            self.seal_file();
        }
        Ok(())
    }

    /// Ends the active file, which must be synced, so that it can be collected.
    pub fn seal_file(&mut self) {
        if self.file.take().is_some() {
            (self.file_id, self.offset) = (self.file_id + 1, 0);
        }
    }

    /// Writes the complete blocks of the buffer, and returns the active file.
    fn write_blocks(&mut self) -> Result<Arc<dyn File>> {
        loop {
            match self.try_write_blocks() {
                // Nothing refers to these blocks yet, so the write can be repeated.
                Err(error) if error.is_disk_full() => {
                    self.directory.wait_for_space(self.buffer.len() as u64, &|| false)?
                }
                result => return result,
            }
        }
    }

    fn try_write_blocks(&mut self) -> Result<Arc<dyn File>> {
        if self.file.is_none() {
            let file = self.directory.create_file(&format_file_name(self.file_id))?;
            self.directory.sync()?;
            self.file = Some(file);
        }
        let file = self.file.clone().expect("the file was just created");
        let length = self.buffer.len() - self.buffer.len() % DIRECT_ALIGNMENT_BYTES;
        file.write_direct(self.offset, &self.buffer.as_slice()[..length])?;
        self.buffer.remove_prefix(length);
        self.offset += length as u64;
        Ok(file)
    }
}

impl ValueReader {
    pub fn new(directory: Arc<dyn Directory>) -> Self {
        Self { directory, open_files: Mutex::default() }
    }

    /// Returns the value that the engine holds as `stored_bytes`.
    pub fn resolve_value(&self, stored_bytes: Bytes, readahead: &mut Readahead) -> Result<Bytes> {
        match StoredValue::decode(stored_bytes)? {
            StoredValue::Inline(value) => Ok(value),
            StoredValue::Referenced(reference, _) => self.read_value(reference, readahead),
        }
    }

    pub fn read_value(&self, reference: Reference, readahead: &mut Readahead) -> Result<Bytes> {
        let create_error = || StorageError::corrupt(format!("the value at {reference:?} is damaged or missing"));
        let file = self.open_file(reference.file_id)?.ok_or_else(create_error)?;
        let offset = u64::from(reference.offset);
        if let Some(range) = readahead.advance_window(reference.file_id, offset..offset + u64::from(reference.length)) {
            file.prefetch_range(range);
        }
        let value = file.read_at(offset, reference.length as usize)?;
        value.filter(|value| crc32fast::hash(value) == reference.checksum).map(Bytes::from).ok_or_else(create_error)
    }

    /// Closes and removes a file that no view can read any more.
    pub fn remove_file(&self, file_id: FileId) -> Result<()> {
        self.open_files.lock().retain(|&(open_id, _)| open_id != file_id);
        self.directory.remove_file(&format_file_name(file_id))
    }

    fn open_file(&self, file_id: FileId) -> Result<Option<Arc<dyn File>>> {
        if let Some((_, file)) = self.open_files.lock().iter().find(|&&(open_id, _)| open_id == file_id) {
            return Ok(Some(Arc::clone(file)));
        }
        let file = self.directory.open_file_for_reading(&format_file_name(file_id))?;
        Ok(file.inspect(|file| {
            file.disable_readahead();
            let mut open_files = self.open_files.lock();
            open_files.truncate(limit_open_file_count(MAX_OPEN_FILE_COUNT) - 1);
            open_files.push_front((file_id, Arc::clone(file)));
        }))
    }
}
