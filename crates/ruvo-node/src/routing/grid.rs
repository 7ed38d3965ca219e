//! Arranges the nodes in a grid, so that any two reach each other through one node of their rows and columns.
//!
//! A column has nodes of one zone. The intermediate node is thus in the zone of the origin or of the destination: a
//! message crosses zones once, and the loss of a third zone does not affect it.

use std::collections::BTreeMap;

use ruvo_controller::{NodeInfo, NodeState};
use ruvo_protocol::NodeId;

/// Removed nodes keep their cells until they are more than one in this many, since closing a gap moves later nodes.
const REMOVED_NODE_DIVISOR: usize = 4;

/// About √N columns of √N nodes. Nodes need not agree on it: another grid costs only further connections.
pub struct Grid {
    /// In ascending order of node ID.
    cells: Vec<(NodeId, Cell)>,
    /// `None` stands for a node that is dead or removed.
    columns: Vec<Vec<Option<NodeId>>>,
}

#[derive(Clone, Copy)]
struct Cell {
    column: u16,
    row: u16,
}

impl Grid {
    /// `nodes` must be in ascending order of `node_id`. A node that joins moves no other, unless it adds a column.
    pub fn new(nodes: &[NodeInfo]) -> Self {
        let is_removed = |node: &&NodeInfo| node.state == NodeState::Removed;
        let keeps_removed = nodes.iter().filter(is_removed).count() * REMOVED_NODE_DIVISOR <= nodes.len();
        let mut zones = BTreeMap::<&str, Vec<&NodeInfo>>::new();
        for node in nodes.iter().filter(|node| keeps_removed || !is_removed(node)) {
            zones.entry(&node.zone).or_default().push(node);
        }
        let row_count = zones.values().map(Vec::len).sum::<usize>().isqrt().max(1);

        let mut grid = Self { cells: Vec::with_capacity(nodes.len()), columns: Vec::new() };
        for group in merge_small_zones(zones.into_values(), row_count / 2) {
            let (first_column, column_count) = (grid.columns.len(), group.len().div_ceil(row_count));
            grid.columns.resize(first_column + column_count, Vec::new());
            for (rank, node) in group.into_iter().enumerate() {
                let column = first_column + rank % column_count;
                grid.columns[column].push((!is_removed(&node) && !node.is_dead).then_some(node.node_id));
                grid.cells.push((node.node_id, Cell { column: column as u16, row: (rank / column_count) as u16 }));
            }
        }
        grid.cells.sort_unstable_by_key(|&(node_id, _)| node_id);
        grid
    }

    /// Returns the first hops from `origin` to `destination`, in order of preference and without duplicates. One of them
    /// is `destination` itself. The way back passes the same nodes, so that TCP acknowledgements ride on the answers.
    pub fn list_hops(&self, origin: NodeId, destination: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        // The parity spreads the load evenly: always taking the row of the lower ID would favor the first rows.
        let is_reversed = (origin < destination) == (origin.0 ^ destination.0).count_ones().is_multiple_of(2);
        let (first, second) = if is_reversed { (destination, origin) } else { (origin, destination) };
        let mut hops = [None, None, Some(destination)];
        if let Some((first, second)) = self.find_cell(first).zip(self.find_cell(second)) {
            let find_hop = |column: u16, row: u16| {
                let nodes = &self.columns[usize::from(column)];
                nodes[usize::from(row) % nodes.len()].map(|hop| if hop == origin { destination } else { hop })
            };
            (hops[0], hops[1]) = (find_hop(second.column, first.row), find_hop(first.column, second.row));
            if hops[0] == hops[1] {
                // The two share a row or a column, so their own link comes first.
                hops[1] = find_hop(second.column, (first.row + second.row) / 2 + 1);
            }
        }
        (0..hops.len()).filter_map(move |index| hops[index].filter(|_| !hops[..index].contains(&hops[index])))
    }

    fn find_cell(&self, node_id: NodeId) -> Option<Cell> {
        self.cells.binary_search_by_key(&node_id, |&(node_id, _)| node_id).ok().map(|index| self.cells[index].1)
    }
}

