//! Signing, hashing and decoding one entry.

use bytes::Bytes;
use prost::Message;
use sha2::{Digest, Sha256};

use super::GroupError;
use crate::limits::{MAX_GROUP_CHANGE_BYTES, MAX_KEY_PROOF_LENGTH};
use crate::wire::group_change::Action;
use crate::wire::{DeviceListEntry, GroupChange, GroupEntry, GroupPosition};
use crate::{AccountId, DeviceAddress, DeviceIndex, Schema, verify_signature};

const HASH_CONTEXT: &[u8] = b"ruvo group log v1";
const SIGNATURE_CONTEXT: &[u8] = b"ruvo group change v1";
const MAX_CHANGE_ID_BYTES: usize = 16;
/// The nested messages of a `GroupChange` that can repeat.
const GROUP_CHANGE: Schema = Schema(&[(6, Schema::LEAF), (15, Schema(&[(2, Schema::LEAF)]))]);
/// Two key proofs, and the `RepeatRemoval` that has the second.
const MAX_NESTED_MESSAGE_COUNT: usize = 2 * MAX_KEY_PROOF_LENGTH + 1;

/// The device that signs a change.
#[derive(Clone, Copy, Debug)]
pub struct GroupAuthor<'a> {
    /// Its account and index.
    pub device: DeviceAddress,
    /// Its Ed25519 public key.
    pub signing_key: [u8; 32],
    /// Its account's whole device list, from the first entry.
    pub device_list_entries: &'a [DeviceListEntry],
}

impl GroupChange {
    /// Builds the entry. `sign_text` returns the Ed25519 signature of its argument by `signing_key`.
    pub fn sign(&self, sign_text: impl FnOnce(&[u8]) -> [u8; 64]) -> GroupEntry {
        let change = self.encode_to_vec();
        let signature = sign_text(&[SIGNATURE_CONTEXT, &change].concat());
        GroupEntry { change: change.into(), signature: Bytes::copy_from_slice(&signature) }
    }

    /// Returns the device that the change names as its author.
    pub fn parse_author(&self) -> Result<DeviceAddress, GroupError> {
        let account_id = parse_account_id(&self.author_account_id)?;
        Ok(DeviceAddress { account_id, device_index: DeviceIndex(self.author_device_index) })
    }

    /// Returns the lost change that this one repeats, without verifying it.
    pub fn decode_repeated_change(&self) -> Result<Option<Self>, GroupError> {
        let Some(Action::RepeatRemoval(repeat)) = &self.action else { return Ok(None) };
        repeat.entry.clone().unwrap_or_default().decode_change().map(Some)
    }

    /// The version of the log that the author knew.
    pub fn base_version(&self) -> u64 {
        self.base.as_ref().map_or(0, |base| base.version)
    }
}

impl GroupEntry {
    /// Decodes the change in bounded memory, without verifying it.
    pub fn decode_change(&self) -> Result<GroupChange, GroupError> {
        let undecodable = GroupError::Malformed { reason: "change is not a GroupChange" };
        check_limit("group change size", self.change.len(), MAX_GROUP_CHANGE_BYTES)?;
        let message_count = GROUP_CHANGE.count_messages(&self.change).ok_or(undecodable.clone())?;
        check_limit("nested message count", message_count, MAX_NESTED_MESSAGE_COUNT)?;
        let change = GroupChange::decode(self.change.clone()).map_err(|_| undecodable)?;
        check_limit("key_proof length", change.key_proof.len(), MAX_KEY_PROOF_LENGTH)?;
        if let Some(Action::RepeatRemoval(repeat)) = &change.action {
            check_limit("key_proof length", repeat.key_proof.len(), MAX_KEY_PROOF_LENGTH)?;
        }
        check_limit("change_id size", change.change_id.len(), MAX_CHANGE_ID_BYTES)?;
        Ok(change)
    }

    /// Returns the position that the log has once this entry has followed `previous`.
    pub fn compute_position(&self, previous: &GroupPosition) -> GroupPosition {
        let previous_hash: &[u8] = if previous.version == 0 { &[0; 32] } else { &previous.hash };
        let hash = Sha256::new().chain_update(HASH_CONTEXT).chain_update(previous_hash).chain_update(&self.change);
        GroupPosition { version: previous.version.saturating_add(1), hash: Bytes::copy_from_slice(&hash.finalize()) }
    }

    pub(super) fn verify_signature(&self, signing_key: &[u8]) -> Result<(), GroupError> {
        let text = [SIGNATURE_CONTEXT, &self.change].concat();
        let is_valid = signing_key.try_into().is_ok_and(|key| verify_signature(key, &text, &self.signature));
        if is_valid { Ok(()) } else { Err(GroupError::InvalidSignature) }
    }
}

/// Returns a list of accounts as a field of a change.
pub fn encode_account_ids(account_ids: impl IntoIterator<Item = AccountId>) -> Bytes {
    account_ids.into_iter().flat_map(|account_id| account_id.0).collect()
}

/// Returns the accounts in a field of a change.
pub fn decode_account_ids(bytes: &[u8]) -> Result<Vec<AccountId>, GroupError> {
    match bytes.as_chunks() {
        (account_ids, []) => Ok(account_ids.iter().copied().map(AccountId).collect()),
        _ => Err(GroupError::Malformed { reason: "the size of a list of accounts is not a multiple of 16 bytes" }),
    }
}

pub(super) fn parse_account_id(bytes: &[u8]) -> Result<AccountId, GroupError> {
    bytes.try_into().map_err(|_| GroupError::Malformed { reason: "an account ID does not have 16 bytes" })
}

fn check_limit(name: &'static str, value: usize, limit: usize) -> Result<(), GroupError> {
    if value > limit { Err(GroupError::LimitExceeded { name, value, limit }) } else { Ok(()) }
}
