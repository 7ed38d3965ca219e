//! What an operator can do with `admin.toml`, for a cluster on any machines.

use std::path::{Path, PathBuf};
use std::time::Duration;

use ruvo_controller::ClusterMap;
use ruvo_node::{AccountStatus, ShardStatus};
use ruvo_protocol::{AccountId, NodeId, ShardId};
use ruvo_relay::admin::{AdminClient, AdminConfig, AdminError, AdminNode, RelayStatus};
use ruvo_relay::{CertificateAuthority, Credential, read_toml_file};
use ruvo_replication::RecoveryPlan;

use crate::error::{ClusterError, Result};
use crate::status::query_nodes;
use crate::tokens::TokenIssuer;

/// The answer of each node that was asked, in the order of `admin.toml`.
pub type NodeResults<T> = Vec<(NodeId, std::result::Result<T, AdminError>)>;

/// The operator's credentials, and the addresses of the nodes.
pub struct Administrator {
    config: AdminConfig,
    pub(crate) client: AdminClient,
}

impl Administrator {
    /// Reads `admin.toml` at `config_path`. `timeout` applies to each step of a request to a node.
    pub fn open(config_path: &Path, timeout: Duration) -> Result<Self> {
        let config = AdminConfig::read(config_path)?;
        Ok(Self { client: AdminClient::new(&config, timeout)?, config })
    }

    /// Asks every node for its state.
    pub fn list_statuses(&self) -> NodeResults<RelayStatus> {
        query_nodes(&self.config.nodes, |node| (node.node_id, self.client.get_status(node)))
    }

    /// Asks each replica of `shard_id` for its state.
    pub fn inspect_shard(&self, shard_id: ShardId) -> Result<NodeResults<ShardStatus>> {
        Ok(query_nodes(&self.select_replicas(shard_id)?, |node| {
            (node.node_id, self.client.inspect_shard(node, shard_id))
        }))
    }

    /// Returns the mailboxes of `account_id`, as the leader of its home shard has applied them.
    pub fn inspect_account(&self, account_id: AccountId) -> Result<AccountStatus> {
        let shard_id = self.read_cluster_map()?.find_shard(account_id.shard_hash()).shard_id;
        let replicas = self.inspect_shard(shard_id)?.into_iter();
        let leaders = replicas.filter_map(|(node_id, status)| Some((node_id, status.ok()?.replica)));
        let leader = leaders.filter(|(_, replica)| replica.is_leader).max_by_key(|(_, replica)| replica.term);
        let (leader_id, _) = leader.ok_or(ClusterError::NoLeader { shard_id })?;
        let account = self.client.inspect_account(&self.select_nodes(|node_id| node_id == leader_id)[0], account_id)?;
        account.ok_or(ClusterError::UnknownAccount { account_id, shard_id })
    }

    /// Makes the waiting replicas of `shard_id` resume without the unreachable ones, and returns their plans.
    ///
    /// Acknowledged operations may be lost, so the shard starts a new epoch. With `dry_run`, nothing changes.
    pub fn recover_shard(&self, shard_id: ShardId, dry_run: bool) -> Result<Vec<(NodeId, RecoveryPlan)>> {
        let recover =
            |node: &AdminNode| self.client.recover_shard(node, shard_id, dry_run).map(|plan| (node.node_id, plan));
        let (mut plans, mut reasons) = (Vec::new(), Vec::new());
        for result in query_nodes(&self.select_replicas(shard_id)?, recover) {
            match result {
                Ok(plan) => plans.push(plan),
                Err(error) => reasons.push(error.to_string()),
            }
        }
        if plans.is_empty() {
            return Err(ClusterError::RecoveryRefused { shard_id, reasons: reasons.join("; ") });
        }
        Ok(plans)
    }

    /// Returns `token_count` sign-up tokens that expire after `lifetime`. Each creates one account unless `reusable`.
    pub fn issue_tokens(&self, token_count: usize, lifetime: Duration, reusable: bool) -> Result<Vec<String>> {
        let key_path = require_path(&self.config.token_private_key, "token_private_key")?;
        let issuer = TokenIssuer::read(self.read_cluster_map()?.cluster_id, key_path)?;
        Ok((0..token_count).map(|_| issuer.issue_token(lifetime, reusable)).collect())
    }

    /// Issues a new certificate for the node `node_id`, or for an operator if it is `None`.
    pub fn issue_credential(&self, node_id: Option<NodeId>) -> Result<Credential> {
        let key_path = require_path(&self.config.ca_private_key, "ca_private_key")?;
        let authority =
            CertificateAuthority::from_credential(Credential::read(&self.config.tls.ca_certificate, key_path)?)?;
        Ok(match node_id {
            Some(node_id) => authority.issue_node_credential(node_id, &self.config.server_name)?,
            None => authority.issue_admin_credential(&self.config.server_name)?,
        })
    }

    pub(crate) fn select_nodes(&self, is_selected: impl Fn(NodeId) -> bool) -> Vec<AdminNode> {
        self.config.nodes.iter().filter(|node| is_selected(node.node_id)).cloned().collect()
    }

    fn select_replicas(&self, shard_id: ShardId) -> Result<Vec<AdminNode>> {
        let shard = self.read_cluster_map()?.shards.into_iter().find(|shard| shard.shard_id == shard_id);
        let replicas = shard.ok_or(ClusterError::UnknownShard { shard_id })?.replicas;
        Ok(self.select_nodes(|node_id| replicas.contains(&node_id)))
    }

    pub(crate) fn read_cluster_map(&self) -> Result<ClusterMap> {
        let cluster_map: ClusterMap = read_toml_file(require_path(&self.config.cluster_map, "cluster_map")?)?;
        cluster_map.validate()?;
        Ok(cluster_map)
    }
}

fn require_path<'a>(path: &'a Option<PathBuf>, key: &'static str) -> Result<&'a Path> {
    path.as_deref().ok_or(ClusterError::MissingSetting { key })
}
