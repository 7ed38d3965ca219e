//! The public API: a device, and the thread that connects it.

mod account;
mod attachments;
mod backup;
#[cfg(not(target_family = "wasm"))]
mod blocking;
mod connection;
mod conversations;
mod deadline;
mod devices;
mod enrollment;
mod objects;
mod outbox;
#[cfg(not(target_family = "wasm"))]
mod peek;
mod progress;
mod retirement;
pub mod runtime;
mod signals;
mod single_request;
mod subscription;
mod uploader;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

pub use attachments::FileOptions;
pub use backup::BackupStatus;
use connection::{Call, Connection, ConnectionHandle, StartMode};
pub use deadline::{CancellationGuard, Deadline};
pub use enrollment::{PendingAccount, PendingRecovery};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
#[cfg(not(target_family = "wasm"))]
pub use peek::fetch_notification;
pub use progress::SyncReport;
use retirement::Retirement;
use ruvo_protocol::{AccountId, ClientConfig, DeviceId, Now};
use ruvo_session::transport::Connector;
use subscription::Subscriber;
pub use subscription::Subscription;

use crate::device::Device;
use crate::process::{ProcessId, reseed_after_fork};
use crate::profile::Membership;
use crate::uptime::read_uptime_ms;
use crate::{ConversationId, Error, Event, Receipt, Result, SyncProgress, TimeoutCause};

/// How long [`Client::flush`] waits for the recipients' shards.
const MAX_COMPLETION_TIMEOUT: Duration = Duration::from_secs(10);

/// One device of an account. Any number of threads may share it.
///
/// Calls without a timeout use only the local store, and work offline. Calls with a timeout block until the relay has
/// answered: they connect if necessary, and the client then stays connected until [`Self::disconnect`] or until it is
/// dropped. It receives operations after [`Self::connect`], [`Self::sync`] or the retirement of a key, and once it has one to
/// send to a group. A timeout is a [`Duration`](std::time::Duration), or a [`Deadline`] that can be cancelled.
///
/// Each call that waits also has an `_async` form, which runs on any executor and is cancelled when its future is dropped.
/// Such a future still reads and writes the store on the thread that polls it.
///
/// In the child of a `fork`, its calls fail with [`Error::Forked`].
pub struct Client {
    // Declared first, so that its thread has ended when the store's lock is released.
    connection: Mutex<Option<Connection>>,
    /// Read with `connection` locked, so that no connection starts after [`Self::close`] has taken the last.
    is_closed: AtomicBool,
    retirement: Mutex<Retirement>,
    shared: Arc<Shared>,
    membership: Membership,
    device_id: DeviceId,
}

type Listener = Arc<dyn Fn(Event) + Send + Sync>;

/// What the app's threads share with the connection thread.
struct Shared {
    process_id: ProcessId,
    /// `None` after [`Client::close`].
    device: Mutex<Option<Device>>,
    /// The threads in [`Self::lock_device`].
    waiting_caller_count: Arc<AtomicUsize>,
    listener: Mutex<Option<Listener>>,
    subscribers: Mutex<Vec<Subscriber>>,
    /// As of the last step or local change.
    progress: Mutex<SyncProgress>,
    /// Whether the session was logged in at the last step.
    is_connected: AtomicBool,
    /// Held by the call that erases messages. Neither other threads nor the listener, which would recurse, then do that.
    erasure_lock: Mutex<()>,
    backup_lock: tokio::sync::Mutex<()>,
    reconnect_cache: Mutex<connection::ReconnectCache>,
}

impl Client {
    fn new(device: Device) -> Result<Self> {
        let (progress, membership) = (device.measure_progress()?, device.membership());
        let device_id = device.identity().public_keys().device_id();
        let shared = Shared {
            process_id: ProcessId::current(),
            device: Mutex::new(Some(device)),
            // In a browser, a caller cannot run until the step ends, so there may always be one.
            waiting_caller_count: Arc::new(AtomicUsize::new(cfg!(target_family = "wasm").into())),
            listener: Mutex::new(None),
            subscribers: Mutex::default(),
            progress: Mutex::new(progress),
            is_connected: AtomicBool::new(false),
            erasure_lock: Mutex::default(),
            backup_lock: Default::default(),
            reconnect_cache: Mutex::default(),
        };
        Ok(Self::from_parts(Arc::new(shared), None, membership, device_id))
    }

