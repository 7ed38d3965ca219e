//! Ends the gap of a new member once every account that had the group's earlier conversation state has left.
//!
//! A former member cannot write, but it can describe its registers. If the new member has the same or a later value in each, or if
//! there is none, nothing is missing.

use bytes::Bytes;
use ruvo_protocol::AccountId;

use crate::merge::Subject;
use crate::{
    Action, ConversationId, GroupRecordKind, History, HistoryError, Lane, Position, Record, StoreError,
    compute_short_hash,
};

/// The former members that a device asks, besides the account that has added it.
const MAX_ASKED_ACCOUNT_COUNT: usize = 8;

/// What a device has of a logged group's conversation state.
#[derive(Clone, Debug)]
pub struct StateSummary {
    /// The last version at which its account had all of the state, or 0. It has only the writes of its terms since then.
    pub complete_version: u64,
    /// One for each register that has a value.
    pub registers: Vec<RegisterSummary>,
}

/// The latest write to a register.
#[derive(Clone, Debug)]
pub struct RegisterSummary {
    /// The register's name.
    pub key: String,
    /// The write's position.
    pub position: Position,
    /// Identifies a repeat of the value, which has another position. It may be empty.
    pub value_hash: Bytes,
}

impl History<'_> {
    /// Returns the version of the account's add to the group `id`, if it lacks the earlier state and so does every member.
    pub fn find_awaited_state_version(&mut self, id: ConversationId) -> Result<Option<u64>, StoreError> {
        if !self.lacks_inherited_state(id)? {
            return Ok(None);
        }
        let (log, marker_version) = (self.load_group_log(id)?, self.load_marker_version(id)?);
        let mut adds = log.roster().list_members().filter_map(|it| log.find_entry(log.find_join_version(it)?));
        let has_no_supplier = adds.all(|add| add.awaits_state && add.version > marker_version);
        Ok(log.find_join_version(self.local_account_id()).filter(|_| has_no_supplier))
    }

    /// Returns what this device has of the conversation state of the group `id`, if its account was a member when `account_id`
    /// joined at `version`. The caller must have no gap in the group.
    pub fn summarize_state(
        &mut self,
        id: ConversationId,
        account_id: AccountId,
        version: u64,
    ) -> Result<Option<StateSummary>, HistoryError> {
        let log = self.load_group_log(id)?;
        let is_added = log.find_join_version(account_id) == Some(version);
        let Some(start) = log.find_term_start(self.local_account_id(), version).filter(|_| is_added) else {
            return Ok(None);
        };
        let (complete_version, mut registers) = (self.find_complete_state_version(id)?, Vec::new());
        for key in self.store.list_group_records(id, GroupRecordKind::StateKey)? {
            registers.extend(self.summarize_register(id, String::from_utf8(key.into()).map_err(StoreError::new)?)?);
        }
        // A value may then have been overwritten before the add.
        if complete_version < start {
            registers.iter_mut().for_each(|register| register.value_hash.clear());
        }
        Ok(Some(StateSummary { complete_version, registers }))
    }

    /// Takes the result of [`Self::summarize_state`] on a device of `supplier`.
    pub fn verify_state(
        &mut self,
        id: ConversationId,
        supplier: AccountId,
        version: u64,
        summary: StateSummary,
    ) -> Result<(), HistoryError> {
        let log = self.load_group_log(id)?;
        if self.find_awaited_state_version(id)? != Some(version) || log.find_term_start(supplier, version).is_none() {
            return Ok(());
        }
        // One of the two accounts must have been a member at each version since either had all of the state.
        let complete_version = self.find_complete_state_version(id)?.max(summary.complete_version);
        let mut first_version = version;
        while first_version > complete_version {
            let starts = [supplier, self.local_account_id()].map(|it| log.find_term_start(it, first_version - 1));
            let Some(start) = starts.into_iter().flatten().min() else { return Ok(()) };
            first_version = start;
        }
        for expected in summary.registers {
            let stored = self.summarize_register(id, expected.key)?;
            let stored = stored.filter(|it| it.position.timestamp < Position::FIRST_PENDING_TIMESTAMP);
            if !stored.is_some_and(|it| it.position >= expected.position || it.value_hash == expected.value_hash) {
                return Ok(());
            }
        }
        self.edit_log_state(id)?.verified_state_version = version;
        self.changes.state_repeat_groups.insert(id);
        Ok(self.flush()?)
    }

    /// Returns the accounts to ask about [`Self::find_awaited_state_version`].
    pub(in crate::history) fn list_state_witnesses(
        &mut self,
        id: ConversationId,
    ) -> Result<Vec<AccountId>, StoreError> {
        let (Some(version), log) = (self.find_awaited_state_version(id)?, self.load_group_log(id)?) else {
            return Ok(Vec::new());
        };
        let witnesses = log.list_former_members().filter(|&it| log.find_term_start(it, version).is_some());
        let adder = log.find_entry(version).map(|add| add.author.account_id);
        Ok(adder.into_iter().chain(witnesses.take(MAX_ASKED_ACCOUNT_COUNT)).collect())
    }

    fn summarize_register(&mut self, id: ConversationId, key: String) -> Result<Option<RegisterSummary>, StoreError> {
        let write = self.find_latest(&Subject::Register(id, Lane::Control, key))?;
        Ok(write.and_then(|Record { header, .. }| {
            let Action::SetState { key, value } = &header.payload.action else { return None };
            let value_hash = Bytes::from_owner(compute_short_hash([&id.0[..], value]));
            Some(RegisterSummary { key: key.clone(), position: header.position(), value_hash })
        }))
    }

    /// Returns the last version of the group `id` at which the account had all of the conversation state, or 0.
    fn find_complete_state_version(&mut self, id: ConversationId) -> Result<u64, StoreError> {
        let (log, account_id) = (self.load_group_log(id)?, self.local_account_id());
        let mut starts = log.list_join_versions(account_id).rev();
        let start = starts.find(|&version| log.find_entry(version).is_some_and(|add| !add.awaits_state));
        let state = self.load_conversation(id)?.state.log.as_ref();
        Ok(state.map_or(0, |it| it.marker_version.max(it.verified_state_version)).max(start.unwrap_or(0)))
    }
}
