//! Opens and closes gaps. Every cause is recorded here, as the accounts whose operations may be missing.

use std::collections::BTreeSet;

use ruvo_history::ConversationId;
use ruvo_protocol::wire::{ResyncReason, ResyncRequired};
use ruvo_protocol::{AccountId, DeviceAddress};

use super::{HistorySync, advance_sync_clock};
use crate::device::context::Context;
use crate::device::parse_ids;
use crate::profile::{OwnGap, Progress};
use crate::store::Store;
use crate::store::tables::gaps::GapRow;
use crate::store::tables::sync_peers::Peers;
use crate::{GapCause, Result};

/// Records that a device that has just joined `account_id` lacks all of its history.
pub fn open_enrollment_gap(
    store: &Store,
    progress: &mut Progress,
    account_id: AccountId,
    asks_correspondents: bool,
) -> Result<()> {
    progress.own_gap = OwnGap { is_unbounded: true, asks_correspondents, ..OwnGap::default() };
    progress.is_recovery_record_stale = true;
    let gap = GapRow::new(account_id, GapCause::NewDevice, progress.advance_sync_clock(0));
    store.gaps().insert(GapRow { is_unbounded: true, ..gap }).map(drop)
}

impl HistorySync {
    pub(in crate::device) fn open_resync_gaps(&mut self, context: &mut Context, resync: &ResyncRequired) -> Result<()> {
        if resync.senders_incomplete {
            // The copy that trimmed envelopes had first added their senders to the recovery record.
            let is_trimmed = resync.reason() == ResyncReason::Trimmed;
            self.open_unbounded_gap(context, if is_trimmed { GapCause::Restore } else { GapCause::RelayLoss })?;
        }
        // A newly linked device would otherwise keep waiting for its account's devices.
        context.progress.own_gap.asks_correspondents |= context.progress.own_gap.is_unbounded;
        let opened_at = start_gap(context, GapCause::Expiry)?;
        for account_id in parse_ids(&resync.sender_account_ids) {
            self.open_mailbox_gap(context, GapRow::new(account_id, GapCause::Expiry, opened_at))?;
            context.store.gaps().add_named_correspondent(account_id)?;
            // The envelopes may have had key cutoffs.
            context.directory.refresh_revocations(&context.store, account_id, context.relay_time_ms)?;
        }
        Ok(())
    }

    /// Records that another copy of this device has sent and received what this one lacks.
    pub(in crate::device) fn open_restore_gap(&mut self, context: &mut Context) -> Result<()> {
        context.progress.own_gap.is_restored = true;
        // Until another device of the account answers without a gap.
        context.progress.has_lost_private_operations = true;
        self.open_unbounded_gap(context, GapCause::Restore)
    }

    /// Records that the relay has lost this device's envelopes, and its record of what the device sent.
    pub(in crate::device) fn open_relay_loss_gap(&mut self, context: &mut Context) -> Result<()> {
        // The relay can no longer tell whether another copy has sent something.
        if context.is_copied_store()? {
            context.progress.own_gap.replaced_copy = None;
            self.open_restore_gap(context)?;
        }
        context.progress.must_restore_blocks = true;
        self.open_unbounded_gap(context, GapCause::RelayLoss)
    }

    /// Records an envelope of `sender` that cannot be read, for `cause`.
    pub(in crate::device) fn open_envelope_gap(
        &mut self,
        context: &mut Context,
        sender: DeviceAddress,
        cause: GapCause,
    ) -> Result<()> {
        if cause == GapCause::UnknownFormat {
            // It may have been a page of an answer.
            self.handle_undecryptable_sync_message(context, sender)?;
        }
        let gap = GapRow::new(sender.account_id, cause, start_gap(context, cause)?);
        self.open_gap(context, GapRow { device_index: Some(sender.device_index), ..gap })
    }

    /// Closes the gap of the undecryptable messages of `sender`, if keys have decrypted all of them.
    pub(in crate::device) fn review_undecryptable_gap(
        &mut self,
        context: &mut Context,
        sender: DeviceAddress,
    ) -> Result<()> {
        let gap = GapRow::new(sender.account_id, GapCause::Undecryptable, 0);
        if context.store.undecryptable().has_messages(sender)? {
            return Ok(());
        }
        self.close_gap(context, GapRow { device_index: Some(sender.device_index), ..gap })
    }

