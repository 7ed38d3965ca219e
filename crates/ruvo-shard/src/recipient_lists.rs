//! The lists of recipients that devices store with a send, and name in later ones.
//!
//! The device's node expands a named list before it submits the send, so the log and the outbox have every recipient.

use ruvo_protocol::limits::{MAX_RECIPIENT_COUNT, RECIPIENT_LIST_SLOT_COUNT};
use ruvo_protocol::wire::{Error, ErrorCode, ListedRecipients, Recipient, RecipientListName};
use ruvo_protocol::{AccountId, DeviceAddress, RECIPIENT_LIST_FEATURE_VERSION, RecipientList};
use ruvo_storage::StorageError;

use crate::format::{AcceptSend, RecipientListRecord};
use crate::keys::Table;
use crate::recipients::{Recipients, encode_recipients};
use crate::sends::check_limit;
use crate::shard::Shard;

impl Shard {
    /// Returns the list that `device` has stored as `name`, unless the shard has lost it or has another in its slot.
    pub fn find_recipient_list(
        &self,
        device: DeviceAddress,
        name: RecipientListName,
    ) -> Result<Option<RecipientList>, StorageError> {
        let record = self.records.get::<RecipientListRecord>(&build_list_key(device, name.slot))?;
        Ok(record.filter(|record| record.list_id == name.list_id).map(|record| RecipientList(record.recipients)))
    }

    /// Stores the encoded `recipients` of an accepted send.
    pub(crate) fn store_recipient_list(&mut self, device: DeviceAddress, name: RecipientListName, recipients: &[u8]) {
        let list = RecipientList::new(Recipients::new(recipients).map(|it| (it.account_id, it.device_list_version)));
        let record = RecipientListRecord { list_id: name.list_id, recipients: list.0 };
        self.records.put(build_list_key(device, name.slot), &record);
    }

    pub(crate) fn delete_recipient_lists(&mut self, device: DeviceAddress) {
        if self.feature_version >= RECIPIENT_LIST_FEATURE_VERSION {
            (0..RECIPIENT_LIST_SLOT_COUNT).for_each(|slot| self.records.delete(build_list_key(device, slot)));
        }
    }
}

impl AcceptSend {
    /// Adds the recipients that `listed` takes from `list`. If that breaks a limit, the send becomes a permanent refusal.
    pub fn add_listed_recipients(&mut self, listed: &ListedRecipients, list: &RecipientList) {
        match merge_recipients(&self.recipients, listed, list) {
            _ if self.refusal.is_some() => {}
            Ok(recipients) => self.recipients = recipients.into(),
            Err(error) => {
                (self.recipients, self.body, self.group_authorization) = Default::default();
                self.refusal = Some(error);
            }
        }
    }
}

/// Returns the encoded `named_recipients` with the listed ones, in ascending order.
fn merge_recipients(
    named_recipients: &[u8],
    listed: &ListedRecipients,
    list: &RecipientList,
) -> Result<Vec<u8>, Error> {
    let malformed = |message: String| Error::new(ErrorCode::Malformed, message);
    let (omitted_ids, remainder) = listed.omitted_account_ids.as_chunks::<{ size_of::<AccountId>() }>();
    if !remainder.is_empty() || !omitted_ids.is_sorted() {
        return Err(malformed("omitted_account_ids is no ascending list of account IDs".to_owned()));
    }
    let template = listed.template.as_ref().map_or_else(Recipient::default, |template| Recipient {
        account_id: Default::default(),
        headers: Vec::new(),
        ..*template
    });
    let template = encode_recipients(&[Recipient { account_id: AccountId([0; 16]).to_bytes(), ..template }]);
    // An encoded recipient starts with its account ID and its device list version.
    let fields = &template[size_of::<AccountId>() + size_of::<u32>()..];

    let mut merged =
        Vec::with_capacity(named_recipients.len() + MAX_RECIPIENT_COUNT.min(listed.count as usize) * template.len());
    let (mut named, mut omitted_ids) = (Recipients::new(named_recipients).peekable(), omitted_ids.iter().peekable());
    let mut listed_count = 0;
    for (account_id, device_list_version) in list.iter() {
        let mut is_listed = true;
        while let Some(recipient) = named.next_if(|recipient| recipient.account_id <= account_id) {
            is_listed = recipient.account_id != account_id;
            merged.extend_from_slice(&named_recipients[recipient.span]);
        }
        while let Some(omitted_id) = omitted_ids.next_if(|&&omitted_id| omitted_id <= account_id.0) {
            is_listed &= *omitted_id != account_id.0;
        }
        if is_listed {
            listed_count += 1;
            merged.extend_from_slice(&account_id.0);
            merged.extend_from_slice(&device_list_version.to_le_bytes());
            merged.extend_from_slice(fields);
        }
    }
    merged.extend_from_slice(named.peek().map_or(&[], |recipient| &named_recipients[recipient.span.start..]));
    if listed_count != listed.count {
        return Err(malformed(format!(
            "listed_recipients has {listed_count} accounts, and its count is {}",
            listed.count
        )));
    }
    check_limit(
        "recipient count",
        Recipients::new(named_recipients).count() + listed_count as usize,
        MAX_RECIPIENT_COUNT,
    )?;
    Ok(merged)
}

fn build_list_key(device: DeviceAddress, slot: u32) -> Vec<u8> {
    Table::RecipientList.build_key(&[&device.account_id.0, &device.device_index.0.to_be_bytes(), &slot.to_be_bytes()])
}
