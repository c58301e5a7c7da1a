//! Finalized blocks and their manifests, in one append-only segment per range of heights.
//!
//! Records are appended in any order, so backfill uses the same path as commit. A segment that holds all of its
//! blocks and complete manifests is renamed from `.open` to `.log`, so a start scans only the few open ones.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use lru::LruCache;
use parking_lot::{Mutex, RwLockReadGuard};
use qledger_files::rename_durably;
use qledger_types::{FinalizedBlock, Hash, Header, Height, MemberId, Receipt, ReceiptScheme, encode};
use rangemap::RangeSet;

use crate::block_record::{self, BlockReader, BlockSummary, Layout};
use crate::block_times::BlockTimes;
use crate::directory::{BATCH_DIRECTORY, BLOCK_DIRECTORY};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{build_numbered_path, list_numbers, remove_file};
use crate::log_file::{Extent, LogFile};
use crate::manifest::Manifest;
use crate::member_outputs::MemberOutputs;
use crate::monitor::{Monitor, ReadOutcome};

pub const SEGMENT_HEIGHTS: u64 = 64;
const MAX_IDLE_SEGMENTS: usize = 16;
/// An append writes a manifest, a block or both, and starts only after the previous one was synced.
const MAX_APPENDED_RECORDS: usize = 2;
const OPEN_EXTENSION: &str = "open";
const SEALED_EXTENSION: &str = "log";

/// Only format version 1 wrote the plain variants.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Key {
    PlainBlock { height: Height, layout: Layout },
    PlainManifest { height: Height, is_complete: bool },
    Block { height: Height, layout: Layout },
    Manifest { height: Height, is_complete: bool },
}

impl Key {
    fn get_height(self) -> Height {
        let (Self::PlainBlock { height, .. }
        | Self::PlainManifest { height, .. }
        | Self::Block { height, .. }
        | Self::Manifest { height, .. }) = self;
        height
    }
}

#[derive(Clone, Copy)]
struct ManifestFlags {
    is_complete: bool,
    is_plain: bool,
}

#[derive(Default, Clone, Copy)]
struct Slot {
    block: Option<(Extent, Layout)>,
    manifest: Option<(Extent, ManifestFlags)>,
}

impl Slot {
    fn is_complete(&self) -> bool {
        self.block.is_some() && self.has_complete_manifest()
    }

    fn has_complete_manifest(&self) -> bool {
        self.manifest.is_some_and(|(_, flags)| flags.is_complete)
    }
}

#[derive(Default)]
struct Tail {
    end: u64,
    is_sealed: bool,
    is_pruned: bool,
    /// An unreadable sector may have hidden records from the scan.
    is_scan_incomplete: bool,
}

struct Segment {
    heights: Range<Height>,
    /// Unset until the file exists.
    file: OnceLock<LogFile>,
    /// Empty until the file is scanned. Never locked across a write or a sync.
    slots: Mutex<Vec<Slot>>,
    /// By the offset of a record that replaced another, the slot before that. Locked after `slots`.
    replaced_slots: Mutex<BTreeMap<u64, Slot>>,
    /// Locked before `slots`.
    tail: Mutex<Tail>,
}

impl Segment {
    fn get_slot_index(&self, height: Height) -> usize {
        (height - self.heights.start) as usize
    }

