//! Backoff, and the detection of a failed node.

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use web_time::{Duration, Instant};

use crate::SessionOptions;

const FIRST_BACKOFF: Duration = Duration::from_millis(25);
/// A waiting device whose connections fail at once resumes within this fraction of the outage.
const OUTAGE_DIVISOR: u32 = 32;
const MIN_UNREACHABLE_LIMIT: Duration = Duration::from_millis(400);
/// Bounds the delay that a relay can ask for.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(600);
/// A failure timeout is at least this multiple of the latency estimate.
const LATENCY_MULTIPLIER: u32 = 4;
const MAX_LATENCY_ESTIMATE: Duration = Duration::from_secs(8);
/// The age at which the latency estimate and a lower sample have equal weights.
const ESTIMATE_HALF_WEIGHT_AGE: Duration = Duration::from_secs(5);
/// The ping delay doubles with each pong that brings no progress, this many times at most.
const MAX_PING_DOUBLING_COUNT: u32 = 3;
/// A connection without a message for this long may have been dropped by a NAT or a proxy, and so may the standby one.
const MAX_ACTIVE_SILENCE: Duration = Duration::from_secs(30);

/// Draws the delays of retries.
pub(crate) struct Backoff {
    pub rng: Xoshiro256PlusPlus,
    pub max_delay: Duration,
}

impl Backoff {
    /// Returns a delay of at least `retry_after_ms` that doubles with `retry_count`. Its upper half is random.
    pub fn draw_delay(&mut self, retry_count: u32, retry_after_ms: u32) -> Duration {
        let exponential = FIRST_BACKOFF.saturating_mul(1 << retry_count.min(20)).min(self.max_delay / 2);
        let minimum = exponential.max(Duration::from_millis(retry_after_ms.into()).min(MAX_RETRY_AFTER));
        minimum.mul_f64(self.rng.random_range(1.0..2.0))
    }

    /// Like [`Self::draw_delay`], after a connection that failed in `attempt_duration` without reaching a relay. A quick
    /// failure is no sign of overload and costs the relay nothing, so the delay only follows the length of `outage`.
    pub fn draw_unreachable_delay(
        &mut self,
        retry_count: u32,
        attempt_duration: Duration,
        outage: Duration,
    ) -> Duration {
        let limit = (outage / OUTAGE_DIVISOR).max(attempt_duration * LATENCY_MULTIPLIER).max(MIN_UNREACHABLE_LIMIT);
        self.draw_delay(retry_count, 0).min(limit.mul_f64(self.rng.random_range(0.5..1.0)))
    }

    /// Returns a random delay between half of `outage` and all of it.
    pub fn draw_idle_delay(&mut self, outage: Duration) -> Duration {
        outage.mul_f64(self.rng.random_range(0.5..1.0))
    }
}

/// Tells a failed node from a slow one.
///
/// A node that is slow but answers raises the latency estimate, and so does every timeout. Overload thus lengthens the
/// timeouts before it causes reconnects, and a slow link eventually gets a timeout that is long enough.
pub(crate) struct FailureDetector {
    latency_estimate: Duration,
    estimated_at: Instant,
    /// The last input from the relay, or the start of the wait for one.
    silent_since: Instant,
    /// The start of the wait for something other than a pong, if the relay owes the device an answer.
    stalled_since: Option<Instant>,
    /// The login, or the last message other than a pong.
    progressed_at: Instant,
    is_waiting: bool,
    /// Whether the next ping is due at once.
    is_probe_due: bool,
    ping_sent_at: Option<Instant>,
    /// Whether the outstanding ping is that of a probe, or of a connection that was idle.
    suspects_dead_path: bool,
    /// Whether the timeout of the outstanding ping has been reported on the standby connection.
    pub has_reported_silence: bool,
    fruitless_pong_count: u32,
    /// The times of the first and the last input that belong to the transfer of an incomplete frame.
    transfer_times: Option<Box<(Instant, Instant)>>,
}

impl FailureDetector {
    pub fn new(now: Instant) -> Self {
        Self {
            latency_estimate: Duration::ZERO,
            estimated_at: now,
            silent_since: now,
            stalled_since: None,
            progressed_at: now,
            is_waiting: false,
            is_probe_due: false,
            ping_sent_at: None,
            suspects_dead_path: false,
            has_reported_silence: false,
            fruitless_pong_count: 0,
            transfer_times: None,
        }
    }

    pub fn reset_connection(&mut self, now: Instant) {
        *self = Self { latency_estimate: self.latency_estimate, estimated_at: self.estimated_at, ..Self::new(now) };
    }

