//! Sends and downloads files of the file system.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;

use atomic_write_file::AtomicWriteFile;
use bytes::Bytes;
use futures_util::stream;
use ruvo_history::{Attachment, ConversationId, Identity};

use super::FileOptions;
use crate::runtime::run_blocking;
use crate::{Client, Deadline, Error, Receipt, Result};

impl Client {
    /// Sends a file of at most 100 MiB. The call is local: it returns once the store has an encrypted copy, so `path` may
    /// change afterwards. The message is pending until a connection has uploaded the file, and later messages overtake it.
    /// [`Self::delete_message`] cancels it.
    pub async fn send_file_async(
        &self,
        conversation_id: ConversationId,
        path: impl AsRef<Path>,
        mut options: FileOptions,
    ) -> Result<Receipt> {
        let path = path.as_ref();
        // Opening a pipe would block.
        let size_bytes = fs::metadata(path).and_then(require_regular_file).map_err(Error::build_io(path))?.len();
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
        self.send_stream_async(conversation_id, size_bytes, parts, options).await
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

fn require_regular_file(metadata: fs::Metadata) -> io::Result<fs::Metadata> {
    if metadata.is_file() {
        Ok(metadata)
    } else {
        Err(io::Error::new(ErrorKind::InvalidInput, "it is not a regular file"))
    }
}
