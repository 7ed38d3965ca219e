//! The schedule: which device sends what, and when it is online.
//!
//! It is a pure function of the workload and the sequence of phases. Every worker computes all of it and executes its
//! own part, so each knows what its devices must receive without exchanging records with the others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use ruvo_checker::{DeviceNumber, OperationId};
use serde::{Deserialize, Serialize};

use crate::clock::convert_to_us;
use crate::population::{AccountNumber, Population};
use crate::workload::{OperationKind, Workload};

/// How many backlog devices one preloaded operation addresses.
const PRELOAD_FAN_OUT: u32 = 32;
/// How often a sender is drawn before an operation is dropped, because no sender is online or it has no recipient.
const MAX_DRAW_COUNT: usize = 64;

/// A part of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Phase {
    /// Fills the mailboxes of the backlog devices.
    Preload,
    /// Timed, open-loop traffic.
    Traffic(TrafficPlan),
    /// Uploads what offline authors still hold, and takes the backlog devices offline again.
    Upload,
}

/// The timing of a traffic phase.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrafficPlan {
    /// Steps of (from_second, operations_per_s). The warm-up has the first step's rate.
    pub rate: Vec<(f64, f64)>,
    /// The time before second 0.
    pub warmup_s: f64,
    /// The measured time.
    pub duration_s: f64,
    /// Whether the workload's backlogs, disconnects and faults apply.
    pub has_events: bool,
}

/// Something that a device does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event {
    /// From the start of the phase, including its warm-up.
    pub time_us: u64,
    /// The acting device.
    pub device: DeviceNumber,
    /// What it does.
    pub action: Action,
}

/// What a device does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Sends an operation.
    Send(Operation),
    /// Goes online. Operations from this ID on find it online.
    Connect(OperationId),
    /// Goes offline.
    Disconnect,
}

/// One send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Operation {
    /// Counts in schedule order, which is also each device's send order.
    pub id: OperationId,
    /// The recipient accounts.
    pub audience: Audience,
    /// The size of the body.
    pub body_bytes: u32,
}

/// The recipient accounts of an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// The members of the conversation with this size class and rank.
    Conversation(u8, u32),
    /// The sender's account: a read marker.
    OwnAccount,
    /// The sender's account and this one, one of which is hot.
    HotPair(AccountNumber),
    /// This many backlog accounts, from this one.
    Backlog(u8, AccountNumber),
}

impl Audience {
    /// Returns the recipient accounts of an operation from `sender`.
    pub fn list_accounts(self, population: &Population, sender: DeviceNumber) -> impl Iterator<Item = AccountNumber> {
        let (members, range, other) = match self {
            Self::Conversation(class, rank) => (population.size_classes[class as usize].list_members(rank), 0..0, None),
            Self::OwnAccount => (&[][..], 0..0, Some(population.find_account(sender))),
            Self::HotPair(account) => (&[][..], account..account + 1, Some(population.find_account(sender))),
            Self::Backlog(count, first) => (&[][..], first..first + u32::from(count), None),
        };
        members.iter().copied().chain(range).chain(other)
    }

    /// Returns how many mailboxes an operation from `sender` reaches.
    pub fn count_envelopes(self, population: &Population, sender: DeviceNumber) -> u32 {
        let accounts = self.list_accounts(population, sender);
        let device_count: usize = accounts.map(|account| population.list_devices(account).len()).sum();
        device_count as u32 - u32::from(!matches!(self, Self::Backlog(..)))
    }
}

/// An event whose time is known in advance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Churn,
    MassDisconnect { entry_index: usize },
    Return { device: DeviceNumber },
    BacklogReturn { entry_index: usize },
}

/// Generates the events of successive phases.
pub struct Schedule<'a> {
    workload: &'a Workload,
    population: &'a Population,
    random: Xoshiro256PlusPlus,
    next_operation_id: OperationId,
    /// Whether each device is online and not a slow reader.
    can_send: Vec<bool>,
    /// The online and the offline devices that churn may select.
    online_pool: Vec<DeviceNumber>,
    offline_pool: Vec<DeviceNumber>,
    /// The edits and deletes that offline devices upload on their return.
    offline_operations: BTreeMap<DeviceNumber, Vec<Audience>>,
    timers: BinaryHeap<Reverse<(u64, Timer)>>,
    time_us: u64,
    events: Vec<Event>,
}

impl<'a> Schedule<'a> {
    /// Creates the schedule before its first phase.
    pub fn new(workload: &'a Workload, population: &'a Population) -> Self {
        let mut can_send = population.initial_presence.clone();
        population.slow_readers.iter().for_each(|&(device, _)| can_send[device as usize] = false);
        let ordinary_devices = 0..population.list_devices(population.ordinary_accounts.end - 1).end;
        Self {
            workload,
            population,
            random: Xoshiro256PlusPlus::seed_from_u64(!workload.seed),
            next_operation_id: 0,
            online_pool: ordinary_devices.clone().filter(|&device| can_send[device as usize]).collect(),
            offline_pool: ordinary_devices.filter(|&device| !population.initial_presence[device as usize]).collect(),
            can_send,
            offline_operations: BTreeMap::new(),
            timers: BinaryHeap::new(),
            time_us: 0,
            events: Vec::new(),
        }
    }

