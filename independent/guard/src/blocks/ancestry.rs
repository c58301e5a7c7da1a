//! The ancestor accumulator (H1, H2).

use crate::crypto::{Hash, hash_parts, hash_value, tag};
use crate::formats::{Accumulator, Ancestors, BlockId};

impl Accumulator {
    pub fn append_block(&mut self, block: &BlockId) {
        let mut node = hash_value(tag::ANCESTOR_LEAF, block);
        for _ in 0..self.leaf_count.trailing_ones() {
            node = self.peaks.pop().map_or(node, |left| hash_pair(&left, &node));
        }
        self.peaks.push(node);
        self.leaf_count = self.leaf_count.wrapping_add(1);
    }

    /// A digest without a partner moves up unchanged (E14), so the root folds the peaks from the lowest.
    pub fn compute_ancestors(&self) -> Ancestors {
        let root = self.peaks.iter().rev().copied().reduce(|right, left| hash_pair(&left, &right));
        Ancestors { first_height: self.first_height, root: root.unwrap_or_default() }
    }
}

fn hash_pair(left: &Hash, right: &Hash) -> Hash {
    hash_parts(&[&[tag::MERKLE_NODE], left, right])
}
