//! The changes that the log of an imported group lacks, because they are in another of its logs or in its membership operations.

use std::collections::BTreeMap;
use std::sync::Arc;

use ruvo_protocol::AccountId;
use ruvo_protocol::wire::ImportGroup;

use super::{GroupLog, GroupLogEntry, LostChanges};

impl GroupLog {
    /// The version of its import, or 0 if it has none.
    pub fn import_version(&self) -> u64 {
        self.import_version
    }

    /// Returns its import, with the entry that has it.
    pub fn find_import(&self) -> Option<(&ImportGroup, &GroupLogEntry)> {
        self.find_entry(self.import_version).and_then(|entry| Some((entry.import.as_deref()?, entry)))
    }

    /// Returns the entries after its import.
    pub fn list_entries_after_import(&self) -> &[Arc<GroupLogEntry>] {
        self.list_entries_after(self.import_version)
    }

    /// Returns the `changes` of membership operations, without those of accounts on which an entry has decided.
    pub fn select_undecided_changes(&self, mut changes: LostChanges) -> LostChanges {
        let (member_times, role_times) = self.list_decision_times();
        for account_ids in [&mut changes.removed, &mut changes.included] {
            account_ids.retain(|account_id| !member_times.contains_key(account_id));
        }
        for account_ids in [&mut changes.promoted, &mut changes.demoted] {
            account_ids.retain(|account_id| !role_times.contains_key(account_id));
        }
        changes
    }

    /// Returns the changes of `other`, another log of the same group, that their authors may make here, unless a later entry of
    /// this log has decided on the same account or on the policy. The entries' times order the two logs.
    pub fn compare_log(&self, other: &Self) -> LostChanges {
        let ((member_times, role_times), mut lost) = (self.list_decision_times(), LostChanges::default());
        let policy_time_ms = self.policies.last().and_then(|it| self.find_entry(it.0)).map(|entry| entry.time_ms);
        // A restore can revert a deletion, and members report any other again.
        for entry in other.list_entries_after_import().iter().filter(|entry| !entry.is_deletion) {
            let (author, changes) = (entry.author.account_id, &entry.changes);
            let is_open = |times: &BTreeMap<_, _>, id: &AccountId| times.get(id) < Some(&entry.time_ms);
            let is_admin = self.roster.is_admin(author) && !self.lost_changes.removed.contains(&author);
            let may_remove = |id: AccountId| id == author || (is_admin && self.roster.may_remove(author, id));
            let removed_ids = changes.removed.iter().filter(|&&id| may_remove(id) && !other.roster.is_member(id));
            lost.removed.extend(removed_ids.filter(|id| is_open(&member_times, id)));
            if is_admin && entry.is_update() {
                let added_ids = changes.added.iter().filter(|&&id| other.roster.is_member(id));
                lost.included.extend(added_ids.filter(|id| is_open(&member_times, id)));
                let promoted_ids = changes.promoted.iter().filter(|&&id| other.roster.is_admin(id));
                lost.promoted.extend(promoted_ids.filter(|id| is_open(&role_times, id)));
                let demoted_ids = changes.demoted.iter().filter(|&&id| may_remove(id) && !other.roster.is_admin(id));
                lost.demoted.extend(demoted_ids.filter(|id| is_open(&role_times, id)));
                lost.policy = changes.policy.filter(|_| policy_time_ms < Some(entry.time_ms)).or(lost.policy);
            }
        }
        lost
    }

    /// Returns the time of the last entry after the import that has added or removed each account, and that of the last one
    /// that has promoted, demoted or removed it.
    fn list_decision_times(&self) -> (BTreeMap<AccountId, u64>, BTreeMap<AccountId, u64>) {
        let (mut member_times, mut role_times) = (BTreeMap::new(), BTreeMap::new());
        for entry in self.list_entries_after_import() {
            let (changes, add_time) = (&entry.changes, |&account_id: &AccountId| (account_id, entry.time_ms));
            member_times.extend(changes.added.iter().chain(&changes.removed).map(add_time));
            role_times.extend(changes.promoted.iter().chain(&changes.demoted).chain(&changes.removed).map(add_time));
        }
        (member_times, role_times)
    }
}
