//! The window of version 4 with its floor and seal cursor: V32, V33, V35, V41, V42 and V48.
//!
//! A block only appends to pages. Its commit or the next block, whichever is first, indexes the new hashes. Only a commit
//! removes buckets. A removed bucket is invisible at once, and later commits reclaim its pages in proportion to their own work.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use anyhow::{Result, ensure};

use crate::block::{BlockHeader, Presence};
use crate::bucket::check_hash_count;
use crate::bucket_list::BucketList;
use crate::hashing::Tag;
use crate::id_pages::{IdPages, get_locations};
use crate::merkle::{Frontier, HASHES_PER_LEAF, hash_commitment, hash_leaves};
use crate::parallel::Schedule;
use crate::payments::Payments;
use crate::records::{
    BucketRecord, Digest, IdHash, MAX_BLOCK_SEALED_KEYS, MAX_CLOCK_SKEW_MS, MAX_OPEN_BUCKETS, SECOND_LIMIT,
    UPGRADE_PAUSE_MS, WindowKey,
};
use crate::seal_order::SealOrder;

/// The hashes that even an empty block reclaims.
const MIN_RECLAIMED_HASHES: usize = 1024;
/// The seal order of a larger removed bucket is freed gradually, with its pages.
const MAX_HASHES_FREED_AT_ONCE: usize = 1 << 22;
const PAGES_PER_TASK: usize = 64;

/// The floor and the seal cursor (V31).
#[derive(Clone, Copy, Default)]
pub struct Bounds {
    pub floor_ms: u64,
    pub seal_cursor: WindowKey,
}

impl Bounds {
    /// V35. Also returns the carry second.
    pub fn from_first_block(header: &BlockHeader) -> (Self, u64) {
        let carry_second = (header.time_ms + MAX_CLOCK_SKEW_MS) / 1000;
        let (floor_ms, cursor_second) = match header.height {
            1 => (header.time_ms.saturating_sub(header.settings.floor.lifetime_ms.get().into()), 0),
            _ => (header.time_ms + UPGRADE_PAUSE_MS, carry_second + 1),
        };
        (Self { floor_ms, seal_cursor: WindowKey::from_second(cursor_second) }, carry_second)
    }

    fn get_floor_second(&self) -> u64 {
        self.floor_ms / 1000
    }

    /// V42 removes every bucket below this second.
    pub fn get_min_second(&self) -> u64 {
        self.get_floor_second().min(self.seal_cursor.second.get())
    }
}

/// The bounds, and the totals of the buckets that are open under them.
#[derive(Clone, Copy, Default)]
struct Position {
    bounds: Bounds,
    open_hash_count: u64,
    open_bucket_count: usize,
}

/// The part of a bucket that a discard restores by copying.
#[derive(Clone, Default)]
struct Commitment {
    hash_count: usize,
    /// Covers the full pages.
    frontier: Frontier,
    root: Digest,
}

#[derive(Default)]
struct IdBucket {
    page_ids: Vec<u32>,
    commitment: Commitment,
    seal_order: Option<Box<SealOrder>>,
}

/// An append to one page, of the hashes from `run_offset` on in run `run_index`.
struct PageWrite {
    page_id: u32,
    indexes: Range<usize>,
    run_index: usize,
    run_offset: usize,
}

/// What a commit or a discard needs of one block.
#[derive(Default)]
struct PendingBlock {
    previous_position: Position,
    /// The buckets that the block appended to, as they were before it, by ascending second.
    undo_log: Vec<(u64, Commitment)>,
    added_locations: Vec<Range<u32>>,
    /// Present once the additions are indexed: the location and second of each key that then was not its hash's latest.
    displaced_keys: Option<Vec<(u32, u64)>>,
    sealed_count: usize,
}

#[derive(Default)]
pub struct IdWindow {
    pages: IdPages,
    buckets: BTreeMap<u64, IdBucket>,
    records: BucketList,
    position: Position,
    /// Oldest first (X16).
    pending_blocks: VecDeque<PendingBlock>,
    /// Oldest first. Their hashes are still indexed.
    removed_buckets: VecDeque<IdBucket>,
}

