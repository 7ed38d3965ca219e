//! The device SDK for other languages, through uniffi. The doc comments of exported items become their documentation.
//!
//! This crate only adapts `ruvo-client`: identifiers become strings, errors become one class per cause, and calls that
//! wait for the relay become asynchronous. `docs/bindings.md` is the manual.

mod account;
mod attachments;
mod backup;
mod blocking_call;
mod client;
mod conversations;
mod enrollment;
mod error;
mod events;
mod gaps;
mod group_log;
mod notifications;
mod outbox;
mod records;
mod scalars;
mod signals;
mod unconfirmed_account;

uniffi::setup_scaffolding!("ruvo");
