//! The description of a file that a message refers to. The engine only carries it from one revision to the next.

use std::fmt;

use bytes::Bytes;
use prost::Message;
use ruvo_protocol::ObjectId;
use ruvo_protocol::limits::OBJECT_CHUNK_BYTES;

use crate::error::check_limit;
use crate::{
    Content, HistoryError, Identity, MAX_CONTENT_BYTES, MAX_NAME_BYTES, OperationError, OperationId,
    compute_short_hash, wire,
};

/// The size of a file.
pub const MAX_ATTACHMENT_BYTES: usize = 100 << 20;
/// The size of a thumbnail.
pub const MAX_THUMBNAIL_BYTES: usize = 16 << 10;
const DEFAULT_MEDIA_TYPE: &str = "application/octet-stream";
/// The authentication tag at the end of each chunk.
const TAG_BYTES: usize = 16;
/// All files up to this size have the same padded size.
const MIN_PADDED_BYTES: u64 = 1 << 10;

/// A file that a message carries. It is the same on every device, whether or not that has downloaded the file.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Attachment {
    /// The author's name for the file. It is one component of a path: it has no separator or drive, and is not `..`.
    pub name: String,
    /// The author's claim, such as `image/jpeg`. It has only visible ASCII characters and spaces.
    pub media_type: String,
    /// The size of the file.
    pub size_bytes: u64,
    /// The author's text. The message's own text is `[file: NAME]` and then this, for an app that shows no attachments.
    pub caption: String,
    /// A preview in a format that the author's app has chosen, or empty.
    pub thumbnail: Bytes,
    #[doc(hidden)]
    pub object: AttachmentObject,
}

/// What a device needs to download, verify and decrypt a file.
#[derive(Clone, PartialEq, Eq)]
pub struct AttachmentObject {
    /// The ID among the author's objects.
    pub id: ObjectId,
    /// Encrypts only this file.
    pub key: [u8; 32],
    /// The SHA-256 hash of each encrypted chunk. Every recipient has the key, so a tag proves no authorship.
    pub chunk_hashes: Vec<[u8; 32]>,
}

impl fmt::Debug for AttachmentObject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("AttachmentObject").field("id", &self.id).finish_non_exhaustive()
    }
}

impl Attachment {
    /// The padded plaintext of each chunk but the last.
    #[doc(hidden)]
    pub const CHUNK_PLAINTEXT_BYTES: usize = OBJECT_CHUNK_BYTES - TAG_BYTES;

    /// Checks the limits, and replaces what `name` and `media_type` may not contain.
    #[doc(hidden)]
    pub fn new(
        name: &str,
        media_type: &str,
        size_bytes: u64,
        thumbnail: Bytes,
        object: AttachmentObject,
    ) -> Result<Self, HistoryError> {
        check_limit("file_bytes", size_bytes.try_into().unwrap_or(usize::MAX), MAX_ATTACHMENT_BYTES)?;
        check_limit("name_bytes", name.len(), MAX_NAME_BYTES)?;
        check_limit("media_type_bytes", media_type.len(), MAX_NAME_BYTES)?;
        check_limit("thumbnail_bytes", thumbnail.len(), MAX_THUMBNAIL_BYTES)?;
        let is_valid_type = media_type.contains('/') && media_type.bytes().all(|byte| (b' '..=b'~').contains(&byte));
        let media_type = if is_valid_type { media_type } else { DEFAULT_MEDIA_TYPE }.to_owned();
        Ok(Self { name: sanitize_name(name), media_type, size_bytes, caption: String::new(), thumbnail, object })
    }

    /// Replaces the caption with `text`, less the first line of the message's text if `text` has it too.
    #[doc(hidden)]
    pub fn with_caption(self, text: &str) -> Result<Self, HistoryError> {
        let attachment = Self { caption: self.extract_caption(text).to_owned(), ..self };
        check_limit("content_bytes", attachment.build_content(None).body.len(), MAX_CONTENT_BYTES)?;
        Ok(attachment)
    }

    /// Returns the message's text.
    #[doc(hidden)]
    pub fn build_content(&self, relates_to: Option<Identity>) -> Content {
        let separator = if self.caption.is_empty() { "" } else { "\n" };
        Content { relates_to, ..Content::from_text([&self.format_first_line(), separator, &self.caption].concat()) }
    }

    /// Returns the size of the plaintext, which Padmé rounds up by at most 6.3%, and by 3.2% from 64 KiB.
    #[doc(hidden)]
    pub fn compute_padded_bytes(&self) -> u64 {
        let size_bytes = self.size_bytes.max(MIN_PADDED_BYTES);
        let exponent = size_bytes.ilog2();
        size_bytes.next_multiple_of(1 << (exponent - exponent.ilog2() - 1))
    }

    #[doc(hidden)]
    pub fn count_chunks(&self) -> usize {
        (self.compute_padded_bytes() as usize).div_ceil(Self::CHUNK_PLAINTEXT_BYTES)
    }

    /// Returns the size of all encrypted chunks.
    #[doc(hidden)]
    pub fn compute_object_bytes(&self) -> u64 {
        self.compute_padded_bytes() + (self.count_chunks() * TAG_BYTES) as u64
    }

    /// Returns the content of the operation `operation_id`. The salt is derived from the key, so that a restored copy of an
    /// upload creates the same operation as the original.
    #[doc(hidden)]
    pub fn encode_content(&self, relates_to: Option<Identity>, operation_id: OperationId) -> Bytes {
        let AttachmentObject { id, key, chunk_hashes } = &self.object;
        let salt = compute_short_hash([&b"ruvo attachment salt v1"[..], key, &operation_id.0]);
        let attachment = wire::Attachment {
            name: self.name.clone(),
            media_type: self.media_type.clone(),
            size_bytes: self.size_bytes,
            thumbnail: self.thumbnail.clone(),
            object_id: id.to_bytes(),
            key: Bytes::copy_from_slice(key),
            chunk_hashes: chunk_hashes.concat().into(),
        };
        let extension = wire::AttachmentExtension { attachment: Some(attachment) }.encode_to_vec();
        [&self.build_content(relates_to).encode(salt)[..], &extension].concat().into()
    }

