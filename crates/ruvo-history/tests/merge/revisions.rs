//! A message or a register with many revisions resolves as if each change had read all of them.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use ruvo_history::{Action, Operation, StateScope};

use super::*;

/// Returns the texts, the value and the digest.
fn describe_conversation(device: &mut TestDevice, id: ConversationId) -> impl PartialEq + std::fmt::Debug + use<> {
    let (texts, mut history) = (device.read_texts(id), device.open_history());
    (texts, history.get_state(id, StateScope::Conversation, "key").unwrap(), history.compute_digest(id).unwrap())
}

/// Returns a new device that has resolved `operations` in one batch, and so without a checkpoint.
fn receive_batch(operations: &[Operation]) -> TestDevice {
    let mut device = TestDevice::new(2, 9);
    device.receive(operations);
    device
}

#[test]
fn late_concurrent_repeated_and_undone_revisions_give_the_result_of_one_batch() {
    (0..24).into_par_iter().for_each(|seed| {
        let (mut rng, mut authors) = (StdRng::seed_from_u64(seed), [1, 2].map(|index| TestDevice::new(1, index)));
        let mut reader = TestDevice::new(2, 1);
        let (id, mut operations) = authors[0].publish_draft(Draft::OpenDirect { peer: reader.account_id() }, 1);
        operations.push(authors[0].send_text(id, "original", 2));
        let message_id = operations.last().unwrap().header.payload.identity.id;
        deliver(&operations, [&mut authors[1], &mut reader]);
        let (mut received, mut delayed) = (operations.clone(), Vec::new());
        for step in 0..150 {
            let (index, time_ms, text) = (usize::from(rng.random_ratio(1, 4)), 100 + step * 2 / 3, step.to_string());
            let change = match rng.random() {
                true => Change::Edit { message_id, content: Content::from_text(&text) },
                false => Change::SetState { scope: StateScope::Conversation, key: "key".into(), value: text.into() },
            };
            let wall_time_ms = if rng.random_ratio(1, 12) { rng.random_range(3..time_ms + 20) } else { time_ms };
            let author = &mut authors[index];
            let handle = author.create(Draft::Change { conversation_id: id, change }, wall_time_ms).unwrap().handles[0];
            match rng.random_range(0..16) {
                0 => _ = author.open_history().replace_with_no_op(handle).unwrap(),
                1 => {
                    // The relay refuses it.
                    author.seal(handle, time_ms);
                    author.open_history().replace_with_no_op(handle).unwrap();
                }
                2 => {
                    delayed.push(author.seal(handle, time_ms).operation);
                    operations.extend(delayed.last().cloned());
                    author.local_device.incarnation += 1;
                    author.open_history().reissue(handle).unwrap();
                }
                _ => {}
            }
            let operation = author.seal(handle, time_ms).operation;
            operations.push(operation.clone());
            if rng.random_ratio(1, 3) {
                authors.iter_mut().for_each(|author| _ = author.receive(&operations));
                let expected = describe_conversation(&mut receive_batch(&operations), id);
                authors.iter_mut().for_each(|author| {
                    assert_eq!(describe_conversation(author, id), expected, "seed {seed}, step {step}")
                });
            }
            delayed.push(operation);
            let count = if rng.random_ratio(1, 8) { 0 } else { rng.random_range(1..=2).min(delayed.len()) };
            for operation in delayed.split_off(delayed.len() - count).into_iter().rev() {
                reader.receive([&operation]);
                received.push(operation);
                let expected = describe_conversation(&mut receive_batch(&received), id);
                assert_eq!(describe_conversation(&mut reader, id), expected, "seed {seed}, step {step}");
            }
        }
        assert!(operations.iter().any(|operation| operation.header.payload.action == Action::NoOp));
    });
}
