//! Measures the queueing delay that this node adds, and decides from it how much of its load the node keeps.
//!
//! `journal/load-following.md` has the reasons for the signals and the thresholds.

mod link_delays;
mod load_share;
mod loop_delay;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use prost::Message;
use ruvo_protocol::{NodeId, ShardId, WithdrawalReason};

use self::link_delays::LinkDelays;
pub use self::load_share::RETURN_DURATION;
use self::load_share::{LoadShare, MAX_AVERAGED_DELAY, MAX_DELAY, PeerLoad, Receiver, Sample};
use self::loop_delay::LoopDelay;
use crate::wal_latency::LatencyBounds;

/// The delays of a link and of the disk count as that of the event loop divided by these. A send passes about eight rounds
/// and four links, and its shard commits without one disk.
const LINK_DELAY_DIVISOR: u32 = 2;
/// A link that queues this long is full. Shedding cannot relieve it, since a follower receives as much as a leader.
const MIN_BLOCKING_LINK_DELAY: Duration = Duration::from_millis(250);
/// Links' delays move load only if they are this many times the peaks of nearly all peers. A link that is nearly full has a short
/// queue most of the time, and no room for another leadership.
const MIN_LINK_RATIO: u32 = 10;
/// The factor by which such a peak decays in each tick.
const LINK_PEAK_DECAY: f64 = 0.97;
const DISK_DELAY_DIVISOR: u32 = 5;
/// A disk's delay counts only if it is this many times the median of the peers, since moving load does not shorten it.
const MIN_DISK_RATIO: u32 = 4;
/// On a node with devices, a disk's recent latency counts in full from this value, if it is that many times the peers' median. Their sends
/// wait for reads of records, which take several accesses. The latency is a mean over a few ticks, each up to the bound.
const MIN_READ_DELAY: Duration = Duration::from_millis(20);
const MIN_READ_DELAY_RATIO: u32 = 8;
const MAX_AVERAGED_DISK_LATENCY: Duration = Duration::from_millis(100);
/// A node with a disk of this latency sheds its load even to busy peers.
const MIN_FAILED_DISK_LATENCY: Duration = Duration::from_millis(500);
/// A node that stalls this long between rounds would also take that long for each step of a gradual handover.
const MIN_BLOCKING_STALL: Duration = Duration::from_millis(250);
/// A node with this delay gets no optional traffic, such as a repetition or a further copy of entries.
const MIN_OVERLOAD_DELAY: Duration = Duration::from_millis(25);
/// A leader with this mean delay needs its peers to take back what they have shed.
const MIN_RELIEF_DELAY: Duration = Duration::from_millis(20);
/// A node with slow links withdraws within this time after a transfer of its leadership has timed out.
const FAILED_TRANSFER_TICKS: u32 = 10;
/// A degraded node gives a peer one leadership in this many ticks, so that the next one follows that peer's new delay.
const HANDOVER_INTERVAL_TICKS: u32 = 3;
/// A node with at most this many leaderships hands over only one in that time, since one is much of its load.
const MAX_SERIAL_HANDOVER_COUNT: usize = 4;
/// The time constants of the mean disk latency that a node reports.
const DISK_RISE_TICKS: u32 = 4;
const DISK_DECAY_TICKS: u32 = 32;

/// What a node has measured about itself. Each of its messages has it.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct FitnessReport {
    #[prost(enumeration = "WithdrawalReason", optional, tag = "1")]
    pub withdrawal_reason: Option<i32>,
    /// Its mean queueing delay, or that of its last tick if greater. From version 0.2.0, the time per tick for which its event loop stalls.
    #[prost(uint32, tag = "2")]
    pub delay_ms: u32,
    /// The mean latency of its WAL appends.
    #[prost(uint32, tag = "3")]
    pub disk_delay_ms: u32,
    /// Absent from version 0.2.0, which thus gets load only from a withdrawn node.
    #[prost(enumeration = "LoadState", optional, tag = "4")]
    pub load_state: Option<i32>,
    /// Changes whenever it sheds devices.
    #[prost(uint32, tag = "5")]
    pub shedding_count: u32,
    /// The peer whose messages are late the most, and by how much.
    #[prost(uint32, tag = "6")]
    pub latest_peer_id: u32,
    #[prost(uint32, tag = "7")]
    pub latest_peer_delay_ms: u32,
    /// When the message was sent, by a monotonic clock.
    #[prost(uint64, optional, tag = "8")]
    pub uptime_ms: Option<u64>,
    /// Its mean queueing delay over some seconds.
    #[prost(uint32, tag = "9")]
    pub typical_delay_us: u32,
    /// The highest delay of its links in the last seconds.
    #[prost(uint32, tag = "10")]
    pub peak_link_delay_ms: u32,
    /// Whether it leads a shard although it is slow.
    #[prost(bool, tag = "11")]
    pub needs_relief: bool,
}

