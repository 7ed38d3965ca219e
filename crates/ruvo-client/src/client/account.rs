//! What the relay does for the account: push wake-ups, blocking, and deletion.

use std::time::Duration;

use futures_util::TryFutureExt;
use ruvo_history::{Change, Draft};
use ruvo_protocol::wire::{DeleteAccount, ListBlockedAccounts, SetBlocked, SetPushToken, request, response};
use ruvo_protocol::{AccountId, Now};

use super::connection::Call;
use super::runtime::await_with_timeout;
use super::{Client, Deadline};
use crate::device::Device;
use crate::{Error, Result, TimeoutCause};

/// How often a deletion checks whether the wait for answers has timed out, which causes no event.
const GROUP_POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    /// Replaces or removes the token by which the operator's push gateway wakes this device: up to 2 KiB. Call it
    /// at each start of the app, since the relay forgets a token that the gateway reports as invalid.
    pub async fn set_push_token_async(&self, token: Option<&str>, timeout: impl Into<Deadline>) -> Result<()> {
        let request = request::Kind::SetPushToken(SetPushToken { token: token.unwrap_or_default().to_owned() });
        self.send_request(request, &timeout.into()).await.map(drop)
    }

    /// Makes the relay withhold everything that `account_id` sends from all devices of this account, without telling
    /// the sender, or ends that. What was withheld can still arrive by sync: from another member of a group at any time,
    /// and from the sender afterwards.
    pub async fn set_blocked_async(
        &self,
        account_id: AccountId,
        is_blocked: bool,
        timeout: impl Into<Deadline>,
    ) -> Result<()> {
        let request =
            SetBlocked { account_id: account_id.to_bytes(), is_blocked, original_time_ms: 0, returns_time: true };
        let deadline = &timeout.into();
        if !is_blocked {
            // A block whose call has timed out may be in effect, and this is the last chance to open its gap.
            self.change_device(Device::invalidate_blocks)?;
            // The repetition of a lost block would follow the unblock, which the relay would not log for other devices.
            self.wait_for_call(Call::CurrentBlocks, deadline).await?;
        }
        let time_ms = match self.send_request(request::Kind::SetBlocked(request), deadline).await? {
            Some(response::Kind::BlockTimeMs(time_ms)) => Some(time_ms),
            _ => None,
        };
        self.change_device(|device| device.record_block_change(account_id, is_blocked, time_ms))
    }

    /// Returns the accounts that this account blocks, ascending.
    pub async fn list_blocked_accounts_async(&self, timeout: impl Into<Deadline>) -> Result<Vec<AccountId>> {
        let request = request::Kind::ListBlockedAccounts(ListBlockedAccounts {});
        let deadline = &timeout.into();
        self.wait_for_call(Call::CurrentBlocks, deadline).await?;
        let account_ids = match self.send_request(request, deadline).await? {
            Some(response::Kind::BlockedAccounts(blocked)) => {
                blocked.account_ids.iter().map(|account_id| account_id[..].try_into().ok()).collect()
            }
            _ => None,
        };
        account_ids.ok_or(Error::InvalidResponse { name: "list of blocked accounts" })
    }

    /// Deletes the account from the relay for good; the recovery key cannot undo it. Its devices then fail with
    /// [`Error::AccountDeleted`], and keep their directories until the app removes them. The call may be repeated.
    /// While it runs, creating an operation fails with [`Error::Retiring`].
    ///
    /// It first empties the outbox. It then leaves all groups, so that each
    /// keeps an admin. While a gap may hide a group, as on a new device, it waits for the devices that it has asked, for up
    /// to an hour across calls. After an error, the account may have left its groups.
    pub async fn delete_account_async(&self, timeout: impl Into<Deadline>) -> Result<()> {
        let (request, deadline) = (request::Kind::DeleteAccount(DeleteAccount {}), &timeout.into());
        self.retire_device(deadline, Error::AccountDeleted, async {
            match self.leave_all_groups(deadline).and_then(|()| self.send_request(request, deadline)).await {
                Ok(_) | Err(Error::AccountDeleted) => {}
                Err(error) => return Err(error),
            }
            // The deletion has taken effect, even if the store is full.
            if let Err(error) = self.change_device(Device::record_account_deletion) {
                tracing::warn!(%error, "cannot store that the account is deleted");
            }
            Ok(())
        })
        .await
    }

    /// Syncs until no answer is awaited that may reveal a group of the account.
    async fn wait_for_groups(&self, deadline: &Deadline) -> Result<()> {
        let events = self.subscribe();
        self.sync_async(deadline).await?;
        while self.change_device(Device::search_hidden_groups)? {
            await_with_timeout(deadline.compute_sleep_time().min(GROUP_POLL_INTERVAL), events.next_event()).await;
            while events.take_event().is_some() {}
            if deadline.has_passed() {
                return Err(deadline.build_error(Some(TimeoutCause::HiddenGroups)));
            }
            self.sync_async(deadline).await?;
        }
        Ok(())
    }

    async fn leave_all_groups(&self, deadline: &Deadline) -> Result<()> {
        self.wait_for_groups(deadline).await?;
        self.wait_for_operations(Call::EmptyOutbox, None, deadline).await?;
        let account_id = self.account_id();
        for id in self.list_conversations()?.into_iter().map(|conversation| conversation.id) {
            if id.is_group() && self.list_members(id)?.iter().any(|member| member.account_id == account_id) {
                // `submit` refuses operations during the deletion.
                let draft = Draft::Change { conversation_id: id, change: Change::RemoveMembers(vec![account_id]) };
                self.change_device(|device| device.submit([draft.clone()], Now::read_system_clocks().wall_time_ms))?;
            }
        }
        self.wait_for_operations(Call::EmptyOutbox, None, deadline).await
    }
}
