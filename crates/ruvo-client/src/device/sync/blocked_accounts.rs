//! Follows the relay's list of blocked accounts. A block is a gap until it ends, and sync then repairs it.
//!
//! The device starts no exchange with a blocked account. The relay would withhold the answer, and a device that asks but
//! never answers would reveal the block. Such a request stays due.

use std::collections::BTreeSet;

use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{self, ListBlockedAccounts, request};

use super::HistorySync;
use super::gaps::start_gap;
use crate::device::context::Context;
use crate::device::parse_ids;
use crate::device::uplink::{Purpose, Uplink};
use crate::store::tables::gaps::GapRow;
use crate::{GapCause, Result};

/// Any device of the account can change the list, so it is fetched at each login and when the relay reports a change.
#[derive(Default)]
pub struct BlockedAccounts {
    account_ids: BTreeSet<AccountId>,
    /// Whether a request was made after the last possible change.
    is_requested: bool,
    is_awaited: bool,
}

impl BlockedAccounts {
    pub fn contains(&self, account_id: AccountId) -> bool {
        self.account_ids.contains(&account_id)
    }
}

impl HistorySync {
    /// Whether the gaps include the relay's current blocks.
    pub(in crate::device) fn is_ready(&self) -> bool {
        self.blocked_accounts.is_requested && !self.blocked_accounts.is_awaited
    }

    pub(in crate::device) fn invalidate_blocked_accounts(&mut self) {
        self.blocked_accounts.is_requested = false;
    }

    pub(in crate::device) fn request_blocked_accounts(&mut self, uplink: &mut Uplink<'_>) {
        let state = &mut self.blocked_accounts;
        if !state.is_requested && !state.is_awaited {
            (state.is_requested, state.is_awaited) = (true, true);
            uplink.send_request(request::Kind::ListBlockedAccounts(ListBlockedAccounts {}), Purpose::BlockedAccounts);
        }
    }

    pub(in crate::device) fn handle_blocked_accounts(
        &mut self,
        context: &mut Context,
        list: &wire::BlockedAccounts,
    ) -> Result<()> {
        let account_ids: BTreeSet<AccountId> = parse_ids(&list.account_ids).collect();
        let mut new_ids = account_ids.clone();
        for block in context.store.gaps().load_all()?.into_iter().filter(|gap| gap.cause == GapCause::Block) {
            if !new_ids.remove(&block.account_id) {
                context.store.gaps().delete(block)?;
                let opened_at = start_gap(context, GapCause::EndedBlock)?;
                self.open_mailbox_gap(context, GapRow { cause: GapCause::EndedBlock, opened_at, ..block })?;
            }
        }

        // These blocks may have begun and ended while the device was offline.
        let seen_count = std::mem::replace(&mut context.progress.unblock_count, list.unblock_count);
        let unseen_count = usize::try_from(list.unblock_count.saturating_sub(seen_count)).unwrap_or(usize::MAX);
        if unseen_count > list.unblocked_account_ids.len() {
            self.open_unbounded_gap(context, GapCause::EndedBlock)?;
        }
        let ended_blocks = parse_ids(list.unblocked_account_ids.iter().rev().take(unseen_count));
        let ended_blocks = ended_blocks.map(|account_id| (account_id, GapCause::EndedBlock));
        for (account_id, cause) in ended_blocks.chain(new_ids.into_iter().map(|id| (id, GapCause::Block))) {
            let opened_at = start_gap(context, cause)?;
            self.open_mailbox_gap(context, GapRow::new(account_id, cause, opened_at))?;
        }
        (self.blocked_accounts.account_ids, self.blocked_accounts.is_awaited) = (account_ids, false);
        self.has_due_requests = true;
        Ok(())
    }
}
