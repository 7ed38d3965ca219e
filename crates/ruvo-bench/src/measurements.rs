//! What the workers measure during one phase.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::clock::convert_to_us;
use crate::histogram::LatencyHistogram;
use crate::latency_groups::{GroupedLatencies, LatencyGroup};
use crate::population::Population;
use crate::schedule::{Audience, TrafficPlan};
use crate::stall::StallTimelines;
use crate::usage::Usage;

/// The latency class of operations without a conversation: read markers, receipts, audits, preloaded ones and those to idle accounts.
pub const UNSIZED_CLASS: u8 = 0;
/// The latency class of operations to or from a hot account.
pub const HOT_ACCOUNT_CLASS: u8 = 1;
/// The latency class of the first entry of `conversations.member_count`. The other entries follow.
pub const FIRST_SIZE_CLASS: u8 = 2;
/// Added to the latency class of an operation whose sender is not logged in when it is due.
pub const DISCONNECTED_SENDER_FLAG: u8 = 0x80;
/// Added to the latency class of an operation from or to a shard that loses its majority in some fault.
pub const UNAVAILABLE_SHARD_FLAG: u8 = 0x40;

/// Returns the index into [`Measurements::delivery_by_class`] of an operation.
pub fn find_latency_class(audience: Audience, population: &Population) -> u8 {
    match audience {
        Audience::Conversation(class_index, _) => FIRST_SIZE_CLASS + class_index,
        Audience::HotPair(account) if population.idle_accounts.contains(&account) => UNSIZED_CLASS,
        Audience::HotPair(_) => HOT_ACCOUNT_CLASS,
        Audience::OwnAccount | Audience::Device(_) | Audience::Backlog(..) => UNSIZED_CLASS,
    }
}

/// The measurements of one worker, or of all after [`Self::merge`]. Times are on the run's clock.
///
/// A latency is recorded if its operation or login was scheduled in the measured interval, however late it ends. A
/// rate counts what completed in the interval.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    /// From second 0 to the end of the traffic. Empty in a phase without timing.
    pub interval_us: Range<u64>,
    pub delivery_by_class: Vec<LatencyHistogram>,
    /// By the second of the scheduled send time.
    pub delivery_by_second: Vec<LatencyHistogram>,
    /// Without faults, it has only the deliveries to idle devices.
    pub groups: GroupedLatencies,
    pub has_faults: bool,
    /// By the second of the acknowledgement.
    pub acknowledged_by_second: Vec<u64>,
    /// The envelopes of the operations in `acknowledged_by_second`.
    pub acknowledged_envelope_count: u64,
    /// By the second of their `CaughtUp`.
    pub logins_by_second: Vec<u64>,
    /// All envelopes that arrived during the phase, including its warm-up.
    pub received_envelope_count: u64,
    /// One per rate step.
    pub steps: Vec<StepMeasurements>,
    /// Milliseconds count from second 0.
    pub stalls: StallTimelines,
    /// Sends that were still incomplete when the phase ended.
    pub unacknowledged_count: u64,
    /// Envelopes for online devices that had not arrived when the phase ended.
    pub undelivered_count: u64,
    /// Devices that were logged in at the start of the phase.
    pub connection_count: u64,
    /// Connections that ended against the schedule, by cause.
    pub disconnect_counts: BTreeMap<String, u64>,
    /// Per `[[backlog]]` entry, each device's time from its return to `CaughtUp`.
    pub drains_us: Vec<Vec<u64>>,
}

/// The measurements of one rate step that are not kept per second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StepMeasurements {
    pub start_us: u64,
    /// The envelopes for which neither the sender nor the recipient had to log in first.
    pub connected_delivery: LatencyHistogram,
    pub ack: LatencyHistogram,
    /// The part of `ack` from workers that were never stopped or cut off. The coordinator fills it.
    pub uninterrupted_ack: LatencyHistogram,
    pub login: LatencyHistogram,
    pub generator_lag: LatencyHistogram,
    pub refused_count: u64,
    pub usage: Usage,
    /// The highest share of the step for which one machine's CPUs were busy.
    pub max_machine_utilization: f64,
    /// The most by which a worker's clock may have differed from the coordinator's.
    pub max_clock_error_us: u64,
}

impl StepMeasurements {
    fn merge(&mut self, other: &Self) {
        self.start_us = other.start_us;
        self.connected_delivery.merge(&other.connected_delivery);
        self.ack.merge(&other.ack);
        self.uninterrupted_ack.merge(&other.uninterrupted_ack);
        self.login.merge(&other.login);
        self.generator_lag.merge(&other.generator_lag);
        self.refused_count += other.refused_count;
        self.usage.add(&other.usage);
        self.max_machine_utilization = self.max_machine_utilization.max(other.max_machine_utilization);
        self.max_clock_error_us = self.max_clock_error_us.max(other.max_clock_error_us);
    }

