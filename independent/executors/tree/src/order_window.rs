//! The window of rule version 4 (V32), with its floor (V41) and its sealing (V42).
//!
//! A block appends to the buckets at once, but changes the index only after its reply. Its commit removes buckets.
//! They leave the index over the following blocks, and lookups ignore them meanwhile.

use crate::bucket_roots::{Addition, BucketRoots, count_hashes};
use crate::hash_index::{Fingerprint, PREFETCH_DISTANCE};
use crate::id_index::{IdIndex, ReplacedSeconds};
use crate::id_store::{IdStore, PositionList};
use crate::ledger_view::Block;
use crate::parallel::{drop_in_background, join_tasks, process_chunks};
use crate::payment_window::PaymentWindow;
use crate::records::{MAX_CLOCK_SKEW_MS, WindowKey};
use std::collections::{BTreeMap, VecDeque};

const UPGRADE_PAUSE_MS: u64 = 5000;
const MAX_OPEN_BUCKETS: usize = 65_536;
const MAX_BLOCK_SEALED_KEYS: usize = 262_144;
/// The removed hashes that leave the index after any block, beyond twice its additions.
const MIN_RECLAIMED_HASHES: usize = 4096;
const CARRIED_HASHES_PER_BATCH: usize = 1 << 17;
const KEYS_PER_TASK: usize = 4096;
/// Sorted positions of a larger bucket are deallocated on another thread.
const MAX_SMALL_BUCKET_HASHES: usize = 1 << 20;

/// V31. Both are zero in a state of an earlier version.
#[derive(Clone, Copy, Default)]
pub struct WindowBounds {
    pub floor_ms: u64,
    pub seal_cursor: WindowKey,
}

impl WindowBounds {
    /// V35. Returns the bounds and the carry second of an upgrade by `block`.
    pub fn from_upgrade(block: &Block) -> (Self, u64) {
        let carry_second = (block.time_ms + MAX_CLOCK_SKEW_MS) / 1000;
        let (floor_ms, cursor_second) = match block.height {
            1 => (block.time_ms.saturating_sub(block.settings.window.lifetime_ms.get().into()), 0),
            _ => (block.time_ms + UPGRADE_PAUSE_MS, carry_second + 1),
        };
        (Self { floor_ms, seal_cursor: WindowKey::from_second(cursor_second) }, carry_second)
    }

    /// Returns the lowest second whose bucket is not removed (V42).
    pub fn get_min_second(&self) -> u64 {
        self.seal_cursor.get_second().min(self.floor_ms / 1000)
    }
}

/// V42.
pub struct Seal {
    /// `seal_start` and `seal_end`.
    pub range: [WindowKey; 2],
    pub keys: Vec<WindowKey>,
}

/// Which buckets hold a key's hash.
#[derive(Clone, Copy, Default)]
pub struct Presence {
    pub in_any_bucket: bool,
    pub in_own_bucket: bool,
}

#[derive(Default)]
struct Bucket {
    list: PositionList,
    /// By ascending hash. Empty until the bucket's first key is sealed.
    sorted_positions: Vec<u32>,
}

/// The totals of the buckets from `min_second` on.
#[derive(Clone, Copy, Default)]
struct OpenTotals {
    min_second: u64,
    bucket_count: usize,
    hash_count: u64,
}

/// What reverts one pending version.
#[derive(Default)]
struct Undo {
    open_totals: OpenTotals,
    /// The second and the previous length of each bucket that the version extends.
    lengths: Vec<(u64, usize)>,
    positions: Vec<u32>,
    replaced_seconds: ReplacedSeconds,
}

pub struct OrderWindow {
    store: IdStore,
    index: IdIndex,
    buckets: BTreeMap<u64, Bucket>,
    /// The removed buckets that are still in the index, by ascending second.
    removed_lists: VecDeque<PositionList>,
    open_totals: OpenTotals,
    /// By pending version, oldest first.
    undo_logs: VecDeque<Undo>,
    pub roots: BucketRoots,
}

