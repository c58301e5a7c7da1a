//! Merkle commitments and proofs (E14 to E16).

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::IntoBytes;

use crate::{Hash, HashTag, Height, Record, Records};

/// Records per leaf in every tree except a bucket's.
pub const GROUP_SIZE: usize = 8;
/// Transaction hashes per leaf of a bucket.
pub const BUCKET_GROUP_SIZE: usize = 256;
/// Inputs per call of the multi-lane hasher: few enough that they stay in cache.
const HASH_BATCH_SIZE: usize = 64;

/// Appends `H(tag ‖ input)` to `digests` for each input. Inputs of equal length hash in parallel lanes.
pub fn hash_many(tag: HashTag, inputs: impl IntoIterator<Item: AsRef<[u8]>>, digests: &mut Vec<Hash>) {
    let mut inputs = inputs.into_iter().peekable();
    let (mut batch, mut outputs) = (Vec::with_capacity(HASH_BATCH_SIZE), [[0; 32]; HASH_BATCH_SIZE]);
    while inputs.peek().is_some() {
        batch.clear();
        batch.extend(inputs.by_ref().take(HASH_BATCH_SIZE));
        let messages: [&[u8]; HASH_BATCH_SIZE] =
            std::array::from_fn(|index| batch.get(index).map_or(&[][..], AsRef::as_ref));
        let outputs = &mut outputs[..batch.len()];
        tape_sha256::hash_many_prefixed(&[tag as u8], &messages[..batch.len()], outputs);
        digests.extend(outputs.iter().copied().map(Hash));
    }
}

pub fn hash_leaves<T: Record>(records: &[T], group_size: usize) -> Vec<Hash> {
    let mut leaves = Vec::with_capacity(records.len().div_ceil(group_size));
    hash_many(HashTag::Leaf, records.chunks(group_size).map(IntoBytes::as_bytes), &mut leaves);
    leaves
}

pub fn hash_pair(left: &Hash, right: &Hash) -> Hash {
    Hash::from_parts(HashTag::Inner, &[&left.0, &right.0])
}

pub fn build_parent_level(level: &[Hash]) -> Vec<Hash> {
    let (pairs, unpaired) = level.as_chunks::<2>();
    let mut parents = Vec::with_capacity(level.len().div_ceil(2));
    hash_many(HashTag::Inner, pairs.iter().map(IntoBytes::as_bytes), &mut parents);
    parents.extend_from_slice(unpaired);
    parents
}

/// `merkle_root` of E14.
pub fn compute_root(digests: &[Hash]) -> Hash {
    match digests {
        [] => Hash::ZERO,
        [root] => *root,
        _ => compute_root(&build_parent_level(digests)),
    }
}

/// The last step of `commit` (E15).
pub fn seal_root(tag: HashTag, record_count: u64, merkle_root: &Hash) -> Hash {
    Hash::from_parts(tag, &[&record_count.to_le_bytes(), &merkle_root.0])
}

/// `commit` of E15.
pub fn commit_records<T: Record>(tag: HashTag, records: &[T], group_size: usize) -> Hash {
    seal_root(tag, records.len() as u64, &compute_root(&hash_leaves(records, group_size)))
}

/// `window_root` of E16, from `(expiry, bucket_root)` in ascending order.
pub fn compute_window_root(buckets: impl IntoIterator<Item = (Height, Hash)>) -> Hash {
    let records: Vec<[u8; 40]> = buckets
        .into_iter()
        .map(|(expiry, root)| {
            let mut record = [0; 40];
            record[..8].copy_from_slice(&expiry.to_le_bytes());
            record[8..].copy_from_slice(&root.0);
            record
        })
        .collect();
    commit_records(HashTag::Window, &records, GROUP_SIZE)
}

/// Under rule version 1, `auxiliary_root` is the `window_root`.
pub fn compute_state_root(height: Height, accounts_root: &Hash, auxiliary_root: &Hash) -> Hash {
    Hash::from_parts(HashTag::State, &[&height.to_le_bytes(), &accounts_root.0, &auxiliary_root.0])
}

/// The `(level, index)` of each sibling on the path from a leaf to the root. Unpaired nodes have none.
pub fn list_sibling_positions(leaf_index: u64, leaf_count: u64) -> impl Iterator<Item = (usize, u64)> {
    (0..64).filter_map(move |level| {
        let sibling_index = (leaf_index >> level) ^ 1;
        (sibling_index < leaf_count.div_ceil(1 << level)).then_some((level, sibling_index))
    })
}

