//! The commitment of E14 and E15 as one array of digests per level, updated in place along dirty paths.

use std::marker::PhantomData;
use std::ops::Range;

use zerocopy::IntoBytes;

use crate::array::{Array, prefetch_element, prefetch_slice};
use crate::hashing::{LANE_COUNT, Tag, hash_parts, hash_payloads};
use crate::layout::{Digest, Record};
use crate::parallel::map_chunks;

/// An update has this many tasks, unless they would exceed the following limits.
const TASK_COUNT: usize = 4;
const MIN_LEAVES_PER_TASK: usize = 128;
const MAX_LEAVES_PER_TASK: usize = 2048;

/// A Merkle tree over records of type `T`, with `GROUP_SIZE` records per leaf.
pub struct MerkleTree<T, const GROUP_SIZE: usize> {
    tag: Tag,
    leaf_tag: Tag,
    record_count: usize,
    /// Leaves first. The last level holds only the root.
    levels: Vec<Array<Digest>>,
    record: PhantomData<T>,
}

impl MerkleTree<Digest, 2> {
    /// Returns a tree whose records are themselves the nodes of one level.
    pub fn new_over_nodes(tag: Tag) -> Self {
        Self { leaf_tag: Tag::Node, ..Self::new(tag) }
    }
}

impl<T: Record, const GROUP_SIZE: usize> MerkleTree<T, GROUP_SIZE> {
    pub fn new(tag: Tag) -> Self {
        Self { tag, leaf_tag: Tag::Leaf, record_count: 0, levels: Vec::new(), record: PhantomData }
    }

    /// Returns `commit(tag, records, GROUP_SIZE)` (E15) for the records of the last update.
    pub fn compute_commitment(&self) -> Digest {
        self.compute_commitment_for(self.record_count)
    }

    /// Returns the commitment to the `record_count` records that are below the nodes of [`Self::new_over_nodes`].
    pub fn compute_commitment_for(&self, record_count: usize) -> Digest {
        let root = self.levels.last().map_or([0; 32], |level| level[0]);
        hash_parts(self.tag, [&(record_count as u64).to_le_bytes()[..], &root])
    }

    /// Rehashes the leaves of `records[first_index..]` and returns the commitment.
    pub fn update_suffix(&mut self, records: &[T], first_index: usize) -> Digest {
        let leaves = first_index / GROUP_SIZE..records.len().div_ceil(GROUP_SIZE);
        self.update_leaves(records, &leaves.map(|leaf| leaf as u32).collect::<Vec<_>>());
        self.compute_commitment()
    }

    /// Rehashes the leaves of the records at `indexes`, which ascend and include every appended record. They may
    /// include records that were truncated since the last update.
    pub fn update_records(&mut self, records: &[T], indexes: impl Iterator<Item = u32>) {
        let Some(last_index) = records.len().checked_sub(1) else { return self.resize_levels(0) };
        // A truncation changes the path of the last record.
        let indexes = indexes.chain((records.len() < self.record_count).then_some(u32::MAX));
        let mut leaves: Vec<u32> = indexes.map(|index| index.min(last_index as u32) / GROUP_SIZE as u32).collect();
        leaves.dedup();
        self.update_leaves(records, &leaves);
    }

    fn resize_levels(&mut self, record_count: usize) {
        let leaf_count = record_count.div_ceil(GROUP_SIZE);
        let level_count = if leaf_count == 0 { 0 } else { leaf_count.next_power_of_two().ilog2() as usize + 1 };
        self.levels.resize_with(level_count, Array::default);
        for (level, digests) in self.levels.iter_mut().enumerate() {
            digests.set_len(leaf_count.div_ceil(1 << level));
        }
        self.record_count = record_count;
    }

    /// Rehashes `leaves`, which ascend, and their ancestors. Each task takes an equal share of them.
    fn update_leaves(&mut self, records: &[T], leaves: &[u32]) {
        self.resize_levels(records.len());
        let (records, group_bytes) = (records.as_bytes(), GROUP_SIZE * size_of::<T>());
        let leaves_per_task = leaves.len().div_ceil(TASK_COUNT).next_multiple_of(LANE_COUNT);
        let shares = leaves.chunks(leaves_per_task.clamp(MIN_LEAVES_PER_TASK, MAX_LEAVES_PER_TASK));
        let boundaries = shares.clone().skip(1).map(|share| share[0] as usize);

        let mut remainder = Region::new(&mut self.levels, records, group_bytes, self.leaf_tag);
        let mut regions: Vec<_> = boundaries.clone().map(|boundary| remainder.split_front(boundary)).collect();
        regions.push(remainder);
        let mut tasks: Vec<_> = regions.into_iter().zip(shares).collect();
        map_chunks(&mut tasks, 1, |_, task| task[0].0.update_paths(task[0].1));

        // The remaining nodes have leaves on both sides of a boundary.
        if boundaries.len() > 0 {
            Region::new(&mut self.levels, records, group_bytes, self.leaf_tag).update_levels(|level, _, indexes| {
                let inner_boundaries = boundaries.clone().filter(|boundary| boundary % (1 << level) != 0);
                *indexes = inner_boundaries.map(|boundary| boundary >> level).collect();
                indexes.dedup();
            });
        }
    }
}

