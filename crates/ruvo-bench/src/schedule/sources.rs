//! Draws the operations that the accounts of one generator originate.

use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngExt};
use ruvo_checker::DeviceNumber;

use super::Audience;
use crate::population::{AccountNumber, Partition, Population};
use crate::workload::{OperationKind, Workload};

/// How often a sender is drawn before an operation is dropped, because no sender is online or it has no recipient.
const MAX_DRAW_COUNT: usize = 256;

/// A kind of traffic.
enum Source {
    /// The own accounts' memberships in the conversations of one size, as (account, rank), weighted by popularity.
    Conversations { class_index: u8, memberships: Vec<(AccountNumber, u32)>, popularity: WeightedIndex<f64> },
    /// From an own ordinary account to any account of a `[[hot_account]]` entry.
    HotInbound { entry_index: usize },
    /// From one of these own hot accounts to any ordinary account.
    HotOutbound { accounts: Vec<AccountNumber> },
}

/// The sources of one generator.
pub struct Sources<'a> {
    workload: &'a Workload,
    population: &'a Population,
    ordinary_accounts: Vec<AccountNumber>,
    sources: Vec<Source>,
    /// `None` without sources.
    weights: Option<WeightedIndex<f64>>,
}

/// An operation without its size.
pub struct Draw {
    pub sender: DeviceNumber,
    pub audience: Audience,
    pub kind: OperationKind,
}

impl<'a> Sources<'a> {
    /// Lists the memberships of the accounts in `partition`. Each has an equal part of its conversation's operations.
    pub fn new(workload: &'a Workload, population: &'a Population, partition: Partition) -> Self {
        let ordinary_accounts: Vec<_> = partition.select_numbers(population.ordinary_accounts.clone()).collect();
        let (mut sources, mut shares) = (Vec::new(), Vec::new());
        let mut conversation_share = 1.0;
        for (entry_index, (spec, accounts)) in workload.hot_accounts.iter().zip(&population.hot_accounts).enumerate() {
            let own_accounts: Vec<_> = partition.select_numbers(accounts.clone()).collect();
            shares
                .push(spec.inbound_share * ordinary_accounts.len() as f64 / population.ordinary_accounts.len() as f64);
            shares.push(spec.outbound_share * own_accounts.len() as f64 / accounts.len() as f64);
            sources.extend([Source::HotInbound { entry_index }, Source::HotOutbound { accounts: own_accounts }]);
            conversation_share -= spec.inbound_share + spec.outbound_share;
        }
        for (class_index, class) in (0..).zip(&population.size_classes) {
            let list_memberships = |&account| class.list_ranks(account).map(move |rank| (account, rank));
            let memberships: Vec<_> = ordinary_accounts.iter().flat_map(list_memberships).collect();
            if let Ok(popularity) = WeightedIndex::new(memberships.iter().map(|&(_, rank)| class.compute_share(rank))) {
                shares.push(conversation_share.max(0.0) * popularity.total_weight() / f64::from(class.member_count));
                sources.push(Source::Conversations { class_index, memberships, popularity });
            }
        }
        Self { workload, population, ordinary_accounts, sources, weights: WeightedIndex::new(shares).ok() }
    }

    /// The generator's share of the workload's rate.
    pub fn rate_share(&self) -> f64 {
        self.weights.as_ref().map_or(0.0, WeightedIndex::total_weight)
    }

    /// The source and the kind are drawn once, and the sender until there is one, so the rate and the mix hold.
    pub fn draw_operation(&self, random: &mut impl Rng, can_send: impl Fn(DeviceNumber) -> bool) -> Option<Draw> {
        let population = self.population;
        let source = &self.sources[random.sample(self.weights.as_ref()?)];
        let kind = self.workload.traffic.mix.0.sample_value(random);
        (0..MAX_DRAW_COUNT).find_map(|_| {
            let (account, audience) = match source {
                Source::Conversations { class_index, memberships, popularity } => {
                    let (account, rank) = memberships[random.sample(popularity)];
                    let class = &population.size_classes[*class_index as usize];
                    let has_other_devices = population.list_devices(account).len() > 1;
                    let audience = match kind {
                        OperationKind::ReadMarker => has_other_devices.then_some(Audience::OwnAccount)?,
                        OperationKind::Audit => Audience::Device(population.list_devices(account).choose(random)?),
                        OperationKind::Receipt => {
                            let author = class.list_members(rank).filter(|&member| member != account).choose(random)?;
                            Audience::Device(population.list_devices(author).choose(random)?)
                        }
                        _ if has_other_devices || class.member_count > 1 => Audience::Conversation(*class_index, rank),
                        _ => return None,
                    };
                    (account, audience)
                }
                Source::HotInbound { entry_index } => {
                    let recipient = random.random_range(population.hot_accounts[*entry_index].clone());
                    (*self.ordinary_accounts.choose(random)?, Audience::HotPair(recipient))
                }
                Source::HotOutbound { accounts } => {
                    let recipient = random.random_range(population.ordinary_accounts.clone());
                    (*accounts.choose(random)?, Audience::HotPair(recipient))
                }
            };
            let is_sender = |&device: &DeviceNumber| can_send(device) && audience != Audience::Device(device);
            let sender = population.list_devices(account).filter(is_sender).choose(random)?;
            let kind = if matches!(audience, Audience::HotPair(_)) { OperationKind::Send } else { kind };
            Some(Draw { sender, audience, kind })
        })
    }
}
