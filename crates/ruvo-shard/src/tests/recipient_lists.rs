//! Sends that store a list of recipients, and sends that name one.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use ruvo_protocol::RecipientList;
use ruvo_protocol::limits::{MAX_RECIPIENT_COUNT, RECIPIENT_LIST_SLOT_COUNT};
use ruvo_protocol::wire::{DeleteAccount, DeviceHeader, ErrorCode, RecipientListName};

use super::*;
use crate::format::AcceptSend;

const NAME: RecipientListName = RecipientListName { slot: 3, list_id: 9 };

fn build_send(numbers: impl Iterator<Item = u128>) -> Send {
    let build_recipient = |number: u128| Recipient {
        account_id: AccountId(number.to_be_bytes()).to_bytes(),
        device_list_version: 1,
        ..Recipient::default()
    };
    Send { send_sequence: 1, send_id: 1, recipients: numbers.map(build_recipient).collect(), ..Send::default() }
}

fn expand_send(mut send: Send, list: &RecipientList) -> AcceptSend {
    let listed = send.listed_recipients.take().unwrap();
    let mut command = prepare_send(Origin::default(), send);
    command.add_listed_recipients(&listed, list);
    command
}

#[test]
fn compressed_send_becomes_the_same_command() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for _ in 0..500 {
        let change_probability = random.random_range(0.0..0.6);
        let [stored_send, send] = [(); 2].map(|()| {
            let mut send = build_send((0..12).filter(|_| !random.random_bool(change_probability)));
            for recipient in &mut send.recipients {
                let mut draw_change = || random.random_bool(change_probability);
                recipient.device_list_version += u32::from(draw_change());
                recipient.push_priority = if draw_change() { 1 } else { 2 };
                recipient.push_collapse_id = if draw_change() { 0 } else { 5 };
                recipient.headers.extend(draw_change().then(|| DeviceHeader { device_index: 1, header: "key".into() }));
            }
            send
        });
        let list = RecipientList::from_send(&stored_send);
        assert_eq!(expand_send(list.compress_send(NAME, &send).0, &list), prepare_send(Origin::default(), send));
    }
}

#[test]
fn compressed_send_has_only_the_differences() {
    let list = RecipientList::from_send(&build_send(0..5_000));
    let (send, changed_count) = list.compress_send(NAME, &build_send(1..5_001));
    assert_eq!((changed_count, send.recipients.len(), send.count_recipients()), (2, 1, 5_000));
    assert!(send.encoded_len() < 100, "the send has {} bytes", send.encoded_len());
}

#[test]
fn wrong_count_unsorted_omissions_and_too_many_recipients_are_refused() {
    let list = RecipientList::from_send(&build_send(0..MAX_RECIPIENT_COUNT as u128));
    let find_refusal = |edit_send: fn(&mut Send)| {
        let mut send = list.compress_send(NAME, &build_send(2..MAX_RECIPIENT_COUNT as u128)).0;
        edit_send(&mut send);
        let command = expand_send(send, &list);
        assert_eq!(command.recipients.is_empty(), command.refusal.is_some());
        command.refusal.map(|refusal| refusal.code())
    };
    assert_eq!(find_refusal(|send| send.recipients = build_send(9_000..9_002).recipients), None);
    assert_eq!(
        find_refusal(|send| send.recipients = build_send(9_000..9_003).recipients),
        Some(ErrorCode::LimitExceeded)
    );
    assert_eq!(find_refusal(|send| send.listed_recipients.as_mut().unwrap().count = 1), Some(ErrorCode::Malformed));
    let reverse_omissions = |send: &mut Send| {
        let account_ids = &mut send.listed_recipients.as_mut().unwrap().omitted_account_ids;
        *account_ids = [&account_ids[16..], &account_ids[..16]].concat().into();
    };
    assert_eq!(find_refusal(reverse_omissions), Some(ErrorCode::Malformed));
}

#[test]
fn list_lasts_until_its_slot_is_reused_or_its_account_is_deleted() {
    let sender = TestAccount::new(1);
    let mut shard = TestShard::new(HashRange::FULL, &[&sender]);
    shard.apply(command::Kind::RequireFeatureVersion(FEATURE_VERSION));
    let store_list = |shard: &mut TestShard, send_sequence, name| {
        let (stored_list, previous_send_id) = (Some(Box::new(name)), send_sequence - 1);
        let send = Send {
            send_sequence,
            send_id: send_sequence,
            previous_send_id,
            stored_list,
            ..build_send(0..send_sequence.into())
        };
        shard.apply(command::Kind::AcceptSend(prepare_send(sender.build_origin(), send.clone())));
        RecipientList::from_send(&send)
    };
    let find_list = |shard: &TestShard, name| shard.shard.find_recipient_list(sender.device, name).unwrap();
    let [next_name, invalid_name] =
        [NAME.slot, RECIPIENT_LIST_SLOT_COUNT].map(|slot| RecipientListName { slot, list_id: 10 });

    let list = store_list(&mut shard, 1, NAME);
    store_list(&mut shard, 2, invalid_name);
    // This send is out of order.
    store_list(&mut shard, 4, next_name);
    shard.write_checkpoint();
    shard.restart();
    assert_eq!([NAME, next_name, invalid_name].map(|name| find_list(&shard, name)), [Some(list), None, None]);

    let list = store_list(&mut shard, 3, next_name);
    assert_eq!([NAME, next_name].map(|name| find_list(&shard, name)), [None, Some(list)]);
    assert_eq!(shard.request(sender.build_origin(), shard_request::Kind::DeleteAccount(DeleteAccount {})), None);
    assert_eq!(find_list(&shard, next_name), None);
}
