//! Membership decides who reads what, by delivery and by sync.

use std::time::Instant;

use ruvo_client::{AccountId, Change, Error};

use crate::fixture::{TIMEOUT, TestCluster};
use crate::sdk_device::{
    DELETED, SdkDevice, assert_converged, list_files, run_sync_rounds, start_cluster_with_short_retention,
    wait_for_expiry,
};

#[test]
fn member_reads_only_the_time_of_its_membership_even_by_sync() {
    let cluster = TestCluster::start();
    let [admin, member] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let (guest, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let conversation_id = admin.upload(admin.create_group(&[member.account_id()])).conversation_id;
    admin.send(conversation_id, "before the add");
    admin.publish(conversation_id, Change::AddMembers(vec![guest.account_id()]));
    let shared_id = admin.send(conversation_id, "shared");
    admin.send(conversation_id, "kept");
    guest.sync_once();
    guest.send(conversation_id, "from the guest");
    admin.sync_once();
    admin.publish(conversation_id, Change::RemoveMembers(vec![guest.account_id()]));
    member.sync_once();
    member.send(conversation_id, "after the removal");
    admin.upload(admin.delete_message(conversation_id, shared_id));

    // A recovered device asks every correspondent for everything.
    let recovered_guest = SdkDevice::recover_account(&cluster, &recovery_key);
    run_sync_rounds(&[&recovered_guest, &admin, &member, &guest]);
    assert_converged(&[&guest, &recovered_guest], conversation_id, &[DELETED, "kept", "from the guest"]);
    assert_converged(
        &[&admin, &member],
        conversation_id,
        &["before the add", DELETED, "kept", "from the guest", "after the removal"],
    );
    assert_eq!(guest.send_text(conversation_id, "refused").unwrap_err().code(), "not_member");
    assert_eq!(
        member.submit(conversation_id, Change::AddMembers(vec![guest.account_id()])).unwrap_err().code(),
        "not_admin"
    );
}

#[test]
fn message_written_offline_does_not_reach_a_member_that_was_removed_meanwhile() {
    let cluster = TestCluster::start();
    let [admin, author] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let (removed, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    let conversation_id =
        admin.upload(admin.create_group(&[author.account_id(), removed.account_id()])).conversation_id;
    author.sync_once();
    author.send(conversation_id, "before");
    author.send_text(conversation_id, "secret of the author").unwrap();
    admin.publish(conversation_id, Change::RemoveMembers(vec![removed.account_id()]));
    author.sync_once();

    let recovered = SdkDevice::recover_account(&cluster, &recovery_key);
    run_sync_rounds(&[&removed, &recovered, &admin, &author]);
    assert_converged(&[&removed, &recovered], conversation_id, &["before"]);
    assert_converged(&[&admin, &author], conversation_id, &["before", "secret of the author"]);
    for path in [removed, recovered].iter().flat_map(|device| list_files(&device.directory)) {
        assert!(!std::fs::read(&path).unwrap().windows(9).any(|bytes| bytes == b"secret of"), "{path:?}");
    }
}

#[test]
fn message_written_offline_does_not_reach_a_device_that_was_revoked_meanwhile() {
    let cluster = TestCluster::start();
    let laptop = SdkDevice::create_account(&cluster);
    let (phone, stolen_tablet) = (laptop.link_device(&cluster), laptop.link_device(&cluster));
    let conversation_id = laptop.open_conversation(&laptop);
    run_sync_rounds(&[&phone, &stolen_tablet, &laptop]);
    laptop.send_text(conversation_id, "secret").unwrap();
    phone.revoke_device(stolen_tablet.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&laptop, &phone]);
    assert_converged(&[&laptop, &phone], conversation_id, &["secret"]);
    assert!(matches!(stolen_tablet.sync(TIMEOUT), Err(Error::DeviceRevoked)));

    // Even with the ciphertext, it would lack the key.
    let open_store = |device: SdkDevice| rusqlite::Connection::open(device.close().join("device.sqlite")).unwrap();
    let session_id: i64 =
        open_store(laptop).query_row("SELECT id FROM outbound_megolm_sessions", (), |row| row.get(0)).unwrap();
    let sql = "SELECT count(*) FROM inbound_megolm_sessions WHERE session_id = ?";
    assert_eq!(open_store(stolen_tablet).query_row(sql, [session_id], |row| row.get::<_, u64>(0)).unwrap(), 0);
}

#[test]
fn members_that_two_admins_add_concurrently_learn_of_each_other() {
    let cluster = TestCluster::start();
    let [first_admin, second_admin, first_guest, second_guest] = [(); 4].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = first_admin.upload(first_admin.create_group(&[second_admin.account_id()])).conversation_id;
    first_admin.publish(conversation_id, Change::AddAdmins(vec![second_admin.account_id()]));
    second_admin.sync_once();
    first_admin.publish(conversation_id, Change::AddMembers(vec![first_guest.account_id()]));
    second_admin.publish(conversation_id, Change::AddMembers(vec![second_guest.account_id()]));
    first_admin.sync_once();
    first_admin.send(conversation_id, "to all four");

    let devices = [&first_guest, &second_guest, &first_admin, &second_admin];
    run_sync_rounds(&devices);
    assert_converged(&devices, conversation_id, &["to all four"]);
    assert!(devices.iter().all(|device| device.list_members(conversation_id).unwrap().len() == 4));
}

#[test]
fn new_member_learns_of_concurrent_changes_without_a_message_from_an_admin() {
    let cluster = TestCluster::start();
    let [laptop, removed, first_guest, second_guest] = [(); 4].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let conversation_id = laptop.upload(laptop.create_group(&[removed.account_id()])).conversation_id;
    run_sync_rounds(&[&laptop, &phone]);
    laptop.publish(conversation_id, Change::AddMembers(vec![first_guest.account_id()]));
    phone.publish(conversation_id, Change::AddMembers(vec![second_guest.account_id()]));
    phone.publish(conversation_id, Change::RemoveMembers(vec![removed.account_id()]));

    let devices = [&first_guest, &second_guest, &laptop, &phone];
    run_sync_rounds(&devices);
    first_guest.send(conversation_id, "first");
    second_guest.send(conversation_id, "second");
    for device in devices.iter().chain([&&removed]) {
        device.sync_once();
    }
    assert_converged(&devices, conversation_id, &["first", "second"]);
    assert!(removed.read_texts(conversation_id).is_empty());
    assert!(devices.iter().all(|device| device.sync_once().applied_count == 0));
}

#[test]
fn another_member_supplies_the_expired_message_of_an_absent_author() {
    let cluster = start_cluster_with_short_retention();
    let [author, member, straggler] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id =
        author.upload(author.create_group(&[member.account_id(), straggler.account_id()])).conversation_id;
    let direct_id = author.open_conversation(&straggler);
    straggler.sync_once();
    author.send(conversation_id, "expired");
    member.sync_once();
    wait_for_expiry();

    run_sync_rounds(&[&member, &straggler]);
    assert_converged(&[&straggler], conversation_id, &["expired"]);
    assert!(straggler.has_gap(direct_id));
}

#[test]
fn later_member_does_not_close_the_gap_of_an_absent_author() {
    let cluster = start_cluster_with_short_retention();
    let [author, late_member, straggler] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = straggler.upload(straggler.create_group(&[author.account_id()])).conversation_id;
    author.sync_once();
    author.send(conversation_id, "before the add");
    wait_for_expiry();
    straggler.publish(conversation_id, Change::AddMembers(vec![late_member.account_id()]));

    run_sync_rounds(&[&late_member, &straggler]);
    assert!(late_member.has_gap(conversation_id), "the expired envelope may have been conversation state");
    assert!(straggler.has_gap(conversation_id));
}

#[test]
fn member_that_cannot_supply_an_own_message_does_not_close_its_gap() {
    let cluster = start_cluster_with_short_retention();
    let [laptop, member, absent_member] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let phone = laptop.link_device(&cluster);
    let small_id = phone.upload(phone.create_group(&[absent_member.account_id()])).conversation_id;
    // Accounts that do not exist only make the group large.
    let account_ids: Vec<_> = (1..=40).map(|seed| AccountId([seed; 16])).chain([member.account_id()]).collect();
    let large_id = phone.upload(phone.create_group(&account_ids)).conversation_id;
    run_sync_rounds(&[&phone, &laptop, &member]);
    for conversation_id in [small_id, large_id] {
        phone.send(conversation_id, "expired");
    }
    phone.publish(small_id, Change::AddMembers(vec![member.account_id()]));
    member.sync_once();
    member.open_conversation(&laptop);
    wait_for_expiry();

    // The member joined one group after the message, and supplies the other although it is no admin.
    run_sync_rounds(&[&laptop, &member]);
    let conversation_ids = [small_id, large_id];
    assert_eq!(conversation_ids.map(|id| (laptop.read_texts(id).len(), laptop.has_gap(id))), [(0, true), (1, false)]);
    run_sync_rounds(&[&phone, &laptop, &member]);
    for conversation_id in conversation_ids {
        assert_converged(&[&laptop, &phone], conversation_id, &["expired"]);
    }
}

#[test]
fn lost_message_from_before_the_first_add_is_a_gap() {
    let cluster = TestCluster::start();
    let [laptop, member] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = laptop.upload(laptop.create_group(&[])).conversation_id;
    laptop.open_conversation(&member);
    let restored = laptop.copy(&cluster);
    laptop.send(conversation_id, "lost");
    laptop.publish(conversation_id, Change::AddMembers(vec![member.account_id()]));

    run_sync_rounds(&[&restored, &member]);
    assert_eq!(restored.list_members(conversation_id).unwrap().len(), 2);
    assert!(restored.read_texts(conversation_id).is_empty() && restored.has_gap(conversation_id));
}

#[test]
fn former_member_returns_the_only_copy_to_its_restored_author() {
    let cluster = TestCluster::start();
    let [laptop, removed] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = laptop.upload(laptop.create_group(&[removed.account_id()])).conversation_id;
    let restored = laptop.copy(&cluster);
    laptop.send(conversation_id, "only copy");
    laptop.publish(conversation_id, Change::RemoveMembers(vec![removed.account_id()]));

    run_sync_rounds(&[&restored, &removed]);
    assert_eq!(restored.read_texts(conversation_id), ["only copy"]);
    assert_eq!(restored.list_members(conversation_id).unwrap().len(), 1);
}

#[test]
fn two_restored_members_recover_a_group_from_a_third() {
    let cluster = TestCluster::start();
    let [first, second, third] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = first.upload(first.create_group(&[second.account_id(), third.account_id()])).conversation_id;
    second.sync_once();
    let (first_backup, second_backup) = (first.copy(&cluster), second.copy(&cluster));
    first.send(conversation_id, "first");
    second.send(conversation_id, "second");
    run_sync_rounds(&[&first, &second]);

    let devices = [&first_backup, &second_backup, &third];
    run_sync_rounds(&devices);
    assert_converged(&devices, conversation_id, &["first", "second"]);
}

#[test]
fn sender_replaces_its_key_when_it_learns_of_a_revocation() {
    let cluster = TestCluster::start();
    let (laptop, friend) = (SdkDevice::create_account(&cluster), SdkDevice::create_account(&cluster));
    let stolen_phone = laptop.link_device(&cluster);
    let conversation_id = friend.open_conversation(&laptop);
    run_sync_rounds(&[&stolen_phone, &laptop]);
    laptop.revoke_device(stolen_phone.device_id(), TIMEOUT).unwrap();
    friend.send(conversation_id, "reveals the revocation");
    friend.send(conversation_id, "under a new key");
    assert!(matches!(stolen_phone.sync(TIMEOUT), Err(Error::DeviceRevoked)));
    laptop.sync_once();
    assert_converged(&[&laptop, &friend], conversation_id, &["reveals the revocation", "under a new key"]);

    let read_session_id = |device: SdkDevice, table| {
        let connection = rusqlite::Connection::open(device.close().join("device.sqlite")).unwrap();
        connection.query_row(&format!("SELECT {table}"), (), |row| row.get::<_, i64>(0)).unwrap()
    };
    let stolen_session_id = read_session_id(stolen_phone, "session_id FROM inbound_megolm_sessions");
    assert_ne!(read_session_id(friend, "id FROM outbound_megolm_sessions"), stolen_session_id);
}

#[test]
fn member_supplies_a_large_group_while_its_admin_is_offline() {
    let cluster = TestCluster::start();
    let [admin, member] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let (lost_laptop, recovery_key) = SdkDevice::create_recoverable_account(&cluster);
    // Accounts that do not exist only make the group large.
    let account_ids = (1..=40).map(|seed| AccountId([seed; 16])).chain([member.account_id(), lost_laptop.account_id()]);
    let conversation_id = admin.upload(admin.create_group(&account_ids.collect::<Vec<_>>())).conversation_id;
    for (device, text) in [(&admin, "admin"), (&member, "member"), (&lost_laptop, "own")] {
        device.sync_once();
        device.send(conversation_id, text);
    }

    let phone = SdkDevice::recover_account(&cluster, &recovery_key);
    phone.sync_once();
    assert!(phone.has_gap(conversation_id));
    run_sync_rounds(&[&phone, &member]);
    assert_converged(&[&phone], conversation_id, &["admin", "member", "own"]);
    run_sync_rounds(&[&phone, &admin]);
    assert_converged(&[&phone, &admin, &member], conversation_id, &["admin", "member", "own"]);
}

/// The key headers of the first send exceed `MAX_HEADER_BYTES_PER_SEND` twice.
#[test]
#[ignore = "creates 5,000 device stores, which takes minutes and 1.5 GB of disk"]
fn group_of_five_thousand_accounts_receives_its_messages() {
    let cluster = TestCluster::start();
    let create_members = || {
        (0..625)
            .map(|_| SdkDevice::create_account(&cluster))
            .map(|device| (device.account_id(), device.close()))
            .collect::<Vec<_>>()
    };
    let mut members: Vec<_> = std::thread::scope(|scope| {
        [(); 8].map(|()| scope.spawn(create_members)).into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let admin = SdkDevice::open(members.remove(0).1);
    let account_ids: Vec<_> = members.iter().map(|member| member.0).collect();

    let started_at = Instant::now();
    let conversation_id = admin.upload(admin.create_group(&account_ids)).conversation_id;
    println!("created after {:?}", started_at.elapsed());
    admin.send(conversation_id, "to everyone");
    println!("sent after {:?}", started_at.elapsed());
    admin.publish(conversation_id, Change::RemoveMembers(vec![account_ids[0]]));
    admin.send(conversation_id, "after the removal");
    println!("rotated after {:?}", started_at.elapsed());

    for (index, (_, directory)) in members.into_iter().enumerate().step_by(49) {
        let member = SdkDevice::open(directory);
        member.sync_once();
        assert_converged(
            &[&member],
            conversation_id,
            &["to everyone", "after the removal"][..if index == 0 { 1 } else { 2 }],
        );
    }
}
