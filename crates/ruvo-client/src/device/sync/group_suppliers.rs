//! Who supplies other members' operations in a group, whose authors may never answer.
//!
//! In a small group every member does. In a large one a requester would get the same operations thousands of times, so
//! only admins do, and members that the requester names. The others offer it in their answers.

use std::collections::BTreeMap;

use ruvo_history::{ConversationId, History, HistoryError, Member, SyncFilter};
use ruvo_protocol::{AccountId, DeviceAddress};

use super::{HistorySync, RETRY_INTERVAL_MS, resolve_peers};
use crate::Result;
use crate::device::context::Context;
use crate::device::gap_state::{
    ANSWER_TIMEOUT_MS, GapView, MAX_SMALL_GROUP_MEMBER_COUNT, compute_past_time, is_small_group, list_suppliers,
};
use crate::device::parse_ids;
use crate::store::tables::gaps::GapRow;
use crate::store::tables::sync_peers::{Peer, Peers};

/// The devices that are named for one gap in one day, although they do not offer the whole group.
const MAX_PARTIAL_SUPPLIER_COUNT: usize = 3;

/// The members of a large group that are asked at a time besides its admins, which may be offline. Each day starts with others.
const DAILY_SUPPLIER_COUNT: usize = 4;

/// A device that supplied only its own operations of a group.
struct Offer {
    device: DeviceAddress,
    answered_at: u64,
    /// It has everything that was addressed to this account.
    is_complete: bool,
}

impl HistorySync {
    /// Asks for each group that may lack operations, including the unknown ones that answers offer.
    pub(super) fn review_group_suppliers(&mut self, context: &mut Context, peers: &mut Peers) -> Result<()> {
        let view = GapView::load(context)?;
        let hole_ids = context.store.holes().list_conversations()?;
        if !view.has_repairable_gap() && hole_ids.is_empty() {
            return Ok(());
        }
        let mut offers = collect_offers(peers);
        for id in context.history.run(&context.store, |history| history.list_conversation_ids())? {
            offers.entry(id).or_default();
        }
        for (id, offers) in offers.into_iter().filter(|(id, _)| id.is_group()) {
            let (members, gap_time) = context.history.run(&context.store, |history| {
                Ok((history.list_known_members(id)?, view.find_repair_time(history, id)?))
            })?;
            if let Some(opened_at) = gap_time {
                self.ask_suppliers(context, peers, id, &members, opened_at)?;
                // The admins may be offline or have the same gap, and no other member may have been asked.
                if opened_at < compute_past_time(context, ANSWER_TIMEOUT_MS) {
                    self.name_daily_suppliers(context, peers, id, &members, opened_at)?;
                }
            }
            let hole_time = context.store.holes().load(id)?.iter().map(|row| row.opened_at).max();
            // Without its members, nothing tells which gaps concern a group.
            let unknown_time = offers.iter().map(|_| 0).next().filter(|_| members.is_empty());
            match gap_time.max(hole_time).max(unknown_time) {
                Some(opened_at) => self.accept_offer(context, peers, id, offers, opened_at)?,
                None => context.store.group_suppliers().delete_group(id)?,
            }
        }
        Ok(())
    }

    /// Asks the suppliers among the `members` of the group `id` for what is missing since `opened_at`. It names those
    /// that have omitted the group, because they know of more members or of other roles.
    pub(super) fn ask_suppliers(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        id: ConversationId,
        members: &[Member],
        opened_at: u64,
    ) -> Result<()> {
        let named_devices = context.store.group_suppliers().load(id)?;
        for account_id in list_suppliers(members) {
            let devices = resolve_peers(context, account_id)?.unwrap_or_default();
            self.start_outdated_exchanges(context, peers, &devices, opened_at)?;
            for device in devices {
                if peers[&device].answered_at > opened_at
                    && peers[&device].reported_gaps.omits_group(id)
                    && named_devices.get(&device).is_none_or(|&requested_at| requested_at <= opened_at)
                {
                    self.name_supplier(context, peers, id, device)?;
                }
            }
        }
        Ok(())
    }

    /// Asks some `members` of the group `id` for what is missing since `opened_at`, if it is large. Each one that has
    /// answered is replaced by the next, until as many were asked as in a small group.
    pub(super) fn name_daily_suppliers(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        id: ConversationId,
        members: &[Member],
        opened_at: u64,
    ) -> Result<()> {
        if is_small_group(members) {
            return Ok(());
        }
        let day = (compute_past_time(context, 0) / RETRY_INTERVAL_MS) as usize;
        let own_index = members.partition_point(|member| member.account_id < context.account_id());
        let first_index = own_index + day * DAILY_SUPPLIER_COUNT;
        let suppliers = context.store.group_suppliers().load(id)?;
        let mut awaited_count = 0;
        for index in first_index..first_index + MAX_SMALL_GROUP_MEMBER_COUNT {
            let devices = resolve_peers(context, members[index % members.len()].account_id)?;
            for &device in devices.iter().flatten() {
                if suppliers.get(&device).is_none_or(|&requested_at| requested_at <= opened_at) {
                    self.name_supplier(context, peers, id, device)?;
                }
            }
            let is_answered = |device| {
                suppliers
                    .get(device)
                    .is_some_and(|&requested_at| requested_at > opened_at && has_answered(peers, device, requested_at))
            };
            awaited_count +=
                usize::from(devices.as_ref().is_none_or(|it| !it.is_empty() && !it.iter().any(is_answered)));
            if awaited_count == DAILY_SUPPLIER_COUNT {
                break;
            }
        }
        Ok(())
    }

