//! Admission control: how much work a node keeps in flight, from the submission of a send to its acknowledgement.
//!
//! Each local shard has a lane for its small sends, and the node has one for all large ones. By Little's law, a lane's
//! mean delay is its work in flight divided by its completion rate. A shard's window is the work at which that delay
//! equals a budget, plus an allowance for bursts and short stalls. The budget is [`TARGET_SEND_DELAY`] above the
//! delay that the node measures while it is not saturated, so distance never leaves it idle. See `journal/overload.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use ruvo_protocol::ShardId;

use crate::timing::{QUEUE_STALL_TICK_COUNT, TARGET_SEND_DELAY, TICK_INTERVAL};

/// Work is counted in recipient accounts, each of which takes about 25 µs of the cluster's CPU time. A send's log entries
/// and acknowledgement add this much.
const BASE_WORK: usize = 2;
/// These bytes, of the send or of its copies, cost as much as one recipient.
const BYTES_PER_WORK: usize = 4 << 10;
/// The work of a typical operation, which converts `send_burst_count`.
const MEAN_SEND_WORK: usize = 6;
/// A send with this much work is large.
const MIN_LARGE_WORK: u32 = 256;
/// The large sends that a node has in flight, except for the last one. Small sends wait behind them in every log.
const LARGE_WINDOW: u64 = 4_096;
/// A node that is not saturated counts a large send for only this many ticks, since the rest of its delay is distance.
const LARGE_SEND_TICK_COUNT: usize = 2;
/// Large sends are also paced while this much work waits, so that a burst of them does not fill every log.
const MIN_PACED_WORK: u64 = 4 * LARGE_WINDOW;
/// The rate of large work per second is at least this. It rises by the first factor in each tick that it limits while the
/// event loop's delay is below the bound, and otherwise falls by the second.
const MIN_LARGE_RATE: f64 = 20_000.0;
const LARGE_RATE_FACTORS: [f64; 2] = [1.1, 0.8];
const MAX_PACED_LOOP_DELAY: Duration = Duration::from_micros(2_500);
/// The rate also suffices for the waiting work in this time, so that pacing does not limit the throughput for long.
const MAX_PACED_WAIT: Duration = Duration::from_secs(8);
/// What a change of a group counts as, until its response tells its recipients.
const GROUP_CHANGE_WORK: f64 = 256.0;
/// An accepted send that is older waits for an unavailable shard. It stops counting, so that it does not delay others.
const MAX_COUNTED_TICK_COUNT: usize = QUEUE_STALL_TICK_COUNT as usize;
/// The submitted sends of one lane that no log has accepted.
const MAX_UNACCEPTED_BYTES: u64 = 16 << 20;
/// The time constant of the completion rate's moving average.
const RATE_TIME_CONSTANT: Duration = Duration::from_millis(500);
/// The delay of a saturated event loop. A send passes about eight rounds.
const MIN_SATURATED_LOOP_DELAY: Duration = Duration::from_millis(8);
/// Above this delay of the event loop, the rounds take more than the budget allows. The base delay then includes a queue,
/// and decays with the time constant below.
const MAX_LOOP_DELAY: Duration = TARGET_SEND_DELAY.checked_div(8).expect("the divisor is not 0");
const BASE_DELAY_DECAY_TIME: Duration = Duration::from_secs(1);
/// The time constant with which the allowance decays while the delay exceeds the budget.
const ALLOWANCE_DECAY_TIME: Duration = Duration::from_millis(250);
/// The time in which an empty allowance is replenished.
const ALLOWANCE_RECOVERY_TIME: Duration = Duration::from_secs(8);
/// A window grows by the work that waits before it, divided by this. Lanes that share a bottleneck then complete work in
/// proportion to their queues, so their sends wait equally long.
const QUEUE_DIVISOR: f64 = 50.0;
/// The least budget of a node whose peers have room. A slow machine exceeds the usual one with any window, since most of its
/// work is other nodes' forwards and entries, so its windows would shrink to the minimum. See `journal/slow-machines.md`.
const SLOW_NODE_BUDGET: Duration = Duration::from_millis(800);
/// That budget does not apply to a lane with more waiting work per connection, whose bulk senders would delay the others by it.
const MAX_ORDINARY_QUEUED_WORK: u64 = 256;
/// A window is at least this fraction of the full allowance, so that a shard without completions can start again.
const MIN_WINDOW_FRACTION: f64 = 1.0 / 32.0;

/// The sends that share a window and a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Small(ShardId),
    Large,
}

