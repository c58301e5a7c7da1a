//! Keeps parity for the files of each kept checkpoint, and repairs them: at start, for a failed read and in the scrub.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use qledger_state::{Checkpoint, Mapping, RepairRequest, list_checkpoint_files};

use crate::error::{IoContext, Result, StorageError};
use crate::monitor::Monitor;
use crate::parity::{self, ReadSource, SEGMENT_BYTES, SegmentReport, build_copy_path, build_parity_path};

pub struct CheckpointRepair {
    monitor: Arc<Monitor>,
    /// Held while parity is written. Its verification can take `repair_lock`.
    parity_lock: Mutex<()>,
    repair_lock: Mutex<()>,
    /// Set on a node whose history cannot rebuild a state that has lost a whole file.
    pub keeps_copies: AtomicBool,
}

impl CheckpointRepair {
    pub fn new(monitor: Arc<Monitor>) -> Arc<Self> {
        Arc::new(Self {
            monitor,
            parity_lock: Mutex::default(),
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

    /// Writes the parity and copies that the files of `checkpoint` lack. After a read error, the next call tries again.
    pub fn protect_checkpoint(&self, checkpoint: &Checkpoint) -> Result<()> {
        let _guard = self.parity_lock.lock();
        let paths = checkpoint.list_files().filter(|path| !build_parity_path(path).exists());
        let lacks_copy = |path: &&PathBuf| self.keeps_copies.load(Ordering::Relaxed) && !build_copy_path(path).exists();
        let uncopied_paths = Vec::from_iter(checkpoint.list_files().filter(lacks_copy).cloned());
        let result = self.write_parity(checkpoint, &Vec::from_iter(paths.cloned()));
        match result.and_then(|()| self.write_copies(checkpoint, &uncopied_paths)) {
            Err(error @ StorageError::Read { .. }) => tracing::warn!(%error, "cannot compute a checkpoint's parity"),
            result => result?,
        }
        Ok(())
    }

    fn write_parity(&self, checkpoint: &Checkpoint, paths: &[PathBuf]) -> Result<()> {
        let Some(first_path) = paths.first() else { return Ok(()) };
        // The parity of a damaged file would undo its restoration from a backup.
        checkpoint.verify_files(paths)?;
        paths.iter().try_for_each(|path| parity::write_parity(path, || self.monitor.begin_write().map(drop)))?;
        qledger_files::sync_parent(first_path).map_write_error(first_path)
    }

    fn write_copies(&self, checkpoint: &Checkpoint, paths: &[PathBuf]) -> Result<()> {
        let Some(first_path) = paths.first() else { return Ok(()) };
        checkpoint.verify_files(paths)?;
        paths.iter().try_for_each(|path| parity::write_copy(path, || self.monitor.begin_write().map(drop)))?;
        qledger_files::sync_parent(first_path).map_write_error(first_path)
    }

    /// Compares one segment on the disk with its parity, and repairs either. Returns the number of bytes read.
    pub fn scrub_segment(&self, checkpoint: &Checkpoint, path: &Path, index: usize) -> Result<u64> {
        let report = self.repair_segment(path, index, ReadSource::Disk)?;
        if let Some(offset) = report.lost_offset {
            return Err(StorageError::Damaged { path: path.into(), offset: offset as u64 });
        }
        if !report.is_protected {
            let _guard = self.parity_lock.lock();
            self.write_parity(checkpoint, &[path.into()])?;
            self.monitor.counters.report_repair(&build_parity_path(path));
        }
        if self.keeps_copies.load(Ordering::Relaxed) && !parity::is_copy_intact(path, index) {
            let _guard = self.parity_lock.lock();
            self.write_copies(checkpoint, &[path.into()])?;
            self.monitor.counters.report_repair(&build_copy_path(path));
        }
        Ok(report.byte_count as u64)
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