    /// Widens the gap of undecryptable messages to their account if their device was revoked or restored, and has thus
    /// lost their key. Other members and the relay's counts can then close it.
    pub(super) fn widen_gaps_of_lost_keys(&mut self, context: &mut Context, peers: &Peers) -> Result<()> {
        for gap in context.store.gaps().load_all()?.into_iter().filter(|gap| gap.cause == GapCause::Undecryptable) {
            let (account_id, Some(device_index)) = (gap.account_id, gap.device_index) else { continue };
            let list = context.directory.load_list(&context.store, account_id)?;
            let answer = gap.find_answer(peers, DeviceAddress { account_id, device_index });
            if (answer.is_some_and(|peer| peer.reported_gaps.is_restored)
                || list.find_device(device_index).is_some_and(|device| device.revoked))
                && !gap.has_complete_answer(peers, context.account_id())
            {
                let account_gap = GapRow::new(account_id, GapCause::Expiry, start_gap(context, GapCause::Expiry)?);
                self.open_gap(context, GapRow { caught_up_version: 0, ..account_gap })?;
                self.close_gap(context, gap)?;
            }
        }
        Ok(())
    }

    /// Takes note of changes of `conversation_ids`, which may have revealed a hole or a correspondent.
    pub(in crate::device) fn record_changes(
        &mut self,
        context: &mut Context,
        conversation_ids: &BTreeSet<ConversationId>,
    ) -> Result<()> {
        self.changed_conversations.extend(conversation_ids);
        if context.progress.unknown_senders_at > 0 {
            // Its earlier operations may be lost. Those of a group leave a hole, or `late_groups` finds them.
            self.extend_gap_to_members(context, conversation_ids.iter().copied().filter(|id| !id.is_group()))?;
        }
        Ok(())
    }

    /// Exempts a group that this device has just created from the gaps that precede its upload.
    pub(in crate::device) fn record_new_group(&self, context: &mut Context, id: ConversationId) -> Result<()> {
        context.store.group_checks().add_unpublished(id)
    }

    /// Ends that exemption, because the relay may have the creation of the group `id` from now on.
    pub(in crate::device) fn record_published_group(&self, context: &mut Context, id: ConversationId) -> Result<()> {
        if context.store.group_checks().is_unpublished(id)? { end_exemption(context, id) } else { Ok(()) }
    }

    /// Records that operations of any author may be missing.
    pub(super) fn open_unbounded_gap(&mut self, context: &mut Context, cause: GapCause) -> Result<()> {
        let own_gap = &mut context.progress.own_gap;
        (own_gap.is_unbounded, own_gap.asks_correspondents) = (true, true);
        context.store.sync_peers().void_awaited_answers(None)?;
        let gap = GapRow { is_unbounded: true, ..GapRow::new(context.account_id(), cause, start_gap(context, cause)?) };
        if cause == GapCause::RelayLoss {
            context.progress.unknown_senders_at = gap.opened_at;
        }
        self.open_gap(context, gap)?;
        let mut account_ids = context.store.gaps().list_correspondents()?;
        account_ids.extend(context.history.run(&context.store, |history| history.list_correspondents())?);
        self.extend_unbounded_gap(context, account_ids)
    }

    /// Records that the device lacks what was lost from unknown senders, as another device of the account does.
    pub(super) fn inherit_unknown_senders(&mut self, context: &mut Context, opened_at: u64) {
        if context.progress.unknown_senders_at == 0 {
            context.progress.unknown_senders_at = opened_at;
            context.invalidate_recovery_record();
            context.report_gap_change();
        }
    }

    /// Opens a gap for each of `account_ids` that has not supplied the latest gap of unknown authors, if there is one.
    pub(super) fn extend_unbounded_gap(
        &mut self,
        context: &mut Context,
        account_ids: impl IntoIterator<Item = AccountId>,
    ) -> Result<()> {
        let Some(gap) = find_unbounded_gap(context)? else { return Ok(()) };
        let own_account_id = context.account_id();
        for account_id in account_ids.into_iter().filter(|&id| id != own_account_id) {
            self.open_gap(context, GapRow { is_unbounded: true, ..GapRow::new(account_id, gap.cause, gap.opened_at) })?;
        }
        Ok(())
    }

