//! Passes on the dots of the overwritten state that a pruning has erased, which would otherwise be holes for good.

use ruvo_history::{ConversationId, History, HistoryError, Lane, VersionVector};
use ruvo_protocol::{AccountId, DeviceAddress};

use crate::Result;
use crate::device::context::Context;
use crate::wire::{ErasedWrites, OperationBatch};

/// Returns what follows the operations of the conversation `id` for a device of `account_id` that has the dots `known`.
pub fn build_erasure_batches(
    context: &mut Context,
    id: ConversationId,
    account_id: AccountId,
    known: &VersionVector,
) -> Result<Vec<OperationBatch>> {
    let is_own = account_id == context.account_id();
    let parts = context.history.run(&context.store, |history| history.split_erased_writes(id, known, is_own))?;
    let build_batch = |dots: VersionVector| OperationBatch {
        erased_writes: Some(ErasedWrites { conversation_id: id.to_bytes(), dots: dots.encode() }),
        ..OperationBatch::default()
    };
    Ok(parts.into_iter().map(build_batch).collect())
}

/// Stores the dots about which `peer` is believed. Those of a former member's answer count only in its own streams.
pub fn store_erased_writes(context: &mut Context, peer: DeviceAddress, writes: ErasedWrites) -> Result<()> {
    let (Ok(id), Ok(mut dots)) =
        (ConversationId::try_from(&writes.conversation_id[..]), VersionVector::decode(writes.dots))
    else {
        context.report_invalid_envelope(peer, "erased_writes is malformed");
        return Ok(());
    };
    let is_own = peer.account_id == context.account_id();
    context.history.run(&context.store, |history| {
        let (is_shared, is_member) =
            (history.is_shared(id, peer.account_id)?, has_member(history, id, peer.account_id)?);
        dots.retain_streams(|stream| {
            is_own
                || (stream.lane != Lane::Private
                    && (is_member || (is_shared && stream.device.account_id == peer.account_id)))
        });
        history.add_erased_writes(id, &dots)
    })
}

fn has_member(history: &mut History<'_>, id: ConversationId, account_id: AccountId) -> Result<bool, HistoryError> {
    Ok(history.list_known_members(id)?.iter().any(|member| member.account_id == account_id))
}
