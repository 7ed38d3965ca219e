//! Which suppliers and keys a device accepts for an operation.

mod key_cutoffs;
mod logged_groups;

use std::sync::Arc;

use ruvo_history::{Header, Operation, StateScope};
use ruvo_protocol::wire::{DeviceListEntry, response};

use super::*;
use crate::directory::lookups::MAX_UNRESOLVED_ACCOUNT_COUNT;
use crate::directory::verify_list;
use crate::store::tables::device_lists::encode_entries;
use crate::test_sender::sign_operation;

/// A device in a group of `author` and `member`.
struct Fixture {
    scripted: ScriptedDevice,
    author: TestSender,
    member: TestSender,
    stranger: TestSender,
    group_id: ConversationId,
}

impl Fixture {
    fn new() -> Self {
        let mut scripted = ScriptedDevice::new();
        let [mut author, mut member, stranger] = [(); 3].map(|()| TestSender::new(&mut scripted, true));
        let members = vec![scripted.device.context.account_id(), member.history.account_id()];
        let (group_id, creation) = author.history.publish_draft(Draft::CreateGroup { members }, 1);
        member.history.receive(&creation);
        scripted.log_in();
        scripted.deliver_envelopes(creation.iter().map(|operation| author.encrypt(operation)).collect());
        Self { scripted, author, member, stranger, group_id }
    }

    /// Returns the author's list with a second entry, which adds the device with `keys`, and revokes the first one if
    /// `is_replacement`.
    fn extend_author_list(&self, keys: &Identity, is_replacement: bool) -> Vec<DeviceListEntry> {
        let list = verify_list(self.author.history.account_id(), &self.author.list_entries).unwrap();
        let change = DeviceListChange {
            add_device: Some(keys.public_keys().to_wire()),
            revoke_device_index: is_replacement.into(),
            ..list.prepare_change(Some(DeviceIndex(1)))
        };
        vec![self.author.list_entries[0].clone(), change.sign(|text| self.author.keys.sign_text(text))]
    }

    fn revoke_author(&mut self) {
        let entries = self.extend_author_list(&Identity::generate(0), true);
        self.scripted.device.store_device_list(self.author.history.account_id(), 0, &entries).unwrap();
    }

    /// Records that the author's messages have expired, so that the device may lack any of them.
    fn open_author_gap(&mut self) {
        let gap = GapRow::new(self.author.history.account_id(), crate::GapCause::Expiry, 1);
        self.scripted.device.context.store.gaps().insert(gap).unwrap();
    }

    /// Gives the conversation a hole, as when another device reports the dot of `operation` as damaged.
    fn report_dot(&mut self, operation: &Operation) {
        let (context, mut dots) = (&mut self.scripted.device.context, ruvo_history::VersionVector::default());
        dots.insert_dot(operation.header.dot());
        let id = operation.header.payload.conversation_id;
        context.history.run(&context.store, |history| history.add_reported_dots(id, None, &dots)).unwrap();
    }

    /// Answers the requests for the author's list from the relay's `entries`.
    fn answer_list_requests(&mut self, entries: &[DeviceListEntry]) {
        let account_id = self.author.history.account_id().to_bytes();
        for Request { request_id, kind } in std::mem::take(&mut self.scripted.requests) {
            let Some(request::Kind::GetDeviceList(request)) = kind else { continue };
            let Some(entries) =
                entries.get(request.known_version as usize..).filter(|_| request.account_id == account_id)
            else {
                continue;
            };
            let list = ruvo_protocol::wire::DeviceListEntries { entries: entries.to_vec(), ..Default::default() };
            let kind = Some(response::Kind::DeviceList(list));
            self.scripted.receive(server_message::Kind::Response(Response { request_id, kind }));
        }
    }

    fn sign_text(&mut self, conversation_id: ConversationId, text: &str) -> Operation {
        sign_operation(&self.author.history.send_text(conversation_id, text, 1), &self.author.keys)
    }

    /// Supplies `operations` with the signatures that they have.
    fn supply_operations(&mut self, supplier: DeviceAddress, operations: &[Operation]) {
        let batch = device_message::Kind::Operations(OperationBatch::from_operations(operations));
        self.scripted.handle_device_message(supplier, 1, Some(batch));
        self.scripted.run_step();
    }
}

fn get_address(sender: &TestSender) -> DeviceAddress {
    sender.history.local_device.address
}

