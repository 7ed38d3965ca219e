//! The thread that connects a device to the relay: it owns the socket and the session, and steps the device.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use futures_util::future::{Either, select, try_join};
use parking_lot::Mutex;
use ruvo_protocol::wire::{self, request, response};
use ruvo_protocol::{ClientConfig, Now};
use ruvo_session::transport::Connector;
use ruvo_session::{DisconnectReason, Event as SessionEvent, ReconnectState, Session};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{Notify, oneshot};
use web_time::{Duration, Instant};

use super::objects::ObjectStoreClient;
use super::runtime::{self, NetworkTask, Transport};
use super::uploader::Uploader;
use super::{Client, Deadline, Shared};
use crate::device::{DecryptedBatch, Device, Receipt, StepInput};
use crate::uptime::read_uptime_ms;
use crate::{Error, Event, Result, TimeoutCause};

/// The session events of one step. The rest stay in the socket, so that a fast relay cannot postpone the step.
const MAX_STEP_EVENT_COUNT: usize = 4_096;
/// The longest sleep of a thread without a deadline.
const MAX_SLEEP: Duration = Duration::from_secs(600);

/// What a caller waits for.
pub enum Call {
    Request(request::Kind),
    Login,
    /// The device has repeated the blocks that the relay has lost.
    CurrentBlocks,
    /// The device knows the members of its groups.
    CurrentGroups,
    Acknowledgement(Receipt),
    UploadIdle,
    /// The same, and every send is complete.
    UploadComplete,
    /// Every own operation is acknowledged or has failed, and every send is complete.
    EmptyOutbox,
    /// The same, apart from files and overdue work.
    PendingOperations,
    Sync,
    /// The same, before and after the retirement of a key. It makes the device answer no request of its own account.
    Cutoffs,
    /// Like `Sync`, and each file is uploaded or has had an attempt.
    SyncWithFiles,
}

/// What a connection does from its start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StartMode {
    Subscribed,
    /// It only sends and makes requests until it is told to subscribe or to sync, or has an operation for a group.
    Unsubscribed,
    /// The same, but only a subscription or a sync makes it answer the requests of its own account.
    KeyRetirement,
}

type Reply = oneshot::Sender<Result<Option<response::Kind>>>;

/// The queue needs no limit: each call waits for its reply, and the device's pipeline bounds the batches.
enum Command {
    Call {
        call: Call,
        deadline: Deadline,
        reply: Reply,
    },
    Subscribe,
    Probe,
    /// The outbox has a new operation.
    Wake,
    Decrypted(DecryptedBatch),
    Close,
}

/// The app's side of a connection thread. Dropping it closes the connection and waits for the thread.
pub struct Connection {
    handle: ConnectionHandle,
    /// `None` once it is stopped, and in the client that the thread itself uses.
    task: Option<NetworkTask<()>>,
}

/// Sends commands to a connection thread without keeping it alive.
#[derive(Clone)]
pub struct ConnectionHandle {
    commands: UnboundedSender<Command>,
    status: Arc<Mutex<Status>>,
    object_store: Arc<ObjectStoreClient>,
}

/// What a connection thread leaves to the next one, for a shorter login.
#[derive(Default)]
pub struct ReconnectCache {
    /// It has the TLS tickets, which are valid only under its configuration.
    connector: Option<(ClientConfig, Connector)>,
    session_state: ReconnectState,
}

impl ReconnectCache {
    fn get_connector(&mut self, config: &ClientConfig) -> Result<Connector> {
        let entry = match self.connector.take().filter(|(cached_config, _)| cached_config == config) {
            Some(entry) => entry,
            None => (config.clone(), Connector::new(config)?),
        };
        Ok(self.connector.insert(entry).1.clone())
    }
}

