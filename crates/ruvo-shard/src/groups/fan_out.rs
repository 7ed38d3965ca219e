//! Sends a group's head to the home shards of its members, and tells when they have committed it.

use std::time::Duration;

use prost::Message;
use ruvo_protocol::wire::{Error, ErrorCode, GroupEntry, Recipient, ResendGroupHead};
use ruvo_protocol::{AccountId, GroupEffect, GroupId, GroupState, HashRange};
use ruvo_storage::StorageError;

use crate::Shard;
use crate::format::{ForwardItem, ForwardedGroupEntry, GroupHeadUpdate, GroupRecord, GroupRole, HeadPrecedence};
use crate::identity::RequestError::Storage;
use crate::identity::RequestResult;
use crate::recipients::{Recipients, encode_recipients};
use crate::sends::{MAX_OUTBOX_BYTES, remove_span};

// These limits decide what a log entry does, so all replicas must have the same values.
/// An entry is refused while this many of its group wait for a home shard.
const MAX_UNDELIVERED_ENTRY_COUNT: usize = 1_024;
/// A larger entry is not part of `GroupHeadChanged`.
const MAX_INLINE_ENTRY_BYTES: usize = 4 << 10;
/// The bits of a hash that `GroupRecord.recipient_prefixes` distinguishes.
const PREFIX_BITS: u32 = 10;
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Whether the body of `item` is a [`GroupHeadUpdate`]. A device's index is never 0.
pub fn is_head_update(item: &ForwardItem) -> bool {
    item.sender_device_index == 0
}

impl Shard {
    /// Removes the delivered entries from `record`, and fails unless another may be forwarded.
    pub(super) fn admit_fan_out(&self, record: &mut GroupRecord) -> Result<(), Error> {
        let delivered_version = self.compute_delivered_version(record);
        record.forwarded_entries.retain(|entry| entry.version > delivered_version);
        if record.forwarded_entries.is_empty() {
            record.recipient_prefixes.clear();
        }
        let reason = if record.forwarded_entries.len() >= MAX_UNDELIVERED_ENTRY_COUNT {
            "the group has too many unacknowledged entries"
        } else if self.outbox.total_bytes() >= MAX_OUTBOX_BYTES {
            "the shard's outbox is full"
        } else {
            return Ok(());
        };
        Err(Error::new(ErrorCode::Overloaded, reason).with_retry_delay(RETRY_DELAY))
    }

    /// Sends the head of `state`, which follows `entry`, to the members before and after it. Returns their number.
    pub(super) fn fan_out_entry(
        &mut self,
        state: &GroupState,
        entry: &GroupEntry,
        effect: &GroupEffect,
        precedence: HeadPrecedence,
        record: &mut GroupRecord,
    ) -> Result<usize, StorageError> {
        if !state.is_created() {
            return Ok(0);
        }
        let members = state.members().iter().map(|(&account_id, member)| (account_id, select_role(member.admin_rank)));
        let former_members = effect.removed.iter().map(|&account_id| (account_id, GroupRole::FormerMember));
        let mut roles = Vec::from_iter(members.chain(former_members));
        roles.sort();
        let update = GroupHeadUpdate {
            position: Some(state.head().clone()),
            policy: Some(state.policy()),
            epoch: self.epoch,
            precedence: precedence.into(),
            entry: (entry.encoded_len() <= MAX_INLINE_ENTRY_BYTES).then(|| entry.clone()),
        };
        if let Some(position) = self.send_head_update(state.group_id(), &update, &roles)? {
            record.forwarded_entries.push(ForwardedGroupEntry { version: state.version(), position });
            let mut prefixes = record.recipient_prefixes.to_vec();
            prefixes.resize(1 << (PREFIX_BITS - 3), 0);
            for prefix in roles.iter().map(|(account_id, _)| extract_prefix(account_id.shard_hash())) {
                prefixes[prefix / 8] |= 1 << (prefix % 8);
            }
            record.recipient_prefixes = prefixes.into();
        }
        Ok(roles.len())
    }

