//! The outbox of a logged group: the audience of pending operations, and what a restored backup sends.

use ed25519_dalek::{Signer, SigningKey};
use ruvo_history::{HistoryError, IntentStep, Sealed, StateRepeatNeed};
use ruvo_protocol::GroupAuthor;
use ruvo_protocol::wire::{DeviceKeys, DeviceListChange, DeviceListEntry, GroupEntry, GroupHead};

use super::*;

/// A group's log, as the relay keeps it, and the first entry of each account's device list.
struct Group {
    id: ConversationId,
    entries: Vec<GroupEntry>,
    accounts: BTreeMap<AccountId, (SigningKey, DeviceListEntry)>,
    /// Whether the authors of changes may lack a write of conversation state.
    has_gap: bool,
}

impl Group {
    /// Returns one device for each of `N` accounts, and a group that the first created with the first `member_count`.
    fn create<const N: usize>(member_count: usize) -> ([TestDevice; N], Self) {
        let mut accounts = BTreeMap::new();
        let mut devices: [_; N] = std::array::from_fn(|index| {
            let key = SigningKey::from_bytes(&[index as u8; 32]);
            let keys = DeviceKeys {
                signing_key: key.verifying_key().to_bytes().to_vec().into(),
                identity_key: vec![1; 32].into(),
            };
            let entry = DeviceListChange::create_account(keys, None).sign(|text| key.sign(text).to_bytes());
            let mut device = TestDevice::new(index as u32, 1);
            device.local_device.address.account_id = entry.derive_account_id();
            accounts.insert(device.account_id(), (key, entry));
            device
        });
        let members = devices[..member_count].iter().map(TestDevice::account_id).collect();
        let id = devices[0].create(Draft::CreateLoggedGroup { members }, 1).unwrap().conversation_id;
        let mut group = Self { id, entries: Vec::new(), accounts, has_gap: false };
        group.upload_intent(&mut devices[0], 1).unwrap();
        devices[..member_count].iter_mut().for_each(|device| group.fetch_log(device));
        (devices, group)
    }

    fn fetch_log(&self, device: &mut TestDevice) {
        let mut history = device.open_history();
        let version = history.get_group_log_status(self.id).unwrap().position.version;
        assert_eq!(history.append_group_entries(self.id, &self.entries[version as usize..]).unwrap(), None);
    }

    fn get_author(&self, device: &TestDevice) -> (&SigningKey, GroupAuthor<'_>) {
        let (key, entry) = &self.accounts[&device.account_id()];
        let (signing_key, device_list_entries) = (key.verifying_key().to_bytes(), std::slice::from_ref(entry));
        (key, GroupAuthor { device: device.local_device.address, signing_key, device_list_entries })
    }

    fn upload_intent(&mut self, device: &mut TestDevice, time_ms: u64) -> Result<(), HistoryError> {
        loop {
            self.fetch_log(device);
            let ((key, author), mut history) = (self.get_author(device), device.open_history());
            match history.plan_group_intent(self.id, self.has_gap, &[])? {
                IntentStep::Append(action) => {
                    let change = history.prepare_group_change(self.id, author, action, time_ms)?;
                    self.entries.push(change.sign(|text| key.sign(text).to_bytes()));
                }
                IntentStep::Complete(version) => return history.complete_group_intent(self.id, version),
                IntentStep::Fail(error) => return history.fail_group_intent(self.id).and(Err(error)),
            }
        }
    }

    fn create_intent(&self, device: &mut TestDevice, change: Change) {
        assert!(device.create(Draft::Change { conversation_id: self.id, change }, 0).unwrap().is_intent);
    }

    fn change_members(&mut self, device: &mut TestDevice, change: Change, time_ms: u64) {
        self.fetch_log(device);
        self.create_intent(device, change);
        self.upload_intent(device, time_ms).unwrap();
    }

    fn create_message(&self, device: &mut TestDevice, text: &str) -> OperationHandle {
        create_pending(device, self.id, Change::Send(Content::from_text(text)))
    }

    /// Seals `handle` with the current log. Returns the operation, and the cause if it has become a no-op.
    fn upload(&self, device: &mut TestDevice, handle: OperationHandle, time_ms: u64) -> (Sealed, Option<HistoryError>) {
        self.fetch_log(device);
        let failure = device.open_history().address_group_operation(handle, false).unwrap();
        (device.seal(handle, time_ms), failure)
    }

