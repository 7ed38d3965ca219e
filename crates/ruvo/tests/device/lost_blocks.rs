//! Blocks and unblocks that a restored relay has lost, and that the devices repeat.

use ruvo_protocol::AccountId;
use ruvo_protocol::limits::MAX_BLOCKED_ACCOUNT_COUNT;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::set_blocked;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, assert_converged, run_sync_rounds};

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

#[test]
fn returning_device_sees_an_unblock_that_repeats_one_that_the_relay_has_lost() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let tablet = laptop.link_device(&cluster);
    set_blocked(&laptop, &friend, true);
    run_sync_rounds(&[&tablet, &laptop]);
    back_up_relay(&cluster);
    [false, true].into_iter().for_each(|is_blocked| set_blocked(&laptop, &friend, is_blocked));
    tablet.sync_once();
    restore_relay(&cluster);

    set_blocked(&laptop, &friend, false);
    run_sync_rounds(&[&tablet, &laptop]);
    assert_eq!(laptop.list_blocked_accounts(TIMEOUT).unwrap(), [], "the returning device blocked the account again");
}

#[test]
fn unblock_stays_in_effect_after_the_relay_has_lost_it_with_its_block() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    run_sync_rounds(&[&phone, &laptop]);
    back_up_relay(&cluster);
    set_blocked(&laptop, &friend, true);
    phone.sync_once();
    set_blocked(&laptop, &friend, false);
    restore_relay(&cluster);

    run_sync_rounds(&[&phone, &laptop]);
    assert!(laptop.list_blocked_accounts(TIMEOUT).unwrap().is_empty(), "the unblocked account is blocked again");
}

#[test]
fn latest_change_wins_in_whichever_order_devices_return_after_a_relay_restore() {
    let cluster = TestCluster::start();
    let [laptop, unblocked, blocked_again, never_seen] = [(); 4].map(|()| SdkDevice::create_account(&cluster));
    let [phone, tablet] = [(); 2].map(|()| laptop.link_device(&cluster));
    let conversation_id = unblocked.open_conversation(&laptop);
    set_blocked(&laptop, &unblocked, true);
    run_sync_rounds(&[&phone, &tablet, &laptop]);
    back_up_relay(&cluster);
    set_blocked(&laptop, &blocked_again, true);
    [&unblocked, &blocked_again].into_iter().for_each(|account| set_blocked(&laptop, account, false));
    laptop.disconnect();
    set_blocked(&phone, &never_seen, true);
    phone.disconnect();
    restore_relay(&cluster);

    unblocked.send(conversation_id, "withheld by the restored block");
    set_blocked(&tablet, &blocked_again, true);
    set_blocked(&tablet, &never_seen, false);
    (0..2).for_each(|_| run_sync_rounds(&[&phone, &laptop, &tablet, &unblocked]));
    assert_eq!(tablet.list_blocked_accounts(TIMEOUT).unwrap(), [blocked_again.account_id()]);
    assert_converged(&[&phone, &laptop, &tablet], conversation_id, &["withheld by the restored block"]);
}

#[test]
fn lost_unblock_makes_room_for_a_lost_block_in_a_full_list() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    let build_id = |number: usize| AccountId((number as u128).to_be_bytes());
    let set_blocked = |number, is_blocked| laptop.set_blocked(build_id(number), is_blocked, TIMEOUT).unwrap();
    (1..=MAX_BLOCKED_ACCOUNT_COUNT).for_each(|number| set_blocked(number, true));
    back_up_relay(&cluster);
    set_blocked(MAX_BLOCKED_ACCOUNT_COUNT, false);
    set_blocked(0, true);
    restore_relay(&cluster);
    assert!(
        laptop.list_blocked_accounts(TIMEOUT).unwrap() == Vec::from_iter((0..MAX_BLOCKED_ACCOUNT_COUNT).map(build_id))
    );
}