#[derive(Default)]
struct Status {
    /// Why the session is not logged in.
    disconnect_reason: Option<DisconnectReason>,
    /// The session's temporary refusals, as of the last step.
    send_refusal: Option<wire::Error>,
    request_refusal: Option<wire::Error>,
    /// As of the last step.
    has_incomplete_send: bool,
    is_waiting_for_upgrade: bool,
    /// Why the thread has ended.
    failure: Option<Error>,
}

impl Status {
    /// A request waits for no send, but an upload may wait for a request, such as for prekeys.
    fn find_timeout_cause(&self, is_request: bool) -> Option<TimeoutCause> {
        let send_cause = self.send_refusal.clone().filter(|_| !is_request).map(TimeoutCause::SendDeferred);
        let request_cause = self.request_refusal.clone().map(TimeoutCause::RequestDeferred);
        let upgrade_cause = self.is_waiting_for_upgrade.then_some(TimeoutCause::UnfinalizedUpgrade);
        let last_cause =
            self.has_incomplete_send.then_some(TimeoutCause::SendIncomplete).or(upgrade_cause).filter(|_| !is_request);
        self.disconnect_reason.clone().map(TimeoutCause::Disconnected).or(send_cause).or(request_cause).or(last_cause)
    }
}

impl Connection {
    /// Starts the thread.
    pub fn start(shared: Arc<Shared>, mode: StartMode) -> Result<Self> {
        let is_subscribed = mode == StartMode::Subscribed;
        let mut device = shared.lock_device()?;
        let connector = shared.reconnect_cache.lock().get_connector(device.config())?;
        let mut session = device.start_session(Instant::now())?;
        session.set_reconnect_state(shared.reconnect_cache.lock().session_state.clone());
        let (session_number, membership) = (device.session_number(), device.membership());
        let (account_id, device_id) = (membership.address.account_id, device.identity().public_keys().device_id());
        let object_store = Arc::new(ObjectStoreClient::new(&device.config().ca_certificate));
        device.retry_attachment_tasks();
        drop(device);
        if is_subscribed {
            session.subscribe();
        }
        session.set_standby_enabled(false);
        let (commands, inputs) = unbounded_channel();
        let handle = ConnectionHandle { commands, status: Arc::default(), object_store };
        let uploader =
            Uploader { shared: Arc::clone(&shared), connection: handle.clone(), account_id, due_task: Arc::default() };
        let own_connection = Self { handle: handle.clone(), task: None };
        let importer = Client::from_parts(Arc::clone(&shared), Some(own_connection), membership, device_id);
        let worker = Worker {
            shared,
            handle: handle.clone(),
            inputs,
            transport: runtime::create_transport(connector.clone()),
            connector,
            session,
            session_number,
            is_subscribed,
            defers_own_answers: mode == StartMode::KeyRetirement,
            is_long_lived: false,
            calls: Vec::new(),
            awaited_sequence: None,
            due_attachment_task: Arc::clone(&uploader.due_task),
            due_import: Arc::default(),
        };
        Ok(Self { handle, task: Some(NetworkTask::spawn(worker.run(uploader, importer))?) })
    }

    pub fn handle(&self) -> &ConnectionHandle {
        &self.handle
    }

    /// Like dropping it, without blocking.
    pub async fn close(mut self) {
        if let Some(task) = self.stop_task() {
            // A panic was already printed, and callers got `Error::Disconnected`.
            let _ = task.join().await;
        }
    }

    /// Returns the task to wait for.
    fn stop_task(&mut self) -> Option<NetworkTask<()>> {
        let task = self.task.take()?;
        self.handle.send_command(Command::Close);
        // The listener runs on the thread, and may hold the last reference to the client.
        (!task.is_current_thread()).then_some(task)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let Some(task) = self.stop_task() {
            task.wait_for_end();
        }
    }
}

impl ConnectionHandle {
    pub fn has_stopped(&self) -> bool {
        self.commands.is_closed()
    }

    pub fn subscribe(&self) {
        self.send_command(Command::Subscribe);
    }

    pub fn probe_connection(&self) {
        self.send_command(Command::Probe);
    }