/// Groups `keys` by second, and keeps their order within each.
pub fn group_keys(keys: impl Iterator<Item = WindowKey>) -> Vec<Addition<16>> {
    let (mut additions, mut indexes) = (Vec::<Addition<16>>::new(), ahash::AHashMap::new());
    // A direct-mapped cache of `indexes`: a block's few seconds alternate unpredictably.
    let mut cached_indexes = [0; 64];
    for key in keys {
        let second = key.get_second();
        let index = &mut cached_indexes[second as usize % 64];
        if additions.get(*index).is_none_or(|addition| addition.key != second) {
            *index = *indexes.entry(second).or_insert_with(|| {
                additions.push(Addition { key: second, hashes: Vec::new() });
                additions.len() - 1
            });
        }
        additions[*index].hashes.push(key.hash);
    }
    additions
}

impl OrderWindow {
    pub fn new(expected_hash_count: usize) -> Self {
        Self {
            store: IdStore::default(),
            index: IdIndex::new(expected_hash_count),
            buckets: BTreeMap::new(),
            removed_lists: VecDeque::new(),
            open_totals: OpenTotals::default(),
            undo_logs: VecDeque::new(),
            roots: BucketRoots::default(),
        }
    }

    /// V35.
    pub fn from_payments(payments: &PaymentWindow, carry_second: u64) -> Self {
        let mut prefixes = payments.list_id_hashes();
        let mut window = Self::new(prefixes.size_hint().0);
        let mut read_batch = || Vec::from_iter(prefixes.by_ref().take(CARRIED_HASHES_PER_BATCH));
        let mut hashes = read_batch();
        while !hashes.is_empty() {
            let additions = [Addition { key: carry_second, hashes }];
            hashes = join_tasks(count_hashes(&additions), || window.load_hashes(&additions), &mut read_batch).1;
        }
        window
    }

    #[inline(always)]
    pub fn prefetch_hash(&self, fingerprint: Fingerprint) {
        self.index.prefetch_entry(fingerprint);
    }

    /// Looks `key` up in the newest version, whose buckets start at `min_second`. `fingerprint` is the primary one of its hash.
    #[inline(always)]
    pub fn find_key(&self, fingerprint: Fingerprint, key: &WindowKey, min_second: u64) -> Presence {
        match self.index.find_hash(&self.store, fingerprint, key) {
            Some((max_second, in_own_bucket)) if max_second >= min_second => {
                Presence { in_any_bucket: true, in_own_bucket }
            }
            _ => Presence::default(),
        }
    }

    /// Extends the buckets, but not `index` or `roots`.
    fn append_hashes(&mut self, additions: &[Addition<16>]) -> Undo {
        let positions = Vec::with_capacity(count_hashes(additions));
        let mut undo = Undo { open_totals: self.open_totals, positions, ..Undo::default() };
        for Addition { key: second, hashes } in additions {
            let bucket = self.buckets.entry(*second).or_default();
            let previous_count = bucket.list.count_hashes();
            undo.lengths.push((*second, previous_count));
            self.store.append_hashes(&mut bucket.list, *second, hashes);
            undo.positions.extend(bucket.list.list_positions(previous_count));
            bucket.sorted_positions = Vec::new();
            if *second >= self.open_totals.min_second {
                self.open_totals.bucket_count += usize::from(previous_count == 0);
                self.open_totals.hash_count += hashes.len() as u64;
            }
        }
        undo
    }

    /// Irreversibly appends the hashes of a checkpoint, a write set or an upgrade.
    pub fn load_hashes(&mut self, additions: &[Addition<16>]) {
        let mut roots = std::mem::take(&mut self.roots);
        let index_hashes = || {
            let positions = self.append_hashes(additions).positions;
            self.index.insert_positions(&self.store, &positions);
            self.reclaim_hashes(positions.len());
        };
        join_tasks(count_hashes(additions), index_hashes, || roots.append_hashes(additions));
        self.roots = roots;
    }

    /// Appends `additions` as a new pending version, and takes steps 3 and 4 of V39. Updates `bounds`.
    pub fn finish_block(&mut self, block: &Block, additions: &[Addition<16>], bounds: &mut WindowBounds) -> Seal {
        let mut roots = std::mem::take(&mut self.roots);
        let update_buckets = || {
            let undo = self.append_hashes(additions);
            self.undo_logs.push_back(undo);
            bounds.floor_ms = self.advance_floor(block, bounds.floor_ms);
            self.seal_keys(bounds)
        };
        let seal = join_tasks(count_hashes(additions), update_buckets, || roots.append_hashes(additions)).0;
        self.roots = roots;
        seal
    }

