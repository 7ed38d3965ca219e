//! Lists, adds and revokes the account's devices, and replaces its recovery key.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use prost::Message;
use ruvo_protocol::limits::MAX_DEVICE_COUNT;
use ruvo_protocol::wire::{
    self, AppendDeviceList, DeviceListChange, DeviceListEntry, ErrorCode, GetDeviceList, GetLinkRecord,
    GetRecoveryRecord, ListMailboxSenders, PeekEnvelope, Prekey, PutLinkRecord, PutRecoveryRecord, request, response,
};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceId, DeviceIndex, DeviceList};
use ruvo_session::Signer;

use super::backup::fetch_backup;
use super::connection::{Call, StartMode};
use super::runtime::sleep;
use super::{Client, Deadline};
use crate::crypto::backup::{AccountKeys, hash_manifest};
use crate::crypto::identity::PublicKeys;
use crate::device::extend_record;
use crate::profile::Membership;
use crate::recovery::RecoverySecret;
use crate::wire::Body;
use crate::{DeviceInfo, Error, LinkCode, RecoveryKey, Result, SafetyNumber};

/// The requests that [`Client::verify_accounts`] has in flight. The session batches them.
const CONCURRENT_REQUEST_COUNT: usize = 1_024;
/// How long a call that retires a key waits for its cutoffs. A correspondent's shard may be unavailable.
const MAX_CUTOFF_WAIT: Duration = Duration::from_secs(5);
/// A device that revokes itself waits one part in this many of its timeout for another to store more of its history.
const HANDOVER_TIMEOUT_DIVISOR: u32 = 4;
const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What has become of the operations in an own device's mailbox that no other account was sent.
enum MailboxState {
    Stored,
    /// They may still expire. It has the body of the first.
    Unread(Bytes),
    Lost,
}

impl Client {
    /// Returns every device that the account ever had, oldest first, as of the last connection. A linked device lists only
    /// itself before its first one.
    pub fn list_devices(&self) -> Result<Vec<DeviceInfo>> {
        self.shared.lock_device()?.list_devices()
    }

    /// Adds the device that shows `code` to the account. It can then read everything that the account can. The call
    /// may be repeated until the code expires. If the relay fails during the call, the device may be listed without being
    /// linked: repeat the call, or revoke [`LinkCode::device_id`].
    pub async fn approve_link_async(&self, code: &LinkCode, timeout: impl Into<Deadline>) -> Result<()> {
        let deadline = &timeout.into();
        self.wait_for_call(Call::Login, deadline).await?;
        if self.shared.lock_device()?.relay_time_ms() >= code.expires_at_ms {
            return Err(Error::LinkExpired);
        }
        // The record is on another shard than the list, which must not change while that shard is unavailable.
        match self.send_request(request::Kind::GetLinkRecord(GetLinkRecord { link_id: code.link_id() }), deadline).await
        {
            Err(Error::Refused(error)) if error.code() == ErrorCode::NotFound => {}
            Ok(Some(response::Kind::Record(record)))
                if code.unseal_record(&record).is_some_and(|(it, ..)| it.address.account_id != self.account_id()) =>
            {
                return Err(wire::Error::new(ErrorCode::PermissionDenied, "another account approved this code").into());
            }
            result => drop(result?),
        }
        let device_index = self.edit_own_list(deadline)?.add_device(code.keys, &code.fallback_key).await?;
        let address = DeviceAddress { account_id: self.account_id(), device_index };
        let (epoch, has_group_logs) = self.shared.lock_device().map(|it| (it.epoch(), it.has_group_logs()))?;
        let record = code.seal_record(&Membership { address, ..self.membership }, epoch, has_group_logs);
        let request = request::Kind::PutLinkRecord(PutLinkRecord { link_id: code.link_id(), record });
        // The device is in the list, and is of no use without its record.
        let deadline = &deadline.ignore_cancellation();
        self.fetch_device_list(self.account_id(), deadline).await?;
        self.edit_manifest(deadline)?.update_readers().await?;
        let result = self.send_request(request, deadline).await.map(drop);
        // Another account has approved the code at the same time, and has the device.
        if matches!(&result, Err(Error::Refused(error)) if error.code() == ErrorCode::PermissionDenied) {
            self.append_revocation(code.device_id(), true, deadline).await?;
        }
        result
    }

