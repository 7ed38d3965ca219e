//! What the relay does for the account: push wake-ups, blocking, and deletion.

use ruvo_client::{self as sdk, AccountId};

use crate::client::Client;
use crate::error::Result;
use crate::scalars::Timeout;

#[uniffi::export]
impl Client {
    /// Replaces or removes the token by which the operator's push gateway wakes this device. Call it at each start.
    #[uniffi::method(default(timeout = None))]
    pub async fn set_push_token(&self, token: Option<String>, timeout: Option<Timeout>) -> Result<()> {
        self.call_on_thread(timeout, move |client, timeout| client.set_push_token(token.as_deref(), timeout)).await
    }

    /// Makes the relay withhold everything that the account sends from all devices of this one, or ends that.
    #[uniffi::method(default(timeout = None))]
    pub async fn set_blocked(&self, account_id: AccountId, is_blocked: bool, timeout: Option<Timeout>) -> Result<()> {
        self.call_on_thread(timeout, move |client, timeout| client.set_blocked(account_id, is_blocked, timeout)).await
    }

    /// Returns the accounts that this account blocks.
    #[uniffi::method(default(timeout = None))]
    pub async fn list_blocked_accounts(&self, timeout: Option<Timeout>) -> Result<Vec<AccountId>> {
        self.call_on_thread(timeout, sdk::Client::list_blocked_accounts).await
    }

    /// Deletes the account from the relay for good. Its devices keep their directories until the app removes them.
    #[uniffi::method(default(timeout = None))]
    pub async fn delete_account(&self, timeout: Option<Timeout>) -> Result<()> {
        self.call_on_thread(timeout, sdk::Client::delete_account).await
    }
}
