//! The envelopes that delivery receipts and audits add.

use ruvo_client::MessageState;

use crate::fixture::{TestCluster, wait_until};
use crate::sdk_device::{SdkDevice, count_envelopes, run_sync_rounds};

#[test]
fn one_device_of_an_account_confirms_the_messages_of_all_conversations_with_one_send() {
    let cluster = TestCluster::start();
    let [author, phone] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let (tablet, laptop) = (author.link_device(&cluster), phone.link_device(&cluster));
    let ids =
        [author.open_conversation(&phone), author.upload(author.create_group(&[phone.account_id()])).conversation_id];
    phone.open_conversation(&author);
    run_sync_rounds(&[&tablet, &laptop, &author, &phone]);
    [&phone, &laptop].iter().for_each(|device| device.set_delivery_receipts(true).unwrap());
    let message_ids = ids.map(|id| author.send(id, "text"));

    let old_count = count_envelopes(&cluster, &author);
    [&phone, &laptop, &author, &tablet].iter().for_each(|device| _ = device.sync_once());
    assert_eq!(count_envelopes(&cluster, &author) - old_count, 2);
    for (id, message_id) in ids.into_iter().zip(message_ids) {
        for device in [&author, &tablet] {
            assert_eq!(device.get_delivery(id, message_id).unwrap().delivered_accounts, [phone.account_id()]);
        }
    }

    // The laptop is second in line, and does not wait for the phone forever.
    laptop.connect().unwrap();
    author.connect().unwrap();
    author.send_text(ids[0], "while the phone is offline").unwrap();
    let get_state = || author.get_conversation(ids[0]).unwrap().last_message.unwrap().state;
    wait_until("the receipt", || get_state() == MessageState::Delivered);
}

#[test]
fn member_of_a_group_above_32_accounts_sends_a_receipt() {
    let cluster = TestCluster::start();
    let author = SdkDevice::create_account(&cluster);
    let members = [(); 33].map(|()| SdkDevice::create_account(&cluster));
    let id = author.upload(author.create_group(&members.each_ref().map(|it| it.account_id()))).conversation_id;
    let message_id = author.send(id, "text");
    members[0].set_delivery_receipts(true).unwrap();
    members[0].open_conversation(&author);
    [&members[0], &author].iter().for_each(|device| _ = device.sync_once());
    let delivery = author.get_delivery(id, message_id).unwrap();
    assert_eq!((delivery.delivered_accounts, delivery.unconfirmed_accounts.len()), (vec![members[0].account_id()], 32));
}

#[test]
fn audit_of_equal_histories_is_one_envelope_per_other_device() {
    let cluster = TestCluster::start();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let ids =
        [phone.open_conversation(&friend), phone.upload(phone.create_group(&[friend.account_id()])).conversation_id];
    ids.iter().for_each(|&id| _ = phone.send(id, "before the links"));
    let [laptop, tablet] = [(); 2].map(|()| phone.link_device(&cluster));
    run_sync_rounds(&[&laptop, &tablet, &phone, &friend]);
    ids.iter().for_each(|&id| _ = friend.send(id, "unread at the audit"));
    phone.sync_once();
    phone.upload(phone.mark_read(ids[0]));

    let old_count = count_envelopes(&cluster, &phone);
    [&phone, &laptop, &tablet].iter().for_each(|device| device.schedule_history_audit().unwrap());
    run_sync_rounds(&[&phone, &laptop, &tablet]);
    assert_eq!(count_envelopes(&cluster, &phone) - old_count, 3 * 2);
}
