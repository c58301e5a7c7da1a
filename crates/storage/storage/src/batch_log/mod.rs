//! The group-committed log of every lane's batches.
//!
//! A batch is written once and never moves. Memory holds the locations of unfinalized and recently finalized
//! batches; older ones are found through their block's manifest.

mod reread;
pub mod segment;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use crossbeam_channel::{Receiver, Sender};
use parking_lot::{Condvar, Mutex};
use qledger_types::{Batch, BatchHeader, ChainTip, Hash, Height, LaneTip};

pub use self::segment::BatchLocation;
use self::segment::{EncodedBatch, RecoveredBatch, SegmentWriter, is_unfinalized};
use crate::cache::ByteCache;
use crate::codec::encode_transactions;
use crate::error::Result;
use crate::files::{evict_file, list_numbers, remove_file};
use crate::monitor::{Monitor, ReadOutcome, StorageEvent, join_scoped};
use crate::settings::StorageSettings;

/// Beyond this, `store_batch` waits for the disk.
const MAX_UNWRITTEN_BYTES: u64 = 256 << 20;
/// Without a sync request, the writer wakes once per this many bytes. Less would rewrite a partial page many times.
const MAX_BUFFERED_BYTES: u64 = 256 << 10;
/// A batch stays loadable by hash for at least this many heights after it stops being unfinalized.
const RECENT_HEIGHTS: u64 = 64;

enum Command {
    Write(Vec<EncodedBatch>),
    Delete(BatchLocation),
    SyncAndEmit { ordinal: u64 },
    SyncAndReply(Sender<()>),
    Stop,
}

struct Entry {
    location: BatchLocation,
    header: BatchHeader,
    /// The height since which the batch is finalized or superseded.
    retired_height: Option<Height>,
}

struct Catalog {
    entries: HashMap<Hash, Entry>,
    /// The entries whose last read failed. Storing such a batch writes a new copy.
    unreadable: HashSet<Hash>,
    /// The entries that the replica was told are missing, and that a later read has found.
    restored: HashSet<Hash>,
    /// The segments in which an unreadable sector may have hidden batches from the start, with the offsets of the others.
    incomplete_segments: BTreeMap<u64, HashSet<u64>>,
    /// The number of unfinalized batches in each segment that has any.
    unfinalized_counts: BTreeMap<u64, u64>,
    cache: ByteCache<Hash, Arc<Batch>>,
    unwritten: HashMap<BatchLocation, Arc<Batch>>,
    unwritten_bytes: u64,
    /// The last unwritten batches, which no command holds yet.
    buffered: Vec<EncodedBatch>,
    segment: u64,
    segment_end: u64,
    /// Locations up to this one are durable.
    last_synced: Option<BatchLocation>,
    first_unrecovered_segment: u64,
    is_stopped: bool,
}

impl Catalog {
    fn has_readable_entry(&self, hash: &Hash) -> bool {
        self.entries.contains_key(hash) && !self.unreadable.contains(hash)
    }

    fn insert_entry(&mut self, hash: Hash, header: &BatchHeader, location: BatchLocation, retired: Option<Height>) {
        self.remove_entry(&hash);
        if retired.is_none() {
            *self.unfinalized_counts.entry(location.segment).or_default() += 1;
        }
        self.entries.insert(hash, Entry { location, header: *header, retired_height: retired });
    }

    fn retire_entry(&mut self, hash: &Hash, height: Height) {
        self.cache.remove(hash);
        let Some(entry) = self.entries.get_mut(hash).filter(|entry| entry.retired_height.is_none()) else { return };
        entry.retired_height = Some(height);
        let count = self.unfinalized_counts.entry(entry.location.segment).or_insert(1);
        *count -= 1;
        if *count == 0 {
            self.unfinalized_counts.remove(&entry.location.segment);
        }
    }

    fn remove_entry(&mut self, hash: &Hash) {
        self.retire_entry(hash, 0);
        self.entries.remove(hash);
        self.unreadable.remove(hash);
        self.restored.remove(hash);
    }
}

pub struct BatchLog {
    directory: PathBuf,
    segment_bytes: u64,
    /// The segments that the start read, if it found damage in any of them. Otherwise empty.
    pub suspect_segments: Range<u64>,
    monitor: Arc<Monitor>,
    catalog: Mutex<Catalog>,
    space_available: Condvar,
    sender: Sender<Command>,
    receiver: Receiver<Command>,
}

fn count_memory_bytes(batch: &Batch) -> u64 {
    (size_of::<Batch>() + size_of_val(batch.get_transactions())) as u64
}

