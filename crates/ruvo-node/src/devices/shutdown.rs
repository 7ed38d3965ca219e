//! A graceful shutdown: the node hands over its leaderships, and then redirects its devices at a limited rate.
//!
//! Closing all connections at once would make the other replicas queue their logins for seconds.

use super::{Devices, DevicesView};
use crate::effect::ConnectionId;
use crate::timing::TICK_INTERVAL;

/// 1,000 per second, which take a sixth of a core on each of two other replicas.
const MIN_REDIRECTS_PER_TICK: usize = 50;

/// The connections that a node still has to redirect before it exits.
pub struct Drain {
    connection_ids: Vec<ConnectionId>,
    redirects_per_tick: usize,
}

impl Devices {
    pub fn begin_shutdown(&mut self) {
        self.is_shutting_down = true;
    }

    pub fn is_draining(&self) -> bool {
        self.drain.is_some()
    }

    pub fn is_drained(&self) -> bool {
        self.drain.as_ref().is_some_and(|drain| drain.connection_ids.is_empty()) && self.retirements.is_empty()
    }
}

impl DevicesView<'_> {
    fn leads_any_group(&self) -> bool {
        self.shards.count_led_shards() > 0 || self.control.leads_controller()
    }

    pub fn advance_shutdown(&mut self) {
        if !self.state.is_shutting_down || (self.state.drain.is_none() && self.leads_any_group()) {
            return;
        }
        let mut drain = self.state.drain.take().unwrap_or_else(|| {
            let shard_ids = Vec::from_iter(self.shards.list_replicas().map(|(shard_id, _)| shard_id));
            let replicas = self.state.registry.list_devices(&shard_ids);
            let connection_ids = Vec::from_iter(replicas.flat_map(|devices| devices.list_all_connections()));
            let tick_count = self.context.options.max_drain_duration.div_duration_f64(TICK_INTERVAL) as usize;
            let redirects_per_tick = connection_ids.len().div_ceil(tick_count.max(1)).max(MIN_REDIRECTS_PER_TICK);
            Drain { connection_ids, redirects_per_tick }
        });
        let remaining_count = drain.connection_ids.len().saturating_sub(drain.redirects_per_tick);
        for connection_id in drain.connection_ids.drain(remaining_count..) {
            self.redirect_to_other_replica(connection_id);
        }
        self.state.drain = Some(drain);
    }
}
