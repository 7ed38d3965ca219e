//! Sends and downloads files. `docs/attachments.md` is the manual.

#[cfg(not(target_family = "wasm"))]
mod paths;

use std::io::{self, ErrorKind};

use bytes::{Buf, Bytes};
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use ruvo_history::{Attachment, AttachmentObject, ConversationId, Identity, OperationId};
use ruvo_protocol::limits::OBJECT_CHUNK_BYTES;
use ruvo_protocol::wire::{ObjectKind, ObjectMethod};
use ruvo_protocol::{Now, ObjectId};
use tokio::sync::{OnceCell, watch};

use super::connection::StartMode;
use super::objects::{MAX_CONCURRENT_CHUNK_COUNT, Object, ObjectTransfer, READ_AHEAD_CHUNK_COUNT, Retries};
use super::runtime::run_blocking;
use super::{Client, Deadline};
use crate::crypto::attachment::{decrypt_chunk, encrypt_chunk, hash_chunk};
use crate::device::{UploadSource, compute_transferred_bytes};
use crate::process::reseed_after_fork;
use crate::store::AttachmentFile;
use crate::{Error, Event, Receipt, Result, Upload};

/// The chunks that are encrypted and written at once.
const MAX_COPIED_CHUNK_COUNT: usize = 4;

/// What a message says about its file. Set fields with `..FileOptions::default()`.
#[derive(Clone, Debug, Default)]
pub struct FileOptions {
    /// At most 255 bytes. The default is the last component of the path.
    pub name: Option<String>,
    /// The default follows from the extension of a path, and is otherwise `application/octet-stream`.
    pub media_type: Option<String>,
    /// A text that accompanies the file.
    pub caption: String,
    /// A preview of at most 16 KiB, which travels in the message.
    pub thumbnail: Bytes,
    /// The message that this one answers.
    pub relates_to: Option<Identity>,
}

impl Client {
    /// Like [`Self::send_file_async`], for a file of `size_bytes` that `data` yields in parts of any length.
    pub async fn send_stream_async(
        &self,
        conversation_id: ConversationId,
        size_bytes: u64,
        data: impl Stream<Item = Result<Bytes>> + Send,
        options: FileOptions,
    ) -> Result<Receipt> {
        self.copy_file(conversation_id, None, size_bytes, data, options).await
    }

    /// Copies `data` into the store as a pending message. With a `source`, the next process repeats an interrupted copy.
    async fn copy_file(
        &self,
        conversation_id: ConversationId,
        source: Option<&UploadSource>,
        size_bytes: u64,
        data: impl Stream<Item = Result<Bytes>> + Send,
        options: FileOptions,
    ) -> Result<Receipt> {
        reseed_after_fork();
        let FileOptions { name, media_type, caption, thumbnail, relates_to } = options;
        let object = AttachmentObject { id: ObjectId(rand::random()), key: rand::random(), chunk_hashes: Vec::new() };
        let (name, media_type) = (name.unwrap_or_default(), media_type.unwrap_or_default());
        let mut attachment =
            Attachment::new(&name, &media_type, size_bytes, thumbnail, object)?.with_caption(&caption)?;
        attachment.object.chunk_hashes = vec![[0; 32]; attachment.count_chunks()];
        let message_id = OperationId::generate(Now::read_system_clocks().wall_time_ms, &mut rand::rng());
        let copy = UploadCopy { client: self, message_id, copied_chunk_count: watch::Sender::new(0) };
        let file = self.change_device(|device| {
            self.retirement.lock().require_active()?;
            device.start_upload(
                conversation_id,
                message_id,
                attachment.clone(),
                relates_to,
                source,
                copy.copied_chunk_count.subscribe(),
            )
        })?;
        let chunk_hashes = copy.write_chunks(&attachment, data, &file).await?;
        file.sync().await?;
        self.change_device(|device| {
            self.retirement.lock().require_active()?;
            device.complete_upload_copy(message_id, &chunk_hashes)
        })
    }

