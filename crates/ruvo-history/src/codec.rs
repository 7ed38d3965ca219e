//! Conversions between the parsed types and the messages of `operation.proto`.

use bytes::Bytes;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, IdError};

use crate::wire::payload::Action as WireAction;
use crate::{
    Action, Dot, Identity, Lane, MembershipId, OperationError, Payload, Placement, Removal, Role, Stream, wire,
};

/// Parses a message field that must be present.
pub(crate) fn require<M, T>(message: Option<M>, field: &'static str) -> Result<T, OperationError>
where
    T: TryFrom<M, Error = OperationError>,
{
    message.ok_or(OperationError::InvalidField { field, expected: "a value" })?.try_into()
}

/// Parses a repeated field of identifiers.
pub(crate) fn decode_ids<T: for<'a> TryFrom<&'a [u8], Error = IdError>>(ids: &[Bytes]) -> Result<Vec<T>, IdError> {
    ids.iter().map(|id| id[..].try_into()).collect()
}

/// Builds a repeated field of account IDs.
pub(crate) fn encode_accounts(account_ids: &[AccountId]) -> Vec<Bytes> {
    account_ids.iter().map(|account_id| account_id.to_bytes()).collect()
}

/// Parses an account ID that may be empty.
pub(crate) fn decode_optional_account(bytes: &[u8]) -> Result<Option<AccountId>, IdError> {
    (!bytes.is_empty()).then(|| bytes.try_into()).transpose()
}

/// Parses a repeated `PreviousCounter` field.
pub(crate) fn decode_account_counters(entries: &[wire::PreviousCounter]) -> Result<Vec<(AccountId, u64)>, IdError> {
    entries.iter().map(|entry| Ok((entry.account_id[..].try_into()?, entry.counter))).collect()
}

fn decode_all<M, T: TryFrom<M, Error = OperationError>>(messages: Vec<M>) -> Result<Vec<T>, OperationError> {
    messages.into_iter().map(T::try_from).collect()
}

fn encode_all<T: Copy + Into<M>, M>(values: &[T]) -> Vec<M> {
    values.iter().map(|&value| value.into()).collect()
}

pub(crate) fn decode_membership_ids(ids: &[Bytes], field: &'static str) -> Result<Vec<MembershipId>, OperationError> {
    let ids = ids.iter().map(|id| id[..].try_into().map(MembershipId)).collect::<Result<_, _>>();
    ids.map_err(|_| OperationError::InvalidField { field, expected: "32 bytes" })
}

pub(crate) fn encode_membership_ids(ids: &[MembershipId]) -> Vec<Bytes> {
    ids.iter().map(|id| Bytes::copy_from_slice(&id.0)).collect()
}

fn decode_lane(number: i32) -> Result<Lane, OperationError> {
    Lane::from_number(number).ok_or(OperationError::InvalidField { field: "lane", expected: "0, 1 or 2" })
}

impl From<(AccountId, u64)> for wire::PreviousCounter {
    fn from((account_id, counter): (AccountId, u64)) -> Self {
        Self { account_id: account_id.to_bytes(), counter }
    }
}

impl From<Identity> for wire::Reference {
    fn from(identity: Identity) -> Self {
        Self { author: identity.author.to_bytes(), id: identity.id.to_bytes() }
    }
}

impl TryFrom<wire::Reference> for Identity {
    type Error = OperationError;

    fn try_from(message: wire::Reference) -> Result<Self, Self::Error> {
        Ok(Self { author: message.author[..].try_into()?, id: message.id[..].try_into()? })
    }
}

impl From<Stream> for wire::Stream {
    fn from(Stream { device, incarnation, lane }: Stream) -> Self {
        let account_id = device.account_id.to_bytes();
        Self { account_id, device_index: device.device_index.0, incarnation, lane: lane as i32 }
    }
}

impl TryFrom<wire::Stream> for Stream {
    type Error = OperationError;

    fn try_from(message: wire::Stream) -> Result<Self, Self::Error> {
        let account_id = message.account_id[..].try_into()?;
        let device = DeviceAddress { account_id, device_index: DeviceIndex(message.device_index) };
        Ok(Self { device, incarnation: message.incarnation, lane: decode_lane(message.lane)? })
    }
}

impl From<Dot> for wire::Dot {
    fn from(dot: Dot) -> Self {
        Self { stream: Some(dot.stream.into()), counter: dot.counter }
    }
}

impl TryFrom<wire::Dot> for Dot {
    type Error = OperationError;

    fn try_from(message: wire::Dot) -> Result<Self, Self::Error> {
        Ok(Self { stream: require(message.stream, "stream")?, counter: message.counter.min(Self::MAX_COUNTER) })
    }
}

impl From<&Removal> for wire::Removal {
    fn from(removal: &Removal) -> Self {
        let role = match removal.role {
            Role::Member => wire::Role::Member,
            Role::Admin => wire::Role::Admin,
        };
        Self {
            account_id: removal.account_id.to_bytes(),
            role: role.into(),
            grants: encode_membership_ids(&removal.grants),
        }
    }
}

impl TryFrom<wire::Removal> for Removal {
    type Error = OperationError;

    fn try_from(message: wire::Removal) -> Result<Self, Self::Error> {
        let role = match wire::Role::try_from(message.role) {
            Ok(wire::Role::Member) => Role::Member,
            Ok(wire::Role::Admin) => Role::Admin,
            Err(_) => return Err(OperationError::InvalidField { field: "role", expected: "0 or 1" }),
        };
        Ok(Self {
            account_id: message.account_id[..].try_into()?,
            role,
            grants: decode_membership_ids(&message.grants, "grants")?,
        })
    }
}

fn encode_action(Payload { action, is_silent, .. }: &Payload) -> Option<WireAction> {
    Some(match action {
        Action::NoOp => return None,
        Action::Message => WireAction::Message(wire::NewMessage { is_silent: *is_silent }),
        Action::Edit { target, supersedes } => WireAction::Edit(wire::Edit {
            target: Some((*target).into()),
            supersedes: supersedes.iter().map(|id| id.to_bytes()).collect(),
        }),
        Action::Delete { target } => WireAction::Delete(wire::Delete { target: Some((*target).into()) }),
        Action::MarkRead(dots) => WireAction::MarkRead(dots.into()),
        Action::SetState { key, value } => {
            WireAction::SetState(wire::SetState { key: key.clone(), value: value.clone() })
        }
        Action::CreateGroup { members } => {
            WireAction::CreateGroup(wire::CreateGroup { members: encode_accounts(members) })
        }
        Action::ChangeMembers { add_members, add_admins, removals, is_provisional } => {
            WireAction::ChangeMembers(wire::ChangeMembers {
                is_provisional: *is_provisional,
                add_members: encode_accounts(add_members),
                add_admins: encode_accounts(add_admins),
                removals: removals.iter().map(Into::into).collect(),
            })
        }
    })
}

fn decode_action(action: WireAction) -> Result<Action, OperationError> {
    Ok(match action {
        WireAction::Message(_) => Action::Message,
        WireAction::Edit(edit) => {
            Action::Edit { target: require(edit.target, "target")?, supersedes: decode_ids(&edit.supersedes)? }
        }
        WireAction::Delete(delete) => Action::Delete { target: require(delete.target, "target")? },
        WireAction::MarkRead(dots) => Action::MarkRead(dots.try_into()?),
        WireAction::SetState(wire::SetState { key, value }) => Action::SetState { key, value },
        WireAction::CreateGroup(creation) => Action::CreateGroup { members: decode_ids(&creation.members)? },
        WireAction::ChangeMembers(change) => Action::ChangeMembers {
            add_members: decode_ids(&change.add_members)?,
            add_admins: decode_ids(&change.add_admins)?,
            removals: decode_all(change.removals)?,
            is_provisional: change.is_provisional,
        },
    })
}

impl From<&Payload> for wire::Payload {
    fn from(payload: &Payload) -> Self {
        Self {
            conversation_id: payload.conversation_id.to_bytes(),
            author: payload.identity.author.to_bytes(),
            id: payload.identity.id.to_bytes(),
            lane: payload.lane as i32,
            direct_peer: payload.direct_peer.map(AccountId::to_bytes).unwrap_or_default(),
            audience: payload.audience.iter().map(|heads| wire::View { heads: encode_membership_ids(heads) }).collect(),
            authorization: encode_membership_ids(&payload.authorization),
            content_hash: payload.content_hash.map(|hash| hash.to_vec().into()).unwrap_or_default(),
            action: encode_action(payload),
            lifetime_ms: payload.lifetime_ms,
            erases_messages: payload.erases_messages,
        }
    }
}

impl TryFrom<wire::Payload> for Payload {
    type Error = OperationError;

    fn try_from(message: wire::Payload) -> Result<Self, Self::Error> {
        Ok(Self {
            conversation_id: message.conversation_id[..].try_into()?,
            identity: wire::Reference { author: message.author, id: message.id }.try_into()?,
            lane: decode_lane(message.lane)?,
            direct_peer: decode_optional_account(&message.direct_peer)?,
            audience: message
                .audience
                .iter()
                .map(|view| decode_membership_ids(&view.heads, "heads"))
                .collect::<Result<_, _>>()?,
            authorization: decode_membership_ids(&message.authorization, "authorization")?,
            content_hash: message.content_hash[..].try_into().ok(),
            is_silent: matches!(message.action, Some(WireAction::Message(wire::NewMessage { is_silent: true }))),
            lifetime_ms: message.lifetime_ms,
            erases_messages: message.erases_messages && matches!(message.action, Some(WireAction::MarkRead(_))),
            action: message.action.map_or(Ok(Action::NoOp), decode_action)?,
        })
    }
}

impl Placement {
    /// Returns the `Header` message with the encoded `payload`.
    pub(crate) fn to_message(&self, payload: Bytes) -> wire::Header {
        wire::Header {
            payload,
            device_index: self.device_index.0,
            incarnation: self.incarnation,
            counter: self.counter,
            timestamp: self.timestamp,
            previous_counter: self.previous_counter,
            previous_exceptions: encode_all(&self.previous_exceptions),
            cutoff: encode_all(&self.cutoff),
            withheld: self.withheld.clone(),
            is_cutoff_complete: self.is_cutoff_complete,
            omitted: (!self.omitted.is_empty()).then(|| (&self.omitted).into()),
            current_state: (!self.current_state.is_empty()).then(|| (&self.current_state).into()),
            time_ms: self.time_ms,
            keeps_views: self.keeps_views,
            keeps_payload: self.keeps_payload,
            reserved_timestamp: self.reserved_timestamp,
            min_timestamp: self.min_timestamp,
            failure_code: self.failure_code,
        }
    }
}

impl TryFrom<wire::Header> for Placement {
    type Error = OperationError;

    fn try_from(message: wire::Header) -> Result<Self, Self::Error> {
        Ok(Self {
            device_index: DeviceIndex(message.device_index),
            incarnation: message.incarnation,
            counter: message.counter,
            timestamp: message.timestamp,
            previous_counter: message.previous_counter,
            previous_exceptions: decode_account_counters(&message.previous_exceptions)?,
            cutoff: decode_all(message.cutoff)?,
            withheld: message.withheld,
            is_cutoff_complete: message.is_cutoff_complete,
            omitted: message.omitted.map(TryInto::try_into).transpose()?.unwrap_or_default(),
            current_state: message.current_state.map(TryInto::try_into).transpose()?.unwrap_or_default(),
            time_ms: message.time_ms,
            keeps_views: message.keeps_views,
            keeps_payload: message.keeps_payload,
            reserved_timestamp: message.reserved_timestamp,
            min_timestamp: message.min_timestamp,
            failure_code: message.failure_code,
        })
    }
}
