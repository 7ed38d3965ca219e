//! Sends and downloads files of the file system.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;
use std::time::UNIX_EPOCH;

use atomic_write_file::AtomicWriteFile;
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream;
use ruvo_history::{Attachment, ConversationId, Identity};

use super::FileOptions;
use crate::device::UploadSource;
use crate::runtime::run_blocking;
use crate::store::tables::attachments::UploadRow;
use crate::{Client, Deadline, Error, Receipt, Result};

impl Client {
    /// Sends a file of at most 100 MiB. The call is local: it returns once the store has an encrypted copy, so `path` may
    /// change afterwards. The message is pending until a connection has uploaded the file, and later messages overtake it.
    /// [`Self::delete_message`] cancels it. If the process is killed during the call, the next [`Self::open`] repeats it.
    pub async fn send_file_async(
        &self,
        conversation_id: ConversationId,
        path: impl AsRef<Path>,
        mut options: FileOptions,
    ) -> Result<Receipt> {
        let path = path.as_ref();
        // Opening a pipe would block.
        let metadata = fs::metadata(path).and_then(require_regular_file).map_err(Error::build_io(path))?;
        let (size_bytes, source) = (metadata.len(), describe_source(path, &metadata));
        let file = File::open(path).map_err(Error::build_io(path))?;
        options.name = options.name.or_else(|| Some(path.file_name()?.to_string_lossy().into_owned()));
        let guess_type = || mime_guess::from_path(options.name.as_ref()?).first_raw().map(str::to_owned);
        options.media_type = options.media_type.or_else(guess_type);
        let parts = stream::try_unfold(file, |file| async {
            let mut part = Vec::with_capacity(Attachment::CHUNK_PLAINTEXT_BYTES.min(size_bytes as usize));
            let read_part = move || {
                (&file).take(Attachment::CHUNK_PLAINTEXT_BYTES as u64).read_to_end(&mut part)?;
                Ok((!part.is_empty()).then(|| (Bytes::from(part), file)))
            };
            run_blocking(read_part).await.map_err(Error::build_io(path))
        });
        self.copy_file(conversation_id, source.as_ref(), size_bytes, parts, options).await
    }

    /// Repeats each [`Self::send_file_async`] during which the last process was killed, unless its file has changed. The
    /// copy gets a new key, because an undetected change would otherwise reuse the nonces of uploaded chunks.
    pub(in crate::client) async fn repeat_interrupted_copies(&self) -> Result<()> {
        let copies = self.shared.lock_device()?.take_interrupted_copies();
        let repeat_copy = |(row, source): (UploadRow, UploadSource)| async move {
            let path = Path::new(&source.path);
            if fs::metadata(path).ok().and_then(|metadata| describe_source(path, &metadata)).as_ref() != Some(&source) {
                return tracing::warn!("a file is not sent, because it has changed since its interrupted send_file");
            }
            let Attachment { name, media_type, caption, thumbnail, .. } = row.attachment;
            let (name, media_type, relates_to) = (Some(name), Some(media_type), row.relates_to);
            let options = FileOptions { name, media_type, caption, thumbnail, relates_to };
            if let Err(error) = self.send_file_async(row.conversation_id, path, options).await {
                tracing::warn!(%error, "cannot repeat an interrupted send_file");
            }
        };
        join_all(copies.into_iter().map(repeat_copy)).await;
        Ok(())
    }

    /// Downloads and verifies the file of a message, and then creates or replaces `path`. After an error, `path` is unchanged,
    /// and the next call resumes. Fails with [`Error::AttachmentExpired`] if the object store no longer has the file.
    pub async fn download_file_async(
        &self,
        conversation_id: ConversationId,
        message: Identity,
        path: impl AsRef<Path>,
        timeout: impl Into<Deadline>,
    ) -> Result<()> {
        let (path, deadline) = (path.as_ref(), timeout.into());
        if let Ok(metadata) = fs::metadata(path) {
            require_regular_file(metadata).map_err(Error::build_io(path))?;
        }
        let mut file = AtomicWriteFile::open(path).map_err(Error::build_io(path))?;
        let write = |part: Bytes| file.write_all(&part).map_err(Error::build_io(path));
        self.download_stream_async(conversation_id, message, deadline, write).await?;
        run_blocking(|| file.commit()).await.map_err(Error::build_io(path))
    }
}

/// Returns `None` if `path` is not UTF-8, or the file has no time of modification since 1970.
fn describe_source(path: &Path, metadata: &fs::Metadata) -> Option<UploadSource> {
    let path = std::path::absolute(path).ok()?.into_os_string().into_string().ok()?;
    let modified_at = metadata.modified().ok()?.duration_since(UNIX_EPOCH).ok()?;
    Some(UploadSource { path, size_bytes: metadata.len(), modified_at })
}

fn require_regular_file(metadata: fs::Metadata) -> io::Result<fs::Metadata> {
    if metadata.is_file() {
        Ok(metadata)
    } else {
        Err(io::Error::new(ErrorKind::InvalidInput, "it is not a regular file"))
    }
}
