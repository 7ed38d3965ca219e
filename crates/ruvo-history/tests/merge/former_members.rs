//! What a removed account learns about its voided operations, and what it must not learn.

use ruvo_history::Action;

use super::*;

#[test]
fn removed_account_learns_that_a_complete_cutoff_has_voided_its_message() {
    for added_numbers in [0..0, 2..4] {
        let ([mut admin, mut removed], id) = create_group(2);
        admin.receive([&removed.send_text(id, "delivered", 5)]);
        let in_flight = removed.send_text(id, "in flight", 10);
        admin.has_gap = true;
        let removal = admin.publish(id, Change::RemoveMembers(derive_account_ids([1])), 20);
        assert_eq!(removed.receive(&removal).voided, []);
        for number in added_numbers {
            admin.publish(id, Change::AddMembers(derive_account_ids([number])), 25);
        }

        let (confirmation, mut second_device) =
            (confirm_removal(&mut admin, &removal[0], 30), link_device(&removed, 1));
        assert_eq!(removed.receive([&confirmation]).voided, [(id, get_id(&in_flight))]);
        assert_eq!(second_device.sync_from(&mut admin), 1);
        for device in [&mut admin, &mut removed, &mut second_device] {
            assert_texts(device, id, &["delivered"]);
            assert!(!get_summary(device, id).has_gap);
        }
        assert_eq!(list_members(&mut second_device, id), [0]);
    }
}

#[test]
fn removed_admin_learns_of_its_voided_operations_despite_an_add_before_the_first_confirmation() {
    let ([mut laptop, mut removed], id) = create_group(2);
    removed.receive(&laptop.publish(id, Change::AddAdmins(derive_account_ids([1])), 5));
    laptop.receive(&removed.publish(id, Change::AddMembers(derive_account_ids([4])), 6));
    let [removal, confirmation] = create_steps(&mut laptop, id, Change::RemoveMembers(derive_account_ids([1])));
    let (removal, mut phone) = (laptop.seal(removal, 10).operation, TestDevice::new(0, 2));
    phone.sync_from(&mut laptop);
    laptop.receive(&phone.publish(id, Change::AddMembers(derive_account_ids([2])), 15));
    let message = removed.send_text(id, "in flight", 16);
    removed.publish(id, Change::AddMembers(derive_account_ids([3])), 17);

    let confirmation = laptop.seal(confirmation, 20).operation;
    assert_eq!(removed.receive([&confirmation]).voided, [], "a buffered confirmation ends no membership");
    assert_eq!(removed.receive([&removal]).voided, [(id, get_id(&message))]);
}

/// A removed admin that has not synced removes a member, which concurrently sends a message and leaves. Returns the creator
/// and that member, which has the first `received_step_count` steps of the admin's removal.
pub fn leave_during_stale_removal(received_step_count: usize) -> ([TestDevice; 2], ConversationId) {
    let ([mut creator, mut laptop, mut member], id) = create_group(3);
    let promotion = creator.publish(id, Change::AddAdmins(derive_account_ids([1])), 5);
    laptop.receive(&promotion);
    member.receive(&promotion);
    let earlier_message = member.send_text(id, "earlier", 6);
    laptop.receive([&earlier_message]);
    let admin_removal = creator.publish(id, Change::RemoveMembers(derive_account_ids([1])), 8);
    member.receive(&admin_removal[..received_step_count]);

    let [removal, confirmation] = create_steps(&mut laptop, id, Change::RemoveMembers(derive_account_ids([2])));
    let (removal, mut phone) = (laptop.seal(removal, 10).operation, TestDevice::new(1, 2));
    phone.sync_from(&mut laptop);
    let add = phone.publish(id, Change::AddMembers(derive_account_ids([3])), 15).remove(0);
    laptop.receive([&add]);
    let confirmation = laptop.seal(confirmation, 20).operation;
    let message = member.send_text(id, "concurrent", 21);
    let leaving = member.publish(id, Change::RemoveMembers(derive_account_ids([2])), 22);
    creator.receive([&earlier_message, &removal, &add, &confirmation, &message]);
    creator.receive(&leaving);
    let voided = member.receive([&removal, &confirmation]).voided;
    assert_eq!(voided.is_empty(), received_step_count == admin_removal.len());
    ([creator, member], id)
}

