//! A follower on a full disk stores no entries or snapshots while its shard commits without it.
//!
//! To Raft this is only message loss. The replica still votes and confirms reads, for which it keeps the WAL's reserve.

use ruvo_protocol::NodeId;

use super::{LEASE_TICKS, Replica};
use crate::context::Context;
use crate::message::QuorumSpace;
use crate::peers::HEARTBEAT_TICKS;

/// A leader lowers its verdict only after this long. A withdrawn follower reports that it can lead only once a heartbeat has
/// told it that it is needed.
const DEGRADATION_DELAY_TICKS: u32 = 2 * HEARTBEAT_TICKS;
/// A follower waits for a verdict that covers the disks which filled together with its own.
const MIN_START_DELAY_TICKS: u32 = DEGRADATION_DELAY_TICKS + 2 * HEARTBEAT_TICKS;
/// A follower with devices waits for up to this long, while the node redirects those.
const MAX_START_DELAY_TICKS: u32 = 30;

#[derive(Default)]
pub(super) struct Suspension {
    pub is_active: bool,
    /// The verdict of the last leader.
    pub quorum_space: QuorumSpace,
    /// The consecutive ticks in which this leader's quorum was worse than that verdict.
    degraded_ticks: u32,
    /// The consecutive ticks with a full disk.
    full_ticks: u32,
}

impl Replica {
    pub(super) fn tick_suspension(&mut self, context: &mut Context) {
        // A throttled catch-up requests checkpoints only while the disk is not full.
        if context.is_disk_full && context.disk_reserve.requires_checkpoints(context.uncheckpointed_bytes) {
            self.checkpoint_applied_entries(context);
        }
        let suspension = &mut self.suspension;
        suspension.full_ticks = if context.is_disk_full { suspension.full_ticks.saturating_add(1) } else { 0 };
        let is_permitted = match suspension.quorum_space {
            QuorumSpace::NoQuorum => false,
            // The shard refuses sends, and a current replica needs the trims that free its disk.
            QuorumSpace::Low => suspension.is_active,
            QuorumSpace::Sufficient => {
                let delay_ticks =
                    if self.needs_commit_notification { MAX_START_DELAY_TICKS } else { MIN_START_DELAY_TICKS };
                suspension.is_active || suspension.full_ticks > delay_ticks
            }
        };
        // The controller's group, which has no range, writes almost nothing.
        let is_active =
            context.is_disk_full && is_permitted && !self.is_leader() && self.membership.active.range().is_some();
        if std::mem::replace(&mut self.suspension.is_active, is_active) == is_active {
            return;
        }
        if is_active {
            tracing::warn!(shard = %self.shard, "the replica is suspended until the disk has space");
        } else {
            tracing::info!(shard = %self.shard, context.is_disk_full, "the suspended replica resumes");
            self.reads.verify_state();
        }
    }

    /// Whether this follower drops appends until checkpoints complete. A catch-up can fill the disk before a suspension starts,
    /// and the checkpoint that would free the WAL then never fits. The verdict counts only current replicas.
    pub fn is_catch_up_throttled(&self, context: &Context) -> bool {
        let lacks_space = if self.has_quorum_with_space() {
            context.is_disk_overcommitted()
        } else {
            // The quorum may need this replica, so it waits only for a checkpoint of its own.
            self.commit_index() > self.checkpoint.position.index
                && context.disk_reserve.requires_checkpoints(context.uncheckpointed_bytes)
        };
        lacks_space && !self.is_current() && self.membership.active.range().is_some()
    }

    /// Whether this follower drops appends before its suspension starts, since that delay could use up the WAL's reserve.
    pub fn lacks_wal_space(&self, context: &Context) -> bool {
        (context.is_disk_full || context.disk_reserve.free_bytes < context.disk_reserve.non_full_bytes)
            && context.storage.wal.is_exhausted()
            && self.has_quorum_with_space()
            && self.membership.active.range().is_some()
    }

    pub fn count_uncheckpointed_bytes(&self) -> u64 {
        let log = self.log();
        log.count_bytes_after(self.checkpoint.position.index.clamp(log.base().index, log.last_index()))
    }

    pub fn checkpoint_applied_entries(&mut self, context: &mut Context) {
        if self.applied.position.index > self.checkpoint.position.index {
            self.request_checkpoint(context);
        }
    }

    pub fn has_quorum_with_space(&self) -> bool {
        self.suspension.quorum_space == QuorumSpace::Sufficient
    }

    /// Updates the verdict in this leader's heartbeats.
    pub(super) fn update_quorum_space(&mut self, context: &mut Context) {
        let Some(leadership) = &self.leadership else { return };
        let is_current = |node: NodeId| leadership.followers.get(&node).is_none_or(|follower| follower.can_take_over());
        let active = &self.membership.active;
        let quorum_space = if !active.can_commit(is_current) || self.commit_wait.1 as usize >= LEASE_TICKS {
            QuorumSpace::NoQuorum
        } else if active.can_commit(|node| is_current(node) && context.has_disk_space(node)) {
            QuorumSpace::Sufficient
        } else {
            QuorumSpace::Low
        };
        let suspension = &mut self.suspension;
        let is_degraded = quorum_space < suspension.quorum_space;
        suspension.degraded_ticks = if is_degraded { suspension.degraded_ticks + 1 } else { 0 };
        if !is_degraded || suspension.degraded_ticks > DEGRADATION_DELAY_TICKS {
            if is_degraded && active.list_voters().any(|node| !context.has_disk_space(node)) {
                tracing::warn!(shard = %self.shard, ?quorum_space, "the quorum needs a node that lacks disk space");
            }
            suspension.quorum_space = quorum_space;
        }
    }
}
