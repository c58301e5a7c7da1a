//! Copies a ledger's sealed history and checkpoints to the archive, and releases verified volumes for pruning.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qledger_storage::{Ledger, SEGMENT_HEIGHTS, ServedCheckpoint, pack_block, unpack_block};
use qledger_types::{Hash, Height, Operation, encode};
use rangemap::RangeSet;

use crate::backfill_wait::BackfillWait;
use crate::block_import::BlockImport;
use crate::catalog::Catalog;
use crate::format::{
    ANCESTOR_DIRECTORY, CATALOG_DIRECTORY, CHECKPOINT_DIRECTORY, CheckpointDescriptor, ObjectReference, PART_BYTES,
    RESTART_DIRECTORY, TRANSITION_DIRECTORY, Volume, build_checkpoint_part_name, build_index_part_name, compute_hash,
};
use crate::history::ArchivedHistory;
use crate::index_tree::TreeWriter;
use crate::recovery::VolumeRecovery;
use crate::release_check::{ReleaseCheck, describe_missing_height};
use crate::scrub::ArchiveScrub;
use crate::store::ArchiveError;
use crate::volume_check::SignatureCheck;
use crate::volume_completion::{CompletionStep, VolumeCompletion};

/// The size at which a pack ends. A read of one block fetches its whole pack.
const PACK_BYTES: usize = 1 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Between two steps of the scrub.
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A retry sends the whole state again, during which no block is uploaded.
const CHECKPOINT_RETRY_INTERVAL: Duration = Duration::from_mins(5);
/// Between two reads of a damaged object that the node cannot replace.
pub const DAMAGE_RETRY_INTERVAL: Duration = Duration::from_mins(1);
/// How long backfill may make no progress before history is uploaded without the missing blocks and batches.
const BACKFILL_TIMEOUT: Duration = Duration::from_hours(1);
/// The same, before a volume is linked to the ledger by a certificate instead of a hash.
const RECOVERY_BACKFILL_TIMEOUT: Duration = Duration::from_mins(1);
/// How long a step verifies volumes before it uploads.
const RECOVERY_STEP_DURATION: Duration = Duration::from_millis(250);
const NICE_INCREMENT: i32 = 5;

/// Dropping it stops the uploader's thread after its current request.
pub struct UploaderHandle(Arc<AtomicBool>);

