//! Decides which operations count within a view.
//!
//! - The removals of a valid operation are *in force* unless another admin has confirmed the end of its author's role
//!   without knowing it. Ranks have no cycles, so one pass from the highest rank decides that.
//! - Its grants count while it is *effective*: while no final removal in force, not even its author's own, voids it.
//!
//! A provisional removal voids nothing. A final one spares exactly the membership operations that are its ancestors.
//! Those are named by hash, so a removed account cannot add one, whatever dot and timestamp it claims.

use std::sync::{Arc, PoisonError};

use fixedbitset::FixedBitSet;
use ruvo_protocol::AccountId;

use super::{Grant, Membership, list_required_roles};
use crate::{Dot, Header, MembershipId, Role};

/// The views besides the current one whose evaluation is kept.
const MAX_CACHED_VIEW_COUNT: usize = 8;

/// The state of each node within one view. Both values are false for a node outside it.
#[derive(Debug, Default)]
pub(super) struct Evaluation {
    pub is_in_force: Vec<bool>,
    pub is_effective: Vec<bool>,
}

impl Evaluation {
    /// Whether a removal of `grant` is in force.
    pub fn ends_grant(&self, grant: &Grant) -> bool {
        grant.removal_indexes.iter().any(|&index| self.is_in_force[index])
    }
}

