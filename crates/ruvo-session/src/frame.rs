//! Packs outgoing messages into one frame.

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::wire::client_message::Kind;
use ruvo_protocol::wire::{ClientFrame, ClientMessage};

/// A frame grows beyond this size only by small messages, or because its single send or request is larger.
const TARGET_FRAME_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct FrameBuilder {
    frame: ClientFrame,
    payload_bytes: usize,
}

impl FrameBuilder {
    /// Returns a frame with only the message `kind`.
    pub fn encode_message(kind: Kind) -> Option<Bytes> {
        let mut frame = Self::default();
        frame.push(kind);
        frame.finish()
    }

    pub fn is_empty(&self) -> bool {
        self.frame.messages.is_empty()
    }

    /// Reserves room for a send or request of `byte_count` bytes, or returns false if it must wait for the next frame.
    pub fn try_reserve(&mut self, byte_count: usize) -> bool {
        let fits = self.payload_bytes == 0 || self.payload_bytes + byte_count <= TARGET_FRAME_BYTES;
        if fits {
            self.payload_bytes += byte_count;
        }
        fits
    }

    pub fn push(&mut self, kind: Kind) {
        self.frame.messages.push(ClientMessage { kind: Some(kind) });
    }

    pub fn finish(self) -> Option<Bytes> {
        (!self.is_empty()).then(|| self.frame.encode_to_vec().into())
    }
}
