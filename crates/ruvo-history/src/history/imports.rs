//! Continues a group from before logs on a log.
//!
//! Such a group is *imported* from its first own shared operation on, or from the arrival of a log whose import names it.
//! Each log is stored under its own ID, as if it were a logged group without operations. The group's membership has its
//! operations and all of those logs, and follows one of them.

mod conversion;
mod omitted_members;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
pub use conversion::{Conversion, ConvertedOutbox};
use ruvo_protocol::wire::group_change::Action as EntryAction;
use ruvo_protocol::wire::{GroupChange, ImportGroup};
use ruvo_protocol::{AccountId, GroupAuthor, GroupId};

use super::History;
use super::state::build_membership;
use crate::membership::{ImportContext, Membership};
use crate::merge::Subject;
use crate::{
    Action, ConversationId, Dot, GroupRecordKind, HistoryError, HistoryStore, Lane, OperationHandle, Role, StoreError,
    compute_short_hash, wire,
};

/// A group with this many logs takes a further one only from a member, because each change evaluates all of them.
const MAX_LOG_COUNT: usize = 32;
/// The conversation of all records of the kind [`GroupRecordKind::ImportLog`].
const IMPORT_LOGS_ID: ConversationId = ConversationId([0xff; 16]);

/// How far the import of a group is.
#[derive(Clone, Copy, Debug)]
pub struct ImportStatus {
    /// The log that the device follows, or `None` if none is eligible.
    pub log_id: Option<ConversationId>,
    /// Whether the account is a member and has no log to follow, so that it must append an import before it sends.
    pub needs_import: bool,
    /// Whether another import omits a member of that log, and the device lacks the operations that tell which one is right.
    pub is_contested: bool,
    /// Whether [`History::review_import`] has followed the choice of a log.
    pub is_reviewed: bool,
    /// Whether the choice no longer depends on the device's gaps.
    pub is_final: bool,
}

