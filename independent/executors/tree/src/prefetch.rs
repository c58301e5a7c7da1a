//! Cache prefetch hints.

pub const CACHE_LINE_BYTES: usize = 64;

/// Requests the cache line that contains `address`, which does not have to be valid.
#[inline(always)]
pub fn prefetch_line<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults and has no architectural effect; SSE is part of the x86_64 baseline.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Requests every cache line of the `T` at `address`.
#[inline(always)]
pub fn prefetch_value<T>(address: *const T) {
    let start = address.cast::<u8>();
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset));
    }
    prefetch_line(start.wrapping_add(size_of::<T>() - 1));
}