    fn from_parts(
        shared: Arc<Shared>,
        connection: Option<Connection>,
        membership: Membership,
        device_id: DeviceId,
    ) -> Self {
        let (connection, is_closed) = (Mutex::new(connection), AtomicBool::new(false));
        Self { connection, is_closed, retirement: Mutex::default(), shared, membership, device_id }
    }

    /// The ID by which other users address this account.
    pub fn account_id(&self) -> AccountId {
        self.membership.address.account_id
    }

    /// The ID by which the account's devices revoke this one.
    pub fn device_id(&self) -> DeviceId {
        self.device_id
    }

    /// Returns all events from now on. Subscribe before reading, so that no change falls between the two.
    pub fn subscribe(&self) -> Subscription {
        let (subscription, subscriber) = Subscription::new(self.shared.process_id);
        if self.shared.process_id.is_current()
            && let mut subscribers = self.shared.subscribers.lock()
            && !self.is_closed.load(Ordering::Relaxed)
        {
            subscribers.push(subscriber);
        }
        subscription
    }

    /// Replaces the function that is called with each event, for an app that has no thread for a [`Subscription`]. It
    /// runs on the thread that made the change, which is usually the connection's, so it may read and submit but must
    /// not make a call with a timeout.
    pub fn set_listener(&self, listener: impl Fn(Event) + Send + Sync + 'static) {
        *self.shared.listener.lock() = Some(Arc::new(listener));
    }

    /// Starts to upload, receive and sync in the background, and returns at once. The client reconnects by itself,
    /// until [`Event::Stopped`]. After a link, a recovery or a restore, it also imports the account's backup.
    pub fn connect(&self) -> Result<()> {
        self.open_connection(StartMode::Subscribed, None).map(|connection| connection.subscribe())
    }

    /// Whether the device is logged in, for a part of the app that has subscribed after [`Event::Connected`].
    pub fn is_connected(&self) -> bool {
        self.shared.is_connected.load(Ordering::Relaxed)
    }

    /// Checks the connection at once, and replaces it if the relay does not answer. A client that is reconnecting ends
    /// its idle backoff. Call it after a change of network and after a push wake-up. It returns at once, and does nothing
    /// while the client is disconnected.
    pub fn probe_connection(&self) {
        if self.shared.process_id.is_current()
            && let Some(connection) = &*self.connection.lock()
        {
            connection.handle().probe_connection();
        }
    }

    /// Closes the connection, if there is one. Unacknowledged operations stay in the outbox. Until the next call, the
    /// client then has no transaction and writes nothing, so that iOS can suspend the app.
    pub async fn disconnect_async(&self) {
        if self.shared.process_id.is_current() {
            let connection = self.connection.lock().take();
            if let Some(connection) = connection {
                connection.close().await;
            }
            if let Some(device) = &*self.shared.device.lock() {
                device.wait_for_checkpoint();
            }
        }
    }

    /// Disconnects, releases the directory and ends the subscriptions, even while other threads share the client. Their
    /// running calls, and all later ones, fail with [`Error::Disconnected`]. Dropping the client has the same effect.
    pub async fn close_async(&self) {
        if self.shared.process_id.is_current() {
            self.is_closed.store(true, Ordering::Relaxed);
            self.disconnect_async().await;
            *self.shared.device.lock() = None;
            self.shared.subscribers.lock().clear();
            let listener = self.shared.listener.lock().take();
            drop(listener);
        }
    }

    /// Waits until the operations of `receipt` are durable in every recipient's mailbox. Fails with
    /// [`Error::OperationFailed`] or [`Error::Refused`] if one of
    /// them has failed. After any other error they stay in the outbox, so do not submit them again.
    ///
    /// A file that the relay or the object store refuses, as for a quota, fails the call at once and stays pending too.
    pub async fn wait_for_acknowledgement_async(&self, receipt: &Receipt, timeout: impl Into<Deadline>) -> Result<()> {
        if !receipt.uploads.is_empty() {
            self.shared.lock_device()?.retry_attachment_tasks();
        }
        self.wait_for_operations(Call::Acknowledgement(receipt.clone()), Some(receipt.conversation_id), timeout).await
    }

    /// Waits until the relay has accepted everything that the device can send, including keys for devices that its
    /// last operations omitted. It does not wait for a file once an attempt to upload it has
    /// failed. Call it before the app exits or is suspended.
    ///
    /// Only a recipient's shard reports omitted devices. For one that is down, this waits 10 s, or half of `timeout`.
    pub async fn flush_async(&self, timeout: impl Into<Deadline>) -> Result<()> {
        let deadline = &timeout.into();
        self.wait_for_call(Call::UploadIdle, deadline).await?;
        let completion_timeout = MAX_COMPLETION_TIMEOUT.min(deadline.compute_remaining_time() / 2);
        match self.wait_for_call(Call::UploadComplete, deadline.shorten(completion_timeout)).await {
            Err(Error::Timeout { .. }) => self.wait_for_call(Call::UploadIdle, deadline).await,
            result => result,
        }
    }

