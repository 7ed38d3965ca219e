//! Decodes a device's frame in bounded memory.

use bytes::Bytes;
use prost::Message;

use crate::Schema;
use crate::limits::MAX_FRAME_MESSAGE_COUNT;
use crate::wire::{ClientFrame, Error, ErrorCode};

/// The nested messages of a `ClientFrame` that can repeat.
const CLIENT_FRAME: Schema =
    Schema(&[(1, Schema(&[(1, SEND), (3, LOGIN), (6, REQUEST), (9, Schema(&[(1, REQUEST)]))]))]);
const SEND: Schema = Schema(&[(4, RECIPIENT), (10, Schema(&[(4, RECIPIENT)]))]);
const RECIPIENT: Schema = Schema(&[(3, Schema::LEAF)]);
const LOGIN: Schema = Schema(&[(8, Schema(&[(4, Schema::LEAF)]))]);
const REQUEST: Schema =
    Schema(&[(4, Schema(&[(2, Schema::LEAF)])), (40, SEND_SIGNAL), (41, Schema(&[(1, Schema::LEAF)]))]);
const SEND_SIGNAL: Schema = Schema(&[(1, Schema(&[(2, Schema::LEAF)]))]);

/// Decodes `frame`. An empty message takes two bytes on the wire and up to 400 in memory, so they are counted first.
pub fn decode_client_frame(frame: Bytes) -> Result<ClientFrame, Error> {
    let malformed =
        |reason: String| Error::new(ErrorCode::Malformed, format!("the frame is not a ClientFrame: {reason}"));
    if frame.len() > 2 * MAX_FRAME_MESSAGE_COUNT {
        let count = CLIENT_FRAME.count_messages(&frame).ok_or_else(|| malformed("invalid field".to_owned()))?;
        if count > MAX_FRAME_MESSAGE_COUNT {
            let message =
                format!("the frame has {count} nested messages, above the limit of {MAX_FRAME_MESSAGE_COUNT}");
            return Err(Error::new(ErrorCode::LimitExceeded, message));
        }
    }
    ClientFrame::decode(frame).map_err(|error| malformed(error.to_string()))
}

/// Copies a decoded `message`, whose fields of bytes would otherwise keep their whole frame in memory.
pub fn copy_message<M: Message + Default>(message: &M) -> M {
    M::decode(Bytes::from(message.encode_to_vec())).expect("an encoded message decodes")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::{MAX_DEVICE_COUNT, MAX_RECIPIENT_COUNT};
    use crate::wire::{ClientMessage, DeviceHeader, Login, Recipient, Send, SignUp, client_message};

    fn encode_send(recipient_count: usize, header_count: usize) -> Bytes {
        let header = DeviceHeader { device_index: 1, header: vec![1; 8].into() };
        let recipient = Recipient { headers: vec![header; header_count], ..Recipient::default() };
        let send = Send { recipients: vec![recipient; recipient_count], ..Send::default() };
        ClientFrame { messages: vec![ClientMessage { kind: Some(client_message::Kind::Send(send)) }] }
            .encode_to_vec()
            .into()
    }

    #[test]
    fn largest_send_decodes_and_more_nested_messages_are_refused() {
        assert!(decode_client_frame(encode_send(MAX_RECIPIENT_COUNT, MAX_DEVICE_COUNT)).is_ok());
        for frame in [encode_send(1_000_000, 0), encode_send(1, 200_000), [0x0a, 0x00].repeat(1_000_000).into()] {
            assert_eq!(decode_client_frame(frame).unwrap_err().code(), ErrorCode::LimitExceeded);
        }
        assert_eq!(decode_client_frame(vec![0xff; 1 << 20].into()).unwrap_err().code(), ErrorCode::Malformed);
    }

    #[test]
    fn device_list_entries_of_a_login_are_counted() {
        let sign_up =
            Some(SignUp { later_entries: vec![Default::default(); MAX_FRAME_MESSAGE_COUNT + 1], ..SignUp::default() });
        let kind = Some(client_message::Kind::Login(Login { sign_up, ..Login::default() }));
        let frame = ClientFrame { messages: vec![ClientMessage { kind }] }.encode_to_vec();
        assert_eq!(decode_client_frame(frame.into()).err().map(|error| error.code()), Some(ErrorCode::LimitExceeded));
    }
}
