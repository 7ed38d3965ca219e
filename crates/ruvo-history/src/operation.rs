//! The parsed form of `operation.proto`, and the checks that a received operation passes.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::wire::GroupRight;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex, verify_signature};

use crate::error::check_field;
use crate::{
    Content, ConversationId, Dot, Identity, Lane, MAX_OPERATION_BYTES, MembershipId, OperationError, OperationId,
    Position, Stream, VersionVector, compute_hash, wire,
};

const SIGNATURE_CONTEXT: &[u8] = b"ruvo operation v1";
/// An edit from a restored backup has two views, and those of its message, which may be from one too.
const MAX_LOGGED_VIEW_COUNT: usize = 4;

/// A signed header, and the content if it has one that was not erased.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Operation {
    /// Everything that survives erasure.
    pub header: Arc<Header>,
    /// The result of [`Content::encode`].
    pub content: Option<Bytes>,
}

/// One copy of an operation, without its content. The fields always match the encoded bytes.
#[derive(Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Header {
    /// What all copies share.
    pub payload: Payload,
    /// What is particular to this copy.
    pub placement: Placement,
    /// The encoded `Payload` message.
    pub encoded_payload: Bytes,
    /// The encoded `Header` message.
    pub encoded: Bytes,
    /// Empty while the operation is pending.
    pub signature: Bytes,
}

/// The part of an operation that survives a reissue.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payload {
    /// The operation's conversation.
    pub conversation_id: ConversationId,
    /// The author's account and the operation's ID.
    pub identity: Identity,
    /// The lane of the operation's dot.
    pub lane: Lane,
    /// In a direct conversation, the account other than the author's.
    pub direct_peer: Option<AccountId>,
    /// In a group, the recipients are the accounts that are members in all of these views.
    pub audience: Vec<View>,
    /// In a group, the membership operations that gave the author the roles that the action needs.
    pub authorization: Vec<MembershipId>,
    /// [`Content::compute_hash`] of a message's or an edit's content.
    pub content_hash: Option<[u8; 32]>,
    /// What the operation does.
    pub action: Action,
    /// Whether this is a message that is never unread. It is no part of `action`, which the equivocation rule compares.
    pub is_silent: bool,
    /// For a message or an edit, how long after its upload the message expires, or 0.
    pub lifetime_ms: u64,
    /// Whether this is a read marker that also erases its messages on the account's devices.
    pub erases_messages: bool,
}

/// A state of a group's membership: the listed membership operations and all of their ancestors.
pub type View = Vec<MembershipId>;

/// What an operation does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Only occupies a dot. Actions of later versions are parsed as this.
    NoOp,
    /// Adds a message.
    Message,
    /// Replaces a message's content.
    Edit {
        /// The original message.
        target: Identity,
        /// The author's earlier edits of `target`.
        supersedes: Vec<OperationId>,
    },
    /// Erases all revisions of a message.
    Delete {
        /// The original message.
        target: Identity,
    },
    /// Marks the messages with these dots as read.
    MarkRead(VersionVector),
    /// Writes a last-writer-wins register of the conversation (control lane) or of the account (private lane).
    SetState {
        /// The register's name.
        key: String,
        /// The new value.
        value: Bytes,
    },
    /// Creates a group, with the author as its admin.
    CreateGroup {
        /// The members besides the author.
        members: Vec<AccountId>,
    },
    /// Grants roles and ends earlier grants.
    ChangeMembers {
        /// The accounts that become members.
        add_members: Vec<AccountId>,
        /// The accounts that become admins.
        add_admins: Vec<AccountId>,
        /// The grants that end.
        removals: Vec<Removal>,
        /// Whether `removals` void no operation until another operation confirms them.
        is_provisional: bool,
    },
}

/// Ends the grants of one role to one account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Removal {
    /// The account that loses the role.
    pub account_id: AccountId,
    /// The role.
    pub role: Role,
    /// The operations whose grants end.
    pub grants: Vec<MembershipId>,
}

/// What a membership operation grants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Receives and sends operations.
    Member,
    /// Changes members and admins, while also a member.
    Admin,
}

