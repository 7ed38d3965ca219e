//! A hold or a gap ends only on an answer that covers it, and it ends once the devices that can know have answered.

use ruvo_client::{AccountId, ConversationId};

use crate::fixture::TestCluster;
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{SdkDevice, run_sync_rounds};

fn create_group(admin: &SdkDevice, members: &[&SdkDevice], unregistered_count: u8) -> ConversationId {
    let account_ids = members.iter().map(|member| member.account_id());
    let account_ids: Vec<_> = account_ids.chain(build_unregistered_ids(unregistered_count)).collect();
    let group_id = admin.upload(admin.create_group(&account_ids)).conversation_id;
    run_sync_rounds(&[members, &[admin]].concat());
    group_id
}

/// Returns IDs of accounts that do not exist, and only make a group large.
fn build_unregistered_ids(count: u8) -> Vec<AccountId> {
    (1..=count).map(|seed| AccountId([seed; 16])).collect()
}

#[test]
fn member_repeats_its_answer_once_it_can_confirm_the_members() {
    let cluster = TestCluster::start();
    let (phone, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let [admin, member] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let group_id = create_group(&admin, &[&phone, &member], 0);
    phone.send(group_id, "before the backup");
    back_up_relay(&cluster);
    restore_relay(&cluster);

    // Each member answers before it has the other's answer. The gap of `phone`, which stays away, never closes.
    let tablet = SdkDevice::recover_account(&cluster, &recovery_key);
    for devices in [[&admin, &tablet], [&member, &tablet]] {
        run_sync_rounds(&devices);
    }
    tablet.send_text(group_id, "held").unwrap();
    assert_eq!(tablet.sync_once().held_count, 1);
    run_sync_rounds(&[&admin, &member, &tablet]);
    assert_eq!(tablet.sync_once().held_count, 0);
    member.sync_once();
    assert_eq!(member.read_texts(group_id), ["before the backup", "held"]);
}
