//! The model's membership rules: one function for each term of `docs/membership-graph.md`.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{Action, Dot, Header, Lane, MembershipId, Payload, Role};
use ruvo_protocol::AccountId;

/// A set of membership operations that contains its members' parents.
#[derive(Default)]
pub struct Membership<'a> {
    nodes: BTreeMap<MembershipId, Node<'a>>,
    buffered_copies: Vec<&'a Header>,
    /// The account of the device that stores the set.
    pub local_account_id: Option<AccountId>,
}

/// One membership operation.
#[derive(Clone)]
struct Node<'a> {
    id: MembershipId,
    payload: &'a Payload,
    copies: Vec<&'a Header>,
    proper_ancestors: BTreeSet<MembershipId>,
    depth: usize,
    /// Validity depends only on the ancestors, so it is the same in every view.
    is_valid: bool,
}

/// A role that the operation `source` gives to an account.
#[derive(Clone, Copy)]
struct Grant<'a> {
    source: &'a Node<'a>,
    account_id: AccountId,
    role: Role,
}

impl<'a> Membership<'a> {
    /// Collects the membership operations among `headers` that are not buffered.
    pub fn new(headers: impl Iterator<Item = &'a Header>) -> Self {
        let mut buffered = BTreeMap::<_, Vec<_>>::new();
        for header in headers.filter(|header| is_membership_operation(header)) {
            buffered.entry(header.compute_membership_id()).or_default().push(header);
        }
        let mut membership = Self::default();
        while let Some((&id, _)) = buffered.iter().find(|(_, copies)| membership.contains_all(list_parents(copies[0])))
        {
            let copies = buffered.remove(&id).expect("id is a key of buffered");
            let proper_ancestors = membership.collect_with_ancestors(list_parents(copies[0]));
            let depth = list_parents(copies[0]).map(|id| membership.nodes[id].depth + 1).max().unwrap_or(0);
            let node = Node { id, payload: &copies[0].payload, copies, proper_ancestors, depth, is_valid: false };
            let is_valid = membership.is_valid(&node);
            membership.nodes.insert(id, Node { is_valid, ..node });
        }
        Self { buffered_copies: buffered.into_values().flatten().collect(), ..membership }
    }

