//! Makes the worker's records durable before its sessions confirm them to the relay, as the SDK does with its store.
//!
//! The relay keeps an envelope and the result of a send until they are confirmed. So whatever a crash removes from the
//! journal, the relay must supply again, and it is checked again.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::Context;

use super::event_loop::Worker;
use super::journal::Journal;
use super::ledger::Record;

/// A batch is written when it has this age or this size. The size keeps a backlog from waiting for credit.
const MAX_BATCH_AGE: Duration = Duration::from_millis(250);
const MAX_BATCH_BYTES: usize = 8 << 10;
/// How often a write in progress is polled.
const WRITE_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// What a session may be told once the records before it are durable.
pub enum Confirmation {
    Envelopes { sequence: u64, received_at: Instant },
    Resync,
    Sends { sequences: RangeInclusive<u64> },
}

/// The journal of a remote worker, and what waits for it.
pub struct Storage {
    journal: Journal,
    write_at: Instant,
    /// Each after the index of its device: those of the next batch, and of the one that is being written.
    buffered_confirmations: Vec<(usize, Confirmation)>,
    submitted_confirmations: Vec<(usize, Confirmation)>,
}

impl Storage {
    /// Wraps an open journal.
    pub fn new(journal: Journal) -> Self {
        Self {
            journal,
            write_at: Instant::now(),
            buffered_confirmations: Vec::new(),
            submitted_confirmations: Vec::new(),
        }
    }

    /// Returns when [`Worker::poll_journal`] is due.
    pub fn find_poll_time(&self, now: Instant) -> Option<Instant> {
        match self.journal.buffered_bytes() {
            _ if self.journal.is_writing() => Some(now + WRITE_POLL_INTERVAL),
            0 => None,
            MAX_BATCH_BYTES.. => Some(now),
            _ => Some(self.write_at),
        }
    }
}

impl Worker<'_> {
    /// Adds `record` to the ledger and to the journal.
    pub fn add_record(&mut self, record: Record) {
        if let Some(storage) = &mut self.storage {
            storage.journal.append_record(&record);
        }
        self.ledger.apply_record(record);
    }

    /// Passes `confirmation` to the session of the device at `index` when all records so far are durable.
    pub fn confirm_when_durable(&mut self, index: usize, confirmation: Confirmation) {
        match &mut self.storage {
            Some(storage) => storage.buffered_confirmations.push((index, confirmation)),
            None => self.apply_confirmation(index, confirmation),
        }
    }

    /// Handles a completed write, and starts the next one if it is due.
    pub fn poll_journal(&mut self) -> anyhow::Result<()> {
        self.complete_write(false)?;
        let now = Instant::now();
        if self.storage.as_ref().and_then(|storage| storage.find_poll_time(now)).is_some_and(|due_at| due_at <= now) {
            self.start_write();
        }
        Ok(())
    }

    /// Waits until all records are durable.
    pub fn sync_journal(&mut self) -> anyhow::Result<()> {
        self.complete_write(true)?;
        self.start_write();
        self.complete_write(true)
    }

    fn start_write(&mut self) {
        if let Some(storage) = &mut self.storage {
            storage.journal.start_write();
            storage.submitted_confirmations = std::mem::take(&mut storage.buffered_confirmations);
            storage.write_at = Instant::now() + MAX_BATCH_AGE;
        }
    }

    fn complete_write(&mut self, blocks: bool) -> anyhow::Result<()> {
        if let Some(storage) = &mut self.storage
            && storage.journal.poll_write(blocks).context("cannot write the generator's records")?
        {
            let (mut indexes, now) = (Vec::new(), Instant::now());
            for (index, confirmation) in std::mem::take(&mut storage.submitted_confirmations) {
                self.apply_confirmation(index, confirmation);
                indexes.push(index);
            }
            indexes.dedup();
            indexes.into_iter().try_for_each(|index| self.drive_session(index, now))?;
        }
        Ok(())
    }

    fn apply_confirmation(&mut self, index: usize, confirmation: Confirmation) {
        let session = &mut self.devices[index].session;
        match confirmation {
            Confirmation::Envelopes { sequence, received_at } => session.mark_stored(sequence, received_at),
            Confirmation::Resync => session.confirm_resync(),
            Confirmation::Sends { sequences } => {
                session.confirm_sends(*sequences.end());
                self.unconfirmed_send_count -= sequences.count();
            }
        }
    }
}
