//! The device's directory: a SQLite database, two payload files, and a lock that admits one process at a time.

mod background;
mod payload_file;
#[cfg(test)]
pub mod tests;
mod transaction;

use std::cell::RefCell;
use std::fs::{DirBuilder, File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

pub(crate) use payload_file::Location;
use payload_file::PayloadFile;
use rusqlite::{Connection, OptionalExtension, Params, Row};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use transaction::Durability;
use transaction::LogState;

use crate::{Error, Result};

/// The format of the tables, in SQLite's `user_version`. 0 is an empty database.
const FORMAT_VERSION: u32 = 3;
const DATABASE_FILE_NAME: &str = "device.sqlite";
const HEADER_FILE_NAME: &str = "headers";
const CONTENT_FILE_NAME: &str = "contents";
const LOCK_FILE_NAME: &str = "lock";
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// How long the store waits for another process that only reads it.
const READER_TIMEOUT: Duration = Duration::from_secs(1);
const STATEMENT_CACHE_CAPACITY: usize = 256;

/// [`Store::begin`] lowers `synchronous` for a deferred transaction, and [`Store::commit`] schedules the checkpoints.
const PRAGMAS: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA secure_delete = ON;
    PRAGMA foreign_keys = ON;
    PRAGMA temp_store = MEMORY;
    PRAGMA cache_size = -16384;
    PRAGMA wal_autocheckpoint = 0;
";

/// An open store. It holds the directory's lock until it is dropped.
pub struct Store {
    // Declared first, so that its checkpoint has ended when the database closes.
    log: RefCell<LogState>,
    connection: Connection,
    database_path: PathBuf,
    /// The operations' headers.
    pub(crate) headers: RefCell<PayloadFile>,
    /// The operations' contents. They have a file of their own, so that erasing many frees whole blocks.
    pub(crate) contents: RefCell<PayloadFile>,
    // Declared last, so that the database closes before the lock is released.
    _lock_file: File,
}

impl Store {
    /// Opens the store in `directory`, creating both if necessary.
    pub fn create_or_open(directory: &Path, lock_timeout: Duration) -> Result<Self> {
        let mut builder = DirBuilder::new();
        #[cfg(unix)]
        std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
        builder.recursive(true).create(directory).map_err(Error::build_io(directory))?;
        Self::open_files(directory, lock_timeout)
    }

    /// Opens an existing store.
    pub fn open(directory: &Path, lock_timeout: Duration) -> Result<Self> {
        if !directory.join(DATABASE_FILE_NAME).exists() {
            return Err(Error::NoDevice { directory: directory.to_owned() });
        }
        Self::open_files(directory, lock_timeout)
    }

    fn open_files(directory: &Path, lock_timeout: Duration) -> Result<Self> {
        let lock_file = acquire_lock(directory.join(LOCK_FILE_NAME), lock_timeout)?;
        // SQLite gives the log the database's permissions. Both contain private keys.
        let database_path = directory.join(DATABASE_FILE_NAME);
        // SQLite syncs the directory when it creates the log.
        for name in [DATABASE_FILE_NAME, HEADER_FILE_NAME, CONTENT_FILE_NAME] {
            // Closing a file would release the locks of this process's other connections to it.
            if !directory.join(name).exists() {
                open_private_file(&directory.join(name))?;
            }
        }
        let mut connection = Connection::open(&database_path)?;
        connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
        connection.busy_timeout(READER_TIMEOUT)?;
        connection.execute_batch(PRAGMAS)?;
        match connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
            0 => create_schema(&mut connection)?,
            FORMAT_VERSION => {}
            version => return Err(Error::UnsupportedStoreVersion { version, supported_version: FORMAT_VERSION }),
        }
        let open_payload_file = |name: &str| {
            let sql = "SELECT length, key FROM payload_files WHERE name = ?";
            let (length, key) = connection.query_row(sql, [name], |row| row.try_into())?;
            PayloadFile::open(directory.join(name), true, length, key).map(RefCell::new)
        };
        let (headers, contents) = (open_payload_file(HEADER_FILE_NAME)?, open_payload_file(CONTENT_FILE_NAME)?);
        let store =
            Self { log: RefCell::default(), connection, database_path, headers, contents, _lock_file: lock_file };
        // A process that was killed may have left erased text, and commits that have not reached the disk.
        store.log.borrow_mut().is_unsynced = !store.is_log_empty()?;
        store.complete_erasures()?;
        Ok(store)
    }

    pub(crate) fn connection(&self) -> &Connection {
        &self.connection
    }

    fn list_payload_files(&self) -> [(&'static str, &RefCell<PayloadFile>); 2] {
        [(HEADER_FILE_NAME, &self.headers), (CONTENT_FILE_NAME, &self.contents)]
    }

    /// Runs a cached statement and returns the number of changed rows.
    pub(crate) fn execute(&self, sql: &str, parameters: impl Params) -> Result<usize> {
        Ok(self.connection.prepare_cached(sql)?.execute(parameters)?)
    }

    /// Returns the first row of a cached query.
    pub(crate) fn query_optional<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnOnce(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Option<T>> {
        Ok(self.connection.prepare_cached(sql)?.query_row(parameters, read_row).optional()?)
    }

    /// Returns the first column of a cached query that always has a row.
    pub(crate) fn query_value<T: rusqlite::types::FromSql>(&self, sql: &str, parameters: impl Params) -> Result<T> {
        Ok(self.connection.prepare_cached(sql)?.query_row(parameters, |row| row.get(0))?)
    }

    /// Returns all rows of a cached query.
    pub(crate) fn query_all<T, C: FromIterator<T>>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<C> {
        Ok(self.connection.prepare_cached(sql)?.query_map(parameters, read_row)?.collect::<rusqlite::Result<C>>()?)
    }

    /// Returns the value that [`Self::save_state`] stored under `name`.
    pub(crate) fn load_state<T: DeserializeOwned>(&self, name: &'static str) -> Result<Option<T>> {
        let value: Option<Vec<u8>> =
            self.query_optional("SELECT value FROM state WHERE name = ?", [name], |row| row.get(0))?;
        value.map(|value| decode_json(name, &value)).transpose()
    }

    pub(crate) fn load_required_state<T: DeserializeOwned>(&self, name: &'static str) -> Result<T> {
        self.load_state(name)?.ok_or_else(|| Error::build_corruption(name, "it is missing"))
    }

    pub(crate) fn save_state(&self, name: &'static str, value: &impl Serialize) -> Result<()> {
        self.execute("REPLACE INTO state (name, value) VALUES (?, ?)", (name, encode_json(value))).map(drop)
    }
}

/// Serializes stored state. vodozemac's Olm state needs a self-describing format.
pub(crate) fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("stored state has only string and integer map keys")
}

pub(crate) fn decode_json<T: DeserializeOwned>(record: &'static str, bytes: &[u8]) -> Result<T> {
    serde_json::from_slice(bytes).map_err(|error| Error::build_corruption(record, error))
}

pub(crate) fn decode_message<M: prost::Message + Default>(record: &'static str, bytes: Vec<u8>) -> Result<M> {
    M::decode(bytes::Bytes::from(bytes)).map_err(|error| Error::build_corruption(record, error))
}

/// Reads a row whose first column is an account ID.
pub(crate) fn read_account_id(row: &Row<'_>) -> rusqlite::Result<AccountId> {
    row.get(0).map(AccountId)
}

/// Reads a row whose first two columns are an account ID and a device index.
pub(crate) fn read_address(row: &Row<'_>) -> rusqlite::Result<DeviceAddress> {
    Ok(DeviceAddress { account_id: read_account_id(row)?, device_index: DeviceIndex(row.get(1)?) })
}

/// Returns the two parameters that select a device's rows.
pub(crate) fn bind_address(address: DeviceAddress) -> ([u8; 16], u32) {
    (address.account_id.0, address.device_index.0)
}

fn create_schema(connection: &mut Connection) -> Result<()> {
    let transaction = connection.transaction()?;
    transaction.execute_batch(include_str!("schema.sql"))?;
    transaction.execute_batch(crate::history_store::SCHEMA)?;
    for name in [HEADER_FILE_NAME, CONTENT_FILE_NAME] {
        transaction.execute("INSERT INTO payload_files (name, length) VALUES (?, 0)", [name])?;
    }
    transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
    Ok(transaction.commit()?)
}

fn open_private_file(path: &Path) -> Result<File> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.create(true).append(true).open(path).map_err(Error::build_io(path))
}

fn acquire_lock(path: PathBuf, timeout: Duration) -> Result<File> {
    let file = open_private_file(&path)?;
    let started_at = Instant::now();
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) if started_at.elapsed() < timeout => std::thread::sleep(LOCK_POLL_INTERVAL),
            Err(TryLockError::WouldBlock) => return Err(Error::StoreLocked { path, timeout }),
            Err(TryLockError::Error(source)) => return Err(Error::Io { path, source: source.into() }),
        }
    }
}
