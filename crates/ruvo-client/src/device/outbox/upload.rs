//! One pass over the unsent operations. It decides which of them may be sealed now.
//!
//! Each recipient gets the operations in creation order, across conversations. An operation that waits therefore blocks
//! the later ones that share a recipient with it, and no others. While the mailbox may add members to its group, it
//! blocks all of them. A held operation is not sent yet, and blocks only its group.

use std::collections::BTreeSet;

use ruvo_history::{ConversationId, FirstCopyNeed, Recipients};
use ruvo_protocol::AccountId;
use web_time::Instant;

use super::imports::start_import;
use super::key_waits::AwaitedAccounts;
use super::logged_groups::{GroupStep, LoggedGroups, find_next_repeat};
use super::sealing::Sealer;
use super::unknown_accounts::replace_unknown_successor;
use super::{HoldReason, Outbox, failures, holds};
use crate::Result;
use crate::device::context::Context;
use crate::device::group_logs::{GroupLogs, has_log};
use crate::device::sync::HistorySync;
use crate::device::uplink::Uplink;
use crate::store::tables::outbox::{OutboxEntry, Prerequisite};

/// The operations that one step encrypts, which bounds how long other callers wait for the device.
const MAX_STEP_OPERATION_COUNT: usize = 256;
/// The checks of the mailbox that a confirmation waits for, one after the other. A ping is requested with the first, but may
/// wait for the answer to an earlier ping. The relay answers in order, so its `Pong` precedes the end of the second.
const CONFIRMATION_CHECK_COUNT: u32 = 2;

/// What is known about the members of an operation's conversation.
#[derive(PartialEq)]
enum Membership {
    Current,
    /// The mailbox may contain a change.
    Unchecked,
    /// A gap may hide a change.
    Held,
}

pub struct UploadPass<'a, 'session> {
    outbox: &'a mut Outbox,
    context: &'a mut Context,
    uplink: &'a mut Uplink<'session>,
    sync: &'a mut HistorySync,
    logs: &'a mut GroupLogs,
    now: Instant,
    sealer: Sealer,
    /// The conversations with an operation that is not sent, and whether that is in the private lane.
    blocked_lanes: BTreeSet<(ConversationId, bool)>,
    /// The recipients of the operations that wait.
    blocked_accounts: BTreeSet<AccountId>,
    /// The logged groups whose members are among those.
    blocking_groups: BTreeSet<ConversationId>,
    /// Whether an operation waits only for overdue accounts, because it has no other recipient.
    has_postponed_operation: bool,
    /// Whether an operation waits whose recipients are not known yet, because the mailbox may add some.
    has_unknown_recipients: bool,
}

impl<'a, 'session> UploadPass<'a, 'session> {
    pub fn new(
        outbox: &'a mut Outbox,
        context: &'a mut Context,
        uplink: &'a mut Uplink<'session>,
        sync: &'a mut HistorySync,
        logs: &'a mut GroupLogs,
        now: Instant,
    ) -> Self {
        let (sealer, blocked_lanes, blocked_accounts, blocking_groups) = Default::default();
        Self {
            outbox,
            context,
            uplink,
            sync,
            logs,
            now,
            sealer,
            blocked_lanes,
            blocked_accounts,
            blocking_groups,
            has_postponed_operation: false,
            has_unknown_recipients: false,
        }
    }

    pub fn run(mut self) -> Result<()> {
        self.run_group_rule(|groups, step| groups.repair_logs(step))?;
        let (mut position, mut sent_count) = (0, 0);
        while self.uplink.has_operation_capacity()
            && let Some(entry) = self.context.store.outbox().find_unsent_entry(position)?
        {
            if sent_count == MAX_STEP_OPERATION_COUNT {
                self.context.has_more_work = true;
                return self.sealer.finish(self.context);
            }
            if self.import_group(&entry)? {
                continue;
            }
            position = entry.position;
            let lane = (entry.conversation_id, entry.prerequisite == Prerequisite::None);
            if (!self.blocked_lanes.contains(&lane) || self.is_next_repeat(&entry)?) && self.upload_entry(&entry)? {
                sent_count += 1;
            } else {
                self.blocked_lanes.insert(lane);
                self.check_recipients(&entry)?;
            }
        }
        self.outbox.must_bypass_overdue_accounts &= self.has_postponed_operation;
        self.run_group_rule(|groups, step| groups.acknowledge_intents(step))?;
        self.sealer.finish(self.context)
    }

    /// Imports the group of `entry` if that needs its members, and returns whether it did, which may replace the entry.
    fn import_group(&mut self, &OutboxEntry { conversation_id: id, prerequisite, .. }: &OutboxEntry) -> Result<bool> {
        if prerequisite != Prerequisite::Membership || !id.is_group() || has_log(self.context, id)? {
            return Ok(false);
        }
        start_import(self.context, id)?;
        has_log(self.context, id)
    }

