//! The node's background threads.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};

use ruvo_node::{ApplyExecutor, ApplyTask};

/// How much lower than the event loop's the store's priority is. With 10, a busy store thread gets a tenth of a core that
/// it shares with a busy event loop, and all idle time. That exceeds its average need. With a larger share, each
/// checkpoint would overload a loop that is near its capacity.
const STORE_NICE_INCREMENT: i32 = 10;
/// Entries of this size take about ten times as long to apply as a thread takes to wake.
const MIN_APPLY_TASK_BYTES: usize = 16 << 10;

/// Starts a detached thread whose panic ends the process, because a node that lacks a thread would hang instead.
pub(crate) fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let run_or_abort = || catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| std::process::abort());
    std::thread::Builder::new().name(name.to_owned()).spawn(run_or_abort).map(drop)
}

/// Starts the threads that decode and apply followers' entries. A task that they have not begun in time is empty later.
pub(crate) fn spawn_apply_threads(thread_count: usize) -> io::Result<ApplyExecutor> {
    let (sender, receiver) = flume::unbounded();
    for receiver in std::iter::repeat_n(receiver, thread_count) {
        spawn_thread("apply", move || receiver.into_iter().for_each(ApplyTask::run))?;
    }
    Ok(ApplyExecutor {
        start_task: Box::new(move |task| drop(sender.send(task))),
        min_task_bytes: MIN_APPLY_TASK_BYTES,
    })
}

/// Starts a thread that runs the tasks that are spawned with the returned handle.
pub(crate) fn spawn_async_thread(name: &str) -> io::Result<tokio::runtime::Handle> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    spawn_thread(name, move || runtime.block_on(std::future::pending()))?;
    Ok(handle)
}

/// Gives the calling thread, and the threads that it starts later, the store's priority.
pub(crate) fn lower_thread_priority() {
    // On Linux, the nice value belongs to the thread.
    if let Err(error) = rustix::process::nice(STORE_NICE_INCREMENT) {
        tracing::warn!(%error, "cannot lower the priority of a store thread");
    }
}
