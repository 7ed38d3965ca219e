//! Finds the stored operations whose authority a change of membership may have altered.

use std::collections::BTreeMap;

use ruvo_protocol::AccountId;

use super::{Grant, Membership};
use crate::{Dot, Header, Role, Stream};

/// The operations to evaluate again, besides those that lack a membership operation. It has cutoffs for each affected
/// account, and an operation that all of them cover is unaffected.
#[derive(Debug)]
pub(crate) struct Rescan(BTreeMap<AccountId, Vec<Vec<Dot>>>);

impl Rescan {
    /// Compares the membership before and after a change. `new` has all operations of `old`.
    pub fn compare(old: &Membership, new: &Membership) -> Self {
        let mut accounts = BTreeMap::<_, Vec<_>>::new();
        for &account_id in old.grants.keys() {
            for old_grant in old.list_grants(account_id, Role::Member) {
                let id = old.get_id(old_grant);
                let new_grant = new.list_grants(account_id, Role::Member).find(|&grant| new.get_id(grant) == id);
                let old_removals = find_removals(old, account_id, old_grant);
                match (old_removals, new_grant.and_then(|grant| find_removals(new, account_id, grant))) {
                    (None, None) => {}
                    (Some(before), Some(after)) if are_equal(before.iter().copied(), after.iter().copied()) => {}
                    (Some(before), Some(after)) => {
                        let cutoffs = before.iter().chain(&after).map(|removal| removal.placement.cutoff.clone());
                        accounts.entry(account_id).or_default().extend(cutoffs);
                    }
                    _ => accounts.entry(account_id).or_default().push(Vec::new()),
                }
            }
        }
        Self(accounts)
    }

    /// The accounts whose streams to scan.
    pub fn list_accounts(&self) -> impl Iterator<Item = AccountId> {
        self.0.keys().copied()
    }

    /// The lowest counter of `stream` that may be affected.
    pub fn find_first_counter(&self, stream: Stream) -> u64 {
        let find_limit =
            |cutoff: &Vec<Dot>| cutoff.iter().find(|dot| dot.stream == stream).map_or(0, |dot| dot.counter);
        self.0.get(&stream.device.account_id).into_iter().flatten().map(find_limit).min().unwrap_or(0) + 1
    }
}

/// Returns the removals that limit `grant`, or `None` if it authorizes nothing.
fn find_removals<'a>(membership: &'a Membership, account_id: AccountId, grant: &'a Grant) -> Option<Vec<&'a Header>> {
    Some([membership.list_voiding_removals(grant)?, membership.list_deciding_removals(account_id, grant)].concat())
}

fn are_equal<'a>(first: impl Iterator<Item = &'a Header>, second: impl Iterator<Item = &'a Header>) -> bool {
    first.map(|header| &header.encoded).eq(second.map(|header| &header.encoded))
}
