//! The calls that carry the bytes of files. `files.ts` is the other side.
//!
//! `sendStream` or `downloadStream` runs for the whole file. Meanwhile, JavaScript passes each part with `writeStream`, or takes
//! it with `readStream`, under a stream ID that it has chosen.

use std::cell::RefCell;
use std::collections::HashMap;
use std::future::poll_fn;

use bytes::Bytes;
use futures_util::stream;
use ruvo_client::{Client, FileOptions, Identity};
use serde::Deserialize;
use serde_json::Value;
use tokio::sync::mpsc::{self, Sender, UnboundedReceiver};

use crate::error::{CallError, Result};
use crate::host::Response;
use crate::records::ToJson;
use crate::values::{self, Timeout, parse_argument};

/// The `SendFileOptions` of TypeScript.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct SendFileOptions {
    name: Option<String>,
    media_type: Option<String>,
    caption: Option<String>,
    thumbnail: Option<values::Bytes>,
    relates_to: Option<Identity>,
}

impl From<SendFileOptions> for FileOptions {
    fn from(SendFileOptions { name, media_type, caption, thumbnail, relates_to }: SendFileOptions) -> Self {
        let thumbnail = thumbnail.map(|thumbnail| thumbnail.bytes.into()).unwrap_or_default();
        Self { name, media_type, caption: caption.unwrap_or_default(), thumbnail, relates_to }
    }
}

/// The open streams of one host, by ID.
#[derive(Default)]
pub struct Streams {
    uploads: RefCell<HashMap<u32, Sender<Bytes>>>,
    /// The queues need no limit, because JavaScript keeps the whole file anyway.
    downloads: RefCell<HashMap<u32, UnboundedReceiver<Bytes>>>,
}

impl Streams {
    /// Runs a call whose name ends with `Stream`. `part` is that of `writeStream`.
    pub async fn execute_call(
        &self,
        client: &Client,
        name: &str,
        arguments: Vec<Value>,
        part: Bytes,
    ) -> Result<Response> {
        let mut arguments = arguments.into_iter();
        let stream_id = parse_argument("streamId", arguments.next())?;
        let result = match name {
            "sendStream" => {
                let conversation_id = parse_argument("conversationId", arguments.next())?;
                let size_bytes = parse_argument("file.size", arguments.next())?;
                let options: SendFileOptions = parse_argument("options", arguments.next())?;
                let (sender, mut parts) = mpsc::channel(1);
                self.uploads.borrow_mut().insert(stream_id, sender);
                let data = stream::poll_fn(move |context| parts.poll_recv(context).map(|part| part.map(Ok)));
                client.send_stream_async(conversation_id, size_bytes, data, options.into()).await?.to_json()
            }
            // Its result is false once `sendStream` has ended.
            "writeStream" => {
                let Some(sender) = self.uploads.borrow().get(&stream_id).cloned() else {
                    return Ok(Response::Json(false.into()));
                };
                sender.send(part).await.is_ok().into()
            }
            "downloadStream" => {
                let conversation_id = parse_argument("conversationId", arguments.next())?;
                let reference = parse_argument("reference", arguments.next())?;
                let timeout: Timeout = parse_argument("timeoutMs", arguments.next())?;
                let (sender, parts) = mpsc::unbounded_channel();
                self.downloads.borrow_mut().insert(stream_id, parts);
                let write = move |part| sender.send(part).map_err(|_| ruvo_client::Error::Cancelled);
                client.download_stream_async(conversation_id, reference, timeout, write).await?.to_json()
            }
            // Its result is null once `downloadStream` has ended.
            "readStream" => {
                let part = poll_fn(|context| {
                    let mut downloads = self.downloads.borrow_mut();
                    downloads.get_mut(&stream_id).map_or(None.into(), |parts| parts.poll_recv(context))
                });
                return Ok(part.await.map_or(Response::Json(Value::Null), Response::Part));
            }
            "endStream" => {
                self.uploads.borrow_mut().remove(&stream_id);
                self.downloads.borrow_mut().remove(&stream_id);
                Value::Null
            }
            _ => return Err(CallError::build_unknown_call(name)),
        };
        Ok(Response::Json(result))
    }
}
