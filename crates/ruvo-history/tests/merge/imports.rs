//! The import of a group from before logs, and the choice among the logs that honest and modified clients start.

use ed25519_dalek::Signer;
use ruvo_history::testing::TestDevice;
use ruvo_protocol::wire::group_change::Action;
use ruvo_protocol::wire::{
    DeviceKeys, DeviceListChange, DeviceListEntry, GroupEntry, ImportGroup, LeaveGroup, UpdateGroup,
};
use ruvo_protocol::{GroupAuthor, GroupId, GroupState, encode_account_ids};

use super::*;

/// A device whose account has a device list, so that it can sign entries.
struct Member {
    device: TestDevice,
    key: ed25519_dalek::SigningKey,
    device_list: [DeviceListEntry; 1],
}

/// A log as the relay has it.
struct Log {
    state: GroupState,
    entries: Vec<GroupEntry>,
}

impl Member {
    fn new(number: usize) -> Self {
        let (mut device, key) =
            (TestDevice::new(number as u32, 1), ed25519_dalek::SigningKey::from_bytes(&[number as u8; 32]));
        let keys = DeviceKeys {
            signing_key: key.verifying_key().to_bytes().to_vec().into(),
            identity_key: vec![0; 32].into(),
        };
        let entry = DeviceListChange::create_account(keys, None).sign(|text| key.sign(text).to_bytes());
        device.local_device.address.account_id = entry.derive_account_id();
        Self { device, key, device_list: [entry] }
    }

    fn id(&self) -> AccountId {
        self.device.account_id()
    }

    fn build_import(&mut self, id: ConversationId) -> ImportGroup {
        self.device.open_history().build_group_import(id).unwrap().unwrap()
    }

    fn start_log(&self, import: ImportGroup) -> Log {
        let mut log = Log { state: GroupState::new(GroupId::derive_import(&import)), entries: Vec::new() };
        self.append(&mut log, Action::Import(import));
        log
    }

    fn import_group(&mut self, id: ConversationId) -> Log {
        let import = self.build_import(id);
        self.start_log(import)
    }

    fn append(&self, log: &mut Log, action: Action) {
        let (device, signing_key) = (self.device.local_device.address, self.key.verifying_key().to_bytes());
        let change = log
            .state
            .prepare_change(GroupAuthor { device, signing_key, device_list_entries: &self.device_list }, action);
        log.entries.push(change.sign(|text| self.key.sign(text).to_bytes()));
        log.state.apply(log.entries.last().unwrap()).unwrap();
    }

    /// Stores the new entries of `logs`, reviews the group `id` without a gap, and returns the log that it then follows.
    fn fetch_logs(&mut self, id: ConversationId, logs: &[&Log]) -> Option<ConversationId> {
        let mut history = self.device.open_history();
        for log in logs {
            let version = history.get_group_log_status(log.id()).unwrap().position.version as usize;
            assert_eq!(history.append_group_entries(log.id(), &log.entries[version..]).unwrap(), None);
        }
        history.review_import(id, false).unwrap();
        history.find_import_status(id).unwrap().unwrap().log_id
    }

    fn lists_member(&mut self, id: ConversationId, account_id: AccountId) -> bool {
        self.device.open_history().list_members(id).unwrap().iter().any(|member| member.account_id == account_id)
    }
}

impl Log {
    fn id(&self) -> ConversationId {
        ConversationId(self.state.group_id().0)
    }
}

/// Returns `N` accounts, and a group that the first has created with the first `member_count`.
fn create_old_group<const N: usize>(member_count: usize) -> ([Member; N], ConversationId) {
    let mut members: [_; N] = std::array::from_fn(Member::new);
    let draft = Draft::CreateGroup { members: members[..member_count].iter().map(Member::id).collect() };
    let (id, creation) = members[0].device.publish_draft(draft, 1);
    deliver(&creation, members[..member_count].iter_mut().map(|member| &mut member.device));
    (members, id)
}

fn build_update(added_ids: &[AccountId], removed_ids: &[AccountId]) -> Action {
    let [added_account_ids, removed_account_ids] =
        [added_ids, removed_ids].map(|ids| encode_account_ids(ids.iter().copied()));
    Action::Update(UpdateGroup { added_account_ids, removed_account_ids, ..UpdateGroup::default() })
}

#[test]
fn import_keeps_the_order_of_members_and_admins_and_omits_pending_changes() {
    let ([mut creator, mut admin, member], id) = create_old_group(1);
    for change in [Change::AddMembers(vec![member.id()]), Change::AddMembers(vec![admin.id()])] {
        creator.device.publish(id, change, 10);
    }
    creator.device.publish(id, Change::AddAdmins(vec![admin.id()]), 20);
    admin.device.sync_from(&mut creator.device);
    create_pending(&mut admin.device, id, Change::RemoveMembers(vec![member.id()]));
    admin.device.open_history().start_import(id).unwrap();

    let import = admin.build_import(id);
    assert_eq!(import.account_ids, encode_account_ids([creator.id(), member.id(), admin.id()]));
    assert_eq!(import.admin_ranks, [1, 0, 4]);
    let log = admin.start_log(import);
    assert_eq!([&mut creator, &mut admin].map(|it| it.fetch_logs(id, &[&log])), [Some(log.id()); 2]);
    assert_eq!([&mut creator, &mut admin].map(|it| it.lists_member(id, member.id())), [true, false]);
    assert!(
        admin
            .device
            .create(Draft::Change { conversation_id: id, change: Change::RemoveAdmins(vec![creator.id()]) }, 30)
            .is_err()
    );
    creator
        .device
        .create(Draft::Change { conversation_id: id, change: Change::RemoveAdmins(vec![admin.id()]) }, 30)
        .unwrap();
}

