//! One step of the work on a shard's runs: a job writes a run outside the event loop, and a commit then adopts it.
//!
//! The shard may split, get a snapshot or be removed in between. So the commit first verifies that the state still has
//! what the job has read.

use std::ops::Range;
use std::time::Instant;

use ruvo_protocol::HashRange;
use ruvo_replication::{StateReader, StateWriter};
use ruvo_storage::{FullDiskAction, StorageError, StoredFile};

use super::drain::DrainDetector;
use super::merge::merge_runs;
use super::policy::{
    MergeLimits, RunSummary, select_expired_runs, select_overdue_run, select_small_runs, select_sparse_run,
};
use super::scrub::{count_scrub_steps, scrub_runs};
use super::trims::StoredTrims;
use super::{Run, list_run_files};
use crate::chunks::migration::{MigrationStep, has_chunks};
use crate::format::RetentionRecord;
use crate::keys::Table;
use crate::shard::Shard;

/// The live bytes are measured once this fraction of the runs' sequences is trimmed. A measurement reads all accounts, so
/// it also waits for one trimmed sequence per `ACCOUNTS_PER_TRIM` of them.
const MEASURED_TRIM_DIVISOR: u64 = 16;
const ACCOUNTS_PER_TRIM: u64 = 4;
/// They are measured after any trim once the shard's clock has advanced this much, since few envelopes may be large.
const MAX_MEASUREMENT_INTERVAL_MS: u64 = 300_000;

/// When a shard needs a [`MergeJob`].
pub struct MergeSchedule {
    pub drain: DrainDetector,
    is_due: bool,
    /// The `expired_period` of the last job.
    expired_period: u64,
    /// The stored sequences that checkpoints have trimmed since the last measurement.
    trim_count: u64,
    /// `None` if the next job must measure.
    last_measurement: Option<Measurement>,
    /// The `max_output_bytes` and the shard's clock when a step of the migration last did not fit.
    failed_migration: Option<(u64, u64)>,
    /// The scrub's steps at the last job.
    scrub_step_count: Option<u64>,
    /// Whether a job has found a damaged run since the last of those steps. Another would write its output in vain.
    is_damaged: bool,
}

/// A measurement that found no run to rewrite.
#[derive(Clone, Copy)]
struct Measurement {
    account_count: u64,
    time_ms: u64,
    is_disk_low: bool,
    /// The part of [`MergeSchedule::trim_count`] that it has covered.
    trim_count: u64,
}

/// Blocking work, which runs outside the event loop.
pub struct MergeJob {
    state: StateReader,
    /// Taken together with `retention`, which covers no envelope that is appended later.
    snapshot: StateReader,
    range: HashRange,
    retention: RetentionRecord,
    limits: MergeLimits,
    trim_count: u64,
    last_measurement: Option<Measurement>,
    may_migrate: bool,
    scrub_steps: Range<u64>,
}

/// The result of a [`MergeJob`].
#[derive(Default)]
pub struct MergeOutcome {
    /// Run it after the store's earlier writes, and before the next job of the shard.
    pub commit: Option<MergeCommit>,
    /// Whether work remains that needs more free space.
    pub lacks_space: bool,
    /// The [`StorageError::DamagedFile`] that has ended the job.
    pub damage: Option<StorageError>,
    measurement: Option<Measurement>,
    failed_migration: Option<(u64, u64)>,
}

/// A blocking write of the store.
pub struct MergeCommit {
    state: StateReader,
    range: HashRange,
    change: Change,
}

enum Change {
    Merge { inputs: Vec<Run>, output: Option<StoredFile> },
    Migration(MigrationStep),
}

impl Default for MergeSchedule {
    fn default() -> Self {
        Self {
            drain: DrainDetector::default(),
            is_due: true,
            expired_period: 0,
            trim_count: 0,
            last_measurement: None,
            failed_migration: None,
            scrub_step_count: None,
            is_damaged: false,
        }
    }
}

impl MergeSchedule {
    /// Records a write of the shard that has trimmed `trim_count` stored sequences.
    pub fn record_write(&mut self, trim_count: u64) {
        (self.is_due, self.trim_count) = (true, self.trim_count.saturating_add(trim_count));
    }
}

impl Shard {
    /// Returns whether a device is fetching a backlog, so that merges should wait unless the disk lacks space.
    pub fn poll_merge_deferral(&mut self, now: Instant) -> bool {
        self.checkpoint.merge_schedule.drain.poll_deferral(now)
    }

