//! The envelopes of all of a shard's mailboxes since its last completed checkpoint.
//!
//! Appending an envelope writes to the end of one buffer, and a checkpoint frees whole blocks. A queue per mailbox would
//! cost an allocation and several cache misses per envelope, on every replica.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use prost::encoding::{WireType, encode_key, encode_varint, encoded_len_varint, key_len};
use ruvo_protocol::limits::compute_credit_bytes;
use ruvo_protocol::wire::Envelope;
use ruvo_storage::prefetch;

use crate::runs::RunSizeBound;

/// The capacity of a block, unless one record needs more.
const BLOCK_BYTES: usize = 256 << 10;
/// The fixed fields of each kind of record.
const OPERATION_PREFIX_BYTES: usize = 8 + 4 * 4;
const ENVELOPE_PREFIX_BYTES: usize = 2 * 8 + 4;

/// Blocks of two kinds of records: operations, and envelopes that each link to their operation and to their predecessor
/// in the mailbox.
#[derive(Default)]
pub struct EnvelopeLog {
    first_block_number: u32,
    sealed_blocks: VecDeque<Arc<Vec<u8>>>,
    open_block: Vec<u8>,
    /// With a copy of the body in each envelope.
    pub unstored_bytes: UnstoredBytes,
    pub run_size_bound: RunSizeBound,
}

/// The disk space that checkpoints need for a shard's untrimmed envelopes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UnstoredBytes {
    /// For the checkpoint in progress.
    pub captured: u64,
    /// For the next one.
    pub recent: u64,
}

/// A record's block number in the high half, and its offset in the low half.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogAddress(u64);

/// The last envelopes of one mailbox in the log.
#[derive(Clone, Copy)]
pub struct LoggedEnvelopes {
    pub envelope_count: u64,
    pub last_address: LogAddress,
    pub last_sequence: u64,
}

/// A borrowed [`Envelope`].
#[derive(Clone, Copy, Default)]
#[allow(missing_docs)]
pub struct EnvelopeView<'a> {
    pub sender_account_id: &'a [u8],
    pub sender_device_index: u32,
    pub body: &'a [u8],
    pub header: &'a [u8],
    pub group_authorization: &'a [u8],
}

impl EnvelopeLog {
    /// Appends what the envelopes of one operation share. Its `header` is ignored.
    pub fn append_operation(&mut self, operation: EnvelopeView<'_>, period: u64) -> LogAddress {
        let slices = [operation.sender_account_id, operation.group_authorization, operation.body];
        let address = self.reserve(OPERATION_PREFIX_BYTES + slices.iter().map(|slice| slice.len()).sum::<usize>());
        self.open_block.put_u64_le(period);
        self.open_block.put_u32_le(operation.sender_device_index);
        slices.into_iter().for_each(|slice| self.put_slice(slice));
        address
    }

    pub fn append_envelope(&mut self, previous: LogAddress, operation: LogAddress, header: &[u8]) -> LogAddress {
        let address = self.reserve(ENVELOPE_PREFIX_BYTES + header.len());
        self.open_block.put_u64_le(previous.0);
        self.open_block.put_u64_le(operation.0);
        self.put_slice(header);
        address
    }

    /// Returns the envelope at `address` and its period.
    pub fn read_envelope(&self, address: LogAddress) -> (EnvelopeView<'_>, u64) {
        let (operation, period) = self.read_operation(self.locate_operation(address));
        (EnvelopeView { header: self.read_header(address), ..operation }, period)
    }

    /// Returns the header of the envelope at `address`.
    pub fn read_header(&self, address: LogAddress) -> &[u8] {
        get_slice(&mut &self.locate(address)[2 * 8..])
    }

