//! A device: its lifetime, its connection and its account's other devices.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use ruvo_client::{self as sdk, AccountId, Deadline, DeviceId, LinkCode, ProcessId, RecoveryKey};
use tokio::sync::broadcast;

use crate::blocking_call::run_on_thread;
use crate::error::{Result, RuvoError};
use crate::events::{EVENT_CAPACITY, Event, Subscription, publish_event};
use crate::records::{DeviceInfo, Receipt, SyncProgress, SyncReport};
use crate::scalars::{Timeout, parse_config};

/// One device of an account. Any number of threads may share it.
///
/// Asynchronous calls wait for the relay, and connect if necessary. The others use only the local store, and work
/// offline. The client receives operations only after `connect` or `sync`.
#[derive(uniffi::Object)]
pub struct Client {
    /// `None` after `close`.
    sdk_client: Mutex<Option<Arc<sdk::Client>>>,
    /// The SDK's listener owns the sender, so subscriptions end when the directory is released.
    events: broadcast::WeakSender<Event>,
    account_id: AccountId,
    device_id: DeviceId,
    process_id: ProcessId,
    /// Whether the store has the recovery key. Any use shows that the app has received it, but dropping does not.
    is_unconfirmed: AtomicBool,
}

#[uniffi::export]
impl Client {
    /// The ID by which other users address this account.
    pub fn account_id(&self) -> AccountId {
        self.account_id
    }

    /// The ID by which the account's devices revoke this one.
    pub fn device_id(&self) -> DeviceId {
        self.device_id
    }

    /// Returns the events from now on. Subscribe before reading what they update.
    pub fn subscribe(self: Arc<Self>) -> Result<Subscription> {
        self.get_sdk_client()?;
        let receiver = self.events.upgrade().ok_or(RuvoError::Closed)?.subscribe();
        Ok(Subscription::new(self, receiver))
    }

    /// Starts to upload, receive and sync in the background, and returns at once. The client reconnects by itself.
    pub fn connect(&self) -> Result<()> {
        self.call(sdk::Client::connect)
    }

    /// Checks the connection at once, and replaces it if the relay does not answer. A client that is reconnecting ends
    /// its idle backoff. Call it after a change of network and after a push wake-up. It returns at once, and does nothing
    /// while the client is disconnected.
    pub fn probe_connection(&self) {
        if let Ok(client) = self.get_sdk_client() {
            client.probe_connection();
        }
    }

    /// Closes the connection, if there is one. Unacknowledged operations stay in the outbox. On iOS, call it before the
    /// app is suspended.
    pub fn disconnect(&self) {
        if let Ok(client) = self.get_sdk_client() {
            client.disconnect();
        }
    }

    /// Disconnects and releases the directory. Running calls fail with `Disconnected`, and later ones with `Closed`.
    /// Unacknowledged operations stay in the outbox.
    pub fn close(&self) {
        // Closing is a use too.
        drop(self.get_sdk_client());
        self.close_sdk_client();
    }

    /// Uploads the outbox, downloads the mailbox, and sends and answers sync requests. It does not wait for other
    /// devices. Whatever is done when it times out stays done.
    #[uniffi::method(default(timeout = None))]
    pub async fn sync(&self, timeout: Option<Timeout>) -> Result<SyncReport> {
        self.call_on_thread(timeout, sdk::Client::sync).await.map(Into::into)
    }

    /// Returns how far the connection has come, without waiting for the store. Poll it for a progress bar.
    pub fn get_sync_progress(&self) -> Result<SyncProgress> {
        Ok(self.get_sdk_client()?.get_sync_progress().into())
    }

    /// Sets whether this device tells authors that their messages have reached it. It is stored, and is off at first.
    pub fn set_delivery_receipts(&self, is_enabled: bool) -> Result<()> {
        self.call(|client| client.set_delivery_receipts(is_enabled))
    }

    /// Waits until the change is durable in every recipient's mailbox. After a timeout it stays in the outbox.
    #[uniffi::method(default(timeout = None))]
    pub async fn wait_for_acknowledgement(&self, receipt: Receipt, timeout: Option<Timeout>) -> Result<()> {
        self.call_on_thread(timeout, move |client, timeout| client.wait_for_acknowledgement(&receipt.handle, timeout))
            .await
    }

    /// Waits until the relay has accepted everything that the device can send. Call it before the app is suspended.
    #[uniffi::method(default(timeout = None))]
    pub async fn flush(&self, timeout: Option<Timeout>) -> Result<()> {
        self.call_on_thread(timeout, sdk::Client::flush).await
    }

    /// After `DeviceSuperseded`, makes this copy of the device replace the other one at its next connection.
    pub fn resume(&self) -> Result<()> {
        self.call(sdk::Client::resume)
    }

    /// Disconnects, and stores the text of the cluster's new `client.toml`.
    pub fn update_relay_config(&self, config: &str) -> Result<()> {
        let config = parse_config(config)?;
        self.call(|client| client.update_relay_config(&config))
    }

    /// Makes the next sync compare the history with that of the account's other devices, and repair any difference.
    pub fn schedule_history_audit(&self) -> Result<()> {
        self.call(sdk::Client::schedule_history_audit)
    }

