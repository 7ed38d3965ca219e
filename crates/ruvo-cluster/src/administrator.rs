//! What an operator can do with `admin.toml`, for a cluster on any machines.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use itertools::Itertools;
use ruvo_controller::ClusterMap;
use ruvo_node::{ShardStatus, TraceEntry};
use ruvo_protocol::wire::{SignUpClaims, SignUpToken};
use ruvo_protocol::{NodeId, Now, ShardId, TokenError};
use ruvo_relay::admin::{
    AdminClient, AdminConfig, AdminError, AdminNode, CertificateStatus, DiscardedHistory, RelayStatus,
};
use ruvo_relay::{CertificateAuthority, Credential, format_error_chain, read_toml_file};
use ruvo_replication::{ForceRecoveryError, RecoveryPlan, RecoveryScope};

use crate::error::{ClusterError, Result};
use crate::forks::{Ancestry, Children, KeptHistory, ParentRecovery};
use crate::health::{ClusterSurvey, list_leader_conflicts};
use crate::polling::list_neighbors;
use crate::status::query_nodes;

/// The answer of each node that was asked, in order of node ID.
pub type NodeResults<T> = Vec<(NodeId, std::result::Result<T, AdminError>)>;

/// A deposed leader steps down within two checks of its quorum, a second each. The rest is for a slow machine.
const LEADER_CONFLICT_TIMEOUT: Duration = Duration::from_secs(5);
const LEADER_CONFLICT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a forced recovery waits for the answers of running replicas to each other.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
const SURVEY_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The operator's credentials, and the map.
pub struct Administrator {
    config: AdminConfig,
    pub(crate) client: AdminClient,
    pub(crate) cluster_map_path: PathBuf,
    /// The newest map so far: at first the file's. It names the nodes to ask, and proves nothing about the cluster.
    pub(crate) cluster_map: Mutex<ClusterMap>,
}

impl Administrator {
    /// Reads `admin.toml` at `config_path`. `timeout` applies to each step of a request to a node.
    pub fn open(config_path: &Path, timeout: Duration) -> Result<Self> {
        let config = AdminConfig::read(config_path)?;
        let cluster_map: ClusterMap = read_toml_file(&config.cluster_map)?;
        cluster_map.validate()?;
        Self::new(config, cluster_map, timeout)
    }

    pub(crate) fn new(config: AdminConfig, cluster_map: ClusterMap, timeout: Duration) -> Result<Self> {
        let (client, cluster_map_path) = (AdminClient::new(&config, timeout)?, config.cluster_map.clone());
        Ok(Self { client, config, cluster_map_path, cluster_map: Mutex::new(cluster_map) })
    }

    /// Asks every node for its state.
    pub fn list_statuses(&self) -> NodeResults<RelayStatus> {
        self.poll_all_nodes(select_nodes(&self.fetch_cluster_map(), |_| true), AdminClient::get_status)
    }

    /// Asks `node_ids`, the nodes that share a shard with them and the controller's for their state, or all nodes if that
    /// is `None`.
    pub fn survey_cluster(&self, node_ids: Option<&BTreeSet<NodeId>>) -> Result<ClusterSurvey> {
        // Only a decision about `node_ids` needs the controller's confirmation of the map.
        match node_ids {
            Some(_) => repeat_outdated_survey(|| self.run_survey(node_ids)),
            None => self.run_survey(node_ids),
        }
    }

    fn run_survey(&self, node_ids: Option<&BTreeSet<NodeId>>) -> Result<ClusterSurvey> {
        let cluster_map =
            self.fetch_map_from(node_ids.unwrap_or(&BTreeSet::new())).unwrap_or_else(|_| self.get_known_map());
        check_members(&cluster_map, node_ids.into_iter().flatten())?;
        let neighbor_ids = node_ids.map(|node_ids| &list_neighbors(&cluster_map, node_ids) | node_ids);
        let nodes = select_nodes(&cluster_map, |node_id| {
            neighbor_ids.as_ref().is_none_or(|ids| ids.contains(&node_id)) || cluster_map.controller.has_node(node_id)
        });
        let known_map = self.get_known_map();
        let known_ids = known_map.list_members().map(|node| node.node_id);
        let unlisted_ids = known_ids.filter(|&node_id| cluster_map.find_node(node_id).is_none()).collect();
        // Without the node's address, equal causes can be grouped.
        let describe_cause = |error| match error {
            AdminError::Connection { source, .. } => source.to_string(),
            AdminError::Silent { .. } => "it answers neither this command nor its peers".to_owned(),
            error => format_error_chain(&error),
        };
        let poll_statuses = || {
            let statuses = self.poll_all_nodes(nodes.clone(), AdminClient::get_status).into_iter();
            BTreeMap::from_iter(statuses.map(|(node_id, status)| (node_id, status.map_err(describe_cause))))
        };
        let mut statuses = poll_statuses();
        let mut leader_conflicts = list_leader_conflicts(statuses.values().flatten());
        let (mut polled_at, deadline) = (Instant::now(), Instant::now() + LEADER_CONFLICT_TIMEOUT);
        while !leader_conflicts.is_empty() && polled_at < deadline {
            std::thread::sleep(LEADER_CONFLICT_POLL_INTERVAL);
            (polled_at, statuses) = (Instant::now(), poll_statuses());
            leader_conflicts = &leader_conflicts & &list_leader_conflicts(statuses.values().flatten());
        }
        let time_s = Now::read_system_clocks().wall_time_ms / 1_000;
        Ok(ClusterSurvey { cluster_map, statuses, leader_conflicts, unlisted_ids, time_s })
    }