/// Whether the removal of its owner, which a state sync may have skipped, prevents the batch's finalization.
fn is_obsolete(tip: &ChainTip, header: &BatchHeader) -> bool {
    tip.registry.membership.validators.get(usize::from(header.lane)).is_some_and(|owner| owner.stake == 0)
}

impl BatchLog {
    /// Reads the segments from `first_segment` on. No earlier one may hold a batch beyond `tip`.
    pub fn open(
        directory: PathBuf,
        first_segment: u64,
        tip: &ChainTip,
        settings: &StorageSettings,
        monitor: Arc<Monitor>,
    ) -> Result<Self> {
        let mut segments = list_numbers(&directory, segment::EXTENSION)?;
        // A new segment, so that no location of a lost batch is given to another.
        let next_segment = segments.last().map_or(0, |last| last + 1).max(first_segment);
        segments.retain(|segment| *segment >= first_segment);
        let lane_tips = &tip.registry.progress.lane_tips;
        let get_damage_count = || monitor.counters.damage_count.load(Ordering::Relaxed);
        let initial_damage_count = get_damage_count();
        let recovered: Vec<(Vec<_>, bool)> = std::thread::scope(|scope| {
            let recover_segment = |number: &u64| {
                segment::recover_segment(&directory, *number, segments.last() == Some(number), lane_tips, &monitor)
            };
            let handles: Vec<_> = segments
                .chunks(segments.len().div_ceil(settings.state_thread_count).max(1))
                .map(|chunk| scope.spawn(move || chunk.iter().map(recover_segment).collect::<Vec<_>>()))
                .collect();
            handles.into_iter().flat_map(join_scoped).collect::<Result<_>>()
        })?;
        let suspect_segments =
            if get_damage_count() > initial_damage_count { first_segment..next_segment } else { 0..0 };
        let list_offsets =
            |batches: &[RecoveredBatch]| batches.iter().map(|batch| batch.location.extent.offset).collect();
        let incomplete = segments.iter().zip(&recovered).filter(|(_, (_, is_complete))| !is_complete);
        let mut catalog = Catalog {
            entries: HashMap::new(),
            unreadable: HashSet::new(),
            restored: HashSet::new(),
            incomplete_segments: incomplete.map(|(segment, (batches, _))| (*segment, list_offsets(batches))).collect(),
            unfinalized_counts: BTreeMap::new(),
            cache: ByteCache::new(settings.batch_cache_bytes),
            unwritten: HashMap::new(),
            unwritten_bytes: 0,
            buffered: Vec::new(),
            segment: next_segment,
            segment_end: 0,
            last_synced: None,
            first_unrecovered_segment: next_segment,
            is_stopped: false,
        };
        for RecoveredBatch { header, location, is_unreadable } in recovered.into_iter().flat_map(|(batches, _)| batches)
        {
            let hash = header.compute_hash();
            if catalog.has_readable_entry(&hash) {
                continue;
            }
            let is_unfinalized = is_unfinalized(lane_tips, header.lane, header.sequence) && !is_obsolete(tip, &header);
            catalog.insert_entry(hash, &header, location, (!is_unfinalized).then_some(tip.height));
            catalog.unreadable.extend(is_unreadable.then_some(hash));
        }
        let (sender, receiver) = crossbeam_channel::unbounded();
        let (segment_bytes, catalog) = (settings.batch_segment_bytes, Mutex::new(catalog));
        Ok(Self {
            directory,
            segment_bytes,
            suspect_segments,
            monitor,
            catalog,
            space_available: Condvar::new(),
            sender,
            receiver,
        })
    }

    /// The readable batches beyond `lane_tips`, in storage order.
    pub fn list_unfinalized_headers(&self, lane_tips: &[LaneTip]) -> Vec<BatchHeader> {
        let catalog = self.catalog.lock();
        let readable = catalog.entries.iter().filter(|(hash, _)| !catalog.unreadable.contains(hash));
        let mut entries = Vec::from_iter(readable.map(|(_, entry)| entry).filter(|entry| {
            entry.retired_height.is_none() && is_unfinalized(lane_tips, entry.header.lane, entry.header.sequence)
        }));
        entries.sort_unstable_by_key(|entry| entry.location);
        entries.into_iter().map(|entry| entry.header).collect()
    }

    /// Returns once every stored batch is durable, and every requested `BatchesSynced` is emitted.
    pub fn sync_all(&self) -> Result<()> {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        self.send_command(&mut self.catalog.lock(), Command::SyncAndReply(sender));
        receiver.recv().map_err(|_| self.monitor.build_stop_error())
    }

    /// Sending under the lock keeps the commands in location order.
    fn send_command(&self, catalog: &mut Catalog, command: Command) {
        self.send_buffered(catalog);
        if !catalog.is_stopped {
            self.sender.send(command).expect("the log owns the receiver");
        }
    }

