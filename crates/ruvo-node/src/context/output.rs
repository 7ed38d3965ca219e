//! Builds the frames for devices and peers, and queues the node's effects.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use prost::encoding::WireType;
use prost::{Message, encoding};
use ruvo_protocol::NodeId;
use ruvo_protocol::wire::{HistoryPosition, ServerMessage, server_message};
use ruvo_shard::EnvelopeView;

use super::recovery_header::RecoveryHeader;
use super::shared_clock::SharedClock;
use crate::effect::{ConnectionId, Effect};
use crate::peer_wire::{PeerFrame, PeerMessage, peer_message};

/// The largest frame that a node sends to a peer.
pub const MAX_PEER_FRAME_BYTES: usize = 16 << 20;
/// A frame ends with the message that reaches this size.
const FRAME_BYTES: usize = 1 << 20;
/// Device frames are cut from shared buffers of this size.
const DEVICE_BUFFER_BYTES: usize = 64 << 10;
/// A device frame of this size is part of a bulk transfer, which is presumed to last for this many more ticks.
const MIN_BULK_FRAME_BYTES: usize = 64 << 10;
const BULK_TRANSFER_TICK_COUNT: u8 = 2;

/// The tag of the repeated field of `ServerFrame` and of `PeerFrame`.
const MESSAGES_TAG: u32 = 1;
const SERVER_MESSAGE_DELIVER_TAG: u32 = 1;
const DELIVER_FIRST_SEQUENCE_TAG: u32 = 1;
const DELIVER_ENVELOPES_TAG: u32 = 2;
const DELIVER_POSITION_TAG: u32 = 3;

pub struct Output {
    node_id: NodeId,
    /// That of the node's map or, until it has one, of the first peer with one. Every peer frame has it.
    pub bootstrap_id: Option<u64>,
    pub recovery_header: RecoveryHeader,
    pub shared_clock: SharedClock,
    /// Whether another process runs as this node. This one then sends nothing, since each new link would close the other's.
    pub is_replaced: bool,
    pub effects: VecDeque<Effect>,
    /// Messages from this node to itself.
    pub local_messages: VecDeque<peer_message::Kind>,
    peer_frames: BTreeMap<NodeId, PeerFrameBuffer>,
    /// When the frames that wait for further messages are sent. They leave together, which saves rounds.
    pub batch_deadline: Option<Instant>,
    /// The frame of the one connection that is being written.
    device_frame: BytesMut,
    /// The encoded envelopes of the `Deliver` that is being built.
    envelopes: Vec<u8>,
    remaining_bulk_tick_count: u8,
}

/// The messages of a frame, which is encoded once its size is known. Growing a buffer of this size in place makes the
/// allocator take new pages from the kernel, although it has free ones.
#[derive(Default)]
struct PeerFrameBuffer {
    frame: PeerFrame,
    encoded_bytes: usize,
    /// It has a message that must leave in this round.
    is_urgent: bool,
}

impl Output {
    pub fn new(node_id: NodeId, now: Instant) -> Self {
        let (effects, local_messages, peer_frames, batch_deadline, device_frame, envelopes) = Default::default();
        Self {
            node_id,
            bootstrap_id: None,
            is_replaced: false,
            recovery_header: RecoveryHeader::default(),
            shared_clock: SharedClock::new(now),
            effects,
            local_messages,
            peer_frames,
            batch_deadline,
            device_frame,
            envelopes,
            remaining_bulk_tick_count: 0,
        }
    }

    pub fn has_recent_bulk_frame(&self) -> bool {
        self.remaining_bulk_tick_count > 0
    }

    pub fn count_tick(&mut self) {
        self.remaining_bulk_tick_count = self.remaining_bulk_tick_count.saturating_sub(1);
    }

    /// Sends a message on the link to `node_id`, at the end of this round.
    pub fn send_to_peer(&mut self, node_id: NodeId, kind: peer_message::Kind) {
        self.send_to_peer_by(node_id, kind, None);
    }

    /// Like [`Self::send_to_peer`], but the message may wait until `deadline` for others to share its frame.
    pub fn send_to_peer_by(&mut self, node_id: NodeId, kind: peer_message::Kind, deadline: Option<Instant>) {
        if node_id == self.node_id {
            return self.local_messages.push_back(kind);
        } else if self.is_replaced {
            return;
        }
        let message = PeerMessage { kind: Some(kind) };
        let buffer = self.peer_frames.entry(node_id).or_default();
        buffer.encoded_bytes += encoding::message::encoded_len(MESSAGES_TAG, &message);
        buffer.frame.messages.push(message);
        buffer.frame.bootstrap_id = self.bootstrap_id;
        self.recovery_header.write(node_id, &mut buffer.frame);
        buffer.is_urgent |= deadline.is_none();
        self.batch_deadline = self.batch_deadline.or(deadline);
        if buffer.encoded_bytes >= FRAME_BYTES {
            let buffer = self.peer_frames.remove(&node_id).unwrap_or_default();
            self.effects.push_back(Effect::SendToPeer { node_id, frame: buffer.frame.encode_to_vec().into() });
        }
    }

