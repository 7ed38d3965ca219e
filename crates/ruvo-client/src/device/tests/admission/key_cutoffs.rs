//! What a device that may lack operations accepts from a member, after their author has retired a key.

use super::*;
use crate::device::key_cutoffs::{has_promised_cutoff, sign_cutoff, store_part};

impl Fixture {
    /// Lets a second device of the author revoke the first one and promise cutoffs. Returns its keys and the list.
    fn revoke_with_promise(&mut self) -> (Identity, Vec<DeviceListEntry>) {
        let (keys, entries) = self.sign_revocation();
        self.scripted.device.store_device_list(self.author.history.account_id(), 0, &entries).unwrap();
        (keys, entries)
    }

    fn sign_revocation(&self) -> (Identity, Vec<DeviceListEntry>) {
        let (account_id, keys) = (self.author.history.account_id(), Identity::generate(0));
        let mut entries = self.extend_author_list(&keys, false);
        let change = verify_list(account_id, &entries).unwrap().prepare_change(Some(DeviceIndex(2)));
        let change = DeviceListChange { revoke_device_index: 1, promises_cutoffs: true, ..change };
        entries.push(change.sign(|text| keys.sign_text(text)));
        (keys, entries)
    }

    /// Lets the member supply a cutoff of the group that `keys` has signed for `header_hashes`.
    fn supply_cutoff(&mut self, keys: Option<&Identity>, header_hashes: Vec<[u8; 32]>) {
        let (context, account_id) = (&mut self.scripted.device.context, self.author.history.account_id());
        let entry = context.directory.load_retirements(&context.store, account_id).unwrap().find_last().unwrap();
        for part in sign_cutoff(keys.unwrap_or(&self.author.keys), (account_id, self.group_id), entry, header_hashes) {
            self.supply_batch(OperationBatch { key_cutoffs: vec![part], ..Default::default() });
        }
    }

    fn supply_batch(&mut self, batch: OperationBatch) {
        let kind = Some(device_message::Kind::Operations(batch));
        self.scripted.handle_device_message(get_address(&self.member), 1, kind);
        self.scripted.run_step();
    }

    fn supply_from_member(&mut self, operations: &[Operation]) -> Vec<String> {
        self.supply_operations(get_address(&self.member), operations);
        self.scripted.list_texts(self.group_id)
    }
}

#[test]
fn cutoff_of_several_parts_admits_exactly_the_listed_operations() {
    let mut fixture = Fixture::new();
    let messages: Vec<_> = (0..40).map(|index| fixture.sign_text(fixture.group_id, &index.to_string())).collect();
    let (keys, _) = fixture.revoke_with_promise();
    fixture.open_author_gap();
    let listed_hashes = messages.iter().step_by(2).map(|message| message.header.compute_hash());
    fixture.supply_cutoff(Some(&keys), listed_hashes.chain((0..10_000).map(|_| rand::random())).collect());
    let expected_texts: Vec<_> = (0..40).step_by(2).map(|index| index.to_string()).collect();
    assert_eq!(fixture.supply_from_member(&messages), expected_texts);
    assert_eq!(fixture.scripted.device.context.store.gaps().load_all().unwrap().len(), 1, "a refusal is final");
}

#[test]
fn operation_without_its_promised_cutoff_is_a_gap_until_the_cutoff_arrives() {
    let mut fixture = Fixture::new();
    let messages = [fixture.sign_text(fixture.group_id, "text")];
    let (keys, _) = fixture.revoke_with_promise();
    fixture.report_dot(&messages[0]);
    let hashes = vec![messages[0].header.compute_hash()];
    // The revoked key signs its own cutoff.
    fixture.supply_cutoff(None, hashes.clone());
    assert!(fixture.supply_from_member(&messages).is_empty());
    let gaps = fixture.scripted.device.context.store.gaps().load_all().unwrap();
    assert_eq!(Vec::from_iter(gaps.iter().map(|gap| gap.account_id)), [fixture.author.history.account_id()]);

    fixture.supply_cutoff(Some(&keys), hashes);
    assert_eq!(fixture.supply_from_member(&messages), ["text"]);
}

#[test]
fn only_an_operation_that_the_cutoff_omits_is_reported_as_invalid() {
    let mut fixture = Fixture::new();
    let messages = [fixture.sign_text(fixture.group_id, "text")];
    let (keys, _) = fixture.revoke_with_promise();
    fixture.open_author_gap();
    for has_cutoff in [false, true] {
        if has_cutoff {
            fixture.supply_cutoff(Some(&keys), Vec::new());
        }
        assert!(fixture.supply_from_member(&messages).is_empty());
        let events = fixture.scripted.device.take_events();
        assert_eq!(events.iter().any(|event| matches!(event, Event::InvalidEnvelope { .. })), has_cutoff);
    }
}

