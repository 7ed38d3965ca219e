//! Finds out whether the node's disk completes writes, also on an idle node, which never syncs by itself.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::admin::DiskStall;

/// A healthy disk syncs in milliseconds, and a status request must be answered within 5 s.
const WAL_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A commit may wait for several compactions.
const STORE_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the syncs that a flood of status requests causes.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(50);

/// The start times of the running disk operations. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct DiskWatchdog(Arc<(Mutex<Operations>, Condvar)>);

#[derive(Default)]
struct Operations {
    probe_requested_at: Option<Instant>,
    probe_completed_at: Option<Instant>,
    store_write_started_at: Option<Instant>,
}

impl DiskWatchdog {
    /// Calls `probe` whenever [`Self::probe_disk`] asks for it, until it returns false.
    pub fn serve_probes(&self, mut probe: impl FnMut() -> bool) {
        let condition = &self.0.1;
        loop {
            drop(condition.wait_while(self.lock(), |operations| operations.probe_requested_at.is_none()));
            if !probe() {
                return;
            }
            let mut operations = self.lock();
            (operations.probe_requested_at, operations.probe_completed_at) = (None, Some(Instant::now()));
            condition.notify_all();
        }
    }

    /// Blocks until a probe has completed or counts as stalled, so that [`Self::find_stall`] is up to date.
    pub fn probe_disk(&self) {
        let mut operations = self.lock();
        if operations.probe_completed_at.is_some_and(|instant| instant.elapsed() < MIN_PROBE_INTERVAL) {
            return;
        }
        let requested_at = *operations.probe_requested_at.get_or_insert_with(Instant::now);
        self.0.1.notify_all();
        let timeout = WAL_STALL_TIMEOUT.saturating_sub(requested_at.elapsed());
        drop(self.0.1.wait_timeout_while(operations, timeout, |it| it.probe_requested_at == Some(requested_at)));
    }

    /// Runs `write`, a job of the store's write queue.
    pub fn watch_store_write<T>(&self, write: impl FnOnce() -> T) -> T {
        self.lock().store_write_started_at = Some(Instant::now());
        let result = write();
        self.lock().store_write_started_at = None;
        result
    }

    /// Returns the operation that has exceeded its timeout at `now`.
    pub fn find_stall(&self, now: Instant) -> Option<DiskStall> {
        let operations = self.lock();
        let is_late = |started_at: Option<Instant>, timeout| started_at.is_some_and(|instant| instant + timeout <= now);
        let is_store_late = is_late(operations.store_write_started_at, STORE_STALL_TIMEOUT);
        is_late(operations.probe_requested_at, WAL_STALL_TIMEOUT)
            .then_some(DiskStall::Wal)
            .or(is_store_late.then_some(DiskStall::Store))
    }

    fn lock(&self) -> MutexGuard<'_, Operations> {
        self.0.0.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn store_write_is_a_stall_only_while_it_runs_beyond_its_timeout() {
        let watchdog = DiskWatchdog::default();
        let find_later_stall = || watchdog.find_stall(Instant::now() + STORE_STALL_TIMEOUT);
        let stalls = watchdog.watch_store_write(|| (watchdog.find_stall(Instant::now()), find_later_stall()));
        assert_eq!((stalls, find_later_stall()), ((None, Some(DiskStall::Store)), None));
    }
}
