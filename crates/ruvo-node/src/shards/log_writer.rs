//! What a leader adds to its shard's log by itself: the branch that starts its term, and readings of the shard's clock.

use std::time::{Duration, Instant};

use bytes::Bytes;
use prost::Message;
use rand::RngExt;
use ruvo_protocol::{MIN_FEATURE_VERSION, ShardId};
use ruvo_replication::{MAX_ENTRY_BYTES, ProposeError};
use ruvo_shard::format::{AdvanceClock, Command, LogEntry, command};
use ruvo_shard::{MAX_CLOCK_INTERVAL, PERIODS_PER_RETENTION};

use super::ShardsView;

const MIN_TIME_ENTRY_INTERVAL: Duration = Duration::from_secs(1);
/// A leader whose wall clock moves this far between two ticks may have been resumed from a snapshot of its machine.
const MAX_CLOCK_STEP_MS: u64 = 2_000;
/// The branches that a reading of the clock names. Two histories may differ only in a term that has ended.
const COMPARED_BRANCH_COUNT: usize = 8;

/// The volatile state of one replica.
pub struct LogWriter {
    /// The last term in which this replica proposed a branch, and that branch's ID.
    own_branch: Option<(u64, u64)>,
    /// When the leader last checked whether it needs a branch.
    checked_wall_time_ms: u64,
    /// A reading of the shard's clock, and an instant that is not before it was taken.
    clock_origin: Option<(u64, Instant)>,
    /// The own branch whose readings all derive from `clock_origin`.
    clock_branch_id: Option<u64>,
    /// The retention in this term's last reading, and whether the shard had to ignore it.
    logged_retention: Option<(Duration, bool)>,
    pub next_time_entry_at: Instant,
    /// From when new envelopes make a reading due.
    next_period_end_at: Instant,
}

impl LogWriter {
    pub fn new(now: Instant) -> Self {
        Self {
            own_branch: None,
            checked_wall_time_ms: 0,
            clock_origin: None,
            clock_branch_id: None,
            logged_retention: None,
            next_time_entry_at: now,
            next_period_end_at: now,
        }
    }

    /// Follows the readings of other leaders, so that this replica can continue the clock when it leads.
    fn observe_clock(&mut self, branch_id: Option<u64>, clock_ms: Option<u64>, now: Instant) {
        if self.clock_branch_id != branch_id && self.clock_origin.map(|(origin_ms, _)| origin_ms) != clock_ms {
            self.clock_origin = clock_ms.map(|clock_ms| (clock_ms, now));
        }
    }

    /// Returns the next reading, which differs from the observed one. Otherwise a replica that observed that one earlier
    /// would keep its origin, and its own first reading would jump ahead and expire recent envelopes.
    fn read_clock(&mut self, compute_first_clock_ms: impl FnOnce() -> u64, now: Instant) -> u64 {
        let (origin_ms, origin) = *self.clock_origin.get_or_insert_with(|| (compute_first_clock_ms(), now));
        origin_ms.saturating_add(convert_to_ms(now - origin).max(1))
    }
}

