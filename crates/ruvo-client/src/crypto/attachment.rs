//! The chunks of an attachment. Each is sealed with ChaCha20-Poly1305 under the file's key, with its index as the nonce.
//!
//! The signed message has the hash of each chunk, which fixes their number, their order and their author.

use aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
#[cfg(not(target_family = "wasm"))]
use aws_lc_rs::aead;
#[cfg(target_family = "wasm")]
use ring::aead;
use sha2::{Digest, Sha256};

/// Encrypts the padded plaintext `chunk`, and appends its tag.
pub fn encrypt_chunk(key: &[u8; 32], index: usize, chunk: &mut Vec<u8>) {
    let result = build_cipher(key).seal_in_place_append_tag(build_nonce(index), Aad::empty(), chunk);
    result.expect("a chunk is below the cipher's limit on length");
}

/// Returns the padded plaintext, or `None` if `chunk` was not encrypted with `key` at `index`.
pub fn decrypt_chunk(key: &[u8; 32], index: usize, mut chunk: Vec<u8>) -> Option<Vec<u8>> {
    let length = build_cipher(key).open_in_place(build_nonce(index), Aad::empty(), &mut chunk).ok()?.len();
    chunk.truncate(length);
    Some(chunk)
}

pub fn hash_chunk(encrypted_chunk: &[u8]) -> [u8; 32] {
    Sha256::digest(encrypted_chunk).into()
}

fn build_cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("ChaCha20 takes 32 bytes"))
}

fn build_nonce(index: usize) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[NONCE_LEN - 8..].copy_from_slice(&(index as u64).to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use chacha20poly1305::aead::Aead;
    use chacha20poly1305::{ChaCha20Poly1305, KeyInit};

    use super::*;

    #[test]
    fn chunk_has_the_documented_format_and_opens_only_at_its_index() {
        let (key, mut chunk) = ([7; 32], b"Hello".to_vec());
        encrypt_chunk(&key, 258, &mut chunk);
        let nonce = [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2];
        assert_eq!(chunk, ChaCha20Poly1305::new(&key.into()).encrypt(&nonce.into(), &b"Hello"[..]).unwrap());
        assert_eq!(decrypt_chunk(&key, 257, chunk.clone()), None);
        assert_eq!(decrypt_chunk(&key, 258, chunk).unwrap(), b"Hello");
    }
}