#[test]
fn supplier_is_asked_again_if_a_hole_remains_after_the_authors_answer() {
    for has_hole in [false, true] {
        let mut fixture = Fixture::new();
        let messages = [fixture.sign_text(fixture.group_id, "text")];
        fixture.revoke_with_promise();
        fixture.open_author_gap();
        assert!(fixture.supply_from_member(&messages).is_empty());
        if has_hole {
            fixture.report_dot(&messages[0]);
        }
        let Device { context, sync, .. } = &mut fixture.scripted.device;
        for gap in context.store.gaps().load_all().unwrap() {
            context.store.gaps().delete(gap).unwrap();
        }
        context.store.sync_peers().mark_request_sent(get_address(&fixture.member)).unwrap();
        sync.review_unconfirmed_suppliers(context).unwrap();
        let due_requests = context.store.sync_peers().list_due_requests().unwrap();
        assert_eq!(due_requests.iter().any(|request| request.0 == get_address(&fixture.member)), has_hole);
    }
}

#[test]
fn cutoff_counts_as_arrived_only_with_all_of_its_parts() {
    let mut fixture = Fixture::new();
    let (account_id, id, (keys, _)) =
        (fixture.author.history.account_id(), fixture.group_id, fixture.revoke_with_promise());
    let context = &mut fixture.scripted.device.context;
    let entry = context.directory.load_retirements(&context.store, account_id).unwrap().find_last().unwrap();
    let parts = sign_cutoff(&keys, (account_id, id), entry, (0..10_000).map(|_| rand::random()).collect());
    for (index, is_complete) in [(2, false), (0, false), (1, true)] {
        store_part(context, get_address(&fixture.member), &parts[index]).unwrap();
        assert_eq!(has_promised_cutoff(context, account_id, id).unwrap(), is_complete);
    }
}

#[test]
fn promise_ends_when_its_device_is_revoked() {
    let mut fixture = Fixture::new();
    let (account_id, messages) = (fixture.author.history.account_id(), [fixture.sign_text(fixture.group_id, "text")]);
    let (keys, mut entries) = fixture.revoke_with_promise();
    fixture.supply_cutoff(Some(&keys), Vec::new());
    let change = DeviceListChange {
        add_device: Some(Identity::generate(0).public_keys().to_wire()),
        revoke_device_index: 2,
        ..verify_list(account_id, &entries).unwrap().prepare_change(Some(DeviceIndex(2)))
    };
    entries.push(change.sign(|text| keys.sign_text(text)));
    fixture.scripted.device.store_device_list(account_id, 0, &entries).unwrap();
    fixture.open_author_gap();
    assert_eq!(fixture.supply_from_member(&messages), ["text"]);
}

#[test]
fn retired_key_cannot_add_a_writer_in_a_fork_of_the_list() {
    let (mut fixture, thief_keys) = (Fixture::new(), Identity::generate(0));
    let abandoned_device_list = Some(encode_entries(&fixture.extend_author_list(&thief_keys, false)).into());
    let (keys, _) = fixture.revoke_with_promise();
    fixture.open_author_gap();
    fixture.supply_batch(OperationBatch { abandoned_device_list, ..Default::default() });
    fixture.author.history.local_device.address.device_index = DeviceIndex(2);
    let messages = [sign_operation(&fixture.author.history.send_text(fixture.group_id, "forged", 1), &thief_keys)];
    assert!(fixture.supply_from_member(&messages).is_empty());
    fixture.supply_cutoff(Some(&keys), Vec::new());
    assert!(fixture.supply_from_member(&messages).is_empty());
}

#[test]
fn member_cannot_supply_a_forged_add_to_a_device_with_a_gap() {
    let mut fixture = Fixture::new();
    fixture.revoke_with_promise();
    fixture.open_author_gap();
    let add = Change::AddMembers(vec![fixture.stranger.history.account_id()]);
    let add = fixture.author.history.publish(fixture.group_id, add, 2).remove(0);
    fixture.supply_from_member(&[sign_operation(&add, &fixture.author.keys)]);
    assert_eq!(fixture.scripted.device.list_members(fixture.group_id).unwrap().len(), 3);
}

#[test]
fn new_operation_from_a_member_waits_for_the_current_list_of_its_author() {
    for is_revoked in [false, true] {
        let mut fixture = Fixture::new();
        let messages = [fixture.sign_text(fixture.group_id, "text")];
        fixture.report_dot(&messages[0]);
        assert!(fixture.supply_from_member(&messages).is_empty());
        let entries = if is_revoked { fixture.sign_revocation().1 } else { fixture.author.list_entries.clone() };
        fixture.answer_list_requests(&entries);
        assert_eq!(fixture.scripted.list_texts(fixture.group_id).is_empty(), is_revoked);
        assert!(fixture.scripted.device.context.store.unverified().is_empty().unwrap());
    }
}