/// The part of an operation that a reissue replaces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placement {
    /// The author device within the author's account.
    pub device_index: DeviceIndex,
    /// The author device's incarnation.
    pub incarnation: u64,
    /// The counter of the dot.
    pub counter: u64,
    /// The hybrid timestamp, or 0 while the operation is pending.
    pub timestamp: u64,
    /// The stream's previous counter that was addressed to a recipient, unless `previous_exceptions` lists it.
    pub previous_counter: u64,
    /// The recipients with another previous counter.
    pub previous_exceptions: Vec<(AccountId, u64)>,
    /// For a removal, the highest dot that its author had accepted from each stream of the removed members.
    pub cutoff: Vec<Dot>,
    /// A bitmap over the ascending audience, of the accounts that may not read the content. Usually empty.
    pub withheld: Bytes,
    /// Whether `cutoff` covers all earlier operations that were addressed to the author.
    pub is_cutoff_complete: bool,
    /// For an add, the overwritten conversation state, which the added accounts do not get.
    pub omitted: VersionVector,
    /// Current conversation state: what an add has sent to its accounts, or what a no-op reveals to the members.
    pub current_state: VersionVector,
    /// The relay's time at upload if `timestamp` is ahead of it, or else 0.
    pub time_ms: u64,
    /// For a pending copy, whether its views must stay because an earlier copy may have been sent.
    pub keeps_views: bool,
    /// For a pending copy, whether it is a membership operation that was sealed before.
    pub keeps_payload: bool,
    /// For a pending copy of an operation that was sealed before, the timestamp that it will get. Otherwise 0.
    pub reserved_timestamp: u64,
    /// If the operation was unsealed in a restored backup, a lower bound of its first copy's timestamp. Otherwise 0.
    pub min_timestamp: u64,
    /// For a no-op in place of a failed operation, the value of [`History::set_failure_code`](crate::History::set_failure_code).
    pub failure_code: u32,
}

/// An operation that [`Operation::authenticate`] accepted.
#[derive(Clone, Debug)]
pub struct AuthenticOperation(pub(crate) Operation);

impl AuthenticOperation {
    /// The operation.
    pub fn operation(&self) -> &Operation {
        &self.0
    }
}

impl Operation {
    /// Returns the operation as it is sent to an account from which it is withheld.
    #[must_use]
    pub fn strip_content(&self) -> Self {
        Self { header: self.header.clone(), content: None }
    }

    /// Returns the encoded `Operation` message.
    pub fn encode(&self) -> Bytes {
        self.to_message().encode_to_vec().into()
    }

    /// The size of [`Self::encode`].
    pub fn encoded_size(&self) -> usize {
        self.to_message().encoded_len()
    }

    /// Parses an operation from another device, and checks everything that depends on no key and no other operation.
    pub fn decode(bytes: Bytes) -> Result<Self, OperationError> {
        if bytes.len() > MAX_OPERATION_BYTES {
            return Err(OperationError::TooLarge { size: bytes.len() });
        }
        let message = wire::Operation::decode(bytes)?;
        check_field(message.signature.len() == 64, "signature", "64 bytes")?;
        let header = Header::decode(message.header, message.signature)?;
        header.validate()?;
        let content = Some(message.content).filter(|content| !content.is_empty());
        if let Some(content) = &content {
            let is_intact = header.payload.content_hash == Some(Content::compute_hash(content));
            check_field(is_intact, "content_hash", "the hash of content")?;
            Content::decode(content.clone())?;
        }
        Ok(Self { header: Arc::new(header), content })
    }

    /// Whether [`Self::authenticate`] needs the signing key of [`Header::device`].
    pub fn requires_signature(&self, local_account_id: AccountId, supplier: AccountId) -> bool {
        supplier != local_account_id && supplier != self.header.payload.identity.author
    }

