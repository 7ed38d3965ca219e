//! Bounds the wait for a promised cutoff that may never arrive, because its device is lost or has left the group.

use ruvo_protocol::AccountId;
use serde::{Deserialize, Serialize};

use super::{ANSWER_TIMEOUT_MS, compute_past_time};
use crate::Result;
use crate::device::context::Context;

const STATE_NAME: &str = "cutoff_waits";

/// There is one per account. A later version of its device list starts another.
#[derive(Serialize, Deserialize)]
struct CutoffWait {
    account_id: AccountId,
    list_version: u32,
    /// The reading of the sync clock at the first postponed operation.
    started_at: u64,
}

/// Returns whether the wait for the cutoffs of `account_id` has lasted for `ANSWER_TIMEOUT_MS`, or `None` before its start.
pub fn has_wait_timed_out(context: &mut Context, account_id: AccountId) -> Result<Option<bool>> {
    let list_version = context.directory.load_list(&context.store, account_id)?.version();
    let wait =
        load_waits(context)?.into_iter().find(|it| (it.account_id, it.list_version) == (account_id, list_version));
    Ok(wait.map(|wait| wait.started_at <= compute_past_time(context, ANSWER_TIMEOUT_MS)))
}

/// Starts the wait for the cutoffs of `account_id`, unless it has started.
pub fn start_wait(context: &mut Context, account_id: AccountId) -> Result<()> {
    if has_wait_timed_out(context, account_id)?.is_some() {
        return Ok(());
    }
    let (mut waits, list) = (load_waits(context)?, context.directory.load_list(&context.store, account_id)?);
    waits.retain(|wait| wait.account_id != account_id);
    waits.push(CutoffWait { account_id, list_version: list.version(), started_at: compute_past_time(context, 0) });
    context.store.save_state(STATE_NAME, &waits)
}

fn load_waits(context: &Context) -> Result<Vec<CutoffWait>> {
    Ok(context.store.load_state(STATE_NAME)?.unwrap_or_default())
}
