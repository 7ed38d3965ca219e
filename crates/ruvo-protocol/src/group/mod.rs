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

use prost::Message;
use sha2::{Digest, Sha256};

use crate::AccountId;
use crate::limits::MAX_KEY_PROOF_LENGTH;
use crate::wire::ImportGroup;

pub use authorization::GroupAuthorization;
pub use entry::{GroupAuthor, decode_account_ids, encode_account_ids};
pub use error::GroupError;
pub use state::{GroupEffect, GroupMember, GroupState};

const ID_CONTEXT: &[u8] = b"ruvo group id v1";
const IMPORT_CONTEXT: &[u8] = b"ruvo group import v1";
/// The end of the ID of an import's log.
const IMPORT_SUFFIX: [u8; 6] = [0xff; 6];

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

    /// Returns the ID of the log that `author` starts with `import`, and the `change_id` of its entries. The ID depends on the
    /// author only if proofs of its keys must precede the import.
    pub fn select_for_import(author: GroupAuthor<'_>, import: &ImportGroup) -> (Self, [u8; 16]) {
        let shared_id = Self::derive_import(import);
        let needs_proofs = author.device_list_entries.len() > MAX_KEY_PROOF_LENGTH;
        let id =
            if needs_proofs { Self::derive(author.device.account_id, &shared_id.0).to_import() } else { shared_id };
        (id, shared_id.0)
    }

    /// Returns the ID of the log whose first entry is `import`.
    pub fn derive_import(import: &ImportGroup) -> Self {
        let hash = Sha256::digest([IMPORT_CONTEXT, &import.encode_to_vec()].concat());
        Self(std::array::from_fn(|index| hash[index])).to_import()
    }

    /// Whether the log starts with an import instead of a creation. No conversation has such an ID.
    pub fn is_import(self) -> bool {
        self.0.ends_with(&IMPORT_SUFFIX)
    }

    fn to_import(mut self) -> Self {
        *self.0.last_chunk_mut().expect("an ID is longer than the suffix") = IMPORT_SUFFIX;
        self
    }

    /// The position in the hash space that selects the group's shard.
    pub fn shard_hash(self) -> u64 {
        AccountId(self.0).shard_hash()
    }
}