#[test]
fn buffered_confirmation_of_a_removed_admin_hides_no_message_of_a_member_that_left() {
    let ([mut creator, mut member], id) = leave_during_stale_removal(2);
    assert_texts(&mut member, id, &["earlier", "concurrent"]);
    member.sync_from(&mut creator);
    for device in [&mut creator, &mut member] {
        assert_texts(device, id, &["earlier", "concurrent"]);
    }
}

#[test]
fn admin_corrects_a_voided_confirmation_for_a_member_that_left() {
    for received_step_count in 0..2 {
        let ([mut creator, mut member], id) = leave_during_stale_removal(received_step_count);
        creator.publish(id, Change::AddMembers(derive_account_ids([4])), 25);
        let mut second_device = link_device(&member, 2);
        let is_leaving = |it: &Operation| {
            it.header.payload.identity.author == member.account_id()
                && matches!(it.header.payload.action, Action::ChangeMembers { is_provisional: true, .. })
        };
        let leaving = export_operations(&mut creator, id).into_iter().find(is_leaving).unwrap();
        member.receive([&confirm_removal(&mut creator, &leaving, 30)]);
        second_device.sync_from(&mut creator);
        for device in [&mut creator, &mut member, &mut second_device] {
            assert_texts(device, id, &["earlier", "concurrent"]);
        }
        assert!(!list_members(&mut second_device, id).contains(&4), "a later add must not be served");
    }
}

#[test]
fn leaving_succeeds_although_an_own_demotion_voids_its_succession() {
    let ([mut admin, mut member], id) = create_group(2);
    let mut outdated_device = TestDevice::new(0, 2);
    outdated_device.sync_from(&mut admin);
    let demotion = admin.publish(id, Change::RemoveAdmins(derive_account_ids([0])), 10);
    let leaving = outdated_device.publish(id, Change::RemoveMembers(derive_account_ids([0])), 20);
    assert_eq!(leaving[0].header.payload.action, Action::from_promotion(vec![member.account_id()]));

    assert_eq!(outdated_device.receive(&demotion).voided, []);
    member.sync_from(&mut outdated_device);
    assert_eq!(list_members(&mut member, id), [1]);
}

#[test]
fn removal_is_voided_with_its_succession() {
    let ([mut creator, mut admin, _], id) = create_group(3);
    admin.receive(&creator.publish(id, Change::AddAdmins(derive_account_ids([1])), 5));
    let mut second_device = TestDevice::new(0, 2);
    second_device.sync_from(&mut creator);
    let demotion = creator.publish(id, Change::RemoveAdmins(derive_account_ids([1])), 10);
    admin.receive(&second_device.publish(id, Change::RemoveAdmins(derive_account_ids([0])), 10));
    let removal = admin.publish(id, Change::RemoveMembers(derive_account_ids([1, 2])), 20);
    assert_eq!(removal[0].header.payload.action, Action::from_promotion(vec![creator.account_id()]));

    admin.receive(&demotion);
    assert_eq!(list_members(&mut admin, id), [0, 1, 2]);
}

#[test]
fn former_member_supplies_the_current_state_of_a_third_account() {
    let ([mut adder, mut writer], id) = create_group(2);
    let (key, mut new_member) = ("title".to_owned(), TestDevice::new(2, 1));
    let change = Change::SetState { scope: ruvo_history::StateScope::Conversation, key, value: "Title".into() };
    adder.receive(&writer.publish(id, change, 10));
    adder.publish(id, Change::RemoveMembers(derive_account_ids([1])), 20);
    adder.publish(id, Change::AddMembers(derive_account_ids([2])), 30);
    adder.publish(id, Change::RemoveMembers(derive_account_ids([0])), 40);

    let (account_id, filter) = (new_member.account_id(), ruvo_history::SyncFilter::FormerMember(adder.account_id()));
    let request = ruvo_history::SyncRequest { conversation_id: id, account_id, known: &Default::default(), filter };
    new_member.receive(&adder.read_missing(&request));
    let title = new_member.open_history().get_state(id, ruvo_history::StateScope::Conversation, "title").unwrap();
    assert_eq!(title, Some("Title".into()));
}