    /// Like [`Self::download_file_async`], and passes the file to `write` in order. Each part is verified, and the file is
    /// complete only if the call succeeds.
    pub async fn download_stream_async(
        &self,
        conversation_id: ConversationId,
        message: Identity,
        timeout: impl Into<Deadline>,
        mut write: impl FnMut(Bytes) -> Result<()>,
    ) -> Result<()> {
        let deadline = timeout.into();
        let record_download = |is_complete| {
            self.shared.change_device(|device| device.record_download(conversation_id, message, is_complete))
        };
        let (attachment, file) = record_download(false)?;
        let download = &Download { client: self, message, attachment, file, deadline, transfer: OnceCell::new() };
        let result = async {
            let (attachment, size_bytes) = (&download.attachment, download.attachment.size_bytes);
            let local_chunks = stream::iter(0..attachment.count_chunks()).map(|index| download.read_local_chunk(index));
            let chunks =
                local_chunks.buffered(READ_AHEAD_CHUNK_COUNT).enumerate().map(|(index, local_chunk)| async move {
                    if let Some(plaintext) = local_chunk? {
                        Ok(plaintext)
                    } else {
                        download.download_chunk(index).await
                    }
                });
            let (mut chunks, mut remaining_bytes) =
                (chunks.buffered(MAX_CONCURRENT_CHUNK_COUNT).enumerate(), size_bytes as usize);
            while let Some((index, chunk)) = chunks.next().await {
                let mut plaintext = chunk?;
                plaintext.truncate(remaining_bytes);
                remaining_bytes -= plaintext.len();
                self.query_device(|device| device.get_attachment(conversation_id, message))?;
                write(plaintext.into())?;
                let transferred_bytes = compute_transferred_bytes(attachment, index + 1);
                let event = Event::TransferProgress { conversation_id, message, transferred_bytes, size_bytes };
                self.shared.call_listener(self.shared.queue_events(vec![event]));
            }
            Ok(())
        };
        let result = result.await;
        // If the message is deleted by now, that is the cause of any failure.
        match record_download(result.is_ok()) {
            Err(error) if result.is_ok() || error.code() == "message_deleted" => Err(error),
            _ => result,
        }
    }

    /// Returns the own messages whose files are not uploaded yet, in one conversation or with `None` in all, oldest first.
    pub fn list_uploads(&self, conversation_id: impl Into<Option<ConversationId>>) -> Result<Vec<Upload>> {
        let conversation_id = conversation_id.into();
        self.query_device(|device| device.list_uploads(conversation_id))
    }

    /// Sets how many bytes of sent and downloaded files this device keeps, encrypted, so that it can read them again offline
    /// and after their expiry. It discards the least recently used first. The setting is stored, and is 0 at first.
    pub fn set_attachment_cache_limit(&self, max_bytes: u64) -> Result<()> {
        self.change_device(|device| device.set_attachment_cache_limit(max_bytes))
    }

    /// Returns the messages with `message_id` that this device shows. There are several only if a member has reused an ID.
    #[doc(hidden)]
    pub fn list_message_identities(
        &self,
        conversation_id: ConversationId,
        message_id: OperationId,
    ) -> Result<Vec<Identity>> {
        self.query_device(|device| device.list_message_identities(conversation_id, message_id))
    }

    /// Starts to upload in the background. Unlike [`Self::connect`], it does not start to receive.
    #[doc(hidden)]
    pub fn start_uploading(&self) -> Result<()> {
        self.open_connection(StartMode::Unsubscribed, None).map(drop)
    }
}

/// The encryption of a file into the store. Dropping it discards an upload that is not complete.
struct UploadCopy<'a> {
    client: &'a Client,
    message_id: OperationId,
    /// Lets the uploader follow the copy.
    copied_chunk_count: watch::Sender<usize>,
}

impl UploadCopy<'_> {
    /// Returns the hashes of the encrypted chunks.
    async fn write_chunks(
        &self,
        attachment: &Attachment,
        data: impl Stream<Item = Result<Bytes>> + Send,
        file: &AttachmentFile,
    ) -> Result<Vec<[u8; 32]>> {
        let key = attachment.object.key;
        let write_chunk = |(index, mut chunk): (usize, Vec<u8>)| async move {
            let encrypt = move || {
                encrypt_chunk(&key, index, &mut chunk);
                (hash_chunk(&chunk), chunk)
            };
            let (hash, chunk) = run_blocking(encrypt).await;
            file.write_chunk(index, chunk.into()).await.map(|()| hash)
        };
        let reader = ChunkReader { data: data.fuse().boxed(), part: Bytes::new(), attachment, next_index: 0 };
        // Without the box, the compiler cannot prove that the caller's future is `Send`.
        let hashes = stream::try_unfold(reader, ChunkReader::read_chunk)
            .boxed()
            .map_ok(write_chunk)
            .try_buffered(MAX_COPIED_CHUNK_COUNT);
        hashes.inspect_ok(|_| self.copied_chunk_count.send_modify(|count| *count += 1)).try_collect().await
    }
}

impl Drop for UploadCopy<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.client.change_device(|device| device.end_upload_copy(self.message_id)) {
            tracing::warn!(%error, "cannot discard an incomplete upload; the next process retries");
        }
    }
}

