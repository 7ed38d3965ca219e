//! Builds the graph of membership operations, and decides what depends only on an operation and its ancestors.
//!
//! An operation is *valid* if its authorization names valid operations that grant the roles that it needs, if it gives
//! its author no role, and if it removes no admin that its author does not outrank. An admin outranks the admins whose
//! promotion descends from its own, so admins never remove each other in a cycle. A deletion notice names no grant,
//! and so outranks every admin.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use fixedbitset::FixedBitSet;
use foldhash::{HashMap, HashMapExt};
use ruvo_protocol::AccountId;

use super::{Evaluation, Grant, Membership, Node};
use crate::{Action, Header, MembershipId, Payload, Role};

impl Membership {
    /// Adds the operations whose ancestors are all among `headers`.
    pub(super) fn build_graph<'a>(&mut self, headers: impl IntoIterator<Item = &'a Arc<Header>>) {
        for (id, copies) in sort_topologically(headers) {
            self.push_node(id, copies);
        }
        self.link_removals();
    }

    /// Whether the operation at `ancestor_index` is a proper ancestor of the one at `index`.
    pub(super) fn is_ancestor(&self, ancestor_index: usize, index: usize) -> bool {
        let node = &self.nodes[index];
        ancestor_index < index
            && node
                .ancestors
                .get_or_init(|| self.close_over_parents(node.parents.iter().copied()))
                .contains(ancestor_index)
    }

    /// Returns `indexes` and the indexes of all of their ancestors.
    pub(super) fn close_over_parents(&self, indexes: impl IntoIterator<Item = usize>) -> FixedBitSet {
        let mut closure: FixedBitSet = indexes.into_iter().collect();
        for index in (0..closure.len()).rev() {
            if closure[index] {
                closure.extend(self.nodes[index].parents.iter().copied());
            }
        }
        closure
    }

    /// Returns the indexes of the proper descendants of the operations at `indexes`.
    pub(super) fn list_descendants(&self, indexes: &[usize]) -> FixedBitSet {
        let roots: FixedBitSet = indexes.iter().copied().collect();
        let mut descendants = FixedBitSet::with_capacity(self.nodes.len());
        for (index, node) in self.nodes.iter().enumerate() {
            descendants.set(index, node.parents.iter().any(|&parent| roots[parent] || descendants[parent]));
        }
        descendants
    }

    /// Whether an author that names the admin grants `author_grants` outranks the admin grant at `grant_index`.
    pub(super) fn outranks(&self, author_grants: &[usize], grant_index: usize) -> bool {
        author_grants.iter().all(|&index| self.is_ancestor(index, grant_index))
    }

    /// The grants of `role` to the author of `payload` that its authorization names.
    pub(super) fn list_named_grants(&self, payload: &Payload, role: Role) -> impl Iterator<Item = &Grant> {
        let account_id = payload.identity.author;
        let node_indexes = payload.authorization.iter().filter_map(|id| self.node_indexes.get(id).copied());
        let grant_indexes = self.locate_grants(account_id, role, node_indexes);
        grant_indexes.into_iter().map(move |grant_index| &self.grants[&account_id][grant_index])
    }

    /// Returns the ascending indexes, among the grants of `account_id`, of those of `role` by the operations at
    /// `node_indexes`.
    fn locate_grants(
        &self,
        account_id: AccountId,
        role: Role,
        node_indexes: impl Iterator<Item = usize>,
    ) -> Vec<usize> {
        let Some(grants) = self.grants.get(&account_id) else { return Vec::new() };
        let locate_grant = |index| grants.binary_search_by_key(&(index, role), |it| (it.node_index, it.role)).ok();
        let mut grant_indexes: Vec<_> = node_indexes.filter_map(locate_grant).collect();
        grant_indexes.sort_unstable();
        grant_indexes.dedup();
        grant_indexes
    }

    fn push_node(&mut self, id: MembershipId, copies: Vec<Arc<Header>>) {
        let (node_index, header) = (self.nodes.len(), copies[0].clone());
        let (payload, roles) = (&header.payload, list_required_roles(&header.payload));
        let admin_grants = self.list_named_grants(payload, Role::Admin).filter(|_| roles.contains(&Role::Admin));
        let parents: Vec<_> = payload.list_membership_references().map(|id| self.node_indexes[id]).collect();
        self.nodes.push(Node {
            id,
            copies,
            depth: parents.iter().map(|&index| self.nodes[index].depth + 1).max().unwrap_or(0),
            parents,
            admin_grant_indexes: admin_grants.map(|grant| grant.node_index).collect(),
            is_valid: false,
            ancestors: OnceLock::new(),
        });
        self.node_indexes.insert(id, node_index);
        if roles.iter().any(|&role| self.list_named_grants(payload, role).next().is_none())
            || self.removes_senior_admin(node_index, payload)
            || self.promotes_author_improperly(node_index, payload)
        {
            return;
        }
        self.nodes[node_index].is_valid = true;
        if let Some(account_id) = payload.find_deleted_account() {
            self.notice_indexes.entry(account_id).or_default().push(node_index);
        }
        let has_grant = list_new_roles(payload).next().is_some();
        if has_grant {
            self.granting_indexes.entry(payload.identity).or_default().push(node_index);
        }
        self.are_removals_linked &= !has_grant && payload.action.removals().is_empty();
        for (account_id, role) in list_new_roles(payload) {
            let grants = self.grants.entry(account_id).or_default();
            if !grants.last().is_some_and(|last| last.node_index == node_index && last.role == role) {
                let (removal_indexes, witness_indexes, buffered_confirmations) = Default::default();
                grants.push(Grant { node_index, role, removal_indexes, witness_indexes, buffered_confirmations });
            }
        }
    }

    /// Whether the operation at `node_index` gives its author a role, and is neither the group's creation nor the claim
    /// of the successor among its ancestors.
    fn promotes_author_improperly(&mut self, node_index: usize, payload: &Payload) -> bool {
        let author = payload.identity.author;
        if !payload.is_claim() {
            return matches!(payload.action, Action::ChangeMembers { .. })
                && list_new_roles(payload).any(|(account_id, _)| account_id == author);
        }
        let evaluation = self.evaluate_ancestors(node_index);
        self.find_successor(&evaluation) != Some(author)
    }

    fn evaluate_ancestors(&mut self, node_index: usize) -> Evaluation {
        self.link_removals();
        self.evaluate(self.close_over_parents(self.nodes[node_index].parents.iter().copied()).ones())
    }

    /// Whether the operation at `node_index` ends the membership of another account that is an admin among its
    /// ancestors and that its author does not outrank.
    fn removes_senior_admin(&mut self, node_index: usize, payload: &Payload) -> bool {
        let removals = payload.action.list_member_removals().filter(|it| it.account_id != payload.identity.author);
        let account_ids: BTreeSet<_> = removals.map(|removal| removal.account_id).collect();
        if self.list_senior_grants(node_index, &account_ids).next().is_none() {
            return false;
        }
        self.link_removals();
        let grants = self.list_senior_grants(node_index, &account_ids);
        let grants = grants.filter(|it| !it.removal_indexes.iter().any(|&index| self.is_ancestor(index, node_index)));
        let senior_indexes: Vec<_> = grants.map(|grant| grant.node_index).collect();
        // Without a deletion notice, every grant has a rank.
        if senior_indexes.is_empty() || self.notice_indexes.is_empty() {
            return !senior_indexes.is_empty();
        }
        let evaluation = self.evaluate_ancestors(node_index);
        senior_indexes.into_iter().any(|index| self.has_rank(index, &evaluation))
    }

    /// The admin grants of `account_ids` among the ancestors of the operation at `node_index` that it does not outrank.
    fn list_senior_grants(&self, node_index: usize, account_ids: &BTreeSet<AccountId>) -> impl Iterator<Item = &Grant> {
        let grants = account_ids.iter().flat_map(|&account_id| self.list_grants(account_id, Role::Admin));
        grants.filter(move |grant| {
            self.is_ancestor(grant.node_index, node_index)
                && !self.outranks(&self.nodes[node_index].admin_grant_indexes, grant.node_index)
        })
    }

    /// Whether the operation at `node_index`, which lists `grant` of `account_id`, ends it while it is in force.
    fn is_ended_by(&self, grant: &Grant, account_id: AccountId, node_index: usize) -> bool {
        let node = &self.nodes[node_index];
        grant.role == Role::Member
            || account_id == node.author()
            || self.outranks(&node.admin_grant_indexes, grant.node_index)
    }

    /// Whether the operation at `node_index`, which lists `grant`, confirms that `account_id` gave up the admin role.
    fn is_witnessed_by(&self, grant: &Grant, account_id: AccountId, node_index: usize) -> bool {
        let node = &self.nodes[node_index];
        let is_resignation =
            |&index: &usize| self.nodes[index].author() == account_id && self.is_ancestor(index, node_index);
        grant.role == Role::Admin
            && node.author() != account_id
            && node.is_final()
            && grant.removal_indexes.iter().any(is_resignation)
    }

    /// Returns the grants that the operation at `node_index` lists, each as its account and its index among that
    /// account's grants. They include those with the identity of a listed ancestor: a restored device may issue an add
    /// again with another view, and that must not undo a removal.
    fn list_removed_grants(&self, node_index: usize) -> Vec<(AccountId, usize)> {
        let mut listed_indexes = BTreeMap::<_, Vec<_>>::new();
        for removal in self.nodes[node_index].payload().action.removals() {
            let indexes = removal.grants.iter().filter_map(|id| self.node_indexes.get(id).copied());
            listed_indexes.entry((removal.account_id, removal.role)).or_default().extend(indexes);
        }
        let mut removed_grants = Vec::new();
        for ((account_id, role), indexes) in listed_indexes {
            let ancestors = indexes.iter().filter(|&&index| self.is_ancestor(index, node_index));
            let identities: BTreeSet<_> = ancestors.map(|&index| self.nodes[index].payload().identity).collect();
            let reissues = identities.iter().filter_map(|identity| self.granting_indexes.get(identity)).flatten();
            let grant_indexes = self.locate_grants(account_id, role, indexes.iter().chain(reissues).copied());
            removed_grants.extend(grant_indexes.into_iter().map(|grant_index| (account_id, grant_index)));
        }
        removed_grants
    }

    /// Fills the index lists of all grants.
    fn link_removals(&mut self) {
        if std::mem::replace(&mut self.are_removals_linked, true) {
            return;
        }
        for grant in self.grants.values_mut().flatten() {
            grant.removal_indexes.clear();
            grant.witness_indexes.clear();
        }
        // A resignation is linked before its witnesses, which descend from it.
        for node_index in 0..self.nodes.len() {
            if !self.nodes[node_index].is_valid {
                continue;
            }
            for (account_id, grant_index) in self.list_removed_grants(node_index) {
                let grant = &self.grants[&account_id][grant_index];
                let is_ended = self.is_ended_by(grant, account_id, node_index);
                let is_witnessed = self.is_witnessed_by(grant, account_id, node_index);
                let grant = &mut self.grants.entry(account_id).or_default()[grant_index];
                grant.removal_indexes.extend(is_ended.then_some(node_index));
                grant.witness_indexes.extend(is_witnessed.then_some(node_index));
            }
        }
    }
}

