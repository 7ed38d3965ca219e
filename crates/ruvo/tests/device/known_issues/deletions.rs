//! What the deletion of an account leaves unfinished.

use std::time::Duration;

use ruvo_client::Error;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::sdk_device::{SdkDevice, run_sync_rounds};

/// Each account tries increasing timeouts, until one ends between the request of the deletion and its response.
#[test]
#[should_panic(expected = "the deletion overtook an accepted message")]
fn send_after_a_deletion_that_timed_out_is_refused_or_delivered() {
    let cluster = TestCluster::start();
    for _ in 0..100 {
        let laptop = SdkDevice::create_account(&cluster);
        let (conversation_id, mut timeout) = (laptop.open_conversation(&laptop), Duration::from_micros(100));
        while laptop.delete_account(timeout).is_err() {
            let Ok(receipt) = laptop.send_text(conversation_id, "text") else { break };
            let result = laptop.wait_for_acknowledgement(&receipt, TIMEOUT);
            assert!(!matches!(result, Err(Error::AccountDeleted)), "the deletion overtook an accepted message");
            timeout = timeout.mul_f64(1.1);
        }
    }
}

#[test]
#[should_panic(expected = "the device accepted a message that it can never send")]
fn other_device_of_a_deleted_account_refuses_operations_once_it_knows() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    let conversation_id = laptop.open_conversation(&laptop);
    let phone = laptop.link_device(&cluster);
    run_sync_rounds(&[&phone, &laptop]);
    laptop.delete_account(TIMEOUT).unwrap();
    assert_eq!(phone.sync(TIMEOUT).unwrap_err().code(), "account_deleted");
    assert!(phone.send_text(conversation_id, "text").is_err(), "the device accepted a message that it can never send");
}
