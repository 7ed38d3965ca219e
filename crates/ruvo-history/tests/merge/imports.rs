//! The import of a group from before logs.

use ruvo_history::ImportVerdict;
use ruvo_history::testing::TestDevice;
use ruvo_protocol::encode_account_ids;
use ruvo_protocol::wire::ImportGroup;

use super::*;

fn build_import(device: &mut TestDevice, id: ConversationId) -> ImportGroup {
    device.open_history().build_group_import(id).unwrap().unwrap()
}

fn check_import(device: &mut TestDevice, import: &ImportGroup) -> ImportVerdict {
    device.open_history().check_group_import(import).unwrap()
}

#[test]
fn import_keeps_the_order_of_members_and_admins_and_omits_pending_changes() {
    let ([mut creator, mut admin, member], id) = create_group(1);
    for change in [Change::AddMembers(vec![member.account_id()]), Change::AddMembers(vec![admin.account_id()])] {
        creator.publish(id, change, 10);
    }
    creator.publish(id, Change::AddAdmins(vec![admin.account_id()]), 20);
    admin.sync_from(&mut creator);
    create_pending(&mut admin, id, Change::RemoveMembers(vec![member.account_id()]));

    let import = build_import(&mut admin, id);
    assert_eq!(import.account_ids, encode_account_ids(derive_account_ids([0, 2, 1])));
    assert_eq!(import.admin_ranks, [1, 0, 4]);
    assert_eq!(check_import(&mut creator, &import), ImportVerdict::Current);
}

#[test]
fn former_or_stale_member_cannot_freeze_a_group_or_omit_a_member() {
    let ([mut admin, mut stale, mut removed], id) = create_group(3);
    admin.publish(id, Change::RemoveMembers(vec![removed.account_id()]), 10);
    let (current, outdated) = (build_import(&mut admin, id), build_import(&mut removed, id));
    assert_eq!(check_import(&mut admin, &outdated), ImportVerdict::Outdated);
    assert_eq!(check_import(&mut stale, &current), ImportVerdict::Unknown);

    let forgeries = [
        ImportGroup { heads: current.heads.clone(), ..outdated },
        ImportGroup { admin_ranks: vec![1, 1], ..current.clone() },
        ImportGroup { account_ids: admin.account_id().to_bytes(), admin_ranks: vec![1], ..current.clone() },
        ImportGroup { heads: Default::default(), ..current.clone() },
        ImportGroup { heads: current.heads.slice(1..), ..current },
    ];
    for forgery in forgeries {
        assert_eq!(check_import(&mut admin, &forgery), ImportVerdict::Invalid, "{forgery:?}");
    }
}
