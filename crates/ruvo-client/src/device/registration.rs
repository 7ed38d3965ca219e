//! Gives the relay the device list entries that it lost in a restore: the account itself, links and revocations.

use prost::Message;
use ruvo_protocol::wire::{AppendDeviceList, DeviceListChange, SignUp, SignUpToken};

use super::Device;
use super::context::Context;
use crate::Result;

/// The entries that one login offers. With the other fields, it stays within `MAX_LOGIN_FRAME_BYTES`.
const MAX_OFFERED_BYTES: usize = 2 << 10;
/// More entries than fit in that size, since each has a signature.
const MAX_OFFERED_COUNT: usize = MAX_OFFERED_BYTES / 64;

/// The progress of a registration, which takes several logins for a long list.
#[derive(Default)]
pub struct Registration {
    /// What the next session's login offers.
    sign_up: Option<Box<SignUp>>,
    /// The version through which entries were offered. No entry is offered twice, since the relay may refuse it.
    offered_version: u32,
    token: Option<SignUpToken>,
    /// The last entry that repeated a revocation in the current session.
    revocation: Option<DeviceListChange>,
}

impl Registration {
    /// Returns the request that repeats a revocation, or a replacement of the recovery key, which the relay lost in a fork
    /// of the list, once for each version.
    pub fn poll_lost_revocation(&mut self, context: &mut Context) -> Result<Option<AppendDeviceList>> {
        let account_id = context.account_id();
        let Some(lost) = context.directory.find_lost_revocations(&context.store, account_id)? else { return Ok(None) };
        let list = context.directory.load_list(&context.store, account_id)?;
        let signer_index = Some(context.address().device_index);
        let change = DeviceListChange {
            revoke_device_index: lost.device_indexes.first().map_or(0, |index| index.0),
            recovery_key: lost.recovery_key.map(|key| key.to_vec().into()).unwrap_or_default(),
            ..list.prepare_change(signer_index)
        };
        if self.revocation.replace(change.clone()).as_ref() == Some(&change) {
            return Ok(None);
        }
        Ok(Some(AppendDeviceList {
            entry: Some(change.sign(|text| context.identity.sign_text(text))),
            fallback_key: None,
        }))
    }

    /// Returns what the login of a new session offers.
    pub fn start_session(&mut self) -> Option<Box<SignUp>> {
        self.revocation = None;
        self.sign_up.take()
    }
}

impl Device {
    /// Lets the next connection create the account again, if the relay does not have it. There must be no session.
    pub fn allow_registration(&mut self, token: SignUpToken) {
        self.registration = Registration { token: Some(token), ..Registration::default() };
    }

    /// Prepares a login that creates the account, and returns false if there is no token.
    pub(super) fn offer_account(&mut self) -> Result<bool> {
        let Some(token) = self.registration.token.take() else { return Ok(false) };
        self.registration.offered_version = 0;
        self.offer_entries(0, Some(token))
    }

    /// Prepares a login that offers the entries after `relay_version`, and returns false if there are no more.
    pub(super) fn offer_entries(&mut self, relay_version: u32, token: Option<SignUpToken>) -> Result<bool> {
        let (account_id, store) = (self.context.account_id(), &self.context.store);
        let known_version = self.registration.offered_version.max(relay_version);
        if known_version >= self.context.directory.load_list(store, account_id)?.version() {
            self.registration = Registration::default();
            return Ok(false);
        }
        let (start_version, mut byte_count) = (known_version.max(1), 0);
        let page = store.device_lists().load_page(account_id, start_version, MAX_OFFERED_COUNT)?;
        let later_entries = page.into_iter().take_while(|entry| {
            byte_count += entry.encoded_len();
            byte_count <= MAX_OFFERED_BYTES
        });
        let later_entries: Vec<_> = later_entries.collect();
        self.registration.offered_version = start_version + later_entries.len() as u32;
        let first_entry = store.device_lists().load_page(account_id, 0, 1)?.pop();
        let fallback_key = Some(self.context.identity.sign_fallback_key());
        self.registration.sign_up = Some(Box::new(SignUp { token, first_entry, fallback_key, later_entries }));
        Ok(true)
    }
}
