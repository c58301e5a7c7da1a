//! Configures glibc's `malloc` for the windows, which keep gigabytes in small allocations and access them at random.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A heap up to this size uses 4 KiB pages, so that a small state has a small RSS. The kernel merges them afterwards.
const SMALL_HEAP_BYTES: usize = 32 << 20;
/// The step by which the heap grows. Only whole huge pages of a step can be faulted as such.
const GROWTH_BYTES: i32 = 16 << 20;
/// Above the temporary buffers of 200,000 bodies, which would otherwise be mapped and faulted in every block.
const MMAP_THRESHOLD_BYTES: i32 = 5 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// The first address that may use huge pages.
static HUGE_PAGES_START: AtomicUsize = AtomicUsize::new(usize::MAX);
static OBSERVED_HEAP_END: AtomicUsize = AtomicUsize::new(0);

/// Must run before any other thread starts.
pub fn configure_heap() {
    // SAFETY: `mallopt` takes no pointers, and no other thread has started.
    unsafe {
        // With one arena per thread, the memory of expired hashes is reusable only by the thread that allocated it,
        // and a window exceeds its limit of 44 bytes per hash.
        libc::mallopt(libc::M_ARENA_MAX, 1);
        libc::mallopt(libc::M_TOP_PAD, GROWTH_BYTES);
        libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
    }
    HUGE_PAGES_START.store(get_heap_end().next_multiple_of(HUGE_PAGE_BYTES), Relaxed);
}

/// Returns the free pages of the heap to the operating system.
pub fn trim_heap() {
    // SAFETY: `malloc_trim` takes no pointers, and is thread-safe.
    unsafe { libc::malloc_trim(0) };
}

fn get_heap_end() -> usize {
    // SAFETY: an increment of 0 only reads the program break.
    unsafe { libc::sbrk(0) as usize }
}

/// Requests huge pages for the heap if an allocation has moved its end.
#[inline]
fn advise_huge_pages() {
    let (start, end) = (HUGE_PAGES_START.load(Relaxed), get_heap_end());
    if end.saturating_sub(start) > SMALL_HEAP_BYTES && end != OBSERVED_HEAP_END.load(Relaxed) {
        OBSERVED_HEAP_END.store(end, Relaxed);
        // SAFETY: this advice changes no memory contents. It affects only speed, so a failure is ignored.
        unsafe { libc::madvise(start as *mut libc::c_void, end - start, libc::MADV_HUGEPAGE) };
    }
}

struct HugePageHeap;

#[global_allocator]
static ALLOCATOR: HugePageHeap = HugePageHeap;

// SAFETY: every method passes its arguments to `System`, and returns that result.
unsafe impl GlobalAlloc for HugePageHeap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let pointer = unsafe { System.alloc(layout) };
        advise_huge_pages();
        pointer
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let pointer = unsafe { System.alloc_zeroed(layout) };
        advise_huge_pages();
        pointer
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe { System.realloc(pointer, layout, new_size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}