/// Returns the roles that the author of a membership operation needs.
pub(super) fn list_required_roles(payload: &Payload) -> &'static [Role] {
    if payload.find_deleted_account().is_some() { &[] } else { list_action_roles(payload) }
}

/// Returns the roles for the action of `payload`. It ignores the authorization, which a new operation does not have yet.
pub(crate) fn list_action_roles(payload: &Payload) -> &'static [Role] {
    match &payload.action {
        Action::CreateGroup { .. } => &[],
        _ if payload.is_claim() => &[Role::Member],
        Action::ChangeMembers { add_members, add_admins, removals, .. }
            if !add_members.is_empty()
                || !add_admins.is_empty()
                || removals.iter().any(|removal| removal.account_id != payload.identity.author) =>
        {
            &[Role::Member, Role::Admin]
        }
        _ => &[Role::Member],
    }
}

/// Returns the roles that an operation grants.
pub(crate) fn list_new_roles(payload: &Payload) -> impl Iterator<Item = (AccountId, Role)> {
    let author = std::slice::from_ref(&payload.identity.author);
    let (creator, members, admins): (&[_], &[_], &[_]) = match &payload.action {
        Action::CreateGroup { members } => (author, members, author),
        Action::ChangeMembers { add_members, add_admins, .. } => (&[], add_members, add_admins),
        _ => (&[], &[], &[]),
    };
    let members = creator.iter().chain(members).map(|&account_id| (account_id, Role::Member));
    members.chain(admins.iter().map(|&account_id| (account_id, Role::Admin)))
}

