//! A list of records (the accounts, or the hold table) as a persistent Merkle tree with fan-out 8.
//!
//! A leaf holds one E15 group of records. A branch holds three levels of the binary tree of E14. The depth is
//! fixed: a branch with one child passes that child's digest up unchanged, so surplus levels need no hashing.

use crate::arena::{Arena, NULL_NODE, NodeId, WriteMode};
use crate::hashing::{Digest, LANE_COUNT, Tag, hash_batch, hash_parts};
use crate::merkle::{GROUP_SIZE, hash_commitment};
use crate::parallel::{MIN_PARALLEL_RECORDS, process_chunks};
use crate::prefetch::{prefetch_line, prefetch_value};
use crate::records::Change;
use anyhow::Result;
use arrayvec::ArrayVec;
use bytemuck::{Pod, Zeroable, cast_slice};
use std::ops::Range;

const FAN_OUT: usize = 8;
const FAN_OUT_BITS: usize = 3;
/// Level 0 holds the leaves. 8^10 leaves of 8 records cover `MAX_ACCOUNTS`.
const ROOT_LEVEL: usize = 10;
/// Lookups that descend together, so that their cache misses overlap.
const LOOKUP_BATCH: usize = 64;
const LOOKUPS_PER_TASK: usize = 512;
/// Branches that are rewritten together. They fit in the L1 cache.
const BRANCH_BATCH: usize = 2 * LANE_COUNT;
const PREFETCH_DISTANCE: usize = 8;
/// Bounds the nodes that an update reserves.
pub const CHANGES_PER_BATCH: usize = 1 << 16;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Branch {
    children: [NodeId; FAN_OUT],
    /// A binary heap without its root, which the parent stores: heap index `i` is at `digests[i - 2]`, and the
    /// digest of child `c` has heap index `FAN_OUT + c`.
    digests: [Digest; 2 * FAN_OUT - 2],
}

/// Returns the index, within `level`, of the node that contains record `id`.
fn get_position(id: u32, level: usize) -> usize {
    id as usize >> ((level + 1) * FAN_OUT_BITS)
}

/// A node that an update rewrites.
#[derive(Clone, Copy)]
struct DirtyNode {
    /// Any record below the node.
    record_id: u32,
    /// By level: the written node at its own level, and above that its ancestors before the update.
    path: [NodeId; ROOT_LEVEL + 1],
    digest: Digest,
}

/// A branch whose changed children are stored, and whose inner digests are outdated.
struct BranchUpdate<'a> {
    branch: &'a mut Branch,
    /// Bit `c` is set if child `c` changed.
    child_mask: u32,
    digest: &'a mut Digest,
}

impl BranchUpdate<'_> {
    fn get_pair(&self, heap_index: usize) -> &[Digest] {
        &self.branch.digests[2 * heap_index - 2..][..2]
    }

    fn set_digest(&mut self, heap_index: usize, digest: Digest) {
        *(if heap_index == 1 { &mut *self.digest } else { &mut self.branch.digests[heap_index - 2] }) = digest;
    }
}

/// Recomputes the ancestors of the changed children, one binary level of all `updates` at a time.
fn rehash_branches(updates: &mut [BranchUpdate], level_writer: &mut LevelWriter<Branch>) {
    for height in 1..=FAN_OUT_BITS {
        let mut jobs = ArrayVec::<(usize, usize), { BRANCH_BATCH * FAN_OUT / 2 }>::new();
        for (update_index, update) in updates.iter_mut().enumerate() {
            let mut child_mask = update.child_mask;
            while child_mask != 0 {
                let position = child_mask.trailing_zeros() as usize >> height;
                child_mask &= u32::MAX << ((position + 1) << height);
                let heap_index = (FAN_OUT >> height) + position;
                if update.branch.children[(2 * position + 1) << (height - 1)] == NULL_NODE {
                    update.set_digest(heap_index, update.get_pair(heap_index)[0]);
                } else {
                    jobs.push((update_index, heap_index));
                }
            }
        }
        let mut digests = [[0; 32]; LANE_COUNT];
        for jobs in jobs.chunks(LANE_COUNT) {
            let mut pairs: [&[u8]; LANE_COUNT] = [&[]; LANE_COUNT];
            for (pair, &(update_index, heap_index)) in pairs.iter_mut().zip(jobs) {
                *pair = updates[update_index].get_pair(heap_index).as_flattened();
            }
            level_writer.prefetch_nodes(jobs.len().div_ceil(FAN_OUT_BITS), BRANCH_BATCH);
            hash_batch(Tag::Pair, &pairs[..jobs.len()], &mut digests);
            for (&(update_index, heap_index), digest) in jobs.iter().zip(&digests) {
                updates[update_index].set_digest(heap_index, *digest);
            }
        }
    }
}

