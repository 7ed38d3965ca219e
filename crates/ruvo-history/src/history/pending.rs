//! Addresses a group's pending operations again, after its membership has changed or one of them was cancelled.
//!
//! Each keeps its handle, its dot and its ID. It gets the view and the authorization that it would get if it were
//! created now, after the pending operations before it. One that is no longer allowed becomes a no-op.

use std::collections::BTreeMap;
use std::sync::Arc;

use ruvo_protocol::AccountId;

use super::create::{PLACEMENT_BYTES, list_merged_heads};
use super::{History, Member};
use crate::error::check_limit;
use crate::membership::{Author, MemberChange, Membership};
use crate::merge::Subject;
use crate::{
    Action, ConversationId, Header, HistoryError, Identity, Lane, MAX_MEMBER_COUNT, MAX_OPERATION_BYTES, MembershipId,
    OperationHandle, OperationId, Payload, Placement, Record, Role, Status, View,
};

/// The size of an operation besides its header and its content, and of the fields that sealing adds to the header.
const SEALING_BYTES: usize = 1 << 10;

/// The state of one pass over a group's pending operations.
struct Pass {
    conversation_id: ConversationId,
    account_id: AccountId,
    /// The sealed membership operations, and the pending ones that the pass has visited.
    headers: Vec<Arc<Header>>,
    membership: Arc<Membership>,
    /// The new names of the visited membership operations.
    new_ids: BTreeMap<MembershipId, MembershipId>,
    /// The new payloads of the visited messages and provisional removals, on which later operations depend.
    new_payloads: BTreeMap<OperationId, Payload>,
    /// For each visited edit of a message with several published copies, the view of the widest.
    target_views: BTreeMap<OperationId, View>,
    /// The members that succeed the last admin only if no other remains, ascending.
    avoided_successor_ids: Vec<AccountId>,
}

