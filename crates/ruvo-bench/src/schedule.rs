//! The schedule of one generator: what its devices send, and when they are online.
//!
//! It is a pure function of the workload, the generator's partition and the sequence of phases, so a restarted
//! generator computes it again. No generator computes the sends of another.

mod presence;
mod sources;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::{Context, ensure};
use foldhash::HashSet;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use ruvo_checker::{DeviceNumber, OperationId};
use serde::{Deserialize, Serialize};

use self::presence::{AFTER_PHASE, BEFORE_PHASE, Presence};
use self::sources::{Draw, Sources};
use crate::clock::convert_to_us;
use crate::permutation::hash_value;
use crate::population::{AGING_ACCOUNT, AccountNumber, Partition, Population};
use crate::workload::{OperationKind, Workload};

/// How many backlog devices one preloaded operation addresses.
const PRELOAD_FAN_OUT: u32 = 32;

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

impl TrafficPlan {
    /// Returns the time from the start of the phase to `second`, or to the end of the traffic if that is earlier.
    pub fn convert_second(&self, second: f64) -> u64 {
        convert_to_us(self.warmup_s + second.min(self.duration_s))
    }

    /// Returns the second at which the measurement of each rate step starts: its first whole one.
    pub fn list_step_seconds(&self) -> Vec<f64> {
        self.rate.iter().map(|step| step.0.ceil()).take_while(|&second| second < self.duration_s).collect()
    }
}

/// Something that a device does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event {
    /// From the start of the phase, including its warm-up. In a phase without timing it is the index of a batch, which
    /// starts when all earlier ones are acknowledged.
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
    /// Goes online.
    Connect,
    /// Goes offline.
    Disconnect,
}

/// One send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Operation {
    /// Ascends in each generator's schedule, and belongs to the generator's partition.
    pub id: OperationId,
    /// The recipient accounts.
    pub audience: Audience,
    /// The size of the body.
    pub body_bytes: u32,
    /// What it stands for. The relay cannot tell.
    pub kind: OperationKind,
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
    /// Only this device: a receipt or an audit.
    Device(DeviceNumber),
    /// This many backlog accounts, from this one.
    Backlog(u8, AccountNumber),
}

impl Audience {
    /// Returns the recipient accounts of an operation from `sender`.
    pub fn list_accounts(self, population: &Population, sender: DeviceNumber) -> impl Iterator<Item = AccountNumber> {
        let (members, range, other) = match self {
            Self::Conversation(class, rank) => {
                (Some(population.size_classes[class as usize].list_members(rank)), 0..0, None)
            }
            Self::OwnAccount => (None, 0..0, Some(population.find_account(sender))),
            Self::Device(device) => (None, 0..0, Some(population.find_account(device))),
            Self::HotPair(account) => (None, account..account + 1, Some(population.find_account(sender))),
            Self::Backlog(count, first) => (None, first..first + u32::from(count), None),
        };
        members.into_iter().flatten().chain(range).chain(other)
    }

    /// Returns each device that an operation from `sender` reaches, after its account.
    pub fn list_recipients(
        self,
        population: &Population,
        sender: DeviceNumber,
    ) -> impl Iterator<Item = (AccountNumber, DeviceNumber)> {
        let list_devices = |account| population.list_devices(account).map(move |device| (account, device));
        self.list_accounts(population, sender)
            .flat_map(list_devices)
            .filter(move |&(_, device)| self.reaches_device(sender, device))
    }

    /// Whether an operation from `sender` reaches `device` of a recipient account.
    pub fn reaches_device(self, sender: DeviceNumber, device: DeviceNumber) -> bool {
        if let Self::Device(recipient) = self { device == recipient } else { device != sender }
    }
}

/// Returns the events that are sends, each with its operation.
pub fn list_sends(events: &[Event]) -> impl Iterator<Item = (&Event, Operation)> {
    events.iter().filter_map(|event| match event.action {
        Action::Send(operation) => Some((event, operation)),
        Action::Connect | Action::Disconnect => None,
    })
}

/// The envelopes of a phase, including its warm-up.
#[derive(Serialize, Deserialize)]
pub struct EnvelopeCounts {
    /// Per generator, those for devices that stay online through the end of the phase.
    pub awaited_counts: Vec<u64>,
    /// The bodies and the mean headers of the others.
    pub offline_payload_bytes: u64,
}

/// Generates the events of successive phases.
pub struct Schedule<'a> {
    workload: &'a Workload,
    population: &'a Population,
    partition: Partition,
    sources: Sources<'a>,
    /// Of the last generated phase.
    presence: Presence<'a>,
    random: Xoshiro256PlusPlus,
    next_operation_id: OperationId,
    /// The own devices that are online and not slow readers.
    senders: HashSet<DeviceNumber>,
    /// The edits and deletes that offline devices upload on their return.
    offline_operations: BTreeMap<DeviceNumber, Vec<Audience>>,
    /// The connects and disconnects of the phase that are not yet in `events`.
    presence_events: VecDeque<Event>,
    events: Vec<Event>,
}

