//! Leads the final check. The coordinator holds the records of a few generators at a time, and only where digests differ.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::bail;

use super::Coordinator;
use super::local_relay::LocalRelay;
use super::sdk_sample::SdkSample;
use crate::control::{Command, Digests, Reply};
use crate::report::Findings;

/// A round of the check forwards at most this many envelopes' records, unless one generator needs more.
const MAX_ENVELOPES_PER_ROUND: u64 = 4_000_000;

/// By source generator, the destinations that need its records.
type Requests = BTreeMap<usize, Vec<u32>>;

/// The generators that check their devices together.
#[derive(Default)]
struct Round {
    destinations: Vec<usize>,
    requests: Requests,
    envelope_count: u64,
}

impl Coordinator<'_> {
    /// Makes every device receive everything that its mailbox holds.
    pub fn drain_mailboxes(&mut self) -> anyhow::Result<()> {
        let mut is_repeated = true;
        // A drain starts no send, so this ends.
        while std::mem::take(&mut is_repeated) {
            self.log_progress("draining all mailboxes");
            self.run_timed_command("drain all mailboxes", Command::Drain, |worker| {
                let Reply::Drained { has_completed_send } = worker.reply else {
                    bail!("expected Drained from a generator")
                };
                is_repeated |= has_completed_send;
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Drains the mailboxes, and checks every record.
    pub fn check_promises(&mut self, sdk_sample: SdkSample) -> anyhow::Result<Findings> {
        self.drain_mailboxes()?;
        self.log_progress("checking the devices' records");
        // A failure of the sample must not cost the generators' results.
        let sample_result = sdk_sample.check_histories();
        let sample_failure = sample_result.as_ref().err().map(|error| format!("{error:#}"));
        let (mut merged_report, sdk_sample) = sample_result.unwrap_or_default();
        let mut digests = BTreeMap::new();
        self.broadcast_command(Command::Summarize, |worker| {
            let Reply::Digests(part) = worker.reply else { bail!("expected Digests from a generator") };
            digests.insert(worker.index, part);
            Ok(())
        })?;
        let (mut total_resync_count, mut total_undrained_count) = (0, 0);
        for mut round in plan_rounds(&digests) {
            let mut sources: BTreeMap<_, _> = round.destinations.iter().map(|&index| (index, Vec::new())).collect();
            self.run_commands(
                |index| Some(Arc::new(Command::ListOperations(round.requests.remove(&index)?))),
                |worker| {
                    let Reply::SentOperations(lists) = worker.reply else {
                        bail!("expected SentOperations from a generator")
                    };
                    for (destination, list) in lists {
                        sources.entry(destination as usize).or_default().push((worker.index as u32, list));
                    }
                    Ok(())
                },
                || (),
            )?;
            self.run_commands(
                |index| Some(Arc::new(Command::Check(sources.remove(&index)?))),
                |worker| {
                    let Reply::CheckResult { report, resync_required_count, undrained_device_count } = worker.reply
                    else {
                        bail!("expected CheckResult from a generator")
                    };
                    merged_report.merge(report);
                    total_resync_count += resync_required_count;
                    total_undrained_count += undrained_device_count;
                    Ok(())
                },
                || (),
            )?;
        }
        Ok(Findings {
            verdict: merged_report.conclude(),
            resync_required_count: total_resync_count,
            unexpected_exits: self.relay.map(LocalRelay::list_unexpected_exits).unwrap_or_default(),
            generator_failures: self.workers.failures.values().cloned().chain(sample_failure).collect(),
            undrained_device_count: total_undrained_count,
            sdk_sample,
        })
    }
}

fn plan_rounds(digests: &BTreeMap<usize, Digests>) -> Vec<Round> {
    let (mut rounds, mut round) = (Vec::new(), Round::default());
    for (&destination, Digests { received, .. }) in digests {
        let sent_digests = digests.iter().map(|(&source, source_digests)| (source, source_digests.sent[destination]));
        let mismatches: Vec<_> = sent_digests.filter(|&(source, sent)| sent != received[source]).collect();
        let envelope_count: u64 = mismatches.iter().map(|(_, sent)| sent.envelope_count).sum();
        if round.envelope_count + envelope_count > MAX_ENVELOPES_PER_ROUND {
            rounds.push(std::mem::take(&mut round));
        }
        round.destinations.push(destination);
        round.envelope_count += envelope_count;
        mismatches.iter().for_each(|&(source, _)| round.requests.entry(source).or_default().push(destination as u32));
    }
    rounds.push(round);
    rounds
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::Digest;

    #[test]
    fn records_are_requested_only_where_digests_differ_and_in_bounded_rounds() {
        let digest = Digest { envelope_count: MAX_ENVELOPES_PER_ROUND, hash_sum: 1 };
        let mut digests = vec![Digests { sent: vec![digest; 3], received: vec![digest; 3] }; 3];
        digests[0].received[2].hash_sum = 2;
        digests[2].received[1].envelope_count -= 1;
        let rounds = plan_rounds(&digests.into_iter().enumerate().collect());
        let rounds: Vec<_> = rounds.into_iter().map(|round| (round.destinations, round.requests)).collect();
        assert_eq!(rounds, [(vec![0, 1], [(2, vec![0])].into()), (vec![2], [(1, vec![2])].into())]);
    }
}
