//! Reads the envelopes of an encoded `Chunk` in place. Decoding it would cost three reference counts per envelope.

use bytes::Bytes;
use prost::encoding::{WireType, decode_key, decode_varint};
use ruvo_storage::{StorageError, split_value_header};

use crate::envelope_log::EnvelopeView;
use crate::format::ChunkHeader;
use crate::keys::decode_value;

/// An encoded chunk, and its header.
pub struct ChunkView {
    pub header: ChunkHeader,
    bytes: Bytes,
}

/// A field of a Protobuf message. Chunks and envelopes have no other wire types.
enum FieldValue<'a> {
    Varint(u64),
    Slice(&'a [u8]),
}

impl ChunkView {
    pub fn decode(value: Bytes) -> Result<Self, StorageError> {
        let (header, bytes) = split_value_header(value);
        let view = Self { header: decode_value(header)?, bytes };
        let (envelope_count, period_count) = (view.iterate_envelopes().count(), view.header.periods.len());
        if envelope_count != period_count {
            let message = format!("a chunk has {envelope_count} valid envelopes and {period_count} periods");
            return Err(StorageError::corrupt(message));
        }
        Ok(view)
    }

    /// Returns the envelopes in order, one per period.
    pub fn iterate_envelopes(&self) -> impl Iterator<Item = EnvelopeView<'_>> {
        let mut input = &self.bytes[..];
        let fields = std::iter::from_fn(move || parse_field(&mut input));
        let envelopes = fields.filter_map(|field| match field {
            (1, FieldValue::Slice(envelope)) => Some(envelope),
            _ => None,
        });
        envelopes.map_while(parse_envelope)
    }
}

fn parse_envelope(mut input: &[u8]) -> Option<EnvelopeView<'_>> {
    let mut envelope = EnvelopeView::default();
    while !input.is_empty() {
        match parse_field(&mut input)? {
            (1, FieldValue::Slice(account_id)) => envelope.sender_account_id = account_id,
            (2, FieldValue::Varint(index)) => envelope.sender_device_index = index.try_into().ok()?,
            (3, FieldValue::Slice(body)) => envelope.body = body,
            (4, FieldValue::Slice(header)) => envelope.header = header,
            (5, FieldValue::Slice(authorization)) => envelope.group_authorization = authorization,
            _ => return None,
        }
    }
    Some(envelope)
}

fn parse_field<'a>(input: &mut &'a [u8]) -> Option<(u32, FieldValue<'a>)> {
    if input.is_empty() {
        return None;
    }
    let (tag, wire_type) = decode_key(input).ok()?;
    let number = decode_varint(input).ok()?;
    match wire_type {
        WireType::Varint => Some((tag, FieldValue::Varint(number))),
        WireType::LengthDelimited => Some((tag, FieldValue::Slice(input.split_off(..number.try_into().ok()?)?))),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use ruvo_protocol::wire::Envelope;

    use super::*;
    use crate::format::Chunk;

    #[test]
    fn view_has_the_envelopes_of_the_chunk() {
        let envelope = Envelope {
            sender_account_id: vec![1; 16].into(),
            sender_device_index: 300,
            body: vec![7; 1_000].into(),
            header: "header".into(),
            group_authorization: vec![2; 17].into(),
        };
        let chunk = Chunk { envelopes: vec![envelope, Envelope::default()] };
        let header = ChunkHeader { periods: vec![5, 6], ..ChunkHeader::default() };
        let mut value = Vec::new();
        ruvo_storage::write_value_header(&mut value, |output| header.encode_raw(output));
        chunk.encode_raw(&mut value);
        let view = ChunkView::decode(value.into()).unwrap();
        let envelopes = view.iterate_envelopes().map(Envelope::from);
        assert_eq!((envelopes.collect(), &view.header), (chunk.envelopes, &header));
    }
}
