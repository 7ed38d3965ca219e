//! An account's heads: what its home shard knows of each of its groups.
//!
//! They are in up to 256 buckets, with an index of each bucket's latest change. So a check reads one small value, a list of
//! changes reads only the changed buckets, and nothing needs a scan.

use prost::Message;
use ruvo_protocol::wire::{Error, ErrorCode, GroupHead, GroupHeadChanged, GroupHeads, GroupRight, response};
use ruvo_protocol::{AccountId, ClusterId, GroupAuthorization, GroupId};
use ruvo_storage::StorageError;

use super::keys::{build_bucket_key, select_bucket};
use crate::authorization::build_unknown_account_error;
use crate::format::{
    ForwardItem, GroupHeadBucket, GroupHeadIndex, GroupHeadRecord, GroupHeadUpdate, GroupRole, HeadPrecedence,
    ListAccountHeads,
};
use crate::identity::RequestError::Storage;
use crate::identity::RequestResult;
use crate::keys::Table;
use crate::recipients::Recipients;
use crate::{PositionStatus, Shard, ShardEvent};

const MAX_LISTED_HEAD_COUNT: usize = 4_096;
/// Anyone can add an account to groups, and choose IDs in one bucket. Without a limit, each change would rewrite a larger
/// value. It decides what a log entry does, so all replicas must have the same.
const MAX_BUCKET_HEAD_COUNT: usize = 128;

impl Shard {
    /// Returns the permanent refusal of a send of `account_id` that claims the encoded `authorization`, if there is one.
    pub(crate) fn find_group_refusal(
        &self,
        account_id: AccountId,
        authorization: &[u8],
    ) -> Result<Option<Error>, StorageError> {
        let Some(GroupAuthorization { group_id, right }) = GroupAuthorization::decode(authorization) else {
            return Ok(Some(Error::new(ErrorCode::Malformed, "group_authorization is malformed")));
        };
        let heads = self.read_bucket(account_id, select_bucket(group_id))?.heads.into_iter();
        let head = heads.filter_map(|record| record.head).find(|head| head.group_id == group_id.0[..]);
        Ok(match head.filter(|head| head.is_member) {
            None => Some(Error::new(ErrorCode::NotMember, format!("the account is not a member of group {group_id}"))),
            Some(head) if head.has_right(right) => None,
            Some(_) => {
                let message = format!("only the admins of group {group_id} have {}", right.as_str_name());
                Some(Error::new(ErrorCode::PermissionDenied, message))
            }
        })
    }

    /// Applies the update in `item` for `recipients`, all in this shard.
    pub(crate) fn apply_head_update(
        &mut self,
        item: &ForwardItem,
        recipients: Recipients<'_>,
    ) -> Result<(), StorageError> {
        match (item.sender_account_id[..].try_into(), GroupHeadUpdate::decode(item.body.clone())) {
            (Ok(group_id), Ok(update)) => return self.update_group_heads(group_id, &update, recipients),
            _ => tracing::error!(position = item.position, "ignoring a malformed update of a group's head"),
        }
        Ok(())
    }

    pub(super) fn update_group_heads(
        &mut self,
        group_id: GroupId,
        update: &GroupHeadUpdate,
        mut recipients: Recipients<'_>,
    ) -> Result<(), StorageError> {
        recipients.try_for_each(|recipient| {
            let role = GroupRole::try_from(recipient.device_list_version as i32).unwrap_or_default();
            self.update_group_head(recipient.account_id, group_id, update, role)
        })
    }

    pub(super) fn list_group_heads(&mut self, account_id: AccountId, request: &ListAccountHeads) -> RequestResult {
        let cluster_id = ClusterId::try_from(&request.cluster_id[..])?;
        let account = self.accounts.get(account_id).map_err(Storage)?;
        let last_sequence = account.ok_or_else(|| build_unknown_account_error(account_id))?.group_sequence;
        let cursor = request.cursor.as_ref().filter(|cursor| {
            cursor.cluster_id == request.cluster_id
                && cursor.epoch == self.epoch
                && cursor.position.is_none_or(|position| self.check_position(position) == PositionStatus::Included)
        });
        let known_sequence = cursor.map_or(0, |cursor| cursor.sequence);
        let mut heads = Vec::new();
        if known_sequence != last_sequence {
            heads = self.read_changed_heads(account_id, known_sequence).map_err(Storage)?;
        }
        heads.sort_unstable_by_key(|head| head.sequence);
        let has_more = heads.len() > MAX_LISTED_HEAD_COUNT;
        heads.truncate(MAX_LISTED_HEAD_COUNT);
        let sequence = heads.last().filter(|_| has_more).map_or(last_sequence, |head| head.sequence);
        Ok(Some(response::Kind::GroupHeads(GroupHeads {
            heads,
            cursor: Some(self.build_cursor(cluster_id, sequence)),
            has_more,
            is_restarted: cursor.is_none() && request.cursor.is_some(),
        })))
    }

