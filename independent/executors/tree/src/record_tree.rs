//! A list of records (the accounts, or the hold table) as a persistent Merkle tree with fan-out 8.
//!
//! A leaf holds one E15 group of records. A branch holds three levels of the binary tree of E14. The depth is
//! fixed: a branch with one child passes that child's digest up unchanged, so surplus levels need no hashing.

use crate::arena::{Arena, NULL_NODE, NodeId, NodeWrite, RUN_NODES, WriteMode};
use crate::hashing::{Digest, LANE_COUNT, Tag, hash_batch_with_prefetch, hash_chunks, hash_parts};
use crate::merkle::{GROUP_SIZE, hash_commitment};
use crate::parallel::{MIN_PARALLEL_RECORDS, process_chunks};
use crate::prefetch::{prefetch_line, prefetch_value};
use crate::records::Change;
use anyhow::Result;
use arrayvec::ArrayVec;
use bytemuck::{Pod, Zeroable, cast_slice};
use rayon::prelude::*;

const FAN_OUT: usize = 8;
const FAN_OUT_BITS: usize = 3;
/// Level 0 holds the leaves. 8^10 leaves of 8 records cover `MAX_ACCOUNTS`.
const ROOT_LEVEL: usize = 10;
/// Lookups that descend together, so that their cache misses overlap.
const LOOKUP_BATCH: usize = 64;
const LOOKUPS_PER_TASK: usize = 512;
/// Branches that are rewritten together. They fit in the L1 cache.
const BRANCH_BATCH: usize = 2 * LANE_COUNT;
/// Nodes to prefetch for each SHA-256 block of a batch: 16 leaves take 7 blocks, and 16 branches at least 6.
const PREFETCHES_PER_BLOCK: usize = 3;
const MIN_PREFETCH_DISTANCE: usize = 4;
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
    digest: Digest,
}

impl BranchUpdate<'_> {
    fn get_pair(&self, heap_index: usize) -> &[Digest] {
        &self.branch.digests[2 * heap_index - 2..][..2]
    }

    fn set_digest(&mut self, heap_index: usize, digest: Digest) {
        *(if heap_index == 1 { &mut self.digest } else { &mut self.branch.digests[heap_index - 2] }) = digest;
    }
}