    /// Like [`Self::flush`], and also waits until every own operation is acknowledged or has failed.
    pub async fn wait_for_pending_operations_async(&self, timeout: impl Into<Deadline>) -> Result<()> {
        self.wait_for_call(Call::PendingOperations, timeout).await
    }

    /// After [`Error::DeviceSuperseded`], makes this copy of the device replace the
    /// other one at its next connection. It keeps its outbox and recovers what the other copy sent and received.
    pub async fn resume_async(&self) -> Result<()> {
        self.disconnect_async().await;
        self.change_device(Device::resume)
    }

    /// Disconnects, and stores a new `client.toml` of the same cluster, after its addresses or its certificate authority
    /// have changed.
    pub async fn update_relay_config_async(&self, config: &ClientConfig) -> Result<()> {
        Connector::new(config)?;
        self.change_device(|device| device.replace_config(config))?;
        self.disconnect_async().await;
        Ok(())
    }

    /// Sets whether this device tells authors that their messages have reached it. The setting is stored, and is off
    /// at first. A connected device delays a receipt by 0.1 s per member of the conversation, or until a sync.
    pub fn set_delivery_receipts(&self, is_enabled: bool) -> Result<()> {
        self.change_device(|device| device.set_delivery_receipts(is_enabled))
    }

    /// Makes the next sync compare this device's history with that of the account's other devices, and repair any
    /// difference. It otherwise happens once a day.
    pub fn schedule_history_audit(&self) -> Result<()> {
        self.change_device(Device::schedule_audit)
    }

    /// Waits for `call`, which a file in `conversation_id`, or with `None` in any conversation, may delay.
    async fn wait_for_operations(
        &self,
        call: Call,
        conversation_id: Option<ConversationId>,
        timeout: impl Into<Deadline>,
    ) -> Result<()> {
        let waits_for_files = !matches!(&call, Call::Acknowledgement(receipt) if receipt.uploads.is_empty());
        match self.wait_for_call(call, timeout).await {
            Err(Error::Timeout { timeout, source: source @ (None | Some(TimeoutCause::SendIncomplete)) }) => {
                let device = self.shared.lock_device()?;
                let upload_cause = if waits_for_files { device.find_upload_delay(conversation_id)? } else { None };
                Err(Error::Timeout { timeout, source: upload_cause.or(source) })
            }
            result => result,
        }
    }

    async fn wait_for_call(&self, call: Call, timeout: impl Into<Deadline>) -> Result<()> {
        let deadline = &timeout.into();
        self.open_connection(StartMode::Unsubscribed, Some(deadline))?.wait_for_call(call, deadline).await.map(drop)
    }

    /// `mode` applies only to a connection that this call starts. It starts none after `deadline`, because a
    /// cancelled call's thread may get here after the app has disconnected.
    fn open_connection(&self, mode: StartMode, deadline: Option<&Deadline>) -> Result<ConnectionHandle> {
        self.shared.process_id.require_current()?;
        let mut slot = self.connection.lock();
        if self.is_closed.load(Ordering::Relaxed) {
            return Err(Error::Disconnected);
        }
        if let Some(deadline) = deadline.filter(|deadline| deadline.has_passed())
            && slot.as_ref().is_none_or(|connection| connection.handle().has_stopped())
        {
            return Err(deadline.build_error(None));
        }
        let stopped_connection = slot.take_if(|connection| connection.handle().has_stopped());
        let connection = match &mut *slot {
            Some(connection) => connection,
            None => slot.insert(Connection::start(Arc::clone(&self.shared), mode)?),
        };
        let handle = connection.handle().clone();
        // The stopped thread's listener may be waiting for the slot.
        drop(slot);
        drop(stopped_connection);
        Ok(handle)
    }

    /// Erases the messages that are due, or with `is_complete` false only those of one transaction.
    fn erase_due_messages(&self, is_complete: bool) {
        loop {
            match self.change_device(|device| device.erase_due_messages().map(|()| device.is_erasure_due())) {
                Ok(is_due) if is_due && is_complete => {}
                Ok(_) => return,
                // The history must stay readable on a full disk.
                Err(error) => return tracing::warn!(%error, "cannot erase messages; the next call retries"),
            }
        }
    }

