//! The last sends of the incarnations that this store has left. A shard that returns to an earlier history still has one
//! of those incarnations, and its last accepted send tells whether another copy of the store has used it.

use ruvo_protocol::wire::ReplacedIncarnation;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::profile::Progress;
use crate::store::Store;

/// It is not part of [`Progress`], which most transactions save.
const STATE_NAME: &str = "former_sends";

/// One record for each of [`Progress::former_incarnations`] that was this store's own.
#[derive(Default, Serialize, Deserialize)]
pub struct FormerSends(Vec<IncarnationSends>);

#[derive(Serialize, Deserialize)]
struct IncarnationSends {
    incarnation: u64,
    confirmed_sequence: u64,
    /// The IDs of the send at `confirmed_sequence` and of all later ones.
    send_ids: Vec<u64>,
}

impl FormerSends {
    pub fn load(store: &Store) -> Result<Self> {
        Ok(store.load_state(STATE_NAME)?.unwrap_or_default())
    }

    /// Stores the last sends of `progress.incarnation`. Call it before they are deleted.
    pub fn record_incarnation(store: &Store, progress: &Progress) -> Result<()> {
        let (mut former_sends, incarnation) = (Self::load(store)?, &progress.incarnation);
        former_sends.0.retain(|sends| progress.former_incarnations.contains(&sends.incarnation));
        let mut send_ids = store.sends().list_send_ids()?;
        send_ids.push(incarnation.confirmed_send_id);
        let confirmed_sequence = incarnation.confirmed_sequence;
        former_sends.0.push(IncarnationSends { incarnation: incarnation.id, confirmed_sequence, send_ids });
        store.save_state(STATE_NAME, &former_sends)
    }

    /// Whether this store had the incarnation `replaced`, and made its last accepted send.
    pub fn includes(&self, replaced: &ReplacedIncarnation) -> bool {
        self.0.iter().filter(|sends| sends.incarnation == replaced.incarnation).any(|sends| {
            replaced.accepted_sequence < sends.confirmed_sequence || sends.send_ids.contains(&replaced.accepted_send_id)
        })
    }
}
