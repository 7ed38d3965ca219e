//! Which conversations the open gaps affect.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{ConversationId, History, HistoryError};
use ruvo_protocol::AccountId;

use super::list_suppliers;
use crate::device::context::Context;
use crate::device::parse_ids;
use crate::store::tables::gaps::GapRow;
use crate::store::tables::sync_peers::Peers;
use crate::{Gap, GapCause, Result};

/// The accounts from which a view of all gaps is cheaper than one of theirs, and the gaps that are compared one by one.
const MAX_SCOPE_ACCOUNT_COUNT: usize = 256;
const MAX_SCANNED_GAP_COUNT: usize = 8;

/// The conversations about which a view is asked, and all accounts whose gaps and answers can concern them.
struct Scope {
    conversation_ids: BTreeSet<ConversationId>,
    account_ids: BTreeSet<AccountId>,
}

/// The open gaps, and the answers that exempt conversations from them.
pub struct GapView {
    own_account_id: AccountId,
    /// By ascending account, without the gap in the operations of all of the own account's devices.
    gaps: Vec<GapRow>,
    /// That gap, unless it concerns only the private lane, with the correspondents that have supplied their part, each
    /// with the groups that it has omitted.
    own_gap: Option<(GapRow, BTreeMap<AccountId, BTreeSet<ConversationId>>)>,
    /// Whether the device lacks conversations whose members it does not know.
    has_unknown_authors: bool,
    /// Whether an account is blocked, or has not answered since its gap opened.
    has_unanswered_gap: bool,
    /// The accounts that reported a group as complete, each with its `answered_at`.
    complete_groups: BTreeMap<ConversationId, Vec<(AccountId, u64)>>,
    /// For the groups that this device created, the time through which they had no other operation.
    creation_times: BTreeMap<ConversationId, u64>,
    unrecoverable_conversations: BTreeSet<ConversationId>,
    /// Only devices of the own account have its private lane, so no correspondent's answer changes this.
    pub has_private_gap: bool,
}

impl GapView {
    pub fn load(context: &Context) -> Result<Self> {
        Self::load_scope(context, None)
    }

    /// Returns a view that is right only about the conversations `ids`, the own account and `correspondent`. Its cost does not
    /// grow with the other gaps, unless one of those is a group that is large, has unknown members, or that the account has left.
    pub fn load_for(
        context: &mut Context,
        ids: impl IntoIterator<Item = ConversationId>,
        correspondent: Option<AccountId>,
    ) -> Result<Self> {
        let (own_account_id, has_gaps) = (context.account_id(), !context.store.gaps().is_empty()?);
        let mut scope = Scope { conversation_ids: ids.into_iter().collect(), account_ids: [own_account_id].into() };
        scope.account_ids.extend(correspondent);
        let is_bounded = context.history.run(&context.store, |history| {
            for &id in scope.conversation_ids.iter().filter(|_| has_gaps) {
                let is_member =
                    history.list_known_members(id)?.iter().any(|member| member.account_id == own_account_id);
                match history.list_sharing_accounts(id)? {
                    Some(account_ids) if is_member && !history.has_unknown_members(id)? => {
                        scope.account_ids.extend(account_ids)
                    }
                    _ => return Ok(false),
                }
                // A pending add makes a member that shares nothing yet.
                scope.account_ids.extend(history.list_known_members(id)?.iter().map(|member| member.account_id));
                if scope.account_ids.len() > MAX_SCOPE_ACCOUNT_COUNT {
                    return Ok(false);
                }
            }
            Ok(true)
        })?;
        scope.conversation_ids.insert(ConversationId::derive_direct(own_account_id, own_account_id));
        Self::load_scope(context, is_bounded.then_some(&scope))
    }