/// The estimated cost of a send for the whole cluster.
#[derive(Clone, Copy)]
pub struct Work(pub u32);

impl Work {
    /// `size` is that of the whole send, including its body of `body_size`.
    pub fn new(recipient_count: usize, size: usize, body_size: usize) -> Self {
        let work = BASE_WORK + recipient_count + (size + body_size * recipient_count) / BYTES_PER_WORK;
        Self(work.try_into().unwrap_or(u32::MAX))
    }

    pub fn select_lane(self, shard_id: ShardId) -> Lane {
        if self.0 >= MIN_LARGE_WORK { Lane::Large } else { Lane::Small(shard_id) }
    }
}

/// What waits before a lane's window.
#[derive(Clone, Copy, Default)]
pub struct QueuedSends {
    pub work: u64,
    pub connection_count: usize,
}

/// What an admitted send holds of its lane's window.
#[derive(Clone, Copy)]
pub struct Reservation {
    lane: Lane,
    work: u32,
    size: u32,
    tick: u32,
}

/// The windows of a node's lanes.
pub struct Admission {
    windows: BTreeMap<Lane, Window>,
    /// The number of updates. It wraps.
    tick: u32,
    updated_at: Instant,
    is_saturated: bool,
    max_allowance: f64,
    is_pacing: bool,
    large_rate: f64,
    /// The work that large sends may still start, and group changes. A change counts toward both, so sends cannot starve it.
    large_balance: f64,
    change_balance: f64,
}

struct Window {
    /// The work in flight that was admitted in each of the last ticks, from the latest to the earliest, and its sum.
    recent_work: VecDeque<u64>,
    total_recent_work: u64,
    /// These count at any age.
    unaccepted_work: u64,
    unaccepted_bytes: u64,
    /// Since the last update: the completed work, and the sum of its ages in ticks.
    completed_work: u64,
    completed_work_ticks: u64,
    work_per_s: f64,
    /// The mean delay without saturation.
    base_delay: Duration,
    /// The work at which the mean delay equals the budget.
    target: f64,
    allowance: f64,
}

impl Admission {
    /// An idle shard admits `burst_count` typical operations at once.
    pub fn new(burst_count: usize, now: Instant) -> Self {
        Self {
            windows: BTreeMap::new(),
            tick: 0,
            updated_at: now,
            is_saturated: false,
            max_allowance: (burst_count * MEAN_SEND_WORK) as f64,
            is_pacing: false,
            large_rate: MIN_LARGE_RATE,
            large_balance: LARGE_WINDOW as f64,
            change_balance: LARGE_WINDOW as f64,
        }
    }

    /// Whether `lane` admits another send, of any size.
    pub fn has_capacity(&self, lane: Lane) -> bool {
        if lane == Lane::Large && self.is_pacing && self.large_balance <= 0.0 {
            return false;
        }
        let Some(window) = self.windows.get(&lane) else { return true };
        let is_below_window = match lane {
            Lane::Small(_) => window.count_work() < window.target + window.allowance,
            Lane::Large if self.is_saturated => window.total_recent_work < LARGE_WINDOW,
            Lane::Large => window.recent_work.iter().take(LARGE_SEND_TICK_COUNT).sum::<u64>() < LARGE_WINDOW,
        };
        is_below_window && window.unaccepted_bytes < MAX_UNACCEPTED_BYTES
    }

    /// Counts a submitted send. Pass the result to [`Self::record_acceptance`], and then to [`Self::record_completion`].
    pub fn reserve(&mut self, lane: Lane, Work(work): Work, size: usize) -> Reservation {
        let window = self.windows.entry(lane).or_insert_with(|| Window::new(self.max_allowance));
        self.large_balance -= if lane == Lane::Large { f64::from(work) } else { 0.0 };
        window.recent_work[0] += u64::from(work);
        window.total_recent_work += u64::from(work);
        window.unaccepted_work += u64::from(work);
        window.unaccepted_bytes += size as u64;
        Reservation { lane, work, size: size as u32, tick: self.tick }
    }

    /// Whether the changes of groups are within the rate of large work.
    pub fn has_change_capacity(&self) -> bool {
        self.change_balance > 0.0
    }

    pub fn reserve_group_change(&mut self) {
        self.charge_change_work(GROUP_CHANGE_WORK);
    }

    /// Corrects the count of an admitted change, which has reached `recipient_count` accounts.
    pub fn record_group_change(&mut self, recipient_count: u32) {
        self.charge_change_work(f64::from(recipient_count) + BASE_WORK as f64 - GROUP_CHANGE_WORK);
    }

