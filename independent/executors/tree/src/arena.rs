//! Fixed-size tree nodes in anonymous mappings, with copy-on-write versioning.

use crate::parallel::process_chunks;
use anyhow::{Context, Result, ensure};
use bytemuck::Pod;
use memmap2::{MmapMut, MmapRaw};
use std::collections::VecDeque;
use std::marker::PhantomData;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// The index of a node in its arena.
pub type NodeId = u32;
/// An all-zero node that is never written. It represents an absent subtree.
pub const NULL_NODE: NodeId = 0;

const NODES_PER_MAPPING: usize = 1 << 16;
/// Divides `NODES_PER_MAPPING`.
pub const RUN_NODES: usize = 512;
const HUGE_PAGE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, PartialEq)]
pub enum WriteMode {
    /// Writes to a copy, so that the previous version stays readable until `commit_version`.
    CopyOnWrite,
    /// Overwrites the node; valid only when no previous version is retained.
    InPlace,
}

/// A node before an update, and the node that replaces it.
#[derive(Clone, Copy)]
pub struct NodeWrite {
    pub source: NodeId,
    pub target: NodeId,
}

/// How a pending version differs from its parent.
#[derive(Default)]
struct VersionNodes {
    created_nodes: Vec<NodeId>,
    replaced_nodes: Vec<NodeId>,
}

#[derive(Default)]
struct Allocator {
    node_count: usize,
    free_nodes: Vec<NodeId>,
    /// Oldest first.
    pending_versions: VecDeque<VersionNodes>,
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

    /// Allocates `node_count` nodes with consecutive ids, and returns the first. Each `RUN_NODES` of them are
    /// contiguous in memory. Their pages are faulted on first use.
    pub fn allocate_runs(&mut self, node_count: usize) -> Result<NodeId> {
        let first_id = self.lock_allocator().node_count.next_multiple_of(RUN_NODES);
        self.lock_allocator().node_count = first_id + node_count;
        self.reserve_nodes(0, WriteMode::CopyOnWrite)?;
        Ok(first_id as NodeId)
    }

    /// Sets the `target` of each of `writes`: an unreferenced node, or in place the source itself.
    pub fn allocate_targets(&self, writes: &mut [NodeWrite], mode: WriteMode) {
        let Allocator { node_count, free_nodes, pending_versions } = &mut *self.lock_allocator();
        for NodeWrite { source, target } in &mut *writes {
            *target = if mode == WriteMode::InPlace && *source != NULL_NODE {
                *source
            } else {
                free_nodes.pop().unwrap_or_else(|| {
                    *node_count += 1;
                    (*node_count - 1) as NodeId
                })
            };
        }
        if mode == WriteMode::CopyOnWrite
            && let Some(VersionNodes { created_nodes, replaced_nodes }) = pending_versions.back_mut()
        {
            created_nodes.extend(writes.iter().map(|write| write.target));
            replaced_nodes.extend(writes.iter().map(|write| write.source).filter(|&source| source != NULL_NODE));
        }
    }

    /// Must precede the copy-on-write updates of a version.
    pub fn start_version(&mut self) {
        self.lock_allocator().pending_versions.push_back(VersionNodes::default());
    }

    /// Frees the nodes that the oldest pending version replaced.
    pub fn commit_version(&mut self) {
        let Allocator { free_nodes, pending_versions, .. } = &mut *self.lock_allocator();
        free_nodes.extend(pending_versions.pop_front().unwrap_or_default().replaced_nodes);
    }

    /// Frees the nodes that the newest pending version created.
    pub fn discard_version(&mut self) {
        let Allocator { free_nodes, pending_versions, .. } = &mut *self.lock_allocator();
        free_nodes.extend(pending_versions.pop_back().unwrap_or_default().created_nodes);
    }
}