/// An immutable snapshot of the list. Versions share every node that they have in common.
#[derive(Clone, Copy, Default)]
pub struct Version {
    root: NodeId,
    merkle_root: Digest,
    pub record_count: u32,
}

impl Version {
    pub fn compute_commitment(&self, tag: Tag) -> Digest {
        hash_commitment(tag, self.record_count as usize, &self.merkle_root)
    }
}

pub struct RecordTree<T> {
    leaves: Arena<[T; GROUP_SIZE]>,
    branches: Arena<Branch>,
}

impl<T: Pod + Send + Sync> RecordTree<T> {
    pub fn new() -> Result<Self> {
        Ok(Self { leaves: Arena::new()?, branches: Arena::new()? })
    }

    #[inline]
    fn find_child(&self, parent: NodeId, id: u32, child_level: usize) -> NodeId {
        self.branches.get_node(parent).children[get_position(id, child_level) % FAN_OUT]
    }

    /// Returns the path to the lowest branch that contains both ids, and that branch's level.
    fn find_common_path(&self, version: Version, first_id: u32, last_id: u32) -> ([NodeId; ROOT_LEVEL + 1], usize) {
        let (mut path, mut level) = ([version.root; ROOT_LEVEL + 1], ROOT_LEVEL);
        while level > 1 && get_position(first_id ^ last_id, level - 1) == 0 {
            path[level - 1] = self.find_child(path[level], first_id, level - 1);
            level -= 1;
        }
        (path, level)
    }

    /// Fills in the `record` of each of `changes`. The ids must ascend and exist in `version`.
    pub fn load_records(&self, version: Version, changes: &mut [Change<T>]) {
        process_chunks(changes, LOOKUPS_PER_TASK, changes.len() >= MIN_PARALLEL_RECORDS, |_, changes| {
            changes.chunks_mut(LOOKUP_BATCH).for_each(|batch| self.load_batch(version, batch));
        });
    }

    fn load_batch(&self, version: Version, changes: &mut [Change<T>]) {
        let (path, common_level) =
            self.find_common_path(version, changes[0].id.get(), changes[changes.len() - 1].id.get());
        let mut nodes = [path[common_level]; LOOKUP_BATCH];
        for level in (0..common_level).rev() {
            for (node, change) in nodes.iter_mut().zip(changes.iter()) {
                *node = self.find_child(*node, change.id.get(), level);
                if level == 0 {
                    prefetch_value(&self.leaves.get_node(*node)[change.id.get() as usize % GROUP_SIZE]);
                } else {
                    prefetch_line(self.branches.get_pointer(*node));
                }
            }
        }
        for (&node, change) in nodes.iter().zip(changes) {
            change.record = self.leaves.get_node(node)[change.id.get() as usize % GROUP_SIZE];
        }
    }

    /// Returns `version` with `changes` written. Their ids must ascend and leave no gap after the last record.
    pub fn write_changes(&mut self, mut version: Version, changes: &[Change<T>], mode: WriteMode) -> Result<Version> {
        assert!(changes.is_sorted_by_key(|change| change.id.get()), "the change ids do not ascend");
        for batch in changes.chunks(CHANGES_PER_BATCH) {
            version = self.write_records(
                version,
                batch.len(),
                mode,
                |index| batch[index].id.get(),
                |index| batch[index].record,
            )?;
        }
        Ok(version)
    }

    /// Returns `version` with non-empty `records` appended in place.
    pub fn append_records(&mut self, version: Version, records: &[T]) -> Result<Version> {
        let get_id = |index| version.record_count + index as u32;
        self.write_records(version, records.len(), WriteMode::InPlace, get_id, |index| records[index])
    }

