//! Removes the damaged batches of a fjall 3.1 journal. fjall itself stops at the first one.

use bytes::Buf;

const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
const END_MAGIC: &[u8] = b"FJL\x03";
/// An item's value type, compression and keyspace.
const ITEM_PREFIX_BYTES: usize = 10;

/// Returns the valid batches before the first damage, and those after the last. `journal` has no trailing zeros.
///
/// A value, which a user controls, may look like a batch. But the rest of its own batch follows it, so only real batches
/// continue without a gap to the end.
pub(super) fn select_valid_batches(journal: &[u8]) -> [&[u8]; 2] {
    let damaged_part = skip_valid_batches(journal);
    let mut rest = damaged_part;
    loop {
        match skip_valid_batches(rest) {
            [] => return [&journal[..journal.len() - damaged_part.len()], rest],
            [_, remainder @ ..] => rest = remainder,
        }
    }
}

fn skip_valid_batches(mut input: &[u8]) -> &[u8] {
    while let Some(rest) = skip_batch(input) {
        input = rest;
    }
    input
}

fn skip_batch(input: &[u8]) -> Option<&[u8]> {
    let mut input = input.strip_prefix(&[START_TAG])?;
    let (item_count, _sequence_number) = (input.try_get_u32_le().ok()?, input.try_get_u64_le().ok()?);
    let items = input;
    for _ in 0..item_count {
        input = input.strip_prefix(&[ITEM_TAG])?.get(ITEM_PREFIX_BYTES..)?;
        let (key_length, _) = (input.try_get_u16_le().ok()?, input.try_get_u32_le().ok()?);
        let value_length = input.try_get_u32_le().ok()?;
        input = input.get(usize::from(key_length) + value_length as usize..)?;
    }
    let items = &items[..items.len() - input.len()];
    input = input.strip_prefix(&[END_TAG])?;
    let checksum = input.try_get_u64_le().ok()?;
    input.strip_prefix(END_MAGIC).filter(|_| xxhash_rust::xxh3::xxh3_64(items) == checksum)
}
