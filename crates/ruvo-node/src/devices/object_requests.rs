//! A device's requests about the object store, and the runtime's search for unused chunks.

use ruvo_protocol::limits::{MAX_BACKUP_MANIFEST_BYTES, MAX_BACKUP_OBJECT_COUNT, MAX_OBJECT_BYTES, OBJECT_CHUNK_BYTES};
use ruvo_protocol::wire::{
    Error, ErrorCode, GetObjectUrls, ObjectKind, ObjectMethod, ObjectUrls, PutBackup, Response, request, response,
};
use ruvo_protocol::{AccountId, ChunkName, OBJECT_FEATURE_VERSION, list_chunk_sizes};
use ruvo_shard::format::object_request::Kind;
use ruvo_shard::format::{ChargeUpload, FindUnusedChunks, ObjectRequest, ShardRequest, StoreBackup, shard_request};
use ruvo_shard::{check_limit, decode_backup_chunks, encode_backup_chunks};

use super::{Devices, DevicesView};
use crate::object_store::{ChunkGrant, ObjectLimits, UrlSigner};
use crate::peer_wire::peer_message;

/// Receives the chunks that no backup can use.
pub type UnusedChunkHandler = Box<dyn FnOnce(Vec<ChunkName>) + Send>;

pub struct ObjectStore {
    signer: Box<dyn UrlSigner>,
    limits: ObjectLimits,
    /// The last search for unused chunks, with the ID of its query.
    search: Option<(u64, UnusedChunkHandler)>,
}

/// The next step of a valid request.
pub enum ObjectStep {
    Answer(response::Kind),
    Submit(shard_request::Kind),
}

impl Devices {
    pub fn set_object_store(&mut self, signer: Box<dyn UrlSigner>, limits: ObjectLimits) {
        self.object_store = Some(ObjectStore { signer, limits, search: None });
    }
}

/// Returns the number of requests as which `request` counts, since each of its URLs is signed on the event loop.
pub fn count_urls(request: &GetObjectUrls) -> u32 {
    request.size_bytes.clamp(1, MAX_OBJECT_BYTES as u64).div_ceil(OBJECT_CHUNK_BYTES as u64) as u32
}

