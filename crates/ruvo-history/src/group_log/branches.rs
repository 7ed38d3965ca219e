//! The entries that a restored relay has lost, and the changes of theirs that its log still lacks.

use std::collections::BTreeSet;
use std::sync::Arc;

use ruvo_protocol::AccountId;
use ruvo_protocol::wire::GroupPolicy;

use super::{GroupLog, list_terms};

/// A valid log that ends with an entry which the relay's log lacks.
#[derive(Debug)]
pub(crate) struct Branch {
    /// From the first entry on.
    pub log: GroupLog,
    /// Whether a device of this account has seen it on the relay. Any former admin can sign another, so that one changes no
    /// member, and only resolves the views that name it.
    pub is_witnessed: bool,
}

/// What the witnessed branches have changed, unless the relay's log has decided on the same account or policy since.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct LostChanges {
    /// It includes the members that a removed account has added in the relay's log.
    pub removed: BTreeSet<AccountId>,
    /// This, `promoted` and `policy` have only the local account's changes.
    pub added: BTreeSet<AccountId>,
    pub promoted: BTreeSet<AccountId>,
    pub demoted: BTreeSet<AccountId>,
    pub policy: Option<GroupPolicy>,
    /// The part of `added` that an imported group has outside its log. Any admin repeats it, and senders address it meanwhile.
    pub included: BTreeSet<AccountId>,
}

impl GroupLog {
    /// Replaces the branches on a device of `local_account_id`. Call it again after a [`Self::push`].
    pub fn set_branches(&mut self, branches: Vec<Arc<Branch>>, local_account_id: AccountId) {
        self.lost_changes = LostChanges::default();
        let witnessed_branches = branches.iter().filter(|branch| branch.is_witnessed);
        self.add_lost_changes(witnessed_branches.map(|it| self.compare_branch(&it.log, local_account_id)).collect());
        self.branches = branches;
    }

    /// Adds those of `changes` to the lost ones that would have an effect. A removal overrides any other.
    pub fn add_lost_changes(&mut self, changes: Vec<LostChanges>) {
        let (all, roster) = (&mut self.lost_changes, &self.roster);
        for LostChanges { removed, added, promoted, demoted, policy, included } in changes {
            all.removed.extend(removed);
            all.added.extend(added.iter().chain(&included));
            all.included.extend(included);
            all.promoted.extend(promoted);
            all.demoted.extend(demoted);
            all.policy = policy.or(all.policy);
        }
        all.added.retain(|it| !roster.is_member(*it) && !all.removed.contains(it));
        all.included.retain(|it| all.added.contains(it));
        all.promoted.retain(|it| roster.is_member(*it) && !roster.is_admin(*it));
        all.promoted.retain(|it| !all.removed.contains(it) && !all.demoted.contains(it));
        all.demoted.retain(|it| roster.is_admin(*it) && !all.removed.contains(it));
        all.removed.retain(|it| roster.is_member(*it));
        all.policy = all.policy.filter(|&policy| policy != roster.policy);
    }

    /// Stops excluding `account_ids`, although a branch has removed them.
    pub fn readmit_members(&mut self, account_ids: &[AccountId]) {
        self.lost_changes.removed.retain(|account_id| !account_ids.contains(account_id));
    }

    /// Whether `account_id`, whose removal was lost, has signed an entry since the fork, and no admin may remove it. It then does
    /// not leave by itself either.
    pub fn is_irremovable(&self, account_id: AccountId) -> bool {
        let branches = self.branches.iter().filter(|branch| branch.is_witnessed);
        let fork_version = branches.map(|branch| self.count_common_entries(&branch.log)).max().unwrap_or(0);
        let mut admin_ids = self.roster.list_members().filter(|&it| self.roster.is_admin(it));
        self.list_entries_after(fork_version).iter().any(|entry| entry.author.account_id == account_id)
            && admin_ids.all(|it| self.lost_changes.removed.contains(&it) || !self.roster.may_remove(it, account_id))
    }

    pub fn branches(&self) -> &[Arc<Branch>] {
        &self.branches
    }

    pub fn lost_changes(&self) -> &LostChanges {
        &self.lost_changes
    }

    /// Returns the length of the common prefix with `other`.
    pub fn count_common_entries(&self, other: &Self) -> u64 {
        other.entries.partition_point(|entry| self.versions.contains_key(&entry.hash)) as u64
    }

    /// Returns the version through which `account_id` may read this log: its last removal, or the end for a member.
    pub fn find_last_readable_version(&self, account_id: AccountId) -> u64 {
        list_terms(&self.member_terms, account_id).last().map_or(0, |term| term.end.min(self.version()))
    }

    /// Returns the changes of `branch` after the fork, without those that this log's later entries override.
    fn compare_branch(&self, branch: &Self, local_account_id: AccountId) -> LostChanges {
        let (fork_version, mut lost) = (self.count_common_entries(branch), LostChanges::default());
        let lost_entries = branch.list_entries_after(fork_version);
        // A restore can revert a deletion too, and members report any other again.
        for entry in lost_entries.iter().filter(|entry| !entry.is_deletion && entry.import.is_none()) {
            lost.removed.extend(entry.changes.removed.iter().filter(|&&it| !branch.roster.is_member(it)));
            lost.demoted.extend(entry.changes.demoted.iter().filter(|&&it| !branch.roster.is_admin(it)));
            // Another account's grant may be from a former admin or a stolen key, which a repetition would make valid.
            if entry.author.account_id == local_account_id {
                lost.added.extend(entry.changes.added.iter().filter(|&&it| branch.roster.is_member(it)));
                lost.promoted.extend(entry.changes.promoted.iter().filter(|&&it| branch.roster.is_admin(it)));
                lost.policy = entry.changes.policy.or(lost.policy);
            }
        }
        let lost_intent_ids: BTreeSet<_> = lost_entries.iter().filter_map(|entry| entry.intent_id).collect();
        for entry in self.list_entries_after(fork_version.max(self.import_version)) {
            let changes = &entry.changes;
            changes.removed.iter().for_each(|it| _ = lost.added.remove(it));
            changes.removed.iter().chain(&changes.demoted).for_each(|it| _ = lost.promoted.remove(it));
            if lost.removed.contains(&entry.author.account_id) {
                lost.removed.extend(changes.added.iter().filter(|&&it| !branch.roster.is_member(it)));
            // A restored backup can sign an intent again that the branch has carried out and then overridden.
            } else if entry.intent_id.is_none_or(|id| !lost_intent_ids.contains(&id)) {
                changes.added.iter().for_each(|it| _ = lost.removed.remove(it));
                changes.promoted.iter().for_each(|it| _ = lost.demoted.remove(it));
                lost.policy = lost.policy.filter(|_| changes.policy.is_none());
            }
        }
        lost
    }
}
