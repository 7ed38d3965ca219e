//! An object store in memory. Its requests take time, and can fail before or after their effect.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::RngExt;
use ruvo_client::runtime::{Executor, HttpRequest, HttpResponse};
use ruvo_node::{ChunkGrant, UrlSigner};
use ruvo_protocol::wire::ObjectMethod;

use super::{WorldExecutor, access};

#[derive(Default)]
pub struct ObjectStore {
    /// By name.
    pub chunks: BTreeMap<String, Bytes>,
    /// The probability that a request is lost, and that its response is.
    pub failure_probability: f64,
}

/// Makes a chunk's name its URL.
pub struct ChunkNameSigner;

impl UrlSigner for ChunkNameSigner {
    fn sign_url(&self, grant: &ChunkGrant) -> String {
        grant.chunk.to_string()
    }
}

pub async fn exchange(request: HttpRequest) -> Result<HttpResponse, String> {
    cross_network().await?;
    let response = access(|world| world.object_store.handle_request(request));
    cross_network().await.map(|()| response)
}

async fn cross_network() -> Result<(), String> {
    let (latency, is_lost) = access(|world| {
        let is_lost = world.scheduler.random.random_bool(world.object_store.failure_probability);
        (world.scheduler.draw_duration(1_000..=300_000), is_lost)
    });
    WorldExecutor.sleep(latency).await;
    if is_lost { Err("the connection was reset".to_owned()) } else { Ok(()) }
}

impl ObjectStore {
    fn handle_request(&mut self, request: HttpRequest) -> HttpResponse {
        let body = match request.method {
            ObjectMethod::Get => self.chunks.get(&request.url).map(|chunk| chunk.to_vec()),
            ObjectMethod::Head => self.chunks.get(&request.url).map(|_| Vec::new()),
            ObjectMethod::Put => {
                self.chunks.insert(request.url.clone(), request.body);
                Some(Vec::new())
            }
            ObjectMethod::Delete => self.chunks.remove(&request.url).map(|_| Vec::new()),
        };
        // The encrypted chunk ends with its authentication tag.
        let etag = self.chunks.get(&request.url).map(|chunk| format!("{:x?}", chunk.last_chunk::<16>()));
        HttpResponse { status: if body.is_some() { 200 } else { 404 }, body: body.unwrap_or_default(), etag }
    }
}
