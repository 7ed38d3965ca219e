//! Tests the merge rules through the public API.
#![allow(clippy::unwrap_used)]

mod convergence;
mod deletions;
mod forgery;
mod former_members;
mod groups;
mod imports;
mod known_issues;
mod logged_groups;
mod messages;
mod outbox;
mod pruning;
mod read_markers;
mod removals;
mod repeated_grants;
mod restores;
mod revisions;
mod scenarios;
mod state;

use std::collections::BTreeMap;

use rayon::prelude::*;
use ruvo_history::testing::TestDevice;
use ruvo_history::{
    Action, Change, Content, ConversationId, ConversationSummary, Draft, Operation, OperationHandle, OperationId,
    StateScope,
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

/// Returns the confirmation with which `admin` would have ended the grants of `removal` in version 0.2.0, and applies it.
/// Its cutoff is complete, and covers all that `admin` has.
fn confirm_removal(admin: &mut TestDevice, removal: &Operation, time_ms: u64) -> Operation {
    let conversation_id = removal.header.payload.conversation_id;
    let Action::ChangeMembers { removals, .. } = &removal.header.payload.action else { panic!("expected a removal") };
    let dots = export_operations(admin, conversation_id).into_iter().map(|operation| operation.header.dot());
    let dots = dots.filter(|dot| removals.iter().any(|it| it.account_id == dot.stream.device.account_id));
    let last_dots: BTreeMap<_, _> = dots.map(|dot| (dot.stream, dot)).collect();
    let account_number = (0..).find(|&number| TestDevice::derive_account_id(number) == admin.account_id()).unwrap();
    let mut author = TestDevice::with_store(account_number, 7, admin.store.clone());
    let template = author.publish(conversation_id, Change::AddMembers(derive_account_ids([99])), time_ms).remove(0);
    let confirmation = forgery::alter(&template, |payload, placement| {
        payload.action = Action::from_removals(removals.to_vec(), false);
        (placement.cutoff, placement.is_cutoff_complete) = (last_dots.into_values().collect(), true);
    });
    admin.receive([&confirmation]);
    confirmation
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

/// Returns a control no-op, with which version 0.2.0 merged the heads of a view. It takes the place of a write of `author`.
fn build_no_op(author: &mut TestDevice, conversation_id: ConversationId, time_ms: u64) -> Operation {
    let write = Change::SetState { scope: StateScope::Conversation, key: "key".to_owned(), value: "".into() };
    forgery::alter(&author.publish(conversation_id, write, time_ms)[0], |payload, _| payload.action = Action::NoOp)
}
