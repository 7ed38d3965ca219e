//! Builds the local device's operations.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use rand::Rng;
use ruvo_protocol::wire::GroupPolicy;
use ruvo_protocol::{AccountId, GroupId};

use super::History;
use super::logged_groups::deduplicate;
use super::settings::Setting;
use crate::error::check_limit;
use crate::group_log::IntentAction;
use crate::membership::{Author, MemberChange, Membership, list_action_roles};
use crate::merge::{Subject, collect_superseded, derive_id_key};
use crate::version_vector::subtract;
use crate::{
    Action, Attachment, Content, ConversationId, HistoryError, Identity, Lane, MAX_CONTENT_BYTES, MAX_MEMBER_COUNT,
    MAX_NAME_BYTES, MAX_OPERATION_BYTES, OperationHandle, OperationId, Payload, Placement, Record, Role, StoreError,
    VersionVector, View, wire,
};

/// The edits that an edit supersedes. The timestamps decide against any others.
const MAX_SUPERSEDED_COUNT: usize = 64;
/// The ranges of one read marker. A larger marker is split.
const MAX_MARKER_RANGE_COUNT: usize = 1_000;
/// The previous counters that an operation lists. Beyond it, a no-op before the operation lists them.
const MAX_EXCEPTION_COUNT: usize = 256;
/// The bits that a logged group's shard hash shares with its creator's, at the cost of 4,096 hashes. The log is then nearly
/// always on the creator's home shard, so its creation waits for no other.
const HOME_PREFIX_BITS: u32 = 12;
/// The part of an operation's size that is reserved for its placement and its signature.
pub(super) const PLACEMENT_BYTES: usize = 8 << 10;

/// What the user wants to do.
#[derive(Clone, Debug)]
pub enum Draft {
    /// Starts the direct conversation with `peer`, which may be the local account, unless it exists.
    OpenDirect {
        /// The other account.
        peer: AccountId,
    },
    /// Creates a group, with the local account as its admin.
    CreateGroup {
        /// The other members.
        members: Vec<AccountId>,
    },
    /// Like [`Self::CreateGroup`], for a group whose members the relay orders in a log.
    CreateLoggedGroup {
        /// The other members.
        members: Vec<AccountId>,
    },
    /// Writes the conversation state of a logged group again, after [`History::check_state_repeats`].
    RepeatState {
        /// The group.
        conversation_id: ConversationId,
    },
    /// Sends this device's messages to the members that an import omitted, if [`History::has_omitted_members`].
    SupplyOmittedMembers {
        /// The group.
        conversation_id: ConversationId,
    },
    /// Ends the roles of a member that the relay reports as deleted, as if it had left. If it was the last admin, the
    /// earliest member succeeds it.
    ReportDeletion {
        /// The group.
        conversation_id: ConversationId,
        /// The deleted account.
        account_id: AccountId,
    },
    /// Follows an own operation that the relay refused and that cannot be undone with a no-op. That shows its
    /// recipients a gap, so they get it by sync.
    RevealOperation {
        /// The operation's conversation.
        conversation_id: ConversationId,
        /// The operation.
        handle: OperationHandle,
    },
    /// Marks some of the messages that this device shows as read, unlike [`Change::MarkRead`].
    MarkMessagesRead {
        /// The conversation.
        conversation_id: ConversationId,
        /// The messages. Those that are not unread are ignored.
        messages: Vec<Identity>,
    },
    /// Adds a message whose file is in the object store.
    SendAttachment {
        /// The conversation.
        conversation_id: ConversationId,
        /// The ID that the message got when its upload began.
        message_id: OperationId,
        /// The message that this one answers.
        relates_to: Option<Identity>,
        /// The file.
        attachment: Box<Attachment>,
    },
    /// Acts in a conversation that this device knows.
    Change {
        /// The conversation.
        conversation_id: ConversationId,
        /// The action.
        change: Change,
    },
}