    /// Returns the operation at `address` as an envelope without a header, and its period.
    pub fn read_operation(&self, address: LogAddress) -> (EnvelopeView<'_>, u64) {
        let mut operation = self.locate(address);
        let (period, sender_device_index) = (operation.get_u64_le(), operation.get_u32_le());
        let [sender_account_id, group_authorization, body] = std::array::from_fn(|_| get_slice(&mut operation));
        (EnvelopeView { sender_account_id, sender_device_index, body, header: &[], group_authorization }, period)
    }

    /// Returns the address of the operation of the envelope at `address`.
    pub fn locate_operation(&self, address: LogAddress) -> LogAddress {
        LogAddress((&self.locate(address)[8..]).get_u64_le())
    }

    /// Returns the addresses of the `count` envelopes of one mailbox that end at `last`, newest first.
    pub fn walk_back(&self, last: LogAddress, count: u64) -> impl Iterator<Item = LogAddress> {
        (0..count).scan(last, |address, _| {
            let previous = LogAddress(self.locate(*address).get_u64_le());
            Some(std::mem::replace(address, previous))
        })
    }

    /// Like [`Self::walk_back`] for several mailboxes, each given as `(last, count)`. The walks take turns, so that
    /// their cache misses overlap.
    pub fn walk_back_together(&self, mut walks: Vec<(LogAddress, u64)>) -> Vec<Vec<LogAddress>> {
        let mut lists: Vec<_> = walks.iter().map(|&(_, count)| Vec::with_capacity(count as usize)).collect();
        let mut active_indexes: Vec<_> = (0..walks.len()).filter(|&index| walks[index].1 > 0).collect();
        while !active_indexes.is_empty() {
            active_indexes.iter().for_each(|&index| prefetch(&self.locate(walks[index].0)[..ENVELOPE_PREFIX_BYTES]));
            active_indexes.retain(|&index| {
                let (address, count) = &mut walks[index];
                lists[index].push(*address);
                let mut envelope = self.locate(*address);
                (*address, *count) = (LogAddress(envelope.get_u64_le()), *count - 1);
                prefetch(&self.locate(LogAddress(envelope.get_u64_le()))[..OPERATION_PREFIX_BYTES]);
                *count > 0
            });
        }
        lists
    }

    /// Starts to load the envelopes at `addresses` and the beginnings of their operations into the CPU's caches.
    pub fn prefetch_envelopes(&self, addresses: impl Iterator<Item = LogAddress> + Clone) {
        let prefetch_record = |address, length: usize| {
            let record = self.locate(address);
            prefetch(&record[..length.min(record.len())]);
        };
        addresses.clone().for_each(|address| prefetch_record(address, ENVELOPE_PREFIX_BYTES + 48));
        for address in addresses {
            prefetch_record(self.locate_operation(address), 256);
        }
    }

    /// The memory of the blocks after the first `skipped_block_count`.
    pub fn count_bytes(&self, skipped_block_count: usize) -> usize {
        (self.sealed_blocks.len() - skipped_block_count) * BLOCK_BYTES + self.open_block.len()
    }

    /// Returns a log that shares all records so far, and the number of their blocks.
    pub fn seal(&mut self) -> (Self, usize) {
        self.open_block.shrink_to_fit();
        self.seal_open_block();
        let sealed_blocks = self.sealed_blocks.clone();
        (
            Self { first_block_number: self.first_block_number, sealed_blocks, ..Self::default() },
            self.sealed_blocks.len(),
        )
    }

    /// Returns a log with all records so far. It copies the open block, which [`Self::seal`] would make count as full.
    pub fn snapshot(&self) -> Self {
        Self { sealed_blocks: self.sealed_blocks.clone(), open_block: self.open_block.clone(), ..*self }
    }

    /// Whether the record at `address` is still in the log.
    pub fn contains(&self, address: LogAddress) -> bool {
        self.find_block_index(address) <= self.sealed_blocks.len()
    }

    /// Frees the first `block_count` blocks.
    pub fn release_blocks(&mut self, block_count: usize) {
        self.sealed_blocks.drain(..block_count);
        self.first_block_number = self.first_block_number.wrapping_add(block_count as u32);
    }

