//! The restarts of this node that `check-restart` has approved. They are in memory, so the restart itself ends them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// The start and the duration of each reservation, by its ID.
#[derive(Default)]
pub(crate) struct RestartReservations(BTreeMap<u64, (Instant, Duration)>);

impl RestartReservations {
    /// Makes the reservation with `reservation_id` end `duration` after `now`.
    pub fn set_duration(&mut self, reservation_id: u64, duration: Duration, now: Instant) {
        self.0.insert(reservation_id, (now, duration));
        self.0.retain(|_, &mut reservation| is_active(reservation, now));
    }

    pub fn is_reserved(&self, now: Instant) -> bool {
        self.0.values().any(|&reservation| is_active(reservation, now))
    }
}

fn is_active((started_at, duration): (Instant, Duration), now: Instant) -> bool {
    now.saturating_duration_since(started_at) < duration
}
