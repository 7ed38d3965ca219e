//! A device's requests about groups, and the changes of its account's heads.

use ruvo_controller::ClusterMap;
use ruvo_protocol::limits::MAX_KEY_PROOF_LENGTH;
use ruvo_protocol::wire::group_change::Action;
use ruvo_protocol::wire::{
    AppendGroupLog, Error, ErrorCode, GroupHeadChanged, ListGroupHeads, request, response, server_message,
};
use ruvo_protocol::{AccountId, GROUP_LOG_FEATURE_VERSION, GroupId, ShardId, copy_message};
use ruvo_shard::check_limit;
use ruvo_shard::format::group_request::Kind;
use ruvo_shard::format::{CheckAccount, GroupRequest, ListAccountHeads};

use super::DevicesView;
use super::connection::ConnectionState;
use super::rate_limits::Usage;

/// What a change counts toward the rate limit of requests, since each replica decodes the group's state.
const CHANGE_REQUEST_COUNT: u32 = 10;
/// The same for a creation, which has no state to decode. [`ENTRY_BYTE_WEIGHT`] limits what creations store.
const CREATION_REQUEST_COUNT: u32 = 2;
/// The same for each entry of its key proof, whose signature each replica verifies.
const PROOF_ENTRY_REQUEST_COUNT: u32 = 2;
/// The same for a refusal other than a conflict, for which each replica may have loaded the heads of all members.
const REFUSAL_REQUEST_COUNT: u32 = 100;
/// How often an entry's size counts toward the rate limit of bytes. Unlike an envelope, it never expires.
const ENTRY_BYTE_WEIGHT: usize = 64;
/// The size of a key, a hash or a signature.
const MAX_FIELD_BYTES: usize = 64;

impl DevicesView<'_> {
    /// Returns the shard requests for `kind`, or none if it is not about a group. The last one is sent first, and each of the
    /// others after the success of its successor.
    pub(super) fn validate_group_request(
        &self,
        account_id: Option<AccountId>,
        kind: Option<&request::Kind>,
    ) -> Result<Vec<GroupRequest>, Error> {
        let kinds = match kind {
            Some(request::Kind::AppendGroupLog(append)) => {
                let checks = list_account_checks(account_id, append)?.into_iter().map(Kind::CheckAccount);
                [Kind::Append(append.clone())].into_iter().chain(checks).collect()
            }
            Some(request::Kind::GetGroupLog(get)) => {
                GroupId::try_from(&get.group_id[..])?;
                vec![Kind::GetLog(get.clone())]
            }
            Some(request::Kind::ListGroupHeads(ListGroupHeads { cursor })) => {
                check_limit("cluster_id size", cursor.as_ref().map_or(0, |it| it.cluster_id.len()), MAX_FIELD_BYTES)?;
                let cluster_id = self.context.cluster_map.cluster_id.to_bytes();
                vec![Kind::ListHeads(ListAccountHeads { cursor: cursor.clone(), cluster_id })]
            }
            Some(request::Kind::ResendGroupHead(resend)) => {
                GroupId::try_from(&resend.group_id[..])?;
                AccountId::try_from(&resend.account_id[..])?;
                vec![Kind::ResendHead(resend.clone())]
            }
            _ => return Ok(Vec::new()),
        };
        require_group_logs(&self.context.cluster_map, ErrorCode::UnsupportedVersion)?;
        Ok(kinds.into_iter().map(|kind| copy_message(&GroupRequest { kind: Some(kind) })).collect())
    }

    pub fn report_group_head(&mut self, shard_id: ShardId, account_id: AccountId, change: &GroupHeadChanged) {
        let devices = self.state.registry.list_account_connections(shard_id, account_id);
        for (_, connection_id) in devices {
            let state = self.state.connections.by_id.get(&connection_id).map(|connection| &connection.state);
            if matches!(state, Some(ConnectionState::LoggedIn(session)) if !session.supports_group_logs) {
                self.close_with_error(connection_id, build_upgrade_error());
            } else {
                let message = server_message::Kind::GroupHeadChanged(change.clone());
                self.state.connections.queue_message(connection_id, message);
            }
        }
    }
}

/// Returns the refusal of a device that would show a gap instead of the messages of its account's logged groups.
pub fn build_upgrade_error() -> Error {
    let message = "the account has a group with a log: upgrade this program to version 0.3.0 or later";
    Error::new(ErrorCode::UnsupportedVersion, message)
}

