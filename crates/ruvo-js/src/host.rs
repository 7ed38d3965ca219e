//! The Rust side of one JavaScript client: its device, its running calls and its subscriptions.

use std::cell::RefCell;
use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{AbortHandle, Abortable};
use ruvo_client::Error;
use serde_json::{Value, json};

use crate::calls::execute_client_call;
use crate::enrollment::{SharedClient, execute_enrollment_call};
use crate::error::{CallError, Result};
use crate::files::Streams;
use crate::records::ToJson;
use crate::subscription::{Cursor, Subscription};
use crate::values::{Opaque, parse_argument};

/// The result of a call, as a [`Value`] or as the text of its whole response, or else a part of a file.
pub enum Response<Json = Value> {
    Json(Json),
    Part(Bytes),
}

/// Its first call creates or opens a device, and the others use that.
#[derive(Default)]
pub struct Host {
    shared: RefCell<Option<Rc<SharedClient>>>,
    calls: RefCell<HashMap<u32, AbortHandle>>,
    /// By the ID that JavaScript chose. A running `readEvents` leaves `None`.
    subscriptions: RefCell<HashMap<u32, Option<Subscription>>>,
    streams: Streams,
}

impl Host {
    /// Runs `request`, which is the JSON `[name, arguments]`, and returns `{"result"}` or `{"error"}`. A local call completes
    /// at its first poll, so calls take effect in the order in which their futures start.
    pub fn execute_call(
        self: &Rc<Self>,
        call_id: u32,
        request: String,
        part: Bytes,
    ) -> impl Future<Output = Response<String>> + use<> {
        let (host, (abort_handle, registration)) = (Rc::clone(self), AbortHandle::new_pair());
        self.calls.borrow_mut().insert(call_id, abort_handle);
        async move {
            let call = AssertUnwindSafe(host.dispatch_request(call_id, request, part)).catch_unwind();
            let result = match Abortable::new(call, registration).await {
                Ok(result) => result.unwrap_or_else(|_| Err(Error::Panicked.into())),
                Err(_) if host.calls.borrow().contains_key(&call_id) => Err(Error::Cancelled.into()),
                Err(_) => Err(CallError::build_closed()),
            };
            host.calls.borrow_mut().remove(&call_id);
            let field = match result {
                Ok(Response::Part(part)) => return Response::Part(part),
                Ok(Response::Json(value)) => ("result", value),
                Err(error) => ("error", json!(error)),
            };
            Response::Json(Value::from_iter([field]).to_string())
        }
    }

    /// Makes a running call fail with `cancelled`.
    pub fn cancel_call(&self, call_id: u32) {
        self.calls.borrow().get(&call_id).inspect(|abort_handle| abort_handle.abort());
    }

    async fn dispatch_request(&self, call_id: u32, request: String, part: Bytes) -> Result<Response> {
        let (name, mut arguments): (String, Vec<Value>) = serde_json::from_str(&request)
            .map_err(|error| CallError::build_invalid_argument(format_args!("an argument is invalid: {error}")))?;
        if name == "close" {
            self.close(call_id).await;
            return Ok(Response::Json(Value::Null));
        }
        let Some(shared) = self.shared.borrow().clone() else {
            let (result, shared) = execute_enrollment_call(&name, arguments).await?;
            self.shared.replace(shared);
            return Ok(Response::Json(result));
        };
        let mut take_subscription_id = || parse_argument("subscriptionId", arguments.pop());
        let result = match name.as_str() {
            "subscribe" => {
                let subscription_id = take_subscription_id()?;
                let cursor: Option<Opaque<Cursor>> = parse_argument("cursor", arguments.pop())?;
                let subscription = Subscription::start(&shared.client, cursor.map(|cursor| cursor.0))?;
                let cursor = subscription.encode_cursor();
                self.subscriptions.borrow_mut().insert(subscription_id, Some(subscription));
                Ok(cursor)
            }
            "readEvents" => self.read_events(&shared, take_subscription_id()?).await,
            "unsubscribe" => {
                self.subscriptions.borrow_mut().remove(&take_subscription_id()?);
                Ok(Value::Null)
            }
            _ if name.ends_with("Stream") => {
                return self.streams.execute_call(&shared.client, &name, arguments, part).await;
            }
            _ => execute_client_call(&shared.client, &name, arguments).await,
        };
        result.map(Response::Json)
    }

    async fn read_events(&self, shared: &SharedClient, subscription_id: u32) -> Result<Value> {
        let subscription = self.subscriptions.borrow_mut().get_mut(&subscription_id).and_then(Option::take);
        let Some(mut subscription) = subscription else { return Ok(Value::Null) };
        let events = subscription.read_events(&shared.client).await;
        self.subscriptions.borrow_mut().entry(subscription_id).and_modify(|slot| *slot = Some(subscription));
        Ok(events?.to_json())
    }

    /// Ends the other calls, and closes the device unless another host has it.
    async fn close(&self, own_call_id: u32) {
        let calls: Vec<_> = self.calls.borrow_mut().extract_if(|&call_id, _| call_id != own_call_id).collect();
        calls.iter().for_each(|(_, abort_handle)| abort_handle.abort());
        self.subscriptions.take();
        let Some(shared) = self.shared.take() else { return };
        shared.release().await;
    }
}
