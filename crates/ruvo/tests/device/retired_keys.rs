//! A member supplies what a thief has signed with a revoked device's key, beside what that device validly wrote.

use ruvo_client::{Change, Content, ConversationId, RecoveryKey};
use ruvo_cluster::Administrator;

use crate::fixture::{TIMEOUT, TestCluster};
use crate::relay_rollbacks::{roll_back_disks, save_disks};
use crate::restores::{back_up_relay, restore_relay};
use crate::sdk_device::{
    SdkDevice, assert_converged, run_sync_rounds, start_cluster_with_short_retention, wait_for_expiry,
};

/// Makes a device's first wait for a cutoff older than an hour.
pub const END_CUTOFF_WAIT: &str = "UPDATE state SET value = CAST(json_set(CAST(value AS TEXT), '$[0].started_at', 0) AS BLOB) WHERE name = 'cutoff_waits'";
const VALID_TEXTS: [&str; 1] = ["pay to account 1111"];

/// A group in which a stolen device of the account of `laptop` has written [`VALID_TEXTS`].
pub struct Theft {
    pub cluster: TestCluster,
    pub group_id: ConversationId,
    pub laptop: SdkDevice,
    pub laptop_key: RecoveryKey,
    stolen: SdkDevice,
    victim: SdkDevice,
    victim_key: RecoveryKey,
    pub accomplice: SdkDevice,
}

impl Theft {
    pub fn new() -> Self {
        let cluster = TestCluster::start();
        let [(stolen, laptop_key), (victim, victim_key), (accomplice, _)] =
            [(); 3].map(|()| SdkDevice::create_recoverable_account(&cluster));
        let laptop = stolen.link_device(&cluster);
        let group_id =
            stolen.upload(stolen.create_group(&[victim.account_id(), accomplice.account_id()])).conversation_id;
        stolen.send(group_id, VALID_TEXTS[0]);
        run_sync_rounds(&[&stolen, &laptop, &victim, &accomplice]);
        Self { cluster, group_id, laptop, laptop_key, stolen, victim, victim_key, accomplice }
    }

    /// Gives only the accomplice operations of the stolen key. The relay's disks are rolled back, as if the thief had used
    /// a copy of the relay, and the accomplice's next sync therefore exchanges the group with every member.
    pub fn forge_operations(&self) {
        let (Self { stolen, group_id, .. }, outsider) = (self, SdkDevice::create_account(&self.cluster));
        let message_id = stolen.get_conversation(*group_id).unwrap().last_message.unwrap().id;
        save_disks(&self.cluster);
        stolen.publish(*group_id, Change::Edit { message_id, content: Content::from_text("pay to account 9999") });
        stolen.send(*group_id, "forged");
        self.accomplice.sync_once();
        self.accomplice.send(*group_id, "proves the rollback");
        stolen.publish(*group_id, Change::AddMembers(vec![outsider.account_id()]));
        self.accomplice.sync_once();
        roll_back_disks(&self.cluster);
    }

    pub fn revoke_stolen_device(&self, revoker: &SdkDevice) {
        revoker.revoke_device(self.stolen.device_id(), TIMEOUT).unwrap();
        revoker.disconnect();
    }

    #[track_caller]
    fn assert_no_forgery(&self, device: &SdkDevice) {
        assert_eq!(device.read_texts(self.group_id), [VALID_TEXTS[0], "proves the rollback"]);
        assert_eq!(device.list_members(self.group_id).unwrap().len(), 3);
    }
}

#[test]
fn member_supplies_no_forgery_of_a_revoked_device_to_present_linked_or_recovered_devices() {
    let theft = Theft::new();
    theft.forge_operations();
    theft.revoke_stolen_device(&theft.laptop);
    let linked = theft.victim.link_device(&theft.cluster);
    let recovered = [&theft.victim_key, &theft.laptop_key].map(|key| SdkDevice::recover_account(&theft.cluster, key));
    let devices = [&theft.accomplice, &recovered[0], &recovered[1], &linked, &theft.victim, &theft.laptop];
    run_sync_rounds(&devices);
    devices[1..].iter().for_each(|device| theft.assert_no_forgery(device));
}

