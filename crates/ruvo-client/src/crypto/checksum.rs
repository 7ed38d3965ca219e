//! Detects typing errors in the codes that users carry.

use sha2::{Digest, Sha256};

const CHECKSUM_BYTES: usize = 4;

/// Returns `payload`, followed by the first bytes of its SHA-256.
pub fn append_checksum(payload: &[u8]) -> Vec<u8> {
    [payload, &Sha256::digest(payload)[..CHECKSUM_BYTES]].concat()
}

/// Returns the payload of [`append_checksum`], or `None` if the checksum is wrong.
pub fn strip_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (payload, _) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
    (append_checksum(payload) == bytes).then_some(payload)
}
