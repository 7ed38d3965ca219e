//! Which hosts belong to the cluster, and whether it has finished changing.

use std::collections::BTreeSet;

use ruvo_controller::{ClusterMap, NodeState, REPLICA_COUNT};
use ruvo_protocol::NodeId;

use super::{Cluster, ClusterTask, Damage};
use crate::CheckResult;
use crate::scheduler::Scheduler;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    /// It has an empty disk, and starts once a map lists it.
    Spare,
    Member,
    /// Its process may still run, but is never started again.
    Removed,
}

impl Cluster {
    /// Returns the newest map of any running member.
    pub fn find_newest_map(&self) -> Option<&ClusterMap> {
        self.list_maps().max_by_key(|map| (!self.is_refuted(map), map.version))
    }

    fn is_refuted(&self, map: &ClusterMap) -> bool {
        self.list_maps()
            .any(|it| it.bootstrap_id == map.bootstrap_id && it.find_stale_recovery(&map.recoveries).is_some())
    }

    /// Lists the map of each running member.
    pub fn list_maps(&self) -> impl Iterator<Item = &ClusterMap> {
        let members = self.hosts.iter().filter(|host| host.membership == Membership::Member);
        members.flat_map(|host| &host.process).map(|process| process.node.cluster_map())
    }

    /// Whether an operator would change the cluster that has `map`: the original one, or the only one that is left.
    pub fn is_trusted(&self, map: &ClusterMap) -> bool {
        let has_same_id = |id: Option<u64>| id.is_none_or(|id| Some(id) == map.find_bootstrap_id());
        map.find_bootstrap_id().is_some()
            && self.list_maps().all(|map| has_same_id(map.find_bootstrap_id()) && !self.is_refuted(map))
            && (has_same_id(self.first_bootstrap_id) || self.is_connected())
    }

    /// Starts the nodes that `map` adds, with that map as their file, and notes those that it removes.
    pub fn update_memberships(&mut self, map: &ClusterMap, scheduler: &mut Scheduler) {
        self.first_bootstrap_id = self.first_bootstrap_id.or(map.find_bootstrap_id());
        for node in &map.nodes {
            let host = self.get_host(node.node_id);
            if node.state == NodeState::Removed {
                host.membership = Membership::Removed;
            } else if host.membership == Membership::Spare {
                (host.membership, host.has_lost_data) = (Membership::Member, true);
                host.config.cluster_map = map.clone();
                let delay = scheduler.random.draw_millis(1..=2_000);
                scheduler.schedule_after(delay, ClusterTask::Start(node.node_id));
            }
        }
        if self.scenario.keeps_old_maps {
            return;
        }
        for host in self.hosts.iter_mut().filter(|host| map.has_member(host.node_id())) {
            if host.config.cluster_map.list_members().any(|node| !map.has_member(node.node_id)) {
                host.config.cluster_map = map.clone();
            }
        }
    }

    /// Stops counting the nodes that the newest map has removed, even if they have a map of another history.
    pub fn note_removed_nodes(&mut self) {
        let nodes = self.find_newest_map().into_iter().flat_map(|map| &map.nodes);
        for node_id in Vec::from_iter(nodes.filter(|node| node.state == NodeState::Removed).map(|node| node.node_id)) {
            self.get_host(node_id).membership = Membership::Removed;
        }
    }

    /// Restarts each member that has exited for a removal which a fork of the map has undone, since the status reports it
    /// as down. Only a real process exits by itself. If another bootstrap has removed it, the status first asks for that
    /// side's map, with which it names the end of the conflict.
    pub fn restart_exited_members(&mut self, scheduler: &mut Scheduler) {
        for node_id in self.scenario.list_node_ids() {
            let host = &self.hosts[node_id.0 as usize];
            if host.membership == Membership::Member
                && host.process.as_ref().is_some_and(|process| process.node.is_removed())
                && self.is_connected()
                && let Some(map) = self.find_newest_map().filter(|map| map.has_member(node_id))
                && !self.list_maps().any(|it| it.bootstrap_id != map.bootstrap_id && it.has_removed(node_id))
            {
                tracing::debug!(node = node_id.0, "following the status, which reports a member as down");
                self.stop_node(node_id, false, scheduler);
                scheduler.schedule_at(scheduler.now, ClusterTask::Start(node_id));
            }
        }
    }

