//! `undecryptable_messages`: Megolm messages whose key is missing.

use bytes::Bytes;
use ruvo_protocol::{DeviceAddress, GroupAuthorization};

use crate::Result;
use crate::crypto::inbound_megolm::InboundSessionId;
use crate::store::{Store, bind_address, read_authorization};

/// The messages that are kept per sending device. Sync recovers the others as well.
const MAX_MESSAGE_COUNT: u32 = 4_096;

pub struct UndecryptableTable<'a>(&'a Store);

impl Store {
    pub(crate) fn undecryptable(&self) -> UndecryptableTable<'_> {
        UndecryptableTable(self)
    }
}

impl UndecryptableTable<'_> {
    pub fn insert(
        &self,
        session: InboundSessionId,
        message_index: u32,
        ciphertext: &[u8],
        authorization: Option<GroupAuthorization>,
    ) -> Result<()> {
        let (account_id, device_index, session_id) = session.bind();
        // Beyond the limit, one row without a ciphertext, with the IDs 0, stands for all further messages.
        let is_full = self.0.query_value(
            "SELECT CASE WHEN EXISTS (SELECT 1 FROM undecryptable_messages
                 WHERE account_id = ?1 AND device_index = ?2 AND session_id = 0 AND message_index = 0) THEN 1
             ELSE (SELECT count(*) FROM undecryptable_messages WHERE account_id = ?1 AND device_index = ?2) >= ?3 END",
            (account_id, device_index, MAX_MESSAGE_COUNT),
        )?;
        let (session_id, message_index, ciphertext) =
            if is_full { (0, 0, None) } else { (session_id, message_index, Some(ciphertext)) };
        self.0.execute(
            "REPLACE INTO undecryptable_messages
                 (account_id, device_index, session_id, message_index, ciphertext, group_authorization)
             VALUES (?, ?, ?, ?, ?, ?)",
            (
                account_id,
                device_index,
                session_id,
                message_index,
                ciphertext,
                authorization.map(GroupAuthorization::encode),
            ),
        )?;
        Ok(())
    }

    pub fn has_messages(&self, sender: DeviceAddress) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM undecryptable_messages WHERE account_id = ? AND device_index = ?)";
        self.0.query_value(sql, bind_address(sender))
    }

    /// Removes `authorization` from the first message of `sender` whose envelope had it, and returns whether there was one.
    pub fn take_authorization(&self, sender: DeviceAddress, authorization: GroupAuthorization) -> Result<bool> {
        let (account_id, device_index) = bind_address(sender);
        let sql = "UPDATE undecryptable_messages SET group_authorization = NULL WHERE rowid = (
                SELECT min(rowid) FROM undecryptable_messages
                WHERE account_id = ? AND device_index = ? AND group_authorization = ?)";
        Ok(self.0.execute(sql, (account_id, device_index, authorization.encode()))? > 0)
    }

    pub fn delete_sender(&self, sender: DeviceAddress) -> Result<()> {
        let sql = "DELETE FROM undecryptable_messages WHERE account_id = ? AND device_index = ?";
        self.0.execute(sql, bind_address(sender)).map(drop)
    }

    /// Deletes the messages of `session` unless it has more than `max_count`, and returns whether it deleted any.
    pub fn delete_session(&self, session: InboundSessionId, max_count: u64) -> Result<bool> {
        let (account_id, device_index, session_id) = session.bind();
        let sql = "WITH messages AS (
                SELECT rowid AS id FROM undecryptable_messages WHERE account_id = ? AND device_index = ? AND session_id = ?)
            DELETE FROM undecryptable_messages WHERE rowid IN messages AND (SELECT count(*) FROM messages) <= ?";
        let max_count = max_count.min(MAX_MESSAGE_COUNT.into());
        Ok(self.0.execute(sql, (account_id, device_index, session_id, max_count))? > 0)
    }

    /// Deletes the first message of `session` from `min_index` on, and returns its index, its ciphertext and its
    /// envelope's authorization.
    pub fn take_first(
        &self,
        session: InboundSessionId,
        min_index: i64,
    ) -> Result<Option<(i64, Bytes, Option<GroupAuthorization>)>> {
        let (account_id, device_index, session_id) = session.bind();
        self.0.query_optional(
            "DELETE FROM undecryptable_messages WHERE rowid = (
                 SELECT rowid FROM undecryptable_messages
                 WHERE account_id = ? AND device_index = ? AND session_id = ? AND message_index >= ?
                     AND ciphertext NOT NULL
                 ORDER BY message_index LIMIT 1)
             RETURNING message_index, ciphertext, group_authorization",
            (account_id, device_index, session_id, min_index),
            |row| Ok((row.get(0)?, row.get::<_, Vec<u8>>(1)?.into(), read_authorization(row, 2)?)),
        )
    }
}