impl Drop for UploaderHandle {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Backfill cannot fetch a block's batches until its search ends, so the search must not wait for that block's upload.
fn continue_parent_searches(ledger: &Ledger) -> Result<bool> {
    let deadline = Instant::now() + RECOVERY_STEP_DURATION;
    let mut result = Ok(false);
    for height in ledger.list_archived_parent_searches().into_iter().take_while(|_| Instant::now() < deadline) {
        result = ledger.search_archived_parents(height).map_err(Into::into).and(result);
    }
    result
}

pub struct Uploader {
    archive: Arc<ArchivedHistory>,
    /// Weak, so that an idle uploader keeps no replaced ledger in memory.
    ledger: Weak<Ledger>,
    /// `None` on a node that must hold the whole history.
    pub backfill_timeout: Option<Duration>,
    backfill_wait: BackfillWait,
    /// From the configuration. No volume is released above a missing block or batch of this or a later height.
    pub first_required_height: Height,
    /// The last skipped height that was reported.
    reported_height: Height,
    /// The later ones. There is at most one for each gap and incomplete segment.
    unreported_heights: BTreeSet<Height>,
    signature_check: SignatureCheck,
    recovery: VolumeRecovery,
    import: BlockImport,
    /// Whether the store may still supply missing blocks: its search has work left, or waits for backfill.
    is_recovering: bool,
    /// Whether the current step has imported anything.
    is_importing: bool,
    /// Whether the last call of `extend_volume` succeeded and had work.
    is_uploading: bool,
    recovery_wait: BackfillWait,
    release_check: Option<ReleaseCheck>,
    /// The index parts that failed attempts to finish the pending volume have uploaded.
    uploaded_parts: Vec<ObjectReference>,
    scrub: ArchiveScrub,
    completion: Option<VolumeCompletion>,
    /// The heights of the volumes that this uploader has tried to complete.
    completion_heights: RangeSet<Height>,
    /// The first height of a damaged volume that is not uploaded again yet, and when the damage was found.
    damaged_volume: Option<(Height, Instant)>,
    next_gap_check_time: Instant,
    /// The catalog's heights at the last check of the gaps.
    checked_heights: RangeSet<Height>,
    next_release_time: Instant,
    next_checkpoint_time: Instant,
    /// Earlier releases uploaded checkpoints without the transitions that verify them.
    has_checked_transitions: bool,
    is_stopped: Arc<AtomicBool>,
}

impl Uploader {
    pub fn new(
        archive: &Arc<ArchivedHistory>,
        ledger: &Arc<Ledger>,
        needs_whole_history: bool,
        signature_check: SignatureCheck,
    ) -> Self {
        Self {
            archive: Arc::clone(archive),
            ledger: Arc::downgrade(ledger),
            backfill_timeout: (!needs_whole_history).then_some(BACKFILL_TIMEOUT),
            backfill_wait: BackfillWait::default(),
            signature_check,
            recovery: VolumeRecovery::default(),
            import: BlockImport::new(archive, ledger.get_chain_id()),
            is_recovering: true,
            is_importing: false,
            is_uploading: false,
            recovery_wait: BackfillWait::default(),
            release_check: None,
            uploaded_parts: Vec::new(),
            scrub: ArchiveScrub::default(),
            completion: None,
            completion_heights: RangeSet::new(),
            damaged_volume: None,
            next_gap_check_time: Instant::now(),
            checked_heights: RangeSet::new(),
            next_release_time: Instant::now(),
            first_required_height: archive.config.first_required_height,
            reported_height: 0,
            unreported_heights: BTreeSet::new(),
            next_checkpoint_time: Instant::now(),
            has_checked_transitions: false,
            is_stopped: Arc::default(),
        }
    }

    pub fn start_thread(mut self) -> Result<UploaderHandle> {
        let handle = UploaderHandle(Arc::clone(&self.is_stopped));
        std::thread::Builder::new().name("archive-upload".into()).spawn(move || {
            qledger_files::lower_thread_priority(NICE_INCREMENT);
            let mut scrub_time = Instant::now();
            loop {
                match self.run_step() {
                    _ if self.is_stopped.load(Ordering::Relaxed) => break,
                    Ok(true) => {}
                    Ok(false) if scrub_time.elapsed() >= SCRUB_INTERVAL => {
                        self.run_scrub_step();
                        scrub_time = Instant::now();
                    }
                    Ok(false) => std::thread::sleep(POLL_INTERVAL),
                    Err(error) => {
                        self.archive.report_error(&error);
                        self.archive.record_failure();
                        self.recover_until(Instant::now() + RETRY_INTERVAL);
                    }
                }
            }
        })?;
        Ok(handle)
    }

    /// The delay after a failed step. The failure may be a gap that only the recovery closes, so that continues. So does
    /// an upload that did not fail.
    fn recover_until(&mut self, end_time: Instant) {
        let archive = Arc::clone(&self.archive);
        while Instant::now() < end_time {
            let _guard = archive.upload_lock.lock();
            let ledger = self.ledger.upgrade().filter(|_| !self.is_stopped.load(Ordering::Relaxed));
            let recover = |ledger: Arc<_>| {
                archive.check_store_identity()?;
                self.is_uploading =
                    std::mem::take(&mut self.is_uploading) && self.extend_volume(&ledger, &archive.get_catalog())?;
                anyhow::Ok(self.is_uploading || self.recover_catalog(&ledger)?)
            };
            let result = ledger.map_or(Ok(false), recover);
            if !result.inspect_err(|error| archive.report_error(error)).unwrap_or(false) {
                break;
            }
        }
        std::thread::sleep(end_time.saturating_duration_since(Instant::now()));
    }

    /// Reports damage, and starts the completion of a volume that lacks batches.
    pub fn run_scrub_step(&mut self) {
        self.scrub.run_step(&self.archive).unwrap_or_else(|error| self.archive.report_error(&error));
        if let Some(height) = self.scrub.incomplete_height.take()
            && self.completion.is_none()
            && !self.completion_heights.contains(&height)
            && let [volume] = self.archive.get_catalog().get_volumes(&(height..height + 1))
        {
            self.completion_heights.insert(volume.get_heights());
            self.completion = Some(VolumeCompletion::new(*volume));
        }
    }

