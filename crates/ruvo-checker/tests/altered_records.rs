//! A correct record passes, and each alteration of it is reported as its kind of violation.

use std::time::Duration;

use ruvo_checker::{Checker, MailboxRecord, Obligation, Operation, Outcome, Report, ViolationCounts};
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{Cursor, ResyncReason, ResyncRequired};

const RETENTION_MS: u32 = 1_000;
const RECIPIENT: u32 = 2;
const OTHER_RECIPIENT: u32 = 3;
const UNKNOWN_ID: u32 = 6;
const REFUSED_ID: u32 = 7;

/// One step of a record.
#[derive(Clone, Copy)]
enum Step {
    Envelope(u32),
    Corrupted,
    SkipSequence,
    Resync { reason: ResyncReason, count: u64, senders: &'static [u8], received_ms: u32 },
}
use Step::{Corrupted, Envelope, SkipSequence};

fn expire(count: u64, senders: &'static [u8]) -> Step {
    Step::Resync { reason: ResyncReason::Expired, count, senders, received_ms: 5_000 }
}

fn receive(ids: &[u32]) -> Vec<Step> {
    ids.iter().copied().map(Envelope).collect()
}

fn build_record(steps: &[Step]) -> MailboxRecord {
    let mut record = MailboxRecord::default();
    record.is_drained = true;
    let mut sequence = 0;
    for &step in steps {
        sequence += 1;
        match step {
            Envelope(id) => record.record_envelope(sequence, Some(id)),
            Corrupted => record.record_envelope(sequence, None),
            SkipSequence => {}
            Step::Resync { reason, count, senders, received_ms } => {
                let resync = ResyncRequired {
                    reason: reason.into(),
                    first_missing_sequence: sequence,
                    resume_cursor: Some(Cursor { sequence: sequence + count - 1, ..Cursor::default() }),
                    sender_account_ids: senders.iter().map(|&sender| AccountId([sender; 16]).to_bytes()).collect(),
                    senders_incomplete: false,
                };
                record.record_resync(&resync, received_ms);
                sequence = sequence + count - 1;
            }
        }
    }
    record
}

/// Device 0 sends the even operations and device 1 the odd ones, 100 ms apart. Operations 0 to 5 are acknowledged.
fn check_partition(device: u32, record: &MailboxRecord) -> Report {
    let mut checker = Checker::new(Duration::from_millis(RETENTION_MS.into()), |sender| AccountId([sender as u8; 16]));
    for id in (0..=REFUSED_ID).rev() {
        let outcome = match id {
            UNKNOWN_ID => Outcome::Unknown,
            REFUSED_ID => Outcome::Refused,
            _ => Outcome::Acknowledged,
        };
        checker.add_operation(
            id,
            Operation { sender: id % 2, sent_ms: id * 100, outcome },
            [(device, Obligation::Required)],
        );
    }
    checker.check_mailbox(device, record);
    checker.finish()
}

fn count_violations(steps: &[Step]) -> ViolationCounts {
    let verdict = check_partition(RECIPIENT, &build_record(steps)).conclude();
    assert_eq!(verdict.examples.is_empty(), verdict.counts == NONE);
    verdict.counts
}

const NONE: ViolationCounts = ViolationCounts {
    lost: 0,
    duplicated: 0,
    reordered: 0,
    silent_gap: 0,
    partial_fan_out: 0,
    diverged: 0,
    corrupted: 0,
};

#[test]
fn senders_may_interleave_in_any_order() {
    assert_eq!(count_violations(&receive(&[0, 1, 2, 3, 4, 5])), NONE);
    assert_eq!(count_violations(&receive(&[1, 3, 5, 0, 2, 4, UNKNOWN_ID])), NONE);
}

#[test]
fn lost_duplicated_and_reordered_envelopes_are_reported() {
    assert_eq!(count_violations(&receive(&[0, 1, 3, 4, 5])), ViolationCounts { lost: 1, ..NONE });
    assert_eq!(count_violations(&receive(&[0, 1, 2, 3, 4])), ViolationCounts { lost: 1, ..NONE });
    assert_eq!(count_violations(&receive(&[0, 1, 2, 3, 4, 5, 2])), ViolationCounts { duplicated: 1, ..NONE });
    assert_eq!(count_violations(&receive(&[0, 1, 4, 3, 2, 5])), ViolationCounts { reordered: 1, ..NONE });
}

#[test]
fn corrupted_refused_and_invented_envelopes_are_reported() {
    for step in [Corrupted, Envelope(REFUSED_ID), Envelope(99)] {
        let steps = [receive(&[0, 1, 2, 3, 4, 5]), vec![step]].concat();
        assert_eq!(count_violations(&steps), ViolationCounts { corrupted: 1, ..NONE });
    }
}

#[test]
fn skipped_sequence_is_a_silent_gap() {
    let steps = [receive(&[0, 1, 2]), vec![SkipSequence], receive(&[3, 4, 5])].concat();
    assert_eq!(count_violations(&steps), ViolationCounts { silent_gap: 1, ..NONE });
}

#[test]
fn undrained_device_lacks_only_what_a_later_operation_overtook() {
    let mut record = build_record(&receive(&[2]));
    record.is_drained = false;
    assert_eq!(check_partition(RECIPIENT, &record).conclude().counts, ViolationCounts { lost: 1, ..NONE });
}

#[test]
fn partial_fan_out_is_found_across_partitions() {
    let mut report = check_partition(RECIPIENT, &build_record(&receive(&[0, 1, 2, 3, 4, 5, UNKNOWN_ID])));
    report.merge(check_partition(OTHER_RECIPIENT, &build_record(&receive(&[0, 1, 2, 3, 4, 5]))));
    let verdict = report.conclude();
    assert_eq!((verdict.counts, verdict.envelope_count), (ViolationCounts { partial_fan_out: 1, ..NONE }, 13));
}

#[test]
fn different_digests_are_reported() {
    let mut report = Report::default();
    report.check_digests(AccountId([0; 16]), &["a", "a"]);
    report.check_digests(AccountId([1; 16]), &["a", "a", "b"]);
    assert_eq!(report.conclude().counts, ViolationCounts { diverged: 1, ..NONE });
}

#[test]
fn resync_excuses_only_its_count_senders_and_position() {
    let check =
        |before: &[u32], gap, after: &[u32]| count_violations(&[receive(before), vec![gap], receive(after)].concat());
    assert_eq!(check(&[0], expire(3, &[0, 1]), &[4, 5]), NONE);
    assert_eq!(check(&[0], expire(2, &[0, 1]), &[4, 5]), ViolationCounts { lost: 1, ..NONE });
    assert_eq!(check(&[0], expire(4, &[0, 1]), &[4, 5]), ViolationCounts { silent_gap: 1, ..NONE });
    assert_eq!(check(&[0], expire(3, &[1]), &[4, 5]), ViolationCounts { lost: 1, silent_gap: 1, ..NONE });
    assert_eq!(check(&[1, 3], expire(1, &[0]), &[0, 4, 5]), ViolationCounts { lost: 1, silent_gap: 1, ..NONE });
}

#[test]
fn operation_moves_to_another_gap_to_make_room() {
    // Operation 0 fits both gaps, and operation 1 only the first.
    let steps = [vec![expire(1, &[0, 1]), expire(1, &[0])], receive(&[2, 3, 4, 5])].concat();
    assert_eq!(count_violations(&steps), NONE);
}

#[test]
fn resync_is_a_violation_when_nothing_could_have_caused_it() {
    let check = |reason, count, received_ms| {
        let gap = Step::Resync { reason, count, senders: &[0], received_ms };
        count_violations(&[vec![gap], receive(&[1, 2, 3, 4, 5])].concat())
    };
    assert_eq!(check(ResyncReason::Expired, 1, RETENTION_MS), NONE);
    assert_eq!(check(ResyncReason::Expired, 1, RETENTION_MS - 1), ViolationCounts { lost: 1, silent_gap: 1, ..NONE });
    assert_eq!(check(ResyncReason::Trimmed, 1, 5_000), ViolationCounts { silent_gap: 1, ..NONE });
    for reason in [ResyncReason::Expired, ResyncReason::EpochChanged, ResyncReason::CursorAhead] {
        assert_eq!(check(reason, 0, 5_000), ViolationCounts { lost: 1, silent_gap: 1, ..NONE });
    }
}

#[test]
fn epoch_change_excuses_repeats_and_only_earlier_losses() {
    let gap = Step::Resync { reason: ResyncReason::EpochChanged, count: 0, senders: &[], received_ms: 250 };
    let mut record = build_record(&[receive(&[0, 1]), vec![gap], receive(&[0, 3, 5])].concat());
    record.may_change_epoch = true;
    assert_eq!(check_partition(RECIPIENT, &record).conclude().counts, ViolationCounts { lost: 1, ..NONE });
}

#[test]
fn expiry_covers_an_operation_whose_successor_arrived_only_from_a_fork() {
    let change = Step::Resync { reason: ResyncReason::EpochChanged, count: 0, senders: &[], received_ms: 4_000 };
    let count_losses = |may_roll_back, steps: &[Step]| {
        let mut record = build_record(&[&receive(&[0, 1, 3, 5]), steps].concat());
        (record.may_change_epoch, record.keeps_envelopes_across_epochs) = (true, true);
        record.may_roll_back = may_roll_back;
        check_partition(RECIPIENT, &record).conclude().counts.lost
    };
    assert_eq!(count_losses(true, &[Envelope(4), change, expire(1, &[0])]), 0);
    assert_eq!(count_losses(true, &[change, Envelope(4), expire(1, &[0])]), 1);
    assert_eq!(count_losses(true, &[Envelope(4), change]), 1);
    assert_eq!(count_losses(true, &[Envelope(4), change, Envelope(4), expire(1, &[0])]), 1);
    assert_eq!(count_losses(false, &[Envelope(4), change, expire(1, &[0])]), 1);
}
