//! The engine. Its methods are in submodules, by task.

mod apply;
mod checkpoints;
mod create;
mod damage;
mod erasures;
mod first_copies;
mod holes;
mod imports;
mod inherited_state;
mod logged_groups;
mod migration;
mod outbox;
mod outsiders;
mod overwritten_state;
mod pending;
mod placement;
mod provenance;
mod prune;
mod query;
mod read_state;
mod restored;
mod settings;
mod state;
mod sync;

use std::cell::RefCell;
use std::collections::BTreeSet;

pub use create::{Change, Created, Draft, StateScope};
pub use holes::Hole;
pub use imports::{Conversion, ConvertedOutbox, ImportStatus};
pub use logged_groups::{
    GroupBranch, GroupLogStatus, IntentStep, LostRemovals, RegisterSummary, StateRepeatNeed, StateSummary,
};
pub use outbox::{Recipients, Sealed};
pub use prune::PrunedPage;
pub use query::{ConversationSummary, Digest, Member, Message};
use ruvo_protocol::{AccountId, DeviceAddress};
pub use settings::ConversationSettings;
use state::WorkingSet;
pub use sync::{SyncCursor, SyncFilter, SyncPage, SyncRequest};

use crate::merge::Subject;
use crate::{
    ConversationId, Dot, HistoryError, HistoryStore, Identity, Lane, MembershipCache, OperationHandle, OperationId,
    Record, StoreError, Stream,
};

/// The records that a scan loads at once.
const SCAN_PAGE_SIZE: usize = 512;

/// One device's conversations, for the duration of one transaction of its store.
///
/// - An own operation goes through [`create`](Self::create), where it takes effect as pending, and
///   [`seal`](Self::seal) at upload.
/// - Other devices' operations go through [`apply`](Self::apply), in any order and any number of times.
///
/// Each call leaves the store consistent. After a [`HistoryError::Store`], drop this value and roll back.
pub struct History<'a> {
    store: &'a mut dyn HistoryStore,
    membership_cache: &'a mut MembershipCache,
    local_device: LocalDevice,
    working_set: WorkingSet,
    changes: Changes,
    /// Queries add to it.
    damaged_handles: RefCell<Vec<OperationHandle>>,
}

/// The device that owns the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LocalDevice {
    /// Its account and index.
    pub address: DeviceAddress,
    /// Its current incarnation.
    pub incarnation: u64,
}

/// What the calls since the last [`History::take_changes`] did.
#[derive(Clone, Debug, Default)]
pub struct Changes {
    /// The received operations that were applied at once or left the causal buffer.
    pub applied_count: u64,
    /// The conversations in which anything changed.
    pub conversations: BTreeSet<ConversationId>,
    /// The messages that appeared, changed or disappeared, possibly with repetitions.
    pub messages: Vec<(ConversationId, Identity)>,
    /// The groups whose membership operations, log or intents changed.
    pub memberships: BTreeSet<ConversationId>,
    /// The groups for which the result of [`History::check_state_repeats`] may have changed.
    pub state_repeat_groups: BTreeSet<ConversationId>,
    /// The groups for which [`History::list_lost_change_actions`] may have a new result.
    pub lost_change_groups: BTreeSet<ConversationId>,
    /// The logged groups that got entries, each with its version before them.
    pub extended_logs: Vec<(ConversationId, u64)>,
    /// The groups in which a new operation names an entry that the stored log lacks.
    pub incomplete_logs: BTreeSet<ConversationId>,
    /// The groups that need a [`History::review_import`], or for which [`History::has_unlogged_removal`] may be true.
    pub import_groups: BTreeSet<ConversationId>,
    /// What the import of groups has done to their pending operations. Apply it to the outbox before any other call.
    pub converted_outboxes: Vec<ConvertedOutbox>,
    /// The messages that [`History::erase_message`] must erase, each with the relay's time from which that is due.
    pub erasures: Vec<(u64, ConversationId, Identity)>,
    /// The conversations for which [`History::find_mute`] may have a new result, or that follow another log.
    pub mutes: BTreeSet<ConversationId>,
    /// The equivocations that were found.
    pub conflicts: Vec<Conflict>,
    /// The local account's sealed messages, edits and state from before a group's log that a removal of that time has voided,
    /// possibly with repetitions.
    pub voided: Vec<(ConversationId, OperationId)>,
    /// Operations of the local account that take effect although they may have been reported as failed: they are no
    /// longer voided, or another copy of this device has sent them. One that is also in `voided` was voided later.
    pub reinstated: Vec<(ConversationId, OperationId)>,
    /// Whether content was erased, so that the store's log must be truncated after the commit.
    pub has_erased_content: bool,
    /// This device's sealed operations whose content a delete or a pruning has erased. No key of their ciphertext may stay.
    pub erased_own_handles: Vec<OperationHandle>,
    /// The operations that were returned without their content, because it is damaged. Such a message looks deleted:
    /// call [`History::discard_damaged_contents`], and repeat the query.
    pub damaged_handles: Vec<OperationHandle>,
}