    /// Like [`Self::upload`], and gives each of `recipients` what the relay would deliver.
    fn deliver<const N: usize>(
        &self,
        device: &mut TestDevice,
        handle: OperationHandle,
        time_ms: u64,
        recipients: [&mut TestDevice; N],
    ) -> Option<HistoryError> {
        let (sealed, failure) = self.upload(device, handle, time_ms);
        for recipient in recipients {
            self.fetch_log(recipient);
            if sealed.recipients.readers.contains(&recipient.account_id()) {
                recipient.receive([&sealed.operation]);
            } else if sealed.recipients.withheld_accounts.contains(&recipient.account_id()) {
                recipient.receive([&sealed.operation.strip_content()]);
            }
        }
        failure
    }
}

fn build_add(device: &TestDevice) -> Change {
    Change::AddMembers(vec![device.account_id()])
}

fn build_removal(device: &TestDevice) -> Change {
    Change::RemoveMembers(vec![device.account_id()])
}

fn copy_device(device: &TestDevice) -> TestDevice {
    let mut copy = TestDevice::with_store(99, 1, device.store.clone());
    copy.local_device = device.local_device;
    copy
}

/// Returns a backup of `device` after it has detected its restore and reissued `handles`.
fn restore_backup(device: &TestDevice, handles: &[OperationHandle]) -> TestDevice {
    let mut restored = copy_device(device);
    restored.local_device.incarnation += 1;
    handles.iter().for_each(|&handle| restored.open_history().reissue(handle).unwrap());
    restored
}

#[test]
fn pending_operations_go_to_the_members_at_their_upload() {
    let ([mut admin, mut author, mut rejoined, mut removed, mut added], mut group) = Group::create(4);
    let (id, queued) = (group.id, group.create_message(&mut author, "queued"));
    let message_id = author.read_messages(id)[0].id;
    let edit = create_pending(&mut author, id, Change::Edit { message_id, content: Content::from_text("edited") });
    for change in [build_removal(&rejoined), build_removal(&removed), build_add(&rejoined), build_add(&added)] {
        group.change_members(&mut admin, change, 20);
    }

    for handle in [queued, edit] {
        assert!(
            group.deliver(&mut author, handle, 30, [&mut admin, &mut rejoined, &mut removed, &mut added]).is_none()
        );
    }
    removed.sync_from(&mut admin);
    assert_texts(&mut removed, id, &[]);
    for device in [&mut admin, &mut rejoined, &mut added] {
        assert_texts(device, id, &["edited"]);
        assert!(!get_summary(device, id).has_gap);
    }
}

#[test]
fn edit_reaches_only_the_current_members_that_may_read_its_message() {
    let ([mut admin, mut rejoined, mut removed, mut added], mut group) = Group::create(3);
    let (id, message) = (group.id, group.create_message(&mut admin, "original"));
    group.deliver(&mut admin, message, 10, [&mut rejoined, &mut removed]);
    for change in [build_removal(&rejoined), build_removal(&removed), build_add(&rejoined), build_add(&added)] {
        group.change_members(&mut admin, change, 20);
    }

    let message_id = admin.read_messages(id)[0].id;
    let edit = create_pending(&mut admin, id, Change::Edit { message_id, content: Content::from_text("revision") });
    group.deliver(&mut admin, edit, 30, [&mut rejoined, &mut removed, &mut added]);
    for (device, expected) in [(&mut rejoined, &["revision"][..]), (&mut removed, &["original"]), (&mut added, &[])] {
        device.sync_from(&mut admin);
        assert_texts(device, id, expected);
    }
}

#[test]
fn pending_operations_of_a_removed_admin_fail() {
    let ([mut creator, mut admin, member], mut group) = Group::create(3);
    group.change_members(&mut creator, Change::AddAdmins(vec![admin.account_id()]), 10);
    group.fetch_log(&mut admin);
    let message = group.create_message(&mut admin, "queued");
    group.create_intent(&mut admin, build_removal(&member));
    group.change_members(&mut creator, build_removal(&admin), 20);

    let (sealed, failure) = group.upload(&mut admin, message, 30);
    assert!(matches!(failure, Some(HistoryError::NotMember { .. })), "{failure:?}");
    assert_eq!((&sealed.operation.header.payload.action, &sealed.operation.content), (&Action::NoOp, &None));
    assert!(matches!(group.upload_intent(&mut admin, 30), Err(HistoryError::NotMember { .. })));
}

