//! What the account's backup has, as far as this device has imported or written it.

use std::collections::BTreeSet;

use ruvo_history::{ConversationId, OperationHandle, VersionVector};
use serde::{Deserialize, Serialize};

use crate::store::Store;
use crate::{Error, Result};

const STATE_NAME: &str = "backup";

pub struct BackupTable<'a>(&'a Store);

/// The part of the backup that the tables describe.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct BackupPosition {
    /// The ID and the hash of the last manifest that the device has accepted.
    pub revision: Option<(u64, [u8; 32])>,
    /// The last segment that was imported, written or found damaged.
    pub last_number: u64,
    pub damaged_numbers: BTreeSet<u64>,
    /// Whether the device has once imported all that it could, or has found no backup.
    pub has_imported: bool,
}

/// The operations of one conversation in the backup.
#[derive(Default)]
pub struct BackupDots {
    /// As in the history's version vector.
    pub known: VersionVector,
    /// Those without their content, which this device has or awaits.
    pub awaited_contents: VersionVector,
}

impl Store {
    pub(crate) fn backups(&self) -> BackupTable<'_> {
        BackupTable(self)
    }
}

impl BackupTable<'_> {
    pub fn load_position(&self) -> Result<BackupPosition> {
        self.0.load_state(STATE_NAME).map(Option::unwrap_or_default)
    }

    pub fn save_position(&self, position: &BackupPosition) -> Result<()> {
        self.0.save_state(STATE_NAME, position)
    }

    /// Forgets what the backup has. The position stays.
    pub fn clear(&self) -> Result<()> {
        let tables = ["backup_dots", "backup_contents", "backup_batches"];
        tables.iter().try_for_each(|table| self.0.execute(&format!("DELETE FROM {table}"), ()).map(drop))
    }

    pub fn load_dots(&self, id: ConversationId) -> Result<BackupDots> {
        let sql = "SELECT known, awaited_contents FROM backup_dots WHERE conversation_id = ?";
        let (known, awaited_contents) = self.0.query_optional(sql, [id.0], |row| row.try_into())?.unwrap_or_default();
        Ok(BackupDots { known: decode_vector(known)?, awaited_contents: decode_vector(awaited_contents)? })
    }

    pub fn save_dots(&self, id: ConversationId, dots: &BackupDots) -> Result<()> {
        let parameters = (id.0, &dots.known.encode()[..], &dots.awaited_contents.encode()[..]);
        self.0.execute("REPLACE INTO backup_dots VALUES (?, ?, ?)", parameters).map(drop)
    }

    /// Returns the dots whose content each segment has, with the number that it had then.
    pub fn load_contents(&self, id: ConversationId) -> Result<Vec<(u64, VersionVector)>> {
        let sql = "SELECT segment_number, dots FROM backup_contents WHERE conversation_id = ?";
        let rows: Vec<(u64, _)> = self.0.query_all(sql, [id.0], |row| row.try_into())?;
        rows.into_iter().map(|(number, dots)| Ok((number, decode_vector(dots)?))).collect()
    }

    pub fn save_contents(&self, id: ConversationId, segment_number: u64, dots: &VersionVector) -> Result<()> {
        let parameters = (id.0, segment_number, &dots.encode()[..]);
        self.0.execute("REPLACE INTO backup_contents VALUES (?, ?, ?)", parameters).map(drop)
    }

    /// Whether the backup has the batch without operations that has `hash`.
    pub fn has_batch(&self, hash: [u8; 32]) -> Result<bool> {
        self.0.query_value("SELECT EXISTS (SELECT 1 FROM backup_batches WHERE hash = ?)", [hash])
    }

    pub fn insert_batch(&self, hash: [u8; 32]) -> Result<()> {
        self.0.execute("REPLACE INTO backup_batches VALUES (?)", [hash]).map(drop)
    }

    /// Returns the operations of the conversation `id` that stay out of the backup, because the relay may yet refuse them.
    pub fn list_unacknowledged_handles(&self, id: ConversationId) -> Result<Vec<OperationHandle>> {
        let sql = "SELECT handle FROM outbox WHERE conversation_id = ? AND intent_id IS NULL";
        self.0.query_all(sql, [id.0], |row| row.get(0).map(OperationHandle))
    }
}

fn decode_vector(bytes: Vec<u8>) -> Result<VersionVector> {
    VersionVector::decode(bytes.into()).map_err(|error| Error::build_corruption("dots of the backup", error))
}
