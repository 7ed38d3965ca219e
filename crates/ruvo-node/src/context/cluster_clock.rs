//! The Unix time that a node gives to devices and applies to tokens: the median of its own and its peers' clocks.
//!
//! Each clock is kept as its offset from this node's monotonic clock, so a reading stays valid while its peer is down.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ruvo_controller::ClusterMap;
use ruvo_protocol::{NodeId, Now};

use super::Context;
use crate::peer_wire::{ClockReading, PeerFrame, peer_message};

/// How often replication peers get a reading, which replaces one that was delayed.
const READING_INTERVAL: Duration = Duration::from_secs(5);
/// The same while the node knows too few clocks to outvote its own.
const REQUEST_INTERVAL: Duration = Duration::from_millis(200);
/// All peers get a reading at once if the own clock is set by more than this.
const MAX_UNANNOUNCED_STEP_MS: u64 = 250;

/// The known clocks.
pub struct ClusterClock {
    origin: Instant,
    peers: BTreeMap<NodeId, PeerOffsets>,
    /// The offsets of up to two forgotten peers. They only decide between the own clock and that of a single peer.
    former_peers: BTreeMap<NodeId, i64>,
    /// The median is the own offset, limited to this range.
    median_range_ms: (i64, i64),
    /// The own offset in the last reading for all peers, or `None` if one of them has got another since.
    announced_offset_ms: Option<i64>,
    last_reading_at: Instant,
}

/// The fields of [`ClockReading`], as offsets.
struct PeerOffsets {
    own_ms: i64,
    median_ms: Option<i64>,
}

impl ClusterClock {
    pub fn new(now: Now) -> Self {
        Self {
            origin: now.instant,
            peers: BTreeMap::new(),
            former_peers: BTreeMap::new(),
            median_range_ms: (i64::MIN, i64::MAX),
            announced_offset_ms: Some(0_i64.saturating_add_unsigned(now.wall_time_ms)),
            last_reading_at: now.instant,
        }
    }

    pub fn estimate_time_ms(&self, now: Now) -> u64 {
        let (min_offset_ms, max_offset_ms) = self.median_range_ms;
        let offset_ms = self.compute_offset_ms(now.wall_time_ms, now).clamp(min_offset_ms, max_offset_ms);
        self.compute_elapsed_ms(now).saturating_add_signed(offset_ms)
    }

    /// Records `reading`, and returns the answer to it, if it needs one.
    fn handle_reading(&mut self, node_id: NodeId, reading: ClockReading, now: Now) -> Option<ClockReading> {
        let is_changed = self.record_reading(node_id, reading, now);
        (is_changed || reading.needs_answer).then(|| self.build_reading(is_changed, now))
    }

    /// Returns whether `reading` contradicts the last one of `node_id`. Either of the two may be the later one.
    fn record_reading(&mut self, node_id: NodeId, reading: ClockReading, now: Now) -> bool {
        let own_ms = self.compute_offset_ms(reading.wall_time_ms, now);
        let median_ms = reading.median_time_ms.map(|time_ms| self.compute_offset_ms(time_ms, now));
        let previous = self.peers.insert(node_id, PeerOffsets { own_ms, median_ms });
        self.update_median_range();
        previous.is_some_and(|previous| previous.own_ms.abs_diff(own_ms) > MAX_UNANNOUNCED_STEP_MS)
    }

    pub fn forget_peer(&mut self, node_id: NodeId) {
        self.former_peers.extend(self.peers.remove(&node_id).map(|peer| (node_id, peer.own_ms)));
        if self.former_peers.len() > 2 {
            self.former_peers.pop_first();
        }
        self.update_median_range();
    }

    /// Forgets the nodes that `map` has removed. Their frames are ignored, so nothing would correct a wrong reading.
    pub fn forget_removed_peers(&mut self, map: &ClusterMap) {
        for node_id in Vec::from_iter(self.peers.keys().copied().filter(|&node_id| map.has_removed(node_id))) {
            self.forget_peer(node_id);
        }
    }