    /// Parses any content, and its attachment if it has a valid one.
    #[doc(hidden)]
    pub fn decode_content(bytes: Bytes) -> Result<(Content, Option<Self>), OperationError> {
        let content = Content::decode(bytes.clone())?;
        let message = wire::AttachmentExtension::decode(bytes).ok().and_then(|extension| extension.attachment);
        let attachment = message.and_then(|message| Self::parse(message)?.with_caption(content.as_text()?).ok());
        Ok((content, attachment))
    }

    fn parse(message: wire::Attachment) -> Option<Self> {
        let (chunk_hashes, []) = message.chunk_hashes.as_chunks() else { return None };
        let (id, key) = (message.object_id[..].try_into().ok()?, message.key[..].try_into().ok()?);
        let object = AttachmentObject { id, key, chunk_hashes: chunk_hashes.to_vec() };
        let attachment = Self::new(&message.name, &message.media_type, message.size_bytes, message.thumbnail, object);
        attachment.ok().filter(|attachment| attachment.count_chunks() == chunk_hashes.len())
    }

    fn extract_caption<'a>(&self, text: &'a str) -> &'a str {
        text.strip_prefix(&self.format_first_line()).map_or(text, |rest| rest.strip_prefix('\n').unwrap_or(rest))
    }

    fn format_first_line(&self) -> String {
        format!("[file: {}]", self.name)
    }
}

/// Returns a name that selects no other directory if an app appends it to a path, on any system.
fn sanitize_name(name: &str) -> String {
    // Windows ignores the dots and spaces at the end of a name.
    if name.trim_matches(['.', ' ']).is_empty() {
        return "file".to_owned();
    }
    let is_path_syntax = |index, character| matches!(character, '/' | '\\' | '\0') || (index, character) == (1, ':');
    name.chars().enumerate().map(|(index, it)| if is_path_syntax(index, it) { '_' } else { it }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_attachment(size_bytes: u64) -> Attachment {
        let object = AttachmentObject { id: ObjectId([1; 16]), key: [2; 32], chunk_hashes: Vec::new() };
        let mut attachment = Attachment::new("a.txt", "text/plain", size_bytes, Bytes::new(), object).unwrap();
        attachment.object.chunk_hashes = vec![[3; 32]; attachment.count_chunks()];
        attachment
    }

    fn encode_and_decode(attachment: &Attachment) -> (Content, Option<Attachment>) {
        Attachment::decode_content(attachment.encode_content(None, OperationId([4; 16]))).unwrap()
    }

    #[test]
    fn attachment_survives_encoding() {
        for (size_bytes, caption) in [(0, ""), (1 << 20, "\nHello"), (MAX_ATTACHMENT_BYTES as u64, "[file: b.txt]")] {
            let attachment = Attachment { caption: caption.to_owned(), ..build_attachment(size_bytes) };
            assert_eq!(encode_and_decode(&attachment).1, Some(attachment));
        }
    }

    #[test]
    fn text_has_the_name_once_also_after_an_app_has_edited_all_of_it() {
        for caption in ["Hello", "[file: a.txt]\nHello"] {
            let bytes = build_attachment(5).with_caption(caption).unwrap().encode_content(None, OperationId([4; 16]));
            assert_eq!(Content::decode(bytes).unwrap(), Content::from_text("[file: a.txt]\nHello"));
        }
    }

    #[test]
    fn invalid_attachment_leaves_a_valid_text() {
        let too_large = Attachment { size_bytes: u64::MAX, ..build_attachment(5) };
        let too_few_hashes = Attachment { size_bytes: 5 << 20, ..build_attachment(5) };
        for attachment in [too_large, too_few_hashes] {
            assert_eq!(encode_and_decode(&attachment), (Content::from_text("[file: a.txt]"), None));
        }
        let wrong_wire_type = [&Content::from_text("Hello").encode([0; 16])[..], &[5 << 3, 1]].concat();
        assert_eq!(Attachment::decode_content(wrong_wire_type.into()).unwrap(), (Content::from_text("Hello"), None));
    }

    #[test]
    fn received_name_selects_no_path() {
        let cases = [("../../x", ".._.._x"), ("/etc/x", "_etc_x"), ("C:\\x", "C__x"), (".. ", "file"), ("", "file")];
        for (name, expected_name) in cases.into_iter().chain([("отчёт 12:30.pdf", "отчёт 12:30.pdf")]) {
            let attachment =
                Attachment { name: name.to_owned(), media_type: "a/b\r\nc".to_owned(), ..build_attachment(5) };
            let received = encode_and_decode(&attachment).1.unwrap();
            assert_eq!((&*received.name, &*received.media_type), (expected_name, DEFAULT_MEDIA_TYPE));
        }
    }

    #[test]
    fn padding_has_its_documented_bounds() {
        for size_bytes in (10..=26).flat_map(|exponent| [(1 << exponent) + 1, 3 << (exponent - 1)]) {
            let overhead = build_attachment(size_bytes).compute_padded_bytes() as f64 / size_bytes as f64 - 1.0;
            assert!((0.0..if size_bytes < 64 << 10 { 0.063 } else { 0.032 }).contains(&overhead), "{size_bytes}");
        }
        assert_eq!(build_attachment(0).compute_object_bytes(), build_attachment(1_000).compute_object_bytes());
    }
}
