//! Keeps parity for the files of each kept checkpoint, and repairs them: at start, for a failed read and in the scrub.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use qledger_state::{Checkpoint, Mapping, RepairRequest, get_group_path, list_checkpoint_files, list_group_paths};

use crate::error::{IoContext, Result, StorageError};
use crate::monitor::Monitor;
use crate::pacer::Pacer;
use crate::parity::{self, ReadSource, SEGMENT_BYTES, SegmentReport, build_copy_path, build_parity_path};

/// A checkpoint protects the files that it inherits only while those without redundancy have at most this size.
const MAX_INHERITED_BYTES: u64 = 64 << 20;

pub struct CheckpointRepair {
    monitor: Arc<Monitor>,
    /// Held while the parity or copy of a published file is written. Its verification can take `repair_lock`.
    published_lock: Mutex<()>,
    repair_lock: Mutex<()>,
    /// Set on a node whose history cannot rebuild a state that has lost a whole file.
    pub keeps_copies: AtomicBool,
}

impl CheckpointRepair {
    pub fn new(monitor: Arc<Monitor>) -> Arc<Self> {
        Arc::new(Self {
            monitor,
            published_lock: Mutex::default(),
            repair_lock: Mutex::default(),
            keeps_copies: false.into(),
        })
    }

    /// Makes the reads of `checkpoint` and of its successors repair the damage that they find.
    pub fn attach_checkpoint(self: &Arc<Self>, checkpoint: &Checkpoint) {
        let repair = Arc::clone(self);
        checkpoint.set_repair_handler(Arc::new(move |request| {
            if let Err(error) = repair.monitor.escalate_write_error(repair.handle_request(request)) {
                tracing::warn!(%error, "cannot repair a checkpoint file");
            }
        }));
    }

    fn handle_request(&self, RepairRequest { path, range, unlinked_content }: RepairRequest) -> Result<()> {
        if let Some(content) = unlinked_content {
            let _guards = (self.monitor.begin_write()?, self.repair_lock.lock());
            write_mapping(path, content).map_write_error(path)?;
            self.monitor.counters.report_repair(path);
        }
        self.repair_range(path, range).map(drop)
    }

    fn repair_segment(&self, path: &Path, index: usize, source: ReadSource) -> Result<SegmentReport> {
        let _guards = (self.monitor.begin_write()?, self.repair_lock.lock());
        let report = parity::repair_segment(path, index, source)?;
        if report.is_repaired {
            self.monitor.counters.report_repair(path);
        }
        Ok(report)
    }

    /// Returns whether it changed the file.
    fn repair_range(&self, path: &Path, range: Range<usize>) -> Result<bool> {
        let mut indexes =
            range.start / SEGMENT_BYTES..range.end.div_ceil(SEGMENT_BYTES).min(parity::count_segments(path));
        indexes.try_fold(false, |is_repaired, index| {
            Ok(is_repaired | self.repair_segment(path, index, ReadSource::PageCache)?.is_repaired)
        })
    }

    /// Returns whether it changed the file.
    pub fn repair_file(&self, path: &Path) -> Result<bool> {
        self.repair_range(path, 0..usize::MAX)
    }

    /// Returns whether it changed any file of the checkpoint at `path`.
    pub fn repair_checkpoint(&self, path: &Path) -> Result<bool> {
        let paths = list_checkpoint_files(path).unwrap_or_default();
        paths.iter().try_fold(false, |is_repaired, path| Ok(is_repaired | self.repair_file(path)?))
    }

    /// Writes the parity and copies that the files of a published checkpoint lack.
    pub fn protect_published(&self, checkpoint: &Checkpoint) -> Result<()> {
        let _guard = self.published_lock.lock();
        self.protect_files(checkpoint, &self.list_unprotected_files(checkpoint), Duration::MAX)
    }

    /// Like [`Self::protect_published`], but leaves a large inherited state to the scrub, and never waits for it: the copy
    /// of a whole state takes minutes, and only a checkpoint frees the memory of the changes.
    pub fn protect_unpublished(
        &self,
        checkpoint: &Checkpoint,
        is_new: impl Fn(&PathBuf) -> bool,
        delay_budget: Duration,
    ) -> Result<()> {
        let guard = self.published_lock.try_lock();
        let mut paths = self.list_unprotected_files(checkpoint);
        let inherited = paths.iter().filter(|path| !is_new(path)).filter_map(|path| path.metadata().ok());
        if guard.is_none() || inherited.map(|metadata| metadata.len()).sum::<u64>() > MAX_INHERITED_BYTES {
            paths.retain(is_new);
        }
        self.protect_files(checkpoint, &paths, delay_budget)
    }

