//! The latest steps of the sends with a trace ID, as this node applied them while it led their shards.

use std::collections::{BTreeMap, VecDeque};

use ruvo_protocol::{AccountId, DeviceAddress, DeviceId, NodeId, ShardId};
use ruvo_shard::{AccountSnapshot, TraceStep};
use ruvo_storage::{Job, JobQueue, StorageError};
use serde::{Deserialize, Serialize};

use super::DevicesView;
use crate::error::NodeError;

/// Oldest first.
pub type Traces = VecDeque<TraceRecord>;

#[derive(Clone, Copy)]
pub struct TraceRecord {
    trace_id: u64,
    wall_time_ms: u64,
    step: TraceStep,
    /// The shard's epoch at that step.
    epoch: u64,
    /// The shard's retention period at that step.
    period: u64,
}

/// One step of a send.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TraceEntry {
    /// The node that led the shard.
    pub node_id: NodeId,
    /// That node's Unix time.
    pub time_ms: u64,
    /// The ID of the step's device, if it has one and the node still has its shard.
    pub device_id: Option<DeviceId>,
    /// The step.
    #[serde(flatten)]
    pub event: TraceEvent,
}

/// What happened, and what has become of it since. The latter is `None` if the node no longer has the device's shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum TraceEvent {
    /// The sender's shard committed the send.
    Accepted { device: DeviceAddress, send_sequence: u64, stage: Option<SendStage> },
    /// A recipient's shard committed the envelope.
    Appended { device: DeviceAddress, sequence: u64, state: Option<EnvelopeState> },
    /// A recipient has blocked the sender.
    Blocked { account_id: AccountId },
    /// A recipient does not exist or was deleted.
    Undeliverable { account_id: AccountId },
}

/// How far an accepted send has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SendStage {
    /// It broke a limit, and reached no mailbox.
    Refused,
    /// A recipient's shard has not committed it yet.
    Forwarding,
    /// It is in all of its mailboxes.
    Complete,
}

/// What has become of an envelope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EnvelopeState {
    /// The device has not acknowledged it, and is not connected to this node.
    Waiting,
    /// The device has not acknowledged it, although it is connected.
    Unacknowledged,
    /// The device has stored it.
    Acknowledged,
    /// It passed the retention period, and the device has either stored it before or confirmed the gap.
    AcknowledgedOrExpired,
    /// The shard has started a new epoch, in which another envelope may have its sequence.
    EarlierEpoch,
    /// It passed the retention period.
    Expired,
    /// The device was revoked, or its account was deleted.
    Revoked,
}

impl TraceEntry {
    /// Adds what only the store knows about the entry's `device`.
    fn complete(mut self, device: DeviceAddress, snapshot: &mut AccountSnapshot) -> Result<Self, StorageError> {
        self.device_id = snapshot.find_device_id(device)?;
        if let TraceEvent::Appended { sequence, state: Some(state), .. } = &mut self.event
            && matches!(state, EnvelopeState::Waiting | EnvelopeState::Unacknowledged)
            && snapshot.has_envelope_expired(device, *sequence)?
        {
            *state = EnvelopeState::Expired;
        }
        Ok(self)
    }
}

