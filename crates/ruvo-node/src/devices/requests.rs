//! Requests of devices and logins: validates each, routes it to the shard that serves it, and returns the response.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use prost::Message;
use ruvo_protocol::limits::{
    MAX_DEVICE_COUNT, MAX_DEVICE_LIST_CHANGE_BYTES, MAX_LINK_RECORD_BYTES, MAX_ONE_TIME_KEY_COUNT,
    MAX_PENDING_CHANGE_COUNT, MAX_PENDING_REQUEST_COUNT, MAX_PREKEY_BYTES, MAX_PUSH_TOKEN_BYTES,
    MAX_RECOVERY_RECORD_BYTES,
};
use ruvo_protocol::wire::{Error, ErrorCode, Prekey, Request, Response, request, response, server_message};
use ruvo_protocol::{
    AccountId, BATCH_FEATURE_VERSION, GROUP_LOG_FEATURE_VERSION, OBJECT_FEATURE_VERSION, copy_message,
};
use ruvo_shard::format::group_request::Kind as GroupKind;
use ruvo_shard::format::shard_request::Kind;
use ruvo_shard::format::{GroupRequest, Origin, ShardRequest, StoreLinkRecord, command};
use ruvo_shard::{Account, build_replaced_key_error, check_limit};
use ruvo_storage::StorageError;

use super::DevicesView;
use super::connection::MessageError;
use super::group_requests::{compute_append_usage, compute_change_usage};
use super::object_requests::{ObjectStep, count_urls};
use super::rate_limits::Usage;
use super::signals::compute_signal_usage;
use super::unresponsive_shards::UnresponsiveShards;
use crate::effect::ConnectionId;
use crate::peer_wire::peer_message;
use crate::routing::RouteKey;
use crate::timing::REQUEST_TIMEOUT;

/// The node's unanswered requests, beyond which further ones fail with `OVERLOADED`.
const MAX_PENDING_BYTES: usize = 16 << 20;
/// The memory of an unanswered request, apart from its fields.
const REQUEST_OVERHEAD_BYTES: usize = 512;
/// What a peek or a list of senders counts toward the rate limit of bytes, since it reads earlier envelopes too.
const PEEK_COST_BYTES: usize = 256 << 10;
/// What an `AppendDeviceList` counts toward the rate limit of requests, since each replica verifies its signature.
const APPEND_REQUEST_COUNT: u32 = 100;
const RETRY_DELAY: Duration = Duration::from_millis(100);
const UNRESPONSIVE_RETRY_DELAY: Duration = Duration::from_secs(1);
const MIN_LINK_RECORD_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);

/// The unanswered requests, oldest first.
pub struct Requests {
    pending: BTreeMap<u64, PendingRequest>,
    pending_bytes: usize,
    /// The number of unanswered `AppendGroupLog` requests of each account that has any.
    change_counts: HashMap<AccountId, u32>,
    last_id: u64,
    unresponsive_shards: UnresponsiveShards,
}

struct PendingRequest {
    connection_id: ConnectionId,
    requester: Requester,
    request: ShardRequest,
    /// After a success, the last of these is sent instead of the response.
    later_requests: Vec<GroupRequest>,
    started_at: Instant,
}

impl PendingRequest {
    fn count_bytes(&self) -> usize {
        let later_bytes: usize = self.later_requests.iter().map(Message::encoded_len).sum();
        REQUEST_OVERHEAD_BYTES + self.request.encoded_len() + later_bytes
    }

    /// Returns the requesting account, if this request or a later one appends to a group's log.
    fn find_changing_account(&self) -> Option<AccountId> {
        let Some(Kind::Group(request)) = &self.request.kind else { return None };
        let is_append = matches!(self.later_requests.first().unwrap_or(request).kind, Some(GroupKind::Append(_)));
        Some(self.request.origin.as_ref().filter(|_| is_append)?.parse_device()?.account_id)
    }
}

/// Who waits for the response.
pub enum Requester {
    Login,
    Device { request_id: u64 },
    Batch { request_ids: Vec<u64> },
}

impl Requests {
    /// `seed` must differ between starts, since the log still has the requests of earlier processes.
    pub fn new(seed: u64) -> Self {
        Self {
            pending: BTreeMap::new(),
            pending_bytes: 0,
            change_counts: HashMap::default(),
            last_id: seed >> 1,
            unresponsive_shards: UnresponsiveShards::default(),
        }
    }

