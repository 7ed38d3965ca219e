//! New devices, expired envelopes, omitted devices and undecryptable envelopes are repaired, or shown as gaps.

use std::sync::mpsc;

use ruvo_client::{Change, Event};

use crate::fixture::{TIMEOUT, TestCluster, wait_until};
use crate::sdk_device::{
    DELETED, SdkDevice, assert_converged, count_envelopes, generate_texts, run_sync_rounds,
    start_cluster_with_short_retention, wait_for_expiry,
};

#[test]
fn linked_device_gets_the_whole_history_from_its_own_account() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    let mut texts = generate_texts("message", 2_000);
    let message_ids = friend.send_all(conversation_id, &texts);
    friend.upload(friend.delete_message(conversation_id, message_ids[0]));
    texts[1] = "x".repeat(ruvo_client::MAX_CONTENT_BYTES);
    friend.upload(friend.edit_text(conversation_id, message_ids[1], &texts[1]));
    texts[0] = DELETED.to_owned();
    laptop.sync_once();
    laptop.publish(conversation_id, Change::MarkRead);

    let phone = laptop.link_device(&cluster);
    phone.sync_once();
    assert!(phone.has_gap(conversation_id));
    run_sync_rounds(&[&phone, &laptop]);
    assert_converged(&[&laptop, &phone], conversation_id, &texts);
    assert_eq!(phone.get_conversation(conversation_id).unwrap().unread_count, 0);
}

/// As in element-meta #2594.
#[test]
fn sender_backfills_a_device_that_it_omitted() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    let phone = laptop.link_device(&cluster);
    run_sync_rounds(&[&phone, &laptop]);

    // The sender has the old device list, and no other device comes online again.
    let texts = generate_texts("omitted", 300);
    friend.send_all(conversation_id, &texts);
    assert_eq!(phone.sync_once().applied_count, 300);
    assert_eq!(laptop.sync_once().applied_count, 300);
    assert_converged(&[&laptop, &phone], conversation_id, &texts);
}

#[test]
fn device_that_is_linked_during_a_stream_of_sends_gets_each_once() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    let texts = generate_texts("concurrent", 3_000);
    let phone = std::thread::scope(|scope| {
        scope.spawn(|| friend.send_all(conversation_id, &texts));
        wait_until("the first message", || {
            laptop.sync_once();
            !laptop.read_texts(conversation_id).is_empty()
        });
        let phone = laptop.link_device(&cluster);
        phone.connect().unwrap();
        phone
    });
    run_sync_rounds(&[&phone, &laptop]);
    assert_converged(&[&laptop, &phone], conversation_id, &texts);
}

#[test]
fn device_forwards_what_it_recovered_to_its_own_account() {
    let cluster = start_cluster_with_short_retention();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let conversation_id = laptop.open_conversation(&friend);
    run_sync_rounds(&[&phone, &laptop, &friend]);
    friend.send(conversation_id, "expired");
    wait_for_expiry();
    for device in [&laptop, &friend, &laptop, &phone] {
        device.sync_once();
    }
    assert_eq!(phone.read_texts(conversation_id), ["expired"]);
}

#[test]
fn expired_read_marker_is_a_private_gap_until_its_device_answers() {
    let cluster = start_cluster_with_short_retention();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let conversation_id = friend.open_conversation(&laptop);
    friend.send(conversation_id, "read on the phone");
    run_sync_rounds(&[&phone, &laptop, &friend]);
    phone.publish(conversation_id, Change::MarkRead);
    friend.send(conversation_id, "expired");
    wait_for_expiry();

    run_sync_rounds(&[&laptop, &friend]);
    let conversation = laptop.get_conversation(conversation_id).unwrap();
    assert_eq!((conversation.unread_count, conversation.has_gap, conversation.has_private_gap), (2, false, true));
    run_sync_rounds(&[&phone, &laptop, &friend]);
    assert_converged(&[&laptop, &phone], conversation_id, &["read on the phone", "expired"]);
    assert_eq!(laptop.get_conversation(conversation_id).unwrap().unread_count, 1);
    assert!(!laptop.has_private_gap(conversation_id));
}

