//! Deletes expired attachments and unused backup objects. Each node lists the hash ranges of the shards that it leads.
//!
//! A sweep keeps no state, so whatever a crash or a change of leader makes it miss is found by a later one.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use ruvo_node::{Node, ObjectLimits, SweepScope};
use ruvo_protocol::wire::ObjectKind;
use ruvo_protocol::{ChunkName, HashRange, Now};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::event_loop::ControlMessage;
use crate::reloadable::Reloadable;
use crate::transport::WakingSender;

/// The chunks that are examined and deleted together. S3 permits no more.
pub const PAGE_LENGTH: usize = 1_000;
/// The longest delay of the first sweep, by which the node leads its shards, and of the sweep after a failure.
const RETRY_DELAY: Duration = Duration::from_secs(60);
const NODE_TIMEOUT: Duration = Duration::from_secs(10);

/// What a sweep needs of a store.
pub trait SweptStore {
    /// The position of a listing.
    type Listing: Send;

    /// Starts to list the chunks of `kind` whose owners are in `range`.
    fn start_listing(&self, kind: ObjectKind, range: HashRange) -> Self::Listing;

    /// Returns up to [`PAGE_LENGTH`] further chunks, or `None` at the end. It omits files with other names.
    fn list_page(&self, listing: &mut Self::Listing) -> impl Future<Output = io::Result<Option<ChunkPage>>> + Send;

    /// A chunk that does not exist is no error.
    fn delete_chunks(&self, chunks: Vec<ChunkName>) -> impl Future<Output = io::Result<()>> + Send;
}

pub struct ChunkPage {
    /// Each with the Unix time of its upload in milliseconds.
    pub chunks: Vec<(ChunkName, u64)>,
    /// The present Unix time of the store's clock, if it has its own.
    pub store_time_ms: Option<u64>,
}

/// What a node's sweeps have done since its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SweepStatistics {
    /// The sweeps that have covered all shards that the node led.
    pub completed_count: u64,
    /// The sweeps that have failed since the last complete one.
    pub consecutive_failure_count: u64,
    /// The chunks that sweeps have deleted.
    pub deleted_chunk_count: u64,
}

/// A sweep's question to the event loop.
pub enum SweepRequest {
    GetScope(oneshot::Sender<SweepScope>),
    FindUnused(Vec<ChunkName>, oneshot::Sender<Vec<ChunkName>>),
}

impl SweepRequest {
    pub fn answer(self, node: &mut Node, now: Now) {
        match self {
            Self::GetScope(sender) => drop(sender.send(node.get_sweep_scope(now))),
            Self::FindUnused(chunks, sender) => {
                node.find_unused_chunks(&chunks, Box::new(|unused| drop(sender.send(unused))), now);
            }
        }
    }
}

pub struct Sweeper {
    pub control_sender: WakingSender<ControlMessage>,
    pub interval: Duration,
    pub limits: ObjectLimits,
    pub statistics: Reloadable<SweepStatistics>,
}

impl Sweeper {
    pub async fn sweep_forever(self, store: impl SweptStore) {
        let mut statistics = SweepStatistics::default();
        loop {
            let is_retry = statistics.completed_count == 0 || statistics.consecutive_failure_count > 0;
            sleep(if is_retry { self.interval.min(RETRY_DELAY) } else { self.interval }).await;
            match self.sweep_led_shards(&store, &mut statistics.deleted_chunk_count).await {
                Ok(()) => {
                    (statistics.completed_count, statistics.consecutive_failure_count) =
                        (statistics.completed_count + 1, 0)
                }
                Err(error) => {
                    statistics.consecutive_failure_count += 1;
                    tracing::warn!(error = crate::format_error_chain(&error), "cannot sweep the object store");
                }
            }
            self.statistics.store(Arc::new(statistics));
        }
    }

    async fn sweep_led_shards(&self, store: &impl SweptStore, deleted_count: &mut u64) -> io::Result<()> {
        for range in self.ask_node(SweepRequest::GetScope).await?.ranges {
            for kind in [ObjectKind::Attachment, ObjectKind::Backup] {
                let mut listing = store.start_listing(kind, range);
                while let Some(page) = store.list_page(&mut listing).await? {
                    let chunks = match kind {
                        _ if page.chunks.is_empty() => continue,
                        ObjectKind::Attachment => self.select_expired_chunks(page).await?,
                        ObjectKind::Backup => self.select_unused_chunks(page).await?,
                    };
                    if let chunk_count @ 1.. = chunks.len() {
                        store.delete_chunks(chunks).await?;
                        *deleted_count += chunk_count as u64;
                    }
                }
            }
        }
        Ok(())
    }

    /// A chunk must have expired by both the cluster's clock and the store's.
    async fn select_expired_chunks(&self, page: ChunkPage) -> io::Result<Vec<ChunkName>> {
        let SweepScope { time_ms, retention, .. } = self.ask_node(SweepRequest::GetScope).await?;
        let time_ms = page.store_time_ms.map_or(time_ms, |store_time_ms| store_time_ms.min(time_ms));
        let lifetime = self.limits.compute_attachment_lifetime(retention);
        let has_expired = |uploaded_at_ms| Duration::from_millis(time_ms.saturating_sub(uploaded_at_ms)) > lifetime;
        Ok(page.chunks.into_iter().filter_map(|(chunk, time_ms)| has_expired(time_ms).then_some(chunk)).collect())
    }

    /// The shard answers after the listing, so it knows the upload of every listed chunk.
    async fn select_unused_chunks(&self, page: ChunkPage) -> io::Result<Vec<ChunkName>> {
        let mut chunks = Vec::from_iter(page.chunks.into_iter().map(|(chunk, _)| chunk));
        chunks.sort_unstable();
        self.ask_node(|sender| SweepRequest::FindUnused(chunks, sender)).await
    }

    async fn ask_node<T>(&self, build_request: impl FnOnce(oneshot::Sender<T>) -> SweepRequest) -> io::Result<T> {
        let (sender, receiver) = oneshot::channel();
        self.control_sender.send(ControlMessage::Sweep(build_request(sender)));
        let answer = timeout(NODE_TIMEOUT, receiver).await.ok().and_then(Result::ok);
        answer.ok_or_else(|| io::Error::other("the node or a shard did not answer"))
    }
}
