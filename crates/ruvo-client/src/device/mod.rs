//! The device's state machine. It uses its store, but no socket or clock. It takes no seed, because vodozemac draws
//! its keys from the thread's generator.
//!
//! The caller owns the [`Session`](ruvo_session::Session) and its transport. After each round of inputs it calls
//! [`Device::step`], which handles them atomically. The session transmits nothing during the call, so no send
//! and no acknowledgement leaves before the state behind it is durable.
//!
//! [`Device`] owns the transactions and sequences these components, each of which may call only later ones:
//!
//! - [`Inbox`] stores the mailbox's envelopes.
//! - [`Outbox`] seals and uploads own operations.
//! - [`HistorySync`] records and repairs gaps.
//! - `accept` authenticates received operations, `drafts` creates own ones, and `failures` reports those that fail.
//! - `gap_state` tells which conversations the stored gaps affect.
//! - [`GroupLogs`] fetches and appends the entries of logged groups.
//! - [`Uplink`](uplink::Uplink) gives the session sends and requests.
//! - [`Context`] has the store and its caches.

mod accept;
mod attachments;
mod backup;
mod changes;
mod consent;
mod context;
mod conversation_index;
mod decryption;
mod delivery_receipts;
mod drafts;
mod expiry;
mod expiry_clock;
mod failures;
mod former_sends;
mod gap_state;
mod group_admission;
mod group_logs;
mod history_access;
mod inbox;
mod key_cutoffs;
mod login;
mod outbox;
mod outbox_calls;
mod overdue_work;
mod prekeys;
mod progress;
mod prune;
mod query;
mod receipt;
mod recipient_lists;
mod recovery_record;
mod registration;
mod requests;
mod retained_contents;
mod retired_keys;
mod signals;
mod step;
mod sync;
#[cfg(test)]
pub mod tests;
mod transaction;
mod unproven;
mod uplink;

use std::sync::Arc;

pub use attachments::{AttachmentTask, Upload, UploadPlan, UploadSource, compute_transferred_bytes};
pub use backup::{NewSegment, SegmentExpiries, SegmentIndex};
use bytes::Bytes;
pub use changes::ChangeCursor;
use context::Context;
pub use context::Counters;
#[cfg(target_family = "wasm")]
pub use decryption::remote::decrypt_request;
pub use decryption::{DecryptedBatch, DecryptionJob, get_thread_pool};
pub use delivery_receipts::Delivery;
pub use failures::{FailedOperation, FailureReason};
pub use group_admission::find_needed_authorization;
use group_logs::GroupLogs;
use history_access::HistoryAccess;
use inbox::Inbox;
pub use login::build_session_config;
use outbox::Outbox;
pub use progress::SyncProgress;
pub use query::{Conversation, DeviceInfo, Message, MessageState};
pub use receipt::Receipt;
use recovery_record::RecordUpdate;
pub use recovery_record::extend_record;
use ruvo_history::LocalDevice;
use ruvo_protocol::wire::DeviceListEntry;
use ruvo_protocol::{AccountId, ClientConfig, DeviceList, Now};
pub use signals::{MAX_SIGNAL_CONTENT_BYTES, Signal, check_signal_content};
pub use step::StepInput;
use sync::HistorySync;
pub use sync::open_enrollment_gap;
use uplink::UplinkState;

use crate::crypto::identity::Identity;
use crate::directory::{Directory, build_list};
use crate::profile::{Membership, Progress};
use crate::store::Store;
use crate::{Event, Result};

/// A device of an account, with its store.
pub struct Device {
    context: Context,
    config: ClientConfig,
    session_number: u64,
    transaction: Option<transaction::OpenTransaction>,
    /// Whether the files may still contain erased text.
    has_erasures: bool,
    /// Whether an attachment's file may have lost its row.
    has_unused_files: bool,
    /// Whether the store is known to have no upload and no deletion, which saves most steps and queries a statement.
    has_no_attachment_tasks: bool,
    registration: registration::Registration,
    attachments: attachments::AttachmentState,
    signals: signals::SignalState,

    // The rest belongs to the current session. A new one starts again from the store.
    inbox: Inbox,
    outbox: Outbox,
    sync: HistorySync,
    group_logs: GroupLogs,
    uplink_state: UplinkState,
    overdue_work: overdue_work::OverdueWork,
    record_update: RecordUpdate,
    receipt_schedule: delivery_receipts::ReceiptSchedule,
    mute_upload: consent::MuteUpload,
    backlog: progress::Backlog,
    last_step_at: Option<Now>,
    /// Why the transaction that held the session's envelopes was rolled back outside a step.
    failure: Option<crate::Error>,
}

