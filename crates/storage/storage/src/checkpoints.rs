//! The checkpoint files, and the rule that picks their heights.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qledger_files::{rename_durably, sync_path};
use qledger_state::{
    Checkpoint, CheckpointJob, Layout, MANIFEST_EXTENSION, PART_EXTENSION, Pacing, get_group_path, has_manifest_magic,
    install_split_state, list_checkpoint_files, needs_split, read_layout, remove_download, split_state_file,
};
use qledger_types::{CertifiedHeader, ChainTip, Height};

use crate::checkpoint_repair::CheckpointRepair;
use crate::directory::{CHECKPOINT_DIRECTORY, DataDirectory};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{build_numbered_path, evict_file, list_numbers, list_paths, remove_file};
use crate::monitor::Monitor;
use crate::parity::{COPY_EXTENSION, PARITY_EXTENSION, build_copy_path, build_parity_path};
use crate::record_file::RecordFile;

/// The newest checkpoint, and the one before it for downloads in progress and in case of damage.
pub const KEPT_CHECKPOINT_COUNT: usize = 2;
/// Every this many intervals, a checkpoint is due whatever the load.
pub const MAX_IDLE_INTERVALS: u64 = 16;
/// A manifest's size and a restart's time grow with the accounts, and so may the receipts between two checkpoints.
const ACCOUNTS_PER_RECEIPT: u64 = 128;
const MIN_RECEIPT_COUNT: u64 = 50_000;
/// Beyond this, a worthwhile checkpoint waits for no multiple of the interval.
const PROMPT_RECEIPT_COUNT: u64 = 1 << 18;
/// Beyond this, it waits for no time either, because only memory holds the changes and a restart replays them.
const URGENT_RECEIPT_COUNT: u64 = 1 << 21;
/// The block time between two checkpoints under load, for each height of the interval. It spreads their fixed costs.
const PERIOD_MS_PER_HEIGHT: u64 = 300;
/// The disk writes each step of a copy during the next one.
const COPY_STEP_BYTES: u64 = 32 << 20;
/// The threads that split a state. More would only wait for the disk.
const SPLIT_THREAD_COUNT: usize = 4;
/// In the download directory.
const SPLIT_FILE_NAME: &str = "split";
const STATE_EXTENSION: &str = "state";
pub const HEAD_EXTENSION: &str = "head";

/// A finalized height with its proof.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub tip: Arc<ChainTip>,
    /// `None` at genesis.
    pub certified: Option<CertifiedHeader>,
}

impl Head {
    /// Whether `certified` determines the whole tip. Verifies no signature.
    pub fn is_consistent(&self) -> bool {
        let registry = &self.tip.registry;
        self.certified.as_ref().is_some_and(|CertifiedHeader { header, certificate }| {
            *self.tip == qledger_registry::build_tip(header, certificate.value.result, registry.clone())
                && registry.membership.compute_hash() == header.next_membership_hash
                && registry.progress.compute_hash() == header.next_progress_hash
        })
    }
}

/// The file stays on disk while any `Arc` of `checkpoint` exists.
#[derive(Clone)]
pub struct ServedCheckpoint {
    pub checkpoint: Arc<Checkpoint>,
    pub head: Arc<Head>,
}

/// Depends only on the chain and `interval`, so that all nodes offer a joiner the same checkpoints.
pub struct Schedule {
    interval: u64,
    receipt_count: u64,
    /// The block time of the last due height.
    start_ms: u64,
}

impl Schedule {
    /// Starts at a checkpoint whose block time is `start_ms`.
    pub fn new(interval: u64, start_ms: u64) -> Self {
        Self { interval, receipt_count: 0, start_ms }
    }

    /// Returns whether a checkpoint is due at `height`.
    pub fn record_block(&mut self, height: Height, time_ms: u64, receipt_count: usize, account_count: u64) -> bool {
        self.receipt_count += receipt_count as u64;
        let has_waited = time_ms.saturating_sub(self.start_ms) >= self.interval.saturating_mul(PERIOD_MS_PER_HEIGHT);
        let min_receipt_count = if has_waited { MIN_RECEIPT_COUNT } else { URGENT_RECEIPT_COUNT };
        let is_worthwhile = self.receipt_count >= (account_count / ACCOUNTS_PER_RECEIPT).max(min_receipt_count);
        let period = match is_worthwhile {
            true if self.receipt_count >= PROMPT_RECEIPT_COUNT => 1,
            true => self.interval,
            false => self.interval.saturating_mul(MAX_IDLE_INTERVALS),
        };
        let is_due = height.is_multiple_of(period);
        if is_due {
            (self.receipt_count, self.start_ms) = (0, time_ms);
        }
        is_due
    }
}

