//! A growable contiguous array that moves from the heap to an anonymous mapping once it is large.

use std::alloc::{Layout, handle_alloc_error};
use std::io;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use memmap2::MmapMut;
use zerocopy::FromBytes;

use crate::layout::Record;

pub const PAGE_BYTES: usize = 4096;
pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A heap array of this size moves to a mapping when it next grows, because a mapping grows without a copy.
const MAX_COPIED_BYTES: usize = 64 << 10;
const CACHE_LINE_BYTES: usize = 64;
/// Number of loop iterations between the prefetch of an element and its use.
pub const PREFETCH_DISTANCE: usize = 16;

enum Storage {
    Heap(Vec<u8>),
    Mapped(MmapMut),
}

impl Storage {
    #[inline]
    fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Heap(bytes) => bytes,
            Self::Mapped(mapping) => mapping,
        }
    }

    #[inline]
    fn as_mut_bytes(&mut self) -> &mut [u8] {
        match self {
            Self::Heap(bytes) => bytes,
            Self::Mapped(mapping) => mapping,
        }
    }

    #[cold]
    fn grow_capacity(&mut self, min_bytes: usize) -> io::Result<()> {
        let old_bytes = self.as_bytes().len();
        // The headroom is untouched in a mapping, so it costs address space only.
        let byte_count = min_bytes + old_bytes / 2;
        let mapping_bytes = (byte_count + byte_count / 8).next_multiple_of(HUGE_PAGE_BYTES);
        match self {
            Self::Heap(bytes) if byte_count < HUGE_PAGE_BYTES && old_bytes < MAX_COPIED_BYTES => {
                // Heap headroom is resident, and counts against the memory limit per window hash.
                let heap_bytes = min_bytes + old_bytes / 8;
                bytes.reserve_exact(heap_bytes - old_bytes);
                bytes.resize(heap_bytes, 0);
            }
            #[cfg(target_os = "linux")]
            // SAFETY: the mapping is anonymous, so all of the new length is valid memory, and `&mut self` excludes
            // references into the old address range.
            Self::Mapped(mapping) => unsafe {
                mapping.remap(mapping_bytes, memmap2::RemapOptions::new().may_move(true))?;
            },
            _ => {
                let mut mapping = MmapMut::map_anon(mapping_bytes)?;
                mapping[..old_bytes].copy_from_slice(self.as_bytes());
                *self = Self::Mapped(mapping);
            }
        }
        // Slowly growing arrays keep small pages: many buckets would otherwise fault a huge page in the same block.
        if let Self::Mapped(mapping) = self
            && (min_bytes - old_bytes >= HUGE_PAGE_BYTES || min_bytes >= 8 * HUGE_PAGE_BYTES)
        {
            advise_huge_pages(mapping, mapping.len());
        }
        Ok(())
    }
}

fn advise_huge_pages(_mapping: &MmapMut, _byte_count: usize) {
    // The advice is optional: it fails on kernels without transparent huge pages.
    #[cfg(target_os = "linux")]
    let _ = _mapping.advise_range(memmap2::Advice::HugePage, 0, _byte_count);
}

pub struct Array<T> {
    storage: Storage,
    len: usize,
    element: PhantomData<T>,
}

impl<T> Default for Array<T> {
    fn default() -> Self {
        Self { storage: Storage::Heap(Vec::new()), len: 0, element: PhantomData }
    }
}

impl<T: Record> Array<T> {
    pub fn new_zeroed(len: usize) -> Self {
        let mut array = Self::default();
        array.set_len(len);
        array
    }

    /// Returns a zeroed array that is mapped however small it is, and costs only the pages that are written.
    pub fn new_mapped(len: usize, has_huge_pages: bool) -> Self {
        // Rounding up aligns the mapping to a huge page, but only advised pages are huge.
        let byte_count = len * size_of::<T>();
        let Ok(mapping) = MmapMut::map_anon(byte_count.next_multiple_of(HUGE_PAGE_BYTES)) else {
            handle_alloc_error(Layout::array::<T>(len).unwrap_or(Layout::new::<T>()));
        };
        if has_huge_pages {
            // A last page that is more than an eighth unused stays small.
            advise_huge_pages(&mapping, (byte_count + HUGE_PAGE_BYTES / 8) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES);
        }
        Self { storage: Storage::Mapped(mapping), len, element: PhantomData }
    }

    pub fn into_bytes(self) -> Array<u8> {
        Array { storage: self.storage, len: self.len * size_of::<T>(), element: PhantomData }
    }

    /// Sets the length without writing elements. An exposed element is zero, or has the value that it had when a
    /// previous call truncated it. Like `Vec`, aborts the process if memory is exhausted.
    #[inline]
    pub fn set_len(&mut self, len: usize) {
        let byte_count = len * size_of::<T>();
        if byte_count > self.storage.as_bytes().len() && self.storage.grow_capacity(byte_count).is_err() {
            handle_alloc_error(Layout::array::<T>(len).unwrap_or(Layout::new::<T>()));
        }
        self.len = len;
    }

    #[inline(always)]
    pub fn push(&mut self, element: T) {
        let index = self.len;
        self.set_len(index + 1);
        self[index] = element;
    }
}

impl<T: Record> Deref for Array<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        <[T]>::ref_from_prefix_with_elems(self.storage.as_bytes(), self.len).expect("set_len reserved len elements").0
    }
}

impl<T: Record> DerefMut for Array<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        let bytes = self.storage.as_mut_bytes();
        <[T]>::mut_from_prefix_with_elems(bytes, self.len).expect("set_len reserved len elements").0
    }
}

/// Starts loading the cache lines of `elements[index]`. Does nothing if `index` is out of bounds.
#[inline]
pub fn prefetch_element<T>(elements: &[T], index: usize) {
    if let Some(element) = elements.get(index) {
        prefetch_slice(std::slice::from_ref(element));
    }
}

/// Starts loading every cache line of `elements`.
#[inline]
pub fn prefetch_slice<T>(elements: &[T]) {
    let start = elements.as_ptr().cast::<u8>();
    let byte_count = size_of_val(elements);
    for line_index in 0..byte_count.div_ceil(CACHE_LINE_BYTES) {
        prefetch_address(start.wrapping_add(line_index * CACHE_LINE_BYTES));
    }
    prefetch_address(start.wrapping_add(byte_count.saturating_sub(1)));
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_address(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: a prefetch never faults, and SSE is part of the x86-64 baseline.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_address(_address: *const u8) {}
