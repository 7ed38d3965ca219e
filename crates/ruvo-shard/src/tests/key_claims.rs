//! The limit on one account's claims of one-time keys.

use ruvo_protocol::wire::{ClaimPrekeys, PublishPrekeys};

use super::*;
use crate::format::shard_request::Kind;

fn publish_keys(shard: &mut TestShard, owner: &TestAccount, publication_sequence: u64, key_count: usize) {
    let one_time_keys = vec![build_prekey("one-time"); key_count];
    let publish = PublishPrekeys { publication_sequence, one_time_keys, fallback_key: None };
    assert_eq!(shard.request(owner.build_origin(), Kind::PublishPrekeys(publish)), None);
}

/// Makes 30 claims, and returns the number of one-time keys among their results.
fn count_claimed_keys(shard: &mut TestShard, claimant: &TestAccount, owner: &TestAccount) -> usize {
    let claim = Kind::ClaimPrekeys(ClaimPrekeys { account_id: owner.id().to_bytes(), device_indexes: vec![1] });
    let is_one_time_key = |_: &usize| match shard.request(claimant.build_origin(), claim.clone()) {
        Some(response::Kind::ClaimedPrekeys(claimed)) => !claimed.prekeys[0].is_fallback,
        other => panic!("expected a prekey, got {other:?}"),
    };
    (0..30).filter(is_one_time_key).count()
}

#[test]
fn one_account_cannot_claim_all_one_time_keys_of_another() {
    let [owner, first, second] = [1, 2, 3].map(TestAccount::new);
    let mut shard = TestShard::new(HashRange::FULL, &[&owner, &first, &second]);
    publish_keys(&mut shard, &owner, 1, 20);
    assert_eq!(count_claimed_keys(&mut shard, &first, &owner), 5);
    shard.write_checkpoint();
    shard.restart();
    assert_eq!([&first, &second].map(|claimant| count_claimed_keys(&mut shard, claimant, &owner)), [0, 1]);

    publish_keys(&mut shard, &owner, 2, 1);
    assert_eq!([&first, &owner].map(|claimant| count_claimed_keys(&mut shard, claimant, &owner)), [1, 14]);
}