/// Whether a node gives or takes load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum LoadState {
    /// It takes what others shed, but its own devices do not return.
    Busy = 0,
    /// It takes both.
    Spare = 1,
    /// It sheds load, and takes none.
    Slow = 2,
    /// It has shed load, and slowly takes what others shed.
    Reduced = 3,
    /// It has shed load, and takes both again.
    Returning = 4,
}

/// A node's queueing delay, and its consequences.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NodeLoad {
    /// A moving average over a few ticks.
    pub delay: Duration,
    /// The part of its devices that it keeps, from 0 to 1.
    pub share: f64,
    /// Why it has handed its leaderships over, if it has.
    pub degradation_reason: Option<WithdrawalReason>,
}

/// What a node knows about its devices.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeviceLoad {
    /// The devices that it serves.
    pub device_count: u32,
    /// Whether only a few accounts send, so that moving load gains little.
    pub is_nearly_idle: bool,
    /// Whether devices that exceed the node's share have yet to be asked to move.
    pub has_pending_moves: bool,
    /// How long the first of its small sends has waited for admission.
    pub send_wait: Duration,
    /// The shards that it leads.
    pub leader_count: usize,
    /// The time in which its devices' traffic costs as much as moving all of them.
    pub payback_time: Duration,
}

#[derive(Default)]
pub(crate) struct Fitness {
    /// The inverse of [`crate::Options::sheds_for_delay`].
    pub ignores_delay: bool,
    pub devices: DeviceLoad,
    pub external_reason: Option<WithdrawalReason>,
    /// The local replicas with an unreadable part. They lead only while no other replica can.
    pub damaged_shards: BTreeSet<ShardId>,
    pub loop_delay: LoopDelay,
    pub link_delays: LinkDelays,
    /// Of the last tick.
    pub last_loop_delay: Duration,
    /// Whether at least a quarter of the fit peers could take load in the last tick.
    pub has_peers_with_room: bool,
    mean_disk_latency: Duration,
    recent_disk_latency: Duration,
    peak_link_delay: Duration,
    /// The ticks for which a failed transfer of a leadership shows that the links are full.
    failed_transfer_ticks: u32,
    share: LoadShare,
    last_tick: Option<Instant>,
    /// It wraps.
    pub tick_count: u32,
    /// The peers that have just got a leadership of this node, each with the ticks until it may get another.
    handover_wait_ticks: BTreeMap<NodeId, u32>,
}

/// The state of the disk since the last tick.
pub(crate) struct DiskSample {
    pub latency: LatencyBounds,
    /// Whether the WAL is about to refuse entries, which stops the deliveries on this node.
    pub is_blocking: bool,
}

impl FitnessReport {
    pub fn find_load_state(&self) -> Option<LoadState> {
        self.load_state?.try_into().ok()
    }

    /// Returns how fast the node takes what others shed, from 0 to 1, if it does.
    pub fn find_intake(&self) -> Option<f64> {
        self.as_receiver().map(Receiver::compute_intake)
    }

    fn as_receiver(&self) -> Option<Receiver> {
        let state = self.find_load_state().filter(|&state| state != LoadState::Slow)?;
        let has_shed_load = state == LoadState::Reduced;
        (self.withdrawal_reason.is_none() && self.delay() < MAX_DELAY)
            .then_some(Receiver { delay: self.delay(), has_shed_load })
    }

    /// Whether the node has shed load or may do so, and therefore needs the reports of all of its peers.
    pub fn needs_reports(&self) -> bool {
        !matches!(self.find_load_state(), Some(LoadState::Busy | LoadState::Spare) | None) || self.delay() >= MAX_DELAY
    }

    pub fn is_overloaded(&self) -> bool {
        self.delay() >= MIN_OVERLOAD_DELAY
    }

    fn delay(&self) -> Duration {
        Duration::from_millis(self.delay_ms.into())
    }
}

impl Fitness {
    pub fn reason(&self) -> Option<WithdrawalReason> {
        self.external_reason.or(self.share.degradation_reason().filter(|_| self.share.value() == 0.0))
    }

    pub fn load(&self) -> NodeLoad {
        NodeLoad {
            delay: self.share.mean_delay(),
            share: self.share.value(),
            degradation_reason: self.share.degradation_reason(),
        }
    }

