//! Verifies stored contents, and turns damaged ones into missing ones, which sync supplies again.

use bytes::Bytes;

use super::History;
use crate::merge::Subject;
use crate::{Content, HistoryError, OperationHandle, Record, Status, StoreError};

impl History<'_> {
    /// Erases the contents of `handles`, which are among [`Changes::damaged_handles`](super::Changes::damaged_handles).
    /// Their operations then await content, and their conversations have a gap.
    pub fn discard_damaged_contents(&mut self, handles: &[OperationHandle]) -> Result<(), HistoryError> {
        for &handle in handles {
            // A delete or a duplicate may have replaced the content since it was read.
            if let Some(record) = self.store.get_record(handle)?
                && record.has_content
                && self.read_intact_content(&record)?.is_none()
            {
                self.store.erase_content(handle)?;
                self.changes.has_erased_content = true;
                self.resolve_subject(&Subject::from_payload(&record.header.payload))?;
            }
        }
        Ok(self.flush()?)
    }

    /// Undoes the unsent own operation `handle` if its content is damaged, since no device could supply that. Returns
    /// whether it did.
    pub fn undo_if_damaged(&mut self, handle: OperationHandle) -> Result<bool, HistoryError> {
        self.discard_damaged_contents(&[handle])?;
        Ok(self.load_record(handle)?.resolution.status == Status::AwaitsContent && self.replace_with_no_op(handle)?)
    }

    /// Returns the content of `record`, unless it has none or it is damaged. The latter is reported in the changes.
    pub(super) fn load_content(&self, record: &Record) -> Result<Option<Bytes>, StoreError> {
        if !record.has_content {
            return Ok(None);
        }
        let content = self.read_intact_content(record)?;
        if content.is_none() {
            self.damaged_handles.borrow_mut().push(record.handle);
        }
        Ok(content)
    }

    fn read_intact_content(&self, record: &Record) -> Result<Option<Bytes>, StoreError> {
        let is_intact = |content: &Bytes| record.header.payload.content_hash == Some(Content::compute_hash(content));
        Ok(self.store.get_content(record.handle)?.filter(is_intact))
    }
}
