//! Accounts and devices that get what they must not read.

use ruvo_client::Error;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::build_removal;
use crate::outbox::create_group;
use crate::removals::stores_text;
use crate::restores::{back_up_relay, lose_revocation, restore_relay};
use crate::sdk_device::run_sync_rounds;

#[test]
#[should_panic(expected = "the removed member stores a later message")]
fn removal_that_the_relay_and_every_store_have_lost_still_protects_later_messages() {
    let cluster = TestCluster::start();
    let ([admin, member, removed], group_id) = create_group(&cluster);
    back_up_relay(&cluster);
    let restored_admin = admin.copy(&cluster);
    admin.publish(group_id, build_removal(&removed));
    restore_relay(&cluster);

    member.send_text(group_id, "secret").unwrap();
    (0..2).for_each(|_| run_sync_rounds(&[&restored_admin, &member, &removed]));
    assert!(!stores_text(&removed, "secret"), "the removed member stores a later message");
}

#[test]
#[should_panic(expected = "the other device of the account that left stores a later message")]
fn leave_that_the_relay_has_lost_binds_before_its_device_connects() {
    let cluster = TestCluster::start();
    let ([admin, member, phone], group_id) = create_group(&cluster);
    let tablet = phone.link_device(&cluster);
    run_sync_rounds(&[&admin, &member, &phone, &tablet]);
    back_up_relay(&cluster);
    phone.publish(group_id, build_removal(&phone));
    restore_relay(&cluster);

    admin.send_text(group_id, "secret").unwrap();
    (0..2).for_each(|_| run_sync_rounds(&[&admin, &member, &tablet]));
    assert!(!stores_text(&tablet, "secret"), "the other device of the account that left stores a later message");
}

#[test]
#[should_panic(expected = "the revoked device has synced")]
fn revoked_device_stays_revoked_after_a_relay_restore() {
    let cluster = TestCluster::start();
    let [_, stolen_phone] = lose_revocation(&cluster);
    let result = stolen_phone.sync(TIMEOUT);
    assert!(matches!(result, Ok(_) | Err(Error::DeviceRevoked)), "{result:?}");
    assert!(result.is_err(), "the revoked device has synced");
}
