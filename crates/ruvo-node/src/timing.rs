//! The durations that depend on each other or on Raft's timeouts. The assertions at the end state their relations.
//!
//! A duration that concerns one module only, such as a batching delay, is defined in that module.

use std::time::Duration;

use ruvo_replication::{DEFAULT_TICK_INTERVAL, LEASE_TICKS, MAX_CAMPAIGN_DELAY_TICKS};

/// A follower ignores candidates for this long after it has heard from its leader.
const RAFT_LEASE: Duration = convert_raft_ticks(LEASE_TICKS);
/// The time from a silent leader's last message to the campaign of its last follower.
const MAX_CAMPAIGN_DELAY: Duration = convert_raft_ticks(MAX_CAMPAIGN_DELAY_TICKS);

/// The period of the node's timers.
pub const TICK_INTERVAL: Duration = DEFAULT_TICK_INTERVAL.checked_div(2).expect("the divisor is not 0");

// A shard that does not answer.

/// After this long without an answer from a shard, the node asks the shard's replicas who leads it.
pub const STALL_TIMEOUT: Duration = TICK_INTERVAL.saturating_mul(3);
/// That timeout grows up to this while answers are slow.
pub const MAX_STALL_TIMEOUT: Duration = STALL_TIMEOUT.saturating_mul(4);
/// The time between two searches for one shard's leader doubles from this.
pub const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(40);
/// A leader that answers nothing for this long is also asked through its followers.
pub const LEADER_SILENCE_TIMEOUT: Duration = MAX_STALL_TIMEOUT.saturating_add(STALL_TIMEOUT);
/// After this long without confirmation, a leader of any term is believed, since a recovery can lower the term.
pub const LEADER_HINT_LIFETIME: Duration = RAFT_LEASE.saturating_mul(2);
/// A replica announces a new leader to the nodes that had submitted or searched this recently when it lost the last one.
pub const LEADER_SUBSCRIPTION_LIFETIME: Duration = LEADER_SILENCE_TIMEOUT;
/// A stream without progress starts again after this long, although its destination's leader is unchanged.
pub const MIN_STREAM_RETRY_TIMEOUT: Duration = convert_raft_ticks(10);
pub const MAX_STREAM_RETRY_TIMEOUT: Duration = MIN_STREAM_RETRY_TIMEOUT.saturating_mul(4);
/// The timeout of submitted sends while a replica of their shard is overloaded.
pub const OVERLOADED_RETRY_TIMEOUT: Duration = Duration::from_secs(4);
/// The least timeout of a stream without probes and of submitted sends while a peer link is congested. Their data is then probably queued.
pub const CONGESTED_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// A queue of the outbox without progress for this many ticks has stalled. It may move to a backlog.
pub const QUEUE_STALL_TICK_COUNT: u32 = (MIN_STREAM_RETRY_TIMEOUT.as_millis() / TICK_INTERVAL.as_millis()) as u32;
/// After a change of a pair's hop, messages that were already in flight on the old one do not change it back.
pub const FALLBACK_ROUTE_HOLD_TIME: Duration = convert_raft_ticks(5);
/// A pair of nodes tries its preferred hop again after this long.
pub const FALLBACK_ROUTE_LIFETIME: Duration = convert_raft_ticks(100);
pub const ROUTE_SWEEP_INTERVAL: Duration = convert_raft_ticks(10);
/// A withdrawn node is no intermediate node for this long after its last notice, which it repeats at each sweep.
pub const WITHDRAWN_HOP_LIFETIME: Duration = ROUTE_SWEEP_INTERVAL.saturating_mul(10);

// A local replica that is unavailable.

/// A login, or a device with waiting sends, is redirected once its replica has been unavailable for this long.
pub const ELECTION_TIMEOUT: Duration = convert_raft_ticks(4);
/// All devices are redirected from a replica that has been unavailable for this long. An election takes less.
pub const UNAVAILABLE_TIMEOUT: Duration = MAX_CAMPAIGN_DELAY.saturating_add(convert_raft_ticks(2));
/// A child elects its leader only after a follower has stored the split too. For this long, the lack of a leader is no
/// reason to redirect its devices.
pub const FIRST_ELECTION_DELAY: Duration = convert_raft_ticks(20);
/// The time for which a leader must have led before its followers move the first device to it.
pub const MIGRATION_START_DELAY: Duration = UNAVAILABLE_TIMEOUT.saturating_mul(2);

// Device connections.