impl DevicesView<'_> {
    pub fn trace_sends(&mut self, trace_id: u64) -> Result<Job<Vec<TraceEntry>>, NodeError> {
        let records: Vec<_> = self.state.traces.iter().filter(|record| record.trace_id == trace_id).copied().collect();
        let (mut entries, mut account_ids) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for record @ TraceRecord { wall_time_ms, step, .. } in records {
            let event = match step {
                TraceStep::Accepted { device, incarnation, send_sequence, is_refused } => {
                    let stage = if is_refused {
                        Some(SendStage::Refused)
                    } else {
                        self.find_send_stage(device, incarnation, send_sequence)?
                    };
                    TraceEvent::Accepted { device, send_sequence, stage }
                }
                TraceStep::Appended { device, sequence } => TraceEvent::Appended {
                    device,
                    sequence,
                    state: self.find_envelope_state(device, sequence, record)?,
                },
                TraceStep::Blocked { account_id } => TraceEvent::Blocked { account_id },
                TraceStep::Undeliverable { account_id } => TraceEvent::Undeliverable { account_id },
            };
            let stored_device = match event {
                TraceEvent::Accepted { device, .. } | TraceEvent::Appended { device, .. } => {
                    self.find_home_shard(device).map(|shard_id| (shard_id, device))
                }
                TraceEvent::Blocked { .. } | TraceEvent::Undeliverable { .. } => None,
            };
            if let Some((shard_id, device)) = stored_device {
                account_ids.entry(shard_id).or_default().push(device.account_id);
            }
            let entry = TraceEntry { node_id: self.context.node_id, time_ms: wall_time_ms, device_id: None, event };
            entries.push((entry, stored_device));
        }
        let mut snapshots = BTreeMap::new();
        for (shard_id, account_ids) in account_ids {
            snapshots.insert(shard_id, self.shards.get_shard_mut(shard_id).snapshot_accounts(account_ids)?);
        }
        let complete_entry = move |(entry, stored_device): (TraceEntry, Option<(ShardId, DeviceAddress)>)| {
            let Some((shard_id, device)) = stored_device else { return Ok(entry) };
            entry.complete(device, snapshots.get_mut(&shard_id).expect("each listed shard has a snapshot"))
        };
        Ok(Job::new(JobQueue::StoreRead, || entries.into_iter().map(complete_entry).collect()))
    }

    pub fn record_trace_step(&mut self, shard_id: ShardId, trace_id: u64, step: TraceStep) {
        if self.state.traces.len() >= self.context.options.trace_capacity && self.state.traces.pop_front().is_none() {
            return;
        }
        let shard = self.shards.get_replica(shard_id).shard();
        self.state.traces.push_back(TraceRecord {
            trace_id,
            wall_time_ms: self.context.estimate_cluster_time_ms(),
            step,
            epoch: shard.epoch(),
            period: shard.current_period(),
        });
    }

    fn find_send_stage(
        &mut self,
        device: DeviceAddress,
        incarnation: u64,
        send_sequence: u64,
    ) -> Result<Option<SendStage>, StorageError> {
        let Some(shard_id) = self.find_home_shard(device) else { return Ok(None) };
        let shard = self.shards.get_shard_mut(shard_id);
        if shard.outbox().is_send_unanswered(device, send_sequence) {
            return Ok(Some(SendStage::Forwarding));
        }
        let Some(account) = shard.load_account(device.account_id)?.filter(|it| it.backlog_bytes() > 0) else {
            return Ok(Some(SendStage::Complete));
        };
        // Only the send's own incarnation knows whether it is in a backlog.
        let sends = account.find_device(device.device_index).map(|device| &device.sends);
        let sends = sends.filter(|sends| sends.incarnation == incarnation);
        Ok(sends.map(|sends| if sends.is_pending(send_sequence) { SendStage::Forwarding } else { SendStage::Complete }))
    }

    /// [`TraceEntry::complete`] tells whether an unacknowledged envelope has expired.
    fn find_envelope_state(
        &mut self,
        address: DeviceAddress,
        sequence: u64,
        record: TraceRecord,
    ) -> Result<Option<EnvelopeState>, StorageError> {
        let Some(shard_id) = self.find_home_shard(address) else { return Ok(None) };
        let shard = self.shards.get_shard_mut(shard_id);
        if shard.epoch() != record.epoch {
            return Ok(Some(EnvelopeState::EarlierEpoch));
        }
        let has_expired = shard.has_period_expired(record.period);
        let Some(account) = shard.load_account(address.account_id)? else { return Ok(None) };
        let Some(device) = account.find_device(address.device_index) else { return Ok(Some(EnvelopeState::Revoked)) };
        let trimmed_sequence = device.mailbox.trimmed_sequence();
        Ok(Some(if sequence <= trimmed_sequence {
            if has_expired { EnvelopeState::AcknowledgedOrExpired } else { EnvelopeState::Acknowledged }
        } else if self.state.registry.find_connection(shard_id, address).is_some() {
            EnvelopeState::Unacknowledged
        } else {
            EnvelopeState::Waiting
        }))
    }

    fn find_home_shard(&self, device: DeviceAddress) -> Option<ShardId> {
        self.shards.find_local_shard(device.account_id.shard_hash())
    }
}