    /// Returns an ID for a request or a login. It exceeds this process's earlier ones, and differs from any other's.
    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn insert(&mut self, request_id: u64, pending: PendingRequest) {
        self.pending_bytes += pending.count_bytes();
        if let Some(account_id) = pending.find_changing_account() {
            *self.change_counts.entry(account_id).or_default() += 1;
        }
        self.pending.insert(request_id, pending);
    }

    fn remove(&mut self, request_id: u64) -> Option<PendingRequest> {
        let pending = self.pending.remove(&request_id)?;
        self.pending_bytes -= pending.count_bytes();
        if let Some(account_id) = pending.find_changing_account()
            && let Some(count @ 2..) = self.change_counts.remove(&account_id)
        {
            self.change_counts.insert(account_id, count - 1);
        }
        Some(pending)
    }

    /// Fails if `request` is a group change, and `account_id` has [`MAX_PENDING_CHANGE_COUNT`] unanswered ones.
    fn check_change_count(&self, account_id: AccountId, request: &Request) -> Result<(), Error> {
        if matches!(request.kind, Some(request::Kind::AppendGroupLog(_)))
            && self.change_counts.get(&account_id).is_some_and(|&count| count >= MAX_PENDING_CHANGE_COUNT)
        {
            let message = format!("the account has {MAX_PENDING_CHANGE_COUNT} unanswered group changes");
            return Err(Error::new(ErrorCode::Overloaded, message).with_retry_delay(RETRY_DELAY));
        }
        Ok(())
    }
}