    fn build_reading(&mut self, needs_answer: bool, now: Now) -> ClockReading {
        // The clock may be set back to the announced offset before the next tick sees this one.
        if !self.is_offset_announced(now) {
            self.announced_offset_ms = None;
        }
        let median_time_ms = self.has_median().then(|| self.estimate_time_ms(now));
        ClockReading { wall_time_ms: now.wall_time_ms, median_time_ms, needs_answer }
    }

    fn is_offset_announced(&self, now: Now) -> bool {
        let offset_ms = self.compute_offset_ms(now.wall_time_ms, now);
        self.announced_offset_ms.is_some_and(|announced_ms| announced_ms.abs_diff(offset_ms) <= MAX_UNANNOUNCED_STEP_MS)
    }

    fn has_median(&self) -> bool {
        self.peers.len() >= 2
    }

    fn update_median_range(&mut self) {
        let mut offsets_ms: Vec<_> = self.peers.values().map(|peer| peer.own_ms).collect();
        if offsets_ms.len() == 1 {
            // The peer's median or a third clock decides. Without either, an early time does less harm than a late one.
            let third_ms =
                self.former_peers.iter().find(|(node_id, _)| !self.peers.contains_key(node_id)).map(|it| *it.1);
            offsets_ms.extend(self.peers.values().map(|peer| peer.median_ms.or(third_ms).unwrap_or(i64::MIN)));
        }
        offsets_ms.sort_unstable();
        self.median_range_ms = match offsets_ms.len() {
            0 => (i64::MIN, i64::MAX),
            count => (offsets_ms[(count - 1) / 2], offsets_ms[count / 2]),
        };
    }

    fn compute_elapsed_ms(&self, now: Now) -> u64 {
        now.instant.saturating_duration_since(self.origin).as_millis() as u64
    }

    fn compute_offset_ms(&self, time_ms: u64, now: Now) -> i64 {
        0_i64.saturating_add_unsigned(time_ms).saturating_sub_unsigned(self.compute_elapsed_ms(now))
    }
}

impl Context {
    /// Returns the Unix time in milliseconds. One wrong clock does not affect it.
    pub fn estimate_cluster_time_ms(&self) -> u64 {
        self.cluster_clock.estimate_time_ms(self.now)
    }

    /// Call it also for a frame whose other messages are ignored: a clock is valid in any history.
    pub fn handle_clock_readings(&mut self, source: NodeId, frame: &PeerFrame) {
        for message in &frame.messages {
            if let Some(peer_message::Kind::ClockReading(reading)) = message.kind
                && let Some(answer) = self.cluster_clock.handle_reading(source, reading, self.now)
            {
                self.output.send_to_peer(source, peer_message::Kind::ClockReading(answer));
            }
        }
    }

    pub fn send_clock_reading(&mut self, node_id: NodeId) {
        let reading = self.cluster_clock.build_reading(!self.cluster_clock.peers.contains_key(&node_id), self.now);
        self.output.send_to_peer(node_id, peer_message::Kind::ClockReading(reading));
    }

