//! Which conversations the open gaps affect: what the app shows, and what an answer reports to another device.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{ConversationId, History, HistoryError, SyncFilter};
use ruvo_protocol::AccountId;

use super::HistorySync;
use super::peers::load_peers;
use super::{list_suppliers, select_filter};
use crate::Result;
use crate::device::context::Context;
use crate::device::parse_ids;
use crate::profile::OwnGap;
use crate::store::read_account_id;
use crate::wire::ReportedGaps;

/// The accounts and conversations that fit in one `SyncComplete`.
const MAX_REPORTED_GAP_COUNT: usize = 6_000;

/// Decides which conversations the open gaps affect.
pub struct GapView {
    own_account_id: AccountId,
    /// The result of [`Device::list_other_gap_accounts`].
    gap_accounts: BTreeMap<AccountId, u64>,
    /// The accounts that reported a group as complete, each with its `answered_at`.
    complete_groups: BTreeMap<ConversationId, Vec<(AccountId, u64)>>,
    /// If the own account has a gap, the correspondents that have supplied its operations.
    own_gap_suppliers: Option<BTreeSet<AccountId>>,
    unrecoverable_conversations: BTreeSet<ConversationId>,
    /// Only devices of the own account have its private lane, so no correspondent's answer changes this.
    pub has_private_gap: bool,
}

impl GapView {
    pub fn affects_conversation(&self, history: &mut History<'_>, id: ConversationId) -> Result<bool, HistoryError> {
        if self.unrecoverable_conversations.contains(&id) {
            return Ok(true);
        }
        let completed_at = self.find_completion_time(history, id)?;
        for (&account_id, &opened_at) in &self.gap_accounts {
            if opened_at >= completed_at && history.is_shared(id, account_id)? {
                return Ok(true);
            }
        }
        let Some(suppliers) = &self.own_gap_suppliers else { return Ok(false) };
        Ok(!has_complete_supplier(history, id, self.own_account_id, suppliers)?)
    }

    /// Whether all operations of a conversation that the device does not know may be in a gap.
    pub fn may_hide_conversation(&self, id: ConversationId) -> bool {
        let may_be_member = |&account_id: &AccountId| {
            id.is_group()
                || account_id == self.own_account_id
                || id == ConversationId::derive_direct(self.own_account_id, account_id)
        };
        self.own_gap_suppliers.is_some() || self.gap_accounts.keys().any(may_be_member)
    }

    /// Returns the time of the latest request that a member answered with the whole group `id`, or 0.
    fn find_completion_time(&self, history: &mut History<'_>, id: ConversationId) -> Result<u64, HistoryError> {
        let Some(answers) = self.complete_groups.get(&id).filter(|_| id.is_group()) else { return Ok(0) };
        let members = history.list_members(id)?;
        let is_member = |account_id| members.iter().any(|member| member.account_id == account_id);
        Ok(answers.iter().filter(|answer| is_member(answer.0)).map(|answer| answer.1).max().unwrap_or(0))
    }
}

impl HistorySync {
    pub(in crate::device) fn load_gap_view(&self, context: &Context) -> Result<GapView> {
        let own_account_id = context.account_id();
        let mut view = GapView {
            own_account_id,
            gap_accounts: self.list_other_gap_accounts(context)?,
            complete_groups: BTreeMap::new(),
            own_gap_suppliers: None,
            has_private_gap: context.progress.has_lost_private_operations,
            unrecoverable_conversations: self.list_unrecoverable_conversations(context)?,
        };
        let own_gap = self.find_own_gap(context)?;
        view.has_private_gap |= own_gap.is_some() || view.gap_accounts.contains_key(&own_account_id);
        if own_gap.is_none() && view.gap_accounts.is_empty() {
            return Ok(view);
        }
        let peers = load_peers(&context.store)?;
        // An answer's operations by third accounts take effect only once their signatures are verified.
        if context.store.unverified().is_empty()? {
            for (address, peer) in &peers {
                for id in parse_ids(&peer.reported_gaps.complete_group_ids) {
                    view.complete_groups.entry(id).or_default().push((address.account_id, peer.answered_at));
                }
            }
        }
        view.own_gap_suppliers = own_gap.map(|gap| gap.list_supplying_accounts(&peers));
        Ok(view)
    }

