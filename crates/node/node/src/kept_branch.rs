//! Tells the blocks that a restart manifest keeps from those that it discards, at the heights of a fork (AR19).

use std::collections::BTreeMap;

use anyhow::Result;
use qledger_archive::BlockSource;
use qledger_types::{BlockId, Height, Incarnation, RestartManifest};

pub struct KeptBranch {
    pub manifest: RestartManifest,
    /// The ancestors that the store links to the manifest's base. Empty if the ledger's head is on another branch.
    ancestors: BTreeMap<Height, BlockId>,
}

/// The ancestors of `start` down to `lowest_height`, as far as the store has their children.
pub fn trace_ancestors(
    source: &mut BlockSource,
    start: BlockId,
    lowest_height: Height,
) -> Result<BTreeMap<Height, BlockId>> {
    let (mut ancestors, mut id) = (BTreeMap::new(), start);
    while id.height > lowest_height {
        let (headers, start_height) = (source.list_segment_headers(id.height)?, id.height);
        while id.height > lowest_height
            && let Some(child) = headers.iter().find(|certified| {
                certified.header.height == id.height && certified.header.compute_hash() == id.value.block_hash
            })
        {
            id = BlockId::from_parent(&child.header);
            ancestors.insert(id.height, id);
        }
        if id.height == start_height {
            break;
        }
    }
    Ok(ancestors)
}

impl KeptBranch {
    /// Follows the parent hashes from the base down to `head` or to the fork, whichever is higher.
    pub fn read(source: &mut BlockSource, manifest: RestartManifest, head: BlockId) -> Result<Self> {
        let fork_heights = manifest.common_ancestors.iter().map(|ancestor| ancestor.height);
        let lowest_height = fork_heights.min().unwrap_or(manifest.base.height).max(head.height);
        let mut ancestors = trace_ancestors(source, manifest.base, lowest_height)?;
        let id = ancestors.values().next().copied().unwrap_or(manifest.base);
        if id.height == head.height && id != head {
            ancestors.clear();
        }
        Ok(Self { manifest, ancestors })
    }

    pub fn may_exclude_block(&self, id: BlockId, incarnation: Incarnation) -> bool {
        self.manifest.discards_block(id, incarnation)
            || (self.manifest.may_discard_block(id, incarnation) && self.ancestors.get(&id.height) != Some(&id))
    }
}
