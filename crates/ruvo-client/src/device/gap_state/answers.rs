//! The rules by which answers close a gap. Only answers to requests that were made after it opened count.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::ConversationId;
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};

use crate::Result;
use crate::device::context::Context;
use crate::device::parse_ids;
use crate::store::tables::gaps::GapRow;
use crate::store::tables::sync_peers::{Peer, Peers};
use crate::wire::ReportedGaps;

impl ReportedGaps {
    /// Whether the reporting device may lack operations of `account_id`.
    pub fn includes(&self, account_id: AccountId) -> bool {
        let contains_account = |ids: &[bytes::Bytes]| ids.iter().any(|id| *id == account_id.0[..]);
        self.is_unbounded
            || contains_account(&self.account_ids)
            || (self.has_unknown_senders && !contains_account(&self.supplied_account_ids))
    }

    /// Returns the groups of which the answer has only its own account's operations. The responder's view of a group
    /// decides that, and the requester's may be outdated.
    pub fn list_omitted_groups(&self) -> impl Iterator<Item = ConversationId> {
        parse_ids(self.offered_complete_group_ids.iter().chain(&self.offered_group_ids).chain(&self.former_group_ids))
    }

    /// Whether `id` is in [`Self::list_omitted_groups`].
    pub fn omits_group(&self, id: ConversationId) -> bool {
        self.list_omitted_groups().any(|omitted_id| omitted_id == id)
    }

    /// Whether none of the responder's gaps affects the group `id`.
    pub fn is_complete(&self, id: ConversationId) -> bool {
        self.complete_group_ids.iter().any(|reported_id| *reported_id == id.0[..])
    }
}

impl GapRow {
    /// Whether a device that received everything from the gap's account has answered: one of that account or one of
    /// `own_account_id`, without such a gap itself.
    pub fn has_complete_answer(self, peers: &Peers, own_account_id: AccountId) -> bool {
        self.is_supplied_by(peers, self.account_id) || self.is_supplied_by(peers, own_account_id)
    }

    /// Whether `correspondent` has returned everything that the gap's account sent to it.
    pub fn is_supplied_by(self, peers: &Peers, correspondent: AccountId) -> bool {
        self.list_complete_answers(peers, correspondent).next().is_some()
    }

    /// Returns the other accounts for which [`Self::is_supplied_by`] holds, each with the groups that its answers omit.
    pub fn list_supplying_accounts(self, peers: &Peers) -> BTreeMap<AccountId, BTreeSet<ConversationId>> {
        let account_ids = peers.keys().map(|address| address.account_id).filter(|&id| id != self.account_id);
        let find_entry = |account_id| {
            let answers = self.list_complete_answers(peers, account_id);
            let omitted_ids = answers.map(|peer| peer.reported_gaps.list_omitted_groups().collect());
            Some((account_id, omitted_ids.reduce(|first: BTreeSet<_>, second| &first & &second)?))
        };
        account_ids.filter_map(find_entry).collect()
    }

    /// Returns the conversations that a device of the gap's account has reported as unrecoverable.
    pub fn list_reported_losses(self, peers: &Peers) -> BTreeSet<ConversationId> {
        let answers = self.list_answers(peers, self.account_id);
        answers.flat_map(|peer| parse_ids(&peer.reported_gaps.unrecoverable_conversation_ids)).collect()
    }

    /// Whether each of `devices` has answered.
    pub fn is_answered_by_all(self, peers: &Peers, devices: &[DeviceAddress]) -> bool {
        devices.iter().all(|&device| self.find_answer(peers, device).is_some())
    }

