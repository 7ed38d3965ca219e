//! The device's state machine. It uses its store, but no socket or clock. It takes no seed, because vodozemac draws
//! its keys from the thread's generator.
//!
//! The caller owns the [`Session`](ruvo_session::Session) and its transport. After each round of inputs it calls
//! [`Device::step`], which handles them atomically. The session transmits nothing during the call, so no send
//! and no acknowledgement leaves before the state behind it is durable.

mod accept;
mod decryption;
mod delivery_receipts;
mod download;
mod history_access;
mod key_distribution;
mod login;
mod outbox;
mod progress;
mod prune;
mod query;
mod registration;
mod requests;
mod sends;
mod step;
mod sync;
#[cfg(test)]
pub mod tests;
mod transaction;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
pub use decryption::{DecryptedBatch, THREAD_POOL};
pub use delivery_receipts::Delivery;
use download::Inbox;
use history_access::HistoryAccess;
pub use login::build_session_config;
pub use outbox::Receipt;
pub use progress::SyncProgress;
pub use query::{Conversation, DeviceInfo, Message, MessageState};
use requests::Requests;
use ruvo_history::LocalDevice;
use ruvo_protocol::wire::DeviceListEntry;
use ruvo_protocol::{AccountId, ClientConfig, DeviceAddress, DeviceList, Now};
use sends::SendWindow;
pub use step::{Counters, StepInput};
pub use sync::open_enrollment_gap;

use crate::crypto::identity::Identity;
use crate::crypto::olm::OlmChannel;
use crate::directory::{Directory, list_active_addresses};
use crate::profile::{Membership, Progress};
use crate::store::Store;
use crate::{Event, Result};

/// A device of an account, with its store.
pub struct Device {
    store: Store,
    config: ClientConfig,
    membership: Membership,
    identity: Identity,
    progress: Progress,
    directory: Directory,
    history: HistoryAccess,
    session_state: SessionState,
    session_number: u64,
    /// The relay's wall clock at the start of the current step.
    relay_time_ms: u64,
    counters: Counters,
    transaction: Option<transaction::OpenTransaction>,
    /// The events of committed transactions, followed by those of the open one.
    events: Vec<Event>,
    /// Whether the files may still contain erased text.
    has_erasures: bool,

    registration: registration::Registration,
}

/// What the device keeps in memory about its current session. A new session starts again from the store.
#[derive(Default)]
struct SessionState {
    inbox: Inbox,
    requests: Requests,
    send_window: SendWindow,
    outbox_hold: outbox::OutboxHold,
    backlog: progress::Backlog,
    sync: sync::SyncState,
    /// The relay's count at login, adjusted for later publications.
    one_time_key_count: usize,
    /// The devices for which the relay had no valid prekey. They get no keys, and so start a sync if they exist.
    unreachable_devices: BTreeSet<DeviceAddress>,
    last_step_at: Option<Now>,
    /// Whether the last step stopped at a limit on its duration.
    has_more_work: bool,
    /// Why the transaction that held the session's envelopes was rolled back outside a step.
    failure: Option<crate::Error>,
}

impl Device {
    pub fn open(store: Store, config: ClientConfig, membership: Membership) -> Result<Self> {
        let progress = Progress::load(&store)?;
        let mut device = Self {
            has_erasures: !store.is_log_empty()?,
            identity: Identity::load(&store)?,
            history: HistoryAccess::new(LocalDevice {
                address: membership.address,
                incarnation: progress.incarnation.id,
            }),
            store,
            config,
            membership,
            progress,
            directory: Directory::default(),
            session_state: SessionState::default(),
            session_number: 0,
            relay_time_ms: 0,
            counters: Counters::default(),
            transaction: None,
            events: Vec::new(),

            registration: registration::Registration::default(),
        };
        // The history must stay readable on a full disk.
        if let Err(error) = device.discard_used_keys() {
            tracing::warn!(%error, "cannot discard used keys; the next session retries");
        }
        Ok(device)
    }

    /// Identifies the session that [`Self::start_session`] returned last. Only that one may step or end.
    pub fn session_number(&self) -> u64 {
        self.session_number
    }

    pub fn config(&self) -> &ClientConfig {
        &self.config
    }

    pub fn membership(&self) -> Membership {
        self.membership
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// The relay's wall clock at the last step.
    pub fn relay_time_ms(&self) -> u64 {
        self.relay_time_ms
    }

    /// Returns the stored device list of `account_id`, which has version 0 if there is none.
    pub fn load_device_list(&mut self, account_id: AccountId) -> Result<Arc<DeviceList>> {
        self.directory.load_list(&self.store, account_id)
    }

    /// Verifies and stores the entries that follow `known_version` in the device list of `account_id`.
    pub fn extend_device_list(
        &mut self,
        account_id: AccountId,
        known_version: u32,
        entries: &[DeviceListEntry],
    ) -> Result<()> {
        self.run_transaction(|device| {
            device.directory.append_entries(&device.store, account_id, known_version, entries)
        })
    }

    fn address(&self) -> DeviceAddress {
        self.membership.address
    }

    fn account_id(&self) -> AccountId {
        self.address().account_id
    }

    fn open_channel(&self, peer: DeviceAddress) -> OlmChannel<'_> {
        OlmChannel { store: &self.store, own_address: self.address(), peer }
    }

    /// Returns the active devices in `list`, without this one.
    fn list_peers(&self, list: &DeviceList) -> Vec<DeviceAddress> {
        list_active_addresses(list).filter(|address| *address != self.address()).collect()
    }

    /// Reacts to what the history's calls in this transaction have changed.
    fn absorb_history_changes(&mut self) -> Result<()> {
        let changes = self.history.take_changes();
        self.counters.applied_count += changes.applied_count;
        if changes.has_erased_content {
            self.has_erasures = true;
            self.discard_backfill_keys()?;
        }
        if changes.has_control_operation {
            self.invalidate_recovery_record();
        }
        self.session_state.sync.changed_conversations.extend(&changes.conversations);
        for (conversation_id, mut messages) in changes.messages {
            messages.sort_unstable();
            messages.dedup();
            self.schedule_delivery_receipts(conversation_id, &messages)?;
            self.events.push(Event::MessagesChanged { conversation_id, messages });
        }
        self.events.extend(self.directory.take_changed_accounts().into_iter().map(Event::DevicesChanged));
        self.events.extend(changes.conversations.into_iter().map(Event::ConversationChanged));
        self.events.extend(changes.conflicts.into_iter().map(Event::Conflict));
        Ok(())
    }
}

/// Returns the valid IDs of a repeated field.
fn parse_ids<'a, T: for<'b> TryFrom<&'b [u8]>>(ids: impl IntoIterator<Item = &'a Bytes>) -> impl Iterator<Item = T> {
    ids.into_iter().filter_map(|bytes| T::try_from(bytes).ok())
}
