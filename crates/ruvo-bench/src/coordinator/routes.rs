//! Where the devices of each shard connect, and which generator has them.

use anyhow::{Context, ensure};
use itertools::Itertools;
use ruvo_controller::ClusterMap;

use crate::control::ShardRoute;

/// Without the map of an existing cluster, stalls are measured per one of this many equal hash ranges.
const ASSUMED_SHARD_COUNT: u64 = 16;

/// Returns the nodes' addresses, and the shards with indexes into them.
pub fn build_routes(cluster_map: Option<&ClusterMap>) -> (Vec<String>, Vec<ShardRoute>) {
    let Some(ClusterMap { nodes, shards, .. }) = cluster_map else {
        let shift = u64::BITS - ASSUMED_SHARD_COUNT.ilog2();
        let build_route =
            |index| ShardRoute { first_hash: index << shift, node_indexes: Vec::new(), generator_index: None };
        return (Vec::new(), (0..ASSUMED_SHARD_COUNT).map(build_route).collect());
    };
    let find_index = |node_id| nodes.binary_search_by_key(node_id, |node| node.node_id).ok();
    let routes = shards.iter().map(|shard| ShardRoute {
        first_hash: shard.first_hash,
        node_indexes: shard.replicas.iter().filter(|&&id| !shard.is_log_only(id)).filter_map(find_index).collect(),
        generator_index: None,
    });
    (nodes.iter().map(|node| node.device_address.clone()).collect(), routes.collect())
}

/// Gives each of `shards` to a generator on the host of its preferred leader. Several generators there take turns.
pub fn assign_generators(
    shards: &mut [ShardRoute],
    node_addresses: &[String],
    generator_addresses: &[String],
) -> anyhow::Result<()> {
    let generators = (0..).zip(generator_addresses).map(|(index, address)| (parse_host(address), index));
    let generators_by_host = generators.into_group_map();
    let mut shard_counts = vec![0_usize; generator_addresses.len()];
    for shard in shards {
        let host = parse_host(&node_addresses[*shard.node_indexes.first().context("the cluster map is unknown")?]);
        let indexes =
            generators_by_host.get(host).with_context(|| format!("{host} leads a shard, but has no generator"))?;
        let index = *indexes.iter().min_by_key(|&&index| shard_counts[index as usize]).expect("a group is not empty");
        shard_counts[index as usize] += 1;
        shard.generator_index = Some(index);
    }
    for (address, shard_count) in generator_addresses.iter().zip(shard_counts) {
        ensure!(shard_count > 0, "the host of generator {address} leads no shard for it");
    }
    Ok(())
}

fn parse_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_shard_needs_a_generator_on_its_leaders_host_and_each_generator_a_shard() {
        let assign_list = |generator_list: &str| {
            let build_route = |index| ShardRoute { first_hash: 0, node_indexes: vec![index], generator_index: None };
            let [nodes, generators] = ["a:1 b:1", generator_list].map(|list| list.split(' ').map_into().collect_vec());
            let mut shards = [0, 1, 0, 1].map(build_route);
            assign_generators(&mut shards, &nodes, &generators).map_err(|error| error.to_string())?;
            Ok::<_, String>(shards.map(|shard| shard.generator_index.unwrap()))
        };
        assert_eq!(assign_list("b:7 a:7 a:8"), Ok([1, 0, 2, 0]));
        assert_eq!(assign_list("a:7").unwrap_err(), "b leads a shard, but has no generator");
        assert_eq!(assign_list("a:7 b:7 c:7").unwrap_err(), "the host of generator c:7 leads no shard for it");
    }
}
