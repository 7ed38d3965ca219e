//! Gaps: the accounts whose operations this device may lack, and the rules by which answers close them.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::{ConversationId, History, HistoryError, SyncFilter};
use ruvo_protocol::wire::ResyncRequired;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};

use super::peers::{Peer, Peers, load_peers};
use super::select_filter;
use crate::device::Device;
use crate::profile::{OwnGap, Progress};
use crate::store::{Store, read_account_id};
use crate::wire::ReportedGaps;
use crate::{Event, Result};

/// The accounts or groups that fit in one `SyncComplete`.
const MAX_REPORTED_GAP_COUNT: usize = 6_000;

/// A row of `gaps`.
#[derive(Clone, Copy)]
pub struct Gap {
    pub account_id: AccountId,
    pub opened_at: u64,
    /// A device that was revoked after this version of the account's list may have written missing operations.
    pub caught_up_version: u32,
}

impl Gap {
    /// Whether a device that received everything from the gap's account has answered: one of that account or one of
    /// `own_account_id`, without such a gap itself.
    pub fn has_complete_answer(self, peers: &Peers, own_account_id: AccountId) -> bool {
        self.list_complete_answers(peers, self.account_id)
            .chain(self.list_complete_answers(peers, own_account_id))
            .next()
            .is_some()
    }

    /// Whether each of `devices` has answered.
    pub fn is_answered_by_all(self, peers: &Peers, devices: &[DeviceAddress]) -> bool {
        devices.iter().all(|device| peers.get(device).is_some_and(|peer| peer.answered_at > self.opened_at))
    }

    /// Whether a device of the gap's account answered that it may have lost its own operations.
    pub fn has_restored_author(self, peers: &Peers) -> bool {
        self.list_answers(peers, self.account_id).any(|peer| peer.reported_gaps.is_restored)
    }

    /// Whether `correspondent` has returned everything that the gap's account sent to it.
    pub fn is_supplied_by(self, peers: &Peers, correspondent: AccountId) -> bool {
        self.list_complete_answers(peers, correspondent).next().is_some()
    }

    /// Returns those of [`Self::list_answers`] that report no gap in the operations of the gap's account.
    pub fn list_complete_answers(self, peers: &Peers, account_id: AccountId) -> impl Iterator<Item = &Peer> {
        self.list_answers(peers, account_id).filter(move |peer| !peer.reported_gaps.includes(self.account_id))
    }

    /// Returns the devices of `account_id` that have answered a request made after the gap was opened.
    pub fn list_answers(self, peers: &Peers, account_id: AccountId) -> impl Iterator<Item = &Peer> {
        let build_address = |index| DeviceAddress { account_id, device_index: DeviceIndex(index) };
        let devices = peers.range(build_address(0)..=build_address(u32::MAX));
        devices.map(|(_, peer)| peer).filter(move |peer| peer.answered_at > self.opened_at)
    }
}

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
        Ok(!history.list_members(id)?.iter().any(|member| suppliers.contains(&member.account_id)))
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

/// Records that a device that has just joined `account_id` lacks all of its history.
pub fn open_enrollment_gap(
    store: &Store,
    progress: &mut Progress,
    account_id: AccountId,
    asks_correspondents: bool,
) -> Result<()> {
    progress.own_gap = OwnGap { is_unbounded: true, asks_correspondents, ..OwnGap::default() };
    progress.is_recovery_record_stale = true;
    insert_gap(store, account_id, progress.advance_sync_clock(0)).map(drop)
}

/// Opens a gap, or extends an open one, and returns whether that changed it. Answers to earlier requests no longer count.
fn insert_gap(store: &Store, account_id: AccountId, opened_at: u64) -> Result<bool> {
    let changed_count = store.execute(
        "INSERT INTO gaps (account_id, opened_at, caught_up_version)
         VALUES (?1, ?2, coalesce((SELECT caught_up_version FROM device_lists WHERE account_id = ?1), 0))
         ON CONFLICT DO UPDATE SET opened_at = excluded.opened_at WHERE excluded.opened_at > opened_at",
        (account_id.0, opened_at),
    )?;
    Ok(changed_count > 0)
}