    pub fn send_due_clock_readings(&mut self) {
        let (clock, now) = (&mut self.cluster_clock, self.now);
        let interval = if clock.has_median() { READING_INTERVAL } else { REQUEST_INTERVAL };
        let node_ids: Vec<_> = if !clock.is_offset_announced(now) {
            clock.announced_offset_ms = Some(clock.compute_offset_ms(now.wall_time_ms, now));
            clock.peers.keys().copied().collect()
        } else if now.instant >= clock.last_reading_at + interval {
            clock.last_reading_at = now.instant;
            self.replication.list_peers().collect()
        } else {
            return;
        };
        node_ids.into_iter().for_each(|node_id| self.send_clock_reading(node_id));
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use ruvo_controller::{NodeState, Policy};
    use ruvo_protocol::ClusterId;
    use ruvo_storage::SimulatedDisk;

    use super::*;
    use crate::peer_wire::PeerMessage;
    use crate::routing::build_nodes;
    use crate::{Effect, Node, NodeConfig};

    const TIME_MS: u64 = 1_800_000_000_000;
    const DAY_MS: u64 = 86_400_000;

    /// Returns the estimate 1 s after the peers' `(wall_time_ms, median_time_ms)` arrived, minus that second.
    fn estimate_time_ms(wall_time_ms: u64, readings: &[(u64, Option<u64>)]) -> u64 {
        let now = Now { instant: Instant::now(), wall_time_ms };
        let mut clock = ClusterClock::new(now);
        for (node_id, &(wall_time_ms, median_time_ms)) in (1..).zip(readings) {
            clock.record_reading(
                NodeId(node_id),
                ClockReading { wall_time_ms, median_time_ms, needs_answer: false },
                now,
            );
        }
        let later = Now { instant: now.instant + Duration::from_secs(1), wall_time_ms: wall_time_ms + 1_000 };
        clock.estimate_time_ms(later) - 1_000
    }

    fn open_node(now: Now) -> Node {
        let (nodes, retention) = (build_nodes(3, |index| index), Duration::from_secs(1));
        let cluster_map = ClusterMap::new(ClusterId([0; 16]), retention, [0; 32], nodes, Policy::default());
        let config = NodeConfig { node_id: NodeId(0), cluster_map, options: Default::default() };
        Node::open(config, SimulatedDisk::new(0).open().unwrap(), now, [0; 32]).unwrap()
    }

    /// Returns a frame with a reading of `TIME_MS`.
    fn build_frame(needs_answer: bool) -> PeerFrame {
        let reading = ClockReading { wall_time_ms: TIME_MS, median_time_ms: None, needs_answer };
        let messages = vec![PeerMessage { kind: Some(peer_message::Kind::ClockReading(reading)) }];
        PeerFrame { messages, ..PeerFrame::default() }
    }

    /// Ends a round of `node`, and returns the `wall_time_ms` of each reading for node 1.
    fn list_sent_times(node: &mut Node, now: Now) -> Vec<u64> {
        node.flush(now).unwrap();
        let frames = std::iter::from_fn(|| node.poll_effect()).filter_map(|effect| match effect {
            Effect::SendToPeer { node_id: NodeId(1), frame } => Some(PeerFrame::decode(frame).unwrap()),
            _ => None,
        });
        let times = frames.flat_map(|frame| frame.messages).filter_map(|message| match message.kind {
            Some(peer_message::Kind::ClockReading(reading)) => Some(reading.wall_time_ms),
            _ => None,
        });
        times.collect()
    }

    #[test]
    fn reading_from_a_jump_between_two_ticks_is_replaced_at_the_next_tick() {
        let now = Now { instant: Instant::now(), wall_time_ms: TIME_MS };
        let (mut node, wrong_now) = (open_node(now), Now { wall_time_ms: TIME_MS + DAY_MS, ..now });
        node.handle_peer_frame(NodeId(1), build_frame(true).encode_to_vec().into(), wrong_now);
        assert_eq!(list_sent_times(&mut node, wrong_now), [TIME_MS + DAY_MS]);
        node.handle_timeout(now);
        assert_eq!(list_sent_times(&mut node, now), [TIME_MS]);

        let later = Now { instant: now.instant + Duration::from_millis(100), wall_time_ms: TIME_MS + 100 };
        node.handle_timeout(later);
        assert!(list_sent_times(&mut node, later).is_empty());
    }

    #[test]
    fn one_wrong_clock_does_not_change_the_time() {
        for wrong_time_ms in [0, TIME_MS - DAY_MS, TIME_MS + DAY_MS, u64::MAX - 1_000] {
            for peer_count in 2..6 {
                let mut readings = vec![(TIME_MS, None); peer_count];
                assert_eq!(estimate_time_ms(wrong_time_ms, &readings), TIME_MS);
                readings[0] = (wrong_time_ms, Some(wrong_time_ms));
                assert_eq!(estimate_time_ms(TIME_MS, &readings), TIME_MS);
            }
            assert_eq!(estimate_time_ms(wrong_time_ms, &[(TIME_MS, Some(TIME_MS))]), TIME_MS);
            assert_eq!(estimate_time_ms(TIME_MS, &[(wrong_time_ms, Some(TIME_MS))]), TIME_MS);
        }
    }

    #[test]
    fn readings_of_removed_nodes_do_not_count() {
        let now = Now { instant: Instant::now(), wall_time_ms: TIME_MS };
        let (mut clock, nodes) = (ClusterClock::new(now), build_nodes(6, |index| index % 3));
        let mut map = ClusterMap::new(ClusterId([0; 16]), Duration::from_secs(1), [0; 32], nodes, Policy::default());
        for node in &mut map.nodes[..3] {
            let reading = ClockReading { wall_time_ms: TIME_MS + DAY_MS, ..ClockReading::default() };
            clock.record_reading(node.node_id, reading, now);
            node.state = NodeState::Removed;
        }
        clock.forget_removed_peers(&map);
        assert_eq!(clock.estimate_time_ms(now), TIME_MS);
    }

    #[test]
    fn overtaken_readings_from_before_a_correction_are_replaced_in_one_round_trip() {
        let now = Now { instant: Instant::now(), wall_time_ms: TIME_MS };
        let mut clock = ClusterClock::new(now);
        for peer_id in [1, 2].map(NodeId) {
            let mut peer = ClusterClock::new(now);
            let overtaken_reading = peer.build_reading(false, Now { wall_time_ms: TIME_MS + DAY_MS, ..now });
            assert_eq!(clock.handle_reading(peer_id, peer.build_reading(false, now), now), None);
            let request = clock.handle_reading(peer_id, overtaken_reading, now).unwrap();
            let answer = peer.handle_reading(NodeId(0), request, now).unwrap();
            let request = clock.handle_reading(peer_id, answer, now).unwrap();
            assert_eq!(clock.estimate_time_ms(now), TIME_MS);
            let answer = peer.handle_reading(NodeId(0), request, now).unwrap();
            assert_eq!(clock.handle_reading(peer_id, answer, now), None);
        }
    }

    #[test]
    fn readings_count_although_the_map_lacks_the_recovery_that_their_frames_name() {
        let now = Now { instant: Instant::now(), wall_time_ms: TIME_MS + DAY_MS };
        let mut node = open_node(now);
        let frame = PeerFrame { recovery_id: 7, ..build_frame(false) };
        (1..3).for_each(|peer_id| node.handle_peer_frame(NodeId(peer_id), frame.encode_to_vec().into(), now));
        assert_eq!(node.context().estimate_cluster_time_ms(), TIME_MS);
    }

    #[test]
    fn a_forgotten_peer_decides_between_two_clocks() {
        let now = Now { instant: Instant::now(), wall_time_ms: TIME_MS - DAY_MS };
        let mut clock = ClusterClock::new(now);
        for peer_id in [1, 2].map(NodeId) {
            clock.record_reading(peer_id, ClockReading { wall_time_ms: TIME_MS, ..ClockReading::default() }, now);
        }
        clock.forget_peer(NodeId(1));
        assert_eq!(clock.estimate_time_ms(now), TIME_MS);
    }

    #[test]
    fn the_earlier_of_only_two_known_clocks_applies() {
        assert_eq!(estimate_time_ms(TIME_MS + DAY_MS, &[(TIME_MS, None)]), TIME_MS);
        assert_eq!(estimate_time_ms(TIME_MS, &[(TIME_MS + DAY_MS, None)]), TIME_MS);
    }
}