/// An action in an existing conversation.
#[derive(Clone, Debug)]
pub enum Change {
    /// Adds a message.
    Send(Content),
    /// Adds a message that is never unread or a conversation's last message, and notifies nobody, such as a reaction.
    SendSilent(Content),
    /// Replaces the content of an undeleted message of the local account.
    Edit {
        /// The message.
        message_id: OperationId,
        /// The new content. Without a `relates_to`, it keeps the message's. A text keeps the attachment, as its caption.
        content: Content,
    },
    /// Deletes an undeleted message of the local account, even a voided or pruned one, or after it left the group.
    Delete {
        /// The message.
        message_id: OperationId,
    },
    /// Marks the messages that this device shows as read.
    MarkRead,
    /// Adds accounts, as an admin. A current member is added again, because this device may lack its removal.
    AddMembers(Vec<AccountId>),
    /// Removes members, as an admin. Any member may remove itself, and an admin only admins that were promoted later.
    /// If no admin would remain, the earliest remaining member is promoted first.
    RemoveMembers(Vec<AccountId>),
    /// Makes members admins, as an admin.
    AddAdmins(Vec<AccountId>),
    /// Makes admins ordinary members, as an admin that was promoted before them.
    RemoveAdmins(Vec<AccountId>),
    /// Sets what only the admins of a logged group may do, as an admin.
    SetPolicy(GroupPolicy),
    /// Makes the members' later messages expire this long after their upload, or with `None` stay. It is conversation state.
    SetMessageLifetime(Option<Duration>),
    /// Accepts a request, on all devices of the account.
    AcceptConversation,
    /// Sets whether the conversation wakes no device of the account.
    SetMuted(bool),
    /// Erases the messages that this device has received on all devices of the account, and removes the conversation from their
    /// lists until its next message. It does not leave a group.
    DeleteConversation,
    /// Writes a last-writer-wins register.
    SetState {
        /// Who shares the register.
        scope: StateScope,
        /// The register's name, such as `title`. Those that start with `ruvo.` are reserved.
        key: String,
        /// The new value.
        value: Bytes,
    },
}

/// Who shares a conversation's register.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateScope {
    /// All members, each of whom may write it.
    Conversation,
    /// The devices of the local account.
    Account,
}

impl StateScope {
    pub(super) fn lane(self) -> Lane {
        match self {
            Self::Conversation => Lane::Control,
            Self::Account => Lane::Private,
        }
    }
}

/// The result of [`History::create`].
#[derive(Clone, Debug)]
pub struct Created {
    /// The conversation, which may be new.
    pub conversation_id: ConversationId,
    /// For [`Change::Send`], the message's ID.
    pub operation_id: OperationId,
    /// The pending operations, in the order in which they must be sealed. Empty if the draft changes nothing.
    pub handles: Vec<OperationHandle>,
    /// Whether the draft has instead become the last intent of a logged group, with the ID `operation_id`.
    pub is_intent: bool,
}

/// Adds the operations of one draft to the history.
struct Builder<'a, 'history, R> {
    history: &'a mut History<'history>,
    wall_time_ms: u64,
    rng: &'a mut R,
    direct_peer: Option<AccountId>,
    created: Created,
}

impl History<'_> {
    /// Checks `draft` and adds its operations as pending. They take effect on this device at once.
    pub fn create(&mut self, draft: Draft, wall_time_ms: u64, rng: &mut impl Rng) -> Result<Created, HistoryError> {
        let (created, refusal) = self.create_until_refused(draft, wall_time_ms, rng)?;
        refusal.map_or(Ok(created), Err)
    }

    /// Like [`Self::create`], for a caller that cannot roll back. If an operation of `draft` is refused, it returns the
    /// cause with the preceding operations, which must still be uploaded.
    pub fn create_until_refused(
        &mut self,
        mut draft: Draft,
        wall_time_ms: u64,
        rng: &mut impl Rng,
    ) -> Result<(Created, Option<HistoryError>), StoreError> {
        let mut identity = Identity { author: self.local_account_id(), id: OperationId::generate(wall_time_ms, rng) };
        let (conversation_id, direct_peer) = match draft {
            Draft::OpenDirect { peer } => (ConversationId::derive_direct(identity.author, peer), Some(peer)),
            Draft::CreateGroup { ref mut members } => {
                *members =
                    BTreeSet::from_iter(members.drain(..).filter(|&id| id != identity.author)).into_iter().collect();
                (ConversationId::derive_group(identity, members), None)
            }
            Draft::CreateLoggedGroup { .. } => {
                let derive_id = |identity: Identity| GroupId::derive(identity.author, &identity.id.0);
                while (derive_id(identity).shard_hash() ^ identity.author.shard_hash()).leading_zeros()
                    < HOME_PREFIX_BITS
                {
                    identity.id = OperationId::generate(wall_time_ms, rng);
                }
                (ConversationId(derive_id(identity).0), None)
            }
            Draft::RepeatState { conversation_id }
            | Draft::SupplyOmittedMembers { conversation_id }
            | Draft::ReportDeletion { conversation_id, .. }
            | Draft::RevealOperation { conversation_id, .. }
            | Draft::MarkMessagesRead { conversation_id, .. }
            | Draft::SendAttachment { conversation_id, .. }
            | Draft::Change { conversation_id, .. } => {
                (conversation_id, self.load_conversation(conversation_id)?.state.decode_direct_peer()?)
            }
        };
        let created = Created { conversation_id, operation_id: identity.id, handles: Vec::new(), is_intent: false };
        let mut builder = Builder { history: self, wall_time_ms, rng, direct_peer, created };
        let refusal = match builder.add_draft(draft) {
            Err(HistoryError::Store(error)) => return Err(error),
            result => result.err(),
        };
        let created = builder.created;
        // A refusal without operations is no change of the conversation, or its draft would be due again at once.
        if refusal.is_none() || !created.handles.is_empty() {
            self.flush()?;
        }
        Ok((created, refusal))
    }
}

