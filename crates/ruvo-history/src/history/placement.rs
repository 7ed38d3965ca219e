//! Computes the placement of an own operation: its dot and previous counters at creation, and the rest when it is sealed.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::AccountId;

use super::History;
use super::state::decode_state;
use crate::codec::{decode_account_counters, decode_ids, encode_accounts};
use crate::{
    Action, ConversationId, Dot, Header, HistoryError, Lane, MAX_OPERATION_BYTES, OperationHandle, Payload, Placement,
    Position, Record, StoreError, Stream, VersionVector, compute_short_hash, wire,
};

/// How far other timestamps can push a new one beyond the relay's time: 100 years. Without a limit, a forged timestamp
/// could exhaust the range.
const MAX_CLOCK_LEAD_MS: u64 = 100 * 365 * 24 * 3_600_000;
/// The lead up to which a timestamp also serves as the operation's time.
const MAX_IMPLICIT_LEAD_MS: u64 = 5_000;
/// Timestamps that are ahead of the relay's time advance this many times slower than it.
const LEADING_RATE_DIVISOR: u64 = 1_024;
/// The least distance between new timestamps. The values between them are for reissues.
const TIMESTAMP_STEP: u64 = 16;
/// The size of an operation besides its payload, its cutoff and its dots of conversation state.
const FIXED_BYTES: usize = 256;
/// The most that one dot, or one range with its stream, adds to an operation.
const MAX_DOT_BYTES: usize = 60;