#[test]
fn device_that_lost_its_keys_shows_a_gap_and_repairs_it() {
    let cluster = TestCluster::start();
    let (mut laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    laptop.sync_once();
    laptop.send(conversation_id, "before");
    friend.sync_once();
    laptop = laptop.corrupt_store("DELETE FROM inbound_megolm_sessions; DELETE FROM olm_sessions");
    // More than the device keeps.
    let mut texts = generate_texts("undecryptable", 4_200);
    friend.send_all(conversation_id, &texts);
    assert_eq!(laptop.sync_once().applied_count, 0);
    assert!(laptop.has_gap(conversation_id));

    run_sync_rounds(&[&laptop, &friend]);
    friend.send(conversation_id, "after");
    laptop.sync_once();
    texts.insert(0, "before".to_owned());
    texts.push("after".to_owned());
    assert_converged(&[&laptop, &friend], conversation_id, &texts);
}

/// As in chatmail/core #6806. The new device gets the edits from its mailbox, and the originals only by sync.
#[test]
fn ten_thousand_edits_wait_for_their_originals_across_a_restart() {
    const MESSAGE_COUNT: usize = 10_000;
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    let message_ids = friend.send_all(conversation_id, &generate_texts("original", MESSAGE_COUNT));
    let phone = laptop.link_device(&cluster);
    let texts = generate_texts("edited", MESSAGE_COUNT);
    let build_edit = |(&message_id, text)| Change::Edit { message_id, content: ruvo_client::Content::from_text(text) };
    friend.publish_all(conversation_id, message_ids.iter().zip(&texts).map(build_edit));

    assert_eq!(phone.sync_once().buffered_count, MESSAGE_COUNT as u64);
    let phone = phone.restart();
    assert_eq!(phone.sync_once().buffered_count, MESSAGE_COUNT as u64);
    assert!(phone.read_texts(conversation_id).is_empty());

    // A copy that replaces the device asks both accounts, so it gets each original twice.
    let restored = phone.copy(&cluster);
    phone.send(conversation_id, "last");
    let devices = [&restored, &laptop, &friend];
    run_sync_rounds(&devices);
    assert_converged(&devices, conversation_id, &[texts, vec!["last".to_owned()]].concat());
}

/// As in Signal-Desktop #4328.
#[test]
fn edits_wait_for_their_expired_originals_and_unsent_operations_survive() {
    let cluster = start_cluster_with_short_retention();
    let [laptop, single_device, friend] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let conversation_id =
        friend.upload(friend.create_group(&[laptop.account_id(), single_device.account_id()])).conversation_id;
    run_sync_rounds(&[&phone, &laptop, &single_device]);
    // Its key decrypts the late edits.
    friend.publish(
        conversation_id,
        Change::SetState { scope: ruvo_client::StateScope::Conversation, key: "title".into(), value: "".into() },
    );
    let own_ids = [&phone, &single_device].map(|device| device.send(conversation_id, "own"));
    for (device, message_id) in [&phone, &single_device].into_iter().zip(own_ids) {
        device.sync_once();
        device.edit_text(conversation_id, message_id, "edited offline").unwrap();
    }

    let message_ids = friend.send_all(conversation_id, &generate_texts("original", 100));
    for device in [&laptop, &friend] {
        device.sync_once();
    }
    wait_for_expiry();
    let build_edit = |&message_id| Change::Edit { message_id, content: ruvo_client::Content::from_text("edited late") };
    friend.publish_all(conversation_id, message_ids.iter().map(build_edit));

    for device in [&phone, &single_device] {
        let report = device.sync_once();
        assert_eq!((report.resync_required, report.buffered_count), (true, 100));
        assert_eq!(report.pending_count, 0, "the gap delays no edit");
        assert!(device.has_gap(conversation_id));
    }
    let (phone, single_device) = (phone.restart(), single_device.restart());
    let devices = [&phone, &single_device, &laptop, &friend];
    run_sync_rounds(&devices);
    assert_converged(&devices, conversation_id, &[vec!["edited offline"; 2], vec!["edited late"; 100]].concat());
    assert_eq!(devices.map(|device| device.get_sync_report().unwrap().pending_count), [0; 4]);
}

#[test]
fn devices_that_all_missed_envelopes_recover_them_from_each_other() {
    let cluster = start_cluster_with_short_retention();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let (phone, friend_phone) = (laptop.link_device(&cluster), friend.link_device(&cluster));
    let devices = [&laptop, &phone, &friend, &friend_phone];
    let conversation_id = laptop.open_conversation(&friend);
    run_sync_rounds(&devices);
    let texts = generate_texts("expired", devices.len());
    for (device, text) in devices.iter().zip(&texts) {
        device.send(conversation_id, text);
    }
    wait_for_expiry();
    run_sync_rounds(&devices);
    assert_converged(&devices, conversation_id, &texts);
}

#[test]
fn message_without_a_surviving_copy_remains_an_explicit_gap() {
    let cluster = start_cluster_with_short_retention();
    let [laptop, friend, colleague] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let lost_phone = friend.link_device(&cluster);
    let (conversation_id, unaffected_id) = (laptop.open_conversation(&friend), laptop.open_conversation(&colleague));
    run_sync_rounds(&[&lost_phone, &friend, &laptop, &colleague]);
    lost_phone.send(conversation_id, "lost");
    wait_for_expiry();
    friend.force_revoke_device(lost_phone.device_id(), TIMEOUT).unwrap();

    run_sync_rounds(&[&laptop, &friend, &colleague]);
    assert!(laptop.has_gap(conversation_id) && friend.has_gap(conversation_id));
    assert!(!laptop.has_gap(unaffected_id));
}

#[test]
fn third_account_supplies_the_signed_messages_of_an_absent_author() {
    let cluster = start_cluster_with_short_retention();
    let [laptop, admin, author] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = admin.upload(admin.create_group(&[laptop.account_id(), author.account_id()])).conversation_id;
    author.sync_once();
    author.send(conversation_id, "from the author");
    admin.sync_once();
    wait_for_expiry();

    laptop.sync_once();
    assert!(laptop.has_gap(conversation_id));
    run_sync_rounds(&[&laptop, &admin]);
    assert_converged(&[&laptop], conversation_id, &["from the author"]);
}

#[test]
fn linked_device_supplies_the_only_copy_once_it_has_its_history() {
    let cluster = start_cluster_with_short_retention();
    let [laptop, admin, author] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = admin.upload(admin.create_group(&[laptop.account_id(), author.account_id()])).conversation_id;
    run_sync_rounds(&[&laptop, &admin, &author]);
    let restored = author.copy(&cluster);
    let phone = laptop.link_device(&cluster);
    author.send(conversation_id, "only copy");
    phone.sync_once();
    wait_for_expiry();

    // The other devices finish their exchanges.  The phone then answers their requests while it has a gap.
    run_sync_rounds(&[&restored, &admin, &laptop]);
    phone.sync_once();
    assert!(phone.has_gap(conversation_id));
    let devices = [&restored, &admin, &laptop, &phone];
    run_sync_rounds(&devices);
    for (index, device) in devices.iter().enumerate() {
        assert_eq!(device.read_texts(conversation_id), ["only copy"], "device {index}");
    }
    // The author's recovery follows the phone's link, and the other gaps close after that.
    run_sync_rounds(&devices);
    assert_converged(&devices, conversation_id, &["only copy"]);

    let count_all_envelopes = || devices.map(|device| count_envelopes(&cluster, device));
    let envelope_counts = count_all_envelopes();
    run_sync_rounds(&devices);
    assert_eq!(count_all_envelopes(), envelope_counts, "the exchanges continue without a gap");
}

#[test]
fn answer_includes_a_conversation_that_arrives_together_with_the_request() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    // The laptop knows the friend's devices, so no lookup separates the conversation from the request.
    laptop.verify_accounts(&[friend.account_id()], TIMEOUT).unwrap();
    let conversation_id = friend.open_conversation(&laptop);
    friend.send(conversation_id, "before the link");
    let phone = laptop.link_device(&cluster);
    run_sync_rounds(&[&phone, &laptop]);
    assert_converged(&[&phone, &laptop], conversation_id, &["before the link"]);
}

