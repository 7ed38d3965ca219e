//! The three ways in which a device joins an account: creating it, being linked, and recovering it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ruvo_protocol::wire::{
    DeviceListChange, DeviceListEntry, ErrorCode, GetLinkRecord, SignUp, SignUpToken, request, response,
};
use ruvo_protocol::{ClientConfig, DeviceAddress, DeviceId, DeviceIndex, DeviceList, Now};
use ruvo_session::transport::Connector;
use ruvo_session::{Credentials, StopReason};

use super::backup::ManifestEditor;
use super::devices::{ListAccess, ListEditor, ListFetch};
use super::runtime::sleep;
use super::single_request::{SingleResponse, run_single_request};
use super::{Client, Deadline};
use crate::crypto::backup::AccountKeys;
use crate::crypto::identity::Identity;
use crate::device::{Device, open_enrollment_gap};
use crate::directory::{build_list, save_verified_list};
use crate::profile::{Enrollment, Incarnation, Membership, Profile, Progress};
use crate::recovery::RecoverySecret;
use crate::store::Store;
use crate::{Error, LinkCode, RecoveryKey, Result, StoreOptions};

/// How often [`Client::wait_for_link`] asks the relay.
const LINK_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A store whose device does not belong to an account yet.
struct NewDevice {
    store: Store,
    profile: Profile,
    identity: Identity,
    progress: Progress,
}

/// An account that the relay has, and whose recovery key is still in its device's store.
pub struct PendingAccount {
    device: NewDevice,
    address: DeviceAddress,
    first_entry: DeviceListEntry,
    recovery_secret: RecoverySecret,
}

impl PendingAccount {
    /// The ID of the account's first device.
    pub fn device_id(&self) -> DeviceId {
        self.device.identity.public_keys().device_id()
    }

    /// The key that [`Self::complete`] returns, for a caller that may fail to pass it on.
    pub fn recovery_key(&self) -> RecoveryKey {
        let (account_id, secret) = (self.address.account_id, self.recovery_secret.clone());
        RecoveryKey { account_id, secret, inherited_record_key: None }
    }

    /// Erases the recovery key from the store and returns it, without waiting for the relay.
    pub fn complete(self) -> Result<(Client, RecoveryKey)> {
        self.complete_with(|_, _| Ok(()))
    }

    /// Like [`Self::complete`], for a caller whose result may be discarded. The recovery key stays in the store for
    /// [`Client::open_unconfirmed_account`], until [`Client::confirm_account`] or [`Client::open`] erases it.
    pub fn complete_unconfirmed(self) -> Result<(Client, RecoveryKey)> {
        self.complete_with(RecoverySecret::save)
    }

    fn complete_with(self, save_secret: fn(&RecoverySecret, &Store) -> Result<()>) -> Result<(Client, RecoveryKey)> {
        let recovery_key = self.recovery_key();
        let Self { device, address, first_entry, .. } = self;
        let (account_id, recovery_record_key) = (address.account_id, recovery_key.derive_record_key());
        let client = device.complete(Membership { address, recovery_record_key }, |store, _| {
            save_secret(&recovery_key.secret, store)?;
            save_verified_list(store, account_id, &[first_entry])
        })?;
        Ok((client, recovery_key))
    }
}

/// A device that the recovery key has added to its account, and whose store does not record that yet.
pub struct PendingRecovery {
    device: NewDevice,
    membership: Membership,
    /// The account's device list, which includes the device.
    list_entries: Vec<DeviceListEntry>,
}

impl PendingRecovery {
    /// Opens the device, without waiting for the relay.
    pub fn complete(self) -> Result<Client> {
        let account_id = self.membership.address.account_id;
        self.device.complete(self.membership, |store, progress| {
            open_enrollment_gap(store, progress, account_id, true)?;
            save_verified_list(store, account_id, &self.list_entries)
        })
    }
}

impl Client {
    /// Creates an account and its first device in the store of `options`. `token` overrides the configuration's sign-up token.
    ///
    /// Show the recovery key to the user: it is returned only once. After a failure or a timeout, the same call
    /// continues with the same account.
    pub async fn create_account_async(
        options: impl Into<StoreOptions>,
        config: &ClientConfig,
        token: Option<&str>,
        timeout: impl Into<Deadline>,
    ) -> Result<(Self, RecoveryKey)> {
        Self::prepare_account_async(options, config, token, timeout).await?.complete()
    }

