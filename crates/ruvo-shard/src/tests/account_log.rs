//! What a device can learn about the account's other mailboxes, incarnations and blocks.

use std::time::Instant;

use ruvo_protocol::wire::{ListBlockedAccounts, ListIncarnations, PushPriority, SetBlocked};

use super::*;
use crate::format::shard_request::Kind;

const RANGE: HashRange = HashRange { first: 0, last: u64::MAX };

/// Returns the incarnations of the only device with their last send IDs, if the shard knows all of them.
fn list_incarnations(shard: &mut TestShard, origin: Origin) -> Option<Vec<(u64, u64)>> {
    let Some(response::Kind::Incarnations(list)) = shard.request(origin, Kind::ListIncarnations(ListIncarnations {}))
    else {
        panic!("expected incarnations")
    };
    Some(list.devices.first()?.incarnations.iter().map(|end| (end.incarnation, end.accepted_send_id)).collect())
}

#[test]
fn senders_cover_the_store_and_the_log_until_they_are_acknowledged() {
    let [recipient, first, second] = [1, 2, 3].map(TestAccount::new);
    let mut shard = TestShard::new(RANGE, &[&recipient, &first, &second]);
    let list_senders = |shard: &mut TestShard| {
        let senders = shard.shard.prepare_sender_scan(&recipient.build_origin()).unwrap().unwrap().run().unwrap();
        assert!(!senders.is_incomplete);
        senders.account_ids
    };
    shard.apply(first.build_send(1, &[&recipient], "stored"));
    shard.write_checkpoint();
    shard.apply(second.build_send(1, &[&recipient], "in memory"));
    let mut expected_ids = [first.id().to_bytes(), second.id().to_bytes()];
    expected_ids.sort();
    assert_eq!(list_senders(&mut shard), expected_ids);
    shard.apply(recipient.build_trim(1));
    assert_eq!(list_senders(&mut shard), [second.id().to_bytes()]);
}

#[test]
fn incarnations_are_listed_as_complete_only_if_none_is_unknown() {
    let account = TestAccount::new(1);
    let mut shard = TestShard::new(RANGE, &[&account]);
    shard.apply(account.build_send(1, &[&account], "first"));
    let replace_incarnation = |shard: &mut TestShard, replaced_incarnation| {
        let origin = Origin { incarnation: replaced_incarnation + 1, ..account.build_origin() };
        let start = StartIncarnation { replaced_incarnation, predecessor_incarnation: 0 };
        assert_eq!(shard.request(origin.clone(), Kind::StartIncarnation(start)), None);
        shard.write_checkpoint();
        shard.restart();
        list_incarnations(shard, origin)
    };
    assert_eq!(replace_incarnation(&mut shard, INCARNATION), Some(vec![(INCARNATION, 1), (INCARNATION + 1, 0)]));
    assert_eq!(replace_incarnation(&mut shard, INCARNATION + 1), None);
}

#[test]
fn ended_blocks_are_logged_from_feature_version_2() {
    let [account, other] = [1, 2].map(TestAccount::new);
    let mut shard = TestShard::new(RANGE, &[&account]);
    for (feature_version, is_blocked) in [(1, true), (1, false), (2, true), (2, false), (2, false)] {
        let kind =
            Some(Kind::SetBlocked(SetBlocked { account_id: other.id().to_bytes(), is_blocked, ..Default::default() }));
        let origin = Some(account.build_origin());
        shard.apply(command::Kind::Request(ShardRequest { origin, kind, feature_version, ..ShardRequest::default() }));
    }
    let response = shard.request(account.build_origin(), Kind::ListBlockedAccounts(ListBlockedAccounts {}));
    let Some(response::Kind::BlockedAccounts(blocks)) = response else { panic!("expected blocked accounts") };
    assert_eq!((blocks.unblock_count, blocks.unblocked_account_ids), (1, vec![other.id().to_bytes()]));
}