#[test]
fn third_account_cannot_write_to_a_direct_conversation() {
    let mut fixture = Fixture::new();
    let id = fixture.author.history.open_direct(fixture.scripted.device.context.account_id());
    let message = fixture.sign_text(id, "text");
    fixture
        .scripted
        .deliver_envelopes(vec![fixture.member.encrypt(&message), fixture.member.supply_operation(&message)]);
    assert!(fixture.scripted.list_texts(id).is_empty());

    fixture.scripted.deliver_envelopes(vec![fixture.author.encrypt(&message)]);
    assert_eq!(fixture.scripted.list_texts(id), ["text"]);
}

#[test]
fn only_a_member_supplies_the_group_operations_of_a_revoked_device() {
    let mut fixture = Fixture::new();
    let (id, stranger) = (fixture.group_id, get_address(&fixture.stranger));
    let message = fixture.sign_text(id, "text");
    fixture.revoke_author();
    fixture.report_dot(&message);
    fixture.scripted.device.context.store.sync_peers().schedule_request(stranger, 1, RequestState::Sent).unwrap();
    fixture.scripted.deliver_envelopes(vec![fixture.stranger.supply_operation(&message)]);
    assert!(fixture.scripted.list_texts(id).is_empty());
    assert_eq!(fixture.scripted.device.context.store.sync_peers().list_voided().unwrap(), [stranger]);

    fixture.scripted.deliver_envelopes(vec![fixture.member.supply_operation(&message)]);
    assert_eq!(fixture.scripted.list_texts(id), ["text"]);
}

#[test]
fn group_that_a_revoked_device_created_is_fetched_from_any_supplier() {
    let mut fixture = Fixture::new();
    let members = vec![fixture.scripted.device.context.account_id(), fixture.stranger.history.account_id()];
    let (id, creation) = fixture.author.history.publish_draft(Draft::CreateGroup { members }, 2);
    let operations = [fixture.sign_text(id, "text"), sign_operation(&creation[0], &fixture.author.keys)];
    fixture.revoke_author();
    fixture.scripted.deliver_envelopes(operations.iter().map(|it| fixture.stranger.supply_operation(it)).collect());
    assert_eq!(fixture.scripted.list_texts(id), ["text"]);
}

/// Returns the batch that supplies a fork of the author's list, in which a second device has `keys`.
fn build_fork(fixture: &Fixture, keys: &Identity) -> Option<device_message::Kind> {
    let abandoned_device_list = Some(encode_entries(&fixture.extend_author_list(keys, false)).into());
    Some(device_message::Kind::Operations(OperationBatch { abandoned_device_list, ..Default::default() }))
}

/// Revokes the author, and returns a message of the second device of a fork, which has `keys`.
fn sign_in_fork(fixture: &mut Fixture, keys: &Identity) -> Operation {
    fixture.revoke_author();
    fixture.open_author_gap();
    fixture.author.history.local_device.address.device_index = DeviceIndex(2);
    sign_operation(&fixture.author.history.send_text(fixture.group_id, "text", 1), keys)
}

#[test]
fn only_a_member_supplies_the_group_operations_of_an_abandoned_list() {
    let (mut fixture, keys) = (Fixture::new(), Identity::generate(0));
    let (id, list, entries) =
        (fixture.group_id, build_fork(&fixture, &keys), fixture.extend_author_list(&Identity::generate(0), true));
    fixture.scripted.device.store_device_list(fixture.author.history.account_id(), 0, &entries).unwrap();
    fixture.author.history.local_device.address.device_index = DeviceIndex(2);
    let message = sign_operation(&fixture.author.history.send_text(id, "text", 1), &keys);
    let envelopes = vec![fixture.stranger.encrypt_device_message(list.clone()), fixture.stranger.encrypt(&message)];
    fixture.scripted.deliver_envelopes(envelopes);
    fixture.answer_list_requests(&entries);
    assert!(fixture.scripted.device.context.store.unverified().is_empty().unwrap());
    assert!(fixture.scripted.list_texts(id).is_empty());

    let envelopes = vec![fixture.member.encrypt_device_message(list), fixture.member.supply_operation(&message)];
    fixture.scripted.deliver_envelopes(envelopes);
    assert_eq!(fixture.scripted.list_texts(id), ["text"]);
}