    /// Returns a job if the store has changed, a period has expired or a step of the scrub is due since the last one. Pass
    /// its result to [`Self::complete_merge`].
    pub fn prepare_merge(&mut self, limits: MergeLimits) -> Option<MergeJob> {
        let expired_period = self.get_latest_retention().expired_period;
        let step_count = count_scrub_steps(self.get_latest_retention().get_latest_time_ms());
        let (has_runs, schedule) = (self.checkpoint.last_run_number > 0, &mut self.checkpoint.merge_schedule);
        let has_disk_filled = limits.is_disk_low && schedule.last_measurement.is_some_and(|it| !it.is_disk_low);
        let scrub_steps = schedule.scrub_step_count.unwrap_or(step_count)..step_count;
        let is_due = schedule.is_due || has_disk_filled || expired_period > schedule.expired_period;
        if !has_runs || self.is_splitting || (scrub_steps.is_empty() && (schedule.is_damaged || !is_due)) {
            return None;
        }
        schedule.scrub_step_count = Some(step_count);
        (schedule.is_due, schedule.expired_period) = (false, expired_period);
        schedule.last_measurement.take_if(|_| has_disk_filled);
        let MergeSchedule { trim_count, last_measurement, failed_migration, .. } = *schedule;
        let (state, snapshot, retention) =
            (self.state.clone(), self.state.snapshot(), self.get_latest_retention().clone());
        // An attempt writes all that it may, so the next one waits for much more space, or for trims.
        let may_migrate = !limits.is_disk_low
            && failed_migration.is_none_or(|(bytes, time_ms)| {
                limits.max_output_bytes / 2 >= bytes
                    || retention.get_latest_time_ms().abs_diff(time_ms) >= MAX_MEASUREMENT_INTERVAL_MS
            });
        Some(MergeJob {
            state,
            snapshot,
            range: self.range,
            retention,
            limits,
            trim_count,
            last_measurement,
            may_migrate,
            scrub_steps,
        })
    }

    /// Records what a job has found. The shard may have been loaded anew since it was prepared.
    pub fn complete_merge(&mut self, outcome: &MergeOutcome) {
        let schedule = &mut self.checkpoint.merge_schedule;
        // A shard that was loaded meanwhile is due, and must measure its own state.
        if let Some(measurement) =
            outcome.measurement.filter(|_| !schedule.is_due || schedule.last_measurement.is_some())
        {
            schedule.trim_count = schedule.trim_count.saturating_sub(measurement.trim_count);
            schedule.last_measurement = Some(measurement);
        }
        schedule.failed_migration = outcome.failed_migration.or(schedule.failed_migration);
        schedule.is_due |= outcome.commit.is_some();
        schedule.is_damaged = outcome.damage.is_some();
    }

    /// Makes the next call of [`Self::prepare_merge`] return a job, after one has lacked space.
    pub fn retry_merge(&mut self) {
        self.checkpoint.merge_schedule.is_due = true;
    }
}

impl MergeJob {
    /// Writes the run that is due first, if there is one.
    pub fn run(self) -> Result<MergeOutcome, StorageError> {
        match self.scrub_and_merge() {
            Err(error @ StorageError::DamagedFile { .. }) => {
                Ok(MergeOutcome { damage: Some(error), ..Default::default() })
            }
            result => result,
        }
    }

    fn scrub_and_merge(mut self) -> Result<MergeOutcome, StorageError> {
        let files = list_run_files(&self.snapshot, self.range, 0)?;
        let runs = files.into_iter().map(|(key, file)| Run::open(&key, file)).collect::<Result<Vec<_>, _>>()?;
        scrub_runs(&runs, self.scrub_steps.clone())?;
        if runs.iter().any(|run| run.file.is_pinned()) {
            self.limits.max_output_bytes = self.limits.max_output_bytes.min(self.limits.max_pinned_output_bytes);
        }
        let summaries = Vec::from_iter(runs.iter().map(|run| RunSummary {
            bytes: run.file.length(),
            first_period: run.first_period,
            last_period: run.last_period,
            first_time_ms: run.first_time_ms,
            last_time_ms: run.last_time_ms,
        }));
        let (mut outcome, mut trims) = (MergeOutcome::default(), None);
        let select_runs = |select: fn(&[RunSummary], &RetentionRecord, MergeLimits) -> Option<Range<usize>>| {
            select(&summaries, &self.retention, self.limits)
        };
        let (expired_runs, small_runs) = (select_runs(select_expired_runs), select_runs(select_small_runs));
        let mut selections = Vec::from_iter(expired_runs);
        // A merge of small runs frees space too, but needs more of it.
        if self.is_measurement_due(&runs)
            && (self.limits.is_disk_low || (selections.is_empty() && small_runs.is_none()))
        {
            let trims = trims.insert(StoredTrims::read(&self.snapshot, self.range)?);
            // A run that has begun to expire is soon deleted whole, so its expired entries count only on a low disk.
            let expired_period = if self.limits.is_disk_low { self.retention.expired_period } else { 0 };
            let live_bytes = runs.iter().map(|run| trims.estimate_live_bytes(run, expired_period));
            match select_sparse_run(&summaries, &live_bytes.collect::<Result<Vec<_>, _>>()?, self.limits) {
                Ok(Some(range)) => selections.push(range),
                Ok(None) => outcome.measurement = Some(self.build_measurement(trims)),
                Err(_) => outcome.lacks_space = true,
            }
        }
        selections.extend(small_runs.into_iter().chain(select_runs(select_overdue_run)));
        let has_chunks = has_chunks(&self.snapshot, self.range)?;
        let migrates = has_chunks && self.may_migrate;
        outcome.lacks_space |= has_chunks && !migrates;
        for selection in selections.into_iter().map(Some).chain(migrates.then_some(None)) {
            let trims = match &mut trims {
                Some(trims) => trims,
                None => trims.insert(StoredTrims::read(&self.snapshot, self.range)?),
            };
            match self.write_change(selection.map(|range| &runs[range]), trims) {
                Ok(Some(change)) => {
                    let commit = Some(MergeCommit { state: self.state, range: self.range, change });
                    return Ok(MergeOutcome { commit, ..outcome });
                }
                Err(error) if !error.is_disk_full() => return Err(error),
                Err(_) => outcome.lacks_space = true,
                Ok(None) => {
                    let MergeLimits { max_output_bytes, .. } = self.limits;
                    tracing::warn!(
                        first_hash = self.range.first,
                        max_output_bytes,
                        "an account's chunks need more space to move to a run"
                    );
                    outcome.failed_migration = Some((max_output_bytes, self.retention.get_latest_time_ms()));
                }
            }
        }
        Ok(outcome)
    }

