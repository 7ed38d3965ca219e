//! Serves a [`Directory`] over HTTP on a loopback port, to the holders of signed URLs.
//!
//! A node's URLs name its own listener, so they need no shared key or fixed port. A device whose node has failed gets new
//! ones from another.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use aws_lc_rs::{digest, hmac};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use ruvo_node::{ChunkGrant, UrlSigner};
use ruvo_protocol::ChunkName;
use ruvo_protocol::limits::OBJECT_CHUNK_BYTES;
use ruvo_protocol::wire::{ObjectKind, ObjectMethod};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::directory::Directory;
use super::sweep::SweptStore;
use crate::transport::bind_listener;

/// Each holds at most one chunk. Further connections wait in the listener's backlog.
const MAX_CONNECTION_COUNT: usize = 256;
/// The time for a request's headers, including the idle time before them, and again for its body.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECTION_TIMEOUT: Duration = Duration::from_hours(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A URL is its own authorization, so any origin may use it.
const RESPONSE_HEADERS: [(&str, &str); 8] = [
    ("access-control-allow-origin", "*"),
    ("access-control-allow-methods", "GET, HEAD, PUT, DELETE"),
    ("access-control-expose-headers", "etag"),
    ("access-control-allow-headers", "*"),
    ("access-control-allow-private-network", "true"),
    ("cache-control", "no-store"),
    ("content-type", "application/octet-stream"),
    ("x-content-type-options", "nosniff"),
];

/// Signs and verifies the URLs of one process: `/CHUNK?EXPIRY-SIGNATURE`.
#[derive(Clone)]
pub struct DirectorySigner {
    address: SocketAddr,
    key: hmac::Key,
    /// An expiry is in milliseconds after it.
    started_at: Instant,
}

struct DirectoryServer {
    signer: DirectorySigner,
    directory: Directory,
}

#[derive(Default)]
struct ChunkResponse {
    body: Vec<u8>,
    etag: Option<String>,
}

impl ChunkResponse {
    /// Returns the `ETag` of `content`, and no body. Only a backup needs one.
    fn describe(chunk: ChunkName, content: &[u8]) -> Self {
        let hash = (chunk.kind == ObjectKind::Backup).then(|| digest::digest(&digest::SHA256, content));
        Self { body: Vec::new(), etag: hash.map(|hash| format!("\"{}\"", hex::encode(hash))) }
    }
}

