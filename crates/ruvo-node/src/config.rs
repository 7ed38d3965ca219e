//! A node's settings.

use std::num::{NonZeroU32, NonZeroU64};
use std::time::Duration;

use ruvo_controller::ClusterMap;
use ruvo_protocol::NodeId;
use serde::{Deserialize, Serialize};

/// Everything that a node needs to know at start.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// This node.
    pub node_id: NodeId,
    /// The map at bootstrap, or any later one. A node that has stored a newer map uses that.
    pub cluster_map: ClusterMap,
    /// May differ between nodes.
    pub options: NodeOptions,
}

/// Limits and intervals. The defaults suit production; simulations shrink them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeOptions {
    /// The device connections above which logins are redirected to other replicas.
    pub max_connection_count: usize,
    /// The memory for decoded accounts and other cached records, over all shards. A relay's default depends on its machine.
    pub cache_bytes: Option<usize>,
    /// The decoded accounts, over all shards, above which unmodified ones are encoded. Each takes about 1 KiB. By default
    /// they get three quarters of `cache_bytes`.
    pub account_cache_capacity: Option<usize>,
    /// The memory of recent changes, over all shards, at which a checkpoint begins. With checkpoints in progress, the
    /// total can reach three times as much; applying then pauses.
    pub checkpoint_bytes: usize,
    /// The time from the beginning of a checkpoint to its write. Envelopes that are acknowledged within it never reach
    /// the store, so it should exceed the devices' acknowledgement delay.
    #[serde(with = "humantime_serde")]
    pub checkpoint_delay: Duration,
    /// The longest time for which a change stays out of the store, and trimmed or expired envelopes stay in it.
    #[serde(with = "humantime_serde")]
    pub max_checkpoint_interval: Duration,
    /// The number of runs of similar size that are merged, from 2 to 128. A lower one makes a returning device read fewer
    /// runs, and writes each stored envelope more often.
    pub merge_fan_in: usize,
    /// How often deleted and delivered data is overwritten in the WAL, and removed from the store's tables and journals.
    #[serde(with = "humantime_serde")]
    pub erasure_interval: Duration,
    /// Whether a damaged replica is deleted and copied again once that is safe, without `rebuild-replica`.
    pub rebuilds_damaged_replicas: bool,
    /// The bytes that one connection reads from its mailbox at a time.
    pub page_bytes: usize,
    /// The typical operations that an idle shard admits at once. Under load, its limit follows its completion rate.
    pub send_burst_count: usize,
    /// The real devices that one connection stands for in a simulation. It divides the rates at which devices move.
    #[serde(skip)]
    pub connection_weight: u32,
    /// The connections that one round redirects, or whose trims it repeats, after an event that concerns all of a replica's.
    /// A tick examines a multiple of it for takeovers.
    #[serde(skip)]
    pub connection_batch_count: usize,
    /// The memory of the sends that wait for admission. Above half of it, new sends are refused and keep their turn.
    pub max_queued_send_bytes: usize,
    /// The free disk space below which the node withdraws, or a fifth of the disk if that is less. Shards whose quorum needs
    /// the node refuse sends. Below half of it, those also refuse forwards, and its other replicas are suspended.
    pub min_free_disk_bytes: u64,
    /// The size of a shard's operations for stalled destinations at which they move from memory to backlogs in the store.
    pub backlog_start_bytes: u64,
    /// The size of the later operations at which they become a page of their backlog.
    pub backlog_page_bytes: u64,
    /// The budget of the backlogs, of which each replica has an equal share. They also leave as much usable disk space
    /// as they take. Each of their operations counts as at least 512 bytes, and takes 8 in its sender's cached account.
    pub max_backlog_bytes: u64,
    /// The rate at which the node's shards receive backlogs, besides their live traffic. A body and 512 more bytes count
    /// once per recipient account.
    pub backlog_bytes_per_second: NonZeroU64,
    /// A node that shuts down redirects 1,000 devices per second, or more if that would take longer than this.
    #[serde(with = "humantime_serde")]
    pub max_drain_duration: Duration,
    /// Files of release 0.1.0 have it. A new cluster now waits for the answers of its nodes instead.
    #[serde(skip_serializing)]
    pub first_start_delay: IgnoredSetting,
    /// How the node reaches those with which it shares no shard.
    pub routing: Routing,
    /// How long messages to those nodes wait for others to share their packet. Off by default: with the grid, 20 ms
    /// saved 2 to 7% of all packets and added 10 to 19 ms to the median delivery. Turn it on where packets are the
    /// bottleneck and a link carries several messages in that time. See `journal/forwarding-at-scale.md`.
    #[serde(with = "humantime_serde")]
    pub peer_batch_delay: Duration,
    /// The longest time for which a command waits for others to share its commit. A delivery between two shards waits twice.
    /// With 0, a delivery is about this much faster, and a moderately loaded node takes up to twice the CPU time.
    #[serde(with = "humantime_serde")]
    pub max_commit_interval: Duration,
    /// Whether the node sheds load when its event loop or its links are slow. Turn it off where the devices run on their nodes'
    /// machines, as in a benchmark, since moving them then costs more than it saves. See `journal/thousand-machines.md`.
    pub sheds_for_delay: bool,
    /// The latest steps of traced sends that the node remembers. Each takes 72 bytes.
    pub trace_capacity: usize,
    /// What one account may submit.
    #[serde(skip)]
    pub rate_limits: RateLimits,
    /// The `host:port` through which devices reach all nodes, if they cannot reach the nodes' own addresses.
    #[serde(skip)]
    pub load_balancer_address: Option<String>,
    /// Whether the node has a push gateway, through which it wakes the devices with a push token.
    #[serde(skip)]
    pub is_push_enabled: bool,
    /// Raft's timeouts and limits.
    #[serde(skip)]
    pub replication: ruvo_replication::Options,
}