    pub(super) fn resend_group_head(&mut self, requester_id: AccountId, request: &ResendGroupHead) -> RequestResult {
        let group_id = GroupId::try_from(&request.group_id[..])?;
        let account_id = AccountId::try_from(&request.account_id[..])?;
        let state = self.read_group_state(group_id).map_err(Storage)?;
        if !state.is_created() {
            return Err(Error::new(ErrorCode::NotFound, format!("the relay has no log of group {group_id}")).into());
        }
        if account_id != requester_id && !state.members().contains_key(&requester_id) {
            return Err(Error::new(ErrorCode::NotMember, "only a member may name another account").into());
        }
        let mut record = self.read_group_record(group_id).map_err(Storage)?;
        self.admit_fan_out(&mut record)?;
        let removal = self.read_group_reader(group_id, account_id).map_err(Storage)?.and_then(|reader| reader.removal);
        let role = match (state.members().get(&account_id), &removal) {
            (Some(member), _) => select_role(member.admin_rank),
            (None, Some(_)) => GroupRole::FormerMember,
            (None, None) => GroupRole::Unknown,
        };
        let is_continued = record.update_epoch == Some(self.epoch);
        let update = GroupHeadUpdate {
            position: removal.or(record.head),
            policy: Some(state.policy()),
            epoch: self.epoch,
            precedence: if is_continued { HeadPrecedence::OtherEpochs } else { HeadPrecedence::None }.into(),
            entry: None,
        };
        self.send_head_update(group_id, &update, &[(account_id, role)]).map_err(Storage)?;
        Ok(None)
    }

    /// Returns the version through which every home shard has committed the heads of the group with `record`.
    pub(super) fn compute_delivered_version(&self, record: &GroupRecord) -> u64 {
        let has_recipient = |range: HashRange| {
            (extract_prefix(range.first)..=extract_prefix(range.last)).any(|prefix| {
                record.recipient_prefixes.get(prefix / 8).is_some_and(|byte| byte >> (prefix % 8) & 1 == 1)
            })
        };
        let backlogs = self.outbox.backlogs.iter().filter(|backlog| has_recipient(backlog.range()));
        let backlog_progress = backlogs.map(|backlog| backlog.progress()).min().unwrap_or(u64::MAX);
        let is_pending = |entry: &&ForwardedGroupEntry| {
            entry.position > backlog_progress || self.outbox.find_operation(entry.position).is_some()
        };
        let head_version = record.head.as_ref().map_or(0, |head| head.version);
        record.forwarded_entries.iter().find(is_pending).map_or(head_version, |entry| entry.version.saturating_sub(1))
    }

    /// Applies `update` for the local ones of `roles`, which are ascending, and returns its outbox position if there are others.
    fn send_head_update(
        &mut self,
        group_id: GroupId,
        update: &GroupHeadUpdate,
        roles: &[(AccountId, GroupRole)],
    ) -> Result<Option<u64>, StorageError> {
        let build_recipient = |&(account_id, role): &(AccountId, GroupRole)| Recipient {
            account_id: account_id.to_bytes(),
            device_list_version: role as u32,
            ..Recipient::default()
        };
        let recipients = encode_recipients(&Vec::from_iter(roles.iter().map(build_recipient)));
        let local_span = Recipients::new(&recipients).find_span(self.range);
        self.update_group_heads(group_id, update, Recipients::new(&recipients[local_span.clone()]))?;
        if local_span.len() == recipients.len() {
            return Ok(None);
        }
        let item = ForwardItem {
            sender_account_id: group_id.to_bytes(),
            body: update.encode_to_vec().into(),
            recipients: remove_span(recipients, local_span),
            ..ForwardItem::default()
        };
        self.outbox.push(item, 0, 0);
        Ok(Some(self.outbox.last_position()))
    }
}

fn select_role(admin_rank: Option<u64>) -> GroupRole {
    if admin_rank.is_some() { GroupRole::Admin } else { GroupRole::Member }
}

fn extract_prefix(hash: u64) -> usize {
    (hash >> (u64::BITS - PREFIX_BITS)) as usize
}
