//! The frames of a peer connection: a 4-byte big-endian length, then the payload. An empty frame is a keepalive.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};

const PREFIX_BYTES: usize = 4;

/// Reassembles frames from input that is split anywhere.
#[derive(Default)]
pub struct FrameDecoder {
    prefix: Vec<u8>,
    payload: Vec<u8>,
}

/// A frame's length is above the limit.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a frame of {frame_bytes} bytes exceeds the limit of {max_bytes} bytes")]
pub struct OversizedFrame {
    frame_bytes: usize,
    max_bytes: usize,
}

impl FrameDecoder {
    /// The size of the payload that has started and not ended.
    pub fn count_partial_bytes(&self) -> usize {
        self.payload.len()
    }

    /// Consumes `input` through the end of the next frame, or all of it if no frame ends in it.
    pub fn decode(&mut self, input: &mut &[u8], max_bytes: usize) -> Result<Option<Bytes>, OversizedFrame> {
        fill_buffer(&mut self.prefix, PREFIX_BYTES, input);
        let Ok(prefix) = self.prefix.as_slice().try_into() else { return Ok(None) };
        let frame_bytes = u32::from_be_bytes(prefix) as usize;
        if frame_bytes > max_bytes {
            return Err(OversizedFrame { frame_bytes, max_bytes });
        }
        fill_buffer(&mut self.payload, frame_bytes, input);
        if self.payload.len() < frame_bytes {
            return Ok(None);
        }
        self.prefix.clear();
        Ok(Some(std::mem::take(&mut self.payload).into()))
    }
}

/// Moves bytes from `input` to `buffer` until its length is `length` or `input` is empty.
fn fill_buffer(buffer: &mut Vec<u8>, length: usize, input: &mut &[u8]) {
    let missing_bytes = length - buffer.len();
    let (moved_bytes, remainder) = input.split_at(missing_bytes.min(input.len()));
    buffer.reserve_exact(missing_bytes);
    buffer.extend_from_slice(moved_bytes);
    *input = remainder;
}

/// Appends `frame` with its prefix to `output`.
pub fn append_frame(output: &mut Vec<u8>, frame: &[u8]) {
    output.extend_from_slice(&encode_prefix(frame));
    output.extend_from_slice(frame);
}

fn encode_prefix(frame: &[u8]) -> [u8; PREFIX_BYTES] {
    u32::try_from(frame.len()).expect("a queued frame is below 4 GiB").to_be_bytes()
}

/// The frames that wait for one peer. They stay shared and unencrypted until the socket has room.
#[derive(Default)]
pub struct FrameQueue {
    frames: VecDeque<Bytes>,
    /// Whether the prefix of the first frame has been taken.
    is_frame_started: bool,
    queued_bytes: usize,
}

impl FrameQueue {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// The size of the queued frames with their prefixes.
    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn push(&mut self, frame: Bytes) {
        self.queued_bytes += PREFIX_BYTES + frame.len();
        self.frames.push_back(frame);
    }

    /// Replaces `output` with the next `max_bytes` of the encoded stream, or up to a prefix more.
    pub fn take_chunk(&mut self, output: &mut Vec<u8>, max_bytes: usize) {
        output.clear();
        while output.len() < max_bytes
            && let Some(frame) = self.frames.front_mut()
        {
            if !self.is_frame_started {
                output.extend_from_slice(&encode_prefix(frame));
            }
            let taken_bytes = frame.len().min(max_bytes.saturating_sub(output.len()));
            output.extend_from_slice(&frame[..taken_bytes]);
            frame.advance(taken_bytes);
            self.is_frame_started = !frame.is_empty();
            if !self.is_frame_started {
                self.frames.pop_front();
            }
        }
        self.queued_bytes -= output.len();
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::testing::build_proptest_config;

    const MAX_BYTES: usize = 300;

    fn decode_chunks<'a>(chunks: impl Iterator<Item = &'a [u8]>) -> (Vec<Bytes>, Option<OversizedFrame>) {
        let mut decoder = FrameDecoder::default();
        let mut frames = Vec::new();
        for mut chunk in chunks {
            while let Some(result) = decoder.decode(&mut chunk, MAX_BYTES).transpose() {
                match result {
                    Ok(frame) => frames.push(frame),
                    Err(error) => return (frames, Some(error)),
                }
            }
            assert!(chunk.is_empty() && decoder.payload.capacity() <= MAX_BYTES);
        }
        (frames, None)
    }

    proptest! {
        #![proptest_config(build_proptest_config(500))]

        #[test]
        fn decode_returns_the_queued_frames_for_any_chunk_size(
            frames in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..=MAX_BYTES).prop_map(Bytes::from), 0..8),
            chunk_bytes in prop_oneof![1..10usize, 1..1_000usize],
        ) {
            let mut queue = FrameQueue::default();
            frames.iter().for_each(|frame| queue.push(frame.clone()));
            let mut chunks = Vec::new();
            while !queue.is_empty() {
                queue.take_chunk(chunks.push_mut(Vec::new()), chunk_bytes);
            }
            prop_assert_eq!(queue.queued_bytes(), 0);
            prop_assert_eq!(decode_chunks(chunks.iter().map(Vec::as_slice)), (frames, None));
        }

        #[test]
        fn decode_of_arbitrary_bytes_does_not_depend_on_the_split(
            input in prop::collection::vec(prop_oneof![20 => Just(0), 4 => 0..4u8, 1 => any::<u8>()], 1..400),
            chunk_bytes in 1..10usize,
        ) {
            prop_assert_eq!(decode_chunks(input.chunks(chunk_bytes)), decode_chunks(input.chunks(input.len())));
        }
    }
}
