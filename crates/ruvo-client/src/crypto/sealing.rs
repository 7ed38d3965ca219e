//! Symmetric encryption of the records that the relay stores for linking and recovery.

use bytes::Bytes;
use chacha20poly1305::XChaCha20Poly1305;
use chacha20poly1305::aead::{Aead, KeyInit};
use hkdf::Hkdf;
use prost::Message;
use sha2::Sha256;

const NONCE_BYTES: usize = 24;

/// Derives `N` bytes for the purpose that `context` names.
pub fn derive_key<const N: usize>(secret: &[u8; 32], context: &str) -> [u8; N] {
    let mut key = [0; N];
    Hkdf::<Sha256>::new(None, secret).expand(context.as_bytes(), &mut key).expect("N is within HKDF's output limit");
    key
}

/// Encrypts and authenticates `message` under a random nonce.
pub fn seal_message(key: &[u8; 32], message: &impl Message) -> Bytes {
    let nonce: [u8; NONCE_BYTES] = rand::random();
    let ciphertext = XChaCha20Poly1305::new(key.into())
        .encrypt(&nonce.into(), &message.encode_to_vec()[..])
        .expect("a record is within the cipher's length limit");
    [&nonce[..], &ciphertext].concat().into()
}

/// Returns the message if `sealed` was sealed with `key`.
pub fn unseal_message<M: Message + Default>(key: &[u8; 32], sealed: &[u8]) -> Option<M> {
    M::decode(&unseal_bytes(key, sealed)?[..]).ok()
}

/// Like [`unseal_message`], without decoding.
pub fn unseal_bytes(key: &[u8; 32], sealed: &[u8]) -> Option<Vec<u8>> {
    let (nonce, ciphertext) = sealed.split_first_chunk::<NONCE_BYTES>()?;
    XChaCha20Poly1305::new(key.into()).decrypt(nonce.into(), ciphertext).ok()
}