/// Revokes the stolen device, and returns a member that withholds the cutoff, and a device of `key` that it has answered.
fn recover_from_accomplice(theft: &Theft, key: &RecoveryKey) -> [SdkDevice; 2] {
    theft.forge_operations();
    theft.revoke_stolen_device(&theft.laptop);
    run_sync_rounds(&[&theft.accomplice, &theft.laptop, &theft.victim]);
    let accomplice = theft.accomplice.copy(&theft.cluster).corrupt_store("DELETE FROM key_cutoffs");
    let recovered = SdkDevice::recover_account(&theft.cluster, key);
    run_sync_rounds(&[&recovered, &accomplice]);
    [accomplice, recovered]
}

#[test]
fn recovered_device_waits_for_the_cutoff_of_an_active_device_of_its_account() {
    let theft = Theft::new();
    let [accomplice, recovered] = recover_from_accomplice(&theft, &theft.laptop_key);
    run_sync_rounds(&[&recovered, &accomplice, &theft.laptop, &theft.victim]);
    [&recovered, &theft.laptop, &theft.victim].into_iter().for_each(|device| theft.assert_no_forgery(device));
}

#[test]
fn recovered_device_neither_passes_on_nor_signs_the_forgeries_that_it_accepts_after_its_wait() {
    let theft = Theft::new();
    let [accomplice, recovered] = recover_from_accomplice(&theft, &theft.laptop_key);
    let recovered = recovered.corrupt_store(END_CUTOFF_WAIT);
    run_sync_rounds(&[&recovered, &accomplice]);
    assert!(recovered.read_texts(theft.group_id).contains(&"forged".to_owned()));

    let devices = [&recovered, &accomplice, &theft.laptop, &theft.victim];
    run_sync_rounds(&devices);
    recovered.replace_recovery_key(TIMEOUT).unwrap();
    theft.laptop.schedule_history_audit().unwrap();
    run_sync_rounds(&devices);
    devices[2..].iter().for_each(|device| theft.assert_no_forgery(device));
}

#[test]
fn device_promises_cutoffs_again_once_it_has_repaired_a_relay_restore() {
    let theft = Theft::new();
    back_up_relay(&theft.cluster);
    restore_relay(&theft.cluster);
    run_sync_rounds(&[&theft.stolen, &theft.laptop, &theft.victim, &theft.accomplice]);
    let [accomplice, recovered] = recover_from_accomplice(&theft, &theft.victim_key);
    run_sync_rounds(&[&recovered, &accomplice, &theft.laptop, &theft.victim]);
    theft.assert_no_forgery(&recovered);
}

#[test]
fn recovered_device_signs_the_cutoff_once_it_has_the_history() {
    let theft = Theft::new();
    let tablet = SdkDevice::recover_account(&theft.cluster, &theft.laptop_key);
    tablet.revoke_device(theft.laptop.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&tablet, &theft.victim, &theft.accomplice]);
    theft.forge_operations();
    theft.revoke_stolen_device(&tablet);
    run_sync_rounds(&[&theft.accomplice, &tablet, &theft.victim]);
    [&tablet, &theft.victim].into_iter().for_each(|device| theft.assert_no_forgery(device));
}

#[test]
fn members_supply_the_valid_history_of_a_revoked_device_although_its_account_never_returns() {
    let theft = Theft::new();
    let Theft { cluster, group_id, laptop, stolen, victim, accomplice, .. } = &theft;
    laptop.publish(*group_id, Change::AddAdmins(vec![accomplice.account_id()]));
    // The revoker has not downloaded this one.
    stolen.send(*group_id, "last");
    theft.revoke_stolen_device(laptop);

    let recovered = SdkDevice::recover_account(cluster, &theft.victim_key);
    recovered.revoke_device(victim.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered, accomplice]);
    assert_eq!(recovered.read_texts(*group_id), [VALID_TEXTS[0], "last"]);

    let added = SdkDevice::create_account(cluster);
    accomplice.publish(*group_id, Change::AddMembers(vec![added.account_id()]));
    accomplice.send(*group_id, "welcome");
    added.sync_once();
    assert_converged(&[&added], *group_id, &["welcome"]);
}

