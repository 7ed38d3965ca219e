//! `backfills`: Megolm keys to send to the devices that a send omitted. A row stays until its own send is complete.

use std::collections::BTreeSet;

use ruvo_protocol::AccountId;

use crate::Result;
use crate::store::{Store, read_account_id};
use crate::wire::MegolmKey;

pub struct BackfillTable<'a>(&'a Store);

/// A key for the devices that an account added after `known_version`.
pub struct Backfill {
    pub account_id: AccountId,
    pub session_id: i64,
    pub known_version: u32,
    pub current_version: u32,
    /// The last send that supplies those devices, once it is queued.
    pub queued_sequence: Option<u64>,
}

impl Store {
    pub(crate) fn backfills(&self) -> BackfillTable<'_> {
        BackfillTable(self)
    }
}

impl BackfillTable<'_> {
    /// Adds the key of the stored send `send_sequence`, which is empty if it was discarded. Of one session, the earliest
    /// key is kept. A backfill that grows must be sent again.
    pub fn insert(
        &self,
        send_sequence: u64,
        account_id: AccountId,
        known_version: u32,
        current_version: u32,
    ) -> Result<()> {
        let sql =
            "INSERT INTO backfills (account_id, known_version, current_version, session_id, send_sequence, megolm_key)
            SELECT ?, ?, ?, session_id, send_sequence, coalesce(megolm_key, x'') FROM sends
            WHERE send_sequence = ? AND session_id NOT NULL
            ON CONFLICT DO UPDATE SET
                known_version = min(known_version, excluded.known_version),
                current_version = max(current_version, excluded.current_version),
                megolm_key = iif(excluded.send_sequence < send_sequence, excluded.megolm_key, megolm_key),
                send_sequence = min(send_sequence, excluded.send_sequence),
                queued_sequence = NULL
            WHERE excluded.known_version < known_version OR excluded.current_version > current_version
                OR excluded.send_sequence < send_sequence";
        self.0.execute(sql, (account_id.0, known_version, current_version, send_sequence)).map(drop)
    }

    pub fn is_empty(&self) -> Result<bool> {
        self.0.query_value("SELECT NOT EXISTS (SELECT 1 FROM backfills)", ())
    }

    pub fn list_accounts(&self) -> Result<BTreeSet<AccountId>> {
        self.0.query_all("SELECT DISTINCT account_id FROM backfills", (), read_account_id)
    }

    /// Returns each backfill with its key, unless that was discarded.
    pub fn load_all(&self) -> Result<Vec<(Backfill, Option<MegolmKey>)>> {
        let sql = "SELECT account_id, session_id, known_version, current_version, queued_sequence, megolm_key
            FROM backfills ORDER BY send_sequence";
        self.0.query_all(sql, (), |row| {
            let (account_id, session_id, known_version, current_version, queued_sequence, key): (
                _,
                _,
                _,
                _,
                _,
                Vec<u8>,
            ) = row.try_into()?;
            let account_id = AccountId(account_id);
            let key = (!key.is_empty()).then(|| MegolmKey { session_id, key: key.into() });
            Ok((Backfill { account_id, session_id, known_version, current_version, queued_sequence }, key))
        })
    }

    pub fn mark_queued(&self, account_id: AccountId, session_id: i64, queued_sequence: u64) -> Result<()> {
        let sql = "UPDATE backfills SET queued_sequence = ? WHERE account_id = ? AND session_id = ?";
        self.0.execute(sql, (queued_sequence, account_id.0, session_id)).map(drop)
    }

    /// Makes all backfills due again, after their sends were deleted.
    pub fn clear_queued_sequences(&self) -> Result<()> {
        self.0.execute("UPDATE backfills SET queued_sequence = NULL", ()).map(drop)
    }

    pub fn delete(&self, account_id: AccountId, session_id: i64) -> Result<()> {
        let sql = "DELETE FROM backfills WHERE account_id = ? AND session_id = ?";
        self.0.execute(sql, (account_id.0, session_id)).map(drop)
    }

    pub fn discard_keys(&self, session_id: i64) -> Result<()> {
        self.0.execute("UPDATE backfills SET megolm_key = x'' WHERE session_id = ?", [session_id]).map(drop)
    }
}
