//! `retained_contents`: the contents of pruned operations, until the account's other devices no longer count on them.

use ruvo_history::OperationHandle;

use crate::Result;
use crate::store::{Location, Store};

pub struct RetainedContents<'a>(&'a Store);

/// A step of the migration to format 10.
pub fn create_table(store: &Store) -> Result<()> {
    store
        .execute("CREATE TABLE retained_contents (handle INTEGER PRIMARY KEY, location INTEGER NOT NULL)", ())
        .map(drop)
}

impl Store {
    pub(crate) fn retained_contents(&self) -> RetainedContents<'_> {
        RetainedContents(self)
    }
}

impl RetainedContents<'_> {
    pub fn insert(&self, handle: OperationHandle, location: Location) -> Result<()> {
        self.0.execute("INSERT INTO retained_contents VALUES (?, ?)", (handle.0, location.0)).map(drop)
    }

    pub fn is_empty(&self) -> Result<bool> {
        self.0.query_value("SELECT NOT EXISTS (SELECT 1 FROM retained_contents)", ())
    }

    /// Returns the row with the greatest handle. An edit usually follows its message.
    pub fn find_last(&self) -> Result<Option<(OperationHandle, Location)>> {
        let sql = "SELECT handle, location FROM retained_contents ORDER BY handle DESC LIMIT 1";
        self.0.query_optional(sql, (), |row| Ok((OperationHandle(row.get(0)?), Location(row.get(1)?))))
    }

    /// Schedules the content of `handle` for [`Store::complete_erasures`], if it is retained.
    pub fn erase(&self, handle: OperationHandle) -> Result<()> {
        let sql = "DELETE FROM retained_contents WHERE handle = ? RETURNING location";
        let location = self.0.query_optional(sql, [handle.0], |row| row.get(0).map(Location))?;
        location.map_or(Ok(()), |location| self.0.erase_content(location))
    }

    pub fn erase_all(&self) -> Result<()> {
        self.0.execute("INSERT INTO erased_contents SELECT location FROM retained_contents", ())?;
        self.0.execute("DELETE FROM retained_contents", ()).map(drop)
    }
}
