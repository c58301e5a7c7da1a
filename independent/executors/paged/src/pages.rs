//! The committed accounts or hold slots, in fixed-size pages. Each page is one Merkle leaf (E16, V21).

use std::sync::{Mutex, PoisonError};

use anyhow::Result;
use bytemuck::Zeroable;

use crate::hashing::{GROUP_SIZE, HashQueue, Tag, hash_commitment, hash_groups, hash_leaf};
use crate::mapped::{BURST_LENGTH, MappedArray, prefetch_record};
use crate::records::{Change, Digest};
use crate::totals::{PagedRecord, Totals};
use crate::tree::{Node, Tree, TreeOverlay, split_runs};
use crate::workers::Workers;

type Page<T> = [T; GROUP_SIZE];

/// 6 MiB, a multiple of the huge page size, so that two threads never fault the same page.
const LOAD_TASK_PAGES: usize = 16_384;
/// 192 KiB, so that the pages are hashed while they are in the L2 cache.
const LOAD_READ_PAGES: usize = 512;
const MAX_TASK_COUNT: usize = 64;
const BURST_PAGES: usize = 16;

fn get_page_index<T>(change: &Change<T>) -> usize {
    change.id as usize / GROUP_SIZE
}

pub struct PageStore<T> {
    pages: MappedArray<Page<T>>,
    record_count: usize,
    tree: Tree,
    totals: Totals,
}

impl<T: PagedRecord> PageStore<T> {
    /// Loads `record_count` records. `read_records(first_id, buffer)` fills `buffer`, starting at `first_id`.
    pub fn load_records(
        workers: &Workers,
        record_count: usize,
        read_records: impl Fn(usize, &mut [T]) -> Result<()> + Sync,
    ) -> Result<Self> {
        let (mut pages, mut leaves) = (MappedArray::<Page<T>>::default(), MappedArray::<Digest>::default());
        pages.resize(record_count.div_ceil(GROUP_SIZE))?;
        leaves.resize(pages.len())?;
        let records = &mut pages.as_flattened_mut()[..record_count];
        let tasks = records.chunks_mut(LOAD_TASK_PAGES * GROUP_SIZE).zip(leaves.chunks_mut(LOAD_TASK_PAGES));
        let mut totals = Totals::default();
        let shared_totals = Mutex::new(&mut totals);
        workers.try_run_tasks(record_count, tasks.enumerate(), |(task_index, (records, leaves))| {
            let mut task_totals = Totals::default();
            let mut first_id = task_index * LOAD_TASK_PAGES * GROUP_SIZE;
            for (records, leaves) in
                records.chunks_mut(LOAD_READ_PAGES * GROUP_SIZE).zip(leaves.chunks_mut(LOAD_READ_PAGES))
            {
                read_records(first_id, records)?;
                first_id += records.len();
                hash_groups(records, leaves);
                records.iter().for_each(|record| task_totals.add_record(record, 1));
            }
            shared_totals.lock().unwrap_or_else(PoisonError::into_inner).add_totals(&task_totals);
            Ok(())
        })?;
        Ok(Self { pages, record_count, tree: Tree::from_leaves(workers, leaves)?, totals })
    }

    pub fn get_totals(&self) -> &Totals {
        &self.totals
    }

    pub fn get_records(&self) -> &[T] {
        &self.pages.as_flattened()[..self.record_count]
    }

    /// Fills `copies` with the records that have `ids`.
    pub fn copy_records(&self, ids: &[u32], copies: &mut [Change<T>]) {
        let records = self.get_records();
        for (ids, copies) in ids.chunks(BURST_LENGTH).zip(copies.chunks_mut(BURST_LENGTH)) {
            ids.iter().for_each(|&id| prefetch_record(records, id as usize));
            ids.iter().zip(copies).for_each(|(&id, copy)| *copy = Change { id, record: records[id as usize] });
        }
    }

    pub fn compute_root(&self) -> Digest {
        hash_commitment(T::TAG, self.record_count, &self.tree.get_root())
    }

    fn count_records_after(&self, changes: &[Change<T>]) -> usize {
        self.record_count.max(changes.last().map_or(0, |change| change.id as usize + 1))
    }

