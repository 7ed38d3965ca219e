//! The device SDK.

pub mod history_store;
