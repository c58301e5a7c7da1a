//! The window of rule version 4 with its floor and seal cursor (V31 to V35, V41, V42), and its overlay.

use std::collections::{BTreeMap, VecDeque};

use ahash::AHashSet;
use anyhow::Result;

use crate::bucket::{Accumulator, Run, extend_accumulators};
use crate::bucket_roots::BucketRoots;
use crate::hashing::truncate_digest;
use crate::order_arena::{Arena, ChunkList};
use crate::order_index::{Occurrence, OrderIndex};
use crate::order_shard::Group;
use crate::payments::PaymentWindow;
use crate::records::{Block, Digest, IdHash, MAX_CLOCK_SKEW_MS, WindowKey};
use crate::sealing::{BucketView, KeySorter};
use crate::workers::Workers;

const UPGRADE_PAUSE_MS: u64 = 5000;
const UNLIMITED_FLOOR_STEP_MS: u64 = u32::MAX as u64;
const MAX_OPEN_BUCKETS: usize = 65_536;
const MAX_BLOCK_SEALED_KEYS: usize = 262_144;
const CARRY_BATCH_HASHES: usize = 1 << 20;
const CARRY_TASK_HASHES: usize = 1 << 14;
/// Each request frees this many hashes of removed buckets, and one more for each hash that it adds.
const MIN_RECLAIMED_HASHES: usize = 1024;

#[derive(Clone, Copy, Default)]
pub struct Bounds {
    pub floor_ms: u64,
    pub seal_cursor: WindowKey,
}

impl Bounds {
    fn get_floor_second(&self) -> u64 {
        self.floor_ms / 1000
    }

    /// Returns the lowest second whose bucket V42 does not remove.
    pub fn get_min_second(&self) -> u64 {
        self.get_floor_second().min(self.seal_cursor.get_second())
    }
}

#[derive(Default)]
struct OrderBucket {
    hashes: ChunkList,
    accumulator: Accumulator,
}

/// The additions of a block or of a part of a write set, as one run per second.
#[derive(Default)]
pub struct Additions {
    keys: Vec<WindowKey>,
    hashes: Vec<IdHash>,
    /// The second of each run, and the index after its last hash.
    ends: Vec<(u64, usize)>,
}

impl Additions {
    pub fn replace_keys(&mut self, keys: &[WindowKey]) {
        self.keys.clear();
        self.keys.extend(keys);
        if !keys.is_sorted_by_key(WindowKey::get_second) {
            // The sort is stable, which keeps the list order of each bucket.
            radsort::sort_by_key(&mut self.keys, WindowKey::get_second);
        }
        self.hashes.clear();
        self.ends.clear();
        for run in self.keys.chunk_by(|left, right| left.get_second() == right.get_second()) {
            self.hashes.extend(run.iter().map(|key| key.hash));
            self.ends.push((run[0].get_second(), self.hashes.len()));
        }
    }

    /// Returns the runs from `min_second` on.
    pub fn list_runs(&self, min_second: u64) -> Vec<Run<'_, IdHash>> {
        let starts = [0].into_iter().chain(self.ends.iter().map(|(_, end)| *end));
        let runs =
            self.ends.iter().zip(starts).map(|(&(key, end), start)| Run { key, hashes: &self.hashes[start..end] });
        runs.filter(|run| run.key >= min_second).collect()
    }
}

#[derive(Default)]
pub struct OrderOverlay {
    pub seal_start: WindowKey,
    /// `seal_cursor` is the block's `seal_end`.
    pub bounds: Bounds,
    pub sealed_keys: Vec<WindowKey>,
    additions: Additions,
    /// For each run that the block does not remove, the bucket's accumulator with the run appended.
    accumulators: Vec<Accumulator>,
    sorter: KeySorter,
}

/// Restores an `OrderWindow`, as long as `remove_buckets` has not been called with the block's bounds.
pub struct OrderUndoLog {
    pub bounds: Bounds,
    open_hash_count: usize,
    open_bucket_count: usize,
    /// The second and the earlier accumulator of each bucket that the block extended.
    accumulators: Vec<(u64, Accumulator)>,
    /// From `OrderIndex::insert_addresses`.
    demoted_addresses: Vec<(u32, u64)>,
}

