//! What the mailboxes of a stored checkpoint have trimmed. Only that may leave its runs.

use std::ops::ControlFlow;

use ruvo_protocol::{AccountId, HashRange};
use ruvo_replication::StateReader;
use ruvo_storage::StorageError;

use super::group::Span;
use super::{Run, build_format_error};
use crate::format::{AccountRecord, RunSamples};
use crate::keys::decode_value;
use crate::stored_accounts::scan_accounts;

/// The mailboxes that have untrimmed envelopes, in the order of their accounts, each with those sequences.
pub struct StoredTrims {
    mailboxes: Vec<(AccountId, Span)>,
    /// The accounts that were read.
    pub account_count: u64,
}

/// The part of [`StoredTrims`] for one account.
#[derive(Clone, Copy)]
pub struct AccountTrims<'a>(&'a [(AccountId, Span)]);

impl StoredTrims {
    /// Reads all accounts of the shard with `range`.
    pub fn read(state: &StateReader, range: HashRange) -> Result<Self, StorageError> {
        let mut trims = Self { mailboxes: Vec::new(), account_count: 0 };
        scan_accounts(state, range, &[], |account_id, value| {
            trims.add_account(account_id, &decode_value(value)?);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(trims)
    }

    pub fn find_account(&self, account_id: AccountId) -> AccountTrims<'_> {
        let mailboxes = &self.mailboxes[self.mailboxes.partition_point(|(id, _)| *id < account_id)..];
        AccountTrims(&mailboxes[..mailboxes.iter().take_while(|(id, _)| *id == account_id).count()])
    }

    /// Estimates the bytes of `run` that are not trimmed, and whose entries have a later period than `expired_period`.
    pub fn estimate_live_bytes(&self, run: &Run, expired_period: u64) -> Result<u64, StorageError> {
        let samples = decode_value::<RunSamples>(run.samples.clone())?.samples;
        let mut live_count = 0;
        for sample in samples.iter().filter(|sample| sample.period == 0 || sample.period > expired_period) {
            let account_id = AccountId::try_from(&sample.account_id[..]).map_err(|_| build_format_error("a sample"))?;
            let (trims, mut sequences) = (self.find_account(account_id), sample.sequences.iter());
            live_count += u64::from(sequences.any(|(&device_index, &sequence)| trims.is_live(device_index, sequence)));
        }
        Ok(run.file.length() * live_count / samples.len().max(1) as u64)
    }

    fn add_account(&mut self, account_id: AccountId, record: &AccountRecord) {
        self.account_count += 1;
        for (device, mailbox) in record.devices.iter().filter_map(|device| Some((device, device.mailbox?))) {
            if mailbox.trimmed_sequence < mailbox.last_sequence {
                let (first_sequence, last_sequence) = (mailbox.trimmed_sequence + 1, mailbox.last_sequence);
                self.mailboxes
                    .push((account_id, Span { device_index: device.device_index, first_sequence, last_sequence }));
            }
        }
    }
}

impl AccountTrims<'_> {
    /// Returns the part of `span` that is not trimmed, if there is one.
    pub fn clip_span(self, span: Span) -> Option<Span> {
        let (_, live) = self.0.iter().find(|(_, live)| live.device_index == span.device_index)?;
        let first_sequence = span.first_sequence.max(live.first_sequence);
        (first_sequence <= span.last_sequence).then_some(Span { first_sequence, ..span })
    }

    pub fn is_live(self, device_index: u32, sequence: u64) -> bool {
        self.clip_span(Span { device_index, first_sequence: sequence, last_sequence: sequence }).is_some()
    }
}
