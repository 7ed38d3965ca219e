//! The calls that create or open a device.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::{Rc, Weak};

use futures_util::future::{Either, select};
use ruvo_client::{Client, Deadline, Error, RecoveryKey, StoreKey, StoreOptions};
use serde_json::{Value, json};
use tokio::sync::Notify;

use crate::error::{CallError, Result};
use crate::records::ToJson;
use crate::values::{Bytes, Timeout, parse_argument, parse_config};

/// An open device. The hosts of one thread, which are the tabs of a browser, share it.
pub struct SharedClient {
    pub client: Client,
    key: Option<StoreKey>,
    /// The hosts that have not released it. Their running calls hold it too.
    host_count: Cell<usize>,
}

thread_local! {
    /// A thread serves one directory.
    static OPEN_CLIENT: RefCell<Weak<SharedClient>> = RefCell::default();
    static CLIENT_OPENED: Rc<Notify> = Rc::default();
}

impl SharedClient {
    /// Closes the client if the caller is its last host.
    pub async fn release(&self) {
        self.host_count.update(|count| count - 1);
        if self.host_count.get() == 0 {
            OPEN_CLIENT.take();
            self.client.close_async().await;
        }
    }
}

/// What the relay and the store have answered.
enum Outcome {
    LinkCode(ruvo_client::LinkCode),
    Client(Box<Client>, Option<RecoveryKey>),
}

/// Runs the call `name`, whose arguments start with the directory, the store key and the timeout. Returns its result, and
/// the client that it has opened.
pub async fn execute_enrollment_call(name: &str, arguments: Vec<Value>) -> Result<(Value, Option<Rc<SharedClient>>)> {
    let mut arguments = arguments.into_iter();
    let directory: String = parse_argument("directory", arguments.next())?;
    let key: Option<Bytes> = parse_argument("storeKey", arguments.next())?;
    let options = StoreOptions::new(directory).with_key(key.map(|key| StoreKey::try_from(&key.bytes[..])).transpose()?);
    let deadline = parse_argument::<Timeout>("timeoutMs", arguments.next())?.into();

    // Another host's client would keep the directory's lock until the timeout.
    let enrollment = pin!(enroll_device(name, &options, &deadline, arguments));
    let (shared, recovery_key) = match select(pin!(wait_for_open_client()), enrollment).await {
        Either::Left((shared, _)) => (require_shareable(shared, name, &options)?, None),
        Either::Right((outcome, _)) => match outcome? {
            Outcome::LinkCode(code) => return Ok((code.to_json(), None)),
            Outcome::Client(client, recovery_key) => {
                let shared = Rc::new(SharedClient { client: *client, key: options.key.clone(), host_count: 0.into() });
                OPEN_CLIENT.set(Rc::downgrade(&shared));
                CLIENT_OPENED.with(|opened| opened.notify_waiters());
                (shared, recovery_key)
            }
        },
    };
    shared.host_count.update(|count| count + 1);
    let (account_id, device_id) = (shared.client.account_id(), shared.client.device_id());
    Ok((json!({ "accountId": account_id, "deviceId": device_id, "recoveryKey": recovery_key.to_json() }), Some(shared)))
}

async fn wait_for_open_client() -> Rc<SharedClient> {
    loop {
        match OPEN_CLIENT.with_borrow(Weak::upgrade) {
            Some(shared) => return shared,
            None => CLIENT_OPENED.with(Rc::clone).notified().await,
        }
    }
}

/// Fails as the call `name` would if the store of `shared` were closed.
fn require_shareable(shared: Rc<SharedClient>, name: &str, options: &StoreOptions) -> Result<Rc<SharedClient>, Error> {
    let directory = options.directory.clone();
    match (shared.key.as_ref().map(StoreKey::to_bytes), options.key.as_ref().map(StoreKey::to_bytes)) {
        (Some(_), None) => Err(Error::MissingStoreKey { directory }),
        (None, Some(_)) => Err(Error::StoreNotEncrypted { directory }),
        (expected_key, key) if expected_key != key => Err(Error::WrongStoreKey { directory }),
        _ if matches!(name, "openDevice" | "completeLink") => Ok(shared),
        _ => Err(Error::DeviceExists { directory, account_id: shared.client.account_id() }),
    }
}

async fn enroll_device(
    name: &str,
    options: &StoreOptions,
    deadline: &Deadline,
    mut arguments: impl Iterator<Item = Value>,
) -> Result<Outcome> {
    let mut take_config = || parse_config(&parse_argument::<String>("config", arguments.next())?);
    let client = match name {
        "openDevice" => Client::open_async(options, deadline).await?,
        "completeLink" => Client::wait_for_link_async(options, deadline).await?,
        "requestLink" => {
            return Ok(Outcome::LinkCode(Client::request_link_async(options, &take_config()?, deadline).await?));
        }
        "recoverAccount" => {
            let config = take_config()?;
            let recovery_key = parse_argument::<String>("recoveryKey", arguments.next())?.parse()?;
            Client::recover_account_async(options, &config, &recovery_key, deadline).await?
        }
        // The store keeps the recovery key until `confirmAccount`, because the tab may end before this result arrives.
        "createAccount" => {
            let config = take_config()?;
            let token: Option<String> = parse_argument("token", arguments.next())?;
            let (client, key) = match Client::prepare_account_async(options, &config, token.as_deref(), deadline).await
            {
                Err(error @ Error::DeviceExists { .. }) => {
                    Client::open_unconfirmed_account_async(options, &config, deadline).await?.ok_or(error)?
                }
                result => result?.complete_unconfirmed()?,
            };
            return Ok(Outcome::Client(client.into(), Some(key)));
        }
        _ => return Err(CallError::build_closed()),
    };
    Ok(Outcome::Client(client.into(), None))
}
