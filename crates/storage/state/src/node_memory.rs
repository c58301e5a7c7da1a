//! The memory of the shards' trees: gigabytes that each block reads at random.
//!
//! Huge pages save most of the page faults of a start and of the TLB misses of a block. A child process does not inherit
//! the memory, so starting an executor neither copies its page tables nor makes every page fault again.

use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;
use std::sync::Arc;

use memmap2::{MmapMut, MmapRaw};
use qledger_types::Hash;

use crate::shard::SHARD_NODES;

/// A smaller tree takes only the pages that it uses, because hundreds of nodes may share a machine.
const MIN_HUGE_PAGE_SHARDS: usize = 32;

type Nodes = [Hash; SHARD_NODES];

/// The nodes of one shard, initially zero. They start at a page, so two siblings share a cache line.
pub(crate) struct NodeMemory {
    nodes: NonNull<Nodes>,
    _region: Arc<MmapRaw>,
}

// SAFETY: like a `Box`, this value is the only access to its part of the region.
unsafe impl Send for NodeMemory {}
// SAFETY: the same.
unsafe impl Sync for NodeMemory {}

impl NodeMemory {
    /// Panics without memory, like any other allocation.
    pub fn allocate_shards(shard_count: usize) -> impl Iterator<Item = Self> {
        let region = MmapMut::map_anon(shard_count * size_of::<Nodes>()).expect("cannot allocate the account tree");
        // A failure of either call costs only time.
        #[cfg(target_os = "linux")]
        {
            _ = region.advise(memmap2::Advice::DontFork);
            if shard_count >= MIN_HUGE_PAGE_SHARDS {
                _ = region.advise(memmap2::Advice::HugePage);
            }
        }
        let region = Arc::new(MmapRaw::from(region));
        (0..shard_count).map(move |index| {
            let nodes = NonNull::new(region.as_mut_ptr().cast::<Nodes>().wrapping_add(index));
            Self { nodes: nodes.expect("a mapping is not at address 0"), _region: Arc::clone(&region) }
        })
    }
}

impl Default for NodeMemory {
    fn default() -> Self {
        Self::allocate_shards(1).next().expect("it allocates one shard")
    }
}

impl Deref for NodeMemory {
    type Target = Nodes;

    fn deref(&self) -> &Nodes {
        // SAFETY: `_region` keeps the memory mapped, no other value points into this part, and any bytes are valid.
        unsafe { self.nodes.as_ref() }
    }
}

impl DerefMut for NodeMemory {
    fn deref_mut(&mut self) -> &mut Nodes {
        // SAFETY: as in `deref`.
        unsafe { self.nodes.as_mut() }
    }
}