impl IdWindow {
    /// Loads `buckets`, each a second and a hash count, by ascending second. For `read_hashes`, see `append_runs`.
    pub fn load_buckets(
        bounds: Bounds,
        buckets: &[(u64, usize)],
        read_hashes: impl Fn(usize, usize, &mut [IdHash]) -> Result<()> + Sync,
    ) -> Result<Self> {
        let mut window = Self { position: Position { bounds, ..Position::default() }, ..Self::default() };
        window.begin_block()?;
        window.append_runs(buckets, read_hashes)?;
        if let [(_, hash_count)] = buckets {
            window.pages.reserve_distinct_hashes(*hash_count)?;
        }
        window.commit_block()?;
        Ok(window)
    }

    /// V35: copies the hashes of `payments` to the bucket of `carry_second`.
    pub fn from_payments(bounds: Bounds, carry_second: u64, payments: &Payments) -> Result<Self> {
        let bucket = Some((carry_second, payments.count_hashes())).filter(|&(_, hash_count)| hash_count > 0);
        Self::load_buckets(bounds, bucket.as_slice(), |_, start, hashes| {
            for (index, hash) in (start..).zip(hashes) {
                hash.copy_from_slice(&payments.get_hash(index)[..size_of::<IdHash>()]);
            }
            Ok(())
        })
    }

    /// Includes each pending block whose `finish_block` has run.
    pub fn get_bounds(&self) -> Bounds {
        self.position.bounds
    }

    #[inline]
    pub fn prefetch_slot(&self, fingerprint: u32) {
        self.pages.prefetch_slot(fingerprint);
    }

    /// Searches the parent state for `key`, which is not below the floor.
    #[inline]
    pub fn find_key(&self, key: &WindowKey, fingerprint: u32) -> Presence {
        self.pages.find_key(key, fingerprint, self.position.bounds.get_min_second())
    }

    /// Makes the previous block's additions visible to `find_key`, and starts a pending block.
    pub fn begin_block(&mut self) -> Result<()> {
        if let Some(block) = self.pending_blocks.back_mut().filter(|block| block.displaced_keys.is_none()) {
            let displaced_keys = block.displaced_keys.insert(Vec::new());
            self.pages
                .index_locations(&block.added_locations, |location, second| displaced_keys.push((location, second)))?;
        }
        self.pending_blocks.push_back(PendingBlock { previous_position: self.position, ..PendingBlock::default() });
        Ok(())
    }

    /// Appends the block's `additions`, advances the floor (V41) and replaces `sealed_keys` (V42).
    pub fn finish_block(
        &mut self,
        header: &BlockHeader,
        additions: &[WindowKey],
        sealed_keys: &mut Vec<WindowKey>,
    ) -> Result<()> {
        self.append_keys(additions, 0)?;
        let (settings, floor_ms) = (&header.settings.floor, self.position.bounds.floor_ms);
        let target_ms = header.time_ms.saturating_sub(settings.lifetime_ms.get().into());
        let max_floor_ms = match settings.max_floor_step_ms.get() {
            u32::MAX => u64::MAX,
            step_ms => floor_ms.saturating_add(step_ms.into()),
        };
        self.raise_floor(target_ms.clamp(floor_ms, max_floor_ms));
        while self.position.open_hash_count > settings.window_limit.get()
            || self.position.open_bucket_count > MAX_OPEN_BUCKETS
        {
            let mut open_buckets = self.buckets.range(self.position.bounds.get_floor_second()..);
            let (&second, _) = open_buckets.next().expect("the open totals are above 0");
            self.raise_floor((second + 1) * 1000);
        }
        self.seal_keys(sealed_keys);
        Ok(())
    }

    /// Returns `window_root` (V47), without the buckets that pending blocks remove.
    pub fn compute_root(&mut self, schedule: Schedule) -> Digest {
        self.records.compute_root_from(self.position.bounds.get_min_second(), schedule)
    }

    fn get_committed_bounds(&self) -> Bounds {
        self.pending_blocks.front().map_or(self.position, |block| block.previous_position).bounds
    }