    /// The part of [`Self::create_account`] that waits for the relay, for a caller that can be cancelled. If the result
    /// is dropped, the next call continues with the same account and recovery key.
    pub async fn prepare_account_async(
        options: impl Into<StoreOptions>,
        config: &ClientConfig,
        token: Option<&str>,
        timeout: impl Into<Deadline>,
    ) -> Result<PendingAccount> {
        let deadline = &timeout.into();
        let token: SignUpToken = token.or(config.sign_up_token.as_deref()).ok_or(Error::MissingToken)?.parse()?;
        let mut device = NewDevice::open(&options.into(), config, deadline).await?;
        let recovery_secret = match &device.profile.enrollment {
            Enrollment::SigningUp { recovery_secret } => recovery_secret.clone(),
            _ => RecoverySecret::generate(),
        };
        device.save(Enrollment::SigningUp { recovery_secret: recovery_secret.clone() }, |_, _| Ok(()))?;

        let recovery_public_key = recovery_secret.derive_signing_key().public_key();
        let first_entry = DeviceListChange::create_account(
            device.identity.public_keys().to_wire(),
            Some(recovery_public_key.as_bytes()),
        )
        .sign(|text| device.identity.sign_text(text));
        let address = DeviceAddress { account_id: first_entry.derive_account_id(), device_index: DeviceIndex(1) };
        let sign_up = SignUp {
            token: Some(token),
            first_entry: Some(first_entry.clone()),
            fallback_key: Some(device.identity.sign_fallback_key()),
            later_entries: Vec::new(),
        };
        let credentials = Credentials {
            sign_up: Some(Box::new(sign_up)),
            subscribe: false,
            ..Credentials::new(device.identity.build_login(address), device.progress.incarnation.id)
        };
        // The keys are published now, so that others can start sessions before this device connects again.
        let publication = device.identity.prepare_publication(0).expect("no key is published");
        device.save(device.profile.enrollment.clone(), |_, _| Ok(()))?;
        match run_single_request(config, Some(credentials), request::Kind::PublishPrekeys(publication), deadline).await
        {
            Ok(response) => {
                response.result?;
                device.progress.incarnation.epoch = response.epoch;
                device.progress.has_group_logs = response.has_group_logs;
            }
            // The store is a backup, and its original has completed the account. The next login handles the restore.
            Err(Error::IncompatibleRelay(StopReason::CloneDetected { .. }) | Error::DeviceSuperseded) => {}
            Err(error) => return Err(error),
        }
        device.identity.confirm_publication();
        Ok(PendingAccount { device, address, first_entry, recovery_secret })
    }

    /// Returns the result of [`PendingAccount::complete_unconfirmed`] again. It is `None` if the store no longer has the
    /// recovery key, or belongs to another cluster than `config`.
    pub async fn open_unconfirmed_account_async(
        options: impl Into<StoreOptions>,
        config: &ClientConfig,
        lock_timeout: impl Into<Deadline>,
    ) -> Result<Option<(Self, RecoveryKey)>> {
        let (store, profile) = open_profile(&options.into(), &lock_timeout.into()).await?;
        match (profile.enrollment, RecoverySecret::load(&store)?) {
            (Enrollment::Complete(membership), Some(secret)) if profile.config.cluster_id == config.cluster_id => {
                let client = Self::new(Device::open(store, profile.config, membership)?)?;
                let recovery_key = RecoveryKey { account_id: client.account_id(), secret, inherited_record_key: None };
                Ok(Some((client, recovery_key)))
            }
            _ => Ok(None),
        }
    }

    /// Erases the recovery key that [`PendingAccount::complete_unconfirmed`] has left in the store. A failure, as on a
    /// full disk, leaves that to the next [`Self::open`].
    pub fn confirm_account(&self) {
        if let Err(error) = self.change_device(Device::erase_recovery_secret) {
            tracing::warn!(%error, "cannot erase the recovery key; the next process retries");
        }
    }

