//! The requests that the device makes by itself: device lists, prekeys, the recovery record and the blocked accounts.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_protocol::limits::MAX_RECOVERY_RECORD_BYTES;
use ruvo_protocol::wire::{
    self, ClaimPrekeys, ClaimedPrekey, GetRecoveryRecord, ListBlockedAccounts, PutRecoveryRecord, request, response,
};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};
use ruvo_session::Session;

use super::{Device, parse_ids};
use crate::crypto::sealing::{seal_message, unseal_message};
use crate::directory::ListRequest;
use crate::wire::RecoveryRecord;
use crate::{Error, Result};

/// An account ID takes 18 bytes in the record, and sealing adds 40.
const MAX_RECORDED_CORRESPONDENT_COUNT: usize = (MAX_RECOVERY_RECORD_BYTES - 40) / 18;

/// The unanswered requests. There is at most one of each kind per account or device.
#[derive(Default)]
pub struct Requests {
    purposes: BTreeMap<u64, Purpose>,
    claimed_devices: BTreeSet<DeviceAddress>,
    /// Whether the published prekeys may need replenishing.
    pub must_check_prekeys: bool,
    is_publishing: bool,
    is_updating_record: bool,
    /// Whether the correspondents may have changed after the update of the recovery record started.
    is_record_outdated: bool,
}

enum Purpose {
    DeviceList(ListRequest),
    Claim(Vec<DeviceAddress>),
    Publication { one_time_key_count: usize },
    ReadRecord,
    WriteRecord,
    BlockedAccounts,
}

impl Requests {
    pub fn fetch_blocked_accounts(&mut self, session: &mut Session) {
        self.send(session, request::Kind::ListBlockedAccounts(ListBlockedAccounts {}), Purpose::BlockedAccounts);
    }

    fn send(&mut self, session: &mut Session, kind: request::Kind, purpose: Purpose) {
        self.purposes.insert(session.send_request(kind), purpose);
    }
}

impl Device {
    /// Returns whether each of `peers`, which belong to one account, has an Olm session or is unreachable. Otherwise
    /// claims the missing prekeys.
    pub(super) fn prepare_channels(&mut self, session: &mut Session, peers: &[DeviceAddress]) -> Result<bool> {
        let mut is_ready = true;
        let mut claimed_peers = Vec::new();
        for &peer in peers {
            if self.session_state.requests.claimed_devices.contains(&peer) {
                is_ready = false;
            } else if !self.session_state.unreachable_devices.contains(&peer)
                && !self.open_channel(peer).can_encrypt()?
            {
                claimed_peers.push(peer);
            }
        }
        let Some(first_peer) = claimed_peers.first() else { return Ok(is_ready) };
        let claim = ClaimPrekeys {
            account_id: first_peer.account_id.to_bytes(),
            device_indexes: claimed_peers.iter().map(|peer| peer.device_index.0).collect(),
        };
        let requests = &mut self.session_state.requests;
        requests.claimed_devices.extend(&claimed_peers);
        requests.send(session, request::Kind::ClaimPrekeys(claim), Purpose::Claim(claimed_peers));
        Ok(false)
    }

    pub(super) fn send_requests(&mut self, session: &mut Session) -> Result<()> {
        let state = &mut self.session_state;
        while let Some(request) = self.directory.poll_request(&self.store)? {
            state.requests.send(session, request::Kind::GetDeviceList(request.to_wire()), Purpose::DeviceList(request));
        }
        if !state.requests.is_publishing
            && std::mem::take(&mut state.requests.must_check_prekeys)
            && let Some(publication) = self.identity.prepare_publication(state.one_time_key_count)
        {
            self.identity.save(&self.store)?;
            state.requests.is_publishing = true;
            let purpose = Purpose::Publication { one_time_key_count: publication.one_time_keys.len() };
            state.requests.send(session, request::Kind::PublishPrekeys(publication), purpose);
        }
        if self.progress.is_recovery_record_stale && !std::mem::replace(&mut state.requests.is_updating_record, true) {
            state.requests.send(session, request::Kind::GetRecoveryRecord(GetRecoveryRecord {}), Purpose::ReadRecord);
        }
        Ok(())
    }