    fn load_scope(context: &Context, scope: Option<&Scope>) -> Result<Self> {
        let (own_account_id, progress, store) = (context.account_id(), &context.progress, &context.store);
        let (mut gaps, mut unrecoverable_conversations) = (Vec::new(), BTreeSet::new());
        if let Some(Scope { conversation_ids, account_ids }) = scope {
            for &account_id in account_ids {
                gaps.extend(store.gaps().load(account_id)?);
            }
            for &id in conversation_ids {
                unrecoverable_conversations.extend(store.gaps().is_unrecoverable(id)?.then_some(id));
            }
        } else {
            (gaps, unrecoverable_conversations) = (store.gaps().load_all()?, store.gaps().list_unrecoverable()?);
        }
        let has_private_gap =
            progress.has_lost_private_operations || gaps.iter().any(|gap| gap.account_id == own_account_id);
        let own_index = gaps.iter().position(|gap| gap.account_id == own_account_id && gap.device_index.is_none());
        let own_gap = own_index.map(|index| gaps.remove(index));
        let lacks_record = progress.own_gap.is_unbounded && !progress.own_gap.has_read_record;
        let lacks_shared_operations = !progress.own_gap.has_shared_operations || lacks_record;
        let mut view = Self {
            own_account_id,
            has_unanswered_gap: gaps.iter().any(|gap| gap.cause == GapCause::Block),
            gaps,
            own_gap: None,
            has_unknown_authors: progress.unknown_senders_at > 0,
            complete_groups: BTreeMap::new(),
            creation_times: BTreeMap::new(),
            unrecoverable_conversations,
            has_private_gap,
        };
        if own_gap.is_none() && view.gaps.iter().all(|gap| gap.cause == GapCause::Block) {
            return Ok(view);
        }
        let (mut peers, mut earlier_completions, checks) = (Peers::new(), Vec::new(), store.group_checks());
        if let Some(Scope { conversation_ids, account_ids }) = scope {
            for &account_id in account_ids {
                peers.extend(store.sync_peers().load(account_id)?);
            }
            for &id in conversation_ids.iter().filter(|id| id.is_group()) {
                earlier_completions.extend(checks.load_earlier_completions(id)?);
                view.creation_times.insert(id, checks.load_completion_time(id)?);
            }
        } else {
            (peers, earlier_completions) = (store.sync_peers().load_all()?, checks.list_earlier_completions()?);
            view.creation_times = checks.load_completion_times()?;
        }
        // An answer's operations by third accounts take effect only once their signatures are verified.
        if context.store.unverified().is_empty()? {
            for (id, account_id, answered_at) in earlier_completions {
                view.complete_groups.entry(id).or_default().push((account_id, answered_at));
            }
            for (address, peer) in &peers {
                for id in parse_ids(&peer.reported_gaps.complete_group_ids)
                    .filter(|id| scope.is_none_or(|it| it.conversation_ids.contains(id)))
                {
                    view.complete_groups.entry(id).or_default().push((address.account_id, peer.answered_at));
                }
            }
        }
        view.has_unanswered_gap |=
            view.gaps.iter().any(|gap| gap.list_answers(&peers, gap.account_id).next().is_none());
        // They are stored only when the own gap closes.
        view.unrecoverable_conversations.extend(own_gap.iter().flat_map(|gap| gap.list_reported_losses(&peers)));
        view.own_gap =
            own_gap.filter(|_| lacks_shared_operations).map(|gap| (gap, gap.list_supplying_accounts(&peers)));
        Ok(view)
    }

    /// Returns the gaps that may hide messages or conversations.
    pub fn list_gaps(&self) -> Vec<Gap> {
        let rows = self.own_gap.iter().map(|entry| &entry.0).chain(&self.gaps);
        let mut gaps: Vec<_> = rows.map(|gap| Gap { account_id: Some(gap.account_id), cause: gap.cause }).collect();
        gaps.extend(self.has_unknown_authors.then_some(Gap { account_id: None, cause: GapCause::RelayLoss }));
        let lost_gap = Gap { account_id: Some(self.own_account_id), cause: GapCause::LostStore };
        gaps.extend(self.has_lost_own_conversations().then_some(lost_gap));
        gaps.dedup();
        gaps
    }

    /// Whether the only copy of a conversation without other members may have been on a lost or restored device.
    pub fn has_lost_own_conversations(&self) -> bool {
        self.unrecoverable_conversations
            .contains(&ConversationId::derive_direct(self.own_account_id, self.own_account_id))
    }

