//! A Merkle tree (E14) with one mapped array per level, and the overlay that holds its uncommitted nodes.

use std::hint::select_unpredictable;

use anyhow::Result;

use crate::hashing::{HashQueue, Tag, hash_level};
use crate::mapped::{BURST_LENGTH, MappedArray, prefetch_record};
use crate::records::Digest;
use crate::workers::Workers;

/// The dirty nodes in this many levels below the root are hashed by one thread; lower ones are split into shards.
const TOP_LEVEL_COUNT: usize = 9;
const MIN_TASK_CHANGES: usize = 256;
const MAX_TASK_COUNT: usize = 64;
const BUILD_TASK_NODES: usize = 1 << 16;
/// Hashing a leaf and its ancestors takes this multiple of the time that `Workers` assumes for a record.
const RECORDS_PER_CHANGE: usize = 4;

#[derive(Clone, Copy)]
pub struct Node {
    pub index: u32,
    pub digest: Digest,
}

/// The dirty nodes of adjacent subtrees.
#[derive(Default)]
pub struct Shard {
    /// Level by level, starting with the lowest, and by ascending index within a level.
    nodes: Vec<Node>,
    /// Level `n` of the shard is `nodes[level_offsets[n]..level_offsets[n + 1]]`.
    level_offsets: Vec<usize>,
}

impl Shard {
    fn get_level(&self, level: usize) -> &[Node] {
        &self.nodes[self.level_offsets[level]..self.level_offsets[level + 1]]
    }
}

/// Reused between blocks, so that its buffers cause no page faults.
#[derive(Default)]
pub struct TreeOverlay {
    leaf_count: usize,
    /// The levels from 0 to `get_split_level(leaf_count)`.
    shards: Vec<Shard>,
    /// The levels from the split level to the root.
    top: Shard,
}

impl TreeOverlay {
    pub fn count_dirty_leaves(&self) -> usize {
        self.shards.iter().map(|shard| shard.get_level(0).len()).sum()
    }

    /// Lists their indexes in ascending order.
    pub fn list_dirty_leaves(&self) -> impl Iterator<Item = u32> {
        self.shards.iter().flat_map(|shard| shard.get_level(0)).map(|node| node.index)
    }
}

fn get_root_level(leaf_count: usize) -> usize {
    leaf_count.next_power_of_two().ilog2() as usize
}

/// Returns the level of the subtree roots at which the tree is split into shards.
fn get_split_level(leaf_count: usize) -> usize {
    get_root_level(leaf_count).saturating_sub(TOP_LEVEL_COUNT)
}

/// Splits `changes` into the runs of similar length that `build_overlay` takes for a tree of `leaf_count` leaves.
pub fn split_runs<T>(mut changes: &[T], leaf_count: usize, get_leaf_index: impl Fn(&T) -> usize) -> Vec<&[T]> {
    let run_length = changes.len().div_ceil(MAX_TASK_COUNT).max(MIN_TASK_CHANGES);
    let get_subtree = |change: &T| get_leaf_index(change) >> get_split_level(leaf_count);
    let mut runs = Vec::new();
    while !changes.is_empty() {
        let last_subtree = get_subtree(&changes[run_length.min(changes.len()) - 1]);
        let end = changes.partition_point(|change| get_subtree(change) <= last_subtree);
        runs.push(&changes[..end]);
        changes = &changes[end..];
    }
    runs
}

pub struct Tree {
    /// Level 0 holds the leaves, and the last level holds the root.
    levels: Vec<MappedArray<Digest>>,
}

impl Tree {
    pub fn from_leaves(workers: &Workers, leaves: MappedArray<Digest>) -> Result<Self> {
        let leaf_count = leaves.len();
        let mut tree = Self { levels: vec![leaves] };
        tree.resize_levels(leaf_count)?;
        for level in 1..tree.levels.len() {
            let (lower, upper) = tree.levels.split_at_mut(level);
            let children = &lower[level - 1];
            let tasks = children.chunks(2 * BUILD_TASK_NODES).zip(upper[0].chunks_mut(BUILD_TASK_NODES));
            workers.run_tasks(children.len(), tasks, |(children, parents)| {
                hash_level(children, parents);
            });
        }
        Ok(tree)
    }

    fn resize_levels(&mut self, leaf_count: usize) -> Result<()> {
        self.levels.resize_with(get_root_level(leaf_count) + 1, MappedArray::default);
        self.levels.iter_mut().enumerate().try_for_each(|(level, nodes)| nodes.resize(leaf_count.div_ceil(1 << level)))
    }

    pub fn get_leaves(&self) -> &[Digest] {
        &self.levels[0]
    }

    pub fn get_root(&self) -> Digest {
        self.levels[self.levels.len() - 1].first().copied().unwrap_or_default()
    }