    /// Splits the entries, whose ids ascend, into ranges of whole leaves. One task per range rewrites the nodes that
    /// contain no entry of another range. The few shared nodes are rewritten afterwards.
    fn write_records(
        &mut self,
        version: Version,
        entry_count: usize,
        mode: WriteMode,
        get_id: impl Fn(usize) -> u32 + Sync,
        get_record: impl Fn(usize) -> T + Sync,
    ) -> Result<Version> {
        let (first_id, last_id) = (get_id(0), get_id(entry_count - 1));
        let bound_node_count =
            |level| entry_count.min(get_position(last_id, level) - get_position(first_id, level) + 1);
        self.leaves.reserve_nodes(bound_node_count(0), mode)?;
        self.branches.reserve_nodes((1..=ROOT_LEVEL).map(bound_node_count).sum(), mode)?;
        let writer = Writer { tree: self, version, mode, record_count: version.record_count.max(last_id + 1) };

        let task_length = (entry_count / (4 * rayon::current_num_threads())).clamp(192, 1024);
        let starts_leaf = |index: usize| index == 0 || get_position(get_id(index - 1) ^ get_id(index), 0) != 0;
        let find_task_start = |task_index| (task_index * task_length..entry_count).find(|&index| starts_leaf(index));
        let mut task_outputs = vec![Vec::new(); entry_count.div_ceil(task_length)];
        process_chunks(&mut task_outputs, 1, entry_count >= MIN_PARALLEL_RECORDS, |task_index, output| {
            let [start, end] = [task_index, task_index + 1].map(|index| find_task_start(index).unwrap_or(entry_count));
            if start < end {
                let neighbor_ids = [start.checked_sub(1).map(&get_id), (end < entry_count).then(|| get_id(end))];
                output[0] =
                    writer.rewrite_subtrees(writer.rewrite_leaves(start..end, &get_id, &get_record), neighbor_ids);
            }
        });

        let mut nodes = Vec::new();
        for level in 0..=ROOT_LEVEL {
            nodes.extend(task_outputs.iter().flatten().filter(|output| output.0 == level).map(|output| output.1));
            if level < ROOT_LEVEL {
                nodes.sort_by_key(|node| node.record_id);
                nodes = writer.rewrite_branches(&nodes, level + 1);
            }
        }
        Ok(Version { root: nodes[0].path[ROOT_LEVEL], merkle_root: nodes[0].digest, record_count: writer.record_count })
    }

    /// Drops the version from before the copy-on-write updates.
    pub fn commit_version(&mut self) {
        self.leaves.commit_version();
        self.branches.commit_version();
    }

    /// Drops the version that the copy-on-write updates created.
    pub fn discard_version(&mut self) {
        self.leaves.discard_version();
        self.branches.discard_version();
    }
}

/// Yields the writable versions of one task's dirty nodes at one level.
struct LevelWriter<'a, Node> {
    arena: &'a Arena<Node>,
    sources: Vec<NodeId>,
    targets: Vec<NodeId>,
    opened_count: usize,
    prefetched_count: usize,
}

impl<'a, Node: Pod + Send + Sync> LevelWriter<'a, Node> {
    /// Records the nodes to be written in the paths of `nodes`, which must have distinct positions at `level`.
    fn new(arena: &'a Arena<Node>, nodes: &mut [DirtyNode], level: usize, mode: WriteMode) -> Self {
        let sources: Vec<_> = nodes.iter().map(|node| node.path[level]).collect();
        let targets = arena.allocate_targets(sources.iter().copied(), mode);
        nodes.iter_mut().zip(&targets).for_each(|(node, &target)| node.path[level] = target);
        let mut writer = Self { arena, sources, targets, opened_count: 0, prefetched_count: 0 };
        writer.prefetch_nodes(PREFETCH_DISTANCE, PREFETCH_DISTANCE);
        writer
    }

    /// Prefetches up to `node_count` further nodes, at most `max_distance` ahead of the opened ones.
    #[inline]
    fn prefetch_nodes(&mut self, node_count: usize, max_distance: usize) {
        let end = (self.prefetched_count + node_count).min(self.opened_count + max_distance).min(self.sources.len());
        while self.prefetched_count < end {
            prefetch_value(self.arena.get_pointer(self.sources[self.prefetched_count]));
            prefetch_value(self.arena.get_pointer(self.targets[self.prefetched_count]));
            self.prefetched_count += 1;
        }
    }

    #[inline]
    fn open_node(&mut self) -> &'a mut Node {
        let (source, target) = (self.sources[self.opened_count], self.targets[self.opened_count]);
        self.opened_count += 1;
        self.prefetch_nodes(1, PREFETCH_DISTANCE);
        // SAFETY: the target is newly allocated, or is a dirty node that only this task accesses (see `Writer`).
        // The nodes have distinct positions, so each target is returned once.
        let node = unsafe { &mut *self.arena.get_pointer(target) };
        if source != target {
            *node = *self.arena.get_node(source);
        }
        node
    }
}

/// One call of `write_records`, which borrows the tree mutably and assigns each dirty node to exactly one task. No
/// other task has an entry below that node, so none reads it either.
struct Writer<'a, T> {
    tree: &'a RecordTree<T>,
    version: Version,
    mode: WriteMode,
    /// After the update.
    record_count: u32,
}

