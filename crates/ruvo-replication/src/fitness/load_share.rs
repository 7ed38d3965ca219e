//! The part of its load that a node keeps.
//!
//! The share falls while the node is much slower than a peer that has room, and rises while the node has room itself. In
//! between, nothing moves. Its fall is fast and its rise slow, and the rise probes with real devices, since an idle node
//! meets any threshold.

use std::time::{Duration, Instant};

use ruvo_protocol::WithdrawalReason;

use super::{DeviceLoad, LoadState};

/// A node with this delay sheds load, and takes none. Eight such rounds keep a delivery below 100 ms.
pub(super) const MAX_DELAY: Duration = Duration::from_millis(10);
/// It sheds only if its delay is this many times that of a peer that takes load.
const MIN_PEER_RATIO: u32 = 3;
/// Its *limit* is at least this many times the typical delay of its peers, since machines with that much jitter have such
/// delays in turns.
const MIN_TYPICAL_RATIO: u32 = 8;
/// A node whose sends wait this long for admission is above its capacity, so its delay is no jitter.
const MIN_BACKLOG_WAIT: Duration = Duration::from_millis(500);
/// A nearly idle node has this many times the limit, and takes at least that many times its slow time to start shedding.
const IDLE_FACTOR: u32 = 2;
/// A delay below this part of the previous tick's is the end of a backlog, and causes no shedding.
const RECOVERY_RATIO: f64 = 0.7;
/// A node has room below this delay, up to the second one if that is usual among its peers, or if it is much faster than they are.
const SPARE_DELAY: Duration = Duration::from_millis(4);
const MAX_SPARE_DELAY: Duration = Duration::from_millis(7);
/// It also has room up to this many times their typical delay, within the bound. Among machines that jitter, it would otherwise stay empty.
const ROOM_TYPICAL_RATIO: u32 = MIN_TYPICAL_RATIO / 2;
const MAX_JITTER_DELAY: Duration = Duration::from_millis(20);
/// The time constants of the mean delay and of the typical one, and the most that one tick contributes to them.
const MEAN_TICKS: u32 = 4;
const TYPICAL_TICKS: u32 = 30;
pub(super) const MAX_AVERAGED_DELAY: Duration = Duration::from_millis(40);

/// Slow ticks add to a slow time, and others subtract from it. Shedding starts at these values, for the
/// event loop or the network, and for the disk. A shard commits without one disk, so that is less urgent.
const MIN_SLOW_TIMES: [Duration; 2] = [Duration::from_millis(500), Duration::from_millis(1_500)];
/// A tick adds its own length if its delay exceeds the limit by the first of these, plus the second for each device, and
/// otherwise in proportion. So load moves once the delay has cost about as much as the move will.
const BASE_MOVE_COST: Duration = Duration::from_millis(8);
const DEVICE_MOVE_COST: Duration = Duration::from_nanos(2_500);
/// The disk's slow time at which a node withdraws if its WAL is about to refuse entries.
const MAX_BLOCKING_TIME: Duration = Duration::from_millis(700);
/// The most by which a slow time exceeds that.
const MAX_EXCESS_SLOW_TIME: Duration = Duration::from_millis(250);
/// The most that one tick adds, so that a single pause moves nothing.
const MAX_TICK_WEIGHT: Duration = Duration::from_millis(200);
/// The part of its remaining load that a node sheds per second is proportional to the ratio of its delay to that of the
/// receiver, up to a limit. The flow thus ends as the receiver fills.
const SHEDDING_GAIN: f64 = 0.08;
const MAX_SHEDDING_RATE: f64 = 2.0;
/// That limit grows with delays above this one, which a backlog hardly reaches before shedding starts.
const MAX_BACKLOG_DELAY: Duration = Duration::from_millis(400);
/// The most time that one tick makes up for.
const MAX_SHEDDING_STEP: Duration = Duration::from_millis(500);
/// A shorter delay shows no more room.
const MIN_RECEIVER_DELAY: Duration = Duration::from_millis(1);
/// A node that has just shed load is near its limit, however short its delay is.
const MAX_REDUCED_INTAKE: f64 = 0.04;
/// Counts as remaining load, so that the share reaches 0.
const SHARE_OFFSET: f64 = 0.15;
/// A node keeps this share until it has shed for the time below without a break, so nodes that stall in turns do not withdraw.
/// For the network, whose delay is measured indirectly, that also takes a delay of [`MAX_AVERAGED_DELAY`].
const MIN_INTERMITTENT_SHARE: f64 = 0.02;
const MIN_WITHDRAWAL_TIME: Duration = Duration::from_secs(2);
/// A withdrawal moves every device. So a delay of the event loop also has to last for [`DeviceLoad::payback_time`] divided by
/// this, up to the limit. That time is inversely proportional to a delay above [`MAX_AVERAGED_DELAY`].
const PAYBACK_DIVISOR: u32 = 16;
const MAX_WITHDRAWAL_TIME: Duration = Duration::from_secs(10);
/// Below this share, the node is degraded until the share is whole again.
const MIN_LEADING_SHARE: f64 = 0.9;