impl<R: Rng> Builder<'_, '_, R> {
    fn add_draft(&mut self, draft: Draft) -> Result<(), HistoryError> {
        if !matches!(draft, Draft::OpenDirect { .. } | Draft::CreateGroup { .. } | Draft::CreateLoggedGroup { .. }) {
            self.history.require_conversation(self.created.conversation_id)?;
        }
        match draft {
            Draft::OpenDirect { .. } => self.open_direct(),
            Draft::CreateGroup { members } => self.create_group(members),
            Draft::CreateLoggedGroup { mut members } => {
                members.retain(|&account_id| account_id != self.history.local_account_id());
                self.add_intent(IntentAction::Create(deduplicate(members)))
            }
            Draft::RepeatState { .. } => self.repeat_state(),
            Draft::SupplyOmittedMembers { .. } => self.supply_omitted_members(),
            Draft::ReportDeletion { account_id, .. } if self.has_log()? => {
                self.add_intent(IntentAction::RemoveDeleted(vec![account_id]))
            }
            Draft::ReportDeletion { account_id, .. } => self.report_deletion(account_id),
            Draft::RevealOperation { handle, .. } => self.reveal_operation(handle),
            Draft::MarkMessagesRead { conversation_id, messages } => {
                let dots = self.history.list_unread_dots(conversation_id, &messages)?;
                self.add_markers(&dots, false)
            }
            Draft::SendAttachment { message_id, relates_to, attachment, .. } => {
                let content = attachment.build_content(relates_to);
                self.created.operation_id = message_id;
                self.add_content(self.build_payload(Lane::Message, Action::Message), None, &content, Some(&attachment))
            }
            Draft::Change { change, .. } => self.add_change(change),
        }
    }

    fn open_direct(&mut self) -> Result<(), HistoryError> {
        let id = self.created.conversation_id;
        if self.history.load_conversation(id)?.exists {
            if self.history.is_deleted(id)? {
                let (key, value) = (Setting::Deleted.key().to_owned(), Setting::encode_value(0));
                let payload = self.build_auxiliary_payload(Lane::Private, Action::SetState { key, value });
                self.add_operation(payload, None)?;
            }
            return if self.history.is_request(id)? { self.write_setting(Setting::Accepted, 1) } else { Ok(()) };
        }
        self.add_operation(self.build_payload(Lane::Control, Action::NoOp), None)
    }

    fn create_group(&mut self, members: Vec<AccountId>) -> Result<(), HistoryError> {
        check_limit("member_count", members.len() + 1, MAX_MEMBER_COUNT)?;
        let action = Action::CreateGroup { members };
        self.add_operation(self.build_payload(Lane::Control, action), None)
    }

    fn has_log(&mut self) -> Result<bool, StoreError> {
        self.history.has_group_log(self.created.conversation_id)
    }

    fn add_intent(&mut self, action: IntentAction) -> Result<(), HistoryError> {
        self.history.add_group_intent(self.created.conversation_id, self.created.operation_id, action)?;
        self.created.is_intent = true;
        Ok(())
    }

