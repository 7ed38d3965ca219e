//! Identifiers, each a distinct type.

use std::fmt;

use serde::{Deserialize, Serialize};

/// An identifier has the wrong length or is not hexadecimal.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IdError {
    /// The binary form does not have 16 bytes.
    #[error("{name} has {length} bytes, expected 16")]
    Length {
        /// The kind of identifier.
        name: &'static str,
        /// The actual length.
        length: usize,
    },
    /// The text form does not have 32 hexadecimal digits.
    #[error("{name} {text:?} is not 32 hexadecimal digits")]
    Text {
        /// The kind of identifier.
        name: &'static str,
        /// The rejected text.
        text: String,
    },
}

/// Defines a 16-byte identifier whose text form is hexadecimal. The calling crate needs `bytes`, `hex` and `serde`.
#[macro_export]
macro_rules! define_id {
    ($(#[$attribute:meta])* $type_name:ident, $name:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
        pub struct $type_name(#[serde(with = "hex")] pub [u8; 16]);

        impl $type_name {
            /// Returns the binary form for a Protobuf field.
            pub fn to_bytes(self) -> bytes::Bytes {
                bytes::Bytes::copy_from_slice(&self.0)
            }
        }

        impl std::hash::Hash for $type_name {
            fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
                hasher.write_u128(u128::from_le_bytes(self.0));
            }
        }

        impl TryFrom<&[u8]> for $type_name {
            type Error = $crate::IdError;

            fn try_from(bytes: &[u8]) -> Result<Self, Self::Error> {
                bytes.try_into().map(Self).map_err(|_| $crate::IdError::Length { name: $name, length: bytes.len() })
            }
        }

        impl std::str::FromStr for $type_name {
            type Err = $crate::IdError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text.trim())
                    .map(Self)
                    .map_err(|_| $crate::IdError::Text { name: $name, text: text.to_owned() })
            }
        }

        impl std::fmt::Display for $type_name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $type_name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }
    };
}

define_id!(
    /// A user: the hash of the first entry of the account's device list.
    AccountId,
    "account_id"
);
define_id!(
    /// An installation: the hash of its public keys.
    DeviceId,
    "device_id"
);
define_id!(
    /// A relay cluster: random, drawn at bootstrap.
    ClusterId,
    "cluster_id"
);

impl AccountId {
    /// The position in the hash space that selects the account's home shard.
    pub fn shard_hash(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 64) as u64
    }
}

/// Returns the trace ID of the sends of a message: the last 8 bytes of its ID, which are random.
pub fn derive_trace_id(message_id: [u8; 16]) -> u64 {
    u128::from_be_bytes(message_id) as u64
}

macro_rules! define_number {
    ($(#[$attribute:meta])* $type_name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $type_name(pub u32);

        impl fmt::Display for $type_name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_number!(
    /// A device within its account: the version of the device list entry that added it, so at least 1.
    DeviceIndex
);
define_number!(
    /// A relay process. Counts from 0.
    NodeId
);
define_number!(
    /// A Raft group that owns a range of the hash space.
    ShardId
);

/// A device as the relay addresses it, and so a mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DeviceAddress {
    /// The device's account.
    pub account_id: AccountId,
    /// The device within the account.
    pub device_index: DeviceIndex,
}

impl fmt::Display for DeviceAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.account_id, self.device_index)
    }
}

/// An inclusive range of [`AccountId::shard_hash`] values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HashRange {
    /// The lowest hash in the range.
    pub first: u64,
    /// The highest hash in the range.
    pub last: u64,
}

impl HashRange {
    /// The whole hash space.
    pub const FULL: Self = Self { first: 0, last: u64::MAX };

    /// Whether `hash` is in the range.
    pub fn contains(self, hash: u64) -> bool {
        self.first <= hash && hash <= self.last
    }

    /// Whether all of `other` is in the range.
    pub fn contains_range(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }
}