    fn lacks_copy(&self, path: &Path) -> bool {
        self.keeps_copies.load(Ordering::Relaxed) && !build_copy_path(path).exists()
    }

    fn list_unprotected_files(&self, checkpoint: &Checkpoint) -> Vec<PathBuf> {
        let is_unprotected = |path: &&PathBuf| !build_parity_path(path).exists() || self.lacks_copy(path);
        checkpoint.list_files().filter(is_unprotected).cloned().collect()
    }

    /// After a read error, the next call tries again.
    fn protect_files(&self, checkpoint: &Checkpoint, paths: &[PathBuf], delay_budget: Duration) -> Result<()> {
        let parity_sources = Vec::from_iter(paths.iter().filter(|path| !build_parity_path(path).exists()).cloned());
        let copy_sources = paths.iter().filter(|path| self.lacks_copy(path)).map(|path| get_group_path(path));
        let copy_sources = Vec::from_iter(BTreeSet::from_iter(copy_sources));
        match self.write_redundancy(checkpoint, &parity_sources, &copy_sources, delay_budget) {
            Err(error @ StorageError::Read { .. }) => tracing::warn!(%error, "cannot compute a checkpoint's parity"),
            result => result?,
        }
        Ok(())
    }

    /// Writes the parity of each of `parity_sources`, and then the copy of each group of `copy_sources`.
    fn write_redundancy(
        &self,
        checkpoint: &Checkpoint,
        parity_sources: &[PathBuf],
        copy_sources: &[PathBuf],
        delay_budget: Duration,
    ) -> Result<()> {
        let paths = [parity_sources, copy_sources].concat();
        let Some(first_path) = paths.first() else { return Ok(()) };
        let mut pacer = Pacer::new(&self.monitor, delay_budget);
        // The parity of a damaged file would undo its restoration from a backup.
        let group_paths = BTreeSet::from_iter(paths.iter().map(|path| get_group_path(path)));
        checkpoint.verify_files(|path| group_paths.contains(&get_group_path(path)), || pacer.begin_step())?;
        parity_sources.iter().try_for_each(|path| parity::write_parity(path, || pacer.begin_step()))?;
        copy_sources.iter().try_for_each(|path| parity::write_copy(path, || pacer.begin_step()))?;
        qledger_files::sync_parent(first_path).map_write_error(first_path)
    }

    /// Compares one segment on the disk with its parity, and repairs either. Returns the number of bytes read.
    pub fn scrub_segment(&self, checkpoint: &Checkpoint, path: &Path, index: usize) -> Result<u64> {
        let report = self.repair_segment(path, index, ReadSource::Disk)?;
        if let Some(offset) = report.lost_offset {
            return Err(StorageError::Damaged { path: path.into(), offset: offset as u64 });
        }
        if !report.is_protected {
            let _guard = self.published_lock.lock();
            self.write_redundancy(checkpoint, &[path.into()], &[], Duration::MAX)?;
            self.monitor.counters.report_repair(&build_parity_path(path));
        }
        Ok(report.byte_count as u64)
    }

    /// Compares one segment of a group's copy with the group, and repairs either. `checkpoint` needs one of its files.
    pub fn scrub_copy(&self, checkpoint: &Checkpoint, group_path: &Path, index: usize) -> Result<()> {
        if !self.keeps_copies.load(Ordering::Relaxed) || parity::is_copy_intact(group_path, index) {
            return Ok(());
        }
        // The copy may be all that can restore a file which only the other checkpoint needs.
        list_group_paths(group_path).iter().try_for_each(|path| self.repair_file(path).map(drop))?;
        let _guard = self.published_lock.lock();
        if !parity::is_copy_intact(group_path, index) {
            self.write_redundancy(checkpoint, &[], &[group_path.into()], Duration::MAX)?;
            self.monitor.counters.report_repair(&build_copy_path(group_path));
        }
        Ok(())
    }
}

fn write_mapping(path: &Path, content: &Mapping) -> std::io::Result<()> {
    let (temporary_path, file_bytes) = (path.with_added_extension("tmp"), content.count_bytes());
    let mut file = File::create(&temporary_path)?;
    for start in (0..file_bytes).step_by(SEGMENT_BYTES) {
        file.write_all(&content.copy_range(start..file_bytes.min(start + SEGMENT_BYTES)))?;
        qledger_files::throttle_writeback(&file)?;
    }
    file.sync_data()?;
    qledger_files::rename_durably(&temporary_path, path)
}
