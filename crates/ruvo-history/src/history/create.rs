//! Builds the local device's operations.

use std::collections::BTreeSet;

use bytes::Bytes;
use prost::Message;
use rand::Rng;
use ruvo_protocol::AccountId;

use super::History;
use crate::error::check_limit;
use crate::membership::list_required_roles;
use crate::merge::{Subject, collect_superseded, derive_id_key};
use crate::version_vector::subtract;
use crate::{
    Action, Content, ConversationId, Dot, HistoryError, Identity, Lane, MAX_CONTENT_BYTES, MAX_MEMBER_COUNT,
    MAX_NAME_BYTES, MAX_OPERATION_BYTES, OperationHandle, OperationId, Payload, Record, Removal, Role, Status,
    VersionVector, View, wire,
};

/// The heads of a view. Beyond it, a no-op merges them, so that messages do not grow with concurrent changes.
const MAX_HEAD_COUNT: usize = 32;
/// The heads that one no-op merges.
const MAX_MERGED_HEAD_COUNT: usize = 1_000;
/// The admin grants that one confirmation ends.
const MAX_CONFIRMATION_COUNT: usize = 1_000;
/// The edits that an edit supersedes. The timestamps decide against any others.
const MAX_SUPERSEDED_COUNT: usize = 64;
/// The ranges of one read marker. A larger marker is split.
const MAX_MARKER_RANGE_COUNT: usize = 1_000;
/// The previous counters that an operation lists. Beyond it, a no-op before the operation lists them.
const MAX_EXCEPTION_COUNT: usize = 256;
/// The part of an operation's size that is reserved for its placement and its signature.
const PLACEMENT_BYTES: usize = 8 << 10;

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
    /// Names a group's concurrent membership operations for all members, who then sync those that they lack, and
    /// confirms that admins who left have lost their role.
    MergeMembership {
        /// The group, for which [`History::must_merge_membership`] is true.
        conversation_id: ConversationId,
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
    /// Replaces the whole content of an undeleted message of the local account.
    Edit {
        /// The message.
        message_id: OperationId,
        /// The new content.
        content: Content,
    },
    /// Deletes an undeleted message of the local account, even after it left the group.
    Delete {
        /// The message.
        message_id: OperationId,
    },
    /// Marks the messages that this device shows as read.
    MarkRead,
    /// Adds accounts, as an admin. Current members are ignored.
    AddMembers(Vec<AccountId>),
    /// Removes members, as an admin. Any member may remove itself, and an admin only admins that were promoted later.
    RemoveMembers(Vec<AccountId>),
    /// Makes members admins, as an admin.
    AddAdmins(Vec<AccountId>),
    /// Makes admins ordinary members, as an admin that was promoted before them.
    RemoveAdmins(Vec<AccountId>),
    /// Writes a last-writer-wins register.
    SetState {
        /// Who shares the register.
        scope: StateScope,
        /// The register's name, such as `title` or `muted`.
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
    pub fn create(&mut self, mut draft: Draft, wall_time_ms: u64, rng: &mut impl Rng) -> Result<Created, HistoryError> {
        let identity = Identity { author: self.local_account_id(), id: OperationId::generate(wall_time_ms, rng) };
        let (conversation_id, direct_peer) = match draft {
            Draft::OpenDirect { peer } => (ConversationId::derive_direct(identity.author, peer), Some(peer)),
            Draft::CreateGroup { ref mut members } => {
                *members =
                    BTreeSet::from_iter(members.drain(..).filter(|&id| id != identity.author)).into_iter().collect();
                (ConversationId::derive_group(identity, members), None)
            }
            Draft::MergeMembership { conversation_id } | Draft::Change { conversation_id, .. } => {
                (conversation_id, self.require_conversation(conversation_id)?.decode_direct_peer()?)
            }
        };
        let created = Created { conversation_id, operation_id: identity.id, handles: Vec::new() };
        let mut builder = Builder { history: self, wall_time_ms, rng, direct_peer, created };
        match draft {
            Draft::OpenDirect { .. } => builder.open_direct()?,
            Draft::CreateGroup { members } => builder.create_group(members)?,
            Draft::MergeMembership { .. } => builder.merge_membership()?,
            Draft::Change { change, .. } => builder.add_change(change)?,
        }
        let created = builder.created;
        self.flush()?;
        Ok(created)
    }
}

impl<R: Rng> Builder<'_, '_, R> {
    fn open_direct(&mut self) -> Result<(), HistoryError> {
        if self.history.load_conversation(self.created.conversation_id)?.exists {
            return Ok(());
        }
        self.add_operation(self.build_payload(Lane::Control, Action::NoOp), None, Vec::new())
    }

    fn create_group(&mut self, members: Vec<AccountId>) -> Result<(), HistoryError> {
        check_limit("member_count", members.len() + 1, MAX_MEMBER_COUNT)?;
        let action = Action::CreateGroup { members };
        self.add_operation(self.build_payload(Lane::Control, action), None, Vec::new())
    }

    fn merge_membership(&mut self) -> Result<(), HistoryError> {
        let membership = self.history.load_membership(self.created.conversation_id)?;
        let mut removals = membership.list_admin_confirmations(self.history.local_account_id());
        removals.truncate(MAX_CONFIRMATION_COUNT);
        if !removals.is_empty() {
            let action = Action::ChangeMembers { add_members: Vec::new(), add_admins: Vec::new(), removals };
            let payload = self.authorize(self.build_payload(Lane::Control, action))?;
            return self.add_operation(payload, None, Vec::new());
        }
        let payload = self.authorize(self.build_payload(Lane::Control, Action::NoOp))?;
        self.add_operation(payload, None, Vec::new())
    }

    fn add_change(&mut self, change: Change) -> Result<(), HistoryError> {
        match change {
            Change::Send(content) => self.add_content(Action::Message, None, &content),
            Change::Edit { message_id, content } => self.edit_message(message_id, &content),
            Change::Delete { message_id } => {
                let target = &self.find_own_message(message_id)?.header.payload;
                let payload = self.build_payload(Lane::Message, Action::Delete { target: target.identity });
                self.add_operation(Payload { audience: target.audience.clone(), ..payload }, None, Vec::new())
            }
            Change::MarkRead => self.mark_read(),
            Change::AddMembers(account_ids) => self.add_role(Role::Member, account_ids),
            Change::AddAdmins(account_ids) => self.add_role(Role::Admin, account_ids),
            Change::RemoveMembers(account_ids) => self.remove_roles(&[Role::Member, Role::Admin], account_ids),
            Change::RemoveAdmins(account_ids) => self.remove_roles(&[Role::Admin], account_ids),
            Change::SetState { scope, key, value } => {
                check_limit("key_bytes", key.len(), MAX_NAME_BYTES)?;
                check_limit("value_bytes", value.len(), MAX_CONTENT_BYTES)?;
                let payload = self.authorize(self.build_payload(scope.lane(), Action::SetState { key, value }))?;
                self.add_operation(payload, None, Vec::new())
            }
        }
    }

    fn edit_message(&mut self, message_id: OperationId, content: &Content) -> Result<(), HistoryError> {
        let original = &self.find_own_message(message_id)?.header.payload;
        let target = original.identity;
        let mut edits = self.history.load_subject(&Subject::from_message(original.conversation_id, target))?;
        edits.retain(|record| {
            let payload = &record.header.payload;
            payload.identity.author == target.author && matches!(payload.action, Action::Edit { .. })
        });
        edits.sort_by_key(|record| std::cmp::Reverse(record.header.position()));
        let superseded = collect_superseded(edits.iter().map(|record| &*record.header));
        let ids = edits.iter().map(|record| record.header.payload.identity.id);
        let supersedes = ids.filter(|id| !superseded.contains(id)).take(MAX_SUPERSEDED_COUNT).collect();
        self.add_content(Action::Edit { target, supersedes }, original.audience.first(), content)
    }

    /// Adds a message, or an edit of a message that was sent to `target_view`.
    fn add_content(
        &mut self,
        action: Action,
        target_view: Option<&View>,
        content: &Content,
    ) -> Result<(), HistoryError> {
        check_limit("content_bytes", content.body.len(), MAX_CONTENT_BYTES)?;
        check_limit("content_type_bytes", content.content_type.len(), MAX_NAME_BYTES)?;
        let mut salt = [0; 16];
        self.rng.fill_bytes(&mut salt);
        let content = content.encode(salt);
        let mut payload = self.authorize(self.build_payload(Lane::Message, action))?;
        payload.content_hash = Some(Content::compute_hash(&content));
        if let Some(view) = target_view.filter(|view| !payload.audience.contains(view)) {
            payload.audience.insert(0, view.clone());
        }
        check_limit("recipient_count", self.history.compute_recipients(&payload)?.len(), MAX_MEMBER_COUNT)?;
        self.add_operation(payload, Some(content), Vec::new())
    }

    fn find_own_message(&self, message_id: OperationId) -> Result<Record, HistoryError> {
        let local_account_id = self.history.local_account_id();
        let records = self.history.store.list_by_subject(derive_id_key(message_id))?;
        let messages = records.into_iter().filter(|record| {
            let Payload { conversation_id, identity, .. } = record.header.payload;
            record.resolution.status.is_displayed()
                && (conversation_id, identity.id) == (self.created.conversation_id, message_id)
        });
        let message = messages.max_by_key(|record| record.header.payload.identity.author == local_account_id);
        let message = message.ok_or(HistoryError::UnknownMessage { message_id })?;
        let author = message.header.payload.identity.author;
        if author != local_account_id {
            Err(HistoryError::NotAuthor { message_id, author })
        } else if message.resolution.status == Status::Deleted {
            Err(HistoryError::MessageDeleted { message_id })
        } else {
            Ok(message)
        }
    }

    /// Adds markers for the dots that no earlier marker covers, in the streams that have an unread message.
    fn mark_read(&mut self) -> Result<(), HistoryError> {
        let conversation_id = self.created.conversation_id;
        let mut dots = VersionVector::default();
        for (stream, state) in self.history.list_streams(conversation_id, None)? {
            if state.unread_count > 0 {
                dots.insert(stream, subtract(&state.known, &state.read));
            }
        }
        self.history.scan_waiting(conversation_id, |_, record| {
            if record.resolution.status.is_buffered() && record.header.payload.action == Action::Message {
                dots.remove(record.header.dot());
            }
            Ok(())
        })?;
        let ranges = dots.iter().flat_map(|(stream, counters)| counters.iter().map(move |range| (stream, range)));
        for chunk in ranges.collect::<Vec<_>>().chunks(MAX_MARKER_RANGE_COUNT) {
            let mut marker = VersionVector::default();
            chunk.iter().for_each(|&(stream, range)| marker.insert(stream, [range.clone()].into()));
            let payload = self.build_auxiliary_payload(Lane::Private, Action::MarkRead(marker));
            self.add_operation(payload, None, Vec::new())?;
        }
        Ok(())
    }

    fn add_role(&mut self, role: Role, account_ids: Vec<AccountId>) -> Result<(), HistoryError> {
        self.check_role(self.history.local_account_id(), Role::Admin)?;
        let membership = self.history.load_membership(self.created.conversation_id)?;
        let added = BTreeSet::from_iter(account_ids).into_iter().filter(|&id| !membership.has_role(id, role));
        let added: Vec<_> = added.collect();
        if added.is_empty() {
            return Ok(());
        }
        let action = if role == Role::Member {
            check_limit("member_count", membership.members().len() + added.len(), MAX_MEMBER_COUNT)?;
            // A promotion that was concurrent with the account's removal must not take effect now.
            let removals = self.build_removals(&[Role::Admin], &added)?;
            Action::ChangeMembers { add_members: added, add_admins: Vec::new(), removals }
        } else {
            added.iter().try_for_each(|&account_id| self.check_role(account_id, Role::Member))?;
            Action::ChangeMembers { add_members: Vec::new(), add_admins: added, removals: Vec::new() }
        };
        self.change_members(action)
    }

    /// Ends `roles` for accounts that have the first of them.
    fn remove_roles(&mut self, roles: &[Role], account_ids: Vec<AccountId>) -> Result<(), HistoryError> {
        let account_ids: Vec<_> = BTreeSet::from_iter(account_ids).into_iter().collect();
        account_ids.iter().try_for_each(|&account_id| self.check_role(account_id, roles[0]))?;
        let (conversation_id, author) = (self.created.conversation_id, self.history.local_account_id());
        let membership = self.history.load_membership(conversation_id)?;
        if let Some(&account_id) = account_ids.iter().find(|&&account_id| !membership.may_remove(author, account_id)) {
            return Err(HistoryError::SeniorAdmin { conversation_id, account_id });
        }
        let removals = self.build_removals(roles, &account_ids)?;
        if removals.is_empty() {
            return Ok(());
        }
        self.change_members(Action::ChangeMembers { add_members: Vec::new(), add_admins: Vec::new(), removals })
    }

    fn build_removals(&mut self, roles: &[Role], account_ids: &[AccountId]) -> Result<Vec<Removal>, HistoryError> {
        let membership = self.history.load_membership(self.created.conversation_id)?;
        let pairs = account_ids.iter().flat_map(|&account_id| roles.iter().map(move |&role| (account_id, role)));
        let removals = pairs.map(|(account_id, role)| Removal {
            account_id,
            role,
            grants: membership.list_unended_grants(account_id, role),
        });
        Ok(removals.filter(|removal| !removal.grants.is_empty()).collect())
    }

    fn change_members(&mut self, action: Action) -> Result<(), HistoryError> {
        let mut cutoff = Vec::new();
        for account_id in action.list_removed_accounts() {
            cutoff.extend(self.history.build_cutoff(self.created.conversation_id, account_id)?);
        }
        let payload = self.authorize(self.build_payload(Lane::Control, action))?;
        self.add_operation(payload, None, cutoff)
    }

    /// Fails unless `account_id` is a member with `role`.
    fn check_role(&mut self, account_id: AccountId, role: Role) -> Result<(), HistoryError> {
        let conversation_id = self.created.conversation_id;
        let membership = self.history.load_membership(conversation_id)?;
        if self.direct_peer.is_some() {
            Err(HistoryError::NotGroup { conversation_id })
        } else if membership.heads().is_empty() {
            Err(HistoryError::MissingMembership { conversation_id })
        } else if !membership.has_role(account_id, Role::Member) {
            Err(HistoryError::NotMember { conversation_id, account_id })
        } else if !membership.has_role(account_id, role) {
            Err(HistoryError::NotAdmin { conversation_id, account_id })
        } else {
            Ok(())
        }
    }

    /// Names the current members as the audience of a group's shared operation, and the grants that allow it.
    fn authorize(&mut self, mut payload: Payload) -> Result<Payload, HistoryError> {
        if self.direct_peer.is_some() || payload.lane == Lane::Private {
            return Ok(payload);
        }
        let (conversation_id, author) = (payload.conversation_id, payload.identity.author);
        let mut membership = self.history.load_membership(conversation_id)?;
        if list_required_roles(&payload).contains(&Role::Admin) {
            self.check_role(author, Role::Admin)?;
            payload.authorization = membership.list_admin_authorization(author);
        } else {
            self.check_role(author, Role::Member)?;
            payload.authorization = membership.list_authorization(author);
        }
        payload.authorization.dedup();
        while membership.heads().len() > MAX_HEAD_COUNT {
            let heads = membership.heads().iter().copied().take(MAX_MERGED_HEAD_COUNT).collect();
            let no_op = self.build_auxiliary_payload(Lane::Control, Action::NoOp);
            let no_op = Payload { audience: vec![heads], authorization: payload.authorization.clone(), ..no_op };
            self.add_operation(no_op, None, Vec::new())?;
            membership = self.history.load_membership(conversation_id)?;
        }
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
        }
    }

    /// Returns a payload with a new ID.
    fn build_auxiliary_payload(&mut self, lane: Lane, action: Action) -> Payload {
        let mut payload = self.build_payload(lane, action);
        payload.identity.id = OperationId::generate(self.wall_time_ms, self.rng);
        payload
    }

    fn add_operation(
        &mut self,
        payload: Payload,
        content: Option<Bytes>,
        cutoff: Vec<Dot>,
    ) -> Result<(), HistoryError> {
        let size = wire::Payload::from(&payload).encoded_len()
            + content.as_ref().map_or(0, Bytes::len)
            + cutoff.iter().map(|&dot| wire::Dot::from(dot).encoded_len() + 2).sum::<usize>();
        check_limit("operation_bytes", size, MAX_OPERATION_BYTES - PLACEMENT_BYTES)?;
        let mut placement = self.history.assign_placement(&payload)?;
        if placement.previous_exceptions.len() > MAX_EXCEPTION_COUNT {
            let no_op = self.build_auxiliary_payload(Lane::Message, Action::NoOp);
            let no_op = Payload { audience: payload.audience.clone(), ..no_op };
            self.created.handles.push(self.history.insert_pending(no_op, placement, None)?);
            placement = self.history.assign_placement(&payload)?;
        }
        placement.cutoff = cutoff;
        self.created.handles.push(self.history.insert_pending(payload, placement, content)?);
        Ok(())
    }
}