    /// Accepts an operation that a device of account `supplier` sent over an authenticated channel.
    ///
    /// The local account's devices are trusted with any operation, and other accounts with their own. Any other
    /// operation must be of a group or of the local account's direct conversation with `supplier`, and needs the
    /// signature of its author device, whose public key `find_signing_key` returns.
    pub fn authenticate(
        self,
        local_account_id: AccountId,
        supplier: AccountId,
        find_signing_key: impl FnOnce(DeviceAddress) -> Option<[u8; 32]>,
    ) -> Result<AuthenticOperation, OperationError> {
        self.check_route(local_account_id, supplier)?;
        if self.requires_signature(local_account_id, supplier) {
            let device = self.header.device();
            self.header
                .verify_signature(&find_signing_key(device).ok_or(OperationError::UnknownSigningKey { device })?)?;
        }
        Ok(AuthenticOperation(self))
    }

    /// Checks that both accounts can have received the operation, as far as its header shows.
    pub fn check_route(&self, local_account_id: AccountId, supplier: AccountId) -> Result<(), OperationError> {
        let payload = &self.header.payload;
        let author = payload.identity.author;
        let is_addressed_to = |account_id| {
            account_id == author
                || (payload.lane != Lane::Private && payload.direct_peer.is_none_or(|peer| peer == account_id))
        };
        if !is_addressed_to(local_account_id) {
            return Err(OperationError::NotAddressed { author, local_account_id });
        }
        if !is_addressed_to(supplier) {
            return Err(OperationError::UnrelatedSupplier { author, supplier });
        }
        Ok(())
    }

    fn to_message(&self) -> wire::Operation {
        wire::Operation {
            header: self.header.encoded.clone(),
            signature: self.header.signature.clone(),
            content: self.content.clone().unwrap_or_default(),
        }
    }
}

impl Header {
    /// Creates a header without a signature.
    pub fn new(mut payload: Payload, placement: Placement) -> Self {
        payload.is_silent &= payload.action == Action::Message;
        if payload.action == Action::NoOp {
            (payload.lifetime_ms, payload.erases_messages) = (0, false);
        }
        let encoded_payload: Bytes = wire::Payload::from(&payload).encode_to_vec().into();
        let encoded = placement.to_message(encoded_payload.clone()).encode_to_vec().into();
        Self { payload, placement, encoded_payload, encoded, signature: Bytes::new() }
    }

    /// Adds the author device's signature.
    #[must_use]
    pub fn sign(self, sign_text: impl FnOnce(&[u8]) -> [u8; 64]) -> Self {
        Self { signature: sign_text(&self.build_signed_text()).to_vec().into(), ..self }
    }

    /// Checks that `signing_key` has made the signature.
    pub fn verify_signature(&self, signing_key: &[u8; 32]) -> Result<(), OperationError> {
        let is_valid = verify_signature(signing_key, &self.build_signed_text(), &self.signature);
        if is_valid { Ok(()) } else { Err(OperationError::InvalidSignature { device: self.device() }) }
    }

    /// Parses the fields `encoded` and `signature` of a stored header.
    pub fn decode(encoded: Bytes, signature: Bytes) -> Result<Self, OperationError> {
        let message = wire::Header::decode(encoded.clone())?;
        let encoded_payload = message.payload.clone();
        let payload = wire::Payload::decode(encoded_payload.clone())?.try_into()?;
        Ok(Self { payload, placement: message.try_into()?, encoded_payload, encoded, signature })
    }

    /// The author device.
    pub fn device(&self) -> DeviceAddress {
        DeviceAddress { account_id: self.payload.identity.author, device_index: self.placement.device_index }
    }

    /// The causal position.
    pub fn dot(&self) -> Dot {
        let stream = Stream { device: self.device(), incarnation: self.placement.incarnation, lane: self.payload.lane };
        Dot { stream, counter: self.placement.counter }
    }

    /// Whether this is an operation of the local device that has no timestamp and no signature yet.
    pub fn is_pending(&self) -> bool {
        self.placement.timestamp == 0
    }

    /// Whether the operation is sealed, or is a membership operation that was sealed before its reissue.
    pub(crate) fn is_published(&self) -> bool {
        !self.is_pending() || self.placement.keeps_payload
    }