/// Exclusive access to the nodes whose leaves are all within one range.
struct Region<'a> {
    /// For each level, the index of the region's first node, and its nodes.
    levels: Vec<(usize, &'a mut [Digest])>,
    /// The records of the whole tree.
    records: &'a [u8],
    group_bytes: usize,
    leaf_tag: Tag,
}

impl<'a> Region<'a> {
    fn new(levels: &'a mut [Array<Digest>], records: &'a [u8], group_bytes: usize, leaf_tag: Tag) -> Self {
        Self { levels: levels.iter_mut().map(|level| (0, &mut level[..])).collect(), records, group_bytes, leaf_tag }
    }

    /// Returns the nodes that end before leaf `boundary`, and keeps those that start at or after it.
    fn split_front(&mut self, boundary: usize) -> Self {
        let levels = self.levels.iter_mut().enumerate().map(|(level, (first_index, nodes))| {
            let next_index = boundary.div_ceil(1 << level);
            let (front, back) = std::mem::take(nodes).split_at_mut(next_index - *first_index);
            let node_count = (boundary >> level).saturating_sub(*first_index);
            *nodes = back;
            (std::mem::replace(first_index, next_index), &mut front[..node_count])
        });
        Self { levels: levels.collect(), ..*self }
    }

    /// Rehashes `leaves` and their ancestors within the region.
    fn update_paths(&mut self, leaves: &[u32]) {
        self.update_levels(|level, node_indexes, indexes| {
            if level == 0 {
                indexes.extend(leaves.iter().map(|&leaf| leaf as usize));
                return;
            }
            // Branch-free deduplication: whether two dirty nodes are siblings is unpredictable.
            let (mut parent_count, mut previous_parent) = (0, usize::MAX);
            for position in 0..indexes.len() {
                let parent = indexes[position] >> 1;
                indexes[parent_count] = parent;
                parent_count += usize::from((parent != previous_parent) & node_indexes.contains(&parent));
                previous_parent = parent;
            }
            indexes.truncate(parent_count);
        });
    }

    /// For each level, `select_nodes(level, node_indexes, indexes)` replaces the ascending `indexes` of the previous
    /// level with those to rehash, which must be within the region's `node_indexes`.
    fn update_levels(&mut self, select_nodes: impl Fn(usize, Range<usize>, &mut Vec<usize>)) {
        let mut indexes = Vec::new();
        for level in 0..self.levels.len() {
            let (first_index, nodes) = &self.levels[level];
            select_nodes(level, *first_index..first_index + nodes.len(), &mut indexes);
            self.hash_level(level, &indexes);
        }
    }

    /// Recomputes the nodes at `indexes` (ascending, in the whole tree) of `level`.
    fn hash_level(&mut self, level: usize, indexes: &[usize]) {
        let (lower_levels, upper_levels) = self.levels.split_at_mut(level);
        let (first_node, nodes) = (upper_levels[0].0, &mut *upper_levels[0].1);
        let (tag, source, source_offset, stride) = match lower_levels.last() {
            Some((first_child, children)) => {
                (Tag::Node, children.as_bytes(), first_child * size_of::<Digest>(), 2 * size_of::<Digest>())
            }
            None => (self.leaf_tag, self.records, 0, self.group_bytes),
        };
        let get_payload = |index: usize| {
            let payload = &source[index * stride - source_offset..];
            &payload[..payload.len().min(stride)]
        };

        // E14: a last digest without a partner moves up unchanged.
        let mut indexes = indexes;
        if matches!(tag, Tag::Node)
            && let Some((&last_index, other_indexes)) = indexes.split_last()
            && let Ok(only_child) = Digest::try_from(get_payload(last_index))
        {
            nodes[last_index - first_node] = only_child;
            indexes = other_indexes;
        }

        let mut digests = [Digest::default(); LANE_COUNT];
        let mut next_indexes = indexes.iter().skip(LANE_COUNT);
        for batch in indexes.chunks(LANE_COUNT) {
            batch.iter().for_each(|&index| prefetch_element(nodes, index - first_node));
            // Above the leaves, the previous level has just written one child, which shares the other's cache line.
            if level == 0 {
                next_indexes.by_ref().take(LANE_COUNT).for_each(|&index| prefetch_slice(get_payload(index)));
            }
            hash_payloads(&[tag as u8], &mut digests[..batch.len()], |lane| get_payload(batch[lane]));
            for (&index, digest) in batch.iter().zip(&digests) {
                nodes[index - first_node] = *digest;
            }
        }
    }
}

/// Returns the level above `level` (E14).
pub fn compute_parent_level(level: &[Digest]) -> Vec<Digest> {
    let (pairs, unpaired) = level.as_chunks::<2>();
    let mut parents = vec![Digest::default(); pairs.len()];
    hash_payloads(&[Tag::Node as u8], &mut parents, |index| pairs[index].as_bytes());
    parents.extend(unpaired);
    parents
}

/// E14.
pub fn compute_merkle_root(mut level: Vec<Digest>) -> Digest {
    while level.len() > 1 {
        level = compute_parent_level(&level);
    }
    level.pop().unwrap_or_default()
}
