//! A growable array of plain records in an anonymous memory map.

use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

use anyhow::{Context, Result};
use bytemuck::Pod;
use memmap2::MmapMut;

const SMALL_PAGE_BYTES: usize = 4096;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const CACHE_LINE_BYTES: usize = 64;
/// Number of loop iterations between the prefetch of a record and its use.
pub const PREFETCH_DISTANCE: usize = 16;
/// Number of records to prefetch at once, which the L1 cache holds until their use.
pub const BURST_LENGTH: usize = 128;

/// Maps of at least `HUGE_PAGE_BYTES` request huge pages, which add up to 2 MiB of unused resident memory.
pub struct MappedArray<T> {
    map: Option<MmapMut>,
    /// The used part of `map`, stored so that an access needs no checks of size and alignment.
    records: NonNull<[T]>,
}

// SAFETY: the array owns its records, as a `Vec` does.
unsafe impl<T: Send> Send for MappedArray<T> {}
// SAFETY: a shared borrow permits only reads.
unsafe impl<T: Sync> Sync for MappedArray<T> {}

impl<T> Default for MappedArray<T> {
    fn default() -> Self {
        Self { map: None, records: NonNull::from(&mut [][..]) }
    }
}

impl<T: Pod> MappedArray<T> {
    /// Sets the record count. A record that was never written is zero; any other keeps its last value.
    pub fn resize(&mut self, length: usize) -> Result<()> {
        let required_bytes = length * size_of::<T>();
        let mapped_bytes = self.map.as_ref().map_or(0, |map| map.len());
        if required_bytes > mapped_bytes {
            let byte_count = required_bytes.max(mapped_bytes + mapped_bytes / 2);
            let use_huge_pages = byte_count >= HUGE_PAGE_BYTES;
            let page_bytes = if use_huge_pages { HUGE_PAGE_BYTES } else { SMALL_PAGE_BYTES };
            grow_map(&mut self.map, byte_count.next_multiple_of(page_bytes), use_huge_pages)
                .with_context(|| format!("cannot map {byte_count} bytes of memory"))?;
        }
        if let Some(map) = &mut self.map {
            self.records = NonNull::from(bytemuck::cast_slice_mut(&mut map[..required_bytes]));
        }
        Ok(())
    }
}

#[cfg(target_os = "linux")]
fn grow_map(map: &mut Option<MmapMut>, byte_count: usize, use_huge_pages: bool) -> std::io::Result<()> {
    let map = match map {
        Some(map) => {
            // SAFETY: the map is anonymous, so every byte of the new length is backed, and the exclusive borrow
            // guarantees that no reference to the old address exists.
            unsafe { map.remap(byte_count, memmap2::RemapOptions::new().may_move(true))? };
            map
        }
        None => map.insert(MmapMut::map_anon(byte_count)?),
    };
    if use_huge_pages {
        // A kernel without transparent huge pages rejects the advice, which affects only speed.
        let _ = map.advise(memmap2::Advice::HugePage);
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn grow_map(map: &mut Option<MmapMut>, byte_count: usize, _use_huge_pages: bool) -> std::io::Result<()> {
    let mut new_map = MmapMut::map_anon(byte_count)?;
    if let Some(old_map) = map {
        new_map[..old_map.len()].copy_from_slice(old_map);
    }
    *map = Some(new_map);
    Ok(())
}

impl<T: Pod> Deref for MappedArray<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        // SAFETY: `records` is empty or within `map`. Only `resize` moves the map, and it then updates `records`.
        unsafe { self.records.as_ref() }
    }
}

impl<T: Pod> DerefMut for MappedArray<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and the borrow is exclusive.
        unsafe { self.records.as_mut() }
    }
}

/// Prefetches every cache line of `records[index]`. Does nothing if `index` is out of bounds.
#[inline]
pub fn prefetch_record<T: Pod>(records: &[T], index: usize) {
    if let Some(record) = records.get(index) {
        let bytes = bytemuck::bytes_of(record);
        (0..size_of::<T>().div_ceil(CACHE_LINE_BYTES)).for_each(|line| prefetch_byte(&bytes[line * CACHE_LINE_BYTES]));
        // Other sizes cross one more cache line in a page-aligned array.
        if !size_of::<T>().is_power_of_two() && !size_of::<T>().is_multiple_of(CACHE_LINE_BYTES) {
            prefetch_byte(&bytes[size_of::<T>() - 1]);
        }
    }
}

#[inline]
pub fn prefetch_bytes(bytes: &[u8]) {
    bytes.iter().step_by(CACHE_LINE_BYTES).chain(bytes.last()).for_each(prefetch_byte);
}

/// Prefetches the first cache line of each of `records`. A prefetch that misses the TLB blocks retirement, so page
/// walks overlap only in a loop without other work.
#[inline]
pub fn prefetch_burst<T: Pod>(records: &[&T]) {
    records.iter().for_each(|record| prefetch_byte(&bytemuck::bytes_of(*record)[0]));
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_byte(byte: &u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: SSE is part of the x86-64 baseline, and a prefetch has no observable effect on memory.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(byte).cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_byte(_byte: &u8) {}