pub struct OrderWindow {
    bounds: Bounds,
    /// The lowest second of `buckets`. Those below `bounds.get_min_second()` remain only for an `OrderUndoLog`.
    retained_second: u64,
    buckets: BTreeMap<u64, OrderBucket>,
    open_hash_count: usize,
    open_bucket_count: usize,
    roots: BucketRoots,
    arena: Arena,
    /// Also has the hashes of `removed_lists`, which a lookup recognizes by their seconds.
    index: OrderIndex,
    /// The hashes of removed buckets, which are freed gradually.
    removed_lists: VecDeque<ChunkList>,
}

impl OrderWindow {
    /// Creates an empty window whose index is sized for `hash_count` hashes.
    pub fn new(workers: &Workers, bounds: Bounds, hash_count: usize) -> Self {
        Self {
            bounds,
            retained_second: bounds.get_min_second(),
            buckets: BTreeMap::new(),
            open_hash_count: 0,
            open_bucket_count: 0,
            roots: BucketRoots::default(),
            arena: Arena::default(),
            index: OrderIndex::new(workers, hash_count),
            removed_lists: VecDeque::new(),
        }
    }

    /// Creates a window with the hashes of `payments` in the bucket of `carry_second`, unless `bounds` remove it.
    pub fn from_payments(
        workers: &Workers,
        bounds: Bounds,
        payments: &PaymentWindow,
        carry_second: u64,
    ) -> Result<Self> {
        let queue = payments.get_hash_set().get_queue();
        let sequences = if carry_second < bounds.get_min_second() { 0..0 } else { queue.live.clone() };
        let (mut window, mut hashes) = (Self::new(workers, bounds, sequences.len()), Vec::new());
        for start in sequences.clone().step_by(CARRY_BATCH_HASHES) {
            hashes.resize(CARRY_BATCH_HASHES.min(sequences.end - start), IdHash::default());
            let (record_count, starts) = (hashes.len(), (start..).step_by(CARRY_TASK_HASHES));
            workers.run_tasks(record_count, hashes.chunks_mut(CARRY_TASK_HASHES).zip(starts), |(hashes, start)| {
                hashes
                    .iter_mut()
                    .zip(start..)
                    .for_each(|(hash, sequence)| *hash = truncate_digest(queue.get_hash(sequence)));
            });
            window.append_runs(workers, &[Run { key: carry_second, hashes: &hashes }])?;
        }
        Ok(window)
    }

    /// Returns the window with which `block`, the first of version 4, starts (V35).
    pub fn upgrade_for_block(workers: &Workers, payments: &PaymentWindow, block: &Block) -> Result<Self> {
        if block.height == 1 {
            let floor_ms = block.time_ms.saturating_sub(block.settings.lifetime_ms);
            return Ok(Self::new(workers, Bounds { floor_ms, ..Bounds::default() }, 0));
        }
        let carry_second = (block.time_ms + MAX_CLOCK_SKEW_MS) / 1000;
        let seal_cursor = WindowKey::from_second(carry_second + 1);
        let bounds = Bounds { floor_ms: block.time_ms + UPGRADE_PAUSE_MS, seal_cursor };
        Self::from_payments(workers, bounds, payments, carry_second)
    }

    pub fn get_bounds(&self) -> Bounds {
        self.bounds
    }

    /// Returns the groups to prefetch before `find_occurrence`.
    #[inline]
    pub fn get_probed_groups(&self, keyed_hash: u64) -> [&Group; 2] {
        self.index.get_probed_groups(keyed_hash)
    }

    /// The second of `key` is that of an open bucket, and `keyed_hash` is `compute_keyed_id_hash` of its hash.
    #[inline]
    pub fn find_occurrence(&self, key: &WindowKey, keyed_hash: u64) -> Occurrence {
        self.index.find_occurrence(&self.arena, &key.hash, keyed_hash, key.get_second(), self.bounds.get_min_second())
    }

    /// Returns `window_root` (V47) of the committed window.
    pub fn compute_root(&self, workers: &Workers) -> Digest {
        self.roots.compute_root(workers, self.bounds.get_min_second(), &[])
    }

