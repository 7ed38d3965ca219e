//! The per-conversation and per-stream state: loaded on first use, and written back at the end of each call.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use prost::Message;
use ruvo_protocol::AccountId;

use super::History;
use super::imports::{get_import_log_state, put_import_log_state};
use crate::codec::decode_optional_account;
use crate::membership::Membership;
use crate::merge::Subject;
use crate::version_vector::{decode_ranges, encode_ranges, subtract};
use crate::{
    ConversationId, Counters, Dot, HistoryError, OperationHandle, Record, Resolution, StoreError, Stream,
    compute_short_hash, wire,
};

/// The state that the current transaction has used.
#[derive(Default)]
pub(super) struct WorkingSet {
    conversations: HashMap<ConversationId, Conversation>,
    streams: HashMap<(ConversationId, Stream), StreamState>,
    dirty_conversations: Vec<ConversationId>,
    dirty_streams: Vec<(ConversationId, Stream)>,
    /// The records that [`History::update_restored_copies`] starts from.
    pub unplaced_handles: Vec<OperationHandle>,
    /// Whether the last [`History::choose_log`] has chosen another log.
    pub has_switched_log: bool,
}

/// What the engine keeps per conversation.
pub(super) struct Conversation {
    pub state: wire::ConversationState,
    /// Whether the conversation has an operation.
    pub exists: bool,
    pub membership: Option<Arc<Membership>>,
    is_dirty: bool,
}

/// The parsed `StreamState` message.
#[derive(Default)]
pub(super) struct StreamState {
    pub known: Counters,
    pub read: Counters,
    pub sealed_read: Counters,
    pub omitted: Counters,
    pub copied: Counters,
    pub erased: Counters,
    pub reported: Counters,
    pub unread_count: u64,
    pub last_issued_counter: u64,
    pub last_audience_hash: Bytes,
    pub last_removed_counter: u64,
    pub last_restored_counter: u64,
    pub last_addressed_counter: u64,
    /// Whether the conversation's `incomplete_stream_count` includes this stream.
    is_counted_as_incomplete: bool,
    is_dirty: bool,
}

