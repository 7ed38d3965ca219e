//! A promotion that races with the leaving of its account.

use ruvo_history::HistoryError;

use super::*;

fn is_admin(device: &mut TestDevice, id: ConversationId, account_id: AccountId) -> bool {
    device.open_history().list_members(id).unwrap().iter().any(|it| it.account_id == account_id && it.is_admin)
}

#[test]
fn former_member_is_added_again_only_as_an_ordinary_member() {
    let ([mut creator, mut former, mut successor], id) = create_group(2);
    let former_id = former.account_id();
    former.receive(&creator.publish(id, Change::AddMembers(vec![successor.account_id()]), 10));
    successor.sync_from(&mut creator);
    // The creator promotes the earliest member, which leaves at the same time.
    let leavings = [&mut creator, &mut former]
        .map(|device| device.publish(id, Change::RemoveMembers(vec![device.account_id()]), 20));
    deliver(&leavings.concat(), [&mut former, &mut successor]);
    run_maintenance(&mut successor, id, 100_000);

    let add = Change::AddMembers(vec![former_id]);
    let result = successor.create(Draft::Change { conversation_id: id, change: add.clone() }, 100_010);
    assert!(matches!(result, Err(HistoryError::SeniorAdmin { .. })), "{result:?}");

    successor.receive(&run_maintenance(&mut former, id, 100_020));
    successor.publish(id, add, 100_030);
    former.sync_from(&mut successor);
    for device in [&mut former, &mut successor] {
        assert_eq!(list_members(device, id), [1, 2]);
        assert!(!is_admin(device, id, former_id));
    }
}

#[test]
fn member_gives_up_the_admin_grant_that_its_add_could_not_end() {
    let ([mut creator, mut junior, mut former], id) = create_group(3);
    let former_id = former.account_id();
    let mut operations = creator.publish(id, Change::AddAdmins(vec![former_id]), 10);
    let promotion_id = operations[0].header.compute_membership_id();
    operations.extend(creator.publish(id, Change::AddAdmins(vec![junior.account_id()]), 20));
    operations.extend(former.publish(id, Change::RemoveMembers(vec![former_id]), 20));
    deliver(&operations, [&mut junior, &mut former]);

    // Earlier versions create this add.
    let other_add = junior.publish(id, Change::AddMembers(derive_account_ids([3])), 30).remove(0);
    let add = forgery::alter(&other_add, |payload, _| {
        let role = ruvo_history::Role::Admin;
        let removals = vec![ruvo_history::Removal { account_id: former_id, role, grants: vec![promotion_id] }];
        let (add_members, add_admins) = (vec![former_id], Vec::new());
        payload.action =
            ruvo_history::Action::ChangeMembers { add_members, add_admins, removals, is_provisional: false };
    });
    deliver(&[operations, vec![add]].concat(), [&mut creator, &mut former]);
    assert!(is_admin(&mut creator, id, former_id));
    creator.receive(&run_maintenance(&mut former, id, 40));
    assert!(!is_admin(&mut creator, id, former_id));
    assert_eq!(list_members(&mut creator, id), [0, 1, 2]);
}
