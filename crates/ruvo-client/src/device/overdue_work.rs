//! Notices when all that remains of a sync waits for the shards of other accounts. No operation depends on that work: the
//! relay completes an accepted send by itself, and the next session repeats a request.

use std::collections::BTreeMap;

use ruvo_session::Session;
use web_time::{Duration, Instant};

use super::Device;
use super::uplink::LatestWork;
use crate::Result;

/// How long a call waits for such work. It exceeds a failover.
const REMOTE_SHARD_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct OverdueWork {
    /// When each combination was first the latest. It is the latest again once the work after it has ended.
    start_times: BTreeMap<LatestWork, Instant>,
    deadline: Option<Instant>,
    is_overdue: bool,
}

impl OverdueWork {
    /// Returns when the remaining work becomes overdue.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.deadline.filter(|_| !self.is_overdue)
    }
}

impl Device {
    /// Call it at the end of each step.
    pub(super) fn update_overdue_work(&mut self, session: &Session, now: Instant) {
        let (state, work) = (&self.uplink_state, &mut self.overdue_work);
        work.start_times.retain(|&latest_work, _| state.is_pending(latest_work));
        let latest_work = state.find_latest_work().filter(|_| session.accepted_sequence() == session.last_sequence());
        work.deadline = latest_work.map(|it| *work.start_times.entry(it).or_insert(now) + REMOTE_SHARD_TIMEOUT);
        work.is_overdue = work.deadline.is_some_and(|deadline| deadline <= now);
    }

    /// Whether only overdue sync messages, receipts and lookups for other accounts remain.
    pub(super) fn has_only_overdue_work(&self, session: &Session) -> Result<bool> {
        Ok(self.overdue_work.is_overdue
            && self.is_waiting_only_for_answers(session)
            && self.uplink_state.has_sync_capacity(session)
            && self.uplink_state.has_only_lookups(self.context.account_id())
            && session.count_unavailable_requests() == session.request_count()
            && self.context.directory.compute_refresh_timeout(self.context.relay_time_ms).is_none()
            && !self.has_unacknowledged_operations()?)
    }

    pub(super) fn is_waiting_only_for_answers(&self, session: &Session) -> bool {
        session.is_established()
            && session.accepted_sequence() == session.last_sequence()
            && self.uplink_state.has_operation_capacity(session)
            && !self.context.has_more_work
            && !self.outbox.is_waiting_for_groups()
            && !self.sync.is_awaiting_cutoff_check()
            && !self.outbox.is_waiting_for_acceptance()
    }
}
