//! The server's side of WebSocket framing (RFC 6455), over tungstenite's frame header parser.
//!
//! tungstenite's own message layer owns buffers that never shrink. This decoder holds memory only for an incomplete
//! message, and only for the bytes that have arrived.

use std::io::Cursor;

use bytes::Bytes;
use ruvo_storage::SparseBox;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

const MAX_HEADER_BYTES: usize = 14;
const MAX_CONTROL_PAYLOAD_BYTES: usize = 125;

/// Reassembles a client's messages from input that is split anywhere.
pub struct MessageDecoder {
    /// The limit for messages that start after it is set.
    pub max_message_bytes: usize,
    partial_header: SparseBox<Vec<u8>>,
    /// The frame whose payload is arriving.
    frame: Option<PartialFrame>,
    /// The binary message whose final frame has not ended.
    message: Option<Vec<u8>>,
    control_payload: SparseBox<Vec<u8>>,
}

struct PartialFrame {
    control: Option<Control>,
    is_final: bool,
    /// Rotated so that it starts at the next payload byte.
    mask: [u8; 4],
    remaining_bytes: usize,
}

/// A complete message from the client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    Binary(Bytes),
    Ping(Vec<u8>),
    Pong,
    Close,
}

/// Why the input is not an acceptable WebSocket stream.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("a message of at least {message_bytes} bytes exceeds the limit of {max_bytes} bytes")]
    Oversized { message_bytes: u64, max_bytes: usize },
    #[error("expected a binary message, but received a text message")]
    Text,
    #[error("a client's frame must be masked")]
    Unmasked,
    #[error("a frame has a reserved bit set")]
    ReservedBit,
    #[error("a control frame must be final and have at most {MAX_CONTROL_PAYLOAD_BYTES} bytes")]
    InvalidControlFrame,
    #[error("a close frame must be empty or start with a status code that may be sent")]
    InvalidCloseCode,
    #[error("the reason in a close frame is not UTF-8")]
    InvalidCloseReason,
    #[error("a continuation frame continues no message")]
    UnexpectedContinuation,
    #[error("a message starts before the previous one has ended")]
    InterleavedMessage,
    #[error("{0}")]
    Header(#[from] tungstenite::Error),
}

impl MessageDecoder {
    pub fn new(max_message_bytes: usize) -> Self {
        Self {
            max_message_bytes,
            partial_header: SparseBox::default(),
            frame: None,
            message: None,
            control_payload: SparseBox::default(),
        }
    }

    /// The size of the incomplete message.
    pub fn buffered_bytes(&self) -> usize {
        self.message.as_ref().map_or(0, Vec::len)
    }

    /// Consumes `input` through the end of the next message, or all of it if no message ends in it.
    pub fn decode(&mut self, input: &mut &[u8]) -> Result<Option<Message>, FrameError> {
        loop {
            let mut frame = match self.frame.take() {
                Some(frame) => frame,
                None => match self.decode_header(input)? {
                    Some((header, payload_bytes)) => self.start_frame(&header, payload_bytes)?,
                    None => return Ok(None),
                },
            };
            let (masked_bytes, remainder) = input.split_at(frame.remaining_bytes.min(input.len()));
            *input = remainder;
            let payload =
                if frame.control.is_some() { &mut *self.control_payload } else { self.message.get_or_insert_default() };
            append_unmasked(payload, masked_bytes, &mut frame.mask);
            frame.remaining_bytes -= masked_bytes.len();
            if frame.remaining_bytes > 0 {
                self.frame = Some(frame);
                return Ok(None);
            }
            let control_payload = self.control_payload.take();
            return Ok(match frame.control {
                Some(Control::Ping) => Some(Message::Ping(control_payload)),
                Some(Control::Close) => Some(validate_close_payload(&control_payload).map(|()| Message::Close)?),
                Some(_) => Some(Message::Pong),
                // The node keeps slices of the message, which must not keep spare capacity alive.
                None if frame.is_final => {
                    self.message.take().map(|bytes| Message::Binary(bytes.into_boxed_slice().into()))
                }
                None => continue,
            });
        }
    }

