//! Proves that orders have no receipt and never will, from the keys that one block sealed (O6).

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zerocopy::IntoBytes;

use crate::merkle::{self, RecordTree};
use crate::window::hash_write_set;
use crate::{Hash, HashTag, MAX_BLOCK_SEALED_KEYS, SEALED_GROUP_SIZE, Seal, WindowKey};

const MAX_LEAVES: usize = MAX_BLOCK_SEALED_KEYS / SEALED_GROUP_SIZE;

/// One leaf of `sealed_root`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct SealedLeaf {
    pub index: u32,
    /// 16 keys, or fewer in the last leaf.
    pub keys: Vec<WindowKey>,
}

/// Its verifier needs the certified `write_set_digest` of the block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct AbsenceProof {
    pub seal_start: WindowKey,
    pub seal_end: WindowKey,
    pub changes_digest: Hash,
    pub sealed_count: u32,
    /// By strictly ascending index. Empty exactly if `sealed_count` is 0.
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, MAX_LEAVES>")]
    pub leaves: Vec<SealedLeaf>,
    /// The digests that the leaves do not determine, by level from the leaves up, then by position.
    pub siblings: Vec<Hash>,
}

/// The Merkle tree of a block's sealed keys, for serving many proofs.
pub struct SealTree {
    seal: Seal,
    changes_digest: Hash,
    tree: RecordTree,
}

impl SealTree {
    pub fn new(seal: Seal, changes_digest: Hash) -> Self {
        let tree = RecordTree::from_leaves(merkle::hash_leaves(&seal.keys, SEALED_GROUP_SIZE));
        Self { seal, changes_digest, tree }
    }

    pub fn get_seal(&self) -> &Seal {
        &self.seal
    }

    /// Whether the block proves that `key` has no receipt.
    pub fn is_absent(&self, key: &WindowKey) -> bool {
        self.seal.covers_key(key) && self.seal.keys.binary_search(key).is_err()
    }

    /// One proof for each of `keys` that [`Self::is_absent`], in any order. `None` if there is no such key.
    pub fn build_proof(&self, keys: impl IntoIterator<Item = WindowKey>) -> Option<AbsenceProof> {
        let sealed: &[WindowKey] = &self.seal.keys;
        let covered_keys = keys.into_iter().filter(|key| self.seal.covers_key(key));
        let mut successors = covered_keys.filter_map(|key| sealed.binary_search(&key).err()).peekable();
        successors.peek()?;
        let neighbors = successors.flat_map(|index| index.saturating_sub(1)..sealed.len().min(index + 1));
        let indexes: BTreeSet<u32> = neighbors.map(|index| (index / SEALED_GROUP_SIZE) as u32).collect();
        let build_leaf = |&index: &u32| {
            let keys = sealed.iter().skip(index as usize * SEALED_GROUP_SIZE).take(SEALED_GROUP_SIZE);
            SealedLeaf { index, keys: keys.copied().collect() }
        };
        Some(AbsenceProof {
            seal_start: self.seal.start,
            seal_end: self.seal.end,
            changes_digest: self.changes_digest,
            sealed_count: sealed.len() as u32,
            leaves: indexes.iter().map(build_leaf).collect(),
            siblings: self.tree.list_shared_siblings(indexes),
        })
    }
}

/// A proof that gave the certified `write_set_digest`.
#[derive(Debug, Clone, Copy)]
pub struct VerifiedAbsence<'a>(&'a AbsenceProof);

impl AbsenceProof {
    /// `None` unless the proof implies `write_set_digest`.
    pub fn verify(&self, write_set_digest: &Hash) -> Option<VerifiedAbsence<'_>> {
        let (key_count, group_size) = (u64::from(self.sealed_count), SEALED_GROUP_SIZE as u64);
        let hash_leaf = |SealedLeaf { index, keys }: &SealedLeaf| {
            let expected_count = key_count.checked_sub(u64::from(*index) * group_size)?.min(group_size);
            (keys.len() as u64 == expected_count).then(|| (*index, Hash::from_parts(HashTag::Leaf, &[keys.as_bytes()])))
        };
        let leaves = self.leaves.iter().map(hash_leaf).collect::<Option<Vec<_>>>()?;
        let mut siblings = self.siblings.iter().copied();
        let root = match key_count.div_ceil(group_size) as u32 {
            0 => leaves.is_empty().then_some(Hash::ZERO)?,
            leaf_count => merkle::fold_nodes(leaves, leaf_count, |_, _| siblings.next(), merkle::hash_pair)?,
        };
        let sealed_root = merkle::seal_root(HashTag::SealedKeys, key_count, &root);
        let digest = hash_write_set(&self.seal_start, &self.seal_end, &sealed_root, &self.changes_digest);
        (digest == *write_set_digest && siblings.next().is_none()).then_some(VerifiedAbsence(self))
    }
}

impl VerifiedAbsence<'_> {
    /// Whether the proof shows that `key` has no receipt. False also for a key about which it shows nothing.
    pub fn is_absent(&self, key: &WindowKey) -> bool {
        let AbsenceProof { seal_start, seal_end, sealed_count, leaves, .. } = self.0;
        let position = leaves.partition_point(|leaf| leaf.keys.last() < Some(key));
        let adjacent_index = position.checked_sub(1).map_or(0, |previous| leaves[previous].index + 1);
        let is_in_gap = match leaves.get(position) {
            None => adjacent_index == sealed_count.div_ceil(SEALED_GROUP_SIZE as u32),
            Some(leaf) => leaf.keys.binary_search(key).is_err_and(|offset| offset > 0 || leaf.index == adjacent_index),
        };
        (seal_start..seal_end).contains(&key) && is_in_gap
    }
}
