//! Spaces the pages of backlogs, so that they use the spare capacity of the network, the disk and the followers.
//!
//! A queue in any of those delays every commit. So the *fastest* commit of a window shows it, whereas the mean also has
//! the wait for a commit slot and the jitter of single machines. Pages speed up until that time exceeds its *baseline*,
//! which it has without them. See `journal/backlog-drain.md`.

use std::time::{Duration, Instant};

/// Backlogs get a page at least this often, so that they progress on an overloaded node.
pub const MAX_PAGE_INTERVAL: Duration = Duration::from_millis(50);
/// Beside sends, a drain starts with this interval, which is 80 MB/s with the default pages.
const INITIAL_PAGE_INTERVAL: Duration = Duration::from_millis(5);
/// A window has at least this length, which is several commit slots.
const WINDOW: Duration = Duration::from_millis(50);
/// Pages may delay commits by this much, or by a quarter of the baseline if that is more.
const MAX_ADDED_COMMIT_TIME: Duration = Duration::from_millis(8);
/// About 2 s.
const AVERAGED_WINDOW_COUNT: u32 = 32;
/// This is about a round trip between continents. A cluster with slower commits is overloaded, whatever the cause.
const MAX_BASELINE: Duration = Duration::from_millis(200);
/// A queue of pages shrinks noticeably within this time at the lowest rate.
const PROBE_DURATION: Duration = Duration::from_millis(500);
/// A drain has ended after this long without a page.
const IDLE_TIMEOUT: Duration = Duration::from_millis(250);
/// Pages are not spaced after this long without a commit.
const COMMIT_TIME_LIFETIME: Duration = Duration::from_millis(250);

pub struct BacklogPacer {
    interval: Duration,
    last_page_at: Instant,
    last_commit_at: Option<Instant>,
    /// A moving average of each window's fastest commit.
    average: Option<Duration>,
    /// The same between drains. During one, it follows only a lower average.
    baseline: Option<Duration>,
    /// Since when a queue has kept the pages at the lowest rate, and the commit time then.
    probe: Option<(Instant, Duration)>,
    window: Window,
}

struct Window {
    start: Instant,
    page_count: u32,
    min_commit_time: Duration,
}

impl Window {
    fn new(start: Instant) -> Self {
        Self { start, page_count: 0, min_commit_time: Duration::MAX }
    }
}

impl BacklogPacer {
    pub fn new(now: Instant) -> Self {
        let window = Window::new(now);
        Self {
            interval: INITIAL_PAGE_INTERVAL,
            last_page_at: now,
            last_commit_at: None,
            average: None,
            baseline: None,
            probe: None,
            window,
        }
    }

    /// Returns when the next page may start. That is at the lowest rate if the node `is_overloaded`.
    pub fn find_page_time(&self, is_overloaded: bool, now: Instant) -> Instant {
        let has_sends = self.last_commit_at.is_some_and(|time| now < time + COMMIT_TIME_LIFETIME);
        let interval = if has_sends { self.interval } else { Duration::ZERO };
        self.last_page_at + if is_overloaded { MAX_PAGE_INTERVAL } else { interval }
    }

    pub fn record_page(&mut self, now: Instant) {
        (self.last_page_at, self.window.page_count) = (now, self.window.page_count.saturating_add(1));
    }

    /// Records the time from the submission of a send until its acceptance.
    pub fn record_commit_time(&mut self, commit_time: Duration, now: Instant) {
        self.last_commit_at = Some(now);
        self.window.min_commit_time = self.window.min_commit_time.min(commit_time);
        if now >= self.window.start + WINDOW {
            let window = std::mem::replace(&mut self.window, Window::new(now));
            self.adjust_interval(&window, now);
        }
    }

    fn adjust_interval(&mut self, window: &Window, now: Instant) {
        let baseline = self.baseline.unwrap_or(window.min_commit_time).min(MAX_BASELINE);
        let has_queue = window.min_commit_time > baseline + MAX_ADDED_COMMIT_TIME.max(baseline / 4);
        self.baseline = Some(self.update_baseline(baseline, window, has_queue, now));
        // Reads, rounds or the devices' credit may have allowed fewer pages than the interval.
        self.interval = match ((now - window.start).checked_div(window.page_count), has_queue) {
            (None, false) if now >= self.last_page_at + IDLE_TIMEOUT => INITIAL_PAGE_INTERVAL,
            (None, _) => self.interval,
            _ if window.min_commit_time > baseline + MAX_BASELINE => MAX_PAGE_INTERVAL,
            (Some(actual), true) => (actual.clamp(self.interval, self.interval * 2) * 5 / 4).min(MAX_PAGE_INTERVAL),
            (Some(actual), false) => (actual / 2).clamp(self.interval * 7 / 8, self.interval),
        };
    }