    /// Creates a device in the store of `options`, and returns the code that an existing device passes to [`Self::approve_link`].
    /// A repeated call returns the same code until it expires, after [`LinkCode::LIFETIME`] on the relay's clock.
    pub async fn request_link_async(
        options: impl Into<StoreOptions>,
        config: &ClientConfig,
        timeout: impl Into<Deadline>,
    ) -> Result<LinkCode> {
        let deadline = &timeout.into();
        let mut device = NewDevice::open(&options.into(), config, deadline).await?;
        let (mut link_secret, mut expires_at_ms) = match device.profile.enrollment {
            Enrollment::Linking { link_secret, expires_at_ms } => (link_secret, expires_at_ms),
            _ => (rand::random(), 0),
        };
        let code = device.build_link_code(link_secret, expires_at_ms);
        let (record, relay_time_ms) = fetch_link_record(&device.profile.config, &code, deadline).await?;
        if record.is_none() && relay_time_ms >= expires_at_ms {
            (link_secret, expires_at_ms) = (rand::random(), relay_time_ms + LinkCode::LIFETIME.as_millis() as u64);
        }
        device.save(Enrollment::Linking { link_secret, expires_at_ms }, |_, _| Ok(()))?;
        Ok(device.build_link_code(link_secret, expires_at_ms))
    }

    /// Repeats [`Self::complete_link`] until the link is approved. Fails with [`Error::LinkPending`] after `timeout`.
    pub async fn wait_for_link_async(options: impl Into<StoreOptions>, timeout: impl Into<Deadline>) -> Result<Self> {
        let (options, deadline, mut is_pending) = (options.into(), &timeout.into(), false);
        loop {
            match Self::complete_link_async(&options, deadline).await {
                Err(Error::LinkPending) => is_pending = true,
                Err(Error::Timeout { .. }) if is_pending => return Err(Error::LinkPending),
                result => return result,
            }
            sleep(LINK_POLL_INTERVAL.min(deadline.compute_remaining_time())).await;
        }
    }

    /// Opens the device in the store of `options`, and first completes its link if that is pending. Fails with
    /// [`Error::LinkPending`] until the link is approved, and with [`Error::LinkExpired`] once it no longer can be. The
    /// device's next sync requests the account's history.
    pub async fn complete_link_async(options: impl Into<StoreOptions>, timeout: impl Into<Deadline>) -> Result<Self> {
        let deadline = &timeout.into();
        let options = options.into();
        let (store, profile) = open_profile(&options, deadline).await?;
        let Enrollment::Linking { link_secret, expires_at_ms } = profile.enrollment else {
            return Self::open_enrolled(&options.directory, store, profile).await;
        };
        let mut device = NewDevice::load(store, profile)?;
        let code = device.build_link_code(link_secret, expires_at_ms);
        let record = match fetch_link_record(&device.profile.config, &code, deadline).await? {
            (Some(record), _) => code.unseal_record(&record),
            (None, relay_time_ms) if relay_time_ms < expires_at_ms => return Err(Error::LinkPending),
            (None, _) => {
                // Whoever saw the code can no longer attach the device to an account.
                device.save(Enrollment::Linking { link_secret: rand::random(), expires_at_ms }, |_, _| Ok(()))?;
                return Err(Error::LinkExpired);
            }
        };
        let (membership, epoch, has_group_logs) = record.ok_or(Error::InvalidResponse { name: "link record" })?;
        (device.progress.incarnation.epoch, device.progress.has_group_logs) = (epoch, has_group_logs);
        device.complete(membership, |store, progress| {
            open_enrollment_gap(store, progress, membership.address.account_id, false)
        })
    }

    /// Creates a device in the store of `options` and adds it to the account of `recovery_key`. Its next sync requests the history
    /// from the account's other devices and from its correspondents. Revoke the devices that were lost.
    ///
    /// If the account already has 16 devices, the new one replaces the oldest that was itself recovered, or else the oldest.
    pub async fn recover_account_async(
        options: impl Into<StoreOptions>,
        config: &ClientConfig,
        recovery_key: &RecoveryKey,
        timeout: impl Into<Deadline>,
    ) -> Result<Self> {
        Self::prepare_recovery_async(options, config, recovery_key, timeout).await?.complete()
    }

