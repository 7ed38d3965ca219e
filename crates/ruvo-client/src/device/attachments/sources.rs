//! The files that are being copied into the store, so that the next process can repeat a copy that a kill has interrupted.

use std::collections::BTreeMap;
use std::time::Duration;

use ruvo_history::OperationId;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::device::Device;
use crate::store::tables::attachments::UploadRow;

/// By message ID: each source, and the store's file identity at the start of its copy.
const STATE_NAME: &str = "upload_sources";
type StoredSources = BTreeMap<String, (UploadSource, u64)>;

/// One version of a file of the file system.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadSource {
    /// It is absolute.
    pub path: String,
    pub size_bytes: u64,
    /// Since the Unix epoch.
    pub modified_at: Duration,
}

impl Device {
    pub fn take_interrupted_copies(&mut self) -> Vec<(UploadRow, UploadSource)> {
        std::mem::take(&mut self.attachments.interrupted_copies)
    }

    pub(super) fn save_upload_source(&self, message_id: OperationId, source: &UploadSource) -> Result<()> {
        let store = &self.context.store;
        let mut sources: StoredSources = store.load_state(STATE_NAME)?.unwrap_or_default();
        sources.insert(message_id.to_string(), (source.clone(), store.read_file_identity()?));
        store.save_state(STATE_NAME, &sources)
    }

    /// Deletes the source of `message_id`. Returns it unless the store is a restored copy, whose original may have sent the file.
    pub(super) fn take_upload_source(&self, message_id: OperationId) -> Result<Option<UploadSource>> {
        let store = &self.context.store;
        let mut sources: StoredSources = store.load_state(STATE_NAME)?.unwrap_or_default();
        let Some((source, file_identity)) = sources.remove(&message_id.to_string()) else { return Ok(None) };
        store.save_state(STATE_NAME, &sources)?;
        Ok((file_identity == store.read_file_identity()?).then_some(source))
    }
}
