//! The shard's clock, and what it inherits from the Unix time of feature version 1.

use ruvo_protocol::wire::{ErrorCode, GetLinkRecord, PutLinkRecord};

use super::*;
use crate::format::{AdvanceClock, RedeemToken, StoreLinkRecord};

const TIME_MS: u64 = 1_800_000_000_000;
const DAY_MS: u64 = 86_400_000;
const FUTURE_MS: u64 = TIME_MS + 365 * DAY_MS;

struct Fixture {
    sender: TestAccount,
    recipient: TestAccount,
    shard: TestShard,
}

impl Fixture {
    /// Queues one envelope.
    fn new() -> Self {
        let [sender, recipient] = [1, 2].map(TestAccount::new);
        let mut shard = TestShard::new(HashRange::FULL, &[&sender, &recipient]);
        shard.apply(sender.build_send(1, &[&recipient], "body"));
        Self { sender, recipient, shard }
    }

    fn advance_clock(&mut self, clock_ms: u64, retention_ms: u64, map_version: u64) {
        let reading = AdvanceClock { clock_ms, retention_ms, map_version, ends_period: false };
        self.shard.apply(command::Kind::AdvanceClock(reading));
    }

    fn has_envelope(&mut self) -> bool {
        self.shard.read_bodies(&self.recipient, 0).is_ok()
    }

    fn store_link_record(&mut self, id: u8, node_time_ms: u64) {
        let put = Some(PutLinkRecord { link_id: vec![id; 16].into(), record: "record".into() });
        let store = StoreLinkRecord { put, node_time_ms, lifetime_ms: DAY_MS };
        assert_eq!(self.shard.request(self.sender.build_origin(), shard_request::Kind::StoreLinkRecord(store)), None);
    }

    fn has_link_record(&mut self, id: u8) -> bool {
        let get = shard_request::Kind::GetLinkRecord(GetLinkRecord { link_id: vec![id; 16].into() });
        matches!(self.shard.request(Origin::default(), get), Some(response::Kind::Record(_)))
    }

    fn redeem_token(&mut self, origin: Origin) -> Option<ErrorCode> {
        let redeem = RedeemToken { token_id: vec![9; 16].into(), expires_at_ms: TIME_MS + DAY_MS };
        match self.shard.request(origin, shard_request::Kind::RedeemToken(redeem))? {
            response::Kind::Error(error) => Some(error.code()),
            other => panic!("expected an error, got {other:?}"),
        }
    }
}

#[test]
fn the_clock_repairs_a_stored_future_time() {
    let mut fixture = Fixture::new();
    fixture.shard.apply(build_time(TIME_MS));
    fixture.store_link_record(1, TIME_MS);
    fixture.shard.apply(build_time(FUTURE_MS));
    fixture.shard.apply(fixture.sender.build_send(2, &[&fixture.recipient], "dated in the future"));
    fixture.shard.apply(build_time(FUTURE_MS));
    assert_eq!(fixture.redeem_token(fixture.sender.build_origin()), Some(ErrorCode::InvalidToken));

    let clock_ms = fixture.shard.shard.compute_first_clock_ms(TIME_MS);
    fixture.advance_clock(clock_ms, RETENTION_MS, 0);
    assert!(!fixture.has_link_record(1), "another replica may have reclaimed it");
    assert_eq!(fixture.redeem_token(fixture.sender.build_origin()), None);
    fixture.store_link_record(2, TIME_MS);
    for _ in 0..2 {
        fixture.shard.write_checkpoint();
    }
    assert!(fixture.has_link_record(2));
    assert!(fixture.shard.read_bodies(&fixture.recipient, 1).is_ok());
    fixture.advance_clock(clock_ms + 2 * RETENTION_MS, RETENTION_MS, 0);
    assert!(fixture.shard.read_bodies(&fixture.recipient, 1).is_err());
}

