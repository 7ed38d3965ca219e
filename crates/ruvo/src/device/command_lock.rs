//! Lets other commands use a directory while `watch` or a transfer runs on it. Each holds a shared lock on one file, and
//! `watch` closes the device for as long as any does. A second file does the same for the commands that a transfer yields to.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

/// Which commands hold a lock.
#[derive(Clone, Copy)]
pub enum LockScope {
    /// All but `watch`.
    AllCommands,
    /// All but `watch`, `send-file` and `download-file`.
    ShortCommands,
}

/// The open file. Dropping it releases its lock.
pub struct CommandLock(File);

impl CommandLock {
    pub fn open(directory: &Path, scope: LockScope) -> io::Result<Self> {
        let name = match scope {
            LockScope::AllCommands => "command-lock",
            LockScope::ShortCommands => "short-command-lock",
        };
        let mut options = File::options();
        std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
        options.create(true).append(true).open(directory.join(name)).map(Self)
    }

    /// Tells those that yield to `scope` that this command needs the device.
    pub fn announce_command(directory: &Path, scope: LockScope) -> io::Result<Self> {
        let lock = Self::open(directory, scope)?;
        lock.0.lock_shared().map(|()| lock)
    }

    pub fn has_commands(&self) -> io::Result<bool> {
        match self.0.try_lock() {
            Ok(()) => self.0.unlock().map(|()| false),
            Err(TryLockError::WouldBlock) => Ok(true),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    pub fn wait_for_commands(&self) -> io::Result<()> {
        self.0.lock().and_then(|()| self.0.unlock())
    }
}
