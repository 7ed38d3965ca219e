//! Deletion notices, and the claims that follow them.

use super::*;

pub fn report_deletion(
    device: &mut TestDevice,
    conversation_id: ConversationId,
    account_number: u32,
) -> Vec<Operation> {
    let account_id = TestDevice::derive_account_id(account_number);
    device.publish_draft(Draft::ReportDeletion { conversation_id, account_id }, 50).1
}

fn list_admins(device: &mut TestDevice, conversation_id: ConversationId) -> Vec<AccountId> {
    let members = device.open_history().list_members(conversation_id).unwrap();
    members.iter().filter(|member| member.is_admin).map(|member| member.account_id).collect()
}

/// Returns the admin, the earliest member, two later ones, and their group.
pub fn create_ordered_group() -> ([TestDevice; 4], ConversationId) {
    let (mut devices, id) = create_group::<4>(2);
    devices[0].publish(id, Change::AddMembers(derive_account_ids([2, 3])), 2);
    deliver(&export_operations(&mut devices[0], id), &mut devices);
    (devices, id)
}

#[test]
fn earliest_member_succeeds_a_deleted_admin_whose_messages_stay() {
    let ([mut admin, mut successor, mut reporter, _], id) = create_ordered_group();
    successor.receive([&admin.send_text(id, "before", 10)]);
    let notice = report_deletion(&mut reporter, id, 0);
    successor.receive(&notice);
    successor.publish(id, Change::RemoveMembers(derive_account_ids([3])), 60);
    confirm_removal(&mut successor, &notice[0], 100_000);

    check_every_order(2, &export_operations(&mut successor, id), |device| {
        assert_eq!((list_members(device, id), list_admins(device, id)), (vec![1, 2], derive_account_ids([1])));
        assert_texts(device, id, &["before"]);
    });
    successor.receive([&admin.send_text(id, "after", 20)]);
    assert_texts(&mut successor, id, &["before"]);
}

#[test]
fn notice_with_a_view_from_before_a_promotion_gives_no_power() {
    let ([mut creator, mut earliest, mut admin, _], id) = create_ordered_group();
    admin.receive(&creator.publish(id, Change::AddAdmins(derive_account_ids([2])), 10));
    admin.send_text(id, "kept", 20);
    let notice = report_deletion(&mut earliest, id, 0);
    confirm_removal(&mut earliest, &notice[0], 60);
    earliest.publish(id, Change::RemoveMembers(derive_account_ids([2])), 70);
    // The no-op is effective, and makes the claim an ancestor of every later operation.
    let no_op = build_no_op(&mut link_device(&earliest, 1), id, 80);
    earliest.receive([&no_op]);

    admin.receive(&export_operations(&mut earliest, id));
    assert_eq!((list_members(&mut admin, id), list_admins(&mut admin, id)), (vec![1, 2, 3], derive_account_ids([2])));
    assert_texts(&mut admin, id, &["kept"]);
    admin.publish(id, Change::RemoveMembers(derive_account_ids([1])), 90);
    assert_eq!(list_members(&mut admin, id), [2, 3]);
}

#[test]
fn former_member_does_not_succeed_a_deleted_admin() {
    for remover_index in [0, 1] {
        let (mut devices, id) = create_ordered_group();
        let mut stale_device = link_device(&devices[1], 1);
        let removal = devices[remover_index].publish(id, Change::RemoveMembers(derive_account_ids([1])), 10);
        report_deletion(&mut stale_device, id, 0);
        stale_device.publish(id, Change::RemoveMembers(derive_account_ids([3])), 60);

        devices[2].receive(removal.iter().chain(&export_operations(&mut stale_device, id)));
        assert_eq!(list_members(&mut devices[2], id), [2, 3], "remover_index {remover_index}");
    }
}

#[test]
fn claim_of_a_deleted_successor_refutes_the_next_members() {
    let ([_, mut successor, mut second, mut third], id) = create_ordered_group();
    let notice = report_deletion(&mut successor, id, 0);
    deliver(&notice, [&mut second, &mut third]);
    let [next, promoted] =
        if second.account_id() < third.account_id() { [&mut second, &mut third] } else { [&mut third, &mut second] };
    successor.publish(id, Change::AddAdmins(vec![promoted.account_id()]), 60);
    report_deletion(next, id, 1);
    next.publish(id, Change::RemoveMembers(vec![promoted.account_id()]), 70);

    promoted.receive(&[export_operations(next, id), export_operations(&mut successor, id)].concat());
    assert_eq!((list_members(promoted, id), list_admins(promoted, id)), (vec![2, 3], vec![promoted.account_id()]));
}

#[test]
fn voided_promotion_by_the_deleted_admin_does_not_refute_its_successor() {
    let ([mut creator, mut successor, mut admin, _], id) = create_ordered_group();
    admin.receive(&creator.publish(id, Change::AddAdmins(derive_account_ids([2])), 10));
    creator.publish(id, Change::RemoveAdmins(derive_account_ids([2])), 20);
    successor.receive(&admin.publish(id, Change::AddAdmins(derive_account_ids([3])), 25));
    creator.publish(id, Change::AddAdmins(derive_account_ids([2])), 30);
    successor.receive(&export_operations(&mut creator, id));
    report_deletion(&mut successor, id, 0);
    report_deletion(&mut successor, id, 2);

    successor.publish(id, Change::RemoveMembers(derive_account_ids([3])), 60);
    assert_eq!(list_members(&mut successor, id), [1]);
}
