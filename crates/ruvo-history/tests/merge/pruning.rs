//! Pruning changes what one device shows, and nothing that devices compare.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use ruvo_history::testing::Simulation;
use ruvo_history::{MemoryStore, OperationHandle};

use super::*;

fn prune(device: &mut TestDevice, conversation_id: ConversationId, before_ms: u64) -> u64 {
    let (mut message_count, mut after) = (0, None);
    loop {
        let page = device.open_history().prune_messages(conversation_id, before_ms, after, |_| Ok(false)).unwrap();
        (message_count, after) = (message_count + page.message_count, page.next_position);
        if after.is_none() {
            return message_count;
        }
    }
}

/// Returns two devices of one account, their correspondent, the conversation, and its messages at times 10, 20 and 30.
fn create_conversation() -> ([TestDevice; 3], ConversationId, [Operation; 3]) {
    let [mut phone, mut laptop, mut friend] = [(1, 1), (1, 2), (2, 1)].map(|ids| TestDevice::new(ids.0, ids.1));
    let id = friend.open_direct(phone.account_id());
    let messages = [("a", 10), ("b", 20), ("c", 30)].map(|(text, time_ms)| friend.send_text(id, text, time_ms));
    phone.sync_from(&mut friend);
    laptop.sync_from(&mut friend);
    ([phone, laptop, friend], id, messages)
}

#[track_caller]
fn assert_equal_digests(first: &mut TestDevice, second: &mut TestDevice, id: ConversationId) {
    assert_eq!(first.open_history().compute_digest(id).unwrap(), second.open_history().compute_digest(id).unwrap());
    assert!(!get_summary(first, id).has_gap && !get_summary(second, id).has_gap);
}

#[test]
fn pruned_messages_are_no_gap_and_take_later_edits_and_deletes() {
    let ([mut phone, mut laptop, mut friend], id, messages) = create_conversation();
    assert_eq!([30, 30].map(|before_ms| prune(&mut phone, id, before_ms)), [2, 0]);
    assert_texts(&mut phone, id, &["c"]);
    assert_eq!(get_summary(&mut phone, id).unread_count, 1);
    assert_equal_digests(&mut phone, &mut laptop, id);
    assert_eq!(phone.sync_from(&mut laptop) + phone.sync_from(&mut friend), 0);

    let changes = [build_edit(&messages[0], "edited"), build_delete(&messages[1])];
    deliver(&changes.map(|change| friend.publish(id, change, 40)).concat(), [&mut phone, &mut laptop]);
    assert_texts(&mut phone, id, &["edited", "c"]);
    assert_texts(&mut laptop, id, &["edited", "-", "c"]);
    assert_eq!([&mut phone, &mut laptop].map(|device| prune(device, id, 30)), [1, 2]);
    assert_eq!(phone.take_snapshots(), laptop.take_snapshots());
}

#[test]
fn new_device_shows_the_edit_of_a_message_whose_first_text_is_pruned() {
    let ([mut phone, _, mut friend], id, messages) = create_conversation();
    prune(&mut phone, id, 20);
    deliver(&friend.publish(id, build_edit(&messages[0], "edited"), 40), [&mut phone]);
    let mut tablet = TestDevice::new(1, 3);
    tablet.sync_from(&mut phone);
    assert_texts(&mut tablet, id, &["edited", "b", "c"]);
    assert_equal_digests(&mut tablet, &mut phone, id);
}

#[test]
fn pruning_of_any_supplier_is_a_gap_until_the_contents_arrive_or_are_pruned() {
    let ([mut phone, mut laptop, mut friend], id, _) = create_conversation();
    prune(&mut friend, id, 30);
    prune(&mut phone, id, 30);
    for (supplier, is_repaired) in [(&mut friend, true), (&mut phone, false)] {
        let mut tablet = TestDevice::new(1, 3);
        tablet.sync_from(supplier);
        assert_texts(&mut tablet, id, &["c"]);
        let summary = get_summary(&mut tablet, id);
        assert_eq!((summary.buffered_count, summary.has_gap), (2, true));
        if is_repaired {
            tablet.sync_from(&mut laptop);
            assert_texts(&mut tablet, id, &["a", "b", "c"]);
        } else {
            assert_eq!(prune(&mut tablet, id, 30), 0);
        }
        assert_equal_digests(&mut tablet, &mut laptop, id);
    }
}

