//! Creates, locks, opens and closes a store's files.

use std::cell::RefCell;
use std::io;
use std::time::Duration;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags, ffi};

use super::files::{self, HAS_SHARED_MEMORY};
use super::key_check::is_schema_readable;
use super::lock::DirectoryLock;
use super::migration::OLDEST_FORMAT_VERSION;
use super::page_checksums::{add_checksums, register_vfs, reserve_checksums};
use super::{CONTENT_FILE_NAME, FORMAT_VERSION, HEADER_FILE_NAME, PayloadFile, Store, StoreOptions};
use crate::process::reseed_after_fork;
use crate::{Deadline, Error, Result};

/// How long the owner of a store and a process that only reads it wait for each other.
const BUSY_TIMEOUT: Duration = Duration::from_secs(1);
/// The part of the database's header that shows its format, its journal mode and its size.
const PLAINTEXT_HEADER_BYTES: u32 = 32;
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

/// How a connection uses the database.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    ReadOnly,
    ReadWrite,
    /// Keeps the index of the write-ahead log in memory instead of the `-shm` file, and so excludes all other connections.
    Exclusive,
}

impl Store {
    /// Opens a store, and first creates it and its directory if necessary.
    #[cfg(not(target_family = "wasm"))]
    pub fn create_or_open(options: impl Into<StoreOptions>, lock_timeout: impl Into<Deadline>) -> Result<Self> {
        crate::runtime::block_on(Self::create_or_open_async(options.into(), &lock_timeout.into()))
    }

    pub(crate) async fn create_or_open_async(options: StoreOptions, deadline: &Deadline) -> Result<Self> {
        files::create_directory(&options.directory)?;
        Self::open_for_writing(options, deadline).await
    }

    /// Opens an existing store.
    #[cfg(not(target_family = "wasm"))]
    pub fn open(options: impl Into<StoreOptions>, lock_timeout: impl Into<Deadline>) -> Result<Self> {
        crate::runtime::block_on(Self::open_async(options.into(), &lock_timeout.into()))
    }

    pub(crate) async fn open_async(options: StoreOptions, deadline: &Deadline) -> Result<Self> {
        Self::open_for_writing(require_database(options)?, deadline).await
    }

    /// Opens the last commit of an existing store for reading, even if another process has it open. That process cannot
    /// complete an erasure until the result is dropped.
    pub(crate) fn open_snapshot(options: StoreOptions) -> Result<Self> {
        let options = require_database(options)?;
        DirectoryLock::refuse_inherited(&options.directory)?;
        let connection = open_database(&options, Access::ReadOnly)?;
        connection.execute_batch("BEGIN")?;
        if read_format_version(&connection)?.is_none() {
            return Err(Error::NoDevice { directory: options.directory });
        }
        Self::open_payload_files(options, connection, None)
    }

    /// Whether this is a snapshot of a store that its owner has not migrated yet. Only its `state` table is readable.
    pub(crate) fn has_earlier_format(&self) -> Result<bool> {
        Ok(read_format_version(&self.connection)? != Some(FORMAT_VERSION))
    }

    async fn open_for_writing(options: StoreOptions, deadline: &Deadline) -> Result<Self> {
        let options = StoreOptions { directory: files::resolve_directory(&options.directory)?, ..options };
        let lock = DirectoryLock::acquire(&options.directory, deadline).await?;
        reseed_after_fork();
        files::create_missing_files(&options)?;
        let (mut connection, is_exclusive) = match open_database(&options, Access::ReadWrite) {
            // The history must stay readable on a full disk. iOS ends a suspended app that has such a lock.
            Err(error) if is_log_index_error(&error) && !options.is_suspendable => {
                tracing::warn!(%error, "cannot create the index of the log; notifications fail until the store is closed");
                (open_database(&options, Access::Exclusive)?, true)
            }
            result => (result?, !HAS_SHARED_MEMORY),
        };
        if options.key.is_none() && connection.pragma_query_value(None, "page_count", |row| row.get(0)) == Ok(0) {
            reserve_checksums(&connection, c"main")?;
        }
        connection.execute_batch(PRAGMAS)?;
        let version = read_format_version(&connection)?;
        if version.is_none() {
            create_schema(&mut connection, options.key.is_some())?;
        }
        let mut store = Self::open_payload_files(options, connection, Some(lock))?;
        store.log.get_mut().is_exclusive = is_exclusive;
        if let Err(error) = store.migrate(version.unwrap_or(OLDEST_FORMAT_VERSION)) {
            // The history must stay readable on a full disk. iOS ends a suspended app that has a transaction.
            let Some(version) = version.filter(|_| !store.options.is_suspendable) else { return Err(error) };
            tracing::warn!(%error, "cannot migrate the store; the next transaction retries");
            return store.stage_migration(version).map(|()| store).map_err(|_| error);
        }
        if store.options.key.is_none()
            && let Err(error) = add_checksums(&mut store.connection)
        {
            tracing::warn!(%error, "cannot add checksums to the database; the next process retries");
        }
        // A process that was killed may have left erased text, and commits that have not reached the disk.
        store.log.borrow_mut().is_unsynced = !store.is_log_empty()?;
        // The history must stay readable on a full or damaged disk.
        if let Err(error) = store.complete_erasures() {
            tracing::warn!(%error, "cannot overwrite erased text; the next transaction retries");
        }
        if let Some(lock) = store.lock.as_mut().filter(|_| store.options.is_suspendable) {
            lock.allow_suspension()?;
        }
        Ok(store)
    }

