//! Loads of records that overlap with changes, checkpoints, evictions and new leaders.

use ruvo_protocol::wire::{ClaimPrekeys, GetRecoveryRecord, PutRecoveryRecord};

use super::*;
use crate::RecordPins;

fn put_record(shard: &mut TestShard, account: &TestAccount, record: &'static str) {
    let put = shard_request::Kind::PutRecoveryRecord(PutRecoveryRecord { record: record.into() });
    assert_eq!(shard.request(account.build_origin(), put), None);
}

fn try_get_record(shard: &mut TestShard, account: &TestAccount) -> (Option<response::Kind>, RecordPins) {
    let kind = Some(shard_request::Kind::GetRecoveryRecord(GetRecoveryRecord::default()));
    let request = ShardRequest { origin: Some(account.build_origin()), kind, ..ShardRequest::default() };
    let (response, pins) = shard.shard.try_read(LoadPriority::Request, |shard| shard.answer_query(request)).unwrap();
    (response.and_then(|response| response.kind), pins)
}

/// Returns a shard whose store has the recovery record "old" of `account`, and that has cached nothing.
fn create_cold_shard(account: &TestAccount) -> TestShard {
    let mut shard = TestShard::new(HashRange::FULL, &[account]);
    put_record(&mut shard, account, "old");
    shard.write_checkpoint();
    shard.restart();
    shard
}

fn encode_claim(account: &TestAccount, device_index: u32) -> Bytes {
    let claim = ClaimPrekeys { account_id: account.id().to_bytes(), device_indexes: vec![device_index] };
    let request = ShardRequest { kind: Some(shard_request::Kind::ClaimPrekeys(claim)), ..ShardRequest::default() };
    encode_command(command::Kind::Request(request))
}

#[test]
fn pins_keep_a_loaded_record_in_a_full_cache() {
    let account = TestAccount::new(1);
    let mut shard = create_cold_shard(&account);
    let (response, pins) = try_get_record(&mut shard, &account);
    assert_eq!((response, shard.shard.are_records_loaded(&pins)), (None, false));
    shard.run_record_loads(LoadPriority::Request);
    (0..3).for_each(|_| shard.shard.evict_accounts(usize::MAX));
    assert_eq!(try_get_record(&mut shard, &account).0, Some(response::Kind::Record("old".into())));

    drop(pins);
    (0..3).for_each(|_| shard.shard.evict_accounts(usize::MAX));
    assert_eq!(try_get_record(&mut shard, &account).0, None);
    assert_eq!(shard.shard.take_blocking_read_count(), 0);
}

#[test]
fn late_load_reverts_no_change_that_a_checkpoint_has_stored() {
    for is_replica_replaced in [false, true] {
        let account = TestAccount::new(1);
        let mut shard = create_cold_shard(&account);
        try_get_record(&mut shard, &account);
        let records = shard.shard.start_record_load(LoadPriority::Request, 1).unwrap().run().unwrap();
        put_record(&mut shard, &account, "new");
        shard.write_checkpoint();
        if is_replica_replaced {
            shard.restart();
        }
        let _pins = try_get_record(&mut shard, &account);
        let next_load = shard.shard.start_record_load(LoadPriority::Request, 1);
        shard.shard.complete_record_load(records);
        next_load.into_iter().for_each(|load| shard.shard.complete_record_load(load.run().unwrap()));
        assert_eq!(try_get_record(&mut shard, &account).0, Some(response::Kind::Record("new".into())));
    }
}

#[test]
fn entry_that_replaces_a_prepared_one_is_applied_with_its_own_records() {
    let account = TestAccount::new(1);
    let mut shard = create_cold_shard(&account);
    let (replaced_entry, entry) = (encode_claim(&account, 2), encode_claim(&account, 1));
    assert!(!shard.shard.prepare_entry(1, &replaced_entry).unwrap());
    shard.run_record_loads(LoadPriority::Entry);
    assert!(!shard.shard.prepare_entry(1, &entry).unwrap());
    shard.run_record_loads(LoadPriority::Entry);
    assert!(shard.shard.prepare_entry(1, &entry).unwrap());
    shard.shard.apply_prepared_entry(1, &entry).unwrap();
    let Some(ShardEvent::RequestCompleted { response, .. }) = shard.shard.events.pop() else { panic!("no response") };
    assert!(matches!(response.kind, Some(response::Kind::ClaimedPrekeys(it)) if it.prekeys.len() == 1));
    assert_eq!(shard.shard.take_blocking_read_count(), 0);
}

#[test]
fn record_that_nothing_has_named_is_read_at_once_and_counted() {
    let account = TestAccount::new(1);
    let mut shard = create_cold_shard(&account);
    shard.shard.apply_entry(encode_claim(&account, 1)).unwrap();
    assert_eq!((shard.shard.events.len(), shard.shard.take_blocking_read_count()), (1, 1));
}
