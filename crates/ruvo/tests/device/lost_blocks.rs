//! Blocks that a restored relay has lost, and that the devices repeat.

use crate::fixture::{TIMEOUT, TestCluster};
use crate::hold_evidence::set_blocked;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, run_sync_rounds};

#[test]
fn first_call_after_a_relay_restore_follows_the_repetition_of_a_lost_block() {
    let cluster = TestCluster::start();
    let [laptop, reader, friend] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    run_sync_rounds(&[&phone, &laptop, &reader]);
    back_up_relay(&cluster);
    [&laptop, &reader].into_iter().for_each(|device| set_blocked(device, &friend, true));
    run_sync_rounds(&[&phone, &laptop, &reader]);
    restore_relay(&cluster);

    assert_eq!(reader.list_blocked_accounts(TIMEOUT).unwrap(), [friend.account_id()]);
    set_blocked(&laptop, &friend, false);
    run_sync_rounds(&[&laptop, &phone]);
    assert_eq!(laptop.list_blocked_accounts(TIMEOUT).unwrap(), []);
}

#[test]
fn returning_device_sees_an_unblock_at_the_position_of_one_that_the_relay_has_lost() {
    let cluster = TestCluster::start();
    let [laptop, friend, other] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let tablet = laptop.link_device(&cluster);
    [&friend, &other].into_iter().for_each(|blocked| set_blocked(&laptop, blocked, true));
    run_sync_rounds(&[&tablet, &laptop]);
    back_up_relay(&cluster);
    set_blocked(&laptop, &other, false);
    tablet.sync_once();
    restore_relay(&cluster);

    set_blocked(&laptop, &friend, false);
    run_sync_rounds(&[&tablet, &laptop]);
    assert!(!laptop.list_blocked_accounts(TIMEOUT).unwrap().contains(&friend.account_id()));
}
