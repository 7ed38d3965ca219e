//! The functions that create or open a device. `config` is always the text of the cluster's `client.toml`.

use std::sync::Arc;

use ruvo_client::{self as sdk, LinkCode, RecoveryKey};

use crate::blocking_call::run_on_thread;
use crate::client::Client;
use crate::error::Result;
use crate::scalars::{Directory, Timeout, parse_config};
use crate::unconfirmed_account::{close_unused_client, register_new_client};

/// The result of `create_account`.
#[derive(uniffi::Record)]
pub struct NewAccount {
    /// The account's first device.
    pub client: Arc<Client>,
    /// Show it to the user. It is erased from the directory when the client is first used or closed.
    pub recovery_key: RecoveryKey,
}

/// Creates an account and its first device. `config` is the text of `client.toml`, and `token` overrides its sign-up
/// token. `store_key` is 32 random bytes that encrypt the directory.
///
/// After a failure, a timeout or a cancellation, the same call continues with the same account. So it does after a
/// success, in case that result was discarded, until its client is used or closed, or the directory is opened.
#[uniffi::export(default(token = None, store_key = None, timeout = None))]
pub async fn create_account(
    directory: Directory,
    config: String,
    token: Option<String>,
    store_key: Option<Vec<u8>>,
    timeout: Option<Timeout>,
) -> Result<NewAccount> {
    let options = directory.with_key(store_key)?;
    let config = parse_config(&config)?;
    let directory = options.directory.clone();
    close_unused_client(&directory);
    let prepare = move |deadline: sdk::Deadline| match sdk::Client::prepare_account(
        &options,
        &config,
        token.as_deref(),
        &deadline,
    ) {
        Err(error @ sdk::Error::DeviceExists { .. }) => {
            let account = sdk::Client::open_unconfirmed_account(options, &config, deadline)?;
            account.map(|account| PreparedAccount::Complete(Box::new(account))).ok_or(error)
        }
        result => result.map(|account| PreparedAccount::Pending(Box::new(account))),
    };
    // The last commit follows the last suspension, so that a cancelled call leaves no client.
    let (client, recovery_key) = match run_on_thread(timeout, prepare).await? {
        PreparedAccount::Pending(account) => account.complete_unconfirmed()?,
        PreparedAccount::Complete(account) => *account,
    };
    let client = Arc::new(Client::from_unconfirmed(client));
    register_new_client(&directory, &client);
    Ok(NewAccount { client, recovery_key })
}

enum PreparedAccount {
    Pending(Box<sdk::PendingAccount>),
    /// An earlier call has completed it, and its client was never used.
    Complete(Box<(sdk::Client, RecoveryKey)>),
}

/// Creates a device, and returns the code that an existing device passes to `approve_link` within 15 minutes.
#[uniffi::export(default(store_key = None, timeout = None))]
pub async fn request_link(
    directory: Directory,
    config: String,
    store_key: Option<Vec<u8>>,
    timeout: Option<Timeout>,
) -> Result<LinkCode> {
    let options = directory.with_key(store_key)?;
    let config = parse_config(&config)?;
    run_on_thread(timeout, move |deadline| sdk::Client::request_link(options, &config, deadline)).await
}

/// Opens a device after `request_link`. It waits for the approval, and fails with `LinkPending` after `timeout`. The
/// device's next sync requests the account's history.
#[uniffi::export(default(store_key = None, timeout = None))]
pub async fn complete_link(
    directory: Directory,
    store_key: Option<Vec<u8>>,
    timeout: Option<Timeout>,
) -> Result<Client> {
    let options = directory.with_key(store_key)?;
    run_on_thread(timeout, move |deadline| sdk::Client::wait_for_link(options, deadline)).await.map(Client::new)
}

/// Creates a device and adds it to the account of `recovery_key`. Revoke the lost devices afterwards.
#[uniffi::export(default(store_key = None, timeout = None))]
pub async fn recover_account(
    directory: Directory,
    config: String,
    recovery_key: RecoveryKey,
    store_key: Option<Vec<u8>>,
    timeout: Option<Timeout>,
) -> Result<Client> {
    let options = directory.with_key(store_key)?;
    let config = parse_config(&config)?;
    let prepare = move |deadline| sdk::Client::prepare_recovery(options, &config, &recovery_key, deadline);
    Ok(Client::new(run_on_thread(timeout, prepare).await?.complete()?))
}

/// Opens an existing device without connecting. It waits for another client to release the directory. `store_key` must
/// be the one with which the device was created.
#[uniffi::export(default(store_key = None, timeout = None))]
pub async fn open_device(directory: Directory, store_key: Option<Vec<u8>>, timeout: Option<Timeout>) -> Result<Client> {
    let options = directory.with_key(store_key)?;
    run_on_thread(timeout, move |deadline| sdk::Client::open(options, deadline)).await.map(Client::new)
}
