//! An admin gives a new member no value that was overwritten behind a block or an expiry.

use ruvo_client::{Change, ConversationId, HoldReason, StateScope};

use crate::fixture::{TIMEOUT, TestCluster};
use crate::group_helpers::build_title;
use crate::outbox::create_group;
use crate::sdk_device::{
    SdkDevice, UnloggedGroups, run_sync_rounds, start_cluster_with_short_retention, start_unfinalized_cluster,
    wait_for_expiry,
};

/// Asserts that an add by `admin` is held until `witness` has answered, whatever `other_members` answer, and that its
/// account never gets "old title".
#[track_caller]
pub fn assert_add_waits_for_new_title(
    cluster: &TestCluster,
    admin: &SdkDevice,
    other_members: &[&SdkDevice],
    witness: &SdkDevice,
    group_id: ConversationId,
) {
    let new_member = SdkDevice::create_account(cluster);
    admin.submit(group_id, Change::AddMembers(vec![new_member.account_id()])).unwrap();
    run_sync_rounds(&[&[admin, &new_member], other_members].concat());
    assert_eq!(admin.get_conversation(group_id).unwrap().hold_reason, Some(HoldReason::MembershipGap));
    run_sync_rounds(&[admin, witness, &new_member]);
    assert_eq!(new_member.get_state(group_id, StateScope::Conversation, "title").unwrap(), Some("new title".into()));
    let headers = std::fs::read(new_member.directory.join("headers")).unwrap();
    let headers = String::from_utf8_lossy(&headers);
    assert!(headers.contains("new title") && !headers.contains("old title"));
}

#[test]
fn withheld_write_holds_an_add_but_no_message_until_a_member_supplies_it() {
    let _unlogged = UnloggedGroups::enable();
    for removes_writer in [false, true] {
        println!("removes_writer is {removes_writer}");
        let cluster = TestCluster::start();
        let ([admin, writer, witness], group_id) = create_group(&cluster);
        admin.publish(group_id, build_title("old title"));
        run_sync_rounds(&[&admin, &writer, &witness]);
        admin.set_blocked(writer.account_id(), true, TIMEOUT).unwrap();
        admin.disconnect();
        writer.publish(group_id, build_title("new title"));
        admin.send(group_id, "is not held");
        if removes_writer {
            admin.publish(group_id, Change::RemoveMembers(vec![writer.account_id()]));
        }
        assert_add_waits_for_new_title(&cluster, &admin, &[], &witness, group_id);
    }
}

#[test]
fn block_of_a_removed_member_holds_an_add_without_the_relays_counts() {
    let _unlogged = UnloggedGroups::enable();
    let (cluster, _owner) = start_unfinalized_cluster();
    let ([admin, writer, witness], group_id) = create_group(&cluster);
    admin.publish(group_id, build_title("old title"));
    admin.set_blocked(writer.account_id(), true, TIMEOUT).unwrap();
    admin.disconnect();
    writer.publish(group_id, build_title("new title"));
    admin.publish(group_id, Change::RemoveMembers(vec![writer.account_id()]));
    assert_add_waits_for_new_title(&cluster, &admin, &[], &witness, group_id);
}

#[test]
fn expired_write_of_a_removed_member_holds_an_add() {
    let _unlogged = UnloggedGroups::enable();
    let cluster = start_cluster_with_short_retention();
    let ([admin, writer, witness], group_id) = create_group(&cluster);
    admin.publish(group_id, build_title("old title"));
    writer.publish(group_id, build_title("new title"));
    witness.sync_once();
    wait_for_expiry();
    cluster.run_admin(&["set-retention", "30d"]);
    admin.publish(group_id, Change::RemoveMembers(vec![writer.account_id()]));
    assert_add_waits_for_new_title(&cluster, &admin, &[], &witness, group_id);
}
