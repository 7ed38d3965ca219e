//! Tests the merge rules through the public API.
#![allow(clippy::unwrap_used)]

mod convergence;
mod forgery;
mod groups;
mod messages;
mod outbox;
mod pruning;
mod scenarios;

use ruvo_history::testing::TestDevice;
use ruvo_history::{Change, Content, ConversationId, ConversationSummary, Draft, Operation, OperationId};

/// Returns devices 1 and 2 of account 1, device 1 of account 2, and their direct conversation.
fn create_direct_conversation() -> ([TestDevice; 3], ConversationId) {
    let mut devices = [(1, 1), (1, 2), (2, 1)].map(|(account, device)| TestDevice::new(account, device));
    let (conversation_id, opening) = devices[0].publish_draft(Draft::OpenDirect { peer: devices[2].account_id() }, 1);
    deliver(&opening, &mut devices);
    (devices, conversation_id)
}

/// Returns one device for each of `N` accounts, and a group that the first created with the first `member_count`.
fn create_group<const N: usize>(member_count: usize) -> ([TestDevice; N], ConversationId) {
    let mut devices: [_; N] = std::array::from_fn(|index| TestDevice::new(index as u32, 1));
    let members = devices[..member_count].iter().map(TestDevice::account_id).collect();
    let (conversation_id, creation) = devices[0].publish_draft(Draft::CreateGroup { members }, 1);
    deliver(&creation, &mut devices[..member_count]);
    (devices, conversation_id)
}

fn deliver<'a>(operations: &[Operation], devices: impl IntoIterator<Item = &'a mut TestDevice>) {
    for device in devices {
        device.receive(operations);
    }
}

/// Calls `check` with a new device of `account_number` for each order of `operations`, received one at a time.
fn check_every_order(account_number: u32, operations: &[Operation], mut check: impl FnMut(&mut TestDevice)) {
    let mut first_snapshots = None;
    for mut permutation_number in 0..(1..=operations.len()).product() {
        let mut device = TestDevice::new(account_number, 9);
        let mut remaining: Vec<_> = operations.iter().collect();
        while let length @ 1.. = remaining.len() {
            device.receive([remaining.remove(permutation_number % length)]);
            permutation_number /= length;
        }
        check(&mut device);
        let snapshots = device.take_snapshots();
        assert_eq!(*first_snapshots.get_or_insert_with(|| snapshots.clone()), snapshots);
    }
}

fn get_id(operation: &Operation) -> OperationId {
    operation.header.payload.identity.id
}

fn build_edit(message: &Operation, text: &str) -> Change {
    Change::Edit { message_id: get_id(message), content: Content::from_text(text) }
}

fn build_delete(message: &Operation) -> Change {
    Change::Delete { message_id: get_id(message) }
}

fn get_summary(device: &mut TestDevice, conversation_id: ConversationId) -> ConversationSummary {
    device.open_history().get_conversation(conversation_id).unwrap()
}

/// Asserts the displayed texts, with `"-"` for a deleted message.
#[track_caller]
fn assert_texts(device: &mut TestDevice, conversation_id: ConversationId, expected: &[&str]) {
    let texts = device.read_texts(conversation_id);
    assert_eq!(texts.iter().map(|text| text.as_deref().unwrap_or("-")).collect::<Vec<_>>(), expected);
}
