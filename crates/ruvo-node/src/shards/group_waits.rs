//! Holds a `GetGroupLog` until the version that it awaits is delivered, so that a device need not poll for an acknowledgement.

use std::collections::BTreeMap;

use ruvo_protocol::wire::{GetGroupLog, response};
use ruvo_protocol::{GroupId, NodeId, ShardId, copy_message};
use ruvo_shard::format::{GroupRequest, ShardRequest, group_request, shard_request};
use ruvo_storage::StorageError;

use super::ShardsView;

/// The queries that start to wait within one tick. Further ones are answered at once.
const MAX_NEW_WAIT_COUNT: usize = 1_024;

/// Each query has the node that has asked.
type WaitingQueries = BTreeMap<GroupId, Vec<(NodeId, Box<ShardRequest>)>>;

/// A query waits until the second tick at most. A longer silence would make its node search for another leader.
#[derive(Default)]
pub struct GroupWaits {
    /// Those from before the last tick, and those since then.
    generations: [WaitingQueries; 2],
    new_wait_count: usize,
}

impl GroupWaits {
    /// Keeps `request` and returns true if its `answer` lacks the version that it awaits.
    pub fn try_hold(
        &mut self,
        node_id: NodeId,
        mut request: Box<ShardRequest>,
        answer: Option<&response::Kind>,
    ) -> bool {
        if let (Some(get), Some(response::Kind::GroupLog(page))) = (find_log_request(&mut request), answer)
            && page.delivered_version < page.head.as_ref().map_or(0, |head| head.version).min(get.awaited_version)
            && self.new_wait_count < MAX_NEW_WAIT_COUNT
            && let Ok(group_id) = get.group_id[..].try_into()
        {
            self.new_wait_count += 1;
            self.generations[1].entry(group_id).or_default().push((node_id, Box::new(copy_message(&*request))));
            return true;
        }
        false
    }
}

impl ShardsView<'_> {
    /// Repeats the queries that wait for `group_id`, of which the replica of `shard_id` has delivered an entry.
    pub fn resume_group_waits(&mut self, shard_id: ShardId, group_id: GroupId) -> Result<(), StorageError> {
        let queries = self.state.group_waits.generations.each_mut().map(|queries| queries.remove(&group_id));
        let mut queries = queries.into_iter().flatten().flatten();
        queries.try_for_each(|(node_id, request)| self.answer_query(shard_id, node_id, request))
    }

    /// Call it at every tick.
    pub fn expire_group_waits(&mut self) {
        let GroupWaits { generations: [expired, recent], .. } = std::mem::take(&mut self.state.group_waits);
        self.state.group_waits.generations[0] = recent;
        for (node_id, mut request) in expired.into_values().flatten() {
            find_log_request(&mut request).into_iter().for_each(|get| get.awaited_version = 0);
            self.handle_query(node_id, *request);
        }
    }
}

fn find_log_request(request: &mut ShardRequest) -> Option<&mut GetGroupLog> {
    match &mut request.kind {
        Some(shard_request::Kind::Group(GroupRequest { kind: Some(group_request::Kind::GetLog(get)) })) => Some(get),
        _ => None,
    }
}
