//! `sends`: encrypted sends that are not complete. A retry uses the same bytes.

use prost::Message;
use ruvo_protocol::wire::Send;

use crate::Result;
use crate::store::{Store, decode_message};
use crate::wire::MegolmKey;

pub struct SendTable<'a>(&'a Store);

impl Store {
    pub(crate) fn sends(&self) -> SendTable<'_> {
        SendTable(self)
    }
}

impl SendTable<'_> {
    /// `key` is the Megolm key of the send's body.
    pub fn insert(&self, send: &Send, key: Option<&MegolmKey>) -> Result<()> {
        let sql = "INSERT INTO sends (send_sequence, send_id, session_id, megolm_key, send) VALUES (?, ?, ?, ?, ?)";
        let (session_id, key) = key.map(|key| (key.session_id, &key.key[..])).unzip();
        self.0
            .execute(sql, (send.send_sequence, send.send_id.cast_signed(), session_id, key, send.encode_to_vec()))
            .map(drop)
    }

    pub fn load(&self, send_sequence: u64) -> Result<Send> {
        decode_message("send", self.0.query_value("SELECT send FROM sends WHERE send_sequence = ?", [send_sequence])?)
    }

    pub fn load_all(&self) -> Result<Vec<Send>> {
        let sends: Vec<_> = self.0.query_all("SELECT send FROM sends ORDER BY send_sequence", (), |row| row.get(0))?;
        sends.into_iter().map(|send| decode_message("send", send)).collect()
    }

    pub fn load_send_id(&self, send_sequence: u64) -> Result<u64> {
        let sql = "SELECT send_id FROM sends WHERE send_sequence = ?";
        self.0.query_value(sql, [send_sequence]).map(i64::cast_unsigned)
    }

    pub fn list_send_ids(&self) -> Result<Vec<u64>> {
        self.0.query_all("SELECT send_id FROM sends", (), |row| row.get(0).map(i64::cast_unsigned))
    }

    /// Returns the key of the first send of the Megolm session `session_id` that still has one.
    pub fn find_earliest_key(&self, session_id: i64) -> Result<Option<MegolmKey>> {
        self.0.query_optional(
            "SELECT megolm_key FROM sends WHERE session_id = ? AND megolm_key NOT NULL ORDER BY send_sequence LIMIT 1",
            [session_id],
            |row| Ok(MegolmKey { session_id, key: row.get::<_, Vec<u8>>(0)?.into() }),
        )
    }

    /// Keeps only the sequence and the IDs of `send`.
    pub fn discard_payload(&self, send: Send) -> Result<()> {
        let identifiers = Send { recipients: Vec::new(), body: Default::default(), ..send };
        let sql = "UPDATE sends SET send = ?, megolm_key = NULL WHERE send_sequence = ?";
        self.0.execute(sql, (identifiers.encode_to_vec(), identifiers.send_sequence)).map(drop)
    }

    pub fn discard_keys(&self, session_id: i64) -> Result<()> {
        self.0.execute("UPDATE sends SET megolm_key = NULL WHERE session_id = ?", [session_id]).map(drop)
    }

    pub fn delete_through(&self, send_sequence: u64) -> Result<()> {
        self.0.execute("DELETE FROM sends WHERE send_sequence <= ?", [send_sequence]).map(drop)
    }

    pub fn delete_all(&self) -> Result<()> {
        self.0.execute("DELETE FROM sends", ()).map(drop)
    }
}
