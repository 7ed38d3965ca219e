//! The device's directory: one SQLite database, and a lock that admits one process at a time.

use std::fs::{DirBuilder, File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rusqlite::{Connection, OptionalExtension, Params, Row};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

/// The format of the tables, in SQLite's `user_version`. 0 is an empty database.
const FORMAT_VERSION: u32 = 2;
const DATABASE_FILE_NAME: &str = "device.sqlite";
const LOCK_FILE_NAME: &str = "lock";
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);
const STATEMENT_CACHE_CAPACITY: usize = 256;

/// `synchronous = FULL` makes each commit durable before the device acknowledges or sends anything.
/// `locking_mode = EXCLUSIVE` saves system calls, because the lock file already excludes other processes.
const PRAGMAS: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA secure_delete = ON;
    PRAGMA foreign_keys = ON;
    PRAGMA temp_store = MEMORY;
    PRAGMA cache_size = -16384;
    PRAGMA wal_autocheckpoint = 10000;
";

/// An open database. It holds the directory's lock until it is dropped.
pub struct Store {
    connection: Connection,
    // Declared last, so that the database closes before the lock is released.
    _lock_file: File,
}

impl Store {
    /// Opens the store in `directory`, creating both if necessary.
    pub fn create_or_open(directory: &Path, lock_timeout: Duration) -> Result<Self> {
        let mut builder = DirBuilder::new();
        #[cfg(unix)]
        std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
        builder
            .recursive(true)
            .create(directory)
            .map_err(|source| Error::Io { path: directory.to_owned(), source: source.into() })?;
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
        open_private_file(&database_path)?;
        let mut connection = Connection::open(database_path)?;
        connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
        connection.execute_batch(PRAGMAS)?;
        match connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
            0 => create_schema(&mut connection)?,
            FORMAT_VERSION => {}
            version => return Err(Error::UnsupportedStoreVersion { version, supported_version: FORMAT_VERSION }),
        }
        let store = Self { connection, _lock_file: lock_file };
        // A process that was killed may have left erased text in the log.
        store.truncate_log()?;
        Ok(store)
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    /// Empties the write-ahead log, whose old page versions may contain erased text. No transaction may be open.
    pub fn truncate_log(&self) -> Result<()> {
        Ok(self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?)
    }

    /// Runs a cached statement and returns the number of changed rows.
    pub fn execute(&self, sql: &str, parameters: impl Params) -> Result<usize> {
        Ok(self.connection.prepare_cached(sql)?.execute(parameters)?)
    }

    /// Returns the first row of a cached query.
    pub fn query_optional<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnOnce(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Option<T>> {
        Ok(self.connection.prepare_cached(sql)?.query_row(parameters, read_row).optional()?)
    }

    /// Returns the first column of a cached query that always has a row.
    pub fn query_value<T: rusqlite::types::FromSql>(&self, sql: &str, parameters: impl Params) -> Result<T> {
        Ok(self.connection.prepare_cached(sql)?.query_row(parameters, |row| row.get(0))?)
    }

    /// Returns all rows of a cached query.
    pub fn query_all<T, C: FromIterator<T>>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<C> {
        Ok(self.connection.prepare_cached(sql)?.query_map(parameters, read_row)?.collect::<rusqlite::Result<C>>()?)
    }

    /// Returns the value that [`Self::save_state`] stored under `name`.
    pub fn load_state<T: DeserializeOwned>(&self, name: &'static str) -> Result<Option<T>> {
        let value: Option<Vec<u8>> =
            self.query_optional("SELECT value FROM state WHERE name = ?", [name], |row| row.get(0))?;
        value.map(|value| decode_json(name, &value)).transpose()
    }

    pub fn load_required_state<T: DeserializeOwned>(&self, name: &'static str) -> Result<T> {
        self.load_state(name)?.ok_or_else(|| Error::build_corruption(name, "it is missing"))
    }

    pub fn save_state(&self, name: &'static str, value: &impl Serialize) -> Result<()> {
        self.execute("REPLACE INTO state (name, value) VALUES (?, ?)", (name, encode_json(value))).map(drop)
    }
}

/// Serializes stored state. vodozemac's Olm state needs a self-describing format.
pub fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("stored state has only string and integer map keys")
}

pub fn decode_json<T: DeserializeOwned>(record: &'static str, bytes: &[u8]) -> Result<T> {
    serde_json::from_slice(bytes).map_err(|error| Error::build_corruption(record, error))
}

pub fn decode_message<M: prost::Message + Default>(record: &'static str, bytes: Vec<u8>) -> Result<M> {
    M::decode(bytes::Bytes::from(bytes)).map_err(|error| Error::build_corruption(record, error))
}

/// Reads a row whose first column is an account ID.
pub fn read_account_id(row: &Row<'_>) -> rusqlite::Result<AccountId> {
    row.get(0).map(AccountId)
}

/// Reads a row whose first two columns are an account ID and a device index.
pub fn read_address(row: &Row<'_>) -> rusqlite::Result<DeviceAddress> {
    Ok(DeviceAddress { account_id: read_account_id(row)?, device_index: DeviceIndex(row.get(1)?) })
}

/// Returns the two parameters that select a device's rows.
pub fn bind_address(address: DeviceAddress) -> ([u8; 16], u32) {
    (address.account_id.0, address.device_index.0)
}

fn create_schema(connection: &mut Connection) -> Result<()> {
    let transaction = connection.transaction()?;
    transaction.execute_batch(include_str!("schema.sql"))?;
    transaction.execute_batch(crate::history_store::SCHEMA)?;
    transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
    Ok(transaction.commit()?)
}

fn open_private_file(path: &Path) -> Result<File> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options
        .create(true)
        .append(true)
        .open(path)
        .map_err(|source| Error::Io { path: path.to_owned(), source: source.into() })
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

#[cfg(test)]
pub mod tests {
    use super::*;

    /// Returns an empty store, and the directory that must outlive it.
    pub fn create_store() -> (Store, tempfile::TempDir) {
        let directory = tempfile::tempdir().unwrap();
        (Store::create_or_open(directory.path(), Duration::ZERO).unwrap(), directory)
    }

    #[test]
    fn open_refuses_a_locked_store_and_a_newer_format() {
        let (store, directory) = create_store();
        assert!(matches!(Store::open(directory.path(), Duration::ZERO), Err(Error::StoreLocked { .. })));
        store.connection.pragma_update(None, "user_version", FORMAT_VERSION + 1).unwrap();
        drop(store);
        assert!(matches!(Store::open(directory.path(), Duration::ZERO), Err(Error::UnsupportedStoreVersion { .. })));
    }
}
