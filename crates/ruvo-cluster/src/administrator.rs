//! What an operator can do with `admin.toml`, for a cluster on any machines.

use std::path::{Path, PathBuf};
use std::time::Duration;

use ruvo_controller::ClusterMap;
use ruvo_protocol::NodeId;
use ruvo_relay::admin::{AdminClient, AdminConfig, AdminError, RelayStatus};
use ruvo_relay::{CertificateAuthority, Credential, read_toml_file};

use crate::error::{ClusterError, Result};
use crate::status::query_nodes;
use crate::tokens::TokenIssuer;

/// The operator's credentials, and the addresses of the nodes.
pub struct Administrator {
    config: AdminConfig,
    client: AdminClient,
}

impl Administrator {
    /// Reads `admin.toml` at `config_path`. `timeout` applies to each step of a request to a node.
    pub fn open(config_path: &Path, timeout: Duration) -> Result<Self> {
        let config = AdminConfig::read(config_path)?;
        Ok(Self { client: AdminClient::new(&config, timeout)?, config })
    }

    /// Asks every node for its state.
    pub fn list_statuses(&self) -> Vec<(NodeId, std::result::Result<RelayStatus, AdminError>)> {
        query_nodes(&self.config.nodes, |node| (node.node_id, self.client.get_status(node)))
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

    fn read_cluster_map(&self) -> Result<ClusterMap> {
        let cluster_map: ClusterMap = read_toml_file(require_path(&self.config.cluster_map, "cluster_map")?)?;
        cluster_map.validate()?;
        Ok(cluster_map)
    }
}

fn require_path<'a>(path: &'a Option<PathBuf>, key: &'static str) -> Result<&'a Path> {
    path.as_deref().ok_or(ClusterError::MissingSetting { key })
}