    fn run_group_rule<T>(&mut self, rule: impl FnOnce(&mut LoggedGroups, &mut GroupStep<'_, '_>) -> T) -> T {
        let Self { outbox: Outbox { logged_groups, mailbox_checks, .. }, context, uplink, sync, logs, now, .. } = self;
        rule(logged_groups, &mut GroupStep { context, uplink, sync, logs, mailbox_checks, now: *now })
    }

    /// An intent follows the group's earlier sends, which the relay would refuse after a leave. It delays no other group.
    fn upload_intent(&mut self, entry: &OutboxEntry) -> Result<bool> {
        if self.context.store.outbox().has_send_after(self.uplink.accepted_sequence(), entry.conversation_id)? {
            self.outbox.is_waiting_for_acceptance = true;
            return Ok(false);
        }
        self.run_group_rule(|groups, step| groups.upload_intent(step, entry))
    }

    fn is_next_repeat(&mut self, entry: &OutboxEntry) -> Result<bool> {
        Ok(entry.is_automatic && find_next_repeat(self.context, entry.conversation_id)? == Some(entry.handle))
    }

    /// Returns whether the operation was sent.
    fn upload_entry(&mut self, entry: &OutboxEntry) -> Result<bool> {
        if entry.intent_id.is_some() {
            return self.upload_intent(entry);
        }
        let mut membership = self.check_membership(entry)?;
        match membership {
            Membership::Held => return Ok(false),
            Membership::Current if matches!(entry.prerequisite, Prerequisite::Mailbox | Prerequisite::Membership) => {
                self.update_pending_operations(entry.conversation_id)?;
            }
            _ => {}
        }
        let recipients =
            self.context.history.run(&self.context.store, |history| history.list_recipients(entry.handle))?;
        let check_count = self.outbox.confirmation_check_counts.get(&entry.position).copied().unwrap_or(0);
        if recipients.is_confirmation
            && (check_count == 0 || check_count < CONFIRMATION_CHECK_COUNT && membership == Membership::Current)
        {
            membership = self.start_confirmation_check(entry)?;
        } else if recipients.is_confirmation
            && membership == Membership::Current
            && self.postpone_confirmation(entry)?
        {
            return self.upload_entry(entry);
        }
        let context = &mut *self.context;
        // The requests of all conversations run at the same time, whatever else they wait for.
        let awaited_accounts = self.sealer.prepare(context, self.uplink, &self.outbox.key_waits, entry, &recipients)?;
        let is_waiting_for_keys =
            self.outbox.key_waits.continue_wait(entry.conversation_id, &awaited_accounts, self.now);
        let is_ready = membership == Membership::Current
            && !is_waiting_for_keys
            && (entry.prerequisite == Prerequisite::None || !self.has_unknown_recipients);
        if !(is_ready && self.blocked_accounts.is_empty() && awaited_accounts.is_empty()) {
            let account_ids = self.list_addressed_accounts(&recipients)?;
            if !is_ready || !self.may_send(&account_ids, &awaited_accounts) {
                self.block_accounts(entry, account_ids)?;
                return Ok(false);
            }
        }
        if recipients.is_confirmation {
            self.complete_cutoff(entry)?;
        } else if entry.prerequisite == Prerequisite::Membership
            && entry.conversation_id.is_group()
            && replace_unknown_successor(self.context, entry, &recipients.readers, &awaited_accounts)?
        {
            return self.upload_entry(entry);
        }
        let added_ids = &recipients.added_accounts;
        self.sync.supply_cutoffs_to_new_members(self.context, self.uplink, entry.conversation_id, added_ids)?;
        self.sealer.send(self.context, self.uplink, &self.outbox.key_waits, entry, recipients).map(|()| true)
    }

    /// Makes the operations after the waiting `entry` wait too, until the mailbox has shown who its recipients are.
    fn check_recipients(&mut self, entry: &OutboxEntry) -> Result<()> {
        if self.has_unknown_recipients || entry.intent_id.is_some() || entry.prerequisite == Prerequisite::None {
            return Ok(());
        } else if self.blocking_groups.contains(&entry.conversation_id) || has_log(self.context, entry.conversation_id)?
        {
            return self.block_logged_group(entry);
        }
        if entry.conversation_id.is_group()
            && entry.prerequisite == Prerequisite::Membership
            && !self.outbox.mailbox_checks.covers(entry.position)
            && self.context.store.holds().find_position(entry.conversation_id)?.is_none()
        {
            self.has_unknown_recipients = true;
            self.wait_for_mailbox(entry.position)?;
        }
        Ok(())
    }