impl Device {
    pub(in crate::device) fn open_resync_gaps(&mut self, resync: &ResyncRequired) -> Result<()> {
        if resync.senders_incomplete {
            self.open_unbounded_gap(false)?;
        }
        // A newly linked device would otherwise keep waiting for its account's devices.
        self.progress.own_gap.asks_correspondents |= self.progress.own_gap.is_unbounded;
        let opened_at = self.progress.advance_sync_clock(self.relay_time_ms);
        self.open_gaps(resync.sender_account_ids.iter().filter_map(|bytes| bytes[..].try_into().ok()), opened_at)
    }

    /// Records that operations of any author may be missing, and with `is_restored` also this device's own.
    pub(in crate::device) fn open_unbounded_gap(&mut self, is_restored: bool) -> Result<()> {
        let is_restored = is_restored || self.progress.own_gap.is_restored;
        self.progress.own_gap =
            OwnGap { is_unbounded: true, is_restored, asks_correspondents: true, ..self.progress.own_gap };
        self.invalidate_recovery_record();
        let opened_at = self.progress.advance_sync_clock(self.relay_time_ms);
        self.open_gaps([self.account_id()], opened_at)
    }

    /// Extends the own account's gap to `account_ids`, if it concerns other accounts.
    pub(in crate::device) fn open_correspondent_gaps(
        &mut self,
        account_ids: impl IntoIterator<Item = AccountId>,
    ) -> Result<()> {
        match self.find_own_gap()? {
            Some(gap) if self.progress.own_gap != OwnGap::default() => self.open_gaps(account_ids, gap.opened_at),
            _ => Ok(()),
        }
    }

    pub(in crate::device) fn load_gap_view(&self) -> Result<GapView> {
        let own_account_id = self.account_id();
        let mut view = GapView {
            own_account_id,
            gap_accounts: self.list_other_gap_accounts()?,
            complete_groups: BTreeMap::new(),
            own_gap_suppliers: None,
            has_private_gap: self.progress.has_lost_private_operations,
            unrecoverable_conversations: self.store.query_all(
                "SELECT conversation_id FROM unrecoverable_conversations",
                (),
                |row| row.get(0).map(ConversationId),
            )?,
        };
        let own_gap = self.find_own_gap()?;
        view.has_private_gap |= own_gap.is_some() || view.gap_accounts.contains_key(&own_account_id);
        if own_gap.is_none() && view.gap_accounts.is_empty() {
            return Ok(view);
        }
        let peers = load_peers(&self.store)?;
        // An answer's operations by third accounts take effect only once their signatures are verified.
        if !self.has_unverified_operations()? {
            for (address, peer) in &peers {
                for id in peer.reported_gaps.complete_group_ids.iter().filter_map(|bytes| bytes[..].try_into().ok()) {
                    view.complete_groups.entry(id).or_default().push((address.account_id, peer.answered_at));
                }
            }
        }
        if let Some(gap) = own_gap {
            let account_ids = peers.keys().map(|address| address.account_id);
            view.own_gap_suppliers =
                Some(account_ids.filter(|&id| id != own_account_id && gap.is_supplied_by(&peers, id)).collect());
        }
        Ok(view)
    }

    /// Returns what a device of `account_id` is told about this device's gaps.
    pub(super) fn report_gaps(&mut self, account_id: AccountId) -> Result<ReportedGaps> {
        let own_account_id = self.account_id();
        // The own account's gap no longer concerns a correspondent that has supplied its part, however long others take.
        let is_own_gap_relevant = match self.find_own_gap()? {
            Some(gap) => account_id == own_account_id || !gap.is_supplied_by(&load_peers(&self.store)?, account_id),
            None => false,
        };
        let mut account_ids: BTreeSet<_> = self.list_other_gap_accounts()?.into_keys().collect();
        account_ids.extend(is_own_gap_relevant.then_some(own_account_id));
        account_ids.retain(|id| account_id == own_account_id || [account_id, own_account_id].contains(id));
        let OwnGap { is_unbounded, is_restored, .. } =
            if is_own_gap_relevant { self.progress.own_gap } else { OwnGap::default() };
        let is_truncated = account_ids.len() > MAX_REPORTED_GAP_COUNT;
        let account_ids = account_ids.into_iter().take(MAX_REPORTED_GAP_COUNT).map(AccountId::to_bytes).collect();
        let device_list_version = self.directory.load_list(&self.store, own_account_id)?.version();
        let complete_group_ids =
            self.list_complete_groups(account_id)?.into_iter().map(ConversationId::to_bytes).collect();
        Ok(ReportedGaps {
            account_ids,
            is_unbounded: is_unbounded || is_truncated,
            is_restored,
            device_list_version,
            complete_group_ids,
            has_lost_private_operations: account_id == own_account_id && self.progress.has_lost_private_operations,
            has_unrecoverable_conversations: account_id == own_account_id && self.has_unrecoverable_conversations()?,
        })
    }

