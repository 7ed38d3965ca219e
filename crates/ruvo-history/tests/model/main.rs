//! Compares the engine with a naive model that was written from the specification, without reading the engine.
//!
//! `RUVO_MODEL_SEED_COUNT` sets the number of seeds per test.

mod generator;
mod graph_generator;
mod membership;
mod observer;
mod reference;
mod removal_rules;

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use ruvo_history::testing::TestDevice;
use ruvo_history::{Action, Header, Lane, Operation};

use crate::generator::{Scenario, Shape, list_acceptable};
use crate::graph_generator::generate_graph;
use crate::observer::{Observer, describe_minimal_case, read_outcome, read_served};
use crate::reference::{Model, Outcome};

const DIRECT: Shape = Shape { account_count: 2, operation_count: 25, forgery_probability: 0.0 };
const GROUP: Shape = Shape { account_count: 4, operation_count: 40, forgery_probability: 0.0 };
const FORGED_DIRECT: Shape = Shape { forgery_probability: 0.4, ..DIRECT };
const FORGED_GROUP: Shape = Shape { forgery_probability: 0.2, ..GROUP };

#[test]
fn direct_conversations_match_the_model() {
    list_seeds().for_each(|seed| check_random_orders(seed, DIRECT));
}

#[test]
fn groups_match_the_model() {
    list_seeds().for_each(|seed| check_random_orders(seed, GROUP));
}

#[test]
fn direct_conversations_with_forgeries_match_the_model() {
    list_seeds().for_each(|seed| check_random_orders(seed, FORGED_DIRECT));
}

#[test]
fn groups_with_forgeries_match_the_model() {
    list_seeds().for_each(|seed| check_random_orders(seed, FORGED_GROUP));
}

/// Devices rarely create the operations on which the rules of rank and of leaving differ.
#[test]
fn forged_membership_graphs_match_the_model() {
    list_seeds().for_each(|seed| drop(check_forged_graph(seed, false)));
}

#[test]
fn forged_graphs_with_deletion_notices_match_the_model() {
    let graphs: Vec<_> = list_seeds().map(|seed| check_forged_graph(seed, true)).collect();
    for is_refuted in [false, true] {
        let mut memberships =
            graphs.iter().map(|graph| membership::Membership::new(graph.iter().map(|it| &*it.header)));
        assert!(memberships.any(|it| it.has_claim_after_deletion(is_refuted)), "no claim has is_refuted {is_refuted}");
    }
}

/// Compares the engine with the model after each operation of a random graph, which it returns.
fn check_forged_graph(seed: u64, has_deletions: bool) -> Vec<Operation> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut operations = generate_graph(&mut rng, 3 + seed as u32 % 3, 20, has_deletions);
    let conversation_id = operations[0].header.payload.conversation_id;
    if seed.is_multiple_of(4) {
        operations.shuffle(&mut rng);
    }
    let mut observer = Observer::new(2);
    for end in 1..=operations.len() {
        observer.receive([&operations[end - 1]]);
        let expected = Model::new(observer.device.account_id(), &operations[..end]).compute_outcome();
        let actual = observer.read_outcome(conversation_id);
        assert!(actual == expected, "seed {seed}: {}", describe_minimal_case(2, operations[..end].to_vec()));
    }
    operations
}

#[test]
fn small_cases_match_the_model_in_every_order() {
    for seed in list_seeds().step_by(5) {
        let shape = Shape { account_count: 2 + seed as u32 % 2, operation_count: 6, forgery_probability: 0.1 };
        let scenario = Scenario::generate(seed, shape);
        let operations = list_acceptable(&scenario.operations[..6], scenario.account_ids[0]);
        let expected = Model::new(scenario.account_ids[0], &operations).compute_outcome();
        for order in operations.iter().cloned().permutations(operations.len()).filter(|order| !order.is_empty()) {
            let mut observer = Observer::new(1);
            order.iter().for_each(|operation| observer.receive([operation]));
            let actual = observer.read_outcome(scenario.conversation_id);
            assert!(actual == expected, "seed {seed}: {}", describe_minimal_case(1, order));
        }
    }
}

#[test]
fn authoring_devices_match_the_model() {
    for (seed, shape) in list_seeds().zip([DIRECT, GROUP, FORGED_DIRECT, FORGED_GROUP].into_iter().cycle()) {
        let mut scenario = Scenario::generate(seed, shape);
        for participant in scenario.participants.iter_mut().filter(|participant| !participant.operations.is_empty()) {
            let expected = Model::new(participant.device.account_id(), &participant.operations).compute_outcome();
            let expected = Outcome { conflicting_dots: Default::default(), ..expected };
            assert_eq!(read_outcome(&mut participant.device, scenario.conversation_id), expected, "seed {seed}");
        }
    }
}

