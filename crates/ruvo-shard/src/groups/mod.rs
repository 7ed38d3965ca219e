//! Group logs, and each account's record of its groups.
//!
//! A group's log is on the shard of its ID. Each entry goes through the outbox to the home shard of every member, which keeps
//! the group's *head* for that account. Sends are checked against the head, so they never involve the group's shard.

mod append;
mod fan_out;
mod heads;
mod keys;
mod log_reads;
mod reads;
mod repair;

use ruvo_protocol::wire::{Error, ErrorCode};

pub use self::fan_out::is_head_update;
pub use self::repair::{merge_group_pair, repair_group_heads, repair_group_logs};
use crate::Shard;
use crate::format::group_request::Kind;
use crate::format::{GroupRequest, Origin};
use crate::identity::RequestResult;

impl GroupRequest {
    pub(crate) fn is_query(&self) -> bool {
        !matches!(self.kind, Some(Kind::Append(_) | Kind::ResendHead(_)))
    }

    /// Returns the ID that the request is about, unless it is about its origin's account.
    pub(crate) fn find_foreign_id(&self) -> Option<&[u8]> {
        match self.kind.as_ref()? {
            Kind::Append(request) => Some(&request.group_id),
            Kind::GetLog(request) => Some(&request.group_id),
            Kind::ResendHead(request) => Some(&request.group_id),
            Kind::CheckAccount(request) => Some(&request.account_id),
            Kind::ListHeads(_) => None,
        }
    }
}

impl Shard {
    pub(crate) fn execute_group_request(&mut self, origin: &Origin, request: GroupRequest) -> RequestResult {
        let malformed = || Error::new(ErrorCode::Malformed, "the group request lacks its origin or its kind");
        let account_id = origin.parse_device().ok_or_else(malformed)?.account_id;
        match request.kind.ok_or_else(malformed)? {
            Kind::Append(request) => self.append_group_log(account_id, request),
            Kind::GetLog(request) => self.read_group_log(account_id, &request),
            Kind::ListHeads(request) => self.list_group_heads(account_id, &request),
            Kind::ResendHead(request) => self.resend_group_head(account_id, &request),
            Kind::CheckAccount(request) => self.check_group_account(&request),
        }
    }
}