    fn send_buffered(&self, catalog: &mut Catalog) {
        if !catalog.buffered.is_empty() {
            let batches = std::mem::take(&mut catalog.buffered);
            self.send_command(catalog, Command::Write(batches));
        }
    }

    /// `retired_height` is the current height for a batch that is finalized already.
    pub fn store_batch(&self, batch: Arc<Batch>, retired_height: Option<Height>) {
        let (hash, rows) = (batch.compute_hash(), encode_transactions(batch.get_transactions()));
        let mut catalog = self.catalog.lock();
        self.space_available
            .wait_while(&mut catalog, |catalog| catalog.unwritten_bytes >= MAX_UNWRITTEN_BYTES && !catalog.is_stopped);
        if catalog.is_stopped || catalog.has_readable_entry(&hash) {
            catalog.restored.remove(&hash);
            return;
        }
        if catalog.segment_end >= self.segment_bytes {
            self.send_buffered(&mut catalog);
            (catalog.segment, catalog.segment_end) = (catalog.segment + 1, 0);
        }
        let extent = segment::compute_extent(catalog.segment_end, &rows);
        catalog.segment_end = extent.get_end();
        let (location, byte_count) = (BatchLocation { segment: catalog.segment, extent }, count_memory_bytes(&batch));
        catalog.insert_entry(hash, batch.get_header(), location, retired_height);
        if retired_height.is_none() {
            catalog.cache.insert(hash, Arc::clone(&batch), byte_count);
        }
        catalog.unwritten.insert(location, Arc::clone(&batch));
        catalog.unwritten_bytes += byte_count;
        catalog.buffered.push(EncodedBatch { location, batch, rows });
        if catalog.segment_end - catalog.buffered[0].location.extent.offset >= MAX_BUFFERED_BYTES {
            self.send_buffered(&mut catalog);
        }
    }

    /// Emits `BatchesSynced` once every batch stored so far is durable.
    pub fn request_sync(&self, ordinal: u64) {
        self.send_command(&mut self.catalog.lock(), Command::SyncAndEmit { ordinal });
    }

    /// Returns once the batch at `location`, and every earlier one, is durable.
    pub fn sync_through(&self, location: BatchLocation) -> Result<()> {
        let catalog = self.catalog.lock();
        if location.segment < catalog.first_unrecovered_segment || Some(location) <= catalog.last_synced {
            return Ok(());
        }
        drop(catalog);
        self.sync_all()
    }

    pub fn drop_batches(&self, hashes: &[Hash]) {
        let mut catalog = self.catalog.lock();
        for hash in hashes {
            if let Some(location) = catalog.entries.get(hash).map(|entry| entry.location) {
                catalog.remove_entry(hash);
                self.send_command(&mut catalog, Command::Delete(location));
            }
        }
    }

    /// Returns the batch's location and its parent's hash.
    pub fn locate_batch(&self, hash: &Hash) -> Option<(BatchLocation, Hash)> {
        self.catalog.lock().entries.get(hash).map(|entry| (entry.location, entry.header.parent))
    }

    /// Like [`Self::locate_batch`], unless the last read of the batch failed.
    pub fn locate_readable_batch(&self, hash: &Hash) -> Option<(BatchLocation, Hash)> {
        let catalog = self.catalog.lock();
        let entry = catalog.entries.get(hash).filter(|_| !catalog.unreadable.contains(hash));
        entry.map(|entry| (entry.location, entry.header.parent))
    }

    /// Returns the batch's location, and the height since which it is finalized or superseded.
    pub fn find_entry(&self, hash: &Hash) -> Option<(BatchLocation, Option<Height>)> {
        self.catalog.lock().entries.get(hash).map(|entry| (entry.location, entry.retired_height))
    }

    /// A damaged batch is forgotten, so that it can be stored again.
    pub fn read_batch(&self, location: BatchLocation, hash: &Hash) -> Result<ReadOutcome<Arc<Batch>>> {
        {
            let mut catalog = self.catalog.lock();
            let batch = catalog.cache.get(hash).or_else(|| catalog.unwritten.get(&location).cloned());
            // After the last segment was deleted, another batch can have the location.
            if let Some(batch) = batch.filter(|batch| batch.compute_hash() == *hash) {
                return Ok(ReadOutcome::Found(batch));
            }
        }
        let outcome = self.monitor.classify_read(segment::read_batch(&self.directory, location, hash).map(Arc::new))?;
        let mut catalog = self.catalog.lock();
        if catalog.entries.get(hash).is_some_and(|entry| entry.location == location) {
            match &outcome {
                ReadOutcome::Found(_) if catalog.unreadable.remove(hash) => _ = catalog.restored.insert(*hash),
                ReadOutcome::Unreadable(error) if catalog.unreadable.insert(*hash) => {
                    self.monitor.report_unreadable(error);
                }
                ReadOutcome::Absent => {
                    catalog.remove_entry(hash);
                    self.send_command(&mut catalog, Command::Delete(location));
                }
                _ => {}
            }
        }
        Ok(outcome)
    }