#[test]
fn pending_message_stays_displayed_until_it_is_sealed_or_fails() {
    for is_added_again in [false, true] {
        let ([mut admin, mut author], mut group) = Group::create(2);
        let handle = group.create_message(&mut author, "pending");
        for change in [build_removal(&author)].into_iter().chain(is_added_again.then(|| build_add(&author))) {
            group.change_members(&mut admin, change, 10);
            group.fetch_log(&mut author);
            assert_texts(&mut author, group.id, &["pending"]);
        }

        assert_eq!(group.deliver(&mut author, handle, 30, [&mut admin]).is_none(), is_added_again);
        for device in [&mut author, &mut admin] {
            assert_texts(device, group.id, if is_added_again { &["pending"] } else { &[] });
        }
    }
}

#[test]
fn reissued_only_copy_goes_to_a_member_that_was_added_before_its_upload() {
    let ([mut admin, mut author, added], mut group) = Group::create(2);
    let handles = ["sealed", "pending"].map(|text| group.create_message(&mut author, text));
    group.upload(&mut author, handles[0], 10);
    group.change_members(&mut admin, build_add(&added), 20);
    for _ in 0..2 {
        author.local_device.incarnation += 1;
        handles.iter().for_each(|&handle| author.open_history().reissue_only_copy(handle).unwrap());
    }
    let recipients = handles.map(|handle| group.upload(&mut author, handle, 30).0.recipients);
    assert_eq!(recipients.map(|it| it.readers.contains(&added.account_id())), [false, true]);
}

#[test]
fn restored_message_goes_only_to_the_members_that_were_added_before_the_backup() {
    let ([mut admin, mut author, earlier, later], mut group) = Group::create(2);
    group.change_members(&mut admin, build_add(&earlier), 10);
    let handle = group.create_message(&mut author, "text");
    group.change_members(&mut admin, build_add(&later), 30);
    author.local_device.incarnation += 1;
    author.open_history().reissue_since(handle, 20).unwrap();
    let readers = group.upload(&mut author, handle, 40).0.recipients.readers;
    assert_eq!([earlier, later].map(|device| readers.contains(&device.account_id())), [true, false]);
}

#[test]
fn backup_does_not_send_a_message_that_failed_before_its_author_was_added_again() {
    for has_no_op in [false, true] {
        let ([mut admin, mut author], mut group) = Group::create(2);
        let handle = group.create_message(&mut author, "failed");
        let mut restored = restore_backup(&author, &[handle]);
        group.change_members(&mut admin, build_removal(&author), 10);
        assert!(group.deliver(&mut author, handle, 20, [&mut admin]).is_some());
        group.change_members(&mut admin, build_add(&author), 30);

        if has_no_op {
            group.fetch_log(&mut restored);
            restored.sync_from(&mut author);
        }
        assert!(group.deliver(&mut restored, handle, 40, [&mut admin]).is_some());
        assert_texts(&mut admin, group.id, &[]);
        assert!(!get_summary(&mut admin, group.id).has_gap);
    }
}

#[test]
fn restored_message_stays_withheld_from_an_account_that_was_removed_before_its_first_copy() {
    for (is_sealed_in_backup, is_added_again) in [(false, false), (false, true), (true, false), (true, true)] {
        let ([mut admin, mut author, mut removed], mut group) = Group::create(3);
        let handle = group.create_message(&mut author, "secret");
        let mut restored = restore_backup(&author, &[handle]);
        group.change_members(&mut admin, build_removal(&removed), 20);
        group.deliver(&mut author, handle, 30, [&mut admin, &mut removed]);
        if is_sealed_in_backup {
            restored = restore_backup(&author, &[handle]);
        }
        if is_added_again {
            group.change_members(&mut admin, build_add(&removed), 40);
        }

        group.fetch_log(&mut restored);
        restored.sync_from(&mut admin);
        assert!(group.deliver(&mut restored, handle, 50, [&mut admin, &mut removed]).is_none());
        removed.sync_from(&mut admin);
        assert_texts(&mut admin, group.id, &["secret"]);
        assert_texts(&mut removed, group.id, &[]);
    }
}

#[test]
fn restored_add_does_not_undo_a_later_removal() {
    let ([mut admin, added], mut group) = Group::create(1);
    group.create_intent(&mut admin, build_add(&added));
    let mut restored = restore_backup(&admin, &[]);
    group.upload_intent(&mut admin, 10).unwrap();
    group.change_members(&mut admin, build_removal(&added), 20);

    group.upload_intent(&mut restored, 30).unwrap();
    assert_eq!(restored.open_history().list_members(group.id).unwrap().len(), 1);
}

