//! How an object of the object store is named and divided into chunks.

use std::fmt;

use crate::limits::OBJECT_CHUNK_BYTES;
use crate::wire::ObjectKind;
use crate::{AccountId, define_id};

/// The feature version that has the requests of `object.proto`.
pub const OBJECT_FEATURE_VERSION: u32 = 4;

define_id!(
    /// An attachment, or a part of a backup: random, and chosen by the device that uploads it.
    ObjectId,
    "object_id"
);

/// Returns the size of each chunk of an object of `size_bytes`, in order.
pub fn list_chunk_sizes(size_bytes: u64) -> impl Iterator<Item = usize> {
    let offsets = (0..size_bytes).step_by(OBJECT_CHUNK_BYTES);
    offsets.map(move |offset| (size_bytes - offset).min(OBJECT_CHUNK_BYTES as u64) as usize)
}

/// One chunk of an object. Its text form is `KIND/OWNER-OBJECT-INDEX`, which sorts by the owner's shard hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub struct ChunkName {
    pub kind: ObjectKind,
    pub owner_id: AccountId,
    pub object_id: ObjectId,
    pub index: u8,
}

impl ChunkName {
    /// Returns the text before the slash in the names of `kind`.
    pub fn get_directory(kind: ObjectKind) -> &'static str {
        match kind {
            ObjectKind::Attachment => "attachments",
            ObjectKind::Backup => "backups",
        }
    }

    /// Returns the chunk whose text form is exactly `text`.
    pub fn parse(text: &str) -> Option<Self> {
        let (directory, rest) = text.split_once('/')?;
        let kind = [ObjectKind::Attachment, ObjectKind::Backup]
            .into_iter()
            .find(|&it| Self::get_directory(it) == directory)?;
        let (owner_id, rest) = rest.split_once('-')?;
        let (object_id, index) = rest.split_once('-')?;
        let name = Self {
            kind,
            owner_id: owner_id.parse().ok()?,
            object_id: object_id.parse().ok()?,
            index: index.parse().ok()?,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for ChunkName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}-{}-{:03}", Self::get_directory(self.kind), self.owner_id, self.object_id, self.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_accepts_only_the_text_form() {
        let name = ChunkName {
            kind: ObjectKind::Backup,
            owner_id: AccountId([0xab; 16]),
            object_id: ObjectId([1; 16]),
            index: 7,
        };
        let text = name.to_string();
        assert_eq!(ChunkName::parse(&text), Some(name));
        for other in [text.replace("ab", "AB"), text.replace("-007", "-7"), format!("../{text}"), format!("{text}/..")]
        {
            assert_eq!(ChunkName::parse(&other), None, "{other}");
        }
    }
}
