//! The work of placing the copies that a restored backup has sent.

use ruvo_history::testing::TestDevice;
use ruvo_history::{Change, Content, Draft};

use super::*;

#[test]
fn pages_of_first_copies_that_arrive_together_move_each_restored_copy_once() {
    const MESSAGE_COUNT: usize = 200;
    let mut device = ScriptedDevice::new();
    let mut sender = TestSender::new(&mut device, true);
    let conversation_id = sender.history.open_direct(device.device.context.account_id());
    let texts = Vec::from_iter((0..MESSAGE_COUNT).map(|index| index.to_string()));
    let create_message = |text: &String| {
        let change = Change::Send(Content::from_text(text.as_str()));
        sender.history.create(Draft::Change { conversation_id, change }, 0).unwrap().handles[0]
    };
    let handles: Vec<_> = texts.iter().map(create_message).collect();
    let mut restored = TestDevice::with_store(1, 1, sender.history.store.clone());
    restored.local_device = sender.history.local_device;
    restored.local_device.incarnation += 1;
    handles.iter().for_each(|&handle| restored.open_history().reissue(handle).unwrap());
    device.log_in();
    let copies = handles.iter().map(|&handle| sender.encrypt(&restored.seal(handle, 10_000).operation)).collect();
    device.deliver_envelopes(copies);

    // The rest of the first copies is lost, so that those messages must follow the last page.
    let first_copies = (1..).zip(&handles[..MESSAGE_COUNT / 2]).map(|(index, &it)| sender.history.seal(it, 10 * index));
    let first_copies: Vec<_> = first_copies.map(|sealed| sealed.operation).collect();
    let count_writes = |device: &ScriptedDevice| device.device.context.store.connection().total_changes() as usize;
    let old_count = count_writes(&device);
    device.deliver_envelopes(first_copies.iter().map(|operation| sender.supply_operation(operation)).collect());
    assert_eq!(device.list_texts(conversation_id), texts);
    let write_count = count_writes(&device) - old_count;
    assert!(write_count < 10 * MESSAGE_COUNT, "write_count is {write_count}");
}
