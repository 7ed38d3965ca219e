//! What all components of the device share.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_protocol::{AccountId, DeviceAddress, DeviceList};
use serde::{Deserialize, Serialize};

use super::history_access::HistoryAccess;
use super::prekeys::Prekeys;
use crate::Event;
use crate::crypto::identity::Identity;
use crate::crypto::olm::OlmChannel;
use crate::directory::{Directory, list_active_addresses};
use crate::profile::{Membership, Progress};
use crate::store::Store;

/// The store, its caches, and the outputs of the open transaction. It calls no component.
pub struct Context {
    pub store: Store,
    pub membership: Membership,
    pub identity: Identity,
    pub progress: Progress,
    pub directory: Directory,
    pub history: HistoryAccess,
    pub prekeys: Prekeys,
    /// The relay's wall clock at the start of the current step.
    pub relay_time_ms: u64,
    pub expiry_clock: super::expiry_clock::ExpiryClock,
    pub counters: Counters,
    pub answer_counts: super::progress::AnswerCounts,
    /// The events of committed transactions, followed by those of the open one.
    pub events: Vec<Event>,
    /// Whether the last step stopped at a limit on its duration.
    pub has_more_work: bool,
    /// For each author, the conversations of the receipts that it was sent since the device was opened.
    pub sent_receipts: BTreeMap<AccountId, BTreeSet<ruvo_history::ConversationId>>,
    /// Increases whenever the account may have a new correspondent.
    pub correspondent_version: u64,
    /// The conversations whose accounts the recovery record may lack, or `None` if it may lack any account.
    pub unrecorded_ids: Option<BTreeSet<ruvo_history::ConversationId>>,
    /// Increases whenever the gaps may have changed.
    pub gap_version: u64,
    /// The first own operation since the store was opened. No restored backup contained it or a later one.
    pub first_created_handle: Option<ruvo_history::OperationHandle>,
    /// The groups in which a call has failed with `not_admin`, until the relay is asked whether their admins are deleted.
    pub admin_check_group_ids: BTreeSet<ruvo_history::ConversationId>,
    /// The operations that were refused for lack of a key cutoff, until their gap is opened.
    pub refusals: BTreeSet<Refusal>,
    /// As of the last [`Self::report_verification_change`], or `None` if that is unknown.
    pub had_unverified_operations: Option<bool>,
    /// The logged groups and accounts of the sends that this step has received with the relay's authorization.
    pub group_senders: BTreeSet<(ruvo_history::ConversationId, AccountId)>,
    /// Whether the device starts no log, although the relay has logs. Only tests of groups from before those set it.
    pub keeps_groups_unlogged: bool,
}

impl Context {
    /// Whether the device creates its groups with a log, and imports the earlier ones.
    pub fn uses_group_logs(&self) -> bool {
        self.progress.has_group_logs && !self.keeps_groups_unlogged
    }

    /// Whether the store's files are other ones than at the last login. A restore in place keeps them.
    pub fn is_copied_store(&self) -> crate::Result<bool> {
        let file_identity = self.store.read_file_identity()?;
        Ok(self.progress.file_identity.is_some_and(|identity| identity != file_identity))
    }

    pub fn address(&self) -> DeviceAddress {
        self.membership.address
    }

    pub fn account_id(&self) -> AccountId {
        self.address().account_id
    }

    pub fn open_channel(&self, peer: DeviceAddress) -> OlmChannel<'_> {
        OlmChannel { store: &self.store, own_address: self.address(), peer }
    }

    /// Returns the active devices in `list`, without this one.
    pub fn list_peers(&self, list: &DeviceList) -> Vec<DeviceAddress> {
        list_active_addresses(list).filter(|address| *address != self.address()).collect()
    }

    pub fn invalidate_recovery_record(&mut self) {
        self.unrecorded_ids = None;
        self.invalidate_recovery_record_for(&BTreeSet::new());
    }

    /// Like [`Self::invalidate_recovery_record`], if only the conversations `ids` can have a new correspondent.
    pub fn invalidate_recovery_record_for(&mut self, ids: &BTreeSet<ruvo_history::ConversationId>) {
        if let Some(unrecorded_ids) = &mut self.unrecorded_ids {
            unrecorded_ids.extend(ids);
        }
        self.progress.is_recovery_record_stale = true;
        self.correspondent_version += 1;
    }

    pub fn report_invalid_envelope(&mut self, sender: DeviceAddress, reason: impl ToString) {
        self.events.push(Event::InvalidEnvelope { sender, reason: reason.to_string() });
    }

    /// Records that the conversation `id` may lack operations for good.
    pub fn mark_unrecoverable(&mut self, id: ruvo_history::ConversationId) -> crate::Result<()> {
        if self.store.gaps().add_unrecoverable(id)? {
            self.report_gap_change();
        }
        Ok(())
    }

    /// Reports a change of the gaps if operations have begun or ceased to await their verification. No answer completes a
    /// group meanwhile.
    pub fn report_verification_change(&mut self) -> crate::Result<()> {
        let has_unverified = Some(!self.store.unverified().is_empty()?);
        if std::mem::replace(&mut self.had_unverified_operations, has_unverified) != has_unverified
            && self.store.gaps().has_repairable()?
        {
            self.report_gap_change();
        }
        Ok(())
    }

    pub fn report_gap_change(&mut self) {
        self.gap_version += 1;
        if !matches!(self.events.last(), Some(Event::GapsChanged)) {
            self.events.push(Event::GapsChanged);
        }
    }

    pub fn require_active_device(&self) -> crate::Result<()> {
        if self.progress.has_revoked_itself {
            Err(crate::Error::DeviceRevoked)
        } else if self.progress.has_deleted_account {
            Err(crate::Error::AccountDeleted)
        } else {
            Ok(())
        }
    }
}

/// Totals since the device was opened.
#[derive(Clone, Copy, Default)]
pub struct Counters {
    pub applied_count: u64,
    pub resync_count: u64,
    pub failed_count: u64,
}

/// Refused operations of one retired device in one conversation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Refusal {
    pub device: DeviceAddress,
    pub conversation_id: [u8; 16],
    pub supplier: DeviceAddress,
    /// That of the device's account when the supplier was last asked.
    pub list_version: u32,
    /// It lasts only until the wait for the cutoff times out.
    #[serde(default)]
    pub is_postponed: bool,
    /// The ID of the request to the supplier that followed that, or the arrival of the cutoff.
    #[serde(default)]
    pub repeated_at: Option<u64>,
}
