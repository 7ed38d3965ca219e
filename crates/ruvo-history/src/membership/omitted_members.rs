//! Decides which members an operation should have addressed, although its author did not know them as members.

use std::collections::BTreeSet;

use ruvo_protocol::{AccountId, DeviceAddress};

use super::Membership;
use crate::{Header, MembershipId, Role};

/// The earliest add through which an account is currently a member.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CurrentAdd {
    pub account_id: AccountId,
    pub id: MembershipId,
    /// The account may read the messages with a greater timestamp.
    pub timestamp: u64,
}

impl Membership {
    /// Returns one add for each member, by ascending account ID.
    pub fn list_current_adds(&self) -> Vec<CurrentAdd> {
        let timestamps = self.compute_upload_timestamps();
        let find_add = |&account_id: &AccountId| {
            let adds = self.list_live_grants(account_id, Role::Member, &self.current);
            let add = adds.min_by_key(|add| timestamps[add.node_index])?;
            Some(CurrentAdd { account_id, id: self.get_id(add), timestamp: timestamps[add.node_index] })
        };
        self.members.iter().filter_map(find_add).collect()
    }

    /// Returns the least timestamp of the published adds that make an account a member, and did not in `old`.
    pub fn find_earliest_new_add(&self, old: &Self) -> Option<u64> {
        let timestamps = self.compute_upload_timestamps();
        let adds = self.members.iter().flat_map(|&account_id| {
            let list_old_adds = move || old.list_live_grants(account_id, Role::Member, &old.current);
            let old_ids: BTreeSet<_> = list_old_adds().map(|add| old.get_id(add)).collect();
            let adds = self.list_live_grants(account_id, Role::Member, &self.current);
            adds.filter(move |add| !old_ids.contains(&self.get_id(add)))
        });
        adds.map(|add| timestamps[add.node_index]).min().filter(|&timestamp| timestamp < u64::MAX)
    }

    /// Whether `device` has created every add through which `account_id` is currently a member.
    pub fn is_added_only_by(&self, account_id: AccountId, device: DeviceAddress) -> bool {
        let mut adds = self.list_live_grants(account_id, Role::Member, &self.current).peekable();
        adds.peek().is_some() && adds.all(|add| self.nodes[add.node_index].copies[0].device() == device)
    }

    /// Returns the accounts that get the content of `header`, ascending, or `None` if one of its views is incomplete.
    pub fn list_readers(&self, header: &Header) -> Option<Vec<AccountId>> {
        let (mut account_ids, withheld_ids) =
            (self.list_audience(&header.payload.audience)?.to_vec(), self.list_withheld_accounts(header));
        account_ids.retain(|account_id| withheld_ids.binary_search(account_id).is_err());
        Some(account_ids)
    }

    /// Returns the last of the `copies` of a message that the most current members may read, among those with complete views.
    /// An edit names its view, since a supplement addresses further members.
    pub fn find_widest_copy<'a>(&self, copies: impl IntoIterator<Item = &'a Header>) -> Option<&'a Header> {
        let count_members = |copy: &'a Header| {
            Some((copy, self.list_readers(copy)?.iter().filter(|id| self.members().binary_search(id).is_ok()).count()))
        };
        copies.into_iter().filter_map(count_members).max_by_key(|entry| entry.1).map(|entry| entry.0)
    }

    /// Returns each node's timestamp, or `u64::MAX` if it is not published. It is at least that of each ancestor, so an
    /// admin cannot backdate an add to before its own.
    fn compute_upload_timestamps(&self) -> Vec<u64> {
        let mut timestamps = Vec::with_capacity(self.nodes.len());
        for node in &self.nodes {
            let timestamp = node.list_published_copies().map(|copy| copy.position().timestamp).min();
            let parent_timestamps = node.parents.iter().map(|&index| timestamps[index]);
            timestamps.push(parent_timestamps.fold(timestamp.unwrap_or(u64::MAX), u64::max));
        }
        timestamps
    }
}