    fn decode_header(&mut self, input: &mut &[u8]) -> Result<Option<(FrameHeader, u64)>, FrameError> {
        if input.is_empty() {
            return Ok(None);
        }
        let mut header_bytes = [0; MAX_HEADER_BYTES];
        let retained_count = self.partial_header.len();
        let total_count = MAX_HEADER_BYTES.min(retained_count + input.len());
        header_bytes[..retained_count].copy_from_slice(&self.partial_header);
        header_bytes[retained_count..total_count].copy_from_slice(&input[..total_count - retained_count]);
        let mut cursor = Cursor::new(&header_bytes[..total_count]);
        let header = FrameHeader::parse(&mut cursor)?;
        if header.is_some() {
            *input = &input[cursor.position() as usize - retained_count..];
            self.partial_header = SparseBox::default();
        } else {
            self.partial_header.extend_from_slice(std::mem::take(input));
        }
        Ok(header)
    }

    fn start_frame(&self, header: &FrameHeader, payload_bytes: u64) -> Result<PartialFrame, FrameError> {
        if header.rsv1 || header.rsv2 || header.rsv3 {
            return Err(FrameError::ReservedBit);
        }
        let mask = header.mask.ok_or(FrameError::Unmasked)?;
        let control = match (header.opcode, &self.message) {
            (OpCode::Control(_), _) if !header.is_final || payload_bytes > MAX_CONTROL_PAYLOAD_BYTES as u64 => {
                return Err(FrameError::InvalidControlFrame);
            }
            (OpCode::Control(control), _) => Some(control),
            (OpCode::Data(Data::Binary), None) | (OpCode::Data(Data::Continue), Some(_)) => None,
            (OpCode::Data(Data::Continue), None) => return Err(FrameError::UnexpectedContinuation),
            (OpCode::Data(_), Some(_)) => return Err(FrameError::InterleavedMessage),
            (OpCode::Data(_), None) => return Err(FrameError::Text),
        };
        let message_bytes = payload_bytes.saturating_add(self.buffered_bytes() as u64);
        if control.is_none() && message_bytes > self.max_message_bytes as u64 {
            return Err(FrameError::Oversized { message_bytes, max_bytes: self.max_message_bytes });
        }
        Ok(PartialFrame { control, is_final: header.is_final, mask, remaining_bytes: payload_bytes as usize })
    }
}

/// Appends `masked_bytes` without their mask, and rotates `mask` past them.
fn append_unmasked(payload: &mut Vec<u8>, masked_bytes: &[u8], mask: &mut [u8; 4]) {
    let start = payload.len();
    payload.extend_from_slice(masked_bytes);
    let (words, tail) = payload[start..].as_chunks_mut::<4>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(*mask)).to_ne_bytes();
    }
    for (byte, mask_byte) in tail.iter_mut().zip(*mask) {
        *byte ^= mask_byte;
    }
    mask.rotate_left(tail.len());
}

/// Appends one final, unmasked frame to `output`.
pub fn append_frame(output: &mut Vec<u8>, opcode: OpCode, payload: &[u8]) {
    output.reserve(MAX_HEADER_BYTES + payload.len());
    let header = FrameHeader { opcode, ..FrameHeader::default() };
    header.format(payload.len() as u64, output).expect("a write to a Vec succeeds");
    output.extend_from_slice(payload);
}

fn validate_close_payload(payload: &[u8]) -> Result<(), FrameError> {
    match payload.split_first_chunk() {
        None if payload.is_empty() => Ok(()),
        Some((code, reason)) if CloseCode::from(u16::from_be_bytes(*code)).is_allowed() => {
            str::from_utf8(reason).map(drop).map_err(|_| FrameError::InvalidCloseReason)
        }
        _ => Err(FrameError::InvalidCloseCode),
    }
}

