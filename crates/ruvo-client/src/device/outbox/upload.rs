//! One pass over the unsent operations. It decides which of them may be sealed now.
//!
//! Each recipient gets the operations in creation order, across conversations. An operation that waits therefore blocks
//! the later ones that share a recipient with it, and no others. While missing entries may add members to its
//! group, it blocks all of them.

use std::collections::BTreeSet;

use ruvo_history::{ConversationId, Recipients};
use ruvo_protocol::AccountId;
use web_time::Instant;

use super::Outbox;
use super::group_step::GroupStep;
use super::imports::find_import_status;
use super::key_waits::AwaitedAccounts;
use super::logged_groups::{LoggedGroups, find_next_repeat};
use super::sealing::Sealer;
use crate::Result;
use crate::device::context::Context;
use crate::device::drafts::start_import;
use crate::device::group_logs::{GroupLogs, has_log};
use crate::device::sync::HistorySync;
use crate::device::uplink::Uplink;
use crate::store::tables::outbox::{OutboxEntry, Prerequisite};

/// The operations that one step encrypts, which bounds how long other callers wait for the device.
const MAX_STEP_OPERATION_COUNT: usize = 256;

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
    /// The groups for which [`Self::must_postpone`] holds.
    postponed_groups: BTreeSet<ConversationId>,
    /// The recipients of the operations that wait.
    blocked_accounts: BTreeSet<AccountId>,
    /// The groups whose members are among those.
    blocking_groups: BTreeSet<ConversationId>,
    /// Whether an operation waits only for overdue accounts, because it has no other recipient.
    has_postponed_operation: bool,
    /// Whether an operation waits whose recipients are not known yet, because missing entries may add some.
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
            postponed_groups: BTreeSet::new(),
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
            if self.outbox.window.end_pass_if_full(self.now) {
                break;
            }
            if self.import_group(&entry)? {
                continue;
            }
            position = entry.position;
            let lane = (entry.conversation_id, entry.prerequisite == Prerequisite::None);
            if self.must_postpone(&entry)? {
                self.postponed_groups.insert(entry.conversation_id);
            } else if (!self.blocked_lanes.contains(&lane) || self.is_next_repeat(&entry)?)
                && self.upload_entry(&entry)?
            {
                sent_count += 1;
                self.outbox.window.record_progress();
            } else {
                if self.blocked_lanes.insert(lane) {
                    self.outbox.window.record_wait(entry.intent_id.is_some());
                }
                self.block_group(&entry)?;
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

    /// Whether `entry` waits without delaying another conversation: for the relay's `finalize-upgrade`, or, in a group
    /// from before logs, for the damaged membership operations that name its recipients.
    fn must_postpone(&mut self, entry: &OutboxEntry) -> Result<bool> {
        let (id, context) = (entry.conversation_id, &mut *self.context);
        if !id.is_group() || entry.prerequisite == Prerequisite::None {
            return Ok(false);
        } else if self.postponed_groups.contains(&id) {
            return Ok(true);
        }
        let has_log = has_log(context, id)?;
        // A delete keeps the audience of its message.
        if has_log && (entry.intent_id.is_some() || entry.prerequisite != Prerequisite::EarlierOperations) {
            self.outbox.is_waiting_for_upgrade |= !context.progress.has_group_logs;
            return Ok(!context.progress.has_group_logs);
        }
        Ok((!has_log || find_import_status(context, id)?.is_some())
            && context.history.run(&context.store, |history| history.lacks_membership(entry.handle))?)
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
        let is_addressed = !entry.conversation_id.is_group()
            || entry.prerequisite == Prerequisite::None
            || !has_log(self.context, entry.conversation_id)?
            || self.run_group_rule(|groups, step| groups.address_operation(step, entry))?;
        let context = &mut *self.context;
        let recipients = context.history.run(&context.store, |history| history.list_recipients(entry.handle))?;
        // The requests of all conversations run at the same time, whatever else they wait for.
        let awaited_accounts = self.sealer.prepare(context, self.uplink, &self.outbox.key_waits, entry, &recipients)?;
        let is_waiting_for_keys =
            self.outbox.key_waits.continue_wait(entry.conversation_id, &awaited_accounts, self.now);
        let is_ready = is_addressed
            && !is_waiting_for_keys
            && (entry.prerequisite == Prerequisite::None || !self.has_unknown_recipients);
        if !(is_ready && self.blocked_accounts.is_empty() && awaited_accounts.is_empty()) {
            let account_ids = self.list_addressed_accounts(&recipients)?;
            if !is_ready || !self.may_send(&account_ids, &awaited_accounts) {
                self.block_accounts(entry, account_ids)?;
                return Ok(false);
            }
        }
        self.sealer.send(self.context, self.uplink, &self.outbox.key_waits, entry, recipients).map(|()| true)
    }

    /// Blocks the accounts that the waiting `entry` may go to, before or after the group's intents.
    fn block_group(&mut self, entry: &OutboxEntry) -> Result<()> {
        let is_group_operation =
            entry.conversation_id.is_group() && entry.intent_id.is_none() && entry.prerequisite != Prerequisite::None;
        if self.has_unknown_recipients || !is_group_operation || !has_log(self.context, entry.conversation_id)? {
            return Ok(());
        }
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