    /// Revokes a device of the account, which may be this one but not the last. The relay then refuses it, and senders
    /// replace their keys when they learn of it. The call may be repeated.
    ///
    /// This device revokes itself only once its outbox is empty, and after a
    /// sync that answers the requests in its mailbox. Creating an operation fails with [`Error::Retiring`] during that
    /// call, and with [`Error::DeviceRevoked`] after its success.
    ///
    /// It fails with [`Error::OnlyCopy`] if the revocation would discard the only copy of a part of the history: no other
    /// device has stored all that this one has, or this one has a gap that `device_id` has not answered, or has pruned
    /// messages that `device_id` may have.
    pub async fn revoke_device_async(&self, device_id: DeviceId, timeout: impl Into<Deadline>) -> Result<()> {
        self.run_revocation(device_id, false, &timeout.into()).await
    }

    /// Like [`Self::revoke_device`], but discards an only copy.
    pub async fn force_revoke_device_async(&self, device_id: DeviceId, timeout: impl Into<Deadline>) -> Result<()> {
        self.run_revocation(device_id, true, &timeout.into()).await
    }

    async fn run_revocation(&self, device_id: DeviceId, is_forced: bool, deadline: &Deadline) -> Result<()> {
        if device_id != self.device_id() {
            self.open_connection(StartMode::KeyRetirement, Some(deadline))?;
            self.append_revocation(device_id, is_forced, deadline).await?;
            self.wait_for_cutoffs(deadline).await;
            return Ok(());
        }
        self.retire_device(deadline, Error::DeviceRevoked, async {
            self.wait_for_operations(super::Call::EmptyOutbox, None, deadline).await?;
            // A new device may have asked for operations that only this one has.
            self.wait_for_call(Call::Sync, deadline).await?;
            // Later, `DeviceRevoked` means success: the relay closes the connection, perhaps before it answers.
            self.fetch_device_list(self.account_id(), deadline).await?;
            self.append_revocation(device_id, is_forced, deadline).await
        })
        .await
    }

    /// Whether the other device `device_id` may have operations that this one lacks.
    async fn lacks_history_of(&self, device_id: DeviceId, deadline: &Deadline) -> Result<bool> {
        if !self.shared.lock_device()?.awaits_history_of(device_id)? && !self.has_lost_envelopes(deadline).await? {
            return Ok(false);
        }
        // The mailbox may have the answer, or show that a loss is harmless. A thief's requests must stay unanswered.
        self.wait_for_call(Call::Cutoffs, deadline).await?;
        self.shared.lock_device()?.awaits_history_of(device_id)
    }

    /// Whether the account has other devices, and each of them lacks a part of this one's history. It waits for those that only
    /// have to read their mailboxes, until none has read anything for a quarter of the remaining time.
    async fn has_only_copy(&self, deadline: &Deadline) -> Result<bool> {
        let (mut unread_bodies, mut handover_deadline) = (Vec::new(), deadline.clone());
        loop {
            let Some(device_indexes) = self.shared.lock_device()?.list_history_copies()? else { return Ok(false) };
            let old_unread_bodies = std::mem::take(&mut unread_bodies);
            for device_index in device_indexes {
                match self.check_mailbox(device_index, deadline).await? {
                    MailboxState::Stored if self.is_history_copy(device_index, deadline).await? => return Ok(false),
                    MailboxState::Unread(first_body) => unread_bodies.push(first_body),
                    MailboxState::Stored | MailboxState::Lost => {}
                }
            }
            if unread_bodies != old_unread_bodies {
                handover_deadline = deadline.shorten(deadline.compute_remaining_time() / HANDOVER_TIMEOUT_DIVISOR);
            }
            if unread_bodies.is_empty() || handover_deadline.has_passed() {
                return Ok(true);
            }
            sleep(HANDOVER_POLL_INTERVAL).await;
        }
    }

    /// Reads the mailbox again, in which the device `device_index` may have reported a pruning during the wait.
    async fn is_history_copy(&self, device_index: DeviceIndex, deadline: &Deadline) -> Result<bool> {
        self.wait_for_call(Call::Sync, deadline).await?;
        Ok(self.shared.lock_device()?.list_history_copies()?.is_none_or(|indexes| indexes.contains(&device_index)))
    }

