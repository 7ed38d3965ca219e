//! Withholds the receipts of requests, and gives the relay the account's mutes. `docs/consent.md` has the rules.

use std::collections::BTreeSet;

use ruvo_history::{ConversationId, HistoryError};
use ruvo_protocol::AccountId;
use ruvo_protocol::limits::MAX_MUTE_COUNT;
use ruvo_protocol::wire::{Mute, SetMutes, request};

use super::context::Context;
use super::group_logs::find_log_id;
use super::uplink::{Purpose, Uplink};
use crate::Result;

/// The upload of the due mutes in one session.
#[derive(Default, PartialEq)]
pub enum MuteUpload {
    #[default]
    Due,
    Unanswered,
    Complete,
}

impl MuteUpload {
    /// Stores the new mutes of the conversations `ids`. Every device uploads them, since their author's may have an earlier version.
    pub fn record_changes(&mut self, context: &mut Context, ids: &BTreeSet<ConversationId>) -> Result<()> {
        for &id in ids {
            let Some((is_muted, timestamp)) = context.history.run(&context.store, |it| it.find_mute(id))? else {
                continue;
            };
            let peer = context.history.run(&context.store, |it| it.get_conversation(id))?.direct_peer;
            let source_id = if let Some(peer) = peer { peer.0 } else { find_log_id(context, id)?.0 };
            context.store.consent().save_mute(id, source_id, is_muted, timestamp)?;
            if *self == Self::Complete {
                (*self, context.has_more_work) = (Self::Due, true);
            }
        }
        Ok(())
    }

    pub fn send_request(&mut self, context: &Context, uplink: &mut Uplink<'_>) -> Result<()> {
        // The same feature version has mutes.
        if *self != Self::Due || !context.progress.has_group_logs {
            return Ok(());
        }
        let mutes = context.store.consent().list_due_mutes()?;
        *self = if mutes.is_empty() { Self::Complete } else { Self::Unanswered };
        if !mutes.is_empty() {
            uplink.send_request(request::Kind::SetMutes(SetMutes { mutes: mutes.clone() }), Purpose::Mutes(mutes));
            uplink.require_durability();
        }
        Ok(())
    }

    pub fn handle_response(&mut self, context: &Context, mutes: &[Mute]) -> Result<()> {
        *self = Self::Due;
        mutes.iter().try_for_each(|mute| context.store.consent().confirm_mute(mute))
    }
}

/// Fails if the account mutes more conversations than the relay keeps.
pub fn check_mute_count(context: &Context) -> Result<()> {
    match context.store.consent().count_muted_sources()? + 1 {
        ..=MAX_MUTE_COUNT => Ok(()),
        value => {
            Err(HistoryError::LimitExceeded { name: "muted conversation count", value, limit: MAX_MUTE_COUNT }.into())
        }
    }
}

/// If the conversation `id` is a request, keeps the receipt for `author` until it is accepted, and returns true.
pub fn withhold_receipt(context: &mut Context, id: ConversationId, author: AccountId) -> Result<bool> {
    let (is_request, inviter) =
        context.history.run(&context.store, |it| Ok((it.is_request(id)?, it.find_inviter(id)?)))?;
    if !is_request || context.store.consent().is_earlier_conversation(id)? {
        return Ok(false);
    }
    let inviter_conversation_id =
        inviter.map_or(id, |inviter| ConversationId::derive_direct(context.account_id(), inviter));
    context.store.consent().withhold_receipt(id, author, inviter_conversation_id).map(|()| true)
}

/// Plans the withheld receipts that the changes of the conversations `ids` have released.
pub fn release_receipts(context: &mut Context, ids: &BTreeSet<ConversationId>) -> Result<()> {
    for &id in ids.iter().filter(|_| context.progress.sends_delivery_receipts) {
        if context.store.consent().has_withheld_receipts(id)?
            && !context.history.run(&context.store, |it| it.is_request(id))?
        {
            for (conversation_id, author) in context.store.consent().take_withheld_receipts(id)? {
                context.store.receipts().insert_due(conversation_id, author)?;
                context.has_more_work = true;
            }
        }
    }
    Ok(())
}