    pub(super) fn open_payload_files(
        options: StoreOptions,
        connection: Connection,
        lock: Option<DirectoryLock>,
    ) -> Result<Self> {
        let open_file = |name: &str| {
            let sql = "SELECT length, key FROM payload_files WHERE name = ?";
            let (length, key) = connection.query_row(sql, [name], |row| row.try_into())?;
            PayloadFile::open(options.directory.join(name), lock.is_some(), length, key).map(RefCell::new)
        };
        let (headers, contents) = (open_file(HEADER_FILE_NAME)?, open_file(CONTENT_FILE_NAME)?);
        Ok(Self { log: RefCell::default(), connection, options, headers, contents, lock })
    }
}

/// Closing leaves an empty write-ahead log, which SQLite would delete. A backup then has one, and restoring it overwrites
/// the log of a killed process. SQLite would replay that newer log onto the backup's database.
impl Drop for Store {
    fn drop(&mut self) {
        if self.lock.is_some()
            && let Err(error) = self.discard_transaction().and_then(|()| self.empty_log())
        {
            tracing::warn!(%error, "cannot empty the write-ahead log; the next process retries");
        }
    }
}

/// Connects to the database, and checks the key. Without one, SQLCipher is plain SQLite.
pub(super) fn open_database(options: &StoreOptions, access: Access) -> Result<Connection> {
    let directory = || options.directory.clone();
    match (try_open_database(options, access)?, &options.key) {
        (Some(connection), _) => Ok(connection),
        (None, None) => Err(Error::MissingStoreKey { directory: directory() }),
        (None, Some(_)) if try_open_database(&StoreOptions::new(directory()), access)?.is_some() => {
            Err(Error::StoreNotEncrypted { directory: directory() })
        }
        (None, Some(_)) => Err(Error::WrongStoreKey { directory: directory() }),
    }
}

/// Returns `None` if the key of `options`, or its lack, is not that of the database.
fn try_open_database(options: &StoreOptions, access: Access) -> Result<Option<Connection>> {
    let path = files::get_database_path(options);
    let flags = OpenFlags::SQLITE_OPEN_NO_MUTEX
        | match access {
            Access::ReadOnly => OpenFlags::SQLITE_OPEN_READ_ONLY,
            Access::ReadWrite | Access::Exclusive => OpenFlags::SQLITE_OPEN_READ_WRITE,
        };
    let connection = match options.key {
        Some(_) => Connection::open_with_flags(&path, flags)?,
        None => Connection::open_with_flags_and_vfs(&path, flags, register_vfs()?)?,
    };
    connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
    connection.busy_timeout(BUSY_TIMEOUT)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    let salt = files::read_salt(&options.directory)?;
    if let Some(key) = &options.key {
        // SQLCipher would also report a wrong key on standard error.
        connection.execute_batch("PRAGMA cipher_log_level = NONE")?;
        connection.key(None::<&str>, &key.to_blob_literal()[..], false)?;
        if let Some(salt) = &salt {
            connection.pragma_update(None, "cipher_plaintext_header_size", PLAINTEXT_HEADER_BYTES)?;
            connection.pragma_update(None, "cipher_salt", format!("x'{}'", hex::encode(salt)))?;
        }
    } else if salt.is_some() {
        return Ok(None);
    }
    if access == Access::Exclusive || !HAS_SHARED_MEMORY {
        connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
    }
    // A plaintext header is valid with any key, and only the schema after it is unreadable.
    let sql = if salt.is_some() { "SELECT 1 FROM sqlite_schema WHERE false" } else { "PRAGMA user_version" };
    // On Apple's systems, SQLite's default fsync leaves the data in the disk's cache. Elsewhere this has no effect.
    let Err(error) = connection.execute_batch(&format!("{sql}; PRAGMA fullfsync = ON")) else {
        return Ok(Some(connection));
    };
    match error.sqlite_error_code() {
        Some(ErrorCode::NotADatabase) => {}
        Some(ErrorCode::DatabaseCorrupt) if salt.is_some() => {}
        _ => return Err(error.into()),
    }
    if is_schema_readable(&connection, options.key.as_ref())? {
        let message = "a read has failed, or the first page or its salt is damaged; no other store key is needed";
        return Err(Error::build_io(&path)(io::Error::other(message)));
    }
    Ok(None)
}

/// Whether SQLite could not create or extend the `-shm` file.
fn is_log_index_error(error: &Error) -> bool {
    let Error::Database(error) = error else { return false };
    let code = error.sqlite_error().map(|error| error.extended_code.get());
    matches!(code, Some(ffi::SQLITE_IOERR_SHMOPEN | ffi::SQLITE_IOERR_SHMSIZE))
}

fn require_database(options: StoreOptions) -> Result<StoreOptions> {
    if files::has_database(&options) { Ok(options) } else { Err(Error::NoDevice { directory: options.directory }) }
}

/// Returns `None` for an empty database, and fails for one of an unsupported format.
fn read_format_version(connection: &Connection) -> Result<Option<u32>> {
    match connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
        0 => Ok(None),
        version @ OLDEST_FORMAT_VERSION..=FORMAT_VERSION => Ok(Some(version)),
        version => Err(Error::UnsupportedStoreVersion { version, supported_version: FORMAT_VERSION }),
    }
}

fn create_schema(connection: &mut Connection, is_encrypted: bool) -> Result<()> {
    let transaction = connection.transaction()?;
    transaction.execute_batch(include_str!("schema.sql"))?;
    transaction.execute_batch(crate::history_store::SCHEMA)?;
    for name in [HEADER_FILE_NAME, CONTENT_FILE_NAME] {
        let key = is_encrypted.then(rand::random::<[u8; 32]>);
        transaction.execute("INSERT INTO payload_files (name, length, key) VALUES (?, 0, ?)", (name, key))?;
    }
    transaction.pragma_update(None, "user_version", OLDEST_FORMAT_VERSION)?;
    Ok(transaction.commit()?)
}
