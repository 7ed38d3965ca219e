//! The merge rules, as pure functions of the operations on one subject and of the group's membership.
//!
//! Nothing here is incremental. Whenever a subject gains an operation, or the membership changes under it, its records are
//! resolved again, so the result cannot depend on the order of arrival. `history::checkpoints` omits those that cannot matter.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_protocol::AccountId;

use crate::membership::{Authority, Membership};
use crate::{
    Action, ConversationId, Header, Identity, Lane, OperationId, Payload, Record, Status, SubjectKey, compute_hash,
    compute_short_hash,
};

/// What a set of operations jointly determines. Subjects sort in the order in which a batch resolves them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    /// A group's members and admins. It comes first, because the others depend on it.
    Members(ConversationId),
    /// A last-writer-wins register.
    Register(ConversationId, Lane, String),
    /// A message with its edits and deletes. The key comes first so that a batch visits the index in order.
    Message(SubjectKey, ConversationId, Identity),
    /// The copies of a read marker or of a no-op that no other operation can reference.
    Standalone(SubjectKey, ConversationId, Identity),
}

impl Subject {
    /// Returns the subject to which an operation belongs.
    pub fn from_payload(payload: &Payload) -> Self {
        let Payload { conversation_id, identity, lane, .. } = *payload;
        match (&payload.action, lane) {
            (Action::Edit { target, .. } | Action::Delete { target }, _) => {
                Self::from_message(conversation_id, *target)
            }
            (Action::SetState { key, .. }, Lane::Private) => Self::Register(conversation_id, lane, key.clone()),
            // A logged group writes its conversation state in the message lane.
            (Action::SetState { key, .. }, _) => Self::Register(conversation_id, Lane::Control, key.clone()),
            (_, Lane::Message) => Self::from_message(conversation_id, identity),
            _ if payload.is_membership_operation() => Self::Members(conversation_id),
            _ => Self::Standalone(derive_id_key(identity.id), conversation_id, identity),
        }
    }

    /// Returns the subject of a message.
    pub fn from_message(conversation_id: ConversationId, identity: Identity) -> Self {
        Self::Message(derive_id_key(identity.id), conversation_id, identity)
    }

    pub fn conversation_id(&self) -> ConversationId {
        let (Self::Members(id) | Self::Register(id, ..) | Self::Message(_, id, _) | Self::Standalone(_, id, _)) = self;
        *id
    }

    /// The key of the subject's records. Stores persist it, so it is part of their format.
    pub fn key(&self) -> SubjectKey {
        let hash = match self {
            Self::Members(conversation_id) => conversation_id.0,
            Self::Register(conversation_id, lane, key) => {
                compute_short_hash([&conversation_id.0[..], &[*lane as u8], key.as_bytes()])
            }
            Self::Message(key, ..) | Self::Standalone(key, ..) => return *key,
        };
        SubjectKey(u128::from_be_bytes(hash) as i64 | i64::MIN)
    }
}

/// Combines 42 bits of a UUIDv7's time with 21 of its random bits, so that new keys are adjacent in the index.
pub(crate) fn derive_id_key(id: OperationId) -> SubjectKey {
    let bits = u128::from_be_bytes(id.0);
    SubjectKey((((bits >> 80) << 21) | (bits & ((1 << 21) - 1))) as i64 & i64::MAX)
}

/// The outcome of the equivocation rule for the records of one subject.
pub(crate) struct Winners {
    /// For each record, whether it lost to no other operation.
    pub is_winner: Vec<bool>,
    /// The identities that have more than one action.
    pub contested: BTreeSet<Identity>,
}

impl Winners {
    /// Drops the records that are outranked at their dot, and then all but the copies of the lowest payload of each
    /// identity. Irrevocable operations always win, and a no-op displaces nothing with its identity.
    pub fn select(records: &[Record]) -> Self {
        let mut is_winner: Vec<_> = records
            .iter()
            .map(|record| !record.resolution.is_outranked || record.header.payload.is_irrevocable())
            .collect();
        let mut contested = BTreeSet::new();
        if records.len() > 1 {
            let get_header = |index: usize| &*records[index].header;
            let mut indexes: Vec<_> = (0..records.len())
                .filter(|&index| is_winner[index] && !get_header(index).payload.is_irrevocable())
                .filter(|&index| get_header(index).payload.action != Action::NoOp && !records[index].is_stub())
                .collect();
            indexes.sort_by_key(|&index| get_header(index).payload.identity);
            for group in indexes.chunk_by(|&a, &b| get_header(a).payload.identity == get_header(b).payload.identity) {
                let first = get_header(group[0]);
                if group.iter().any(|&index| !has_equal_effect(get_header(index), first)) {
                    contested.insert(first.payload.identity);
                    let headers = group.iter().map(|&index| get_header(index));
                    let lowest = headers.min_by_key(|header| header.compute_payload_hash()).unwrap_or(first);
                    group.iter().for_each(|&index| is_winner[index] = has_equal_effect(get_header(index), lowest));
                }
            }
        }
        Self { is_winner, contested }
    }

