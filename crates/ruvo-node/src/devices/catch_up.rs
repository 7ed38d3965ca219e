//! Decides which connections read their next page from the store.
//!
//! A returning device receives no live envelope before it has caught up, so a short catch-up is as urgent as live
//! traffic. Backlogs are not, and get the time that the event loop has to spare. See `journal/reconnect-storms.md`
//! and `journal/backlog-drain.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ruvo_shard::Page;

use super::backlog_pacer::BacklogPacer;
use crate::effect::ConnectionId;

/// A catch-up of at most this many envelopes needs a page or two, and is urgent.
const MAX_URGENT_COUNT: u64 = 256;
/// A catch-up with a live envelope behind it counts as this many times shorter.
const LIVE_TRAFFIC_FACTOR: u64 = 32;
/// One in this many pages of backlogs goes to the one that has waited longest, and the others to the shortest.
const OLDEST_BACKLOG_PERIOD: u64 = 4;
/// The pages of each priority that are being read or wait to be written. This bounds the memory of catch-up.
const MAX_PAGE_COUNTS: [usize; 2] = [24, 3];
/// A backlog's page is this many times `page_bytes`, and one starts per round. A connection reads one page at a time, so
/// with smaller pages the last few backlogs would wait for rounds instead of for the CPU.
const BACKLOG_PAGE_FACTOR: usize = 3;
/// Backlogs wait while the rounds take longer than this. A delivery passes about eight rounds.
const MAX_ROUND_TIME: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
enum Priority {
    Urgent,
    Backlog,
}

/// The connections whose next envelopes are in the store. Urgent ones take turns, and shorter backlogs precede longer ones.
pub struct CatchUpQueue {
    /// By priority, and by the time of the request.
    waiting_ids: [BTreeSet<(Instant, ConnectionId)>; 2],
    /// The waiting backlogs again, by their weighted number of envelopes.
    backlogs_by_length: BTreeSet<(u64, ConnectionId)>,
    started_backlog_page_count: u64,
    page_counts: [usize; 2],
    states: BTreeMap<ConnectionId, State>,
    /// Read, and not yet written to their connections.
    pages: Vec<(ConnectionId, Page)>,
    /// A moving average over about four rounds.
    round_time: Duration,
    pacer: BacklogPacer,
}

#[derive(Clone, Copy)]
enum State {
    Waiting { priority: Priority, requested_at: Instant, weighted_count: u64 },
    Reading(Priority),
}

impl CatchUpQueue {
    pub fn new(now: Instant) -> Self {
        let (waiting_ids, page_counts, states, pages, round_time) = Default::default();
        Self {
            waiting_ids,
            backlogs_by_length: BTreeSet::new(),
            started_backlog_page_count: 0,
            page_counts,
            states,
            pages,
            round_time,
            pacer: BacklogPacer::new(now),
        }
    }

    /// Queues a connection that is `remaining_count` envelopes behind its mailbox or promotes it, unless its page is being
    /// read.
    pub fn request_page(
        &mut self,
        connection_id: ConnectionId,
        remaining_count: u64,
        has_live_traffic: bool,
        now: Instant,
    ) {
        let weighted_count = remaining_count.div_ceil(if has_live_traffic { LIVE_TRAFFIC_FACTOR } else { 1 });
        let priority = if weighted_count <= MAX_URGENT_COUNT { Priority::Urgent } else { Priority::Backlog };
        if matches!(self.states.get(&connection_id), Some(State::Reading(_))) {
            return;
        }
        let requested_at = self.remove_from_queues(connection_id).unwrap_or(now);
        self.states.insert(connection_id, State::Waiting { priority, requested_at, weighted_count });
        self.waiting_ids[priority as usize].insert((requested_at, connection_id));
        if matches!(priority, Priority::Backlog) {
            self.backlogs_by_length.insert((weighted_count, connection_id));
        }
    }

    /// Returns the connections that read a page in this round, each with the page's size as a multiple of `page_bytes`.
    /// Each read lasts until [`Self::finish_page_read`].
    pub fn start_page_reads(&mut self, now: Instant) -> Vec<(ConnectionId, usize)> {
        let urgent_ids = std::iter::from_fn(|| self.start_page_read(Priority::Urgent));
        let mut page_reads: Vec<_> = urgent_ids.map(|connection_id| (connection_id, 1)).collect();
        if now >= self.compute_backlog_page_time(now)
            && let Some(connection_id) = self.start_page_read(Priority::Backlog)
        {
            page_reads.push((connection_id, BACKLOG_PAGE_FACTOR));
            self.pacer.record_page(now);
            self.started_backlog_page_count += 1;
        }
        page_reads
    }

    /// Whether the connection waits for a page.
    pub fn has_connection(&self, connection_id: ConnectionId) -> bool {
        self.states.contains_key(&connection_id)
    }

    pub fn finish_page_read(&mut self, connection_id: ConnectionId) {
        if let Some(State::Reading(priority)) = self.states.remove(&connection_id) {
            self.page_counts[priority as usize] -= 1;
        }
    }

    pub fn add_page(&mut self, connection_id: ConnectionId, page: Page) {
        self.pages.push((connection_id, page));
    }

    pub fn take_pages(&mut self) -> Vec<(ConnectionId, Page)> {
        std::mem::take(&mut self.pages)
    }

    pub fn record_round_time(&mut self, round_time: Duration) {
        self.round_time = (self.round_time * 3 + round_time) / 4;
    }

