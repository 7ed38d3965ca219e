//! Blocking disk work that a sans-IO state machine hands to its runtime.

use std::fmt;

use crate::StorageError;

/// The queue that runs a [`Job`]. Queues are independent of each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobQueue {
    /// WAL appends. Jobs run one at a time, in order.
    Wal,
    /// Store commits and WAL releases. Jobs run one at a time, in order.
    StoreWrite,
    /// Store and WAL reads. Jobs run in any order, possibly concurrently.
    StoreRead,
    /// Reads that no device waits for. Jobs run in any order, and yield the CPU to the event loop.
    BackgroundRead,
    /// Merges of the store's files, which may take seconds. Jobs run in any order, and yield the CPU to the event loop.
    Merge,
}

/// A blocking function and the queue that must run it. An `Err` result ends the process.
#[must_use = "a job does nothing until it runs"]
pub struct Job<T> {
    /// The queue that must run this job.
    pub queue: JobQueue,
    function: Box<dyn FnOnce() -> Result<T, StorageError> + Send>,
}

impl<T: 'static> Job<T> {
    /// Creates a job that calls `function`.
    pub fn new(queue: JobQueue, function: impl FnOnce() -> Result<T, StorageError> + Send + 'static) -> Self {
        Self { queue, function: Box::new(function) }
    }

    /// Runs the job on the calling thread.
    pub fn run(self) -> Result<T, StorageError> {
        (self.function)()
    }

    /// Converts the job's successful result, on the thread that runs the job.
    pub fn map<U: 'static>(self, convert: impl FnOnce(T) -> U + Send + 'static) -> Job<U> {
        Job::new(self.queue, move || self.run().map(convert))
    }
}

impl<T> fmt::Debug for Job<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Job").field("queue", &self.queue).finish_non_exhaustive()
    }
}