    /// Adds one worker's sample of a part of the step.
    pub fn record_usage(&mut self, usage: &Usage, clock_error_us: u64) {
        self.usage.add(usage);
        self.max_machine_utilization =
            self.usage.machine.map_or(0.0, |machine| machine.cpu_s / machine.available_cpu_s);
        self.max_clock_error_us = self.max_clock_error_us.max(clock_error_us);
    }
}

impl Measurements {
    /// Creates empty measurements of a traffic phase that starts at `start_us`.
    pub fn new(plan: &TrafficPlan, start_us: u64) -> Self {
        let interval_us = start_us + plan.convert_second(0.0)..start_us + plan.convert_second(plan.duration_s);
        let create_step =
            |second| StepMeasurements { start_us: interval_us.start + convert_to_us(second), ..Default::default() };
        Self { steps: plan.list_step_seconds().into_iter().map(create_step).collect(), interval_us, ..Self::default() }
    }

    /// Returns the step that contains `time_us`, if it is measured.
    pub fn find_step(&mut self, time_us: u64) -> Option<&mut StepMeasurements> {
        let is_measured = self.interval_us.contains(&time_us);
        self.steps.iter_mut().rfind(|step| is_measured && step.start_us <= time_us)
    }

    /// Returns the second that contains `time_us`, if it is measured.
    pub fn find_second(&self, time_us: u64) -> Option<usize> {
        self.interval_us.contains(&time_us).then(|| ((time_us - self.interval_us.start) / 1_000_000) as usize)
    }

    /// Records `count` envelopes that were scheduled at `scheduled_us` and arrived at `now_us`.
    pub fn record_delivery(&mut self, latency_class: u8, scheduled_us: u64, now_us: u64, count: u64) {
        if let Some(second) = self.find_second(scheduled_us) {
            let latency_us = now_us.saturating_sub(scheduled_us);
            get_or_grow(&mut self.delivery_by_class, latency_class.into()).record_latency(latency_us, count);
            get_or_grow(&mut self.delivery_by_second, second).record_latency(latency_us, count);
        }
    }

    /// Records `count` samples of `group` that were scheduled at `scheduled_us` and ended at `now_us`.
    pub fn record_group_latency(&mut self, group: LatencyGroup, scheduled_us: u64, now_us: u64, count: u64) {
        if (self.has_faults || group.is_idle)
            && let Some(second) = self.find_second(scheduled_us)
        {
            self.groups.record_latency(second, group, now_us.saturating_sub(scheduled_us), count);
        }
    }

    /// Records that a send waited until `now_us`, if its device was at the candidate node with `node_index`.
    pub fn record_node_ack(&mut self, node_index: Option<u32>, scheduled_us: u64, now_us: u64) {
        if node_index.is_some() {
            let group = LatencyGroup { is_ack: true, node_index, ..LatencyGroup::default() };
            self.record_group_latency(group, scheduled_us, now_us, 1);
        }
    }

    /// Records a send that waited until `now_us`. `envelope_count` is absent if it is still not acknowledged.
    pub fn record_send(&mut self, shard_index: u32, scheduled_us: u64, now_us: u64, envelope_count: Option<u32>) {
        if self.interval_us.is_empty() || now_us < self.interval_us.start {
            return;
        }
        let convert_to_ms = |time_us: u64| (time_us.saturating_sub(self.interval_us.start) / 1_000) as u32;
        let wait_ms = convert_to_ms(scheduled_us.min(now_us))..convert_to_ms(now_us);
        self.stalls.record_send(shard_index, wait_ms, envelope_count.is_some());
        if let Some(step) = self.find_step(scheduled_us) {
            step.ack.record_latency(now_us.saturating_sub(scheduled_us), 1);
        }
        if let (Some(second), Some(envelope_count)) = (self.find_second(now_us), envelope_count) {
            *get_or_grow(&mut self.acknowledged_by_second, second) += 1;
            self.acknowledged_envelope_count += u64::from(envelope_count);
        }
    }

    /// Records a login that took from `started_us` to `now_us`.
    pub fn record_login(&mut self, started_us: u64, now_us: u64) {
        if let Some(step) = self.find_step(started_us) {
            step.login.record_latency(now_us.saturating_sub(started_us), 1);
        }
        if let Some(second) = self.find_second(now_us) {
            *get_or_grow(&mut self.logins_by_second, second) += 1;
        }
    }

