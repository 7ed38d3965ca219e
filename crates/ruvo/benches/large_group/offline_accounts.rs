//! Members without a store, whose devices publish valid prekeys and then stay offline. A sender cannot tell them from
//! SDK devices.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use ruvo_protocol::wire::{Prekey, PublishPrekeys, request};
use ruvo_protocol::{AccountId, ClientConfig, DeviceIndex};
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};
use ruvo_session::transport::{Connector, Driver};
use ruvo_session::{Credentials, Event, Session, SessionConfig, SessionOptions};

const CONCURRENT_ACCOUNT_COUNT: usize = 128;
/// As many as the SDK publishes.
const ONE_TIME_KEY_COUNT: usize = 50;

pub fn create_accounts(config: &ClientConfig, account_count: usize, device_count: u8) -> Result<Vec<AccountId>> {
    let connector = Connector::new(config)?;
    let create = |seed| tokio::spawn(create_account(config.clone(), connector.clone(), seed, device_count));
    let tasks = stream::iter(0..account_count as u128).map(create).buffered(CONCURRENT_ACCOUNT_COUNT);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(tasks.map(|result| result?).try_collect())
}

async fn create_account(config: ClientConfig, connector: Connector, seed: u128, device_count: u8) -> Result<AccountId> {
    let mut account = TestAccount::new(seed);
    let token = config.sign_up_token.as_ref().context("the cluster has no sign-up token")?.parse()?;
    let (mut sign_up, config) =
        (Some(account.build_sign_up(token)), Arc::new(SessionConfig::new(&config, SessionOptions::default())));
    for device_index in (1..=u32::from(device_count)).map(DeviceIndex) {
        let identity = account.build_identity(device_index);
        let identity_key =
            account.device_list().find_device(device_index).context("the device is listed")?.identity_key;
        let key: [u8; 32] = rand::random();
        let signature = (identity.signer)(&[&b"ruvo prekey v1"[..], &identity_key, &key].concat());
        let prekey = Prekey { key: key.to_vec().into(), signature: signature.to_vec().into() };
        let (one_time_keys, fallback_key) = (vec![prekey.clone(); ONE_TIME_KEY_COUNT], Some(prekey));
        let mut requests = vec![request::Kind::PublishPrekeys(PublishPrekeys {
            publication_sequence: 1,
            one_time_keys,
            fallback_key,
        })];
        if device_index.0 < u32::from(device_count) {
            requests.push(account.add_device(Some(FIRST_DEVICE_INDEX))?.1);
        }
        let credentials = Credentials { sign_up: sign_up.take(), subscribe: false, ..Credentials::new(identity, 1) };
        let session = Session::new(Arc::clone(&config), credentials, Instant::now(), rand::random());
        send_requests(session, Driver::new(connector.clone()), requests).await?;
    }
    Ok(account.account_id())
}

async fn send_requests(mut session: Session, mut driver: Driver, requests: Vec<request::Kind>) -> Result<()> {
    requests.into_iter().for_each(|kind| _ = session.send_request(kind));
    session.connect(Instant::now());
    while session.request_count() > 0 {
        match driver.next_event(&mut session).await {
            Event::Response { result, .. } => drop(result?),
            Event::Stopped(reason) => bail!("the session has stopped: {reason:?}"),
            _ => {}
        }
    }
    driver.close(&mut session).await;
    Ok(())
}