    fn complete_volume(&mut self, ledger: &Ledger) -> Result<bool> {
        let (deadline, mut had_work) = (Instant::now() + RECOVERY_STEP_DURATION, false);
        while let Some(mut completion) = self.completion.take_if(|_| Instant::now() < deadline) {
            let start_time = Instant::now();
            match completion.run_step(&self.archive, ledger)? {
                CompletionStep::Restored(byte_count) => self.sleep_after_transfer(start_time, byte_count),
                CompletionStep::Waiting => {
                    self.completion = Some(completion);
                    break;
                }
                CompletionStep::Finished => return Ok(true),
            }
            (self.completion, had_work) = (Some(completion), true);
        }
        Ok(had_work)
    }

    /// Returns whether there was work to do.
    pub fn run_step(&mut self) -> Result<bool> {
        let archive = Arc::clone(&self.archive);
        let _guard = archive.upload_lock.lock();
        // A step of a replaced ledger must not follow a step of its successor.
        ensure!(!self.is_stopped.load(Ordering::Relaxed), "the uploader has stopped");
        let ledger = self.ledger.upgrade().context("the ledger is closed")?;
        archive.check_store_identity()?;
        self.backfill_wait.begin_step();
        // Each job runs even if another fails, or one unreadable object would stop the upload of new history.
        let results = [
            self.archive.forget_absent_uploads(&ledger),
            self.recover_catalog(&ledger),
            continue_parent_searches(&ledger),
            self.check_old_gaps(&ledger),
            self.complete_volume(&ledger),
            self.upload_due_checkpoint(&ledger, &archive.get_catalog()),
            self.release_due_volume(&ledger, &archive.get_catalog()),
            self.extend_volume(&ledger, &archive.get_catalog()),
        ];
        self.is_uploading = matches!(results, [.., Ok(true)]);
        results.into_iter().try_fold(false, |had_work, result| Ok(had_work | result?))
    }

    fn recover_catalog(&mut self, ledger: &Ledger) -> Result<bool> {
        let gap = ledger.list_required_gaps(self.backfill_timeout.is_none())?.pop();
        let is_backfilling = gap.is_some_and(|gap| {
            !ledger.is_height_unavailable(*gap.end())
                && !self.recovery_wait.has_stalled(ledger, *gap.end(), RECOVERY_BACKFILL_TIMEOUT)
        });
        let (needs_whole_history, deadline) =
            (self.backfill_timeout.is_none(), Instant::now() + RECOVERY_STEP_DURATION);
        let mut had_work = false;
        (self.is_importing, self.is_recovering) = (false, true);
        while !had_work || Instant::now() < deadline {
            let (archive, check, start_time) = (&self.archive, &self.signature_check, Instant::now());
            let byte_count =
                match self.recovery.run_step(archive, ledger, check, needs_whole_history, is_backfilling)? {
                    None => {
                        let first_height = if is_backfilling { Height::MAX } else { self.recovery.fork_height + 1 };
                        let imported =
                            self.import.run_step(archive, ledger, check, needs_whole_history, first_height)?;
                        imported.inspect(|_| self.is_importing = true)
                    }
                    byte_count => byte_count,
                };
            let Some(byte_count) = byte_count else {
                self.is_recovering = is_backfilling;
                self.report_skipped_heights(ledger);
                return Ok(had_work);
            };
            self.sleep_after_transfer(start_time, byte_count);
            had_work = true;
        }
        Ok(had_work)
    }

