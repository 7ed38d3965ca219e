//! A group's policy, and the changes in its log.

use std::time::{Duration, SystemTime};

use ruvo_client::{self as sdk, AccountId, ConversationId, GroupPolicy};

use crate::client::{Client, convert_items};
use crate::error::Result;
use crate::records::Receipt;

/// What only the admins of a group may do.
#[uniffi::remote(Record)]
pub struct GroupPolicy {
    /// Other members cannot send or edit messages. They can still delete their own.
    #[uniffi(default = false)]
    pub only_admins_post: bool,
    /// Other members cannot write the state that the conversation shares, such as its title.
    #[uniffi(default = false)]
    pub only_admins_write_state: bool,
}

/// One change of a group's members, admins or policy.
#[derive(uniffi::Record)]
pub struct GroupLogEntry {
    /// Its position in the log, from 1.
    pub version: u64,
    /// The account that has made it.
    pub author: AccountId,
    /// The relay's time, as the author states it.
    pub time: SystemTime,
    /// The new members. A creation adds its author too.
    pub added: Vec<AccountId>,
    /// The accounts that were removed, have left or were deleted.
    pub removed: Vec<AccountId>,
    /// The new admins, including a group's creator and the successor of its last admin.
    pub promoted: Vec<AccountId>,
    /// The admins that became ordinary members.
    pub demoted: Vec<AccountId>,
    /// The new policy, if it sets one.
    pub policy: Option<GroupPolicy>,
}

impl From<sdk::GroupLogEntry> for GroupLogEntry {
    fn from(entry: sdk::GroupLogEntry) -> Self {
        let sdk::RoleChanges { added, removed, promoted, demoted, policy, .. } = entry.changes;
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(entry.time_ms);
        Self {
            version: entry.version,
            author: entry.author.account_id,
            time,
            added,
            removed,
            promoted,
            demoted,
            policy,
        }
    }
}

#[uniffi::export]
impl Client {
    /// Sets what only the admins of a group may do, as an admin.
    pub fn set_group_policy(&self, conversation_id: ConversationId, policy: GroupPolicy) -> Result<Receipt> {
        self.call(|client| client.set_group_policy(conversation_id, policy)).map(Into::into)
    }

    /// Returns what only the admins of a group may do, including a pending change. Any other conversation has the default.
    pub fn get_group_policy(&self, conversation_id: ConversationId) -> Result<GroupPolicy> {
        self.call(|client| client.get_group_policy(conversation_id))
    }

    /// Returns at most `limit` changes of a group after `after_version`, oldest first: who added, removed or promoted whom.
    #[uniffi::method(default(after_version = 0, limit = 50))]
    pub fn read_group_log(
        &self,
        conversation_id: ConversationId,
        after_version: u64,
        limit: u32,
    ) -> Result<Vec<GroupLogEntry>> {
        self.call(|client| client.read_group_log(conversation_id, after_version, limit as usize)).map(convert_items)
    }
}
