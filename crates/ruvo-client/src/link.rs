//! Link codes, and the record with which the approving device tells the new one its account.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use prost::Message;
use ruvo_protocol::wire::{DeviceKeys, Prekey};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceId, DeviceIndex};

use crate::crypto::checksum::{append_checksum, strip_checksum};
use crate::crypto::identity::{PublicKeys, verify_prekey};
use crate::crypto::sealing::{derive_key, seal_message, unseal_message};
use crate::profile::Membership;
use crate::{Error, Result, wire};

const TEXT_PREFIX: &str = "ruvo-link-";

/// A new device's public keys and a secret, which the user carries to an existing device, usually as a QR code.
#[derive(Clone)]
pub struct LinkCode {
    pub(crate) keys: PublicKeys,
    pub(crate) fallback_key: Prekey,
    pub(crate) secret: [u8; 32],
    pub(crate) expires_at_ms: u64,
}

impl LinkCode {
    /// How long a code can be approved.
    pub const LIFETIME: Duration = Duration::from_mins(15);

    /// The relay's time, in Unix milliseconds, from which the code cannot be approved.
    pub fn expires_at_ms(&self) -> u64 {
        self.expires_at_ms
    }

    /// The ID of the device that asks to be linked.
    pub fn device_id(&self) -> DeviceId {
        self.keys.device_id()
    }

    pub(crate) fn device_keys(&self) -> DeviceKeys {
        self.keys.to_wire()
    }

    /// The key of the link record on the relay. It selects a shard like an account ID.
    #[doc(hidden)]
    pub fn link_id(&self) -> Bytes {
        derive_key::<16>(&self.secret, "ruvo link id v1").to_vec().into()
    }

    pub(crate) fn seal_record(&self, membership: &Membership, epoch: Option<u64>, has_group_logs: bool) -> Bytes {
        let record = wire::LinkRecord {
            account_id: membership.address.account_id.to_bytes(),
            device_index: membership.address.device_index.0,
            recovery_record_key: membership.recovery_record_key.to_vec().into(),
            epoch,
            has_group_logs,
        };
        seal_message(&self.derive_record_key(), &record)
    }

    /// Returns the arguments of [`Self::seal_record`], or `None` unless the record's author knew this code.
    pub(crate) fn unseal_record(&self, sealed: &[u8]) -> Option<(Membership, Option<u64>, bool)> {
        let record: wire::LinkRecord = unseal_message(&self.derive_record_key(), sealed)?;
        let account_id = AccountId::try_from(&record.account_id[..]).ok()?;
        let membership = Membership {
            address: DeviceAddress { account_id, device_index: DeviceIndex(record.device_index) },
            recovery_record_key: record.recovery_record_key[..].try_into().ok()?,
        };
        Some((membership, record.epoch, record.has_group_logs))
    }

    fn derive_record_key(&self) -> [u8; 32] {
        derive_key(&self.secret, "ruvo link key v1")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let code = wire::LinkCode::decode(strip_checksum(bytes)?).ok()?;
        let keys = PublicKeys {
            signing_key: code.signing_key[..].try_into().ok()?,
            identity_key: code.identity_key[..].try_into().ok()?,
        };
        let fallback_key = Prekey { key: code.fallback_key, signature: code.fallback_key_signature };
        verify_prekey(&keys, &fallback_key)?;
        Some(Self { keys, fallback_key, secret: code.secret[..].try_into().ok()?, expires_at_ms: code.expires_at_ms })
    }
}

impl fmt::Display for LinkCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let keys = self.device_keys();
        let code = wire::LinkCode {
            signing_key: keys.signing_key,
            identity_key: keys.identity_key,
            fallback_key: self.fallback_key.key.clone(),
            fallback_key_signature: self.fallback_key.signature.clone(),
            secret: self.secret.to_vec().into(),
            expires_at_ms: self.expires_at_ms,
        };
        write!(formatter, "{TEXT_PREFIX}{}", URL_SAFE_NO_PAD.encode(append_checksum(&code.encode_to_vec())))
    }
}

impl fmt::Debug for LinkCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("LinkCode").field("device_id", &self.device_id()).finish_non_exhaustive()
    }
}

impl FromStr for LinkCode {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let bytes = text.trim().strip_prefix(TEXT_PREFIX).and_then(|text| URL_SAFE_NO_PAD.decode(text).ok());
        bytes.and_then(|bytes| Self::decode(&bytes)).ok_or(Error::InvalidLinkCode)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::identity::Identity;

    fn generate_code() -> LinkCode {
        let identity = Identity::generate(0);
        LinkCode {
            keys: identity.public_keys(),
            fallback_key: identity.sign_fallback_key(),
            secret: rand::random(),
            expires_at_ms: 1_000,
        }
    }

    #[test]
    fn only_the_holder_of_the_code_can_write_its_record() {
        let code = generate_code();
        let carried_code: LinkCode = format!(" {code}\r\n").parse().unwrap();
        let address = DeviceAddress { account_id: AccountId([1; 16]), device_index: DeviceIndex(2) };
        let membership = Membership { address, recovery_record_key: [3; 32] };

        assert_eq!(code.unseal_record(&carried_code.seal_record(&membership, None, true)).unwrap().0.address, address);
        let relay_guess = LinkCode { secret: [0; 32], ..code.clone() };
        assert!(code.unseal_record(&relay_guess.seal_record(&membership, None, true)).is_none());
    }

    #[test]
    fn every_typing_error_is_rejected() {
        let text = generate_code().to_string();
        for offset in 0..text.len() {
            for replacement in ["", "A", "_", "é"] {
                let mutated = [&text[..offset], replacement, &text[offset + 1..]].concat();
                assert!(mutated == text || mutated.parse::<LinkCode>().is_err(), "offset {offset}");
            }
        }
    }

    #[test]
    fn parse_rejects_truncated_codes_and_altered_keys() {
        let mut code = generate_code();
        let text = code.to_string();
        assert!(text[..text.len() - 4].parse::<LinkCode>().is_err());
        code.keys.identity_key[0] ^= 1;
        assert!(code.to_string().parse::<LinkCode>().is_err());
    }
}
