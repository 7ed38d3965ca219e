//! The accounts, devices and conversations of a workload: a pure function of its keys and seed.
//!
//! Nothing here takes memory or time in proportion to the population, except [`Population::select_slow_readers`].
//! Accounts are numbered from 0: first the ordinary ones, then the hot and the idle ones, then one per backlog device.
//! The devices of an account have consecutive numbers.

use std::collections::BTreeMap;
use std::ops::Range;

use ruvo_checker::DeviceNumber;
use serde::{Deserialize, Serialize};

use crate::distribution::Distribution;
use crate::permutation::{Permutation, hash_to_fraction, hash_value};
use crate::workload::{Workload, WorkloadError, check_value};

/// The layers of a size class are filled to one part in this many, so that the number of memberships varies by account.
const LAYER_SPARSITY: u32 = 4;
/// The sum of the Zipf weights is an integral from this rank on, with a relative error below 10^-7.
const EXACT_ZIPF_RANK_COUNT: u32 = 1_000;

/// The sender of aged backlogs. It is on the first shard, so that backlogs there need no forwarding.
pub const AGING_ACCOUNT: AccountNumber = 0;

/// An account's number in the population.
pub type AccountNumber = u32;

/// The `read_bytes_per_s` of each device that reads slowly.
pub type SlowReaders = BTreeMap<DeviceNumber, u64>;

/// The accounts of one generator: those whose number is `index` modulo `count`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Partition {
    pub index: u32,
    pub count: u32,
}

impl Partition {
    /// Returns those of `numbers` that belong to this partition.
    pub fn select_numbers(self, numbers: Range<u32>) -> impl ExactSizeIterator<Item = u32> + Clone {
        let offset = (self.index + self.count - numbers.start % self.count) % self.count;
        (numbers.start + offset..numbers.end).step_by(self.count as usize)
    }

    /// Returns the index of the partition that has the account or the operation with `number`.
    pub fn find_owner(self, number: u32) -> u32 {
        number % self.count
    }

    /// Returns the index of an own account or operation among those of this partition.
    pub fn find_local_index(self, number: u32) -> usize {
        (number / self.count) as usize
    }
}

/// The static part of a workload.
pub struct Population {
    /// In ascending order. The last one is empty.
    segments: Vec<Segment>,
    /// The accounts that are members of conversations.
    pub ordinary_accounts: Range<AccountNumber>,
    /// The accounts of each `[[hot_account]]` entry, and then of each `[[idle_account]]` entry.
    pub hot_accounts: Vec<Range<AccountNumber>>,
    /// The accounts of all `[[idle_account]]` entries.
    pub idle_accounts: Range<AccountNumber>,
    /// The accounts of each `[[backlog]]` entry.
    pub backlog_accounts: Vec<Range<AccountNumber>>,
    /// One per entry of `conversations.member_count`.
    pub size_classes: Vec<SizeClass>,
    /// The order in which churn selects the ordinary devices. The first `ordinary_online_count` start online.
    pub churn_order: Permutation,
    pub ordinary_online_count: u32,
    /// Empty unless the caller stores the result of [`Self::select_slow_readers`].
    pub slow_readers: SlowReaders,
    first_shard_fraction: Option<f64>,
    /// Accounts that are on the first shard in any case.
    first_shard_accounts: Vec<Range<AccountNumber>>,
}

/// Consecutive accounts with equal device counts.
struct Segment {
    first_account: AccountNumber,
    first_device: DeviceNumber,
    devices_per_account: u32,
}

/// The conversations of one size. Their ranks count from 0, in descending order of popularity.
///
/// Ranks alternate between layers. The conversations of a layer are consecutive slices of a permutation of the
/// accounts, so both the members of a conversation and the conversations of an account can be computed.
pub struct SizeClass {
    pub member_count: u32,
    conversation_count: u32,
    layer_count: u32,
    account_count: u32,
    key: u64,
    zipf_exponent: f64,
    /// The share of all operations that the conversation at rank 0 has.
    top_share: f64,
}