    /// Asks every node to read its certificate files again.
    pub fn reload_certificates(&self) -> NodeResults<CertificateStatus> {
        let nodes = select_nodes(&self.fetch_cluster_map(), |_| true);
        query_nodes(&nodes, |node| (node.node_id, self.client.reload_certificates(node)))
    }

    /// Asks each replica of `shard_id` for its state.
    pub fn inspect_shard(&self, shard_id: ShardId) -> Result<NodeResults<ShardStatus>> {
        Ok(self
            .poll_all_nodes(self.select_replicas(shard_id)?, move |client, node| client.inspect_shard(node, shard_id)))
    }

    /// Asks every node what it remembers of the sends with `trace_id`.
    pub fn trace_sends(&self, trace_id: u64) -> NodeResults<Vec<TraceEntry>> {
        let nodes = select_nodes(&self.fetch_cluster_map(), |_| true);
        self.poll_all_nodes(nodes, move |client, node| client.trace_sends(node, trace_id))
    }

    /// Makes the waiting replicas of `shard_id` resume without the unreachable ones, and returns their plans. A replica
    /// that has already followed another one's recovery has none.
    ///
    /// Acknowledged operations may be lost, so the shard starts a new epoch. With `dry_run`, nothing changes.
    /// Unless `node_ids` is empty, it names the replicas instead of the map.
    pub fn recover_shard(
        &self,
        shard_id: ShardId,
        node_ids: &[NodeId],
        dry_run: bool,
    ) -> Result<Vec<(NodeId, RecoveryPlan)>> {
        self.recover_forked_shard(shard_id, node_ids, None, dry_run)
    }