    pub fn wake(&self) {
        self.send_command(Command::Wake);
    }

    pub fn object_store(&self) -> &ObjectStoreClient {
        &self.object_store
    }

    /// Returns the output of `future`, unless the thread ends first.
    pub async fn await_while_open<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        match select(pin!(self.commands.closed()), pin!(future)).await {
            Either::Left(_) => Err(self.status.lock().failure.clone().unwrap_or(Error::Disconnected)),
            Either::Right((output, _)) => Ok(output),
        }
    }

    /// Waits until `call` completes, and returns its response if it is a request. Dropping the future cancels the call.
    pub async fn wait_for_call(&self, call: Call, deadline: &Deadline) -> Result<Option<response::Kind>> {
        self.poll_call(call, deadline, Duration::MAX, || ()).await
    }

    /// Like [`Self::wait_for_call`], and calls `report` after each `interval` of waiting.
    pub async fn poll_call(
        &self,
        call: Call,
        deadline: &Deadline,
        interval: Duration,
        mut report: impl FnMut(),
    ) -> Result<Option<response::Kind>> {
        let (reply, mut result) = oneshot::channel();
        let is_request = matches!(call, Call::Request(_));
        self.send_command(Command::Call { call, deadline: deadline.clone(), reply });
        loop {
            match runtime::await_with_timeout(deadline.compute_sleep_time().min(interval), &mut result).await {
                Some(Ok(result)) => return result,
                _ if deadline.has_passed() => {
                    return Err(deadline.build_error(self.status.lock().find_timeout_cause(is_request)));
                }
                None => report(),
                Some(Err(_)) => return Err(self.status.lock().failure.clone().unwrap_or(Error::Disconnected)),
            }
        }
    }

    fn send_command(&self, command: Command) {
        // If the thread has ended, a call's caller notices that its reply channel is closed.
        let _ = self.commands.send(command);
    }
}

struct PendingCall {
    call: Call,
    deadline: Deadline,
    reply: Reply,
    /// The current session's request ID or check ID.
    session_id: u64,
}

struct Worker {
    shared: Arc<Shared>,
    handle: ConnectionHandle,
    inputs: UnboundedReceiver<Command>,
    connector: Connector,
    transport: Box<dyn Transport>,
    session: Session,
    /// If the device's differs, this connection is closing, and another thread has already started the next.
    session_number: u64,
    is_subscribed: bool,
    /// Whether the app has retired a key, and has not asked this connection to subscribe or to sync.
    defers_own_answers: bool,
    /// Whether the app has called `connect`. Only then is a standby connection worth its handshake.
    is_long_lived: bool,
    calls: Vec<PendingCall>,
    /// The send sequence whose acceptance makes a step due.
    awaited_sequence: Option<u64>,
    due_attachment_task: Arc<Notify>,
    /// Notified at each login of a long-lived connection.
    due_import: Arc<Notify>,
}

impl Worker {
    async fn run(mut self, uploader: Uploader, importer: Client) {
        let imports = importer.import_backups(Arc::clone(&self.due_import));
        let tasks = AssertUnwindSafe(try_join(uploader.run(), imports)).catch_unwind();
        let result = match select(pin!(self.run_steps()), pin!(tasks)).await {
            Either::Left((result, _)) => result,
            Either::Right((Ok(Err(error)), _)) => Err(error),
            Either::Right((Err(_), _)) => Err(Error::Panicked),
        };
        match result {
            Ok(()) => {
                let closing = self.transport.close(&mut self.session);
                self.shared.reconnect_cache.lock().session_state = self.session.build_reconnect_state();
                closing.await
            }
            // The session may hold sends that were rolled back, so it must not transmit again.
            Err(error) => {
                // Erasures wait for the end of a session's catch-up. The first error is the one to report.
                let _ = self.end_session();
                self.handle.status.lock().failure = Some(error.clone());
                self.inputs.close();
                self.shared.call_listener(self.shared.queue_events(vec![Event::Stopped(error)]));
            }
        }
    }

