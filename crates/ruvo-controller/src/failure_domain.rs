//! The sets of nodes that may fail together, and the number of replicas that survives the loss of one of them.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::{NodeInfo, REPLICA_COUNT};

/// A kind of set of nodes that may fail together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum FailureDomain {
    Region,
    Machine,
    Zone,
}

/// For each of [`FailureDomain::ALL`], how many other replicas share a replica's. Fewer is safer.
pub type Conflicts = [usize; FailureDomain::ALL.len()];

impl FailureDomain {
    /// In the order in which placement avoids sharing them.
    pub const ALL: [Self; 3] = [Self::Region, Self::Machine, Self::Zone];

    /// Returns the name of the domain of this kind that has `node`.
    pub fn get_name(self, node: &NodeInfo) -> &str {
        match self {
            Self::Region => &node.region,
            Self::Machine => node.get_machine(),
            Self::Zone => &node.zone,
        }
    }

    /// Whether `replica_count` replicas on `nodes` can keep a majority without any one domain of this kind.
    pub fn is_loss_tolerable(self, replica_count: usize, nodes: &[&NodeInfo]) -> bool {
        let mut sizes = BTreeMap::<&str, usize>::new();
        nodes.iter().for_each(|node| *sizes.entry(self.get_name(node)).or_default() += 1);
        sizes.into_values().map(|size| size.min((replica_count - 1) / 2)).sum::<usize>() >= replica_count
    }
}

pub fn count_conflicts<'a>(node: &NodeInfo, replicas: impl Iterator<Item = &'a NodeInfo> + Clone) -> Conflicts {
    FailureDomain::ALL.map(|domain| replicas.clone().filter(|it| domain.get_name(it) == domain.get_name(node)).count())
}

/// Returns the highest odd number of replicas, up to `max_count`, that fits on `nodes` and survives each loss that three do.
///
/// Five replicas in zones of 3, 1 and 1 nodes would have their majority in one zone.
pub fn compute_replica_count(max_count: usize, nodes: &[&NodeInfo]) -> usize {
    let keeps_tolerance = |&count: &usize| {
        let is_kept =
            |it: FailureDomain| it.is_loss_tolerable(count, nodes) || !it.is_loss_tolerable(REPLICA_COUNT, nodes);
        FailureDomain::ALL.into_iter().all(is_kept)
    };
    (REPLICA_COUNT..=max_count.min(nodes.len())).step_by(2).filter(keeps_tolerance).max().unwrap_or(REPLICA_COUNT)
}
