//! The durable outbox: own operations, from their creation to their acknowledgement.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use prost::Message;
use ruvo_history::{
    ConversationId, Draft, Lane, MAX_OPERATION_BYTES, OperationHandle, OperationId, Recipients, Sealed, SyncFilter,
    SyncRequest, VersionVector,
};
use ruvo_protocol::{AccountId, wire};
use ruvo_session::Session;

use super::Device;
use super::key_distribution::PreparedAudience;
use crate::store::decode_message;
use crate::{Error, Event, Result};

/// The operations that one step encrypts, which bounds how long other callers wait for the device.
const MAX_STEP_OPERATION_COUNT: usize = 256;

/// Identifies what one call added to the outbox.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Receipt {
    /// The conversation, which may be new.
    pub conversation_id: ConversationId,
    /// For a new message, its ID.
    pub operation_id: OperationId,
    /// Positions in the outbox. Empty if the call changed nothing.
    positions: Range<i64>,
}

impl Receipt {
    /// Whether the call changed nothing, such as a read marker without an unread message. An earlier operation with the
    /// same effect may still be pending, so such a receipt is acknowledged once the conversation's earlier ones are.
    pub fn is_empty(&self) -> bool {
        self.positions.is_empty()
    }

    /// Returns a receipt that also covers the operations of `other`, and those submitted between the two.
    #[must_use]
    pub fn merge(self, other: &Self) -> Self {
        let positions = match (self.is_empty(), other.is_empty()) {
            (true, _) => other.positions.clone(),
            (_, true) => self.positions,
            _ => self.positions.start.min(other.positions.start)..self.positions.end.max(other.positions.end),
        };
        Self { positions, ..self }
    }
}

/// Keeps the group operations that were created offline until the mailbox is applied, which may remove a recipient.
#[derive(Default)]
pub struct OutboxHold {
    /// The outbox's last position at the last login.
    last_position: i64,
    /// Whether the last step left such an operation in the outbox.
    pub is_active: bool,
}

/// A row of `outbox`.
struct Entry {
    position: i64,
    handle: OperationHandle,
    conversation_id: ConversationId,
    is_no_op: bool,
}

impl Entry {
    fn read(row: &rusqlite::Row<'_>) -> rusqlite::Result<Self> {
        let (position, handle, conversation_id, is_no_op) = row.try_into()?;
        Ok(Self {
            position,
            handle: OperationHandle(handle),
            conversation_id: ConversationId(conversation_id),
            is_no_op,
        })
    }
}

impl Device {
    /// Applies `drafts` locally and adds them to the outbox, all or none.
    pub fn submit(&mut self, drafts: impl IntoIterator<Item = Draft>, wall_time_ms: u64) -> Result<Vec<Receipt>> {
        self.run_transaction(|device| drafts.into_iter().map(|draft| device.add_draft(draft, wall_time_ms)).collect())
    }

    /// Whether the relay has acknowledged all operations of `receipt`. Fails if it refused one.
    pub fn is_acknowledged(&self, receipt: &Receipt) -> Result<bool> {
        let bounds = [receipt.positions.start, receipt.positions.end];
        let sql = "SELECT error FROM refusals WHERE position >= ? AND position < ? ORDER BY position";
        if let Some(error) = self.store.query_optional(sql, bounds, |row| row.get(0))? {
            return Err(Error::Refused(decode_message("refusal", error)?));
        }
        if receipt.is_empty() {
            let sql = "SELECT NOT EXISTS (SELECT 1 FROM outbox WHERE position < ? AND conversation_id = ?)";
            return self.store.query_value(sql, (receipt.positions.end, receipt.conversation_id.0));
        }
        let sql = "SELECT NOT EXISTS (SELECT 1 FROM outbox WHERE position >= ? AND position < ?)";
        self.store.query_value(sql, bounds)
    }

    /// Returns the number of own operations that are not acknowledged.
    pub fn count_pending_operations(&self) -> Result<u64> {
        self.store.query_value("SELECT count(*) FROM outbox", ())
    }

    /// Returns the first and the last position of the outbox, unless it is empty.
    pub(super) fn find_outbox_bounds(&self) -> Result<Option<(i64, i64)>> {
        let sql = "SELECT position, (SELECT max(position) FROM outbox) FROM outbox ORDER BY position LIMIT 1";
        self.store.query_optional(sql, (), |row| row.try_into())
    }

