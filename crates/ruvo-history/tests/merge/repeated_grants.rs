//! Accounts with thousands of grants, which redundant adds give them.

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use ruvo_history::testing::EVALUATED_OPERATION_COUNT;
use ruvo_history::{Action, Header, Removal, Role};

use super::*;

/// Returns an operation by the author of `creation` for each of `actions`. Each has only the creation in its view.
fn build_concurrent_changes(creation: &Operation, actions: impl Iterator<Item = Action>) -> Vec<Operation> {
    let (creation_id, mut rng) = (creation.header.compute_membership_id(), StdRng::seed_from_u64(0));
    let build_change = |(counter, action)| {
        let (mut payload, mut placement) = (creation.header.payload.clone(), creation.header.placement.clone());
        (payload.audience, payload.authorization) = (vec![vec![creation_id]], vec![creation_id]);
        (payload.identity.id, payload.action) = (OperationId::generate(counter, &mut rng), action);
        (placement.counter, placement.previous_counter) = (counter, counter - 1);
        Operation { header: Arc::new(Header::new(payload, placement).sign(|_| [0; 64])), content: None }
    };
    (2..).zip(actions).map(build_change).collect()
}

fn build_add(account_id: AccountId) -> Action {
    let add_members = vec![account_id];
    Action::ChangeMembers { add_members, add_admins: Vec::new(), removals: Vec::new(), is_provisional: false }
}

/// Linking each removal to each grant again for each claim would take 4 × 10^10 steps.
#[test]
fn invalid_claims_beside_thousands_of_grants_and_removals_are_evaluated() {
    let ([mut admin, mut member], id) = create_group(2);
    let removal = Removal { account_id: member.account_id(), role: Role::Member, grants: Vec::new() };
    let actions = std::iter::repeat_n(build_add(member.account_id()), 1_000)
        .chain(std::iter::repeat_n(Action::from_removals(vec![removal; 5_000], false), 2))
        .chain(std::iter::repeat_n(Action::from_promotion(vec![admin.account_id()]), 2_000));
    member.receive(&build_concurrent_changes(&export_operations(&mut admin, id)[0], actions));
    assert_eq!(list_members(&mut member, id), [0, 1]);
}

/// A known bug: see `journal/membership-claims-cost.md`.
#[test]
#[should_panic(expected = "each claim evaluates all of its ancestors")]
fn chain_of_adds_and_invalid_claims_is_evaluated_with_linear_work() {
    const OPERATION_COUNT: usize = 400;
    let ([mut admin, mut member], id) = create_group(2);
    let actions = [build_add(member.account_id()), Action::from_promotion(vec![admin.account_id()])];
    let creation = export_operations(&mut admin, id).remove(0);
    let mut operations = build_concurrent_changes(&creation, actions.into_iter().cycle().take(OPERATION_COUNT));
    let mut parent_id = creation.header.compute_membership_id();
    for operation in &mut operations {
        let (mut payload, placement) = (operation.header.payload.clone(), operation.header.placement.clone());
        payload.audience = vec![vec![parent_id]];
        operation.header = Arc::new(Header::new(payload, placement).sign(|_| [0; 64]));
        parent_id = operation.header.compute_membership_id();
    }
    EVALUATED_OPERATION_COUNT.set(0);
    member.receive(&operations);
    assert_eq!(list_members(&mut member, id), [0, 1]);
    let count = EVALUATED_OPERATION_COUNT.get();
    assert!(count <= 8 * OPERATION_COUNT, "each claim evaluates all of its ancestors: {count} operations in all");
}
