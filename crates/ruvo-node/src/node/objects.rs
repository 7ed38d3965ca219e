//! The node's part in the object store: it authorizes transfers, and tells the runtime what to delete.

use std::time::Duration;

use ruvo_protocol::{ChunkName, HashRange, Now};

use super::Node;
use crate::devices::UnusedChunkHandler;
use crate::object_store::{ObjectLimits, UrlSigner};

/// The part of the object store in which a node deletes objects, and what decides about their expiry.
pub struct SweepScope {
    /// The ranges of the shards that the node leads.
    pub ranges: Vec<HashRange>,
    /// The cluster's Unix time.
    pub time_ms: u64,
    /// The current retention.
    pub retention: Duration,
}

impl Node {
    /// Enables the requests of `object.proto`.
    pub fn set_object_store(&mut self, signer: Box<dyn UrlSigner>, limits: ObjectLimits) {
        self.devices.set_object_store(signer, limits);
    }

    /// Returns the node's present share of the object store.
    pub fn get_sweep_scope(&mut self, now: Now) -> SweepScope {
        self.context.now = now;
        // An unconfirmed map may have an earlier, shorter retention.
        let replicas = self.shards.list_replicas().filter(|_| self.control.is_stored_map_confirmed());
        SweepScope {
            ranges: replicas.filter(|(_, it)| it.is_leader()).map(|(_, it)| it.shard().range()).collect(),
            time_ms: self.context.estimate_cluster_time_ms(),
            retention: self.context.cluster_map.retention,
        }
    }

    /// Calls `handler` with those of `chunks` that no backup uses or can start to use, after a read-index check.
    ///
    /// It considers only the shard of the first chunk. After an error or another call, `handler` is dropped.
    pub fn find_unused_chunks(&mut self, chunks: &[ChunkName], handler: UnusedChunkHandler, now: Now) {
        self.context.now = now;
        self.devices().find_unused_chunks(chunks, handler);
    }
}
