//! The model: a function from a set of operations to what a device shows. It is slow on purpose, and keeps no state.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::mem::discriminant;

use bytes::Bytes;
use ruvo_history::{Action, Content, Dot, Header, Identity, Lane, Member, Operation, Role};
use ruvo_protocol::AccountId;

use crate::membership::{Membership, gives_role, is_membership_operation, list_parents};

/// What a device shows of one conversation.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    pub messages: Vec<ShownMessage>,
    pub members: Vec<Member>,
    pub registers: BTreeMap<(Lane, String), Bytes>,
    pub unread_count: usize,
    pub buffered_count: usize,
    pub has_gap: bool,
    pub has_private_gap: bool,
    /// The version vector that the device sends to its own account.
    pub known_dots: BTreeSet<Dot>,
    /// The dot of each stored operation that still has its content.
    pub content_dots: BTreeSet<Dot>,
    /// The dots that several operations claim.
    pub conflicting_dots: BTreeSet<Dot>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct ShownMessage {
    pub timestamp: u64,
    pub dot: Dot,
    pub identity: Identity,
    /// `None` if the message is deleted.
    pub content: Option<Content>,
    pub is_edited: bool,
    pub is_unread: bool,
}

/// What an operation acts on.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Message(Identity),
    Register(Lane, String),
    Other,
}

/// The operations of one conversation on a device of one account.
pub struct Model<'a> {
    account_id: AccountId,
    operations: &'a [Operation],
    headers: Vec<&'a Header>,
    membership: Membership<'a>,
}

impl<'a> Model<'a> {
    /// `operations` may contain duplicates, with or without content.
    pub fn new(account_id: AccountId, operations: &'a [Operation]) -> Self {
        let by_encoding: BTreeMap<_, _> =
            operations.iter().map(|operation| (&operation.header.encoded, &*operation.header)).collect();
        let headers: Vec<_> = by_encoding.into_values().collect();
        let mut membership = Membership::new(headers.iter().copied());
        membership.local_account_id = Some(account_id);
        Self { account_id, operations, headers, membership }
    }

    pub fn compute_outcome(&self) -> Outcome {
        let mut messages = Vec::new();
        let mut registers = BTreeMap::new();
        for subject in self.headers.iter().map(|header| get_subject(header)).collect::<BTreeSet<_>>() {
            let candidates = self.list_candidates(&subject);
            match subject {
                Subject::Message(identity) => messages.extend(self.show_message(identity, &candidates)),
                Subject::Register(lane, key) => {
                    if let Some(Action::SetState { value, .. }) =
                        self.find_latest(&candidates).map(|last| &last.payload.action)
                    {
                        registers.insert((lane, key), value.clone());
                    }
                }
                Subject::Other => {}
            }
        }
        messages.sort_by_key(|message| (message.timestamp, message.dot));

        let buffered_count = self.select(|header| self.is_waiting(header)).count();
        let mut known_dots: BTreeSet<_> =
            self.headers.iter().flat_map(|header| self.list_covered_dots(header)).collect();
        let is_own_add = |header: &Header| gives_role(&header.payload, self.account_id, Role::Member);
        let is_former_member = self.membership.was_added(self.account_id)
            && !self.membership.has_role(self.account_id, Role::Member)
            && !self.select(is_own_add).any(|header| self.is_waiting(header));
        let is_expected = |dot: Dot| !is_former_member || dot.stream.lane != Lane::Control;
        let follows_hole = |&dot: &Dot| {
            let mut earlier_dots = (1..dot.counter).map(|counter| Dot { counter, ..dot });
            is_expected(dot)
                && earlier_dots
                    .any(|dot| !known_dots.contains(&dot) && !self.membership.is_omitted(self.account_id, dot))
        };
        let (private_dots, shared_dots): (Vec<_>, Vec<_>) =
            known_dots.iter().copied().filter(follows_hole).partition(|dot| dot.stream.lane == Lane::Private);
        let lacks_dependency = self.select(|header| is_expected(header.dot())).any(|header| {
            self.is_waiting(header)
                || !is_former_member && !self.is_loser(header) && !self.membership.contains_all(list_parents(header))
        });
        let lacks_creation = self.headers.iter().any(|header| header.payload.conversation_id.is_group())
            && !self.headers.iter().any(|header| matches!(header.payload.action, Action::CreateGroup { .. }));
        for header in self.select(|header| self.is_awaiting_content(header)) {
            known_dots.remove(&header.dot());
        }
        Outcome {
            unread_count: messages.iter().filter(|message| message.is_unread).count(),
            messages,
            members: self.list_members(),
            registers,
            buffered_count,
            has_gap: !shared_dots.is_empty() || lacks_dependency || lacks_creation,
            has_private_gap: !private_dots.is_empty(),
            known_dots,
            content_dots: self.select(|header| self.find_content(header).is_some()).map(Header::dot).collect(),
            conflicting_dots: self.select(|header| self.is_outranked(header)).map(Header::dot).collect(),
        }
    }