/// Appends a close frame with as much of `reason` as fits.
pub fn append_close_frame(output: &mut Vec<u8>, code: CloseCode, reason: &str) {
    let reason = &reason[..reason.floor_char_boundary(MAX_CONTROL_PAYLOAD_BYTES - 2)];
    append_frame(
        output,
        OpCode::Control(Control::Close),
        &[&u16::from(code).to_be_bytes(), reason.as_bytes()].concat(),
    );
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::testing::{build_proptest_config, encode_client_frame};

    const MAX_MESSAGE_BYTES: usize = 100_000;

    fn decode_chunks(input: &[u8], chunk_bytes: usize) -> (Vec<Message>, Option<String>) {
        let mut decoder = MessageDecoder::new(MAX_MESSAGE_BYTES);
        let mut messages = Vec::new();
        for mut chunk in input.chunks(chunk_bytes) {
            while let Some(result) = decoder.decode(&mut chunk).transpose() {
                match result {
                    Ok(message) => messages.push(message),
                    Err(error) => return (messages, Some(error.to_string())),
                }
            }
            assert!(chunk.is_empty() && decoder.buffered_bytes() <= MAX_MESSAGE_BYTES);
        }
        (messages, None)
    }

    #[test]
    fn decode_rejects_each_protocol_violation_from_its_header() {
        let first_fragment = encode_client_frame(0x02, &[0; MAX_MESSAGE_BYTES]);
        let cases = [
            (vec![0x82, 0x00], "must be masked"),
            (encode_client_frame(0xc2, b""), "reserved bit"),
            (encode_client_frame(0x83, b""), "opcode"),
            (encode_client_frame(0x81, b"text"), "text message"),
            (encode_client_frame(0x09, b""), "control frame"),
            (encode_client_frame(0x89, &[0; 126]), "control frame"),
            (encode_client_frame(0x80, b""), "continues no message"),
            ([first_fragment.clone(), encode_client_frame(0x82, b"")].concat(), "before the previous"),
            ([first_fragment, encode_client_frame(0x80, b"x")].concat(), "100001 bytes exceeds"),
            ([[0x82].as_slice(), &[0xff; 13]].concat(), "18446744073709551615 bytes exceeds"),
        ];
        for (input, expected_text) in cases {
            let error = decode_chunks(&input, 5).1.unwrap_or_default();
            assert!(error.contains(expected_text), "expected {expected_text:?} in {error:?}");
        }
    }

    #[test]
    fn decode_validates_the_code_and_the_reason_of_a_close_frame() {
        let decode_close = |payload: &[u8]| decode_chunks(&encode_client_frame(0x88, payload), 1);
        for payload in [&b""[..], b"\x03\xe8", b"\x0f\xa0reason"] {
            assert_eq!(decode_close(payload), (vec![Message::Close], None));
        }
        for payload in [&b"a"[..], b"\0\0", b"\x03\xed", b"\x13\x88"] {
            assert_eq!(decode_close(payload).1, Some(FrameError::InvalidCloseCode.to_string()));
        }
        assert_eq!(decode_close(b"\x03\xe8\xff").1, Some(FrameError::InvalidCloseReason.to_string()));
    }

    #[test]
    fn decode_allocates_only_for_received_bytes() {
        let mut decoder = MessageDecoder::new(MAX_MESSAGE_BYTES);
        decoder.decode(&mut &encode_client_frame(0x82, &[0; MAX_MESSAGE_BYTES])[..20]).unwrap();
        assert!(decoder.message.unwrap().capacity() < 64);
    }

    proptest! {
        #![proptest_config(build_proptest_config(500))]

        #[test]
        fn decode_reassembles_fragments_around_pings_for_any_split(
            messages in prop::collection::vec(
                prop::collection::vec((prop_oneof![9 => 0..300usize, 1 => 0..20_000usize], any::<bool>()), 1..5),
                1..6,
            ),
            chunk_bytes in prop_oneof![1..20usize, 1..100_000usize],
        ) {
            let (mut input, mut expected_messages) = (Vec::new(), Vec::new());
            for fragments in messages {
                let mut payload = Vec::new();
                for (index, &(fragment_bytes, has_ping)) in fragments.iter().enumerate() {
                    if has_ping {
                        input.extend(encode_client_frame(0x89, &[index as u8]));
                        expected_messages.push(Message::Ping(vec![index as u8]));
                    }
                    let fragment: Vec<u8> = (0..fragment_bytes).map(|offset| (offset * 7 + index) as u8).collect();
                    let first_byte = u8::from(index == 0) << 1 | u8::from(index + 1 == fragments.len()) << 7;
                    input.extend(encode_client_frame(first_byte, &fragment));
                    payload.extend(fragment);
                }
                expected_messages.push(Message::Binary(payload.into()));
            }
            prop_assert_eq!(decode_chunks(&input, chunk_bytes), (expected_messages, None));
        }

        #[test]
        fn decode_of_arbitrary_bytes_does_not_depend_on_the_split(
            input in prop::collection::vec(
                prop_oneof![1 => any::<u8>(), 9 => prop::sample::select(&[0, 2, 0x80, 0x82, 0x88, 0x89, 0x8a, 0xfe][..])],
                1..200,
            ),
            chunk_bytes in 1..20usize,
        ) {
            prop_assert_eq!(decode_chunks(&input, chunk_bytes), decode_chunks(&input, input.len()));
        }
    }
}