impl SizeClass {
    fn new(workload: &Workload, class_index: usize) -> Self {
        let (spec, account_count) = (&workload.conversations, workload.population.account_count);
        let entries = spec.member_count.entries();
        let (member_count, share) = entries[class_index];
        let mean_member_count: f64 = entries.iter().map(|&(size, share)| f64::from(size) * share).sum();
        let total_count = spec.per_account * f64::from(account_count) / mean_member_count;
        let conversation_count = (total_count * share).round().max(1.0) as u32;
        let min_layer_count = conversation_count.div_ceil(account_count / member_count);
        Self {
            member_count,
            conversation_count,
            layer_count: min_layer_count.saturating_mul(LAYER_SPARSITY).min(conversation_count),
            account_count,
            key: hash_value(workload.seed, class_index as u64),
            zipf_exponent: spec.zipf_exponent,
            top_share: share / sum_zipf_weights(conversation_count, spec.zipf_exponent),
        }
    }

    /// Returns the members of the conversation at `rank`.
    pub fn list_members(&self, rank: u32) -> impl Iterator<Item = AccountNumber> + use<> {
        let permutation = self.build_permutation(rank % self.layer_count);
        let first_slot = rank / self.layer_count * self.member_count;
        (first_slot..first_slot + self.member_count).map(move |slot| permutation.map_forward(slot))
    }

    /// Returns the ranks of the conversations of `account`.
    pub fn list_ranks(&self, account: AccountNumber) -> impl Iterator<Item = u32> {
        (0..self.layer_count).filter_map(move |layer| {
            let position = self.build_permutation(layer).map_backward(account) / self.member_count;
            let rank = u64::from(position) * u64::from(self.layer_count) + u64::from(layer);
            (rank < self.conversation_count.into()).then_some(rank as u32)
        })
    }

    /// Returns the share of all operations that the conversation at `rank` has.
    pub fn compute_share(&self, rank: u32) -> f64 {
        self.top_share * f64::from(rank + 1).powf(-self.zipf_exponent)
    }

    fn build_permutation(&self, layer: u32) -> Permutation {
        Permutation { key: hash_value(self.key, layer.into()), size: self.account_count }
    }
}

fn sum_zipf_weights(rank_count: u32, exponent: f64) -> f64 {
    let exact_count = rank_count.min(EXACT_ZIPF_RANK_COUNT);
    let exact_sum: f64 = (1..=exact_count).map(|rank| f64::from(rank).powf(-exponent)).sum();
    let antiderivative = |rank: u32| match (f64::from(rank) + 0.5, 1.0 - exponent) {
        (limit, power) if power.abs() < 1e-6 => limit.ln(),
        (limit, power) => limit.powf(power) / power,
    };
    exact_sum + antiderivative(rank_count) - antiderivative(exact_count)
}

impl Population {
    /// Describes the population. Device counts and the offline fraction are exact.
    pub fn new(workload: &Workload) -> Self {
        let spec = &workload.population;
        let class_indexes = 0..workload.conversations.member_count.entries().len();
        let mut population = Self {
            segments: vec![Segment { first_account: 0, first_device: 0, devices_per_account: 0 }],
            ordinary_accounts: 0..spec.account_count,
            hot_accounts: Vec::new(),
            idle_accounts: 0..0,
            backlog_accounts: Vec::new(),
            size_classes: class_indexes.map(|index| SizeClass::new(workload, index)).collect(),
            churn_order: Permutation { key: workload.seed, size: 0 },
            ordinary_online_count: 0,
            slow_readers: SlowReaders::new(),
            first_shard_fraction: spec.first_shard_fraction,
            first_shard_accounts: Vec::from_iter(workload.aging.as_ref().map(|_| AGING_ACCOUNT..AGING_ACCOUNT + 1)),
        };
        population.add_accounts(spec.account_count, &spec.devices_per_account);
        let device_count = population.device_count();
        let offline_count = (f64::from(device_count) * spec.offline_fraction).round() as u32;
        population.churn_order.size = device_count;
        population.ordinary_online_count = (device_count - offline_count).max(1);
        for spec in &workload.hot_accounts {
            let accounts = population.add_accounts(spec.account_count, &spec.devices_per_account.to_distribution());
            population.hot_accounts.push(accounts);
        }
        let idle_count: u32 =
            workload.hot_accounts.iter().filter(|spec| spec.is_idle).map(|spec| spec.account_count).sum();
        population.idle_accounts = population.account_count() - idle_count..population.account_count();
        for spec in &workload.backlogs {
            let accounts = population.add_accounts(spec.device_count, &Distribution::new_constant(1));
            population.first_shard_accounts.extend(spec.first_shard.then_some(accounts.clone()));
            population.backlog_accounts.push(accounts);
        }
        population
    }

