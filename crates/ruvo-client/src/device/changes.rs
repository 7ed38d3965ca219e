//! Finds the messages that changed while another client had the store open, for which this one got no event.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{Action, ConversationId, HistoryError, HistoryStore, Identity, OperationHandle, Status};

use super::Device;
use crate::Result;
use crate::history_store::SqliteHistoryStore;

/// The state of a store's history at one time. Handles ascend in arrival order, unlike positions.
#[derive(serde::Deserialize, serde::Serialize)]
pub struct ChangeCursor {
    last_handle: OperationHandle,
    /// The stored operations that take effect later: those that are buffered or pending.
    incomplete_handles: Vec<OperationHandle>,
    /// The targets of the pending edits. A cancellation or a failure replaces an edit with a no-op, which names none.
    edit_targets: BTreeMap<OperationHandle, Identity>,
}

impl Device {
    pub fn create_change_cursor(&self) -> Result<ChangeCursor> {
        let store = SqliteHistoryStore::new(&self.context.store);
        let mut incomplete_handles = store.list_waiting_handles().map_err(HistoryError::from)?;
        let mut edit_targets = BTreeMap::new();
        for handle in self.context.store.outbox().list_handles()? {
            incomplete_handles.push(handle);
            if let Some(record) = store.get_record(handle).map_err(HistoryError::from)?
                && let Action::Edit { target, .. } = record.header.payload.action
            {
                edit_targets.insert(handle, target);
            }
        }
        let last_handle = store.find_last_handle().map_err(HistoryError::from)?;
        Ok(ChangeCursor { last_handle, incomplete_handles, edit_targets })
    }

    pub fn create_durable_change_cursor(&mut self) -> Result<ChangeCursor> {
        self.commit_transaction().inspect_err(|error| self.failure = Some(error.clone()))?;
        self.context.store.sync_log()?;
        self.run_query(|device| device.create_change_cursor())
    }

    /// Returns the messages that may have been added, acknowledged, edited or deleted since `cursor`.
    pub fn list_changed_messages(&self, cursor: &ChangeCursor) -> Result<BTreeMap<ConversationId, BTreeSet<Identity>>> {
        let (store, mut changes) = (SqliteHistoryStore::new(&self.context.store), BTreeMap::<_, BTreeSet<_>>::new());
        let last_handle = store.find_last_handle().map_err(HistoryError::from)?;
        let new_handles = (cursor.last_handle.0 + 1..=last_handle.0).map(OperationHandle);
        for handle in cursor.incomplete_handles.iter().copied().chain(new_handles) {
            let Some(record) = store.get_record(handle).map_err(HistoryError::from)? else { continue };
            let (payload, status) = (&record.header.payload, record.resolution.status);
            let identity = match payload.action {
                Action::Message if status.is_displayed() => payload.identity,
                Action::Edit { target, .. } if status == Status::Latest => target,
                Action::Delete { target } if target.author == payload.identity.author => target,
                _ => match cursor.edit_targets.get(&handle) {
                    Some(&target) => target,
                    None => continue,
                },
            };
            changes.entry(payload.conversation_id).or_default().insert(identity);
        }
        Ok(changes)
    }
}