impl History<'_> {
    /// Declares that this device lacks nothing that the accounts which the pending confirmation `handle` removes have
    /// sent to it. The confirmation then also voids their other operations that claim an earlier timestamp.
    ///
    /// It has no effect while the history itself shows a gap.
    pub fn complete_cutoff(&mut self, handle: OperationHandle) -> Result<(), HistoryError> {
        let record = self.load_record(handle)?;
        if !record.header.is_published() && !self.get_conversation(record.header.payload.conversation_id)?.has_gap {
            let placement = Placement { is_cutoff_complete: true, ..record.header.placement.clone() };
            self.replace_header(&record, Header::new(record.header.payload.clone(), placement))?;
        }
        Ok(())
    }

    /// Takes the next counter of the local stream, and determines each recipient's previous counter.
    pub(super) fn assign_placement(&mut self, payload: &Payload) -> Result<Placement, HistoryError> {
        let (conversation_id, stream) = (payload.conversation_id, self.local_stream(payload.lane));
        let state = self.edit_stream(conversation_id, stream)?;
        state.last_issued_counter = state.last_issued_counter.max(state.last_known_counter()) + 1;
        let counter = state.last_issued_counter;
        // It gets its previous counters with its audience.
        if self.has_group_log(conversation_id)? {
            return Ok(Placement::from_dot(stream.device.device_index, stream.incarnation, counter));
        }
        self.build_placement(payload, counter)
    }

    /// Returns the placement with `counter` for `payload`, which follows the last operation that was addressed.
    pub(super) fn build_placement(&mut self, payload: &Payload, counter: u64) -> Result<Placement, HistoryError> {
        let (conversation_id, stream) = (payload.conversation_id, self.local_stream(payload.lane));
        let mut placement = Placement::from_dot(stream.device.device_index, stream.incarnation, counter);
        if payload.lane == Lane::Message && conversation_id.is_group() {
            let audience = wire::Payload { audience: wire::Payload::from(payload).audience, ..Default::default() };
            let audience_hash = Bytes::from_owner(compute_short_hash([&audience.encode_to_vec()[..]]));
            if self.load_stream(conversation_id, stream)?.last_audience_hash != audience_hash {
                let recipients = self.compute_known_recipients(payload)?;
                self.change_recipients(conversation_id, &recipients, &mut placement)?;
                self.edit_stream(conversation_id, stream)?.last_audience_hash = audience_hash;
            }
        }
        Ok(placement)
    }

    /// Forgets to whom `records`, the last operations of the local message stream, were addressed.
    pub(super) fn rewind_previous_counters(&mut self, records: &[&Record]) -> Result<(), HistoryError> {
        let Some(last) = records.last() else { return Ok(()) };
        let conversation_id = last.header.payload.conversation_id;
        let mut counters = self.load_addressed_counters(conversation_id, last.header.placement.counter)?;
        for run in records.chunk_by(|a, b| a.header.payload.audience == b.header.payload.audience).rev() {
            let recipients = self.compute_known_recipients(&run[0].header.payload)?;
            counters.extend(recipients.iter().map(|&id| (id, run[0].header.find_previous_counter(id))));
        }
        counters.retain(|_, counter| *counter > 0);
        self.edit_stream(conversation_id, last.header.dot().stream)?.last_audience_hash = Bytes::new();
        Ok(self.save_addressed_counters(conversation_id, &[], counters)?)
    }

    /// Returns the placement of the pending operation `header` with what depends on the time of its upload.
    pub(super) fn complete_placement(&mut self, header: &Header, relay_time_ms: u64) -> Result<Placement, StoreError> {
        let (conversation_id, action) = (header.payload.conversation_id, &header.payload.action);
        let mut placement = Placement { keeps_views: false, keeps_payload: false, ..header.placement.clone() };
        placement.timestamp = std::mem::take(&mut placement.reserved_timestamp);
        if placement.timestamp == 0 {
            placement.timestamp = self.issue_timestamp(conversation_id, relay_time_ms)?;
            if placement.timestamp >> Position::LOGICAL_BITS > relay_time_ms.saturating_add(MAX_IMPLICIT_LEAD_MS) {
                placement.time_ms = relay_time_ms;
            }
        }
        let max_bytes = count_free_bytes(header);
        let max_dot_count = max_bytes / MAX_DOT_BYTES;
        let Action::ChangeMembers { add_members, .. } = action else { return Ok(placement) };
        if !add_members.is_empty() {
            let state = self.classify_state(conversation_id)?;
            // Beyond the limit, a reissue keeps the list of its first copy.
            if count_dot_bytes(&state.overwritten_dots) <= max_bytes {
                placement.omitted = state.overwritten_dots;
            }
            let mut current_dots = VersionVector::default();
            state.current_writes.iter().for_each(|write| current_dots.insert_dot(write.dot()));
            placement.current_state =
                truncate_dots(&current_dots, max_bytes.saturating_sub(count_dot_bytes(&placement.omitted)));
        } else if !header.is_published() {
            placement.cutoff.clear();
            for removal in action.list_member_removals() {
                for (stream, state) in self.list_streams(conversation_id, Some(removal.account_id))? {
                    let counter = state.last_known_counter();
                    placement
                        .cutoff
                        .extend((counter > 0 && stream.lane != Lane::Private).then_some(Dot { stream, counter }));
                }
            }
        } else if placement.cutoff.iter().any(|dot| dot.stream.device == self.local_device.address) {
            // The operations before a reissued leaving were reissued with it, and it would void their new dots.
            for stream in [Lane::Control, Lane::Message].map(|lane| self.local_stream(lane)) {
                let counter = self.load_stream(conversation_id, stream)?.last_known_counter();
                placement.cutoff.extend((counter > 0).then_some(Dot { stream, counter }));
            }
            placement.cutoff.truncate(max_dot_count);
        }
        Ok(placement)
    }

    pub(super) fn find_first_pending(&mut self, id: ConversationId, lane: Lane) -> Result<Option<Record>, StoreError> {
        let stream = self.local_stream(lane);
        let state = self.load_stream(id, stream)?;
        let counter = state.last_known_counter() + 1;
        if counter > state.last_issued_counter {
            return Ok(None);
        }
        Ok(self.store.list_by_dot(id, stream, counter..=counter, OperationHandle::default(), 1)?.pop())
    }

    /// Like [`Self::compute_recipients`], but an operation has none if damage has removed a part of its view. It is then
    /// addressed again, or fails, before it is sealed.
    fn compute_known_recipients(&mut self, payload: &Payload) -> Result<Arc<[AccountId]>, HistoryError> {
        match self.compute_recipients(payload) {
            Err(HistoryError::MissingMembership { .. }) => Ok(Arc::default()),
            result => result,
        }
    }

    /// Sets the previous counters of an operation whose `recipients` may differ from its predecessor's.
    fn change_recipients(
        &mut self,
        conversation_id: ConversationId,
        recipients: &[AccountId],
        placement: &mut Placement,
    ) -> Result<(), StoreError> {
        let last_counter = placement.counter - 1;
        let mut counters = self.load_addressed_counters(conversation_id, last_counter)?;
        let previous: Vec<_> = recipients.iter().map(|id| (*id, counters.remove(id).unwrap_or(0))).collect();
        let mut frequencies = BTreeMap::<u64, usize>::new();
        previous.iter().for_each(|entry| *frequencies.entry(entry.1).or_default() += 1);
        let most_frequent = frequencies.into_iter().max_by_key(|entry| entry.1).map_or(last_counter, |entry| entry.0);
        placement.previous_counter = most_frequent;
        placement.previous_exceptions = previous.into_iter().filter(|entry| entry.1 != most_frequent).collect();
        self.save_addressed_counters(conversation_id, recipients, counters)
    }

    /// Returns the last counter that was addressed to each account, given the stream's `last_counter`.
    fn load_addressed_counters(
        &self,
        conversation_id: ConversationId,
        last_counter: u64,
    ) -> Result<BTreeMap<AccountId, u64>, StoreError> {
        let stored = self.store.get_addressed_counters(conversation_id)?.filter(|_| last_counter > 0);
        let stored: wire::AddressedCounters = decode_state(stored.unwrap_or_default())?;
        let earlier_recipients = decode_account_counters(&stored.earlier_recipients).map_err(StoreError::new)?;
        let last_recipients: Vec<AccountId> = decode_ids(&stored.last_recipients).map_err(StoreError::new)?;
        Ok(earlier_recipients.into_iter().chain(last_recipients.into_iter().map(|id| (id, last_counter))).collect())
    }

    fn save_addressed_counters(
        &mut self,
        conversation_id: ConversationId,
        last_recipients: &[AccountId],
        earlier_counters: BTreeMap<AccountId, u64>,
    ) -> Result<(), StoreError> {
        let counters = wire::AddressedCounters {
            last_recipients: encode_accounts(last_recipients),
            earlier_recipients: earlier_counters.into_iter().map(Into::into).collect(),
        };
        self.store.put_addressed_counters(conversation_id, &counters.encode_to_vec())
    }

    /// Returns a timestamp above all of the conversation's. While a wrong clock has left those ahead of the relay's time,
    /// they advance at a fraction of its rate. Concurrent operations thus keep their order in time, and the lead ends.
    fn issue_timestamp(&mut self, conversation_id: ConversationId, relay_time_ms: u64) -> Result<u64, StoreError> {
        let convert = |time_ms: u64| time_ms.saturating_mul(1 << Position::LOGICAL_BITS);
        let state = &self.load_conversation(conversation_id)?.state;
        let last_time_ms =
            if state.last_time_ms == 0 { state.last_timestamp >> Position::LOGICAL_BITS } else { state.last_time_ms };
        // If the last operation is from the future, devices need another common origin for the elapsed time.
        let elapsed_ms = relay_time_ms.checked_sub(last_time_ms).unwrap_or_else(|| {
            let lead_ms = last_time_ms - relay_time_ms;
            lead_ms.checked_next_power_of_two().map_or(0, |origin_lead_ms| origin_lead_ms - lead_ms)
        });
        let following =
            state.last_timestamp.saturating_add(convert(elapsed_ms) / LEADING_RATE_DIVISOR + TIMESTAMP_STEP);
        let timestamp =
            following.clamp(convert(relay_time_ms), convert(relay_time_ms.saturating_add(MAX_CLOCK_LEAD_MS)));
        Ok(timestamp.min(Position::FIRST_PENDING_TIMESTAMP - 1))
    }
}

