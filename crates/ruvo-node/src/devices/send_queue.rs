//! The sends that wait for admission, in the order of their arrival and within each connection's order.
//!
//! A connection is in the queue of the lane of its first waiting send. Its position there is its *turn*: the time at
//! which that send first arrived, even if it was refused then. See `journal/overload.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use prost::Message;
use ruvo_protocol::ShardId;

use super::admission::{Lane, QueuedSends, Work};
use super::decoded_frame::PreparedSend;
use crate::effect::ConnectionId;

/// The least time between the turns of one connection's sends, so that a busy device does not delay the others.
const MIN_TURN_INTERVAL: Duration = Duration::from_millis(10);
/// The memory of a waiting send besides its encoding.
const SEND_OVERHEAD_BYTES: usize = 96;
/// The bounds of the delay that a refusal asks for. A device adds up to as much again.
pub const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);

pub struct SendQueue {
    connections: HashMap<ConnectionId, WaitingSends>,
    lanes: BTreeMap<Lane, LaneQueue>,
    total_bytes: usize,
    max_bytes: usize,
}

/// The connections that wait for one lane, of which there is at least one.
#[derive(Default)]
struct LaneQueue {
    turns: BTreeSet<(Instant, ConnectionId)>,
    /// Of all of their sends.
    work: u64,
}

/// One connection's sends, of which there is at least one.
struct WaitingSends {
    sends: VecDeque<WaitingSend>,
    bytes: usize,
    work: u64,
    /// Its entry in [`SendQueue::lanes`].
    lane: Lane,
    turn: Instant,
}

struct WaitingSend {
    arrived_at: Instant,
    work: Work,
    /// The decoded fields would keep their whole frame in memory.
    encoding: Bytes,
}

impl SendQueue {
    pub fn new(max_bytes: usize) -> Self {
        Self { connections: HashMap::default(), lanes: BTreeMap::new(), total_bytes: 0, max_bytes }
    }

    pub fn list_lanes(&self) -> Vec<Lane> {
        self.lanes.keys().copied().collect()
    }

    pub fn has_waiting_sends(&self, lane: Lane) -> bool {
        self.lanes.contains_key(&lane)
    }

    pub fn measure_lane(&self, lane: Lane) -> QueuedSends {
        let measure = |queue: &LaneQueue| QueuedSends { work: queue.work, connection_count: queue.turns.len() };
        self.lanes.get(&lane).map(measure).unwrap_or_default()
    }

    /// Appends `send`, or returns the retry delay of its refusal.
    ///
    /// Half of the queue is reserved for sends whose turn has come, and for the first send of an empty lane. A connection
    /// may not have more than is free, so a busy device is refused first.
    pub fn push(
        &mut self,
        connection_id: ConnectionId,
        shard_id: ShardId,
        send: &PreparedSend,
        work: Work,
        arrived_at: Instant,
    ) -> Result<(), Duration> {
        let waiting = self.connections.get(&connection_id);
        let (lane, own_bytes) = waiting.map_or((work.select_lane(shard_id), 0), |it| (it.lane, it.bytes));
        let first_turn = self.find_first_turn(lane).map_or(arrived_at, |(turn, _)| turn);
        let limit = if arrived_at <= first_turn { self.max_bytes } else { self.max_bytes / 2 };
        if self.total_bytes + own_bytes >= limit {
            return Err((arrived_at.saturating_duration_since(first_turn) / 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY));
        }
        let waiting = self.connections.entry(connection_id).or_insert_with(|| {
            self.lanes.entry(lane).or_default().turns.insert((arrived_at, connection_id));
            WaitingSends { sends: VecDeque::with_capacity(1), bytes: 0, work: 0, lane, turn: arrived_at }
        });
        let send = WaitingSend { arrived_at, work, encoding: send.encode_to_vec().into() };
        waiting.bytes += send.count_bytes();
        self.total_bytes += send.count_bytes();
        waiting.work += u64::from(work.0);
        self.lanes.entry(lane).or_default().work += u64::from(work.0);
        waiting.sends.push_back(send);
        Ok(())
    }

    /// Returns the connection that is next in `lane`, with its turn.
    pub fn find_first_turn(&self, lane: Lane) -> Option<(Instant, ConnectionId)> {
        self.lanes.get(&lane)?.turns.first().copied()
    }

