//! The integer keys of conversations and streams.

use foldhash::HashMap;
use ruvo_history::{ConversationId, StoreError, Stream};

use super::sql::Database;

/// Caches the keys that one transaction uses.
pub struct Keys<'a> {
    database: Database<'a>,
    conversations: HashMap<ConversationId, i64>,
    streams: HashMap<(ConversationId, Stream), i64>,
}

impl<'a> Keys<'a> {
    pub fn new(database: Database<'a>) -> Self {
        Self { database, conversations: HashMap::default(), streams: HashMap::default() }
    }

    /// Returns `None` for an unknown conversation. As a query's parameter, that matches no row.
    pub fn find_conversation(&mut self, id: ConversationId) -> Result<Option<i64>, StoreError> {
        if let Some(&key) = self.conversations.get(&id) {
            return Ok(Some(key));
        }
        let key = self.database.query_value("SELECT key FROM history_conversations WHERE id = ?", [id.0])?;
        self.conversations.extend(key.map(|key| (id, key)));
        Ok(key)
    }

    pub fn find_stream(&mut self, id: ConversationId, stream: Stream) -> Result<Option<i64>, StoreError> {
        if let Some(&key) = self.streams.get(&(id, stream)) {
            return Ok(Some(key));
        }
        let sql = "SELECT key FROM history_streams WHERE conversation_key = ? AND stream = ?";
        let key = self.database.query_value(sql, (self.find_conversation(id)?, stream.to_bytes()))?;
        self.streams.extend(key.map(|key| ((id, stream), key)));
        Ok(key)
    }

    pub fn ensure_conversation(&mut self, id: ConversationId) -> Result<i64, StoreError> {
        match self.find_conversation(id)? {
            Some(key) => Ok(key),
            None => self.database.insert_row("INSERT INTO history_conversations (id) VALUES (?)", [id.0]),
        }
    }

    pub fn ensure_stream(&mut self, id: ConversationId, stream: Stream) -> Result<i64, StoreError> {
        match self.find_stream(id, stream)? {
            Some(key) => Ok(key),
            None => self.database.insert_row(
                "INSERT INTO history_streams (conversation_key, stream) VALUES (?, ?)",
                (self.ensure_conversation(id)?, stream.to_bytes()),
            ),
        }
    }
}
