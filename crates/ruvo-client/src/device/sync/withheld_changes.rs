//! Asks the relay whether a block has withheld a change of members or of state, before a group's operation is sealed.
//!
//! The relay does not announce such a send, because the blocked account could then keep the device busy.

use ruvo_history::ConversationId;
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{BlockedAccounts, ListBlockedAccounts, request};

use super::{HistorySync, advance_sync_clock};
use crate::Result;
use crate::device::context::Context;
use crate::device::parse_ids;
use crate::device::uplink::{Purpose, Uplink};
use crate::store::tables::outbox::OutboxEntry;

/// One check covers all outbox entries that exist when it starts. At most one is in flight.
#[derive(Default)]
pub struct BlockChecks {
    /// The last outbox position that an answered check covers.
    checked_position: i64,
    /// The same for the check in flight.
    running_position: Option<i64>,
}

impl HistorySync {
    /// Whether the device knows what its blocks had withheld when `entry` was created. Otherwise it asks.
    pub(in crate::device) fn check_blocks(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        entry: &OutboxEntry,
    ) -> Result<bool> {
        // A blocked account could otherwise postpone the confirmation of its removal forever.
        if entry.position <= self.block_checks.checked_position
            || entry.is_automatic
            || !self.has_blocked_member(context, entry.conversation_id)?
        {
            return Ok(true);
        }
        if self.block_checks.running_position.is_none() {
            self.block_checks.running_position = Some(context.store.outbox().find_last_position()?);
            uplink.send_request(request::Kind::ListBlockedAccounts(ListBlockedAccounts {}), Purpose::WithheldChanges);
        }
        Ok(false)
    }

    /// Makes the entries from `position` on wait for a check that has not started yet.
    pub(in crate::device) fn invalidate_block_checks(&mut self, position: i64) {
        let BlockChecks { checked_position, running_position } = &mut self.block_checks;
        running_position.iter_mut().chain([checked_position]).for_each(|last| *last = (*last).min(position - 1));
    }

    pub(in crate::device) fn handle_withheld_changes(
        &mut self,
        context: &mut Context,
        list: &BlockedAccounts,
    ) -> Result<()> {
        self.block_checks.checked_position = self.block_checks.running_position.take().unwrap_or(0);
        if list.unblock_count != context.progress.unblock_count {
            // The counts may be those of a later block. The next list opens the gap of the one that has ended.
            self.invalidate_blocked_accounts();
        }
        record_withheld_changes(context, list)
    }

    /// Whether a blocked account is or was a member of the group `id`.
    fn has_blocked_member(&self, context: &mut Context, id: ConversationId) -> Result<bool> {
        for account_id in self.blocked_accounts.list_ids() {
            if context.history.run(&context.store, |history| history.is_shared(id, account_id))? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// A relay without feature version 2 has no counts, so any of its blocks may have withheld a change by now.
pub(super) fn record_withheld_changes(context: &mut Context, list: &BlockedAccounts) -> Result<()> {
    for (index, account_id) in parse_ids::<AccountId>(&list.account_ids).enumerate() {
        let (send_count, write_count) = (list.withheld_counts.get(index), list.withheld_write_counts.get(index));
        let seen_at = advance_sync_clock(context);
        context.store.gaps().record_withheld_changes(account_id, send_count.copied(), seen_at)?;
        if let Some(&write_count) = write_count {
            context.store.gaps().record_withheld_writes(account_id, write_count, seen_at)?;
        }
    }
    Ok(())
}
