//! Finds the stored operations whose authority a change of membership may have altered.

use std::collections::BTreeMap;

use ruvo_protocol::AccountId;

use super::{Authority, Grant, Membership, Node, list_new_roles};
use crate::{Dot, Header, OperationId, Payload, Role, Stream};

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

impl Membership {
    /// Returns the changes of members by `author` that had an effect in `old` and have none now.
    pub fn list_voided_changes(&self, old: &Self, author: AccountId) -> Vec<OperationId> {
        let is_voided = |&(old_index, node): &(usize, &Node)| {
            self.node_indexes
                .get(&node.id)
                .is_some_and(|&index| self.is_voided_change(index) && !old.is_voided_change(old_index))
        };
        let nodes = old.nodes.iter().enumerate();
        let nodes = nodes.filter(|(_, node)| node.author() == author && node.is_published());
        let payloads = nodes.filter(is_voided).map(|(_, node)| node.payload());
        payloads.filter(|payload| !self.precedes_removal(payload)).map(|payload| payload.identity.id).collect()
    }

    /// Whether `payload` is a promotion with the identity of a removal. Only that removal decides the change's result.
    fn precedes_removal(&self, payload: &Payload) -> bool {
        let mut steps = self.nodes.iter().map(Node::payload).filter(|step| step.identity == payload.identity);
        !payload.action.is_provisional() && steps.any(|step| step.action.is_provisional())
    }

    /// Whether the stored operation `header` has no effect, because its author had lost a role.
    pub fn is_voided(&self, header: &Header) -> bool {
        if header.payload.is_membership_operation() {
            self.node_indexes.get(&header.compute_membership_id()).is_some_and(|&index| self.is_voided_change(index))
        } else {
            self.check_authority(header) == Authority::Denied
        }
    }

    /// Whether the operation at `index` is a grant or a provisional removal without an effect.
    fn is_voided_change(&self, index: usize) -> bool {
        let payload = self.nodes[index].payload();
        match list_new_roles(payload).next() {
            Some(_) => !self.current.is_effective[index] || self.exceeds_buffered_cutoffs(index),
            None => {
                payload.action.is_provisional()
                    && (!self.current.is_in_force[index] || self.exceeds_buffered_cutoffs(index))
            }
        }
    }

    /// Whether the operation at `index` is an admin's, and only buffered confirmations have removed that admin. Their
    /// ancestors are unknown, but include no operation beyond their cutoffs.
    fn exceeds_buffered_cutoffs(&self, index: usize) -> bool {
        let node = &self.nodes[index];
        let covers_copy = |limit: &Dot| {
            node.copies.iter().any(|copy| copy.dot().stream == limit.stream && copy.dot().counter <= limit.counter)
        };
        !node.admin_grant_indexes.is_empty()
            && self.list_named_grants(node.payload(), Role::Member).all(|grant| {
                let removals = self.list_deciding_removals(node.author(), grant);
                !removals.is_empty()
                    && removals.len() == grant.buffered_confirmations.len()
                    && !removals.iter().flat_map(|removal| &removal.placement.cutoff).any(covers_copy)
            })
    }
}

/// Returns the removals that limit `grant`, or `None` if it authorizes nothing.
fn find_removals<'a>(membership: &'a Membership, account_id: AccountId, grant: &'a Grant) -> Option<Vec<&'a Header>> {
    Some([membership.list_voiding_removals(grant)?, membership.list_deciding_removals(account_id, grant)].concat())
}

fn are_equal<'a>(first: impl Iterator<Item = &'a Header>, second: impl Iterator<Item = &'a Header>) -> bool {
    first.map(|header| &header.encoded).eq(second.map(|header| &header.encoded))
}
