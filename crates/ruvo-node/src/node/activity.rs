//! Tells whether a node is *idle*: it has had no frame of a device and no event of a replica for a while.
//!
//! Nearly all of an idle node's CPU time is that of its wake-ups, so its timers share those of Raft's ticks, which halves
//! their rate. Raft's own timeouts do not change.

/// The ticks without activity after which a node is idle. They outlast an election and the retries that follow it.
const IDLE_TICK_COUNT: u32 = 100;

#[derive(Default)]
pub struct Activity {
    inactive_tick_count: u32,
    received_device_bytes: u64,
}

impl Activity {
    pub fn record_event(&mut self) {
        self.inactive_tick_count = 0;
    }

    /// Counts a tick, and returns whether the node is idle. `received_device_bytes` is the total since the start.
    pub fn check_idleness(&mut self, received_device_bytes: u64) -> bool {
        if std::mem::replace(&mut self.received_device_bytes, received_device_bytes) != received_device_bytes {
            self.record_event();
        }
        self.inactive_tick_count = self.inactive_tick_count.saturating_add(1);
        self.inactive_tick_count > IDLE_TICK_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_or_event_ends_idleness() {
        let mut activity = Activity::default();
        let count_active_ticks = |activity: &mut Activity, bytes| (0..).find(|_| activity.check_idleness(bytes));
        assert_eq!(count_active_ticks(&mut activity, 0), Some(IDLE_TICK_COUNT));
        assert_eq!(count_active_ticks(&mut activity, 0), Some(0));
        assert_eq!(count_active_ticks(&mut activity, 1), Some(IDLE_TICK_COUNT));
        activity.record_event();
        assert_eq!(count_active_ticks(&mut activity, 1), Some(IDLE_TICK_COUNT));
    }
}
