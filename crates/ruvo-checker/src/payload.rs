//! Stand-ins for ciphertext: incompressible bytes that identify their operation and that a recipient can verify.
//!
//! A body is the operation ID in clear, and then a [`Stamp`] padded with zeros and masked with a pseudorandom stream.
//! A header is a pseudorandom stream that depends on the operation and the recipient device.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::{DeviceNumber, OperationId};

/// The size of a body without padding.
pub const MIN_BODY_BYTES: usize = 16;

/// What a body says about its operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The operation.
    pub operation_id: OperationId,
    /// The sending device.
    pub sender: DeviceNumber,
    /// The scheduled send time on the run's clock. Less than 2^40, which is 12 days.
    pub scheduled_us: u64,
    /// The histogram that receives the latency.
    pub latency_class: u8,
}

impl Stamp {
    /// Returns a body of `body_bytes`, which is at least [`MIN_BODY_BYTES`].
    pub fn build_body(self, body_bytes: usize) -> Vec<u8> {
        let mut body = vec![0; body_bytes];
        self.write_body(&mut body);
        body
    }

    /// Returns the stamp of `body`, or `None` if any byte or the length is wrong. `buffer` is scratch space.
    pub fn parse_body(body: &[u8], buffer: &mut Vec<u8>) -> Option<Self> {
        let (operation_id, rest) = body.split_first_chunk()?;
        let operation_id = u32::from_le_bytes(*operation_id);
        let mut fields: [u8; MIN_BODY_BYTES - 4] = *rest.first_chunk()?;
        let mut mask = [0; MIN_BODY_BYTES];
        create_body_stream(operation_id, body.len()).fill_bytes(&mut mask);
        fields.iter_mut().zip(&mask[4..]).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
        let [s0, s1, s2, s3, t0, t1, t2, t3, t4, latency_class, _, _] = fields;
        let sender = u32::from_le_bytes([s0, s1, s2, s3]);
        let scheduled_us = u64::from_le_bytes([t0, t1, t2, t3, t4, 0, 0, 0]);
        let stamp = Self { operation_id, sender, scheduled_us, latency_class };
        buffer.resize(body.len(), 0);
        stamp.write_body(buffer);
        (buffer == body).then_some(stamp)
    }

    fn write_body(self, body: &mut [u8]) {
        let mut fields = [0; MIN_BODY_BYTES - 4];
        fields[..4].copy_from_slice(&self.sender.to_le_bytes());
        fields[4..9].copy_from_slice(&self.scheduled_us.to_le_bytes()[..5]);
        fields[9] = self.latency_class;
        let checksum = crc32fast::hash(&fields[..10]).to_le_bytes();
        fields[10..].copy_from_slice(&checksum[..2]);
        create_body_stream(self.operation_id, body.len()).fill_bytes(body);
        body[..4].copy_from_slice(&self.operation_id.to_le_bytes());
        body[4..].iter_mut().zip(fields).for_each(|(byte, field_byte)| *byte ^= field_byte);
    }
}

fn create_body_stream(operation_id: OperationId, body_bytes: usize) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::seed_from_u64(!((body_bytes as u64) << 32 | u64::from(operation_id)))
}

/// Replaces the contents of `header` with the header of `operation_id` for `recipient`. `draw_size` must depend only on
/// its argument, so that the recipient can build the same header and compare.
pub fn write_header(
    operation_id: OperationId,
    recipient: DeviceNumber,
    draw_size: impl FnOnce(&mut Xoshiro256PlusPlus) -> usize,
    header: &mut Vec<u8>,
) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(u64::from(recipient) << 32 | u64::from(operation_id));
    header.resize(draw_size(&mut random), 0);
    random.fill_bytes(header);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_change_to_a_body_is_detected() {
        let stamp = Stamp { operation_id: 7, sender: 99_999, scheduled_us: 1 << 39, latency_class: 3 };
        let mut buffer = Vec::new();
        for body_bytes in [MIN_BODY_BYTES, 163] {
            let body = stamp.build_body(body_bytes);
            assert_eq!(Stamp::parse_body(&body, &mut buffer), Some(stamp));
            for index in 0..body_bytes {
                let mut changed_body = body.clone();
                changed_body[index] ^= 1;
                assert_eq!(Stamp::parse_body(&changed_body, &mut buffer), None, "index {index}");
                assert_eq!(Stamp::parse_body(&body[..index], &mut buffer), None, "length {index}");
            }
        }
    }
}
