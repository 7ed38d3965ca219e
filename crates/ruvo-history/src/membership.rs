//! A group's members and admins, as a pure function of its membership operations.
//!
//! The operations form a directed acyclic graph. Each grants roles, and ends grants that it names. An operation is
//! *valid* if the operations that it names as its authorization are valid and grant the roles that it needs. A valid
//! operation always ends the grants that it names. Its own grants count only while it is *effective*, that is, while no
//! removal's cutoff voids it. Removals never depend on being effective, so one pass in topological order decides both.

mod cache;
mod rescan;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

pub use cache::MembershipCache;
use foldhash::{HashMap, HashMapExt};
pub(crate) use rescan::Rescan;
use ruvo_protocol::AccountId;

use crate::{Action, Dot, Header, Lane, MembershipId, Payload, Role, View};

/// The views besides the current one whose evaluation is kept.
const MAX_CACHED_VIEW_COUNT: usize = 8;

/// The evaluated membership operations of one group. It is empty for a direct conversation.
#[derive(Debug, Default)]
pub(crate) struct Membership {
    /// The operations that are not buffered, each after its parents.
    nodes: Vec<Node>,
    node_indexes: HashMap<MembershipId, usize>,
    grants: BTreeMap<AccountId, Vec<Grant>>,
    current: Arc<Evaluation>,
    heads: View,
    members: Arc<[AccountId]>,
    cached_views: Mutex<Vec<(View, Arc<Evaluation>)>>,
}

#[derive(Debug)]
struct Node {
    id: MembershipId,
    /// Not empty.
    copies: Vec<Arc<Header>>,
    /// The indexes of the operations in its view and its authorization.
    parents: Vec<usize>,
    is_valid: bool,
}

#[derive(Debug)]
struct Grant {
    node_index: usize,
    role: Role,
    /// The valid operations that end the grant.
    removal_indexes: Vec<usize>,
}

/// The state of each node within one view.
#[derive(Debug, Default)]
struct Evaluation {
    is_included: Vec<bool>,
    is_effective: Vec<bool>,
}

/// Whether an operation's author was allowed to create it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Authority {
    Granted,
    /// The operation is unauthorized, or voided by a removal.
    Denied,
    /// A membership operation in its authorization is missing or buffered.
    Unknown,
}

