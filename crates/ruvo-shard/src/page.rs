//! Consecutive envelopes of one mailbox, which a job has read from the store.

use crate::envelope_log::EnvelopeView;
use crate::sender_set::SenderSet;

/// Envelopes and gaps, without the bytes of other mailboxes.
pub struct PageContents {
    /// The fields of all envelopes, in the order of [`Record::Envelope::lengths`].
    bytes: Vec<u8>,
    records: Vec<Record>,
    next_sequence: u64,
    size_bytes: usize,
    has_bodies: bool,
    /// The run that has the last sequence, or 0. No earlier run has a later one.
    pub last_run_number: u64,
}

enum Record {
    Envelope {
        period: u64,
        sender_device_index: u32,
        /// Of the sender, the group authorization, the header and the body.
        lengths: [u32; 4],
    },
    Gap(Box<(u64, SenderSet)>),
}

/// What a page has at one sequence.
pub enum PageItem<'a> {
    Envelope {
        envelope: EnvelopeView<'a>,
        period: u64,
    },
    /// The envelopes through `last_sequence` have expired, or were lost.
    Gap {
        last_sequence: u64,
        senders: &'a SenderSet,
    },
}

impl PageContents {
    /// Unless it `has_bodies`, a page may omit the bodies that need another read.
    pub fn new(first_sequence: u64, has_bodies: bool) -> Self {
        let (bytes, records) = Default::default();
        Self { bytes, records, next_sequence: first_sequence, size_bytes: 0, has_bodies, last_run_number: 0 }
    }

    pub fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    /// About its size in memory, and at least the credit of its envelopes.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn has_bodies(&self) -> bool {
        self.has_bodies
    }

    pub fn add_envelope(&mut self, envelope: EnvelopeView<'_>, period: u64) {
        self.add_record(envelope, period, envelope.body.len());
        self.bytes.extend_from_slice(envelope.body);
    }

    /// Adds an envelope whose body has `body_bytes`. Returns the offset for [`Self::fill_body`].
    pub fn add_envelope_before_body(&mut self, envelope: EnvelopeView<'_>, period: u64, body_bytes: usize) -> usize {
        self.add_record(envelope, period, body_bytes);
        self.bytes.resize(self.bytes.len() + body_bytes, 0);
        self.bytes.len() - body_bytes
    }

    pub fn fill_body(&mut self, offset: usize, body: &[u8]) {
        self.bytes[offset..][..body.len()].copy_from_slice(body);
    }

    pub fn add_gap(&mut self, last_sequence: u64, mut senders: SenderSet) {
        self.size_bytes += size_of::<Record>() + senders.count_senders() * size_of::<u128>();
        self.next_sequence = last_sequence.saturating_add(1);
        self.records.push(Record::Gap(Box::new((last_sequence, senders))));
    }

    pub fn iterate_items(&self) -> impl Iterator<Item = PageItem<'_>> {
        let mut bytes = &self.bytes[..];
        self.records.iter().map(move |record| match *record {
            Record::Envelope { period, sender_device_index, lengths } => {
                let [sender_account_id, group_authorization, header, body] =
                    lengths.map(|length| bytes.split_off(..length as usize).expect("the page has each field"));
                let envelope =
                    EnvelopeView { sender_account_id, sender_device_index, body, header, group_authorization };
                PageItem::Envelope { envelope, period }
            }
            Record::Gap(ref gap) => PageItem::Gap { last_sequence: gap.0, senders: &gap.1 },
        })
    }

    /// Adds all of `envelope` except its body.
    fn add_record(&mut self, envelope: EnvelopeView<'_>, period: u64, body_bytes: usize) {
        let fields = [envelope.sender_account_id, envelope.group_authorization, envelope.header];
        fields.into_iter().for_each(|field| self.bytes.extend_from_slice(field));
        let lengths = [fields[0].len(), fields[1].len(), fields[2].len(), body_bytes];
        self.size_bytes += size_of::<Record>() + lengths.iter().sum::<usize>();
        self.next_sequence += 1;
        let (sender_device_index, lengths) = (envelope.sender_device_index, lengths.map(|length| length as u32));
        self.records.push(Record::Envelope { period, sender_device_index, lengths });
    }
}