    /// Whether the operation was unsealed in a restored backup, whose original may have sent it.
    pub(crate) fn is_restored(&self) -> bool {
        self.placement.min_timestamp > 0
    }

    /// The position in upload order. See [`Record::position`](crate::Record::position).
    pub fn position(&self) -> Position {
        let Placement { timestamp, reserved_timestamp, counter, .. } = self.placement;
        let timestamp = match (timestamp, reserved_timestamp) {
            (0, 0) => Position::FIRST_PENDING_TIMESTAMP + counter,
            (0, _) => reserved_timestamp,
            _ => timestamp,
        };
        Position { timestamp, dot: self.dot() }
    }

    /// The relay's time at upload in Unix milliseconds, or `None` while the operation is pending.
    pub fn time_ms(&self) -> Option<u64> {
        let Placement { timestamp, time_ms, .. } = self.placement;
        let timestamp_ms = timestamp >> Position::LOGICAL_BITS;
        (!self.is_pending()).then_some(if time_ms == 0 { timestamp_ms } else { time_ms.min(timestamp_ms) })
    }

    /// The relay's time by which the operation's message has expired, if it has a lifetime and is not pending.
    pub fn compute_expiry_ms(&self) -> Option<u64> {
        let Payload { lifetime_ms, content_hash, .. } = self.payload;
        Some(
            self.time_ms().filter(|_| lifetime_ms > 0 && content_hash.is_some())?
                + lifetime_ms.min(crate::MAX_LIFETIME_MS),
        )
    }

    /// Whether the action is of a later version, and was therefore parsed as a no-op.
    pub(crate) fn has_unknown_action(&self) -> bool {
        self.payload.action == Action::NoOp
            && wire::Payload::from(&self.payload).encoded_len() != self.encoded_payload.len()
    }

    /// The stream's previous counter that was addressed to `account_id`, or 0.
    pub fn find_previous_counter(&self, account_id: AccountId) -> u64 {
        let exception = self.placement.previous_exceptions.iter().find(|exception| exception.0 == account_id);
        exception.map_or(self.placement.previous_counter, |exception| exception.1)
    }

    /// The hash that decides between different operations with one dot.
    pub fn compute_hash(&self) -> [u8; 32] {
        compute_hash([&self.encoded[..]])
    }

    /// The hash that decides between different operations with one identity.
    pub fn compute_payload_hash(&self) -> [u8; 32] {
        compute_hash([&self.encoded_payload[..]])
    }

    /// The name of a membership operation. A group's ID determines its creation, so all encodings of that share a name.
    pub fn compute_membership_id(&self) -> MembershipId {
        MembershipId(match self.payload.action {
            Action::CreateGroup { .. } => compute_hash([&self.payload.conversation_id.0[..]]),
            _ => self.compute_payload_hash(),
        })
    }

    fn build_signed_text(&self) -> Vec<u8> {
        [SIGNATURE_CONTEXT, &self.encoded].concat()
    }

    fn validate(&self) -> Result<(), OperationError> {
        let Placement { counter, timestamp, previous_counter, ref previous_exceptions, .. } = self.placement;
        check_field((1..=Dot::MAX_COUNTER).contains(&counter), "counter", "1 <= counter < 2^48")?;
        check_field((1..Position::FIRST_PENDING_TIMESTAMP).contains(&timestamp), "timestamp", "1 <= timestamp < 2^62")?;
        if self.payload.lane == Lane::Message {
            let are_earlier = previous_counter < counter && previous_exceptions.iter().all(|entry| entry.1 < counter);
            check_field(are_earlier, "previous_counter", "a value below counter")?;
        } else {
            let is_consecutive = previous_counter == counter - 1 && previous_exceptions.is_empty();
            check_field(is_consecutive, "previous_counter", "counter - 1 outside the message lane")?;
        }
        let is_withheld_valid = self.placement.withheld.is_empty() || self.payload.can_be_withheld();
        check_field(is_withheld_valid, "withheld", "no value, except for a group's message, edit or state")?;
        self.payload.validate()
    }
}

