//! Stops the mailbox while a group's entries are fetched. The history would buffer an operation that names one, and show its
//! sender's later operations in other conversations first.

use std::collections::BTreeSet;

use ruvo_history::ConversationId;
use ruvo_protocol::GroupId;

use super::{Inbox, QueuedEnvelope};
use crate::Result;
use crate::device::context::Context;
use crate::device::decryption::DecryptedMessage;
use crate::wire::body;

impl Inbox {
    pub(in crate::device) fn set_fetched_log_ids(&mut self, log_ids: BTreeSet<GroupId>) {
        self.is_waiting_for_logs &= log_ids == self.fetched_log_ids;
        self.fetched_log_ids = log_ids;
    }

    /// Whether `envelope` may need an entry that is being fetched.
    pub(super) fn needs_fetched_log(&self, envelope: &QueuedEnvelope, body_kind: Option<&body::Kind>) -> bool {
        match envelope.authorization.map(|it| it.group_id) {
            _ if self.fetched_log_ids.is_empty() => false,
            // Supplied operations can be of any group, whose log shows their author's right.
            _ if matches!(body_kind, Some(body::Kind::Olm(_))) => true,
            // Only its first entry tells the group of an import's log.
            log_id => log_id.is_some_and(|id| id.is_import() || self.fetched_log_ids.contains(&id)),
        }
    }

    /// Returns whether the first batch can be stored. A message can arrive before the head of the entry that it names, so that
    /// entry is fetched first.
    pub(super) fn prepare_first_batch(&mut self, context: &mut Context) -> Result<bool> {
        let Some(batch) = self.batches.front_mut() else { return Ok(false) };
        let Some(messages) = &batch.messages else { return Ok(false) };
        if batch.awaited_log_ids.is_none() {
            let log_ids = list_incomplete_logs(context, messages)?;
            log_ids.iter().for_each(|id| context.history.mark_incomplete_log(ConversationId(id.0)));
            self.fetched_log_ids.extend(&log_ids);
            context.has_more_work |= !log_ids.is_empty();
            batch.awaited_log_ids = Some(log_ids);
        }
        Ok(!self.is_batch_waiting_for_logs())
    }

    pub(super) fn is_batch_waiting_for_logs(&self) -> bool {
        let log_ids = self.batches.front().and_then(|batch| batch.awaited_log_ids.as_ref());
        log_ids.is_some_and(|log_ids| !log_ids.is_disjoint(&self.fetched_log_ids))
    }
}

/// Returns the logs against which the relay has checked those of `messages` that name a missing entry.
fn list_incomplete_logs(context: &mut Context, messages: &[DecryptedMessage]) -> Result<BTreeSet<GroupId>> {
    let mut log_ids = BTreeSet::new();
    if messages.iter().all(|message| message.authorization.is_none()) {
        return Ok(log_ids);
    }
    context.history.run(&context.store, |history| {
        for message in messages {
            let Some(authorization) = message.authorization else { continue };
            for operation in message.result.iter().flatten().flatten() {
                log_ids.extend(history.lacks_named_entry(&operation.header)?.then_some(authorization.group_id));
            }
        }
        Ok(log_ids)
    })
}
