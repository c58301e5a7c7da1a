//! A mapped checkpoint file, verified when it is opened and again on every read.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use qledger_types::merkle::{self, GROUP_SIZE};
use qledger_types::{Account, Hash, Height, Hold, TransactionHash};
use zerocopy::{FromZeros, IntoBytes};

use crate::layout::{ChunkKind, ChunkRange};
use crate::mapping::Mapping;
use crate::shard::SHARD_DEPTH;
use crate::window::WindowKind;
use crate::workers::Workers;
use crate::{HoldTable, Layout, Manifest, StateError, StateSummary};

pub struct Checkpoint {
    pub(crate) path: PathBuf,
    inode: u64,
    mapping: Mapping,
    manifest: Manifest,
    summary: StateSummary,
    chunks: Vec<ChunkRange>,
    /// By key. Those of payment buckets are at most the height, and the others above it.
    buckets: BTreeMap<Height, Range<usize>>,
    /// By chunk, the CRC-32 of each leaf's bytes, computed from the copy that matched the certified root.
    leaf_checksums: Vec<Vec<u32>>,
    is_damaged: AtomicBool,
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
        let inode = file.metadata().map_err(StateError::wrap_io(path))?.ino();
        let mapping = Mapping::new(&file).map_err(StateError::wrap_io(path))?;
        let describe_damage = |reason| StateError::InvalidCheckpoint { path: path.to_owned(), reason };
        let layout = Layout::parse_file(&mapping).map_err(describe_damage)?;
        let chunks = layout.list_chunks();
        let buckets = layout.locate_buckets().map(|(bucket, range)| (bucket.expiry, range)).collect();
        let load_chunk = |chunk: &ChunkRange| {
            let bytes = mapping.copy_range(chunk.bytes.clone());
            let checksums: Vec<u32> = bytes.chunks(chunk.leaf_bytes).map(crc32fast::hash).collect();
            (summarize_chunk(chunk, chunk.hash_leaves(&bytes)), checksums)
        };
        let ((chunk_roots, values), leaf_checksums) = workers.map_items(&chunks, load_chunk).into_iter().unzip();
        let manifest = Manifest { layout, chunk_roots };
        let summary = manifest.verify_root(state_root).map_err(|error| describe_damage(error.to_string()))?;
        let (path, is_damaged) = (path.to_owned(), AtomicBool::new(false));
        Ok((Self { path, inode, mapping, manifest, summary, chunks, buckets, leaf_checksums, is_damaged }, values))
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

