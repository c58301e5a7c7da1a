//! Fixed-size tree nodes in anonymous mappings, with copy-on-write versioning.

use crate::parallel::process_chunks;
use anyhow::{Context, Result, ensure};
use bytemuck::Pod;
use memmap2::{MmapMut, MmapRaw};
use std::marker::PhantomData;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// The index of a node in its arena.
pub type NodeId = u32;
/// An all-zero node that is never written. It represents an absent subtree.
pub const NULL_NODE: NodeId = 0;

const NODES_PER_MAPPING: usize = 1 << 16;
const HUGE_PAGE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, PartialEq)]
pub enum WriteMode {
    /// Writes to a copy, so that the previous version stays readable until `commit_version`.
    CopyOnWrite,
    /// Overwrites the node; valid only when no previous version is retained.
    InPlace,
}

#[derive(Default)]
struct Allocator {
    node_count: usize,
    free_nodes: Vec<NodeId>,
    /// Nodes that only the pending version references.
    created_nodes: Vec<NodeId>,
    /// Nodes that the pending version no longer references.
    replaced_nodes: Vec<NodeId>,
}

pub struct Arena<T> {
    mappings: Vec<MmapRaw>,
    allocator: Mutex<Allocator>,
    node_type: PhantomData<T>,
}

impl<T: Pod + Send + Sync> Arena<T> {
    pub fn new() -> Result<Self> {
        let allocator = Mutex::new(Allocator { node_count: 1, ..Allocator::default() }); // Reserves NULL_NODE.
        let mut arena = Self { mappings: Vec::new(), allocator, node_type: PhantomData };
        arena.add_mapping(WriteMode::InPlace)?;
        Ok(arena)
    }

    fn lock_allocator(&self) -> MutexGuard<'_, Allocator> {
        self.allocator.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns an aligned pointer into a live mapping. Any bytes are a valid `T`, so dereferencing it requires only
    /// the absence of conflicting accesses.
    #[inline]
    pub fn get_pointer(&self, node_id: NodeId) -> *mut T {
        let mapping = &self.mappings[node_id as usize / NODES_PER_MAPPING];
        mapping.as_mut_ptr().cast::<T>().wrapping_add(node_id as usize % NODES_PER_MAPPING)
    }

    #[inline]
    pub fn get_node(&self, node_id: NodeId) -> &T {
        // SAFETY: see `get_pointer`. Code that writes through that pointer must exclude concurrent readers.
        unsafe { &*self.get_pointer(node_id) }
    }

    /// Maps memory for `allocation_count` further nodes.
    pub fn reserve_nodes(&mut self, allocation_count: usize, mode: WriteMode) -> Result<()> {
        let allocator = self.lock_allocator();
        let node_count = allocator.node_count + allocation_count.saturating_sub(allocator.free_nodes.len());
        drop(allocator);
        ensure!(node_count <= NodeId::MAX as usize, "the arena needs {node_count} nodes, more than 2^32 - 1");
        while self.mappings.len() * NODES_PER_MAPPING < node_count {
            self.add_mapping(mode)?;
        }
        Ok(())
    }

    #[cold]
    fn add_mapping(&mut self, mode: WriteMode) -> Result<()> {
        let byte_count = NODES_PER_MAPPING * size_of::<T>();
        let mut mapping = MmapMut::map_anon(byte_count).with_context(|| format!("cannot map {byte_count} bytes"))?;
        #[cfg(target_os = "linux")]
        {
            // The first nodes use 4 KiB pages, so that a small state has a small RSS.
            let offset = if self.mappings.is_empty() { 2 * HUGE_PAGE_BYTES } else { 0 };
            // Huge pages affect only speed, so a kernel without them is not an error.
            let _ = mapping.advise_range(memmap2::Advice::HugePage, offset, byte_count - offset);
        }
        // Bulk appends fill the whole mapping. Faulting each huge page from one thread avoids duplicate zeroing.
        if !self.mappings.is_empty() && mode == WriteMode::InPlace {
            process_chunks(&mut mapping, HUGE_PAGE_BYTES, true, |_, page| page[0] = 0);
        }
        self.mappings.push(mapping.into());
        Ok(())
    }

    /// Returns the node to write for each of `sources`: an unreferenced one, or in place the source itself.
    pub fn allocate_targets(&self, sources: impl Iterator<Item = NodeId>, mode: WriteMode) -> Vec<NodeId> {
        let allocator = &mut *self.lock_allocator();
        let allocate_target = |source| {
            if mode == WriteMode::InPlace && source != NULL_NODE {
                return source;
            }
            let target = allocator.free_nodes.pop().unwrap_or_else(|| {
                allocator.node_count += 1;
                (allocator.node_count - 1) as NodeId
            });
            if mode == WriteMode::CopyOnWrite {
                allocator.created_nodes.push(target);
                allocator.replaced_nodes.extend((source != NULL_NODE).then_some(source));
            }
            target
        };
        sources.map(allocate_target).collect()
    }

    /// Frees the nodes that only the previous version references.
    pub fn commit_version(&mut self) {
        let allocator = &mut *self.lock_allocator();
        allocator.free_nodes.append(&mut allocator.replaced_nodes);
        allocator.created_nodes.clear();
    }

    /// Frees the nodes that only the pending version references.
    pub fn discard_version(&mut self) {
        let allocator = &mut *self.lock_allocator();
        allocator.free_nodes.append(&mut allocator.created_nodes);
        allocator.replaced_nodes.clear();
    }
}
