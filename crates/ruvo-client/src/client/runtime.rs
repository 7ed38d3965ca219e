//! The threads, timers and sockets of a client. The device simulator replaces them for its own thread.

#[cfg_attr(target_family = "wasm", path = "runtime/browser.rs")]
#[cfg_attr(not(target_family = "wasm"), path = "runtime/native.rs")]
mod platform;

#[cfg_attr(target_family = "wasm", path = "runtime/fetch.rs")]
#[cfg_attr(not(target_family = "wasm"), path = "runtime/http.rs")]
mod http;

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
pub(super) use http::HttpClient;
pub use platform::*;
use ruvo_protocol::wire::ObjectMethod;
use ruvo_session::transport::Driver;
use ruvo_session::{Event as SessionEvent, Session};

/// A future of any type.
pub type BoxFuture<T = ()> = Pin<Box<dyn Future<Output = T> + Send>>;

/// A request to the object store.
#[derive(Clone)]
pub struct HttpRequest {
    /// The HTTP method of that name.
    pub method: ObjectMethod,
    /// A URL that the relay has issued.
    pub url: String,
    /// Empty unless the method is `Put`.
    pub body: Bytes,
    /// The rest of the response's body is not read.
    pub max_response_bytes: usize,
}

/// The object store's answer.
pub struct HttpResponse {
    /// The status code.
    pub status: u16,
    /// At most `max_response_bytes`.
    pub body: Vec<u8>,
    /// The `ETag` header, if there is one and CORS exposes it.
    pub etag: Option<String>,
}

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
