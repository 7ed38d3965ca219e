//! Why an entry does not continue a group's log.

use crate::limits::MAX_GROUP_MEMBER_COUNT;
use crate::wire::{Error, ErrorCode};
use crate::{AccountId, GroupId};

/// Why an entry cannot be applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum GroupError {
    #[error("the group entry is malformed: {reason}")]
    Malformed { reason: &'static str },
    #[error("{name} {value} exceeds the limit of {limit}")]
    LimitExceeded { name: &'static str, value: usize, limit: usize },
    #[error("the entry does not belong to group {group_id}")]
    WrongGroup { group_id: GroupId },
    #[error("an entry with base version {base_version} does not follow the group's log")]
    Conflict { base_version: u64 },
    #[error("the entry has no valid signature of its signing_key")]
    InvalidSignature,
    #[error("key_proof does not show signing_key as an active device of the author: {reason}")]
    UnprovenKey { reason: String },
    #[error("the author, account {account_id}, is not a member of the group")]
    AuthorNotMember { account_id: AccountId },
    #[error("the author, account {account_id}, is not an admin of the group")]
    AuthorNotAdmin { account_id: AccountId },
    #[error("admin {account_id} was not promoted after the author")]
    SeniorAdmin { account_id: AccountId },
    #[error("the group's last admin cannot demote itself")]
    LastAdmin,
    #[error("the change does not apply to account {account_id}: {reason}")]
    InvalidTarget { account_id: AccountId, reason: &'static str },
    #[error("a group has at most {MAX_GROUP_MEMBER_COUNT} members")]
    TooManyMembers,
}

impl From<GroupError> for Error {
    fn from(error: GroupError) -> Self {
        let code = match error {
            GroupError::Malformed { .. } | GroupError::WrongGroup { .. } | GroupError::InvalidTarget { .. } => {
                ErrorCode::Malformed
            }
            GroupError::LimitExceeded { .. } | GroupError::TooManyMembers => ErrorCode::LimitExceeded,
            GroupError::Conflict { .. } => ErrorCode::GroupLogConflict,
            GroupError::AuthorNotMember { .. } => ErrorCode::NotMember,
            GroupError::InvalidSignature
            | GroupError::UnprovenKey { .. }
            | GroupError::AuthorNotAdmin { .. }
            | GroupError::SeniorAdmin { .. }
            | GroupError::LastAdmin => ErrorCode::PermissionDenied,
        };
        Self::new(code, error.to_string())
    }
}
