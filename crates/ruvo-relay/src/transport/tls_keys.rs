//! The traffic keys of an established connection, and their updates (RFC 8446, sections 7.2 and 7.3).
//!
//! rustls's `KernelConnection` can derive them too, but takes 896 bytes, mostly for QUIC. The two secrets take 96.
//! rustls reveals them only to a [`KeyLog`]. See `journal/short-logins.md`.

use aws_lc_rs::aead::{self, LessSafeKey, NONCE_LEN, UnboundKey};
use aws_lc_rs::hkdf::{self, KeyType, Prk};
use parking_lot::Mutex;
use rustls::crypto::cipher::{Iv, Nonce};
use rustls::{ConnectionTrafficSecrets, KeyLog};
use zeroize::Zeroizing;

/// The updates that rustls may have made before it handed over the keys.
const MAX_EARLIER_UPDATE_COUNT: usize = 64;
/// The key log's labels of the client's and the server's first secret.
const SECRET_LABELS: [&str; 2] = ["CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"];

/// One direction's secret, padded to the length of a SHA-384 hash.
pub type TrafficSecret = Zeroizing<[u8; 48]>;

/// Receives the secrets of one handshake.
#[derive(Default)]
pub struct SecretRecorder(Mutex<[Option<TrafficSecret>; 2]>);

/// The key and the next record number of one direction.
pub struct TrafficKey {
    pub sequence: u64,
    cipher: Cipher,
    /// Padded to the length of the longest key.
    key: Zeroizing<[u8; 32]>,
    iv: [u8; NONCE_LEN],
}

#[derive(Clone, Copy)]
enum Cipher {
    Aes128Gcm,
    Aes256Gcm,
    Chacha20Poly1305,
}

struct OutputLength(usize);

impl SecretRecorder {
    /// Returns the client's and the server's secret, if the handshake has derived them.
    pub fn take_secrets(&self) -> Option<[TrafficSecret; 2]> {
        let [client_secret, server_secret] = std::mem::take(&mut *self.0.lock());
        Some([client_secret?, server_secret?])
    }
}

impl KeyLog for SecretRecorder {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        if let Some(index) = SECRET_LABELS.iter().position(|&it| it == label) {
            self.0.lock()[index].insert(Zeroizing::new([0; _]))[..secret.len()].copy_from_slice(secret);
        }
    }
}

impl std::fmt::Debug for SecretRecorder {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("SecretRecorder").finish_non_exhaustive()
    }
}

impl From<(u64, ConnectionTrafficSecrets)> for TrafficKey {
    fn from((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let (cipher, key_bytes, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (Cipher::Aes128Gcm, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (Cipher::Aes256Gcm, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (Cipher::Chacha20Poly1305, key, iv),
            _ => unreachable!("the provider has no other TLS 1.3 cipher suite"),
        };
        let mut key = Zeroizing::new([0; _]);
        key[..cipher.algorithm().key_len()].copy_from_slice(key_bytes.as_ref());
        Self { sequence, cipher, key, iv: iv.as_ref().try_into().expect("an IV has the length of a nonce") }
    }
}

impl TrafficKey {
    pub fn expand(&self) -> LessSafeKey {
        let algorithm = self.cipher.algorithm();
        LessSafeKey::new(
            UnboundKey::new(algorithm, &self.key[..algorithm.key_len()]).expect("the length is the algorithm's"),
        )
    }

    pub fn take_nonce(&mut self) -> aead::Nonce {
        let nonce = Nonce::new(&Iv::new(self.iv), self.sequence);
        self.sequence += 1;
        aead::Nonce::assume_unique_for_key(nonce.0)
    }

    /// Replaces this key and `secret` by the next ones. `secret` is that of this key or of an earlier one.
    pub fn update(&mut self, secret: &mut TrafficSecret) -> Result<(), rustls::Error> {
        for _ in 0..=MAX_EARLIER_UPDATE_COUNT {
            let is_current = self.cipher.derive_key(secret).iv == self.iv;
            *secret = self.cipher.expand_label(secret, "traffic upd", self.cipher.hkdf().len());
            if is_current {
                *self = self.cipher.derive_key(secret);
                return Ok(());
            }
        }
        Err(rustls::PeerMisbehaved::TooManyKeyUpdateRequests.into())
    }
}

impl Cipher {
    fn algorithm(self) -> &'static aead::Algorithm {
        match self {
            Self::Aes128Gcm => &aead::AES_128_GCM,
            Self::Aes256Gcm => &aead::AES_256_GCM,
            Self::Chacha20Poly1305 => &aead::CHACHA20_POLY1305,
        }
    }

    fn hkdf(self) -> hkdf::Algorithm {
        if matches!(self, Self::Aes256Gcm) { hkdf::HKDF_SHA384 } else { hkdf::HKDF_SHA256 }
    }

    fn derive_key(self, secret: &TrafficSecret) -> TrafficKey {
        let key = self.expand_label(secret, "key", self.algorithm().key_len());
        TrafficKey { sequence: 0, cipher: self, key, iv: *self.expand_label(secret, "iv", NONCE_LEN) }
    }

    /// Returns HKDF-Expand-Label with an empty context in the first `length` bytes.
    fn expand_label<const N: usize>(self, secret: &TrafficSecret, label: &str, length: usize) -> Zeroizing<[u8; N]> {
        const LABEL_PREFIX: &[u8] = b"tls13 ";
        let lengths = [0, length as u8, (LABEL_PREFIX.len() + label.len()) as u8];
        let mut output = Zeroizing::new([0; N]);
        Prk::new_less_safe(self.hkdf(), &secret[..self.hkdf().len()])
            .expand(&[&lengths, LABEL_PREFIX, label.as_bytes(), &[0]], OutputLength(length))
            .and_then(|material| material.fill(&mut output[..length]))
            .expect("the length is at most that of one hash");
        output
    }
}

impl KeyType for OutputLength {
    fn len(&self) -> usize {
        self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn update_skips_the_updates_that_preceded_the_handover() {
        let first_secret = TrafficSecret::new([7; _]);
        let (mut key, mut secret) = (Cipher::Aes256Gcm.derive_key(&first_secret), first_secret.clone());
        for update_count in 0..=MAX_EARLIER_UPDATE_COUNT + 1 {
            let (mut late_key, mut late_secret) = (Cipher::Aes256Gcm.derive_key(&secret), first_secret.clone());
            key.update(&mut secret).unwrap();
            let result = late_key.update(&mut late_secret).map(|()| (late_key.key, late_secret));
            let expected_result = (update_count <= MAX_EARLIER_UPDATE_COUNT).then(|| (key.key.clone(), secret.clone()));
            assert_eq!(result.ok(), expected_result);
        }
    }
}
