//! The commitment of E14 and E15 as one array of digests per level, updated in place along dirty paths.

use std::marker::PhantomData;
use std::sync::{Mutex, MutexGuard, PoisonError};

use zerocopy::IntoBytes;
use zerocopy::little_endian::U32;

use crate::array::{Array, PREFETCH_DISTANCE, prefetch_element, prefetch_slice};
use crate::hashing::{LANE_COUNT, Tag, hash_parts, hash_payloads};
use crate::layout::{Digest, Record, define_records};
use crate::parallel::join_tasks;

/// A subtree with more dirty leaves is split into two tasks.
const MAX_LEAVES_PER_TASK: usize = 1024;

define_records! {
    struct UndoEntry {
        level: u8,
        index: U32,
        digest: Digest,
    }
}

/// The digests that one update overwrote. A task takes a segment for exclusive use, appends to it and returns it,
/// so there is at most one segment per thread. An update writes a node once, so entry order is irrelevant.
#[derive(Default)]
pub struct UndoLog {
    segments: Mutex<Vec<Array<UndoEntry>>>,
}

impl UndoLog {
    fn lock_segments(&self) -> MutexGuard<'_, Vec<Array<UndoEntry>>> {
        self.segments.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn clear_entries(&mut self) {
        self.lock_segments().iter_mut().for_each(|segment| segment.set_len(0));
    }
}

/// A Merkle tree over records of type `T`, with `GROUP_SIZE` records per leaf.
pub struct MerkleTree<T, const GROUP_SIZE: usize> {
    tag: Tag,
    record_count: usize,
    /// Leaves first. The last level holds only the root.
    levels: Vec<Array<Digest>>,
    record: PhantomData<T>,
}

impl<T: Record, const GROUP_SIZE: usize> MerkleTree<T, GROUP_SIZE> {
    pub fn new(tag: Tag) -> Self {
        Self { tag, record_count: 0, levels: Vec::new(), record: PhantomData }
    }

    /// Returns `commit(tag, records, GROUP_SIZE)` (E15) for the records of the last update.
    pub fn compute_commitment(&self) -> Digest {
        let root = self.levels.last().map_or([0; 32], |level| level[0]);
        hash_parts(self.tag, [&(self.record_count as u64).to_le_bytes()[..], &root])
    }

    /// Rehashes the leaves of `records[first_index..]` and returns the commitment.
    pub fn update_suffix(&mut self, records: &[T], first_index: usize) -> Digest {
        let leaves = first_index / GROUP_SIZE..records.len().div_ceil(GROUP_SIZE);
        self.update_leaves(records, &leaves.map(|leaf| leaf as u32).collect::<Vec<_>>(), None);
        self.compute_commitment()
    }

    /// Rehashes the leaves of the records at `indexes`, which ascend and include every appended record.
    pub fn update_records(&mut self, records: &[T], indexes: impl Iterator<Item = u32>, undo_log: Option<&UndoLog>) {
        let mut leaves: Vec<u32> = indexes.map(|index| index / GROUP_SIZE as u32).collect();
        leaves.dedup();
        self.update_leaves(records, &leaves, undo_log);
    }

    /// Reverts the update that filled `undo_log`. `record_count` is the count before that update.
    pub fn revert_update(&mut self, undo_log: &UndoLog, record_count: usize) {
        let mut levels: Vec<&mut [Digest]> = self.levels.iter_mut().map(|level| &mut level[..]).collect();
        for segment in undo_log.lock_segments().iter() {
            let entries = &segment[..];
            for (position, entry) in entries.iter().enumerate() {
                if let Some(next) = entries.get(position + PREFETCH_DISTANCE) {
                    prefetch_element(levels[usize::from(next.level)], next.index.get() as usize);
                }
                levels[usize::from(entry.level)][entry.index.get() as usize] = entry.digest;
            }
        }
        self.resize_levels(record_count);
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

    fn update_leaves(&mut self, records: &[T], leaves: &[u32], undo_log: Option<&UndoLog>) {
        self.resize_levels(records.len());
        let levels = self.levels.iter_mut().map(|level| &mut level[..]).collect();
        let group_bytes = GROUP_SIZE * size_of::<T>();
        Subtree { levels, first_leaf: 0, records: records.as_bytes(), group_bytes, undo_log }.update_paths(leaves);
    }
}

/// Exclusive access to the nodes below one node of a tree.
struct Subtree<'a> {
    levels: Vec<&'a mut [Digest]>,
    first_leaf: usize,
    /// The records of the whole tree.
    records: &'a [u8],
    group_bytes: usize,
    undo_log: Option<&'a UndoLog>,
}

