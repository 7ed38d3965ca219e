//! Finds the grants that no longer count but whose holders can still use them, and what an admin does about them.

use ruvo_protocol::AccountId;

use super::{Grant, Membership};
use crate::{Header, Removal, Role};

/// How long admins leave the confirmation of a removal to its author.
const CONFIRMATION_TIMEOUT_MS: u64 = 60_000;

/// A grant that needs a confirmation.
#[derive(Debug)]
pub(super) struct UnconfirmedGrant {
    account_id: AccountId,
    role: Role,
    node_index: usize,
    /// The time of a provisional removal, if its author has yet to confirm it.
    removed_at_ms: Option<u64>,
    /// Whether it has a confirmation, but none with a complete cutoff.
    lacks_only_cutoff: bool,
    /// Whether its holder has ended it.
    is_given_up: bool,
}

impl Membership {
    /// Returns the removals with which the admin `author` confirms that grants have ended. With `has_gap`, its cutoffs
    /// would be incomplete.
    pub fn list_confirmations(&self, author: AccountId, relay_time_ms: u64, has_gap: bool) -> Vec<Removal> {
        if self.unconfirmed_grants.is_empty() || !self.is_admin(author) {
            return Vec::new();
        }
        let author_grants = self.list_rank_grants(author);
        // The successor has no rank before its claim, and the lowest after it.
        let outranks = |index| !self.is_successor(author) && self.outranks(&author_grants, index);
        let is_due = |grant: &&UnconfirmedGrant| {
            grant.account_id != author
                && !(grant.lacks_only_cutoff && has_gap)
                && grant.removed_at_ms.is_none_or(|time_ms| time_ms.abs_diff(relay_time_ms) >= CONFIRMATION_TIMEOUT_MS)
                && match grant.role {
                    Role::Admin => grant.is_given_up || outranks(grant.node_index),
                    Role::Member => self.list_grants(grant.account_id, Role::Admin).all(|admin_grant| {
                        self.is_ended(admin_grant, &self.current) || outranks(admin_grant.node_index)
                    }),
                }
        };
        let build_removal = |&UnconfirmedGrant { account_id, role, node_index, .. }| Removal {
            account_id,
            role,
            grants: vec![self.nodes[node_index].id],
        };
        self.unconfirmed_grants.iter().filter(is_due).map(build_removal).collect()
    }

    /// Returns the copies of the final removals that already limit the grants that `removal` lists.
    pub fn list_earlier_confirmations(&self, removal: &Removal) -> Vec<&Header> {
        let grants = self.list_grants(removal.account_id, removal.role);
        let grants = grants.filter(|grant| removal.grants.contains(&self.get_id(grant)));
        grants.flat_map(|grant| self.list_deciding_removals(removal.account_id, grant)).collect()
    }

    pub(super) fn find_unconfirmed_grants(&self) -> Vec<UnconfirmedGrant> {
        let grants =
            self.grants.iter().flat_map(|(&account_id, grants)| grants.iter().map(move |grant| (account_id, grant)));
        grants.filter_map(|(account_id, grant)| self.check_confirmation(account_id, grant)).collect()
    }

    /// Returns `None` if `grant` of `account_id` is active or confirmed, or if this device is about to confirm it.
    fn check_confirmation(&self, account_id: AccountId, grant: &Grant) -> Option<UnconfirmedGrant> {
        let &Grant { node_index, role, .. } = grant;
        let removal_indexes = grant.removal_indexes.iter().filter(|&&index| self.current.is_in_force[index]);
        let removals: Vec<_> = removal_indexes.map(|&index| &self.nodes[index]).collect();
        let (own, others) = self.split_removals(account_id, grant, &self.current);
        let is_unconfirmed = match role {
            Role::Member => {
                self.current.is_effective[node_index]
                    && !removals.is_empty()
                    && !self
                        .list_deciding_removals(account_id, grant)
                        .iter()
                        .any(|copy| copy.placement.is_cutoff_complete)
            }
            Role::Admin => {
                self.current.is_in_force[node_index]
                    && !(self.is_live(grant, &self.current) && self.has_role(account_id, Role::Member))
                    && others.is_empty()
                    && grant.witness_indexes.is_empty()
            }
        };
        if !is_unconfirmed || removals.iter().any(|removal| !removal.is_published()) {
            return None;
        }
        let is_final = !own.is_empty() || !others.is_empty();
        let times_ms = removals.iter().flat_map(|removal| removal.list_published_copies()).filter_map(Header::time_ms);
        Some(UnconfirmedGrant {
            account_id,
            role,
            node_index,
            removed_at_ms: times_ms.min().filter(|_| !is_final),
            lacks_only_cutoff: role == Role::Member && is_final,
            is_given_up: removals.iter().any(|removal| removal.author() == account_id),
        })
    }
}