    async fn check_mailbox(&self, device_index: DeviceIndex, deadline: &Deadline) -> Result<MailboxState> {
        let is_own_history = |body: &Bytes| Body::decode(body.clone()).is_ok_and(|body| body.is_own_history);
        let mut request = PeekEnvelope { checked_device_index: device_index.0, ..PeekEnvelope::default() };
        loop {
            let page = match self.send_request(request::Kind::PeekEnvelope(request), deadline).await {
                Ok(Some(response::Kind::PeekedEnvelopes(page))) => page,
                // A node before version 0.3.0 cannot tell.
                Err(Error::Refused(error)) if error.code() == ErrorCode::NotFound => return Ok(MailboxState::Stored),
                result => return result.and(Err(Error::InvalidResponse { name: "state of a mailbox" })),
            };
            if page.has_lost_envelopes {
                return Ok(MailboxState::Lost);
            } else if let Some(body) = page.envelopes.into_iter().map(|it| it.body).find(is_own_history) {
                return Ok(MailboxState::Unread(body));
            } else if page.next_sequence <= request.sequence {
                return Ok(MailboxState::Stored);
            }
            request.sequence = page.next_sequence;
        }
    }

    /// Whether an envelope that this device has not stored is lost. Call it after a login. It does not read the mailbox.
    /// Envelopes expire in order, so the first unread one tells whether any has.
    async fn has_lost_envelopes(&self, deadline: &Deadline) -> Result<bool> {
        let unread_sequence = self.shared.lock_device()?.find_unread_sequence();
        if let Some(sequence) = unread_sequence {
            match self
                .send_request(
                    request::Kind::PeekEnvelope(PeekEnvelope { sequence, ..PeekEnvelope::default() }),
                    deadline,
                )
                .await
            {
                // A subscribed connection may have stored and acknowledged it meanwhile.
                Err(Error::Refused(_)) if self.shared.lock_device()?.find_unread_sequence() == unread_sequence => {
                    return Ok(true);
                }
                Ok(_) | Err(Error::Refused(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(false)
    }

    /// Lets the device sign and send its key cutoffs. The retirement has taken effect in any case, and the next sync
    /// continues what this leaves, such as the answers to the own devices, which the user may be about to revoke.
    async fn wait_for_cutoffs(&self, deadline: &Deadline) {
        if let Err(error) = self.wait_for_call(Call::Cutoffs, deadline.shorten(MAX_CUTOFF_WAIT)).await {
            tracing::debug!(%error, "the key cutoffs are not sent yet");
        }
    }

    async fn append_revocation(&self, device_id: DeviceId, is_forced: bool, deadline: &Deadline) -> Result<()> {
        let discards_only_copy = || async {
            match device_id == self.device_id() {
                _ if is_forced => Ok(false),
                true => self.has_only_copy(deadline).await,
                false => self.lacks_history_of(device_id, deadline).await,
            }
        };
        match self.edit_own_list(deadline)?.revoke_device(device_id, discards_only_copy).await {
            Ok(()) | Err(Error::DeviceRevoked) if device_id == self.device_id() => {
                // The revocation has taken effect, even if the store is full.
                if let Err(error) = self.change_device(|device| device.record_own_revocation()) {
                    tracing::warn!(%error, "cannot store that the device has revoked itself");
                }
                Ok(())
            }
            result => result,
        }
    }

    /// Replaces the account's recovery key, and returns the new one. Show it to the user: it is returned only once. The
    /// old key adds no more devices. Those that it has added stay, so revoke any unknown one in [`Self::list_devices`].
    ///
    /// After a failure or a timeout, the old key may have stopped working. Repeat the call until it returns a key.
    pub async fn replace_recovery_key_async(&self, timeout: impl Into<Deadline>) -> Result<RecoveryKey> {
        let deadline = &timeout.into();
        self.open_connection(StartMode::KeyRetirement, Some(deadline))?;
        let secret = self.edit_own_list(deadline)?.replace_recovery_key().await?;
        self.edit_manifest(deadline)?.update_readers().await?;
        self.wait_for_cutoffs(deadline).await;
        let inherited_record_key = Some(self.membership.recovery_record_key);
        Ok(RecoveryKey { account_id: self.account_id(), secret, inherited_record_key })
    }

    /// Fetches the device lists of this account and of `account_id`, and returns the number that both users see if
    /// their account IDs are genuine and the relay hides no device or revocation from either.
    pub async fn compute_safety_number_async(
        &self,
        account_id: AccountId,
        timeout: impl Into<Deadline>,
    ) -> Result<SafetyNumber> {
        let deadline = &timeout.into();
        let own_list = self.fetch_device_list(self.account_id(), deadline).await?;
        Ok(SafetyNumber::derive([&own_list, &*self.fetch_device_list(account_id, deadline).await?]))
    }

    /// After [`Error::AccountLost`], creates the account again with all of its devices, using the sign-up `token`. Any
    /// of its devices may do that. Lost links and revocations need no call: each device restores them when it connects.
    pub async fn register_again_async(&self, token: &str, timeout: impl Into<Deadline>) -> Result<()> {
        self.disconnect_async().await;
        self.shared.lock_device()?.allow_registration(token.parse()?);
        self.wait_for_call(Call::Login, timeout).await
    }

    /// Fails with [`Error::UnknownAccount`] unless all of `account_ids` exist and are not deleted. Call it before adding
    /// accounts that a user typed, because operations for an account that never existed are acknowledged as usual.
    pub async fn verify_accounts_async(&self, account_ids: &[AccountId], timeout: impl Into<Deadline>) -> Result<()> {
        let deadline = &timeout.into();
        for account_ids in account_ids.chunks(CONCURRENT_REQUEST_COUNT) {
            let fetches =
                try_join_all(account_ids.iter().map(|&account_id| self.fetch_new_entries(account_id, deadline)))
                    .await?;
            let lists = Vec::from_iter(fetches.into_iter().map(|it| (it.account_id, it.known_version, it.entries)));
            self.change_device(|device| device.store_device_lists(&lists))?;
        }
        Ok(())
    }

    fn edit_own_list<'a>(&'a self, deadline: &'a Deadline) -> Result<ListEditor<OwnList<'a>>> {
        Ok(ListEditor {
            signer_index: Some(self.membership.address.device_index),
            recovery_record_key: self.membership.recovery_record_key,
            signer: self.shared.lock_device()?.identity().build_login(self.membership.address).signer,
            access: OwnList { client: self, deadline },
        })
    }

    /// Stores the relay's list and returns it.
    async fn fetch_device_list(&self, account_id: AccountId, deadline: &Deadline) -> Result<Arc<DeviceList>> {
        let fetch = self.fetch_new_entries(account_id, deadline).await?;
        self.change_device(|device| device.store_device_list(account_id, fetch.known_version, &fetch.entries))
    }

    /// Fetches the relay's list from the last stored entry on, or whole if it lacks that entry.
    pub(super) async fn fetch_new_entries(&self, account_id: AccountId, deadline: &Deadline) -> Result<ListFetch> {
        let stored_list = self.shared.lock_device()?.load_device_list(account_id)?;
        let mut fetch = ListFetch::new(account_id, stored_list.version().saturating_sub(1));
        loop {
            while !fetch.add_page(self.send_request(fetch.build_request(), deadline).await)? {}
            let first_hash = fetch.entries.first().map(DeviceListEntry::compute_hash);
            if fetch.known_version == 0 || first_hash.as_ref() == Some(stored_list.head_hash()) {
                return Ok(fetch);
            }
            fetch = ListFetch::new(account_id, 0);
        }
    }

    pub(super) async fn send_request(
        &self,
        kind: request::Kind,
        deadline: &Deadline,
    ) -> Result<Option<response::Kind>> {
        self.open_connection(StartMode::Unsubscribed, Some(deadline))?
            .wait_for_call(Call::Request(kind), deadline)
            .await
    }
}

/// How a [`ListEditor`] reaches the relay.
pub(super) trait ListAccess {
    /// Whether the signer can sign key cutoffs by itself, which an entry that retires a key then promises.
    async fn can_promise_cutoffs(&mut self) -> Result<bool>;
    async fn fetch_list(&mut self) -> Result<Arc<DeviceList>>;
    /// Includes the last fetched list.
    fn load_account_keys(&mut self) -> Result<AccountKeys>;
    async fn send_request(&mut self, kind: request::Kind) -> Result<Option<response::Kind>>;
}

/// The access of a device that belongs to the account.
pub(super) struct OwnList<'a> {
    pub client: &'a Client,
    pub deadline: &'a Deadline,
}

impl ListAccess for OwnList<'_> {
    async fn can_promise_cutoffs(&mut self) -> Result<bool> {
        Ok(!self.client.has_lost_envelopes(self.deadline).await?
            && self.client.shared.lock_device()?.can_promise_cutoffs()?)
    }

    async fn fetch_list(&mut self) -> Result<Arc<DeviceList>> {
        self.client.fetch_device_list(self.client.account_id(), self.deadline).await
    }

    fn load_account_keys(&mut self) -> Result<AccountKeys> {
        self.client.shared.lock_device()?.load_account_keys()
    }

    async fn send_request(&mut self, kind: request::Kind) -> Result<Option<response::Kind>> {
        self.client.send_request(kind, self.deadline).await
    }
}

/// Changes an account's device list, as one of its devices or with its recovery key.
pub(super) struct ListEditor<A> {
    /// `None` for the recovery key.
    pub signer_index: Option<DeviceIndex>,
    pub recovery_record_key: [u8; 32],
    pub signer: Signer,
    pub access: A,
}

impl<A: ListAccess> ListEditor<A> {
    /// Returns the index of the device with `keys`, after adding it if necessary.
    pub async fn add_device(&mut self, keys: PublicKeys, fallback_key: &Prekey) -> Result<DeviceIndex> {
        loop {
            let list = self.access.fetch_list().await?;
            if let Some(device) = list.active_devices().find(|device| PublicKeys::from(*device) == keys) {
                return Ok(device.index);
            }
            let mut change =
                DeviceListChange { add_device: Some(keys.to_wire()), ..list.prepare_change(self.signer_index) };
            // The holder of the recovery key may have no device with which to revoke one. Repeated reinstallations
            // leave recovered devices behind, whereas the account's first device may have the only whole history.
            if self.signer_index.is_none() && list.active_devices().count() == MAX_DEVICE_COUNT {
                let replaced = list.active_devices().min_by_key(|device| (!device.is_recovered, device.index));
                change.revoke_device_index = replaced.map_or(0, |device| device.index.0);
            }
            if self.append_change(&list, &change, Some(fallback_key.clone())).await? {
                return Ok(DeviceIndex(change.version));
            }
        }
    }

    /// Calls `discards_only_copy` for each version of the list, because a concurrent revocation may remove another copy.
    async fn revoke_device<F: Future<Output = Result<bool>>>(
        &mut self,
        device_id: DeviceId,
        discards_only_copy: impl Fn() -> F,
    ) -> Result<()> {
        loop {
            let list = self.access.fetch_list().await?;
            let device = list
                .devices()
                .iter()
                .find(|device| device.id() == device_id)
                .ok_or(Error::UnknownDevice { device_id })?;
            if device.revoked {
                return Ok(());
            }
            if discards_only_copy().await? {
                return Err(Error::OnlyCopy { device_id });
            }
            let change =
                DeviceListChange { revoke_device_index: device.index.0, ..self.prepare_retirement(&list).await? };
            self.append_change(&list, &change, None).await?;
        }
    }

    /// Returns once a fetched list has the new key. The device has then stored it, and can restore it on the relay.
    async fn replace_recovery_key(&mut self) -> Result<RecoverySecret> {
        let secret = RecoverySecret::generate();
        let public_key = *secret.derive_signing_key().public_key().as_bytes();
        loop {
            let list = self.access.fetch_list().await?;
            if list.recovery_key() == Some(&public_key) {
                return Ok(secret);
            }
            let recovery_key = public_key.to_vec().into();
            let change = DeviceListChange { recovery_key, ..self.prepare_retirement(&list).await? };
            self.append_change(&list, &change, None).await?;
        }
    }

    async fn prepare_retirement(&mut self, list: &DeviceList) -> Result<DeviceListChange> {
        Ok(DeviceListChange {
            promises_cutoffs: self.access.can_promise_cutoffs().await?,
            ..list.prepare_change(self.signer_index)
        })
    }

    /// Adds the senders of the envelopes that a revocation may delete to the recovery record. A device that replaces
    /// the revoked one would otherwise never learn of a conversation that they have started.
    async fn record_mailbox_senders(&mut self, own_account_id: AccountId) -> Result<()> {
        let ignore_refusal = |result, ignored_code| match result {
            Err(Error::Refused(error)) if error.code() == ignored_code => Ok(None),
            result => result,
        };
        let result = self.access.send_request(request::Kind::ListMailboxSenders(ListMailboxSenders {})).await;
        let Some(response::Kind::MailboxSenders(senders)) = ignore_refusal(result, ErrorCode::Malformed)? else {
            return Ok(());
        };
        let result = self.access.send_request(request::Kind::GetRecoveryRecord(GetRecoveryRecord {})).await;
        let old_record = match ignore_refusal(result, ErrorCode::NotFound)? {
            Some(response::Kind::Record(record)) => record,
            _ => Default::default(),
        };
        let account_ids = senders.account_ids.iter().filter_map(|id| AccountId::try_from(&id[..]).ok());
        let account_ids = account_ids.filter(|&account_id| account_id != own_account_id);
        let record = extend_record(&self.recovery_record_key, &old_record, account_ids, senders.is_incomplete);
        match record {
            Some(record) => {
                self.access.send_request(request::Kind::PutRecoveryRecord(PutRecoveryRecord { record })).await.map(drop)
            }
            None => Ok(()),
        }
    }

    /// Returns false if another device changed the list first.
    async fn append_change(
        &mut self,
        list: &DeviceList,
        change: &DeviceListChange,
        fallback_key: Option<Prekey>,
    ) -> Result<bool> {
        let mut entry = change.sign(&*self.signer);
        list.clone().append(&entry)?;
        if change.revoke_device_index != 0 {
            self.record_mailbox_senders(list.account_id()).await?;
            if let Some(backup) = fetch_backup(&mut self.access).await? {
                let backup_manifest_hash = hash_manifest(&backup.manifest).to_vec().into();
                entry = DeviceListChange { backup_manifest_hash, ..change.clone() }.sign(&*self.signer);
            }
        }
        let request = request::Kind::AppendDeviceList(AppendDeviceList { entry: Some(entry), fallback_key });
        match self.access.send_request(request).await {
            Err(Error::Refused(error))
                if error.code() == ErrorCode::DeviceListConflict
                    && self.access.fetch_list().await?.version() > list.version() =>
            {
                Ok(false)
            }
            result => result.map(|_| true),
        }
    }
}

/// Collects the pages of a device list.
pub(super) struct ListFetch {
    pub account_id: AccountId,
    pub known_version: u32,
    /// The unverified entries after `known_version`.
    pub entries: Vec<DeviceListEntry>,
}

impl ListFetch {
    pub fn new(account_id: AccountId, known_version: u32) -> Self {
        Self { account_id, known_version, entries: Vec::new() }
    }

    /// Returns the request for the next page.
    pub fn build_request(&self) -> request::Kind {
        let (account_id, known_version) = (self.account_id.to_bytes(), self.compute_fetched_version());
        request::Kind::GetDeviceList(GetDeviceList { account_id, known_version })
    }

    /// Takes the `result` of [`Self::build_request`], and returns whether it was the last page.
    pub fn add_page(&mut self, result: Result<Option<response::Kind>>) -> Result<bool> {
        let account_id = self.account_id;
        let page = match result {
            Ok(Some(response::Kind::DeviceList(page))) if !page.is_deleted => page,
            Ok(Some(response::Kind::DeviceList(_))) => return Err(Error::UnknownAccount { account_id }),
            Ok(_) => return Err(Error::InvalidResponse { name: "device list" }),
            Err(Error::Refused(error)) if error.code() == ErrorCode::UnknownAccount => {
                return Err(Error::UnknownAccount { account_id });
            }
            Err(error) => return Err(error),
        };
        let is_empty = page.entries.is_empty();
        self.entries.extend(page.entries);
        Ok(is_empty || self.compute_fetched_version() >= page.version)
    }

    fn compute_fetched_version(&self) -> u32 {
        self.known_version.saturating_add(self.entries.len() as u32)
    }
}