    /// Runs `query`, and repeats it after turning the damage that it has met into gaps. It first erases the messages that are
    /// due, unless another call does. It leaves most of a large erasure to a connection.
    fn query_device<T>(&self, query: impl Fn(&mut Device) -> Result<T>) -> Result<T> {
        let mut may_erase = true;
        loop {
            let mut device = self.shared.lock_device()?;
            if device.read_clocks(Now::read_system_clocks(), read_uptime_ms())
                && std::mem::take(&mut may_erase)
                && let Some(_erasure_guard) = self.shared.erasure_lock.try_lock()
            {
                drop(device);
                self.erase_due_messages(!self.is_connected());
                continue;
            }
            let result = device.run_query(&query);
            let is_corrupt = result.as_ref().is_err_and(Error::is_corruption);
            if !is_corrupt && !device.has_damaged_contents() {
                return result;
            }
            drop(device);
            if !self.change_device(|device| device.discard_damage(result.as_ref().err()))? && is_corrupt {
                return result;
            }
        }
    }

    /// Runs a local change, and tells the connection and the listener about it.
    fn change_device<T>(&self, change: impl FnMut(&mut Device) -> Result<T>) -> Result<T> {
        self.shared.change_device_and_wake(change, || {
            if let Some(connection) = &*self.connection.lock() {
                connection.handle().wake();
            }
        })
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        // In a child, closing the store would release the parent's lock and delete its log, and the thread does not exist.
        if !self.shared.process_id.is_current() {
            std::mem::forget((self.connection.get_mut().take(), Arc::clone(&self.shared)));
        }
    }
}

impl Shared {
    /// Locks the device for an app's thread. The connection thread ends its current step early.
    fn lock_device(&self) -> Result<MappedMutexGuard<'_, Device>> {
        self.process_id.require_current()?;
        reseed_after_fork();
        self.waiting_caller_count.fetch_add(1, Ordering::Relaxed);
        let device = self.device.lock();
        self.waiting_caller_count.fetch_sub(1, Ordering::Relaxed);
        MutexGuard::try_map(device, Option::as_mut).map_err(|_| Error::Disconnected)
    }

    /// Runs a local change that gives the connection no work.
    fn change_device<T>(&self, change: impl FnMut(&mut Device) -> Result<T>) -> Result<T> {
        self.change_device_and_wake(change, || ())
    }

    /// Runs a local change, then `wake`, and then the listener. It repeats a change that a damaged header has rolled back.
    fn change_device_and_wake<T>(
        &self,
        mut change: impl FnMut(&mut Device) -> Result<T>,
        wake: impl FnOnce(),
    ) -> Result<T> {
        let (result, events, _erasure_guard) = {
            let mut device = self.lock_device()?;
            let is_erasure_due = device.read_clocks(Now::read_system_clocks(), read_uptime_ms());
            let erasure_guard = is_erasure_due.then(|| self.erasure_lock.try_lock()).flatten();
            let erasure = if erasure_guard.is_some() { device.erase_due_messages() } else { Ok(()) };
            let result = erasure.and_then(|()| change(&mut device)).or_else(|error| {
                if error.is_corruption() && device.discard_damage(Some(&error))? {
                    change(&mut device)
                } else {
                    Err(error)
                }
            });
            // The change is committed, so a failure to count must not make it look failed.
            if let Ok(progress) = device.measure_progress() {
                self.progress.lock().pending_count = progress.pending_count;
            }
            (result, self.queue_events(device.take_events()), erasure_guard)
        };
        wake();
        self.call_listener(events);
        result
    }

    /// Locks the device for a connection thread, unless the client is closed or has a session after `session_number`.
    fn lock_session_device(&self, session_number: u64) -> Option<MappedMutexGuard<'_, Device>> {
        let device = MutexGuard::try_map(self.device.lock(), Option::as_mut).ok()?;
        (device.session_number() == session_number).then_some(device)
    }

    /// Call it with the device locked, so that whoever sees a commit finds its events queued. Returns `events`.
    fn queue_events(&self, events: Vec<Event>) -> Vec<Event> {
        if !events.is_empty() {
            self.subscribers.lock().retain(|subscriber| subscriber.publish_events(&events));
        }
        events
    }

    fn call_listener(&self, events: Vec<Event>) {
        if events.is_empty() {
            return;
        }
        let listener = self.listener.lock().clone();
        for event in events {
            tracing::debug!(?event);
            if let Some(listener) = &listener {
                listener(event);
            }
        }
    }
}