    /// Asks `device` for the operations of all authors of the group `id`.
    fn name_supplier(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        id: ConversationId,
        device: DeviceAddress,
    ) -> Result<()> {
        self.start_exchanges(context, peers, &[device], |_| true)?;
        context.store.group_suppliers().insert(id, device, peers[&device].requested_at)
    }

    /// Names one device that has made an offer since `opened_at`, unless the answer of another is on its way.
    fn accept_offer(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        id: ConversationId,
        mut offers: Vec<Offer>,
        opened_at: u64,
    ) -> Result<()> {
        if self.is_awaiting_supplier(context, peers, id, opened_at)? {
            return Ok(());
        }
        let outdated_at = opened_at.max(compute_past_time(context, RETRY_INTERVAL_MS));
        let mut suppliers = context.store.group_suppliers().load(id)?;
        suppliers.retain(|_, requested_at| *requested_at > outdated_at);
        offers.retain(|offer| {
            offer.answered_at > opened_at
                && !suppliers.contains_key(&offer.device)
                && !self.blocked_accounts.contains(offer.device.account_id)
        });
        let is_incomplete = |&(device, &requested_at): &(&DeviceAddress, &u64)| {
            has_answered(peers, device, requested_at)
                && !peers[device].reported_gaps.complete_group_ids.contains(&id.to_bytes())
        };
        let incomplete_count = suppliers.iter().filter(is_incomplete).count();
        // A hole that the first complete suppliers could not fill is not worth asking thousands.
        let max_count = |offer: &Offer| {
            if offer.is_complete {
                2 * MAX_PARTIAL_SUPPLIER_COUNT + incomplete_count
            } else {
                MAX_PARTIAL_SUPPLIER_COUNT
            }
        };
        match offers.iter().max_by_key(|offer| (offer.is_complete, offer.answered_at)) {
            Some(offer) if suppliers.len() < max_count(offer) => self.name_supplier(context, peers, id, offer.device),
            _ => Ok(()),
        }
    }

    fn is_awaiting_supplier(
        &self,
        context: &Context,
        peers: &Peers,
        id: ConversationId,
        opened_at: u64,
    ) -> Result<bool> {
        let outdated_at = opened_at.max(compute_past_time(context, ANSWER_TIMEOUT_MS));
        Ok(context.store.group_suppliers().load(id)?.iter().any(|(device, &requested_at)| {
            // One that was named without an offer may be lost.
            let is_awaited = |peer: &Peer| (opened_at + 1..requested_at).contains(&peer.answered_at);
            requested_at > outdated_at && peers.get(device).is_some_and(is_awaited)
        }))
    }
}

/// Whether a group may lack operations of the own account's `gap`, and an answer has offered more of it than any
/// has supplied.
pub(super) fn has_pending_offer(context: &mut Context, peers: &Peers, gap: GapRow) -> Result<bool> {
    let view = GapView::load(context)?;
    for (id, mut offers) in collect_offers(peers) {
        offers.retain(|offer| offer.answered_at > gap.opened_at);
        if !offers.is_empty()
            && (offers.iter().any(|offer| offer.is_complete)
                || !has_supplier_answered(context, peers, id, gap.opened_at)?)
            && context.history.run(&context.store, |history| view.may_lack_own_operations(history, id))?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether a device that was named for the group `id` after `opened_at` has answered.
pub(super) fn has_supplier_answered(
    context: &Context,
    peers: &Peers,
    id: ConversationId,
    opened_at: u64,
) -> Result<bool> {
    let suppliers = context.store.group_suppliers().load(id)?;
    Ok(suppliers
        .iter()
        .any(|(device, &requested_at)| requested_at > opened_at && has_answered(peers, device, requested_at)))
}

fn has_answered(peers: &Peers, device: &DeviceAddress, requested_at: u64) -> bool {
    peers.get(device).is_some_and(|peer| peer.answered_at >= requested_at)
}

/// Returns whose operations a device of `responder` supplies to a device of `requester`, which may ask for all authors.
pub(super) fn select_filter(
    history: &mut History<'_>,
    id: ConversationId,
    requester: AccountId,
    responder: AccountId,
    asks_all_authors: bool,
) -> Result<SyncFilter, HistoryError> {
    if requester == responder || !id.is_group() {
        return Ok(SyncFilter::All);
    }
    let members = history.list_known_members(id)?;
    let is_named = asks_all_authors && members.iter().any(|member| member.account_id == responder);
    Ok(if is_named || list_suppliers(&members).any(|account_id| account_id == responder) {
        SyncFilter::All
    } else if asks_all_authors || is_small_group(&members) {
        // A former member may have the only copy of what the requester's account wrote on a lost or restored device,
        // or of a change of members by an account that has left too.
        SyncFilter::FormerMember(responder)
    } else {
        SyncFilter::Author(responder)
    })
}

fn collect_offers(peers: &Peers) -> BTreeMap<ConversationId, Vec<Offer>> {
    let mut offers = BTreeMap::<_, Vec<_>>::new();
    for (&device, peer) in peers {
        let report = &peer.reported_gaps;
        for (ids, is_complete) in [(&report.offered_complete_group_ids, true), (&report.offered_group_ids, false)] {
            for id in parse_ids(ids) {
                offers.entry(id).or_default().push(Offer { device, answered_at: peer.answered_at, is_complete });
            }
        }
    }
    offers
}
