//! The recovery key, which adds a device to an account without the help of another device.

use std::fmt;
use std::str::FromStr;

use ruvo_protocol::AccountId;
use vodozemac::Ed25519SecretKey;
use zeroize::Zeroize;

use crate::crypto::backup::ReaderKey;
use crate::crypto::checksum::{append_checksum, strip_checksum};
use crate::crypto::sealing::derive_key;
use crate::store::Store;
use crate::{Error, Result};

const SIGNING_KEY_CONTEXT: &str = "ruvo recovery signing key v1";
const TEXT_PREFIX: &str = "ruvo-recovery-";
/// The stored secret of a new account whose app may not have received it.
const STATE_NAME: &str = "unconfirmed_recovery_secret";

/// An account's ID and its recovery secret. Whoever has it controls the account, and no device stores it.
#[derive(Clone)]
pub struct RecoveryKey {
    pub(crate) account_id: AccountId,
    pub(crate) secret: RecoverySecret,
    /// In a replacement, the key of the recovery record. That stays the first secret's, because every device has it.
    pub(crate) inherited_record_key: Option<[u8; 32]>,
}

/// The secret part of a [`RecoveryKey`]. It exists before the account ID, which depends on its public key.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct RecoverySecret(#[serde(with = "hex")] [u8; 32]);

impl Drop for RecoverySecret {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl RecoverySecret {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    pub fn load(store: &Store) -> Result<Option<Self>> {
        store.load_state(STATE_NAME)
    }

    pub fn save(&self, store: &Store) -> Result<()> {
        store.save_state(STATE_NAME, self)
    }

    pub fn delete(store: &Store) -> Result<()> {
        store.execute("DELETE FROM state WHERE name = ?", [STATE_NAME]).map(drop)
    }

    pub fn derive_signing_key(&self) -> Ed25519SecretKey {
        Ed25519SecretKey::from_slice(&derive_key(&self.0, SIGNING_KEY_CONTEXT))
    }

    /// Returns the key that opens the backup. Devices derive its public key from that of the signing key.
    pub fn derive_reader_key(&self) -> ReaderKey {
        ReaderKey::from_signing_seed(&derive_key(&self.0, SIGNING_KEY_CONTEXT))
    }

    pub fn derive_record_key(&self) -> [u8; 32] {
        derive_key(&self.0, "ruvo recovery record key v1")
    }
}

impl RecoveryKey {
    /// The account that the key recovers.
    pub fn account_id(&self) -> AccountId {
        self.account_id
    }

    pub(crate) fn derive_record_key(&self) -> [u8; 32] {
        self.inherited_record_key.unwrap_or_else(|| self.secret.derive_record_key())
    }

    fn encode(&self) -> Vec<u8> {
        let record_key = self.inherited_record_key.as_slice().as_flattened();
        append_checksum(&[&self.account_id.0[..], &self.secret.0, record_key].concat())
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (account_id, bytes) = strip_checksum(bytes)?.split_first_chunk()?;
        let (secret, record_key) = bytes.split_first_chunk()?;
        let inherited_record_key = if record_key.is_empty() { None } else { Some(record_key.try_into().ok()?) };
        Some(Self { account_id: AccountId(*account_id), secret: RecoverySecret(*secret), inherited_record_key })
    }
}

impl fmt::Display for RecoveryKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{TEXT_PREFIX}{}", hex::encode(self.encode()))
    }
}

impl fmt::Debug for RecoveryKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RecoveryKey").field("account_id", &self.account_id).finish_non_exhaustive()
    }
}

impl FromStr for RecoveryKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let bytes = text.trim().strip_prefix(TEXT_PREFIX).and_then(|text| hex::decode(text).ok());
        bytes.and_then(|bytes| Self::decode(&bytes)).ok_or(Error::InvalidRecoveryKey)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checksum_detects_a_mistyped_key() {
        for inherited_record_key in [None, Some([7; 32])] {
            let (account_id, secret) = (AccountId([0x11; 16]), RecoverySecret::generate());
            let text = RecoveryKey { account_id, secret, inherited_record_key }.to_string();
            assert_eq!(text.parse::<RecoveryKey>().unwrap().to_string(), text);
            assert!(text.replacen("11", "12", 1).parse::<RecoveryKey>().is_err());
        }
    }
}