    /// Commits the oldest pending block.
    pub fn commit_block(&mut self) -> Result<()> {
        let PendingBlock { added_locations, displaced_keys, sealed_count, .. } =
            self.pending_blocks.pop_front().expect("a block is pending");
        let min_second = self.get_committed_bounds().get_min_second();
        while let Some(entry) = self.buckets.first_entry().filter(|entry| *entry.key() < min_second) {
            self.records.remove_records_through(*entry.key());
            let mut bucket = entry.remove();
            bucket.seal_order.take_if(|_| bucket.commitment.hash_count <= MAX_HASHES_FREED_AT_ONCE);
            self.removed_buckets.push_back(bucket);
        }
        if displaced_keys.is_none() {
            self.pages.index_locations(&added_locations, |_, _| {})?;
        }
        let added_count: usize = added_locations.iter().map(ExactSizeIterator::len).sum();
        // Twice the additions outpaces them. The sealed keys keep reclamation going while only a backlog is sealed.
        self.reclaim_hashes(MIN_RECLAIMED_HASHES + 2 * added_count + sealed_count / 8)
    }

    /// Reverts the newest pending block.
    pub fn discard_block(&mut self) -> Result<()> {
        let block = self.pending_blocks.pop_back().expect("a block is pending");
        self.position = block.previous_position;
        if block.displaced_keys.is_some() {
            self.pages.unindex_locations(&block.added_locations)?;
        }
        let (mut restored_records, mut removed_seconds) = (Vec::new(), Vec::new());
        for (second, commitment) in block.undo_log {
            let bucket = self.buckets.get_mut(&second).expect("only a commit removes buckets");
            let page_count = commitment.hash_count.div_ceil(HASHES_PER_LEAF);
            bucket.page_ids.drain(page_count..).for_each(|page_id| self.pages.free_page(page_id));
            if let Some(&page_id) = bucket.page_ids.last() {
                let page_length = commitment.hash_count - (page_count - 1) * HASHES_PER_LEAF;
                self.pages.pages[page_id as usize].hashes.truncate(page_length);
                restored_records.push(BucketRecord { height: second.into(), root: commitment.root });
                (bucket.commitment, bucket.seal_order) = (commitment, None);
            } else {
                self.buckets.remove(&second);
                removed_seconds.push(second);
            }
        }
        self.records.write_records(restored_records);
        self.records.remove_records(&removed_seconds);
        // A commit may have reclaimed the page of a key below this second.
        let min_second = self.get_committed_bounds().get_min_second();
        let live_keys = block.displaced_keys.into_iter().flatten().filter(|&(_, second)| second >= min_second);
        self.pages.reindex_locations(live_keys.map(|(location, _)| location))
    }

    /// V48, steps 2 and 3.
    pub fn apply_additions(&mut self, bounds: Bounds, additions: &[WindowKey]) -> Result<()> {
        let Bounds { floor_ms, seal_cursor } = self.position.bounds;
        ensure!(bounds.floor_ms >= floor_ms, "floor_ms {} is below the state's {floor_ms}", bounds.floor_ms);
        ensure!(
            bounds.seal_cursor >= seal_cursor,
            "seal_cursor of second {} is below the state's, of second {}",
            bounds.seal_cursor.second,
            seal_cursor.second
        );
        self.begin_block()?;
        self.raise_floor(bounds.floor_ms);
        self.position.bounds = bounds;
        // The write set may remove as much as it adds, so reclaiming first lowers the peak memory.
        self.commit_block()?;
        self.reclaim_hashes(additions.len())?;
        self.begin_block()?;
        self.append_keys(additions, bounds.get_min_second())?;
        self.commit_block()
    }

