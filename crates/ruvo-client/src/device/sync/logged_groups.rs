//! What an answer has about a logged group besides its operations: the entries that the relay has lost and cannot take back,
//! and a summary of the registers that no member can supply.

use prost::Message;
use ruvo_history::{
    ConversationId, GroupBranch, MAX_OPERATION_BYTES, Position, RegisterSummary, StateSummary, SyncFilter,
    VersionVector,
};
use ruvo_protocol::wire::{GroupEntry, GroupPosition};
use ruvo_protocol::{AccountId, DeviceAddress};

use super::HistorySync;
use crate::Result;
use crate::device::context::Context;
use crate::device::drafts::start_import;
use crate::device::group_logs::has_log;
use crate::device::uplink::Uplink;
use crate::wire::group_state_keys::Register;
use crate::wire::{self, ConversationVersion, GroupStateKeys, OperationBatch, SyncRequest};

/// Leaves room for the other fields of a `GroupBranch`.
const MAX_PART_BYTES: usize = MAX_OPERATION_BYTES - 256;

/// Makes the device compare the logs in which `request` lacks entries with the relay's before it answers, and import the groups
/// for which it needs a log.
pub(super) fn refresh_requested_logs(context: &mut Context, peer: DeviceAddress, request: &SyncRequest) -> Result<()> {
    for version in request.conversations.iter().filter(|it| it.lacks_log_entries || it.needs_import) {
        let Ok(id) = ConversationId::try_from(&version.conversation_id[..]) else { continue };
        if !context.history.run(&context.store, |it| it.is_shared(id, peer.account_id))? {
            continue;
        } else if version.lacks_log_entries && has_log(context, id)? {
            context.history.mark_incomplete_log(id);
        } else if version.needs_import {
            start_import(context, id)?;
        }
    }
    Ok(())
}

/// Sends `peer` the membership operations of the imported group `id`, if `version` asks for them. An account that only an entry
/// has added gets them in no other way.
pub(super) fn supply_membership_operations(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    peer: DeviceAddress,
    id: ConversationId,
    version: &ConversationVersion,
) -> Result<()> {
    let known = version.lacks_membership_operations.then(|| VersionVector::decode(version.version_vector.clone()));
    let Some(Ok(known)) = known else { return Ok(()) };
    let (account_id, filter, mut cursor) = (peer.account_id, SyncFilter::Membership, None);
    let request = ruvo_history::SyncRequest { conversation_id: id, account_id, known: &known, filter };
    loop {
        let page = context
            .history
            .run(&context.store, |it| it.read_missing_operations(&request, cursor, MAX_OPERATION_BYTES))?;
        if !page.operations.is_empty() {
            uplink.supply_operations(context, peer, &page.operations)?;
        }
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok(());
        }
    }
}

impl HistorySync {
    /// Returns the batches that precede the operations of the conversation `id` in the answer to `request` of `account_id`.
    pub(super) fn build_group_batches(
        &self,
        context: &mut Context,
        account_id: AccountId,
        request: &SyncRequest,
        id: ConversationId,
        version: &ConversationVersion,
    ) -> Result<Vec<OperationBatch>> {
        // The answer's operations can name a branch, and the account's own devices must exclude the members that one has removed.
        let needs_branches = version.lacks_log_entries || !request.has_no_gap;
        let mut batches = if needs_branches { build_branch_batches(context, account_id, id)? } else { Vec::new() };
        let version = version.awaited_state_version;
        if version > 0
            && !self.may_lack_state_writes(context, id)?
            && let Some(StateSummary { complete_version, registers }) =
                context.history.run(&context.store, |it| it.summarize_state(id, account_id, version))?
        {
            let encode_register = |RegisterSummary { key, position, value_hash }| Register {
                key,
                position: position.to_bytes().into(),
                value_hash,
            };
            let registers = registers.into_iter().map(encode_register).collect();
            let group_state_keys =
                Some(GroupStateKeys { group_id: id.to_bytes(), version, registers, complete_version });
            let batch = OperationBatch { group_state_keys, ..OperationBatch::default() };
            batches.extend((batch.encoded_len() <= MAX_OPERATION_BYTES).then_some(batch));
        }
        Ok(batches)
    }
}

/// Returns what `account_id` may read of the branches of the conversation `id`.
pub fn build_branch_batches(
    context: &mut Context,
    account_id: AccountId,
    id: ConversationId,
) -> Result<Vec<OperationBatch>> {
    let parts = context.history.run(&context.store, |it| it.read_group_branches(id, account_id, MAX_PART_BYTES))?;
    let build_batch = |GroupBranch { base, entries, is_witnessed }| {
        let entries = entries.iter().map(|entry| entry.encode_to_vec().into()).collect();
        let (group_id, base_version, base_hash) = (id.to_bytes(), base.version, base.hash);
        let group_branch = Some(wire::GroupBranch { group_id, base_version, base_hash, entries, is_witnessed });
        OperationBatch { group_branch, ..OperationBatch::default() }
    };
    // Only a modified client signs a larger entry.
    Ok(parts.into_iter().map(build_batch).filter(|batch| batch.encoded_len() <= MAX_OPERATION_BYTES).collect())
}

pub fn verify_state_keys(context: &mut Context, peer: DeviceAddress, keys: GroupStateKeys) -> Result<()> {
    let Ok(id) = ConversationId::try_from(&keys.group_id[..]) else { return Ok(()) };
    let decode_register = |Register { key, position, value_hash }| {
        Some(RegisterSummary { key, position: Position::from_bytes(&position)?, value_hash })
    };
    let Some(registers) = keys.registers.into_iter().map(decode_register).collect() else { return Ok(()) };
    let summary = StateSummary { complete_version: keys.complete_version, registers };
    context.history.run(&context.store, |history| history.verify_state(id, peer.account_id, keys.version, summary))
}

pub fn store_supplied_branch(context: &mut Context, peer: DeviceAddress, branch: wire::GroupBranch) -> Result<()> {
    let Ok(id) = ConversationId::try_from(&branch.group_id[..]) else { return Ok(()) };
    let branch = GroupBranch {
        base: GroupPosition { version: branch.base_version, hash: branch.base_hash },
        entries: branch.entries.into_iter().map_while(|bytes| GroupEntry::decode(bytes).ok()).collect(),
        is_witnessed: branch.is_witnessed && peer.account_id == context.account_id(),
    };
    context.history.run(&context.store, |history| history.store_group_branch(id, &branch))
}