    async fn run_steps(&mut self) -> Result<()> {
        let mut timeout_at = None;
        loop {
            let waiting_caller_count = Arc::clone(&self.shared.waiting_caller_count);
            let (mut input, mut commands) = (StepInput { waiting_caller_count, ..StepInput::default() }, Vec::new());
            // Lets the runtime poll the socket even if the next step is due at once.
            runtime::yield_now().await;
            let sleep = timeout_at.map_or(MAX_SLEEP, |at: Instant| at.saturating_duration_since(Instant::now()));
            let has_input = poll_fn(|context| match self.poll_inputs(context, &mut input, &mut commands) {
                Poll::Pending if !sleep.is_zero() => Poll::Pending,
                _ => Poll::Ready(()),
            });
            runtime::await_in_task(sleep, has_input).await;
            for command in commands {
                match command {
                    Command::Call { deadline, reply, .. } if deadline.has_passed() || reply.is_closed() => {}
                    Command::Call { call, deadline, reply } => {
                        let session_id = start_call(&mut self.session, &call);
                        match call {
                            Call::Sync | Call::SyncWithFiles => {
                                (self.is_subscribed, self.defers_own_answers) = (true, false)
                            }
                            Call::Cutoffs if !self.is_subscribed => {
                                (self.is_subscribed, self.defers_own_answers) = (true, true)
                            }
                            _ => {}
                        }
                        self.calls.push(PendingCall { call, deadline, reply, session_id });
                    }
                    Command::Subscribe => {
                        (self.is_subscribed, self.is_long_lived, self.defers_own_answers) = (true, true, false);
                        self.session.set_standby_enabled(true);
                        self.session.subscribe();
                        if self.session.is_established() {
                            self.due_import.notify_one();
                        }
                    }
                    Command::Probe => self.session.probe_connection(Instant::now()),
                    Command::Wake => {}
                    Command::Decrypted(batch) => input.decrypted_batches.push(batch),
                    Command::Close => {
                        self.cancel_calls(|_| true);
                        return self.end_session();
                    }
                }
            }
            input.defers_own_answers = self.defers_own_answers;
            input.delays_receipts =
                self.is_long_lived && !self.calls.iter().any(|it| matches!(it.call, Call::Sync | Call::SyncWithFiles));
            timeout_at = catch_unwind(AssertUnwindSafe(|| self.step_device(input))).unwrap_or(Err(Error::Panicked))?;
        }
    }

    /// Collects every input that is ready.
    fn poll_inputs(
        &mut self,
        context: &mut Context<'_>,
        input: &mut StepInput,
        commands: &mut Vec<Command>,
    ) -> Poll<()> {
        self.cancel_calls(|pending| pending.deadline.has_passed() || pending.reply.is_closed());
        while let Poll::Ready(Some(command)) = self.inputs.poll_recv(context) {
            commands.push(command);
        }
        while input.session_events.len() < MAX_STEP_EVENT_COUNT
            && let Poll::Ready(event) = self.transport.poll_event(&mut self.session, context)
        {
            input.session_events.push(event);
        }
        input.session_events.extend(std::iter::from_fn(|| self.session.poll_event()));
        // A request's refusal and a send's acceptance cause no event.
        let has_new_refusal = self.handle.status.lock().request_refusal.as_ref() != self.session.find_request_refusal();
        let is_accepted = self.awaited_sequence.is_some_and(|sequence| sequence <= self.session.accepted_sequence());
        if commands.is_empty() && input.session_events.is_empty() && !has_new_refusal && !is_accepted {
            Poll::Pending
        } else {
            Poll::Ready(())
        }
    }

