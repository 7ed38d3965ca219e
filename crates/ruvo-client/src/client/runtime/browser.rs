//! The runtime in a browser's worker, where everything shares one event loop and nothing may block.

pub use ruvo_session::transport::sleep;
use ruvo_session::transport::{Connector, Driver};
use send_wrapper::SendWrapper;
use tokio::sync::oneshot;
use wasm_bindgen::prelude::wasm_bindgen;
use wasm_bindgen_futures::{JsFuture, spawn_local};

use super::Transport;
pub(in crate::client) use super::await_with_timeout as await_in_task;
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
    fn queue_task() -> js_sys::Promise;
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

/// Runs `job` after the current step.
pub(in crate::client) fn spawn_job(job: impl FnOnce() + 'static) {
    spawn_local(async { job() });
}

/// Lets the event loop deliver the messages of sockets and tabs. A wake-up alone is a microtask, which precedes those.
pub(in crate::client) async fn yield_now() {
    // The promise never rejects.
    let _ = SendWrapper::new(JsFuture::from(queue_task())).await;
}
