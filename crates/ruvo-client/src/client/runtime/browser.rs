//! The runtime in a browser's worker, where everything shares one event loop and nothing may block.

use std::cell::OnceCell;

use js_sys::{Function, Promise, Uint8Array};
pub use ruvo_session::transport::sleep;
use ruvo_session::transport::{Connector, Driver};
use send_wrapper::SendWrapper;
use tokio::sync::oneshot;
use wasm_bindgen::prelude::{JsValue, wasm_bindgen};
use wasm_bindgen_futures::{JsFuture, spawn_local};

use super::Transport;
pub(in crate::client) use super::await_with_timeout as await_in_task;
pub use crate::device::decrypt_request;
use crate::device::{DecryptedBatch, DecryptionJob};
use crate::{Error, Result};

#[wasm_bindgen(inline_js = "
    const { port1, port2 } = new MessageChannel();
    const resolvers = [];
    port2.onmessage = () => resolvers.shift()();
    export function queueTask() {
        return new Promise((resolve) => { resolvers.push(resolve); port1.postMessage(null); });
    }
")]
extern "C" {
    /// Resolves after the tasks that the event loop has queued. `setTimeout` would add 4 ms.
    #[wasm_bindgen(js_name = queueTask)]
    fn queue_task() -> Promise;
}

/// A future that runs beside its caller.
pub(in crate::client) struct NetworkTask<T>(oneshot::Receiver<T>);

impl<T: 'static> NetworkTask<T> {
    pub fn spawn(future: impl Future<Output = T> + 'static) -> Result<Self> {
        let (sender, output) = oneshot::channel();
        spawn_local(async move { drop(sender.send(future.await)) });
        Ok(Self(output))
    }

    /// Whether [`Self::join`] would wait for itself, which an asynchronous caller on the same thread does not.
    pub fn is_current_thread(&self) -> bool {
        false
    }

    pub async fn join(self) -> Result<T> {
        self.0.await.map_err(|_| Error::Panicked)
    }

    /// Lets the future complete by itself, since nothing can block for it.
    pub fn wait_for_end(self) {}
}

pub(in crate::client) fn create_transport(connector: Connector) -> Box<dyn Transport> {
    Box::new(Driver::new(connector))
}

thread_local! {
    static DECRYPTION_POOL: OnceCell<Function> = const { OnceCell::new() };
}

/// Sets the function that passes a `Uint8Array` to [`decrypt_request`] in another worker, and returns a promise of its result.
pub fn set_decryption_pool(decrypt: Function) {
    DECRYPTION_POOL.with(|pool| drop(pool.set(decrypt)));
}

/// Runs `job` in the pool. It runs here, after the current step, if it is small or if the pool has failed.
pub(in crate::client) fn spawn_decryption(job: DecryptionJob, report: impl FnOnce(DecryptedBatch) + 'static) {
    spawn_local(async {
        report(match request_decryption(&job).await {
            Some(response) => job.decode_response(response),
            None => job.run(),
        })
    });
}

async fn request_decryption(job: &DecryptionJob) -> Option<Vec<u8>> {
    let request = Uint8Array::from(&job.encode_request()?[..]);
    let promise = DECRYPTION_POOL.with(|pool| pool.get()?.call1(&JsValue::NULL, &request).ok())?;
    Some(Uint8Array::new(&JsFuture::from(Promise::from(promise)).await.ok()?).to_vec())
}

/// Lets the event loop deliver the messages of sockets and tabs. A wake-up alone is a microtask, which precedes those.
pub(in crate::client) async fn yield_now() {
    // The promise never rejects.
    let _ = SendWrapper::new(JsFuture::from(queue_task())).await;
}

/// Runs `job` after the tasks that the event loop has queued, so that a series of jobs delays no call for long.
pub(crate) async fn run_blocking<T>(job: impl FnOnce() -> T) -> T {
    yield_now().await;
    job()
}