    /// Returns when the next step is due without an input.
    fn step_device(&mut self, mut input: StepInput) -> Result<Option<Instant>> {
        self.report_signals(&mut input.session_events)?;
        input.session_events.iter().for_each(|event| self.observe_event(event));
        self.record_refusals();
        self.awaited_sequence = None;
        let shared = Arc::clone(&self.shared);
        let Some(mut device) = shared.lock_session_device(self.session_number) else { return Ok(None) };
        let mut has_due_attachment_task = false;
        let now = Now::read_system_clocks();
        input.uptime_ms = read_uptime_ms();
        let result = device.step(&mut self.session, input, now).and_then(|is_session_usable| {
            if !is_session_usable {
                self.restart_session(&mut device)?;
            }
            if !self.session.is_established() {
                self.session.set_waiting_work(!self.calls.is_empty() || device.has_unacknowledged_operations()?);
            }
            let (accepted_sequence, last_sequence) = (self.session.accepted_sequence(), self.session.last_sequence());
            self.awaited_sequence = if device.is_waiting_for_acceptance(&self.session) {
                Some(accepted_sequence + 1)
            } else {
                // A call may end without the completion of the last send.
                (!self.calls.is_empty() && accepted_sequence < last_sequence).then_some(last_sequence)
            };
            *shared.progress.lock() = device.measure_progress()?;
            has_due_attachment_task = device.has_due_attachment_task()?;
            Ok(device.poll_timeout(now.instant))
        });
        if has_due_attachment_task {
            self.due_attachment_task.notify_one();
        }
        for job in device.take_decryption_jobs() {
            let handle = self.handle.clone();
            runtime::spawn_decryption(job, move |batch| handle.send_command(Command::Decrypted(batch)));
        }
        self.handle.status.lock().is_waiting_for_upgrade = device.is_waiting_for_upgrade();
        self.handle.status.lock().has_incomplete_send =
            self.session.last_sequence() > self.session.completed_sequence();
        let replies =
            if result.is_ok() { self.take_completed_calls(&device, has_due_attachment_task) } else { Vec::new() };
        shared.is_connected.store(result.is_ok() && self.session.is_established(), Ordering::Relaxed);
        let mut events = device.take_events();
        let result = result.and_then(|timeout_at| {
            events.extend(self.open_signals(&mut device, Vec::new(), true)?);
            Ok(timeout_at)
        });
        let events = shared.queue_events(events);
        parking_lot::MappedMutexGuard::unlock_fair(device);
        shared.call_listener(events);
        for (reply, result) in replies {
            let _ = reply.send(result.map(|()| None));
        }
        result
    }

    /// Removes the signals from `session_events`, and reports them ahead of the step.
    fn report_signals(&self, session_events: &mut Vec<SessionEvent>) -> Result<()> {
        let mut signals = Vec::new();
        session_events.retain_mut(|event| {
            let SessionEvent::Signal(signal) = event else { return true };
            signals.push(std::mem::take(&mut **signal));
            false
        });
        if !signals.is_empty()
            && let Some(mut device) = self.shared.lock_session_device(self.session_number)
        {
            let events = self.shared.queue_events(self.open_signals(&mut device, signals, false)?);
            drop(device);
            self.shared.call_listener(events);
        }
        Ok(())
    }

    fn open_signals(&self, device: &mut Device, signals: Vec<wire::Signal>, is_after_step: bool) -> Result<Vec<Event>> {
        let now = Instant::now();
        let relay_time_ms = self.session.estimate_relay_time_ms(now).unwrap_or(device.relay_time_ms());
        device.open_signals(signals, is_after_step, relay_time_ms, now)
    }

    fn end_session(&mut self) -> Result<()> {
        let Some(mut device) = self.shared.lock_session_device(self.session_number) else { return Ok(()) };
        self.shared.is_connected.store(false, Ordering::Relaxed);
        let (result, events) = (device.end_session(), self.shared.queue_events(device.take_events()));
        drop(device);
        self.shared.call_listener(events);
        result
    }

    fn record_refusals(&self) {
        let mut status = self.handle.status.lock();
        status.send_refusal = self.session.send_refusal().cloned();
        status.request_refusal = self.session.find_request_refusal().cloned();
    }

