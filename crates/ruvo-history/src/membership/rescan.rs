//! Finds the stored operations whose authority a change of membership may have altered.

use std::collections::BTreeMap;

use ruvo_protocol::AccountId;

use super::{Grant, Membership, Node};
use crate::{Dot, Header, Role, Stream};

/// The operations to evaluate again, besides those that lack a membership operation.
#[derive(Debug)]
pub(crate) enum Rescan {
    /// A present or former admin reissued a membership operation, which may alter any view.
    Everything,
    /// For each affected account, cutoffs. An operation that all of them cover is unaffected.
    Accounts(BTreeMap<AccountId, Vec<Vec<Dot>>>),
}

impl Rescan {
    /// Compares the membership before and after a change. `new` has all operations of `old`.
    pub fn compare(old: &Membership, new: &Membership) -> Self {
        let is_reissued = |old_node: &Node| {
            let new_node = &new.nodes[new.node_indexes[&old_node.id]];
            let was_sealed = old_node.list_sealed_copies().next().is_some();
            was_sealed && !are_equal(old_node.list_sealed_copies(), new_node.list_sealed_copies())
        };
        let is_by_admin = |node: &&Node| old.list_grants(node.payload().identity.author, Role::Admin).next().is_some();
        if old.nodes.iter().filter(is_by_admin).any(is_reissued) {
            return Self::Everything;
        }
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
        Self::Accounts(accounts)
    }

    /// The accounts whose streams to scan, where `None` stands for all.
    pub fn list_accounts(&self) -> Vec<Option<AccountId>> {
        match self {
            Self::Everything => vec![None],
            Self::Accounts(accounts) => accounts.keys().copied().map(Some).collect(),
        }
    }

    /// The lowest counter of `stream` that may be affected.
    pub fn find_first_counter(&self, stream: Stream) -> u64 {
        let Self::Accounts(accounts) = self else { return 1 };
        let find_limit =
            |cutoff: &Vec<Dot>| cutoff.iter().find(|dot| dot.stream == stream).map_or(0, |dot| dot.counter);
        accounts.get(&stream.device.account_id).into_iter().flatten().map(find_limit).min().unwrap_or(0) + 1
    }
}

/// Returns the removals that limit `grant`, or `None` if it authorizes nothing.
fn find_removals<'a>(membership: &'a Membership, account_id: AccountId, grant: &Grant) -> Option<Vec<&'a Header>> {
    membership.current.is_effective[grant.node_index]
        .then(|| membership.list_deciding_removals(account_id, grant, &membership.current, false))
}

fn are_equal<'a>(first: impl Iterator<Item = &'a Header>, second: impl Iterator<Item = &'a Header>) -> bool {
    first.map(|header| &header.encoded).eq(second.map(|header| &header.encoded))
}
