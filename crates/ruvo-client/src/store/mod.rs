//! The device's directory: a SQLite database, two payload files, attachments, and a lock that admits one writer at a time.

mod attachment_files;
#[cfg(not(target_family = "wasm"))]
mod background;
#[cfg(target_family = "wasm")]
mod browser;
#[cfg(not(target_family = "wasm"))]
mod file_identity;
#[cfg(not(target_family = "wasm"))]
mod files;
#[cfg(test)]
mod fixture_tests;
mod key_check;
#[cfg(not(target_family = "wasm"))]
mod lock;
mod migration;
mod open;
mod options;
mod page_checksums;
mod payload_file;
#[cfg(not(target_family = "wasm"))]
mod salt;
mod secret_bytes;
pub(crate) mod tables;
#[cfg(test)]
pub mod tests;
mod transaction;

use std::cell::RefCell;

pub(crate) use attachment_files::AttachmentFile;
#[cfg(target_family = "wasm")]
pub use attachment_files::{AttachmentDirectory, set_attachment_directory};
#[cfg(target_family = "wasm")]
pub use browser::set_payload_handles;
#[cfg(target_family = "wasm")]
use browser::{background, files, lock};
pub use options::{StoreKey, StoreOptions};
pub(crate) use payload_file::Location;
use payload_file::PayloadFile;
use rusqlite::{Connection, OptionalExtension, Params, Row};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};
pub(crate) use secret_bytes::SecretBytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use transaction::Durability;
use transaction::LogState;

use crate::{Error, Result};

/// The format of the tables, in SQLite's `user_version`. 0 is an empty database.
const FORMAT_VERSION: u32 = 10;
const DATABASE_FILE_NAME: &str = "device.sqlite";
const HEADER_FILE_NAME: &str = "headers";
const CONTENT_FILE_NAME: &str = "contents";

/// An open store. Unless it is a snapshot, it holds the directory's lock until it is dropped.
pub struct Store {
    // Declared first, so that its checkpoint has ended when the database closes.
    log: RefCell<LogState>,
    connection: Connection,
    options: StoreOptions,
    /// The operations' headers.
    pub(crate) headers: RefCell<PayloadFile>,
    /// The operations' contents. They have a file of their own, so that erasing many frees whole blocks.
    pub(crate) contents: RefCell<PayloadFile>,
    // Declared last, so that the database closes before the lock is released.
    lock: Option<lock::DirectoryLock>,
}

impl Store {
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
        let value: Option<SecretBytes> =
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
pub(crate) fn encode_json(value: &impl Serialize) -> SecretBytes {
    let mut bytes = SecretBytes::default();
    serde_json::to_writer(&mut bytes, value).expect("stored state has only string and integer map keys");
    bytes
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

/// Returns the two parameters that the rows after `address` exceed, or with `None` all rows.
pub(crate) fn bind_lower_bound(address: Option<DeviceAddress>) -> ([u8; 16], i64) {
    address.map_or(([0; 16], -1), |address| (address.account_id.0, address.device_index.0.into()))
}

/// Parses the column `index`, which is an envelope's `group_authorization` or NULL.
fn read_authorization(
    row: &rusqlite::Row<'_>,
    index: usize,
) -> rusqlite::Result<Option<ruvo_protocol::GroupAuthorization>> {
    Ok(row.get::<_, Option<Vec<u8>>>(index)?.and_then(|bytes| ruvo_protocol::GroupAuthorization::decode(&bytes)))
}
