//! The shard: loading, and dispatching log entries.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use ruvo_protocol::wire::{GroupHeadChanged, PushPriority, Response};
use ruvo_protocol::{AccountId, DeviceAddress, FEATURE_VERSION, GroupId, HashRange, NodeId};
use ruvo_replication::StateReader;
use ruvo_storage::StorageError;
use smallvec::SmallVec;

use crate::account::Account;
use crate::account_cache::AccountCache;
use crate::account_log::EditedAccountLogs;
use crate::backlog::Backlogs;
use crate::checkpoint::CheckpointProgress;
use crate::destination_parts::DestinationParts;
use crate::envelope_log::EnvelopeLog;
use crate::format::command::Kind;
use crate::format::{
    AnsweredRange, DestinationPosition, EnvelopeLogRecord, ForwardAck, HistoryRecord, LogEntry, Origin,
    RetentionRecord, ShardRecord, StreamProbe,
};
use crate::keys::{Table, decode_value};
use crate::mailbox::Mailbox;
use crate::outbox::Outbox;
use crate::prepared_entries::PreparedEntries;
use crate::recipients::Recipients;
use crate::record_overlay::RecordOverlay;
use crate::{FORMAT_VERSION, OLDEST_FORMAT_VERSION};

/// One replica's state.
///
/// Call [`Self::apply_entry`] and [`Self::apply_epoch`] in log order, and take the events after each. A checkpoint is
/// [`Self::begin_checkpoint`], [`Self::prepare_checkpoint_write`] and [`Self::complete_checkpoint`], with any other
/// calls between them. After an error the state is undefined, and the process must end.
pub struct Shard {
    pub(crate) range: HashRange,
    pub(crate) state: StateReader,
    pub(crate) epoch: u64,
    /// The epoch of the Raft group, if the shard has started another.
    pub(crate) replaced_epoch: Option<u64>,
    pub(crate) history: HistoryRecord,
    /// The highest one that an applied entry has required.
    pub(crate) feature_version: u32,
    /// Whether it has emitted [`ShardEvent::Diverged`].
    pub(crate) has_diverged: bool,
    /// Where each destination last applied a batch, by the first hash of its range.
    pub(crate) destination_positions: BTreeMap<u64, AnsweredRange>,
    pub(crate) accounts: AccountCache,
    pub(crate) envelope_log: EnvelopeLog,
    pub(crate) records: RecordOverlay,
    pub(crate) prepared_entries: PreparedEntries,
    pub(crate) edited_account_logs: EditedAccountLogs,
    pub(crate) outbox: Outbox,
    pub(crate) destination_parts: DestinationParts,
    pub(crate) retention: RetentionRecord,
    /// The record of a replica that has expired more, and the position at which this one learned it.
    pub(crate) later_retention: Option<(DestinationPosition, RetentionRecord)>,
    pub(crate) events: Vec<ShardEvent>,
    /// The mailboxes of the devices that were revoked since the last checkpoint began.
    pub(crate) revoked_mailboxes: Vec<(DeviceAddress, Mailbox)>,
    /// Whether anything was applied since the last checkpoint began.
    pub(crate) is_modified: bool,
    /// Whether the checkpoint of a split has begun.
    pub(crate) is_splitting: bool,
    pub(crate) checkpoint: CheckpointProgress,
}

/// Settings that may differ between replicas.
#[derive(Clone, Copy, Debug)]
pub struct ShardOptions {
    /// The number of decoded accounts above which unmodified ones are encoded.
    pub account_cache_capacity: usize,
}

