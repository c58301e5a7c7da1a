//! `commit` (E15) over a growing list, at a cost that depends only on the appended records.

use qledger_types::{Hash, HashTag, Record, merkle};
use zerocopy::IntoBytes;

#[derive(Clone)]
pub(crate) struct Accumulator<T, const GROUP_SIZE: usize> {
    /// The roots of the complete subtrees, largest first: one per set bit of `leaf_count`.
    subtree_roots: Vec<Hash>,
    leaf_count: u64,
    /// The records of the incomplete last leaf.
    tail: Vec<T>,
}

impl<T, const GROUP_SIZE: usize> Default for Accumulator<T, GROUP_SIZE> {
    fn default() -> Self {
        Self { subtree_roots: Vec::new(), leaf_count: 0, tail: Vec::new() }
    }
}

impl<T: Record, const GROUP_SIZE: usize> Accumulator<T, GROUP_SIZE> {
    /// `leaves` must start with the leaves of `records`.
    pub fn from_leaves(records: &[T], leaves: impl Iterator<Item = Hash>) -> Self {
        let (groups, tail) = records.as_chunks::<GROUP_SIZE>();
        let mut accumulator = Self { tail: tail.to_vec(), ..Self::default() };
        leaves.take(groups.len()).for_each(|leaf| accumulator.push_leaf(leaf));
        accumulator
    }

    pub fn count_records(&self) -> u64 {
        self.leaf_count * GROUP_SIZE as u64 + self.tail.len() as u64
    }

    pub fn append_records(&mut self, records: &[T]) {
        let (head, rest) = records.split_at(records.len().min(GROUP_SIZE - self.tail.len()));
        self.tail.extend_from_slice(head);
        if self.tail.len() < GROUP_SIZE {
            return;
        }
        self.push_leaf(self.hash_tail());
        let (groups, tail) = rest.as_chunks::<GROUP_SIZE>();
        merkle::hash_leaves(groups.as_flattened(), GROUP_SIZE).into_iter().for_each(|leaf| self.push_leaf(leaf));
        self.tail = tail.to_vec();
    }

    pub fn compute_commitment(&self, tag: HashTag) -> Hash {
        merkle::seal_root(tag, self.count_records(), &self.compute_root())
    }

    /// The `merkle_root` of the leaves.
    pub fn compute_root(&self) -> Hash {
        let tail_leaf = (!self.tail.is_empty()).then(|| self.hash_tail());
        let subtree_roots = self.subtree_roots.iter().copied().chain(tail_leaf);
        subtree_roots.rev().reduce(|right, left| merkle::hash_pair(&left, &right)).unwrap_or(Hash::ZERO)
    }

    fn hash_tail(&self) -> Hash {
        Hash::from_parts(HashTag::Leaf, &[self.tail.as_bytes()])
    }

    fn push_leaf(&mut self, leaf: Hash) {
        let kept_count = self.subtree_roots.len() - self.leaf_count.trailing_ones() as usize;
        let merged = self.subtree_roots.drain(kept_count..).rfold(leaf, |right, left| merkle::hash_pair(&left, &right));
        self.subtree_roots.push(merged);
        self.leaf_count += 1;
    }
}