/// Returns the bytes that the operation `header` can spend on dots.
fn count_free_bytes(header: &Header) -> usize {
    (MAX_OPERATION_BYTES - FIXED_BYTES).saturating_sub(header.encoded_payload.len())
}

/// Returns the ranges of `dots`, each with the most that it and the preceding ones add to an operation.
fn list_range_sizes(dots: &VersionVector) -> impl Iterator<Item = (Stream, RangeInclusive<u64>, usize)> {
    dots.list_ranges().scan((None, 0), |(last_stream, total_bytes), (stream, range)| {
        *total_bytes += match last_stream.replace(stream) == Some(stream) {
            true => 2 * prost::encoding::encoded_len_varint(*range.end()),
            false => MAX_DOT_BYTES,
        };
        Some((stream, range, *total_bytes))
    })
}

fn count_dot_bytes(dots: &VersionVector) -> usize {
    list_range_sizes(dots).last().map_or(0, |(.., total_bytes)| total_bytes)
}

/// Returns the first ranges of `dots` that fit in `max_bytes`.
fn truncate_dots(dots: &VersionVector, max_bytes: usize) -> VersionVector {
    let mut truncated = VersionVector::default();
    for (stream, range, _) in list_range_sizes(dots).take_while(|&(.., total_bytes)| total_bytes <= max_bytes) {
        truncated.insert(stream, [range].into());
    }
    truncated
}