/// Something that an entry did, on which the node may have to act. An operation causes several on each replica, so the
/// large ones are boxed.
#[derive(Debug, PartialEq)]
#[allow(missing_docs)]
pub enum ShardEvent {
    /// Some mailboxes of the account have a new envelope. `is_bulk` if the operation has many recipients in this shard.
    MailboxesExtended { account_id: AccountId, is_bulk: bool },
    /// The account's device list, or the incarnation of one of its devices, changed.
    DevicesChanged { account_id: AccountId },
    /// The operator suspended, resumed or deleted the account.
    AccountStateSet { account_id: AccountId },
    /// The account blocked or unblocked another.
    BlocksChanged { account_id: AccountId },
    /// The account's head of a group changed.
    GroupHeadChanged { account_id: AccountId, change: Box<GroupHeadChanged> },
    /// An entry of the group has left the outbox, so its `delivered_version` may be higher.
    GroupEntryDelivered { group_id: GroupId },
    /// The send consumed its sequence.
    SendAccepted { device: DeviceAddress, send_sequence: u64 },
    /// The send is durable in all of its mailboxes, or was refused permanently.
    SendCompleted { device: DeviceAddress, send_sequence: u64 },
    /// A send was a retry, or came from another copy of the device.
    SendMismatched { device: DeviceAddress },
    /// The next send was refused for now, and consumed no sequence.
    SendDeferred { device: DeviceAddress, reason: &'static str },
    /// A batch is durable here, or was refused. The leader sends the answer to the source.
    ForwardApplied(Box<ForwardAck>),
    /// A probe has passed the log, and so has everything that was submitted before it.
    StreamProbed(StreamProbe),
    /// Another shard proved that this one lost committed entries, so it has started a new epoch.
    RollbackProved,
    /// The log continues another history than this replica has applied. The replica applies no further entry.
    Diverged,
    /// The leader sends the response to the node.
    RequestCompleted { node_id: NodeId, response: Box<Response> },
    /// A device with a push token has a new envelope with a push priority.
    WakeUpRequested(WakeUp),
    /// The device set or removed its push token, or was removed while it had one.
    PushTokenChanged { device: DeviceAddress, token: Option<Arc<String>> },
    /// A send with a trace ID took a step.
    Traced { trace_id: u64, step: TraceStep },
}

/// An envelope for which its device is woken, unless it is online.
#[derive(Debug, PartialEq)]
pub struct WakeUp {
    /// The mailbox.
    pub device: DeviceAddress,
    /// The shard's epoch.
    pub epoch: u64,
    /// The envelope's sequence, or 0 for a call offer.
    pub sequence: u64,
    /// The device's push token.
    pub token: Arc<String>,
    /// Not `None`.
    pub priority: PushPriority,
    /// 0 if there is none.
    pub collapse_id: u64,
}

/// What a shard did with a send.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum TraceStep {
    /// The home shard accepted it, or refused it permanently.
    Accepted { device: DeviceAddress, incarnation: u64, send_sequence: u64, is_refused: bool },
    /// It became an envelope.
    Appended { device: DeviceAddress, sequence: u64 },
    /// A recipient has blocked the sender.
    Blocked { account_id: AccountId },
    /// A recipient does not exist or was deleted.
    Undeliverable { account_id: AccountId },
}

impl Shard {
    /// Loads the shard that owns `range` from its last checkpoint, or creates it if `state` is empty. It reads all accounts,
    /// so it must run outside the event loop.
    pub fn load(range: HashRange, state: StateReader, options: ShardOptions) -> Result<Self, StorageError> {
        let stored = state.get_initial_view();
        let record = stored.get(&Table::Shard.build_shard_key(range, &[]))?.map(decode_value).transpose()?;
        let record = record.unwrap_or(ShardRecord { format_version: FORMAT_VERSION, ..ShardRecord::default() });
        if !(OLDEST_FORMAT_VERSION..=FORMAT_VERSION).contains(&record.format_version) {
            return Err(StorageError::UnsupportedVersion {
                version: record.format_version,
                supported_version: FORMAT_VERSION,
            });
        }
        let mut outbox_values = Vec::new();
        stored.scan(
            &Table::Outbox.build_number_key(range, 0),
            &Table::Outbox.build_number_key(range, u64::MAX),
            &mut |_, value| {
                outbox_values.push(Bytes::copy_from_slice(&value));
                ControlFlow::Continue(())
            },
        )?;
        let outbox_records = outbox_values.into_iter().map(decode_value).collect::<Result<_, _>>()?;
        let mut outbox = Outbox::load(record.last_position, &record.progress, outbox_records)?;
        outbox.backlogs = Backlogs::load(&record.backlogs, record.last_backlog_id)?;
        let stored_log = EnvelopeLogRecord::read(&stored, range)?;
        let mut shard = Self {
            range,
            epoch: record.epoch,
            replaced_epoch: record.replaced_epoch,
            feature_version: record.feature_version,
            history: record.history.unwrap_or_default(),
            destination_positions: record.destination_positions,
            accounts: AccountCache::load(&stored, range, options.account_cache_capacity)?,
            envelope_log: EnvelopeLog::default(),
            records: RecordOverlay::load(state.clone())?,
            prepared_entries: PreparedEntries::new(),
            edited_account_logs: EditedAccountLogs::default(),
            outbox,
            destination_parts: DestinationParts::load(range, record.destination_parts)?,
            retention: record.retention.unwrap_or(RetentionRecord { period: 1, ..RetentionRecord::default() }),
            later_retention: None,
            events: Vec::new(),
            revoked_mailboxes: Vec::new(),
            is_modified: false,
            is_splitting: false,
            has_diverged: false,
            checkpoint: CheckpointProgress::new(record.last_run_number),
            state,
        };
        stored_log.iter().try_for_each(|record| shard.restore_envelope_log(record))?;
        Ok(shard)
    }

