//! The status of a cluster's nodes.

use rayon::prelude::*;
use ruvo_relay::admin::RelayStatus;
use serde::Serialize;

/// Requests mostly wait, so their concurrency does not depend on the core count.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 256;

/// The state of every node of a local cluster.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// In index order.
    pub nodes: Vec<LocalNodeStatus>,
}

/// The state of one node of a local cluster.
#[derive(Clone, Debug, Serialize)]
pub struct LocalNodeStatus {
    /// The node's index.
    pub index: usize,
    /// The process ID, if the node is running.
    pub pid: Option<u32>,
    /// Whether the process exists. It may be paused.
    pub running: bool,
    /// Whether the node answered, and all of its replicas are current voters.
    pub ready: bool,
    /// The shards that the node leads, or 0 if it did not answer.
    pub leader_count: usize,
    /// The node's answer.
    #[serde(skip)]
    pub relay: Option<RelayStatus>,
}

impl LocalNodeStatus {
    pub(crate) fn new(index: usize, pid: Option<u32>, relay: Option<RelayStatus>) -> Self {
        let (ready, leader_count) = relay
            .as_ref()
            .map_or((false, 0), |relay| (relay.node.ready && relay.disk_stall.is_none(), relay.node.leader_count));
        Self { index, pid, running: pid.is_some(), ready, leader_count, relay }
    }
}

/// Calls `query` for each node concurrently, so that the timeouts of unresponsive nodes overlap.
pub(crate) fn query_nodes<N: Sync, T: Send>(nodes: &[N], query: impl Fn(&N) -> T + Sync) -> Vec<T> {
    create_request_pool(nodes.len()).install(|| nodes.par_iter().with_max_len(1).map(&query).collect())
}

/// Dropping the pool neither cancels its requests nor waits for them.
pub(crate) fn create_request_pool(request_count: usize) -> rayon::ThreadPool {
    let thread_count = request_count.clamp(1, MAX_CONCURRENT_REQUEST_COUNT);
    rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().expect("threads can be created")
}