    /// Like [`Self::recover_shard`]. `kept_history` is required, and only permitted, if the shard and a child have different histories.
    pub fn recover_forked_shard(
        &self,
        shard_id: ShardId,
        node_ids: &[NodeId],
        kept_history: Option<KeptHistory>,
        dry_run: bool,
    ) -> Result<Vec<(NodeId, RecoveryPlan)>> {
        let survey = self.survey_cluster(None)?;
        let (cluster_map, advisor) = (&survey.cluster_map, survey.create_advisor());
        let refuse = |reasons| Err(ClusterError::RecoveryRefused { shard_id, reasons });
        let (group, names_nodes) = (cluster_map.find_group(shard_id), !node_ids.is_empty());
        // A replica that cannot reach one of the others waits, although those serve.
        let is_serving =
            group.is_some_and(|it| survey.has_committing_leader(it) || survey.describe_outage(it, &advisor).is_none());
        let mut node_ids = match node_ids {
            [] => Vec::from_iter(advisor.list_recovery_nodes(group.ok_or(ClusterError::UnknownShard { shard_id })?)),
            _ => check_members(cluster_map, node_ids).map(|()| node_ids.to_vec())?,
        };
        // Only another history can supersede a serving one.
        node_ids.retain(|&node_id| !is_serving || (names_nodes && survey.has_other_history(shard_id, node_id)));
        if is_serving && node_ids.is_empty() {
            let suffix = if names_nodes { ", and none of --nodes has a conflicting history of it" } else { "" };
            return refuse(format!("it has a leader and a majority, so it does not wait{suffix}"));
        }
        let nodes = select_nodes(cluster_map, |node_id| node_ids.contains(&node_id));
        let is_running = |node_id| survey.find_status(node_id).is_some();
        let lacks_full_replicas = group.is_some_and(|it| {
            !it.log_only_nodes.is_empty() && !it.can_commit(&it.partition_voters(&it.replicas).0, is_running)
        });
        let plans = match self.preview_recovery(cluster_map, &nodes, shard_id) {
            Err(_) if lacks_full_replicas && !names_nodes => {
                return refuse(ForceRecoveryError::NoFullQuorum { shard: shard_id }.to_string());
            }
            result => result?,
        };
        let default_scope = advisor.select_recovery_scope(shard_id);
        let mut children = Children::new();
        if default_scope == RecoveryScope::OwnRange
            && let Some((_, best_plan)) = plans.iter().max_by_key(|(_, plan)| plan.last_position)
        {
            children = self.compare_children(cluster_map, shard_id, best_plan.source);
        }
        let worst_child = children.iter().map(|(&child_id, &ancestry)| (ancestry, child_id)).min();
        let ancestry = worst_child.map_or(Ancestry::Unknown, |(ancestry, _)| ancestry);
        let forked_id = match worst_child {
            Some((Ancestry::Forked | Ancestry::Unreachable, child_id)) => Some(child_id),
            _ => group.and_then(|group| advisor.find_forked_child(group)),
        };
        let fork =
            forked_id.map(|child_id| (child_id, ParentRecovery::plan(cluster_map, shard_id, child_id, &children)));
        let scope = match (fork, kept_history) {
            (Some((child_id, recovery)), None) if ancestry != Ancestry::Ancestor => {
                let advice = (ancestry == Ancestry::Unreachable)
                    .then(|| format!("start a node with a replica of shard {child_id}, and repeat this. Otherwise, "));
                let reasons =
                    [Some(survey.describe_forked_child(shard_id, child_id)), recovery.describe_unproved_children()];
                return refuse(advice.unwrap_or_default() + &reasons.into_iter().flatten().join(". "));
            }
            (Some((child_id, recovery)), Some(KeptHistory::Parent { superseded_ids })) => {
                if survey.lacks_child_range(shard_id, child_id) {
                    return refuse(survey.describe_forked_child(shard_id, child_id));
                }
                let is_confirmed = recovery.unproved_ids.iter().all(|child_id| superseded_ids.contains(child_id));
                match recovery.describe_unproved_children().filter(|_| !is_confirmed) {
                    Some(reasons) => return refuse(reasons),
                    None => recovery.scope,
                }
            }
            (Some(_), Some(KeptHistory::Child)) => RecoveryScope::OwnRange,
            (None, Some(_)) => return refuse("no child is from another history, so omit --keep".to_owned()),
            (_, None) => default_scope,
        };
        let plans = self.request_recovery(&nodes, shard_id, Some(scope), dry_run)?;
        if scope != RecoveryScope::OwnRange && !dry_run {
            self.wait_until_children_retired(&survey, &plans, forked_id.is_some())?;
        }
        Ok(plans)
    }

    /// Returns the plans of a dry run. A replica that has just started its survey again lacks answers, so a refusal is retried.
    fn preview_recovery(
        &self,
        cluster_map: &ClusterMap,
        nodes: &[AdminNode],
        shard_id: ShardId,
    ) -> Result<Vec<(NodeId, RecoveryPlan)>> {
        let deadline = Instant::now() + SURVEY_TIMEOUT;
        loop {
            let result = self.request_recovery(nodes, shard_id, None, true).and_then(|plans| {
                let risk = plans.iter().find_map(|plan| self.describe_ticket_risk(cluster_map, plan));
                risk.map_or(Ok(plans), |reasons| Err(ClusterError::RecoveryRefused { shard_id, reasons }))
            });
            if result.is_ok() || Instant::now() >= deadline {
                return result;
            }
            std::thread::sleep(SURVEY_POLL_INTERVAL);
        }
    }

    /// Describes why the `plan` of `node_id` must wait, if an abandoned node may still confirm an earlier disk of that node.
    fn describe_ticket_risk(
        &self,
        cluster_map: &ClusterMap,
        (node_id, plan): &(NodeId, RecoveryPlan),
    ) -> Option<String> {
        let holders = select_nodes(cluster_map, |id| plan.ticket_validity_s > 0 && plan.abandoned_nodes.contains(&id));
        let holder_id = holders.iter().find(|node| !self.client.is_node_stopped(node))?.node_id;
        Some(format!(
            "node {holder_id} may be running, and could resume the old epoch with the disk of an earlier shutdown of node {node_id}. \
             Repeat the command in {} s, or stop its process and run the command on its machine",
            plan.ticket_validity_s + 1
        ))
    }

