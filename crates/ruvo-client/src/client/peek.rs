//! Fetches the envelope that a push wake-up names, beside the process that owns the device.

use ruvo_protocol::wire::{ErrorCode, PeekEnvelope, request, response};
use ruvo_session::Credentials;

use super::Deadline;
use super::devices::fetch_list_entries;
use super::single_request::run_single_request;
use crate::crypto::identity::Identity;
use crate::directory::verify_list;
use crate::notification::{Missing, open_device_snapshot, read_notification};
use crate::{Error, Notification, Result, StoreOptions};

/// The preceding envelopes in which a group's creation or change of members is sought. Each takes a connection.
const MAX_EARLIER_ENVELOPE_COUNT: usize = 4;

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

    let credentials = || Credentials { is_peek_only: true, subscribe: false, ..Credentials::new(login.clone(), 1) };
    let send_request =
        |kind| run_single_request(&config, Some(credentials()), kind, deadline)?.result.map_err(Error::from);
    let peek_envelope = |sequence| match send_request(request::Kind::PeekEnvelope(PeekEnvelope { sequence })) {
        Ok(Some(response::Kind::PeekedEnvelopes(peeked))) => Ok(peeked.envelopes),
        Ok(_) => Err(Error::InvalidResponse { name: "peeked envelope" }),
        // The app has already received it, or it has expired.
        Err(Error::Refused(error)) if error.code() == ErrorCode::NotFound => Ok(Vec::new()),
        Err(error) => Err(error),
    };

    let (mut envelopes, mut list) = (peek_envelope(sequence)?, None);
    let mut earlier_sequences = (1..sequence).rev().take(MAX_EARLIER_ENVELOPE_COUNT);
    loop {
        match read_notification(&options, &envelopes, list.as_ref())? {
            Ok(notification) => return Ok(notification),
            Err(Missing::DeviceList(account_id)) if list.is_none() => {
                match fetch_list_entries(account_id, send_request) {
                    Ok(entries) => list = Some(verify_list(account_id, &entries)?),
                    // A relay of version 0.1.0 refuses the request.
                    Err(Error::Refused(_) | Error::UnknownAccount { .. }) => return Ok(Notification::Unavailable),
                    Err(error) => return Err(error),
                }
            }
            Err(Missing::Membership) if let Some(sequence) = earlier_sequences.next() => {
                envelopes.splice(..0, peek_envelope(sequence)?);
            }
            Err(_) => return Ok(Notification::Unavailable),
        }
    }
}