    fn charge_change_work(&mut self, work: f64) {
        self.change_balance -= work;
        self.large_balance -= work;
    }

    fn update_large_rate(&mut self, loop_delay: Duration, queued_work: u64, elapsed: Duration) {
        self.is_pacing = queued_work >= MIN_PACED_WORK;
        self.large_balance = if self.is_pacing { self.large_balance } else { LARGE_WINDOW as f64 };
        let has_room = loop_delay < MAX_PACED_LOOP_DELAY;
        let factor = match self.large_balance.min(self.change_balance) <= 0.0 {
            _ if !has_room => LARGE_RATE_FACTORS[1],
            true => LARGE_RATE_FACTORS[0],
            false => 1.0 / LARGE_RATE_FACTORS[0],
        };
        self.large_rate =
            MIN_LARGE_RATE.max(queued_work as f64 / MAX_PACED_WAIT.as_secs_f64()).max(self.large_rate * factor);
        let increase = self.large_rate * elapsed.min(2 * TICK_INTERVAL).as_secs_f64();
        for balance in [&mut self.large_balance, &mut self.change_balance] {
            *balance = (*balance + increase).min(increase.max(LARGE_WINDOW as f64));
        }
    }

    pub fn record_acceptance(&mut self, reservation: Reservation) {
        let window = self.windows.get_mut(&reservation.lane).expect("a window with an unaccepted send is kept");
        window.unaccepted_work -= u64::from(reservation.work);
        window.unaccepted_bytes -= u64::from(reservation.size);
    }

    /// Also call it for an accepted send whose completion the caller will not learn. It is optional once the send has expired.
    pub fn record_completion(&mut self, reservation: Reservation) {
        let (age, work) = (self.tick.wrapping_sub(reservation.tick) as usize, u64::from(reservation.work));
        if let Some(window) = self.windows.get_mut(&reservation.lane)
            && let Some(recent_work) = window.recent_work.get_mut(age)
        {
            *recent_work -= work;
            window.total_recent_work -= work;
            window.completed_work += work;
            window.completed_work_ticks += work * age as u64;
        }
    }

    /// Whether an accepted send no longer counts.
    pub fn has_expired(&self, reservation: Reservation) -> bool {
        self.tick.wrapping_sub(reservation.tick) as usize >= MAX_COUNTED_TICK_COUNT
    }

    /// Adapts the windows. Call it at every tick.
    pub fn update_windows(
        &mut self,
        loop_delay: Duration,
        has_peers_with_room: bool,
        get_queued_sends: impl Fn(Lane) -> QueuedSends,
        now: Instant,
    ) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        (self.tick, self.is_saturated) = (self.tick.wrapping_add(1), loop_delay >= MIN_SATURATED_LOOP_DELAY);
        self.update_large_rate(loop_delay, get_queued_sends(Lane::Large).work, elapsed);
        self.windows.retain(|&lane, window| {
            let QueuedSends { work: queued_work, connection_count } = get_queued_sends(lane);
            let has_bulk_senders = queued_work > connection_count as u64 * MAX_ORDINARY_QUEUED_WORK;
            let min_budget = if has_peers_with_room && !has_bulk_senders { SLOW_NODE_BUDGET } else { Duration::ZERO };
            window.update_target(loop_delay, min_budget, self.max_allowance * MIN_WINDOW_FRACTION, elapsed);
            window.target += (queued_work as f64 / QUEUE_DIVISOR).min(2.0 * window.target);
            // Accepted sends of a node that is not saturated wait for another shard, which may have just failed.
            let work = if self.is_saturated { window.count_work() } else { window.unaccepted_work as f64 };
            if work > window.target {
                window.allowance /= 1.0 + elapsed.div_duration_f64(ALLOWANCE_DECAY_TIME);
            } else {
                let increase = self.max_allowance * elapsed.div_duration_f64(ALLOWANCE_RECOVERY_TIME);
                window.allowance = self.max_allowance.min(window.allowance + increase);
            }
            window.count_work() > 0.0 || window.work_per_s >= 1.0 || window.allowance < self.max_allowance
        });
    }
}

impl Window {
    fn new(allowance: f64) -> Self {
        Self {
            recent_work: VecDeque::from([0]),
            total_recent_work: 0,
            unaccepted_work: 0,
            unaccepted_bytes: 0,
            completed_work: 0,
            completed_work_ticks: 0,
            work_per_s: 0.0,
            base_delay: Duration::ZERO,
            target: 0.0,
            allowance,
        }
    }

