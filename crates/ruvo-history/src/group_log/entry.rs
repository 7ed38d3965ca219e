//! What one entry of a group's log has done, and its stored form.

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::wire::group_change::Action;
use ruvo_protocol::wire::{GroupPolicy, GroupPosition};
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
        }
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
        })
    }
}
