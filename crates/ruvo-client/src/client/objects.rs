//! Moves the chunks of one object between the device and the object store. It neither encrypts nor verifies them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use ruvo_protocol::wire::{GetObjectUrls, ObjectKind, ObjectMethod, ObjectUrls, request, response};
use ruvo_protocol::{AccountId, ObjectId, list_chunk_sizes};
use tokio::sync::Semaphore;
use web_time::{Duration, Instant};

use super::Deadline;
use super::connection::{Call, ConnectionHandle};
use super::runtime::{self, HttpRequest, HttpResponse};
use crate::{Error, Result, TimeoutCause};

/// The chunks that a caller should have in progress. The transfer admits fewer on a slow link, in the order of their calls.
pub const MAX_CONCURRENT_CHUNK_COUNT: usize = 6;
/// The chunks that a caller should read from its disk before their turn.
pub const READ_AHEAD_CHUNK_COUNT: usize = 2;
const INITIAL_CONCURRENT_CHUNK_COUNT: usize = 2;
/// A request that is faster admits one more, and one that takes four times as long one fewer. Concurrency on a slow link
/// would only delay texts, and make an interruption lose more.
const FAST_REQUEST_TIME: Duration = Duration::from_secs(1);
/// The bounds of the timeout of a request, which doubles when it passes. The upper one allows 10 kbit/s.
const REQUEST_TIMEOUTS: (Duration, Duration) = (Duration::from_secs(30), Duration::from_mins(16));
/// The waits before the retries of a chunk. The last one repeats.
const RETRY_DELAYS: [Duration; 3] = [Duration::ZERO, Duration::from_millis(200), Duration::from_secs(1)];
/// What an answer without a chunk may contain.
const MAX_ERROR_BYTES: usize = 16 << 10;

/// An object of the object store.
#[derive(Clone, Copy)]
pub struct Object {
    pub kind: ObjectKind,
    pub owner: AccountId,
    pub id: ObjectId,
    pub size_bytes: u64,
}

impl Object {
    pub fn compute_chunk_bytes(&self, index: usize) -> usize {
        list_chunk_sizes(self.size_bytes).nth(index).unwrap_or(0)
    }

    pub fn count_chunks(&self) -> usize {
        list_chunk_sizes(self.size_bytes).count()
    }
}

/// The connections of one [`Connection`](super::connection::Connection) to object stores.
pub struct ObjectStoreClient {
    http: runtime::HttpClient,
    request_timeout_ms: AtomicU64,
}

impl ObjectStoreClient {
    pub fn new(ca_certificate: &str) -> Self {
        let request_timeout_ms = AtomicU64::new(REQUEST_TIMEOUTS.0.as_millis() as u64);
        Self { http: runtime::HttpClient::new(ca_certificate), request_timeout_ms }
    }

    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, String> {
        let (started_at, timeout) =
            (Instant::now(), Duration::from_millis(self.request_timeout_ms.load(Ordering::Relaxed)));
        let result = runtime::await_with_timeout(timeout, self.http.send_request(request)).await;
        let next_timeout = if result.is_some() { (4 * started_at.elapsed()).max(timeout / 2) } else { 2 * timeout };
        let next_timeout = next_timeout.clamp(REQUEST_TIMEOUTS.0, REQUEST_TIMEOUTS.1);
        self.request_timeout_ms.store(next_timeout.as_millis() as u64, Ordering::Relaxed);
        result.unwrap_or_else(|| Err(format!("a request did not complete within {timeout:?}")))
    }
}

/// When a chunk fails because the object store is unreachable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Retries {
    /// After three attempts, with [`Error::ObjectStoreUnavailable`].
    Limited,
    /// At the deadline, with a timeout that names the cause.
    UntilDeadline,
}

/// The requests of one method for the chunks of one object. They may run concurrently, and share their URLs.
pub struct ObjectTransfer {
    connection: ConnectionHandle,
    object: Object,
    method: ObjectMethod,
    deadline: Deadline,
    retries: Retries,
    /// With the time from which they are too old to start a request.
    urls: tokio::sync::Mutex<Option<(Arc<ObjectUrls>, Instant)>>,
    permits: Semaphore,
    permit_count: AtomicUsize,
    /// Since the last successful request.
    last_error: Mutex<Option<Error>>,
}

impl ObjectTransfer {
    pub fn new(
        connection: ConnectionHandle,
        object: Object,
        method: ObjectMethod,
        deadline: Deadline,
        retries: Retries,
    ) -> Self {
        Self {
            connection,
            object,
            method,
            deadline,
            retries,
            urls: Default::default(),
            permits: Semaphore::new(INITIAL_CONCURRENT_CHUNK_COUNT),
            permit_count: INITIAL_CONCURRENT_CHUNK_COUNT.into(),
            last_error: Mutex::default(),
        }
    }

    /// Returns how long the store keeps an attachment. Like any request, it fails if the relay refuses the transfer.
    pub async fn fetch_attachment_lifetime_ms(&self) -> Result<u64> {
        Ok(self.fetch_urls().await?.attachment_lifetime_ms)
    }

    /// Makes a chunk durable, for a transfer with `Put`. Returns its `ETag`, if the store reveals one.
    pub async fn upload_chunk(&self, index: usize, chunk: Bytes) -> Result<Option<String>> {
        Ok(self.request_chunk(index, chunk).await?.and_then(|response| response.etag))
    }

