//! A header in its payload file: one byte with the signature's length, the signature, the encoded header and a CRC-32.

use bytes::Bytes;
use ruvo_history::Header;

/// Set in the first byte of an item that has a checksum. Those that format 5 wrote have none.
const CHECKSUM_FLAG: u8 = 0x80;

/// Calls `append` with the parts of the item.
pub fn encode_header<T>(header: &Header, append: impl FnOnce(&[&[u8]]) -> T) -> T {
    let prefix = [header.signature.len() as u8 | CHECKSUM_FLAG];
    let mut hasher = crc32fast::Hasher::new();
    [&prefix[..], &header.signature, &header.encoded].into_iter().for_each(|part| hasher.update(part));
    append(&[&prefix, &header.signature, &header.encoded, &hasher.finalize().to_le_bytes()])
}

pub fn has_checksum(item: &[u8]) -> bool {
    item.first().is_some_and(|prefix| prefix & CHECKSUM_FLAG != 0)
}

/// Returns `None` if `item` is damaged.
pub fn decode_header(mut item: Bytes) -> Option<Header> {
    let prefix = *item.first()?;
    if has_checksum(&item) {
        let (text, checksum) = item.split_last_chunk()?;
        if crc32fast::hash(text) != u32::from_le_bytes(*checksum) {
            return None;
        }
        item.truncate(text.len());
    }
    let signature_end = Some(1 + usize::from(prefix & !CHECKSUM_FLAG)).filter(|end| *end <= item.len())?;
    Header::decode(item.slice(signature_end..), item.slice(1..signature_end)).ok()
}
