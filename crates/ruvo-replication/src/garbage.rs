//! Deletes replaced and incomplete states, one bounded batch at a time, so that checkpoints run in between.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use ruvo_storage::{Job, JobQueue, Store};

use crate::JobResult;
use crate::event::Completion;
use crate::state::{StatePrefix, StateWriter};

#[derive(Default)]
pub(crate) struct GarbageCollector {
    /// One for each snapshot that was started. A restart finds them again in the store.
    states: VecDeque<StatePrefix>,
    /// Where the deletion of the first state continues.
    next_key: Bytes,
    is_running: bool,
}

impl GarbageCollector {
    /// Deletes `state` after the store writes that have already been issued.
    pub fn add_state(&mut self, state: StatePrefix) {
        self.states.push_back(state);
    }

    pub fn start_batch(&mut self, store: &Arc<dyn Store>, max_bytes: u64) -> Option<Job<JobResult>> {
        let &prefix = self.states.front().filter(|_| !self.is_running)?;
        self.is_running = true;
        let (store, start_key) = (Arc::clone(store), self.next_key.clone());
        Some(Job::new(JobQueue::StoreWrite, move || {
            let page = prefix.read_page(&*store, &start_key, max_bytes)?;
            if !page.pairs.is_empty() {
                let mut writer = StateWriter::new(prefix);
                page.pairs.iter().for_each(|pair| writer.delete(&pair.key));
                store.commit(writer.batch)?;
            }
            Ok(JobResult(Completion::GarbageDeleted { next_key: page.next_key }))
        }))
    }

    pub fn finish_batch(&mut self, next_key: Option<Bytes>) {
        self.is_running = false;
        if next_key.is_none() {
            self.states.pop_front();
        }
        self.next_key = next_key.unwrap_or_default();
    }
}
