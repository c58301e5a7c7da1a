//! A checkpoint that is assembled from untrusted chunks.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use qledger_types::{Hash, Height, merkle};

use crate::layout::{ChunkRange, HEADER_BYTES};
use crate::manifest_file::ManifestFile;
use crate::split_state::{SplitState, remove_parts};
use crate::workers::Workers;
use crate::{Checkpoint, Layout, Manifest, StateError, has_manifest_magic};

enum Destination {
    Whole {
        file: File,
        /// The file's length before it was opened. No chunk beyond it can be present.
        previous_length: u64,
    },
    Split(SplitState),
}

/// Keeps no record of its progress: after a crash, [`Self::list_missing_chunks`] verifies what the files hold.
/// A large state is written split, and a small one as an E18 file.
pub struct PartialCheckpoint {
    path: PathBuf,
    destination: Destination,
    chunks: Vec<ChunkRange>,
    chunk_roots: Vec<Hash>,
}

impl PartialCheckpoint {
    /// Verifies `manifest`, and creates or reuses the files. Chunks left from another height count if they are equal.
    pub fn open(path: &Path, manifest: &Manifest, state_root: &Hash) -> Result<Self, StateError> {
        manifest.verify_root(state_root)?;
        let layout = &manifest.layout;
        let prepare_file = || -> io::Result<Destination> {
            let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            let previous_length = file.metadata()?.len();
            qledger_files::allocate_file(&file, layout.count_file_bytes() as u64)?;
            layout.write_headers(&file)?;
            Ok(Destination::Whole { file, previous_length })
        };
        let destination = if layout.is_split() {
            Destination::Split(SplitState::open(path, layout)?)
        } else {
            remove_parts(path, &[])?;
            prepare_file().map_err(StateError::wrap_io(path))?
        };
        let (chunks, chunk_roots) = (layout.list_chunks(), manifest.chunk_roots.clone());
        Ok(Self { path: path.to_owned(), destination, chunks, chunk_roots })
    }

    /// A split download refers to the files of `checkpoint` for the keys that have not changed, which are two thirds of
    /// a state. It must then be installed in the directory of `checkpoint`.
    #[must_use]
    pub fn with_local_checkpoint(mut self, checkpoint: Option<Arc<Checkpoint>>) -> Self {
        if let Destination::Split(state) = &mut self.destination {
            state.local_checkpoint = checkpoint;
        }
        self
    }

    /// Fails unless the disk holds the parts of the `missing` chunks. A whole file is allocated already.
    pub fn check_free_space(&self, missing: &[usize]) -> Result<(), StateError> {
        let Destination::Split(state) = &self.destination else { return Ok(()) };
        let check_space = || qledger_files::check_free_space(&File::open(&self.path)?, state.count_new_bytes(missing));
        check_space().map_err(StateError::wrap_io(&self.path))
    }

    /// The height that the file at `path` was last opened for, if there is such a file. Not verified.
    pub fn read_height(path: &Path) -> Option<Height> {
        if has_manifest_magic(path) {
            return ManifestFile::read_file(path).ok().map(|manifest| manifest.layout.height);
        }
        let mut header = [0; HEADER_BYTES];
        File::open(path).ok()?.read_exact_at(&mut header, 0).ok()?;
        Layout::parse_height(&header)
    }

    pub fn count_chunks(&self) -> usize {
        self.chunks.len()
    }

    pub fn list_chunk_lengths(&self) -> Vec<usize> {
        self.chunks.iter().map(|chunk| chunk.bytes.len()).collect()
    }

    /// The chunks that the file did not hold when it was opened. The others are written again: after a failed sync they
    /// are only in the page cache, marked as clean.
    pub fn list_missing_chunks(&self, thread_count: usize) -> Result<Vec<usize>, StateError> {
        let indexes = Vec::from_iter(0..self.chunks.len());
        let find_missing = |index: &usize| self.recover_chunk(*index).map(|is_present| (!is_present).then_some(*index));
        Workers::new(thread_count)?
            .map_items(&indexes, find_missing)
            .into_iter()
            .filter_map(Result::transpose)
            .collect()
    }

    /// What the files hold for a chunk. Evicts those pages.
    fn read_chunk(&self, index: usize) -> Result<Option<Vec<u8>>, StateError> {
        let range = &self.chunks[index].bytes;
        match &self.destination {
            Destination::Split(state) => state.read_chunk(index),
            Destination::Whole { previous_length, .. } if range.end as u64 > *previous_length => Ok(None),
            Destination::Whole { file, .. } => {
                let mut chunk = vec![0; range.len()];
                file.read_exact_at(&mut chunk, range.start as u64).map_err(StateError::wrap_io(&self.path))?;
                qledger_files::evict_pages(file, range.start as u64, chunk.len() as u64);
                Ok(Some(chunk))
            }
        }
    }

    /// Returns whether the files hold the chunk.
    fn recover_chunk(&self, index: usize) -> Result<bool, StateError> {
        let Some(chunk) = self.read_chunk(index)? else { return Ok(false) };
        match self.write_chunk(index, &chunk) {
            Err(StateError::InvalidChunk { .. }) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Writes `chunk` only if it matches the manifest. Otherwise the error is [`StateError::InvalidChunk`].
    pub fn write_chunk(&self, index: usize, chunk: &[u8]) -> Result<(), StateError> {
        let offset = self.verify_chunk(index, chunk)?.bytes.start;
        match &self.destination {
            Destination::Split(state) => state.write_chunk(index, chunk),
            Destination::Whole { file, .. } => {
                file.write_all_at(chunk, offset as u64).map_err(StateError::wrap_io(&self.path))?;
                qledger_files::start_writeback(file, offset, chunk.len());
                Ok(())
            }
        }
    }

    /// Call it once no chunk is missing.
    pub fn sync_file(&self) -> Result<(), StateError> {
        match &self.destination {
            Destination::Split(state) => state.sync_parts(),
            Destination::Whole { file, .. } => file.sync_all().map_err(StateError::wrap_io(&self.path)),
        }
    }

    fn verify_chunk(&self, index: usize, chunk: &[u8]) -> Result<&ChunkRange, StateError> {
        let reject = |reason| Err(StateError::InvalidChunk { index, reason });
        let Some(range) = self.chunks.get(index) else {
            return reject(format!("the manifest has {} chunks", self.chunks.len()));
        };
        if chunk.len() != range.bytes.len() {
            return reject(format!("it has {} bytes, expected {}", chunk.len(), range.bytes.len()));
        }
        let root = merkle::compute_root(&range.hash_leaves(chunk));
        if root != self.chunk_roots[index] {
            return reject(format!("its root is {root}, expected {}", self.chunk_roots[index]));
        }
        Ok(range)
    }
}
