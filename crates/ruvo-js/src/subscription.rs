//! Events that an app can resume: a checkpoint names a state of the store, and the store can list the changes since.

use std::collections::VecDeque;

use ruvo_client::runtime::await_with_timeout;
use ruvo_client::{ChangeCursor, Client, DeviceId, Event};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use web_time::{Duration, Instant};

use crate::error::{CallError, Result};
use crate::records::convert_event;
use crate::values::Opaque;

/// The least time between two checkpoints, each of which reads the outbox and may wait for the disk.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// The events of one result, and the messages of one replayed event.
const MAX_BATCH_LENGTH: usize = 256;

/// What the app stores to resume its events.
#[derive(Deserialize, Serialize)]
pub struct Cursor(DeviceId, ChangeCursor);

/// The events of one `client.subscribe()`.
pub struct Subscription {
    events: ruvo_client::Subscription,
    /// The last checkpoint. Every message that changed before it was returned or is in `output`.
    cursor: Cursor,
    checkpointed_at: Instant,
    has_changes_since_checkpoint: bool,
    output: VecDeque<Output>,
}

enum Output {
    Event(Event),
    Checkpoint(Value),
}

impl Subscription {
    /// Its events begin with the messages that have changed since `cursor`, followed by a checkpoint.
    pub fn start(client: &Client, cursor: Option<Cursor>) -> Result<Self> {
        let events = client.subscribe();
        let cursor = match cursor {
            Some(Cursor(device_id, _)) if device_id != client.device_id() => {
                return Err(CallError::build_invalid_argument(format_args!("cursor belongs to device {device_id}")));
            }
            Some(cursor) => cursor,
            None => Cursor(client.device_id(), client.create_durable_change_cursor()?),
        };
        let (checkpointed_at, output) = (Instant::now(), VecDeque::new());
        let mut subscription = Self { events, cursor, checkpointed_at, has_changes_since_checkpoint: false, output };
        subscription.add_checkpoint(client, true)?;
        Ok(subscription)
    }

    /// The cursor of the last checkpoint.
    pub fn encode_cursor(&self) -> Value {
        json!(Opaque(&self.cursor))
    }

    /// Waits for the next events, and returns `None` once the client is closed.
    pub async fn read_events(&mut self, client: &Client) -> Result<Option<Vec<Value>>> {
        while self.output.is_empty() {
            let timeout = match self.has_changes_since_checkpoint {
                true => CHECKPOINT_INTERVAL.saturating_sub(self.checkpointed_at.elapsed()),
                false => Duration::MAX,
            };
            let event =
                if timeout.is_zero() { None } else { await_with_timeout(timeout, self.events.next_event()).await };
            match event {
                Some(None) => return Ok(None),
                Some(Some(event)) => {
                    if self.queue_events(Some(event)) {
                        self.add_checkpoint(client, true)?;
                    }
                }
                // A checkpoint would end the large transactions that make a catch-up fast.
                None if is_catching_up(client) => self.checkpointed_at = Instant::now(),
                None => self.add_checkpoint(client, false)?,
            }
        }
        let batch = self.output.drain(..self.output.len().min(MAX_BATCH_LENGTH));
        let convert_output = |output| match output {
            Output::Event(event) => convert_event(event),
            Output::Checkpoint(cursor) => Some(json!({ "type": "checkpoint", "cursor": cursor })),
        };
        Ok(Some(batch.filter_map(convert_output).collect()))
    }

    /// Moves `first_event` and the SDK's queued events to the output. Returns whether the SDK has dropped any.
    fn queue_events(&mut self, first_event: Option<Event>) -> bool {
        let mut has_lagged = false;
        for event in first_event.into_iter().chain(std::iter::from_fn(|| self.events.take_event())) {
            has_lagged |= matches!(event, Event::Lagged);
            self.has_changes_since_checkpoint |= matches!(event, Event::MessagesChanged { .. });
            self.output.push_back(Output::Event(event));
        }
        has_lagged
    }

    /// With `must_replay`, it first reports each message that has changed since the last checkpoint.
    fn add_checkpoint(&mut self, client: &Client, must_replay: bool) -> Result<()> {
        let next_cursor = client.create_durable_change_cursor()?;
        if self.queue_events(None) || must_replay {
            for (conversation_id, messages) in client.list_changed_messages(&self.cursor.1)? {
                for messages in Vec::from_iter(messages).chunks(MAX_BATCH_LENGTH).map(Vec::from) {
                    self.output.push_back(Output::Event(Event::MessagesChanged { conversation_id, messages }));
                }
                self.output.push_back(Output::Event(Event::ConversationChanged(conversation_id)));
            }
        }
        (self.cursor.1, self.checkpointed_at, self.has_changes_since_checkpoint) = (next_cursor, Instant::now(), false);
        self.output.push_back(Output::Checkpoint(self.encode_cursor()));
        Ok(())
    }
}

fn is_catching_up(client: &Client) -> bool {
    let progress = client.get_sync_progress();
    client.is_connected() && progress.downloaded_count < progress.backlog_count
}
