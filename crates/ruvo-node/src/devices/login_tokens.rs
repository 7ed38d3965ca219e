//! Login tokens, which replace the signature of a challenge when a device returns to the same node.
//!
//! A token states that this node has verified a signature with one signing key. It grants nothing by itself: the login
//! still compares that key with the account's current record, after the same read-index check as a signed login.
//! The HMAC keys exist only in the node's memory. See `journal/short-logins.md`.

use std::time::{Duration, Instant};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hmac;
use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use ruvo_protocol::DeviceAddress;

/// A key issues tokens for this long, and verifies them for twice as long.
const KEY_ROTATION_INTERVAL: Duration = Duration::from_secs(60 * 60);
/// The ChaCha stream of the keys. The node's nonces and IDs, which it publishes, are from stream 0.
const KEY_STREAM: u64 = 1;
/// A token is the signing key, followed by this prefix of the HMAC.
const TAG_BYTES: usize = 16;

/// Whose logins a token authenticates.
#[derive(Clone, Copy)]
pub struct TokenSubject {
    pub device: DeviceAddress,
    pub incarnation: u64,
}

/// The HMAC keys of one node, with their creation times, newest first.
pub struct LoginTokens {
    rng: ChaCha12Rng,
    keys: Vec<(Instant, hmac::Key)>,
}

impl LoginTokens {
    /// `node_rng` must have a secret seed.
    pub fn new(node_rng: &ChaCha12Rng) -> Self {
        let mut rng = ChaCha12Rng::from_seed(node_rng.get_seed());
        rng.set_stream(KEY_STREAM);
        Self { rng, keys: Vec::new() }
    }

    /// Returns a token for `subject`, which has signed a challenge with `signing_key`.
    pub fn issue_token(&mut self, subject: TokenSubject, signing_key: &[u8; 32], now: Instant) -> Bytes {
        if self.keys.first().is_none_or(|&(created_at, _)| now >= created_at + KEY_ROTATION_INTERVAL) {
            self.keys.truncate(1);
            self.keys.insert(0, (now, hmac::Key::new(hmac::HMAC_SHA256, &self.rng.random::<[u8; 32]>())));
        }
        [signing_key, &compute_tag(&self.keys[0].1, subject, signing_key)[..]].concat().into()
    }

    /// Returns the signing key in `token`, if this node has issued that to `subject` and it has not expired.
    pub fn verify_token(&self, token: &[u8], subject: TokenSubject, now: Instant) -> Option<[u8; 32]> {
        let (signing_key, tag) = token.split_first_chunk()?;
        let mut valid_keys = self.keys.iter().filter(|&&(created_at, _)| now < created_at + 2 * KEY_ROTATION_INTERVAL);
        valid_keys
            .any(|(_, key)| verify_slices_are_equal(&compute_tag(key, subject, signing_key), tag).is_ok())
            .then_some(*signing_key)
    }
}

fn compute_tag(key: &hmac::Key, subject: TokenSubject, signing_key: &[u8; 32]) -> [u8; TAG_BYTES] {
    let mut context = hmac::Context::with_key(key);
    context.update(&subject.device.account_id.0);
    context.update(&subject.device.device_index.0.to_be_bytes());
    context.update(&subject.incarnation.to_be_bytes());
    context.update(signing_key);
    *context.sign().as_ref().first_chunk().expect("an HMAC-SHA256 tag has 32 bytes")
}

#[cfg(test)]
mod tests {
    use ruvo_protocol::{AccountId, DeviceIndex};

    use super::*;

    const SIGNING_KEY: [u8; 32] = [9; 32];

    fn build_subject(account_byte: u8, device_index: u32, incarnation: u64) -> TokenSubject {
        let device =
            DeviceAddress { account_id: AccountId([account_byte; 16]), device_index: DeviceIndex(device_index) };
        TokenSubject { device, incarnation }
    }

    #[test]
    fn token_is_valid_only_unchanged_for_its_subject_and_node() {
        let (now, subject) = (Instant::now(), build_subject(1, 1, 1));
        let [mut tokens, mut other_tokens] = [1, 2].map(|seed| LoginTokens::new(&ChaCha12Rng::seed_from_u64(seed)));
        let token = tokens.issue_token(subject, &SIGNING_KEY, now);
        assert_eq!(tokens.verify_token(&token, subject, now), Some(SIGNING_KEY));

        for other_subject in [build_subject(2, 1, 1), build_subject(1, 0, 1), build_subject(1, 1, 2)] {
            assert_eq!(tokens.verify_token(&token, other_subject, now), None);
        }
        for index in 0..token.len() {
            let mut changed_token = token.to_vec();
            changed_token[index] ^= 1;
            assert_eq!(tokens.verify_token(&changed_token, subject, now), None, "byte {index}");
            assert_eq!(tokens.verify_token(&token[..index], subject, now), None, "length {index}");
        }
        assert_eq!(tokens.verify_token(&[&token[..], &[0]].concat(), subject, now), None);
        other_tokens.issue_token(subject, &SIGNING_KEY, now);
        assert_eq!(other_tokens.verify_token(&token, subject, now), None);
    }

    #[test]
    fn token_outlasts_one_rotation_and_expires_with_or_without_another() {
        let (start, subject) = (Instant::now(), build_subject(1, 1, 1));
        let [rotation_time, expiry_time] = [1, 2].map(|count| start + count * KEY_ROTATION_INTERVAL);
        let mut tokens = LoginTokens::new(&ChaCha12Rng::seed_from_u64(1));
        let first_token = tokens.issue_token(subject, &SIGNING_KEY, start);
        let second_token = tokens.issue_token(subject, &SIGNING_KEY, rotation_time);
        assert_ne!(first_token, second_token);
        assert!(tokens.verify_token(&first_token, subject, expiry_time - Duration::from_secs(1)).is_some());
        assert!(tokens.verify_token(&first_token, subject, expiry_time).is_none());

        tokens.issue_token(subject, &SIGNING_KEY, expiry_time);
        assert!(tokens.verify_token(&first_token, subject, expiry_time).is_none());
        assert!(tokens.verify_token(&second_token, subject, expiry_time).is_some());
    }
}
