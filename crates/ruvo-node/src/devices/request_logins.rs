//! The logins that only make requests: peek-only and recovery logins. It limits their number, and ends their authority.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use ruvo_protocol::wire::{Error, ErrorCode};
use ruvo_protocol::{AccountId, DeviceAddress, ShardId};
use ruvo_shard::{build_revoked_error, derive_recovery_incarnation};
use ruvo_storage::StorageError;

use super::DevicesView;
use crate::effect::ConnectionId;

/// The logins of one device, or of one account's recovery key, on one node.
const MAX_LOGIN_COUNT: usize = 8;

/// An index of the requests-only sessions. It is independent of the replicas, so a split does not change it.
#[derive(Default)]
pub struct RequestLogins {
    by_id: BTreeMap<ConnectionId, (DeviceAddress, Instant)>,
    by_account: BTreeSet<(AccountId, ConnectionId)>,
    by_login_time: BTreeSet<(Instant, ConnectionId)>,
}

impl RequestLogins {
    /// Returns the oldest login and its time.
    pub fn find_oldest(&self) -> Option<(Instant, ConnectionId)> {
        self.by_login_time.first().copied()
    }

    pub fn remove(&mut self, connection_id: ConnectionId) {
        if let Some((device, login_time)) = self.by_id.remove(&connection_id) {
            self.by_account.remove(&(device.account_id, connection_id));
            self.by_login_time.remove(&(login_time, connection_id));
        }
    }

    pub fn list_connections(&self, account_id: AccountId) -> Vec<ConnectionId> {
        let entries = self.by_account.range((account_id, ConnectionId(0))..=(account_id, ConnectionId(u64::MAX)));
        entries.map(|&(_, connection_id)| connection_id).collect()
    }
}

impl DevicesView<'_> {
    /// Adds a session to the index, and closes the oldest one of `device` if it has too many.
    pub(super) fn register_request_login(&mut self, connection_id: ConnectionId, device: DeviceAddress) {
        let (logins, now) = (&mut self.state.request_logins, self.context.now.instant);
        let mut earlier_ids = logins.list_connections(device.account_id);
        earlier_ids.retain(|id| logins.by_id[id].0 == device);
        let oldest_id = earlier_ids.iter().copied().min_by_key(|id| logins.by_id[id].1);
        logins.by_id.insert(connection_id, (device, now));
        logins.by_account.insert((device.account_id, connection_id));
        logins.by_login_time.insert((now, connection_id));
        if let Some(oldest_id) = oldest_id.filter(|_| earlier_ids.len() >= MAX_LOGIN_COUNT) {
            let message = format!("device {device} has more than {MAX_LOGIN_COUNT} logins that only make requests");
            self.close_with_error(oldest_id, Error::new(ErrorCode::Overloaded, message));
        }
    }

    /// Closes the logins of an inactive account and of revoked devices, and marks those of a replaced recovery key. These
    /// stay open, since one of them may wait for the response to that replacement.
    pub(super) fn check_request_logins(
        &mut self,
        shard_id: ShardId,
        account_id: AccountId,
    ) -> Result<(), StorageError> {
        let mut recovery_key = None;
        for connection_id in self.state.request_logins.list_connections(account_id) {
            let Some(session) = self.state.connections.get_session(connection_id) else { continue };
            let (shard, device) = (self.shards.get_shard_mut(shard_id), session.device);
            let account = shard.load_account(account_id)?.expect("a connected account exists");
            let (is_recovery, version) = (device.device_index.0 == 0, account.device_list_version());
            if let Err(error) = account.require_active(account_id) {
                self.close_with_error(connection_id, error);
            } else if !is_recovery && account.find_device(device.device_index).is_none() {
                self.close_with_error(connection_id, build_revoked_error(device));
            } else if is_recovery && std::mem::replace(&mut session.device_list_version, version) != version {
                // Reading the key rebuilds the device list.
                if recovery_key.is_none() {
                    recovery_key = shard.read_recovery_key(account_id)?;
                }
                session.is_key_replaced =
                    recovery_key.as_ref().map(derive_recovery_incarnation) != Some(session.incarnation);
            }
        }
        Ok(())
    }
}