struct Entry {
    /// Other checkpoints may need some of them too.
    files: Vec<PathBuf>,
    mapping: Weak<Checkpoint>,
}

#[derive(Default)]
struct Catalog {
    /// Every complete checkpoint.
    entries: BTreeMap<Height, Entry>,
    /// Newest first.
    served: Vec<ServedCheckpoint>,
    /// The files of checkpoints that failed verification. They may be the only copy of the state.
    damaged_files: Vec<PathBuf>,
}

impl Catalog {
    fn insert_closed(&mut self, height: Height, files: Vec<PathBuf>) {
        self.entries.insert(height, Entry { files, mapping: Weak::new() });
    }

    /// Returns the checkpoint's files.
    fn remove_entry(&mut self, height: Height) -> Vec<PathBuf> {
        self.served.retain(|served| served.head.tip.height != height);
        self.entries.remove(&height).map(|entry| entry.files).unwrap_or_default()
    }

    /// Those of `paths` from whose groups no checkpoint needs a file.
    fn select_unused(&self, mut paths: Vec<PathBuf>) -> Vec<PathBuf> {
        let files = self.entries.values().flat_map(|entry| &entry.files).chain(&self.damaged_files);
        let get_group_name = |path: &PathBuf| get_group_path(path).file_name().map(ToOwned::to_owned);
        let used: BTreeSet<_> = files.map(get_group_name).collect();
        paths.retain(|path| !used.contains(&get_group_name(path)));
        paths
    }
}

pub struct CheckpointStore {
    directory: PathBuf,
    /// Where a large state is split before it is installed.
    split_path: PathBuf,
    catalog: Mutex<Catalog>,
    pub repair: Arc<CheckpointRepair>,
}

/// The newest checkpoint of `data_directory` whose head and layout are readable. Takes no lock and writes nothing.
pub fn read_newest_checkpoint(data_directory: &Path) -> Option<(Head, Layout)> {
    let directory = data_directory.join(CHECKPOINT_DIRECTORY);
    list_numbers(&directory, HEAD_EXTENSION).ok()?.into_iter().rev().find_map(|height| {
        let build_path = |extension| build_numbered_path(&directory, height, extension);
        let (_, bytes) = RecordFile::<Head>::read_for_replacement(build_path(HEAD_EXTENSION)).ok()?;
        let layout =
            read_layout(&build_path(MANIFEST_EXTENSION)).or_else(|_| read_layout(&build_path(STATE_EXTENSION)));
        borsh::from_slice(&bytes?).ok().zip(layout.ok())
    })
}

/// The parity goes first, so that it never describes a later file of the same name.
fn remove_with_parity(path: &Path) -> Result<()> {
    remove_file(&build_parity_path(path))?;
    remove_file(&build_copy_path(path))?;
    remove_file(path)
}

impl CheckpointStore {
    /// Deletes only temporary files, because the parts of a damaged manifest are unknown.
    pub fn open(data_directory: &DataDirectory, monitor: Arc<Monitor>) -> Result<Self> {
        let directory = data_directory.get_path().join(CHECKPOINT_DIRECTORY);
        let split_path = data_directory.get_download_directory().join(SPLIT_FILE_NAME);
        remove_download(&split_path)?;
        let store = Self { directory, split_path, catalog: Mutex::default(), repair: CheckpointRepair::new(monitor) };
        let is_temporary = |path: &&PathBuf| path.extension() == Some("tmp".as_ref());
        list_paths(&store.directory)?.iter().filter(is_temporary).try_for_each(|path| remove_file(path))?;
        let mut catalog = store.catalog.lock();
        for height in list_numbers(&store.directory, HEAD_EXTENSION)? {
            store.repair.repair_file(&store.build_manifest_path(height))?;
            let path = store.locate_checkpoint(height)?;
            if !path.try_exists().map_read_error(&path)? {
                continue;
            }
            match list_checkpoint_files(&path) {
                // Recovery reports the damage if it needs this checkpoint.
                Err(error) if error.is_damage() => catalog.insert_closed(height, vec![path]),
                // Its parts are unknown, so it keeps every file that it can refer to.
                Err(error) if error.is_unreadable() => {
                    let mut paths = store.list_protected_paths()?;
                    paths.retain(|other| other.file_prefix() <= path.file_prefix());
                    paths.retain(|other| other.extension() != Some(HEAD_EXTENSION.as_ref()));
                    catalog.insert_closed(height, paths);
                }
                files => catalog.insert_closed(height, files?),
            }
        }
        drop(catalog);
        Ok(store)
    }

