//! Damaged headers: the second copy of a control operation or one in the outbox, and the removal of other records.

use bytes::Bytes;
use rusqlite::Row;
use ruvo_history::{ConversationId, Dot, Header, Lane, OperationHandle, RemovedRecord, StoreError, Stream, SubjectKey};
use ruvo_protocol::wire::GroupRight;

use super::{Operations, StoredRow, select_records};
use crate::Error;
use crate::history_store::dots::DotEntry;
use crate::history_store::header_item::{decode_header, encode_header, has_checksum};

/// The `header_location` of a removed record, whose row stays so that its handle is not used again. No item is empty.
pub const REMOVED_LOCATION: i64 = 0;

impl Operations<'_> {
    /// Writes each damaged header that has an intact copy to the file again, and returns their number.
    pub fn restore_headers(&mut self) -> Result<usize, StoreError> {
        let sql = select_records!(
            "history_operations AS operation WHERE handle IN (SELECT abs(handle) FROM history_header_copies)"
        );
        let mut restored_count = 0;
        for row in self.database.query_rows(sql, (), usize::MAX, StoredRow::parse)? {
            if self.read_first_copy(&row)?.is_none()
                && let Some(header) = self.read_header(&row)?
            {
                self.rewrite_header(row.handle, &header)?;
                restored_count += 1;
            }
        }
        Ok(restored_count)
    }

    /// Records the checksum of every header of a store of format 5, whose items have none.
    pub fn add_header_checksums(&mut self) -> Result<(), StoreError> {
        let mut statement = self.database.prepare(select_records!("history_operations AS operation"))?;
        for row in statement.query_map((), StoredRow::parse).map_err(StoreError::new)? {
            let row = row.map_err(StoreError::new)?;
            if let Some(item) = self.read_item(&row)? {
                let sql = "INSERT INTO history_header_checksums VALUES (?, ?)";
                self.database.execute(sql, (row.handle.0, crc32fast::hash(&item).to_le_bytes()))?;
            }
        }
        Ok(())
    }

    /// Gives the headers that format 5 stored in the control lane and the outbox a second copy.
    pub fn add_header_copies(&mut self) -> Result<(), StoreError> {
        // The last byte of a stream is its lane.
        let sql = select_records!(
            "history_operations AS operation WHERE handle IN (SELECT handle FROM outbox)
                 OR stream_key IN (SELECT key FROM history_streams WHERE substr(stream, -1) = ?)"
        );
        for row in self.database.query_rows(sql, [[Lane::Control as u8]], usize::MAX, StoredRow::parse)? {
            if let Some(header) = self.read_first_copy(&row)? {
                self.copy_header(row.handle, &header)?;
            }
        }
        Ok(())
    }

    /// Makes the header of `handle` unreadable, so that its record is removed with the damaged ones.
    pub fn invalidate_header(&mut self, handle: OperationHandle) -> Result<(), StoreError> {
        self.flush()?;
        let location = self.store.headers.borrow_mut().append(&[&[u8::MAX]]).map_err(StoreError::new)?;
        self.database.execute("DELETE FROM history_header_copies WHERE handle IN (?1, -?1)", [handle.0])?;
        self.database
            .execute("UPDATE history_operations SET header_location = ? WHERE handle = ?", (location.0, handle.0))
    }

    pub fn remove_damaged_records(&mut self) -> Result<Vec<RemovedRecord>, StoreError> {
        self.flush()?;
        let mut statement = self.database.prepare(select_records!("history_operations AS operation"))?;
        let mut removed_rows = Vec::new();
        for row in statement.query_map((), StoredRow::parse).map_err(StoreError::new)? {
            let row = row.map_err(StoreError::new)?;
            if row.header_location.0 != REMOVED_LOCATION && self.read_header(&row)?.is_none() {
                removed_rows.push(row);
            }
        }
        removed_rows.iter().map(|row| self.remove_record(row)).collect()
    }

    /// Stores a second copy of `header`, which is deleted with its entry in the outbox. The key of a permanent copy is the
    /// negated handle.
    pub(super) fn copy_header(&self, handle: OperationHandle, header: &Header) -> Result<(), StoreError> {
        let item = encode_header(header, |parts| parts.concat());
        let key = if has_permanent_copy(header) { -handle.0 } else { handle.0 };
        self.database.execute("DELETE FROM history_header_copies WHERE handle = ?", [-key])?;
        self.database.execute("INSERT OR REPLACE INTO history_header_copies VALUES (?, ?)", (key, item))
    }

    /// Keeps the permanent copy of the header of `handle` only while that is in the outbox.
    pub fn discard_permanent_copy(&self, handle: OperationHandle) -> Result<(), StoreError> {
        let sql = "UPDATE history_header_copies SET handle = ?1
                   WHERE handle = -?1 AND EXISTS (SELECT 1 FROM outbox WHERE outbox.handle = ?1)";
        self.database.execute(sql, [handle.0])?;
        self.database.execute("DELETE FROM history_header_copies WHERE handle = ?", [-handle.0])
    }

    /// Returns `None` if every copy of the header is damaged.
    pub(super) fn read_header(&self, row: &StoredRow) -> Result<Option<Header>, StoreError> {
        if let Some(header) = self.read_first_copy(row)? {
            return Ok(Some(header));
        }
        let sql = "SELECT item FROM history_header_copies WHERE handle IN (?1, -?1)";
        Ok(self.database.query_bytes(sql, [row.handle.0])?.and_then(decode_header))
    }

    fn read_first_copy(&self, row: &StoredRow) -> Result<Option<Header>, StoreError> {
        let Some(item) = self.read_item(row)? else { return Ok(None) };
        if !has_checksum(&item) {
            let sql = "SELECT checksum FROM history_header_checksums WHERE handle = ?";
            let checksum = self.database.query_bytes(sql, [row.handle.0])?;
            if checksum.is_none_or(|checksum| checksum[..] != crc32fast::hash(&item).to_le_bytes()) {
                return Ok(None);
            }
        }
        Ok(decode_header(item))
    }

    fn read_item(&self, row: &StoredRow) -> Result<Option<Bytes>, StoreError> {
        match self.store.headers.borrow().read(row.header_location) {
            Err(Error::CorruptStore { .. }) => Ok(None),
            result => result.map(Some).map_err(StoreError::new),
        }
    }

    fn rewrite_header(&mut self, handle: OperationHandle, header: &Header) -> Result<(), StoreError> {
        self.erase_header(handle)?;
        let location = encode_header(header, |parts| self.store.headers.borrow_mut().append(parts));
        let sql = "UPDATE history_operations SET header_location = ? WHERE handle = ?";
        self.database.execute(sql, (location.map_err(StoreError::new)?.0, handle.0))
    }

    fn remove_record(&mut self, row: &StoredRow) -> Result<RemovedRecord, StoreError> {
        // The outbox cannot continue without one of its operations.
        let sql = "SELECT id, stream, stream_key, counter, subject_key FROM history_operations AS operation
                   JOIN history_streams AS streams ON streams.key = stream_key
                   JOIN history_conversations AS conversations ON conversations.key = operation.conversation_key
                   WHERE handle = ?1 AND NOT EXISTS (SELECT 1 FROM outbox WHERE outbox.handle = ?1)";
        let parse_row = |row: &Row<'_>| <(_, Vec<u8>, _, _, _)>::try_from(row);
        let columns = self.database.query_rows(sql, [row.handle.0], 1, parse_row)?.pop();
        let (conversation_id, stream, stream_key, counter, subject_key) = columns.ok_or_else(|| row.build_error())?;
        let stream = Stream::from_bytes(&stream).ok_or_else(|| row.build_error())?;

        self.dots.remove(DotEntry { stream_key, counter, handle: row.handle })?;
        self.erase_header(row.handle)?;
        self.replace_content(row.handle, None)?;
        let sql =
            "UPDATE history_operations SET resolution = 0, digest_term = NULL, header_location = ? WHERE handle = ?";
        self.database.execute(sql, (REMOVED_LOCATION, row.handle.0))?;
        Ok(RemovedRecord {
            conversation_id: ConversationId(conversation_id),
            dot: Dot { stream, counter: counter.cast_unsigned() },
            subject_key: SubjectKey(subject_key),
            resolution: row.decode_resolution()?,
        })
    }
}

/// A membership operation may be the only record of the accounts that could supply it, and conversation state the only
/// record that an earlier value is overwritten, which new members must not get.
pub fn has_permanent_copy(header: &Header) -> bool {
    header.payload.lane == Lane::Control || header.payload.find_group_right() == Some(GroupRight::WriteState)
}
