//! Uploads, downloads and imports segments.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use ruvo_protocol::limits::OBJECT_CHUNK_BYTES;
use ruvo_protocol::wire::{ObjectKind, ObjectMethod};
use sha2::{Digest, Sha256};

use super::revisions::Revision;
use crate::client::connection::{Call, StartMode};
use crate::client::objects::{Object, ObjectTransfer, Retries};
use crate::client::runtime::{await_with_timeout, run_blocking};
use crate::client::{Client, Deadline};
use crate::crypto::backup::{open_segment, seal_segment};
use crate::device::{SegmentExpiries, SegmentIndex};
use crate::wire::{Segment, SegmentContents};
use crate::{Error, Result};

/// The segments that are downloaded while one is applied.
const PREFETCHED_SEGMENT_COUNT: usize = 3;
/// How long an import waits for the groups' logs, and a sync for a segment before it reads the mailbox.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

impl Client {
    /// Applies the segments of `revision` that the device has not seen, or has found damaged. With `syncs_during_stall`, a
    /// store that does not answer does not keep the device from reading its mailbox.
    pub(super) async fn import_segments(
        &self,
        revision: &Revision,
        mut syncs_during_stall: bool,
        deadline: &Deadline,
    ) -> Result<()> {
        let position = self.change_device(|device| device.accept_manifest(&revision.manifest, revision.hash))?;
        let mut segments = list_numbers(&revision.manifest.segments);
        segments.retain(|(numbers, segment)| {
            segment.number > position.last_number || position.damaged_numbers.iter().any(|it| numbers.contains(it))
        });
        if segments.is_empty() {
            return Ok(());
        }
        let stall_timeout = STALL_TIMEOUT.min(deadline.compute_remaining_time() / 3);
        // Without its log, a group's operations would be buffered and then examined again.
        match self.wait_for_call(Call::UploadIdle, deadline.shorten(stall_timeout)).await {
            Err(Error::Timeout { .. }) => {}
            result => result?,
        }
        // The first one has the link to itself, so that each call makes progress on a slow link.
        let mut downloads =
            segments.into_iter().map(|(numbers, segment)| self.download_indexed(numbers, segment, deadline));
        let first_download = stream::iter(downloads.next()).buffered(1);
        let later_downloads = stream::iter(Vec::from_iter(downloads)).buffered(PREFETCHED_SEGMENT_COUNT);
        let mut downloads = pin!(first_download.chain(later_downloads));
        loop {
            let timeout = if syncs_during_stall { stall_timeout } else { deadline.timeout() };
            match await_with_timeout(timeout, downloads.next()).await {
                Some(None) => return Ok(()),
                Some(Some(download)) => {
                    let (numbers, contents) = download?;
                    self.change_device(|device| device.import_segment(numbers.clone(), contents.as_ref()))?;
                }
                None if std::mem::take(&mut syncs_during_stall) => self.wait_for_call(Call::Sync, deadline).await?,
                None => {}
            }
        }
    }

    /// Returns `None` if the object is missing or is not the one that `segment` describes.
    pub(super) async fn download_segment(
        &self,
        segment: &Segment,
        deadline: &Deadline,
    ) -> Result<Option<SegmentContents>> {
        let (object, transfer) = self.start_transfer(segment, ObjectMethod::Get, deadline)?;
        let chunks = try_join_all((0..object.count_chunks()).map(|index| transfer.download_chunk(index))).await?;
        let (chunks, segment) = (Option::<Vec<_>>::from_iter(chunks), segment.clone());
        Ok(run_blocking(move || open_segment(&segment, chunks?.concat())).await)
    }

    pub(super) async fn upload_segment(
        &self,
        number: u64,
        contents: SegmentContents,
        deadline: &Deadline,
    ) -> Result<Segment> {
        let ((mut segment, bytes), expiries) =
            run_blocking(move || (seal_segment(number, &contents), SegmentExpiries::from_contents(&contents))).await;
        segment.first_expiry_ms = self.query_device(|device| device.find_first_expiry_ms(&expiries))?;
        let (_, transfer) = self.start_transfer(&segment, ObjectMethod::Put, deadline)?;
        let chunks = bytes.chunks(OBJECT_CHUNK_BYTES).enumerate();
        let uploads = Vec::from_iter(chunks.map(|(index, chunk)| transfer.upload_chunk(index, bytes.slice_ref(chunk))));
        Ok(Segment { etag_hash: hash_etags(try_join_all(uploads).await?), ..segment })
    }

    /// Returns the current `etag_hash` of `segment`, or `None` if it is damaged. Only a segment whose `ETag`s are missing or
    /// have changed is downloaded, since a copy to another store also changes them.
    pub(super) async fn verify_segment(&self, segment: &Segment, deadline: &Deadline) -> Result<Option<Bytes>> {
        let (object, transfer) = self.start_transfer(segment, ObjectMethod::Head, deadline)?;
        let etag_hash = hash_etags(try_join_all((0..object.count_chunks()).map(|it| transfer.fetch_etag(it))).await?);
        let is_unchanged = !etag_hash.is_empty() && etag_hash == segment.etag_hash;
        Ok((is_unchanged || self.download_segment(segment, deadline).await?.is_some()).then_some(etag_hash))
    }

    async fn download_indexed(
        &self,
        numbers: RangeInclusive<u64>,
        segment: Segment,
        deadline: &Deadline,
    ) -> Result<(RangeInclusive<u64>, Option<(SegmentContents, SegmentIndex)>)> {
        let (contents, account_id) = (self.download_segment(&segment, deadline).await?, self.account_id());
        let add_index = move |contents| {
            let index = SegmentIndex::new(account_id, &contents);
            (contents, index)
        };
        Ok((numbers, run_blocking(move || contents.map(add_index)).await))
    }

    fn start_transfer(
        &self,
        segment: &Segment,
        method: ObjectMethod,
        deadline: &Deadline,
    ) -> Result<(Object, ObjectTransfer)> {
        let id = segment.object_id[..]
            .try_into()
            .map_err(|_| Error::BackupUnreadable { reason: "its manifest is malformed" })?;
        let object = Object { kind: ObjectKind::Backup, owner: self.account_id(), id, size_bytes: segment.size_bytes };
        let connection = self.open_connection(StartMode::Unsubscribed, Some(deadline))?;
        Ok((object, ObjectTransfer::new(connection, object, method, deadline.clone(), Retries::Limited)))
    }
}

fn hash_etags(etags: Vec<Option<String>>) -> Bytes {
    let text = Option::<String>::from_iter(etags.into_iter().map(|etag| Some(etag? + "\n")));
    text.map(|text| Bytes::copy_from_slice(&Sha256::digest(text)[..8])).unwrap_or_default()
}

/// Returns each segment with the numbers of those that it replaces, and its own.
pub fn list_numbers(segments: &[Segment]) -> Vec<(RangeInclusive<u64>, Segment)> {
    let first_numbers = [1].into_iter().chain(segments.iter().map(|segment| segment.number.saturating_add(1)));
    first_numbers
        .zip(segments)
        .map(|(first_number, segment)| (first_number..=segment.number, segment.clone()))
        .collect()
}
