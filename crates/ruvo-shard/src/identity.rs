//! Requests about accounts: incarnations, prekeys, tokens, and link and recovery records.

use bytes::Bytes;
use ruvo_protocol::limits::MAX_ONE_TIME_KEY_COUNT;
use ruvo_protocol::wire::{self, Error, ErrorCode, Prekey, Response, response};
use ruvo_protocol::{AccountId, BATCH_FEATURE_VERSION, DeviceAddress, DeviceIndex};
use ruvo_storage::StorageError;

use crate::account::Device;
use crate::account_log::ACCOUNT_LOG_FEATURE_VERSION;
use crate::authorization::{build_revoked_error, build_superseded_error, build_unknown_account_error};
use crate::block_times::BLOCK_TIME_FEATURE_VERSION;
use crate::format::shard_request::Kind;
use crate::format::{
    ExpiringRecord, KeyRecord, OneTimeKeyRecord, Origin, RedeemToken, SendState, ShardRequest, StartIncarnation,
    StoreLinkRecord,
};
use crate::keys::{Table, build_record_expiry_key};
use crate::partition::parse_shard_hash;
use crate::request_batches::{find_batched_account_id, has_claims};
use crate::shard::{Shard, ShardEvent};

/// Of this many last one-time keys of a device, each other account gets one.
const RESERVED_KEY_COUNT: usize = 16;

/// A refusal goes to the requester. A storage error ends the process.
pub enum RequestError {
    Refused(Error),
    Storage(StorageError),
}

impl<E: Into<Error>> From<E> for RequestError {
    fn from(error: E) -> Self {
        Self::Refused(error.into())
    }
}

use RequestError::Storage;

pub type RequestResult<T = Option<response::Kind>> = Result<T, RequestError>;

/// What the feature version of a claim's request decides.
#[derive(Clone, Copy)]
pub struct ClaimRules<'a> {
    /// This account cannot use up the one-time keys of another account's device.
    claimant_id: Option<&'a Bytes>,
    /// A claim lowers only the count. An earlier version would offer the claimed keys again.
    keeps_key_record: bool,
}

/// What a device's login needs from the store.
pub struct LoginKeys {
    /// Verifies the login's signature.
    pub signing_key: [u8; 32],
    /// The unclaimed one-time keys of the login's incarnation.
    pub one_time_key_count: u32,
    /// That of the last publication in the login's incarnation.
    pub publication_sequence: u64,
    /// The value for the login's `Fence.replaced_login_id`.
    pub change_login_id: u64,
}

impl ShardRequest {
    /// Whether the request changes nothing, and so needs a read-index check instead of a log entry.
    pub fn is_query(&self) -> bool {
        if let Some(Kind::Group(request)) = &self.kind {
            return request.is_query();
        }
        if let Some(Kind::Batch(batch)) = &self.kind {
            return !has_claims(batch);
        }
        if let Some(Kind::Object(request)) = &self.kind {
            return request.is_query();
        }
        matches!(
            self.kind,
            Some(
                Kind::GetDeviceList(_)
                    | Kind::GetLinkRecord(_)
                    | Kind::GetRecoveryRecord(_)
                    | Kind::ListBlockedAccounts(_)
                    | Kind::ListIncarnations(_)
                    | Kind::ListMailboxSenders(_)
                    | Kind::PeekEnvelope(_)
            )
        )
    }

    /// The hash whose shard serves the request.
    pub fn shard_hash(&self) -> u64 {
        let origin_id = || self.origin.as_ref().map_or(&[][..], |origin| &origin.account_id);
        parse_shard_hash(self.find_foreign_id().unwrap_or_else(origin_id))
    }

    /// Returns the ID that the request is about, unless it is about its origin's account.
    fn find_foreign_id(&self) -> Option<&[u8]> {
        Some(match &self.kind {
            Some(Kind::RedeemToken(request)) => &request.token_id,
            Some(Kind::ClaimPrekeys(request)) => &request.account_id,
            Some(Kind::GetDeviceList(request)) => &request.account_id,
            Some(Kind::GetLinkRecord(request)) => &request.link_id,
            Some(Kind::StoreLinkRecord(StoreLinkRecord { put: Some(put), .. })) => &put.link_id,
            Some(Kind::Group(request)) => return request.find_foreign_id(),
            Some(Kind::Batch(batch)) => batch.requests.first().and_then(find_batched_account_id).unwrap_or_default(),
            Some(Kind::Object(request)) => return request.find_foreign_id(),
            _ => return None,
        })
    }
}

