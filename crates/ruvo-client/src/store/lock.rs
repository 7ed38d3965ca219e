//! The lock that admits one writer to a store's directory.
//!
//! It is a lock of the file `lock`. iOS kills an app that is suspended with such a lock in a shared container, but allows an
//! idle connection to a SQLite database in WAL mode. A suspendable writer therefore exchanges the file's lock for a
//! connection to `lock.sqlite`, and whoever gets the file's lock checks that there is no such connection.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use rusqlite::{Connection, ErrorCode, OpenFlags};

use super::files::{create_private_file, open_private_file};
use crate::process::ProcessId;
use crate::runtime::sleep;
use crate::{Deadline, Error, Result};

pub(super) const FILE_NAME: &str = "lock";
const DATABASE_FILE_NAME: &str = "lock.sqlite";
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The canonical paths of the locks that this process holds, or that an ancestor held when it forked.
static HOLDERS: Mutex<BTreeMap<PathBuf, ProcessId>> = Mutex::new(BTreeMap::new());

/// Holds the lock until it is dropped.
pub struct DirectoryLock {
    file: File,
    path: PathBuf,
    /// Replaces the lock of `file`.
    connection: Option<Connection>,
}

impl DirectoryLock {
    pub async fn acquire(directory: &Path, deadline: &Deadline) -> Result<Self> {
        let path = resolve_path(directory)?;
        let file = open_private_file(&path)?;
        while !try_lock(&file).map_err(Error::build_io(&path))? || has_connection(&path)? {
            unlock_file(&file);
            if deadline.has_passed() {
                return Err(Error::StoreLocked { path, timeout: deadline.timeout() });
            }
            sleep(POLL_INTERVAL).await;
            if deadline.is_cancelled() {
                return Err(Error::Cancelled);
            }
        }
        HOLDERS.lock().insert(path.clone(), ProcessId::current());
        Ok(Self { file, path, connection: None })
    }

    /// Exchanges the file's lock for the connection, which version 0.1.0 ignores. Call it once the store has a later format.
    pub fn allow_suspension(&mut self) -> Result<()> {
        let path = self.path.with_file_name(DATABASE_FILE_NAME);
        create_private_file(&path)?;
        let connection = connect(&path)?;
        connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA user_version")?;
        self.connection = Some(connection);
        unlock_file(&self.file);
        Ok(())
    }

    /// Fails if an ancestor had `directory` open when it forked. SQLite would reuse that connection's locks and log.
    pub fn refuse_inherited(directory: &Path) -> Result<()> {
        resolve_path(directory).map(drop)
    }
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        HOLDERS.lock().remove(&self.path);
        self.connection = None;
        // Closing the file is not enough while a child has a copy of its descriptor.
        unlock_file(&self.file);
    }
}

/// Whether a suspendable writer has the directory of `lock_path` open.
fn has_connection(lock_path: &Path) -> Result<bool> {
    let path = lock_path.with_file_name(DATABASE_FILE_NAME);
    if !path.exists() {
        return Ok(false);
    }
    match connect(&path)?.execute_batch("PRAGMA locking_mode = EXCLUSIVE; PRAGMA user_version") {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => Ok(true),
        result => Ok(result.map(|()| false)?),
    }
}

fn connect(path: &Path) -> Result<Connection> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    connection.busy_timeout(Duration::ZERO)?;
    Ok(connection)
}

/// Does nothing if this handle does not hold the lock.
fn unlock_file(file: &File) {
    let _ = cfg_select! {
        unix => rustix::fs::flock(file, rustix::fs::FlockOperation::Unlock),
        _ => file.unlock(),
    };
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
