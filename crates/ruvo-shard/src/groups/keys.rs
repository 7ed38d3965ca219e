//! The keys of groups and of heads.

use ruvo_protocol::{AccountId, GroupId};

use crate::keys::Table;

/// What follows the group ID in a key of [`Table::Group`].
#[derive(Clone, Copy, PartialEq)]
pub enum GroupKey {
    /// `GroupRecord`.
    Head,
    /// `GroupStateRecord`.
    State,
    /// `GroupEntryRecord`, by version.
    Entry(u64),
    /// `GroupReaderRecord`.
    Reader(AccountId),
}

impl GroupKey {
    pub fn encode(self, group_id: GroupId) -> Vec<u8> {
        match self {
            Self::Head => Table::Group.build_key(&[&group_id.0, &[0]]),
            Self::State => Table::Group.build_key(&[&group_id.0, &[1]]),
            Self::Entry(version) => Table::Group.build_key(&[&group_id.0, &[2], &version.to_be_bytes()]),
            Self::Reader(account_id) => Table::Group.build_key(&[&group_id.0, &[3], &account_id.0]),
        }
    }

    pub fn decode(key: &[u8]) -> Option<(GroupId, Self)> {
        let (group_id, suffix) = key.strip_prefix(&[Table::Group as u8])?.split_first_chunk()?;
        let decoded = match suffix {
            [0] => Self::Head,
            [1] => Self::State,
            [2, version @ ..] => Self::Entry(u64::from_be_bytes(version.try_into().ok()?)),
            [3, account_id @ ..] => Self::Reader(account_id.try_into().ok()?),
            _ => return None,
        };
        Some((GroupId(*group_id), decoded))
    }
}

/// Returns the bucket that has an account's head of `group_id`.
/// The first 8 bytes select the group's shard, and an SDK gives all groups of a creator the same prefix.
pub fn select_bucket(group_id: GroupId) -> u8 {
    group_id.0[8]
}

pub fn build_bucket_key(account_id: AccountId, bucket: u8) -> Vec<u8> {
    Table::GroupHeads.build_key(&[&account_id.0, &[bucket]])
}
