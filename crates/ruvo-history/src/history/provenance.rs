//! What the stored headers prove about the operations of a key that is no longer active.

use ruvo_protocol::DeviceIndex;

use super::History;
use crate::{ConversationId, Dot, Header, HistoryError, Lane, OperationHandle};

/// The deletes and no-ops that [`History::precedes_checked_operation`] skips.
const MAX_SCANNED_COUNT: usize = 64;

impl History<'_> {
    /// Returns [`Header::compute_hash`] of each sealed operation outside the private lane by a device of the local account
    /// for which `is_selected` holds, unless it `is_excluded`.
    pub fn list_own_header_hashes(
        &mut self,
        conversation_id: ConversationId,
        is_selected: impl Fn(DeviceIndex) -> bool,
        is_excluded: impl Fn(&Header) -> bool,
    ) -> Result<Vec<[u8; 32]>, HistoryError> {
        let mut hashes = Vec::new();
        for (stream, _) in self.list_streams(conversation_id, Some(self.local_account_id()))? {
            if stream.lane != Lane::Private && is_selected(stream.device.device_index) {
                self.scan_stream(conversation_id, stream, 1, |_, record| {
                    let header = &record.header;
                    hashes
                        .extend((!header.is_pending() && !is_excluded(header)).then(|| record.compute_original_hash()));
                    Ok(())
                })?;
            }
        }
        Ok(hashes)
    }

    /// Whether exactly this copy of an operation is stored.
    pub fn has_header(&mut self, header: &Header) -> Result<bool, HistoryError> {
        let records = self.load_dot(header.payload.conversation_id, header.dot())?;
        Ok(records.iter().any(|record| record.has_header(header)))
    }

    /// Whether `header` fills a hole, and the next stored message, edit or write of its stream is later. Those need a right.
    pub fn precedes_checked_operation(&mut self, header: &Header) -> Result<bool, HistoryError> {
        let (id, dot) = (header.payload.conversation_id, header.dot());
        let counters = dot.counter..=Dot::MAX_COUNTER;
        let records =
            self.store.list_by_dot(id, dot.stream, counters, OperationHandle::default(), MAX_SCANNED_COUNT)?;
        let next = records.iter().find(|record| record.header.payload.find_group_right().is_some());
        Ok(next.is_some_and(|next| next.header.dot() != dot && header.position() < next.header.position()))
    }

    /// Returns whether the author of `header` had to send the operation to the local account, or `None` if a membership
    /// operation of its audience is missing.
    pub fn is_addressed_locally(&mut self, header: &Header) -> Result<Option<bool>, HistoryError> {
        let (payload, account_id) = (&header.payload, self.local_account_id());
        if !payload.conversation_id.is_group() || payload.identity.author == account_id {
            return Ok(Some(true));
        }
        let membership = self.load_membership(payload.conversation_id)?;
        let is_in_audience = membership.is_in_audience(&payload.audience, account_id);
        Ok(is_in_audience.map(|is_included| is_included && !membership.is_withheld(header, account_id)))
    }
}
