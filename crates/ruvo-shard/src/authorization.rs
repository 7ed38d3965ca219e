//! Whether the login that made a request still speaks for its account when the shard executes it.

use ruvo_protocol::wire::{Error, ErrorCode};
use ruvo_protocol::{AccountId, DeviceAddress};

use crate::Shard;
use crate::format::{Fence, KeyRecord};
use crate::identity::RequestError::Storage;
use crate::identity::RequestResult;
use crate::keys::Table;

impl Shard {
    pub(crate) fn refuse_inactive_account(&mut self, account_id: AccountId) -> RequestResult<()> {
        let account = self.accounts.get(account_id).map_err(Storage)?;
        Ok(account.map_or(Ok(()), |account| account.require_active(account_id))?)
    }

    /// Fails if the request was overtaken by a revocation, a newer incarnation or another recovery key.
    pub(crate) fn authorize_origin(&mut self, origin: DeviceAddress, incarnation: u64) -> RequestResult<()> {
        let account = self.accounts.get(origin.account_id).map_err(Storage)?;
        let account = account.ok_or_else(|| build_unknown_account_error(origin.account_id))?;
        match account.find_device(origin.device_index).map(|device| device.sends.incarnation) {
            Some(current) if current == incarnation => Ok(()),
            Some(current) => Err(build_superseded_error(current).into()),
            None if origin.device_index.0 != 0 => Err(build_revoked_error(origin).into()),
            None => match self.read_recovery_key(origin.account_id).map_err(Storage)? {
                Some(key) if derive_recovery_incarnation(&key) == incarnation => Ok(()),
                _ => Err(build_replaced_key_error().into()),
            },
        }
    }

    /// Records `request_id` as the last change of `origin`, or fails with `UNAVAILABLE` if it is not the latest.
    pub(crate) fn advance_fence(
        &mut self,
        origin: DeviceAddress,
        incarnation: u64,
        fence: Fence,
        request_id: u64,
    ) -> RequestResult<()> {
        self.authorize_origin(origin, incarnation)?;
        let key = Table::Keys.build_device_key(origin);
        let record: KeyRecord = self.records.get(&key).map_err(Storage)?.unwrap_or_default();
        let is_latest = if record.change_login_id == fence.login_id {
            request_id > record.change_request_id
        } else {
            record.change_login_id == fence.replaced_login_id
        };
        if !is_latest {
            return Err(Error::new(ErrorCode::Unavailable, "another change of the device overtook this one").into());
        }
        self.records.put(key, &KeyRecord { change_login_id: fence.login_id, change_request_id: request_id, ..record });
        Ok(())
    }
}

/// Returns the `Origin.incarnation` of a login with `recovery_key`. The holder of an old key cannot predict the next.
pub fn derive_recovery_incarnation(recovery_key: &[u8; 32]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| recovery_key[index]))
}

/// The error for an account that does not exist.
pub fn build_unknown_account_error(account_id: AccountId) -> Error {
    Error::new(ErrorCode::UnknownAccount, format!("account {account_id} does not exist"))
}

/// The error for a device that is not active.
pub fn build_revoked_error(device: DeviceAddress) -> Error {
    Error::new(ErrorCode::DeviceRevoked, format!("device {device} was revoked"))
}

/// The error for an incarnation that `current_incarnation` replaced.
pub fn build_superseded_error(current_incarnation: u64) -> Error {
    Error { current_incarnation, ..Error::new(ErrorCode::DeviceSuperseded, "another copy of this device took over") }
}

/// The error for a recovery login whose key is no longer the account's.
pub fn build_replaced_key_error() -> Error {
    Error::new(ErrorCode::PermissionDenied, "the login's recovery key was replaced")
}
