//! What the rules for logged groups share during one step.

use ruvo_history::{ConversationId, History, HistoryError};
use ruvo_protocol::GroupAuthor;
use ruvo_protocol::wire::GroupChange;
use web_time::{Duration, Instant};

use super::mailbox_checks::MailboxChecks;
use crate::Result;
use crate::device::context::Context;
use crate::device::group_logs::{GroupLogs, find_log_id};
use crate::device::sync::HistorySync;
use crate::device::uplink::Uplink;
use crate::directory::load_entries;

/// How long an operation waits for entries or a head that the relay has lost, while the device is logged in. It then fails,
/// because it delays the operations of all other conversations. An intent then continues the relay's log.
pub(super) const LOG_TIMEOUT: Duration = Duration::from_secs(20);

/// The components that one step uses.
pub struct GroupStep<'a, 'session> {
    pub context: &'a mut Context,
    pub uplink: &'a mut Uplink<'session>,
    pub sync: &'a mut HistorySync,
    pub logs: &'a mut GroupLogs,
    pub mailbox_checks: &'a mut MailboxChecks,
    pub now: Instant,
}

/// Signs and sends the change of the group `id` that `prepare` builds from this device and the relay's time.
pub fn append_change(
    step: &mut GroupStep<'_, '_>,
    id: ConversationId,
    prepare: impl FnOnce(&mut History<'_>, GroupAuthor<'_>, u64) -> Result<GroupChange, HistoryError>,
) -> Result<()> {
    let (log_id, time_ms) = (find_log_id(step.context, id)?, step.context.relay_time_ms);
    step.sync.record_published_group(step.context, id)?;
    let change = run_as_author(step.context, |history, author| prepare(history, author, time_ms))?;
    let entry = change.sign(|text| step.context.identity.sign_text(text));
    step.logs.append_entry(step.context, step.uplink, log_id, entry)
}

/// Calls the history with this device as the author of an entry.
pub fn run_as_author<T>(
    context: &mut Context,
    call: impl FnOnce(&mut History<'_>, GroupAuthor<'_>) -> Result<T, HistoryError>,
) -> Result<T> {
    let device_list_entries = &load_entries(&context.store, context.account_id())?;
    let signing_key = context.identity.public_keys().signing_key;
    let author = GroupAuthor { device: context.address(), signing_key, device_list_entries };
    context.history.run(&context.store, |history| call(history, author))
}
