//! Runs the merge engine on the device's store, and collects what it changes.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{
    AuthenticOperation, Conflict, ConversationId, Conversion, ConvertedOutbox, History, HistoryError, Identity,
    LocalDevice, MembershipCache, OperationHandle, OperationId,
};

use crate::history_store::SqliteHistoryStore;
use crate::store::Store;
use crate::store::tables::expiries::Expiry;
use crate::store::tables::outbox::Prerequisite;
use crate::{FailedOperation, FailureReason, Result};

/// What the merge engine keeps between calls.
pub struct HistoryAccess {
    local_device: LocalDevice,
    membership_cache: MembershipCache,
    changes: HistoryChanges,
    /// The operations that a call returned without their damaged content.
    damaged_handles: Vec<OperationHandle>,
    /// The operations that may move restored copies.
    unplaced_handles: Vec<OperationHandle>,
    /// The conversations that have changed since they were indexed, and whether their members may have.
    unindexed_changes: BTreeMap<ConversationId, bool>,
}

/// The sum of the changes of several calls.
#[derive(Default)]
pub struct HistoryChanges {
    pub applied_count: u64,
    pub conversations: BTreeSet<ConversationId>,
    /// Possibly with repetitions.
    pub messages: BTreeMap<ConversationId, Vec<Identity>>,
    pub conflicts: Vec<Conflict>,
    /// The own operations that a removal has voided, possibly with repetitions.
    pub voided: Vec<(ConversationId, OperationId)>,
    /// Handle them before `voided`.
    pub reinstated: BTreeSet<(ConversationId, OperationId)>,
    pub mutes: BTreeSet<ConversationId>,
    erasures: Vec<Expiry>,
    pub has_erased_content: bool,
    pub erased_own_handles: Vec<OperationHandle>,
    /// Whether the account may have a new correspondent.
    pub has_control_operation: bool,
    pub state_repeat_groups: BTreeSet<ConversationId>,
    pub lost_change_groups: BTreeSet<ConversationId>,
    pub import_groups: BTreeSet<ConversationId>,
    pub extended_logs: Vec<(ConversationId, u64)>,
    pub incomplete_logs: BTreeSet<ConversationId>,
}

impl HistoryAccess {
    pub fn new(local_device: LocalDevice) -> Self {
        Self {
            local_device,
            membership_cache: MembershipCache::default(),
            changes: HistoryChanges::default(),
            damaged_handles: Vec::new(),
            unplaced_handles: Vec::new(),
            unindexed_changes: BTreeMap::new(),
        }
    }