    /// Removes the buckets below `min_second` from `open_totals`.
    fn close_buckets(&mut self, min_second: u64) {
        let totals = &mut self.open_totals;
        let min_second = min_second.max(totals.min_second);
        for (_, bucket) in self.buckets.range(totals.min_second..min_second) {
            totals.bucket_count -= 1;
            totals.hash_count -= bucket.list.count_hashes() as u64;
        }
        totals.min_second = min_second;
    }

    /// V41.
    fn advance_floor(&mut self, block: &Block, floor_ms: u64) -> u64 {
        let settings = &block.settings.window;
        let target_ms = block.time_ms.saturating_sub(settings.lifetime_ms.get().into());
        let max_floor_ms = match settings.max_floor_step_ms.get() {
            u32::MAX => u64::MAX,
            step_ms => floor_ms.saturating_add(step_ms.into()),
        };
        let mut floor_ms = target_ms.clamp(floor_ms, max_floor_ms);
        self.close_buckets(floor_ms / 1000);
        while (self.open_totals.hash_count > settings.window_limit.get()
            || self.open_totals.bucket_count > MAX_OPEN_BUCKETS)
            && let Some((&second, _)) = self.buckets.range(floor_ms / 1000..).next()
        {
            floor_ms = (second + 1) * 1000;
            self.close_buckets(second + 1);
        }
        floor_ms
    }

    /// V42, without the removals. Advances the cursor of `bounds`.
    fn seal_keys(&mut self, bounds: &mut WindowBounds) -> Seal {
        let (start, limit_second, store) = (bounds.seal_cursor, bounds.floor_ms / 1000, &self.store);
        let mut keys = Vec::new();
        for (&second, bucket) in self.buckets.range_mut(start.get_second().min(limit_second)..limit_second) {
            if bucket.sorted_positions.is_empty() {
                bucket.sorted_positions = store.sort_positions(&bucket.list);
            }
            let get_key = |position| WindowKey::new(second, *store.get_hash(position));
            let sealed_count = bucket.sorted_positions.partition_point(|&position| get_key(position) < start);
            let (positions, first_index) = (&bucket.sorted_positions[sealed_count..], keys.len());
            // One candidate beyond the limit is `seal_end`.
            keys.resize((first_index + positions.len()).min(MAX_BLOCK_SEALED_KEYS + 1), WindowKey::default());
            process_chunks(&mut keys[first_index..], KEYS_PER_TASK, true, |start_index, keys| {
                for (index, key) in (start_index..).zip(keys) {
                    if let Some(&upcoming) = positions.get(index + PREFETCH_DISTANCE) {
                        store.prefetch_hash(upcoming);
                    }
                    *key = get_key(positions[index]);
                }
            });
            if keys.len() > MAX_BLOCK_SEALED_KEYS {
                break;
            }
        }
        let next_candidate = keys.get(MAX_BLOCK_SEALED_KEYS).copied();
        bounds.seal_cursor = next_candidate.unwrap_or(start.max(WindowKey::from_second(limit_second)));
        keys.truncate(MAX_BLOCK_SEALED_KEYS);
        Seal { range: [start, bounds.seal_cursor], keys }
    }

    /// Irreversibly advances to `bounds`, and removes buckets (V42).
    pub fn remove_buckets(&mut self, bounds: &WindowBounds) {
        self.close_buckets(bounds.floor_ms / 1000);
        for (_, Bucket { list, sorted_positions }) in self.buckets.extract_if(..bounds.get_min_second(), |_, _| true) {
            self.removed_lists.push_back(list);
            if sorted_positions.len() > MAX_SMALL_BUCKET_HASHES {
                drop_in_background(sorted_positions);
            }
        }
    }

    /// Commits the oldest pending version, which has `bounds`.
    pub fn commit_version(&mut self, bounds: &WindowBounds) {
        self.remove_buckets(bounds);
        self.roots.commit_version(bounds.get_min_second());
        self.undo_logs.pop_front();
    }