    /// The ID of the first operation of the next phase.
    pub fn next_operation_id(&self) -> OperationId {
        self.next_operation_id
    }

    /// Passes the events of `phase` to `visit`, in time order.
    pub fn generate_phase(&mut self, phase: &Phase, mut visit: impl FnMut(Event)) {
        self.time_us = 0;
        match phase {
            Phase::Preload => self.generate_preload(&mut visit),
            Phase::Traffic(plan) => self.generate_traffic(plan, &mut visit),
            Phase::Upload => self.generate_upload(),
        }
        self.events.drain(..).for_each(visit);
    }

    /// Advances all backlogs at equal relative speed, so that their envelopes are interleaved in the relay's store.
    fn generate_preload(&mut self, visit: &mut impl FnMut(Event)) {
        let workload = self.workload;
        let round_count = workload.backlogs.iter().map(|spec| u64::from(spec.operation_count)).max().unwrap_or(0);
        for round in 0..round_count {
            for (spec, accounts) in workload.backlogs.iter().zip(&self.population.backlog_accounts) {
                let count_operations = |round: u64| round * u64::from(spec.operation_count) / round_count;
                if count_operations(round + 1) == count_operations(round) {
                    continue;
                }
                for first in accounts.clone().step_by(PRELOAD_FAN_OUT as usize) {
                    let sender = *self.online_pool.choose(&mut self.random).expect("one device is always online");
                    self.emit_send(sender, Audience::Backlog(PRELOAD_FAN_OUT.min(accounts.end - first) as u8, first));
                }
            }
            self.events.drain(..).for_each(&mut *visit);
        }
    }

    fn generate_traffic(&mut self, plan: &TrafficPlan, visit: &mut impl FnMut(Event)) {
        let convert_second = |second: f64| convert_to_us(plan.warmup_s + second.min(plan.duration_s));
        let end_us = convert_second(plan.duration_s);
        self.schedule_churn(end_us);
        if plan.has_events {
            for (entry_index, spec) in self.workload.disconnects.iter().enumerate() {
                self.timers.push(Reverse((convert_second(spec.at_s), Timer::MassDisconnect { entry_index })));
            }
            for (entry_index, spec) in self.workload.backlogs.iter().enumerate() {
                self.timers.push(Reverse((convert_second(spec.return_at_s), Timer::BacklogReturn { entry_index })));
            }
        }
        let mut step_start_us = 0;
        for (index, &(_, rate)) in plan.rate.iter().enumerate() {
            let step_end_us = plan.rate.get(index + 1).map_or(end_us, |next| convert_second(next.0));
            let mut arrival_us = step_start_us as f64 + self.sample_interval_us(rate);
            while arrival_us < step_end_us as f64 {
                self.advance_time(arrival_us as u64, end_us);
                self.generate_operation();
                self.events.drain(..).for_each(&mut *visit);
                arrival_us += self.sample_interval_us(rate);
            }
            step_start_us = step_end_us;
        }
        self.advance_time(end_us, end_us);
    }

    fn generate_upload(&mut self) {
        for (device, audiences) in std::mem::take(&mut self.offline_operations) {
            audiences.into_iter().for_each(|audience| self.emit_send(device, audience));
        }
        for account in self.population.backlog_accounts.iter().cloned().flatten() {
            self.emit_disconnect(self.population.list_devices(account).start);
        }
    }

    /// Draws the interval of a Poisson process. It is infinite at rate 0.
    fn sample_interval_us(&mut self, rate: f64) -> f64 {
        self.random.sample::<f64, _>(Exp1) * 1e6 / rate.abs()
    }

    fn schedule_churn(&mut self, end_us: u64) {
        let time_us = self.time_us as f64 + self.sample_interval_us(self.workload.churn.reconnects_per_s);
        if time_us < end_us as f64 {
            self.timers.push(Reverse((time_us.round() as u64, Timer::Churn)));
        }
    }

    /// Fires the timers through `time_us`. No timer is later than `end_us`, the end of the phase.
    fn advance_time(&mut self, time_us: u64, end_us: u64) {
        while let Some(&Reverse((timer_us, timer))) = self.timers.peek().filter(|entry| entry.0.0 <= time_us) {
            self.timers.pop();
            self.time_us = timer_us;
            self.fire_timer(timer, end_us);
        }
        self.time_us = time_us;
    }

