//! The worker's part of the final check.
//!
//! For each pair of generators, the sender and the receiver compute a digest of the envelopes between them. If the two
//! are equal, the receiver's own record shows what was addressed to it. Only otherwise does it need the sender's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ruvo_checker::{Checker, DeviceNumber, Obligation, Operation, OperationId, Outcome, Report};

use super::account_keys::AccountSource;
use super::event_loop::Worker;
use super::ledger::{Ledger, NO_SENDER};
use crate::control::{Digest, Digests, SentOperation};
use crate::permutation::hash_value;
use crate::population::{Partition, Population};
use crate::schedule::{Audience, Event, list_sends};

/// What the check reads.
pub struct Check<'a> {
    population: &'a Population,
    partition: Partition,
    account_source: &'a AccountSource,
    retention: Duration,
    ledger: &'a Ledger,
    /// The events of each phase in `ledger`.
    phase_events: &'a [Vec<Event>],
}

impl Worker<'_> {
    /// Returns the check of the records so far.
    pub fn build_check(&self) -> Check<'_> {
        Check {
            population: self.population,
            partition: self.setup.partition,
            account_source: &self.account_keys.source,
            retention: self.workload.retention(),
            ledger: &self.ledger,
            phase_events: &self.phase_events,
        }
    }
}

impl Check<'_> {
    /// An operation without an outcome has a hash that no receipt has, so the digests differ and its fan-out is checked.
    pub fn compute_digests(&self) -> Digests {
        let empty_digests = vec![Digest::default(); self.partition.count as usize];
        let mut digests = Digests { sent: empty_digests.clone(), received: empty_digests };
        for (id, Operation { sender, outcome, .. }, audience) in self.list_own_operations() {
            for (account, recipient) in audience.list_recipients(self.population, sender) {
                let digest = &mut digests.sent[self.partition.find_owner(account) as usize];
                match outcome {
                    Outcome::Acknowledged => add_envelope(digest, id, sender, recipient),
                    Outcome::Unknown => add_envelope(digest, id, NO_SENDER, recipient),
                    Outcome::Refused => {}
                }
            }
        }
        for (id, sender, recipient) in self.list_received_envelopes() {
            add_envelope(&mut digests.received[self.partition.find_owner(id) as usize], id, sender, recipient);
        }
        digests
    }

    /// Returns the own operations that address each of the generators in `destinations`.
    pub fn list_operations(&self, destinations: &[u32]) -> Vec<(u32, Vec<SentOperation>)> {
        let mut lists: BTreeMap<u32, Vec<SentOperation>> =
            destinations.iter().map(|&index| (index, Vec::new())).collect();
        for (id, operation, audience) in self.list_own_operations() {
            for (account, recipient) in audience.list_recipients(self.population, operation.sender) {
                let Some(list) = lists.get_mut(&self.partition.find_owner(account)) else { continue };
                match list.last_mut().filter(|sent| sent.id == id) {
                    Some(sent) => sent.recipients.push(recipient),
                    None => list.push(SentOperation { id, operation, recipients: vec![recipient] }),
                }
            }
        }
        lists.into_iter().collect()
    }

    /// Checks the own devices. `sources` has the operations of each generator whose digest differs.
    pub fn check_mailboxes(&self, sources: Vec<(u32, Vec<SentOperation>)>) -> Report {
        let account_ids = std::cell::RefCell::new(BTreeMap::new());
        let mut checker = Checker::new(self.retention, |sender| {
            let account = self.population.find_account(sender);
            let derive_id = || self.account_source.derive_id(self.population, account);
            *account_ids.borrow_mut().entry(account).or_insert_with(derive_id)
        });
        let listed_sources: BTreeSet<_> = sources.iter().map(|source| source.0).collect();
        for SentOperation { id, operation, recipients } in sources.into_iter().flat_map(|source| source.1) {
            checker.add_operation(id, operation, recipients.into_iter().map(|device| (device, Obligation::Required)));
        }
        for (id, sender, recipient) in self.list_received_envelopes() {
            if !listed_sources.contains(&self.partition.find_owner(id)) {
                // The time matters only for an operation that is missing.
                let operation = Operation { sender, sent_ms: 0, outcome: Outcome::Acknowledged };
                checker.add_operation(id, operation, [(recipient, Obligation::Required)]);
            }
        }
        for (device, mailbox) in self.population.list_partition_devices(self.partition).zip(&self.ledger.mailboxes) {
            checker.check_mailbox(device, &mailbox.record);
        }
        let mut report = checker.finish();
        report.merge(self.ledger.protocol_violations.clone());
        report
    }

    fn list_own_operations(&self) -> impl Iterator<Item = (OperationId, Operation, Audience)> {
        self.ledger.phases.iter().zip(self.phase_events).flat_map(move |((_, start_us), events)| {
            list_sends(events).map(move |(event, operation)| {
                let sent_ms = ((start_us.unwrap_or(0) + event.time_us) / 1_000) as u32;
                let outcome = match self.ledger.excluded_devices.contains_key(&event.device) {
                    true => Outcome::Refused,
                    false => self.ledger.get_outcome(self.partition.find_local_index(operation.id)),
                };
                (operation.id, Operation { sender: event.device, sent_ms, outcome }, operation.audience)
            })
        })
    }

    /// Returns the operation, the sender and the recipient of each envelope with a valid stamp.
    fn list_received_envelopes(&self) -> impl Iterator<Item = (OperationId, DeviceNumber, DeviceNumber)> {
        let mailboxes = self.population.list_partition_devices(self.partition).zip(&self.ledger.mailboxes);
        mailboxes.flat_map(|(recipient, mailbox)| {
            let envelopes = mailbox.record.operation_ids.iter().zip(&mailbox.senders);
            envelopes.filter(|&(_, &sender)| sender != NO_SENDER).map(move |(&id, &sender)| (id, sender, recipient))
        })
    }
}

fn add_envelope(digest: &mut Digest, id: OperationId, sender: DeviceNumber, recipient: DeviceNumber) {
    digest.envelope_count += 1;
    let hash = hash_value(hash_value(0, sender.into()), u64::from(id) << 32 | u64::from(recipient));
    digest.hash_sum = digest.hash_sum.wrapping_add(hash);
}

#[cfg(test)]
mod tests;