/// Serves `directory` on a free port of `ip_address`, in the current tokio runtime.
pub fn spawn_server(ip_address: IpAddr, directory: Directory) -> io::Result<DirectorySigner> {
    let listener = bind_listener((ip_address, 0).into())?;
    listener.set_nonblocking(true)?;
    let key = hmac::Key::new(hmac::HMAC_SHA256, &rand::random::<[u8; 32]>());
    let signer = DirectorySigner { address: listener.local_addr()?, key, started_at: Instant::now() };
    tracing::info!(address = %signer.address, "serving the object directory");
    let (listener, server) =
        (TcpListener::from_std(listener)?, Arc::new(DirectoryServer { signer: signer.clone(), directory }));
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    tokio::spawn(async move {
        while let Ok(permit) = permits.clone().acquire_owned().await {
            let Ok((socket, _)) = listener.accept().await else {
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let connection = timeout(CONNECTION_TIMEOUT, server.clone().serve_connection(socket));
            tokio::spawn(async move { drop((connection.await, permit)) });
        }
    });
    Ok(signer)
}

impl UrlSigner for DirectorySigner {
    fn sign_url(&self, &ChunkGrant { method, chunk, size_bytes, lifetime, .. }: &ChunkGrant) -> String {
        let expires_at_ms = (self.started_at.elapsed() + lifetime).as_millis();
        let body_bytes = if method == ObjectMethod::Put { size_bytes } else { 0 };
        let signature = hmac::sign(&self.key, build_signed_text(method, chunk, body_bytes, expires_at_ms).as_bytes());
        format!("http://{}/{chunk}?{expires_at_ms}-{}", self.address, hex::encode(signature))
    }
}

impl DirectorySigner {
    /// Returns the chunk of `uri`, if that permits `method` with a body of `body_bytes` now.
    fn verify_uri(&self, uri: &hyper::Uri, method: ObjectMethod, body_bytes: usize) -> Option<ChunkName> {
        let chunk = ChunkName::parse(uri.path().strip_prefix('/')?)?;
        let (expires_at_ms, signature) = uri.query()?.split_once('-')?;
        let expires_at_ms =
            expires_at_ms.parse().ok().filter(|&time_ms| time_ms > self.started_at.elapsed().as_millis())?;
        let text = build_signed_text(method, chunk, body_bytes, expires_at_ms);
        hmac::verify(&self.key, text.as_bytes(), &hex::decode(signature).ok()?).is_ok().then_some(chunk)
    }
}

fn build_signed_text(method: ObjectMethod, chunk: ChunkName, body_bytes: usize, expires_at_ms: u128) -> String {
    format!("{} {chunk} {body_bytes} {expires_at_ms}", method.as_str_name())
}

impl DirectoryServer {
    async fn serve_connection(self: Arc<Self>, socket: TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let service = service_fn(|request| async {
            let (status, ChunkResponse { body, etag }) = self
                .handle_request(request)
                .await
                .map_or_else(|it| (it, Default::default()), |it| (StatusCode::OK, it));
            let headers = RESPONSE_HEADERS.into_iter().chain(etag.as_deref().map(|etag| ("etag", etag)));
            let response = headers.fold(Response::builder(), |it, (name, value)| it.header(name, value));
            Ok::<_, Infallible>(
                response.status(status).body(Full::new(Bytes::from(body))).expect("the headers are valid"),
            )
        });
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(READ_TIMEOUT);
        builder.serve_connection(TokioIo::new(socket), service).await.map_err(io::Error::other)
    }

    async fn handle_request(&self, request: Request<Incoming>) -> Result<ChunkResponse, StatusCode> {
        let (head, body) = request.into_parts();
        let method = match head.method {
            Method::OPTIONS => return Ok(ChunkResponse::default()),
            Method::HEAD => ObjectMethod::Head,
            Method::GET => ObjectMethod::Get,
            Method::PUT => ObjectMethod::Put,
            Method::DELETE => ObjectMethod::Delete,
            _ => return Err(StatusCode::METHOD_NOT_ALLOWED),
        };
        // A refusal before the end of the body would reach the client as a reset connection.
        let body = timeout(READ_TIMEOUT, Limited::new(body, OBJECT_CHUNK_BYTES).collect()).await;
        let body = body.map_err(|_| StatusCode::REQUEST_TIMEOUT)?.map_err(|_| StatusCode::BAD_REQUEST)?.to_bytes();
        let chunk = self.signer.verify_uri(&head.uri, method, body.len()).ok_or(StatusCode::FORBIDDEN)?;
        let result = match method {
            ObjectMethod::Get => self.directory.read_chunk(chunk).await.map(|body| ChunkResponse { body, etag: None }),
            ObjectMethod::Head => self.directory.read_chunk(chunk).await.map(|it| ChunkResponse::describe(chunk, &it)),
            ObjectMethod::Put => {
                let response = ChunkResponse::describe(chunk, &body);
                self.directory.write_chunk(chunk, body).await.map(|()| response)
            }
            ObjectMethod::Delete => self.directory.delete_chunks(vec![chunk]).await.map(|()| ChunkResponse::default()),
        };
        result.map_err(|error| match error.kind() {
            ErrorKind::NotFound if matches!(method, ObjectMethod::Get | ObjectMethod::Head) => StatusCode::NOT_FOUND,
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => StatusCode::INSUFFICIENT_STORAGE,
            _ => {
                tracing::warn!(%error, method = %head.method, "cannot access the object directory");
                StatusCode::INTERNAL_SERVER_ERROR
            }
        })
    }
}