    /// Returns the last position of the outbox, or 0.
    fn find_outbox_end(&self) -> Result<i64> {
        self.store.query_value("SELECT coalesce(max(position), 0) FROM outbox", ())
    }

    pub(super) fn add_draft(&mut self, draft: Draft, wall_time_ms: u64) -> Result<Receipt> {
        let opens_direct_conversation = matches!(draft, Draft::OpenDirect { .. });
        let created = self.history.run(&self.store, |history| history.create(draft, wall_time_ms, &mut rand::rng()))?;
        for handle in &created.handles {
            let sql = "INSERT INTO outbox (handle, conversation_id) VALUES (?, ?)";
            self.store.execute(sql, (handle.0, created.conversation_id.0))?;
        }
        if opens_direct_conversation {
            self.history.mark_control_operation();
        }
        let end_position = self.find_outbox_end()? + 1;
        let positions = end_position - created.handles.len() as i64..end_position;
        Ok(Receipt { conversation_id: created.conversation_id, operation_id: created.operation_id, positions })
    }

    /// Records that the operations now in the outbox were created without a connection.
    pub(super) fn hold_outbox(&mut self) -> Result<()> {
        self.session_state.outbox_hold.last_position = self.find_outbox_end()?;
        Ok(())
    }

    /// Encrypts operations in creation order. One that waits for another shard delays only its own conversation.
    pub(super) fn upload_outbox(&mut self, session: &mut Session, is_subscribed: bool) -> Result<()> {
        let state = &mut self.session_state;
        let held_position =
            if is_subscribed && !state.inbox.has_caught_up() { state.outbox_hold.last_position } else { 0 };
        state.outbox_hold.is_active = false;
        let mut blocked_conversations = BTreeSet::new();
        let mut audience = None;
        let (mut position, mut encrypted_count) = (0, 0);
        while self.session_state.send_window.has_room_for_operation(session)
            && let Some(entry) = self.find_unsent_entry(position)?
        {
            if encrypted_count == MAX_STEP_OPERATION_COUNT {
                self.session_state.has_more_work = true;
                break;
            }
            position = entry.position;
            if position <= held_position && entry.conversation_id.is_group() {
                self.session_state.outbox_hold.is_active = true;
                blocked_conversations.insert(entry.conversation_id);
            }
            if blocked_conversations.contains(&entry.conversation_id) {
                continue;
            }
            match self.upload_operation(session, &mut audience, entry.handle)? {
                Some(send_sequence) => {
                    self.store
                        .execute("UPDATE outbox SET send_sequence = ? WHERE position = ?", (send_sequence, position))?;
                    encrypted_count += 1;
                }
                None => drop(blocked_conversations.insert(entry.conversation_id)),
            }
        }
        self.release_audience(&mut audience)
    }

    fn find_unsent_entry(&self, after_position: i64) -> Result<Option<Entry>> {
        self.store.query_optional(
            "SELECT position, handle, conversation_id, is_no_op FROM outbox
             WHERE send_sequence IS NULL AND position > ? ORDER BY position LIMIT 1",
            [after_position],
            Entry::read,
        )
    }

    /// Returns the sequence of the operation's send, or `None` if it must wait. `audience` carries the loaded session
    /// from one operation to the next.
    fn upload_operation(
        &mut self,
        session: &mut Session,
        audience: &mut Option<PreparedAudience>,
        handle: OperationHandle,
    ) -> Result<Option<u64>> {
        let Recipients { readers, withheld_accounts, added_accounts } =
            self.history.run(&self.store, |history| history.list_recipients(handle))?;
        let (withheld_accounts, added_accounts): (Arc<[_]>, Arc<[_]>) =
            (withheld_accounts.into(), added_accounts.into());
        // It stays pending while it waits, so that a removal in the meantime still applies to it.
        for account_ids in [&withheld_accounts, &added_accounts, &readers] {
            if !account_ids.is_empty() && self.select_audience(session, audience, account_ids)?.is_none() {
                return Ok(None);
            }
        }
        let Sealed { operation, .. } = self.history.run(&self.store, |history| {
            history.seal(handle, self.relay_time_ms, |text| self.identity.sign_text(text))
        })?;
        if !withheld_accounts.is_empty() {
            let Some(audience) = self.select_audience(session, audience, &withheld_accounts)? else { return Ok(None) };
            self.send_operations(session, audience, &[operation.strip_content()])?;
        }
        let conversation_id = operation.header.payload.conversation_id;
        if !added_accounts.is_empty()
            && !self.upload_control_operations(session, audience, conversation_id, added_accounts)?
        {
            return Ok(None);
        }
        let Some(audience) = self.select_audience(session, audience, &readers)? else { return Ok(None) };
        self.progress.incarnation.shared_operation_count += u64::from(operation.header.payload.lane != Lane::Private);
        self.send_operations(session, audience, &[operation]).map(Some)
    }

