//! `sends`: encrypted sends that are not complete. A retry uses the same bytes.

use std::collections::{BTreeMap, BTreeSet};

use prost::Message;
use ruvo_protocol::AccountId;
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

    /// Returns for each of `account_ids` the key of the first send to it in the Megolm session `session_id` that still has one.
    /// An earlier key would decrypt messages from before the account joined the session's audience.
    pub fn find_earliest_keys(
        &self,
        session_id: i64,
        mut account_ids: BTreeSet<AccountId>,
    ) -> Result<BTreeMap<AccountId, MegolmKey>> {
        let sql = "SELECT send_sequence, megolm_key FROM sends WHERE session_id = ? AND megolm_key NOT NULL ORDER BY 1";
        let rows: Vec<(u64, Vec<u8>)> = self.0.query_all(sql, [session_id], |row| row.try_into())?;
        let mut keys = BTreeMap::new();
        for (send_sequence, key) in rows {
            if account_ids.is_empty() {
                break;
            }
            let key = MegolmKey { session_id, key: key.into() };
            for recipient in self.load(send_sequence)?.recipients {
                let account_id = recipient.account_id[..].try_into().ok().and_then(|id| account_ids.take(&id));
                keys.extend(account_id.map(|account_id| (account_id, key.clone())));
            }
        }
        Ok(keys)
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

#[cfg(test)]
mod tests {
    use ruvo_protocol::wire::Recipient;

    use super::*;
    use crate::store::tests::create_store;

    #[test]
    fn account_gets_no_key_from_before_the_first_send_to_it() {
        let (store, _directory) = create_store();
        let account_ids = [1, 2, 3].map(|byte| AccountId([byte; 16]));
        let build_key = |byte| MegolmKey { session_id: 5, key: vec![byte].into() };
        for (send_sequence, recipient_count) in [(1, 1), (2, 2), (3, 2)] {
            let build_recipient = |id: &AccountId| Recipient { account_id: id.to_bytes(), ..Recipient::default() };
            let recipients = account_ids[..recipient_count].iter().map(build_recipient).collect();
            let send = Send { send_sequence, recipients, ..Send::default() };
            store.sends().insert(&send, Some(&build_key(send_sequence as u8))).unwrap();
        }
        let expected_keys = BTreeMap::from([(account_ids[0], build_key(1)), (account_ids[1], build_key(2))]);
        assert_eq!(store.sends().find_earliest_keys(5, account_ids.into()).unwrap(), expected_keys);
    }
}