impl Membership {
    /// Returns `None` if `view` is incomplete.
    pub(super) fn evaluate_view(&self, view: &[MembershipId]) -> Option<Arc<Evaluation>> {
        if view == self.heads {
            return Some(self.current.clone());
        }
        let mut cached_views = self.cached_views.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, evaluation)) = cached_views.iter().find(|entry| entry.0 == view) {
            return Some(evaluation.clone());
        }
        let evaluation = Arc::new(self.evaluate(self.expand_view(view)?.ones()));
        cached_views.insert(0, (view.to_vec(), evaluation.clone()));
        cached_views.truncate(MAX_CACHED_VIEW_COUNT);
        Some(evaluation)
    }

    /// Returns the indexes of the operations in `view`, or `None` if it is incomplete.
    pub(super) fn expand_view(&self, view: &[MembershipId]) -> Option<FixedBitSet> {
        let indexes: Vec<_> = view.iter().map(|id| self.node_indexes.get(id).copied()).collect::<Option<_>>()?;
        Some(self.close_over_parents(indexes))
    }

    /// Evaluates the operations at `indexes`, which ascend and include all of their parents.
    pub(super) fn evaluate(&self, indexes: impl Iterator<Item = usize>) -> Evaluation {
        let indexes: Vec<_> = indexes.filter(|&index| self.nodes[index].is_valid).collect();
        crate::testing::EVALUATED_OPERATION_COUNT.with(|count| count.set(count.get().wrapping_add(indexes.len())));
        let initial_values = vec![false; self.nodes.len()];
        let mut evaluation = Evaluation { is_in_force: initial_values.clone(), is_effective: initial_values };

        // An operation that grants or ends an admin role names only admin grants with lower indexes.
        let mut ranked_indexes = indexes.clone();
        ranked_indexes.sort_by_key(|&index| self.nodes[index].admin_grant_indexes.last());
        for index in ranked_indexes {
            let (payload, needs_admin) =
                (self.nodes[index].payload(), !self.nodes[index].admin_grant_indexes.is_empty());
            if payload.is_claim() && self.is_refuted(index, &indexes) {
                continue;
            }
            evaluation.is_in_force[index] = !needs_admin
                || self.list_named_grants(payload, Role::Admin).any(|grant| {
                    let (_, others) = self.split_removals(payload.identity.author, grant, &evaluation);
                    // A witness has a lower rank, so it counts even if this operation would remove it.
                    let witnesses = grant.witness_indexes.iter().filter(|index| indexes.binary_search(index).is_ok());
                    let deciding = if others.is_empty() { witnesses.copied().collect() } else { others };
                    evaluation.is_in_force[grant.node_index]
                        && (deciding.is_empty() || self.is_known_to_any(index, &deciding))
                });
        }

        for index in indexes {
            let payload = self.nodes[index].payload();
            // Once a higher admin has ended the author's role, the author cannot void what it did by leaving.
            let is_role_ended = !self.nodes[index].admin_grant_indexes.is_empty()
                && self
                    .list_named_grants(payload, Role::Admin)
                    .all(|grant| !self.split_removals(payload.identity.author, grant, &evaluation).1.is_empty());
            evaluation.is_effective[index] = evaluation.is_in_force[index]
                && list_required_roles(payload).iter().all(|&role| {
                    self.list_named_grants(payload, role).any(|grant| {
                        let (own, others) = self.split_removals(payload.identity.author, grant, &evaluation);
                        // Every own removal must know it, or an account could undo its leaving by leaving again.
                        let is_spared = if others.is_empty() {
                            is_role_ended || own.iter().all(|&removal_index| self.is_ancestor(index, removal_index))
                        } else {
                            self.is_known_to_any(index, &others)
                        };
                        evaluation.is_effective[grant.node_index] && is_spared
                    })
                });
        }
        evaluation
    }

    /// Whether a message, an edit or conversation state names a membership of its author that is neither voided nor
    /// cut off before it.
    pub(super) fn is_authorized(&self, header: &Header) -> bool {
        self.list_named_grants(&header.payload, Role::Member).any(|grant| {
            let removals = self.list_deciding_removals(header.payload.identity.author, grant);
            self.list_voiding_removals(grant).is_some_and(|voiding| self.is_spared(header, &voiding))
                && self.is_spared(header, &removals)
        })
    }

    /// The copies of the removals that voided the add `grant`, which is none if it is effective. Returns `None` if it
    /// authorizes nothing.
    ///
    /// A removal without a complete cutoff may have missed an earlier add. That ends the membership, but what the added
    /// account wrote before the removal stays.
    pub(super) fn list_voiding_removals(&self, grant: &Grant) -> Option<Vec<&Header>> {
        let (add, mut removals) = (&self.nodes[grant.node_index], Vec::new());
        if self.current.is_effective[grant.node_index] {
            return Some(removals);
        }
        for author_grant in
            [Role::Member, Role::Admin].into_iter().flat_map(|role| self.list_named_grants(add.payload(), role))
        {
            if !self.current.is_effective[author_grant.node_index] {
                return None;
            }
            removals.extend(self.list_deciding_removals(add.author(), author_grant));
        }
        let timestamp = add.list_published_copies().map(|copy| copy.position().timestamp).min()?;
        let is_missed = removals.iter().any(|removal| !removal.placement.is_cutoff_complete)
            && removals.iter().all(|removal| timestamp < removal.position().timestamp);
        is_missed.then_some(removals)
    }

    /// The copies of the removals whose cutoffs apply to `grant`. An account's own count only if no other account removed it,
    /// because it could otherwise lift its removal by leaving with an unlimited cutoff.
    pub(super) fn list_deciding_removals<'a>(&'a self, account_id: AccountId, grant: &'a Grant) -> Vec<&'a Header> {
        let list_copies = |indexes: Vec<usize>| -> Vec<_> {
            indexes.into_iter().flat_map(|index| self.nodes[index].list_published_copies()).collect()
        };
        let (own, others) = self.split_removals(account_id, grant, &self.current);
        let mut copies = list_copies(others);
        copies.extend(grant.buffered_confirmations.iter().map(Arc::as_ref));
        Some(copies).filter(|copies| !copies.is_empty()).unwrap_or_else(|| list_copies(own))
    }

    /// The indexes of the final removals in force that end `grant` of `account_id`: its own, and those of other accounts.
    pub(super) fn split_removals(
        &self,
        account_id: AccountId,
        grant: &Grant,
        evaluation: &Evaluation,
    ) -> (Vec<usize>, Vec<usize>) {
        let indexes = grant.removal_indexes.iter().copied().filter(|&index| evaluation.is_in_force[index]);
        let indexes = indexes.filter(|&index| self.nodes[index].is_final());
        indexes.partition(|&index| self.nodes[index].author() == account_id)
    }

    pub(super) fn is_live(&self, grant: &Grant, evaluation: &Evaluation) -> bool {
        evaluation.is_effective[grant.node_index] && !evaluation.ends_grant(grant)
    }

    fn is_known_to_any(&self, index: usize, removal_indexes: &[usize]) -> bool {
        removal_indexes.iter().any(|&removal_index| self.is_ancestor(index, removal_index))
    }

    /// Returns the member that acts as the admin because no member has that role: the one that was added first.
    pub(super) fn find_successor(&self, evaluation: &Evaluation) -> Option<AccountId> {
        let is_admin = |&account_id: &AccountId| {
            self.list_live_grants(account_id, Role::Admin, evaluation).next().is_some()
                && self.is_member_in(account_id, evaluation)
        };
        if self.grants.keys().any(is_admin) {
            return None;
        }
        self.find_earliest_member(self.grants.keys().copied(), evaluation)
    }

    /// Returns the member among `account_ids` whose add has the least depth, and then the lowest ID.
    pub(super) fn find_earliest_member(
        &self,
        account_ids: impl Iterator<Item = AccountId>,
        evaluation: &Evaluation,
    ) -> Option<AccountId> {
        let adds = account_ids.flat_map(|account_id| {
            let grants = self.list_live_grants(account_id, Role::Member, evaluation);
            grants.map(move |grant| (self.nodes[grant.node_index].depth, account_id))
        });
        adds.min().map(|(_, account_id)| account_id)
    }

    /// Whether `removals` leave `header` in effect: a cutoff covers it, or it is older than each of them and none of
    /// their authors was certain to have received it.
    fn is_spared(&self, header: &Header, removals: &[&Header]) -> bool {
        let Dot { stream, counter } = header.dot();
        let mut limits = removals.iter().flat_map(|removal| &removal.placement.cutoff);
        limits.any(|limit| limit.stream == stream && counter <= limit.counter)
            || removals.iter().all(|removal| {
                header.position().timestamp < removal.position().timestamp
                    && (!removal.placement.is_cutoff_complete
                        || self.is_in_audience(&header.payload.audience, removal.payload.identity.author)
                            == Some(false))
            })
    }
}
