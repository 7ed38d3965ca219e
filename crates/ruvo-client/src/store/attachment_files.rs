//! The local copies of attachments: one file per message, with the encrypted chunks at their offsets in the object.
//!
//! The database says which files should exist. It says nothing about their bytes, which a reader verifies.

#[cfg_attr(target_family = "wasm", path = "attachment_files/browser.rs")]
#[cfg_attr(not(target_family = "wasm"), path = "attachment_files/native.rs")]
mod platform;

use std::path::PathBuf;

use bytes::Bytes;
#[cfg(target_family = "wasm")]
pub use platform::{AttachmentDirectory, set_attachment_directory};
use ruvo_history::{ConversationId, Identity};
use ruvo_protocol::limits::OBJECT_CHUNK_BYTES;

use super::Store;
use crate::{Error, Result};

const NAME_PREFIX: &str = "attachment-";

/// The file of one message, which need not exist. Its calls need no lock on the store.
#[derive(Clone)]
pub struct AttachmentFile(PathBuf);

impl Store {
    pub(crate) fn locate_attachment_file(&self, id: ConversationId, message: Identity) -> AttachmentFile {
        AttachmentFile(self.options.directory.join(format_name(id, message)))
    }

    /// Removes the files of all other messages.
    pub(crate) fn retain_attachment_files(&self, messages: &[(ConversationId, Identity)]) -> Result<()> {
        let names = messages.iter().map(|&(id, message)| format_name(id, message)).collect();
        platform::retain_files(&self.options.directory, NAME_PREFIX, names)
            .map_err(Error::build_io(&self.options.directory))
    }
}

impl AttachmentFile {
    /// Returns `None` unless the file covers the chunk.
    pub async fn read_chunk(&self, index: usize, size_bytes: usize) -> Result<Option<Vec<u8>>> {
        platform::read_range(self.0.clone(), compute_offset(index), size_bytes).await.map_err(Error::build_io(&self.0))
    }

    /// Creates the file if necessary.
    pub async fn write_chunk(&self, index: usize, chunk: Bytes) -> Result<()> {
        platform::write_range(self.0.clone(), compute_offset(index), chunk).await.map_err(Error::build_io(&self.0))
    }

    /// Makes the file and its written chunks durable.
    pub async fn sync(&self) -> Result<()> {
        platform::sync_file(self.0.clone()).await.map_err(Error::build_io(&self.0))
    }
}

fn format_name(id: ConversationId, message: Identity) -> String {
    format!("{NAME_PREFIX}{}", hex::encode([id.0, message.author.0, message.id.0].concat()))
}

fn compute_offset(chunk_index: usize) -> u64 {
    (chunk_index * OBJECT_CHUNK_BYTES) as u64
}