#[test]
fn sync_serves_messages_only_to_their_audience() {
    for (seed, shape) in list_seeds().zip([DIRECT, GROUP, FORGED_GROUP].into_iter().cycle()) {
        let scenario = Scenario::generate(seed, shape);
        let operations = list_acceptable(&scenario.operations, scenario.account_ids[0]);
        let mut observer = Observer::new(1);
        observer.receive(&operations);
        let model = Model::new(scenario.account_ids[0], &operations);
        for account_id in (1..=shape.account_count + 1).map(TestDevice::derive_account_id) {
            let served = read_served(&mut observer.device, scenario.conversation_id, account_id);
            for header in operations.iter().map(|operation| &operation.header) {
                let is_served = served.iter().any(|operation| operation.header.encoded == header.encoded);
                // An account that no valid operation added gets nothing, not even what it wrote.
                let is_unspecified =
                    header.payload.lane == Lane::Control || header.payload.identity.author == account_id;
                assert!(
                    is_unspecified || is_served == model.may_read(account_id, header),
                    "seed {seed}: is_served is {is_served} for account {account_id} and {:?}",
                    header.payload
                );
            }
        }
    }
}

#[test]
fn a_third_account_cannot_alter_an_operation() {
    let scenario = Scenario::generate(0, GROUP);
    let (local, supplier) = (scenario.account_ids[0], TestDevice::derive_account_id(9));
    let find_signing_key = |device| Some(TestDevice::derive_signing_key(device).verifying_key().to_bytes());
    for operation in list_acceptable(&scenario.operations, local) {
        assert!(operation.clone().authenticate(local, supplier, find_signing_key).is_ok());
        let mut placement = operation.header.placement.clone();
        placement.timestamp += 1;
        let mut header = Header::new(operation.header.payload.clone(), placement);
        header.signature = operation.header.signature.clone();
        let altered = Operation { header: Arc::new(header), ..operation };
        assert!(altered.authenticate(local, supplier, find_signing_key).is_err());
    }
}

/// An engine that ignores one kind of action must differ in what it shows.
#[test]
fn the_comparison_detects_each_ignored_action() {
    let selectors: [fn(&Action) -> bool; 6] = [
        |action| matches!(action, Action::Message),
        |action| matches!(action, Action::Edit { .. }),
        |action| matches!(action, Action::Delete { .. }),
        |action| matches!(action, Action::MarkRead(_)),
        |action| matches!(action, Action::SetState { .. }),
        |action| matches!(action, Action::ChangeMembers { removals, .. } if !removals.is_empty()),
    ];
    for (index, is_ignored) in selectors.into_iter().enumerate() {
        let is_detected = (0..100).any(|seed| {
            let scenario = Scenario::generate(seed, GROUP);
            let operations = list_acceptable(&scenario.operations, scenario.account_ids[0]);
            let mut observer = Observer::new(1);
            observer.receive(operations.iter().filter(|operation| !is_ignored(&operation.header.payload.action)));
            let actual = observer.read_outcome(scenario.conversation_id);
            let expected = Model::new(scenario.account_ids[0], &operations).compute_outcome();
            (actual.messages, actual.members, actual.registers)
                != (expected.messages, expected.members, expected.registers)
        });
        assert!(is_detected, "selector {index} changes no outcome");
    }
}

fn list_seeds() -> Range<u64> {
    0..std::env::var("RUVO_MODEL_SEED_COUNT")
        .map_or(200, |text| text.parse().expect("RUVO_MODEL_SEED_COUNT is an integer"))
}

/// Applies one set of operations in several orders, with duplicates, stripped content, batches and restarts, and
/// compares the outcome after each batch.
fn check_random_orders(seed: u64, shape: Shape) {
    let Scenario { conversation_id, operations, mut rng, .. } = Scenario::generate(seed, shape);
    let account_number = rng.random_range(1..=shape.account_count);
    let account_id = TestDevice::derive_account_id(account_number);
    let mut deliveries = list_acceptable(&operations, account_id);
    for index in 0..deliveries.len() / 3 {
        let duplicate = deliveries[rng.random_range(0..deliveries.len())].clone();
        deliveries.push(if index % 2 == 0 { duplicate } else { Operation { content: None, ..duplicate } });
    }
    let mut digests = Vec::new();
    for max_batch_size in [1, 6, 100] {
        let mut observer = Observer::new(account_number);
        deliveries.shuffle(&mut rng);
        let mut delivered_count = 0;
        while delivered_count < deliveries.len() {
            let end = deliveries.len().min(delivered_count + rng.random_range(1..=max_batch_size));
            observer.receive(&deliveries[delivered_count..end]);
            delivered_count = end;
            if rng.random_bool(0.2) {
                observer.device.restart();
            }
            let actual = observer.read_outcome(conversation_id);
            let expected = Model::new(account_id, &deliveries[..end]).compute_outcome();
            assert!(
                actual == expected,
                "seed {seed}: {}",
                describe_minimal_case(account_number, deliveries[..end].to_vec())
            );
        }
        digests.push(observer.compute_digest(conversation_id));
    }
    assert!(digests.iter().all_equal(), "seed {seed}: digests {digests:?} depend on the order");
}
