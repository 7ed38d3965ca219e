//! A leader moves the stalled queues of its outbox to backlogs in the store, and loads their pages for `forwarding`.
//!
//! A backlog forwards two kinds of pages. It may send one for each that it gains, which is the rate of the live traffic.
//! The *paced* ones shorten it: one at a time, at the rate that the destination's node divides among its sources.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use ruvo_protocol::ShardId;
use ruvo_shard::format::{ForwardAck, SpillOutbox, command};
use ruvo_shard::{Backlog, BacklogPages};

use super::ShardsView;
use crate::effect::{Effect, FileReader, JobOutput};
use crate::timing::{MIN_STREAM_RETRY_TIMEOUT, QUEUE_STALL_TICK_COUNT, TICK_INTERVAL};

/// A backlog loads no further page while it has this much in memory.
const MAX_LOADED_BYTES: u64 = 4 << 20;
/// Bounds `BacklogReader::unpaced_page_count`.
const MAX_UNPACED_PAGE_COUNT: u64 = 32;
/// Bounds the pause that a destination asks for.
const MAX_PAUSE: Duration = Duration::from_secs(10);

/// The readers of one leader, by backlog ID.
pub type BacklogReaders = BTreeMap<u64, BacklogReader>;

pub struct BacklogReader {
    /// The backlog's pages at the last update.
    page_numbers: Range<u64>,
    /// The ID of the read in progress, and whether its pages are paced.
    read: Option<(u64, bool)>,
    /// The last paced page that was read.
    paced_page_number: Option<u64>,
    /// When the next paced page is due; `None` before the destination's first answer.
    resume_at: Option<Instant>,
    /// The pages that the backlog has gained since that answer, less those that it has forwarded for them.
    unpaced_page_count: u64,
    /// The first page whose completion is not submitted.
    unanswered_page_number: u64,
    /// Since when the completion of the first page has been submitted and not applied.
    submitted_at: Option<Instant>,
}

/// The state that all backlogs from and to one node share.
pub struct BacklogTraffic {
    last_read_id: u64,
    /// The time by which the paced pages that the node has received fit into its rate.
    idle_at: Instant,
}

impl BacklogTraffic {
    pub fn new(now: Instant) -> Self {
        Self { last_read_id: 0, idle_at: now }
    }

    /// Counts a page that takes `duration` at the node's rate, and returns the pause of its source. A source resumes only
    /// at a tick, so it may be that far ahead.
    fn schedule_page(&mut self, duration: Duration, now: Instant) -> Duration {
        let delay = MAX_PAUSE.min(self.idle_at.saturating_duration_since(now).saturating_add(duration));
        self.idle_at = now + delay;
        delay.saturating_sub(TICK_INTERVAL)
    }
}

impl BacklogReader {
    fn new(page_numbers: Range<u64>) -> Self {
        Self {
            page_numbers,
            read: None,
            paced_page_number: None,
            resume_at: None,
            unpaced_page_count: 0,
            unanswered_page_number: 0,
            submitted_at: None,
        }
    }

    /// Follows the backlog's `page_numbers`, and makes the completions due again that may have been lost.
    fn update(&mut self, page_numbers: Range<u64>, now: Instant) {
        let (first_page_number, previous) =
            (page_numbers.start, std::mem::replace(&mut self.page_numbers, page_numbers));
        if self.resume_at.is_some() {
            let gained_count = self.page_numbers.end - previous.end;
            self.unpaced_page_count = MAX_UNPACED_PAGE_COUNT.min(self.unpaced_page_count + gained_count);
        }
        if first_page_number != previous.start {
            self.submitted_at = None;
        }
        if self.unanswered_page_number <= first_page_number
            || now >= *self.submitted_at.get_or_insert(now) + MIN_STREAM_RETRY_TIMEOUT
        {
            (self.unanswered_page_number, self.submitted_at) = (first_page_number, None);
        }
    }

