//! The three ways in which a device joins an account: creating it, being linked, and recovering it.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ruvo_protocol::wire::{
    DeviceListChange, ErrorCode, GetDeviceList, GetLinkRecord, SignUp, SignUpToken, request, response,
};
use ruvo_protocol::{AccountId, ClientConfig, DeviceAddress, DeviceIndex, DeviceList, Now};
use ruvo_session::transport::{Connector, Driver};
use ruvo_session::{Credentials, DisconnectReason, Event as SessionEvent, Session};

use super::Client;
use super::connection::{Deadline, spawn_network_thread};
use super::devices::{ListEditor, decode_list_entries};
use crate::crypto::identity::Identity;
use crate::device::{Device, build_session_config, open_enrollment_gap};
use crate::profile::{Enrollment, Incarnation, Membership, Profile, Progress};
use crate::recovery::RecoverySecret;
use crate::store::Store;
use crate::{Error, LinkCode, RecoveryKey, Result};

/// A store whose device does not belong to an account yet.
struct NewDevice {
    store: Store,
    profile: Profile,
    identity: Identity,
    progress: Progress,
}

impl Client {
    /// Creates an account and its first device in `directory`. `token` overrides the configuration's sign-up token.
    ///
    /// Show the recovery key to the user: it is returned only once. After a failure or a timeout, the same call
    /// continues with the same account.
    pub fn create_account(
        directory: impl AsRef<Path>,
        config: &ClientConfig,
        token: Option<&str>,
        timeout: Duration,
    ) -> Result<(Self, RecoveryKey)> {
        let deadline = Deadline::start(timeout);
        let token: SignUpToken = token.or(config.sign_up_token.as_deref()).ok_or(Error::MissingToken)?.parse()?;
        let mut device = NewDevice::open(directory.as_ref(), config, timeout)?;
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
        send_single_request(config, Some(credentials), request::Kind::PublishPrekeys(publication), deadline)?;
        device.identity.confirm_publication();

        let membership = Membership { address, recovery_record_key: recovery_secret.derive_record_key() };
        let client = device.complete(membership, |_, _| Ok(()))?;
        client.shared.lock_device().extend_device_list(address.account_id, 0, &[first_entry])?;
        Ok((client, RecoveryKey { account_id: address.account_id, secret: recovery_secret }))
    }

    /// Creates a device in `directory`, and returns the code that an existing device passes to [`Self::approve_link`].
    /// It needs no connection, and a repeated call returns the same code.
    pub fn request_link(
        directory: impl AsRef<Path>,
        config: &ClientConfig,
        lock_timeout: Duration,
    ) -> Result<LinkCode> {
        let mut device = NewDevice::open(directory.as_ref(), config, lock_timeout)?;
        let link_secret = match device.profile.enrollment {
            Enrollment::Linking { link_secret } => link_secret,
            _ => rand::random(),
        };
        device.save(Enrollment::Linking { link_secret }, |_, _| Ok(()))?;
        Ok(device.build_link_code(link_secret))
    }

    /// Opens the device in `directory`, and first completes its link if that is pending. Fails with
    /// [`Error::LinkPending`] until the link is approved. The device's next sync requests the account's history.
    pub fn complete_link(directory: impl AsRef<Path>, timeout: Duration) -> Result<Self> {
        let deadline = Deadline::start(timeout);
        let (store, profile) = open_profile(directory.as_ref(), timeout)?;
        let Enrollment::Linking { link_secret } = profile.enrollment else {
            return Self::open_enrolled(directory.as_ref(), store, profile);
        };
        let device = NewDevice::load(store, profile)?;
        let code = device.build_link_code(link_secret);
        let request = request::Kind::GetLinkRecord(GetLinkRecord { link_id: code.link_id() });
        let membership = match send_single_request(&device.profile.config, None, request, deadline) {
            Ok(Some(response::Kind::Record(record))) => code.unseal_record(&record),
            Ok(_) => None,
            Err(Error::Refused(error)) if error.code() == ErrorCode::NotFound => return Err(Error::LinkPending),
            Err(error) => return Err(error),
        };
        let membership = membership.ok_or(Error::InvalidResponse { name: "link record" })?;
        device.complete(membership, |store, progress| {
            open_enrollment_gap(store, progress, membership.address.account_id, false)
        })
    }

    /// Creates a device in `directory` and adds it to the account of `recovery_key`. Its next sync requests the history
    /// from the account's other devices and from its correspondents. Revoke the devices that were lost.
    pub fn recover_account(
        directory: impl AsRef<Path>,
        config: &ClientConfig,
        recovery_key: &RecoveryKey,
        timeout: Duration,
    ) -> Result<Self> {
        let deadline = Deadline::start(timeout);
        let mut device = NewDevice::open(directory.as_ref(), config, timeout)?;
        device.save(Enrollment::Recovering, |_, _| Ok(()))?;

        let (account_id, signing_key) = (recovery_key.account_id, recovery_key.secret.derive_signing_key());
        let signer: ruvo_session::Signer = Arc::new(move |text| signing_key.sign(text).to_bytes());
        let login = ruvo_session::Identity { account_id, device_index: 0, signer: Arc::clone(&signer) };
        let send_request = |kind| send_single_request(config, Some(Credentials::new(login.clone(), 1)), kind, deadline);
        let editor = ListEditor {
            signer_index: None,
            sign_text: &*signer,
            fetch_list: &|| fetch_complete_list(account_id, send_request),
            send_request: &send_request,
        };
        let device_index = editor.add_device(device.identity.public_keys(), &device.identity.sign_fallback_key())?;
        let address = DeviceAddress { account_id, device_index };
        let membership = Membership { address, recovery_record_key: recovery_key.secret.derive_record_key() };
        device.complete(membership, |store, progress| open_enrollment_gap(store, progress, account_id, true))
    }