    /// Whether none of `ids` is missing or buffered.
    pub fn contains_all<'b>(&self, ids: impl IntoIterator<Item = &'b MembershipId>) -> bool {
        ids.into_iter().all(|id| self.nodes.contains_key(id))
    }

    pub fn contains_valid(&self, id: MembershipId) -> bool {
        self.nodes.get(&id).is_some_and(|node| node.is_valid)
    }

    pub fn is_admin(&self, account_id: AccountId) -> bool {
        self.has_role(account_id, Role::Admin) || self.find_successor() == Some(account_id)
    }

    /// Whether a valid add of `account_id` omits `dot`.
    pub fn is_omitted(&self, account_id: AccountId, dot: Dot) -> bool {
        let mut copies =
            self.list_grants(self.nodes.keys(), account_id, Role::Member).flat_map(|add| &add.source.copies);
        dot.stream.lane == Lane::Control && copies.any(|copy| copy.placement.omitted.contains(dot))
    }

    pub fn has_role(&self, account_id: AccountId, role: Role) -> bool {
        self.list_grants(self.nodes.keys(), account_id, role)
            .any(|grant| self.list_ending_removals(grant).is_empty() && self.is_effective(grant.source))
    }

    /// Whether a valid operation added `account_id` as a member.
    pub fn was_added(&self, account_id: AccountId) -> bool {
        self.list_grants(self.nodes.keys(), account_id, Role::Member).next().is_some()
    }

    pub fn is_authorized(&self, header: &Header) -> bool {
        list_required_roles(&header.payload).iter().all(|&role| {
            self.list_named_grants(&header.payload, role)
                .filter(|&grant| self.is_effective(grant.source) || self.precedes_voiding(header, grant.source))
                .any(|grant| !self.is_cut_off(grant, header))
        })
    }

    /// Returns `None` if a view of `header` is not complete.
    pub fn is_in_audience(&self, account_id: AccountId, header: &Header) -> Option<bool> {
        let views = &header.payload.audience;
        self.contains_all(views.iter().flatten())
            .then(|| views.iter().all(|view| self.restrict_to_view(view).has_role(account_id, Role::Member)))
    }

    fn find_successor(&self) -> Option<AccountId> {
        let account_ids = self.nodes.values().flat_map(|node| match &node.payload.action {
            Action::CreateGroup { members } => [&members[..], &[node.payload.identity.author]].concat(),
            Action::ChangeMembers { add_members, .. } => add_members.clone(),
            _ => Vec::new(),
        });
        let adds: Vec<_> = (account_ids.collect::<BTreeSet<_>>().into_iter())
            .flat_map(|account_id| self.list_grants(self.nodes.keys(), account_id, Role::Member))
            .filter(|&add| self.list_ending_removals(add).is_empty() && self.is_effective(add.source))
            .collect();
        let earliest = adds.iter().min_by_key(|add| (add.source.depth, add.account_id))?;
        (!adds.iter().any(|add| self.has_role(add.account_id, Role::Admin))).then_some(earliest.account_id)
    }

    fn restrict_to_view(&self, view: &[MembershipId]) -> Self {
        Self {
            nodes: self.collect_with_ancestors(view).into_iter().map(|id| (id, self.nodes[&id].clone())).collect(),
            ..Self::default()
        }
    }

    fn collect_with_ancestors<'b>(&self, ids: impl IntoIterator<Item = &'b MembershipId>) -> BTreeSet<MembershipId> {
        ids.into_iter().flat_map(|id| self.nodes[id].proper_ancestors.iter().copied().chain([*id])).collect()
    }

    /// Returns the grants of `role` to `account_id` by the operations `ids`.
    fn list_grants<'b>(
        &'b self,
        ids: impl IntoIterator<Item = &'b MembershipId>,
        account_id: AccountId,
        role: Role,
    ) -> impl Iterator<Item = Grant<'b>> {
        (ids.into_iter().filter_map(|id| self.nodes.get(id)))
            .filter(move |source| source.is_valid && gives_role(source.payload, account_id, role))
            .map(move |source| Grant { source, account_id, role })
    }

    /// Returns the grants of `role` to the author that the authorization of `payload` names.
    fn list_named_grants<'b>(&'b self, payload: &'b Payload, role: Role) -> impl Iterator<Item = Grant<'b>> {
        self.list_grants(&payload.authorization, payload.identity.author, role)
    }

    fn outranks_grant(&self, node: &Node, grant: Grant) -> bool {
        self.list_named_grants(node.payload, Role::Admin)
            .all(|own_grant| grant.source.proper_ancestors.contains(&own_grant.source.id))
    }

    fn is_valid(&self, node: &Node) -> bool {
        let has_required_grants = (list_required_roles(node.payload).iter())
            .all(|&role| self.list_named_grants(node.payload, role).next().is_some());
        let Action::ChangeMembers { removals, .. } = &node.payload.action else { return has_required_grants };
        let is_removed_by_ancestor =
            |grant| node.proper_ancestors.iter().any(|id| self.removes_grant(&self.nodes[id], grant));
        let author = node.payload.identity.author;
        let restrict_to_ancestors = || self.restrict_to_view(&Vec::from_iter(node.proper_ancestors.clone()));
        let lacks_rank = |grant: Grant| {
            !self.list_deleted_before(node).is_empty() && !restrict_to_ancestors().is_in_force(grant.source)
        };
        let is_allowed_promotion = if is_claim(node.payload) {
            restrict_to_ancestors().find_successor() == Some(author)
        } else {
            [Role::Member, Role::Admin].iter().all(|&role| !gives_role(node.payload, author, role))
        };
        has_required_grants
            && is_allowed_promotion
            && (removals.iter())
                .filter(|removal| removal.role == Role::Member && removal.account_id != node.payload.identity.author)
                .flat_map(|removal| self.list_grants(&node.proper_ancestors, removal.account_id, Role::Admin))
                .all(|grant| self.outranks_grant(node, grant) || is_removed_by_ancestor(grant) || lacks_rank(grant))
    }

    fn lists_grant(&self, node: &Node, grant: Grant) -> bool {
        let Action::ChangeMembers { removals, .. } = &node.payload.action else { return false };
        let names_source = |id: &MembershipId| {
            *id == grant.source.id
                || node.proper_ancestors.contains(id)
                    && self.nodes[id].payload.identity == grant.source.payload.identity
        };
        removals.iter().any(|removal| {
            (removal.account_id, removal.role) == (grant.account_id, grant.role)
                && removal.grants.iter().any(names_source)
        })
    }

    fn removes_grant(&self, node: &Node, grant: Grant) -> bool {
        node.is_valid
            && self.lists_grant(node, grant)
            && (grant.role == Role::Member || is_by_grantee(node, grant) || self.outranks_grant(node, grant))
    }

    fn list_witnesses(&self, grant: Grant) -> Vec<&Node<'a>> {
        let is_resignation = |id| is_by_grantee(&self.nodes[id], grant) && self.removes_grant(&self.nodes[id], grant);
        (self.nodes.values())
            .filter(|node| {
                node.is_valid && is_final(node) && !is_by_grantee(node, grant) && self.lists_grant(node, grant)
            })
            .filter(|node| node.proper_ancestors.iter().any(is_resignation))
            .collect()
    }

    fn is_in_force(&self, node: &Node) -> bool {
        let is_usable = |grant: Grant| {
            let mut removals = self.list_final_removals_by_others(grant);
            if removals.is_empty() {
                removals = self.list_witnesses(grant);
            }
            self.is_in_force(grant.source)
                && (removals.is_empty() || removals.iter().any(|removal| removal.proper_ancestors.contains(&node.id)))
        };
        node.is_valid
            && !self.is_refuted(node)
            && (!requires_admin(node.payload) || self.list_named_grants(node.payload, Role::Admin).any(is_usable))
    }

    fn list_deleted_before(&self, node: &Node) -> BTreeSet<AccountId> {
        node.proper_ancestors.iter().filter_map(|id| find_deleted_account(self.nodes[id].payload)).collect()
    }

    fn is_refuted(&self, claim: &Node) -> bool {
        if !is_claim(claim.payload) {
            return false;
        }
        let (claimant, deleted_ids) = (claim.payload.identity.author, self.list_deleted_before(claim));
        let is_concurrent = |node: &&Node| {
            node.id != claim.id
                && !claim.proper_ancestors.contains(&node.id)
                && !node.proper_ancestors.contains(&claim.id)
        };
        let refutes_claim = |node: &Node| {
            let (author, action) = (node.payload.identity.author, &node.payload.action);
            let Action::ChangeMembers { add_admins, removals, .. } = action else { return false };
            let removes_claimant = removals.iter().any(|it| (it.account_id, it.role) == (claimant, Role::Member));
            if deleted_ids.contains(&author) {
                removes_claimant || !add_admins.is_empty()
            } else {
                removes_claimant && author == claimant
            }
        };
        !deleted_ids.is_empty()
            && self.nodes.values().filter(|node| node.is_valid).filter(is_concurrent).any(refutes_claim)
    }

    /// Whether a claim that follows a deletion notice is valid, and with `is_refuted`, refuted.
    pub fn has_claim_after_deletion(&self, is_refuted: bool) -> bool {
        let mut claims = self.nodes.values().filter(|node| node.is_valid && is_claim(node.payload));
        claims.any(|claim| !self.list_deleted_before(claim).is_empty() && self.is_refuted(claim) == is_refuted)
    }

    fn list_ending_removals(&self, grant: Grant) -> Vec<&Node<'a>> {
        self.nodes.values().filter(|node| self.removes_grant(node, grant) && self.is_in_force(node)).collect()
    }

    /// Does not evaluate the grantee's own removals, on which `is_in_force` would recurse without end.
    fn list_final_removals_by_others(&self, grant: Grant) -> Vec<&Node<'a>> {
        (self.nodes.values())
            .filter(|node| is_final(node) && !is_by_grantee(node, grant))
            .filter(|node| self.removes_grant(node, grant) && self.is_in_force(node))
            .collect()
    }

    fn is_effective(&self, node: &Node) -> bool {
        self.is_in_force(node) && self.is_authorized(node.copies[0])
    }

    fn list_deciding_removals(&self, grant: Grant) -> Vec<&Node<'a>> {
        let mut removals = self.list_final_removals_by_others(grant);
        if removals.is_empty() {
            removals.extend(self.list_ending_removals(grant).into_iter().filter(|node| is_final(node)));
        }
        removals
    }

    /// Returns the copies of the deciding removals, including the buffered confirmations that count on this device.
    fn list_deciding_copies(&self, grant: Grant) -> Vec<&'a Header> {
        let is_usable = |admin_grant: Grant| {
            self.is_in_force(admin_grant.source)
                && self.list_final_removals_by_others(admin_grant).is_empty()
                && self.list_witnesses(admin_grant).is_empty()
        };
        let confirms_removal = |copy: &&Header| {
            let Action::ChangeMembers { add_members, add_admins, removals, is_provisional: false } =
                &copy.payload.action
            else {
                return false;
            };
            add_members.is_empty()
                && add_admins.is_empty()
                && self.local_account_id == Some(grant.account_id)
                && copy.payload.identity.author != grant.account_id
                && removals.iter().any(|it| {
                    (it.account_id, it.role, it.role) == (grant.account_id, grant.role, Role::Member)
                        && it.grants.contains(&grant.source.id)
                })
                && !self.list_ending_removals(grant).is_empty()
                && (copy.payload.authorization.iter().any(|id| !self.nodes.contains_key(id))
                    || self.list_named_grants(&copy.payload, Role::Admin).any(is_usable))
        };
        let buffered: Vec<_> = self.buffered_copies.iter().copied().filter(confirms_removal).collect();
        let mut removals = self.list_deciding_removals(grant);
        removals.retain(|removal| buffered.is_empty() || !is_by_grantee(removal, grant));
        removals.iter().flat_map(|removal| &removal.copies).copied().chain(buffered).collect()
    }

    /// Whether `add` is a missed add that still authorizes `header`.
    fn precedes_voiding(&self, header: &Header, add: &Node) -> bool {
        let grants = [Role::Member, Role::Admin].into_iter().flat_map(|role| self.list_named_grants(add.payload, role));
        let grants: Vec<_> = grants.collect();
        if is_membership_operation(header) || !grants.iter().all(|grant| self.is_effective(grant.source)) {
            return false;
        }
        let removals: Vec<_> = grants.into_iter().flat_map(|grant| self.list_deciding_copies(grant)).collect();
        let mut copies = removals.iter();
        copies.clone().any(|copy| !copy.placement.is_cutoff_complete)
            && copies.all(|copy| add.copies.iter().any(|add| add.placement.timestamp < copy.placement.timestamp))
            && self.spares_operation(&removals, header)
    }

    fn is_cut_off(&self, grant: Grant, header: &Header) -> bool {
        let removals = self.list_deciding_removals(grant);
        let are_own = removals.iter().all(|removal| is_by_grantee(removal, grant));
        if !is_membership_operation(header) {
            return !self.spares_operation(&self.list_deciding_copies(grant), header);
        }
        let is_known_to = |removal: &&Node| removal.proper_ancestors.contains(&header.compute_membership_id());
        if !are_own {
            return !removals.iter().any(is_known_to);
        }
        let is_exempt = requires_admin(&header.payload)
            && (self.list_named_grants(&header.payload, Role::Admin))
                .all(|admin_grant| !self.list_final_removals_by_others(admin_grant).is_empty());
        !is_exempt && !removals.iter().all(is_known_to)
    }

    fn spares_operation(&self, removals: &[&Header], header: &Header) -> bool {
        let (dot, mut copies) = (header.dot(), removals.iter());
        let mut cutoffs = copies.clone().flat_map(|copy| &copy.placement.cutoff);
        cutoffs.any(|cutoff| cutoff.stream == dot.stream && cutoff.counter >= dot.counter)
            || copies.all(|copy| {
                let is_excluded = copy.placement.is_cutoff_complete
                    && self.is_in_audience(copy.payload.identity.author, header) != Some(false);
                header.placement.timestamp < copy.placement.timestamp && !is_excluded
            })
    }
}

