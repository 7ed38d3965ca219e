//! Cached statements whose errors are [`StoreError`]s.

use bytes::Bytes;
use rusqlite::types::FromSql;
use rusqlite::{CachedStatement, Connection, OptionalExtension, Params, Row};
use ruvo_history::StoreError;

#[derive(Clone, Copy)]
pub struct Database<'a>(pub &'a Connection);

impl<'a> Database<'a> {
    pub fn prepare(self, sql: &str) -> Result<CachedStatement<'a>, StoreError> {
        self.0.prepare_cached(sql).map_err(StoreError::new)
    }

    pub fn execute(self, sql: &str, parameters: impl Params) -> Result<(), StoreError> {
        self.prepare(sql)?.execute(parameters).map(drop).map_err(StoreError::new)
    }

    /// Executes an `INSERT` and returns the new row's key.
    pub fn insert_row(self, sql: &str, parameters: impl Params) -> Result<i64, StoreError> {
        self.prepare(sql)?.insert(parameters).map_err(StoreError::new)
    }

    /// Returns the first column of the first row, or `None` if there is no row or the value is null.
    pub fn query_value<T: FromSql>(self, sql: &str, parameters: impl Params) -> Result<Option<T>, StoreError> {
        Ok(self.prepare(sql)?.query_row(parameters, |row| row.get(0)).optional().map_err(StoreError::new)?.flatten())
    }

    pub fn query_bytes(self, sql: &str, parameters: impl Params) -> Result<Option<Bytes>, StoreError> {
        Ok(self.query_value::<Vec<u8>>(sql, parameters)?.map(Bytes::from))
    }

    /// Returns the first `limit` rows. A bound `LIMIT` would make SQLite compile the statement again on each call.
    pub fn query_rows<T>(
        self,
        sql: &str,
        parameters: impl Params,
        limit: usize,
        parse_row: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>, StoreError> {
        let mut statement = self.prepare(sql)?;
        statement.query_map(parameters, parse_row).and_then(|rows| rows.take(limit).collect()).map_err(StoreError::new)
    }
}

/// Converts a counter or a timestamp. Valid ones are below 2^63.
pub fn to_integer(value: u64) -> i64 {
    value.try_into().unwrap_or(i64::MAX)
}