    fn update_target(&mut self, loop_delay: Duration, min_budget: Duration, min_target: f64, elapsed: Duration) {
        self.recent_work.push_front(0);
        let expired_work: u64 = self.recent_work.drain(MAX_COUNTED_TICK_COUNT.min(self.recent_work.len())..).sum();
        self.total_recent_work -= expired_work;
        // On a saturated node, it probably waits for that and not for an unavailable shard.
        let expired_work = if loop_delay > MAX_LOOP_DELAY { 0 } else { expired_work };
        let completed_work = std::mem::take(&mut self.completed_work) + expired_work;
        self.work_per_s += (completed_work as f64 - self.work_per_s * elapsed.as_secs_f64())
            / (RATE_TIME_CONSTANT + elapsed).as_secs_f64();

        let work_ticks = std::mem::take(&mut self.completed_work_ticks) + expired_work * MAX_COUNTED_TICK_COUNT as u64;
        if loop_delay > MAX_LOOP_DELAY {
            self.base_delay = self.base_delay.div_f64(1.0 + elapsed.div_duration_f64(BASE_DELAY_DECAY_TIME));
        } else if loop_delay < MIN_SATURATED_LOOP_DELAY && completed_work > 0 {
            let delay = TICK_INTERVAL.mul_f64(work_ticks as f64 / completed_work as f64);
            self.base_delay = (self.base_delay * 3 + delay) / 4;
        }
        self.target =
            min_target.max(self.work_per_s * min_budget.max(TARGET_SEND_DELAY + self.base_delay).as_secs_f64());
    }

