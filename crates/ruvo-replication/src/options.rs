//! Timeouts and limits.

use std::time::Duration;

const MIB: u64 = 1 << 20;

/// The largest entry that [`crate::Replication::propose`] accepts.
pub const MAX_ENTRY_BYTES: usize = 6 << 20;

/// The largest message of [`crate::Event::SendToPeer`].
pub const MAX_PEER_MESSAGE_BYTES: usize = MAX_ENTRY_BYTES + (1 << 20);

/// The default of [`Options::tick_interval`], from which a node derives its own timeouts.
pub const DEFAULT_TICK_INTERVAL: Duration = Duration::from_millis(100);

/// The settings of one node. The defaults suit production; simulations shrink the limits to reach them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// Every timeout is a multiple of it. Heartbeats are at most 3 ticks apart; an election starts after 11 to 13.
    pub tick_interval: Duration,
    /// While a shard has fewer proposals and reads than this in a tick, only a quorum gets each at once, which halves
    /// its packets. With 0, every follower does, and the faster one decides the latency.
    pub max_deferring_requests_per_tick: u32,
    /// The memory for committed entries of all shards. Entries beyond it are read from the WAL.
    pub max_cached_bytes: u64,
    /// The entries of one shard that a leader holds without a quorum, before it refuses proposals.
    pub max_uncommitted_bytes: u64,
    /// The entries of all shards that wait for the WAL, before the node refuses proposals and appends.
    pub max_unwritten_bytes: u64,
    /// The entries that one flush applies. It applies at least one.
    pub max_applied_bytes_per_flush: u64,
    /// The entries in one append message or WAL read. Each has at least one.
    pub max_append_bytes: u64,
    /// A shard needs a checkpoint when the WAL has grown by this much since its oldest entry that is not in one.
    pub checkpoint_distance_bytes: u64,
    /// The WAL that is kept for lagging replicas. A replica that is further behind gets a snapshot.
    pub max_retained_wal_bytes: u64,
    /// The entries of all shards that are kept for lagging replicas. Each costs memory for its WAL location.
    pub max_retained_entry_count: usize,
    /// The keys and values in one snapshot chunk, or in one batch that deletes a replaced state.
    pub snapshot_chunk_bytes: u64,
    /// The rate at which the node requests snapshots, over all shards, while its WAL is slow or its rounds are long.
    pub snapshot_bytes_per_second: u64,
    /// Otherwise the rate rises to this multiple.
    pub max_snapshot_rate_factor: u64,
    /// The snapshots that the node receives at the same time.
    pub max_incoming_snapshot_count: usize,
    /// How often deleted data is removed from the WAL and the store.
    pub erasure_interval: Duration,
    /// Whether a damaged replica asks its leader for a rebuild.
    pub rebuilds_damaged_replicas: bool,
    /// Whether the delays of the event loop and of the links count toward the node's queueing delay. The disk's always does.
    pub sheds_for_delay: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            tick_interval: DEFAULT_TICK_INTERVAL,
            max_deferring_requests_per_tick: 20,
            max_cached_bytes: 32 * MIB,
            max_uncommitted_bytes: 8 * MIB,
            max_unwritten_bytes: 24 * MIB,
            max_applied_bytes_per_flush: 2 * MIB,
            max_append_bytes: MIB / 2,
            checkpoint_distance_bytes: 256 * MIB,
            max_retained_wal_bytes: 1024 * MIB,
            max_retained_entry_count: 1 << 20,
            snapshot_chunk_bytes: MIB,
            snapshot_bytes_per_second: 96 * MIB,
            max_snapshot_rate_factor: 16,
            max_incoming_snapshot_count: 3,
            erasure_interval: Duration::from_secs(86_400),
            rebuilds_damaged_replicas: true,
            sheds_for_delay: true,
        }
    }
}
