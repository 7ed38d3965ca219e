//! Typed access to the device's tables. Each is reached through a method of [`Store`](super::Store).

pub mod attachments;
pub mod backfills;
pub mod backups;
pub mod consent;
pub mod conversation_gaps;
pub mod conversation_index;
pub mod deferred_envelopes;
pub mod device_lists;
pub mod expiries;
pub mod failures;
pub mod gaps;
pub mod group_answers;
pub mod key_cutoffs;
pub mod outbox;
pub mod receipts;
pub mod recipient_lists;
pub mod retained_contents;
pub mod sends;
pub mod sync_peers;
pub mod sync_transfers;
pub mod undecryptable;
pub mod unproven_dots;
pub mod unverified;
