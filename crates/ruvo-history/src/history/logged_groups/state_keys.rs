//! Ends the gap of a new member once every account that had the group's earlier conversation state has left.
//!
//! A former member cannot write, but it can name the registers. If each has a later write, or there is none, nothing is missing.

use ruvo_protocol::AccountId;

use super::state_repeats::find_first_version;
use crate::merge::Subject;
use crate::{ConversationId, GroupRecordKind, History, HistoryError, Lane, StoreError};

/// The former members that a device asks, besides the account that has added it.
const MAX_ASKED_ACCOUNT_COUNT: usize = 8;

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

    /// Returns the names of the registers of the group `id`, if `account_id` joined at `version`, and this device has had all
    /// of them since before that. The caller must have no gap in the group.
    pub fn list_state_keys(
        &mut self,
        id: ConversationId,
        account_id: AccountId,
        version: u64,
    ) -> Result<Option<Vec<String>>, HistoryError> {
        let log = self.load_group_log(id)?;
        let is_added = log.find_entry(version).is_some_and(|add| add.changes.added.contains(&account_id));
        match log.find_term_start(self.local_account_id(), version).filter(|_| is_added) {
            Some(join_version) if !self.lacks_state_before(id, join_version)? => {
                let keys = self.store.list_group_records(id, GroupRecordKind::StateKey)?.into_iter();
                let keys: Result<_, _> = keys.map(|key| String::from_utf8(key.into())).collect();
                Ok(Some(keys.map_err(StoreError::new)?))
            }
            _ => Ok(None),
        }
    }

    /// Takes the result of [`Self::list_state_keys`] on a device of `supplier`.
    pub fn verify_state_keys(
        &mut self,
        id: ConversationId,
        supplier: AccountId,
        version: u64,
        keys: Vec<String>,
    ) -> Result<(), HistoryError> {
        let log = self.load_group_log(id)?;
        if self.find_awaited_state_version(id)? != Some(version) || log.find_term_start(supplier, version).is_none() {
            return Ok(());
        }
        for key in keys {
            let write = self.find_latest(&Subject::Register(id, Lane::Control, key))?;
            if write.and_then(|write| find_first_version(&log, &write)) < Some(version) {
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
}
