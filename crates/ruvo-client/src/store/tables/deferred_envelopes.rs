//! `deferred_envelopes`: received envelopes that wait for their sender's device list.

use std::collections::BTreeSet;

use bytes::Bytes;
use ruvo_protocol::{DeviceAddress, GroupAuthorization};

use crate::Result;
use crate::store::{Store, bind_address, read_address, read_authorization};

pub struct DeferredEnvelope {
    pub id: i64,
    pub header: Bytes,
    pub body: Bytes,
    pub authorization: Option<GroupAuthorization>,
}

pub struct DeferredEnvelopeTable<'a>(&'a Store);

impl Store {
    pub(crate) fn deferred_envelopes(&self) -> DeferredEnvelopeTable<'_> {
        DeferredEnvelopeTable(self)
    }
}

impl DeferredEnvelopeTable<'_> {
    pub fn append(
        &self,
        sender: DeviceAddress,
        header: &[u8],
        body: &[u8],
        authorization: Option<GroupAuthorization>,
    ) -> Result<()> {
        let (account_id, device_index) = bind_address(sender);
        let sql = "INSERT INTO deferred_envelopes (account_id, device_index, header, body, group_authorization)
            VALUES (?, ?, ?, ?, ?)";
        self.0
            .execute(sql, (account_id, device_index, header, body, authorization.map(GroupAuthorization::encode)))
            .map(drop)
    }

    pub fn list_senders(&self) -> Result<BTreeSet<DeviceAddress>> {
        self.0.query_all("SELECT DISTINCT account_id, device_index FROM deferred_envelopes", (), read_address)
    }

    pub fn find_first(&self, sender: DeviceAddress) -> Result<Option<DeferredEnvelope>> {
        self.0.query_optional(
            "SELECT id, header, body, group_authorization FROM deferred_envelopes WHERE account_id = ? AND device_index = ?
             ORDER BY id LIMIT 1",
            bind_address(sender),
            |row| {
                let (id, header, body): (i64, Vec<u8>, Vec<u8>) = (row.get(0)?, row.get(1)?, row.get(2)?);
                Ok(DeferredEnvelope { id, header: header.into(), body: body.into(), authorization: read_authorization(row, 3)? })
            },
        )
    }

    pub fn delete(&self, id: i64) -> Result<()> {
        self.0.execute("DELETE FROM deferred_envelopes WHERE id = ?", [id]).map(drop)
    }
}