    /// Lists the buckets from `min_second` on, with `runs` appended.
    fn list_buckets<'a>(&'a self, min_second: u64, runs: &'a [Run<IdHash>]) -> impl Iterator<Item = BucketView<'a>> {
        let mut buckets = self.buckets.range(min_second..).peekable();
        let mut runs = runs.iter().skip_while(move |run| run.key < min_second).peekable();
        std::iter::from_fn(move || {
            let next_seconds = [buckets.peek().map(|entry| *entry.0), runs.peek().map(|run| run.key)];
            let second = next_seconds.into_iter().flatten().min()?;
            Some(BucketView {
                second,
                arena: &self.arena,
                committed: buckets.next_if(|entry| *entry.0 == second).map(|entry| &entry.1.hashes),
                pending: runs.next_if(|run| run.key == second).map_or(&[], |run| run.hashes),
            })
        })
    }

    /// V41. `runs` are the block's additions.
    fn compute_floor_ms(&self, block: &Block, runs: &[Run<IdHash>]) -> u64 {
        let (settings, old_floor_ms) = (&block.settings, self.bounds.floor_ms);
        let target_ms = block.time_ms.saturating_sub(settings.lifetime_ms);
        let max_step_ms =
            if settings.max_floor_step_ms == UNLIMITED_FLOOR_STEP_MS { u64::MAX } else { settings.max_floor_step_ms };
        let mut floor_ms = target_ms.clamp(old_floor_ms, old_floor_ms.saturating_add(max_step_ms));
        let mut hash_count = self.open_hash_count + runs.iter().map(|run| run.hashes.len()).sum::<usize>();
        let mut bucket_count =
            self.open_bucket_count + runs.iter().filter(|run| !self.buckets.contains_key(&run.key)).count();
        for bucket in self.list_buckets(self.bounds.get_floor_second(), runs) {
            if bucket.second >= floor_ms / 1000 {
                if hash_count as u64 <= settings.window_limit && bucket_count <= MAX_OPEN_BUCKETS {
                    break;
                }
                floor_ms = (bucket.second + 1) * 1000;
            }
            hash_count -= bucket.get_hash_count();
            bucket_count -= 1;
        }
        floor_ms
    }

    /// Makes `overlay` append `keys`, advance the floor and seal (V39). Returns `window_root` with it merged.
    pub fn build_overlay(
        &self,
        workers: &Workers,
        block: &Block,
        keys: &[WindowKey],
        overlay: &mut OrderOverlay,
    ) -> Result<Digest> {
        let OrderOverlay { seal_start, bounds, sealed_keys, additions, accumulators, sorter } = overlay;
        additions.replace_keys(keys);
        let runs = additions.list_runs(0);
        bounds.floor_ms = self.compute_floor_ms(block, &runs);

        *seal_start = self.bounds.seal_cursor;
        sealed_keys.clear();
        sorter.drop_stale_buckets(self.retained_second);
        let floor_second = bounds.get_floor_second();
        for bucket in self.list_buckets(seal_start.get_second(), &runs) {
            if bucket.second >= floor_second || sealed_keys.len() > MAX_BLOCK_SEALED_KEYS {
                break;
            }
            sorter.append_keys(&bucket, *seal_start, MAX_BLOCK_SEALED_KEYS + 1, sealed_keys)?;
        }
        let next_candidate = sealed_keys.get(MAX_BLOCK_SEALED_KEYS).copied();
        bounds.seal_cursor = next_candidate.unwrap_or(WindowKey::from_second(floor_second).max(*seal_start));
        sealed_keys.truncate(MAX_BLOCK_SEALED_KEYS);

        let runs = additions.list_runs(bounds.get_min_second());
        *accumulators = self.extend_accumulators(workers, &runs);
        let records = accumulators.iter().zip(runs).map(|(accumulator, run)| accumulator.get_record(run.key));
        Ok(self.roots.compute_root(workers, bounds.get_min_second(), &Vec::from_iter(records)))
    }