/// Fails with `code` unless every node understands group logs.
pub fn require_group_logs(cluster_map: &ClusterMap, code: ErrorCode) -> Result<(), Error> {
    if cluster_map.feature_version < GROUP_LOG_FEATURE_VERSION {
        return Err(Error::new(code, format!("group logs need feature version {GROUP_LOG_FEATURE_VERSION}")));
    }
    Ok(())
}

/// Returns what `kind` counts toward the rate limits, if it sends heads. Its response tells the other recipients.
pub fn compute_change_usage(kind: Option<&request::Kind>) -> Option<Usage> {
    let entry = match kind? {
        request::Kind::AppendGroupLog(append) => append.entry.as_ref(),
        request::Kind::ResendGroupHead(_) => None,
        _ => return None,
    };
    let size = entry.map_or(0, |entry| entry.change.len());
    let change = entry.and_then(|entry| entry.decode_change().ok()).unwrap_or_default();
    let (base_count, repeated_proof_length) = match change.action {
        Some(Action::Create(_)) => (CREATION_REQUEST_COUNT, 0),
        Some(Action::RepeatRemoval(_)) => (CHANGE_REQUEST_COUNT, 2 * MAX_KEY_PROOF_LENGTH),
        _ => (CHANGE_REQUEST_COUNT, 0),
    };
    let proof_length = (change.key_proof.len() + repeated_proof_length) as u32;
    let request_count = base_count + PROOF_ENTRY_REQUEST_COUNT * proof_length;
    Some(Usage::build_request(ENTRY_BYTE_WEIGHT * size, request_count).add_recipient())
}

/// Returns what the `response` to an append adds to [`compute_change_usage`].
pub fn compute_append_usage(response: Option<&response::Kind>) -> Option<Usage> {
    match response? {
        response::Kind::AppendedGroupEntry(appended) => {
            Some(Usage::build_fan_out(appended.recipient_count as usize, 0))
        }
        response::Kind::Error(error) if error.code() != ErrorCode::GroupLogConflict => {
            Some(Usage::build_request(0, REFUSAL_REQUEST_COUNT))
        }
        _ => None,
    }
}

/// Validates `append`, and returns what the home shards of the accounts in its entry must confirm.
fn list_account_checks(uploader_id: Option<AccountId>, append: &AppendGroupLog) -> Result<Vec<CheckAccount>, Error> {
    GroupId::try_from(&append.group_id[..])?;
    let entry = append.entry.as_ref().ok_or_else(|| Error::new(ErrorCode::Malformed, "the request has no entry"))?;
    let change = entry.decode_change()?;
    check_limit("signature size", entry.signature.len(), MAX_FIELD_BYTES)?;
    check_limit("hash size", append.repaired_position.as_ref().map_or(0, |it| it.hash.len()), MAX_FIELD_BYTES)?;
    let mut checks = Vec::new();
    for change in change.decode_repeated_change()?.iter().chain([&change]) {
        check_limit("signing_key size", change.signing_key.len(), MAX_FIELD_BYTES)?;
        // A login proves only its own account. Without this check, a revoked device could append through any other.
        if Some(change.parse_author()?.account_id) != uploader_id {
            checks.push(CheckAccount {
                account_id: change.author_account_id.clone(),
                device_index: change.author_device_index,
                signing_key: change.signing_key.clone(),
                accepts_deleted: matches!(change.action, Some(Action::Leave(_))),
            });
        }
    }
    if let Some(Action::RemoveDeleted(removal)) = change.action {
        AccountId::try_from(&removal.account_id[..])?;
        checks.push(CheckAccount { account_id: removal.account_id, accepts_deleted: true, ..CheckAccount::default() });
    }
    Ok(checks)
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use ruvo_protocol::wire::{GroupChange, GroupEntry};

    use super::*;

    #[test]
    fn creation_counts_fewer_requests_than_a_change_and_as_many_bytes() {
        for (action, expected_count) in [(Action::Create(<_>::default()), 4), (Action::Import(<_>::default()), 12)] {
            let change = GroupChange { action: Some(action), key_proof: vec![<_>::default()], ..<_>::default() };
            let entry = GroupEntry { change: change.encode_to_vec().into(), ..<_>::default() };
            let kind = request::Kind::AppendGroupLog(AppendGroupLog { entry: Some(entry), ..<_>::default() });
            let expected_usage = Usage::build_request(64 * change.encoded_len(), expected_count).add_recipient();
            assert_eq!(compute_change_usage(Some(&kind)), Some(expected_usage));
        }
    }
}
