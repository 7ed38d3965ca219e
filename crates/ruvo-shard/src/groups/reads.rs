//! Names the records that the commands about groups may read.

use ruvo_protocol::wire::group_change::Action;
use ruvo_protocol::wire::{AppendGroupLog, GroupStateRecord};
use ruvo_protocol::{AccountId, GroupAuthorization, GroupId, decode_account_ids};
use ruvo_storage::StorageError;

use super::append::follows_head;
use super::keys::{GroupKey, build_bucket_key, select_bucket};
use crate::Shard;
use crate::format::group_request::Kind;
use crate::format::{ForwardItem, GroupRequest};
use crate::keys::Table;
use crate::recipients::Recipients;

impl Shard {
    /// For a send of `sender_id` that claims the encoded `authorization`.
    pub(crate) fn prefetch_sender_head(&self, sender_id: &[u8], authorization: &[u8]) {
        if let Some(authorization) = GroupAuthorization::decode(authorization)
            && let Ok(account_id) = sender_id.try_into()
        {
            self.records.prefetch(&build_bucket_key(account_id, select_bucket(authorization.group_id)));
        }
    }

    /// For an `item` that updates heads.
    pub(crate) fn prefetch_updated_heads(&self, item: &ForwardItem) {
        if let Ok(group_id) = item.sender_account_id[..].try_into() {
            self.prefetch_heads(group_id, Recipients::new(&item.recipients).map(|recipient| recipient.account_id));
        }
    }

    pub(crate) fn prefetch_group_request(&self, request: &GroupRequest) -> Result<(), StorageError> {
        let Some(Ok(group_id)) = request.find_foreign_id().map(GroupId::try_from) else { return Ok(()) };
        let prefetch_key = |key: GroupKey| self.records.prefetch(&key.encode(group_id));
        [GroupKey::Head, GroupKey::State].into_iter().for_each(prefetch_key);
        match &request.kind {
            Some(Kind::Append(append)) => return self.prefetch_append(group_id, append),
            Some(Kind::ResendHead(resend)) if let Ok(account_id) = resend.account_id[..].try_into() => {
                prefetch_key(GroupKey::Reader(account_id));
                self.prefetch_heads(group_id, [account_id]);
            }
            _ => {}
        }
        Ok(())
    }

    fn prefetch_append(&self, group_id: GroupId, append: &AppendGroupLog) -> Result<(), StorageError> {
        let Some(Ok(change)) = append.entry.as_ref().map(|entry| entry.decode_change()) else { return Ok(()) };
        let Ok(author) = change.parse_author() else { return Ok(()) };
        let previous_version = append.repaired_position.as_ref().map_or(change.base_version(), |it| it.version);
        let entries = [change.base_version(), previous_version.saturating_add(1)].map(GroupKey::Entry);
        for key in entries.into_iter().chain([GroupKey::Reader(author.account_id)]) {
            self.records.prefetch(&key.encode(group_id));
        }
        let added_ids = match &change.action {
            Some(Action::Create(create)) => &create.account_ids[..],
            Some(Action::Import(import)) => &import.account_ids,
            Some(Action::Update(update)) => &update.added_account_ids,
            _ => &[],
        };
        self.prefetch_heads(group_id, decode_account_ids(added_ids).into_iter().flatten().chain([author.account_id]));
        // It can still succeed after an earlier append, which has named the members.
        if !follows_head(&change, append.repaired_position.as_ref(), &self.read_group_record(group_id)?) {
            return Ok(());
        }
        let state = self.records.get::<GroupStateRecord>(&GroupKey::State.encode(group_id))?.unwrap_or_default();
        self.prefetch_heads(group_id, state.members.iter().filter_map(|it| it.account_id[..].try_into().ok()));
        Ok(())
    }

    fn prefetch_heads(&self, group_id: GroupId, account_ids: impl IntoIterator<Item = AccountId>) {
        for account_id in account_ids.into_iter().filter(|account_id| self.range.contains(account_id.shard_hash())) {
            self.records.prefetch(&build_bucket_key(account_id, select_bucket(group_id)));
            self.records.prefetch(&Table::GroupHeadIndex.build_account_key(account_id));
        }
    }
}
