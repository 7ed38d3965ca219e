//! Follows the relay's list of blocked accounts. A block is a gap until it ends, and sync then repairs it.
//!
//! The device starts no exchange with a blocked account. The relay would withhold the answer, and a device that asks but
//! never answers would reveal the block. Such a request stays due.

use std::collections::BTreeSet;

use ruvo_history::ConversationId;
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{self, ListBlockedAccounts, SetBlocked, request};

use super::HistorySync;
use super::block_changes::BlockChanges;
use super::gaps::start_gap;
use crate::device::context::Context;
use crate::device::parse_ids;
use crate::device::uplink::{Purpose, Uplink};
use crate::profile::Progress;
use crate::store::tables::gaps::GapRow;
use crate::{GapCause, Result};

/// The unblocks by which a device recognizes that a restored relay has replaced the end of its log.
const MAX_STORED_UNBLOCK_COUNT: usize = 16;

/// Any device of the account can change the list, so it is fetched at each login and when the relay reports a change.
#[derive(Default)]
pub struct BlockedAccounts {
    account_ids: BTreeSet<AccountId>,
    /// Those of them whose block has withheld no change of members in the format from before logs.
    uncounted_ids: BTreeSet<AccountId>,
    /// Whether a request was made after the last possible change.
    is_requested: bool,
    is_awaited: bool,
    /// The unanswered requests that repeat blocks and unblocks which the relay has lost.
    restoration_count: usize,
    /// The repeated blocks that wait for those answers, because an unblock may make room for them.
    queued_blocks: Vec<SetBlocked>,
    /// Whether the next list follows their answers. A block that it lacks was refused.
    is_restored: bool,
}

impl BlockedAccounts {
    pub fn contains(&self, account_id: AccountId) -> bool {
        self.account_ids.contains(&account_id)
    }

    pub fn has_withheld_member_change(&self, account_id: AccountId) -> bool {
        !self.uncounted_ids.contains(&account_id)
    }

    /// Sends `changes`. Without any, it sends the queued blocks once all repetitions are answered.
    fn repeat_changes(&mut self, uplink: &mut Uplink<'_>, mut changes: Vec<SetBlocked>) {
        if changes.is_empty() && self.restoration_count == 0 {
            changes = std::mem::take(&mut self.queued_blocks);
        }
        self.restoration_count += changes.len();
        changes.into_iter().for_each(|it| uplink.send_request(request::Kind::SetBlocked(it), Purpose::LostBlock));
    }
}

impl HistorySync {
    /// Whether the gaps include the relay's current blocks.
    pub(in crate::device) fn is_ready(&self) -> bool {
        self.blocked_accounts.is_requested && !self.blocked_accounts.is_awaited
    }

    pub(in crate::device) fn is_blocked(&self, account_id: AccountId) -> bool {
        self.blocked_accounts.contains(account_id)
    }

    pub(in crate::device) fn invalidate_blocked_accounts(&mut self) {
        self.blocked_accounts.is_requested = false;
    }