impl History<'_> {
    /// Gives a group's pending operations the current membership. Call it before sealing them, once the mailbox is
    /// applied.
    ///
    /// Returns those that the local account may no longer create. They are now no-ops, which must still be uploaded.
    pub fn update_pending_operations(
        &mut self,
        conversation_id: ConversationId,
    ) -> Result<Vec<(OperationHandle, HistoryError)>, HistoryError> {
        if !self.must_update_pending_operations(conversation_id)? {
            return Ok(Vec::new());
        }
        self.update_successors(conversation_id, Vec::new())
    }

    /// Like [`Self::update_pending_operations`], but a pending promotion of the last admin's successor names one of the
    /// ascending `avoided_ids` only if no other member remains.
    pub fn update_successors(
        &mut self,
        conversation_id: ConversationId,
        avoided_ids: Vec<AccountId>,
    ) -> Result<Vec<(OperationHandle, HistoryError)>, HistoryError> {
        let records = self.list_pending_records(conversation_id)?;
        let pass = Pass { avoided_successor_ids: avoided_ids, ..self.start_pass(conversation_id, &records)? };
        self.update_records(pass, &records, &[])
    }

    /// Whether [`Self::update_pending_operations`] has work to do.
    pub fn must_update_pending_operations(&mut self, conversation_id: ConversationId) -> Result<bool, HistoryError> {
        Ok(conversation_id.is_group()
            && !self.has_group_log(conversation_id)?
            && (self.load_conversation(conversation_id)?.state.must_update_pending
                || self.is_next_add_too_large(conversation_id)?))
    }

    /// Replaces the pending operation `handle` with a no-op, which must still be uploaded.
    ///
    /// Returns its handle and those of the operations that became no-ops with it. The result is empty if the operation is
    /// sealed or cannot be undone: a delete, a read marker, a group's creation, or a removal whose first step is sealed.
    pub fn cancel(&mut self, handle: OperationHandle) -> Result<Vec<OperationHandle>, HistoryError> {
        let header = self.load_record(handle)?.header;
        let Payload { conversation_id, identity, lane, ref action, .. } = header.payload;
        let may_be_uploaded = header.placement.reserved_timestamp != 0 || self.was_sealed(&header)?;
        if may_be_uploaded || matches!(action, Action::Delete { .. } | Action::CreateGroup { .. }) {
            return Ok(Vec::new());
        } else if !conversation_id.is_group() || lane == Lane::Private {
            return Ok(Vec::from_iter(self.replace_with_no_op(handle)?.then_some(handle)));
        }
        let records = self.list_pending_records(conversation_id)?;
        let mut parts = records.clone();
        parts.retain(|record| record.header.payload.identity == identity);
        let mut handles: Vec<_> = parts.iter().map(|record| record.handle).collect();
        if parts.iter().all(|record| record.header.payload.action.is_confirmation()) {
            return Ok(Vec::new());
        }
        let pass = self.start_pass(conversation_id, &records)?;
        let failures = self.update_records(pass, &records, &handles)?;
        handles.extend(failures.into_iter().map(|(handle, _)| handle));
        // The remaining operations are still held, so their views may be outdated.
        self.edit_conversation(conversation_id)?.must_update_pending = true;
        self.flush()?;
        Ok(handles)
    }

    /// Replaces the pending confirmation `handle` with a no-op, which leaves it to [`Self::plan_maintenance`]. Returns
    /// `false` if it was sealed before.
    pub fn postpone_confirmation(&mut self, handle: OperationHandle) -> Result<bool, HistoryError> {
        let header = self.load_record(handle)?.header;
        if self.was_sealed(&header)? {
            return Ok(false);
        }
        let records = self.list_pending_records(header.payload.conversation_id)?;
        // A pending confirmation changes no role, so no other operation fails with it.
        let pass = self.start_pass(header.payload.conversation_id, &records)?;
        self.update_records(pass, &records, &[handle]).map(|_| true)
    }

    /// Returns the members of a group without the effects of pending operations.
    pub fn list_published_members(&mut self, conversation_id: ConversationId) -> Result<Vec<Member>, HistoryError> {
        let membership = self.load_membership(conversation_id)?;
        let published = membership.exclude_pending_operations();
        let membership = published.as_ref().unwrap_or(&membership);
        let build_member = |&account_id| Member { account_id, is_admin: membership.is_admin(account_id) };
        Ok(membership.members().iter().map(build_member).collect())
    }

    /// Returns the shared operations that follow the last sealed one of their stream, in the order of their creation.
    pub(super) fn list_pending_records(
        &mut self,
        conversation_id: ConversationId,
    ) -> Result<Vec<Record>, HistoryError> {
        let mut records = Vec::new();
        for stream in [Lane::Control, Lane::Message].map(|lane| self.local_stream(lane)) {
            let first_counter = self.load_stream(conversation_id, stream)?.last_known_counter() + 1;
            self.scan_stream(conversation_id, stream, first_counter, |_, record| {
                records.push(record.clone());
                Ok(())
            })?;
        }
        records.sort_by_key(|record| record.handle);
        Ok(records)
    }

    /// Addresses `records` again, replaces those among `cancelled_handles` with no-ops, and returns the other failures.
    fn update_records(
        &mut self,
        mut pass: Pass,
        records: &[Record],
        cancelled_handles: &[OperationHandle],
    ) -> Result<Vec<(OperationHandle, HistoryError)>, HistoryError> {
        self.edit_conversation(pass.conversation_id)?.must_update_pending = false;
        let messages: Vec<_> = records.iter().filter(|record| record.header.payload.lane == Lane::Message).collect();
        self.rewind_previous_counters(&messages)?;
        let mut failures = Vec::new();
        for (index, Record { handle, header, .. }) in records.iter().enumerate() {
            let next = records.get(index + 1).map(|next| &next.header.payload);
            pass.target_views.extend(self.find_target_view(header)?.map(|view| (header.payload.identity.id, view)));
            let sealed_copy = self.find_sealed_copy(header)?;
            let copy_timestamp = sealed_copy.as_ref().map_or(0, |copy| copy.timestamp);
            let result = match sealed_copy {
                Some(copy) if pass.membership.is_voided(&copy.header) => {
                    if find_next_removal(&header.payload, next).is_none() {
                        Err(pass.describe_voiding(header))
                    } else {
                        Ok(None)
                    }
                }
                Some(copy) => Ok(Some(copy.header.payload.clone()).filter(|_| !is_overwritten(&copy))),
                None if cancelled_handles.contains(handle) => Ok(pass.build_announced_no_op(header)),
                None => match self.find_failure_code(header)? {
                    Some(failure_code) => {
                        Err(HistoryError::Undone { operation_id: header.payload.identity.id, failure_code })
                    }
                    None => pass.update_payload(header, next),
                },
            };
            let result = result.and_then(|payload| payload.map(|payload| pass.check_views(payload)).transpose());
            let payload = result.unwrap_or_else(|error| {
                failures.push((*handle, error));
                pass.build_announced_no_op(header)
            });
            let mut new_header = self.build_header(header, payload.unwrap_or_else(|| pass.build_no_op(header)))?;
            if let Err(error) = self.check_size(*handle, &new_header) {
                failures.push((*handle, error));
                // It keeps the previous counters, which later operations continue.
                let payload = Payload { action: Action::NoOp, content_hash: None, ..new_header.payload };
                new_header = Header::new(payload, Placement { withheld: Default::default(), ..new_header.placement });
            }
            // A no-op is no copy of the operation, but the restored copies after it must still follow the first one.
            if new_header.payload.action == Action::NoOp
                && (1..copy_timestamp).contains(&header.placement.min_timestamp)
            {
                let placement = Placement { min_timestamp: copy_timestamp, ..new_header.placement };
                new_header = Header::new(new_header.payload, placement);
            }
            pass.record_update(header, &new_header);
            self.save_header(*handle, new_header)?;
        }
        self.flush()?;
        Ok(failures)
    }

    /// If `header` is a new edit of a message with several published copies, returns the view of the widest. A supplement may
    /// have arrived since its creation, and no supplement of the edit can follow once the account has left.
    fn find_target_view(&mut self, header: &Header) -> Result<Option<View>, HistoryError> {
        let Action::Edit { target, .. } = header.payload.action else { return Ok(None) };
        let mut copies = self.load_subject(&Subject::from_payload(&header.payload))?;
        copies.retain(|Record { header, .. }| {
            header.is_published() && header.payload.identity == target && header.payload.action == Action::Message
        });
        if header.placement.keeps_views || copies.len() < 2 {
            return Ok(None);
        }
        let membership = self.load_membership(header.payload.conversation_id)?;
        let widest_copy = membership.find_widest_copy(copies.iter().map(|copy| &*copy.header));
        Ok(widest_copy.and_then(|copy| copy.payload.audience.first().cloned()))
    }

    fn start_pass(&mut self, conversation_id: ConversationId, records: &[Record]) -> Result<Pass, HistoryError> {
        let (mut headers, mut membership) = (Vec::new(), self.load_membership(conversation_id)?);
        if records.iter().any(|record| record.header.payload.lane == Lane::Control) {
            let mut settled = self.load_subject(&Subject::Members(conversation_id))?;
            settled.retain(|record| records.binary_search_by_key(&record.handle, |pending| pending.handle).is_err());
            headers.extend(settled.into_iter().map(|record| record.header));
            membership = Arc::new(Membership::build(&headers));
        }
        let (new_ids, new_payloads, target_views, avoided_successor_ids) = Default::default();
        Ok(Pass {
            conversation_id,
            account_id: self.local_account_id(),
            headers,
            membership,
            new_ids,
            new_payloads,
            target_views,
            avoided_successor_ids,
        })
    }

    fn build_header(&mut self, old: &Header, payload: Payload) -> Result<Header, HistoryError> {
        let Placement { previous_counter, previous_exceptions, .. } =
            self.build_placement(&payload, old.placement.counter)?;
        // The bitmap indexes the accounts of the audience.
        let keeps_bitmap = payload.can_be_withheld() && payload.audience == old.payload.audience;
        let withheld = if keeps_bitmap { old.placement.withheld.clone() } else { Default::default() };
        Ok(Header::new(payload, Placement { previous_counter, previous_exceptions, withheld, ..old.placement.clone() }))
    }

    /// Fails if the relay would refuse the operation `handle` with `header`.
    pub(super) fn check_size(&mut self, handle: OperationHandle, header: &Header) -> Result<(), HistoryError> {
        if header.payload.content_hash.is_some() {
            check_limit("recipient_count", self.compute_recipients(&header.payload)?.len(), MAX_MEMBER_COUNT)?;
        }
        self.check_omitted_state(header)?;
        if header.encoded.len() <= PLACEMENT_BYTES || header.is_published() {
            return Ok(());
        }
        let content_bytes = self.store.get_content(handle)?.map_or(0, |content| content.len());
        check_limit("operation_bytes", header.encoded.len() + content_bytes + SEALING_BYTES, MAX_OPERATION_BYTES)
    }

    pub(super) fn save_header(&mut self, handle: OperationHandle, header: Header) -> Result<(), HistoryError> {
        // An earlier update may have changed its resolution.
        let record = self.load_record(handle)?;
        if record.has_content && header.payload.action == Action::NoOp {
            self.store.erase_content(handle)?;
            self.changes.has_erased_content = true;
        }
        if record.header.encoded != header.encoded {
            self.replace_header(&record, header)?;
        }
        Ok(())
    }
}

