//! `PeekEnvelope`.

use ruvo_protocol::wire::{DeviceHeader, ErrorCode, PeekEnvelope, PeekedEnvelopes};

use super::*;
use crate::PeekStatus;

/// The header, if any, and the start of the body are the send's sequence.
fn send_envelope(
    shard: &mut TestShard,
    sender: &TestAccount,
    sequence: u64,
    recipient: &TestAccount,
    has_header: bool,
) {
    let header = DeviceHeader { device_index: 1, header: sequence.to_string().into() };
    let headers = Vec::from_iter(has_header.then_some(header));
    let send = Send {
        send_sequence: sequence,
        send_id: sequence,
        previous_send_id: sequence - 1,
        recipients: vec![Recipient { account_id: recipient.id().to_bytes(), headers, ..Recipient::default() }],
        body: format!("{sequence:<4000}").into(),
        ..Send::default()
    };
    shard.apply(command::Kind::AcceptSend(prepare_send(sender.build_origin(), send)));
}

fn peek(shard: &mut TestShard, account: &TestAccount, sequence: u64) -> Result<Vec<String>, ErrorCode> {
    run_peek(shard, account, PeekEnvelope { sequence, ..PeekEnvelope::default() })
}

fn complete_peek(
    shard: &mut TestShard,
    account: &TestAccount,
    request: PeekEnvelope,
) -> Result<PeekedEnvelopes, ErrorCode> {
    let (mut peek, mut page) = (shard.shard.start_peek(account.device, request), None);
    loop {
        match shard.shard.advance_peek(&mut peek, page.take()).unwrap() {
            PeekStatus::PageRequired(read) => page = Some(read.run().unwrap()),
            PeekStatus::Completed(result) => return result.map_err(|error| error.code()),
        }
    }
}

/// Returns each envelope as its header and its body, with a slash between them.
fn run_peek(shard: &mut TestShard, account: &TestAccount, request: PeekEnvelope) -> Result<Vec<String>, ErrorCode> {
    let envelopes = complete_peek(shard, account, request)?.envelopes;
    let format_parts = |parts: [&[u8]; 3]| String::from_utf8(parts.concat()).unwrap().trim_end().to_owned();
    Ok(envelopes.iter().map(|envelope| format_parts([&envelope.header, b"/", &envelope.body])).collect())
}

#[test]
fn peek_returns_the_senders_earlier_headers_from_the_store_and_from_memory() {
    let [sender, other, recipient] = [1, 2, 3].map(TestAccount::new);
    let mut shard = TestShard::new(HashRange::FULL, &[&sender, &other, &recipient]);
    send_envelope(&mut shard, &other, 1, &recipient, true);
    for sequence in 1..=300 {
        send_envelope(&mut shard, &sender, sequence, &recipient, [1, 100, 290].contains(&sequence));
        if sequence == 280 {
            shard.write_checkpoint();
        }
    }
    assert_eq!(peek(&mut shard, &recipient, 1).unwrap(), ["1/1"]);
    assert_eq!(peek(&mut shard, &recipient, 258).unwrap(), ["1/", "100/", "/257"]);
    assert_eq!(peek(&mut shard, &recipient, 301).unwrap(), ["100/", "290/", "/300"]);
    assert_eq!(shard.read_bodies(&recipient, 0).unwrap().len(), 301);

    shard.apply(recipient.build_trim(200));
    assert_eq!(peek(&mut shard, &recipient, 201).unwrap(), ["/200"]);
    for sequence in [0, 200, 302, u64::MAX] {
        assert_eq!(peek(&mut shard, &recipient, sequence), Err(ErrorCode::NotFound), "sequence {sequence}");
    }
}

#[test]
fn peek_skips_expired_envelopes() {
    let (sender, recipient) = (TestAccount::new(1), TestAccount::new(2));
    let mut shard = TestShard::new(HashRange::FULL, &[&sender, &recipient]);
    send_envelope(&mut shard, &sender, 1, &recipient, true);
    shard.apply(build_time(1));
    shard.apply(build_time(2 + RETENTION_MS));
    send_envelope(&mut shard, &sender, 2, &recipient, false);
    for _ in 0..3 {
        assert_eq!(peek(&mut shard, &recipient, 1), Err(ErrorCode::NotFound));
        assert_eq!(peek(&mut shard, &recipient, 2).unwrap(), ["/2"]);
        shard.write_checkpoint();
    }
}

#[test]
fn peek_returns_the_preceding_envelopes_of_all_senders_within_its_limits() {
    let [sender, other, recipient] = [1, 2, 3].map(TestAccount::new);
    let mut shard = TestShard::new(HashRange::FULL, &[&sender, &other, &recipient]);
    send_envelope(&mut shard, &other, 1, &recipient, true);
    (1..=100).for_each(|sequence| send_envelope(&mut shard, &sender, sequence, &recipient, false));
    for _ in 0..2 {
        let mut peek_with = |sequence, preceding_count| {
            run_peek(&mut shard, &recipient, PeekEnvelope { sequence, preceding_count, checked_device_index: 0 })
        };
        assert_eq!(peek_with(3, 256).unwrap(), ["1/1", "/1", "/2"]);
        assert_eq!(peek_with(3, 1).unwrap(), ["/1", "/2"]);
        assert_eq!(peek_with(101, 65).unwrap().len(), 66);
        for (sequence, preceding_count) in [(101, 66), (3, 257), (3, u64::MAX)] {
            assert_eq!(peek_with(sequence, preceding_count), Err(ErrorCode::LimitExceeded));
        }
        shard.write_checkpoint();
    }
}

#[test]
fn check_of_a_mailbox_reports_only_a_loss_that_its_device_has_not_acknowledged() {
    let (sender, recipient) = (TestAccount::new(1), TestAccount::new(2));
    let mut shard = TestShard::new(HashRange::FULL, &[&sender, &recipient]);
    let assert_loss = |shard: &mut TestShard, checked_device_index, expected| {
        for _ in 0..2 {
            let request = PeekEnvelope { checked_device_index, ..PeekEnvelope::default() };
            assert_eq!(complete_peek(shard, &recipient, request).unwrap().has_lost_envelopes, expected);
            shard.write_checkpoint();
        }
    };
    (1..=100).for_each(|sequence| send_envelope(&mut shard, &sender, sequence, &recipient, false));
    shard.apply(build_time(1));
    assert_loss(&mut shard, 1, false);
    shard.apply(build_time(2 + RETENTION_MS));
    send_envelope(&mut shard, &sender, 101, &recipient, false);
    assert_loss(&mut shard, 1, true);
    shard.apply(recipient.build_trim(100));
    assert_loss(&mut shard, 1, false);
    assert_loss(&mut shard, 2, true);
    shard.shard.apply_epoch(99);
    assert_loss(&mut shard, 1, true);
}