pub fn is_membership_operation(header: &Header) -> bool {
    match header.payload.action {
        Action::CreateGroup { .. } | Action::ChangeMembers { .. } => true,
        Action::NoOp => header.payload.lane == Lane::Control && header.payload.direct_peer.is_none(),
        _ => false,
    }
}

/// Returns the operations that the views and the authorization of `header` list.
pub fn list_parents(header: &Header) -> impl Iterator<Item = &MembershipId> {
    header.payload.audience.iter().flatten().chain(&header.payload.authorization)
}

fn list_required_roles(payload: &Payload) -> &'static [Role] {
    match &payload.action {
        _ if payload.direct_peer.is_some() || payload.lane == Lane::Private => &[],
        Action::CreateGroup { .. } | Action::Delete { .. } => &[],
        _ if find_deleted_account(payload).is_some() => &[],
        _ if is_claim(payload) => &[Role::Member],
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

fn is_claim(payload: &Payload) -> bool {
    matches!(&payload.action, Action::ChangeMembers { add_members, add_admins, removals, .. }
        if add_members.is_empty() && removals.is_empty() && *add_admins == [payload.identity.author])
}

/// Returns the account that `payload` names, if it is a deletion notice.
fn find_deleted_account(payload: &Payload) -> Option<AccountId> {
    let Action::ChangeMembers { add_members, add_admins, removals, is_provisional: true } = &payload.action else {
        return None;
    };
    let account_ids = BTreeSet::from_iter(removals.iter().map(|removal| removal.account_id));
    let has_only_removals = add_members.is_empty() && add_admins.is_empty() && payload.authorization.is_empty();
    account_ids.first().copied().filter(|_| has_only_removals && account_ids.len() == 1)
}

fn is_final(node: &Node) -> bool {
    !matches!(node.payload.action, Action::ChangeMembers { is_provisional: true, .. })
}

fn requires_admin(payload: &Payload) -> bool {
    list_required_roles(payload).contains(&Role::Admin)
}

/// Whether `payload` lists `account_id` for `role`, regardless of its validity.
pub fn gives_role(payload: &Payload, account_id: AccountId, role: Role) -> bool {
    match (&payload.action, role) {
        (Action::CreateGroup { .. }, _) if payload.identity.author == account_id => true,
        (Action::CreateGroup { members }, Role::Member) => members.contains(&account_id),
        (Action::ChangeMembers { add_members, .. }, Role::Member) => add_members.contains(&account_id),
        (Action::ChangeMembers { add_admins, .. }, Role::Admin) => add_admins.contains(&account_id),
        _ => false,
    }
}

fn is_by_grantee(node: &Node, grant: Grant) -> bool {
    node.payload.identity.author == grant.account_id
}
