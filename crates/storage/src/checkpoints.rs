//! The checkpoint files, and the rule that picks their heights.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qledger_files::{rename_durably, sync_path};
use qledger_state::Checkpoint;
use qledger_types::{CertifiedHeader, ChainTip, Height};

use crate::error::{IoContext, Result, StorageError};
use crate::files::{build_numbered_path, evict_file, list_numbers, list_paths, remove_file};
use crate::monitor::Monitor;
use crate::record_file::RecordFile;

/// The newest checkpoint, and the one before it for downloads in progress and in case of damage.
const KEPT_CHECKPOINT_COUNT: usize = 2;
/// Every this many intervals, a checkpoint is due whatever the load.
const MAX_IDLE_INTERVALS: u64 = 16;
/// Replaying one receipt costs about as much as checkpointing this many accounts.
const ACCOUNTS_PER_RECEIPT: u64 = 64;
const MIN_RECEIPT_COUNT: u64 = 50_000;
const STATE_EXTENSION: &str = "state";
const HEAD_EXTENSION: &str = "head";

/// A finalized height with its proof.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub tip: Arc<ChainTip>,
    /// `None` at genesis.
    pub certified: Option<CertifiedHeader>,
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
}

impl Schedule {
    /// Starts at a checkpoint.
    pub fn new(interval: u64) -> Self {
        Self { interval, receipt_count: 0 }
    }

    /// Returns whether a checkpoint is due at `height`.
    pub fn record_block(&mut self, height: Height, receipt_count: usize, account_count: u64) -> bool {
        self.receipt_count += receipt_count as u64;
        let is_worthwhile = self.receipt_count >= (account_count / ACCOUNTS_PER_RECEIPT).max(MIN_RECEIPT_COUNT);
        let period = if is_worthwhile { self.interval } else { self.interval.saturating_mul(MAX_IDLE_INTERVALS) };
        let is_due = height.is_multiple_of(period);
        if is_due {
            self.receipt_count = 0;
        }
        is_due
    }
}

#[derive(Default)]
struct Catalog {
    /// Every complete file, with its mapping if it is open.
    files: BTreeMap<Height, Weak<Checkpoint>>,
    /// Newest first.
    served: Vec<ServedCheckpoint>,
}

pub struct CheckpointStore {
    directory: PathBuf,
    catalog: Mutex<Catalog>,
}

impl CheckpointStore {
    /// Deletes what interrupted writes left behind.
    pub fn open(directory: PathBuf) -> Result<Self> {
        for path in list_paths(&directory)? {
            let is_orphan = || !path.with_extension(STATE_EXTENSION).exists();
            if path
                .extension()
                .is_some_and(|extension| extension == "tmp" || extension == HEAD_EXTENSION && is_orphan())
            {
                remove_file(&path)?;
            }
        }
        let files =
            list_numbers(&directory, STATE_EXTENSION)?.into_iter().map(|height| (height, Weak::new())).collect();
        Ok(Self { directory, catalog: Mutex::new(Catalog { files, served: Vec::new() }) })
    }

    pub fn build_state_path(&self, height: Height) -> PathBuf {
        build_numbered_path(&self.directory, height, STATE_EXTENSION)
    }

    fn build_head_path(&self, height: Height) -> PathBuf {
        build_numbered_path(&self.directory, height, HEAD_EXTENSION)
    }

    /// Newest first.
    pub fn list_heights(&self) -> Vec<Height> {
        self.catalog.lock().files.keys().rev().copied().collect()
    }

    pub fn read_head(&self, height: Height) -> Result<Option<Head>> {
        Ok(RecordFile::open(self.build_head_path(height))?.1)
    }

    /// Must precede the state file, which is unusable without it.
    pub fn write_head(&self, head: &Head) -> Result<()> {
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

    /// Moves a downloaded state file into the store.
    pub fn import_file(&self, path: &Path, head: &Head) -> Result<()> {
        sync_path(path).map_write_error(path)?;
        self.write_head(head)?;
        let state_path = self.build_state_path(head.tip.height);
        rename_durably(path, &state_path).map_write_error(&state_path)?;
        self.catalog.lock().files.entry(head.tip.height).or_default();
        Ok(())
    }

    pub fn remove_files(&self, height: Height) -> Result<()> {
        let mut catalog = self.catalog.lock();
        catalog.files.remove(&height);
        catalog.served.retain(|served| served.head.tip.height != height);
        drop(catalog);
        remove_file(&self.build_state_path(height))?;
        remove_file(&self.build_head_path(height))
    }

    pub fn publish_checkpoint(&self, checkpoint: Arc<Checkpoint>, head: Arc<Head>) {
        let mut catalog = self.catalog.lock();
        // The external genesis file is not the store's to delete.
        if checkpoint.get_path() == self.build_state_path(head.tip.height) {
            catalog.files.insert(head.tip.height, Arc::downgrade(&checkpoint));
        }
        catalog.served.insert(0, ServedCheckpoint { checkpoint, head });
        let retired_count = catalog.served.len().min(KEPT_CHECKPOINT_COUNT);
        // Unmapping gigabytes is slow, so it happens outside the lock.
        let _retired = catalog.served.split_off(retired_count);
        drop(catalog);
    }

    pub fn list_served(&self) -> Vec<ServedCheckpoint> {
        self.catalog.lock().served.clone()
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
        let unused_heights: Vec<Height> = (self.catalog.lock().files.iter().rev().skip(KEPT_CHECKPOINT_COUNT))
            .filter(|(height, mapping)| mapping.strong_count() == 0 && !(keep_genesis && **height == 0))
            .map(|(height, _)| *height)
            .collect();
        unused_heights.into_iter().try_for_each(|height| self.remove_files(height))
    }
}