    /// `remove_buckets` must follow, unless the returned log is used.
    pub fn merge_overlay(&mut self, workers: &Workers, overlay: &mut OrderOverlay) -> Result<OrderUndoLog> {
        let Self { bounds, open_hash_count, open_bucket_count, .. } = *self;
        overlay.sorter.commit_buckets(self.retained_second);
        self.advance_bounds(overlay.bounds);
        let (runs, mut accumulators) =
            (overlay.additions.list_runs(self.bounds.get_min_second()), std::mem::take(&mut overlay.accumulators));
        let demoted_addresses = self.store_runs(workers, &runs, &mut accumulators)?;
        let accumulators = runs.iter().map(|run| run.key).zip(accumulators).collect();
        Ok(OrderUndoLog { bounds, open_hash_count, open_bucket_count, accumulators, demoted_addresses })
    }

    /// `log` is that of the newest block that has not been undone.
    pub fn undo_block(&mut self, workers: &Workers, log: OrderUndoLog, overlay: &mut OrderOverlay) {
        (self.bounds, self.open_hash_count, self.open_bucket_count) =
            (log.bounds, log.open_hash_count, log.open_bucket_count);
        overlay.sorter.drop_open_buckets(self.bounds.get_floor_second());
        let (mut addresses, mut records, mut new_seconds) = (Vec::new(), Vec::new(), Vec::new());
        for (second, accumulator) in log.accumulators {
            let mut hashes = self.buckets.remove(&second).unwrap_or_default().hashes;
            self.arena.truncate_list(&mut hashes, accumulator.get_hash_count(), &mut addresses);
            if accumulator.get_hash_count() == 0 {
                new_seconds.push(second);
            } else {
                records.push(accumulator.get_record(second));
                self.buckets.insert(second, OrderBucket { hashes, accumulator });
            }
        }
        self.roots.remove_keys(&new_seconds);
        self.roots.merge_updates(&records);

        // Each demoted hash that stays in the window is indexed again. That of a removed bucket may have been freed.
        let demoted = log.demoted_addresses.iter().filter(|(_, second)| *second >= self.retained_second);
        let mut demoted: AHashSet<_> = demoted.map(|(address, _)| *address).collect();
        addresses.iter().for_each(|address| _ = demoted.remove(address));
        let added_count = addresses.len();
        addresses.extend(demoted);
        self.index.remove_addresses(workers, &self.arena, &addresses);
        self.index.insert_addresses(workers, &self.arena, &addresses[added_count..]);
    }

    /// Sets the floor and the cursor, neither of which decreases.
    pub fn advance_bounds(&mut self, bounds: Bounds) {
        for (_, bucket) in self.buckets.range(self.bounds.get_floor_second()..bounds.get_floor_second()) {
            self.open_hash_count -= bucket.hashes.get_hash_count();
            self.open_bucket_count -= 1;
        }
        self.bounds = bounds;
    }

    /// Removes the buckets below `min_second` (V42), which no `OrderUndoLog` needs any more.
    pub fn remove_buckets(&mut self, min_second: u64) {
        self.retained_second = min_second;
        while let Some(entry) = self.buckets.first_entry().filter(|entry| *entry.key() < min_second) {
            self.removed_lists.push_back(entry.remove().hashes);
        }
        self.roots.remove_records(min_second);
    }

    /// `runs` have strictly ascending seconds, none below `Bounds::get_min_second`.
    pub fn append_runs(&mut self, workers: &Workers, runs: &[Run<IdHash>]) -> Result<()> {
        self.store_runs(workers, runs, &mut self.extend_accumulators(workers, runs)).map(drop)
    }

    fn extend_accumulators(&self, workers: &Workers, runs: &[Run<IdHash>]) -> Vec<Accumulator> {
        let copy_accumulator = |run: &Run<_>| self.buckets.get(&run.key).map(|bucket| bucket.accumulator.clone());
        let mut accumulators: Vec<_> = runs.iter().map(|run| copy_accumulator(run).unwrap_or_default()).collect();
        extend_accumulators(workers, &mut accumulators, runs);
        accumulators
    }