    /// Fails unless one of `nodes` accepts.
    fn request_recovery(
        &self,
        nodes: &[AdminNode],
        shard_id: ShardId,
        scope: Option<RecoveryScope>,
        dry_run: bool,
    ) -> Result<Vec<(NodeId, RecoveryPlan)>> {
        let recover = |node: &AdminNode| {
            self.client.recover_shard(node, shard_id, scope, dry_run).map(|plan| (node.node_id, plan))
        };
        let (plans, refusals): (Vec<_>, Vec<_>) = query_nodes(nodes, recover).into_iter().partition_result();
        if plans.is_empty() {
            return Err(ClusterError::RecoveryRefused { shard_id, reasons: refusals.iter().join("; ") });
        }
        Ok(plans)
    }

    /// Makes each of `node_ids` give up its conflicting replicas of `shard_ids`, or without any its conflicting disk. From
    /// that, it later takes back the shards of which no other node has a copy.
    pub fn discard_history(&self, node_ids: &[NodeId], shard_ids: &[ShardId]) -> Result<NodeResults<DiscardedHistory>> {
        let survey = self.survey_cluster(None)?;
        check_members(&survey.cluster_map, node_ids)?;
        let only_copies =
            survey.create_advisor().list_only_copies(node_ids).into_iter().filter(|_| shard_ids.is_empty());
        let kept_ids = BTreeSet::from_iter(only_copies);
        let nodes = select_nodes(&survey.cluster_map, |node_id| node_ids.contains(&node_id));
        Ok(query_nodes(&nodes, |node| (node.node_id, self.client.discard_history(node, shard_ids, kept_ids.clone()))))
    }

    /// Returns the claims of a sign-up token that nodes would accept now, unless it has been used.
    pub fn verify_token(&self, token: &str) -> std::result::Result<SignUpClaims, TokenError> {
        let ClusterMap { token_public_key, cluster_id, .. } = self.get_known_map();
        token.parse::<SignUpToken>()?.verify(&token_public_key, cluster_id, Now::read_system_clocks().wall_time_ms)
    }

    /// Issues a new certificate for the node `node_id`, or for an operator if it is `None`.
    pub fn issue_credential(&self, node_id: Option<NodeId>) -> Result<Credential> {
        let authority = self.read_authority()?;
        Ok(match node_id {
            Some(node_id) => authority.issue_node_credential(node_id, &self.config.server_name)?,
            None => authority.issue_admin_credential(&self.config.server_name)?,
        })
    }

    pub(crate) fn read_authority(&self) -> Result<CertificateAuthority> {
        let key_path = require_path(&self.config.ca_private_key, "ca_private_key")?;
        Ok(CertificateAuthority::from_credential(Credential::read(&self.config.tls.ca_certificate, key_path)?)?)
    }

    fn select_replicas(&self, shard_id: ShardId) -> Result<Vec<AdminNode>> {
        let cluster_map = self.fetch_cluster_map();
        let group = cluster_map.find_group(shard_id).ok_or(ClusterError::UnknownShard { shard_id })?;
        Ok(select_nodes(&cluster_map, |node_id| group.has_node(node_id)))
    }
}

/// Repeats `run_survey` while a node has a later map than the survey. The controller marks a silent node as down at about
/// the time for which a survey waits for that node, and then moves its replicas.
pub(crate) fn repeat_outdated_survey(mut run_survey: impl FnMut() -> Result<ClusterSurvey>) -> Result<ClusterSurvey> {
    const MAX_SURVEY_COUNT: usize = 5;
    for _ in 1..MAX_SURVEY_COUNT {
        let survey = run_survey()?;
        if survey.statuses.values().flatten().all(|status| status.node.map_version <= survey.cluster_map.version) {
            return Ok(survey);
        }
    }
    run_survey()
}

pub(crate) fn select_nodes(cluster_map: &ClusterMap, is_selected: impl Fn(NodeId) -> bool) -> Vec<AdminNode> {
    cluster_map.list_members().filter(|node| is_selected(node.node_id)).map(AdminNode::from).collect()
}

fn check_members<'a>(cluster_map: &ClusterMap, node_ids: impl IntoIterator<Item = &'a NodeId>) -> Result<()> {
    let Some(node_id) = node_ids.into_iter().find(|&&node_id| !cluster_map.has_member(node_id)) else { return Ok(()) };
    let (expectation, value) = ("a member of the cluster".to_owned(), node_id.to_string());
    Err(ClusterError::InvalidSetting { name: "the node", expectation, value })
}

fn require_path<'a>(path: &'a Option<PathBuf>, key: &'static str) -> Result<&'a Path> {
    path.as_deref().ok_or(ClusterError::MissingSetting { key })
}