    fn repeat_state(&mut self) -> Result<(), HistoryError> {
        for (action, reserved_timestamp) in
            self.history.list_state_repeats(self.created.conversation_id, self.wall_time_ms)?
        {
            // It precedes the intents, which may end the account's right to it.
            let audience = vec![self.load_membership()?.heads().clone()];
            let payload = Payload { audience, ..self.build_auxiliary_payload(Lane::Message, action) };
            self.add_operation_with(payload, None, |placement| Placement { reserved_timestamp, ..placement })?;
        }
        Ok(())
    }

    fn supply_omitted_members(&mut self) -> Result<(), HistoryError> {
        for copy in self.history.take_message_copies(self.created.conversation_id)? {
            let reserved_timestamp = copy.reserved_timestamp;
            self.add_operation_with(copy.payload, copy.content, |it| Placement { reserved_timestamp, ..it })?;
        }
        Ok(())
    }

    fn report_deletion(&mut self, account_id: AccountId) -> Result<(), HistoryError> {
        let membership = self.load_membership()?;
        let action = self.build_author(&membership).plan_deletion_notice(account_id)?;
        let audience = vec![membership.heads().clone()];
        self.add_operation(Payload { audience, ..self.build_payload(Lane::Control, action) }, None)
    }

    fn reveal_operation(&mut self, handle: OperationHandle) -> Result<(), HistoryError> {
        let header = self.history.load_record(handle)?.header;
        let Payload { lane, ref audience, ref authorization, ref action, .. } = header.payload;
        let audience = match action {
            // The relay would refuse the next no-op too.
            Action::NoOp => return Ok(()),
            Action::CreateGroup { .. } | Action::ChangeMembers { .. } => vec![vec![header.compute_membership_id()]],
            _ => audience.clone(),
        };
        let payload = self.build_payload(lane, Action::NoOp);
        self.add_operation(Payload { audience, authorization: authorization.clone(), ..payload }, None)
    }

    fn add_change(&mut self, change: Change) -> Result<(), HistoryError> {
        match change {
            Change::Send(content) => {
                self.add_content(self.build_payload(Lane::Message, Action::Message), None, &content, None)
            }
            Change::SendSilent(content) => {
                let payload = Payload { is_silent: true, ..self.build_payload(Lane::Message, Action::Message) };
                self.add_content(payload, None, &content, None)
            }
            Change::Edit { message_id, content } => self.edit_message(message_id, content),
            Change::Delete { message_id } => self.delete_message(message_id),
            Change::MarkRead => self.mark_read(),
            Change::AddMembers(account_ids) => self.change_members(MemberChange::Add(Role::Member), &account_ids),
            Change::AddAdmins(account_ids) => self.change_members(MemberChange::Add(Role::Admin), &account_ids),
            Change::RemoveMembers(account_ids) => self.change_members(MemberChange::Remove(Role::Member), &account_ids),
            Change::RemoveAdmins(account_ids) => self.change_members(MemberChange::Remove(Role::Admin), &account_ids),
            Change::SetPolicy(policy) if self.has_log()? => self.add_intent(IntentAction::SetPolicy(policy)),
            Change::SetPolicy(_) => Err(HistoryError::NoGroupLog { conversation_id: self.created.conversation_id }),
            Change::SetMessageLifetime(lifetime) => {
                let lifetime_ms = lifetime.map_or(0, |lifetime| lifetime.as_nanos().div_ceil(1_000_000));
                let lifetime_s = lifetime_ms.div_ceil(1_000).try_into().unwrap_or(usize::MAX);
                check_limit("lifetime_seconds", lifetime_s, (crate::MAX_LIFETIME_MS / 1_000) as usize)?;
                self.write_setting(Setting::MessageLifetime, lifetime_ms as u64)
            }
            Change::AcceptConversation => self.write_setting(Setting::Accepted, 1),
            Change::SetMuted(is_muted) => self.write_setting(Setting::Muted, is_muted.into()),
            Change::DeleteConversation => {
                let dots = self.history.list_unerased_dots(self.created.conversation_id)?;
                self.add_markers(&dots, true)?;
                self.write_setting(Setting::Deleted, 1)
            }
            Change::SetState { scope, key, value } => {
                check_limit("key_bytes", key.len(), MAX_NAME_BYTES)?;
                check_limit("value_bytes", value.len(), MAX_CONTENT_BYTES)?;
                let lane =
                    if scope == StateScope::Conversation && self.has_log()? { Lane::Message } else { scope.lane() };
                let payload = self.authorize(self.build_payload(lane, Action::SetState { key, value }))?;
                self.add_operation(payload, None)
            }
        }
    }

