//! The queue of uploads.
//!
//! An upload becomes a message only once the object store has all of its chunks, so it has no dot and delays no other
//! operation. Until then, queries show it as a pending message. Its row stays until the message is acknowledged.

use ruvo_history::{Attachment, Change, ConversationId, Draft, HistoryError, Identity, OperationId};
use ruvo_protocol::ObjectId;
use tokio::sync::watch;

use super::{AttachmentTask, UploadSource, compute_transferred_bytes};
use crate::device::failures;
use crate::device::{Device, FailedOperation, FailureReason, Receipt, outbox};
use crate::store::tables::attachments::UploadRow;
use crate::store::{AttachmentFile, Durability};
use crate::{Error, Event, Result, TimeoutCause};

/// Chunks are stale after this part of their lifetime, which can pass once before the message and once after it.
const STALENESS_DIVISOR: u64 = 8;
/// Under a very short lifetime, the file of a pending message would otherwise be uploaded continuously.
const MIN_REUPLOAD_INTERVAL_MS: u64 = 60_000;

/// An own message whose file the object store does not have yet.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Upload {
    /// The message's conversation.
    pub conversation_id: ConversationId,
    /// The message's ID.
    pub message_id: OperationId,
    /// The part of `size_bytes` that the object store has.
    pub transferred_bytes: u64,
    /// The size of the file.
    pub size_bytes: u64,
    /// Why the connection's last attempt has failed, if it has. It tries again by itself.
    pub error: Option<Error>,
}

/// What the uploader needs for an [`AttachmentTask::Upload`].
pub struct UploadPlan {
    pub row: UploadRow,
    pub file: AttachmentFile,
    /// While this process copies the file: how many chunks it has written. The channel closes at the end of the copy.
    pub copied_chunk_count: Option<watch::Receiver<usize>>,
}

impl Device {
    /// Stores an upload whose file the caller copies next. `attachment` has placeholders for its hashes.
    pub fn start_upload(
        &mut self,
        conversation_id: ConversationId,
        message_id: OperationId,
        attachment: Attachment,
        relates_to: Option<Identity>,
        source: Option<&UploadSource>,
        copied_chunk_count: watch::Receiver<usize>,
    ) -> Result<AttachmentFile> {
        self.context.require_active_device()?;
        let account_id = self.context.account_id();
        let members = self.run_query(|device| device.list_members(conversation_id))?;
        if !members.iter().any(|member| member.account_id == account_id) {
            return Err(HistoryError::NotMember { conversation_id, account_id }.into());
        }
        let (stale_at_ms, outbox_position) = (None, None);
        let row = UploadRow {
            id: 0,
            conversation_id,
            message_id,
            relates_to,
            attachment,
            is_copied: false,
            stored_chunks: 0,
            stale_at_ms,
            outbox_position,
        };
        self.commit_separately(Durability::Deferred, |device| {
            source.map(|source| device.save_upload_source(message_id, source)).transpose()?;
            device.context.store.attachments().save_upload(&row)
        })?;
        self.has_no_attachment_tasks = false;
        let id = self.load_upload(message_id)?.id;
        self.attachments.first_created_id.get_or_insert(id);
        self.attachments.copied_chunk_counts.insert(message_id, copied_chunk_count);
        Ok(self.locate_upload_file(&row))
    }

    /// Makes an upload whose file is durable a pending message.
    pub fn complete_upload_copy(&mut self, message_id: OperationId, chunk_hashes: &[[u8; 32]]) -> Result<Receipt> {
        self.run_transaction(|device| {
            let mut row = device.load_upload(message_id)?;
            (row.is_copied, row.attachment.object.chunk_hashes) = (true, chunk_hashes.to_vec());
            device.take_upload_source(message_id)?;
            device.context.store.attachments().save_upload(&row)?;
            device.report_upload_change(&row);
            Ok(Receipt::from_upload(row.conversation_id, message_id))
        })
    }

    /// Discards the upload unless [`Self::complete_upload_copy`] has succeeded.
    pub fn end_upload_copy(&mut self, message_id: OperationId) -> Result<()> {
        self.attachments.copied_chunk_counts.remove(&message_id);
        self.discard_uncopied_uploads().map(drop)
    }

    pub fn list_uploads(&self, conversation_id: Option<ConversationId>) -> Result<Vec<Upload>> {
        let describe_upload = |row: UploadRow| Upload {
            conversation_id: row.conversation_id,
            message_id: row.message_id,
            transferred_bytes: compute_transferred_bytes(&row.attachment, row.stored_chunks.count_ones() as usize),
            size_bytes: row.attachment.size_bytes,
            error: self.find_upload_error(row.message_id).cloned(),
        };
        Ok(self.list_unsent_uploads(conversation_id)?.into_iter().map(describe_upload).collect())
    }

    pub fn count_unsent_uploads(&self) -> Result<u64> {
        if self.has_no_attachment_tasks { Ok(0) } else { self.context.store.attachments().count_unsent_uploads() }
    }

