//! The state of attachments, and the order and the retries of the tasks that the client's uploader runs.

mod copies;
mod sources;
mod uploads;

use std::collections::BTreeMap;
use std::time::Duration;

use ruvo_history::{Attachment, ConversationId, Identity, OperationId};
use ruvo_protocol::ObjectId;
pub use sources::UploadSource;
use tokio::sync::watch;
pub use uploads::{Upload, UploadPlan};
use web_time::Instant;

use super::Device;
use crate::store::tables::attachments::UploadRow;
use crate::{Error, Event, Result};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// Work for the uploader.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum AttachmentTask {
    Upload { message_id: OperationId },
    Delete { object_id: ObjectId, size_bytes: u64 },
}

/// A task whose last attempt has failed.
struct Deferral {
    error: Error,
    retry_delay: Duration,
    retry_at: Instant,
}

#[derive(Default)]
pub(super) struct AttachmentState {
    /// The first upload since the store was opened. No restored backup contained it or a later one.
    first_created_id: Option<i64>,
    copied_chunk_counts: BTreeMap<OperationId, watch::Receiver<usize>>,
    deferrals: BTreeMap<AttachmentTask, Deferral>,
    /// The discarded uploads of the last process that can be repeated.
    interrupted_copies: Vec<(UploadRow, UploadSource)>,
}

impl Device {
    /// Returns the task that is due first, and when it is due if its last attempt has failed.
    pub fn find_attachment_task(&mut self) -> Result<Option<(AttachmentTask, Option<Instant>)>> {
        if self.has_no_attachment_tasks {
            return Ok(None);
        }
        let tables = self.context.store.attachments();
        let uploads = tables.list_due_uploads(self.relay_time_ms())?.into_iter();
        let deletions = tables.list_deletions()?.into_iter();
        let tasks: Vec<_> = (uploads.map(|message_id| AttachmentTask::Upload { message_id }))
            .chain(deletions.map(|(object_id, size_bytes)| AttachmentTask::Delete { object_id, size_bytes }))
            .collect();
        // A rollback could bring rows back.
        self.has_no_attachment_tasks = self.transaction.is_none() && !tables.has_uploads_or_deletions()?;
        let deferrals = &mut self.attachments.deferrals;
        deferrals.retain(|task, _| tasks.contains(task));
        let schedule = tasks.into_iter().map(|task| (task, deferrals.get(&task).map(|deferral| deferral.retry_at)));
        Ok(schedule.min_by_key(|(_, retry_at)| *retry_at))
    }

    /// Whether the uploader has a task whose last attempt has not failed.
    pub fn has_due_attachment_task(&mut self) -> Result<bool> {
        Ok(self.find_attachment_task()?.is_some_and(|(_, retry_at)| retry_at.is_none()))
    }

    /// Schedules the next attempt of `task`, and reports a new cause.
    pub fn defer_attachment_task(&mut self, task: AttachmentTask, error: Error, now: Instant) -> Result<()> {
        let previous = self.attachments.deferrals.remove(&task);
        let retry_delay = previous.as_ref().map_or(MIN_RETRY_DELAY, |it| MAX_RETRY_DELAY.min(2 * it.retry_delay));
        let requested_delay = match &error {
            Error::UploadRefused(refusal) => Duration::from_millis(refusal.retry_after_ms.into()),
            _ => Duration::ZERO,
        };
        let deferral = Deferral { error: error.clone(), retry_delay, retry_at: now + retry_delay.max(requested_delay) };
        self.attachments.deferrals.insert(task, deferral);
        if let AttachmentTask::Upload { message_id } = task
            && previous.is_none_or(|previous| previous.error.code() != error.code())
            && let Some(UploadRow { conversation_id, .. }) = self.context.store.attachments().find_upload(message_id)?
        {
            self.context.events.push(Event::UploadDeferred { conversation_id, message_id, error });
        }
        Ok(())
    }

    /// Makes all tasks due.
    pub fn retry_attachment_tasks(&mut self) {
        self.attachments.deferrals.clear();
    }

    /// Follows the changes of the ascending `messages`: a file ends with its attachment, and an upload with its acknowledgement.
    pub(super) fn update_attachment_files(&mut self, id: ConversationId, messages: &[Identity]) -> Result<()> {
        let account_id = self.context.account_id();
        for (_, identity) in self.context.store.attachments().list_files(account_id, Some(id))? {
            if messages.binary_search(&identity).is_err() {
                continue;
            }
            let has_attachment = self.find_history_message(id, identity)?.is_some_and(|it| it.attachment.is_some());
            let upload =
                self.context.store.attachments().find_upload(identity.id)?.filter(|_| identity.author == account_id);
            match upload {
                Some(row) if has_attachment && row.outbox_position.is_some() => {
                    self.end_upload_if_acknowledged(&row)?
                }
                // Without a position, the original of this restored store has sent the message.
                Some(row) => self.delete_upload(&row)?,
                None => {}
            }
            if !has_attachment {
                self.context.store.attachments().delete_copy(id, identity)?;
                self.has_unused_files = true;
            }
        }
        Ok(())
    }

    /// Removes what a killed process has left.
    pub(super) fn clean_up_attachments(&mut self) -> Result<()> {
        self.has_unused_files = true;
        self.attachments.interrupted_copies = self.discard_uncopied_uploads()?;
        self.remove_unused_attachment_files();
        self.find_attachment_task().map(drop)
    }
}

/// Returns the part of the file's size that `chunk_count` of its chunks stand for.
pub fn compute_transferred_bytes(attachment: &Attachment, chunk_count: usize) -> u64 {
    attachment.size_bytes * chunk_count as u64 / attachment.count_chunks() as u64
}
