//! Tells a copy of the history, such as a backup, which contents it must erase.

use super::History;
use crate::merge::Subject;
use crate::{Action, Dot, HistoryError, Payload, Record};

impl History<'_> {
    /// If `payload` belongs to a deleted message, returns the dots of its copies and edits. Otherwise returns none.
    pub fn list_erased_dots(&mut self, payload: &Payload) -> Result<Vec<Dot>, HistoryError> {
        let subject @ Subject::Message(.., identity) = Subject::from_payload(payload) else { return Ok(Vec::new()) };
        let mut records = self.load_subject(&subject)?;
        records.retain(|record| !record.header.is_pending());
        let is_delete = |Record { header, .. }: &Record| {
            matches!(header.payload.action, Action::Delete { .. }) && header.payload.identity.author == identity.author
        };
        let is_deleted = records.iter().any(is_delete);
        let revisions = records.iter().filter(|record| is_deleted && record.header.payload.content_hash.is_some());
        Ok(revisions.map(|record| record.header.dot()).collect())
    }
}