    /// Opens the device in `directory`, without connecting. It waits up to `lock_timeout` for another process to close
    /// the device, and then excludes other processes until it is dropped.
    pub fn open(directory: impl AsRef<Path>, lock_timeout: Duration) -> Result<Self> {
        let (store, profile) = open_profile(directory.as_ref(), lock_timeout)?;
        Self::open_enrolled(directory.as_ref(), store, profile)
    }

    fn open_enrolled(directory: &Path, store: Store, profile: Profile) -> Result<Self> {
        match profile.enrollment {
            Enrollment::Complete(membership) => Ok(Self::new(Device::open(store, profile.config, membership)?)),
            Enrollment::Linking { .. } => Err(Error::LinkPending),
            Enrollment::SigningUp { .. } | Enrollment::Recovering => {
                Err(Error::NoDevice { directory: directory.to_owned() })
            }
        }
    }
}

impl NewDevice {
    /// Creates the keys, or loads those of an earlier attempt, which the relay may already know.
    fn open(directory: &Path, config: &ClientConfig, lock_timeout: Duration) -> Result<Self> {
        Connector::new(config)?;
        let config = ClientConfig { sign_up_token: None, ..config.clone() };
        let store = Store::create_or_open(directory, lock_timeout)?;
        match Profile::load(&store)?.map(|profile| profile.enrollment) {
            Some(Enrollment::Complete(Membership { address, .. })) => {
                Err(Error::DeviceExists { directory: directory.to_owned(), account_id: address.account_id })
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
        let transaction = self.store.connection().unchecked_transaction()?;
        change(&self.store, &mut self.progress)?;
        self.profile.save(&self.store)?;
        self.identity.save(&self.store)?;
        self.progress.save(&self.store)?;
        Ok(transaction.commit()?)
    }

    fn complete(
        mut self,
        membership: Membership,
        change: impl FnOnce(&Store, &mut Progress) -> Result<()>,
    ) -> Result<Client> {
        self.save(Enrollment::Complete(membership), change)?;
        // The log still contains the recovery secret or the link secret.
        self.store.truncate_log()?;
        Ok(Client::new(Device::open(self.store, self.profile.config, membership)?))
    }

    fn build_link_code(&self, secret: [u8; 32]) -> LinkCode {
        LinkCode { keys: self.identity.public_keys(), fallback_key: self.identity.sign_fallback_key(), secret }
    }
}

fn open_profile(directory: &Path, lock_timeout: Duration) -> Result<(Store, Profile)> {
    let store = Store::open(directory, lock_timeout)?;
    let profile = Profile::load(&store)?.ok_or_else(|| Error::NoDevice { directory: directory.to_owned() })?;
    Ok((store, profile))
}

fn fetch_complete_list(
    account_id: AccountId,
    send_request: impl Fn(request::Kind) -> Result<Option<response::Kind>>,
) -> Result<Arc<DeviceList>> {
    let response = send_request(request::Kind::GetDeviceList(GetDeviceList {
        account_id: account_id.to_bytes(),
        known_version: 0,
    }));
    let mut list = DeviceList::new(account_id);
    decode_list_entries(account_id, response)?.iter().try_for_each(|entry| list.append(entry))?;
    Ok(Arc::new(list))
}

/// Connects, makes one request and disconnects.
fn send_single_request(
    config: &ClientConfig,
    credentials: Option<Credentials>,
    kind: request::Kind,
    deadline: Deadline,
) -> Result<Option<response::Kind>> {
    let (session_config, now, seed) = (build_session_config(config), Instant::now(), rand::random());
    let mut session = match credentials {
        Some(credentials) => Session::new(session_config, credentials, now, seed),
        None => Session::without_login(session_config, now, seed),
    };
    session.send_request(kind);
    session.connect(now);
    let mut driver = Driver::new(Connector::new(config)?);
    let thread = spawn_network_thread(async move {
        let mut disconnect_reason = None;
        while let Ok(event) =
            tokio::time::timeout(deadline.compute_remaining_time(), driver.next_event(&mut session)).await
        {
            match event {
                SessionEvent::Response { result, .. } => {
                    driver.close(&mut session).await;
                    return Ok(result?);
                }
                SessionEvent::Stopped(reason) => return Err(reason.into()),
                SessionEvent::Disconnected(reason) if reason != DisconnectReason::Redirected => {
                    disconnect_reason = Some(reason)
                }
                _ => {}
            }
        }
        Err(deadline.build_error(disconnect_reason))
    })?;
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
