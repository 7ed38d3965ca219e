//! A group's log: the signed, ordered changes of its members, roles and policy.
//!
//! [`GroupState::apply`] is the only definition of a valid log. The relay runs it before it appends an entry, and every device
//! runs it again, so the relay cannot add a member or grant a role. The state has no history: its size, and the cost of a
//! change, depend only on the current members.

mod authorization;
mod entry;
mod error;
mod key_proof;
mod record;
mod state;
#[cfg(test)]
mod tests;

use sha2::{Digest, Sha256};

use crate::AccountId;

pub use authorization::GroupAuthorization;
pub use entry::{GroupAuthor, decode_account_ids, encode_account_ids};
pub use error::GroupError;
pub use state::{GroupEffect, GroupMember, GroupState};

const ID_CONTEXT: &[u8] = b"ruvo group id v1";

/// The feature version from which the relay stores group logs.
pub const GROUP_LOG_FEATURE_VERSION: u32 = 4;

crate::define_id!(
    /// A group's log: a hash of its creator and of a random value, with the last bit set.
    GroupId,
    "group_id"
);

impl GroupId {
    /// Returns the ID of the log whose first entry has this author and `change_id`.
    pub fn derive(author_id: AccountId, change_id: &[u8]) -> Self {
        let hash = Sha256::digest([ID_CONTEXT, &author_id.0, change_id].concat());
        Self(std::array::from_fn(|index| hash[index] | u8::from(index == 15)))
    }

    /// The position in the hash space that selects the group's shard.
    pub fn shard_hash(self) -> u64 {
        AccountId(self.0).shard_hash()
    }
}
