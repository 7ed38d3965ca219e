//! A file of encoded accounts, in ascending order of their IDs.
//!
//! Each record is the ID, the value's length as 4 bytes and the value. Records continue across the file's pages. Each page
//! starts with 2 bytes that tell how much of it continues a record, so a reader can start at any page. Numbers are
//! little-endian.

use bytes::{Buf, Bytes, BytesMut};
use ruvo_protocol::AccountId;
use ruvo_storage::{FileWriter, PAGE_CONTENT_BYTES, StorageError, StoredFile};

const PAGE_HEADER_BYTES: usize = size_of::<u16>();
const PAGE_DATA_BYTES: usize = PAGE_CONTENT_BYTES - PAGE_HEADER_BYTES;
const RECORD_HEADER_BYTES: usize = size_of::<AccountId>() + size_of::<u32>();
const PAGES_PER_READ: u64 = 32;

pub struct AccountFileWriter(pub FileWriter);

pub struct AccountFileReader {
    file: StoredFile,
    next_page_number: u64,
    /// The unread data of the earlier pages.
    buffer: BytesMut,
    /// Whether `buffer` starts with a record. Otherwise the rest of that record is skipped.
    is_at_record: bool,
    /// Whether a page that fails its checksum is skipped with its records.
    skips_damage: bool,
    has_skipped_damage: bool,
}

impl AccountFileWriter {
    pub fn add_account(&mut self, account_id: AccountId, value: &[u8]) -> Result<(), StorageError> {
        let length = u32::try_from(value.len()).expect("an account is smaller than 4 GiB");
        let record_bytes = RECORD_HEADER_BYTES + value.len();
        let mut written_bytes = 0;
        for mut part in [&account_id.0[..], &length.to_le_bytes(), value] {
            while !part.is_empty() {
                if self.0.length().is_multiple_of(PAGE_CONTENT_BYTES as u64) {
                    let continued_bytes = if written_bytes == 0 { 0 } else { record_bytes - written_bytes };
                    self.0.append(&(continued_bytes.min(PAGE_DATA_BYTES) as u16).to_le_bytes())?;
                }
                let free_bytes = PAGE_CONTENT_BYTES - (self.0.length() % PAGE_CONTENT_BYTES as u64) as usize;
                let piece = part.split_off(..free_bytes.min(part.len())).expect("the piece is within the part");
                self.0.append(piece)?;
                written_bytes += piece.len();
            }
        }
        Ok(())
    }
}

impl AccountFileReader {
    /// Starts at the account `first_id`, or up to a page before it.
    pub fn open(file: StoredFile, first_id: AccountId) -> Result<Self, StorageError> {
        let (mut first_page, mut end_page) = (0, file.length().div_ceil(PAGE_CONTENT_BYTES as u64));
        while first_id != AccountId([0; 16]) && end_page - first_page > 1 {
            let middle_page = first_page.midpoint(end_page);
            match Self::open_at_page(file.clone(), middle_page).read_record(1)? {
                Some((account_id, _)) if account_id <= first_id => first_page = middle_page,
                _ => end_page = middle_page,
            }
        }
        Ok(Self::open_at_page(file, first_page))
    }

    /// Reads all records that no damage affects.
    pub fn open_damaged(file: &StoredFile) -> Self {
        Self { skips_damage: true, ..Self::open_at_page(file.to_unrecorded(), 0) }
    }

    fn open_at_page(file: StoredFile, page_number: u64) -> Self {
        Self {
            file,
            next_page_number: page_number,
            buffer: BytesMut::new(),
            is_at_record: false,
            skips_damage: false,
            has_skipped_damage: false,
        }
    }

    pub fn read_account(&mut self) -> Result<Option<(AccountId, Bytes)>, StorageError> {
        self.read_record(if self.skips_damage { 1 } else { PAGES_PER_READ })
    }

    /// Returns whether it has skipped a page since the last call.
    pub fn take_damage(&mut self) -> bool {
        std::mem::take(&mut self.has_skipped_damage)
    }

    fn read_record(&mut self, pages_per_read: u64) -> Result<Option<(AccountId, Bytes)>, StorageError> {
        loop {
            if let Some((account_id, mut remainder)) = self.buffer.split_first_chunk()
                && let Some(length) = remainder.try_get_u32_le().ok().filter(|&it| it as usize <= remainder.len())
            {
                let account_id = AccountId(*account_id);
                self.buffer.advance(RECORD_HEADER_BYTES);
                return Ok(Some((account_id, self.buffer.split_to(length as usize).freeze())));
            }
            let start = self.next_page_number * PAGE_CONTENT_BYTES as u64;
            if start >= self.file.length() {
                let is_complete = self.buffer.is_empty() || self.skips_damage;
                return if is_complete { Ok(None) } else { Err(build_format_error()) };
            }
            self.next_page_number += pages_per_read;
            let end = self.file.length().min(self.next_page_number * PAGE_CONTENT_BYTES as u64);
            match self.file.read(start..end).and_then(|pages| self.append_pages(&pages)) {
                Err(error) if error.is_damage() && self.skips_damage => {
                    (self.buffer, self.is_at_record, self.has_skipped_damage) = (BytesMut::new(), false, true);
                }
                result => result?,
            }
        }
    }

    fn append_pages(&mut self, pages: &[u8]) -> Result<(), StorageError> {
        self.buffer.reserve(pages.len());
        for mut page in pages.chunks(PAGE_CONTENT_BYTES) {
            let continued_bytes = page.try_get_u16_le().map_err(|_| build_format_error())?.into();
            let skipped_bytes = if self.is_at_record { 0 } else { continued_bytes };
            self.buffer.extend_from_slice(page.get(skipped_bytes..).ok_or_else(build_format_error)?);
            self.is_at_record |= continued_bytes < PAGE_DATA_BYTES;
        }
        Ok(())
    }
}

pub fn build_format_error() -> StorageError {
    StorageError::corrupt("a file of accounts is malformed")
}
