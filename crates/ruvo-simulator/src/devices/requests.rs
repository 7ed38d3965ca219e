//! The requests that devices make, and the answers that they accept.

use bytes::Bytes;
use ruvo_protocol::DeviceIndex;
use ruvo_protocol::wire::{
    self, ClaimPrekeys, ErrorCode, GetDeviceList, GetLinkRecord, Prekey, PublishPrekeys, PutLinkRecord, SetBlocked,
    request, response,
};

use super::DeviceTask;
use super::groups::GroupExpectation;
use super::ledger::{Exclusion, Ledger, MailboxKey};
use crate::scheduler::{Scheduler, Time};
use crate::{CheckResult, ensure};

/// Keeps an account within what a short seed can exercise.
const MAX_ACTIVE_DEVICE_COUNT: usize = 4;

/// What the response to a request must say.
#[derive(Debug)]
pub enum Expectation {
    DeviceListChange { account_index: usize, version: u32 },
    DeviceList { account_index: usize, min_version: u32 },
    ClaimedPrekeys { account_index: usize, account_exists: bool },
    PublishedPrekeys,
    StoredLinkRecord { link_id: Bytes },
    LinkRecord { link_id: Bytes },
    Block { account_index: usize, blocked_index: usize },
    Deletion { account_index: usize },
    PushToken,
    PeekedEnvelope { mailbox: MailboxKey, sequence: u64 },
    Group(GroupExpectation),
}

/// Returns a request by which the account with `account_index` blocks a random other one.
pub fn build_block(
    account_index: usize,
    ledger: &mut Ledger,
    scheduler: &mut Scheduler,
) -> Option<(request::Kind, Expectation)> {
    let blocked_index =
        Some(scheduler.random.draw_index(ledger.accounts.len())).filter(|&index| index != account_index)?;
    ledger.accounts[account_index].blocks.entry(blocked_index).or_insert(Exclusion::Requested);
    let block = SetBlocked {
        account_id: ledger.get_account_id(blocked_index).to_bytes(),
        is_blocked: true,
        ..Default::default()
    };
    Some((request::Kind::SetBlocked(block), Expectation::Block { account_index, blocked_index }))
}

/// Returns the account's pending device list change, after starting one that `sender` signs if there is none.
pub fn build_device_list_change(
    sender: MailboxKey,
    ledger: &mut Ledger,
    scheduler: &mut Scheduler,
) -> Option<(request::Kind, Expectation)> {
    let account = &mut ledger.accounts[sender.account_index];
    if account.pending_change.is_none() && account.confirmed_version > 0 {
        let indexes: Vec<_> = account.identity.device_list().active_devices().map(|device| device.index).collect();
        let target = scheduler.random.choose(&indexes);
        let signer = scheduler.random.draw_bool(0.8).then_some(sender.device_index);
        // Both fail if the signer is revoked.
        if target != sender.device_index && indexes.len() > 1 && scheduler.random.draw_bool(0.4) {
            account.pending_change = Some(account.identity.revoke_device(signer, target).ok()?);
            account.mailboxes.entry(target).or_default().revoked_version = Some(account.confirmed_version + 1);
        } else if indexes.len() < MAX_ACTIVE_DEVICE_COUNT {
            let (device_index, request) = account.identity.add_device(signer).ok()?;
            account.pending_change = Some(request);
            account.mailboxes.entry(device_index).or_default();
        }
    }
    let expectation =
        Expectation::DeviceListChange { account_index: sender.account_index, version: account.requested_version() };
    Some((account.pending_change.clone()?, expectation))
}

/// Returns a random request that does not change a device list.
pub fn build_request(ledger: &Ledger, scheduler: &mut Scheduler) -> (request::Kind, Expectation) {
    let random = &mut scheduler.random;
    let account_index = random.draw_index(ledger.accounts.len());
    let account = &ledger.accounts[account_index];
    let account_id = account.identity.account_id().to_bytes();
    let kind_index = random.draw_index(5);
    match (kind_index, ledger.link_ids.last()) {
        (0, _) => (
            request::Kind::GetDeviceList(GetDeviceList { account_id, known_version: 0 }),
            Expectation::DeviceList { account_index, min_version: account.confirmed_version },
        ),
        (1, _) => {
            let one_time_keys = (0..3).map(|_| Prekey { key: random.draw_id(), signature: Bytes::new() }).collect();
            let publish =
                PublishPrekeys { publication_sequence: scheduler.task_count, one_time_keys, fallback_key: None };
            (request::Kind::PublishPrekeys(publish), Expectation::PublishedPrekeys)
        }
        (2, _) => {
            let device_indexes = account.identity.device_list().active_devices().map(|device| device.index.0).collect();
            let expectation =
                Expectation::ClaimedPrekeys { account_index, account_exists: account.confirmed_version > 0 };
            (request::Kind::ClaimPrekeys(ClaimPrekeys { account_id, device_indexes }), expectation)
        }
        (3, Some(link_id)) => build_link_query(link_id),
        _ => build_link_record(random.draw_id()),
    }
}

