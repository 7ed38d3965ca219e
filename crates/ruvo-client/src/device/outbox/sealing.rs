//! Seals one operation, and encrypts it for each of its audiences.

use std::sync::Arc;

use ruvo_history::{
    Action, ConversationId, Lane, MAX_OPERATION_BYTES, Recipients, Sealed, SyncFilter, SyncRequest, VersionVector,
};
use ruvo_protocol::AccountId;

use super::key_distribution::PreparedAudience;
use super::key_waits::{AwaitedAccounts, KeyWaits};
use crate::Result;
use crate::device::context::Context;
use crate::device::failures::{FailureReason, record_undone_operation};
use crate::device::key_cutoffs::lists_any_header;
use crate::device::sync::list_cutoff_parts;
use crate::device::uplink::Uplink;
use crate::store::tables::outbox::{OutboxEntry, Prerequisite};

/// Carries the loaded Megolm session from one operation to the next. Call [`Self::finish`] before the commit.
#[derive(Default)]
pub struct Sealer {
    audience: Option<PreparedAudience>,
}

impl Sealer {
    /// Requests the missing device lists and prekeys of `recipients`, and returns the accounts that lack them.
    pub fn prepare(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        key_waits: &KeyWaits,
        entry: &OutboxEntry,
        recipients: &Recipients,
    ) -> Result<AwaitedAccounts> {
        let mut awaited_accounts = AwaitedAccounts::new();
        for account_ids in [&recipients.withheld_accounts, &recipients.added_accounts] {
            if !account_ids.is_empty() {
                let audience = self.select_audience(context, uplink, key_waits, &account_ids[..].into(), None)?;
                awaited_accounts.extend(audience.awaited_accounts());
            }
        }
        let audience =
            self.select_audience(context, uplink, key_waits, &recipients.readers, find_shared_group(entry))?;
        awaited_accounts.extend(audience.awaited_accounts());
        Ok(awaited_accounts)
    }

    /// Seals and sends the operation of `entry`. The accounts that [`Self::prepare`] returned get its keys later.
    pub fn send(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        key_waits: &KeyWaits,
        entry: &OutboxEntry,
        Recipients { readers, withheld_accounts, added_accounts, .. }: Recipients,
    ) -> Result<()> {
        let Sealed { operation, is_undone, .. } = context.history.run(&context.store, |history| {
            history.seal(entry.handle, context.relay_time_ms, |text| context.identity.sign_text(text))
        })?;
        if is_undone {
            record_undone_operation(context, entry.handle, FailureReason::Damaged)?;
        }
        if !withheld_accounts.is_empty() {
            let audience = self.select_audience(context, uplink, key_waits, &withheld_accounts.into(), None)?;
            audience.send_operations(context, uplink, &[operation.strip_content()])?;
        }
        if !added_accounts.is_empty() {
            let audience = self.select_audience(context, uplink, key_waits, &added_accounts[..].into(), None)?;
            send_control_operations(context, uplink, audience, entry.conversation_id, &added_accounts)?;
        }
        let audience = self.select_audience(context, uplink, key_waits, &readers, find_shared_group(entry))?;
        let is_shared = operation.header.payload.lane != Lane::Private;
        context.progress.incarnation.shared_operation_count += u64::from(is_shared);
        let send_sequence = audience.send_operations(context, uplink, &[operation])?;
        context.store.outbox().mark_sent(entry.position, send_sequence)
    }

    pub fn finish(&mut self, context: &Context) -> Result<()> {
        self.audience.take().map_or(Ok(()), |audience| audience.save(&context.store))
    }

    fn select_audience(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        key_waits: &KeyWaits,
        account_ids: &Arc<[AccountId]>,
        group_id: Option<ConversationId>,
    ) -> Result<&mut PreparedAudience> {
        let audience = match self.audience.take_if(|audience| audience.can_encrypt_for(account_ids, group_id)) {
            Some(audience) => audience,
            None => {
                self.finish(context)?;
                PreparedAudience::new(context, uplink, key_waits, Arc::clone(account_ids), group_id)?
            }
        };
        Ok(self.audience.insert(audience))
    }
}

/// Returns the group of `entry`, unless its operation is in the private lane.
fn find_shared_group(entry: &OutboxEntry) -> Option<ConversationId> {
    Some(entry.conversation_id).filter(|id| id.is_group() && entry.prerequisite != Prerequisite::None)
}

/// Sends the new members `account_ids` the group's membership operations, and the state that all of them may read. The parts of
/// key cutoffs that list those go first, since a member with a gap would wait for them. Each is uploaded once for all accounts.
fn send_control_operations(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    audience: &mut PreparedAudience,
    conversation_id: ConversationId,
    account_ids: &[AccountId],
) -> Result<()> {
    let (known, account_id) = (VersionVector::default(), account_ids[0]);
    let request = SyncRequest { conversation_id, account_id, known: &known, filter: SyncFilter::Control };
    let (mut cursor, mut peers) = (None, Vec::new());
    for &account_id in account_ids {
        let list = context.directory.load_list(&context.store, account_id)?;
        peers.extend(context.list_peers(&list));
    }
    let mut part_ids = list_cutoff_parts(context, [conversation_id])?;
    loop {
        let page = context.history.run(&context.store, |history| {
            let mut page = history.read_missing_operations(&request, cursor, MAX_OPERATION_BYTES)?;
            // A former member may read its own overwritten writes.
            for operation in std::mem::take(&mut page.operations) {
                if history.may_all_read_control(&operation.header, account_ids)? {
                    page.operations.push(operation);
                }
            }
            Ok(page)
        })?;
        if !page.operations.is_empty() {
            uplink.supply_abandoned_lists(context, &peers, &page.operations)?;
            // A group's ID authenticates its creation.
            let headers = page.operations.iter().map(|operation| &*operation.header);
            let headers = headers.filter(|header| !matches!(header.payload.action, Action::CreateGroup { .. }));
            for part_id in part_ids.clone() {
                let part = context.store.key_cutoffs().find_part(part_id)?;
                if let Some(part) = part.filter(|part| lists_any_header(part, headers.clone())) {
                    audience.send_cutoff(context, uplink, part)?;
                    part_ids.remove(&part_id);
                }
            }
            audience.send_operations(context, uplink, &page.operations)?;
        }
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok(());
        }
    }
}