impl Membership {
    /// Evaluates a group's membership operations.
    pub fn build<'a>(headers: impl IntoIterator<Item = &'a Arc<Header>>) -> Self {
        let mut membership = Self::default();
        for (id, copies) in sort_topologically(headers) {
            membership.push_node(id, copies);
        }
        membership.link_removals();
        membership.current = Arc::new(membership.evaluate(vec![true; membership.nodes.len()]));
        membership.heads = membership.find_heads();
        membership.members = membership.collect_members(std::slice::from_ref(&membership.current));
        membership
    }

    /// The view that has the same members as the whole set of operations.
    pub fn heads(&self) -> &View {
        &self.heads
    }

    /// The current members, ascending.
    pub fn members(&self) -> &Arc<[AccountId]> {
        &self.members
    }

    /// Whether the membership operation `id` is stored and not buffered.
    pub fn contains(&self, id: &MembershipId) -> bool {
        self.node_indexes.contains_key(id)
    }

    /// Whether `account_id` currently has `role`.
    pub fn has_role(&self, account_id: AccountId, role: Role) -> bool {
        self.list_live_grants(account_id, role, &self.current).next().is_some()
    }

    /// Whether any valid operation added `account_id`.
    pub fn was_added(&self, account_id: AccountId) -> bool {
        self.list_grants(account_id, Role::Member).next().is_some()
    }

    /// The operations through which `account_id` currently has `role`.
    pub fn list_authorization(&self, account_id: AccountId, role: Role) -> Vec<MembershipId> {
        self.list_live_grants(account_id, role, &self.current).map(|grant| self.get_id(grant)).collect()
    }

    /// The operations whose grant of `role` to `account_id` is not ended. It includes voided ones, which a later
    /// cutoff may restore.
    pub fn list_unended_grants(&self, account_id: AccountId, role: Role) -> Vec<MembershipId> {
        let grants = self.list_grants(account_id, role).filter(|grant| grant.removal_indexes.is_empty());
        grants.map(|grant| self.get_id(grant)).collect()
    }

    /// The accounts that would be members if their add were not voided. Each comes with the latest timestamp of that
    /// add and of the removals of its author.
    pub fn list_voided_members(&self) -> Vec<(AccountId, u64)> {
        if self.current.is_effective.iter().all(|&is_effective| is_effective) {
            return Vec::new();
        }
        let find_voiding_timestamp = |account_id| {
            let adds = self.list_grants(account_id, Role::Member).filter(|grant| grant.removal_indexes.is_empty());
            let node_indexes = adds.flat_map(|add| {
                let author_grants = self.grants.get(&self.nodes[add.node_index].payload().identity.author);
                author_grants.into_iter().flatten().flat_map(|grant| &grant.removal_indexes).chain([&add.node_index])
            });
            let copies = node_indexes.flat_map(|&index| self.nodes[index].list_sealed_copies());
            Some((account_id, copies.map(|copy| copy.placement.timestamp).max()?))
        };
        let account_ids = self.grants.keys().filter(|account_id| self.members.binary_search(account_id).is_err());
        account_ids.copied().filter_map(find_voiding_timestamp).collect()
    }

    /// Whether `account_id` is in every audience that includes `other_id`: it was a member at each add of that account,
    /// and was never removed.
    pub fn is_in_all_audiences_of(&self, account_id: AccountId, other_id: AccountId) -> bool {
        let is_member_at = |add| self.is_in_audience(&[vec![self.get_id(add)]], account_id) == Some(true);
        self.has_role(account_id, Role::Member)
            && self.list_grants(account_id, Role::Member).all(|grant| grant.removal_indexes.is_empty())
            && self.list_grants(other_id, Role::Member).all(is_member_at)
    }

    /// Whether `account_id` may currently manage the members.
    pub fn is_admin(&self, account_id: AccountId) -> bool {
        self.has_role(account_id, Role::Member) && self.has_role(account_id, Role::Admin)
    }

    /// Decides on an operation that is not a membership operation.
    pub fn check_authority(&self, header: &Header) -> Authority {
        let payload = &header.payload;
        if payload.direct_peer.is_some() || payload.lane == Lane::Private {
            Authority::Granted
        } else if !payload.authorization.iter().all(|id| self.contains(id)) {
            Authority::Unknown
        } else if self.is_authorized(header, Role::Member, &self.current) {
            Authority::Granted
        } else {
            Authority::Denied
        }
    }

    /// The accounts that are members in all views of `audience`, ascending, or `None` if a view is incomplete.
    pub fn list_audience(&self, audience: &[View]) -> Option<Arc<[AccountId]>> {
        if audience.iter().all(|view| *view == self.heads) {
            return Some(self.members.clone());
        }
        let evaluations: Vec<_> = audience.iter().map(|view| self.evaluate_view(view)).collect::<Option<_>>()?;
        Some(self.collect_members(&evaluations))
    }

    /// Whether `account_id` is a member in all views of `audience`, or `None` if a view is incomplete.
    pub fn is_in_audience(&self, audience: &[View], account_id: AccountId) -> Option<bool> {
        audience.iter().try_fold(!audience.is_empty(), |is_included, view| {
            Some(self.is_member_in(account_id, &*self.evaluate_view(view)?) && is_included)
        })
    }

    /// Whether `account_id` may receive a control operation: as a member, or as a former member if the operation's
    /// author did not know of what ended its membership.
    pub fn may_read_control(&self, payload: &Payload, account_id: AccountId) -> bool {
        let is_member_in = |view: &View| self.is_in_audience(std::slice::from_ref(view), account_id) == Some(true);
        let mut view = payload.audience.first().cloned().unwrap_or_default();
        self.has_role(account_id, Role::Member) || is_member_in(&view) || {
            view.extend(self.list_grants(account_id, Role::Member).map(|grant| self.get_id(grant)));
            is_member_in(&view)
        }
    }

    fn push_node(&mut self, id: MembershipId, copies: Vec<Arc<Header>>) {
        let node_index = self.nodes.len();
        let payload = &copies[0].payload;
        let author = payload.identity.author;
        let is_valid = list_required_roles(payload).iter().all(|&role| {
            self.list_grants(author, role).any(|grant| payload.authorization.contains(&self.get_id(grant)))
        });
        if is_valid {
            for (account_id, role) in list_new_roles(payload) {
                let grants = self.grants.entry(account_id).or_default();
                let is_repeated = grants.last().is_some_and(|last| last.node_index == node_index && last.role == role);
                if !is_repeated {
                    grants.push(Grant { node_index, role, removal_indexes: Vec::new() });
                }
            }
        }
        let parents = payload.list_membership_references().map(|id| self.node_indexes[id]).collect();
        self.node_indexes.insert(id, node_index);
        self.nodes.push(Node { id, copies, parents, is_valid });
    }

    fn link_removals(&mut self) {
        for (node_index, node) in self.nodes.iter().enumerate().filter(|(_, node)| node.is_valid) {
            let Action::ChangeMembers { removals, .. } = &node.payload().action else { continue };
            for removal in removals {
                for grant in self.grants.get_mut(&removal.account_id).into_iter().flatten() {
                    let id = self.nodes[grant.node_index].id;
                    if grant.role == removal.role && removal.grants.contains(&id) {
                        grant.removal_indexes.push(node_index);
                    }
                }
            }
        }
    }

    /// Returns the maximal operations among those that affect the members. Leaving out the others keeps a removed
    /// member's operations, which few devices store, from becoming dependencies.
    fn find_heads(&self) -> View {
        let mut is_ancestor = vec![false; self.nodes.len()];
        let mut heads = View::new();
        for (index, node) in self.nodes.iter().enumerate().rev() {
            let is_removal =
                matches!(&node.payload().action, Action::ChangeMembers { removals, .. } if !removals.is_empty());
            let is_head = !is_ancestor[index] && (self.current.is_effective[index] || (node.is_valid && is_removal));
            if is_head {
                heads.push(node.id);
            }
            if is_head || is_ancestor[index] {
                node.parents.iter().for_each(|&parent| is_ancestor[parent] = true);
            }
        }
        heads.sort();
        heads
    }

    fn evaluate_view(&self, view: &[MembershipId]) -> Option<Arc<Evaluation>> {
        if view == self.heads {
            return Some(self.current.clone());
        }
        let mut cached_views = self.cached_views.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, evaluation)) = cached_views.iter().find(|entry| entry.0 == view) {
            return Some(evaluation.clone());
        }
        let mut is_included = vec![false; self.nodes.len()];
        for head in view {
            is_included[*self.node_indexes.get(head)?] = true;
        }
        for (index, node) in self.nodes.iter().enumerate().rev() {
            if is_included[index] {
                node.parents.iter().for_each(|&parent| is_included[parent] = true);
            }
        }
        let evaluation = Arc::new(self.evaluate(is_included));
        cached_views.insert(0, (view.to_vec(), evaluation.clone()));
        cached_views.truncate(MAX_CACHED_VIEW_COUNT);
        Some(evaluation)
    }

    fn evaluate(&self, is_included: Vec<bool>) -> Evaluation {
        let mut evaluation = Evaluation { is_included, is_effective: vec![false; self.nodes.len()] };
        for (index, node) in self.nodes.iter().enumerate() {
            let roles = list_required_roles(node.payload());
            evaluation.is_effective[index] = evaluation.is_included[index]
                && node.copies.iter().any(|copy| roles.iter().all(|&role| self.is_authorized(copy, role, &evaluation)));
        }
        evaluation
    }

    /// Whether an effective grant that `header` names gives its author `role`, and is not cut off before it.
    fn is_authorized(&self, header: &Header, role: Role, evaluation: &Evaluation) -> bool {
        let author = header.payload.identity.author;
        self.list_grants(author, role).any(|grant| {
            if !evaluation.is_effective[grant.node_index] || !header.payload.authorization.contains(&self.get_id(grant))
            {
                return false;
            }
            let removals =
                self.list_deciding_removals(author, grant, evaluation, header.payload.is_membership_operation());
            removals.is_empty() || removals.iter().any(|removal| self.is_spared(header, removal))
        })
    }

    /// The removals whose cutoffs apply to `grant`. An account's own count only if no other account removed it, because
    /// it could otherwise lift its removal by leaving with an unlimited cutoff.
    ///
    /// A pending removal of another account counts for membership operations, so that sealing it does not change the
    /// recipients of the pending operations after it.
    fn list_deciding_removals(
        &self,
        account_id: AccountId,
        grant: &Grant,
        evaluation: &Evaluation,
        is_for_membership: bool,
    ) -> Vec<&Header> {
        let indexes = grant.removal_indexes.iter().filter(|&&index| evaluation.is_included[index]);
        let removals = indexes.flat_map(|&index| &self.nodes[index].copies).map(Arc::as_ref);
        let (mut own, mut others): (Vec<_>, Vec<_>) =
            removals.partition(|removal| removal.payload.identity.author == account_id);
        own.retain(|removal| !removal.is_pending());
        others.retain(|removal| is_for_membership || !removal.is_pending());
        if others.is_empty() { own } else { others }
    }

    /// Whether `removal` leaves `header` in effect. An admin cannot have applied messages from before it joined, so
    /// its cutoff says nothing about them.
    fn is_spared(&self, header: &Header, removal: &Header) -> bool {
        let Dot { stream, counter } = header.dot();
        removal.placement.cutoff.iter().any(|limit| limit.stream == stream && counter <= limit.counter)
            || (stream.lane == Lane::Message
                && header.position().timestamp < removal.placement.timestamp
                && self.is_in_audience(&header.payload.audience, removal.payload.identity.author) == Some(false))
    }

    fn collect_members(&self, evaluations: &[Arc<Evaluation>]) -> Arc<[AccountId]> {
        let is_member = |account_id: &AccountId| evaluations.iter().all(|view| self.is_member_in(*account_id, view));
        self.grants.keys().copied().filter(is_member).collect()
    }

    fn is_member_in(&self, account_id: AccountId, evaluation: &Evaluation) -> bool {
        self.list_live_grants(account_id, Role::Member, evaluation).next().is_some()
    }

    fn list_live_grants(
        &self,
        account_id: AccountId,
        role: Role,
        evaluation: &Evaluation,
    ) -> impl Iterator<Item = &Grant> {
        self.list_grants(account_id, role).filter(|grant| {
            evaluation.is_effective[grant.node_index]
                && !grant.removal_indexes.iter().any(|&index| evaluation.is_included[index])
        })
    }

    fn list_grants(&self, account_id: AccountId, role: Role) -> impl Iterator<Item = &Grant> {
        self.grants.get(&account_id).into_iter().flatten().filter(move |grant| grant.role == role)
    }

    fn get_id(&self, grant: &Grant) -> MembershipId {
        self.nodes[grant.node_index].id
    }
}

impl Node {
    fn payload(&self) -> &Payload {
        &self.copies[0].payload
    }

    fn list_sealed_copies(&self) -> impl Iterator<Item = &Header> {
        self.copies.iter().map(Arc::as_ref).filter(|copy| !copy.is_pending())
    }
}

/// Returns the roles that the author of a membership operation needs.
pub(crate) fn list_required_roles(payload: &Payload) -> &'static [Role] {
    match &payload.action {
        Action::CreateGroup { .. } => &[],
        Action::ChangeMembers { add_members, add_admins, removals }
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
