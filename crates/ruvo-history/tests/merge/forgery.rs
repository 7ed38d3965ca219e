//! Operations that an honest device does not create.

use std::sync::Arc;

use ed25519_dalek::Signer;
use ruvo_history::{Action, Conflict, Header, Lane, MembershipId, OperationError, Payload, Placement, Removal, Role};

use super::*;

/// Returns `operation` with changes, signed by its author.
pub fn alter(operation: &Operation, change: impl FnOnce(&mut Payload, &mut Placement)) -> Operation {
    let (mut payload, mut placement) = (operation.header.payload.clone(), operation.header.placement.clone());
    change(&mut payload, &mut placement);
    let content = operation.content.clone().filter(|_| payload.content_hash.is_some());
    let header = Header::new(payload, placement);
    let signing_key = TestDevice::derive_signing_key(header.device());
    Operation { header: Arc::new(header.sign(|text| signing_key.sign(text).to_bytes())), content }
}

#[test]
fn edit_and_delete_of_another_account_have_no_effect() {
    let ([mut a1, _, mut b1], id) = create_direct_conversation();
    let message = a1.send_text(id, "original", 10);
    let target = message.header.payload.identity;
    let edit = alter(&b1.send_text(id, "forged", 20), |payload, _| {
        payload.action = Action::Edit { target, supersedes: vec![] }
    });
    let delete = alter(&b1.send_text(id, "", 30), |payload, _| {
        (payload.action, payload.content_hash) = (Action::Delete { target }, None);
    });
    let same_id = alter(&b1.send_text(id, "same ID", 40), |payload, _| payload.identity.id = target.id);

    check_every_order(1, &[message, edit, delete, same_id], |device| {
        assert_texts(device, id, &["original", "same ID"]);
        assert!(!get_summary(device, id).has_gap);
    });
}

#[test]
fn membership_change_and_message_without_authority_have_no_effect() {
    let ([mut admin, mut member, outsider], id) = create_group(2);
    let members = admin.open_history().list_members(id).unwrap();
    let message = member.send_text(id, "m", 10);
    let departure = member.publish(id, Change::RemoveMembers(vec![member.account_id()]), 20).remove(0);
    let takeover = alter(&departure, |payload, _| {
        let removal =
            Removal { account_id: admin.account_id(), role: Role::Member, grants: payload.authorization.clone() };
        let (add_members, add_admins) = (vec![outsider.account_id()], vec![member.account_id()]);
        payload.action =
            Action::ChangeMembers { add_members, add_admins, removals: vec![removal], is_provisional: false };
    });
    let intrusion = alter(&message, |payload, _| {
        payload.identity.author = outsider.account_id();
        payload.authorization.push(takeover.header.compute_membership_id());
    });
    admin.receive([&takeover, &intrusion]);

    assert_eq!(admin.open_history().list_members(id).unwrap(), members);
    assert_texts(&mut admin, id, &[]);
}

#[test]
fn lower_hash_wins_an_equivocation_which_is_reported() {
    let ([mut a1, mut a2, mut b1], id) = create_direct_conversation();
    let [first, second] = ["first", "second"].map(|text| b1.send_text(id, text, 10));
    let same_dot = alter(&second, |_, placement| *placement = first.header.placement.clone());
    let same_identity = alter(&second, |payload, _| payload.identity = first.header.payload.identity);
    let select_text = |is_first_lower| if is_first_lower { ["first"] } else { ["second"] };

    assert_eq!(a1.receive([&first, &same_dot]).conflicts, [Conflict::Dot(id, first.header.dot())]);
    let expected = select_text(first.header.compute_hash() < same_dot.header.compute_hash());
    check_every_order(1, &[first.clone(), same_dot], |device| assert_texts(device, id, &expected));

    a2.receive([&first]);
    assert_eq!(a2.receive([&same_identity]).conflicts, [Conflict::Identity(id, first.header.payload.identity)]);
    let expected = select_text(first.header.compute_payload_hash() < same_identity.header.compute_payload_hash());
    check_every_order(1, &[first, same_identity], |device| assert_texts(device, id, &expected));
}

#[test]
fn member_cannot_undo_its_removal_by_replacing_an_ancestor_of_it() {
    let ([mut admin, mut member], id) = create_group(2);
    let change =
        Change::SetState { scope: ruvo_history::StateScope::Conversation, key: String::new(), value: "".into() };
    let ancestor = alter(&member.publish(id, change, 10)[0], |payload, _| payload.action = Action::NoOp);
    admin.receive([&ancestor]);
    admin.publish(id, Change::RemoveMembers(vec![member.account_id()]), 20);

    for byte in 0..32 {
        admin.receive([&alter(&ancestor, |payload, _| payload.audience[0].push(MembershipId([byte; 32])))]);
    }
    assert_eq!(admin.open_history().list_members(id).unwrap().len(), 1);
}

