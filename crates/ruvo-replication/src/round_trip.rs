//! Measures the distance to a peer. A probe and its echo travel with other messages, so a busy link has no further packet.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use prost::{Enumeration, Message};
use ruvo_protocol::Now;

/// The estimate is the least of this many samples, since a queue is no distance.
const SAMPLE_COUNT: usize = 8;
/// A new connection gets this many probes in a row, in messages of their own.
const INITIAL_PROBE_COUNT: u32 = 3;
/// The least time between two later probes, and the time after which one counts as lost.
const PROBE_INTERVAL_TICKS: u32 = 20;
/// After this long without a message that could carry a probe, the peer gets one by itself.
const MAX_PROBE_INTERVAL_TICKS: u32 = 300;

/// Requests an [`Echo`] of its message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
pub(crate) enum Probe {
    None = 0,
    /// The echo may wait for the next message.
    Deferrable = 1,
    Urgent = 2,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Echo {
    /// The wall time in the message with the probe.
    #[prost(uint64, tag = "1")]
    probe_time_ms: u64,
    /// How long the echo has waited at its sender.
    #[prost(uint64, tag = "2")]
    delay_us: u64,
}

#[derive(Default)]
pub(crate) struct RoundTripMeter {
    samples: VecDeque<Duration>,
    /// The probes on the present connection, and the ticks since the last one.
    probe_count: u32,
    probe_age_ticks: u32,
    /// The time of the last probe, until it is answered.
    sent_probe: Option<Now>,
    /// The wall time and the arrival of the peer's probe, until the echo is sent.
    received_probe: Option<(u64, Instant)>,
}

impl RoundTripMeter {
    /// Returns `None` until a probe is answered. Earlier releases answer none.
    pub fn estimate_round_trip(&self) -> Option<Duration> {
        self.samples.iter().min().copied()
    }

    /// Starts the initial probes again. They replace most samples, since the peer may have moved.
    pub fn record_connection(&mut self) {
        (self.probe_count, self.sent_probe) = (0, None);
        self.samples = self.samples.pop_back().into_iter().collect();
    }

    /// Returns whether a probe needs a message of its own.
    pub fn tick(&mut self) -> bool {
        self.probe_age_ticks = self.probe_age_ticks.saturating_add(1);
        self.select_probe() == Probe::Urgent
    }

    /// Returns the fields of a message that is sent `now`.
    pub fn build_fields(&mut self, now: Now) -> (Probe, Option<Echo>) {
        let probe = self.select_probe();
        if probe != Probe::None {
            (self.probe_count, self.probe_age_ticks, self.sent_probe) =
                (self.probe_count.saturating_add(1), 0, Some(now));
        }
        let build_echo = |(probe_time_ms, arrival)| {
            let delay_us = now.instant.saturating_duration_since(arrival).as_micros() as u64;
            Echo { probe_time_ms, delay_us }
        };
        (probe, self.received_probe.take().map(build_echo))
    }

    /// Records the fields of a message with `wall_time_ms` that arrives at `arrival`.
    pub fn record_fields(&mut self, probe: Probe, echo: Option<Echo>, wall_time_ms: u64, arrival: Instant) {
        if probe != Probe::None {
            self.received_probe = Some((wall_time_ms, arrival));
        }
        if let Some(echo) = echo
            && let Some(sent) = self.sent_probe.take_if(|sent| sent.wall_time_ms == echo.probe_time_ms)
        {
            let elapsed = arrival.saturating_duration_since(sent.instant);
            self.samples.push_back(elapsed.saturating_sub(Duration::from_micros(echo.delay_us)));
            self.samples.drain(..self.samples.len().saturating_sub(SAMPLE_COUNT));
        }
    }

    fn select_probe(&self) -> Probe {
        let is_due = self.probe_age_ticks >= PROBE_INTERVAL_TICKS;
        let is_initial = self.probe_count < INITIAL_PROBE_COUNT && (is_due || self.sent_probe.is_none());
        if is_initial || self.probe_age_ticks >= MAX_PROBE_INTERVAL_TICKS {
            Probe::Urgent
        } else if is_due {
            Probe::Deferrable
        } else {
            Probe::None
        }
    }
}
