//! Asks the relay whether a block has withheld a change of members or of state, before a group's operation is sealed.
//!
//! The relay does not announce such a send, because the blocked account could then keep the device busy. Its answer also
//! has the tags of those sends and of removals, which name their group.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{ChangeTag, ConversationId};
use ruvo_protocol::AccountId;
use ruvo_protocol::wire::{BlockedAccounts, ListBlockedAccounts, ReceivedChangeTag, request};

use super::{HistorySync, advance_sync_clock};
use crate::Result;
use crate::device::context::Context;
use crate::device::parse_ids;
use crate::device::uplink::{Purpose, Uplink};
use crate::store::tables::outbox::OutboxEntry;

/// The key of the tags that have shown a former admin's removal to be missing, each with that admin.
const REMOVALS_KEY: &str = "missing_removals";

/// One check covers all outbox entries that exist when it starts. At most one is in flight.
#[derive(Default)]
pub struct BlockChecks {
    /// The last outbox position that an answered check covers.
    checked_position: i64,
    /// The same for the check in flight.
    running_position: Option<i64>,
}

/// What the relay's tags show about other accounts' changes of members.
#[derive(Default)]
pub struct ReceivedChangeTags {
    /// By sender, whether or not a block has withheld them.
    removals: BTreeMap<AccountId, Vec<ChangeTag>>,
    /// For each blocked account of which every counted send has a tag, those tags.
    withheld_changes: BTreeMap<AccountId, Vec<ChangeTag>>,
}

impl ReceivedChangeTags {
    pub(super) fn from_list(list: &BlockedAccounts) -> Self {
        let collect_tags = |is_selected: fn(&&ReceivedChangeTag) -> bool| {
            let mut tags = BTreeMap::<_, Vec<_>>::new();
            for entry in list.change_tags.iter().filter(is_selected) {
                for account_id in parse_ids::<AccountId>([&entry.sender_account_id]) {
                    tags.entry(account_id).or_default().push(ChangeTag(entry.change_tag));
                }
            }
            tags
        };
        let counts: BTreeMap<AccountId, _> = parse_ids(&list.account_ids).zip(&list.withheld_counts).collect();
        let mut withheld_changes = collect_tags(|entry| entry.is_withheld);
        withheld_changes.retain(|account_id, tags| counts.get(account_id) == Some(&&(tags.len() as u64)));
        Self { removals: collect_tags(|entry| entry.removes_members), withheld_changes }
    }
}

/// Returns when the device last learned that the block of `account_id` may have withheld a change of the members of the group `id`.
pub(super) fn find_withheld_change(
    context: &Context,
    id: ConversationId,
    account_id: AccountId,
) -> Result<Option<u64>> {
    let tags = context.change_tags.withheld_changes.get(&account_id);
    let may_concern_group = tags.is_none_or(|tags| tags.iter().any(|tag| tag.matches_group(id)));
    Ok(context.store.gaps().find_withheld_change(account_id)?.filter(|_| may_concern_group))
}

/// Whether the relay has accepted a removal by `author` from the group `id` that this device lacks.
pub(super) fn lacks_removal(context: &mut Context, id: ConversationId, author: AccountId) -> Result<bool> {
    let own_account_id = context.account_id();
    let mut saved_tags: BTreeSet<(AccountId, ChangeTag)> = context.store.load_state(REMOVALS_KEY)?.unwrap_or_default();
    let mut tags = context.change_tags.removals.get(&author).cloned().unwrap_or_default();
    tags.extend(saved_tags.iter().filter(|entry| entry.0 == author).map(|entry| entry.1));
    tags.retain(|tag| tag.matches_group(id));
    let is_missing =
        context.history.run(&context.store, |history| history.lacks_tagged_change(id, own_account_id, tags.clone()))?;
    // Later removals can displace the tag on the relay, and a restore can lose it.
    if is_missing && tags.iter().any(|&tag| !saved_tags.contains(&(author, tag))) {
        let gaps = context.store.gaps().load_all()?;
        saved_tags.retain(|entry| gaps.iter().any(|gap| gap.account_id == entry.0));
        saved_tags.extend(tags.into_iter().map(|tag| (author, tag)));
        context.store.save_state(REMOVALS_KEY, &saved_tags)?;
    }
    Ok(is_missing)
}

impl HistorySync {
    /// Whether the device knows what its blocks had withheld when `entry` was created, and which removals a former admin
    /// had sent. Otherwise it asks.
    pub(in crate::device) fn check_blocks(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        entry: &OutboxEntry,
    ) -> Result<bool> {
        // A blocked account could otherwise postpone the confirmation of its removal forever.
        if entry.position <= self.block_checks.checked_position
            || entry.is_automatic
            || !(self.has_blocked_member(context, entry.conversation_id)?
                || has_gap_of_former_admin(context, entry.conversation_id)?)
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
        context.change_tags = ReceivedChangeTags::from_list(list);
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

/// Whether an account has a gap whose admin role in the group `id` has ended only provisionally.
fn has_gap_of_former_admin(context: &mut Context, id: ConversationId) -> Result<bool> {
    for account_id in context.history.run(&context.store, |history| history.list_unconfirmed_admins(id))? {
        if context.store.gaps().load_all()?.iter().any(|gap| gap.account_id == account_id) {
            return Ok(true);
        }
    }
    Ok(false)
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
