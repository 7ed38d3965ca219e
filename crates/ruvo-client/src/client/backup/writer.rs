//! Brings the backup up to date. Each segment is a revision of its own, so an interrupted call loses at most one.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use ruvo_history::MAX_OPERATION_BYTES;

use super::compaction::{MAX_SEGMENT_BYTES, select_replaced_segments};
use super::revisions::{ManifestEditor, Revision};
use crate::client::devices::OwnList;
use crate::client::runtime::run_blocking;
use crate::client::{Client, Deadline};
use crate::device::{Device, NewSegment};
use crate::wire::{Segment, SegmentContents};
use crate::{Error, Result};

/// The segments that are verified at once. Each may need a download of [`MAX_SEGMENT_BYTES`].
const CONCURRENT_CHECK_COUNT: usize = 8;

/// Its methods return `None` if the backup has changed meanwhile, or must be imported again.
pub struct BackupWriter<'a> {
    pub client: &'a Client,
    pub editor: ManifestEditor<OwnList<'a>>,
    pub deadline: &'a Deadline,
}

impl BackupWriter<'_> {
    pub async fn write_backup(&mut self) -> Result<Option<Revision>> {
        let mut revision = self.editor.fetch_revision().await?.ok_or(Error::BackupDisabled)?;
        self.client.import_segments(&revision, false, self.deadline).await?;
        let (mut damaged_numbers, has_open_gap) = self
            .client
            .query_device(|device| Ok((device.load_backup_position()?.damaged_numbers, device.has_open_gap()?)))?;
        let known_damage_count = damaged_numbers.len();
        let has_new_etags = self.verify_segments(&mut revision.manifest.segments, &mut damaged_numbers).await?;
        if damaged_numbers.len() > known_damage_count && has_open_gap {
            // The tables still list the operations of those segments, so the device would not add them again.
            return self.client.change_device(Device::forget_segments).map(|()| None);
        }
        if !damaged_numbers.is_empty() && !has_open_gap {
            // Other devices must not rely on what those segments had, so the new revision has no ancestor.
            revision.manifest.segments.retain(|segment| !damaged_numbers.contains(&segment.number));
            revision.manifest.revision_ids.clear();
            return self.editor.put_revision(revision).await.map(|_| None);
        }
        let Some(mut revision) = self.add_segments(revision).await? else { return Ok(None) };
        let relay_time_ms = self.client.shared.lock_device()?.relay_time_ms();
        for segment in &mut revision.manifest.segments {
            segment.has_deleted_content |= (1..=relay_time_ms).contains(&segment.first_expiry_ms);
        }
        while let Some(range) = select_replaced_segments(&revision.manifest.segments, &damaged_numbers) {
            let Some(segment) = self.merge_segments(&revision.manifest.segments[range.clone()], relay_time_ms).await?
            else {
                return self.client.change_device(Device::forget_segments).map(|()| None);
            };
            revision.manifest.segments.splice(range, [segment]);
            let Some(next_revision) = self.put_revision(revision).await? else { return Ok(None) };
            revision = next_revision;
        }
        if revision.has_current_readers && !has_new_etags {
            Ok(Some(revision))
        } else {
            self.put_revision(revision).await
        }
    }

    /// Extends `damaged_numbers` by the segments that the store has lost or changed. Returns whether it has updated the
    /// `etag_hash` of any other.
    async fn verify_segments(&self, segments: &mut [Segment], damaged_numbers: &mut BTreeSet<u64>) -> Result<bool> {
        let segments = Vec::from_iter(segments.iter_mut().filter(|it| !damaged_numbers.contains(&it.number)));
        let checks = Vec::from_iter(segments.iter().map(|it| self.client.verify_segment(it, self.deadline)));
        let etag_hashes: Vec<_> = stream::iter(checks).buffered(CONCURRENT_CHECK_COUNT).try_collect().await?;
        let mut has_new_etags = false;
        for (segment, etag_hash) in segments.into_iter().zip(etag_hashes) {
            match etag_hash {
                None => drop(damaged_numbers.insert(segment.number)),
                Some(hash) if hash.is_empty() || hash == segment.etag_hash => {}
                Some(hash) => (segment.etag_hash, has_new_etags) = (hash, true),
            }
        }
        Ok(has_new_etags)
    }

    /// Adds the operations that the backup lacks.
    async fn add_segments(&mut self, mut revision: Revision) -> Result<Option<Revision>> {
        let (client, mut cursor) = (self.client, None);
        let mut conversation_ids = client.query_device(Device::list_conversation_ids)?;
        while !conversation_ids.is_empty() {
            let mut new_segment = NewSegment::default();
            // A page has at most the size of one operation, and little else.
            while new_segment.size_bytes + MAX_OPERATION_BYTES + 1_024 < MAX_SEGMENT_BYTES as usize
                && let Some(&id) = conversation_ids.last()
            {
                let page = client.query_device(|device| device.read_backup_page(id, cursor))?;
                cursor = page.next_cursor;
                conversation_ids.pop_if(|_| cursor.is_none());
                new_segment.add_page(client.account_id(), page);
            }
            let NewSegment { contents, index, outdated_numbers, has_deleted_content, .. } = new_segment;
            let segments = &mut revision.manifest.segments;
            let number =
                (!contents.batches.is_empty()).then(|| segments.last().map_or(0, |it| it.number).saturating_add(1));
            if let Some(number) = number {
                for outdated_number in outdated_numbers {
                    let segment = segments.iter_mut().find(|segment| segment.number >= outdated_number);
                    segment.into_iter().for_each(|segment| segment.has_deleted_content = true);
                }
                let segment = client.upload_segment(number, contents, self.deadline).await?;
                segments.push(Segment { has_deleted_content, ..segment });
                revision.manifest.updated_at_ms = client.shared.lock_device()?.relay_time_ms();
                let Some(next_revision) = self.put_revision(revision).await? else { return Ok(None) };
                revision = next_revision;
            }
            client.change_device(|device| device.record_segment(number, &index))?;
        }
        Ok(Some(revision))
    }

    /// Uploads one segment that replaces `segments`. Returns `None` if one of them is damaged.
    async fn merge_segments(&self, segments: &[Segment], relay_time_ms: u64) -> Result<Option<Segment>> {
        let (mut merged, mut number) = (SegmentContents::default(), 0);
        for segment in segments {
            let Some(mut contents) = self.client.download_segment(segment, self.deadline).await? else {
                return Ok(None);
            };
            for batch in contents.batches.iter_mut().filter(|_| segment.has_deleted_content) {
                *batch = self.client.query_device(|device| device.remove_deleted_contents(batch, relay_time_ms))?;
                // Lets a browser's other tasks run.
                run_blocking(|| ()).await;
            }
            merged.batches.append(&mut contents.batches);
            number = segment.number;
        }
        self.client.upload_segment(number, merged, self.deadline).await.map(Some)
    }

    async fn put_revision(&mut self, revision: Revision) -> Result<Option<Revision>> {
        let Some(revision) = self.editor.put_revision(revision).await? else { return Ok(None) };
        self.client.change_device(|device| device.accept_manifest(&revision.manifest, revision.hash))?;
        Ok(Some(revision))
    }
}
