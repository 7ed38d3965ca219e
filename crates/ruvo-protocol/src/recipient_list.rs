//! The list of recipients that a device stores on its home shard, so that later sends name only their differences from it.

use bytes::{BufMut, Bytes};

use crate::AccountId;
use crate::limits::MAX_RECIPIENT_COUNT;
use crate::wire::{ListedRecipients, Recipient, RecipientListName, Send};

/// The feature version that has stored lists.
pub const RECIPIENT_LIST_FEATURE_VERSION: u32 = 4;

const ENTRY_BYTES: usize = size_of::<AccountId>() + size_of::<u32>();

/// Account IDs in ascending order, each followed by its device list version in little-endian order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RecipientList(pub Bytes);

impl RecipientList {
    /// Builds the list of `recipients`, which must be in ascending order.
    pub fn new(recipients: impl Iterator<Item = (AccountId, u32)>) -> Self {
        let mut bytes = Vec::new();
        for (account_id, device_list_version) in recipients {
            bytes.extend_from_slice(&account_id.0);
            bytes.put_u32_le(device_list_version);
        }
        Self(bytes.into())
    }

    /// Returns the list that the relay stores for `send`, whose recipients must be in ascending order.
    pub fn from_send(send: &Send) -> Self {
        let parse = |it: &Recipient| Some((it.account_id[..].try_into().ok()?, it.device_list_version));
        Self::new(send.recipients.iter().filter_map(parse))
    }

    /// Returns each account with its device list version.
    pub fn iter(&self) -> impl Iterator<Item = (AccountId, u32)> {
        self.0.as_chunks::<ENTRY_BYTES>().0.iter().map(|entry| {
            let [account_id @ .., first, second, third, fourth] = *entry;
            (AccountId(account_id), u32::from_le_bytes([first, second, third, fourth]))
        })
    }

    /// Returns a send with the same effect as `send` that names this list as `name`, and the number of accounts in which
    /// the two lists differ. The recipients of `send` must be in ascending order.
    pub fn compress_send(&self, name: RecipientListName, send: &Send) -> (Send, usize) {
        let build_template = |recipient: &Recipient| Recipient {
            account_id: Bytes::new(),
            device_list_version: 0,
            headers: Vec::new(),
            ..*recipient
        };
        // Usually only the sender's own account has other fields.
        let template = match &send.recipients[..] {
            [first, second, third, ..] if build_template(first) != build_template(second) => build_template(third),
            recipients => recipients.first().map(build_template).unwrap_or_default(),
        };
        let (mut entries, mut omitted_ids, mut recipients) = (self.iter().peekable(), Vec::new(), Vec::new());
        let mut changed_count = 0;
        for recipient in &send.recipients {
            while let Some((account_id, _)) = entries.next_if(|(id, _)| id.0[..] < recipient.account_id[..]) {
                omitted_ids.push(account_id.0);
            }
            let version = entries.next_if(|(id, _)| recipient.account_id == id.0[..]).map(|(_, version)| version);
            let is_listed = version == Some(recipient.device_list_version);
            changed_count += usize::from(!is_listed);
            if !is_listed || !recipient.headers.is_empty() || build_template(recipient) != template {
                recipients.push(recipient.clone());
            }
        }
        omitted_ids.extend(entries.map(|(account_id, _)| account_id.0));
        changed_count += omitted_ids.len();
        let listed_recipients = Some(Box::new(ListedRecipients {
            list: Some(name),
            count: (send.recipients.len() - recipients.len()) as u32,
            omitted_account_ids: omitted_ids.into_flattened().into(),
            template: Some(template),
        }));
        let (body, group_id, stored_list) = (send.body.clone(), send.group_id.clone(), send.stored_list.clone());
        (Send { recipients, listed_recipients, body, group_id, stored_list, ..*send }, changed_count)
    }
}

impl Send {
    /// Returns the number of its recipients, including those that it claims to take from a stored list.
    pub fn count_recipients(&self) -> usize {
        let listed_count = self.listed_recipients.as_ref().map_or(0, |listed| listed.count as usize);
        self.recipients.len() + listed_count.min(MAX_RECIPIENT_COUNT)
    }
}