    /// Blocks the accounts that the waiting `entry` may go to, before or after the group's intents.
    fn block_logged_group(&mut self, entry: &OutboxEntry) -> Result<()> {
        if entry.prerequisite == Prerequisite::Membership {
            self.has_unknown_recipients |= !self.run_group_rule(|groups, step| groups.has_current_log(step, entry))?;
        }
        if self.blocking_groups.insert(entry.conversation_id) {
            let context = &mut *self.context;
            let members = context.history.run(&context.store, |it| it.list_published_members(entry.conversation_id))?;
            let account_ids = members.iter().map(|member| member.account_id).chain([context.account_id()]).collect();
            let account_ids = self.list_accounts_with_devices(account_ids)?;
            self.block_accounts(entry, account_ids)?;
        }
        Ok(())
    }

    fn check_membership(&mut self, entry: &OutboxEntry) -> Result<Membership> {
        let OutboxEntry { conversation_id, position, prerequisite, .. } = *entry;
        if !conversation_id.is_group() || prerequisite == Prerequisite::None {
            return Ok(Membership::Current);
        } else if has_log(self.context, conversation_id)? {
            let is_addressed = self.run_group_rule(|groups, step| groups.address_operation(step, entry))?;
            return Ok(if is_addressed { Membership::Current } else { Membership::Unchecked });
        }
        if self.context.history.run(&self.context.store, |history| history.lacks_membership(entry.handle))? {
            return holds::start_hold(self.context, entry, HoldReason::MembershipGap).map(|()| Membership::Held);
        }
        let is_held = self.context.store.holds().find_position(conversation_id)?.is_some();
        if prerequisite == Prerequisite::EarlierOperations && !is_held {
            return Ok(Membership::Current);
        }
        // A held removal can be cancelled, so the operations that it withholds from a member are held with it.
        let later_entries = self.list_withholding_entries(entry)?;
        let last_entry = later_entries.last().unwrap_or(entry);
        let are_blocks_checked =
            self.sync.is_ready() && self.sync.check_blocks(self.context, self.uplink, last_entry)?;
        if self.outbox.mailbox_checks.covers(last_entry.position) && are_blocks_checked {
            for checked_entry in [entry].into_iter().chain(&later_entries) {
                if checked_entry.prerequisite == Prerequisite::Membership
                    && let Some(reason) = self.check_hold(checked_entry)?
                {
                    return holds::start_hold(self.context, entry, reason).map(|()| Membership::Held);
                }
            }
            // The no-op of a cancelled operation says nothing about the hold of the later ones.
            if !is_held || entry.is_no_op {
                return Ok(Membership::Current);
            }
            // The operation counts as sent only now.
            holds::end_hold(self.context, conversation_id)?;
            self.outbox.mailbox_checks.invalidate(position);
            return self.check_membership(entry);
        }
        self.wait_for_mailbox(last_entry.position)?;
        Ok(if is_held { Membership::Held } else { Membership::Unchecked })
    }

    /// Returns the later changes of members that can still be held, through the last removal that withholds `entry`.
    fn list_withholding_entries(&mut self, entry: &OutboxEntry) -> Result<Vec<OutboxEntry>> {
        let (context, mut entries) = (&mut *self.context, Vec::new());
        for handle in context.history.run(&context.store, |history| history.list_withholding_changes(entry.handle))? {
            let later_entry = context.store.outbox().find_entry(handle)?;
            entries.extend(later_entry.filter(|it| it.prerequisite == Prerequisite::Membership));
        }
        Ok(entries)
    }

    /// Returns why `entry` must be held. A restored operation that turns out to be unsent gets the current members.
    fn check_hold(&mut self, entry: &OutboxEntry) -> Result<Option<HoldReason>> {
        let (context, id) = (&mut *self.context, entry.conversation_id);
        if self.sync.may_hide_member_change(context, id, Some(entry.handle))? {
            return Ok(Some(HoldReason::MembershipGap));
        }
        let need = context.history.run(&context.store, |history| history.check_first_copy(entry.handle))?;
        if need != FirstCopyNeed::None {
            if self.sync.has_own_operations(context, id)? {
                context.history.run(&context.store, |history| history.discard_reissued_views(id))?;
            } else if need == FirstCopyNeed::Required || self.sync.awaits_own_operations(context, id)? {
                return Ok(Some(HoldReason::RestoredOutbox));
            }
        }
        Ok(None)
    }

    fn update_pending_operations(&mut self, id: ConversationId) -> Result<()> {
        let context = &mut *self.context;
        if !context.history.run(&context.store, |history| history.must_update_pending_operations(id))? {
            return Ok(());
        }
        if self.sync.has_own_operations(context, id)? {
            context.history.run(&context.store, |history| history.discard_reissued_views(id))?;
        }
        failures::update_pending_operations(context, id)
    }

