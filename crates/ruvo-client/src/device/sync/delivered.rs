//! The operations that were sealed and delivered after a sync request. The requester's own mailbox has them too, so the
//! answer leaves them out. Without that, a request at the head of a backlog would make the device upload the backlog.

use std::collections::BTreeMap;

use ruvo_history::{ConversationId, Header, Lane, VersionVector};
use ruvo_protocol::DeviceAddress;

/// It is not stored: after a restart, an answer repeats what the earlier session applied.
#[derive(Default)]
pub struct DeliveredDots {
    /// For each device with a transfer, a mailbox sequence at or after its request.
    request_sequences: BTreeMap<DeviceAddress, u64>,
    /// For each of those sequences, the dots that were delivered between it and the next.
    segments: BTreeMap<u64, BTreeMap<ConversationId, VersionVector>>,
    /// The relay's time of the latest of those requests. An earlier operation may precede its sender's mailbox.
    requested_at_ms: u64,
}

impl DeliveredDots {
    pub fn add_request(&mut self, peer: DeviceAddress, sequence: u64, requested_at_ms: u64) {
        self.requested_at_ms = self.requested_at_ms.max(requested_at_ms);
        self.request_sequences.insert(peer, sequence);
        self.segments.entry(sequence).or_default();
    }

    pub fn remove_request(&mut self, peer: DeviceAddress) {
        self.request_sequences.remove(&peer);
        if self.request_sequences.is_empty() {
            *self = Self::default();
        }
    }

    /// Records operations that their authors sent, in envelopes from `first_sequence` on. Control operations are never
    /// left out, because an account may read more of them than were addressed to it.
    pub fn add_operations<'a>(&mut self, first_sequence: u64, headers: impl Iterator<Item = &'a Header>) {
        let Some((_, vectors)) = self.segments.range_mut(..first_sequence).next_back() else { return };
        let later_headers = headers.filter(|header| header.time_ms() > Some(self.requested_at_ms));
        for header in later_headers.filter(|header| header.payload.lane != Lane::Control) {
            vectors.entry(header.payload.conversation_id).or_default().insert_dot(header.dot());
        }
    }

    /// Adds to `known` the dots of a conversation that were delivered after the request of `peer`.
    pub fn extend_vector(&self, peer: DeviceAddress, conversation_id: ConversationId, known: &mut VersionVector) {
        let Some(sequence) = self.request_sequences.get(&peer) else { return };
        let vectors = self.segments.range(sequence..).filter_map(|(_, vectors)| vectors.get(&conversation_id));
        for (stream, counters) in vectors.flat_map(VersionVector::iter) {
            known.insert(stream, counters.clone());
        }
    }
}