    /// Returns the baseline after `window`. A queue of pages must never raise it, or that would grow without a limit.
    fn update_baseline(&mut self, baseline: Duration, window: &Window, has_queue: bool, now: Instant) -> Duration {
        let commit_time = window.min_commit_time;
        let average = (self.average.unwrap_or(baseline) * (AVERAGED_WINDOW_COUNT - 1) + commit_time.min(MAX_BASELINE))
            / AVERAGED_WINDOW_COUNT;
        self.average = Some(average);
        self.probe =
            (has_queue && self.interval == MAX_PAGE_INTERVAL).then(|| self.probe.unwrap_or((now, commit_time)));
        // A delay that does not shrink at the lowest rate has another cause, such as more load or a more distant leader.
        let probe = self.probe.take_if(|(start, _)| now >= *start + PROBE_DURATION);
        if probe.is_some_and(|(_, first_commit_time)| (first_commit_time * 3 / 4..=MAX_BASELINE).contains(&commit_time))
        {
            *self.average.insert(commit_time)
        } else if now >= self.last_page_at + IDLE_TIMEOUT {
            average
        } else {
            baseline.min(average)
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const STEP: Duration = Duration::from_micros(250);

    /// A link on which pages and commits share one queue, and a node that commits a send every 4 ms.
    struct Model {
        pacer: BacklogPacer,
        now: Instant,
        page_time: Duration,
        link_free_at: Instant,
        /// The end and the duration of each commit in progress.
        commits: Vec<(Instant, Duration)>,
        random: ChaCha8Rng,
    }

    impl Model {
        fn new(page_time: Duration) -> Self {
            let (now, random) = (Instant::now(), ChaCha8Rng::seed_from_u64(0));
            Self { pacer: BacklogPacer::new(now), now, page_time, link_free_at: now, commits: Vec::new(), random }
        }

        /// Returns the share of the time in which the link sent pages, and its longest queue.
        fn run(&mut self, duration_s: u32, unloaded_commit_ms: u64, has_backlog: bool) -> (f64, Duration) {
            let (mut page_count, mut max_queue_time) = (0, Duration::ZERO);
            for step in 0..duration_s * 4_000 {
                self.now += STEP;
                let queue_time = self.link_free_at.saturating_duration_since(self.now);
                max_queue_time = max_queue_time.max(queue_time);
                if step % 16 == 0 {
                    let slot_wait_ms = self.random.random_range(0..16);
                    let commit_time = Duration::from_millis(unloaded_commit_ms + slot_wait_ms) + queue_time;
                    self.commits.push((self.now + commit_time, commit_time));
                }
                for (_, commit_time) in self.commits.extract_if(.., |(end, _)| *end <= self.now) {
                    self.pacer.record_commit_time(commit_time, self.now);
                }
                if has_backlog && self.pacer.find_page_time(false, self.now) <= self.now {
                    self.pacer.record_page(self.now);
                    (self.link_free_at, page_count) = (self.now + queue_time + self.page_time, page_count + 1);
                }
            }
            ((self.page_time * page_count).as_secs_f64() / f64::from(duration_s), max_queue_time)
        }
    }

    #[test]
    fn pages_use_most_of_a_link_with_a_short_queue_however_long_commits_take_without_them() {
        for (unloaded_commit_ms, page_ms) in [1, 30, 80].into_iter().flat_map(|it| [1, 3, 6, 15].map(|ms| (it, ms))) {
            let mut model = Model::new(Duration::from_millis(page_ms));
            model.run(3, unloaded_commit_ms, false);
            model.run(5, unloaded_commit_ms, true);
            let (utilization, max_queue_time) = model.run(20, unloaded_commit_ms, true);
            let context = format!("unloaded_commit_ms {unloaded_commit_ms}, page_ms {page_ms}");
            assert!(utilization > 0.55, "{context}: utilization {utilization}");
            let max_expected_time = Duration::from_millis(80 + 3 * unloaded_commit_ms);
            assert!(max_queue_time < max_expected_time, "{context}: max_queue_time {max_queue_time:?}");
        }
    }

    #[test]
    fn pages_yield_to_a_new_delay_of_another_cause_and_then_resume() {
        let mut model = Model::new(Duration::from_millis(2));
        model.run(3, 5, false);
        model.run(3, 5, true);
        let utilizations = [1, 2, 5].map(|duration_s| model.run(duration_s, 60, true).0);
        assert!(utilizations[0] < 0.45 && utilizations[2] > 0.55, "{utilizations:?}");
    }

    #[test]
    fn pages_are_not_spaced_once_the_sends_end() {
        let mut model = Model::new(Duration::from_millis(15));
        model.run(1, 5, false);
        model.run(1, 5, true);
        let (pacer, later_time) = (&model.pacer, model.now + COMMIT_TIME_LIFETIME);
        assert!(pacer.find_page_time(false, model.now) > pacer.last_page_at);
        assert_eq!(pacer.find_page_time(false, later_time), pacer.last_page_at);
    }
}