impl<'a> Schedule<'a> {
    /// Creates the schedule before its first phase.
    pub fn new(workload: &'a Workload, population: &'a Population, partition: Partition) -> Self {
        let can_send =
            |device: &u32| population.is_initially_online(*device) && !population.slow_readers.contains_key(device);
        Self {
            workload,
            population,
            partition,
            sources: Sources::new(workload, population, partition),
            presence: Presence::new(workload, population),
            random: Xoshiro256PlusPlus::seed_from_u64(hash_value(
                workload.seed.rotate_left(32),
                partition.index.into(),
            )),
            next_operation_id: partition.index,
            senders: population.list_partition_devices(partition).filter(can_send).collect(),
            offline_operations: BTreeMap::new(),
            presence_events: VecDeque::new(),
            events: Vec::new(),
        }
    }

    /// Returns the events of the next phase, in time order.
    pub fn generate_phase(&mut self, phase: &Phase) -> anyhow::Result<Vec<Event>> {
        self.presence.begin_phase(phase);
        self.presence_events = self.list_presence_events().into();
        match phase {
            Phase::Preload => self.generate_preload()?,
            Phase::Traffic(plan) => self.generate_traffic(plan),
            Phase::Upload => {
                for (device, audiences) in std::mem::take(&mut self.offline_operations) {
                    audiences.into_iter().for_each(|audience| self.emit_send(0, device, audience, OperationKind::Edit));
                }
            }
        }
        self.advance_time(u64::MAX);
        ensure!(self.next_operation_id < 1 << 31, "the run needs operation IDs above the limit of 2^31");
        Ok(std::mem::take(&mut self.events))
    }

    /// Returns the time in the last generated phase from which it waits for the envelopes of `device`, which may belong
    /// to any generator: the start of an online period that lasts through the end of the phase.
    pub fn find_awaited_from_us(&self, device: DeviceNumber) -> Option<u64> {
        self.presence.find_last_return_us(device).filter(|_| !self.population.slow_readers.contains_key(&device))
    }

    /// Divides the envelopes of `events`, which are those of the last generated phase.
    pub fn count_envelopes(&self, events: &[Event], excluded_devices: &BTreeSet<DeviceNumber>) -> EnvelopeCounts {
        let (mut counts, mut offline_payload_bytes) = (vec![0; self.partition.count as usize], 0.0);
        let header_bytes = self.workload.traffic.header_bytes.entries().iter();
        let mean_header_bytes: f64 = header_bytes.map(|&(size, share)| f64::from(size) * share).sum();
        for (event, operation) in list_sends(events).filter(|(event, _)| !excluded_devices.contains(&event.device)) {
            for (account, device) in operation.audience.list_recipients(self.population, event.device) {
                let is_awaited = self.find_awaited_from_us(device).is_some_and(|from_us| from_us <= event.time_us)
                    && !excluded_devices.contains(&device);
                counts[self.partition.find_owner(account) as usize] += u64::from(is_awaited);
                if !is_awaited {
                    offline_payload_bytes += f64::from(operation.body_bytes) + mean_header_bytes;
                }
            }
        }
        EnvelopeCounts { awaited_counts: counts, offline_payload_bytes: offline_payload_bytes as u64 }
    }

    fn list_presence_events(&self) -> Vec<Event> {
        let mut events = Vec::new();
        for device in self.population.list_partition_devices(self.partition) {
            for absence in self.presence.list_absences(device) {
                let changes = [(absence.leave_us, Action::Disconnect), (absence.return_us, Action::Connect)];
                let changes = changes.into_iter().filter(|change| ![BEFORE_PHASE, AFTER_PHASE].contains(&change.0));
                events.extend(changes.map(|(time_us, action)| Event { time_us: time_us as u64, device, action }));
            }
        }
        events.sort_by_key(|event| event.time_us);
        events
    }

