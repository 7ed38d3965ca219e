//! Keeps this device from starting an exchange with an account that its own account blocks.
//!
//! The relay would withhold the answer, and a device that asks but never answers would reveal the block. The request
//! stays due, and so repairs the gap after unblocking.

use std::collections::BTreeSet;

use ruvo_protocol::AccountId;
use ruvo_session::Session;

use crate::device::Device;

/// The relay's list. Any device of the account can change it, so it is fetched for each series of requests.
#[derive(Default)]
pub enum BlockedAccounts {
    #[default]
    Unknown,
    Requested,
    Known(BTreeSet<AccountId>),
}

impl Device {
    /// Examines the due requests again, after this device has changed the blocked accounts.
    pub fn invalidate_blocked_accounts(&mut self) {
        self.discard_blocked_accounts();
        self.session_state.sync.has_due_requests = true;
    }

    pub(in crate::device) fn handle_blocked_accounts(&mut self, account_ids: BTreeSet<AccountId>) {
        self.session_state.sync.blocked_accounts = BlockedAccounts::Known(account_ids);
        self.session_state.sync.has_due_requests = true;
    }

    /// Returns whether `account_id` is blocked, or `None` until the list that this requests has arrived.
    pub(super) fn check_block(&mut self, session: &mut Session, account_id: AccountId) -> Option<bool> {
        match &self.session_state.sync.blocked_accounts {
            _ if account_id == self.account_id() => Some(false),
            BlockedAccounts::Known(account_ids) => Some(account_ids.contains(&account_id)),
            BlockedAccounts::Requested => None,
            BlockedAccounts::Unknown => {
                self.session_state.requests.fetch_blocked_accounts(session);
                self.session_state.sync.blocked_accounts = BlockedAccounts::Requested;
                None
            }
        }
    }

    pub(super) fn discard_blocked_accounts(&mut self) {
        self.session_state.sync.blocked_accounts = BlockedAccounts::Unknown;
    }
}
