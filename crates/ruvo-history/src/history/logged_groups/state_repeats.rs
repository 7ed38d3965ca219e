//! Supplies a logged group's new members with its conversation state.
//!
//! A write reaches only its audience, like a message. A *repeat* writes a register's current value again for the current
//! members, directly after its timestamp, so that it replaces no later write. If an add announces state, its accounts have
//! a gap until a member has repeated all of it and has then written the *marker*. That is left to the device that has added
//! them, then to the admins, and then to the other members, one after the other. A member that still waits for its own marker
//! repeats the values that it has got since its add, and writes no marker.

use std::collections::BTreeSet;

use bytes::Bytes;
use ruvo_protocol::wire::GroupRight;

use crate::group_log::GroupLog;
use crate::merge::Subject;
use crate::{
    Action, ConversationId, GroupLogEntry, GroupRecordKind, History, HistoryError, Lane, Position, Record, StoreError,
};

/// The register of the marker.
const MARKER_KEY: &str = "ruvo.state_supplied";
/// How long the other admins leave the repeats to the device that has added a member.
const TAKEOVER_DELAY_MS: u64 = 3_600_000;
/// The time between the turns of two ordinary members, which follow that of the admins by the same delay.
const MEMBER_INTERVAL_MS: u64 = 10_000;

/// Whether a device must create [`Draft::RepeatState`](crate::Draft::RepeatState).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateRepeatNeed {
    /// Not until [`Changes::state_repeat_groups`](crate::Changes::state_repeat_groups) names the group again.
    None,
    /// From this time of the relay on, unless another device does it first. The device must first have applied its mailbox
    /// as of the last entry, and have no gap. It could otherwise reveal a value that was overwritten before the add.
    DueAt(u64),
}

/// The writes that the members lack, each as an action and its reserved timestamp.
struct RepeatPlan {
    /// Those of this device come first, and the marker comes last.
    writes: Vec<(Action, u64)>,
    own_write_count: usize,
    /// When this device must repeat all of them.
    due_at_ms: Option<u64>,
}