    /// Exchanges `accumulators` with those of the buckets. Returns the result of `OrderIndex::insert_addresses`.
    fn store_runs(
        &mut self,
        workers: &Workers,
        runs: &[Run<IdHash>],
        accumulators: &mut [Accumulator],
    ) -> Result<Vec<(u32, u64)>> {
        let hash_count: usize = runs.iter().map(|run| run.hashes.len()).sum();
        self.reclaim_hashes(workers, hash_count + MIN_RECLAIMED_HASHES);
        let (mut addresses, mut records) = (Vec::with_capacity(hash_count), Vec::with_capacity(runs.len()));
        for (run, accumulator) in runs.iter().zip(accumulators) {
            let bucket = self.buckets.entry(run.key).or_default();
            if run.key >= self.bounds.get_floor_second() {
                self.open_hash_count += run.hashes.len();
                self.open_bucket_count += usize::from(bucket.hashes.get_hash_count() == 0);
            }
            records.push(accumulator.get_record(run.key));
            std::mem::swap(&mut bucket.accumulator, accumulator);
            self.arena.append_hashes(&mut bucket.hashes, run.key, run.hashes, &mut addresses)?;
        }
        self.roots.merge_updates(&records);
        Ok(self.index.insert_addresses(workers, &self.arena, &addresses))
    }

