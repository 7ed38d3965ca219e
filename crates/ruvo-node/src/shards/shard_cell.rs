//! Lets another thread apply a replica's entries, while the event loop can still use the shard at any time.
//!
//! A [`ShardCell`] queues *steps* instead of running them, and then its shard is *lent*. An [`ApplyTask`] runs the steps on
//! any thread. Dereferencing the cell takes the shard back: it waits for a running task, and runs the remaining steps
//! itself. So the loop always sees the state after all steps, and no result depends on whether or when a task runs.

use std::cell::OnceCell;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use ruvo_protocol::HashRange;
use ruvo_shard::{Shard, ShardEvent, UnstoredBytes};
use ruvo_storage::StorageError;

use super::checkpoints::EVICTION_STEP_COUNT;

pub struct ShardCell {
    /// Empty while the shard is lent.
    shard: OnceCell<Box<Shard>>,
    loan: Arc<Mutex<Loan>>,
    range: HashRange,
    /// When the shard was last lent.
    lent_sizes: ShardSizes,
}

/// What the event loop reads of every shard in every round.
#[derive(Clone, Copy, Default)]
pub struct ShardSizes {
    pub modified_bytes: usize,
    pub checkpoint_bytes: usize,
    pub retained_bytes: usize,
    pub unstored_bytes: UnstoredBytes,
}

/// What is done with a lent shard.
pub enum Step {
    /// See [`Shard::prepare_entry`].
    Prepare { index: u64, entry: Bytes },
    /// See [`Shard::apply_prepared_entry`]. Unless `is_awaited`, only the events that concern an idle follower are kept.
    Apply { index: u64, entry: Bytes, is_awaited: bool },
    /// See [`Shard::prepare_checkpoint_write`]. It must not be the last step of the checkpoint.
    Checkpoint { account_count: usize },
}

/// The consequences of the steps that have run.
#[derive(Default)]
pub struct StepResults {
    pub events: Vec<ShardEvent>,
    /// Including those that were not kept.
    pub event_count: usize,
    /// No step runs after an error.
    pub error: Option<StorageError>,
}

/// Applies the queued entries of a replica. Running it is optional, and saves the node's thread that work.
pub struct ApplyTask(Arc<Mutex<Loan>>);

#[derive(Default)]
struct Loan {
    shard: Option<Box<Shard>>,
    steps: Vec<Step>,
    results: StepResults,
}

/// Whether `event` needs an action of a follower without connected devices. It can have logins that only make requests,
/// and as a former leader, waiting wake-ups.
pub fn concerns_idle_follower(event: &ShardEvent) -> bool {
    use ShardEvent::{AccountStateSet, DevicesChanged, Diverged, PushTokenChanged, RollbackProved};
    matches!(
        event,
        RollbackProved | Diverged | DevicesChanged { .. } | AccountStateSet { .. } | PushTokenChanged { .. }
    )
}

impl ShardCell {
    pub fn new(shard: Box<Shard>) -> Self {
        Self { range: shard.range(), shard: shard.into(), loan: Arc::default(), lent_sizes: ShardSizes::default() }
    }

    /// Does not take the shard back.
    pub fn range(&self) -> HashRange {
        self.range
    }

    /// Does not take the shard back. The sizes of a lent shard are those before its steps.
    pub fn get_sizes(&self) -> ShardSizes {
        self.shard.get().map_or(self.lent_sizes, |shard| ShardSizes {
            modified_bytes: shard.modified_bytes(),
            checkpoint_bytes: shard.checkpoint_bytes(),
            retained_bytes: shard.get_retained_bytes(),
            unstored_bytes: shard.get_unstored_bytes(),
        })
    }

    /// Returns the shard, unless it is lent.
    pub fn find_present_shard(&mut self) -> Option<&mut Shard> {
        self.shard.get_mut().map(Box::as_mut)
    }

    /// Lends the shard, unless it is lent. It waits for a running task.
    pub fn queue_step(&mut self, step: Step) {
        self.lent_sizes = self.get_sizes();
        let mut loan = lock_loan(&self.loan);
        loan.shard = self.shard.take().or(loan.shard.take());
        loan.steps.push(step);
    }

    pub fn create_task(&self) -> ApplyTask {
        ApplyTask(Arc::clone(&self.loan))
    }

    /// Takes the shard back, and returns the results of the steps since the last call.
    pub fn take_results(&mut self) -> StepResults {
        self.reclaim_shard();
        std::mem::take(&mut lock_loan(&self.loan).results)
    }

    /// Takes the shard back, and returns whether [`Self::take_results`] would report that it has diverged.
    pub fn has_unreported_divergence(&self) -> bool {
        self.reclaim_shard();
        lock_loan(&self.loan).results.events.contains(&ShardEvent::Diverged)
    }

    fn reclaim_shard(&self) -> &Shard {
        self.shard.get_or_init(|| {
            let mut loan = lock_loan(&self.loan);
            loan.run_steps();
            loan.shard.take().expect("the loan has the shard that its cell lacks")
        })
    }
}

impl Deref for ShardCell {
    type Target = Shard;

    fn deref(&self) -> &Shard {
        self.reclaim_shard()
    }
}

impl DerefMut for ShardCell {
    fn deref_mut(&mut self) -> &mut Shard {
        self.reclaim_shard();
        self.find_present_shard().expect("the shard was just reclaimed")
    }
}

impl ApplyTask {
    /// Runs the steps that are queued now, which may be none.
    pub fn run(self) {
        lock_loan(&self.0).run_steps();
    }
}

impl std::fmt::Debug for ApplyTask {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ApplyTask")
    }
}

impl Loan {
    fn run_steps(&mut self) {
        let Self { shard: Some(shard), steps, results } = self else { return };
        if steps.is_empty() {
            return;
        }
        let mut events = Vec::new();
        let run_step = |step| {
            let (index, entry, is_awaited) = match step {
                Step::Apply { index, entry, is_awaited } => (index, entry, is_awaited),
                Step::Prepare { index, entry } => return shard.prepare_entry(index, &entry).map(drop),
                Step::Checkpoint { account_count } => {
                    assert!(shard.prepare_checkpoint_write(account_count).is_none(), "a task completed a checkpoint");
                    return Ok(());
                }
            };
            shard.apply_prepared_entry(index, &entry)?;
            shard.take_events(&mut events);
            results.event_count += events.len();
            if !is_awaited {
                events.retain(concerns_idle_follower);
                // A follower forwards nothing.
                shard.outbox_mut().take_extended_queues(&mut Vec::new());
            }
            match results.events.is_empty() {
                true => std::mem::swap(&mut results.events, &mut events),
                false => results.events.append(&mut events),
            }
            Ok(())
        };
        results.error = results.error.take().or_else(|| steps.drain(..).try_for_each(run_step).err());
        shard.evict_accounts(EVICTION_STEP_COUNT);
    }
}

fn lock_loan(loan: &Mutex<Loan>) -> MutexGuard<'_, Loan> {
    loan.lock().expect("a panic in a task ends the process")
}
