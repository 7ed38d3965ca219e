//! What the confirmations of removals show about former members: whose operations may still arrive, and which are voided.

use std::sync::Arc;

use ruvo_protocol::AccountId;

use super::{Grant, Membership};
use crate::{Dot, Header, Lane, MembershipId, Payload, Role};

impl Membership {
    /// Lets the buffered confirmations among `headers` limit the ended grants of the local `account_id`. It may not read
    /// the changes of members that followed its removal, so they can stay buffered forever.
    pub fn link_buffered_confirmations<'a>(
        &mut self,
        account_id: AccountId,
        headers: impl Iterator<Item = &'a Arc<Header>>,
    ) {
        for header in headers.filter(|header| header.payload.identity.author != account_id) {
            let ids = list_confirmed_grants(&header.payload, account_id);
            let indexes: Vec<_> = ids.filter_map(|id| self.node_indexes.get(id).copied()).collect();
            if indexes.is_empty()
                || self.contains(&header.compute_membership_id())
                || self.has_voided_authorization(&header.payload)
            {
                continue;
            }
            for grant in self.grants.get_mut(&account_id).into_iter().flatten() {
                if grant.role == Role::Member && indexes.contains(&grant.node_index) && self.current.ends_grant(grant) {
                    grant.buffered_confirmations.push(header.clone());
                }
            }
        }
    }

    /// Whether the admin grants that the buffered `payload` names are known, and each is not in force or has a confirmed
    /// end. A buffered operation is no ancestor of that confirmation, so it would not be in force either.
    fn has_voided_authorization(&self, payload: &Payload) -> bool {
        payload.authorization.iter().all(|id| self.contains(id))
            && self.list_named_grants(payload, Role::Admin).all(|grant| {
                !self.current.is_in_force[grant.node_index]
                    || !grant.witness_indexes.is_empty()
                    || !self.split_removals(payload.identity.author, grant, &self.current).1.is_empty()
            })
    }

    /// Returns the accounts that have had a role and are no members, ascending.
    pub fn list_former_members(&self) -> impl Iterator<Item = AccountId> {
        let account_ids = self.grants.keys().copied().filter(|id| self.members().binary_search(id).is_err());
        let logged_ids = self.log().into_iter().flat_map(|log| log.list_former_members());
        std::collections::BTreeSet::from_iter(account_ids.chain(logged_ids)).into_iter()
    }

    /// Returns the members, and the former members whose messages no complete cutoff limits yet, ascending.
    pub fn list_authors(&self) -> impl Iterator<Item = AccountId> {
        let may_write = |&account_id: &AccountId| {
            self.list_grants(account_id, Role::Member).any(|grant| {
                self.current.is_effective[grant.node_index] && !self.has_complete_cutoff(account_id, grant)
            })
        };
        self.grants.keys().copied().filter(may_write)
    }

    /// Returns the message-lane dots of the cutoffs, except those that precede every add of `account_id`.
    pub fn list_last_messages(&self, account_id: AccountId) -> impl Iterator<Item = Dot> {
        let nodes = self.nodes.iter().enumerate().filter(move |&(index, _)| {
            self.current.is_in_force[index]
                && self.list_grants(account_id, Role::Member).any(|add| !self.is_ancestor(index, add.node_index))
        });
        let dots = nodes.flat_map(|(_, node)| &node.copies).flat_map(|copy| &copy.placement.cutoff);
        dots.copied().filter(|dot| dot.stream.lane == Lane::Message && self.was_added(dot.stream.device.account_id))
    }

    fn has_complete_cutoff(&self, account_id: AccountId, grant: &Grant) -> bool {
        self.list_deciding_removals(account_id, grant).iter().any(|copy| copy.placement.is_cutoff_complete)
    }
}

/// Returns the member grants of `account_id` whose end `payload` confirms.
pub(super) fn list_confirmed_grants(payload: &Payload, account_id: AccountId) -> impl Iterator<Item = &MembershipId> {
    let removals = payload.action.list_member_removals();
    removals.filter(move |it| it.account_id == account_id && payload.action.is_confirmation()).flat_map(|it| &it.grants)
}