impl ShardsView<'_> {
    /// Proposes a copy of `commands` to a shard that this node leads, after the branch of its term.
    pub(super) fn propose_commands(&mut self, shard_id: ShardId, commands: &[u8]) -> Result<(), ProposeError> {
        self.start_branch(shard_id)?;
        let branch_ids = Vec::from_iter(self.state.replicas[&shard_id].log_writer.own_branch.map(|(_, id)| id));
        self.context.replication.propose(shard_id, append_branch_ids(commands, branch_ids))?;
        let index = self.context.replication.replica_status(shard_id).last_index;
        self.context.stages.record_proposal(shard_id, index, self.context.now.instant);
        Ok(())
    }

    pub fn submit_time_entries(&mut self) {
        let mut led_shard_ids = Vec::new();
        for (&shard_id, replica) in &mut self.state.replicas {
            let branch_id = replica.shard.history_position().map(|position| position.branch_id);
            replica.log_writer.observe_clock(branch_id, replica.shard.clock_ms(), self.context.now.instant);
            // The retention in one node's file may be outdated, so nothing expires under it.
            if replica.is_leader && self.context.cluster_map.has_shared_retention() {
                led_shard_ids.push(shard_id);
            }
        }
        // The next tick repeats a refused proposal.
        led_shard_ids.into_iter().for_each(|shard_id| _ = self.submit_clock_reading(shard_id));
    }

    fn start_branch(&mut self, shard_id: ShardId) -> Result<(), ProposeError> {
        let replica = self.state.get_replica_mut(shard_id);
        let (writer, wall_time_ms) = (&mut replica.log_writer, self.context.now.wall_time_ms);
        if std::mem::replace(&mut writer.checked_wall_time_ms, wall_time_ms).abs_diff(wall_time_ms) > MAX_CLOCK_STEP_MS
        {
            writer.own_branch = None;
        }
        if writer.own_branch.is_none_or(|(term, _)| term != replica.term) {
            // A resumed snapshot repeats its random numbers.
            let branch_id = (self.context.rng.random::<u64>() ^ wall_time_ms).max(1);
            let kinds =
                [command::Kind::RequireFeatureVersion(MIN_FEATURE_VERSION), command::Kind::StartBranch(branch_id)];
            self.context.replication.propose(shard_id, encode_entry(kinds))?;
            (writer.own_branch, writer.logged_retention) = (Some((replica.term, branch_id)), None);
        }
        Ok(())
    }

    fn submit_clock_reading(&mut self, shard_id: ShardId) -> Result<(), ProposeError> {
        self.start_branch(shard_id)?;
        let (now, retention) = (self.context.now.instant, self.context.cluster_map.retention);
        let cluster_time_ms = self.context.estimate_cluster_time_ms();
        let replica = self.state.get_replica_mut(shard_id);
        let (writer, shard) = (&mut replica.log_writer, &replica.shard);
        // Once its branch is applied, the leader has observed the readings of all earlier terms.
        let branch_id = shard.history_position().map(|position| position.branch_id);
        // The shard ignores the retention until the controller has raised the map's version above the shard's.
        let (retention_ms, map_version) = (convert_to_ms(retention), self.context.cluster_map.version);
        let is_ignored = shard.find_overriding_map_version(retention_ms, map_version).is_some();
        let is_due = now >= writer.next_time_entry_at
            || (shard.has_undated_envelopes() && now >= writer.next_period_end_at)
            || writer.logged_retention != Some((retention, is_ignored));
        if !is_due || branch_id != writer.own_branch.map(|(_, branch_id)| branch_id) {
            return Ok(());
        }
        writer.clock_branch_id = branch_id;
        let reading = AdvanceClock {
            clock_ms: writer.read_clock(|| shard.compute_first_clock_ms(cluster_time_ms), now),
            retention_ms,
            map_version,
            ends_period: true,
        };
        // Never through the submission queue, which may pass it to a later leader. It would then date envelopes that are
        // younger than the reading, and they would expire early.
        let entry = encode_entry([command::Kind::AdvanceClock(reading)]);
        let branch_ids = shard.list_branch_ids().take(COMPARED_BRANCH_COUNT).collect();
        self.context.replication.propose(shard_id, append_branch_ids(&entry, branch_ids))?;
        writer.logged_retention = Some((retention, is_ignored));
        writer.next_period_end_at = now + MIN_TIME_ENTRY_INTERVAL;
        writer.next_time_entry_at =
            now + (retention / PERIODS_PER_RETENTION).clamp(MIN_TIME_ENTRY_INTERVAL, MAX_CLOCK_INTERVAL);
        Ok(())
    }
}

pub fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

pub fn encode_entry(kinds: impl IntoIterator<Item = command::Kind>) -> Bytes {
    let commands = kinds.into_iter().map(|kind| Command { kind: Some(kind) }).collect();
    LogEntry { commands, branch_ids: Vec::new() }.encode_to_vec().into()
}

/// Adds `branch_ids` to the encoded `entry`, unless it would then exceed [`MAX_ENTRY_BYTES`].
fn append_branch_ids(entry: &[u8], branch_ids: Vec<u64>) -> Bytes {
    let suffix = LogEntry { commands: Vec::new(), branch_ids }.encode_to_vec();
    let suffix = if entry.len() + suffix.len() > MAX_ENTRY_BYTES { &[][..] } else { &suffix };
    [entry, suffix].concat().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_does_not_jump_after_a_leader_that_observed_it_late() {
        let (start, first_ms) = (Instant::now(), 1_000);
        let (mut early_writer, mut late_writer) = (LogWriter::new(start), LogWriter::new(start));
        early_writer.observe_clock(Some(1), Some(first_ms), start);
        let now = start + Duration::from_secs(6);
        late_writer.observe_clock(Some(2), Some(first_ms), now);
        let second_ms = late_writer.read_clock(|| unreachable!(), now);

        early_writer.observe_clock(Some(2), Some(second_ms), now);
        assert_eq!(early_writer.read_clock(|| unreachable!(), now + Duration::from_millis(300)), second_ms + 300);
    }
}
