//! Every node of the accumulator, in post-order, so that a commit appends and a subtree is contiguous (H5).
//!
//! The file has no checksums and is never trusted: all that is read is verified against the tip's accumulator.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use qledger_types::{Accumulator, AncestryProof, BlockId, ChainTip, Hash, Subtree, SubtreeRoot};
use zerocopy::IntoBytes;

use crate::error::{IoContext, Result};

const ANCESTOR_FILE: &str = "ancestors.log";

pub struct AncestorFile {
    path: PathBuf,
    file: File,
}

/// The offset of the root of `subtree`.
fn compute_offset(subtree: Subtree) -> u64 {
    let last_index = subtree.get_end_index() - 1;
    (2 * last_index - u64::from(last_index.count_ones()) + u64::from(subtree.level)) * size_of::<Hash>() as u64
}

/// The nodes of the subtree with `leaves`, in post-order.
pub fn build_nodes(leaves: &[Hash]) -> Vec<Hash> {
    let mut accumulator = Accumulator::new(0);
    leaves.iter().flat_map(|leaf| accumulator.append_leaf(*leaf)).collect()
}

/// The inverse of [`build_nodes`].
pub fn select_leaves(nodes: &[Hash]) -> Vec<Hash> {
    (0..nodes.len().div_ceil(2)).map(|index| nodes[2 * index - index.count_ones() as usize]).collect()
}

impl AncestorFile {
    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(ANCESTOR_FILE);
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        Ok(Self { file: file.map_write_error(&path)?, path })
    }

    pub fn sync_file(&self) -> Result<()> {
        self.file.sync_data().map_write_error(&self.path)
    }

    /// Writes `nodes` from the position of the root of `first` on.
    pub fn write_nodes(&self, first: Subtree, nodes: &[Hash]) -> Result<()> {
        self.file.write_all_at(nodes.as_bytes(), compute_offset(first)).map_write_error(&self.path)
    }

    /// Missing and unreadable nodes are zero, which fails verification like any other damage.
    pub fn read_nodes(&self, first: Subtree, node_count: usize) -> Vec<Hash> {
        let mut nodes = vec![Hash::ZERO; node_count];
        _ = self.file.read_exact_at(nodes.as_mut_bytes(), compute_offset(first));
        nodes
    }

    pub fn read_root(&self, subtree: Subtree) -> Hash {
        self.read_nodes(subtree, 1)[0]
    }

    /// Stores the leaf of `tip` and the subtrees that it completes. It is not synced, because the block log has it too.
    pub fn append_tip(&self, tip: &ChainTip) -> Result<()> {
        let Some(accumulator) = tip.build_accumulator() else { return Ok(()) };
        let mut ancestors = tip.registry.progress.ancestors.clone().unwrap_or_else(|| Accumulator::new(tip.height));
        let leaf = Subtree { level: 0, first_index: accumulator.get_leaf_count() - 1 };
        self.write_nodes(leaf, &ancestors.append_leaf(BlockId::from(tip).compute_leaf()))
    }

    /// Stores all that `tip` determines, which suffices to link it to every later block.
    pub fn insert_tip(&self, tip: &ChainTip) -> Result<()> {
        let mut peaks = tip.registry.progress.ancestors.iter().flat_map(Accumulator::list_peaks);
        peaks.try_for_each(|(subtree, root)| self.write_nodes(subtree, &[root]))?;
        self.append_tip(tip)
    }

    /// `None` if a node that the proof needs is missing or damaged.
    pub fn build_proof(&self, accumulator: &Accumulator, leaf_indexes: &BTreeSet<u64>) -> Option<AncestryProof> {
        let partition = Subtree::list_partition(accumulator.get_leaf_count(), leaf_indexes).into_iter();
        let subtrees = partition.map(|subtree| SubtreeRoot { level: subtree.level, root: self.read_root(subtree) });
        let proof = AncestryProof { subtrees: subtrees.collect() };
        let height = accumulator.get_first_height() + accumulator.get_leaf_count();
        proof.verify_leaves(height, &accumulator.compute_root()).map(|_| proof)
    }
}
