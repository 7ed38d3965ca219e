//! Seeded graphs of membership operations that name real grants, but otherwise ignore the rules of authorship.

use std::sync::Arc;

use ed25519_dalek::Signer;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use ruvo_history::testing::TestDevice;
use ruvo_history::{Action, Draft, Header, MembershipId, Operation, OperationId, Payload, Placement, Removal, Role};
use ruvo_protocol::AccountId;

use crate::membership::{Membership, gives_role};

const ROLES: [Role; 2] = [Role::Member, Role::Admin];

/// Returns a group's creation and `operation_count - 1` changes of members, each after its parents.
pub fn generate_graph(
    rng: &mut StdRng,
    account_count: u32,
    operation_count: usize,
    has_deletions: bool,
) -> Vec<Operation> {
    let account_ids: Vec<_> = (1..=account_count).map(TestDevice::derive_account_id).collect();
    let mut creator = TestDevice::new(1, 1);
    let (_, mut operations) = creator.publish_draft(Draft::CreateGroup { members: account_ids[1..3].to_vec() }, 1_000);
    let recent_head_probability = rng.random_range(0.3..1.0);
    while operations.len() < operation_count {
        let [author, subject] = [(); 2].map(|()| account_ids[rng.random_range(0..account_ids.len())]);
        let mut heads = vec![operations.choose(rng).expect("the creation exists").header.compute_membership_id()];
        if rng.random_bool(recent_head_probability) {
            heads.extend(operations.last().map(|operation| operation.header.compute_membership_id()));
        }
        let authorization = ROLES.iter().flat_map(|&role| choose_grants(rng, &operations, author, role)).collect();
        let creation = &operations[0].header;
        let mut payload = Payload {
            audience: vec![normalize_ids(heads)],
            authorization: normalize_ids(authorization),
            action: choose_action(rng, &operations, subject),
            ..creation.payload.clone()
        };
        if has_deletions && rng.random_bool(0.05) {
            let removals = choose_removals(rng, &operations, subject, &ROLES);
            (payload.action, payload.authorization) = (Action::from_removals(removals, true), Vec::new());
        } else if has_deletions && rng.random_bool(0.3) {
            payload.action = Action::from_promotion(vec![author]);
        }
        payload.identity.author = author;
        payload.identity.id = OperationId::generate(1_000, rng);
        let placement = Placement { incarnation: operations.len() as u64, ..creation.placement.clone() };
        let header = Header::new(payload, placement);
        let signing_key = TestDevice::derive_signing_key(header.device());
        let header = Arc::new(header.sign(|text| signing_key.sign(text).to_bytes()));
        let headers = operations.iter().map(|operation| &*operation.header).chain([&*header]);
        // Most invalid operations are discarded, so that a graph has several ranks of admins.
        if Membership::new(headers).contains_valid(header.compute_membership_id()) || rng.random_bool(0.1) {
            operations.extend(Operation::decode(Operation { header, content: None }.encode()).ok());
        }
    }
    operations
}

fn choose_action(rng: &mut StdRng, operations: &[Operation], account_id: AccountId) -> Action {
    let roles = [&ROLES[..], &ROLES[..1], &ROLES[1..]][rng.random_range(0..3)];
    if rng.random_bool(0.6) {
        let list_added = |role| if roles.contains(&role) { vec![account_id] } else { Vec::new() };
        let [add_members, add_admins] = ROLES.map(list_added);
        return Action::ChangeMembers { add_members, add_admins, removals: Vec::new(), is_provisional: false };
    }
    Action::from_removals(choose_removals(rng, operations, account_id, roles), rng.random_bool(0.3))
}

fn choose_removals(rng: &mut StdRng, operations: &[Operation], account_id: AccountId, roles: &[Role]) -> Vec<Removal> {
    (roles.iter())
        .map(|&role| Removal { account_id, role, grants: choose_grants(rng, operations, account_id, role) })
        .collect()
}

/// Returns up to 3 of the operations that list `account_id` for `role`.
fn choose_grants(rng: &mut StdRng, operations: &[Operation], account_id: AccountId, role: Role) -> Vec<MembershipId> {
    let headers = operations.iter().map(|operation| &operation.header);
    let ids: Vec<_> = headers
        .filter(|header| gives_role(&header.payload, account_id, role))
        .map(|header| header.compute_membership_id())
        .collect();
    normalize_ids((0..rng.random_range(1..=3)).filter_map(|_| ids.choose(rng).copied()).collect())
}

fn normalize_ids(mut ids: Vec<MembershipId>) -> Vec<MembershipId> {
    ids.sort();
    ids.dedup();
    ids
}
