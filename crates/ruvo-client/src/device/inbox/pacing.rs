//! Decides how much of a backlog a step stores, and when that is committed and acknowledged. Large commits
//! make a catch-up fast, but an own operation waits for them, so they are small while the user is sending.
//! `journal/history-store.md` has the measurements.

use ruvo_session::Session;
use web_time::{Duration, Instant};

/// The batches that one step stores. A signal waits for up to three steps, since it follows the envelopes that they have
/// released. With 16, a catch-up on 12 cores is up to a tenth faster, and a signal can take 70 ms (`journal/feature-targets.md`).
pub const MAX_STEP_BATCH_COUNT: usize = 8;
/// The operations that one transaction stores.
const MAX_COMMIT_OPERATION_COUNT: u64 = 32_768;
const INTERACTIVE_COMMIT_OPERATION_COUNT: u64 = 2_048;
/// How long after a change of the outbox the smaller limit applies.
const INTERACTIVE_PERIOD: Duration = Duration::from_secs(1);
/// The stored envelopes after which a catch-up waits for the disk and acknowledges them.
const MAX_UNACKNOWLEDGED_COUNT: u64 = 131_072;

/// What the decisions depend on.
#[derive(Default)]
pub struct Pacing {
    /// The outbox's first and last position at the last step with a backlog, and whether that step took no batch.
    outbox_bounds: Option<(i64, i64)>,
    was_postponed: bool,
    interactive_until: Option<Instant>,
    /// The last sequences of the first and of the last batch that are stored and not acknowledged.
    unacknowledged: Option<(u64, u64)>,
}

impl Pacing {
    /// Whether this step stores nothing of a backlog: it uploads or completes an own operation, and the last step did not.
    pub fn must_postpone_backlog(&mut self, outbox_bounds: Option<(i64, i64)>, now: Instant) -> bool {
        let has_outbox_changed = std::mem::replace(&mut self.outbox_bounds, outbox_bounds) != outbox_bounds;
        if has_outbox_changed {
            self.interactive_until = Some(now + INTERACTIVE_PERIOD);
        }
        self.was_postponed = has_outbox_changed && !self.was_postponed;
        self.was_postponed
    }

    /// Whether a transaction that has stored `operation_count` operations must end with this step.
    pub fn must_commit(&self, operation_count: u64, now: Instant) -> bool {
        let max_count =
            if self.is_interactive(now) { INTERACTIVE_COMMIT_OPERATION_COUNT } else { MAX_COMMIT_OPERATION_COUNT };
        operation_count >= max_count
    }

    /// Records a stored batch that ends at `sequence`, and lets the relay deliver more.
    pub fn release_batch(&mut self, session: &mut Session, sequence: u64, now: Instant) {
        self.unacknowledged.get_or_insert((sequence, sequence)).1 = sequence;
        session.release_credit(sequence, now);
    }

    pub fn must_acknowledge(&self) -> bool {
        self.unacknowledged.is_some_and(|(first, last)| last - first >= MAX_UNACKNOWLEDGED_COUNT)
    }

    /// Lets the relay trim the stored envelopes. They must be durable.
    pub fn acknowledge(&mut self, session: &mut Session, now: Instant) {
        if let Some((_, sequence)) = self.unacknowledged.take() {
            session.mark_stored(sequence, now);
        }
    }

    fn is_interactive(&self, now: Instant) -> bool {
        self.interactive_until.is_some_and(|until| now < until)
    }
}
