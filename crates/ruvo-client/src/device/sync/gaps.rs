//! Gaps: the accounts whose operations this device may lack, and the rules by which answers close them.

use std::collections::BTreeSet;

use ruvo_protocol::wire::ResyncRequired;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};

use super::HistorySync;
use super::peers::{Peer, Peers};
use crate::Result;
use crate::device::context::Context;
use crate::device::parse_ids;
use crate::profile::{OwnGap, Progress};
use crate::store::{Store, read_account_id};

/// A row of `gaps`.
#[derive(Clone, Copy)]
pub struct Gap {
    pub account_id: AccountId,
    pub opened_at: u64,
    /// A device that was revoked after this version of the account's list may have written missing operations.
    pub caught_up_version: u32,
    /// It was opened because operations of any author may be missing, including members that the device does not know.
    pub is_unbounded: bool,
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

    /// Returns the other accounts for which [`Self::is_supplied_by`] holds.
    pub fn list_supplying_accounts(self, peers: &Peers) -> BTreeSet<AccountId> {
        let account_ids = peers.keys().map(|address| address.account_id);
        account_ids.filter(|&id| id != self.account_id && self.is_supplied_by(peers, id)).collect()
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

/// Records that a device that has just joined `account_id` lacks all of its history.
pub fn open_enrollment_gap(
    store: &Store,
    progress: &mut Progress,
    account_id: AccountId,
    asks_correspondents: bool,
) -> Result<()> {
    progress.own_gap = OwnGap { is_unbounded: true, asks_correspondents, ..OwnGap::default() };
    progress.is_recovery_record_stale = true;
    insert_gap(store, account_id, progress.advance_sync_clock(0), true).map(drop)
}

/// Opens a gap, or extends an open one, and returns whether that changed it. Answers to earlier requests no longer count.
fn insert_gap(store: &Store, account_id: AccountId, opened_at: u64, is_unbounded: bool) -> Result<bool> {
    let changed_count = store.execute(
        "INSERT INTO gaps (account_id, opened_at, is_unbounded, caught_up_version)
         VALUES (?1, ?2, ?3, coalesce((SELECT caught_up_version FROM device_lists WHERE account_id = ?1), 0))
         ON CONFLICT DO UPDATE SET opened_at = max(opened_at, ?2), is_unbounded = is_unbounded OR ?3
         WHERE ?2 > opened_at OR ?3 > is_unbounded",
        (account_id.0, opened_at, is_unbounded),
    )?;
    Ok(changed_count > 0)
}

impl HistorySync {
    pub(in crate::device) fn open_resync_gaps(&mut self, context: &mut Context, resync: &ResyncRequired) -> Result<()> {
        if resync.senders_incomplete {
            self.open_unbounded_gap(context, false)?;
        }
        // A newly linked device would otherwise keep waiting for its account's devices.
        context.progress.own_gap.asks_correspondents |= context.progress.own_gap.is_unbounded;
        let opened_at = context.progress.advance_sync_clock(context.relay_time_ms);
        self.open_gaps(context, parse_ids(&resync.sender_account_ids), opened_at, false)
    }

    /// Records that operations of any author may be missing, and with `is_restored` also this device's own.
    pub(in crate::device) fn open_unbounded_gap(&mut self, context: &mut Context, is_restored: bool) -> Result<()> {
        let is_restored = is_restored || context.progress.own_gap.is_restored;
        context.progress.own_gap =
            OwnGap { is_unbounded: true, is_restored, asks_correspondents: true, ..context.progress.own_gap };
        context.invalidate_recovery_record();
        let opened_at = context.progress.advance_sync_clock(context.relay_time_ms);
        self.open_gaps(context, [context.account_id()], opened_at, true)
    }

    /// Extends the own account's gap to `account_ids`, if it concerns other accounts.
    pub(in crate::device) fn open_correspondent_gaps(
        &mut self,
        context: &mut Context,
        account_ids: impl IntoIterator<Item = AccountId>,
    ) -> Result<()> {
        match self.find_own_gap(context)? {
            Some(gap) if context.progress.own_gap != OwnGap::default() => {
                self.open_gaps(context, account_ids, gap.opened_at, gap.is_unbounded)
            }
            _ => Ok(()),
        }
    }

    /// Extends the answered unbounded gaps to all correspondents. An answer may have revealed a new member, whose
    /// messages its sender lacks too.
    pub(super) fn extend_unbounded_gaps(&mut self, context: &mut Context, peers: &Peers) -> Result<()> {
        let own_account_id = context.account_id();
        let is_answered = |gap: &Gap| {
            gap.list_answers(peers, gap.account_id).next().is_some() || gap.has_complete_answer(peers, own_account_id)
        };
        let gaps =
            self.load_gaps(context)?.into_iter().filter(|gap| gap.is_unbounded && gap.account_id != own_account_id);
        let Some(gap) = gaps.filter(is_answered).max_by_key(|gap| gap.opened_at) else { return Ok(()) };
        let mut account_ids = context.history.run(&context.store, |history| history.list_correspondents())?;
        account_ids.retain(|&account_id| !Gap { account_id, ..gap }.has_complete_answer(peers, own_account_id));
        self.open_gaps(context, account_ids, gap.opened_at, true)
    }

    pub(super) fn load_gaps(&self, context: &Context) -> Result<Vec<Gap>> {
        context.store.query_all("SELECT account_id, opened_at, caught_up_version, is_unbounded FROM gaps", (), read_gap)
    }

    pub(super) fn has_gap(&self, context: &Context, account_id: AccountId) -> Result<bool> {
        context.store.query_value("SELECT EXISTS (SELECT 1 FROM gaps WHERE account_id = ?)", [account_id.0])
    }

    pub(super) fn has_any_gap(&self, context: &Context) -> Result<bool> {
        context.store.query_value("SELECT EXISTS (SELECT 1 FROM gaps)", ())
    }

    pub(super) fn find_own_gap(&self, context: &Context) -> Result<Option<Gap>> {
        let sql = "SELECT account_id, opened_at, caught_up_version, is_unbounded FROM gaps WHERE account_id = ?";
        context.store.query_optional(sql, [context.account_id().0], read_gap)
    }

    pub(super) fn close_gap(&mut self, context: &mut Context, gap: Gap) -> Result<()> {
        let is_own = gap.account_id == context.account_id();
        if is_own {
            context.progress.own_gap = OwnGap::default();
        }
        context.report_gap_change();
        context.store.execute("DELETE FROM gaps WHERE account_id = ?", [gap.account_id.0])?;
        // An exchange after every gap would multiply the traffic by the number of accounts with a gap.
        if is_own || !self.has_any_gap(context)? { self.repeat_incomplete_answers(context) } else { Ok(()) }
    }

    fn open_gaps(
        &mut self,
        context: &mut Context,
        account_ids: impl IntoIterator<Item = AccountId>,
        opened_at: u64,
        is_unbounded: bool,
    ) -> Result<()> {
        for account_id in account_ids {
            if insert_gap(&context.store, account_id, opened_at, is_unbounded)? {
                context.report_gap_change();
            }
        }
        self.must_review = true;
        Ok(())
    }
}

fn read_gap(row: &rusqlite::Row<'_>) -> rusqlite::Result<Gap> {
    Ok(Gap {
        account_id: read_account_id(row)?,
        opened_at: row.get(1)?,
        caught_up_version: row.get(2)?,
        is_unbounded: row.get(3)?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::ReportedGaps;

    const OWN: AccountId = AccountId([1; 16]);
    const AUTHOR: AccountId = AccountId([2; 16]);
    const THIRD: AccountId = AccountId([3; 16]);
    const GAP: Gap = Gap { account_id: AUTHOR, opened_at: 10, caught_up_version: 1, is_unbounded: false };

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
