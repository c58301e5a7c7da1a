//! The window of version 4 (V32), with its floor (V41) and its seal cursor (V42).
//!
//! A block appends hashes in place, under an undo log. A commit only unlinks the buckets that V42 removes. Later
//! requests reclaim their index entries and pages at a bounded rate, so no removal stalls a block.

use std::collections::{BTreeMap, HashMap, VecDeque};

use anyhow::{Result, ensure};
use foldhash::fast::RandomState;
use zerocopy::little_endian::U32;

use crate::array::{Array, PREFETCH_DISTANCE};
use crate::block::Block;
use crate::bucket_tree::{BucketTree, extend_trees};
use crate::id_index::{IdIndex, Insertion};
use crate::id_order::sort_positions;
use crate::id_pages::{PageList, Pages};
use crate::layout::{
    Digest, IdHash, MAX_BLOCK_SEALED_KEYS, MAX_CLOCK_SKEW_MS, MAX_OPEN_BUCKETS, UPGRADE_PAUSE_MS, WindowKey,
};
use crate::payments::Payments;
use crate::undo_stack::UndoStack;
use crate::window_tree::WindowTree;

/// Bounds the temporary memory of an import, an upgrade or an apply request.
const HASHES_PER_ROUND: usize = 1 << 21;
/// A block reclaims this many removed hashes, and two for each of its bodies.
const MIN_RECLAIMED_HASHES: usize = 1024;

#[derive(Clone, Copy)]
pub struct Bounds {
    pub floor_ms: u64,
    pub seal_cursor: WindowKey,
}

impl Default for Bounds {
    fn default() -> Self {
        Self::ZERO
    }
}

impl Bounds {
    pub const ZERO: Self = Self { floor_ms: 0, seal_cursor: WindowKey::new_first(0) };

    fn get_floor_second(&self) -> u64 {
        self.floor_ms / 1000
    }

    /// Returns the lowest second whose bucket V42 keeps.
    pub fn get_min_second(&self) -> u64 {
        self.get_floor_second().min(self.seal_cursor.second.get())
    }
}

/// The totals of the open buckets.
#[derive(Clone, Copy, Default)]
struct OpenCounts {
    bucket_count: usize,
    hash_count: usize,
}

#[derive(Default)]
struct Bucket {
    list: PageList,
    tree: BucketTree,
    /// The result of [`sort_positions`]. It is valid if it has the length of `list`.
    order: Array<U32>,
}

/// The outcome of V40's condition 4 and duplicate check.
#[derive(Clone, Copy, PartialEq)]
pub enum Addition {
    Unique,
    Duplicate,
    /// The own bucket holds the hash, and the window is unchanged.
    Skipped,
}

/// What the discard or the commit of one block needs.
#[derive(Default)]
struct UndoLog {
    parent: (Bounds, OpenCounts),
    /// The position of each added hash, oldest first.
    insertions: Vec<(u32, Insertion)>,
    /// The previous tree of each bucket that grew.
    trees: Vec<(u64, BucketTree)>,
    /// The lowest second that the block keeps.
    min_second: u64,
}

pub struct IdWindow {
    pages: Pages,
    index: IdIndex,
    buckets: BTreeMap<u64, Box<Bucket>>,
    /// The buckets that the current request appends to, which are meanwhile absent from `buckets`.
    modified_buckets: HashMap<u64, Box<Bucket>, RandomState>,
    /// The unreclaimed hashes of removed buckets, by ascending second.
    removed_lists: VecDeque<PageList>,
    roots: WindowTree,
    /// These two include the pending blocks.
    bounds: Bounds,
    open_counts: OpenCounts,
    /// That of the current block.
    undo_log: UndoLog,
    undo_stack: UndoStack<UndoLog>,
}

