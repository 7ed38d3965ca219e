//! Decides whether this node is fit to serve, by comparing its delays with those of its replication peers.
//!
//! `journal/withdrawal.md` has the reasons for the signals and the thresholds.

mod loop_delay;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use ruvo_protocol::{ShardId, WithdrawalReason};

use self::loop_delay::LoopDelay;
use crate::message::FitnessReport;
use crate::wal_latency::LatencyBounds;

/// A delay counts only if it is this many times the median of the peers.
const MIN_PEER_RATIO: u32 = 4;
/// The time constants of the mean that a node reports.
const MEAN_RISE_TICKS: u32 = 4;
const MEAN_DECAY_TICKS: u32 = 32;
/// A disk with a shorter delay is never slow.
const MIN_DISK_DELAY: Duration = Duration::from_millis(50);
/// A shorter wait for a processor is ordinary scheduling.
const MIN_STALL: Duration = Duration::from_millis(20);
/// The stalls of one tick count only if they reach this sum, and this multiple of the tick's CPU time.
const MIN_TICK_STALL: Duration = Duration::from_millis(30);
const MIN_STALL_TO_CPU_RATIO: u32 = 2;
/// Divides the thresholds of a tick while the node is withdrawn.
const HYSTERESIS_FACTOR: u32 = 2;

/// One tick adds at most this to the slow time, so that a single pause withdraws no node.
const MAX_TICK_WEIGHT: Duration = Duration::from_millis(450);
/// The slow times that withdraw a node. Its shards commit without its disk, so that is less urgent.
const MAX_SLOW_CPU_TIME: Duration = Duration::from_secs(1);
const MAX_SLOW_DISK_TIME: Duration = Duration::from_secs(2);
/// Replaces it while the WAL is about to refuse entries, which stops the deliveries on this node.
const MAX_SLOW_DISK_TIME_WITH_BACKLOG: Duration = Duration::from_millis(700);
/// This much slow time starts the return delay again.
const MAX_SLOW_TIME_WHILE_WITHDRAWN: Duration = Duration::from_millis(300);

/// The time without slowness before a node returns. It doubles with each withdrawal within [`RELAPSE_INTERVAL`] of a return.
const MIN_RETURN_DELAY: Duration = Duration::from_secs(10);
const MAX_RETURN_DELAY: Duration = Duration::from_secs(320);
const RELAPSE_INTERVAL: Duration = Duration::from_secs(600);
/// The last part of the return delay, in which the event loop stays busy. A CPU quota does not stall an idle node.
const CPU_PROBE_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Fitness {
    pub external_reason: Option<WithdrawalReason>,
    /// The local replicas with an unreadable part. They lead only while no other replica can.
    pub damaged_shards: BTreeSet<ShardId>,
    /// Whether half of `max_unwritten_bytes` waits for the WAL.
    pub has_wal_backlog: bool,
    withdrawal: Option<Withdrawal>,
    /// When the node last returned, and after which delay.
    last_return: Option<(Instant, Duration)>,
    last_tick: Option<Instant>,
    loop_delay: LoopDelay,
    pub last_loop_delay: Duration,
    cpu: Signal,
    disk: Signal,
    /// The sums since the last tick.
    stall_time: Duration,
    cpu_time: Duration,
}

struct Withdrawal {
    reason: WithdrawalReason,
    return_delay: Duration,
    remaining_delay: Duration,
}

#[derive(Default)]
struct Signal {
    /// A moving average, with which the peers compare themselves. It falls slowly, since nodes that compete for
    /// processors are slow in turns.
    mean_delay: Duration,
    /// Slow ticks add to it, and others subtract.
    slow_time: Duration,
}

impl Signal {
    fn record_tick(&mut self, delay: Duration, is_slow: bool, weight: Duration) {
        let tick_count = if delay > self.mean_delay { MEAN_RISE_TICKS } else { MEAN_DECAY_TICKS };
        self.mean_delay = (self.mean_delay * (tick_count - 1) + delay) / tick_count;
        self.slow_time = if is_slow { self.slow_time + weight } else { self.slow_time.saturating_sub(weight) };
    }
}

impl Fitness {
    pub fn reason(&self) -> Option<WithdrawalReason> {
        self.external_reason.or(self.withdrawal.as_ref().map(|withdrawal| withdrawal.reason))
    }

    pub fn is_probing_cpu(&self) -> bool {
        self.is_withdrawn_for(WithdrawalReason::SlowCpu)
            && self.withdrawal.as_ref().is_some_and(|withdrawal| withdrawal.remaining_delay <= CPU_PROBE_DURATION)
    }

    pub fn is_withdrawn_for(&self, reason: WithdrawalReason) -> bool {
        self.reason() == Some(reason)
    }

