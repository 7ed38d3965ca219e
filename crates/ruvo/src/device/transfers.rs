//! `ruvo device send-file` and `download-file`. A transfer can take minutes, so it lets other commands use the device.

use std::process::ExitCode;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use ruvo_client::{
    AccountId, CancellationGuard, Client, ConversationId, Deadline, Error, Event, FileOptions, HistoryError, Identity,
    OperationId, Subscription,
};
use serde_json::json;

use super::Invocation;
use super::arguments::{DownloadArguments, FileArguments};
use super::command_lock::{CommandLock, LockScope};
use super::progress::TransferBar;
use crate::output::Failure;

/// How soon the device is closed for another command.
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a resumed transfer keeps the device, and how long it then leaves it to a series of other commands.
const TURN_DURATION: Duration = Duration::from_secs(1);

/// The allocator's huge pages, which are meant for a node, would add half to a transfer's memory. Call it before any thread starts.
pub(super) fn disable_huge_pages() {
    // A failure costs only that memory.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

impl Invocation {
    pub(super) fn send_file(
        &mut self,
        conversation_id: ConversationId,
        file: FileArguments,
    ) -> Result<ExitCode, Failure> {
        let FileArguments { path, name, media_type, caption, relates_to } = file;
        let options = FileOptions { name, media_type, caption, relates_to, ..FileOptions::default() };
        let client = self.open_client_with_warnings()?;
        if !self.is_offline {
            client.start_uploading()?;
        }
        let receipt = self.sync_and_retry(&client, || client.send_file(conversation_id, &path, options.clone()))?;
        let result = json!({"message_id": receipt.operation_id});
        if self.is_offline {
            return self.print_outcome(None, result);
        }
        let outcome = self
            .run_transfer(client, "Uploading", |client, deadline| client.wait_for_acknowledgement(&receipt, deadline));
        let outcome = outcome.and_then(|client| self.upload_outbox(&client, Some(receipt)));
        self.print_outcome(Some(outcome), result)
    }

    pub(super) fn download_file(&mut self, arguments: DownloadArguments) -> Result<ExitCode, Failure> {
        let DownloadArguments { conversation_id, message_id, ref path, author } = arguments;
        let client = self.open_client_with_warnings()?;
        let message = find_message(&client, conversation_id, message_id, author)?;
        let attachment = client.get_message(conversation_id, message)?.and_then(|message| message.attachment);
        self.run_transfer(client, "Downloading", |client, deadline| {
            client.download_file(conversation_id, message, path, deadline)
        })?;
        let result = json!({"path": path.to_string_lossy(), "size_bytes": attachment.map(|it| it.size_bytes)});
        self.print_fields(&result).map(|()| ExitCode::SUCCESS)
    }

    /// Repeats `call` until it ends for another reason than a waiting command, and returns the device that is then open.
    fn run_transfer(
        &mut self,
        mut client: Client,
        label: &'static str,
        call: impl Fn(&Client, Deadline) -> Result<(), Error>,
    ) -> Result<Client, Error> {
        let build_lock_error =
            |source: std::io::Error| Error::Io { path: self.store.directory.clone(), source: source.into() };
        let lock = CommandLock::open(&self.store.directory, LockScope::ShortCommands).map_err(build_lock_error)?;
        let mut monitor =
            TransferMonitor { bar: TransferBar::new(label), lock, turn_ends_at: Instant::now(), progress_at: None };
        loop {
            let (deadline, guard) = Deadline::start_cancellable(self.compute_remaining_time());
            let result = monitor.observe_call(client.subscribe(), guard, || call(&client, deadline));
            let progress_at = monitor.progress_at.take().filter(|_| self.restarts_timeout_at_progress);
            self.started_at = progress_at.unwrap_or(self.started_at);
            match result {
                Err(Error::Timeout { .. }) if progress_at.is_some() => {}
                Err(Error::Timeout { source, .. }) => return Err(Error::Timeout { timeout: self.timeout, source }),
                Err(Error::Cancelled) => {
                    drop(client);
                    let closed_at = Instant::now();
                    while closed_at.elapsed() < TURN_DURATION && monitor.has_waiting_command() {
                        std::thread::sleep(LOCK_POLL_INTERVAL);
                    }
                    client = self.open_client_with_warnings()?;
                    monitor.turn_ends_at = Instant::now() + TURN_DURATION;
                    self.started_at +=
                        if self.restarts_timeout_at_progress { closed_at.elapsed() } else { Duration::ZERO };
                }
                result => return result.map(|()| client),
            }
        }
    }
}

struct TransferMonitor {
    bar: TransferBar,
    lock: CommandLock,
    /// Until then, other commands wait.
    turn_ends_at: Instant,
    /// When the transfer last got further than before.
    progress_at: Option<Instant>,
}

impl TransferMonitor {
    /// Runs `call` and shows its progress. It drops `guard` once another command waits for the device.
    fn observe_call<T>(&mut self, events: Subscription, guard: CancellationGuard, call: impl FnOnce() -> T) -> T {
        let (sender, completion) = channel::<()>();
        std::thread::scope(|scope| {
            scope.spawn(move || {
                let _guard = guard;
                while completion.recv_timeout(LOCK_POLL_INTERVAL) == Err(RecvTimeoutError::Timeout)
                    && !(self.turn_ends_at <= Instant::now() && self.has_waiting_command())
                {
                    for event in std::iter::from_fn(|| events.take_event()) {
                        if let Event::TransferProgress { message, transferred_bytes, size_bytes, .. } = event
                            && self.bar.advance(message, transferred_bytes, size_bytes)
                        {
                            self.progress_at = Some(Instant::now());
                        }
                    }
                }
            });
            let _sender = sender;
            call()
        })
    }

    fn has_waiting_command(&self) -> bool {
        self.lock.has_commands().unwrap_or(false)
    }
}

/// Returns the one message with `message_id`, of `author` if that is given.
fn find_message(
    client: &Client,
    conversation_id: ConversationId,
    message_id: OperationId,
    author: Option<AccountId>,
) -> Result<Identity, Failure> {
    let mut messages = client.list_message_identities(conversation_id, message_id)?;
    messages.retain(|message| author.is_none_or(|author| message.author == author));
    match messages[..] {
        [message] => Ok(message),
        [] => Err(Error::from(HistoryError::UnknownMessage { message_id }).into()),
        _ => {
            let error = anyhow!("several authors have a message {message_id}; select one with --author");
            Err(Failure { code: "usage".to_owned(), error })
        }
    }
}