    fn insert_record(&self, slots: &mut [Slot], key: Key, extent: Extent) {
        let height = key.get_height();
        if self.heights.contains(&height) {
            let slot = &mut slots[self.get_slot_index(height)];
            let is_plain = matches!(key, Key::PlainBlock { .. } | Key::PlainManifest { .. });
            let previous = *slot;
            let is_replacement = match key {
                Key::PlainBlock { layout, .. } | Key::Block { layout, .. } => {
                    slot.block.replace((extent, Layout { is_plain, ..layout })).is_some()
                }
                Key::PlainManifest { is_complete, .. } | Key::Manifest { is_complete, .. } => {
                    slot.manifest.replace((extent, ManifestFlags { is_complete, is_plain })).is_some()
                }
            };
            if is_replacement {
                self.replaced_slots.lock().insert(extent.offset, previous);
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RecordKind {
    Block,
    Manifest,
}

#[derive(Default, Clone)]
pub struct Coverage {
    pub stored: RangeSet<Height>,
    /// Heights that left `stored` because a read failed. Their records are unchanged.
    pub unreadable: RangeSet<Height>,
    /// Heights whose manifest, or a batch that it locates, failed a read. Only a complete manifest may replace theirs.
    pub unreadable_batches: RangeSet<Height>,
    /// Heights that are or were in either of those sets.
    pub failed_reads: RangeSet<Height>,
    pub with_manifest: RangeSet<Height>,
    /// Heights whose manifest locates every batch.
    pub with_batches: RangeSet<Height>,
    /// The lowest height that had a record, even if its block was damaged or pruned since.
    pub first_height: Option<Height>,
    /// How often damage has removed a height from `stored`.
    pub loss_count: u64,
}

impl Coverage {
    /// The heights whose block may be on the disk, readable or not.
    pub fn list_held_heights(&self) -> RangeSet<Height> {
        &self.stored | &self.unreadable
    }

    fn get_unreadable(&mut self, kind: RecordKind) -> &mut RangeSet<Height> {
        match kind {
            RecordKind::Block => &mut self.unreadable,
            RecordKind::Manifest => &mut self.unreadable_batches,
        }
    }

    fn remove_heights(&mut self, heights: Range<Height>) {
        for set in [&mut self.stored, &mut self.with_manifest, &mut self.with_batches] {
            set.remove(heights.clone());
        }
    }
}

pub struct BlockLog {
    directory: PathBuf,
    reader: BlockReader,
    is_writable: bool,
    monitor: Arc<Monitor>,
    coverage: Mutex<Coverage>,
    segments: Mutex<LruCache<Height, Arc<Segment>>>,
    /// The heights of the segments that this process has scanned, whose records are therefore durable.
    recovered_heights: Mutex<RangeSet<Height>>,
}

/// The first height of the segment that holds `height`. Segments start at 1, because genesis has no block.
pub fn compute_segment_start(height: Height) -> Height {
    height.saturating_sub(1) / SEGMENT_HEIGHTS * SEGMENT_HEIGHTS + 1
}

impl BlockLog {
    pub fn open(data_directory: &Path, chain_id: Hash, is_writable: bool, monitor: Arc<Monitor>) -> Result<Self> {
        let directory = data_directory.join(BLOCK_DIRECTORY);
        // Listed first: under a read-only open, the node may seal a segment between the two listings.
        let open_starts = list_numbers(&directory, OPEN_EXTENSION)?;
        let sealed_starts = list_numbers(&directory, SEALED_EXTENSION)?;
        let stored: RangeSet<_> = sealed_starts.iter().map(|start| *start..start + SEGMENT_HEIGHTS).collect();
        let first_height = sealed_starts.first().copied();
        let coverage = Mutex::new(Coverage {
            first_height,
            with_manifest: stored.clone(),
            with_batches: stored.clone(),
            stored,
            ..Coverage::default()
        });
        let log = Self {
            directory,
            reader: BlockReader { chain_id, batch_directory: data_directory.join(BATCH_DIRECTORY) },
            is_writable,
            monitor,
            coverage,
            segments: Mutex::new(LruCache::unbounded()),
            recovered_heights: Mutex::default(),
        };
        open_starts.into_iter().try_for_each(|start| log.load_segment(start).map(drop))?;
        Ok(log)
    }

    /// `None` if a read must not repair what it finds.
    fn begin_repair(&self) -> Option<RwLockReadGuard<'_, ()>> {
        self.monitor.begin_write().ok().filter(|_| self.is_writable)
    }

    pub fn get_coverage(&self) -> Coverage {
        self.coverage.lock().clone()
    }

    pub fn has_block(&self, height: Height) -> bool {
        self.coverage.lock().stored.contains(&height)
    }

    /// Whether the height is in [`Coverage::unreadable`] or [`Coverage::unreadable_batches`], according to `kind`.
    pub fn is_unreadable(&self, height: Height, kind: RecordKind) -> bool {
        self.coverage.lock().get_unreadable(kind).contains(&height)
    }

    /// For a caller that has not found the block or its batches. Fails if a failed read can be the cause, also if the
    /// height has become readable since.
    pub fn check_absence(&self, height: Height, kind: RecordKind) -> Result<()> {
        let mut coverage = self.coverage.lock();
        let present = if kind == RecordKind::Block { &coverage.stored } else { &coverage.with_batches };
        let is_restored = present.contains(&height) && coverage.failed_reads.contains(&height);
        if is_restored || coverage.get_unreadable(kind).contains(&height) {
            return Err(StorageError::BlockUnavailable { height });
        }
        Ok(())
    }

    pub fn set_unreadable(&self, height: Height, kind: RecordKind, is_unreadable: bool) -> Result<()> {
        let segment = self.load_segment(height)?;
        self.update_slots(&segment, |_| self.update_unreadable(height, kind, is_unreadable));
        Ok(())
    }

    /// Call it within [`Self::update_slots`], which derives the other sets.
    fn update_unreadable(&self, height: Height, kind: RecordKind, is_unreadable: bool) {
        let mut coverage = self.coverage.lock();
        if is_unreadable {
            coverage.get_unreadable(kind).insert(height..height + 1);
            coverage.failed_reads.insert(height..height + 1);
        } else {
            coverage.get_unreadable(kind).remove(height..height + 1);
        }
    }

    fn build_path(&self, segment: &Segment, is_sealed: bool) -> PathBuf {
        let extension = if is_sealed { SEALED_EXTENSION } else { OPEN_EXTENSION };
        build_numbered_path(&self.directory, segment.heights.start, extension)
    }

    /// Does not scan the segment.
    fn get_segment(&self, height: Height) -> Arc<Segment> {
        let (start, mut segments) = (compute_segment_start(height), self.segments.lock());
        // A segment in use is never evicted, so no file has two tails.
        if segments.len() > MAX_IDLE_SEGMENTS
            && let Some((&idle, _)) = segments.iter().rev().find(|(_, segment)| Arc::strong_count(segment) == 1)
        {
            segments.pop(&idle);
        }
        Arc::clone(segments.get_or_insert(start, || {
            let heights = start..start + SEGMENT_HEIGHTS;
            let (file, slots, replaced_slots, tail) = Default::default();
            Arc::new(Segment { heights, file, slots, replaced_slots, tail })
        }))
    }

    fn load_segment(&self, height: Height) -> Result<Arc<Segment>> {
        let segment = self.get_segment(height);
        if segment.slots.lock().is_empty() {
            let mut tail = segment.tail.lock();
            if segment.slots.lock().is_empty() {
                self.monitor.escalate_write_error(self.scan_segment(&segment, &mut tail))?;
            }
        }
        Ok(segment)
    }

    fn scan_segment(&self, segment: &Segment, tail: &mut Tail) -> Result<()> {
        let mut slots = vec![Slot::default(); SEGMENT_HEIGHTS as usize];
        for is_sealed in [false, true] {
            let Some(file) = LogFile::open(&self.build_path(segment, is_sealed), self.is_writable)? else { continue };
            let scan = file.scan_records(&self.monitor)?;
            let synced_end =
                scan.records.iter().nth_back(MAX_APPENDED_RECORDS).map_or(0, |(_, extent)| extent.get_end());
            scan.records.into_iter().for_each(|(key, extent)| segment.insert_record(&mut slots, key, extent));
            let is_durable = self.recovered_heights.lock().contains(&segment.heights.start)
                || is_sealed && slots.iter().all(Slot::is_complete);
            if !is_durable && let Some(_guard) = self.begin_repair() {
                file.recover_tail(synced_end, scan.end)?;
            }
            *tail = Tail { end: scan.end, is_sealed, is_pruned: false, is_scan_incomplete: !scan.is_complete };
            segment.file.get_or_init(|| file);
            break;
        }
        self.recovered_heights.lock().insert(segment.heights.clone());
        let is_lost = |(height, slot): &(Height, &Slot)| slot.block.is_none() && self.has_block(*height);
        if let Some((height, _)) = segment.heights.clone().zip(&slots).find(is_lost)
            && !tail.is_scan_incomplete
        {
            self.monitor.report_damage(&format_args!("block {height} is missing from {}", self.directory.display()));
        }
        self.update_slots(segment, |stored_slots| {
            for (height, slot) in segment.heights.clone().zip(&slots).filter(|_| tail.is_scan_incomplete) {
                if slot.block.is_none() {
                    self.update_unreadable(height, RecordKind::Block, true);
                }
                if !slot.has_complete_manifest() {
                    self.update_unreadable(height, RecordKind::Manifest, true);
                }
            }
            *stored_slots = slots;
        });
        self.update_name(segment, tail)
    }

    fn update_slots(&self, segment: &Segment, update: impl FnOnce(&mut Vec<Slot>)) {
        let mut slots = segment.slots.lock();
        update(&mut slots);
        let mut coverage = self.coverage.lock();
        let mut heights = segment.heights.clone().zip(slots.iter());
        let first = heights.find(|(_, slot)| slot.block.is_some() || slot.manifest.is_some());
        coverage.first_height = first.map(|(height, _)| height).into_iter().chain(coverage.first_height).min();
        let is_lost = |(height, slot): &(Height, &Slot)| slot.block.is_none() && coverage.stored.contains(height);
        coverage.loss_count += segment.heights.clone().zip(slots.iter()).filter(is_lost).count() as u64;
        coverage.remove_heights(segment.heights.clone());
        for (height, slot) in segment.heights.clone().zip(slots.iter()).filter(|(_, slot)| slot.block.is_some()) {
            if !coverage.unreadable.contains(&height) {
                coverage.stored.insert(height..height + 1);
            }
            if slot.manifest.is_some() {
                coverage.with_manifest.insert(height..height + 1);
            }
            if slot.is_complete() && !coverage.unreadable_batches.contains(&height) {
                coverage.with_batches.insert(height..height + 1);
            }
        }
    }

    /// Restores a deleted file, and seals or unseals the segment. To seal it, its records must be durable.
    fn update_name(&self, segment: &Segment, tail: &mut Tail) -> Result<()> {
        let is_complete = segment.slots.lock().iter().all(Slot::is_complete);
        let Some(_guard) = self.begin_repair().filter(|_| !tail.is_pruned) else { return Ok(()) };
        if let Some(file) = segment.file.get() {
            file.restore_if_deleted(&self.build_path(segment, tail.is_sealed), &self.monitor)?;
        }
        if is_complete != tail.is_sealed {
            let target = self.build_path(segment, is_complete);
            rename_durably(&self.build_path(segment, tail.is_sealed), &target).map_write_error(&target)?;
            tail.is_sealed = is_complete;
        }
        Ok(())
    }

    /// Appends the records of one height and syncs them. They replace earlier ones. A block comes with its encoded
    /// outputs.
    pub fn append_records(
        &self,
        height: Height,
        finalized: Option<(&FinalizedBlock, &[u8])>,
        manifest: Option<&Manifest>,
    ) -> Result<()> {
        let segment = self.load_segment(height)?;
        let mut tail = segment.tail.lock();
        let _guard = self.monitor.begin_write()?;
        if tail.is_pruned {
            return Ok(());
        }
        // Under the lock, so that no append follows a failed one.
        self.monitor.escalate_write_error(self.write_records(&segment, &mut tail, height, finalized, manifest))
    }

    fn write_records(
        &self,
        segment: &Segment,
        tail: &mut Tail,
        height: Height,
        finalized: Option<(&FinalizedBlock, &[u8])>,
        manifest: Option<&Manifest>,
    ) -> Result<()> {
        let file = match segment.file.get() {
            Some(file) => file,
            None => {
                let file = LogFile::create(&self.build_path(segment, false))?;
                segment.file.get_or_init(|| file)
            }
        };
        let mut records = Vec::new();
        let mut append_record = |key: Key, parts: &[&[u8]]| {
            let extent = file.write_record(tail.end, &key, parts)?;
            tail.end = extent.get_end();
            records.push((key, extent));
            Result::Ok(())
        };
        if let Some(manifest) = manifest {
            append_record(
                Key::Manifest { height, is_complete: manifest.is_complete() },
                &[&manifest.encode_compact()],
            )?;
        }
        if let Some((finalized, encoded_outputs)) = finalized {
            let (layout, prefix) = block_record::encode_prefix(finalized);
            append_record(Key::Block { height, layout }, &[&prefix, encoded_outputs])?;
        }
        file.sync_data()?;
        self.update_slots(segment, |slots| {
            records.into_iter().for_each(|(key, extent)| segment.insert_record(slots, key, extent));
            finalized.inspect(|_| self.update_unreadable(height, RecordKind::Block, false));
            manifest.inspect(|_| self.update_unreadable(height, RecordKind::Manifest, false));
        });
        self.update_name(segment, tail)
    }

    /// Makes the next reads of the segment that holds `height` reach the disk.
    pub fn evict_segment(&self, height: Height) -> Result<()> {
        self.load_segment(height).map(|segment| segment.file.get().into_iter().for_each(LogFile::evict_pages))
    }

    /// Opens and scans the segment that holds `height` again, unless it is in use.
    pub fn rescan_segment(&self, height: Height) -> Result<()> {
        let (start, mut segments) = (compute_segment_start(height), self.segments.lock());
        if segments.peek(&start).is_some_and(|segment| Arc::strong_count(segment) == 1) {
            segments.pop(&start);
        }
        drop(segments);
        self.load_segment(height).map(drop)
    }

    /// Scans the segment that holds `height` again if an unreadable sector may have hidden records. Returns whether none
    /// is hidden now.
    pub fn complete_scan(&self, height: Height) -> Result<bool> {
        let segment = self.load_segment(height)?;
        let mut tail = segment.tail.lock();
        if tail.is_scan_incomplete && !tail.is_pruned {
            self.monitor.escalate_write_error(self.scan_segment(&segment, &mut tail))?;
        }
        Ok(!tail.is_scan_incomplete)
    }

    /// Reads the record that `select` picks, and deletes it if it is damaged. It then reads the record which that one
    /// replaced, because the next scan would restore it unverified. An unreadable record is only listed.
    fn read_record<M: Copy, T>(
        &self,
        height: Height,
        kind: RecordKind,
        select: impl Fn(&mut Slot) -> &mut Option<(Extent, M)>,
        read: impl Fn(&LogFile, Extent, M) -> Result<T>,
    ) -> Result<ReadOutcome<T>> {
        let segment = self.load_segment(height)?;
        let index = segment.get_slot_index(height);
        let record = *select(&mut segment.slots.lock()[index]);
        let (Some(file), Some((extent, metadata))) = (segment.file.get(), record) else {
            return Ok(ReadOutcome::Absent);
        };
        let outcome = self.monitor.classify_read(read(file, extent, metadata))?;
        if let ReadOutcome::Unreadable(error) = &outcome {
            self.update_slots(&segment, |slots| {
                let is_current = select(&mut slots[index]).is_some_and(|(other, _)| other == extent);
                if is_current && !self.is_unreadable(height, kind) {
                    self.monitor.report_unreadable(error);
                    self.update_unreadable(height, kind, true);
                }
            });
        } else if let ReadOutcome::Absent = outcome
            && let Some(guard) = self.begin_repair()
        {
            let mut tail = segment.tail.lock();
            self.update_slots(&segment, |slots| {
                let record = select(&mut slots[index]);
                if record.is_some_and(|(other, _)| other == extent) {
                    *record =
                        segment.replaced_slots.lock().remove(&extent.offset).and_then(|mut slot| *select(&mut slot));
                }
            });
            let result = self.update_name(&segment, &mut tail).and_then(|()| file.delete_record(extent));
            self.monitor.escalate_write_error(result)?;
            drop((tail, guard));
            return self.read_record(height, kind, select, read);
        }
        Ok(outcome)
    }

    /// Returns `None` also if the block is unreadable, which [`Self::is_unreadable`] then tells.
    fn read_block_record<T>(
        &self,
        height: Height,
        read: impl Fn(&LogFile, Extent, Layout) -> Result<T>,
    ) -> Result<Option<T>> {
        if !self.has_block(height) {
            return Ok(None);
        }
        Ok(self.read_record(height, RecordKind::Block, |slot| &mut slot.block, read)?.into_found())
    }

    /// Reads the block, also if it is listed as unreadable.
    pub fn probe_block(&self, height: Height) -> Result<ReadOutcome<FinalizedBlock>> {
        let read_block = |file: &LogFile, extent, layout| self.reader.read_block(file, extent, layout);
        self.read_record(height, RecordKind::Block, |slot| &mut slot.block, read_block)
    }

    pub fn probe_manifest(&self, height: Height) -> Result<ReadOutcome<Manifest>> {
        let read_manifest = |file: &LogFile, extent: Extent, flags: ManifestFlags| {
            if flags.is_plain {
                return file.read_value(extent);
            }
            Manifest::decode_compact(&file.read_payload(extent)?).ok_or_else(|| file.build_damage_error(extent.offset))
        };
        self.read_record(height, RecordKind::Manifest, |slot| &mut slot.manifest, read_manifest)
    }

    /// Returns `None` also if the manifest is unreadable, which [`Self::is_unreadable`] then tells.
    pub fn read_manifest(&self, height: Height) -> Result<Option<Manifest>> {
        let coverage = self.coverage.lock();
        let is_held = coverage.stored.contains(&height) || coverage.unreadable.contains(&height);
        drop(coverage);
        if is_held { Ok(self.probe_manifest(height)?.into_found()) } else { Ok(None) }
    }

    pub fn has_manifest(&self, height: Height) -> bool {
        self.coverage.lock().with_manifest.contains(&height)
    }

    /// Whether the block has a manifest that is no newer than its own record.
    pub fn has_original_manifest(&self, height: Height) -> Result<bool> {
        if !self.has_manifest(height) {
            return Ok(false);
        }
        let segment = self.load_segment(height)?;
        let Slot { block, manifest } = segment.slots.lock()[segment.get_slot_index(height)];
        Ok(block.zip(manifest).is_some_and(|((block, _), (manifest, _))| manifest.offset < block.offset))
    }

    /// Verifies the checksums of the block's own record, and returns its length.
    pub fn verify_record(&self, height: Height) -> Result<Option<u64>> {
        self.read_block_record(height, |file, extent, _| Ok(file.read_payload(extent)?.len() as u64))
    }

    pub fn read_encoded_block(&self, height: Height) -> Result<Option<Vec<u8>>> {
        Ok(self.read_block(height)?.as_ref().map(encode))
    }

    /// Damage to a transaction from which a receipt is derived counts as damage to the block.
    pub fn read_block(&self, height: Height) -> Result<Option<FinalizedBlock>> {
        self.read_block_record(height, |file, extent, layout| self.reader.read_block(file, extent, layout))
    }

    pub fn read_summary(&self, height: Height) -> Result<Option<BlockSummary>> {
        Ok(self.read_block_record(height, block_record::read_prefix)?.map(|(summary, _)| summary))
    }

    pub fn read_times(&self, height: Height) -> Result<Option<BlockTimes>> {
        let prefix = self.read_block_record(height, block_record::read_prefix)?;
        Ok(prefix.map(|(summary, stored)| BlockTimes::new(&summary.block.header, stored)))
    }

    /// Fails if the stored block at `height` is not the parent, the equal or the child of `header` that its height implies.
    pub fn check_link(&self, height: Height, header: &Header) -> Result<()> {
        let stored = if self.has_block(height) { self.read_summary(height)? } else { None };
        let is_linked = stored.map(|summary| summary.block).is_none_or(|stored| match height.cmp(&header.height) {
            std::cmp::Ordering::Less => stored.header.compute_hash() == header.parent_hash,
            std::cmp::Ordering::Equal => stored.header == *header,
            std::cmp::Ordering::Greater => stored.header.parent_hash == header.compute_hash(),
        });
        if is_linked { Ok(()) } else { Err(StorageError::HistoryMismatch { height }) }
    }

    /// `indexes` is clamped to the block's receipt count.
    pub fn read_receipts(&self, height: Height, indexes: Range<u32>) -> Result<Option<Vec<Receipt>>> {
        let read_receipts = |file: &LogFile, extent, layout: Layout| {
            self.reader.read_receipts(
                file,
                extent,
                layout,
                clamp_indexes(indexes.clone(), layout.receipt_count as usize),
            )
        };
        self.read_block_record(height, read_receipts)
    }

    pub fn read_member_outputs(&self, height: Height, member: MemberId) -> Result<Option<MemberOutputs>> {
        let read_outputs =
            |file: &LogFile, extent, layout| self.reader.read_member_outputs(file, extent, layout, member);
        self.read_block_record(height, read_outputs)
    }

    pub fn read_receipt_scheme(&self, height: Height) -> Result<Option<ReceiptScheme>> {
        self.read_block_record(height, block_record::read_receipt_scheme)
    }

    /// Deletes the segments below `first_kept_height`, which must start a segment.
    pub fn prune_segments(&self, first_kept_height: Height) -> Result<()> {
        let mut starts = list_numbers(&self.directory, OPEN_EXTENSION)?;
        starts.extend(list_numbers(&self.directory, SEALED_EXTENSION)?);
        starts.sort_unstable();
        for start in starts.into_iter().take_while(|start| *start < first_kept_height) {
            // Not scanned, so that an unreadable file is deleted too.
            let segment = self.get_segment(start);
            let mut tail = segment.tail.lock();
            *segment.slots.lock() = vec![Slot::default(); SEGMENT_HEIGHTS as usize];
            let mut coverage = self.coverage.lock();
            coverage.remove_heights(segment.heights.clone());
            coverage.unreadable.remove(segment.heights.clone());
            coverage.unreadable_batches.remove(segment.heights.clone());
            coverage.failed_reads.remove(segment.heights.clone());
            drop(coverage);
            (tail.is_sealed, tail.is_pruned) = (false, true);
            [false, true].into_iter().try_for_each(|is_sealed| remove_file(&self.build_path(&segment, is_sealed)))?;
            // An open descriptor would keep the bytes allocated.
            self.segments.lock().pop(&start);
        }
        Ok(())
    }
}

pub fn clamp_indexes(indexes: Range<u32>, count: usize) -> Range<usize> {
    let end = (indexes.end as usize).min(count);
    (indexes.start as usize).min(end)..end
}

/// Moves the records above `kept_height` from `directory` to `target`. Repeating it changes nothing.
pub fn discard_blocks(directory: &Path, target: &Path, kept_height: Height, monitor: &Monitor) -> Result<()> {
    // A sealed segment that loses records is renamed first, so the second pass finds it.
    for extension in [SEALED_EXTENSION, OPEN_EXTENSION] {
        for start in list_numbers(directory, extension)? {
            let path = build_numbered_path(directory, start, extension);
            if start > kept_height {
                crate::discard::move_file(&path, target)?;
            } else if start + SEGMENT_HEIGHTS <= kept_height + 1 {
                continue;
            } else if extension == SEALED_EXTENSION {
                rename_durably(&path, &path.with_extension(OPEN_EXTENSION)).map_write_error(&path)?;
            } else if let Some(file) = LogFile::open(&path, true)? {
                crate::discard::copy_once(&path, target)?;
                let records = file.scan_records::<Key>(monitor)?.records.into_iter();
                let mut discarded = records.filter(|(key, _)| key.get_height() > kept_height);
                discarded.try_for_each(|(_, extent)| file.delete_record(extent))?;
                file.sync_data()?;
            }
        }
    }
    Ok(())
}
