//! Builds the graph of membership operations, and decides what depends only on an operation and its ancestors.
//!
//! An operation is *valid* if its authorization names valid operations that grant the roles that it needs, if it gives
//! its author no role, and if it removes no admin that its author does not outrank. An admin outranks the admins whose
//! promotion descends from its own, so admins never remove each other in a cycle. A deletion notice names no grant,
//! and so outranks every admin.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use fixedbitset::FixedBitSet;
use foldhash::{HashMap, HashMapExt};
use ruvo_protocol::AccountId;

use super::{Evaluation, Grant, Membership, Node};
use crate::{Action, Header, MembershipId, Payload, Removal, Role};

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

    /// Whether an author that names the admin grants `author_grants` outranks the admin grant at `grant_index`.
    pub(super) fn outranks(&self, author_grants: &[usize], grant_index: usize) -> bool {
        author_grants.iter().all(|&index| self.is_ancestor(index, grant_index))
    }

    /// The grants of `role` to the author of `payload` that its authorization names.
    pub(super) fn list_named_grants(&self, payload: &Payload, role: Role) -> impl Iterator<Item = &Grant> {
        let grants = self.list_grants(payload.identity.author, role);
        grants.filter(|grant| payload.authorization.contains(&self.get_id(grant)))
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
        let mut senior_indexes = Vec::new();
        let account_ids = payload.action.list_member_removals().map(|removal| removal.account_id);
        for account_id in account_ids.filter(|&account_id| account_id != payload.identity.author) {
            let grants = self.list_grants(account_id, Role::Admin).filter(|grant| {
                let is_ended_by =
                    |index| self.is_ancestor(index, node_index) && self.ends_grant(index, account_id, grant);
                self.is_ancestor(grant.node_index, node_index)
                    && !self.outranks(&self.nodes[node_index].admin_grant_indexes, grant.node_index)
                    && !(0..node_index).any(is_ended_by)
            });
            senior_indexes.extend(grants.map(|grant| grant.node_index));
        }
        // Without a deletion notice, every grant has a rank.
        if senior_indexes.is_empty() || self.notice_indexes.is_empty() {
            return !senior_indexes.is_empty();
        }
        let evaluation = self.evaluate_ancestors(node_index);
        senior_indexes.into_iter().any(|index| self.has_rank(index, &evaluation))
    }

    /// Whether the operation at `node_index` ends `grant`, of `account_id`, while it is in force.
    fn ends_grant(&self, node_index: usize, account_id: AccountId, grant: &Grant) -> bool {
        let mut removals = self.nodes[node_index].payload().action.removals().iter();
        removals.any(|removal| removal.account_id == account_id && self.is_ended_by(grant, node_index, removal))
    }

    /// Whether `removal`, of the operation at `node_index`, ends `grant` of the account that it names.
    fn is_ended_by(&self, grant: &Grant, node_index: usize, removal: &Removal) -> bool {
        let node = &self.nodes[node_index];
        self.is_listed_by(grant, node_index, removal)
            && (grant.role == Role::Member
                || removal.account_id == node.author()
                || self.outranks(&node.admin_grant_indexes, grant.node_index))
    }

    /// Whether `removal`, of a valid operation at `node_index`, lists `grant` or an ancestor with its identity. A restored
    /// device may issue an add again with another view, and that must not undo a removal.
    fn is_listed_by(&self, grant: &Grant, node_index: usize, removal: &Removal) -> bool {
        let identity = self.nodes[grant.node_index].payload().identity;
        let mut indexes = removal.grants.iter().filter_map(|id| self.node_indexes.get(id).copied());
        self.nodes[node_index].is_valid
            && removal.role == grant.role
            && indexes.any(|index| {
                index == grant.node_index
                    || (self.nodes[index].payload().identity == identity && self.is_ancestor(index, node_index))
            })
    }

    /// Whether `removal`, of the operation at `node_index`, confirms that another account gave up the admin `grant`.
    fn is_witnessed_by(&self, grant: &Grant, node_index: usize, removal: &Removal) -> bool {
        let node = &self.nodes[node_index];
        let is_resignation =
            |&index: &usize| self.nodes[index].author() == removal.account_id && self.is_ancestor(index, node_index);
        grant.role == Role::Admin
            && node.author() != removal.account_id
            && node.is_final()
            && self.is_listed_by(grant, node_index, removal)
            && grant.removal_indexes.iter().any(is_resignation)
    }

    /// Fills the index lists of all grants.
    fn link_removals(&mut self) {
        self.link_grants(Self::is_ended_by, |grant| &mut grant.removal_indexes);
        self.link_grants(Self::is_witnessed_by, |grant| &mut grant.witness_indexes);
    }

    /// Sets the list that `select_list` returns for each grant to the operations with a removal that `is_linked` to it.
    fn link_grants(
        &mut self,
        is_linked: fn(&Self, &Grant, usize, &Removal) -> bool,
        select_list: fn(&mut Grant) -> &mut Vec<usize>,
    ) {
        let mut links = Vec::new();
        for (node_index, node) in self.nodes.iter().enumerate() {
            for removal in node.payload().action.removals() {
                let grants = self.grants.get(&removal.account_id).into_iter().flatten().enumerate();
                let linked_grants = grants.filter(|(_, grant)| is_linked(self, grant, node_index, removal));
                links.extend(linked_grants.map(|(grant_index, _)| (removal.account_id, grant_index, node_index)));
            }
        }
        self.grants.values_mut().flatten().for_each(|grant| select_list(grant).clear());
        for (account_id, grant_index, node_index) in links {
            select_list(&mut self.grants.entry(account_id).or_default()[grant_index]).push(node_index);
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