    /// Returns a chunk's `ETag`, for a transfer with `Head`, or `None` if the store lacks the chunk or reveals none.
    pub async fn fetch_etag(&self, index: usize) -> Result<Option<String>> {
        Ok(self.request_chunk(index, Bytes::new()).await?.and_then(|response| response.etag))
    }

    /// Returns a chunk, for a transfer with `Get`, or `None` if the store lacks it. The caller must verify it, and its length.
    pub async fn download_chunk(&self, index: usize) -> Result<Option<Vec<u8>>> {
        Ok(self.request_chunk(index, Bytes::new()).await?.map(|response| response.body))
    }

    /// Deletes a chunk, for a transfer with `Delete`.
    pub async fn delete_chunk(&self, index: usize) -> Result<()> {
        self.request_chunk(index, Bytes::new()).await.map(drop)
    }

    async fn request_chunk(&self, index: usize, body: Bytes) -> Result<Option<HttpResponse>> {
        let permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let response_bytes = if self.method == ObjectMethod::Get { self.object.compute_chunk_bytes(index) } else { 0 };
        let mut retry_count = 0;
        loop {
            let urls = self.fetch_urls().await?;
            // One more byte shows the caller that a chunk is too long.
            let (url, max_response_bytes) = (urls.urls[index].clone(), MAX_ERROR_BYTES.max(response_bytes + 1));
            let request = HttpRequest { method: self.method, url, body: body.clone(), max_response_bytes };
            let started_at = Instant::now();
            let error = match self.await_in_time(self.connection.object_store().send_request(request)).await? {
                Ok(response @ HttpResponse { status: 200..300, .. }) => {
                    self.adjust_concurrency(permit, started_at.elapsed());
                    *self.last_error.lock() = None;
                    return Ok(Some(response));
                }
                Ok(HttpResponse { status: 404, .. }) if self.method != ObjectMethod::Put => return Ok(None),
                Ok(HttpResponse { status: 507, .. }) => return Err(Error::ObjectStoreFull),
                Ok(HttpResponse { status, .. }) => format!("it answered with the HTTP status {status}"),
                Err(reason) => reason,
            };
            let error = Error::ObjectStoreUnavailable { reason: error };
            if self.retries == Retries::Limited && retry_count + 1 == RETRY_DELAYS.len() {
                return Err(error);
            }
            *self.last_error.lock() = Some(error);
            // The URLs may have expired, or name a node that has failed.
            self.urls.lock().await.take_if(|(current_urls, _)| Arc::ptr_eq(current_urls, &urls));
            self.await_in_time(runtime::sleep(RETRY_DELAYS[retry_count.min(RETRY_DELAYS.len() - 1)])).await?;
            retry_count += 1;
        }
    }

    async fn fetch_urls(&self) -> Result<Arc<ObjectUrls>> {
        let mut slot = self.urls.lock().await;
        let now = Instant::now();
        if let Some((urls, _)) = slot.as_ref().filter(|(_, expires_at)| now < *expires_at) {
            return Ok(Arc::clone(urls));
        }
        let Object { kind, owner, id, size_bytes } = self.object;
        let request = request::Kind::GetObjectUrls(GetObjectUrls {
            method: self.method.into(),
            kind: kind.into(),
            owner_account_id: owner.to_bytes(),
            object_id: id.to_bytes(),
            size_bytes,
        });
        let urls = match self.connection.wait_for_call(Call::Request(request), &self.deadline).await {
            Ok(Some(response::Kind::ObjectUrls(urls))) if urls.urls.len() == self.object.count_chunks() => {
                Arc::new(urls)
            }
            Ok(_) => return Err(Error::InvalidResponse { name: "list of object URLs" }),
            Err(Error::Timeout { source: None, .. }) => return Err(self.build_timeout_error()),
            Err(error) => return Err(error),
        };
        let lifetime = Duration::from_millis(urls.url_lifetime_ms / 2).min(Duration::from_hours(24));
        Ok(Arc::clone(&slot.insert((urls, now + lifetime)).0))
    }

    /// Awaits `future` until the deadline, or until the app closes the connection.
    async fn await_in_time<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        let mut future = std::pin::pin!(self.connection.await_while_open(future));
        while !self.deadline.has_passed() {
            if let Some(result) = runtime::await_with_timeout(self.deadline.compute_sleep_time(), &mut future).await {
                return result;
            }
        }
        Err(self.build_timeout_error())
    }

    fn build_timeout_error(&self) -> Error {
        self.deadline.build_error(Some(TimeoutCause::from_transfer(self.last_error.lock().clone())))
    }

    fn adjust_concurrency(&self, permit: tokio::sync::SemaphorePermit<'_>, request_time: Duration) {
        let update_count = |update: fn(usize) -> usize| {
            let update = |count| Some(update(count)).filter(|count| (1..=MAX_CONCURRENT_CHUNK_COUNT).contains(count));
            self.permit_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, update).is_ok()
        };
        if request_time < FAST_REQUEST_TIME && update_count(|count| count + 1) {
            self.permits.add_permits(1);
        } else if request_time > 4 * FAST_REQUEST_TIME && update_count(|count| count - 1) {
            permit.forget();
        }
    }
}
