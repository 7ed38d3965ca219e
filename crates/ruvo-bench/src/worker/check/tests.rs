use ruvo_checker::ViolationCounts;
use ruvo_checker::payload::Stamp;

use super::*;
use crate::schedule::{Phase, Schedule, TrafficPlan};
use crate::worker::account_keys::AccountSeeds;
use crate::worker::device::PendingSend;
use crate::worker::ledger::Record;
use crate::workload::Workload;
use crate::workload::tests::read_workload_text;

const GENERATOR_COUNT: u32 = 3;

/// The operation, the sender and the recipient.
type Delivery = (OperationId, DeviceNumber, DeviceNumber);

/// Checks a run in which `alter` changes what a correct relay delivers, and returns an operation that stays without an
/// outcome, if any. Returns the violations, and how many pairs of generators exchanged records.
fn check_run(alter: impl FnOnce(&mut Vec<Delivery>) -> Option<OperationId>) -> (ViolationCounts, usize) {
    let workload: Workload = read_workload_text("smoke").parse().unwrap();
    let population = &Population::new(&workload);
    let plan = TrafficPlan { rate: vec![(0.0, 300.0)], warmup_s: 0.0, duration_s: 3.0, has_events: false };
    let partitions: Vec<_> = (0..GENERATOR_COUNT).map(|index| Partition { index, count: GENERATOR_COUNT }).collect();
    let generate =
        |&partition| Schedule::new(&workload, population, partition).generate_phase(&Phase::Traffic(plan.clone()));
    let events: Vec<_> = partitions.iter().map(|partition| [generate(partition).unwrap()]).collect();
    let mut deliveries = Vec::new();
    for (event, operation) in events.iter().flat_map(|[events]| list_sends(events)) {
        let recipients = operation.audience.list_recipients(population, event.device);
        deliveries.extend(recipients.map(|(_, recipient)| (operation.id, event.device, recipient)));
    }
    let unknown_id = alter(&mut deliveries);

    let build_ledger = |(&partition, [events]): (&Partition, &[Vec<Event>; 1])| {
        let devices: Vec<_> = population.list_partition_devices(partition).collect();
        let mut ledger = Ledger::new(devices.len());
        ledger.apply_record(Record::PhasePrepared(Phase::Traffic(plan.clone())));
        for (_, operation) in list_sends(events).filter(|(_, operation)| Some(operation.id) != unknown_id) {
            let send = PendingSend { operation_id: operation.id, envelope_count: 0, scheduled_us: 0 };
            let operation_index = partition.find_local_index(operation.id);
            ledger.apply_record(Record::SendCompleted {
                node_index: None,
                operation_index,
                send,
                shard_index: 0,
                is_refused: false,
                now_us: 0,
            });
        }
        for &(operation_id, sender, recipient) in &deliveries {
            let Ok(index) = devices.binary_search(&recipient) else { continue };
            let stamp = Some(Stamp { operation_id, sender, scheduled_us: 0, latency_class: 0 });
            let sequence = ledger.mailboxes[index].senders.len() as u64 + 1;
            ledger.apply_record(Record::Envelope {
                is_idle: false,
                node_index: None,
                index,
                sequence,
                stamp,
                now_us: 0,
                is_timed: false,
                was_connected: false,
                is_awaited: false,
            });
        }
        ledger.apply_record(Record::MailboxesDrained { undrained_indexes: Vec::new() });
        ledger
    };
    let ledgers: Vec<_> = partitions.iter().zip(&events).map(build_ledger).collect();
    let account_source = AccountSource::Seeds(AccountSeeds::default());
    let build_check = |index: usize| Check {
        population,
        partition: partitions[index],
        account_source: &account_source,
        retention: workload.retention(),
        ledger: &ledgers[index],
        phase_events: &events[index],
    };
    let checks: Vec<_> = (0..partitions.len()).map(build_check).collect();
    let digests: Vec<_> = checks.iter().map(Check::compute_digests).collect();
    let (mut report, mut exchange_count) = (Report::default(), 0);
    for (destination, check) in checks.iter().enumerate() {
        let sources: Vec<_> = (0..checks.len())
            .filter(|&source| digests[source].sent[destination] != digests[destination].received[source])
            .map(|source| (source as u32, checks[source].list_operations(&[destination as u32]).remove(0).1))
            .collect();
        exchange_count += sources.len();
        report.merge(check.check_mailboxes(sources));
    }
    (report.conclude().counts, exchange_count)
}

#[test]
fn each_alteration_is_found_with_at_most_the_affected_records() {
    let none = ViolationCounts::default();
    let check_alteration = |alter: fn(&mut Vec<Delivery>)| {
        check_run(|deliveries| {
            alter(deliveries);
            None
        })
    };
    assert_eq!(check_alteration(|_| ()), (none, 0));
    assert_eq!(check_alteration(|all| all.truncate(all.len() - 1)), (ViolationCounts { lost: 1, ..none }, 1));
    assert_eq!(check_alteration(|all| all.push(all[0])), (ViolationCounts { duplicated: 1, ..none }, 1));
    assert_eq!(check_alteration(|all| all.push((1 << 30, 0, 1))), (ViolationCounts { corrupted: 1, ..none }, 1));
    let swap_two_of_one_sender = |all: &mut Vec<Delivery>| {
        all.sort_by_key(|&(id, sender, recipient)| (sender, recipient, id));
        let index = all.windows(2).position(|pair| (pair[0].1, pair[0].2) == (pair[1].1, pair[1].2)).unwrap();
        all.swap(index, index + 1);
    };
    assert_eq!(check_alteration(swap_two_of_one_sender), (ViolationCounts { reordered: 1, ..none }, 0));
}

#[test]
fn operation_without_an_outcome_must_reach_all_generators_or_none() {
    for (removed_count, partial_fan_out) in [(0, 0), (1, 1), (usize::MAX, 0)] {
        let (counts, _) = check_run(|deliveries| {
            let id = deliveries.chunk_by(|left, right| left.0 == right.0).find(|chunk| chunk.len() >= 12).unwrap()[0].0;
            let mut seen_count = 0;
            deliveries.retain(|delivery| {
                seen_count += usize::from(delivery.0 == id);
                delivery.0 != id || seen_count > removed_count
            });
            Some(id)
        });
        assert_eq!(counts, ViolationCounts { partial_fan_out, ..ViolationCounts::default() });
    }
}
