//! The time that a runtime passes to the sans-IO state machines.

use web_time::{Instant, SystemTime};

/// One reading of both clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// The monotonic clock, which drives every timeout.
    pub instant: Instant,
    /// The wall clock in Unix milliseconds. It may be wrong and may jump.
    pub wall_time_ms: u64,
}

impl Now {
    /// Reads the operating system's clocks. Only runtimes call this.
    pub fn read_system_clocks() -> Self {
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { instant: Instant::now(), wall_time_ms: wall_time.as_millis() as u64 }
    }
}
