//! Fetches the envelope that a push wake-up names, beside the process that owns the device.

use std::cell::Cell;

use bytes::Bytes;
use ruvo_protocol::wire::{Envelope, ErrorCode, PeekEnvelope, PeekedEnvelopes, request, response};
use ruvo_session::{Credentials, StopReason};

use super::Deadline;
use super::devices::ListFetch;
use super::runtime::block_on;
use super::single_request::run_single_request;
use crate::crypto::identity::Identity;
use crate::directory::verify_list;
use crate::notification::{Missing, open_device_snapshot, read_notification};
use crate::profile::Progress;
use crate::{Error, Notification, Result, StoreOptions};

/// The following envelopes in which a message's key is sought. Each takes a connection.
const MAX_LATER_ENVELOPE_COUNT: usize = 4;
/// The relay's limit for `PeekEnvelope::preceding_count`.
const MAX_PRECEDING_COUNT: u64 = 256;
/// The preceding envelopes that are read after a loss on the relay, whose mailbox can again hold ones that the app has stored.
/// Each [`MAX_PRECEDING_COUNT`] of them take a connection.
const MAX_RESTORED_PRECEDING_COUNT: u64 = 8 * MAX_PRECEDING_COUNT;
/// The unknown device lists of the sender and of admins that are fetched. Each takes a connection.
const MAX_FETCHED_LIST_COUNT: usize = 4;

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
    let stored_cursor = Progress::load(&store)?.cursor;
    let cursor = Cell::new(stored_cursor);
    // An open snapshot delays the app's erasures.
    drop(store);

    let send_request = |kind: request::Kind| loop {
        let credentials = Credentials {
            is_peek_only: true,
            subscribe: false,
            epoch: cursor.get().map(|cursor| cursor.epoch),
            position: cursor.get().and_then(|cursor| cursor.position).map(Into::into),
            ..Credentials::new(login.clone(), 1)
        };
        match block_on(run_single_request(&config, Some(credentials), kind.clone(), deadline)) {
            // The mailbox's sequences repeat, so the cursor may cover none of its envelopes.
            Err(Error::IncompatibleRelay(StopReason::EpochChanged { .. } | StopReason::RolledBack { .. }))
                if cursor.take().is_some() => {}
            response => break response?.result.map_err(Error::from),
        }
    };
    let peek_envelope = |sequence, preceding_count| match send_request(request::Kind::PeekEnvelope(PeekEnvelope {
        sequence,
        preceding_count,
        checked_device_index: 0,
    })) {
        Ok(Some(response::Kind::PeekedEnvelopes(peeked))) => Ok(peeked),
        Ok(_) => Err(Error::InvalidResponse { name: "peeked envelope" }),
        // The app has already received it, or it has expired.
        Err(Error::Refused(error)) if error.code() == ErrorCode::NotFound => Ok(PeekedEnvelopes::default()),
        Err(error) => Err(error),
    };
    let fetch_list_entries = |account_id| {
        let mut fetch = ListFetch::new(account_id, 0);
        while !fetch.add_page(send_request(fetch.build_request()))? {}
        Ok(fetch.entries)
    };

    let (mut peeked, mut lists) = (peek_envelope(sequence, 0)?, Vec::new());
    // A cursor without a position cannot reveal a rollback, but a new message that it covers does.
    let stored_sequence = cursor.get().map(|cursor| cursor.sequence).filter(|&stored| stored < sequence);
    let mut unapplied_count = sequence.saturating_sub(stored_sequence.unwrap_or(0) + 1);
    let is_cursor_lost = stored_cursor.is_some() && stored_sequence.is_none();
    let max_count = if is_cursor_lost { MAX_RESTORED_PRECEDING_COUNT } else { MAX_PRECEDING_COUNT };
    let mut later_headers = Vec::new();
    loop {
        let result = read_notification(&options, &[&later_headers[..], &peeked.envelopes].concat(), &lists)?;
        // A change of members can void a message, and a delete precedes the copy that a restored backup sends.
        let may_be_hidden = matches!(result, Ok(Notification::Message { .. }) | Err(Missing::Membership));
        match result {
            _ if may_be_hidden && unapplied_count > 0 => {
                // After an expiry or in a new epoch, the mailbox can start far beyond the cursor.
                if unapplied_count > max_count && peek_envelope(sequence - max_count - 1, 0)?.envelopes.is_empty() {
                    unapplied_count = max_count;
                }
                let count = std::mem::take(&mut unapplied_count);
                // The relay refuses a greater count, unless it lacks the envelope.
                let result = if count > max_count {
                    peek_envelope(sequence, count)
                } else {
                    peek_pages(sequence, count, peek_envelope)
                };
                match result {
                    Err(Error::Refused(error)) if error.code() == ErrorCode::LimitExceeded => {
                        return Ok(Notification::Unavailable);
                    }
                    result => peeked = result?,
                }
            }
            Ok(notification) => return Ok(notification),
            Err(Missing::DeviceList(account_id))
                if lists.len() < MAX_FETCHED_LIST_COUNT && lists.iter().all(|list| list.account_id() != account_id) =>
            {
                match fetch_list_entries(account_id) {
                    Ok(entries) => lists.push(verify_list(account_id, &entries)?),
                    Err(Error::Refused(_) | Error::UnknownAccount { .. }) => return Ok(Notification::Unavailable),
                    Err(error) => return Err(error),
                }
            }
            Err(Missing::Key) if later_headers.len() < MAX_LATER_ENVELOPE_COUNT => {
                match peek_envelope(sequence.saturating_add(later_headers.len() as u64 + 1), 0)?.envelopes.pop() {
                    Some(envelope) => later_headers.push(Envelope { body: Bytes::new(), ..envelope }),
                    None => return Ok(Notification::Unavailable),
                }
            }
            Err(_) => return Ok(Notification::Unavailable),
        }
    }
}

/// Returns the envelope with `sequence` after those of the `preceding_count` that the mailbox has, or none if it lacks that one.
fn peek_pages(
    mut sequence: u64,
    preceding_count: u64,
    peek_envelope: impl Fn(u64, u64) -> Result<PeekedEnvelopes>,
) -> Result<PeekedEnvelopes> {
    let first_sequence = sequence - preceding_count;
    let mut peeked = peek_envelope(sequence, preceding_count.min(MAX_PRECEDING_COUNT))?;
    let mut page_length = peeked.envelopes.len() as u64;
    // Envelopes leave the mailbox in order, so nothing precedes a shorter page.
    while page_length > MAX_PRECEDING_COUNT && sequence - first_sequence >= page_length {
        sequence -= page_length;
        let page = peek_envelope(sequence, (sequence - first_sequence).min(MAX_PRECEDING_COUNT))?;
        page_length = page.envelopes.len() as u64;
        peeked.envelopes.splice(..0, page.envelopes);
    }
    Ok(peeked)
}
