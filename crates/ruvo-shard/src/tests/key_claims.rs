//! Claims of one-time keys: their limit, what they rewrite, and batches.

use ruvo_protocol::wire::{ClaimPrekeys, ErrorCode, GetDeviceList, PublishPrekeys, Request, RequestBatch, request};

use super::*;
use crate::format::shard_request::Kind;
use crate::keys::Table;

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

#[test]
fn claims_of_any_feature_version_return_each_key_once_and_rewrite_the_list_only_before_version_4() {
    let owner = TestAccount::new(1);
    let mut shard = TestShard::new(HashRange::FULL, &[&owner]);
    let publish = |shard: &mut TestShard, publication_sequence, keys: &[&'static str]| {
        let one_time_keys = keys.iter().map(|key| build_prekey(key)).collect();
        let publish = PublishPrekeys { publication_sequence, one_time_keys, fallback_key: None };
        assert_eq!(shard.request(owner.build_origin(), Kind::PublishPrekeys(publish)), None);
    };
    let claim_key = |shard: &mut TestShard, feature_version| {
        shard.write_checkpoint();
        let kind =
            Some(Kind::ClaimPrekeys(ClaimPrekeys { account_id: owner.id().to_bytes(), device_indexes: vec![1] }));
        let request =
            ShardRequest { origin: Some(owner.build_origin()), kind, feature_version, ..ShardRequest::default() };
        let Some(ShardEvent::RequestCompleted { response, .. }) = shard.apply(command::Kind::Request(request)).pop()
        else {
            panic!("the claim has no response")
        };
        let Some(response::Kind::ClaimedPrekeys(mut claimed)) = response.kind else { panic!("the claim has failed") };
        let is_rewritten =
            shard.shard.records.find_change(&Table::OneTimeKeys.build_device_key(owner.device)).is_some();
        (claimed.prekeys.remove(0).prekey.unwrap().key, is_rewritten)
    };
    publish(&mut shard, 1, &["a", "b", "c", "d"]);
    assert_eq!(
        [4, 3, 4].map(|it| claim_key(&mut shard, it)),
        [("a".into(), false), ("b".into(), true), ("c".into(), false)]
    );
    publish(&mut shard, 2, &["e"]);
    assert_eq!([4; 3].map(|it| claim_key(&mut shard, it).0), ["d", "e", "fallback"]);
}

#[test]
fn each_request_of_a_batch_has_its_own_result() {
    let range = HashRange { first: 0, last: u64::MAX / 2 };
    let [owner, unknown] = [0, 1].map(|index| TestAccount::find_in_range(range, index));
    let foreign = TestAccount::find_in_range(HashRange { first: range.last + 1, last: u64::MAX }, 0);
    let mut shard = TestShard::new(range, &[&owner]);
    let build_claim: fn(Bytes) -> _ =
        |account_id| request::Kind::ClaimPrekeys(ClaimPrekeys { account_id, device_indexes: vec![1] });
    let build_query: fn(Bytes) -> _ =
        |account_id| request::Kind::GetDeviceList(GetDeviceList { account_id, known_version: 0 });
    for [build_kind, build_other_kind] in [[build_claim, build_query], [build_query, build_claim]] {
        let kinds = [&owner, &unknown, &foreign].map(|account| build_kind(account.id().to_bytes()));
        let kinds = kinds.into_iter().chain([build_other_kind(owner.id().to_bytes())]);
        let requests = (1..).zip(kinds).map(|(request_id, kind)| Request { request_id, kind: Some(kind) }).collect();
        let Some(response::Kind::Batch(batch)) =
            shard.request(owner.build_origin(), Kind::Batch(RequestBatch { requests }))
        else {
            panic!("the batch has failed")
        };
        let codes = batch.responses.iter().map(|response| match &response.kind {
            Some(response::Kind::Error(error)) => (response.request_id, Some(error.code())),
            _ => (response.request_id, None),
        });
        let expected_codes =
            [None, Some(ErrorCode::UnknownAccount), Some(ErrorCode::Unavailable), Some(ErrorCode::Malformed)];
        assert_eq!(Vec::from_iter(codes), Vec::from_iter((1..).zip(expected_codes)));
    }
}