#[test]
fn scan_of_senders_walks_the_envelope_log_in_its_job_and_outlasts_a_checkpoint() {
    let [recipient, sender] = [1, 2].map(TestAccount::new);
    let mut shard = TestShard::new(RANGE, &[&recipient, &sender]);
    (1..=50_000).for_each(|send_sequence| drop(shard.apply(sender.build_send(send_sequence, &[&recipient], ""))));
    let prepare_scan = |_| {
        let start = Instant::now();
        (shard.shard.prepare_sender_scan(&recipient.build_origin()).unwrap().unwrap(), start.elapsed())
    };
    // The fastest of several is not affected by the machine's load.
    let (scan, preparation_time) = (0..20).map(prepare_scan).min_by_key(|&(_, duration)| duration).unwrap();
    shard.write_checkpoint();
    let start = Instant::now();
    assert_eq!(scan.run().unwrap().account_ids, [sender.id().to_bytes()]);
    assert!(preparation_time < start.elapsed(), "preparation_time is {preparation_time:?}");
}

#[test]
fn change_tags_are_kept_for_removals_withheld_sends_and_the_sender() {
    let [recipient, sender] = [1, 2].map(TestAccount::new);
    let mut shard = TestShard::new(RANGE, &[&recipient, &sender]);
    shard.apply(command::Kind::StartBranch(1));
    // The tag is also the send's sequence.
    let send_change = |shard: &mut TestShard, change_tag, removes_members| {
        let mut recipients = [&recipient, &sender].map(|account| Recipient {
            account_id: account.id().to_bytes(),
            push_priority: PushPriority::Normal.into(),
            change_tag,
            removes_members,
            ..Recipient::default()
        });
        recipients.sort_by_key(|it| AccountId::try_from(&it.account_id[..]).unwrap().shard_hash());
        let command::Kind::AcceptSend(mut send) = sender.build_send(change_tag, &[], "") else { unreachable!() };
        send.recipients = crate::recipients::encode_recipients(&recipients);
        shard.apply(command::Kind::AcceptSend(send));
    };
    let set_blocked = |shard: &mut TestShard, is_blocked| {
        let block =
            Kind::SetBlocked(SetBlocked { account_id: sender.id().to_bytes(), is_blocked, ..Default::default() });
        assert_eq!(shard.request(recipient.build_origin(), block), None);
    };
    let list_received_tags = |shard: &mut TestShard| -> Vec<_> {
        let response = shard.request(recipient.build_origin(), Kind::ListBlockedAccounts(ListBlockedAccounts {}));
        let Some(response::Kind::BlockedAccounts(list)) = response else { panic!("expected blocked accounts") };
        assert!(list.change_tags.iter().all(|tag| tag.sender_account_id == sender.id().0[..]));
        list.change_tags.iter().map(|tag| (tag.change_tag, tag.removes_members, tag.is_withheld)).collect()
    };
    send_change(&mut shard, 1, false);
    send_change(&mut shard, 2, true);
    set_blocked(&mut shard, true);
    send_change(&mut shard, 3, false);
    [false, true].into_iter().for_each(|is_blocked| set_blocked(&mut shard, is_blocked));
    send_change(&mut shard, 4, true);
    shard.write_checkpoint();
    shard.restart();
    assert_eq!(list_received_tags(&mut shard), [(2, true, false), (3, false, false), (4, true, true)]);

    (5..=134).for_each(|change_tag| send_change(&mut shard, change_tag, false));
    assert_eq!(list_received_tags(&mut shard), Vec::from_iter((7..=134).map(|tag| (tag, false, true))));
    let response = shard.request(sender.build_origin(), Kind::ListIncarnations(ListIncarnations {}));
    let Some(response::Kind::Incarnations(list)) = response else { panic!("expected incarnations") };
    assert!(
        list.change_tags.iter().map(|tag| (tag.incarnation, tag.change_tag)).eq((71..=134).map(|it| (INCARNATION, it)))
    );
}

