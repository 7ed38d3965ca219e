//! The stored form of a group's state.

use super::entry::parse_account_id;
use super::{GroupError, GroupMember, GroupState};
use crate::wire::{GroupMemberRecord, GroupStateRecord};

impl GroupState {
    /// Returns the stored form. Its size is proportional to the current members.
    pub fn to_record(&self) -> GroupStateRecord {
        let members = self.members.iter().map(|(account_id, member)| GroupMemberRecord {
            account_id: account_id.to_bytes(),
            join_version: member.join_version,
            join_rank: member.join_rank,
            admin_rank: member.admin_rank.unwrap_or(0),
            device_list: member.device_list.as_deref().cloned(),
        });
        GroupStateRecord {
            group_id: self.group_id.to_bytes(),
            head: Some(self.head.clone()),
            is_created: self.is_created,
            policy: Some(self.policy),
            last_rank: self.last_rank,
            members: members.collect(),
        }
    }

    /// Restores a state from the caller's own store, without verifying the log again.
    pub fn from_record(record: GroupStateRecord) -> Result<Self, GroupError> {
        let GroupStateRecord { group_id, head, is_created, policy, last_rank, members } = record;
        let parse_member = |record: GroupMemberRecord| {
            let GroupMemberRecord { account_id, join_version, join_rank, admin_rank, device_list } = record;
            let (admin_rank, device_list) = ((admin_rank != 0).then_some(admin_rank), device_list.map(Box::new));
            Ok((parse_account_id(&account_id)?, GroupMember { join_version, join_rank, admin_rank, device_list }))
        };
        let group_id = group_id[..].try_into();
        Ok(Self {
            group_id: group_id.map_err(|_| GroupError::Malformed { reason: "group_id does not have 16 bytes" })?,
            head: head.unwrap_or_default(),
            is_created,
            policy: policy.unwrap_or_default(),
            last_rank,
            members: members.into_iter().map(parse_member).collect::<Result<_, GroupError>>()?,
        })
    }
}
