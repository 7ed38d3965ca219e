//! The runtime on an operating system: a thread for each connection, and shared threads for timers, decryption and transfers.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{JoinHandle, Thread};
use std::time::Duration;

use parking_lot::Mutex;
use ruvo_session::transport::{Connector, Driver};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
pub(in crate::client) use tokio::task::yield_now;

use super::{BoxFuture, HttpRequest, HttpResponse, Transport, await_with_timeout};
use crate::device::{DecryptedBatch, DecryptionJob, get_thread_pool};
use crate::{Error, ProcessId, Result};

/// Runs all work of any number of clients on one thread. It has no influence on their keys.
pub trait Executor {
    /// Replaces TLS and WebSocket.
    fn create_transport(&self) -> Box<dyn Transport>;
    /// Replaces HTTP. The error says why there is no response.
    fn send_http_request(&self, request: HttpRequest) -> BoxFuture<Result<HttpResponse, String>>;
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

pub(super) fn get_thread_executor() -> Option<&'static dyn Executor> {
    EXECUTOR.get()
}

/// A future that runs beside its caller.
pub(in crate::client) struct NetworkTask<T> {
    output: oneshot::Receiver<T>,
    /// `None` with an [`Executor`].
    thread: Option<JoinHandle<()>>,
}

impl<T: Send + 'static> NetworkTask<T> {
    /// Runs `future` on a thread with its own runtime, so that the app may or may not use tokio itself.
    pub fn spawn(future: impl Future<Output = T> + Send + 'static) -> Result<Self> {
        let (sender, output) = oneshot::channel();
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
    pub async fn join(self) -> Result<T> {
        let output = self.output.await.map_err(|_| Error::Panicked);
        let _ = self.thread.map(JoinHandle::join);
        output
    }

    /// Blocks until the future has completed.
    pub fn wait_for_end(self) {
        let _ = block_on(self.join());
    }
}

pub(in crate::client) fn create_transport(connector: Connector) -> Box<dyn Transport> {
    EXECUTOR.get().map_or_else(|| Box::new(Driver::new(connector)) as Box<dyn Transport>, Executor::create_transport)
}

/// Runs `job` on the threads that decrypt.
pub(in crate::client) fn spawn_decryption(job: DecryptionJob, report: impl FnOnce(DecryptedBatch) + Send + 'static) {
    let job = move || report(job.run());
    match EXECUTOR.get() {
        Some(executor) => executor.spawn(Box::pin(async { job() })),
        None => get_thread_pool().spawn_fifo(job),
    }
}

/// Returns the output of `future`, or `None` after `timeout`. Call it in a [`NetworkTask`], whose runtime has the timer.
pub(in crate::client) async fn await_in_task<T>(timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
    if EXECUTOR.get().is_some() {
        await_with_timeout(timeout, future).await
    } else {
        tokio::time::timeout(timeout, future).await.ok()
    }
}

/// Completes after `duration`. It works on any executor.
pub async fn sleep(duration: Duration) {
    if duration.is_zero() {
        return;
    }
    let timer = EXECUTOR.get().map(|executor| executor.sleep(duration)).unwrap_or_else(|| {
        let runtime = TIMER_THREAD.get_runtime();
        let _context = runtime.enter();
        Box::pin(tokio::time::sleep(duration))
    });
    timer.await;
}

/// Runs `job`, which computes or waits for a disk, on another thread. It works on any executor.
pub(crate) async fn run_blocking<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    if EXECUTOR.get().is_some() {
        job()
    } else {
        AbortGuard(TRANSFER_THREAD.get_runtime().spawn_blocking(job)).join().await
    }
}

/// Runs `future`, which needs tokio's sockets, until it completes or the result is dropped. It works on any executor.
pub(super) async fn run_on_transfer_thread<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> T {
    AbortGuard(TRANSFER_THREAD.get_runtime().spawn(future)).join().await
}

struct AbortGuard<T>(tokio::task::JoinHandle<T>);

impl<T> AbortGuard<T> {
    async fn join(mut self) -> T {
        (&mut self.0).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }
}

impl<T> Drop for AbortGuard<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Wakes the process's waiting calls.
static TIMER_THREAD: SharedThread = SharedThread { name: "ruvo-timer", has_sockets: false, runtime: Mutex::new(None) };
/// Has the process's connections to object stores, and starts the threads of [`run_blocking`].
static TRANSFER_THREAD: SharedThread =
    SharedThread { name: "ruvo-transfer", has_sockets: true, runtime: Mutex::new(None) };

/// A thread with a runtime, which starts at its first use. The child of a `fork` gets its own.
struct SharedThread {
    name: &'static str,
    has_sockets: bool,
    runtime: Mutex<Option<(ProcessId, &'static Handle)>>,
}

impl SharedThread {
    fn get_runtime(&self) -> &'static Handle {
        let mut slot = self.runtime.lock();
        slot.take_if(|(process_id, _)| !process_id.is_current());
        let start_runtime = || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            if self.has_sockets {
                builder.enable_io();
            }
            let runtime = builder.thread_name(self.name).enable_time().build()?;
            let handle = runtime.handle().clone();
            let builder = std::thread::Builder::new().name(self.name.to_owned());
            builder.spawn(move || runtime.block_on(std::future::pending::<()>())).map(|_| Box::new(handle))
        };
        slot.get_or_insert_with(|| {
            (ProcessId::current(), Box::leak(start_runtime().expect("the process can start threads")))
        })
        .1
    }
}

/// Blocks the thread until `future` completes. The thread may belong to a tokio runtime.
pub(crate) fn block_on<T>(future: impl Future<Output = T>) -> T {
    let signal = Arc::new(WakeSignal { is_woken: AtomicBool::new(false), thread: std::thread::current() });
    let waker = Waker::from(Arc::clone(&signal));
    // A tokio task that has used up its budget would defer the wake-up until this function has returned.
    let mut future = pin!(tokio::task::coop::unconstrained(future));
    loop {
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
            return output;
        }
        while !signal.is_woken.swap(false, Ordering::Acquire) {
            match EXECUTOR.get() {
                Some(executor) => executor.block_until(Duration::MAX, &mut || signal.is_woken.load(Ordering::Acquire)),
                None => std::thread::park(),
            }
        }
    }
}

struct WakeSignal {
    is_woken: AtomicBool,
    thread: Thread,
}

impl Wake for WakeSignal {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Ordering::Release);
        self.thread.unpark();
    }
}
