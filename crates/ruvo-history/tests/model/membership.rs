//! The model's membership rules, computed by plain recursion.

use std::collections::BTreeSet;

use ruvo_history::{Action, Header, Lane, MembershipId, Role};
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
                && self.is_authorized(header)
        })
    }

    /// Whether each role that `header` requires comes from an effective grant that is not cut off for it.
    pub fn is_authorized(&self, header: &Header) -> bool {
        let author = header.payload.identity.author;
        list_required_roles(header).iter().all(|&role| {
            header.payload.authorization.iter().any(|&id| {
                self.list_copies(id).any(|grant| is_granting(grant, author, role) && self.is_authorized(grant))
                    && !self.is_cut_off(id, role, header)
            })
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

    /// Like [`Self::is_authorized`], as if there were no removals.
    fn is_valid(&self, header: &Header) -> bool {
        let author = header.payload.identity.author;
        list_required_roles(header).iter().all(|&role| {
            let mut grants = header.payload.authorization.iter().flat_map(|&id| self.list_copies(id));
            grants.any(|grant| is_granting(grant, author, role) && self.is_valid(grant))
        })
    }

    /// Returns the valid operations that end a grant.
    fn list_removals(&self, grant_id: MembershipId, account_id: AccountId, role: Role) -> Vec<&'a Header> {
        let is_ending = |header: &&Header| match &header.payload.action {
            Action::ChangeMembers { removals, .. } => removals.iter().any(|removal| {
                removal.account_id == account_id && removal.role == role && removal.grants.contains(&grant_id)
            }),
            _ => false,
        };
        self.0.iter().map(|(_, header)| *header).filter(is_ending).filter(|header| self.is_valid(header)).collect()
    }

    fn is_cut_off(&self, grant_id: MembershipId, role: Role, header: &Header) -> bool {
        let author = header.payload.identity.author;
        let removals = self.list_removals(grant_id, author, role);
        let (own, others): (Vec<_>, Vec<_>) =
            removals.into_iter().partition(|removal| removal.payload.identity.author == author);
        let deciding = if others.is_empty() { own } else { others };
        !deciding.is_empty() && !deciding.iter().any(|removal| self.is_spared(header, removal))
    }

    fn is_spared(&self, header: &Header, removal: &Header) -> bool {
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