/// An account created two different operations where there can be only one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conflict {
    /// They have the same dot.
    Dot(ConversationId, Dot),
    /// They have the same identity.
    Identity(ConversationId, Identity),
}

impl<'a> History<'a> {
    /// Creates the engine without reading the store. The caller keeps `membership_cache` between transactions.
    pub fn new(
        store: &'a mut dyn HistoryStore,
        membership_cache: &'a mut MembershipCache,
        local_device: LocalDevice,
    ) -> Self {
        Self {
            store,
            membership_cache,
            local_device,
            working_set: WorkingSet::default(),
            changes: Changes::default(),
            damaged_handles: RefCell::default(),
        }
    }

    /// Returns and resets the record of changes.
    pub fn take_changes(&mut self) -> Changes {
        Changes { damaged_handles: self.damaged_handles.take(), ..std::mem::take(&mut self.changes) }
    }

    fn local_account_id(&self) -> AccountId {
        self.local_device.address.account_id
    }

    fn local_stream(&self, lane: Lane) -> Stream {
        Stream { device: self.local_device.address, incarnation: self.local_device.incarnation, lane }
    }

    fn load_record(&self, handle: OperationHandle) -> Result<Record, HistoryError> {
        self.store.get_record(handle)?.ok_or(HistoryError::UnknownHandle { handle })
    }

    /// Erases the content of `record` for a delete or a pruning.
    fn erase_message_content(&mut self, record: &Record) -> Result<(), StoreError> {
        self.report_erased_content(record);
        self.store.erase_content(record.handle)
    }

    fn report_erased_content(&mut self, record: &Record) {
        self.changes.has_erased_content = true;
        if record.header.device() == self.local_device.address && !record.header.is_pending() {
            self.changes.erased_own_handles.push(record.handle);
        }
    }

    fn load_subject(&self, subject: &Subject) -> Result<Vec<Record>, StoreError> {
        let mut records = self.store.list_by_subject(subject.key())?;
        records.retain(|record| Subject::from_payload(&record.header.payload) == *subject);
        Ok(records)
    }

    /// Returns the sealed records with `dot`. There are several only after an equivocation.
    fn load_dot(&self, conversation_id: ConversationId, dot: Dot) -> Result<Vec<Record>, StoreError> {
        let counters = dot.counter..=dot.counter;
        let mut records =
            self.store.list_by_dot(conversation_id, dot.stream, counters, OperationHandle::default(), usize::MAX)?;
        records.retain(|record| !record.header.is_pending());
        Ok(records)
    }

    /// Calls `visit` for each record of `stream` from `first_counter` on. It may change the records.
    fn scan_stream(
        &mut self,
        conversation_id: ConversationId,
        stream: Stream,
        first_counter: u64,
        mut visit: impl FnMut(&mut Self, &Record) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let (mut counter, mut after) = (first_counter, OperationHandle::default());
        while counter <= Dot::MAX_COUNTER {
            let counters = counter..=Dot::MAX_COUNTER;
            let records = self.store.list_by_dot(conversation_id, stream, counters, after, SCAN_PAGE_SIZE)?;
            let Some(last) = records.last() else { break };
            (counter, after) = (last.header.placement.counter, last.handle);
            records.iter().try_for_each(|record| visit(self, record))?;
        }
        Ok(())
    }

    /// Calls `visit` for each record whose resolution is waiting. It may change the records.
    fn scan_waiting(
        &mut self,
        conversation_id: ConversationId,
        mut visit: impl FnMut(&mut Self, &Record) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut after = OperationHandle::default();
        while self.load_conversation(conversation_id)?.state.waiting_count > 0 {
            let records = self.store.list_waiting(conversation_id, after, SCAN_PAGE_SIZE)?;
            let Some(last) = records.last() else { break };
            after = last.handle;
            records.iter().try_for_each(|record| visit(self, record))?;
        }
        Ok(())
    }
}