    /// Returns why the last attempt to upload the file of `message_id` has failed.
    pub fn find_upload_error(&self, message_id: OperationId) -> Option<&Error> {
        self.attachments.deferrals.get(&AttachmentTask::Upload { message_id }).map(|deferral| &deferral.error)
    }

    /// Returns why the first upload of one conversation, or with `None` of any, has no message yet.
    pub fn find_upload_delay(&self, conversation_id: Option<ConversationId>) -> Result<Option<TimeoutCause>> {
        let upload = self.list_uploads(conversation_id)?.into_iter().next();
        Ok(upload.map(|upload| TimeoutCause::from_transfer(upload.error)))
    }

    /// Returns `None` if the upload has ended.
    pub fn plan_upload(&mut self, message_id: OperationId) -> Result<Option<UploadPlan>> {
        let Some(mut row) = self.context.store.attachments().find_upload(message_id)? else { return Ok(None) };
        if row.is_stale(self.relay_time_ms()) {
            // An upload with a message stays due only while it is stale.
            (row.stored_chunks, row.stale_at_ms) = (0, row.outbox_position.and(row.stale_at_ms));
            self.commit_separately(Durability::Deferred, |device| {
                device.context.store.attachments().save_upload(&row)
            })?;
        }
        let copied_chunk_count = self.attachments.copied_chunk_counts.get(&message_id).cloned();
        Ok(Some(UploadPlan { file: self.locate_upload_file(&row), row, copied_chunk_count }))
    }

    /// Records that the object store has a chunk, which it keeps for `lifetime_ms`.
    pub fn record_stored_chunk(&mut self, message_id: OperationId, index: usize, lifetime_ms: u64) -> Result<()> {
        self.attachments.deferrals.remove(&AttachmentTask::Upload { message_id });
        self.commit_separately(Durability::Deferred, |device| {
            let mut row = device.load_upload(message_id)?;
            row.stored_chunks |= 1 << index;
            row.stale_at_ms.get_or_insert(device.relay_time_ms() + lifetime_ms / STALENESS_DIVISOR);
            device.context.store.attachments().save_upload(&row)?;
            device.context.events.push(Event::TransferProgress {
                conversation_id: row.conversation_id,
                message: device.identify_own_message(message_id),
                transferred_bytes: compute_transferred_bytes(&row.attachment, row.stored_chunks.count_ones() as usize),
                size_bytes: row.attachment.size_bytes,
            });
            Ok(())
        })
    }

    /// Adds the message of an upload whose chunks are all stored, unless it exists.
    pub fn complete_upload(&mut self, message_id: OperationId, lifetime_ms: u64, wall_time_ms: u64) -> Result<()> {
        let result = self.run_transaction(|device| {
            let mut row = device.load_upload(message_id)?;
            if !row.is_copied {
                return device.delete_upload(&row);
            } else if row.outbox_position.is_none() {
                let (relates_to, attachment) = (row.relates_to, Box::new(row.attachment.clone()));
                let draft =
                    Draft::SendAttachment { conversation_id: row.conversation_id, message_id, relates_to, attachment };
                outbox::add_draft(&mut device.context, draft, wall_time_ms)?;
                row.outbox_position = Some(device.context.store.outbox().find_last_position()?);
            }
            row.stale_at_ms =
                Some(device.relay_time_ms() + MIN_REUPLOAD_INTERVAL_MS.max(lifetime_ms / STALENESS_DIVISOR));
            device.context.store.attachments().save_upload(&row)?;
            device.end_upload_if_acknowledged(&row)
        });
        match result {
            Err(Error::History(error)) if !matches!(*error, HistoryError::Store(_)) => {
                let conversation_id = self.load_upload(message_id)?.conversation_id;
                self.fail_upload(message_id, failures::classify_failure(&self.context, conversation_id, &error)?)
            }
            result => result,
        }
    }

    /// Ends an upload that cannot succeed. If its message exists, the first upload of its chunks must suffice.
    pub fn fail_upload(&mut self, message_id: OperationId, reason: FailureReason) -> Result<()> {
        self.run_transaction(|device| match device.context.store.attachments().find_upload(message_id)? {
            Some(row) if row.outbox_position.is_some() => device.delete_upload(&row),
            Some(row) => device.abandon_upload(&row, reason),
            None => Ok(()),
        })
    }

    /// Fails the groups' uploads in a restored store. The original store may have sent one before a member was added.
    pub(in crate::device) fn fail_restored_uploads(&mut self) -> Result<()> {
        let mut rows = self.list_unsent_uploads(None)?;
        rows.retain(|row| {
            row.conversation_id.is_group() && self.attachments.first_created_id.is_none_or(|id| row.id < id)
        });
        rows.iter().try_for_each(|row| self.abandon_upload(row, FailureReason::Restored))
    }

