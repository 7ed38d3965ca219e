//! What one entry of a group's log has done, and its stored form.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::wire::group_change::Action;
use ruvo_protocol::wire::{GroupPolicy, GroupPosition, ImportGroup};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, GroupEffect, decode_account_ids, encode_account_ids};

use crate::{MembershipId, OperationId, StoreError, wire};

/// One entry of a logged group.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub struct GroupLogEntry {
    /// Its position in the log, from 1.
    pub version: u64,
    /// The device that has signed it, or the lost removal that it repeats.
    pub author: DeviceAddress,
    /// The relay's time in Unix milliseconds, as the author states it.
    pub time_ms: u64,
    /// Its effect.
    pub changes: RoleChanges,
    pub(crate) hash: MembershipId,
    /// The ID of the intent that it carries out.
    pub(crate) intent_id: Option<OperationId>,
    /// Whether the added accounts lack conversation state until a member repeats it.
    pub(crate) awaits_state: bool,
    /// Whether its author had a gap, and so leaves that to the other members.
    pub(crate) author_lacks_state: bool,
    /// Whether it removes a deleted account.
    pub(crate) is_deletion: bool,
    /// Set if it continues a group from before logs.
    pub(crate) import: Option<Arc<ImportGroup>>,
}

/// A change of a group's members, admins and policy.
#[derive(Clone, Debug, Default, PartialEq)]
#[non_exhaustive]
pub struct RoleChanges {
    /// The new members. A creation adds its author too.
    pub added: Vec<AccountId>,
    /// The accounts that were removed, have left or were deleted.
    pub removed: Vec<AccountId>,
    /// The new admins, including a group's creator and the successor of its last admin.
    pub promoted: Vec<AccountId>,
    /// The admins that became ordinary members.
    pub demoted: Vec<AccountId>,
    /// The new policy.
    pub policy: Option<GroupPolicy>,
}

impl GroupLogEntry {
    /// Returns the entry that has had `effect`, and has brought the log to `position`.
    pub(crate) fn new(effect: GroupEffect, position: &GroupPosition) -> Self {
        let GroupEffect { author, change, added, removed, promoted, demoted, policy } = effect;
        let is_key_proof = matches!(change.action, Some(Action::ProveKeys(_)));
        let repeated_change = change.decode_repeated_change().ok().flatten();
        Self {
            version: position.version,
            author: repeated_change.and_then(|it| it.parse_author().ok()).unwrap_or(author),
            time_ms: change.time_ms,
            changes: RoleChanges { added, removed, promoted, demoted, policy },
            hash: MembershipId(position.hash[..].try_into().expect("a hash has 32 bytes")),
            intent_id: change.change_id[..].try_into().ok().filter(|_| !is_key_proof),
            awaits_state: matches!(&change.action, Some(Action::Update(update)) if update.awaits_state),
            author_lacks_state: matches!(&change.action, Some(Action::Update(update)) if update.author_lacks_state),
            is_deletion: matches!(change.action, Some(Action::RemoveDeleted(_))),
            import: if let Some(Action::Import(import)) = change.action { Some(import.into()) } else { None },
        }
    }

    /// Returns the unsigned entry that stands for `import` while its group follows no log.
    pub(crate) fn from_import(import: ImportGroup) -> Self {
        let added = decode_account_ids(&import.account_ids).unwrap_or_default();
        let promoted = list_admin_ranks(&import).into_keys().collect();
        Self {
            version: 1,
            author: DeviceAddress { account_id: AccountId([0; 16]), device_index: DeviceIndex(0) },
            time_ms: 0,
            changes: RoleChanges { added, promoted, ..RoleChanges::default() },
            hash: MembershipId([0xff; 32]),
            intent_id: None,
            awaits_state: false,
            author_lacks_state: false,
            is_deletion: false,
            import: Some(import.into()),
        }
    }

    /// Whether it is a leave or the removal of a deleted account, neither of which needs an admin.
    pub(crate) fn is_departure(&self) -> bool {
        self.is_deletion || self.changes.removed == [self.author.account_id]
    }

    /// Whether only an admin can have signed it.
    pub(crate) fn is_update(&self) -> bool {
        self.import.is_none() && !self.is_departure() && self.changes != RoleChanges::default()
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let encode_ids = |account_ids: &[AccountId]| encode_account_ids(account_ids.iter().copied());
        let message = wire::GroupEntryEffect {
            version: self.version,
            hash: Bytes::copy_from_slice(&self.hash.0),
            author_account_id: self.author.account_id.to_bytes(),
            author_device_index: self.author.device_index.0,
            time_ms: self.time_ms,
            added_account_ids: encode_ids(&self.changes.added),
            removed_account_ids: encode_ids(&self.changes.removed),
            promoted_account_ids: encode_ids(&self.changes.promoted),
            demoted_account_ids: encode_ids(&self.changes.demoted),
            policy: self.changes.policy.map(|policy| policy.encode_to_vec().into()),
            intent_id: self.intent_id.map(OperationId::to_bytes).unwrap_or_default(),
            awaits_state: self.awaits_state,
            is_deletion: self.is_deletion,
            author_lacks_state: self.author_lacks_state,
            import: self.import.as_ref().map(|import| import.encode_to_vec().into()),
        };
        message.encode_to_vec()
    }

    pub(crate) fn decode(bytes: Bytes) -> Result<Self, StoreError> {
        let message = wire::GroupEntryEffect::decode(bytes).map_err(StoreError::new)?;
        let decode_ids = |bytes: &[u8]| decode_account_ids(bytes).map_err(StoreError::new);
        let account_id = message.author_account_id[..].try_into().map_err(StoreError::new)?;
        Ok(Self {
            version: message.version,
            author: DeviceAddress { account_id, device_index: DeviceIndex(message.author_device_index) },
            time_ms: message.time_ms,
            changes: RoleChanges {
                added: decode_ids(&message.added_account_ids)?,
                removed: decode_ids(&message.removed_account_ids)?,
                promoted: decode_ids(&message.promoted_account_ids)?,
                demoted: decode_ids(&message.demoted_account_ids)?,
                policy: message.policy.map(GroupPolicy::decode).transpose().map_err(StoreError::new)?,
            },
            hash: MembershipId(message.hash[..].try_into().map_err(StoreError::new)?),
            intent_id: message.intent_id[..].try_into().ok(),
            awaits_state: message.awaits_state,
            is_deletion: message.is_deletion,
            author_lacks_state: message.author_lacks_state,
            import: message.import.map(ImportGroup::decode).transpose().map_err(StoreError::new)?.map(Arc::new),
        })
    }
}

/// Returns the admins of `import`, each with its rank.
pub(crate) fn list_admin_ranks(import: &ImportGroup) -> BTreeMap<AccountId, u32> {
    let account_ids = decode_account_ids(&import.account_ids).unwrap_or_default().into_iter();
    account_ids.zip(import.admin_ranks.iter().copied()).filter(|&(_, rank)| rank != 0).collect()
}
