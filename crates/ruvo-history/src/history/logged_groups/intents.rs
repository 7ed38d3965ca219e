//! The queue of a logged group's intents. They show in its members at once, and enter the log one at a time.

use std::borrow::Cow;
use std::collections::BTreeSet;

use prost::Message;
use ruvo_protocol::wire::group_change::Action as EntryAction;
use ruvo_protocol::wire::{
    CreateGroup, GroupChange, GroupPolicy, GroupRight, LeaveGroup, RemoveDeletedAccount, UpdateGroup,
};
use ruvo_protocol::{AccountId, GroupAuthor, encode_account_ids};

use crate::group_log::{GroupLog, Intent, IntentAction, Roster};
use crate::history::state::decode_state;
use crate::merge::Subject;
use crate::{
    Action, ConversationId, GroupRecordKind, History, HistoryError, Member, OperationHandle, OperationId, Payload,
    Record, RoleChanges, StoreError, wire,
};

/// What a group's first intent needs next.
#[derive(Debug)]
pub enum IntentStep {
    /// An entry with this action, which [`History::prepare_group_change`] completes.
    Append(EntryAction),
    /// The log has its effect from this version on.
    Complete(u64),
    /// The log no longer allows it.
    Fail(HistoryError),
}

impl History<'_> {
    /// Returns the next step of the first intent of the group `id`, which must have one. `has_gap` tells whether the
    /// device may lack a write of conversation state. One of `avoided_ids` succeeds the last admin only if no other member remains.
    pub fn plan_group_intent(
        &mut self,
        id: ConversationId,
        has_gap: bool,
        avoided_ids: &[AccountId],
    ) -> Result<IntentStep, HistoryError> {
        let (log, intent, author) = (self.load_group_log(id)?, self.load_first_intent(id)?, self.local_account_id());
        let Some(action) = find_remaining_action(&log, author, &intent) else {
            return Ok(IntentStep::Complete(find_entry_version(&log, author, &intent).unwrap_or(log.version())));
        };
        let is_restored = intent.source.is_some_and(|source| source.is_restored)
            || ![0, self.local_device.incarnation].contains(&intent.incarnation);
        if is_restored && may_have_needed_no_entry(&log, author, &intent) {
            return Ok(IntentStep::Complete(log.version()));
        }
        let has_gap = has_gap || self.lacks_inherited_state(id)?;
        let mut changes = match log.roster().plan(id, author, &action) {
            Ok(changes) => changes,
            Err(error) => return Ok(IntentStep::Fail(error)),
        };
        if let Some(successor) = log.roster().find_successor(&changes, avoided_ids)
            && !avoided_ids.is_empty()
        {
            // A leave then follows as a second entry.
            changes.removed.retain(|&account_id| account_id != author);
            changes.promoted = vec![successor];
        }
        let encode_others = |ids: &[AccountId]| encode_account_ids(ids.iter().copied().filter(|&it| it != author));
        Ok(IntentStep::Append(match (&*action, &changes.removed[..]) {
            (IntentAction::Create(ids), _) => {
                EntryAction::Create(CreateGroup { account_ids: encode_others(ids), policy: None })
            }
            (IntentAction::RemoveDeleted(_), [account_id]) => {
                EntryAction::RemoveDeleted(RemoveDeletedAccount { account_id: account_id.to_bytes() })
            }
            (_, [account_id]) if *account_id == author => EntryAction::Leave(LeaveGroup {}),
            (IntentAction::RemoveDeleted(_), _) => return Ok(IntentStep::Complete(log.version())),
            _ if !log.roster().is_admin(author) => return Ok(IntentStep::Complete(log.version())),
            // Even an empty update is appended, so that a restored backup does not apply the intent to later members.
            _ => EntryAction::Update(UpdateGroup {
                added_account_ids: encode_others(&changes.added),
                removed_account_ids: encode_others(&changes.removed),
                promoted_account_ids: encode_others(&changes.promoted),
                demoted_account_ids: encode_account_ids(changes.demoted.iter().copied()),
                policy: changes.policy,
                awaits_state: !changes.added.is_empty() && (has_gap || self.has_conversation_state(id)?),
                author_lacks_state: !changes.added.is_empty() && has_gap,
            }),
        }))
    }

    /// Whether the first intent of the group `id` was a membership operation in a backup. The original store may have sent that
    /// before the import, so that no entry has its ID.
    pub fn is_next_intent_restored(&mut self, id: ConversationId) -> Result<bool, HistoryError> {
        let source = self.load_first_intent(id)?.source;
        Ok(source.is_some_and(|it| it.is_restored || it.incarnation != self.local_device.incarnation))
    }

    /// Returns the step that replaces [`Self::plan_group_intent`] if [`Self::is_next_intent_restored`], and repeating the intent
    /// may revert a later change. `has_own_operations` tells whether the device has all that its account wrote in the group.
    pub fn plan_restored_intent(
        &mut self,
        id: ConversationId,
        has_own_operations: bool,
    ) -> Result<Option<IntentStep>, HistoryError> {
        let (log, intent, author) = (self.load_group_log(id)?, self.load_first_intent(id)?, self.local_account_id());
        if find_entry_version(&log, author, &intent).is_some() {
            return Ok(None);
        }
        let is_grant = matches!(intent.action, IntentAction::Add(_) | IntentAction::Promote(_));
        let mut failure_code = None;
        for Record { header, .. } in self.load_subject(&Subject::Members(id))? {
            let Payload { identity, action, .. } = &header.payload;
            if header.is_pending() || (identity.author, identity.id) != (author, intent.id) {
                continue;
            } else if *action == Action::NoOp {
                failure_code = Some(header.placement.failure_code);
            } else if is_grant || action.is_provisional() {
                // A leaving shares its ID with the promotion of a successor, which is not provisional.
                return Ok(Some(IntentStep::Complete(log.version())));
            }
        }
        if let Some(failure_code) = failure_code {
            return Ok(Some(IntentStep::Fail(HistoryError::Undone { operation_id: intent.id, failure_code })));
        }
        // An import from this device's own operations lacks the removal, whether or not the original has sent it.
        let may_revert = is_grant || self.load_membership(id)?.log_choice().is_some_and(|choice| !choice.is_checked);
        let has_effect = log.roster().plan(id, author, &intent.action).is_ok_and(|it| it != RoleChanges::default());
        let error = HistoryError::MissingMembership { conversation_id: id };
        Ok((!has_own_operations && may_revert && has_effect).then_some(IntentStep::Fail(error)))
    }

    /// If the first intent of the group `id` ends the account's role as its last admin, returns the earliest member that is
    /// not among `avoided_ids`.
    pub fn find_intended_successor(
        &mut self,
        id: ConversationId,
        avoided_ids: &[AccountId],
    ) -> Result<Option<AccountId>, HistoryError> {
        let (log, intent, author) = (self.load_group_log(id)?, self.load_first_intent(id)?, self.local_account_id());
        let changes =
            find_remaining_action(&log, author, &intent).and_then(|it| log.roster().plan(id, author, &it).ok());
        Ok(changes
            .filter(|_| log.roster().is_admin(author))
            .and_then(|it| log.roster().find_successor(&it, avoided_ids)))
    }

    /// Returns the unsigned entry with the `action` of [`IntentStep::Append`], or one that must precede it.
    pub fn prepare_group_change(
        &mut self,
        id: ConversationId,
        author: GroupAuthor<'_>,
        action: EntryAction,
        relay_time_ms: u64,
    ) -> Result<GroupChange, HistoryError> {
        let change = self.load_group_state(id)?.prepare_change(author, action);
        Ok(GroupChange { change_id: self.load_first_intent(id)?.id.to_bytes(), time_ms: relay_time_ms, ..change })
    }

    /// Whether the first intent of the group `id` adds members to it, who get its conversation state.
    pub fn is_next_intent_an_add(&mut self, id: ConversationId) -> Result<bool, HistoryError> {
        Ok(matches!(self.load_first_intent(id)?.action, IntentAction::Add(_)))
    }

    /// Removes the first intent of the group `id`, after [`IntentStep::Complete`] with `version`.
    pub fn complete_group_intent(&mut self, id: ConversationId, version: u64) -> Result<(), HistoryError> {
        self.edit_log_state(id)?.last_intent_version = version;
        Ok(self.save_intents(id, self.load_intents(id)?.get(1..).unwrap_or_default())?)
    }

    /// Removes the first intent of the group `id`, which has failed. If it was to remove an account that remains, the
    /// pending operations must not reach that. They become no-ops, and their handles are returned.
    pub fn fail_group_intent(&mut self, id: ConversationId) -> Result<Vec<OperationHandle>, HistoryError> {
        let (log, intent) = (self.load_group_log(id)?, self.load_first_intent(id)?);
        let keeps_account =
            matches!(&intent.action, IntentAction::Remove(ids) if ids.iter().any(|&it| log.roster().is_member(it)));
        let handles = if keeps_account { self.undo_pending_operations(id)? } else { Vec::new() };
        self.save_intents(id, &self.load_intents(id)?[1..])?;
        Ok(handles)
    }

    /// Replaces the pending operations of the group `id` with no-ops where that is possible, and returns their handles.
    pub(super) fn undo_pending_operations(&mut self, id: ConversationId) -> Result<Vec<OperationHandle>, HistoryError> {
        let mut handles = Vec::new();
        for record in self.list_pending_records(id)? {
            if record.header.payload.action != Action::NoOp && self.replace_with_no_op(record.handle)? {
                handles.push(record.handle);
            }
        }
        Ok(handles)
    }

    /// Returns the policy of the conversation `id`, including that of an intent. Without a log it is the default.
    pub fn get_group_policy(&mut self, id: ConversationId) -> Result<GroupPolicy, HistoryError> {
        self.require_conversation(id)?;
        let log = self.load_group_log(id)?;
        Ok(self.build_intended_roster(id, &log)?.policy)
    }

    /// Checks `action` against the members after the earlier intents, and queues it as the intent `intent_id`.
    pub(in crate::history) fn add_group_intent(
        &mut self,
        id: ConversationId,
        intent_id: OperationId,
        action: IntentAction,
    ) -> Result<(), HistoryError> {
        let (log, author) = (self.load_group_log(id)?, self.local_account_id());
        let roster = self.build_intended_roster(id, &log)?;
        if !matches!(action, IntentAction::Create(_)) {
            self.require_roster(id, &roster)?;
        }
        roster.plan(id, author, &action)?;
        if let IntentAction::Remove(ids) | IntentAction::Demote(ids) | IntentAction::RemoveDeleted(ids) = &action {
            let needs_admin = matches!(action, IntentAction::Demote(_));
            ids.iter().try_for_each(|&account_id| roster.check_role(id, account_id, needs_admin))?;
        }
        Ok(self.push_group_intent(id, intent_id, action, None)?)
    }

    /// Like [`Self::add_group_intent`], without a check before its upload.
    pub(in crate::history) fn push_group_intent(
        &mut self,
        id: ConversationId,
        intent_id: OperationId,
        action: IntentAction,
        source: Option<wire::IntentSource>,
    ) -> Result<(), StoreError> {
        let mut intents = self.load_intents(id)?;
        let (base_version, incarnation) = (self.load_group_log(id)?.version(), self.local_device.incarnation);
        intents.push(Intent { id: intent_id, base_version, action, incarnation, source });
        self.save_intents(id, &intents)
    }

    /// Fails unless the account has `right` in the logged group `id` after its intents, or in entries that it lacks.
    pub(in crate::history) fn check_intended_right(
        &mut self,
        id: ConversationId,
        right: GroupRight,
    ) -> Result<(), HistoryError> {
        let log = self.load_group_log(id)?;
        let roster = self.build_intended_roster(id, &log)?;
        let status = self.get_group_log_status(id)?;
        if status.is_outdated() && status.head.has_right(right) && !self.has_group_intents(id)? {
            return Ok(());
        }
        roster.check_right(id, self.local_account_id(), right)
    }

    /// Returns the members of the logged group `id` after its intents.
    pub(in crate::history) fn list_intended_members(&mut self, id: ConversationId) -> Result<Vec<Member>, StoreError> {
        let log = self.load_group_log(id)?;
        let roster = self.build_intended_roster(id, &log)?;
        Ok(roster
            .list_members()
            .map(|account_id| Member { account_id, is_admin: roster.is_admin(account_id) })
            .collect())
    }

    pub(in crate::history) fn has_group_intents(&mut self, id: ConversationId) -> Result<bool, StoreError> {
        Ok(self.load_conversation(id)?.state.log.as_ref().is_some_and(|log| log.has_intents))
    }

    /// Makes the intents of the group `id` follow `version`, to which its log was truncated.
    pub(in crate::history) fn limit_intent_versions(
        &mut self,
        id: ConversationId,
        version: u64,
    ) -> Result<(), StoreError> {
        let state = self.edit_log_state(id)?;
        state.last_intent_version = state.last_intent_version.min(version);
        let mut intents = self.load_intents(id)?;
        intents.iter_mut().for_each(|intent| intent.base_version = intent.base_version.min(version));
        self.save_intents(id, &intents)
    }

    /// Fails if the account is not in `roster` and may be in the entries that the device lacks.
    fn require_roster(&mut self, conversation_id: ConversationId, roster: &Roster) -> Result<(), HistoryError> {
        if !roster.is_member(self.local_account_id()) && self.get_group_log_status(conversation_id)?.is_outdated() {
            return Err(HistoryError::MissingMembership { conversation_id });
        }
        Ok(())
    }

    fn build_intended_roster<'log>(
        &mut self,
        id: ConversationId,
        log: &'log GroupLog,
    ) -> Result<Cow<'log, Roster>, StoreError> {
        let (mut roster, author) = (Cow::Borrowed(log.roster()), self.local_account_id());
        let [removed, added] =
            [&log.lost_changes().removed, &log.lost_changes().included].map(|it| Vec::from_iter(it.clone()));
        if !removed.is_empty() || !added.is_empty() {
            roster.to_mut().apply(&RoleChanges { removed, added, ..RoleChanges::default() });
        }
        if self.has_group_intents(id)? {
            for intent in self.load_intents(id)? {
                let action = find_remaining_action(log, author, &intent);
                let changes: Option<RoleChanges> = action.and_then(|action| roster.plan(id, author, &action).ok());
                changes.inspect(|changes| roster.to_mut().apply(changes));
            }
        }
        Ok(roster)
    }

    fn load_first_intent(&self, id: ConversationId) -> Result<Intent, StoreError> {
        self.load_intents(id)?.into_iter().next().ok_or_else(|| StoreError::new(format!("group {id} has no intent")))
    }

    fn load_intents(&self, id: ConversationId) -> Result<Vec<Intent>, StoreError> {
        let record = self.store.get_group_record(id, GroupRecordKind::Intents, &[])?.unwrap_or_default();
        decode_state::<wire::GroupIntents>(record)?.intents.into_iter().map(Intent::try_from).collect()
    }

    fn save_intents(&mut self, id: ConversationId, intents: &[Intent]) -> Result<(), StoreError> {
        let record = wire::GroupIntents { intents: intents.iter().map(Into::into).collect() };
        self.store.put_group_record(id, GroupRecordKind::Intents, &[], &record.encode_to_vec())?;
        self.edit_log_state(id)?.has_intents = !intents.is_empty();
        self.changes.memberships.insert(id);
        self.flush()
    }
}

