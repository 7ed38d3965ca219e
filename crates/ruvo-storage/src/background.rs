//! A thread for periodic work that ends with its owner.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;

use crate::error::{Result, StorageError};

/// Dropping it waits for the current step, so that no file changes after the data directory is unlocked.
pub(crate) struct BackgroundThread {
    thread: Option<(SyncSender<()>, JoinHandle<()>)>,
    failure: Arc<Mutex<Option<StorageError>>>,
}

impl BackgroundThread {
    /// Calls `run_step` at once, and again after each delay that it returns, until it fails.
    pub fn spawn(name: &str, mut run_step: impl FnMut() -> Result<Duration> + Send + 'static) -> Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(1);
        let failure = Arc::new(Mutex::new(None));
        let shared_failure = Arc::clone(&failure);
        let run = move || loop {
            match run_step() {
                Ok(delay) if receiver.recv_timeout(delay) == Err(RecvTimeoutError::Disconnected) => return,
                Ok(_) => {}
                Err(error) => return *shared_failure.lock() = Some(error),
            }
        };
        let thread = std::thread::Builder::new().name(name.to_owned()).spawn(run);
        let thread = thread.map_err(|error| StorageError::io("spawn the thread", name, error))?;
        Ok(Self { thread: Some((sender, thread)), failure })
    }

    /// Ends the current or the next delay.
    pub fn wake(&self) {
        // A full channel already holds a request.
        let _ = self.thread.as_ref().map(|(sender, _)| sender.try_send(()));
    }

    /// Returns, once, the error that ended the thread.
    pub fn take_failure(&self) -> Result<()> {
        self.failure.lock().take().map_or(Ok(()), Err)
    }
}

impl Drop for BackgroundThread {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.thread.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}