    /// Removes a damaged checkpoint from the catalog. Its files stay until [`Self::remove_unlisted_files`].
    pub fn withdraw_checkpoint(&self, height: Height) {
        let mut catalog = self.catalog.lock();
        let files = catalog.remove_entry(height);
        catalog.damaged_files.extend(files);
    }

    pub fn stop_serving(&self, height: Height) {
        self.catalog.lock().served.retain(|served| served.head.tip.height != height);
    }

    /// Whether a withdrawn checkpoint refers to a file that the checkpoint of `height` added.
    pub fn has_withdrawn_files(&self, height: Height) -> bool {
        self.catalog.lock().damaged_files.iter().any(|path| self.is_of_height(path, height))
    }

    /// Whether a file of the checkpoint of `height` remains, which later checkpoints may refer to.
    pub fn has_files(&self, height: Height) -> Result<bool> {
        let is_content = |path: &PathBuf| path.extension() != Some(HEAD_EXTENSION.as_ref());
        Ok(self.list_protected_paths()?.iter().any(|path| is_content(path) && self.is_of_height(path, height)))
    }

    fn is_of_height(&self, path: &Path, height: Height) -> bool {
        path.file_prefix() == self.build_state_path(height).file_prefix()
    }

    fn is_part_of_height(&self, path: &Path, height: Height) -> bool {
        path.extension() == Some(PART_EXTENSION.as_ref()) && self.is_of_height(path, height)
    }

    /// A withdrawn or interrupted checkpoint of the same height has parts with the names of the new ones.
    fn remove_stale_parts(&self, height: Height) -> Result<()> {
        let paths = self.list_protected_paths()?;
        paths.iter().filter(|path| self.is_part_of_height(path, height)).try_for_each(|path| remove_with_parity(path))
    }

    /// Deletes withdrawn checkpoints and the files of interrupted writes. Requires a verified state, and no writer.
    pub fn remove_unlisted_files(&self) -> Result<()> {
        let mut catalog = self.catalog.lock();
        catalog.damaged_files.clear();
        for height in list_numbers(&self.directory, HEAD_EXTENSION)? {
            if !catalog.entries.contains_key(&height) {
                remove_file(&self.build_head_path(height))?;
            }
        }
        let mut paths = self.list_protected_paths()?;
        let extensions = [STATE_EXTENSION, MANIFEST_EXTENSION, PART_EXTENSION];
        paths.retain(|path| extensions.iter().any(|extension| path.extension() == Some(extension.as_ref())));
        catalog.select_unused(paths).iter().try_for_each(|path| remove_with_parity(path))
    }

    /// The directory's files, with each parity or copy replaced by the file that it protects, which may be missing.
    fn list_protected_paths(&self) -> Result<Vec<PathBuf>> {
        let strip_parity = |path: PathBuf| {
            let is_redundancy =
                [PARITY_EXTENSION, COPY_EXTENSION].iter().any(|name| path.extension() == Some(name.as_ref()));
            if is_redundancy { path.with_extension("") } else { path }
        };
        Ok(list_paths(&self.directory)?.into_iter().map(strip_parity).collect())
    }

    /// The height's manifest if it has one, and else its E18 file.
    pub fn locate_checkpoint(&self, height: Height) -> Result<PathBuf> {
        let path = self.build_manifest_path(height);
        Ok(if path.try_exists().map_read_error(&path)? { path } else { self.build_state_path(height) })
    }

    fn build_state_path(&self, height: Height) -> PathBuf {
        build_numbered_path(&self.directory, height, STATE_EXTENSION)
    }

    fn build_manifest_path(&self, height: Height) -> PathBuf {
        build_numbered_path(&self.directory, height, MANIFEST_EXTENSION)
    }

    fn build_head_path(&self, height: Height) -> PathBuf {
        build_numbered_path(&self.directory, height, HEAD_EXTENSION)
    }

