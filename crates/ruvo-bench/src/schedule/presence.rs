//! When each device is online, as a function that any generator can evaluate for any device.
//!
//! The ordinary devices form a ring, in `Population::churn_order`. The online ones are an arc of it, which each churn
//! event advances by one device.

use ruvo_checker::DeviceNumber;

use super::{Phase, TrafficPlan};
use crate::permutation::{hash_to_fraction, hash_value};
use crate::population::Population;
use crate::workload::Workload;

/// Precedes every time in a phase.
pub const BEFORE_PHASE: i64 = -1;
/// Follows every time in a phase.
pub const AFTER_PHASE: i64 = i64::MAX;

/// A time for which a device is offline, in microseconds from the start of the phase. It may be empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Absence {
    pub leave_us: i64,
    pub return_us: i64,
}

/// The presence of all devices during one phase.
pub struct Presence<'a> {
    workload: &'a Workload,
    population: &'a Population,
    phase: Phase,
    /// The churn events of all earlier phases, and of this one.
    earlier_churn_count: i64,
    churn_count: i64,
}

impl<'a> Presence<'a> {
    /// Creates the presence before the first phase.
    pub fn new(workload: &'a Workload, population: &'a Population) -> Self {
        Self { workload, population, phase: Phase::Preload, earlier_churn_count: 0, churn_count: 0 }
    }

    /// Advances to the next phase.
    pub fn begin_phase(&mut self, phase: &Phase) {
        self.earlier_churn_count += self.churn_count;
        self.churn_count = match phase {
            Phase::Traffic(plan) => ((plan.warmup_s + plan.duration_s) * self.workload.churn.reconnects_per_s) as i64,
            Phase::Preload | Phase::Upload => 0,
        };
        self.phase = phase.clone();
    }

    /// Returns the absences of `device`, which are disjoint and ascend.
    pub fn list_absences(&self, device: DeviceNumber) -> Vec<Absence> {
        let plan = match &self.phase {
            Phase::Traffic(plan) if plan.has_events => Some(plan),
            _ => None,
        };
        if device >= self.population.churn_order.size {
            let build_absence = |entry_index: usize| Absence {
                leave_us: if matches!(self.phase, Phase::Upload) { 0 } else { BEFORE_PHASE },
                return_us: (plan.zip(self.workload.backlogs[entry_index].return_at_s))
                    .map_or(AFTER_PHASE, |(plan, return_at_s)| plan.convert_second(return_at_s) as i64),
            };
            return self.population.find_backlog_index(device).map(build_absence).into_iter().collect();
        }
        if self.population.slow_readers.contains_key(&device) {
            return Vec::new();
        }
        let mut absences = self.list_churn_absences(device);
        plan.into_iter().for_each(|plan| self.add_mass_disconnects(plan, device, &mut absences));
        absences
    }

    /// Returns the time from which `device` stays online through the end of the phase, if it is online then.
    pub fn find_last_return_us(&self, device: DeviceNumber) -> Option<u64> {
        let return_us = self.list_absences(device).last().map_or(0, |absence| absence.return_us);
        (return_us != AFTER_PHASE).then_some(return_us as u64)
    }

    fn list_churn_absences(&self, device: DeviceNumber) -> Vec<Absence> {
        let order = self.population.churn_order;
        let (ring_size, offline_count) =
            (order.size.into(), (order.size - self.population.ordinary_online_count).into());
        let position = (i64::from(order.map_forward(device)) - self.earlier_churn_count).rem_euclid(ring_size);
        let leave_indexes = (position - ring_size..self.churn_count).step_by(ring_size as usize);
        let build_absence = |leave_index: i64| Absence {
            leave_us: self.compute_churn_time_us(leave_index),
            return_us: self.compute_churn_time_us(leave_index.saturating_add(offline_count)),
        };
        leave_indexes.map(build_absence).filter(|absence| absence.return_us != BEFORE_PHASE).collect()
    }

    /// Each event is at a random time within its own interval.
    fn compute_churn_time_us(&self, event_index: i64) -> i64 {
        match event_index {
            ..0 => BEFORE_PHASE,
            _ if event_index >= self.churn_count => AFTER_PHASE,
            _ => {
                let jitter = hash_to_fraction(self.workload.seed, (self.earlier_churn_count + event_index) as u64);
                ((event_index as f64 + jitter) * 1e6 / self.workload.churn.reconnects_per_s) as i64
            }
        }
    }

    fn add_mass_disconnects(&self, plan: &TrafficPlan, device: DeviceNumber, absences: &mut Vec<Absence>) {
        for (entry_index, spec) in self.workload.disconnects.iter().enumerate() {
            let key = hash_value(!self.workload.seed, entry_index as u64);
            let leave_us = plan.convert_second(spec.at_s) as i64;
            let is_offline = absences.iter().any(|absence| (absence.leave_us..absence.return_us).contains(&leave_us));
            if is_offline || hash_to_fraction(key, device.into()) >= spec.device_fraction {
                continue;
            }
            let return_s = spec.at_s + spec.duration_s + spec.return_window_s * hash_to_fraction(!key, device.into());
            absences.push(Absence { leave_us, return_us: plan.convert_second(return_s) as i64 });
            absences.sort_unstable();
            absences.dedup_by(|later, earlier| {
                let overlaps = later.leave_us < earlier.return_us;
                earlier.return_us = if overlaps { earlier.return_us.max(later.return_us) } else { earlier.return_us };
                overlaps
            });
        }
    }
}
