//! `ruvo device watch`: stays connected, and prints each signal, and each message when it arrives or changes.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use ruvo_client::{ChangeCursor, Client, ConversationId, Error, Event, Identity, Message, MessageState};
use serde::Serialize;

use super::arguments::WatchArguments;
use super::command_lock::{CommandLock, LockScope};
use super::line_writer::LineWriter;
use super::views::{MessageView, SignalView};
use super::{Invocation, print_warning};
use crate::output::Failure;

/// How soon the device is closed for another command.
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds the changes that are read again after dropped events, so that their lines are still remembered.
const CURSOR_INTERVAL: Duration = Duration::from_secs(1);
/// The messages whose last line is remembered. Beyond it, a line may be repeated.
const MAX_REMEMBERED_COUNT: usize = 100_000;

/// `Break` once no more output is needed.
type Outcome = Result<ControlFlow<()>, Failure>;

#[derive(Serialize)]
struct Line<'a, View> {
    conversation_id: ConversationId,
    #[serde(flatten)]
    view: &'a View,
}

struct Watcher {
    arguments: WatchArguments,
    is_json: bool,
    writer: LineWriter,
    /// Every change before it is printed.
    cursor: ChangeCursor,
    /// When the cursor must advance, if an event has followed it.
    cursor_deadline: Option<Instant>,
    line_hashes: HashMap<(ConversationId, Identity), u64>,
    /// The contents of `line_hashes` when it was last full.
    previous_line_hashes: HashMap<(ConversationId, Identity), u64>,
    hasher: RandomState,
    printed_count: u64,
    is_disconnected: bool,
}

pub(super) fn watch_device(invocation: &Invocation, arguments: WatchArguments) -> Result<(), Failure> {
    let client = invocation.complete_link()?;
    if let Some(conversation_id) = arguments.conversation_id {
        client.get_conversation(conversation_id)?;
    }
    let mut watcher = Watcher {
        arguments,
        is_json: invocation.output.json,
        writer: LineWriter::start()?,
        cursor: client.create_change_cursor()?,
        cursor_deadline: None,
        line_hashes: HashMap::new(),
        previous_line_hashes: HashMap::new(),
        hasher: RandomState::new(),
        printed_count: 0,
        is_disconnected: false,
    };
    let result = watcher.share_device(invocation, client);
    watcher.writer.finish()?;
    result
}

impl Watcher {
    /// Follows the events, and closes the device while another command needs it or the reader is far behind.
    fn share_device(&mut self, invocation: &Invocation, mut client: Client) -> Result<(), Failure> {
        let lock = CommandLock::open(&invocation.store.directory, LockScope::AllCommands)?;
        while self.follow_events(&client, &lock)?.is_continue() {
            self.cursor = client.create_change_cursor()?;
            drop(client);
            while self.writer.is_full() {
                std::thread::sleep(LOCK_POLL_INTERVAL);
            }
            client = loop {
                lock.wait_for_commands()?;
                match invocation.complete_link() {
                    Err(Error::StoreLocked { .. }) => {}
                    result => break result?,
                }
            };
            if self.advance_cursor(&client)?.is_break() {
                break;
            }
        }
        Ok(())
    }

    /// Prints the changes since the cursor that no event has printed.
    fn advance_cursor(&mut self, client: &Client) -> Outcome {
        let cursor = std::mem::replace(&mut self.cursor, client.create_change_cursor()?);
        self.cursor_deadline = None;
        for (conversation_id, identities) in client.list_changed_messages(&cursor)? {
            if self.print_changed_messages(client, conversation_id, identities)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Prints changes until the device must be closed.
    fn follow_events(&mut self, client: &Client, lock: &CommandLock) -> Outcome {
        let (subscription, mut timeout) = (client.subscribe(), LOCK_POLL_INTERVAL);
        client.connect()?;
        while !self.writer.has_failed() {
            if self.cursor_deadline.is_some_and(|it| it <= Instant::now()) && self.advance_cursor(client)?.is_break() {
                break;
            }
            if self.writer.is_full() || lock.has_commands()? {
                client.disconnect();
                timeout = Duration::ZERO;
            }
            match subscription.wait_for_event(timeout).map(|event| self.handle_event(client, event)).transpose()? {
                Some(ControlFlow::Break(())) => break,
                None if timeout.is_zero() => return Ok(ControlFlow::Continue(())),
                _ => {}
            }
        }
        Ok(ControlFlow::Break(()))
    }

    fn handle_event(&mut self, client: &Client, event: Event) -> Outcome {
        match event {
            Event::MessagesChanged { conversation_id, messages } => {
                self.cursor_deadline.get_or_insert(Instant::now() + CURSOR_INTERVAL);
                return self.print_changed_messages(client, conversation_id, messages);
            }
            Event::Signal(signal) if self.is_watched(signal.conversation_id) => {
                let view = SignalView::from(&signal);
                return self
                    .print_line(&Line { conversation_id: signal.conversation_id, view: &view }, || view.format_line());
            }
            Event::Lagged => return self.advance_cursor(client),
            Event::Stopped(error) => return Err(error.into()),
            Event::Disconnected(reason) if !std::mem::replace(&mut self.is_disconnected, true) => {
                eprintln!("warning: {reason}; reconnecting");
            }
            Event::Connected if std::mem::take(&mut self.is_disconnected) => eprintln!("reconnected"),
            event => print_warning(event),
        }
        Ok(ControlFlow::Continue(()))
    }

    fn print_changed_messages(
        &mut self,
        client: &Client,
        conversation_id: ConversationId,
        identities: impl IntoIterator<Item = Identity>,
    ) -> Outcome {
        if !self.is_watched(conversation_id) {
            return Ok(ControlFlow::Continue(()));
        }
        let messages = identities.into_iter().map(|identity| client.get_message(conversation_id, identity));
        let mut messages: Vec<_> = messages.filter_map(Result::transpose).collect::<Result<_, _>>()?;
        messages.sort_by_key(|message| message.position);
        self.print_messages(conversation_id, &messages)
    }

    /// An own message is printed once it is acknowledged.
    fn print_messages(&mut self, conversation_id: ConversationId, messages: &[Message]) -> Outcome {
        for message in messages.iter().filter(|message| message.state != MessageState::Pending) {
            let view = &MessageView::from(message);
            if self.line_hashes.len() == MAX_REMEMBERED_COUNT {
                self.previous_line_hashes = std::mem::take(&mut self.line_hashes);
            }
            let (key, hash) = ((conversation_id, message.identity()), self.hasher.hash_one(view));
            let printed_hash = self.line_hashes.insert(key, hash).or_else(|| self.previous_line_hashes.remove(&key));
            if printed_hash != Some(hash)
                && self.print_line(&Line { conversation_id, view }, || view.format_line())?.is_break()
            {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn print_line(&mut self, line: &Line<'_, impl Serialize>, format_view: impl FnOnce() -> String) -> Outcome {
        let text = match self.is_json {
            true => serde_json::to_string(line)?,
            false => format!("{:.8}  {}", line.conversation_id, format_view()),
        };
        self.printed_count += 1;
        self.writer.queue_line(text);
        let needs_more = self.arguments.count.is_none_or(|count| self.printed_count < count.get());
        Ok(if needs_more { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    }

    fn is_watched(&self, conversation_id: ConversationId) -> bool {
        self.arguments.conversation_id.is_none_or(|id| id == conversation_id)
    }
}