impl History<'_> {
    pub(super) fn load_conversation(&mut self, id: ConversationId) -> Result<&mut Conversation, StoreError> {
        Ok(match self.working_set.conversations.entry(id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let stored = match id.is_import_log() {
                    true => get_import_log_state(self.store, id)?,
                    false => self.store.get_conversation(id)?,
                };
                let exists = stored.is_some();
                let state = decode_state(stored.unwrap_or_default())?;
                entry.insert(Conversation { state, exists, membership: None, is_dirty: false })
            }
        })
    }

    /// Returns the state of a conversation that has an operation.
    pub(super) fn require_conversation(
        &mut self,
        id: ConversationId,
    ) -> Result<&wire::ConversationState, HistoryError> {
        let conversation = self.load_conversation(id)?;
        conversation
            .exists
            .then_some(&conversation.state)
            .ok_or(HistoryError::UnknownConversation { conversation_id: id })
    }

    /// Returns a conversation's state for modification, and creates it if necessary.
    pub(super) fn edit_conversation(&mut self, id: ConversationId) -> Result<&mut wire::ConversationState, StoreError> {
        let conversation = self.load_conversation(id)?;
        conversation.exists = true;
        if !std::mem::replace(&mut conversation.is_dirty, true) {
            self.working_set.dirty_conversations.push(id);
        }
        Ok(&mut self.load_conversation(id)?.state)
    }

    pub(super) fn load_stream(&mut self, id: ConversationId, stream: Stream) -> Result<&mut StreamState, StoreError> {
        Ok(match self.working_set.streams.entry((id, stream)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(StreamState::decode(self.store.get_stream(id, stream)?.unwrap_or_default())?)
            }
        })
    }

    /// Returns a stream's state for modification, and creates it if necessary.
    pub(super) fn edit_stream(&mut self, id: ConversationId, stream: Stream) -> Result<&mut StreamState, StoreError> {
        if !std::mem::replace(&mut self.load_stream(id, stream)?.is_dirty, true) {
            self.working_set.dirty_streams.push((id, stream));
        }
        self.load_stream(id, stream)
    }

    /// Returns the streams as of the last [`Self::flush`].
    pub(super) fn list_streams(
        &self,
        conversation_id: ConversationId,
        account_id: Option<AccountId>,
    ) -> Result<Vec<(Stream, StreamState)>, StoreError> {
        let streams = self.store.list_streams(conversation_id, account_id)?;
        streams.into_iter().map(|(stream, state)| Ok((stream, StreamState::decode(state)?))).collect()
    }

    /// Returns the membership as of the last [`Self::replace_membership`]. Call it before changing a membership
    /// operation's record, so that the change can be compared with it.
    pub(super) fn load_membership(&mut self, id: ConversationId) -> Result<Arc<Membership>, StoreError> {
        let conversation = self.load_conversation(id)?;
        if let Some(membership) = &conversation.membership {
            return Ok(membership.clone());
        }
        if conversation.state.imports.is_some() {
            return self.load_imported_membership(id);
        }
        let log_hash = conversation.state.log.as_ref().map(wire::GroupLogState::build_cache_key);
        let has_log = log_hash.is_some();
        let membership_hash = log_hash.unwrap_or_else(|| conversation.state.membership_hash.clone());
        let membership = if membership_hash.is_empty() {
            Arc::new(if has_log { Membership::from_log(Default::default()) } else { Membership::default() })
        } else if let Some(membership) = self.membership_cache.find(id, &membership_hash) {
            membership
        } else {
            let membership = if has_log {
                self.build_logged_membership(id)?
            } else {
                Arc::new(build_membership(&self.load_subject(&Subject::Members(id))?, self.local_account_id()))
            };
            self.membership_cache.insert(id, membership_hash, membership.clone());
            membership
        };
        self.load_conversation(id)?.membership = Some(membership.clone());
        Ok(membership)
    }

    /// Evaluates all of a group's membership operations.
    pub(super) fn replace_membership(
        &mut self,
        id: ConversationId,
        records: &[Record],
    ) -> Result<Arc<Membership>, StoreError> {
        let is_imported = self.is_imported(id)?;
        if self.has_group_log(id)? && !is_imported {
            return self.load_membership(id);
        }
        let membership = build_membership(records, self.local_account_id());
        let hashes: Vec<_> = records.iter().map(|record| record.header.compute_hash()).collect();
        let membership_hash = Bytes::from_owner(compute_short_hash([&id.0[..], hashes.as_flattened()]));
        self.edit_conversation(id)?.membership_hash = membership_hash.clone();
        if is_imported {
            return self.choose_log(id, membership);
        }
        let membership = Arc::new(membership);
        self.set_membership(id, membership_hash, membership.clone()).map(|()| membership)
    }

    /// Makes `membership`, which `hash` identifies, the current one of the group `id`.
    pub(super) fn set_membership(
        &mut self,
        id: ConversationId,
        hash: Bytes,
        membership: Arc<Membership>,
    ) -> Result<(), StoreError> {
        self.load_conversation(id)?.membership = Some(membership.clone());
        self.membership_cache.insert(id, hash, membership);
        self.changes.memberships.extend((!id.is_import_log()).then_some(id));
        Ok(())
    }

    /// Returns the state of the logged group `id` for modification, and makes it one if necessary.
    pub(super) fn edit_log_state(&mut self, id: ConversationId) -> Result<&mut wire::GroupLogState, StoreError> {
        if !self.has_group_log(id)? {
            self.load_conversation(id)?.membership = None;
        }
        Ok(self.edit_conversation(id)?.log.get_or_insert_default())
    }

    /// Makes the group's membership empty, for a following [`Self::replace_membership`].
    pub(super) fn clear_membership(&mut self, id: ConversationId) -> Result<(), StoreError> {
        self.edit_conversation(id)?.membership_hash = Bytes::new();
        self.load_conversation(id).map(|conversation| conversation.membership = None)
    }

    /// Adds `record`'s share to its conversation's and stream's totals if `sign` is 1, or removes it if `sign` is -1.
    pub(super) fn update_totals(&mut self, record: &Record, sign: i8) -> Result<(), StoreError> {
        self.update_totals_at(record.header.payload.conversation_id, record.header.dot(), record.resolution, sign)
    }

    /// Like [`Self::update_totals`], for the record with `dot` and `resolution`.
    pub(super) fn update_totals_at(
        &mut self,
        conversation_id: ConversationId,
        dot: Dot,
        resolution: Resolution,
        sign: i8,
    ) -> Result<(), StoreError> {
        let add_if = |count: &mut u64, is_counted: bool| {
            *count = count.strict_add_signed(i64::from(sign) * i64::from(is_counted));
        };
        let is_unread = self.is_unread(conversation_id, dot, resolution)?;
        if is_unread {
            add_if(&mut self.edit_stream(conversation_id, dot.stream)?.unread_count, true);
        }
        let state = self.edit_conversation(conversation_id)?;
        add_if(&mut state.unread_count, is_unread);
        add_if(&mut state.buffered_count, resolution.status.is_buffered());
        add_if(&mut state.waiting_count, resolution.is_waiting());
        if let Ok(index) = state.find_refuted_outsider(dot.stream.device.account_id) {
            add_if(&mut state.refuted_outsiders[index].waiting_count, resolution.is_waiting());
        }
        let sum = state.digest_sum().wrapping_add(resolution.digest_term.wrapping_mul(i128::from(sign) as u128));
        (state.digest_high, state.digest_low) = ((sum >> 64) as u64, sum as u64);
        Ok(())
    }

    /// Whether the record with `dot` is another account's message that is not deleted, silent or covered by a read marker.
    pub(super) fn is_unread(
        &mut self,
        id: ConversationId,
        dot: Dot,
        resolution: Resolution,
    ) -> Result<bool, StoreError> {
        Ok(resolution.can_be_unread()
            && dot.stream.device.account_id != self.local_account_id()
            && !self.load_stream(id, dot.stream)?.read.contains(&dot.counter))
    }

    /// Writes the modified state to the store.
    pub(super) fn flush(&mut self) -> Result<(), StoreError> {
        self.update_restored_copies()?;
        for (id, stream) in std::mem::take(&mut self.working_set.dirty_streams) {
            let state = self.load_stream(id, stream)?;
            state.is_dirty = false;
            let has_hole = state.has_hole();
            let difference =
                i64::from(has_hole) - i64::from(std::mem::replace(&mut state.is_counted_as_incomplete, has_hole));
            let encoded = state.encode();
            self.store.put_stream(id, stream, &encoded)?;
            let count = &mut self.edit_conversation(id)?.incomplete_stream_count;
            *count = count.strict_add_signed(difference);
        }
        for id in std::mem::take(&mut self.working_set.dirty_conversations) {
            let conversation = self.load_conversation(id)?;
            conversation.is_dirty = false;
            let encoded = conversation.state.encode_to_vec();
            if id.is_import_log() {
                put_import_log_state(self.store, id, &encoded)?;
            } else {
                self.store.put_conversation(id, &encoded)?;
                self.changes.conversations.insert(id);
            }
        }
        self.store.flush()
    }
}