    /// Deletes all keys that the heads of `account_id` can have, which needs no read.
    pub(crate) fn delete_group_heads(&mut self, account_id: AccountId) {
        self.records.delete(Table::GroupHeadIndex.build_account_key(account_id));
        (0..=u8::MAX).for_each(|bucket| self.records.delete(build_bucket_key(account_id, bucket)));
    }

    fn update_group_head(
        &mut self,
        account_id: AccountId,
        group_id: GroupId,
        update: &GroupHeadUpdate,
        role: GroupRole,
    ) -> Result<(), StorageError> {
        if self.accounts.get(account_id)?.is_none_or(|account| account.is_deleted()) {
            return Ok(());
        }
        let mut head = build_head(group_id, update, role);
        let bucket_number = select_bucket(group_id);
        let mut bucket = self.read_bucket(account_id, bucket_number)?;
        let has_group = |record: &GroupHeadRecord| record.head.as_ref().is_some_and(|it| it.group_id == head.group_id);
        match bucket.heads.iter().position(has_group) {
            Some(index) if replaces_head(&head, update, &bucket.heads[index]) => _ = bucket.heads.swap_remove(index),
            None if role != GroupRole::Unknown && bucket.reserve_head() => {}
            _ => return Ok(()),
        }
        let account = self.accounts.modify(account_id)?.expect("the account was found above");
        account.group_sequence += 1;
        head.sequence = account.group_sequence;
        let mut index = self.read_head_index(account_id)?;
        index.bucket_sequences.insert(bucket_number.into(), head.sequence);
        bucket.heads.push(GroupHeadRecord { head: Some(head.clone()), epoch: update.epoch });
        self.records.put(Table::GroupHeadIndex.build_account_key(account_id), &index);
        self.records.put(build_bucket_key(account_id, bucket_number), &bucket);
        let change = Box::new(GroupHeadChanged { head: Some(head), entry: update.entry.clone() });
        self.events.push(ShardEvent::GroupHeadChanged { account_id, change });
        Ok(())
    }

    fn read_changed_heads(&self, account_id: AccountId, known_sequence: u64) -> Result<Vec<GroupHead>, StorageError> {
        let mut index = self.read_head_index(account_id)?;
        index.bucket_sequences.retain(|_, sequence| *sequence > known_sequence);
        let mut heads = Vec::new();
        index.bucket_sequences.keys().for_each(|&it| self.records.prefetch(&build_bucket_key(account_id, it as u8)));
        for &bucket in index.bucket_sequences.keys() {
            let records = self.read_bucket(account_id, bucket as u8)?.heads.into_iter();
            heads.extend(records.filter_map(|record| record.head).filter(|head| head.sequence > known_sequence));
        }
        Ok(heads)
    }

    fn read_head_index(&self, account_id: AccountId) -> Result<GroupHeadIndex, StorageError> {
        Ok(self.records.get(&Table::GroupHeadIndex.build_account_key(account_id))?.unwrap_or_default())
    }

    fn read_bucket(&self, account_id: AccountId, bucket: u8) -> Result<GroupHeadBucket, StorageError> {
        Ok(self.records.get(&build_bucket_key(account_id, bucket))?.unwrap_or_default())
    }
}

impl GroupHeadBucket {
    /// Returns whether another head fits, if necessary without that of the group which the account has left first.
    fn reserve_head(&mut self) -> bool {
        if self.heads.len() < MAX_BUCKET_HEAD_COUNT {
            return true;
        }
        let heads = self.heads.iter().enumerate().filter_map(|(index, record)| Some((index, record.head.as_ref()?)));
        let former_head = heads.filter(|(_, head)| !head.is_member).min_by_key(|(_, head)| head.sequence);
        former_head.map(|(index, _)| index).map(|index| self.heads.swap_remove(index)).is_some()
    }
}

/// Returns the head without its sequence.
fn build_head(group_id: GroupId, update: &GroupHeadUpdate, role: GroupRole) -> GroupHead {
    let is_member = matches!(role, GroupRole::Member | GroupRole::Admin);
    let has_right = |right| is_member && update.policy.unwrap_or_default().permits(right, role == GroupRole::Admin);
    GroupHead {
        group_id: group_id.to_bytes(),
        position: update.position.clone(),
        is_member,
        may_post: has_right(GroupRight::Post),
        may_write_state: has_right(GroupRight::WriteState),
        sequence: 0,
    }
}

/// Whether `head`, which was built from `update`, differs from the `stored` one and takes precedence.
fn replaces_head(head: &GroupHead, update: &GroupHeadUpdate, stored: &GroupHeadRecord) -> bool {
    let stored_head = GroupHead { sequence: 0, ..stored.head.clone().unwrap_or_default() };
    let replaces_later_head = match update.precedence() {
        HeadPrecedence::None => false,
        HeadPrecedence::OtherEpochs => update.epoch != stored.epoch,
        HeadPrecedence::All => true,
    };
    // An equal head from another epoch tells devices that the group's shard has its entries again.
    (*head != stored_head || update.epoch != stored.epoch)
        && (head.version() >= stored_head.version() || replaces_later_head)
}
