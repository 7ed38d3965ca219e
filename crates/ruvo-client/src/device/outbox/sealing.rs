//! Seals one operation, and encrypts it for each of its audiences.

use std::sync::Arc;

use ruvo_history::{
    ConversationId, Lane, MAX_OPERATION_BYTES, OperationHandle, Recipients, Sealed, SyncFilter, SyncRequest,
    VersionVector,
};
use ruvo_protocol::AccountId;

use super::key_distribution::{PreparedAudience, prepare_audience, send_operations};
use crate::Result;
use crate::device::context::Context;
use crate::device::uplink::Uplink;

/// Returns the sequence of the operation's send, or `None` if it must wait. `audience` carries the loaded session
/// from one operation to the next.
pub fn upload_operation(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    audience: &mut Option<PreparedAudience>,
    handle: OperationHandle,
) -> Result<Option<u64>> {
    let Recipients { readers, withheld_accounts, added_accounts } =
        context.history.run(&context.store, |history| history.list_recipients(handle))?;
    let (withheld_accounts, added_accounts): (Arc<[_]>, Arc<[_]>) = (withheld_accounts.into(), added_accounts.into());
    // It stays pending while it waits, so that a removal in the meantime still applies to it.
    for account_ids in [&withheld_accounts, &added_accounts, &readers] {
        if !account_ids.is_empty() && select_audience(context, uplink, audience, account_ids)?.is_none() {
            return Ok(None);
        }
    }
    let Sealed { operation, .. } = context.history.run(&context.store, |history| {
        history.seal(handle, context.relay_time_ms, |text| context.identity.sign_text(text))
    })?;
    if !withheld_accounts.is_empty() {
        let Some(audience) = select_audience(context, uplink, audience, &withheld_accounts)? else { return Ok(None) };
        send_operations(context, uplink, audience, &[operation.strip_content()])?;
    }
    let conversation_id = operation.header.payload.conversation_id;
    if !added_accounts.is_empty()
        && !upload_control_operations(context, uplink, audience, conversation_id, added_accounts)?
    {
        return Ok(None);
    }
    let Some(audience) = select_audience(context, uplink, audience, &readers)? else { return Ok(None) };
    context.progress.incarnation.shared_operation_count += u64::from(operation.header.payload.lane != Lane::Private);
    send_operations(context, uplink, audience, &[operation]).map(Some)
}

/// Sends new members the group's membership operations and state. Returns false if it must wait.
fn upload_control_operations(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    audience: &mut Option<PreparedAudience>,
    conversation_id: ConversationId,
    added_accounts: Arc<[AccountId]>,
) -> Result<bool> {
    let Some(audience) = select_audience(context, uplink, audience, &added_accounts)? else { return Ok(false) };
    let known = VersionVector::default();
    let request =
        SyncRequest { conversation_id, account_id: added_accounts[0], known: &known, filter: SyncFilter::Control };
    let mut cursor = None;
    loop {
        let page = context
            .history
            .run(&context.store, |history| history.read_missing_operations(&request, cursor, MAX_OPERATION_BYTES))?;
        if !page.operations.is_empty() {
            send_operations(context, uplink, audience, &page.operations)?;
        }
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok(true);
        }
    }
}

fn select_audience<'a>(
    context: &mut Context,
    uplink: &mut Uplink<'_>,
    audience: &'a mut Option<PreparedAudience>,
    account_ids: &Arc<[AccountId]>,
) -> Result<Option<&'a mut PreparedAudience>> {
    if audience.as_ref().is_none_or(|audience| audience.account_ids != *account_ids || audience.megolm.is_exhausted()) {
        release_audience(context, audience)?;
        *audience = prepare_audience(context, uplink, Arc::clone(account_ids))?;
    }
    Ok(audience.as_mut())
}

pub fn release_audience(context: &Context, audience: &mut Option<PreparedAudience>) -> Result<()> {
    audience.take().map_or(Ok(()), |audience| audience.megolm.save(&context.store))
}
