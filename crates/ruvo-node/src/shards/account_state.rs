//! The operator's suspension, resumption and deletion of an account.

use ruvo_protocol::AccountId;
use ruvo_shard::format::{AccountState, SetAccountState, command};
use serde::{Deserialize, Serialize};

use super::ShardsView;

/// The first 40 bits of the ID of a suspension that stands for a deletion.
const UNCONFIRMED_DELETION_PREFIX: u64 = 0xff_ffff_ffff;
const ID_SUFFIX_BITS: u32 = 24;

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
    /// Whether it also applies if the account does not exist, and then decides whether the account may be created.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub includes_unknown: bool,
}

impl AccountStateChange {
    /// Returns what a restore repeats. A deletion may be from a test cluster and cannot be undone, so it becomes a suspension
    /// that waits for the operator. Its ID shows that in the account's replicated state.
    pub fn make_reversible(self) -> Self {
        let change_id = (UNCONFIRMED_DELETION_PREFIX << ID_SUFFIX_BITS) | (self.change_id % (1 << ID_SUFFIX_BITS));
        match self.state {
            AccountState::Deleted => Self { state: AccountState::Suspended, change_id, ..self },
            _ => self,
        }
    }

    /// Whether [`Self::make_reversible`] has derived `change_id` from a deletion.
    pub fn is_unconfirmed_deletion(change_id: u64) -> bool {
        change_id >> ID_SUFFIX_BITS == UNCONFIRMED_DELETION_PREFIX
    }
}

impl ShardsView<'_> {
    pub fn submit_account_state(&mut self, change: AccountStateChange) {
        let AccountStateChange { account_id, state, change_id, previous_change_id, includes_unknown } = change;
        let change = SetAccountState {
            account_id: account_id.to_bytes(),
            state: state.into(),
            change_id,
            previous_change_id,
            includes_unknown,
        };
        let key = self.state.find_route_key(account_id.shard_hash(), &self.context.cluster_map);
        self.state.submissions.submit(key, command::Kind::SetAccountState(change), self.context.now.instant);
    }
}