    /// The winners among `records`.
    pub fn filter<'a>(&self, records: &'a [Record]) -> impl Iterator<Item = &'a Record> {
        records.iter().zip(&self.is_winner).filter_map(|(record, &is_winner)| is_winner.then_some(record))
    }
}

/// Whether two operations with one identity are copies. A restored device may have addressed them differently.
fn has_equal_effect(first: &Header, second: &Header) -> bool {
    first.payload.action == second.payload.action && first.payload.content_hash == second.payload.content_hash
}

/// Returns the write or edit among `indexes` that remains if they are applied in upload order. Only the first copy of
/// each counts, and a restored copy does not replace a later operation of its device.
fn select_latest(records: &[Record], indexes: &[usize]) -> Option<usize> {
    let mut first_copies = BTreeMap::new();
    for &index in indexes {
        let first = first_copies.entry(records[index].header.payload.identity).or_insert(index);
        *first = std::cmp::min_by_key(*first, index, |&index| records[index].header.position());
    }
    let mut indexes: Vec<_> = first_copies.into_values().collect();
    indexes.sort_by_key(|&index| records[index].header.position());
    indexes.into_iter().reduce(|latest_index, index| {
        let (latest, record) = (&records[latest_index], &records[index]);
        let is_outdated = record.header.device() == latest.header.device() && record.position() < latest.position();
        if is_outdated { latest_index } else { index }
    })
}

/// Sets the resolution of all of `subject`'s records, and returns whether their content must be erased.
pub(crate) fn resolve(
    subject: &Subject,
    records: &mut [Record],
    winners: &Winners,
    membership: &Membership,
    local_account_id: AccountId,
) -> bool {
    let (mut candidates, mut withheld) = (Vec::new(), Vec::new());
    for (index, record) in records.iter_mut().enumerate() {
        let Record { header, resolution, .. } = record;
        let is_winner = winners.is_winner[index];
        let is_complete = header.payload.list_membership_references().all(|id| membership.contains(id));
        resolution.status = Status::Inactive;
        resolution.digest_term = 0;
        resolution.is_silent = false;
        resolution.lacks_membership = (is_winner || !header.placement.withheld.is_empty()) && !is_complete;
        match header.payload.action {
            Action::Message | Action::Edit { .. }
                if is_complete && membership.is_withheld(header, local_account_id) =>
            {
                withheld.push(index)
            }
            _ if !is_winner => {}
            _ if matches!(subject, Subject::Members(_)) && !is_complete => resolution.status = Status::Buffered,
            Action::Message | Action::Edit { .. } | Action::SetState { .. } => match membership.check_authority(header)
            {
                Authority::Granted => candidates.push(index),
                Authority::Unknown => resolution.status = Status::Buffered,
                // It gets its authorization again before it is sealed, or fails then. The account may be added again.
                Authority::Denied if header.is_pending() && header.placement.reserved_timestamp == 0 => {
                    candidates.push(index)
                }
                Authority::Denied => {}
            },
            _ => {}
        }
    }
    if let Subject::Message(.., identity) = *subject {
        return resolve_message(identity, records, winners, candidates, &withheld);
    }
    if let Some(index) = select_latest(records, &candidates) {
        records[index].resolution.status = Status::Latest;
    }
    false
}