    /// Lets backfill fill the gaps below archived blocks, and reports those below the retention floor that it cannot (AR15).
    fn check_old_gaps(&mut self, ledger: &Ledger) -> Result<bool> {
        let (archived, is_due) =
            (self.archive.get_catalog().list_heights(), Instant::now() >= self.next_gap_check_time);
        if is_due {
            self.next_gap_check_time = Instant::now() + DAMAGE_RETRY_INTERVAL;
        } else if archived == self.checked_heights {
            return Ok(false);
        }
        self.checked_heights = archived;
        let mut result = Ok(false);
        for gap in ledger.list_insertable_gaps() {
            let is_old = *gap.end() < ledger.get_retention_floor();
            if is_old && self.backfill_timeout.is_some() {
                continue;
            }
            result = ledger.read_finalized_value(*gap.end(), true).map_err(Into::into).and(result);
            if is_due && is_old && ledger.is_height_unavailable(*gap.end()) && !self.is_recovering {
                self.archive.report_error(&format_args!("the archive lacks heights {gap:?}, and so does every peer"));
            }
        }
        result
    }

    /// Runs `transfer`, which returns its byte count.
    fn pace_transfer(&self, transfer: impl FnOnce() -> Result<usize>) -> Result<()> {
        ensure!(!self.is_stopped.load(Ordering::Relaxed), "the uploader has stopped");
        let start_time = Instant::now();
        transfer().map(|byte_count| self.sleep_after_transfer(start_time, byte_count))
    }

    /// Sleeps as `bytes_per_second` requires.
    fn sleep_after_transfer(&self, start_time: Instant, byte_count: usize) {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.archive.config.bytes_per_second as f64);
        std::thread::sleep(duration.saturating_sub(start_time.elapsed()));
    }

    fn write_object(&self, name: &str, bytes: Vec<u8>, hash: &Hash) -> Result<()> {
        self.pace_transfer(|| {
            let byte_count = bytes.len();
            self.archive.store.write_object(name, bytes, hash)?;
            self.archive.uploaded_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
            Ok(byte_count)
        })
    }

    fn write_referenced(
        &self,
        heights: Range<Height>,
        bytes: Vec<u8>,
        build_name: impl FnOnce(&ObjectReference) -> String,
    ) -> Result<ObjectReference> {
        let reference = ObjectReference::new(heights, &bytes);
        self.write_object(&build_name(&reference), bytes, &reference.hash).map(|()| reference)
    }

    fn write_list(&self, heights: Range<Height>, children: &[ObjectReference]) -> Result<ObjectReference> {
        self.write_referenced(heights, encode(&children), ObjectReference::build_list_name)
    }

    /// Whether to stop waiting for the missing block or batches of `height`. A node that must hold the whole history
    /// fails instead, unless it has already pruned above `height`.
    fn is_backfill_abandoned(&mut self, ledger: &Ledger, height: Height) -> Result<bool> {
        let timeout = self.backfill_timeout.unwrap_or(BACKFILL_TIMEOUT);
        // The store can supply the batches of a stored block too (AR14).
        let is_unavailable = ledger.is_height_unavailable(height)
            || self.backfill_timeout.is_some() && !self.is_recovering && ledger.has_unavailable_batch(height);
        if !is_unavailable && !self.backfill_wait.has_stalled(ledger, height, timeout) {
            return Ok(false);
        }
        if self.backfill_timeout.is_none() && height >= self.archive.get_statistics().released_height {
            ensure!(
                self.is_recovering,
                "no peer supplies the missing block or batches of height {height}; with archive = true, archiving \
                 waits for them"
            );
            return Ok(false);
        }
        if height > self.reported_height {
            self.unreported_heights.insert(height);
        }
        Ok(true)
    }

    /// Reports the heights that the uploads have skipped, once the store has not supplied them either.
    fn report_skipped_heights(&mut self, ledger: &Ledger) {
        while !self.is_recovering
            && let Some(height) = self.unreported_heights.pop_first()
        {
            let is_missing = !ledger.list_stored_heights().contains(&height)
                && !self.archive.get_catalog().list_heights().contains(&height);
            if is_missing || ledger.list_incomplete_heights().contains(&height) {
                self.reported_height = height;
                self.archive.report_error(&format_args!(
                    "no peer supplies the missing block or batches of height {height}; archiving without them"
                ));
            }
        }
    }

