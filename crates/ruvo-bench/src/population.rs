//! The accounts, devices and conversations of a workload: a pure function of its keys and seed.
//!
//! Accounts are numbered from 0: first the ordinary ones, then the hot accounts, then one account per backlog device.
//! The devices of an account have consecutive numbers.

use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::Zipf;
use ruvo_checker::DeviceNumber;

use crate::distribution::Distribution;
use crate::workload::{Workload, WorkloadError, check_value};

/// An account's number in the population.
pub type AccountNumber = u32;

/// The static part of a workload.
pub struct Population {
    /// The first device of each account, and then the device count.
    first_devices: Vec<DeviceNumber>,
    device_accounts: Vec<AccountNumber>,
    /// The accounts that are members of conversations.
    pub ordinary_accounts: Range<AccountNumber>,
    /// The accounts of each `[[hot_account]]` entry.
    pub hot_accounts: Vec<Range<AccountNumber>>,
    /// The accounts of each `[[backlog]]` entry.
    pub backlog_accounts: Vec<Range<AccountNumber>>,
    /// One per entry of `conversations.member_count`.
    pub size_classes: Vec<SizeClass>,
    /// Whether each device is online at the start.
    pub initial_presence: Vec<bool>,
    /// The devices that read slowly, with their `read_bytes_per_s`.
    pub slow_readers: Vec<(DeviceNumber, u64)>,
}

/// The conversations of one size, in descending order of popularity.
pub struct SizeClass {
    member_count: usize,
    members: Vec<AccountNumber>,
    popularity: Zipf<f64>,
}

impl SizeClass {
    /// Returns the members of the conversation at `rank`, which counts from 0.
    pub fn list_members(&self, rank: u32) -> &[AccountNumber] {
        &self.members[rank as usize * self.member_count..][..self.member_count]
    }

    /// Draws a conversation by popularity.
    pub fn sample_rank(&self, random: &mut impl Rng) -> u32 {
        random.sample(self.popularity) as u32 - 1
    }
}

impl Population {
    /// Builds the population. Device counts and the offline fraction are exact, and only their assignment is random.
    pub fn new(workload: &Workload) -> Result<Self, WorkloadError> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(workload.seed);
        let mut population = Self {
            first_devices: vec![0],
            device_accounts: Vec::new(),
            ordinary_accounts: 0..workload.population.account_count,
            hot_accounts: Vec::new(),
            backlog_accounts: Vec::new(),
            size_classes: build_size_classes(workload, &mut random),
            initial_presence: Vec::new(),
            slow_readers: Vec::new(),
        };
        let spec = &workload.population;
        population.add_accounts(spec.account_count, &spec.devices_per_account, true, &mut random);
        let device_count = population.initial_presence.len();
        let offline_count = ((device_count as f64 * spec.offline_fraction).round() as usize).min(device_count - 1);
        population.initial_presence[..offline_count].fill(false);
        population.initial_presence.shuffle(&mut random);

