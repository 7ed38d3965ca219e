//! Builds changes of members as version 0.2.0 did. Only tests create them, to evaluate and import groups without a log.

use std::collections::BTreeSet;

use ruvo_protocol::AccountId;

use super::{Membership, list_action_roles};
use crate::error::check_limit;
use crate::{Action, ConversationId, HistoryError, MAX_MEMBER_COUNT, MembershipId, Payload, Removal, Role};

/// What a change of members does to the accounts that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MemberChange {
    Add(Role),
    /// Removing a member also ends its role as an admin.
    Remove(Role),
}

/// An account that acts in a group with `membership`.
#[derive(Clone, Copy)]
pub(crate) struct Author<'a> {
    pub membership: &'a Membership,
    pub conversation_id: ConversationId,
    pub account_id: AccountId,
}

impl Author<'_> {
    /// Fails unless `account_id` is a member with `role`.
    pub fn check_role(self, account_id: AccountId, role: Role) -> Result<(), HistoryError> {
        let Self { membership, conversation_id, .. } = self;
        if membership.heads().is_empty() {
            Err(HistoryError::MissingMembership { conversation_id })
        } else if !membership.has_role(account_id, Role::Member) {
            Err(HistoryError::NotMember { conversation_id, account_id })
        } else if !membership.has_role(account_id, role) {
            Err(HistoryError::NotAdmin { conversation_id, account_id })
        } else {
            Ok(())
        }
    }

    /// Returns the grants that allow the author to create `payload`, or fails if it lacks a role.
    pub fn list_authorization(self, payload: &Payload) -> Result<Vec<MembershipId>, HistoryError> {
        let mut authorization = if list_action_roles(payload).contains(&Role::Admin) {
            self.check_role(self.account_id, Role::Admin)?;
            self.membership.list_admin_authorization(self.account_id)
        } else {
            self.check_role(self.account_id, Role::Member)?;
            self.membership.list_authorization(self.account_id)
        };
        authorization.dedup();
        Ok(authorization)
    }

    /// Returns the action that applies `change` to `account_ids`, or `None` if that would change nothing.
    pub fn plan_change(self, change: MemberChange, account_ids: &[AccountId]) -> Result<Option<Action>, HistoryError> {
        let is_leaving =
            matches!(change, MemberChange::Remove(_)) && account_ids.iter().all(|&id| id == self.account_id);
        if !is_leaving && !self.membership.is_successor(self.account_id) {
            self.check_role(self.account_id, Role::Admin)?;
        }
        let account_ids = BTreeSet::from_iter(account_ids.iter().copied()).into_iter().collect();
        match change {
            MemberChange::Add(role) => self.plan_add(role, account_ids),
            MemberChange::Remove(role) => self.plan_removal(role, &account_ids),
        }
    }

    /// Returns the promotion of the earliest member that `action` leaves alone, if `action` removes all admins.
    pub fn plan_succession(self, action: &Action) -> Option<Action> {
        let membership = self.membership;
        let removed_ids = BTreeSet::from_iter(action.removals().iter().map(|removal| removal.account_id));
        let remaining_ids = membership.members().iter().copied().filter(|account_id| !removed_ids.contains(account_id));
        if !membership.has_role(self.account_id, Role::Admin) || remaining_ids.clone().any(|id| membership.is_admin(id))
        {
            return None;
        }
        Some(Action::from_promotion(vec![membership.find_earliest_member(remaining_ids, &membership.current)?]))
    }

    /// Returns the action of the notice that ends all roles of the deleted `account_id`.
    pub fn plan_deletion_notice(self, account_id: AccountId) -> Result<Action, HistoryError> {
        self.check_role(account_id, Role::Member)?;
        let removals = self.build_removals(&[Role::Member, Role::Admin], &[account_id]);
        Ok(Action::from_removals(removals, true))
    }

    fn plan_add(self, role: Role, mut account_ids: Vec<AccountId>) -> Result<Option<Action>, HistoryError> {
        if role == Role::Admin {
            account_ids.iter().try_for_each(|&account_id| self.check_role(account_id, Role::Member))?;
        }
        // An account that has the role gets another grant, because this device may lack the removal of the first.
        account_ids.retain(|&account_id| account_id != self.account_id);
        if account_ids.is_empty() {
            return Ok(None);
        } else if role == Role::Admin {
            return Ok(Some(Action::from_promotion(account_ids)));
        }
        let mut new_ids = account_ids.clone();
        new_ids.retain(|&account_id| !self.membership.has_role(account_id, role));
        check_limit("member_count", self.membership.members().len() + new_ids.len(), MAX_MEMBER_COUNT)?;
        // A promotion that was concurrent with the account's removal must not take effect now.
        let removals = self.build_removals(&[Role::Admin], &new_ids);
        Ok(Some(Action::ChangeMembers {
            add_members: account_ids,
            add_admins: Vec::new(),
            removals,
            is_provisional: false,
        }))
    }

    fn plan_removal(self, role: Role, account_ids: &[AccountId]) -> Result<Option<Action>, HistoryError> {
        let Self { membership, conversation_id, account_id: author } = self;
        if let Some(&account_id) = account_ids.iter().find(|&&account_id| !membership.may_remove(author, account_id)) {
            return Err(HistoryError::SeniorAdmin { conversation_id, account_id });
        }
        let removals = self.build_removals(list_ended_roles(role), account_ids);
        Ok((!removals.is_empty()).then(|| Action::from_removals(removals, true)))
    }

    fn build_removals(self, roles: &[Role], account_ids: &[AccountId]) -> Vec<Removal> {
        let pairs = account_ids.iter().flat_map(|&account_id| roles.iter().map(move |&role| (account_id, role)));
        let removals = pairs.map(|(account_id, role)| Removal {
            account_id,
            role,
            grants: self.membership.list_unended_grants(account_id, role),
        });
        removals.filter(|removal| !removal.grants.is_empty()).collect()
    }
}

/// Returns the roles that end with `role`.
fn list_ended_roles(role: Role) -> &'static [Role] {
    if role == Role::Member { &[Role::Member, Role::Admin] } else { &[Role::Admin] }
}