    pub fn affects_conversation(&self, history: &mut History<'_>, id: ConversationId) -> Result<bool, HistoryError> {
        Ok(self.unrecoverable_conversations.contains(&id)
            || self.find_gap(history, id, |_| true)?.is_some()
            || self.may_lack_own_operations(history, id)?)
    }

    /// Whether this device has everything in the group `id` that was addressed to `account_id`.
    pub fn is_complete_for(
        &self,
        history: &mut History<'_>,
        id: ConversationId,
        account_id: AccountId,
    ) -> Result<bool, HistoryError> {
        Ok(!history.get_conversation(id)?.has_gap
            && history.receives_all_messages_of(id, self.own_account_id, account_id)?
            && !self.affects_conversation(history, id)?)
    }

    /// Whether the account is a former member of the group `id`, and a gap may hide that it was added again. It does
    /// not know the current admins, so that can be any account's gap.
    pub fn may_hide_add(&self, history: &mut History<'_>, id: ConversationId) -> Result<bool, HistoryError> {
        Ok(self.has_unanswered_gap
            && id.is_group()
            && history.list_members(id)?.iter().all(|member| member.account_id != self.own_account_id))
    }

    /// Whether all operations of a conversation that the device does not know may be in a gap.
    pub fn may_hide_conversation(context: &mut Context, id: ConversationId) -> Result<bool> {
        let (view, gaps) = (Self::load_for(context, [], None)?, context.store.gaps());
        // Only a hash tells the account of a direct conversation.
        let may_be_member =
            |account_id| id.is_group() || id == ConversationId::derive_direct(view.own_account_id, account_id);
        Ok(view.has_unknown_authors
            || view.unrecoverable_conversations.contains(&id)
            || gaps.is_unrecoverable(id)?
            || (id.is_group() && view.has_lost_own_conversations())
            || view.own_gap.is_some()
            || !view.gaps.is_empty()
            || gaps.has_other_account(view.own_account_id, may_be_member)?)
    }

    pub fn has_repairable_gap(&self) -> bool {
        self.own_gap.is_some() || self.gaps.iter().any(|gap| gap.cause != GapCause::Block)
    }

    /// Returns the `opened_at` of the latest gap for which the members of the group `id` are asked. They are not asked
    /// for a blocked account's operations, nor for those whose key is probably on its way.
    pub fn find_repair_time(&self, history: &mut History<'_>, id: ConversationId) -> Result<Option<u64>, HistoryError> {
        let gap = self.find_gap(history, id, |gap| gap.cause != GapCause::Block && gap.device_index.is_none())?;
        let own_gap = if self.may_lack_own_operations(history, id)? { self.own_gap.as_ref() } else { None };
        Ok(gap.into_iter().chain(own_gap.map(|entry| entry.0)).map(|gap| gap.opened_at).max())
    }