#[test]
fn former_or_stale_member_cannot_freeze_a_group_or_omit_a_member() {
    let ([mut admin, mut stale, mut removed], id) = create_old_group(3);
    admin.device.publish(id, Change::RemoveMembers(vec![removed.id()]), 10);
    let (current, outdated) = (admin.build_import(id), removed.build_import(id));
    let only_removed = ImportGroup { account_ids: removed.id().to_bytes(), admin_ranks: vec![1], ..current.clone() };
    let forgeries = [
        outdated.clone(),
        ImportGroup { heads: current.heads.clone(), ..outdated.clone() },
        ImportGroup { admin_ranks: vec![1, 1, 1], ..outdated.clone() },
        ImportGroup { heads: Default::default(), ..outdated.clone() },
        ImportGroup { heads: current.heads.slice(1..), ..outdated.clone() },
        ImportGroup { heads: vec![7; 32].into(), ..outdated },
        only_removed,
    ];
    let logs = forgeries.map(|import| removed.start_log(import));
    assert_eq!(admin.fetch_logs(id, &logs.each_ref()), None);
    assert!(admin.device.open_history().find_import_status(id).unwrap().unwrap().needs_import);
    assert!(admin.lists_member(id, stale.id()) && !get_summary(&mut admin.device, id).has_gap);

    let log = admin.start_log(current);
    assert_eq!(admin.fetch_logs(id, &[&log]), Some(log.id()));
    assert_eq!(stale.fetch_logs(id, &[&logs[0], &log]), Some(log.id()));
    assert!(get_summary(&mut stale.device, id).has_gap && !stale.lists_member(id, removed.id()));
    stale.device.sync_from(&mut admin.device);
    assert_eq!(stale.fetch_logs(id, &[]), Some(log.id()));
    assert!(!get_summary(&mut stale.device, id).has_gap);
}

#[test]
fn admin_that_left_before_the_import_cannot_act_in_a_log_of_its_own() {
    let ([mut former, mut successor, mut member], id) = create_old_group(3);
    let mut forged_log = former.import_group(id);
    let leaving = former.device.publish(id, Change::RemoveMembers(vec![former.id()]), 10);
    deliver(&leaving, [&mut successor.device, &mut member.device]);
    former.append(&mut forged_log, build_update(&[], &[member.id()]));
    former.append(&mut forged_log, Action::Leave(LeaveGroup {}));

    assert_eq!(successor.fetch_logs(id, &[&forged_log]), None);
    let log = successor.import_group(id);
    assert_eq!(successor.fetch_logs(id, &[&log]), Some(log.id()));
    assert!(successor.lists_member(id, member.id()) && !successor.lists_member(id, former.id()));
}

#[test]
fn admin_that_left_the_log_cannot_return_with_later_operations() {
    let ([mut former, mut successor, member], id) = create_old_group(3);
    let mut log = former.import_group(id);
    former.append(&mut log, Action::Leave(LeaveGroup {}));
    assert_eq!(successor.fetch_logs(id, &[&log]), Some(log.id()));

    successor.device.receive(&former.device.publish(id, Change::RemoveMembers(vec![member.id()]), 10));
    let mut forged_log = former.import_group(id);
    former.append(&mut forged_log, build_update(&[], &[]));
    assert_eq!(successor.fetch_logs(id, &[&forged_log]), Some(log.id()));
    assert!(successor.lists_member(id, member.id()) && !successor.lists_member(id, former.id()));
}

#[test]
fn late_changes_bind_in_a_used_log_and_an_admin_appends_them() {
    let ([mut admin, mut member, removed, late, added], id) = create_old_group(3);
    let mut log = member.import_group(id);
    admin.append(&mut log, build_update(&[added.id()], &[]));
    for change in [Change::AddMembers(vec![late.id()]), Change::RemoveMembers(vec![removed.id()])] {
        member.device.receive(&admin.device.publish(id, change, 10));
    }
    assert_eq!([&mut admin, &mut member].map(|it| it.fetch_logs(id, &[&log])), [Some(log.id()); 2]);

    let handle = create_pending(&mut member.device, id, Change::Send(Content::from_text("text")));
    assert!(member.device.open_history().address_group_operation(handle, true).unwrap().is_none());
    let readers = member.device.seal(handle, 20).recipients.readers;
    assert_eq!([&removed, &late, &added].map(|it| readers.contains(&it.id())), [false, true, true]);
    while let Some(action) = admin.device.open_history().list_lost_change_actions(id).unwrap().into_iter().next() {
        admin.append(&mut log, action);
        admin.fetch_logs(id, &[&log]);
    }
    assert!(log.state.members().keys().eq(readers.iter()));
}