    fn write_setting(&mut self, setting: Setting, value: u64) -> Result<(), HistoryError> {
        let (scope, key) = (setting.scope(), setting.key().to_owned());
        self.add_change(Change::SetState { scope, key, value: Setting::encode_value(value) })
    }

    fn edit_message(&mut self, message_id: OperationId, mut content: Content) -> Result<(), HistoryError> {
        let copies = self.list_own_copies(message_id)?;
        let record = copies.iter().find(|record| record.resolution.status.is_displayed());
        let record = record.ok_or(HistoryError::UnknownMessage { message_id })?;
        let shown = self.history.build_message(record)?;
        content.relates_to = content.relates_to.or(shown.content.and_then(|shown| shown.relates_to));
        let attachment = shown.attachment.zip(content.as_text()).map(|(it, text)| it.with_caption(text)).transpose()?;
        let original = &record.header.payload;
        let target = original.identity;
        let mut edits = self.history.load_current_records(&Subject::from_message(original.conversation_id, target))?;
        edits.retain(|record| {
            let payload = &record.header.payload;
            payload.identity.author == target.author && matches!(payload.action, Action::Edit { .. })
        });
        edits.sort_by_key(|record| std::cmp::Reverse(record.header.position()));
        let superseded = collect_superseded(edits.iter().map(|record| &*record.header));
        let ids = edits.iter().map(|record| record.header.payload.identity.id);
        let supersedes = ids.filter(|id| !superseded.contains(id)).take(MAX_SUPERSEDED_COUNT).collect();
        let payload = self.build_payload(Lane::Message, Action::Edit { target, supersedes });
        let payload = Payload { lifetime_ms: original.lifetime_ms, ..payload };
        let headers = copies.iter().chain([record]).map(|copy| &*copy.header);
        let widest_copy = self.load_membership()?.find_widest_copy(headers).unwrap_or(&record.header);
        self.add_content(payload, widest_copy.payload.audience.first(), &content, attachment.as_ref())
    }

    /// Adds a delete for each audience to which a copy of the message was sent.
    fn delete_message(&mut self, message_id: OperationId) -> Result<(), HistoryError> {
        let copies = self.list_own_copies(message_id)?;
        let mut payloads = Vec::new();
        for audience in BTreeSet::from_iter(copies.iter().map(|record| &record.header.payload.audience)) {
            let action = Action::Delete { target: copies[0].header.payload.identity };
            let payload = Payload { audience: audience.clone(), ..self.build_payload(Lane::Message, action) };
            // A delete keeps its view, so it could not be sealed without it.
            self.history.compute_recipients(&payload)?;
            payloads.push(payload);
        }
        payloads.into_iter().try_for_each(|payload| self.add_operation(payload, None))
    }

    /// Adds a message, or an edit of a message that was sent to `target_view`.
    fn add_content(
        &mut self,
        payload: Payload,
        target_view: Option<&View>,
        content: &Content,
        attachment: Option<&Attachment>,
    ) -> Result<(), HistoryError> {
        check_limit("content_bytes", content.body.len(), MAX_CONTENT_BYTES)?;
        check_limit("content_type_bytes", content.content_type.len(), MAX_NAME_BYTES)?;
        let mut salt = [0; 16];
        self.rng.fill_bytes(&mut salt);
        let content = match attachment {
            Some(attachment) => attachment.encode_content(content.relates_to, payload.identity.id),
            None => content.encode(salt),
        };
        let mut payload = self.authorize(payload)?;
        payload.content_hash = Some(Content::compute_hash(&content));
        if payload.action == Action::Message {
            payload.lifetime_ms = self.history.read_message_lifetime_ms(payload.conversation_id)?;
        }
        if let Some(view) = target_view.filter(|view| !payload.audience.contains(view))
            && !self.has_log()?
        {
            payload.audience.insert(0, view.clone());
        }
        check_limit("recipient_count", self.history.compute_recipients(&payload)?.len(), MAX_MEMBER_COUNT)?;
        self.add_operation(payload, Some(content))
    }