    /// The part of [`Self::recover_account`] that waits for the relay, for a caller that can be cancelled. If the result
    /// is dropped, the next call continues with the same device.
    pub async fn prepare_recovery_async(
        options: impl Into<StoreOptions>,
        config: &ClientConfig,
        recovery_key: &RecoveryKey,
        timeout: impl Into<Deadline>,
    ) -> Result<PendingRecovery> {
        let deadline = &timeout.into();
        let mut device = NewDevice::open(&options.into(), config, deadline).await?;
        device.save(Enrollment::Recovering, |_, _| Ok(()))?;

        let (account_id, signing_key) = (recovery_key.account_id, recovery_key.secret.derive_signing_key());
        let public_key = *signing_key.public_key().as_bytes();
        let signer: ruvo_session::Signer = Arc::new(move |text| signing_key.sign(text).to_bytes());
        let login = ruvo_session::Identity { account_id, device_index: 0, signer: Arc::clone(&signer) };
        let mut editor = ListEditor {
            signer_index: None,
            recovery_record_key: recovery_key.derive_record_key(),
            signer,
            access: RecoveryAccess {
                config,
                login,
                public_key,
                deadline,
                epoch: None,
                has_group_logs: false,
                list_entries: Vec::new(),
            },
        };
        let (keys, fallback_key) = (device.identity.public_keys(), device.identity.sign_fallback_key());
        let device_index = match editor.add_device(keys, &fallback_key).await {
            Err(Error::Refused(error)) if error.code() == ErrorCode::Unauthenticated => Err(Error::RecoveryKeyReplaced),
            result => result,
        }?;
        device.progress.incarnation.epoch = editor.access.epoch;
        device.progress.has_group_logs = editor.access.has_group_logs;
        let address = DeviceAddress { account_id, device_index };
        let (reader_key, signer) =
            (recovery_key.secret.derive_reader_key(), device.identity.build_login(address).signer);
        let mut editor = ManifestEditor { access: editor.access, reader_key, address, signer };
        editor.update_readers().await?;
        let membership = Membership { address, recovery_record_key: recovery_key.derive_record_key() };
        Ok(PendingRecovery { device, membership, list_entries: editor.access.list_entries })
    }

    /// Opens the device in the store of `options`, without connecting. It waits up to `lock_timeout` for another process to close
    /// the device, and then excludes other processes until it is dropped.
    pub async fn open_async(options: impl Into<StoreOptions>, lock_timeout: impl Into<Deadline>) -> Result<Self> {
        let options = options.into();
        let (store, profile) = open_profile(&options, &lock_timeout.into()).await?;
        Self::open_enrolled(&options.directory, store, profile).await
    }

    async fn open_enrolled(directory: &Path, store: Store, profile: Profile) -> Result<Self> {
        match profile.enrollment {
            Enrollment::Complete(membership) => {
                let client = Self::new(Device::open(store, profile.config, membership)?)?;
                client.confirm_account();
                #[cfg(not(target_family = "wasm"))]
                client.repeat_interrupted_copies().await?;
                Ok(client)
            }
            Enrollment::Linking { .. } => Err(Error::LinkPending),
            Enrollment::SigningUp { .. } | Enrollment::Recovering => {
                Err(Error::NoDevice { directory: directory.to_owned() })
            }
        }
    }
}

impl NewDevice {
    /// Creates the keys, or loads those of an earlier attempt, which the relay may already know.
    async fn open(options: &StoreOptions, config: &ClientConfig, deadline: &Deadline) -> Result<Self> {
        Connector::new(config)?;
        let config = ClientConfig { sign_up_token: None, ..config.clone() };
        let store = Store::create_or_open_async(options.clone(), deadline).await?;
        match Profile::load(&store)?.map(|profile| profile.enrollment) {
            Some(Enrollment::Complete(Membership { address, .. })) => {
                Err(Error::DeviceExists { directory: options.directory.clone(), account_id: address.account_id })
            }
            Some(enrollment) => Self::load(store, Profile { config, enrollment }),
            None => Ok(Self {
                store,
                profile: Profile { config, enrollment: Enrollment::Recovering },
                identity: Identity::generate(Now::read_system_clocks().wall_time_ms),
                progress: Progress { incarnation: Incarnation::generate(0), ..Progress::default() },
            }),
        }
    }

    fn load(store: Store, profile: Profile) -> Result<Self> {
        Ok(Self { identity: Identity::load(&store)?, progress: Progress::load(&store)?, store, profile })
    }

