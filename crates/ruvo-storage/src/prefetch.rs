//! Software prefetching. A node touches a few of its many accounts and connections in each round, and nearly every such
//! access misses the CPU's caches. Requesting a batch's memory first makes those misses overlap.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load `value` into the CPU's caches. It has no other effect, and none at all on other architectures than
/// x86-64 and AArch64.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    // The number of steps must not depend on the address: a mispredicted branch would wait for the miss that loads it.
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset));
    }
    prefetch_line(start.wrapping_add(size_of_val(value).saturating_sub(1)));
}

#[inline]
#[allow(unsafe_code, unused_variables)]
fn prefetch_line(address: *const u8) {
    // SAFETY: a prefetch instruction is a hint, which neither faults nor changes memory, for any address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    // SAFETY: as above.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}