    /// Whether sync may give the message-lane or private operation `header` to `account_id`.
    pub fn may_read(&self, account_id: AccountId, header: &Header) -> bool {
        let payload = &header.payload;
        match payload.direct_peer {
            _ if account_id == self.account_id => true,
            _ if payload.lane == Lane::Private => false,
            _ if account_id == payload.identity.author => true,
            Some(peer) => account_id == peer,
            None => self.membership.is_in_audience(account_id, header) == Some(true),
        }
    }

    fn select(&self, predicate: impl Fn(&Header) -> bool) -> impl Iterator<Item = &'a Header> {
        self.headers.iter().copied().filter(move |header| predicate(header))
    }

    fn is_outranked(&self, header: &Header) -> bool {
        self.headers.iter().any(|other| other.dot() == header.dot() && other.compute_hash() < header.compute_hash())
    }

    fn is_loser(&self, header: &Header) -> bool {
        let is_rival = |other: &&Header| {
            other.payload.identity == header.payload.identity
                && get_subject(other) == get_subject(header)
                && is_revocable(other)
                && !self.is_outranked(other)
                && other.payload.action != Action::NoOp
        };
        let lowest = self.headers.iter().copied().filter(is_rival).min_by_key(|other| other.compute_payload_hash());
        let is_displaced = lowest.is_some_and(|lowest| {
            (&lowest.payload.action, lowest.payload.content_hash)
                != (&header.payload.action, header.payload.content_hash)
        });
        is_revocable(header) && (self.is_outranked(header) || is_displaced && header.payload.action != Action::NoOp)
    }

    fn is_erased(&self, subject: &Subject) -> bool {
        self.headers.iter().any(|header| {
            matches!(header.payload.action, Action::Delete { .. })
                && get_subject(header) == *subject
                && !is_foreign(header)
        })
    }

    fn find_content(&self, header: &Header) -> Option<&'a Bytes> {
        let mut duplicates = self.operations.iter().filter(|operation| operation.header.encoded == header.encoded);
        duplicates.find_map(|operation| operation.content.as_ref()).filter(|_| !self.is_erased(&get_subject(header)))
    }

    fn is_awaiting_content(&self, header: &Header) -> bool {
        header.payload.content_hash.is_some()
            && !self.is_erased(&get_subject(header))
            && self.find_content(header).is_none()
            && !(header.payload.action == Action::Message
                && self.has_candidate_edit(&get_subject(header))
                && !self.is_loser(header)
                && self.is_authorized(header))
    }

    fn has_candidate_edit(&self, subject: &Subject) -> bool {
        let is_edit = |header: &Header| matches!(header.payload.action, Action::Edit { .. });
        self.headers
            .iter()
            .any(|header| is_edit(header) && get_subject(header) == *subject && self.is_candidate(header))
    }

    fn is_competing(&self, header: &Header) -> bool {
        !self.is_awaiting_content(header) && !is_foreign(header) && !self.is_loser(header)
    }

    fn is_candidate(&self, header: &Header) -> bool {
        self.is_competing(header) && self.is_authorized(header)
    }

    fn is_authorized(&self, header: &Header) -> bool {
        self.membership.contains_all(&header.payload.authorization) && self.membership.is_authorized(header)
    }

    /// Returns the first candidate copy of each operation with `subject`, by ascending timestamp and dot.
    fn list_candidates(&self, subject: &Subject) -> Vec<&'a Header> {
        let mut candidates: Vec<_> =
            self.select(|header| get_subject(header) == *subject && self.is_candidate(header)).collect();
        candidates.sort_by_key(|header| (header.placement.timestamp, header.dot()));
        let mut visited = HashSet::new();
        candidates.retain(|header| visited.insert((header.payload.identity, discriminant(&header.payload.action))));
        candidates
    }

    /// Whether `header` is in the causal buffer or awaits its content.
    fn is_waiting(&self, header: &Header) -> bool {
        if is_membership_operation(header) {
            return !self.membership.contains_all(list_parents(header));
        }
        if !self.is_competing(header) {
            return self.is_awaiting_content(header);
        }
        let is_authorization_missing = !self.membership.contains_all(&header.payload.authorization);
        match header.payload.action {
            Action::Message | Action::SetState { .. } => is_authorization_missing,
            Action::Edit { target, .. } => {
                is_authorization_missing || self.is_candidate(header) && self.is_message_missing(target)
            }
            Action::Delete { target } => self.is_message_missing(target),
            _ => false,
        }
    }

    fn is_message_missing(&self, identity: Identity) -> bool {
        let originals: Vec<_> = self
            .select(|header| header.payload.identity == identity && get_subject(header) == Subject::Message(identity))
            .filter(|header| matches!(header.payload.action, Action::Message | Action::NoOp))
            .collect();
        let is_displayed =
            originals.iter().any(|header| header.payload.action == Action::Message && self.is_candidate(header));
        !is_displayed
            && (originals.is_empty()
                || originals.iter().any(|header| !self.is_loser(header) && self.is_waiting(header)))
    }

    fn show_message(&self, identity: Identity, candidates: &[&Header]) -> Option<ShownMessage> {
        let original = candidates.iter().find(|header| header.payload.action == Action::Message)?;
        let edits: Vec<_> =
            candidates.iter().copied().filter(|header| matches!(header.payload.action, Action::Edit { .. })).collect();
        let is_superseded = |edit: &Header| {
            edits.iter().any(|other| {
                matches!(&other.payload.action, Action::Edit { supersedes, .. } if supersedes.contains(&edit.payload.identity.id))
            })
        };
        let heads: Vec<_> = edits.iter().copied().filter(|edit| !is_superseded(edit)).collect();
        let latest_edit = self.find_latest(&heads).or(self.find_latest(&edits));
        let content = self.find_content(latest_edit.unwrap_or(original));
        let copy_dots = self.list_copy_dots(original.dot());
        let is_read = self.headers.iter().any(|header| {
            matches!(&header.payload.action, Action::MarkRead(read_dots) if copy_dots.iter().any(|&dot| read_dots.contains(dot)))
        });
        Some(ShownMessage {
            timestamp: self.compute_display_timestamp(original),
            dot: original.dot(),
            identity,
            content: content.map(|bytes| Content::decode(bytes.clone()).expect("content is well-formed")),
            is_edited: content.is_some() && latest_edit.is_some(),
            is_unread: content.is_some()
                && identity.author != self.account_id
                && !is_read
                && !original.payload.is_silent,
        })
    }

    /// Returns `dot` and the dots of all copies of its messages, transitively.
    fn list_copy_dots(&self, dot: Dot) -> BTreeSet<Dot> {
        let select_messages = || self.select(|header| header.payload.action == Action::Message);
        let (mut dots, mut queue) = (BTreeSet::from([dot]), vec![dot]);
        while let Some(dot) = queue.pop() {
            for message in select_messages().filter(|header| header.dot() == dot) {
                let copies = select_messages().filter(|header| header.payload.identity == message.payload.identity);
                queue.extend(copies.map(Header::dot).filter(|&dot| dots.insert(dot)));
            }
        }
        dots
    }

    /// Applies `candidates` in order, except one that is displayed before the current one of its device.
    fn find_latest<'h>(&self, candidates: &[&'h Header]) -> Option<&'h Header> {
        let compute_position = |header: &Header| (self.compute_display_timestamp(header), header.dot());
        let mut latest = *candidates.first()?;
        for &header in candidates {
            if header.device() != latest.device() || compute_position(header) >= compute_position(latest) {
                latest = header;
            }
        }
        Some(latest)
    }

    fn compute_display_timestamp(&self, header: &Header) -> u64 {
        let placement = &header.placement;
        if placement.min_timestamp == 0 {
            return placement.timestamp;
        }
        let select_earlier = || self.select(|other| other.position() < header.position());
        let is_copy =
            |it: &Header| it.payload.identity == header.payload.identity && get_subject(it) == get_subject(header);
        let copies = select_earlier().filter(|it| is_copy(it));
        if let Some((_, timestamp)) = copies.map(|it| (it.position(), self.compute_display_timestamp(it))).min() {
            return timestamp;
        }
        let previous_dot = Dot { counter: header.find_previous_counter(self.account_id), ..header.dot() };
        let is_adjacent = !self.headers.iter().any(|it| previous_dot < it.dot() && it.dot() < header.dot());
        let predecessors = select_earlier().filter(|it| is_adjacent && it.dot() == previous_dot);
        let bounds = predecessors.map(|it| self.compute_display_timestamp(it) + 1);
        let estimates = self.select(is_copy).map(|it| it.placement.min_timestamp);
        bounds.chain(estimates).fold(placement.min_timestamp, u64::max).min(placement.timestamp)
    }

    fn list_members(&self) -> Vec<Member> {
        let mut account_ids = BTreeSet::new();
        for payload in self.headers.iter().map(|header| &header.payload) {
            account_ids.insert(payload.identity.author);
            account_ids.extend(payload.direct_peer);
            if let Action::CreateGroup { members } | Action::ChangeMembers { add_members: members, .. } =
                &payload.action
            {
                account_ids.extend(members);
            }
        }
        let is_direct = self.headers.iter().any(|header| header.payload.direct_peer.is_some());
        account_ids
            .into_iter()
            .filter(|&account_id| is_direct || self.membership.has_role(account_id, Role::Member))
            .map(|account_id| Member { account_id, is_admin: self.membership.is_admin(account_id) })
            .collect()
    }

    /// Returns the dot of `header` and the preceding dots that were not addressed to the local account.
    fn list_covered_dots(&self, header: &Header) -> impl Iterator<Item = Dot> + use<> {
        let placement = &header.placement;
        let exception = placement.previous_exceptions.iter().find(|(account_id, _)| *account_id == self.account_id);
        let previous_counter = exception.map_or(placement.previous_counter, |(_, counter)| *counter);
        let stream = header.dot().stream;
        (previous_counter + 1..=placement.counter).map(move |counter| Dot { stream, counter })
    }
}

fn get_subject(header: &Header) -> Subject {
    match &header.payload.action {
        _ if is_membership_operation(header) => Subject::Other,
        Action::Message | Action::NoOp if header.payload.lane == Lane::Message => {
            Subject::Message(header.payload.identity)
        }
        Action::Edit { target, .. } | Action::Delete { target } => Subject::Message(*target),
        Action::SetState { key, .. } => Subject::Register(header.payload.lane, key.clone()),
        _ => Subject::Other,
    }
}

fn is_revocable(header: &Header) -> bool {
    !is_membership_operation(header) && !matches!(header.payload.action, Action::Delete { .. } | Action::MarkRead(_))
}

/// Whether `header` edits or deletes another account's message.
fn is_foreign(header: &Header) -> bool {
    matches!(get_subject(header), Subject::Message(target) if target.author != header.payload.identity.author)
}
