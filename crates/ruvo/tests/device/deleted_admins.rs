//! A group gets a new admin when the operator deletes its last one, and only then.

use ruvo_client::{Change, ConversationId};

use crate::fixture::TestCluster;
use crate::sdk_device::{SdkDevice, assert_converged, count_envelopes, run_sync_rounds};

/// Returns an admin, the members in the order of their adds, and their group.
pub fn create_ordered_group<const N: usize>(cluster: &TestCluster) -> ([SdkDevice; N], ConversationId) {
    let devices = [(); N].map(|()| SdkDevice::create_account(cluster));
    let group_id = devices[0].upload(devices[0].create_group(&[])).conversation_id;
    devices[0].publish_all(group_id, devices[1..].iter().map(|device| Change::AddMembers(vec![device.account_id()])));
    run_sync_rounds(&devices.each_ref());
    (devices, group_id)
}

pub fn delete_account(cluster: &TestCluster, device: &SdkDevice) {
    cluster.run_admin(&["delete-account", &device.account_id().to_string()]);
}

/// Asserts that `device` lists exactly `expected_members`, of which only the first is an admin.
#[track_caller]
fn assert_roles(device: &SdkDevice, group_id: ConversationId, expected_members: &[&SdkDevice]) {
    let mut expected: Vec<_> =
        expected_members.iter().enumerate().map(|(index, it)| (it.account_id(), index == 0)).collect();
    expected.sort();
    let members = device.list_members(group_id).unwrap();
    assert_eq!(members.iter().map(|member| (member.account_id, member.is_admin)).collect::<Vec<_>>(), expected);
}

#[test]
fn message_to_the_group_makes_the_earliest_member_succeed_a_deleted_admin() {
    let cluster = TestCluster::start();
    let ([admin, successor, sender, removed], group_id) = create_ordered_group(&cluster);
    admin.send(group_id, "by the admin");
    delete_account(&cluster, &admin);
    sender.send(group_id, "reveals the deletion");
    successor.sync_once();
    assert_roles(&successor, group_id, &[&successor, &sender, &removed]);

    let added = SdkDevice::create_account(&cluster);
    successor.publish(group_id, Change::RemoveMembers(vec![removed.account_id()]));
    successor.publish(group_id, Change::AddMembers(vec![added.account_id()]));
    let envelope_count = count_envelopes(&cluster, &successor);
    run_sync_rounds(&[&sender]);
    assert_eq!(count_envelopes(&cluster, &successor), envelope_count, "no member asks for the notice");

    added.sync_once();
    added.send(group_id, "joined");
    let linked = sender.link_device(&cluster);
    run_sync_rounds(&[&successor, &sender, &linked, &added, &removed]);
    for device in [&successor, &sender, &linked, &added] {
        assert_roles(device, group_id, &[&successor, &sender, &added]);
    }
    assert_converged(&[&successor, &sender, &linked], group_id, &["by the admin", "reveals the deletion", "joined"]);
    assert_converged(&[&removed], group_id, &["by the admin", "reveals the deletion"]);
}

#[test]
fn refused_change_of_members_succeeds_after_a_sync_if_all_earlier_accounts_are_deleted() {
    let cluster = TestCluster::start();
    let ([creator, earliest, successor, admin, member], group_id) = create_ordered_group(&cluster);
    creator.publish(group_id, Change::AddAdmins(vec![admin.account_id()]));
    let removal = Change::RemoveMembers(vec![member.account_id()]);
    delete_account(&cluster, &earliest);
    for deleted in [&creator, &admin] {
        delete_account(&cluster, deleted);
        assert_eq!(successor.submit(group_id, removal.clone()).unwrap_err().code(), "not_admin");
        successor.sync_once();
    }
    assert_roles(&successor, group_id, &[&successor, &member]);
    member.sync_once();
    assert_roles(&member, group_id, &[&successor, &member]);
    successor.publish(group_id, removal);
    assert_roles(&successor, group_id, &[&successor]);
}
