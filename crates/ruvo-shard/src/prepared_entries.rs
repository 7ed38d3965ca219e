//! Log entries that are decoded, and whose records are loaded, before they are applied.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use prost::encoding::{DecodeContext, decode_key, skip_field};
use ruvo_storage::{StorageError, prefetch};

use crate::format::LogEntry;
use crate::record_cache::{LoadPriority, RecordPins};
use crate::shard::Shard;

/// Larger entries consist mostly of bodies, which are copied sequentially.
const MAX_PREFETCHED_ENTRY_BYTES: usize = 64 << 10;

/// By log index.
pub type PreparedEntries = BTreeMap<u64, PreparedEntry>;

pub struct PreparedEntry {
    /// Its address identifies the entry, since a new leader can replace an uncommitted one.
    data: Bytes,
    entry: LogEntry,
    pins: RecordPins,
    /// The result of the last [`Shard::prepare_entry`].
    is_ready: bool,
}

impl Shard {
    /// Queues the loads of the records that the entry at `index` reads, which need not be committed. Returns whether all
    /// of them are cached. They stay cached until it is applied, so call it again when a load has completed.
    pub fn prepare_entry(&mut self, index: u64, data: &Bytes) -> Result<bool, StorageError> {
        // The entry arrived rounds ago, and reading it would miss the CPU's cache at each field.
        prefetch(&data[..data.len().min(MAX_PREFETCHED_ENTRY_BYTES)]);
        let mut prepared = self.take_prepared_entry(index, data);
        prefetch(&prepared.entry.commands[..]);
        let mut is_ready = self.are_records_loaded(&prepared.pins);
        if is_ready {
            // What a command reads depends on the state, which may have changed since the last call.
            let (result, pins) = self.try_read(LoadPriority::Entry, |shard| {
                let commands = prepared.entry.commands.iter().filter_map(|command| command.kind.as_ref());
                let mut result = Ok(());
                for command in commands {
                    match shard.prefetch_command_records(command) {
                        Err(StorageError::NotCached) => result = Err(StorageError::NotCached),
                        other => other?,
                    }
                }
                result
            })?;
            is_ready = result.is_some() && self.are_records_loaded(&pins);
            prepared.pins = pins;
        }
        self.prepared_entries.insert(index, PreparedEntry { is_ready, ..prepared });
        Ok(is_ready)
    }

    /// Returns whether the last [`Self::prepare_entry`] of that entry has returned true. It does not read the entry.
    pub fn is_entry_ready(&self, index: u64, data: &Bytes) -> bool {
        self.prepared_entries.get(&index).is_some_and(|it| it.is_ready && std::ptr::eq(&*it.data, &**data))
    }

    /// Like [`Self::apply_entry`], after [`Self::prepare_entry`] has returned true.
    pub fn apply_prepared_entry(&mut self, index: u64, data: &Bytes) -> Result<(), StorageError> {
        let prepared = self.take_prepared_entry(index, data);
        while let Some(replaced) = self.prepared_entries.first_entry().filter(|first| *first.key() < index) {
            replaced.remove();
        }
        self.apply_decoded_entry(prepared.entry)
    }

    /// Applies a committed entry, and reads the records that are not cached from the store.
    pub fn apply_entry(&mut self, data: Bytes) -> Result<(), StorageError> {
        self.apply_decoded_entry(decode_entry(data))
    }

    fn take_prepared_entry(&mut self, index: u64, data: &Bytes) -> PreparedEntry {
        let prepared = self.prepared_entries.remove(&index).filter(|prepared| std::ptr::eq(&*prepared.data, &**data));
        prepared.unwrap_or_else(|| PreparedEntry {
            data: data.clone(),
            entry: decode_entry(data.clone()),
            pins: RecordPins::default(),
            is_ready: false,
        })
    }
}

/// Every replica ignores a malformed entry alike.
fn decode_entry(data: Bytes) -> LogEntry {
    // A decoded command has hundreds of bytes, so growing their list would copy more than the entry's size.
    let mut entry = LogEntry { commands: Vec::with_capacity(count_fields(&data)), ..LogEntry::default() };
    if let Err(error) = entry.merge(data) {
        tracing::error!(%error, "ignoring a malformed log entry");
        return LogEntry::default();
    }
    entry
}

/// Counts the fields of an encoded message, up to the first malformed one.
fn count_fields(mut encoded: &[u8]) -> usize {
    let skip_next_field = || {
        let (tag, wire_type) = Some(&mut encoded).filter(|it| !it.is_empty()).and_then(|it| decode_key(it).ok())?;
        skip_field(wire_type, tag, &mut encoded, DecodeContext::default()).ok()
    };
    std::iter::from_fn(skip_next_field).count()
}
