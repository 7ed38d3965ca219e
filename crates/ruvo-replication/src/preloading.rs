//! Loads a state for the node on the thread that has written it, so that the event loop does not read the store.

use std::collections::BTreeMap;

use ruvo_protocol::ShardId;
use ruvo_storage::{Storage, StorageError};

use crate::record::ReplicaRecord;
use crate::{PreloadedState, StateLoader, StateReader};

pub(crate) type PreloadedStates = BTreeMap<ShardId, PreloadedState>;

/// Calls `loader`, if there is one, for each of the committed `records`.
pub(crate) fn preload_states<'a>(
    loader: Option<StateLoader>,
    storage: &Storage,
    records: impl IntoIterator<Item = (ShardId, &'a ReplicaRecord)>,
) -> Result<PreloadedStates, StorageError> {
    let Some(loader) = loader else { return Ok(PreloadedStates::new()) };
    let preload_state = |(shard, record): (ShardId, &ReplicaRecord)| {
        let state = StateReader::new(storage.store.clone(), record.region());
        Ok((shard, loader(record.configuration.range(), state)?))
    };
    records.into_iter().map(preload_state).collect()
}
