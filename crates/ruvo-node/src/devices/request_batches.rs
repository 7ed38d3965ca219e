//! Splits a `RequestBatch` by shard. Each part is one request of the node, and is answered by itself.

use std::collections::BTreeMap;

use prost::Message;
use ruvo_protocol::limits::{MAX_BATCHED_REQUEST_COUNT, MAX_DEVICE_COUNT};
use ruvo_protocol::wire::{
    Error, ErrorCode, Request, RequestBatch, Response, ResponseBatch, request, response, server_message,
};
use ruvo_protocol::{AccountId, BATCH_FEATURE_VERSION};
use ruvo_shard::format::shard_request::Kind;
use ruvo_shard::{check_limit, find_batched_account_id};

use super::DevicesView;
use super::connection::MessageError;
use super::rate_limits::Usage;
use super::requests::Requester;
use crate::effect::ConnectionId;

/// Bounds how long one part occupies a round, and the size of its answer.
const MAX_PART_LENGTH: usize = 256;

impl DevicesView<'_> {
    pub(super) fn handle_request_batch(
        &mut self,
        connection_id: ConnectionId,
        batch: RequestBatch,
    ) -> Result<(), MessageError> {
        let Some(session) = self.state.connections.get_session(connection_id) else { return Ok(()) };
        let (account_id, origin) = (session.device.account_id, session.build_origin());
        if self.context.cluster_map.feature_version < BATCH_FEATURE_VERSION {
            let message = format!("a RequestBatch needs feature version {BATCH_FEATURE_VERSION}");
            return Err(Error::new(ErrorCode::UnsupportedVersion, message).into());
        }
        let request_count = session.batched_request_count as usize + batch.requests.len();
        check_limit("unanswered batched request count", request_count, MAX_BATCHED_REQUEST_COUNT)?;
        session.batched_request_count = request_count as u32;

        let usage = Usage::build_request(batch.encoded_len(), batch.requests.len() as u32);
        if let Err(error) = self.state.rate_limiter.charge_account(account_id, usage, self.context) {
            self.answer_batch(connection_id, &list_request_ids(&batch.requests), Some(response::Kind::Error(error)));
            return Ok(());
        }
        let (mut parts, mut refusals) = (BTreeMap::<_, Vec<Request>>::new(), Vec::new());
        for request in batch.requests {
            match validate_batched_request(&request) {
                Ok(account_id) => {
                    let key = self.shards.find_route_key(account_id.shard_hash(), &self.context.cluster_map);
                    let is_claim = matches!(request.kind, Some(request::Kind::ClaimPrekeys(_)));
                    parts.entry((key, is_claim)).or_default().push(request);
                }
                Err(error) => {
                    refusals.push(Response { request_id: request.request_id, kind: Some(response::Kind::Error(error)) })
                }
            }
        }
        self.queue_batched_responses(connection_id, refusals);
        for requests in parts.values().flat_map(|requests| requests.chunks(MAX_PART_LENGTH)) {
            let requester = Requester::Batch { request_ids: list_request_ids(requests) };
            let kind = Kind::Batch(RequestBatch { requests: requests.to_vec() });
            self.send_shard_request(connection_id, requester, Some(origin.clone()), kind);
        }
        Ok(())
    }

    /// Answers the batched `request_ids` with `kind`: their responses, or one error for all.
    pub(super) fn answer_batch(
        &mut self,
        connection_id: ConnectionId,
        request_ids: &[u64],
        kind: Option<response::Kind>,
    ) {
        let responses = match kind {
            Some(response::Kind::Batch(batch)) => batch.responses,
            kind => request_ids.iter().map(|&request_id| Response { request_id, kind: kind.clone() }).collect(),
        };
        self.queue_batched_responses(connection_id, responses);
    }

    fn queue_batched_responses(&mut self, connection_id: ConnectionId, responses: Vec<Response>) {
        let Some(session) = self.state.connections.get_session(connection_id).filter(|_| !responses.is_empty()) else {
            return;
        };
        session.batched_request_count = session.batched_request_count.saturating_sub(responses.len() as u32);
        let kind = Some(response::Kind::Batch(ResponseBatch { responses }));
        self.state
            .connections
            .queue_message(connection_id, server_message::Kind::Response(Response { request_id: 0, kind }));
    }
}

/// Returns the account that `request` is about.
fn validate_batched_request(request: &Request) -> Result<AccountId, Error> {
    if let Some(request::Kind::ClaimPrekeys(claim)) = &request.kind {
        check_limit("device count", claim.device_indexes.len(), MAX_DEVICE_COUNT)?;
    }
    let account_id = find_batched_account_id(request)
        .ok_or_else(|| Error::new(ErrorCode::Malformed, "a batch has only GetDeviceList and ClaimPrekeys"))?;
    Ok(account_id.try_into()?)
}

fn list_request_ids(requests: &[Request]) -> Vec<u64> {
    requests.iter().map(|request| request.request_id).collect()
}