    /// Whether the own gap affects the conversation `id`, in which no correspondent has returned everything that the
    /// account wrote. A group's member lacks the messages from outside its membership.
    pub fn may_lack_own_operations(&self, history: &mut History<'_>, id: ConversationId) -> Result<bool, HistoryError> {
        let Some((gap, omitted_ids)) = &self.own_gap else { return Ok(false) };
        if gap.opened_at < self.find_completion_time(history, id)? {
            return Ok(false);
        }
        let has_supplied = |account_id: &AccountId| omitted_ids.get(account_id).is_some_and(|ids| !ids.contains(&id));
        for supplier in list_suppliers(&history.list_known_members(id)?).filter(has_supplied) {
            if !id.is_group() || history.receives_all_messages_of(id, supplier, self.own_account_id)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether this device may lack operations that its account has sent to the correspondent `account_id`.
    pub fn may_lack_operations_for(
        &self,
        history: &mut History<'_>,
        account_id: AccountId,
    ) -> Result<bool, HistoryError> {
        let Some((_, omitted_ids)) = &self.own_gap else { return Ok(false) };
        let Some(group_ids) = omitted_ids.get(&account_id) else { return Ok(true) };
        for &id in group_ids {
            if self.may_lack_own_operations(history, id)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the accounts with a gap that answers can close, and that is not limited to unreadable envelopes.
    pub fn list_gap_accounts(&self) -> BTreeSet<AccountId> {
        let gaps = self.gaps.iter().filter(|gap| gap.cause != GapCause::Block && gap.device_index.is_none());
        gaps.chain(self.own_gap.iter().map(|entry| &entry.0)).map(|gap| gap.account_id).collect()
    }

    /// Returns the latest gap that `is_selected` and that affects the conversation `id`.
    fn find_gap(
        &self,
        history: &mut History<'_>,
        id: ConversationId,
        is_selected: impl Fn(&GapRow) -> bool,
    ) -> Result<Option<GapRow>, HistoryError> {
        Ok(self.select_affecting_gaps(history, id, is_selected)?.into_iter().rev().max_by_key(|gap| gap.opened_at))
    }

    /// Returns the open gaps that affect the conversation `id`, including that of the own account.
    pub fn list_affecting_gaps(
        &self,
        history: &mut History<'_>,
        id: ConversationId,
    ) -> Result<Vec<GapRow>, HistoryError> {
        let mut gaps = self.select_affecting_gaps(history, id, |_| true)?;
        if self.may_lack_own_operations(history, id)? {
            gaps.extend(self.own_gap.iter().map(|entry| entry.0));
        }
        Ok(gaps)
    }

    fn select_affecting_gaps(
        &self,
        history: &mut History<'_>,
        id: ConversationId,
        is_selected: impl Fn(&GapRow) -> bool,
    ) -> Result<Vec<GapRow>, HistoryError> {
        let (completed_at, mut gaps) = (self.find_completion_time(history, id)?, Vec::new());
        let is_indexed = self.gaps.len() > MAX_SCANNED_GAP_COUNT && !history.has_unknown_members(id)?;
        let gap_slices = match is_indexed.then(|| history.list_sharing_accounts(id)).transpose()?.flatten() {
            Some(account_ids) => account_ids.into_iter().map(|account_id| self.select_gaps(account_id)).collect(),
            None => vec![&self.gaps[..]],
        };
        for &gap in gap_slices.into_iter().flatten().filter(|gap| is_selected(gap)) {
            if (gap.cause == GapCause::Block || gap.is_unconfirmed() || gap.opened_at >= completed_at)
                && (history.is_shared(id, gap.account_id)? || history.has_unknown_members(id)?)
            {
                gaps.push(gap);
            }
        }
        Ok(gaps)
    }

    fn select_gaps(&self, account_id: AccountId) -> &[GapRow] {
        let gaps = &self.gaps[self.gaps.partition_point(|gap| gap.account_id < account_id)..];
        &gaps[..gaps.partition_point(|gap| gap.account_id == account_id)]
    }

    /// Returns the latest time through which the device is known to have the whole group `id`, or 0.
    fn find_completion_time(&self, history: &mut History<'_>, id: ConversationId) -> Result<u64, HistoryError> {
        let created_at = self.creation_times.get(&id).copied().unwrap_or(0);
        let Some(answers) = self.complete_groups.get(&id).filter(|_| id.is_group()) else { return Ok(created_at) };
        let members = history.list_known_members(id)?;
        let is_member = |account_id| {
            account_id == self.own_account_id || members.iter().any(|member| member.account_id == account_id)
        };
        Ok(answers.iter().filter(|answer| is_member(answer.0)).map(|answer| answer.1).fold(created_at, u64::max))
    }

    /// Whether the conversation `id` has everything that the own account wrote, also from another copy of this store.
    pub fn has_own_operations(&self, history: &mut History<'_>, id: ConversationId) -> Result<bool, HistoryError> {
        let has_own_hole = history.get_conversation(id)?.has_gap
            && history.list_holes(id)?.iter().any(|hole| hole.account_id == self.own_account_id);
        Ok(!(has_own_hole
            || self.unrecoverable_conversations.contains(&id)
            || self.may_lack_own_operations(history, id)?))
    }
}