#[test]
fn withheld_sends_are_counted_without_rewriting_the_log() {
    let [recipient, sender] = [1, 2].map(TestAccount::new);
    let mut shard = TestShard::new(RANGE, &[&recipient, &sender]);
    shard.apply(command::Kind::StartBranch(1));
    for account_id in (0..500).map(|index| AccountId(u128::to_be_bytes(index))).chain([sender.id()]) {
        let block =
            Kind::SetBlocked(SetBlocked { account_id: account_id.to_bytes(), is_blocked: true, ..Default::default() });
        assert_eq!(shard.request(recipient.build_origin(), block), None);
    }
    shard.write_checkpoint();
    let push_priority = PushPriority::Normal.into();
    let recipients = vec![Recipient {
        account_id: recipient.id().to_bytes(),
        device_list_version: 1,
        push_priority,
        ..Recipient::default()
    }];
    let mut modified_bytes = Vec::new();
    for send_sequence in 1..=100 {
        let command::Kind::AcceptSend(mut send) = sender.build_send(send_sequence, &[], "") else { unreachable!() };
        send.recipients = crate::recipients::encode_recipients(&recipients);
        shard.apply(command::Kind::AcceptSend(send));
        modified_bytes.push(shard.shard.modified_bytes());
    }
    assert!(modified_bytes[99] < 2 * modified_bytes[0], "{modified_bytes:?}");
    for _ in 0..2 {
        let response = shard.request(recipient.build_origin(), Kind::ListBlockedAccounts(ListBlockedAccounts {}));
        let Some(response::Kind::BlockedAccounts(blocks)) = response else { panic!("expected blocked accounts") };
        assert_eq!(blocks.withheld_counts.last(), Some(&100));
        shard.write_checkpoint();
        shard.restart();
    }
}

#[test]
fn repeated_change_of_a_block_applies_only_if_it_is_the_latest() {
    let account = TestAccount::new(1);
    let mut shard = TestShard::new(RANGE, &[&account]);
    let mut apply_request = |kind, feature_version| {
        let (origin, kind) = (Some(account.build_origin()), Some(kind));
        let request = ShardRequest { origin, kind, feature_version, node_time_ms: 100, ..ShardRequest::default() };
        shard.apply(command::Kind::Request(request)).into_iter().find_map(|event| match event {
            ShardEvent::RequestCompleted { response, .. } => response.kind,
            _ => None,
        })
    };
    let mut set_blocked = |number: u128, is_blocked, original_time_ms, feature_version| {
        let account_id = number.to_be_bytes().to_vec().into();
        let set = SetBlocked { account_id, is_blocked, original_time_ms, returns_time: true };
        let time = apply_request(Kind::SetBlocked(set), feature_version);
        match apply_request(Kind::ListBlockedAccounts(ListBlockedAccounts {}), feature_version) {
            Some(response::Kind::BlockedAccounts(list)) => (time, list),
            response => panic!("expected blocked accounts, got {response:?}"),
        }
    };
    let (time, list) = set_blocked(0, true, 50, 2);
    assert_eq!((time, list.times), (None, None));
    for (is_blocked, original_time_ms, expected) in [
        (false, 0, (100, 0)),
        (true, 100, (100, 0)),
        (true, 200, (200, 1)),
        (false, 150, (200, 1)),
        (true, 0, (201, 1)),
    ] {
        let (time, list) = set_blocked(0, is_blocked, original_time_ms, 3);
        assert_eq!((time, list.account_ids.len()), (Some(response::Kind::BlockTimeMs(expected.0)), expected.1));
    }
    (1..=257).for_each(|number| drop(set_blocked(number, false, 300 + number as u64, 3)));
    let times = set_blocked(258, false, 900, 3).1.times.unwrap();
    assert_eq!((times.entries.len(), times.entries[0].time_ms, times.discarded_time_ms), (257, 201, 302));
}