impl Placement {
    /// Returns the dot and the previous counters, without what sealing adds.
    pub(crate) fn to_pending(&self) -> Self {
        Self {
            previous_exceptions: self.previous_exceptions.clone(),
            previous_counter: self.previous_counter,
            ..Self::from_dot(self.device_index, self.incarnation, self.counter)
        }
    }

    /// Returns the placement of a pending operation that has the recipients of its predecessor.
    pub(crate) fn from_dot(device_index: DeviceIndex, incarnation: u64, counter: u64) -> Self {
        Self {
            device_index,
            incarnation,
            counter,
            timestamp: 0,
            previous_counter: counter - 1,
            previous_exceptions: Vec::new(),
            cutoff: Vec::new(),
            withheld: Bytes::new(),
            is_cutoff_complete: false,
            omitted: VersionVector::default(),
            current_state: VersionVector::default(),
            time_ms: 0,
            keeps_views: false,
            keeps_payload: false,
            reserved_timestamp: 0,
            min_timestamp: 0,
            failure_code: 0,
        }
    }
}

impl Action {
    /// Returns the action that only ends grants.
    pub fn from_removals(removals: Vec<Removal>, is_provisional: bool) -> Self {
        Self::ChangeMembers { add_members: Vec::new(), add_admins: Vec::new(), removals, is_provisional }
    }

    /// Returns the action that only makes `add_admins` admins.
    pub fn from_promotion(add_admins: Vec<AccountId>) -> Self {
        Self::ChangeMembers { add_members: Vec::new(), add_admins, removals: Vec::new(), is_provisional: false }
    }

    /// The grants that the action ends.
    pub(crate) fn removals(&self) -> &[Removal] {
        if let Self::ChangeMembers { removals, .. } = self { removals } else { &[] }
    }

    /// The removals of `removals` that end a membership.
    pub(crate) fn list_member_removals(&self) -> impl Iterator<Item = &Removal> {
        self.removals().iter().filter(|removal| removal.role == Role::Member)
    }

    /// Whether the action's removals void nothing.
    pub(crate) fn is_provisional(&self) -> bool {
        matches!(self, Self::ChangeMembers { is_provisional: true, .. })
    }

    /// Whether the action does nothing but end grants, and voids the operations that it does not spare.
    pub(crate) fn is_confirmation(&self) -> bool {
        matches!(self, Self::ChangeMembers { add_members, add_admins, removals, is_provisional: false }
            if add_members.is_empty() && add_admins.is_empty() && !removals.is_empty())
    }
}

impl Payload {
    /// Whether this is a group's creation, a change of its members, or a no-op of its control lane.
    pub fn is_membership_operation(&self) -> bool {
        self.lane == Lane::Control && self.conversation_id.is_group() && !matches!(self.action, Action::SetState { .. })
    }

    /// Whether this is a change of members that grants or ends any role. A confirmation only repeats a removal.
    pub fn changes_roles(&self) -> bool {
        matches!(&self.action, Action::ChangeMembers { add_members, add_admins, removals, is_provisional }
            if !add_members.is_empty() || !add_admins.is_empty() || *is_provisional && !removals.is_empty())
    }

    /// Whether this is the first step of the removal of another account as a member.
    pub fn removes_other_member(&self) -> bool {
        self.action.is_provisional()
            && self.action.list_member_removals().any(|it| it.account_id != self.identity.author)
    }

    /// Whether this is a write of a group's conversation state.
    pub fn writes_group_state(&self) -> bool {
        self.lane == Lane::Control && self.conversation_id.is_group() && matches!(self.action, Action::SetState { .. })
    }

    /// Whether it is in the message lane of a logged group.
    pub(crate) fn has_logged_views(&self) -> bool {
        self.lane == Lane::Message && self.conversation_id.is_group() && self.authorization.is_empty()
    }

    /// If this is a message, an edit or conversation state of a logged group, returns the right that its author needs.
    pub fn find_group_right(&self) -> Option<GroupRight> {
        let is_logged = self.has_logged_views();
        match self.action {
            Action::Message | Action::Edit { .. } if is_logged => Some(GroupRight::Post),
            Action::SetState { .. } if is_logged => Some(GroupRight::WriteState),
            _ => None,
        }
    }