/// Merges zones into groups of at least `min_size` nodes. A node in a short column would have many times the peers.
fn merge_small_zones<T>(zones: impl Iterator<Item = Vec<T>>, min_size: usize) -> Vec<Vec<T>> {
    let mut groups: Vec<Vec<T>> = Vec::new();
    for mut zone in zones {
        match groups.last_mut() {
            Some(group) if group.len() < min_size || zone.len() < min_size => group.append(&mut zone),
            _ => groups.push(zone),
        }
    }
    groups
}

#[cfg(test)]
pub(crate) mod tests {
    use std::collections::BTreeSet;

    use super::*;

    pub fn build_nodes(node_count: u32, find_zone: impl Fn(u32) -> u32) -> Vec<NodeInfo> {
        let build_node = |index| NodeInfo::new(NodeId(index), format!("zone-{}", find_zone(index)), Default::default());
        (0..node_count).map(build_node).collect()
    }

    /// Returns each ordered pair of nodes with its preferred hop.
    fn list_paths(nodes: &[NodeInfo]) -> Vec<[NodeId; 3]> {
        let grid = Grid::new(nodes);
        let pairs =
            nodes.iter().flat_map(|origin| nodes.iter().map(|destination| (origin.node_id, destination.node_id)));
        let pairs = pairs.filter(|(origin, destination)| origin != destination);
        pairs.map(|(from, to)| [from, grid.list_hops(from, to).next().unwrap(), to]).collect()
    }

    #[test]
    fn peers_and_relayed_paths_are_balanced_for_any_zones() {
        type FindZone = fn(u32) -> u32;
        let layouts: [(u32, FindZone); 5] = [
            (900, |index| index % 3),
            (1_000, |index| index / 3 % 3),
            (500, |_| 0),
            (400, |index| index),
            (401, |index| index / 200),
        ];
        for (node_count, find_zone) in layouts {
            let mut peers = vec![BTreeSet::new(); node_count as usize];
            let mut relayed_counts = vec![0; node_count as usize];
            for [origin, hop, destination] in list_paths(&build_nodes(node_count, find_zone)) {
                peers[origin.0 as usize].insert(hop);
                peers[hop.0 as usize].extend([origin, destination]);
                relayed_counts[hop.0 as usize] += u32::from(hop != destination);
            }
            let max_peer_count = peers.iter().map(BTreeSet::len).max().unwrap() as u32;
            assert!(max_peer_count <= 4 * node_count.isqrt(), "{max_peer_count} peers with {node_count} nodes");
            let max_relayed_count = relayed_counts.into_iter().max().unwrap();
            assert!(max_relayed_count <= 5 * node_count / 2, "{max_relayed_count} paths with {node_count} nodes");
        }
    }

    #[test]
    fn hops_are_symmetric_and_avoid_the_third_zone() {
        let nodes = build_nodes(200, |index| index % 3);
        let grid = Grid::new(&nodes);
        for [origin, hop, destination] in list_paths(&nodes) {
            let reverse_hop = grid.list_hops(destination, origin).next().unwrap();
            assert_eq!(reverse_hop, if hop == destination { origin } else { hop });
            let hops: Vec<_> = grid.list_hops(origin, destination).collect();
            assert!(hops.contains(&destination) && !hops.contains(&origin), "{hops:?}");
            assert!(hops.iter().all(|hop| [origin.0 % 3, destination.0 % 3].contains(&(hop.0 % 3))), "{hops:?}");
        }
    }

    #[test]
    fn removed_node_changes_only_its_own_paths() {
        let mut nodes = build_nodes(100, |index| index % 3);
        let old_paths = list_paths(&nodes);
        nodes[7].state = NodeState::Removed;
        for (old_path, new_path) in old_paths.into_iter().zip(list_paths(&nodes)) {
            assert!(old_path.contains(&NodeId(7)) || old_path == new_path, "{old_path:?} became {new_path:?}");
            assert!(new_path[1] != NodeId(7) || new_path[2] == NodeId(7), "{new_path:?}");
        }
    }
}
