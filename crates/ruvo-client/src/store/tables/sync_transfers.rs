//! `sync_request_fragments` and `sync_transfers`: other devices' requests, and the rest of the answers to them.

use bytes::Bytes;
use prost::Message;
use ruvo_history::{ConversationId, SyncCursor, VersionVector};
use ruvo_protocol::DeviceAddress;

use crate::store::{Store, bind_address, bind_lower_bound, decode_message, read_address};
use crate::wire::{SyncComplete, SyncRequest};
use crate::{Error, Result};

/// A row of `sync_transfers`.
pub enum Transfer {
    /// Its answer is not planned yet.
    Request(SyncRequest),
    Conversation(ConversationTransfer, Option<SyncCursor>),
    Completion(SyncComplete),
}

/// What a peer needs of one conversation.
pub struct ConversationTransfer {
    pub conversation_id: ConversationId,
    /// The dots that it does not need.
    pub known: VersionVector,
    /// The dots of which it needs only the content.
    pub awaited_contents: VersionVector,
    pub asks_all_authors: bool,
}

pub struct TransferTable<'a>(&'a Store);

impl Store {
    pub(crate) fn sync_transfers(&self) -> TransferTable<'_> {
        TransferTable(self)
    }
}

impl TransferTable<'_> {
    pub fn count_fragment_bytes(&self, peer: DeviceAddress) -> Result<u64> {
        let sql =
            "SELECT coalesce(max(end_offset), 0) FROM sync_request_fragments WHERE account_id = ? AND device_index = ?";
        self.0.query_value(sql, bind_address(peer))
    }

    pub fn insert_fragment(&self, peer: DeviceAddress, end_offset: u64, data: &[u8]) -> Result<()> {
        let sql = "INSERT INTO sync_request_fragments (account_id, device_index, end_offset, data) VALUES (?, ?, ?, ?)";
        self.0.execute(sql, (peer.account_id.0, peer.device_index.0, end_offset, data)).map(drop)
    }

    /// Deletes the fragments of `peer`, and returns their concatenation.
    pub fn take_fragments(&self, peer: DeviceAddress) -> Result<Bytes> {
        let sql =
            "SELECT data FROM sync_request_fragments WHERE account_id = ? AND device_index = ? ORDER BY end_offset";
        let fragments: Vec<Vec<u8>> = self.0.query_all(sql, bind_address(peer), |row| row.get(0))?;
        self.0.execute(
            "DELETE FROM sync_request_fragments WHERE account_id = ? AND device_index = ?",
            bind_address(peer),
        )?;
        Ok(fragments.concat().into())
    }

    pub fn insert_request(&self, peer: DeviceAddress, request: &SyncRequest) -> Result<()> {
        let sql = "INSERT INTO sync_transfers (account_id, device_index, request) VALUES (?, ?, ?)";
        self.0.execute(sql, (peer.account_id.0, peer.device_index.0, request.encode_to_vec())).map(drop)
    }

    /// A transfer of the same conversation that is under way starts again instead, with its own, older vector.
    pub fn insert_conversation(&self, peer: DeviceAddress, transfer: &ConversationTransfer) -> Result<()> {
        self.0.execute(
            "INSERT INTO sync_transfers
                 (account_id, device_index, conversation_id, version_vector, awaited_contents, asks_all_authors)
             VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT DO UPDATE SET cursor = NULL",
            (
                peer.account_id.0,
                peer.device_index.0,
                transfer.conversation_id.0,
                &transfer.known.encode()[..],
                &transfer.awaited_contents.encode()[..],
                transfer.asks_all_authors,
            ),
        )?;
        Ok(())
    }

    pub fn insert_completion(&self, peer: DeviceAddress, complete: &SyncComplete) -> Result<()> {
        let sql = "INSERT INTO sync_transfers (account_id, device_index, completion) VALUES (?, ?, ?)";
        self.0.execute(sql, (peer.account_id.0, peer.device_index.0, complete.encode_to_vec())).map(drop)
    }

    pub fn list_peers(&self) -> Result<Vec<DeviceAddress>> {
        self.0.query_all("SELECT DISTINCT account_id, device_index FROM sync_transfers", (), read_address)
    }

    /// Returns the first of [`Self::list_peers`] beyond `after`.
    pub fn find_peer(&self, after: Option<DeviceAddress>) -> Result<Option<DeviceAddress>> {
        let sql = "SELECT account_id, device_index FROM sync_transfers WHERE (account_id, device_index) > (?, ?) ORDER BY 1, 2";
        self.0.query_optional(sql, bind_lower_bound(after), read_address)
    }

    /// Returns the ID of the request of `peer` whose answer is unfinished.
    pub fn find_request_id(&self, peer: DeviceAddress) -> Result<Option<u64>> {
        let sql = "SELECT request, completion FROM sync_transfers
                   WHERE account_id = ? AND device_index = ? AND conversation_id IS NULL";
        Ok(match self.0.query_optional(sql, bind_address(peer), |row| row.try_into())? {
            Some((Some(request), _)) => Some(decode_message::<SyncRequest>("sync request", request)?.request_id),
            Some((_, Some(complete))) => Some(decode_message::<SyncComplete>("sync completion", complete)?.request_id),
            _ => None,
        })
    }

    /// Returns the oldest transfer to `peer`, with its ID.
    pub fn find_first(&self, peer: DeviceAddress) -> Result<Option<(i64, Transfer)>> {
        type Blob = Option<Vec<u8>>;
        type Columns = (i64, Blob, Blob, Option<[u8; 16]>, Blob, Blob, Blob, bool);
        let row: Option<Columns> = self.0.query_optional(
            "SELECT id, request, completion, conversation_id, version_vector, awaited_contents, cursor, asks_all_authors
             FROM sync_transfers WHERE account_id = ? AND device_index = ? ORDER BY id LIMIT 1",
            bind_address(peer),
            |row| row.try_into(),
        )?;
        let Some((id, request, complete, conversation_id, known, awaited_contents, cursor, asks_all_authors)) = row
        else {
            return Ok(None);
        };
        let build_error = |error| Error::build_corruption("sync transfer", error);
        let decode_vector = |bytes: Blob| VersionVector::decode(bytes.unwrap_or_default().into()).map_err(build_error);
        let transfer = match (request, conversation_id.map(ConversationId)) {
            (Some(request), _) => Transfer::Request(decode_message("sync request", request)?),
            (_, Some(conversation_id)) => {
                let (known, awaited_contents) = (decode_vector(known)?, decode_vector(awaited_contents)?);
                let cursor = cursor.as_deref().map(SyncCursor::decode).transpose().map_err(build_error)?;
                Transfer::Conversation(
                    ConversationTransfer { conversation_id, known, awaited_contents, asks_all_authors },
                    cursor,
                )
            }
            _ => Transfer::Completion(decode_message("sync completion", complete.unwrap_or_default())?),
        };
        Ok(Some((id, transfer)))
    }

    /// Continues the transfer `id` at `cursor`, or deletes it if that is `None`.
    pub fn advance(&self, id: i64, cursor: Option<SyncCursor>) -> Result<()> {
        match cursor {
            Some(cursor) => {
                self.0.execute("UPDATE sync_transfers SET cursor = ? WHERE id = ?", (&cursor.encode()[..], id))
            }
            None => self.0.execute("DELETE FROM sync_transfers WHERE id = ?", [id]),
        }
        .map(drop)
    }

    pub fn delete_peer(&self, peer: DeviceAddress) -> Result<()> {
        self.0
            .execute("DELETE FROM sync_transfers WHERE account_id = ? AND device_index = ?", bind_address(peer))
            .map(drop)
    }
}
