//! A device fetches what a revoked device has validly written from a member that lacks the promised cutoff.

use ruvo_client::{Change, ConversationId};

use crate::fixture::{TIMEOUT, TestCluster};
use crate::sdk_device::{SdkDevice, assert_converged, generate_texts, run_sync_rounds};

/// A group in which the revoked phone of the account of `laptop` has sent "refused" and removed a member.
struct Group {
    id: ConversationId,
    laptop: SdkDevice,
    /// It has discarded the cutoff, as an earlier version does.
    admin: SdkDevice,
    /// It was added after the message, and has the cutoff.
    later_member: SdkDevice,
    /// Its backup precedes the message.
    restored: SdkDevice,
    _cluster: TestCluster,
}

impl Group {
    /// Returns once `restored` has refused the operations.
    fn new() -> Self {
        let cluster = TestCluster::start();
        let [admin, phone, removed, later_member, member] = [(); 5].map(|()| SdkDevice::create_account(&cluster));
        let laptop = phone.link_device(&cluster);
        let id =
            admin.upload(admin.create_group(&[&phone, &member, &removed].map(|it| it.account_id()))).conversation_id;
        admin.publish(id, Change::AddAdmins(vec![phone.account_id()]));
        run_sync_rounds(&[&phone, &laptop, &member]);
        phone.send(id, "refused");
        admin.publish(id, Change::AddMembers(vec![later_member.account_id()]));
        phone.publish(id, Change::RemoveMembers(vec![removed.account_id()]));
        run_sync_rounds(&[&phone, &laptop, &admin, &later_member]);
        laptop.revoke_device(phone.device_id(), TIMEOUT).unwrap();
        for device in [&laptop, &admin, &later_member] {
            device.sync_once();
        }
        let admin = admin.corrupt_store("DELETE FROM key_cutoffs");
        let restored = member.lose_mailbox(&cluster, id);
        run_sync_rounds(&[&restored, &admin]);
        assert!(restored.has_gap(id));
        Self { id, laptop, admin, later_member, restored, _cluster: cluster }
    }
}

#[test]
fn refused_operations_are_fetched_again_once_their_account_answers() {
    let Group { id, laptop, admin, restored, .. } = &Group::new();
    restored.send_text(*id, "later").unwrap();
    run_sync_rounds(&[restored, admin]);
    assert!(restored.has_gap(*id) && restored.read_texts(*id) == ["later"]);

    run_sync_rounds(&[laptop, restored, admin]);
    assert_eq!(restored.list_members(*id).unwrap().len(), 4);
    assert_converged(&[restored, admin], *id, &["refused", "later"]);
}

#[test]
fn refused_operations_are_fetched_again_once_another_member_supplies_the_cutoff() {
    let Group { id, admin, later_member, restored, .. } = &Group::new();
    restored.send_text(*id, "later").unwrap();
    run_sync_rounds(&[later_member, restored, admin]);
    assert_converged(&[restored, admin], *id, &["refused", "later"]);
}

#[test]
fn member_that_was_added_after_a_revocation_supplies_the_cutoff() {
    let cluster = TestCluster::start();
    let [(phone, _), (lost, recovery_key), (member, _), (added, _)] =
        [(); 4].map(|()| SdkDevice::create_recoverable_account(&cluster));
    let laptop = phone.link_device(&cluster);
    let id = phone.upload(phone.create_group(&[lost.account_id()])).conversation_id;
    phone.publish(id, Change::AddMembers(vec![member.account_id()]));
    run_sync_rounds(&[&phone, &laptop, &lost]);
    laptop.revoke_device(phone.device_id(), TIMEOUT).unwrap();
    laptop.publish(id, Change::AddMembers(vec![added.account_id()]));
    added.sync_once();
    added.send(id, "text");

    let recovered = SdkDevice::recover_account(&cluster, &recovery_key);
    recovered.revoke_device(lost.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered, &added]);
    assert_eq!(recovered.read_texts(id), ["text"]);
    assert_eq!(recovered.list_members(id).unwrap().len(), 4);
}

