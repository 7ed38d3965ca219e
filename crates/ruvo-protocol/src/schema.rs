//! Bounds the memory that decoding a Protobuf message takes. prost has no such limit, and allocates a whole struct for
//! each repeated message, which may take two bytes on the wire.

use prost::encoding::{WireType, decode_key, decode_varint};

/// The fields of a message that are or contain repeated messages, by field number.
pub struct Schema(pub &'static [(u32, Schema)]);

impl Schema {
    /// A message without such fields.
    pub const LEAF: Self = Self(&[]);

    /// Returns the number of nested messages in `bytes` without allocating, or `None` if the encoding is invalid.
    pub fn count_messages(&self, mut bytes: &[u8]) -> Option<usize> {
        let mut count = 0;
        while !bytes.is_empty() {
            let (tag, wire_type) = decode_key(&mut bytes).ok()?;
            let length = match wire_type {
                WireType::Varint => decode_varint(&mut bytes).ok().map(|_| 0)?,
                WireType::SixtyFourBit => 8,
                WireType::ThirtyTwoBit => 4,
                WireType::LengthDelimited => usize::try_from(decode_varint(&mut bytes).ok()?).ok()?,
                WireType::StartGroup | WireType::EndGroup => return None,
            };
            let value = bytes.split_off(..length)?;
            if let Some((_, nested)) = self.0.iter().find(|(nested_tag, _)| *nested_tag == tag) {
                count += 1 + nested.count_messages(value)?;
            }
        }
        Some(count)
    }
}