impl Origin {
    /// Returns the device, unless the account ID is malformed.
    pub fn parse_device(&self) -> Option<DeviceAddress> {
        let account_id = self.account_id[..].try_into().ok()?;
        Some(DeviceAddress { account_id, device_index: DeviceIndex(self.device_index) })
    }
}

impl Shard {
    /// Answers a request for which [`ShardRequest::is_query`] holds. Call it after a read-index check.
    pub fn answer_query(&mut self, request: ShardRequest) -> Result<Response, StorageError> {
        assert!(request.is_query(), "only a log entry may change the shard");
        self.execute_request(request)
    }

    /// Reads the keys for a login of the active `device` in `incarnation`.
    pub fn read_login_keys(&self, device: DeviceAddress, incarnation: u64) -> Result<LoginKeys, StorageError> {
        let KeyRecord { signing_key, one_time_key_count, publication_sequence, change_login_id, .. } =
            self.read_keys(device, incarnation)?;
        let signing_key = signing_key[..].try_into();
        let signing_key =
            signing_key.map_err(|_| StorageError::corrupt(format!("device {device} has no signing key")))?;
        Ok(LoginKeys { signing_key, one_time_key_count, publication_sequence, change_login_id })
    }

    pub(crate) fn execute_request(&mut self, request: ShardRequest) -> Result<Response, StorageError> {
        let request_id = request.request_id;
        let kind = match self.dispatch_request(request) {
            Ok(kind) => kind,
            Err(RequestError::Refused(error)) => Some(response::Kind::Error(error)),
            Err(Storage(error)) => return Err(error),
        };
        Ok(Response { request_id, kind })
    }

