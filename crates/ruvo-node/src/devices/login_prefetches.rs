//! Reads the records of new logins outside the event loop, before their read-index checks.
//!
//! The records of a device that has been offline are rarely in the page cache. In a reconnect storm, a round would wait for
//! the disk several times per login. See `journal/reconnect-storms.md`.

use std::collections::BTreeSet;

use ruvo_shard::LoginPrefetch;
use ruvo_storage::{Job, JobQueue};

use super::DevicesView;
use crate::effect::{ConnectionId, Effect, JobOutput, JobResult};
use crate::shards::ReadWaiter;

const LOGINS_PER_JOB: usize = 8;
/// Bounds the jobs that precede a page in the queue of the read threads.
const MAX_JOB_COUNT: usize = 8;

#[derive(Default)]
pub struct LoginPrefetches {
    waiting_ids: BTreeSet<ConnectionId>,
    job_count: usize,
}

impl LoginPrefetches {
    pub fn add_login(&mut self, connection_id: ConnectionId) {
        self.waiting_ids.insert(connection_id);
    }

    pub fn remove_login(&mut self, connection_id: ConnectionId) {
        self.waiting_ids.remove(&connection_id);
    }

    /// Returns the logins of the next job, if one may start.
    fn start_job(&mut self) -> Option<Vec<ConnectionId>> {
        (self.job_count < MAX_JOB_COUNT && !self.waiting_ids.is_empty()).then(|| {
            self.job_count += 1;
            std::iter::from_fn(|| self.waiting_ids.pop_first()).take(LOGINS_PER_JOB).collect()
        })
    }

    fn finish_job(&mut self) {
        self.job_count -= 1;
    }
}

impl DevicesView<'_> {
    pub fn start_login_prefetches(&mut self) {
        while let Some(connection_ids) = self.state.login_prefetches.start_job() {
            let prefetches = Vec::from_iter(connection_ids.iter().filter_map(|&connection_id| {
                let (shard_id, device) = self.get_pending_login(connection_id).map(|it| (it.shard_id, it.device))?;
                Some(self.shards.get_replica(shard_id).shard().prepare_login_prefetch(device))
            }));
            let job = Job::new(JobQueue::StoreRead, || prefetches.into_iter().try_for_each(LoginPrefetch::run));
            let job = job.map(|()| JobResult(JobOutput::LoginsPrefetched(connection_ids)));
            self.context.output.effects.push_back(Effect::RunJob(job));
        }
    }

    pub fn complete_login_prefetch(&mut self, connection_ids: Vec<ConnectionId>) {
        self.state.login_prefetches.finish_job();
        for connection_id in connection_ids {
            if let Some(shard_id) = self.get_pending_login(connection_id).map(|pending| pending.shard_id) {
                self.shards.request_read_check(shard_id, ReadWaiter::Login(connection_id));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_are_bounded_and_skip_closed_connections() {
        let (mut prefetches, started_count) = (LoginPrefetches::default(), (MAX_JOB_COUNT * LOGINS_PER_JOB) as u64);
        (0..started_count + 2).for_each(|number| prefetches.add_login(ConnectionId(number)));
        let jobs = Vec::from_iter(std::iter::from_fn(|| prefetches.start_job()));
        assert_eq!(jobs.len(), MAX_JOB_COUNT);
        assert_eq!(jobs.concat(), Vec::from_iter((0..started_count).map(ConnectionId)));

        prefetches.remove_login(ConnectionId(started_count));
        prefetches.finish_job();
        assert_eq!(prefetches.start_job(), Some(vec![ConnectionId(started_count + 1)]));
    }
}
