//! An *intent* is an own change of a logged group that is not in its log yet. It is signed only at its upload.

use prost::Message;
use ruvo_protocol::wire::GroupPolicy;
use ruvo_protocol::{AccountId, decode_account_ids, encode_account_ids};

use crate::wire::group_intent::Action as WireAction;
use crate::{OperationId, StoreError, wire};

#[derive(Clone, Debug)]
pub(crate) struct Intent {
    /// The `change_id` of its entries, by which a restored backup finds them.
    pub id: OperationId,
    /// The version of the log at its creation, which its entries follow.
    pub base_version: u64,
    pub action: IntentAction,
    /// The device's incarnation at its creation, or 0 if that is unknown.
    pub incarnation: u64,
    /// Set if an import has made it from a pending membership operation with the same ID.
    pub source: Option<wire::IntentSource>,
}

/// Each list has no repetitions.
#[derive(Clone, Debug)]
pub(crate) enum IntentAction {
    /// It lists the members besides the author.
    Create(Vec<AccountId>),
    Add(Vec<AccountId>),
    /// If it lists the author, that leaves after removing the others.
    Remove(Vec<AccountId>),
    Promote(Vec<AccountId>),
    Demote(Vec<AccountId>),
    SetPolicy(GroupPolicy),
    /// It lists one account, which the relay reports as deleted.
    RemoveDeleted(Vec<AccountId>),
}

impl From<&Intent> for wire::GroupIntent {
    fn from(intent: &Intent) -> Self {
        let encode_ids = |account_ids: &[AccountId]| encode_account_ids(account_ids.iter().copied());
        let action = match &intent.action {
            IntentAction::Create(ids) => WireAction::Create(encode_ids(ids)),
            IntentAction::Add(ids) => WireAction::Add(encode_ids(ids)),
            IntentAction::Remove(ids) => WireAction::Remove(encode_ids(ids)),
            IntentAction::Promote(ids) => WireAction::Promote(encode_ids(ids)),
            IntentAction::Demote(ids) => WireAction::Demote(encode_ids(ids)),
            IntentAction::SetPolicy(policy) => WireAction::SetPolicy(policy.encode_to_vec().into()),
            IntentAction::RemoveDeleted(ids) => WireAction::RemoveDeleted(encode_ids(ids)),
        };
        Self {
            id: intent.id.to_bytes(),
            base_version: intent.base_version,
            action: Some(action),
            source: intent.source,
            incarnation: intent.incarnation,
        }
    }
}

impl TryFrom<wire::GroupIntent> for Intent {
    type Error = StoreError;

    fn try_from(message: wire::GroupIntent) -> Result<Self, StoreError> {
        let decode_ids = |bytes: &[u8]| decode_account_ids(bytes).map_err(StoreError::new);
        let action = match message.action.ok_or_else(|| StoreError::new("a group's intent has no action"))? {
            WireAction::Create(ids) => IntentAction::Create(decode_ids(&ids)?),
            WireAction::Add(ids) => IntentAction::Add(decode_ids(&ids)?),
            WireAction::Remove(ids) => IntentAction::Remove(decode_ids(&ids)?),
            WireAction::Promote(ids) => IntentAction::Promote(decode_ids(&ids)?),
            WireAction::Demote(ids) => IntentAction::Demote(decode_ids(&ids)?),
            WireAction::SetPolicy(bytes) => IntentAction::SetPolicy(Message::decode(bytes).map_err(StoreError::new)?),
            WireAction::RemoveDeleted(ids) => IntentAction::RemoveDeleted(decode_ids(&ids)?),
        };
        let id = message.id[..].try_into().map_err(StoreError::new)?;
        Ok(Self {
            id,
            base_version: message.base_version,
            action,
            incarnation: message.incarnation,
            source: message.source,
        })
    }
}
