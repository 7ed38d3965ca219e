//! Keeps a deletion notice from giving the admin role to anyone but the successor.
//!
//! Any account can put a notice on an old view, in which the deleted account was the only admin and the author the earliest
//! member, and follow it with a valid claim. The operations that this view omits then *refute* the claim.

use std::collections::BTreeSet;

use ruvo_protocol::AccountId;

use super::{Evaluation, Membership, Node, list_new_roles};
use crate::Role;

impl Membership {
    /// Whether one of the valid operations at `indexes` refutes the claim at `claim_index`.
    pub(super) fn is_refuted(&self, claim_index: usize, indexes: &[usize]) -> bool {
        let (claimant, deleted_ids) = (self.nodes[claim_index].author(), self.list_deleted_before(claim_index));
        let refutes_claim = |&index: &usize| {
            let (payload, author) = (self.nodes[index].payload(), self.nodes[index].author());
            let is_deleted = deleted_ids.contains(&author);
            let grants_admin_role = list_new_roles(payload).any(|(_, role)| role == Role::Admin);
            let removes_claimant = payload.action.list_member_removals().any(|removal| removal.account_id == claimant);
            (grants_admin_role && is_deleted || removes_claimant && (is_deleted || author == claimant))
                && index != claim_index
                && !self.is_ancestor(index, claim_index)
                && !self.is_ancestor(claim_index, index)
        };
        !deleted_ids.is_empty() && indexes.iter().any(refutes_claim)
    }

    /// Whether `node` can refute a later claim whose view omits it.
    pub(super) fn may_refute_claim(&self, node: &Node) -> bool {
        let is_leaving = node.payload().action.list_member_removals().any(|it| it.account_id == node.author());
        node.is_valid && (self.is_deleted(node.author()) || (is_leaving && !self.notice_indexes.is_empty()))
    }

    /// Whether the admin grants of the operation at `index` protect their accounts from admins that do not outrank them.
    /// A refuted claim would otherwise make its author irremovable.
    pub(super) fn has_rank(&self, index: usize, evaluation: &Evaluation) -> bool {
        evaluation.is_in_force[index]
            || !self.notice_indexes.values().flatten().any(|&notice| evaluation.is_in_force[notice])
    }

    /// Whether a deletion notice names `account_id`.
    pub(super) fn is_deleted(&self, account_id: AccountId) -> bool {
        self.notice_indexes.contains_key(&account_id)
    }

    /// The accounts that the deletion notices among the ancestors of the operation at `index` name.
    fn list_deleted_before(&self, index: usize) -> BTreeSet<AccountId> {
        let notices = self.notice_indexes.iter();
        let notices = notices.filter(|(_, indexes)| indexes.iter().any(|&notice| self.is_ancestor(notice, index)));
        notices.map(|(&account_id, _)| account_id).collect()
    }
}