impl IdWindow {
    /// Returns a committed window. The arguments after `bounds` are those of [`Pages::from_buckets`].
    pub fn from_buckets(
        bounds: Bounds,
        buckets: &[(u64, usize)],
        read_hashes: impl Fn(usize, usize, &mut [IdHash]) -> Result<()> + Sync,
    ) -> Result<Self> {
        let (pages, lists) = Pages::from_buckets(buckets, read_hashes)?;
        let (mut index, mut round) = (IdIndex::new(lists.iter().map(PageList::get_count).sum()), Vec::new());
        for list in &lists {
            for start in (0..list.get_count()).step_by(HASHES_PER_ROUND / 8) {
                let positions = list.get_positions(start..list.get_count().min(start + HASHES_PER_ROUND / 8));
                positions.for_each(|position| round.push(position));
                if round.len() >= HASHES_PER_ROUND {
                    index.insert_positions(&pages, &mut round);
                    round.clear();
                }
            }
        }
        index.insert_positions(&pages, &mut round);
        let create_bucket = |list| Box::new(Bucket { list, ..Bucket::default() });
        let mut window = Self {
            pages,
            index,
            buckets: BTreeMap::new(),
            modified_buckets: buckets.iter().map(|bucket| bucket.0).zip(lists.into_iter().map(create_bucket)).collect(),
            removed_lists: VecDeque::new(),
            roots: WindowTree::default(),
            bounds,
            open_counts: OpenCounts::default(),
            undo_log: UndoLog::default(),
            undo_stack: UndoStack::default(),
        };
        window.update_roots();
        window.remove_buckets(bounds.get_min_second());
        window.reset_undo_log();
        Ok(window)
    }

    /// V35, before `block`.
    pub fn from_upgrade(block: &Block, payments: &Payments) -> Result<Self> {
        let carry_second = (block.time_ms + MAX_CLOCK_SKEW_MS) / 1000;
        let bounds = if block.height == 1 {
            Bounds { floor_ms: block.time_ms.saturating_sub(block.settings.lifetime_ms), ..Bounds::ZERO }
        } else {
            Bounds { floor_ms: block.time_ms + UPGRADE_PAUSE_MS, seal_cursor: WindowKey::new_first(carry_second + 1) }
        };
        Self::from_payments(bounds, carry_second, payments)
    }

    /// Returns a window whose bucket of `carry_second` has the hashes of `payments` (V35, V48).
    pub fn from_payments(bounds: Bounds, carry_second: u64, payments: &Payments) -> Result<Self> {
        let bucket = Some((carry_second, payments.get_hash_count())).filter(|&(_, hash_count)| hash_count > 0);
        Self::from_buckets(bounds, bucket.as_slice(), |_, offset, hashes| {
            payments.read_id_hashes(offset, hashes);
            Ok(())
        })
    }

    pub fn get_bounds(&self) -> Bounds {
        self.bounds
    }

    /// Returns `window_root` (V47), without the buckets that pending blocks remove.
    pub fn compute_root(&mut self) -> Digest {
        self.roots.compute_root(self.bounds.get_min_second())
    }

    /// Must precede the additions of a block. Nothing that it does needs an undo.
    pub fn prepare_block(&mut self, body_count: usize) -> Result<()> {
        self.reclaim_hashes(MIN_RECLAIMED_HASHES + 2 * body_count);
        self.index.reserve_slots(body_count);
        self.pages.check_capacity(body_count)
    }

    fn reclaim_hashes(&mut self, max_hash_count: usize) {
        let mut positions = Vec::new();
        while positions.len() < max_hash_count
            && let Some(list) = self.removed_lists.front_mut()
        {
            let retained_count = list.get_count().saturating_sub(max_hash_count - positions.len());
            list.get_positions(retained_count..list.get_count()).for_each(|position| positions.push(position));
            self.pages.truncate_list(list, retained_count);
            if retained_count == 0 {
                self.removed_lists.pop_front();
            }
        }
        self.index.remove_positions(&self.pages, &mut positions);
    }

    #[inline]
    pub fn prefetch_hash(&self, hash: &IdHash) {
        self.index.prefetch_hash(hash);
    }

    /// Returns the pages together with the list of `second`, which is created if absent.
    #[inline]
    fn modify_list(&mut self, second: u64) -> (&mut Pages, &mut PageList) {
        let entry = self.modified_buckets.entry(second);
        (&mut self.pages, &mut entry.or_insert_with(|| self.buckets.remove(&second).unwrap_or_default()).list)
    }

    #[inline]
    fn append_hash(&mut self, second: u64, hash: &IdHash) -> u32 {
        let (pages, list) = self.modify_list(second);
        pages.append_hash(list, second, hash)
    }

    /// Appends `hash` to the bucket of `second`, and reverts that if the bucket already held it.
    #[inline]
    pub fn add_hash(&mut self, second: u64, hash: &IdHash) -> Addition {
        let (savepoint, position) = (self.create_savepoint(), self.append_hash(second, hash));
        let insertion = self.index.insert_position(&self.pages, position);
        self.undo_log.insertions.push((position, insertion));
        match insertion {
            Insertion::Refused => {
                self.restore_savepoint(savepoint);
                Addition::Skipped
            }
            // The index still has entries of removed buckets.
            Insertion::Repeated(other) if self.pages.get_second(other) >= self.bounds.get_min_second() => {
                Addition::Duplicate
            }
            Insertion::First | Insertion::Repeated(_) => Addition::Unique,
        }
    }

