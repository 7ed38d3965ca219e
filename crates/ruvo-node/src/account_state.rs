//! The operator's suspension, resumption and deletion of an account.

use ruvo_protocol::{AccountId, Now, ShardId};
use ruvo_shard::ACCOUNT_STATE_FEATURE_VERSION;
use ruvo_shard::format::{AccountState, SetAccountState, command};
use ruvo_storage::StorageError;
use serde::{Deserialize, Serialize};

use crate::connection::ConnectionState;
use crate::node::Node;

/// It has taken effect once [`crate::AccountStatus::state_change_id`] is `change_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountStateChange {
    /// The account.
    pub account_id: AccountId,
    /// Its new state. A deleted account keeps its state.
    pub state: AccountState,
    /// Random.
    pub change_id: u64,
    /// The account's current `state_change_id`. The shard ignores a change with another.
    pub previous_change_id: u64,
}

impl Node {
    /// Submits `change` to the account's shard, and returns false if the node's map has an earlier feature version. The
    /// submission may be lost.
    pub fn submit_account_state(&mut self, change: AccountStateChange, now: Now) -> bool {
        self.now = now;
        if self.cluster_map.feature_version < ACCOUNT_STATE_FEATURE_VERSION {
            return false;
        }
        let AccountStateChange { account_id, state, change_id, previous_change_id } = change;
        let change =
            SetAccountState { account_id: account_id.to_bytes(), state: state.into(), change_id, previous_change_id };
        let key = self.find_route_key(account_id.shard_hash());
        self.submissions.submit(key, command::Kind::RequireFeatureVersion(ACCOUNT_STATE_FEATURE_VERSION), now.instant);
        self.submissions.submit(key, command::Kind::SetAccountState(change), now.instant);
        true
    }

    /// Closes all logins of an account that is no longer active. Those that only make requests have no index.
    pub(crate) fn handle_account_state(
        &mut self,
        shard_id: ShardId,
        account_id: AccountId,
    ) -> Result<(), StorageError> {
        let account = self.get_replica(shard_id).shard.load_account(account_id)?.expect("a changed account exists");
        tracing::info!(%account_id, state = ?account.state(), "the operator set an account's state");
        let Err(error) = account.require_active(account_id) else { return Ok(()) };
        let connection_ids = self.connections.find_all(
            |connection| matches!(&connection.state, ConnectionState::LoggedIn(session) if session.device.account_id == account_id),
        );
        connection_ids.into_iter().for_each(|connection_id| self.close_with_error(connection_id, error.clone()));
        Ok(())
    }
}
