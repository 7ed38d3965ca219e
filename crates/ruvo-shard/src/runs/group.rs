//! Groups: consecutive envelopes of one account's mailboxes with each body once, or a gap where envelopes are missing.

use prost::encoding::{decode_varint, encode_varint};
use ruvo_protocol::AccountId;
use ruvo_storage::StorageError;
use smallvec::SmallVec;

use super::build_format_error;
use crate::envelope_log::EnvelopeView;
use crate::sender_set::SenderSet;

/// The account ID, and the length of the rest as a little-endian `u32`. The length 0 ends a run's groups.
pub const PREFIX_BYTES: usize = size_of::<AccountId>() + size_of::<u32>();
/// A mask has one bit for each span.
pub const MAX_SPAN_COUNT: usize = u64::BITS as usize;

/// The sequences of one mailbox in a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub device_index: u32,
    pub first_sequence: u64,
    pub last_sequence: u64,
}

pub type Spans = SmallVec<[Span; 4]>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GroupKind {
    Entries = 0,
    /// The envelopes have expired or were lost, and only their senders are known.
    Gap = 1,
}

/// An encoded group.
pub struct Group<'a> {
    pub kind: GroupKind,
    pub spans: Spans,
    payload: &'a [u8],
}

/// The envelopes that one operation has in the mailboxes of one account.
#[derive(Clone)]
pub struct Entry<'a> {
    pub period: u64,
    /// Without a header, and without a body if that is shared.
    pub operation: EnvelopeView<'a>,
    pub shared_body: Option<SharedBody>,
    pub parts: SmallVec<[Part<'a>; 4]>,
}

/// A body that the run has once for all accounts.
#[derive(Clone, Copy)]
pub struct SharedBody {
    pub number: usize,
    /// Not 0.
    pub length: u32,
}

/// What one mailbox's envelope adds to an entry.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub device_index: u32,
    pub sequence: u64,
    pub header: &'a [u8],
}

/// Returns the account and the whole length of the group with `prefix`, or `None` at the end of the groups.
pub fn parse_prefix(prefix: &[u8; PREFIX_BYTES]) -> Option<(AccountId, usize)> {
    let (account_id, length) = (prefix.first_chunk()?, u32::from_le_bytes(*prefix.last_chunk()?));
    (length > 0).then_some((AccountId(*account_id), PREFIX_BYTES + length as usize))
}

/// Removes the next group from `input`, and returns its account and all of its bytes.
pub fn split_group<'a>(input: &mut &'a [u8]) -> Result<(AccountId, &'a [u8]), StorageError> {
    let mut split = || {
        let (account_id, length) = parse_prefix(input.first_chunk()?)?;
        Some((account_id, input.split_off(..length)?))
    };
    split().ok_or_else(|| build_format_error("a group's prefix"))
}

/// Replaces `output` with the start of a group, which `payload_bytes` follow.
pub fn encode_group_start(
    account_id: AccountId,
    kind: GroupKind,
    spans: &[Span],
    payload_bytes: usize,
    output: &mut Vec<u8>,
) {
    output.clear();
    output.extend_from_slice(&account_id.0);
    output.resize(PREFIX_BYTES, 0);
    output.push(kind as u8);
    encode_spans(spans, output);
    let length = u32::try_from(output.len() - PREFIX_BYTES + payload_bytes).expect("a group is shorter than 4 GiB");
    output[size_of::<AccountId>()..PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
}

pub fn encode_spans(spans: &[Span], output: &mut Vec<u8>) {
    encode_varint(spans.len() as u64, output);
    for span in spans {
        let fields = [span.device_index.into(), span.first_sequence, span.last_sequence - span.first_sequence];
        fields.into_iter().for_each(|field| encode_varint(field, output));
    }
}

pub fn decode_spans(input: &mut &[u8]) -> Option<Spans> {
    let span_count = decode_number::<usize>(input).filter(|count| (1..=MAX_SPAN_COUNT).contains(count))?;
    let mut spans = Spans::new();
    for _ in 0..span_count {
        let (device_index, first_sequence) = (decode_number(input)?, decode_number::<u64>(input)?);
        let last_sequence = first_sequence.checked_add(decode_number(input)?).filter(|&it| it < i64::MAX as u64)?;
        if spans.iter().any(|span| span.device_index == device_index) {
            return None;
        }
        spans.push(Span { device_index, first_sequence, last_sequence });
    }
    Some(spans)
}

/// Appends the payload of a gap, whose spans have `senders` in this order.
pub fn encode_gap(senders: impl Iterator<Item = SenderSet>, output: &mut Vec<u8>) {
    let (mut incomplete_mask, mut masks) = (0, Vec::new());
    for (span_index, senders) in senders.enumerate() {
        let (ids, is_incomplete) = senders.into_ids();
        incomplete_mask |= u64::from(is_incomplete) << span_index;
        masks.extend(ids.into_iter().map(|id| (id, 1_u64 << span_index)));
    }
    masks.sort_unstable();
    encode_varint(incomplete_mask, output);
    for masks in masks.chunk_by(|left, right| left.0 == right.0) {
        output.extend_from_slice(&masks[0].0.to_be_bytes());
        encode_varint(masks.iter().map(|(_, mask)| mask).sum(), output);
    }
}

pub fn decode_number<T: TryFrom<u64>>(input: &mut &[u8]) -> Option<T> {
    decode_varint(input).ok()?.try_into().ok()
}

fn decode_slice<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = decode_number(input)?;
    input.split_off(..length)
}

