//! Turns the pending operations of a group into those of a logged group, when it is imported.
//!
//! A change of members becomes an intent, and any other operation gets its audience from the log. The group's creation and
//! the reissues of sealed operations keep their format, because other operations may name them.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::group_log::IntentAction;
use crate::history::logged_groups::deduplicate;
use crate::membership::Membership;
use crate::merge::Subject;
use crate::{
    Action, ConversationId, Header, History, HistoryError, Lane, OperationHandle, OperationId, Payload, Placement,
    Record, Role, StoreError, View, wire,
};

/// The pending membership operations of a group that were taken out of it. Each is now a no-op of the private lane, and
/// those must be uploaded in this order, after all other pending operations.
#[derive(Clone, Debug)]
pub struct ConvertedOutbox {
    /// The group.
    pub conversation_id: ConversationId,
    /// The operations, each with what takes its position in the outbox.
    pub operations: Vec<(OperationHandle, Conversion)>,
}

/// What has become of a pending membership operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conversion {
    /// The intent with this ID.
    Intent(OperationId),
    /// The original of this restored device has undone the operation with this ID.
    Undone(OperationId),
    /// Nothing: it was sent before, or a log needs no such operation.
    Dropped,
}

impl History<'_> {
    /// Returns the pending operations of the group `id`, and takes back their counters and previous counters.
    pub(super) fn rewind_pending_operations(&mut self, id: ConversationId) -> Result<Vec<Record>, StoreError> {
        let records = self.list_pending_records(id).map_err(convert_error)?;
        let messages: Vec<_> = records.iter().filter(|record| record.header.payload.lane == Lane::Message).collect();
        self.rewind_previous_counters(&messages).map_err(convert_error)?;
        for lane in records.iter().map(|record| record.header.payload.lane) {
            let state = self.edit_stream(id, self.local_stream(lane))?;
            state.last_issued_counter = state.last_known_counter();
        }
        Ok(records)
    }

    /// Converts the result of [`Self::rewind_pending_operations`], once the group `id` is imported.
    pub(super) fn convert_pending_operations(
        &mut self,
        id: ConversationId,
        records: Vec<Record>,
    ) -> Result<(), StoreError> {
        if records.is_empty() {
            return Ok(());
        }
        let mut operations = self.load_subject(&Subject::Members(id))?;
        operations.retain(|it| it.header.is_published() || is_creation(&it.header));
        let graph = Membership::build(operations.iter().map(|record| &record.header));
        let (mut outbox, mut intent_ids) =
            (ConvertedOutbox { conversation_id: id, operations: Vec::new() }, BTreeSet::new());
        for (index, Record { handle, header, .. }) in records.iter().enumerate() {
            let payload = &header.payload;
            let was_sealed = header.is_published() || header.placement.reserved_timestamp != 0;
            let new_payload = if is_creation(header)
                || (was_sealed && payload.list_membership_references().all(|id| graph.contains(id)))
            {
                payload.clone()
            } else if payload.is_membership_operation() {
                let mut conversion = self.classify_change(header).map_err(convert_error)?;
                if let Conversion::Intent(intent_id) = conversion {
                    // The promotion of a successor shares its ID with the removal that follows it.
                    let next = records.get(index + 1).map(|next| &next.header.payload);
                    let is_succession =
                        next.is_some_and(|it| it.identity.id == intent_id && it.action.is_provisional());
                    let action = build_intent_action(&graph, payload).filter(|_| !is_succession);
                    // A confirmation shares its ID with a removal that this store has sent.
                    let source = (!payload.action.is_confirmation()).then(|| wire::IntentSource {
                        incarnation: self.local_device.incarnation,
                        is_restored: header.is_restored(),
                    });
                    match action.filter(|_| intent_ids.insert(intent_id)) {
                        Some(action) => self.push_group_intent(id, intent_id, action, source)?,
                        None => conversion = Conversion::Dropped,
                    }
                }
                outbox.operations.push((*handle, conversion));
                let (audience, authorization) = Default::default();
                Payload { lane: Lane::Private, action: Action::NoOp, audience, authorization, ..payload.clone() }
            } else {
                build_logged_payload(&graph, header)
            };
            self.replace_payload(*handle, header, new_payload).map_err(convert_error)?;
        }
        self.changes.converted_outboxes.push(outbox);
        Ok(())
    }

    fn classify_change(&self, header: &Header) -> Result<Conversion, HistoryError> {
        let operation_id = header.payload.identity.id;
        Ok(match (self.find_sealed_copy(header)?, self.find_failure_code(header)?) {
            (Some(_), _) => Conversion::Dropped,
            (None, Some(_)) if header.payload.changes_roles() => Conversion::Undone(operation_id),
            (None, _) => Conversion::Intent(operation_id),
        })
    }

    /// Gives the pending operation `handle`, which had `old`, `payload` and the next counter of its lane.
    fn replace_payload(&mut self, handle: OperationHandle, old: &Header, payload: Payload) -> Result<(), HistoryError> {
        let mut placement = self.assign_placement(&payload)?;
        if payload.lane != Lane::Private {
            let Placement { counter, previous_counter, previous_exceptions, .. } = placement;
            let withheld = if payload == old.payload { old.placement.withheld.clone() } else { Bytes::new() };
            placement = Placement { counter, previous_counter, previous_exceptions, withheld, ..old.placement.clone() };
        }
        self.save_header(handle, Header::new(payload, placement))
    }
}

