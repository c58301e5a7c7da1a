//! A verified, mapped checkpoint file.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};

use memmap2::{Mmap, UncheckedAdvice};
use qledger_types::{Account, Hash, Height, TransactionHash, merkle};
use zerocopy::FromBytes;

use crate::layout::ChunkRange;
use crate::workers::Workers;
use crate::{Layout, Manifest, StateError, StateSummary};

const UNMAP_STEP_BYTES: usize = 16 << 20;

pub struct Checkpoint {
    pub(crate) path: PathBuf,
    map: Mmap,
    manifest: Manifest,
    summary: StateSummary,
    chunks: Vec<ChunkRange>,
    buckets: BTreeMap<Height, Range<usize>>,
}

impl Checkpoint {
    /// Maps the file and checks every byte of it against `state_root`.
    pub fn open(path: &Path, state_root: &Hash, thread_count: usize) -> Result<Self, StateError> {
        let workers = Workers::new(thread_count)?;
        let summarize_chunk = |_: &ChunkRange, leaves: Vec<Hash>| (merkle::compute_root(&leaves), ());
        Ok(Self::open_with(path, state_root, &workers, summarize_chunk)?.0)
    }

    /// `summarize_chunk` turns a chunk's leaves into its root and a value to keep, which is returned by chunk index.
    pub(crate) fn open_with<T: Send>(
        path: &Path,
        state_root: &Hash,
        workers: &Workers,
        summarize_chunk: impl Fn(&ChunkRange, Vec<Hash>) -> (Hash, T) + Sync,
    ) -> Result<(Self, Vec<T>), StateError> {
        let file = File::open(path).map_err(StateError::wrap_io(path))?;
        // SAFETY: a checkpoint is never written once it is complete, and any byte values are valid records.
        let map = unsafe { Mmap::map(&file) }.map_err(StateError::wrap_io(path))?;
        let describe_damage = |reason| StateError::InvalidCheckpoint { path: path.to_owned(), reason };
        let layout = Layout::parse_file(&map).map_err(describe_damage)?;
        let chunks = layout.list_chunks();
        let buckets = layout.locate_buckets().map(|(bucket, range)| (bucket.expiry, range)).collect();
        let (chunk_roots, values) = workers
            .map_items(&chunks, |chunk| summarize_chunk(chunk, chunk.hash_leaves(&map[chunk.bytes.clone()])))
            .into_iter()
            .unzip();
        let manifest = Manifest { layout, chunk_roots };
        let summary = manifest.verify_root(state_root).map_err(|error| describe_damage(error.to_string()))?;
        Ok((Self { path: path.to_owned(), map, manifest, summary, chunks, buckets }, values))
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_height(&self) -> Height {
        self.summary.height
    }

    pub fn get_state_root(&self) -> Hash {
        self.summary.state_root
    }

    pub fn get_summary(&self) -> StateSummary {
        self.summary
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn get_chunk(&self, index: usize) -> Option<&[u8]> {
        self.chunks.get(index).map(|chunk| &self.map[chunk.bytes.clone()])
    }

    /// The part of `ids` that existed at this height.
    pub fn get_accounts(&self, ids: Range<usize>) -> &[Account] {
        let bytes = &self.map[self.manifest.layout.locate_accounts()];
        let accounts = <[Account]>::ref_from_bytes(bytes).expect("the range holds whole accounts");
        accounts.get(ids.start..ids.end.min(accounts.len())).unwrap_or_default()
    }

    /// Empty if the bucket did not exist at this height.
    pub fn get_bucket(&self, expiry: Height) -> &[TransactionHash] {
        self.buckets.get(&expiry).map_or(&[], |range| self.map[range.clone()].as_chunks().0)
    }
}

impl Drop for Checkpoint {
    /// One `munmap` of gigabytes would hold the address-space lock, and so delay other threads' allocations.
    fn drop(&mut self) {
        for offset in (0..self.map.len()).step_by(UNMAP_STEP_BYTES) {
            let length = UNMAP_STEP_BYTES.min(self.map.len() - offset);
            // SAFETY: nothing borrows the map any more. If the call fails, `munmap` frees the pages.
            let _ = unsafe { self.map.unchecked_advise_range(UncheckedAdvice::DontNeed, offset, length) };
        }
    }
}

impl std::fmt::Debug for Checkpoint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "checkpoint {} at height {}", self.path.display(), self.get_height())
    }
}
