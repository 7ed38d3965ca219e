//! Answers one shard's part of a `RequestBatch`: the device lists of many accounts, or claims of their prekeys.

use prost::Message;
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{Error, ErrorCode, Request, RequestBatch, Response, ResponseBatch, request, response};

use crate::identity::{ClaimRules, RequestError, RequestResult};
use crate::keys::Table;
use crate::shard::Shard;

/// The mean size of an answer beyond which the remaining device lists are refused for now. The device asks for them again
/// only once it has read the others, which bounds its connection's output.
const MAX_MEAN_LIST_BYTES: usize = 1 << 10;

impl Shard {
    pub(crate) fn execute_batch(&mut self, batch: RequestBatch, claim_rules: ClaimRules<'_>) -> RequestResult {
        let has_claims = has_claims(&batch);
        if !has_claims {
            for account_id in batch.requests.iter().filter_map(|request| self.find_own_account(request)) {
                self.records.prefetch(&Table::DeviceList.build_account_key(account_id));
            }
        }
        let (mut free_bytes, mut responses) = (batch.requests.len() * MAX_MEAN_LIST_BYTES, Vec::new());
        for request in &batch.requests {
            let result = match &request.kind {
                _ if self.find_own_account(request).is_none() => {
                    Err(Error::new(ErrorCode::Unavailable, "the request reached a shard that does not own it").into())
                }
                Some(request::Kind::ClaimPrekeys(claim)) if has_claims => self.claim_prekeys(claim, claim_rules),
                Some(request::Kind::GetDeviceList(_)) if !has_claims && free_bytes == 0 => {
                    Err(Error::new(ErrorCode::Overloaded, "the batch's other answers are too large").into())
                }
                Some(request::Kind::GetDeviceList(get)) if !has_claims => self.list_device_entries(get),
                _ => Err(Error::new(ErrorCode::Malformed, "the batch's requests have different kinds").into()),
            };
            let kind = match result {
                Ok(kind) => kind,
                Err(RequestError::Refused(error)) => Some(response::Kind::Error(error)),
                Err(error) => return Err(error),
            };
            let response = Response { request_id: request.request_id, kind };
            free_bytes = free_bytes.saturating_sub(response.encoded_len());
            responses.push(response);
        }
        Ok(Some(response::Kind::Batch(ResponseBatch { responses })))
    }

    /// Returns the account of a batched `request`, if it belongs to this shard. A split may have taken it.
    pub(crate) fn find_own_account(&self, request: &Request) -> Option<AccountId> {
        let account_id = AccountId::try_from(find_batched_account_id(request)?).ok()?;
        self.range.contains(account_id.shard_hash()).then_some(account_id)
    }
}

/// Returns the account that `request` is about, or `None` if no batch may have its kind.
pub fn find_batched_account_id(request: &Request) -> Option<&[u8]> {
    match request.kind.as_ref()? {
        request::Kind::GetDeviceList(get) => Some(&get.account_id),
        request::Kind::ClaimPrekeys(claim) => Some(&claim.account_id),
        _ => None,
    }
}

/// Whether `batch` changes its shard.
pub fn has_claims(batch: &RequestBatch) -> bool {
    matches!(batch.requests.first(), Some(Request { kind: Some(request::Kind::ClaimPrekeys(_)), .. }))
}