    /// The number of accounts of all kinds.
    pub fn account_count(&self) -> u32 {
        self.segments[self.segments.len() - 1].first_account
    }

    /// The number of devices of all kinds.
    pub fn device_count(&self) -> u32 {
        self.segments[self.segments.len() - 1].first_device
    }

    /// The number of devices that belong to `[[backlog]]` entries.
    pub fn backlog_device_count(&self) -> u32 {
        self.backlog_accounts.iter().map(|accounts| accounts.len() as u32).sum()
    }

    /// The number of devices that start online.
    pub fn online_count(&self) -> u32 {
        self.device_count() - self.backlog_device_count() - (self.churn_order.size - self.ordinary_online_count)
    }

    /// Whether `device` starts online.
    pub fn is_initially_online(&self, device: DeviceNumber) -> bool {
        match device < self.churn_order.size {
            true => self.churn_order.map_forward(device) < self.ordinary_online_count,
            false => self.find_backlog_index(device).is_none(),
        }
    }

    /// Whether `account` must be on the first shard or on another, if the workload determines that.
    pub fn is_on_first_shard(&self, account: AccountNumber) -> Option<bool> {
        if self.first_shard_accounts.iter().any(|accounts| accounts.contains(&account)) {
            return Some(true);
        }
        let fraction = self.first_shard_fraction.filter(|_| self.ordinary_accounts.contains(&account))?;
        Some(hash_to_fraction(self.churn_order.key, account.into()) < fraction)
    }

    /// Returns the devices of `account`.
    pub fn list_devices(&self, account: AccountNumber) -> Range<DeviceNumber> {
        let segment = &self.segments[self.segments.partition_point(|segment| segment.first_account <= account) - 1];
        let first_device = segment.first_device + (account - segment.first_account) * segment.devices_per_account;
        first_device..first_device + segment.devices_per_account
    }

    /// Returns the account of `device`.
    pub fn find_account(&self, device: DeviceNumber) -> AccountNumber {
        let segment = &self.segments[self.segments.partition_point(|segment| segment.first_device <= device) - 1];
        segment.first_account + (device - segment.first_device) / segment.devices_per_account
    }

    /// Returns the index of `device` in its account's device list, which counts from 1.
    pub fn find_device_index(&self, device: DeviceNumber) -> u32 {
        device - self.list_devices(self.find_account(device)).start + 1
    }

    /// Returns the index of the `[[backlog]]` entry that `device` belongs to.
    pub fn find_backlog_index(&self, device: DeviceNumber) -> Option<usize> {
        self.backlog_accounts.iter().position(|accounts| accounts.contains(&self.find_account(device)))
    }

    /// Returns the devices of `partition`, in ascending order.
    pub fn list_partition_devices(&self, partition: Partition) -> impl Iterator<Item = DeviceNumber> {
        partition.select_numbers(0..self.account_count()).flat_map(|account| self.list_devices(account))
    }