    /// Returns the groups in which an answer supplies everything that any author addressed to `requester`.
    fn list_complete_groups(&mut self, requester: AccountId) -> Result<Vec<ConversationId>> {
        let own_account_id = self.account_id();
        if requester == own_account_id || self.find_own_gap()?.is_some() || self.has_unverified_operations()? {
            return Ok(Vec::new());
        }
        let view = self.load_gap_view()?;
        self.history.run(&self.store, |history| {
            let mut group_ids = Vec::new();
            for summary in history.list_conversations()? {
                if group_ids.len() < MAX_REPORTED_GAP_COUNT
                    && summary.id.is_group()
                    && !summary.has_gap
                    && history.receives_all_messages_of(summary.id, requester)?
                    && select_filter(history, summary.id, requester, own_account_id)? == SyncFilter::All
                    && !view.affects_conversation(history, summary.id)?
                {
                    group_ids.push(summary.id);
                }
            }
            Ok(group_ids)
        })
    }

    pub(super) fn load_gaps(&self) -> Result<Vec<Gap>> {
        self.store.query_all("SELECT account_id, opened_at, caught_up_version FROM gaps", (), read_gap)
    }

    pub(super) fn has_gap(&self, account_id: AccountId) -> Result<bool> {
        self.store.query_value("SELECT EXISTS (SELECT 1 FROM gaps WHERE account_id = ?)", [account_id.0])
    }

    pub(super) fn has_any_gap(&self) -> Result<bool> {
        self.store.query_value("SELECT EXISTS (SELECT 1 FROM gaps)", ())
    }

    pub(super) fn find_own_gap(&self) -> Result<Option<Gap>> {
        let sql = "SELECT account_id, opened_at, caught_up_version FROM gaps WHERE account_id = ?";
        self.store.query_optional(sql, [self.account_id().0], read_gap)
    }

    /// Records what stays missing when the own account's `gap` closes, because no correspondent has a copy of it.
    pub(super) fn record_losses(&mut self, gap: Gap, peers: &Peers, may_have_lost_author: bool) -> Result<()> {
        let complete_answers: Vec<_> = gap.list_complete_answers(peers, gap.account_id).collect();
        // One complete answer without a loss has supplied everything. Otherwise this device shares any reported loss.
        let is_reported = |get_flag: fn(&ReportedGaps) -> bool| match complete_answers.is_empty() {
            true => gap.list_answers(peers, gap.account_id).any(|peer| get_flag(&peer.reported_gaps)),
            false => complete_answers.iter().all(|peer| get_flag(&peer.reported_gaps)),
        };
        let has_lost_author = may_have_lost_author && complete_answers.is_empty();
        self.progress.has_lost_private_operations = has_lost_author
            || (self.progress.has_lost_private_operations && complete_answers.is_empty())
            || is_reported(|gaps| gaps.has_lost_private_operations);
        if has_lost_author
            || (is_reported(|gaps| gaps.has_unrecoverable_conversations) && !self.has_unrecoverable_conversations()?)
        {
            self.mark_unrecoverable_conversations()?;
        }
        Ok(())
    }

    fn has_unrecoverable_conversations(&self) -> Result<bool> {
        self.store.query_value("SELECT EXISTS (SELECT 1 FROM unrecoverable_conversations)", ())
    }

