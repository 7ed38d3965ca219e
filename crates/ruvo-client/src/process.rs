//! Notices a `fork`, whose child has the parent's memory and files but only one of its threads.

use std::cell::Cell;

use crate::{Error, Result};

/// The process that created a value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ProcessId(u32);

impl ProcessId {
    /// Returns the calling process.
    pub fn current() -> Self {
        cfg_select! {
            target_family = "wasm" => Self(0),
            _ => Self(std::process::id()),
        }
    }

    /// Whether this is the calling process.
    pub fn is_current(self) -> bool {
        self == Self::current()
    }

    /// Fails in any other process.
    pub fn require_current(self) -> Result<()> {
        if self.is_current() { Ok(()) } else { Err(Error::Forked { process_id: self.0 }) }
    }
}

/// Gives the thread's generator a new seed at the thread's first call in each process. A child would otherwise repeat
/// the nonces, keys and IDs that its parent draws.
pub fn reseed_after_fork() {
    thread_local! {
        static SEEDING_PROCESS: Cell<Option<ProcessId>> = const { Cell::new(None) };
    }
    let process_id = Some(ProcessId::current());
    if SEEDING_PROCESS.replace(process_id) != process_id {
        rand::rng().reseed().expect("the operating system supplies random bytes");
    }
}
