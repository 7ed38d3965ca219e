//! Issues sign-up tokens with the operator's key.

use std::path::Path;
use std::time::Duration;

use ed25519_dalek::SigningKey;
use hex::FromHex;
use ruvo_controller::ClusterMap;
use ruvo_protocol::wire::{SignUpClaims, SignUpToken};
use ruvo_protocol::{ClusterId, Now};
use ruvo_relay::admin::AdminConfig;

use crate::error::{ClusterError, IoContext, Result};

/// Signs the tokens with which devices create accounts in one cluster.
pub struct TokenIssuer {
    cluster_id: ClusterId,
    key: SigningKey,
}

impl TokenIssuer {
    /// Reads the token key and the cluster ID that `admin.toml` at `config_path` names, and none of its other files.
    pub fn open(config_path: &Path) -> Result<Self> {
        let config = AdminConfig::read(config_path)?;
        let key_path = config.token_private_key.ok_or(ClusterError::MissingSetting { key: "token_private_key" })?;
        Self::read(ruvo_relay::read_toml_file::<ClusterMap>(&config.cluster_map)?.cluster_id, &key_path)
    }

    /// Reads the key file at `key_path`: an Ed25519 seed in 64 hexadecimal digits.
    pub fn read(cluster_id: ClusterId, key_path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(key_path).context("read", key_path)?;
        let seed = <[u8; 32]>::from_hex(text.trim_start_matches('\u{feff}').trim())
            .map_err(std::io::Error::other)
            .context("decode", key_path)?;
        Ok(Self { cluster_id, key: SigningKey::from_bytes(&seed) })
    }

    /// Returns a token that expires after `lifetime`. Unless it is `reusable`, it creates one account.
    pub fn issue_token(&self, lifetime: Duration, reusable: bool) -> String {
        let lifetime_ms = u64::try_from(lifetime.as_millis()).unwrap_or(u64::MAX);
        let claims = SignUpClaims {
            token_id: rand::random::<[u8; 16]>().to_vec().into(),
            cluster_id: self.cluster_id.to_bytes(),
            expires_at_ms: Now::read_system_clocks().wall_time_ms.saturating_add(lifetime_ms),
            reusable,
        };
        SignUpToken::issue(&claims, &self.key).to_text()
    }

    /// Generates a key and writes it to the new file `key_path`.
    pub(crate) fn create(cluster_id: ClusterId, key_path: &Path) -> Result<Self> {
        let seed: [u8; 32] = rand::random();
        ruvo_relay::write_private_file(key_path, &format!("{}\n", hex::encode(seed)))?;
        Ok(Self { cluster_id, key: SigningKey::from_bytes(&seed) })
    }

    pub(crate) fn public_key(&self) -> [u8; 32] {
        self.key.verifying_key().to_bytes()
    }
}
