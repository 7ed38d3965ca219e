//! The commands of the backup.

use serde_json::json;

use super::{CommandDevice, get_text};
use crate::fixture::TestCluster;

#[test]
fn sync_after_recover_account_imports_what_back_up_wrote() {
    let cluster = TestCluster::start();
    let (phone, account) = CommandDevice::create_account(&cluster);
    let id = &get_text(&phone.run(&["create-conversation", &get_text(&account, "account_id")]), "conversation_id");
    phone.run(&["--offline", "send", id, "note"]);
    phone.expect_failure(&["back-up"], "backup_disabled");
    assert_eq!(phone.run(&["enable-backup"]), json!({"enabled": true, "size_bytes": 0, "updated_at": null}));
    let status = phone.run(&["back-up"]);
    assert!(status["size_bytes"].as_u64() > Some(0) && status["updated_at"].is_string(), "{status}");

    let tablet = CommandDevice::new(&cluster);
    tablet.run(&["recover-account", "--relay", &tablet.config_path, &get_text(&account, "recovery_key")]);
    assert_eq!(tablet.run(&["sync"])["applied_count"], 2);
    assert_eq!(tablet.read_texts(id), json!(["note"]));
    assert_eq!(tablet.run(&["backup-status"]), status);
    assert_eq!(tablet.run(&["disable-backup"]), json!({"enabled": false}));
    assert_eq!(phone.run(&["backup-status"]), json!({"enabled": false}));
}
