//! The background scrub. It reads everything through the ordinary read paths, which drop damaged data or list it as
//! unreadable, and thereby schedule its repair.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use qledger_state::get_group_path;
use qledger_types::Height;

use super::Shared;
use crate::block_log::{SEGMENT_HEIGHTS, compute_segment_start};
use crate::checkpoints::{KEPT_CHECKPOINT_COUNT, ServedCheckpoint};
use crate::error::{Result, StorageError};
use crate::manifest::Manifest;
use crate::parity::count_segments;

/// Charged for a smaller step, which bounds the rate of system calls.
const MIN_STEP_BYTES: u64 = 256 << 10;

/// Each step verifies one item, and yields the number of bytes that it read.
type Pass<'a> = Box<dyn Iterator<Item = Result<u64>> + 'a>;

/// Each kind of file gets an equal share of the rate, so that a long history does not delay the others.
const PASS_BUILDERS: [fn(&Shared) -> Pass<'_>; 3] =
    [Shared::build_checkpoint_pass, Shared::build_history_pass, Shared::build_index_pass];

impl Shared {
    /// Runs until `stop_requests` yields a message.
    pub(super) fn run_scrub(&self, stop_requests: Receiver<()>) -> Result<()> {
        self.verify_batch_segments(&self.batches.suspect_segments)?;
        let (settings, monitor) = (&self.stores.options.settings, &self.stores.monitor);
        let interval = Duration::from_millis(settings.scrub_interval_ms);
        let mut passes = PASS_BUILDERS.map(|build_pass| (Instant::now() + interval, build_pass, None));
        loop {
            let (deadline, build_pass, pass) =
                passes.iter_mut().min_by_key(|(deadline, ..)| *deadline).expect("PASS_BUILDERS is not empty");
            if stop_requests.recv_deadline(*deadline) != Err(RecvTimeoutError::Timeout) || monitor.is_stopping() {
                return Ok(());
            }
            let Some(step) = pass.get_or_insert_with(|| build_pass(self)).next() else {
                (*deadline, *pass) = (Instant::now() + interval, None);
                continue;
            };
            let Some(byte_count) = self.check_step(step)? else { return Ok(()) };
            monitor.counters.scrubbed_bytes.fetch_add(byte_count, Ordering::Relaxed);
            let charged_bytes = byte_count.max(MIN_STEP_BYTES) * PASS_BUILDERS.len() as u64;
            *deadline =
                Instant::now() + Duration::from_secs_f64(charged_bytes as f64 / settings.scrub_bytes_per_second as f64);
        }
    }

    /// Returns `None` once the ledger has stopped. Only a write error is fatal.
    fn check_step<T: Default>(&self, step: Result<T>) -> Result<Option<T>> {
        match step {
            Ok(value) => Ok(Some(value)),
            Err(error @ StorageError::Write { .. }) => Err(error),
            Err(StorageError::Stopped(_)) => Ok(None),
            Err(error) => {
                self.stores.monitor.report_damage(&error);
                Ok(Some(T::default()))
            }
        }
    }

    /// Lists the damaged batches of `segments` as missing. It ignores the rate, because peers may prune the other
    /// copies. Backfill stores batches of any height in the newest segment, so it reads every manifest.
    fn verify_batch_segments(&self, segments: &Range<u64>) -> Result<()> {
        if segments.is_empty() {
            return Ok(());
        }
        for height in self.list_readable_heights(self.get_height()).into_iter().flatten().rev() {
            let step = self.stores.blocks.read_manifest(height).and_then(|manifest| {
                let located = manifest.iter().flat_map(Manifest::list_located);
                self.read_located_batches(
                    height,
                    located.filter(|(_, location)| segments.contains(&location.segment)),
                    drop,
                )
            });
            if self.check_step(step)?.is_none() || self.stores.monitor.is_stopping() {
                break;
            }
        }
        Ok(())
    }

    /// Evicts no page, because that would delay commits. What is cached is what reads return.
    fn build_checkpoint_pass(&self) -> Pass<'_> {
        // The chunk index carries over to the checkpoint that takes the same rank, which shares most of the files.
        let scrub_rank = move |rank: usize| {
            let (mut checked_height, mut index) = (None, 0);
            iter::from_fn(move || {
                // Looked up for each step, so that the scrub keeps no replaced checkpoint on disk.
                let served = self.stores.checkpoints.list_served().into_iter().nth(rank)?;
                // Each window bucket is a chunk, however small, so one step verifies many.
                let mut byte_count = 0;
                while byte_count < MIN_STEP_BYTES {
                    let is_new = checked_height.replace(served.head.tip.height) != checked_height;
                    index += 1;
                    match self.scrub_chunk(&served, index - 1, is_new) {
                        Ok(Some(chunk_bytes)) => byte_count += chunk_bytes,
                        Ok(None) => break,
                        Err(error) => return Some(Err(error)),
                    }
                }
                (byte_count > 0).then_some(Ok(byte_count))
            })
        };
        let steps = (0..KEPT_CHECKPOINT_COUNT).flat_map(scrub_rank);
        let parity_steps = iter::once_with(|| self.build_parity_pass()).flatten();
        let membership_step = iter::once_with(|| self.stores.memberships.scrub_records());
        Box::new(iter::once_with(|| self.protect_checkpoints()).chain(steps).chain(parity_steps).chain(membership_step))
    }

    /// A copied or downloaded checkpoint has no parity yet.
    fn protect_checkpoints(&self) -> Result<u64> {
        let store = &self.stores.checkpoints;
        store.list_served().iter().try_for_each(|served| store.repair.protect_published(&served.checkpoint)).map(|()| 0)
    }

    /// Compares the files on the disk with their parity.
    fn build_parity_pass(&self) -> Pass<'_> {
        let store = &self.stores.checkpoints;
        let paths: BTreeSet<PathBuf> =
            store.list_served().iter().flat_map(|served| served.checkpoint.list_files().cloned()).collect();
        // Each group is checked with one of its files that has the most segments.
        let mut by_length = Vec::from_iter(paths.iter().map(|path| (count_segments(path), path)));
        by_length.sort();
        let longest_paths = BTreeMap::from_iter(by_length.into_iter().map(|(_, path)| (get_group_path(path), path)));
        let copy_sources = BTreeSet::from_iter(longest_paths.into_values().cloned());
        Box::new(paths.into_iter().flat_map(move |path| {
            let checks_copy = copy_sources.contains(&path);
            (0..count_segments(&path)).map_while(move |index| {
                // The checkpoint keeps the file from being deleted during the step.
                let checkpoint = store.find_served_by_file(&path)?;
                Some(store.repair.scrub_segment(&checkpoint, &path, index).and_then(|byte_count| {
                    if checks_copy {
                        store.repair.scrub_copy(&checkpoint, &get_group_path(&path), index)?;
                    }
                    Ok(byte_count)
                }))
            })
        }))
    }

    /// Returns `None` after the last chunk, or once the checkpoint is damaged.
    fn scrub_chunk(&self, served: &ServedCheckpoint, index: usize, with_metadata: bool) -> Result<Option<u64>> {
        let (checkpoint, stores) = (&served.checkpoint, &self.stores);
        if with_metadata {
            stores.checkpoints.scrub_head(&served.head, &stores.monitor)?;
        }
        let metadata = if with_metadata { checkpoint.verify_metadata() } else { Ok(()) };
        let chunk = metadata.and_then(|()| checkpoint.read_chunk(index));
        let chunk = stores.monitor.filter_damage(chunk.map_err(Into::into))?.flatten();
        // The newest one is under the state, so only reopening the ledger can replace it. An older one keeps its files
        // until it is replaced, because a mapping cannot tell a failed read from damage.
        if checkpoint.is_damaged() && checkpoint.get_height() < stores.checkpoints.get_newest_height() {
            stores.checkpoints.stop_serving(checkpoint.get_height());
        }
        Ok(chunk.map(|chunk| chunk.len() as u64))
    }

    fn build_index_pass(&self) -> Pass<'_> {
        Box::new(self.stores.index.scrub_runs().map(|result| {
            // During a halt, no commit triggers the rebuild.
            Ok(result?.unwrap_or_else(|| {
                self.trigger_maintenance();
                0
            }))
        }))
    }

    /// Starts at the height that the head's hash selects, so that a node that restarts during every pass still
    /// reaches all of its history.
    fn build_history_pass(&self) -> Pass<'_> {
        let tip = Arc::clone(&self.get_head().tip);
        let heights = self.list_readable_heights(tip.height);
        let first_height = heights.first().map_or(tip.height, |heights| heights.start);
        let seed = u64::from_le_bytes(*tip.block_hash.0.first_chunk().expect("a hash has 32 bytes"));
        let start = compute_segment_start(first_height + seed % (tip.height + 1 - first_height));
        let halves = [start..Height::MAX, 0..start].map(|half| &heights & &[half].into());
        let mut batch_segments = BTreeSet::new();
        Box::new(
            halves.into_iter().flatten().flatten().map(move |height| self.scrub_height(height, &mut batch_segments)),
        )
    }

    /// Evicts a file before its first read, to reach the disk, and after its last, to leave the cache to other data.
    /// `batch_segments` holds the files of the previous block that had batches.
    fn scrub_height(&self, height: Height, batch_segments: &mut BTreeSet<u64>) -> Result<u64> {
        let (blocks, start) = (&self.stores.blocks, compute_segment_start(height));
        if height == start || !blocks.has_block(height - 1) {
            blocks.evict_segment(height)?;
            // Commits would wait for the scan of their segment.
            if start + SEGMENT_HEIGHTS <= self.get_height() {
                blocks.rescan_segment(height)?;
            }
        }
        let mut byte_count = blocks.verify_record(height)?.unwrap_or(0);
        let manifest = blocks.read_manifest(height)?;
        let located: Vec<_> = manifest.iter().flat_map(|manifest| manifest.list_located()).collect();
        let segments: BTreeSet<u64> = located.iter().map(|(_, location)| location.segment).collect();
        if !segments.is_empty() {
            segments.symmetric_difference(batch_segments).for_each(|segment| self.batches.evict_segment(*segment));
            *batch_segments = segments;
        }
        byte_count += located.iter().map(|(_, location)| u64::from(location.extent.payload_length)).sum::<u64>();
        self.read_located_batches(height, located, drop)?;
        // The receipts may be derived from copies of batches that only the block's original manifest located.
        if !blocks.has_original_manifest(height)? {
            blocks.read_block(height)?;
        }
        if height + 1 == start + SEGMENT_HEIGHTS {
            blocks.evict_segment(height)?;
        }
        Ok(byte_count)
    }
}