/// A leader requests no takeovers while half of its voters have been silent for this long. It exceeds the interval of
/// heartbeats, by which the silences of an isolated leader's followers differ.
pub const OVERDUE_FOLLOWER_SILENCE: Duration = convert_raft_ticks(LEASE_TICKS / 2);
/// The mean queueing delay between a send's submission and its acknowledgement that admission permits. It is below the
/// devices' ping delay, and a small part of `checkpoint_delay`.
pub const TARGET_SEND_DELAY: Duration = Duration::from_millis(200);
/// A send that has waited this long for admission is refused, before its device takes the node for stalled.
pub const MAX_ADMISSION_WAIT: Duration = Duration::from_secs(10);
/// Submitted sends without progress for this long are presumed lost, although the leader is unchanged.
pub const RETRANSMIT_TIMEOUT: Duration = UNAVAILABLE_TIMEOUT;
/// A request without a response fails with `UNAVAILABLE` after this long.
pub const REQUEST_TIMEOUT: Duration = UNAVAILABLE_TIMEOUT.saturating_mul(2);
/// Bounds `Login.leader_wait_ms`.
pub const MAX_LEADER_WAIT: Duration = Duration::from_secs(10);
pub const LOGIN_TIMEOUT: Duration = Duration::from_secs(30);
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(10 * 60);
pub const IDLE_SWEEP_INTERVAL: Duration = Duration::from_secs(30);

// The control plane.

/// The period of its timers.
pub const CONTROL_INTERVAL: Duration = TICK_INTERVAL.saturating_mul(4);
/// A follower that has been silent for this long is reported, and the controller probes it.
pub const FOLLOWER_SILENCE_TIMEOUT: Duration = RAFT_LEASE;
/// The least time between two requests for the confirmation of a recovery.
pub const CONFIRMATION_RETRY_INTERVAL: Duration = CONTROL_INTERVAL;
/// An answer to an older read of the map is ignored. The process may have been paused meanwhile.
pub const MAP_READ_TIMEOUT: Duration = Duration::from_secs(5);
/// The control intervals in which a node contacts its whole share of the former nodes.
pub const CONTACT_CYCLE_ROUND_COUNT: usize = 3;
/// A node refuses logins for this long after a reboot. It covers that cycle and the transport's longest backoff.
pub const REBOOT_LOGIN_DELAY: Duration = Duration::from_secs(1);
pub const CONFLICT_NOTICE_INTERVAL: Duration = CONTROL_INTERVAL.saturating_mul(5);
/// A node that serves reports a silent foreign node for this long, since an operator may have shut that down.
pub const CONFLICT_REPORT_LIFETIME: Duration = CONFLICT_NOTICE_INTERVAL.saturating_mul(5);

const _: () = {
    // The second search for a leader starts at the next tick.
    assert_ascending(&[MIN_SEARCH_INTERVAL, TICK_INTERVAL]);
    // A stream searches for the leader, and probes it through a follower, before it repeats its batches.
    assert_ascending(&[MAX_STALL_TIMEOUT, LEADER_SILENCE_TIMEOUT, MIN_STREAM_RETRY_TIMEOUT]);
    // A subscription lasts until a stream without an answer searches, which renews it.
    assert_ascending(&[MAX_STALL_TIMEOUT.saturating_add(TICK_INTERVAL), LEADER_SUBSCRIPTION_LIFETIME]);
    // A fallback route can change before a stream's next retry, and does not expire between two retries.
    assert_ascending(&[
        FALLBACK_ROUTE_HOLD_TIME,
        MIN_STREAM_RETRY_TIMEOUT,
        MAX_STREAM_RETRY_TIMEOUT,
        FALLBACK_ROUTE_LIFETIME,
    ]);
    // The delay of admitted sends causes no retry.
    assert_ascending(&[TARGET_SEND_DELAY, MAX_STALL_TIMEOUT, MIN_STREAM_RETRY_TIMEOUT, RETRANSMIT_TIMEOUT]);
    // Devices that wait are redirected first. One election redirects no other device, and fails no request.
    assert_ascending(&[ELECTION_TIMEOUT, MAX_CAMPAIGN_DELAY, UNAVAILABLE_TIMEOUT, REQUEST_TIMEOUT]);
    assert_ascending(&[MAX_CAMPAIGN_DELAY, FIRST_ELECTION_DELAY]);
    // A held login has time for its requests: the token, the account and the incarnation.
    assert_ascending(&[MAX_LEADER_WAIT.saturating_add(REQUEST_TIMEOUT.saturating_mul(3)), LOGIN_TIMEOUT]);
    // A sweep is more frequent than the expiry that it detects.
    assert_ascending(&[ROUTE_SWEEP_INTERVAL, FALLBACK_ROUTE_LIFETIME]);
    assert_ascending(&[IDLE_SWEEP_INTERVAL, IDLE_TIMEOUT]);
    // A read of the map is repeated after an election of the controller, before it expires.
    assert_ascending(&[UNAVAILABLE_TIMEOUT.saturating_add(CONFIRMATION_RETRY_INTERVAL), MAP_READ_TIMEOUT]);
    // A former node is contacted before its first login.
    assert_ascending(&[CONTROL_INTERVAL.saturating_mul(CONTACT_CYCLE_ROUND_COUNT as u32), REBOOT_LOGIN_DELAY]);
};

const fn convert_raft_ticks(tick_count: usize) -> Duration {
    DEFAULT_TICK_INTERVAL.saturating_mul(tick_count as u32)
}

const fn assert_ascending(mut durations: &[Duration]) {
    while let [first, remaining @ ..] = durations
        && let [second, ..] = remaining
    {
        assert!(first.as_nanos() < second.as_nanos(), "durations must be in strictly ascending order");
        durations = remaining;
    }
}
