//! Sets the blocks of a discarded branch aside, atomically (F9 in `spec/forks.md`).
//!
//! A durable intent precedes the first change. Every step can be repeated, and opening the directory completes them.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use qledger_files::{rename_durably, sync_path};
use qledger_types::Height;

use crate::block_log::{self, BlockLog};
use crate::directory::{BATCH_DIRECTORY, BLOCK_DIRECTORY, CHECKPOINT_DIRECTORY, FORMAT_FILE, HISTORY_START_FILE};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{allow_missing, build_numbered_path, list_numbers, list_paths, remove_file};
use crate::monitor::Monitor;
use crate::record_file::RecordFile;
use crate::{DataDirectory, membership_log};

const INTENT_FILE: &str = "discard-intent";
const DISCARDED_DIRECTORY: &str = "discarded";

/// The number of the target directory, the last kept height, and the first batch segment that a later block can need.
type Intent = (u64, Height, u64);

fn create_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).and_then(|()| qledger_files::sync_parent(path)).map_write_error(path)
}

fn join_file_name(directory: &Path, path: &Path) -> PathBuf {
    directory.join(path.file_name().unwrap_or_default())
}

/// Keeps an existing copy, because the source may have been changed since.
pub(crate) fn copy_once(source: &Path, directory: &Path) -> Result<()> {
    let target = join_file_name(directory, source);
    if target.exists() || !source.exists() {
        return Ok(());
    }
    let partial = target.with_added_extension("tmp");
    fs::copy(source, &partial)
        .and_then(|_| File::open(&partial)?.sync_all())
        .and_then(|()| rename_durably(&partial, &target))
        .map_write_error(&target)
}

/// The caller syncs the directory of `source`.
pub(crate) fn move_file(source: &Path, directory: &Path) -> Result<()> {
    let target = join_file_name(directory, source);
    allow_missing(rename_durably(source, &target)).map(drop).map_write_error(&target)
}

/// If `path` is `discarded/N/` of a data directory, the directories that have its lower blocks: those of later
/// restarts, in their order, and then the data directory.
pub fn list_later_directories(path: &Path) -> Vec<PathBuf> {
    let list_directories = || {
        let path = path.canonicalize().ok()?;
        let number: u32 = path.file_name()?.to_str()?.parse().ok()?;
        let parent = path.parent().filter(|parent| parent.ends_with(DISCARDED_DIRECTORY))?;
        let is_complete = |path: &PathBuf| path.join(FORMAT_FILE).exists();
        let later = (u64::from(number) + 1..).map(|number| parent.join(number.to_string())).take_while(is_complete);
        Some(later.chain(parent.parent().map(PathBuf::from).filter(is_complete)).collect())
    };
    list_directories().unwrap_or_default()
}

impl DataDirectory {
    /// Moves every block above `kept_height`, and all that derives from one, to a new directory that [`crate::Archive`]
    /// can read. Returns that directory. No ledger may be open.
    pub fn discard_blocks(&self, kept_height: Height) -> Result<PathBuf> {
        let intent = self.write_intent(kept_height)?;
        self.finish_discard()?;
        Ok(self.build_discarded_path(intent.0))
    }

    fn build_discarded_path(&self, number: u64) -> PathBuf {
        self.get_path().join(DISCARDED_DIRECTORY).join(number.to_string())
    }

    fn build_monitor(&self) -> Arc<Monitor> {
        Monitor::new(Arc::new(drop), Arc::clone(&self.counters))
    }

    fn write_intent(&self, kept_height: Height) -> Result<Intent> {
        let blocks = BlockLog::open(self.get_path(), self.get_chain_id(), false, self.build_monitor())?;
        let kept = if kept_height > 0 { blocks.read_manifest(kept_height)? } else { None };
        let mut number = 1;
        while self.build_discarded_path(number).exists() {
            number += 1;
        }
        let intent = (number, kept_height, kept.and_then(|manifest| manifest.first_segment).unwrap_or(0));
        RecordFile::<Intent>::open(self.get_path().join(INTENT_FILE))?.0.write_value(&intent)?;
        Ok(intent)
    }

    pub(crate) fn finish_discard(&self) -> Result<()> {
        let (path, intent_path) = (self.get_path(), self.get_path().join(INTENT_FILE));
        if !intent_path.exists() {
            return Ok(());
        }
        // The file is created by a rename, so only damage leaves it without a value.
        let (_, intent) = RecordFile::<Intent>::open(intent_path.clone())?;
        let (number, kept_height, first_segment) =
            intent.ok_or(StorageError::Damaged { path: intent_path.clone(), offset: 0 })?;
        let (target, monitor) = (self.build_discarded_path(number), self.build_monitor());
        [&path.join(DISCARDED_DIRECTORY), &target].into_iter().try_for_each(|path| create_directory(path))?;
        let [batches, blocks, checkpoints] =
            [BATCH_DIRECTORY, BLOCK_DIRECTORY, CHECKPOINT_DIRECTORY].map(|name| (path.join(name), target.join(name)));
        [&batches, &blocks, &checkpoints].into_iter().try_for_each(|(_, target)| create_directory(target))?;
        copy_once(&path.join(FORMAT_FILE), &target)?;

        // The batches of discarded blocks stay too, as a backlog, unless no block that bounds them is kept.
        for segment in list_numbers(&batches.0, "log")?.into_iter().filter(|segment| *segment >= first_segment) {
            let transfer = if kept_height == 0 { move_file } else { copy_once };
            transfer(&build_numbered_path(&batches.0, segment, "log"), &batches.1)?;
        }
        // A kept checkpoint lists no later file. Their names start with their height.
        for file in list_paths(&checkpoints.0)? {
            let prefix = file.file_name().and_then(|name| name.to_str()?.split('.').next()?.parse::<Height>().ok());
            if prefix.is_some_and(|height| height > kept_height) {
                move_file(&file, &checkpoints.1)?;
            }
        }
        block_log::discard_blocks(&blocks.0, &blocks.1, kept_height, &monitor)?;
        membership_log::discard_records(path, &target, kept_height, &monitor)?;
        if kept_height == 0 {
            remove_file(&path.join(HISTORY_START_FILE))?;
        }
        // The next ledger deletes the index runs above its blocks.
        for directory in [&batches.0, &blocks.0, &checkpoints.0, path] {
            sync_path(directory).map_write_error(directory)?;
        }
        remove_file(&intent_path)?;
        sync_path(path).map_write_error(path)
    }
}