#[test]
fn forks_of_a_thief_displace_no_list_that_a_member_supplies() {
    let (mut fixture, keys) = (Fixture::new(), Identity::generate(0));
    let [member, stranger] = [&fixture.member, &fixture.stranger].map(get_address);
    let supply_forks = |fixture: &mut Fixture, supplier| {
        for _ in 0..70 {
            fixture.scripted.handle_device_message(supplier, 1, build_fork(fixture, &Identity::generate(0)));
        }
    };
    supply_forks(&mut fixture, stranger);
    fixture.scripted.handle_device_message(member, 1, build_fork(&fixture, &keys));
    supply_forks(&mut fixture, stranger);
    let message = sign_in_fork(&mut fixture, &keys);
    fixture.supply_operations(member, std::slice::from_ref(&message));
    assert_eq!(fixture.scripted.list_texts(fixture.group_id), ["text"]);

    // The device supplies only that list to others, whatever it gets later.
    supply_forks(&mut fixture, member);
    let (context, author) =
        (&fixture.scripted.device.context, (message.header.payload.identity.author, fixture.group_id));
    let lists = crate::directory::forks::load_usable_lists(&context.store, author, &[context.account_id()]).unwrap();
    assert_eq!(Vec::from_iter(lists.into_iter().map(|list| list.entries)), [fixture.extend_author_list(&keys, false)]);
}

/// Revokes the author, and lets the member supply `change` with the revoked key's signature.
fn supply_forged_change(fixture: &mut Fixture, change: Change) {
    fixture.revoke_author();
    let operations = fixture.author.history.publish(fixture.group_id, change, 2);
    let operations: Vec<_> = operations.iter().map(|it| sign_operation(it, &fixture.author.keys)).collect();
    fixture.supply_operations(get_address(&fixture.member), &operations);
}

#[test]
fn member_cannot_supply_an_edit_that_a_revoked_key_signs_later() {
    let mut fixture = Fixture::new();
    let message = fixture.sign_text(fixture.group_id, "1111");
    fixture.scripted.deliver_envelopes(vec![fixture.author.encrypt(&message)]);
    let message_id = message.header.payload.identity.id;
    supply_forged_change(&mut fixture, Change::Edit { message_id, content: Content::from_text("9999") });
    assert_eq!(fixture.scripted.list_texts(fixture.group_id), ["1111"], "the forged edit took effect");
}

#[test]
fn member_cannot_supply_an_add_that_a_revoked_key_signs_later() {
    let mut fixture = Fixture::new();
    let add = Change::AddMembers(vec![fixture.stranger.history.account_id()]);
    supply_forged_change(&mut fixture, add);
    assert_eq!(fixture.scripted.device.list_members(fixture.group_id).unwrap().len(), 3, "the forged add took effect");
}

#[test]
fn control_operation_of_a_group_needs_a_valid_signature_from_its_author_too() {
    let mut fixture = Fixture::new();
    let (id, member) = (fixture.group_id, get_address(&fixture.member));
    let change = Change::SetState { scope: StateScope::Conversation, key: "title".to_owned(), value: "Title".into() };
    let operation = fixture.member.history.publish(id, change, 2).remove(0);
    for is_valid in [false, true] {
        let keys = if is_valid { &fixture.member.keys } else { &fixture.stranger.keys };
        fixture.supply_operations(member, &[sign_operation(&operation, keys)]);
        let title = fixture.scripted.device.get_state(id, StateScope::Conversation, "title").unwrap();
        assert_eq!(title.is_some(), is_valid);
    }
}

#[test]
fn unsigned_change_is_accepted_from_its_author_once_another_member_builds_on_it() {
    let mut fixture = Fixture::new();
    let (id, author) = (fixture.group_id, get_address(&fixture.author));
    let add = Change::AddMembers(vec![fixture.stranger.history.account_id()]);
    let operations = fixture.author.history.publish(id, add, 2);
    fixture.member.history.receive(&operations);
    fixture.supply_operations(author, &operations);
    let reply = fixture.member.history.send_text(id, "reply", 3);
    fixture.scripted.deliver_envelopes(vec![fixture.member.encrypt(&reply)]);
    fixture.supply_operations(get_address(&fixture.member), &operations);
    assert_eq!(fixture.scripted.device.list_members(id).unwrap().len(), 3);

    fixture.supply_operations(author, &operations);
    assert_eq!(fixture.scripted.device.list_members(id).unwrap().len(), 4);
}

