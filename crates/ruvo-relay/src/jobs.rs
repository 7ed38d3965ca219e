//! The threads that run the node's blocking disk work.

use std::io;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Instant;

use ruvo_storage::{Job, JobQueue, StorageError};

use crate::disk_watchdog::DiskWatchdog;
use crate::monitoring::usage::JobHistogram;
use crate::monitoring::{Durations, MIN_LOGGED_DELAY};
use crate::threads::{lower_thread_priority, spawn_thread};
use crate::transport::{Poller, WakingSender};

/// The store reads in progress at a time. More than one keeps a disk busy while the page cache is cold.
const READ_THREAD_COUNT: usize = 8;

/// Runs jobs, and wakes the event loop with their results. The node bounds the jobs that it has outstanding.
pub(crate) struct JobRunner<T> {
    wal_sender: mpsc::Sender<Job<T>>,
    store_write_sender: mpsc::Sender<Job<T>>,
    store_read_sender: mpsc::Sender<Job<T>>,
    background_read_sender: mpsc::Sender<Job<T>>,
    merge_sender: mpsc::Sender<Job<T>>,
    disk_watchdog: DiskWatchdog,
    result_receiver: mpsc::Receiver<Result<T, StorageError>>,
}

impl<T: Send + 'static> JobRunner<T> {
    pub fn spawn(poller: &Poller, durations: &Durations, disk_watchdog: DiskWatchdog) -> io::Result<Self> {
        let (result_sender, result_receiver) = poller.create_channel();
        Ok(Self {
            wal_sender: spawn_queue("wal", JobQueue::Wal, &durations.wal_write, &result_sender)?,
            store_write_sender: spawn_queue(
                "store-write",
                JobQueue::StoreWrite,
                &durations.store_write,
                &result_sender,
            )?,
            store_read_sender: spawn_queue("store-read", JobQueue::StoreRead, &durations.store_read, &result_sender)?,
            background_read_sender: spawn_queue(
                "background-read",
                JobQueue::BackgroundRead,
                &durations.store_read,
                &result_sender,
            )?,
            merge_sender: spawn_queue("store-merge", JobQueue::Merge, &durations.store_merge, &result_sender)?,
            disk_watchdog,
            result_receiver,
        })
    }

    pub fn submit(&self, mut job: Job<T>) {
        if job.queue == JobQueue::StoreWrite {
            let disk_watchdog = self.disk_watchdog.clone();
            job = Job::new(job.queue, move || disk_watchdog.watch_store_write(|| job.run()));
        }
        let sender = match job.queue {
            JobQueue::Wal => &self.wal_sender,
            JobQueue::StoreWrite => &self.store_write_sender,
            JobQueue::StoreRead => &self.store_read_sender,
            JobQueue::BackgroundRead => &self.background_read_sender,
            JobQueue::Merge => &self.merge_sender,
        };
        // A queue is closed only after it has reported an error, which ends the node.
        let _ = sender.send(job);
    }

    /// Returns `None` at `deadline`, even if results remain.
    pub fn wait_for_result(&self, deadline: Instant) -> Option<Result<T, StorageError>> {
        self.result_receiver.recv_timeout(deadline.checked_duration_since(Instant::now())?).ok()
    }

    pub fn poll_result(&self) -> Option<Result<T, StorageError>> {
        self.result_receiver.try_recv().ok()
    }
}

fn spawn_queue<T: Send + 'static>(
    thread_name: &str,
    queue: JobQueue,
    histogram: &JobHistogram,
    result_sender: &WakingSender<Result<T, StorageError>>,
) -> io::Result<mpsc::Sender<Job<T>>> {
    let (job_sender, job_receiver) = mpsc::channel::<Job<T>>();
    let job_receiver = Arc::new(Mutex::new(job_receiver));
    for _ in 0..if queue == JobQueue::StoreRead { READ_THREAD_COUNT } else { 1 } {
        let (job_receiver, result_sender, histogram) = (job_receiver.clone(), result_sender.clone(), histogram.clone());
        spawn_thread(thread_name, move || {
            // Every acknowledgement waits for the WAL, and a returning device for reads, so those threads keep the event
            // loop's priority. On its core, a lower one would add a scheduler slice to each disk access.
            if matches!(queue, JobQueue::StoreWrite | JobQueue::BackgroundRead | JobQueue::Merge) {
                lower_thread_priority();
            }
            let receive_job = || job_receiver.lock().ok()?.recv().ok();
            while let Some(job) = receive_job() {
                let started_at = Instant::now();
                let result = job.run();
                let duration = started_at.elapsed();
                histogram.observe(duration.as_secs_f64());
                if queue == JobQueue::Wal && duration >= MIN_LOGGED_DELAY {
                    tracing::warn!(?duration, "a WAL append was slow");
                }
                // A later write could build on the one that failed.
                let has_failed = result.is_err();
                if !result_sender.send(result) || has_failed {
                    break;
                }
            }
        })?;
    }
    Ok(job_sender)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn ordered_queue_runs_beside_a_blocked_one_and_stops_at_an_error() {
        let mut poller = Poller::new(Duration::ZERO).unwrap();
        let runner = JobRunner::spawn(&poller, &Durations::default(), DiskWatchdog::default()).unwrap();
        let (_release_sender, release_receiver) = mpsc::channel();
        runner.submit(Job::new(JobQueue::StoreWrite, move || Ok(release_receiver.recv().unwrap_or(0))));
        for number in 1..=100 {
            runner.submit(Job::new(JobQueue::Wal, move || Ok(number)));
        }
        runner.submit(Job::new(JobQueue::Wal, || Err(StorageError::corrupt("injected"))));
        let (run_sender, run_receiver) = mpsc::channel();
        runner.submit(Job::new(JobQueue::Wal, move || Ok(run_sender.send(()).map_or(0, |()| 0))));

        let mut results = Vec::new();
        while results.len() < 101 {
            poller.wait(None).unwrap();
            results.extend(std::iter::from_fn(|| runner.poll_result()).map(Result::ok));
        }
        assert_eq!(results, (1..=100).map(Some).chain([None]).collect::<Vec<_>>());
        assert!(run_receiver.recv().is_err(), "the job after the error ran");
    }
}
