//! What the relay does for the account: push wake-ups, blocking, and deletion.

use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{DeleteAccount, ListBlockedAccounts, SetBlocked, SetPushToken, request, response};

use super::connection::Call;
use super::{Client, Deadline};
use crate::{Error, Result};

impl Client {
    /// Replaces or removes the token by which the operator's push gateway wakes this device: up to 512 bytes. Call it
    /// at each start of the app, since the relay forgets a token that the gateway reports as invalid.
    pub fn set_push_token(&self, token: Option<&str>, timeout: impl Into<Deadline>) -> Result<()> {
        let request = request::Kind::SetPushToken(SetPushToken { token: token.unwrap_or_default().to_owned() });
        self.send_request(request, &timeout.into()).map(drop)
    }

    /// Makes the relay withhold everything that `account_id` sends from all devices of this account, without telling
    /// the sender, or ends that. What was withheld can still arrive by sync: from another member of a group at any time,
    /// and from the sender afterwards.
    pub fn set_blocked(&self, account_id: AccountId, is_blocked: bool, timeout: impl Into<Deadline>) -> Result<()> {
        let request = request::Kind::SetBlocked(SetBlocked { account_id: account_id.to_bytes(), is_blocked });
        self.send_request(request, &timeout.into())?;
        self.change_device(|device| device.record_block_change(account_id, is_blocked))
    }

    /// Returns the accounts that this account blocks, ascending.
    pub fn list_blocked_accounts(&self, timeout: impl Into<Deadline>) -> Result<Vec<AccountId>> {
        let request = request::Kind::ListBlockedAccounts(ListBlockedAccounts {});
        let account_ids = match self.send_request(request, &timeout.into())? {
            Some(response::Kind::BlockedAccounts(blocked)) => {
                blocked.account_ids.iter().map(|account_id| account_id[..].try_into().ok()).collect()
            }
            _ => None,
        };
        account_ids.ok_or(Error::InvalidResponse { name: "list of blocked accounts" })
    }

    /// Deletes the account from the relay for good; the recovery key cannot undo it. Its devices then fail with
    /// [`Error::AccountDeleted`], and keep their directories until the app removes them. The call may be repeated.
    ///
    /// It first waits until this device's outbox is empty, so release or cancel held operations.
    pub fn delete_account(&self, timeout: impl Into<Deadline>) -> Result<()> {
        let deadline = &timeout.into();
        let upload = self.wait_for_operations(Call::EmptyOutbox, None, deadline);
        match upload.and_then(|()| self.send_request(request::Kind::DeleteAccount(DeleteAccount {}), deadline)) {
            Ok(_) | Err(Error::AccountDeleted) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
