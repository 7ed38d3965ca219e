//! How long a node has been unfit, which decides when it loses its replicas and when it gets new ones.

use std::time::Duration;

/// The receive delay doubles with each eviction of the node, up to this many times.
const MAX_DOUBLING_COUNT: u32 = 6;

/// The history of one node in this leader's term.
#[derive(Default)]
pub struct Unfitness {
    /// Unfit time adds to it and fit time subtracts, so a brief return does not restart the timeout.
    unfit_time: Duration,
    is_evicted: bool,
    eviction_count: u32,
    /// The fit time that remains before the node gets replicas again. A slow node without replicas seems fit.
    receive_delay: Duration,
}

impl Unfitness {
    /// Records `elapsed` time, and returns whether a verdict has changed.
    pub fn advance(&mut self, is_unfit: bool, elapsed: Duration, timeout: Duration) -> bool {
        let previous_verdicts = (self.is_evicted, self.is_recent());
        if is_unfit {
            self.unfit_time = timeout.min(self.unfit_time + elapsed);
        } else {
            self.unfit_time = self.unfit_time.saturating_sub(elapsed);
            self.receive_delay = self.receive_delay.saturating_sub(elapsed);
        }
        self.is_evicted = is_unfit && self.unfit_time >= timeout;
        if self.is_evicted && self.receive_delay.is_zero() {
            self.eviction_count += 1;
            self.receive_delay = timeout.saturating_mul(1 << self.eviction_count.min(MAX_DOUBLING_COUNT));
        }
        previous_verdicts != (self.is_evicted, self.is_recent())
    }

    /// Whether the node's replicas should be replaced.
    pub fn is_evicted(&self) -> bool {
        self.is_evicted
    }

    /// Whether the node was unfit too recently to get replicas or leaderships that another node can take.
    pub fn is_recent(&self) -> bool {
        !self.unfit_time.is_zero() || !self.receive_delay.is_zero()
    }
}
