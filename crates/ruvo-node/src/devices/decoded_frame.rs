//! The work on a device's frame that needs no state of the node, so that the connection's thread can do it.

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::wire::client_message::Kind;
use ruvo_protocol::wire::{Ack, ListedRecipients, Send};
use ruvo_shard::format::{AcceptSend, Origin};
use smallvec::SmallVec;

use super::admission::Work;

/// A frame of sends and `Ack`s, which are nearly all of a node's input.
#[derive(Debug, PartialEq)]
pub struct DecodedFrame {
    pub(super) frame_bytes: usize,
    pub(super) messages: SmallVec<[DecodedMessage; 1]>,
}

#[derive(Debug, PartialEq)]
pub enum DecodedMessage {
    Send(Box<PreparedSend>),
    Ack(Ack),
}

/// A send that is validated and in the log's format. It is encoded only while it waits for admission.
#[derive(Clone, PartialEq, Message)]
pub struct PreparedSend {
    /// It lacks its origin, and the listed recipients.
    #[prost(message, required, tag = 1)]
    pub command: AcceptSend,
    #[prost(message, optional, boxed, tag = 2)]
    pub listed_recipients: Option<Box<ListedRecipients>>,
    /// Including the listed ones.
    #[prost(uint32, tag = 3)]
    pub recipient_count: u32,
}

impl DecodedFrame {
    /// Returns `None` if `frame` is invalid or has another kind of message. [`crate::Node::handle_device_frame`] then handles it.
    pub fn decode(frame: &Bytes) -> Option<Self> {
        let convert_message = |kind| match kind? {
            Kind::Send(send) => Some(DecodedMessage::Send(Box::new(PreparedSend::new(send)))),
            Kind::Ack(ack) => Some(DecodedMessage::Ack(ack)),
            _ => None,
        };
        let messages = ruvo_protocol::decode_client_frame(frame.clone()).ok()?.messages.into_iter();
        let messages: SmallVec<_> = messages.map(|message| convert_message(message.kind)).collect::<Option<_>>()?;
        (!messages.is_empty()).then_some(Self { frame_bytes: frame.len(), messages })
    }

    /// Returns the memory that it holds, which includes its frame. An empty send takes 60 times its encoding.
    pub fn count_bytes(&self) -> usize {
        let count_message_bytes = |message: &DecodedMessage| match message {
            DecodedMessage::Send(send) => size_of::<PreparedSend>() + send.command.recipients.len(),
            DecodedMessage::Ack(_) => 0,
        };
        self.frame_bytes + self.messages.iter().map(|it| size_of_val(it) + count_message_bytes(it)).sum::<usize>()
    }
}

impl PreparedSend {
    pub fn new(mut send: Send) -> Self {
        let recipient_count = send.count_recipients() as u32;
        let mut listed_recipients = send.listed_recipients.take();
        // They have no effect, and would take far more memory than their encoding.
        listed_recipients.iter_mut().flat_map(|it| &mut it.template).for_each(|template| template.headers = Vec::new());
        let command = AcceptSend { origin: None, ..ruvo_shard::prepare_send(Origin::default(), send) };
        Self { command, listed_recipients, recipient_count }
    }

    pub fn estimate_work(&self) -> Work {
        Work::new(self.recipient_count as usize, self.encoded_len(), self.command.body.len())
    }
}

#[cfg(test)]
mod tests {
    use ruvo_protocol::wire::{ClientFrame, ClientMessage, Ping, Recipient};

    use super::*;

    fn encode_frame(kinds: impl IntoIterator<Item = Kind>) -> Bytes {
        let messages = kinds.into_iter().map(|kind| ClientMessage { kind: Some(kind) }).collect();
        ClientFrame { messages }.encode_to_vec().into()
    }

    #[test]
    fn only_a_frame_of_sends_and_acks_is_decoded_and_keeps_their_order() {
        let recipients = vec![Recipient { account_id: vec![1; 16].into(), ..Recipient::default() }];
        let send = Send { send_sequence: 7, recipients, body: "body".into(), ..Send::default() };
        let ack = Ack { sequence: 3, credit_bytes: 4 };
        let frame = DecodedFrame::decode(&encode_frame([Kind::Send(send.clone()), Kind::Ack(ack)])).unwrap();
        let expected = [DecodedMessage::Send(Box::new(PreparedSend::new(send.clone()))), DecodedMessage::Ack(ack)];
        assert_eq!(frame.messages[..], expected);
        for frame in [encode_frame([Kind::Send(send), Kind::Ping(Ping::default())]), Bytes::new(), vec![0xff].into()] {
            assert_eq!(DecodedFrame::decode(&frame), None);
        }
    }

    #[test]
    fn size_includes_the_memory_of_empty_sends() {
        let frame = DecodedFrame::decode(&encode_frame(vec![Kind::Send(Send::default()); 1_000])).unwrap();
        assert!(frame.count_bytes() > 1_000 * size_of::<AcceptSend>());
    }
}
