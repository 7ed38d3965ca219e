//! Stores the logs of logged groups. Its submodules build a device's own changes on them:
//!
//! - `intents` keeps the changes of members, admins and policy until they are in the log.
//! - `addressing` gives an operation its audience when it is about to be sealed.
//! - `state_repeats` supplies new members with the conversation state, and `state_keys` ends their gap if no member can.
//! - `branches` keeps the entries that the relay has lost, and `lost_changes` appends their changes again.

mod addressing;
mod branches;
mod intents;
mod lost_changes;
mod state_keys;
mod state_repeats;

use std::sync::Arc;

pub use branches::GroupBranch;
use bytes::Bytes;
pub use intents::IntentStep;
pub(super) use intents::deduplicate;
pub use lost_changes::LostRemovals;
use prost::Message;
use ruvo_protocol::wire::{GroupEntry, GroupHead, GroupPosition, GroupRight};
use ruvo_protocol::{AccountId, GroupError, GroupId, GroupState};
pub use state_keys::{RegisterSummary, StateSummary};
pub use state_repeats::StateRepeatNeed;
pub(super) use state_repeats::build_marker_subject;

use super::History;
use super::state::decode_state;
use crate::group_log::GroupLog;
use crate::membership::Membership;
use crate::{ConversationId, GroupLogEntry, GroupRecordKind, Header, HistoryError, Role, StoreError};

/// How far a device has a group's log.
#[derive(Clone, Debug)]
pub struct GroupLogStatus {
    /// The end of the stored log.
    pub position: GroupPosition,
    /// The account's last known record on its home shard, or the default.
    pub head: GroupHead,
    /// Whether the stored log has the entry that the head names, if any.
    pub contains_head: bool,
    /// Whether that entry is known to be lost: it is in a witnessed branch, or the device has stopped waiting for it.
    is_head_lost: bool,
}

impl GroupLogStatus {
    /// Whether the head names an entry that the device lacks and waits for.
    pub fn is_outdated(&self) -> bool {
        !self.contains_head && !self.is_head_lost
    }
}