    /// The last height of each required gap with a height of `heights` that `catalog` lacks.
    fn list_gap_ends(&self, ledger: &Ledger, catalog: &Catalog, heights: Range<Height>) -> Result<Vec<Height>> {
        let (archived, mut gaps) =
            (catalog.list_heights(), ledger.list_required_gaps(self.backfill_timeout.is_none())?);
        gaps.retain(|gap| {
            let overlap = heights.start.max(*gap.start())..heights.end.min(gap.end() + 1);
            !overlap.is_empty() && archived.gaps(&overlap).next().is_some()
        });
        Ok(gaps.iter().map(|gap| *gap.end()).collect())
    }

    /// Whether backfill may still store a block of `heights` that `catalog` lacks.
    fn is_gap_awaited(&mut self, ledger: &Ledger, catalog: &Catalog, heights: Range<Height>) -> Result<bool> {
        for height in self.list_gap_ends(ledger, catalog, heights)? {
            if !self.is_backfill_abandoned(ledger, height)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Heights of `remaining` that fill a gap below the retention floor. They hold up pruning, so they are uploaded first,
    /// but not while they still grow, which would split them into many volumes.
    fn find_due_repair(
        &mut self,
        ledger: &Ledger,
        catalog: &Catalog,
        remaining: &RangeSet<Height>,
    ) -> Result<Option<Range<Height>>> {
        for heights in remaining.iter().take_while(|heights| heights.end <= ledger.get_retention_floor()) {
            if heights.end - heights.start >= self.archive.config.volume_heights
                || !self.is_importing && !self.is_gap_awaited(ledger, catalog, heights.start - 1..heights.start)?
            {
                return Ok(Some(heights.clone()));
            }
        }
        Ok(None)
    }

    /// Uploads the next segment, or the index of a volume that has all of its segments.
    fn extend_volume(&mut self, ledger: &Ledger, catalog: &Catalog) -> Result<bool> {
        let (ledger_height, uploaded) = (ledger.get_height(), catalog.list_uploaded_heights());
        let mut remaining = ledger.list_stored_heights();
        uploaded.iter().for_each(|heights| remaining.remove(heights.clone()));
        // Whether no block will be uploaded at `height`, so that a segment or volume ends before it.
        let is_boundary = |uploader: &mut Self, height| {
            anyhow::Ok(
                uploaded.contains(&height)
                    || height <= ledger_height
                        && !uploader.is_gap_awaited(ledger, catalog, height..height + 1)?
                        && !ledger.list_stored_heights().contains(&height),
            )
        };
        let (floor, repair) = (ledger.get_retention_floor(), self.find_due_repair(ledger, catalog, &remaining)?);
        let heights = match catalog.pending_segments.last().map(|segment| segment.last_height) {
            None => repair.as_ref().or_else(|| remaining.iter().find(|heights| heights.end > floor)),
            Some(last_height) => {
                if last_height.is_multiple_of(self.archive.config.volume_heights)
                    || repair.is_some() && last_height >= floor
                    || is_boundary(self, last_height + 1)?
                {
                    return self.finish_volume(ledger, catalog);
                }
                remaining.get(&(last_height + 1))
            }
        };
        let Some(heights) = heights else { return Ok(false) };
        let last_height = heights.start.next_multiple_of(SEGMENT_HEIGHTS);
        let heights = heights.start..heights.end.min(last_height + 1);
        if heights.end <= last_height && !is_boundary(self, heights.end)? {
            return Ok(false);
        }
        let incomplete = ledger.list_incomplete_heights();
        if let Some(height) = heights.clone().rfind(|height| incomplete.contains(height))
            && !self.is_backfill_abandoned(ledger, height)?
        {
            heights.into_iter().try_for_each(|height| ledger.search_archived_parents(height))?;
            return Ok(false);
        }
        let segment = self.upload_segment(ledger, heights.clone(), &incomplete).inspect_err(|error| {
            // A lost file damages many blocks. These reads list them for backfill now, before the peers prune them.
            if !error.is::<ArchiveError>() && !self.is_stopped.load(Ordering::Relaxed) {
                heights.for_each(|height| _ = (ledger.read_block_batches(height), ledger.get_block(height)));
            }
        })?;
        self.archive.record_segment(segment).map(|()| true)
    }

    fn upload_segment(
        &self,
        ledger: &Ledger,
        heights: Range<Height>,
        incomplete: &RangeSet<Height>,
    ) -> Result<ObjectReference> {
        let (chain_id, mut packs, mut blocks) = (ledger.get_chain_id(), Vec::new(), Vec::new());
        for height in heights.clone() {
            let finalized = ledger.get_block(height)?.with_context(|| format!("block {height} is not stored"))?;
            let batches = (ledger.read_block_batches(height)?)
                .or_else(|| incomplete.contains(&height).then(Vec::new))
                .with_context(|| format!("a batch of block {height} is not stored"))?;
            // Without the manifest, a longer discarded branch would hide the later blocks from a reader (F12).
            if let Some(Operation::Restart(restart)) = finalized.block.body.operations.first() {
                let bytes = encode(&restart.manifest);
                self.write_referenced(height..height + 1, bytes, |file| file.build_name(RESTART_DIRECTORY))?;
            }
            let bytes = pack_block(&chain_id, &finalized, &batches);
            let is_equal = unpack_block(&chain_id, &bytes)
                .is_some_and(|(unpacked, unpacked_batches)| unpacked == *finalized && unpacked_batches == batches);
            ensure!(is_equal, "packed block {height} does not decode to the stored block");
            blocks.push(bytes);
            if blocks.iter().map(Vec::len).sum::<usize>() >= PACK_BYTES || height + 1 == heights.end {
                let pack_heights = height + 1 - blocks.len() as u64..height + 1;
                let bytes = encode(&std::mem::take(&mut blocks));
                packs.push(self.write_referenced(pack_heights, bytes, ObjectReference::build_pack_name)?);
            }
        }
        self.write_list(heights, &packs)
    }

    fn finish_volume(&mut self, ledger: &Ledger, catalog: &Catalog) -> Result<bool> {
        let segments = &catalog.pending_segments;
        let heights = segments[0].first_height..segments[segments.len() - 1].last_height + 1;
        let Some(export) = ledger.begin_index_export(heights.clone()) else {
            let is_lost = !self.is_gap_awaited(ledger, catalog, heights.clone())?
                && ledger.list_stored_heights().gaps(&heights).next().is_some();
            if is_lost {
                let message =
                    format!("heights {heights:?} lost blocks before their volume was indexed; archiving the others");
                self.archive.report_error(&message);
                self.archive.update_catalog(|catalog| catalog.pending_segments.clear())?;
            }
            return Ok(is_lost);
        };
        let (segments, mut parts) = (self.write_list(heights.clone(), segments)?, Vec::new());
        let uploaded_parts = std::mem::take(&mut self.uploaded_parts);
        let mut writer = TreeWriter::new(|part_index, bytes| {
            let part = ObjectReference::new(heights.clone(), &bytes);
            if uploaded_parts.get(part_index as usize) != Some(&part) {
                self.write_object(&build_index_part_name(&segments, part_index), bytes, &part.hash)?;
            }
            parts.push(part);
            Ok(())
        });
        let result = export.visit_pages(|last_posting, bytes| writer.append_page(last_posting, bytes));
        let index_root = result.and_then(|()| writer.finish_tree());
        let index_root = index_root.inspect_err(|_| self.uploaded_parts = parts.clone())?;
        let volume =
            Volume { segments, index_parts: self.write_list(heights, &parts)?, index_root, is_released: false };
        let mut volumes = [&catalog.volumes[..], &[volume]].concat();
        volumes.sort_by_key(|volume| volume.segments.first_height);
        self.write_catalog(
            &volumes,
            volumes[0].get_heights().start.max(self.archive.get_statistics().released_height + 1),
        )?;
        self.archive.update_catalog(|catalog| (catalog.volumes, catalog.pending_segments) = (volumes, Vec::new()))?;
        Ok(true)
    }

    /// Copies the list of volumes to the store, under a name that ends before `released_end`.
    fn write_catalog(&self, volumes: &[Volume], released_end: Height) -> Result<()> {
        let bytes = Catalog { volumes: volumes.into(), ..Catalog::default() }.encode_file();
        let heights = volumes[0].get_heights().start..released_end;
        self.write_referenced(heights, bytes, |file| file.build_name(CATALOG_DIRECTORY))?;
        // The store can have been unmounted during this step, and `volumes` identify it from now on.
        Ok(self.archive.check_store_identity()?)
    }

    /// Continues the verification for one step, so that uploads go on meanwhile. Returns whether it has finished.
    fn verify_volume(&mut self, ledger: &Ledger, volume: Volume) -> Result<bool> {
        let check = self.release_check.take().filter(|check| check.is_resumable(&volume));
        let mut check = check.unwrap_or_else(|| ReleaseCheck::new(volume, ledger));
        let (deadline, mut result) = (Instant::now() + RECOVERY_STEP_DURATION, Ok(()));
        while result.is_ok() && !check.is_finished() {
            result = self
                .pace_transfer(|| check.verify_next_object(&self.archive.store, ledger, self.first_required_height));
            if Instant::now() >= deadline {
                break;
            }
        }
        let is_finished = check.is_finished();
        self.release_check = Some(check);
        result.map(|()| is_finished)
    }

    /// Whether a required block below `end_height` is missing. Pruning would end its backfill, and a stopped node may
    /// hold it, so only `first_required_height` ends this wait.
    fn is_release_blocked(&mut self, ledger: &Ledger, catalog: &Catalog, end_height: Height) -> Result<bool> {
        let floor = ledger.get_retention_floor();
        if self.is_gap_awaited(ledger, catalog, floor..end_height)? {
            return Ok(true);
        }
        // A later release has already ended the backfill of the heights below it.
        let start = floor.max(self.first_required_height).max(self.archive.get_statistics().released_height);
        let Some(height) = self.list_gap_ends(ledger, catalog, start..end_height)?.pop() else { return Ok(false) };
        ensure!(self.is_recovering, describe_missing_height(height));
        Ok(true)
    }

    /// Reads the oldest unreleased volume again, because its upload may be a day old. A damaged one is uploaded again.
    fn release_due_volume(&mut self, ledger: &Ledger, catalog: &Catalog) -> Result<bool> {
        let Some(index) = catalog.volumes.iter().position(|volume| !volume.is_released) else { return Ok(false) };
        let heights = catalog.volumes[index].get_heights();
        // The first block that remains must itself be old enough, or the node would cover less than `local_seconds`.
        let stored = ledger.list_stored_heights();
        let kept_height = stored.overlapping(heights.end..Height::MAX).next().map(|kept| kept.start.max(heights.end));
        let Some(kept) = kept_height.map(|height| ledger.get_block_summary(height)).transpose()?.flatten() else {
            return Ok(false);
        };
        let age_seconds = ledger.get_head().tip.time_ms.saturating_sub(kept.block.header.time_ms) / 1000;
        // After a restore, searches reach the later released volumes only once this one is pruned.
        let precedes_release = catalog.volumes[index..].iter().any(|volume| volume.is_released);
        // Pruning ends the backfill of every lower height, and deletes the blocks of a completion.
        if age_seconds < self.archive.config.local_seconds && !precedes_release
            || Instant::now() < self.next_release_time
            || self.completion.is_some()
            || self.is_release_blocked(ledger, catalog, heights.start)?
        {
            return Ok(false);
        }
        let verification = self.verify_volume(ledger, catalog.volumes[index]);
        if let Ok(false) = verification {
            return Ok(true);
        }
        if let Err(error) = verification {
            if !matches!(error.downcast_ref(), Some(ArchiveError::Damaged(_))) {
                return Err(error);
            }
            self.archive.check_store_identity()?;
            if !self.is_volume_replaceable(ledger, &heights) {
                self.next_release_time = Instant::now() + DAMAGE_RETRY_INTERVAL;
                return Err(error);
            }
            self.archive.report_error(&error);
            self.release_check = None;
            self.archive.update_catalog(|catalog| {
                catalog.volumes.remove(index);
                // Only one volume is uploaded at a time, and this one holds up pruning.
                catalog.pending_segments.clear();
            })?;
            return Ok(true);
        }
        let mut volumes = catalog.volumes.clone();
        volumes[index].is_released = true;
        self.write_catalog(&volumes, heights.end)?;
        self.archive.update_catalog(|catalog| catalog.volumes = volumes)?;
        self.release_check = None;
        tracing::info!(first_height = heights.start, last_height = heights.end - 1, "verified an archived volume");
        ledger.request_pruning();
        Ok(true)
    }

    /// Whether a new upload of a damaged volume would hold all that the old one may still hold.
    fn is_volume_replaceable(&mut self, ledger: &Ledger, heights: &Range<Height>) -> bool {
        self.damaged_volume.take_if(|(first_height, _)| *first_height != heights.start);
        let (_, damage_time) = self.damaged_volume.get_or_insert((heights.start, Instant::now()));
        let is_permanent = self.backfill_timeout.is_some_and(|timeout| damage_time.elapsed() >= timeout);
        ledger.list_stored_heights().gaps(heights).next().is_none()
            && (is_permanent || !ledger.list_incomplete_heights().overlaps(heights))
    }

    fn upload_due_checkpoint(&mut self, ledger: &Ledger, catalog: &Catalog) -> Result<bool> {
        if Instant::now() < self.next_checkpoint_time {
            return Ok(false);
        }
        let result = self.upload_checkpoint(ledger, catalog);
        result.inspect_err(|_| self.next_checkpoint_time = Instant::now() + CHECKPOINT_RETRY_INTERVAL)
    }

    /// They let a restored node verify a checkpoint without the blocks before it (AR19).
    fn upload_transitions(&self, ledger: &Ledger) -> Result<()> {
        let stored: HashSet<_> =
            self.archive.store.list_references(TRANSITION_DIRECTORY)?.iter().map(|file| file.hash).collect();
        for transition in ledger.list_transitions(0, usize::MAX)? {
            let (epoch, bytes) = (transition.membership.epoch, encode(&transition));
            if !stored.contains(&compute_hash(&bytes)) {
                self.write_referenced(epoch..epoch + 1, bytes, |file| file.build_name(TRANSITION_DIRECTORY))?;
            }
        }
        Ok(())
    }

    fn upload_checkpoint(&mut self, ledger: &Ledger, catalog: &Catalog) -> Result<bool> {
        if !self.has_checked_transitions && catalog.checkpoint_height > 0 {
            self.upload_transitions(ledger)?;
        }
        self.has_checked_transitions = true;
        let newest = ledger.list_checkpoints().into_iter().next();
        let Some(ServedCheckpoint { checkpoint, head }) = newest else { return Ok(false) };
        let (height, time_ms) = (head.tip.height, head.tip.time_ms);
        let elapsed_seconds = time_ms.saturating_sub(catalog.checkpoint_time_ms) / 1000;
        if height <= catalog.checkpoint_height || elapsed_seconds < self.archive.config.checkpoint_interval_seconds {
            return Ok(false);
        }
        self.upload_transitions(ledger)?;
        let (mut pieces, mut part, mut part_hashes) = (checkpoint.stream_bytes().peekable(), Vec::new(), Vec::new());
        while let Some(piece) = pieces.next() {
            part.extend(piece?);
            if part.len() >= PART_BYTES || pieces.peek().is_none() {
                let hash = compute_hash(&part);
                self.write_object(&build_checkpoint_part_name(height, &hash), std::mem::take(&mut part), &hash)?;
                part_hashes.push(hash);
            }
        }
        // If the later packs are never uploaded, only these prove that the checkpoint descends from a backup (AR19).
        let first_height = catalog.volumes.last().map_or(1, |volume| volume.get_heights().end);
        if let Some(roots) = ledger.export_ancestors(&head.tip, first_height) {
            self.write_referenced(height..height + 1, encode(&roots), |file| file.build_name(ANCESTOR_DIRECTORY))?;
        }
        let descriptor = encode(&CheckpointDescriptor { head: (*head).clone(), part_hashes });
        self.write_referenced(height..height + 1, descriptor, |file| file.build_name(CHECKPOINT_DIRECTORY))?;
        let record_checkpoint =
            |catalog: &mut Catalog| (catalog.checkpoint_height, catalog.checkpoint_time_ms) = (height, time_ms);
        self.archive.update_catalog(record_checkpoint).map(|()| true)
    }
}