    /// Starts an empty machine for each node whose removal all members have lost, since the status reports it as down.
    pub fn replace_removed_nodes(&mut self, scheduler: &mut Scheduler) {
        for node_id in self.scenario.list_node_ids() {
            let has_removal = |map: &ClusterMap| map.has_removed(node_id);
            if self.hosts[node_id.0 as usize].membership == Membership::Removed
                && self.is_connected()
                && !self.list_maps().any(has_removal)
                && let Some(map) = self.find_newest_map().filter(|map| map.has_member(node_id)).cloned()
            {
                tracing::debug!(node = node_id.0, "following the status, which reports a removed node as down");
                self.stop_node(node_id, false, scheduler);
                let host = self.get_host(node_id);
                host.wipe_disk();
                (host.membership, host.config.cluster_map) = (Membership::Member, map);
                self.oracle.record_damage(node_id, Damage::Empty, Vec::new());
                scheduler.schedule_at(scheduler.now, ClusterTask::Start(node_id));
            }
        }
    }

    /// Gives a node of a discarded bootstrap `kept_map` as its file. If that does not list it, it is shut down instead.
    pub fn replace_map_file(
        &mut self,
        node_id: NodeId,
        kept_map: &ClusterMap,
        scheduler: &mut Scheduler,
    ) -> CheckResult {
        if kept_map.has_member(node_id) {
            self.get_host(node_id).config.cluster_map = kept_map.clone();
            return Ok(());
        }
        self.stop_node(node_id, false, scheduler);
        let host = self.get_host(node_id);
        host.wipe_disk();
        host.membership = if kept_map.find_node(node_id).is_some() { Membership::Removed } else { Membership::Spare };
        self.oracle.record_discard(node_id)
    }

    /// Whether every member runs, completes writes and can reach every other, as an operator ensures before a command
    /// that may lose data.
    pub fn is_connected(&self) -> bool {
        let mut members = self.hosts.iter().filter(|host| host.membership == Membership::Member);
        members.all(|host| host.blocked_queues.is_empty() && host.process.as_ref().is_some_and(|it| !it.is_paused))
            && self.peer_links.values().all(|link| link.partition_count == 0)
            && self.frame_fault_probability == 0.0
    }

    /// Logs the newest map and every replica, which explain a stall.
    pub fn log_state(&self) {
        let map = self.find_newest_map();
        map.iter().flat_map(|map| &map.nodes).for_each(|node| tracing::debug!("final map: {node:?}"));
        map.iter().flat_map(|map| map.list_groups()).for_each(|group| tracing::debug!("final map: {group:?}"));
        for node in self.hosts.iter().flat_map(|host| &host.process).map(|process| &process.node) {
            let mut status = node.status();
            let (node_id, shards) = (status.node_id.0, std::mem::take(&mut status.shards));
            tracing::debug!(node_id, "final node: {status:?}");
            for shard in shards {
                tracing::debug!(node_id, "final replica: {shard:?}, {:?}", node.configuration(shard.shard_id));
            }
        }
    }

    /// Describes a change that has not finished, if there is one. Every member must run.
    pub(super) fn find_unfinished_change(&self) -> Option<String> {
        let map = self.find_newest_map()?;
        for node in map.list_members() {
            let (node_id, host) = (node.node_id, &self.hosts[node.node_id.0 as usize]);
            let can_drain = map.nodes.iter().filter(|node| node.is_active()).count() >= REPLICA_COUNT;
            let Some(process) = &host.process else { return Some(format!("the start of node {node_id}")) };
            let mut shard_ids: Vec<_> = map.list_node_groups(node_id).map(|group| group.shard_id).collect();
            shard_ids.sort_unstable();
            if process.node.cluster_map().build_delta(0) != map.build_delta(0) {
                return Some(format!("the map to reach node {node_id}"));
            } else if node.is_dead {
                return Some(format!("the controller to notice that node {node_id} is back"));
            } else if node.state == NodeState::Draining && can_drain && !shard_ids.is_empty() {
                return Some(format!("node {node_id} to give up {shard_ids:?}"));
            } else if !BTreeSet::from_iter(process.node.status().list_replicas().map(|it| it.shard_id))
                .iter()
                .eq(&shard_ids)
            {
                return Some(format!("node {node_id} to have exactly {shard_ids:?}"));
            }
        }
        map.list_groups().find(|group| !group.is_settled()).map(|group| format!("the change of {group:?}"))
    }
}