#[test]
fn pruning_spares_the_outbox_and_continues_beyond_it() {
    let mut phone = TestDevice::new(1, 1);
    let id = phone.open_direct(TestDevice::derive_account_id(2));
    let messages: Vec<_> = (0..100).map(|index| phone.send_text(id, &index.to_string(), 10)).collect();
    phone.create(Draft::Change { conversation_id: id, change: build_edit(&messages[1], "pending") }, 20).unwrap();
    let unacknowledged: OperationHandle = phone.read_messages(id)[0].handle;
    let page = phone.open_history().prune_messages(id, 20, None, |handle| Ok(handle == unacknowledged)).unwrap();
    assert_eq!(phone.read_texts(id)[0].as_deref(), Some("0"));
    assert_eq!(page.message_count + prune(&mut phone, id, 20), 99);
    assert_texts(&mut phone, id, &["pending"]);
}

#[test]
fn edits_do_not_postpone_the_expiry_of_their_message() {
    let ([_, _, mut friend], id, messages) = create_conversation();
    friend.publish(id, Change::SetMessageLifetime(Some(std::time::Duration::from_secs(1))), 40);
    let message = friend.send_text(id, "text", 50);
    // These are enough for a checkpoint.
    for time_ms in 60..100 {
        friend.publish(id, build_edit(&message, "edited"), time_ms);
        let history = friend.open_history();
        let expiries = [&message, &messages[0]].map(|it| history.find_expiry_ms(id, it.header.payload.identity));
        assert_eq!(expiries.map(Result::unwrap), [Some(1_050), None]);
    }
}

#[test]
fn random_pruning_changes_no_digest_vector_or_gap() {
    for seed in 0..100 {
        let (mut simulation, mut rng) = (Simulation::new(seed, MemoryStore::default), StdRng::seed_from_u64(seed));
        simulation.has_equivocation = seed % 2 == 0;
        (0..400).for_each(|_| simulation.step());
        let [mut complete, mut pruning, mut linked] = [7, 8, 9].map(|device_index| TestDevice::new(0, device_index));
        let uploads = simulation.uploads.iter().filter(|upload| upload.1.contains(&complete.account_id()));
        let mut operations: Vec<_> = uploads.map(|upload| &upload.0).collect();
        while !operations.is_empty() {
            let operation = operations.remove(rng.random_range(0..operations.len().min(8)));
            deliver(std::slice::from_ref(operation), [&mut complete, &mut pruning]);
            if rng.random_ratio(1, 10) {
                prune(&mut pruning, operation.header.payload.conversation_id, rng.random_range(1_000..1_250));
            }
        }
        linked.sync_from(&mut pruning);
        linked.sync_from(&mut complete);
        let expected_snapshots = complete.take_snapshots();
        for (device, is_pruned) in [(&mut pruning, true), (&mut linked, false)] {
            for (actual, expected) in device.take_snapshots().iter().zip(&expected_snapshots) {
                assert!(actual.messages.iter().all(|message| expected.messages.contains(message)), "seed {seed}");
                let [awaited_contents, lost_contents] = [&mut *device, &mut complete]
                    .map(|device| device.open_history().list_awaited_contents(expected.summary.id).unwrap());
                // Pruning also ends the wait for a content that no device has.
                if is_pruned && !lost_contents.is_empty() && awaited_contents != lost_contents {
                    assert!(actual.summary.buffered_count < expected.summary.buffered_count, "seed {seed}");
                    continue;
                }
                assert_eq!(actual.digest, expected.digest, "seed {seed}");
                assert_eq!(actual.version_vector, expected.version_vector, "seed {seed}");
                assert_eq!(actual.summary.has_gap, expected.summary.has_gap, "seed {seed}");
            }
        }
    }
}

