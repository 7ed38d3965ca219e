//! What a seed draws before it starts: the relay, the accounts, and the kinds of actions.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

pub const SHORT_RETENTION: Duration = Duration::from_secs(20);
const LONG_RETENTION: Duration = Duration::from_hours(10 * 365 * 24);

/// What a seed may have besides conversations, messages, edits, deletes, state, read markers and offline devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Feature {
    /// Adds, removals, leaving, promotions and demotions.
    Membership,
    Block,
    Prune,
    Link,
    Revocation,
    /// All devices of an account are lost, or the recovery key adds one more.
    Recovery,
    DeviceRestore,
    /// Devices are killed, and connections are reset.
    Crash,
    /// The retention is short, and devices stay offline for longer.
    Expiry,
    /// The relay is restored from backups, and its shards start new epochs.
    RelayRestore,
    /// The relay has four nodes, which stop and start.
    Outage,
    /// Devices' clocks are wrong, and days pass.
    Clock,
    /// A group has more than 32 members.
    LargeGroup,
    /// A bit of a stored text flips.
    Damage,
    /// A bit of a stored header flips.
    HeaderDamage,
}

impl Feature {
    /// Whether it can take an acknowledged operation from a device, which then needs another device to supply it.
    pub fn causes_loss(self) -> bool {
        use Feature::*;
        matches!(self, Block | DeviceRestore | Expiry | RelayRestore | Damage | HeaderDamage)
    }
}

/// The probability that a seed has each feature. A seed with few reaches states that a uniform mix rarely does.
const FEATURE_PROBABILITIES: [(Feature, f64); 15] = [
    (Feature::Membership, 0.7),
    (Feature::Block, 0.3),
    (Feature::Prune, 0.25),
    (Feature::Link, 0.6),
    (Feature::Revocation, 0.3),
    (Feature::Recovery, 0.25),
    (Feature::DeviceRestore, 0.3),
    (Feature::Crash, 0.5),
    (Feature::Expiry, 0.3),
    (Feature::RelayRestore, 0.25),
    (Feature::Outage, 0.15),
    (Feature::Clock, 0.3),
    (Feature::LargeGroup, 0.01),
    (Feature::Damage, 0.15),
    (Feature::HeaderDamage, 0.15),
];

/// The fixed parameters of one seed.
#[derive(Debug)]
pub struct Scenario {
    pub seed: u64,
    pub features: Vec<Feature>,
    /// The accounts whose users act.
    pub active_account_count: usize,
    /// The accounts that only fill the large group.
    pub passive_account_count: usize,
    pub action_count: usize,
    /// The probability that a device stays connected after a call.
    pub online_probability: f64,
    pub retention: Duration,
    pub node_count: u32,
    /// Whether most actions change a group's members, and most members become admins.
    pub has_churn: bool,
    /// Whether senders vanish after an acknowledgement and devices stay away for weeks, while nothing is lost.
    pub has_departures: bool,
    /// Whether the first groups are from before logs.
    pub has_imports: bool,
}

impl Scenario {
    pub fn generate(seed: u64, has_all_features: bool, is_allowed: impl Fn(&Feature) -> bool) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let drawn_features = FEATURE_PROBABILITIES.iter().filter(|(feature, probability)| {
            random.random_bool(*probability) || has_all_features && *feature != Feature::LargeGroup
        });
        let features: Vec<_> = drawn_features.map(|(feature, _)| *feature).filter(is_allowed).collect();
        Self {
            seed,
            active_account_count: random.random_range(2..=5),
            passive_account_count: if features.contains(&Feature::LargeGroup) { 32 } else { 0 },
            action_count: *[15, 30, 60, 120].choose(&mut random).expect("the array is not empty"),
            online_probability: *[0.1, 0.4, 0.8].choose(&mut random).expect("the array is not empty"),
            retention: if features.contains(&Feature::Expiry) { SHORT_RETENTION } else { LONG_RETENTION },
            node_count: if features.contains(&Feature::Outage) { 4 } else { 1 },
            has_churn: random.random_bool(0.1) && features.contains(&Feature::Membership),
            has_departures: false,
            has_imports: false,
            features,
        }
    }

    pub fn has_feature(&self, feature: Feature) -> bool {
        self.features.contains(&feature)
    }
}
