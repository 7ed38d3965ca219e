//! The model's membership rules, computed by plain recursion.

use std::collections::BTreeSet;

use ruvo_history::{Action, Header, Lane, MembershipId, Removal, Role};
use ruvo_protocol::AccountId;

/// A set of membership operations, with all of their copies, that contains its members' parents.
pub struct Membership<'a>(Vec<(MembershipId, &'a Header)>);

impl<'a> Membership<'a> {
    /// Selects the membership operations of `headers` that are not buffered.
    pub fn new(headers: impl Iterator<Item = &'a Header>) -> Self {
        let mut buffered: Vec<_> = headers.filter(|header| is_membership_operation(header)).collect();
        let mut membership = Self(Vec::new());
        while let Some(index) = buffered.iter().position(|header| membership.contains_all(list_parents(header))) {
            let header = buffered.swap_remove(index);
            membership.0.push((header.compute_membership_id(), header));
        }
        membership
    }

    pub fn contains_all<'b>(&self, ids: impl IntoIterator<Item = &'b MembershipId>) -> bool {
        ids.into_iter().all(|id| self.list_copies(*id).next().is_some())
    }

    pub fn has_role(&self, account_id: AccountId, role: Role) -> bool {
        self.0.iter().any(|(id, header)| {
            is_granting(header, account_id, role)
                && self.list_removals(*id, account_id, role).is_empty()
                && self.is_effective(header)
        })
    }

    pub fn was_added(&self, account_id: AccountId) -> bool {
        self.list_grants(account_id, Role::Member).iter().any(|(_, header)| self.is_valid(header))
    }

    /// Whether each role that `header` requires comes from an effective grant that is not cut off for it.
    pub fn is_authorized(&self, header: &Header) -> bool {
        list_required_roles(header).iter().all(|&role| {
            let mut grants = self.list_named_grants(header, role).into_iter();
            grants.any(|(id, grant)| self.is_effective(grant) && !self.is_cut_off(id, role, header))
        })
    }

    /// Whether `account_id` is a member in all views of `header`, or `None` if one of them is incomplete.
    pub fn is_in_audience(&self, account_id: AccountId, header: &Header) -> Option<bool> {
        let views = &header.payload.audience;
        self.contains_all(views.iter().flatten())
            .then(|| views.iter().all(|view| self.select_view(view).has_role(account_id, Role::Member)))
    }

    fn list_copies(&self, id: MembershipId) -> impl Iterator<Item = &'a Header> {
        self.0.iter().filter(move |(other_id, _)| *other_id == id).map(|(_, header)| *header)
    }

    fn select_view(&self, heads: &[MembershipId]) -> Self {
        let mut ids = BTreeSet::new();
        let mut unvisited = heads.to_vec();
        while let Some(id) = unvisited.pop() {
            if ids.insert(id) {
                unvisited.extend(self.list_copies(id).flat_map(list_parents));
            }
        }
        Self(self.0.iter().copied().filter(|(id, _)| ids.contains(id)).collect())
    }

    fn is_ancestor(&self, id: MembershipId, header: &Header) -> bool {
        self.select_view(&list_parents(header).copied().collect::<Vec<_>>()).contains_all([&id])
    }

    /// Returns the valid operations that the authorization of `header` names, and that grant `role` to its author.
    fn list_named_grants(&self, header: &Header, role: Role) -> Vec<(MembershipId, &'a Header)> {
        let mut grants = self.list_grants(header.payload.identity.author, role);
        grants.retain(|(id, grant)| header.payload.authorization.contains(id) && self.is_valid(grant));
        grants
    }

    fn list_grants(&self, account_id: AccountId, role: Role) -> Vec<(MembershipId, &'a Header)> {
        self.0.iter().copied().filter(|(_, header)| is_granting(header, account_id, role)).collect()
    }

    fn outranks(&self, header: &Header, grant_id: MembershipId) -> bool {
        let is_senior = |(id, _): &(_, _)| self.list_copies(grant_id).any(|grant| self.is_ancestor(*id, grant));
        self.list_named_grants(header, Role::Admin).iter().all(is_senior)
    }

    fn is_valid(&self, header: &Header) -> bool {
        let removes_senior_admin = |removal: &Removal| {
            let ancestors = self.select_view(&list_parents(header).copied().collect::<Vec<_>>());
            ancestors.list_grants(removal.account_id, Role::Admin).into_iter().any(|(id, grant)| {
                !self.outranks(header, id)
                    && self.is_valid(grant)
                    && ancestors.list_valid_removals(id, removal.account_id, Role::Admin).is_empty()
            })
        };
        let is_expulsion =
            |removal: &&Removal| removal.role == Role::Member && removal.account_id != header.payload.identity.author;
        list_required_roles(header).iter().all(|&role| !self.list_named_grants(header, role).is_empty())
            && !list_removal_entries(header).iter().filter(is_expulsion).any(removes_senior_admin)
    }

    fn is_effective(&self, header: &Header) -> bool {
        self.is_valid(header) && self.is_authorized(header)
    }

    /// Whether the removals of the valid operation `header` count.
    fn is_in_force(&self, header: &Header) -> bool {
        let author = header.payload.identity.author;
        !list_required_roles(header).contains(&Role::Admin)
            || self.list_named_grants(header, Role::Admin).into_iter().any(|(id, grant)| {
                let mut removals = self.list_valid_removals(id, author, Role::Admin);
                removals.retain(|removal| removal.payload.identity.author != author && self.is_in_force(removal));
                let is_known = |removal: &&Header| self.is_ancestor(header.compute_membership_id(), removal);
                self.is_in_force(grant) && (removals.is_empty() || removals.iter().any(is_known))
            })
    }

    /// Returns the valid operations that list a grant, and that may end it.
    fn list_valid_removals(&self, grant_id: MembershipId, account_id: AccountId, role: Role) -> Vec<&'a Header> {
        let is_ending = |header: &&Header| {
            list_removal_entries(header).iter().any(|removal| {
                removal.account_id == account_id && removal.role == role && removal.grants.contains(&grant_id)
            }) && self.is_valid(header)
                && (role == Role::Member
                    || header.payload.identity.author == account_id
                    || self.outranks(header, grant_id))
        };
        self.0.iter().map(|(_, header)| *header).filter(is_ending).collect()
    }

    /// Returns the operations that end a grant.
    fn list_removals(&self, grant_id: MembershipId, account_id: AccountId, role: Role) -> Vec<&'a Header> {
        let removals = self.list_valid_removals(grant_id, account_id, role);
        removals.into_iter().filter(|header| self.is_in_force(header)).collect()
    }

    fn is_cut_off(&self, grant_id: MembershipId, role: Role, header: &Header) -> bool {
        let author = header.payload.identity.author;
        let removals = self.list_removals(grant_id, author, role);
        let (own, others): (Vec<_>, Vec<_>) =
            removals.into_iter().partition(|removal| removal.payload.identity.author == author);
        if others.is_empty() && is_membership_operation(header) {
            let is_demoted = list_required_roles(header).contains(&Role::Admin)
                && self.list_named_grants(header, Role::Admin).iter().all(|(id, _)| {
                    self.list_removals(*id, author, Role::Admin)
                        .iter()
                        .any(|removal| removal.payload.identity.author != author)
                });
            return !is_demoted && !own.iter().all(|removal| self.is_spared(header, removal));
        }
        let deciding = if others.is_empty() { own } else { others };
        !deciding.is_empty() && !deciding.iter().any(|removal| self.is_spared(header, removal))
    }

    fn is_spared(&self, header: &Header, removal: &Header) -> bool {
        if is_membership_operation(header) {
            return self.is_ancestor(header.compute_membership_id(), removal);
        }
        let dot = header.dot();
        let is_observed =
            removal.placement.cutoff.iter().any(|last| last.stream == dot.stream && last.counter >= dot.counter);
        is_observed
            || header.payload.lane == Lane::Message
                && header.placement.timestamp < removal.placement.timestamp
                && self.is_in_audience(removal.payload.identity.author, header) == Some(false)
    }
}

