//! The totals in a node's status.

use serde::{Deserialize, Serialize};

/// Events on this node's connections.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    /// Completed logins.
    pub login_count: u64,
    /// Those of them that made a standby connection the primary one.
    #[serde(default)]
    pub takeover_count: u64,
    /// Those of them that had a token instead of a signature.
    #[serde(default)]
    pub token_login_count: u64,
    /// Standby connections, and connections without a login, that were closed at `max_connection_count`.
    #[serde(default)]
    pub evicted_connection_count: u64,
    /// Connections that it redirected because it was slow or withdrawn.
    #[serde(default)]
    pub shed_connection_count: u64,
    /// Connections that it returned to the preferred replica of their shard.
    pub migrated_connection_count: u64,
    /// Messages that the node passed on between two others.
    pub relayed_message_count: u64,
    /// Pages of backlogs that the node read in order to forward them.
    #[serde(default)]
    pub backlog_page_count: u64,
    /// Sends that consumed their sequence.
    pub accepted_send_count: u64,
    /// Sends that had to wait for admission.
    #[serde(default)]
    pub queued_send_count: u64,
    /// Retryable refusals of sends.
    pub refused_send_count: u64,
    /// Timeouts after which a device was asked for its unaccepted sends again.
    #[serde(default)]
    pub send_timeout_count: u64,
    /// Timeouts after which the unanswered batches for another shard were sent again.
    #[serde(default)]
    pub forward_timeout_count: u64,
    /// Probes that followed such batches, to tell whether they were lost or only late.
    #[serde(default)]
    pub forward_probe_count: u64,
    /// Times that applying paused because the store was behind.
    #[serde(default)]
    pub apply_pause_count: u64,
    /// Batches of followers' entries that were handed to another thread.
    #[serde(default)]
    pub apply_task_count: u64,
    /// Merges of runs, and steps of the migration from chunks.
    #[serde(default)]
    pub merge_count: u64,
    /// Records that other threads read from the store for log entries, logins and queries.
    #[serde(default)]
    pub loaded_record_count: u64,
    /// Records that the event loop read from the store itself, because nothing had named them in advance.
    #[serde(default)]
    pub blocking_read_count: u64,
    /// Requests of devices. A batch counts once.
    #[serde(default)]
    pub request_count: u64,
    /// The size of all frames from devices.
    #[serde(default)]
    pub received_device_bytes: u64,
    /// Sends and requests that were refused for a rate limit.
    pub rate_limited_count: u64,
    /// Envelopes written to devices.
    pub delivered_envelope_count: u64,
    /// `ResyncRequired` messages.
    pub resync_required_count: u64,
}