/// Recomputes the ancestors of the changed children, one binary level of all `updates` at a time.
fn rehash_branches(updates: &mut [BranchUpdate], level_writer: &mut LevelWriter<Branch>) {
    let mut jobs = [(0u8, 0u8); BRANCH_BATCH * FAN_OUT / 2];
    for height in 1..=FAN_OUT_BITS {
        let mut job_count = 0;
        for (update_index, update) in updates.iter_mut().enumerate() {
            let mut child_mask = update.child_mask;
            while child_mask != 0 {
                let position = child_mask.trailing_zeros() as usize >> height;
                child_mask &= u32::MAX << ((position + 1) << height);
                let heap_index = (FAN_OUT >> height) + position;
                if update.branch.children[(2 * position + 1) << (height - 1)] == NULL_NODE {
                    update.set_digest(heap_index, update.get_pair(heap_index)[0]);
                } else {
                    jobs[job_count] = (update_index as u8, heap_index as u8);
                    job_count += 1;
                }
            }
        }
        let mut digests = [[0; 32]; LANE_COUNT];
        for jobs in jobs[..job_count].chunks(LANE_COUNT) {
            let mut pairs: [&[u8]; LANE_COUNT] = [&[]; LANE_COUNT];
            for (pair, &(update_index, heap_index)) in pairs.iter_mut().zip(jobs) {
                *pair = updates[usize::from(update_index)].get_pair(heap_index.into()).as_flattened();
            }
            hash_batch_with_prefetch(Tag::Pair, &pairs[..jobs.len()], &mut digests, &mut || {
                level_writer.prefetch_nodes(PREFETCHES_PER_BLOCK)
            });
            for (&(update_index, heap_index), digest) in jobs.iter().zip(&digests) {
                updates[usize::from(update_index)].set_digest(heap_index.into(), *digest);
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
    /// Describes the accounts of a partial state, which are in no `RecordTree`.
    pub fn from_root(merkle_root: Digest, record_count: u32) -> Self {
        Self { root: NULL_NODE, merkle_root, record_count }
    }

    pub fn compute_commitment(&self, tag: Tag) -> Digest {
        hash_commitment(tag, self.record_count as usize, &self.merkle_root)
    }
}

pub struct RecordTree<T> {
    leaves: Arena<[T; GROUP_SIZE]>,
    branches: Arena<Branch>,
}

impl<T: Pod + Send + Sync> RecordTree<T> {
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

    /// Returns a new pending version: `version`, which is the newest, with `changes` written.
    pub fn push_version(&mut self, version: Version, changes: &[Change<T>]) -> Result<Version> {
        self.leaves.start_version();
        self.branches.start_version();
        self.write_changes(version, changes, WriteMode::CopyOnWrite)
    }

    /// Irreversibly writes `changes` to `version`, which is the only one.
    pub fn load_changes(&mut self, version: Version, changes: &[Change<T>]) -> Result<Version> {
        self.write_changes(version, changes, WriteMode::InPlace)
    }

    /// The ids of `changes` must ascend and leave no gap after the last record.
    fn write_changes(&mut self, mut version: Version, changes: &[Change<T>], mode: WriteMode) -> Result<Version> {
        assert!(changes.is_sorted_by_key(|change| change.id.get()), "the change ids do not ascend");
        for batch in changes.chunks(CHANGES_PER_BATCH) {
            version = self.write_batch(version, batch, mode)?;
        }
        Ok(version)
    }

    /// Builds a tree of `record_count` records. `read_records(first_id, records)` is called concurrently, and fills
    /// the leaves directly.
    pub fn build_tree(
        record_count: u32,
        read_records: impl Fn(u32, &mut [T]) -> Result<()> + Sync,
    ) -> Result<(Self, Version)> {
        const RUN_RECORDS: usize = RUN_NODES * GROUP_SIZE;
        let mut tree = Self { leaves: Arena::new()?, branches: Arena::new()? };
        let Some(last_id) = record_count.checked_sub(1) else { return Ok((tree, Version::default())) };
        let count_nodes = |level| get_position(last_id, level) + 1;
        let first_leaf = tree.leaves.allocate_runs(count_nodes(0))?;
        tree.branches.reserve_nodes((1..=ROOT_LEVEL).map(count_nodes).sum(), WriteMode::InPlace)?;
        let writer = Writer { tree: &tree, version: Version::default(), mode: WriteMode::InPlace, record_count };
        let build_run = |first_id: u32| {
            let length = RUN_RECORDS.min((record_count - first_id) as usize);
            let first_node = first_leaf + first_id / GROUP_SIZE as u32;
            // SAFETY: a run is contiguous, and only this task accesses it.
            let records = unsafe { std::slice::from_raw_parts_mut(tree.leaves.get_pointer(first_node).cast(), length) };
            read_records(first_id, records)?;
            let mut digests = vec![[0; 32]; length.div_ceil(GROUP_SIZE)];
            hash_chunks(Tag::Leaf, cast_slice(records), size_of::<[T; GROUP_SIZE]>(), &mut digests);
            let create_node = |(index, digest): (u32, _)| {
                let mut path = [NULL_NODE; ROOT_LEVEL + 1];
                path[0] = first_node + index;
                DirtyNode { record_id: first_id + index * GROUP_SIZE as u32, path, digest }
            };
            let next_id = first_id + length as u32;
            let neighbor_ids = [first_id.checked_sub(1), (next_id < record_count).then_some(next_id)];
            Ok(writer.rewrite_subtrees((0..).zip(digests).map(create_node).collect(), neighbor_ids))
        };
        // Rayon gives each thread a long range, so two threads rarely fault the same huge page.
        let first_ids = (0..record_count).into_par_iter().step_by(RUN_RECORDS);
        let version = writer.merge_subtrees(&first_ids.map(build_run).collect::<Result<Vec<_>>>()?);
        Ok((tree, version))
    }

    /// Splits the entries, whose ids ascend, into ranges of whole leaves. One task per range rewrites the nodes that
    /// contain no entry of another range. The few shared nodes are rewritten afterwards.
    fn write_batch(&mut self, version: Version, changes: &[Change<T>], mode: WriteMode) -> Result<Version> {
        let (entry_count, get_id) = (changes.len(), |index: usize| changes[index].id.get());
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
                let neighbor_ids = [start.checked_sub(1).map(get_id), (end < entry_count).then(|| get_id(end))];
                output[0] = writer.rewrite_subtrees(writer.rewrite_leaves(&changes[start..end]), neighbor_ids);
            }
        });
        Ok(writer.merge_subtrees(&task_outputs))
    }

    /// Commits the oldest pending version.
    pub fn commit_version(&mut self) {
        self.leaves.commit_version();
        self.branches.commit_version();
    }

    /// Discards the newest pending version.
    pub fn discard_version(&mut self) {
        self.leaves.discard_version();
        self.branches.discard_version();
    }
}