#[test]
fn cutoff_decides_about_what_the_own_and_the_authors_account_mark_as_unproven() {
    let mut fixture = Fixture::new();
    let messages = ["valid", "forged"].map(|text| fixture.sign_text(fixture.group_id, text));
    let (keys, _) = fixture.revoke_with_promise();
    fixture.supply_cutoff(Some(&keys), vec![messages[0].header.compute_hash()]);
    for account_id in [fixture.author.history.account_id(), fixture.scripted.device.context.account_id()] {
        let batch = OperationBatch { unproven_bitmap: vec![0b11].into(), ..OperationBatch::from_operations(&messages) };
        let supplier = DeviceAddress { account_id, device_index: DeviceIndex(2) };
        fixture.scripted.handle_device_message(supplier, 1, Some(device_message::Kind::Operations(batch)));
        fixture.scripted.run_step();
        assert_eq!(fixture.scripted.list_texts(fixture.group_id), ["valid"]);
    }
}

/// A known bug with suppliers of earlier versions, which mark nothing: see `journal/recovered-device-passed-forgeries-on.md`.
#[test]
#[should_panic(expected = "the forgery was passed on")]
fn cutoff_also_decides_about_what_the_own_and_the_authors_account_pass_on() {
    let mut fixture = Fixture::new();
    let messages = ["valid", "forged"].map(|text| fixture.sign_text(fixture.group_id, text));
    let (keys, _) = fixture.revoke_with_promise();
    fixture.supply_cutoff(Some(&keys), vec![messages[0].header.compute_hash()]);
    for account_id in [fixture.author.history.account_id(), fixture.scripted.device.context.account_id()] {
        fixture.supply_operations(DeviceAddress { account_id, device_index: DeviceIndex(2) }, &messages);
        assert_eq!(fixture.scripted.list_texts(fixture.group_id), ["valid"], "the forgery was passed on");
    }
}

/// Lets the member supply the creation of a group and a later add by a revoked key. Returns the number of members.
fn supply_group_with_forged_add(fixture: &mut Fixture) -> usize {
    let members = vec![fixture.scripted.device.context.account_id(), fixture.member.history.account_id()];
    let (id, mut operations) = fixture.author.history.publish_draft(Draft::CreateGroup { members }, 2);
    fixture.revoke_with_promise();
    let add = Change::AddMembers(vec![fixture.stranger.history.account_id()]);
    operations.extend(fixture.author.history.publish(id, add, 3));
    let operations: Vec<_> = operations.iter().map(|it| sign_operation(it, &fixture.author.keys)).collect();
    fixture.supply_from_member(&operations);
    fixture.scripted.device.list_members(id).map_or(0, |it| it.len())
}

#[test]
fn member_cannot_supply_a_forged_add_of_an_unknown_group_to_a_device_with_a_gap() {
    for is_new_device in [false, true] {
        let mut fixture = Fixture::new();
        let context = &mut fixture.scripted.device.context;
        let account_id = context.account_id();
        if is_new_device {
            open_enrollment_gap(&context.store, &mut context.progress, account_id, true).unwrap();
        } else {
            fixture.open_author_gap();
        }
        assert_eq!(supply_group_with_forged_add(&mut fixture), 3);
    }
}

#[test]
fn admin_cannot_supply_a_forged_add_that_builds_on_an_unknown_change() {
    let mut fixture = Fixture::new();
    let (id, member_id) = (fixture.group_id, fixture.member.history.account_id());
    let promotion = fixture.author.history.publish(id, Change::AddAdmins(vec![member_id]), 2);
    fixture.scripted.deliver_envelopes(promotion.iter().map(|it| fixture.author.encrypt(it)).collect());
    fixture.revoke_with_promise();
    fixture.member.history.receive(&promotion);
    let parent = fixture.member.history.publish(id, Change::AddMembers(vec![AccountId([7; 16])]), 3).remove(0);
    fixture.author.history.receive(std::slice::from_ref(&parent));
    let add = fixture.author.history.publish(id, Change::AddMembers(vec![fixture.stranger.history.account_id()]), 4);
    fixture.supply_from_member(&[
        sign_operation(&add[0], &fixture.author.keys),
        sign_operation(&parent, &fixture.member.keys),
    ]);
    assert_eq!(fixture.scripted.device.list_members(id).unwrap().len(), 4);
}

/// A known bug: see `journal/forged-add-during-a-fetch.md`.
#[test]
#[should_panic(expected = "the forged add took effect")]
fn member_cannot_supply_a_forged_add_to_a_device_that_fetches_the_group() {
    assert_ne!(supply_group_with_forged_add(&mut Fixture::new()), 4, "the forged add took effect");
}
