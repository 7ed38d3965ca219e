//! Stored values that decode, but that no checkpoint writes.

use ruvo_storage::{StorageError, split_value_header, write_value_header};

use super::*;
use crate::chunks::build_chunk_key;
use crate::format::{AccountRecord, ChunkHeader, ForwardItem, OutboxRecord, ProgressRecord, ShardRecord};
use crate::keys::Table;
use crate::recipients::encode_recipients;

const RANGE: HashRange = HashRange { first: 0, last: u64::MAX };

/// Stores one envelope for `TestAccount::new(1)`, edits the value at `key` or its header, and reads the mailbox after a restart.
fn read_with_edited_value<M: Message + Default>(key: Vec<u8>, edit: impl FnOnce(&mut M)) -> Result<(), StorageError> {
    let (recipient, sender) = (TestAccount::new(1), TestAccount::new(2));
    let mut fixture = TestShard::new_chunked(RANGE, &[&recipient, &sender]);
    fixture.apply(sender.build_send(1, &[&recipient], "body"));
    fixture.write_checkpoint();
    let state = fixture.shard.state.clone();
    let (header, rest) = split_value_header(state.get(&key)?.unwrap_or_default());
    let mut message = M::decode(if header.is_empty() { &rest[..] } else { &header[..] }).unwrap();
    edit(&mut message);
    let mut value = Vec::new();
    if header.is_empty() {
        message.encode_raw(&mut value);
    } else {
        write_value_header(&mut value, |output| message.encode_raw(output));
        value.extend_from_slice(&rest);
    }
    fixture.store.commit(state.build_batch(Box::new(move |_, writer| {
        writer.put(&key, value);
        Ok(())
    }))?)?;

    let mut shard = Shard::load(RANGE, state, ShardOptions { account_cache_capacity: 0 })?;
    let mut reader = shard.open_reader(recipient.device, CLUSTER_ID, None)?.unwrap();
    shard.read_mailbox(&mut reader, None, |_| true)?;
    let page = shard.prepare_page_read(&reader, 1).run()?;
    shard.read_mailbox(&mut reader, Some(page), |_| true).map(drop)
}

#[test]
fn inconsistent_values_are_errors() {
    let device = TestAccount::new(1).device;
    let account_key = Table::Account.build_account_key(device.account_id);
    assert!(read_with_edited_value(account_key.clone(), |_: &mut AccountRecord| {}).is_ok());
    let results = [
        read_with_edited_value(Table::Outbox.build_number_key(HashRange::FULL, 1), |_: &mut OutboxRecord| {}),
        read_with_edited_value(Table::Shard.build_shard_key(HashRange::FULL, &[]), |record: &mut ShardRecord| {
            record.progress = vec![ProgressRecord::default(); 2];
        }),
        read_with_edited_value(account_key, |record: &mut AccountRecord| {
            record.devices[0].mailbox.as_mut().unwrap().trimmed_sequence = 2;
        }),
        read_with_edited_value(build_chunk_key(device, 1), |header: &mut ChunkHeader| header.periods.clear()),
    ];
    assert!(results.iter().all(Result::is_err), "{results:?}");
}

#[test]
fn repeated_outbox_position_is_an_error() {
    let recipients = encode_recipients(&[Recipient { account_id: vec![0; 16].into(), ..Recipient::default() }]);
    let item = ForwardItem { position: 1, recipients, ..ForwardItem::default() };
    let record = OutboxRecord { item: Some(item), ..OutboxRecord::default() };
    assert!(
        crate::Outbox::load(
            1,
            &[ProgressRecord { last_hash: u64::MAX, ..ProgressRecord::default() }],
            vec![record.clone()]
        )
        .is_ok()
    );
    assert!(
        crate::Outbox::load(1, &[ProgressRecord { last_hash: u64::MAX, ..ProgressRecord::default() }], vec![record; 2])
            .is_err()
    );
}

/// The marker's resync would name a cursor beyond the mailbox, whose own resync leads back to the marker.
#[test]
fn marker_beyond_the_mailbox_is_an_error() {
    let (recipient, sender) = (TestAccount::new(1), TestAccount::new(2));
    let mut fixture = TestShard::new_chunked(RANGE, &[&recipient, &sender]);
    fixture.apply(sender.build_send(1, &[&recipient], "body"));
    fixture.write_checkpoint();
    let mut marker = Vec::new();
    write_value_header(&mut marker, |_| ());
    let batch = fixture.shard.state.build_batch(Box::new(move |_, writer| {
        writer.delete(&build_chunk_key(recipient.device, 1));
        writer.put(&build_chunk_key(recipient.device, 2), marker);
        Ok(())
    }));
    fixture.store.commit(batch.unwrap()).unwrap();
    let result = fixture.shard.count_expired_envelopes(recipient.device);
    assert!(matches!(result, Err(StorageError::Corrupt { .. })), "{result:?}");
}
