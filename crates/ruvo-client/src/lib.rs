//! Ruvo's device SDK: end-to-end encrypted conversations whose history is the same on every device of an account.
//!
//! A [`Client`] is one device, stored in one directory. A change takes effect locally at once and waits in a durable
//! outbox, so every call without a timeout works offline. The history is a function of the set of operations that a
//! device has: concurrent edits have one winner, and a delete wins over every edit. A device that lacks operations,
//! because it is new, was restored or was offline for too long, fetches them from other devices by itself, and shows
//! [`Conversation::has_gap`] until it has them.
//!
//! ```no_run
#![doc = include_str!("../examples/two_devices.rs")]
//! ```

// A browser has no notification process, which is the only user of some items.
#![cfg_attr(target_family = "wasm", allow(dead_code, unused_imports))]

mod client;
mod crypto;
mod device;
mod directory;
mod error;
mod event;
#[doc(hidden)]
mod gap;
pub mod history_store;
mod link;
#[cfg(not(target_family = "wasm"))]
mod notification;
mod process;
mod profile;
mod recovery;
mod safety_number;
#[doc(hidden)]
pub mod store;
#[cfg(test)]
mod test_sender;
mod uptime;

#[cfg(not(target_family = "wasm"))]
pub use client::fetch_notification;
#[doc(hidden)]
pub use client::runtime;
pub use client::{
    BackupStatus, CancellationGuard, Client, Deadline, FileOptions, PendingAccount, PendingRecovery, Subscription,
    SyncReport,
};
#[doc(hidden)]
pub use device::ChangeCursor;
pub use device::{
    Conversation, Delivery, DeviceInfo, FailedOperation, FailureReason, Message, MessageState, Receipt, SyncProgress,
    Upload,
};
pub use device::{MAX_SIGNAL_CONTENT_BYTES, Signal};
pub use error::{Error, Result, TimeoutCause};
pub use event::Event;
pub use gap::{Gap, GapCause};
pub use link::LinkCode;
#[cfg(not(target_family = "wasm"))]
pub use notification::{Notification, decrypt_notification};
#[doc(hidden)]
pub use process::ProcessId;
pub use recovery::RecoveryKey;
pub use ruvo_history::{
    Attachment, Change, Conflict, Content, ConversationId, Digest, Direction, GroupLogEntry, HistoryError, Identity,
    MAX_ATTACHMENT_BYTES, MAX_CONTENT_BYTES, MAX_THUMBNAIL_BYTES, Member, OperationId, Position, RoleChanges,
    StateScope,
};
pub use ruvo_protocol::wire::{Envelope, GroupPolicy};
pub use ruvo_protocol::{AccountId, ClientConfig, DeviceId};
pub use safety_number::SafetyNumber;
pub use store::{StoreKey, StoreOptions};

/// The messages of the `.proto` files.
#[allow(missing_docs)]
mod wire {
    include!(concat!(env!("OUT_DIR"), "/ruvo.device.v1.rs"));
}
