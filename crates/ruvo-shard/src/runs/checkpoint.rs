//! Writes the envelopes of a checkpoint as a run.

use foldhash::HashMap;
use ruvo_protocol::{AccountId, DeviceAddress};
use ruvo_storage::{FileWriter, StorageError, StoredFile};

use super::group::{Entry, Part, SharedBody, pop_next_entry};
use super::writer::RunWriter;
use crate::envelope_log::{EnvelopeLog, LogAddress, LoggedEnvelopes, UnstoredBytes};

/// A body whose copies in a run would exceed this is stored once for all accounts. Reading it then takes another read.
pub const MAX_COPIED_BODY_BYTES: u64 = 32 << 10;
/// A shorter body is hardly longer than a reference to it.
const MIN_SHARED_BODY_BYTES: u64 = 64;
/// The most that an envelope adds to a run beside its body and its header.
pub const RUN_ENVELOPE_OVERHEAD_BYTES: u64 = 96;
/// The mailboxes whose envelopes are looked up together.
const CONCURRENT_WALK_COUNT: usize = 32;
/// The mailboxes whose envelopes are prefetched together before they are written, and the most envelopes of each.
const PREFETCHED_MAILBOX_COUNT: usize = 8;
const PREFETCHED_ENVELOPE_COUNT: usize = 32;

/// An upper bound of the runs that the envelopes of a log become, if none is trimmed.
#[derive(Clone, Copy, Default)]
pub struct RunSizeBound {
    pub bytes: UnstoredBytes,
    /// The operation of the last envelope, and the copies of its body so far.
    last_operation: Option<LogAddress>,
    copied_bytes: u64,
}

impl RunSizeBound {
    pub fn add_envelope(&mut self, operation: LogAddress, body_bytes: u64, header_bytes: u64) {
        if self.last_operation.replace(operation) != Some(operation) {
            self.copied_bytes = 0;
        }
        let is_copied = self.copied_bytes < MAX_COPIED_BODY_BYTES || body_bytes < MIN_SHARED_BODY_BYTES;
        self.copied_bytes += body_bytes;
        self.bytes.recent += RUN_ENVELOPE_OVERHEAD_BYTES + header_bytes + if is_copied { body_bytes } else { 0 };
    }
}

/// Writes the envelopes of `mailboxes`, which are in `log`, to `file`. Those through `expired_period` become gaps.
/// `time_ms` is the shard's clock.
pub fn write_checkpoint_run(
    log: &EnvelopeLog,
    mut mailboxes: Vec<(DeviceAddress, LoggedEnvelopes)>,
    expired_period: u64,
    time_ms: u64,
    file: FileWriter,
) -> Result<Option<StoredFile>, StorageError> {
    mailboxes.sort_unstable_by_key(|(device, _)| *device);
    let (mut address_lists, mut body_copies) = (Vec::with_capacity(mailboxes.len()), BodyCopies::default());
    for mailboxes in mailboxes.chunks(CONCURRENT_WALK_COUNT) {
        let walks = mailboxes.iter().map(|(_, run)| (run.last_address, run.envelope_count));
        // The walks have just loaded the records that the counting reads.
        for ((device, _), addresses) in mailboxes.iter().zip(log.walk_back_together(walks.collect())) {
            addresses.iter().for_each(|&address| body_copies.add_envelope(log, device.account_id, address));
            address_lists.push(addresses);
        }
    }
    let (shared_addresses, expected_bytes) = body_copies.select_shared_bodies();
    let mut writer = RunWriter::new(file, expected_bytes, expired_period)?;
    let mut address_lists = address_lists.chunks(PREFETCHED_MAILBOX_COUNT).flat_map(|lists| {
        let oldest_addresses =
            lists.iter().flat_map(|addresses| addresses.iter().rev().take(PREFETCHED_ENVELOPE_COUNT));
        log.prefetch_envelopes(oldest_addresses.copied());
        lists
    });
    let mut queues = Vec::new();
    for mailboxes in mailboxes.chunk_by(|left, right| left.0.account_id == right.0.account_id) {
        queues.resize_with(queues.len().max(mailboxes.len()), Vec::new);
        for ((queue, (device, run)), addresses) in queues.iter_mut().zip(mailboxes).zip(address_lists.by_ref()) {
            queue.extend(addresses.iter().zip((1..=run.last_sequence).rev()).map(|(&address, sequence)| {
                let part = Part { device_index: device.device_index.0, sequence, header: log.read_header(address) };
                (log.locate_operation(address), part)
            }));
        }
        while let Some((address, parts)) = pop_next_entry(&mut queues[..mailboxes.len()]) {
            let (operation, period) = log.read_operation(address);
            let number = shared_addresses.binary_search(&address).ok();
            let shared_body = number.map(|number| SharedBody { number, length: operation.body.len() as u32 });
            writer.add_entry(mailboxes[0].0.account_id, &Entry { period, operation, shared_body, parts })?;
        }
    }
    writer.finish(time_ms..=time_ms, |numbers, output| {
        numbers.iter().try_for_each(|&number| output.append(log.read_operation(shared_addresses[number]).0.body))
    })
}

/// The copies that a run would have of each operation's body, which is one per account.
#[derive(Default)]
struct BodyCopies(HashMap<LogAddress, CopyCount>);

struct CopyCount {
    body_bytes: u32,
    account_count: u32,
    last_account_id: AccountId,
}

impl BodyCopies {
    /// The envelopes of one account must be added consecutively.
    fn add_envelope(&mut self, log: &EnvelopeLog, account_id: AccountId, address: LogAddress) {
        let count = self.0.entry(log.locate_operation(address)).or_insert_with_key(|&operation| CopyCount {
            body_bytes: log.read_operation(operation).0.body.len() as u32,
            account_count: 1,
            last_account_id: account_id,
        });
        count.account_count += u32::from(std::mem::replace(&mut count.last_account_id, account_id) != account_id);
    }

    /// Returns the operations whose body is stored once, in ascending order, and about the size of the other copies.
    fn select_shared_bodies(self) -> (Vec<LogAddress>, u64) {
        let (mut shared_addresses, mut copied_bytes) = (Vec::new(), 0);
        for (address, count) in self.0 {
            let (account_count, body_bytes) = (u64::from(count.account_count), u64::from(count.body_bytes));
            if account_count > 1
                && body_bytes >= MIN_SHARED_BODY_BYTES
                && account_count * body_bytes > MAX_COPIED_BODY_BYTES
            {
                shared_addresses.push(address);
            } else {
                copied_bytes += account_count * (body_bytes + RUN_ENVELOPE_OVERHEAD_BYTES);
            }
        }
        shared_addresses.sort_unstable();
        (shared_addresses, copied_bytes)
    }
}