    /// Records the time from the submission of a send until its acceptance.
    pub fn record_commit_time(&mut self, commit_time: Duration, now: Instant) {
        self.pacer.record_commit_time(commit_time, now);
    }

    /// Returns when the next page may start, unless that needs the result of another, which starts a round.
    pub fn find_page_deadline(&self, now: Instant) -> Option<Instant> {
        let can_start =
            |index: usize| !self.waiting_ids[index].is_empty() && self.page_counts[index] < MAX_PAGE_COUNTS[index];
        if can_start(Priority::Urgent as usize) {
            return Some(now);
        }
        can_start(Priority::Backlog as usize).then(|| self.compute_backlog_page_time(now).max(now))
    }

    /// Returns the time of the connection's request, if it was waiting. The caller replaces its state.
    fn remove_from_queues(&mut self, connection_id: ConnectionId) -> Option<Instant> {
        let &State::Waiting { priority, requested_at, weighted_count } = self.states.get(&connection_id)? else {
            return None;
        };
        self.waiting_ids[priority as usize].remove(&(requested_at, connection_id));
        self.backlogs_by_length.remove(&(weighted_count, connection_id));
        Some(requested_at)
    }

    fn compute_backlog_page_time(&self, now: Instant) -> Instant {
        self.pacer.find_page_time(self.round_time > MAX_ROUND_TIME, now)
    }

    fn start_page_read(&mut self, priority: Priority) -> Option<ConnectionId> {
        let index = priority as usize;
        if self.page_counts[index] == MAX_PAGE_COUNTS[index] {
            return None;
        }
        let connection_id = match priority {
            Priority::Backlog if !self.started_backlog_page_count.is_multiple_of(OLDEST_BACKLOG_PERIOD) => {
                self.backlogs_by_length.first()?.1
            }
            _ => self.waiting_ids[index].first()?.1,
        };
        self.remove_from_queues(connection_id);
        self.states.insert(connection_id, State::Reading(priority));
        self.page_counts[index] += 1;
        Some(connection_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::devices::backlog_pacer::MAX_PAGE_INTERVAL;

    fn queue_backlogs(backlog_count: u64, now: Instant) -> CatchUpQueue {
        let mut queue = CatchUpQueue::new(now);
        (0..backlog_count).for_each(|number| queue.request_page(ConnectionId(number), 2_000, false, now));
        queue
    }

    fn start_page_reads(queue: &mut CatchUpQueue, now: Instant) -> Vec<u64> {
        queue.start_page_reads(now).into_iter().map(|(connection_id, _)| connection_id.0).collect()
    }

    #[test]
    fn long_rounds_slow_backlogs_but_not_urgent_catch_ups() {
        let now = Instant::now();
        let mut queue = queue_backlogs(100, now);
        assert_eq!(start_page_reads(&mut queue, now), [0]);
        queue.record_round_time(10 * MAX_ROUND_TIME);
        queue.request_page(ConnectionId(100), MAX_URGENT_COUNT, false, now);
        assert_eq!(start_page_reads(&mut queue, now), [100]);
        assert_eq!(start_page_reads(&mut queue, now + MAX_PAGE_INTERVAL), [1]);
    }

    #[test]
    fn sends_space_the_pages_of_backlogs_but_not_urgent_ones() {
        let now = Instant::now();
        let mut queue = queue_backlogs(100, now);
        assert_eq!(start_page_reads(&mut queue, now), [0]);
        assert_eq!(queue.find_page_deadline(now), Some(now));

        queue.record_commit_time(Duration::from_millis(30), now);
        let deadline = queue.find_page_deadline(now).unwrap();
        assert!(deadline > now);
        queue.request_page(ConnectionId(100), MAX_URGENT_COUNT, false, now);
        assert_eq!(queue.find_page_deadline(now), Some(now));
        assert_eq!(start_page_reads(&mut queue, now), [100]);
        assert_eq!(start_page_reads(&mut queue, deadline), [1]);
    }

    #[test]
    fn promoted_connection_reads_one_page() {
        let now = Instant::now();
        let mut queue = queue_backlogs(3, now);
        queue.request_page(ConnectionId(1), 2_001, true, now);
        assert_eq!(start_page_reads(&mut queue, now), [1, 0]);
        queue.request_page(ConnectionId(0), 2_001, true, now);
        assert_eq!(start_page_reads(&mut queue, now), [2]);
    }

    #[test]
    fn long_catch_up_with_live_traffic_gets_three_of_four_pages_however_long_other_backlogs_have_waited() {
        let now = Instant::now();
        let mut queue = queue_backlogs(100, now);
        let now = now + Duration::from_secs(10);
        let read_next_page = |_| {
            queue.request_page(ConnectionId(100), 20_000, true, now);
            let numbers = start_page_reads(&mut queue, now);
            numbers.iter().for_each(|&number| queue.finish_page_read(ConnectionId(number)));
            numbers
        };
        assert_eq!((0..8).flat_map(read_next_page).collect::<Vec<_>>(), [0, 100, 100, 100, 1, 100, 100, 100]);
    }

    #[test]
    fn pages_in_progress_are_limited() {
        let now = Instant::now();
        let mut queue = queue_backlogs(100, now);
        assert_eq!((0..10).flat_map(|_| start_page_reads(&mut queue, now)).collect::<Vec<_>>(), [0, 1, 2]);
        queue.finish_page_read(ConnectionId(0));
        assert_eq!(start_page_reads(&mut queue, now), [3]);
    }
}