pub fn is_membership_operation(header: &Header) -> bool {
    match header.payload.action {
        Action::CreateGroup { .. } | Action::ChangeMembers { .. } => true,
        Action::NoOp => header.payload.lane == Lane::Control && header.payload.conversation_id.is_group(),
        _ => false,
    }
}

/// Returns the membership operations that `header` names in its views and its authorization.
pub fn list_parents(header: &Header) -> impl Iterator<Item = &MembershipId> {
    header.payload.audience.iter().flatten().chain(&header.payload.authorization)
}

fn list_removal_entries(header: &Header) -> &[Removal] {
    match &header.payload.action {
        Action::ChangeMembers { removals, .. } => removals,
        _ => &[],
    }
}

fn list_required_roles(header: &Header) -> &'static [Role] {
    let author = header.payload.identity.author;
    if !header.payload.conversation_id.is_group() || header.payload.lane == Lane::Private {
        return &[];
    }
    match &header.payload.action {
        Action::CreateGroup { .. } | Action::Delete { .. } => &[],
        Action::ChangeMembers { add_members, add_admins, removals } => {
            let is_leaving = add_members.is_empty()
                && add_admins.is_empty()
                && removals.iter().all(|removal| removal.account_id == author);
            if is_leaving { &[Role::Member] } else { &[Role::Member, Role::Admin] }
        }
        _ => &[Role::Member],
    }
}

fn is_granting(header: &Header, account_id: AccountId, role: Role) -> bool {
    match (&header.payload.action, role) {
        (Action::CreateGroup { .. }, _) if header.payload.identity.author == account_id => true,
        (Action::CreateGroup { members }, Role::Member) => members.contains(&account_id),
        (Action::ChangeMembers { add_members, .. }, Role::Member) => add_members.contains(&account_id),
        (Action::ChangeMembers { add_admins, .. }, Role::Admin) => add_admins.contains(&account_id),
        _ => false,
    }
}