impl History<'_> {
    /// Makes the later operations of the group `id` those of a logged group, if it is from before logs. Its pending ones are
    /// [converted](crate::Changes::converted_outboxes).
    pub fn start_import(&mut self, id: ConversationId) -> Result<(), HistoryError> {
        if id.is_group() && !self.has_group_log(id)? && !self.has_unknown_members(id)? {
            self.mark_imported(id)?;
        }
        Ok(())
    }

    /// Whether `id` is a group of the account that has no log and has lost a member. A device that lacks that removal would
    /// import the group with the former member, unless another is first.
    pub fn has_unlogged_removal(&mut self, id: ConversationId) -> Result<bool, HistoryError> {
        if !id.is_group() || self.has_group_log(id)? {
            return Ok(false);
        }
        let membership = self.load_membership(id)?;
        Ok(membership.has_role(self.local_account_id(), Role::Member)
            && membership.list_former_members().next().is_some())
    }

    /// Returns `None` unless the group `id` is imported.
    pub fn find_import_status(&mut self, id: ConversationId) -> Result<Option<ImportStatus>, HistoryError> {
        let Some(state) = self.load_conversation(id)?.state.imports.clone() else { return Ok(None) };
        let (membership, account_id) = (self.load_membership(id)?, self.local_account_id());
        Ok(membership.log_choice().map(|choice| {
            let needs_import = choice.log_id.is_none() && membership.has_role(account_id, Role::Member);
            ImportStatus {
                log_id: choice.log_id,
                needs_import,
                is_contested: choice.is_contested,
                is_reviewed: state.is_reviewed,
                is_final: state.is_confirmed || (state.is_reviewed && !membership.was_added_by_operation(account_id)),
            }
        }))
    }

    /// Chooses the log of the imported group `id` again, once the mailbox is applied. `has_gap` tells whether the device may
    /// lack operations that its history does not show.
    pub fn review_import(&mut self, id: ConversationId, has_gap: bool) -> Result<(), HistoryError> {
        let is_complete = !has_gap && !self.lacks_control_operations(id)?;
        self.update_import_state(id, |state| state.is_complete = is_complete)?;
        let membership = self.load_membership(id)?;
        let Some(choice) = membership.log_choice().filter(|choice| choice.log_id.is_some()) else { return Ok(()) };
        let is_confirmed = is_complete && choice.is_checked;
        Ok(self.update_import_state(id, |it| {
            (it.is_reviewed, it.is_confirmed) = (true, it.is_confirmed || is_confirmed)
        })?)
    }

    /// Returns the import of the group `id` at its stored operations, or `None` if it has no member.
    pub fn build_group_import(&mut self, id: ConversationId) -> Result<Option<ImportGroup>, HistoryError> {
        Ok(self.load_membership(id)?.build_import(id))
    }

    /// Returns the log with which `author` continues the group `id`, and its next unsigned entry.
    pub fn prepare_import(
        &mut self,
        id: ConversationId,
        author: GroupAuthor<'_>,
    ) -> Result<(ConversationId, GroupChange), HistoryError> {
        let import = self.build_group_import(id)?.ok_or(HistoryError::MissingMembership { conversation_id: id })?;
        let (GroupId(log_id), change_id) = GroupId::select_for_import(author, &import);
        let change = self.load_group_state(ConversationId(log_id))?.prepare_change(author, EntryAction::Import(import));
        Ok((ConversationId(log_id), GroupChange { change_id: Bytes::from_owner(change_id), ..change }))
    }

    /// Returns the ID under which the relay and the store have the log that the group `id` follows. That is `id`, unless the
    /// group is imported and follows one.
    pub fn find_log_id(&mut self, id: ConversationId) -> Result<ConversationId, StoreError> {
        let state = self.load_conversation(id)?.state.imports.as_ref();
        Ok(state.and_then(wire::ImportState::find_current_log_id).unwrap_or(id))
    }

    /// Returns the authors of the imports of the group `id` that name membership operations which the device needs.
    pub fn list_unchecked_importers(&mut self, id: ConversationId) -> Result<Vec<AccountId>, StoreError> {
        let membership = self.load_membership(id)?;
        Ok(membership.log_choice().iter().flat_map(|choice| &choice.unchecked_importers).copied().collect())
    }

    /// Returns the members of the group `id` whose membership operations the history shows to be incomplete, as far as that can
    /// affect the members of a new operation. With a log, those are the authors of the imports that contest it.
    pub fn list_incomplete_member_changers(&mut self, id: ConversationId) -> Result<BTreeSet<AccountId>, HistoryError> {
        let membership = self.load_membership(id)?;
        if let Some(choice) = membership.log_choice().filter(|choice| choice.log_id.is_some()) {
            return Ok(if choice.is_contested { choice.unchecked_importers.clone() } else { BTreeSet::new() });
        }
        let mut account_ids: BTreeSet<_> = self.list_missing_memberships(id)?.iter().map(|entry| entry.0).collect();
        for (stream, state) in self.list_streams(id, None)? {
            let author = stream.device.account_id;
            if stream.lane == Lane::Control && state.has_hole() && membership.has_role(author, Role::Member) {
                account_ids.insert(author);
            }
        }
        Ok(account_ids)
    }

    /// Whether the pending operation `handle` is from a backup of version 0.2.0, which let the app cancel it, and the device has no
    /// evidence of what the original store did with it.
    pub fn may_be_cancelled(&mut self, handle: OperationHandle) -> Result<bool, HistoryError> {
        let header = self.load_record(handle)?.header;
        let state = self.load_conversation(header.payload.conversation_id)?.state.imports.as_ref();
        Ok(state.is_some_and(|state| handle.0 <= state.last_converted_handle)
            && header.placement.keeps_views
            && header.placement.reserved_timestamp == 0
            && self.find_sealed_copy(&header)?.is_none()
            && self.find_failure_code(&header)?.is_none())
    }

    /// Returns the group of the log `log_id`, which is that ID until an import names another.
    pub(super) fn find_group_id(&mut self, log_id: ConversationId) -> Result<ConversationId, StoreError> {
        let log = self.load_conversation(log_id)?.state.log.as_ref();
        Ok(log.and_then(|log| log.conversation_id[..].try_into().ok()).unwrap_or(log_id))
    }

    pub(super) fn is_imported(&mut self, id: ConversationId) -> Result<bool, StoreError> {
        Ok(self.load_conversation(id)?.state.imports.is_some())
    }

    /// Returns the IDs of the stored logs of all imports.
    pub(super) fn list_import_log_ids(&self) -> Result<Vec<ConversationId>, StoreError> {
        let records = self.store.list_group_records(IMPORT_LOGS_ID, GroupRecordKind::ImportLog)?;
        Ok(records.iter().filter_map(|record| record.first_chunk().copied().map(ConversationId)).collect())
    }

    /// Gives the changed log `log_id` to the group that its import names. A group that was created with a log takes none.
    pub(super) fn attach_import_log(&mut self, log_id: ConversationId) -> Result<(), StoreError> {
        let log = self.load_group_log(log_id)?;
        let named_id = log.find_import().and_then(|(import, _)| import.conversation_id[..].try_into().ok());
        let id: ConversationId = named_id.unwrap_or(self.find_group_id(log_id)?);
        if !id.is_group() || id.is_import_log() || (self.has_group_log(id)? && !self.is_imported(id)?) {
            return Ok(());
        }
        let mut log_ids = self.load_conversation(id)?.state.imports.clone().unwrap_or_default().log_ids;
        if log_ids.len() >= MAX_LOG_COUNT && !log_ids.contains(&log_id.to_bytes()) {
            let membership = self.load_membership(id)?;
            if !log.find_import().is_some_and(|(_, entry)| membership.has_role(entry.author.account_id, Role::Member)) {
                return Ok(());
            }
        }
        self.edit_log_state(log_id)?.conversation_id = id.to_bytes();
        if !self.is_imported(id)? {
            self.mark_imported(id)?;
        }
        let is_new =
            log_ids.binary_search(&log_id.to_bytes()).map_err(|it| log_ids.insert(it, log_id.to_bytes())).is_err();
        let mut keys = Vec::new();
        for log_id in log_ids.iter().filter_map(|it| it[..].try_into().ok()) {
            keys.extend(self.load_conversation(log_id)?.state.log.as_ref().map(wire::GroupLogState::build_cache_key));
        }
        self.update_import_state(id, |state| {
            (state.log_ids, state.is_complete) = (log_ids, state.is_complete && !is_new);
            state.logs_hash = Bytes::from_owner(compute_short_hash(keys.iter().map(|key| &key[..])));
        })
    }

    /// Forgets the imports of the group `id`, which turns out to have been created with a log.
    pub(super) fn discard_imports(&mut self, id: ConversationId) -> Result<(), StoreError> {
        if self.is_imported(id)? {
            self.edit_conversation(id)?.imports = None;
            self.reset_log_progress(id)?;
            self.resolve_group(id)?;
        }
        Ok(())
    }

    pub(super) fn load_imported_membership(&mut self, id: ConversationId) -> Result<Arc<Membership>, StoreError> {
        let cache_key = self.build_import_cache_key(id)?;
        let membership = match self.membership_cache.find(id, &cache_key) {
            Some(membership) => membership,
            None => {
                let graph = build_membership(&self.load_subject(&Subject::Members(id))?, self.local_account_id());
                let membership = Arc::new(graph.follow_import(&self.load_import_context(id)?));
                self.membership_cache.insert(id, cache_key, membership.clone());
                membership
            }
        };
        Ok(self.load_conversation(id)?.membership.insert(membership).clone())
    }

    /// Makes `graph`, with the stored logs and a new choice among them, the membership of the imported group `id`.
    pub(super) fn choose_log(&mut self, id: ConversationId, graph: Membership) -> Result<Arc<Membership>, StoreError> {
        let mut context = self.load_import_context(id)?;
        let mut membership = graph.follow_import(&context);
        let find_log_id = |membership: &Membership| membership.log_choice().and_then(|choice| choice.log_id);
        if find_log_id(&membership) != context.current_log_id {
            // The result must be the one that a later load derives from the stored state.
            (context.current_log_id, context.is_confirmed) = (find_log_id(&membership), false);
            membership = membership.follow_import(&context);
            let state = self.edit_conversation(id)?.imports.get_or_insert_default();
            state.current_log_id = find_log_id(&membership).map(ConversationId::to_bytes).unwrap_or_default();
            (state.is_confirmed, state.is_reviewed) = (false, state.is_reviewed && context.current_log_id.is_some());
            self.working_set.has_switched_log = true;
        }
        if membership.log().is_some_and(|log| *log.lost_changes() != Default::default()) {
            self.changes.lost_change_groups.insert(id);
        }
        self.changes.state_repeat_groups.insert(id);
        self.changes.import_groups.insert(id);
        let (cache_key, membership) = (self.build_import_cache_key(id)?, Arc::new(membership));
        self.set_membership(id, cache_key, membership.clone()).map(|()| membership)
    }

    /// Brings what depends on the log of the imported group `id` up to date, after [`Self::choose_log`] and a flush.
    pub(super) fn complete_log_choice(&mut self, id: ConversationId) -> Result<(), StoreError> {
        if std::mem::take(&mut self.working_set.has_switched_log) {
            self.reset_log_progress(id)?;
            self.changes.extended_logs.push((id, 0));
            self.changes.mutes.insert(id);
        }
        // The account gets the current conversation state by repeats, and nobody supplies the earlier writes.
        if self.has_joined_after_import(id)? {
            for (stream, state) in self.list_streams(id, None)? {
                if stream.lane == Lane::Control && state.has_hole() {
                    self.edit_stream(id, stream)?.omitted.insert(1..=Dot::MAX_COUNTER);
                }
            }
        }
        self.flush()
    }

    /// Whether the group `id` is imported, and the account is in it only through a later entry.
    pub(super) fn has_joined_after_import(&mut self, id: ConversationId) -> Result<bool, StoreError> {
        let log = self.load_group_log(id)?;
        let last_add = log.find_term_start(self.local_account_id(), log.version());
        let last_add = last_add.or(log.find_first_join_version(self.local_account_id()));
        Ok(log.import_version() > 0 && last_add > Some(log.import_version()))
    }

    fn mark_imported(&mut self, id: ConversationId) -> Result<(), StoreError> {
        let records = self.rewind_pending_operations(id)?;
        self.edit_log_state(id)?;
        let last_converted_handle = records.iter().map(|record| record.handle.0).max().unwrap_or(0);
        self.edit_conversation(id)?.imports = Some(wire::ImportState { last_converted_handle, ..Default::default() });
        self.replace_imported_membership(id)?;
        self.convert_pending_operations(id, records)?;
        for (stream, _) in self.store.list_streams(id, None)?.into_iter().filter(|it| it.0.lane == Lane::Control) {
            self.scan_stream(id, stream, 1, |history, record| match &record.header.payload.action {
                Action::SetState { key, .. } => history.index_register(id, key, &[]),
                _ => Ok(()),
            })?;
        }
        self.flush()
    }

    fn update_import_state(
        &mut self,
        id: ConversationId,
        update: impl FnOnce(&mut wire::ImportState),
    ) -> Result<(), StoreError> {
        let Some(old_state) = self.load_conversation(id)?.state.imports.clone() else { return Ok(()) };
        let mut state = old_state.clone();
        update(&mut state);
        if state == old_state {
            return Ok(());
        }
        self.edit_conversation(id)?.imports = Some(state);
        self.replace_imported_membership(id)
    }

    /// Call it after a change of anything but the membership operations.
    fn replace_imported_membership(&mut self, id: ConversationId) -> Result<(), StoreError> {
        let graph = build_membership(&self.load_subject(&Subject::Members(id))?, self.local_account_id());
        let membership = self.choose_log(id, graph)?;
        self.rescan(id, &membership, &membership)?;
        self.complete_log_choice(id)
    }

    fn load_import_context(&mut self, id: ConversationId) -> Result<ImportContext, StoreError> {
        let (state, mut logs) =
            (self.load_conversation(id)?.state.imports.clone().unwrap_or_default(), BTreeMap::new());
        for log_id in state.log_ids.iter().filter_map(|it| it[..].try_into().ok()) {
            logs.insert(log_id, self.load_group_log(log_id)?);
        }
        Ok(ImportContext {
            conversation_id: id,
            local_account_id: self.local_account_id(),
            logs,
            current_log_id: state.find_current_log_id(),
            is_confirmed: state.is_confirmed,
            is_complete: state.is_complete,
        })
    }

    fn build_import_cache_key(&mut self, id: ConversationId) -> Result<Bytes, StoreError> {
        let state = &self.load_conversation(id)?.state;
        let imports = prost::Message::encode_to_vec(&state.imports.clone().unwrap_or_default());
        Ok(Bytes::from_owner(compute_short_hash([&id.0[..], &state.membership_hash, &imports])))
    }

    /// Whether the history of the group `id` shows that it lacks an operation of a control lane.
    fn lacks_control_operations(&mut self, id: ConversationId) -> Result<bool, StoreError> {
        let streams = self.list_streams(id, None)?;
        Ok(streams.iter().any(|(stream, state)| stream.lane == Lane::Control && state.has_hole())
            || self.load_subject(&Subject::Members(id))?.iter().any(|record| record.resolution.lacks_membership))
    }
}

impl wire::ImportState {
    fn find_current_log_id(&self) -> Option<ConversationId> {
        self.current_log_id[..].try_into().ok()
    }
}

/// Returns the encoded state of the log `id`. It is not among the conversations, so that no query finds it.
pub(super) fn get_import_log_state(store: &dyn HistoryStore, id: ConversationId) -> Result<Option<Bytes>, StoreError> {
    let record = store.get_group_record(IMPORT_LOGS_ID, GroupRecordKind::ImportLog, &id.0)?;
    Ok(record.map(|record| record.slice(id.0.len().min(record.len())..)))
}

pub(super) fn put_import_log_state(
    store: &mut dyn HistoryStore,
    id: ConversationId,
    state: &[u8],
) -> Result<(), StoreError> {
    store.put_group_record(IMPORT_LOGS_ID, GroupRecordKind::ImportLog, &id.0, &[&id.0, state].concat())
}