    /// Makes the next reads of `segment` reach the disk.
    pub fn evict_segment(&self, segment: u64) {
        evict_file(&segment::build_path(&self.directory, segment));
    }

    /// No earlier segment holds an unfinalized batch, now or later.
    pub fn get_first_unfinalized_segment(&self) -> u64 {
        let catalog = self.catalog.lock();
        catalog.unfinalized_counts.keys().next().copied().unwrap_or(catalog.segment)
    }

    /// Records that the block at `tip` finalized `hashes`.
    pub fn retire_batches<'a>(&self, hashes: impl Iterator<Item = &'a Hash>, tip: &ChainTip) {
        let mut catalog = self.catalog.lock();
        hashes.for_each(|hash| catalog.retire_entry(hash, tip.height));
        if !tip.height.is_multiple_of(RECENT_HEIGHTS) {
            return;
        }
        let mut superseded = Vec::new();
        catalog.entries.retain(|hash, entry| {
            if entry.retired_height.is_none()
                && !is_unfinalized(&tip.registry.progress.lane_tips, entry.header.lane, entry.header.sequence)
            {
                superseded.push(*hash);
            }
            entry.retired_height.is_none_or(|height| height + RECENT_HEIGHTS > tip.height)
        });
        superseded.iter().for_each(|hash| catalog.retire_entry(hash, tip.height));
        let capacity = 2 * catalog.entries.len();
        catalog.entries.shrink_to(capacity);
    }

    pub fn prune_segments(&self, first_kept_segment: u64) -> Result<()> {
        self.catalog.lock().entries.retain(|_, entry| entry.location.segment >= first_kept_segment);
        let segments = list_numbers(&self.directory, segment::EXTENSION)?;
        let mut pruned = segments.into_iter().take_while(|segment| *segment < first_kept_segment);
        pruned.try_for_each(|number| remove_file(&segment::build_path(&self.directory, number)))
    }

    /// Makes `run_writer` return after a last sync.
    pub fn stop_writer(&self) {
        self.send_command(&mut self.catalog.lock(), Command::Stop);
    }

    pub fn run_writer(&self) -> Result<()> {
        // Dropping a reply releases its caller, which names the failure. So the failure is recorded first.
        let mut replies = Vec::new();
        let result =
            self.process_commands(&mut replies).inspect_err(|error| self.monitor.report_failure(error.clone()));
        self.catalog.lock().is_stopped = true;
        self.space_available.notify_all();
        self.receiver.try_iter().for_each(drop);
        result
    }

    fn process_commands(&self, replies: &mut Vec<Sender<()>>) -> Result<()> {
        let (mut writer, mut last_written) = (SegmentWriter::default(), None);
        while let Ok(first) = self.receiver.recv() {
            let (mut ordinals, mut is_stopping) = (Vec::new(), false);
            writer.restore_if_deleted(&self.monitor)?;
            // One sync answers every request that is queued now.
            for command in std::iter::once(first).chain(self.receiver.try_iter().take(self.receiver.len())) {
                match command {
                    Command::Write(batches) => {
                        writer.write_batches(&self.directory, &batches)?;
                        let mut catalog = self.catalog.lock();
                        for EncodedBatch { location, batch, .. } in &batches {
                            last_written = Some(*location);
                            catalog.unwritten.remove(location);
                            catalog.unwritten_bytes -= count_memory_bytes(batch);
                        }
                        self.space_available.notify_all();
                    }
                    Command::Delete(location) => segment::delete_batch(&self.directory, location)?,
                    Command::SyncAndEmit { ordinal } => ordinals.push(ordinal),
                    Command::SyncAndReply(reply) => replies.push(reply),
                    Command::Stop => is_stopping = true,
                }
            }
            if is_stopping || !ordinals.is_empty() || !replies.is_empty() {
                writer.sync_data()?;
                self.catalog.lock().last_synced = last_written;
            } else {
                writer.start_writeback();
            }
            ordinals.into_iter().for_each(|ordinal| self.monitor.emit_event(StorageEvent::BatchesSynced { ordinal }));
            replies.drain(..).for_each(|reply| _ = reply.send(()));
            if is_stopping {
                break;
            }
        }
        Ok(())
    }
}
