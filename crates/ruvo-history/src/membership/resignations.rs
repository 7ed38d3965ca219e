//! Keeps a promotion that raced with the end of its account's membership from taking effect at a later add.
//!
//! Only an admin that outranks such a grant can end it, and none may remain. Its own account can always end it.

use ruvo_protocol::AccountId;

use super::{Grant, Membership, limit_named_grants};
use crate::{Removal, Role};

impl Membership {
    /// Whether an add by the admin `author` would leave the former member `account_id` with an admin grant.
    pub fn would_become_admin(&self, account_id: AccountId, author: AccountId) -> bool {
        let mut grants = self.list_live_grants(account_id, Role::Admin, &self.current).peekable();
        if grants.peek().is_none() {
            return false;
        }
        // The successor has the lowest rank after its claim.
        let author_grants = self.list_rank_grants(author);
        self.is_successor(author) || grants.any(|grant| !self.outranks(&author_grants, grant.node_index))
    }

    /// Returns the removal of the admin grants that `account_id` must give up: all while it is no member, and otherwise
    /// those that its add lists without ending them.
    pub fn plan_resignation(&self, account_id: AccountId) -> Option<Removal> {
        let is_member = self.has_role(account_id, Role::Member);
        let is_listed_by_add = |grant: &Grant| {
            let adds = self.list_live_grants(account_id, Role::Member, &self.current);
            let mut removals = adds.flat_map(|add| self.nodes[add.node_index].payload().action.removals());
            removals.any(|it| {
                (it.account_id, it.role) == (account_id, Role::Admin) && it.grants.contains(&self.get_id(grant))
            })
        };
        let grants = self.list_live_grants(account_id, Role::Admin, &self.current);
        let grants = grants.filter(|grant| !is_member || is_listed_by_add(grant)).map(|grant| self.get_id(grant));
        let grants = limit_named_grants(grants.collect());
        (!grants.is_empty()).then_some(Removal { account_id, role: Role::Admin, grants })
    }
}
