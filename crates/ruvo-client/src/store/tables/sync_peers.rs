//! `sync_peers`: this device's latest request to each other device, and that device's latest answer. Also
//! `incomplete_answers`: the devices that it answered while it had a gap, and `deleted_accounts`: those that cannot answer.

use std::collections::{BTreeMap, BTreeSet};

use prost::Message;
use ruvo_protocol::{AccountId, DeviceAddress};

use crate::Result;
use crate::store::{Store, bind_address, bind_lower_bound, decode_message, read_address};
use crate::wire::ReportedGaps;

/// The values of `request_state`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequestState {
    Sent = 0,
    /// The request starts an exchange.
    Due = 1,
    /// The request follows the peer's own.
    DueAsReply = 2,
}

/// The times are readings of the sync clock, or 0 for never.
#[derive(Default)]
pub struct Peer {
    pub requested_at: u64,
    /// The `requested_at` of the latest request that was answered completely.
    pub answered_at: u64,
    /// Part of the answer to the requests through this one was lost.
    pub voided_at: u64,
    pub reported_gaps: ReportedGaps,
}

impl Peer {
    /// Whether the answer to the latest request may still arrive.
    pub fn is_awaited(&self) -> bool {
        self.requested_at > self.answered_at.max(self.voided_at)
    }
}

/// All rows. A device without a row was never asked.
pub type Peers = BTreeMap<DeviceAddress, Peer>;

pub struct PeerTable<'a>(&'a Store);

impl Store {
    pub(crate) fn sync_peers(&self) -> PeerTable<'_> {
        PeerTable(self)
    }
}

