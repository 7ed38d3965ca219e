//! The members of a logged group at one version, and what an intent would change there.

use std::collections::BTreeMap;

use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{GroupPolicy, GroupRight};

use super::{IntentAction, RoleChanges};
use crate::error::check_limit;
use crate::{ConversationId, HistoryError, MAX_MEMBER_COUNT};

/// Unlike a [`GroupState`](ruvo_protocol::GroupState), it also takes changes that are not signed.
#[derive(Clone, Debug, Default)]
pub(crate) struct Roster {
    members: BTreeMap<AccountId, Ranks>,
    last_rank: u64,
    pub policy: GroupPolicy,
}

/// A lower rank is earlier.
#[derive(Clone, Copy, Debug)]
struct Ranks {
    join_rank: u64,
    admin_rank: Option<u64>,
}

impl Roster {
    /// Returns the members, ascending.
    pub fn list_members(&self) -> impl Iterator<Item = AccountId> {
        self.members.keys().copied()
    }

    pub fn is_member(&self, account_id: AccountId) -> bool {
        self.members.contains_key(&account_id)
    }

    pub fn is_admin(&self, account_id: AccountId) -> bool {
        self.find_admin_rank(account_id).is_some()
    }

    /// Whether `author`, if it is an admin, may remove or demote `account_id`.
    pub fn may_remove(&self, author: AccountId, account_id: AccountId) -> bool {
        author == account_id
            || self.find_admin_rank(account_id).is_none_or(|it| self.find_admin_rank(author) < Some(it))
    }

    /// Fails unless `account_id` has `right`.
    pub fn check_right(
        &self,
        id: ConversationId,
        account_id: AccountId,
        right: GroupRight,
    ) -> Result<(), HistoryError> {
        self.check_role(id, account_id, !self.policy.permits(right, false))
    }

    /// Fails unless `account_id` is a member, and an admin if `needs_admin`.
    pub fn check_role(
        &self,
        conversation_id: ConversationId,
        account_id: AccountId,
        needs_admin: bool,
    ) -> Result<(), HistoryError> {
        if !self.is_member(account_id) {
            Err(HistoryError::NotMember { conversation_id, account_id })
        } else if needs_admin && !self.is_admin(account_id) {
            Err(HistoryError::NotAdmin { conversation_id, account_id })
        } else {
            Ok(())
        }
    }

    /// Applies valid `changes`. Without an admin, the earliest member becomes one.
    pub fn apply(&mut self, changes: &RoleChanges) {
        changes.removed.iter().for_each(|account_id| _ = self.members.remove(account_id));
        for &account_id in &changes.added {
            self.last_rank += 1;
            self.members.insert(account_id, Ranks { join_rank: self.last_rank, admin_rank: None });
        }
        self.last_rank += 1;
        self.set_admin_rank(&changes.demoted, None);
        self.set_admin_rank(&changes.promoted, Some(self.last_rank));
        self.policy = changes.policy.unwrap_or(self.policy);
        if !changes.removed.is_empty() && self.members.values().all(|ranks| ranks.admin_rank.is_none()) {
            self.set_admin_rank(self.find_earliest_member(&[]).as_slice(), Some(self.last_rank));
        }
    }

    /// Gives the admins of an import their `ranks`, which [`Self::apply`] has made equal.
    pub fn set_imported_ranks(&mut self, ranks: &BTreeMap<AccountId, u32>) {
        for (&account_id, &rank) in ranks {
            self.set_admin_rank(&[account_id], Some(self.last_rank + u64::from(rank)));
        }
        self.last_rank += u64::from(u32::MAX);
    }

    /// Returns what `action` of `author` changes in the group `id`. It leaves out what is already the case.
    pub fn plan(
        &self,
        id: ConversationId,
        author: AccountId,
        action: &IntentAction,
    ) -> Result<RoleChanges, HistoryError> {
        let select = |account_ids: &[AccountId], is_selected: &dyn Fn(AccountId) -> bool| -> Vec<_> {
            account_ids.iter().copied().filter(|&account_id| is_selected(account_id)).collect()
        };
        let mut changes = RoleChanges::default();
        match action {
            IntentAction::Create(ids) => {
                (changes.added, changes.promoted) = ([&[author], &ids[..]].concat(), vec![author])
            }
            IntentAction::Add(ids) => changes.added = select(ids, &|it| !self.is_member(it)),
            IntentAction::Remove(ids) | IntentAction::RemoveDeleted(ids) => {
                changes.removed = select(ids, &|it| self.is_member(it))
            }
            IntentAction::Promote(ids) => changes.promoted = select(ids, &|it| !self.is_admin(it)),
            IntentAction::Demote(ids) => changes.demoted = select(ids, &|it| self.is_admin(it)),
            IntentAction::SetPolicy(policy) => changes.policy = Some(*policy),
        }
        match action {
            IntentAction::Create(_) => {}
            // A member that has already given up a role has nothing left to do.
            IntentAction::Remove(ids) | IntentAction::Demote(ids) if ids[..] == [author] => {}
            IntentAction::RemoveDeleted(_) => self.check_role(id, author, false)?,
            _ => self.check_admin_changes(id, author, &changes)?,
        }
        if changes.demoted.contains(&author) && self.ends_last_admin(&changes) {
            match self.find_successor(&changes, &[]) {
                Some(successor) => changes.promoted.push(successor),
                None => changes.demoted.retain(|&account_id| account_id != author),
            }
        }
        check_limit("member_count", self.members.len() + changes.added.len(), MAX_MEMBER_COUNT).map(|()| changes)
    }

    /// If `changes` end the role of every present admin, returns the earliest other member that is not among `avoided_ids`.
    pub fn find_successor(&self, changes: &RoleChanges, avoided_ids: &[AccountId]) -> Option<AccountId> {
        let excluded_ids = [&changes.removed[..], &changes.demoted, avoided_ids].concat();
        self.ends_last_admin(changes).then(|| self.find_earliest_member(&excluded_ids))?
    }

    fn ends_last_admin(&self, changes: &RoleChanges) -> bool {
        let mut admin_ids = self.list_members().filter(|&account_id| self.is_admin(account_id));
        admin_ids.all(|account_id| changes.removed.contains(&account_id) || changes.demoted.contains(&account_id))
    }

    fn check_admin_changes(
        &self,
        id: ConversationId,
        author: AccountId,
        changes: &RoleChanges,
    ) -> Result<(), HistoryError> {
        self.check_role(id, author, true)?;
        changes.promoted.iter().try_for_each(|&account_id| self.check_role(id, account_id, false))?;
        match changes.removed.iter().chain(&changes.demoted).find(|&&it| !self.may_remove(author, it)) {
            Some(&account_id) => Err(HistoryError::SeniorAdmin { conversation_id: id, account_id }),
            None => Ok(()),
        }
    }

    fn find_admin_rank(&self, account_id: AccountId) -> Option<u64> {
        self.members.get(&account_id)?.admin_rank
    }

    fn find_earliest_member(&self, excluded_ids: &[AccountId]) -> Option<AccountId> {
        let members = self.members.iter().filter(|(account_id, _)| !excluded_ids.contains(account_id));
        members.min_by_key(|(_, ranks)| ranks.join_rank).map(|(&account_id, _)| account_id)
    }

    fn set_admin_rank(&mut self, account_ids: &[AccountId], admin_rank: Option<u64>) {
        for &account_id in account_ids {
            self.members.entry(account_id).and_modify(|ranks| ranks.admin_rank = admin_rank);
        }
    }
}