impl DevicesView<'_> {
    /// Returns `None` if `kind` is not about the object store.
    pub(super) fn validate_object_request(
        &self,
        account_id: Option<AccountId>,
        kind: Option<&request::Kind>,
    ) -> Result<Option<ObjectStep>, Error> {
        let kind = match account_id.zip(kind) {
            Some((account_id, request::Kind::GetObjectUrls(get))) => {
                let ObjectLimits { attachment_bytes_per_day, backup_bytes, .. } = self.require_object_store()?.limits;
                let (method, chunk) = parse_url_request(account_id, get)?;
                if method != ObjectMethod::Put {
                    return Ok(Some(ObjectStep::Answer(self.sign_urls(method, chunk, get.size_bytes))));
                }
                Kind::ChargeUpload(ChargeUpload {
                    kind: get.kind,
                    object_id: chunk.object_id.to_bytes(),
                    size_bytes: get.size_bytes,
                    max_bytes_per_day: match chunk.kind {
                        ObjectKind::Attachment => attachment_bytes_per_day,
                        ObjectKind::Backup => backup_bytes.saturating_mul(2),
                    },
                })
            }
            Some((_, request::Kind::PutBackup(put))) => {
                let max_bytes = self.require_object_store()?.limits.backup_bytes;
                check_backup(put)?;
                Kind::StoreBackup(StoreBackup { put: Some(put.clone()), max_bytes })
            }
            Some((_, request::Kind::GetBackup(get))) => self.require_object_store().map(|_| Kind::GetBackup(*get))?,
            _ => return Ok(None),
        };
        Ok(Some(ObjectStep::Submit(shard_request::Kind::Object(ObjectRequest { kind: Some(kind) }))))
    }

    /// Returns the device's answer to the successful `request`, if that has charged an upload.
    pub(super) fn sign_upload_urls(&self, request: &ShardRequest) -> Option<response::Kind> {
        let Some(shard_request::Kind::Object(ObjectRequest { kind: Some(Kind::ChargeUpload(charge)) })) = &request.kind
        else {
            return None;
        };
        let owner_id = request.origin.as_ref()?.parse_device()?.account_id;
        let chunk =
            ChunkName { kind: charge.kind(), owner_id, object_id: charge.object_id[..].try_into().ok()?, index: 0 };
        Some(self.sign_urls(ObjectMethod::Put, chunk, charge.size_bytes))
    }

    /// See [`crate::Node::find_unused_chunks`].
    pub fn find_unused_chunks(&mut self, chunks: &[ChunkName], handler: UnusedChunkHandler) {
        if chunks.is_empty() || self.require_object_store().is_err() {
            return;
        }
        let request_id = self.state.requests.allocate_id();
        self.state.object_store.as_mut().expect("it was required above").search = Some((request_id, handler));
        let kind = Some(Kind::FindUnused(FindUnusedChunks { chunks: encode_backup_chunks(chunks).into() }));
        let kind = Some(shard_request::Kind::Object(ObjectRequest { kind }));
        let request = ShardRequest { reply_node_id: self.context.node_id.0, request_id, kind, ..Default::default() };
        let key = self.shards.find_route_key(request.shard_hash(), &self.context.cluster_map);
        self.shards().send_to_leader(key, peer_message::Kind::Query(request));
    }

    /// Ignores a `response` to another query than that of [`Self::find_unused_chunks`].
    pub(super) fn complete_chunk_search(&mut self, response: Response) {
        if let Some(store) = &mut self.state.object_store
            && let Some((_, handler)) = store.search.take_if(|(request_id, _)| *request_id == response.request_id)
            && let Some(response::Kind::Record(chunks)) = response.kind
        {
            handler(decode_backup_chunks(&chunks).collect());
        }
    }

    fn require_object_store(&self) -> Result<&ObjectStore, Error> {
        if self.context.cluster_map.feature_version < OBJECT_FEATURE_VERSION {
            let message = format!("attachments and backups need feature version {OBJECT_FEATURE_VERSION}");
            return Err(Error::new(ErrorCode::UnsupportedVersion, message));
        }
        let build_error = || Error::new(ErrorCode::NoObjectStore, "the relay's configuration has no [object_store]");
        self.state.object_store.as_ref().ok_or_else(build_error)
    }

    fn sign_urls(&self, method: ObjectMethod, first_chunk: ChunkName, size_bytes: u64) -> response::Kind {
        let ObjectStore { signer, limits, .. } = self.state.object_store.as_ref().expect("the request was validated");
        let (signed_at_ms, lifetime) = (self.context.estimate_cluster_time_ms(), limits.url_lifetime);
        let urls = list_chunk_sizes(size_bytes).zip(0..).map(|(size_bytes, index)| {
            let chunk = ChunkName { index, ..first_chunk };
            signer.sign_url(&ChunkGrant { method, chunk, size_bytes, signed_at_ms, lifetime })
        });
        let attachment_lifetime = limits.compute_attachment_lifetime(self.context.cluster_map.retention);
        response::Kind::ObjectUrls(ObjectUrls {
            urls: urls.collect(),
            url_lifetime_ms: lifetime.as_millis() as u64,
            attachment_lifetime_ms: attachment_lifetime.as_millis().try_into().unwrap_or(u64::MAX),
        })
    }
}

/// Returns the method and the first chunk of `request`, if `account_id` may make it.
fn parse_url_request(account_id: AccountId, request: &GetObjectUrls) -> Result<(ObjectMethod, ChunkName), Error> {
    let (Ok(method), Ok(kind), 1..) = (request.method.try_into(), request.kind.try_into(), request.size_bytes) else {
        return Err(Error::new(ErrorCode::Malformed, "the request has an unknown method or kind, or size_bytes is 0"));
    };
    check_limit("object size", request.size_bytes.try_into().unwrap_or(usize::MAX), MAX_OBJECT_BYTES)?;
    let (owner_id, object_id) = (request.owner_account_id[..].try_into()?, request.object_id[..].try_into()?);
    match (method, kind) {
        (ObjectMethod::Delete, ObjectKind::Backup) => {
            Err(Error::new(ErrorCode::PermissionDenied, "only PutBackup deletes the objects of a backup"))
        }
        _ if owner_id == account_id || (method, kind) == (ObjectMethod::Get, ObjectKind::Attachment) => {
            Ok((method, ChunkName { kind, owner_id, object_id, index: 0 }))
        }
        _ => Err(Error::new(ErrorCode::PermissionDenied, format!("the object belongs to account {owner_id}"))),
    }
}

fn check_backup(put: &PutBackup) -> Result<(), Error> {
    let Some(backup) = &put.backup else { return Ok(()) };
    let (object_ids, remainder) = backup.object_ids.as_chunks::<16>();
    if backup.revision_id == 0 || !remainder.is_empty() {
        return Err(Error::new(ErrorCode::Malformed, "revision_id is 0, or object_ids is not a multiple of 16 bytes"));
    }
    check_limit("manifest size", backup.manifest.len(), MAX_BACKUP_MANIFEST_BYTES)?;
    check_limit("object count", object_ids.len(), MAX_BACKUP_OBJECT_COUNT)
}