    fn dispatch_request(&mut self, request: ShardRequest) -> RequestResult {
        if !self.range.contains(request.shard_hash()) {
            return Err(Error::new(ErrorCode::Unavailable, "the request reached a shard that does not own it").into());
        }
        let malformed = || Error::new(ErrorCode::Malformed, "the request lacks a required field");
        let is_about_origin = request.find_foreign_id().is_none();
        let has_account_log = request.feature_version >= ACCOUNT_LOG_FEATURE_VERSION;
        let has_block_times = request.feature_version >= BLOCK_TIME_FEATURE_VERSION;
        let origin = request.origin.unwrap_or_default();
        let claim_rules = ClaimRules {
            claimant_id: request.limits_claims.then_some(&origin.account_id),
            keeps_key_record: request.feature_version >= BATCH_FEATURE_VERSION,
        };
        let device = origin.parse_device().ok_or_else(malformed);
        if is_about_origin {
            self.refuse_inactive_account(device.clone()?.account_id)?;
        }
        if let Some(fence) = request.fence {
            self.advance_fence(device.clone()?, origin.incarnation, fence, request.request_id)?;
        }
        match request.kind.ok_or_else(malformed)? {
            Kind::CreateAccount(create) => {
                let entry = create.first_entry.ok_or_else(malformed)?;
                self.append_device_list(device?.account_id, entry, create.fallback_key, request.feature_version)?;
            }
            Kind::AppendDeviceList(append) => {
                let entry = append.entry.ok_or_else(malformed)?;
                self.append_device_list(device?.account_id, entry, append.fallback_key, request.feature_version)?;
            }
            Kind::StartIncarnation(start) => {
                self.start_incarnation(device?, origin.incarnation, start, has_account_log)?;
            }
            Kind::RedeemToken(redeem) => self.redeem_token(device?.account_id, &redeem)?,
            Kind::PublishPrekeys(publish) => self.publish_prekeys(device?, origin.incarnation, publish)?,
            Kind::ClaimPrekeys(claim) => return self.claim_prekeys(&claim, claim_rules),
            Kind::Batch(batch) => return self.execute_batch(batch, claim_rules),
            Kind::StoreLinkRecord(StoreLinkRecord { put, node_time_ms, lifetime_ms }) => {
                let Some(expires_at_ms) = self.retention.compute_expiry_ms(node_time_ms, lifetime_ms) else {
                    return Err(Error::new(ErrorCode::Unavailable, "the shard has no time entry yet").into());
                };
                let put = put.ok_or_else(malformed)?;
                let (account_id, uses_shard_clock) = (origin.account_id, self.retention.has_clock());
                let record = ExpiringRecord { account_id, expires_at_ms, value: put.record, uses_shard_clock };
                if !self.put_expiring_record(Table::Link, &put.link_id, &record).map_err(Storage)? {
                    return Err(Error::new(ErrorCode::PermissionDenied, "another account used this link_id").into());
                }
            }
            Kind::PutRecoveryRecord(put) => {
                let key = self.authorize_recovery_record(device?, origin.incarnation)?;
                self.records.put_bytes(key, Bytes::copy_from_slice(&put.record));
            }
            Kind::SetPushToken(set) => self.set_push_token(device?, origin.incarnation, set.token)?,
            Kind::RemovePushToken(remove) => self.remove_push_token(device?, &remove.token)?,
            Kind::SetMutes(set) => self.set_mutes(device?, origin.incarnation, &set)?,
            Kind::SetBlocked(set) => {
                let node_time_ms = Some(request.node_time_ms).filter(|&time_ms| has_block_times && time_ms > 0);
                return self.set_blocked(device?, origin.incarnation, &set, has_account_log, node_time_ms);
            }
            Kind::DeleteAccount(_) => {
                self.authorize_origin(device.clone()?, origin.incarnation)?;
                self.delete_account(device?.account_id).map_err(Storage)?;
            }
            Kind::ListBlockedAccounts(_) => {
                return self.list_blocked_accounts(device?, origin.incarnation, has_block_times);
            }
            Kind::ListIncarnations(_) => return self.list_incarnations(device?, origin.incarnation),
            Kind::PeekEnvelope(_) | Kind::ListMailboxSenders(_) => {
                return Err(Error::new(ErrorCode::Malformed, "the request needs a job that reads mailboxes").into());
            }
            Kind::Group(request) => return self.execute_group_request(&origin, request),
            Kind::Object(request) => return self.execute_object_request(&origin, request),
            Kind::GetDeviceList(get) => return self.list_device_entries(&get),
            Kind::GetLinkRecord(get) => {
                let record = self.read_expiring_record(&Table::Link.build_key(&[&get.link_id])).map_err(Storage)?;
                return build_record_response(record.map(|record| record.value));
            }
            Kind::GetRecoveryRecord(_) => {
                let key = self.authorize_recovery_record(device?, origin.incarnation)?;
                return build_record_response(self.records.get_bytes(&key).map_err(Storage)?);
            }
        }
        Ok(None)
    }

    /// Returns the key of the recovery record of `origin`'s account.
    fn authorize_recovery_record(&mut self, origin: DeviceAddress, incarnation: u64) -> RequestResult<Vec<u8>> {
        self.authorize_origin(origin, incarnation)?;
        Ok(Table::Recovery.build_account_key(origin.account_id))
    }

    /// Deletes the keys and mailboxes of `devices`, which were removed from the account, and reports the change.
    pub(crate) fn discard_devices(&mut self, account_id: AccountId, devices: impl IntoIterator<Item = Device>) {
        for Device { index, mut mailbox, push_token, .. } in devices {
            mailbox.discard_recent_envelopes(&mut self.envelope_log);
            let device = DeviceAddress { account_id, device_index: index };
            self.records.delete(Table::Keys.build_device_key(device));
            self.records.delete(Table::OneTimeKeys.build_device_key(device));
            self.delete_recipient_lists(device);
            self.revoked_mailboxes.push((device, mailbox));
            self.events.extend(push_token.map(|_| ShardEvent::PushTokenChanged { device, token: None }));
        }
        self.events.push(ShardEvent::DevicesChanged { account_id });
    }