    #[inline]
    pub fn create_savepoint(&self) -> usize {
        self.undo_log.insertions.len()
    }

    pub fn restore_savepoint(&mut self, savepoint: usize) {
        for log_index in (savepoint..self.undo_log.insertions.len()).rev() {
            if log_index >= savepoint + PREFETCH_DISTANCE {
                self.prefetch_hash(self.pages.get_hash(self.undo_log.insertions[log_index - PREFETCH_DISTANCE].0));
            }
            let (position, insertion) = self.undo_log.insertions[log_index];
            self.index.revert_insertion(&self.pages, position, insertion);
            let (pages, list) = self.modify_list(self.pages.get_second(position));
            pages.truncate_list(list, list.get_count() - 1);
        }
        self.undo_log.insertions.truncate(savepoint);
    }

    /// Hashes and counts the additions, and moves the modified buckets back, except empty ones.
    fn update_roots(&mut self) {
        let (grown_buckets, unchanged_buckets): (Vec<_>, Vec<_>) = std::mem::take(&mut self.modified_buckets)
            .into_iter()
            .filter(|(_, bucket)| bucket.list.get_count() > 0)
            .partition(|(_, bucket)| bucket.list.get_count() > bucket.tree.hash_count);
        self.buckets.extend(unchanged_buckets);
        let mut trees: Vec<_> =
            grown_buckets.iter().map(|(_, bucket)| (bucket.tree.clone(), bucket.list.get_count())).collect();
        extend_trees(&mut trees, |index, range| self.pages.get_hashes(&grown_buckets[index].1.list, range));
        let mut roots = Vec::new();
        for ((second, mut bucket), (tree, hash_count)) in grown_buckets.into_iter().zip(trees) {
            if second >= self.bounds.get_floor_second() {
                self.open_counts.bucket_count += usize::from(bucket.tree.hash_count == 0);
                self.open_counts.hash_count += hash_count - bucket.tree.hash_count;
            }
            roots.push((second, Some(tree.root)));
            self.undo_log.trees.push((second, std::mem::replace(&mut bucket.tree, tree)));
            self.buckets.insert(second, bucket);
        }
        self.roots.set_roots(roots);
    }

    /// V39, steps 3 and 4. Fills the empty `sealed_keys`, and returns `seal_start` and `seal_end`.
    pub fn finish_block(&mut self, block: &Block, sealed_keys: &mut Array<WindowKey>) -> [WindowKey; 2] {
        self.update_roots();
        self.advance_floor(block);
        let seal_end = self.seal_keys(sealed_keys);
        let seal_start = std::mem::replace(&mut self.bounds.seal_cursor, seal_end);
        self.undo_log.min_second = self.bounds.get_min_second();
        self.undo_stack.push_log(&mut self.undo_log);
        self.reset_undo_log();
        [seal_start, seal_end]
    }

    /// Returns the size of the first bucket that `block` seals unless a count limit applies, or 0.
    pub fn estimate_sealed_count(&self, block: &Block) -> usize {
        let first = self.buckets.range(self.bounds.seal_cursor.second.get()..).next();
        let floor_second = self.compute_timed_floor(block) / 1000;
        first.filter(|(second, _)| **second < floor_second).map_or(0, |(_, bucket)| bucket.list.get_count())
    }

    /// The formula of V41.
    fn compute_timed_floor(&self, block: &Block) -> u64 {
        let (settings, floor_ms) = (&block.settings, self.bounds.floor_ms);
        let target_ms = block.time_ms.saturating_sub(settings.lifetime_ms);
        target_ms.clamp(floor_ms, floor_ms.saturating_add(settings.max_floor_step_ms))
    }

    /// V41.
    fn advance_floor(&mut self, block: &Block) {
        self.set_floor(self.compute_timed_floor(block));
        while self.open_counts.hash_count as u64 > block.settings.window_limit
            || self.open_counts.bucket_count > MAX_OPEN_BUCKETS
        {
            let lowest = self.buckets.range(self.bounds.get_floor_second()..).next();
            self.set_floor((lowest.expect("open_counts is not zero").0 + 1) * 1000);
        }
    }