    pub fn run<T>(
        &mut self,
        store: &Store,
        call: impl FnOnce(&mut History<'_>) -> Result<T, HistoryError>,
    ) -> Result<T> {
        let mut history_store = SqliteHistoryStore::new(store);
        let mut history = History::new(&mut history_store, &mut self.membership_cache, self.local_device);
        let value = call(&mut history)?;
        let changes = history.take_changes();
        self.changes.applied_count += changes.applied_count;
        for &id in changes.conversations.iter().chain(changes.messages.iter().map(|(id, _)| id)) {
            self.unindexed_changes.entry(id).or_default();
        }
        self.unindexed_changes.extend(changes.memberships.iter().map(|&id| (id, true)));
        self.changes.conversations.extend(changes.conversations);
        for (conversation_id, identity) in changes.messages {
            self.changes.messages.entry(conversation_id).or_default().push(identity);
        }
        self.changes.conflicts.extend(changes.conflicts);
        for operation in changes.reinstated {
            self.changes.voided.retain(|voided| *voided != operation);
            self.changes.reinstated.insert(operation);
        }
        self.changes.voided.extend(changes.voided);
        self.changes.mutes.extend(changes.mutes);
        self.changes.erasures.extend(changes.erasures);
        self.changes.has_erased_content |= changes.has_erased_content;
        self.changes.erased_own_handles.extend(changes.erased_own_handles);
        self.changes.has_control_operation |= !changes.memberships.is_empty();
        self.changes.state_repeat_groups.extend(changes.state_repeat_groups);
        self.changes.lost_change_groups.extend(changes.lost_change_groups);
        self.changes.import_groups.extend(changes.import_groups);
        changes.converted_outboxes.iter().try_for_each(|outbox| convert_outbox(store, outbox))?;
        self.changes.extended_logs.extend(changes.extended_logs);
        self.changes.incomplete_logs.extend(changes.incomplete_logs);
        self.damaged_handles.extend(changes.damaged_handles);
        Ok(value)
    }

    /// Applies `operations`. Call [`Self::place_restored_copies`] before the app can read the result.
    pub fn apply_operations(&mut self, store: &Store, operations: &[AuthenticOperation]) -> Result<()> {
        let handles = self.run(store, |history| history.apply_without_placement(operations))?;
        self.unplaced_handles.extend(handles);
        Ok(())
    }

    /// Moves the restored copies once for all pages of a step.
    pub fn place_restored_copies(&mut self, store: &Store) -> Result<()> {
        let handles = std::mem::take(&mut self.unplaced_handles);
        self.run(store, |history| history.place_restored_copies(handles))
    }

    pub fn has_damaged_contents(&self) -> bool {
        !self.damaged_handles.is_empty()
    }

    /// Turns the damaged contents that calls have found into missing ones. It needs a transaction.
    pub fn discard_damaged_contents(&mut self, store: &Store) -> Result<()> {
        if !self.has_damaged_contents() {
            return Ok(());
        }
        let handles = std::mem::take(&mut self.damaged_handles);
        tracing::warn!(content_count = handles.len(), "stored contents are damaged; sync fetches them again");
        self.run(store, |history| history.discard_damaged_contents(&handles))
    }

    /// Restores the damaged headers that have a copy, turns the other operations with one into missing ones, and returns
    /// whether there were any. It needs a transaction.
    pub fn discard_damaged_headers(&mut self, store: &Store) -> Result<bool> {
        let restored_count = SqliteHistoryStore::new(store).restore_headers().map_err(HistoryError::from)?;
        let removed_count = self.run(store, |history| history.discard_damaged_headers())?;
        tracing::warn!(
            restored_count,
            removed_count,
            "stored headers are damaged; sync fetches the removed ones again"
        );
        Ok(restored_count + removed_count > 0)
    }

    /// Records that an operation of the control lane was added, with which every direct conversation starts.
    pub fn mark_control_operation(&mut self) {
        self.changes.has_control_operation = true;
    }

    /// Makes the device compare its log of the group `id` with the relay's.
    pub fn mark_incomplete_log(&mut self, id: ConversationId) {
        self.changes.incomplete_logs.insert(id);
    }

    pub fn take_erasures(&mut self) -> Vec<Expiry> {
        std::mem::take(&mut self.changes.erasures)
    }

    pub fn take_changes(&mut self) -> HistoryChanges {
        std::mem::take(&mut self.changes)
    }

    pub fn take_unindexed_changes(&mut self) -> BTreeMap<ConversationId, bool> {
        std::mem::take(&mut self.unindexed_changes)
    }

    pub fn set_incarnation(&mut self, incarnation: u64) {
        self.local_device.incarnation = incarnation;
    }

    /// Discards the effects of a rolled-back transaction.
    pub fn reset(&mut self, incarnation: u64) {
        self.set_incarnation(incarnation);
        self.take_changes();
        self.unplaced_handles.clear();
        self.unindexed_changes.clear();
    }
}

/// Gives the positions of an imported group's pending membership operations to their intents, and appends their no-ops.
fn convert_outbox(store: &Store, &ConvertedOutbox { conversation_id, ref operations }: &ConvertedOutbox) -> Result<()> {
    let outbox = store.outbox();
    for &(handle, conversion) in operations {
        let Some(position) = outbox.find_entry(handle)?.map(|entry| entry.position) else { continue };
        match conversion {
            Conversion::Intent(intent_id) => outbox.replace_with_intent(position, intent_id)?,
            Conversion::Undone(operation_id) => {
                let failure = FailedOperation { conversation_id, operation_id, reason: FailureReason::Cancelled };
                store.failures().insert(&failure, Some(position))?;
                outbox.delete_entry(position)?;
            }
            Conversion::Dropped => outbox.delete_entry(position)?,
        }
        outbox.append(handle, conversation_id, Prerequisite::None, true)?;
    }
    Ok(())
}
