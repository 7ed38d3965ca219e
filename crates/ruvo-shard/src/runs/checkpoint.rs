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
    let address_lists = Vec::from_iter(mailboxes.chunks(CONCURRENT_WALK_COUNT).flat_map(|mailboxes| {
        log.walk_back_together(mailboxes.iter().map(|(_, run)| (run.last_address, run.envelope_count)).collect())
    }));
    let (shared_addresses, expected_bytes) = select_shared_bodies(log, &mailboxes, &address_lists);
    let mut writer = RunWriter::new(file, expected_bytes, expired_period)?;
    let (mut address_lists, mut queues) = (address_lists.into_iter(), Vec::new());
    for mailboxes in mailboxes.chunk_by(|left, right| left.0.account_id == right.0.account_id) {
        queues.resize_with(queues.len().max(mailboxes.len()), Vec::new);
        for ((queue, (device, run)), addresses) in queues.iter_mut().zip(mailboxes).zip(address_lists.by_ref()) {
            log.prefetch_envelopes(&addresses[addresses.len().saturating_sub(CONCURRENT_WALK_COUNT)..]);
            queue.extend(addresses.into_iter().zip((1..=run.last_sequence).rev()).map(|(address, sequence)| {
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

/// Returns the operations whose body is stored once, in ascending order, and about the size of the other copies.
fn select_shared_bodies(
    log: &EnvelopeLog,
    mailboxes: &[(DeviceAddress, LoggedEnvelopes)],
    address_lists: &[Vec<LogAddress>],
) -> (Vec<LogAddress>, u64) {
    // The number of each operation's accounts, and the last of them.
    let mut recipients = HashMap::<LogAddress, (u64, Option<AccountId>)>::default();
    for ((device, _), addresses) in mailboxes.iter().zip(address_lists) {
        for &address in addresses {
            let (account_count, last_id) = recipients.entry(log.locate_operation(address)).or_default();
            *account_count += u64::from(last_id.replace(device.account_id) != Some(device.account_id));
        }
    }
    let (mut shared_addresses, mut copied_bytes) = (Vec::new(), 0);
    for (address, (account_count, _)) in recipients {
        let body_bytes = log.read_operation(address).0.body.len() as u64;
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
