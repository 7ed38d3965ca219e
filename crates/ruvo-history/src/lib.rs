//! Ruvo's operation format and merge rules: a conversation's history is a pure function of its set of operations.
//!
//! [`History`] is the engine. It has no I/O and no clock, and reads and writes through a [`HistoryStore`], so it never
//! loads a conversation into memory. `docs/history.md` specifies the rules.
//!
//! ```
//! use ruvo_history::testing::TestDevice;
//! use ruvo_history::{Change, Content};
//!
//! let mut laptop = TestDevice::new(1, 1);
//! let mut phone = TestDevice::new(1, 2);
//! let mut tablet = TestDevice::new(1, 3);
//! let conversation_id = laptop.open_direct(TestDevice::derive_account_id(2));
//! let message = laptop.send_text(conversation_id, "Hello", 1_000);
//! let message_id = message.header.payload.identity.id;
//! phone.receive([&message]);
//!
//! // The laptop edits the message while the phone deletes it.
//! let edit = laptop.publish(conversation_id, Change::Edit { message_id, content: Content::from_text("Hi") }, 3_000);
//! let delete = phone.publish(conversation_id, Change::Delete { message_id }, 2_000);
//! laptop.receive(&delete);
//! phone.receive(&edit);
//! tablet.receive(edit.iter().chain(&delete).chain([&message]));
//!
//! for device in [&mut laptop, &mut phone, &mut tablet] {
//!     assert_eq!(device.read_texts(conversation_id), [None]);
//! }
//! ```

mod attachment;
mod codec;
mod content;
mod error;
mod group_log;
mod history;
mod ids;
mod membership;
mod memory_store;
mod merge;
mod operation;
mod store;
pub mod testing;
mod version_vector;

pub use attachment::{Attachment, AttachmentObject, MAX_ATTACHMENT_BYTES, MAX_THUMBNAIL_BYTES};
pub use content::Content;
pub use error::{HistoryError, OperationError, StoreError};
pub use group_log::{GroupLogEntry, RoleChanges};
pub use history::{
    Change, Changes, Conflict, ConversationSettings, ConversationSummary, Conversion, ConvertedOutbox, Created, Digest,
    Draft, GroupBranch, GroupLogStatus, History, Hole, ImportStatus, IntentStep, LocalDevice, LostRemovals, Member,
    Message, PrunedPage, Recipients, RegisterSummary, Sealed, StateRepeatNeed, StateScope, StateSummary, SyncCursor,
    SyncFilter, SyncPage, SyncRequest,
};
pub use ids::{ConversationId, Dot, Identity, Lane, MembershipId, OperationId, Position, Stream};
pub use membership::MembershipCache;
pub use memory_store::MemoryStore;
pub use operation::{Action, AuthenticOperation, Header, Operation, Payload, Placement, Removal, Role, View};
pub use store::{
    Direction, GroupRecordKind, HistoryStore, OperationHandle, Record, RemovedRecord, Resolution, Status, SubjectKey,
};
pub use version_vector::{Counters, VersionVector};

/// The messages of the `.proto` files.
#[allow(missing_docs)]
mod wire {
    include!(concat!(env!("OUT_DIR"), "/ruvo.history.v1.rs"));
}

/// The encoded size of an operation. It leaves room for encryption within the relay's limit on a body.
pub const MAX_OPERATION_BYTES: usize = ruvo_protocol::limits::MAX_BODY_BYTES - (2 << 10);
/// The size of the body of a message, of an edit or of a state value.
pub const MAX_CONTENT_BYTES: usize = 96 << 10;
/// The longest lifetime of a message: ten years.
pub const MAX_LIFETIME_MS: u64 = 3_653 * 86_400_000;
/// The size of a content type or of a state key.
pub const MAX_NAME_BYTES: usize = 255;
/// The members of a group.
pub const MAX_MEMBER_COUNT: usize = ruvo_protocol::limits::MAX_RECIPIENT_COUNT;

/// Returns the SHA-256 hash of the concatenation of `parts`.
fn compute_hash<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> [u8; 32] {
    use sha2::Digest;
    parts.into_iter().fold(sha2::Sha256::new(), sha2::Sha256::chain_update).finalize().into()
}

/// Returns the first 16 bytes of [`compute_hash`].
fn compute_short_hash<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> [u8; 16] {
    let hash = compute_hash(parts);
    std::array::from_fn(|index| hash[index])
}
