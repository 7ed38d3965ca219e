//! The identifiers and positions of conversations and operations.

use ruvo_protocol::{AccountId, DeviceAddress, define_id};
use serde::{Deserialize, Serialize};

use crate::compute_short_hash;

define_id!(
    /// A direct conversation or a group.
    ConversationId,
    "conversation_id"
);
define_id!(
    /// An operation among those of its author's account: a UUIDv7. A message's ID is that of its operation.
    OperationId,
    "message_id"
);

impl ConversationId {
    /// Returns the ID of the direct conversation of two accounts, in either order.
    pub fn derive_direct(first: AccountId, second: AccountId) -> Self {
        let mut id =
            compute_short_hash([&b"ruvo direct conversation v1"[..], &first.min(second).0, &first.max(second).0]);
        id[15] &= !1;
        Self(id)
    }

    /// Returns the ID of the group that the operation `creation` creates with `members`.
    pub fn derive_group(creation: Identity, members: &[AccountId]) -> Self {
        let parts = [&b"ruvo group v1"[..], &creation.author.0, &creation.id.0];
        let mut id = compute_short_hash(parts.into_iter().chain(members.iter().map(|member| &member.0[..])));
        id[15] |= 1;
        Self(id)
    }

    /// Whether this is a group and not a direct conversation.
    pub fn is_group(self) -> bool {
        self.0[15] & 1 == 1
    }

    /// Whether this names the log of an import, and no conversation.
    pub fn is_import_log(self) -> bool {
        ruvo_protocol::GroupId(self.0).is_import()
    }
}

impl OperationId {
    /// Creates a UUIDv7. Its time keeps the store's index compact. No merge rule reads it.
    pub fn generate(wall_time_ms: u64, rng: &mut impl rand::Rng) -> Self {
        let mut random_bytes = [0; 10];
        rng.fill_bytes(&mut random_bytes);
        Self(uuid::Builder::from_unix_timestamp_millis(wall_time_ms, &random_bytes).into_uuid().into_bytes())
    }

    /// The `wall_time_ms` of [`Self::generate`].
    pub fn wall_time_ms(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 80) as u64
    }
}

/// What identifies an operation across reissues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Identity {
    /// The author's account.
    pub author: AccountId,
    /// The ID that the author chose.
    pub id: OperationId,
}

/// Names a membership operation by its hash, so that its author cannot replace it once other operations build on it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct MembershipId(pub [u8; 32]);

impl MembershipId {
    /// Returns the element of a logged group's view that excludes `account_id` from it. No hash starts with 120 zero bits.
    pub(crate) fn from_exclusion(account_id: AccountId) -> Self {
        Self(std::array::from_fn(|index| index.checked_sub(16).map_or(0, |index| account_id.0[index])))
    }

    /// Returns the element of an imported group's view that adds `account_id` to it.
    pub(crate) fn from_inclusion(account_id: AccountId) -> Self {
        let mut id = Self::from_exclusion(account_id);
        id.0[15] = 1;
        id
    }

    /// Returns the account of a result of [`Self::from_inclusion`].
    pub(crate) fn find_included_account(&self) -> Option<AccountId> {
        (self.is_account() && self.0[15] == 1).then(|| AccountId(std::array::from_fn(|index| self.0[16 + index])))
    }

    /// Whether it excludes or includes an account.
    pub(crate) fn is_account(&self) -> bool {
        self.0[..15] == [0; 15]
    }
}

impl std::hash::Hash for MembershipId {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        hasher.write_u128(u128::from_le_bytes(std::array::from_fn(|index| self.0[16 + index])));
    }
}

impl std::fmt::Debug for MembershipId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

/// A class of operations with its own counters, so that it leaves no holes in the other classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Messages, edits and deletes, for their audience.
    Message = 0,
    /// Membership operations and conversation state, for every present and future member.
    Control = 1,
    /// Read markers and account state, for the author's account.
    Private = 2,
}

impl Lane {
    /// Returns the lane whose discriminant is `number`.
    pub fn from_number(number: i32) -> Option<Self> {
        [Self::Message, Self::Control, Self::Private].into_iter().find(|&lane| lane as i32 == number)
    }
}

/// One lane of one incarnation of a device, within a conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stream {
    /// The author device.
    pub device: DeviceAddress,
    /// The device's incarnation.
    pub incarnation: u64,
    /// The lane.
    pub lane: Lane,
}

impl Stream {
    /// The size of [`Self::to_bytes`].
    pub const ENCODED_BYTES: usize = 29;

    /// Returns a binary form that sorts like the stream and starts with the account ID.
    pub fn to_bytes(self) -> [u8; Self::ENCODED_BYTES] {
        let mut bytes = [self.lane as u8; Self::ENCODED_BYTES];
        bytes[..16].copy_from_slice(&self.device.account_id.0);
        bytes[16..20].copy_from_slice(&self.device.device_index.0.to_be_bytes());
        bytes[20..28].copy_from_slice(&self.incarnation.to_be_bytes());
        bytes
    }

    /// Parses the result of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (account_id, rest) = bytes.split_first_chunk()?;
        let (device_index, rest) = rest.split_first_chunk()?;
        let (incarnation, &[lane]) = rest.split_first_chunk()? else { return None };
        let device_index = ruvo_protocol::DeviceIndex(u32::from_be_bytes(*device_index));
        Some(Self {
            device: DeviceAddress { account_id: AccountId(*account_id), device_index },
            incarnation: u64::from_be_bytes(*incarnation),
            lane: Lane::from_number(lane.into())?,
        })
    }
}

/// An operation's causal position within its conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Dot {
    /// The author's stream.
    pub stream: Stream,
    /// Counts from 1.
    pub counter: u64,
}

impl Dot {
    /// The greatest valid counter.
    pub const MAX_COUNTER: u64 = (1 << 48) - 1;

    /// Returns `prefix`, the counter and the stream in binary form.
    pub(crate) fn encode_with_prefix(self, prefix: [u8; 8]) -> Vec<u8> {
        [&prefix[..], &self.counter.to_be_bytes(), &self.stream.to_bytes()].concat()
    }

    /// Parses the result of [`Self::encode_with_prefix`].
    pub(crate) fn decode_with_prefix(bytes: &[u8]) -> Option<([u8; 8], Self)> {
        let (prefix, rest) = bytes.split_first_chunk()?;
        let (counter, stream) = rest.split_first_chunk()?;
        Some((*prefix, Self { stream: Stream::from_bytes(stream)?, counter: u64::from_be_bytes(*counter) }))
    }
}

/// An operation's position in display order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The hybrid timestamp, or for a pending operation that was never sealed [`Self::FIRST_PENDING_TIMESTAMP`] plus its counter.
    pub timestamp: u64,
    /// Orders equal timestamps.
    pub dot: Dot,
}

impl Position {
    /// Above every valid timestamp.
    pub const FIRST_PENDING_TIMESTAMP: u64 = 1 << 62;
    /// The size of a timestamp's logical part.
    pub const LOGICAL_BITS: u32 = 16;

    /// Returns a binary form.
    pub fn to_bytes(self) -> Vec<u8> {
        self.dot.encode_with_prefix(self.timestamp.to_be_bytes())
    }

    /// Parses the result of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Dot::decode_with_prefix(bytes).map(|(timestamp, dot)| Self { timestamp: u64::from_be_bytes(timestamp), dot })
    }
}