    /// Sends new members the group's membership operations and state. Returns false if it must wait.
    fn upload_control_operations(
        &mut self,
        session: &mut Session,
        audience: &mut Option<PreparedAudience>,
        conversation_id: ConversationId,
        added_accounts: Arc<[AccountId]>,
    ) -> Result<bool> {
        let Some(audience) = self.select_audience(session, audience, &added_accounts)? else { return Ok(false) };
        let known = VersionVector::default();
        let request =
            SyncRequest { conversation_id, account_id: added_accounts[0], known: &known, filter: SyncFilter::Control };
        let mut cursor = None;
        loop {
            let page = self
                .history
                .run(&self.store, |history| history.read_missing_operations(&request, cursor, MAX_OPERATION_BYTES))?;
            if !page.operations.is_empty() {
                self.send_operations(session, audience, &page.operations)?;
            }
            cursor = page.next_cursor;
            if cursor.is_none() {
                return Ok(true);
            }
        }
    }

    fn select_audience<'a>(
        &mut self,
        session: &mut Session,
        audience: &'a mut Option<PreparedAudience>,
        account_ids: &Arc<[AccountId]>,
    ) -> Result<Option<&'a mut PreparedAudience>> {
        if audience
            .as_ref()
            .is_none_or(|audience| audience.account_ids != *account_ids || audience.megolm.is_exhausted())
        {
            self.release_audience(audience)?;
            *audience = self.prepare_audience(session, Arc::clone(account_ids))?;
        }
        Ok(audience.as_mut())
    }

    fn release_audience(&self, audience: &mut Option<PreparedAudience>) -> Result<()> {
        audience.take().map_or(Ok(()), |audience| audience.megolm.save(&self.store))
    }

    /// Removes the operation of a completed send. A refused one becomes a no-op, so that its dot leaves no hole,
    /// unless it cannot be undone; sync then supplies it.
    pub(super) fn complete_outbox_entry(&mut self, send_sequence: u64, refusal: Option<wire::Error>) -> Result<()> {
        let sql = "SELECT position, handle, conversation_id, is_no_op FROM outbox WHERE send_sequence = ?";
        let Some(entry) = self.store.query_optional(sql, [send_sequence], Entry::read)? else { return Ok(()) };
        self.history.run(&self.store, |history| history.mark_changed(entry.handle))?;
        let refusal = refusal.filter(|_| !entry.is_no_op);
        let sql = if refusal.is_some()
            && self.history.run(&self.store, |history| history.replace_with_no_op(entry.handle))?
        {
            "UPDATE outbox SET send_sequence = NULL, is_no_op = 1 WHERE position = ?"
        } else {
            "DELETE FROM outbox WHERE position = ?"
        };
        self.store.execute(sql, [entry.position])?;
        let Some(error) = refusal else { return Ok(()) };
        self.store
            .execute("INSERT INTO refusals (position, error) VALUES (?, ?)", (entry.position, error.encode_to_vec()))?;
        self.events.push(Event::OperationRefused { conversation_id: entry.conversation_id, error });
        Ok(())
    }

    /// Moves every unacknowledged operation to the current incarnation. Recipients deduplicate by operation ID.
    pub(super) fn reissue_outbox(&mut self) -> Result<()> {
        let handles: Vec<i64> =
            self.store.query_all("SELECT handle FROM outbox ORDER BY position", (), |row| row.get(0))?;
        for handle in handles {
            self.history.run(&self.store, |history| history.reissue(OperationHandle(handle)))?;
        }
        self.store.execute("UPDATE outbox SET send_sequence = NULL WHERE send_sequence NOT NULL", ()).map(drop)
    }
}
