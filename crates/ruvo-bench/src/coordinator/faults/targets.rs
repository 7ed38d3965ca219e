//! Selects the nodes of a fault when it starts.

use std::collections::BTreeMap;
use std::sync::MutexGuard;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use itertools::Itertools;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use ruvo_protocol::NodeId;

use super::FaultInjector;
use crate::workload::FaultTarget;

const SELECTION_POLL_INTERVAL: Duration = Duration::from_millis(1);

impl FaultInjector<'_> {
    /// Selects among the nodes that have not failed, and calls `claim_nodes` before any other fault selects. Simultaneous
    /// faults select in the order of the workload.
    pub(super) fn select_nodes(
        &self,
        fault_index: usize,
        claim_nodes: impl FnOnce(&[usize]),
    ) -> anyhow::Result<Vec<usize>> {
        let spec = &self.faults[fault_index].spec;
        for earlier_index in self.faults[..fault_index].iter().positions(|fault| fault.spec.at_s == spec.at_s) {
            while !self.lock_selections().contains_key(&earlier_index) {
                self.sleep_until(Instant::now() + SELECTION_POLL_INTERVAL)?;
            }
        }
        let mut selections = self.lock_selections();
        let previous_nodes = spec.is_repetition.then(|| selections.get(&(fault_index - 1))).flatten();
        let mut candidates = self.relay.list_healthy_nodes();
        candidates.retain(|candidate| previous_nodes.is_none_or(|nodes| !nodes.contains(&candidate.0)));
        let nodes = self.select_candidates(fault_index, candidates)?;
        claim_nodes(&nodes);
        selections.insert(fault_index, nodes.clone());
        Ok(nodes)
    }

    pub(super) fn lock_selections(&self) -> MutexGuard<'_, BTreeMap<usize, Vec<usize>>> {
        self.selections.lock().expect("the lock's holders do not panic")
    }

    /// Each of `candidates` is a node's index with its CPU time.
    fn select_candidates(&self, fault_index: usize, mut candidates: Vec<(usize, f64)>) -> anyhow::Result<Vec<usize>> {
        let (fault, cluster) = (&self.faults[fault_index], self.relay.read_cluster());
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed.rotate_left(32) ^ fault_index as u64);
        let first_index = candidates.choose(&mut random).context("it has no healthy node to target")?.0;
        let mut target_count = usize::MAX;
        let get_zone = |index: usize| &cluster.cluster_map().nodes[index].zone;
        match (&fault.nodes, fault.spec.target) {
            (Some(planned_nodes), _) => {
                candidates.retain(|candidate| planned_nodes.contains(&candidate.0));
                ensure!(!candidates.is_empty(), "nodes {planned_nodes:?} already have a fault in progress");
            }
            (_, FaultTarget::All | FaultTarget::Majority) => {}
            (_, FaultTarget::Zone) => candidates.retain(|candidate| get_zone(candidate.0) == get_zone(first_index)),
            (_, FaultTarget::Site) => {
                candidates
                    .retain(|candidate| self.network.find_site(candidate.0) == self.network.find_site(first_index));
            }
            (_, target @ (FaultTarget::Busiest | FaultTarget::Random | FaultTarget::Controller)) => {
                candidates.shuffle(&mut random);
                candidates.sort_by_key(|candidate| candidate.0 != first_index);
                if target == FaultTarget::Busiest {
                    candidates.sort_by(|left, right| right.1.total_cmp(&left.1));
                } else if target == FaultTarget::Controller {
                    let voters = self.fetch_cluster_map().controller.replicas;
                    candidates.retain(|candidate| voters.contains(&NodeId(candidate.0 as u32)));
                }
                target_count = fault.spec.count_targets(cluster.nodes().len());
                let count = candidates.len();
                ensure!(
                    count >= target_count,
                    "it needs {target_count} nodes, but its target has {count} healthy ones"
                );
            }
        }
        Ok(candidates.into_iter().map(|candidate| candidate.0).take(target_count).sorted().collect())
    }
}
