//! The threads, timers and sockets of a client. The device simulator replaces them for its own thread.

#[cfg_attr(target_family = "wasm", path = "runtime/browser.rs")]
#[cfg_attr(not(target_family = "wasm"), path = "runtime/native.rs")]
mod platform;

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

pub use platform::*;
use ruvo_session::transport::Driver;
use ruvo_session::{Event as SessionEvent, Session};

/// A future without an output.
pub type BoxFuture = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Connects a session to the relay.
pub trait Transport: Send {
    /// See [`Driver::poll_event`].
    fn poll_event(&mut self, session: &mut Session, context: &mut Context<'_>) -> Poll<SessionEvent>;
    /// See [`Driver::close`].
    fn close(&mut self, session: &mut Session) -> BoxFuture;
}

impl Transport for Driver {
    fn poll_event(&mut self, session: &mut Session, context: &mut Context<'_>) -> Poll<SessionEvent> {
        Driver::poll_event(self, session, context)
    }

    fn close(&mut self, session: &mut Session) -> BoxFuture {
        Box::pin(Driver::close(self, session))
    }
}

/// Returns the output of `future`, or `None` after `timeout`. It works on any executor.
pub async fn await_with_timeout<T>(timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
    let (mut future, mut timer) = (pin!(future), pin!(sleep(timeout)));
    poll_fn(|context| match future.as_mut().poll(context) {
        Poll::Ready(output) => Poll::Ready(Some(output)),
        Poll::Pending => timer.as_mut().poll(context).map(|()| None),
    })
    .await
}