/// The time with room before the share rises, also from 0. It doubles with each relapse within [`RELAPSE_INTERVAL`] of a rise.
const MIN_RETURN_DELAY: Duration = Duration::from_secs(4);
const MIN_WITHDRAWN_RETURN_DELAY: Duration = Duration::from_secs(10);
const MAX_RETURN_DELAY: Duration = Duration::from_secs(128);
const RELAPSE_INTERVAL: Duration = Duration::from_secs(5);
/// A node returns this many times faster, and then leads again at once, while a peer needs relief.
const RELIEF_SPEEDUP: u32 = 8;
/// The time with room in which the share rises from 0 to 1.
pub const RETURN_DURATION: Duration = Duration::from_secs(20);

/// The greatest delay of one tick.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub delay: Duration,
    pub reason: WithdrawalReason,
    /// Whether no part of the load can stay: the process stalls for long, or its WAL is about to refuse entries.
    pub is_blocking: bool,
    /// Whether any fit peer is better, even a busy one or one of version 0.2.0.
    pub is_failure: bool,
    pub devices: DeviceLoad,
}

/// What a node's fit peers report.
#[derive(Clone, Copy)]
pub(super) struct PeerLoad {
    pub median_delay: Duration,
    /// The median over those that have shed nothing.
    pub typical_delay: Duration,
    pub is_any_shedding: bool,
    /// Whether one of them leads a shard although it is slow.
    pub needs_relief: bool,
}

/// A peer that takes what others shed.
#[derive(Clone, Copy)]
pub(super) struct Receiver {
    pub delay: Duration,
    pub has_shed_load: bool,
}

impl Receiver {
    /// Returns how fast it takes load, from 0 to 1. The spare capacity of an event loop that batches its input is inversely
    /// proportional to the length of its rounds.
    pub fn compute_intake(self) -> f64 {
        let intake = MIN_RECEIVER_DELAY.div_duration_f64(self.delay.max(MIN_RECEIVER_DELAY));
        if self.has_shed_load { intake.min(MAX_REDUCED_INTAKE) } else { intake }
    }
}

#[derive(Default)]
pub(super) struct LoadShare {
    /// 1 minus the share.
    shed_share: f64,
    degradation_reason: Option<WithdrawalReason>,
    shedding_count: u32,
    mean_delay: Duration,
    typical_delay: Duration,
    /// That of the last tick.
    last_delay: Duration,
    has_room: bool,
    avoids_leadership: bool,
    slow_times: [Duration; 2],
    shedding_since: Option<Instant>,
    return_delay: Duration,
    remaining_return_delay: Duration,
    /// When the share last rose, unless it has fallen since.
    risen_at: Option<Instant>,
}

impl LoadShare {
    pub fn value(&self) -> f64 {
        1.0 - self.shed_share
    }

    pub fn degradation_reason(&self) -> Option<WithdrawalReason> {
        self.degradation_reason
    }

    pub fn avoids_leadership(&self) -> bool {
        self.avoids_leadership
    }

    pub fn was_disk_slow(&self) -> bool {
        !self.slow_times[1].is_zero()
    }

    pub fn is_shedding(&self) -> bool {
        self.shedding_since.is_some()
    }

    pub fn shedding_count(&self) -> u32 {
        self.shedding_count
    }

    pub fn mean_delay(&self) -> Duration {
        self.mean_delay
    }

    pub fn typical_delay(&self) -> Duration {
        self.typical_delay
    }

    /// Shows at once that a receiver is full.
    pub fn reported_delay(&self) -> Duration {
        self.mean_delay.max(self.last_delay.min(MAX_AVERAGED_DELAY))
    }