    /// Divides the operations of each group of backlog devices into streams, at least one per group and about one per
    /// generator. A stream has one sender, so that the relay can batch it. All advance at equal relative speed, so that
    /// their envelopes are interleaved in the relay's store. Aged backlogs have one batch per checkpoint, and one
    /// sender in all if some are on the first shard.
    fn generate_preload(&mut self) -> anyhow::Result<()> {
        let mut groups = Vec::new();
        for (spec, accounts) in self.workload.backlogs.iter().zip(&self.population.backlog_accounts) {
            for first in accounts.clone().step_by(PRELOAD_FAN_OUT as usize) {
                groups.push((
                    Audience::Backlog(PRELOAD_FAN_OUT.min(accounts.end - first) as u8, first),
                    spec.operation_count,
                ));
            }
        }
        let group_count = groups.len() as u32;
        let mut streams = Vec::new();
        let has_one_sender = self.workload.aging.is_some() && self.workload.backlogs.iter().any(|it| it.first_shard);
        let streams_per_group = if has_one_sender { 1 } else { (self.partition.count / group_count.max(1)).max(1) };
        if !has_one_sender {
            let own_devices = self.population.list_partition_devices(self.partition);
            let mut senders =
                own_devices.filter(|device| self.senders.contains(device)).collect::<Vec<_>>().into_iter().cycle();
            for stream_index in self.partition.select_numbers(0..group_count * streams_per_group) {
                let (audience, operation_count) = groups[(stream_index % group_count) as usize];
                let own_count = (operation_count + stream_index / group_count) / streams_per_group;
                let sender = senders.next().context("the generator has no online device that can preload a backlog")?;
                streams.push((sender, audience, u64::from(own_count)));
            }
        } else if self.partition.find_owner(AGING_ACCOUNT) == self.partition.index {
            let sender = self.population.list_devices(AGING_ACCOUNT).start;
            streams.extend(groups.into_iter().map(|(audience, count)| (sender, audience, u64::from(count))));
        }
        let round_count = streams.iter().map(|stream| stream.2).max().unwrap_or(0);
        let batch_size = self
            .workload
            .aging
            .as_ref()
            .map_or(u64::MAX, |aging| aging.operations_per_checkpoint.div_ceil(streams_per_group).into());
        for round in 0..round_count {
            for (stream_index, &(sender, audience, operation_count)) in (0..).zip(&streams) {
                // The offset keeps the short streams from all sending in the same rounds.
                let offset = stream_index * round_count / streams.len() as u64;
                let count_sends = |round| (round * operation_count + offset) / round_count;
                if count_sends(round + 1) > count_sends(round) {
                    self.emit_send(round / batch_size, sender, audience, OperationKind::Send);
                }
            }
        }
        Ok(())
    }

    fn generate_traffic(&mut self, plan: &TrafficPlan) {
        let mut step_start_us = 0;
        for (index, &(_, rate)) in plan.rate.iter().enumerate() {
            let step_end_us = plan.convert_second(plan.rate.get(index + 1).map_or(plan.duration_s, |next| next.0));
            let mut arrival_us = step_start_us as f64 + self.sample_interval_us(rate);
            while arrival_us < step_end_us as f64 {
                self.advance_time(arrival_us as u64);
                self.generate_operation(arrival_us as u64);
                arrival_us += self.sample_interval_us(rate);
            }
            step_start_us = step_end_us;
        }
    }

    /// Draws the interval of the generator's part of a Poisson process. It is infinite at rate 0.
    fn sample_interval_us(&mut self, rate: f64) -> f64 {
        self.random.sample::<f64, _>(Exp1) * 1e6 / (rate * self.sources.rate_share()).abs()
    }

    /// Emits the connects and disconnects through `time_us`.
    fn advance_time(&mut self, time_us: u64) {
        while let Some(event) = self.presence_events.pop_front_if(|event| event.time_us <= time_us) {
            self.events.push(event);
            if event.action == Action::Disconnect {
                self.senders.remove(&event.device);
                continue;
            }
            self.senders.insert(event.device);
            for audience in self.offline_operations.remove(&event.device).unwrap_or_default() {
                self.emit_send(event.time_us, event.device, audience, OperationKind::Edit);
            }
        }
    }

    fn generate_operation(&mut self, time_us: u64) {
        let draw = self.sources.draw_operation(&mut self.random, |device| self.senders.contains(&device));
        let Some(Draw { sender, audience, kind }) = draw else { return };
        self.emit_send(time_us, sender, audience, kind);
        let population = self.population;
        let is_offline = |device: &u32| !self.senders.contains(device) && !population.slow_readers.contains_key(device);
        if kind.is_revision()
            && self.random.random_bool(self.workload.traffic.offline_author_fraction)
            && let Some(author) =
                population.list_devices(population.find_account(sender)).filter(is_offline).choose(&mut self.random)
        {
            self.offline_operations.entry(author).or_default().push(audience);
        }
    }

    fn emit_send(&mut self, time_us: u64, device: DeviceNumber, audience: Audience, kind: OperationKind) {
        let body_bytes = self.workload.traffic.select_body_bytes(kind).sample_value(&mut self.random);
        let action = Action::Send(Operation { id: self.next_operation_id, audience, body_bytes, kind });
        self.events.push(Event { time_us, device, action });
        self.next_operation_id = self.next_operation_id.saturating_add(self.partition.count);
    }
}

#[cfg(test)]
mod tests;