impl Subtree<'_> {
    /// Rehashes `leaves` (ascending indexes in the whole tree) and their ancestors within the subtree.
    fn update_paths(&mut self, leaves: &[u32]) {
        if leaves.is_empty() {
            return;
        }
        let top_level = self.levels.len() - 1;
        let (first_level, mut indexes) = if leaves.len() > MAX_LEAVES_PER_TASK {
            let (mut left, mut right) = self.split_children();
            let (left_leaves, right_leaves) =
                leaves.split_at(leaves.partition_point(|&leaf| (leaf as usize) < right.first_leaf));
            join_tasks(|| left.update_paths(left_leaves), || right.update_paths(right_leaves));
            (top_level, vec![0])
        } else {
            (0, leaves.iter().map(|&leaf| leaf as usize - self.first_leaf).collect())
        };

        let mut segment = self.undo_log.map(|undo_log| undo_log.lock_segments().pop().unwrap_or_default());
        for level in first_level..=top_level {
            self.hash_level(level, &indexes, segment.as_mut());
            indexes.iter_mut().for_each(|index| *index >>= 1);
            indexes.dedup();
        }
        if let Some(undo_log) = self.undo_log {
            undo_log.lock_segments().extend(segment);
        }
    }

    /// Returns the subtrees of the root's two children. The right one is empty if the root has one child.
    fn split_children(&mut self) -> (Subtree<'_>, Subtree<'_>) {
        let Self { first_leaf, records, group_bytes, undo_log, .. } = *self;
        let top_level = self.levels.len() - 1;
        let left_leaf_count = 1 << (top_level - 1);
        let (left_levels, right_levels) = self.levels[..top_level]
            .iter_mut()
            .enumerate()
            .map(|(level, digests)| digests.split_at_mut(digests.len().min(left_leaf_count >> level)))
            .unzip();
        (
            Subtree { levels: left_levels, first_leaf, records, group_bytes, undo_log },
            Subtree { levels: right_levels, first_leaf: first_leaf + left_leaf_count, records, group_bytes, undo_log },
        )
    }

    /// Recomputes the nodes at `indexes` (ascending, relative to the subtree) of `level`.
    fn hash_level(&mut self, level: usize, indexes: &[usize], segment: Option<&mut Array<UndoEntry>>) {
        let (lower_levels, upper_levels) = self.levels.split_at_mut(level);
        let nodes = &mut *upper_levels[0];
        let (tag, source, stride) = match lower_levels.last() {
            Some(children) => (Tag::Node, children.as_bytes(), 2 * size_of::<Digest>()),
            None => (Tag::Leaf, &self.records[self.first_leaf * self.group_bytes..], self.group_bytes),
        };
        let get_payload = |index: usize| &source[index * stride..source.len().min((index + 1) * stride)];

        let first_node = self.first_leaf >> level;
        let mut undo_entries = segment.map(|segment| {
            let entry_count = segment.len();
            segment.set_len(entry_count + indexes.len());
            segment[entry_count..].iter_mut()
        });
        let mut store_node = |nodes: &mut [Digest], index: usize, digest: Digest| {
            if let Some(entry) = undo_entries.as_mut().and_then(Iterator::next) {
                let tree_index = U32::new((first_node + index) as u32);
                *entry = UndoEntry { level: level as u8, index: tree_index, digest: nodes[index] };
            }
            nodes[index] = digest;
        };

        // E14: a last digest without a partner moves up unchanged.
        let mut indexes = indexes;
        if level > 0
            && let Some((&last_index, other_indexes)) = indexes.split_last()
            && let Ok(only_child) = Digest::try_from(get_payload(last_index))
        {
            store_node(nodes, last_index, only_child);
            indexes = other_indexes;
        }

        let mut digests = [Digest::default(); LANE_COUNT];
        let mut next_indexes = indexes.iter().skip(LANE_COUNT);
        for batch in indexes.chunks(LANE_COUNT) {
            batch.iter().for_each(|&index| prefetch_element(nodes, index));
            // Above the leaves, the previous level has just written one child, which shares the other's cache line.
            if level == 0 {
                next_indexes.by_ref().take(LANE_COUNT).for_each(|&index| prefetch_slice(get_payload(index)));
            }
            hash_payloads(&[tag as u8], &mut digests[..batch.len()], |lane| get_payload(batch[lane]));
            for (&index, digest) in batch.iter().zip(&digests) {
                store_node(nodes, index, *digest);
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