    /// Returns the commitment with `changes` applied, and stores the dirty tree nodes in `overlay`. The ids of
    /// `changes` are strictly ascending and leave no gap after the committed records.
    pub fn build_overlay(&self, workers: &Workers, changes: &[Change<T>], overlay: &mut TreeOverlay) -> Digest {
        let record_count = self.count_records_after(changes);
        let page_count = record_count.div_ceil(GROUP_SIZE);
        let runs = split_runs(changes, page_count, get_page_index);
        let root = self.tree.build_overlay(workers, overlay, page_count, &runs, |run, leaves| {
            self.hash_dirty_pages(run, record_count, leaves);
        });
        hash_commitment(T::TAG, record_count, &root)
    }

    fn hash_dirty_pages(&self, changes: &[Change<T>], record_count: usize, leaves: &mut Vec<Node>) {
        let pages = &*self.pages;
        let groups = changes.chunk_by(|left, right| get_page_index(left) == get_page_index(right));
        let mut upcoming_groups = groups.clone();
        let (mut queue, empty_page) = (HashQueue::<Page<T>>::new(Tag::Leaf), Page::zeroed());
        for (group_index, group) in groups.enumerate() {
            if group_index % BURST_PAGES == 0 {
                // Stays one burst ahead, so that the pages arrive while earlier ones are hashed.
                let burst = upcoming_groups.by_ref().take(if group_index == 0 { 2 * BURST_PAGES } else { BURST_PAGES });
                burst.for_each(|upcoming| prefetch_record(pages, get_page_index(&upcoming[0])));
            }
            let page_index = get_page_index(&group[0]);
            let write_page = |bytes: &mut [u8]| {
                bytes.copy_from_slice(bytemuck::bytes_of(pages.get(page_index).unwrap_or(&empty_page)));
                for change in group {
                    let offset = change.id as usize % GROUP_SIZE * size_of::<T>();
                    bytes[offset..][..size_of::<T>()].copy_from_slice(bytemuck::bytes_of(&{ change.record }));
                }
            };
            let page_length = GROUP_SIZE.min(record_count - page_index * GROUP_SIZE);
            let position = leaves.len();
            leaves.push(Node { index: page_index as u32, digest: Digest::default() });
            if page_length == GROUP_SIZE {
                queue.push_input_with(position, write_page, |leaf, digest| leaves[leaf].digest = digest);
            } else {
                let mut page = empty_page;
                write_page(bytemuck::bytes_of_mut(&mut page));
                leaves[position].digest = hash_leaf(&page[..page_length]);
            }
        }
        queue.flush_digests(|leaf, digest| leaves[leaf].digest = digest);
    }

    /// Commits `changes` and the `overlay` that `build_overlay` computed for them.
    pub fn merge_overlay(&mut self, workers: &Workers, changes: &[Change<T>], overlay: &TreeOverlay) -> Result<()> {
        self.record_count = self.count_records_after(changes);
        self.pages.resize(self.record_count.div_ceil(GROUP_SIZE))?;
        let range_length = self.record_count.div_ceil(MAX_TASK_COUNT).max(1);
        let shared_totals = Mutex::new(&mut self.totals);
        let ranges = self.pages.as_flattened_mut().chunks_mut(range_length).enumerate();
        workers.run_tasks(changes.len() / 4, ranges, |(range_index, records)| {
            let first_id = range_index * range_length;
            let find_change = |id| changes.partition_point(|change| (change.id as usize) < id);
            let run = &changes[find_change(first_id)..find_change(first_id + records.len())];
            let mut task_totals = Totals::default();
            for burst in run.chunks(BURST_LENGTH) {
                burst.iter().for_each(|change| prefetch_record(records, change.id as usize - first_id));
                for change in burst {
                    let record = &mut records[change.id as usize - first_id];
                    task_totals.add_record(record, -1);
                    *record = change.record;
                    task_totals.add_record(record, 1);
                }
            }
            shared_totals.lock().unwrap_or_else(PoisonError::into_inner).add_totals(&task_totals);
        });
        self.tree.merge_overlay(workers, overlay)
    }

    /// Removes the records from `record_count` on, which are zero.
    pub fn truncate_records(
        &mut self,
        workers: &Workers,
        record_count: usize,
        overlay: &mut TreeOverlay,
    ) -> Result<()> {
        self.record_count = record_count;
        // Rewriting the last record recomputes the right edge of the tree.
        let last_change = self.get_records().last().map(|&record| Change { id: record_count as u32 - 1, record });
        self.build_overlay(workers, last_change.as_slice(), overlay);
        self.merge_overlay(workers, last_change.as_slice(), overlay)
    }
}
