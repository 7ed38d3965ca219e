//! `backfills`: Megolm keys to send to the devices that a send omitted.

use ruvo_protocol::AccountId;

use crate::Result;
use crate::store::{Store, read_account_id};
use crate::wire::MegolmKey;

pub struct BackfillTable<'a>(&'a Store);

/// A key for the devices that an account added after `known_version`.
pub struct Backfill {
    pub account_id: AccountId,
    pub known_version: u32,
    pub current_version: u32,
    pub key: MegolmKey,
}

impl Store {
    pub(crate) fn backfills(&self) -> BackfillTable<'_> {
        BackfillTable(self)
    }
}

impl BackfillTable<'_> {
    /// Adds the key of the stored send `send_sequence`, if it has one. Of one session, the earliest key is kept.
    pub fn insert(
        &self,
        send_sequence: u64,
        account_id: AccountId,
        known_version: u32,
        current_version: u32,
    ) -> Result<()> {
        let sql =
            "INSERT INTO backfills (account_id, known_version, current_version, session_id, send_sequence, megolm_key)
            SELECT ?, ?, ?, session_id, send_sequence, megolm_key FROM sends
            WHERE send_sequence = ? AND megolm_key NOT NULL
            ON CONFLICT DO UPDATE SET
                known_version = min(known_version, excluded.known_version),
                current_version = max(current_version, excluded.current_version),
                megolm_key = iif(excluded.send_sequence < send_sequence, excluded.megolm_key, megolm_key),
                send_sequence = min(send_sequence, excluded.send_sequence)";
        self.0.execute(sql, (account_id.0, known_version, current_version, send_sequence)).map(drop)
    }

    pub fn load_all(&self) -> Result<Vec<Backfill>> {
        let sql = "SELECT account_id, known_version, current_version, session_id, megolm_key FROM backfills
            ORDER BY send_sequence";
        self.0.query_all(sql, (), |row| {
            let key = MegolmKey { session_id: row.get(3)?, key: row.get::<_, Vec<u8>>(4)?.into() };
            let (known_version, current_version) = (row.get(1)?, row.get(2)?);
            Ok(Backfill { account_id: read_account_id(row)?, known_version, current_version, key })
        })
    }

    pub fn delete(&self, account_id: AccountId, session_id: i64) -> Result<()> {
        let sql = "DELETE FROM backfills WHERE account_id = ? AND session_id = ?";
        self.0.execute(sql, (account_id.0, session_id)).map(drop)
    }

    /// Deletes the keys that decrypt a stored send.
    pub fn delete_keys_of_sends(&self) -> Result<()> {
        self.0.execute("DELETE FROM backfills WHERE session_id IN (SELECT session_id FROM sends)", ()).map(drop)
    }
}
