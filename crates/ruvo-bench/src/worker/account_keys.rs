//! The keys and IDs of the simulated accounts, which any generator can derive.

use foldhash::HashMap;
use ruvo_protocol::AccountId;
use ruvo_session::test_identity::{AccountFamily, TestAccount};

use crate::control::{ShardRoute, WorkerSetup, find_shard_index};
use crate::population::{AccountNumber, Population};

/// The accounts that a worker owns or addresses.
pub struct AccountKeys<'a> {
    pub source: AccountSource,
    population: &'a Population,
    ids: HashMap<AccountNumber, AccountId>,
}

impl<'a> AccountKeys<'a> {
    pub fn new(setup: &'a WorkerSetup, population: &'a Population) -> Self {
        let source = if setup.is_colocated() {
            let family = Box::new(AccountFamily::new(setup.key_seed.into()));
            let member_indexes =
                assign_members(&family, &setup.shards, setup.partition.count, population.account_count());
            AccountSource::Colocated { family, member_indexes }
        } else {
            let second_shard_hash = setup.shards.get(1).map(|shard| shard.first_hash);
            AccountSource::Seeds(AccountSeeds { key_seed: setup.key_seed, second_shard_hash })
        };
        Self { source, population, ids: HashMap::default() }
    }

    /// Returns the keys of `account`.
    pub fn build_account(&mut self, account: AccountNumber) -> TestAccount {
        let test_account = self.source.build_account(self.population, account);
        self.ids.insert(account, test_account.account_id());
        test_account
    }

    /// Returns the ID of `account`.
    pub fn find_id(&mut self, account: AccountNumber) -> AccountId {
        *self.ids.entry(account).or_insert_with(|| self.source.derive_id(self.population, account))
    }
}

/// What the accounts' keys depend on.
pub enum AccountSource {
    /// Each account has keys of its own.
    Seeds(AccountSeeds),
    /// Each account is on a shard of its generator. `member_indexes` is indexed by the account's number.
    Colocated { family: Box<AccountFamily>, member_indexes: Vec<u32> },
}

impl AccountSource {
    fn build_account(&self, population: &Population, account: AccountNumber) -> TestAccount {
        match self {
            Self::Seeds(seeds) => TestAccount::new(seeds.find_seed(population, account)),
            Self::Colocated { family, member_indexes } => family.build_account(member_indexes[account as usize]),
        }
    }

    /// Returns the ID of `account`.
    pub fn derive_id(&self, population: &Population, account: AccountNumber) -> AccountId {
        match self {
            Self::Seeds(seeds) => TestAccount::derive_account_id(seeds.find_seed(population, account)),
            Self::Colocated { family, member_indexes } => family.derive_account_id(member_indexes[account as usize]),
        }
    }
}

/// Gives each member of `family` in turn to the next account of its shard's generator, and returns each account's member.
///
/// Every generator thus hashes about one ID per account. A separate search for each account that it addresses would take as
/// many hashes as there are generators.
fn assign_members(family: &AccountFamily, shards: &[ShardRoute], generator_count: u32, account_count: u32) -> Vec<u32> {
    let mut member_indexes = vec![0; account_count as usize];
    let (mut next_accounts, mut unassigned_count) = (Vec::from_iter(0..generator_count), account_count);
    let mut member_index = 0;
    while unassigned_count > 0 {
        let shard = &shards[find_shard_index(shards, family.derive_account_id(member_index))];
        let account = &mut next_accounts[shard.generator_index.expect("the generators are colocated") as usize];
        if *account < account_count {
            member_indexes[*account as usize] = member_index;
            *account += generator_count;
            unassigned_count -= 1;
        }
        member_index += 1;
    }
    member_indexes
}

/// The inputs of the accounts' seeds.
#[derive(Clone, Copy, Default)]
pub struct AccountSeeds {
    key_seed: u64,
    /// The first hash that is not on the first shard, if there is one.
    second_shard_hash: Option<u64>,
}

impl AccountSeeds {
    /// An account that must be on the first shard, or on another, has the first of its seeds whose ID is there.
    fn find_seed(self, population: &Population, account: AccountNumber) -> u128 {
        let compute_seed =
            |attempt: u32| u128::from(self.key_seed) << 64 | u128::from(attempt) << 32 | u128::from(account);
        let Some((expected, second_shard_hash)) = population.is_on_first_shard(account).zip(self.second_shard_hash)
        else {
            return compute_seed(0);
        };
        let has_expected_shard =
            |&seed: &u128| (TestAccount::derive_account_id(seed).shard_hash() < second_shard_hash) == expected;
        (0..).map(compute_seed).find(has_expected_shard).expect("the attempts are unbounded")
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn colocated_accounts_are_distinct_and_on_the_shards_of_their_generators() {
        let build_route = |(index, generator_index): (u64, u32)| ShardRoute {
            first_hash: index << 62,
            node_indexes: Vec::new(),
            generator_index: Some(generator_index),
        };
        let (shards, family) = ((0..).zip([2, 0, 1, 0]).map(build_route).collect_vec(), AccountFamily::new(7));
        let member_indexes = assign_members(&family, &shards, 3, 100);
        let ids = member_indexes.iter().map(|&index| family.build_account(index).account_id()).collect_vec();
        assert!(ids.iter().all_unique());
        let generator_indexes = ids.iter().map(|&id| shards[find_shard_index(&shards, id)].generator_index);
        assert!(generator_indexes.eq((0..100).map(|account| Some(account % 3))));
    }
}
