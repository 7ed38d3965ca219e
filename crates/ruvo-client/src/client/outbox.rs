//! The own operations that have failed.

use ruvo_history::ConversationId;

use super::Client;
use crate::{FailedOperation, Result};

impl Client {
    /// Returns the own operations that have failed in one conversation, or with `None` in all, oldest first.
    pub fn list_failed_operations(
        &self,
        conversation_id: impl Into<Option<ConversationId>>,
    ) -> Result<Vec<FailedOperation>> {
        let conversation_id = conversation_id.into();
        self.query_device(|device| device.list_failed_operations(conversation_id))
    }
}
