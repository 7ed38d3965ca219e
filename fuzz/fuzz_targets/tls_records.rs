#![no_main]

// These modules are private to the relay, and depend on nothing else in it.
#[path = "../../crates/ruvo-relay/src/transport/tls_differential.rs"]
mod tls_differential;
#[path = "../../crates/ruvo-relay/src/transport/tls_keys.rs"]
mod tls_keys;
#[path = "../../crates/ruvo-relay/src/transport/tls_records.rs"]
mod tls_records;

use ruvo_fuzz::Step;
use tls_differential::{Action, compare_record_layers};

ruvo_fuzz::define_target!(check_tls_records);

fn check_tls_records(steps: &[Step]) {
    compare_record_layers(steps.len(), steps.iter().map(parse_action));
}

/// The channel's lowest three bits select the action, and the next ones are its number.
fn parse_action(step: &Step) -> Action {
    let (number, data) = ((step.channel >> 3) as usize % (1 << 15), step.data.to_vec());
    match step.channel % 8 {
        0 => Action::Record { inner_plaintext: data, padding_bytes: number },
        1 => Action::KeyUpdate { request: data.first().copied().unwrap_or(0) },
        2 => Action::SwitchKey,
        3 => Action::RawBytes(data),
        4 => Action::FlipBit { bit_index: number },
        5 => Action::Deliver { chunk_bytes: number + 1 },
        _ => Action::Answer { plaintext_bytes: number + data.len() },
    }
}
