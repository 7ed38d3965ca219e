//! Routes the requests that the device makes by itself, and their responses.

use ruvo_protocol::DeviceAddress;
use ruvo_protocol::wire::{self, request, response};
use ruvo_session::Session;
use web_time::Instant;

use super::Device;
use super::decryption::map_in_parallel;
use super::uplink::{Purpose, Uplink};
use crate::directory::ListRequest;
use crate::store::Durability;
use crate::{Error, Result};

/// The device lists and prekeys that one step has received. A large group has thousands, which are verified on several cores.
#[derive(Default)]
pub struct Lookups {
    pages: Vec<(ListRequest, wire::DeviceListEntries)>,
    claims: Vec<(DeviceAddress, Option<wire::Prekey>)>,
}

impl Device {
    pub(super) fn complete_lookups(&mut self, session: &mut Session, Lookups { pages, claims }: Lookups) -> Result<()> {
        let (context, mut uplink) = (&mut self.context, Uplink::new(session, &mut self.uplink_state));
        let verified_lists = map_in_parallel(&pages, |(request, page)| request.verify_first_page(&page.entries));
        for ((request, page), verified_list) in pages.into_iter().zip(verified_lists) {
            self.sync.record_account_state(context, request.account_id, page.is_deleted)?;
            if context.directory.complete_request(&context.store, request, &page, verified_list)? {
                uplink.forget_unreachable_devices(request.account_id);
            }
            self.sync.schedule_minor_review(Some(request.account_id));
            self.inbox.schedule_verification();
        }
        uplink.handle_claims(context, &claims)
    }

    pub(super) fn send_requests(&mut self, session: &mut Session, now: Instant) -> Result<Durability> {
        let (context, mut uplink) = (&mut self.context, Uplink::new(session, &mut self.uplink_state));
        while let Some(request) = context.directory.poll_request(&context.store)? {
            uplink.send_request(request::Kind::GetDeviceList(request.to_wire()), Purpose::DeviceList(request));
        }
        if let Some(publication) = context.prekeys.poll_publication(&mut context.identity, &context.store)? {
            uplink.send_request(request::Kind::PublishPrekeys(publication), Purpose::Publication);
        }
        if let Some(request) = self.registration.poll_lost_revocation(context)? {
            uplink.send_request(request::Kind::AppendDeviceList(request), Purpose::LostRevocation);
        }
        // Each uploaded group would cause another update, and all of them count against the account's rate limit.
        if !self.outbox.has_unexamined_entries() {
            self.record_update.start_if_due(context, &mut uplink, &self.sync)?;
        }
        self.sync.request_blocked_accounts(&mut uplink);
        self.mute_upload.send_request(context, &mut uplink)?;
        self.group_logs.send_requests(context, &mut uplink, now)?;
        Ok(uplink.finish())
    }

    pub(super) fn handle_response(
        &mut self,
        session: &mut Session,
        request_id: u64,
        result: Result<Option<response::Kind>, wire::Error>,
        lookups: &mut Lookups,
        now: Instant,
    ) -> Result<Durability> {
        let (context, mut uplink) = (&mut self.context, Uplink::new(session, &mut self.uplink_state));
        let Some(purpose) = uplink.complete_request(request_id) else { return Ok(uplink.finish()) };
        if let Purpose::Group(request) = purpose {
            return self
                .group_logs
                .handle_response(context, &mut uplink, request, result, now)
                .map(|()| uplink.finish());
        }
        let response = match result {
            Ok(response) => response,
            Err(error) if matches!(error.code(), wire::ErrorCode::NotFound | wire::ErrorCode::UnknownAccount) => None,
            // Another device has changed the list first, which the relay announces.
            Err(_) if matches!(purpose, Purpose::LostRevocation) => None,
            // The list of blocked accounts is full.
            Err(error) if matches!(purpose, Purpose::LostBlock) && error.code() == wire::ErrorCode::LimitExceeded => {
                None
            }
            Err(error) if matches!(purpose, Purpose::Mutes(_)) => {
                // The session sends no further mute, and the next one repeats these.
                tracing::warn!(%error, "the relay has refused the mutes");
                return Ok(uplink.finish());
            }
            // The relay does not have these requests yet.
            Err(error)
                if error.code() == wire::ErrorCode::Malformed
                    && matches!(purpose, Purpose::MailboxSenders | Purpose::Incarnations) =>
            {
                None
            }
            Err(error) => return Err(error.into()),
        };
        match (purpose, response) {
            (Purpose::DeviceList(request), Some(response::Kind::DeviceList(page))) => {
                lookups.pages.push((request, page))
            }
            (Purpose::DeviceList(request), _) => lookups.pages.push((request, Default::default())),
            (Purpose::Claim(peers), response) => {
                let prekeys = if let Some(response::Kind::ClaimedPrekeys(claimed)) = response {
                    claimed.prekeys
                } else {
                    Vec::new()
                };
                let find_prekey = |peer: DeviceAddress| {
                    prekeys.iter().find(|it| it.device_index == peer.device_index.0)?.prekey.clone()
                };
                lookups.claims.extend(peers.into_iter().map(|peer| (peer, find_prekey(peer))));
            }
            (Purpose::Publication, _) => context.prekeys.confirm_publication(&mut context.identity, &context.store)?,
            (Purpose::LostRevocation | Purpose::Group(_), _) => {}
            (Purpose::Mutes(mutes), _) => self.mute_upload.handle_response(context, &mutes)?,
            (Purpose::LostBlock, _) => self.sync.handle_restored_block(&mut uplink),
            (Purpose::ReadRecord, Some(response::Kind::Record(record))) => {
                self.record_update.handle_record(context, &mut uplink, &mut self.sync, &record)?;
            }
            (Purpose::ReadRecord, _) => self.record_update.handle_record(context, &mut uplink, &mut self.sync, &[])?,
            (Purpose::WriteRecord, _) => self.record_update.finish(context, &mut self.sync),
            (Purpose::BlockedAccounts, Some(response::Kind::BlockedAccounts(blocked))) => {
                self.sync.handle_blocked_accounts(context, &mut uplink, &blocked)?;
            }
            (Purpose::MailboxSenders, response) => self.record_update.handle_senders(&mut uplink, response),
            (Purpose::Incarnations, Some(response::Kind::Incarnations(list))) => {
                self.sync.handle_incarnations(context, &list)
            }
            (Purpose::Incarnations, _) => self.sync.handle_incarnations(context, &Default::default()),
            (Purpose::BlockedAccounts, _) => {
                return Err(Error::InvalidResponse { name: "list of blocked accounts" });
            }
        }
        Ok(uplink.finish())
    }
}
