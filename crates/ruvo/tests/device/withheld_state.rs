//! An admin gives a new member no value that a blocked account has overwritten.

use ruvo_client::{Change, HoldReason, StateScope};

use crate::fixture::{TIMEOUT, TestCluster};
use crate::outbox::create_group;
use crate::sdk_device::{SdkDevice, run_sync_rounds};

#[test]
fn withheld_write_holds_an_add_but_no_message_until_a_member_supplies_it() {
    for removes_writer in [false, true] {
        println!("removes_writer is {removes_writer}");
        let cluster = TestCluster::start();
        let ([admin, writer, witness], group_id) = create_group(&cluster);
        let new_member = SdkDevice::create_account(&cluster);
        let scope = StateScope::Conversation;
        let build_write = |value: &'static str| Change::SetState { scope, key: "title".into(), value: value.into() };
        admin.publish(group_id, build_write("old title"));
        run_sync_rounds(&[&admin, &writer, &witness]);
        admin.set_blocked(writer.account_id(), true, TIMEOUT).unwrap();
        admin.disconnect();
        writer.publish(group_id, build_write("new title"));
        admin.send(group_id, "is not held");
        if removes_writer {
            admin.publish(group_id, Change::RemoveMembers(vec![writer.account_id()]));
        }

        admin.submit(group_id, Change::AddMembers(vec![new_member.account_id()])).unwrap();
        run_sync_rounds(&[&admin, &new_member]);
        assert_eq!(admin.get_conversation(group_id).unwrap().hold_reason, Some(HoldReason::MembershipGap));
        run_sync_rounds(&[&admin, &witness, &new_member]);
        assert_eq!(new_member.get_state(group_id, scope, "title").unwrap(), Some("new title".into()));
        let headers = std::fs::read(new_member.directory.join("headers")).unwrap();
        let headers = String::from_utf8_lossy(&headers);
        assert!(headers.contains("new title") && !headers.contains("old title"));
    }
}
