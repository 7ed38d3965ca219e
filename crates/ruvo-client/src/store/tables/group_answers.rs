//! `group_answers`: what this device has told each requester with a gap about a group.

use std::ops::RangeInclusive;

use ruvo_history::ConversationId;
use ruvo_protocol::DeviceAddress;

use crate::Result;
use crate::store::{Store, bind_address, read_address};

/// What an answer confirms about a group that it supplies. Each value includes the lower ones.
// Stores persist the discriminants.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coverage {
    /// The responder may lack a change of members.
    Unconfirmed = 0,
    /// It has every change of members.
    Members = 1,
    /// It has every write of conversation state.
    State = 2,
}

impl Coverage {
    /// No later answer can confirm more to a hold.
    pub const MAX: Self = Self::State;
}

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
        coverage: Coverage,
    ) -> Result<()> {
        let sql = "REPLACE INTO group_answers (account_id, device_index, conversation_id, requested_at_ms, coverage)
                   VALUES (?, ?, ?, ?, ?)";
        let (account_id, device_index) = bind_address(peer);
        self.0.execute(sql, (account_id, device_index, id.0, requested_at_ms, coverage as u8)).map(drop)
    }

    /// Changes the coverage of the recorded answer to `peer`, if there is one.
    pub fn set_coverage(&self, id: ConversationId, peer: DeviceAddress, coverage: Coverage) -> Result<()> {
        let sql = "UPDATE group_answers SET coverage = ?4 WHERE account_id = ?1 AND device_index = ?2 AND conversation_id = ?3";
        let (account_id, device_index) = bind_address(peer);
        self.0.execute(sql, (account_id, device_index, id.0, coverage as u8)).map(drop)
    }

    /// Returns the devices that were answered about the group `id`, for a request within `times_ms`.
    pub fn list_requesters(&self, id: ConversationId, times_ms: RangeInclusive<u64>) -> Result<Vec<DeviceAddress>> {
        let sql = "SELECT account_id, device_index FROM group_answers
                   WHERE conversation_id = ? AND requested_at_ms BETWEEN ? AND ?";
        self.0.query_all(sql, (id.0, times_ms.start(), times_ms.end()), read_address)
    }

    /// Returns the groups with an answer below [`Coverage::MAX`].
    pub fn list_unconfirmed_groups(&self) -> Result<Vec<ConversationId>> {
        let sql = "SELECT DISTINCT conversation_id FROM group_answers WHERE coverage < ?";
        self.0.query_all(sql, [Coverage::MAX as u8], |row| row.get(0).map(ConversationId))
    }

    /// Returns the devices whose answer about the group `id` was below `coverage`.
    pub fn list_peers_below(&self, id: ConversationId, coverage: Coverage) -> Result<Vec<DeviceAddress>> {
        let sql = "SELECT account_id, device_index FROM group_answers WHERE conversation_id = ? AND coverage < ?";
        self.0.query_all(sql, (id.0, coverage as u8), read_address)
    }
}