impl PeerTable<'_> {
    pub fn load_all(&self) -> Result<Peers> {
        let sql =
            "SELECT account_id, device_index, requested_at, answered_at, voided_at, reported_gaps FROM sync_peers";
        self.query_peers(sql, ())
    }

    /// Returns the rows of the devices of `account_id`.
    pub fn load(&self, account_id: AccountId) -> Result<Peers> {
        let sql = "SELECT account_id, device_index, requested_at, answered_at, voided_at, reported_gaps FROM sync_peers
                   WHERE account_id = ?";
        self.query_peers(sql, [account_id.0])
    }

    fn query_peers(&self, sql: &str, parameters: impl rusqlite::Params) -> Result<Peers> {
        let rows: Vec<_> = self.0.query_all(sql, parameters, |row| {
            Ok((read_address(row)?, row.get(2)?, row.get(3)?, row.get(4)?, row.get(5)?))
        })?;
        let build_peer = |(address, requested_at, answered_at, voided_at, reported_gaps)| {
            let reported_gaps = decode_message("sync peer", reported_gaps)?;
            Ok((address, Peer { requested_at, answered_at, voided_at, reported_gaps }))
        };
        rows.into_iter().map(build_peer).collect()
    }

    /// Returns the `answered_at` of `peer`, and the gaps in that answer.
    pub fn load_answer(&self, peer: DeviceAddress) -> Result<(u64, ReportedGaps)> {
        let sql = "SELECT answered_at, reported_gaps FROM sync_peers WHERE account_id = ? AND device_index = ?";
        let (answered_at, gaps) =
            self.0.query_optional(sql, bind_address(peer), |row| row.try_into())?.unwrap_or_default();
        Ok((answered_at, decode_message("sync peer", gaps)?))
    }

    /// Returns the gaps in the last answer of each device of `account_id`.
    pub fn list_answers(&self, account_id: AccountId) -> Result<Vec<ReportedGaps>> {
        let sql = "SELECT reported_gaps FROM sync_peers WHERE account_id = ? AND answered_at > 0";
        let rows: Vec<_> = self.0.query_all(sql, [account_id.0], |row| row.get(0))?;
        rows.into_iter().map(|gaps| decode_message("sync peer", gaps)).collect()
    }

    /// Makes a request to `peer` due. It replaces an unsent one, but does not turn it into a reply.
    pub fn schedule_request(&self, peer: DeviceAddress, requested_at: u64, state: RequestState) -> Result<()> {
        self.0.execute(
            "INSERT INTO sync_peers (account_id, device_index, requested_at, request_state) VALUES (?, ?, ?, ?)
             ON CONFLICT DO UPDATE SET requested_at = excluded.requested_at,
                 request_state = iif(request_state = ?5, ?5, excluded.request_state)",
            (peer.account_id.0, peer.device_index.0, requested_at, state as u8, RequestState::Due as u8),
        )?;
        Ok(())
    }

    /// Returns the peer and the ID of the first unsent request beyond the peer `after`, and whether it is a reply.
    pub fn find_due_request(&self, after: Option<DeviceAddress>) -> Result<Option<(DeviceAddress, u64, bool)>> {
        let (account_id, device_index) = bind_lower_bound(after);
        self.0.query_optional(
            "SELECT account_id, device_index, requested_at, request_state = ? FROM sync_peers INDEXED BY due_requests
             WHERE request_state != 0 AND (account_id, device_index) > (?, ?) ORDER BY account_id, device_index",
            (RequestState::DueAsReply as u8, account_id, device_index),
            |row| Ok((read_address(row)?, row.get(2)?, row.get(3)?)),
        )
    }

    #[cfg(test)]
    pub fn list_due_requests(&self) -> Result<Vec<(DeviceAddress, u64, bool)>> {
        let mut requests = Vec::<(_, _, _)>::new();
        while let Some(request) = self.find_due_request(requests.last().map(|request| request.0))? {
            requests.push(request);
        }
        Ok(requests)
    }

    pub fn mark_request_sent(&self, peer: DeviceAddress) -> Result<()> {
        let sql = "UPDATE sync_peers SET request_state = ? WHERE account_id = ? AND device_index = ?";
        self.0.execute(sql, (RequestState::Sent as u8, peer.account_id.0, peer.device_index.0)).map(drop)
    }

    pub fn repeat_unanswered_requests(&self) -> Result<()> {
        let sql = "UPDATE sync_peers SET request_state = ? WHERE requested_at > max(answered_at, voided_at)";
        self.0.execute(sql, [RequestState::Due as u8]).map(drop)
    }

    /// Returns the devices whose answer to the latest request is void.
    pub fn list_voided(&self) -> Result<Vec<DeviceAddress>> {
        let sql = "SELECT account_id, device_index FROM sync_peers WHERE voided_at >= requested_at";
        self.0.query_all(sql, (), read_address)
    }

    /// Records an answer, and returns false if it is outdated, voided or unsolicited.
    pub fn record_answer(&self, peer: DeviceAddress, request_id: u64, gaps: &ReportedGaps) -> Result<bool> {
        let Ok(request_id) = i64::try_from(request_id) else { return Ok(false) };
        let changed_count = self.0.execute(
            "UPDATE sync_peers SET answered_at = ?1, reported_gaps = ?2
             WHERE account_id = ?3 AND device_index = ?4 AND ?1 > max(answered_at, voided_at) AND ?1 <= requested_at",
            (request_id, gaps.encode_to_vec(), peer.account_id.0, peer.device_index.0),
        )?;
        Ok(changed_count > 0)
    }

    /// Voids the answers to the requests that were sent, and returns the latest request's time, or 0.
    pub fn void_answers(&self, peer: DeviceAddress) -> Result<u64> {
        let requested_at = self.0.query_optional(
            "UPDATE sync_peers SET voided_at = requested_at - (request_state != ?)
             WHERE account_id = ? AND device_index = ? RETURNING requested_at",
            (RequestState::Sent as u8, peer.account_id.0, peer.device_index.0),
            |row| row.get(0),
        )?;
        Ok(requested_at.unwrap_or(0))
    }

    /// Voids the outstanding answers of the devices of `account_id`, or with `None` of all devices.
    pub fn void_awaited_answers(&self, account_id: Option<AccountId>) -> Result<()> {
        let (first, last) = account_id.map_or(([0; 16], [u8::MAX; 16]), |id| (id.0, id.0));
        self.0.execute(
            "UPDATE sync_peers SET voided_at = requested_at - (request_state != ?)
             WHERE account_id BETWEEN ? AND ? AND requested_at > answered_at",
            (RequestState::Sent as u8, first, last),
        )?;
        Ok(())
    }

    pub fn set_deleted(&self, account_id: AccountId, is_deleted: bool) -> Result<()> {
        let sql = match is_deleted {
            true => "REPLACE INTO deleted_accounts (account_id) VALUES (?)",
            false => "DELETE FROM deleted_accounts WHERE account_id = ?",
        };
        self.0.execute(sql, [account_id.0]).map(drop)
    }

    pub fn has_deleted_accounts(&self) -> Result<bool> {
        self.0.query_value("SELECT EXISTS (SELECT 1 FROM deleted_accounts)", ())
    }

    pub fn list_deleted_accounts(&self) -> Result<BTreeSet<AccountId>> {
        self.0.query_all("SELECT account_id FROM deleted_accounts", (), |row| Ok(AccountId(row.get(0)?)))
    }

    pub fn is_deleted(&self, account_id: AccountId) -> Result<bool> {
        self.0.query_value("SELECT EXISTS (SELECT 1 FROM deleted_accounts WHERE account_id = ?)", [account_id.0])
    }

    pub fn add_incomplete_answer(&self, peer: DeviceAddress) -> Result<()> {
        let sql = "REPLACE INTO incomplete_answers (account_id, device_index) VALUES (?, ?)";
        self.0.execute(sql, bind_address(peer)).map(drop)
    }

    pub fn list_incomplete_answers(&self, account_id: AccountId) -> Result<Vec<DeviceAddress>> {
        let sql = "SELECT account_id, device_index FROM incomplete_answers WHERE account_id = ?";
        self.0.query_all(sql, [account_id.0], read_address)
    }

    pub fn take_incomplete_answers(&self) -> Result<Vec<DeviceAddress>> {
        self.0.query_all("DELETE FROM incomplete_answers RETURNING account_id, device_index", (), read_address)
    }
}
