//! The right that the relay has checked for a send.

use super::GroupId;
use crate::wire::{GroupHead, GroupRight};

/// The decoded `Envelope.group_authorization`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupAuthorization {
    /// The group of which the sender was a member.
    pub group_id: GroupId,
    /// The right that the sender had.
    pub right: GroupRight,
}

impl GroupAuthorization {
    /// Returns `None` if `bytes` is empty or malformed, or has an unknown right.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (&right, group_id) = bytes.split_last()?;
        Some(Self { group_id: group_id.try_into().ok()?, right: i32::from(right).try_into().ok()? })
    }

    /// Returns the value of the field.
    pub fn encode(self) -> [u8; 17] {
        std::array::from_fn(|index| self.group_id.0.get(index).copied().unwrap_or(self.right as u8))
    }
}

impl GroupHead {
    /// Whether the head's account may send an operation that needs `right`.
    pub fn has_right(&self, right: GroupRight) -> bool {
        match right {
            GroupRight::Member => self.is_member,
            GroupRight::Post => self.may_post,
            GroupRight::WriteState => self.may_write_state,
        }
    }

    /// The version of its position.
    pub fn version(&self) -> u64 {
        self.position.as_ref().map_or(0, |position| position.version)
    }
}
