//! The `client.toml` file.

use serde::{Deserialize, Serialize};

use crate::ClusterId;

/// What a device needs to reach a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The cluster that the device expects to find.
    pub cluster_id: ClusterId,
    /// The `host:port` of some nodes. Any node redirects a device to its home shard.
    pub addresses: Vec<String>,
    /// The name that the device verifies in every node's certificate.
    pub server_name: String,
    /// The certificate authority of the nodes' certificates, in PEM.
    pub ca_certificate: String,
    /// The default token for creating an account.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sign_up_token: Option<String>,
}

impl std::str::FromStr for ClientConfig {
    type Err = toml::de::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        toml::from_str(text)
    }
}
