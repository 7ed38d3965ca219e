//! What the mailbox keeps, ignores and records.

use ruvo_protocol::wire::{DeviceListEntries, DeviceListEntry, response};

use super::*;
use crate::GapCause;

impl ScriptedDevice {
    /// Delivers `envelopes` after the stored ones, as the end of the mailbox.
    pub(super) fn deliver_envelopes(&mut self, envelopes: Vec<Envelope>) {
        let first_sequence = self.device.context.progress.stored_sequence() + 1;
        let sequence = first_sequence + envelopes.len() as u64 - 1;
        if !envelopes.is_empty() {
            self.receive(server_message::Kind::Deliver(Deliver { first_sequence, envelopes, position: None }));
        }
        let check_id = self.session.check_mailbox();
        self.run_step();
        self.receive(server_message::Kind::CaughtUp(CaughtUp { sequence, check_id }));
        self.run_pending_steps();
    }

    fn run_pending_steps(&mut self) {
        while self.device.context.has_more_work {
            self.run_step();
        }
    }

    /// Lets the mailbox's wait for a device list time out.
    fn expire_stall(&mut self) {
        self.now = self.device.inbox.stall_deadline().unwrap();
        self.run_step();
        self.run_pending_steps();
    }

    /// Answers the last request for the device list that has `entries`.
    pub(super) fn answer_list_request(&mut self, entries: &[DeviceListEntry]) {
        let account_id = entries[0].derive_account_id().to_bytes();
        let index = self.requests.iter().rposition(
            |it| matches!(&it.kind, Some(request::Kind::GetDeviceList(request)) if request.account_id == account_id),
        );
        let request_id = self.requests.remove(index.unwrap()).request_id;
        let list = DeviceListEntries { entries: entries.to_vec(), version: entries.len() as u32, is_deleted: false };
        let kind = Some(response::Kind::DeviceList(list));
        self.receive(server_message::Kind::Response(Response { request_id, kind }));
        self.run_pending_steps();
    }

    pub(super) fn list_texts(&mut self, conversation_id: ConversationId) -> Vec<String> {
        let messages = self.device.read_messages(conversation_id, Direction::Forward, None, 1_000);
        messages.unwrap_or_default().iter().map(|message| message.text().unwrap().to_owned()).collect()
    }

    fn list_gap_causes(&mut self) -> Vec<GapCause> {
        self.device.context.store.gaps().load_all().unwrap().iter().map(|gap| gap.cause).collect()
    }
}

fn encrypt_text(sender: &mut TestSender, conversation_id: ConversationId, text: &str) -> Envelope {
    let message = sender.history.send_text(conversation_id, text, 1);
    sender.encrypt(&message)
}

#[test]
fn envelopes_of_a_sender_with_a_late_device_list_are_applied_when_it_arrives() {
    for is_reopened in [false, true] {
        let mut device = ScriptedDevice::new();
        let [mut late, mut known] = [false, true].map(|is_known| TestSender::new(&mut device, is_known));
        let own_account_id = device.device.context.account_id();
        let [late_id, known_id] = [&mut late, &mut known].map(|it| it.history.open_direct(own_account_id));
        let expected_texts: Vec<_> = (0..200).map(|index| index.to_string()).collect();
        let mut envelopes: Vec<_> =
            expected_texts[..198].iter().map(|it| encrypt_text(&mut late, late_id, it)).collect();
        envelopes.push(encrypt_text(&mut known, known_id, "known"));
        device.log_in();
        device.deliver_envelopes(envelopes);
        device.expire_stall();
        assert_eq!(device.list_texts(known_id), ["known"]);

        if is_reopened {
            device.device.end_session().unwrap();
            device = ScriptedDevice::open(device.device.context.store, device.directory);
            device.log_in();
        }
        late.rotate_key();
        let supplied = late.history.send_text(late_id, &expected_texts[198], 1);
        let envelopes = vec![late.supply_operation(&supplied), encrypt_text(&mut late, late_id, &expected_texts[199])];
        device.deliver_envelopes(envelopes);
        assert_eq!((device.read_committed_sequence(), device.list_gap_causes()), (201, vec![GapCause::Undecryptable]));

        device.answer_list_request(&late.list_entries);
        assert_eq!(device.list_texts(late_id), expected_texts, "is_reopened {is_reopened}");
        assert_eq!(device.list_gap_causes(), []);
    }
}

