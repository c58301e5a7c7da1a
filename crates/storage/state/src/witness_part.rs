//! A buffer whose memory pages never hold anything but witnesses.

use std::alloc::{Layout, handle_alloc_error};
use std::ops::Deref;

use memmap2::MmapMut;

/// Covers most parts, so that any can be reused for another. Untouched pages take no memory.
const MIN_CAPACITY: usize = 1 << 20;

/// It has its own mapping, so a pipe can refer to its pages instead of copying them: an executor that keeps such a
/// reference can read later witnesses, but nothing else of the node.
pub struct WitnessPart {
    mapping: MmapMut,
    length: usize,
}

impl WitnessPart {
    /// An empty part for up to `capacity` bytes. It reuses the pages of `previous`, which saves their page faults.
    pub(crate) fn with_capacity(capacity: usize, previous: Option<Self>) -> Self {
        let map_pages = || {
            let length = capacity.max(MIN_CAPACITY).next_power_of_two();
            let layout = Layout::array::<u8>(length).expect("a part is smaller than the address space");
            MmapMut::map_anon(length).unwrap_or_else(|_| handle_alloc_error(layout))
        };
        let reused = previous.map(|part| part.mapping).filter(|mapping| mapping.len() >= capacity);
        Self { mapping: reused.unwrap_or_else(map_pages), length: 0 }
    }

    #[inline]
    pub(crate) fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.mapping[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }
}

impl Deref for WitnessPart {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.mapping[..self.length]
    }
}
