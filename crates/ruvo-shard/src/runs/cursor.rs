//! Reads the groups of a run in order.

use ruvo_protocol::AccountId;
use ruvo_storage::{StorageError, StoredFile};

use super::group::{PREFIX_BYTES, parse_prefix};

pub struct GroupCursor {
    file: StoredFile,
    /// The offset of the next group, and the end of what the cursor may read.
    offset: u64,
    end: u64,
    buffer: Vec<u8>,
    buffer_offset: u64,
    /// The size of a read, unless a group is longer.
    pub read_bytes: u64,
}

impl GroupCursor {
    pub fn new(file: StoredFile, start: u64, end: u64, read_bytes: u64) -> Self {
        Self { file, offset: start, end, buffer: Vec::new(), buffer_offset: start, read_bytes }
    }

    /// The offset of the next group.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// Continues with the group at the later `offset`.
    pub fn skip_to(&mut self, offset: u64) {
        self.offset = offset;
    }

    /// Reads the next group, and returns its account. Returns `None` after the last one.
    pub fn peek_account(&mut self) -> Result<Option<AccountId>, StorageError> {
        if self.offset >= self.end {
            return Ok(None);
        }
        let Some((account_id, length)) = self.load_bytes(PREFIX_BYTES)?.first_chunk().and_then(parse_prefix) else {
            return Ok(None);
        };
        self.load_bytes(length).map(|_| Some(account_id))
    }

    /// Returns the group whose account [`Self::peek_account`] has returned, and advances.
    pub fn take_group(&mut self) -> &[u8] {
        let bytes = &self.buffer[(self.offset - self.buffer_offset) as usize..];
        let (_, length) = bytes.first_chunk().and_then(parse_prefix).expect("peek_account has read a group");
        self.offset += length as u64;
        &bytes[..length]
    }

    /// Returns the buffered bytes from the next group on, which are at least `length`.
    fn load_bytes(&mut self, length: usize) -> Result<&[u8], StorageError> {
        let (required_end, buffer_end) = (self.offset + length as u64, self.buffer_offset + self.buffer.len() as u64);
        if required_end > buffer_end {
            let start = buffer_end.max(self.offset);
            let end = required_end.max(self.end.min(start + self.read_bytes));
            let bytes = self.file.read(start..end)?;
            self.file.prefetch(end..self.end.min(end + self.read_bytes))?;
            self.buffer.drain(..(self.offset.min(buffer_end) - self.buffer_offset) as usize);
            self.buffer.reserve_exact(bytes.len());
            self.buffer.extend_from_slice(&bytes);
            self.buffer_offset = self.offset;
        }
        Ok(&self.buffer[(self.offset - self.buffer_offset) as usize..])
    }
}
