//! The recipients of an operation in the log and in the outbox.
//!
//! Every replica reads them, so they are one flat byte string: reading allocates nothing, and the recipients in a hash
//! range are a slice. Each has its account ID, device list version, flags and the length of its headers, then any
//! collapse ID and change tag, and then the headers, each with its device index and length. Numbers are little-endian.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use ruvo_protocol::wire::{PushPriority, Recipient};
use ruvo_protocol::{AccountId, HashRange};

const FLAGS_OFFSET: usize = size_of::<AccountId>() + 4;
const RECIPIENT_PREFIX_BYTES: usize = FLAGS_OFFSET + 1 + 4;
const HEADER_PREFIX_BYTES: usize = 4 + 4;
const EXPLICIT_DEVICES_FLAG: u8 = 1;
const COLLAPSE_ID_FLAG: u8 = 2;
const KEEPS_MEMBERS_FLAG: u8 = 0x80;
const WRITES_STATE_FLAG: u8 = 0x40;
const CHANGE_TAG_FLAG: u8 = 0x20;
/// Only with [`CHANGE_TAG_FLAG`].
const REMOVES_MEMBERS_FLAG: u8 = 0x10;
/// The flags' remaining bits are the push priority.
const PUSH_PRIORITY_MASK: u8 = 0x0c;
const PUSH_PRIORITY_SHIFT: u8 = 2;

/// Iterates over encoded recipients. It ends at the first incomplete one.
#[derive(Clone)]
pub struct Recipients<'a> {
    encoded: &'a [u8],
    offset: usize,
}

/// A borrowed [`Recipient`].
pub struct RecipientView<'a> {
    /// The recipient's account.
    pub account_id: AccountId,
    pub(crate) device_list_version: u32,
    pub(crate) explicit_devices: bool,
    pub(crate) push_priority: PushPriority,
    pub(crate) push_collapse_id: u64,
    keeps_members: bool,
    pub(crate) writes_state: bool,
    pub(crate) change_tag: u64,
    pub(crate) removes_members: bool,
    /// Where the recipient is in the encoded list.
    pub(crate) span: Range<usize>,
    headers: &'a [u8],
}

/// Encodes `recipients`, whose account IDs must have the right length.
pub fn encode_recipients(recipients: &[Recipient]) -> Bytes {
    let count_header_bytes = |recipient: &Recipient| -> usize {
        recipient.headers.iter().map(|header| HEADER_PREFIX_BYTES + header.header.len()).sum()
    };
    let header_bytes: usize = recipients.iter().map(count_header_bytes).sum();
    let mut encoded = Vec::with_capacity(recipients.len() * RECIPIENT_PREFIX_BYTES + header_bytes);
    for recipient in recipients {
        assert_eq!(recipient.account_id.len(), size_of::<AccountId>(), "account_id has the wrong length");
        encoded.extend_from_slice(&recipient.account_id);
        encoded.put_u32_le(recipient.device_list_version);
        encoded.push(
            (u8::from(recipient.explicit_devices) * EXPLICIT_DEVICES_FLAG)
                | (u8::from(recipient.push_collapse_id != 0) * COLLAPSE_ID_FLAG)
                | (u8::from(recipient.keeps_members) * KEEPS_MEMBERS_FLAG)
                | (u8::from(recipient.writes_state) * WRITES_STATE_FLAG)
                | (u8::from(recipient.change_tag != 0) * CHANGE_TAG_FLAG)
                | (u8::from(recipient.change_tag != 0 && recipient.removes_members) * REMOVES_MEMBERS_FLAG)
                | ((recipient.push_priority() as u8) << PUSH_PRIORITY_SHIFT),
        );
        encoded.put_u32_le(count_header_bytes(recipient) as u32);
        for value in [recipient.push_collapse_id, recipient.change_tag].into_iter().filter(|&value| value != 0) {
            encoded.put_u64_le(value);
        }
        for header in &recipient.headers {
            encoded.put_u32_le(header.device_index);
            encoded.put_u32_le(header.header.len() as u32);
            encoded.extend_from_slice(&header.header);
        }
    }
    encoded.into()
}

impl<'a> Recipients<'a> {
    /// Reads the `recipients` of an `AcceptSend` or a `ForwardItem`.
    pub fn new(encoded: &'a [u8]) -> Self {
        Self { encoded, offset: 0 }
    }

    /// Whether the list is complete and in ascending order of shard hash.
    pub(crate) fn is_valid(&self) -> bool {
        let mut recipients = self.clone();
        recipients.by_ref().is_sorted_by_key(|recipient| recipient.account_id.shard_hash())
            && recipients.offset == self.encoded.len()
    }

