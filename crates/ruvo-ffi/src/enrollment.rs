//! The functions that create or open a device. `config` is always the text of the cluster's `client.toml`.

use std::sync::Arc;

use blocking::unblock;
use ruvo_client::{self as sdk, LinkCode, RecoveryKey};

use crate::client::Client;
use crate::error::Result;
use crate::scalars::{Directory, Timeout, parse_config, resolve_timeout};

/// The result of `create_account`.
#[derive(uniffi::Record)]
pub struct NewAccount {
    /// The account's first device.
    pub client: Arc<Client>,
    /// Show it to the user: it is returned only once.
    pub recovery_key: RecoveryKey,
}

/// Creates an account and its first device. `config` is the text of `client.toml`, and `token` overrides its sign-up
/// token. After a failure, the same call continues with the same account. Do not cancel it: the recovery key would be
/// lost.
#[uniffi::export(default(token = None, timeout = None))]
pub async fn create_account(
    directory: Directory,
    config: String,
    token: Option<String>,
    timeout: Option<Timeout>,
) -> Result<NewAccount> {
    let (config, timeout) = (parse_config(&config)?, resolve_timeout(timeout));
    let (client, recovery_key) =
        unblock(move || sdk::Client::create_account(directory.0, &config, token.as_deref(), timeout)).await?;
    Ok(NewAccount { client: Arc::new(Client::new(client)), recovery_key })
}

/// Creates a device, and returns the code that an existing device passes to `approve_link` within 15 minutes.
#[uniffi::export(default(timeout = None))]
pub async fn request_link(directory: Directory, config: String, timeout: Option<Timeout>) -> Result<LinkCode> {
    let config = parse_config(&config)?;
    Ok(unblock(move || sdk::Client::request_link(directory.0, &config, resolve_timeout(timeout))).await?)
}

/// Opens a device after `request_link`. It waits for the approval, and fails with `LinkPending` after `timeout`. The
/// device's next sync requests the account's history.
#[uniffi::export(default(timeout = None))]
pub async fn complete_link(directory: Directory, timeout: Option<Timeout>) -> Result<Client> {
    open_on_thread(move || sdk::Client::wait_for_link(directory.0, resolve_timeout(timeout))).await
}

/// Creates a device and adds it to the account of `recovery_key`. Revoke the lost devices afterwards.
#[uniffi::export(default(timeout = None))]
pub async fn recover_account(
    directory: Directory,
    config: String,
    recovery_key: RecoveryKey,
    timeout: Option<Timeout>,
) -> Result<Client> {
    let (config, timeout) = (parse_config(&config)?, resolve_timeout(timeout));
    open_on_thread(move || sdk::Client::recover_account(directory.0, &config, &recovery_key, timeout)).await
}

/// Opens an existing device without connecting. It waits for another client to release the directory.
#[uniffi::export(default(timeout = None))]
pub async fn open_device(directory: Directory, timeout: Option<Timeout>) -> Result<Client> {
    open_on_thread(move || sdk::Client::open(directory.0, resolve_timeout(timeout))).await
}

async fn open_on_thread(open: impl FnOnce() -> sdk::Result<sdk::Client> + Send + 'static) -> Result<Client> {
    Ok(Client::new(unblock(open).await?))
}