    /// Whether the replica of `shard` leads only while no better one can.
    pub fn avoids_leadership(&self, shard: ShardId) -> bool {
        self.damaged_shards.contains(&shard) || self.share.avoids_leadership()
    }

    /// Whether the disk is slow, or has just been so.
    pub fn suspects_disk(&self) -> bool {
        self.share.degradation_reason() == Some(WithdrawalReason::SlowDisk) || self.share.was_disk_slow()
    }

    /// Whether `node` may get a leadership of this node now. A node that keeps up again keeps its remaining ones.
    pub fn permits_handover(&self, node: NodeId) -> bool {
        let is_gradual = self.share.degradation_reason() == Some(WithdrawalReason::SlowCpu) && self.share.value() > 0.0;
        match is_gradual {
            true if !self.share.is_shedding() => false,
            true if self.devices.leader_count <= MAX_SERIAL_HANDOVER_COUNT => self.handover_wait_ticks.is_empty(),
            _ => !self.handover_wait_ticks.contains_key(&node),
        }
    }

    pub fn record_failed_transfer(&mut self) {
        if self.share.degradation_reason() == Some(WithdrawalReason::SlowNetwork) {
            self.failed_transfer_ticks = FAILED_TRANSFER_TICKS;
        }
    }

    pub fn record_handover(&mut self, node: NodeId) {
        self.handover_wait_ticks.insert(node, HANDOVER_INTERVAL_TICKS);
    }

    pub fn build_report(&self) -> FitnessReport {
        let convert_to_ms = |delay: Duration| (delay.as_secs_f64() * 1e3).round() as u32;
        let (latest_peer, latest_peer_delay) =
            self.link_delays.find_latest_peer().unwrap_or((NodeId(0), Duration::ZERO));
        FitnessReport {
            withdrawal_reason: self.reason().map(i32::from),
            delay_ms: convert_to_ms(self.share.reported_delay()),
            disk_delay_ms: convert_to_ms(self.mean_disk_latency),
            load_state: Some(self.external_reason.map_or(self.share.state(), |_| LoadState::Slow).into()),
            shedding_count: self.share.shedding_count(),
            latest_peer_id: latest_peer.0,
            latest_peer_delay_ms: convert_to_ms(latest_peer_delay),
            uptime_ms: None,
            typical_delay_us: self.share.typical_delay().as_micros() as u32,
            peak_link_delay_ms: convert_to_ms(self.peak_link_delay),
            needs_relief: self.devices.leader_count > 0 && self.share.mean_delay() >= MIN_RELIEF_DELAY,
        }
    }

