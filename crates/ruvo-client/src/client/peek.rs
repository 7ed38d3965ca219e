//! Fetches the envelope that a push wake-up names, beside the process that owns the device.

use ruvo_protocol::wire::{ErrorCode, PeekEnvelope, request, response};
use ruvo_session::Credentials;

use super::Deadline;
use super::single_request::run_single_request;
use crate::crypto::identity::Identity;
use crate::notification::open_device_snapshot;
use crate::{Error, Notification, Result, StoreOptions, decrypt_notification};

/// Fetches and decrypts the envelope with the `sequence` of a push wake-up. It changes neither the store nor the
/// mailbox, and works while another process has the device open and connected.
pub fn fetch_notification(
    options: impl Into<StoreOptions>,
    sequence: u64,
    timeout: impl Into<Deadline>,
) -> Result<Notification> {
    let (options, deadline) = (options.into(), &timeout.into());
    let (store, config, membership) = open_device_snapshot(&options)?;
    let login = Identity::load(&store)?.build_login(membership.address);
    // An open snapshot delays the app's erasures.
    drop(store);

    let credentials = Credentials { is_peek_only: true, subscribe: false, ..Credentials::new(login, 1) };
    let request = request::Kind::PeekEnvelope(PeekEnvelope { sequence });
    match run_single_request(&config, Some(credentials), request, deadline)?.result.map_err(Error::from) {
        Ok(Some(response::Kind::PeekedEnvelopes(peeked))) => decrypt_notification(options, &peeked.envelopes),
        Ok(_) => Err(Error::InvalidResponse { name: "peeked envelope" }),
        // The app has already received it, or it has expired.
        Err(Error::Refused(error)) if error.code() == ErrorCode::NotFound => Ok(Notification::Silent),
        Err(error) => Err(error),
    }
}