    pub fn build_report(&self) -> FitnessReport {
        let convert_to_ms = |signal: &Signal| signal.mean_delay.as_millis().try_into().unwrap_or(u32::MAX);
        FitnessReport {
            withdrawal_reason: self.reason().map(i32::from),
            cpu_delay_ms: convert_to_ms(&self.cpu),
            disk_delay_ms: convert_to_ms(&self.disk),
        }
    }

    pub fn record_round(&mut self, round_time: Duration, end: Instant) {
        self.loop_delay.record_round(round_time, end);
    }

    pub fn record_timer_delay(&mut self, timer_delay: Duration, cpu_time: Duration) {
        let stall = timer_delay.saturating_sub(cpu_time);
        self.stall_time += if stall >= MIN_STALL { stall } else { Duration::ZERO };
        self.cpu_time += cpu_time;
    }

    /// Judges the time since the last tick. `disk_delay` is `None` if the disk was idle.
    pub fn tick(&mut self, disk_delay: Option<LatencyBounds>, peer_reports: &[FitnessReport], now: Instant) {
        let elapsed = self.last_tick.replace(now).map_or(Duration::ZERO, |last_tick| now - last_tick);
        self.last_loop_delay = self.loop_delay.take_sample(elapsed);
        let weight = elapsed.min(MAX_TICK_WEIGHT);
        let factor = if self.withdrawal.is_some() { HYSTERESIS_FACTOR } else { 1 };
        // A node that is too slow to keep its connections open must not return for the lack of a comparison.
        let default_median = self.withdrawal.is_some().then_some(Duration::ZERO);
        let exceeds_peers = |delay: Duration, min_delay: Duration, get_delay_ms: fn(&FitnessReport) -> u32| {
            // An unfit peer has short delays only because it has no load.
            let delays_ms = peer_reports.iter().map(|it| it.withdrawal_reason.map_or(get_delay_ms(it), |_| u32::MAX));
            compute_median(delays_ms.collect())
                .or(default_median)
                .is_some_and(|median| delay * factor >= min_delay.max(median * MIN_PEER_RATIO))
        };

        let (stall_time, cpu_time) = (std::mem::take(&mut self.stall_time), std::mem::take(&mut self.cpu_time));
        let is_cpu_slow = stall_time * factor >= cpu_time * MIN_STALL_TO_CPU_RATIO
            && exceeds_peers(stall_time, MIN_TICK_STALL, |report| report.cpu_delay_ms);
        self.cpu.record_tick(stall_time, is_cpu_slow, weight);
        if let Some(LatencyBounds { min, max }) = disk_delay {
            let is_slow = exceeds_peers(min.saturating_sub(stall_time), MIN_DISK_DELAY, |report| report.disk_delay_ms);
            self.disk.record_tick(max, is_slow, weight);
        }
        if self.withdrawal.is_some() { self.advance_return(weight, now) } else { self.withdraw_if_slow(now) }
    }

    fn withdraw_if_slow(&mut self, now: Instant) {
        let max_slow_disk_time =
            if self.has_wal_backlog { MAX_SLOW_DISK_TIME_WITH_BACKLOG } else { MAX_SLOW_DISK_TIME };
        let reason = if self.cpu.slow_time >= MAX_SLOW_CPU_TIME {
            WithdrawalReason::SlowCpu
        } else if self.disk.slow_time >= max_slow_disk_time {
            WithdrawalReason::SlowDisk
        } else {
            return;
        };
        let recent_return = self.last_return.filter(|&(returned_at, _)| now < returned_at + RELAPSE_INTERVAL);
        let return_delay = recent_return.map_or(MIN_RETURN_DELAY, |(_, delay)| MAX_RETURN_DELAY.min(delay * 2));
        tracing::warn!(%reason, ?return_delay, "this node is much slower than its peers, and withdraws");
        self.withdrawal = Some(Withdrawal { reason, return_delay, remaining_delay: return_delay });
    }

    fn advance_return(&mut self, elapsed: Duration, now: Instant) {
        let Some(withdrawal) = &mut self.withdrawal else { return };
        withdrawal.remaining_delay = withdrawal.remaining_delay.saturating_sub(elapsed);
        for (signal, reason) in
            [(&mut self.disk, WithdrawalReason::SlowDisk), (&mut self.cpu, WithdrawalReason::SlowCpu)]
        {
            if signal.slow_time >= MAX_SLOW_TIME_WHILE_WITHDRAWN {
                signal.slow_time = Duration::ZERO;
                (withdrawal.reason, withdrawal.remaining_delay) = (reason, withdrawal.return_delay);
            }
        }
        if withdrawal.remaining_delay.is_zero() {
            tracing::info!(reason = %withdrawal.reason, "this node is no longer slow, and returns");
            self.last_return = Some((now, withdrawal.return_delay));
            self.withdrawal = None;
        }
    }
}

