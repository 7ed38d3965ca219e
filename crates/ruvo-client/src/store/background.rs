//! Runs disk writes on threads of their own, so that a catch-up does not wait for them.

use std::thread::JoinHandle;

use crate::{Error, Result};

/// A running function. Dropping it waits for its end.
pub struct BackgroundTask<T>(Option<JoinHandle<T>>);

impl<T: Send + 'static> BackgroundTask<T> {
    pub fn start(thread_name: &str, task: impl FnOnce() -> T + Send + 'static) -> Result<Self> {
        let thread = std::thread::Builder::new().name(thread_name.to_owned()).spawn(task);
        Ok(Self(Some(thread.map_err(|error| Error::Thread(error.into()))?)))
    }

    pub fn is_finished(&self) -> bool {
        self.0.as_ref().is_none_or(JoinHandle::is_finished)
    }

    pub fn join(mut self) -> T {
        let thread = self.0.take().expect("only join and drop take the thread");
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl<T> Drop for BackgroundTask<T> {
    fn drop(&mut self) {
        // A panic was already printed.
        let _ = self.0.take().map(JoinHandle::join);
    }
}
