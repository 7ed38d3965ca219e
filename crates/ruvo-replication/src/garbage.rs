//! Deletes the keys that belong to no replica, one bounded batch at a time, so that checkpoints run in between.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use ruvo_storage::{Job, JobQueue, Store};

use crate::JobResult;
use crate::event::Completion;
use crate::state::{StateRegion, StateWriter, ValuePart};

#[derive(Default)]
pub(crate) struct GarbageCollector {
    /// From snapshots, splits and removals. A restart finds them again in the store.
    regions: VecDeque<StateRegion>,
    /// Where the deletion of the first region continues.
    next_key: Bytes,
    is_running: bool,
}

impl GarbageCollector {
    /// Deletes `region` after the store writes that have already been issued.
    pub fn add_region(&mut self, region: StateRegion) {
        self.regions.push_back(region);
    }

    pub fn start_batch(&mut self, store: &Arc<dyn Store>, max_bytes: u64) -> Option<Job<JobResult>> {
        let &region = self.regions.front().filter(|_| !self.is_running)?;
        self.is_running = true;
        let (store, start_key) = (Arc::clone(store), self.next_key.clone());
        Some(Job::new(JobQueue::StoreWrite, move || {
            let page = region.read_pairs(&*store, &start_key, max_bytes, ValuePart::Empty)?;
            if !page.pairs.is_empty() {
                let mut writer = StateWriter::new(region);
                page.pairs.iter().for_each(|pair| writer.delete(&pair.key));
                store.commit(writer.batch)?;
            }
            Ok(JobResult(Completion::GarbageDeleted { next_key: page.next_key }))
        }))
    }

    pub fn finish_batch(&mut self, next_key: Option<Bytes>) {
        self.is_running = false;
        if next_key.is_none() {
            self.regions.pop_front();
        }
        self.next_key = next_key.unwrap_or_default();
    }
}