    /// Newest first.
    pub fn list_heights(&self) -> Vec<Height> {
        self.catalog.lock().entries.keys().rev().copied().collect()
    }

    pub fn read_head(&self, height: Height) -> Result<Option<Head>> {
        Ok(RecordFile::open(self.build_head_path(height))?.1)
    }

    /// Must precede the E18 file or the manifest, which is unusable without it.
    fn write_head(&self, head: &Head) -> Result<()> {
        RecordFile::open(self.build_head_path(head.tip.height))?.0.write_value(head)
    }

    /// Writes the head's file again if it is damaged.
    pub fn scrub_head(&self, head: &Head, monitor: &Monitor) -> Result<()> {
        let (height, path) = (head.tip.height, self.build_head_path(head.tip.height));
        evict_file(&path);
        let (_, stored) = RecordFile::<Head>::read_for_replacement(path.clone())?;
        if self.list_heights().contains(&height) && stored != Some(qledger_types::encode(head)) {
            monitor.report_damage(&StorageError::Damaged { path, offset: 0 });
            self.write_head(head)?;
        }
        Ok(())
    }

    /// Moves a downloaded state, whole or split, into the store. The disk holds it only once meanwhile.
    pub fn import_file(&self, path: &Path, head: &Head) -> Result<()> {
        if has_manifest_magic(path) {
            return self.install_parts(path, head);
        }
        // Truncating or keeping a file that has another name would share its content.
        let metadata = path.symlink_metadata().map_read_error(path)?;
        if !metadata.is_file() || metadata.nlink() > 1 {
            self.import_copy(path, head)?;
        } else if self.is_split(path, head) {
            split_state_file(path, &self.split_path, true, SPLIT_THREAD_COUNT)?;
            self.install_parts(&self.split_path, head)?;
        } else {
            self.install_whole_file(path, head)?;
        }
        remove_file(path)
    }

    /// An earlier release stored every state whole, and a replacement must keep the name that checkpoints refer to.
    fn is_split(&self, source_path: &Path, head: &Head) -> bool {
        needs_split(source_path) && !self.catalog.lock().damaged_files.contains(&self.build_state_path(head.tip.height))
    }

    fn install_parts(&self, path: &Path, head: &Head) -> Result<()> {
        let (height, manifest_path) = (head.tip.height, self.build_manifest_path(head.tip.height));
        remove_with_parity(&manifest_path)?;
        self.remove_stale_parts(height)?;
        self.write_head(head)?;
        install_split_state(path, &manifest_path)?;
        self.catalog.lock().insert_closed(height, list_checkpoint_files(&manifest_path)?);
        Ok(())
    }

    fn install_whole_file(&self, path: &Path, head: &Head) -> Result<()> {
        sync_path(path).map_write_error(path)?;
        // A manifest of the same height would take precedence.
        remove_with_parity(&self.build_manifest_path(head.tip.height))?;
        self.write_head(head)?;
        let state_path = self.build_state_path(head.tip.height);
        rename_durably(path, &state_path).map_write_error(&state_path)?;
        self.catalog.lock().insert_closed(head.tip.height, vec![state_path]);
        Ok(())
    }

    /// Copies a state file into the store. Later checkpoints keep referring to it, so it must be the store's own.
    pub fn import_copy(&self, source_path: &Path, head: &Head) -> Result<()> {
        if self.is_split(source_path, head) {
            split_state_file(source_path, &self.split_path, false, SPLIT_THREAD_COUNT)?;
            return self.install_parts(&self.split_path, head);
        }
        let mut source = std::fs::File::open(source_path).map_read_error(source_path)?;
        let path = self.build_state_path(head.tip.height).with_added_extension("tmp");
        let mut file = std::fs::File::create(&path).map_write_error(&path)?;
        while std::io::copy(&mut (&mut source).take(COPY_STEP_BYTES), &mut file).map_write_error(&path)? > 0 {
            qledger_files::start_writeback(&file, 0, 0);
        }
        self.install_whole_file(&path, head)
    }