    /// Appends those of `keys` whose second is at least `min_second`.
    fn append_keys(&mut self, keys: &[WindowKey], min_second: u64) -> Result<()> {
        let mut groups: BTreeMap<u64, Vec<IdHash>> = BTreeMap::new();
        for run in keys.chunk_by(|left, right| left.second == right.second) {
            if run[0].second.get() >= min_second {
                groups.entry(run[0].second.get()).or_default().extend(run.iter().map(|key| key.hash));
            }
        }
        let runs: Vec<_> = groups.iter().map(|(&second, hashes)| (second, hashes.len())).collect();
        let groups: Vec<_> = groups.into_values().collect();
        self.append_runs(&runs, |run_index, start, hashes| {
            hashes.copy_from_slice(&groups[run_index][start..][..hashes.len()]);
            Ok(())
        })
    }

    /// Appends `runs`, each a second and a hash count above 0, by ascending second, and updates their buckets' roots.
    ///
    /// `read_hashes(run_index, start, buffer)` fills `buffer` from the `start`-th hash of that run on.
    fn append_runs(
        &mut self,
        runs: &[(u64, usize)],
        read_hashes: impl Fn(usize, usize, &mut [IdHash]) -> Result<()> + Sync,
    ) -> Result<()> {
        let writes = self.plan_page_writes(runs)?;
        let schedule = Schedule::from_record_count(writes.len().saturating_mul(HASHES_PER_LEAF / 4));
        let (pages, block) = (&mut self.pages.pages, self.pending_blocks.back_mut().expect("a block is pending"));
        let mut buffers: Vec<_> =
            writes.iter().map(|write| std::mem::take(&mut pages[write.page_id as usize].hashes)).collect();
        let tasks = writes.chunks(PAGES_PER_TASK).zip(buffers.chunks_mut(PAGES_PER_TASK));
        let results = schedule.map_tasks(tasks, |(writes, buffers)| {
            writes.iter().zip(buffers).try_for_each(|(write, hashes)| {
                // Doubling would waste a quarter of a window of small buckets.
                hashes.reserve_exact(write.indexes.len());
                hashes.resize(write.indexes.end, IdHash::default());
                read_hashes(write.run_index, write.run_offset, &mut hashes[write.indexes.clone()])
            })
        });
        results.into_iter().collect::<Result<()>>()?;
        let digests = hash_leaves(&buffers, schedule, |hashes, buffer| buffer.extend_from_slice(hashes.as_flattened()));
        for (write, hashes) in writes.iter().zip(buffers) {
            pages[write.page_id as usize].hashes = hashes;
            block.added_locations.push(get_locations(write.page_id, write.indexes.clone()));
        }

        let mut remaining_digests = digests.as_slice();
        let tasks = writes.chunk_by(|left, right| left.run_index == right.run_index).zip(runs).map(|(writes, run)| {
            let digests = remaining_digests.split_off(..writes.len()).expect("each write has a digest");
            (self.buckets[&run.0].commitment.clone(), run.1, digests)
        });
        let commitments =
            schedule.map_tasks(tasks, |(Commitment { hash_count, mut frontier, .. }, added_count, digests)| {
                let hash_count = hash_count + added_count;
                let (full_leaves, partial_leaf) =
                    digests.split_at(digests.len() - usize::from(hash_count % HASHES_PER_LEAF > 0));
                full_leaves.iter().for_each(|&leaf| frontier.append_leaf(leaf));
                let root =
                    hash_commitment(Tag::Bucket, hash_count, &frontier.compute_root(partial_leaf.first().copied()));
                Commitment { hash_count, frontier, root }
            });
        let records = runs.iter().zip(commitments).map(|(&(second, _), commitment)| {
            let bucket = self.buckets.get_mut(&second).expect("plan_page_writes created the bucket");
            block.undo_log.push((second, std::mem::replace(&mut bucket.commitment, commitment)));
            BucketRecord { height: second.into(), root: bucket.commitment.root }
        });
        self.records.write_records(records);
        Ok(())
    }