impl Pass {
    /// Returns the new payload of the pending operation `header`, which `next` follows, or `None` if it has no more effect.
    fn update_payload(&self, header: &Header, next: Option<&Payload>) -> Result<Option<Payload>, HistoryError> {
        let (mut payload, keeps_views) = (self.rename_references(&header.payload), header.placement.keeps_views);
        let message_id = payload.identity.id;
        let target_view = match payload.action {
            Action::CreateGroup { .. } => return Ok(Some(payload)),
            _ if header.is_published() => return Ok(Some(header.payload.clone())),
            Action::NoOp if payload.lane == Lane::Message || keeps_views => return Ok(Some(payload)),
            Action::NoOp => return Ok(None),
            Action::Delete { target } => {
                let audience = self.find_target(target).map_or(payload.audience, |target| target.audience.clone());
                return Ok(Some(Payload { audience, ..payload }));
            }
            Action::Edit { target, .. } => match self.find_target(target) {
                Some(Payload { action: Action::NoOp, .. }) => {
                    return Err(HistoryError::UnknownMessage { message_id: target.id });
                }
                target => self.target_views.get(&message_id).or(target.unwrap_or(&payload).audience.first()).cloned(),
            },
            _ if payload.find_deleted_account().is_some() => {
                return Ok(Some(Payload { audience: vec![self.list_heads()], ..payload }));
            }
            _ if payload.action.is_confirmation() => {
                let removal = self.new_payloads.get(&message_id).unwrap_or(&payload);
                let action = Action::from_removals(removal.action.removals().to_vec(), false);
                let audience = vec![self.list_heads()];
                return Ok(action.is_confirmation().then(|| Payload { action, audience, ..removal.clone() }));
            }
            Action::ChangeMembers { .. } if !keeps_views => {
                let Some(action) = self.plan_again(&payload, next)? else {
                    // A no-op would tell a restored backup that the change has failed.
                    let action = Action::from_removals(Vec::new(), payload.action.is_provisional());
                    return Ok(Some(Payload { action, ..self.build_no_op(header) }));
                };
                payload.action = action;
                None
            }
            _ => None,
        };
        payload.authorization = self.build_author().list_authorization(&payload)?;
        let view = if !keeps_views {
            self.membership.heads().clone()
        } else if header.is_restored() && header.placement.reserved_timestamp == 0 && payload.can_be_withheld() {
            // A first copy would have been sealed after these changes of members.
            self.membership.extend_view(payload.audience.pop().unwrap_or_default(), header.placement.min_timestamp)
        } else {
            return Ok(Some(payload));
        };
        payload.audience = target_view.into_iter().chain([view]).collect();
        payload.audience.dedup();
        Ok(Some(payload))
    }