    /// Sends the peers' frames that are due, ahead of the device frames of this round, since other nodes wait for them.
    pub fn finish_peer_frames(&mut self, now: Instant) {
        let is_batch_due = self.batch_deadline.take_if(|deadline| *deadline <= now).is_some();
        for (node_id, mut buffer) in self.peer_frames.extract_if(.., |_, buffer| is_batch_due || buffer.is_urgent) {
            buffer.frame.shared_time_us = self.shared_clock.read_time(now).as_micros() as u64;
            self.effects.push_back(Effect::SendToPeer { node_id, frame: buffer.frame.encode_to_vec().into() });
        }
    }

    /// Adds a message to the frame of `connection_id`. Finish that frame before writing to another connection.
    pub fn write_device_message(&mut self, connection_id: ConnectionId, kind: server_message::Kind) {
        encoding::message::encode(MESSAGES_TAG, &ServerMessage { kind: Some(kind) }, &mut self.device_frame);
        if self.device_frame.len() >= FRAME_BYTES {
            self.finish_device_frame(connection_id);
        }
    }

    /// Adds an envelope to the next `Deliver`, and returns the size of its envelopes.
    pub fn write_envelope(&mut self, envelope: EnvelopeView<'_>) -> usize {
        envelope.encode_field(DELIVER_ENVELOPES_TAG, &mut self.envelopes);
        self.envelopes.len()
    }

    /// Adds a `Deliver` with the written envelopes, if there are any. Building the message itself would clone each.
    pub fn finish_deliver(&mut self, first_sequence: u64, position: Option<HistoryPosition>) {
        if self.envelopes.is_empty() {
            return;
        }
        if let Some(position) = position {
            encoding::message::encode(DELIVER_POSITION_TAG, &position, &mut self.envelopes);
        }
        let deliver_size =
            encoding::uint64::encoded_len(DELIVER_FIRST_SEQUENCE_TAG, &first_sequence) + self.envelopes.len();
        let message_size =
            encoding::key_len(SERVER_MESSAGE_DELIVER_TAG) + prost::length_delimiter_len(deliver_size) + deliver_size;
        for (tag, size) in [(MESSAGES_TAG, message_size), (SERVER_MESSAGE_DELIVER_TAG, deliver_size)] {
            encoding::encode_key(tag, WireType::LengthDelimited, &mut self.device_frame);
            encoding::encode_varint(size as u64, &mut self.device_frame);
        }
        encoding::uint64::encode(DELIVER_FIRST_SEQUENCE_TAG, &first_sequence, &mut self.device_frame);
        self.device_frame.extend_from_slice(&self.envelopes);
        self.envelopes.clear();
    }

    pub fn finish_device_frame(&mut self, connection_id: ConnectionId) {
        if self.device_frame.is_empty() {
            return;
        }
        let frame: Bytes = self.device_frame.split().freeze();
        if frame.len() >= MIN_BULK_FRAME_BYTES {
            self.remaining_bulk_tick_count = BULK_TRANSFER_TICK_COUNT;
        }
        self.effects.push_back(Effect::SendToDevice { connection_id, frame });
        if self.device_frame.capacity() < DEVICE_BUFFER_BYTES / 16 {
            self.device_frame = BytesMut::with_capacity(DEVICE_BUFFER_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use ruvo_protocol::wire::{Deliver, Envelope, ServerFrame};

    use super::*;

    #[test]
    fn deliver_decodes_to_its_envelopes() {
        let envelope = Envelope {
            body: vec![7; 300].into(),
            sender_device_index: 2,
            sender_account_id: vec![1; 16].into(),
            header: "header".into(),
            ..Envelope::default()
        };
        let mut output = Output::new(NodeId(0), Instant::now());
        output.write_envelope((&envelope).into());
        output.write_envelope((&envelope).into());
        let position = Some(HistoryPosition { branch_id: 7, index: 300 });
        output.finish_deliver(1_000, position);
        output.finish_device_frame(ConnectionId(1));

        let deliver = Deliver { first_sequence: 1_000, envelopes: vec![envelope; 2], position };
        let expected =
            ServerFrame { messages: vec![ServerMessage { kind: Some(server_message::Kind::Deliver(deliver)) }] };
        let Some(Effect::SendToDevice { frame, .. }) = output.effects.pop_front() else { panic!("no frame") };
        assert_eq!(ServerFrame::decode(frame), Ok(expected));
    }
}
