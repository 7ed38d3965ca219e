//! Brings the resolutions that an earlier version of the rules stored up to date.

use std::collections::BTreeMap;

use super::History;
use crate::merge::Subject;
use crate::{ConversationId, HistoryError, Lane, Record};

impl History<'_> {
    /// Resolves again every stored operation on which the rules of store format 5 can differ from the current ones.
    ///
    /// Those are the operations of accounts that were removed and of devices that may have reissued one, and silent
    /// messages and restored copies, which format 5 took for ordinary ones.
    pub fn migrate_resolutions(&mut self) -> Result<(), HistoryError> {
        // One damaged header would otherwise fail the scans below, and the store would never open.
        self.discard_damaged_headers()?;
        for conversation_id in self.list_conversation_ids()? {
            if conversation_id.is_group() {
                self.resolve_subject(&Subject::Members(conversation_id))?;
            }
            self.migrate_streams(conversation_id)?;
            self.flush()?;
        }
        Ok(())
    }

    /// Returns the stored deletion notices. Format 5 took them for invalid operations, and did not verify them.
    pub fn list_deletion_notices(&mut self) -> Result<Vec<Record>, HistoryError> {
        let mut notices = Vec::new();
        for conversation_id in self.list_conversation_ids()? {
            let records = self.load_subject(&Subject::Members(conversation_id))?.into_iter();
            notices.extend(records.filter(|record| record.header.payload.find_deleted_account().is_some()));
        }
        Ok(notices)
    }

    fn migrate_streams(&mut self, conversation_id: ConversationId) -> Result<(), HistoryError> {
        let membership = self.load_membership(conversation_id)?;
        let streams = self.store.list_streams(conversation_id, None)?;
        // Format 5 took the successor's claim for invalid, and with it the adds that followed.
        let has_claim = membership.has_claim();
        let is_affected = |account_id| has_claim || membership.may_void(account_id);
        let mut incarnation_counts = BTreeMap::<_, usize>::new();
        for (stream, _) in &streams {
            *incarnation_counts.entry((stream.device, stream.lane)).or_default() += 1;
        }
        for (stream, _) in streams {
            let resolves_all = incarnation_counts[&(stream.device, stream.lane)] > 1
                || (stream.lane != Lane::Private && is_affected(stream.device.account_id));
            if resolves_all || stream.lane == Lane::Message {
                self.scan_stream(conversation_id, stream, 1, |history, record| {
                    history.invalidate_restored_copies(record.handle, &record.header, record.header.is_restored())?;
                    if resolves_all || record.header.payload.is_silent {
                        history.resolve_dependent(record)
                    } else {
                        Ok(())
                    }
                })?;
            }
        }
        Ok(())
    }
}
