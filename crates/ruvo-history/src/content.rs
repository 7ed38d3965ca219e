//! The typed content of messages and edits.

use bytes::Bytes;
use prost::Message;

use crate::{Identity, OperationError, compute_hash, wire};

/// What a message or one of its edits says. The engine does not interpret it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Content {
    /// A media type, or any name that the app chooses.
    pub content_type: String,
    /// At most [`MAX_CONTENT_BYTES`](crate::MAX_CONTENT_BYTES).
    pub body: Bytes,
    /// The message that this one answers or reacts to. It need not have arrived.
    pub relates_to: Option<Identity>,
}

impl Content {
    /// The content type of UTF-8 text.
    pub const TEXT_TYPE: &str = "text/plain";

    /// Creates a text.
    pub fn from_text(text: impl Into<String>) -> Self {
        Self { content_type: Self::TEXT_TYPE.to_owned(), body: text.into().into(), relates_to: None }
    }

    /// The body, if it is a valid text.
    pub fn as_text(&self) -> Option<&str> {
        str::from_utf8(&self.body).ok().filter(|_| self.content_type == Self::TEXT_TYPE)
    }

    /// Returns the bytes of [`Operation::content`](crate::Operation::content).
    pub fn encode(&self, salt: [u8; 16]) -> Bytes {
        let content_type = if self.content_type == Self::TEXT_TYPE { String::new() } else { self.content_type.clone() };
        let relates_to = self.relates_to.map(Into::into);
        wire::Content { salt: salt.to_vec().into(), content_type, body: self.body.clone(), relates_to }
            .encode_to_vec()
            .into()
    }

    /// Parses the result of [`Self::encode`].
    pub fn decode(bytes: Bytes) -> Result<Self, OperationError> {
        let wire::Content { content_type, body, relates_to, .. } = wire::Content::decode(bytes)?;
        let content_type = if content_type.is_empty() { Self::TEXT_TYPE.to_owned() } else { content_type };
        Ok(Self { content_type, body, relates_to: relates_to.map(TryInto::try_into).transpose()? })
    }

    /// Returns the salted hash of the result of [`Self::encode`].
    pub fn compute_hash(encoded_content: &[u8]) -> [u8; 32] {
        compute_hash([b"ruvo content v1", encoded_content])
    }
}
