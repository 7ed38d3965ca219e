//! Runs the SDK's blocking calls for asynchronous callers.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use ruvo_client::{self as sdk, Deadline};
use tokio::sync::oneshot;

use crate::error::Result;
use crate::scalars::{Timeout, resolve_timeout};

/// Runs `call` on a new thread. Dropping the future cancels the call's deadline, and drops its result.
///
/// A pool's threads would not exist in the child of a `fork`.
pub async fn run_on_thread<T: Send + 'static>(
    timeout: Option<Timeout>,
    call: impl FnOnce(Deadline) -> sdk::Result<T> + Send + 'static,
) -> Result<T> {
    let (deadline, _guard) = Deadline::start_cancellable(resolve_timeout(timeout));
    let (sender, receiver) = oneshot::channel();
    let run_call = move || drop(sender.send(catch_unwind(AssertUnwindSafe(|| call(deadline)))));
    let thread = std::thread::Builder::new().name("ruvo-call".to_owned()).spawn(run_call);
    thread.map_err(|error| sdk::Error::Thread(error.into()))?;
    Ok(receiver
        .await
        .expect("the thread sends the call's result or panic")
        .unwrap_or_else(|panic| resume_unwind(panic))?)
}
