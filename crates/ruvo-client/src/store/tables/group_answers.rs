//! `group_answers`: what this device has told each requester with a gap about a group.

use std::ops::RangeInclusive;

use ruvo_history::ConversationId;
use ruvo_protocol::DeviceAddress;

use crate::Result;
use crate::store::{Store, bind_address, read_address};

pub struct GroupAnswerTable<'a>(&'a Store);

impl Store {
    pub(crate) fn group_answers(&self) -> GroupAnswerTable<'_> {
        GroupAnswerTable(self)
    }
}

impl GroupAnswerTable<'_> {
    /// Records the answer to a request that `peer` made at `requested_at_ms`, on the relay's clock.
    pub fn insert(
        &self,
        id: ConversationId,
        peer: DeviceAddress,
        requested_at_ms: u64,
        is_complete: bool,
    ) -> Result<()> {
        let sql = "REPLACE INTO group_answers (account_id, device_index, conversation_id, requested_at_ms, is_complete)
                   VALUES (?, ?, ?, ?, ?)";
        let (account_id, device_index) = bind_address(peer);
        self.0.execute(sql, (account_id, device_index, id.0, requested_at_ms, is_complete)).map(drop)
    }

    /// Records that the answer to `peer`, if there is one, needs no repetition.
    pub fn mark_complete(&self, id: ConversationId, peer: DeviceAddress) -> Result<()> {
        let sql = "UPDATE group_answers SET is_complete = 1 WHERE account_id = ? AND device_index = ? AND conversation_id = ?";
        let (account_id, device_index) = bind_address(peer);
        self.0.execute(sql, (account_id, device_index, id.0)).map(drop)
    }

    /// Returns the devices that were answered about the group `id`, for a request within `times_ms`.
    pub fn list_requesters(&self, id: ConversationId, times_ms: RangeInclusive<u64>) -> Result<Vec<DeviceAddress>> {
        let sql = "SELECT account_id, device_index FROM group_answers
                   WHERE conversation_id = ? AND requested_at_ms BETWEEN ? AND ?";
        self.0.query_all(sql, (id.0, times_ms.start(), times_ms.end()), read_address)
    }

    /// Returns the requester and the group of each incomplete answer.
    pub fn list_incomplete(&self) -> Result<Vec<(DeviceAddress, ConversationId)>> {
        let sql = "SELECT account_id, device_index, conversation_id FROM group_answers WHERE NOT is_complete";
        self.0.query_all(sql, (), |row| Ok((read_address(row)?, ConversationId(row.get(2)?))))
    }
}