    /// Returns where the recipients in `range` are in this valid list.
    pub(crate) fn find_span(self, range: HashRange) -> Range<usize> {
        let mut span = 0..0;
        for recipient in self.take_while(|recipient| recipient.account_id.shard_hash() <= range.last) {
            span.end = recipient.span.end;
            if recipient.account_id.shard_hash() < range.first {
                span.start = span.end;
            }
        }
        span
    }
}

impl<'a> Iterator for Recipients<'a> {
    type Item = RecipientView<'a>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (account_id, remainder) = self.encoded[self.offset..].split_first_chunk()?;
        let (mut fields, mut remainder) = remainder.split_at_checked(RECIPIENT_PREFIX_BYTES - account_id.len())?;
        let (device_list_version, flags) = (fields.get_u32_le(), fields.get_u8());
        let push_collapse_id = if flags & COLLAPSE_ID_FLAG == 0 { 0 } else { remainder.try_get_u64_le().ok()? };
        let change_tag = if flags & CHANGE_TAG_FLAG == 0 { 0 } else { remainder.try_get_u64_le().ok()? };
        let headers = remainder.get(..fields.get_u32_le() as usize)?;
        let span = self.offset..self.encoded.len() - remainder.len() + headers.len();
        self.offset = span.end;
        let priority_bits = (flags & PUSH_PRIORITY_MASK) >> PUSH_PRIORITY_SHIFT;
        Some(RecipientView {
            account_id: AccountId(*account_id),
            device_list_version,
            explicit_devices: flags & EXPLICIT_DEVICES_FLAG != 0,
            push_priority: PushPriority::try_from(i32::from(priority_bits)).unwrap_or_default(),
            push_collapse_id,
            keeps_members: flags & KEEPS_MEMBERS_FLAG != 0,
            writes_state: flags & WRITES_STATE_FLAG != 0,
            change_tag,
            removes_members: flags & REMOVES_MEMBERS_FLAG != 0,
            span,
            headers,
        })
    }
}

impl<'a> RecipientView<'a> {
    /// Whether the send may change a group's members. Devices of version 0.1.0 do not set `keeps_members`.
    pub(crate) fn may_change_members(&self) -> bool {
        self.push_priority == PushPriority::Normal && !self.keeps_members
    }

    pub(crate) fn find_header(&self, device_index: u32) -> Option<&'a [u8]> {
        let mut headers = self.headers;
        loop {
            let mut fields = headers.split_off(..HEADER_PREFIX_BYTES)?;
            let index = fields.get_u32_le();
            let header = headers.split_off(..fields.get_u32_le() as usize)?;
            if index == device_index {
                return Some(header);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use ruvo_protocol::wire::DeviceHeader;

    use super::*;

    fn build_recipients(first_bytes: &[u8]) -> Vec<Recipient> {
        let build_recipient = |&byte: &u8| Recipient {
            account_id: vec![byte; 16].into(),
            device_list_version: byte.into(),
            headers: [2, 5].map(|device_index| DeviceHeader { device_index, header: vec![byte; 3].into() }).into(),
            explicit_devices: byte == 2,
            push_priority: byte.into(),
            push_collapse_id: u64::from(byte) % 4,
            keeps_members: byte == 2,
            writes_state: byte == 1,
            change_tag: 7,
            removes_members: byte == 2,
        };
        first_bytes.iter().map(build_recipient).collect()
    }

    fn encode_accounts(first_bytes: &[u8]) -> Bytes {
        encode_recipients(&build_recipients(first_bytes))
    }

    #[test]
    fn span_has_the_recipients_of_its_range() {
        let encoded = encode_accounts(&[1, 2, 4]);
        for (first, last, expected) in [(0, 9, &[1, 2, 4][..]), (2, 3, &[2]), (3, 4, &[]), (0, 1, &[]), (5, 9, &[])] {
            let span = Recipients::new(&encoded).find_span(HashRange { first: first << 56, last: last << 56 });
            assert_eq!(encoded.slice(span), encode_accounts(expected), "range {first} to {last}");
        }
        let recipient = Recipients::new(&encoded).nth(1).unwrap();
        assert_eq!(recipient.account_id, AccountId([2; 16]));
        assert_eq!((recipient.device_list_version, recipient.explicit_devices), (2, true));
        assert_eq!((recipient.push_priority, recipient.push_collapse_id), (PushPriority::High, 2));
        assert_eq!((recipient.change_tag, recipient.removes_members), (7, true));
        assert_eq!([5, 3].map(|index| recipient.find_header(index)), [Some(&[2; 3][..]), None]);
    }

    #[test]
    fn truncated_and_unsorted_lists_are_invalid() {
        let encoded = encode_accounts(&[1, 2]);
        let valid_lengths = (0..=encoded.len()).filter(|&length| Recipients::new(&encoded[..length]).is_valid());
        assert_eq!(valid_lengths.collect::<Vec<_>>(), [0, encoded.len() / 2, encoded.len()]);
        assert!(!Recipients::new(&encode_accounts(&[2, 1])).is_valid());
    }
}