#[test]
fn author_deletes_a_message_that_it_has_pruned() {
    let ([mut a1, _, mut b1], id) = create_direct_conversation();
    let message = a1.send_text(id, "m", 10);
    a1.open_history().prune_messages(id, 20, None, |_| Ok(false)).unwrap();
    b1.receive(a1.publish(id, build_delete(&message), 30).iter().chain([&message]));
    assert_texts(&mut b1, id, &["-"]);
}

#[test]
fn read_marker_does_not_cover_pruned_messages() {
    let ([mut phone, mut laptop, _], id, _) = create_conversation();
    assert_eq!(prune(&mut phone, id, 30), 2);
    let draft = Draft::Change { conversation_id: id, change: Change::MarkRead };
    laptop.receive(&phone.publish_draft(draft, 40).1);
    assert_eq!([&mut phone, &mut laptop].map(|device| get_summary(device, id).unread_count), [0, 2]);
}

fn count_contents(device: &mut TestDevice, id: ConversationId) -> usize {
    export_operations(device, id).iter().filter(|operation| operation.content.is_some()).count()
}

#[test]
fn pruning_erases_the_revisions_that_are_not_shown() {
    let ([mut phone, _, mut friend], id, messages) = create_conversation();
    let mut edit = |message, time_ms| friend.publish(id, build_edit(message, "edit"), time_ms).remove(0);
    let (awaited_edit, late_edit, last_edit) = (edit(&messages[0], 40), edit(&messages[1], 50), edit(&messages[1], 60));
    let missing_message = friend.send_text(id, "missing", 70);
    let buffered_edit = friend.publish(id, build_edit(&missing_message, "buffered"), 80).remove(0);
    phone.receive(&[awaited_edit.strip_content(), last_edit, buffered_edit]);
    assert_eq!(prune(&mut phone, id, 100), 3);
    assert_eq!(count_contents(&mut phone, id), 0);

    phone.receive([&late_edit]);
    assert_eq!(count_contents(&mut phone, id), 0);
    assert_texts(&mut phone, id, &[]);
}

#[test]
fn pruning_erases_an_old_voided_message() {
    let ([mut admin, mut member], id) = create_group(2);
    admin.publish(id, Change::RemoveMembers(vec![member.account_id()]), 10);
    admin.receive(&[member.send_text(id, "old", 20), member.send_text(id, "new", 200)]);
    assert_eq!(count_contents(&mut admin, id), 2);
    prune(&mut admin, id, 100);
    assert_eq!(count_contents(&mut admin, id), 1);
}

#[test]
fn erased_write_is_no_conflict_and_still_outranks_its_later_copy() {
    let ([mut phone, mut laptop, mut friend], id) = create_direct_conversation();
    let scope = ruvo_history::StateScope::Conversation;
    let build_write = |value: &'static str| Change::SetState { scope, key: "title".into(), value: value.into() };
    let handle = phone.create(Draft::Change { conversation_id: id, change: build_write("old") }, 2).unwrap().handles[0];
    let old_write = phone.seal(handle, 2).operation;
    laptop.receive([&old_write]);
    friend.receive([&old_write].into_iter().chain(&laptop.publish(id, build_write("new"), 3)));
    friend.open_history().prune_overwritten_state(id, 4, |_| Ok(false)).unwrap();
    assert!(friend.open_history().list_erased_writes(id).unwrap().contains(old_write.header.dot()));

    phone.local_device.incarnation += 1;
    phone.open_history().reissue(handle).unwrap();
    let changes = friend.receive([&old_write, &phone.seal(handle, 5).operation]);
    assert_eq!(changes.conflicts, []);
    assert_eq!(friend.open_history().get_state(id, scope, "title").unwrap().unwrap(), "new");
}