    /// Fetches the list again if an account of the group `id` is blocked without a withheld change of members, and returns whether
    /// it does. The relay does not report that a count has increased.
    pub(in crate::device) fn refresh_withheld_counts(
        &mut self,
        context: &mut Context,
        id: ConversationId,
    ) -> Result<bool> {
        for &account_id in &self.blocked_accounts.uncounted_ids {
            if context.history.run(&context.store, |history| history.is_shared(id, account_id))? {
                self.invalidate_blocked_accounts();
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The session repeats an unanswered request on the new connection, so its answer is current.
    pub(in crate::device) fn handle_login(&mut self) {
        self.blocked_accounts.is_requested &= self.blocked_accounts.is_awaited;
    }

    pub(in crate::device) fn request_blocked_accounts(&mut self, uplink: &mut Uplink<'_>) {
        let state = &mut self.blocked_accounts;
        if !state.is_requested && !state.is_awaited {
            (state.is_requested, state.is_awaited) = (true, true);
            uplink.send_request(request::Kind::ListBlockedAccounts(ListBlockedAccounts {}), Purpose::BlockedAccounts);
        }
    }

    /// Stores a change that the relay has acknowledged, so that it outlasts a loss on the relay.
    pub(in crate::device) fn record_block_change(
        &mut self,
        context: &mut Context,
        account_id: AccountId,
        is_blocked: bool,
        time_ms: Option<u64>,
    ) -> Result<()> {
        self.invalidate_blocked_accounts();
        BlockChanges::load(&context.store)?.record(&context.store, account_id, is_blocked, time_ms)?;
        match list_blocks(context)?.find(|block| block.account_id == account_id) {
            Some(block) if !is_blocked => self.end_block(context, block),
            None if is_blocked => {
                let opened_at = start_gap(context, GapCause::Block)?;
                self.open_mailbox_gap(context, GapRow::new(account_id, GapCause::Block, opened_at))
            }
            _ => Ok(()),
        }
    }

    pub(in crate::device) fn handle_restored_block(&mut self, uplink: &mut Uplink<'_>) {
        let state = &mut self.blocked_accounts;
        state.restoration_count -= 1;
        state.repeat_changes(uplink, Vec::new());
        if state.restoration_count == 0 {
            (state.is_requested, state.is_awaited, state.is_restored) = (false, false, true);
        }
    }

    pub(in crate::device) fn handle_blocked_accounts(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        list: &wire::BlockedAccounts,
    ) -> Result<()> {
        if !self.blocked_accounts.is_requested {
            // The list may precede a change.
            self.blocked_accounts.is_awaited = false;
            return Ok(());
        }
        let account_ids: BTreeSet<AccountId> = parse_ids(&list.account_ids).collect();
        let seen_count = count_seen_unblocks(&context.progress, list);
        let unseen_count = usize::try_from(list.unblock_count - seen_count).unwrap_or(usize::MAX);
        let unblocked_ids: Vec<AccountId> =
            parse_ids(list.unblocked_account_ids.iter().rev().take(unseen_count)).collect();
        let knows_all_unblocks = context.progress.are_unblocks_logged && unseen_count == unblocked_ids.len();
        let changes = BlockChanges::load(&context.store)?;
        if !std::mem::take(&mut self.blocked_accounts.is_restored) {
            let mut requests = list.times.as_ref().map(|times| changes.compare(times)).unwrap_or_default();
            if knows_all_unblocks || context.progress.must_restore_blocks {
                // Without its time, a block is lost if the relay has neither it nor a new unblock.
                let is_lost = |id: &AccountId| !account_ids.contains(id) && !unblocked_ids.contains(id);
                for id in list_blocks(context)?.map(|block| block.account_id).filter(is_lost) {
                    let request = SetBlocked { account_id: id.to_bytes(), is_blocked: true, ..SetBlocked::default() };
                    requests.entry(id).or_insert(Some(request));
                }
            }
            let (blocks, unblocks) = requests.into_values().flatten().partition(|request| request.is_blocked);
            self.blocked_accounts.queued_blocks = blocks;
            self.blocked_accounts.repeat_changes(uplink, unblocks);
            if self.blocked_accounts.restoration_count > 0 {
                // A repeated unblock takes the place of the lost one in the log, and must open its gap again.
                let Progress { unblock_count, last_unblocked_ids, .. } = &mut context.progress;
                let lost_count = std::mem::replace(unblock_count, seen_count) - seen_count;
                last_unblocked_ids.drain(..lost_count.min(last_unblocked_ids.len() as u64) as usize);
                return Ok(());
            }
        }
        changes.replace(&context.store, list.times.as_ref(), &account_ids)?;
        context.progress.must_restore_blocks = false;
        // History positions start with the same feature version as that log.
        context.progress.are_unblocks_logged = context.progress.incarnation.position.is_some();

        let mut new_ids = account_ids.clone();
        for block in list_blocks(context)? {
            if !new_ids.remove(&block.account_id) {
                self.end_block(context, block)?;
            }
        }

        // These blocks may have begun and ended while the device was offline.
        context.progress.unblock_count = list.unblock_count;
        context.progress.last_unblocked_ids =
            parse_ids(list.unblocked_account_ids.iter().rev().take(MAX_STORED_UNBLOCK_COUNT)).collect();
        if unseen_count > list.unblocked_account_ids.len() {
            self.open_unbounded_gap(context, GapCause::EndedBlock)?;
        }
        let ended_blocks = unblocked_ids.into_iter().map(|account_id| (account_id, GapCause::EndedBlock));
        for (account_id, cause) in ended_blocks.chain(new_ids.into_iter().map(|id| (id, GapCause::Block))) {
            let opened_at = start_gap(context, cause)?;
            self.open_mailbox_gap(context, GapRow::new(account_id, cause, opened_at))?;
        }
        let uncounted_entries = list.account_ids.iter().zip(&list.withheld_counts).filter(|entry| *entry.1 == 0);
        self.blocked_accounts.uncounted_ids = parse_ids(uncounted_entries.map(|entry| entry.0)).collect();
        (self.blocked_accounts.account_ids, self.blocked_accounts.is_awaited) = (account_ids, false);
        self.has_due_requests = true;
        Ok(())
    }

    fn end_block(&mut self, context: &mut Context, block: GapRow) -> Result<()> {
        context.store.gaps().delete(block)?;
        let opened_at = start_gap(context, GapCause::EndedBlock)?;
        self.open_mailbox_gap(context, GapRow { cause: GapCause::EndedBlock, opened_at, ..block })
    }
}

/// Returns how many entries of the relay's log of unblocks the device has seen. A restored relay has lost the last ones,
/// and may have logged others at their positions.
fn count_seen_unblocks(progress: &Progress, list: &wire::BlockedAccounts) -> u64 {
    let find_logged_id = |index: u64| {
        let distance = list.unblock_count.checked_sub(index + 1)?;
        list.unblocked_account_ids.iter().rev().nth(distance.try_into().ok()?)
    };
    let seen_entries = (0..progress.unblock_count).rev().zip(&progress.last_unblocked_ids);
    let replaced_entries = seen_entries.filter(|(index, id)| find_logged_id(*index).is_some_and(|it| *it != id.0[..]));
    replaced_entries.map(|(index, _)| index).fold(progress.unblock_count.min(list.unblock_count), u64::min)
}

fn list_blocks(context: &Context) -> Result<impl Iterator<Item = GapRow> + use<>> {
    Ok(context.store.gaps().list_blocks()?.into_iter())
}
