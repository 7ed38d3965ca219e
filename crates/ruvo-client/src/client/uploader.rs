//! Uploads the files of pending messages and deletes those of deleted ones, one at a time, beside a connection's steps.

use std::convert::Infallible;
use std::sync::Arc;

use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use ruvo_history::OperationId;
use ruvo_protocol::wire::{ObjectKind, ObjectMethod};
use ruvo_protocol::{AccountId, Now, ObjectId};
use tokio::sync::Notify;
use web_time::{Duration, Instant};

use super::Shared;
use super::connection::{Call, ConnectionHandle};
use super::objects::{MAX_CONCURRENT_CHUNK_COUNT, Object, ObjectTransfer, READ_AHEAD_CHUNK_COUNT, Retries};
use super::runtime::{await_with_timeout, run_blocking};
use crate::crypto::attachment::hash_chunk;
use crate::device::{AttachmentTask, Device, UploadPlan};
use crate::{Error, FailureReason, Result};

pub struct Uploader {
    pub shared: Arc<Shared>,
    pub connection: ConnectionHandle,
    pub account_id: AccountId,
    /// Notified after each step that leaves a task due.
    pub due_task: Arc<Notify>,
}

impl Uploader {
    /// Fails only if the store cannot be read.
    pub async fn run(self) -> Result<Infallible> {
        self.due_task.notified().await;
        loop {
            let next_task = self.shared.lock_device()?.find_attachment_task()?;
            let Some((task, retry_at)) = next_task else {
                self.due_task.notified().await;
                continue;
            };
            if let Some(delay) =
                retry_at.and_then(|at| at.checked_duration_since(Instant::now())).filter(|it| !it.is_zero())
            {
                await_with_timeout(delay, self.due_task.notified()).await;
                continue;
            }
            let result = match task {
                AttachmentTask::Upload { message_id } => {
                    self.upload_file(message_id).await.map_err(|error| match error {
                        Error::Refused(refusal) => Error::UploadRefused(refusal),
                        error => error,
                    })
                }
                AttachmentTask::Delete { object_id, size_bytes } => self.delete_object(object_id, size_bytes).await,
            };
            if let Err(error) = result {
                self.shared
                    .change_device(|device| device.defer_attachment_task(task, error.clone(), Instant::now()))?;
            }
            self.connection.wake();
        }
    }

    async fn upload_file(&self, message_id: OperationId) -> Result<()> {
        // The plan depends on the relay's time, and a login may reveal that the store is a restored copy.
        self.connection.wait_for_call(Call::Login, &Duration::MAX.into()).await?;
        let Some(plan) = self.shared.change_device(|device| device.plan_upload(message_id))? else { return Ok(()) };
        let attachment = &plan.row.attachment;
        let object = self.describe_object(attachment.object.id, attachment.compute_object_bytes());
        let transfer = self.start_transfer(object, ObjectMethod::Put);
        let lifetime_ms = transfer.fetch_attachment_lifetime_ms().await?;
        let indexes = (0..object.count_chunks()).filter(|index| plan.row.stored_chunks & (1 << index) == 0);
        let (plan, transfer) = (&plan, &transfer);
        let read_chunk =
            |index| read_chunk(plan, index, object.compute_chunk_bytes(index)).map_ok(move |chunk| (index, chunk));
        let upload_chunk = |(index, chunk): (usize, Vec<u8>)| async move {
            transfer.upload_chunk(index, chunk.into()).await?;
            self.shared.change_device(|device| device.record_stored_chunk(message_id, index, lifetime_ms))
        };
        let chunks = stream::iter(indexes).map(read_chunk).buffered(READ_AHEAD_CHUNK_COUNT);
        let result = chunks.try_for_each_concurrent(MAX_CONCURRENT_CHUNK_COUNT, upload_chunk).await;
        if let Err(Error::AttachmentDamaged { .. }) = result {
            return self.shared.change_device(|device| device.fail_upload(message_id, FailureReason::Damaged));
        }
        result?;
        if let Some(mut copied_chunk_count) = plan.copied_chunk_count.clone() {
            while copied_chunk_count.changed().await.is_ok() {}
        }
        let wall_time_ms = Now::read_system_clocks().wall_time_ms;
        self.shared.change_device(|device| device.complete_upload(message_id, lifetime_ms, wall_time_ms))
    }

    async fn delete_object(&self, object_id: ObjectId, size_bytes: u64) -> Result<()> {
        let object = self.describe_object(object_id, size_bytes);
        let transfer = self.start_transfer(object, ObjectMethod::Delete);
        let indexes = stream::iter(0..object.count_chunks()).map(Ok);
        match indexes.try_for_each_concurrent(MAX_CONCURRENT_CHUNK_COUNT, |index| transfer.delete_chunk(index)).await {
            // The object expires anyway.
            Ok(()) | Err(Error::Refused(_)) => {
                self.shared.change_device(|device: &mut Device| device.complete_deletion(object_id))
            }
            Err(error) => Err(error),
        }
    }

    fn describe_object(&self, id: ObjectId, size_bytes: u64) -> Object {
        Object { kind: ObjectKind::Attachment, owner: self.account_id, id, size_bytes }
    }

    fn start_transfer(&self, object: Object, method: ObjectMethod) -> ObjectTransfer {
        ObjectTransfer::new(self.connection.clone(), object, method, Duration::MAX.into(), Retries::Limited)
    }
}

/// Returns a chunk of the local file. It verifies one that this process has not just written.
async fn read_chunk(plan: &UploadPlan, index: usize, size_bytes: usize) -> Result<Vec<u8>> {
    let error = Error::AttachmentDamaged { message_id: plan.row.message_id, chunk_index: index };
    if let Some(mut copied_chunk_count) = plan.copied_chunk_count.clone() {
        copied_chunk_count.wait_for(|&count| count > index).await.map_err(|_| Error::Cancelled)?;
        return plan.file.read_chunk(index, size_bytes).await?.ok_or(error);
    }
    let (chunk, expected_hash) =
        (plan.file.read_chunk(index, size_bytes).await?, plan.row.attachment.object.chunk_hashes[index]);
    run_blocking(move || chunk.filter(|chunk| hash_chunk(chunk) == expected_hash)).await.ok_or(error)
}