#[test]
fn changes_of_concurrent_logs_are_merged() {
    let ([mut senior, mut junior, removed, added], id) = create_old_group(3);
    junior.device.receive(&senior.device.publish(id, Change::AddAdmins(vec![junior.id()]), 10));
    let mut junior_log = junior.import_group(id);
    junior.device.receive(&senior.device.publish(id, Change::AddMembers(vec![junior.id()]), 20));
    let mut senior_log = senior.import_group(id);
    junior.append(&mut junior_log, build_update(&[], &[removed.id()]));
    senior.append(&mut senior_log, build_update(&[added.id()], &[]));

    for member in [&mut senior, &mut junior] {
        assert_eq!(member.fetch_logs(id, &[&junior_log, &senior_log]), Some(senior_log.id()));
        assert!(member.lists_member(id, added.id()) && !member.lists_member(id, removed.id()));
        assert_eq!(
            member.device.open_history().list_lost_change_actions(id).unwrap(),
            [build_update(&[], &[removed.id()])]
        );
    }
}

#[test]
fn former_member_follows_the_log_that_adds_it_again() {
    let ([mut creator, mut member, mut former], id) = create_old_group(3);
    let leaving = former.device.publish(id, Change::RemoveMembers(vec![former.id()]), 10);
    deliver(&leaving, [&mut creator.device, &mut member.device]);
    member.device.receive(&creator.device.publish(id, Change::AddAdmins(vec![member.id()]), 20));
    let mut log = member.import_group(id);
    member.append(&mut log, build_update(&[former.id()], &[]));

    assert_eq!([&mut member, &mut former].map(|it| it.fetch_logs(id, &[&log])), [Some(log.id()); 2]);
    assert!(former.lists_member(id, former.id()) && get_summary(&mut former.device, id).has_gap);
    former.device.sync_from(&mut member.device);
    assert!(!get_summary(&mut former.device, id).has_gap);
}

#[test]
fn removed_author_erases_a_message_that_was_voided_before_the_import() {
    let ([mut admin, mut removed, mut reader], id) = create_old_group(3);
    let removal = admin.device.publish(id, Change::RemoveMembers(vec![removed.id()]), 10);
    let voided = removed.device.send_text(id, "voided", 20);
    deliver(&removal, [&mut removed.device, &mut reader.device]);
    let log = admin.import_group(id);
    for member in [&mut admin, &mut reader] {
        member.device.receive([&voided]);
        assert_eq!(member.fetch_logs(id, &[&log]), Some(log.id()));
        assert_texts(&mut member.device, id, &[]);
        assert!(export_operations(&mut member.device, id).iter().any(|operation| operation.content.is_some()));
    }

    let delete = removed.device.publish(id, build_delete(&voided), 30);
    deliver(&delete, [&mut admin.device, &mut reader.device]);
    for member in [&mut admin, &mut removed, &mut reader] {
        assert!(export_operations(&mut member.device, id).iter().all(|operation| operation.content.is_none()));
        assert!(!get_summary(&mut member.device, id).has_gap);
    }
}

#[test]
fn import_is_contested_until_the_device_can_check_one_that_omits_a_member() {
    let ([mut admin, mut stale, mut removed], id) = create_old_group(3);
    let mut outdated_log = admin.import_group(id);
    admin.append(&mut outdated_log, build_update(&[], &[]));
    admin.device.publish(id, Change::RemoveMembers(vec![removed.id()]), 10);
    let log = admin.import_group(id);
    let is_contested =
        |member: &mut Member| member.device.open_history().find_import_status(id).unwrap().unwrap().is_contested;

    removed.fetch_logs(id, &[&outdated_log]);
    for log in [&outdated_log, &log] {
        stale.device.open_history().append_group_entries(log.id(), &log.entries).unwrap();
    }
    assert!(is_contested(&mut stale) && stale.lists_member(id, removed.id()) && !is_contested(&mut removed));
    assert_eq!(stale.device.open_history().list_incomplete_member_changers(id).unwrap(), [admin.id()].into());
    stale.device.sync_from(&mut admin.device);
    assert!(!is_contested(&mut stale) && !stale.lists_member(id, removed.id()));
}

#[test]
fn only_a_restored_operation_in_the_old_format_may_be_cancelled() {
    let ([mut admin], id) = create_old_group(1);
    let old_handle = create_pending(&mut admin.device, id, Change::Send(Content::from_text("old")));
    admin.device.open_history().start_import(id).unwrap();
    let handles = [old_handle, create_pending(&mut admin.device, id, Change::Send(Content::from_text("new")))];
    assert!(!admin.device.open_history().may_be_cancelled(old_handle).unwrap());

    admin.device.local_device.incarnation += 1;
    let mut history = admin.device.open_history();
    handles.iter().for_each(|&handle| history.reissue(handle).unwrap());
    assert_eq!(handles.map(|handle| history.may_be_cancelled(handle).unwrap()), [true, false]);
}
