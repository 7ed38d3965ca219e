//! Link codes expire, and a new device can wait for its approval.

use std::time::Duration;

use ruvo_client::{Client, Error};
use ruvo_protocol::AccountId;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::outbox::create_account_by_availability;
use crate::sdk_device::{SdkDevice, create_directory_path};

#[test]
fn expired_code_links_nothing_and_is_replaced() {
    let cluster = TestCluster::start();
    let (laptop, directory) = (SdkDevice::create_account(&cluster), create_directory_path(&cluster));
    let request_link = || Client::request_link(&directory, cluster.client_config(), TIMEOUT).unwrap();
    let code = request_link();
    assert_eq!(request_link().to_string(), code.to_string());

    // An expired code is returned again only if it was approved.
    laptop.approve_link(&code, TIMEOUT).unwrap();
    let expire_code = || {
        let sql = "UPDATE state SET value = CAST(json_set(CAST(value AS TEXT), '$.enrollment.Linking.expires_at_ms', 1) AS BLOB)
                   WHERE name = 'profile'";
        crate::sdk_device::edit_database(&directory, sql);
    };
    expire_code();
    let expired_code = request_link();
    let stranger = SdkDevice::create_account(&cluster);
    assert!(matches!(stranger.approve_link(&expired_code, TIMEOUT), Err(Error::LinkExpired)));
    assert_eq!(stranger.list_devices().unwrap().len(), 1);
    // An approval in time completes at any later time.
    assert_eq!(Client::complete_link(&directory, TIMEOUT).unwrap().account_id(), laptop.account_id());

    std::fs::remove_dir_all(&directory).unwrap();
    let old_code = request_link();
    expire_code();
    assert!(matches!(Client::complete_link(&directory, TIMEOUT), Err(Error::LinkExpired)));
    stranger.approve_link(&old_code, TIMEOUT).unwrap();
    assert!(matches!(Client::complete_link(&directory, TIMEOUT), Err(Error::LinkExpired)));
    laptop.approve_link(&request_link(), TIMEOUT).unwrap();
    assert_eq!(Client::complete_link(&directory, TIMEOUT).unwrap().account_id(), laptop.account_id());
}

#[test]
fn new_device_waits_for_its_approval() {
    let cluster = TestCluster::start();
    let (laptop, directory) = (SdkDevice::create_account(&cluster), create_directory_path(&cluster));
    let code = Client::request_link(&directory, cluster.client_config(), TIMEOUT).unwrap();
    assert!(matches!(Client::complete_link(&directory, TIMEOUT), Err(Error::LinkPending)));
    std::thread::scope(|scope| {
        let waiter = scope.spawn(|| Client::wait_for_link(&directory, TIMEOUT));
        std::thread::sleep(Duration::from_millis(200));
        laptop.approve_link(&code, TIMEOUT).unwrap();
        assert_eq!(waiter.join().unwrap().unwrap().account_id(), laptop.account_id());
    });
}

#[test]
fn approval_lists_no_device_while_the_shard_of_its_record_is_unavailable() {
    const SHORT_TIMEOUT: Duration = Duration::from_secs(2);
    let cluster = TestCluster::start_with(|options| options.node_count = 5);
    let shard_id = cluster.list_shard_ids()[0];
    let failed_nodes = &cluster.list_replicas(shard_id)[..2];
    let laptop = create_account_by_availability(&cluster, failed_nodes, false);
    let (directory, code) = loop {
        let directory = create_directory_path(&cluster);
        let code = Client::request_link(&directory, cluster.client_config(), TIMEOUT).unwrap();
        if cluster.cluster_map().find_shard(AccountId::try_from(&code.link_id()[..]).unwrap().shard_hash()).shard_id
            == shard_id
        {
            break (directory, code);
        }
    };
    failed_nodes.iter().for_each(|&index| cluster.nodes()[index].kill().unwrap());
    laptop.sync(TIMEOUT).unwrap();

    assert!(matches!(laptop.approve_link(&code, SHORT_TIMEOUT), Err(Error::Timeout { .. })));
    laptop.sync_once();
    assert_eq!(laptop.list_devices().unwrap().len(), 1);
    cluster.start_stopped_nodes();
    laptop.approve_link(&code, TIMEOUT).unwrap();
    Client::complete_link(&directory, TIMEOUT).unwrap();
}
