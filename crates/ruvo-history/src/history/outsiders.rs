//! Accounts whose operations name an add that no admin has. They stay buffered, but are no gap unless an add arrives.

use ruvo_protocol::AccountId;

use super::History;
use crate::{ConversationId, HistoryError, StoreError, wire};

impl History<'_> {
    /// Whether a valid operation has added `account_id` to the group `id`, or the group is unknown.
    pub fn may_have_joined(&mut self, id: ConversationId, account_id: AccountId) -> Result<bool, HistoryError> {
        Ok(!id.is_group() || self.has_unknown_members(id)? || self.load_membership(id)?.was_added(account_id))
    }

    /// Records that no admin of the group `id` has added `account_id`, so that its operations leave no hole.
    pub fn refute_outsider(&mut self, id: ConversationId, account_id: AccountId) -> Result<(), HistoryError> {
        let Err(index) = self.load_conversation(id)?.state.find_refuted_outsider(account_id) else { return Ok(()) };
        let mut waiting_count = 0;
        self.scan_waiting(id, |_, record| {
            waiting_count += u64::from(record.header.device().account_id == account_id);
            Ok(())
        })?;
        let outsider = wire::RefutedOutsider { account_id: account_id.to_bytes(), waiting_count };
        self.edit_conversation(id)?.refuted_outsiders.insert(index, outsider);
        Ok(self.flush()?)
    }

    /// Returns the refuted outsiders of the group `id` that still have no add, each with its waiting operations.
    pub(super) fn list_refuted_outsiders(&mut self, id: ConversationId) -> Result<Vec<(AccountId, u64)>, StoreError> {
        let mut outsiders = Vec::new();
        for outsider in self.load_conversation(id)?.state.refuted_outsiders.clone() {
            let account_id = AccountId::try_from(&outsider.account_id[..]).map_err(StoreError::new)?;
            if !self.load_membership(id)?.was_added(account_id) {
                outsiders.push((account_id, outsider.waiting_count));
            }
        }
        Ok(outsiders)
    }

    /// Returns the numbers of the waiting operations and of the streams with a hole that refuted outsiders have in `id`.
    pub(super) fn count_refuted_holes(&mut self, id: ConversationId) -> Result<(u64, u64), StoreError> {
        let mut counts = (0, 0);
        for (account_id, waiting_count) in self.list_refuted_outsiders(id)? {
            let streams = self.list_streams(id, Some(account_id))?;
            counts.0 += waiting_count;
            counts.1 += streams.iter().filter(|(_, state)| state.has_hole()).count() as u64;
        }
        Ok(counts)
    }
}

impl wire::ConversationState {
    /// Returns the index of `account_id` in `refuted_outsiders`, or where it would be.
    pub(super) fn find_refuted_outsider(&self, account_id: AccountId) -> Result<usize, usize> {
        self.refuted_outsiders.binary_search_by(|outsider| outsider.account_id[..].cmp(&account_id.0))
    }
}