    pub fn state(&self) -> LoadState {
        match (self.shed_share > 0.0, self.has_room && self.remaining_return_delay.is_zero()) {
            (false, false) => LoadState::Busy,
            (false, true) => LoadState::Spare,
            (true, false) if self.shedding_since.is_some() => LoadState::Slow,
            (true, false) => LoadState::Reduced,
            (true, true) => LoadState::Returning,
        }
    }

    pub fn update(
        &mut self,
        sample: Sample,
        receivers: impl Iterator<Item = Receiver>,
        peers: PeerLoad,
        elapsed: Duration,
        now: Instant,
    ) {
        let previous_delay = std::mem::replace(&mut self.last_delay, sample.delay);
        let add_to_mean = |mean: Duration, ticks| (mean * (ticks - 1) + sample.delay.min(MAX_AVERAGED_DELAY)) / ticks;
        self.mean_delay = add_to_mean(self.mean_delay, MEAN_TICKS);
        self.typical_delay = add_to_mean(self.typical_delay, TYPICAL_TICKS);
        let (is_disk, is_urgent) =
            (sample.reason == WithdrawalReason::SlowDisk, sample.is_blocking || sample.is_failure);
        let is_recovering = !is_urgent && !is_disk && sample.delay < previous_delay.mul_f64(RECOVERY_RATIO);

        let idle_factor = if sample.devices.is_nearly_idle && !is_urgent { IDLE_FACTOR } else { 1 };
        let has_backlog = sample.devices.send_wait >= MIN_BACKLOG_WAIT;
        let jitter_limit = if has_backlog { Duration::ZERO } else { peers.typical_delay * MIN_TYPICAL_RATIO };
        let limit = (MAX_DELAY * idle_factor).max(jitter_limit);
        let receivers = receivers.filter(|receiver| sample.delay >= limit.max(receiver.delay * MIN_PEER_RATIO));
        let intake = receivers.map(Receiver::compute_intake).chain(sample.is_failure.then_some(1.0)).reduce(f64::max);
        let spare_delay = peers.median_delay.max(2 * peers.typical_delay).clamp(SPARE_DELAY, MAX_SPARE_DELAY);
        let spare_delay = spare_delay
            .max(peers.median_delay / MIN_PEER_RATIO)
            .max(MAX_JITTER_DELAY.min(peers.typical_delay * ROOM_TYPICAL_RATIO));
        self.has_room = intake.is_none() && !has_backlog && self.mean_delay <= spare_delay;

        let tick = elapsed.min(MAX_TICK_WEIGHT);
        let move_cost = BASE_MOVE_COST + DEVICE_MOVE_COST * sample.devices.device_count;
        let distance = sample.delay.abs_diff(limit).div_duration_f64(move_cost);
        let weight = match () {
            _ if is_disk => tick,
            _ if is_urgent => MAX_TICK_WEIGHT,
            _ if is_recovering => Duration::ZERO,
            // Its delay may come from the load that it has just taken, and ends once it takes no more.
            _ if peers.is_any_shedding && self.shedding_since.is_none() => tick.mul_f64(distance.min(2.0)) / 2,
            _ => tick.mul_f64(distance).min(MAX_TICK_WEIGHT),
        };
        let weight = if is_disk || idle_factor == 1 { weight } else { weight.min(tick / IDLE_FACTOR) };
        let slow_index = intake.map(|_| usize::from(is_disk));
        for (index, slow_time) in self.slow_times.iter_mut().enumerate() {
            let decay = if index == 1 || *slow_time >= MIN_SLOW_TIMES[index] { 0.5 } else { distance.clamp(0.25, 1.0) };
            *slow_time = match slow_index == Some(index) {
                true => (*slow_time + weight).min(MIN_SLOW_TIMES[index] + MAX_EXCESS_SLOW_TIME),
                false => slow_time.saturating_sub(tick.mul_f64(decay)),
            };
        }
        let is_due = |index: usize| self.slow_times[index] >= MIN_SLOW_TIMES[index];
        let is_blocked = is_disk && sample.is_blocking && self.slow_times[1] >= MAX_BLOCKING_TIME;
        let intake = intake.filter(|_| is_blocked || slow_index.is_some_and(is_due));
        self.shedding_since = (is_due(0) || is_due(1)).then(|| self.shedding_since.unwrap_or(now));
        if let Some(intake) = intake {
            // What it has shed so far may suffice.
            let must_wait = is_recovering || (sample.devices.has_pending_moves && !is_urgent);
            self.shed_load(
                sample,
                intake,
                has_backlog || !peers.needs_relief,
                if must_wait { Duration::ZERO } else { elapsed.min(MAX_SHEDDING_STEP) },
                now,
            );
        } else if self.has_room && self.shed_share > 0.0 {
            let is_needed = peers.needs_relief
                && self.mean_delay < MAX_DELAY
                && self.degradation_reason.is_none_or(|reason| reason == WithdrawalReason::SlowCpu);
            self.restore_load(elapsed.min(MAX_TICK_WEIGHT) * if is_needed { RELIEF_SPEEDUP } else { 1 }, now);
            self.avoids_leadership &= self.shed_share > 0.0 && !(is_needed && self.remaining_return_delay.is_zero());
        }
    }