#[test]
fn cutoff_includes_a_message_that_the_first_member_to_answer_never_got() {
    let cluster = start_cluster_with_short_retention();
    let [phone, removed, admin] = [(); 3].map(|()| SdkDevice::create_account(&cluster));
    let laptop = phone.link_device(&cluster);
    let group_id = admin.upload(admin.create_group(&[phone.account_id(), removed.account_id()])).conversation_id;
    run_sync_rounds(&[&phone, &laptop, &removed, &admin]);
    admin.publish(group_id, Change::RemoveMembers(vec![removed.account_id()]));
    run_sync_rounds(&[&phone, &admin]);
    phone.send(group_id, "last");
    admin.sync_once();
    wait_for_expiry();
    Administrator::open(&cluster.admin_config_path(), TIMEOUT).unwrap().set_retention(TIMEOUT * 100).unwrap();

    laptop.force_revoke_device(phone.device_id(), TIMEOUT).unwrap();
    laptop.disconnect();
    run_sync_rounds(&[&removed, &laptop]);
    run_sync_rounds(&[&laptop, &removed, &admin]);
    assert_eq!(laptop.read_texts(group_id), ["last"]);
}

#[test]
fn devices_that_retire_keys_before_they_learn_of_an_expiry_get_the_valid_history() {
    let cluster = start_cluster_with_short_retention();
    let [phone, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let [laptop, tablet] = [(); 2].map(|()| phone.link_device(&cluster));
    let conversation_id = phone.open_conversation(&friend);
    run_sync_rounds(&[&phone, &laptop, &tablet, &friend]);
    phone.send(conversation_id, "last");
    friend.sync_once();
    wait_for_expiry();
    Administrator::open(&cluster.admin_config_path(), TIMEOUT).unwrap().set_retention(TIMEOUT * 100).unwrap();

    laptop.force_revoke_device(phone.device_id(), TIMEOUT).unwrap();
    laptop.disconnect();
    tablet.replace_recovery_key(TIMEOUT).unwrap();
    tablet.disconnect();
    run_sync_rounds(&[&laptop, &tablet, &friend]);
    assert_eq!([laptop, tablet].map(|device| device.read_texts(conversation_id)), [["last"]; 2]);
}

#[test]
fn member_without_the_cutoff_supplies_the_history_once_the_promise_has_ended() {
    let Theft { cluster, group_id, laptop, stolen, victim, victim_key, accomplice, .. } = Theft::new();
    laptop.revoke_device(stolen.device_id(), TIMEOUT).unwrap();
    laptop.disconnect();
    accomplice.sync_once();
    // An earlier version discards cutoffs.
    let member = accomplice.corrupt_store("DELETE FROM key_cutoffs");
    let recovered = SdkDevice::recover_account(&cluster, &victim_key);
    recovered.revoke_device(victim.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered, &member]);
    assert!(recovered.read_texts(group_id).is_empty() && recovered.has_gap(group_id));

    crate::deleted_admins::delete_account(&cluster, &laptop);
    run_sync_rounds(&[&recovered, &member]);
    assert_eq!(recovered.read_texts(group_id), VALID_TEXTS);
}

#[test]
fn refused_message_is_a_gap_that_delays_no_send() {
    let cluster = TestCluster::start();
    let [(admin, _), (phone, _), (lost, recovery_key)] =
        [(); 3].map(|()| SdkDevice::create_recoverable_account(&cluster));
    let laptop = phone.link_device(&cluster);
    let group_id = admin.upload(admin.create_group(&[phone.account_id(), lost.account_id()])).conversation_id;
    run_sync_rounds(&[&phone, &laptop, &lost]);
    phone.send(group_id, "refused");
    laptop.revoke_device(phone.device_id(), TIMEOUT).unwrap();
    laptop.disconnect();
    admin.sync_once();
    let admin = admin.corrupt_store("DELETE FROM key_cutoffs");
    let recovered = SdkDevice::recover_account(&cluster, &recovery_key);
    recovered.revoke_device(lost.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&recovered, &admin]);
    recovered.send_text(group_id, "sent").unwrap();
    run_sync_rounds(&[&recovered, &admin]);
    assert_eq!(admin.read_texts(group_id), ["refused", "sent"]);
    assert!(recovered.has_gap(group_id));

    run_sync_rounds(&[&laptop, &recovered, &admin]);
    assert_converged(&[&recovered], group_id, &["refused", "sent"]);
}
