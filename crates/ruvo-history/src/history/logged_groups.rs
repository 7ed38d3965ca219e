//! Stores the logs of logged groups. Its submodules build a device's own changes on them:
//!
//! - `intents` keeps the changes of members, admins and policy until they are in the log.
//! - `addressing` gives an operation its audience when it is about to be sealed.
//! - `state_repeats` supplies new members with the conversation state.

mod addressing;
mod intents;
mod state_repeats;

use std::sync::Arc;

use bytes::Bytes;
pub use intents::IntentStep;
pub(super) use intents::deduplicate;
use prost::Message;
use ruvo_protocol::wire::{GroupEntry, GroupHead, GroupPosition, GroupRight};
use ruvo_protocol::{AccountId, GroupError, GroupId, GroupState};
pub use state_repeats::StateRepeatNeed;

use super::History;
use super::state::decode_state;
use crate::group_log::GroupLog;
use crate::membership::Membership;
use crate::{ConversationId, GroupLogEntry, GroupRecordKind, HistoryError, StoreError};

/// How far a device has a group's log.
#[derive(Clone, Debug)]
pub struct GroupLogStatus {
    /// The end of the stored log.
    pub position: GroupPosition,
    /// The account's last known record on its home shard, or the default.
    pub head: GroupHead,
}

impl GroupLogStatus {
    /// Whether the relay is known to have entries that the device lacks.
    pub fn is_outdated(&self) -> bool {
        self.head.version() > self.position.version
    }
}

impl History<'_> {
    /// Whether `id` is known to be a logged group.
    pub fn has_group_log(&mut self, id: ConversationId) -> Result<bool, StoreError> {
        Ok(id.is_group() && self.load_conversation(id)?.state.log.is_some())
    }

    /// Returns the known logged groups, ascending.
    pub fn list_logged_groups(&mut self) -> Result<Vec<ConversationId>, HistoryError> {
        let mut ids = Vec::new();
        for id in self.list_conversation_ids()? {
            ids.extend(self.has_group_log(id)?.then_some(id));
        }
        Ok(ids)
    }

    /// Returns the status of the group `id`, which may be unknown.
    pub fn get_group_log_status(&mut self, id: ConversationId) -> Result<GroupLogStatus, StoreError> {
        let log = self.load_conversation(id)?.state.log.clone().unwrap_or_default();
        Ok(GroupLogStatus {
            position: GroupPosition { version: log.version, hash: log.hash },
            head: decode_state(log.head)?,
        })
    }

    /// Stores the account's record of the group `id`. The group has a gap until its log reaches that version.
    pub fn set_group_head(&mut self, id: ConversationId, head: &GroupHead) -> Result<(), HistoryError> {
        if self.get_group_log_status(id)?.head != *head {
            self.edit_log_state(id)?.head = head.encode_to_vec().into();
            self.flush()?;
        }
        Ok(())
    }

    /// Verifies and stores `entries`, which follow the stored log of the group `id`, and releases the operations that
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
            log.push(effect);
        }
        if log.version() == old_version {
            return Ok(error);
        }
        self.store.put_group_record(id, GroupRecordKind::State, &[], &state.to_record().encode_to_vec())?;
        let stored_log = self.edit_log_state(id)?;
        (stored_log.version, stored_log.hash) = (state.version(), state.head().hash.clone());
        let membership = Arc::new(Membership::from_log(log));
        self.set_membership(id, state.head().hash.clone(), membership.clone())?;
        self.changes.state_repeat_groups.insert(id);
        self.changes.extended_logs.push((id, old_version));
        self.rescan(id, &old_membership, &membership)?;
        self.flush()?;
        Ok(error)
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
    pub fn find_group_entry(&self, id: ConversationId, version: u64) -> Result<Option<GroupEntry>, HistoryError> {
        let entry = self.store.get_group_record(id, GroupRecordKind::Entry, &version.to_be_bytes())?;
        Ok(entry.map(decode_state).transpose()?)
    }

    /// Returns at most `limit` entries of the group `id` after `version`. A group without a log has none.
    pub fn read_group_log(
        &mut self,
        id: ConversationId,
        version: u64,
        limit: usize,
    ) -> Result<Vec<GroupLogEntry>, HistoryError> {
        let log = self.load_group_log(id)?;
        Ok(log.list_entries_after(version).iter().take(limit).map(|entry| GroupLogEntry::clone(entry)).collect())
    }

    /// Whether `account_id` has `right` in the logged group `id`, and no missing entry may have ended that.
    pub fn has_current_right(
        &mut self,
        id: ConversationId,
        account_id: AccountId,
        right: GroupRight,
    ) -> Result<bool, HistoryError> {
        let log = self.load_group_log(id)?;
        Ok(!self.get_group_log_status(id)?.is_outdated() && log.has_right_at(account_id, right, log.version()))
    }

    /// Whether the logged group `id` lacks entries or the conversation state that preceded the account's add.
    pub(super) fn has_log_gap(&mut self, id: ConversationId) -> Result<bool, StoreError> {
        Ok(self.has_group_log(id)?
            && (self.get_group_log_status(id)?.is_outdated() || self.lacks_inherited_state(id)?))
    }

    pub(super) fn build_logged_membership(&self, id: ConversationId) -> Result<Arc<Membership>, StoreError> {
        let mut log = GroupLog::default();
        for effect in self.store.list_group_records(id, GroupRecordKind::Effect)? {
            log.push(GroupLogEntry::decode(effect)?);
        }
        Ok(Arc::new(Membership::from_log(log)))
    }

    /// Returns an empty log for any conversation that has none.
    fn load_group_log(&mut self, id: ConversationId) -> Result<Arc<GroupLog>, StoreError> {
        Ok(self.load_membership(id)?.share_log().unwrap_or_default())
    }

    fn load_group_state(&self, id: ConversationId) -> Result<GroupState, StoreError> {
        match self.store.get_group_record(id, GroupRecordKind::State, &[])? {
            Some(record) => GroupState::from_record(decode_state(record)?).map_err(StoreError::new),
            None => Ok(GroupState::new(GroupId(id.0))),
        }
    }
}