    fn observe_event(&mut self, event: &SessionEvent) {
        match event {
            SessionEvent::LoggedIn(_) => {
                self.handle.status.lock().disconnect_reason = None;
                if self.is_long_lived {
                    self.due_import.notify_one();
                }
            }
            SessionEvent::Disconnected(DisconnectReason::Redirected) => {}
            SessionEvent::Disconnected(reason) => self.handle.status.lock().disconnect_reason = Some(reason.clone()),
            SessionEvent::Response { request_id, result } => {
                let is_answered = |pending: &mut PendingCall| {
                    matches!(pending.call, Call::Request(_)) && pending.session_id == *request_id
                };
                for pending in self.calls.extract_if(.., is_answered) {
                    let _ = pending.reply.send(result.clone().map_err(Error::from));
                }
            }
            _ => {}
        }
    }

    fn restart_session(&mut self, device: &mut Device) -> Result<()> {
        self.session = device.start_session(Instant::now())?;
        self.session_number = device.session_number();
        self.transport = runtime::create_transport(self.connector.clone());
        if self.is_subscribed {
            self.session.subscribe();
        }
        self.session.set_standby_enabled(self.is_long_lived);
        for pending in &mut self.calls {
            pending.session_id = start_call(&mut self.session, &pending.call);
        }
        Ok(())
    }

    /// Forgets the calls for which `has_ended` is true. A retry of such a request could undo a later one.
    fn cancel_calls(&mut self, has_ended: impl Fn(&PendingCall) -> bool) {
        for pending in self.calls.extract_if(.., |pending| has_ended(pending)) {
            if matches!(pending.call, Call::Request(_)) {
                self.session.cancel_request(pending.session_id);
            }
        }
    }

    fn take_completed_calls(&mut self, device: &Device, has_due_attachment_task: bool) -> Vec<(Reply, Result<()>)> {
        let mut replies = Vec::new();
        for pending in std::mem::take(&mut self.calls) {
            let is_complete = match &pending.call {
                Call::Request(_) => Ok(false),
                Call::UploadIdle
                | Call::UploadComplete
                | Call::EmptyOutbox
                | Call::PendingOperations
                | Call::SyncWithFiles
                    if has_due_attachment_task =>
                {
                    Ok(false)
                }
                Call::Login => Ok(self.session.is_established()),
                Call::CurrentBlocks => Ok(self.session.is_established() && device.has_current_blocks()),
                Call::CurrentGroups => Ok(self.session.is_established() && device.has_current_groups(Instant::now())),
                Call::Acknowledgement(receipt) => device.is_acknowledged(receipt),
                Call::UploadIdle => device.is_flushed(&self.session),
                Call::UploadComplete => device.is_upload_complete(&self.session),
                Call::EmptyOutbox if device.count_unsent_uploads().is_ok_and(|count| count > 0) => Ok(false),
                Call::EmptyOutbox => device.is_outbox_empty(&self.session),
                Call::PendingOperations => device.are_operations_complete(&self.session),
                Call::Sync | Call::SyncWithFiles | Call::Cutoffs => device.is_synced(&self.session, pending.session_id),
            };
            if matches!(is_complete, Ok(false)) {
                self.calls.push(pending);
            } else {
                replies.push((pending.reply, is_complete.map(drop)));
            }
        }
        replies
    }
}

/// Returns the ID by which the session answers `call`.
fn start_call(session: &mut Session, call: &Call) -> u64 {
    match call {
        Call::Request(kind) => session.send_request(kind.clone()),
        Call::Sync | Call::SyncWithFiles | Call::Cutoffs => session.check_mailbox(),
        Call::Login
        | Call::CurrentBlocks
        | Call::CurrentGroups
        | Call::Acknowledgement(_)
        | Call::UploadIdle
        | Call::UploadComplete
        | Call::EmptyOutbox
        | Call::PendingOperations => 0,
    }
}
