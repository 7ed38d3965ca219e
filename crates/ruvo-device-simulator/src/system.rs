//! Replaces the C library's clocks and random bytes for a seed's thread, so that no library escapes the seed.
//!
//! vodozemac draws its keys from `rand`'s thread generator, which only the system can seed. These definitions are part
//! of this executable alone: neither `ruvo` nor the SDK has a way to weaken its randomness.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

/// Virtual time since the start of the seed.
pub type Time = Duration;

/// The correct wall clock at time 0.
const START_WALL_TIME_MS: u64 = 1_800_000_000_000;
/// The monotonic clock at time 0. It is large, so that a duration can be subtracted from it.
const START_UPTIME: Duration = Duration::from_hours(24);

thread_local! {
    /// `None` on other threads, which use the system's clocks and generator.
    static GENERATOR: RefCell<Option<Xoshiro256PlusPlus>> = const { RefCell::new(None) };
    static TIME: Cell<Time> = const { Cell::new(Time::ZERO) };
    static CLOCK_OFFSET_MS: Cell<i64> = const { Cell::new(0) };
}

/// Gives the calling thread a virtual clock, and random bytes that `seed` determines. Panics if they have no effect.
pub fn virtualize_thread(seed: u64) {
    let generator = Xoshiro256PlusPlus::seed_from_u64(!seed);
    GENERATOR.set(Some(generator.clone()));
    // Both generators are seeded now, so that a later first use, as by `--trace`, cannot change their order.
    let _ = rand::random::<u8>();
    let is_interposed = GENERATOR.with_borrow(|current| current.as_ref() != Some(&generator));
    assert!(is_interposed, "getrandom was not replaced; the device simulator needs Linux");
    let _ = std::hash::RandomState::new();
}

/// Turns off SQLite's memory statistics, whose global lock takes a third of the time of parallel seeds. SQLite must not
/// have been used yet.
#[allow(unsafe_code, reason = "rusqlite has no function for this setting")]
pub fn disable_sqlite_statistics() {
    // SAFETY: the setting takes one int, and no other thread exists.
    unsafe { rusqlite::ffi::sqlite3_config(rusqlite::ffi::SQLITE_CONFIG_MEMSTATUS, 0) };
}

/// Returns the CPU time that the calling thread has used. It is the only real clock, and must not influence a seed.
#[allow(unsafe_code, reason = "the standard library has no CPU clock")]
pub fn read_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for writing.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

pub fn get_time() -> Time {
    TIME.get()
}

pub fn set_time(time: Time) {
    TIME.set(time);
}

/// Returns the correct wall clock at `time`, in Unix milliseconds.
pub fn convert_to_wall_time_ms(time: Time) -> u64 {
    START_WALL_TIME_MS + time.as_millis() as u64
}

/// Sets the error of the wall clock.
pub fn set_clock_offset(offset_ms: i64) {
    CLOCK_OFFSET_MS.set(offset_ms);
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "only a C function can replace one of the C library")]
mod c_library {
    use libc::{c_int, c_uint, c_void, clockid_t, size_t, ssize_t, timespec};
    use rand::RngExt;

    use super::*;

    /// # Safety
    ///
    /// `buffer` must be valid for writing `length` bytes.
    #[unsafe(no_mangle)]
    unsafe extern "C" fn getrandom(buffer: *mut c_void, length: size_t, flags: c_uint) -> ssize_t {
        GENERATOR.with_borrow_mut(|generator| match generator {
            Some(generator) => {
                // SAFETY: each index is below `length`.
                (0..length).for_each(|index| unsafe { buffer.cast::<u8>().add(index).write(generator.random()) });
                length as ssize_t
            }
            // SAFETY: the system call has this function's contract.
            None => unsafe { libc::syscall(libc::SYS_getrandom, buffer, length, flags) as ssize_t },
        })
    }

    /// # Safety
    ///
    /// `output` must be valid for writing.
    #[unsafe(no_mangle)]
    unsafe extern "C" fn clock_gettime(clock_id: clockid_t, output: *mut timespec) -> c_int {
        if clock_id == libc::CLOCK_THREAD_CPUTIME_ID || GENERATOR.with_borrow(Option::is_none) {
            // SAFETY: the system call has this function's contract.
            return unsafe { libc::syscall(libc::SYS_clock_gettime, clock_id, output) as c_int };
        }
        let time = match clock_id {
            libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => {
                Duration::from_millis(convert_to_wall_time_ms(get_time()).saturating_add_signed(CLOCK_OFFSET_MS.get()))
            }
            _ => START_UPTIME + get_time(),
        };
        // SAFETY: the caller guarantees that `output` is valid.
        unsafe { output.write(timespec { tv_sec: time.as_secs() as _, tv_nsec: time.subsec_nanos().into() }) };
        0
    }
}
