//! The layout of a branch's proof (X15), and the branch roots that proofs give.
//!
//! A branch's nodes are numbered in binary heap order: 1 is the root, and 8 to 15 are the leaves. The proof of the last
//! branch always selects its last leaf, so it is a prefix of a complete branch's: a node exists if it starts within it.

use crate::hashing::BATCH_SIZE;
use crate::memory::prefetch_value;
use crate::merkle::{RECORDS_PER_LEAF, create_leaf_hasher, create_node_hasher};
use crate::records::{ACCOUNTS_PER_BRANCH, Account, Digest};

const LEAVES_PER_BRANCH: usize = ACCOUNTS_PER_BRANCH / RECORDS_PER_LEAF;
const NODES_PER_BRANCH: usize = 2 * LEAVES_PER_BRANCH;
const LEAF_BYTES: usize = RECORDS_PER_LEAF * size_of::<Account>();

/// The proof of a complete branch, for one leaf mask.
#[derive(Clone, Copy)]
struct Layout {
    /// Where each node's encoding starts.
    offsets: [u16; NODES_PER_BRANCH],
    /// One bit per node that covers a selected leaf.
    computed_nodes: u16,
    /// One bit per node whose digest is in the proof.
    given_nodes: u16,
    length: u16,
}

static LAYOUTS: [Layout; 256] = {
    let mut layouts = [Layout { offsets: [0; NODES_PER_BRANCH], computed_nodes: 0, given_nodes: 0, length: 0 }; 256];
    let mut leaf_mask = 0;
    while leaf_mask < layouts.len() {
        layouts[leaf_mask].append_node(leaf_mask, 0, LEAVES_PER_BRANCH);
        leaf_mask += 1;
    }
    layouts
};

impl Layout {
    /// `encode(first_leaf, leaf_count)` of X15.
    const fn append_node(&mut self, leaf_mask: usize, first_leaf: usize, leaf_count: usize) {
        let node = (LEAVES_PER_BRANCH + first_leaf) / leaf_count;
        self.offsets[node] = self.length;
        if (leaf_mask >> first_leaf).trailing_zeros() as usize >= leaf_count {
            self.given_nodes |= 1 << node;
            self.length += size_of::<Digest>() as u16;
            return;
        }
        self.computed_nodes |= 1 << node;
        if leaf_count == 1 {
            self.length += LEAF_BYTES as u16;
        } else {
            self.append_node(leaf_mask, first_leaf, leaf_count / 2);
            self.append_node(leaf_mask, first_leaf + leaf_count / 2, leaf_count / 2);
        }
    }
}

/// An entry of a witness, with the location of its proof.
#[derive(Clone, Copy)]
pub struct Proof {
    /// One bit per account of the branch that the block has modified.
    pub dirty_accounts: u64,
    pub branch_index: u32,
    pub offset: u32,
    pub leaf_mask: u8,
}

impl Proof {
    #[inline]
    fn get_layout(&self) -> &'static Layout {
        &LAYOUTS[usize::from(self.leaf_mask)]
    }

    /// Returns the end offset that the proof has if the branch is complete.
    #[inline]
    pub fn get_end_offset(&self) -> usize {
        self.offset as usize + usize::from(self.get_layout().length)
    }

    /// `index` counts from the branch's first account, and is in a selected leaf.
    #[inline]
    pub fn get_account_offset(&self, index: usize) -> usize {
        let leaf_offset = self.get_layout().offsets[LEAVES_PER_BRANCH + index / RECORDS_PER_LEAF];
        self.offset as usize + usize::from(leaf_offset) + index % RECORDS_PER_LEAF * size_of::<Account>()
    }
}

/// Yields the indexes of the set bits, ascending.
#[inline]
pub fn list_set_bits(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(index)
    })
}

/// Returns the root of each of `proofs`. `bytes` starts at offset `start_offset`, and ends with the witness or earlier.
///
/// All proofs are hashed together, one level at a time, which fills the batches.
pub fn compute_branch_roots(proofs: &[Proof], bytes: &[u8], start_offset: usize) -> Vec<Digest> {
    // A node's index is its number, plus `NODES_PER_BRANCH` for each earlier proof.
    let get_encoding = |index: usize| {
        let proof = &proofs[index / NODES_PER_BRANCH];
        let offset = proof.offset as usize + usize::from(proof.get_layout().offsets[index % NODES_PER_BRANCH]);
        bytes.get(offset - start_offset..).unwrap_or_default()
    };
    let list_nodes = |indexes: &mut Vec<usize>, select_nodes: &dyn Fn(&Layout) -> u16| {
        indexes.clear();
        for (proof_index, proof) in proofs.iter().enumerate() {
            for node in list_set_bits(select_nodes(proof.get_layout()).into()) {
                indexes.push(proof_index * NODES_PER_BRANCH + node);
            }
        }
    };
    let get_leaf = |&index: &usize| {
        let encoding = get_encoding(index);
        &encoding[..encoding.len().min(LEAF_BYTES)]
    };
    let mut nodes = vec![Digest::default(); proofs.len() * NODES_PER_BRANCH];
    let mut indexes = Vec::with_capacity(4 * proofs.len());

    list_nodes(&mut indexes, &|layout| layout.computed_nodes & 0xFF00);
    let mut leaf_hasher = create_leaf_hasher::<u8, LEAF_BYTES>();
    for (batch_index, batch) in indexes.chunks(BATCH_SIZE).enumerate() {
        indexes.iter().skip((batch_index + 1) * BATCH_SIZE).take(BATCH_SIZE).map(get_leaf).for_each(prefetch_value);
        for (&index, digest) in batch.iter().zip(&leaf_hasher.hash_groups(batch.iter().map(get_leaf))) {
            nodes[index] = *digest;
        }
    }
    list_nodes(&mut indexes, &|layout| layout.given_nodes);
    for &index in &indexes {
        if let Some(digest) = get_encoding(index).first_chunk() {
            nodes[index] = *digest;
        }
    }
    let mut node_hasher = create_node_hasher();
    for level_mask in [0xF0, 0x0C, 0x02] {
        list_nodes(&mut indexes, &|layout| layout.computed_nodes & level_mask);
        for batch in indexes.chunks(BATCH_SIZE) {
            let digests = node_hasher.hash_groups(batch.iter().map(|&index| {
                let left_index = index + index % NODES_PER_BRANCH;
                let is_last_proof = index / NODES_PER_BRANCH + 1 == proofs.len();
                &nodes[left_index..][..if is_last_proof && get_encoding(left_index + 1).is_empty() { 1 } else { 2 }]
            }));
            batch.iter().zip(&digests).for_each(|(&index, digest)| nodes[index] = *digest);
        }
    }
    nodes.chunks(NODES_PER_BRANCH).map(|nodes| nodes[1]).collect()
}
