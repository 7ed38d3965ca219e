//! The accounts that sent a run of envelopes.

use bytes::Bytes;

use crate::format::ChunkHeader;

/// The senders that `ResyncRequired` lists.
const MAX_SENDER_COUNT: usize = 10_000;
const ID_BYTES: usize = size_of::<u128>();

/// A set of account IDs that becomes incomplete above [`MAX_SENDER_COUNT`].
#[derive(Clone, Default)]
pub struct SenderSet {
    /// Unordered and with repetitions between the calls of [`Self::normalize`].
    ids: Vec<u128>,
    pub is_incomplete: bool,
}

impl SenderSet {
    pub fn add_sender(&mut self, account_id: &[u8]) {
        match account_id.try_into() {
            Ok(bytes) => self.ids.push(u128::from_be_bytes(bytes)),
            Err(_) => self.is_incomplete = true,
        }
        // The buffer grows only if the distinct IDs fill more than half of it.
        if self.ids.len() == self.ids.capacity() && self.ids.len() >= 256 {
            let sender_count = self.count_senders();
            self.ids.reserve(sender_count);
        }
    }

    /// Adds the senders of a chunk or marker.
    pub fn add_header(&mut self, header: &ChunkHeader) {
        header.sender_ids.chunks(ID_BYTES).for_each(|account_id| self.add_sender(account_id));
        self.is_incomplete |= header.senders_incomplete;
    }

    pub fn add_set(&mut self, other: &Self) {
        other.ids.iter().for_each(|id| self.add_sender(&id.to_be_bytes()));
        self.is_incomplete |= other.is_incomplete;
    }

    /// Returns the distinct IDs in ascending order, and whether the set is incomplete.
    pub fn into_ids(mut self) -> (Vec<u128>, bool) {
        self.normalize();
        (self.ids, self.is_incomplete)
    }

    pub fn count_senders(&mut self) -> usize {
        self.normalize();
        self.ids.len()
    }

    /// Returns the header of a chunk with these senders and `periods`.
    pub fn into_header(mut self, periods: Vec<u64>) -> ChunkHeader {
        self.normalize();
        let sender_ids: Vec<_> = self.ids.into_iter().map(u128::to_be_bytes).collect();
        ChunkHeader { periods, sender_ids: sender_ids.into_flattened().into(), senders_incomplete: self.is_incomplete }
    }

    fn normalize(&mut self) {
        self.ids.sort_unstable();
        self.ids.dedup();
        self.is_incomplete |= self.ids.len() > MAX_SENDER_COUNT;
        self.ids.truncate(MAX_SENDER_COUNT);
    }
}

impl ChunkHeader {
    pub(crate) fn count_senders(&self) -> usize {
        self.sender_ids.len() / ID_BYTES
    }

    pub(crate) fn list_senders(&self) -> Vec<Bytes> {
        self.sender_ids.chunks(ID_BYTES).map(|account_id| self.sender_ids.slice_ref(account_id)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn set_is_incomplete_only_above_the_limit() {
        for sender_count in [1, MAX_SENDER_COUNT, MAX_SENDER_COUNT + 1, 5 * MAX_SENDER_COUNT] {
            let mut senders = SenderSet::default();
            let ids = (0..sender_count as u128).rev().cycle().take(10 * MAX_SENDER_COUNT);
            ids.for_each(|id| senders.add_sender(&id.to_be_bytes()));
            assert!(senders.ids.capacity() <= 4 * sender_count.clamp(256, MAX_SENDER_COUNT));
            let header = senders.into_header(Vec::new());
            assert_eq!(header.senders_incomplete, sender_count > MAX_SENDER_COUNT);
            let expected_ids = (0..sender_count.min(MAX_SENDER_COUNT) as u128).map(|id| id.to_be_bytes().to_vec());
            assert!(header.list_senders().into_iter().eq(expected_ids), "sender_count {sender_count}");
        }
    }
}
