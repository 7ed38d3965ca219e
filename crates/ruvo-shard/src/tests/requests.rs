//! Device lists, incarnations, prekeys and tokens.

use ruvo_protocol::DeviceList;
use ruvo_protocol::wire::{AppendDeviceList, ClaimPrekeys, ErrorCode, GetLinkRecord, PublishPrekeys, PutLinkRecord};

use super::*;
use crate::format::shard_request::Kind;
use crate::format::{RedeemToken, StoreLinkRecord};

pub fn get_error_code(response: Option<response::Kind>) -> Option<ErrorCode> {
    response.map(|kind| match kind {
        response::Kind::Error(error) => error.code(),
        other => panic!("expected success or an error, got {other:?}"),
    })
}

fn claim_prekey(shard: &mut TestShard, account: &TestAccount) -> Bytes {
    let claim = ClaimPrekeys { account_id: account.id().to_bytes(), device_indexes: vec![1] };
    match shard.request(account.build_origin(), Kind::ClaimPrekeys(claim)) {
        Some(response::Kind::ClaimedPrekeys(mut claimed)) => claimed.prekeys.remove(0).prekey.unwrap().key,
        other => panic!("expected prekeys, got {other:?}"),
    }
}

#[test]
fn a_one_time_key_is_issued_once_despite_retries_and_restores() {
    let account = TestAccount::new(1);
    let mut shard = TestShard::new(HashRange::FULL, &[&account]);
    let one_time_keys = vec![build_prekey("first"), build_prekey("second")];
    let publish = Kind::PublishPrekeys(PublishPrekeys { publication_sequence: 1, one_time_keys, fallback_key: None });
    shard.request(account.build_origin(), publish.clone());
    shard.write_checkpoint();

    assert_eq!(claim_prekey(&mut shard, &account), "first");
    shard.request(account.build_origin(), publish.clone());
    assert_eq!(claim_prekey(&mut shard, &account), "second");
    assert_eq!(claim_prekey(&mut shard, &account), "fallback");
    shard.restart();
    shard.shard.apply_epoch(99);
    assert_eq!(get_error_code(shard.request(account.build_origin(), publish)), Some(ErrorCode::Unavailable));
    assert_eq!(claim_prekey(&mut shard, &account), "fallback");
}

#[test]
fn a_replaced_incarnation_can_neither_send_nor_return() {
    let (account, recipient) = (TestAccount::new(1), TestAccount::new(2));
    let mut shard = TestShard::new(HashRange::FULL, &[&account, &recipient]);
    let start = |replaced_incarnation| {
        Kind::StartIncarnation(StartIncarnation { replaced_incarnation, predecessor_incarnation: 0 })
    };
    let new_origin = Origin { incarnation: 8, ..account.build_origin() };
    assert_eq!(get_error_code(shard.request(new_origin.clone(), start(0))), Some(ErrorCode::DeviceSuperseded));
    assert_eq!(shard.request(new_origin, start(INCARNATION)), None);

    assert_eq!(get_error_code(shard.request(account.build_origin(), start(0))), Some(ErrorCode::DeviceSuperseded));
    shard.apply(account.build_send(1, &[&recipient], "from the old copy"));
    assert!(shard.read_bodies(&recipient, 0).unwrap().is_empty());
}

#[test]
fn revocation_during_a_checkpoint_deletes_the_mailbox_and_rejects_sends() {
    [false, true].into_iter().for_each(check_revocation_during_a_checkpoint);
}

fn check_revocation_during_a_checkpoint(uses_runs: bool) {
    let (account, sender) = (TestAccount::new(1), TestAccount::new(2));
    let mut shard = TestShard::new_with_layout(HashRange::FULL, &[&account, &sender], uses_runs);
    shard.apply(sender.build_send(1, &[&account], "message"));
    shard.shard.begin_checkpoint();
    let list = DeviceList::from_verified_entries(account.id(), [&account.first_entry]).unwrap();
    let add_device = Some(build_device_keys(&TestAccount::new(3).key));
    let change = DeviceListChange { add_device, revoke_device_index: 1, ..list.prepare_change(Some(DeviceIndex(1))) };
    let entry = Some(change.sign(|text| account.key.sign(text).to_bytes()));
    let append = Kind::AppendDeviceList(AppendDeviceList { entry, fallback_key: Some(build_prekey("fallback")) });
    assert_eq!(shard.request(account.build_origin(), append.clone()), None);
    assert_eq!(shard.request(account.build_origin(), append), None);
    let write = shard.shard.prepare_checkpoint_write(usize::MAX).unwrap();
    shard.commit(write);
    shard.shard.complete_checkpoint();

    assert!(shard.merge_and_count_envelope_bytes() > 0);
    shard.write_checkpoint();
    assert_eq!(shard.merge_and_count_envelope_bytes(), 0);
    assert_eq!(shard.apply(account.build_send(1, &[&sender], "from the revoked device")), []);
    shard.apply(sender.build_send(2, &[&account], "with the old device list"));
    assert_eq!(shard.build_ack(&sender).results[0].recipients[0].device_list_version, 2);
}

#[test]
fn a_token_serves_one_account_even_after_its_record_is_reclaimed() {
    let (first, second) = (TestAccount::new(1), TestAccount::new(2));
    let mut shard = TestShard::new(HashRange::FULL, &[]);
    let redeem = Kind::RedeemToken(RedeemToken { token_id: vec![5; 16].into(), expires_at_ms: 100 });
    assert_eq!(shard.request(first.build_origin(), redeem.clone()), None);
    assert_eq!(shard.request(first.build_origin(), redeem.clone()), None);
    assert_eq!(get_error_code(shard.request(second.build_origin(), redeem.clone())), Some(ErrorCode::InvalidToken));

    shard.write_checkpoint();
    shard.apply(build_time(100));
    shard.write_checkpoint();
    assert_eq!(shard.shard.state.get(&crate::keys::Table::Token.build_key(&[&[5; 16]])).unwrap(), None);
    assert_eq!(get_error_code(shard.request(second.build_origin(), redeem)), Some(ErrorCode::InvalidToken));
}

#[test]
fn a_node_whose_clock_is_behind_does_not_shorten_the_life_of_a_link_record() {
    let account = TestAccount::new(1);
    let mut shard = TestShard::new(HashRange::FULL, &[&account]);
    let link_id = Bytes::from_static(&[5; 16]);
    let put = Some(PutLinkRecord { link_id: link_id.clone(), record: "record".into() });
    let store = Kind::StoreLinkRecord(StoreLinkRecord { put, node_time_ms: 1, lifetime_ms: 100 });
    let get = Kind::GetLinkRecord(GetLinkRecord { link_id });
    assert_eq!(get_error_code(shard.request(account.build_origin(), store.clone())), Some(ErrorCode::Unavailable));

    shard.apply(build_time(5_000));
    assert_eq!(shard.request(account.build_origin(), store), None);
    shard.apply(build_time(5_099));
    assert_eq!(shard.request(account.build_origin(), get.clone()), Some(response::Kind::Record("record".into())));
    shard.apply(build_time(5_100));
    assert_eq!(get_error_code(shard.request(account.build_origin(), get)), Some(ErrorCode::NotFound));
}
