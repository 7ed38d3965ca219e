//! The daily comparison of the history between the devices of one account.
//!
//! Each device sends one hash of all conversations to the others. They share its shard, so at that envelope they have applied
//! what it had. An operation in flight can still make the hashes differ, so the first difference only causes a reply with
//! the other hash. A second one starts the sync exchange, which finds and repairs the conversation.

use std::collections::BTreeSet;

use ruvo_protocol::DeviceAddress;
use sha2::{Digest, Sha256};

use super::cutoffs::encode_known_cutoffs;
use super::{HistorySync, RETRY_INTERVAL_MS};
use crate::Result;
use crate::device::context::Context;
use crate::device::gap_state::compute_past_time;
use crate::device::uplink::Uplink;
use crate::wire::{HistoryDigest, device_message};

impl HistorySync {
    /// Makes the next sync compare the history with that of the account's other devices.
    pub(in crate::device) fn schedule_audit(&mut self, context: &mut Context) {
        self.next_review_at = None;
        context.progress.audited_at = Some(0);
    }

    /// Sends the hashes that are due.
    pub(super) fn upload_digests(&mut self, context: &mut Context, uplink: &mut Uplink<'_>) -> Result<()> {
        let now = compute_past_time(context, 0);
        let is_due = *context.progress.audited_at.get_or_insert(now) < compute_past_time(context, RETRY_INTERVAL_MS);
        if !is_due && context.progress.digest_reply_indexes.is_empty() || !uplink.has_sync_capacity() {
            return Ok(());
        }
        let Some(mut devices) = uplink.prepare_account(context, context.account_id())? else { return Ok(()) };
        let reply_indexes: BTreeSet<_> = std::mem::take(&mut context.progress.digest_reply_indexes);
        if is_due {
            context.progress.audited_at = Some(now);
        } else {
            devices.retain(|device| reply_indexes.contains(&device.device_index.0));
        }
        // A device of version 0.2.0 ignores the hash, and the account may have one until the relay's upgrade is finalized.
        if !context.progress.has_group_logs {
            return self.start_audit_exchanges(context, &devices);
        }
        if devices.is_empty() {
            return Ok(());
        }
        let digest =
            HistoryDigest { hash: compute_hash(context)?.to_vec().into(), is_reply: !reply_indexes.is_empty() };
        uplink.send_header_message(context, &devices, device_message::Kind::HistoryDigest(digest))
    }

    pub(in crate::device) fn handle_history_digest(
        &mut self,
        context: &mut Context,
        peer: DeviceAddress,
        digest: &HistoryDigest,
    ) -> Result<()> {
        if peer.account_id != context.account_id() || digest.hash == compute_hash(context)?[..] {
            Ok(())
        } else if digest.is_reply {
            self.start_audit_exchanges(context, &[peer])
        } else {
            context.progress.digest_reply_indexes.insert(peer.device_index.0);
            Ok(())
        }
    }

    fn start_audit_exchanges(&mut self, context: &mut Context, devices: &[DeviceAddress]) -> Result<()> {
        let mut peers = context.store.sync_peers().load(context.account_id())?;
        self.start_idle_exchanges(context, &mut peers, devices, u64::MAX)
    }
}

/// Hashes what a sync request to an own device would describe. It ignores pending operations.
fn compute_hash(context: &mut Context) -> Result<[u8; 32]> {
    let (own_address, mut hasher) = (context.address(), Sha256::new());
    context.history.run(&context.store, |history| {
        for id in history.list_conversation_ids()? {
            let mut vector = history.get_version_vector(id, own_address.account_id)?;
            vector.merge(&history.list_erased_writes(id)?);
            if !vector.is_empty() {
                hasher.update(history.compute_digest(id)?.0);
                hasher.update(Sha256::digest(vector.encode()));
            }
        }
        Ok(())
    })?;
    hasher.update(encode_known_cutoffs(context, own_address)?);
    Ok(hasher.finalize().into())
}