    /// Records that the worker did at `now_us` what was due at `due_us`.
    pub fn record_lag(&mut self, due_us: u64, now_us: u64) {
        if let Some(step) = self.find_step(due_us) {
            step.generator_lag.record_latency(now_us.saturating_sub(due_us), 1);
        }
    }

    /// Records a retryable or permanent refusal of a send, unless it is in the warm-up.
    pub fn record_refusal(&mut self, now_us: u64) {
        if let Some(step) = self.find_step(now_us.min(self.interval_us.end.saturating_sub(1))) {
            step.refused_count += 1;
        }
    }

    /// Records the drain of one device of the `[[backlog]]` entry at `entry_index`.
    pub fn record_drain(&mut self, entry_index: usize, drain_us: u64) {
        get_or_grow(&mut self.drains_us, entry_index).push(drain_us);
    }

    /// Adds the measurements of another worker in the same phase.
    pub fn merge(&mut self, other: &Self) {
        self.interval_us = other.interval_us.clone();
        merge_elements(&mut self.delivery_by_class, &other.delivery_by_class, LatencyHistogram::merge);
        merge_elements(&mut self.delivery_by_second, &other.delivery_by_second, LatencyHistogram::merge);
        merge_elements(&mut self.acknowledged_by_second, &other.acknowledged_by_second, |sum, count| *sum += count);
        merge_elements(&mut self.logins_by_second, &other.logins_by_second, |sum, count| *sum += count);
        merge_elements(&mut self.drains_us, &other.drains_us, |drains_us, other| drains_us.extend(other));
        self.acknowledged_envelope_count += other.acknowledged_envelope_count;
        self.received_envelope_count += other.received_envelope_count;
        merge_elements(&mut self.steps, &other.steps, StepMeasurements::merge);
        self.groups.merge(&other.groups);
        self.stalls.merge(&other.stalls);
        self.unacknowledged_count += other.unacknowledged_count;
        self.undelivered_count += other.undelivered_count;
        self.connection_count += other.connection_count;
        for (cause, count) in &other.disconnect_counts {
            *self.disconnect_counts.entry(cause.clone()).or_default() += count;
        }
    }

    /// Returns the number of operations that were acknowledged in the measured interval.
    pub fn count_acknowledged_operations(&self) -> u64 {
        self.acknowledged_by_second.iter().sum()
    }

    /// Returns the sum of all steps.
    pub fn merge_steps(&self) -> StepMeasurements {
        let mut total = StepMeasurements::default();
        self.steps.iter().for_each(|step| total.merge(step));
        total
    }

    /// Returns the latencies of all classes.
    pub fn merge_delivery_classes(&self) -> LatencyHistogram {
        let mut histogram = LatencyHistogram::default();
        self.delivery_by_class.iter().for_each(|class| histogram.merge(class));
        histogram
    }
}

fn get_or_grow<T: Default>(elements: &mut Vec<T>, index: usize) -> &mut T {
    if index >= elements.len() {
        elements.resize_with(index + 1, T::default);
    }
    &mut elements[index]
}

fn merge_elements<T: Default>(target: &mut Vec<T>, source: &[T], merge: impl Fn(&mut T, &T)) {
    source.iter().enumerate().for_each(|(index, element)| merge(get_or_grow(target, index), element));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_operation_counts_in_the_latency_but_not_in_the_rate() {
        let plan = TrafficPlan { rate: vec![(0.0, 1.0)], warmup_s: 1.0, duration_s: 2.0, has_events: false };
        let mut worker = Measurements::new(&plan, 0);
        for (scheduled_us, now_us) in [(900_000, 1_100_000), (2_900_000, 8_900_000)] {
            worker.record_send(0, scheduled_us, now_us, Some(8));
            worker.record_delivery(FIRST_SIZE_CLASS, scheduled_us, now_us, 1);
        }
        let mut merged = Measurements::default();
        merged.merge(&postcard::from_bytes(&postcard::to_stdvec(&worker).unwrap()).unwrap());

        assert_eq!((&merged.acknowledged_by_second[..], merged.acknowledged_envelope_count), (&[1][..], 8));
        for histogram in [&merged.merge_delivery_classes(), &merged.steps[0].ack, &merged.delivery_by_second[1]] {
            let percentiles = histogram.compute_percentiles();
            assert!(percentiles.count == 1 && (6_000.0..6_060.0).contains(&percentiles.p50), "{percentiles:?}");
        }
        assert_eq!(merged.stalls.find_stalls().find_max_ms(0.0..f64::MAX), 6_000);
    }
}
