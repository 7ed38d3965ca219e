//! Changes, queries and faults that the tests of groups share.

use ruvo_client::{Change, ConversationId, StateScope};

use crate::fixture::{TIMEOUT, TestCluster};
use crate::sdk_device::{SdkDevice, wait_for_trim};

pub fn build_add(device: &SdkDevice) -> Change {
    Change::AddMembers(vec![device.account_id()])
}

pub fn build_promotion(device: &SdkDevice) -> Change {
    Change::AddAdmins(vec![device.account_id()])
}

pub fn build_removal(device: &SdkDevice) -> Change {
    Change::RemoveMembers(vec![device.account_id()])
}

pub fn build_title(value: &'static str) -> Change {
    Change::SetState { scope: StateScope::Conversation, key: "title".into(), value: value.into() }
}

pub fn read_title(device: &SdkDevice, group_id: ConversationId) -> Option<String> {
    let value = device.get_state(group_id, StateScope::Conversation, "title").unwrap();
    value.map(|value| String::from_utf8(value.into()).unwrap())
}

pub fn is_member(device: &SdkDevice, group_id: ConversationId, member: &SdkDevice) -> bool {
    device.list_members(group_id).unwrap().iter().any(|it| it.account_id == member.account_id())
}

pub fn set_blocked(device: &SdkDevice, blocked: &SdkDevice, is_blocked: bool) {
    device.set_blocked(blocked.account_id(), is_blocked, TIMEOUT).unwrap();
    device.disconnect();
}

/// Makes each of `devices` send, so that its backup detects the restore, and empties its mailbox.
pub fn trim_mailboxes(cluster: &TestCluster, devices: &[SdkDevice], group_id: ConversationId) {
    for device in devices {
        device
            .publish(group_id, Change::SetState { scope: StateScope::Account, key: "muted".into(), value: "1".into() });
        device.sync_once();
        wait_for_trim(cluster, device);
    }
}
