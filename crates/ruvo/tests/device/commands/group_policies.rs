//! `set-group-policy`, `get-group-policy` and `list-group-changes`.

use serde_json::{Value, json};

use super::{CommandDevice, UNKNOWN_ID, get_text};
use crate::fixture::TestCluster;

#[test]
fn policy_binds_the_members_and_each_change_names_its_author() {
    let cluster = TestCluster::start();
    let [(creator, creator_id), (member, member_id)] = [(); 2].map(|()| {
        let (device, account) = CommandDevice::create_account(&cluster);
        (device, get_text(&account, "account_id"))
    });
    let id = &get_text(&creator.run(&["create-conversation", "--group", &member_id]), "conversation_id");
    member.run(&["sync"]);
    member.expect_failure(&["set-group-policy", id, "--posts", "admins"], "not_admin");
    assert_eq!(creator.run(&["set-group-policy", id, "--posts", "admins"]), json!({"state": "acknowledged"}));
    member.run(&["sync"]);
    member.expect_failure(&["send", id, "text"], "not_admin");
    member.run(&["set-state", id, "title", "Title"]);

    creator.run(&["add-admin", id, &member_id]);
    member.run(&["set-group-policy", id, "--state", "admins"]);
    // The creator has not synced since that change, and keeps it.
    creator.run(&["set-group-policy", id, "--posts", "members"]);
    assert_eq!(creator.run(&["get-group-policy", id]), json!({"posts": "members", "state": "admins"}));
    creator.run(&["remove-admin", id, &member_id]);
    member.run(&["send", id, "text"]);
    member.expect_failure(&["set-state", id, "title", "Other"], "not_admin");

    let changes = member.run(&["list-group-changes", id, "--after", "2"])["changes"].take();
    let summarize = |it: &Value| json!([it["version"], it["author"], it["promoted"], it["demoted"], it["policy"]]);
    let expected_changes = [
        json!([3, creator_id, [member_id], [], null]),
        json!([4, member_id, [], [], {"posts": "admins", "state": "admins"}]),
        json!([5, creator_id, [], [], {"posts": "members", "state": "admins"}]),
        json!([6, creator_id, [], [member_id], null]),
    ];
    assert_eq!(Vec::from_iter(changes.as_array().unwrap().iter().map(summarize)), expected_changes);
    let table = String::from_utf8(member.run_with_input(&["list-group-changes", id], b"").stdout).unwrap();
    assert!(table.contains(&format!("demoted {member_id}")) && table.contains("let only admins post"), "{table}");

    let direct_id = &get_text(&creator.run(&["create-conversation", &member_id]), "conversation_id");
    creator.expect_failure(&["set-group-policy", direct_id, "--posts", "admins"], "not_group");
    creator.expect_failure(&["list-group-changes", UNKNOWN_ID], "unknown_conversation");
    assert_eq!(creator.run_with_input(&["set-group-policy", id], b"").status.code(), Some(2));
}
