//! The members, admins and policy of a *logged group* at every version of its log.
//!
//! The relay orders the log, and [`GroupState::apply`](ruvo_protocol::GroupState::apply) validates it. This module only
//! indexes the effects of valid entries. An operation's view is the hash of one entry, so no later entry changes whether
//! it counts or whom it addresses.

mod entry;
mod intent;
mod roster;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

pub use entry::{GroupLogEntry, RoleChanges};
use foldhash::HashMap;
pub(crate) use intent::{Intent, IntentAction};
pub(crate) use roster::Roster;
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{GroupPolicy, GroupRight};

use crate::{MembershipId, View};

/// The versions at which each account has a role, ascending. A current role ends at `u64::MAX`.
type Terms = BTreeMap<AccountId, Vec<Range<u64>>>;

/// The stored entries of one group. A version is the number of entries.
#[derive(Clone, Debug, Default)]
pub(crate) struct GroupLog {
    entries: Vec<Arc<GroupLogEntry>>,
    versions: HashMap<MembershipId, u64>,
    member_terms: Terms,
    admin_terms: Terms,
    /// Each with the version from which it applies.
    policies: Vec<(u64, GroupPolicy)>,
    roster: Roster,
}

impl GroupLog {
    pub fn push(&mut self, entry: GroupLogEntry) {
        let (version, changes) = (self.version() + 1, &entry.changes);
        update_terms(&mut self.member_terms, version, &changes.added, &changes.removed);
        let former_admin_ids = [&changes.removed[..], &changes.demoted].concat();
        update_terms(&mut self.admin_terms, version, &changes.promoted, &former_admin_ids);
        self.policies.extend(changes.policy.map(|policy| (version, policy)));
        self.roster.apply(changes);
        self.versions.insert(entry.hash, version);
        self.entries.push(Arc::new(entry));
    }

    pub fn version(&self) -> u64 {
        self.entries.len() as u64
    }

    /// Returns the entries after `version`.
    pub fn list_entries_after(&self, version: u64) -> &[Arc<GroupLogEntry>] {
        self.entries.get(version as usize..).unwrap_or_default()
    }

    /// Returns the entry that has `version`.
    pub fn find_entry(&self, version: u64) -> Option<&GroupLogEntry> {
        self.entries.get((version as usize).checked_sub(1)?).map(Arc::as_ref)
    }

    /// The current members and policy.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// A measure of the memory that the log takes.
    pub fn compute_weight(&self) -> usize {
        self.entries.len() + self.member_terms.len()
    }

    /// Returns the view of `version`. That of version 0 is empty.
    pub fn build_view(&self, version: u64) -> View {
        View::from_iter(self.find_entry(version).map(|entry| entry.hash))
    }

    pub fn contains(&self, id: &MembershipId) -> bool {
        self.versions.contains_key(id)
    }

    /// Returns the version of `view`, or `None` if the log lacks one of its hashes.
    pub fn find_version(&self, view: &View) -> Option<u64> {
        view.iter().try_fold(0, |version, id| Some(version.max(*self.versions.get(id)?)))
    }

    /// Returns the versions of the views of `audience`, or `None` if one of them is unknown.
    pub fn list_versions(&self, audience: &[View]) -> Option<Vec<u64>> {
        audience.iter().map(|view| self.find_version(view)).collect()
    }

    /// Returns the accounts that are members in all views of `audience`, ascending, or `None` if a view is unknown.
    pub fn list_audience(&self, audience: &[View]) -> Option<Arc<[AccountId]>> {
        let (versions, account_ids) = (self.list_versions(audience)?, self.member_terms.keys().copied());
        Some(account_ids.filter(|&id| versions.iter().all(|&version| self.is_member_at(id, version))).collect())
    }

    /// Like [`Self::list_audience`], for one account.
    pub fn is_in_audience(&self, audience: &[View], account_id: AccountId) -> Option<bool> {
        let versions = self.list_versions(audience)?;
        Some(!versions.is_empty() && versions.into_iter().all(|version| self.is_member_at(account_id, version)))
    }

    fn is_member_at(&self, account_id: AccountId, version: u64) -> bool {
        list_terms(&self.member_terms, account_id).iter().rev().any(|term| term.contains(&version))
    }

    fn is_admin_at(&self, account_id: AccountId, version: u64) -> bool {
        list_terms(&self.admin_terms, account_id).iter().rev().any(|term| term.contains(&version))
    }

    pub fn has_right_at(&self, account_id: AccountId, right: GroupRight, version: u64) -> bool {
        let policy = self.policies.iter().rfind(|entry| entry.0 <= version).map(|entry| entry.1).unwrap_or_default();
        self.is_member_at(account_id, version) && policy.permits(right, self.is_admin_at(account_id, version))
    }

    pub fn was_added(&self, account_id: AccountId) -> bool {
        self.member_terms.contains_key(&account_id)
    }

    /// Returns the version that has added the current member `account_id`.
    pub fn find_join_version(&self, account_id: AccountId) -> Option<u64> {
        list_terms(&self.member_terms, account_id).last().filter(|term| term.end == u64::MAX).map(|term| term.start)
    }

    /// Returns the version that has first added `account_id`.
    pub fn find_first_join_version(&self, account_id: AccountId) -> Option<u64> {
        list_terms(&self.member_terms, account_id).first().map(|term| term.start)
    }

    /// Whether the current member `account_id` was a member whenever `other_id` was.
    pub fn covers_membership_of(&self, account_id: AccountId, other_id: AccountId) -> bool {
        let first_version = self.find_first_join_version(other_id).unwrap_or(u64::MAX);
        self.find_join_version(account_id).is_some_and(|version| version <= first_version)
    }

    /// Returns the accounts that were members together with `account_id` at any version, ascending.
    pub fn list_accounts_sharing_a_version(&self, account_id: AccountId) -> Vec<AccountId> {
        let own_terms = list_terms(&self.member_terms, account_id);
        let overlaps = |term: &Range<u64>| own_terms.iter().any(|own| own.start < term.end && term.start < own.end);
        self.member_terms.iter().filter(|(_, terms)| terms.iter().any(overlaps)).map(|(&id, _)| id).collect()
    }

    /// Returns the accounts that were members and are none, ascending.
    pub fn list_former_members(&self) -> impl Iterator<Item = AccountId> {
        self.member_terms.keys().copied().filter(|&account_id| !self.roster.is_member(account_id))
    }
}

fn list_terms(terms: &Terms, account_id: AccountId) -> &[Range<u64>] {
    terms.get(&account_id).map_or(&[], Vec::as_slice)
}

fn update_terms(terms: &mut Terms, version: u64, starting_ids: &[AccountId], ending_ids: &[AccountId]) {
    for account_id in ending_ids {
        if let Some(term) = terms.get_mut(account_id).and_then(|terms| terms.last_mut()) {
            term.end = term.end.min(version);
        }
    }
    for &account_id in starting_ids {
        terms.entry(account_id).or_default().push(version..u64::MAX);
    }
}
