//! Typed access to the device's tables. Each is reached through a method of [`Store`](super::Store).

pub mod backfills;
pub mod device_lists;
pub mod failures;
pub mod holds;
pub mod outbox;
pub mod receipts;
pub mod sends;
pub mod undecryptable;
pub mod unverified;
