//! Answers the requests that only read, on the shard's leader and within a budget of bytes.
//!
//! A query of 20 bytes can have an answer of 1 MiB, and all queries that shared a read-index check are answered in one
//! round. So the rate limits, which count requests, bound neither the round's time nor its memory.

use foldhash::HashMap;
use prost::Message;
use ruvo_protocol::limits::MAX_DEVICE_LIST_PAGE_LENGTH;
use ruvo_protocol::wire::{Error, ErrorCode, Response, response};
use ruvo_protocol::{AccountId, NodeId, ShardId};
use ruvo_shard::LoadPriority;
use ruvo_shard::format::{Origin, ShardRequest, shard_request};
use ruvo_storage::StorageError;

use super::read_checks::ReadWaiter;
use super::{Shards, ShardsView};
use crate::effect::QuerySource;
use crate::peer_wire::peer_message;
use crate::timing::TICK_INTERVAL;

/// The bytes per tick beyond which the queries of one account are refused, and those of all accounts.
const MAX_ACCOUNT_BYTES: usize = 1 << 20;
const MAX_TOTAL_BYTES: usize = 16 << 20;
/// The typical size of a device list entry. The whole list is read, even if the answer omits most of it.
const DEVICE_LIST_ENTRY_BYTES: usize = 192;
/// The size of a value with 25 heads of groups. Each listed head may be from another of an account's 256 values.
const HEAD_BUCKET_BYTES: usize = 2 << 10;

/// What the answers since the last tick have cost.
#[derive(Default)]
pub struct QueryUsage {
    /// Connections without a login share the key `None`.
    account_bytes: HashMap<Option<AccountId>, usize>,
    total_bytes: usize,
}

impl QueryUsage {
    fn is_exhausted(&self, account_id: Option<AccountId>) -> bool {
        self.total_bytes >= MAX_TOTAL_BYTES
            || self.account_bytes.get(&account_id).is_some_and(|&bytes| bytes >= MAX_ACCOUNT_BYTES)
    }

    fn record_response(&mut self, account_id: Option<AccountId>, response: &Response) {
        self.add_bytes(account_id, estimate_read_bytes(response).max(response.encoded_len()));
    }

    /// Counts work that the answer's size does not show. One query uses up at most its own account's budget.
    pub(super) fn record_read(&mut self, account_id: Option<AccountId>, bytes: usize) {
        self.add_bytes(account_id, bytes.min(MAX_ACCOUNT_BYTES));
    }

    fn add_bytes(&mut self, account_id: Option<AccountId>, bytes: usize) {
        *self.account_bytes.entry(account_id).or_default() += bytes;
        self.total_bytes += bytes;
    }
}

fn estimate_read_bytes(response: &Response) -> usize {
    match &response.kind {
        Some(response::Kind::DeviceList(list)) => {
            (list.version as usize).min(MAX_DEVICE_LIST_PAGE_LENGTH) * DEVICE_LIST_ENTRY_BYTES
        }
        Some(response::Kind::GroupHeads(list)) => list.heads.len().min(256) * HEAD_BUCKET_BYTES,
        Some(response::Kind::Batch(batch)) => batch.responses.iter().map(estimate_read_bytes).sum(),
        _ => 0,
    }
}

impl Shards {
    /// Call it at every tick.
    pub fn reset_query_usage(&mut self) {
        self.query_usage = QueryUsage::default();
    }
}

impl ShardsView<'_> {
    /// Starts the read-index check of a query, or tells `source` who leads its shard.
    pub fn handle_query(&mut self, source: NodeId, request: ShardRequest) {
        match self.state.find_led_shard(request.shard_hash()) {
            Some(shard_id) if request.is_query() => {
                self.state.request_read_check(shard_id, ReadWaiter::Query(source, Box::new(request)));
            }
            _ => self
                .send_leader_hint(source, self.state.find_route_key(request.shard_hash(), &self.context.cluster_map)),
        }
    }

    /// Answers the query of `node_id`, whose read-index check is complete.
    pub fn answer_query(
        &mut self,
        shard_id: ShardId,
        node_id: NodeId,
        request: Box<ShardRequest>,
    ) -> Result<(), StorageError> {
        let device = request.origin.as_ref().and_then(Origin::parse_device);
        let source =
            QuerySource { node_id, request_id: request.request_id, account_id: device.map(|it| it.account_id) };
        if self.state.query_usage.is_exhausted(source.account_id) {
            let error = Error::new(ErrorCode::Overloaded, "the answers to recent requests are too large");
            let kind = Some(response::Kind::Error(error.with_retry_delay(TICK_INTERVAL)));
            self.routing()
                .send_to_node(node_id, peer_message::Kind::Response(Response { request_id: source.request_id, kind }));
        } else if let (Some(shard_request::Kind::PeekEnvelope(peek)), Some(device)) = (&request.kind, device) {
            self.start_peek(shard_id, source, device, *peek)?;
        } else if let (Some(shard_request::Kind::ListMailboxSenders(_)), Some(origin)) =
            (&request.kind, &request.origin)
        {
            let shard = self.state.get_shard_mut(shard_id);
            match shard.try_read(LoadPriority::Request, |shard| shard.prepare_sender_scan(origin))? {
                (Some(scan), _) => self.start_sender_scan(shard_id, source, scan),
                (None, pins) => self.state.wait_for_records(shard_id, ReadWaiter::Query(node_id, request), pins),
            }
        } else {
            let shard = self.state.get_shard_mut(shard_id);
            match shard.try_read(LoadPriority::Request, |shard| shard.answer_query(ShardRequest::clone(&request)))? {
                (Some(response), _) => {
                    if self.state.group_waits.try_hold(node_id, request, response.kind.as_ref()) {
                        self.state.query_usage.record_response(source.account_id, &response);
                    } else {
                        self.send_query_response(source, response.kind);
                    }
                }
                (None, pins) => self.state.wait_for_records(shard_id, ReadWaiter::Query(node_id, request), pins),
            }
        }
        Ok(())
    }

    pub(super) fn send_query_response(&mut self, source: QuerySource, kind: Option<response::Kind>) {
        let response = Response { request_id: source.request_id, kind };
        self.state.query_usage.record_response(source.account_id, &response);
        self.routing().send_to_node(source.node_id, peer_message::Kind::Response(response));
    }
}
