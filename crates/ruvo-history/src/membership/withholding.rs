//! Who may read a copy of an operation. In a group without a log, its bitmap can withhold the content from a part of its
//! audience: the accounts that were removed between its creation and its upload.

use ruvo_protocol::AccountId;

use super::Membership;
use crate::Header;

impl Membership {
    /// Returns the accounts that the bitmap of `header` selects from its audience, ascending. An incomplete view has none.
    pub fn list_withheld_accounts(&self, header: &Header) -> Vec<AccountId> {
        let (payload, bitmap) = (&header.payload, &header.placement.withheld);
        if bitmap.is_empty() {
            return Vec::new();
        }
        let is_set = |index: usize| bitmap.get(index / 8).is_some_and(|byte| byte & (1 << (index % 8)) != 0);
        let audience = self.list_audience(&payload.audience).unwrap_or_default();
        let accounts = audience.iter().enumerate().filter(|&(index, _)| is_set(index));
        accounts.map(|(_, &account_id)| account_id).filter(|&id| id != payload.identity.author).collect()
    }

    /// Returns the accounts that get the content of `header`, ascending, or `None` if one of its views is incomplete.
    pub fn list_readers(&self, header: &Header) -> Option<Vec<AccountId>> {
        let (mut account_ids, withheld_ids) =
            (self.list_audience(&header.payload.audience)?.to_vec(), self.list_withheld_accounts(header));
        account_ids.retain(|account_id| withheld_ids.binary_search(account_id).is_err());
        Some(account_ids)
    }

    /// Returns the last of the `copies` of a message that the most current members may read, among those with complete views.
    /// An edit names its view.
    pub fn find_widest_copy<'a>(&self, copies: impl IntoIterator<Item = &'a Header>) -> Option<&'a Header> {
        let count_members = |copy: &'a Header| {
            Some((copy, self.list_readers(copy)?.iter().filter(|id| self.members.binary_search(id).is_ok()).count()))
        };
        copies.into_iter().filter_map(count_members).max_by_key(|entry| entry.1).map(|entry| entry.0)
    }

    /// Whether `account_id` may not read the content of `header`, although it is in the audience.
    pub fn is_withheld(&self, header: &Header, account_id: AccountId) -> bool {
        self.list_withheld_accounts(header).binary_search(&account_id).is_ok()
    }
}
