//! The own operations that need the app's attention: those that are held, and those that have failed.

use ruvo_history::{ConversationId, OperationId};

use super::Client;
use crate::{FailedOperation, HeldOperation, Receipt, Result};

impl Client {
    /// Returns the held operations of one group, or with `None` of all. Each group's are in creation order.
    pub fn list_held_operations(
        &self,
        conversation_id: impl Into<Option<ConversationId>>,
    ) -> Result<Vec<HeldOperation>> {
        let conversation_id = conversation_id.into();
        self.query_device(|device| device.list_held_operations(conversation_id))
    }

    /// Sends a group's held operations to the members that this device knows, although one of them may have been
    /// removed, and returns their receipt. The same gap holds no later operation. Fails if none is held.
    pub fn release_held_operations(&self, conversation_id: ConversationId) -> Result<Receipt> {
        self.change_device(|device| device.release_held_operations(conversation_id))
    }

    /// Undoes one held operation of a group, or with `None` all of them, along with the later ones that depend on it.
    /// Returns their IDs. Fails if it is not held, for example because its hold has just ended.
    pub fn cancel_held_operations(
        &self,
        conversation_id: ConversationId,
        operation_id: impl Into<Option<OperationId>>,
    ) -> Result<Vec<OperationId>> {
        let operation_id = operation_id.into();
        self.change_device(|device| device.cancel_held_operations(conversation_id, operation_id))
    }

    /// Returns the own operations that have failed in one conversation, or with `None` in all, oldest first.
    pub fn list_failed_operations(
        &self,
        conversation_id: impl Into<Option<ConversationId>>,
    ) -> Result<Vec<FailedOperation>> {
        let conversation_id = conversation_id.into();
        self.query_device(|device| device.list_failed_operations(conversation_id))
    }
}
