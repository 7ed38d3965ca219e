//! What the app holds to learn the outcome of a call.

use std::ops::Range;

use ruvo_history::{ConversationId, OperationId};

use crate::store::Store;
use crate::{Error, FailureReason, Result};

/// Identifies what one call added to the outbox.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Receipt {
    /// The conversation, which may be new.
    pub conversation_id: ConversationId,
    /// For a new message, its ID.
    pub operation_id: OperationId,
    /// Positions in the outbox. Empty if the call changed nothing.
    pub(super) positions: Range<i64>,
    /// Whether the call concerns only the private lane, which does not wait for a group's log.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_private: bool,
    /// The messages that enter the outbox only after the upload of their files.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) uploads: Vec<(ConversationId, OperationId)>,
}

impl Receipt {
    /// Returns a receipt that covers nothing.
    pub(super) fn new(conversation_id: ConversationId, operation_id: OperationId) -> Self {
        let uploads = Vec::new();
        Self { conversation_id, operation_id, positions: 0..0, is_private: false, uploads }
    }

    pub(super) fn from_upload(conversation_id: ConversationId, message_id: OperationId) -> Self {
        Self { uploads: vec![(conversation_id, message_id)], ..Self::new(conversation_id, message_id) }
    }

    /// Whether the call changed nothing, such as a read marker without an unread message. An earlier operation with the
    /// same effect may still be pending, so such a receipt is acknowledged once the conversation's earlier ones are.
    pub fn is_empty(&self) -> bool {
        self.positions.is_empty() && self.uploads.is_empty()
    }

    /// Returns a receipt that also covers the operations of `other`, and those submitted between the two.
    #[must_use]
    pub fn merge(self, other: &Self) -> Self {
        let positions = match (self.positions.is_empty(), other.positions.is_empty()) {
            (true, _) => other.positions.clone(),
            (_, true) => self.positions,
            _ => self.positions.start.min(other.positions.start)..self.positions.end.max(other.positions.end),
        };
        let (is_private, uploads) = (self.is_private && other.is_private, [&self.uploads[..], &other.uploads].concat());
        Self { positions, is_private, uploads, ..self }
    }

    /// Whether the relay has acknowledged all of its operations. Fails if one of them has failed.
    pub(super) fn is_acknowledged(&self, store: &Store) -> Result<bool> {
        let outbox = store.outbox();
        let own_failure = store.failures().find(self.conversation_id, self.operation_id)?;
        let failure = store.failures().list_in(&self.positions)?.into_iter().next();
        // The relay's refusals have their own error, which says more.
        if let Some(error) = outbox.find_first_refusal(&self.positions)?
            && FailureReason::from_refusal(&error) == FailureReason::Refused
        {
            return Err(Error::Refused(error));
        }
        if let Some(failure) = failure.or(own_failure) {
            return Err(Error::OperationFailed(failure));
        }
        for &(conversation_id, message_id) in &self.uploads {
            if let Some(failure) = store.failures().find(conversation_id, message_id)? {
                return Err(Error::OperationFailed(failure));
            } else if store.attachments().is_upload_pending(message_id)? {
                return Ok(false);
            }
        }
        let is_pending = if self.is_empty() {
            outbox.has_entry_before(self.positions.end, self.conversation_id, self.is_private)?
        } else {
            outbox.has_entry_in(&self.positions)?
        };
        Ok(!is_pending)
    }
}
