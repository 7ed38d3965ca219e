//! A reusable buffer for direct I/O.

/// Direct I/O requires addresses, offsets and lengths to be multiples of the device's block size, which divides this.
pub(crate) const DIRECT_ALIGNMENT_BYTES: usize = 4096;

/// Bytes that start at an aligned address.
#[derive(Default)]
pub(crate) struct AlignedBuffer {
    allocation: Vec<u8>,
    /// The offset of the contents in `allocation`.
    start: usize,
}

impl AlignedBuffer {
    pub fn len(&self) -> usize {
        self.allocation.len() - self.start
    }

    /// Appends `bytes`.
    pub fn extend(&mut self, bytes: &[u8]) {
        self.reserve(bytes.len());
        self.allocation.extend_from_slice(bytes);
    }

    /// Truncates the contents to `length`, or extends them with zeros.
    pub fn resize(&mut self, length: usize) {
        self.reserve(length.saturating_sub(self.len()));
        self.allocation.resize(self.start + length, 0);
    }

    /// Appends zeros up to a multiple of [`DIRECT_ALIGNMENT_BYTES`].
    pub fn pad(&mut self) {
        self.resize(self.len().next_multiple_of(DIRECT_ALIGNMENT_BYTES));
    }

    /// Removes the first `length` bytes.
    pub fn remove_prefix(&mut self, length: usize) {
        self.allocation.drain(self.start..self.start + length);
    }

    /// Frees the memory beyond `max_capacity`, which must exceed the length.
    pub fn limit_capacity(&mut self, max_capacity: usize) {
        if self.allocation.capacity() > max_capacity + 2 * DIRECT_ALIGNMENT_BYTES {
            self.reallocate(max_capacity);
        }
    }

    /// Makes room for `additional` bytes and the padding.
    pub fn reserve(&mut self, additional: usize) {
        let capacity = (self.len() + additional).next_multiple_of(DIRECT_ALIGNMENT_BYTES);
        if self.start + capacity > self.allocation.capacity() {
            self.reallocate(capacity.max(2 * self.len()));
        }
    }

    pub fn as_slice(&self) -> &[u8] {
        &self.allocation[self.start..]
    }

    pub fn as_mut_slice(&mut self) -> &mut [u8] {
        &mut self.allocation[self.start..]
    }

    fn reallocate(&mut self, capacity: usize) {
        let mut allocation = Vec::<u8>::with_capacity(capacity + DIRECT_ALIGNMENT_BYTES);
        let start = allocation.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT_BYTES;
        allocation.resize(start, 0);
        allocation.extend_from_slice(self.as_slice());
        *self = Self { allocation, start };
    }
}