    /// Merges `inputs`, or without them migrates chunks. Returns `None` if those exceed the limits.
    fn write_change(&self, inputs: Option<&[Run]>, trims: &StoredTrims) -> Result<Option<Change>, StorageError> {
        let file = self.state.create_file(FullDiskAction::Fail);
        let Some(inputs) = inputs else {
            let step = MigrationStep::write(&self.snapshot, self.range, trims, &self.retention, self.limits, file)?;
            return Ok(step.map(Change::Migration));
        };
        let output = merge_runs(inputs, self.range, trims, &self.retention, self.limits.is_disk_low, file)?;
        tracing::debug!(first_hash = self.range.first, input_count = inputs.len(), ?output, "merged runs");
        Ok(Some(Change::Merge { inputs: inputs.to_vec(), output }))
    }

    fn is_measurement_due(&self, runs: &[Run]) -> bool {
        let sequence_count = runs.iter().fold(0_u64, |count, run| count.saturating_add(run.sequence_count));
        let is_due = |last: Measurement| {
            let min_trim_count = (sequence_count / MEASURED_TRIM_DIVISOR).max(last.account_count / ACCOUNTS_PER_TRIM);
            let is_outdated = self.retention.get_latest_time_ms().abs_diff(last.time_ms) >= MAX_MEASUREMENT_INTERVAL_MS;
            self.limits.is_disk_low || (self.trim_count > 0 && (self.trim_count >= min_trim_count || is_outdated))
        };
        !runs.is_empty() && self.last_measurement.is_none_or(is_due)
    }

    fn build_measurement(&self, trims: &StoredTrims) -> Measurement {
        let (time_ms, is_disk_low) = (self.retention.get_latest_time_ms(), self.limits.is_disk_low);
        Measurement { account_count: trims.account_count, time_ms, is_disk_low, trim_count: self.trim_count }
    }
}

impl MergeCommit {
    /// Replaces what the job has read with its output, unless the state has changed that.
    pub fn run(self) -> Result<(), StorageError> {
        let Self { state, range, change } = self;
        state.commit_rewrite(Box::new(move |state, writer| match change {
            Change::Merge { inputs, output } => replace_runs(&inputs, output, range, state, writer),
            Change::Migration(step) => step.commit(state, writer),
        }))
    }
}

fn replace_runs(
    inputs: &[Run],
    output: Option<StoredFile>,
    range: HashRange,
    state: &StateReader,
    writer: &mut StateWriter,
) -> Result<(), StorageError> {
    let keys = Vec::from_iter(inputs.iter().map(|run| Table::Run.build_number_key(range, run.number)));
    let files = list_run_files(state, range, inputs[0].number)?;
    let expected_files = keys.iter().map(Vec::as_slice).zip(inputs.iter().map(|run| &run.file));
    if files.iter().take(inputs.len()).map(|(key, file)| (&key[..], file)).eq(expected_files) {
        keys.iter().for_each(|key| writer.delete(key));
        output.into_iter().for_each(|file| writer.put_file(&keys[keys.len() - 1], file));
    }
    Ok(())
}