    /// Returns what a device of `account_id` is told about this device's gaps.
    pub(super) fn report_gaps(&mut self, context: &mut Context, account_id: AccountId) -> Result<ReportedGaps> {
        let own_account_id = context.account_id();
        // The own account's gap no longer concerns a correspondent that has supplied its part, however long others take.
        let is_own_gap_relevant = match self.find_own_gap(context)? {
            Some(gap) => account_id == own_account_id || !gap.is_supplied_by(&load_peers(&context.store)?, account_id),
            None => false,
        };
        let mut account_ids: BTreeSet<_> = self.list_other_gap_accounts(context)?.into_keys().collect();
        account_ids.extend(is_own_gap_relevant.then_some(own_account_id));
        account_ids.retain(|id| account_id == own_account_id || [account_id, own_account_id].contains(id));
        let OwnGap { is_unbounded, is_restored, .. } =
            if is_own_gap_relevant { context.progress.own_gap } else { OwnGap::default() };
        let unrecoverable_ids = if account_id == own_account_id {
            self.list_unrecoverable_conversations(context)?
        } else {
            BTreeSet::new()
        };
        let unrecoverable_conversation_ids: Vec<_> =
            unrecoverable_ids.into_iter().take(MAX_REPORTED_GAP_COUNT).map(ConversationId::to_bytes).collect();
        let max_account_count = MAX_REPORTED_GAP_COUNT - unrecoverable_conversation_ids.len();
        let is_truncated = account_ids.len() > max_account_count;
        let account_ids = account_ids.into_iter().take(max_account_count).map(AccountId::to_bytes).collect();
        let device_list_version = context.directory.load_list(&context.store, own_account_id)?.version();
        let complete_group_ids =
            self.list_complete_groups(context, account_id)?.into_iter().map(ConversationId::to_bytes).collect();
        Ok(ReportedGaps {
            account_ids,
            is_unbounded: is_unbounded || is_truncated,
            is_restored,
            device_list_version,
            complete_group_ids,
            has_lost_private_operations: account_id == own_account_id && context.progress.has_lost_private_operations,
            unrecoverable_conversation_ids,
        })
    }

    /// Returns the groups in which an answer supplies everything that any author addressed to `requester`.
    fn list_complete_groups(&mut self, context: &mut Context, requester: AccountId) -> Result<Vec<ConversationId>> {
        let own_account_id = context.account_id();
        if requester == own_account_id
            || self.find_own_gap(context)?.is_some()
            || !context.store.unverified().is_empty()?
        {
            return Ok(Vec::new());
        }
        let view = self.load_gap_view(context)?;
        context.history.run(&context.store, |history| {
            let mut group_ids = Vec::new();
            for summary in history.list_conversations()? {
                if group_ids.len() < MAX_REPORTED_GAP_COUNT
                    && summary.id.is_group()
                    && !summary.has_gap
                    && history.receives_all_messages_of(summary.id, own_account_id, requester)?
                    && select_filter(history, summary.id, requester, own_account_id)? == SyncFilter::All
                    && !view.affects_conversation(history, summary.id)?
                {
                    group_ids.push(summary.id);
                }
            }
            Ok(group_ids)
        })
    }

    /// Returns the other accounts with a gap, each with its `opened_at`. The senders of undecryptable messages have
    /// the greatest time, because no third account's answer covers them.
    fn list_other_gap_accounts(&self, context: &Context) -> Result<BTreeMap<AccountId, u64>> {
        let sql = "SELECT account_id, opened_at FROM gaps WHERE account_id != ?";
        let mut gap_accounts: BTreeMap<_, _> =
            context.store.query_all(sql, [context.account_id().0], |row| Ok((read_account_id(row)?, row.get(1)?)))?;
        let senders: Vec<_> =
            context.store.query_all("SELECT DISTINCT account_id FROM undecryptable_messages", (), read_account_id)?;
        gap_accounts.extend(senders.into_iter().map(|account_id| (account_id, u64::MAX)));
        Ok(gap_accounts)
    }
}

/// Whether one of `account_ids` supplies everything that `author` wrote in the conversation `id`. A group's member
/// lacks the messages from outside its membership, and in a large group only an admin supplies those of others.
pub fn has_complete_supplier(
    history: &mut History<'_>,
    id: ConversationId,
    author: AccountId,
    account_ids: &BTreeSet<AccountId>,
) -> Result<bool, HistoryError> {
    for supplier in list_suppliers(&history.list_members(id)?).filter(|supplier| account_ids.contains(supplier)) {
        if !id.is_group() || history.receives_all_messages_of(id, supplier, author)? {
            return Ok(true);
        }
    }
    Ok(false)
}