    /// Calls [`Self::extend_unbounded_gap`] with the possible authors in `conversation_ids`.
    pub(super) fn extend_gap_to_members(
        &mut self,
        context: &mut Context,
        conversation_ids: impl IntoIterator<Item = ConversationId>,
    ) -> Result<()> {
        for id in conversation_ids {
            let account_ids = context.history.run(&context.store, |history| history.list_authors(id))?;
            self.extend_unbounded_gap(context, account_ids)?;
        }
        Ok(())
    }

    /// Opens a gap for envelopes that the mailbox has not delivered, which may include pages of an answer.
    pub(super) fn open_mailbox_gap(&mut self, context: &mut Context, gap: GapRow) -> Result<()> {
        context.store.sync_peers().void_awaited_answers(Some(gap.account_id))?;
        self.open_gap(context, gap)
    }

    /// Opens a gap, or extends an open one, for which earlier answers then no longer count.
    pub(super) fn open_gap(&mut self, context: &mut Context, gap: GapRow) -> Result<()> {
        if context.store.gaps().insert(gap)? {
            if gap.account_id == context.account_id() && gap.device_index.is_none() {
                let own_gap = &mut context.progress.own_gap;
                (own_gap.has_shared_operations, own_gap.has_read_record) = (false, false);
            }
            // The account may have started a conversation that no device of this one knows.
            context.invalidate_recovery_record();
            context.report_gap_change();
            self.must_review = true;
        }
        Ok(())
    }

    pub(super) fn close_gap(&mut self, context: &mut Context, gap: GapRow) -> Result<()> {
        if !context.store.gaps().delete(gap)? {
            return Ok(());
        }
        let is_own = gap.account_id == context.account_id() && gap.device_index.is_none();
        if is_own && context.progress.own_gap.is_unbounded {
            context.progress.recovered_at = advance_sync_clock(context);
        }
        match gap.device_index {
            _ if is_own => context.progress.own_gap = OwnGap::default(),
            None => context.store.gaps().add_correspondent(gap.account_id, gap.opened_at)?,
            Some(device_index) if gap.cause == GapCause::Undecryptable => {
                context
                    .store
                    .undecryptable()
                    .delete_sender(DeviceAddress { account_id: gap.account_id, device_index })?;
            }
            Some(_) => {}
        }
        context.report_gap_change();
        // A repetition of conversation state may wait for it.
        context.has_more_work = true;
        // An exchange with all requesters after every gap would multiply the traffic by the number of gaps.
        if is_own || !context.store.gaps().has_repairable()? {
            self.repeat_incomplete_answers(context)
        } else if gap.device_index.is_none() {
            self.repeat_answers_to_authors(context, gap)
        } else {
            Ok(())
        }
    }
}

/// Returns the `opened_at` of a new gap. It concerns the own groups that other devices may know by now.
pub(super) fn start_gap(context: &mut Context, cause: GapCause) -> Result<u64> {
    let own_account_id = context.account_id();
    for id in context.store.group_checks().list_unpublished()? {
        // Another copy or incarnation may have uploaded a creation that is pending now.
        if matches!(cause, GapCause::Restore | GapCause::RelayLoss)
            || !context
                .history
                .run(&context.store, |history| history.get_version_vector(id, own_account_id))?
                .is_empty()
        {
            end_exemption(context, id)?;
        }
    }
    Ok(advance_sync_clock(context))
}

fn end_exemption(context: &mut Context, id: ConversationId) -> Result<()> {
    let complete_at = advance_sync_clock(context);
    context.store.group_checks().save(id, complete_at)
}

/// Returns the latest gap whose authors are not all known. That of a loss on the relay never ends.
fn find_unbounded_gap(context: &Context) -> Result<Option<GapRow>> {
    let lost_at = context.progress.unknown_senders_at;
    let loss = (lost_at > 0).then(|| GapRow::new(context.account_id(), GapCause::RelayLoss, lost_at));
    Ok(loss.into_iter().chain(context.store.gaps().find_latest_unbounded()?).max_by_key(|gap| gap.opened_at))
}
