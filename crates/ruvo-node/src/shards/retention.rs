//! The time entries of feature version 1, which a cluster uses until its upgrade is finalized.
//!
//! Each node has its own clock, and reads the retention from its own file. An entry needs both from a majority of the
//! replicas, so that one wrong clock or one outdated file expires nothing early.

use std::time::Duration;

use ruvo_protocol::{BRANCH_FEATURE_VERSION, NodeId};
use ruvo_shard::PERIODS_PER_RETENTION;
use ruvo_shard::format::{AdvanceTime, command};

use super::ShardsView;
use super::log_writer::encode_entry;
use crate::peer_wire::{Retention, peer_message};

pub const MIN_TIME_ENTRY_INTERVAL: Duration = Duration::from_secs(1);
/// Added to the start of an envelope's age, since the peers' clocks are known with some delay.
const CLOCK_MARGIN_MS: u64 = 500;

impl ShardsView<'_> {
    /// Call it for each new connection to `node_id`, since either node may have restarted with another file.
    pub fn exchange_retention(&mut self, node_id: NodeId, is_replication_peer: bool) {
        if is_replication_peer && self.context.cluster_map.feature_version < BRANCH_FEATURE_VERSION {
            self.send_retention(node_id, false);
        } else {
            self.state.peer_retentions.remove(&node_id);
        }
    }

    pub fn handle_retention(&mut self, source: NodeId, message: Retention) {
        if message.needs_answer {
            self.send_retention(source, false);
        }
        let (retention, own_retention) =
            (Duration::from_millis(message.retention_ms), self.context.cluster_map.retention);
        let previous_retention = self.state.peer_retentions.insert(source, retention);
        if previous_retention != Some(retention) && message.retention_ms != convert_to_ms(own_retention) {
            tracing::warn!(
                peer = source.0,
                ?retention,
                ?own_retention,
                "a peer has another retention; the longer applies"
            );
        }
        if previous_retention.is_some_and(|previous| previous != retention) {
            self.state
                .replicas
                .values_mut()
                .for_each(|replica| replica.log_writer.next_time_entry_at = self.context.now.instant);
        }
    }

    pub(super) fn submit_unix_time_entries(&mut self) {
        let (now, mut unknown_nodes) = (self.context.now, Vec::new());
        for (&shard_id, replica) in &mut self.state.replicas {
            if !replica.is_forwarding()
                || replica.shard.history_position().is_some()
                || now.instant < replica.log_writer.next_time_entry_at
            {
                continue;
            }
            let (mut clocks_ms, mut retention) = (Vec::new(), self.context.cluster_map.retention);
            for &node_id in &replica.nodes {
                match (
                    self.state.peer_retentions.get(&node_id),
                    self.context.replication.peer_wall_time_ms(node_id, now),
                ) {
                    _ if node_id == self.context.node_id => clocks_ms.push(now.wall_time_ms),
                    (Some(&peer_retention), clock_ms) => {
                        retention = retention.max(peer_retention);
                        clocks_ms.extend(clock_ms);
                    }
                    (None, Some(_)) if !unknown_nodes.contains(&node_id) => unknown_nodes.push(node_id),
                    (None, _) => {}
                }
            }
            let time = estimate_time(now.wall_time_ms, &mut clocks_ms, replica.nodes.len(), retention);
            let Some(time) = time else { continue };
            if self.context.replication.propose(shard_id, encode_entry([command::Kind::AdvanceTime(time)])).is_ok() {
                replica.log_writer.next_time_entry_at =
                    now.instant + MIN_TIME_ENTRY_INTERVAL.max(retention / PERIODS_PER_RETENTION);
            }
        }
        unknown_nodes.into_iter().for_each(|node_id| self.send_retention(node_id, true));
    }

    fn send_retention(&mut self, node_id: NodeId, needs_answer: bool) {
        let message = Retention { retention_ms: convert_to_ms(self.context.cluster_map.retention), needs_answer };
        self.context.output.send_to_peer(node_id, peer_message::Kind::Retention(message));
    }
}

/// Returns the bounds of the time, if `clocks_ms`, which include `own_clock_ms`, are a majority of `replica_count`.
fn estimate_time(
    own_clock_ms: u64,
    clocks_ms: &mut [u64],
    replica_count: usize,
    retention: Duration,
) -> Option<AdvanceTime> {
    let time = AdvanceTime::from_clocks(clocks_ms, replica_count, convert_to_ms(retention))?;
    // Delayed frames make the peers' clocks look behind. If the own clock is ahead, expiry is only late.
    Some(AdvanceTime { latest_ms: time.latest_ms.max(own_clock_ms).saturating_add(CLOCK_MARGIN_MS), ..time })
}

pub fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delayed_clock_readings_do_not_backdate_envelopes() {
        let time = estimate_time(10_000, &mut [10_000, 8_900, 7_000], 3, Duration::from_secs(1)).unwrap();
        assert_eq!((time.earliest_ms, time.latest_ms), (8_900, 10_000 + CLOCK_MARGIN_MS));
    }
}
