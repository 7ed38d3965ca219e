//! An answer names the dots that it lacks because of damaged headers. They become holes on the requester, whose gaps
//! the answer then closes like any other.

use prost::Message;
use ruvo_history::{ConversationId, Lane, MAX_OPERATION_BYTES, Stream, VersionVector};
use ruvo_protocol::{AccountId, DeviceAddress};

use super::holes::update_holes;
use crate::Result;
use crate::device::context::Context;
use crate::device::gap_state::GapView;
use crate::wire::{DamagedConversation, SyncComplete};

/// Adds this device's damaged dots to `complete`. If `reads_damage` is false or they do not fit, it reports instead
/// that any operation may be missing.
pub(super) fn report_damage(
    context: &mut Context,
    requester: AccountId,
    reads_damage: bool,
    complete: &mut SyncComplete,
) -> Result<()> {
    let (own_account_id, shared_ids) = (context.account_id(), context.list_shared_conversations(requester)?);
    context.history.run(&context.store, |history| {
        for id in shared_ids {
            let mut dots = history.list_damaged_dots(id)?;
            dots.retain_streams(|stream| is_reportable(stream, requester, own_account_id));
            if dots.is_empty() {
                continue;
            }
            let mut account_ids = history.list_members(id)?.into_iter().map(|member| member.account_id);
            let direct_peer = account_ids.find(|&peer| id == ConversationId::derive_direct(requester, peer));
            complete.damaged_conversations.push(DamagedConversation {
                conversation_id: id.to_bytes(),
                dots: dots.encode(),
                direct_peer: direct_peer.map(AccountId::to_bytes).unwrap_or_default(),
            });
        }
        Ok(())
    })?;
    if !complete.damaged_conversations.is_empty() && (!reads_damage || complete.encoded_len() > MAX_OPERATION_BYTES) {
        complete.damaged_conversations.clear();
        let gaps = complete.gaps.get_or_insert_default();
        (gaps.is_unbounded, gaps.is_restored) = (true, true);
    }
    Ok(())
}

/// Stores the damaged dots in an answer of `peer`. Call it before that answer closes gaps.
pub(super) fn record_reported_damage(
    context: &mut Context,
    peer: DeviceAddress,
    conversations: Vec<DamagedConversation>,
) -> Result<()> {
    if conversations.is_empty() {
        return Ok(());
    }
    let (own_account_id, view) = (context.account_id(), GapView::load(context)?);
    for conversation in conversations {
        let Some((id, direct_peer, mut dots)) = parse_conversation(conversation, own_account_id) else {
            context.report_invalid_envelope(peer, "damaged_conversations has an invalid entry");
            continue;
        };
        dots.retain_streams(|stream| is_reportable(stream, own_account_id, peer.account_id));
        context.history.run(&context.store, |history| {
            // A group's operation may be for other accounts, and it is if no gap can have hidden it.
            let may_be_addressed = !id.is_group() || view.affects_conversation(history, id)?;
            dots.retain_streams(|stream| may_be_addressed || stream.lane == Lane::Private);
            if history.is_shared(id, peer.account_id)? {
                history.add_reported_dots(id, direct_peer, &dots)?;
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// Handles an answer to the request of `requested_at` that has supplied all operations of the group `id` that were
/// addressed to this account. The dots that were reported before it and are still missing were for other accounts.
pub(super) fn omit_reported_dots(context: &mut Context, id: ConversationId, requested_at: u64) -> Result<()> {
    for row in update_holes(context, id)?.into_iter().filter(|row| row.opened_at < requested_at) {
        context.history.run(&context.store, |history| history.omit_reported_dots(id, row.hole.account_id))?;
    }
    Ok(())
}

/// Whether an answer reports the damage in `stream`. That of another account closes no gap in a third one's operations.
fn is_reportable(stream: Stream, requester: AccountId, responder: AccountId) -> bool {
    requester == responder
        || (stream.lane != Lane::Private && [requester, responder].contains(&stream.device.account_id))
}

/// Returns the fields of `conversation`, or `None` if one is invalid.
fn parse_conversation(
    conversation: DamagedConversation,
    own_account_id: AccountId,
) -> Option<(ConversationId, Option<AccountId>, VersionVector)> {
    let id = ConversationId::try_from(&conversation.conversation_id[..]).ok()?;
    let direct_peer = AccountId::try_from(&conversation.direct_peer[..]).ok();
    let is_valid = direct_peer.map_or(id.is_group(), |peer| id == ConversationId::derive_direct(own_account_id, peer));
    is_valid.then_some((id, direct_peer, VersionVector::decode(conversation.dots).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::device::tests::ScriptedDevice;

    #[test]
    fn damage_is_an_unbounded_gap_for_version_0_1_and_above_the_size_limit() {
        for (reads_damage, dot_count, names_dots) in [(true, 1_000, true), (false, 1, false), (true, 40_000, false)] {
            let mut scripted = ScriptedDevice::new();
            let (id, context) = (scripted.conversation_id, &mut scripted.device.context);
            let (account_id, mut dots) = (context.account_id(), VersionVector::default());
            let stream = Stream { device: context.address(), incarnation: 7, lane: Lane::Message };
            dots.insert(stream, (1..=dot_count).map(|index| 2 * index..=2 * index).collect());
            context
                .history
                .run(&context.store, |history| history.add_reported_dots(id, Some(account_id), &dots))
                .unwrap();

            let mut complete = SyncComplete::default();
            report_damage(context, account_id, reads_damage, &mut complete).unwrap();
            let reported = complete.damaged_conversations.pop().and_then(|it| parse_conversation(it, account_id));
            assert_eq!(reported, names_dots.then_some((id, Some(account_id), dots)));
            assert_eq!(complete.gaps.is_some_and(|gaps| gaps.is_unbounded && gaps.is_restored), !names_dots);
        }
    }
}
