//! Read-only access to a data directory, for auditing.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use qledger_types::{Batch, FinalizedBlock, Hash, Header, Height};

use crate::batch_log::segment::read_batch;
use crate::block_log::BlockLog;
use crate::directory::{BATCH_DIRECTORY, check_identity};
use crate::error::Result;
use crate::monitor::Monitor;

/// Takes no lock and writes nothing, so it also reads a running node's directory or a read-only backup.
pub struct Archive {
    blocks: BlockLog,
    batch_directory: PathBuf,
}

impl Archive {
    pub fn open(path: &Path, chain_id: Hash) -> Result<Self> {
        check_identity(path, &chain_id)?;
        let blocks = BlockLog::open(path, chain_id, false, Monitor::new(Arc::new(drop), Arc::default()))?;
        Ok(Self { blocks, batch_directory: path.join(BATCH_DIRECTORY) })
    }

    pub fn list_stored_heights(&self) -> Vec<RangeInclusive<Height>> {
        self.blocks.get_coverage().stored.iter().map(|heights| heights.start..=heights.end - 1).collect()
    }

    /// Returns `None` if the block is absent or damaged.
    pub fn read_block(&self, height: Height) -> Result<Option<FinalizedBlock>> {
        self.blocks.read_block(height)
    }

    /// Returns `None` if the header is absent or damaged.
    pub fn read_header(&self, height: Height) -> Result<Option<Header>> {
        Ok(self.blocks.read_summary(height)?.map(|summary| summary.block.header.clone()))
    }

    /// The block's batches in execution order, or `None` if any is missing. A damaged batch is an error.
    pub fn read_block_batches(&self, height: Height) -> Result<Option<Vec<Arc<Batch>>>> {
        let Some(manifest) = self.blocks.read_manifest(height)?.filter(|manifest| manifest.is_complete()) else {
            return Ok(None);
        };
        let batches =
            manifest.list_located().map(|(hash, location)| read_batch(&self.batch_directory, *location, hash));
        batches.map(|batch| batch.map(Arc::new).map(Some)).collect()
    }
}