#[test]
fn answer_leaves_out_the_backlog_that_follows_its_request() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let conversation_id = friend.open_conversation(&laptop);
    friend.send(conversation_id, "before the link");
    let phone = laptop.link_device(&cluster);
    phone.sync_once();
    // Each would fill a page of the answer.
    let mut texts = generate_texts(&"x".repeat(90_000), 100);
    friend.send_all(conversation_id, &texts);

    let old_envelope_count = count_envelopes(&cluster, &phone);
    laptop.sync_once();
    // The download's first batch, of 1 MiB, contains the request, and counts as preceding it.
    let envelope_count = count_envelopes(&cluster, &phone) - old_envelope_count;
    assert!(envelope_count < 20, "the answer has {envelope_count} envelopes");
    run_sync_rounds(&[&phone, &laptop]);
    texts.insert(0, "before the link".to_owned());
    assert_converged(&[&phone, &laptop], conversation_id, &texts);
}

/// As in element-meta #2421.
#[test]
fn recovered_account_gets_its_history_from_a_correspondent_or_from_its_old_device() {
    let cluster = TestCluster::start();
    for old_device_returns in [false, true] {
        let ((laptop, recovery_key), friend) =
            (SdkDevice::create_recoverable_account(&cluster), SdkDevice::create_account(&cluster));
        let conversation_id = laptop.open_conversation(&friend);
        laptop.send(conversation_id, "question");
        friend.sync_once();
        friend.send(conversation_id, "answer");

        let phone = SdkDevice::recover_account(&cluster, &recovery_key.to_string().parse().unwrap());
        phone.sync_once();
        assert!(phone.has_gap(conversation_id));
        let devices = [&phone, if old_device_returns { &laptop } else { &friend }];
        run_sync_rounds(&devices);
        assert_converged(&devices, conversation_id, &["question", "answer"]);
    }
}