/// Supplies one message of each of `authors`, whose device list the relay has if `exist`. Returns the number of requests.
fn supply_unknown_authors(fixture: &mut Fixture, authors: &[(Identity, DeviceListEntry)], exist: bool) -> usize {
    let message = fixture.sign_text(fixture.group_id, "text");
    let build_operation = |(keys, entry): &(Identity, DeviceListEntry)| {
        let mut payload = message.header.payload.clone();
        payload.identity.author = entry.derive_account_id();
        let header = Header::new(payload, message.header.placement.clone()).sign(|text| keys.sign_text(text));
        Operation { header: Arc::new(header), ..message.clone() }
    };
    fixture.supply_operations(get_address(&fixture.member), &authors.iter().map(build_operation).collect::<Vec<_>>());
    let (scripted, mut request_count) = (&mut fixture.scripted, 0);
    while let Some(Request { request_id, kind }) = scripted.requests.pop() {
        let Some(request::Kind::GetDeviceList(request)) = kind else { continue };
        let author = authors.iter().find(|(_, entry)| entry.derive_account_id().to_bytes() == request.account_id);
        request_count += usize::from(author.is_some());
        let kind = author.filter(|_| exist).map(|(_, entry)| {
            let entries = vec![entry.clone()];
            response::Kind::DeviceList(ruvo_protocol::wire::DeviceListEntries {
                entries,
                version: 1,
                is_deleted: false,
            })
        });
        scripted.receive(server_message::Kind::Response(Response { request_id, kind }));
    }
    request_count
}

#[test]
fn supplier_causes_few_requests_for_authors_that_do_not_exist() {
    let create_account = |_| {
        let keys = Identity::generate(0);
        let entry = DeviceListChange::create_account(keys.public_keys().to_wire(), None).sign(|it| keys.sign_text(it));
        (keys, entry)
    };
    let authors: Vec<_> = (0..MAX_UNRESOLVED_ACCOUNT_COUNT + 20).map(create_account).collect();
    for (exist, expected_count) in [(false, MAX_UNRESOLVED_ACCOUNT_COUNT), (true, authors.len())] {
        let mut fixture = Fixture::new();
        assert_eq!(supply_unknown_authors(&mut fixture, &authors, exist), expected_count);
        assert!(fixture.scripted.device.context.store.unverified().is_empty().unwrap());
        let events = fixture.scripted.device.take_events();
        assert_eq!(events.iter().any(|event| matches!(event, Event::InvalidEnvelope { .. })), !exist);
    }
}

#[test]
fn admin_supplies_the_control_operations_of_its_abandoned_list() {
    let mut fixture = Fixture::new();
    let (admin, abandoned_keys) = (get_address(&fixture.author), Identity::generate(0));
    let entries = fixture.extend_author_list(&Identity::generate(0), false);
    fixture.scripted.device.store_device_list(admin.account_id, 0, &entries).unwrap();
    fixture.author.history.local_device.address.device_index = DeviceIndex(2);
    let members = vec![fixture.scripted.device.context.account_id()];
    let (id, creation) = fixture.author.history.publish_draft(Draft::CreateGroup { members }, 2);
    fixture.supply_operations(admin, &[sign_operation(&creation[0], &abandoned_keys)]);
    assert_eq!(fixture.scripted.device.list_members(id).unwrap().len(), 2);

    let change = Change::SetState { scope: StateScope::Conversation, key: "title".to_owned(), value: "Title".into() };
    let write = fixture.author.history.publish(id, change, 3).remove(0);
    fixture.supply_operations(admin, &[sign_operation(&write, &abandoned_keys)]);
    assert!(fixture.scripted.device.get_state(id, StateScope::Conversation, "title").unwrap().is_some());
}

/// A known bug: see `journal/limits-of-evidence.md`.
#[test]
#[should_panic(expected = "the change with a bad signature took effect")]
fn admin_cannot_plant_a_change_that_later_members_cannot_verify() {
    let mut fixture = Fixture::new();
    let (id, admin) = (fixture.group_id, get_address(&fixture.author));
    let entries = fixture.extend_author_list(&Identity::generate(0), false);
    fixture.scripted.device.store_device_list(admin.account_id, 0, &entries).unwrap();
    fixture.author.history.local_device.address.device_index = DeviceIndex(2);
    let add = fixture.author.history.publish(id, Change::AddMembers(vec![fixture.stranger.history.account_id()]), 2);
    fixture.supply_operations(admin, &[sign_operation(&add[0], &fixture.stranger.keys)]);
    assert_eq!(
        fixture.scripted.device.list_members(id).unwrap().len(),
        3,
        "the change with a bad signature took effect"
    );
}
