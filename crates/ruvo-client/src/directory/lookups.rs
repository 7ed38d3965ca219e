//! Limits the requests that another account can cause by naming accounts in the operations that it supplies.

use std::collections::BTreeSet;

use ruvo_protocol::AccountId;

use super::Directory;
use crate::Result;
use crate::store::Store;

/// The accounts that one supplier has named in a session, and whose list is being fetched or does not exist.
pub const MAX_UNRESOLVED_ACCOUNT_COUNT: usize = 256;

/// Whether the list of an account that a supplier has named may be looked up.
#[derive(Clone, Copy, PartialEq)]
pub enum Lookup {
    Allowed,
    /// It is allowed, and an earlier one has requested the list.
    Repeated,
    /// The supplier is at its limit until another list arrives.
    Postponed,
    /// The supplier has reached its limit with accounts that do not exist.
    Refused,
}

impl Directory {
    /// Counts `account_id` against the limit of `supplier`, unless its list is stored.
    pub fn admit_lookup(&mut self, store: &Store, supplier: AccountId, account_id: AccountId) -> Result<Lookup> {
        if self.load_list(store, account_id)?.version() > 0 {
            return Ok(Lookup::Allowed);
        }
        let account_ids: &mut BTreeSet<_> = self.unresolved_accounts.entry(supplier).or_default();
        Ok(if account_ids.contains(&account_id) {
            Lookup::Repeated
        } else if account_ids.len() < MAX_UNRESOLVED_ACCOUNT_COUNT {
            account_ids.insert(account_id);
            Lookup::Allowed
        } else if account_ids.iter().any(|id| self.required_versions.contains_key(id)) {
            Lookup::Postponed
        } else {
            Lookup::Refused
        })
    }

    /// Stops counting `account_id`, whose list has arrived.
    pub(super) fn release_lookups(&mut self, account_id: AccountId) {
        self.unresolved_accounts.retain(|_, account_ids| !(account_ids.remove(&account_id) && account_ids.is_empty()));
    }
}
