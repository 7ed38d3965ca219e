//! What the app holds to learn the outcome of a call.

use std::ops::Range;

use ruvo_history::{ConversationId, OperationId};

use crate::store::Store;
use crate::{Error, Result};

/// Identifies what one call added to the outbox.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Receipt {
    /// The conversation, which may be new.
    pub conversation_id: ConversationId,
    /// For a new message, its ID.
    pub operation_id: OperationId,
    /// Positions in the outbox. Empty if the call changed nothing.
    pub(super) positions: Range<i64>,
}

impl Receipt {
    /// Whether the call changed nothing, such as a read marker without an unread message. An earlier operation with the
    /// same effect may still be pending, so such a receipt is acknowledged once the conversation's earlier ones are.
    pub fn is_empty(&self) -> bool {
        self.positions.is_empty()
    }

    /// Returns a receipt that also covers the operations of `other`, and those submitted between the two.
    #[must_use]
    pub fn merge(self, other: &Self) -> Self {
        let positions = match (self.is_empty(), other.is_empty()) {
            (true, _) => other.positions.clone(),
            (_, true) => self.positions,
            _ => self.positions.start.min(other.positions.start)..self.positions.end.max(other.positions.end),
        };
        Self { positions, ..self }
    }

    /// Whether the relay has acknowledged all of its operations. Fails if it refused one.
    pub(in crate::device) fn is_acknowledged(&self, store: &Store) -> Result<bool> {
        let outbox = store.outbox();
        if let Some(error) = outbox.find_first_refusal(&self.positions)? {
            return Err(Error::Refused(error));
        }
        let is_pending = if self.is_empty() {
            outbox.has_entry_before(self.positions.end, self.conversation_id)?
        } else {
            outbox.has_entry_in(&self.positions)?
        };
        Ok(!is_pending)
    }
}
