//! Software prefetching.

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading `value` into the cache, so that the misses of many random reads overlap.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

#[inline]
pub(crate) fn prefetch_bytes(start: *const i8, length: usize) {
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + length).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_sub(misalignment).wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: a prefetch never faults, and every x86-64 processor has SSE.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) };
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const i8) {}