    /// Fills `overlay` with the dirty nodes of a tree of `leaf_count` leaves, and returns that tree's root.
    ///
    /// `hash_leaves` appends the dirty leaves of one of `runs` by ascending index. Runs are in ascending order, do
    /// not share a subtree at the split level, and cover every leaf that the committed tree lacks.
    pub fn build_overlay<T: Sync>(
        &self,
        workers: &Workers,
        overlay: &mut TreeOverlay,
        leaf_count: usize,
        runs: &[&[T]],
        hash_leaves: impl Fn(&[T], &mut Vec<Node>) + Sync,
    ) -> Digest {
        let split_level = get_split_level(leaf_count);
        overlay.leaf_count = leaf_count;
        overlay.shards.resize_with(runs.len(), Shard::default);
        let record_count = runs.iter().map(|run| run.len() * RECORDS_PER_CHANGE).sum();
        workers.run_tasks(record_count, runs.iter().zip(&mut overlay.shards), |(run, shard)| {
            // A local copy keeps the vector lengths off cache lines that other threads write.
            let mut local_shard = std::mem::take(shard);
            local_shard.nodes.clear();
            hash_leaves(run, &mut local_shard.nodes);
            self.hash_ancestors(&mut local_shard, leaf_count, 0..split_level);
            *shard = local_shard;
        });
        overlay.top.nodes.clear();
        overlay.top.nodes.extend(overlay.shards.iter().flat_map(|shard| shard.get_level(split_level)));
        self.hash_ancestors(&mut overlay.top, leaf_count, split_level..get_root_level(leaf_count));
        overlay.top.nodes.last().map_or_else(|| self.get_root(), |root| root.digest)
    }

    /// Extends `shard`, which holds the dirty nodes of `levels.start`, with their ancestors up to `levels.end`.
    fn hash_ancestors(&self, shard: &mut Shard, leaf_count: usize, levels: std::ops::Range<usize>) {
        let Shard { nodes, level_offsets } = shard;
        level_offsets.clear();
        level_offsets.extend([0, nodes.len()]);
        let (mut position, mut prefetched_end) = (0, 0);
        let mut queue = HashQueue::new(Tag::Node);
        for level in levels {
            let [committed, committed_parents] =
                [level, level + 1].map(|level| self.levels.get(level).map_or(&[][..], |digests| digests));
            let level_length = leaf_count.div_ceil(1 << level);
            let end = nodes.len();
            while position < end {
                if position >= prefetched_end {
                    prefetched_end = end.min(position + BURST_LENGTH);
                    // The siblings of the next level arrive while this level is hashed. Siblings share a cache line.
                    let burst = &nodes[position..prefetched_end];
                    if level == 0 {
                        burst.iter().for_each(|node| prefetch_record(committed, node.index as usize));
                    }
                    burst.iter().for_each(|node| prefetch_record(committed_parents, node.index as usize / 2));
                }
                let node = nodes[position];
                // Selects instead of branches, because the side of a node and the state of its sibling are random.
                let next = nodes[..end].get(position + 1).unwrap_or(&node);
                let is_sibling_dirty = next.index == node.index ^ 1;
                let sibling_index = node.index as usize ^ 1;
                let clean_sibling = committed.get(sibling_index).unwrap_or(&node.digest);
                let sibling = select_unpredictable(is_sibling_dirty, &next.digest, clean_sibling);
                let [left, right] =
                    select_unpredictable(node.index % 2 == 0, [&node.digest, sibling], [sibling, &node.digest]);
                let children = [*left, *right];
                position += 1 + usize::from(is_sibling_dirty);
                // A node without a sibling keeps this digest (E14).
                nodes.push(Node { index: node.index / 2, digest: node.digest });
                if sibling_index < level_length {
                    queue.push_input(nodes.len() - 1, children, |parent, digest| nodes[parent].digest = digest);
                }
            }
            queue.flush_digests(|parent, digest| nodes[parent].digest = digest);
            level_offsets.push(nodes.len());
        }
    }

    pub fn merge_overlay(&mut self, workers: &Workers, overlay: &TreeOverlay) -> Result<()> {
        self.resize_levels(overlay.leaf_count)?;
        let split_level = get_split_level(overlay.leaf_count);
        workers.run_tasks(overlay.count_dirty_leaves(), self.levels.iter_mut().enumerate(), |(level, digests)| {
            match level.checked_sub(split_level) {
                Some(top_level) => write_nodes(digests, overlay.top.get_level(top_level)),
                None => overlay.shards.iter().for_each(|shard| write_nodes(digests, shard.get_level(level))),
            }
        });
        Ok(())
    }
}

fn write_nodes(digests: &mut [Digest], nodes: &[Node]) {
    for burst in nodes.chunks(BURST_LENGTH) {
        burst.iter().for_each(|node| prefetch_record(digests, node.index as usize));
        burst.iter().for_each(|node| digests[node.index as usize] = node.digest);
    }
}