    /// Stores everything in one transaction with the effects of `change`.
    fn save(&mut self, enrollment: Enrollment, change: impl FnOnce(&Store, &mut Progress) -> Result<()>) -> Result<()> {
        self.profile.enrollment = enrollment;
        self.store.run_transaction(|| {
            change(&self.store, &mut self.progress)?;
            self.profile.save(&self.store)?;
            self.identity.save(&self.store)?;
            self.progress.save(&self.store)
        })
    }

    fn complete(
        mut self,
        membership: Membership,
        change: impl FnOnce(&Store, &mut Progress) -> Result<()>,
    ) -> Result<Client> {
        self.progress.file_identity = Some(self.store.read_file_identity()?);
        self.save(Enrollment::Complete(membership), change)?;
        // The log still contains the recovery secret or the link secret. An error here would lose the recovery key.
        if let Err(error) = self.store.complete_erasures() {
            tracing::warn!(%error, "cannot empty the write-ahead log; the next transaction retries");
        }
        Client::new(Device::open(self.store, self.profile.config, membership)?)
    }

    fn build_link_code(&self, secret: [u8; 32], expires_at_ms: u64) -> LinkCode {
        LinkCode {
            keys: self.identity.public_keys(),
            fallback_key: self.identity.sign_fallback_key(),
            secret,
            expires_at_ms,
        }
    }
}

/// The access of a recovery login, which makes each request on a connection of its own.
struct RecoveryAccess<'a> {
    config: &'a ClientConfig,
    login: ruvo_session::Identity,
    public_key: [u8; 32],
    deadline: &'a Deadline,
    /// That of the last response.
    epoch: Option<u64>,
    has_group_logs: bool,
    /// The last fetched list, and the entries that the relay has accepted since.
    list_entries: Vec<DeviceListEntry>,
}

impl ListAccess for RecoveryAccess<'_> {
    async fn can_promise_cutoffs(&mut self) -> Result<bool> {
        Ok(false)
    }

    async fn fetch_list(&mut self) -> Result<Arc<DeviceList>> {
        let mut fetch = ListFetch::new(self.login.account_id, 0);
        while !fetch.add_page(self.send_request(fetch.build_request()).await)? {}
        let list = DeviceList::from_entries_with_recovery_key(self.login.account_id, &fetch.entries, &self.public_key)?;
        self.list_entries = fetch.entries;
        Ok(Arc::new(list))
    }

    fn load_account_keys(&mut self) -> Result<AccountKeys> {
        let (list, entries) = (build_list(self.login.account_id, &self.list_entries)?, self.list_entries.clone());
        Ok(AccountKeys { recovery_key: list.recovery_key().copied(), list: list.into(), entries, accepted_hash: None })
    }

    async fn send_request(&mut self, kind: request::Kind) -> Result<Option<response::Kind>> {
        let credentials = Credentials::new(self.login.clone(), 1);
        let response = run_single_request(self.config, Some(credentials), kind.clone(), self.deadline).await?;
        (self.epoch, self.has_group_logs) = (response.epoch, response.has_group_logs);
        let result = response.result?;
        // The relay accepts an entry only after the one that ends the fetched list.
        if let request::Kind::AppendDeviceList(append) = kind {
            self.list_entries.extend(append.entry);
        }
        Ok(result)
    }
}

/// Returns the sealed record if `code` is approved, and the relay's time.
async fn fetch_link_record(
    config: &ClientConfig,
    code: &LinkCode,
    deadline: &Deadline,
) -> Result<(Option<Bytes>, u64)> {
    let request = request::Kind::GetLinkRecord(GetLinkRecord { link_id: code.link_id() });
    let SingleResponse { result, relay_time_ms, .. } = run_single_request(config, None, request, deadline).await?;
    match result {
        Ok(Some(response::Kind::Record(record))) => Ok((Some(record), relay_time_ms)),
        Ok(_) => Err(Error::InvalidResponse { name: "link record" }),
        Err(error) if error.code() == ErrorCode::NotFound => Ok((None, relay_time_ms)),
        Err(error) => Err(error.into()),
    }
}

async fn open_profile(options: &StoreOptions, deadline: &Deadline) -> Result<(Store, Profile)> {
    let store = Store::open_async(options.clone(), deadline).await?;
    let profile = Profile::load(&store)?.ok_or_else(|| Error::NoDevice { directory: options.directory.clone() })?;
    Ok((store, profile))
}