    /// Returns the other devices that may have written a missing operation and have not supplied all of their own, or
    /// `None` while the account's device list is being fetched.
    pub fn list_unsupplied_authors(self, context: &mut Context, peers: &Peers) -> Result<Option<Vec<DeviceAddress>>> {
        let build_address = |device_index| DeviceAddress { account_id: self.account_id, device_index };
        // An earlier session may have ended before it fetched the devices that an answer revealed.
        let reported_versions =
            self.list_answers(peers, self.account_id).map(|peer| peer.reported_gaps.device_list_version);
        let min_version = reported_versions.fold(1, u32::max);
        let mut authors = if let Some(device_index) = self.device_index {
            vec![build_address(device_index)]
        } else if let Some(list) = context.directory.resolve_list(&context.store, self.account_id, min_version)? {
            let revoked_indexes =
                context.directory.list_revoked_after(&context.store, self.account_id, self.caught_up_version)?;
            context.list_peers(&list).into_iter().chain(revoked_indexes.into_iter().map(build_address)).collect()
        } else {
            return Ok(None);
        };
        authors.retain(|&device| self.find_answer(peers, device).is_none_or(|peer| peer.reported_gaps.is_restored));
        Ok(Some(authors))
    }

    /// Returns those of [`Self::list_answers`] that report no gap in the operations of the gap's account.
    pub fn list_complete_answers(self, peers: &Peers, account_id: AccountId) -> impl Iterator<Item = &Peer> {
        self.list_answers(peers, account_id).filter(move |peer| !peer.reported_gaps.includes(self.account_id))
    }

    /// Returns the devices of `account_id` that have answered.
    pub fn list_answers(self, peers: &Peers, account_id: AccountId) -> impl Iterator<Item = &Peer> {
        let build_address = |index| DeviceAddress { account_id, device_index: DeviceIndex(index) };
        let devices = peers.range(build_address(0)..=build_address(u32::MAX));
        devices.map(|(_, peer)| peer).filter(move |peer| peer.answered_at > self.opened_at)
    }

    pub fn find_answer(self, peers: &Peers, device: DeviceAddress) -> Option<&Peer> {
        peers.get(&device).filter(|peer| peer.answered_at > self.opened_at)
    }

    /// Whether a refusal has opened this gap. A third account's answer then clears it for no group.
    pub fn is_unconfirmed(self) -> bool {
        self.cause == crate::GapCause::Expiry && self.device_index.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::GapCause;

    const OWN: AccountId = AccountId([1; 16]);
    const AUTHOR: AccountId = AccountId([2; 16]);
    const THIRD: AccountId = AccountId([3; 16]);

    fn build_peers(account_id: AccountId, answered_at: u64, reported_gaps: ReportedGaps) -> Peers {
        let address = DeviceAddress { account_id, device_index: DeviceIndex(1) };
        Peers::from([(address, Peer { requested_at: answered_at, answered_at, voided_at: 0, reported_gaps })])
    }

    #[test]
    fn only_a_later_answer_of_a_device_without_the_gap_is_complete() {
        let gap = GapRow::new(AUTHOR, GapCause::Expiry, 10);
        let is_complete =
            |account_id, answered_at, gaps| gap.has_complete_answer(&build_peers(account_id, answered_at, gaps), OWN);
        assert!(is_complete(AUTHOR, 11, ReportedGaps::default()));
        assert!(is_complete(OWN, 11, ReportedGaps { account_ids: vec![THIRD.to_bytes()], ..Default::default() }));
        assert!(!is_complete(AUTHOR, 9, ReportedGaps::default()));
        assert!(!is_complete(THIRD, 11, ReportedGaps::default()));
        assert!(!is_complete(OWN, 11, ReportedGaps { account_ids: vec![AUTHOR.to_bytes()], ..Default::default() }));
        assert!(!is_complete(OWN, 11, ReportedGaps { is_unbounded: true, ..Default::default() }));
        for (supplied_id, expected) in [(THIRD, false), (AUTHOR, true)] {
            let supplied_account_ids = vec![supplied_id.to_bytes()];
            let gaps = ReportedGaps { has_unknown_senders: true, supplied_account_ids, ..Default::default() };
            assert_eq!(is_complete(OWN, 11, gaps), expected);
        }
    }
}