    fn add_accounts(&mut self, account_count: u32, device_counts: &Distribution<u32>) -> Range<AccountNumber> {
        let accounts = self.account_count()..self.account_count() + account_count;
        let mut cumulative_share = 0.0;
        for &(devices_per_account, share) in device_counts.entries() {
            cumulative_share += share;
            let first_account = accounts.start + (cumulative_share * f64::from(account_count)).round() as u32;
            let first_device = self.device_count() + (first_account - self.account_count()) * devices_per_account;
            self.segments.last_mut().expect("the last segment is empty").devices_per_account = devices_per_account;
            self.segments.push(Segment { first_account, first_device, devices_per_account: 0 });
        }
        accounts
    }

    /// Selects online devices of the accounts with the highest expected inbound rate. If the workload has slow readers,
    /// this visits every membership, so only the coordinator calls it.
    pub fn select_slow_readers(&self, workload: &Workload) -> Result<SlowReaders, WorkloadError> {
        let slow_count: usize = workload.slow_readers.iter().map(|spec| spec.device_count as usize).sum();
        if slow_count == 0 {
            return Ok(SlowReaders::new());
        }
        let online_count = self.ordinary_online_count as usize;
        let requirement = format!("less than the {online_count} online devices");
        check_value("the sum of slow_reader.device_count", slow_count, slow_count < online_count, &requirement)?;

        let mut inbound_shares = vec![0.0; self.ordinary_accounts.len()];
        for class in &self.size_classes {
            for rank in 0..class.conversation_count {
                let share = class.compute_share(rank);
                class.list_members(rank).for_each(|member| inbound_shares[member as usize] += share);
            }
        }
        let mut accounts: Vec<_> = self.ordinary_accounts.clone().collect();
        accounts.sort_by(|&left, &right| inbound_shares[right as usize].total_cmp(&inbound_shares[left as usize]));
        let devices = accounts.into_iter().flat_map(|account| self.list_devices(account));
        let read_rates = workload
            .slow_readers
            .iter()
            .flat_map(|spec| std::iter::repeat_n(spec.read_bytes_per_s, spec.device_count as usize));
        Ok(devices.filter(|&device| self.is_initially_online(device)).zip(read_rates).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::read_workload_text;

    #[test]
    fn reference_population_has_its_stated_size() {
        let population = Population::new(&read_workload_text("reference").parse().unwrap());
        assert_eq!((population.device_count(), population.online_count()), (100_000, 60_000));
        assert_eq!((0..100_000).filter(|&device| population.is_initially_online(device)).count(), 60_000);
        let count_memberships = |account| population.size_classes.iter().flat_map(|c| c.list_ranks(account)).count();
        let membership_count: usize = (0..40_000).map(count_memberships).sum();
        assert!(membership_count.abs_diff(12 * 40_000) < 500, "membership_count is {membership_count}");
    }

    #[test]
    fn members_and_ranks_are_inverse_and_shares_sum_to_one() {
        let mut share_sum = 0.0;
        for class in Population::new(&read_workload_text("peer").parse().unwrap()).size_classes {
            for rank in 0..class.conversation_count {
                assert!(class.list_members(rank).all(|member| class.list_ranks(member).any(|other| other == rank)));
                share_sum += class.compute_share(rank);
            }
        }
        assert!((share_sum - 1.0).abs() < 1e-6, "share_sum is {share_sum}");
    }

    #[test]
    fn slow_readers_are_members_of_the_most_popular_conversation() {
        let parse_workload = |device_count: u32| -> Workload {
            let entry = format!("[[slow_reader]]\ndevice_count = {device_count}\nread_bytes_per_s = 10");
            (read_workload_text("peer") + &entry).parse().unwrap()
        };
        let population = Population::new(&parse_workload(1));
        let (device, _) = population.select_slow_readers(&parse_workload(1)).unwrap().pop_first().unwrap();
        assert!(population.size_classes[0].list_members(0).any(|member| member == population.find_account(device)));
        assert!(population.select_slow_readers(&parse_workload(9_000)).is_err());
    }
}