impl Device {
    pub fn open(store: Store, config: ClientConfig, membership: Membership) -> Result<Self> {
        let progress = Progress::load(&store)?;
        let local_device = LocalDevice { address: membership.address, incarnation: progress.incarnation.id };
        let mut device = Self {
            has_erasures: store.has_pending_erasures()?,
            context: Context {
                identity: Identity::load(&store)?,
                had_unverified_operations: Some(!store.unverified().is_empty()?),
                unrecorded_ids: (!progress.is_recovery_record_stale).then(Default::default),
                store,
                membership,
                progress,
                directory: Directory::default(),
                history: HistoryAccess::new(local_device),
                prekeys: Default::default(),
                relay_time_ms: 0,
                counters: Counters::default(),
                answer_counts: Default::default(),
                events: Vec::new(),
                has_more_work: false,
                correspondent_version: 0,
                gap_version: 0,
                first_created_handle: None,
                sent_receipts: Default::default(),
                admin_check_group_ids: Default::default(),
                refusals: Default::default(),
                group_senders: Default::default(),
                keeps_groups_unlogged: false,
                expiry_clock: Default::default(),
            },
            config,
            session_number: 0,
            has_unused_files: false,
            has_no_attachment_tasks: false,
            transaction: None,
            registration: registration::Registration::default(),
            attachments: Default::default(),
            signals: Default::default(),
            inbox: Inbox::default(),
            outbox: Outbox::default(),
            sync: HistorySync::default(),
            group_logs: GroupLogs::default(),
            uplink_state: UplinkState::default(),
            overdue_work: Default::default(),
            record_update: RecordUpdate::default(),
            receipt_schedule: Default::default(),
            mute_upload: Default::default(),
            backlog: 0..0,
            last_step_at: None,
            failure: None,
        };
        // The uptime of another machine says nothing about it.
        if device.context.is_copied_store()? {
            device.context.progress.boot_time_ms = None;
        }
        // The history must stay readable on a full disk.
        if let Err(error) = device.discard_used_keys() {
            tracing::warn!(%error, "cannot discard used keys; the next session retries");
        }
        if let Err(error) = device.search_earlier_conversations() {
            tracing::warn!(%error, "cannot search for expired messages; the next process retries");
        }
        if let Err(error) = device.clean_up_attachments() {
            tracing::warn!(%error, "cannot discard incomplete uploads; the next process retries");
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
        self.context.membership
    }

    pub fn identity(&self) -> &Identity {
        &self.context.identity
    }

    /// The last known epoch of the account's shard.
    pub fn epoch(&self) -> Option<u64> {
        self.context.progress.incarnation.epoch
    }

    /// The relay's wall clock at the last step.
    pub fn relay_time_ms(&self) -> u64 {
        self.context.relay_time_ms
    }

    /// Returns the stored device list of `account_id`, which has version 0 if there is none.
    pub fn load_device_list(&mut self, account_id: AccountId) -> Result<Arc<DeviceList>> {
        self.context.directory.load_list(&self.context.store, account_id)
    }

    /// Verifies and stores the relay's `entries` after `known_version`, which reach the end of its device list of
    /// `account_id`, and returns that list. It is shorter than the stored one if the relay has lost entries.
    pub fn store_device_list(
        &mut self,
        account_id: AccountId,
        known_version: u32,
        entries: &[DeviceListEntry],
    ) -> Result<Arc<DeviceList>> {
        self.run_transaction(|Self { context: Context { directory, store, .. }, .. }| {
            directory.append_entries(store, account_id, known_version, entries, None)?;
            let (list, version) =
                (directory.load_relay_list(store, account_id)?, known_version as usize + entries.len());
            if list.version() as usize == version {
                return Ok(list);
            }
            build_list(account_id, &store.device_lists().load_page(account_id, 0, version)?).map(Arc::new)
        })
    }

    /// Like [`Self::store_device_list`], for many accounts, each with its known version and its entries.
    pub fn store_device_lists(&mut self, lists: &[(AccountId, u32, Vec<DeviceListEntry>)]) -> Result<()> {
        let verified_lists = decryption::map_in_parallel(lists, |(account_id, known_version, entries)| {
            (*known_version == 0).then(|| crate::directory::verify_list(*account_id, entries).ok())?
        });
        self.run_transaction(|Self { context: Context { directory, store, .. }, .. }| {
            lists.iter().zip(verified_lists).try_for_each(|((account_id, known_version, entries), verified_list)| {
                directory.append_entries(store, *account_id, *known_version, entries, verified_list)
            })
        })
    }

    /// Returns the jobs to run. The result of each is an input of a later step.
    pub fn take_decryption_jobs(&mut self) -> Vec<decryption::DecryptionJob> {
        self.inbox.take_decryption_jobs()
    }

    pub fn set_delivery_receipts(&mut self, is_enabled: bool) -> Result<()> {
        self.run_transaction(|device| delivery_receipts::enable_receipts(&mut device.context, is_enabled))
    }

    pub fn set_unlogged_groups(&mut self, is_enabled: bool) {
        self.context.keeps_groups_unlogged = is_enabled;
    }

    /// Whether the relay had group logs at the last login, or at the device's enrollment.
    pub fn has_group_logs(&self) -> bool {
        self.context.progress.has_group_logs
    }

    /// Makes the next sync compare version vectors and digests with the account's other devices.
    pub fn schedule_audit(&mut self) -> Result<()> {
        self.run_transaction(|device| {
            device.sync.schedule_audit(&mut device.context);
            Ok(())
        })
    }

    /// Whether a gap may hide one of the account's groups, and an answer about it is still awaited.
    pub fn search_hidden_groups(&mut self) -> Result<bool> {
        self.run_transaction(|device| device.sync.search_hidden_groups(&mut device.context))
    }

    /// Makes the device fetch the blocked accounts again.
    pub fn invalidate_blocks(&mut self) -> Result<()> {
        self.sync.invalidate_blocked_accounts();
        Ok(())
    }

    /// Whether the device has compared its blocks with the relay's, and has repeated those that the relay has lost.
    pub fn has_current_blocks(&self) -> bool {
        self.sync.is_ready()
    }

    /// Stores a block or its end that the relay has acknowledged, and fetches the blocked accounts again.
    pub fn record_block_change(&mut self, account_id: AccountId, is_blocked: bool, time_ms: Option<u64>) -> Result<()> {
        self.run_transaction(|Self { sync, context, .. }| {
            sync.record_block_change(context, account_id, is_blocked, time_ms)
        })
    }

    fn reset_session_state(&mut self) {
        (self.inbox, self.outbox, self.sync, self.uplink_state, self.record_update) = Default::default();
        (self.backlog, self.last_step_at, self.failure, self.overdue_work) = Default::default();
        (self.context.prekeys, self.context.has_more_work, self.group_logs, self.receipt_schedule) = Default::default();
        self.mute_upload = Default::default();
    }

    /// Reacts to what the history's calls in this transaction have changed.
    fn absorb_history_changes(&mut self) -> Result<()> {
        self.context.history.place_restored_copies(&self.context.store)?;
        self.context.history.discard_damaged_contents(&self.context.store)?;
        self.run_reported_erasures()?;
        let changes = self.context.history.take_changes();
        self.mute_upload.record_changes(&mut self.context, &changes.mutes)?;
        consent::release_receipts(&mut self.context, &changes.conversations)?;
        self.context.counters.applied_count += changes.applied_count;
        self.has_erasures |= changes.has_erased_content;
        outbox::discard_keys_of_erased_operations(&mut self.context, &changes.erased_own_handles)?;
        if changes.has_control_operation {
            self.context.invalidate_recovery_record_for(&changes.conversations);
        }
        failures::withdraw_failures(&mut self.context, changes.reinstated.iter().copied())?;
        failures::record_voided_operations(&mut self.context, &changes.voided)?;
        self.sync.record_changes(&mut self.context, &changes.conversations)?;
        for &(id, old_version) in &changes.extended_logs {
            self.sync.record_group_entries(&mut self.context, id, old_version)?;
        }
        if let Some(clocks) = self.last_step_at {
            for &id in &changes.incomplete_logs {
                self.group_logs.refresh_log(group_logs::find_log_id(&mut self.context, id)?, clocks.instant);
            }
        }
        self.outbox.record_changes(&mut self.context, &changes);
        self.sync.open_unconfirmed_gaps(&mut self.context)?;
        self.sync.record_unfinished_review(&mut self.context);
        self.context.report_verification_change()?;
        for (conversation_id, mut messages) in changes.messages {
            messages.sort_unstable();
            messages.dedup();
            self.update_attachment_files(conversation_id, &messages)?;
            delivery_receipts::schedule_delivery_receipts(&mut self.context, conversation_id, &messages)?;
            self.context.events.push(Event::MessagesChanged { conversation_id, messages });
        }
        for account_id in self.context.directory.take_changed_accounts() {
            delivery_receipts::repeat_delivery_receipts(&mut self.context, account_id)?;
            self.context.events.push(Event::DevicesChanged(account_id));
        }
        self.context.index_conversations()?;
        let shown_ids = query::remove_hidden_groups(&mut self.context, changes.conversations)?;
        self.context.events.extend(shown_ids.into_iter().map(Event::ConversationChanged));
        self.context.events.extend(changes.conflicts.into_iter().map(Event::Conflict));
        Ok(())
    }
}

/// Returns the valid IDs of a repeated field.
fn parse_ids<'a, T: for<'b> TryFrom<&'b [u8]>>(ids: impl IntoIterator<Item = &'a Bytes>) -> impl Iterator<Item = T> {
    ids.into_iter().filter_map(|bytes| T::try_from(bytes).ok())
}