    /// Returns the number of pages to read now, and whether they are paced.
    fn plan_read(&self, backlog: &Backlog, now: Instant) -> Option<(u64, bool)> {
        if self.read.is_some() || backlog.count_loaded_bytes() >= MAX_LOADED_BYTES {
            None
        } else if self.paced_page_number < Some(self.unanswered_page_number)
            && self.resume_at.is_none_or(|resume_at| now >= resume_at)
        {
            Some((1, true))
        } else {
            (self.unpaced_page_count > 0).then_some((self.unpaced_page_count, false))
        }
    }
}

impl ShardsView<'_> {
    /// Spills the stalled queues, and continues the backlogs whose pause has ended. Call it at every tick.
    pub fn check_backlogs(&mut self) {
        let mut shard_ids = Vec::new();
        for (&shard_id, replica) in &mut self.state.replicas {
            replica.shard.outbox_mut().count_tick();
            // A shard without a branch ignores the commands of backlogs.
            if replica.is_forwarding() && replica.shard.history_position().is_some() {
                shard_ids.push(shard_id);
            }
        }
        for shard_id in shard_ids {
            self.spill_stalled_queues(shard_id);
            self.advance_backlogs(shard_id, |_| true);
        }
    }

    /// Forwards the pages of a read, unless its reader has ended.
    pub fn handle_backlog_pages(&mut self, shard_id: ShardId, read_id: u64, pages: BacklogPages) {
        let Some(replica) = self.state.replicas.get_mut(&shard_id) else { return };
        let backlog_id = pages.backlog_id();
        let Some(reader) = replica.backlog_readers.get_mut(&backlog_id) else { return };
        let Some((_, is_paced)) = reader.read.take_if(|(id, _)| *id == read_id) else { return };
        if !is_paced {
            reader.unpaced_page_count -= pages.page_count();
        }
        self.context.counters.backlog_page_count += pages.page_count();
        replica.shard.add_backlog_pages(pages, is_paced);
        self.forward_new_items(shard_id);
        self.advance_backlogs(shard_id, |backlog| backlog.id() == backlog_id);
    }

    /// Handles the answer to a page of the backlog that has `destination_hash`.
    pub(super) fn handle_backlog_answer(&mut self, shard_id: ShardId, destination_hash: u64, ack: &ForwardAck) {
        let replica = self.state.get_replica_mut(shard_id);
        let Some(id) = replica.shard.outbox().backlogs().find_backlog(destination_hash).map(Backlog::id) else {
            return;
        };
        let Some(reader) = replica.backlog_readers.get_mut(&id) else { return };
        let resume_at = self.context.now.instant + MAX_PAUSE.min(Duration::from_millis(ack.pause_ms.into()));
        reader.resume_at = reader.resume_at.max(Some(resume_at));
        replica.shard.record_backlog_answer(ack);
        self.advance_backlogs(shard_id, |backlog| backlog.id() == id);
    }

    /// Counts a received page with `cost`, and returns the pause of its source in milliseconds.
    pub(super) fn schedule_backlog_page(&mut self, cost: u64) -> u32 {
        if cost == 0 {
            return 0;
        }
        let duration =
            Duration::from_micros(cost.saturating_mul(1_000_000) / self.context.options.backlog_bytes_per_second);
        self.state.backlog_traffic.schedule_page(duration, self.context.now.instant).as_millis() as u32
    }

    fn spill_stalled_queues(&mut self, shard_id: ShardId) {
        let (outbox, options) = (self.state.get_replica(shard_id).shard.outbox(), &self.context.options);
        let mut queues: Vec<_> = outbox.list_stalled_queues(QUEUE_STALL_TICK_COUNT).collect();
        // An operation may be in several queues.
        let stalled_bytes = outbox.total_bytes().min(queues.iter().map(|queue| queue.bytes).sum());
        if stalled_bytes < options.backlog_start_bytes {
            queues.retain(|queue| queue.follows_backlog && queue.bytes >= options.backlog_page_bytes);
        }
        // What arrives until the command is applied then fits into the same page.
        let max_page_bytes = options.backlog_page_bytes.saturating_mul(2);
        for queue in queues {
            let command = SpillOutbox { range: Some(queue.range.into()), max_page_bytes };
            self.submit_backlog_command(shard_id, command::Kind::SpillOutbox(command));
        }
    }

    /// Submits the completions of the selected backlogs' answered pages, and starts the reads that are due.
    fn advance_backlogs(&mut self, shard_id: ShardId, is_selected: impl Fn(&Backlog) -> bool) {
        let (now, mut completions) = (self.context.now.instant, Vec::new());
        let replica = self.state.replicas.get_mut(&shard_id).expect("the source shard is local");
        let (shard, backlogs) = (&replica.shard, replica.shard.outbox().backlogs());
        if replica.backlog_readers.len() > backlogs.iter().count() {
            replica.backlog_readers.retain(|&id, _| backlogs.iter().any(|backlog| backlog.id() == id));
        }
        for backlog in backlogs.iter().filter(|backlog| is_selected(backlog)) {
            let reader = replica.backlog_readers.entry(backlog.id()).or_insert_with(|| {
                // The batches that these streams have sent from their queues complete no page.
                replica.streams.retain(|&first_hash, _| !backlog.range().contains(first_hash));
                BacklogReader::new(backlog.page_numbers())
            });
            reader.update(backlog.page_numbers(), now);
            while let Some(completion) = shard.build_page_completion(backlog, reader.unanswered_page_number) {
                completions.push(completion);
                reader.unanswered_page_number += 1;
            }
            if let Some((page_count, is_paced)) = reader.plan_read(backlog, now)
                && let Some(read) = shard.prepare_backlog_read(backlog, page_count, MAX_LOADED_BYTES / 4)
            {
                self.state.backlog_traffic.last_read_id += 1;
                let read_id = self.state.backlog_traffic.last_read_id;
                reader.read = Some((read_id, is_paced));
                if is_paced {
                    reader.paced_page_number = Some(backlog.list_unloaded_pages().start);
                }
                let read = move || Ok(JobOutput::BacklogPages { shard_id, read_id, pages: read.run()? });
                self.context.output.effects.push_back(Effect::new_file_read(shard_id, FileReader::Backlog, read));
            }
        }
        for completion in completions {
            self.submit_backlog_command(shard_id, command::Kind::CompleteBacklogPage(completion));
        }
    }

    fn submit_backlog_command(&mut self, shard_id: ShardId, kind: command::Kind) {
        let key = self.state.get_replica(shard_id).get_route_key();
        self.state.submissions.submit(key, kind, self.context.now.instant);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_share_the_rate_of_a_destination() {
        let (start, page_duration) = (Instant::now(), Duration::from_millis(4));
        for source_count in [1, 10, 1_000] {
            let (mut traffic, mut page_count) = (BacklogTraffic::new(start), 0_u32);
            let mut resume_times = vec![start; source_count];
            for now in (0..2_000).map(|tick| start + TICK_INTERVAL * tick) {
                for resume_at in &mut resume_times {
                    while *resume_at <= now {
                        *resume_at = now + traffic.schedule_page(page_duration, now);
                        page_count += 1;
                    }
                }
            }
            let utilization = (page_duration * page_count).div_duration_f64(TICK_INTERVAL * 2_000);
            assert!((0.5..1.05).contains(&utilization), "{source_count} sources use {utilization} of the rate");
        }
    }

    #[test]
    fn completion_is_due_again_unless_its_page_is_deleted() {
        let (mut reader, start) = (BacklogReader::new(0..9), Instant::now());
        reader.unanswered_page_number = 2;
        reader.update(0..9, start);
        reader.update(1..9, start + MIN_STREAM_RETRY_TIMEOUT);
        assert_eq!(reader.unanswered_page_number, 2);
        reader.update(1..9, start + MIN_STREAM_RETRY_TIMEOUT * 2);
        assert_eq!(reader.unanswered_page_number, 1);
    }
}
