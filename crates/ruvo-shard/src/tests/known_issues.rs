//! Open bugs. Each test asserts the promise, and is expected to fail. See `journal/open-relay-bugs.md`.

use ruvo_protocol::wire::ErrorCode;

use super::requests::get_error_code;
use super::*;
use crate::format::shard_request::Kind;
use crate::format::{AdvanceClock, RedeemToken};

const TIME_MS: u64 = 1_800_000_000_000;
const DAY_MS: u64 = 86_400_000;

#[test]
#[should_panic(expected = "the token served a second account")]
fn token_that_was_used_before_the_upgrade_stays_used_after_a_clock_jump() {
    let [first, second] = [1, 2].map(TestAccount::new);
    let mut shard = TestShard::new(HashRange::FULL, &[]);
    let redeem = Kind::RedeemToken(RedeemToken { token_id: vec![5; 16].into(), expires_at_ms: TIME_MS + DAY_MS });
    assert_eq!(shard.request(first.build_origin(), redeem.clone()), None);
    shard.write_checkpoint();
    shard.apply(build_time(TIME_MS + 365 * DAY_MS));
    shard.write_checkpoint();
    let clock_ms = shard.shard.compute_first_clock_ms(TIME_MS);
    shard.apply(command::Kind::AdvanceClock(AdvanceClock {
        clock_ms,
        retention_ms: RETENTION_MS,
        ..AdvanceClock::default()
    }));
    let error_code = get_error_code(shard.request(second.build_origin(), redeem));
    assert_eq!(error_code, Some(ErrorCode::InvalidToken), "the token served a second account");
}

#[test]
#[should_panic(expected = "an envelope outlived the lowered retention")]
fn lowered_retention_applies_to_the_envelopes_from_before_the_upgrade_is_finalized() {
    let [sender, recipient] = [1, 2].map(TestAccount::new);
    let mut shard = TestShard::new(HashRange::FULL, &[&sender, &recipient]);
    let build_clock = |elapsed_s: u64, retention_ms, map_version| {
        let clock_ms = TIME_MS + elapsed_s * 1_000;
        command::Kind::AdvanceClock(AdvanceClock { clock_ms, retention_ms, map_version, ends_period: false })
    };
    for (send_sequence, elapsed_s) in [(1, 0), (2, 60)] {
        shard.apply(sender.build_send(send_sequence, &[&recipient], "body"));
        shard.apply(build_clock(elapsed_s, 30 * DAY_MS, 1));
    }
    shard.apply(build_clock(3_600, 60_000, 2));
    shard.apply(build_clock(3_630, 60_000, 2));
    assert!(shard.read_bodies(&recipient, 0).is_err());
    assert!(shard.read_bodies(&recipient, 1).is_err(), "an envelope outlived the lowered retention");
}