impl History<'_> {
    /// Returns whether this device must repeat conversation state of the group `id`.
    pub fn check_state_repeats(&mut self, id: ConversationId) -> Result<StateRepeatNeed, HistoryError> {
        let plan = self.plan_state_repeats(id)?;
        let due_at_ms = if plan.own_write_count > 0 { Some(0) } else { plan.due_at_ms };
        Ok(due_at_ms.map_or(StateRepeatNeed::None, StateRepeatNeed::DueAt))
    }

    /// Returns the writes that are due at `relay_time_ms`, each as an action and its reserved timestamp.
    pub(in crate::history) fn list_state_repeats(
        &mut self,
        id: ConversationId,
        relay_time_ms: u64,
    ) -> Result<Vec<(Action, u64)>, StoreError> {
        let RepeatPlan { mut writes, own_write_count, due_at_ms } = self.plan_state_repeats(id)?;
        if due_at_ms.is_none_or(|time_ms| relay_time_ms < time_ms) {
            writes.truncate(own_write_count);
        }
        Ok(writes)
    }

    /// Takes note of the resolved `records` of the register `key` in the group `id`.
    pub(in crate::history) fn index_register(
        &mut self,
        id: ConversationId,
        key: &str,
        records: &[Record],
    ) -> Result<(), StoreError> {
        self.changes.state_repeat_groups.insert(id);
        if key != MARKER_KEY {
            return self.store.put_group_record(id, GroupRecordKind::StateKey, key.as_bytes(), key.as_bytes());
        }
        let log = self.load_group_log(id)?;
        let versions = records.iter().filter_map(|record| {
            let version = find_first_version(&log, record)?;
            log.has_right_at(record.header.payload.identity.author, GroupRight::WriteState, version).then_some(version)
        });
        if let Some(state) = &mut self.edit_conversation(id)?.log {
            state.marker_version = versions.max().unwrap_or(0);
        }
        Ok(())
    }

    pub(super) fn has_conversation_state(&self, id: ConversationId) -> Result<bool, StoreError> {
        Ok(!self.store.list_group_records(id, GroupRecordKind::StateKey)?.is_empty())
    }

    /// Whether the account is a member whose add has announced state, and no marker has followed.
    pub(in crate::history) fn lacks_inherited_state(&mut self, id: ConversationId) -> Result<bool, StoreError> {
        let version = self.load_group_log(id)?.find_join_version(self.local_account_id());
        version.map_or(Ok(false), |version| self.lacks_state_before(id, version))
    }

    /// Whether the device may lack conversation state from before the entry `version`, which has added its account.
    pub(super) fn lacks_state_before(&mut self, id: ConversationId, version: u64) -> Result<bool, StoreError> {
        let (log, state) = (self.load_group_log(id)?, self.load_conversation(id)?.state.log.as_ref());
        let is_supplied = state.is_some_and(|it| version <= it.marker_version || version == it.verified_state_version);
        Ok(!is_supplied && log.find_entry(version).is_some_and(|add| add.awaits_state))
    }

    fn plan_state_repeats(&mut self, id: ConversationId) -> Result<RepeatPlan, StoreError> {
        let (log, address) = (self.load_group_log(id)?, self.local_device.address);
        let mut plan = RepeatPlan { writes: Vec::new(), own_write_count: 0, due_at_ms: None };
        if log.roster().check_right(id, address.account_id, GroupRight::WriteState).is_err() {
            return Ok(plan);
        }
        let join_versions: BTreeSet<_> =
            log.roster().list_members().filter_map(|it| log.find_join_version(it)).collect();
        let marker_version = self.load_marker_version(id)?;
        let list_adds_after = |version: u64| join_versions.range(version + 1..).filter_map(|&it| log.find_entry(it));
        let mut open_adds: Vec<&GroupLogEntry> = list_adds_after(marker_version).filter(|it| it.awaits_state).collect();
        let lacks_state = self.lacks_inherited_state(id)?;
        let (needs_marker, mut first_version) = (!open_adds.is_empty() && !lacks_state, log.version());
        // A value from an earlier membership may have been overwritten while the account was no member.
        let min_version = log.find_join_version(address.account_id).filter(|_| lacks_state).unwrap_or(0);
        for key in self.store.list_group_records(id, GroupRecordKind::StateKey)? {
            let key = String::from_utf8(key.into()).map_err(StoreError::new)?;
            let Some(write) = self.find_latest(&Subject::Register(id, Lane::Control, key))? else { continue };
            // A pending write of the user goes to the members at its upload.
            let is_addressed = write.header.position().timestamp < Position::FIRST_PENDING_TIMESTAMP;
            let version = find_first_version(&log, &write).filter(|_| is_addressed).unwrap_or(log.version());
            if version >= min_version && list_adds_after(version).next().is_some() {
                first_version = first_version.min(version);
                let timestamp = (write.header.position().timestamp + 1).min(Position::FIRST_PENDING_TIMESTAMP - 1);
                let is_own = write.header.device() == address;
                plan.writes.insert(
                    if is_own { 0 } else { plan.writes.len() },
                    (write.header.payload.action.clone(), timestamp),
                );
                plan.own_write_count += usize::from(is_own);
            }
        }
        open_adds.extend(list_adds_after(first_version));
        let member_delay_ms = (!log.roster().is_admin(address.account_id)).then(|| {
            let index = log.roster().list_members().take_while(|&it| it < address.account_id).count();
            (index as u64 + 1) * MEMBER_INTERVAL_MS
        });
        let compute_due_time = |add: &&GroupLogEntry| {
            let delay_ms = match (log.roster().is_admin(add.author.account_id), member_delay_ms) {
                _ if add.author == address => return 0,
                (false, None) => return 0,
                (_, delay_ms) if add.author_lacks_state => delay_ms.unwrap_or(0),
                (_, delay_ms) => TAKEOVER_DELAY_MS + delay_ms.map_or(0, |delay_ms| TAKEOVER_DELAY_MS + delay_ms),
            };
            add.time_ms.saturating_add(delay_ms)
        };
        let marker = Action::SetState { key: MARKER_KEY.to_owned(), value: Bytes::new() };
        plan.writes.extend(needs_marker.then_some((marker, 1)));
        plan.due_at_ms = open_adds.iter().map(compute_due_time).min().filter(|_| !plan.writes.is_empty());
        Ok(plan)
    }

    pub(super) fn load_marker_version(&mut self, id: ConversationId) -> Result<u64, StoreError> {
        Ok(self.load_conversation(id)?.state.log.as_ref().map_or(0, |log| log.marker_version))
    }
}

pub(in crate::history) fn build_marker_subject(id: ConversationId) -> Subject {
    Subject::Register(id, Lane::Control, MARKER_KEY.to_owned())
}

/// Returns the least version among the views of `record`. Every current member that had joined by then is in its audience.
///
/// In an imported group, a write from before logs has reached the members of the import, and one of another log may not have.
pub(super) fn find_first_version(log: &GroupLog, record: &Record) -> Option<u64> {
    let payload = &record.header.payload;
    let other_version = if payload.has_logged_views() { 0 } else { log.import_version() };
    let find_version = |view| log.find_version(view).or((log.import_version() > 0).then_some(other_version));
    payload.audience.iter().map(find_version).collect::<Option<Vec<_>>>()?.into_iter().min()
}