#[test]
fn former_admin_cannot_backdate_a_removal_or_an_add() {
    let ([mut creator, mut former, mut member, outsider], id) = create_group(3);
    former.receive(&creator.publish(id, Change::AddAdmins(vec![former.account_id()]), 10));
    let title =
        Change::SetState { scope: ruvo_history::StateScope::Conversation, key: String::new(), value: "".into() };
    let observed = former.publish(id, title, 20).remove(0);
    creator.receive([&observed, &member.send_text(id, "from the member", 20)]);
    creator.send_text(id, "from the creator", 30);
    creator.publish(id, Change::RemoveMembers(vec![former.account_id()]), 40);
    let expected_members = creator.open_history().list_members(id).unwrap();

    // Each has the view from before the removal, and a dot and a timestamp that the removal covers.
    let template = former.publish(id, Change::AddMembers(vec![outsider.account_id()]), 20).remove(0);
    let backdate = |add_members: Vec<_>, removed_ids: &[_]| {
        alter(&template, |payload, placement| {
            let pairs = removed_ids.iter().flat_map(|&id| [(id, Role::Member), (id, Role::Admin)]);
            let grants = &payload.authorization;
            let removals =
                pairs.map(|(account_id, role)| Removal { account_id, role, grants: grants.clone() }).collect();
            payload.action =
                Action::ChangeMembers { add_admins: add_members.clone(), add_members, removals, is_provisional: false };
            *placement = observed.header.placement.clone();
        })
    };
    for forgery in [
        backdate(vec![], &[creator.account_id()]),
        backdate(vec![], &[member.account_id()]),
        backdate(vec![former.account_id(), outsider.account_id()], &[]),
    ] {
        creator.receive([&forgery]);
        assert_eq!(creator.open_history().list_members(id).unwrap(), expected_members);
        assert_texts(&mut creator, id, &["from the member", "from the creator"]);
    }
}

#[test]
fn admin_cannot_lower_the_rank_of_an_earlier_admin_or_rejoin_after_leaving() {
    let ([mut creator, mut later], id) = create_group(2);
    later.receive(&creator.publish(id, Change::AddAdmins(vec![later.account_id()]), 10));
    let template = later.publish(id, Change::AddMembers(vec![TestDevice::derive_account_id(5)]), 20).remove(0);
    let grant_roles = |account_id| {
        alter(&template, |payload, _| {
            let (add_members, add_admins) = (vec![account_id], vec![account_id]);
            payload.action =
                Action::ChangeMembers { add_members, add_admins, removals: Vec::new(), is_provisional: false };
        })
    };
    let mut demoted = TestDevice::with_store(0, 2, creator.store.clone());
    demoted.receive([&grant_roles(creator.account_id())]);
    demoted.publish(id, Change::RemoveMembers(vec![later.account_id()]), 30);
    assert_eq!(demoted.open_history().list_members(id).unwrap().len(), 1);

    let second_grant = grant_roles(later.account_id());
    let departure = later.publish(id, Change::RemoveMembers(vec![later.account_id()]), 30).remove(0);
    let second_departure =
        alter(&departure, |payload, _| payload.audience[0].push(second_grant.header.compute_membership_id()));
    creator.receive([&template, &departure, &second_grant, &second_departure]);
    let members = creator.open_history().list_members(id).unwrap();
    assert!(members.iter().all(|member| member.account_id != later.account_id()));
}

#[test]
fn creator_cannot_return_through_the_confirmation_of_a_backdated_grant() {
    let ([mut creator, mut admin, member], id) = create_group(3);
    admin.receive(&creator.publish(id, Change::AddAdmins(vec![admin.account_id()]), 10));
    let mut backup = TestDevice::with_store(0, 2, creator.store.clone());
    let leaving = creator.publish(id, Change::RemoveMembers(vec![creator.account_id()]), 20);
    admin.receive(&leaving);

    // The removal stays in force, so the confirmation descends from both forgeries.
    let template = backup.publish(id, Change::RemoveMembers(vec![member.account_id()]), 15).remove(0);
    let forge = |parent: Option<&Operation>, action: Action| {
        alter(&template, |payload, _| {
            payload.authorization.extend(parent.map(|parent| parent.header.compute_membership_id()));
            payload.action = action;
        })
    };
    let grant_roles = |add_members, add_admins| Action::ChangeMembers {
        add_members,
        add_admins,
        removals: vec![],
        is_provisional: false,
    };
    let promotion = forge(None, grant_roles(vec![], vec![creator.account_id()]));
    let add = forge(Some(&promotion), grant_roles(vec![creator.account_id()], vec![]));
    admin.receive([&promotion, &add, &forge(Some(&add), template.header.payload.action.clone())]);
    confirm_removal(&mut admin, &leaving[0], 30);

    assert_eq!(admin.open_history().list_members(id).unwrap().len(), 1);
}

