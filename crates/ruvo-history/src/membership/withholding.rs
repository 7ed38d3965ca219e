//! Keeps an operation from the accounts that were removed between its creation and its upload.
//!
//! The audience is part of the payload, and the stream's previous counters depend on it. These accounts therefore stay
//! in it, and get the header of a message or an edit without its content.

use bytes::Bytes;
use ruvo_protocol::AccountId;

use super::Membership;
use crate::{Header, Payload};

impl Membership {
    /// Returns [`Placement::withheld`](crate::Placement::withheld) for an own operation that is uploaded now. An edit
    /// is also withheld from the accounts that may read none of `target_copies`. So is any operation from the ascending
    /// `excluded_ids`.
    pub fn build_withheld_bitmap(
        &self,
        payload: &Payload,
        target_copies: &[&Header],
        excluded_ids: &[AccountId],
    ) -> Bytes {
        let is_target_restricted = target_copies.iter().any(|copy| !copy.placement.withheld.is_empty());
        let is_restricted = is_target_restricted || !excluded_ids.is_empty();
        if !payload.can_be_withheld() || (payload.audience.contains(&self.heads) && !is_restricted) {
            return Bytes::new();
        }
        let target_readers: Vec<_> = target_copies.iter().map(|copy| self.list_readers(copy)).collect();
        let may_read_target = |account_id: &AccountId| {
            target_readers.iter().any(|ids| ids.as_ref().is_none_or(|ids| ids.binary_search(account_id).is_ok()))
        };
        let is_withheld = |account_id: &AccountId| {
            self.members.binary_search(account_id).is_err()
                || excluded_ids.binary_search(account_id).is_ok()
                || (is_target_restricted && !may_read_target(account_id))
        };
        let mut bitmap = Vec::new();
        for (index, account_id) in self.list_audience(&payload.audience).unwrap_or_default().iter().enumerate() {
            if *account_id != payload.identity.author && is_withheld(account_id) {
                bitmap.resize(index / 8 + 1, 0);
                bitmap[index / 8] |= 1 << (index % 8);
            }
        }
        bitmap.into()
    }

    /// Returns the accounts that `bitmap` selects from the audience of `payload`, ascending. An incomplete view has none.
    pub fn decode_withheld_bitmap(&self, payload: &Payload, bitmap: &[u8]) -> Vec<AccountId> {
        if bitmap.is_empty() {
            return Vec::new();
        }
        let is_set = |index: usize| bitmap.get(index / 8).is_some_and(|byte| byte & (1 << (index % 8)) != 0);
        let audience = self.list_audience(&payload.audience).unwrap_or_default();
        let accounts = audience.iter().enumerate().filter(|&(index, _)| is_set(index));
        accounts.map(|(_, &account_id)| account_id).filter(|&id| id != payload.identity.author).collect()
    }

    /// Whether `account_id` may not read the content of `header`, although it is in the audience.
    pub fn is_withheld(&self, header: &Header, account_id: AccountId) -> bool {
        self.list_withheld_accounts(header).binary_search(&account_id).is_ok()
    }

    pub fn list_withheld_accounts(&self, header: &Header) -> Vec<AccountId> {
        self.decode_withheld_bitmap(&header.payload, &header.placement.withheld)
    }
}