    fn count_work(&self) -> f64 {
        self.total_recent_work.max(self.unaccepted_work) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LANE: Lane = Lane::Small(ShardId(0));

    /// A cluster that serves `work_per_s` in order, and acknowledges each send at least `distance` after its submission.
    struct Cluster {
        admission: Admission,
        in_flight: VecDeque<(Instant, Reservation)>,
        work_per_s: u32,
        distance: Duration,
        /// If present, the node is slow by itself, and its loop has this delay at any load.
        own_loop_delay: Option<Duration>,
        queued_sends: QueuedSends,
    }

    impl Cluster {
        fn new(work_per_s: u32, distance: Duration) -> Self {
            Self {
                admission: Admission::new(4_096, Instant::now()),
                in_flight: VecDeque::new(),
                work_per_s,
                distance,
                own_loop_delay: None,
                queued_sends: QueuedSends::default(),
            }
        }

        /// Offers unlimited sends of `work` for 30 s. Returns the work per second and the mean delay of the last 20 s.
        fn saturate(&mut self, lane: Lane, work: Work) -> (u32, Duration) {
            let (mut delays, mut credit) = (Vec::new(), 0);
            for tick in 0..600 {
                let now = self.admission.updated_at + TICK_INTERVAL;
                credit += self.work_per_s / 20;
                let is_due = |&(submitted_at, _): &(Instant, Reservation)| submitted_at + self.distance <= now;
                while let Some((submitted_at, reservation)) =
                    self.in_flight.pop_front_if(|send| is_due(send) && send.1.work <= credit)
                {
                    credit -= reservation.work;
                    self.admission.record_completion(reservation);
                    delays.extend((tick >= 200).then(|| now - submitted_at));
                }
                let queued_work: u32 = self.in_flight.iter().take_while(|it| is_due(it)).map(|it| it.1.work).sum();
                credit = credit.min(queued_work);
                let queueing_delay = Duration::from_secs(queued_work.into()) / self.work_per_s;
                let loop_delay = self.own_loop_delay.unwrap_or(queueing_delay / 8);
                self.admission.update_windows(loop_delay, self.own_loop_delay.is_some(), |_| self.queued_sends, now);
                while self.admission.has_capacity(lane) {
                    let reservation = self.admission.reserve(lane, work, 100);
                    self.admission.record_acceptance(reservation);
                    self.in_flight.push_back((now, reservation));
                }
            }
            (delays.len() as u32 * work.0 / 20, delays.iter().sum::<Duration>() / delays.len().max(1) as u32)
        }
    }

    #[test]
    fn saturated_shard_has_the_target_delay_at_any_rate_and_size() {
        let mut cluster = Cluster::new(0, Duration::ZERO);
        for (work_per_s, work) in [(18_000, 6), (6_000, 3), (300_000, 6), (18_000, 200)] {
            cluster.work_per_s = work_per_s;
            let (rate, delay) = cluster.saturate(LANE, Work(work));
            assert!(rate.abs_diff(work_per_s) <= work_per_s / 50, "{rate}/s of {work_per_s}/s");
            assert!((TARGET_SEND_DELAY..TARGET_SEND_DELAY * 3 / 2).contains(&delay), "{delay:?} at {work_per_s}/s");
        }
    }

    #[test]
    fn distance_does_not_lower_the_goodput() {
        let mut cluster = Cluster::new(30_000, Duration::ZERO);
        for distance_ms in [0, 250, 550, 750] {
            cluster.distance = Duration::from_millis(distance_ms);
            let (rate, _) = cluster.saturate(LANE, Work(6));
            assert!(rate >= cluster.work_per_s * 9 / 10, "{rate}/s at {distance_ms} ms");
        }
    }

    #[test]
    fn slow_machine_keeps_its_goodput_unless_bulk_senders_wait() {
        let measure_rate = |connection_count| {
            let mut cluster = Cluster::new(30_000, Duration::from_millis(500));
            cluster.own_loop_delay = Some(Duration::from_millis(35));
            cluster.queued_sends = QueuedSends { work: 6_000, connection_count };
            cluster.saturate(LANE, Work(6)).0
        };
        let [ordinary_rate, bulk_rate] = [1_000, 1].map(measure_rate);
        assert!(ordinary_rate >= 27_000 && bulk_rate < 15_000, "{ordinary_rate}/s, {bulk_rate}/s");
    }

    #[test]
    fn large_sends_have_their_own_small_window() {
        let work = Work::new(5_000, 800_000, 160);
        assert_eq!(
            (work.select_lane(ShardId(0)), Work::new(64, 9_000, 1_024).select_lane(ShardId(0))),
            (Lane::Large, LANE)
        );
        let mut cluster = Cluster::new(40_000, Duration::ZERO);
        let (rate, _) = cluster.saturate(Lane::Large, work);
        assert!(rate >= 30_000 && cluster.in_flight.len() <= 2, "{rate}/s, {} in flight", cluster.in_flight.len());
        assert!(cluster.admission.has_capacity(LANE));
    }

    #[test]
    fn burst_of_large_sends_is_paced_while_rounds_are_long() {
        let count_sends = |loop_delay, queued_work: u64| {
            let mut admission = Admission::new(4_096, Instant::now());
            let run_tick = |_: &u32| {
                admission.update_windows(
                    loop_delay,
                    false,
                    |_| QueuedSends { work: queued_work, connection_count: 1 },
                    admission.updated_at + TICK_INTERVAL,
                );
                let has_capacity = admission.has_capacity(Lane::Large);
                if has_capacity {
                    let reservation = admission.reserve(Lane::Large, Work(5_000), 100);
                    admission.record_acceptance(reservation);
                    admission.record_completion(reservation);
                }
                has_capacity
            };
            (0..200).filter(run_tick).count()
        };
        assert_eq!(count_sends(MAX_LOOP_DELAY, 10_000), 200);
        assert!((39..=42).contains(&count_sends(MAX_LOOP_DELAY, 100_000)));
        assert!((99..=102).contains(&count_sends(MAX_LOOP_DELAY, 400_000)));
        assert!(count_sends(Duration::ZERO, 100_000) > 120);
    }

    #[test]
    fn group_changes_are_limited_by_their_recipients() {
        let count_changes = |recipient_count| {
            let (mut admission, mut count) = (Admission::new(4_096, Instant::now()), 0);
            for _ in 0..200 {
                for _ in 0..100 {
                    if admission.has_change_capacity() {
                        admission.reserve_group_change();
                        admission.record_group_change(recipient_count);
                        count += 1;
                    }
                }
                admission.update_windows(
                    MAX_LOOP_DELAY,
                    false,
                    |_| QueuedSends::default(),
                    admission.updated_at + TICK_INTERVAL,
                );
            }
            count
        };
        assert_eq!([count_changes(3), count_changes(5_000)], [20_000, 41]);
    }

    #[test]
    fn only_accepted_sends_expire() {
        for is_accepted in [false, true] {
            let mut admission = Admission::new(4_096, Instant::now());
            while admission.has_capacity(LANE) {
                let reservation = admission.reserve(LANE, Work(6), 100);
                is_accepted.then(|| admission.record_acceptance(reservation));
            }
            for _ in 0..2 * MAX_COUNTED_TICK_COUNT {
                admission.update_windows(
                    Duration::ZERO,
                    false,
                    |_| QueuedSends::default(),
                    admission.updated_at + TICK_INTERVAL,
                );
            }
            assert_eq!(admission.has_capacity(LANE), is_accepted);
        }
    }
}
