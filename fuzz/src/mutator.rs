//! Mutates Protobuf messages of any schema, and keeps the lengths of the enclosing messages correct.
//!
//! Most byte-level mutations of a nested message invalidate a length, so they never reach the code behind the decoder.

use prost::encoding::{WireType, decode_key, decode_varint, encode_key, encode_varint};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

/// libFuzzer's mutator, which takes a buffer, the size of its content and the maximum size, and returns the new size.
type ByteMutator = fn(&mut [u8], usize, usize) -> usize;

const BOUNDARY_VALUES: [u64; 8] = [0, 1, 2, 1 << 31, u32::MAX as u64, i64::MAX as u64, u64::MAX - 1, u64::MAX];
const MAX_GROWTH_BYTES: usize = 32;

#[derive(Clone)]
struct Field {
    tag: u32,
    value: Value,
}

#[derive(Clone)]
enum Value {
    Varint(u64),
    Fixed64(u64),
    Bytes(Vec<u8>),
}

/// Applies one to three mutations.
pub fn mutate_input(input: &mut Vec<u8>, seed: u32, mutate_bytes: ByteMutator) {
    let mut rng = SmallRng::seed_from_u64(seed.into());
    for _ in 0..rng.random_range(1..=3) {
        mutate_message(input, &mut rng, mutate_bytes);
    }
}

fn mutate_message(bytes: &mut Vec<u8>, rng: &mut SmallRng, mutate_bytes: ByteMutator) {
    let Some(mut fields) = decode_fields(bytes).filter(|fields| !fields.is_empty() && rng.random_ratio(49, 50)) else {
        let (size, max_size) = (bytes.len(), bytes.len() + MAX_GROWTH_BYTES);
        bytes.resize(max_size, 0);
        let size = mutate_bytes(bytes, size, max_size);
        return bytes.truncate(size);
    };
    let (index, other_index) = (rng.random_range(0..fields.len()), rng.random_range(0..fields.len()));
    let boundary_value = BOUNDARY_VALUES[rng.random_range(0..BOUNDARY_VALUES.len())];
    match (rng.random_range(0..30), &mut fields[index].value) {
        (0, _) => drop(fields.remove(index)),
        (1, _) => fields.insert(other_index, fields[index].clone()),
        (2, _) => fields.swap(index, other_index),
        (3, _) => fields[index].tag = rng.random_range(1..16),
        // Encoders omit fields that have their default value.
        (4, _) => fields.push(Field { tag: rng.random_range(1..10), value: Value::Varint(boundary_value) }),
        (_, Value::Bytes(nested)) => mutate_message(nested, rng, mutate_bytes),
        (5..18, Value::Varint(number) | Value::Fixed64(number)) => *number = boundary_value,
        (_, Value::Varint(number) | Value::Fixed64(number)) => {
            *number = number.wrapping_add_signed(rng.random_range(-3..=3));
        }
    }
    bytes.clear();
    fields.iter().for_each(|field| encode_field(field, bytes));
}

fn decode_fields(mut bytes: &[u8]) -> Option<Vec<Field>> {
    let mut fields = Vec::new();
    while !bytes.is_empty() {
        let (tag, wire_type) = decode_key(&mut bytes).ok()?;
        let value = match wire_type {
            WireType::Varint => Value::Varint(decode_varint(&mut bytes).ok()?),
            WireType::SixtyFourBit => Value::Fixed64(u64::from_le_bytes(bytes.split_off(..8)?.try_into().ok()?)),
            WireType::LengthDelimited => {
                let length = decode_varint(&mut bytes).ok()? as usize;
                Value::Bytes(bytes.split_off(..length)?.to_vec())
            }
            _ => return None,
        };
        fields.push(Field { tag, value });
    }
    Some(fields)
}

fn encode_field(field: &Field, output: &mut Vec<u8>) {
    match &field.value {
        Value::Varint(number) => {
            encode_key(field.tag, WireType::Varint, output);
            encode_varint(*number, output);
        }
        Value::Fixed64(number) => prost::encoding::fixed64::encode(field.tag, number, output),
        Value::Bytes(bytes) => prost::encoding::bytes::encode(field.tag, bytes, output),
    }
}