    fn shed_load(&mut self, sample: Sample, intake: f64, may_withdraw: bool, elapsed: Duration, now: Instant) {
        match self.risen_at.take() {
            Some(risen_at) if now < risen_at + RELAPSE_INTERVAL => {
                self.return_delay = MAX_RETURN_DELAY.min(self.return_delay * 2)
            }
            None if self.shed_share > 0.0 => {}
            _ => self.return_delay = MIN_RETURN_DELAY,
        }
        let Sample { delay, reason, is_blocking, .. } = sample;
        let max_rate = MAX_SHEDDING_RATE * delay.div_duration_f64(MAX_BACKLOG_DELAY).max(1.0);
        let rate = max_rate.min(SHEDDING_GAIN * intake * delay.div_duration_f64(MIN_RECEIVER_DELAY));
        let (previous_share, step) = (self.value(), (self.value() + SHARE_OFFSET) * rate * elapsed.as_secs_f64());
        let is_continuous = self.shedding_since.is_some_and(|since| now >= since + MIN_WITHDRAWAL_TIME);
        let delay_ratio = delay.div_duration_f64(MAX_AVERAGED_DELAY).max(1.0);
        let min_time = MAX_WITHDRAWAL_TIME.min(sample.devices.payback_time.div_f64(delay_ratio) / PAYBACK_DIVISOR);
        let is_worth_withdrawal = self.shedding_since.is_none_or(|since| now + MAX_TICK_WEIGHT >= since + min_time);
        let gradual_share = (previous_share - step).max(MIN_INTERMITTENT_SHARE.min(previous_share));
        let share = match reason {
            WithdrawalReason::SlowCpu if !is_worth_withdrawal => gradual_share,
            _ if is_blocking => 0.0,
            WithdrawalReason::SlowDisk => previous_share - step,
            WithdrawalReason::SlowCpu if is_continuous && may_withdraw => previous_share - step,
            WithdrawalReason::SlowNetwork if is_continuous && delay >= MAX_AVERAGED_DELAY => previous_share - step,
            _ => gradual_share,
        };
        self.shed_share = 1.0 - share.max(0.0);
        self.remaining_return_delay =
            self.return_delay.max(if share <= 0.0 { MIN_WITHDRAWN_RETURN_DELAY } else { Duration::ZERO });
        self.shedding_count = self.shedding_count.wrapping_add((share.max(0.0) < previous_share).into());
        self.avoids_leadership |= self.value() < MIN_LEADING_SHARE;
        if self.value() < MIN_LEADING_SHARE && self.degradation_reason.replace(reason).is_none() {
            tracing::warn!(%reason, ?delay, "this node is much slower than a peer, and hands over its leaderships");
        }
        if share <= 0.0 && previous_share > 0.0 {
            tracing::warn!(%reason, ?delay, return_delay = ?self.remaining_return_delay, "this node has shed all load, and withdraws");
        }
    }

    fn restore_load(&mut self, elapsed: Duration, now: Instant) {
        self.remaining_return_delay = self.remaining_return_delay.saturating_sub(elapsed);
        if self.remaining_return_delay.is_zero() {
            self.risen_at = Some(now);
            self.shed_share = (self.shed_share - elapsed.div_duration_f64(RETURN_DURATION)).max(0.0);
            if let Some(reason) = self.degradation_reason.take_if(|_| self.shed_share == 0.0) {
                tracing::info!(%reason, "this node is no longer slow, and takes its leaderships back");
            }
        }
    }
}