/// Yields the writable versions of one task's dirty nodes at one level.
struct LevelWriter<'a, Node> {
    arena: &'a Arena<Node>,
    writes: &'a [NodeWrite],
    opened_count: usize,
    prefetched_count: usize,
}

impl<'a, Node: Pod + Send + Sync> LevelWriter<'a, Node> {
    /// Allocates the targets of `writes`, whose sources must have distinct positions.
    fn new(arena: &'a Arena<Node>, writes: &'a mut [NodeWrite], mode: WriteMode) -> Self {
        arena.allocate_targets(writes, mode);
        Self { arena, writes, opened_count: 0, prefetched_count: 0 }
    }

    /// Prefetches up to `node_count` further nodes, at most one batch ahead of the opened ones.
    #[inline]
    fn prefetch_nodes(&mut self, node_count: usize) {
        let end = (self.prefetched_count + node_count).min(self.opened_count + BRANCH_BATCH).min(self.writes.len());
        for write in &self.writes[self.prefetched_count..end] {
            prefetch_value(self.arena.get_pointer(write.source));
            if write.target != write.source {
                prefetch_value(self.arena.get_pointer(write.target));
            }
        }
        self.prefetched_count = end;
    }

    /// Returns the id and the contents of the next target.
    #[inline]
    fn open_node(&mut self) -> (NodeId, &'a mut Node) {
        let NodeWrite { source, target } = self.writes[self.opened_count];
        self.opened_count += 1;
        if self.prefetched_count < self.opened_count + MIN_PREFETCH_DISTANCE {
            self.prefetch_nodes(self.opened_count + MIN_PREFETCH_DISTANCE - self.prefetched_count);
        }
        // SAFETY: the target is newly allocated, or is a dirty node that only this task accesses (see `Writer`).
        // The nodes have distinct positions, so each target is returned once.
        let node = unsafe { &mut *self.arena.get_pointer(target) };
        if source != target {
            *node = *self.arena.get_node(source);
        }
        (target, node)
    }
}

/// One call of `write_batch` or `build_tree`, which borrows the tree mutably and assigns each dirty node to exactly one task. No
/// other task has an entry below that node, so none reads it either.
struct Writer<'a, T> {
    tree: &'a RecordTree<T>,
    version: Version,
    mode: WriteMode,
    /// After the update.
    record_count: u32,
}