    /// `floor_ms` must be at least the current floor.
    fn set_floor(&mut self, floor_ms: u64) {
        for (_, bucket) in self.buckets.range(self.bounds.get_floor_second()..floor_ms / 1000) {
            self.open_counts.bucket_count -= 1;
            self.open_counts.hash_count -= bucket.list.get_count();
        }
        self.bounds.floor_ms = floor_ms;
    }

    /// V42. Returns `seal_end`.
    fn seal_keys(&mut self, sealed_keys: &mut Array<WindowKey>) -> WindowKey {
        let (seal_start, limit) = (self.bounds.seal_cursor, WindowKey::new_first(self.bounds.get_floor_second()));
        if seal_start >= limit {
            return seal_start;
        }
        for (&second, bucket) in self.buckets.range_mut(seal_start.second.get()..limit.second.get()) {
            if bucket.order.len() != bucket.list.get_count() {
                bucket.order = sort_positions(&self.pages, &bucket.list);
            }
            let get_key =
                |position: &U32| WindowKey { second: second.into(), hash: *self.pages.get_hash(position.get()) };
            let candidates = &bucket.order[bucket.order.partition_point(|position| get_key(position) < seal_start)..];
            let first_index = sealed_keys.len();
            sealed_keys.set_len(MAX_BLOCK_SEALED_KEYS.min(first_index + candidates.len()));
            for (index, key) in sealed_keys[first_index..].iter_mut().enumerate() {
                if let Some(next) = candidates.get(index + PREFETCH_DISTANCE) {
                    self.pages.prefetch_hash(next.get());
                }
                *key = get_key(&candidates[index]);
            }
            if let Some(next_candidate) = candidates.get(sealed_keys.len() - first_index) {
                return get_key(next_candidate);
            }
        }
        limit
    }

    /// Commits the oldest pending block. The removal of V42 is deferred to here, so that it needs no undo.
    pub fn commit_block(&mut self) {
        let min_second = self.undo_stack.remove_oldest().min_second;
        self.remove_buckets(min_second);
    }

    fn remove_buckets(&mut self, min_second: u64) {
        self.removed_lists.extend(self.buckets.extract_if(..min_second, |_, _| true).map(|(_, bucket)| bucket.list));
        self.roots.remove_roots_below(min_second);
    }

    /// Starts an empty undo log at the current state.
    fn reset_undo_log(&mut self) {
        self.undo_log.parent = (self.bounds, self.open_counts);
        self.undo_log.insertions.clear();
        self.undo_log.trees.clear();
    }

    /// Reverts the newest pending block.
    pub fn discard_block(&mut self) {
        self.undo_stack.pop_newest(&mut self.undo_log);
        self.restore_savepoint(0);
        let (mut modified_buckets, mut roots) = (std::mem::take(&mut self.modified_buckets), Vec::new());
        for (second, tree) in self.undo_log.trees.drain(..) {
            let list = modified_buckets.remove(&second).expect("restore_savepoint truncated the bucket").list;
            roots.push((second, (tree.hash_count > 0).then_some(tree.root)));
            if tree.hash_count > 0 {
                self.buckets.insert(second, Box::new(Bucket { list, tree, order: Array::default() }));
            }
        }
        self.roots.set_roots(roots);
        (self.bounds, self.open_counts) = self.undo_log.parent;
    }

    /// The window's part of V48, steps 2 and 3. The removal runs first to lower peak memory.
    pub fn apply_additions(&mut self, bounds: Bounds, additions: &[WindowKey]) -> Result<()> {
        let Bounds { floor_ms, seal_cursor } = self.bounds;
        ensure!(bounds.floor_ms >= floor_ms, "floor_ms {} is below the state's {floor_ms}", bounds.floor_ms);
        ensure!(
            bounds.seal_cursor >= seal_cursor,
            "seal_cursor {} is below the state's {seal_cursor}",
            bounds.seal_cursor
        );
        self.set_floor(bounds.floor_ms);
        self.bounds = bounds;
        self.remove_buckets(bounds.get_min_second());
        for round in additions.chunks(HASHES_PER_ROUND) {
            self.reclaim_hashes(round.len());
            self.pages.check_capacity(round.len())?;
            let live_keys = round.iter().filter(|key| key.second.get() >= bounds.get_min_second());
            let mut positions: Vec<_> = live_keys.map(|key| self.append_hash(key.second.get(), &key.hash)).collect();
            self.index.reserve_slots(positions.len());
            self.index.insert_positions(&self.pages, &mut positions);
        }
        self.update_roots();
        self.reset_undo_log();
        Ok(())
    }
}