pub fn build_link_record(link_id: Bytes) -> (request::Kind, Expectation) {
    let put = PutLinkRecord { link_id: link_id.clone(), record: link_id.clone() };
    (request::Kind::PutLinkRecord(put), Expectation::StoredLinkRecord { link_id })
}

pub fn build_link_query(link_id: &Bytes) -> (request::Kind, Expectation) {
    let query = GetLinkRecord { link_id: link_id.clone() };
    (request::Kind::GetLinkRecord(query), Expectation::LinkRecord { link_id: link_id.clone() })
}

impl Expectation {
    pub fn check_response(
        self,
        result: Result<Option<response::Kind>, wire::Error>,
        connect_time: Time,
        ledger: &mut Ledger,
        scheduler: &mut Scheduler,
    ) -> CheckResult {
        scheduler.add_count("responses", 1);
        match (self, result) {
            (Self::DeviceListChange { account_index, version }, Ok(None)) => {
                let account = &mut ledger.accounts[account_index];
                if version > account.confirmed_version {
                    (account.confirmed_version, account.pending_change) = (version, None);
                    let device_index = DeviceIndex(version);
                    if account.mailboxes.contains_key(&device_index) {
                        let delay = scheduler.random.draw_millis(1..=500);
                        scheduler
                            .schedule_after(delay, DeviceTask::Install(MailboxKey { account_index, device_index }));
                    }
                }
            }
            (Self::DeviceList { account_index, min_version }, Ok(Some(response::Kind::DeviceList(list)))) => {
                let account = &ledger.accounts[account_index];
                let versions = account.limit_min_version(min_version, connect_time)..=account.requested_version();
                let is_right = versions.contains(&list.version) && list.entries.len() == list.version as usize;
                ensure!(
                    is_right,
                    "account {account_index} has device list version {}, expected {versions:?}",
                    list.version
                );
            }
            (
                Self::DeviceList { min_version: 0, .. } | Self::ClaimedPrekeys { account_exists: false, .. },
                Err(error),
            ) if error.code() == ErrorCode::UnknownAccount => {}
            (Self::DeviceList { account_index, .. } | Self::ClaimedPrekeys { account_index, .. }, Err(error))
                if error.code() == ErrorCode::UnknownAccount
                    && ledger.accounts[account_index].risk.loss_time.is_some() => {}
            (Self::ClaimedPrekeys { account_index, .. }, Ok(Some(response::Kind::ClaimedPrekeys(claimed)))) => {
                for prekey in
                    claimed.prekeys.into_iter().filter(|claim| !claim.is_fallback).flat_map(|claim| claim.prekey)
                {
                    let may_repeat = ledger.accounts[account_index].risk.may_roll_back_silently();
                    ensure!(ledger.claimed_keys.insert(prekey.key) || may_repeat, "a one-time key was claimed twice");
                }
            }
            (Self::Group(expectation), result) => expectation.check_response(result, ledger, scheduler)?,
            (Self::PublishedPrekeys | Self::PushToken, Ok(None)) => {}
            (Self::Block { account_index, blocked_index }, Ok(None)) => {
                ledger.accounts[account_index].blocks.insert(blocked_index, Exclusion::Confirmed);
                scheduler.add_count("blocks", 1);
            }
            (Self::Deletion { account_index }, Ok(None)) => {
                ledger.accounts[account_index].deletion = Some(Exclusion::Confirmed)
            }
            (Self::PeekedEnvelope { mailbox, sequence }, Ok(Some(response::Kind::PeekedEnvelopes(ref peeked))))
                if let Some(envelope) = peeked.envelopes.last() =>
            {
                // Without a loss of data, a sequence holds the same operation in every epoch.
                ledger.check_envelope(mailbox, 0, sequence, envelope)?;
                scheduler.add_count("peeked_envelopes", 1);
            }
            (Self::PeekedEnvelope { .. }, Err(error)) if error.code() == ErrorCode::NotFound => {}
            (Self::StoredLinkRecord { link_id }, Ok(None)) => {
                ledger.link_ids.extend((!ledger.may_lose_link_records).then_some(link_id))
            }
            (Self::LinkRecord { link_id }, Ok(Some(response::Kind::Record(record)))) if record == link_id => {}
            (expectation, result) => return Err(format!("a request got {result:?}, expected {expectation:?}")),
        }
        Ok(())
    }
}