/// Resolves the message `identity`, given the indexes of its authorized copies and edits, and of those that are
/// withheld from the local account. Returns whether it is deleted.
fn resolve_message(
    identity: Identity,
    records: &mut [Record],
    winners: &Winners,
    mut candidates: Vec<usize>,
    withheld: &[usize],
) -> bool {
    let is_by_author = |header: &Header| header.payload.identity.author == identity.author;
    let is_delete = |header: &Header| matches!(header.payload.action, Action::Delete { .. }) && is_by_author(header);
    let is_edit = |header: &Header| matches!(header.payload.action, Action::Edit { .. });
    let is_complete = |record: &Record| record.has_content || record.resolution.is_pruned;
    let is_deleted = records.iter().any(|record| is_delete(&record.header));

    candidates.retain(|&index| is_by_author(&records[index].header));
    // An edit replaces the whole content, which every other device may have pruned.
    let is_edited = candidates.iter().any(|&index| is_edit(&records[index].header) && is_complete(&records[index]));
    for (index, record) in records.iter_mut().enumerate() {
        let needs_content = match record.header.payload.action {
            _ if is_deleted || withheld.binary_search(&index).is_ok() => false,
            Action::Message => !is_edited || candidates.binary_search(&index).is_err(),
            _ => is_edit(&record.header),
        };
        if needs_content && !is_complete(record) {
            record.resolution.status = Status::AwaitsContent;
        } else if !is_by_author(&record.header) {
            record.resolution.status = Status::Inactive;
        }
    }
    candidates.retain(|&index| records[index].resolution.status != Status::AwaitsContent);
    let (mut edits, originals): (Vec<usize>, Vec<usize>) =
        candidates.iter().partition(|&&index| is_edit(&records[index].header));

    let Some(original_index) = originals.into_iter().min_by_key(|&index| records[index].header.position()) else {
        let is_original = |record: &&Record| matches!(record.header.payload.action, Action::Message | Action::NoOp);
        let is_target_waiting = !records.iter().any(|record| is_original(&record))
            || winners.filter(records).filter(is_original).any(|record| record.resolution.status.is_buffered());
        if is_target_waiting {
            edits.extend((0..records.len()).filter(|&index| is_delete(&records[index].header)));
            edits.into_iter().for_each(|index| records[index].resolution.status = Status::Buffered);
        }
        return is_deleted;
    };

    let latest_index = select_latest_edit(records, &edits);
    let shown_index = latest_index.filter(|_| !is_deleted).unwrap_or(original_index);
    records[original_index].resolution.status = match latest_index {
        _ if records[shown_index].resolution.is_pruned => Status::Pruned,
        _ if is_deleted => Status::Deleted,
        Some(index) => {
            records[index].resolution.status = Status::Latest;
            Status::Edited
        }
        None => Status::Original,
    };
    let Record { header, resolution, .. } = &mut records[original_index];
    resolution.is_silent = header.payload.is_silent && resolution.status.is_displayed();

    let original = &records[original_index].header;
    if !original.is_pending() {
        edits.retain(|&index| !records[index].header.is_pending());
        let is_sealed_deleted = records.iter().any(|record| is_delete(&record.header) && !record.header.is_pending());
        let revision = select_latest_edit(records, &edits).map_or(original, |index| &records[index].header);
        records[original_index].resolution.digest_term =
            compute_digest_term(original, (!is_sealed_deleted).then_some(revision));
    }
    is_deleted
}

/// Returns the greatest of the `edits` that none of them supersedes, or the greatest of all if they form a cycle.
fn select_latest_edit(records: &[Record], edits: &[usize]) -> Option<usize> {
    if edits.len() <= 1 {
        return edits.first().copied();
    }
    let superseded = collect_superseded(edits.iter().map(|&index| &*records[index].header));
    let mut heads = edits.to_vec();
    heads.retain(|&index| !superseded.contains(&records[index].header.payload.identity.id));
    select_latest(records, if heads.is_empty() { edits } else { &heads })
}

/// Returns the IDs that the edits among `headers` supersede.
pub(crate) fn collect_superseded<'a>(headers: impl Iterator<Item = &'a Header>) -> BTreeSet<OperationId> {
    let mut superseded = BTreeSet::new();
    for header in headers {
        if let Action::Edit { supersedes, .. } = &header.payload.action {
            superseded.extend(supersedes);
        }
    }
    superseded
}

/// Hashes what a message shows: its position, and its `revision` unless it is deleted.
fn compute_digest_term(original: &Header, revision: Option<&Header>) -> u128 {
    let position = original.position();
    let content_hash = revision.and_then(|revision| revision.payload.content_hash).unwrap_or_default();
    let is_edited = revision.is_some_and(|revision| revision.payload.action != Action::Message);
    let hash = compute_hash([
        &original.payload.identity.id.0[..],
        &position.timestamp.to_be_bytes(),
        &position.dot.stream.to_bytes(),
        &position.dot.counter.to_be_bytes(),
        &[u8::from(is_edited)],
        &content_hash,
    ]);
    u128::from_be_bytes(std::array::from_fn(|index| hash[index]))
}