impl StreamState {
    /// The highest counter that is known or was known before its header was damaged, or 0.
    pub fn last_known_counter(&self) -> u64 {
        self.known.last().map_or(0, |range| *range.end()).max(self.last_removed_counter)
    }

    /// Whether a counter through [`Self::last_known_counter`] or a reported one is missing.
    pub fn has_hole(&self) -> bool {
        self.has_hole_through(self.known.last().map_or(0, |last| *last.start() - 1).max(self.last_removed_counter))
            || !self.select_missing(&self.reported).is_empty()
    }

    /// Returns those of `counters` that are neither known nor omitted.
    pub fn select_missing(&self, counters: &Counters) -> Counters {
        subtract(&subtract(counters, &self.known), &self.omitted)
    }

    /// Returns the missing counters that are at most `end` or were reported.
    pub fn list_missing(&self, end: u64) -> Counters {
        self.select_missing(&self.reported.iter().cloned().chain((end > 0).then_some(1..=end)).collect())
    }

    /// Whether a counter from 1 through `end` is missing.
    pub fn has_hole_through(&self, end: u64) -> bool {
        end > 0 && self.known.gaps(&(1..=end)).any(|hole| self.omitted.gaps(&hole).next().is_some())
    }

    fn decode(bytes: Bytes) -> Result<Self, StoreError> {
        let message: wire::StreamState = decode_state(bytes)?;
        let state = Self {
            known: decode_ranges(&message.known_ranges).map_err(StoreError::new)?,
            read: decode_ranges(&message.read_ranges).map_err(StoreError::new)?,
            sealed_read: decode_ranges(&message.sealed_read_ranges).map_err(StoreError::new)?,
            omitted: decode_ranges(&message.omitted_ranges).map_err(StoreError::new)?,
            reported: decode_ranges(&message.reported_ranges).map_err(StoreError::new)?,
            copied: decode_ranges(&message.copied_ranges).map_err(StoreError::new)?,
            erased: decode_ranges(&message.erased_ranges).map_err(StoreError::new)?,
            unread_count: message.unread_count,
            last_issued_counter: message.last_issued_counter,
            last_audience_hash: message.last_audience_hash,
            last_removed_counter: message.last_removed_counter,
            last_restored_counter: message.last_restored_counter,
            last_addressed_counter: message.last_addressed_counter,
            ..Self::default()
        };
        Ok(Self { is_counted_as_incomplete: state.has_hole(), ..state })
    }