impl DevicesView<'_> {
    pub(super) fn handle_request(&mut self, connection_id: ConnectionId, request: Request) -> Result<(), MessageError> {
        let session = self.state.connections.get_session(connection_id);
        let is_peek = matches!(request.kind, Some(request::Kind::PeekEnvelope(_)));
        let reads_list = matches!(request.kind, Some(request::Kind::GetDeviceList(_) | request::Kind::GetGroupLog(_)));
        if session.as_ref().is_some_and(|session| session.is_peek_only) && !is_peek && !reads_list {
            let message = "this login only sends PeekEnvelope, GetDeviceList and GetGroupLog";
            return Err(Error::new(ErrorCode::PermissionDenied, message).into());
        }
        let is_key_replaced = session.as_ref().is_some_and(|session| session.is_key_replaced);
        let (sender, origin) = session.map(|session| (session.device, session.build_origin())).unzip();
        let account_id = sender.map(|sender| sender.account_id);
        if origin.is_none() && !matches!(request.kind, Some(request::Kind::GetLinkRecord(_))) {
            return Err(Error::new(ErrorCode::Unauthenticated, "the request needs a login").into());
        }
        let Some(connection) = self.state.connections.by_id.get_mut(&connection_id) else { return Ok(()) };
        connection.pending_request_count += 1;
        check_limit("unanswered request count", connection.pending_request_count as usize, MAX_PENDING_REQUEST_COUNT)?;
        let requester = Requester::Device { request_id: request.request_id };
        if is_key_replaced {
            // It must not use up the account's rate limits.
            self.answer_requester(connection_id, requester, Some(response::Kind::Error(build_replaced_key_error())));
            return Ok(());
        }
        if let (Some(request::Kind::SendSignal(signal)), Some(sender)) = (&request.kind, sender) {
            let result =
                self.state.rate_limiter.charge_account(sender.account_id, compute_signal_usage(signal), self.context);
            let error = result.and_then(|()| self.forward_signal(sender, signal.clone())).err();
            self.answer_requester(connection_id, requester, error.map(response::Kind::Error));
            return Ok(());
        }
        let reads_mailbox = is_peek || matches!(request.kind, Some(request::Kind::ListMailboxSenders(_)));
        let size = if reads_mailbox { PEEK_COST_BYTES } else { request.encoded_len() };
        let usage = match compute_change_usage(request.kind.as_ref()) {
            Some(usage) => usage,
            None => Usage::build_request(size, self.compute_request_weight(connection_id, &request)?),
        };
        let admission = account_id.map_or(Ok(()), |account_id| {
            self.state.requests.check_change_count(account_id, &request)?;
            let is_change = matches!(request.kind, Some(request::Kind::AppendGroupLog(_)));
            if is_change && !self.state.admission.has_change_capacity() {
                let error = Error::new(ErrorCode::Overloaded, "the node's group changes exceed its rate of large work");
                return Err(error.with_retry_delay(RETRY_DELAY));
            }
            self.state.rate_limiter.charge_account(account_id, usage, self.context)?;
            is_change.then(|| self.state.admission.reserve_group_change());
            Ok(())
        });
        let object_step = admission.and_then(|()| self.validate_object_request(account_id, request.kind.as_ref()));
        if let Ok(Some(ObjectStep::Answer(answer))) = object_step {
            self.answer_requester(connection_id, requester, Some(answer));
            return Ok(());
        }
        let result = object_step.and_then(|object_step| {
            if let Some(ObjectStep::Submit(kind)) = object_step {
                return Ok((kind, Vec::new()));
            }
            let mut group_requests = self.validate_group_request(account_id, request.kind.as_ref())?;
            let kind =
                group_requests.pop().map_or_else(|| self.validate_request(request.kind), |it| Ok(Kind::Group(it)));
            Ok((kind?, group_requests))
        });
        match result {
            Ok((kind, later_requests)) => {
                self.send_request_chain(connection_id, requester, origin, kind, later_requests)
            }
            Err(error) => self.answer_requester(connection_id, requester, Some(response::Kind::Error(error))),
        }
        Ok(())
    }

    /// Returns the number of requests as which `request` counts. One for which the shard rebuilds the account's device
    /// list counts once per entry that it reads.
    fn compute_request_weight(&mut self, connection_id: ConnectionId, request: &Request) -> Result<u32, StorageError> {
        let Some(session) = self.state.connections.get_session(connection_id) else { return Ok(1) };
        let (shard_id, device) = (session.shard_id, session.device);
        let base_weight = match &request.kind {
            Some(request::Kind::GetObjectUrls(get)) => return Ok(count_urls(get)),
            Some(request::Kind::AppendDeviceList(_)) => APPEND_REQUEST_COUNT,
            _ if device.device_index.0 == 0 => 1,
            _ => return Ok(1),
        };
        let account = self.shards.get_shard_mut(shard_id).load_account(device.account_id)?;
        let version = account.map_or(0, Account::device_list_version);
        Ok(base_weight + ruvo_shard::count_read_list_entries(version, self.context.cluster_map.feature_version))
    }

    pub(super) fn send_shard_request(
        &mut self,
        connection_id: ConnectionId,
        requester: Requester,
        origin: Option<Origin>,
        kind: Kind,
    ) {
        self.send_request_chain(connection_id, requester, origin, kind, Vec::new());
    }

    fn send_request_chain(
        &mut self,
        connection_id: ConnectionId,
        requester: Requester,
        origin: Option<Origin>,
        kind: Kind,
        later_requests: Vec<GroupRequest>,
    ) {
        if self.state.requests.pending_bytes >= MAX_PENDING_BYTES {
            let error = Error::new(ErrorCode::Overloaded, "the node has too many unanswered requests");
            let error = response::Kind::Error(error.with_retry_delay(RETRY_DELAY));
            return self.answer_requester(connection_id, requester, Some(error));
        }
        let request_id = self.state.requests.allocate_id();
        // A paused node may pass a request on long after its device has repeated it elsewhere and made a contrary one.
        let overwrites_value = matches!(kind, Kind::SetBlocked(_) | Kind::SetPushToken(_) | Kind::PutRecoveryRecord(_));
        let session = self.state.connections.get_session(connection_id);
        let fence = session.filter(|session| overwrites_value && !session.is_requests_only()).map(|it| it.fence);
        let (reply_node_id, feature_version) =
            (self.context.node_id.0, self.context.cluster_map.get_usable_feature_version());
        let limits_claims = matches!(kind, Kind::ClaimPrekeys(_) | Kind::Batch(_));
        let node_time_ms =
            if matches!(kind, Kind::SetBlocked(_)) { self.context.estimate_cluster_time_ms() } else { 0 };
        let kind = Some(kind);
        let request = copy_message(&ShardRequest {
            reply_node_id,
            request_id,
            origin,
            kind,
            fence,
            feature_version,
            limits_claims,
            node_time_ms,
        });
        let key = self.shards.find_route_key(request.shard_hash(), &self.context.cluster_map);
        if matches!(requester, Requester::Device { .. } | Requester::Batch { .. })
            && !self.state.requests.unresponsive_shards.admit_request(key, request_id)
        {
            let error = self.build_timeout_error(&request).with_retry_delay(UNRESPONSIVE_RETRY_DELAY);
            return self.answer_requester(connection_id, requester, Some(response::Kind::Error(error)));
        }
        self.transmit_request(request.clone());
        let started_at = self.context.now.instant;
        let pending = PendingRequest { connection_id, requester, request, later_requests, started_at };
        self.state.requests.insert(request_id, pending);
    }

    pub fn handle_shard_response(&mut self, response: Response) {
        let Some(mut pending) = self.state.requests.remove(response.request_id) else {
            return self.complete_chunk_search(response);
        };
        if let Some(account_id) = pending.find_changing_account()
            && let Some(usage) = compute_append_usage(response.kind.as_ref())
        {
            self.state.rate_limiter.debit_account(account_id, usage, self.context.now.instant);
        }
        if let Some(response::Kind::AppendedGroupEntry(appended)) = &response.kind {
            self.state.admission.record_group_change(appended.recipient_count);
        }
        if !self.state.requests.unresponsive_shards.is_empty() {
            let key = self.shards.find_route_key(pending.request.shard_hash(), &self.context.cluster_map);
            self.state.requests.unresponsive_shards.record_answer(key);
        }
        let session = self.state.connections.get_session(pending.connection_id);
        let has_mailbox_session = session.is_some_and(|session| !session.is_requests_only());
        match response.kind {
            // The fence may be out of date, and only a login reads the current one.
            Some(response::Kind::Error(error))
                if pending.request.fence.is_some() && error.code() == ErrorCode::Unavailable =>
            {
                self.close_with_error(pending.connection_id, error);
            }
            // The leader may be from another history than the login. Only a login presents the device's position.
            Some(response::Kind::Error(error))
                if error.code() == ErrorCode::DeviceSuperseded && has_mailbox_session =>
            {
                let error = Error::new(ErrorCode::Unavailable, "the shard has another incarnation of this device");
                self.close_with_error(pending.connection_id, error);
            }
            None if let Some(next) = pending.later_requests.pop() => {
                let PendingRequest { connection_id, requester, request, later_requests, .. } = pending;
                self.send_request_chain(connection_id, requester, request.origin, Kind::Group(next), later_requests);
            }
            kind => {
                let kind = kind.or_else(|| self.sign_upload_urls(&pending.request));
                self.answer_requester(pending.connection_id, pending.requester, kind);
            }
        }
    }

    pub(super) fn retransmit_requests(&mut self, key: RouteKey) {
        let pending = self.state.requests.pending.values().filter(|pending| {
            self.shards.find_route_key(pending.request.shard_hash(), &self.context.cluster_map) == key
        });
        for request in pending.map(|pending| pending.request.clone()).collect::<Vec<_>>() {
            self.transmit_request(request);
        }
    }

    /// Searches for the leaders of stalled requests, and fails those that timed out.
    pub fn check_requests(&mut self) {
        let now = self.context.now.instant;
        let (mut stalled_keys, mut timed_out) = (Vec::new(), Vec::new());
        for (&request_id, pending) in &self.state.requests.pending {
            if now < pending.started_at + self.shards.compute_stall_timeout() {
                break;
            }
            let key = self.shards.find_route_key(pending.request.shard_hash(), &self.context.cluster_map);
            stalled_keys.push((key, now - pending.started_at));
            if now >= pending.started_at + REQUEST_TIMEOUT {
                timed_out.push((request_id, key));
            }
        }
        stalled_keys.into_iter().for_each(|(key, silence)| self.routing().search_silent_leader(key, silence));
        self.state.requests.unresponsive_shards.remove_expired(now);
        for (request_id, key) in timed_out {
            self.state.requests.unresponsive_shards.record_timeout(key, request_id, now);
            let pending = self.state.requests.remove(request_id).expect("it was found above");
            let error = self.build_timeout_error(&pending.request);
            self.answer_requester(pending.connection_id, pending.requester, Some(response::Kind::Error(error)));
        }
    }

    fn build_timeout_error(&self, request: &ShardRequest) -> Error {
        let shard_id = self.context.cluster_map.find_shard(request.shard_hash()).shard_id;
        Error::new(ErrorCode::Unavailable, format!("shard {shard_id} did not answer"))
    }

    fn transmit_request(&mut self, request: ShardRequest) {
        let key = self.shards.find_route_key(request.shard_hash(), &self.context.cluster_map);
        if request.is_query() {
            self.shards().send_to_leader(key, peer_message::Kind::Query(request));
        } else {
            let now = self.context.now.instant;
            let required_version = match request.kind {
                Some(Kind::Group(_)) => Some(GROUP_LOG_FEATURE_VERSION),
                Some(Kind::Batch(_)) => Some(BATCH_FEATURE_VERSION),
                Some(Kind::ClaimPrekeys(_)) => Some(BATCH_FEATURE_VERSION).filter(|&it| request.feature_version >= it),
                Some(Kind::Object(_)) => Some(OBJECT_FEATURE_VERSION),
                Some(Kind::SetMutes(_)) => Some(ruvo_protocol::SIGNAL_FEATURE_VERSION),
                _ => None,
            };
            if let Some(version) = required_version {
                self.shards.submit_command(key, command::Kind::RequireFeatureVersion(version), now);
            }
            self.shards.submit_command(key, command::Kind::Request(request), now);
        }
    }

    fn answer_requester(&mut self, connection_id: ConnectionId, requester: Requester, kind: Option<response::Kind>) {
        match (requester, kind) {
            (Requester::Login, Some(response::Kind::Error(error))) => self.resume_login(connection_id, Err(error)),
            (Requester::Login, _) => self.resume_login(connection_id, Ok(())),
            (Requester::Batch { request_ids }, kind) => self.answer_batch(connection_id, &request_ids, kind),
            (Requester::Device { request_id }, kind) => {
                if let Some(connection) = self.state.connections.by_id.get_mut(&connection_id) {
                    connection.pending_request_count -= 1;
                }
                self.state
                    .connections
                    .queue_message(connection_id, server_message::Kind::Response(Response { request_id, kind }));
            }
        }
    }

    fn validate_request(&self, kind: Option<request::Kind>) -> Result<Kind, Error> {
        Ok(match kind.ok_or_else(|| Error::new(ErrorCode::Malformed, "the request has no known kind"))? {
            request::Kind::GetDeviceList(get) => {
                AccountId::try_from(&get.account_id[..])?;
                Kind::GetDeviceList(get)
            }
            request::Kind::AppendDeviceList(append) => {
                let entry_size = append.entry.as_ref().map_or(0, Message::encoded_len);
                check_limit("entry size", entry_size, 2 * MAX_DEVICE_LIST_CHANGE_BYTES)?;
                append.fallback_key.iter().try_for_each(check_prekey)?;
                Kind::AppendDeviceList(append)
            }
            request::Kind::PublishPrekeys(publish) => {
                check_limit("one-time key count", publish.one_time_keys.len(), MAX_ONE_TIME_KEY_COUNT)?;
                publish.one_time_keys.iter().chain(&publish.fallback_key).try_for_each(check_prekey)?;
                Kind::PublishPrekeys(publish)
            }
            request::Kind::ClaimPrekeys(claim) => {
                AccountId::try_from(&claim.account_id[..])?;
                check_limit("device count", claim.device_indexes.len(), MAX_DEVICE_COUNT)?;
                Kind::ClaimPrekeys(claim)
            }
            request::Kind::PutLinkRecord(put) => {
                check_link_id(&put.link_id)?;
                check_limit("link record size", put.record.len(), MAX_LINK_RECORD_BYTES)?;
                let lifetime_ms = self.context.cluster_map.retention.max(MIN_LINK_RECORD_LIFETIME).as_millis() as u64;
                Kind::StoreLinkRecord(StoreLinkRecord {
                    put: Some(put),
                    node_time_ms: self.context.estimate_cluster_time_ms(),
                    lifetime_ms,
                })
            }
            request::Kind::GetLinkRecord(get) => {
                check_link_id(&get.link_id)?;
                Kind::GetLinkRecord(get)
            }
            request::Kind::PutRecoveryRecord(put) => {
                check_limit("recovery record size", put.record.len(), MAX_RECOVERY_RECORD_BYTES)?;
                Kind::PutRecoveryRecord(put)
            }
            request::Kind::GetRecoveryRecord(get) => Kind::GetRecoveryRecord(get),
            request::Kind::SetPushToken(set) => {
                check_limit("push token size", set.token.len(), MAX_PUSH_TOKEN_BYTES)?;
                Kind::SetPushToken(set)
            }
            request::Kind::PeekEnvelope(peek) => Kind::PeekEnvelope(peek),
            request::Kind::SetBlocked(set) => {
                AccountId::try_from(&set.account_id[..])?;
                Kind::SetBlocked(set)
            }
            request::Kind::SetMutes(set) => {
                self.require_signal_feature()?;
                check_limit("mute count", set.mutes.len(), ruvo_protocol::limits::MAX_MUTE_COUNT)?;
                Kind::SetMutes(set)
            }
            request::Kind::SendSignal(_) => unreachable!("handle_request answers it"),
            request::Kind::ListBlockedAccounts(list) => Kind::ListBlockedAccounts(list),
            request::Kind::ListMailboxSenders(list) => Kind::ListMailboxSenders(list),
            request::Kind::ListIncarnations(list) => Kind::ListIncarnations(list),
            request::Kind::DeleteAccount(delete) => Kind::DeleteAccount(delete),
            request::Kind::GetObjectUrls(_) | request::Kind::GetBackup(_) | request::Kind::PutBackup(_) => {
                unreachable!("validate_object_request handles it")
            }
            request::Kind::AppendGroupLog(_)
            | request::Kind::GetGroupLog(_)
            | request::Kind::ListGroupHeads(_)
            | request::Kind::ResendGroupHead(_) => unreachable!("validate_group_request handles it"),
        })
    }
}