    /// Returns every device that the account ever had, oldest first, as of the last connection. A linked device lists only
    /// itself before its first one.
    pub fn list_devices(&self) -> Result<Vec<DeviceInfo>> {
        self.call(sdk::Client::list_devices).map(convert_items)
    }

    /// Adds the device that shows `code` to the account. It can then read everything that the account can.
    #[uniffi::method(default(timeout = None))]
    pub async fn approve_link(&self, code: LinkCode, timeout: Option<Timeout>) -> Result<()> {
        self.call_on_thread(timeout, move |client, timeout| client.approve_link(&code, timeout)).await
    }

    /// Revokes a device of the account, which may be this one but not the last. Without `force`, it fails with `OnlyCopy`
    /// if that device may have the only copy of a part of the history.
    #[uniffi::method(default(timeout = None, force = false))]
    pub async fn revoke_device(&self, device_id: DeviceId, timeout: Option<Timeout>, force: bool) -> Result<()> {
        let revoke_device = if force { sdk::Client::force_revoke_device } else { sdk::Client::revoke_device };
        self.call_on_thread(timeout, move |client, timeout| revoke_device(client, device_id, timeout)).await
    }

    /// Replaces the account's recovery key, and returns the new one only this once. Devices that the old key has added
    /// stay. After a failure or a cancellation, the old key may have stopped working, so repeat the call.
    #[uniffi::method(default(timeout = None))]
    pub async fn replace_recovery_key(&self, timeout: Option<Timeout>) -> Result<RecoveryKey> {
        self.call_on_thread(timeout, sdk::Client::replace_recovery_key).await
    }

    /// Returns the digits that both users see if their account IDs are genuine and the relay hides no device.
    #[uniffi::method(default(timeout = None))]
    pub async fn compute_safety_number(&self, account_id: AccountId, timeout: Option<Timeout>) -> Result<String> {
        let number =
            self.call_on_thread(timeout, move |client, timeout| client.compute_safety_number(account_id, timeout));
        Ok(number.await?.to_string())
    }

    /// After `AccountLost`, creates the account again with all of its devices, using the sign-up `token`.
    #[uniffi::method(default(timeout = None))]
    pub async fn register_again(&self, token: String, timeout: Option<Timeout>) -> Result<()> {
        self.call_on_thread(timeout, move |client, timeout| client.register_again(&token, timeout)).await
    }

    /// Fails with `UnknownAccount` unless all of the accounts exist. Call it for IDs that a user typed.
    #[uniffi::method(default(timeout = None))]
    pub async fn verify_accounts(&self, account_ids: Vec<AccountId>, timeout: Option<Timeout>) -> Result<()> {
        self.call_on_thread(timeout, move |client, timeout| client.verify_accounts(&account_ids, timeout)).await
    }
}

impl Client {
    pub fn new(client: sdk::Client) -> Self {
        let sender = broadcast::Sender::new(EVENT_CAPACITY);
        let (events, account_id, device_id) = (sender.downgrade(), client.account_id(), client.device_id());
        client.set_listener(move |event| publish_event(&sender, event));
        let sdk_client = Mutex::new(Some(Arc::new(client)));
        Self {
            sdk_client,
            events,
            account_id,
            device_id,
            process_id: ProcessId::current(),
            is_unconfirmed: AtomicBool::new(false),
        }
    }

    /// Wraps a client whose store has the recovery key, which its first use erases.
    pub fn from_unconfirmed(client: sdk::Client) -> Self {
        let client = Self::new(client);
        client.is_unconfirmed.store(true, Ordering::Relaxed);
        client
    }

    /// Whether this is the child of a `fork`, in which the client has no threads and publishes no events.
    pub fn is_inherited(&self) -> bool {
        !self.process_id.is_current()
    }

    pub fn close_if_unconfirmed(&self) {
        if self.is_unconfirmed.swap(false, Ordering::Relaxed) {
            self.close_sdk_client();
        }
    }

    /// Makes a local call on the caller's thread.
    pub fn call<T>(&self, call: impl FnOnce(&sdk::Client) -> sdk::Result<T>) -> Result<T> {
        Ok(call(&*self.get_sdk_client()?)?)
    }

    /// Makes a blocking call on another thread, and cancels it if the future is dropped.
    pub async fn call_on_thread<T: Send + 'static>(
        &self,
        timeout: Option<Timeout>,
        call: impl FnOnce(&sdk::Client, Deadline) -> sdk::Result<T> + Send + 'static,
    ) -> Result<T> {
        let client = self.get_sdk_client()?;
        run_on_thread(timeout, move |deadline| call(&client, deadline)).await
    }

    pub fn get_sdk_client(&self) -> Result<Arc<sdk::Client>> {
        self.process_id.require_current()?;
        let client = self.sdk_client.lock().clone().ok_or(RuvoError::Closed)?;
        if self.is_unconfirmed.swap(false, Ordering::Relaxed) {
            client.confirm_account();
        }
        Ok(client)
    }

    fn close_sdk_client(&self) {
        let client = self.sdk_client.lock().take();
        // A call's thread may still hold the client.
        client.inspect(|client| client.close());
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.close_sdk_client();
    }
}

pub fn convert_items<T, U: From<T>>(items: Vec<T>) -> Vec<U> {
    items.into_iter().map(U::from).collect()
}