    /// Must follow `finish_block`. It is a separate step, so that the reply does not wait for it.
    pub fn update_index(&mut self) {
        if let Some(undo) = self.undo_logs.back_mut() {
            undo.replaced_seconds = self.index.insert_positions(&self.store, &undo.positions);
            let added_count = undo.positions.len();
            self.reclaim_hashes(added_count);
        }
    }

    /// Deletes some hashes of the removed buckets, after the insertion of `added_count` others.
    fn reclaim_hashes(&mut self, added_count: usize) {
        let reclaimed_limit = MIN_RECLAIMED_HASHES + 2 * added_count;
        let mut positions = Vec::new();
        while positions.len() < reclaimed_limit
            && let Some(list) = self.removed_lists.front_mut()
        {
            let kept_count = list.count_hashes().saturating_sub(reclaimed_limit - positions.len());
            positions.extend(list.list_positions(kept_count));
            // A free chunk keeps its hashes until the next append.
            self.store.truncate_list(list, kept_count);
            if kept_count == 0 {
                self.removed_lists.pop_front();
            }
        }
        self.index.remove_positions(&self.store, &positions);
    }

    /// Discards the newest pending version.
    pub fn discard_version(&mut self) {
        let Some(Undo { open_totals, lengths, positions, replaced_seconds }) = self.undo_logs.pop_back() else {
            return;
        };
        self.roots.discard_version();
        self.open_totals = open_totals;
        self.index.revert_insertions(&self.store, positions, &replaced_seconds);
        for (second, hash_count) in lengths {
            if let Some(mut bucket) = self.buckets.remove(&second) {
                self.store.truncate_list(&mut bucket.list, hash_count);
                if hash_count > 0 {
                    self.buckets.insert(second, Bucket { list: bucket.list, sorted_positions: Vec::new() });
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id_index::compute_primary_fingerprint;
    use std::collections::BTreeSet;

    #[test]
    fn lookups_and_seals_match_model_across_growth_pending_versions_and_chunk_reuse() {
        let mut window = OrderWindow::new(0);
        // The committed version, and then the pending ones.
        let mut versions = VecDeque::from([(BTreeSet::<WindowKey>::new(), WindowBounds::default())]);
        // Each hash recurs in higher and in lower seconds, also after their removal.
        let create_key = |step: u64, index: u64| {
            let word = ((step * 3001 + index % 9000) % 50_000).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            WindowKey::new(step + (index * index + step * step) % 23, bytemuck::cast([word; 2]))
        };
        for step in 0..80 {
            let (mut model, mut bounds) = versions[versions.len() - 1].clone();
            let keys: Vec<_> = (0..10_000).map(|index| create_key(step, index)).collect();
            let hashes: BTreeSet<_> = model.iter().map(|key| key.hash).collect();
            for key in &keys {
                let presence = window.find_key(compute_primary_fingerprint(&key.hash), key, bounds.get_min_second());
                assert_eq!(presence.in_any_bucket, hashes.contains(&key.hash), "step {step}");
                assert_eq!(presence.in_own_bucket, model.contains(key), "step {step}");
            }
            let undo = window.append_hashes(&group_keys(keys.into_iter().filter(|&key| model.insert(key))));
            window.undo_logs.push_back(undo);
            // The floor moves by 10 seconds at once, so that reclaiming takes several steps.
            bounds.floor_ms = (step + 1) / 10 * 10_000;
            window.close_buckets(bounds.floor_ms / 1000);
            let seal = window.seal_keys(&mut bounds);
            window.update_index();
            let expected: Vec<_> = model.extract_if(..bounds.seal_cursor, |_| true).collect();
            assert!(seal.keys == expected, "step {step}");
            assert_eq!(window.open_totals.hash_count, model.len() as u64);
            versions.push_back((model, bounds));
            if versions.len() > 4 {
                versions.pop_front();
                window.commit_version(&versions[0].1);
            }
            for _ in 0..if step % 7 == 3 { 1 + step % 3 } else { 0 } {
                versions.pop_back();
                window.discard_version();
            }
        }
    }
}
