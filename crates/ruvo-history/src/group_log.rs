//! The members, admins and policy of a *logged group* at every version of its log.
//!
//! The relay orders the log, and [`GroupState::apply`](ruvo_protocol::GroupState::apply) validates it. This module only
//! indexes the effects of valid entries. An operation's view is the hash of one entry, so no later entry changes whether
//! it counts or whom it addresses. That also holds for an entry that a restored relay has lost, which stays in a *branch*.

mod branches;
mod entry;
mod imports;
mod intent;
mod roster;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

pub(crate) use branches::{Branch, LostChanges};
pub(crate) use entry::list_admin_ranks;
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
    branches: Vec<Arc<Branch>>,
    lost_changes: LostChanges,
    /// The version of its import, or 0.
    import_version: u64,
}

/// One view of an audience.
struct ResolvedView<'a> {
    /// The relay's log or a branch.
    log: &'a GroupLog,
    version: u64,
    /// Its exclusions and inclusions.
    accounts: BTreeSet<&'a MembershipId>,
}

impl ResolvedView<'_> {
    fn contains(&self, account_id: AccountId) -> bool {
        (self.log.is_member_at(account_id, self.version)
            || self.accounts.contains(&MembershipId::from_inclusion(account_id)))
            && !self.accounts.contains(&MembershipId::from_exclusion(account_id))
    }
}

impl GroupLog {
    pub fn push(&mut self, entry: Arc<GroupLogEntry>) {
        let (version, changes) = (self.version() + 1, &entry.changes);
        update_terms(&mut self.member_terms, version, &changes.added, &changes.removed);
        let former_admin_ids = [&changes.removed[..], &changes.demoted].concat();
        update_terms(&mut self.admin_terms, version, &changes.promoted, &former_admin_ids);
        self.policies.extend(changes.policy.map(|policy| (version, policy)));
        self.roster.apply(changes);
        if let Some(import) = &entry.import {
            self.roster.set_imported_ranks(&list_admin_ranks(import));
            self.import_version = version;
        }
        self.versions.insert(entry.hash, version);
        self.entries.push(entry);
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

    /// The number of accounts that are or were members.
    pub fn count_accounts(&self) -> usize {
        self.member_terms.len()
    }

    /// A measure of the memory that the log takes.
    pub fn compute_weight(&self) -> usize {
        self.list_logs().map(|log| log.entries.len() + log.member_terms.len()).sum()
    }

    /// Returns the view of `version`. That of version 0 is empty.
    pub fn build_view(&self, version: u64) -> View {
        View::from_iter(self.find_entry(version).map(|entry| entry.hash))
    }

    /// Returns the view of the last version, with the changes of members that the log still lacks.
    pub fn build_current_view(&self) -> View {
        let exclusions = self.lost_changes.removed.iter().copied().map(MembershipId::from_exclusion);
        let inclusions = self.lost_changes.included.iter().copied().map(MembershipId::from_inclusion);
        self.build_view(self.version()).into_iter().chain(exclusions).chain(inclusions).collect()
    }

    /// Returns the accounts of [`Self::build_current_view`], ascending.
    pub fn list_current_members(&self) -> Arc<[AccountId]> {
        self.list_audience(&[self.build_current_view()]).unwrap_or_default()
    }

    /// Whether views that have `id` can be resolved.
    pub fn contains(&self, id: &MembershipId) -> bool {
        id.is_account() || self.list_logs().any(|log| log.versions.contains_key(id))
    }

    /// Returns the version of the entry `hash`, unless that is unknown or only in a branch.
    pub fn find_entry_version(&self, hash: &[u8]) -> Option<u64> {
        self.versions.get(&MembershipId(hash.try_into().ok()?)).copied()
    }

    /// Returns the last version of this log that `view` includes, or `None` if one of its hashes is unknown.
    pub fn find_version(&self, view: &View) -> Option<u64> {
        self.resolve_view(view).map(|view| view.version.min(self.count_common_entries(view.log)))
    }

    /// Returns the accounts that are members in all views of `audience`, ascending, or `None` if a view is unknown.
    pub fn list_audience(&self, audience: &[View]) -> Option<Arc<[AccountId]>> {
        let views = self.resolve_audience(audience)?;
        let (log, version) = views.first().map_or((self, 0), |view| (view.log, view.version));
        let mut account_ids: Vec<_> = match version == log.version() {
            true => log.roster.list_members().collect(),
            false => log.member_terms.keys().copied().collect(),
        };
        account_ids
            .extend(views.first().iter().flat_map(|it| &it.accounts).filter_map(|id| id.find_included_account()));
        account_ids.sort();
        account_ids.dedup();
        Some(account_ids.into_iter().filter(|&id| views.iter().all(|view| view.contains(id))).collect())
    }

    /// Like [`Self::list_audience`], for one account.
    pub fn is_in_audience(&self, audience: &[View], account_id: AccountId) -> Option<bool> {
        let views = self.resolve_audience(audience)?;
        Some(!views.is_empty() && views.iter().all(|view| view.contains(account_id)))
    }

    /// Whether `account_id` has `right` in the last view of `audience`, or `None` if a view is unknown.
    pub fn has_right_in(&self, audience: &[View], account_id: AccountId, right: GroupRight) -> Option<bool> {
        let views = self.resolve_audience(audience)?;
        Some(views.last().is_some_and(|view| view.log.has_right_at(account_id, right, view.version)))
    }

    fn resolve_audience<'a>(&'a self, audience: &'a [View]) -> Option<Vec<ResolvedView<'a>>> {
        audience.iter().map(|view| self.resolve_view(view)).collect()
    }

    /// The first element of `view` names its entry. An empty view is that of version 0.
    fn resolve_view<'a>(&'a self, view: &'a View) -> Option<ResolvedView<'a>> {
        let (log, version) = match view.first().filter(|id| !id.is_account()) {
            Some(hash) => self.list_logs().find_map(|log| Some((log, *log.versions.get(hash)?)))?,
            None => (self, 0),
        };
        let accounts: BTreeSet<_> = view.iter().skip(1).collect();
        accounts.iter().all(|id| self.contains(id)).then_some(ResolvedView { log, version, accounts })
    }

    /// Returns this log and those of its branches.
    fn list_logs(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.branches.iter().map(|branch| &branch.log))
    }