    /// Creates the buckets and pages for `runs`, and adds the runs to the open totals.
    fn plan_page_writes(&mut self, runs: &[(u64, usize)]) -> Result<Vec<PageWrite>> {
        let mut writes = Vec::new();
        for (run_index, &(second, added_count)) in runs.iter().enumerate() {
            ensure!(second < SECOND_LIMIT, "bucket second {second} is not below 2^54");
            let bucket = self.buckets.entry(second).or_default();
            let hash_count = bucket.commitment.hash_count;
            check_hash_count(hash_count + added_count)?;
            bucket.seal_order = None;
            if second >= self.position.bounds.get_floor_second() {
                self.position.open_hash_count += added_count as u64;
                self.position.open_bucket_count += usize::from(hash_count == 0);
            }
            let mut run_offset = 0;
            while run_offset < added_count {
                let start = (hash_count + run_offset) % HASHES_PER_LEAF;
                if start == 0 {
                    bucket.page_ids.push(self.pages.allocate_page(second)?);
                }
                let indexes = start..HASHES_PER_LEAF.min(start + added_count - run_offset);
                let (page_id, length) = (bucket.page_ids[bucket.page_ids.len() - 1], indexes.len());
                writes.push(PageWrite { page_id, indexes, run_index, run_offset });
                run_offset += length;
            }
        }
        Ok(writes)
    }

    fn raise_floor(&mut self, floor_ms: u64) {
        for (_, bucket) in self.buckets.range(self.position.bounds.get_floor_second()..floor_ms / 1000) {
            self.position.open_hash_count -= bucket.commitment.hash_count as u64;
            self.position.open_bucket_count -= 1;
        }
        self.position.bounds.floor_ms = floor_ms;
    }

    /// V42. One candidate beyond the limit is collected, because it becomes the cursor.
    fn seal_keys(&mut self, sealed_keys: &mut Vec<WindowKey>) {
        let seal_start = self.position.bounds.seal_cursor;
        let limit = seal_start.max(WindowKey::from_second(self.position.bounds.get_floor_second()));
        let pages = &self.pages.pages;
        sealed_keys.clear();
        for (&second, bucket) in self.buckets.range_mut(seal_start.second.get()..limit.second.get()) {
            let IdBucket { page_ids, commitment, seal_order } = bucket;
            let get_page = |&page_id: &u32| &pages[page_id as usize].hashes;
            let get_hash =
                |index: u32| &get_page(&page_ids[index as usize / HASHES_PER_LEAF])[index as usize % HASHES_PER_LEAF];
            let order = seal_order.get_or_insert_with(|| {
                Box::new(SealOrder::from_hashes(commitment.hash_count, page_ids.iter().flat_map(get_page)))
            });
            let min_hash = seal_start.max(WindowKey::from_second(second)).hash;
            let indexes =
                order.list_ascending_indexes(&min_hash, MAX_BLOCK_SEALED_KEYS + 1 - sealed_keys.len(), get_hash);
            sealed_keys
                .extend(indexes.iter().map(|&index| WindowKey { second: second.into(), hash: *get_hash(index) }));
            if sealed_keys.len() > MAX_BLOCK_SEALED_KEYS {
                break;
            }
            if commitment.hash_count <= MAX_BLOCK_SEALED_KEYS {
                *seal_order = None;
            }
        }
        let is_truncated = sealed_keys.len() > MAX_BLOCK_SEALED_KEYS;
        self.position.bounds.seal_cursor = sealed_keys.pop_if(|_| is_truncated).unwrap_or(limit);
        self.pending_blocks.back_mut().expect("a block is pending").sealed_count = sealed_keys.len();
    }

    /// Reclaims whole pages of the removed buckets, until they held `target_count` hashes.
    fn reclaim_hashes(&mut self, target_count: usize) -> Result<()> {
        let (mut page_ids, mut hash_count) = (Vec::new(), 0);
        while hash_count < target_count
            && let Some(bucket) = self.removed_buckets.front_mut()
        {
            if let Some(page_id) = bucket.page_ids.pop() {
                hash_count += self.pages.pages[page_id as usize].hashes.len();
                page_ids.push(page_id);
            } else {
                self.removed_buckets.pop_front();
            }
        }
        if let Some(IdBucket { page_ids, seal_order: Some(order), .. }) = self.removed_buckets.front_mut() {
            order.release_memory(page_ids.len() * HASHES_PER_LEAF);
        }
        self.pages.reclaim_pages(&page_ids)
    }
}