#[test]
fn restored_change_of_members_that_was_redundant_does_not_fail() {
    let ([mut admin, promoted, removed], mut group) = Group::create(3);
    let (mut second_device, changes) =
        (copy_device(&admin), [Change::AddAdmins(vec![promoted.account_id()]), build_removal(&removed)]);
    changes.iter().for_each(|change| group.create_intent(&mut admin, change.clone()));
    let mut restored = restore_backup(&admin, &[]);
    changes.into_iter().for_each(|change| group.change_members(&mut second_device, change, 10));

    for device in [&mut admin, &mut restored] {
        (0..2).for_each(|_| group.upload_intent(device, 20).unwrap());
        assert_eq!(device.open_history().list_members(group.id).unwrap().len(), 2);
    }
}

#[test]
fn restored_write_reveals_no_overwritten_value_to_a_new_member() {
    let ([mut admin, mut added], mut group) = Group::create(1);
    let (id, scope) = (group.id, StateScope::Conversation);
    let create_write = |device: &mut TestDevice, value: &'static str| {
        create_pending(device, id, Change::SetState { scope, key: "title".to_owned(), value: value.into() })
    };
    let old_write = create_write(&mut admin, "old");
    let mut restored = restore_backup(&admin, &[old_write]);
    let new_write = create_write(&mut admin, "new");
    for (handle, time_ms) in [(old_write, 10), (new_write, 20)] {
        group.upload(&mut admin, handle, time_ms);
    }
    group.change_members(&mut admin, build_add(&added), 30);

    group.deliver(&mut restored, old_write, 40, [&mut added]);
    added.sync_from(&mut restored);
    assert_eq!(added.open_history().get_state(id, scope, "title").unwrap(), None);
}

#[test]
fn returning_member_repeats_no_value_from_its_earlier_membership() {
    let ([mut admin, mut returning, added], mut group) = Group::create(2);
    let change = Change::SetState { scope: StateScope::Conversation, key: "title".to_owned(), value: "old".into() };
    let write = create_pending(&mut admin, group.id, change);
    group.deliver(&mut admin, write, 10, [&mut returning]);
    group.change_members(&mut admin, build_removal(&returning), 20);
    group.change_members(&mut admin, build_add(&added), 30);
    group.change_members(&mut admin, build_add(&returning), 40);

    group.fetch_log(&mut returning);
    assert_eq!(returning.open_history().check_state_repeats(group.id).unwrap(), StateRepeatNeed::None);
    assert_eq!(admin.open_history().check_state_repeats(group.id).unwrap(), StateRepeatNeed::DueAt(0));
}

#[test]
fn add_takes_effect_although_a_stale_device_lists_the_member() {
    let ([mut laptop, member], mut group) = Group::create(2);
    let mut phone = copy_device(&laptop);
    group.create_intent(&mut laptop, build_add(&member));
    group.change_members(&mut phone, build_removal(&member), 10);
    group.upload_intent(&mut laptop, 20).unwrap();
    assert_eq!(laptop.open_history().list_members(group.id).unwrap().len(), 2);
}

#[test]
fn head_of_a_lost_entry_is_a_gap_until_its_timeout() {
    const TIMEOUT_MS: u64 = 3_600_000;
    let ([mut admin, mut member, added], mut group) = Group::create(2);
    let id = group.id;
    group.change_members(&mut admin, build_add(&added), 20);
    let position = Some(admin.open_history().get_group_log_status(id).unwrap().position);
    member.open_history().set_group_head(id, &GroupHead { position, is_member: true, ..Default::default() }).unwrap();

    // The second time is that of a relay whose clock was set back, which restarts the timeout.
    for (time_ms, has_gap) in [(2_000, true), (1_000, true), (999 + TIMEOUT_MS, true), (1_000 + TIMEOUT_MS, false)] {
        member.open_history().record_missing_head(id, time_ms, TIMEOUT_MS).unwrap();
        assert_eq!(get_summary(&mut member, id).has_gap, has_gap, "at {time_ms} ms");
    }
    assert_eq!(member.open_history().list_members(id).unwrap().len(), 2);
}