    /// Frees `hash_count` hashes of removed buckets, or all of them.
    fn reclaim_hashes(&mut self, workers: &Workers, hash_count: usize) {
        let mut addresses = Vec::new();
        while addresses.len() < hash_count
            && let Some(list) = self.removed_lists.front_mut()
        {
            self.arena.truncate_list(
                list,
                list.get_hash_count().saturating_sub(hash_count - addresses.len()),
                &mut addresses,
            );
            if list.get_hash_count() == 0 {
                self.removed_lists.pop_front();
            }
        }
        self.index.remove_addresses(workers, &self.arena, &addresses);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::order_index::compute_keyed_id_hash;
    use crate::records::{RuleVersion, Settings};

    /// A `shift` above 0 gives all hashes a common prefix.
    fn generate_hash(index: u64, shift: u32) -> IdHash {
        (u128::from(index).wrapping_mul(0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835) >> shift).to_be_bytes()
    }

    /// Builds the overlay of a block whose floor follows `time_ms` without a delay.
    fn build_overlay(window: &OrderWindow, time_ms: u64, keys: &[WindowKey], overlay: &mut OrderOverlay) -> Digest {
        let settings = Settings { max_floor_step_ms: u32::MAX.into(), window_limit: u64::MAX, ..Settings::default() };
        let block = Block {
            version: RuleVersion::Four,
            chain_id: &[0; 32],
            height: 1,
            time_ms,
            body_count: 0,
            witness_bytes: 0,
            settings,
        };
        window.build_overlay(&Workers::new(1), &block, keys, overlay).unwrap()
    }

    fn commit_overlay(window: &mut OrderWindow, overlay: &mut OrderOverlay) {
        window.merge_overlay(&Workers::new(1), overlay).unwrap();
        window.remove_buckets(window.bounds.get_min_second());
    }

    /// Hashes repeat in other seconds, so blocks demote primary slots, also those of buckets that they remove.
    #[test]
    fn undoing_stacked_blocks_matches_a_window_that_never_had_them() {
        let workers = Workers::new(1);
        let [mut window, mut reference] = [(); 2].map(|()| OrderWindow::new(&workers, Bounds::default(), 0));
        let (mut overlay, mut reference_overlay) = (OrderOverlay::default(), OrderOverlay::default());
        let find_occurrence =
            |window: &OrderWindow, key: &WindowKey| window.find_occurrence(key, compute_keyed_id_hash(&key.hash));
        let list_keys = |floor_second: u64| {
            (floor_second..floor_second + 8)
                .flat_map(|second| (0..300).map(move |index| WindowKey::new(second, generate_hash(index, 0))))
        };
        let choose_keys = |window: &OrderWindow, seed: u64| {
            let keys = list_keys(window.bounds.get_floor_second())
                .zip(seed * 10_000..)
                .filter(|(_, index)| generate_hash(index * index, 0)[0] < 6);
            Vec::from_iter(keys.map(|(key, _)| key).filter(|key| find_occurrence(window, key) != Occurrence::OwnBucket))
        };
        for round in 0..60 {
            let keys = choose_keys(&reference, round * 10);
            let expected_root = build_overlay(&reference, round * 1000, &keys, &mut reference_overlay);
            commit_overlay(&mut reference, &mut reference_overlay);
            assert_eq!(build_overlay(&window, round * 1000, &keys, &mut overlay), expected_root, "round {round}");
            assert_eq!(overlay.sealed_keys, reference_overlay.sealed_keys, "round {round}");
            window.merge_overlay(&workers, &mut overlay).unwrap();

            let mut logs = Vec::new();
            for depth in 1..=round % 5 {
                build_overlay(
                    &window,
                    (round + depth * (round % 4)) * 1000,
                    &choose_keys(&window, round * 10 + depth),
                    &mut overlay,
                );
                logs.push(window.merge_overlay(&workers, &mut overlay).unwrap());
                window.remove_buckets(reference.bounds.get_min_second());
            }
            logs.into_iter().rev().for_each(|log| window.undo_block(&workers, log, &mut overlay));
            assert_eq!(window.compute_root(&workers), expected_root, "round {round}");
            assert_eq!(window.open_hash_count, reference.open_hash_count, "round {round}");
            for key in list_keys(round) {
                assert_eq!(find_occurrence(&window, &key), find_occurrence(&reference, &key), "round {round}, {key:?}");
            }
        }
    }

    #[test]
    fn lookups_match_a_set_of_keys_across_repeats_removals_and_chunk_reuse() {
        let workers = Workers::new(1);
        let (mut window, mut overlay) = (OrderWindow::new(&workers, Bounds::default(), 0), OrderOverlay::default());
        let mut expected_keys = BTreeSet::new();
        for floor_second in 0..40u64 {
            let mut keys = Vec::new();
            for index in 0..20_000 {
                let random_value = u128::from_be_bytes(generate_hash(floor_second * 20_000 + index, 64)) as u64;
                let hash = generate_hash(random_value % 100_003, 0);
                let key = WindowKey::new(floor_second + (random_value >> 40) % 6, hash);
                let mut buckets = floor_second..floor_second + 6;
                let expected = if expected_keys.contains(&key) {
                    Occurrence::OwnBucket
                } else if buckets.any(|second| expected_keys.contains(&WindowKey::new(second, hash))) {
                    Occurrence::OtherBucket
                } else {
                    Occurrence::Absent
                };
                assert_eq!(window.find_occurrence(&key, compute_keyed_id_hash(&hash)), expected, "{key:?}");
                keys.extend((expected != Occurrence::OwnBucket).then_some(key));
            }
            keys.retain(|key| expected_keys.insert(*key));
            let root = build_overlay(&window, (floor_second + 1) * 1000, &keys, &mut overlay);
            commit_overlay(&mut window, &mut overlay);
            assert_eq!(window.compute_root(&workers), root);
            let open_keys = expected_keys.split_off(&WindowKey::from_second(floor_second + 1));
            assert!(overlay.sealed_keys.iter().eq(&expected_keys), "floor_second {floor_second}");
            expected_keys = open_keys;
            assert_eq!(window.open_hash_count, expected_keys.len());
            assert!(window.removed_lists.len() <= 2, "floor_second {floor_second}");
        }
    }

    #[test]
    fn seals_a_large_bucket_in_order_after_a_discarded_block_of_equal_size() {
        let workers = Workers::new(1);
        for shift in [0, 32] {
            let keys: Vec<_> = (0..602_000).map(|index| WindowKey::new(0, generate_hash(index, shift))).collect();
            let (mut window, mut overlay) = (OrderWindow::new(&workers, Bounds::default(), 0), OrderOverlay::default());
            build_overlay(&window, 0, &keys[..600_000], &mut overlay);
            commit_overlay(&mut window, &mut overlay);
            build_overlay(&window, 1000, &keys[601_000..], &mut overlay);
            build_overlay(&window, 0, &keys[600_000..601_000], &mut overlay);
            commit_overlay(&mut window, &mut overlay);

            let mut expected_keys = keys[..601_000].to_vec();
            expected_keys.sort_unstable();
            for expected in expected_keys.chunks(MAX_BLOCK_SEALED_KEYS) {
                assert_eq!(window.buckets.len(), 1);
                build_overlay(&window, 1000, &[], &mut overlay);
                commit_overlay(&mut window, &mut overlay);
                assert!(overlay.sealed_keys == expected, "shift {shift}");
            }
            assert_eq!((window.buckets.len(), window.bounds.seal_cursor), (0, WindowKey::from_second(1)));
        }
    }
}