    /// Returns the stored copies of an undeleted message of the local account, of which there is at least one.
    fn list_own_copies(&self, message_id: OperationId) -> Result<Vec<Record>, HistoryError> {
        let identity = Identity { author: self.history.local_account_id(), id: message_id };
        let mut records =
            self.history.load_current_records(&Subject::from_message(self.created.conversation_id, identity))?;
        if records.iter().all(|record| record.header.payload.action != Action::Message) {
            records = self.history.store.list_by_subject(derive_id_key(message_id))?;
        }
        records.retain(|record| record.header.payload.conversation_id == self.created.conversation_id);
        let is_deleted = records.iter().any(|record| {
            let payload = &record.header.payload;
            payload.action == Action::Delete { target: identity } && payload.identity.author == identity.author
        });
        records.retain(|record| {
            record.header.payload.action == Action::Message && record.header.payload.identity.id == message_id
        });
        let (copies, others): (Vec<_>, Vec<_>) =
            records.into_iter().partition(|record| record.header.payload.identity == identity);
        match others.iter().find(|record| record.resolution.status.is_displayed()) {
            Some(other) if copies.is_empty() => {
                Err(HistoryError::NotAuthor { message_id, author: other.header.payload.identity.author })
            }
            None if copies.is_empty() => Err(HistoryError::UnknownMessage { message_id }),
            _ if is_deleted => Err(HistoryError::MessageDeleted { message_id }),
            _ => Ok(copies),
        }
    }

