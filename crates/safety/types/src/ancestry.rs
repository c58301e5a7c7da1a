//! The accumulator of a block's ancestors, and the proof that links two blocks (`spec/ancestry.md`).

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::merkle::hash_pair;
use crate::{BlockId, ChainTip, Hash, HashTag, Height, ORDER_RULE_VERSION};

/// The heights that one proof can link.
pub const MAX_PROVED_HEIGHTS: usize = 64;
/// Each proved height needs its leaf and at most one subtree for each level.
pub const MAX_PROOF_SUBTREES: usize = MAX_PROVED_HEIGHTS * 64;

/// A header's commitment to the blocks from `first_height` up to its parent (H2).
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct AncestorRoot {
    pub first_height: Height,
    pub root: Hash,
}

impl BlockId {
    /// H1.
    pub fn compute_leaf(&self) -> Hash {
        Hash::from_value(HashTag::Ancestor, self)
    }
}

/// The `2^level` leaves from `first_index` on, which is a multiple of that count.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Subtree {
    pub level: u8,
    pub first_index: u64,
}

impl Subtree {
    pub fn get_end_index(self) -> u64 {
        self.first_index + (1 << self.level)
    }

    /// Whether it is aligned and lies within the first `leaf_count` leaves.
    pub fn is_within(self, leaf_count: u64) -> bool {
        self.level < 64
            && self.first_index.trailing_zeros() >= self.level.into()
            && leaf_count.checked_sub(self.first_index).is_some_and(|count| count >> self.level > 0)
    }

    /// `None` for a leaf.
    pub fn split_children(self) -> Option<[Self; 2]> {
        let left = Self { level: self.level.checked_sub(1)?, ..self };
        Some([left, Self { first_index: left.get_end_index(), ..left }])
    }

    /// The fewest subtrees that cover the first `leaf_count` leaves, such that each of `leaf_indexes` is one by itself.
    pub fn list_partition(leaf_count: u64, leaf_indexes: &BTreeSet<u64>) -> Vec<Self> {
        let (mut subtrees, mut first_index) = (Vec::new(), 0);
        while first_index < leaf_count {
            let end_index = leaf_indexes.range(first_index..leaf_count).next().map_or(leaf_count, |index| *index);
            let level = (end_index - first_index).max(1).ilog2().min(first_index.trailing_zeros()) as u8;
            subtrees.push(Self { level, first_index });
            first_index += 1 << level;
        }
        subtrees
    }
}

/// The roots of the largest complete subtrees, which suffice to append a leaf and to compute the root.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Accumulator {
    first_height: Height,
    leaf_count: u64,
    /// One for each set bit of `leaf_count`, the highest first.
    peaks: Vec<Hash>,
}

impl Accumulator {
    pub fn new(first_height: Height) -> Self {
        Self { first_height, leaf_count: 0, peaks: Vec::new() }
    }

    pub fn get_first_height(&self) -> Height {
        self.first_height
    }

    pub fn get_leaf_count(&self) -> u64 {
        self.leaf_count
    }

    pub fn list_peaks(&self) -> impl Iterator<Item = (Subtree, Hash)> {
        Subtree::list_partition(self.leaf_count, &BTreeSet::new()).into_iter().zip(self.peaks.iter().copied())
    }

    /// Returns the roots of the subtrees that `leaf` completes, by level, starting with `leaf`.
    pub fn append_leaf(&mut self, leaf: Hash) -> Vec<Hash> {
        let mut roots = Vec::new();
        self.append_subtree(0, leaf, |root| roots.push(root)).expect("a chain has fewer than 2^64 blocks");
        roots
    }

    /// `None` if the subtree is not aligned.
    fn append_subtree(&mut self, level: u8, mut root: Hash, mut visit_root: impl FnMut(Hash)) -> Option<()> {
        Subtree { level, first_index: self.leaf_count }.is_within(u64::MAX).then_some(())?;
        visit_root(root);
        for _ in 0..(self.leaf_count >> level).trailing_ones() {
            root = hash_pair(&self.peaks.pop().expect("each set bit has a peak"), &root);
            visit_root(root);
        }
        self.peaks.push(root);
        self.leaf_count += 1 << level;
        Some(())
    }

    /// The root is `merkle_root` (E14) of the leaves.
    pub fn compute_root(&self) -> AncestorRoot {
        let root = self.peaks.iter().copied().rev().reduce(|right, left| hash_pair(&left, &right));
        AncestorRoot { first_height: self.first_height, root: root.unwrap_or(Hash::ZERO) }
    }
}

impl BorshSerialize for Accumulator {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh::to_writer(&mut *writer, &(self.first_height, self.leaf_count))?;
        self.peaks.iter().try_for_each(|peak| borsh::to_writer(&mut *writer, peak))
    }
}

impl BorshDeserialize for Accumulator {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (first_height, leaf_count): (Height, u64) = BorshDeserialize::deserialize_reader(reader)?;
        let peaks = (0..leaf_count.count_ones()).map(|_| Hash::deserialize_reader(reader));
        Ok(Self { first_height, leaf_count, peaks: peaks.collect::<io::Result<_>>()? })
    }
}

impl ChainTip {
    /// The accumulator of the next header, which includes this block. `None` before rule version 4.
    pub fn build_accumulator(&self) -> Option<Accumulator> {
        if self.registry.membership.get_rule_version() < ORDER_RULE_VERSION {
            return None;
        }
        let mut accumulator = self.registry.progress.ancestors.clone().unwrap_or_else(|| Accumulator::new(self.height));
        accumulator.append_leaf(BlockId::from(self).compute_leaf());
        Some(accumulator)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct SubtreeRoot {
    pub level: u8,
    pub root: Hash,
}

/// Consecutive subtrees from the first leaf on. It links each of its leaves to each higher header at which a subtree
/// ends, so it stays useful if the verifier's head has advanced since its request (H3).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct AncestryProof {
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, MAX_PROOF_SUBTREES>")]
    pub subtrees: Vec<SubtreeRoot>,
}

impl AncestryProof {
    /// The leaves that it proves to the header at `height` with `ancestors`, by ascending height. `None` if it does not
    /// lead to that root.
    pub fn verify_leaves(&self, height: Height, ancestors: &AncestorRoot) -> Option<Vec<(Height, Hash)>> {
        let leaf_count = height.checked_sub(ancestors.first_height)?;
        let (mut accumulator, mut leaves) = (Accumulator::new(ancestors.first_height), Vec::new());
        let mut subtrees = self.subtrees.iter();
        while accumulator.leaf_count < leaf_count {
            let &SubtreeRoot { level, root } = subtrees.next()?;
            if level == 0 {
                leaves.push((ancestors.first_height + accumulator.leaf_count, root));
            }
            accumulator.append_subtree(level, root, drop)?;
        }
        (accumulator.leaf_count == leaf_count && accumulator.compute_root() == *ancestors).then_some(leaves)
    }

    /// The proved leaf of `leaf_height`. See [`Self::verify_leaves`].
    pub fn verify_leaf(&self, leaf_height: Height, height: Height, ancestors: &AncestorRoot) -> Option<Hash> {
        let mut leaves = self.verify_leaves(height, ancestors)?.into_iter();
        leaves.find(|(proved_height, _)| *proved_height == leaf_height).map(|(_, leaf)| leaf)
    }
}