/// Of an even number of delays, it returns the higher middle one. So of three nodes, at most one is slow.
fn compute_median(mut delays_ms: Vec<u32>) -> Option<Duration> {
    delays_ms.sort_unstable();
    delays_ms.get(delays_ms.len() / 2).map(|&delay_ms| Duration::from_millis(delay_ms.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW_CPU: Option<WithdrawalReason> = Some(WithdrawalReason::SlowCpu);

    /// Runs a tick with one late timer, beside two peers that report `peer_delay_ms`.
    fn run_tick(
        fitness: &mut Fitness,
        timer_delay_ms: u64,
        cpu_ms: u64,
        peer_delay_ms: u32,
    ) -> Option<WithdrawalReason> {
        let now = fitness.last_tick.unwrap_or_else(Instant::now) + Duration::from_millis(timer_delay_ms.max(100));
        fitness.record_timer_delay(Duration::from_millis(timer_delay_ms), Duration::from_millis(cpu_ms));
        fitness.tick(None, &[FitnessReport { cpu_delay_ms: peer_delay_ms, ..FitnessReport::default() }; 2], now);
        fitness.reason()
    }

    fn throttle_until_withdrawn(fitness: &mut Fitness) {
        assert_eq!((0..11).find_map(|_| run_tick(fitness, 100, 20, 0)), SLOW_CPU);
    }

    #[test]
    fn saturation_half_a_core_and_uniform_stalls_withdraw_nothing() {
        for (timer_delay_ms, cpu_ms, peer_delay_ms) in [(400, 400, 0), (100, 50, 0), (400, 200, 0), (100, 10, 45)] {
            let mut fitness = Fitness::default();
            assert_eq!((0..600).find_map(|_| run_tick(&mut fitness, timer_delay_ms, cpu_ms, peer_delay_ms)), None);
        }
    }

    #[test]
    fn nodes_that_stall_in_turns_do_not_withdraw_in_turns() {
        let (mut nodes, start) = (<[Fitness; 3]>::default(), Instant::now());
        for tick in 0..600 {
            let reports = nodes.each_ref().map(Fitness::build_report);
            nodes[tick / 15 % 3].record_timer_delay(Duration::from_millis(90), Duration::ZERO);
            for (index, fitness) in nodes.iter_mut().enumerate() {
                let peer_reports = [1, 2].map(|offset| reports[(index + offset) % 3]);
                fitness.tick(None, &peer_reports, start + Duration::from_millis(100 * tick as u64));
            }
            assert_eq!((nodes[1].reason(), nodes[2].reason()), (None, None));
        }
    }

    #[test]
    fn separate_pauses_withdraw_nothing() {
        let mut fitness = Fitness::default();
        let mut timer_delays_ms = (0..600).map(|tick| if tick % 10 == 0 { 5_000 } else { 0 });
        assert_eq!(timer_delays_ms.find_map(|delay_ms| run_tick(&mut fitness, delay_ms, 1, 0)), None);
    }

    #[test]
    fn quota_that_stalls_only_the_probe_prevents_the_return() {
        let mut fitness = Fitness::default();
        throttle_until_withdrawn(&mut fitness);
        for _ in 0..6_000 {
            let (timer_delay_ms, cpu_ms) = if fitness.is_probing_cpu() { (100, 40) } else { (0, 1) };
            assert_eq!(run_tick(&mut fitness, timer_delay_ms, cpu_ms, 0), SLOW_CPU);
        }
        assert!((0..100).any(|_| run_tick(&mut fitness, 0, 1, 0).is_none()));
    }

    #[test]
    fn stalling_node_without_connections_does_not_return() {
        let mut fitness = Fitness::default();
        throttle_until_withdrawn(&mut fitness);
        for _ in 0..100 {
            fitness.record_timer_delay(Duration::from_secs(2), Duration::ZERO);
            fitness.tick(None, &[], fitness.last_tick.unwrap() + Duration::from_secs(2));
        }
        assert_eq!(fitness.reason(), SLOW_CPU);
    }

    #[test]
    fn each_relapse_doubles_the_return_delay() {
        let mut fitness = Fitness::default();
        for expected_delay_s in [10, 20, 40, 80, 160, 320, 320] {
            throttle_until_withdrawn(&mut fitness);
            let tick_count = (0..4_000).take_while(|_| run_tick(&mut fitness, 0, 1, 0).is_some()).count();
            assert_eq!(tick_count / 10, expected_delay_s);
        }
    }
}