    /// Adds markers for the dots that no earlier marker covers, in the streams that have an unread message. They leave
    /// out the messages that are hidden now, and can appear later or on another device.
    fn mark_read(&mut self) -> Result<(), HistoryError> {
        let (conversation_id, membership) = (self.created.conversation_id, self.load_membership()?);
        let (mut dots, mut hidden_dots) = (VersionVector::default(), Vec::new());
        let state = &self.history.load_conversation(conversation_id)?.state;
        let has_pruned = state.has_pruned || state.has_erased_messages;
        let mut collect_hidden = |_: &mut History<'_>, record: &Record| {
            let status = record.resolution.status;
            if record.header.payload.action == Action::Message && !status.is_displayed() {
                hidden_dots.push(record.header.dot());
            }
            Ok(())
        };
        for (stream, state) in self.history.list_streams(conversation_id, None)? {
            let mut counters = subtract(&state.known, &state.read);
            // Pruned messages stay unmarked, and would otherwise be scanned by every call.
            while has_pruned
                && let Some(range) = counters.first().cloned()
                && self.history.store.count_unread_candidates(conversation_id, stream, range.clone())? == 0
            {
                counters.remove(range);
            }
            let Some(first) = counters.first().filter(|_| state.unread_count > 0) else { continue };
            // A removal voids its account's messages, and withholds the others' from it.
            if has_pruned
                || [stream.device.account_id, self.history.local_account_id()].iter().any(|&id| membership.may_void(id))
            {
                self.history.scan_stream(conversation_id, stream, *first.start(), &mut collect_hidden)?;
            }
            dots.insert(stream, counters);
        }
        self.history.scan_waiting(conversation_id, collect_hidden)?;
        hidden_dots.into_iter().for_each(|dot| dots.remove(dot));
        self.add_markers(&dots, false)
    }

    fn add_markers(&mut self, dots: &VersionVector, erases_messages: bool) -> Result<(), HistoryError> {
        for marker in dots.split(MAX_MARKER_RANGE_COUNT) {
            let payload = self.build_auxiliary_payload(Lane::Private, Action::MarkRead(marker));
            self.add_operation(Payload { erases_messages, ..payload }, None)?;
        }
        Ok(())
    }

    fn change_members(&mut self, change: MemberChange, account_ids: &[AccountId]) -> Result<(), HistoryError> {
        let conversation_id = self.created.conversation_id;
        if self.direct_peer.is_some() {
            return Err(HistoryError::NotGroup { conversation_id });
        } else if self.has_log()? {
            let build_action = match change {
                MemberChange::Add(Role::Member) => IntentAction::Add,
                MemberChange::Add(Role::Admin) => IntentAction::Promote,
                MemberChange::Remove(Role::Member) => IntentAction::Remove,
                MemberChange::Remove(Role::Admin) => IntentAction::Demote,
            };
            return if account_ids.is_empty() {
                Ok(())
            } else {
                self.add_intent(build_action(deduplicate(account_ids.to_vec())))
            };
        }
        let membership = self.load_membership()?;
        let author = self.build_author(&membership);
        if let MemberChange::Remove(role) = change {
            account_ids.iter().try_for_each(|&account_id| author.check_role(account_id, role))?;
        }
        let Some(action) = author.plan_change(change, account_ids)? else { return Ok(()) };
        let removals = action.is_provisional().then(|| action.removals().to_vec());
        // A removal, the promotion before it and its confirmation share an ID.
        for action in author.plan_succession(&action).into_iter().chain([action]) {
            let payload = self.authorize(self.build_payload(Lane::Control, action))?;
            self.add_operation(payload, None)?;
        }
        let Some(removals) = removals else { return Ok(()) };
        let removal = self.history.load_record(self.created.handles[self.created.handles.len() - 1])?.header;
        let (action, audience) = (Action::from_removals(removals, false), vec![vec![removal.compute_membership_id()]]);
        self.add_operation(Payload { action, audience, ..removal.payload.clone() }, None)
    }

    /// Makes the local account an admin if it is the successor.
    fn claim_admin_role(&mut self) -> Result<(), HistoryError> {
        let account_id = self.history.local_account_id();
        if !self.load_membership()?.is_successor(account_id) {
            return Ok(());
        }
        let claim = self.build_auxiliary_payload(Lane::Control, Action::from_promotion(vec![account_id]));
        let claim = self.authorize(claim)?;
        self.add_operation(claim, None)
    }

    fn load_membership(&mut self) -> Result<Arc<Membership>, HistoryError> {
        Ok(self.history.load_membership(self.created.conversation_id)?)
    }

    fn build_author<'m>(&self, membership: &'m Membership) -> Author<'m> {
        Author {
            membership,
            conversation_id: self.created.conversation_id,
            account_id: self.history.local_account_id(),
        }
    }

    /// Names the current members as the audience of a group's shared operation, and the grants that allow it.
    fn authorize(&mut self, mut payload: Payload) -> Result<Payload, HistoryError> {
        if self.direct_peer.is_some() || payload.lane == Lane::Private {
            return Ok(payload);
        } else if self.has_log()? {
            self.history
                .check_intended_right(payload.conversation_id, payload.find_group_right().unwrap_or_default())?;
            return Ok(Payload { audience: vec![self.load_membership()?.heads().clone()], ..payload });
        }
        if list_action_roles(&payload).contains(&Role::Admin) {
            self.claim_admin_role()?;
        }
        let membership = self.load_membership()?;
        payload.authorization = self.build_author(&membership).list_authorization(&payload)?;
        payload.audience = vec![membership.heads().clone()];
        Ok(payload)
    }

    /// Returns a payload with the ID that the draft's result reports.
    fn build_payload(&self, lane: Lane, action: Action) -> Payload {
        Payload {
            conversation_id: self.created.conversation_id,
            identity: Identity { author: self.history.local_account_id(), id: self.created.operation_id },
            lane,
            direct_peer: self.direct_peer,
            audience: Vec::new(),
            authorization: Vec::new(),
            content_hash: None,
            action,
            is_silent: false,
            lifetime_ms: 0,
            erases_messages: false,
        }
    }

    /// Returns a payload with a new ID.
    fn build_auxiliary_payload(&mut self, lane: Lane, action: Action) -> Payload {
        let mut payload = self.build_payload(lane, action);
        payload.identity.id = OperationId::generate(self.wall_time_ms, self.rng);
        payload
    }

    fn add_operation(&mut self, payload: Payload, content: Option<Bytes>) -> Result<(), HistoryError> {
        self.add_operation_with(payload, content, |placement| placement)
    }

    /// Adds an operation with the placement that `complete_placement` derives from its dot and its previous counters.
    fn add_operation_with(
        &mut self,
        payload: Payload,
        content: Option<Bytes>,
        complete_placement: impl FnOnce(Placement) -> Placement,
    ) -> Result<(), HistoryError> {
        let size = wire::Payload::from(&payload).encoded_len() + content.as_ref().map_or(0, Bytes::len);
        check_limit("operation_bytes", size, MAX_OPERATION_BYTES - PLACEMENT_BYTES)?;
        let mut placement = self.history.assign_placement(&payload)?;
        if placement.previous_exceptions.len() > MAX_EXCEPTION_COUNT {
            let no_op = self.build_auxiliary_payload(Lane::Message, Action::NoOp);
            let no_op = Payload { audience: payload.audience.clone(), ..no_op };
            self.created.handles.push(self.history.insert_pending(no_op, placement, None)?);
            placement = self.history.assign_placement(&payload)?;
        }
        self.created.handles.push(self.history.insert_pending(payload, complete_placement(placement), content)?);
        Ok(())
    }
}
