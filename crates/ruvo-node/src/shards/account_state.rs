//! The operator's suspension, resumption and deletion of an account.

use ruvo_protocol::AccountId;
use ruvo_shard::ACCOUNT_STATE_FEATURE_VERSION;
use ruvo_shard::format::{AccountState, SetAccountState, command};
use serde::{Deserialize, Serialize};

use super::ShardsView;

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

impl ShardsView<'_> {
    pub fn submit_account_state(&mut self, change: AccountStateChange) -> bool {
        if self.context.cluster_map.feature_version < ACCOUNT_STATE_FEATURE_VERSION {
            return false;
        }
        let AccountStateChange { account_id, state, change_id, previous_change_id } = change;
        let change =
            SetAccountState { account_id: account_id.to_bytes(), state: state.into(), change_id, previous_change_id };
        let key = self.state.find_route_key(account_id.shard_hash(), &self.context.cluster_map);
        self.state.submissions.submit(
            key,
            command::Kind::RequireFeatureVersion(ACCOUNT_STATE_FEATURE_VERSION),
            self.context.now.instant,
        );
        self.state.submissions.submit(key, command::Kind::SetAccountState(change), self.context.now.instant);
        true
    }
}