    /// Every replica ignores a malformed command alike.
    pub(crate) fn apply_decoded_entry(&mut self, entry: LogEntry) -> Result<(), StorageError> {
        self.is_modified = true;
        if !self.check_branches(&entry.branch_ids) {
            return Ok(());
        }
        self.history.count_entry();
        self.prefetch_accounts(&entry);
        for command in entry.commands {
            match command.kind {
                Some(Kind::AcceptSend(command)) => self.accept_send(command)?,
                Some(Kind::Trim(trim)) => self.trim_mailbox(&trim)?,
                Some(Kind::ApplyForward(batch)) => self.apply_forward(&batch)?,
                Some(Kind::RecordProgress(ack)) => self.record_progress(&ack)?,
                Some(Kind::ProbeStream(probe)) => self.events.push(ShardEvent::StreamProbed(probe)),
                Some(Kind::SpillOutbox(command)) => self.spill_outbox(command)?,
                Some(Kind::CompleteBacklogPage(command)) => self.complete_backlog_page(&command)?,
                Some(Kind::AdvanceTime(time)) => self.retention.advance_time(&time),
                Some(Kind::AdvanceClock(reading)) => self.retention.advance_clock(&reading),
                Some(Kind::SetAccountState(change)) => self.set_account_state(&change)?,
                Some(Kind::CheckPosition(check)) => self.apply_position_check(check),
                Some(Kind::StartBranch(id)) => self.start_branch(id),
                Some(Kind::Request(request)) => {
                    let node_id = NodeId(request.reply_node_id);
                    let response = Box::new(self.execute_request(request)?);
                    self.events.push(ShardEvent::RequestCompleted { node_id, response });
                }
                Some(Kind::RequireFeatureVersion(version)) if version > FEATURE_VERSION => {
                    return Err(StorageError::UnsupportedVersion { version, supported_version: FEATURE_VERSION });
                }
                Some(Kind::RequireFeatureVersion(version)) => self.feature_version = self.feature_version.max(version),
                None => tracing::error!("ignoring a log command of an unknown kind"),
            }
        }
        Ok(())
    }

    /// Starts to load the account into the CPU's caches, if it is in memory.
    pub fn prefetch_account(&self, account_id: AccountId) {
        self.accounts.prefetch_slot(account_id);
    }

    fn prefetch_accounts(&self, entry: &LogEntry) {
        let mut accounts = SmallVec::<[_; 128]>::new();
        let parse_origin = |origin: &Option<Origin>| {
            let device = origin.as_ref()?.parse_device()?;
            Some((device.account_id, Some(device.device_index)))
        };
        let list_recipients = |encoded| Recipients::new(encoded).map(|recipient| (recipient.account_id, None));
        for command in &entry.commands {
            match &command.kind {
                Some(Kind::AcceptSend(send)) => {
                    accounts.extend(parse_origin(&send.origin));
                    let recipients = list_recipients(&send.recipients);
                    accounts.extend(recipients.filter(|(account_id, _)| self.range.contains(account_id.shard_hash())));
                }
                Some(Kind::Trim(trim)) => accounts.extend(parse_origin(&trim.origin)),
                Some(Kind::ApplyForward(batch)) => {
                    accounts.extend(batch.items.iter().flat_map(|item| list_recipients(&item.recipients)));
                }
                _ => {}
            }
        }
        self.accounts.prefetch(&accounts);
    }

    /// Sets the epoch of the Raft group, which changes if the shard is new or may have lost committed entries.
    pub fn apply_epoch(&mut self, epoch: u64) {
        if epoch != self.replaced_epoch.unwrap_or(self.epoch) {
            self.replace_epoch(epoch);
            (self.replaced_epoch, self.is_modified) = (None, true);
        }
    }

    /// Exchanges the events so far with the empty `events`.
    pub fn take_events(&mut self, events: &mut Vec<ShardEvent>) {
        assert!(events.is_empty(), "events must be empty");
        std::mem::swap(&mut self.events, events);
    }

    /// The hashes that the shard owns.
    pub fn range(&self) -> HashRange {
        self.range
    }

    /// Changes [`ShardOptions::account_cache_capacity`], and the memory for other records, which is initially 0.
    pub fn set_cache_capacities(&mut self, account_count: usize, record_bytes: usize) {
        (self.accounts.capacity, self.records.cache_mut().capacity_bytes) = (account_count, record_bytes);
    }

    /// The current epoch; 0 before the first entry. After [`ShardEvent::RollbackProved`] it is not the Raft group's.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// Returns the account, which is decoded unless it is in use.
    pub fn load_account(&mut self, account_id: AccountId) -> Result<Option<&Account>, StorageError> {
        self.accounts.get(account_id)
    }

    /// Like [`Self::load_account`], but only if the account is decoded.
    pub fn find_cached_account(&self, account_id: AccountId) -> Option<&Account> {
        self.accounts.find_cached(account_id)
    }

    /// Shrinks the caches toward their capacities, examining at most `max_step_count` accounts and as many records.
    pub fn evict_accounts(&mut self, max_step_count: usize) {
        self.accounts.evict_excess(max_step_count);
        self.records.cache_mut().evict_excess(max_step_count);
    }

    /// The operations that wait for other shards.
    pub fn outbox(&self) -> &Outbox {
        &self.outbox
    }

    /// The outbox, for the calls that change only how this replica queues it.
    pub fn outbox_mut(&mut self) -> &mut Outbox {
        &mut self.outbox
    }
}
