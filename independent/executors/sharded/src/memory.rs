//! Anonymous mappings, the allocator and cache prefetching.

use std::ops::{Deref, DerefMut};

use anyhow::{Context, Result};
use memmap2::{MmapMut, UncheckedAdvice};

pub const HUGE_PAGE_BYTES: usize = 2 << 20;
const CACHE_LINE_BYTES: usize = 64;

/// Zero-initialized memory that becomes resident on first access.
pub struct Region {
    mapping: MmapMut,
    start: usize,
    end: usize,
}

impl Region {
    /// With `use_huge_pages`, only the part that fills no huge page has small pages, so no memory is wasted.
    pub fn allocate(byte_count: usize, use_huge_pages: bool) -> Result<Self> {
        let huge_byte_count = if use_huge_pages { byte_count - byte_count % HUGE_PAGE_BYTES } else { 0 };
        let alignment = if huge_byte_count > 0 { HUGE_PAGE_BYTES } else { 1 };
        let mapping = MmapMut::map_anon(byte_count + alignment)
            .with_context(|| format!("cannot map {byte_count} bytes of memory"))?;
        let start = mapping.as_ptr().addr().wrapping_neg() % alignment;
        // The advice affects only speed and resident size, so a kernel without huge pages is not an error.
        #[cfg(target_os = "linux")]
        let _ = (
            mapping.advise(memmap2::Advice::NoHugePage),
            (huge_byte_count > 0).then(|| mapping.advise_range(memmap2::Advice::HugePage, start, huge_byte_count)),
        );
        Ok(Self { mapping, start, end: start + byte_count })
    }

    /// Frees the whole huge pages within the first `byte_count` bytes, whose content is then unspecified.
    pub fn release_prefix(&mut self, byte_count: usize) {
        let length = byte_count.min(self.len()) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        if length > 0 {
            // SAFETY: the mapping is private and anonymous, and `&mut self` excludes every reference to its bytes.
            let _ = unsafe { self.mapping.unchecked_advise_range(UncheckedAdvice::DontNeed, self.start, length) };
        }
    }
}

impl Deref for Region {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.mapping[self.start..self.end]
    }
}

impl DerefMut for Region {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.mapping[self.start..self.end]
    }
}

/// Any thread may grow a window. With an arena per thread, one could not reuse what another's expired buckets freed.
pub fn use_single_arena() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes no pointer and locks the allocator.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Starts loading every cache line of `value`. Does nothing on architectures other than x86-64.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let byte_count = size_of_val(value);
    for offset in (0..byte_count).step_by(CACHE_LINE_BYTES) {
        prefetch_address(start.wrapping_add(offset));
    }
    if byte_count > align_of_val(value) {
        prefetch_address(start.wrapping_add(byte_count - 1));
    }
}

/// Starts loading the memory of the element that follows `push_count` more pushes to `vector`.
#[inline]
pub fn prefetch_spare_capacity<T>(vector: &[T], push_count: usize) {
    let start = vector.as_ptr_range().end.wrapping_add(push_count).cast::<i8>();
    (0..size_of::<T>()).step_by(CACHE_LINE_BYTES).for_each(|offset| prefetch_address(start.wrapping_add(offset)));
}

#[inline]
fn prefetch_address(address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of the x86-64 baseline, and a prefetch neither faults nor changes memory.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address, std::arch::x86_64::_MM_HINT_T0);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