/// The `merkle_root` that a leaf and its siblings imply, or `None` if the index or the number of siblings is wrong.
pub fn fold_siblings(leaf: Hash, leaf_index: u64, leaf_count: u64, siblings: &[Hash]) -> Option<Hash> {
    let (mut digest, mut siblings) = (leaf, siblings.iter());
    for (_, sibling_index) in list_sibling_positions(leaf_index, leaf_count) {
        let sibling = siblings.next()?;
        digest = if sibling_index % 2 == 0 { hash_pair(sibling, &digest) } else { hash_pair(&digest, sibling) };
    }
    (leaf_index < leaf_count && siblings.next().is_none()).then_some(digest)
}

/// Folds `nodes`, which are leaves in ascending position, to the root. `get_sibling` gets a level, and the node on it
/// whose sibling is missing.
pub(crate) fn fold_nodes<T: Copy>(
    mut nodes: Vec<(u32, T)>,
    leaf_count: u32,
    mut get_sibling: impl FnMut(usize, T) -> Option<T>,
    combine_pair: impl Fn(&T, &T) -> T,
) -> Option<T> {
    if !nodes.is_sorted_by(|left, right| left.0 < right.0) || nodes.last()?.0 >= leaf_count {
        return None;
    }
    let (mut level, mut width) = (0, leaf_count);
    while width > 1 {
        let mut children = std::mem::take(&mut nodes).into_iter().peekable();
        while let Some((position, node)) = children.next() {
            let parent = if position % 2 == 1 {
                combine_pair(&get_sibling(level, node)?, &node)
            } else if position + 1 == width {
                node
            } else {
                let right = children.next_if(|(next, _)| *next == position + 1).map(|(_, right)| right);
                combine_pair(&node, &right.or_else(|| get_sibling(level, node))?)
            };
            nodes.push((position / 2, parent));
        }
        (level, width) = (level + 1, width.div_ceil(2));
    }
    Some(nodes[0].1)
}

/// Proves one record of a list committed with [`GROUP_SIZE`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RecordProof<T> {
    pub record_count: u64,
    /// All records of the leaf that holds the proved record.
    pub group: Vec<T>,
    pub siblings: Vec<Hash>,
}

impl<T: Record> RecordProof<T> {
    /// Returns the record at `index` and the commitment that the proof implies, or `None` if its shape is wrong.
    pub fn open(&self, tag: HashTag, index: u64) -> Option<(T, Hash)> {
        let group_size = GROUP_SIZE as u64;
        let leaf_index = index / group_size;
        if index >= self.record_count
            || self.group.len() as u64 != group_size.min(self.record_count - leaf_index * group_size)
        {
            return None;
        }
        let leaf = Hash::from_parts(HashTag::Leaf, &[self.group.as_bytes()]);
        let root = fold_siblings(leaf, leaf_index, self.record_count.div_ceil(group_size), &self.siblings)?;
        Some((self.group[(index % group_size) as usize], seal_root(tag, self.record_count, &root)))
    }
}

impl<T: Record> BorshSerialize for RecordProof<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.record_count, self.group.as_bytes(), &self.siblings).serialize(writer)
    }
}

impl<T: Record> BorshDeserialize for RecordProof<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (record_count, group, siblings): (_, Records<T>, _) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { record_count, group: group.to_vec(), siblings })
    }
}

/// Every level of a list's tree, for serving many proofs.
pub struct RecordTree {
    levels: Vec<Vec<Hash>>,
}

impl RecordTree {
    pub fn new<T: Record>(records: &[T]) -> Self {
        Self::from_leaves(hash_leaves(records, GROUP_SIZE))
    }

    pub fn from_leaves(leaves: Vec<Hash>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(build_parent_level(level));
        }
        Self { levels }
    }

    pub fn list_siblings(&self, leaf_index: usize) -> Vec<Hash> {
        list_sibling_positions(leaf_index as u64, self.levels[0].len() as u64)
            .map(|(level, sibling_index)| self.levels[level][sibling_index as usize])
            .collect()
    }

    /// The siblings that [`fold_nodes`] requests for the leaves at `leaf_indexes`, which ascend.
    pub(crate) fn list_shared_siblings(&self, leaf_indexes: impl IntoIterator<Item = u32>) -> Vec<Hash> {
        let mut siblings = Vec::new();
        let copy_sibling = |level: usize, leaf_index: u32| {
            siblings.push(self.levels[level][(leaf_index as usize >> level) ^ 1]);
            Some(leaf_index)
        };
        let leaves = leaf_indexes.into_iter().map(|index| (index, index)).collect();
        fold_nodes(leaves, self.levels[0].len() as u32, copy_sibling, |left, _| *left);
        siblings
    }

    /// `records` must be the list that the tree was built from.
    pub fn build_proof<T: Record>(&self, records: &[T], index: usize) -> Option<RecordProof<T>> {
        records.get(index)?;
        let leaf_index = index / GROUP_SIZE;
        let siblings = self.list_siblings(leaf_index);
        let group = records.chunks(GROUP_SIZE).nth(leaf_index)?.to_vec();
        Some(RecordProof { record_count: records.len() as u64, group, siblings })
    }
}