    /// Applies `draft` if it edits or deletes an upload without a message. For the delete of a message with a file, it
    /// only schedules the deletion of the object.
    pub(in crate::device) fn apply_draft_to_attachment(
        &mut self,
        draft: &Draft,
        wall_time_ms: u64,
    ) -> Result<Option<Receipt>> {
        let (conversation_id, message_id, edit) = match *draft {
            Draft::Change { conversation_id, change: Change::Delete { message_id } } => {
                (conversation_id, message_id, None)
            }
            Draft::Change { conversation_id, change: Change::Edit { message_id, ref content } }
                if let Some(text) = content.as_text() =>
            {
                (conversation_id, message_id, Some((text, content.relates_to)))
            }
            _ => return Ok(None),
        };
        match (self.find_unsent_upload(conversation_id, self.identify_own_message(message_id))?, edit) {
            (Some(row), Some((text, relates_to))) => {
                let (attachment, relates_to) = (row.attachment.with_caption(text)?, relates_to.or(row.relates_to));
                let row = UploadRow { attachment, relates_to, ..row };
                self.context.store.attachments().save_upload(&row)?;
                self.report_upload_change(&row);
                self.has_erasures = true;
                Ok(Some(Receipt::from_upload(conversation_id, message_id)))
            }
            (Some(row), None) => {
                self.abandon_upload(&row, FailureReason::Cancelled)?;
                if row.stale_at_ms.is_some() {
                    self.schedule_deletion(&row.attachment)?;
                }
                Ok(Some(Receipt::new(conversation_id, OperationId::generate(wall_time_ms, &mut rand::rng()))))
            }
            (None, Some(_)) => Ok(None),
            (None, None) => {
                let message = self.find_history_message(conversation_id, self.identify_own_message(message_id))?;
                message.and_then(|message| message.attachment).map(|it| self.schedule_deletion(&it)).transpose()?;
                Ok(None)
            }
        }
    }

    fn schedule_deletion(&mut self, attachment: &Attachment) -> Result<()> {
        self.has_no_attachment_tasks = false;
        self.context.store.attachments().insert_deletion(attachment)
    }

    pub fn complete_deletion(&mut self, object_id: ObjectId) -> Result<()> {
        self.commit_separately(Durability::Deferred, |device| {
            device.context.store.attachments().complete_deletion(object_id)
        })
    }

    /// Discards the uploads whose copy has failed, or whose process has ended during the copy. Returns those with a source.
    pub(super) fn discard_uncopied_uploads(&mut self) -> Result<Vec<(UploadRow, UploadSource)>> {
        let mut rows = self.run_query(|device| device.context.store.attachments().list_uncopied_uploads())?;
        rows.retain(|row| !self.attachments.copied_chunk_counts.contains_key(&row.message_id));
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        self.run_transaction(|device| {
            let mut copies = Vec::new();
            for row in rows {
                let source = device.take_upload_source(row.message_id)?;
                device.delete_upload(&row)?;
                copies.extend(source.map(|source| (row, source)));
            }
            Ok(copies)
        })
    }

    pub(super) fn end_upload_if_acknowledged(&mut self, row: &UploadRow) -> Result<()> {
        if row.is_stale(self.relay_time_ms()) || self.context.store.attachments().is_upload_pending(row.message_id)? {
            return Ok(());
        }
        self.delete_upload(row)?;
        self.save_copy(row.conversation_id, self.identify_own_message(row.message_id), &row.attachment, true)
    }

    fn abandon_upload(&mut self, row: &UploadRow, reason: FailureReason) -> Result<()> {
        self.has_erasures = true;
        self.delete_upload(row)?;
        self.report_upload_change(row);
        let failure = FailedOperation { conversation_id: row.conversation_id, operation_id: row.message_id, reason };
        failures::record_failure(&mut self.context, failure, None)
    }

    pub(super) fn delete_upload(&mut self, row: &UploadRow) -> Result<()> {
        self.has_unused_files = true;
        if !row.is_copied {
            self.take_upload_source(row.message_id)?;
        }
        self.context.store.attachments().delete_upload(row.message_id)
    }

    fn load_upload(&self, message_id: OperationId) -> Result<UploadRow> {
        self.context.store.attachments().find_upload(message_id)?.ok_or(Error::Cancelled)
    }

    fn report_upload_change(&mut self, row: &UploadRow) {
        let (conversation_id, messages) = (row.conversation_id, vec![self.identify_own_message(row.message_id)]);
        let events =
            [Event::MessagesChanged { conversation_id, messages }, Event::ConversationChanged(conversation_id)];
        self.context.events.extend(events);
    }

    fn locate_upload_file(&self, row: &UploadRow) -> AttachmentFile {
        self.context.store.locate_attachment_file(row.conversation_id, self.identify_own_message(row.message_id))
    }

    fn identify_own_message(&self, id: OperationId) -> Identity {
        Identity { author: self.context.account_id(), id }
    }
}
