//! Assigns missing operations to the gaps that may cover them.
//!
//! A device learns only how many envelopes a gap has, and which accounts sent them. Several gaps may qualify for one
//! operation, so this is a bipartite matching. Operations with the same eligible gaps form a class, which keeps the
//! search small however many envelopes expired.

use std::collections::BTreeMap;

pub(crate) struct GapAssignment {
    /// Per gap, the envelopes that no operation accounts for yet.
    free_counts: Vec<u64>,
    /// Per gap, how many operations of each class it holds. A class is a list of gap indexes.
    members: Vec<BTreeMap<Vec<usize>, u64>>,
}

impl GapAssignment {
    pub fn new(missing_counts: Vec<u64>) -> Self {
        Self { members: vec![BTreeMap::new(); missing_counts.len()], free_counts: missing_counts }
    }

    pub fn free_counts(&self) -> &[u64] {
        &self.free_counts
    }

    /// Assigns one operation to one of `eligible_gaps`, if necessary by moving others. An assigned operation stays
    /// assigned, so pass first those that must be.
    pub fn assign_operation(&mut self, eligible_gaps: &[usize]) -> bool {
        self.find_augmenting_path(eligible_gaps, &mut vec![false; self.free_counts.len()])
    }

    fn find_augmenting_path(&mut self, eligible_gaps: &[usize], is_visited: &mut [bool]) -> bool {
        let free_gap = eligible_gaps.iter().copied().find(|&gap| self.free_counts[gap] > 0);
        let Some(gap) =
            free_gap.or_else(|| eligible_gaps.iter().copied().find(|&gap| self.evict_member(gap, is_visited)))
        else {
            return false;
        };
        self.free_counts[gap] -= 1;
        *self.members[gap].entry(eligible_gaps.to_vec()).or_default() += 1;
        true
    }

    /// Moves one operation from the full gap with `gap_index` to another gap.
    fn evict_member(&mut self, gap_index: usize, is_visited: &mut [bool]) -> bool {
        if std::mem::replace(&mut is_visited[gap_index], true) {
            return false;
        }
        let classes: Vec<_> =
            self.members[gap_index].iter().filter(|&(_, &count)| count > 0).map(|(class, _)| class.clone()).collect();
        let Some(class) = classes.into_iter().find(|class| self.find_augmenting_path(class, is_visited)) else {
            return false;
        };
        self.members[gap_index].entry(class).and_modify(|count| *count -= 1);
        self.free_counts[gap_index] += 1;
        true
    }
}