#[test]
fn envelope_that_is_deferred_before_a_crash_is_opened_once() {
    let mut device = ScriptedDevice::new();
    let mut sender = TestSender::new(&mut device, false);
    let conversation_id = sender.history.open_direct(device.device.context.account_id());
    let supplied = sender.history.send_text(conversation_id, "supplied", 1);
    let envelopes = vec![sender.supply_operation(&supplied), encrypt_text(&mut sender, conversation_id, "sent")];
    for _ in 0..2 {
        // A crash between stages 1 and 3 leaves the cursor before the envelopes.
        device.device.context.progress.cursor = None;
        device.log_in();
        device.deliver_envelopes(envelopes.clone());
        if device.device.inbox.stall_deadline().is_some() {
            device.expire_stall();
        }
    }
    device
        .device
        .context
        .store
        .sync_peers()
        .schedule_request(sender.history.local_device.address, 1, RequestState::Sent)
        .unwrap();
    device.answer_list_request(&sender.list_entries);
    assert_eq!(device.list_texts(conversation_id), ["supplied", "sent"]);
    assert_eq!(device.list_gap_causes(), []);
    let peers = device.device.context.store.sync_peers().load_all().unwrap();
    assert!(peers.values().all(|peer| peer.voided_at == 0), "a repeated Olm message was undecryptable");
}

#[test]
fn device_message_of_an_unknown_kind_voids_no_answer() {
    let mut device = ScriptedDevice::new();
    let mut sender = TestSender::new(&mut device, true);
    let peer = sender.history.local_device.address;
    device.device.context.store.sync_peers().schedule_request(peer, 1, RequestState::Sent).unwrap();
    let complete = device_message::Kind::SyncComplete(SyncComplete { request_id: 1, ..SyncComplete::default() });
    let envelopes = [None, Some(complete)].map(|kind| sender.encrypt_device_message(kind));
    device.log_in();
    device.deliver_envelopes(envelopes.into());
    assert_eq!(device.device.context.store.sync_peers().load_answer(peer).unwrap().0, 1);
}

#[test]
fn direct_conversation_without_a_creation_is_recorded_before_it_is_acknowledged() {
    let mut device = ScriptedDevice::new();
    let mut sender = TestSender::new(&mut device, true);
    let conversation_id = sender.history.open_direct(device.device.context.account_id());
    device.log_in();
    device.answer_requests();
    for (text, is_stale) in [("first", true), ("second", false)] {
        device.deliver_envelopes(vec![encrypt_text(&mut sender, conversation_id, text)]);
        assert_eq!(device.device.context.progress.is_recovery_record_stale, is_stale, "after {text}");
        device.answer_requests();
    }
}

#[test]
fn answer_waits_for_the_acceptance_of_the_operations_that_precede_its_request() {
    let mut device = ScriptedDevice::new();
    let peer = TestSender::new(&mut device, true);
    let (address, prekey) = (peer.history.local_device.address, peer.keys.sign_fallback_key());
    let context = &mut device.device.context;
    let session = crate::crypto::olm::start_session(&context.identity, &peer.keys.public_keys(), &prekey);
    assert!(context.open_channel(address).add_session(&context.identity, session).unwrap());
    device.send_text("incomplete");
    let earlier_send = device.log_in().pop().unwrap();
    device.deliver_envelopes(Vec::new());

    let data = crate::wire::SyncRequest { request_id: 1, is_reply: true, ..Default::default() }.encode_to_vec().into();
    let fragment = crate::wire::SyncRequestFragment { offset: 0, data, is_last: true };
    device.handle_device_message(address, 0, Some(device_message::Kind::SyncRequestFragment(fragment)));
    let has_request =
        |device: &ScriptedDevice| device.device.context.store.sync_transfers().find_first(address).unwrap().is_some();
    device.run_step();
    device.send_text("later");
    device.run_step();
    assert!(has_request(&device) && device.device.is_waiting_for_acceptance(&device.session));

    device.acknowledge(&earlier_send, Vec::new());
    assert!(!has_request(&device));
}