#[test]
fn only_a_third_account_must_supply_a_valid_signature() {
    let ([mut author, receiver, third], id) = create_group(3);
    let message = author.send_text(id, "m", 10);
    let header = Header::new(message.header.payload.clone(), message.header.placement.clone()).sign(|_| [0; 64]);
    let unsigned = Operation { header: Arc::new(header), ..message.clone() };
    let authenticate = |operation: &Operation, supplier: &TestDevice| {
        let find_key = |device| Some(TestDevice::derive_signing_key(device).verifying_key().to_bytes());
        operation.clone().authenticate(receiver.account_id(), supplier.account_id(), find_key)
    };

    assert!(authenticate(&message, &third).is_ok());
    assert!(authenticate(&unsigned, &author).is_ok() && authenticate(&unsigned, &receiver).is_ok());
    assert!(matches!(authenticate(&unsigned, &third), Err(OperationError::InvalidSignature { .. })));
}

#[test]
fn malformed_operation_is_rejected_with_the_name_of_its_field() {
    let ([mut a1, ..], id) = create_direct_conversation();
    let message = a1.send_text(id, "m", 10);
    let cases = [
        ("counter", alter(&message, |_, placement| placement.counter = 0)),
        ("timestamp", alter(&message, |_, placement| placement.timestamp = u64::MAX)),
        ("previous_counter", alter(&message, |_, placement| placement.previous_counter = u64::MAX)),
        ("action", alter(&message, |payload, _| payload.lane = Lane::Control)),
        ("conversation_id", alter(&message, |payload, _| payload.identity.author = TestDevice::derive_account_id(3))),
        ("conversation_id", alter(&message, |payload, _| payload.direct_peer = None)),
        ("content_hash", Operation { content: Some(Content::from_text("other").encode([0; 16])), ..message.clone() }),
    ];
    for (expected, operation) in cases {
        let result = Operation::decode(operation.encode());
        assert!(matches!(result, Err(OperationError::InvalidField { field, .. }) if field == expected), "{result:?}");
    }
}

#[test]
fn no_single_byte_change_makes_the_engine_panic() {
    let ([mut admin, mut member], id) = create_group(2);
    let message = member.send_text(id, "m", 10);
    admin.receive([&message]);
    let operations = [
        member.publish(id, build_edit(&message, "edited"), 20),
        admin.publish(id, Change::MarkRead, 30),
        admin.publish(id, Change::RemoveMembers(vec![member.account_id()]), 40),
    ];
    let account_id = admin.account_id();
    for encoded in operations.concat().iter().map(Operation::encode) {
        for (index, mask) in (0..encoded.len()).flat_map(|index| [(index, 1), (index, 0x7f)]) {
            let mut bytes = encoded.to_vec();
            bytes[index] ^= mask;
            let operation = Operation::decode(bytes.into())
                .and_then(|decoded| decoded.authenticate(account_id, account_id, |_| None));
            admin.open_history().apply(operation.ok().as_slice()).unwrap();
        }
    }
    admin.take_snapshots();
}

#[test]
fn unknown_control_action_is_no_dependency_of_later_operations() {
    let ([mut admin, mut member], conversation_id) = create_group(2);
    let no_op = build_no_op(&mut member, conversation_id, 10);
    let header = &no_op.header;
    // An empty field 100 of the payload, which is the header's first field and has a length of 1 or 2 bytes.
    let payload = [&header.encoded_payload[..], &[0xa2, 0x06, 0]].concat();
    let payload_end = prost::length_delimiter_len(header.encoded_payload.len()) + 1 + header.encoded_payload.len();
    let mut encoded = vec![0x0a];
    prost::encode_length_delimiter(payload.len(), &mut encoded).unwrap();
    encoded.extend([&payload[..], &header.encoded[payload_end..]].concat());
    let header = Arc::new(Header::decode(encoded.into(), header.signature.clone()).unwrap());
    admin.receive([&Operation { header, ..no_op.clone() }]);

    assert_eq!(export_operations(&mut admin, conversation_id).len(), 2);
    assert_eq!(admin.send_text(conversation_id, "m", 20).header.payload.audience, no_op.header.payload.audience);
}

#[test]
fn only_the_successor_can_claim_the_admin_role() {
    let ([mut admin, mut member], id) = create_group(2);
    let expected = admin.open_history().list_members(id).unwrap();
    let departure = member.publish(id, Change::RemoveMembers(vec![member.account_id()]), 10).remove(0);
    admin
        .receive([&alter(&departure, |payload, _| payload.action = Action::from_promotion(vec![member.account_id()]))]);
    assert_eq!(admin.open_history().list_members(id).unwrap(), expected);
}