    /// Judges the time since the last tick. `disk` is `None` if the disk was idle.
    pub fn tick(&mut self, node_id: NodeId, disk: Option<DiskSample>, peer_reports: &[FitnessReport], now: Instant) {
        let elapsed = self.last_tick.replace(now).map_or(Duration::ZERO, |last_tick| now - last_tick);
        self.tick_count = self.tick_count.wrapping_add(1);
        self.handover_wait_ticks.retain(|_, ticks| {
            *ticks -= 1;
            *ticks > 0
        });
        self.last_loop_delay = self.loop_delay.take_sample(elapsed);
        let fit_peers = peer_reports.iter().filter(|report| report.withdrawal_reason.is_none());
        let room_count = fit_peers.clone().filter(|report| report.delay() < MAX_DELAY).count();
        self.has_peers_with_room = room_count > 0 && 4 * room_count >= fit_peers.clone().count();
        let median_delay = compute_median(fit_peers.map(FitnessReport::delay));
        let is_blocking = self.loop_delay.take_max_stall() >= MIN_BLOCKING_STALL;
        // A peer that reports the greatest delay may stall as well.
        let is_failure = is_blocking && median_delay.is_some_and(|delay| delay < MAX_AVERAGED_DELAY * 3 / 4);
        let mut sample = Sample {
            delay: self.last_loop_delay,
            reason: WithdrawalReason::SlowCpu,
            is_blocking,
            is_failure,
            devices: self.devices,
        };

        let find_outbound_delay = |report: &FitnessReport| {
            Duration::from_millis(if report.latest_peer_id == node_id.0 {
                report.latest_peer_delay_ms.into()
            } else {
                0
            })
        };
        let link_delay = self.link_delays.take_sample(peer_reports.iter().map(find_outbound_delay), now);
        // A message also waits for the rounds at both of its ends.
        let link_delay = link_delay / LINK_DELAY_DIVISOR;
        let is_network = link_delay > 2 * sample.delay;
        let network_delay = if is_network { link_delay } else { Duration::ZERO };
        self.peak_link_delay = self.peak_link_delay.mul_f64(LINK_PEAK_DECAY).max(network_delay);
        if link_delay > sample.delay {
            sample.reason = if is_network { WithdrawalReason::SlowNetwork } else { sample.reason };
            sample.delay = link_delay;
            let is_full = link_delay >= MIN_BLOCKING_LINK_DELAY / LINK_DELAY_DIVISOR || self.failed_transfer_ticks > 0;
            sample.is_blocking |= is_network && is_full;
        }
        self.failed_transfer_ticks = self.failed_transfer_ticks.saturating_sub(1);

        if self.ignores_delay {
            sample = Sample { delay: Duration::ZERO, is_blocking: false, is_failure: false, ..sample };
        }

        if let Some(DiskSample { latency: LatencyBounds { min, max }, is_blocking }) = disk {
            let tick_count = if max > self.mean_disk_latency { DISK_RISE_TICKS } else { DISK_DECAY_TICKS };
            self.mean_disk_latency = (self.mean_disk_latency * (tick_count - 1) + max) / tick_count;
            // An unfit peer has a fast disk only because it has no load.
            let latencies_ms =
                peer_reports.iter().map(|it| it.withdrawal_reason.map_or(it.disk_delay_ms, |_| u32::MAX));
            let median = compute_median(latencies_ms.map(|it| Duration::from_millis(it.into()))).unwrap_or_default();
            // An idle loop has too few rounds for a lower bound, so this mean is that of the upper one.
            self.recent_disk_latency = (self.recent_disk_latency * (DISK_RISE_TICKS - 1)
                + max.min(MAX_AVERAGED_DISK_LATENCY))
                / DISK_RISE_TICKS;
            let has_devices =
                self.devices.device_count > 0 || self.share.degradation_reason() == Some(WithdrawalReason::SlowDisk);
            let usual_latency = (median * MIN_READ_DELAY_RATIO).max(self.last_loop_delay * MIN_DISK_RATIO);
            let delays_reads = has_devices && self.recent_disk_latency >= usual_latency.max(MIN_READ_DELAY);
            let read_delay = if delays_reads { self.recent_disk_latency } else { Duration::ZERO };
            let delay = read_delay.max(min.saturating_sub(2 * self.last_loop_delay) / DISK_DELAY_DIVISOR);
            if (delays_reads || min >= median * MIN_DISK_RATIO) && delay > sample.delay {
                let is_failure = median_delay.is_some() && (is_blocking || min >= MIN_FAILED_DISK_LATENCY);
                sample = Sample { delay, reason: WithdrawalReason::SlowDisk, is_blocking, is_failure, ..sample };
            }
        }

        let is_shared_congestion = sample.reason == WithdrawalReason::SlowNetwork
            && link_delay < find_peer_link_delay(peer_reports) * MIN_LINK_RATIO;
        let receivers = peer_reports.iter().filter_map(FitnessReport::as_receiver).filter(|_| !is_shared_congestion);
        let is_whole =
            |report: &&FitnessReport| matches!(report.find_load_state(), Some(LoadState::Busy | LoadState::Spare));
        let typical_delays =
            peer_reports.iter().filter(is_whole).map(|it| Duration::from_micros(it.typical_delay_us.into()));
        let peers = PeerLoad {
            median_delay: median_delay.unwrap_or_default(),
            typical_delay: compute_median(typical_delays).unwrap_or_default(),
            is_any_shedding: peer_reports.iter().any(|report| report.find_load_state() == Some(LoadState::Slow)),
            needs_relief: peer_reports.iter().any(|report| report.needs_relief),
        };
        self.share.update(sample, receivers, peers, elapsed, now);
    }
}

/// Returns the highest peak of the peers' link delays. Of four or more peers, one may have a fault of its own, and is ignored.
fn find_peer_link_delay(peer_reports: &[FitnessReport]) -> Duration {
    let mut delays_ms = Vec::from_iter(peer_reports.iter().map(|report| report.peak_link_delay_ms));
    delays_ms.sort_unstable();
    let delay_ms = delays_ms.iter().nth_back(usize::from(delays_ms.len() >= 4));
    Duration::from_millis(delay_ms.copied().unwrap_or(0).into())
}

/// Of an even number of delays, it returns the higher middle one. So of three nodes, at most one is above the others' median.
fn compute_median(delays: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut delays = Vec::from_iter(delays);
    delays.sort_unstable();
    delays.get(delays.len() / 2).copied()
}
