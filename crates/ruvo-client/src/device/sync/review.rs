//! Closes the gaps that answers have supplied, and decides which devices to ask about the rest.

use ruvo_protocol::{AccountId, DeviceAddress};

use super::deleted_accounts::list_replaceable_admins;
use super::exchanges::is_waiting_for_own_devices;
use super::own_gap::inherit_supplier_losses;
use super::{HistorySync, resolve_peers};
use crate::crypto::inbound_megolm;
use crate::device::context::Context;
use crate::device::uplink::Uplink;
use crate::directory::mark_lists_caught_up;
use crate::store::tables::gaps::GapRow;
use crate::store::tables::sync_peers::Peers;
use crate::{GapCause, Result};

impl HistorySync {
    /// Runs after the first catch-up of a session, and then at intervals.
    pub(super) fn run_periodic_tasks(&mut self, context: &mut Context, is_inbox_drained: bool) -> Result<()> {
        self.distant_requests = Default::default();
        if is_inbox_drained && context.store.deferred_envelopes().list_senders()?.is_empty() {
            inbound_megolm::delete_expired_sessions(&context.store, context.relay_time_ms)?;
            context.prekeys.rotate_fallback_key(&mut context.identity, context.relay_time_ms);
        }
        // The own account's gap may still extend to any other account.
        if context.store.gaps().find(context.account_id())?.is_none() {
            mark_lists_caught_up(&context.store)?;
        }
        for device in context.store.sync_peers().list_voided()? {
            self.schedule_exchange(context, device)?;
        }
        context.index_conversations()?;
        for id in context.store.conversation_index().list_unreviewed()? {
            let summary = context.history.run(&context.store, |history| history.get_conversation(id))?;
            if summary.has_gap || summary.has_private_gap || !list_replaceable_admins(context, id)?.is_empty() {
                self.changed_conversations.insert(id);
            } else {
                context.store.conversation_index().mark_reviewed(id)?;
            }
        }
        Ok(())
    }

    pub(super) fn review_gaps(&mut self, context: &mut Context, uplink: &mut Uplink<'_>) -> Result<()> {
        let own_account_id = context.account_id();
        let Some(own_devices) = resolve_peers(context, own_account_id)? else { return Ok(()) };
        self.distant_requests.start_review(context)?;
        if !context.store.gaps().has_repairable()? && context.store.holes().is_empty()? {
            return Ok(());
        }
        let mut peers = context.store.sync_peers().load_all()?;
        self.widen_gaps_of_lost_keys(context, &peers)?;
        if let Some(gap) = context.store.gaps().find(own_account_id)? {
            self.review_own_gap(context, uplink, gap, &mut peers, &own_devices)?;
        }

        for gap in context.store.gaps().load_all()? {
            self.review_gap(context, gap, &mut peers, &own_devices)?;
        }
        if !is_waiting_for_own_devices(context) {
            self.review_group_suppliers(context, &mut peers)?;
        }
        Ok(())
    }

    /// Reviews only the gaps of another account.
    pub(super) fn review_account_gaps(&mut self, context: &mut Context, account_id: AccountId) -> Result<()> {
        let gaps = context.store.gaps().load(account_id)?;
        // The arrival of the own list starts a full review.
        let own_devices = if gaps.is_empty() { None } else { resolve_peers(context, context.account_id())? };
        let Some(own_devices) = own_devices else { return Ok(()) };
        let mut peers = context.store.sync_peers().load(context.account_id())?;
        peers.extend(context.store.sync_peers().load(account_id)?);
        gaps.into_iter().try_for_each(|gap| self.review_gap(context, gap, &mut peers, &own_devices))
    }

    /// Closes `gap` if it is supplied, and otherwise asks about it. `peers` has at least its account's devices and the own ones.
    fn review_gap(
        &mut self,
        context: &mut Context,
        gap: GapRow,
        peers: &mut Peers,
        own_devices: &[DeviceAddress],
    ) -> Result<()> {
        if gap.cause == GapCause::Block {
            return Ok(());
        }
        let is_own = gap.account_id == context.account_id() && gap.device_index.is_none();
        let asks_authors = gap.device_index.is_some()
            || !is_waiting_for_own_devices(context)
                && self.distant_requests.admit_account(context, peers, gap.account_id, gap.opened_at);
        if !is_own && is_supplied(context, gap, peers, asks_authors)? {
            if gap.account_id == context.account_id() {
                inherit_supplier_losses(context, gap, peers)?;
            }
            return self.close_gap(context, gap);
        }
        let authors = if asks_authors { resolve_peers(context, gap.account_id)? } else { None };
        let devices = [own_devices, &authors.unwrap_or_default()].concat();
        // Each further envelope that cannot be read opens its gap again.
        if gap.device_index.is_some() {
            self.start_idle_exchanges(context, peers, &devices, gap.opened_at)
        } else {
            self.start_outdated_exchanges(context, peers, &devices, gap.opened_at)
        }
    }
}

/// Whether a gap is supplied: by one device that has everything, or by each device that wrote.
fn is_supplied(context: &mut Context, gap: GapRow, peers: &Peers, asks_authors: bool) -> Result<bool> {
    Ok(gap.has_complete_answer(peers, context.account_id())
        || (asks_authors && gap.list_unsupplied_authors(context, peers)?.is_some_and(|authors| authors.is_empty())))
}