    fn encode(&self) -> Vec<u8> {
        let message = wire::StreamState {
            known_ranges: encode_ranges(&self.known),
            read_ranges: encode_ranges(&self.read),
            sealed_read_ranges: encode_ranges(&self.sealed_read),
            omitted_ranges: encode_ranges(&self.omitted),
            reported_ranges: encode_ranges(&self.reported),
            copied_ranges: encode_ranges(&self.copied),
            erased_ranges: encode_ranges(&self.erased),
            unread_count: self.unread_count,
            last_issued_counter: self.last_issued_counter,
            last_audience_hash: self.last_audience_hash.clone(),
            last_removed_counter: self.last_removed_counter,
            last_restored_counter: self.last_restored_counter,
            last_addressed_counter: self.last_addressed_counter,
        };
        message.encode_to_vec()
    }
}

impl wire::GroupLogState {
    /// Identifies the stored entries. It is empty if there is none.
    pub(super) fn build_cache_key(&self) -> Bytes {
        [&self.hash[..], &self.branch_hash].concat().into()
    }
}

impl wire::ConversationState {
    pub(super) fn digest_sum(&self) -> u128 {
        (u128::from(self.digest_high) << 64) | u128::from(self.digest_low)
    }

    pub(super) fn decode_direct_peer(&self) -> Result<Option<AccountId>, StoreError> {
        decode_optional_account(&self.direct_peer).map_err(StoreError::new)
    }
}

/// Parses a message of `state.proto`.
pub(super) fn decode_state<M: Message + Default>(bytes: Bytes) -> Result<M, StoreError> {
    M::decode(bytes).map_err(StoreError::new)
}

pub(super) fn build_membership(records: &[Record], local_account_id: AccountId) -> Membership {
    let headers = records.iter().map(|record| &record.header);
    let mut membership = Membership::build(headers.clone());
    membership.link_buffered_confirmations(local_account_id, headers);
    membership
}