    /// Removes the first send of a connection that has one. `shard_id` is the connection's current shard.
    pub fn pop(&mut self, connection_id: ConnectionId, shard_id: ShardId, now: Instant) -> (PreparedSend, Work) {
        let mut waiting = self.take_connection(connection_id).expect("the connection has a waiting send");
        let send = waiting.sends.pop_front().expect("WaitingSends is not empty");
        waiting.bytes -= send.count_bytes();
        waiting.work -= u64::from(send.work.0);
        if let Some(next) = waiting.sends.front() {
            waiting.lane = next.work.select_lane(shard_id);
            waiting.turn = next.arrived_at.max(now.min(waiting.turn + MIN_TURN_INTERVAL));
            self.total_bytes += waiting.bytes;
            let queue = self.lanes.entry(waiting.lane).or_default();
            queue.turns.insert((waiting.turn, connection_id));
            queue.work += waiting.work;
            self.connections.insert(connection_id, waiting);
        }
        (PreparedSend::decode(send.encoding).expect("push encoded it"), send.work)
    }

    /// Drops the connection's sends, and returns its turn if it had any.
    pub fn remove_connection(&mut self, connection_id: ConnectionId) -> Option<Instant> {
        self.take_connection(connection_id).map(|waiting| waiting.turn)
    }

    fn take_connection(&mut self, connection_id: ConnectionId) -> Option<WaitingSends> {
        let waiting = self.connections.remove(&connection_id)?;
        let queue = self.lanes.get_mut(&waiting.lane).expect("a waiting connection has a turn");
        queue.turns.remove(&(waiting.turn, connection_id));
        queue.work -= waiting.work;
        if queue.turns.is_empty() {
            self.lanes.remove(&waiting.lane);
        }
        self.total_bytes -= waiting.bytes;
        Some(waiting)
    }
}

impl WaitingSend {
    fn count_bytes(&self) -> usize {
        self.encoding.len() + SEND_OVERHEAD_BYTES
    }
}

#[cfg(test)]
mod tests {
    use ruvo_protocol::wire::Send;

    use super::*;

    const SHARD_ID: ShardId = ShardId(0);
    const LANE: Lane = Lane::Small(SHARD_ID);

    fn push_send(
        queue: &mut SendQueue,
        number: u64,
        recipient_count: usize,
        arrived_at: Instant,
    ) -> Result<(), Duration> {
        let send = PreparedSend::new(Send { body: vec![0; 1_000].into(), ..Send::default() });
        queue.push(ConnectionId(number), SHARD_ID, &send, Work::new(recipient_count, 0, 0), arrived_at)
    }

    fn drain_lane(queue: &mut SendQueue, lane: Lane, now: Instant) -> Vec<u64> {
        let pop_next = || {
            let (_, connection_id) = queue.find_first_turn(lane)?;
            queue.pop(connection_id, SHARD_ID, now);
            Some(connection_id.0)
        };
        std::iter::from_fn(pop_next).collect()
    }

    #[test]
    fn sends_leave_in_order_of_arrival_unless_their_device_is_busy() {
        let (mut queue, start) = (SendQueue::new(1 << 20), Instant::now());
        for (number, arrival_ms) in [(9, 0), (9, 0), (9, 0), (9, 0), (1, 5), (2, 25), (1, 100), (3, 110)] {
            push_send(&mut queue, number, 2, start + Duration::from_millis(arrival_ms)).unwrap();
        }
        assert_eq!(drain_lane(&mut queue, LANE, start + Duration::from_secs(1)), [9, 1, 9, 9, 2, 9, 1, 3]);
        assert_eq!(queue.total_bytes, 0);
    }

    #[test]
    fn large_send_delays_only_the_later_sends_of_its_connection() {
        let (mut queue, now) = (SendQueue::new(1 << 20), Instant::now());
        for (number, recipient_count) in [(1, 2), (1, 5_000), (1, 2), (2, 2)] {
            push_send(&mut queue, number, recipient_count, now).unwrap();
        }
        assert_eq!(
            [LANE, Lane::Large, LANE].map(|lane| drain_lane(&mut queue, lane, now)),
            [vec![1, 2], vec![1], vec![1]]
        );
    }

    #[test]
    fn refused_send_returns_ahead_of_later_ones() {
        let (mut queue, start) = (SendQueue::new(20_000), Instant::now());
        let get_arrival = |number| start + Duration::from_millis(100 * number);
        let push_next = |number| push_send(&mut queue, number, 2, get_arrival(number)).err().map(|it| (number, it));
        assert_eq!((0..).find_map(push_next), Some((10, Duration::from_millis(500))));
        drain_lane(&mut queue, LANE, get_arrival(11));
        assert_eq!((11..).find(|&number| push_send(&mut queue, number, 2, get_arrival(number)).is_err()), Some(21));
        push_send(&mut queue, 10, 2, get_arrival(10)).unwrap();
        assert_eq!(drain_lane(&mut queue, LANE, get_arrival(22)), Vec::from_iter(10..21));
    }

    #[test]
    fn busy_connection_is_refused_first() {
        let (mut queue, now) = (SendQueue::new(100_000), Instant::now());
        while push_send(&mut queue, 1, 2, now).is_ok() {}
        assert!(queue.total_bytes <= 51_000 && push_send(&mut queue, 2, 2, now).is_ok());
    }
}