    /// Whether this is a *claim*, with which the successor in a group without an admin promotes itself.
    pub(crate) fn is_claim(&self) -> bool {
        matches!(&self.action, Action::ChangeMembers { add_members, add_admins, removals, .. }
            if add_members.is_empty() && removals.is_empty() && add_admins[..] == [self.identity.author])
    }

    /// If this is a *deletion notice*, returns the account whose roles it ends. A notice is a provisional removal of one
    /// account without an authorization. Apply it only if the relay confirms that the account is deleted.
    pub fn find_deleted_account(&self) -> Option<AccountId> {
        let Action::ChangeMembers { add_members, add_admins, removals, is_provisional: true } = &self.action else {
            return None;
        };
        let account_id = removals.first()?.account_id;
        let is_notice = self.authorization.is_empty()
            && add_members.is_empty()
            && add_admins.is_empty()
            && removals.iter().all(|removal| removal.account_id == account_id);
        is_notice.then_some(account_id)
    }

    /// Whether the operation keeps its effect after an equivocation or a refusal. An erasure cannot be undone, read
    /// markers only accumulate, and other accounts' operations build on membership operations.
    pub(crate) fn is_irrevocable(&self) -> bool {
        matches!(self.action, Action::Delete { .. } | Action::MarkRead(_)) || self.is_membership_operation()
    }

    /// Whether this is a group's operation with something that only members may read.
    pub(crate) fn can_be_withheld(&self) -> bool {
        !self.audience.is_empty()
            && matches!(self.action, Action::Message | Action::Edit { .. } | Action::SetState { .. })
    }

    /// The membership operations that the operation names, possibly with repetitions.
    pub(crate) fn list_membership_references(&self) -> impl Iterator<Item = &MembershipId> {
        self.audience.iter().flatten().chain(&self.authorization)
    }

    fn validate(&self) -> Result<(), OperationError> {
        let is_in_lane = match self.action {
            Action::NoOp => true,
            Action::Message | Action::Edit { .. } | Action::Delete { .. } => self.lane == Lane::Message,
            Action::MarkRead(_) => self.lane == Lane::Private,
            Action::SetState { .. } => self.lane != Lane::Message || self.find_group_right().is_some(),
            Action::CreateGroup { .. } | Action::ChangeMembers { .. } => {
                self.lane == Lane::Control && self.conversation_id.is_group()
            }
        };
        check_field(is_in_lane, "action", "an action of this lane and kind of conversation")?;
        if matches!(self.action, Action::Message | Action::Edit { .. }) {
            check_field(self.content_hash.is_some(), "content_hash", "32 bytes")?;
        } else if self.action != Action::NoOp {
            check_field(self.content_hash.is_none(), "content_hash", "no value for this action")?;
        }
        let has_references = !self.audience.is_empty() || !self.authorization.is_empty();
        let derived_id = match (self.direct_peer, &self.action) {
            (Some(peer), _) => Some(ConversationId::derive_direct(self.identity.author, peer)),
            (None, Action::CreateGroup { members }) => Some(ConversationId::derive_group(self.identity, members)),
            (None, _) => None,
        };
        let is_valid_id = derived_id.map_or(self.conversation_id.is_group(), |id| id == self.conversation_id)
            && !self.conversation_id.is_import_log();
        check_field(is_valid_id, "conversation_id", "the hash of the two accounts, or of the group's creation")?;
        if derived_id.is_some() || self.lane == Lane::Private {
            check_field(!has_references, "audience", "no membership operations")
        } else if self.lane == Lane::Message && self.authorization.is_empty() {
            check_field((1..=MAX_LOGGED_VIEW_COUNT).contains(&self.audience.len()), "audience", "1 to 4 views")
        } else if self.lane == Lane::Message {
            check_field((1..=2).contains(&self.audience.len()), "audience", "1 or 2 views")
        } else {
            check_field(self.audience.len() <= 1, "audience", "at most 1 view in the control lane")
        }
    }
}
