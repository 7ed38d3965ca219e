//! The clock that nobody can set, and that all processes of a machine share.

/// Returns the time since the system has started, including its suspensions, unless the platform has no such clock.
pub fn read_uptime_ms() -> Option<u64> {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let uptime = nix::time::ClockId::CLOCK_BOOTTIME.now().ok().map(std::time::Duration::from);
    #[cfg(target_vendor = "apple")]
    let uptime = nix::time::ClockId::CLOCK_MONOTONIC.now().ok().map(std::time::Duration::from);
    #[cfg(not(any(target_os = "linux", target_os = "android", target_vendor = "apple")))]
    let uptime: Option<std::time::Duration> = None;
    uptime.map(|uptime| uptime.as_millis() as u64)
}
