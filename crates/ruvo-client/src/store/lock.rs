//! The lock that admits one writer to a store's directory.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::open::open_private_file;
use crate::process::ProcessId;
use crate::{Error, Result};

pub(super) const FILE_NAME: &str = "lock";
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The canonical paths of the locks that this process holds, or that an ancestor held when it forked.
static HOLDERS: Mutex<BTreeMap<PathBuf, ProcessId>> = Mutex::new(BTreeMap::new());

/// Holds the lock until it is dropped.
pub struct DirectoryLock {
    file: File,
    path: PathBuf,
}

impl DirectoryLock {
    pub fn acquire(directory: &Path, timeout: Duration) -> Result<Self> {
        let path = resolve_path(directory)?;
        let (file, started_at) = (open_private_file(&path)?, Instant::now());
        while !try_lock(&file).map_err(Error::build_io(&path))? {
            if started_at.elapsed() >= timeout {
                return Err(Error::StoreLocked { path, timeout });
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        HOLDERS.lock().insert(path.clone(), ProcessId::current());
        Ok(Self { file, path })
    }

    /// Fails if an ancestor had `directory` open when it forked. SQLite would reuse that connection's locks and log.
    pub fn refuse_inherited(directory: &Path) -> Result<()> {
        resolve_path(directory).map(drop)
    }
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        HOLDERS.lock().remove(&self.path);
        // Closing the file is not enough while a child has a copy of its descriptor.
        #[cfg(unix)]
        let _ = rustix::fs::flock(&self.file, rustix::fs::FlockOperation::Unlock);
    }
}

/// Returns false if another handle holds the lock.
fn try_lock(file: &File) -> io::Result<bool> {
    // `File::try_lock` is unsupported on Android.
    let result = cfg_select! {
        unix => rustix::fs::flock(file, rustix::fs::FlockOperation::NonBlockingLockExclusive).map_err(io::Error::from),
        _ => file.try_lock().map_err(io::Error::from),
    };
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
        result => result.map(|()| true),
    }
}

/// Returns the canonical path of the lock's file, unless the lock is inherited.
fn resolve_path(directory: &Path) -> Result<PathBuf> {
    let path = directory.canonicalize().map_err(Error::build_io(directory))?.join(FILE_NAME);
    HOLDERS.lock().get(&path).map_or(Ok(()), |holder| holder.require_current())?;
    Ok(path)
}