#[test]
fn backup_repeats_no_leave_that_a_removal_has_completed_for_its_original() {
    let ([mut admin, mut member], mut group) = Group::create(2);
    let leave = build_removal(&member);
    group.create_intent(&mut member, leave);
    let (mut restored, mut offline) = (restore_backup(&member, &[]), copy_device(&member));
    group.change_members(&mut admin, build_removal(&member), 10);
    group.upload_intent(&mut member, 20).unwrap();
    group.change_members(&mut admin, build_add(&member), 30);

    group.upload_intent(&mut restored, 40).unwrap();
    assert_eq!(restored.open_history().list_members(group.id).unwrap().len(), 2);
    // A store that was only offline has not been told that the account has left.
    group.upload_intent(&mut offline, 50).unwrap();
    assert_eq!(offline.open_history().list_members(group.id).unwrap().len(), 1);
}

mod known_issues {
    use super::*;

    /// The relay loses the removal of account 1 and its later add, and the log forks. The account `witness_index` connects
    /// before the admin, and has the add only with `has_add`. Returns whether account 1 is a member in the end.
    fn is_member_after_lost_add(witness_index: usize, has_add: bool) -> bool {
        let (mut devices, mut group) = Group::create::<3>(3);
        let (id, changes) = (group.id, [build_removal(&devices[1]), build_add(&devices[1])]);
        for (change, is_witnessed) in changes.into_iter().zip([true, has_add]) {
            group.change_members(&mut devices[0], change, 10);
            if is_witnessed {
                group.fetch_log(&mut devices[witness_index]);
            }
        }
        group.entries.truncate(1);
        for index in [witness_index, 0] {
            let device = &mut devices[index];
            device.open_history().truncate_group_log(id, 1).unwrap();
            group.fetch_log(device);
            while let Some(action) = device.open_history().list_lost_change_actions(id).unwrap().into_iter().next() {
                let (key, author) = group.get_author(device);
                let change = device.open_history().prepare_lost_change(id, author, action).unwrap();
                group.entries.push(change.sign(|text| key.sign(text).to_bytes()));
                group.fetch_log(device);
            }
        }
        let members = devices[0].open_history().list_members(id).unwrap();
        members.iter().any(|member| member.account_id == devices[1].account_id())
    }

    #[test]
    #[should_panic(expected = "the account has left")]
    fn lost_add_binds_although_the_added_account_has_only_its_earlier_removal() {
        assert!(is_member_after_lost_add(1, true));
        assert!(is_member_after_lost_add(1, false), "the account has left");
    }

    #[test]
    #[should_panic(expected = "the repeated removal has overridden the add")]
    fn lost_add_binds_although_another_member_has_only_the_earlier_removal() {
        assert!(is_member_after_lost_add(2, true));
        assert!(is_member_after_lost_add(2, false), "the repeated removal has overridden the add");
    }

    #[test]
    #[should_panic(expected = "the creator still awaits state")]
    fn gap_ends_if_only_three_accounts_together_cover_all_versions() {
        let (mut devices, mut group) = Group::create::<3>(1);
        let id = group.id;
        group.has_gap = true;
        for index in 0..3 {
            for change in [build_add(&devices[(index + 1) % 3]), build_removal(&devices[index])] {
                group.change_members(&mut devices[index], change, 10);
            }
        }
        devices.iter_mut().for_each(|device| group.fetch_log(device));

        let version = devices[0].open_history().find_awaited_state_version(id).unwrap().unwrap();
        let [creator, suppliers @ ..] = &mut devices;
        for supplier in suppliers {
            if let Some(summary) = supplier.open_history().summarize_state(id, creator.account_id(), version).unwrap() {
                assert!(summary.registers.is_empty());
                creator.open_history().verify_state(id, supplier.account_id(), version, summary).unwrap();
            }
        }
        assert!(!get_summary(creator, id).has_gap, "the creator still awaits state");
    }

    #[test]
    #[should_panic(expected = "the delete omits")]
    fn delete_of_a_restored_message_reaches_a_former_member_that_has_its_first_copy() {
        let ([mut admin, mut former], mut group) = Group::create(2);
        let (id, handle) = (group.id, group.create_message(&mut admin, "text"));
        let mut restored = restore_backup(&admin, &[handle]);
        group.deliver(&mut admin, handle, 10, [&mut former]);
        group.change_members(&mut admin, build_removal(&former), 20);

        group.upload(&mut restored, handle, 30);
        let message_id = restored.read_messages(id)[0].id;
        let delete = create_pending(&mut restored, id, Change::Delete { message_id });
        let readers = group.upload(&mut restored, delete, 40).0.recipients.readers;
        assert!(readers.contains(&former.account_id()), "the delete omits the former member");
    }
}
