//! Limits what the thousands of present and former members of a logged group cost a device that has a gap of unknown authors.
//!
//! An account is *distant* if it is no admin of a group whose log has had more than 32 accounts, and shares nothing else with the own account. The group's log
//! lists it, so the recovery record does not, and other members supply its messages. Only the account itself can rule out
//! anything else, so it is still asked, but a few at a time.

use std::collections::BTreeSet;

use ruvo_history::{ConversationId, History, HistoryError};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};

use super::RETRY_INTERVAL_MS;
use crate::Result;
use crate::device::context::Context;
use crate::device::gap_state::{MAX_SMALL_GROUP_MEMBER_COUNT, compute_past_time};
use crate::store::tables::sync_peers::Peers;

/// The distant accounts that are first asked about a gap between two periodic reviews, and those that are asked again.
const MAX_ASKED_COUNTS: [usize; 2] = [64, 16];

/// The distant accounts that may be asked until the next periodic review.
#[derive(Default)]
pub struct DistantRequests {
    distant_ids: BTreeSet<AccountId>,
    /// As in [`MAX_ASKED_COUNTS`].
    admitted_ids: [BTreeSet<AccountId>; 2],
}

impl DistantRequests {
    /// Call it before each review of the gaps.
    pub fn start_review(&mut self, context: &mut Context) -> Result<()> {
        let gaps = context.store.gaps();
        let asks_all_members = gaps.find_latest_unbounded()?.is_some() || gaps.find(context.account_id())?.is_some();
        let ids = if asks_all_members { context.list_shared_conversations(context.account_id())? } else { Vec::new() };
        self.distant_ids = list_distant_members(context, &ids)?;
        Ok(())
    }

    /// Whether an account may have been left for a later periodic review.
    pub fn has_postponed_account(&self) -> bool {
        self.admitted_ids.iter().zip(MAX_ASKED_COUNTS).any(|(ids, max_count)| ids.len() == max_count)
    }

    /// Returns false if the due request to `account_id` about the gap of `opened_at` must wait for a later periodic review.
    pub fn admit_account(&mut self, context: &Context, peers: &Peers, account_id: AccountId, opened_at: u64) -> bool {
        if !self.distant_ids.contains(&account_id) {
            return true;
        }
        let build_address = |index| DeviceAddress { account_id, device_index: DeviceIndex(index) };
        let request_times = peers.range(build_address(0)..=build_address(u32::MAX)).map(|(_, peer)| peer.requested_at);
        let requested_at = request_times.max().filter(|&requested_at| requested_at > opened_at);
        if requested_at.is_some_and(|requested_at| requested_at > compute_past_time(context, RETRY_INTERVAL_MS)) {
            return true;
        }
        let index = usize::from(requested_at.is_some());
        if self.admitted_ids[index].len() < MAX_ASKED_COUNTS[index] {
            self.admitted_ids[index].insert(account_id);
        }
        self.admitted_ids[index].contains(&account_id)
    }
}

/// Returns the accounts that are distant as far as the conversations `ids` show.
/// One that the relay or the recovery record has named may have started another conversation.
pub fn list_distant_members(context: &mut Context, ids: &[ConversationId]) -> Result<BTreeSet<AccountId>> {
    let mut member_ids = BTreeSet::new();
    context.history.run(&context.store, |history| {
        for &id in ids {
            if has_distant_members(history, id)? {
                member_ids.extend(history.list_authors(id)?);
            }
        }
        Ok(())
    })?;
    if member_ids.is_empty() {
        return Ok(member_ids);
    }
    let mut close_ids = list_close_accounts(context, ids)?;
    close_ids.extend(context.store.gaps().list_named_correspondents()?.into_iter().chain([context.account_id()]));
    Ok(&member_ids - &close_ids)
}

/// Returns the correspondents in the conversations `ids` that are not distant there. Its cost does not grow with a log.
pub fn list_close_accounts(context: &mut Context, ids: &[ConversationId]) -> Result<BTreeSet<AccountId>> {
    context.history.run(&context.store, |history| {
        let mut account_ids = BTreeSet::new();
        for &id in ids {
            if has_distant_members(history, id)? {
                let admins = history.list_known_members(id)?.into_iter().filter(|member| member.is_admin);
                account_ids.extend(admins.map(|admin| admin.account_id));
            } else {
                account_ids.extend(history.list_authors(id)?);
                // An account may have been added and have left between two updates of the recovery record.
                account_ids.extend(history.list_former_authors(id)?);
            }
        }
        Ok(account_ids)
    })
}

fn has_distant_members(history: &mut History<'_>, id: ConversationId) -> Result<bool, HistoryError> {
    Ok(history.count_logged_accounts(id)? > MAX_SMALL_GROUP_MEMBER_COUNT)
}