pub fn check_prekey(prekey: &Prekey) -> Result<(), Error> {
    check_limit("prekey size", prekey.key.len() + prekey.signature.len(), MAX_PREKEY_BYTES)
}

fn check_link_id(link_id: &[u8]) -> Result<(), Error> {
    if link_id.len() != 16 {
        return Err(Error::new(ErrorCode::Malformed, format!("link_id has {} bytes, expected 16", link_id.len())));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use ruvo_controller::{ClusterMap, Policy};
    use ruvo_protocol::wire::{ClientFrame, ClientMessage, GetLinkRecord, client_message};
    use ruvo_protocol::{ClusterId, NodeId, Now};
    use ruvo_storage::SimulatedDisk;

    use super::*;
    use crate::routing::build_nodes;
    use crate::{Effect, Node, NodeConfig};

    #[test]
    fn unanswered_request_does_not_retain_its_frame() {
        let (nodes, retention) = (build_nodes(3, |index| index), Duration::from_secs(86_400));
        let cluster_map = ClusterMap::new(ClusterId([0; 16]), retention, [0; 32], nodes, Policy::default());
        let config = NodeConfig { node_id: NodeId(0), cluster_map, options: Default::default() };
        let (disk, now) = (SimulatedDisk::new(1), Now { instant: Instant::now(), wall_time_ms: 1 << 40 });
        Node::bootstrap(&config, &disk.open().unwrap()).unwrap();
        let mut node = Node::open(config, disk.open().unwrap(), now, [0; 32]).unwrap();

        let kind = Some(request::Kind::GetLinkRecord(GetLinkRecord { link_id: vec![1; 16].into() }));
        let kind = Some(client_message::Kind::Request(Request { request_id: 1, kind }));
        let frame = Bytes::from(ClientFrame { messages: vec![ClientMessage { kind }] }.encode_to_vec());
        node.handle_device_connected(ConnectionId(1), now);
        node.handle_device_frame(ConnectionId(1), frame.clone(), now);
        node.flush(now).unwrap();
        let mut effects = std::iter::from_fn(|| node.poll_effect());
        assert!(!effects.any(|effect| matches!(effect, Effect::CloseDevice { .. })));
        assert!(frame.is_unique());
    }
}