    /// Records that what a lost or restored device wrote in conversations without another member is gone.
    fn mark_unrecoverable_conversations(&mut self) -> Result<()> {
        for summary in self.history.run(&self.store, |history| history.list_conversations())? {
            let members = self.history.run(&self.store, |history| history.list_members(summary.id))?;
            if members.iter().all(|member| member.account_id == self.account_id()) {
                self.store
                    .execute("REPLACE INTO unrecoverable_conversations (conversation_id) VALUES (?)", [summary.id.0])?;
            }
        }
        Ok(())
    }

    pub(in crate::device) fn report_gap_change(&mut self) {
        if !matches!(self.events.last(), Some(Event::GapsChanged)) {
            self.events.push(Event::GapsChanged);
        }
    }

    pub(super) fn close_gap(&mut self, gap: Gap) -> Result<()> {
        let is_own = gap.account_id == self.account_id();
        if is_own {
            self.progress.own_gap = OwnGap::default();
        }
        self.report_gap_change();
        self.store.execute("DELETE FROM gaps WHERE account_id = ?", [gap.account_id.0])?;
        // An exchange after every gap would multiply the traffic by the number of accounts with a gap.
        if is_own || !self.has_any_gap()? { self.repeat_incomplete_answers() } else { Ok(()) }
    }

    /// Returns the other accounts with a gap, each with its `opened_at`. The senders of undecryptable messages have
    /// the greatest time, because no third account's answer covers them.
    fn list_other_gap_accounts(&self) -> Result<BTreeMap<AccountId, u64>> {
        let sql = "SELECT account_id, opened_at FROM gaps WHERE account_id != ?";
        let mut gap_accounts: BTreeMap<_, _> =
            self.store.query_all(sql, [self.account_id().0], |row| Ok((read_account_id(row)?, row.get(1)?)))?;
        let senders: Vec<_> =
            self.store.query_all("SELECT DISTINCT account_id FROM undecryptable_messages", (), read_account_id)?;
        gap_accounts.extend(senders.into_iter().map(|account_id| (account_id, u64::MAX)));
        Ok(gap_accounts)
    }

    fn open_gaps(&mut self, account_ids: impl IntoIterator<Item = AccountId>, opened_at: u64) -> Result<()> {
        for account_id in account_ids {
            if insert_gap(&self.store, account_id, opened_at)? {
                self.report_gap_change();
            }
        }
        self.session_state.sync.must_review = true;
        Ok(())
    }
}

fn read_gap(row: &rusqlite::Row<'_>) -> rusqlite::Result<Gap> {
    Ok(Gap { account_id: read_account_id(row)?, opened_at: row.get(1)?, caught_up_version: row.get(2)? })
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: AccountId = AccountId([1; 16]);
    const AUTHOR: AccountId = AccountId([2; 16]);
    const THIRD: AccountId = AccountId([3; 16]);
    const GAP: Gap = Gap { account_id: AUTHOR, opened_at: 10, caught_up_version: 1 };

    fn build_peers(account_id: AccountId, answered_at: u64, reported_gaps: ReportedGaps) -> Peers {
        let address = DeviceAddress { account_id, device_index: DeviceIndex(1) };
        Peers::from([(address, Peer { requested_at: answered_at, answered_at, voided_at: 0, reported_gaps })])
    }

    #[test]
    fn only_a_later_answer_of_a_device_without_the_gap_is_complete() {
        let is_complete =
            |account_id, answered_at, gaps| GAP.has_complete_answer(&build_peers(account_id, answered_at, gaps), OWN);
        assert!(is_complete(AUTHOR, 11, ReportedGaps::default()));
        assert!(is_complete(OWN, 11, ReportedGaps { account_ids: vec![THIRD.to_bytes()], ..Default::default() }));
        assert!(!is_complete(AUTHOR, 9, ReportedGaps::default()));
        assert!(!is_complete(THIRD, 11, ReportedGaps::default()));
        assert!(!is_complete(OWN, 11, ReportedGaps { account_ids: vec![AUTHOR.to_bytes()], ..Default::default() }));
        assert!(!is_complete(OWN, 11, ReportedGaps { is_unbounded: true, ..Default::default() }));
    }
}