    /// Returns the time since the last input from the relay, or since the start of the wait for one.
    pub fn measure_silence(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.silent_since)
    }

    pub fn scale_timeout(&self, minimum: Duration) -> Duration {
        minimum.max(self.latency_estimate * LATENCY_MULTIPLIER)
    }

    /// Records a handshake. The backoff before it does not age the estimate, or login timeouts would never grow.
    ///
    /// A late answer, as from a node that was paused, lengthens the timeouts no more than the expiry of `timer` would.
    pub fn record_handshake(&mut self, timer: Timer, now: Instant) {
        self.estimated_at = now;
        self.record_latency(now.saturating_duration_since(timer.start).min(estimate_latency_after(timer.timeout)), now);
    }

    /// The estimate rises at once and falls by a quarter of the difference, or by more if it is old: an idle device has
    /// one sample a minute, and its login may have been slow.
    fn record_latency(&mut self, sample: Duration, now: Instant) {
        let age = now.saturating_duration_since(std::mem::replace(&mut self.estimated_at, now));
        let weight = ESTIMATE_HALF_WEIGHT_AGE.div_duration_f64(ESTIMATE_HALF_WEIGHT_AGE + age).min(0.75);
        let excess = self.latency_estimate.saturating_sub(sample).mul_f64(weight);
        self.latency_estimate = (sample + excess).min(MAX_LATENCY_ESTIMATE);
    }

    /// Makes the next timeouts twice as long as `timeout`.
    pub fn record_timeout(&mut self, timeout: Duration) {
        self.latency_estimate = estimate_latency_after(timeout);
    }

    /// Records a message other than a pong. Any message proves that the node runs.
    pub fn record_progress(&mut self, now: Instant) {
        if let Some(start) = self.ping_sent_at.or(self.is_waiting.then_some(self.silent_since)) {
            // Without a ping, the relay may have waited for another node, so the sample can only lower the estimate.
            let limit = if self.ping_sent_at.is_some() { MAX_LATENCY_ESTIMATE } else { self.latency_estimate };
            self.record_latency(now.saturating_duration_since(start).min(limit), now);
        }
        // The message may have arrived before the change of network that caused the probe.
        let is_probe_due = self.is_probe_due;
        self.reset_connection(now);
        self.is_probe_due = is_probe_due;
    }

    pub fn record_pong(&mut self, now: Instant) {
        if let Some(sent_at) = self.ping_sent_at.take() {
            self.record_latency(now.saturating_duration_since(sent_at), now);
        }
        (self.silent_since, self.transfer_times, self.has_reported_silence) = (now, None, false);
        self.fruitless_pong_count =
            (self.fruitless_pong_count + u32::from(self.is_waiting)).min(MAX_PING_DOUBLING_COUNT);
    }

    /// Restarts the failure timers, and takes the duration of the transfer so far as a latency. A slow link queues its
    /// packets for seconds, and is silent for as long after it loses one.
    pub fn record_partial_input(&mut self, options: &SessionOptions, now: Instant) {
        let max_pause = self.scale_timeout(options.pong_timeout) + options.ping_delay;
        let transfer = self.transfer_times.as_deref().filter(|&&(_, last_input_at)| now <= last_input_at + max_pause);
        let started_at = transfer.map_or(now, |&(started_at, _)| started_at);
        if now.saturating_duration_since(started_at) > self.latency_estimate {
            self.record_latency(now - started_at, now);
        }
        (self.silent_since, self.transfer_times) = (now, Some(Box::new((started_at, now))));
        self.stalled_since = self.stalled_since.map(|_| now);
    }

    /// `is_owed_answer` implies `is_waiting`, which also covers accepted sends that wait for another shard.
    pub fn set_waiting(&mut self, is_waiting: bool, is_owed_answer: bool, now: Instant) {
        if is_waiting && !self.is_waiting {
            self.silent_since = now;
        }
        if is_owed_answer && self.stalled_since.is_none() {
            self.fruitless_pong_count = 0;
        }
        self.is_waiting = is_waiting;
        self.stalled_since = is_owed_answer.then(|| self.stalled_since.unwrap_or(now));
    }

    /// When the next ping is due, unless one is outstanding.
    pub fn compute_ping_time(&self, options: &SessionOptions, keepalive_interval: Duration) -> Option<Instant> {
        let delay = match self.is_waiting {
            _ if self.is_probe_due => Duration::ZERO,
            true => options.ping_delay * (1 << self.fruitless_pong_count),
            false => options.min_keepalive_interval.map_or(keepalive_interval, |min_interval| {
                self.silent_since
                    .saturating_duration_since(self.progressed_at)
                    .max(min_interval)
                    .min(keepalive_interval)
            }),
        };
        self.ping_sent_at.is_none().then(|| self.silent_since + delay)
    }

    /// Makes a ping due at once, or after the answer to an outstanding one.
    pub fn request_probe(&mut self) {
        self.is_probe_due = true;
    }

    pub fn record_ping(&mut self, now: Instant) {
        self.suspects_dead_path = self.is_probe_due || now >= self.progressed_at + MAX_ACTIVE_SILENCE;
        (self.ping_sent_at, self.is_probe_due) = (Some(now), false);
    }

    /// Whether a ping is outstanding, and nothing suggests that the device's own path has failed rather than become congested.
    pub fn may_be_congested(&self) -> bool {
        self.ping_sent_at.is_some() && !self.suspects_dead_path && !self.is_probe_due
    }

    /// Returns the timer that ends the connection first.
    pub fn find_failure_timer(&self, options: &SessionOptions, has_standby: bool) -> Option<Timer> {
        let awaits_takeover = self.has_reported_silence && has_standby && self.may_be_congested();
        let pong_timeout = if awaits_takeover { options.congestion_timeout } else { options.pong_timeout };
        let last_input_at = self.transfer_times.as_deref().map(|&(_, last_input_at)| last_input_at);
        let pong_start = self.ping_sent_at.map(|sent_at| last_input_at.map_or(sent_at, |it| it.max(sent_at)));
        let pong = pong_start.map(|start| Timer { start, timeout: self.scale_timeout(pong_timeout) });
        let stall = self.stalled_since.map(|start| Timer { start, timeout: self.scale_timeout(options.stall_timeout) });
        pong.into_iter().chain(stall).min_by_key(Timer::deadline)
    }
}

/// Returns the latency estimate that doubles `timeout`.
fn estimate_latency_after(timeout: Duration) -> Duration {
    (timeout * 2 / LATENCY_MULTIPLIER).min(MAX_LATENCY_ESTIMATE)
}

#[derive(Clone, Copy)]
pub(crate) struct Timer {
    pub start: Instant,
    pub timeout: Duration,
}

impl Timer {
    pub fn deadline(&self) -> Instant {
        self.start + self.timeout
    }
}