    fn is_member_at(&self, account_id: AccountId, version: u64) -> bool {
        self.find_term_start(account_id, version).is_some()
    }

    fn is_admin_at(&self, account_id: AccountId, version: u64) -> bool {
        list_terms(&self.admin_terms, account_id).iter().rev().any(|term| term.contains(&version))
    }

    pub fn has_right_at(&self, account_id: AccountId, right: GroupRight, version: u64) -> bool {
        let policy = self.policies.iter().rfind(|entry| entry.0 <= version).map(|entry| entry.1).unwrap_or_default();
        self.is_member_at(account_id, version) && policy.permits(right, self.is_admin_at(account_id, version))
    }

    pub fn was_added(&self, account_id: AccountId) -> bool {
        self.list_logs().any(|log| log.member_terms.contains_key(&account_id))
            || self.lost_changes.included.contains(&account_id)
    }

    /// The accounts for which [`Self::was_added`] holds, possibly with repetitions.
    pub fn list_added_accounts(&self) -> impl Iterator<Item = AccountId> {
        self.list_logs().flat_map(|log| log.member_terms.keys().copied())
    }

    /// Returns the version that has added the current member `account_id`.
    pub fn find_join_version(&self, account_id: AccountId) -> Option<u64> {
        list_terms(&self.member_terms, account_id).last().filter(|term| term.end == u64::MAX).map(|term| term.start)
    }

    /// If `account_id` was a member at `version`, returns the version that had added it.
    pub fn find_term_start(&self, account_id: AccountId, version: u64) -> Option<u64> {
        list_terms(&self.member_terms, account_id).iter().rfind(|term| term.contains(&version)).map(|term| term.start)
    }

    /// Returns the versions that have added `account_id`, in ascending order.
    pub fn list_join_versions(&self, account_id: AccountId) -> impl DoubleEndedIterator<Item = u64> {
        list_terms(&self.member_terms, account_id).iter().map(|term| term.start)
    }

    /// Returns the version that has first added `account_id`.
    pub fn find_first_join_version(&self, account_id: AccountId) -> Option<u64> {
        list_terms(&self.member_terms, account_id).first().map(|term| term.start)
    }

    /// Whether the current member `account_id` was a member whenever `other_id` was.
    pub fn covers_membership_of(&self, account_id: AccountId, other_id: AccountId) -> bool {
        let covers = |log: &Self| {
            let first_version = log.find_first_join_version(other_id).unwrap_or(u64::MAX);
            log.find_join_version(account_id).is_some_and(|version| version <= first_version)
        };
        covers(self) && self.list_logs().all(|log| covers(log) || !log.member_terms.contains_key(&other_id))
    }

    /// Returns the accounts that were members together with `account_id` at any version.
    pub fn list_accounts_sharing_a_version(&self, account_id: AccountId) -> BTreeSet<AccountId> {
        let mut account_ids = BTreeSet::new();
        for log in self.list_logs() {
            let own_terms = list_terms(&log.member_terms, account_id);
            let overlaps = |term: &Range<u64>| own_terms.iter().any(|own| own.start < term.end && term.start < own.end);
            account_ids.extend(log.member_terms.iter().filter(|(_, terms)| terms.iter().any(overlaps)).map(|it| it.0));
        }
        account_ids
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