    /// Frees all records. No later record gets one of their addresses.
    pub fn clear(&mut self) {
        self.seal_open_block();
        self.release_blocks(self.sealed_blocks.len());
        (self.unstored_bytes, self.run_size_bound) = Default::default();
    }

    fn reserve(&mut self, record_bytes: usize) -> LogAddress {
        if self.open_block.capacity() - self.open_block.len() < record_bytes {
            self.seal_open_block();
            self.open_block.reserve_exact(BLOCK_BYTES.max(record_bytes));
        }
        let block_number = self.first_block_number.wrapping_add(self.sealed_blocks.len() as u32);
        LogAddress(u64::from(block_number) << 32 | self.open_block.len() as u64)
    }

    fn seal_open_block(&mut self) {
        if !self.open_block.is_empty() {
            self.sealed_blocks.push_back(Arc::new(std::mem::take(&mut self.open_block)));
        }
    }

    fn put_slice(&mut self, bytes: &[u8]) {
        self.open_block.put_u32_le(bytes.len() as u32);
        self.open_block.extend_from_slice(bytes);
    }

    fn find_block_index(&self, address: LogAddress) -> usize {
        ((address.0 >> 32) as u32).wrapping_sub(self.first_block_number) as usize
    }

    fn locate(&self, address: LogAddress) -> &[u8] {
        assert!(self.contains(address), "the block of address {:#x} was released", address.0);
        let block = self.sealed_blocks.get(self.find_block_index(address)).map_or(&self.open_block, |block| block);
        &block[address.0 as u32 as usize..]
    }
}

fn get_slice<'a>(record: &mut &'a [u8]) -> &'a [u8] {
    let length = record.get_u32_le() as usize;
    record.split_off(..length).expect("a record is complete")
}

impl EnvelopeView<'_> {
    /// The credit that delivering this envelope consumes.
    pub fn credit_bytes(&self) -> u64 {
        compute_credit_bytes(self.body, self.header)
    }

    /// Appends the envelope as the field `tag` of a Protobuf message, without building an [`Envelope`].
    pub fn encode_field(&self, tag: u32, buffer: &mut Vec<u8>) {
        let slices = [(1, self.sender_account_id), (3, self.body), (4, self.header), (5, self.group_authorization)];
        let slices = slices.into_iter().filter(|(_, bytes)| !bytes.is_empty());
        let count_field_bytes =
            |(tag, bytes): (u32, &[u8])| key_len(tag) + encoded_len_varint(bytes.len() as u64) + bytes.len();
        let size = prost::encoding::uint32::encoded_len(2, &self.sender_device_index)
            + slices.clone().map(count_field_bytes).sum::<usize>();
        buffer.reserve(size + 8);
        encode_key(tag, WireType::LengthDelimited, buffer);
        encode_varint(size as u64, buffer);
        prost::encoding::uint32::encode(2, &self.sender_device_index, buffer);
        for (tag, bytes) in slices {
            encode_key(tag, WireType::LengthDelimited, buffer);
            encode_varint(bytes.len() as u64, buffer);
            buffer.extend_from_slice(bytes);
        }
    }
}

impl From<EnvelopeView<'_>> for Envelope {
    fn from(envelope: EnvelopeView<'_>) -> Self {
        Self {
            sender_account_id: Bytes::copy_from_slice(envelope.sender_account_id),
            sender_device_index: envelope.sender_device_index,
            body: Bytes::copy_from_slice(envelope.body),
            header: Bytes::copy_from_slice(envelope.header),
            group_authorization: Bytes::copy_from_slice(envelope.group_authorization),
        }
    }
}

impl<'a> From<&'a Envelope> for EnvelopeView<'a> {
    fn from(envelope: &'a Envelope) -> Self {
        let Envelope { sender_account_id, sender_device_index, body, header, group_authorization } = envelope;
        Self { sender_account_id, sender_device_index: *sender_device_index, body, header, group_authorization }
    }
}