/// Returns `account_ids` without repetitions, ascending.
pub(in crate::history) fn deduplicate(account_ids: Vec<AccountId>) -> Vec<AccountId> {
    BTreeSet::from_iter(account_ids).into_iter().collect()
}

/// Returns the version of the last entry with which `author` has carried out `intent`.
fn find_entry_version(log: &GroupLog, author: AccountId, intent: &Intent) -> Option<u64> {
    let mut entries = log.list_entries_after(intent.base_version).iter();
    entries.rfind(|it| it.intent_id == Some(intent.id) && it.author.account_id == author).map(|entry| entry.version)
}

/// Whether other entries have ended the roles that `intent` ends, and also its author's right to append it. Another copy of the
/// store may have acknowledged it without an entry then, so it must not end a role that was given again.
fn may_have_needed_no_entry(log: &GroupLog, author: AccountId, intent: &Intent) -> bool {
    let list_changes = || log.list_entries_after(intent.base_version).iter().map(|entry| &entry.changes);
    let was_removed = |account_id: &AccountId| list_changes().any(|it| it.removed.contains(account_id));
    let was_demoted = |id: &AccountId| was_removed(id) || list_changes().any(|it| it.demoted.contains(id));
    match &intent.action {
        IntentAction::Remove(ids) => ids.iter().all(was_removed) && was_demoted(&author),
        IntentAction::Demote(ids) => ids.iter().all(was_demoted) && was_demoted(&author),
        _ => false,
    }
}

/// Returns the part of `intent` that is not in `log`. Only a leave may follow another entry of its intent.
fn find_remaining_action<'a>(log: &GroupLog, author: AccountId, intent: &'a Intent) -> Option<Cow<'a, IntentAction>> {
    let Some(version) = find_entry_version(log, author, intent) else { return Some(Cow::Borrowed(&intent.action)) };
    let is_leaving = matches!(&intent.action, IntentAction::Remove(ids) if ids.contains(&author));
    let has_stayed = log.find_join_version(author).is_some_and(|join_version| join_version < version);
    (is_leaving && has_stayed).then(|| Cow::Owned(IntentAction::Remove(vec![author])))
}