/// A setting that a file may still have. Its value has no effect.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct IgnoredSetting;

impl<'de> Deserialize<'de> for IgnoredSetting {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        serde::de::IgnoredAny::deserialize(deserializer).map(|_| Self)
    }
}

impl NodeOptions {
    /// The highest default of `cache_bytes`. More gains little, since an encoded account is decoded in a microsecond.
    pub const MAX_DEFAULT_CACHE_BYTES: usize = 384 << 20;

    pub(crate) fn get_account_cache_capacity(&self) -> usize {
        self.account_cache_capacity.unwrap_or(self.get_record_cache_bytes() * 3 / ruvo_shard::DECODED_ACCOUNT_BYTES)
    }

    pub(crate) fn get_record_cache_bytes(&self) -> usize {
        self.cache_bytes.unwrap_or(Self::MAX_DEFAULT_CACHE_BYTES) / 4
    }
}

impl Default for NodeOptions {
    fn default() -> Self {
        Self {
            max_connection_count: 1_000_000,
            cache_bytes: None,
            account_cache_capacity: None,
            checkpoint_bytes: 96 << 20,
            checkpoint_delay: Duration::from_millis(1_500),
            max_checkpoint_interval: Duration::from_secs(30),
            merge_fan_in: 32,
            erasure_interval: Duration::from_secs(86_400),
            rebuilds_damaged_replicas: true,
            page_bytes: 128 << 10,
            send_burst_count: 4_096,
            connection_weight: 1,
            connection_batch_count: 256,
            max_queued_send_bytes: 128 << 20,
            min_free_disk_bytes: 2 << 30,
            backlog_start_bytes: 4 << 20,
            backlog_page_bytes: 64 << 10,
            max_backlog_bytes: 16 << 30,
            backlog_bytes_per_second: NonZeroU64::new(32 << 20).expect("the rate is not 0"),
            max_drain_duration: Duration::from_secs(30),
            first_start_delay: IgnoredSetting,
            routing: Routing::Auto,
            peer_batch_delay: Duration::ZERO,
            max_commit_interval: Duration::from_millis(16),
            sheds_for_delay: true,
            trace_capacity: 1 << 18,
            rate_limits: RateLimits::default(),
            load_balancer_address: None,
            is_push_enabled: false,
            replication: ruvo_replication::Options::default(),
        }
    }
}

/// How a node reaches those with which it shares no shard. Nodes with different settings work together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Routing {
    /// The better one for the cluster's size.
    #[default]
    Auto,
    /// One hop, over a connection that is opened on demand. A busy node has one to every other node.
    Direct,
    /// Two hops, over connections to about 2√N nodes.
    Grid,
}

/// What one account may submit to one node. Above a limit, its sends or requests are refused until it has waited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RateLimits {
    /// False lifts all limits.
    pub is_enabled: bool,
    /// The recipient accounts of its sends, and at least one per send.
    pub recipients_per_second: NonZeroU32,
    /// The recipient accounts that an idle account may address at once.
    pub recipient_burst: u32,
    /// The size of its requests and sends, with a send's body once per recipient account.
    pub bytes_per_second: NonZeroU32,
    /// The bytes that an idle account may submit at once.
    pub byte_burst: u32,
    /// Its requests, such as for device lists and prekeys.
    pub requests_per_second: NonZeroU32,
    /// The requests that an idle account may make at once.
    pub request_burst: u32,
}

impl Default for RateLimits {
    /// The bursts admit the import of a long history, and the first message to a group of 5,000.
    fn default() -> Self {
        let build_rate = |rate| NonZeroU32::new(rate).expect("the rate is not 0");
        Self {
            is_enabled: true,
            recipients_per_second: build_rate(1_000),
            recipient_burst: 1_000_000,
            bytes_per_second: build_rate(1 << 20),
            byte_burst: 1 << 30,
            requests_per_second: build_rate(100),
            request_burst: 50_000,
        }
    }
}
