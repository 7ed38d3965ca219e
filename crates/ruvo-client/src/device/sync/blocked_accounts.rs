//! Keeps this device from starting an exchange with an account that its own account blocks.
//!
//! The relay would withhold the answer, and a device that asks but never answers would reveal the block. The request
//! stays due, and so repairs the gap after unblocking.

use std::collections::BTreeSet;

use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{ListBlockedAccounts, request};

use super::HistorySync;
use crate::device::context::Context;
use crate::device::uplink::{Purpose, Uplink};

/// The relay's list. Any device of the account can change it, so it is fetched for each series of requests.
#[derive(Default)]
pub enum BlockedAccounts {
    #[default]
    Unknown,
    Requested,
    Known(BTreeSet<AccountId>),
}

impl HistorySync {
    /// Examines the due requests again, after this device has changed the blocked accounts.
    pub fn invalidate_blocked_accounts(&mut self) {
        self.discard_blocked_accounts();
        self.has_due_requests = true;
    }

    pub(in crate::device) fn handle_blocked_accounts(&mut self, account_ids: BTreeSet<AccountId>) {
        self.blocked_accounts = BlockedAccounts::Known(account_ids);
        self.has_due_requests = true;
    }

    /// Returns whether `account_id` is blocked, or `None` until the list that this requests has arrived.
    pub(super) fn check_block(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        account_id: AccountId,
    ) -> Option<bool> {
        match &self.blocked_accounts {
            _ if account_id == context.account_id() => Some(false),
            BlockedAccounts::Known(account_ids) => Some(account_ids.contains(&account_id)),
            BlockedAccounts::Requested => None,
            BlockedAccounts::Unknown => {
                uplink
                    .send_request(request::Kind::ListBlockedAccounts(ListBlockedAccounts {}), Purpose::BlockedAccounts);
                self.blocked_accounts = BlockedAccounts::Requested;
                None
            }
        }
    }

    pub(super) fn discard_blocked_accounts(&mut self) {
        self.blocked_accounts = BlockedAccounts::Unknown;
    }
}