/// Groups `headers` by membership ID, and returns the groups whose ancestors are all present, each after its parents.
fn sort_topologically<'a>(headers: impl IntoIterator<Item = &'a Arc<Header>>) -> Vec<(MembershipId, Vec<Arc<Header>>)> {
    let mut groups = BTreeMap::<MembershipId, (usize, Vec<Arc<Header>>)>::new();
    for header in headers {
        groups.entry(header.compute_membership_id()).or_default().1.push(header.clone());
    }
    let mut children = HashMap::<MembershipId, Vec<MembershipId>>::new();
    let mut ready = Vec::new();
    for (&id, (unsorted_parent_count, copies)) in &mut groups {
        for &parent in copies[0].payload.list_membership_references() {
            children.entry(parent).or_default().push(id);
            *unsorted_parent_count += 1;
        }
        if *unsorted_parent_count == 0 {
            ready.push(id);
        }
    }
    let mut sorted = Vec::with_capacity(groups.len());
    while let Some(id) = ready.pop() {
        sorted.extend(groups.remove(&id).map(|group| (id, group.1)));
        for child in children.remove(&id).unwrap_or_default() {
            let (unsorted_parent_count, _) = groups.get_mut(&child).expect("a child is sorted after its parents");
            *unsorted_parent_count -= 1;
            if *unsorted_parent_count == 0 {
                ready.push(child);
            }
        }
    }
    sorted
}
