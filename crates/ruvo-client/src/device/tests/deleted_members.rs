//! A group's deleted members do not fill the relay's unconfirmed results during an outage.

use super::*;

#[test]
fn group_sends_omit_a_deleted_member_only_behind_a_pending_send() {
    let (mut device, deleted_id) = (ScriptedDevice::new(), AccountId([9; 16]));
    device.device.set_unlogged_groups(true);
    let group_id =
        device.device.submit([Draft::CreateGroup { members: vec![deleted_id] }], 0).unwrap()[0].conversation_id;
    device.log_in();
    device.answer_requests();
    device.device.context.store.sync_peers().set_deleted(deleted_id, true).unwrap();
    let mut is_member_named = |pending_sequences| {
        let draft = Draft::Change { conversation_id: group_id, change: Change::Send(Content::from_text("text")) };
        device.device.submit([draft], 0).unwrap();
        let send = device.run_step().pop().unwrap();
        let (accepted_sequence, accepted_send_id) = (send.send_sequence, send.send_id);
        let ack = SendAck { accepted_sequence, accepted_send_id, pending_sequences, ..SendAck::default() };
        device.receive(server_message::Kind::SendAck(ack));
        send.recipients.iter().any(|recipient| recipient.account_id == deleted_id.0[..])
    };
    let named_count = (0..20).filter(|_| is_member_named(vec![1])).count();
    assert!((1..=8).contains(&named_count), "named_count is {named_count}");
    assert_eq!([(); 2].map(|()| is_member_named(Vec::new())), [false, true]);
}