    /// Returns the action that does now what the change of members `payload` was to do.
    fn plan_again(&self, payload: &Payload, next: Option<&Payload>) -> Result<Option<Action>, HistoryError> {
        let author = self.build_author();
        let Action::ChangeMembers { add_members, add_admins, removals, .. } = &payload.action else { return Ok(None) };
        if payload.is_claim() {
            Ok(self.membership.is_successor(self.account_id).then(|| payload.action.clone()))
        } else if let Some(removal) = find_next_removal(payload, next) {
            let action = self.plan_again(removal, None).ok().flatten();
            Ok(action.and_then(|action| author.plan_succession(&action, &self.avoided_successor_ids)))
        } else if !add_members.is_empty() {
            author.plan_change(MemberChange::Add(Role::Member), add_members)
        } else if !add_admins.is_empty() {
            author.plan_change(MemberChange::Add(Role::Admin), add_admins)
        } else {
            let role = removals.iter().map(|removal| removal.role).min().unwrap_or(Role::Member);
            let account_ids: Vec<_> = removals.iter().map(|removal| removal.account_id).collect();
            author.plan_change(MemberChange::Remove(role), &account_ids)
        }
    }

    /// Returns why `header` fails if its sealed copy is voided.
    fn describe_voiding(&self, header: &Header) -> HistoryError {
        let Self { conversation_id, account_id, .. } = *self;
        if header.payload.is_membership_operation() {
            HistoryError::NotAdmin { conversation_id, account_id }
        } else {
            HistoryError::NotMember { conversation_id, account_id }
        }
    }

