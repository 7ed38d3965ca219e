//! Lets other commands use a directory while `watch` runs on it. Each holds a shared lock on one file, and `watch`
//! closes the device for as long as any does.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

const FILE_NAME: &str = "command-lock";

/// The open file. Dropping it releases its lock.
pub struct CommandLock(File);

impl CommandLock {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let mut options = File::options();
        std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
        options.create(true).append(true).open(directory.join(FILE_NAME)).map(Self)
    }

    /// Tells `watch` that this command needs the device.
    pub fn announce_command(directory: &Path) -> io::Result<Self> {
        let lock = Self::open(directory)?;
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