fn encode_slice(bytes: &[u8], output: &mut Vec<u8>) {
    encode_varint(bytes.len() as u64, output);
    output.extend_from_slice(bytes);
}

impl<'a> Group<'a> {
    /// Decodes the spans of a result of [`split_group`].
    pub fn decode(bytes: &'a [u8]) -> Result<Self, StorageError> {
        let decode = || {
            let (kind, mut payload) = match bytes.get(PREFIX_BYTES..)?.split_first()? {
                (0, rest) => (GroupKind::Entries, rest),
                (1, rest) => (GroupKind::Gap, rest),
                _ => return None,
            };
            Some(Self { kind, spans: decode_spans(&mut payload)?, payload })
        };
        decode().ok_or_else(|| build_format_error("a group's list of spans"))
    }

    /// Returns the entries of a group of that kind, in the order of each mailbox.
    pub fn iterate_entries(&self) -> impl Iterator<Item = Result<Entry<'a>, StorageError>> + use<'a> {
        let (mut input, mut spans) = (self.payload, self.spans.clone());
        std::iter::from_fn(move || {
            if input.is_empty() && spans.iter().all(|span| span.first_sequence > span.last_sequence) {
                return None;
            }
            Some(Entry::decode(&mut input, &mut spans).ok_or_else(|| {
                (input, spans) = Default::default();
                build_format_error("an entry")
            }))
        })
    }

    /// Returns the senders of the span with `span_index` in a gap.
    pub fn decode_senders(&self, span_index: usize) -> Result<SenderSet, StorageError> {
        let decode = |mut input: &[u8]| {
            let has_span = |mask: u64| mask >> span_index & 1 == 1;
            let mut senders = SenderSet::default();
            senders.is_incomplete = has_span(decode_number(&mut input)?);
            while !input.is_empty() {
                let account_id = input.split_off(..size_of::<AccountId>())?;
                if has_span(decode_number(&mut input)?) {
                    senders.add_sender(account_id);
                }
            }
            Some(senders)
        };
        decode(self.payload).ok_or_else(|| build_format_error("a gap"))
    }
}

impl<'a> Entry<'a> {
    /// Appends the entry to the payload of a group. `spans` have each of its devices.
    pub fn encode(&self, spans: &[Span], output: &mut Vec<u8>) {
        let find_part = |span: &Span| self.parts.iter().find(|part| part.device_index == span.device_index);
        let mask = spans.iter().enumerate().map(|(index, span)| u64::from(find_part(span).is_some()) << index).sum();
        [mask, self.period, self.operation.sender_device_index.into()]
            .into_iter()
            .for_each(|field| encode_varint(field, output));
        encode_slice(self.operation.sender_account_id, output);
        encode_slice(self.operation.group_authorization, output);
        encode_varint(self.shared_body.map_or(0, |body| body.number as u64 + 1), output);
        match self.shared_body {
            Some(body) => encode_varint(body.length.into(), output),
            None => encode_slice(self.operation.body, output),
        }
        spans.iter().filter_map(find_part).for_each(|part| encode_slice(part.header, output));
    }

    /// Removes the entry's sequences from the start of `spans`.
    fn decode(input: &mut &'a [u8], spans: &mut [Span]) -> Option<Self> {
        let mut mask = decode_number::<u64>(input).filter(|&mask| mask > 0)?;
        let (period, sender_device_index) = (decode_number(input)?, decode_number(input)?);
        let (sender_account_id, group_authorization) = (decode_slice(input)?, decode_slice(input)?);
        let (body, shared_body) = match decode_number::<usize>(input)?.checked_sub(1) {
            Some(number) => (&[][..], Some(SharedBody { number, length: decode_number(input).filter(|&it| it > 0)? })),
            None => (decode_slice(input)?, None),
        };
        let mut parts = SmallVec::new();
        while mask > 0 {
            let span =
                spans.get_mut(mask.trailing_zeros() as usize).filter(|it| it.first_sequence <= it.last_sequence)?;
            parts.push(Part {
                device_index: span.device_index,
                sequence: span.first_sequence,
                header: decode_slice(input)?,
            });
            (span.first_sequence, mask) = (span.first_sequence + 1, mask & (mask - 1));
        }
        let operation = EnvelopeView { sender_account_id, sender_device_index, body, header: &[], group_authorization };
        Some(Self { period, operation, shared_body, parts })
    }
}

/// Combines the envelopes of one account's mailboxes into entries. Each queue is in the reverse order of its mailbox, and
/// has each envelope's part with a key that identifies its operation. Returns the next operation and its parts.
pub fn pop_next_entry<'a, K: Ord + Copy>(queues: &mut [Vec<(K, Part<'a>)>]) -> Option<(K, SmallVec<[Part<'a>; 4]>)> {
    let key = queues.iter().filter_map(|queue| Some(queue.last()?.0)).min()?;
    Some((key, queues.iter_mut().filter_map(|queue| Some(queue.pop_if(|(other, _)| *other == key)?.1)).collect()))
}