fn is_creation(header: &Header) -> bool {
    matches!(header.payload.action, Action::CreateGroup { .. })
}

/// Returns the intent that does what the membership operation `payload` would add to `graph`.
fn build_intent_action(graph: &Membership, payload: &Payload) -> Option<IntentAction> {
    let Action::ChangeMembers { add_members, add_admins, removals, .. } = &payload.action else { return None };
    let removed_ids = deduplicate(removals.iter().map(|removal| removal.account_id).collect());
    Some(match removals.iter().map(|removal| removal.role).min() {
        None if !add_members.is_empty() => IntentAction::Add(deduplicate(add_members.clone())),
        None if add_admins.is_empty() || payload.is_claim() => return None,
        None => IntentAction::Promote(deduplicate(add_admins.clone())),
        Some(_) if payload.action.is_confirmation() && graph.has_ended_grants(&payload.action) => return None,
        Some(_) if payload.find_deleted_account().is_some() => IntentAction::RemoveDeleted(removed_ids),
        Some(Role::Member) => IntentAction::Remove(removed_ids),
        Some(Role::Admin) => IntentAction::Demote(removed_ids),
    })
}

/// Returns the payload of `header` for a logged group, with views of `graph`. A restored operation keeps the members that the
/// original store knew, a delete or a no-op keeps its audience, and any other view is replaced before the sealing.
fn build_logged_payload(graph: &Membership, header: &Header) -> Payload {
    let timestamp = if header.is_restored() { header.placement.min_timestamp } else { u64::MAX };
    let convert_view = |view: &View| {
        let known_ids: View = view.iter().copied().filter(|id| graph.contains(id)).collect();
        let is_kept = known_ids == *view && !(header.is_restored() && header.payload.can_be_withheld());
        if is_kept { known_ids } else { graph.extend_view(known_ids, timestamp) }
    };
    let views = header.payload.audience.iter();
    // An edit gets the view of its message again.
    let skipped_count = if header.payload.can_be_withheld() { views.len() - 1 } else { 0 };
    let audience = views.skip(skipped_count).map(convert_view).collect();
    Payload { lane: Lane::Message, audience, authorization: Vec::new(), ..header.payload.clone() }
}

/// The conversion refuses nothing, so only the store can make it fail.
fn convert_error(error: HistoryError) -> StoreError {
    if let HistoryError::Store(error) = error { error } else { StoreError::new(error) }
}
