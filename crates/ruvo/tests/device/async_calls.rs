//! The asynchronous form of the SDK's calls.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use ruvo_client::{Client, ClientConfig, Error, Event};

use crate::fixture::{TIMEOUT, TestCluster};
use crate::sdk_device::{SdkDevice, create_directory_path};

/// `tokio::spawn` also requires that each future can move between threads.
#[tokio::test]
async fn one_thread_runs_the_calls_of_several_devices_concurrently() {
    let cluster = TestCluster::start();
    let [laptop_path, phone_path, recovered_path] = [(); 3].map(|()| create_directory_path(&cluster));
    let config: Arc<ClientConfig> = cluster.client_config().clone().into();
    let scenario = tokio::spawn(async move {
        let (laptop, key) = Client::create_account_async(laptop_path, &config, None, TIMEOUT).await?;
        let code = Client::request_link_async(&phone_path, &config, TIMEOUT).await?;
        // The first call ends only after the second.
        let (phone, ()) = tokio::try_join!(
            Client::wait_for_link_async(&phone_path, TIMEOUT),
            laptop.approve_link_async(&code, TIMEOUT)
        )?;
        let recovered = Client::recover_account_async(recovered_path, &config, &key, TIMEOUT).await?;
        laptop.verify_accounts_async(&[laptop.account_id(); 40], TIMEOUT).await?;
        laptop.revoke_device_async(recovered.device_id(), TIMEOUT).await?;

        let events = phone.subscribe();
        phone.connect()?;
        let receipt = laptop.create_group(&[])?;
        laptop.wait_for_acknowledgement_async(&receipt, TIMEOUT).await?;
        while !matches!(events.next_event().await.unwrap(), Event::ConversationChanged(_)) {}
        assert_eq!(phone.list_conversations()?[0].id, receipt.conversation_id);

        // The first call waits for the directory's lock, which the second releases.
        let (phone, ()) = tokio::join!(Client::open_async(&phone_path, TIMEOUT), phone.close_async());
        phone?.sync_async(TIMEOUT).await?;
        laptop.delete_account_async(TIMEOUT).await
    });
    scenario.await.unwrap().unwrap();
}

#[test]
fn dropped_call_has_no_later_effect() {
    let cluster = TestCluster::start();
    let (device, stranger) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    cluster.apply_to_nodes(|node| node.stop()).unwrap();
    assert!(device.set_blocked_async(stranger.account_id(), true, TIMEOUT).now_or_never().is_none());
    {
        let mut deletion = pin!(device.delete_account_async(TIMEOUT));
        assert!(deletion.as_mut().now_or_never().is_none());
        assert!(matches!(device.create_group(&[]), Err(Error::Retiring)));
    }
    let receipt = device.create_group(&[]).unwrap();

    cluster.start_stopped_nodes();
    device.wait_for_acknowledgement(&receipt, TIMEOUT).unwrap();
    assert_eq!(device.list_blocked_accounts(TIMEOUT).unwrap(), []);
}

/// A tokio task gets a budget of 128 operations between two yields.
#[tokio::test]
async fn blocking_calls_work_within_a_tokio_task() {
    let cluster = TestCluster::start();
    let device = SdkDevice::create_account(&cluster);
    let run_calls = async move {
        (0..300).for_each(|_| device.flush(TIMEOUT).unwrap());
        assert!(device.subscribe().wait_for_event(Duration::from_millis(10)).is_none());
    };
    tokio::spawn(run_calls).await.unwrap();
}
