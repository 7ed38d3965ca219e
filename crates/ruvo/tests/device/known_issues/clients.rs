//! Blocks and calls that time out.

use std::time::Duration;

use crate::backfills::{kill_nodes, start_cluster};
use crate::fixture::{TIMEOUT, TestCluster};
use crate::hold_evidence::set_blocked;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, run_sync_rounds};

#[test]
#[should_panic(expected = "the returning device blocked the account again")]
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
#[should_panic(expected = "the sync waits for the cutoff of an unavailable correspondent")]
fn sync_after_a_revocation_ends_while_a_correspondents_shard_is_down() {
    let (cluster, failed_nodes, [laptop, _, absent]) = start_cluster();
    laptop.open_conversation(&absent);
    let phone = laptop.link_device(&cluster);
    run_sync_rounds(&[&phone, &laptop, &absent]);
    kill_nodes(&cluster, &failed_nodes);
    laptop.sync_once();

    laptop.revoke_device(phone.device_id(), TIMEOUT).unwrap();
    assert!(
        laptop.sync(Duration::from_secs(10)).is_ok(),
        "the sync waits for the cutoff of an unavailable correspondent"
    );
}