    pub fn write_checkpoint(&self, job: CheckpointJob, head: Arc<Head>, pacing: &Pacing) -> Result<()> {
        self.write_head(&head)?;
        let (height, manifest_path) = (head.tip.height, self.build_manifest_path(head.tip.height));
        self.remove_stale_parts(height)?;
        remove_file(&build_parity_path(&manifest_path))?;
        let checkpoint = job.write_checkpoint(&manifest_path, pacing)?;
        let is_new = |path: &PathBuf| *path == manifest_path || self.is_part_of_height(path, height);
        // Until this has finished, the previous checkpoint covers the files without parity.
        self.repair.protect_unpublished(&checkpoint, is_new, pacing.duration / 2)?;
        self.publish_checkpoint(checkpoint, head);
        Ok(())
    }

    /// Deletes the checkpoint's head, and the files that no other checkpoint needs.
    pub fn remove_files(&self, height: Height) -> Result<()> {
        let mut catalog = self.catalog.lock();
        let files = catalog.remove_entry(height);
        let unused = catalog.select_unused(files);
        drop(catalog);
        remove_file(&self.build_head_path(height))?;
        let unused_groups = BTreeSet::from_iter(unused.iter().map(|path| get_group_path(path)));
        let paths = BTreeSet::from_iter(self.list_protected_paths()?);
        let mut paths = paths.iter().filter(|path| unused_groups.contains(&get_group_path(path)));
        paths.try_for_each(|path| remove_with_parity(path))
    }

    pub fn publish_checkpoint(&self, checkpoint: Arc<Checkpoint>, head: Arc<Head>) {
        let entry = Entry { files: checkpoint.list_files().cloned().collect(), mapping: Arc::downgrade(&checkpoint) };
        let mut catalog = self.catalog.lock();
        catalog.entries.insert(head.tip.height, entry);
        catalog.served.insert(0, ServedCheckpoint { checkpoint, head });
        let retired_count = catalog.served.len().min(KEPT_CHECKPOINT_COUNT);
        // Unmapping gigabytes is slow, so it happens outside the lock.
        let _retired = catalog.served.split_off(retired_count);
        drop(catalog);
    }

    pub fn list_served(&self) -> Vec<ServedCheckpoint> {
        self.catalog.lock().served.clone()
    }

    /// A served checkpoint that needs the file at `path`.
    pub fn find_served_by_file(&self, path: &PathBuf) -> Option<Arc<Checkpoint>> {
        let catalog = self.catalog.lock();
        let needs_file = |height| catalog.entries.get(&height).is_some_and(|entry| entry.files.contains(path));
        catalog
            .served
            .iter()
            .map(|served| &served.checkpoint)
            .find(|checkpoint| needs_file(checkpoint.get_height()))
            .cloned()
    }

    pub fn get_newest_height(&self) -> Height {
        self.catalog.lock().served.first().map_or(0, |served| served.head.tip.height)
    }

    /// The height of the older kept checkpoint. A restart or a joiner may need every block after it.
    pub fn get_fallback_height(&self) -> Height {
        self.list_heights().get(KEPT_CHECKPOINT_COUNT - 1).copied().unwrap_or(0)
    }

    /// Deletes the files that are neither kept nor in use. An audit starts from the one at genesis.
    pub fn remove_unused_files(&self, keep_genesis: bool) -> Result<()> {
        let unused_heights: Vec<Height> = (self.catalog.lock().entries.iter().rev().skip(KEPT_CHECKPOINT_COUNT))
            .filter(|(height, entry)| entry.mapping.strong_count() == 0 && !(keep_genesis && **height == 0))
            .map(|(height, _)| *height)
            .collect();
        unused_heights.into_iter().try_for_each(|height| self.remove_files(height))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoints_under_load_follow_block_time_until_the_receipts_are_many() {
        // Transfers per second, milliseconds per block, accounts, and the first two due heights.
        let cases = [
            (0, 50, 1000, [1024, 2048]),
            (15_000, 50, 1000, [384, 768]),
            (5000, 50, 1000, [384, 768]),
            (15_000, 1000, 40_000_000, [21, 42]),
            (200_000, 250, 40_000_000, [42, 84]),
            (100_000, 250, 400_000_000, [125, 250]),
        ];
        for (rate, block_ms, account_count, expected) in cases {
            let (mut schedule, receipt_count) = (Schedule::new(64, 7), (rate * block_ms / 1000) as usize);
            let is_due =
                |height: &u64| schedule.record_block(*height, 7 + height * block_ms, receipt_count, account_count);
            assert_eq!(Vec::from_iter((1..).filter(is_due).take(2)), expected, "{rate}/s, {block_ms} ms");
        }
    }
}