    /// Whether any read has found that the file changed after it was opened.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    fn record_damage(&self, reason: String) -> StateError {
        self.is_damaged.store(true, Ordering::Relaxed);
        StateError::InvalidCheckpoint { path: self.path.clone(), reason }
    }

    /// `leaf_index` counts within the chunk.
    fn verify_leaf(&self, chunk_index: usize, leaf_index: usize, bytes: &[u8]) -> Result<(), StateError> {
        if crc32fast::hash(bytes) == self.leaf_checksums[chunk_index][leaf_index] {
            return Ok(());
        }
        Err(self.record_damage(format!("leaf {leaf_index} of chunk {chunk_index} changed after the file was verified")))
    }

    /// Fills `output` with the whole, adjacent chunks that start at `offset`, and verifies them.
    fn copy_chunks(&self, offset: usize, output: &mut [u8]) -> Result<(), StateError> {
        let find_chunk = |offset| self.chunks.partition_point(|chunk| chunk.bytes.start < offset);
        for chunk_index in find_chunk(offset)..find_chunk(offset + output.len()) {
            let chunk = &self.chunks[chunk_index];
            let bytes = &mut output[chunk.bytes.start - offset..chunk.bytes.end - offset];
            self.mapping.copy_bytes(chunk.bytes.start, bytes);
            let mut leaves = bytes.chunks(chunk.leaf_bytes).enumerate();
            leaves.try_for_each(|(leaf_index, leaf)| self.verify_leaf(chunk_index, leaf_index, leaf))?;
        }
        Ok(())
    }

    /// `None` if the manifest has no chunk at `index`.
    pub fn read_chunk(&self, index: usize) -> Result<Option<Vec<u8>>, StateError> {
        let Some(chunk) = self.chunks.get(index) else { return Ok(None) };
        let mut bytes = vec![0; chunk.bytes.len()];
        self.copy_chunks(chunk.bytes.start, &mut bytes)?;
        Ok(Some(bytes))
    }

    /// All accounts in id order, a shard at a time.
    pub fn read_shards(&self) -> impl Iterator<Item = Result<Vec<Account>, StateError>> {
        self.read_records(ChunkKind::Accounts)
    }

    fn read_records<T: qledger_types::Record>(
        &self,
        kind: ChunkKind,
    ) -> impl Iterator<Item = Result<Vec<T>, StateError>> {
        self.chunks.iter().filter(move |chunk| chunk.kind == kind).map(|chunk| {
            let mut records = vec![T::new_zeroed(); chunk.bytes.len() / size_of::<T>()];
            self.copy_chunks(chunk.bytes.start, records.as_mut_bytes())?;
            Ok(records)
        })
    }

    pub fn read_holds(&self) -> Result<HoldTable, StateError> {
        let mut table = HoldTable::default();
        for slots in self.read_records::<Hold>(ChunkKind::Holds) {
            table.append_slots(&slots?);
        }
        Ok(table)
    }

    /// A bucket of the replay window. Empty if it did not exist at this height.
    pub fn read_bucket(&self, expiry: Height) -> Result<Vec<TransactionHash>, StateError> {
        self.read_hashes(WindowKind::Replay, expiry)
    }

    pub(crate) fn read_hashes(&self, kind: WindowKind, key: Height) -> Result<Vec<TransactionHash>, StateError> {
        let is_of_kind = (key > self.get_height()) == (kind == WindowKind::Replay);
        let Some(range) = self.buckets.get(&key).filter(|_| is_of_kind) else { return Ok(Vec::new()) };
        let mut hashes = vec![TransactionHash::new_zeroed(); range.len() / size_of::<TransactionHash>()];
        self.copy_chunks(range.start, hashes.as_mut_bytes())?;
        Ok(hashes)
    }

    /// Empty if none of the leaf's accounts existed at this height.
    fn locate_group(&self, leaf_index: usize) -> Range<usize> {
        let accounts = self.manifest.layout.locate_accounts();
        let locate_leaf = |index: usize| accounts.end.min(accounts.start + index * size_of::<[Account; GROUP_SIZE]>());
        locate_leaf(leaf_index)..locate_leaf(leaf_index + 1)
    }

    /// The accounts of a leaf. Those that did not exist at this height are zero.
    pub(crate) fn read_group(&self, leaf_index: usize) -> Result<[Account; GROUP_SIZE], StateError> {
        let group = self.read_unverified_group(leaf_index);
        let bytes = &group.as_bytes()[..self.locate_group(leaf_index).len()];
        if !bytes.is_empty() {
            self.verify_leaf(leaf_index >> SHARD_DEPTH, leaf_index % (1 << SHARD_DEPTH), bytes)?;
        }
        Ok(group)
    }

    /// Like [`Self::read_group`], for a caller that checks the result against a certified root.
    pub(crate) fn read_unverified_group(&self, leaf_index: usize) -> [Account; GROUP_SIZE] {
        let (mut group, range) = (<[Account; GROUP_SIZE]>::new_zeroed(), self.locate_group(leaf_index));
        self.mapping.copy_bytes(range.start, &mut group.as_mut_bytes()[..range.len()]);
        group
    }

    pub(crate) fn prefetch_group(&self, leaf_index: usize) {
        self.mapping.prefetch_range(self.locate_group(leaf_index));
    }

    pub(crate) fn get_group_checksum(&self, leaf_index: usize) -> Option<&u32> {
        self.leaf_checksums.get(leaf_index >> SHARD_DEPTH)?.get(leaf_index % (1 << SHARD_DEPTH))
    }

    /// Verifies what no chunk covers: the headers, the length, and that the path still names the mapped file.
    pub fn verify_metadata(&self) -> Result<(), StateError> {
        let identity = self.path.metadata().ok().map(|metadata| (metadata.ino(), metadata.len() as usize));
        if identity != Some((self.inode, self.mapping.count_bytes())) {
            return Err(self.record_damage("the file was deleted, replaced or resized after it was verified".into()));
        }
        if Layout::parse_file(&self.mapping).as_ref() != Ok(&self.manifest.layout) {
            return Err(self.record_damage("a header changed after the file was verified".into()));
        }
        Ok(())
    }
}

impl std::fmt::Debug for Checkpoint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "checkpoint {} at height {}", self.path.display(), self.get_height())
    }
}
