//! Fixed-size tree nodes in anonymous mappings, with copy-on-write versioning.

use crate::parallel::{MIN_PARALLEL_RECORDS, process_chunks};
use crate::prefetch::prefetch_value;
use anyhow::{Context, Result};
use bytemuck::Pod;
use memmap2::{MmapMut, MmapRaw};
use std::marker::PhantomData;

/// The index of a node in its arena.
pub type Slot = u32;
/// An all-zero node that is never written. It represents an absent subtree.
pub const NULL_SLOT: Slot = 0;

const SLOTS_PER_MAPPING: usize = 1 << 16;
const NODES_PER_TASK: usize = 32;
const PREFETCH_DISTANCE: usize = 4;
const HUGE_PAGE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, PartialEq)]
pub enum WriteMode {
    /// Writes to a copy, so that the previous version stays readable until `commit_version`.
    CopyOnWrite,
    /// Overwrites the node; valid only when no previous version is retained.
    InPlace,
}

pub struct Arena<T> {
    mappings: Vec<MmapRaw>,
    slot_count: usize,
    free_slots: Vec<Slot>,
    /// Slots that only the pending version references.
    created_slots: Vec<Slot>,
    /// Slots that the pending version no longer references.
    replaced_slots: Vec<Slot>,
    /// One bit per slot, set only during `assert_disjoint`.
    target_bitmap: Vec<u64>,
    node_type: PhantomData<T>,
}

impl<T: Pod + Send + Sync> Arena<T> {
    pub fn new() -> Result<Self> {
        let mut arena = Self {
            mappings: Vec::new(),
            slot_count: 0,
            free_slots: Vec::new(),
            created_slots: Vec::new(),
            replaced_slots: Vec::new(),
            target_bitmap: Vec::new(),
            node_type: PhantomData,
        };
        arena.allocate_slot(WriteMode::InPlace)?; // Reserves NULL_SLOT.
        Ok(arena)
    }

    #[inline]
    fn get_pointer(&self, slot: Slot) -> *mut T {
        let mapping = &self.mappings[slot as usize / SLOTS_PER_MAPPING];
        mapping.as_mut_ptr().cast::<T>().wrapping_add(slot as usize % SLOTS_PER_MAPPING)
    }

    #[inline]
    pub fn get_node(&self, slot: Slot) -> &T {
        // SAFETY: the pointer is aligned and inside a live mapping, any bytes are a valid `T`, and the only writer,
        // `rewrite_nodes`, borrows the arena mutably.
        unsafe { &*self.get_pointer(slot) }
    }

    #[inline]
    fn allocate_slot(&mut self, mode: WriteMode) -> Result<Slot> {
        if let Some(slot) = self.free_slots.pop() {
            return Ok(slot);
        }
        if self.slot_count == self.mappings.len() * SLOTS_PER_MAPPING {
            self.add_mapping(mode)?;
        }
        let slot = Slot::try_from(self.slot_count).context("the arena exceeds 2^32 slots")?;
        self.slot_count += 1;
        Ok(slot)
    }

    #[cold]
    fn add_mapping(&mut self, mode: WriteMode) -> Result<()> {
        let byte_count = SLOTS_PER_MAPPING * size_of::<T>();
        let mut mapping = MmapMut::map_anon(byte_count).with_context(|| format!("cannot map {byte_count} bytes"))?;
        // The first mapping uses 4 KiB pages, so that a small state has a small RSS.
        #[cfg(target_os = "linux")]
        if !self.mappings.is_empty() {
            // Huge pages affect only speed, so a kernel without them is not an error.
            let _ = mapping.advise(memmap2::Advice::HugePage);
        }
        // Bulk appends fill the whole mapping. Faulting each huge page from one thread avoids duplicate zeroing.
        if !self.mappings.is_empty() && mode == WriteMode::InPlace {
            process_chunks(&mut mapping, HUGE_PAGE_BYTES, true, |_, page| page[0] = 0);
        }
        self.mappings.push(mapping.into());
        self.target_bitmap.resize(self.mappings.len() * SLOTS_PER_MAPPING / 64, 0);
        Ok(())
    }

    /// Calls `update(index, node)` on a writable version of each node in `slots`, in parallel, and stores the
    /// results in `outputs`. Replaces each element of `slots` with the slot that was written.
    pub fn rewrite_nodes<Output: Send>(
        &mut self,
        slots: &mut Vec<Slot>,
        mode: WriteMode,
        outputs: &mut [Output],
        update: impl Fn(usize, &mut T) -> Output + Sync,
    ) -> Result<()> {
        let sources = std::mem::replace(slots, Vec::with_capacity(slots.len()));
        for &source in &sources {
            let is_in_place = mode == WriteMode::InPlace && source != NULL_SLOT;
            slots.push(if is_in_place { source } else { self.allocate_slot(mode)? });
        }
        let targets = slots.as_slice();
        if mode == WriteMode::CopyOnWrite {
            self.created_slots.extend_from_slice(targets);
            self.replaced_slots.extend(sources.iter().filter(|&&source| source != NULL_SLOT));
        }
        self.assert_disjoint(&sources, targets);

        let arena = &*self;
        process_chunks(outputs, NODES_PER_TASK, targets.len() >= MIN_PARALLEL_RECORDS, |start_index, outputs| {
            for (index, output) in (start_index..).zip(outputs) {
                if let Some(&upcoming_target) = targets.get(index + PREFETCH_DISTANCE) {
                    prefetch_value(arena.get_pointer(sources[index + PREFETCH_DISTANCE]));
                    prefetch_value(arena.get_pointer(upcoming_target));
                }
                // SAFETY: the pointer is valid as in `get_node`. The arena is mutably borrowed, and
                // `assert_disjoint` has checked that no other index reads or writes this slot.
                let node = unsafe { &mut *arena.get_pointer(targets[index]) };
                if sources[index] != targets[index] {
                    *node = *arena.get_node(sources[index]);
                }
                *output = update(index, node);
            }
        });
        Ok(())
    }

    /// Checks the aliasing precondition of the parallel writes in `rewrite_nodes`.
    fn assert_disjoint(&mut self, sources: &[Slot], targets: &[Slot]) {
        let locate_bit = |slot: Slot| (slot as usize / 64, 1u64 << (slot % 64));
        for &target in targets {
            let (word, mask) = locate_bit(target);
            assert!(self.target_bitmap[word] & mask == 0, "slot {target} is the target of two writes");
            self.target_bitmap[word] |= mask;
        }
        for (&source, &target) in sources.iter().zip(targets) {
            let (word, mask) = locate_bit(source);
            assert!(source == target || self.target_bitmap[word] & mask == 0, "slot {source} is read and written");
        }
        for &target in targets {
            self.target_bitmap[locate_bit(target).0] = 0;
        }
    }

    /// Frees the nodes that only the previous version references.
    pub fn commit_version(&mut self) {
        self.free_slots.append(&mut self.replaced_slots);
        self.created_slots.clear();
    }

    /// Frees the nodes that only the pending version references.
    pub fn discard_version(&mut self) {
        self.free_slots.append(&mut self.created_slots);
        self.replaced_slots.clear();
    }
}
