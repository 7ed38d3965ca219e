//! Tells a wrong key from a damaged first page and a failed read, which SQLCipher reports alike.
//!
//! Its verdict depends on the salt and on every byte of the first page. Decrypting a block of AES-CBC needs only the key
//! and the preceding block, so the text of the schema on any other page proves the key.

use aes::Aes256;
use cipher::{Block, BlockModeDecrypt, KeyIvInit};
use rusqlite::Connection;
use zeroize::Zeroizing;

use super::StoreKey;
use super::page_checksums::read_raw_bytes;
use crate::Result;

const SCHEMA_TEXT: &[u8] = b"CREATE TABLE";
const CHUNK_BYTES: usize = 64 << 10;
/// The schema is created before any row, and an empty store is smaller than this many chunks.
const SEARCHED_CHUNK_COUNT: usize = 16;

/// Whether `key`, or the lack of one, reveals the schema in the database file of `connection`.
pub(super) fn is_schema_readable(connection: &Connection, key: Option<&StoreKey>) -> Result<bool> {
    let mut chunk = Zeroizing::new(vec![0; CHUNK_BYTES]);
    for chunk_index in 0..SEARCHED_CHUNK_COUNT {
        read_raw_bytes(connection, &mut chunk, (chunk_index * CHUNK_BYTES) as i64)?;
        if let Some(key) = key {
            let (blocks, _) = Block::<Aes256>::slice_as_chunks_mut(&mut chunk);
            cbc::Decryptor::<Aes256>::new(&key.to_bytes().into(), &Default::default()).decrypt_blocks(blocks);
        }
        if chunk.windows(SCHEMA_TEXT.len()).any(|window| window == SCHEMA_TEXT) {
            return Ok(true);
        }
    }
    Ok(false)
}