    fn start_incarnation(
        &mut self,
        address: DeviceAddress,
        incarnation: u64,
        StartIncarnation { replaced_incarnation: replaced, predecessor_incarnation }: StartIncarnation,
        has_account_log: bool,
    ) -> RequestResult<()> {
        let account = self.accounts.modify(address.account_id).map_err(Storage)?;
        let device = account.and_then(|account| account.find_device_mut(address.device_index));
        let sends = &mut device.ok_or_else(|| build_revoked_error(address))?.sends;
        if sends.incarnation != incarnation {
            // After a new epoch, the stored incarnation may be older than the device's.
            if sends.incarnation != 0 && sends.incarnation != replaced && sends.epoch == self.epoch {
                return Err(build_superseded_error(sends.incarnation).into());
            }
            let incarnation_number = if has_account_log { sends.compute_next_number(replaced, self.epoch) } else { 0 };
            let state = SendState {
                incarnation,
                incarnation_number,
                predecessor_incarnation,
                epoch: self.epoch,
                ..SendState::default()
            };
            let ended_state = std::mem::replace(&mut **sends, state);
            if has_account_log {
                self.log_incarnation_end(address, &ended_state, false).map_err(Storage)?;
            }
            self.events.push(ShardEvent::DevicesChanged { account_id: address.account_id });
        } else if sends.epoch != self.epoch {
            (sends.epoch, sends.incarnation_number) = (self.epoch, 0);
        }
        Ok(())
    }

    /// Reads the keys of `device`, without one-time keys from another incarnation or epoch.
    fn read_keys(&self, device: DeviceAddress, incarnation: u64) -> Result<KeyRecord, StorageError> {
        let record: KeyRecord = self.records.get(&Table::Keys.build_device_key(device))?.unwrap_or_default();
        if (record.incarnation, record.epoch) == (incarnation, self.epoch) {
            return Ok(record);
        }
        Ok(KeyRecord { incarnation, epoch: self.epoch, publication_sequence: 0, one_time_key_count: 0, ..record })
    }

    fn read_one_time_keys(&self, device: DeviceAddress, record: &KeyRecord) -> Result<Vec<Prekey>, StorageError> {
        if record.one_time_key_count == 0 {
            return Ok(Vec::new());
        }
        let OneTimeKeyRecord { mut keys } =
            self.records.get(&Table::OneTimeKeys.build_device_key(device))?.unwrap_or_default();
        keys.drain(..keys.len().saturating_sub(record.one_time_key_count as usize));
        Ok(keys)
    }

    fn write_keys(&mut self, device: DeviceAddress, record: KeyRecord, one_time_keys: Vec<Prekey>) {
        let record = KeyRecord { one_time_key_count: one_time_keys.len() as u32, ..record };
        self.records.put(Table::Keys.build_device_key(device), &record);
        self.records.put(Table::OneTimeKeys.build_device_key(device), &OneTimeKeyRecord { keys: one_time_keys });
    }

    /// Returns the device's incarnation and the epoch of its last login.
    fn find_incarnation(&mut self, address: DeviceAddress) -> Result<Option<(u64, u64)>, StorageError> {
        let device =
            self.accounts.get(address.account_id)?.and_then(|account| account.find_device(address.device_index));
        Ok(device.map(|device| (device.sends.incarnation, device.sends.epoch)))
    }

    fn publish_prekeys(
        &mut self,
        device: DeviceAddress,
        incarnation: u64,
        request: wire::PublishPrekeys,
    ) -> RequestResult<()> {
        let (current, login_epoch) =
            self.find_incarnation(device).map_err(Storage)?.ok_or_else(|| build_revoked_error(device))?;
        if current != incarnation {
            return Err(build_superseded_error(current).into());
        }
        // A new epoch forgets publication_sequence, so a retry from before it would offer claimed keys again.
        if login_epoch != self.epoch {
            return Err(Error::new(ErrorCode::Unavailable, "the shard's epoch changed since the login").into());
        }
        let mut record = self.read_keys(device, incarnation).map_err(Storage)?;
        if request.publication_sequence > record.publication_sequence {
            record.publication_sequence = request.publication_sequence;
            let mut one_time_keys = self.read_one_time_keys(device, &record).map_err(Storage)?;
            if !request.one_time_keys.is_empty() {
                record.claimant_ids.clear();
            }
            one_time_keys.extend(request.one_time_keys);
            one_time_keys.drain(..one_time_keys.len().saturating_sub(MAX_ONE_TIME_KEY_COUNT));
            record.fallback_key = request.fallback_key.or(record.fallback_key);
            self.write_keys(device, record, one_time_keys);
        }
        Ok(())
    }

