//! Read-only access to a data directory, for auditing.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use qledger_types::{Batch, CertifiedHeader, FinalizedBlock, Hash, Header, Height};

use crate::batch_log::segment::read_batch;
use crate::block_log::BlockLog;
use crate::checkpoints::{HEAD_EXTENSION, Head};
use crate::directory::{BATCH_DIRECTORY, CHECKPOINT_DIRECTORY, check_identity};
use crate::error::Result;
use crate::files::{build_numbered_path, list_numbers};
use crate::monitor::{Counters, Monitor};
use crate::record_file::RecordFile;

/// Takes no lock and writes nothing, so it also reads a running node's directory or a read-only backup.
pub struct Archive {
    blocks: BlockLog,
    batch_directory: PathBuf,
    checkpoint_directory: PathBuf,
    counters: Arc<Counters>,
}

impl Archive {
    pub fn open(path: &Path, chain_id: Hash) -> Result<Self> {
        check_identity(path, &chain_id)?;
        let counters = Arc::<Counters>::default();
        let blocks = BlockLog::open(path, chain_id, false, Monitor::new(Arc::new(drop), Arc::clone(&counters)))?;
        Ok(Self {
            blocks,
            batch_directory: path.join(BATCH_DIRECTORY),
            checkpoint_directory: path.join(CHECKPOINT_DIRECTORY),
            counters,
        })
    }

    /// How often the open and the reads since then have skipped damaged data.
    pub fn get_damage_count(&self) -> u64 {
        self.counters.damage_count.load(Ordering::Relaxed)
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

    /// Returns `None` if the header is absent or damaged.
    pub fn read_certified_header(&self, height: Height) -> Result<Option<CertifiedHeader>> {
        let summary = self.blocks.read_summary(height)?;
        Ok(summary
            .map(|summary| CertifiedHeader { header: summary.block.header.clone(), certificate: summary.certificate }))
    }

    /// The header of the highest block that is not damaged.
    pub fn read_newest_header(&self) -> Result<Option<CertifiedHeader>> {
        let mut heights = self.list_stored_heights().into_iter().flatten().rev();
        let newest = heights.find_map(|height| self.read_block(height).transpose()).transpose()?;
        Ok(newest.map(|finalized| finalized.build_certified_header()))
    }

    /// Like [`Self::read_newest_header`], but a checkpoint counts too, because a state sync stores no block.
    pub fn read_head_header(&self) -> Result<Option<CertifiedHeader>> {
        let mut headers = Vec::from_iter(self.read_newest_header()?);
        let directory = &self.checkpoint_directory;
        for height in if directory.exists() { list_numbers(directory, HEAD_EXTENSION)? } else { Vec::new() } {
            let path = build_numbered_path(directory, height, HEAD_EXTENSION);
            let (_, bytes) = RecordFile::<Head>::read_for_replacement(path.clone())?;
            match bytes.and_then(|bytes| borsh::from_slice::<Head>(&bytes).ok()) {
                Some(head) => headers.extend(head.certified),
                None if headers.iter().any(|certified| certified.header.height >= height) => {}
                None => self.counters.report_damage(&format_args!("{} is damaged", path.display())),
            }
        }
        Ok(headers.into_iter().max_by_key(|certified| certified.header.height))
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
