//! The Node.js addon. Each host has a thread of its own, so no call blocks the event loop.

use std::rc::Rc;

use bytes::Bytes;
use napi::bindgen_prelude::{Buffer, Object};
use napi::{Either, Env};
use napi_derive::napi;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::host::{Host, Response};

enum Command {
    Call { call_id: u32, request: String, part: Bytes, reply: Box<dyn FnOnce(Response<String>) + Send> },
    Cancel { call_id: u32 },
}

/// The handle of a host's thread, which closes its device and ends after [`Self::stop`] or the garbage collection.
#[napi(js_name = "Host")]
pub struct HostThread {
    commands: Option<UnboundedSender<Command>>,
}

#[napi]
impl HostThread {
    #[napi(constructor)]
    pub fn new() -> napi::Result<Self> {
        let (commands, receiver) = unbounded_channel();
        let runtime = tokio::runtime::Builder::new_current_thread().build()?;
        std::thread::Builder::new().name("ruvo-calls".to_owned()).spawn(move || {
            tokio::task::LocalSet::new().block_on(&runtime, serve_commands(receiver));
        })?;
        Ok(Self { commands: Some(commands) })
    }

    /// Returns a promise of the result of [`Host::execute_call`], which keeps the process alive.
    #[napi]
    pub fn execute_call<'env>(
        &self,
        env: &'env Env,
        call_id: u32,
        request: String,
        part: Option<&[u8]>,
    ) -> napi::Result<Object<'env>> {
        let (deferred, promise) = env.create_deferred()?;
        let reply = Box::new(move |response| {
            deferred.resolve(move |_| match response {
                Response::Json(json) => Ok(Either::<String, Buffer>::A(json)),
                Response::Part(part) => Ok(Either::B(Vec::from(part).into())),
            })
        });
        self.send_command(Command::Call {
            call_id,
            request,
            part: Bytes::copy_from_slice(part.unwrap_or_default()),
            reply,
        });
        Ok(promise)
    }

    #[napi]
    pub fn cancel_call(&self, call_id: u32) {
        self.send_command(Command::Cancel { call_id });
    }

    #[napi]
    pub fn stop(&mut self) {
        self.commands = None;
    }

    fn send_command(&self, command: Command) {
        // TypeScript makes no call after `stop`, and the thread runs until then.
        self.commands.as_ref().map(|commands| commands.send(command));
    }
}

async fn serve_commands(mut commands: UnboundedReceiver<Command>) {
    let (host, mut calls) = (Rc::<Host>::default(), tokio::task::JoinSet::new());
    while let Some(command) = commands.recv().await {
        match command {
            Command::Call { call_id, request, part, reply } => {
                let call = host.execute_call(call_id, request, part);
                calls.spawn_local(async move { reply(call.await) });
            }
            Command::Cancel { call_id } => host.cancel_call(call_id),
        }
        while calls.try_join_next().is_some() {}
    }
    // A call that waits for events must go on although nothing else refers to its client.
    calls.join_all().await;
}
