//! Finds, checks and replaces the headers of a group's own operations that are not sealed yet.

use super::History;
use super::create::PLACEMENT_BYTES;
use crate::error::check_limit;
use crate::{
    Action, ConversationId, Header, HistoryError, Lane, MAX_MEMBER_COUNT, MAX_OPERATION_BYTES, OperationHandle, Record,
};

/// The size of an operation besides its header and its content, and of the fields that sealing adds to the header.
const SEALING_BYTES: usize = 1 << 10;

impl History<'_> {
    /// Returns the shared operations that follow the last sealed one of their stream, in the order of their creation.
    pub(super) fn list_pending_records(
        &mut self,
        conversation_id: ConversationId,
    ) -> Result<Vec<Record>, HistoryError> {
        let mut records = Vec::new();
        for stream in [Lane::Control, Lane::Message].map(|lane| self.local_stream(lane)) {
            let first_counter = self.load_stream(conversation_id, stream)?.last_known_counter() + 1;
            self.scan_stream(conversation_id, stream, first_counter, |_, record| {
                records.push(record.clone());
                Ok(())
            })?;
        }
        records.sort_by_key(|record| record.handle);
        Ok(records)
    }

    /// Fails if the relay would refuse the operation `handle` with `header`.
    pub(super) fn check_size(&mut self, handle: OperationHandle, header: &Header) -> Result<(), HistoryError> {
        if header.payload.content_hash.is_some() {
            check_limit("recipient_count", self.compute_recipients(&header.payload)?.len(), MAX_MEMBER_COUNT)?;
        }
        if header.encoded.len() <= PLACEMENT_BYTES || header.is_published() {
            return Ok(());
        }
        let content_bytes = self.store.get_content(handle)?.map_or(0, |content| content.len());
        check_limit("operation_bytes", header.encoded.len() + content_bytes + SEALING_BYTES, MAX_OPERATION_BYTES)
    }

    pub(super) fn save_header(&mut self, handle: OperationHandle, header: Header) -> Result<(), HistoryError> {
        // An earlier update may have changed its resolution.
        let record = self.load_record(handle)?;
        if record.has_content && header.payload.action == Action::NoOp {
            self.store.erase_content(handle)?;
            self.changes.has_erased_content = true;
        }
        if record.header.encoded != header.encoded {
            self.replace_header(&record, header)?;
        }
        Ok(())
    }
}
