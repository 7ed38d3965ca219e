//! When a call stops waiting for the relay.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use web_time::{Duration, Instant};

use crate::{Error, TimeoutCause};

/// How often a waiting call looks for its cancellation.
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_TIMEOUT: Duration = Duration::from_hours(100 * 365 * 24);

/// The end of a call's timeout. A [`Duration`] converts to the deadline that is so far from now.
///
/// A request that the relay has not received at the deadline, or at its cancellation, is never sent afterwards.
#[derive(Clone)]
pub struct Deadline {
    instant: Instant,
    timeout: Duration,
    is_cancelled: Option<Arc<AtomicBool>>,
}

/// Cancels its [`Deadline`] when it is dropped. Keep it in the future that awaits the call's thread.
pub struct CancellationGuard(Arc<AtomicBool>);

impl Deadline {
    /// Starts a deadline at which a call fails with [`Error::Cancelled`] as soon as the guard is dropped.
    pub fn start_cancellable(timeout: Duration) -> (Self, CancellationGuard) {
        let is_cancelled = Arc::<AtomicBool>::default();
        (Self { is_cancelled: Some(Arc::clone(&is_cancelled)), ..timeout.into() }, CancellationGuard(is_cancelled))
    }

    /// Returns the same deadline for the rest of a call that has begun to take effect.
    pub(crate) fn ignore_cancellation(&self) -> Self {
        Self { is_cancelled: None, ..self.clone() }
    }

    /// Returns a deadline with the same cancellation that is at most `timeout` from now.
    pub(crate) fn shorten(&self, timeout: Duration) -> Self {
        Self { instant: self.instant.min(Instant::now() + timeout), ..self.clone() }
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.timeout
    }

    pub(crate) fn has_passed(&self) -> bool {
        self.compute_remaining_time().is_zero()
    }

    pub(crate) fn compute_remaining_time(&self) -> Duration {
        if self.is_cancelled() { Duration::ZERO } else { self.instant.saturating_duration_since(Instant::now()) }
    }

    /// Returns how long a call may sleep before it checks [`Self::has_passed`] again.
    pub(crate) fn compute_sleep_time(&self) -> Duration {
        let max_time = if self.is_cancelled.is_some() { CANCELLATION_POLL_INTERVAL } else { Duration::MAX };
        self.compute_remaining_time().min(max_time)
    }

    pub(crate) fn build_error(&self, source: Option<TimeoutCause>) -> Error {
        if self.is_cancelled() { Error::Cancelled } else { Error::Timeout { timeout: self.timeout, source } }
    }

    pub(crate) fn is_cancelled(&self) -> bool {
        self.is_cancelled.as_ref().is_some_and(|is_cancelled| is_cancelled.load(Ordering::Relaxed))
    }
}

impl From<Duration> for Deadline {
    fn from(timeout: Duration) -> Self {
        Self { instant: Instant::now() + timeout.min(MAX_TIMEOUT), timeout, is_cancelled: None }
    }
}

impl From<&Deadline> for Deadline {
    fn from(deadline: &Deadline) -> Self {
        deadline.clone()
    }
}

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