/// A store with an old history and current ratchets uses one dot twice, which version vectors cannot show.
#[test]
fn audit_finds_and_repairs_different_histories_with_equal_version_vectors() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    let phone = laptop.link_device(&cluster);
    let conversation_id = laptop.open_conversation(&laptop);
    run_sync_rounds(&[&phone, &laptop]);
    let old_copy = laptop.copy(&cluster);
    laptop.send(conversation_id, "first use of the dot");
    let current_path = laptop.close().join("device.sqlite");
    let laptop = old_copy.corrupt_store(&format!(
        "ATTACH '{}' AS current KEY ''; REPLACE INTO state SELECT * FROM current.state;
         REPLACE INTO outbound_megolm_sessions SELECT * FROM current.outbound_megolm_sessions",
        current_path.display()
    ));
    laptop.send(conversation_id, "second use of the dot");
    run_sync_rounds(&[&phone, &laptop]);

    let (sender, events) = mpsc::channel();
    phone.set_listener(move |event| drop(sender.send(event)));
    let read_digests = || [&laptop, &phone].map(|device| device.get_conversation(conversation_id).unwrap().digest);
    // The digests differ at first only if the first operation wins the dot, which its hash decides.
    for _ in 0..2 {
        let [laptop_digest, phone_digest] = read_digests();
        laptop.schedule_history_audit().unwrap();
        run_sync_rounds(&[&laptop, &phone]);
        let mismatch_count = events.try_iter().filter(|event| matches!(event, Event::DigestMismatch(_))).count();
        assert_eq!(mismatch_count, usize::from(laptop_digest != phone_digest));
        assert_converged(&[&laptop, &phone], conversation_id, &phone.read_texts(conversation_id));
    }
}