#[test]
fn a_wrong_clock_during_the_upgrade_expires_nothing() {
    for wall_time_ms in [0, FUTURE_MS] {
        let mut fixture = Fixture::new();
        fixture.shard.apply(build_time(TIME_MS));
        let clock_ms = fixture.shard.shard.compute_first_clock_ms(wall_time_ms);
        fixture.advance_clock(clock_ms, RETENTION_MS, 0);
        fixture.shard.apply(build_time(FUTURE_MS));
        fixture.advance_clock(clock_ms + RETENTION_MS - 1, RETENTION_MS, 0);
        assert!(fixture.has_envelope());
        fixture.advance_clock(clock_ms + 2 * RETENTION_MS, RETENTION_MS, 0);
        assert!(!fixture.has_envelope());
    }
}

#[test]
fn a_link_record_ages_with_the_clock_and_a_token_stays_used() {
    let mut fixture = Fixture::new();
    fixture.advance_clock(TIME_MS, RETENTION_MS, 0);
    for (id, node_time_ms) in [(1, 0), (2, FUTURE_MS)] {
        fixture.store_link_record(id, node_time_ms);
    }
    assert_eq!(fixture.redeem_token(fixture.sender.build_origin()), None);
    for (age_ms, expected) in [(DAY_MS, true), (2 * DAY_MS, false)] {
        fixture.advance_clock(TIME_MS + age_ms, RETENTION_MS, 0);
        fixture.shard.write_checkpoint();
        assert_eq!([1, 2].map(|id| fixture.has_link_record(id)), [expected; 2]);
    }
    fixture.shard.write_checkpoint();
    assert_eq!(fixture.redeem_token(fixture.recipient.build_origin()), Some(ErrorCode::InvalidToken));
}

#[test]
fn only_a_later_map_changes_the_retention() {
    let mut fixture = Fixture::new();
    fixture.advance_clock(TIME_MS, 30 * DAY_MS, 5);
    for (map_version, expected) in [(4, true), (5, true), (6, false)] {
        fixture.advance_clock(TIME_MS + DAY_MS, RETENTION_MS, map_version);
        assert_eq!(fixture.has_envelope(), expected);
    }
}

#[test]
fn frequent_readings_expire_an_envelope_within_two_percent() {
    const READING_COUNT: u64 = 2_000;
    let mut fixture = Fixture::new();
    let interval_ms = 30 * DAY_MS / READING_COUNT;
    for index in 0..2 * READING_COUNT {
        fixture.advance_clock(TIME_MS + index * interval_ms, 30 * DAY_MS, 0);
        fixture.shard.apply(fixture.sender.build_send(index + 2, &[&fixture.recipient], "body"));
    }
    let expired_count = fixture.shard.shard.count_expired_envelopes(fixture.recipient.device).unwrap();
    assert!((READING_COUNT * 98 / 100..=READING_COUNT).contains(&expired_count), "{expired_count} expired");
}

#[test]
fn lowered_retention_expires_no_envelope_early_and_none_later_than_a_hundredth_of_it() {
    let mut fixture = Fixture::new();
    let advance_clock = |fixture: &mut Fixture, clock_ms, retention_ms, map_version| {
        let reading = AdvanceClock { clock_ms, retention_ms, map_version, ends_period: true };
        fixture.shard.apply(command::Kind::AdvanceClock(reading));
    };
    // The envelopes are a second apart, and the last one has the age 0.
    let (envelope_count, now_ms) = (20_000, TIME_MS + 20_000 * 1_000);
    advance_clock(&mut fixture, TIME_MS + 1_000, 30 * DAY_MS, 1);
    for sequence in 2..=envelope_count {
        fixture.shard.apply(fixture.sender.build_send(sequence, &[&fixture.recipient], "body"));
        advance_clock(&mut fixture, TIME_MS + sequence * 1_000, 30 * DAY_MS, 1);
    }
    assert!(fixture.shard.shard.retention.period_ends.len() < 1_200);
    for (map_version, retention_s) in (2..).zip([15_000, 7_200, 3_600, 600, 20]) {
        advance_clock(&mut fixture, now_ms, retention_s * 1_000, map_version);
        let resync = fixture.shard.read_bodies(&fixture.recipient, 0).unwrap_err();
        let oldest_age_s = envelope_count - resync.resume_cursor.unwrap().sequence - 1;
        assert!(
            (retention_s..=retention_s + retention_s / 100).contains(&oldest_age_s),
            "{retention_s}: {oldest_age_s}"
        );
    }
}
