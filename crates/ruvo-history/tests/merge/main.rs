//! Tests the merge rules through the public API.
#![allow(clippy::unwrap_used)]

mod convergence;
mod deletions;
mod forgery;
mod former_members;
mod groups;
mod imports;
mod ineffective_leavings;
mod known_issues;
mod messages;
mod outbox;
mod pruning;
mod read_markers;
mod removals;
mod repeated_grants;
mod resignations;
mod restores;
mod revisions;
mod scenarios;
mod state;
mod supplements;

use rayon::prelude::*;
use ruvo_history::testing::TestDevice;
use ruvo_history::{
    Change, Content, ConversationId, ConversationSummary, Draft, Operation, OperationHandle, OperationId,
};
use ruvo_protocol::AccountId;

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
fn check_every_order(account_number: u32, operations: &[Operation], check: impl Fn(&mut TestDevice) + Sync) {
    let run_order = |mut permutation_number: usize| {
        let mut device = TestDevice::new(account_number, 9);
        let mut remaining: Vec<_> = operations.iter().collect();
        while let length @ 1.. = remaining.len() {
            device.receive([remaining.remove(permutation_number % length)]);
            permutation_number /= length;
        }
        check(&mut device);
        device.take_snapshots()
    };
    let (expected_snapshots, order_count) = (run_order(0), (1..=operations.len()).product());
    (1..order_count).into_par_iter().for_each(|number| assert_eq!(run_order(number), expected_snapshots));
}

/// Creates and seals what `device` must send by itself.
fn run_maintenance(device: &mut TestDevice, conversation_id: ConversationId, time_ms: u64) -> Vec<Operation> {
    let (mut operations, has_gap) = (Vec::new(), device.has_gap);
    while let Some(draft) = device.open_history().plan_maintenance(conversation_id, time_ms, has_gap).unwrap() {
        operations.extend(device.publish_draft(draft, time_ms).1);
        assert!(operations.len() < 10, "maintenance does not end");
    }
    operations
}

/// Returns the numbers of the accounts that are members.
fn list_members(device: &mut TestDevice, conversation_id: ConversationId) -> Vec<u32> {
    let members = device.open_history().list_members(conversation_id).unwrap();
    let is_member =
        |number: &u32| members.iter().any(|member| member.account_id == TestDevice::derive_account_id(*number));
    (0..10).filter(is_member).collect()
}

fn derive_account_ids(numbers: impl IntoIterator<Item = u32>) -> Vec<AccountId> {
    numbers.into_iter().map(TestDevice::derive_account_id).collect()
}

/// Returns everything that `device` stores of the group.
fn export_operations(device: &mut TestDevice, conversation_id: ConversationId) -> Vec<Operation> {
    let (account_id, filter) = (device.account_id(), ruvo_history::SyncFilter::All);
    device.read_missing(&ruvo_history::SyncRequest { conversation_id, account_id, known: &Default::default(), filter })
}

fn create_pending(device: &mut TestDevice, conversation_id: ConversationId, change: Change) -> OperationHandle {
    device.create(Draft::Change { conversation_id, change }, 0).unwrap().handles[0]
}

/// Creates the pending operations of `change`, and returns all of their handles.
fn create_steps<const N: usize>(
    device: &mut TestDevice,
    conversation_id: ConversationId,
    change: Change,
) -> [OperationHandle; N] {
    device.create(Draft::Change { conversation_id, change }, 0).unwrap().handles.try_into().unwrap()
}

/// Returns a second device of the same account, with a copy of the store.
fn link_device(device: &TestDevice, account_number: u32) -> TestDevice {
    TestDevice::with_store(account_number, 2, device.store.clone())
}

/// Returns a backup of `device` after it has detected its restore and reissued `handles`.
fn restore_backup(device: &TestDevice, account_number: u32, handles: &[OperationHandle]) -> TestDevice {
    let mut restored = TestDevice::with_store(account_number, 1, device.store.clone());
    restored.local_device.incarnation += 1;
    handles.iter().for_each(|&handle| restored.open_history().reissue(handle).unwrap());
    restored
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