    pub(crate) fn claim_prekeys(&mut self, request: &wire::ClaimPrekeys, rules: ClaimRules<'_>) -> RequestResult {
        let claimant_id = rules.claimant_id.filter(|&id| *id != request.account_id);
        let account_id = AccountId::try_from(&request.account_id[..])?;
        self.accounts.get(account_id).map_err(Storage)?.ok_or_else(|| build_unknown_account_error(account_id))?;
        let mut prekeys = Vec::new();
        for &device_index in &request.device_indexes {
            let device = DeviceAddress { account_id, device_index: DeviceIndex(device_index) };
            let Some((incarnation, _)) = self.find_incarnation(device).map_err(Storage)? else { continue };
            let mut record = self.read_keys(device, incarnation).map_err(Storage)?;
            let mut one_time_keys = self.read_one_time_keys(device, &record).map_err(Storage)?;
            let claimant_id = claimant_id.filter(|_| one_time_keys.len() <= RESERVED_KEY_COUNT);
            let is_fallback =
                one_time_keys.is_empty() || claimant_id.is_some_and(|id| record.claimant_ids.contains(id));
            let prekey = if is_fallback { record.fallback_key.clone() } else { Some(one_time_keys.remove(0)) };
            if !is_fallback {
                record.claimant_ids.extend(claimant_id.cloned());
                if rules.keeps_key_record && !one_time_keys.is_empty() {
                    record.one_time_key_count = one_time_keys.len() as u32;
                    self.records.put(Table::Keys.build_device_key(device), &record);
                } else {
                    self.write_keys(device, record, one_time_keys);
                }
            }
            prekeys.push(wire::ClaimedPrekey { device_index, prekey, is_fallback });
        }
        Ok(Some(response::Kind::ClaimedPrekeys(wire::ClaimedPrekeys { prekeys })))
    }

    fn redeem_token(&mut self, account_id: AccountId, request: &RedeemToken) -> RequestResult<()> {
        // No wall clock can prove that a token will never be valid again, so its record stays, like the account's. With
        // feature version 1 the record expires, so a node with a slow clock must not redeem the token after that.
        let uses_shard_clock = self.retention.has_clock();
        if !uses_shard_clock && request.expires_at_ms <= self.retention.time_ms {
            return Err(Error::new(ErrorCode::InvalidToken, "the sign-up token has expired").into());
        }
        let record = ExpiringRecord {
            account_id: account_id.to_bytes(),
            expires_at_ms: if uses_shard_clock { u64::MAX } else { request.expires_at_ms },
            value: Bytes::new(),
            uses_shard_clock,
        };
        if !self.put_expiring_record(Table::Token, &request.token_id, &record).map_err(Storage)? {
            return Err(Error::new(ErrorCode::InvalidToken, "the sign-up token was already used").into());
        }
        Ok(())
    }

    fn read_expiring_record(&self, key: &[u8]) -> Result<Option<ExpiringRecord>, StorageError> {
        Ok(self.records.get::<ExpiringRecord>(key)?.filter(|record| !self.retention.is_expired(record)))
    }

    /// Stores `record`, unless another account has one with this `id`. Returns whether it did.
    fn put_expiring_record(&mut self, table: Table, id: &[u8], record: &ExpiringRecord) -> Result<bool, StorageError> {
        let key = table.build_key(&[id]);
        if self.read_expiring_record(&key)?.is_some_and(|stored| stored.account_id != record.account_id) {
            return Ok(false);
        }
        if record.expires_at_ms < u64::MAX {
            self.records.put_bytes(build_record_expiry_key(self.range, record.expires_at_ms, &key), Bytes::new());
        }
        self.records.put(key, record);
        Ok(true)
    }
}

fn build_record_response(record: Option<Bytes>) -> RequestResult {
    let record = record.ok_or_else(|| Error::new(ErrorCode::NotFound, "the record does not exist"))?;
    Ok(Some(response::Kind::Record(record)))
}
