//! Appends an entry to a group's log, by compare-and-set.

use ruvo_protocol::wire::group_change::Action;
use ruvo_protocol::wire::{
    AppendGroupLog, AppendedGroupEntry, Error, ErrorCode, GroupChange, GroupPosition, GroupStateRecord, response,
};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, GroupEffect, GroupError, GroupId, GroupState};
use ruvo_storage::StorageError;

use super::keys::GroupKey;
use crate::Shard;
use crate::format::{CheckAccount, GroupEntryRecord, GroupReaderRecord, GroupRecord, HeadPrecedence, KeyRecord};
use crate::identity::RequestError::Storage;
use crate::identity::RequestResult;
use crate::keys::Table;

impl Shard {
    /// The requesting node has made the [`CheckAccount`] queries that the entry needs.
    pub(super) fn append_group_log(&mut self, uploader_id: AccountId, request: AppendGroupLog) -> RequestResult {
        let AppendGroupLog { group_id, entry, epoch, repaired_position } = request;
        let (group_id, entry) = (GroupId::try_from(&group_id[..])?, entry.unwrap_or_default());
        let change = entry.decode_change()?;
        let (author_id, base) = (change.parse_author()?.account_id, change.base.clone().unwrap_or_default());
        let is_repair = repaired_position.is_some();
        if author_id != uploader_id && !is_repair {
            let message = format!("only a repair may have an entry of account {author_id}");
            return Err(Error::new(ErrorCode::PermissionDenied, message).into());
        }
        let position = entry.compute_position(repaired_position.as_ref().unwrap_or(&base));
        if self.contains_group_position(group_id, &position).map_err(Storage)? {
            return Ok(Some(build_response(position, 0)));
        }

        let mut record = self.read_group_record(group_id).map_err(Storage)?;
        // Without the base, a leave would take the version of a lost entry that its author can still restore.
        if !self.contains_group_position(group_id, &base).map_err(Storage)?
            || !follows_head(&change, repaired_position.as_ref(), &record)
        {
            return Err(GroupError::Conflict { base_version: base.version }.into());
        }
        if !is_repair
            && let Some(position) = self.find_completed_leave(group_id, &change, author_id).map_err(Storage)?
        {
            return Ok(Some(build_response(position, 0)));
        }
        if !is_repair && base.version > 0 && epoch != self.epoch {
            return Err(Error::new(ErrorCode::GroupLogConflict, "the group's shard has another epoch").into());
        }
        self.admit_fan_out(&mut record)?;
        let mut state = self.read_group_state(group_id).map_err(Storage)?;
        let effect = state.apply(&entry)?;

        // Members whose heads name lost entries would otherwise not learn of this one.
        let is_new_change = !is_repair && !matches!(change.action, Some(Action::ProveKeys(_)));
        let precedence = if is_new_change { HeadPrecedence::All } else { HeadPrecedence::None };
        let recipient_count = self.fan_out_entry(&state, &entry, &effect, precedence, &mut record).map_err(Storage)?;
        record.head = Some(state.head().clone());
        record.update_epoch = is_new_change.then_some(self.epoch).or(record.update_epoch);
        self.records.put(GroupKey::Head.encode(group_id), &record);
        self.records.put(GroupKey::State.encode(group_id), &state.to_record());
        let entry_record = GroupEntryRecord { entry: Some(entry), hash: state.head().hash.clone() };
        self.records.put(GroupKey::Entry(state.version()).encode(group_id), &entry_record);
        for (account_id, reader) in list_changed_readers(&state, &effect) {
            self.records.put(GroupKey::Reader(account_id).encode(group_id), &reader);
        }
        Ok(Some(build_response(state.head().clone(), recipient_count)))
    }

    pub(super) fn check_group_account(&mut self, request: &CheckAccount) -> RequestResult {
        let account_id = AccountId::try_from(&request.account_id[..])?;
        let device = DeviceAddress { account_id, device_index: DeviceIndex(request.device_index) };
        let Some(account) = self.accounts.get(account_id).map_err(Storage)? else {
            return Err(Error::new(ErrorCode::PermissionDenied, format!("account {account_id} does not exist")).into());
        };
        if request.accepts_deleted && account.is_deleted() {
            return Ok(None);
        }
        let is_active = account.find_device(device.device_index).is_some();
        let keys = self.records.get::<KeyRecord>(&Table::Keys.build_device_key(device)).map_err(Storage)?;
        if is_active && keys.is_some_and(|keys| keys.signing_key == request.signing_key) {
            return Ok(None);
        }
        let message = match request.device_index {
            0 => format!("account {account_id} is not deleted"),
            _ => format!("the entry's signing_key is not that of an active device {device}"),
        };
        Err(Error::new(ErrorCode::PermissionDenied, message).into())
    }

    pub(super) fn read_group_state(&self, group_id: GroupId) -> Result<GroupState, StorageError> {
        let Some(record) = self.records.get::<GroupStateRecord>(&GroupKey::State.encode(group_id))? else {
            return Ok(GroupState::new(group_id));
        };
        GroupState::from_record(record)
            .map_err(|error| StorageError::corrupt(format!("the state of group {group_id} is invalid: {error}")))
    }

    fn contains_group_position(&self, group_id: GroupId, position: &GroupPosition) -> Result<bool, StorageError> {
        let record = self.records.get::<GroupEntryRecord>(&GroupKey::Entry(position.version).encode(group_id))?;
        Ok(position.version == 0 || record.is_some_and(|record| record.hash == position.hash))
    }

    /// If `change` is a leave of a membership that has ended, returns a position that includes that end.
    fn find_completed_leave(
        &self,
        group_id: GroupId,
        change: &GroupChange,
        author_id: AccountId,
    ) -> Result<Option<GroupPosition>, StorageError> {
        if !matches!(change.action, Some(Action::Leave(_))) {
            return Ok(None);
        }
        let state = self.read_group_state(group_id)?;
        Ok(match state.members().get(&author_id) {
            Some(member) => (member.join_version > change.base_version()).then(|| state.head().clone()),
            None => self.read_group_reader(group_id, author_id)?.and_then(|reader| reader.removal),
        })
    }
}

/// Whether `change` may be the next entry of the log with `record`. This tells most conflicts without the group's state.
pub(super) fn follows_head(
    change: &GroupChange,
    repaired_position: Option<&GroupPosition>,
    record: &GroupRecord,
) -> bool {
    let head = record.head.clone().unwrap_or_default();
    match repaired_position {
        Some(position) => *position == head,
        None => matches!(change.action, Some(Action::Leave(_))) || change.base.clone().unwrap_or_default() == head,
    }
}

/// Returns the records that the entry with `effect` changes. `state` follows that entry.
pub(super) fn list_changed_readers(state: &GroupState, effect: &GroupEffect) -> Vec<(AccountId, GroupReaderRecord)> {
    // The author of a first entry that only proves keys is not yet among the added accounts.
    let founder_id = (state.version() == 1).then_some(&effect.author.account_id);
    let members = effect.added.iter().chain(founder_id).map(|&account_id| (account_id, None));
    let former_members = effect.removed.iter().map(|&account_id| (account_id, Some(state.head().clone())));
    members.chain(former_members).map(|(account_id, removal)| (account_id, GroupReaderRecord { removal })).collect()
}

fn build_response(position: GroupPosition, recipient_count: usize) -> response::Kind {
    response::Kind::AppendedGroupEntry(AppendedGroupEntry {
        position: Some(position),
        recipient_count: recipient_count as u32,
    })
}