impl<T: Pod + Send + Sync> Writer<'_, T> {
    /// Rewrites the shared ancestors of the results of `rewrite_subtrees`.
    fn merge_subtrees(&self, task_outputs: &[Vec<(usize, DirtyNode)>]) -> Version {
        let (mut nodes, mut writes) = (Vec::new(), Vec::new());
        for level in 0..=ROOT_LEVEL {
            nodes.extend(task_outputs.iter().flatten().filter(|output| output.0 == level).map(|output| output.1));
            if level < ROOT_LEVEL {
                nodes.sort_by_key(|node| node.record_id);
                let parent_count = self.rewrite_branches(&mut nodes, level + 1, &mut writes);
                nodes.truncate(parent_count);
            }
        }
        Version { root: nodes[0].path[ROOT_LEVEL], merkle_root: nodes[0].digest, record_count: self.record_count }
    }

    /// Lists the leaves that contain `changes`, with their paths.
    fn find_leaves(&self, changes: &[Change<T>]) -> Vec<DirtyNode> {
        let (path, common_level) =
            self.tree.find_common_path(self.version, changes[0].id.get(), changes[changes.len() - 1].id.get());
        let mut nodes = Vec::<DirtyNode>::with_capacity(changes.len());
        for record_id in changes.iter().map(|change| change.id.get()) {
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

    fn rewrite_leaves(&self, changes: &[Change<T>]) -> Vec<DirtyNode> {
        let mut nodes = self.find_leaves(changes);
        let mut writes: Vec<_> =
            nodes.iter().map(|node| NodeWrite { source: node.path[0], target: NULL_NODE }).collect();
        let mut level_writer = LevelWriter::new(&self.tree.leaves, &mut writes, self.mode);
        let mut changes = changes.iter().peekable();
        for batch in nodes.chunks_mut(LANE_COUNT) {
            let (mut payloads, mut full_count): ([&[u8]; LANE_COUNT], _) = ([&[]; LANE_COUNT], 0);
            for (node, payload) in batch.iter_mut().zip(&mut payloads) {
                let (position, (target, leaf)) = (get_position(node.record_id, 0), level_writer.open_node());
                node.path[0] = target;
                while let Some(change) = changes.next_if(|change| get_position(change.id.get(), 0) == position) {
                    leaf[change.id.get() as usize % GROUP_SIZE] = change.record;
                }
                // Only the last leaf of the tree can be partial.
                let length = self.record_count as usize - position * GROUP_SIZE;
                if length < GROUP_SIZE {
                    node.digest = hash_parts(Tag::Leaf, &[cast_slice(&leaf[..length])]);
                } else {
                    *payload = cast_slice(&leaf[..]);
                    full_count += 1;
                }
            }
            let mut digests = [[0; 32]; LANE_COUNT];
            hash_batch_with_prefetch(Tag::Leaf, &payloads[..full_count], &mut digests, &mut || {
                level_writer.prefetch_nodes(PREFETCHES_PER_BLOCK)
            });
            batch.iter_mut().zip(&digests[..full_count]).for_each(|(node, digest)| node.digest = *digest);
        }
        nodes
    }

    /// Rewrites the parents, at `level`, of the ascending `nodes`. Stores them at the start of `nodes`, and returns
    /// their count. `writes` is a reusable buffer.
    fn rewrite_branches(&self, nodes: &mut [DirtyNode], level: usize, writes: &mut Vec<NodeWrite>) -> usize {
        let are_siblings =
            |left: &DirtyNode, right: &DirtyNode| get_position(left.record_id ^ right.record_id, level) == 0;
        writes.clear();
        writes.extend(
            nodes
                .chunk_by(are_siblings)
                .map(|siblings| NodeWrite { source: siblings[0].path[level], target: NULL_NODE }),
        );
        let (parent_count, mut child_index) = (writes.len(), 0);
        let mut level_writer = LevelWriter::new(&self.tree.branches, writes, self.mode);
        for start in (0..parent_count).step_by(BRANCH_BATCH) {
            let mut updates = ArrayVec::<_, BRANCH_BATCH>::new();
            for parent_index in start..parent_count.min(start + BRANCH_BATCH) {
                let (target, branch) = level_writer.open_node();
                let (first_index, mut child_mask) = (child_index, 0);
                while let Some(node) = nodes.get(child_index).filter(|node| are_siblings(node, &nodes[first_index])) {
                    let child = get_position(node.record_id, level - 1) % FAN_OUT;
                    branch.children[child] = node.path[level - 1];
                    branch.digests[FAN_OUT + child - 2] = node.digest;
                    child_mask |= 1 << child;
                    child_index += 1;
                }
                nodes[parent_index] = nodes[first_index];
                nodes[parent_index].path[level] = target;
                updates.push(BranchUpdate { branch, child_mask, digest: [0; 32] });
            }
            rehash_branches(&mut updates, &mut level_writer);
            nodes[start..].iter_mut().zip(&updates).for_each(|(parent, update)| parent.digest = update.digest);
        }
        parent_count
    }

    /// Rewrites the ancestors of `leaves` that contain neither of `neighbor_ids`. Returns the roots of the rewritten
    /// subtrees with their levels.
    fn rewrite_subtrees(&self, mut leaves: Vec<DirtyNode>, neighbor_ids: [Option<u32>; 2]) -> Vec<(usize, DirtyNode)> {
        let (mut subtree_roots, mut writes) =
            (ArrayVec::<_, { 2 * FAN_OUT * ROOT_LEVEL }>::new(), Vec::with_capacity(leaves.len()));
        let mut nodes = leaves.as_mut_slice();
        for level in 0..ROOT_LEVEL {
            let shares_parent = |node: &DirtyNode, neighbor_id: Option<u32>| {
                neighbor_id.is_some_and(|id| get_position(id ^ node.record_id, level + 1) == 0)
            };
            let start = nodes.partition_point(|node| shares_parent(node, neighbor_ids[0]));
            let end = start + nodes[start..].partition_point(|node| !shares_parent(node, neighbor_ids[1]));
            subtree_roots.extend(nodes[..start].iter().chain(&nodes[end..]).map(|&node| (level, node)));
            if start == end {
                return subtree_roots.to_vec();
            }
            let parent_count = self.rewrite_branches(&mut nodes[start..end], level + 1, &mut writes);
            nodes = &mut nodes[start..][..parent_count];
        }
        vec![(ROOT_LEVEL, nodes[0])]
    }
}