#[test]
fn recovered_device_joins_a_group_with_changes_by_a_revoked_device_although_its_adder_never_returns() {
    for (other_count, has_cutoff) in [(33, true), (0, false)] {
        let cluster = TestCluster::start();
        let [phone, admin] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
        let (laptop, (lost, recovery_key)) =
            (phone.link_device(&cluster), SdkDevice::create_recoverable_account(&cluster));
        let other_ids = (0..other_count).map(|_| SdkDevice::create_account(&cluster).account_id());
        let id =
            phone.upload(phone.create_group(&Vec::from_iter(other_ids.chain([admin.account_id()])))).conversation_id;
        phone.publish(id, Change::AddAdmins(vec![admin.account_id()]));
        if has_cutoff {
            // The recovered device then has a gap in the account of the revoked one.
            lost.open_conversation(&phone);
        }
        run_sync_rounds(&[&lost, &phone, &laptop, &admin]);
        laptop.revoke_device(phone.device_id(), TIMEOUT).unwrap();
        laptop.disconnect();
        admin.sync_once();
        let admin = if has_cutoff { admin } else { admin.corrupt_store("DELETE FROM key_cutoffs") };
        let recovered = SdkDevice::recover_account(&cluster, &recovery_key);
        recovered.sync_once();

        admin.publish(id, Change::AddMembers(vec![recovered.account_id()]));
        recovered.sync_once();
        assert_eq!(recovered.list_members(id).unwrap().len(), other_count + 3);
    }
}

#[test]
fn large_add_sends_no_cutoffs_to_ordinary_members() {
    let cluster = TestCluster::start();
    let phone = SdkDevice::create_account(&cluster);
    let laptop = phone.link_device(&cluster);
    let id = phone.upload(phone.create_group(&[SdkDevice::create_account(&cluster).account_id()])).conversation_id;
    phone.send_all(id, &generate_texts("text", 600));
    run_sync_rounds(&[&phone, &laptop]);
    laptop.revoke_device(phone.device_id(), TIMEOUT).unwrap();
    laptop.sync_once();

    let mut added: Vec<_> = (0..40).map(|_| SdkDevice::create_account(&cluster)).collect();
    laptop.publish(id, Change::AddMembers(added.iter().map(|device| device.account_id()).collect()));
    laptop.sync_once();
    let member = added.remove(0);
    member.sync_once();
    assert_eq!(member.list_members(id).unwrap().len(), 42);
    let count_cutoffs = |device: SdkDevice| -> u32 {
        let database = rusqlite::Connection::open(device.close().join("device.sqlite")).unwrap();
        database.query_row("SELECT count(*) FROM key_cutoffs", (), |row| row.get(0)).unwrap()
    };
    assert!(count_cutoffs(laptop) > 0);
    assert_eq!(count_cutoffs(member), 0);
}

#[test]
fn recovered_device_joins_a_group_whose_add_omits_the_cutoffs() {
    let cluster = TestCluster::start();
    let [phone, admin] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let (laptop, (lost, recovery_key)) = (phone.link_device(&cluster), SdkDevice::create_recoverable_account(&cluster));
    let id = phone.upload(phone.create_group(&[admin.account_id()])).conversation_id;
    phone.publish(id, Change::AddAdmins(vec![admin.account_id()]));
    phone.send_all(id, &generate_texts("text", 600));
    lost.open_conversation(&phone);
    run_sync_rounds(&[&lost, &phone, &laptop, &admin]);
    laptop.revoke_device(phone.device_id(), TIMEOUT).unwrap();
    laptop.disconnect();
    admin.sync_once();
    let recovered = SdkDevice::recover_account(&cluster, &recovery_key);
    recovered.sync_once();

    let other_ids = (0..40).map(|_| SdkDevice::create_account(&cluster).account_id());
    admin.publish(id, Change::AddMembers(other_ids.chain([recovered.account_id()]).collect()));
    recovered.sync_once();
    let is_listed = recovered.list_members(id).unwrap().iter().any(|it| it.account_id == recovered.account_id());
    assert!(is_listed, "the added account does not list itself");
    recovered.send_text(id, "text").unwrap();
}