    fn wait_for_mailbox(&mut self, position: i64) -> Result<()> {
        let last_position = self.context.store.outbox().find_last_position()?;
        self.outbox.mailbox_checks.request(|| self.uplink.check_mailbox(), position, last_position);
        self.outbox.is_waiting_for_mailbox = true;
        Ok(())
    }

    /// The confirmation of a removal voids what this device has not applied. Its check of the mailbox therefore starts
    /// once the relay has accepted the removal, and covers everything that was acknowledged before. After a gap it spares
    /// what has an earlier timestamp, so it also needs a new reading of the relay's time: the last one may have been delayed.
    fn start_confirmation_check(&mut self, entry: &OutboxEntry) -> Result<Membership> {
        if self.context.store.outbox().has_send_after(self.uplink.accepted_sequence(), entry.conversation_id)? {
            self.outbox.is_waiting_for_acceptance = true;
        } else {
            let check_count = self.outbox.confirmation_check_counts.entry(entry.position).or_default();
            *check_count += 1;
            if *check_count == 1 {
                self.uplink.request_relay_time(self.now);
                self.sync.invalidate_block_checks(entry.position);
            }
            self.outbox.mailbox_checks.invalidate(entry.position);
            self.wait_for_mailbox(entry.position)?;
        }
        Ok(Membership::Unchecked)
    }

    /// Replaces the confirmation with a no-op if a gap may hide a change of members, and returns whether it did.
    fn postpone_confirmation(&mut self, entry: &OutboxEntry) -> Result<bool> {
        let context = &mut *self.context;
        let is_postponed = self.sync.must_postpone_confirmation(context, entry.conversation_id)?
            && context.history.run(&context.store, |history| history.postpone_confirmation(entry.handle))?;
        if is_postponed {
            self.outbox.confirmation_check_counts.remove(&entry.position);
        }
        Ok(is_postponed)
    }

    /// Tells the history if the device lacks nothing that the removed accounts have sent.
    fn complete_cutoff(&mut self, &OutboxEntry { position, handle, conversation_id, .. }: &OutboxEntry) -> Result<()> {
        self.outbox.confirmation_check_counts.remove(&position);
        if self.sync.has_all_operations(self.context, conversation_id)? {
            self.context.history.run(&self.context.store, |history| history.complete_cutoff(handle))?;
        }
        Ok(())
    }

    /// Returns whether an operation for `account_ids` may be sent now, although the overdue `awaited_accounts` get its
    /// key only later. That must help another recipient, because they would show a gap meanwhile.
    fn may_send(&mut self, account_ids: &BTreeSet<AccountId>, awaited_accounts: &AwaitedAccounts) -> bool {
        let has_ready_recipient = account_ids.iter().any(|account_id| !awaited_accounts.contains_key(account_id));
        if !self.blocked_accounts.is_disjoint(account_ids) {
            if self.has_postponed_operation && has_ready_recipient && !self.outbox.must_bypass_overdue_accounts {
                (self.outbox.must_bypass_overdue_accounts, self.context.has_more_work) = (true, true);
            }
            return false;
        }
        // Under a rate limit, thousands of a group's members can be overdue although their shards are available.
        let may_send = awaited_accounts.is_empty()
            || (has_ready_recipient && !self.uplink.are_requests_rate_limited())
            || self.outbox.must_bypass_overdue_accounts;
        self.has_postponed_operation |= !may_send;
        may_send
    }

    /// Returns the accounts that have a device to which the operation is sent.
    fn list_addressed_accounts(&mut self, recipients: &Recipients) -> Result<BTreeSet<AccountId>> {
        self.list_accounts_with_devices(
            recipients.readers.iter().chain(&recipients.withheld_accounts).copied().collect(),
        )
    }

    /// Removes the own account from `account_ids` if this is its only device.
    fn list_accounts_with_devices(&mut self, mut account_ids: BTreeSet<AccountId>) -> Result<BTreeSet<AccountId>> {
        let context = &mut *self.context;
        let own_list = context.directory.load_list(&context.store, context.account_id())?;
        if context.list_peers(&own_list).is_empty() {
            account_ids.remove(&context.account_id());
        }
        Ok(account_ids)
    }

    fn block_accounts(&mut self, entry: &OutboxEntry, account_ids: BTreeSet<AccountId>) -> Result<()> {
        self.blocked_accounts.extend(account_ids);
        if entry.conversation_id.is_group() && entry.prerequisite != Prerequisite::None {
            // The group's later operations wait too, and may have more recipients.
            let context = &mut *self.context;
            let members = context.history.run(&context.store, |history| history.list_members(entry.conversation_id))?;
            let account_ids = members.into_iter().map(|member| member.account_id);
            self.blocked_accounts.extend(account_ids.filter(|&account_id| account_id != context.account_id()));
        }
        Ok(())
    }
}
