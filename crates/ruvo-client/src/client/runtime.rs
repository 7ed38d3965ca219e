//! The threads, timers and sockets of a client. The device simulator replaces them for its own thread.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::mpsc::{Receiver, RecvTimeoutError, TryRecvError, sync_channel};
use std::task::{Context, Poll};
use std::thread::JoinHandle;
use std::time::Duration;

use ruvo_session::transport::{Connector, Driver};
use ruvo_session::{Event as SessionEvent, Session};

use crate::device::get_thread_pool;
use crate::{Error, Result};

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

/// Runs all work of any number of clients on one thread. It has no influence on their keys.
pub trait Executor {
    /// Replaces TLS and WebSocket.
    fn create_transport(&self) -> Box<dyn Transport>;
    /// Replaces a thread.
    fn spawn(&self, future: BoxFuture);
    /// Replaces a timer.
    fn sleep(&self, duration: Duration) -> BoxFuture;
    /// Runs the spawned futures until `is_done` returns true or `timeout` has passed.
    fn block_until(&self, timeout: Duration, is_done: &mut dyn FnMut() -> bool);
}

thread_local! {
    static EXECUTOR: Cell<Option<&'static dyn Executor>> = const { Cell::new(None) };
}

/// Makes the calling thread's clients use `executor`.
pub fn set_thread_executor(executor: &'static dyn Executor) {
    EXECUTOR.set(Some(executor));
}

/// A future that runs beside its caller.
pub(super) struct NetworkTask<T> {
    output: Receiver<T>,
    /// `None` with an [`Executor`].
    thread: Option<JoinHandle<()>>,
}

impl<T: Send + 'static> NetworkTask<T> {
    /// Runs `future` on a thread with its own runtime, so that the app may or may not use tokio itself.
    pub fn spawn(future: impl Future<Output = T> + Send + 'static) -> Result<Self> {
        let (sender, output) = sync_channel(1);
        let future = async move { drop(sender.send(future.await)) };
        if let Some(executor) = EXECUTOR.get() {
            executor.spawn(Box::pin(future));
            return Ok(Self { output, thread: None });
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let spawn_thread = |runtime: tokio::runtime::Runtime| {
            std::thread::Builder::new().name("ruvo-connection".to_owned()).spawn(move || {
                runtime.block_on(future);
                // A name lookup may still be blocking.
                runtime.shutdown_background();
            })
        };
        let thread = runtime.and_then(spawn_thread).map_err(|error| Error::Thread(error.into()))?;
        Ok(Self { output, thread: Some(thread) })
    }

    pub fn is_current_thread(&self) -> bool {
        self.thread.as_ref().is_some_and(|thread| thread.thread().id() == std::thread::current().id())
    }

    /// Waits for the future's output. If it has panicked, that was already printed.
    pub fn join(self) -> Result<T> {
        let _ = self.thread.map(JoinHandle::join);
        receive_with_timeout(&self.output, Duration::MAX).map_err(|_| Error::Panicked)
    }
}

pub(super) fn create_transport(connector: Connector) -> Box<dyn Transport> {
    EXECUTOR.get().map_or_else(|| Box::new(Driver::new(connector)) as Box<dyn Transport>, Executor::create_transport)
}

/// Runs `job` on the threads that decrypt.
pub(super) fn spawn_job(job: impl FnOnce() + Send + 'static) {
    match EXECUTOR.get() {
        Some(executor) => executor.spawn(Box::pin(async { job() })),
        None => get_thread_pool().spawn_fifo(job),
    }
}

/// Returns the output of `future`, or `None` after `timeout`.
pub(super) async fn await_with_timeout<T>(timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
    let Some(mut timer) = EXECUTOR.get().map(|executor| executor.sleep(timeout)) else {
        return tokio::time::timeout(timeout, future).await.ok();
    };
    let mut future = pin!(future);
    poll_fn(|context| match future.as_mut().poll(context) {
        Poll::Ready(output) => Poll::Ready(Some(output)),
        Poll::Pending => timer.as_mut().poll(context).map(|()| None),
    })
    .await
}

/// Blocks like [`Receiver::recv_timeout`].
pub(super) fn receive_with_timeout<T>(receiver: &Receiver<T>, timeout: Duration) -> Result<T, RecvTimeoutError> {
    let Some(executor) = EXECUTOR.get() else { return receiver.recv_timeout(timeout) };
    let mut result = Err(TryRecvError::Empty);
    executor.block_until(timeout, &mut || {
        result = receiver.try_recv();
        !matches!(result, Err(TryRecvError::Empty))
    });
    result.map_err(|error| match error {
        TryRecvError::Empty => RecvTimeoutError::Timeout,
        TryRecvError::Disconnected => RecvTimeoutError::Disconnected,
    })
}
