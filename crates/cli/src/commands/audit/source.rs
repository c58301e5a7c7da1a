//! Where an audit reads blocks and checkpoints.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use qledger_archive::{ArchiveConfig, ArchiveListing};
use qledger_types::{Batch, CertifiedHeader, ChainTip, FinalizedBlock, Hash, Header, Height, TrustedHeader};

use super::stored_blocks::StoredBlocks;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Other settings are ignored, so a node's configuration can be given.
#[derive(serde::Deserialize)]
struct StoreFile {
    archive_store: ArchiveConfig,
}

pub enum Source {
    DataDirectory { blocks: StoredBlocks, path: PathBuf, chain_id: Hash },
    Store(Box<ArchiveListing>),
}

fn load_store_config(path: &Path) -> Result<ArchiveConfig> {
    let mut config = toml::from_str::<StoreFile>(&std::fs::read_to_string(path)?)
        // The full error quotes the file, which could be a credentials file given by mistake.
        .map_err(|error| anyhow::anyhow!("{}", error.message()))?
        .archive_store;
    config.resolve_paths(std::path::absolute(path)?.parent().context("the path has no parent directory")?);
    Ok(config)
}

/// The canonical directory, or the endpoint and bucket, that `path` selects.
pub fn describe_location(path: &Path) -> Result<String> {
    let directory = match path.is_file().then(|| load_store_config(path)).transpose()? {
        Some(ArchiveConfig { s3: Some(s3), .. }) => return Ok(format!("bucket {} at {}", s3.bucket, s3.endpoint)),
        config => config.and_then(|config| config.directory).unwrap_or_else(|| path.into()),
    };
    let canonical = directory.canonicalize().with_context(|| format!("cannot resolve {}", directory.display()))?;
    Ok(canonical.display().to_string())
}

/// The store that `path` is or configures. `None` for a data directory.
pub fn find_store_config(path: &Path, chain_id: Hash) -> Result<Option<ArchiveConfig>> {
    if path.is_file() {
        return load_store_config(path)
            .map(Some)
            .with_context(|| format!("cannot load archive_store from {}", path.display()));
    }
    let is_store = path.join(chain_id.to_string()).is_dir();
    Ok(is_store.then(|| ArchiveConfig { directory: Some(path.into()), ..ArchiveConfig::default() }))
}

impl Source {
    pub fn open(path: &Path, chain_id: Hash) -> Result<Self> {
        Ok(match find_store_config(path, chain_id)? {
            Some(config) => Self::Store(ArchiveListing::open(&config, chain_id)?.into()),
            None => Self::DataDirectory { blocks: StoredBlocks::open(path, chain_id)?, path: path.into(), chain_id },
        })
    }

    pub fn find_last_height(&self) -> Result<Option<Height>> {
        match self {
            Self::DataDirectory { blocks, .. } => Ok(blocks.find_last_height()),
            Self::Store(listing) => listing.find_last_height(),
        }
    }

    pub fn list_checkpoint_heights(&self) -> Result<Vec<Height>> {
        match self {
            Self::DataDirectory { .. } => Ok(Vec::new()),
            Self::Store(listing) => listing.list_checkpoint_heights(),
        }
    }

    /// Returns a tip that its block hash and result determine. The next block's header holds both. `None` if the
    /// checkpoint is damaged, or of another branch.
    pub fn download_checkpoint(&mut self, height: Height, path: &Path) -> Result<Option<ChainTip>> {
        let Self::Store(listing) = self else { bail!("a data directory has no archived checkpoint") };
        let Some(head) = listing.download_checkpoint(height, path)? else { return Ok(None) };
        let is_consistent = head.tip.height == height && head.is_consistent();
        ensure!(is_consistent, "the audit FAILED at height {height}: the checkpoint does not match its header");
        Ok(Some(Arc::unwrap_or_clone(head.tip)))
    }

    pub fn read_header(&mut self, height: Height) -> Result<Option<Header>> {
        Ok(self.read_certified_header(height)?.map(|certified| certified.header))
    }

    pub fn read_certified_header(&mut self, height: Height) -> Result<Option<CertifiedHeader>> {
        let finalized = match self {
            Self::DataDirectory { blocks, .. } => blocks.read_block(height)?,
            Self::Store(listing) => listing.read_block(height)?.map(|(finalized, _)| finalized),
        };
        Ok(finalized.map(|finalized| CertifiedHeader {
            header: finalized.block.header.clone(),
            certificate: finalized.certificate.clone(),
        }))
    }

    /// Returns the parent of `block`, or `None` if the source lacks it. Later reads of that height return this block.
    pub fn select_block(&mut self, block: TrustedHeader) -> Result<Option<TrustedHeader>> {
        let TrustedHeader { height, block_hash } = block;
        let parent_hash = match self {
            Self::Store(listing) => listing.select_block(height, block_hash)?,
            Self::DataDirectory { .. } => self
                .read_header(height)?
                .filter(|header| header.compute_hash() == block_hash)
                .map(|header| header.parent_hash),
        };
        Ok(parent_hash.map(|block_hash| TrustedHeader { height: height - 1, block_hash }))
    }

    /// Selects `anchor` and its ancestors above `height`. Returns its ancestor at `height`, or the first missing one.
    pub fn trace_ancestors(&mut self, anchor: TrustedHeader, height: Height) -> Result<TrustedHeader> {
        let mut block = anchor;
        while block.height > height
            && let Some(parent) = self.select_block(block)?
        {
            block = parent;
        }
        Ok(block)
    }

    /// Whether the source also has a history without `block`.
    pub fn has_other_branch(&mut self, block: TrustedHeader) -> Result<bool> {
        let Self::Store(listing) = self else { return Ok(false) };
        listing.has_other_branch(block.height, block.block_hash)
    }

    pub fn has_conflict(&mut self, height: Height) -> Result<bool> {
        let Self::Store(listing) = self else { return Ok(false) };
        listing.has_conflict(height)
    }

    pub fn wait_for_block(&mut self, height: Height, timeout: Duration) -> Result<(FinalizedBlock, Vec<Arc<Batch>>)> {
        let deadline = Instant::now() + timeout;
        loop {
            let block = match self {
                Self::DataDirectory { blocks, .. } => blocks.read_block_with_batches(height)?,
                Self::Store(listing) => listing.read_block(height)?,
            };
            if let Some(block) = block {
                return Ok(block);
            }
            ensure!(Instant::now() < deadline, "the block or one of its batches is damaged, pruned or not fetched yet");
            std::thread::sleep(POLL_INTERVAL);
            if let Self::DataDirectory { blocks, path, chain_id } = self {
                *blocks = StoredBlocks::open(path, *chain_id)?;
            }
        }
    }
}