    /// Fails if a view of `payload` depends on an operation that this pass has replaced.
    fn check_views(&self, payload: Payload) -> Result<Payload, HistoryError> {
        let is_complete = payload.audience.iter().flatten().all(|id| self.membership.contains(id));
        is_complete.then_some(payload).ok_or(HistoryError::MissingMembership { conversation_id: self.conversation_id })
    }

    /// Returns the no-op of a cancelled or failed message or edit. It goes to the operation's recipients, from which a
    /// restored backup learns that it must not send the operation.
    fn build_announced_no_op(&self, header: &Header) -> Option<Payload> {
        let header = Some(header).filter(|header| header.payload.lane == Lane::Message)?;
        let payload = self.update_payload(header, None).ok().flatten();
        let payload = self.check_views(payload.unwrap_or_else(|| self.rename_references(&header.payload))).ok()?;
        Some(Payload { action: Action::NoOp, content_hash: None, ..payload })
    }

    /// Returns the no-op that fills the dot of `header`. In the message lane, it goes to no other account.
    fn build_no_op(&self, header: &Header) -> Payload {
        let payload = Payload { action: Action::NoOp, content_hash: None, ..self.rename_references(&header.payload) };
        if payload.lane == Lane::Message {
            return Payload { audience: vec![View::new()], authorization: Vec::new(), ..payload };
        }
        let authorization = self.build_author().list_authorization(&payload).unwrap_or(payload.authorization);
        Payload { audience: vec![self.list_heads()], authorization, ..payload }
    }

    fn record_update(&mut self, old: &Header, new: &Header) {
        // The edits and deletes after a supplement keep the view of the copy that they name.
        if (old.payload.action == Action::Message && !old.is_published()) || old.payload.action.is_provisional() {
            self.new_payloads.insert(old.payload.identity.id, new.payload.clone());
        }
        if old.payload.is_membership_operation() {
            self.new_ids.insert(old.compute_membership_id(), new.compute_membership_id());
        }
        if new.payload.is_membership_operation() {
            self.headers.push(Arc::new(Header::new(new.payload.clone(), new.placement.clone())));
            self.membership = Arc::new(Membership::build(&self.headers));
        }
    }

    fn rename_references(&self, payload: &Payload) -> Payload {
        let mut payload = payload.clone();
        let removals =
            if let Action::ChangeMembers { removals, .. } = &mut payload.action { &mut removals[..] } else { &mut [] };
        let lists = payload.audience.iter_mut().chain([&mut payload.authorization]);
        for id in lists.chain(removals.iter_mut().map(|removal| &mut removal.grants)).flatten() {
            *id = self.new_ids.get(id).copied().unwrap_or(*id);
        }
        payload
    }

    fn find_target(&self, target: Identity) -> Option<&Payload> {
        self.new_payloads.get(&target.id)
    }

    fn list_heads(&self) -> View {
        list_merged_heads(&self.membership)
    }

    fn build_author(&self) -> Author<'_> {
        Author { membership: &self.membership, conversation_id: self.conversation_id, account_id: self.account_id }
    }
}

/// Whether `record` is conversation state that is no longer current. A member that was added since lacks it, and would
/// take another copy for a new write.
fn is_overwritten(record: &Record) -> bool {
    matches!(record.header.payload.action, Action::SetState { .. }) && record.resolution.status != Status::Latest
}

/// Returns `next` if it is the removal for which `payload` promotes a successor.
fn find_next_removal<'a>(payload: &Payload, next: Option<&'a Payload>) -> Option<&'a Payload> {
    next.filter(|next| next.identity == payload.identity && next.action.is_provisional())
}
