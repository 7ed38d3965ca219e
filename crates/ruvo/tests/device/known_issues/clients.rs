//! Blocks.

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
