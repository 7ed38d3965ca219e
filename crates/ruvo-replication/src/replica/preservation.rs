//! A replica whose history has been superseded copies its state to a file, before a snapshot, its removal or a repeated
//! split deletes any of it.

use bytes::Bytes;
use ruvo_storage::JobQueue;

use super::Replica;
use crate::context::Context;
use crate::event::ReplicaCompletion;
use crate::message::LogEntry;
use crate::position::extract_generation;
use crate::{BackupError, LogPosition, LogSuffix, write_backup};

/// The wait after a copy has failed, as on a full disk.
const RETRY_TICKS: u32 = 100;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Preservation {
    #[default]
    None,
    Writing,
    Failed {
        elapsed_ticks: u32,
    },
    /// A file has the state as of this position.
    Written(LogPosition),
}

impl Preservation {
    pub fn tick(&mut self) {
        if let Self::Failed { elapsed_ticks } = *self {
            *self = if elapsed_ticks < RETRY_TICKS {
                Self::Failed { elapsed_ticks: elapsed_ticks + 1 }
            } else {
                Self::None
            };
        }
    }
}

impl Replica {
    /// Whether `number`, a term or the version of a configuration, follows a recovery that this replica's committed
    /// entries precede. They may then be missing from the history that has `number`.
    pub(super) fn is_superseded_by(&self, number: u64) -> bool {
        extract_generation(number) > extract_generation(self.committed_position().term)
    }

    /// Returns whether a file has every committed entry. Otherwise it takes the next step toward that: call it again.
    pub(super) fn preserve_state(&mut self, context: &mut Context) -> bool {
        self.preserve_state_at(self.committed_position(), context)
    }

    /// Like [`Self::preserve_state`], through `position`. The replica must apply no later entry until it returns true.
    pub(super) fn preserve_state_at(&mut self, position: LogPosition, context: &mut Context) -> bool {
        let shard = self.shard;
        if self.is_log_only() || !position.has_entries() || self.preservation == Preservation::Written(position) {
            return true;
        }
        if self.checkpoint.position.index < position.index {
            if self.applied.position.index == position.index {
                self.request_checkpoint(context);
            }
        } else if matches!(self.preservation, Preservation::None | Preservation::Written(_)) {
            self.preservation = Preservation::Writing;
            let name = format!("superseded-shard-{shard}-term-{}-index-{}", position.term, position.index);
            let view = context.storage.store.snapshot();
            self.run_job(JobQueue::BackgroundRead, context, move |storage| {
                let result = storage.write_auxiliary_file(&name, |file| write_backup(&*view, [shard], file).map(drop));
                let result = result.map_err(|error| match error {
                    BackupError::Io(error) => error.downcast().map_or_else(BackupError::Io, BackupError::Storage),
                    error => error,
                });
                match result {
                    Ok(()) => {
                        tracing::warn!(%shard, name, "copied a superseded replica to the data directory");
                        Ok(ReplicaCompletion::StatePreserved(Some(position)))
                    }
                    // The node exits as for any other job, and a corrupt disk goes into the quarantine.
                    Err(BackupError::Storage(error)) if !error.is_disk_full() => Err(error),
                    Err(error) => {
                        tracing::error!(%shard, name, %error, "cannot copy a superseded replica, so it does not rejoin");
                        Ok(ReplicaCompletion::StatePreserved(None))
                    }
                }
            });
        }
        false
    }

    /// Like [`Self::discard`], without a copy of the state, which is unreadable.
    pub fn discard_damaged_state(&mut self, context: &mut Context) {
        self.discard(context);
        self.preservation = Preservation::Written(self.committed_position());
    }

    /// Returns the entries after the checkpoint, unless some of them are no longer in memory.
    pub fn copy_log_suffix(&self) -> Option<LogSuffix> {
        let (log, previous) = (self.log(), self.checkpoint.position);
        let entries = (previous.index + 1..=log.last_index()).map(|index| log.get_cached_entry(index));
        Some(LogSuffix { previous, entries: entries.collect::<Option<_>>()? })
    }

    /// Returns the data of the entries that the node has yet to apply, up to the next split, unless some are not in memory.
    pub fn copy_unapplied_entries(&self) -> Option<Vec<Bytes>> {
        let (log, applied_index) = (self.log(), self.polled.position.index);
        let entries = (applied_index + 1..=log.last_index()).map(|index| log.get_cached_entry(index));
        let range = self.find_configuration(applied_index).range();
        let precedes_split =
            |entry: &LogEntry| entry.control.as_ref().is_none_or(|it| it.configuration.range() == range);
        let entries = entries.collect::<Option<Vec<_>>>()?.into_iter().take_while(precedes_split);
        Some(entries.map(|entry| entry.data).filter(|data| !data.is_empty()).collect())
    }

    /// `position` is `None` if the copy has failed.
    pub(super) fn handle_preserved_state(&mut self, position: Option<LogPosition>) {
        self.preservation = position.map_or(Preservation::Failed { elapsed_ticks: 0 }, Preservation::Written);
    }
}