/// Divides a file into the padded plaintexts of its chunks.
struct ChunkReader<'a> {
    data: BoxStream<'a, Result<Bytes>>,
    /// The unread rest of the last item of `data`.
    part: Bytes,
    attachment: &'a Attachment,
    next_index: usize,
}

impl ChunkReader<'_> {
    /// Returns the next chunk with its index.
    async fn read_chunk(mut self) -> Result<Option<((usize, Vec<u8>), Self)>> {
        let (index, size_bytes) = (self.next_index, self.attachment.size_bytes);
        let [length, padded_length] = [size_bytes, self.attachment.compute_padded_bytes()].map(|total_bytes| {
            (total_bytes as usize)
                .saturating_sub(index * Attachment::CHUNK_PLAINTEXT_BYTES)
                .min(Attachment::CHUNK_PLAINTEXT_BYTES)
        });
        let build_error = || {
            let message = format!("the file does not have the {size_bytes} bytes that it had when the call began");
            Error::build_io(self.attachment.name.as_ref())(io::Error::new(ErrorKind::InvalidData, message))
        };
        if padded_length == 0 {
            return if self.fill_part().await? { Err(build_error()) } else { Ok(None) };
        }
        let mut chunk = Vec::with_capacity(padded_length + OBJECT_CHUNK_BYTES - Attachment::CHUNK_PLAINTEXT_BYTES);
        while chunk.len() < length {
            if !self.fill_part().await? {
                return Err(build_error());
            }
            let byte_count = self.part.len().min(length - chunk.len());
            chunk.extend_from_slice(&self.part[..byte_count]);
            self.part.advance(byte_count);
        }
        chunk.resize(padded_length, 0);
        self.next_index += 1;
        Ok(Some(((index, chunk), self)))
    }

    /// Returns false at the end of the data.
    async fn fill_part(&mut self) -> Result<bool> {
        while self.part.is_empty() {
            let Some(part) = self.data.try_next().await? else { return Ok(false) };
            self.part = part;
        }
        Ok(true)
    }
}

struct Download<'a> {
    client: &'a Client,
    message: Identity,
    attachment: Attachment,
    file: AttachmentFile,
    deadline: Deadline,
    /// It starts at the first chunk that the local file lacks, so a complete file needs no connection.
    transfer: OnceCell<ObjectTransfer>,
}

impl Download<'_> {
    /// Returns the padded plaintext of a chunk, if the local file has it intact.
    async fn read_local_chunk(&self, index: usize) -> Result<Option<Vec<u8>>> {
        match self.file.read_chunk(index, self.describe_object().compute_chunk_bytes(index)).await? {
            Some(chunk) => Ok(self.open_chunk(index, chunk).await),
            None => Ok(None),
        }
    }

    /// Returns the padded plaintext of a chunk of the object store, and adds the chunk to the local file.
    async fn download_chunk(&self, index: usize) -> Result<Vec<u8>> {
        let (object, message_id, deadline) = (self.describe_object(), self.message.id, &self.deadline);
        let start_transfer = || async {
            let connection = self.client.open_connection(StartMode::Unsubscribed, Some(deadline))?;
            Result::<_>::Ok(ObjectTransfer::new(
                connection,
                object,
                ObjectMethod::Get,
                deadline.clone(),
                Retries::UntilDeadline,
            ))
        };
        let transfer = self.transfer.get_or_try_init(start_transfer).await?;
        let chunk = Bytes::from(transfer.download_chunk(index).await?.ok_or(Error::AttachmentExpired { message_id })?);
        self.file.write_chunk(index, chunk.slice(..chunk.len().min(object.compute_chunk_bytes(index)))).await?;
        self.open_chunk(index, chunk.into()).await.ok_or(Error::AttachmentDamaged { message_id, chunk_index: index })
    }

    /// Returns `None` unless `chunk` is the one that the author has signed.
    async fn open_chunk(&self, index: usize, chunk: Vec<u8>) -> Option<Vec<u8>> {
        let (key, expected_hash) = (self.attachment.object.key, self.attachment.object.chunk_hashes[index]);
        let expected_bytes = self.describe_object().compute_chunk_bytes(index);
        let is_intact = move |chunk: &Vec<u8>| chunk.len() == expected_bytes && hash_chunk(chunk) == expected_hash;
        run_blocking(move || decrypt_chunk(&key, index, Some(chunk).filter(is_intact)?)).await
    }

    fn describe_object(&self) -> Object {
        let (id, size_bytes) = (self.attachment.object.id, self.attachment.compute_object_bytes());
        Object { kind: ObjectKind::Attachment, owner: self.message.author, id, size_bytes }
    }
}