    pub(super) fn handle_response(
        &mut self,
        session: &mut Session,
        request_id: u64,
        result: Result<Option<response::Kind>, wire::Error>,
    ) -> Result<()> {
        let Some(purpose) = self.session_state.requests.purposes.remove(&request_id) else { return Ok(()) };
        let response = match result {
            Ok(response) => response,
            Err(error) if matches!(error.code(), wire::ErrorCode::NotFound | wire::ErrorCode::UnknownAccount) => None,
            Err(error) => return Err(error.into()),
        };
        match (purpose, response) {
            (Purpose::DeviceList(request), response) => {
                let entries = match response {
                    Some(response::Kind::DeviceList(list)) => list.entries,
                    _ => Vec::new(),
                };
                self.directory.complete_request(&self.store, request, &entries)?;
                self.session_state.sync.must_review = true;
                self.session_state.inbox.must_retry_verification = true;
                Ok(())
            }
            (Purpose::Claim(peers), Some(response::Kind::ClaimedPrekeys(claimed))) => {
                self.handle_claim(&peers, &claimed.prekeys)
            }
            (Purpose::Claim(peers), _) => self.handle_claim(&peers, &[]),
            (Purpose::Publication { one_time_key_count }, _) => {
                self.session_state.requests.is_publishing = false;
                self.session_state.one_time_key_count += one_time_key_count;
                self.identity.confirm_publication();
                self.identity.save(&self.store)
            }
            (Purpose::ReadRecord, Some(response::Kind::Record(record))) => {
                self.update_recovery_record(session, &record)
            }
            (Purpose::ReadRecord, _) => self.update_recovery_record(session, &[]),
            (Purpose::WriteRecord, _) => {
                self.finish_record_update();
                Ok(())
            }
            (Purpose::BlockedAccounts, Some(response::Kind::BlockedAccounts(blocked))) => {
                self.handle_blocked_accounts(parse_ids(&blocked.account_ids).collect());
                Ok(())
            }
            (Purpose::BlockedAccounts, _) => Err(Error::InvalidResponse { name: "list of blocked accounts" }),
        }
    }

    fn handle_claim(&mut self, peers: &[DeviceAddress], prekeys: &[ClaimedPrekey]) -> Result<()> {
        for &peer in peers {
            self.session_state.requests.claimed_devices.remove(&peer);
            let list = self.directory.load_list(&self.store, peer.account_id)?;
            let claimed = prekeys.iter().find(|claimed| DeviceIndex(claimed.device_index) == peer.device_index);
            let is_created =
                match (list.find_device(peer.device_index), claimed.and_then(|claimed| claimed.prekey.as_ref())) {
                    (Some(device), Some(prekey)) => {
                        self.open_channel(peer).create_session(&self.identity, &device.into(), prekey)?
                    }
                    _ => false,
                };
            if !is_created {
                self.session_state.unreachable_devices.insert(peer);
                // The usual cause is a revocation that this device has not seen.
                self.directory.resolve_list(&self.store, peer.account_id, list.version() + 1)?;
            }
        }
        Ok(())
    }

    /// Learns the correspondents in the relay's record, and adds those that only this device knows.
    fn update_recovery_record(&mut self, session: &mut Session, sealed_record: &[u8]) -> Result<()> {
        let key = self.membership.recovery_record_key;
        let record: RecoveryRecord = unseal_message(&key, sealed_record).unwrap_or_default();
        let mut account_ids: BTreeSet<AccountId> = parse_ids(&record.correspondent_account_ids).collect();
        self.open_correspondent_gaps(account_ids.iter().copied())?;

        self.session_state.requests.is_record_outdated = false;
        let recorded_count = account_ids.len();
        for account_id in self.history.run(&self.store, |history| history.list_correspondents())? {
            if account_ids.len() < MAX_RECORDED_CORRESPONDENT_COUNT {
                account_ids.insert(account_id);
            }
        }
        if account_ids.len() == recorded_count {
            self.finish_record_update();
            return Ok(());
        }
        let record =
            RecoveryRecord { correspondent_account_ids: account_ids.into_iter().map(AccountId::to_bytes).collect() };
        let request = request::Kind::PutRecoveryRecord(PutRecoveryRecord { record: seal_message(&key, &record) });
        self.session_state.requests.send(session, request, Purpose::WriteRecord);
        Ok(())
    }

    fn finish_record_update(&mut self) {
        self.session_state.requests.is_updating_record = false;
        self.progress.is_recovery_record_stale = self.session_state.requests.is_record_outdated;
        self.session_state.sync.must_review = true;
    }

    pub(super) fn invalidate_recovery_record(&mut self) {
        self.progress.is_recovery_record_stale = true;
        self.session_state.requests.is_record_outdated = true;
    }
}