impl History<'_> {
    /// Whether `id` is known to be a logged group.
    pub fn has_group_log(&mut self, id: ConversationId) -> Result<bool, StoreError> {
        Ok(id.is_group() && self.load_conversation(id)?.state.log.is_some())
    }

    /// Returns the IDs of all known logs.
    pub fn list_log_ids(&mut self) -> Result<Vec<ConversationId>, HistoryError> {
        let mut ids = self.list_import_log_ids()?;
        for id in self.list_conversation_ids()? {
            ids.extend((self.has_group_log(id)? && !self.is_imported(id)?).then_some(id));
        }
        Ok(ids)
    }

    /// Returns the status of the log `id` or of the one that the group `id` follows, which may be unknown.
    pub fn get_group_log_status(&mut self, id: ConversationId) -> Result<GroupLogStatus, StoreError> {
        let id = self.find_log_id(id)?;
        let state = self.load_conversation(id)?.state.log.clone().unwrap_or_default();
        let position = GroupPosition { version: state.version, hash: state.hash };
        let head: GroupHead = decode_state(state.head)?;
        let (mut contains_head, mut is_head_lost) = (true, state.is_head_abandoned);
        if let Some(GroupPosition { hash, .. }) = head.position.as_ref().filter(|&it| *it != position) {
            let log = self.load_group_log(id)?;
            contains_head = log.find_entry_version(hash).is_some();
            is_head_lost |=
                log.branches().iter().any(|it| it.is_witnessed && it.log.find_entry_version(hash).is_some());
        }
        Ok(GroupLogStatus { position, head, contains_head, is_head_lost })
    }

    /// Stores the account's record of the log `id`. Its group has a gap until its log has that entry.
    pub fn set_group_head(&mut self, id: ConversationId, head: &GroupHead) -> Result<(), HistoryError> {
        self.discard_imports(id)?;
        if self.get_group_log_status(id)?.head != *head {
            let state = self.edit_log_state(id)?;
            (state.head, state.head_missing_since_ms, state.is_head_abandoned) =
                (head.encode_to_vec().into(), 0, false);
            let group_id = self.find_group_id(id)?;
            self.changes.conversations.extend((group_id != id).then_some(group_id));
            self.flush()?;
        }
        Ok(())
    }

    /// Records that the relay's log of the group `id` lacks the entry that the head names. Once that has lasted for
    /// `timeout_ms`, the device continues with the relay's log.
    pub fn record_missing_head(
        &mut self,
        id: ConversationId,
        relay_time_ms: u64,
        timeout_ms: u64,
    ) -> Result<(), HistoryError> {
        let id = self.find_log_id(id)?;
        let since_ms = self.load_conversation(id)?.state.log.as_ref().map_or(0, |log| log.head_missing_since_ms);
        let is_first = since_ms == 0 || since_ms > relay_time_ms;
        let since_ms = if is_first { relay_time_ms } else { since_ms };
        let is_abandoned = relay_time_ms - since_ms >= timeout_ms;
        if is_first || is_abandoned {
            let state = self.edit_log_state(id)?;
            (state.head_missing_since_ms, state.is_head_abandoned) = (since_ms, is_abandoned);
            if let Some(group_id) = Some(self.find_group_id(id)?).filter(|it| !it.is_import_log()) {
                self.changes.lost_change_groups.extend(is_abandoned.then_some(group_id));
                self.changes.conversations.insert(group_id);
            }
            self.flush()?;
        }
        Ok(())
    }

    /// Verifies and stores `entries`, which follow the stored log `id`, and releases the operations that
    /// name them. It stops at the first invalid entry, and returns why it is invalid.
    pub fn append_group_entries(
        &mut self,
        id: ConversationId,
        entries: &[GroupEntry],
    ) -> Result<Option<GroupError>, HistoryError> {
        let (old_membership, mut state) = (self.load_membership(id)?, self.load_group_state(id)?);
        let mut log = old_membership.log().cloned().unwrap_or_default();
        let (old_version, mut error) = (log.version(), None);
        for entry in entries {
            let Ok(effect) = state.apply(entry).map_err(|cause| error = Some(cause)) else { break };
            let (effect, key) = (GroupLogEntry::new(effect, state.head()), state.version().to_be_bytes());
            self.store.put_group_record(id, GroupRecordKind::Entry, &key, &entry.encode_to_vec())?;
            self.store.put_group_record(id, GroupRecordKind::Effect, &key, &effect.encode())?;
            log.push(effect.into());
        }
        if log.version() == old_version {
            return Ok(error);
        }
        self.save_group_state(id, &state)?;
        self.replace_group_log(id, &old_membership, log)?;
        let group_id = self.find_group_id(id)?;
        if !group_id.is_import_log() && self.find_log_id(group_id)? == id {
            self.changes.extended_logs.push((group_id, old_version));
        }
        Ok(error)
    }

    fn save_group_state(&mut self, id: ConversationId, state: &GroupState) -> Result<(), StoreError> {
        let stored_log = self.edit_log_state(id)?;
        (stored_log.version, stored_log.hash) = (state.version(), state.head().hash.clone());
        self.store.put_group_record(id, GroupRecordKind::State, &[], &state.to_record().encode_to_vec())
    }

    /// Makes `log`, with the stored branches, the current one of the group `id`, and releases the operations that name it.
    fn replace_group_log(&mut self, id: ConversationId, old: &Membership, mut log: GroupLog) -> Result<(), StoreError> {
        self.attach_branches(id, &mut log)?;
        let has_lost_changes = *log.lost_changes() != Default::default();
        let (cache_key, membership) = (self.edit_log_state(id)?.build_cache_key(), Arc::new(Membership::from_log(log)));
        self.set_membership(id, cache_key, membership.clone())?;
        if id.is_import_log() {
            self.attach_import_log(id)?;
        } else {
            self.changes.lost_change_groups.extend(has_lost_changes.then_some(id));
            self.changes.state_repeat_groups.insert(id);
            self.rescan(id, old, &membership)?;
        }
        self.flush()
    }

    /// Forgets the versions that the group `id` has recorded about its intents and its conversation state, since it now
    /// follows another log.
    pub(super) fn reset_log_progress(&mut self, id: ConversationId) -> Result<(), StoreError> {
        self.edit_log_state(id)?.verified_state_version = 0;
        self.limit_intent_versions(id, 0)?;
        self.resolve_subject(&state_repeats::build_marker_subject(id))
    }

    /// Returns the stored position of the group `id` at `version`, if the log has reached that.
    pub fn find_group_position(
        &mut self,
        id: ConversationId,
        version: u64,
    ) -> Result<Option<GroupPosition>, HistoryError> {
        let hash = self.load_group_log(id)?.find_entry(version).map(|entry| Bytes::copy_from_slice(&entry.hash.0));
        Ok(hash.or((version == 0).then(Bytes::new)).map(|hash| GroupPosition { version, hash }))
    }

    /// Returns the signed entry of the group `id` that has `version`.
    pub fn find_group_entry(&mut self, id: ConversationId, version: u64) -> Result<Option<GroupEntry>, HistoryError> {
        let log = self.load_group_log(id)?;
        Ok(log.find_entry(version).map(|entry| self.load_signed_entry(id, entry)).transpose()?)
    }

    /// Returns at most `limit` entries of the group `id` after `version`. A group without a log has none.
    pub fn read_group_log(
        &mut self,
        id: ConversationId,
        version: u64,
        limit: usize,
    ) -> Result<Vec<GroupLogEntry>, HistoryError> {
        let log_id = self.find_log_id(id)?;
        let log = self.load_group_log(log_id)?;
        let limit = if self.is_imported(log_id)? { 0 } else { limit };
        Ok(log.list_entries_after(version).iter().take(limit).map(|entry| GroupLogEntry::clone(entry)).collect())
    }

    /// Whether `account_id` has `right` in the group `id`, and no missing entry may have ended that.
    pub fn has_current_right(
        &mut self,
        id: ConversationId,
        account_id: AccountId,
        right: GroupRight,
    ) -> Result<bool, HistoryError> {
        let membership = self.load_membership(id)?;
        let has_right = |log: &GroupLog| log.roster().policy.permits(right, log.roster().is_admin(account_id));
        Ok(!self.get_group_log_status(id)?.is_outdated()
            && membership.members().binary_search(&account_id).is_ok()
            && membership.log().is_none_or(has_right))
    }

    /// Whether the log of the group `id`, or one of its branches, has had `account_id`. Without a log, it must be a member.
    pub fn is_in_group_log(&mut self, id: ConversationId, account_id: AccountId) -> Result<bool, HistoryError> {
        let membership = self.load_membership(id)?;
        Ok(membership
            .log()
            .map_or_else(|| membership.has_role(account_id, Role::Member), |it| it.was_added(account_id)))
    }

    /// Whether the operation `header` needs a right at an entry that the device lacks.
    pub fn lacks_named_entry(&mut self, Header { payload, .. }: &Header) -> Result<bool, HistoryError> {
        let membership = self.load_membership(payload.conversation_id)?;
        Ok(payload.find_group_right().is_some()
            && payload.audience.last().into_iter().flatten().any(|id| !membership.contains(id)))
    }

    /// Returns the number of present and former members in the log of the conversation `id`, or 0 if it has none.
    pub fn count_logged_accounts(&mut self, id: ConversationId) -> Result<usize, HistoryError> {
        Ok(if self.has_group_log(id)? { self.load_group_log(id)?.count_accounts() } else { 0 })
    }

    /// If `id` is a logged group without any operation, returns the account that has last added the local one.
    pub fn find_adder_of_empty_group(&mut self, id: ConversationId) -> Result<Option<AccountId>, HistoryError> {
        if !self.has_group_log(id)? || !self.store.list_streams(id, None)?.is_empty() {
            return Ok(None);
        }
        self.find_inviter(id)
    }

    /// Whether the device waits for entries of the group `id` that the relay lacks too.
    pub(super) fn lacks_lost_entries(&mut self, id: ConversationId) -> Result<bool, StoreError> {
        let id = self.find_log_id(id)?;
        let is_missing = self.load_conversation(id)?.state.log.as_ref().is_some_and(|it| it.head_missing_since_ms > 0);
        Ok(is_missing && self.get_group_log_status(id)?.is_outdated())
    }

    pub(super) fn build_logged_membership(&mut self, id: ConversationId) -> Result<Arc<Membership>, StoreError> {
        let (mut log, version) =
            (GroupLog::default(), self.load_conversation(id)?.state.log.as_ref().map(|it| it.version));
        // The records beyond it are from before a fork.
        for effect in
            self.store.list_group_records(id, GroupRecordKind::Effect)?.into_iter().take(version.unwrap_or(0) as usize)
        {
            log.push(GroupLogEntry::decode(effect)?.into());
        }
        self.attach_branches(id, &mut log)?;
        Ok(Arc::new(Membership::from_log(log)))
    }

    /// Returns an empty log for any conversation that has none.
    pub(super) fn load_group_log(&mut self, id: ConversationId) -> Result<Arc<GroupLog>, StoreError> {
        Ok(self.load_membership(id)?.share_log().unwrap_or_default())
    }

    pub(super) fn load_group_state(&mut self, id: ConversationId) -> Result<GroupState, StoreError> {
        let id = self.find_log_id(id)?;
        match self.store.get_group_record(id, GroupRecordKind::State, &[])? {
            Some(record) => GroupState::from_record(decode_state(record)?).map_err(StoreError::new),
            None => Ok(GroupState::new(GroupId(id.0))),
        }
    }
}
