//! The keys and IDs of the simulated accounts, which any generator can derive.

use foldhash::HashMap;
use ruvo_protocol::AccountId;
use ruvo_session::test_identity::TestAccount;

use crate::control::WorkerSetup;
use crate::population::{AccountNumber, Population};

/// The accounts that a worker owns or addresses.
pub struct AccountKeys<'a> {
    pub seeds: AccountSeeds,
    population: &'a Population,
    ids: HashMap<AccountNumber, AccountId>,
}

impl<'a> AccountKeys<'a> {
    pub fn new(setup: &'a WorkerSetup, population: &'a Population) -> Self {
        let second_shard_hash = setup.shards.get(1).map(|shard| shard.first_hash);
        Self {
            seeds: AccountSeeds { key_seed: setup.key_seed, second_shard_hash },
            population,
            ids: HashMap::default(),
        }
    }

    /// Returns the keys of `account`.
    pub fn build_account(&mut self, account: AccountNumber) -> TestAccount {
        let test_account = TestAccount::new(self.seeds.find_seed(self.population, account));
        self.ids.insert(account, test_account.account_id());
        test_account
    }

    /// Returns the ID of `account`.
    pub fn find_id(&mut self, account: AccountNumber) -> AccountId {
        if let Some(&account_id) = self.ids.get(&account) {
            return account_id;
        }
        let account_id = TestAccount::derive_account_id(self.seeds.find_seed(self.population, account));
        self.ids.insert(account, account_id);
        account_id
    }
}

/// What the accounts' keys depend on.
#[derive(Clone, Copy, Default)]
pub struct AccountSeeds {
    key_seed: u64,
    /// The first hash that is not on the first shard, if there is one.
    second_shard_hash: Option<u64>,
}

impl AccountSeeds {
    /// An account that must be on the first shard, or on another, has the first of its seeds whose ID is there.
    pub fn find_seed(self, population: &Population, account: AccountNumber) -> u128 {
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
