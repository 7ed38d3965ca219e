//! Plans the entries that give the relay's log the changes of witnessed branches.
//!
//! An admin signs them again. Any other member can repeat a removal, by appending its lost entry inside a new one.
//! If nobody does, the members that lack the branch keep that account, and after a timeout so do the others.

use std::collections::BTreeSet;

use bytes::Bytes;
use ruvo_protocol::wire::group_change::Action;
use ruvo_protocol::wire::{GroupChange, LeaveGroup, RepeatRemoval, UpdateGroup};
use ruvo_protocol::{AccountId, GroupAuthor, encode_account_ids};

use crate::group_log::{GroupLog, LostChanges};
use crate::{ConversationId, History, HistoryError, OperationHandle, StoreError, compute_short_hash};

/// The result of [`History::expire_lost_removals`].
#[derive(Debug)]
pub enum LostRemovals {
    /// The device excludes no account for a branch.
    None,
    /// It does until this time of the relay, and shows a gap.
    ExcludedUntil(u64),
    /// Their accounts are members again. These pending operations were not meant for them, and are now no-ops.
    Expired(Vec<OperationHandle>),
}

impl History<'_> {
    /// Returns the actions with which this account can repeat lost changes of the group `id`. Append the first that the
    /// relay does not refuse, and call this again.
    pub fn list_lost_change_actions(&mut self, id: ConversationId) -> Result<Vec<Action>, HistoryError> {
        let (log, author, status) = (self.load_group_log(id)?, self.local_account_id(), self.get_group_log_status(id)?);
        let (roster, lost) = (log.roster(), log.lost_changes());
        if !roster.is_member(author) {
            return Ok(Vec::new());
        }
        let mut actions = if roster.is_admin(author) { list_updates(&log, author, lost) } else { Vec::new() };
        let log_id = self.find_log_id(id)?;
        actions.extend(self.list_removal_repeats(log_id, &log)?);
        let has_removal_head = !status.contains_head && !status.is_outdated() && !status.head.is_member;
        actions.extend((lost.removed.contains(&author) || has_removal_head).then_some(Action::Leave(LeaveGroup {})));
        Ok(actions)
    }

    /// Returns the unsigned entry of the group `id` with `action`, which carries out no intent, or one that must precede it.
    pub fn prepare_lost_change(
        &mut self,
        id: ConversationId,
        author: GroupAuthor<'_>,
        action: Action,
    ) -> Result<GroupChange, HistoryError> {
        Ok(self.load_group_state(id)?.prepare_change(author, action))
    }

    /// Records that this device has repeated all lost changes of the group `id` that it can. Once a removal has remained for
    /// `timeout_ms`, or nobody can repeat it, the device follows the relay's log, as the members without that branch do.
    pub fn expire_lost_removals(
        &mut self,
        id: ConversationId,
        relay_time_ms: u64,
        timeout_ms: u64,
    ) -> Result<LostRemovals, HistoryError> {
        let log_id = self.find_log_id(id)?;
        let (old_membership, log) = (self.load_membership(log_id)?, self.load_group_log(log_id)?);
        let removed_ids = &log.lost_changes().removed;
        if removed_ids.is_empty() || !log.roster().is_member(self.local_account_id()) {
            return Ok(LostRemovals::None);
        }
        let state = self.edit_log_state(log_id)?;
        if !(1..=relay_time_ms).contains(&state.unrepeated_since_ms) {
            state.unrepeated_since_ms = relay_time_ms;
        }
        let expires_at_ms = state.unrepeated_since_ms.saturating_add(timeout_ms);
        if relay_time_ms < expires_at_ms && !removed_ids.iter().all(|&account_id| log.is_irremovable(account_id)) {
            self.changes.conversations.insert(id);
            return Ok(self.flush().map(|()| LostRemovals::ExcludedUntil(expires_at_ms))?);
        }
        state.readmitted_account_ids.extend(removed_ids.iter().map(|account_id| account_id.to_bytes()));
        state.branch_hash =
            Bytes::from_owner(compute_short_hash([&state.branch_hash[..], &relay_time_ms.to_be_bytes()]));
        self.replace_group_log(log_id, &old_membership, GroupLog::clone(&log))?;
        self.undo_pending_operations(id).map(LostRemovals::Expired)
    }

    /// Whether the device excludes an account from the group `id` that other members may keep, and cannot change that.
    pub(in crate::history) fn has_unrepeated_removal(&mut self, id: ConversationId) -> Result<bool, StoreError> {
        let log_id = self.find_log_id(id)?;
        if self.load_conversation(log_id)?.state.log.as_ref().is_none_or(|state| state.unrepeated_since_ms == 0) {
            return Ok(false);
        }
        let log = self.load_group_log(log_id)?;
        Ok(!log.lost_changes().removed.is_empty() && log.roster().is_member(self.local_account_id()))
    }

    fn list_removal_repeats(&self, id: ConversationId, log: &GroupLog) -> Result<Vec<Action>, StoreError> {
        let (roster, mut actions) = (log.roster(), Vec::new());
        for branch in log.branches().iter().filter(|branch| branch.is_witnessed) {
            let lost_entries = branch.log.list_entries_after(log.count_common_entries(&branch.log));
            for (index, effect) in lost_entries.iter().enumerate() {
                let remover = effect.author.account_id;
                let is_repeatable = |it: &AccountId| {
                    log.lost_changes().removed.contains(it)
                        && *it != self.local_account_id()
                        && (*it == remover || roster.is_admin(remover) && roster.may_remove(remover, *it))
                };
                let account_ids = encode_account_ids(effect.changes.removed.iter().copied().filter(is_repeatable));
                if account_ids.is_empty() {
                    continue;
                }
                let entry = self.load_signed_entry(id, effect)?;
                let mut repeat = match entry.decode_change().map_err(StoreError::new)?.action {
                    Some(Action::RepeatRemoval(repeat)) => repeat,
                    _ => RepeatRemoval { entry: Some(entry), ..RepeatRemoval::default() },
                };
                for earlier in lost_entries[..index].iter().rev().filter(|it| it.author.account_id == remover) {
                    let change = self.load_signed_entry(id, earlier)?.decode_change().map_err(StoreError::new)?;
                    if change.author_account_id == remover.0[..] {
                        repeat.key_proof.splice(..0, change.key_proof);
                    }
                }
                actions.push(Action::RepeatRemoval(RepeatRemoval { account_ids, ..repeat }));
            }
        }
        Ok(actions)
    }
}

/// Returns an update for each kind of the `lost` changes. The author's own demotion comes last.
fn list_updates(log: &GroupLog, author: AccountId, lost: &LostChanges) -> Vec<Action> {
    let encode_ids = |account_ids: &BTreeSet<AccountId>| {
        encode_account_ids(
            account_ids.iter().copied().filter(|&it| it != author && log.roster().may_remove(author, it)),
        )
    };
    let own_demotion = encode_account_ids(lost.demoted.get(&author).copied());
    let updates = [
        UpdateGroup {
            added_account_ids: encode_ids(&lost.added),
            awaits_state: !lost.added.is_empty(),
            ..Default::default()
        },
        UpdateGroup { promoted_account_ids: encode_ids(&lost.promoted), policy: lost.policy, ..Default::default() },
        UpdateGroup {
            removed_account_ids: encode_ids(&lost.removed),
            demoted_account_ids: encode_ids(&lost.demoted),
            ..Default::default()
        },
        UpdateGroup { demoted_account_ids: own_demotion, ..Default::default() },
    ];
    updates.into_iter().filter(|update| *update != UpdateGroup::default()).map(Action::Update).collect()
}