impl<T: Pod + Send + Sync> Writer<'_, T> {
    /// Lists the leaves that contain the entries at `range`, with their paths.
    fn find_leaves(&self, range: Range<usize>, get_id: impl Fn(usize) -> u32) -> Vec<DirtyNode> {
        let (path, common_level) = self.tree.find_common_path(self.version, get_id(range.start), get_id(range.end - 1));
        let mut nodes = Vec::<DirtyNode>::with_capacity(range.len());
        for record_id in range.map(get_id) {
            if nodes.last().is_none_or(|node| get_position(node.record_id ^ record_id, 0) != 0) {
                nodes.push(DirtyNode { record_id, path, digest: [0; 32] });
            }
        }
        for level in (0..common_level).rev() {
            for node in &mut nodes {
                node.path[level] = self.tree.find_child(node.path[level + 1], node.record_id, level);
                if level > 0 {
                    prefetch_line(self.tree.branches.get_pointer(node.path[level]));
                }
            }
        }
        nodes
    }

    fn rewrite_leaves(
        &self,
        range: Range<usize>,
        get_id: impl Fn(usize) -> u32,
        get_record: impl Fn(usize) -> T,
    ) -> Vec<DirtyNode> {
        let mut nodes = self.find_leaves(range.clone(), &get_id);
        let mut index = range.start;
        let mut payloads = ArrayVec::<&[u8], LANE_COUNT>::new();
        let mut outputs = ArrayVec::<&mut Digest, LANE_COUNT>::new();
        let mut level_writer = LevelWriter::new(&self.tree.leaves, &mut nodes, 0, self.mode);
        for DirtyNode { digest, .. } in &mut nodes {
            let leaf = level_writer.open_node();
            let position = get_position(get_id(index), 0);
            while index < range.end && get_position(get_id(index), 0) == position {
                leaf[get_id(index) as usize % GROUP_SIZE] = get_record(index);
                index += 1;
            }
            let length = self.record_count as usize - position * GROUP_SIZE;
            if length < GROUP_SIZE {
                *digest = hash_parts(Tag::Leaf, &[cast_slice(&leaf[..length])]);
            } else {
                payloads.push(cast_slice(&leaf[..]));
                outputs.push(digest);
            }
            if payloads.is_full() || index == range.end {
                let mut digests = [[0; 32]; LANE_COUNT];
                hash_batch(Tag::Leaf, &payloads, &mut digests);
                payloads.clear();
                outputs.drain(..).zip(&digests).for_each(|(output, digest)| *output = *digest);
            }
        }
        drop((payloads, outputs));
        nodes
    }

    /// Rewrites the parents, at `level`, of the ascending `children`, and returns them.
    fn rewrite_branches(&self, children: &[DirtyNode], level: usize) -> Vec<DirtyNode> {
        let sibling_groups: Vec<_> =
            children.chunk_by(|left, right| get_position(left.record_id ^ right.record_id, level) == 0).collect();
        let mut parents: Vec<_> = sibling_groups.iter().map(|siblings| siblings[0]).collect();
        let mut updates = ArrayVec::<_, BRANCH_BATCH>::new();
        let mut level_writer = LevelWriter::new(&self.tree.branches, &mut parents, level, self.mode);
        for (DirtyNode { digest, .. }, siblings) in parents.iter_mut().zip(sibling_groups) {
            let branch = level_writer.open_node();
            let mut child_mask = 0;
            for sibling in siblings {
                let child = get_position(sibling.record_id, level - 1) % FAN_OUT;
                branch.children[child] = sibling.path[level - 1];
                branch.digests[FAN_OUT + child - 2] = sibling.digest;
                child_mask |= 1 << child;
            }
            updates.push(BranchUpdate { branch, child_mask, digest });
            if updates.is_full() {
                rehash_branches(&mut updates, &mut level_writer);
                updates.clear();
            }
        }
        rehash_branches(&mut updates, &mut level_writer);
        drop(updates);
        parents
    }

    /// Rewrites the ancestors of the leaves `nodes` that contain neither of `neighbor_ids`. Returns the roots of the
    /// rewritten subtrees with their levels.
    fn rewrite_subtrees(&self, mut nodes: Vec<DirtyNode>, neighbor_ids: [Option<u32>; 2]) -> Vec<(usize, DirtyNode)> {
        let mut subtree_roots = Vec::new();
        for level in 0..ROOT_LEVEL {
            let shares_parent = |node: &DirtyNode, neighbor_id: Option<u32>| {
                neighbor_id.is_some_and(|id| get_position(id ^ node.record_id, level + 1) == 0)
            };
            let start = nodes.partition_point(|node| shares_parent(node, neighbor_ids[0]));
            let end = start + nodes[start..].partition_point(|node| !shares_parent(node, neighbor_ids[1]));
            subtree_roots.extend(nodes[..start].iter().chain(&nodes[end..]).map(|&node| (level, node)));
            if start == end {
                return subtree_roots;
            }
            nodes = self.rewrite_branches(&nodes[start..end], level + 1);
        }
        vec![(ROOT_LEVEL, nodes[0])]
    }
}
