//! Stored maps of feature versions 1 and 2, which last until every member has reported to the controller.
//!
//! Release 0.1.0 wrote those of version 1. They have no retention, and that release dropped the `bootstrap_id` and the
//! recoveries from them.

use ruvo_protocol::MIN_FEATURE_VERSION;

use crate::{ClusterMap, MapDelta};

/// The feature version from which a map has the retention, its `bootstrap_id` and all of its recoveries.
const COMPLETE_MAP_FEATURE_VERSION: u32 = 2;

impl ClusterMap {
    /// Returns the feature version that a node with this map uses.
    pub fn get_usable_feature_version(&self) -> u32 {
        self.feature_version.max(MIN_FEATURE_VERSION)
    }

    /// Whether `retention` is that of the cluster, and not merely that of one node's file.
    pub fn has_shared_retention(&self) -> bool {
        self.feature_version >= COMPLETE_MAP_FEATURE_VERSION
    }

    /// Whether the map lists every recovery from which it descends.
    pub(crate) fn has_all_recoveries(&self) -> bool {
        self.feature_version >= COMPLETE_MAP_FEATURE_VERSION
    }

    /// Replaces a `bootstrap_id` that release 0.1.0 may have dropped with `bootstrap_id`.
    pub fn restore_bootstrap_id(&mut self, bootstrap_id: u64) {
        if self.bootstrap_id == 0 && self.feature_version < COMPLETE_MAP_FEATURE_VERSION {
            self.bootstrap_id = bootstrap_id;
        }
    }
}

impl MapDelta {
    /// Clears a `bootstrap_id` of 0 that may stand for one that release 0.1.0 has dropped.
    pub(crate) fn clear_dropped_bootstrap_id(&mut self) {
        self.bootstrap_id.take_if(|id| *id == 0 && self.feature_version < COMPLETE_MAP_FEATURE_VERSION);
    }
}