        for spec in &workload.hot_accounts {
            let device_counts = spec.devices_per_account.to_distribution();
            let accounts = population.add_accounts(spec.account_count, &device_counts, true, &mut random);
            population.hot_accounts.push(accounts);
        }
        for spec in &workload.backlogs {
            let accounts =
                population.add_accounts(spec.device_count, &Distribution::new_constant(1), false, &mut random);
            population.backlog_accounts.push(accounts);
        }
        population.select_slow_readers(workload, device_count - offline_count)?;
        Ok(population)
    }

    /// The number of accounts of all kinds.
    pub fn account_count(&self) -> u32 {
        self.first_devices.len() as u32 - 1
    }

    /// The number of devices of all kinds.
    pub fn device_count(&self) -> u32 {
        self.device_accounts.len() as u32
    }

    /// Returns the devices of `account`.
    pub fn list_devices(&self, account: AccountNumber) -> Range<DeviceNumber> {
        self.first_devices[account as usize]..self.first_devices[account as usize + 1]
    }

    /// Returns the account of `device`.
    pub fn find_account(&self, device: DeviceNumber) -> AccountNumber {
        self.device_accounts[device as usize]
    }

    /// Returns the index of `device` in its account's device list, which counts from 1.
    pub fn find_device_index(&self, device: DeviceNumber) -> u32 {
        device - self.first_devices[self.find_account(device) as usize] + 1
    }

    /// Returns the index of the `[[backlog]]` entry that `device` belongs to.
    pub fn find_backlog_index(&self, device: DeviceNumber) -> Option<usize> {
        self.backlog_accounts.iter().position(|accounts| accounts.contains(&self.find_account(device)))
    }

    fn add_accounts(
        &mut self,
        account_count: u32,
        devices_per_account: &Distribution<u32>,
        is_online: bool,
        random: &mut impl Rng,
    ) -> Range<AccountNumber> {
        let mut device_counts: Vec<u32> = (0..account_count)
            .map(|index| devices_per_account.find_quantile((f64::from(index) + 0.5) / f64::from(account_count)))
            .collect();
        device_counts.shuffle(random);
        let accounts = self.account_count()..self.account_count() + account_count;
        for (account, device_count) in accounts.clone().zip(device_counts) {
            self.device_accounts.extend(std::iter::repeat_n(account, device_count as usize));
            self.first_devices.push(self.device_count());
        }
        self.initial_presence.resize(self.device_accounts.len(), is_online);
        accounts
    }

    /// Selects online devices of the accounts with the highest expected inbound rate.
    fn select_slow_readers(&mut self, workload: &Workload, online_count: usize) -> Result<(), WorkloadError> {
        let slow_count: usize = workload.slow_readers.iter().map(|spec| spec.device_count as usize).sum();
        if slow_count == 0 {
            return Ok(());
        }
        let requirement = format!("less than the {online_count} online devices");
        check_value("the sum of slow_reader.device_count", slow_count, slow_count < online_count, &requirement)?;

        let mut inbound_shares = vec![0.0; self.ordinary_accounts.len()];
        for (class, &(_, class_share)) in self.size_classes.iter().zip(workload.conversations.member_count.entries()) {
            let conversations = class.members.chunks(class.member_count);
            let weights =
                (1..=conversations.len()).map(|rank| (rank as f64).powf(-workload.conversations.zipf_exponent));
            let weight_sum: f64 = weights.clone().sum();
            for (members, weight) in conversations.zip(weights) {
                members.iter().for_each(|&member| inbound_shares[member as usize] += class_share * weight / weight_sum);
            }
        }
        let mut accounts: Vec<_> = self.ordinary_accounts.clone().collect();
        accounts.sort_by(|&left, &right| inbound_shares[right as usize].total_cmp(&inbound_shares[left as usize]));
        let devices = accounts.into_iter().flat_map(|account| self.list_devices(account));
        let read_rates = workload
            .slow_readers
            .iter()
            .flat_map(|spec| std::iter::repeat_n(spec.read_bytes_per_s, spec.device_count as usize));
        self.slow_readers = devices.filter(|&device| self.initial_presence[device as usize]).zip(read_rates).collect();
        Ok(())
    }
}

fn build_size_classes(workload: &Workload, random: &mut impl Rng) -> Vec<SizeClass> {
    let spec = &workload.conversations;
    let account_count = workload.population.account_count as usize;
    let mean_member_count: f64 = spec.member_count.entries().iter().map(|&(size, share)| f64::from(size) * share).sum();
    let total_count = spec.per_account * account_count as f64 / mean_member_count;
    let mut size_classes = Vec::new();
    for &(member_count, share) in spec.member_count.entries() {
        let member_count = member_count as usize;
        let conversation_count = (total_count * share).round().max(1.0);
        let members = (0..conversation_count as usize)
            .flat_map(|_| rand::seq::index::sample(random, account_count, member_count))
            .map(|account| account as AccountNumber)
            .collect();
        let popularity = Zipf::new(conversation_count, spec.zipf_exponent).expect("the workload is validated");
        size_classes.push(SizeClass { member_count, members, popularity });
    }
    size_classes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::read_workload_text;

    #[test]
    fn reference_population_has_its_stated_size() {
        let population = Population::new(&read_workload_text("reference").parse().unwrap()).unwrap();
        assert_eq!(population.device_count(), 100_000);
        assert_eq!(population.initial_presence.iter().filter(|&&is_online| is_online).count(), 60_000);
        let membership_count: usize = population.size_classes.iter().map(|class| class.members.len()).sum();
        assert!(membership_count.abs_diff(12 * 40_000) < 500, "membership_count is {membership_count}");
    }

    #[test]
    fn slow_readers_are_members_of_the_most_popular_conversation() {
        let build_population = |device_count: u32| {
            let entry = format!("[[slow_reader]]\ndevice_count = {device_count}\nread_bytes_per_s = 10");
            Population::new(&(read_workload_text("peer") + &entry).parse().unwrap())
        };
        let population = build_population(1).unwrap();
        let account = population.find_account(population.slow_readers[0].0);
        assert!(population.size_classes[0].list_members(0).contains(&account));
        assert!(build_population(9_000).is_err());
    }
}
