//! Stores the entries of a logged group that the relay has lost, so that the operations which name them still count.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::wire::{GroupEntry, GroupPosition};
use ruvo_protocol::{AccountId, GroupId, GroupState};

use super::state_repeats::build_marker_subject;
use crate::codec::decode_ids;
use crate::group_log::{Branch, GroupLog};
use crate::history::state::decode_state;
use crate::{
    ConversationId, GroupLogEntry, GroupRecordKind, History, HistoryError, StoreError, compute_short_hash, wire,
};

/// A group with this many branches takes no further one that is not witnessed, because any former admin can sign those.
const MAX_BRANCH_COUNT: usize = 32;
/// The same for the size of their entries.
const MAX_BRANCH_BYTES: usize = 16 << 20;

/// Consecutive entries of a branch, as devices give them to each other.
#[derive(Clone, Debug)]
pub struct GroupBranch {
    /// The position that the first one follows.
    pub base: GroupPosition,
    /// The signed entries.
    pub entries: Vec<GroupEntry>,
    /// Whether a device of the account has seen them on the relay.
    pub is_witnessed: bool,
}

impl History<'_> {
    /// Moves the entries of the log `id` after `version` to a branch, because the relay has others or refuses them.
    pub fn truncate_group_log(&mut self, id: ConversationId, version: u64) -> Result<(), HistoryError> {
        let (old_membership, old_log) = (self.load_membership(id)?, self.load_group_log(id)?);
        if version >= old_log.version() {
            return Ok(());
        }
        for effect in old_log.list_entries_after(version) {
            let previous_hash = old_log.find_entry(effect.version - 1).map(|it| it.hash.0.to_vec()).unwrap_or_default();
            let entry = self.load_signed_entry(id, effect)?;
            self.save_branch_entry(id, previous_hash.into(), &entry, effect, true)?;
        }
        let state = self.replay_entries(id, &old_log, version)?;
        self.save_group_state(id, &state)?;
        let group_id = self.find_group_id(id)?;
        let is_followed = !group_id.is_import_log() && self.find_log_id(group_id)? == id;
        self.replace_group_log(id, &old_membership, copy_prefix(&old_log, version))?;
        if is_followed {
            self.limit_intent_versions(group_id, version)?;
            self.resolve_subject(&build_marker_subject(group_id))?;
        }
        Ok(self.flush()?)
    }

    /// Verifies and stores the entries of `branch` that the group `id` lacks. It ignores them if their base is unknown, and
    /// from the first invalid one on.
    pub fn store_group_branch(&mut self, id: ConversationId, branch: &GroupBranch) -> Result<(), HistoryError> {
        let id = self.find_log_id(id)?;
        let (old_membership, log) = (self.load_membership(id)?, self.load_group_log(id)?);
        let mut logs = [&*log].into_iter().chain(log.branches().iter().map(|it| &it.log));
        let base_version = branch.base.version;
        let base_log = logs.find(|it| it.find_entry_version(&branch.base.hash).unwrap_or(0) == base_version);
        let Some(base_log) = base_log.filter(|_| id.is_group()) else { return Ok(()) };
        let mut positions = vec![branch.base.clone()];
        branch.entries.iter().for_each(|entry| positions.push(entry.compute_position(&positions[positions.len() - 1])));
        // The account's head proves that the relay had its entry.
        let head = self.get_group_log_status(id)?.head.position;
        let witnessed_count = match branch.is_witnessed {
            true => branch.entries.len(),
            false => positions.iter().position(|it| Some(it) == head.as_ref()).unwrap_or(0),
        };
        let stored_entries = self.load_branch_entries(id)?;
        let is_new = |index: usize| {
            let hash = &positions[index + 1].hash;
            log.find_entry_version(hash).is_none()
                && stored_entries.get(&hash[..]).is_none_or(|it| !it.0.is_witnessed && index < witnessed_count)
        };
        let is_full = log.branches().len() >= MAX_BRANCH_COUNT
            || stored_entries.values().map(|it| it.0.encoded_len()).sum::<usize>() >= MAX_BRANCH_BYTES;
        let accepted_count = if is_full { witnessed_count } else { branch.entries.len() };
        if !self.load_conversation(id)?.exists || !(0..accepted_count).any(is_new) {
            return Ok(());
        }
        let (mut state, mut has_stored) = (self.replay_entries(id, base_log, base_version)?, false);
        for (index, entry) in branch.entries[..accepted_count].iter().enumerate() {
            let previous_hash = state.head().hash.clone();
            let Ok(effect) = state.apply(entry) else { break };
            if is_new(index) {
                let effect = GroupLogEntry::new(effect, state.head());
                self.save_branch_entry(id, previous_hash, entry, &effect, index < witnessed_count)?;
                has_stored = true;
            }
        }
        if has_stored {
            self.replace_group_log(id, &old_membership, GroupLog::clone(&log))?;
        }
        Ok(())
    }

    /// Returns what `account_id` may read of the branches of the group `id`, from their first entries on. Each part has at
    /// most `max_bytes` or one entry.
    pub fn read_group_branches(
        &mut self,
        id: ConversationId,
        account_id: AccountId,
        max_bytes: usize,
    ) -> Result<Vec<GroupBranch>, HistoryError> {
        let id = self.find_log_id(id)?;
        let (log, mut parts) = (self.load_group_log(id)?, Vec::<GroupBranch>::new());
        let is_member = log.roster().is_member(account_id) && !log.lost_changes().removed.contains(&account_id);
        let reads_all = account_id == self.local_account_id() || is_member;
        for Branch { log: branch, is_witnessed } in log.branches().iter().map(Arc::as_ref) {
            let last_version = if reads_all { branch.version() } else { branch.find_last_readable_version(account_id) };
            let (mut position, mut free_bytes) = (GroupPosition::default(), 0);
            for effect in &branch.list_entries_after(0)[..last_version as usize] {
                let entry = self.load_signed_entry(id, effect)?;
                let entry_bytes = prost::encoding::message::encoded_len(1, &entry);
                if entry_bytes > free_bytes {
                    parts.push(GroupBranch {
                        base: position.clone(),
                        entries: Vec::new(),
                        is_witnessed: *is_witnessed,
                    });
                    free_bytes = max_bytes;
                }
                (position, free_bytes) = (entry.compute_position(&position), free_bytes.saturating_sub(entry_bytes));
                parts.last_mut().expect("the first entry starts a part").entries.push(entry);
            }
        }
        Ok(parts)
    }

    /// Whether the group `id` has entries that the relay lacks in the log that it follows.
    pub fn has_group_branch(&mut self, id: ConversationId) -> Result<bool, HistoryError> {
        let has_other_log = self.load_conversation(id)?.state.imports.as_ref().is_some_and(|it| it.log_ids.len() > 1);
        Ok(has_other_log || !self.load_group_log(id)?.branches().is_empty())
    }

    /// Whether the head or a stored operation of the group `id` names an unknown entry of its log.
    pub fn lacks_group_entries(&mut self, id: ConversationId) -> Result<bool, HistoryError> {
        let mut lacks_entries = self.has_group_log(id)? && self.get_group_log_status(id)?.is_outdated();
        if id.is_group() && self.load_conversation(id)?.state.waiting_count > 0 {
            self.scan_waiting(id, |_, record| {
                lacks_entries |= record.resolution.lacks_membership && record.header.payload.has_logged_views();
                Ok(())
            })?;
        }
        Ok(lacks_entries)
    }

    /// Gives `log` the stored branches of the group `id`.
    pub(super) fn attach_branches(&mut self, id: ConversationId, log: &mut GroupLog) -> Result<(), StoreError> {
        if self.load_conversation(id)?.state.log.as_ref().is_none_or(|state| state.branch_hash.is_empty()) {
            return Ok(());
        }
        let mut entries = self.load_branch_entries(id)?;
        entries.retain(|hash, _| log.find_entry_version(hash).is_none());
        // A witnessed branch ends where only unwitnessed entries follow.
        let parents: BTreeSet<_> = entries.values().map(|(it, _)| (&it.previous_hash[..], it.is_witnessed)).collect();
        let mut branches = Vec::new();
        for (hash, (last, _)) in &entries {
            if parents.contains(&(hash, true)) || parents.contains(&(hash, last.is_witnessed)) {
                continue;
            }
            let chain = std::iter::successors(entries.get(hash), |(it, _)| entries.get(&it.previous_hash[..]));
            let effects: Vec<_> = chain.map(|(_, effect)| effect).collect();
            let mut branch = copy_prefix(log, effects[effects.len() - 1].version - 1);
            effects.into_iter().rev().for_each(|effect| branch.push(effect.clone()));
            branches.push(Arc::new(Branch { log: branch, is_witnessed: last.is_witnessed }));
        }
        log.set_branches(branches, self.local_account_id());
        let state = self.load_conversation(id)?.state.log.clone().unwrap_or_default();
        log.readmit_members(&decode_ids(&state.readmitted_account_ids).map_err(StoreError::new)?);
        Ok(())
    }

    /// Returns the signed form of `effect`, which is in the log of the group `id` or in a branch.
    pub(super) fn load_signed_entry(
        &self,
        id: ConversationId,
        effect: &GroupLogEntry,
    ) -> Result<GroupEntry, StoreError> {
        let bytes = match self.store.get_group_record(id, GroupRecordKind::BranchEntry, &effect.hash.0)? {
            Some(record) => Some(decode_state::<wire::GroupBranchEntry>(record)?.entry),
            None => self.store.get_group_record(id, GroupRecordKind::Entry, &effect.version.to_be_bytes())?,
        };
        decode_state(bytes.ok_or_else(|| StoreError::new(format!("group {id} lacks its entry {}", effect.version)))?)
    }

    /// Returns the state of `log` at `version`.
    fn replay_entries(&self, id: ConversationId, log: &GroupLog, version: u64) -> Result<GroupState, StoreError> {
        let mut state = GroupState::new(GroupId(id.0));
        for effect in &log.list_entries_after(0)[..version as usize] {
            state.apply(&self.load_signed_entry(id, effect)?).map_err(StoreError::new)?;
        }
        Ok(state)
    }

    fn load_branch_entries(&self, id: ConversationId) -> Result<BranchEntries, StoreError> {
        let decode_record = |record| {
            let record: wire::GroupBranchEntry = decode_state(record)?;
            let effect = GroupLogEntry::decode(record.effect.clone())?;
            Ok((effect.hash.0.to_vec(), (record, effect.into())))
        };
        self.store.list_group_records(id, GroupRecordKind::BranchEntry)?.into_iter().map(decode_record).collect()
    }

    fn save_branch_entry(
        &mut self,
        id: ConversationId,
        previous_hash: Bytes,
        entry: &GroupEntry,
        effect: &GroupLogEntry,
        is_witnessed: bool,
    ) -> Result<(), StoreError> {
        let state = self.edit_log_state(id)?;
        let hash = compute_short_hash([&state.branch_hash[..], &effect.hash.0, &[u8::from(is_witnessed)]]);
        state.branch_hash = Bytes::from_owner(hash);
        if is_witnessed {
            state.unrepeated_since_ms = 0;
            state.readmitted_account_ids.retain(|id| !effect.changes.removed.iter().any(|it| it.0[..] == id[..]));
        }
        let (key, entry, effect) = (effect.hash.0, entry.encode_to_vec().into(), effect.encode().into());
        let record = wire::GroupBranchEntry { previous_hash, entry, effect, is_witnessed };
        self.store.put_group_record(id, GroupRecordKind::BranchEntry, &key, &record.encode_to_vec())
    }
}

/// The stored entries of branches, by hash.
type BranchEntries = BTreeMap<Vec<u8>, (wire::GroupBranchEntry, Arc<GroupLogEntry>)>;

fn copy_prefix(log: &GroupLog, version: u64) -> GroupLog {
    let mut prefix = GroupLog::default();
    log.list_entries_after(0).iter().take(version as usize).for_each(|entry| prefix.push(entry.clone()));
    prefix
}
