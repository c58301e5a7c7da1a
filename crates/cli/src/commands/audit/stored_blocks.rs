//! The blocks of a data directory, or of the branch that a restart has moved to its `discarded/N/` (F9).

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use qledger_storage::{Archive, list_later_directories};
use qledger_types::{Batch, FinalizedBlock, Hash, Height};

pub struct StoredBlocks {
    /// The directory itself. For a discarded branch, then those that have the blocks which its restart kept.
    archives: Vec<Archive>,
}

impl StoredBlocks {
    pub fn open(path: &Path, chain_id: Hash) -> Result<Self> {
        let mut archives = vec![Archive::open(path, chain_id)?];
        for later_path in list_later_directories(path) {
            archives.push(Archive::open(&later_path, chain_id)?);
        }
        Ok(Self { archives })
    }

    pub fn find_last_height(&self) -> Option<Height> {
        self.archives[0].list_stored_heights().last().map(|heights| *heights.end())
    }

    /// The first directory that starts at or below `height`. The later ones may have another branch there.
    fn select_archives(&self, height: Height) -> &[Archive] {
        let has_height =
            |archive: &Archive| archive.list_stored_heights().first().is_some_and(|heights| *heights.start() <= height);
        &self.archives[self.archives.iter().position(has_height).unwrap_or(0)..]
    }

    pub fn read_block(&self, height: Height) -> Result<Option<FinalizedBlock>> {
        Ok(self.select_archives(height)[0].read_block(height)?)
    }

    /// `discarded/N/` has a copy of the kept blocks in the segment of the fork, but not always of their batches.
    pub fn read_block_with_batches(&self, height: Height) -> Result<Option<(FinalizedBlock, Vec<Arc<Batch>>)>> {
        let archives = self.select_archives(height);
        let Some(finalized) = archives[0].read_block(height)? else { return Ok(None) };
        let mut batches = archives[0].read_block_batches(height);
        for archive in &archives[1..] {
            if !matches!(batches, Ok(Some(_))) && archive.read_header(height)?.as_ref() == Some(&finalized.block.header)
            {
                batches = archive.read_block_batches(height);
            }
        }
        Ok(batches?.map(|batches| (finalized, batches)))
    }
}