    fn fire_timer(&mut self, timer: Timer, end_us: u64) {
        match timer {
            Timer::Churn => {
                if let Some(leaving) = remove_random_device(&mut self.online_pool, &mut self.random) {
                    let returning = remove_random_device(&mut self.offline_pool, &mut self.random);
                    self.offline_pool.extend(returning.map(|_| leaving));
                    self.emit_disconnect(leaving);
                    self.emit_return(returning.unwrap_or(leaving));
                }
                self.schedule_churn(end_us);
            }
            Timer::MassDisconnect { entry_index } => {
                let spec = &self.workload.disconnects[entry_index];
                for _ in 0..(self.online_pool.len() as f64 * spec.device_fraction).round() as usize {
                    let Some(device) = remove_random_device(&mut self.online_pool, &mut self.random) else { break };
                    let absence_us =
                        convert_to_us(spec.duration_s + spec.return_window_s * self.random.random::<f64>());
                    self.timers.push(Reverse(((self.time_us + absence_us).min(end_us), Timer::Return { device })));
                    self.emit_disconnect(device);
                }
            }
            Timer::Return { device } => self.emit_return(device),
            Timer::BacklogReturn { entry_index } => {
                for account in self.population.backlog_accounts[entry_index].clone() {
                    self.emit_event(
                        self.population.list_devices(account).start,
                        Action::Connect(self.next_operation_id),
                    );
                }
            }
        }
    }

    /// The kind and the size class are drawn once, and the sender until there is one, so the rate and the mix hold.
    fn generate_operation(&mut self) {
        if self.generate_hot_operation() {
            return;
        }
        let population = self.population;
        let kind = self.workload.traffic.mix.0.sample_value(&mut self.random);
        let class_index = self.workload.conversations.member_count.sample_index(&mut self.random);
        let class = &population.size_classes[class_index];
        for _ in 0..MAX_DRAW_COUNT {
            let rank = class.sample_rank(&mut self.random);
            let Some(sender) = self.sample_member_device(class.list_members(rank)) else { continue };
            let own_devices = population.list_devices(population.find_account(sender));
            let audience = match kind {
                OperationKind::ReadMarker => Audience::OwnAccount,
                _ => Audience::Conversation(class_index as u8, rank),
            };
            if own_devices.len() == 1 && (kind == OperationKind::ReadMarker || class.list_members(rank).len() == 1) {
                continue;
            }
            self.emit_send(sender, audience);
            if matches!(kind, OperationKind::Edit | OperationKind::Delete)
                && self.random.random_bool(self.workload.traffic.offline_author_fraction)
                && let Some(author) = self.sample_offline_device(own_devices)
            {
                self.offline_operations.entry(author).or_default().push(audience);
            }
            return;
        }
    }

    /// Returns whether the next operation belongs to a hot account.
    fn generate_hot_operation(&mut self) -> bool {
        let mut quantile: f64 = self.random.random();
        for (spec, accounts) in self.workload.hot_accounts.iter().zip(&self.population.hot_accounts) {
            if quantile >= spec.inbound_share + spec.outbound_share {
                quantile -= spec.inbound_share + spec.outbound_share;
                continue;
            }
            let hot_account = self.random.random_range(accounts.clone());
            if quantile >= spec.inbound_share {
                let sender = self.random.random_range(self.population.list_devices(hot_account));
                let recipient = self.random.random_range(self.population.ordinary_accounts.clone());
                self.emit_send(sender, Audience::HotPair(recipient));
            } else if let Some(&sender) = self.online_pool.choose(&mut self.random) {
                self.emit_send(sender, Audience::HotPair(hot_account));
            }
            return true;
        }
        false
    }

    /// Draws a member that has an online device, and then one of those devices.
    fn sample_member_device(&mut self, members: &[AccountNumber]) -> Option<DeviceNumber> {
        (0..MAX_DRAW_COUNT.min(8 * members.len())).find_map(|_| {
            let devices = self.population.list_devices(*members.choose(&mut self.random)?);
            devices.filter(|&device| self.can_send[device as usize]).choose(&mut self.random)
        })
    }

    fn sample_offline_device(&mut self, devices: Range<DeviceNumber>) -> Option<DeviceNumber> {
        let is_slow_reader = |device| self.population.slow_readers.iter().any(|reader| reader.0 == device);
        devices.filter(|&device| !self.can_send[device as usize] && !is_slow_reader(device)).choose(&mut self.random)
    }

    fn emit_disconnect(&mut self, device: DeviceNumber) {
        self.can_send[device as usize] = false;
        self.emit_event(device, Action::Disconnect);
    }

    fn emit_return(&mut self, device: DeviceNumber) {
        self.can_send[device as usize] = true;
        self.online_pool.push(device);
        self.emit_event(device, Action::Connect(self.next_operation_id));
        for audience in self.offline_operations.remove(&device).unwrap_or_default() {
            self.emit_send(device, audience);
        }
    }

    fn emit_send(&mut self, sender: DeviceNumber, audience: Audience) {
        let body_bytes = self.workload.traffic.body_bytes.sample_value(&mut self.random);
        self.emit_event(sender, Action::Send(Operation { id: self.next_operation_id, audience, body_bytes }));
        self.next_operation_id += 1;
    }

    fn emit_event(&mut self, device: DeviceNumber, action: Action) {
        self.events.push(Event { time_us: self.time_us, device, action });
    }
}

fn remove_random_device(pool: &mut Vec<DeviceNumber>, random: &mut Xoshiro256PlusPlus) -> Option<DeviceNumber> {
    (!pool.is_empty()).then(|| pool.swap_remove(random.random_range(..pool.len())))
}

#[cfg(test)]
mod tests;
